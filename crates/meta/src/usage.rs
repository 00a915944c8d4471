//! What nodes report of their disks, and of the shards that they lead.
//!
//! A report goes with each greeting to a node of the meta group. So it costs no message, and a new meta leader knows it all.

use leasehold_machine::timing::MS;
use leasehold_proto::format::Since;
use leasehold_proto::{GroupId, MAX_SHARDS, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A node that has not reported a shard for this long no longer counts as its leader.
const LIFE: u64 = 2_500 * MS;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub space: Option<Space>,
    pub shards: Vec<(GroupId, Weight)>,
}

/// In bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Space {
    pub free: u64,
    /// Until the disk is nearly full.
    pub spare: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Weight {
    pub bytes: u64,
    /// Only a meta leader of format 7 plans by it.
    pub calls_per_sec: u32,
    /// Its commits are slow, and this is the only follower that answers. Or it is busy, and both followers are starved.
    pub held_up_by: Since<8, Option<NodeId>>,
}

#[derive(Default)]
pub struct Usage {
    disks: BTreeMap<NodeId, Space>,
    /// With who said so, and when.
    shards: BTreeMap<GroupId, (Weight, NodeId, u64)>,
}

impl Usage {
    pub fn hear(&mut self, micros: u64, from: NodeId, Report { space, shards }: Report) {
        self.disks.extend(space.map(|space| (from, space)));
        let shards = shards.into_iter().filter(|&(shard, _)| shard < MAX_SHARDS);
        self.shards.extend(shards.map(|(shard, weight)| (shard, (weight, from, micros))));
    }

    /// All that a node's reactors have just said.
    pub fn report_of(&self, micros: u64, node: NodeId) -> Report {
        let led = self.shards.iter().filter(|&(_, &(_, from, at))| from == node && micros < at + LIFE / 2);
        Report { space: self.space(node), shards: led.map(|(&shard, &(weight, ..))| (shard, weight)).collect() }
    }

    /// The shards that are held up now, each with its last follower.
    pub fn held_up(&self, micros: u64) -> impl Iterator<Item = (GroupId, NodeId)> {
        let recent = self.shards.iter().filter(move |&(_, &(.., at))| micros < at + LIFE);
        recent.filter_map(|(&shard, (weight, ..))| Some((shard, weight.held_up_by.0?)))
    }

    pub fn disks_known(&self) -> usize {
        self.disks.len()
    }

    pub fn space(&self, node: NodeId) -> Option<Space> {
        self.disks.get(&node).copied()
    }

    /// The last that any leader reported.
    pub fn weight(&self, shard: GroupId) -> Weight {
        self.shards.get(&shard).map_or(Weight::default(), |&(weight, ..)| weight)
    }
}
