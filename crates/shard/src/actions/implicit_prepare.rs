//! A lock as an implicit prepare: a locked row on another shard than the primary needs no prewrite.
//!
//! Invariant: a transaction commits at or above the floor of each implicit prepare that it uses, and a read at or above a
//! implicit prepare's floor does not pass it without word from the primary.
//!
//! Only a verdict or its holder clears a lock, so all that a prewrite adds is the value and a floor. A grant therefore
//! logs a floor too, and the commit [carries](crate::table::carried) the value to the primary. The price is that the holder
//! may have committed without this shard knowing, so a reader asks the primary, as it does behind an intent. If readers
//! keep coming, the primary *demotes* the transaction's implicit prepares to plain locks: it logs that it will refuse a commit that
//! uses them. Readers then pass, and the coordinator prewrites.
//!
//! Keys with a tag are there to be scanned, and are never implicit prepares.

use super::Snapshot;
use crate::table::TxnState;
use crate::table::effect::{List, Target, Write};
use leasehold_proto::limits::MAX_IMPLICIT_PREPARES;
use leasehold_proto::*;

/// The floor with which another primary's grant of these keys is an implicit prepare, or `NONE`.
pub(super) fn floor<'a>(
    s: &Snapshot,
    holder: Option<&TxnState>,
    start_ts: Timestamp,
    mut keys: impl ExactSizeIterator<Item = &'a Key>,
) -> Timestamp {
    let earlier = holder.map_or(0, |holder| holder.locks.end());
    let may_prepare = keys.len() > 0 && earlier + keys.len() <= MAX_IMPLICIT_PREPARES && !keys.any(|key| has_tag(key));
    s.timestamps
        .lowest_commit(start_ts)
        .filter(|_| may_prepare && s.cx.fullness.room < FreeSpace::Full)
        .unwrap_or_default()
}

/// Those of a commit's carried values that are for its implicit prepares. A late copy of a request can lock a key again after the
/// commit was applied and overwritten. That lock's floor is above the commit.
pub(super) fn prepared_writes<'a>(
    s: &Snapshot,
    holder: &TxnState,
    verdict: Verdict,
    carried: &'a [Mutation],
) -> List<Write<'a>> {
    let Verdict::Committed(at) = verdict else { return List::new() };
    let write = |mutation: &'a Mutation| {
        let (number, lock) =
            holder.locks.from(0).take(MAX_IMPLICIT_PREPARES).find(|(_, lock)| *lock.key == *mutation.key)?;
        let write = Write { row: Target::Held(number as u32), value: mutation.value.as_deref(), ttl: mutation.ttl };
        (lock.is_implicit_prepare() && lock.floor <= at && !lock.has_intent()).then_some(write)
    };
    // Just after a split it may still have the child's implicit prepares.
    let is_own = |mutation: &&Mutation| !s.state.is_dividing() || s.state.lineage.owns(&mutation.key);
    carried.iter().take(MAX_IMPLICIT_PREPARES).filter(is_own).filter_map(write).collect()
}
