//! Counters: each shows the sum of the committed deltas, nothing is taken twice, and nobody locks one beside a reservation.
//!
//! A number does not name its writers. So a delta whose outcome nobody learnt may always have gone either way, and a
//! read is judged against the range that such deltas leave.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use rustc_hash::FxHashMap;

use super::model::{History, Key, Line, Moment, Read, Ts, Txn, TxnId, Value};
use super::report::{Findings, Kind};

#[derive(Default)]
struct Counter {
    /// The acknowledged commits, oldest first, each with the sum up to it.
    sums: Vec<(Ts, i128, Line, TxnId)>,
    /// When each commit of unknown outcome was asked for, and its delta.
    unsettled: Vec<(Moment, i128)>,
}

impl Counter {
    /// The least and the most that it can have held at `ts`, as seen by then, and the last commit that is known.
    fn range(&self, history: &History, ts: Ts, by: Moment) -> (i128, i128, Option<Line>) {
        let last = self.sums[..self.sums.partition_point(|sum| sum.0 <= ts)].last();
        let known = last.map_or(0, |last| last.1);
        let maybe = self.unsettled.iter().filter(|(asked, _)| !history.before(by.t, asked.t)).map(|&(_, delta)| delta);
        let (least, most) =
            maybe.fold((known, known), |(least, most), delta| (least + delta.min(0), most + delta.max(0)));
        (least, most, last.map(|last| last.2))
    }
}

/// Every key that any transaction adds to or takes from.
pub struct Counters {
    counters: FxHashMap<Key, Counter>,
    by_name: BTreeMap<Box<str>, Key>,
}

impl Counters {
    pub fn new(history: &History) -> Counters {
        let mut counters = FxHashMap::<Key, Counter>::default();
        for (id, txn) in history.each_txn() {
            for (key, delta) in txn.deltas(txn.writes.len()) {
                let counter = counters.entry(key).or_default();
                match (txn.commit, txn.acknowledged()) {
                    (Some(_), Some(told)) => counter.sums.push((told.commit_ts.unwrap_or(0), delta, told.at.line, id)),
                    (Some(asked), None) if txn.is_unsettled() => counter.unsettled.push((asked, delta)),
                    _ => {}
                }
            }
        }
        for Counter { sums, .. } in counters.values_mut() {
            sums.sort_unstable();
            (1..sums.len()).for_each(|index| sums[index].1 += sums[index - 1].1);
        }
        Counters { by_name: counters.keys().map(|&key| (history.key(key).into(), key)).collect(), counters }
    }

    pub fn has(&self, key: Key) -> bool {
        self.counters.contains_key(&key)
    }

    pub fn keys_in(&self, Range { start, end }: Range<&str>) -> impl Iterator<Item = Key> {
        let range = (Bound::Included(start), Bound::Excluded(end.max(start)));
        self.by_name.range::<str, _>(range).map(|(_, &key)| key)
    }

    /// The acknowledged commits at or below `ts`, and those above it, each the nearest first.
    pub fn split(&self, key: Key, ts: Ts) -> (impl Iterator<Item = TxnId>, impl Iterator<Item = TxnId>) {
        let sums = self.counters.get(&key).map_or(&[][..], |counter| &counter.sums);
        let (seen, unseen) = sums.split_at(sums.partition_point(|sum| sum.0 <= ts));
        (seen.iter().rev().map(|sum| sum.3), unseen.iter().map(|sum| sum.3))
    }

    pub fn may_have_held(&self, history: &History, key: Key, value: Value, ts: Ts, by: Moment) -> bool {
        let (least, most, _) = self.counters[&key].range(history, ts, by);
        value.is_some_and(|value| (least..=most).contains(&i128::from(value as i64)))
    }

    /// What is wrong with having read this value of a counter at `at`, if anything.
    pub fn misread(
        &self,
        history: &History,
        txn: &Txn,
        [read, at]: [Read; 2],
        key: Key,
        value: Value,
    ) -> Option<(Kind, String, Vec<Line>)> {
        let own = txn.deltas(read.call.writes_before).get(&key).copied().unwrap_or(0);
        let seen = i128::from(value.unwrap_or(0) as i64) - own;
        let (least, most, last) = self.counters[&key].range(history, at.ts, at.answered);
        let what = || format!("got {seen} beside its own deltas, where the commits add up to {least}..={most}");
        (!(least..=most).contains(&seen)).then(|| (Kind::WrongCount, what(), last.into_iter().collect()))
    }
}

pub fn check(history: &History, counters: &Counters, findings: &mut Findings) {
    // From each reservation of a commit to that commit.
    let mut spans = FxHashMap::<Key, Vec<(Moment, Moment)>>::default();
    for txn in &history.txns {
        let (Some(commit), Some(told)) = (txn.commit, txn.acknowledged()) else { continue };
        for (key, _, taken) in txn.takes() {
            spans.entry(key).or_default().push((taken, commit));
            findings.judged.takes += 1;
            let of_key = || txn.writes.iter().filter(|write| write.key == key).filter_map(|write| write.delta);
            let (_, most, _) = counters.counters[&key].range(history, told.commit_ts.unwrap_or(0), told.at);
            if most < 0 && of_key().all(|delta| delta.taken && delta.amount < 0) {
                let message = format!("{:?} took from {:?}, and left it at {most}", txn.name, history.key(key));
                findings.violation(Kind::Oversold, message, [taken.line, told.at.line]);
            }
        }
    }
    for spans in spans.values_mut() {
        spans.sort_unstable();
        spans.dedup_by(|later, earlier| later.1 <= earlier.1);
    }
    for txn in &history.txns {
        let mut seen: Vec<Key> = txn.takes().map(|(key, ..)| key).collect();
        for grant in txn.grants() {
            for &(key, _) in grant.rows {
                let Some(spans) = spans.get(&key).filter(|_| !seen.contains(&key)) else { continue };
                seen.push(key);
                let earlier = &spans[..spans.partition_point(|span| history.before(span.0.t, grant.call.sent.t))];
                if let Some((taken, commit)) = earlier.last().filter(|span| history.before(grant.answered.t, span.1.t))
                {
                    let message =
                        format!("{:?} locked {:?} while another had a reservation in it", txn.name, history.key(key));
                    findings.violation(Kind::TwoHolders, message, [taken.line, grant.answered.line, commit.line]);
                }
            }
        }
    }
}
