//! Judges a finished run against the promises. Nothing here shares logic with the store.

mod attempts;
mod counters;
mod deadlocks;
mod denials;
mod expiry;
mod feed;
mod freed;
mod guards;
mod holds;
mod leases;
mod named;
mod order;
mod outcomes;
mod published;
mod resumers;
mod serial;
mod service;
mod snapshots;
mod strays;
mod versions;
mod withdrawals;

pub use freed::{ELECTION, HANDOFF, TRANSFER, last_look, travel};
pub use strays::GIVEN_BACK;

use crate::history::{History, TxnRecord};
use crate::time::{At, MS, Micros};
use crate::trouble::{Timeline, Trouble};
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    Durable,
    OneOutcome,
    Snapshots,
    Freed,
    Kept,
    NoZombies,
    /// A row has one holder, and nobody writes past a lock or over an unseen version.
    Exclusion,
    /// The cluster serves again once faults stop, and no lock is left.
    Recovery,
    /// A call fails only for a reason that the promises allow.
    Service,
    /// The change feed gives every commit once, whole and in order.
    Feed,
    /// A published row lives as long as its hold has the key, and `find_hold` is exact.
    Published,
    /// Nothing that may be large is sent again while it is on its way.
    NothingTwice,
    NoPanic,
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Promise::Durable => "P1 durable",
            Promise::OneOutcome => "P2 one outcome",
            Promise::Snapshots => "P3 snapshots",
            Promise::Freed => "P4 freed",
            Promise::Kept => "P5 kept",
            Promise::NoZombies => "P6 no zombies",
            Promise::Exclusion => "exclusion",
            Promise::Recovery => "recovery",
            Promise::Service => "service",
            Promise::Feed => "feed",
            Promise::Published => "published rows",
            Promise::NothingTwice => "nothing twice",
            Promise::NoPanic => "panic",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub promise: Promise,
    pub evidence: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}: {}", self.promise, self.evidence))
    }
}

/// What the checks found, and how often each had something to judge.
#[derive(Debug, Default)]
pub struct Findings {
    pub violations: Vec<Violation>,
    pub tally: crate::tally::Tally,
}

impl Findings {
    pub fn broken(&mut self, promise: Promise, evidence: String) {
        self.violations.push(Violation { promise, evidence });
    }
}

pub fn judge(history: &History, timeline: &Timeline, findings: &mut Findings) {
    outcomes::check(history, findings);
    let versions = versions::Versions::new(history);
    snapshots::check(history, &versions, findings);
    named::check(history, findings);
    expiry::check(history, &versions, findings);
    serial::check(history, &versions, findings);
    guards::check(history, findings);
    resumers::check(history, &versions, findings);
    counters::check(history, &versions, findings);
    denials::check(history, &versions, findings);
    order::check(history, &versions, timeline, findings);
    feed::check(history, &versions, findings);
    // A slow node is part of a majority, and a congested or stalled one still answers heartbeats in time.
    let strict = &timeline.overlooking(Trouble::Slow);
    freed::check(history, strict, findings);
    freed::check_elections(history, timeline, findings);
    strays::check(history, timeline, findings);
    leases::check(history, &strict.overlooking(Trouble::Congested).overlooking(Trouble::Stalled), findings);
    holds::check(history, strict, findings);
    published::check(history, &versions, strict, findings);
    withdrawals::check(history, &versions, findings);
    attempts::check(history, findings);
    deadlocks::check(history, timeline, findings);
    service::check(history, timeline, findings);
}

fn lease(txn: &TxnRecord) -> Micros {
    Micros::from(txn.lease_ms) * MS
}

/// Names a transaction so that it can be found in a trace.
fn name(txn: &TxnRecord) -> String {
    match txn.identities.last() {
        Some((id, _)) => id.to_string(),
        None => format!("the reader that c{} began at {}", txn.app, At(txn.began)),
    }
}
