//! One window in bytes for all the old entries and snapshots that go to a peer.
//!
//! Invariant: it is what arrives in the usual time of a message plus [`QUEUE`], and one message always fits.
//!
//! Nobody waits for those bytes, so they get only what the links have to spare. The window times its own messages, since heartbeats
//! pass the queue of a connection. A queue on this node's link delays them too, so it also yields to the follower that commits need.
//!
//! To learn the usual time it *pauses* at a quarter of its size for some rounds. A delay that stays then is not its own, whether it is
//! distance, jitter or a late peer.
//!
//! The group that lacks the fewest entries goes first. So each is whole as soon as it can be, and the peer can lead it and relieve this link.

use leasehold_machine::timing::{MS, TICK};
use leasehold_proto::GroupId;
use leasehold_proto::wire::Lane;
use std::collections::VecDeque;
use std::ops::RangeInclusive;

const BYTES: RangeInclusive<usize> = 8 << 10..=16 << 20;
const FIRST_BYTES: usize = 128 << 10;

/// It grows so far without being filled, for the sake of larger messages.
const UNFILLED_BYTES: usize = 512 << 10;

/// Well below what makes a leader [hold its coordinators back](crate::exec).
const QUEUE: u64 = 15 * MS;

/// The usual time is that of a pause's slowest round but one, and at most so much above its quickest.
const ROUNDS_OF_A_PAUSE: usize = 5;
const JITTER: u64 = 60 * MS;

/// It pauses this often, and whenever it has shrunk below the size of its last pause.
const SPAN: u64 = 5_000 * MS;

/// After this long without use it begins anew.
const IDLE: u64 = 1_000 * MS;

/// A message counts for no longer. Nothing answers the chunks of a snapshot that has been given up.
const FORGOTTEN: u64 = 2_000 * MS;

enum Stage {
    /// With the times of its rounds so far.
    Paused(Vec<u64>),
    Running {
        /// What a round may take.
        allowed: u64,
        /// It doubles in each round until one takes longer.
        has_met_queue: bool,
        paused_with: usize,
        until: u64,
    },
}

/// It lasts until a message has arrived: the first that filled the window, or else the first that was sent.
struct Round {
    sent_at: u64,
    was_full: bool,
}

pub struct Backfill {
    window: usize,
    /// When each message left, and its size, for work and for bulk.
    on_the_way: [VecDeque<(u64, usize)>; 2],
    bytes: usize,
    used_at: u64,
    /// The first of the groups that wait for room: what it lacks, and when it last asked.
    first: Option<(GroupId, u64, u64)>,
    stage: Stage,
    round: Option<Round>,
}

impl Backfill {
    pub fn new(now: u64) -> Backfill {
        let (on_the_way, bytes, first, round) = Default::default();
        let stage =
            Stage::Running { allowed: QUEUE, has_met_queue: false, paused_with: FIRST_BYTES, until: now + SPAN };
        Backfill { window: FIRST_BYTES, on_the_way, bytes, used_at: now, first, stage, round }
    }

    pub fn is_idle(&self, now: u64) -> bool {
        self.bytes == 0 && now > self.used_at + IDLE
    }

    /// How large the group's next message may be. Several should fit, or the link would be idle while each is answered.
    pub fn room(&mut self, now: u64, group: GroupId, lacks: u64) -> Option<usize> {
        if self.first.is_some_and(|(first, least, asked_at)| first != group && least <= lacks && now < asked_at + TICK)
        {
            return None;
        }
        self.first = Some((group, lacks, now)).filter(|_| self.bytes >= self.window);
        self.first.is_none().then_some(self.window / 4)
    }

    pub fn sent(&mut self, now: u64, lane: Lane, bytes: usize) {
        self.on_the_way[usize::from(lane != Lane::Work)].push_back((now, bytes));
        (self.bytes, self.used_at) = (self.bytes + bytes, now);
        let was_full = self.bytes >= self.window;
        if self.round.as_ref().is_none_or(|round| was_full && !round.was_full) {
            self.round = Some(Round { sent_at: now, was_full });
        }
    }

    pub fn forget_old(&mut self, now: u64) {
        for lane in [Lane::Work, Lane::Bulk] {
            self.arrived(now, lane, now.saturating_sub(FORGOTTEN));
        }
    }

    /// What left on that lane until then has arrived, or been lost.
    pub fn arrived(&mut self, now: u64, lane: Lane, through: u64) {
        let lane = usize::from(lane != Lane::Work);
        while let Some((sent_at, bytes)) = self.on_the_way[lane].pop_front_if(|(sent_at, _)| *sent_at <= through) {
            self.bytes -= bytes;
            if let Some(round) = self.round.take_if(|round| round.sent_at == sent_at) {
                self.end_round(now, (now - sent_at).max(1), round.was_full);
            }
        }
    }

