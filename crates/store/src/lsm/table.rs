//! One immutable sorted file, in `lsm-tree`'s table format.
//!
//! Invariant: no byte of a table is used unchecked. Every block has a checksum. The footer, which
//! the library parses before it checks, is first checked against the manifest.

use super::hash_index::HashIndex;
use super::part::Part;
use super::read_around::Misses;
use super::values::Pointer;
use super::writer::Site;
use crate::error::{At, Result, damaged, fatal_if_unreadable};
use crate::os;
use bytes::Bytes;
use leasehold_machine::rows::{NEWEST, StoreError};
use leasehold_proto::Timestamp;
use lsm_tree::config::BloomConstructionPolicy;
use lsm_tree::table::{Block, DataBlock, Scanner, Writer, filter::standard_bloom};
use lsm_tree::{Cache, Checksum, CompressionType, DescriptorTable, InternalValue, Slice, ValueType};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Bound;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

pub const FOOTER_BYTES: u64 = 1024;

/// A block, and a partition of the index, has this size, or room for so many keys if that is more. The top of the index
/// stays in memory, and has a key for each partition.
const BLOCK_BYTES: usize = 4 << 10;
const KEYS_IN_BLOCK: usize = 16;

/// Tables and values go to the disk in pieces of this size. A WAL sync may have to wait for one.
pub const PIECE_BYTES: u64 = 256 << 10;

/// What all the tables of a node share.
pub struct Caches {
    pub blocks: Arc<Cache>,
    pub files: Arc<DescriptorTable>,
    pub index: HashIndex,
    pub misses: Misses,
    /// Of the filters and indexes that open tables hold, outside `blocks`.
    pinned_bytes: AtomicU64,
    most_pinned_bytes: u64,
    last_id: AtomicU64,
}

impl Caches {
    pub fn new(memory_bytes: usize) -> Caches {
        Caches {
            blocks: Arc::new(Cache::with_capacity_bytes(memory_bytes as u64 / 4 * 3)),
            files: Arc::new(DescriptorTable::new((os::open_file_limit() / 4).clamp(16, 1 << 16))),
            index: HashIndex::new(memory_bytes / 4),
            misses: Misses::new(memory_bytes),
            pinned_bytes: AtomicU64::new(0),
            most_pinned_bytes: memory_bytes as u64 / 2,
            last_id: AtomicU64::new(0),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.blocks.size() + self.pinned_bytes.load(Ordering::Relaxed)
    }

    /// What is left for [`Residence::Pinned`] tables' filters and indexes.
    pub fn room_to_pin(&self) -> u64 {
        self.most_pinned_bytes.saturating_sub(self.pinned_bytes.load(Ordering::Relaxed))
    }

    /// Tells files with equal numbers apart.
    pub fn new_id(&self) -> u64 {
        self.last_id.fetch_add(1, Ordering::Relaxed)
    }
}

/// A table's line in the manifest.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    pub number: u64,
    pub bytes: u64,
    pub footer_sum: u64,
    pub entries: u64,
    /// How many entries will expire.
    pub expiring: u64,
    /// How many replace a version that may still be in an older run, and about the size of those versions.
    pub replacing: u64,
    pub replaced_bytes: u64,
    /// The timestamps of the first and the last of both kinds. Each frees something when the safe point passes it.
    pub first_expiry: Timestamp,
    pub last_expiry: Timestamp,
    /// No version is lower.
    pub first_version: Timestamp,
    pub first_key: Bytes,
    pub last_key: Bytes,
    /// How many bytes it points to in each value file.
    pub values: BTreeMap<u64, u64>,
}

impl Summary {
    pub fn bytes_with_values(&self) -> u64 {
        self.bytes + self.values.values().sum::<u64>()
    }
}

/// One version of a key.
#[derive(Clone)]
pub struct Entry {
    /// As [`stored_key`] makes it.
    stored_key: Slice,
    pub version: Timestamp,
    /// It begins with the header, even if the rest is a [`Pointer`].
    pub value: Slice,
    pub is_pointer: bool,
    /// The next version up, if it has come from the same source. [`Lineage`] fills this in.
    pub replaced: Option<Timestamp>,
}

impl Entry {
    /// Without a value yet.
    pub fn new(key: &[u8], version: Timestamp) -> Entry {
        Entry { stored_key: stored_key(key), version, value: Slice::empty(), is_pointer: false, replaced: None }
    }

    pub fn holding(self, value: &[u8], is_pointer: bool) -> Entry {
        Entry { value: Slice::new(value), is_pointer, ..self }
    }

