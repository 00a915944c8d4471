//! Delivers calls to leaders.
//!
//! Invariant: an open call is sent again until it is answered or closed: at once when its group has a
//! new term or a new path, and otherwise now and then. Calls go out again in the order they were made,
//! so waiters rejoin a new leader's queues in their old order.

mod backlog;
mod black_hole;
mod paths;
mod piggyback;
#[cfg(test)]
mod tests;
mod throttle;

use crate::{Handle, MS, Micros, Output, Stats};
use black_hole::Echoes;
use leasehold_proto::wire::Lane;
use leasehold_proto::*;
pub(crate) use paths::Reading;
use paths::{Peer, Route};
use piggyback::Piggyback;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use throttle::Throttle;

const TICK: Micros = 50 * MS;
const FIRST_RESEND: Micros = 500 * MS;
const LONGEST_RESEND: Micros = 2_000 * MS;
/// A waiter repeats itself this often, in case its grant was lost.
const QUEUED_RESEND: Micros = 1_000 * MS;

/// The id of the router's own probes and map requests, whose replies speak for themselves.
const OWN_ID: u64 = 1;
/// That of a probe which follows a late call on its connection.
const WORK_PROBE_ID: u64 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Target {
    Leader(GroupId),
    AnyNode,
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
    request: Request,
    /// `None` while it waits for a path.
    node: Option<NodeId>,
    term: u64,
    /// Zero until it is first sent.
    sent_at: Micros,
    /// When it was made. `None` once it has had an answer, or if its time says nothing about queues.
    owed_since: Option<Micros>,
    repeated: bool,
    patience: Micros,
}

impl OpenCall {
    /// Any node could answer it, and one has not.
    fn is_stuck(&self) -> bool {
        self.target == Target::AnyNode && self.repeated
    }
}

pub(crate) struct Router {
    pub map: Arc<ClusterMap>,
    pub now: Micros,
    pub outputs: VecDeque<Output>,
    pub stats: Stats,
    /// Transactions whose calls are not sent again.
    pub frozen: FxHashSet<Handle>,
    calls: BTreeMap<u64, OpenCall>,
    last_id: u64,
    issued: Issued,
    /// The shards', then the meta group's.
    routes: Vec<Route>,
    peers: FxHashMap<NodeId, Peer>,
    echoes: Echoes,
    piggyback: Piggyback,
    throttle: Throttle,
    /// Moves on when the node that takes [`Target::AnyNode`] calls does not answer.
    any_node: usize,
    /// The nodes that it has moved on from. They come last, until all have had their turn.
    passed_over: FxHashSet<NodeId>,
    /// When a node was last asked for the map, for each reason.
    map_asked_at: [Micros; 2],
    /// When nodes outside a group were last asked about it, and how many have been.
    looked_at: Micros,
    looked: usize,
    /// The same for suspects.
    tried_at: Micros,
    tried: usize,
    tick_at: Option<Micros>,
}

impl Router {
    pub fn new(map: Arc<ClusterMap>, seed: u64, now: Micros) -> Router {
        Router {
            routes: map.groups().map(|group| Route::new(map.replicas(group)[0])).collect(),
            any_node: (seed % map.shards.len() as u64) as usize,
            throttle: Throttle::new(map.shards.len()),
            map,
            now,
            outputs: VecDeque::new(),
            stats: Stats::default(),
            frozen: FxHashSet::default(),
            calls: BTreeMap::new(),
            // Or every coordinator's first read would draw the same priority.
            last_id: WORK_PROBE_ID + seed % 64,
            issued: Issued::default(),
            peers: FxHashMap::default(),
            echoes: Echoes::default(),
            piggyback: Piggyback::default(),
            passed_over: FxHashSet::default(),
            map_asked_at: [0; 2],
            looked_at: 0,
            looked: 0,
            tried_at: 0,
            tried: 0,
            tick_at: None,
        }
    }

    pub fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// The priority that the next call draws, if it is a read.
    pub fn next_priority(&self) -> shed::Priority {
        shed::Priority::of_read(self.last_id + 1)
    }

    pub fn open(&mut self, owner: Owner, target: Target, request: Request) -> u64 {
        let id = self.next_id();
        let patience = first_patience(&request);
        let owed_since = throttle::is_timed(target, &request).then_some(self.now);
        let mut call =
            OpenCall { owner, target, request, node: None, term: 0, sent_at: 0, owed_since, repeated: false, patience };
        self.transmit(id, &mut call);
        self.calls.insert(id, call);
        self.keep_ticking();
        id
    }

    pub fn close(&mut self, id: u64) {
        self.calls.remove(&id);
    }

    /// Sends a request once, and wants no reply.
    pub fn tell(&mut self, group: GroupId, request: Request) {
        self.send_once(Call::new(0, group, request));
    }

    fn send_once(&mut self, call: Call) {
        let Route { via, leader, .. } = *self.route(call.group);
        self.send(via, Lane::Work, Call { relay: via != leader, ..call });
    }

