//! What a shard's log says of a child that it splits off.

use crate::incarnation::Known;
use crate::position::LogEnd;
use leasehold_proto::{Bytes, ClusterMap, GroupId, NodeId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Birth {
    pub child: GroupId,
    pub founders: Bytes,
    /// The entry of the split, at which the child's log begins.
    pub at: LogEnd,
}

/// The child's first replicas, as the parent's leader has logged them.
#[derive(Debug, Serialize, Deserialize)]
pub struct Founders {
    /// Zero at a rebirth.
    pub leader: NodeId,
    pub voters: Vec<NodeId>,
    /// Of a map that has the plan.
    pub epoch: u64,
    /// Of their replicas of the parent.
    pub incarnations: Known,
    /// The parent's. If that is in an unsafe recovery, so is the child.
    pub risked: u64,
}

impl Founders {
    pub fn of_rebirth(map: &ClusterMap, child: GroupId) -> Founders {
        Founders {
            leader: 0,
            voters: map.replicas(child).to_vec(),
            epoch: map.epoch,
            incarnations: Known::new(),
            risked: 0,
        }
    }

    /// Where the child's log begins, after the parent's entry `at`. Two unsafe recoveries must not give it the same beginning.
    pub fn start(&self, at: LogEnd) -> LogEnd {
        if self.leader == 0 { LogEnd { index: at.index + at.term, ..LogEnd::FOUNDING } } else { at }
    }
}
