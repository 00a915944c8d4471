//! Checks one table, and the values that it points to, against what the disk itself has.

use super::ranges::{Ranges, spanning};
use super::table::{self, Entry, FOOTER_BYTES, Table};
use super::values::{self, Pointer, ValueFiles};
use crate::direct::{DirectFile, PIECE_BYTES};
use crate::error::{At, Result, damaged, unless_damaged};
use lsm_tree::CompressionType;
use lsm_tree::table::block::{Block, BlockType};
use std::io::{self, BufReader, Read};

/// Records that are further apart than this are read apart.
const MAX_GAP_BYTES: u64 = 16 << 10;

/// Is told each read's size, waits for its turn, and returns whether to go on.
pub type Pace<'a> = &'a mut dyn FnMut(usize) -> bool;

struct Record {
    pointer: Pointer,
    seed: u64,
    /// Where its key is among the keys.
    key: std::ops::Range<u32>,
}

impl Record {
    fn end(&self) -> u64 {
        self.pointer.offset + self.pointer.bytes as u64
    }
}

/// Returns the keys among the `counted` whose values are damaged. `None` if it was stopped, or if the table is damaged, which
/// makes that a suspect.
pub fn table(table: &Table, counted: &Ranges, files: &ValueFiles, pace: Pace) -> Result<Option<Ranges>> {
    let (mut records, mut keys) = (Vec::new(), Vec::new());
    let mut note = |entry: Entry| {
        if let Some(pointer) = Pointer::of(&entry)?.filter(|_| counted.holding(entry.key()).is_some()) {
            let start = keys.len() as u32;
            keys.extend_from_slice(entry.key());
            records.push(Record { pointer, seed: values::seed(&entry), key: start..keys.len() as u32 });
        }
        Ok(())
    };
    if unless_damaged(table.noting_damage(blocks(table, pace, &mut note)))? != Some(true) {
        return Ok(None);
    }
    records.sort_unstable_by_key(|record| (record.pointer.file, record.pointer.offset));
    let mut bad = Vec::new();
    for records in records.chunk_by(|one, next| one.pointer.file == next.pointer.file) {
        let path = &values::extent(files, records[0].pointer)?.file.path;
        let (mut file, bad_before) = (unless_damaged(DirectFile::open(path).reading_rows(path))?, bad.len());
        for piece in pieces(records) {
            if !pace((piece[piece.len() - 1].end() - piece[0].pointer.offset) as usize) {
                return Ok(None);
            }
            let mut check = |records: &[Record]| -> Result<Option<Vec<bool>>> {
                let (Some(file), start) = (&mut file, records[0].pointer.offset) else { return Ok(None) };
                let bytes = (records[records.len() - 1].end() - start) as usize;
                let is_sound = |read: &[u8], Record { pointer, seed, .. }: &Record| {
                    values::checked(*seed, &read[(pointer.offset - start) as usize..][..pointer.bytes]).is_some()
                };
                let read = unless_damaged(file.read_at(start, bytes).reading_rows(path))?;
                Ok(read.map(|read| records.iter().map(|record| is_sound(read, record)).collect()))
            };
            let together = check(piece)?;
            for (place, record) in piece.iter().enumerate() {
                let is_sound = match &together {
                    Some(verdicts) => verdicts[place],
                    None => check(std::slice::from_ref(record))?.is_some_and(|verdicts| verdicts[0]),
                };
                bad.extend((!is_sound).then(|| &keys[record.key.start as usize..record.key.end as usize]));
            }
        }
        if let [first, ..] = &bad[bad_before..] {
            let (count, first) = (bad.len() - bad_before, first.escape_ascii());
            tracing::error!("{} has damaged values: {count}, such as that of \"{first}\"", path.display());
        }
    }
    Ok(Some(bad.into_iter().map(|key| spanning(key, key)).collect()))
}

/// Groups one file's records into reads.
fn pieces(records: &[Record]) -> impl Iterator<Item = &[Record]> {
    let piece = |record: &Record| record.pointer.offset / PIECE_BYTES as u64;
    records.chunk_by(move |one, next| piece(one) == piece(next) && next.pointer.offset <= one.end() + MAX_GAP_BYTES)
}

/// Returns whether it came to the end.
fn blocks(table: &Table, pace: Pace, note: &mut dyn FnMut(Entry) -> Result<()>) -> Result<bool> {
    let (path, bytes) = (table.path(), table.summary.bytes);
    let mut file = DirectFile::open(path).reading_rows(path)?;
    let footer = file.read_at(bytes.saturating_sub(FOOTER_BYTES), bytes.min(FOOTER_BYTES) as usize);
    if xxhash_rust::xxh3::xxh3_64(footer.reading_rows(path)?) != table.summary.footer_sum {
        return Err(damaged(path, "its footer is not what the manifest says"));
    }
    // The blocks follow one another, but for a byte with the format's version before the last.
    let last = table.open()?.regions.metadata;
    let mut is_wanted = true;
    for (offset, end) in [(0, *last.offset() - 1), (*last.offset(), *last.offset() + u64::from(last.size()))] {
        let stretch = Stretch { file: &mut file, offset, end, pace, is_wanted: &mut is_wanted };
        let mut reader = BufReader::with_capacity(PIECE_BYTES, stretch);
        while *reader.get_ref().is_wanted && (reader.get_ref().offset < end || !reader.buffer().is_empty()) {
            let block = Block::from_reader(&mut reader, CompressionType::None).reading(path)?;
            if block.header.block_type == BlockType::Data {
                table::pointers_in(block).into_iter().try_for_each(&mut *note)?;
            }
        }
    }
    Ok(is_wanted)
}

struct Stretch<'a, 'b> {
    file: &'a mut DirectFile,
    offset: u64,
    end: u64,
    pace: &'a mut (dyn FnMut(usize) -> bool + 'b),
    is_wanted: &'a mut bool,
}

impl Read for Stretch<'_, '_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = buffer.len().min(PIECE_BYTES).min((self.end - self.offset) as usize);
        *self.is_wanted &= (self.pace)(bytes);
        buffer[..bytes].copy_from_slice(self.file.read_at(self.offset, bytes)?);
        self.offset += bytes as u64;
        Ok(bytes)
    }
}
