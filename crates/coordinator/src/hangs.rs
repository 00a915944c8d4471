//! Which transactions the application can no longer go on with.
//!
//! Invariant: a transaction counts as hung only while every runtime hangs on which it has made a call. So no other runtime
//! can end its lease, or keep it. If none of its own is left, or it never had one, the runtime that connected stands in.

use crate::{Handle, MS, Micros};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// How often a call that waits for the end of a hang looks again.
pub(crate) const LOOK_AGAIN: Micros = 100 * MS;

/// One of the application's executors. No number is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RuntimeId(pub u64);

impl RuntimeId {
    pub const CONNECTING: RuntimeId = RuntimeId(0);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RuntimeState {
    Runs,
    Hangs,
    ShutDown,
}

#[derive(Default)]
pub(crate) struct Hangs {
    /// Those that have not shut down, and since when each hangs.
    runtimes: FxHashMap<RuntimeId, Option<Micros>>,
    callers: FxHashMap<Handle, SmallVec<[RuntimeId; 2]>>,
}

impl Hangs {
    /// Returns since when the runtime had hung.
    pub fn set(&mut self, now: Micros, runtime: RuntimeId, state: RuntimeState) -> Option<Micros> {
        match state {
            RuntimeState::Runs => self.runtimes.insert(runtime, None)?,
            RuntimeState::Hangs => self.runtimes.insert(runtime, Some(now))?,
            RuntimeState::ShutDown => self.runtimes.remove(&runtime)?,
        }
    }

    /// Returns since when the transaction had hung, if it has moved to this runtime.
    pub fn add_caller(&mut self, handle: Handle, runtime: RuntimeId) -> Option<Micros> {
        if self.callers.get(&handle).is_some_and(|callers| callers.contains(&runtime)) {
            return None;
        }
        let (since, callers) = (self.since(handle), self.callers.entry(handle).or_default());
        let is_first_call = callers.is_empty();
        callers.retain(|earlier| self.runtimes.contains_key(earlier));
        callers.push(runtime);
        since.filter(|_| !is_first_call)
    }

    pub fn forget(&mut self, handle: Handle) {
        self.callers.remove(&handle);
    }

    pub fn since(&self, handle: Handle) -> Option<Micros> {
        let own = self.callers.get(&handle).into_iter().flatten().filter_map(|it| self.runtimes.get(it).copied());
        let all = own.reduce(|one, other| Some(one?.max(other?)));
        all.or_else(|| self.runtimes.get(&RuntimeId::CONNECTING).copied())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_transaction_hangs_with_the_last_of_its_runtimes_or_else_with_the_one_that_connected() {
        let (mut hangs, txn, [first, second, third]) = (Hangs::default(), Handle(1), [0, 1, 2].map(RuntimeId));
        hangs.set(10, first, RuntimeState::Hangs);
        assert_eq!(hangs.since(txn), Some(10));
        for runtime in [second, third] {
            hangs.set(20, runtime, RuntimeState::Runs);
            hangs.add_caller(txn, runtime);
        }
        hangs.set(30, third, RuntimeState::Hangs);
        assert_eq!(hangs.since(txn), None);
        hangs.set(40, second, RuntimeState::Hangs);
        assert_eq!(hangs.since(txn), Some(40));
        hangs.set(50, second, RuntimeState::ShutDown);
        assert_eq!(hangs.since(txn), Some(30));
        hangs.set(60, third, RuntimeState::ShutDown);
        assert_eq!(hangs.since(txn), Some(10));
        hangs.set(70, first, RuntimeState::ShutDown);
        assert_eq!(hangs.since(txn), None);
    }
}
