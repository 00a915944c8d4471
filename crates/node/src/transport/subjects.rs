//! What a message is about, for whoever counts messages, or judges what the loss of one excuses.

use super::message::{Body, Part, PeerMessage, Work};
use crate::oracle_client::Asker;
use leasehold_machine::contract::GroupMessage;
use leasehold_proto::{GroupId, Heartbeat, Request};

impl PeerMessage {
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

    /// How many of its parts only ask what has arrived.
    pub fn empty_appends(&self) -> usize {
        let is_one =
            |it: &&Part| matches!(it, Part::Replica { body: Body::Append { entries, .. }, .. } if entries.is_empty());
        self.parts.iter().filter(is_one).count()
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
