//! Large values, which are kept apart from their keys so that a compaction need not move them.
//!
//! Invariant: a read returns the value that was written for that key and pointer, or an error. Both go into the checksum,
//! so what a reused file held before cannot pass.
//!
//! A value file is a sequence of records: a value without its header, and a checksum. The table keeps the header, so only
//! a read that returns the value touches the file.

use super::bad_sectors::{self, Read};
use super::pacer::Pacer;
use super::table::{Caches, Entry, PIECE_BYTES};
use super::writer::Site;
use crate::error::{At, Result, damaged, unknown};
use crate::os;
use bytes::Bytes;
use hashbrown::HashMap;
use leasehold_machine::rows::{HEADER_BYTES, StoreError};
use leasehold_proto::Timestamp;
use lsm_tree::GlobalTableId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub const SUM_BYTES: usize = 8;

/// A reader that finds records one after another doubles its reads up to this size.
const MAX_WINDOW_BYTES: usize = 32 << 10;

/// A read that takes this long counts as a miss. If it was none, asking for its piece costs next to nothing.
const SLOW_READ: Duration = Duration::from_micros(15);

/// Once reads have met this many damaged values in one file, all the others are checked.
const MUCH_DAMAGE: usize = 4;

/// Of one file's that wait for the examiner.
const MAX_FAILED_KEYS: usize = 1_024;

/// Where a record is. In a table it follows the value's header.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Pointer {
    pub file: u64,
    pub offset: u64,
    pub bytes: usize,
}

impl Pointer {
    /// `None` if the entry holds its value itself.
    pub fn of(entry: &Entry) -> Result<Option<Pointer>> {
        let parse = || postcard::from_bytes(entry.value.get(HEADER_BYTES..).unwrap_or_default());
        entry.is_pointer.then(parse).transpose().map_err(|error| unknown("a table".as_ref(), error))
    }
}

/// For the checksum of the record that an entry points to.
pub fn seed(entry: &Entry) -> u64 {
    xxh3_64_with_seed(entry.key(), xxh3_64(&entry.value))
}

pub fn checksum(seed: u64, body: &[u8]) -> [u8; SUM_BYTES] {
    xxh3_64_with_seed(body, seed).to_le_bytes()
}

/// The record's value, if that is sound.
pub fn checked(seed: u64, record: &[u8]) -> Option<&[u8]> {
    record.split_last_chunk().filter(|(body, sum)| **sum == checksum(seed, body)).map(|(body, _)| body)
}

pub struct ValueFile {
    pub number: u64,
    pub path: PathBuf,
    caches: Arc<Caches>,
    pacer: Option<Arc<Pacer>>,
    id: GlobalTableId,
    /// The versions whose values could not be read.
    failed_keys: Mutex<BTreeSet<(Vec<u8>, Timestamp)>>,
    damaged_values: AtomicUsize,
}

impl ValueFile {
    pub fn new(site: &Site, number: u64) -> ValueFile {
        let (path, id) = (site.folder.join(format!("{number}.values")), (site.caches.new_id(), number).into());
        let (failed_keys, damaged_values) = Default::default();
        ValueFile {
            number,
            path,
            caches: site.caches.clone(),
            pacer: site.pacer.clone(),
            id,
            failed_keys,
            damaged_values,
        }
    }

    pub fn has_failed_keys(&self) -> bool {
        !self.failed_keys.lock().unwrap().is_empty()
    }

    pub fn take_failed_keys(&self) -> BTreeSet<(Vec<u8>, Timestamp)> {
        std::mem::take(&mut self.failed_keys.lock().unwrap())
    }

    /// Returns `true` once, when there is so much that it must be sought out.
    pub fn count_damage(&self, values: usize) -> bool {
        let before = self.damaged_values.fetch_add(values, SeqCst);
        before < MUCH_DAMAGE && before + values >= MUCH_DAMAGE
    }

    pub fn has_damage(&self) -> bool {
        self.damaged_values.load(SeqCst) > 0
    }

    fn read(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        let bytes = buffer.len();
        let read = || {
            let (file, began) = (self.descriptor()?, Instant::now());
            file.read_exact_at(buffer, offset).reading_rows(&self.path)?;
            if began.elapsed() >= SLOW_READ {
                self.read_around(&file, offset);
            }
            Ok(())
        };
        bad_sectors::guard(&self.path, true, || Read::Bytes(offset, bytes), read)
    }

    /// Not while the WAL's syncs are slow, nor where the disk may labour over a bad sector.
    fn read_around(&self, file: &File, offset: u64) {
        if !self.has_damage()
            && self.pacer.as_ref().is_none_or(|pacer| pacer.pause().is_zero())
            && let Some(start) = self.caches.misses.note(self.id.tree_id(), offset)
        {
            os::precache(file, start, PIECE_BYTES);
        }
    }

