//! Refuses new work before it is sent.
//!
//! Invariant: nothing is refused here unless the shard has just said that it would refuse it, or it has waited
//! at the shard's gate for longer than that tolerates.
//!
//! A refusal costs a node a good part of what a grant does, so an overloaded one would spend itself on them. Each of its
//! replies therefore says what it refuses. That word fades, and a few transactions are always sent to fetch the next.

use super::backlog::{Backlog, SLOW, Unanswered};
use super::gate::{Gate, Turn};
use super::hot_rows::HotRows;
use super::route::{LONG, Route, State};
use super::{OpenCall, Router, Target};
use crate::{Handle, MS, Micros};
use leasehold_proto::shed::{Priority, Shed};
use leasehold_proto::*;
use rustc_hash::{FxHashMap, FxHashSet};

/// How long a share of all takes to fade to none. Refusals must end within a second even if this clock is slow.
const FADE: Micros = 600 * MS;
/// The rest is left to the shard, which spares the first to wait for a held row.
const MOST_OBEYED: f64 = 0.95;
/// One that has passed one shard's gate waits at another's only if more calls than this wait for that one's window.
const OVERFLOW: usize = 4;
/// A coordinator in which fewer transactions than this wait for an answer is not what makes them slow.
const CROWD: usize = 8;
/// Answers are counted in periods of this length.
const PERIOD: Micros = 250 * MS;

#[derive(Default)]
struct Shard {
    /// What its leader last said, and when.
    told: (Shed, Micros),
    cause: Overload,
    has_backlog: bool,
    gate: Gate,
}

pub(super) struct Throttle {
    shards: Vec<Shard>,
    pub hot_rows: HotRows,
    all_clear_at: Micros,
    /// Those that wait at a gate, and the one that has just left its gate.
    held_back: FxHashSet<Handle>,
    turn: Option<(Handle, Turn)>,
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

/// A leader that has long been silent may be gone, and only a call finds the next.
fn has_room(now: Micros, route: &Route) -> bool {
    !route.window.applies() || now > route.heard_at + LONG || route.state == State::Open && !route.window.is_full()
}

impl Throttle {
    pub fn new(shards: usize) -> Throttle {
        Throttle {
            shards: (0..shards).map(|_| Shard::default()).collect(),
            held_back: FxHashSet::default(),
            turn: None,
            hot_rows: HotRows::default(),
            all_clear_at: 0,
            backlogs: FxHashMap::default(),
            period: (0, 0),
            best_pace: 0,
        }
    }

    pub fn resize(&mut self, shards: usize) {
        self.shards.resize_with(shards, Shard::default);
    }

    pub fn is_throttling(&self) -> bool {
        self.hot_rows.is_pacing()
            || self.backlogs.values().any(|it| it.window().is_some())
            || self.shards.iter().any(|shard| !shard.gate.is_idle())
    }

    pub fn hear(&mut self, now: Micros, shard: GroupId, Ways { shed, window, has_backlog, cause, .. }: Ways) {
        let Some(shard) = self.shards.get_mut(shard as usize) else { return };
        (shard.told, shard.cause, shard.has_backlog) = ((shed, now), cause.0, has_backlog);
        if shed.refuses_most_transactions() {
            shard.gate.tolerance.exhaust(now);
        }
        if shed != Shed::NONE || window.is_some() {
            self.all_clear_at = now + FADE;
        }
    }

    pub fn answered(&mut self, now: Micros, call: &mut OpenCall, reply: &Reply, leader: NodeId) {
        self.hot_rows.answered(now, &call.request, reply);
        let Some(since) = call.owed_since.take() else { return };
        if self.period.0 != now / PERIOD {
            (self.period, self.best_pace) = ((now / PERIOD, 0), self.best_pace - self.best_pace.div_ceil(32));
        }
        self.period.1 += 1;
        self.best_pace = self.best_pace.max(self.period.1);
        match reply.response {
            Response::Overloaded => {}
            _ if reply.ways.is_some_and(|ways| ways.has_backlog) => {}
            // Its word that it stood in line was lost.
            Response::Granted(Granted { waited: true, .. }) => {}
            _ if now - since < SLOW && !self.backlogs.contains_key(&leader) => {}
            _ => self.backlogs.entry(leader).or_default().answered.add(now - since),
        }
    }
}

impl Router {
    pub fn admits_all(&self) -> bool {
        self.now >= self.throttle.all_clear_at
            && self.throttle.held_back.is_empty()
            && self.throttle.turn.is_none()
            && !self.throttle.hot_rows.is_pacing()
    }

    /// Why a new transaction for this shard should not be sent, if it should not.
    pub fn refuses(&self, shard: GroupId, priority: Priority) -> Option<Overload> {
        let Shard { cause, gate, .. } = &self.throttle.shards[shard as usize];
        let at_gate = || self.routes[shard as usize].window.cause();
        let by_gate = self.throttle.turn.is_none() && Shed::of(gate.share()).refuses(priority);
        self.shed(shard).refuses(priority).then(|| if by_gate { at_gate() } else { *cause })
    }

    /// The share of the new transactions for this shard that should not be sent.
    pub(super) fn shed(&self, shard: GroupId) -> Shed {
        let Shard { told: (told, at), gate, .. } = &self.throttle.shards[shard as usize];
        let told = told.min(Shed::of(MOST_OBEYED)).minus((self.now - at) as f64 / FADE as f64);
        // One that has had its turn has passed its gate.
        let gate = if self.throttle.turn.is_some() { Shed::NONE } else { Shed::of(gate.share()) };
        told.max(gate)
    }

