//! Shares out the bytes that may be on their way to and from a reactor's leaders.
//!
//! Invariant: large calls and large answers together take no more than the room, and one call more.
//!
//! Hundreds of connections that each send a megabyte fill the leader's link, and its heartbeats are then lost or late.
//! So a coordinator reserves room for a large call, keeps the call until it has it, and gives the room back once it has
//! the answer. A read, whose size only the leader knows, takes its room when it is answered. Coordinators take turns.
//! A page of the feed waits here for its turn: it is dear to make, and would hold its room for as long as that took.
//!
//! A handoff waits for the entries that are ahead of it in the log. So the room is what the link carries in a short time,
//! down to one call, and a read's page is cut to fit. A leader that stalls looks like a full link, so the room never falls below
//! what the link carries in that time anyway, for the log of small calls.

use leasehold_machine::contract::{Caller, ReplyTo};
use leasehold_machine::timing::MS;
use leasehold_proto::limits::CHUNK_BYTES;
use leasehold_proto::{GroupId, LARGE_BYTES, Response};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

const CREDIT_BYTES: std::ops::RangeInclusive<u64> = LARGE_BYTES as u64..=8 << 20;
/// The room while nothing is known of the link. Even a narrow one carries this in time.
const USUAL_BYTES: u64 = 256 << 10;
/// How often the room is adjusted.
const PERIOD: u64 = 50 * MS;
/// One coordinator that falls silent leaves the rest to the others.
const SHARE_BYTES: u64 = *CREDIT_BYTES.end() / 2;
/// Room that has not been given back after this long is taken back.
const LAPSE: u64 = 1_000 * MS;
/// Of one coordinator. Further calls are dropped, to be sent again.
const MAX_WAITING: usize = 1_024;
/// Of the answers that wait. Further ones are dropped, and their calls reserve.
const MAX_KEPT_BYTES: usize = 32 << 20;

/// What a leader has seen of its link.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Link {
    Free,
    Busy,
    Full,
}

struct Waiting {
    group: GroupId,
    id: u64,
    bytes: u32,
    answer: Option<Box<Response>>,
}

pub struct Reservations {
    /// Oldest first, each with its bytes and when it lapses.
    granted: VecDeque<(ReplyTo, u32, u64)>,
    waiting: FxHashMap<Caller, VecDeque<Waiting>>,
    turns: VecDeque<Caller>,
    room: u64,
    next_period: u64,
    /// In this period: the most that has been held, and the worst that a leader has seen.
    peak: u64,
    link: Option<Link>,
    used_at: Option<u64>,
    /// The log that has committed, less the large calls: in this period, and as a moving average.
    small_log: (i64, i64),
}

impl Reservations {
    pub fn new() -> Reservations {
        let (granted, waiting, turns, next_period, peak, link, used_at, small_log) = Default::default();
        Reservations { granted, waiting, turns, room: USUAL_BYTES, next_period, peak, link, used_at, small_log }
    }

    fn held(&self, by: impl Fn(Caller) -> bool) -> u64 {
        self.granted.iter().filter(|(to, ..)| by(to.caller)).map(|&(_, bytes, _)| u64::from(bytes)).sum()
    }

    pub fn held_bytes(&self) -> u64 {
        self.held(|_| true)
    }

    fn has_share(&self, caller: Caller) -> bool {
        self.held(|holder| holder == caller) < SHARE_BYTES
    }

    fn is_full(&self) -> bool {
        self.held_bytes() >= self.room
    }

    /// Whether anything large is on its way, or has just been.
    pub fn is_in_use(&self, now: u64) -> bool {
        !self.granted.is_empty() || self.used_at.is_some_and(|at| now < at + 4 * PERIOD)
    }

    /// The size at which a read ends its answer.
    pub fn page_bytes(&self) -> usize {
        (self.room as usize / 2).clamp(LARGE_BYTES, CHUNK_BYTES)
    }

    pub fn observe(&mut self, link: Link) {
        self.link = self.link.max(Some(link));
    }

    pub fn note_committed(&mut self, bytes: u64) {
        self.small_log.0 += bytes as i64;
    }

    pub fn tick(&mut self, now: u64) {
        if now < self.next_period {
            return;
        }
        let (room, held) = (self.room, self.held_bytes());
        let is_needed = 3 * std::mem::replace(&mut self.peak, held) >= room;
        let room = match self.link.take() {
            Some(Link::Full) => room - room / 4,
            Some(Link::Free) if is_needed => room + room / 8,
            Some(_) => room,
            None => (31 * room + USUAL_BYTES) / 32,
        };
        let periods = 1 + ((now - self.next_period) / PERIOD) as i64;
        self.small_log = (0, (7 * self.small_log.1 + self.small_log.0) / (7 + periods));
        // That of two periods, for two followers.
        let room = room.max(4 * self.small_log.1.max(0) as u64);
        (self.room, self.next_period) = (room.clamp(*CREDIT_BYTES.start(), *CREDIT_BYTES.end()), now + PERIOD);
    }

    fn grant(&mut self, now: u64, to: ReplyTo, bytes: u32) {
        let bytes = bytes.clamp(LARGE_BYTES as u32, SHARE_BYTES as u32);
        self.granted.push_back((to, bytes, now + LAPSE));
        (self.peak, self.used_at) = (self.peak.max(self.held_bytes()), Some(now));
    }

    /// [`Reservations::next`] says when it has its room.
    pub fn reserve(&mut self, group: GroupId, from: ReplyTo, bytes: u32) {
        self.granted.retain(|(to, ..)| *to != from);
        self.join(from.caller, Waiting { group, id: from.id, bytes, answer: None });
    }

