//! The open calls that have long stood in a wait queue, kept where no tick looks at each of them.
//!
//! Invariant: a call is here only while nothing is to be done for it. Whatever may concern it first puts it back with the others.
//!
//! So a coordinator's ticks cost the same however many of its transactions wait, and do not hold up the holder's commit.

use super::route::{CHECK_PERIOD, Route};
use super::{OpenCall, Owner, Router};
use crate::Micros;
use leasehold_proto::{GroupId, NodeId};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};

/// A shard, and the node that calls for it were sent to.
type Path = (GroupId, NodeId);

#[derive(Default)]
pub(super) struct Waiters {
    calls: FxHashMap<u64, Box<OpenCall>>,
    /// No set is empty.
    by_path: BTreeMap<Path, BTreeSet<u64>>,
}

impl OpenCall {
    /// Whether all that it asks of its route is the periodic check.
    pub(super) fn only_waits(&self, age: Micros, route: &Route) -> bool {
        let is_settled = self.way == Some(route.via) && age >= CHECK_PERIOD && self.sent_at < route.heard_at;
        self.is_queued && is_settled && matches!(self.owner, Owner::Txn(_))
    }

    fn path(&self) -> Path {
        (self.target.group(), self.way.expect("a waiter has been sent"))
    }
}

impl Waiters {
    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn get(&self, id: u64) -> Option<&OpenCall> {
        self.calls.get(&id).map(Box::as_ref)
    }

    pub fn paths(&self) -> impl Iterator<Item = Path> {
        self.by_path.keys().copied()
    }

    /// In order.
    pub fn ids(&self, path: Path) -> impl Iterator<Item = u64> {
        self.by_path.get(&path).into_iter().flatten().copied()
    }

    pub fn insert(&mut self, id: u64, call: Box<OpenCall>) {
        self.by_path.entry(call.path()).or_default().insert(id);
        self.calls.insert(id, call);
    }

    fn remove(&mut self, id: u64) -> Option<Box<OpenCall>> {
        let call = self.calls.remove(&id)?;
        if self.by_path.get_mut(&call.path()).is_some_and(|ids| ids.remove(&id) && ids.is_empty()) {
            self.by_path.remove(&call.path());
        }
        Some(call)
    }
}

impl Router {
    pub(super) fn take_call(&mut self, id: u64) -> Option<Box<OpenCall>> {
        self.calls.remove(&id).or_else(|| self.waiters.remove(id))
    }

    pub(super) fn wake(&mut self, ids: impl IntoIterator<Item = u64>) {
        self.calls.extend(ids.into_iter().filter_map(|id| Some((id, self.waiters.remove(id)?))));
    }

    pub(super) fn wake_paths(&mut self, is_concerned: impl Fn(&Router, Path) -> bool) {
        let paths = self.waiters.paths().filter(|&path| is_concerned(self, path));
        self.wake(Vec::from_iter(paths.flat_map(|path| self.waiters.ids(path))));
    }
}
