//! The one record of a node's health, and the choice of who should lead.
//!
//! Invariant: a leader is replaced for its health only if the trouble would not follow the group to its successor.
//!
//! | Part | Says |
//! |---|---|
//! | [`vitals`] | How much a reactor delays work, how much of that its load cannot explain, and how far to stretch its timeouts |
//! | [`steal`] | How much of its machine's processor time the host takes |
//! | [`penalty`] | How lately the node has failed as a leader. All its reactors share this |
//! | [`successor`] | Who should lead next, and whether now |
//!
//! Raft reports what happens, shows [`successor`] a view, and carries out the answer.

mod penalty;
mod steal;
mod successor;
mod vitals;

pub(super) use penalty::{Failure, Penalty};
pub(super) use steal::Steal;
pub(super) use successor::{Candidate, Readiness, Reason, View, successor};
pub(super) use vitals::{Delay, Sickness, Vitals};

use penalty::Penalties;
use std::sync::{Arc, Mutex};
use steal::StealTime;

#[derive(Default)]
pub(super) struct Health {
    pub vitals: Vitals,
    pub steal: StealTime,
    penalties: Arc<Mutex<Penalties>>,
}

impl Health {
    /// For another reactor of the same node.
    pub fn sibling(&self) -> Health {
        Health { penalties: self.penalties.clone(), ..Health::default() }
    }

    pub fn penalty(&self, now: u64) -> Penalty {
        self.penalties.lock().unwrap().at(now)
    }

    /// The node has lost a group.
    pub fn penalize(&self, now: u64, failure: Failure) {
        self.penalties.lock().unwrap().add(now, failure);
    }
}
