//! Reads the stores of earlier formats. One of formats 2 to 4 needs only a new manifest. One of format 1 is rewritten: it kept
//! the newest versions, the replaced ones and the verdicts apart. Large values leave old tables as those are compacted.
//!
//! Invariant: the old files stay as they are until a new manifest is durable, so a crash only repeats the work.

use super::cursor::Merge;
use super::ingest::Filling;
use super::manifest::{self, Manifest, Runs};
use super::run::Run;
use super::table::{Entry, Summary, Table};
use super::version::Version;
use super::writer::Site;
use crate::error::{At, Result, damaged, fatal_if_unreadable};
use crate::file;
use bytes::Bytes;
use leasehold_machine::position::LogEnd;
use leasehold_machine::rows::{EXPIRES, HEADER_BYTES, REPLACES, Space, header};
use leasehold_proto::Timestamp;
use serde::Deserialize;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

#[derive(Deserialize)]
struct OldManifest<Listed, Logged = ()> {
    last_number: u64,
    checkpoint: Option<u64>,
    parts: [Vec<Listed>; 3],
    logged: Logged,
}

impl<Listed: Into<ListedRun>, Logged> OldManifest<Listed, Logged> {
    fn runs(self, mut table: impl FnMut(Summary) -> Result<Table>) -> Result<Runs> {
        let mut tables =
            |lines: Vec<Summary>| -> Result<_> { lines.into_iter().map(|line| table(line).map(Arc::new)).collect() };
        let mut runs = Runs::default();
        for (runs, listed) in runs.iter_mut().zip(self.parts) {
            for ListedRun { from, newest, older } in listed.into_iter().map(Into::into) {
                runs.push(Run { from, newest: tables(newest)?, older: tables(older)?, ..Run::default() });
            }
        }
        Ok(runs)
    }
}

/// A run of format 4.
#[derive(Deserialize)]
struct ListedRun {
    from: Vec<u8>,
    newest: Vec<Summary>,
    older: Vec<Summary>,
}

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
    let [first, second, third, fourth] =
        ["manifest", "manifest-2", "manifest-3", "manifest-4"].map(|name| site.folder.join(name));
    let (current, exists) = (manifest::path(&site.folder), |path: &PathBuf| path.try_exists().reading(path));
    let listed = |line| Ok(Table::new(site, line));
    let manifest = if exists(&current)? {
        return Ok(());
    } else if exists(&fourth)? {
        let old: OldManifest<ListedRun, Option<LogEnd>> = file::read(&fourth)?;
        Ok(list(site, old.last_number, old.checkpoint, old.logged, old.runs(listed)?))
    } else if exists(&third)? {
        let old: OldManifest<RunOf<LineV3>> = file::read(&third)?;
        Ok(list(site, old.last_number, old.checkpoint, None, old.runs(listed)?))
    } else if exists(&second)? {
        let old: OldManifest<RunOf<LineV2>> = file::read(&second)?;
        let (last_number, checkpoint) = (old.last_number, old.checkpoint);
        old.runs(|line| open(site, line)).map(|runs| list(site, last_number, checkpoint, None, runs))
    } else if exists(&first)? {
        rewrite(site, file::read(&first)?)
    } else {
        return Err(damaged(&current, "it is missing"));
    };
    manifest.map_err(fatal_if_unreadable)?.write(site, &site.folder)
}

/// It has never been scrubbed, so a pass begins at once.
fn list(site: &Site, last_number: u64, checkpoint: Option<u64>, logged: Option<LogEnd>, runs: Runs) -> Manifest {
    let mut version = Version::new(site.caches.clone());
    (version.runs, version.logged) = (runs, logged);
    Manifest::new(last_number, checkpoint, &version)
}

/// The manifests of formats 1 and 2 did not have the tables' keys.
fn open(site: &Site, line: Summary) -> Result<Table> {
    let mut table = Table::new(site, line);
    (table.summary.first_key, table.summary.last_key) = table.read_key_range()?;
    Ok(table)
}

fn rewrite(site: &Site, old: OldManifest<OldRun>) -> Result<Manifest> {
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
    Ok(list(site, site.last_number.load(SeqCst), checkpoint, None, runs))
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
