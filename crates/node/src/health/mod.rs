//! The one measure of a node, and the one ranking that chooses leaders by it.
//!
//! Invariant: a leader that works is replaced only by a follower that the measure shows to be much better.
//!
//! | Part | Says |
//! |---|---|
//! | [`vitals`] | How long work waits and takes at a reactor, and how far to stretch its timeouts |
//! | [`strain`] | How full a reactor is, and would be with one more group |
//! | [`census`] | How many groups each node leads, and would inherit from this node's zone |
//! | [`penalty`] | How lately the node has failed as a leader. All its reactors share this |
//! | [`ranking`] | Who should lead next, and whether now |
//!
//! Raft reports what happens, shows [`ranking`] a view, and carries out the answer.

mod census;
mod penalty;
mod ranking;
mod strain;
mod vitals;

pub(super) use census::{Census, Load};
pub(super) use penalty::{Failure, Penalty, Rest};
pub(super) use ranking::{Candidate, Readiness, Reason, Term, View, heir, successor};
pub(super) use strain::Strain;
pub(super) use vitals::{Delay, LONG_QUEUE, Steal, Vitals};

use penalty::Penalties;
use std::sync::{Arc, Mutex};

/// The percent of its time that a reactor is taken to spend on catching up.
const CATCHING_UP: u8 = 80;

#[derive(Default)]
pub(super) struct Health {
    pub vitals: Vitals,
    pub census: Census,
    /// One of the reactor's replicas is seconds behind its leader. Until that ends, it has no time to spare.
    pub is_catching_up: bool,
    penalties: Arc<Mutex<Penalties>>,
}

impl Health {
    /// For another reactor of the same node.
    pub fn sibling(&self) -> Health {
        Health { penalties: self.penalties.clone(), ..Health::default() }
    }

    pub fn strain(&self, now: u64) -> Strain {
        let is_explained = self.penalties.lock().unwrap().is_explained(now);
        let strain = Strain { is_changing: now < self.census.measured_at, is_explained, ..self.vitals.strain() };
        if self.is_catching_up { Strain { loss: strain.loss.max(CATCHING_UP), ..strain } } else { strain }
    }

    pub fn penalty(&self, now: u64) -> Penalty {
        self.penalties.lock().unwrap().at(now)
    }

    /// Whether a failure `since` then still keeps groups in a zone of a worse rank.
    pub fn is_exiled(&self, now: u64, since: u64) -> bool {
        self.penalties.lock().unwrap().is_exiled(now, since)
    }

    /// The node has lost a group.
    pub fn penalize(&self, now: u64, failure: Failure) {
        self.penalties.lock().unwrap().add(now, failure);
    }
}
