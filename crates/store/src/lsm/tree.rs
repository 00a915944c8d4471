//! One replica's files: flushes, compactions and the manifest. Runs on a background thread.
//!
//! Invariant: the manifest names only durable files, and a file is removed only after a manifest
//! without it is durable. So after a crash the folder holds the last manifest's state, and litter.
//!
//! A compaction goes one output table at a time. After each, the keys done so far belong to the output
//! run and no longer to the inputs. So a compaction of any size needs little spare disk, lets flushes and
//! smaller compactions go in between, and leaves a valid list of runs wherever it is interrupted.

use super::ingest::Ingesting;
use super::manifest::{self, Manifest};
use super::memtable::Writes;
use super::part::Part;
use super::run::{Merge, Run};
use super::table::{self, Entry, Lineage, Residence, Summary, Table};
use super::version::Version;
use super::writer::{RunWriter, Site};
use super::{migrate, policy};
use crate::error::{At, Result};
use crate::file;
use bytes::Bytes;
use leasehold_core::retention::Retention;
use leasehold_core::rows::{NEWEST, Space, expired};
use leasehold_proto::Timestamp;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Runs of up to this many tables' worth keep their filters and indexes in memory.
const PINNED_TABLES: u64 = 8;

/// A compaction under way. Runs are counted from the oldest, because new ones arrive meanwhile.
struct Compaction {
    /// How many runs are older than the inputs.
    below: usize,
    /// The output run is just newer than these.
    inputs: usize,
    merge: Merge,
    residence: Residence,
}

pub struct Tree {
    site: Site,
    last_number: u64,
    checkpoint: Option<u64>,
    version: Version,
    /// For each part, the bytes of compaction that scans have earned.
    pub earned: [u64; 3],
    flushed_width: u64,
    /// In each part, a later compaction works on newer runs than an earlier one, and ends first.
    compactions: [Vec<Compaction>; 3],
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
    pub fn new(site: Site) -> Tree {
        let (version, earned, compactions, named, retired) = Default::default();
        Tree {
            site,
            last_number: 0,
            checkpoint: None,
            version,
            earned,
            flushed_width: rand::random_range(policy::FLUSHED_WIDTHS),
            compactions,
            named,
            retired,
            ingesting: None,
        }
    }

    /// Reads the folder, and returns its checkpoint.
    pub fn load(&mut self) -> Result<Option<Bytes>> {
        migrate::upgrade(&self.site)?;
        let manifest: Manifest = file::read(&manifest::path(&self.site.folder))?;
        let checkpoint =
            manifest.checkpoint.map(|number| file::read(&checkpoint_path(&self.site.folder, number))).transpose()?;
        (self.last_number, self.checkpoint) = (manifest.last_number, manifest.checkpoint);
        self.version.runs = manifest.runs(|line| Ok(Table::new(&self.site, line)))?;
        self.named = self.tables().cloned().collect();
        // The last process may have died before the manifest's name was durable, and the WAL is trimmed by it.
        file::sync_parent(&manifest::path(&self.site.folder))?;
        self.remove_litter()?;
        Ok(checkpoint)
    }

    /// Whether [`Tree::create`] has ever finished here.
    pub fn exists(&self) -> Result<bool> {
        let begun = self.site.folder.try_exists().reading(&self.site.folder)?;
        Ok(begun && file::list(&self.site.folder)?.iter().any(|path| path.extension() != Some("new".as_ref())))
    }

    pub fn create(&mut self) -> Result<()> {
        file::create_folder(&self.site.folder)?;
        self.save()
    }

    pub fn version(&self) -> &Version {
        &self.version
    }

    /// Opens one table that no read has opened yet. Returns whether there was one.
    pub fn open_next_table(&self) -> Result<bool> {
        let closed = self.tables().find(|table| !table.is_open());
        closed.map_or(Ok(false), |table| table.open().map(|_| true))
    }

    /// Looks from each key, and from the gap before it, which the same deletions may have lengthened.
    pub fn find_gaps(&mut self, starts: Vec<Bytes>) -> Result<()> {
        let starts: BTreeSet<_> =
            starts.iter().flat_map(|start| self.version.gaps.end_before(start)).chain(starts.clone()).collect();
        starts.into_iter().try_for_each(|start| self.version.find_gaps(start))
    }

