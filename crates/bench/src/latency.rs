//! Latency histograms, in which a refusal is slower than any answer.

use crate::clock::{Micros, SECOND, in_ms};
use hdrhistogram::Histogram;

/// What a refusal is recorded as.
pub const REFUSAL: Micros = 3_600 * SECOND;

#[derive(Clone)]
pub struct Latencies(Histogram<u32>);

impl Default for Latencies {
    fn default() -> Latencies {
        Latencies(Histogram::new(3).expect("three figures are supported"))
    }
}

impl Latencies {
    pub fn record(&mut self, took: Micros) {
        self.0.record(took.clamp(0, REFUSAL) as u64).expect("the histogram grows as needed");
    }

    pub fn add(&mut self, other: &Latencies) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    /// Pairs of an upper bound in ms and a count, in steps of 5% from 1 ms.
    pub fn buckets(&self) -> Vec<(f64, u64)> {
        let buckets = self.0.iter_log(1_000, 1.05).filter(|bucket| bucket.count_since_last_iteration() > 0);
        buckets
            .map(|bucket| (in_ms(bucket.value_iterated_to() as Micros), bucket.count_since_last_iteration()))
            .collect()
    }

    /// `None` if nothing was recorded.
    pub fn ms(&self, quantile: f64) -> Option<f64> {
        (!self.0.is_empty()).then(|| in_ms((self.0.value_at_quantile(quantile) as Micros).min(REFUSAL)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_refusals_in_a_hundred_spoil_the_p99() {
        let mut latencies = Latencies::default();
        assert_eq!(latencies.ms(0.99), None);
        (0..98).for_each(|_| latencies.record(1_000));
        (0..2).for_each(|_| latencies.record(REFUSAL));
        assert_eq!((latencies.ms(0.5), latencies.ms(0.99)), (Some(1.0), Some(3_600_000.0)));
    }
}
