//! Keeps a burst of newcomers for one row from standing before that row's own grants and commits.
//!
//! Invariant: a newcomer waits here only while a shard has just put others in line for its row, and several more have long
//! gone without that word.
//!
//! Each handoff of a hot row crosses the coordinator's processor and link twice. A queue there that other work would not
//! notice stops the row. So only a few of its newcomers are then on their way, and the others wait at a gate of the row's own.

use super::gate::{Gate, Turn};
use super::route::{LONG, Route};
use crate::{Handle, MS, Micros};
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// So many may be on their way, once the first has been for so long.
const FEW: usize = 8;
const SLOW: Micros = 150 * MS;

struct Row {
    shard: GroupId,
    /// When a call was last put in line for it, or refused a place.
    wanted_at: Micros,
    /// The first calls that have had no answer, and when each was made.
    asking: BTreeMap<u64, Micros>,
    /// The pacing ends once none has had to wait for a while.
    paced_until: Micros,
    gate: Gate,
}

impl Row {
    /// An unsafe recovery may have undone its shard's split.
    fn route<'a>(&self, routes: &'a [Route]) -> &'a Route {
        routes.get(self.shard as usize).unwrap_or(&routes[0])
    }

    /// Only a call finds the successor of a leader that has long been silent.
    fn has_room(&self, now: Micros, route: &Route) -> bool {
        now >= self.paced_until || self.asking.len() < FEW || now > route.heard_at + LONG
    }
}

#[derive(Default)]
pub(super) struct HotRows {
    rows: FxHashMap<Key, Row>,
    /// The row of each call that is `asking`.
    calls: FxHashMap<u64, Key>,
    /// The rows that may have somebody at their gates.
    paced: Vec<Key>,
}

impl HotRows {
    pub fn is_pacing(&self) -> bool {
        !self.paced.is_empty()
    }

    pub fn opened(&mut self, now: Micros, id: u64, request: &Request) {
        let Request::Lock(Lock { open: Some(_), wait: Wait::InLine { .. }, keys, .. }) = request else { return };
        if let Some((key, _)) = keys.iter().find(|(key, _)| self.rows.contains_key(key)) {
            self.rows.get_mut(key).expect("it was just found").asking.insert(id, now);
            self.calls.insert(id, key.clone());
        }
    }

    pub fn closed(&mut self, id: u64) {
        self.leave(id);
    }

    fn leave(&mut self, id: u64) -> Option<&mut Row> {
        let row = self.rows.get_mut(&self.calls.remove(&id)?)?;
        row.asking.remove(&id);
        Some(row)
    }

    pub fn answered(&mut self, now: Micros, request: &Request, reply: &Reply) {
        let row = self.leave(reply.id);
        match (&reply.response, request, row) {
            (Response::Queued { .. } | Response::Blocked { .. }, _, Some(row)) => row.wanted_at = now,
            // It is free or sold, so it has no handoffs to protect.
            (Response::Granted(Granted { waited: false, .. }) | Response::Unexpected { .. }, _, Some(row)) => {
                row.paced_until = 0
            }
            (&Response::Queued { behind, .. }, Request::Lock(Lock { keys, .. }), None) => {
                let Some((key, _)) = keys.get(behind as usize) else { return };
                let (asking, paced_until, gate) = Default::default();
                let new = Row { shard: reply.group, wanted_at: now, asking, paced_until, gate };
                self.rows.entry(key.clone()).or_insert(new).wanted_at = now;
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, now: Micros, routes: &[Route]) {
        self.paced.clear();
        self.rows.retain(|key, row| {
            let route = row.route(routes);
            let is_slow = row.asking.len() > FEW && row.asking.values().next().is_some_and(|&at| now > at + SLOW);
            if is_slow || now < row.paced_until && row.gate.since().is_some() {
                row.paced_until = now + LONG;
            }
            row.gate.tick(now, route.leader, route.heard_at);
            let is_paced = now < row.paced_until || row.gate.since().is_some();
            self.paced.extend(is_paced.then(|| key.clone()));
            is_paced || !row.asking.is_empty() || now < row.wanted_at + LONG
        });
    }

    /// The gate at which a newcomer must wait. One that `has_turn` has stood in line already.
    pub fn gate_for(
        &mut self,
        now: Micros,
        routes: &[Route],
        keys: &[(Key, Expect)],
        has_turn: bool,
    ) -> Option<&mut Gate> {
        let key = self.paced.iter().find(|paced| keys.iter().any(|(key, _)| key == *paced))?;
        let row = self.rows.get_mut(key)?;
        let is_next = has_turn || row.gate.since().is_none();
        (!is_next || !row.has_room(now, row.route(routes))).then_some(&mut row.gate)
    }

    pub fn next_turn(&mut self, now: Micros, routes: &[Route]) -> Option<(Handle, Turn)> {
        self.paced.iter().find_map(|key| {
            let row = self.rows.get_mut(key)?;
            let route = row.route(routes);
            row.gate.next(now, route.heard_at, row.has_room(now, route), (row.shard, Overload::HotRow))
        })
    }
}
