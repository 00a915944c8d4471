//! The chunks of a snapshot that have not been acknowledged.
//!
//! Invariant: they are bounded in number and in bytes, and one is sent again only once the receiver has answered a later message.
//!
//! The receiver takes chunks in order only, and answers each with the number of the last that it took. When nothing has been
//! acknowledged for a while, a question follows the chunks. If its answer comes first, the oldest chunk is sent again alone, and
//! the rest once that has been acknowledged.

use crate::transport::encoded_size;
use crate::transport::message::Chunk;
use leasehold_machine::timing::MS;
use std::collections::VecDeque;

/// Enough for the default throttle on a round trip of 80 ms.
pub(super) const MAX_BYTES: usize = 4 << 20;
const MAX_CHUNKS: usize = 256;

/// Before a question, and between two.
const PATIENCE: u64 = 200 * MS;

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
    /// When each of those left that are on their way.
    sent: VecDeque<u64>,
    /// One chunk at a time, until the next is acknowledged.
    probing: bool,
    ask_at: u64,
    /// A question is out, and no chunk may follow it.
    is_asking: bool,
    progress_at: u64,
    /// The last answer since the last question named less than an earlier one.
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
        !self.probing && self.sent.len() == self.chunks.len() && self.sent.len() < MAX_CHUNKS && self.bytes < MAX_BYTES
    }

    pub fn push(&mut self, chunk: Chunk) {
        let bytes = encoded_size(&chunk);
        self.bytes += bytes;
        self.total_bytes += bytes as u64;
        self.chunks.push_back((chunk, bytes));
    }

    /// The chunk to send now, with its number and size.
    pub fn next(&mut self, now: u64) -> Option<(u64, Chunk, usize)> {
        let at = self.sent.len();
        let (chunk, bytes) = self.chunks.get(at).filter(|_| at == 0 || !self.probing && !self.is_asking)?;
        if at == 0 {
            self.ask_at = now + PATIENCE;
        }
        self.sent.push_back(now);
        Some((self.first + at as u64, chunk.clone(), *bytes))
    }

    /// The number of the question to send now, if one is due. It is when the last chunk left.
    pub fn question(&mut self, now: u64) -> Option<u64> {
        let last = *self.sent.back().filter(|_| now >= self.ask_at)?;
        (self.ask_at, self.is_asking, self.behind) = (now + PATIENCE, true, false);
        Some(last)
    }

    /// The receiver has answered that question, so it has dropped or missed what it has not acknowledged.
    pub fn answered(&mut self, question: u64) {
        if self.is_asking && self.sent.back() == Some(&question) {
            self.sent.clear();
            (self.is_asking, self.probing) = (false, true);
        }
    }

    /// Whether `number` is that of a chunk in the window.
    pub fn holds(&self, number: u64) -> bool {
        (self.first..self.first + self.chunks.len() as u64).contains(&number)
    }

    /// The receiver has taken every chunk up to `number`. Returns when the last of them left, if that is news.
    pub fn acknowledge(&mut self, number: u64, now: u64) -> Option<u64> {
        self.behind = number < self.first.saturating_sub(1);
        let count = self.holds(number).then(|| (number - self.first) as usize + 1)?;
        self.bytes -= self.chunks.drain(..count).map(|(_, bytes)| bytes).sum::<usize>();
        (self.first, self.probing, self.is_asking) = (number + 1, false, false);
        (self.progress_at, self.ask_at) = (now, now + PATIENCE);
        self.sent.drain(..count.min(self.sent.len())).next_back()
    }

    pub fn is_stuck(&self, now: u64) -> bool {
        now >= self.progress_at + STUCK
    }

    /// A late copy of the first chunk can begin a transfer again at a receiver that has given it up.
    pub fn is_forgotten(&self, now: u64) -> bool {
        self.behind && now >= self.ask_at && now >= self.progress_at + FORGETFUL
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

    /// Those that go once a question that is due has been answered.
    fn repeat(window: &mut Window, now: u64) -> Vec<u64> {
        window.question(now).into_iter().for_each(|question| window.answered(question));
        send(window, now, 1 << 20)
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
    fn a_chunk_that_is_late_is_not_sent_again_and_many_answers_bring_one_copy() {
        let mut window = begun();
        send(&mut window, MS, 1 << 20);
        let questions = [2, 4, 6].map(|rounds| window.question(rounds * PATIENCE).expect("it is due"));
        assert!(send(&mut window, 6 * PATIENCE, 1 << 20).is_empty());
        let copies = questions.map(|question| {
            window.answered(question);
            send(&mut window, 7 * PATIENCE, 1 << 20)
        });
        assert_eq!(copies.concat(), [1]);
    }

    #[test]
    fn after_a_loss_one_chunk_probes_and_the_rest_follow_its_answer() {
        let mut window = begun();
        send(&mut window, 0, 1 << 20);
        window.acknowledge(1, 0);
        assert_eq!(repeat(&mut window, PATIENCE), [2]);
        assert_eq!(repeat(&mut window, 2 * PATIENCE), [2]);
        window.acknowledge(2, 2 * PATIENCE);
        assert_eq!(send(&mut window, 2 * PATIENCE, 1 << 20), [3, 4, 5, 6]);
    }

    #[test]
    fn a_receiver_that_has_begun_again_is_told_from_a_late_answer_and_from_a_slow_disk() {
        let answering = |answer: fn(u64) -> Option<u64>| {
            let mut window = begun();
            send(&mut window, 0, 1 << 20);
            window.acknowledge(3, 0);
            (0..20).any(|round| {
                repeat(&mut window, round * PATIENCE);
                answer(round).into_iter().for_each(|number| _ = window.acknowledge(number, round * PATIENCE));
                window.is_forgotten((round + 1) * PATIENCE)
            })
        };
        assert!(answering(|_| Some(0)));
        assert!(!answering(|round| (round == 0).then_some(1)));
        assert!(!answering(|_| Some(3)));
    }
}
