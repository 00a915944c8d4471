//! One replica's files: flushes, merges and the manifest. Runs on a background thread.
//!
//! Invariant: the manifest names only durable files, and a file is removed only after a manifest
//! without it is durable. So after a crash the folder holds the last manifest's state, and litter.
//!
//! A merge goes one output table at a time. After each, the keys done so far belong to the output
//! run and no longer to the inputs. So a merge of any size needs little spare disk, lets flushes and
//! smaller merges go in between, and leaves a valid list of runs wherever it is interrupted.

use super::allowance::Allowance;
use super::ingest::{Ingest, Ingesting};
use super::memtable::Writes;
use super::policy;
use super::run::{Cursor, Merge, Run};
use super::table::{self, Caches, Residence, Summary, Table, TableWriter, stored_key};
use crate::error::{At, Result};
use crate::file;
use bytes::Bytes;
use leasehold_core::rows::{Space, expired};
use leasehold_proto::Timestamp;
use lsm_tree::Slice;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Runs of up to this many tables' worth keep their filters and indexes in memory.
const PINNED_TABLES: u64 = 8;

/// The runs of each [`Space`].
pub type Runs = [Vec<Run>; 3];

#[derive(Default, Serialize, Deserialize)]
struct Manifest {
    next_number: u64,
    checkpoint: Option<u64>,
    spaces: [Vec<(Vec<u8>, Vec<Summary>)>; 3],
}

/// A merge under way. Runs are counted from the oldest, because new ones arrive meanwhile.
struct Job {
    /// How many runs are older than the inputs.
    below: usize,
    /// The output run is just newer than these.
    inputs: usize,
    merge: Merge,
    residence: Residence,
    /// It takes more than one step, and waits for the allowance.
    large: bool,
}

pub struct Tree {
    folder: PathBuf,
    caches: Arc<Caches>,
    pub allowance: Arc<Allowance>,
    table_bytes: u64,
    next_number: u64,
    checkpoint: Option<u64>,
    runs: Runs,
    /// In each space, a later job works on newer runs than an earlier one, and ends first.
    jobs: [Vec<Job>; 3],
    /// The tables in the durable manifest.
    named: Vec<Arc<Table>>,
    /// Tables that it no longer names, but that a reader may still be using.
    retired: Vec<Arc<Table>>,
    ingesting: Option<Ingesting>,
}

fn checkpoint_path(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("{number}.checkpoint"))
}

impl Tree {
    /// An empty tree. [`Tree::load`] or [`Tree::create`] must come next.
    pub fn new(folder: PathBuf, caches: Arc<Caches>, allowance: Arc<Allowance>, table_bytes: u64) -> Tree {
        let (runs, jobs, named, retired) = Default::default();
        Tree {
            folder,
            caches,
            allowance,
            table_bytes,
            next_number: 0,
            checkpoint: None,
            runs,
            jobs,
            named,
            retired,
            ingesting: None,
        }
    }

    /// Reads the folder, and returns its checkpoint.
    pub fn load(&mut self) -> Result<Option<Bytes>> {
        let manifest: Manifest = file::read(&self.folder.join("manifest"))?;
        let checkpoint =
            manifest.checkpoint.map(|number| file::read(&checkpoint_path(&self.folder, number))).transpose()?;
        let mut runs = Runs::default();
        for (runs, listed) in runs.iter_mut().zip(manifest.spaces) {
            for (from, summaries) in listed {
                let tables = summaries.into_iter().map(|summary| Table::open(&self.folder, summary, &self.caches));
                runs.push(Run { from, tables: tables.map(|table| table.map(Arc::new)).collect::<Result<_>>()? });
            }
        }
        (self.next_number, self.checkpoint, self.runs) = (manifest.next_number, manifest.checkpoint, runs);
        self.named = self.tables().cloned().collect();
        // The last process may have died before the manifest's name was durable, and the log is trimmed by it.
        file::sync_parent(&self.folder.join("manifest"))?;
        self.remove_litter()?;
        Ok(checkpoint)
    }

    /// Whether [`Tree::create`] has ever finished here.
    pub fn exists(&self) -> Result<bool> {
        let begun = self.folder.try_exists().reading(&self.folder)?;
        Ok(begun && file::list(&self.folder)?.iter().any(|path| !path.ends_with("manifest.new")))
    }

    pub fn create(&mut self) -> Result<()> {
        file::create_folder(&self.folder)?;
        self.save()
    }

