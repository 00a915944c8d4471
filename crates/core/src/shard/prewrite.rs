//! Gives a transaction's rows their intents: the values that its commit will write.
//!
//! Invariant: a row's versions rise, and none lands at or below a timestamp that it was read at.
//!
//! A value is written only under its lock, and only if the row is no newer than the start timestamp.
//! The commit lands above that timestamp and above `max_read_ts` of every shard written. A repeated prewrite
//! adds nothing. One that comes after the commit finds the transaction's own version, and conflicts.

use super::Result;
use super::check_txn_status::TxnStatus;
use super::counter::SHARE_BYTES;
use super::effect::{Change, List, Target, Values, Write};
use super::leader::Leader;
use super::table::{LOCK_BYTES, TXN_BYTES};
use super::validate;
use crate::machine::{Context, ReplyTo};
use leasehold_proto::limits::{MAX_LOCKS, MAX_WRITE_BYTES};
use leasehold_proto::*;

/// The writes that are not prewritten yet, or the reason why none of them can be.
pub type Checked<'a> = std::result::Result<Values<'a>, Response>;

impl Leader {
    pub fn prewrite(&mut self, cx: &Context, from: ReplyTo, prewrite: Prewrite) -> Result {
        let txn = prewrite.txn;
        if txn.primary == self.id {
            match self.check_txn_status(cx, txn.id)? {
                TxnStatus::Open { .. } => {}
                TxnStatus::Overdue => return self.defer(from, Request::Prewrite(prewrite)),
                TxnStatus::Decided(verdict) => return self.answer(from, Response::Decided(verdict)),
                TxnStatus::Unknown => return self.answer(from, Response::TooOld),
            }
        }
        if prewrite.start_ts < self.state.header.retention.oldest {
            return self.answer_prewrite(from, txn, Response::TooOld);
        }
        let Some(min_commit) = self.lowest_commit(prewrite.start_ts) else {
            return self.wait_for_oracle(from, Request::Prewrite(prewrite));
        };
        let Values { writes, deltas, .. } = match self.check_writes(cx, txn.id, prewrite.start_ts, &prewrite.writes)? {
            Ok(writes) => writes,
            Err(refusal) => return self.answer_prewrite(from, txn, refusal),
        };
        let memory = writes.iter().map(|write| {
            let lock = if let Target::Free(key, _) = write.row { LOCK_BYTES + key.len() } else { 0 };
            lock + write.value.map_or(0, <[u8]>::len)
        });
        let memory = memory.chain(deltas.iter().map(|delta| SHARE_BYTES + delta.key.len()));
        let is_new = !writes.is_empty() || !deltas.is_empty();
        let held = self.state.table.get(txn.id).map_or(TXN_BYTES, |holder| holder.memory());
        if is_new && !self.has_room(txn.id, held, memory.sum(), false) {
            return self.refuse(from, Response::LockMemoryFull);
        }
        self.enter(txn, cx.now);
        self.hint_to(txn, from.caller);
        if is_new {
            prewrite
                .writes
                .iter()
                .filter(|write| write.delta.is_none())
                .for_each(|write| _ = self.queues.taken(&write.key));
            self.change(txn.id, Change::Prewrite { min_commit, writes });
            self.prewrite_deltas(txn, &deltas, min_commit);
        }
        self.answer_prewrite(from, txn, Response::Prewritten { min_commit })
    }

    pub fn check_writes<'a>(
        &mut self,
        cx: &Context,
        txn: TxnId,
        start_ts: Timestamp,
        mutations: &'a [Mutation],
    ) -> Result<Checked<'a>> {
        let mut size = self.state.table.get(txn).map(|holder| holder.locks.size()).unwrap_or_default();
        let mut writes = List::with_capacity(mutations.len());
        for Mutation { key, value, held, .. } in mutations.iter().filter(|write| write.delta.is_none()) {
            let (row, version) = match self.held_by(txn, key) {
                Some(own) if own.lock.has_intent() => continue,
                Some(own) => (Target::Held(own.number), own.lock.version),
                None if *held => return Ok(Err(Response::LockLost)),
                None => {
                    if let Some(blocker) = self.blocker(key, txn) {
                        self.suspect(blocker, cx.now);
                        return Ok(Err(self.blocked(key.clone(), blocker)));
                    }
                    size.held += 1;
                    let version = self.view(cx).newest(key)?.map_or(Timestamp::NONE, |row| row.version);
                    (Target::Free(key, version), version)
                }
            };
            if version > start_ts {
                return Ok(Err(Response::Conflict { key: key.clone() }));
            }
            // It may have been deleted since the start timestamp, and the deletion collected.
            if version == Timestamp::NONE && !held && start_ts < self.state.header.retention.oldest {
                return Ok(Err(Response::TooOld));
            }
            size.write_bytes += key.len() + value.as_ref().map_or(0, Value::len);
            writes.push(Write { row, value: value.as_deref() });
        }
        let within = validate::at_most("locks", size.held, MAX_LOCKS)
            .and_then(|()| validate::at_most("bytes written", size.write_bytes, MAX_WRITE_BYTES));
        if let Err(problem) = within {
            return Ok(Err(Response::Invalid(problem)));
        }
        Ok(self.check_deltas(cx, txn, mutations)?.map(|deltas| Values { writes, deltas, ..Values::default() }))
    }
}
