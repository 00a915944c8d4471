//! Serializable transactions have a serial order, and none commits after a change to what it read has been acknowledged.
//!
//! Each must come after the writers of the versions that it read, and before those of the next versions. Writers of one row come
//! in the order of their versions. A cycle among these is write skew. A counter's deltas have no order among themselves, so
//! its reader is placed against each of the nearest. Unknown outcomes are left out.

use rustc_hash::{FxHashMap, FxHashSet};

use super::counters::Counters;
use super::model::{History, Key, Read, Txn, TxnId};
use super::report::{Findings, Kind};
use super::versions::Versions;

/// On each side of a read. All of a busy counter's would take too long.
const NEAREST_DELTAS: usize = 16;

pub fn check(history: &History, versions: &Versions, counters: &Counters, findings: &mut Findings) {
    let mut pairs = Vec::new();
    for (id, txn) in history.each_txn().filter(|(_, txn)| txn.serializable) {
        let (Some(asked), Some(told), Some(start)) = (txn.commit, txn.acknowledged(), txn.start_ts()) else { continue };
        findings.judged.serializable += 1;
        let keys = txn.reads().flat_map(|read| keys_read(history, versions, counters, txn, read));
        for key in FxHashSet::from_iter(keys) {
            let ((seen, unseen), (counted, uncounted)) = (versions.split(key, start), counters.split(key, start));
            let earlier = seen.last().map(|last| last.txn).into_iter().chain(counted.take(NEAREST_DELTAS));
            pairs.extend(earlier.map(|earlier| (earlier, id)));
            let later = unseen.first().map(|next| next.txn).into_iter().chain(uncounted.take(NEAREST_DELTAS));
            let later = Vec::from_iter(later.filter(|&later| later != id));
            pairs.extend(later.iter().map(|&later| (id, later)));
            let mut changes = later.iter().filter_map(|&later| history.txn(later).acknowledged());
            if let Some(first) = changes.find(|first| history.before(first.at.t, asked.t)) {
                let message =
                    format!("{:?} committed, though {:?} had changed since it read that", txn.name, history.key(key));
                findings.violation(Kind::WriteSkew, message, [first.at.line, asked.line, told.at.line]);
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

/// Those whose committed rows the read has shown, or shown to be absent.
pub fn keys_read(history: &History, versions: &Versions, counters: &Counters, txn: &Txn, read: Read) -> Vec<Key> {
    let mut keys = Vec::from_iter(read.rows.iter().map(|row| row.0));
    if let Some(range) = read.scanned(history) {
        keys.extend(versions.keys_in(history, range.start, range.end));
        keys.extend(counters.keys_in(range));
    }
    let own = txn.last_writes(read.call.writes_before);
    keys.retain(|key| own.binary_search_by_key(key, |it| it.key).is_err() && !read.call.own_rows.contains(key));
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
