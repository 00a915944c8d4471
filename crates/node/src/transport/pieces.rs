//! Sends a large append in pieces, each once the last has arrived.
//!
//! Invariant: a group's work reaches a peer in the order in which it was sent.
//!
//! One entry can take a narrow link for longer than an election timeout, and heartbeats would wait behind it in the
//! network. So it waits here, where heartbeats and other groups pass it. Pieces grow while they arrive promptly, so on a
//! wide link nothing is cut after the first.
//!
//! A piece holds its group up for a round trip. So it has room for what small appends have lately carried in two, or a long link would
//! carry far less than its load from the first burst on, and the backlog would keep the appends large.

use super::message::{Body, Part};
use leasehold_machine::timing::MS;
use leasehold_proto::frames::{self, Size};
use leasehold_proto::{Bytes, GroupId, wire};
use std::collections::VecDeque;

/// An append that is no larger is never cut.
const LARGE_BYTES: usize = 192 << 10;
const PIECE_BYTES: std::ops::RangeInclusive<usize> = 64 << 10..=Size::PEER.bytes;

/// How much longer than the link's quickest recent round trip a piece should take. A busy peer is not as slow as the least.
const QUEUE: std::ops::Range<u64> = 40 * MS..100 * MS;

/// After this long without an answer the rest follows at once. After as long without a large append, pieces start small.
const PATIENCE: u64 = 1_000 * MS;

/// Small appends are counted for so long at a time. The most that they have carried fades by an eighth in each.
const SPAN: u64 = 1_000 * MS;

/// The append that is being cut.
struct Cut {
    /// When its first piece left.
    id: u64,
    frame: Bytes,
    sent: usize,
    /// Of the piece that is on its way.
    sent_at: Option<u64>,
}

/// For one peer.
#[derive(Default)]
pub struct Outgoing {
    /// Each with since when it waits. The first stays until its last piece has left.
    queue: VecDeque<(GroupId, Part, u64)>,
    cut: Option<Cut>,
    /// How often the least piece has been doubled.
    doublings: u32,
    large_at: u64,
    /// The bytes of small appends in this span, when it began, and the most of a recent one.
    small: u64,
    span_began: u64,
    carried: u64,
}

pub fn bytes_of(part: &Part) -> usize {
    let Part::Replica { body: Body::Append { entries, .. }, .. } = part else { return 0 };
    entries.iter().map(|entry| entry.data.len()).sum()
}

pub fn is_large(part: &Part) -> bool {
    bytes_of(part) > LARGE_BYTES
}

impl Outgoing {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn holds(&self, group: GroupId) -> bool {
        self.queue.iter().any(|(held, ..)| *held == group)
    }

    pub fn push(&mut self, now: u64, group: GroupId, part: Part) {
        self.queue.push_back((group, part, now));
    }

    /// A small append of so many bytes leaves as it is.
    pub fn note_small(&mut self, now: u64, bytes: usize) {
        self.end_spans(now);
        self.small += bytes as u64;
    }

    fn end_spans(&mut self, now: u64) {
        let ended = (now - self.span_began) / SPAN;
        if ended > 0 {
            let faded = |bytes: u64, spans: u64| (0..spans.min(256)).fold(bytes, |it, _| it * 7 / 8);
            self.carried = faded(self.carried, ended).max(faded(std::mem::take(&mut self.small), ended - 1));
            self.span_began += ended * SPAN;
        }
    }

    /// How long the oldest part has waited.
    pub fn wait(&self, now: u64) -> u64 {
        self.queue.front().map_or(0, |(.., since)| now - since)
    }

    fn piece_bytes(&self, quickest: u64) -> usize {
        let on_the_way = (2 * self.carried * quickest / SPAN) as usize;
        (PIECE_BYTES.start() << self.doublings).max(on_the_way).min(*PIECE_BYTES.end())
    }