    pub fn key(&self) -> &[u8] {
        plain_key(&self.stored_key)
    }

    pub fn bytes(&self) -> u64 {
        (self.stored_key.len() + self.value.len()) as u64
    }
}

impl From<InternalValue> for Entry {
    fn from(entry: InternalValue) -> Entry {
        Entry {
            stored_key: entry.key.user_key,
            version: Timestamp(entry.key.seqno),
            value: entry.value,
            is_pointer: entry.key.value_type == ValueType::Indirection,
            replaced: None,
        }
    }
}

/// The entries of a data block that point to values. The library keeps its own way of doing this private.
pub fn pointers_in(block: Block) -> Vec<Entry> {
    let (bytes, block) = (block.data.clone(), DataBlock::new(block));
    let pointers = block.iter().filter(|item| item.value_type == ValueType::Indirection).map(|item| {
        let prefix = item.prefix.map_or(&[][..], |at| &bytes[at.0..at.1]);
        let stored_key = Slice::from([prefix, &bytes[item.key.0..item.key.1]].concat());
        let value = Slice::new(item.value.map_or(&[][..], |at| &bytes[at.0..at.1]));
        Entry { stored_key, version: Timestamp(item.seqno), value, is_pointer: true, replaced: None }
    });
    pointers.collect()
}

/// Follows entries that come in key order, and then newest first.
#[derive(Default)]
pub struct Lineage(Option<(Slice, Timestamp)>);

impl Lineage {
    pub fn last(&self) -> Option<(&[u8], Timestamp)> {
        self.0.as_ref().map(|(key, version)| (plain_key(key), *version))
    }

    pub fn follow(&mut self, entry: Entry) -> Entry {
        let last = self.0.replace((entry.stored_key.clone(), entry.version));
        Entry { replaced: last.filter(|(key, _)| *key == entry.stored_key).map(|(_, version)| version), ..entry }
    }
}

/// Its file is not read until the table is, so a store opens at once.
pub struct Table {
    pub summary: Summary,
    path: PathBuf,
    caches: Arc<Caches>,
    id: u64,
    opened: OnceLock<lsm_tree::Table>,
    /// A read of it has failed.
    is_suspect: AtomicBool,
    /// The scrubber's pass has yet to check it.
    pub is_due: AtomicBool,
    /// It may have rows of slots that have been split off.
    pub has_foreign_rows: AtomicBool,
}

impl Drop for Table {
    /// An open descriptor would keep a deleted file's space.
    fn drop(&mut self) {
        self.caches.files.remove_for_table(&(self.id, self.summary.number).into());
        self.caches.pinned_bytes.fetch_sub(self.opened.get().map_or(0, pinned_bytes), Ordering::Relaxed);
    }
}

fn pinned_bytes(table: &lsm_tree::Table) -> u64 {
    (table.pinned_filter_size() + table.pinned_block_index_size()) as u64
}

/// The library refuses an empty key, so every key is stored behind one byte.
fn stored_key(key: &[u8]) -> Slice {
    // Most keys fit, and then cost no allocation of ours.
    let mut short = [0; 64];
    let Some(room) = short.get_mut(1..=key.len()) else { return Slice::new(&[&[0], key].concat()) };
    room.copy_from_slice(key);
    Slice::new(&short[..=key.len()])
}

fn plain_key(stored: &[u8]) -> &[u8] {
    &stored[1..]
}

/// A key made ready for looking up in many tables.
pub struct Probe {
    stored: Slice,
    hash: u64,
    /// The library finds the highest version below this.
    below: u64,
}

impl Probe {
    pub fn new(key: &[u8], at: Timestamp) -> Probe {
        let stored = stored_key(key);
        Probe { hash: standard_bloom::Builder::get_hash(&stored), stored, below: at.0.saturating_add(1) }
    }

    pub fn wants_newest(&self) -> bool {
        self.below == NEWEST.0
    }
}

pub fn path(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("{number}.table"))
}

/// The file's length, and its end.
fn read_footer(path: &Path) -> Result<(u64, Vec<u8>)> {
    let file = File::open(path).reading_rows(path)?;
    let bytes = file.metadata().reading_rows(path)?.len();
    let mut footer = vec![0; bytes.min(FOOTER_BYTES) as usize];
    file.read_exact_at(&mut footer, bytes.saturating_sub(FOOTER_BYTES)).reading_rows(path)?;
    Ok((bytes, footer))
}

/// The file's length, and the checksum of its end.
fn measure(path: &Path) -> Result<(u64, u64)> {
    read_footer(path).map(|(bytes, footer)| (bytes, xxh3_64(&footer)))
}

