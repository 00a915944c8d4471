//! Chooses the replica through which a group's calls go.
//!
//! Invariant: calls take the way that the leader asks for, unless that has been silent while the leader answered by another.
//!
//! A way that owes an answer and is quiet gets a *check*, which follows the calls to the leader and brings back which of
//! them were lost. If that is not answered either, every replica gets one: a *search*. So a cut, a sick follower and a
//! path that loses only large packets are all left alike. A leader that is slow or stands still answers no sooner by
//! another way, so nobody moves and nothing is repeated. Its followers say when it has a successor, unasked.
//!
//! A way that has failed is *shunned* until it has carried a large echo. All of this is a guess, and a wrong one costs only time.

use super::budget::Budget;
use super::map::AT_A_TIME;
use super::successor::Successor;
use super::window::Window;
use super::{OWN_ID, OpenCall, Router, Target};
use crate::{MS, Micros};
use leasehold_proto::wire::Lane;
use leasehold_proto::*;

/// A way is quiet after three of its usual round trips, within these bounds, or after twice the delay that all ways have.
const PATIENCE: std::ops::RangeInclusive<Micros> = 100 * MS..=500 * MS;
/// Calls that stay open, such as waiters, are checked this often.
pub(super) const CHECK_PERIOD: Micros = 500 * MS;
/// Trouble that lasts this long may mean that the map is out of date. A shunned way is tried this long after it failed.
pub(super) const LONG: Micros = 1_000 * MS;
/// A lower reading replaces a higher one only after this long, and only in answer to a call that was made since. Any other is just late.
const READING_HOLD: Micros = 200 * MS;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum State {
    Open,
    /// Calls wait until this check is back, so that none overtakes one that took the old way.
    Moving {
        to: NodeId,
        check: u64,
    },
    /// Calls wait for a leader.
    Lost,
}

pub(super) struct Route {
    pub leader: NodeId,
    /// Zero until a leader has been named.
    pub term: u64,
    /// Where calls are sent: the leader, or a follower that relays them.
    pub via: NodeId,
    pub state: State,
    /// When the leader last answered through `via`.
    pub heard_at: Micros,
    /// When any node last answered a call for the group, if only to say that it does not lead.
    answered_at: Micros,
    /// A moving average.
    pub round_trip: Micros,
    /// Since when a check or a search has brought no answer through `via`.
    pub doubted: Option<Micros>,
    /// When the last of those left.
    pub asked_at: Micros,
    /// Another way that has brought an answer since then, and when.
    rival: Option<(NodeId, Micros)>,
    /// The last term in which `via` has said that it has no leader. So it was there for that election.
    via_term: u64,
    pub successor: Option<Successor>,
    pub budget: Budget,
    pub window: Window,
    /// Messages that want no reply, and wait for a move to end.
    pub told: Vec<Call>,
    /// What to reserve for a read, while the leader has no room for large answers.
    pub read_bytes: u32,
    reading: Reading,
}

/// The last reading of a group's lease clock, and when it was heard.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reading {
    pub clock: LeaseTime,
    pub heard_at: Micros,
    /// Of the last call that had been made then.
    last_id: u64,
}

/// What a route's open calls are waiting for.
#[derive(Clone, Copy, Default)]
pub(super) struct Owed {
    pub any: bool,
    /// For how long the first call since the last answer has been on its way.
    pub quiet: Micros,
    /// The same for the oldest call.
    pub oldest: Micros,
}

#[derive(Default)]
pub(super) struct Peer {
    /// It has answered on a connection that is still open, so it would name a new leader.
    connected: bool,
    /// If it is shunned: when to send it an echo.
    pub echo_at: Option<Micros>,
}

impl Route {
    pub fn new(leader: NodeId) -> Route {
        let (heard_at, round_trip, doubted, asked_at, rival, budget, told, read_bytes, reading) = Default::default();
        let (term, via, state) = (0, leader, State::Open);
        Route {
            leader,
            term,
            via,
            state,
            heard_at,
            answered_at: 0,
            round_trip,
            doubted,
            asked_at,
            rival,
            via_term: 0,
            successor: None,
            budget,
            window: Window::default(),
            told,
            read_bytes,
            reading,
        }
    }