    /// For a large answer that may not leave now. [`Reservations::next`] has it once it may. Returns whether it is kept.
    pub fn keep(&mut self, group: GroupId, to: ReplyTo, bytes: u32, answer: Response) -> bool {
        let kept = self.waiting.values().flatten().filter(|it| it.answer.is_some()).map(|it| it.bytes as usize);
        let fits = kept.sum::<usize>() < MAX_KEPT_BYTES;
        if fits {
            self.join(to.caller, Waiting { group, id: to.id, bytes, answer: Some(answer.into()) });
        }
        fits
    }

    fn join(&mut self, caller: Caller, call: Waiting) {
        let calls = self.waiting.entry(caller).or_insert_with(|| {
            self.turns.push_back(caller);
            VecDeque::new()
        });
        if calls.len() < MAX_WAITING && calls.iter().all(|it| it.id != call.id) {
            calls.push_back(call);
        }
    }

    /// Whether a large answer may leave now.
    pub fn lets_out(&mut self, now: u64, to: ReplyTo, bytes: u32) -> bool {
        let reserved = self.granted.iter().any(|(other, ..)| *other == to);
        let has_room = !reserved && !self.is_full() && self.has_share(to.caller);
        if has_room {
            self.grant(now, to, bytes);
        }
        reserved || has_room
    }

    pub fn give_back(&mut self, call: ReplyTo) {
        self.granted.retain(|(to, ..)| *to != call);
        self.waiting.get_mut(&call.caller).into_iter().for_each(|calls| calls.retain(|it| it.id != call.id));
    }

    pub fn forget(&mut self, caller: Caller) {
        self.granted.retain(|(to, ..)| to.caller != caller);
        self.waiting.get_mut(&caller).into_iter().for_each(VecDeque::clear);
    }

    /// The next call that has got its room, and what to tell it.
    pub fn next(&mut self, now: u64) -> Option<(GroupId, ReplyTo, Response)> {
        while let Some((lapsed, ..)) = self.granted.pop_front_if(|(.., lapses)| *lapses <= now) {
            // It may be dead, and would then hold up everybody with each of its turns.
            self.waiting.get_mut(&lapsed.caller).into_iter().for_each(|calls| calls.truncate(1));
        }
        while !self.turns.is_empty() && !self.is_full() {
            let caller = self.turns.remove(self.turns.iter().position(|&caller| self.has_share(caller))?)?;
            let Some(Waiting { group, id, bytes, answer }) = self.waiting.get_mut(&caller)?.pop_front() else {
                self.waiting.remove(&caller);
                continue;
            };
            self.turns.push_back(caller);
            self.grant(now, ReplyTo { caller, id }, bytes);
            self.small_log.0 -= if answer.is_none() { i64::from(bytes) } else { 0 };
            return Some((group, ReplyTo { caller, id }, answer.map_or(Response::Reserved, |it| *it)));
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn call(connection: u64, id: u64) -> ReplyTo {
        ReplyTo { caller: Caller { node: 1, connection }, id }
    }

    fn granted(room: &mut Reservations, now: u64) -> Vec<u64> {
        std::iter::from_fn(|| room.next(now)).map(|(_, to, _)| to.id).collect()
    }

    #[test]
    fn an_answer_that_is_kept_leaves_once_there_is_room_and_only_so_many_are_kept() {
        let mut room = Reservations::new();
        assert!(room.lets_out(0, call(1, 10), 1 << 20) && !room.lets_out(0, call(1, 11), 1 << 20));
        assert_eq!((11..99).take_while(|&id| room.keep(7, call(1, id), 1 << 20, Response::Done)).count(), 32);
        assert_eq!(room.next(MS), None);
        room.give_back(call(1, 10));
        assert_eq!([room.next(MS), room.next(MS)], [Some((7, call(1, 11), Response::Done)), None]);
        assert!(room.lets_out(MS, call(1, 11), 1 << 20));
    }

    #[test]
    fn a_link_that_looks_full_keeps_the_room_that_small_calls_show_it_to_have() {
        let page = |is_reserved: bool| {
            let mut room = Reservations::new();
            // Each stall takes three periods.
            for now in (0..40).map(|turn| turn * 3 * PERIOD) {
                if is_reserved {
                    room.reserve(0, call(1, 1), 900_000);
                    assert_eq!(granted(&mut room, now), [1]);
                }
                room.note_committed(900_000);
                room.observe(Link::Full);
                room.tick(now);
            }
            room.page_bytes() / 10_000
        };
        assert_eq!([false, true].map(page), [59, LARGE_BYTES / 10_000]);
    }

    #[test]
    fn coordinators_take_turns_and_one_that_falls_silent_loses_its_room() {
        let mut room = Reservations { room: 8 << 20, ..Reservations::new() };
        (10..20).for_each(|id| room.reserve(0, call(1, id), 2 << 20));
        assert_eq!(granted(&mut room, 0), [10, 11], "half is left for others");
        [call(2, 20), call(2, 21), call(2, 21), call(3, 30)].into_iter().for_each(|it| room.reserve(0, it, 2 << 20));
        assert_eq!(granted(&mut room, MS), [20, 30]);
        assert!(room.lets_out(MS, call(2, 20), 1 << 20) && !room.lets_out(MS, call(4, 40), 1 << 20));
        room.give_back(call(3, 30));
        assert_eq!(granted(&mut room, MS), [21]);
        assert_eq!(granted(&mut room, LAPSE), [12]);
        assert!(room.lets_out(LAPSE, call(4, 40), 1 << 20));
    }
}
