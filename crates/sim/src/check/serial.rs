//! Serializable transactions have a serial order, and none commits after a change to what it read has been acknowledged.

use super::versions::{Version, Versions};
use super::{Findings, Promise, name};
use crate::history::{History, TxnRecord};
use rustc_hash::FxHashSet;

/// Deltas commute, so a version's neighbours are all those as far as the next put.
fn neighbours<'v, 'a: 'v>(versions: impl Iterator<Item = &'v Version<'a>>) -> impl Iterator<Item = &'a TxnRecord> {
    let mut is_past_a_put = false;
    versions.take_while(move |it| !std::mem::replace(&mut is_past_a_put, it.delta.is_none())).map(|it| it.writer)
}

pub fn check(history: &History, versions: &Versions, findings: &mut Findings) {
    // The first of each must come before the second.
    let mut pairs = Vec::new();
    let has_committed = |txn: &TxnRecord| txn.commit_returned.is_some() || history.committed_at(txn).is_some();
    for txn in history.txns.iter().filter(|txn| txn.serializable && has_committed(txn)) {
        findings.tally.count("judged: serializable commits");
        let has_read = |key| txn.reads.iter().any(|read| read.seen.shows(key).is_some() && !read.own.contains_key(key));
        for (key, all) in versions.0.iter().filter(|(key, _)| has_read(key)) {
            let (seen, unseen) = all.split_at(all.partition_point(|it| Some(it.at) <= txn.start_ts()));
            pairs.extend(neighbours(seen.iter().rev()).map(|writer| (writer, txn)));
            pairs.extend(neighbours(unseen.iter()).map(|writer| (txn, writer)));
            let came_first = |it: &&Version| it.writer.acknowledged().is_some_and(|when| Some(when) < txn.commit_began);
            if let Some(missed) = unseen.iter().find(came_first) {
                let evidence = format!("{} committed, though {} had changed {key:?}", name(txn), name(missed.writer));
                findings.broken(Promise::Snapshots, evidence);
            }
        }
    }
    for all in versions.0.values().take(if pairs.is_empty() { 0 } else { usize::MAX }) {
        for (index, put) in all.iter().enumerate().filter(|(_, it)| it.delta.is_none()) {
            pairs.extend(neighbours(all[..index].iter().rev()).map(|earlier| (earlier, put.writer)));
            pairs.extend(neighbours(all[index + 1..].iter()).map(|later| (put.writer, later)));
        }
    }
    pairs.retain(|&(first, second)| !std::ptr::eq(first, second));
    while !pairs.is_empty() {
        let waiting = FxHashSet::from_iter(pairs.iter().map(|&(_, second)| std::ptr::from_ref(second)));
        if pairs.extract_if(.., |(first, _)| !waiting.contains(&std::ptr::from_ref(*first))).count() == 0 {
            let earliest =
                pairs.iter().map(|&(first, _)| first).min_by_key(|txn| txn.commit_began).expect("some are left");
            return findings
                .broken(Promise::Snapshots, format!("from {} on, the commits have no serial order", name(earliest)));
        }
    }
}