    pub fn runs(&self) -> &Runs {
        &self.runs
    }

    pub fn is_merging(&self) -> bool {
        self.jobs.iter().any(|jobs| !jobs.is_empty())
    }

    pub fn crowded(&self) -> bool {
        self.runs.iter().any(|runs| runs.len() > policy::MAX_RUNS)
    }

    /// When another table's expiring entries will all have expired.
    pub fn next_expiry(&self, horizon: Timestamp) -> Timestamp {
        let expiring = self.tables().map(|table| &table.summary).filter(|table| table.expiring > 0);
        expiring.map(|table| table.last_expiry).filter(|&at| at >= horizon).min().unwrap_or(Timestamp(u64::MAX))
    }

    /// For a tree that has just been created.
    pub fn begin_ingest(&mut self, start: impl FnOnce(Ingest) -> Result<Ingesting>) -> Result<()> {
        let ingest = Ingest { folder: self.folder.clone(), caches: self.caches.clone(), table_bytes: self.table_bytes };
        self.ingesting = Some(start(ingest)?);
        Ok(())
    }

    /// Waits for the last batch to be written.
    pub fn end_ingest(&mut self) -> Result<()> {
        if let Some(thread) = self.ingesting.take() {
            self.runs = thread.join().expect("a thread that panics ends the node")?;
            self.next_number = self.tables().count() as u64;
        }
        Ok(())
    }

    /// Makes the writes durable, and with them the checkpoint if there is one.
    pub fn flush(&mut self, writes: &[Arc<Writes>; 3], checkpoint: Option<Bytes>) -> Result<()> {
        self.end_ingest()?;
        for (space, writes) in writes.iter().enumerate() {
            let entries = writes.sorted();
            if entries.is_empty() {
                continue;
            }
            let mut writer = self.create_table(Residence::Pinned)?;
            for (key, value) in entries {
                writer.add(stored_key(key), Slice::new(value))?;
            }
            let tables = vec![Arc::new(writer.finish(&self.caches)?)];
            self.runs[space].insert(0, Run { from: Vec::new(), tables });
            self.allowance.flushed(self.runs[space][0].bytes());
        }
        let Some(checkpoint) = checkpoint else { return self.save() };
        let number = self.take_number();
        file::write(&checkpoint_path(&self.folder, number), &checkpoint)?;
        let replaced = self.checkpoint.replace(number).map(|number| checkpoint_path(&self.folder, number));
        self.save()?;
        replaced.map_or(Ok(()), |path| std::fs::remove_file(&path).writing(&path))
    }

    /// Starts merging all the runs of a space, unless it is being merged already.
    pub fn sweep(&mut self, space: Space) -> Result<()> {
        match self.runs[space as usize].len() {
            count if count > 0 && self.jobs[space as usize].is_empty() => self.start_job(space as usize, count),
            _ => Ok(()),
        }
    }

    /// Does one bounded piece of tidying in each space. Returns whether there was any to do.
    pub fn tidy(&mut self, horizon: Timestamp) -> Result<bool> {
        let mut changed = false;
        for space in Space::ALL {
            let index = space as usize;
            if self.jobs[index].is_empty() {
                changed |= drop_expired(&mut self.runs[index], horizon);
                if policy::much_expired(&self.runs[index], horizon) {
                    self.sweep(space)?;
                }
            }
            let runs = &self.runs[index];
            let taken = self.jobs[index].last().map_or(0, |job| job.below + job.inputs + 1);
            let sizes: Vec<u64> = runs[..runs.len() - taken].iter().map(Run::bytes).collect();
            if let Some(count) = policy::by_size(space, &sizes, taken == 0) {
                self.start_job(index, count)?;
            }
            let urgent = self.runs[index].len() > policy::MAX_RUNS / 2;
            if let Some(job) = self.jobs[index].pop_if(|job| !job.large || urgent || self.allowance.is_left()) {
                self.step(index, job, horizon)?;
                changed = true;
            }
        }
        if changed {
            self.save()?;
        }
        Ok(changed)
    }

    /// Removes the files that nobody uses any more. Returns whether some are still in use.
    pub fn remove_retired(&mut self) -> bool {
        self.retired.retain(|table| Arc::strong_count(table) > 1);
        !self.retired.is_empty()
    }

