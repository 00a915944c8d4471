//! Finds a path to each group's leader: straight there, or through a follower.
//!
//! All that is kept here is a guess, and a wrong guess costs only time. A node that owes an answer and
//! has been quiet is probed, and suspected if it stays quiet. The other replicas of its groups are
//! then asked who leads, until the leader itself answers again. A relay can answer probes and still
//! deliver nothing, so it is judged by the calls that it is given.

use super::{OWN_ID, OpenCall, Router, Target, WORK_PROBE_ID, first_patience};
use crate::{MS, Micros};
use leasehold_proto::wire::Lane;
use leasehold_proto::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const QUIET: Micros = 100 * MS;
const PROBE_PATIENCE: Micros = 150 * MS;
/// A search asks every replica this often at first, and more slowly once it is long.
const SEARCH_PACE: Micros = 40 * MS;
const LONG_SEARCH: Micros = 1_500 * MS;
const LONG_SEARCH_PACE: Micros = 200 * MS;
/// While no replica answers the pace halves, this many times at most. A stalled cluster would
/// otherwise wake to a backlog of probes that stalls it again.
const MAX_SLOWDOWNS: u32 = 4;
/// Within one term no call is sent more often than this, so replies that contradict each other cannot
/// feed a storm.
const RESEND_GAP: Micros = 20 * MS;
const MAP_PACE: Micros = 200 * MS;
/// How many nodes [`Router::look_elsewhere`] and [`Router::try_suspects`] ask at a time.
const LOOK_AT: usize = 4;
/// A lower reading replaces a higher one only after this long, since it is most likely just late.
const READING_HOLD: Micros = 200 * MS;

#[derive(Clone, Copy)]
pub(super) struct Route {
    pub leader: NodeId,
    /// Zero until a leader has been named.
    pub term: u64,
    /// Where calls are sent: the leader, or a follower that relays them.
    pub via: NodeId,
    /// Since when `via` has been of no use.
    lost: Option<Micros>,
    /// When a call was last answered through `via`.
    answered_at: Micros,
    /// When a call, or a probe on the calls' connection, was last answered by `via`.
    pub work_heard_at: Micros,
    /// When such a probe was sent, if nothing has been answered since.
    pub work_probed_at: Option<Micros>,
    /// `via` relays and seems to deliver nothing. The next other replica that names the leader takes its place.
    doubted: bool,
    asked_at: Micros,
    /// Searches since a replica last answered.
    unanswered: u32,
    reading: Reading,
}

/// The last reading of a group's lease clock, and when it was heard.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reading {
    pub clock: LeaseTime,
    pub heard_at: Micros,
}

impl Route {
    pub fn new(leader: NodeId) -> Route {
        Route {
            leader,
            term: 0,
            via: leader,
            lost: None,
            answered_at: 0,
            work_heard_at: 0,
            work_probed_at: None,
            doubted: false,
            asked_at: 0,
            unanswered: 0,
            reading: Reading::default(),
        }
    }
}

/// Each is paced by itself, or guesses at nodes that are cut off could use up every turn.
#[derive(Clone, Copy)]
enum MapAsk {
    Guess,
    /// The node has named a newer map.
    Newer,
}

#[derive(Default)]
pub(super) struct Peer {
    heard_at: Micros,
    pub probed_at: Option<Micros>,
    suspect: bool,
}

impl Router {
    pub fn has_group(&self, group: GroupId) -> bool {
        group == META || (group as usize) < self.routes.len() - 1
    }

    pub(super) fn route(&mut self, group: GroupId) -> &mut Route {
        let meta = self.routes.len() - 1;
        &mut self.routes[meta.min(group as usize)]
    }

    pub fn reading(&mut self, group: GroupId) -> Reading {
        self.route(group).reading
    }

    /// The node to send to, and whether it must relay. Looks for a better path if there may be one.
    pub fn path(&mut self, group: GroupId) -> Option<(NodeId, bool)> {
        let Route { leader, via, lost, .. } = *self.route(group);
        if lost.is_some() || via != leader || self.echoes.is_black_hole(via) {
            self.search(group);
        }
        lost.is_none().then_some((via, via != leader))
    }

