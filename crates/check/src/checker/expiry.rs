//! The store deletes by itself only a version that has a ttl, and only once that has passed since its commit was asked for.
//!
//! No client asks for such a deletion, so it is learnt from the feed. It then joins the transactions, and the other checks judge
//! it as any commit.

use rustc_hash::FxHashSet;

use super::model::{History, Key, Told, Ts, Txn, TxnId, Write};
use super::report::{Findings, Kind};
use super::versions::{Version, Versions};
use crate::history::{Micros, Outcome};

/// Adds the deletions in the feeds that no client can have committed, of rows that have had a ttl. Returns them.
pub fn add_deletions(history: &mut History) -> std::ops::Range<TxnId> {
    let writes = || history.txns.iter().flat_map(|txn| txn.writes.iter().map(move |write| (txn, write)));
    let keys = FxHashSet::from_iter(writes().filter(|(_, write)| write.ttl.is_some()).map(|(_, write)| write.key));
    let deletes = writes().filter(|(txn, write)| {
        write.value.is_none() && keys.contains(&write.key) && (txn.is_unsettled() || txn.acknowledged().is_some())
    });
    let mut known =
        FxHashSet::from_iter(deletes.map(|(txn, it)| (it.key, txn.acknowledged().and_then(|told| told.commit_ts))));
    let mut fed = Vec::from_iter(history.feeds.iter().flat_map(|feed| &feed.commits));
    fed.retain(|fed| fed.writes.iter().all(|(key, value)| value.is_none() && keys.contains(key)));
    fed.sort_by_key(|fed| fed.at);
    let (first, client) = (history.txns.len() as TxnId, history.clients.len() as u32);
    history.clients.push("the store".into());
    for fed in fed {
        if fed.writes.iter().all(|&(key, _)| !known.contains(&(key, None)) && known.insert((key, Some(fed.ts)))) {
            let write = |&(key, value)| Write { key, value, delta: None, ttl: None, line: fed.at.line };
            history.txns.push(Txn {
                name: format!("the expiry at {}", fed.ts).into(),
                client,
                family: history.txns.len() as TxnId,
                writes: fed.writes.iter().map(write).collect(),
                commit: Some(super::model::Moment { t: 0, ..fed.at }),
                told: vec![Told { at: fed.at, outcome: Outcome::Committed, commit_ts: Some(fed.ts) }],
                ..Txn::default()
            });
        }
    }
    first..history.txns.len() as TxnId
}

pub fn check(history: &History, versions: &Versions, deletions: std::ops::Range<TxnId>, findings: &mut Findings) {
    let told = deletions
        .clone()
        .map(|id| history.txn(id))
        .flat_map(|txn| txn.writes.iter().map(|write| (write.key, txn.told[0].commit_ts.unwrap_or(0), txn.told[0].at)));
    findings.judged.expired = told.clone().count() as u64;
    // A reader may have missed the row sooner than the feed told of it.
    let reads =
        history.txns.iter().take_while(|_| !deletions.is_empty()).flat_map(|txn| txn.reads().map(move |it| (txn, it)));
    let missed = reads.flat_map(|(txn, read)| {
        let is_absent = |row: &&(Key, Option<u64>)| row.1.is_none();
        let deletions = &deletions;
        read.rows.iter().filter(is_absent).filter_map(move |&(key, _)| {
            let deletion = versions.split(key, read.ts).0.last().filter(|last| deletions.contains(&last.txn))?;
            txn.writes.iter().all(|write| write.key != key).then_some((key, deletion.latest, read.answered))
        })
    });
    for (key, ts, seen) in told.chain(missed) {
        let last = versions.split(key, ts.saturating_sub(1)).0.last();
        if !last.into_iter().chain(versions.unsettled(key)).any(|version| is_due(history, key, version, seen.t)) {
            let message = format!("{:?} was deleted at {ts}, with no ttl that had passed", history.key(key));
            findings.violation(
                Kind::LostCommit,
                message,
                last.into_iter().flat_map(|it| versions.proof(it)).chain([seen.line]),
            );
        }
    }
}

fn is_due(history: &History, key: Key, version: &Version, by: Micros) -> bool {
    history.txn(version.txn).due(key).is_some_and(|due| !history.before(by, due))
}

/// Whether a read at `ts` that was answered then may lack this version, since no feed would have shown its deletion.
pub fn may_be_gone(history: &History, key: Key, version: &Version, ts: Ts, answered: Micros) -> bool {
    let mut feeds = history.feeds.iter().filter(|feed| (&*feed.from..&*feed.to).contains(&history.key(key)));
    is_due(history, key, version, answered)
        && !feeds.any(|feed| feed.after <= version.earliest && feed.through.is_some_and(|(through, _)| ts <= through))
}