    /// Whether a new transaction must wait before it turns to these shards. It does so at the gate with the longest wait.
    pub fn holds_back(&mut self, handle: Handle, shards: &[GroupId], give_up_at: Micros) -> bool {
        let waits_since = match self.turn_of(handle) {
            Some(Turn::IsRefused(_)) => return false,
            Some(Turn::Begins(since)) => Some(since),
            None => None,
        };
        let since = |&shard: &GroupId| {
            let (gate, route) = (&self.throttle.shards[shard as usize].gate, &self.routes[shard as usize]);
            let is_full = !has_room(self.now, route);
            let must_wait = waits_since.is_none() || is_full && route.window.waiting() > OVERFLOW;
            Some((gate.since().or(is_full.then_some(self.now)).filter(|_| must_wait)?, shard))
        };
        let Some((_, shard)) = shards.iter().filter_map(since).min() else { return false };
        if self.throttle.held_back.insert(handle) {
            self.throttle.shards[shard as usize].gate.join(waits_since.unwrap_or(self.now), handle, give_up_at);
            self.keep_ticking();
        }
        true
    }

    /// The same for the gate of a hot row among the `keys`, which comes last.
    pub fn paces(&mut self, handle: Handle, keys: &[(Key, Expect)], give_up_at: Micros) -> bool {
        let since = if let Some(Turn::Begins(since)) = self.turn_of(handle) { Some(since) } else { None };
        let Throttle { hot_rows, held_back, .. } = &mut self.throttle;
        let Some(gate) = hot_rows.gate_for(self.now, &self.routes, keys, since.is_some()) else { return false };
        if held_back.insert(handle) {
            gate.join(since.unwrap_or(self.now), handle, give_up_at);
        }
        true
    }

    pub fn is_window_full(&self, shard: GroupId) -> bool {
        self.routes[shard as usize].window.is_full()
    }

    /// The next transaction that has waited enough.
    pub fn next_turn(&mut self) -> Option<Handle> {
        let Throttle { shards, hot_rows, held_back, turn, .. } = &mut self.throttle;
        let mut gates = shards.iter_mut().zip(&self.routes).zip(0..).take_while(|_| !held_back.is_empty());
        *turn = gates.find_map(|((shard, route), id)| {
            shard.gate.next(self.now, route.heard_at, has_room(self.now, route), (id, route.window.cause()))
        });
        *turn = turn.or_else(|| hot_rows.next_turn(self.now, &self.routes));
        turn.map(|(handle, _)| handle).inspect(|handle| _ = held_back.remove(handle))
    }

    pub fn turn_of(&self, handle: Handle) -> Option<Turn> {
        self.throttle.turn.filter(|&(of, _)| of == handle).map(|(_, turn)| turn)
    }

    pub(super) fn watch_gates(&mut self) {
        self.throttle.hot_rows.tick(self.now, &self.routes);
        let gates = self.throttle.shards.iter_mut().zip(&self.routes);
        gates.for_each(|(shard, route)| shard.gate.tick(self.now, route.leader, route.heard_at));
        // A node's shards share its link, and each gate would take seconds to find out for itself.
        let gates = self.throttle.shards.iter().zip(&self.routes);
        let full = Vec::from_iter(gates.filter(|(it, _)| it.gate.tolerance.is_overloaded()).map(|(_, it)| it.leader));
        let gates = self.throttle.shards.iter_mut().zip(&self.routes);
        gates.filter(|(_, it)| full.contains(&it.leader)).for_each(|(it, _)| it.gate.tolerance.exhaust(self.now));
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
            let is_explained = self.throttle.shards.get(group as usize).is_some_and(|shard| shard.has_backlog);
            let Some(since) = call.owed_since.filter(|_| !is_explained && call.way.is_some()) else { continue };
            calls += 1;
            if waiting.len() < CROWD && !waiting.contains(&call.owner) {
                waiting.push(call.owner);
            }
            backlog.into_iter().for_each(|backlog| backlog.owed.add(now - since));
        }
        let pile = (calls as Micros * PERIOD) / self.throttle.best_pace.max(1) as Micros;
        let unanswered = Unanswered { calls, crowded: waiting.len() == CROWD, pile };
        for route in self.routes.iter().filter(|route| route.window.is_full()) {
            self.throttle.backlogs.get_mut(&route.leader).into_iter().for_each(|it| it.is_held_back = true);
        }
        self.throttle.backlogs.retain(|_, backlog| backlog.tick(now, unanswered));
        self.share_own_windows();
    }

    /// A node's shards get equal parts of its window.
    fn share_own_windows(&mut self) {
        let shards = self.throttle.shards.len();
        for shard in 0..shards {
            let leader = self.routes[shard].leader;
            let of_all = self.throttle.backlogs.get(&leader).and_then(Backlog::window);
            let led = || self.routes[..shards].iter().filter(|route| route.leader == leader).count();
            let own = of_all.map(|calls| (calls / led() as f64).ceil() as u32);
            if own.is_some() {
                self.throttle.all_clear_at = self.now + FADE;
            }
            if std::mem::replace(&mut self.routes[shard].window.own, own).is_none() && own.is_some() {
                self.throttle.shards[shard].gate.tolerance.spend(self.throttle.backlogs[&leader].found());
            }
            self.fill_window(Target::Leader(shard as GroupId));
        }
    }
}
