//! Merges a tree's runs, and so drops what no read needs and empties value files.
//!
//! Invariant: no read that [`Retention`] allows gets another answer because of it.
//!
//! A compaction goes one output table at a time. After each, the keys done so far belong to the output
//! run and no longer to the inputs. So a compaction of any size needs little spare disk, lets
//! smaller ones go in between, and leaves a valid list of runs wherever it is interrupted.
//!
//! It moves pointers, not values. Only a compaction of a whole part has *victims*: value files with much garbage, whose
//! remaining values it writes anew. A value thus lives exactly as long as its entry, and needs no rule of its own.

use super::garbage::{self, Victims};
use super::part::Part;
use super::policy;
use super::run::{Merge, Run};
use super::table::{Residence, Summary, Table};
use super::tree::Tree;
use super::value_writer::Tail;
use super::values::{Pointer, ValueReader};
use super::writer::RunWriter;
use crate::error::Result;
use leasehold_core::retention::Retention;
use leasehold_core::rows::expired;
use leasehold_proto::Timestamp;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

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
    victims: Victims,
}

/// Of one part of a tree.
pub struct Compactor {
    part: Part,
    /// The bytes of compaction that scans have earned.
    pub earned: u64,
    flushed_width: u64,
    /// A later one works on newer runs than an earlier one, and ends first.
    compactions: Vec<Compaction>,
    /// How many of the oldest runs it leaves alone, since one of them is damaged.
    spared: usize,
    /// How many runs are older than the ones that it last read.
    reading_above: usize,
    /// Values that have outlived their file go to files of their own, since they are likely to stay.
    tail: Tail,
}

impl Compactor {
    pub fn new(part: Part) -> Compactor {
        let flushed_width = rand::random_range(policy::FLUSHED_WIDTHS);
        Compactor {
            part,
            earned: 0,
            flushed_width,
            compactions: Vec::new(),
            spared: 0,
            reading_above: 0,
            tail: Tail::default(),
        }
    }

    /// After work that met damage. It cannot tell in which input, so it tries again without the oldest.
    pub fn spare_a_run(&mut self, tree: &Tree) {
        self.compactions.clear();
        self.spared = self.reading_above + 1;
        tree.amend(|version| version.runs[self.part as usize].retain(|run| run.bytes() > 0));
    }

    /// Does one bounded piece of work, which `closed` cuts short. Returns whether there was any to do.
    pub fn work(&mut self, tree: &Tree, retention: &Retention, closed: &AtomicBool) -> Result<bool> {
        let (part, expiry) = (self.part as usize, retention.expiry(self.part.space()));
        let version = tree.version();
        let runs = &version.runs[part];
        if self.compactions.is_empty() {
            if drop_expired(&mut runs.clone(), retention, expiry) {
                tree.commit(None, |version| {
                    let runs = &mut version.runs[part];
                    let before = runs.len();
                    drop_expired(runs, retention, expiry);
                    self.spared = self.spared.saturating_sub(before - runs.len());
                })?;
                return Ok(true);
            }
            if self.spared == 0
                && let Some(victims) = garbage::worth_collecting(runs, &version.values, retention.safe_point, expiry)
            {
                if self.tail.is_in(|file| victims.contains(&file)) {
                    self.tail = Tail::default();
                }
                self.start(tree, runs, 0, victims)?;
            }
        }
        let taken = self.compactions.last().map_or(self.spared, |compaction| compaction.below + compaction.inputs + 1);
        let sizes: Vec<u64> = runs[..runs.len().saturating_sub(taken)].iter().map(Run::bytes).collect();
        let count = match self.part {
            Part::Verdicts => policy::by_age(&sizes, tree.site.table_bytes),
            _ => policy::by_size(&sizes, tree.site.table_bytes, self.flushed_width),
        };
        if let Some(count) = count.or(policy::for_scans(&sizes, self.earned)) {
            self.earned = self.earned.saturating_sub(sizes[..count].iter().sum());
            self.start(tree, &runs[..count], runs.len() - count, Victims::new())?;
        }
        drop(version);
        let Some(compaction) = self.compactions.pop() else { return Ok(false) };
        self.step(tree, compaction, retention, closed).map(|()| true)
    }