    fn end_round(&mut self, now: u64, took: u64, was_full: bool) {
        let old = self.window;
        match &mut self.stage {
            Stage::Paused(times) if times.len() + 1 < ROUNDS_OF_A_PAUSE => times.push(took),
            Stage::Paused(times) => {
                times.push(took);
                times.sort_unstable();
                let allowed = times[times.len() - 2].min(times[0] + JITTER) + QUEUE;
                self.stage = Stage::Running { allowed, has_met_queue: false, paused_with: old, until: now + SPAN };
                self.window = 2 * old;
            }
            Stage::Running { allowed, has_met_queue, paused_with, until } => {
                *has_met_queue |= took > *allowed;
                let fitting = if *has_met_queue { (old as u64 * *allowed / took) as usize } else { usize::MAX };
                self.window =
                    fitting.clamp(old / 2, if was_full { 2 * old } else { UNFILLED_BYTES.clamp(old, 2 * old) });
                if now >= *until || self.window < *paused_with {
                    (self.window, self.stage) = (old / 4, Stage::Paused(Vec::new()));
                }
            }
        }
        self.window = self.window.clamp(*BYTES.start(), *BYTES.end());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    /// Keeps the window full for so many seconds, on a link of so many bytes a microsecond that then adds `delay` in order.
    /// Returns the bytes a microsecond and the longest queue in ms, both of the second half.
    fn run(seconds: u64, rate: u64, mut delay: impl FnMut(u64) -> u64) -> (f64, u64) {
        let (mut backfill, mut arrivals) = (Backfill::new(0), VecDeque::new());
        let (half, mut busy_until, mut total, mut longest) = (seconds * 500 * MS, 0, 0, 0);
        for now in (1..seconds * 1_000).map(|ms| ms * MS) {
            while let Some((_, sent_at)) = arrivals.pop_front_if(|(at, _)| *at <= now) {
                backfill.arrived(now, Lane::Work, sent_at);
            }
            if let Some(bytes) = backfill.room(now, 0, 1).map(|room| room.min(128 << 10)) {
                backfill.sent(now, Lane::Work, bytes);
                busy_until = now.max(busy_until) + bytes as u64 / rate;
                arrivals.push_back((busy_until + delay(now), now));
                if now > half {
                    (total, longest) = (total + bytes, longest.max(busy_until - now));
                }
            }
        }
        (total as f64 / half as f64, longest / MS)
    }

    #[test]
    fn it_fills_a_link_and_its_queue_stays_short_for_minutes() {
        for (rate, distance) in [(2, 1), (5, 1), (50, 1), (5, 70), (50, 70)] {
            let (got, queue) = run(120, rate, |_| distance * MS);
            assert!(got > 0.7 * rate as f64 && queue < 60, "{got} of {rate} at {distance} ms: {queue} ms");
        }
    }

    #[test]
    fn jitter_is_not_taken_for_a_queue() {
        let rng = &mut SmallRng::seed_from_u64(1);
        for (least, most) in [(60, 100), (0, 60), (0, 100), (30, 130)] {
            let (got, _) = run(20, 50, |_| rng.random_range(least * MS..most * MS));
            assert!(got > 20.0, "{got} of 50 at {least} to {most} ms");
        }
    }

    #[test]
    fn a_stall_is_not_taken_for_jitter() {
        let (_, queue) = run(20, 5, |now| (12_500 * MS).checked_sub(now).filter(|&it| it < 500 * MS).unwrap_or(MS));
        assert!(queue < 60, "{queue} ms");
    }

    #[test]
    fn it_gets_over_a_peer_that_has_become_late() {
        let (got, _) = run(40, 50, |now| if now < 3_000 * MS { MS } else { 200 * MS });
        assert!(got > 25.0, "{got} of 50");
    }

    #[test]
    fn the_group_that_lacks_least_gets_the_room() {
        let mut backfill = Backfill::new(0);
        backfill.sent(MS, Lane::Bulk, FIRST_BYTES);
        backfill.arrived(MS, Lane::Work, MS);
        assert_eq!([5, 2, 7].map(|group| backfill.room(MS, group, group.into()).is_some()), [false; 3]);
        backfill.arrived(2 * MS, Lane::Bulk, MS);
        assert_eq!([5, 2, 7].map(|group| backfill.room(2 * MS, group, group.into()).is_some()), [false, true, true]);
    }
}
