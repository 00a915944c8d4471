//! How much a reactor has lately sent, to peers and clients.

use leasehold_machine::timing::MS;

const SPAN: u64 = 100 * MS;
const SPANS: usize = 32;

#[derive(Default)]
pub struct Meter {
    /// The newest first.
    bytes: [u64; SPANS],
    newest_began: u64,
}

impl Meter {
    pub fn add(&mut self, now: u64, bytes: usize) {
        let passed = (now - self.newest_began) / SPAN;
        if passed > 0 {
            let passed = SPANS.min(passed as usize);
            self.bytes.rotate_right(passed);
            self.bytes[..passed].fill(0);
            self.newest_began = now - now % SPAN;
        }
        self.bytes[0] += bytes as u64;
    }

    /// The bytes in each `unit` of time, on average over the last `time` and a little before.
    pub fn rate(&self, time: u64, unit: u64) -> u64 {
        let spans = SPANS.min((time / SPAN) as usize + 2);
        self.bytes[..spans].iter().sum::<u64>() * unit / ((spans as u64 - 1) * SPAN)
    }
}
