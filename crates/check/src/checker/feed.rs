//! A consumer of the feed gets each commit in its range once, whole and in timestamp order, and nothing else.

use rustc_hash::FxHashMap;

use super::counters::Counters;
use super::model::{Feed, History, Key, Line, Ts, Value};
use super::report::{Findings, Kind};

/// A transaction's writes in key order. A counter's value is left out, since other commits share in it.
type Shape = Vec<(Key, Value)>;

pub fn check(history: &History, counters: &Counters, findings: &mut Findings) {
    for feed in &history.feeds {
        check_one(history, feed, counters, findings);
    }
}

fn check_one(history: &History, feed: &Feed, counters: &Counters, findings: &mut Findings) {
    // By timestamp, or `None` for the commits whose outcome nobody learnt.
    let mut expected = FxHashMap::<(Option<Ts>, Shape), Vec<Line>>::default();
    for txn in &history.txns {
        let (ts, line) = match (txn.commit, txn.acknowledged()) {
            (Some(_), Some(told)) => (told.commit_ts, told.at.line),
            (Some(asked), None) if txn.is_unsettled() => (None, asked.line),
            _ => continue,
        };
        let added = txn.deltas(txn.writes.len()).into_keys().map(|key| (key, None));
        let mut shape: Shape = txn.final_writes().iter().map(|write| (write.key, write.value)).chain(added).collect();
        shape.retain(|&(key, _)| (&*feed.from..&*feed.to).contains(&history.key(key)));
        shape.sort_unstable();
        if !shape.is_empty() && ts.is_none_or(|ts| ts > feed.after) {
            expected.entry((ts, shape)).or_default().push(line);
        }
    }
    let (mut last, mut wrong) = (feed.after, |what: String, lines: &[Line]| {
        findings.violation(Kind::WrongFeed, format!("the consumer {:?} {what}", feed.name), lines.iter().copied())
    });
    for fed in &feed.commits {
        if fed.ts < last {
            wrong(format!("got a commit at {} after one at {last}", fed.ts), &[fed.at.line]);
        }
        last = last.max(fed.ts);
        let mut shape: Shape =
            fed.writes.iter().map(|&(key, value)| (key, value.filter(|_| !counters.has(key)))).collect();
        shape.sort_unstable();
        if [Some(fed.ts), None]
            .into_iter()
            .all(|ts| expected.get_mut(&(ts, shape.clone())).and_then(Vec::pop).is_none())
        {
            wrong(format!("got writes at {} that are no whole commit's, or got them twice", fed.ts), &[fed.at.line]);
        }
        for &(key, value) in fed.writes.iter().filter(|&&(key, _)| counters.has(key)) {
            if !counters.may_have_held(history, key, value, fed.ts, fed.at) {
                wrong(format!("got a wrong sum for {:?} at {}", history.key(key), fed.ts), &[fed.at.line]);
            }
        }
    }
    let (through, end) = feed.through.unwrap_or((last.saturating_sub(1), feed.line));
    let mut missed: Vec<_> = expected.into_iter().filter_map(|((ts, _), lines)| Some((ts?, *lines.first()?))).collect();
    missed.sort_unstable();
    for (ts, line) in missed.into_iter().take_while(|&(ts, _)| ts <= through) {
        wrong(format!("missed the commit at {ts}"), &[line, end]);
    }
    findings.judged.fed += feed.commits.len() as u64;
}