/// The table of contents of a file of so many `bytes`, if it has the checksum that was written with it. The library sizes an
/// allocation by it first, and the manifest's sum is of what the disk gave back.
fn checked_contents(bytes: u64, footer: &[u8]) -> Option<&[u8]> {
    // A file ends with a mark and two codes, and then the checksum, place and length of its contents.
    let (rest, _length) = footer.split_last_chunk::<8>()?;
    let (rest, place) = rest.split_last_chunk()?;
    let (rest, sum) = rest.split_last_chunk()?;
    let (rest, _mark) = rest.split_last_chunk::<6>()?;
    let start = u64::from_le_bytes(*place).checked_sub(bytes - footer.len() as u64)?;
    rest.get(start as usize..).filter(|contents| xxh3_128(contents) == u128::from_le_bytes(*sum))
}

impl Table {
    pub fn new(site: &Site, summary: Summary) -> Table {
        let (path, id) = (path(&site.folder, summary.number), site.caches.new_id());
        let (opened, is_suspect, is_due, has_foreign_rows) = Default::default();
        Table { summary, path, caches: site.caches.clone(), id, opened, is_suspect, is_due, has_foreign_rows }
    }

    /// The same file under another store's name for it. The two share their cached blocks.
    pub fn linked_in(&self, site: &Site) -> Table {
        let mut table = Table::new(site, self.summary.clone());
        table.id = self.id;
        table.set_marks(self.marks());
        table
    }

    pub fn marks(&self) -> [bool; 2] {
        [&self.is_due, &self.has_foreign_rows].map(|mark| mark.load(Ordering::SeqCst))
    }

    pub fn set_marks(&self, [is_due, has_foreign_rows]: [bool; 2]) {
        self.is_due.store(is_due, Ordering::SeqCst);
        self.has_foreign_rows.store(has_foreign_rows, Ordering::SeqCst);
    }

    pub fn is_suspect(&self) -> bool {
        self.is_suspect.load(Ordering::SeqCst)
    }

    pub fn noting_damage<T>(&self, read: Result<T>) -> Result<T> {
        if let Err(StoreError::Damaged(_)) = read {
            self.is_suspect.store(true, Ordering::SeqCst);
        }
        read
    }

    /// For every read that the library makes.
    pub fn check<T>(&self, read: lsm_tree::Result<T>) -> Result<T> {
        self.noting_damage(read.reading(&self.path))
    }

    fn check_footer(&self) -> Result<()> {
        self.noting_damage(read_footer(&self.path).and_then(|(bytes, footer)| {
            if (bytes, xxh3_64(&footer)) != (self.summary.bytes, self.summary.footer_sum) {
                return Err(damaged(&self.path, "its length or footer is not what the manifest says"));
            }
            let wrong = || damaged(&self.path, "its table of contents fails its checksum");
            checked_contents(bytes, &footer).map(drop).ok_or_else(wrong)
        }))
    }

    pub fn is_open(&self) -> bool {
        self.opened.get().is_some()
    }

