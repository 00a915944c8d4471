//! What a shard refuses while most of its disks are full.
//!
//! Invariant: no transaction whose start timestamp or first lock here is from before they filled has its commit refused.
//!
//! Reads, deletions and resumed holds go on. So do locks, which a deletion may need, unless they are on a row that is
//! expected absent or on a counter. Those lead only to a write, and a buyer should hear of it before she pays. A lock is no
//! [implicit prepare](super::implicit_prepare) meanwhile, so no value arrives unasked. Once half the reserve has gone,
//! new resumers cannot write either. Deletions stop only when the disks could not store them.

use super::{Snapshot, holder};
use crate::oracle::Oracle;
use crate::table::Slot;
use leasehold_machine::contract::Context;
use leasehold_proto::*;

/// When the disks became [`FreeSpace::Full`], and when [`FreeSpace::Exhausted`], as far as this leader knows.
#[derive(Default)]
pub struct Filled([Option<Moment>; 2]);

/// Other shards may have begun transactions at later timestamps than this one has heard of, so it asks the oracle.
#[derive(Clone, Copy)]
struct Moment {
    /// Until that is answered.
    ticket: Option<u64>,
    at: Timestamp,
}

impl Filled {
    pub fn tick(&mut self, cx: &Context, oracle: &mut Oracle) {
        for (moment, level) in self.0.iter_mut().zip([FreeSpace::Full, FreeSpace::Exhausted]) {
            let now = || Moment { ticket: Some(oracle.ask()), at: Timestamp(u64::MAX) };
            *moment = (cx.fullness.room >= level).then(|| moment.unwrap_or_else(now));
            // Only this shard may be cut off, while transactions still begin.
            if let Some(Moment { ticket: Some(_), at }) = moment.as_mut().filter(|_| oracle.is_away()) {
                *at = cx.issued.min(*at);
            }
        }
    }

    pub fn oracle_answered(&mut self, ticket: u64, at: Timestamp) {
        let answered = self.0.iter_mut().flatten().filter(|it| it.ticket.is_some_and(|own| own <= ticket));
        answered.for_each(|moment| *moment = Moment { ticket: None, at });
    }
}

pub(super) fn refuses(s: &Snapshot, request: &Request, slot: Option<&Slot>) -> bool {
    if s.cx.fullness.room < FreeSpace::Full {
        return false;
    }
    let holder = holder(slot);
    let adds = |writes: &[Mutation]| writes.iter().any(|write| write.value.is_some() || write.delta.is_some());
    let is_for_a_write = |(_, expect): &(Key, Expect)| *expect == Expect::Absent || expect.share().is_some();
    let (start_ts, grows, is_resumer) = match request {
        Request::Lock(it)
            if holder.is_none_or(|holder| it.seq > holder.seq) && s.queues.waiter(it.txn.id).is_none() =>
        {
            (it.start_ts, it.keys.iter().any(is_for_a_write), it.terms.resumes.is_some())
        }
        Request::Prewrite(it) => (it.start_ts, adds(&it.writes), it.terms.resumes.is_some()),
        // Without a record, only a one-shot commit can write. Any other is a repeat, or too late.
        Request::Commit(it) if slot.is_some() || it.one_shot => {
            let loads = it.packed.iter().flat_map(|packed| packed.rows.iter()).any(|row| row.value.is_some());
            (it.start_ts, loads || adds(&it.writes), s.state.holds.hold_of(it.txn.id).is_some())
        }
        Request::Prepare(it) => return it.terms.resumes.is_none() || s.cx.fullness.room == FreeSpace::Exhausted,
        _ => return false,
    };
    // A later lock may have moved its start timestamp up.
    let began_after = |Moment { at, .. }| {
        (start_ts == Timestamp::NONE || start_ts.tick() > at.tick()) && holder.is_none_or(|holder| holder.oldest >= at)
    };
    let [found_full, found_exhausted] = s.filled.0.map(|moment| moment.is_some_and(began_after));
    if grows { found_exhausted || found_full && !is_resumer } else { found_exhausted && s.cx.fullness.is_spent }
}
