//! Rewrites a folder of 0.3.0 or earlier, so that it can be continued.
//!
//! Invariant: the old files stay as they are until the new manifest is durable, and every moment of theirs can still be restored.
//!
//! The new files are the second generation, so the old ones then go like any generation that is no longer needed.

use super::checks::BROKEN;
use crate::backup::{Progress, contents, folder, format};
use crate::output;
use anyhow::{Context, Result, ensure};
use folder::Record;
use leasehold::{Cursor, Key, Timestamp, Value};
use leasehold_backup::clock::Reading;
use leasehold_backup::*;
use std::io::{BufReader, Seek};
use std::path::Path;

const GENERATION: Generation = Generation(2);

/// Says whether it had a whole base. If not, there is nothing to keep.
pub async fn rewrite(path: &Path, cluster: u64, secret: Option<&Secret>) -> Result<bool> {
    let manifest = folder::Manifest::read(path).context(BROKEN)?.context("it has no manifest").context(BROKEN)?;
    if manifest.base.is_none() {
        return Ok(false);
    }
    ensure!(manifest.cursor.cluster == cluster, "it is the backup of another cluster");
    output::note("The folder is from an earlier release, and is rewritten first.");
    let old = contents::Contents::read(path, drop).context(BROKEN)?;
    old.expect_whole().context(BROKEN)?;
    let archive = Archive::new(Store::Folder(path.into()), secret);
    let bases = vec![rewrite_base(&old, cluster, &archive).await?];
    let followed = Some(rewrite_changes(&old, manifest.cursor, &archive).await?);
    Manifest { bases, followed }.publish(&archive).await.map(|()| true)
}

/// The shards' rows are mixed in the old file. So each part is sorted, and counts as a source of its own.
async fn rewrite_base(old: &contents::Contents, cluster: u64, archive: &Archive) -> Result<Kept> {
    (&old.base).rewind()?;
    let (mut reader, start) = (format::Reader::new(BufReader::new(&old.base))?, Position::default());
    let (journal, mut parts, mut progress) =
        (Journal::open(archive, &GENERATION.base(), start)?, Vec::new(), Progress::start());
    loop {
        let (mut gathered, mut bytes, mut rows) = (Vec::new(), 0, Rows::default());
        while bytes < Rows::FULL_BYTES
            && let Some(block) = reader.next_rows()?
        {
            bytes += block.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>();
            gathered
                .extend(block.iter().map(|(key, value)| (Key::copy_from_slice(key), Value::copy_from_slice(value))));
        }
        if gathered.is_empty() {
            break;
        }
        gathered.sort();
        gathered.iter().for_each(|(key, value)| rows.push(key, value, None));
        let frame = rows.seal(archive.seal).await?;
        parts.push(rows.stored(journal.put(vec![frame]).await?.remove(0), (parts.len() as u32, 0)));
        progress.note(|| format!("{} of {} rows", parts.iter().map(|it| it.rows).sum::<u64>(), old.summary.rows));
    }
    let slots = Some(parts.iter().map(|it| (it.source, (0..leasehold_proto::SLOTS).collect())).collect());
    let whole = Begun { cluster, at: old.summary.timestamp, skipped: Vec::new(), parts, unread: Vec::new(), slots };
    let end = journal.append(start, journal.entry(start, &BaseEntry::Begin(whole))?).await?;
    Ok(Kept { generation: GENERATION, summary: old.summary, end, micros: jiff::Timestamp::now().as_microsecond() })
}

/// Commits past the last cursor were never synced, and the feed gives them again.
async fn rewrite_changes(old: &contents::Contents, promised: Cursor, archive: &Archive) -> Result<Followed> {
    let after = |at| Cursor::after(promised.cluster, at);
    let mut followed =
        Followed { generation: GENERATION, end: Position::default(), cursor: after(old.summary.timestamp) };
    let journal = Journal::open(archive, &GENERATION.changes(), followed.end)?;
    let mut sync = async |segment: &mut Segment, readings: &mut Vec<Reading>, through: Timestamp| {
        let mut segment = std::mem::replace(segment, Segment::after(through));
        let stored = journal.put(segment.seal(archive).await?).await?;
        let (parts, cursor) = (segment.stored(stored), after(through));
        let entry =
            Synced { parts, readings: std::mem::take(readings), cursor, is_last: false, undated: Default::default() };
        let end = journal.append(followed.end, journal.entry(followed.end, &entry)?).await?;
        followed = Followed { end, cursor, ..followed };
        anyhow::Ok(())
    };
    let (mut at, mut progress) = (old.summary.timestamp, Progress::start());
    let (mut segment, mut readings) = (Segment::after(at), Vec::new());
    // An empty entry shows where the commits begin.
    sync(&mut segment, &mut readings, at).await?;
    for records in old.changes(old.through)? {
        for record in records? {
            match record {
                Record::Commit(next) => {
                    if next > at && segment.is_full() {
                        sync(&mut segment, &mut readings, at).await?;
                        progress.note(|| format!("at timestamp {at} of {}", old.through));
                    }
                    at = next;
                }
                Record::Write(key, value) => segment.push(at, &key, value.as_ref(), None),
                Record::BareClock(micros, at) => readings.push(Reading { micros, at, steady_after: at }),
                Record::Clock(reading) => readings.push(reading),
                Record::Synced(_) => {}
            }
        }
    }
    sync(&mut segment, &mut readings, old.through).await?;
    Ok(followed)
}
