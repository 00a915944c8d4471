//! Has a [prelock](crate::waits::prelocks) and the deltas of its counter take turns.
//!
//! Invariant: no reservation waits for a prelock. A delta waits only for one that it has found on arriving, and for a second at most.
//!
//! Ann is serializable and reads `sold`, so she commits only if nobody changes it during her work. Her second attempt prelocks it,
//! and hears of that once the deltas that were on their way have their verdicts. Bob's `take` goes ahead, but his commit
//! waits for hers. If her work is too slow he goes first, and her next attempt is given longer.

use super::{Act, Effects, Snapshot, validate};
use crate::table::counters::Share;
use crate::waits::{Call, Until};
use leasehold_proto::*;

pub(super) fn hold_deltas_back(s: &Snapshot, call: &Call, fx: &mut Effects) -> Act<()> {
    let (Request::Prewrite(Prewrite { txn, .. }) | Request::Commit(Commit { txn, .. })) = &call.request else {
        return Ok(());
    };
    let (prelocks, (_, writes)) = (s.queues.prelocks(), validate::rows_of(&call.request));
    let deltas = writes.iter().take_while(|_| !prelocks.is_empty()).filter(|write| write.delta.is_some());
    for prelock in deltas.filter_map(|write| prelocks.get(&write.key)) {
        let until = call.arrived + prelock.patience;
        if prelock.txn != txn.id && prelock.since <= call.arrived && s.cx.micros < until {
            fx.in_the_way.push(prelock.txn);
            return Err(Until::Turn { after: Some(prelock.txn), until }.into());
        }
    }
    Ok(())
}

/// Before a weak request that has been granted is answered.
pub(super) fn await_deltas(s: &Snapshot, lock: &Lock, until: u64, fx: &mut Effects) -> Act<()> {
    if !lock.is_weak() || s.cx.micros >= until {
        return Ok(());
    }
    let mut shares = lock.keys.iter().filter_map(|(key, _)| s.state.counters.get(key)).flat_map(|it| it.shares());
    let Some((&adder, _)) = shares.find(|(_, share)| share.delta.is_some() && share.floor != Share::KEPT) else {
        return Ok(());
    };
    fx.in_the_way.push(adder);
    Err(Until::Turn { after: Some(adder), until }.into())
}
