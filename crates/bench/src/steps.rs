//! Which step of a checkout its store time went to, for typical checkouts and for the slowest.

use crate::clock::{Micros, in_ms};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::ops::Range;

/// The ratio between the store times of neighbouring buckets.
const BUCKET: f64 = 1.02;

/// The parts of one store time.
#[derive(Clone, Copy, Default)]
pub struct Parts {
    /// From the intended start until the coordinator got to it.
    pub start: Micros,
    pub lock: Micros,
    /// With the time by which the payment's timer was late.
    pub commit: Micros,
}

/// Counts and sums, by store time.
#[derive(Default)]
pub struct Steps(BTreeMap<i32, (u64, Parts)>);

impl Steps {
    pub fn record(&mut self, Parts { start, lock, commit }: Parts) {
        let (count, sum) = self.0.entry(((start + lock + commit).max(1) as f64).log(BUCKET) as i32).or_default();
        *count += 1;
        *sum = Parts { start: sum.start + start, lock: sum.lock + lock, commit: sum.commit + commit };
    }

    /// The mean of each part, over the checkouts between two quantiles of the store time.
    pub fn means_ms(&self, quantiles: Range<f64>) -> Value {
        let all = self.0.values().map(|(count, _)| *count).sum::<u64>() as f64;
        let (from, to) = (quantiles.start * all, quantiles.end * all);
        let mean = |part: fn(&Parts) -> Micros| {
            let (mut below, mut total) = (0.0, 0.0);
            for (count, sum) in self.0.values() {
                let count = *count as f64;
                let within = (to.min(below + count) - from.max(below)).max(0.0);
                total += part(sum) as f64 * within / count;
                below += count;
            }
            (to > from).then(|| in_ms((total / (to - from)).round() as Micros))
        };
        json!({ "start": mean(|sum| sum.start), "lock": mean(|sum| sum.lock), "commit": mean(|sum| sum.commit) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slowest_checkouts_show_their_own_slow_step() {
        let mut steps = Steps::default();
        assert_eq!(steps.means_ms(0.0..1.0), json!({ "start": null, "lock": null, "commit": null }));
        (0..198).for_each(|_| steps.record(Parts { start: 0, lock: 1_000, commit: 2_000 }));
        steps.record(Parts { start: 400_000, lock: 1_000, commit: 2_000 });
        steps.record(Parts { start: 0, lock: 101_000, commit: 2_000 });
        assert_eq!(steps.means_ms(0.45..0.55), json!({ "start": 0.0, "lock": 1.0, "commit": 2.0 }));
        assert_eq!(steps.means_ms(0.99..1.0), json!({ "start": 200.0, "lock": 51.0, "commit": 2.0 }));
    }
}
