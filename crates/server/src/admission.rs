//! Decides when the node refuses new transactions.
//!
//! Invariant: a burst is served in full, and a backlog that lasts is not allowed to grow.
//!
//! The measure is the time that the loop has spent on clients since it last had none waiting. A burst may run that up
//! to [`BURST_MICROS`]. Past it the node is overloaded, and from then on refuses new work whenever it is a little
//! behind, which keeps the loop busy and the queue short. A calm spell restores the allowance.

const BURST_MICROS: u64 = 150_000;
const STANDING_MICROS: u64 = 6_000;
const CALM_MICROS: u64 = 1_000_000;
/// A round that took longer was held up, by a pause or by one large request, which says nothing about the load.
const ROUND_MICROS: u64 = 10_000;

#[derive(Default)]
pub struct Admission {
    behind: u64,
    strict_until: u64,
}

impl Admission {
    /// Whether to refuse in the next round, after one that `took` this long and left clients waiting or not.
    pub fn after_round(&mut self, now: u64, took: u64, backlog: bool) -> bool {
        self.behind = if backlog { self.behind + took.min(ROUND_MICROS) } else { 0 };
        let refusing = self.behind > if now < self.strict_until { STANDING_MICROS } else { BURST_MICROS };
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
        let mut run = |millis: u64, backlog| {
            let rounds = (0..millis).map(|_| {
                now += 1_000;
                admission.after_round(now, 1_000, backlog)
            });
            rounds.filter(|&refusing| refusing).count()
        };
        assert_eq!([run(100, true), run(1, false), run(100, true)], [0, 0, 0]);
        assert_eq!([run(100, true), run(1, false), run(20, true)], [50, 0, 14]);
        assert_eq!([run(1_000, false), run(100, true)], [0, 0]);
    }
}
