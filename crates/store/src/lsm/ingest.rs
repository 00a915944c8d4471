//! Writes a snapshot's rows straight into the tables of a new store, on a thread of its own.
//!
//! Invariant: the entries arrive in the order of an export, so each part becomes one run.
//!
//! Nothing waits in a memtable and nothing is compacted. The disk writes each byte once, as evenly as it arrives. No
//! manifest names the tables before the next flush, which waits for the thread.

use super::manifest::Runs;
use super::part::Part;
use super::run::Run;
use super::scheduler::Scheduler;
use super::table::{Entry, Lineage, Residence};
use super::writer::{RunWriter, Site};
use crate::error::Result;
use crate::os;
use leasehold_core::rows::{Put, Space, StoreError};
use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::Receiver;
use std::thread::JoinHandle;

/// Gives what [`Filling::finish`] does, once the batches have ended.
pub type Ingesting = JoinHandle<Result<(Runs, u64)>>;

pub fn bytes(puts: &[Put]) -> usize {
    puts.iter().map(|put| put.key.len() + put.value.len()).sum()
}

pub fn start(site: Site, scheduler: Arc<Scheduler>, batches: Receiver<Vec<Put>>) -> Result<Ingesting> {
    os::spawn_in_background("ingest", move || {
        let wanted = batches.iter().take_while(|_| !scheduler.closed.load(SeqCst));
        let mut puts = wanted.inspect(|puts| _ = scheduler.ingesting.fetch_sub(bytes(puts), SeqCst)).flatten();
        let mut filling = Filling::new(&site, 0);
        let added = puts.try_for_each(|put| filling.add(put.space, &put.key, &put.value));
        let runs = added.and_then(|()| filling.finish()).inspect_err(|fault| scheduler.fail(fault.clone()))?;
        if scheduler.closed.load(SeqCst) {
            Err(StoreError::Damaged("it was closed before its end".into()))
        } else {
            Ok(runs)
        }
    })
}

pub struct Filling {
    /// Of the last table begun.
    number: u64,
    parts: [(RunWriter, Run); 3],
    space: Space,
    lineage: Lineage,
}

impl Filling {
    /// Its tables get numbers above `number`.
    pub fn new(site: &Site, number: u64) -> Filling {
        let site = &Site { pacer: None, ..site.clone() };
        let parts = Part::ALL.map(|part| (RunWriter::new(site, part, Residence::Cached, &[]), Run::default()));
        Filling { number, parts, space: Space::ALL[0], lineage: Lineage::default() }
    }

    pub fn add(&mut self, space: Space, key: &[u8], value: &[u8]) -> Result<()> {
        if space > self.space {
            (self.space, self.lineage) = (space, Lineage::default());
        }
        let version = space.version(value);
        let last = self.lineage.last().map(|(key, version)| (key, Reverse(version)));
        // The library panics at a longer key, and takes the order on trust.
        if key.len() >= usize::from(u16::MAX) || (self.space, last) >= (space, Some((key, Reverse(version)))) {
            return Err(StoreError::Damaged("its keys are out of order or too long".into()));
        }
        let (writer, run) = &mut self.parts[Part::of(space, key) as usize];
        writer.add(self.lineage.follow(Entry::new(key, version, value)), &mut self.number)?;
        if writer.is_full() { writer.end_tables(run) } else { Ok(()) }
    }

    /// Returns the runs, and the number of the last table.
    pub fn finish(mut self) -> Result<(Runs, u64)> {
        self.parts.iter_mut().try_for_each(|(writer, run)| writer.end_tables(run))?;
        Ok((self.parts.map(|(_, run)| Vec::from_iter(Some(run).filter(|run| run.bytes() > 0))), self.number))
    }
}
