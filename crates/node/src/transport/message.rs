//! What nodes say to each other. Any message may be lost, repeated, late or out of order.

use super::links::Stamps;
use crate::exec::Reading;
use crate::health::{Delay, Penalty, Steal, Strain};
use crate::map_history::MapDelta;
use crate::mend;
use crate::raft::Receipt;
use crate::record::{Members, RecoveryState};
use leasehold_machine::contract::{GroupMessage, ReplyTo};
use leasehold_machine::disk::Entry;
use leasehold_machine::holes::Batch;
use leasehold_machine::incarnation::Known;
use leasehold_machine::position::LogEnd;
use leasehold_machine::receipts;
use leasehold_machine::receipts::BondId;
use leasehold_proto::wire::Lane;
use leasehold_proto::*;
use serde::{Deserialize, Serialize};

/// All that one node has for another on one lane after a round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerMessage {
    pub cluster: u64,
    pub from: NodeId,
    pub to: NodeId,
    /// The reactor whose table of links the stamps belong to. Each node takes this modulo its number of reactors.
    pub reactor: u8,
    /// The cluster's, as far as the sender has heard. The parts have nothing of a later one.
    pub format: Format,
    /// Of the sender's map.
    pub(crate) epoch: u64,
    pub(crate) recoveries: Digest,
    pub(super) stamps: Stamps,
    pub(crate) issued: Issued,
    /// Present if the parts are on their way round a link that is down.
    pub(super) relay: Option<RelayHeader>,
    pub(crate) parts: Vec<Part>,
}

/// The two ends of a message that a helper relays.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename = "Envelope")]
pub(super) struct RelayHeader {
    pub from: NodeId,
    pub to: NodeId,
    /// The sender doubts the link, and is not just answering the way it was asked. Only then does the receiver answer this
    /// way too, or two nodes that keep talking would relay each other's messages for ever.
    pub doubted: bool,
    pub stamps: Stamps,
}

impl PeerMessage {
    /// For a node that has no link to the sender.
    pub(crate) fn with_map(from: NodeId, to: NodeId, map: &ClusterMap) -> PeerMessage {
        let parts = vec![Part::Map { map: Box::new(map.clone()), starts: Vec::new() }];
        let (stamps, issued) = Default::default();
        PeerMessage {
            cluster: map.cluster,
            from,
            to,
            reactor: 0,
            format: map.format,
            epoch: map.epoch,
            recoveries: map.digest(),
            stamps,
            issued,
            relay: None,
            parts,
        }
    }

    /// The clients' requests that it carries.
    pub fn relayed(&self) -> impl Iterator<Item = (GroupId, &Request)> {
        self.parts.iter().filter_map(Part::relayed)
    }

