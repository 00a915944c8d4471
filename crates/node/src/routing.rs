//! Chooses the ways of a message from one group's leader to another's.
//!
//! Invariant: a message that cannot wait goes to every replica, and round any link that is down, once the other leader is unknown or silent.
//!
//! Such a *broadcast* is five to thirty packets, and so is the answer to each copy. Overload makes every answer late, so a reactor
//! broadcasts from the first only within a budget. Beyond that only leaders talk while they can, and a third leader is the helper.
//! A large cluster has no budget at all, since broadcasts make each node a peer of every other.

use super::Node;
use super::carried::{Carried, has_values};
use super::greetings::CONTACT_LIFE;
use super::io::{Helpers, Io};
use super::transport::message::{Leadership, Part, Work};
use leasehold_machine::contract::{GroupMessage, Route};
use leasehold_machine::timing::MS;
use leasehold_proto::{GroupId, META, NodeId};
use rustc_hash::FxHashMap;

/// Each repeat of a shard's question tries another.
const HELPERS_TURN: u64 = 500 * MS;

/// A leader that has answered within this time probably still has its connections.
const ACQUAINTANCE: u64 = 25_000 * MS;

/// Any other may take this long to connect to, before it counts as silent.
const FIRST_CONTACT: u64 = 1_500 * MS;

/// The budget saves up for this long.
const SAVED: u64 = 2_000 * MS;

/// A shard gets a broadcast this often even beyond the budget, so that its next leader knows whom to tell of itself.
const INTRODUCTION: u64 = CONTACT_LIFE / 2;

/// From this wait on, an answer may well not be back before its question is repeated.
const LAG: u64 = 250 * MS;
const LAG_REVIEW: u64 = 100 * MS;

#[derive(Default)]
pub(super) struct Routing {
    pub between_leaders: Vec<Letter>,
    pub carried: Carried,
    /// See [`leasehold_machine::contract::Context::lagging`].
    pub lagging: Vec<GroupId>,
    next_review: u64,
    paid_off_at: u64,
    next_introductions: FxHashMap<GroupId, u64>,
}

impl Routing {
    fn may_broadcast(&mut self, now: u64, to: GroupId, per_sec: u64) -> bool {
        let (paid_off_at, next) =
            (self.paid_off_at.max(now) + 1_000 * MS / per_sec, self.next_introductions.entry(to).or_default());
        let is_affordable = paid_off_at <= now + SAVED;
        if is_affordable {
            self.paid_off_at = paid_off_at;
        } else if now < *next {
            return false;
        }
        *next = now + INTRODUCTION;
        true
    }
}

pub(super) struct Letter {
    from: GroupId,
    pub to: GroupId,
    pub route: Route,
    pub work: Work,
}

impl Io {
    pub fn is_one_of_many(&self) -> bool {
        self.map.nodes.len() > self.tuning.mesh_nodes
    }

    pub fn send_to_group(&mut self, sender: Leadership, to: GroupId, route: Route, message: GroupMessage) {
        let carries = matches!(&message, GroupMessage::Answer { txns, .. } if txns.iter().any(|it| has_values(&it.1)));
        let letter = Letter { from: sender.group, to, route, work: Work::Message(sender, message) };
        if carries { self.routing.carried.unsent.push(letter) } else { self.post(letter) }
    }

    pub fn post(&mut self, letter: Letter) {
        let Letter { from, to, route, .. } = letter;
        let is_between_shards = from != META && to != META;
        if is_between_shards
            && (self.is_one_of_many()
                || route > Route::Leader && !self.routing.may_broadcast(self.now, to, self.tuning.broadcasts_per_sec))
        {
            self.routing.between_leaders.push(letter);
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
        self.send_carried();
        for letter in std::mem::take(&mut self.io.routing.between_leaders) {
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

    /// Called with every heartbeat. A delay that neither node accounts for is the link's, and another way may be quicker.
    /// So may a silence be. A slow link counts as down only after a second, which a handoff cannot spare.
    pub(super) fn review_lags(&mut self) {
        self.io.routing.carried.forget_arrived(self.io.now, &self.io.transport);
        let Io { id, now, map, transport, admission, routing, .. } = &self.io;
        if *now < routing.next_review || !self.replicas.values().any(|it| it.raft.is_leader()) {
            return;
        }
        let lags = |leader: NodeId| {
            let delay = || Some(transport.delay_of(*now, leader)).filter(|delay| delay.is_finite());
            transport.lag_of(*now, leader) >= LAG
                && !transport.may_be_down(*now, leader)
                && delay().is_some_and(|it| it.micros() + admission.delay() >= LAG)
        };
        let lagging = (0..map.shards.len() as GroupId)
            .filter(|&shard| self.leader_of(shard).is_some_and(|it| it != *id && lags(it)))
            .collect();
        (self.io.routing.lagging, self.io.routing.next_review) = (lagging, self.io.now + LAG_REVIEW);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn beyond_the_budget_a_shard_gets_a_broadcast_only_to_keep_in_touch() {
        let mut routing = Routing::default();
        let mut broadcasts = |half_second: u64, shards: GroupId| {
            (0..shards).filter(|&to| routing.may_broadcast(half_second * 500 * MS, to, 100)).count()
        };
        assert!((0..20).all(|at| broadcasts(at, 50) == 50));
        assert_eq!([20, 21, 29, 30].map(|at| broadcasts(at, 360)), [360, 50, 200, 210]);
    }
}
