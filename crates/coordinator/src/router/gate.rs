//! Learns what share of new transactions each shard has no room for.
//!
//! Invariant: nothing is refused here unless the shard has just refused a transaction with a better lot, or its calls
//! stand in a queue that has kept growing.
//!
//! A refusal costs a node a good part of what a grant does, so an overloaded one would spend itself on them. Each
//! refusal shows that all lower lots would be refused too. That knowledge fades, so a few are always sent to find out.

use super::delay::{Delay, SLOW, Traffic};
use super::{FIRST_RESEND, OpenCall, Router, Target, first_patience};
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

pub(super) struct Gate {
    /// For each shard, when the share learnt from its refusals will have faded to nothing.
    clear_at: Vec<Micros>,
    all_clear_at: Micros,
    /// Only of the nodes whose calls are slow, or have lately been.
    delays: FxHashMap<NodeId, Delay>,
    /// How much longer than usual answers take because of queues. Copies and probes sent sooner would lengthen those.
    pub lag: Micros,
}

/// Whether the time to its first answer shows the queues on its way.
pub(super) fn is_timed(target: Target, request: &Request) -> bool {
    let work = matches!(
        request,
        Request::Lock(_) | Request::Prewrite(_) | Request::Commit(_) | Request::Get(_) | Request::Scan(_)
    );
    work && matches!(target, Target::Leader(_)) && first_patience(request) == FIRST_RESEND
}

impl Gate {
    pub fn new(shards: usize) -> Gate {
        Gate { clear_at: vec![0; shards], all_clear_at: 0, delays: FxHashMap::default(), lag: 0 }
    }

    pub fn is_strict(&self) -> bool {
        self.delays.values().any(Delay::is_strict)
    }

    fn learnt(&self, now: Micros, shard: GroupId) -> f64 {
        self.clear_at[shard as usize].saturating_sub(now) as f64 / FADE as f64
    }

    pub fn answered(&mut self, now: Micros, call: &mut OpenCall, reply: &Reply, leader: NodeId) {
        let Some(since) = call.owed_since.take() else { return };
        match reply.response {
            Response::Overloaded => self.refused(now, reply, &call.request),
            // Its word that it stood in line was lost.
            Response::Granted(Granted { waited: true, .. }) => {}
            _ if now - since < SLOW && !self.delays.contains_key(&leader) => {}
            _ => self.delays.entry(leader).or_default().answered.add(now - since),
        }
    }

    fn refused(&mut self, now: Micros, reply: &Reply, request: &Request) {
        let lot = match request {
            _ if reply.group == META => return,
            Request::Lock(Lock { txn, .. }) | Request::Commit(Commit { txn, .. }) => Priority::of(txn.id),
            Request::Get(Get { at: Timestamp::NONE, .. }) | Request::Scan(Scan { at: Timestamp::NONE, .. }) => {
                Priority::of_read(reply.id)
            }
            _ => return,
        };
        let share = lot.refused_at().share().min(self.learnt(now, reply.group) + STEP);
        let clear_at = &mut self.clear_at[reply.group as usize];
        *clear_at = (*clear_at).max(now + (share * FADE as f64) as Micros);
        self.all_clear_at = self.all_clear_at.max(*clear_at);
    }
}

impl Router {
    pub fn admits_all(&self) -> bool {
        self.now >= self.gate.all_clear_at && self.gate.delays.is_empty()
    }

    /// The share of the new transactions for this shard that should not be sent.
    pub fn shed(&self, shard: GroupId) -> Shed {
        let delay = self.gate.delays.get(&self.routes[shard as usize].leader);
        Shed::of(self.gate.learnt(self.now, shard)).max(delay.map_or(Shed::NONE, Delay::shed))
    }

    pub(super) fn watch_delays(&mut self) {
        self.gate.lag = 0;
        if self.gate.delays.is_empty() {
            return;
        }
        let (now, mut waiting) = (self.now, Vec::new());
        for call in self.calls.values() {
            let Target::Leader(group) = call.target else { continue };
            let delay = self.routes.get(group as usize).and_then(|route| self.gate.delays.get_mut(&route.leader));
            let Some(since) = call.owed_since else { continue };
            if waiting.len() < CROWD && !waiting.contains(&call.owner) {
                waiting.push(call.owner);
            }
            delay.into_iter().for_each(|delay| delay.owed.add(now - since));
        }
        let traffic = Traffic { crowded: waiting.len() == CROWD, congested: self.gate.is_strict() };
        self.gate.lag = self.gate.delays.values().filter(|_| traffic.crowded).map(Delay::lag).max().unwrap_or(0);
        self.gate.delays.retain(|_, delay| delay.tick(now, traffic));
    }
}
