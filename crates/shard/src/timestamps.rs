//! `max_read_ts`, above which commits land, and the read ceiling: a logged timestamp, a little ahead of the oracle,
//! up to which a leader may read by itself.
//!
//! Invariant: a commit timestamp is above every read that any leader of this shard has served, or will.
//!
//! A deposed leader may not know it, and go on reading at or below its ceiling. So a new leader chooses no
//! commit timestamp until the oracle has issued it one above every ceiling in the log. It asks the oracle to
//! skip ahead, and meanwhile still grants, renews, expires and resolves. The ceiling never becomes
//! `max_read_ts`: a commit above it would be hidden from the oracle's next timestamps. Clocks only decide
//! how often a read fits under it.
//!
//! A leader that transfers its shard knows that it reads no more, and lowers the ceiling in its last entry. So the oracle
//! skips nothing, and other shards' ceilings stay good.

use super::table::state::Header;
use leasehold_machine::contract::Context;
use leasehold_proto::limits::{MAX_LEASE_MS, longest_round_trip_ms};
use leasehold_proto::{LeaseTime, Timestamp};
use std::collections::VecDeque;

/// How far ahead of the oracle a new ceiling is, and so about the most that an election makes the oracle skip.
/// It is renewed when half is left.
const HEADROOM_MICROS: u64 = 500_000;

/// A leader asks the oracle every few seconds. After this long without an answer it stops guessing.
const LONGEST_GUESS_MICROS: u64 = 3_000_000;

/// The ceiling is kept ahead for this long after a read. An idle shard logs none.
const KEEP_AHEAD_MICROS: u64 = 10_000_000;

/// How often `max_read_ts` is sampled.
const SAMPLE_MS: u64 = 500;

pub struct Timestamps {
    /// The highest timestamp that has been read at here, or seen in a verdict.
    max_read_ts: Timestamp,
    /// The highest timestamp that earlier leaders can have read at or logged.
    inherited: Timestamp,
    /// The oracle's last timestamp above that, and the monotonic time at which it came.
    passed: Option<(Timestamp, u64)>,
    /// The last two ceilings, each with the number of the entry that it needs.
    logged: [(Timestamp, u64); 2],
    keep_ahead_until: u64,
    /// Of `max_read_ts`, the newest first, for as long as a reading can be fresh.
    samples: VecDeque<(LeaseTime, Timestamp)>,
}

impl Timestamps {
    pub fn new(&Header { high, read_ceiling, .. }: &Header) -> Timestamps {
        let (inherited, logged) = (read_ceiling.max(high), [(read_ceiling, 0); 2]);
        Timestamps { max_read_ts: high, inherited, passed: None, logged, keep_ahead_until: 0, samples: VecDeque::new() }
    }

    pub fn max_read_ts(&self) -> Timestamp {
        self.max_read_ts
    }

    pub fn raise(&mut self, to: Timestamp) {
        self.max_read_ts = self.max_read_ts.max(to);
    }

    pub fn sample(&mut self, now: LeaseTime) {
        if self.samples.front().is_none_or(|&(at, _)| now >= at + SAMPLE_MS) {
            self.samples.truncate((longest_round_trip_ms(MAX_LEASE_MS) / SAMPLE_MS) as usize + 8);
            self.samples.push_front((now, self.max_read_ts));
        }
    }

    /// No verdict that was reached after a replica gave this reading is lower. That replica's clock may have been a little ahead.
    pub fn lowest_verdict_since(&self, reading: LeaseTime) -> Timestamp {
        self.samples.iter().find(|(at, _)| at + SAMPLE_MS <= reading).map_or(Timestamp::NONE, |&(_, lowest)| lowest)
    }

    /// Whether the oracle's next timestamp is known to be above `at`. Only then may a caller raise `max_read_ts` to it.
    pub fn is_issued(&self, cx: &Context, at: Timestamp) -> bool {
        at <= self.max_read_ts.max(cx.issued).last_step()
    }

    /// The lowest timestamp that a transaction may commit at here, or `None` if that needs the oracle first.
    pub fn lowest_commit(&self, start_ts: Timestamp) -> Option<Timestamp> {
        self.max_read_ts.max(start_ts).step().filter(|_| self.passed.is_some())
    }

    /// The middle of the history window.
    pub fn aging(&self, cx: &Context) -> Timestamp {
        Timestamp::from_tick(self.max_read_ts.tick().saturating_sub(cx.map.history_ms.saturating_mul(500)))
    }

    pub fn inherited(&self) -> Timestamp {
        self.inherited
    }

    /// Takes a timestamp that the oracle issued in this term. Returns whether it is above the inherited ceiling.
    pub fn pass(&mut self, cx: &Context, at: Timestamp) -> bool {
        self.raise(at);
        if at > self.inherited {
            self.passed = Some((at, cx.micros));
        }
        at > self.inherited
    }

    /// The oracle's last timestamp, once that is above all that earlier leaders did.
    pub fn passed(&self) -> Option<Timestamp> {
        self.passed.map(|(at, _)| at)
    }

    /// The tick that the oracle has probably reached.
    pub fn oracle_estimate(&self, cx: &Context) -> Option<u64> {
        let (at, then) = self.passed.filter(|(_, then)| cx.micros - then < LONGEST_GUESS_MICROS)?;
        Some(cx.issued.tick().max(at.tick() + (cx.micros - then)))
    }

    /// Once the entry of this number has committed, no later leader commits at or below `at`.
    pub fn entry_covering(&self, at: Timestamp) -> Option<u64> {
        self.logged.iter().find(|(ceiling, _)| at <= *ceiling).map(|&(_, entry)| entry)
    }

    /// A new ceiling to log, if the oracle is near the last.
    pub fn next_ceiling(&self, cx: &Context) -> Option<Timestamp> {
        let tick = self.oracle_estimate(cx).filter(|tick| tick + HEADROOM_MICROS / 2 > self.logged[1].0.tick())?;
        Some(Timestamp::from_tick(tick + HEADROOM_MICROS))
    }

    pub fn logged(&mut self, ceiling: Timestamp, entry: u64) {
        self.logged = [self.logged[1], (ceiling, entry)];
    }

    /// No read is answered before this entry has committed.
    pub fn hold_reads_for(&mut self, entry: u64) {
        self.logged.iter_mut().for_each(|(_, needed)| *needed = entry);
    }

    pub fn keep_ahead(&mut self, cx: &Context) {
        self.keep_ahead_until = cx.micros + KEEP_AHEAD_MICROS;
    }

    pub fn keeps_ahead(&self, cx: &Context) -> bool {
        cx.micros < self.keep_ahead_until
    }
}
