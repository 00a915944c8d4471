//! Times commits and lock waits, from a call's arrival to its last reply, or until its waiter gives up.

use leasehold_proto::{Call, GroupId, Request, Response, TxnId, Verdict};
use prometheus::core::Metric;
use prometheus::{Histogram, HistogramOpts, exponential_buckets};
use rustc_hash::FxHashMap;

const MAX_TIMED: usize = 50_000;
/// Some calls never get a reply. This is past the histograms' last bound.
const FORGET_MICROS: u64 = 60_000_000;
const SWEEP_MICROS: u64 = 10_000_000;

#[derive(Clone)]
pub struct Histograms {
    pub commits: Histogram,
    pub lock_waits: Histogram,
}

/// A transaction has at most one request in line on a shard.
type Waiter = (GroupId, TxnId);

enum Stage {
    Commit,
    Lock(Waiter),
    InLine(Waiter),
}

pub struct Stopwatch {
    /// By connection and call.
    running: FxHashMap<(u64, u64), (Stage, u64)>,
    in_line: FxHashMap<Waiter, (u64, u64)>,
    next_sweep: u64,
    histograms: Histograms,
}

impl Default for Histograms {
    fn default() -> Histograms {
        let histogram = |name, help| {
            let buckets = exponential_buckets(25e-5, std::f64::consts::SQRT_2, 36).expect("the buckets grow");
            Histogram::with_opts(HistogramOpts::new(name, help).buckets(buckets)).expect("the name is valid")
        };
        Histograms {
            commits: histogram("commit_seconds", "From a commit's arrival at its primary to its acknowledgement"),
            lock_waits: histogram("lock_wait_seconds", "From the arrival of a lock request to the end of its wait"),
        }
    }
}

impl Stopwatch {
    pub fn new(histograms: Histograms) -> Stopwatch {
        Stopwatch { running: FxHashMap::default(), in_line: FxHashMap::default(), next_sweep: 0, histograms }
    }

    pub fn start(&mut self, connection: u64, call: &Call, now: u64) {
        let id = (connection, call.id);
        let stage = match &call.request {
            Request::Commit(_) => Stage::Commit,
            Request::Lock(lock) => {
                self.supersede((call.group, lock.txn.id), id, now);
                Stage::Lock((call.group, lock.txn.id))
            }
            Request::Release(release) => return self.supersede((call.group, release.txn.id), id, now),
            Request::Rollback { txn, .. } | Request::Resolve { txn, .. } => {
                return self.supersede((call.group, *txn), id, now);
            }
            _ => return,
        };
        if self.running.len() < MAX_TIMED {
            self.running.entry(id).or_insert((stage, now));
        }
    }

    /// A request that a later call takes out of its line gets no reply.
    fn supersede(&mut self, waiter: Waiter, by: (u64, u64), now: u64) {
        if let Some(&(connection, call)) = self.in_line.get(&waiter).filter(|&&id| id != by) {
            self.stop(connection, call, &Response::Done, now);
        }
    }

    pub fn stop(&mut self, connection: u64, call: u64, response: &Response, now: u64) {
        let Some((stage, since)) = self.running.remove(&(connection, call)) else { return };
        let seconds = now.saturating_sub(since) as f64 / 1e6;
        match (stage, response) {
            (Stage::Lock(waiter) | Stage::InLine(waiter), Response::Queued { .. }) => {
                self.running.insert((connection, call), (Stage::InLine(waiter), since));
                self.in_line.insert(waiter, (connection, call));
            }
            (Stage::Commit, Response::Decided(Verdict::Committed(_))) => self.histograms.commits.observe(seconds),
            (Stage::InLine(waiter), _) => {
                self.in_line.remove(&waiter);
                self.histograms.lock_waits.observe(seconds);
            }
            (_, Response::Granted(granted)) if granted.waited => self.histograms.lock_waits.observe(seconds),
            _ => {}
        }
    }

    /// Each bucket's upper bound in microseconds, and the commits that were answered within it.
    pub fn commit_latency(&self) -> Vec<(u64, u64)> {
        let metric = self.histograms.commits.metric();
        let histogram = metric.get_histogram();
        let buckets = histogram.get_bucket().iter();
        let buckets = buckets.map(|bucket| ((bucket.upper_bound() * 1e6) as u64, bucket.cumulative_count()));
        buckets.chain([(u64::MAX, histogram.get_sample_count())]).collect()
    }

    pub fn sweep(&mut self, now: u64, is_open: impl Fn(u64) -> bool) {
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_MICROS;
            self.running.retain(|&(connection, _), _| is_open(connection));
            for (_, (stage, since)) in self.running.extract_if(|_, (_, since)| now >= *since + FORGET_MICROS) {
                if let Stage::InLine(_) = stage {
                    self.histograms.lock_waits.observe((now - since) as f64 / 1e6);
                }
            }
            self.in_line.retain(|_, id| self.running.contains_key(id));
        }
    }
}
