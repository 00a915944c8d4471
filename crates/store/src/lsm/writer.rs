//! Writes entries into the tables of a run, and their large values into a value file.

use super::pacer::Pacer;
use super::part::{self, Part};
use super::run::{self, Run};
use super::table::{Caches, Entry, Residence, TableWriter};
use super::value_writer::{Spares, Tail, ValueWriter};
use super::values::{Extent, Pointer, ValueFiles};
use crate::error::{Result, unless_damaged};
use crate::folder::FormatFile;
use crate::space::DiskSpace;
use leasehold_machine::rows::{BLIND, EXPIRES, NEWEST, REPLACES, header};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

/// How many of the versions that overwrites replace are looked up one by one, and how many of those that deletions do.
const SAMPLES: [u64; 2] = [8, 512];

/// Tables end early once their new values are this many times the size of a table.
const VALUE_TABLES: u64 = 8;

/// Where a store's files go.
#[derive(Clone)]
pub struct Site {
    pub folder: PathBuf,
    pub format: Arc<FormatFile>,
    pub caches: Arc<Caches>,
    pub table_bytes: u64,
    /// `None` for writes that are paced at their source, or that nothing is served beside.
    pub pacer: Option<Arc<Pacer>>,
    pub space: Arc<DiskSpace>,
    /// Its store's.
    pub closed: Arc<AtomicBool>,
    /// Of the last file begun.
    pub last_number: Arc<AtomicU64>,
    pub spares: Arc<Spares>,
}

impl Site {
    pub fn unpaced(&self) -> Site {
        Site { pacer: None, ..self.clone() }
    }

    /// Waits until a piece of this size may go to the disk.
    pub fn pace(&self, bytes: u64) -> Result<()> {
        let Some(pacer) = &self.pacer else { return Ok(()) };
        pacer.wait(bytes);
        self.wait_to_write(bytes)
    }

    pub fn wait_to_write(&self, bytes: u64) -> Result<()> {
        self.space.wait_to_write(bytes, &self.closed)
    }

    pub fn new_number(&self) -> u64 {
        self.last_number.fetch_add(1, SeqCst) + 1
    }
}

pub struct RunWriter {
    site: Site,
    part: Part,
    residence: Residence,
    /// The older runs, which hold the versions that these replace.
    below: Vec<Run>,
    /// How many overwrites, and how many deletions, have replaced one.
    replacing: [u64; 2],
    newest: Option<TableWriter>,
    older: Option<TableWriter>,
    /// The store's, whose size decides that of the next.
    files: Arc<ValueFiles>,
    tail: Tail,
    values: Option<ValueWriter>,
}

impl RunWriter {
    /// Its values go after `tail`.
    pub fn new(site: &Site, part: Part, residence: Residence, tail: Tail) -> RunWriter {
        let (below, replacing, newest, older, files, values) = Default::default();
        RunWriter { site: site.clone(), part, residence, below, replacing, newest, older, files, tail, values }
    }

    /// For a store that is not empty.
    pub fn above(self, below: &[Run], files: &Arc<ValueFiles>) -> RunWriter {
        RunWriter { below: below.to_vec(), files: files.clone(), ..self }
    }

    pub fn is_full(&self) -> bool {
        let value_bytes = (VALUE_TABLES * self.site.table_bytes).min(self.site.space.piece_bytes());
        self.newest.iter().chain(&self.older).map(TableWriter::bytes).sum::<u64>() >= self.site.table_bytes
            || self.values.as_ref().is_some_and(|values| values.bytes() >= value_bytes)
    }

    /// Entries must come in key order and then newest first, once each.
    pub fn add(&mut self, entry: Entry) -> Result<()> {
        if !entry.is_pointer && part::keeps_apart(self.part, entry.value.len()) {
            return self.add_with(entry.clone(), &entry.value);
        }
        self.add_to_table(entry)
    }

    /// The same, with this value in place of the entry's own. It is copied once.
    pub fn add_with(&mut self, entry: Entry, value: &[u8]) -> Result<()> {
        if !part::keeps_apart(self.part, value.len()) {
            return self.add_to_table(entry.holding(value, false));
        }
        let values = match &mut self.values {
            Some(values) => values,
            none => none.insert(ValueWriter::open(&self.site, &self.tail, &self.files)?),
        };
        let entry = values.add(entry, value)?;
        self.add_to_table(entry)
    }

    fn add_to_table(&mut self, entry: Entry) -> Result<()> {
        let (flags, at) = header(&entry.value).unwrap_or_default();
        let (writer, residence, expires, replaces) = match entry.replaced {
            Some(at) => (&mut self.older, Residence::Cached, Some(at), None),
            None => {
                let expires = flags & EXPIRES != 0;
                let replaces = flags & REPLACES != 0 && !self.below.is_empty();
                let (found, bytes) = if replaces { self.sample_replaced(entry.key(), expires)? } else { (0, 0) };
                let replaces = replaces.then_some((at, if flags & BLIND != 0 { found } else { 1 }, bytes));
                (&mut self.newest, self.residence, expires.then_some(at), replaces)
            }
        };
        let writer = match writer {
            Some(writer) => writer,
            none => none.insert(TableWriter::create(&self.site, self.part, residence)?),
        };
        writer.add(entry, expires, replaces)
    }

    /// Estimates the size of what an entry replaces, since a small one may free a large one. It looks up the first few, then
    /// one in two for twice as long, and so on. Each stands for those that it skips. It picks them at random, since large and
    /// small rows may take turns. Returns the rows and the bytes.
    fn sample_replaced(&mut self, key: &[u8], is_deletion: bool) -> Result<(u64, u64)> {
        let count = &mut self.replacing[usize::from(is_deletion)];
        *count += 1;
        let stride = (*count / SAMPLES[usize::from(is_deletion)]).next_power_of_two();
        let found =
            if rand::random_range(0..stride) == 0 { run::get(self.below.iter(), key, NEWEST) } else { Ok(None) };
        // An estimate can do without a damaged row. Whoever needs that row meets the damage.
        let Some(found) = unless_damaged(found)?.flatten() else { return Ok((0, 0)) };
        Ok((stride, (found.bytes() + Pointer::of(&found)?.map_or(0, |pointer| pointer.bytes as u64)) * stride))
    }

    /// Makes the tables so far durable, and puts them on the end of `run`. Returns the file that took their new values.
    pub fn end_tables(&mut self, run: &mut Run) -> Result<Option<Extent>> {
        let (extent, tail) = self.values.take().map(ValueWriter::finish).transpose()?.unzip();
        tail.into_iter().for_each(|tail| self.tail = tail);
        for (writer, tables) in [(self.newest.take(), &mut run.newest), (self.older.take(), &mut run.older)] {
            tables.extend(writer.map(|writer| writer.finish().map(Arc::new)).transpose()?);
        }
        Ok(extent)
    }

    pub fn into_tail(self) -> Tail {
        self.tail
    }
}
