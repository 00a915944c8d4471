//! Ends the holds whose time is up.
//!
//! Invariant: the end of a hold that nobody wants delays a handoff by a few steps at most, however many end together.
//!
//! A presale closes, and 300,000 baskets lapse. That is seconds of work for every replica. So the leader logs a window of it, and
//! goes on once that has been applied and its published rows are gone. Other primaries' verdicts on such holds take the same
//! turns. Meanwhile a hold that is in somebody's way is ended at once: its own primary looks for those, and another shard asks again.

use super::Leader;
use crate::actions::resolve;
use crate::table::TXN_BYTES;
use crate::waits::graph::Graph;
use leasehold_machine::contract::Context;
use leasehold_proto::*;
use std::collections::VecDeque;

/// In steps.
const WINDOW: usize = 4;
/// While lapses are behind, the wait queues are searched this often.
const SEARCH_MS: u64 = 100;
/// Another shard's question is put off by so much, and by up to so much more as the hold is overdue.
const PUT_OFF_MS: (u64, u64) = (2_000, 2_000);

#[derive(Default)]
pub struct Lapses {
    /// Other primaries' verdicts that await their turns.
    heard: VecDeque<(TxnId, Verdict)>,
    /// The work in the window, and the number of the leader's entry that has the last of it.
    weight: usize,
    entry: u64,
    next_search: LeaseTime,
}

impl Leader {
    fn has_room_for_lapses(&self, cx: &Context) -> bool {
        let Lapses { weight, entry, .. } = self.lapses;
        (weight < WINDOW * self.state.table.step_bytes() || entry <= self.out.applied())
            && (self.creditors.len() < WINDOW * self.step_size() || self.can_pay(cx).is_none())
    }

    pub(super) fn can_lapse(&self, cx: &Context) -> bool {
        (!self.lapses.heard.is_empty() || self.leases.has_lapse(cx.now)) && self.has_room_for_lapses(cx)
    }

    fn lapse(&mut self, cx: &Context, txn: TxnId, verdict: Option<Verdict>) {
        let Some(keys) = self.state.table.get(txn).map(|holder| holder.keys() as usize) else { return };
        match verdict {
            Some(verdict) => self.act(cx, |s, effects| resolve::from_primary(s, txn, verdict, &[], effects)),
            None => self.expire(cx, txn),
        }
        let earlier = if self.lapses.entry > self.out.applied() { self.lapses.weight } else { 0 };
        (self.lapses.weight, self.lapses.entry) = (earlier + TXN_BYTES + keys * limits::ROW_BYTES, self.out.entries());
    }

    /// Its own and other primaries' take turns.
    pub(super) fn lapse_step(&mut self, cx: &Context) {
        for _ in 0..self.step_size() {
            if !self.can_lapse(cx) {
                return;
            }
            self.leases.next_lapse(cx.now).into_iter().for_each(|txn| self.lapse(cx, txn, None));
            if let Some((txn, verdict)) = self.lapses.heard.pop_front() {
                self.lapse(cx, txn, Some(verdict));
                self.out.hurry();
            }
        }
    }

    /// For another primary's hold that has run out, and that nobody here wants.
    pub(super) fn lapse_in_turn(&mut self, cx: &Context, txn: TxnId, verdict: Verdict) {
        if self.lapses.heard.is_empty() && self.has_room_for_lapses(cx) {
            self.lapse(cx, txn, Some(verdict));
        } else {
            self.lapses.heard.push_back((txn, verdict));
            self.out.hurry();
        }
    }

    /// For a shard that asks about a transaction which nobody there wants. If it is a hold that has to wait for its turn, returns
    /// for how long that shard is to take it for open. It is told sooner, unless that word is lost.
    pub(super) fn lapse_or_put_off(&mut self, cx: &Context, txn: TxnId) -> Option<u64> {
        let slot = self.state.table.slot(txn).filter(|slot| slot.state.has_no_owner())?;
        let overdue_ms = cx.now.checked_sub(slot.lease?.deadline).filter(|&ms| ms > 0)?;
        if self.state.holds.resumer_of(txn).is_some() {
            return None;
        } else if self.has_room_for_lapses(cx) {
            self.lapse(cx, txn, None);
            return None;
        }
        Some(PUT_OFF_MS.0 + overdue_ms.min(PUT_OFF_MS.1))
    }

    /// Ends a step's worth of those whose time is up and whose turn has not come. Returns whether there were any.
    pub(super) fn expire_out_of_turn(&mut self, cx: &Context, wanted: &[TxnId]) -> bool {
        if !self.leases.is_behind(cx.now) {
            return false;
        }
        let overdue = wanted.iter().filter(|&&txn| self.leases.expired(&self.state, txn, cx).is_some());
        let overdue = Vec::from_iter(overdue.copied().take(self.step_size()));
        overdue.iter().for_each(|&txn| self.expire(cx, txn));
        !overdue.is_empty()
    }

    /// Finds the overdue holders that somebody stands in line for.
    pub(super) fn expire_for_waiters(&mut self, cx: &Context) {
        if cx.now < self.lapses.next_search || !self.leases.is_behind(cx.now) {
            return;
        }
        self.lapses.next_search = cx.now + SEARCH_MS;
        let graph = Graph { state: &self.state, queues: &self.queues };
        let blockers = self.queues.waiters().flat_map(|waiter| {
            let (txn, most) = (waiter.request.txn.id, self.step_size());
            waiter.request.keys.iter().flat_map(move |wanted| graph.blockers_at(txn, wanted).take(most))
        });
        let overdue = blockers.filter(|&txn| self.leases.expired(&self.state, txn, cx).is_some());
        Vec::from_iter(overdue).into_iter().for_each(|txn| self.expire(cx, txn));
    }
}
