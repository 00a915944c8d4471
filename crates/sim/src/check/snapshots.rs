//! P3: every read is the committed state at its transaction's start timestamp, whether or not that
//! transaction went on to commit, and that timestamp is past every commit acknowledged before.

use super::versions::{Version, Versions};
use super::{Findings, Promise, name};
use crate::history::{History, Read, Refusal, Seen, TxnRecord, plus};
use crate::time::{At, Micros};
use leasehold_proto::{Key, Order, Timestamp, Value};
use std::collections::BTreeSet;
use std::ops::{Bound, RangeBounds};

/// What `read` should have shown of this row.
fn expected(versions: &Versions, key: &Key, at: Timestamp, read: &Read) -> Option<Value> {
    let committed = versions.value(key, at).cloned();
    match (read.own.get(key), read.own_deltas.get(key)) {
        (Some(own), _) => own.clone(),
        (None, Some(&delta)) => plus(committed, delta),
        (None, None) => committed,
    }
}

pub fn check(history: &History, versions: &Versions, findings: &mut Findings) {
    let acknowledged = acknowledgements(history);
    for txn in &history.txns {
        txn.refusals.iter().for_each(|refusal| refused_rightly(history, versions, txn, refusal, findings));
        if let Some(committed) = history.committed_at(txn) {
            wrote_past_nobody(versions, txn, committed, findings);
        }
        let Some(start) = txn.start_ts() else { continue };
        if txn.pinned && txn.reads[0].at != start {
            findings.broken(Promise::Snapshots, format!("{} is pinned, and moved to {start}", name(txn)));
        }
        if txn.reads.iter().any(|read| read.at < start && matches!(read.seen, Seen::Range { .. })) {
            findings.tally.count("judged: refreshed scans");
        }
        for read in &txn.reads {
            // A start timestamp may move, but only to where the earlier reads still hold.
            BTreeSet::from([read.at, start]).into_iter().for_each(|at| read_rightly(versions, txn, read, at, findings));
        }
        let earlier = acknowledged.partition_point(|&(when, ..)| when < txn.began && !txn.historic);
        if let Some(&(_, at, writer)) = acknowledged[..earlier].last().filter(|newest| newest.1 > txn.reads[0].at) {
            let (reader, writer, start) = (name(txn), name(writer), txn.reads[0].at);
            let evidence = format!("{reader} read at {start}, though {writer} had been acknowledged at {at}");
            findings.broken(Promise::Snapshots, evidence);
        }
    }
}

/// The acknowledgements that set a new highest timestamp, in order of time.
fn acknowledgements(history: &History) -> Vec<(Micros, Timestamp, &TxnRecord)> {
    let writers = history.txns.iter().filter(|txn| txn.changes_rows());
    let mut all: Vec<_> =
        writers.filter_map(|txn| Some((txn.acknowledged()?, history.committed_at(txn)?, txn))).collect();
    all.sort_by_key(|acknowledgement| acknowledgement.0);
    all.dedup_by(|later, highest| later.1 <= highest.1);
    all
}

fn read_rightly(versions: &Versions, txn: &TxnRecord, read: &Read, at: Timestamp, findings: &mut Findings) {
    findings.tally.count("judged: reads");
    let wrong = match &read.seen {
        Seen::Nothing | Seen::Unlocked(_) => None,
        Seen::Value(key, value) => {
            let expected = expected(versions, key, at, read);
            (expected != *value).then(|| format!("{key:?} as {value:?}, not {expected:?}"))
        }
        Seen::Range { start, end, limit, order, rows } => {
            let range = (Bound::Included(start), end.as_ref().map_or(Bound::Unbounded, Bound::Excluded));
            let committed = versions.0.range::<&Key, _>(range).map(|(&key, _)| key);
            let own =
                read.own.keys().chain(read.own_deltas.keys()).filter(|key| RangeBounds::<Key>::contains(&range, *key));
            let keys: BTreeSet<_> = committed.chain(own).collect();
            let present = keys.into_iter().filter_map(|key| Some((key.clone(), expected(versions, key, at, read)?)));
            let expected: Vec<_> = match order {
                Order::Ascending => present.take(*limit).collect(),
                Order::Descending => {
                    findings.tally.count("judged: reverse scans");
                    present.rev().take(*limit).collect()
                }
            };
            (expected != *rows).then(|| {
                let same = expected.iter().zip(rows).take_while(|(expected, row)| expected == row).count();
                format!("row {same} from {start:?} as {:?}, not {:?}", rows.get(same), expected.get(same))
            })
        }
    };
    if let Some(wrong) = wrong {
        findings.broken(Promise::Snapshots, format!("at {at}, {} read {wrong}", name(txn)));
    }
}

/// No other commit touches a row that this one wrote or held, between its start and its commit.
fn wrote_past_nobody(versions: &Versions, txn: &TxnRecord, committed: Timestamp, findings: &mut Findings) {
    let start = txn.start_ts();
    if start.is_some_and(|start| start >= committed) && txn.changes_rows() {
        findings.broken(Promise::Snapshots, format!("{} committed at {committed}, not above its start", name(txn)));
    }
    let is_own = |it: &Version| std::ptr::eq(it.writer, txn) || it.is_of_hold(txn.hold) && it.at < committed;
    for key in txn.writes.keys().chain(txn.locks.iter().map(|(key, _)| key)) {
        let between = |at| at == committed || start.is_some_and(|start| start < at && at < committed);
        if let Some(rival) = versions.of(key).iter().find(|it| between(it.at) && !is_own(it)) {
            let (rival, at, loser) = (name(rival.writer), rival.at, name(txn));
            let evidence = format!("{rival} wrote {key:?} at {at}, inside {loser}'s {start:?}..={committed}");
            findings.broken(Promise::Exclusion, evidence);
        }
    }
}

/// A refused expectation was false of some version that the transaction could have seen.
fn refused_rightly(
    history: &History,
    versions: &Versions,
    txn: &TxnRecord,
    refusal: &Refusal,
    findings: &mut Findings,
) {
    findings.tally.count("judged: refusals");
    let versions = versions.of(&refusal.key);
    let oldest = versions.iter().rposition(|it| it.writer.acknowledged().is_some_and(|when| when < txn.began));
    let decided = |it: &&Version| history.undecided_until(it.writer) <= refusal.answered;
    let candidates = versions[oldest.unwrap_or(0)..].iter().filter(decided).map(Version::as_locked);
    if candidates.chain(oldest.is_none().then_some(None)).all(|value| refusal.expected.allows(value.map(|it| &it[..])))
    {
        let Refusal { key, expected, answered } = refusal;
        let evidence = format!("{} was told at {} that {key:?} is not {expected:?}", name(txn), At(*answered));
        findings.broken(Promise::Snapshots, evidence);
    }
}