    /// How many of its parts are from one shard's leader to another's, and how many are coordinators' heartbeats.
    pub fn shard_messages_and_heartbeats(&self) -> (usize, usize) {
        let is_between_shards = |part: &&Part| match part {
            Part::ForLeader { group, work: Work::Message(from, _), .. } => *group != META && from.group != META,
            _ => false,
        };
        (self.parts.iter().filter(is_between_shards).count(), self.parts.iter().map(|it| it.noted().len()).sum())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Part {
    /// Between the replicas of a group.
    Replica {
        group: GroupId,
        term: u64,
        gossip: Gossip,
        body: Body,
    },
    /// Who leads which group. Also a sign of life, so it may be empty.
    Leaders(Vec<Leadership>),
    /// From the meta leader: every other shard is led by its first replica.
    LeaderExceptions(Vec<Leadership>),
    /// With a greeting, to a node of the meta group.
    Usage(Box<leasehold_meta::usage::Report>),
    /// Only a meta leader of format 7 sends it. It has also put another replica first in the map, which is enough.
    GiveWay {
        group: GroupId,
    },
    MapDeltas(Vec<MapDelta>),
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
    /// From the meta leader, for a replica that has asked about its receipts.
    Witnessed(Box<receipts::Answer>),
    /// To the witness of a request to the oracle, and back with its meta replica's term.
    AskTerm {
        id: u64,
    },
    Term {
        id: u64,
        term: u64,
    },
    /// From a reactor to the one that asks the oracle for it, on this node or another, and back.
    AskTimestamp {
        reactor: u8,
        id: u64,
    },
    Timestamp {
        reactor: u8,
        id: u64,
        at: Timestamp,
    },
    /// For a client that the receiver relays for.
    Notice {
        connection: u64,
        notice: Notice,
    },
    /// A client that the sender relayed for has gone.
    Closed {
        connection: u64,
    },
    /// Tests whether a link carries large packets.
    Padding(Bytes),
    /// Asks only for an echo.
    Ping,
    /// Of a large append, and its answer.
    Piece {
        id: u64,
        offset: u32,
        bytes: Bytes,
    },
    PieceAck {
        id: u64,
        through: u32,
    },
    /// A step of a trial of the link, and its answer.
    Trial {
        reactor: u8,
        sent_at: u64,
        padding: Bytes,
    },
    Tried {
        reactor: u8,
        sent_at: u64,
        bytes: u32,
    },
    /// For the replica of `group`, from another on the same node.
    Referral {
        group: GroupId,
        referral: Box<mend::Referral>,
    },
}

/// What every message between replicas spreads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Gossip {
    pub clock: Reading,
    /// The sender leads, and has not heard a majority lately.
    pub in_doubt: bool,
    pub congestion: Option<Congestion>,
    /// What the sender's node has left for locks.
    pub free_mib: u16,
    /// A store that may mend a hole may need the receiver's log to catch up.
    pub wants_log: bool,
    /// As in the sender's record.
    pub risked: u64,
    /// A leader of 0.5.0 may keep the cluster's name after an unsafe recovery, if this is true.
    pub is_accounted_for: format::Since<8, bool>,
    /// The entry of its members, which is committed. A new voter may be needed before it has heard that.
    pub members: LogEnd,
    /// Of the sender, the receiver and the other members.
    pub incarnations: Known,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Leadership {
    pub group: GroupId,
    pub term: u64,
    pub leader: NodeId,
}

/// What only a leader can do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Work {
    Call(ReplyTo, Request, Layout),
    /// With its sender, to which an answer may go.
    Message(Leadership, GroupMessage),
    /// For the meta group: a group's members have completed this move.
    Moved(Move),
    /// For the meta group: the sender's disk is nearly full.
    DiskNearlyFull,
    /// Between the meta group and the shards of a split.
    Split(leasehold_meta::split::Step),
    /// For the meta group: a replica would cancel its receipts, or use one.
    Receipt(Box<receipts::Question>),
    /// Asks the oracle.
    Timestamp {
        asker: NodeId,
        id: u64,
        witness: Option<NodeId>,
    },
    /// For the meta group: the newcomer has its copy and votes, but the old replica's store must stay.
    Arrived(leasehold_proto::format::New<8, Move>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Body {
    Append {
        prev: LogEnd,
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
    Heartbeat(RaftHeartbeat),
    HeartbeatAck(HeartbeatAck),
    /// Asks whether the sender still leads.
    ReadIndex {
        round: u64,
    },
    ReadIndexAck {
        round: u64,
    },
    /// The receiver's term is over.
    Stale,
    /// The leader asks for an election at once, which the receiver should win.
    TimeoutNow,
    /// The leader has stepped down.
    Resigned,
    /// The receiver has run from another disk, as the gossip shows.
    Superseded,
    AskReport {
        nonce: u64,
    },
    Report {
        nonce: u64,
        report: Box<Report>,
    },
    /// The sender is stopping, or the third voter is silent.
    Receipt(Box<Receipt>),
    ReceiptKept,
    /// Asks the holder never to show a receipt of that bond.
    CancelBond(BondId),
    BondCancelled(BondId),
    /// Until format 9.
    LeaseHeartbeat(Box<LeaseHeartbeat>),
    /// From a leader that has many calls: what its successor should start from.
    Ways {
        ways: Ways,
        window: Option<(u64, u64)>,
        coordinators: u32,
        sent_at: u64,
    },
    /// The answer: how many microseconds calls wait at the follower.
    Load {
        queue_delay: u32,
        sent_at: u64,
    },
    Abandon(crate::abandon::Message),
    FullDisk(Box<crate::exec::full_disks::Message>),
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
    Mend(Box<mend::Message>),
    /// Answers `CancelBond`.
    Booted(format::New<7, Box<crate::raft::LoggedBoot>>),
    Notes(format::New<9, Box<NoteBatch>>),
    /// Answers the batch that was sent then.
    NotesKept(format::New<9, u64>),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RaftHeartbeat {
    /// The receiver commits this entry if it has it.
    pub commit: LogEnd,
    /// The leader's commit index, which may be past the receiver's log.
    pub committed: u64,
    /// How much log every member has acknowledged.
    pub everyone: u64,
    /// The leader's log begins after this entry.
    pub base: u64,
    /// The last ReadIndex round.
    pub round: u64,
    /// The ticks since the leader has heard from every voter.
    pub silence: u8,
    /// The follower that should stand first. Zero leaves it to the map.
    pub heir: format::Since<8, NodeId>,
}

/// The leader's messages reach no majority in time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Congestion {
    /// It should stand, if its own link is much better.
    pub successor: NodeId,
    /// How many microseconds they take.
    pub lag: u32,
    /// The bytes that the leader's node sends in each [`super::PROMPT`].
    pub load: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct HeartbeatAck {
    pub round: u64,
    /// It could serve at once.
    pub fit: bool,
    /// Fit or not, it would vote at once for a log as long as its own, and could stand against a shorter one.
    pub votes: bool,
    /// Of its node.
    pub penalty: Penalty,
    /// Its node is about to stop.
    pub leaving: bool,
    /// The part of its node's delay that no load explains.
    pub sickness: Delay,
    /// A node of format 7 has none in its first seconds.
    pub steal: Option<Steal>,
    /// The last entry that it has applied.
    pub applied: u64,
    /// It has no usable store.
    pub needs_snapshot: bool,
    /// The index of the members that it goes by.
    pub members: u64,
    pub strain: format::Since<8, Strain>,
    pub notes: format::Since<9, NotesSent>,
}

/// A follower's word on the coordinators' heartbeats that it has noted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct NotesSent {
    /// Its leader has all that came before this.
    pub through: LeaseTime,
    /// Later ones wait, or are on their way.
    pub has_more: bool,
    /// It has had time to read its sockets after a stall, and to be told again what it had noted before a restart.
    pub is_whole: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct NoteBatch {
    /// On the sender's clock.
    pub sent_at: u64,
    pub heartbeats: Vec<LeaseHeartbeat>,
    /// With these, its leader has all that came before this.
    pub through: LeaseTime,
    /// It takes the lane of snapshots.
    pub is_bulk: bool,
}

/// A coordinator's heartbeat that a replica got at `arrived`, and forwards.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LeaseHeartbeat {
    pub from: ReplyTo,
    pub beat: Heartbeat,
    pub arrived: LeaseTime,
}

/// What a replica tells one that cannot prove its disk current.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub term: u64,
    pub log: LogEnd,
    pub disk: RecoveryState,
    /// An operator has ended its wait, and one word is enough for the whole group.
    pub gave_up: bool,
    /// Once it has rejoined: a log this new has all that its disk may have lost.
    pub floor: Option<LogEnd>,
    /// What the asker left with it just before this start.
    pub receipt: Option<Receipt>,
    pub members: Members,
    pub proposed: Vec<Members>,
    /// Of its folder.
    pub is_copy: leasehold_proto::format::Since<8, bool>,
}

/// A snapshot is `Begin`, rows, the checkpoint in pieces, and `End`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Chunk {
    Begin { at: LogEnd, members: Members, layout: Layout, birth: Option<Box<leasehold_machine::birth::Birth>> },
    Rows(Batch),
    Checkpoint(Bytes),
    End,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ChunkAck {
    Next,
    /// The receiver can go on from the snapshot's index.
    Done,
    Refused,
}

impl Part {
    fn relayed(&self) -> Option<(GroupId, &Request)> {
        match self {
            Part::ForLeader { group, work: Work::Call(_, request, _), .. } => Some((*group, request)),
            _ => None,
        }
    }

    /// The coordinators' heartbeats that it forwards.
    pub(super) fn noted(&self) -> &[LeaseHeartbeat] {
        match self {
            Part::Replica { body: Body::LeaseHeartbeat(noted), .. } => std::slice::from_ref(&**noted),
            Part::Replica { body: Body::Notes(batch), .. } => &batch.0.heartbeats,
            _ => &[],
        }
    }

    /// Whether its loss says that the link is down. Greetings and maps are repeated anyway, and nobody answers them.
    pub fn wants_echo(&self) -> bool {
        !matches!(
            self,
            Part::Leaders(_)
                | Part::LeaderExceptions(_)
                | Part::Usage(_)
                | Part::MapDeltas(_)
                | Part::Map { .. }
                | Part::Padding(_)
        )
    }

    pub fn lane(&self) -> Lane {
        match self {
            Part::Replica { body, .. } => match body {
                Body::Append { .. } | Body::Appended { .. } | Body::Rejected { .. } => Lane::Work,
                Body::ReadIndex { .. } | Body::ReadIndexAck { .. } => Lane::Work,
                Body::Chunk { .. } => Lane::Bulk,
                Body::Notes(batch) if batch.0.is_bulk => Lane::Bulk,
                Body::Mend(message) if matches!(**message, mend::Message::Piece(_)) => Lane::Bulk,
                _ => Lane::Pulse,
            },
            Part::Leaders(_) | Part::LeaderExceptions(_) | Part::Padding(_) | Part::Ping => Lane::Pulse,
            Part::Usage(_) | Part::GiveWay { .. } | Part::Witnessed(_) => Lane::Pulse,
            Part::Map { .. } | Part::MapDeltas(_) | Part::PieceAck { .. } => Lane::Pulse,
            Part::Notice { notice: Notice::Reply(Reply { response: Response::Renewed { .. }, .. }), .. } => Lane::Pulse,
            Part::AskTerm { .. } | Part::Term { .. } | Part::AskTimestamp { .. } | Part::Timestamp { .. } => Lane::Work,
            Part::ForLeader { .. } | Part::Notice { .. } | Part::Closed { .. } => Lane::Work,
            Part::Trial { .. } | Part::Tried { .. } | Part::Piece { .. } | Part::Referral { .. } => Lane::Work,
        }
    }
}

#[test]
fn the_format_samples_hold() {
    let mut frame = Vec::new();
    wire::encode(&Request::Map, &mut frame);
    leasehold_samples::check("messages", |samples| {
        samples
            .add::<wire::Hello>()
            .add::<Call>()
            .add::<Notice>()
            .add::<Part>()
            .add::<PeerMessage>()
            .add_bytes("a frame's length", &frame[..3])
    });
}
