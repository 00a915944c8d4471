//! Which transactions the application can no longer go on with.
//!
//! Invariant: a transaction counts as hung only while every runtime hangs on which it has made a call. So no other runtime
//! can end its lease, or keep it. If none of its own is left, or it never had one, the runtime that connected stands in,
//! but only once the transaction has itself made no call for the `hang_timeout`.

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
    callers: FxHashMap<Handle, Callers>,
}

#[derive(Default)]
struct Callers {
    runtimes: SmallVec<[RuntimeId; 2]>,
    /// Its last call shows that it is alive until then.
    alive_until: Micros,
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

    /// Returns since when the transaction had hung, if this call may end that.
    pub fn begin_call(
        &mut self,
        now: Micros,
        handle: Handle,
        runtime: Option<RuntimeId>,
        alive_until: Micros,
    ) -> Option<Micros> {
        if let Some(callers) = self.callers.get_mut(&handle)
            && runtime.is_some_and(|it| callers.runtimes.contains(&it))
        {
            callers.alive_until = alive_until;
            return None;
        }
        let since = self.callers.contains_key(&handle).then(|| self.since(now, handle)).flatten();
        let callers = self.callers.entry(handle).or_default();
        callers.runtimes.retain(|earlier| self.runtimes.contains_key(earlier));
        callers.runtimes.extend(runtime);
        callers.alive_until = alive_until;
        since
    }

    /// A call may have waited for long.
    pub fn end_call(&mut self, handle: Handle, alive_until: Micros) {
        self.callers.get_mut(&handle).into_iter().for_each(|callers| callers.alive_until = alive_until);
    }

    pub fn forget(&mut self, handle: Handle) {
        self.callers.remove(&handle);
    }

    pub fn since(&self, now: Micros, handle: Handle) -> Option<Micros> {
        let callers = self.callers.get(&handle);
        let own = callers.into_iter().flat_map(|it| &it.runtimes).filter_map(|it| self.runtimes.get(it).copied());
        own.reduce(|one, other| Some(one?.max(other?))).unwrap_or_else(|| {
            let inherited = (*self.runtimes.get(&RuntimeId::CONNECTING)?)?;
            Some(inherited.max(callers.map_or(0, |it| it.alive_until))).filter(|&since| since <= now)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_transaction_hangs_with_the_last_of_its_runtimes_or_else_with_the_one_that_connected() {
        let (mut hangs, txn, [first, second, third]) = (Hangs::default(), Handle(1), [0, 1, 2].map(RuntimeId));
        hangs.set(10, first, RuntimeState::Hangs);
        assert_eq!(hangs.since(99, txn), Some(10));
        for runtime in [second, third] {
            hangs.set(20, runtime, RuntimeState::Runs);
            hangs.begin_call(20, txn, Some(runtime), 0);
        }
        hangs.set(30, third, RuntimeState::Hangs);
        assert_eq!(hangs.since(99, txn), None);
        hangs.set(40, second, RuntimeState::Hangs);
        assert_eq!(hangs.since(99, txn), Some(40));
        hangs.set(50, second, RuntimeState::ShutDown);
        assert_eq!(hangs.since(99, txn), Some(30));
        hangs.set(60, third, RuntimeState::ShutDown);
        assert_eq!(hangs.since(99, txn), Some(10));
        hangs.set(70, first, RuntimeState::ShutDown);
        assert_eq!(hangs.since(99, txn), None);
    }

    #[test]
    fn a_hang_is_inherited_only_after_the_transactions_last_call() {
        let (mut hangs, txn) = (Hangs::default(), Handle(1));
        hangs.set(10, RuntimeId::CONNECTING, RuntimeState::Hangs);
        assert_eq!(hangs.begin_call(20, txn, None, 50), None);
        assert_eq!([49, 55].map(|now| hangs.since(now, txn)), [None, Some(50)]);
        assert_eq!(hangs.begin_call(60, txn, None, 90), Some(50));
        hangs.end_call(txn, 110);
        assert_eq!([109, 115].map(|now| hangs.since(now, txn)), [None, Some(110)]);
    }
}
