//! Rewrites a store of format 1, which kept the newest versions, the replaced ones and the verdicts apart.
//!
//! Invariant: the old files stay as they are until a new manifest is durable, so a crash only repeats the work.

use super::ingest::Filling;
use super::manifest::{self, ListedRun, Manifest};
use super::run::{Merge, Run};
use super::table::{Entry, Summary};
use super::writer::Site;
use crate::error::{At, Result};
use crate::file;
use leasehold_core::rows::{EXPIRES, HEADER_BYTES, REPLACES, Space, header};
use leasehold_proto::Timestamp;
use serde::Deserialize;
use std::path::PathBuf;

/// Each table has its number, size and footer's checksum, and then four figures for choosing merges.
#[derive(Deserialize)]
struct OldRun(Vec<u8>, Vec<[u64; 7]>);

impl From<OldRun> for ListedRun {
    fn from(OldRun(from, lines): OldRun) -> ListedRun {
        let line =
            |[number, bytes, footer_sum, ..]: [u64; 7]| Summary { number, bytes, footer_sum, ..Summary::default() };
        ListedRun { from, newest: lines.into_iter().map(line).collect(), older: Vec::new() }
    }
}

/// Does nothing to a store of the current format.
pub fn upgrade(site: &Site) -> Result<()> {
    let folder = &site.folder;
    let (old_path, new_path) = (folder.join("manifest"), manifest::path(folder));
    if new_path.try_exists().reading(&new_path)? || !old_path.try_exists().reading(&old_path)? {
        return Ok(());
    }
    let old: Manifest<OldRun> = file::read(&old_path)?;
    let checkpoint = old.checkpoint;
    tracing::info!("rewriting {} in disk format 2", folder.display());
    // An attempt that was interrupted has left tables with higher numbers.
    let is_litter =
        |path: &PathBuf| path.file_stem().and_then(|stem| stem.to_str()?.parse().ok()) > Some(old.last_number);
    file::list(folder)?
        .into_iter()
        .filter(is_litter)
        .try_for_each(|path| std::fs::remove_file(&path).writing(&path))?;
    let mut ingest = Filling::new(site, old.last_number);
    let [rows, history, verdicts] = old.open_tables(site)?;
    for (space, runs) in [(Space::Rows, rows), (Space::Verdicts, verdicts)] {
        let mut entries = Merge::new(runs.iter().flat_map(Run::stream))?;
        while let Some(newest) = entries.advance()? {
            ingest.add(space, newest.key(), &newest.value)?;
            if space == Space::Rows {
                older(&history, &newest)?.iter().try_for_each(|value| ingest.add(space, newest.key(), value))?;
            }
        }
    }
    let (runs, number) = ingest.finish()?;
    file::write(&new_path, &Manifest::new(number, checkpoint, &runs))
}

/// The versions that came before a row, newest first.
///
/// A replaced version's key is the row's length, the row's key and when it was replaced. Its value is a header with that
/// timestamp, and then the version. Replaced deletions were left out.
fn older(history: &[Run], newest: &Entry) -> Result<Vec<Vec<u8>>> {
    let Some((_, mut next)) = header(&newest.value).filter(|(flags, _)| flags & REPLACES != 0) else {
        return Ok(Vec::new());
    };
    let key = |at: u64| [&(newest.key().len() as u16).to_be_bytes()[..], newest.key(), &at.to_be_bytes()].concat();
    let (start, end) = (key(0), key(next.0 + 1));
    let mut entries = Merge::new(history.iter().map(|run| run.seek(&start, Some(&end))))?;
    let mut replaced = Vec::new();
    while let Some(entry) = entries.advance()?.filter(|entry| *entry.key() < *end) {
        replaced.extend(header(&entry.value).map(|(_, at)| (at, entry.value[HEADER_BYTES..].to_vec())));
    }
    let mut versions = Vec::new();
    for (at, value) in replaced.into_iter().rev() {
        if at < next {
            versions.push(deletion(at));
        }
        next = Space::Rows.version(&value);
        versions.push(value);
    }
    Ok(versions)
}

fn deletion(at: Timestamp) -> Vec<u8> {
    [&[EXPIRES | REPLACES][..], &at.0.to_be_bytes()].concat()
}
