//! Measures the delay that all of a coordinator's messages have in common, as on a starved machine.
//!
//! Invariant: it is zero unless many nodes have answered in each of the last seconds, and no more than the quickest answer took.
//!
//! Silence for that long says nothing about one way or one leader. A coordinator that took it for a failure of each would ask
//! every replica of a thousand shards, and so lengthen the queue that it stands in.

use crate::{MS, Micros};
use leasehold_proto::NodeId;
use smallvec::SmallVec;
use std::collections::VecDeque;

const PERIOD: Micros = 1_000 * MS;
/// More than a few shards' replicas, which could all be slow.
const MANY: usize = 8;
/// Ids are dated to within this, for so many of them.
const GRAIN: Micros = 50 * MS;
const GRAINS: usize = 100;

#[derive(Default)]
pub(super) struct OwnDelay {
    /// The first id of each grain, and when that ends.
    ids: VecDeque<(u64, Micros)>,
    period: Micros,
    /// Some that have answered in this period.
    nodes: SmallVec<[NodeId; MANY]>,
    /// The quickest answer of this period, and those of the two before it.
    quickest: Micros,
    earlier: [Micros; 2],
}

impl OwnDelay {
    pub fn sent(&mut self, now: Micros, id: u64) {
        if self.ids.back().is_none_or(|&(_, end)| now >= end) {
            self.ids.drain(..self.ids.len().saturating_sub(GRAINS));
            self.ids.push_back((id, now + GRAIN));
        }
    }

    pub fn answered(&mut self, now: Micros, from: NodeId, id: u64) {
        if self.period != now / PERIOD {
            let last = if self.nodes.len() == MANY && self.period + 1 == now / PERIOD { self.quickest } else { 0 };
            (self.period, self.quickest, self.earlier) = (now / PERIOD, Micros::MAX, [last, self.earlier[0]]);
            self.nodes.clear();
        }
        if self.quickest > 0 {
            let grain = self.ids.partition_point(|&(first, _)| first <= id).saturating_sub(1);
            self.quickest = self.quickest.min(self.ids.get(grain).map_or(0, |&(_, end)| now.saturating_sub(end)));
            self.nodes.extend((self.nodes.len() < MANY && !self.nodes.contains(&from)).then_some(from));
        }
    }

    pub fn get(&self, now: Micros) -> Micros {
        if now / PERIOD <= self.period + 1 { self.quickest.min(self.earlier[0]).min(self.earlier[1]) } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After ten seconds in which a call leaves every 10 ms, to each of so many nodes in turn.
    fn after(nodes: u64, took_ms: impl Fn(u64) -> u64) -> OwnDelay {
        let mut delay = OwnDelay::default();
        for step in 0..1_000 {
            delay.sent(step * 10 * MS, step);
            let due = (0..=step).filter(|&id| id + took_ms(id) / 10 == step);
            due.for_each(|id| delay.answered(step * 10 * MS, id % nodes, id));
        }
        delay
    }

    #[test]
    fn only_a_lasting_delay_to_all_of_many_nodes_counts() {
        let now = 10 * PERIOD;
        assert_eq!(after(100, |_| 2_000).get(now), 1_950 * MS);
        assert_eq!(after(100, |_| 2_000).get(now + PERIOD), 0, "nothing is heard any more");
        assert_eq!(after(7, |_| 2_000).get(now), 0, "few nodes");
        assert_eq!(after(100, |id| if id % 100 == 0 { 0 } else { 2_000 }).get(now), 0, "one is quick");
        assert_eq!(
            after(100, |id| if (500..800).contains(&id) { 9_500 - 10 * id } else { 0 }).get(now),
            0,
            "a cut has healed"
        );
    }
}
