//! The bytes that a node keeps on its disk. Each kind starts with its format.

use super::raft::{Bond, LoggedBoot};
use leasehold_machine::disk::FolderId;
use leasehold_machine::format::{self, Stored};
use leasehold_machine::incarnation::Known;
use leasehold_machine::old_map::MapV2;
use leasehold_machine::position::LogEnd;
use leasehold_machine::rows::StoreError;
use leasehold_proto::format::Since;
use leasehold_proto::*;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub(super) use format::encode;

/// Three voters, one that is arriving, and room to spare.
const MAX_MEMBERS: usize = 7;

/// In versions 1 and 2: a node's number and map, then its founding map with the founders' starts.
type NodeRecordV2 = (NodeId, MapV2, Option<(MapV2, Vec<u64>)>);

/// The record, and the bytes after it.
pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), StoreError> {
    let mut body = format::body(bytes)?;
    Ok((body.take()?, body.rest))
}

#[derive(Serialize, Deserialize)]
pub(super) struct NodeRecord {
    pub id: NodeId,
    pub map: ClusterMap,
    /// If it was there when the cluster was created. The meta group's log starts from that map.
    pub founding: Option<Founding>,
    /// The one that this was written to.
    pub folder: Since<8, Option<FolderId>>,
}

impl NodeRecord {
    pub fn decode(bytes: &[u8]) -> Result<NodeRecord, StoreError> {
        Ok(format::upgraded::<NodeRecordV2, _>(bytes)?.0)
    }
}

impl From<NodeRecordV2> for NodeRecord {
    fn from((id, map, founding): NodeRecordV2) -> NodeRecord {
        let founding = founding.map(|(map, starts)| Founding { map: map.into(), starts });
        NodeRecord { id, map: map.into(), founding, folder: Since(None) }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Members {
    /// Of the entry that made them the members. Zero for a replica that has not learned them.
    pub index: u64,
    pub term: u64,
    /// Of the map that they were chosen under.
    pub epoch: u64,
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
}

impl Members {
    pub fn all(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn majority(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    pub fn is_valid(&self) -> bool {
        !self.voters.is_empty()
            && self.all().count() <= MAX_MEMBERS
            && self.all().all(|id| id != 0 && self.all().filter(|&other| other == id).count() == 1)
    }
}

/// Whether a replica's log holds all that it ever acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum RecoveryState {
    Proven,
    /// Probably, as after a reboot.
    Unproven,
    /// It is known to be empty or old.
    Bad,
}

/// The last recovery of its group that a replica has found in the map.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Checked {
    /// Zero if there is none.
    pub term: u64,
    /// The replica was already past that term then, by another recovery.
    pub is_foreign: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct ReplicaRecord {
    pub term: u64,
    pub vote: NodeId,
    pub recovery: RecoveryState,
    /// An operator has accepted that commits from before this term may be lost. Usually zero.
    pub risked: u64,
    /// Of its store, if it has one.
    pub generation: Option<u64>,
    /// The entry before the log's first, then the first entry of each later term.
    pub terms: Vec<LogEnd>,
    /// The newest that are known to be committed.
    pub members: Members,
    /// Later ones in the log.
    pub proposed: Vec<Members>,
    pub logged_boot: Since<7, Option<LoggedBoot>>,
    pub checked: Since<8, Checked>,
    /// It has started on a copy of its folder, and its group has yet to commit with it.
    pub is_copy: Since<8, bool>,
    /// It follows the fields above, since version 3.
    #[serde(skip)]
    pub bond: Option<Bond>,
    /// Its own and its peers'. They follow the rest, to the end of the bytes.
    #[serde(skip)]
    pub incarnations: Known,
    /// As the node has found it, it already said that the disk is unproven.
    #[serde(skip)]
    pub was_rejoining: bool,
}

impl ReplicaRecord {
    pub fn encode(&self) -> Bytes {
        let mut bytes = encode(&(self, &self.bond));
        self.incarnations.iter().for_each(|known| _ = format::append(known, &mut bytes));
        bytes.into()
    }

    pub fn decode(bytes: &[u8]) -> Result<ReplicaRecord, StoreError> {
        let mut body = format::body(bytes)?;
        let record = body.take()?;
        let bond = match format::stored(bytes)? {
            Stored::V1(_) | Stored::V2(_) => None,
            Stored::Current(_) => body.take()?,
        };
        Ok(ReplicaRecord { bond, incarnations: format::sequence(body.rest).collect::<Result<_, _>>()?, ..record })
    }

    pub fn founding(voters: &[NodeId]) -> ReplicaRecord {
        let LogEnd { term, index } = LogEnd::FOUNDING;
        ReplicaRecord {
            term,
            recovery: RecoveryState::Proven,
            terms: vec![LogEnd::FOUNDING],
            members: Members { index, term, voters: voters.to_vec(), ..Members::default() },
            ..ReplicaRecord::empty()
        }
    }

    pub fn empty() -> ReplicaRecord {
        ReplicaRecord {
            term: 0,
            vote: 0,
            recovery: RecoveryState::Bad,
            risked: 0,
            generation: None,
            terms: vec![LogEnd::default()],
            members: Members::default(),
            proposed: Vec::new(),
            logged_boot: Since(None),
            checked: Since::default(),
            is_copy: Since(false),
            bond: None,
            incarnations: Vec::new(),
            was_rejoining: false,
        }
    }
}

/// Stands before the machine's own bytes in a checkpoint.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct CheckpointHeader {
    pub cluster: u64,
    pub group: GroupId,
    pub at: LogEnd,
}

#[test]
fn the_format_samples_hold() {
    leasehold_samples::check("records", |samples| {
        samples
            .add::<NodeRecord>()
            .add::<(ReplicaRecord, Option<Bond>)>()
            .add::<Known>()
            .add::<CheckpointHeader>()
            .add::<leasehold_machine::birth::Founders>()
    });
}
