//! Keeps a coordinator's map of the cluster up to date.

use super::{OWN_ID, Router, Target};
use crate::{MS, Micros};
use leasehold_proto::wire::Lane;
use leasehold_proto::*;
use std::sync::Arc;

/// How often the map is asked for, and how often nodes outside a group are asked about it.
const MAP_PACE: Micros = 200 * MS;
/// How often a coordinator makes sure of its map, while its leases are being renewed or an upgrade is unfinished.
const MAP_CHECK: Micros = 2_000 * MS;
/// How many nodes are asked at a time, of those that may know a newer map or give a timestamp.
pub(super) const AT_A_TIME: usize = 3;

impl Router {
    /// A few nodes that are none of these.
    pub(super) fn next_in_turn(&mut self, but: &[NodeId]) -> Vec<NodeId> {
        let others: Vec<_> = self.map.nodes.iter().map(|node| node.id).filter(|id| !but.contains(id)).collect();
        let first = self.turn;
        self.turn += AT_A_TIME;
        (first..first + others.len().min(AT_A_TIME)).map(|turn| others[turn % others.len()]).collect()
    }

    /// Probes a few nodes that this map does not list for the group. If its replicas have moved, they name a newer map.
    pub fn look_elsewhere(&mut self, group: GroupId) {
        if self.now - self.looked_at >= MAP_PACE {
            self.looked_at = self.now;
            for node in self.next_in_turn(self.map.clone().replicas(group)) {
                self.send(node, Lane::Pulse, Call::new(OWN_ID, group, Request::Probe));
            }
        }
    }

    /// Asks for the epoch, which a renewal does not give. Once its leader is dead, the group's other replicas may all be new.
    pub fn check_map(&mut self, group: GroupId) {
        if self.now - self.looked_at >= MAP_CHECK {
            self.looked_at = self.now;
            let probe = Call::new(OWN_ID, group, Request::Probe);
            if self.flows(group) {
                self.hold(probe);
            } else if let Some(node) = self.heartbeat_way(group) {
                self.send(node, Lane::Pulse, probe);
            }
        }
    }

    /// A leader names its followers in every answer. One that this map lacks could not be dialled once the leader is dead.
    pub(super) fn hear_followers(&mut self, from: NodeId, ways: Ways) {
        if ways.followers.iter().any(|&(node, _)| node != 0 && self.map.node(node).is_none()) {
            self.hear_epoch(from, u64::MAX);
        }
    }

    pub fn hear_epoch(&mut self, from: NodeId, epoch: u64) {
        if epoch > self.map.epoch && self.ask_for_map(from) {
            self.owes_map = Some(from);
            self.keep_ticking();
        }
    }

    /// Once. The next word of the newer map may come only with a heartbeat.
    pub(super) fn repeat_request_for_map(&mut self) {
        self.owes_map = self.owes_map.filter(|&node| !self.ask_for_map(node));
    }

    /// Returns whether it was time.
    fn ask_for_map(&mut self, node: NodeId) -> bool {
        let is_time = self.now - self.map_asked_at >= MAP_PACE;
        if is_time {
            self.map_asked_at = self.now;
            self.send(node, Lane::Work, Call::new(OWN_ID, META, Request::Map));
        }
        is_time
    }

    pub fn adopt_map(&mut self, map: &ClusterMap) {
        let has_our_shards = map.founders() == self.map.founders() && map.parents.starts_with(&self.map.parents);
        let is_news = map.epoch > self.map.epoch || map.layout > self.map.layout;
        if !is_news || !self.recognises(map) || !has_our_shards || !map.is_valid() {
            return;
        } else if map.epoch <= self.map.epoch {
            return self.raise_layout(map.layout);
        }
        let was_refused = map.digest() != self.map.digest();
        self.forget_unlisted_leaders(map);
        self.map = Arc::new(ClusterMap { layout: self.map.layout, ..map.clone() });
        self.add_routes();
        // For the heartbeats, which follow it at a tick.
        self.tick_at = Some(self.now);
        self.raise_layout(map.layout);
        for target in self.targets() {
            let via = self.route_to(target).via;
            match target {
                Target::Leader(group) if !map.replicas(group).contains(&via) => self.lose(target),
                Target::AnyNode if map.node(via).is_none() => self.lose(target),
                _ if was_refused => self.search_again(target),
                _ => {}
            }
        }
        for (from, to, request) in std::mem::take(&mut self.unrouted) {
            if self.has_group(to) {
                self.carry(from, to, request);
            }
        }
    }
}
