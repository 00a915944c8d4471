//! Where new transactions wait while a shard's window is full.
//!
//! Invariant: one that waits here has sent nothing, and has no lease yet.
//!
//! So it costs no node anything: no heartbeat lists it, and none of its other shards has logged a lock that a refusal would
//! undo. Nor does it stand in the way of a holder's commit.

use crate::{Handle, MS, Micros};
use leasehold_proto::tolerance::{BURST, Tolerance};
use leasehold_proto::{GroupId, NodeId, Overload};
use std::collections::VecDeque;

/// Once the leader has been silent for this long, they wait for an election, and not for room.
const SILENCE: Micros = 200 * MS;
/// Even if the leader is silent.
const LONGEST_WAIT: Micros = BURST + 1_000 * MS;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Turn {
    /// With when it began to wait.
    Begins(Micros),
    IsRefused((GroupId, Overload)),
}

struct Waiter {
    handle: Handle,
    since: Micros,
    give_up_at: Micros,
}

#[derive(Default)]
pub(super) struct Gate {
    line: VecDeque<Waiter>,
    pub tolerance: Tolerance,
    /// How long the last had waited that was refused since the last tick.
    refused_after: Micros,
    /// The shard's, and since when.
    leader: (NodeId, Micros),
}

impl Gate {
    pub fn is_idle(&self) -> bool {
        self.line.is_empty() && self.tolerance.wait() == 0
    }

    /// When the first came.
    pub fn since(&self) -> Option<Micros> {
        self.line.front().map(|first| first.since)
    }

    pub fn join(&mut self, since: Micros, handle: Handle, give_up_at: Micros) {
        let waiter = Waiter { handle, since, give_up_at: give_up_at.min(since + LONGEST_WAIT) };
        self.line.insert(self.line.partition_point(|other| other.since <= since), waiter);
    }

    fn wait(&self, now: Micros, heard_at: Micros) -> Micros {
        self.since().map_or(0, |since| now.min(heard_at + SILENCE).saturating_sub(since.max(self.leader.1)))
    }

    pub fn tick(&mut self, now: Micros, leader: NodeId, heard_at: Micros) {
        // How long work waited for one leader says nothing about the next.
        if leader != self.leader.0 {
            let since = if self.leader.0 == 0 { 0 } else { now };
            (self.leader, self.tolerance, self.refused_after) = ((leader, since), Tolerance::default(), 0);
        }
        let wait = self.wait(now, heard_at).max(std::mem::take(&mut self.refused_after));
        self.tolerance.observe(now, wait);
    }

    /// The share that need not even join.
    pub fn share(&self) -> f64 {
        if self.line.is_empty() { 0.0 } else { self.tolerance.share() }
    }

    pub fn next(
        &mut self,
        now: Micros,
        heard_at: Micros,
        has_room: bool,
        refusal: (GroupId, Overload),
    ) -> Option<(Handle, Turn)> {
        let wait = self.wait(now, heard_at);
        let is_overdue = now >= self.line.front()?.give_up_at || self.tolerance.refuses_all_at(wait);
        let first = self.line.pop_front_if(|_| has_room || is_overdue)?;
        self.refused_after = if has_room { self.refused_after } else { wait };
        Some((first.handle, if has_room { Turn::Begins(first.since) } else { Turn::IsRefused(refusal) }))
    }
}
