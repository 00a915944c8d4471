//! Writes a snapshot's rows straight into the tables of a new store, on a thread of its own.
//!
//! Invariant: the entries arrive in the order of an export, so each part becomes one run.
//!
//! Nothing waits in a memtable and nothing is compacted. The disk writes each byte once, as evenly as it arrives. No
//! manifest names the tables before the next flush, which waits for the thread.

use super::manifest::Runs;
use super::part::Part;
use super::ranges::{Range, Ranges};
use super::run::Run;
use super::scheduler::Scheduler;
use super::table::{Entry, Lineage, Residence};
use super::value_writer::Tail;
use super::values::ValueFiles;
use super::writer::{RunWriter, Site};
use crate::error::Result;
use crate::os;
use leasehold_machine::holes::Batch;
use leasehold_machine::rows::{Put, Space, StoreError};
use leasehold_proto::{SLOTS, Slots, slot};
use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::Receiver;
use std::thread::JoinHandle;

/// Gives what [`Filling::finish`] does, once the batches have ended.
pub type Ingesting = JoinHandle<Result<Filled>>;

pub struct Filled {
    pub runs: Runs,
    pub values: ValueFiles,
    pub holes: [Ranges; 3],
    /// Of its rows.
    pub slots: Slots,
}

pub fn bytes(puts: &[Put]) -> usize {
    puts.iter().map(|put| put.key.len() + put.value.len()).sum()
}

pub fn start(scheduler: Arc<Scheduler>, batches: Receiver<Batch>) -> Result<Ingesting> {
    os::spawn_in_background("ingest", move || {
        let wanted = batches.iter().take_while(|_| !scheduler.closed.load(SeqCst));
        let mut wanted = wanted.inspect(|batch| _ = scheduler.ingesting.fetch_sub(bytes(&batch.puts), SeqCst));
        let mut filling = Filling::new(&scheduler.tree.site);
        let filled = wanted.try_for_each(|batch| filling.add_batch(batch)).and_then(|()| filling.finish());
        let runs = filled.inspect_err(|fault| scheduler.fail(fault.clone()))?;
        if scheduler.closed.load(SeqCst) {
            Err(StoreError::Damaged("it was closed before its end".into()))
        } else {
            Ok(runs)
        }
    })
}

pub struct Filling {
    parts: [(RunWriter, Run); 3],
    values: ValueFiles,
    holes: [Vec<Range>; 3],
    has_slot: Vec<bool>,
    space: Space,
    lineage: Lineage,
}

impl Filling {
    pub fn new(site: &Site) -> Filling {
        let site = &site.unpaced();
        let parts =
            Part::ALL.map(|part| (RunWriter::new(site, part, Residence::Cached, Tail::default()), Run::default()));
        let (values, holes, lineage) = Default::default();
        Filling { parts, values, holes, has_slot: vec![false; SLOTS], space: Space::ALL[0], lineage }
    }

    pub fn add_batch(&mut self, Batch { puts, holes }: Batch) -> Result<()> {
        holes.into_iter().for_each(|hole| self.holes[hole.part as usize].push(hole.start..hole.end));
        puts.iter().try_for_each(|put| self.add(put.space, &put.key, &put.value))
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
        self.has_slot[slot(key)] |= space == Space::Rows;
        let part = Part::of(space, key);
        let (writer, _) = &mut self.parts[part as usize];
        writer.add_with(self.lineage.follow(Entry::new(key, version)), value)?;
        if writer.is_full() { self.end_tables(part) } else { Ok(()) }
    }

    pub fn finish(mut self) -> Result<Filled> {
        Part::ALL.into_iter().try_for_each(|part| self.end_tables(part))?;
        let runs = self.parts.map(|(_, run)| Vec::from_iter(Some(run).filter(|run| run.bytes() > 0)));
        let slots = (0..SLOTS).filter(|&slot| self.has_slot[slot]).collect();
        Ok(Filled { slots, runs, values: self.values, holes: self.holes.map(Ranges::from_iter) })
    }

    fn end_tables(&mut self, part: Part) -> Result<()> {
        let (writer, run) = &mut self.parts[part as usize];
        self.values.extend(writer.end_tables(run)?.map(|extent| (extent.file.number, extent)));
        Ok(())
    }
}
