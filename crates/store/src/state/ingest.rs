//! Writes a snapshot's rows straight into the tables of a new store, on a thread of its own.
//!
//! Invariant: the rows arrive in order of space and key, so each space becomes one run.
//!
//! Nothing waits in a memtable and nothing is merged. The disk writes each byte once, as evenly as it arrives. No
//! manifest names the tables before the next flush, which waits for the thread.

use super::keeper::Keeper;
use super::run::Run;
use super::table::{Caches, Residence, TableWriter, stored_key};
use super::tree::Runs;
use crate::error::{Fault, Result};
use crate::os;
use leasehold_core::rows::Put;
use lsm_tree::Slice;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::Receiver;
use std::thread::JoinHandle;

/// Gives the runs, whose tables are numbered from one, once the batches have ended.
pub type Ingesting = JoinHandle<Result<Runs>>;

pub struct Ingest {
    pub folder: PathBuf,
    pub caches: Arc<Caches>,
    pub table_bytes: u64,
}

pub fn bytes(puts: &[Put]) -> usize {
    puts.iter().map(|put| put.key.len() + put.value.len()).sum()
}

impl Ingest {
    pub fn start(self, keeper: Arc<Keeper>, batches: Receiver<Vec<Put>>) -> Result<Ingesting> {
        os::spawn_in_background("ingest", move || {
            let wanted = batches.iter().take_while(|_| !keeper.closed.load(SeqCst));
            let rows = wanted.inspect(|puts| _ = keeper.ingesting.fetch_sub(bytes(puts), SeqCst)).flatten();
            let runs = self.write(rows).inspect_err(|fault| keeper.fail(fault.clone()))?;
            if keeper.closed.load(SeqCst) {
                Err(Fault::Damaged("it was closed before its end".into()))
            } else {
                Ok(runs)
            }
        })
    }

    fn write(&self, rows: impl Iterator<Item = Put>) -> Result<Runs> {
        let (mut rows, mut runs, mut number, mut last) = (rows.peekable(), Runs::default(), 0, None);
        while let Some(space) = rows.peek().map(|put| put.space) {
            number += 1;
            let (mut writer, mut bytes) = (TableWriter::create(&self.folder, number, Residence::Cached)?, 0);
            while let Some(Put { key, value, .. }) = rows.next_if(|put| put.space == space && bytes < self.table_bytes)
            {
                let previous = last.replace((space, key.clone()));
                // The library panics at a longer key, and takes the order on trust.
                if key.len() >= usize::from(u16::MAX) || previous >= last {
                    return Err(Fault::Damaged("its keys are out of order or too long".into()));
                }
                bytes += (key.len() + value.len()) as u64;
                writer.add(stored_key(&key), Slice::new(&value))?;
            }
            let runs = &mut runs[space as usize];
            runs.resize_with(1, Run::default);
            runs[0].tables.push(Arc::new(writer.finish(&self.caches)?));
        }
        Ok(runs)
    }
}
