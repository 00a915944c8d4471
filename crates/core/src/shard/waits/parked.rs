//! The requests that wait for anything but a row.
//!
//! Invariant: they are bounded, and reads cannot take the room of other requests.
//!
//! Each lies under the event that wakes it. Woken requests then take turns, so that many of them make no long step.

use super::{Call, Until};
use crate::machine::Caller;
use leasehold_proto::{Lock, Request, Timestamp, TxnId};
use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

/// For reads, and for other requests. New work is refused past this many. Past twice as many, requests are dropped, to
/// be sent again.
const MAX_PARKED: usize = 20_000;

/// Each holds a part of its reply. Past this many, a get or a scan is answered with what one slice has found.
const MAX_UNFINISHED: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Event {
    /// The oracle answers this ticket.
    Ticket(u64),
    /// The oracle answers anything, or the leader has had this many ticks.
    AnswerOrTick(u64),
    /// The transaction gets its verdict here, or a promise from its primary.
    News(TxnId),
    GraceEnds,
    /// The lock table finishes a job that took several steps.
    TableReady,
    Applied(u64),
    StoreAdvances,
}

#[derive(Default)]
pub struct Parked {
    asleep: BTreeMap<Event, Vec<Call>>,
    /// These are by whether the request is a read.
    woken: [VecDeque<Call>; 2],
    /// First locks that have got their timestamps. They pile up while the oracle is away, so all others pass them.
    newcomers: VecDeque<Call>,
    counts: [usize; 2],
    /// Reads that have had a slice, and need more. One is finished before the next goes on.
    unfinished: VecDeque<Call>,
}

impl Parked {
    pub fn is_crowded(&self, reads: bool) -> bool {
        self.counts[usize::from(reads)] >= MAX_PARKED
    }

    /// Without an event it only waits for its turn.
    pub fn park(&mut self, event: Option<Event>, call: Call) {
        let kind = usize::from(call.is_read());
        if self.counts[kind] < 2 * MAX_PARKED {
            self.counts[kind] += 1;
            match event {
                Some(event) => self.asleep.entry(event).or_default().push(call),
                None if call.slices > 1 => self.unfinished.push_front(call),
                None if call.slices == 1 => self.unfinished.push_back(call),
                None => self.woken[kind].push_back(call),
            }
        }
    }

    pub fn wake(&mut self, event: Event) {
        if !self.asleep.is_empty() {
            self.wake_all(event..=event, None);
        }
    }

    /// `fresh` is the timestamp that they have waited for, if they have.
    pub fn wake_all(&mut self, events: RangeInclusive<Event>, fresh: Option<Timestamp>) {
        for (_, calls) in self.asleep.extract_if(events, |_, _| true) {
            for mut call in calls {
                call.fresh = fresh.or(call.fresh);
                match (&call.request, &call.waited) {
                    (Request::Lock(Lock { open: Some(_), .. }), Some(Until::Timestamp)) => {
                        self.newcomers.push_back(call)
                    }
                    _ => self.woken[usize::from(call.is_read())].push_back(call),
                }
            }
        }
    }

    pub fn has_woken(&self) -> bool {
        self.woken.iter().chain([&self.newcomers, &self.unfinished]).any(|calls| !calls.is_empty())
    }

    pub fn next_woken(&mut self, reads: bool) -> Option<Call> {
        let call = self.woken[usize::from(reads)].pop_front().or_else(|| self.newcomers.pop_front_if(|_| !reads));
        call.inspect(|_| self.counts[usize::from(reads)] -= 1)
    }

    pub fn has_room_for_unfinished(&self) -> bool {
        self.unfinished.len() < MAX_UNFINISHED
    }

    pub fn next_unfinished(&mut self) -> Option<Call> {
        self.unfinished.pop_front().inspect(|_| self.counts[1] -= 1)
    }

    pub fn listings(&self) -> usize {
        self.unfinished.iter().filter(|call| matches!(call.request, Request::Locks { .. })).count()
    }

    /// A commit goes ahead without its caller, as one that had not waited would.
    pub fn forget(&mut self, caller: Caller) {
        let mut stays = |call: &Call| {
            let stays = call.from.caller != caller || matches!(call.request, Request::Commit(_));
            self.counts[usize::from(call.is_read())] -= usize::from(!stays);
            stays
        };
        self.woken
            .iter_mut()
            .chain([&mut self.newcomers, &mut self.unfinished])
            .for_each(|calls| calls.retain(&mut stays));
        self.asleep.values_mut().for_each(|calls| calls.retain(&mut stays));
    }
}
