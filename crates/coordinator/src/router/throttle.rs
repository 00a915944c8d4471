//! Refuses new work before it is sent.
//!
//! Invariant: nothing is refused here unless the shard has just said that it would refuse it, or its calls stand in a queue
//! that the shard cannot see: for its window, or in the network.
//!
//! A refusal costs a node a good part of what a grant does, so an overloaded one would spend itself on them. Each of its
//! replies therefore says what it refuses. That word fades, and a few transactions are always sent to fetch the next.

use super::backlog::{Backlog, SLOW, Unanswered};
use super::{OpenCall, Router, Target};
use crate::{MS, Micros};
use leasehold_proto::shed::{Priority, Shed};
use leasehold_proto::tolerance::Tolerance;
use leasehold_proto::*;
use rustc_hash::FxHashMap;

/// How long a share of all takes to fade to none. Refusals must end within a second even if this clock is slow.
const FADE: Micros = 600 * MS;
/// The rest is left to the shard, which spares the first to wait for a held row.
const MOST_OBEYED: f64 = 0.95;
/// A coordinator in which fewer transactions than this wait for an answer is not what makes them slow.
const CROWD: usize = 8;
/// Answers are counted in periods of this length.
const PERIOD: Micros = 250 * MS;
/// A backlog of this many periods' answers is worth throttling at once: if it grew for longer, calls would time out.
const SWAMPED_PERIODS: usize = 12;

#[derive(Default)]
struct Gate {
    /// What the shard's leader last said, and when.
    told: (Shed, Micros),
    /// For the calls that wait for its window.
    window: Tolerance,
}

pub(super) struct Throttle {
    shards: Vec<Gate>,
    all_clear_at: Micros,
    /// Calls that were refused while they waited for a window.
    refused: Vec<u64>,
    /// Only of the nodes whose calls are slow, or have lately been.
    backlogs: FxHashMap<NodeId, Backlog>,
    /// The current period, and its answers so far.
    period: (Micros, usize),
    /// The most answers of a period, which fades by half in about five seconds of work.
    best_pace: usize,
}

/// Whether the time to its first answer shows the queues on its way.
pub(super) fn is_timed(target: Target, request: &Request) -> bool {
    let work = matches!(
        request,
        Request::Lock(_) | Request::Prewrite(_) | Request::Commit(_) | Request::Get(_) | Request::Scan(_)
    );
    work && matches!(target, Target::Leader(_))
}

impl Throttle {
    pub fn new(shards: usize) -> Throttle {
        Throttle {
            shards: (0..shards).map(|_| Gate::default()).collect(),
            refused: Vec::new(),
            all_clear_at: 0,
            backlogs: FxHashMap::default(),
            period: (0, 0),
            best_pace: 0,
        }
    }

    pub fn grow(&mut self, shards: usize) {
        self.shards.resize_with(shards, Gate::default);
    }

    pub fn is_throttling(&self) -> bool {
        self.backlogs.values().any(Backlog::is_throttling) || self.shards.iter().any(|gate| gate.window.wait() > 0)
    }

    pub fn hear(&mut self, now: Micros, shard: GroupId, shed: Shed) {
        let Some(gate) = self.shards.get_mut(shard as usize) else { return };
        gate.told = (shed, now);
        if shed != Shed::NONE {
            self.all_clear_at = now + FADE;
        }
    }

    pub fn answered(&mut self, now: Micros, call: &mut OpenCall, reply: &Reply, leader: NodeId) {
        let Some(since) = call.owed_since.take() else { return };
        if self.period.0 != now / PERIOD {
            (self.period, self.best_pace) = ((now / PERIOD, 0), self.best_pace - self.best_pace.div_ceil(32));
        }
        self.period.1 += 1;
        self.best_pace = self.best_pace.max(self.period.1);
        match reply.response {
            Response::Overloaded => {}
            // Its word that it stood in line was lost.
            Response::Granted(Granted { waited: true, .. }) => {}
            _ if now - since < SLOW && !self.backlogs.contains_key(&leader) => {}
            _ => self.backlogs.entry(leader).or_default().answered.add(now - since),
        }
    }
}

impl Router {
    pub fn admits_all(&self) -> bool {
        self.now >= self.throttle.all_clear_at && self.throttle.backlogs.is_empty()
    }

    /// The share of the new transactions for this shard that should not be sent.
    pub fn shed(&self, shard: GroupId) -> Shed {
        let Gate { told: (told, at), window } = &self.throttle.shards[shard as usize];
        let told = told.min(Shed::of(MOST_OBEYED)).minus((self.now - at) as f64 / FADE as f64);
        let route = &self.routes[shard as usize];
        let window = if route.window.applies() { Shed::of(window.share()) } else { Shed::NONE };
        let backlog = self.throttle.backlogs.get(&route.leader);
        told.max(window).max(backlog.map_or(Shed::NONE, Backlog::shed))
    }

    /// New work is refused at the head of the queue too, as at a node, so that none waits much longer than is tolerated.
    pub(super) fn watch_windows(&mut self) {
        let (now, Throttle { shards, refused, all_clear_at, .. }) = (self.now, &mut self.throttle);
        for (gate, route) in shards.iter_mut().zip(&self.routes) {
            // While the leader is silent, calls wait for an election, and not for room.
            let wait = route.window.waiting().next().map_or(0, |(_, since)| route.heard_at.saturating_sub(since));
            gate.window.observe(now, wait);
            let shed = Shed::of(gate.window.share());
            if shed != Shed::NONE {
                let priority = |id| Priority::of_call(id, &self.calls.get(&id).filter(|call| call.tries == 0)?.request);
                let waiting = route.window.waiting().map(|(id, since)| (id, route.heard_at.saturating_sub(since)));
                let overdue = waiting.take_while(|&(_, wait)| gate.window.is_exceeded_by(wait)).map(|(id, _)| id);
                refused.extend(overdue.filter(|&id| priority(id).is_some_and(|priority| shed.refuses(priority))));
                *all_clear_at = now + FADE;
            }
        }
    }

    /// The answer to a call that was refused here, and the node in whose name it is given.
    pub fn next_refusal(&mut self) -> Option<(NodeId, Reply)> {
        let calls = &self.calls;
        let open = |id| Some((id, calls.get(&id).filter(|call| call.tries == 0)?.target.group()));
        let (id, group) = std::iter::from_fn(|| self.throttle.refused.pop()).find_map(open)?;
        let (issued, response, route) = (self.issued, Response::Overloaded, self.route(group));
        Some((route.via, Reply { id, group, term: route.term, clock: 0, issued, ways: None, response }))
    }

    pub(super) fn watch_backlogs(&mut self) {
        if self.throttle.backlogs.is_empty() {
            return;
        }
        let (now, mut waiting, mut calls) = (self.now, Vec::new(), 0);
        for call in self.calls.values() {
            let Target::Leader(group) = call.target else { continue };
            let backlog =
                self.routes.get(group as usize).and_then(|route| self.throttle.backlogs.get_mut(&route.leader));
            let Some(since) = call.owed_since else { continue };
            calls += 1;
            if waiting.len() < CROWD && !waiting.contains(&call.owner) {
                waiting.push(call.owner);
            }
            backlog.into_iter().for_each(|backlog| backlog.owed.add(now - since));
        }
        let swamped = calls > SWAMPED_PERIODS * self.throttle.best_pace;
        let unanswered = Unanswered { calls, crowded: waiting.len() == CROWD, swamped };
        self.throttle.backlogs.retain(|_, backlog| backlog.tick(now, unanswered));
    }
}
