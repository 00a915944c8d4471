//! Writes entries into the tables of a run.

use super::part::Part;
use super::run::Run;
use super::table::{Caches, Entry, Residence, TableWriter};
use crate::error::Result;
use leasehold_core::rows::{EXPIRES, REPLACES, header};
use std::path::PathBuf;
use std::sync::Arc;

/// Where a store's tables go.
#[derive(Clone)]
pub struct Site {
    pub folder: PathBuf,
    pub caches: Arc<Caches>,
    pub table_bytes: u64,
}

pub struct RunWriter {
    site: Site,
    part: Part,
    residence: Residence,
    /// No older run has a version for these to replace.
    oldest: bool,
    newest: Option<TableWriter>,
    older: Option<TableWriter>,
}

impl RunWriter {
    pub fn new(site: &Site, part: Part, residence: Residence, oldest: bool) -> RunWriter {
        RunWriter { site: site.clone(), part, residence, oldest, newest: None, older: None }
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
                let replaces = flags & REPLACES != 0 && !self.oldest;
                (&mut self.newest, self.residence, (flags & EXPIRES != 0).then_some(at), replaces.then_some(at))
            }
        };
        let writer = match writer {
            Some(writer) => writer,
            none => {
                *number += 1;
                none.insert(TableWriter::create(&self.site.folder, *number, self.part, residence)?)
            }
        };
        writer.add(entry, expires, replaces)
    }

    /// Makes the tables so far durable, and puts them on the end of `run`.
    pub fn end_tables(&mut self, run: &mut Run) -> Result<()> {
        for (writer, tables) in [(self.newest.take(), &mut run.newest), (self.older.take(), &mut run.older)] {
            tables.extend(writer.map(|writer| writer.finish(&self.site.caches).map(Arc::new)).transpose()?);
        }
        Ok(())
    }
}
