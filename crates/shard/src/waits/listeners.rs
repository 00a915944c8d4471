//! The consumers of the change feed that found no commit, and are told of the next.
//!
//! It is only advice: a consumer that hears nothing asks again after a while. So no request waits here.

use leasehold_machine::contract::{Caller, Output};
use leasehold_proto::{Notice, Timestamp};
use std::collections::BTreeSet;

/// Any more find their commits when they next ask.
const MAX_LISTENERS: usize = 4_096;

#[derive(Default)]
pub struct Listeners {
    callers: BTreeSet<Caller>,
    /// They all know that there is no commit up to this.
    through: Timestamp,
}

impl Listeners {
    pub fn add(&mut self, caller: Caller, through: Timestamp) {
        self.through = if self.callers.is_empty() { through } else { self.through.min(through) };
        if self.callers.len() < MAX_LISTENERS {
            self.callers.insert(caller);
        }
    }

    pub fn forget(&mut self, caller: Caller) {
        self.callers.remove(&caller);
    }

    /// `latest` is the highest commit timestamp in the change log.
    pub fn tell(&mut self, latest: Timestamp) -> impl Iterator<Item = Output> {
        let callers = if latest > self.through { std::mem::take(&mut self.callers) } else { BTreeSet::new() };
        callers.into_iter().map(|caller| Output::Notice(caller, Notice::Committed))
    }
}
