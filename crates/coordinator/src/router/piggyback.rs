//! Lets a resolve or a heartbeat share a packet with the next call to its node.
//!
//! Invariant: nothing is held for a tenth of a second, nor a resolve once its shard says that somebody waits for it.
//!
//! In a large cluster few calls share a packet, and a sixth of them are resolves that nobody waits for. Those are
//! held only where rounds are slow and another call is likely soon. Later calls of this coordinator always find them
//! delivered, and one that is lost is made up for by a watch.

use super::{Route, Router, TICK};
use crate::{MS, Micros};
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// Rounds that are quicker than this show a network on which packets are cheap.
const SLOW_ROUND: Micros = 3 * MS;
/// The first tick after this sends what is held by itself.
const HOLD: Micros = 40 * MS;
/// Calls flow while the last answer is this recent.
const FLOWING: Micros = 250 * MS;

#[derive(Default)]
pub(super) struct Piggyback {
    /// A moving average of how long prewrites and commits take.
    round: Micros,
    /// For each node, its last call and a moving average of the time between calls.
    pace: FxHashMap<NodeId, (Micros, Micros)>,
    /// With the time at which the first was held.
    held: BTreeMap<NodeId, (Micros, Vec<Call>)>,
}

impl Piggyback {
    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub fn timed_round(&mut self, took: Micros) {
        self.round = (7 * self.round + took) / 8;
    }

    fn is_busy(&self, node: NodeId) -> bool {
        self.pace.get(&node).is_some_and(|&(_, gap)| gap < HOLD + TICK)
    }
}

impl Router {
    /// Like [`Router::tell`], for a shard that will say so if it cannot wait.
    pub fn tell_soon(&mut self, group: GroupId, request: Request) {
        let via = self.route(group).via;
        if self.piggyback.is_busy(via) && self.piggyback.round >= SLOW_ROUND {
            self.hold(Call::new(0, group, request));
        } else {
            self.tell(group, request);
        }
    }

    /// Whether calls go straight to the group's leader, are frequent, and are answered promptly.
    pub fn flows(&mut self, group: GroupId) -> bool {
        let Route { via, leader, work_heard_at, work_probed_at, .. } = *self.route(group);
        let answered = self.now - work_heard_at < FLOWING && work_probed_at.is_none() && self.throttle.lag == 0;
        via == leader && answered && self.piggyback.is_busy(via)
    }

    /// Sends `call` once, with the next one to its node.
    pub fn hold(&mut self, call: Call) {
        let via = self.route(call.group).via;
        self.piggyback.held.entry(via).or_insert((self.now, Vec::new())).1.push(call);
        self.keep_ticking();
    }

    /// Somebody waits at this shard.
    pub fn hurry(&mut self, group: GroupId) {
        let via = self.route(group).via;
        self.send_held(via);
    }

    /// A call is about to leave for `node`.
    pub(super) fn pick_up(&mut self, node: NodeId) {
        let (last, gap) = self.piggyback.pace.entry(node).or_default();
        // Capped, so that a burst after a quiet time soon counts as busy.
        *gap = (7 * *gap + (self.now - *last).min(4 * (HOLD + TICK))) / 8;
        *last = self.now;
        self.send_held(node);
    }

    pub(super) fn send_overdue_piggyback(&mut self) {
        let now = self.now;
        let overdue: Vec<_> = self.piggyback.held.extract_if(.., |_, (since, _)| now - *since >= HOLD).collect();
        overdue.into_iter().flat_map(|(_, (_, held))| held).for_each(|call| self.send_once(call));
    }

    fn send_held(&mut self, node: NodeId) {
        let (_, held) = self.piggyback.held.remove(&node).unwrap_or_default();
        held.into_iter().for_each(|call| self.send_once(call));
    }
}
