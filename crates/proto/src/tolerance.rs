//! The one rule of overload: from how long work waits in a queue, the share of new work to refuse.
//!
//! Invariant: nothing is refused while work waits for less than [`STANDING`]. Nor is it for a queue that drains or only
//! stands, until that takes [`BURST`].
//!
//! The share follows from the queue as it is now, so it cannot latch: none up to the wait that is tolerated, and all at
//! [`SPAN`] more. A refusal is worse than a slow answer, so the backlog of an election or of a sale's opening waits.
//! Only overload lowers what is tolerated: a queue that has grown for seconds, or one that refusals keep from growing.
//! The more is refused anyway, the less a long queue gains, and the sooner it is cut. Time without a queue shows that there is
//! capacity to spare, and wins the tolerance back.

const MS: u64 = 1_000;

/// The wait that is tolerated at first, and the one that is tolerated for good.
pub const BURST: u64 = 2_000 * MS;
const STANDING: u64 = 100 * MS;
const SPAN: u64 = 100 * MS;
/// What is tolerated sinks by this much in each microsecond of growth, and rises as fast.
const PACE: f64 = 0.5;
/// While all is refused it sinks about this fast.
const CUT: f64 = 4.0;
/// Growth uses this up first, which takes two seconds.
const RESERVE: u64 = 1_000 * MS;
/// It rises whenever the wait is shorter than this, and otherwise only once nothing has been refused for a while.
const SHORT: u64 = 25 * MS;
const CALM: u64 = 1_000 * MS;
/// About how far back the wait is averaged. Nodes refuse the same transactions only while their shares are steady.
const RECENT: u64 = 30 * MS;
/// A round that took longer was held up, by a pause or by one large request, which says nothing about the load.
const ROUND: u64 = 10 * MS;

/// Times are in microseconds.
pub struct Tolerance {
    wait: u64,
    /// With what is left of the reserve.
    tolerated: f64,
    /// The longest wait since it was last half as long. Each new one is growth.
    peak: u64,
    grows_until: u64,
    rises_from: u64,
    observed_at: u64,
}

impl Default for Tolerance {
    fn default() -> Tolerance {
        let (wait, peak, grows_until, rises_from, observed_at) = Default::default();
        Tolerance { wait, tolerated: (BURST + RESERVE) as f64, peak, grows_until, rises_from, observed_at }
    }
}

impl Tolerance {
    /// How long work has lately waited.
    pub fn wait(&self) -> u64 {
        self.wait
    }

    /// The work at the head of the queue has waited this long.
    pub fn observe(&mut self, now: u64, wait: u64) {
        let elapsed = now - std::mem::replace(&mut self.observed_at, now);
        if self.share() == 1.0 {
            // That may have emptied the queue, which must not grow as long again.
            self.tolerated = self.tolerated.min(wait as f64);
        }
        let weight = elapsed.min(if wait > self.wait { ROUND } else { RECENT });
        self.wait = (self.wait * (RECENT - weight) + wait.min(BURST + BURST / 3) * weight) / RECENT;
        if wait == 0 && elapsed >= ROUND / 2 {
            // Its owner has had time to rest.
            self.wait = 0;
        }
        if self.wait <= STANDING {
            (self.peak, self.grows_until) = (0, 0);
        } else if self.wait > self.peak {
            (self.peak, self.grows_until) = (self.wait, now + STANDING);
        }
        self.peak = self.peak.min(2 * self.wait);
        let (share, busy) = (self.share(), elapsed.min(STANDING) as f64);
        let tolerated = if share > 0.0 {
            self.rises_from = self.rises_from.max(now + CALM);
            self.tolerated.min(BURST as f64) - busy * share * (0.5 + CUT * share * share)
        } else if now < self.grows_until {
            self.tolerated - busy * PACE
        } else if self.wait < SHORT {
            self.tolerated + elapsed as f64 * PACE
        } else {
            self.tolerated + elapsed.min(now.saturating_sub(self.rises_from)) as f64 * PACE
        };
        self.tolerated = tolerated.clamp(STANDING as f64, (BURST + RESERVE) as f64);
    }

    /// Another queue on the same way is overloaded, so a backlog in this one would not drain either.
    pub fn exhaust(&mut self, now: u64) {
        (self.tolerated, self.rises_from) = (STANDING as f64, now + 5 * CALM);
    }

    /// A queue on the same way has grown to this `wait`, and now moves here.
    pub fn spend(&mut self, wait: u64) {
        self.tolerated = self.tolerated.min(BURST.saturating_sub(wait).max(STANDING) as f64);
    }

    /// Its queue is served after the `other`'s, so an overload of that one is its own too.
    pub fn keep_below(&mut self, other: &Tolerance) {
        self.tolerated = self.tolerated.min(other.tolerated);
    }

    /// Whether much has been refused for a while.
    pub fn is_overloaded(&self) -> bool {
        self.share() > 0.5 && self.limit() < BURST * 7 / 8
    }

    /// Whether overload has lowered what is tolerated.
    pub fn is_cut(&self) -> bool {
        self.limit() < BURST * 3 / 4
    }

    pub fn refuses_all_at(&self, wait: u64) -> bool {
        wait >= self.limit() + SPAN
    }

    fn limit(&self) -> u64 {
        BURST.min(self.tolerated as u64)
    }

    /// From 0 to 1.
    pub fn share(&self) -> f64 {
        self.wait.saturating_sub(self.limit()).min(SPAN) as f64 / SPAN as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    /// A reactor with rounds of 1 ms, which refuses at the head of its queue.
    #[derive(Default)]
    struct Rig {
        tolerance: Tolerance,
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
                let (admitted, mut time) = (1.0 - self.tolerance.share(), 1.0);
                while let Some((_, work)) = self.queue.front_mut().filter(|_| time > 1e-9) {
                    let taken = work.min(time / admitted);
                    (*work, time) = (*work - taken, time - taken * admitted);
                    figures.served += taken * admitted / 1e3;
                    figures.refused += taken * (1.0 - admitted) / 1e3;
                    self.queue.pop_front_if(|(_, work)| *work <= 0.0);
                }
                self.now += MS;
                self.tolerance.observe(self.now, wait);
                figures.longest_wait = figures.longest_wait.max(wait);
            }
            figures
        }

        /// Whether anything is refused while calls wait for so long.
        fn refuses(&mut self, wait: u64, ms: u64) -> bool {
            let round = |_: &u64| {
                self.now += MS;
                self.tolerance.observe(self.now, wait);
                self.tolerance.share() > 0.0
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
        assert!(rig.refuses(3_000 * MS, 5_000));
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
        rig.tolerance.observe(rig.now, 6_000 * MS);
        assert!(!rig.refuses(6_000 * MS, 20) && !rig.refuses(0, 1_000));
    }

    #[test]
    fn a_backlog_of_nearly_two_seconds_only_waits_however_slowly_it_drains() {
        for load in [0.0, 0.7, 0.95, 1.0] {
            let mut rig = Rig::default();
            rig.queue.push_back((0, 1_900.0));
            assert_eq!(rig.offer(load, 20_000).refused, 0.0, "at {load}");
        }
    }

    #[test]
    fn a_new_leader_may_fall_further_behind_while_it_warms_up() {
        let mut rig = Rig::default();
        rig.queue.push_back((0, 500.0));
        assert_eq!(rig.offer(1.4, 2_000).refused + rig.offer(0.7, 5_000).refused, 0.0);
    }
}
