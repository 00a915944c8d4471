//! Writes entries into the tables of a run.

use super::pacer::Pacer;
use super::part::Part;
use super::run::{self, Run};
use super::table::{Caches, Entry, Residence, TableWriter};
use crate::error::Result;
use leasehold_core::rows::{EXPIRES, NEWEST, REPLACES, header};
use std::path::PathBuf;
use std::sync::Arc;

/// How many replaced versions are looked up one by one.
const SAMPLES: u64 = 8;

/// Where a store's tables go.
#[derive(Clone)]
pub struct Site {
    pub folder: PathBuf,
    pub caches: Arc<Caches>,
    pub table_bytes: u64,
    /// `None` for writes that are paced at their source, or that nothing is served beside.
    pub pacer: Option<Arc<Pacer>>,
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
}

impl RunWriter {
    pub fn new(site: &Site, part: Part, residence: Residence, below: &[Run]) -> RunWriter {
        RunWriter {
            site: site.clone(),
            part,
            residence,
            below: below.to_vec(),
            replacing: [0; 2],
            newest: None,
            older: None,
        }
    }

    pub fn is_full(&self) -> bool {
        self.newest.iter().chain(&self.older).map(TableWriter::bytes).sum::<u64>() >= self.site.table_bytes
    }

    /// Entries must come in key order and then newest first, once each. `number` is that of the store's last file.
    pub fn add(&mut self, entry: Entry, number: &mut u64) -> Result<()> {
        let (flags, at) = header(&entry.value).unwrap_or_default();
        let (writer, residence, expires, replaces) = match entry.replaced {
            Some(at) => (&mut self.older, Residence::Cached, Some(at), None),
            None => {
                let expires = flags & EXPIRES != 0;
                let replaces = flags & REPLACES != 0 && !self.below.is_empty();
                let replaces = if replaces { Some((at, self.replaced_bytes(entry.key(), expires)?)) } else { None };
                (&mut self.newest, self.residence, expires.then_some(at), replaces)
            }
        };
        let writer = match writer {
            Some(writer) => writer,
            none => {
                *number += 1;
                none.insert(TableWriter::create(&self.site, *number, self.part, residence)?)
            }
        };
        writer.add(entry, expires, replaces)
    }

    /// Estimates the size of what an entry replaces, since a small one may free a large one. It looks up the first few, then
    /// every second for twice as long, and so on. Each stands for those that it skips.
    fn replaced_bytes(&mut self, key: &[u8], is_deletion: bool) -> Result<u64> {
        let count = &mut self.replacing[usize::from(is_deletion)];
        *count += 1;
        let stride = (*count / SAMPLES).next_power_of_two();
        let found = if count.is_multiple_of(stride) { run::get(&self.below, key, NEWEST)? } else { None };
        Ok(found.map_or(0, |value| (key.len() + value.len()) as u64 * stride))
    }

    /// Makes the tables so far durable, and puts them on the end of `run`.
    pub fn end_tables(&mut self, run: &mut Run) -> Result<()> {
        for (writer, tables) in [(self.newest.take(), &mut run.newest), (self.older.take(), &mut run.older)] {
            tables.extend(writer.map(|writer| writer.finish().map(Arc::new)).transpose()?);
        }
        Ok(())
    }
}
