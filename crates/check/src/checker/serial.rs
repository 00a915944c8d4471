//! Serializable transactions have a serial order, and none commits after a change to what it read has been acknowledged.
//!
//! Each must come after the writers of the versions that it read, and before those of the next versions. Writers of one row come
//! in the order of their versions. A cycle among these is write skew. Counters and unknown outcomes are left out.

use rustc_hash::{FxHashMap, FxHashSet};

use super::model::{History, Key, Txn, TxnId};
use super::report::{Findings, Kind};
use super::versions::Versions;

pub fn check(history: &History, versions: &Versions, findings: &mut Findings) {
    let mut pairs = Vec::new();
    for (id, txn) in history.each_txn().filter(|(_, txn)| txn.serializable) {
        let (Some(asked), Some(told), Some(start)) = (txn.commit, txn.acknowledged(), txn.start_ts()) else { continue };
        findings.judged.serializable += 1;
        for key in keys_read(history, versions, txn) {
            let (seen, unseen) = versions.split(key, start);
            pairs.extend(seen.last().map(|last| (last.txn, id)));
            let Some(next) = unseen.first().filter(|next| next.txn != id) else { continue };
            pairs.push((id, next.txn));
            if history.txn(next.txn).acknowledged().is_some_and(|first| history.before(first.at.t, asked.t)) {
                let message =
                    format!("{:?} committed, though {:?} had changed since it read that", txn.name, history.key(key));
                findings.violation(Kind::WriteSkew, message, versions.proof(next).chain([asked.line, told.at.line]));
            }
        }
    }
    if pairs.is_empty() {
        return;
    }
    let rows = (0..history.keys.len() as Key).map(|key| versions.acknowledged(key));
    pairs.extend(rows.flat_map(|row| row.array_windows().map(|[earlier, later]| (earlier.txn, later.txn))));
    if let Some(cycle) = find_cycle(pairs) {
        let txns = || cycle.iter().map(|&id| history.txn(id));
        let message = format!("no serial order has all of {:?}", Vec::from_iter(txns().map(|txn| &txn.name)));
        findings.violation(Kind::WriteSkew, message, txns().filter_map(|txn| Some(txn.acknowledged()?.at.line)));
    }
}

fn keys_read(history: &History, versions: &Versions, txn: &Txn) -> FxHashSet<Key> {
    let mut keys = FxHashSet::default();
    for read in txn.reads() {
        let own = txn.last_writes(read.call.writes_before);
        let scanned = read.scanned(history).map_or(&[][..], |range| versions.keys_in(history, range.start, range.end));
        let is_own = |key: &Key| own.binary_search_by_key(key, |it| it.key).is_ok() || read.call.own_rows.contains(key);
        keys.extend(read.rows.iter().map(|row| &row.0).chain(scanned).filter(|key| !is_own(key)));
    }
    keys
}

/// By a search in depth. The first of each pair must come before the second.
fn find_cycle(pairs: Vec<(TxnId, TxnId)>) -> Option<Vec<TxnId>> {
    let mut unfollowed = FxHashMap::<TxnId, Vec<TxnId>>::default();
    pairs.iter().for_each(|&(first, second)| unfollowed.entry(first).or_default().push(second));
    for (start, _) in pairs {
        let (mut path, mut on_path) = (vec![start], FxHashSet::from_iter([start]));
        while let Some(&last) = path.last() {
            match unfollowed.get_mut(&last).and_then(Vec::pop) {
                Some(next) if on_path.insert(next) => path.push(next),
                Some(next) => return Some(path.split_off(path.iter().position(|&it| it == next)?)),
                None => _ = (on_path.remove(&last), path.pop()),
            }
        }
    }
    None
}
