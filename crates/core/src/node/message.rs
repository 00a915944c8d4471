//! What nodes say to each other. Any message may be lost, repeated, late or out of order.

use super::clock::Reading;
use super::disk::Entry;
use super::record::{LogEnd, Members};
use crate::machine::{GroupMessage, ReplyTo};
use crate::rows::Put;
use leasehold_proto::wire::Lane;
use leasehold_proto::*;
use serde::{Deserialize, Serialize};

/// Terms, indexes and clocks from a peer are below this, so arithmetic on them cannot overflow.
pub(super) const MAX_NUMBER: u64 = 1 << 62;

/// All that one node has for another on one lane after a round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerMessage {
    pub cluster: u64,
    pub from: NodeId,
    pub to: NodeId,
    /// Of the sender's map.
    pub(super) epoch: u64,
    /// A number that the sender changes often, so an echo of it shows that a message is recent.
    pub(super) challenge: u32,
    /// The last `challenge` that the sender heard from the receiver.
    pub(super) echo: u32,
    pub(super) issued: Issued,
    pub(super) parts: Vec<Part>,
}

impl PeerMessage {
    /// The clients' requests that it carries.
    pub fn relayed(&self) -> impl Iterator<Item = (GroupId, &Request)> {
        self.parts.iter().filter_map(Part::relayed)
    }

