//! Takes a replica's [notes](super::notes) to one peer: its leader, or another replica if it leads itself or has no leader.
//!
//! Invariant: at most one batch is on its way, and none is sent again before the peer has answered a later one.
//!
//! So a late link is sent less, and not more: while a note waits here, its coordinator's next ones replace it. A batch of
//! more than a packet takes the lane of snapshots, where nothing of Raft's waits behind it. An empty one follows it on
//! Raft's lane if it is late. If that is answered first, the batch is lost or its lane is stuck, and no lease may wait for that.

use super::notes::{Notes, Queue};
use crate::io::Io;
use crate::raft::Consensus;
use crate::transport::encoded_size;
use crate::transport::message::{Body, NoteBatch};
use leasehold_machine::timing::{ELECTION_TIMEOUT, MS};
use leasehold_proto::format::New;
use leasehold_proto::{LeaseTime, NodeId};

/// A batch takes this much memory, or more if all notes would not fit in so many.
const BATCH_BYTES: usize = 32 << 10;
pub const MOST_BATCHES: usize = 12;

/// So much fits in a packet with its headers.
const SMALL_BYTES: usize = 1_000;

/// For the answer to a batch, before an empty one follows.
pub const PATIENCE: u64 = 300 * MS;

/// Batches keep to Raft's lane for so long after one has been passed.
const DETOUR: u64 = 5_000 * MS;

struct Journey {
    to: NodeId,
    sent_at: u64,
    asks_at: u64,
}

#[derive(Default)]
pub(super) struct Courier {
    /// The leader, with its term, that has been given all notes but the unsent ones.
    leader: Option<(NodeId, u64)>,
    journey: Option<Journey>,
    /// Which peer is next, if no leader is to have them.
    turn: usize,
    avoids_bulk_until: u64,
}

impl Courier {
    /// Returns whether the leader that it has heard of may lack some of the notes that have been sent.
    pub fn follow(&mut self, raft: &Consensus) -> bool {
        let leader = raft.leader().map(|leader| (leader, raft.term()));
        let is_new = std::mem::replace(&mut self.leader, leader) != leader;
        self.journey.take_if(|_| is_new);
        is_new
    }

    pub fn is_following(&self, raft: &Consensus) -> bool {
        self.leader.is_some_and(|(leader, term)| raft.leader() == Some(leader) && raft.term() == term)
    }

    /// The peer has the batch that left at `sent_at`.
    pub fn hear(&mut self, now: u64, notes: &mut Notes, from: NodeId, sent_at: u64) {
        match self.journey.take_if(|it| it.to == from && it.sent_at <= sent_at) {
            Some(journey) if journey.sent_at == sent_at => notes.delivered(),
            Some(_) => {
                self.avoids_bulk_until = now + DETOUR;
                notes.take_back();
            }
            None => {}
        }
    }

    pub fn send(&mut self, io: &mut Io, raft: &mut Consensus, notes: &mut Notes, queue: Queue, now: LeaseTime) {
        let leader = raft.leader().filter(|&leader| leader != io.id);
        if let Some(Journey { to, sent_at, asks_at }) = &mut self.journey {
            let distance = io.transport.distances.of(*to);
            if io.now < *asks_at + distance {
                return;
            } else if leader.is_some() || io.now < *sent_at + 2 * ELECTION_TIMEOUT + distance {
                *asks_at = io.now + PATIENCE;
                let empty = NoteBatch { sent_at: io.now, heartbeats: Vec::new(), through: 0, is_bulk: false };
                return raft.send(*to, Body::Notes(New(Box::new(empty))));
            }
            (self.journey, self.turn) = (None, self.turn + 1);
            notes.take_back();
        }
        if !notes.has_any(queue) {
            return;
        }
        let Some(to) = leader.or_else(|| self.peer(io, raft)) else { return };
        let heartbeats = notes.next_batch(io.now, now, queue, BATCH_BYTES.max(notes.bytes / MOST_BATCHES));
        if heartbeats.is_empty() {
            return;
        }
        self.leader.take_if(|_| raft.leader().is_none());
        let through = if self.is_following(raft) { notes.first_unsent(io.now, now).unwrap_or(now) } else { 0 };
        let is_bulk = io.now >= self.avoids_bulk_until && encoded_size(&heartbeats) > SMALL_BYTES;
        self.journey = Some(Journey { to, sent_at: io.now, asks_at: io.now + PATIENCE });
        raft.send(to, Body::Notes(New(Box::new(NoteBatch { sent_at: io.now, heartbeats, through, is_bulk }))));
    }

    fn peer(&self, io: &Io, raft: &Consensus) -> Option<NodeId> {
        let others = raft.others(io);
        let in_turn = others.iter().cycle().skip(self.turn % others.len().max(1)).take(others.len());
        in_turn.copied().min_by_key(|&peer| io.transport.is_silent(io.now, peer))
    }
}