    /// Reads its footer, index and filter, unless that has been done.
    pub fn open(&self) -> Result<&lsm_tree::Table> {
        if let Some(opened) = self.opened.get() {
            return Ok(opened);
        }
        self.check_footer()?;
        let (blocks, files, unused) =
            (self.caches.blocks.clone(), Some(self.caches.files.clone()), Checksum::from_raw(0));
        let opened = lsm_tree::Table::recover(self.path.clone(), unused, 0, self.id, blocks, files, true, true);
        let opened = self.check(opened)?;
        Ok(self.opened.get_or_init(|| {
            self.caches.pinned_bytes.fetch_add(pinned_bytes(&opened), Ordering::Relaxed);
            opened
        }))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn first_key(&self) -> &[u8] {
        &self.summary.first_key
    }

    pub fn last_key(&self) -> &[u8] {
        &self.summary.last_key
    }

    /// The first and the last key, as the file has them.
    pub fn read_key_range(&self) -> Result<(Bytes, Bytes)> {
        let range = &self.open()?.metadata.key_range;
        Ok((Bytes::copy_from_slice(plain_key(range.min())), Bytes::copy_from_slice(plain_key(range.max()))))
    }

    pub fn get(&self, probe: &Probe) -> Result<Option<Entry>> {
        Ok(self.check(self.open()?.get(&probe.stored, probe.below, probe.hash))?.map(Entry::from))
    }

    /// Reads through the block cache.
    pub fn seek(&self, start: &[u8]) -> Result<Entries> {
        Ok(Box::new(self.open()?.range(stored_key(start)..)))
    }

    /// The same from the last key below `end` downwards.
    pub fn seek_back(&self, end: Option<&[u8]>) -> Result<Entries> {
        let end = end.map_or(Bound::Unbounded, |end| Bound::Excluded(stored_key(end)));
        Ok(Box::new(self.open()?.range((Bound::Unbounded, end)).rev()))
    }

    /// Reads past the block cache, in large pieces.
    pub fn stream(&self) -> Result<Entries> {
        Ok(Box::new(self.check(self.open()?.scan())?))
    }

    /// The same without its index and filter. It does without a sound footer too, if the entries show the file to be ours.
    pub fn stream_unopened(&self) -> Result<Entries> {
        let Summary { entries, first_version, .. } = self.summary;
        let stream = || -> Result<Entries> {
            let scanner = self.check(Scanner::new(&self.path, usize::MAX, CompressionType::None, 0))?;
            Ok(Box::new(scanner.take(entries as usize)))
        };
        if let Err(wrong_footer) = self.check_footer() {
            let (mut ends, mut lowest) = (None::<(Entry, Entry)>, NEWEST);
            for read in stream()? {
                let entry = Entry::from(self.check(read)?);
                lowest = lowest.min(entry.version);
                ends = Some((ends.map_or_else(|| entry.clone(), |(first, _)| first), entry));
            }
            let bytes = self.path.metadata().reading_rows(&self.path)?.len();
            let found = ends.as_ref().map(|(first, last)| (first.key(), last.key(), lowest, bytes));
            if found != Some((self.first_key(), self.last_key(), first_version, self.summary.bytes)) {
                return Err(wrong_footer);
            }
        }
        stream()
    }
}

pub type Entries = Box<dyn Iterator<Item = lsm_tree::Result<InternalValue>> + Send>;

/// Where a table's filter and index live while it is open.
#[derive(Clone, Copy, PartialEq)]
pub enum Residence {
    /// In memory, whole. For the small new runs that every read passes through.
    Pinned,
    /// In the block cache, in partitions, so that memory does not grow with the data.
    Cached,
}

pub struct TableWriter {
    site: Site,
    /// Absent while its block size changes, and once it is finished.
    writer: Option<Writer>,
    block_bytes: usize,
    path: PathBuf,
    file: File,
    summary: Summary,
    written_back: u64,
}

impl TableWriter {
    pub fn create(site: &Site, part: Part, residence: Residence) -> Result<TableWriter> {
        let number = site.new_number();
        let path = path(&site.folder, number);
        let bits = match (part, residence) {
            // Heartbeats and watches look for absent verdicts too, and nobody reads ahead for those.
            (Part::Verdicts, _) => 20.0,
            (_, Residence::Pinned) => 14.0,
            (_, Residence::Cached) => 10.0,
        };
        let writer = Writer::new(path.clone(), number, 0).writing(&path)?;
        let writer = writer.use_bloom_policy(BloomConstructionPolicy::BitsPerKey(bits));
        let writer = match residence {
            Residence::Pinned => writer,
            Residence::Cached => writer.use_partitioned_filter().use_partitioned_index(),
        };
        let summary = Summary { number, first_expiry: NEWEST, first_version: NEWEST, ..Summary::default() };
        let file = File::open(&path).writing(&path)?;
        let (site, writer) = (site.clone(), Some(writer));
        Ok(TableWriter { site, writer, block_bytes: 0, file, path, summary, written_back: 0 })
    }

    pub fn bytes(&self) -> u64 {
        self.summary.bytes
    }

    /// With when the entry expires, and when it frees how many rows and bytes in an older run.
    pub fn add(
        &mut self,
        entry: Entry,
        expiry: Option<Timestamp>,
        replacement: Option<(Timestamp, u64, u64)>,
    ) -> Result<()> {
        let summary = &mut self.summary;
        summary.entries += 1;
        summary.bytes += entry.bytes();
        summary.expiring += u64::from(expiry.is_some());
        summary.replacing += replacement.map_or(0, |(_, rows, _)| rows);
        summary.replaced_bytes += replacement.map_or(0, |(.., bytes)| bytes);
        summary.first_version = summary.first_version.min(entry.version);
        for at in expiry.into_iter().chain(replacement.map(|(at, ..)| at)) {
            summary.first_expiry = summary.first_expiry.min(at);
            summary.last_expiry = summary.last_expiry.max(at);
        }
        if let Some(pointer) = Pointer::of(&entry)? {
            *summary.values.entry(pointer.file).or_default() += pointer.bytes as u64;
        }
        if summary.bytes >= self.written_back + PIECE_BYTES {
            let piece = summary.bytes - std::mem::replace(&mut self.written_back, summary.bytes);
            self.site.pace(piece)?;
            os::write_back(&self.file).writing(&self.path)?;
        }
        self.make_room_for(entry.stored_key.len());
        let kind = if entry.is_pointer { ValueType::Indirection } else { ValueType::Value };
        let entry = InternalValue::from_components(entry.stored_key, entry.value, entry.version.0, kind);
        self.writer.as_mut().expect("it is put back at once").write(entry).writing(&self.path)
    }