    /// Moves each of those that is `chosen` into a message of its own.
    pub fn split_off(&mut self, chosen: impl Fn(GroupId, &Request) -> bool) -> Vec<PeerMessage> {
        let is_chosen = |part: &mut Part| part.relayed().is_some_and(|(group, request)| chosen(group, request));
        let parts: Vec<_> = self.parts.extract_if(.., is_chosen).collect();
        parts.into_iter().map(|part| PeerMessage { parts: vec![part], ..*self }).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Part {
    /// Between the replicas of a group.
    Replica {
        group: GroupId,
        term: u64,
        gossip: Gossip,
        body: Body,
    },
    /// Who leads which group. Also a sign of life, so it may be empty.
    Leaders(Vec<Leadership>),
    /// `starts` are the founders', while the map is the first.
    Map {
        map: Box<ClusterMap>,
        starts: Vec<u64>,
    },
    /// For a group's leader. A replica that does not lead passes it on while `hops` are left.
    ForLeader {
        group: GroupId,
        hops: u8,
        work: Work,
    },
    /// To the witness of a request to the oracle, and back with its meta replica's term.
    AskTerm {
        id: u64,
    },
    Term {
        id: u64,
        term: u64,
    },
    /// For a client that the receiver relays for.
    Notice {
        connection: u64,
        notice: Notice,
    },
    /// The same for a client of the node `to`, which the sender may have no link to.
    NoticeFor {
        to: NodeId,
        connection: u64,
        notice: Notice,
    },
    /// A client that the sender relayed for has gone.
    Closed {
        connection: u64,
    },
}

/// What every message between replicas spreads.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Gossip {
    pub clock: Reading,
    /// As in the sender's record.
    pub risked: u64,
    /// The entry of its members, which is committed. A new voter may be needed before it has heard that.
    pub members: LogEnd,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Leadership {
    pub group: GroupId,
    pub term: u64,
    pub leader: NodeId,
}

/// What only a leader can do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Work {
    Call(ReplyTo, Request),
    Message(GroupMessage),
    /// For the meta group: a group's members have completed this move.
    Moved(Move),
    /// Asks the oracle.
    Timestamp {
        asker: NodeId,
        /// The node that the answer goes back through.
        via: NodeId,
        id: u64,
        witness: Option<NodeId>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Body {
    Append {
        prev_index: u64,
        prev_term: u64,
        commit: u64,
        entries: Vec<Entry>,
    },
    Appended {
        index: u64,
    },
    Rejected {
        index: u64,
        hint: LogEnd,
    },
    /// A pre-vote, and its grant, carry the term that the candidate would have.
    AskVote {
        pre: bool,
        log: LogEnd,
    },
    Vote {
        pre: bool,
        granted: bool,
    },
    /// From a replica that has no leader, or is not heard by it. One that is in touch with a leader names it.
    AskLeader,
    Led {
        leader: NodeId,
    },
    Beat(Beat),
    BeatAck(BeatAck),
    /// Asks whether the sender still leads.
    Confirm {
        round: u64,
    },
    Confirmed {
        round: u64,
    },
    /// The receiver's term is over.
    Stale,
    /// The leader asks for an election at once, which the receiver should win.
    TakeOver,
    /// The leader has stepped down.
    Resigned,
    AskProof {
        nonce: u64,
    },
    Proof {
        nonce: u64,
        report: Box<Report>,
    },
    /// A heartbeat that a replica got at `arrived`. `passed` once it has gone through a second one.
    Note {
        from: ReplyTo,
        beat: Heartbeat,
        arrived: LeaseTime,
        passed: bool,
    },
    Chunk {
        transfer: u64,
        number: u64,
        chunk: Chunk,
    },
    ChunkAck {
        transfer: u64,
        number: u64,
        ack: ChunkAck,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Beat {
    /// The receiver commits this entry if it has it.
    pub commit: LogEnd,
    /// How much log the receiver has acknowledged.
    pub matched: u64,
    /// How much log every member has acknowledged.
    pub everyone: u64,
    /// The leader could send a snapshot.
    pub has_store: bool,
    /// The leader's log begins after this entry.
    pub base: u64,
    /// If the leader does not hear the receiver: a follower that it does hear.
    pub via: Option<NodeId>,
    pub round: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct BeatAck {
    pub round: u64,
    /// Its log is shorter than what it acknowledged.
    pub lost: bool,
    /// It could serve at once.
    pub fit: bool,
    /// The last entry that it has applied.
    pub applied: u64,
    /// It has no usable store.
    pub needs_snapshot: bool,
    /// The index of the members that it goes by.
    pub members: u64,
}

/// What a replica tells one that cannot prove its disk current.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Report {
    pub term: u64,
    pub log: LogEnd,
    /// Its own disk is known to have lost writes.
    pub bad: bool,
    pub members: Members,
    pub proposed: Vec<Members>,
}

/// A snapshot is `Begin`, rows, the checkpoint in pieces, and `End`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Chunk {
    Begin { at: LogEnd, members: Members },
    Rows(Vec<Put>),
    Checkpoint(Bytes),
    End,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum ChunkAck {
    Next,
    /// The receiver can go on from the snapshot's index.
    Done,
    Refused,
}

impl Part {
    fn relayed(&self) -> Option<(GroupId, &Request)> {
        match self {
            Part::ForLeader { group, work: Work::Call(_, request), .. } => Some((*group, request)),
            _ => None,
        }
    }

    pub fn lane(&self) -> Lane {
        match self {
            Part::Replica { body, .. } => match body {
                Body::Append { .. } | Body::Appended { .. } | Body::Rejected { .. } => Lane::Work,
                Body::Confirm { .. } | Body::Confirmed { .. } => Lane::Work,
                Body::Chunk { .. } => Lane::Bulk,
                _ => Lane::Pulse,
            },
            Part::Leaders(_) | Part::Map { .. } => Lane::Pulse,
            Part::Notice { notice: Notice::Reply(Reply { response: Response::Renewed { .. }, .. }), .. } => Lane::Pulse,
            Part::AskTerm { .. } | Part::Term { .. } => Lane::Work,
            Part::ForLeader { .. } | Part::Notice { .. } | Part::NoticeFor { .. } | Part::Closed { .. } => Lane::Work,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::machine::Caller;

    #[test]
    fn only_the_chosen_calls_leave_a_message() {
        let from = ReplyTo { caller: Caller { node: 2, connection: 16 }, id: 9 };
        let call = |group| Part::ForLeader { group, hops: 0, work: Work::Call(from, Request::Activity) };
        let message = |parts| PeerMessage {
            cluster: 7,
            from: 2,
            to: 1,
            epoch: 3,
            challenge: 4,
            echo: 5,
            issued: Issued::default(),
            parts,
        };
        let mut mixed = message(vec![call(0), Part::AskTerm { id: 1 }, call(1), call(2)]);
        assert_eq!(mixed.split_off(|group, _| group != 1), [message(vec![call(0)]), message(vec![call(2)])]);
        assert_eq!(mixed, message(vec![Part::AskTerm { id: 1 }, call(1)]));
    }
}
