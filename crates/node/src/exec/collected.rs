//! What a leader knows of the [notes](super::notes) that the other replicas have for it.
//!
//! Invariant: a lease ends only once each replica has delivered what it had noted by then, has nothing on its way, or has
//! been left behind.
//!
//! Each follower gives its [word](NotesSent) with every answer to Raft's heartbeats. That cuts both ways. Notes that are
//! held back put off expiry, and once all are in, the grace after an outage has nothing to wait for.

use super::courier::{MOST_BATCHES, PATIENCE};
use crate::raft::Consensus;
use crate::transport::message::NotesSent;
use leasehold_machine::timing::{MS, OUTAGE};
use leasehold_proto::{LeaseTime, NodeId};

/// After an outage a follower may have all its batches to send, and no handoff is promised.
const AFTER_OUTAGE: u64 = MOST_BATCHES as u64 * PATIENCE;

struct Peer {
    id: NodeId,
    heard_at: u64,
    word: NotesSent,
}

/// For one term.
#[derive(Default)]
pub(super) struct Collected {
    began_at: u64,
    peers: Vec<Peer>,
}

impl Collected {
    pub fn new(now: u64) -> Collected {
        Collected { began_at: now, peers: Vec::new() }
    }

    fn get(&self, id: NodeId) -> Option<&Peer> {
        self.peers.iter().find(|peer| peer.id == id)
    }

    fn entry(&mut self, now: u64, id: NodeId) -> &mut Peer {
        let at = self.peers.iter().position(|peer| peer.id == id).unwrap_or_else(|| {
            let word = NotesSent { has_more: true, ..NotesSent::default() };
            self.peers.push(Peer { id, heard_at: now, word });
            self.peers.len() - 1
        });
        &mut self.peers[at]
    }

    pub fn hear_peer(&mut self, now: u64, from: NodeId) {
        self.entry(now, from).heard_at = now;
    }

    pub fn hear_word(&mut self, now: u64, from: NodeId, word: NotesSent) {
        let known = &mut self.entry(now, from).word;
        *known = NotesSent { through: word.through.max(known.through), ..word };
    }

    /// Returns up to when that peer had delivered its notes before this batch.
    pub fn hear_batch(&mut self, now: u64, from: NodeId, through: LeaseTime) -> LeaseTime {
        let known = &mut self.entry(now, from).word.through;
        std::mem::replace(known, through.max(*known))
    }

    fn answering(&self, raft: &Consensus, micros: u64) -> impl Iterator<Item = NotesSent> {
        raft.followers().iter().filter(move |it| it.is_answering(micros)).filter_map(|it| Some(self.get(it.id)?.word))
    }

    /// From when on a follower may have notes that are still to come. One that keeps them for as long as an outage takes is
    /// left behind, unless the other does too. That time counts from `since` at the earliest.
    pub fn first_held(
        &self,
        raft: &Consensus,
        (micros, now): (u64, LeaseTime),
        since: u64,
        outage_ended_at: Option<u64>,
    ) -> Option<LeaseTime> {
        let waits_until = outage_ended_at.map_or(0, |at| at + AFTER_OUTAGE).max(since + OUTAGE);
        let is_late = |it: &NotesSent| it.has_more && micros > waits_until && it.through + OUTAGE / MS < now;
        let held = self.answering(raft, micros).filter(|it| it.has_more);
        if self.answering(raft, micros).all(|it| is_late(&it)) {
            return held.map(|it| it.through).max();
        }
        held.filter(|it| !is_late(it)).map(|it| it.through).min()
    }

    /// Whether a follower that has lost no notes is in touch. Of the two replicas that had each note, a majority then has one.
    pub fn has_witness(&self, raft: &Consensus, micros: u64) -> bool {
        raft.followers().is_empty() || self.answering(raft, micros).any(|it| it.is_whole)
    }

    /// Up to when all `others` have delivered their notes, but for those that have been silent in this term `since` then.
    pub fn all_through(&self, others: &[NodeId], since: u64) -> LeaseTime {
        let through = |&id| match self.get(id) {
            None if self.began_at < since => LeaseTime::MAX,
            Some(peer) if peer.heard_at < since => LeaseTime::MAX,
            Some(peer) if peer.word.is_whole => peer.word.through,
            _ => 0,
        };
        others.iter().map(through).min().unwrap_or(LeaseTime::MAX)
    }
}
