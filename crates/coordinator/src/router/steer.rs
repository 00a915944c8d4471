//! Takes a coordinator where its leader asks it to go.
//!
//! Invariant: no call overtakes another in a move, unless the old way has stopped answering.

use super::route::{LONG, Route, State};
use super::{OWN_ID, Router, Target};
use leasehold_proto::wire::Lane;
use leasehold_proto::*;

/// It fills a jumbo frame.
static PADDING: [u8; 9_000] = [0; _];

impl Router {
    pub(super) fn obey(&mut self, group: GroupId, ways: Ways) {
        let window = &mut self.route(group).window;
        (window.granted, window.granted_for) = (ways.window, Some(ways.cause.0).filter(|&it| it != Overload::Limit));
        self.throttle.hear(self.now, group, ways);
        self.fill_window(Target::Leader(group));
        self.steer(group, ways);
    }

    /// Begins a move to the way that the leader asks for, or failing that to the leader.
    fn steer(&mut self, group: GroupId, ways: Ways) {
        let (now, wanted) = (self.now, ways.of(self.bucket(group)));
        let Route { via, state, doubted, .. } = *self.route(group);
        if wanted == via || state != State::Open || doubted.is_some() {
            return;
        }
        if !self.map.replicas(group).contains(&wanted) {
            return self.hear_epoch(via, u64::MAX);
        }
        let echo_at = self.peers.get(&wanted).and_then(|peer| peer.echo_at);
        // Hundreds may have left it at one moment, and their echoes would fill a link that is nearly full.
        let stagger = ways.window.map_or(0, |_| 10 * LONG * u64::from(self.bucket(group)) / u64::from(ROUTING_BUCKETS));
        if echo_at.is_some_and(|at| at + stagger <= now) && self.route(group).budget.spend_spare(now, 1) {
            self.echo(group, wanted);
        }
        let to = [wanted, ways.leader].into_iter().find(|&node| !self.is_shunned(node)).unwrap_or(via);
        if to != via && self.map.replicas(group).contains(&to) && self.route(group).budget.spend_on_move(now) {
            self.hurry(group);
            let check = self.ask(Target::Leader(group), via);
            let route = self.route(group);
            (route.state, route.asked_at) = (State::Moving { to, check }, now);
            self.keep_ticking();
        }
    }

    /// Tests the way to a node that is shunned.
    pub(super) fn echo(&mut self, group: GroupId, node: NodeId) {
        // If its connection breaks, the next one goes sooner.
        self.peers.entry(node).or_default().echo_at = Some(self.now + 3 * LONG);
        self.send(node, Lane::Work, Call::new(OWN_ID, group, Request::Echo(Bytes::from_static(&PADDING))));
    }

    /// Drawn anew for each group, so that a coordinator relays for the same share of them as any other.
    pub(super) fn bucket(&self, group: GroupId) -> u8 {
        let drawn = self.seed.wrapping_add(u64::from(group) << 20).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        ((drawn * u64::from(ROUTING_BUCKETS)) >> 32) as u8
    }
}
