//! Grants [prelocks](crate::waits::prelocks), and has them give way.
//!
//! Invariant: a prelock's holder is in the lock table, and undecided.
//!
//! Ann's first attempt conflicted on a seat, so her second prelocks it. Her work may never want that row. So if Bob's call would pass
//! over it or be refused at once, she loses it first, unless others stand in line for it. Nobody tells her.
//! From her third attempt on she keeps it.

use super::Leader;
use crate::actions::Effects;
use crate::table::effect::Values;
use crate::waits::PATIENCE;
use crate::waits::parked::Event;
use crate::waits::prelocks::Prelock;
use leasehold_machine::contract::Context;
use leasehold_proto::*;

/// How soon prelocks leave a line that is held up by a hold, or that holds up a counter's sales.
const REVIEW_MS: u64 = 250;

impl Leader {
    pub(super) fn apply_to_prelocks(&mut self, cx: &Context, effects: &Effects) {
        if let Some(lock) = effects.prelocks {
            let prelock = Prelock::new(lock, cx.micros);
            let free = lock.weak_keys().filter(|key| self.state.table.find(key).is_none());
            free.for_each(|key| self.queues.prelock(key, prelock));
        }
        if let Some(Release { txn, seq, keys, .. }) = effects.releases {
            keys.iter().for_each(|key| self.end_prelock_if(key, |it| it.txn == txn.id && it.seq < *seq));
        }
    }

    /// Before a request is served.
    pub(super) fn clear_prelocks_for(&mut self, request: &Request) {
        if let Request::Lock(Lock { txn, keys, wait, .. }) = request
            && matches!(wait, Wait::Never | Wait::Skip { .. } | Wait::First(_) | Wait::Peek)
            && !self.queues.prelocks().is_empty()
        {
            for (key, expect) in keys {
                if expect.share().is_none() && self.queues.queue(key).is_none() {
                    self.end_prelock_if(key, |it| it.gives_way && it.txn != txn.id);
                }
            }
        }
    }

    /// Ends the transaction's own, and those that its deltas have waited for in vain. Their holders will conflict.
    pub(super) fn end_prelocks_at_verdict(&mut self, cx: &Context, txn: TxnId, verdict: Verdict, values: &Values) {
        if self.queues.prelocks().is_empty() {
            return;
        }
        self.end_prelocks_of(txn);
        if let Verdict::Committed(_) = verdict {
            let shares = self.state.table.get(txn).map(|holder| holder.counters.clone()).unwrap_or_default();
            for key in shares.iter().map(|key| &key[..]).chain(values.deltas.iter().map(|delta| delta.key)) {
                self.end_prelock_if(key, |it| cx.micros >= it.since + PATIENCE);
            }
        }
    }

    pub(super) fn end_prelocks_of(&mut self, txn: TxnId) {
        for key in Vec::from_iter(self.queues.prelocks().of(txn).cloned()) {
            self.end_prelock_if(&key, |_| true);
        }
    }

    /// After a split. Their releases would go to the child.
    pub(super) fn end_moved_prelocks(&mut self) {
        let moved = self.queues.prelocks().keys().filter(|key| !self.state.lineage.owns(key));
        Vec::from_iter(moved.cloned()).iter().for_each(|key| self.end_prelock_if(key, |_| true));
    }

    fn end_prelock_if(&mut self, key: &[u8], is_over: impl FnOnce(Prelock) -> bool) {
        if self.queues.prelocks().get(key).is_some_and(is_over) {
            self.queues.end_prelock(key).into_iter().for_each(|holder| self.parked.wake(Event::News(holder)));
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

    /// A `take` may stand behind somebody who waits to lock the counter, and so behind a prelock.
    pub(super) fn review_prelocks(&mut self, cx: &Context) {
        if cx.now < self.next_prelock_review {
            return;
        }
        self.next_prelock_review = cx.now + REVIEW_MS;
        let (graph, mut barred, mut overdue) = (self.graph(), Vec::new(), Vec::new());
        for (key, queue) in self.queues.queues() {
            if queue.weak_waiters().next().is_some() && graph.awaits_hold(key) {
                barred.extend(queue.weak_waiters().map(|txn| (txn, key.clone())));
            }
            let prelock = self.queues.prelocks().get(key).filter(|_| queue.has_sharers());
            overdue.extend(prelock.filter(|it| cx.micros >= it.since + it.patience).map(|_| key.clone()));
        }
        barred.into_iter().for_each(|(txn, key)| self.turn_away(txn, key));
        overdue.iter().for_each(|key| self.end_prelock_if(key, |_| true));
    }
}
