//! The one rule of overload: from how long work waits in a queue, the share of new work to refuse.
//!
//! Invariant: nothing is refused while work waits for less than [`STANDING`]. Nor is it until that takes [`BURST`], unless the
//! queue has grown for [`RESERVE`].
//!
//! The share follows from the queue as it is now, so it cannot latch: none up to the wait that is tolerated, and all at
//! [`SPAN`] more. A refusal is worse than a slow answer, so the backlog of an election, a stall or a sale's opening waits.
//! Only overload lowers what is tolerated: a queue that has grown for seconds, or one that refusals keep from growing.
//! The more is refused anyway, the less a long queue gains, and the sooner it is cut. Time without a queue shows that there is
//! capacity to spare, and wins the tolerance back.

const MS: u64 = 1_000;

/// The wait that is tolerated at first. After a stall of two seconds, new work waits for another behind the commits.
pub const BURST: u64 = 3_000 * MS;
/// The one that is tolerated for good.
const STANDING: u64 = 100 * MS;
const SPAN: u64 = 100 * MS;
/// A queue may grow for this long, in which a node that has got too many shards hands some on.
const RESERVE: u64 = 4_000 * MS;
/// What is tolerated then sinks by a factor of e in so much growth.
const SINK: u64 = 1_000 * MS;
/// While all is refused it sinks this much faster than time passes.
const CUT: f64 = 3.0;
const RISE: f64 = 0.5;
/// It rises whenever the wait is shorter than this, and otherwise only once nothing has been refused for a while.
const SHORT: u64 = 25 * MS;
const CALM: u64 = 1_000 * MS;
/// About how far back the wait is averaged. Nodes refuse the same transactions only while their shares are steady.
const RECENT: u64 = 30 * MS;
/// A round that took longer was held up, by a pause or by one large request, which says nothing about the load.
const ROUND: u64 = 10 * MS;

/// The share to refuse at this `wait`, from 0 to 1.
pub fn share_beyond(tolerated: u64, wait: u64) -> f64 {
    wait.saturating_sub(tolerated).min(SPAN) as f64 / SPAN as f64
}

/// A moving average.
#[derive(Default)]
pub struct RecentWait {
    wait: u64,
    observed_at: u64,
}

impl RecentWait {
    pub fn get(&self) -> u64 {
        self.wait
    }

    /// Returns the time since the last sample.
    pub fn observe(&mut self, now: u64, wait: u64) -> u64 {
        let elapsed = now - std::mem::replace(&mut self.observed_at, now);
        let weight = elapsed.min(if wait > self.wait { ROUND } else { RECENT });
        self.wait = (self.wait * (RECENT - weight) + wait.min(BURST + BURST / 3) * weight) / RECENT;
        if wait == 0 && elapsed >= ROUND / 2 {
            // Its owner has had time to rest.
            self.wait = 0;
        }
        elapsed
    }
}

/// Times are in microseconds.
pub struct Tolerance {
    wait: RecentWait,
    tolerated: u64,
    /// What is left of the [`RESERVE`].
    reserve: u64,
    /// The longest wait since it was last half as long. Each new one is growth.
    peak: u64,
    grows_until: u64,
    rises_from: u64,
}

impl Default for Tolerance {
    fn default() -> Tolerance {
        let (wait, peak, grows_until, rises_from) = Default::default();
        Tolerance { wait, tolerated: BURST, reserve: RESERVE, peak, grows_until, rises_from }
    }
}

impl Tolerance {
    /// How long work has lately waited.
    pub fn wait(&self) -> u64 {
        self.wait.get()
    }

    /// Work now waits this long.
    pub fn observe(&mut self, now: u64, wait: u64) {
        let (elapsed, wait) = (self.wait.observe(now, wait), self.wait());
        if wait <= STANDING {
            (self.peak, self.grows_until) = (0, 0);
        } else if wait > self.peak {
            (self.peak, self.grows_until) = (wait, now + STANDING);
        }
        self.peak = self.peak.min(2 * wait);
        let (share, busy) = (self.share(), elapsed.min(STANDING));
        let change = if share > 0.0 {
            (self.reserve, self.rises_from) = (0, self.rises_from.max(now + CALM));
            -(busy as f64) * share * (1.0 + CUT * share * share)
        } else if now < self.grows_until {
            self.reserve = self.reserve.saturating_sub(busy);
            if self.reserve == 0 { -((busy * self.tolerated / SINK) as f64) } else { 0.0 }
        } else {
            let calm = if wait < SHORT { elapsed } else { elapsed.min(now.saturating_sub(self.rises_from)) };
            if self.tolerated + calm >= BURST {
                self.reserve = RESERVE.min(self.reserve + calm);
            }
            calm as f64 * RISE
        };
        self.tolerated = self.tolerated.saturating_add_signed(change as i64).clamp(STANDING, BURST);
    }

    /// Another queue on the same way is overloaded, so a backlog in this one would not drain either.
    pub fn exhaust(&mut self, now: u64) {
        (self.tolerated, self.reserve, self.rises_from) = (STANDING, 0, now + 5 * CALM);
    }

    /// A queue on the same way has grown to this `wait`, and now moves here. Work will wait in both.
    pub fn spend(&mut self, wait: u64) {
        (self.tolerated, self.reserve) = (self.tolerated.min(BURST.saturating_sub(2 * wait).max(STANDING)), 0);
    }

    /// Its queue is served after the `other`'s, so an overload of that one is its own too.
    pub fn keep_below(&mut self, other: &Tolerance) {
        self.tolerated = self.tolerated.min(other.tolerated);
    }

    /// Whether much has been refused for a while.
    pub fn is_overloaded(&self) -> bool {
        self.share() > 0.5 && self.is_cut()
    }

    /// Whether overload has lowered what is tolerated.
    pub fn is_cut(&self) -> bool {
        self.tolerated < BURST * 3 / 4
    }

    pub fn refuses_all_at(&self, wait: u64) -> bool {
        wait >= self.tolerated + SPAN
    }

    /// From 0 to 1.
    pub fn share(&self) -> f64 {
        share_beyond(self.tolerated, self.wait())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    /// A reactor with rounds of 1 ms, which refuses work as it comes, and drops what has waited for longer than is ever tolerated.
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
                let admitted = load * (1.0 - self.tolerance.share());
                self.queue.push_back((self.now, admitted));
                figures.refused += (load - admitted) / 1e3;
                while let Some((_, work)) = self.queue.pop_front_if(|(since, _)| self.now > *since + BURST) {
                    figures.refused += work / 1e3;
                }
                let (wait, mut time) = (self.now - self.queue[0].0, 1.0f64);
                while let Some((_, work)) = self.queue.front_mut().filter(|_| time > 1e-9) {
                    let taken = work.min(time);
                    (*work, time) = (*work - taken, time - taken);
                    figures.served += taken / 1e3;
                    self.queue.pop_front_if(|(_, work)| *work <= 0.0);
                }
                self.now += MS;
                let pile: f64 = self.queue.iter().map(|(_, work)| work).sum();
                self.tolerance.observe(self.now, pile as u64 * MS);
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
        assert!(rig.refuses(BURST + 1_000 * MS, 5_000));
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
