//! Passes clients' calls on to a leader in batches.
//!
//! Invariant: calls leave in the order in which they came, and none waits for longer than [`GAP`].
//!
//! A follower that has little else to do wakes for each call, and would send the leader as many packets as it got. So a
//! batch waits for its turn, unless a message is leaving for that leader anyway.

use super::io::Io;
use super::transport::message::Part;
use leasehold_machine::contract::Caller;
use leasehold_proto::{GroupId, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// The least time between two packets of calls to one leader, in microseconds.
const GAP: u64 = 1_500;
const QUIET: u64 = 20_000;

#[derive(Default)]
struct Batch {
    parts: Vec<(GroupId, Part)>,
    next_at: u64,
}

#[derive(Default)]
pub(super) struct Relay {
    /// By leader.
    batches: BTreeMap<NodeId, Batch>,
    /// The connections that have had calls relayed, and where to.
    relayed: BTreeSet<(u64, NodeId)>,
}

impl Relay {
    pub fn pass_on(&mut self, caller: Caller, group: GroupId, leader: NodeId, call: Part) {
        self.relayed.insert((caller.connection, leader));
        self.batches.entry(leader).or_default().parts.push((group, call));
    }

    /// Tells the leaders, after the caller's last calls.
    pub fn closed(&mut self, io: &mut Io, Caller { connection, .. }: Caller) {
        for (_, leader) in self.relayed.extract_if((connection, NodeId::MIN)..=(connection, NodeId::MAX), |_| true) {
            self.batches.get_mut(&leader).into_iter().for_each(|batch| batch.send(io, leader));
            io.send(leader, Part::Closed { connection });
        }
    }

    /// Whether coordinators still send their calls this way.
    pub fn is_in_use(&self, now: u64) -> bool {
        self.batches.values().any(|batch| now < batch.next_at + QUIET)
    }

    /// At the end of a round. Returns when the next batch is due.
    pub fn flush(&mut self, io: &mut Io) -> u64 {
        let mut due = u64::MAX;
        for (&leader, batch) in self.batches.iter_mut().filter(|(_, batch)| !batch.parts.is_empty()) {
            if io.now >= batch.next_at || io.transport.has_work_for(leader) {
                batch.send(io, leader);
            } else {
                due = due.min(batch.next_at);
            }
        }
        due
    }
}

impl Batch {
    fn send(&mut self, io: &mut Io, leader: NodeId) {
        self.next_at = io.now + GAP;
        self.parts.drain(..).for_each(|(group, part)| io.send_for(group, leader, part));
    }
}
