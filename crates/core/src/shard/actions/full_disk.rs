//! What a shard refuses while most of its disks are full.
//!
//! Invariant: no transaction whose start timestamp is from before they filled has its commit refused.
//!
//! Reads, deletions and resumed holds go on. So do locks, which a deletion may need, unless they are on a row that is
//! expected absent or on a counter. Those lead only to a write, and a buyer should hear of it before she pays. A lock is no
//! [vote](super::vote) meanwhile, so no value arrives unasked. Once the reserve is used up, nothing new may write or lock.

use super::Snapshot;
use crate::shard::table::Slot;
use leasehold_proto::*;

pub(super) fn refuses(s: &Snapshot, request: &Request, slot: Option<&Slot>) -> bool {
    let fullness = s.cx.fullness;
    if fullness.room < Room::Full {
        return false;
    }
    let is_exhausted = fullness.room == Room::Exhausted;
    let is_new = |start_ts| start_ts == Timestamp::NONE || start_ts > fullness.since;
    let adds = |writes: &[Mutation]| writes.iter().any(|write| write.value.is_some() || write.delta.is_some());
    let is_for_a_write = |(_, expect): &(Key, Expect)| *expect == Expect::Absent || expect.share().is_some();
    let (start_ts, grows, is_resumer) = match request {
        Request::Lock(lock) if slot.is_none() && s.queues.waiter(lock.txn.id).is_none() => {
            (lock.start_ts, lock.keys.iter().any(is_for_a_write), lock.terms.resumes.is_some())
        }
        Request::Prewrite(it) => (it.start_ts, adds(&it.writes), it.terms.resumes.is_some()),
        // Without a record, only a one-shot commit can write. Any other is a repeat, or too late.
        Request::Commit(it) if slot.is_some() || it.one_shot => {
            let loads = it.packed.iter().flat_map(|packed| packed.rows.iter()).any(|row| row.value.is_some());
            (it.start_ts, loads || adds(&it.writes), s.state.holds.hold_of(it.txn.id).is_some())
        }
        Request::Prepare(it) => (Timestamp::NONE, true, it.terms.resumes.is_some()),
        _ => return false,
    };
    is_new(start_ts) && (is_exhausted || grows && !is_resumer)
}
