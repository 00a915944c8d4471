//! When the operator last said which zones should lead, and which groups have since been led elsewhere.

use leasehold_machine::timing::MS;
use leasehold_proto::{ClusterMap, GroupId, NodeId};
use std::collections::BTreeMap;

/// Long enough for a restart, or for the groups to follow a new list.
const PATIENCE: u64 = 60_000 * MS;

#[derive(Default)]
pub(super) struct LeadZones {
    orders: u64,
    /// No earlier failure keeps a group away from this node's zone.
    pub ordered_at: u64,
    elsewhere_since: BTreeMap<GroupId, u64>,
}

impl LeadZones {
    pub fn follow_map(&mut self, now: u64, map: &ClusterMap) {
        if self.orders != map.lead_from.0.orders {
            *self = LeadZones { orders: map.lead_from.0.orders, ordered_at: now, ..LeadZones::default() };
        }
    }

    /// Called every second, with the leader of each group that has a replica here. An election does not begin the count anew.
    pub fn watch(&mut self, now: u64, map: &ClusterMap, leaders: impl Iterator<Item = (GroupId, Option<NodeId>)>) {
        let since = |(group, leader): (_, Option<_>)| {
            let known = self.elsewhere_since.get(&group).copied();
            Some((group, leader.map_or(known, |it| (map.rank(it) > 0).then(|| known.unwrap_or(now)))?))
        };
        self.elsewhere_since = leaders.filter_map(since).collect();
    }

    pub fn misplaced(&self, now: u64) -> impl Iterator<Item = GroupId> {
        self.elsewhere_since.iter().filter(move |&(_, since)| now >= since + PATIENCE).map(|(&group, _)| group)
    }
}
