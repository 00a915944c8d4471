//! Decides when the node refuses new transactions.
//!
//! Invariant: a burst or a hiccup is served in full, and a backlog that lasts is not allowed to grow.
//!
//! The measure is how long clients' calls wait for the loop. Being busy is not enough, since a busy loop may be keeping
//! up. Once they have waited long in every round for [`BURST_MICROS`], the node refuses a share of new work that grows
//! with their recent wait, which keeps the loop busy and the queue short. A calm spell restores the allowance.

use leasehold_core::shed::Shed;

const LONG_WAIT_MICROS: u64 = 30_000;
const BURST_MICROS: u64 = 300_000;
/// The recent waits at which it begins to refuse, and at which it refuses all.
const NONE_AT_MICROS: u64 = 10_000;
const ALL_AT_MICROS: u64 = 22_000;
/// About how far back a wait is recent. Nodes refuse the same transactions only while their shares are steady.
const RECENT_MICROS: u64 = 30_000;
const CALM_MICROS: u64 = 300_000;
/// A round that took longer was held up, by a pause or by one large request, which says nothing about the load.
const ROUND_MICROS: u64 = 10_000;

#[derive(Default)]
pub struct Admission {
    /// How long the loop has worked since calls last waited only briefly.
    behind: u64,
    recent_wait: u64,
    last_round: u64,
    strict_until: u64,
}

impl Admission {
    /// What to refuse in the next round, after one that `took` this long and whose calls had `waited` this long.
    pub fn after_round(&mut self, now: u64, took: u64, waited: u64) -> Shed {
        self.behind = if waited > LONG_WAIT_MICROS { self.behind + took.min(ROUND_MICROS) } else { 0 };
        let weight = (now - std::mem::replace(&mut self.last_round, now)).min(RECENT_MICROS);
        self.recent_wait =
            (self.recent_wait * (RECENT_MICROS - weight) + waited.min(ALL_AT_MICROS * 2) * weight) / RECENT_MICROS;
        if self.behind <= BURST_MICROS && now >= self.strict_until {
            return Shed::NONE;
        }
        let over = self.recent_wait.clamp(NONE_AT_MICROS, ALL_AT_MICROS) - NONE_AT_MICROS;
        if over > 0 {
            self.strict_until = now + CALM_MICROS;
        }
        Shed((over * u64::from(Shed::ALL.0) / (ALL_AT_MICROS - NONE_AT_MICROS)) as u8)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An admission and its clock.
    #[derive(Default)]
    struct Rig(Admission, u64);

    impl Rig {
        /// What is refused after each round.
        fn rounds(&mut self, count: usize, took_ms: u64, waited_ms: u64) -> Vec<Shed> {
            let round = |_| {
                self.1 += took_ms * 1_000;
                self.0.after_round(self.1, took_ms * 1_000, waited_ms * 1_000)
            };
            (0..count).map(round).collect()
        }

        fn refusals(&mut self, count: usize, took_ms: u64, waited_ms: u64) -> usize {
            self.rounds(count, took_ms, waited_ms).into_iter().filter(|&shed| shed > Shed::NONE).count()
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
        assert_eq!(rig.rounds(400, 1, 100), [[Shed::NONE; 300].as_slice(), &[Shed::ALL; 100]].concat(), "a backlog");
        assert_eq!([rig.refusals(60, 1, 5), rig.refusals(140, 1, 5)], [60, 0], "the recent wait falls");
        assert_eq!([rig.refusals(12, 1, 20), rig.refusals(18, 1, 20)], [0, 18], "then it is kept short");
        assert_eq!([rig.refusals(18, 1, 5), rig.refusals(82, 1, 5)], [18, 0], "and falls again");
        assert_eq!(rig.refusals(300, 1, 5) + rig.refusals(200, 1, 100), 0, "calm again");
    }

    #[test]
    fn the_share_follows_the_wait_and_not_single_rounds() {
        let mut rig = Rig::default();
        rig.rounds(400, 1, 100);
        let shares = [13, 16, 19].map(|waited_ms| rig.rounds(300, 1, waited_ms)[299].0);
        assert!(shares.iter().zip([64, 128, 191]).all(|(share, about)| share.abs_diff(about) < 3), "{shares:?}");
        assert!(rig.rounds(1, 1, 0)[0].0 > 170);
    }
}
