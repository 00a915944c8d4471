//! Merges what every coordinator reports.

use super::LEASE;
use crate::clock::{Micros, SECOND, in_ms, in_secs};
use crate::latency::{Latencies, REFUSAL};
use crate::messages::{Complaints, End, HotAttempt, Kind, LostLease, Sample, Tick, Window};
use crate::steps::{Parts, Steps};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::ops::Range;

const LISTED_LEASES: usize = 5_000;

/// Transactions of one kind that began within the window.
#[derive(Clone, Default)]
pub struct Totals {
    pub ended: u64,
    pub committed: u64,
    pub sold_out: u64,
    pub seats_sold: u64,
    pub refused: u64,
    pub store_time: Latencies,
    pub apart: Latencies,
}

/// Transactions that ended within some span, but for the hot sale's and plain reads.
#[derive(Clone, Default)]
pub struct Span {
    pub committed: u64,
    pub refused: u64,
    /// A part of `refused`.
    pub seat_maps_refused: u64,
    /// The longest store time of a [`Kind::Main`] that began within the span, and was not refused.
    pub slowest: Micros,
    /// Of [`Kind::Main`].
    pub store_time: Latencies,
    /// The same for those that began within the span. A checkout ends a hold after its lock was slow.
    pub begun: Latencies,
    /// Of [`Kind::Payment`], which has no hold.
    pub payments: Latencies,
    /// How long refusals took to arrive.
    pub refusals: Latencies,
}

#[derive(Default)]
pub struct Tally {
    window: Window,
    pub arrivals: u64,
    totals: BTreeMap<Kind, Totals>,
    /// The store time of [`Kind::Main`], for each worker.
    machines: BTreeMap<usize, Latencies>,
    /// Of those of [`Kind::Main`] that were answered.
    pub steps: Steps,
    /// By seconds since the window's start.
    seconds: BTreeMap<i64, Span>,
    pub hot: Vec<HotAttempt>,
    pub refusals: Complaints,
    /// The attempts that were refused for an overload, by second, cause and shard.
    overloads: BTreeMap<(i64, &'static str, Option<u32>), u64>,
    /// The other refusals, likewise. See [`Tick::failures`].
    failures: BTreeMap<(i64, String, Option<u32>), u64>,
    /// The refusals of either sort, for each worker.
    refused_by_machine: BTreeMap<usize, u64>,
    /// The first few thousand, each with its worker.
    lost_leases: Vec<(usize, LostLease)>,
    /// How many of all were lost by a holder that kept reaching its primary.
    pub lost_in_contact: u64,
    violations: Complaints,
    /// Locks that were freed later than promised.
    pub late_handoffs: u64,
    pub missed_targets: Vec<String>,
    pub leases_lost: u64,
    pub zombie_commits: u64,
}

impl Tally {
    /// Forgets what was measured before, but no complaint.
    pub fn open(&mut self, window: Window) {
        self.window = window;
        self.totals.clear();
        self.machines.clear();
        self.steps = Steps::default();
        self.seconds.clear();
    }

    pub fn add(&mut self, worker: usize, tick: Tick) {
        self.arrivals += tick.arrivals;
        tick.samples.into_iter().for_each(|sample| self.add_sample(worker, sample));
        self.hot.extend(tick.hot);
        *self.refused_by_machine.entry(worker).or_default() += tick.refusals.count;
        self.refusals.add(tick.refusals);
        let second = self.second_of(tick.refused_at);
        for ((cause, shard), count) in tick.overloads {
            *self.overloads.entry((second, cause.name(), shard)).or_default() += count;
        }
        for ((kind, shard), count) in tick.failures {
            *self.failures.entry((second, kind, shard)).or_default() += count;
        }
        self.add_violations(tick.violations);
        self.leases_lost += tick.lost_leases.len() as u64;
        self.lost_in_contact += tick.lost_leases.iter().filter(|lost| kept_reaching(lost)).count() as u64;
        let room = LISTED_LEASES - self.lost_leases.len();
        self.lost_leases.extend(tick.lost_leases.into_iter().take(room).map(|lost| (worker, lost)));
        self.zombie_commits += tick.zombie_commits;
    }

    /// Shows them at once, since the run may never reach its report.
    pub fn add_violations(&mut self, violations: Complaints) {
        let shown = self.violations.first.len();
        self.violations.add(violations);
        self.violations.first[shown..].iter().for_each(|violation| eprintln!("violation: {violation}"));
    }

    pub fn violations(&self) -> &Complaints {
        &self.violations
    }

    fn add_sample(&mut self, worker: usize, sample: Sample) {
        let (committed, refused) = (sample.end == End::Committed, sample.end == End::Refused);
        let took = if refused { REFUSAL } else { sample.ended - sample.began - sample.held };
        if !matches!(sample.kind, Kind::Hot | Kind::Read) {
            let second = self.seconds.entry(self.second_of(sample.ended)).or_default();
            second.committed += u64::from(committed);
            second.refused += u64::from(refused && !sample.apart);
            if refused && !sample.apart {
                second.seat_maps_refused += u64::from(sample.kind == Kind::SeatMap);
                second.refusals.record(sample.ended - sample.began - sample.held);
            }
            if sample.kind == Kind::Payment && !sample.apart {
                second.payments.record(took);
            }
            if sample.kind == Kind::Main && !sample.apart {
                second.store_time.record(took);
                let first = self.seconds.entry(self.second_of(sample.began)).or_default();
                first.begun.record(took);
                first.slowest = first.slowest.max(if refused { 0 } else { took });
            }
        }
        if self.window.contains(sample.began) {
            let totals = self.totals.entry(sample.kind).or_default();
            totals.ended += 1;
            totals.committed += u64::from(committed);
            totals.sold_out += u64::from(sample.end == End::SoldOut);
            totals.seats_sold += if committed { u64::from(sample.seats) } else { 0 };
            totals.refused += u64::from(refused && !sample.apart);
            if sample.apart { &mut totals.apart } else { &mut totals.store_time }.record(took);
            if sample.kind == Kind::Main && !sample.apart {
                self.machines.entry(worker).or_default().record(took);
                if !refused {
                    let (start, lock) = (sample.late, sample.locking);
                    self.steps.record(Parts { start, lock, commit: took - start - lock });
                }
            }
        }
    }