    pub fn has_unowned_calls(&self) -> bool {
        !self.piggyback.is_empty() || self.calls.values().any(|call| matches!(call.owner, Owner::Until(_)))
    }

    pub fn send(&mut self, node: NodeId, lane: Lane, call: Call) {
        self.stats.messages += 1;
        self.stats.relayed += u64::from(call.relay);
        self.stats.probes += u64::from(matches!(call.request, Request::Probe));
        self.outputs.push_back(Output::Send { node, lane, call: Call { issued: self.issued, ..call } });
    }

    fn transmit(&mut self, id: u64, call: &mut OpenCall) {
        let (group, path) = match call.target {
            Target::Leader(group) => (group, self.path(group)),
            Target::AnyNode => (META, Some((self.pick_any_node(None), false))),
        };
        call.node = path.map(|(node, _)| node);
        let Some((node, relay)) = path else { return };
        call.repeated = call.sent_at != 0;
        self.stats.resends += u64::from(call.repeated);
        (call.sent_at, call.term) = (self.now, self.route(group).term);
        self.pick_up(node, group);
        self.send(node, Lane::Work, Call { relay, ..Call::new(id, group, call.request.clone()) });
    }

    /// Sends again, oldest first, the calls for which `due` says so.
    fn resend(&mut self, mut due: impl FnMut(&mut OpenCall) -> bool) {
        let mut calls = std::mem::take(&mut self.calls);
        for (&id, call) in &mut calls {
            if !matches!(call.owner, Owner::Txn(handle) if self.frozen.contains(&handle)) && due(call) {
                self.transmit(id, call);
            }
        }
        self.calls = calls;
    }

    /// Learns what a reply says about the cluster. Returns the transaction that it answers, and whether
    /// the call was sent more than once.
    pub fn reply(&mut self, from: NodeId, reply: &Reply) -> Option<(Handle, bool)> {
        if !self.has_group(reply.group) {
            return None;
        }
        self.issued = self.issued.max(reply.issued);
        let reached_leader = self.observe(from, reply);
        let leader = self.route(reply.group).leader;
        let call = self.calls.get_mut(&reply.id)?;
        let refused = matches!(reply.response, Response::NotLeader { .. });
        let astray = match call.target {
            Target::Leader(_) => !reached_leader,
            Target::AnyNode => refused,
        };
        if astray {
            // The next tick sends it again, unless a leader is named before that.
            let was_latest = call.node.take_if(|node| *node == from).is_some();
            if let (Target::Leader(group), true) = (call.target, refused && was_latest)
                && self.route(group).via == from
            {
                self.lose(group);
            }
            return None;
        }
        let (owner, target, repeated) = (call.owner, call.target, call.repeated);
        self.throttle.answered(self.now, call, reply, leader);
        if let Response::Prewritten { .. } | Response::Decided(Verdict::Committed(_)) = reply.response {
            self.piggyback.timed_round(self.now - call.sent_at);
        }
        if matches!(reply.response, Response::Queued { .. }) {
            call.patience = QUEUED_RESEND;
        } else {
            self.close(reply.id);
        }
        if let Target::Leader(group) = target {
            self.answered(from, group);
        }
        if let Owner::Txn(handle) = owner { Some((handle, repeated)) } else { None }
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
        self.calls.retain(|_, call| !matches!(call.owner, Owner::Until(end) if end <= now));
        if now - due > TICK {
            // This process was stalled, and replies may be waiting to be read.
            self.peers.values_mut().for_each(|peer| peer.probed_at = None);
        } else {
            self.watch_backlogs();
            self.watch_work_lanes();
            self.resend_overdue();
            self.try_suspects();
        }
        self.watch_nodes();
        if !self.calls.is_empty() || self.throttle.is_throttling() {
            self.keep_ticking();
        }
    }

    fn resend_overdue(&mut self) {
        let (now, lag) = (self.now, self.throttle.lag);
        let overdue = |call: &OpenCall| call.node.is_none() || now - call.sent_at >= call.patience + lag;
        if let Some(call) = self.calls.values().find(|call| call.target == Target::AnyNode && overdue(call)) {
            self.change_any_node(call.node);
        }
        self.doubt_relays();
        self.resend(|call| {
            let due = overdue(call);
            // The second node to be asked has had no part in the delay.
            if due && call.node.is_some() && (call.repeated || call.target != Target::AnyNode) {
                call.patience = (call.patience * 2).min(LONGEST_RESEND);
            }
            due
        });
    }
}

/// A bulky request takes long to answer, and costs much to repeat.
fn first_patience(request: &Request) -> Micros {
    let weight = match request {
        Request::Lock(Lock { keys, .. }) => crate::chunk::weight(keys),
        Request::Prewrite(Prewrite { writes, .. }) | Request::Commit(Commit { writes, .. }) => {
            crate::chunk::weight(writes)
        }
        _ => 0,
    };
    if weight > limits::CHUNK_BYTES / 4 { LONGEST_RESEND } else { FIRST_RESEND }
}
