//! The client throttle: learns what share of new transactions each shard has no room for.
//!
//! Invariant: nothing is refused here unless the shard has just refused a transaction with a higher priority, or its calls
//! stand in a queue that has kept growing.
//!
//! A refusal costs a node a good part of what a grant does, so an overloaded one would spend itself on them. Each
//! refusal shows that all lower priorities would be refused too. That knowledge fades, so a few are always sent to find out.

use super::backlog::{Backlog, SLOW, Unanswered};
use super::{OpenCall, Router, Target};
use crate::{MS, Micros};
use leasehold_proto::shed::{Priority, Shed};
use leasehold_proto::*;
use rustc_hash::FxHashMap;

/// How long a share of all takes to fade to none. Refusals must end within a second even if this clock is slow.
const FADE: Micros = 600 * MS;
/// One refusal adds no more than this to the share, so that a stray one costs little.
const STEP: f64 = 0.125;
/// A coordinator in which fewer transactions than this wait for an answer is not what makes them slow.
const CROWD: usize = 8;
/// Answers are counted in periods of this length.
const PERIOD: Micros = 250 * MS;
/// A backlog of this many periods' answers is worth throttling at once: if it grew for longer, calls would time out.
const SWAMPED_PERIODS: usize = 12;

pub(super) struct Throttle {
    /// For each shard, when the share learnt from its refusals will have faded to nothing.
    clear_at: Vec<Micros>,
    all_clear_at: Micros,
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
            clear_at: vec![0; shards],
            all_clear_at: 0,
            backlogs: FxHashMap::default(),
            period: (0, 0),
            best_pace: 0,
        }
    }

    pub fn grow(&mut self, shards: usize) {
        self.clear_at.resize(shards, 0);
    }

    pub fn is_throttling(&self) -> bool {
        self.backlogs.values().any(Backlog::is_throttling)
    }

    fn learnt(&self, now: Micros, shard: GroupId) -> f64 {
        self.clear_at[shard as usize].saturating_sub(now) as f64 / FADE as f64
    }

    pub fn answered(&mut self, now: Micros, call: &mut OpenCall, reply: &Reply, leader: NodeId) {
        let Some(since) = call.owed_since.take() else { return };
        if self.period.0 != now / PERIOD {
            (self.period, self.best_pace) = ((now / PERIOD, 0), self.best_pace - self.best_pace.div_ceil(32));
        }
        self.period.1 += 1;
        self.best_pace = self.best_pace.max(self.period.1);
        match reply.response {
            Response::Overloaded => self.refused(now, reply, &call.request),
            // Its word that it stood in line was lost.
            Response::Granted(Granted { waited: true, .. }) => {}
            _ if now - since < SLOW && !self.backlogs.contains_key(&leader) => {}
            _ => self.backlogs.entry(leader).or_default().answered.add(now - since),
        }
    }

    fn refused(&mut self, now: Micros, reply: &Reply, request: &Request) {
        let priority = match request {
            _ if reply.group == META => return,
            Request::Lock(Lock { txn, .. }) | Request::Commit(Commit { txn, .. }) => Priority::of(txn.id),
            Request::Get(Get { at: Timestamp::NONE, .. }) | Request::Scan(Scan { at: Timestamp::NONE, .. }) => {
                Priority::of_read(reply.id)
            }
            _ => return,
        };
        let share = priority.refused_at().share().min(self.learnt(now, reply.group) + STEP);
        let clear_at = &mut self.clear_at[reply.group as usize];
        *clear_at = (*clear_at).max(now + (share * FADE as f64) as Micros);
        self.all_clear_at = self.all_clear_at.max(*clear_at);
    }
}

impl Router {
    pub fn admits_all(&self) -> bool {
        self.now >= self.throttle.all_clear_at.max(self.backed_up_until) && self.throttle.backlogs.is_empty()
    }

    /// The share of the new transactions for this shard that should not be sent.
    pub fn shed(&self, shard: GroupId) -> Shed {
        if self.routes[shard as usize].window.is_backed_up(self.now) {
            return Shed::ALL;
        }
        let backlog = self.throttle.backlogs.get(&self.routes[shard as usize].leader);
        Shed::of(self.throttle.learnt(self.now, shard)).max(backlog.map_or(Shed::NONE, Backlog::shed))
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