    fn start(&mut self, tree: &Tree, inputs: &[Run], below: usize, victims: Victims) -> Result<()> {
        self.reading_above = below;
        let bytes: u64 = inputs.iter().map(Run::bytes).sum();
        let residence =
            if bytes <= PINNED_TABLES * tree.site.table_bytes { Residence::Pinned } else { Residence::Cached };
        let merge = Merge::new(inputs.iter().flat_map(Run::stream))?;
        self.compactions.push(Compaction { below, inputs: inputs.len(), merge, residence, victims });
        let output = Run { stamp: inputs.iter().map(|run| run.stamp).min().unwrap_or_default(), ..Run::default() };
        tree.amend(|version| {
            let runs = &mut version.runs[self.part as usize];
            runs.insert(runs.len() - below - inputs.len(), output);
        });
        Ok(())
    }

    fn step(
        &mut self,
        tree: &Tree,
        mut compaction: Compaction,
        retention: &Retention,
        closed: &AtomicBool,
    ) -> Result<()> {
        let Compaction { below, inputs, ref mut merge, residence, ref victims } = compaction;
        self.reading_above = below;
        // An expired entry may go only if no older run is left for it to uncover.
        let (settled, expiry) = match below {
            0 => (retention.safe_point, retention.expiry(self.part.space())),
            _ => (Timestamp::NONE, Timestamp::NONE),
        };
        let (version, table_bytes) = (tree.version(), tree.site.table_bytes);
        let runs = &version.runs[self.part as usize];
        let mut writer = RunWriter::new(&tree.site, self.part, residence, std::mem::take(&mut self.tail))
            .above(&runs[runs.len() - below..], &version.values);
        let (mut values, mut kept, mut read) = (ValueReader::new(version.values.clone()), Vec::new(), 0);
        // Where much is garbage it reads on for a while, so as not to leave tiny tables.
        while !writer.is_full() && read < 2 * table_bytes && !closed.load(Relaxed) {
            let keeps = |table: &&Arc<Table>| {
                let Summary { bytes, first_expiry, values, .. } = &table.summary;
                *bytes >= table_bytes / 2
                    && *first_expiry >= settled
                    && !values.keys().any(|file| victims.contains(file))
            };
            if let Some(table) = merge.whole_table().filter(keeps) {
                kept.push(table.clone());
                merge.skip_table()?;
                continue;
            }
            if !kept.is_empty() {
                break;
            }
            let Some(mut entry) = merge.advance()? else { break };
            read += entry.bytes();
            if entry.replaced.is_none_or(|at| retention.needs(entry.version, at)) && !expired(&entry.value, expiry) {
                if !victims.is_empty() && Pointer::of(&entry)?.is_some_and(|pointer| victims.contains(&pointer.file)) {
                    entry = entry.clone().holding(values.value(&entry)?, false);
                }
                writer.add(entry)?;
            }
        }
        let mut written = Run::default();
        let extent = writer.end_tables(&mut written)?;
        self.tail = writer.into_tail();

        tree.commit(None, |version| {
            extent.into_iter().for_each(|extent| version.add_values(extent));
            let runs = &mut version.runs[self.part as usize];
            let output = runs.len() - below - inputs - 1;
            let inputs = output + 1..=output + inputs;
            runs[output].newest.extend(written.newest.into_iter().chain(kept));
            runs[output].older.extend(written.older);
            if let Some(key) = merge.key() {
                runs[inputs].iter_mut().for_each(|run| *run = run.rest_from(key));
            } else {
                runs.drain(inputs);
                if runs[output].bytes() == 0 {
                    runs.remove(output);
                }
            }
        })?;
        self.compactions.extend(merge.key().is_some().then_some(compaction));
        Ok(())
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