    /// A call that was held up for long says little about the next.
    pub fn timed(&mut self, took: Micros) {
        let took = took.min(*PATIENCE.end());
        self.round_trip = ((7 * self.round_trip + took) / 8).min((self.round_trip + took) / 2);
    }

    fn patience(&self, own_delay: Micros) -> Micros {
        (3 * self.round_trip).clamp(*PATIENCE.start(), *PATIENCE.end()).max(2 * own_delay)
    }
}

impl Router {
    pub fn has_group(&self, group: GroupId) -> bool {
        group == META || (group as usize) < self.map.shards.len()
    }

    pub(super) fn index(&self, target: Target) -> usize {
        match target {
            Target::Leader(group) => self.map.shards.len().min(group as usize),
            Target::AnyNode => self.map.shards.len() + 1,
        }
    }

    pub(super) fn route_to(&mut self, target: Target) -> &mut Route {
        let index = self.index(target);
        &mut self.routes[index]
    }

    pub(super) fn route(&mut self, group: GroupId) -> &mut Route {
        self.route_to(Target::Leader(group))
    }

    pub fn reading(&mut self, group: GroupId) -> Reading {
        self.route(group).reading
    }

    pub fn answered_at(&self) -> impl Iterator<Item = Micros> {
        self.routes[..self.map.shards.len()].iter().map(|route| route.answered_at)
    }

    /// The node for a heartbeat that travels alone, unless the leader is being looked for.
    pub fn heartbeat_way(&mut self, group: GroupId) -> Option<NodeId> {
        let Route { leader, via, state, .. } = *self.route(group);
        if state == State::Lost {
            self.search(Target::Leader(group));
            return None;
        }
        Some(if self.is_shunned(leader) { via } else { leader })
    }