    /// Leaders come first: they have connections, and are asking the oracle anyway.
    pub(super) fn pick_any_node(&mut self, avoid: Option<NodeId>) -> NodeId {
        let choices = self.routes.len() + self.map.nodes.len();
        let at = |index| self.choice(index);
        let turns = (0..choices).map(|turn| (self.any_node + turn) % choices);
        let others = turns.filter(|&index| Some(at(index)) != avoid);
        let unwell = |node| self.is_suspect(node) || self.echoes.is_black_hole(node);
        let doubts = |&index: &usize| (unwell(at(index)), self.passed_over.contains(&at(index)));
        let best = others.clone().find(|index| doubts(index) == (false, false)).or_else(|| others.min_by_key(doubts));
        self.any_node = best.unwrap_or(self.any_node % choices);
        self.choice(self.any_node)
    }

    fn choice(&self, index: usize) -> NodeId {
        let nodes = &self.map.nodes;
        self.routes.get(index).map_or_else(|| nodes[(index - self.routes.len()) % nodes.len()].id, |route| route.via)
    }

    /// Moves on from the node that was `asked`, if any was: the route that named it may point elsewhere by now.
    pub(super) fn change_any_node(&mut self, asked: Option<NodeId>) -> NodeId {
        let current = asked.unwrap_or_else(|| self.choice(self.any_node));
        let next = self.pick_any_node(Some(current));
        if self.passed_over.contains(&next) {
            self.passed_over.clear();
        }
        self.passed_over.insert(current);
        next
    }

    /// Probes a few suspects in turn while a call for any node is stuck. They would otherwise stay suspect, even if the
    /// only node that is trusted is of no use. The probes take the call's own lane, whose connection may be dead too.
    pub(super) fn try_suspects(&mut self) {
        if self.now - self.tried_at < MAP_PACE + self.throttle.lag || !self.calls.values().any(OpenCall::is_stuck) {
            return;
        }
        let suspects: Vec<_> = self.map.nodes.iter().map(|node| node.id).filter(|&id| self.is_suspect(id)).collect();
        self.tried_at = self.now;
        for _ in 0..suspects.len().min(LOOK_AT) {
            self.tried += 1;
            let probe = Call::new(OWN_ID, META, Request::Probe);
            self.send(suspects[self.tried % suspects.len()], Lane::Work, probe);
        }
    }

    pub(super) fn heard_at(&self, node: NodeId) -> Micros {
        self.peers.get(&node).map_or(0, |peer| peer.heard_at)
    }

