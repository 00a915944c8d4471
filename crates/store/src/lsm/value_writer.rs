//! Appends to value files.
//!
//! Invariant: bytes that a table points to never change, and are durable before that table is.
//!
//! Flush after flush goes to one file, until that is a set share of the store. So the files, and the tables' lists of
//! them, stay few however large the store is. A new file is an emptied one if there is any, since a disk takes longer over
//! blocks that it has to allocate.

use super::table::{Entry, PIECE_BYTES};
use super::values::{Extent, Pointer, SUM_BYTES, ValueFile, ValueFiles, checksum, seed};
use super::writer::Site;
use crate::error::{At, Result, damaged, unless_missing};
use crate::space::{DiskSpace, VALUE_FILE_PIECES};
use crate::{file, os};
use leasehold_machine::rows::HEADER_BYTES;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, Weak};

/// A file is full at this fraction of all the store's values, or at the size of a table if that is more.
const FILE_SHARE: u64 = 32;

/// Emptied files are kept up to this fraction.
const SPARE_SHARE: u64 = 12;

fn total_bytes(files: &ValueFiles) -> u64 {
    files.values().map(|extent| extent.bytes).sum()
}

/// Files that nothing points to any more, with their lengths. A restart takes them for litter.
#[derive(Default)]
pub struct Spares {
    files: Mutex<Vec<(PathBuf, u64)>>,
    /// Files up to this number are from before a [purge](super::purge).
    pub fence: AtomicU64,
}

impl Spares {
    /// Removes all, and keeps every file that has been begun from becoming one. Returns the last such number.
    pub fn fence_off(&self, last_number: &AtomicU64) -> Result<u64> {
        let mut spares = self.files.lock().unwrap();
        let (old, fence) = (std::mem::take(&mut *spares), last_number.load(SeqCst));
        self.fence.store(fence, SeqCst);
        drop(spares);
        old.iter().try_for_each(|(path, _)| file::remove(path)).map(|()| fence)
    }

    /// Takes the `emptied` ones, and removes those that are too many beside the files `in_use`.
    pub fn keep(&self, emptied: Vec<(u64, PathBuf)>, in_use: &ValueFiles, space: &DiskSpace) -> Result<()> {
        // A file with another link is a fork's too, and so counts as too large for any room.
        let bytes = |about: fs::Metadata| if about.nlink() == 1 { about.len() } else { u64::MAX };
        let measure = |(number, path): (u64, PathBuf)| {
            Ok(unless_missing(fs::metadata(&path)).writing(&path)?.map(|it| (number, bytes(it), path)))
        };
        let emptied = emptied.into_iter().map(measure).collect::<Result<Vec<_>>>()?;
        let mut room = if space.is_low() { 0 } else { total_bytes(in_use) / SPARE_SHARE };
        let mut spares = self.files.lock().unwrap();
        let fence = self.fence.load(SeqCst);
        let spare = |(number, bytes, path)| (path, if number > fence { bytes } else { u64::MAX });
        spares.extend(emptied.into_iter().flatten().map(spare));
        let surplus: Vec<_> = spares
            .extract_if(.., |(_, bytes)| room.checked_sub(*bytes).inspect(|left| room = *left).is_none())
            .collect();
        drop(spares);
        surplus.iter().try_for_each(|(path, _)| file::remove(path))
    }
}

/// Where the last writer of a sequence stopped. It does not keep that file from being removed.
#[derive(Default)]
pub struct Tail {
    file: Weak<ValueFile>,
    end: u64,
    /// The length that the file had when it was reused.
    allocated: u64,
}

impl Tail {
    pub fn is_in(&self, files: impl Fn(u64) -> bool) -> bool {
        self.file.upgrade().is_some_and(|file| files(file.number))
    }
}

/// Writes to one file.
pub struct ValueWriter {
    site: Site,
    file: Arc<ValueFile>,
    descriptor: File,
    allocated: u64,
    /// Where it began, and where the buffer goes.
    start: u64,
    offset: u64,
    buffer: Vec<u8>,
}

impl ValueWriter {
    pub fn open(site: &Site, tail: &Tail, files: &ValueFiles) -> Result<ValueWriter> {
        let most = VALUE_FILE_PIECES * site.space.piece_bytes();
        let full = (total_bytes(files) / FILE_SHARE).max(site.table_bytes).min(most).max(tail.allocated);
        // A file that has been lost or damaged takes no more.
        let takes_more = |file: &Arc<ValueFile>| {
            tail.end < full && file.number > site.spares.fence.load(SeqCst) && !file.has_damage() && file.path.exists()
        };
        let (file, offset, allocated) = match tail.file.upgrade().filter(takes_more) {
            Some(file) => (file, tail.end, tail.allocated),
            None => {
                let (file, spare) = (ValueFile::new(site, site.new_number()), site.spares.files.lock().unwrap().pop());
                let reuse = |(path, bytes)| unless_missing(fs::rename(path, &file.path).map(|()| bytes));
                let allocated = spare.map_or(Ok(None), reuse).writing(&file.path)?;
                if allocated.is_none() {
                    File::create_new(&file.path).writing(&file.path)?;
                }
                file::sync_parent(&file.path)?;
                (Arc::new(file), 0, allocated.unwrap_or(0))
            }
        };
        let descriptor = unless_missing(File::options().write(true).open(&file.path)).writing(&file.path)?;
        let descriptor = descriptor.ok_or_else(|| damaged(&file.path, "it is missing"))?;
        Ok(ValueWriter { site: site.clone(), file, descriptor, allocated, start: offset, offset, buffer: Vec::new() })
    }

    pub fn bytes(&self) -> u64 {
        self.offset + self.buffer.len() as u64 - self.start
    }

    /// Returns the entry for the table.
    pub fn add(&mut self, entry: Entry, value: &[u8]) -> Result<Entry> {
        let (header, body) = value.split_at(HEADER_BYTES);
        let (file, offset) = (self.file.number, self.start + self.bytes());
        let mut stored = [0; HEADER_BYTES + 30];
        stored[..HEADER_BYTES].copy_from_slice(header);
        let pointer = Pointer { file, offset, bytes: body.len() + SUM_BYTES };
        let length = postcard::to_slice(&pointer, &mut stored[HEADER_BYTES..]).expect("three numbers fit").len();
        let entry = entry.holding(&stored[..HEADER_BYTES + length], true);
        self.buffer.extend_from_slice(body);
        self.buffer.extend_from_slice(&checksum(seed(&entry), body));
        // Pieces end on page boundaries, so no page is written twice or read first.
        while let piece = PIECE_BYTES - self.offset % PIECE_BYTES
            && self.buffer.len() as u64 >= piece
        {
            self.write(piece as usize)?;
        }
        Ok(entry)
    }

    fn write(&mut self, bytes: usize) -> Result<()> {
        self.site.pace(bytes as u64)?;
        let written = self.descriptor.write_all_at(&self.buffer[..bytes], self.offset);
        written.and_then(|()| os::write_back(&self.descriptor)).writing(&self.file.path)?;
        self.offset += self.buffer.drain(..bytes).len() as u64;
        Ok(())
    }

    /// Makes the values durable.
    pub fn finish(mut self) -> Result<(Extent, Tail)> {
        self.write(self.buffer.len())?;
        self.descriptor.sync_data().writing(&self.file.path)?;
        let tail = Tail { file: Arc::downgrade(&self.file), end: self.offset, allocated: self.allocated };
        Ok((Extent { file: self.file, bytes: self.offset }, tail))
    }
}
