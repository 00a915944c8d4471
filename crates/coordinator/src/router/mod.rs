//! Delivers calls to leaders.
//!
//! Invariant: an open call is sent again only if its group has a new leader, its way has been left, or the leader says
//! that it was lost. Calls go out in the order they were made, and a waiter's repeat names the place that it has had.
//!
//! A large call first reserves room with the leader, under the same id, and waits here until it has that.

mod backlog;
mod budget;
mod gate;
mod hot_rows;
mod layout;
mod map;
mod own_delay;
mod piggyback;
mod recoveries;
mod replies;
mod route;
mod steer;
mod successor;
mod tempo;
#[cfg(test)]
mod tests;
mod throttle;
mod waiters;
mod window;

use crate::{Handle, MS, Micros, Output, Stats};
pub(crate) use gate::Turn;
use leasehold_proto::frames::Size;
use leasehold_proto::wire::Lane;
use leasehold_proto::*;
use piggyback::Piggyback;
pub(crate) use route::Reading;
use route::{CHECK_PERIOD, LONG, Owed, Peer, Route, State};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use throttle::Throttle;

const TICK: Micros = 50 * MS;

const MAX_UNROUTED: usize = 64;

/// The id of the router's own probes, echoes and map requests, whose replies speak for themselves.
const OWN_ID: u64 = 1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Target {
    Leader(GroupId),
    AnyNode,
}

