//! Admission control: decides what share of new transactions and reads a reactor refuses.
//!
//! Invariant: nothing is refused while calls wait for less than [`STANDING`], and no backlog is past its limit.
//!
//! So it cannot latch. The share follows from the queue as it is now: none up to the delay that is tolerated, and all at
//! [`SPAN`] more. A refusal is worse than a slow answer, and a queue makes a reactor more efficient, since each packet then
//! carries more calls. So a burst, such as the one after an election, may wait much longer than a queue that stands.
//! What is tolerated sinks while the delay is long, and rises again while it is short.

use crate::timing::MS;
use leasehold_proto::shed::Shed;

/// The delay that is tolerated at first, and the one that is tolerated for good.
const BURST: u64 = 600 * MS;
const STANDING: u64 = 100 * MS;
const SPAN: u64 = 100 * MS;
/// From this delay on, new work waits behind all other.
const BEHIND: u64 = 40 * MS;
/// The tolerated delay sinks and rises by one microsecond in so many.
const SINKS_IN: u64 = 5;
const RISES_IN: u64 = 2;
/// It rises only this long after the last refusal, since a queue that is being kept short is often empty.
const CALM: u64 = 1_000 * MS;
/// About how far back the delay is averaged. Nodes refuse the same transactions only while their shares are steady.
const RECENT: u64 = 30 * MS;
/// A round that took longer was held up, by a pause or by one large request, which says nothing about the load.
const ROUND: u64 = 10 * MS;

pub(super) struct Admission {
    delay: u64,
    tolerated: u64,
    last_round: u64,
    rises_from: u64,
    /// The longest wait in a leader's line of newcomers, in this round.
    newcomers_wait: u64,
}

impl Default for Admission {
    fn default() -> Admission {
        Admission { delay: 0, tolerated: BURST, last_round: 0, rises_from: 0, newcomers_wait: 0 }
    }
}

/// None up to `from`, and all at `span` more.
fn ramp(level: u64, from: u64, span: u64) -> Shed {
    if level <= from { Shed::NONE } else { Shed::of((level - from) as f64 / span as f64) }
}

impl Admission {
    /// How long calls have lately waited for the reactor.
    pub fn delay(&self) -> u64 {
        self.delay
    }

    pub fn is_behind(&self) -> bool {
        self.delay > BEHIND
    }

    pub fn newcomers_waited(&mut self, wait: u64) {
        self.newcomers_wait = self.newcomers_wait.max(wait);
    }

    /// The calls of the round that has just ended had waited this long for the driver.
    pub fn waited(&mut self, now: u64, wait: u64) {
        let wait = wait + std::mem::take(&mut self.newcomers_wait);
        let elapsed = now - std::mem::replace(&mut self.last_round, now);
        let weight = elapsed.min(if wait > self.delay { ROUND } else { RECENT });
        self.delay = (self.delay * (RECENT - weight) + wait.min(BURST + 2 * SPAN) * weight) / RECENT;
        if self.delay > self.tolerated {
            self.rises_from = now + CALM;
        }
        if self.delay > STANDING {
            self.tolerated = (self.tolerated - elapsed.min(STANDING) / SINKS_IN).max(STANDING);
        } else if now >= self.rises_from {
            self.tolerated = (self.tolerated + elapsed / RISES_IN).min(BURST);
        }
    }

    /// Each backlog is a level and its limit. At twice the limit all new work is refused.
    pub fn shed(&self, backlogs: impl IntoIterator<Item = (usize, usize)>) -> Shed {
        let for_backlog = |(level, limit)| ramp(level as u64, limit as u64, limit as u64);
        backlogs.into_iter().map(for_backlog).fold(ramp(self.delay(), self.tolerated, SPAN), Shed::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    /// A reactor with rounds of 1 ms, which refuses at the head of its queue.
    #[derive(Default)]
    struct Rig {
        admission: Admission,
        now: u64,
        /// When each millisecond's arrivals came, and how many milliseconds of work is left of them.
        queue: VecDeque<(u64, f64)>,
    }

    #[derive(Debug, Default)]
    struct Figures {
        /// In seconds of work.
        served: f64,
        refused: f64,
        longest_wait: u64,
    }

    impl Rig {
        /// Offers a multiple of the capacity.
        fn offer(&mut self, load: f64, ms: u64) -> Figures {
            let mut figures = Figures::default();
            for _ in 0..ms {
                self.queue.push_back((self.now, load));
                let wait = self.now - self.queue[0].0;
                let (admitted, mut time) = (1.0 - self.admission.shed([]).share(), 1.0);
                while let Some((_, work)) = self.queue.front_mut().filter(|_| time > 1e-9) {
                    let taken = work.min(time / admitted);
                    (*work, time) = (*work - taken, time - taken * admitted);
                    figures.served += taken * admitted / 1e3;
                    figures.refused += taken * (1.0 - admitted) / 1e3;
                    self.queue.pop_front_if(|(_, work)| *work <= 0.0);
                }
                self.now += MS;
                self.admission.waited(self.now, wait);
                figures.longest_wait = figures.longest_wait.max(wait);
            }
            figures
        }

        /// Whether anything is refused while calls wait for so long.
        fn refuses(&mut self, wait: u64, ms: u64) -> bool {
            let round = |_: &u64| {
                self.now += MS;
                self.admission.waited(self.now, wait);
                self.admission.shed([]) > Shed::NONE
            };
            (0..ms).filter(round).count() > 0
        }
    }

    #[test]
    fn at_any_overload_the_reactor_stays_busy_and_the_wait_bounded() {
        for load in [1.1, 1.5, 2.0, 4.0, 20.0] {
            let mut rig = Rig::default();
            let (onset, later) = (rig.offer(load, 8_000), rig.offer(load, 10_000));
            assert!(onset.longest_wait < BURST + SPAN, "at {load}: {onset:?}");
            assert!(later.served > 9.0 && later.longest_wait < 4 * STANDING, "at {load}: {later:?}");
        }
    }

    #[test]
    fn a_load_that_was_carried_before_an_overload_is_carried_after_it() {
        let mut rig = Rig::default();
        assert!(!rig.refuses(90 * MS, 10_000), "busy, but keeping up");
        assert!(rig.refuses(1_000 * MS, 5_000));
        rig.refuses(90 * MS, 200);
        assert!(!rig.refuses(90 * MS, 10_000));

        rig.offer(4.0, 10_000);
        rig.offer(0.8, 500);
        assert_eq!(rig.offer(0.8, 10_000).refused, 0.0);
    }

    #[test]
    fn the_bursts_after_elections_cost_no_refusal_while_there_is_room_to_catch_up() {
        let mut rig = Rig::default();
        for _ in 0..5 {
            // What arrived in the 0.7 s without a leader.
            rig.queue.push_back((rig.now, 0.7 * 700.0));
            assert_eq!(rig.offer(0.7, 3_000).refused, 0.0);
            assert!(rig.queue.is_empty());
        }
    }

    #[test]
    fn a_pause_alone_refuses_nothing() {
        let mut rig = Rig { now: 6_000 * MS, ..Rig::default() };
        rig.admission.waited(rig.now, 6_000 * MS);
        assert!(!rig.refuses(6_000 * MS, 20) && !rig.refuses(0, 1_000));
    }

    #[test]
    fn the_fullest_backlog_decides() {
        let shed = |level| Admission::default().shed([(10, 100), (level, 1_000)]);
        assert_eq!([1_000, 1_500, 2_000].map(shed), [Shed::NONE, Shed::of(0.5), Shed::ALL]);
    }
}
