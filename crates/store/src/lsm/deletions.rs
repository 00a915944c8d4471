//! Decides when and where a store looks for [`super::gaps`]: after a burst of deletions, and where scans step over many.

use super::version::MIN_GAP_ROWS;
use bytes::Bytes;
use std::time::{Duration, Instant};

/// One deletion in this many is kept as a place to look.
const SAMPLE: u64 = 256;

/// A burst has at least this many samples, and ends with this long a pause. One that goes on is cut at the most.
const MIN_SAMPLES: usize = 16;
const MAX_SAMPLES: usize = 32;
const PAUSE: Duration = Duration::from_millis(50);

/// Stepping over this many deleted rows takes about as long as a small flush.
const WASTED_STEPS: u64 = 50_000;

#[derive(Default)]
pub struct Deletions {
    written: u64,
    samples: Vec<Bytes>,
    last_sampled: Option<Instant>,
    /// These samples go on from a burst that was cut.
    was_cut: bool,
    wasted_steps: u64,
    /// Where scans have begun to step over many.
    scanned: Vec<Bytes>,
}

impl Deletions {
    pub fn written(&mut self, key: &[u8]) {
        if self.written.is_multiple_of(SAMPLE) {
            self.samples.push(Bytes::copy_from_slice(key));
            self.last_sampled = Some(Instant::now());
        }
        self.written += 1;
    }

    /// A scan has stepped over this many deleted rows in a row, from `first` on.
    pub fn stepped_over(&mut self, first: &[u8], steps: u64) {
        if steps >= MIN_GAP_ROWS && self.wasted_steps < WASTED_STEPS {
            self.wasted_steps += steps;
            self.scanned.push(Bytes::copy_from_slice(first));
        }
    }

    /// The keys to look from, if it is time to.
    pub fn take_due(&mut self) -> Option<Vec<Bytes>> {
        let paused = self.last_sampled.is_some_and(|at| at.elapsed() >= PAUSE);
        let has_ended = paused && (self.was_cut || self.samples.len() >= MIN_SAMPLES);
        let was_cut = !paused && self.samples.len() >= MAX_SAMPLES;
        (has_ended || was_cut || self.wasted_steps >= WASTED_STEPS).then(|| {
            let Deletions { samples, scanned, .. } =
                std::mem::replace(self, Deletions { was_cut, ..Deletions::default() });
            [samples, scanned].concat()
        })
    }
}
