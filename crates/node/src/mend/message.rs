//! What replicas say to each other to mend holes.

use crate::raft::Consensus;
use crate::transport::message::Body;
use leasehold_machine::disk::Entry;
use leasehold_machine::holes::Batch;
use leasehold_machine::position::LogEnd;
use leasehold_machine::rows::Hole;
use leasehold_proto::format::Since;
use leasehold_proto::{Move, NodeId};
use leasehold_shard::WriteMark;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// Asks for a report, and keeps the sender's fetch alive.
    Probe {
        fetching: Option<u64>,
        /// From a leader with holes whose log is too short for this peer.
        goal: Option<Goal>,
    },
    Report(Report),
    /// Asks for the piece of this number.
    Fetch(Ask, u64),
    Piece(Piece),
    /// The fetch of this id cannot go on.
    Refused(u64),
    /// Asks for the entries up to `goal` that a log with these ends of terms lacks.
    Borrow {
        goal: LogEnd,
        has: Vec<LogEnd>,
    },
    /// The first of them, and the entry before. `None` if the sender does not have them all.
    Loan {
        goal: LogEnd,
        loan: Option<(LogEnd, Vec<Entry>)>,
    },
}

impl Message {
    pub fn send(self, raft: &mut Consensus, to: NodeId) {
        raft.send(to, Body::Mend(Box::new(self)));
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Goal {
    /// The entry before the leader's first.
    pub base: LogEnd,
    /// The other replicas. One that is behind may not know who has left or joined.
    pub lenders: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// `None` without a usable store.
    pub applied: Option<u64>,
    /// Its log does not lead to where its leader's begins.
    pub is_behind: bool,
    /// It has a [replaced](super::replaced) store or [older copies](super::older_copies), which `prospect` is then about.
    pub replays: bool,
    pub prospect: Prospect,
    /// Changes when its store can read more than before.
    pub edition: u64,
    /// It has scrubbed its store since this move began, and needs nothing from the replica that leaves.
    pub cleared: Option<Move>,
    /// If a snapshot that has holes replaces its store, it keeps what that has in them. Release 0.4.1 cannot always.
    pub sets_aside: Since<7, bool>,
}

/// Whether a peer's log can bring a replica up to date, if its leader's cannot.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Prospect {
    Open,
    /// Only if this silent peer comes back.
    Awaits(NodeId),
    Stranded,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ask {
    /// Higher than that of the sender's earlier fetches since its `start`. A reboot sets its clock back.
    pub id: u64,
    pub start: u64,
    /// Of one part. Only the request for the first piece has them.
    pub ranges: Vec<Hole>,
    /// The rows must be of this entry or a later one. `None` for a store that is too old to get there.
    pub since: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    pub id: u64,
    /// Drawn for each reading of the range, since a late request can begin another under the same id.
    pub reading: u64,
    pub number: u64,
    /// The last entry that the rows hold.
    pub at: LogEnd,
    /// With the first piece from an old store.
    pub mark: Option<WriteMark>,
    /// `None` in the last.
    pub batch: Option<Batch>,
}
