//! Fits a compaction into the room that it may take.
//!
//! Invariant: at no moment does a compaction have more on the disk, beyond what was there, than its plan says.
//!
//! An input table goes once the compaction has passed its last key, and a value file only at the end. So it needs a table
//! for each sequence of each run, one for its output, and the live part of each victim. Where a whole part needs too much,
//! some of its runs are merged first. Each such merge leaves fewer runs, so the whole fits in the end if a single run does.

use super::garbage::Usage;
use super::run::Run;
use std::collections::BTreeSet;
use std::ops::Range;

/// The numbers of the value files that a compaction empties.
pub type Victims = BTreeSet<u64>;

/// For a compaction of a whole part that empties the first of `files`, and more until it has moved so many bytes.
#[derive(Clone)]
pub struct Wish {
    pub files: Vec<Usage>,
    pub moved_bytes: u64,
}

pub struct Plan {
    /// Among the runs, which are newest first.
    pub inputs: Range<usize>,
    pub victims: Victims,
    pub bytes: u64,
}

#[derive(Clone, Copy)]
pub struct Fitting<'a> {
    pub runs: &'a [Run],
    pub table_bytes: u64,
    pub budget: u64,
}

impl Fitting<'_> {
    /// The most that a victim can have, once the runs are one.
    pub fn most_live(self) -> u64 {
        self.budget.saturating_sub(self.merge(0..self.runs.len()).bytes.min(3 * self.table_bytes))
    }

    /// As much of the wish as fits, or else a step towards it.
    pub fn collection(self, Wish { files, moved_bytes }: Wish) -> Option<Plan> {
        let (mut plan, mut moved) = (self.merge(0..self.runs.len()), 0);
        if plan.bytes + files.first().map_or(0, |file| file.live) > self.budget {
            let merges = (0..self.runs.len()).flat_map(|first| self.merges(first..self.runs.len()));
            return merges.min_by_key(|it| self.bytes(it.inputs.clone()) / (it.inputs.len() as u64 - 1));
        }
        for file in files {
            if moved <= moved_bytes && plan.bytes + file.live <= self.budget {
                (moved, plan.bytes) = (moved + file.live, plan.bytes + file.live);
                plan.victims.insert(file.number);
            }
        }
        Some(plan)
    }

    /// Of as many of the `count` newest runs as fit.
    pub fn newest(self, count: usize) -> Option<Plan> {
        self.merges(0..count).last()
    }

    /// The rest of a merge that was interrupted. It has most of its room already, so it makes do with any.
    pub fn unfinished(self) -> Option<Plan> {
        let first = self.runs.iter().position(|run| !run.from.is_empty())?;
        let count = self.runs[first..].iter().take_while(|run| !run.from.is_empty()).count();
        let plan = self.merge(first..first + count);
        Some(Plan { bytes: plan.bytes.min(self.budget), ..plan })
    }

    /// Those that fit, of the first two of `runs`, the first three, and so on.
    fn merges(self, runs: Range<usize>) -> impl Iterator<Item = Plan> {
        let merges = (runs.start + 2..=runs.end).map(move |end| self.merge(runs.start..end));
        merges.take_while(move |plan| plan.bytes <= self.budget)
    }

    fn merge(self, inputs: Range<usize>) -> Plan {
        let sequences = self.runs[inputs.clone()].iter().flat_map(|run| [&run.newest, &run.older]);
        let largest: u64 = sequences.filter_map(|tables| tables.iter().map(|table| table.summary.bytes).max()).sum();
        Plan { bytes: self.bytes(inputs.clone()).min(largest + self.table_bytes), inputs, victims: Victims::new() }
    }

    fn bytes(self, runs: Range<usize>) -> u64 {
        self.runs[runs].iter().map(Run::bytes).sum()
    }
}