    pub(super) fn is_suspect(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.suspect)
    }

    pub fn heard(&mut self, node: NodeId) {
        let before = self.peers.insert(node, Peer { heard_at: self.now, probed_at: None, suspect: false });
        if before.is_some_and(|peer| peer.suspect) {
            // The next tick moves them on.
            self.calls
                .values_mut()
                .filter(|call| call.is_stuck() && call.node != Some(node))
                .for_each(|call| call.node = None);
        }
    }

    /// Asks every replica who leads, unless they have just been asked.
    pub fn search(&mut self, group: GroupId) {
        let (now, lag, via) = (self.now, self.throttle.lag, self.route(group).via);
        let into_black_hole = self.echoes.is_black_hole(via);
        let route = self.route(group);
        let long = route.lost.is_some_and(|since| now - since > LONG_SEARCH);
        let relaying = route.lost.is_none() && (route.via != route.leader || into_black_hole);
        let slowed = SEARCH_PACE << route.unanswered.saturating_sub(1).min(MAX_SLOWDOWNS);
        if now - route.asked_at < lag + if long || relaying { slowed.max(LONG_SEARCH_PACE) } else { slowed } {
            return;
        }
        (route.asked_at, route.unanswered) = (now, route.unanswered.saturating_add(1));
        for &node in self.map.clone().replicas(group) {
            self.probe(node, group);
        }
        if long {
            // The group may have moved to nodes that this map does not name.
            let node = self.change_any_node(None);
            self.ask_for_map(node, MapAsk::Guess);
        }
    }

    /// Probes a few nodes that this map does not list for the group, in turn. If its replicas have moved,
    /// whichever answers names a newer map.
    pub fn look_elsewhere(&mut self, group: GroupId) {
        if self.now - self.looked_at < MAP_PACE {
            return;
        }
        self.looked_at = self.now;
        let map = self.map.clone();
        let others: Vec<_> = map.nodes.iter().filter(|node| !map.replicas(group).contains(&node.id)).collect();
        for _ in 0..others.len().min(LOOK_AT) {
            self.looked += 1;
            self.probe(others[self.looked % others.len()].id, group);
        }
    }

    fn probe(&mut self, node: NodeId, group: GroupId) {
        self.send(node, Lane::Pulse, Call::new(OWN_ID, group, Request::Probe));
    }

    fn ask_for_map(&mut self, node: NodeId, why: MapAsk) {
        if self.now - self.map_asked_at[why as usize] >= MAP_PACE {
            self.map_asked_at[why as usize] = self.now;
            self.send(node, Lane::Work, Call::new(OWN_ID, META, Request::Map));
        }
    }

    pub fn adopt_map(&mut self, map: &ClusterMap) {
        let same_shards = map.cluster == self.map.cluster && map.shards.len() == self.map.shards.len();
        if map.epoch <= self.map.epoch || !same_shards || !map.is_valid() {
            return;
        }
        self.map = Arc::new(map.clone());
        for group in map.groups() {
            if !map.replicas(group).contains(&self.route(group).via) {
                self.lose(group);
            }
        }
    }

    /// Learns from any reply. Returns whether it is an answer, rather than a sign that the call went astray.
    pub(super) fn observe(&mut self, from: NodeId, reply: &Reply) -> bool {
        let (now, &Reply { group, term, clock, .. }) = (self.now, reply);
        let route = self.route(group);
        if clock != 0 && (clock >= route.reading.clock || now - route.reading.heard_at > READING_HOLD) {
            route.reading = Reading { clock, heard_at: now };
        }
        if reply.id == WORK_PROBE_ID && from == route.via {
            (route.work_heard_at, route.work_probed_at) = (now, None);
        }
        match reply.response {
            Response::Echo(_) => {
                self.echoes.returned(from);
                true
            }
            Response::Leader { leader, epoch } | Response::NotLeader { leader, epoch } => {
                let refused = matches!(reply.response, Response::NotLeader { .. });
                route.unanswered = 0;
                if epoch > self.map.epoch {
                    self.ask_for_map(from, MapAsk::Newer);
                }
                self.hint(from, group, term, leader.filter(|&leader| !(refused && leader == from)));
                !refused && leader.is_some() && clock != 0 && self.route(group).via == from
            }
            Response::Map(Some(ref map)) => {
                self.adopt_map(map);
                true
            }
            // Any replica answers a heartbeat, so this shows that there was an election but not who won it.
            Response::Noted | Response::Renewed { .. } if term > route.term => {
                self.search(group);
                true
            }
            Response::Map(None) | Response::Timestamp(_) | Response::Status(_) => true,
            _ if term <= route.term || from != route.leader => true,
            _ => {
                self.hint(from, group, term, Some(from));
                true
            }
        }
    }

    /// `from` says who leads `group` in `term`.
    pub fn hint(&mut self, from: NodeId, group: GroupId, term: u64, leader: Option<NodeId>) {
        let now = self.now;
        let Some(leader) = leader.filter(|&leader| self.map.node(leader).is_some()) else {
            let route = self.route(group);
            if from == route.via && (term == 0 || term >= route.term) {
                self.lose(group);
            }
            return;
        };
        if term == 0 && self.route(group).term > 0 && self.route(group).via == from {
            // It has no replica any more, and so no reading of the lease clock.
            return self.lose(group);
        }
        let via = if self.is_suspect(leader) || self.echoes.is_black_hole(leader) { from } else { leader };
        let [sound, was_sound] = [via, self.route(group).via].map(|node| !self.echoes.is_black_hole(node));
        let route = self.route(group);
        // Terms go back only when an operator has accepted the loss of a majority.
        let last_resort = from == leader && route.lost.is_some_and(|since| now - since > LONG_SEARCH);
        let replaced = ((route.doubted || !was_sound) && sound && via != route.via).then_some(route.via);
        let useless = route.lost.is_some() || replaced.is_some();
        let better = term > route.term || useless || (via == leader && route.via != leader && sound);
        if !better || (term < route.term && !last_resort) {
            return;
        }
        // The first guess was right, so the calls that are on their way will be answered.
        let guessed = route.term == 0 && route.via == via;
        *route = Route { leader, term, via, lost: None, doubted: false, work_probed_at: None, ..*route };
        self.resend(|call| {
            if call.target != Target::Leader(group) {
                return false;
            }
            if guessed {
                call.term = term;
            }
            // If it cannot go now, the next tick sends it.
            call.node.take_if(|node| Some(*node) == replaced);
            call.node.is_none() && now - call.sent_at >= RESEND_GAP || call.term != term
        });
    }

    /// A call to the group's leader was answered through `from`.
    pub(super) fn answered(&mut self, from: NodeId, group: GroupId) {
        let now = self.now;
        let route = self.route(group);
        if route.via == from {
            (route.answered_at, route.doubted) = (now, false);
            (route.work_heard_at, route.work_probed_at) = (now, None);
        }
    }

    /// Doubts each relay through which nothing has been answered since it was given a call that is now late.
    /// It stays in use meanwhile, since it may be the only one.
    pub(super) fn doubt_relays(&mut self) {
        let meta = self.routes.len() - 1;
        for call in self.calls.values() {
            let Target::Leader(group) = call.target else { continue };
            let route = &mut self.routes[meta.min(group as usize)];
            let relayed = route.via != route.leader && call.node == Some(route.via);
            route.doubted |=
                relayed && route.answered_at < call.sent_at && self.now - call.sent_at >= first_patience(&call.request);
        }
    }

    /// Holds the group's calls back until a replica names a leader.
    pub(super) fn lose(&mut self, group: GroupId) {
        let now = self.now;
        let route = self.route(group);
        if route.lost.is_some() {
            return;
        }
        route.lost = Some(now);
        let calls = self.calls.values_mut().filter(|call| call.target == Target::Leader(group));
        if calls.map(|call| call.node = None).count() > 0 {
            self.search(group);
        }
    }

    pub fn suspect(&mut self, node: NodeId) {
        let peer = self.peers.entry(node).or_default();
        (peer.suspect, peer.probed_at) = (true, None);
        for call in self.calls.values_mut() {
            if call.node == Some(node) {
                call.node = None;
            }
        }
        for group in self.map.groups() {
            if self.route(group).via == node {
                self.lose(group);
            }
        }
    }

    /// Probes the quiet nodes that owe an answer, and goes on with searches.
    pub(super) fn watch_nodes(&mut self) {
        let now = self.now;
        let (mut owing, mut groups) = (BTreeMap::new(), BTreeSet::new());
        for call in self.calls.values() {
            let group = match call.target {
                Target::Leader(group) => group,
                Target::AnyNode => META,
            };
            groups.extend((call.target != Target::AnyNode).then_some(group));
            owing.extend(call.node.filter(|_| now - call.sent_at >= QUIET).map(|node| (node, group)));
        }
        for (node, group) in owing {
            let peer = self.peers.entry(node).or_default();
            match peer.probed_at {
                Some(at) if now - at >= PROBE_PATIENCE + self.throttle.lag => self.suspect(node),
                None if now - peer.heard_at >= QUIET => {
                    peer.probed_at = Some(now);
                    self.probe(node, group);
                }
                _ => {}
            }
        }
        for group in groups {
            self.path(group);
        }
    }
}