    fn start_job(&mut self, space: usize, inputs: usize) -> Result<()> {
        let runs = &mut self.runs[space];
        let bytes: u64 = runs[..inputs].iter().map(Run::bytes).sum();
        let (small, large) = (bytes <= PINNED_TABLES * self.table_bytes, bytes > self.table_bytes);
        let residence = if small { Residence::Pinned } else { Residence::Cached };
        let merge = Merge::new(runs[..inputs].iter().map(Cursor::stream))?;
        self.jobs[space].push(Job { below: runs.len() - inputs, inputs, merge, residence, large });
        runs.insert(0, Run::default());
        Ok(())
    }

    fn step(&mut self, space: usize, mut job: Job, horizon: Timestamp) -> Result<()> {
        // An expired entry may go only if no older run is left for it to uncover.
        let horizon = if job.below == 0 { horizon } else { Timestamp::NONE };
        let mut writer = None;
        let mut kept = Vec::new();
        let mut read = 0;
        while read < self.table_bytes {
            let keeps = |table: &&Arc<Table>| {
                table.summary.bytes >= self.table_bytes / 2 && table.summary.first_expiry >= horizon
            };
            if let Some(table) = job.merge.whole_table().filter(keeps) {
                kept.push(table.clone());
                job.merge.skip_table()?;
                continue;
            }
            if !kept.is_empty() {
                break;
            }
            let Some((key, value)) = job.merge.advance()? else { break };
            read += (key.len() + value.len()) as u64;
            if !expired(&value, horizon) {
                match &mut writer {
                    Some(writer) => writer,
                    none => none.insert(self.create_table(job.residence)?),
                }
                .add(key, value)?;
            }
        }
        if job.large {
            self.allowance.merged(read);
        }
        let written = writer.map(|writer| writer.finish(&self.caches).map(Arc::new)).transpose()?;

        let runs = &mut self.runs[space];
        let output = runs.len() - job.below - job.inputs - 1;
        let inputs = output + 1..=output + job.inputs;
        runs[output].tables.extend(written.into_iter().chain(kept));
        if let Some(key) = job.merge.key() {
            for run in runs[inputs].iter_mut().filter(|run| *run.from < *key) {
                *run = Run { from: key.to_vec(), tables: run.tables_from(key).to_vec() };
            }
            self.jobs[space].push(job);
        } else {
            runs.drain(inputs);
            if runs[output].tables.is_empty() {
                runs.remove(output);
            }
        }
        Ok(())
    }

    fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.runs.iter().flatten().flat_map(|run| &run.tables)
    }

    fn take_number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number
    }

    fn create_table(&mut self, residence: Residence) -> Result<TableWriter> {
        let number = self.take_number();
        TableWriter::create(&self.folder, number, residence)
    }

    fn save(&mut self) -> Result<()> {
        let list = |run: &Run| (run.from.clone(), run.tables.iter().map(|table| table.summary.clone()).collect());
        let spaces =
            self.runs.each_ref().map(|runs| runs.iter().filter(|run| !run.tables.is_empty()).map(list).collect());
        let manifest = Manifest { next_number: self.next_number, checkpoint: self.checkpoint, spaces };
        file::write(&self.folder.join("manifest"), &manifest)?;

        let numbers: BTreeSet<u64> = self.tables().map(|table| table.summary.number).collect();
        let named = self.tables().cloned().collect();
        for table in std::mem::replace(&mut self.named, named) {
            if !numbers.contains(&table.summary.number) {
                table.condemn();
                self.retired.push(table);
            }
        }
        Ok(())
    }

    fn remove_litter(&self) -> Result<()> {
        let tables =
            self.named.iter().chain(&self.retired).map(|table| table::path(&self.folder, table.summary.number));
        let checkpoint = self.checkpoint.map(|number| checkpoint_path(&self.folder, number));
        let wanted: BTreeSet<PathBuf> = tables.chain(checkpoint).chain([self.folder.join("manifest")]).collect();
        let litter = file::list(&self.folder)?.into_iter().filter(|path| !wanted.contains(path));
        litter.into_iter().try_for_each(|path| std::fs::remove_file(&path).writing(&path))
    }
}

/// Drops the oldest tables that have nothing but expired entries. Returns whether there were any.
fn drop_expired(runs: &mut Vec<Run>, horizon: Timestamp) -> bool {
    let mut dropped = false;
    while let Some(oldest) = runs.last_mut() {
        dropped |= oldest.tables.extract_if(.., |table| policy::all_expired(&table.summary, horizon)).count() > 0;
        if !oldest.tables.is_empty() {
            break;
        }
        runs.pop();
    }
    dropped
}
