//! Finds cycles among the waits that shards report, and picks one waiting request of each to fail.
//!
//! Reports from different shards are from different moments, so a wait counts only once two reports
//! in a row have shown it. The worst that a mistake can do is to fail a request that could have waited:
//! nobody loses a lock.

use crate::machine::WaitEdge;
use leasehold_proto::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;

/// A shard with waits reports every 100 ms.
const REPORT_LASTS_MS: u64 = 250;
const SEARCH_MS: u64 = 30;

#[derive(Default)]
pub struct Detector {
    shards: BTreeMap<GroupId, Report>,
    next_search: u64,
    changed: bool,
}

struct Report {
    at: u64,
    /// Each wait, with those of its blockers that the report before had too.
    waits: FxHashMap<TxnId, (WaitEdge, Vec<TxnId>)>,
}

type Graph<'a> = FxHashMap<TxnId, (GroupId, &'a WaitEdge, &'a [TxnId])>;

impl Detector {
    pub fn report(&mut self, shard: GroupId, waits: Vec<WaitEdge>, now_ms: u64) {
        let before = self.shards.remove(&shard);
        let confirm = |wait: WaitEdge| {
            let earlier = before.as_ref().and_then(|report| report.waits.get(&wait.txn));
            let earlier = earlier.filter(|(edge, _)| edge.seq == wait.seq).map_or(&[][..], |(edge, _)| &edge.blockers);
            let lasting = wait.blockers.iter().copied().filter(|txn| earlier.binary_search(txn).is_ok()).collect();
            (wait.txn, (wait, lasting))
        };
        let waits = waits.into_iter().map(confirm).collect();
        self.shards.insert(shard, Report { at: now_ms, waits });
        self.changed = true;
    }

    /// The shard, transaction and sequence number of each request to fail.
    pub fn victims(&mut self, now_ms: u64) -> Vec<(GroupId, TxnId, u32)> {
        if now_ms < self.next_search || !std::mem::take(&mut self.changed) {
            return Vec::new();
        }
        self.next_search = now_ms + SEARCH_MS;
        self.shards.retain(|_, report| now_ms <= report.at + REPORT_LASTS_MS);
        let waits =
            || self.shards.iter().flat_map(|(&shard, report)| report.waits.values().map(move |wait| (shard, wait)));
        let mut candidates: Vec<_> =
            waits().filter(|(_, (edge, _))| edge.may_fail).map(|(_, (edge, _))| edge.txn).collect();
        if candidates.is_empty() {
            return Vec::new();
        }
        let mut graph: Graph =
            waits().map(|(shard, (edge, lasting))| (edge.txn, (shard, edge, &lasting[..]))).collect();
        // Always the same order, so that a cycle seen again before its victim has gone loses no second request.
        candidates.sort_unstable_by_key(|txn| std::cmp::Reverse((txn.number, txn.coordinator)));
        let mut victims = Vec::new();
        for txn in candidates {
            if waits_for_itself(&mut graph, txn)
                && let Some((shard, edge, _)) = graph.remove(&txn)
            {
                victims.push((shard, txn, edge.seq));
            }
        }
        victims
    }
}

/// Also drops from the graph a transaction that is on no cycle, which shortens later searches.
fn waits_for_itself(graph: &mut Graph, txn: TxnId) -> bool {
    let (mut seen, mut stack) = (FxHashSet::default(), vec![txn]);
    while let Some(waiter) = stack.pop() {
        for &blocker in graph.get(&waiter).map_or(&[][..], |&(_, _, blockers)| blockers) {
            if blocker == txn {
                return true;
            }
            if seen.insert(blocker) {
                stack.push(blocker);
            }
        }
    }
    graph.remove(&txn);
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    fn txn(number: u64) -> TxnId {
        TxnId { coordinator: 7, number }
    }

    fn wait(waiter: u64, blocker: u64, may_fail: bool) -> Vec<WaitEdge> {
        vec![WaitEdge { txn: txn(waiter), seq: 2, may_fail, blockers: vec![txn(blocker)] }]
    }

    #[test]
    fn a_cycle_seen_twice_loses_one_request_that_holds_earlier_locks() {
        let mut detector = Detector::default();
        let mut round = |now| {
            detector.report(0, wait(1, 2, true), now);
            detector.report(1, wait(2, 3, true), now);
            detector.report(2, wait(3, 1, false), now);
            detector.report(3, wait(9, 1, true), now);
            detector.victims(now)
        };
        assert_eq!(round(100), []);
        assert_eq!(round(200), [(1, txn(2), 2)]);
    }
}
