//! Decides when a reactor refuses new transactions.
//!
//! Invariant: a backlog that shrinks by itself is served in full, and one that keeps growing is not allowed to.
//!
//! The measure is how long clients' calls wait for the reactor. Being busy is not enough, since it may be keeping up. Nor
//! is a long wait: after a stall that shrinks, and behind a fixed number of clients it stays the same. So it takes the
//! shortest wait of each window, which no burst raises, and looks for growth. It then refuses the share of new work that
//! keeps the reactor busy and the queue short. A calm spell restores the allowance.

use leasehold_proto::admission::{Aim, Controller};
use leasehold_proto::shed::Shed;
use std::collections::VecDeque;

const WINDOW_MICROS: u64 = 100_000;
/// Growth counts once the wait has been long for this many windows.
const WINDOWS: usize = 4;
const LONG_WAIT_MICROS: u64 = 30_000;
/// Past this, a wait that does not shrink counts as growing: the rest of the queue is in the sockets, where it cannot be seen.
const LONGEST_WAIT_MICROS: u64 = 200_000;
const AIM: Aim = Aim { busy: 15_000, swamped: 6_000, span: 100_000, pace: 250_000, calm: 2_000_000, start: 0.5 };
/// About how far back a wait is recent. Nodes refuse the same transactions only while their shares are steady.
const RECENT_MICROS: u64 = 30_000;
/// A round that took longer was held up, by a pause or by one large request, which says nothing about the load.
const ROUND_MICROS: u64 = 10_000;

#[derive(Default)]
pub struct Admission {
    trend: Trend,
    recent_wait: u64,
    last_round: u64,
    controller: Controller,
}

/// The shortest wait of each of the last windows, for as long as all waits have been long.
#[derive(Default)]
struct Trend {
    windows: VecDeque<u64>,
    /// How long the reactor has worked in the current window, and its shortest wait.
    current: Option<(u64, u64)>,
}

impl Trend {
    fn is_growing(&mut self, took: u64, waited: u64) -> bool {
        if waited <= LONG_WAIT_MICROS {
            self.windows.clear();
            self.current = None;
            return false;
        }
        let (worked, shortest) = self.current.get_or_insert((0, waited));
        (*worked, *shortest) = (*worked + took.min(ROUND_MICROS), waited.min(*shortest));
        let Some((_, last)) = self.current.take_if(|(worked, _)| *worked >= WINDOW_MICROS) else { return false };
        self.windows.push_back(last);
        if self.windows.len() < WINDOWS {
            return false;
        }
        let rising = self.windows.iter().is_sorted();
        let first = self.windows.pop_front().expect("there are windows");
        rising && last > first + LONG_WAIT_MICROS / 2 || last > LONGEST_WAIT_MICROS && last >= first
    }
}

impl Admission {
    /// What to refuse in the next round, after one that `took` this long and whose calls had `waited` this long.
    pub fn after_round(&mut self, now: u64, took: u64, waited: u64) -> Shed {
        let weight = (now - std::mem::replace(&mut self.last_round, now)).min(RECENT_MICROS);
        self.recent_wait =
            (self.recent_wait * (RECENT_MICROS - weight) + waited.min(2 * AIM.span) * weight) / RECENT_MICROS;
        if self.trend.is_growing(took, waited) {
            self.controller.make_strict(&AIM, now);
        }
        self.controller.adjust(&AIM, now, self.recent_wait);
        self.controller.shed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An admission, its clock, and the microseconds of work that wait.
    #[derive(Default)]
    struct Rig {
        admission: Admission,
        now: u64,
        backlog: f64,
    }

    impl Rig {
        fn round(&mut self, took: u64, waited: u64) -> Shed {
            self.now += took;
            self.admission.after_round(self.now, took, waited)
        }

        fn refusals(&mut self, count: usize, took_ms: u64, waited_ms: u64) -> usize {
            (0..count).filter(|_| self.round(took_ms * 1_000, waited_ms * 1_000) > Shed::NONE).count()
        }

        /// Offers a multiple of the capacity for some seconds. Gives the loop's busy share and the longest wait in ms.
        fn offer(&mut self, load: f64, secs: u32) -> (f64, f64) {
            let (mut worked, mut longest) = (0.0, 0.0);
            for _ in 0..secs * 1_000 {
                self.backlog += 1_000.0 * load * (1.0 - self.round(1_000, self.backlog as u64).share());
                let work = self.backlog.min(1_000.0);
                (self.backlog, worked, longest) = (self.backlog - work, worked + work, self.backlog.max(longest));
            }
            (worked / f64::from(secs) / 1e6, longest / 1e3)
        }
    }

    #[test]
    fn only_a_lasting_backlog_is_refused_and_calm_restores_the_allowance() {
        let mut rig = Rig::default();
        assert_eq!(rig.refusals(5_000, 1, 25), 0, "busy, but keeping up");
        assert_eq!(
            rig.refusals(1, 2_000, 2_000) + rig.refusals(200, 1, 100) + rig.refusals(1, 1, 0),
            0,
            "a pause, made up for"
        );
        assert_eq!(rig.refusals(5_000, 1, 80) + rig.refusals(1, 1, 0), 0, "a fixed number of clients");
        assert_eq!([rig.refusals(399, 1, 210), rig.refusals(100, 1, 210)], [0, 100], "a backlog");
        assert_eq!(rig.round(1_000, 210_000), Shed::ALL);
        rig.refusals(500, 1, 0);
        assert_eq!(rig.refusals(500, 1, 12), 0, "busy again, but keeping up");
        assert!(rig.refusals(100, 1, 25) > 0, "for a while the queue is kept short");
        rig.refusals(3_000, 1, 5);
        assert_eq!(rig.refusals(200, 1, 100), 0, "calm again");
    }

    #[test]
    fn a_growing_backlog_is_refused_within_0_4_s_of_getting_long() {
        for load in [1.1, 1.2, 2.0, 20.0] {
            let mut rig = Rig::default();
            let waits = (1..).map(|ms| (f64::from(ms) * 1_000.0 * (load - 1.0)) as u64);
            let refused = waits.filter(|&waited| waited > 30_000).take(410).any(|it| rig.round(1_000, it) > Shed::NONE);
            assert!(refused, "at {load}");
        }
    }

    #[test]
    fn a_stall_costs_no_refusal_while_there_is_room_to_catch_up() {
        let mut rig = Rig::default();
        rig.offer(0.7, 1);
        (rig.now, rig.backlog) = (rig.now + 1_000_000, 700_000.0);
        let (busy, _) = rig.offer(0.7, 7);
        assert!((busy - 0.8).abs() < 1e-6 && rig.backlog == 0.0, "{busy} busy");
    }

    #[test]
    fn at_any_overload_the_loop_stays_busy_and_the_queue_short() {
        for load in [1.2, 2.0, 4.0, 20.0] {
            let mut rig = Rig::default();
            rig.offer(load, 15);
            let (busy, longest) = rig.offer(load, 10);
            assert!(busy > 0.9 && longest < 30.0, "at {load}: {busy} busy, {longest} ms");
            rig.offer(0.8, 2);
            assert!((rig.offer(0.8, 1).0 - 0.8).abs() < 1e-6, "it still refuses after {load}");
        }
    }
}
