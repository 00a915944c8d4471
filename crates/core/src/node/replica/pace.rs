//! Spaces a busy leader's batches where rounds are slow.
//!
//! Each batch costs four packets and three syncs however little it holds. Where a round takes
//! milliseconds, letting the next batch fill for a quarter of one adds little to the wait and removes
//! most of that work. A leader with nothing on its way never waits.

/// Rounds quicker than this are not paced: there the wait would show, and the packets are cheap.
const SLOW_ROUND_MICROS: u64 = 2_000;
const LONGEST_GAP_MICROS: u64 = 1_200;

#[derive(Default)]
pub(super) struct Pace {
    /// A moving average of how long answers take to become certain.
    round_micros: u64,
    last_sent: u64,
}

impl Pace {
    pub fn sent(&mut self, now: u64) {
        self.last_sent = now;
    }

    pub fn answered(&mut self, took: u64) {
        self.round_micros = (7 * self.round_micros + took) / 8;
    }

    /// The earliest time for the next batch, while another is on its way.
    pub fn next(&self) -> u64 {
        if self.round_micros < SLOW_ROUND_MICROS {
            return 0;
        }
        self.last_sent + (self.round_micros / 4).min(LONGEST_GAP_MICROS)
    }
}
