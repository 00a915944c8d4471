//! Decides when a value that came from the disk brings its neighbours into the page cache.
//!
//! Invariant: a whole piece of a file is read only after several misses in that piece.
//!
//! A follower reads no rows, so a new leader may find its values gone from the page cache. A page at a time, they take half
//! a minute to come back. But where the rows in use are too many for memory, their neighbours would be read for nothing.
//! So only as many pieces are remembered as would fit there. With many more, each is forgotten before its next miss.

use super::table::PIECE_BYTES;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// They take about as long as reading their whole piece.
const MISSES: u64 = 4;

/// Of a node's value files. Threads that race here only lose a count.
pub struct Misses {
    /// A piece's hash, with its count in the lowest byte.
    slots: Box<[AtomicU64]>,
}

impl Misses {
    pub fn new(memory_bytes: usize) -> Misses {
        Misses { slots: bytemuck::zeroed_slice_box((memory_bytes / PIECE_BYTES as usize).max(1)) }
    }

    /// Returns where the piece begins, if it is now worth reading.
    pub fn note(&self, file: u64, offset: u64) -> Option<u64> {
        let start = offset - offset % PIECE_BYTES;
        let hash = xxh3_64_with_seed(&start.to_le_bytes(), file) >> 8;
        let slot = &self.slots[(hash % self.slots.len() as u64) as usize];
        let last = slot.load(Relaxed);
        let count = if last >> 8 == hash { (last & 0xff) + 1 } else { 1 };
        slot.store((hash << 8) | (count % MISSES), Relaxed);
        (count == MISSES).then_some(start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};
    use std::collections::VecDeque;

    /// Of reads at random in so many pieces: how many miss, and how many pieces are read. Memory has room for 256.
    fn misses_and_pieces(pieces: u64) -> (u64, u64) {
        let (table, mut rng) = (Misses::new(256 * PIECE_BYTES as usize), SmallRng::seed_from_u64(1));
        let (mut cached, mut misses, mut read) = (VecDeque::new(), 0, 0);
        for _ in 0..20_000 {
            let (file, offset) = (rng.random_range(0..4), rng.random_range(0..pieces / 4 * PIECE_BYTES));
            if !cached.contains(&(file, offset / PIECE_BYTES)) {
                misses += 1;
                if let Some(start) = table.note(file, offset) {
                    cached.push_front((file, start / PIECE_BYTES));
                    cached.truncate(256);
                    read += 1;
                }
            }
        }
        (misses, read)
    }

    #[test]
    fn what_fits_in_memory_is_soon_read_whole_and_what_does_not_is_left_alone() {
        for (pieces, most_misses) in [(32, 5 * 32), (256, 14 * 256)] {
            let (misses, read) = misses_and_pieces(pieces);
            assert!((pieces * 95 / 100..=pieces).contains(&read), "{read} of {pieces} read");
            assert!((MISSES * read..most_misses).contains(&misses), "{misses} misses for {pieces}");
        }
        for (pieces, most_percent) in [(4 * 256, 3), (16 * 256, 1)] {
            let (misses, read) = misses_and_pieces(pieces);
            assert!(100 * read < most_percent * misses, "{read} read for {misses} misses");
        }
    }
}
