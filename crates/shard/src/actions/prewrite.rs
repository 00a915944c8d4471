//! Gives a transaction's rows their intents: the values that its commit will write.
//!
//! Invariant: a row's versions rise, and none lands at or below a timestamp that it was read at.
//!
//! A value is written only under its lock, and only if the row is no newer than the start timestamp.
//! The commit lands above that timestamp and above `max_read_ts` of every shard written. A repeated prewrite
//! adds nothing. One that comes after the commit finds the transaction's own version, and conflicts.

use super::{Act, Effects, Given, NO_MEMORY, Snapshot, counter, detach, holder, invalid, validate, verdict};
use crate::table::counters::SHARE_BYTES;
use crate::table::effect::{Change, List, Target, Values, Write};
use crate::table::{LOCK_BYTES, Slot, TXN_BYTES};
use crate::waits::Until;
use leasehold_proto::limits::{MAX_LOCKS, MAX_WRITE_BYTES};
use leasehold_proto::*;

pub fn prewrite<'a>(s: &Snapshot, prewrite: &'a Prewrite, slot: Option<&Slot>, fx: &mut Effects<'a>) -> Act {
    let &Prewrite { txn, terms, start_ts, .. } = prewrite;
    if txn.primary == s.shard {
        match verdict::status_of(s, txn.id, slot)? {
            verdict::TxnStatus::Decided(verdict) => return Err(Response::Decided(verdict).into()),
            status => status.require_open()?,
        }
    }
    if start_ts < s.state.header.retention.oldest {
        return Err(Response::TooOld.into());
    }
    let min_commit = s.timestamps.lowest_commit(start_ts).ok_or(Until::Timestamp)?;
    let Values { writes, deltas, .. } = check_writes(s, txn.id, slot, start_ts, &prewrite.writes, fx)?;
    let memory = writes.iter().map(|write| {
        let lock = if let Target::Free(key, _) = write.row { LOCK_BYTES + key.len() } else { 0 };
        lock + write.value.map_or(0, <[u8]>::len)
    });
    let more = memory.chain(deltas.iter().map(|delta| SHARE_BYTES + delta.key.len())).sum();
    let (is_new, held) = (!writes.is_empty() || !deltas.is_empty(), holder(slot).map_or(TXN_BYTES, |it| it.memory()));
    if is_new && !detach::is_reserved(s, txn.id, held + more) && !s.has_room(txn.id, held, more, false) {
        return Err(NO_MEMORY);
    }
    if slot.is_none() {
        fx.enter(s, txn, s.cx.now);
    }
    fx.given = Some(Given { txn, terms, yields: false });
    if is_new {
        fx.change(txn.id, Change::Prewrite { min_commit, writes });
        counter::prewrite(s, txn, &deltas, min_commit, fx);
    }
    Ok(Response::Prewritten { min_commit }.into())
}

/// The writes that are not prewritten yet, or the reason why none of them can be.
pub fn check_writes<'a>(
    s: &Snapshot,
    txn: TxnId,
    slot: Option<&Slot>,
    start_ts: Timestamp,
    mutations: &'a [Mutation],
    fx: &mut Effects<'a>,
) -> Act<Values<'a>> {
    let mut size = holder(slot).map(|holder| holder.locks.size()).unwrap_or_default();
    let mut writes = List::with_capacity(mutations.len());
    let (table, hold) = (&s.state.table, s.state.holds.hold_of(txn));
    for Mutation { key, value, held, ttl, .. } in mutations.iter().filter(|write| write.delta.is_none()) {
        let (row, version) = match slot.and_then(|_| table.held_by(txn, key)) {
            Some(own) if own.lock.has_intent() => continue,
            Some(own) => (Target::Held(own.number), own.lock.version),
            None if let Some(kept) = hold.and_then(|hold| table.held_by(hold, key)) => {
                (Target::Free(key, kept.lock.version), kept.lock.version)
            }
            None if *held => return Err(Response::LockLost.into()),
            None if let Some(blocker) = s.graph().blockers(txn, key, false, table.find(key)).next() => {
                fx.in_the_way.push(blocker);
                return Err(s.blocked(key, blocker).into());
            }
            None => {
                super::replay::admit_keys(s, [key].into_iter(), leasehold_machine::rows::NEWEST)?;
                let version = s.rows.newest(key)?.map_or(Timestamp::NONE, |row| row.version);
                (Target::Free(key, version), version)
            }
        };
        if version > start_ts {
            // A row that was granted can have changed only if the lock was lost, and taken again by a late copy.
            return Err(if *held { Response::LockLost } else { Response::Conflict { key: key.clone() } }.into());
        }
        // It may have been deleted since the start timestamp, and the deletion collected.
        if version == Timestamp::NONE && !held && start_ts < s.state.header.retention.oldest {
            return Err(Response::TooOld.into());
        }
        size.held += usize::from(matches!(row, Target::Free(..)));
        size.write_bytes += key.len() + value.as_ref().map_or(0, Value::len);
        writes.push(Write { row, value: value.as_deref(), ttl: *ttl });
    }
    validate::at_most("locks", size.held, MAX_LOCKS).map_err(invalid)?;
    validate::at_most("bytes written", size.write_bytes, MAX_WRITE_BYTES).map_err(invalid)?;
    Ok(Values { writes, deltas: counter::check_deltas(s, txn, mutations, fx)?, ..Values::default() })
}