    /// Each worker's own p99, in ascending order. A few sick machines can set the p99 of all.
    pub fn machine_p99s_ms(&self) -> Vec<f64> {
        let mut p99s = Vec::from_iter(self.machines.values().filter_map(|latencies| latencies.ms(0.99)));
        p99s.sort_by(f64::total_cmp);
        p99s
    }

    pub fn lost_leases(&self) -> Value {
        let describe = |(worker, lost): &(usize, LostLease)| {
            json!({
                "worker": worker,
                "coordinator": lost.life,
                "txn": lost.txn.map(|txn| txn.id.to_string()),
                "primary": lost.txn.map(|txn| txn.primary),
                "began_second": in_secs(lost.began - self.window.from),
                "noticed_second": in_secs(lost.noticed - self.window.from),
                "longest_silence_ms": lost.silence.map(in_ms),
                "own_pause_ms": in_ms(lost.own_pause),
                "kept_reaching_primary": kept_reaching(lost),
            })
        };
        self.lost_leases.iter().map(describe).collect()
    }

    /// Each worker's own p50, p99 and refusals.
    pub fn machines(&self) -> Value {
        let of = |(worker, took): (_, &Latencies)| {
            let refused = self.refused_by_machine.get(worker);
            json!({ "worker": worker, "p50_ms": took.ms(0.5), "p99_ms": took.ms(0.99), "refused": refused })
        };
        self.machines.iter().map(of).collect()
    }

    fn second_of(&self, moment: Micros) -> i64 {
        (moment - self.window.from).div_euclid(SECOND)
    }

    pub fn totals(&self, kind: Kind) -> Totals {
        self.totals.get(&kind).cloned().unwrap_or_default()
    }

    /// The commits that were acknowledged within the window, and the totals of what began in it.
    pub fn closed_loop(&self) -> (u64, Totals) {
        (self.span(0..self.second_of(self.window.to)).committed, self.totals(Kind::Main))
    }

    pub fn span(&self, seconds: Range<i64>) -> Span {
        self.seconds.range(seconds).fold(Span::default(), |mut sum, (_, second)| {
            sum.committed += second.committed;
            sum.refused += second.refused;
            sum.seat_maps_refused += second.seat_maps_refused;
            sum.slowest = sum.slowest.max(second.slowest);
            sum.store_time.add(&second.store_time);
            sum.begun.add(&second.begun);
            sum.payments.add(&second.payments);
            sum.refusals.add(&second.refusals);
            sum
        })
    }

    pub fn overloads_by_cause(&self) -> BTreeMap<&'static str, u64> {
        self.overloads.iter().fold(BTreeMap::new(), |mut sums, (&(_, cause, _), count)| {
            *sums.entry(cause).or_default() += count;
            sums
        })
    }

    pub fn failures_by_kind(&self) -> BTreeMap<&str, u64> {
        let whole = self.failures.iter().filter(|((.., shard), _)| shard.is_none());
        whole.fold(BTreeMap::new(), |mut sums, ((_, kind, _), count)| {
            *sums.entry(kind).or_default() += count;
            sums
        })
    }

    fn failures_in(&self, second: i64) -> BTreeMap<String, u64> {
        let counts = self.failures.range((second, String::new(), None)..(second + 1, String::new(), None));
        counts.map(|((_, kind, shard), &count)| (name(kind, *shard), count)).collect()
    }

    fn overloads_in(&self, second: i64) -> BTreeMap<String, u64> {
        let counts = self.overloads.range((second, "", None)..(second + 1, "", None));
        counts.map(|(&(_, cause, shard), &count)| (name(cause, shard), count)).collect()
    }

    pub fn series(&self) -> Value {
        let point = |second| {
            let Span { committed, refused, seat_maps_refused, slowest, store_time, begun, payments, refusals } =
                self.span(second..second + 1);
            json!({
                "second": second,
                "committed": committed,
                "refused": refused,
                "seat_maps_refused": seat_maps_refused,
                "overloaded": self.overloads_in(second),
                "failed": self.failures_in(second),
                "p50_ms": store_time.ms(0.5),
                "p99_ms": store_time.ms(0.99),
                "histogram_ms": store_time.buckets(),
                "begun_p99_ms": begun.ms(0.99),
                "begun_max_ms": in_ms(slowest),
                "payment_p99_ms": payments.ms(0.99),
                "refusal_p50_ms": refusals.ms(0.5),
                "refusal_p99_ms": refusals.ms(0.99),
            })
        };
        (0..self.second_of(self.window.to)).map(point).collect()
    }
}

pub(super) fn name(cause: &str, shard: Option<u32>) -> String {
    shard.map_or(cause.into(), |shard| format!("{cause}/{shard}"))
}

/// P5 asks for a round trip in each fifth of the lease, so two answers may be two fifths apart. Doubt counts against the store.
fn kept_reaching(lost: &LostLease) -> bool {
    lost.silence.unwrap_or(0).max(lost.own_pause) <= LEASE * 2 / 5
}
