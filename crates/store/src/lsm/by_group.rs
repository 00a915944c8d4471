//! Finds a group's store for each call, and seldom takes the lock that all threads share.

use super::Schedulers;
use super::scheduler::Scheduler;
use leasehold_proto::GroupId;
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

const PERIOD_MICROS: u64 = 100_000;

#[derive(Clone)]
pub(super) struct ByGroup {
    pub schedulers: Schedulers,
    /// Those that this period has needed.
    found: BTreeMap<GroupId, Weak<Scheduler>>,
    period_ends_at: u64,
}

impl ByGroup {
    pub fn new(schedulers: Schedulers) -> ByGroup {
        ByGroup { schedulers, found: BTreeMap::new(), period_ends_at: 0 }
    }

    /// It may be a period out of date. `micros` is a monotonic clock.
    pub fn get(&mut self, micros: u64, group: GroupId) -> Option<Arc<Scheduler>> {
        if micros >= self.period_ends_at {
            self.period_ends_at = micros + PERIOD_MICROS;
            self.found.clear();
        }
        self.find(group)
    }

    /// As of the last period in which any was asked for.
    pub fn find(&mut self, group: GroupId) -> Option<Arc<Scheduler>> {
        self.found.entry(group).or_insert_with(|| find(&self.schedulers, group)).upgrade()
    }
}

/// A group has two stores only around a snapshot's arrival, when its calls are served elsewhere.
pub(super) fn find(schedulers: &Schedulers, group: GroupId) -> Weak<Scheduler> {
    let stores = schedulers.lock().unwrap();
    let open = stores.iter().find(|(id, it)| id.group == group && it.strong_count() > 0);
    open.map(|(_, it)| it.clone()).unwrap_or_default()
}