impl Target {
    fn group(self) -> GroupId {
        if let Target::Leader(group) = self { group } else { META }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Owner {
    Txn(Handle),
    /// Nobody waits for the reply, and the call is given up at this time.
    Until(Micros),
}

struct OpenCall {
    owner: Owner,
    target: Target,
    /// Under which it was planned.
    layout: Layout,
    request: Request,
    /// The node that it was sent to. `None` while it waits to be sent.
    way: Option<NodeId>,
    sent_at: Micros,
    /// The last id that had been used by then.
    sent_after: u64,
    /// How often the request itself has been sent.
    tries: u32,
    /// The room that it needs to reserve, if it is large.
    room: Option<u32>,
    /// Only the reservation of that has been sent.
    reserving: bool,
    answered: bool,
    /// It has been told that it stands in line.
    is_queued: bool,
    /// When it was last sent. `None` once it has had an answer, or if its time says nothing about queues.
    owed_since: Option<Micros>,
}

pub(crate) struct Router {
    pub map: Arc<ClusterMap>,
    /// The cluster has taken this name since, so no node serves this coordinator any more.
    pub new_name: Option<ClusterName>,
    pub now: Micros,
    pub outputs: VecDeque<Output>,
    pub stats: Stats,
    pub tempo: tempo::Tempo,
    /// Transactions whose calls are not sent again.
    pub frozen: FxHashSet<Handle>,
    seed: u64,
    /// Boxed, since the tree moves its values at every change.
    calls: BTreeMap<u64, Box<OpenCall>>,
    /// The other open calls.
    waiters: waiters::Waiters,
    last_id: u64,
    issued: Issued,
    /// The shards', the meta group's, and that to any node.
    routes: Vec<Route>,
    peers: FxHashMap<NodeId, Peer>,
    /// The node outside the meta group that was heard from last.
    bystander: Option<NodeId>,
    piggyback: Piggyback,
    own_delay: own_delay::OwnDelay,
    throttle: Throttle,
    /// The latest timestamps that were asked for only to test a way.
    timestamp_checks: VecDeque<u64>,
    /// Which node is next, of those that are asked in turn.
    turn: usize,
    /// It is above the map's only while that lacks a shard.
    heard_layout: Layout,
    /// What is to be carried to shards that the next map may list, with the node that asked.
    unrouted: Vec<(NodeId, GroupId, Request)>,
    map_asked_at: Micros,
    /// The node that was last asked for it, until there is an answer.
    owes_map: Option<NodeId>,
    looked_at: Micros,
    tick_at: Option<Micros>,
    /// The last tick was not skipped for being late.
    was_on_time: bool,
}

impl Router {
    pub fn new(map: Arc<ClusterMap>, seed: u64, now: Micros) -> Router {
        // A shard's leader gives timestamps: it has a connection, and is asking the oracle anyway.
        let groups = map.groups().chain([(seed % map.shards.len() as u64) as GroupId]);
        Router {
            routes: groups.map(|group| Route::new(map.replicas(group)[0])).collect(),
            throttle: Throttle::new(map.shards.len()),
            turn: (seed % map.nodes.len() as u64) as usize,
            heard_layout: map.layout,
            map,
            new_name: None,
            now,
            outputs: VecDeque::new(),
            stats: Stats::default(),
            tempo: Default::default(),
            frozen: FxHashSet::default(),
            seed,
            calls: BTreeMap::new(),
            waiters: Default::default(),
            // Or every coordinator's first read would draw the same priority.
            last_id: OWN_ID + 1 + seed % 64,
            issued: Issued::default(),
            peers: FxHashMap::default(),
            bystander: None,
            piggyback: Piggyback::default(),
            own_delay: Default::default(),
            timestamp_checks: VecDeque::new(),
            unrouted: Vec::new(),
            map_asked_at: 0,
            owes_map: None,
            looked_at: 0,
            tick_at: None,
            was_on_time: true,
        }
    }

    /// Returns the oracle's highest timestamp that it has had word of.
    pub fn hear_issued(&mut self, issued: Issued) -> Timestamp {
        self.issued = self.issued.max(issued);
        Timestamp::from_tick(self.issued.tick)
    }

    /// How far the oracle is known to have gone on since `at`.
    pub fn age_of(&self, at: Timestamp) -> Micros {
        self.issued.tick.saturating_sub(at.tick())
    }

    pub fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.own_delay.sent(self.now, self.last_id);
        self.last_id
    }

    /// How long even the quickest answers have lately taken, from whichever node.
    pub fn own_delay(&self) -> Micros {
        self.own_delay.get(self.now)
    }

    /// The priority that the next call draws, if it is a read.
    pub fn next_priority(&self) -> shed::Priority {
        shed::Priority::of_read(self.last_id + 1)
    }

    pub fn open(&mut self, owner: Owner, target: Target, request: Request) -> u64 {
        self.open_under(self.map.layout, owner, target, request)
    }

    pub fn open_under(&mut self, layout: Layout, owner: Owner, target: Target, request: Request) -> u64 {
        let id = self.next_id();
        let bytes = match request {
            Request::Get(_) | Request::Scan(_) | Request::ListWrites(_) => self.route_to(target).read_bytes,
            _ => 0,
        };
        let room = Some(bytes.max(Size::of(&request).bytes as u32)).filter(|&bytes| bytes >= LARGE_BYTES as u32);
        let owed_since = (room.is_none() && throttle::is_timed(target, &request)).then_some(self.now);
        self.throttle.hot_rows.opened(self.now, id, &request);
        let (way, sent_at, sent_after, tries, reserving, answered, is_queued) = Default::default();
        let mut call = Box::new(OpenCall {
            owner,
            target,
            layout,
            request,
            way,
            sent_at,
            sent_after,
            tries,
            room,
            reserving,
            answered,
            is_queued,
            owed_since,
        });
        match self.route_to(target).state {
            State::Open => self.offer(id, &mut call),
            State::Lost => self.search(target),
            State::Moving { .. } => {}
        }
        self.calls.insert(id, call);
        self.fill_window(target);
        self.keep_ticking();
        id
    }

    pub fn close(&mut self, id: u64) {
        let Some(call) = self.take_call(id) else { return };
        let OpenCall { room, way, target, .. } = *call;
        self.route_to(target).window.leave(id);
        self.throttle.hot_rows.closed(id);
        if let Some(way) = way.filter(|_| room.is_some()) {
            self.unreserve(way, target.group(), id);
        }
    }

    fn unreserve(&mut self, way: NodeId, group: GroupId, call: u64) {
        self.send_through(way, Call::new(0, group, Request::Unreserve { call }));
    }

    /// A question or an answer, between two groups that cannot reach each other. The one that asks does so again.
    pub fn carry(&mut self, from: NodeId, to: GroupId, request: Request) {
        if self.has_group(to) {
            // It may be what a shard lacks to elect a leader.
            if to != META && self.route(to).state == State::Lost {
                for node in self.map.replicas(to).to_vec() {
                    let call = Call::new(self.next_id(), to, request.clone());
                    self.send(node, Lane::Work, call);
                }
            }
            self.open(Owner::Until(self.now + LONG), Target::Leader(to), request);
        } else if self.unrouted.len() < MAX_UNROUTED {
            self.unrouted.push((from, to, request));
            self.hear_epoch(from, u64::MAX);
        }
    }

    /// A copy goes through a node outside the meta group, since a lease lives on for as long as its primary is reached.
    pub fn pin(&mut self, until: Micros, pins: Pins) {
        if let Some(node) = self.bystander.filter(|&node| self.map.node(node).is_some()) {
            self.send(node, Lane::Work, Call { relay: true, ..Call::new(0, META, Request::Pin(pins.clone())) });
        }
        self.open(Owner::Until(until), Target::Leader(META), Request::Pin(pins));
    }

    /// Sends a request once, and wants no reply.
    pub fn tell(&mut self, group: GroupId, request: Request) {
        self.send_once(Call { layout: self.map.layout, ..Call::new(0, group, request) });
    }

    fn send_once(&mut self, call: Call) {
        match self.route(call.group) {
            Route { state: State::Moving { .. }, told, .. } => told.push(call),
            &mut Route { via, .. } => self.send_through(via, call),
        }
    }

    fn send_through(&mut self, way: NodeId, call: Call) {
        let relay = way != self.route(call.group).leader;
        self.send(way, Lane::Work, Call { relay, ..call });
    }

    pub fn has_unowned_calls(&self) -> bool {
        !self.piggyback.is_empty()
            || self.routes.iter().any(|route| !route.told.is_empty())
            || self.calls.values().any(|call| matches!(call.owner, Owner::Until(_)))
    }

    pub fn send(&mut self, node: NodeId, lane: Lane, call: Call) {
        let is_probe = matches!(call.request, Request::Probe | Request::Check { .. } | Request::Echo(_));
        self.stats.messages += 1;
        self.stats.relayed += u64::from(call.relay && !is_probe);
        self.stats.probes += u64::from(is_probe);
        // A node whose map lacks the shard then knows that the fault is its own.
        let least = if call.request.depends_on_layout() { 0 } else { layout::layout_with(call.group) };
        let call = Call { issued: self.issued, layout: call.layout.max(least), recoveries: self.digest(), ..call };
        self.outputs.push_back(Output::Send { node, lane, call });
    }

    /// Sends the call, or has it wait for the window.
    fn offer(&mut self, id: u64, call: &mut OpenCall) {
        let window = &mut self.route_to(call.target).window;
        // A consumer reads for hundreds of coordinators, and its large answers wait for room on the leader's link anyway.
        if window.applies() && (window.own.is_some() || !call.request.is_for_feed()) {
            let is_first_lock = matches!(call.request, Request::Lock(Lock { open: Some(_), .. }));
            window.join(id, is_first_lock, if call.room.is_some() { 0 } else { Size::of(&call.request).bytes as u32 });
        } else {
            self.transmit(id, call, true);
        }
    }

    fn fill_window(&mut self, target: Target) {
        while let Route { state: State::Open, window, .. } = self.route_to(target)
            && let Some(id) = window.next()
        {
            let Some(mut call) = self.calls.remove(&id) else { continue };
            if !self.is_frozen(&call) {
                self.transmit(id, &mut call, true);
            }
            self.calls.insert(id, call);
        }
    }

    /// Sends the call by its route, or if it is large and lacks its `room`, only the reservation.
    fn transmit(&mut self, id: u64, call: &mut OpenCall, lacks_room: bool) {
        let (group, way) = (call.target.group(), self.route_to(call.target).via);
        let reservation = call.room.filter(|_| lacks_room).map(|bytes| Request::Reserve { bytes });
        (call.way, call.sent_at, call.sent_after) = (Some(way), self.now, self.last_id);
        (call.reserving, call.owed_since) = (reservation.is_some(), call.owed_since.and(Some(self.now)));
        call.tries += u32::from(!call.reserving);
        self.stats.resends += u64::from(!call.reserving && call.tries > 1);
        self.pick_up(way, group);
        let request = reservation.unwrap_or_else(|| call.request.clone());
        let message = Call { layout: call.layout, ..Call::new(id, group, request) };
        if call.target == Target::AnyNode {
            self.send(way, Lane::Work, message)
        } else {
            self.send_through(way, message)
        }
    }

    /// Sends all that waits for this route, oldest first.
    fn send_waiting(&mut self, target: Target) {
        let route = self.route_to(target);
        let is_open = route.state == State::Open;
        std::mem::take(&mut route.told).into_iter().for_each(|call| self.send_once(call));
        let mut calls = std::mem::take(&mut self.calls);
        for (&id, call) in calls.iter_mut().filter(|(_, call)| is_open && call.target == target && call.way.is_none()) {
            if !self.is_frozen(call) {
                self.offer(id, call);
            }
        }
        self.calls = calls;
        self.fill_window(target);
    }

    fn is_frozen(&self, call: &OpenCall) -> bool {
        matches!(call.owner, Owner::Txn(handle) if self.frozen.contains(&handle))
    }

    pub fn next_tick(&self) -> Option<Micros> {
        self.tick_at.into_iter().chain(self.piggyback.next_tick()).min()
    }

    fn keep_ticking(&mut self) {
        self.tick_at.get_or_insert(self.now + TICK);
    }

    pub fn tick(&mut self) {
        let now = self.now;
        self.send_overdue_piggyback();
        let Some(due) = self.tick_at.take_if(|due| *due <= now) else { return };
        let given_up = self.calls.iter().filter(|(_, call)| matches!(call.owner, Owner::Until(end) if end <= now));
        Vec::from_iter(given_up.map(|(&id, _)| id)).into_iter().for_each(|id| self.close(id));
        // After a stall of this process, replies may be waiting to be read.
        if now - due <= TICK || !std::mem::replace(&mut self.was_on_time, false) {
            self.was_on_time = now - due <= TICK;
            self.watch_backlogs();
            self.watch_gates();
            self.watch_routes();
            self.repeat_request_for_map();
        }
        let is_moving =
            || self.routes.iter().any(|route| matches!(route.state, State::Moving { .. }) || route.successor.is_some());
        let has_calls = !self.calls.is_empty() || !self.waiters.is_empty();
        if has_calls || self.throttle.is_throttling() || self.owes_map.is_some() || is_moving() {
            self.keep_ticking();
        }
    }

    fn watch_routes(&mut self) {
        let (now, mut routes) = (self.now, vec![(Owed::default(), false); self.routes.len()]);
        self.wake_paths(|it, (group, way)| {
            it.routes[it.index(Target::Leader(group))].via != way || !it.frozen.is_empty()
        });
        for (group, _) in self.waiters.paths() {
            routes[self.index(Target::Leader(group))].0 = Owed { any: true, quiet: 0, oldest: CHECK_PERIOD };
        }
        let (mut calls, mut waiters) = (std::mem::take(&mut self.calls), Vec::new());
        for (&id, call) in calls.iter_mut().filter(|(_, call)| !self.is_frozen(call)) {
            let (index, age) = (self.index(call.target), now - call.sent_at);
            let (route, (owed, has_waiting)) = (&self.routes[index], &mut routes[index]);
            // A call that stays open follows its coordinator to the new way, and a waiter keeps its place.
            call.way.take_if(|way| *way != route.via && age >= CHECK_PERIOD);
            owed.any = true;
            if call.way.is_none() {
                *has_waiting = true;
            } else if call.way == Some(route.via) {
                owed.oldest = owed.oldest.max(age);
                owed.quiet = owed.quiet.max(if call.sent_at >= route.heard_at { age } else { 0 });
                waiters.extend(call.only_waits(age, route).then_some(id));
            }
        }
        waiters.into_iter().for_each(|id| self.waiters.insert(id, calls.remove(&id).expect("it was just listed")));
        self.calls = calls;
        for (target, (owed, has_waiting)) in self.targets().zip(routes) {
            if has_waiting {
                self.send_waiting(target);
            }
            self.watch(target, owed);
        }
    }
}
