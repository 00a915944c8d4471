//! What a night's buyers saw, and where its leaders went. Times count from the first buyer.

use crate::swarm::Report;
use leasehold_proto::{GroupId, META, NodeId, Overload};
use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeBounds;

#[derive(Clone, Copy, Debug)]
pub struct Change {
    pub ms: u64,
    pub group: GroupId,
    pub to: NodeId,
}

#[derive(Default)]
pub struct Figures {
    /// The second in which each that was answered began, and its milliseconds without the hold.
    pub checkouts: Vec<(u64, u64)>,
    /// The second in which each transaction ended that did what it wanted.
    pub successes: Vec<u64>,
    /// The second in which each transaction began that was refused.
    pub refusals: Vec<u64>,
    pub causes: BTreeMap<Overload, u64>,
    /// In any other way.
    pub failed: u64,
    pub changes: Vec<Change>,
    /// For each second and node: the processor time that it used, and the shards that it led at the end.
    pub busy_percent: Vec<Vec<u64>>,
    pub led: Vec<Vec<usize>>,
    /// The same for what each busy host took.
    pub stolen_percent: Vec<Vec<u64>>,
    /// Of the simulator's own checks.
    pub report: Report,
}

impl Figures {
    /// In milliseconds, of the checkouts that began in these seconds and were answered.
    pub fn percentile(&self, percent: usize, seconds: impl RangeBounds<u64>) -> u64 {
        let mut times = Vec::from_iter(self.checkouts.iter().filter(|it| seconds.contains(&it.0)).map(|it| it.1));
        times.sort_unstable();
        times.get((times.len() * percent).div_ceil(100).saturating_sub(1)).copied().unwrap_or(u64::MAX)
    }

    pub fn succeeded(&self, seconds: impl RangeBounds<u64>) -> usize {
        self.successes.iter().filter(|it| seconds.contains(it)).count()
    }

    pub fn slowest_ms(&self) -> u64 {
        self.percentile(100, ..)
    }

    pub fn changes_of(&self, group: GroupId) -> usize {
        self.changes.iter().filter(|it| it.group == group).count()
    }
}

/// A line for each second.
impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (refused, failed, changes) = (self.refusals.len(), self.failed, self.changes.len());
        writeln!(
            f,
            "{refused} refused, {failed} failed, slowest {} ms, {changes} changes of leader",
            self.slowest_ms()
        )?;
        if refused > 0 {
            writeln!(f, "refused for {:?}", self.causes)?;
        }
        for (second, (busy, led)) in (0..).zip(self.busy_percent.iter().zip(&self.led)) {
            let refused = self.refusals.iter().filter(|&&it| it == second).count();
            let [p50, p99] = [50, 99].map(|percent| self.percentile(percent, second..=second).min(9_999));
            write!(f, "{second:2} s: {p50:4} / {p99:4} ms, {:4} done, ", self.succeeded(second..=second))?;
            write!(f, "{refused:3} refused, busy {busy:3?}, lead {led:?}")?;
            if let stolen @ [_, ..] = &self.stolen_percent[second as usize][..] {
                write!(f, ", stolen {stolen:2?}")?;
            }
            for Change { group, to, .. } in self.changes.iter().filter(|it| it.ms / 1_000 == second) {
                if *group == META { write!(f, " meta>n{to}")? } else { write!(f, " {group}>n{to}")? }
            }
            writeln!(f)?;
        }
        Ok(())
    }
}
