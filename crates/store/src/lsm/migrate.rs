//! Reads the stores of earlier formats. One of format 2 or 3 needs only a new manifest. One of format 1 is rewritten: it kept
//! the newest versions, the replaced ones and the verdicts apart. Large values leave old tables as those are compacted.
//!
//! Invariant: the old files stay as they are until a new manifest is durable, so a crash only repeats the work.

use super::ingest::Filling;
use super::manifest::{self, ListedRun, Manifest};
use super::run::{Merge, Run};
use super::table::{Entry, Summary, Table};
use super::writer::Site;
use crate::error::{At, Result, damaged};
use crate::file;
use bytes::Bytes;
use leasehold_core::rows::{EXPIRES, HEADER_BYTES, REPLACES, Space, header};
use leasehold_proto::Timestamp;
use serde::Deserialize;
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;

/// Each table has its number, size and footer's checksum, and then four figures for choosing compactions.
#[derive(Deserialize)]
struct OldRun(Vec<u8>, Vec<[u64; 7]>);

impl From<OldRun> for ListedRun {
    fn from(OldRun(from, lines): OldRun) -> ListedRun {
        let line =
            |[number, bytes, footer_sum, ..]: [u64; 7]| Summary { number, bytes, footer_sum, ..Summary::default() };
        ListedRun { from, newest: lines.into_iter().map(line).collect(), older: Vec::new() }
    }
}

/// The first nine figures of a [`Summary`].
#[derive(Deserialize)]
struct LineV2([u64; 9]);

/// With the first version, and the first and the last key.
#[derive(Deserialize)]
struct LineV3(LineV2, Timestamp, Bytes, Bytes);

impl From<LineV2> for Summary {
    fn from(LineV2(figures): LineV2) -> Summary {
        let [number, bytes, footer_sum, entries, expiring, replacing, replaced_bytes, first, last] = figures;
        Summary {
            number,
            bytes,
            footer_sum,
            entries,
            expiring,
            replacing,
            replaced_bytes,
            first_expiry: Timestamp(first),
            last_expiry: Timestamp(last),
            ..Summary::default()
        }
    }
}

impl From<LineV3> for Summary {
    fn from(LineV3(figures, first_version, first_key, last_key): LineV3) -> Summary {
        Summary { first_version, first_key, last_key, ..figures.into() }
    }
}

/// A run of format 2 or 3.
#[derive(Deserialize)]
struct RunOf<Line>(Vec<u8>, Vec<Line>, Vec<Line>);

impl<Line: Into<Summary>> From<RunOf<Line>> for ListedRun {
    fn from(RunOf(from, newest, older): RunOf<Line>) -> ListedRun {
        let [newest, older] = [newest, older].map(|lines| lines.into_iter().map(Into::into).collect());
        ListedRun { from, newest, older }
    }
}

/// Does nothing to a store of the current format.
pub fn upgrade(site: &Site) -> Result<()> {
    let [first, second, third] = ["manifest", "manifest-2", "manifest-3"].map(|name| site.folder.join(name));
    let (current, exists) = (manifest::path(&site.folder), |path: &PathBuf| path.try_exists().reading(path));
    let manifest = if exists(&current)? {
        return Ok(());
    } else if exists(&third)? {
        let old: Manifest<RunOf<LineV3>, ()> = file::read(&third)?;
        Manifest::new(old.last_number, old.checkpoint, &old.runs(|line| Ok(Table::new(site, line)))?)
    } else if exists(&second)? {
        let old: Manifest<RunOf<LineV2>, ()> = file::read(&second)?;
        Manifest::new(old.last_number, old.checkpoint, &old.runs(|line| open(site, line))?)
    } else if exists(&first)? {
        rewrite(site, file::read(&first)?)?
    } else {
        return Err(damaged(&current, "it is missing"));
    };
    file::write(&current, &manifest)
}

/// The manifests of formats 1 and 2 did not have the tables' keys.
fn open(site: &Site, line: Summary) -> Result<Table> {
    let mut table = Table::new(site, line);
    (table.summary.first_key, table.summary.last_key) = table.read_key_range()?;
    Ok(table)
}

fn rewrite(site: &Site, old: Manifest<OldRun, ()>) -> Result<Manifest> {
    let (folder, checkpoint) = (&site.folder, old.checkpoint);
    tracing::info!("rewriting {} in the current disk format", folder.display());
    // An attempt that was interrupted has left files with higher numbers.
    let is_litter =
        |path: &PathBuf| path.file_stem().and_then(|stem| stem.to_str()?.parse().ok()) > Some(old.last_number);
    file::list(folder)?
        .into_iter()
        .filter(is_litter)
        .try_for_each(|path| std::fs::remove_file(&path).writing(&path))?;
    site.last_number.store(old.last_number, SeqCst);
    let mut ingest = Filling::new(site);
    let [rows, history, verdicts] = old.runs(|line| open(site, line))?;
    for (space, runs) in [(Space::Rows, rows), (Space::Verdicts, verdicts)] {
        let mut entries = Merge::new(runs.iter().flat_map(Run::stream))?;
        while let Some(newest) = entries.advance()? {
            ingest.add(space, newest.key(), &newest.value)?;
            if space == Space::Rows {
                older(&history, &newest)?.iter().try_for_each(|value| ingest.add(space, newest.key(), value))?;
            }
        }
    }
    let runs = ingest.finish()?.runs;
    Ok(Manifest::new(site.last_number.load(SeqCst), checkpoint, &runs))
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
