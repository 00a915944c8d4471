//! Decides when the node refuses new transactions.
//!
//! Invariant: a burst or a hiccup is served in full, and a backlog that lasts is not allowed to grow.
//!
//! The measure is how long clients' calls wait for the loop. Being busy is not enough, since a busy loop may be keeping
//! up. Once they have waited long in every round for [`BURST_MICROS`], the node refuses new work whenever they wait at
//! all long, which keeps the loop busy and the queue short. A calm spell restores the allowance.

const LONG_WAIT_MICROS: u64 = 30_000;
const BURST_MICROS: u64 = 300_000;
const STANDING_WAIT_MICROS: u64 = 15_000;
const CALM_MICROS: u64 = 300_000;
/// A round that took longer was held up, by a pause or by one large request, which says nothing about the load.
const ROUND_MICROS: u64 = 10_000;

#[derive(Default)]
pub struct Admission {
    /// How long the loop has worked since calls last waited only briefly.
    behind: u64,
    strict_until: u64,
}

impl Admission {
    /// Whether to refuse in the next round, after one that `took` this long and whose calls had `waited` this long.
    pub fn after_round(&mut self, now: u64, took: u64, waited: u64) -> bool {
        self.behind = if waited > LONG_WAIT_MICROS { self.behind + took.min(ROUND_MICROS) } else { 0 };
        let refusing = self.behind > BURST_MICROS || now < self.strict_until && waited > STANDING_WAIT_MICROS;
        if refusing {
            self.strict_until = now + CALM_MICROS;
        }
        refusing
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_backlog_is_refused_and_calm_restores_the_allowance() {
        let (mut admission, mut now) = (Admission::default(), 0);
        let mut refusals = |rounds: u64, took_ms: u64, waited_ms: u64| {
            let rounds = (0..rounds).map(|_| {
                now += took_ms * 1_000;
                admission.after_round(now, took_ms * 1_000, waited_ms * 1_000)
            });
            rounds.filter(|&refusing| refusing).count()
        };
        assert_eq!(refusals(5_000, 1, 25), 0, "busy, but keeping up");
        assert_eq!(refusals(1, 2_000, 2_000) + refusals(200, 1, 100) + refusals(1, 1, 0), 0, "a pause, made up for");
        assert_eq!(refusals(400, 1, 100), 100, "a backlog");
        assert_eq!([refusals(10, 1, 5), refusals(10, 1, 20)], [0, 10], "then it is kept short");
        assert_eq!(refusals(400, 1, 5) + refusals(200, 1, 100), 0, "calm again");
    }
}