    pub fn crowded(&self) -> bool {
        self.version.runs.iter().any(|runs| runs.len() > policy::MAX_RUNS)
    }

    /// For a tree that has just been created.
    pub fn begin_ingest(&mut self, start: impl FnOnce(Site) -> Result<Ingesting>) -> Result<()> {
        self.ingesting = Some(start(self.site.clone())?);
        Ok(())
    }

    /// Waits for the last batch to be written.
    pub fn end_ingest(&mut self) -> Result<()> {
        if let Some(thread) = self.ingesting.take() {
            (self.version.runs, self.last_number) = thread.join().expect("a thread that panics ends the node")?;
        }
        Ok(())
    }

    /// Makes the writes durable, and with them the checkpoint if there is one.
    pub fn flush(&mut self, writes: &[Arc<Writes>; 3], checkpoint: Option<Bytes>) -> Result<()> {
        self.end_ingest()?;
        for (part, writes) in Part::ALL.into_iter().zip(writes) {
            let mut writer = RunWriter::new(&self.site, part, Residence::Pinned, &self.version.runs[part as usize]);
            let mut run = Run::default();
            let mut lineage = Lineage::default();
            let sorted = writes.sorted(part.space());
            if part.space() == Space::Rows && !self.version.gaps.is_empty() {
                let live: Vec<_> =
                    sorted.iter().filter(|(_, value)| !expired(value, NEWEST)).map(|&(key, _)| key).collect();
                Arc::make_mut(&mut self.version.gaps).fill(&live);
            }
            for (key, value) in sorted {
                writer
                    .add(lineage.follow(Entry::new(key, part.space().version(value), value)), &mut self.last_number)?;
            }
            writer.end_tables(&mut run)?;
            if run.bytes() > 0 {
                self.version.runs[part as usize].insert(0, run);
            }
        }
        let Some(checkpoint) = checkpoint else { return self.save() };
        self.last_number += 1;
        let number = self.last_number;
        file::write(&checkpoint_path(&self.site.folder, number), &checkpoint)?;
        let replaced = self.checkpoint.replace(number).map(|number| checkpoint_path(&self.site.folder, number));
        self.save()?;
        replaced.map_or(Ok(()), |path| std::fs::remove_file(&path).writing(&path))
    }

    /// Does one bounded piece of compaction in each part. Returns whether there was any to do.
    pub fn compact(&mut self, retention: &Retention) -> Result<bool> {
        let mut changed = false;
        for part in Part::ALL {
            let index = part as usize;
            if self.compactions[index].is_empty() {
                let expiry = retention.expiry(part.space());
                changed |= drop_expired(&mut self.version.runs[index], retention, expiry);
                if policy::much_garbage(&self.version.runs[index], retention.safe_point, expiry) {
                    self.start_compaction(index, self.version.runs[index].len())?;
                }
            }
            let runs = &self.version.runs[index];
            let taken = self.compactions[index].last().map_or(0, |compaction| compaction.below + compaction.inputs + 1);
            let sizes: Vec<u64> = runs[..runs.len() - taken].iter().map(Run::bytes).collect();
            if let Some(count) = policy::by_size(&sizes, self.site.table_bytes, self.flushed_width)
                .or(policy::for_scans(&sizes, self.earned[index]))
            {
                self.earned[index] = self.earned[index].saturating_sub(sizes[..count].iter().sum());
                self.start_compaction(index, count)?;
            }
            if let Some(compaction) = self.compactions[index].pop() {
                self.step(index, compaction, retention)?;
                changed = true;
            }
        }
        if changed {
            self.save()?;
        }
        Ok(changed)
    }

    /// Removes the files that nobody uses any more. Returns whether some are still in use.
    pub fn remove_retired(&mut self) -> Result<bool> {
        for table in self.retired.extract_if(.., |table| Arc::strong_count(table) == 1) {
            std::fs::remove_file(table.path()).writing(table.path())?;
        }
        Ok(!self.retired.is_empty())
    }

    fn start_compaction(&mut self, part: usize, inputs: usize) -> Result<()> {
        let runs = &mut self.version.runs[part];
        let bytes: u64 = runs[..inputs].iter().map(Run::bytes).sum();
        let residence =
            if bytes <= PINNED_TABLES * self.site.table_bytes { Residence::Pinned } else { Residence::Cached };
        let merge = Merge::new(runs[..inputs].iter().flat_map(Run::stream))?;
        self.compactions[part].push(Compaction { below: runs.len() - inputs, inputs, merge, residence });
        runs.insert(0, Run::default());
        Ok(())
    }

