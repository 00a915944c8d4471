//! The chunks of a snapshot that have not been acknowledged.
//!
//! Invariant: they are bounded in number and in bytes, and each is sent until the receiver has it.
//!
//! The receiver takes chunks in order only, and answers each with the number of the last that it took. When nothing
//! has been acknowledged for a while, the oldest chunk is sent again alone, and the rest once that has been. So a
//! receiver that is slow, and has lost nothing, is not flooded with copies.

use crate::transport::encoded_size;
use crate::transport::message::Chunk;
use leasehold_machine::timing::MS;
use std::collections::VecDeque;

/// Enough for the default throttle on a round trip of 80 ms.
pub(super) const MAX_BYTES: usize = 4 << 20;
const MAX_CHUNKS: usize = 256;

const RESEND: u64 = 200 * MS;

/// A receiver that answers copies for this long with less than it has acknowledged has begun again.
const FORGETFUL: u64 = 1_000 * MS;

/// A transfer is stuck once its receiver has taken no chunk for this long.
const STUCK: u64 = 5_000 * MS;

#[derive(Default)]
pub(super) struct Window {
    /// Of every chunk that has passed through it.
    pub total_bytes: u64,
    /// The number of the first of `chunks`.
    first: u64,
    chunks: VecDeque<(Chunk, usize)>,
    bytes: usize,
    /// How many of them are on their way.
    sent: usize,
    /// One chunk at a time, until the next is acknowledged.
    probing: bool,
    resend_at: u64,
    progress_at: u64,
    /// The last answer since the oldest chunk was sent named less than an earlier one.
    behind: bool,
}

impl Window {
    pub fn new(begin: Chunk, now: u64) -> Window {
        let mut window = Window { probing: true, progress_at: now, ..Window::default() };
        window.push(begin);
        window
    }

    /// Whether a new chunk would be the next to go.
    pub fn wants_more(&self) -> bool {
        !self.probing && self.sent == self.chunks.len() && self.sent < MAX_CHUNKS && self.bytes < MAX_BYTES
    }

    pub fn push(&mut self, chunk: Chunk) {
        let bytes = encoded_size(&chunk);
        self.bytes += bytes;
        self.total_bytes += bytes as u64;
        self.chunks.push_back((chunk, bytes));
    }

    /// The chunk to send now, with its number and size.
    pub fn next(&mut self, now: u64) -> Option<(u64, Chunk, usize)> {
        if self.sent > 0 && now >= self.resend_at {
            (self.sent, self.probing, self.behind) = (0, true, false);
        }
        let (chunk, bytes) = self.chunks.get(self.sent).filter(|_| self.sent == 0 || !self.probing)?;
        if self.sent == 0 {
            self.resend_at = now + RESEND;
        }
        self.sent += 1;
        Some((self.first + self.sent as u64 - 1, chunk.clone(), *bytes))
    }

    /// Whether `number` is that of a chunk in the window.
    pub fn holds(&self, number: u64) -> bool {
        (self.first..self.first + self.chunks.len() as u64).contains(&number)
    }

    /// The receiver has taken every chunk up to `number`.
    pub fn acknowledge(&mut self, number: u64, now: u64) {
        self.behind = number < self.first.saturating_sub(1);
        if self.holds(number) {
            let count = (number - self.first) as usize + 1;
            self.bytes -= self.chunks.drain(..count).map(|(_, bytes)| bytes).sum::<usize>();
            (self.first, self.sent, self.probing) = (number + 1, self.sent.saturating_sub(count), false);
            (self.progress_at, self.resend_at) = (now, now + RESEND);
        }
    }

    pub fn is_stuck(&self, now: u64) -> bool {
        now >= self.progress_at + STUCK
    }

    /// A late copy of the first chunk can begin a transfer again at a receiver that has given it up.
    pub fn is_forgotten(&self, now: u64) -> bool {
        self.behind && now >= self.resend_at && now >= self.progress_at + FORGETFUL
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The numbers that go at `now`, with new chunks of `bytes` whenever there is room.
    fn send(window: &mut Window, now: u64, bytes: usize) -> Vec<u64> {
        let next = || {
            if window.wants_more() {
                window.push(Chunk::Checkpoint(vec![0; bytes].into()));
            }
            Some(window.next(now)?.0)
        };
        std::iter::from_fn(next).collect()
    }

    fn begun() -> Window {
        let mut window = Window::new(Chunk::End, 0);
        assert_eq!(send(&mut window, 0, 1), [0], "nothing follows the first chunk until it is taken");
        window.acknowledge(0, 0);
        window
    }

    #[test]
    fn it_is_bounded_in_chunks_and_in_bytes() {
        assert_eq!(send(&mut begun(), 0, 1).len(), MAX_CHUNKS);
        let mut window = begun();
        assert_eq!(send(&mut window, 0, 1 << 20), [1, 2, 3, 4]);
        window.acknowledge(2, MS);
        window.acknowledge(9, MS);
        assert_eq!(send(&mut window, MS, 1 << 20), [5, 6]);
    }

    #[test]
    fn after_a_loss_one_chunk_probes_and_the_rest_follow_its_answer() {
        let mut window = begun();
        send(&mut window, 0, 1 << 20);
        window.acknowledge(1, 0);
        assert_eq!(send(&mut window, RESEND, 1 << 20), [2]);
        assert_eq!(send(&mut window, 2 * RESEND, 1 << 20), [2]);
        window.acknowledge(2, 2 * RESEND);
        assert_eq!(send(&mut window, 2 * RESEND, 1 << 20), [3, 4, 5, 6]);
    }

    #[test]
    fn a_receiver_that_has_begun_again_is_told_from_a_late_answer_and_from_a_slow_disk() {
        let answering = |answer: fn(u64) -> Option<u64>| {
            let mut window = begun();
            send(&mut window, 0, 1 << 20);
            window.acknowledge(3, 0);
            (0..20).any(|round| {
                send(&mut window, round * RESEND, 1 << 20);
                answer(round).into_iter().for_each(|number| window.acknowledge(number, round * RESEND));
                window.is_forgotten((round + 1) * RESEND)
            })
        };
        assert!(answering(|_| Some(0)));
        assert!(!answering(|round| (round == 0).then_some(1)));
        assert!(!answering(|_| Some(3)));
    }
}
