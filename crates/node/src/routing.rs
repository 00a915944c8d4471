//! Chooses the ways of a message from one group's leader to another's.
//!
//! Invariant: a message that cannot wait goes to every replica, and round any link that is down, once the other leader is unknown or silent.
//!
//! In most clusters it does so from the first. That makes each node a peer of every other, and fastest under overload, when answers
//! are late and a dial is dearest. So in a larger one only leaders talk while they can, and a third leader is the helper.

use super::Node;
use super::io::{Helpers, Io};
use super::transport::message::{Leadership, Part, Work};
use leasehold_machine::contract::{GroupMessage, Route};
use leasehold_machine::timing::MS;
use leasehold_proto::{GroupId, META, NodeId};

/// Each repeat of a shard's question tries another.
const HELPERS_TURN: u64 = 500 * MS;

/// A leader that has answered within this time probably still has its connections.
const ACQUAINTANCE: u64 = 25_000 * MS;

/// Any other may take this long to connect to, before it counts as silent.
const FIRST_CONTACT: u64 = 1_500 * MS;

pub(super) struct Letter {
    from: GroupId,
    to: GroupId,
    route: Route,
    work: Work,
}

impl Io {
    pub fn is_one_of_many(&self) -> bool {
        self.map.nodes.len() > self.tuning.mesh_nodes
    }

    pub fn send_to_group(&mut self, sender: Leadership, to: GroupId, route: Route, message: GroupMessage) {
        let letter = Letter { from: sender.group, to, route, work: Work::Message(sender, message) };
        if self.is_one_of_many() && letter.from != META && to != META {
            self.between_shards.push(letter);
        } else {
            self.send_by_route(letter);
        }
    }

    fn send_by_route(&mut self, Letter { from, to, route, work }: Letter) {
        if route == Route::Leader {
            return self.unrouted.push((from, to, work));
        }
        self.send_to_replicas(Helpers::Nodes(&self.helpers_between(from, to)), to, work, route == Route::EveryWay);
    }

    /// Who relays between two groups' leaders: the sender's replicas, and in turn one node that has neither group, nor the oracle.
    fn helpers_between(&self, from: GroupId, to: GroupId) -> Vec<NodeId> {
        let groups = [from, to, META].map(|group| self.map.replicas(group));
        let (nodes, turn) = (&self.map.nodes, (self.id + self.now / HELPERS_TURN) as usize);
        let others = nodes.iter().map(|node| node.id).filter(|id| !groups.iter().any(|group| group.contains(id)));
        let other = others.clone().nth(turn % others.count().max(1));
        groups[0].iter().copied().chain(other).collect()
    }
}

impl Node {
    pub(super) fn route_between_shards(&mut self) {
        for letter in std::mem::take(&mut self.io.between_shards) {
            let leader = self.leader_of(letter.to).map(|leader| (leader, self.third_leader(leader)));
            let Some((leader, third)) = leader.filter(|&(leader, third)| !self.has_lost_touch(leader, third)) else {
                self.io.send_by_route(Letter { route: letter.route.min(Route::AllReplicas), ..letter });
                continue;
            };
            let Letter { from, to: group, route, work } = letter;
            let helpers = if third.is_some() { Helpers::Nodes(third.as_slice()) } else { Helpers::Replicas(from) };
            self.io.send_with(helpers, leader, Part::ForLeader { group, hops: 1, work }, route == Route::EveryWay);
        }
    }

    fn has_lost_touch(&self, leader: NodeId, helper: Option<NodeId>) -> bool {
        let (now, transport) = (self.io.now, &self.io.transport);
        let is_stranger = transport.answered_at(leader).is_none_or(|at| now > at + ACQUAINTANCE);
        transport.is_silent(now, leader)
            && !(is_stranger && helper.is_some() && transport.lag_of(now, leader) < FIRST_CONTACT)
    }

    fn third_leader(&self, second: NodeId) -> Option<NodeId> {
        let Io { id, now, map, transport, .. } = &self.io;
        let (shards, turn) = (map.shards.len() as u64, id + now / HELPERS_TURN);
        let mut leaders = (turn..turn + shards).filter_map(|shard| self.leader_of((shard % shards) as GroupId));
        leaders.find(|&third| third != second && transport.has_worked(*now, third, now.saturating_sub(ACQUAINTANCE)))
    }
}
