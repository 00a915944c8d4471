//! Ends the holds whose time is up.
//!
//! Invariant: the end of a hold that nobody wants delays a handoff by a few steps at most, however many end together.
//!
//! A presale closes, and 300,000 baskets lapse. That is seconds of work for every replica. So the leader logs a window of it, and
//! goes on as that is applied and its published rows go. Other primaries' verdicts on such holds take the same
//! turns. Meanwhile a hold that is in somebody's way is ended at once: its own primary looks for those, and another shard asks again.

use super::Leader;
use super::round_trip::RoundTrip;
use crate::actions::resolve;
use crate::table::{LOCK_BYTES, TXN_BYTES};
use crate::waits::graph::Graph;
use leasehold_machine::contract::Context;
use leasehold_proto::*;
use std::collections::VecDeque;

/// In steps. The window has one more for each such part of the log's round trip, which is about what a step takes, up to the most.
const WINDOW: usize = 4;
const STEP_MICROS: u64 = 2_000;
const MOST_STEPS: usize = 128;
/// While lapses are behind, the wait queues are searched this often.
const SEARCH_MS: u64 = 100;
/// Another shard's question is put off by so much, and by up to so much more as the hold is overdue.
const PUT_OFF_MS: (u64, u64) = (2_000, 2_000);

#[derive(Default)]
pub struct Lapses {
    /// Other primaries' verdicts that await their turns.
    heard: VecDeque<(TxnId, Verdict)>,
    /// The leader's entries that have lapses, each with their work. Some may have been applied.
    logged: VecDeque<(u64, usize)>,
    round_trip: RoundTrip,
    next_search: LeaseTime,
}

impl Leader {
    fn has_room_for_lapses(&self, cx: &Context) -> bool {
        let steps = MOST_STEPS.min(WINDOW + (self.lapses.round_trip.micros() / STEP_MICROS) as usize);
        let unapplied = self.lapses.logged.iter().filter(|&&(entry, _)| entry > self.out.applied());
        unapplied.map(|(_, weight)| weight).sum::<usize>() < steps * self.state.table.step_bytes()
            && (self.creditors.len() < WINDOW * self.step_size() || self.can_pay(cx).is_none())
    }

    /// After each flush. Entries are not timed behind lapses, or the window would grow with its own queue.
    pub(super) fn follow_log(&mut self, cx: &Context, has_logged: bool) {
        let (Lapses { logged, round_trip, .. }, applied) = (&mut self.lapses, self.out.applied());
        round_trip.applied(applied, cx.micros);
        while logged.pop_front_if(|&mut (entry, _)| entry <= applied).is_some() {}
        if has_logged && logged.iter().map(|(_, weight)| weight).sum::<usize>() < self.state.table.step_bytes() {
            round_trip.left(self.out.entries(), cx.micros);
        }
    }

    pub(super) fn can_lapse(&self, cx: &Context) -> bool {
        (!self.lapses.heard.is_empty() || self.leases.has_lapse(cx.now)) && self.has_room_for_lapses(cx)
    }

    fn lapse(&mut self, cx: &Context, txn: TxnId, verdict: Option<Verdict>) {
        let Some(holder) = self.state.table.get(txn) else { return };
        let weight =
            TXN_BYTES + holder.keys() as usize * LOCK_BYTES + holder.published.keys().count() * limits::ROW_BYTES;
        match verdict {
            Some(verdict) => self.act(cx, |s, effects| resolve::from_primary(s, txn, verdict, &[], effects)),
            None => self.expire(cx, txn),
        }
        let entry = self.out.entries();
        match self.lapses.logged.back_mut() {
            Some((last, earlier)) if *last == entry => *earlier += weight,
            _ => self.lapses.logged.push_back((entry, weight)),
        }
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
