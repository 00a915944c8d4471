//! Holds a leader's answers until they are certain.
//!
//! Invariant: an answer leaves only after a majority has accepted this leader's term since the
//! answer was concluded, and all entries before it have committed.
//!
//! A batch with an entry has both once that commits. One without waits for a ReadIndex round, unless a later entry
//! commits first. So a paused leader answers nothing stale.
//!
//! Each batch costs four packets and three syncs however little it holds, and where those are dear they
//! slow every round. So the slower the rounds, the closer a leader comes to one batch at a time. A leader
//! with nothing on its way never waits.

use crate::raft::Consensus;
use leasehold_machine::contract::Output;
use std::collections::VecDeque;

/// The next batch may leave this long before the last is due back. So quicker rounds are not paced.
const OVERLAP_MICROS: u64 = 1_500;
const LONGEST_GAP_MICROS: u64 = 4_000;

struct Pending {
    /// The last entry when these were concluded.
    index: u64,
    /// The ReadIndex round that confirms them, unless that entry is their own.
    round: Option<u64>,
    since: u64,
    outputs: Vec<Output>,
}

#[derive(Default)]
pub(super) struct Answers {
    pending: VecDeque<Pending>,
    count: usize,
    /// A moving average of how long answers take to become certain.
    usual_wait: u64,
}

impl Answers {
    pub fn count(&self) -> usize {
        self.count
    }

    /// For how long the first has waited.
    pub fn wait(&self, now: u64) -> u64 {
        self.pending.front().map_or(0, |first| now - first.since)
    }

    /// `logged`: the log's last entry is theirs.
    pub fn hold(&mut self, now: u64, raft: &mut Consensus, logged: bool, outputs: Vec<Output>) {
        if !outputs.is_empty() {
            self.count += outputs.len();
            let round = (!logged).then(|| raft.request_read_index());
            self.pending.push_back(Pending { index: raft.log_end().index, round, since: now, outputs });
        }
    }

    pub fn next_certain(&mut self, now: u64, raft: &Consensus) -> Option<Vec<Output>> {
        let is_certain = |&mut Pending { index, round, .. }: &mut Pending| {
            raft.committed() > index || raft.committed() == index && round.is_none_or(|round| raft.is_confirmed(round))
        };
        let Pending { since, outputs, .. } = self.pending.pop_front_if(is_certain)?;
        self.usual_wait = (7 * self.usual_wait + (now - since)) / 8;
        self.count -= outputs.len();
        Some(outputs)
    }

    /// The earliest time for the next batch.
    pub fn next_batch_at(&self) -> u64 {
        let gap = self.usual_wait.saturating_sub(OVERLAP_MICROS).min(LONGEST_GAP_MICROS);
        self.pending.back().map_or(0, |last| last.since + gap)
    }

    /// The next batch is the last, and does not wait.
    pub fn stop_pacing(&mut self) {
        self.usual_wait = 0;
    }
}
