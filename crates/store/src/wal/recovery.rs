//! Reads the WAL when the node starts.
//!
//! Invariant: what comes back is the WAL as it was after some sync, or an error. Segments are
//! numbered, records are numbered, and the last record names the oldest segment that it needs, so
//! nothing can go missing unnoticed except from the very end. The node's marker notices that.
//!
//! Of the segments that wait to be recycled it reads nothing, and of the spare ones only the start. Neither kind has a
//! record that counts, so one that is damaged or missing costs nothing.

use super::index::Index;
use super::overwritten::{Traces, Written};
use super::record::{Head, Item};
use super::segment::{self, BLOCK_BYTES, Contents, Segment};
use super::writer::Tail;
use crate::direct::Aligned;
use crate::error::{At, Result, damaged};
use crate::file;
use crate::folder::FormatFile;
use bytes::Bytes;
use leasehold_machine::rows::StoreError;
use std::collections::VecDeque;
use std::fs;
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::thread::{Builder, Scope};

/// The WAL is written past the page cache, so a start waits for the disk for about as long as it computes.
const SEGMENTS_AHEAD: usize = 4;

pub struct Found {
    pub index: Index,
    pub files: Range<u64>,
    pub tail: Tail,
    pub spares: Vec<Segment>,
    pub is_overwritten: bool,
}

/// What reading alone finds.
struct Log {
    index: Index,
    /// The segments to keep.
    files: Range<u64>,
    newest: Option<Head>,
    /// The segment with the newest record, and where in it that record is.
    written: Option<(Contents, Range<usize>)>,
    spares: Vec<Contents>,
}

pub fn recover(folder: &Path, segment_bytes: usize, format: &FormatFile) -> Result<Found> {
    file::create_folder(folder)?;
    let traces = Traces::find(folder, format)?;
    let Some(Log { index, files, newest, written, spares }) = read(folder)? else {
        let tail = Tail::empty(Segment::prepare(folder, 0, segment_bytes, None)?);
        traces.clear()?;
        return Ok(Found { index: Index::default(), files: 0..1, tail, spares: Vec::new(), is_overwritten: false });
    };
    let mut spares = spares.iter().map(Contents::open_for_writing).collect::<Result<Vec<_>>>()?;
    let mut is_overwritten = false;
    let tail = match written {
        None => Tail::empty(spares.remove(0)),
        Some((contents, record)) => {
            let mut tail = Tail { last: newest, ..Tail::empty(contents.open_for_writing()?) };
            let Segment { number, salt, .. } = tail.segment;
            // The last record may have been read from memory, its sync having failed or not ended.
            let block = record.start - record.start % BLOCK_BYTES;
            let mut again = Aligned::default();
            again.push(&contents.data[block..record.end]);
            if let Some(last) = index.written {
                let last = Written::of_trailer(&contents.data[record.end..], salt).unwrap_or(last);
                is_overwritten = traces.are_any() || last.is_overwritten(folder, number)?;
                again.push(&if is_overwritten { Written::LONG_AGO } else { Written::now() }.trailer(salt));
            }
            again.resize(again.len().next_multiple_of(BLOCK_BYTES));
            tail.segment.write_durably(&again, block)?;
            tail.block = record.end - record.end % BLOCK_BYTES;
            tail.buffer.push(&contents.data[tail.block..record.end]);
            tail
        }
    };
    traces.clear()?;
    // The newest segment's name may not be durable either.
    file::sync_parent(&tail.segment.path)?;
    for path in
        segment::list(folder)?.into_iter().filter(|number| !files.contains(number)).map(|it| segment::path(folder, it))
    {
        fs::remove_file(&path).writing(&path)?;
        file::sync_parent(&path)?;
    }
    Ok(Found { index, files, tail, spares, is_overwritten })
}

/// Changes no file.
pub fn node_record(folder: &Path) -> Result<Option<Bytes>> {
    match read(folder) {
        Err(StoreError::Damaged(_)) => last_sound_node_record(folder),
        log => Ok(log?.and_then(|log| log.index.node)),
    }
}

/// Of those that come before the damage in their segments.
fn last_sound_node_record(folder: &Path) -> Result<Option<Bytes>> {
    let mut last = None;
    for number in unless_damaged(segment::list(folder))?.unwrap_or_default() {
        unless_damaged(find_node_record(folder, number, &mut last))?;
    }
    Ok(last)
}

