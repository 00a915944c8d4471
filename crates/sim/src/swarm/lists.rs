//! The transactions that only [`super::Shape::Listing`] draws.

use super::plan::{Action, Planner};
use leasehold_coordinator::Op;
use leasehold_proto::{DEFAULT_KEEP_MS, META, Past, Request, SnapshotCall};
use rand::Rng;
use rand::seq::IndexedRandom;

impl Planner<'_> {
    /// Names a snapshot after its timestamp, or reads one of the past.
    pub(super) fn archivist(&mut self) -> Vec<Action> {
        let known = &self.gossip.timestamps;
        let at = if self.rng.random() { known.last() } else { known.choose(self.rng) }.copied().unwrap_or_default();
        let past = match (self.gossip.named.choose(self.rng), self.rng.random_range(0..6)) {
            (Some(name), 2..) => Past::Name(name.clone()),
            (_, 0) => Past::Timestamp(at),
            _ => {
                let keep = SnapshotCall::Keep { name: at.to_string(), at, keep_ms: DEFAULT_KEEP_MS };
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