    fn descriptor(&self) -> Result<Arc<File>> {
        if let Some(file) = self.caches.files.access_for_blob_file(&self.id) {
            return Ok(file);
        }
        let file = Arc::new(File::open(&self.path).reading_rows(&self.path)?);
        self.caches.files.insert_for_blob_file(self.id, file.clone());
        Ok(file)
    }
}

impl Drop for ValueFile {
    /// An open descriptor would keep a deleted file's space.
    fn drop(&mut self) {
        self.caches.files.remove_for_blob_file(&self.id);
    }
}

/// A file, and how much of it had been written at some moment.
#[derive(Clone)]
pub struct Extent {
    pub file: Arc<ValueFile>,
    pub bytes: u64,
}

/// By number.
pub type ValueFiles = BTreeMap<u64, Extent>;

/// What has been read of one file.
#[derive(Default)]
struct Window {
    offset: u64,
    bytes: Vec<u8>,
    /// Where the last record that was wanted ends.
    next: u64,
}

/// Reads values in the order of their keys. Those that were flushed together are neighbours in their file.
pub struct ValueReader {
    files: Arc<ValueFiles>,
    windows: HashMap<u64, Window>,
    value: Vec<u8>,
}

impl ValueReader {
    pub fn new(files: Arc<ValueFiles>) -> ValueReader {
        ValueReader { files, windows: HashMap::new(), value: Vec::new() }
    }

    pub fn value<'a>(&'a mut self, entry: &'a Entry) -> Result<&'a [u8]> {
        let Some(pointer) = Pointer::of(entry)? else { return Ok(&entry.value) };
        let Extent { file, bytes: written } = extent(&self.files, pointer)?;
        let (window, end) = (self.windows.entry(pointer.file).or_default(), pointer.offset + pointer.bytes as u64);
        let has_it =
            |window: &Window| window.offset <= pointer.offset && end <= window.offset + window.bytes.len() as u64;
        if !has_it(window) && pointer.bytes <= MAX_WINDOW_BYTES {
            let follows = (window.next..window.next + MAX_WINDOW_BYTES as u64 / 8).contains(&pointer.offset);
            let ahead = if follows { (2 * window.bytes.len()).min(MAX_WINDOW_BYTES) } else { 0 };
            window.offset = pointer.offset;
            window.bytes.resize(ahead.min(written.saturating_sub(pointer.offset) as usize).max(pointer.bytes), 0);
            if file.read(&mut window.bytes, window.offset).is_err() {
                window.bytes.clear();
            }
        }
        window.next = end;
        let record =
            has_it(window).then(|| &window.bytes[(pointer.offset - window.offset) as usize..][..pointer.bytes]);
        match record.and_then(|record| checked(seed(entry), record)) {
            Some(body) => {
                self.value.clear();
                [&entry.value[..HEADER_BYTES], body].iter().for_each(|part| self.value.extend_from_slice(part));
            }
            // It is large, or damaged, or the window has a neighbour that cannot be read.
            None => self.value = read_one(file, entry, pointer)?,
        }
        Ok(&self.value)
    }
}

/// It is a copy, so a value that is kept does not keep its whole block.
pub fn read(files: &ValueFiles, entry: &Entry) -> Result<Bytes> {
    match Pointer::of(entry)? {
        Some(pointer) => Ok(read_one(&extent(files, pointer)?.file, entry, pointer)?.into()),
        None => Ok(Bytes::copy_from_slice(&entry.value)),
    }
}

fn read_one(file: &ValueFile, entry: &Entry, pointer: Pointer) -> Result<Vec<u8>> {
    let mut value = vec![0; HEADER_BYTES + pointer.bytes];
    let (header, record) = value.split_at_mut(HEADER_BYTES);
    header.copy_from_slice(&entry.value[..HEADER_BYTES]);
    let wrong = || damaged(&file.path, "a value fails its checksum");
    let read = file.read(record, pointer.offset).and_then(|()| checked(seed(entry), record).ok_or_else(wrong));
    if let Err(StoreError::Damaged(_)) = read
        && let mut keys = file.failed_keys.lock().unwrap()
        && keys.len() < MAX_FAILED_KEYS
    {
        keys.insert((entry.key().into(), entry.version));
    }
    read?;
    value.truncate(value.len() - SUM_BYTES);
    Ok(value)
}

pub fn extent(files: &ValueFiles, pointer: Pointer) -> Result<&Extent> {
    let unlisted = || damaged("a table".as_ref(), format_args!("it points to the unlisted file {}", pointer.file));
    files.get(&pointer.file).ok_or_else(unlisted)
}
