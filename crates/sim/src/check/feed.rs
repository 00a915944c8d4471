//! A consumer of the change feed is given exactly the commits of its range and part, whole and in order.

use super::versions::Versions;
use super::{Findings, Promise, name};
use crate::history::{FeedRecord, History, TxnRecord};
use crate::time::SECOND;
use leasehold_coordinator::Committed;
use leasehold_proto::Key;
use std::collections::BTreeSet;

pub fn check(history: &History, versions: &Versions, findings: &mut Findings) {
    for FeedRecord { range: (start, end), part: (index, parts), after, through, commits } in &history.feeds {
        let part_of = |primary| history.map.ancestor(primary, *parts as u32) as usize % parts;
        let written = |txn: &'_ TxnRecord| {
            let in_range = |key: &&Key| *key >= start && end.as_ref().is_none_or(|end| *key < end);
            BTreeSet::from_iter(txn.writes.keys().chain(txn.deltas.keys()).filter(in_range).cloned())
        };
        let committed = history.txns.iter();
        let mut expected: Vec<_> = committed
            .filter_map(|txn| Some((history.committed_at(txn)?, *txn.identities.last()?, txn)))
            .filter(|&(at, (_, primary), _)| *after < at && at <= *through && part_of(primary) == *index)
            .filter(|(.., txn)| !written(txn).is_empty())
            .collect();
        expected.sort_by_key(|&(at, id, _)| (at, id));
        let mut given = commits.iter().filter(|committed| committed.commit_ts <= *through);
        for (at, _, txn) in expected {
            findings.tally.count("judged: commits in a feed");
            let writes = written(txn).into_iter().map(|key| (key.clone(), versions.value(&key, at).cloned()));
            let (writes, next) = (Vec::from_iter(writes), given.next());
            let has_ttls = |next: &Committed| {
                let micros = |key| next.ttl(key).map(|ttl| u64::from(ttl.get()) * SECOND);
                writes.iter().all(|(key, _)| micros(key) == txn.ttls.get(key).map(|ttl| ttl.next_multiple_of(SECOND)))
            };
            if next.is_none_or(|next| (next.commit_ts, &next.writes) != (at, &writes) || !has_ttls(next)) {
                let evidence = format!("{} wrote {writes:?} at {at}, and the feed had {next:?}", name(txn));
                return findings.broken(Promise::Feed, evidence);
            }
        }
        if let Some(extra) = given.next() {
            findings.broken(Promise::Feed, format!("nobody committed {extra:?}"));
        }
    }
}
