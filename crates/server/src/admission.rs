//! Decides when the node refuses new transactions.
//!
//! Invariant: a burst or a hiccup is served in full, and a backlog that lasts is not allowed to grow.
//!
//! The measure is how long clients' calls wait for the loop. Being busy is not enough, since a busy loop may be keeping
//! up. Once they have waited long in every round for [`BURST_MICROS`], the node refuses the share of new work that keeps
//! the loop busy and the queue short. A calm spell restores the allowance.

use leasehold_proto::shed::Shed;
use leasehold_proto::valve::{Aim, Valve};

const LONG_WAIT_MICROS: u64 = 30_000;
const BURST_MICROS: u64 = 300_000;
const AIM: Aim = Aim { busy: 15_000, swamped: 6_000, span: 100_000, pace: 250_000, calm: 2_000_000, start: 0.5 };
/// About how far back a wait is recent. Nodes refuse the same transactions only while their shares are steady.
const RECENT_MICROS: u64 = 30_000;
/// A round that took longer was held up, by a pause or by one large request, which says nothing about the load.
const ROUND_MICROS: u64 = 10_000;

#[derive(Default)]
pub struct Admission {
    /// How long the loop has worked since calls last waited only briefly.
    behind: u64,
    recent_wait: u64,
    last_round: u64,
    valve: Valve,
}

impl Admission {
    /// What to refuse in the next round, after one that `took` this long and whose calls had `waited` this long.
    pub fn after_round(&mut self, now: u64, took: u64, waited: u64) -> Shed {
        self.behind = if waited > LONG_WAIT_MICROS { self.behind + took.min(ROUND_MICROS) } else { 0 };
        let weight = (now - std::mem::replace(&mut self.last_round, now)).min(RECENT_MICROS);
        self.recent_wait =
            (self.recent_wait * (RECENT_MICROS - weight) + waited.min(2 * AIM.span) * weight) / RECENT_MICROS;
        if self.behind > BURST_MICROS {
            self.valve.make_strict(&AIM, now);
        }
        self.valve.adjust(&AIM, now, self.recent_wait);
        self.valve.shed()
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
        assert_eq!([rig.refusals(300, 1, 200), rig.refusals(100, 1, 200)], [0, 100], "a backlog");
        assert_eq!(rig.round(1_000, 200_000), Shed::ALL);
        rig.refusals(500, 1, 0);
        assert_eq!(rig.refusals(500, 1, 12), 0, "busy again, but keeping up");
        assert!(rig.refusals(100, 1, 25) > 0, "for a while the queue is kept short");
        rig.refusals(3_000, 1, 5);
        assert_eq!(rig.refusals(200, 1, 100), 0, "calm again");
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