    /// The library looks at both sizes with each entry, so they may grow in the middle of a table.
    fn make_room_for(&mut self, key_bytes: usize) {
        let bytes = BLOCK_BYTES.max(KEYS_IN_BLOCK * key_bytes);
        if bytes > self.block_bytes {
            self.block_bytes = bytes;
            let resize =
                |writer: Writer| writer.use_data_block_size(bytes as u32).use_meta_partition_size(bytes as u32);
            self.writer = self.writer.take().map(resize);
        }
    }

    /// Makes the table durable. It must have an entry.
    pub fn finish(mut self) -> Result<Table> {
        self.writer.take().expect("it is put back at once").finish().writing(&self.path)?;
        (self.summary.bytes, self.summary.footer_sum) = measure(&self.path).map_err(fatal_if_unreadable)?;
        let mut table = Table::new(&self.site, std::mem::take(&mut self.summary));
        (table.summary.first_key, table.summary.last_key) = table.read_key_range().map_err(fatal_if_unreadable)?;
        Ok(table)
    }

    /// For some or all of the entries of `original`, whose figures still hold as bounds.
    pub fn finish_as_copy_of(self, original: &Table) -> Result<Table> {
        let (mut copy, of) = (self.finish()?, &original.summary);
        let summary = &mut copy.summary;
        summary.expiring = summary.entries.saturating_sub(of.entries - of.expiring);
        (summary.replacing, summary.replaced_bytes) = (of.replacing, of.replaced_bytes);
        (summary.first_expiry, summary.last_expiry) = (of.first_expiry, of.last_expiry);
        Ok(copy)
    }
}

impl Drop for TableWriter {
    fn drop(&mut self) {
        // The store may have been opened again since, and given the name to another file.
        let inode = |about: std::io::Result<std::fs::Metadata>| about.ok().map(|about| about.ino());
        if self.writer.is_some() && inode(self.path.metadata()) == inode(self.file.metadata()) {
            // If it stays, the next start removes it.
            let _ = std::fs::remove_file(&self.path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A new table's footer is summed as it is read back, so a byte that has flipped by then passes that check.
    #[test]
    fn a_table_of_contents_that_cannot_be_parsed_is_damage() {
        let folder = tempfile::tempdir().unwrap();
        let path = path(folder.path(), 1);
        let mut writer = Writer::new(path.clone(), 1, 0).unwrap();
        writer.write(InternalValue::from_components("seat", "ann", 1, ValueType::Value)).unwrap();
        writer.finish().unwrap();
        let sound = std::fs::read(&path).unwrap();
        let open = |file: &[u8]| {
            std::fs::write(&path, file).unwrap();
            let (bytes, footer_sum) = measure(&path).unwrap();
            let (summary, caches) = (Summary { bytes, footer_sum, ..Summary::default() }, Caches::new(1 << 20).into());
            let (id, path, opened, is_suspect, is_due, has_foreign_rows) =
                (1, path.clone(), OnceLock::new(), false.into(), false.into(), false.into());
            let table = Table { summary, path, caches, id, opened, is_suspect, is_due, has_foreign_rows };
            (table.open().map(drop), table.is_suspect())
        };
        assert!(matches!(open(&sound), (Ok(()), false)));
        let [contents, trailer] = [b"TOC!", b"SFA!"].map(|mark| sound.windows(4).rposition(|it| it == mark).unwrap());
        // The trailer's mark is followed by its version and the kind of its checksum.
        for at in [contents, trailer, trailer + 4, trailer + 5] {
            let mut flipped = sound.clone();
            flipped[at] ^= 0x10;
            let opened = open(&flipped);
            assert!(matches!(opened, (Err(StoreError::Damaged(_)), true)), "{at}: {opened:?}");
        }
        // The library would allocate room for four billion sections.
        let mut huge = sound.clone();
        huge[contents + 4..][..4].fill(0xff);
        assert!(matches!(open(&huge), (Err(StoreError::Damaged(why)), true) if why.contains("table of contents")));
    }
}
