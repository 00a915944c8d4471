//! Spaces a busy leader's batches where rounds are slow.
//!
//! Each batch costs four packets and three syncs however little it holds, and where those are dear they
//! slow every round. So the slower the rounds, the closer a leader comes to one batch at a time. A leader
//! with nothing on its way never waits.

/// The next batch may leave this long before the last is due back. So quicker rounds are not paced.
const OVERLAP_MICROS: u64 = 1_500;
const LONGEST_GAP_MICROS: u64 = 4_000;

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
        self.last_sent + self.round_micros.saturating_sub(OVERLAP_MICROS).min(LONGEST_GAP_MICROS)
    }
}
