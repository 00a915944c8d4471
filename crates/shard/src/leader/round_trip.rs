//! How long a leader's entries take to be applied when nothing queues.

/// The least is taken of one to two times so many samples.
const SAMPLES: u32 = 32;

#[derive(Default)]
pub struct RoundTrip {
    /// The entry that is being timed, and when it left, on the node's clock.
    timed: Option<(u64, u64)>,
    /// The newer first.
    least: [Option<u64>; 2],
    samples: u32,
}

impl RoundTrip {
    pub fn micros(&self) -> u64 {
        self.least.into_iter().flatten().min().unwrap_or(0)
    }

    /// One entry is timed at a time.
    pub fn left(&mut self, entry: u64, micros: u64) {
        self.timed.get_or_insert((entry, micros));
    }

    pub fn applied(&mut self, entry: u64, micros: u64) {
        let Some((_, left)) = self.timed.take_if(|&mut (timed, _)| timed <= entry) else { return };
        if self.samples.is_multiple_of(SAMPLES) {
            self.least = [None, self.least[0]];
        }
        self.samples = self.samples.wrapping_add(1);
        self.least[0] = self.least[0].into_iter().chain([micros.saturating_sub(left)]).min();
    }
}
