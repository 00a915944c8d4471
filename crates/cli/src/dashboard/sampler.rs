//! Turns one survey after another into what the page shows.

use crate::inspect::health::Health;
use crate::inspect::locks::{Lock, describe};
use crate::inspect::survey::Survey;
use crate::spelling::spell;
use crate::target::Dialler;
use anyhow::Result;
use leasehold_proto::{Handoff, Key, LockInfo, NodeStatus, Request, Response, TxnId};
use serde::Serialize;
use serde_json::json;
use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};

const HISTORY: usize = 120;
const ROWS: usize = 8;
/// Locks read from each shard, to find leases that are running low.
const SAMPLED_LOCKS: u32 = 50;
const MAX_NAMES: usize = 10_000;

#[derive(Default)]
pub struct Sampler {
    /// By the number that each node drew as it started, so that a restart is not taken for a fall in its totals.
    previous: HashMap<u64, NodeStatus>,
    history: VecDeque<Point>,
    /// A handoff outlives the records that hold its transactions' names.
    names: HashMap<String, String>,
}

#[derive(Default, Serialize)]
struct Point {
    commits_per_sec: f64,
    /// The upper bound of its bucket. `None` if nothing was committed.
    p99_ms: Option<f64>,
}

impl Sampler {
    pub fn sample(&mut self, dialler: &Dialler) -> Result<serde_json::Value> {
        let mut survey = Survey::take(dialler)?;
        self.record(survey.nodes.values().flatten());

        let shards = survey.map.born();
        let activities = || shards.clone().filter_map(|shard| Some(&survey.leader(shard)?.1.activity));
        let mut handoffs: Vec<Handoff> = activities().flat_map(|activity| activity.handoffs.clone()).collect();
        // Each of a holder's shards reports one row. The one to show is the first that somebody waited for.
        handoffs.sort_by_key(|handoff| (handoff.from, handoff.to.is_none(), Reverse(handoff.ago_ms)));
        handoffs.dedup_by_key(|handoff| handoff.from);
        handoffs.sort_by_key(|handoff| handoff.ago_ms);
        // A counter has many holders.
        let entry = |lock: LockInfo| ((lock.key.clone(), lock.holder), lock);
        let shown = activities().flat_map(|activity| activity.hottest.iter().chain(&activity.oldest));
        let mut found: BTreeMap<_, _> = shown.cloned().map(entry).collect();
        let sample = Request::Locks { prefix: Key::new(), limit: SAMPLED_LOCKS };
        for answer in survey.ask_leaders(shards.map(|shard| (shard, sample.clone()))).into_values() {
            if let Response::Locks(locks) = answer {
                found.extend(locks.into_iter().map(entry));
            }
        }
        let mut locks = describe(&mut survey, found.into_values().collect());
        locks.retain(|lock| lock.lease_left_ms.is_some());

        locks.sort_by_key(|lock| Reverse(lock.age_ms));
        let oldest = json!(first_of_each(&locks, |lock| &lock.holder));
        locks.sort_by_key(|lock| Reverse(lock.waiting));
        let hottest = json!(first_of_each(locks.iter().filter(|lock| lock.waiting > 0), |lock| &lock.key));
        locks.sort_by_key(|lock| (lock.lease_left_ms, lock.holder.clone(), Reverse(lock.waiting)));
        locks.dedup_by(|one, other| one.holder == other.holder);
        locks.truncate(ROWS);

        handoffs.truncate(ROWS);
        if self.names.len() > MAX_NAMES {
            let shown: Vec<String> =
                handoffs.iter().flat_map(|one| [Some(one.from), one.to]).flatten().map(|txn| txn.to_string()).collect();
            self.names.retain(|txn, _| shown.contains(txn));
        }
        for lock in &locks {
            let waiters = lock.waiters.iter().map(|waiter| (&waiter.id, &waiter.name));
            let named = waiters.chain([(&lock.holder, &lock.name)]);
            self.names.extend(named.filter_map(|(txn, name)| Some((txn.clone(), name.clone()?))));
        }
        let party = |txn: TxnId| json!({ "id": txn.to_string(), "name": self.names.get(&txn.to_string()) });
        let handoffs = handoffs.iter().map(|Handoff { key, from, to, ago_ms }| {
            json!({ "key": spell(key), "from": party(*from), "to": to.map(party), "ago_ms": ago_ms })
        });
        Ok(json!({
            "ok": true,
            "health": Health::of(&mut survey),
            "history": self.history,
            "hottest": hottest,
            "oldest": oldest,
            "leases": locks,
            "handoffs": handoffs.collect::<Vec<_>>(),
        }))
    }

    /// Adds a point for what the nodes have done since the last survey.
    fn record<'a>(&mut self, nodes: impl Iterator<Item = &'a NodeStatus>) {
        let commits = |node: &NodeStatus| node.replicas.iter().map(|one| one.activity.counters.commits).sum::<u64>();
        let previous = std::mem::replace(&mut self.previous, nodes.map(|node| (node.start, node.clone())).collect());
        let (mut point, mut within) = (Point::default(), BTreeMap::<u64, u64>::new());
        for (now, before) in self.previous.values().filter_map(|node| Some((node, previous.get(&node.start)?))) {
            let seconds = now.uptime_ms.saturating_sub(before.uptime_ms).max(1) as f64 / 1e3;
            point.commits_per_sec += commits(now).saturating_sub(commits(before)) as f64 / seconds;
            for (&(bound, count), &(_, earlier)) in now.commit_latency.iter().zip(&before.commit_latency) {
                *within.entry(bound).or_default() += count.saturating_sub(earlier);
            }
        }
        let total = within.values().copied().max().filter(|&total| total > 0);
        let bucket = total.and_then(|total| within.iter().find(|&(_, count)| count * 100 >= total * 99));
        point.p99_ms = bucket.map(|(&micros, _)| micros as f64 / 1e3);
        if !previous.is_empty() {
            self.history.drain(..(self.history.len() + 1).saturating_sub(HISTORY));
            self.history.push_back(point);
        }
    }
}

fn first_of_each<'a>(locks: impl IntoIterator<Item = &'a Lock>, group: fn(&Lock) -> &String) -> Vec<&'a Lock> {
    let mut seen = HashSet::new();
    locks.into_iter().filter(|lock| seen.insert(group(lock))).take(ROWS).collect()
}
