//! Writes and deletes [published rows](crate::table::published).
//!
//! Invariant: all that is owed for one hold goes in one commit, and a full disk puts none off.
//!
//! As for an expiry, that is an ordinary commit on this shard alone. One in each log entry serves a step's worth of the holds that
//! are ready, first those whose keys somebody waits for.
//! It needs a recent timestamp like any other, but keys wait for it. So if the oracle is silent it goes ahead at the last chance.

use super::Leader;
use crate::table::effect::{Change, Target, Values, Write};
use crate::table::published::Debt;
use crate::waits::parked::Event;
use leasehold_machine::contract::Context;
use leasehold_proto::*;

/// A hold that has debts.
pub struct Creditor {
    hold: TxnId,
    /// On the node's clock.
    since: u64,
    last_tick: u64,
}

impl Leader {
    /// After each action, and for a new leader.
    pub(super) fn note_debts(&mut self, cx: &Context) {
        if !self.state.debts.news.is_empty() {
            self.oracle.expect_commits(cx.micros);
            let (since, last_tick) = (cx.micros, self.oracle.last_tick_for(0));
            self.creditors.extend(self.state.debts.news.drain(..).map(|hold| Creditor { hold, since, last_tick }));
        }
    }

    pub(super) fn inherit_debts(&mut self, cx: &Context) {
        self.state.debts.news = self.state.debts.holds().collect();
        self.state.debts.news.dedup();
        self.note_debts(cx);
    }

    /// It has used up the steps after its last one.
    pub(super) fn needs_timestamp_to_pay(&self) -> bool {
        !self.creditors.is_empty() && self.timestamps.lowest_commit(Timestamp::NONE).is_none()
    }

    pub(super) fn owes_since(&self) -> u64 {
        self.creditors.front().map_or(0, |first| first.since)
    }

    fn is_due(&self, creditor: &Creditor) -> bool {
        self.oracle.is_recent(creditor.since) || creditor.last_tick <= self.oracle.ticks()
    }

    /// The timestamp to pay at, if it can now. An unsafe recovery may yet bring a lost commit of a key's next holder.
    pub(super) fn can_pay(&self, cx: &Context) -> Option<Timestamp> {
        self.creditors.front().filter(|first| self.is_due(first) && !self.is_in_unsafe_recovery(cx))?;
        self.timestamps.lowest_commit(Timestamp::NONE)
    }

    /// Where the first creditors stand that are awaited and due, from the back.
    fn awaited_places(&mut self) -> Vec<usize> {
        let awaited = std::mem::take(&mut self.awaited_creditors);
        let due = self.creditors.iter().take_while(|it| !awaited.is_empty() && self.is_due(it));
        let places = due.enumerate().filter(|(_, it)| awaited.contains(&it.hold)).map(|(place, _)| place);
        let mut places = Vec::from_iter(places.take(self.step_size()));
        places.reverse();
        places
    }

    pub(super) fn pay_step(&mut self, cx: &Context) {
        let Some(at) = self.can_pay(cx).filter(|_| !self.out.is_behind()) else { return };
        let (mut debts, mut work, mut is_dated) = (Vec::new(), 0, true);
        let mut awaited = self.awaited_places();
        while work < self.state.table.step_bytes() {
            let place = awaited.pop().unwrap_or(0);
            let Some(&Creditor { hold, since, .. }) = self.creditors.get(place).filter(|next| self.is_due(next)) else {
                break;
            };
            self.creditors.remove(place);
            awaited.iter_mut().for_each(|later| *later -= 1);
            is_dated &= self.oracle.is_recent(since);
            for (key, debt) in self.state.debts.of(hold) {
                work += limits::ROW_BYTES + key.len() + debt.value.as_deref().map_or(0, <[u8]>::len);
                debts.push((key.clone(), debt.clone()));
            }
        }
        debts.sort_unstable_by(|one, other| one.0.cmp(&other.0));
        debts.dedup_by(|one, other| one.0 == other.0);
        if !debts.is_empty() {
            let writes = debts.iter().map(|(key, Debt { value, replaces, .. })| Write {
                row: Target::Free(key, *replaces),
                value: value.as_deref(),
                ttl: value.as_ref().map(|_| limits::PUBLISHED_TTL),
            });
            let values = Values { writes: writes.collect(), ..Values::default() };
            let commit = Change::Finish { verdict: Verdict::Committed(at), store_verdict: true, values, keep: 0 };
            self.note_commit_layout(cx, cx.map.layout.max(self.state.lineage.layout));
            self.act(cx, |s, fx| {
                fx.undated = (!is_dated).then_some(at);
                fx.change(TxnId::of_expiry(s.shard, at), commit);
            });
            self.out.hurry();
        }
        self.parked.wake(Event::Paid);
        self.queues.retry_deferred();
    }
}