    fn step(&mut self, part: usize, mut compaction: Compaction, retention: &Retention) -> Result<()> {
        // An expired entry may go only if no older run is left for it to uncover.
        let (settled, expiry) = match compaction.below {
            0 => (retention.safe_point, retention.expiry(Part::ALL[part].space())),
            _ => (Timestamp::NONE, Timestamp::NONE),
        };
        let below = &self.version.runs[part][self.version.runs[part].len() - compaction.below..];
        let mut writer = RunWriter::new(&self.site, Part::ALL[part], compaction.residence, below);
        let mut kept = Vec::new();
        let mut read = 0;
        // Where much is garbage it reads on for a while, so as not to leave tiny tables.
        while !writer.is_full() && read < 2 * self.site.table_bytes {
            let keeps = |table: &&Arc<Table>| {
                table.summary.bytes >= self.site.table_bytes / 2 && table.summary.first_expiry >= settled
            };
            if let Some(table) = compaction.merge.whole_table().filter(keeps) {
                kept.push(table.clone());
                compaction.merge.skip_table()?;
                continue;
            }
            if !kept.is_empty() {
                break;
            }
            let Some(entry) = compaction.merge.advance()? else { break };
            read += entry.bytes();
            if entry.replaced.is_none_or(|at| retention.needs(entry.version, at)) && !expired(&entry.value, expiry) {
                writer.add(entry, &mut self.last_number)?;
            }
        }

        let runs = &mut self.version.runs[part];
        let output = runs.len() - compaction.below - compaction.inputs - 1;
        let inputs = output + 1..=output + compaction.inputs;
        writer.end_tables(&mut runs[output])?;
        runs[output].newest.extend(kept);
        if let Some(key) = compaction.merge.key() {
            runs[inputs].iter_mut().for_each(|run| *run = run.rest_from(key));
            self.compactions[part].push(compaction);
        } else {
            runs.drain(inputs);
            if runs[output].bytes() == 0 {
                runs.remove(output);
            }
        }
        Ok(())
    }

    fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.version.runs.iter().flatten().flat_map(Run::tables)
    }

    fn save(&mut self) -> Result<()> {
        let manifest = Manifest::new(self.last_number, self.checkpoint, &self.version.runs);
        file::write(&manifest::path(&self.site.folder), &manifest)?;

        let numbers: BTreeSet<u64> = self.tables().map(|table| table.summary.number).collect();
        let named = self.tables().cloned().collect();
        for table in std::mem::replace(&mut self.named, named) {
            if !numbers.contains(&table.summary.number) {
                self.retired.push(table);
            }
        }
        Ok(())
    }

    fn remove_litter(&self) -> Result<()> {
        let tables =
            self.named.iter().chain(&self.retired).map(|table| table::path(&self.site.folder, table.summary.number));
        let checkpoint = self.checkpoint.map(|number| checkpoint_path(&self.site.folder, number));
        let wanted: BTreeSet<PathBuf> = tables.chain(checkpoint).chain([manifest::path(&self.site.folder)]).collect();
        let litter = file::list(&self.site.folder)?.into_iter().filter(|path| !wanted.contains(path));
        litter.into_iter().try_for_each(|path| std::fs::remove_file(&path).writing(&path))
    }
}

/// Drops the tables of old versions that have expired whole, and then the oldest runs that have. Returns whether
/// there were any.
fn drop_expired(runs: &mut Vec<Run>, retention: &Retention, expiry: Timestamp) -> bool {
    let is_unseen = |table: &mut Arc<Table>| !retention.needs(table.summary.first_version, table.summary.last_expiry);
    let mut dropped = runs.iter_mut().flat_map(|run| run.older.extract_if(.., is_unseen)).count() > 0;
    let is_over =
        |Summary { expiring, entries, last_expiry, .. }: &Summary| expiring == entries && *last_expiry < expiry;
    while runs.pop_if(|oldest| oldest.tables().all(|table| is_over(&table.summary))).is_some() {
        dropped = true;
    }
    dropped
}
