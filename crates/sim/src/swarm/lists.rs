//! The transactions that only [`super::Shape::Listing`] draws.

use super::mix::pick;
use super::plan::{Action, Planner};
use crate::time::MS;
use leasehold_coordinator::Op;
use leasehold_proto::{DEFAULT_KEEP_MS, Key, META, Order, Past, Request, SnapshotCall};
use rand::Rng;
use rand::seq::IndexedRandom;

impl Planner<'_> {
    pub(super) fn on_call(&mut self) -> Vec<Action> {
        let rota = &self.keys[..4];
        let everything = Op::Scan { start: Key::new(), end: None, limit: 1_000, order: Order::Ascending };
        let read = Action::Run(if self.rng.random_ratio(1, 3) { everything } else { Op::Get(rota.to_vec()) });
        let change = match (self.rng.random_range(0..6), pick(self.rng, rota)) {
            (0, _) => self.read(),
            (1..4, key) if self.mix.counting => Action::Add(key, 1),
            (_, key) => Action::Write(key),
        };
        vec![Action::Meet(400 * MS), read, change, Action::Meet(20 * MS), self.finish()]
    }

    /// Names a snapshot after its timestamp, or reads one of the past.
    pub(super) fn archivist(&mut self) -> Vec<Action> {
        let known = &self.gossip.timestamps;
        let at = if self.rng.random() { known.last() } else { known.choose(self.rng) }.copied().unwrap_or_default();
        let past = match (self.gossip.named.choose(self.rng), self.rng.random_range(0..6)) {
            (Some(name), 2..) => Past::Name(name.clone()),
            (_, 0) => Past::Timestamp(at),
            _ => {
                let keep = SnapshotCall::Keep { name: format!("at {at}"), at, keep_ms: DEFAULT_KEEP_MS };
                return vec![Action::Run(Op::Raw {
                    group: META,
                    layout: 0,
                    request: Request::Snapshot(0, keep.into()),
                })];
            }
        };
        vec![Action::Run(Op::StartAt(past)), self.read(), self.read()]
    }
}