    /// What may leave now. Nothing waits for a link that `is_silent`, and one that `is_late` gets small pieces again.
    pub fn next(&mut self, now: u64, quickest: u64, is_silent: bool, is_late: bool) -> Option<Part> {
        // All at once, a slow peer's backlog would fill this node's own link. Raft sends again what is lost.
        if is_silent {
            self.queue.truncate(1);
        }
        self.end_spans(now);
        let (_, part, _) = self.queue.front()?;
        if self.cut.is_none() && is_large(part) {
            if now > std::mem::replace(&mut self.large_at, now) + PATIENCE || is_late {
                self.doublings = 0;
            }
            self.carried >>= u32::from(is_late);
            if !is_silent && bytes_of(part) > self.piece_bytes(quickest) {
                let mut frame = Vec::new();
                wire::encode(part, &mut frame);
                self.cut = Some(Cut { id: now, frame: frame.into(), sent: 0, sent_at: None });
            }
        }
        let piece_bytes = self.piece_bytes(quickest);
        let Some(cut) = &mut self.cut else { return self.queue.pop_front().map(|(_, part, _)| part) };
        let most = match cut.sent_at {
            Some(at) if !is_silent && now < at + PATIENCE => return None,
            Some(_) => cut.frame.len(),
            None => piece_bytes,
        };
        let (id, offset) = (cut.id, cut.sent);
        (cut.sent, cut.sent_at) = (cut.frame.len().min(offset + most), Some(now));
        let bytes = cut.frame.slice(offset..cut.sent);
        if cut.sent == cut.frame.len() {
            (_, self.cut) = (self.queue.pop_front(), None);
        }
        Some(Part::Piece { id, offset: offset as u32, bytes })
    }

    /// The append `id` has arrived up to `through`.
    pub fn arrived(&mut self, now: u64, quickest: u64, id: u64, through: u32) {
        let cut = self.cut.as_mut().filter(|cut| (cut.id, cut.sent) == (id, through as usize));
        let Some(took) = cut.and_then(|cut| cut.sent_at.take()).map(|at| now - at) else { return };
        if took > quickest + QUEUE.end {
            self.doublings = self.doublings.saturating_sub(1);
        } else if took < quickest + QUEUE.start && self.piece_bytes(0) < *PIECE_BYTES.end() {
            self.doublings += 1;
        }
    }
}

/// From one peer.
#[derive(Default)]
pub struct Incoming {
    id: u64,
    frame: Vec<u8>,
}

impl Incoming {
    /// Returns the append once it is whole. One that lacks a piece is lost.
    pub fn add(&mut self, id: u64, offset: u32, bytes: &[u8]) -> Option<Part> {
        if offset == 0 && id != self.id {
            *self = Incoming { id, frame: Vec::new() };
        }
        if (id, offset as usize) != (self.id, self.frame.len()) {
            return None;
        }
        self.frame.extend_from_slice(bytes);
        let whole = frames::decode::<Part>(&self.frame, Size::PEER).transpose()?;
        self.frame = Vec::new();
        whole.ok().map(|(part, _)| part).filter(|part| matches!(part, Part::Replica { .. }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::exec::Reading;
    use crate::transport::message::Gossip;
    use leasehold_machine::disk::Entry;

    fn append(bytes: usize) -> Part {
        let (members, incarnations, clock) = (Default::default(), Default::default(), Reading::default());
        let gossip = Gossip {
            clock,
            in_doubt: false,
            congestion: None,
            free_mib: 0,
            wants_log: false,
            risked: 0,
            is_accounted_for: Default::default(),
            members,
            incarnations,
        };
        let entries = vec![Entry { index: 2, term: 2, members: false, data: vec![7; bytes].into() }];
        Part::Replica { group: 0, term: 2, gossip, body: Body::Append { prev: members, commit: 0, entries } }
    }

    /// The sizes in KiB of the pieces of two large appends, if each is answered after `took`. A small one follows them.
    fn pieces(took: u64, is_answered: bool) -> Vec<usize> {
        let (mut outgoing, mut incoming, mut now) = (Outgoing::default(), Incoming::default(), MS);
        let (sent, mut sizes, mut received) = ([append(300 << 10), append(200 << 10), append(1)], vec![], vec![]);
        sent.iter().for_each(|part| outgoing.push(now, 0, part.clone()));
        while outgoing.holds(0) {
            let next = outgoing.next(now, MS, false, false);
            now += took;
            let Some(Part::Piece { id, offset, bytes }) = next else {
                received.extend(next);
                continue;
            };
            sizes.push(bytes.len() >> 10);
            received.extend([(); 2].into_iter().filter_map(|()| incoming.add(id, offset, &bytes)));
            if is_answered {
                outgoing.arrived(now, MS, id, offset + bytes.len() as u32);
            }
        }
        assert!(received == sent);
        sizes
    }

    #[test]
    fn pieces_stay_small_on_a_narrow_link_and_end_on_a_wide_or_silent_one() {
        assert_eq!(pieces(50 * MS, true), [64, 64, 64, 64, 44, 64, 64, 64, 8]);
        assert_eq!(pieces(2 * MS, true), [64, 128, 108]);
        assert_eq!(pieces(50 * MS, false), [64, 236, 64, 136]);
    }
}
