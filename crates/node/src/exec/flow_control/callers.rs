//! Counts a leader's coordinators, and learns from them whether its own link has a queue.
//!
//! Invariant: a stall of the followers, or a coordinator's own rest, never passes for a queue.
//!
//! Round trips to a follower cannot tell whether that is late or this node's link is full. But a full link delays the coordinators
//! too, and each first lock names the last reading of the lease clock that its coordinator had heard. If that reading is fresh, a
//! reply and a call have just crossed the link without waiting. If it is older than a reply that left long ago, one of them has waited.
//! Most decide, since a coordinator may be starved, or on this very machine.

use super::PERIOD;
use super::window::{FULL, SPAN};
use leasehold_machine::contract::Caller;
use leasehold_machine::timing::MS;
use leasehold_proto::LeaseTime;
use rustc_hash::FxHashMap;

/// Coordinators are counted over this long.
const CENSUS: u64 = 1_000 * MS;

/// What they have shown holds for so long without news. They hear little while answers wait for a follower.
const HOLDS_FOR: u64 = 15 * PERIOD;

/// If the link is clear in so many periods in a row while the followers are late, a window is not for its sake.
const PROOFS: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum OwnLink {
    Clear,
    Queued,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Followers {
    /// So no reading has been made older by a queue here.
    OnTime,
    Unsure,
    /// By more than a clear link explains.
    Late,
}

struct Known {
    /// Since the last census.
    has_called: bool,
    /// The least age of its readings.
    nearest: u64,
    /// Of a reply that it has yet to show that it has heard.
    awaited: Option<LeaseTime>,
}

#[derive(Default)]
pub struct Callers {
    known: FxHashMap<Caller, Known>,
    /// Those that have called since the last census, and how many that found.
    calling: usize,
    pub counted: usize,
    next_census: u64,
    /// The least age of any reading in this period. And in this span and the last, while the followers were on time.
    freshest: Option<u64>,
    usual: [Option<u64>; 2],
    span_ends_at: u64,
    /// This period's calls that have shown either.
    prompt: u32,
    delayed: u32,
    proofs: u32,
    /// With until when that holds.
    link: Option<(OwnLink, u64)>,
    /// How much older than usual the last two periods' freshest readings were.
    delays: [u64; 2],
}

impl Callers {
    /// A new leader has its predecessor's until it has counted.
    pub fn inherit(now: u64, counted: usize) -> Callers {
        Callers { counted, next_census: now + CENSUS, ..Callers::default() }
    }

    pub fn count(&self) -> usize {
        self.counted.max(self.calling)
    }

    pub fn own_link(&self) -> Option<OwnLink> {
        self.link.map(|(link, _)| link)
    }

    /// Whether they share the `delay` of round trips to the followers. A short one leaves the link clear.
    pub fn share_a_queue(&self, delay: u64) -> Option<bool> {
        let is_felt = delay <= FULL && self.delays.iter().all(|&it| it >= delay / 2);
        self.own_link().map(|link| link == OwnLink::Queued || is_felt)
    }

    /// `reading`: of a first lock that has come straight here, at the time `clock`. It has `waited` for this node to read it.
    pub fn called(&mut self, caller: Caller, reading: Option<LeaseTime>, clock: LeaseTime, waited: u64) {
        let usual = self.usual();
        let known = self.known.entry(caller).or_insert(Known { has_called: false, nearest: u64::MAX, awaited: None });
        self.calling += usize::from(!std::mem::replace(&mut known.has_called, true));
        let Some(reading) = reading.filter(|&reading| reading <= clock) else { return };
        let age = |reading: LeaseTime| clock.saturating_sub(reading).saturating_mul(MS).saturating_sub(waited);
        known.nearest = known.nearest.min(age(reading));
        known.awaited.take_if(|awaited| *awaited <= reading);
        self.freshest = Some(self.freshest.unwrap_or(u64::MAX).min(age(reading)));
        if age(reading) <= usual.saturating_add(FULL / 2) {
            self.prompt += 1;
        } else if known.awaited.is_some_and(|it| age(it).saturating_sub(usual.max(known.nearest)) > FULL / 2) {
            self.delayed += 1;
        }
    }

    fn usual(&self) -> u64 {
        self.usual.into_iter().flatten().min().unwrap_or(0)
    }

    pub fn replied(&mut self, caller: Caller, clock: LeaseTime) {
        self.known.get_mut(&caller).into_iter().for_each(|known| _ = known.awaited.get_or_insert(clock));
    }

    pub fn end_period(&mut self, now: u64, followers: Followers, has_window: bool) {
        if now >= self.next_census {
            self.known.retain(|_, known| std::mem::take(&mut known.has_called));
            (self.counted, self.next_census) = (std::mem::take(&mut self.calling), now + CENSUS);
        }
        let (prompt, delayed) = (std::mem::take(&mut self.prompt), std::mem::take(&mut self.delayed));
        let shown = (prompt + delayed > 0).then_some(if prompt > delayed { OwnLink::Clear } else { OwnLink::Queued });
        if shown.is_some() && (self.proofs < PROOFS || !has_window) {
            self.proofs =
                if shown == Some(OwnLink::Clear) && followers == Followers::Late { self.proofs + 1 } else { 0 };
        }
        // Under a window locks wait for that, and a link may be clear only thanks to it.
        let shown = match shown {
            _ if has_window && self.proofs >= PROOFS => Some(OwnLink::Clear),
            Some(OwnLink::Clear) if has_window => None,
            shown => shown,
        };
        self.link = shown.map(|link| (link, now + HOLDS_FOR)).or(self.link.filter(|&(_, until)| now < until));
        self.delays = [self.freshest.map_or(0, |it| it.saturating_sub(self.usual())), self.delays[0]];
        let Some(freshest) = self.freshest.take().filter(|_| followers == Followers::OnTime) else { return };
        if now >= self.span_ends_at {
            (self.usual, self.span_ends_at) = ([None, self.usual[0]], now + SPAN);
        }
        self.usual[0] = Some(self.usual[0].map_or(freshest, |usual| usual.min(freshest)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a second in which coordinators with these round trips each call every 10 ms, and are answered `answers_every` so often.
    fn after(callers: &mut Callers, ms: &mut u64, round_trips: &[u64], answers_every: u64) -> Option<OwnLink> {
        let is_first = *ms == 1_000;
        for _ in 0..100 {
            *ms += 10;
            for (connection, round_trip) in (0..).zip(round_trips) {
                let (caller, heard) = (Caller { node: 1, connection }, *ms - round_trip);
                callers.called(caller, Some(heard - heard % answers_every), *ms, 0);
                if ms.is_multiple_of(answers_every) {
                    callers.replied(caller, *ms);
                }
            }
            if ms.is_multiple_of(100) {
                callers.end_period(*ms * MS, if is_first { Followers::OnTime } else { Followers::Late }, false);
            }
        }
        callers.own_link()
    }

    #[test]
    fn distance_and_stalls_are_no_queue_and_one_coordinator_neither_makes_nor_hides_one() {
        let then = |first: [u64; 3], next: [u64; 3], answers_every| {
            let (callers, ms) = (&mut Callers::default(), &mut 1_000);
            after(callers, ms, &first, 10);
            after(callers, ms, &next, answers_every)
        };
        let clear = [
            then([150; 3], [150; 3], 10),
            then([0, 70, 70], [0, 70, 70], 10),
            then([0; 3], [0; 3], 900),
            then([0; 3], [0, 0, 200], 10),
        ];
        assert_eq!(clear, [Some(OwnLink::Clear); 4]);
        assert_eq!([then([0; 3], [0, 200, 200], 10), then([150; 3], [250; 3], 10)], [Some(OwnLink::Queued); 2]);
    }
}
