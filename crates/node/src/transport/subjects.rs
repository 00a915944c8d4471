//! What a message is about, for whoever counts messages, or judges what the loss of one excuses.

use super::message::{Body, Chunk, Part, PeerMessage, Work};
use super::{PACKET_BYTES, encoded_size};
use crate::oracle_client::Asker;
use leasehold_machine::contract::GroupMessage;
use leasehold_proto::{GroupId, Heartbeat, NodeId, Request, TxnId};

/// Something that may be large.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Payload {
    /// From the leader of that term.
    Entry {
        group: GroupId,
        term: u64,
        index: u64,
    },
    Chunk {
        transfer: u64,
        number: u64,
    },
    /// That a commit has carried for the group, if they take more than a packet.
    Values {
        group: GroupId,
        txn: TxnId,
    },
}

impl PeerMessage {
    /// Whether it goes round a link, and so may pass what was sent before it. Gives the two ends if so.
    pub fn detour(&self) -> Option<(NodeId, NodeId)> {
        self.relay.map(|relay| (relay.from, relay.to))
    }

    /// Those that its sender has made. An append that is cut into pieces shows none.
    pub fn payloads(&self) -> Vec<Payload> {
        let mut payloads = Vec::new();
        for part in &self.parts {
            match *part {
                Part::Replica { group, term, body: Body::Append { ref entries, .. }, .. } => {
                    payloads.extend(entries.iter().map(|entry| Payload::Entry { group, term, index: entry.index }));
                }
                Part::Replica { body: Body::Chunk { transfer, number, ref chunk }, .. } if *chunk != Chunk::End => {
                    payloads.push(Payload::Chunk { transfer, number });
                }
                Part::ForLeader { group, work: Work::Message(by, GroupMessage::Answer { ref txns, .. }), .. } => {
                    let large = txns.iter().filter(|it| by.leader == self.from && encoded_size(&it.1) > PACKET_BYTES);
                    payloads.extend(large.map(|&(txn, _)| Payload::Values { group, txn }));
                }
                _ => {}
            }
        }
        payloads
    }

    /// The groups that it has something for, each with the coordinator's heartbeat if that is what it is.
    pub fn subjects(&self) -> impl Iterator<Item = (GroupId, Option<&Heartbeat>)> {
        self.parts.iter().flat_map(|part| match part {
            Part::Replica { group, body: Body::LeaseHeartbeat(_) | Body::Notes(_), .. } => {
                Vec::from_iter(part.noted().iter().map(|noted| (*group, Some(&noted.beat))))
            }
            Part::ForLeader { group, work: Work::Call(_, Request::Heartbeat(beat), _), .. } => {
                vec![(*group, Some(beat))]
            }
            Part::Replica { group, .. } | Part::ForLeader { group, .. } => vec![(*group, None)],
            _ => Vec::new(),
        })
    }

    /// What its first part is for.
    pub fn kind(&self) -> &'static str {
        match self.parts.first() {
            None | Some(Part::Ping | Part::Padding(_) | Part::Trial { .. } | Part::Tried { .. }) => "echo",
            Some(Part::Replica { .. } | Part::Piece { .. } | Part::PieceAck { .. } | Part::Referral { .. }) => "raft",
            Some(Part::Leaders(_) | Part::LeaderExceptions(_) | Part::Usage(_) | Part::GiveWay { .. }) => "greeting",
            Some(Part::Map { .. } | Part::MapDeltas(_)) => "map",
            Some(Part::Witnessed(_)) => "receipt",
            Some(Part::AskTerm { .. } | Part::Term { .. }) => "timestamp",
            Some(Part::AskTimestamp { .. } | Part::Timestamp { .. }) => "timestamp",
            Some(&Part::Notice { connection, .. }) if Asker::of(connection).is_some() => "timestamp",
            Some(Part::Notice { .. } | Part::Closed { .. }) => "call",
            Some(Part::ForLeader { work, .. }) => match work {
                Work::Call(..) => "call",
                Work::Receipt(_) => "receipt",
                Work::Timestamp { .. } | Work::Message(_, GroupMessage::AdvanceOracle(_)) => "timestamp",
                Work::Message(_, GroupMessage::Question(_) | GroupMessage::Answer { .. }) => "question",
                Work::Message(_, GroupMessage::Probes(_)) => "probe",
                Work::Message(..) | Work::Moved(_) | Work::Arrived(_) | Work::DiskNearlyFull | Work::Split(_) => {
                    "report"
                }
            },
        }
    }
}