/// Reads one segment, since each begins with the node's record, and changes no file. The older ones may be damaged.
pub fn newest_node_record(folder: &Path) -> Result<Option<Bytes>> {
    let mut last = None;
    find_node_record(folder, *needed_segments(folder, &segment::list(folder)?)?.end(), &mut last)?;
    Ok(last)
}

fn find_node_record(folder: &Path, number: u64, last: &mut Option<Bytes>) -> Result<usize> {
    Contents::read(folder, number)?.records(|record, _| {
        for (item, _) in &record.items {
            if let Item::Node(node) = item {
                *last = Some(Bytes::copy_from_slice(node));
            }
        }
        Ok(())
    })
}

/// `None` if there is no segment.
fn read(folder: &Path) -> Result<Option<Log>> {
    std::thread::scope(|scope| read_with(scope, folder))
}

/// The segments in order. The next few are read meanwhile, each by a thread if one can be had.
fn read_ahead<'a>(
    scope: &'a Scope<'a, '_>,
    folder: &'a Path,
    mut numbers: RangeInclusive<u64>,
) -> impl Iterator<Item = Result<Contents>> {
    let mut reading = VecDeque::new();
    std::iter::from_fn(move || {
        for number in numbers.by_ref().take(SEGMENTS_AHEAD - reading.len()) {
            reading.push_back((number, Builder::new().spawn_scoped(scope, move || Contents::read(folder, number))));
        }
        let (number, thread) = reading.pop_front()?;
        Some(thread.map_or_else(|_| Contents::read(folder, number), |it| it.join().expect("reading does not panic")))
    })
}

fn read_with<'a>(scope: &'a Scope<'a, '_>, folder: &'a Path) -> Result<Option<Log>> {
    let numbers = segment::list(folder)?;
    let Some(&last) = numbers.last() else { return Ok(None) };
    let mut index = Index::default();
    let mut newest: Option<Head> = None;
    let mut written: Option<(Contents, Range<usize>)> = None;
    let mut spares = Vec::new();
    let needed = needed_segments(folder, &numbers)?;
    let recyclable = (0..*needed.start()).rev().take_while(|number| numbers.binary_search(number).is_ok());
    let mut files = recyclable.last().unwrap_or(*needed.start())..last + 1;
    let mut whole = read_ahead(scope, folder, needed.clone());
    for number in *needed.start()..=last {
        // A spare that was next in turn may have had its first record damaged.
        let was_next =
            spares.is_empty() && written.as_ref().is_none_or(|(last, record)| Segment::is_full(last.bytes, record.end));
        let contents = if let Some(contents) = whole.next() {
            contents?
        } else if was_next {
            Contents::read(folder, number)?
        } else if let Some(spare) = read_start_if_sound(folder, number)? {
            spare
        } else {
            files.end = number;
            break;
        };
        let mut start = None;
        let end = contents.records(|record, offset| {
            if !spares.is_empty() || newest.is_some_and(|head| head.serial + 1 != record.head.serial) {
                return Err(damaged(&contents.path, "records before this one are missing"));
            }
            record.items.iter().for_each(|(item, end)| index.apply(item, number, *end));
            (newest, start) = (Some(record.head), Some(offset));
            Ok(())
        })?;
        match start {
            Some(start) => written = Some((contents, start..end)),
            None => spares.push(contents),
        }
    }
    Ok(Some(Log { index, files, newest, written, spares }))
}

fn read_start_if_sound(folder: &Path, number: u64) -> Result<Option<Contents>> {
    unless_damaged(Contents::read_start(folder, number))
}

fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(StoreError::Damaged(_)) => Ok(None),
        read => read.map(Some),
    }
}

/// From the oldest that the newest record needs, to the one that has that record. If a later segment is damaged and had
/// records, this one is full, and so reading goes on into the damage.
fn needed_segments(folder: &Path, existing: &[u64]) -> Result<RangeInclusive<u64>> {
    for &number in existing.iter().rev() {
        if read_start_if_sound(folder, number)?.is_some_and(|contents| contents.is_begun()) {
            let mut oldest = None;
            Contents::read(folder, number)?.records(|record, _| {
                oldest = Some(record.head.oldest);
                Ok(())
            })?;
            if let Some(oldest) = oldest {
                return Ok(oldest..=number);
            }
        }
    }
    Ok(0..=0)
}
