//! Writes a snapshot's rows straight into the tables of a new store, on a thread of its own.
//!
//! Invariant: the entries arrive in the order of an export, so each part becomes one run.
//!
//! Nothing waits in a memtable and nothing is merged. The disk writes each byte once, as evenly as it arrives. No
//! manifest names the tables before the next flush, which waits for the thread.

use super::keeper::Keeper;
use super::manifest::Runs;
use super::part::Part;
use super::run::Run;
use super::table::{Caches, Entry, Residence, TableWriter};
use crate::error::{Fault, Result};
use crate::os;
use leasehold_core::rows::{Put, Space};
use leasehold_proto::Timestamp;
use std::cmp::Reverse;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::Receiver;
use std::thread::JoinHandle;

/// Gives what [`Filling::finish`] does, once the batches have ended.
pub type Ingesting = JoinHandle<Result<(Runs, u64)>>;

pub struct Ingest {
    pub folder: PathBuf,
    pub caches: Arc<Caches>,
    pub table_bytes: u64,
}

pub struct Filling {
    into: Ingest,
    /// Of the last table begun.
    number: u64,
    runs: Runs,
    writers: [Option<TableWriter>; 3],
    last: Option<(Space, Vec<u8>, Reverse<Timestamp>)>,
}

pub fn bytes(puts: &[Put]) -> usize {
    puts.iter().map(|put| put.key.len() + put.value.len()).sum()
}

impl Ingest {
    /// Its tables get numbers above `number`.
    pub fn fill(self, number: u64) -> Filling {
        let (runs, writers, last) = Default::default();
        Filling { into: self, number, runs, writers, last }
    }

    pub fn start(self, keeper: Arc<Keeper>, batches: Receiver<Vec<Put>>) -> Result<Ingesting> {
        os::spawn_in_background("ingest", move || {
            let wanted = batches.iter().take_while(|_| !keeper.closed.load(SeqCst));
            let mut puts = wanted.inspect(|puts| _ = keeper.ingesting.fetch_sub(bytes(puts), SeqCst)).flatten();
            let mut filling = self.fill(0);
            let added = puts.try_for_each(|put| filling.add(put.space, &put.key, &put.value));
            let runs = added.and_then(|()| filling.finish()).inspect_err(|fault| keeper.fail(fault.clone()))?;
            if keeper.closed.load(SeqCst) {
                Err(Fault::Damaged("it was closed before its end".into()))
            } else {
                Ok(runs)
            }
        })
    }
}

impl Filling {
    pub fn add(&mut self, space: Space, key: &[u8], value: &[u8]) -> Result<()> {
        let version = space.version(value);
        let previous = self.last.replace((space, key.to_vec(), Reverse(version)));
        // The library panics at a longer key, and takes the order on trust.
        if key.len() >= usize::from(u16::MAX) || previous >= self.last {
            return Err(Fault::Damaged("its keys are out of order or too long".into()));
        }
        let part = Part::of(space, key);
        let writer = match &mut self.writers[part as usize] {
            Some(writer) => writer,
            none => {
                self.number += 1;
                none.insert(TableWriter::create(&self.into.folder, self.number, Residence::Cached, true)?)
            }
        };
        writer.add(Entry::new(key, version, value))?;
        if writer.bytes() >= self.into.table_bytes { self.end_table(part) } else { Ok(()) }
    }

    /// Returns the runs, and the number of the last table.
    pub fn finish(mut self) -> Result<(Runs, u64)> {
        Part::ALL.into_iter().try_for_each(|part| self.end_table(part))?;
        Ok((self.runs, self.number))
    }

    fn end_table(&mut self, part: Part) -> Result<()> {
        if let Some(writer) = self.writers[part as usize].take() {
            let runs = &mut self.runs[part as usize];
            runs.resize_with(1, Run::default);
            runs[0].tables.push(Arc::new(writer.finish(&self.into.caches)?));
        }
        Ok(())
    }
}
