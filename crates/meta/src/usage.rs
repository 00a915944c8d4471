//! What nodes report of their disks, and of the shards that they lead.
//!
//! A report goes with each greeting to a node of the meta group. So it costs no message, and a new meta leader knows it all.

use leasehold_machine::timing::MS;
use leasehold_proto::format::Since;
use leasehold_proto::{GroupId, MAX_SHARDS, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A node that has not reported a shard for this long no longer counts as its leader.
const LIFE: u64 = 2_500 * MS;

/// For so long an heir works off its shards' backlog, takes their callers' connections, and reads cold rows.
const SETTLING: u64 = 10_000 * MS;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// A node whose disk hangs offers none.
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

/// A shard with so many calls a second gains enough from a follower that is not starved to pay for a copy.
pub const BUSY: u32 = 100;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Weight {
    pub bytes: u64,
    pub calls_per_sec: u32,
    /// Its commits are slow, and this is the only follower that answers. Or it is busy, and both followers are starved.
    pub held_up_by: Since<8, Option<NodeId>>,
    /// A move's newcomer that is being filled, and a number that changes whenever it takes more.
    pub filling: Since<9, Option<(NodeId, u64)>>,
}

#[derive(Default)]
pub struct Usage {
    disks: BTreeMap<NodeId, Space>,
    hung: BTreeSet<NodeId>,
    /// When each shard's [`Weight::filling`] last changed, while it has one.
    filled_at: BTreeMap<GroupId, u64>,
    /// With who said so, and when.
    shards: BTreeMap<GroupId, (Weight, NodeId, u64)>,
    /// Each node that has not reported since another took a shard over from it, that other, and when that was.
    heirs: BTreeMap<(NodeId, NodeId), u64>,
}

impl Usage {
    pub fn hear(&mut self, micros: u64, from: NodeId, Report { space, shards }: Report) {
        self.disks.extend(space.map(|space| (from, space)));
        _ = if space.is_some() { self.hung.remove(&from) } else { self.hung.insert(from) };
        self.heirs.extract_if((from, 0)..=(from, NodeId::MAX), |_, _| true).for_each(drop);
        for (shard, weight) in shards.into_iter().filter(|&(shard, _)| shard < MAX_SHARDS) {
            if weight.filling.0.is_none() {
                self.filled_at.remove(&shard);
            } else if weight.filling != self.weight(shard).filling {
                self.filled_at.insert(shard, micros);
            }
            let earlier = self.shards.insert(shard, (weight, from, micros)).filter(|&(_, leader, _)| leader != from);
            self.heirs.extend(earlier.map(|(_, leader, _)| ((leader, from), micros)));
        }
    }

    /// Or has yet to be reported.
    pub fn may_be_busy(&self, shard: GroupId) -> bool {
        self.shards.get(&shard).is_none_or(|(weight, ..)| weight.calls_per_sec >= BUSY)
    }

    /// The last to report it.
    pub fn leader(&self, shard: GroupId) -> Option<NodeId> {
        self.shards.get(&shard).map(|&(_, leader, _)| leader)
    }

    /// Whether it has just taken a shard over from a node that has gone.
    pub fn is_new_heir(&self, micros: u64, node: NodeId) -> bool {
        self.heirs.iter().any(|(&(_, heir), &at)| heir == node && micros < at + SETTLING)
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

    /// For another node than this one, as of its last report.
    pub fn has_hung_disk(&self, node: NodeId) -> bool {
        self.hung.contains(&node)
    }

    /// The shards whose leaders have reported no progress for so long, each with its newcomer.
    pub fn stuck(&self, micros: u64) -> impl Iterator<Item = (GroupId, NodeId)> {
        self.filled_at.iter().filter_map(move |(&shard, &since)| {
            let (weight, _, reported_at) = self.shards[&shard];
            Some((shard, weight.filling.0.filter(|_| reported_at >= since + micros)?.0))
        })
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