    pub(super) fn is_shunned(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.echo_at.is_some())
    }

    pub fn heard(&mut self, node: NodeId) {
        self.peers.entry(node).or_default().connected = true;
        if !self.map.meta.contains(&node) {
            self.bystander = Some(node);
        }
    }

    /// A connection broke, or could not be made.
    pub fn disconnected(&mut self, node: NodeId, lane: Lane) {
        self.peers.entry(node).or_default().connected = false;
        if lane != Lane::Work {
            return;
        }
        self.shun(node);
        self.wake_paths(|_, (_, way)| way == node);
        self.calls.values_mut().for_each(|call| _ = call.way.take_if(|way| *way == node));
        for target in self.targets() {
            if self.route_to(target).via == node {
                self.lose(target);
            }
        }
    }

    fn shun(&mut self, node: NodeId) {
        self.peers.entry(node).or_default().echo_at = Some(self.now + LONG);
    }

    pub(super) fn targets(&self) -> impl Iterator<Item = Target> + use<> {
        let groups = (0..self.map.shards.len() as GroupId).chain([META]);
        groups.map(Target::Leader).chain([Target::AnyNode])
    }

    /// Holds the calls back until a way to the leader is found.
    pub(super) fn lose(&mut self, target: Target) {
        let now = self.now;
        let route = self.route_to(target);
        if std::mem::replace(&mut route.state, State::Lost) != State::Lost {
            route.doubted.get_or_insert(now);
            // A successor is about to speak up by itself, so the search can wait.
            if route.successor.is_some() {
                route.asked_at = now;
            }
            self.send_waiting(target);
            let has_waiters = self.waiters.paths().any(|(group, _)| target == Target::Leader(group));
            if has_waiters || self.calls.values().any(|call| call.target == target) {
                self.search(target);
            }
        }
    }

    /// Sends the calls through `via` from now on.
    fn take(&mut self, target: Target, via: NodeId) {
        let now = self.now;
        let route = self.route_to(target);
        (route.via, route.state, route.heard_at, route.doubted, route.rival) = (via, State::Open, now, None, None);
        self.send_waiting(target);
    }

    /// Gives up the current way, and the calls that took it.
    fn fail_over(&mut self, target: Target, to: NodeId) {
        let (route, now) = (&self.routes[self.index(target)], self.now);
        let (failed, leader) = (route.via, route.leader);
        let was_silent = route.state != State::Lost && now > route.heard_at;
        if failed != to {
            if was_silent && target != Target::AnyNode {
                // The leader was asked too, and its own answer would have come first.
                [failed, leader].into_iter().filter(|&node| node != to).for_each(|node| self.shun(node));
            }
            self.wake_paths(|_, path| path == (target.group(), failed));
            let calls = self.calls.values_mut().filter(|call| call.target == target);
            calls.for_each(|call| _ = call.way.take_if(|way| *way == failed));
        }
        self.take(target, to);
    }

    /// The one timer of a route.
    pub(super) fn watch(&mut self, target: Target, owed: Owed) {
        match target {
            Target::Leader(group) => self.dial_successor(group),
            Target::AnyNode => self.keep_timestamps_near(),
        }
        let (now, own_delay) = (self.now, self.own_delay());
        let route = self.route_to(target);
        let (patience, waited) = (route.patience(own_delay), now - route.asked_at);
        match (route.state, route.rival) {
            (State::Moving { to, .. }, _) if waited >= patience => self.take(target, to),
            (State::Moving { .. }, _) => {}
            _ if !owed.any => route.doubted = route.doubted.filter(|_| route.state == State::Lost),
            // A leader that wakes answers its followers a moment before its own connections.
            (_, Some((rival, at))) if now - at >= patience / 2 => self.fail_over(target, rival),
            (_, Some(_)) => {}
            _ if route.doubted.is_some() => self.search(target),
            _ if owed.quiet >= patience || owed.oldest.min(waited) >= CHECK_PERIOD.max(patience) => self.check(target),
            _ => {}
        }
    }

    /// A search for timestamps ends at any node, and the map's order of zones may change. So they follow the leaders to a better zone.
    fn keep_timestamps_near(&mut self) {
        let &mut Route { via, asked_at, .. } = self.route_to(Target::AnyNode);
        // That leader may be the very node that has just failed to reach the oracle.
        if self.map.rank(via) == 0 || asked_at > 0 && self.now < asked_at + 5 * LONG {
            return;
        }
        let is_better = |it: &&Route| self.now < it.heard_at + LONG && self.map.rank(it.via) < self.map.rank(via);
        let shards = self.routes[..self.map.shards.len()].iter().filter(|it| it.term > 0 && it.doubted.is_none());
        if let Some(route) = shards.filter(is_better).max_by_key(|it| it.heard_at) {
            self.fail_over(Target::AnyNode, route.via);
        }
    }

    /// Asks the leader, or for a timestamp, by the current way.
    fn check(&mut self, target: Target) {
        let now = self.now;
        let route = self.route_to(target);
        if !route.budget.spend(now, 1) {
            return;
        }
        (route.asked_at, route.doubted) = (now, Some(now));
        let via = route.via;
        self.ask(target, via);
        let Target::Leader(group) = target else { return };
        for &node in self.map.clone().replicas(group) {
            let is_connected = self.peers.get(&node).is_some_and(|peer| peer.connected);
            if node != via && !is_connected && self.route(group).budget.spend_spare(now, 1) {
                self.send(node, Lane::Work, Call::new(OWN_ID, group, Request::Probe));
            }
        }
    }

    /// Asks by every way, unless that has just been done.
    pub fn search(&mut self, target: Target) {
        let (now, map, own_delay) = (self.now, self.map.clone(), self.own_delay());
        let route = self.route_to(target);
        let count = if let Target::Leader(group) = target { map.replicas(group).len() } else { AT_A_TIME };
        if now - route.asked_at < route.patience(own_delay) || !route.budget.spend(now, count) {
            return;
        }
        route.asked_at = now;
        let (via, is_long) = (route.via, now - *route.doubted.get_or_insert(now) >= LONG);
        match target {
            Target::Leader(group) => map.replicas(group).iter().for_each(|&node| _ = self.ask(target, node)),
            Target::AnyNode => {
                self.next_in_turn(&[via]).into_iter().chain([via]).for_each(|node| _ = self.ask(target, node))
            }
        }
        if let (Target::Leader(group), true) = (target, is_long) {
            self.look_elsewhere(group);
        }
    }

    /// Returns the question's id.
    pub(super) fn ask(&mut self, target: Target, node: NodeId) -> u64 {
        let id = self.next_id();
        let Target::Leader(group) = target else {
            self.send(node, Lane::Work, Call::new(id, META, Request::Timestamp));
            self.timestamp_checks.truncate(4 * AT_A_TIME);
            self.timestamp_checks.push_front(id);
            return id;
        };
        let sent = self.calls.iter().filter(|(_, call)| call.target == target && call.way == Some(node));
        let mut sent = Vec::from_iter(self.waiters.ids((group, node)).chain(sent.map(|(&id, _)| id)));
        sent.sort();
        let mut parts = sent.chunks(limits::MAX_ITEMS).map(Vec::from);
        for calls in [parts.next().unwrap_or_default()].into_iter().chain(parts) {
            self.send(node, Lane::Work, Call { relay: true, ..Call::new(id, group, Request::Check { calls }) });
        }
        id
    }

    /// Learns what any reply says about the cluster.
    pub(super) fn observe(&mut self, from: NodeId, reply: &Reply) {
        let (now, &Reply { id, group, term, clock, ways, .. }) = (self.now, reply);
        let (last_id, route) = (self.last_id, self.route(group));
        route.answered_at = now;
        let has_gone_back = id > route.reading.last_id && now - route.reading.heard_at > READING_HOLD;
        if clock != 0 && (clock >= route.reading.clock || has_gone_back) {
            route.reading = Reading { clock, heard_at: now, last_id };
        }
        if let Some(ways) = ways.filter(|_| term > route.term) {
            self.hint(from, group, term, Some(ways.leader));
        }
        ways.into_iter().for_each(|ways| self.hear_followers(from, ways));
        if ways.is_some() && !self.map.has(format::NEWEST) {
            // An upgrade's `finalize` changes nothing else that a busy coordinator would notice.
            self.check_map(group);
        }
        match (&reply.response, ways) {
            (Response::Echo(_), _) => self.peers.entry(from).or_default().echo_at = None,
            (&Response::Leader { leader, epoch }, _) => {
                self.hear_epoch(from, epoch);
                self.hint(from, group, term, leader);
            }
            (&Response::NotLeader { leader, epoch }, _) => {
                self.hear_epoch(from, epoch);
                self.hint(from, group, term, leader.filter(|&leader| leader != from));
            }
            (Response::Missing { calls, in_line, epoch }, Some(ways)) => {
                self.hear_epoch(from, *epoch);
                self.checked(from, reply, ways, calls, in_line);
            }
            (Response::Timestamp(_), _) if self.timestamp_checks.contains(&id) => {
                // A node gives timestamps in order, so the earlier calls that it has not answered were lost.
                self.found_lost(Target::AnyNode, from, id, |_, _| true);
                self.way_works(Target::AnyNode, from);
            }
            // The request for the map was not lost, whatever has come of it.
            _ if (id, group) == (OWN_ID, META) => self.owes_map = None,
            _ => {}
        }
    }

    /// `from` says who leads `group` in `term`.
    pub fn hint(&mut self, from: NodeId, group: GroupId, term: u64, leader: Option<NodeId>) {
        let known = leader.filter(|&leader| self.map.node(leader).is_some());
        let route = self.route(group);
        match known {
            Some(leader) if term > route.term => self.follow(from, group, term, leader),
            // The relay heard of that leader a moment later than this coordinator did.
            Some(_) if route.state == State::Lost && (from, term, term) == (route.via, route.term, route.via_term) => {
                route.via_term = 0;
                self.take(Target::Leader(group), from);
            }
            // With no term it has no replica, and so no reading of the lease clock.
            _ if from == route.via && (term == 0 || known.is_none() && term >= route.term) => {
                route.via_term = term;
                self.lose(Target::Leader(group));
            }
            _ => {}
        }
    }

    /// Turns to a new leader. A follower that has been relaying goes on doing so.
    fn follow(&mut self, from: NodeId, group: GroupId, term: u64, leader: NodeId) {
        let Route { via, leader: old_leader, term: old_term, doubted, via_term, .. } = *self.route(group);
        if old_term == 0 && via == leader {
            // The first guess was right, so the calls that are on their way will be answered. A split's child may
            // have taken that node for a relay.
            let route = self.route(group);
            (route.leader, route.term) = (leader, term);
            return;
        }
        let relays = via != old_leader && (via == from || via_term == term || doubted.is_none());
        let is_detour = self.is_shunned(leader) && self.map.replicas(group).contains(&from);
        let to = if relays {
            via
        } else if is_detour {
            from
        } else {
            leader
        };
        self.wake_paths(|_, (shard, _)| shard == group);
        let calls = self.calls.values_mut().filter(|call| call.target == Target::Leader(group));
        calls.for_each(|call| call.way = None);
        let route = self.route(group);
        // The search has spent the budget, and a new leader may at once need its coordinators to move.
        (route.leader, route.term, route.successor, route.budget) = (leader, term, None, Budget::default());
        // The old way may have been left for being slow.
        if to != via {
            route.round_trip = 0;
        }
        self.take(Target::Leader(group), to);
    }

    /// The leader has answered a check that went through `from`.
    fn checked(&mut self, from: NodeId, reply: &Reply, ways: Ways, missing: &[u64], in_line: &[u64]) {
        let &Reply { id, group, term, .. } = reply;
        let (now, target, is_replica) = (self.now, Target::Leader(group), self.map.replicas(group).contains(&from));
        let route = self.route(group);
        // Terms go back only when an operator has accepted the loss of a majority.
        if term < route.term && route.doubted.is_some_and(|since| now - since > 2 * LONG) {
            return self.follow(from, group, term, ways.leader);
        }
        if term != route.term || !is_replica {
            return;
        }
        if let State::Moving { to, check } = route.state
            && id >= check
        {
            self.take(target, to);
        }
        // A waiter that has not heard so would neither time out nor give its other rows back. A repeat keeps its place.
        let is_lost = |id, call: &OpenCall| {
            missing.binary_search(&id).is_ok() || !call.is_queued && in_line.binary_search(&id).is_ok()
        };
        self.wake(missing.iter().copied());
        self.found_lost(target, from, id, is_lost);
        self.way_works(target, from);
        self.route(group).window.arrived_before(id);
        self.obey(group, ways);
    }

    /// Sends again those of the calls that took `way` before the question `asked` that are `lost`.
    fn found_lost(&mut self, target: Target, way: NodeId, asked: u64, lost: impl Fn(u64, &OpenCall) -> bool) {
        let mut any = false;
        for (&id, call) in self.calls.iter_mut().filter(|(_, call)| call.target == target && call.sent_after < asked) {
            any |= lost(id, call) && call.way.take_if(|taken| *taken == way).is_some();
        }
        if any {
            self.send_waiting(target);
        }
    }

    /// The leader has answered through `from`.
    pub(super) fn way_works(&mut self, target: Target, from: NodeId) {
        let now = self.now;
        let route = self.route_to(target);
        match route.state {
            State::Lost => self.fail_over(target, from),
            _ if from == route.via => (route.heard_at, route.doubted, route.rival) = (now, None, None),
            _ if route.doubted.is_some() => _ = route.rival.get_or_insert((from, now)),
            _ => {}
        }
    }
}
