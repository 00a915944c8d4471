//! Has [weak locks](Expect::Weak) give way.
//!
//! Invariant: a row is taken from its holder only if no request but a weak one has been granted it, and it has no intent.
//!
//! Ann's first attempt conflicted on `left`, so her second prelocks it. Her work may never want that row. So if Bob takes from it,
//! her lock is released first, and nobody tells her. The same goes for a call that would pass over the row or be refused at once,
//! unless others stand in line for it. Only the leader knows which locks are weak, so its successor takes them for ordinary ones.

use super::Leader;
use crate::machine::Context;
use crate::shard::actions::validate;
use crate::shard::table::Held;
use crate::shard::table::effect::Change;
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use std::ops::RangeInclusive;

/// How soon a weak request leaves the line for a row whose holder has detached.
const REVIEW_MS: u64 = 250;

#[derive(Default)]
pub(super) struct WeakLocks {
    /// The sequence numbers of each transaction's weak requests. They are those of one call.
    requests: FxHashMap<TxnId, RangeInclusive<u32>>,
    next_review: LeaseTime,
}

impl Leader {
    /// Before a request is served.
    pub(super) fn clear_weak_locks_for(&mut self, cx: &Context, request: &Request) {
        if let Request::Lock(ref lock @ Lock { txn, seq, .. }) = *request
            && lock.is_weak()
        {
            let seqs = self.weak.requests.entry(txn.id).or_insert(seq..=seq);
            return *seqs = seq.min(*seqs.start())..=seq.max(*seqs.end());
        } else if self.weak.requests.is_empty() || !self.state.table.is_indexed() {
            return;
        }
        let Some(txn) = validate::txn_of(request) else { return };
        let never_waits = matches!(
            request,
            Request::Lock(Lock { wait: Wait::Never | Wait::Skip { .. } | Wait::First(_) | Wait::Peek, .. })
        );
        let (keys, writes) = validate::rows_of(request);
        let locks = keys.iter().map(|(key, expect)| (key, expect.share().is_some()));
        for (key, shares) in locks.chain(writes.iter().map(|write| (&write.key, write.delta.is_some()))) {
            if shares {
                let waiters = Vec::from_iter(self.queues.queue(key).into_iter().flat_map(|queue| queue.weak_waiters()));
                waiters.into_iter().for_each(|waiter| self.turn_away(waiter, key.clone()));
            }
            if shares || never_waits && self.queues.queue(key).is_none() {
                self.release_if_weak(cx, key, txn.id);
            }
        }
    }

    fn release_if_weak(&mut self, cx: &Context, key: &Key, asker: TxnId) {
        let Some(Held { holder, lock, number }) = self.state.table.find(key) else { return };
        let (txn, seq) = (holder.txn.id, holder.seq);
        let is_weak = self.weak.requests.get(&txn).is_some_and(|seqs| seqs.contains(&lock.seq)) && !lock.has_intent();
        if is_weak && txn != asker && holder.verdict.is_none() {
            self.act(cx, |_, effects| effects.change(txn, Change::Release { seq, numbers: [number][..].into() }));
        }
    }

    /// Refuses a weak request that may wait no longer. Returns whether it has.
    pub(super) fn turn_away_if_barred(&mut self, txn: TxnId) -> bool {
        let key = self.queues.waiter(txn).and_then(|waiter| self.graph().bars(&waiter.request)).cloned();
        key.map(|key| self.turn_away(txn, key)).is_some()
    }

    fn turn_away(&mut self, txn: TxnId, key: Key) {
        if let Some(waiter) = self.queues.leave(txn) {
            self.out.reply(waiter.reply, Response::Unexpected { key });
        }
    }

    pub(super) fn review_weak_locks(&mut self, now: LeaseTime) {
        if now < self.weak.next_review {
            return;
        }
        self.weak.next_review = now + REVIEW_MS;
        let (state, queues) = (&self.state, &self.queues);
        self.weak.requests.retain(|&txn, _| state.table.get(txn).is_some() || queues.waiter(txn).is_some());
        Vec::from_iter(self.weak.requests.keys().copied())
            .into_iter()
            .for_each(|txn| _ = self.turn_away_if_barred(txn));
    }
}
