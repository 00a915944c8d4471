//! Whoever is granted a key reads all that its earlier holders committed, whether or not they wrote it.
//!
//! A holder that committed came first if it had the key before the other asked. If both committed, neither lost its lock,
//! so the order of the two answers is enough.

use rustc_hash::{FxHashMap, FxHashSet};

use super::model::{History, Key, Moment, TxnId};
use super::report::{Findings, Kind};
use super::versions::{Committed, Versions};

struct Holder {
    txn: TxnId,
    since: Moment,
    commit: Committed,
}

pub fn check(history: &History, versions: &Versions, findings: &mut Findings) {
    let holders = holders(history, versions);
    for (id, txn) in history.each_txn() {
        // A client answers from memory for the keys that it has, and a detach locks all that was written.
        let mut had: FxHashSet<Key> = FxHashSet::default();
        for (number, call) in txn.calls.iter().enumerate().filter(|(_, call)| call.is_lock()) {
            let Some(grant) = call.read() else { continue };
            if txn.resumes.is_some() {
                had.extend(txn.writes[..call.writes_before].iter().map(|write| write.key));
            }
            let until = if versions.committed(id).is_some() { grant.answered } else { call.sent };
            for &(key, _) in grant.rows.iter().filter(|row| had.insert(row.0) && number >= txn.inherited) {
                let holders = holders.get(&key).map_or(&[][..], Vec::as_slice);
                let earlier = &holders[..holders.partition_point(|it| history.before(it.since.t, until.t))];
                let Some(last) = earlier.last().filter(|it| history.txn(it.txn).family != txn.family) else { continue };
                // A grant before it asked to commit makes two holders, which is judged elsewhere.
                if history.txn(last.txn).commit.is_none_or(|asked| grant.answered.t < asked.t) {
                    continue;
                }
                findings.judged.grants += 1;
                if grant.ts < last.commit.earliest {
                    let (holder, key, at) = (&history.txn(last.txn).name, history.key(key), grant.ts);
                    let message = format!(
                        "{:?} was granted {key:?} at {at}, before its last holder {holder:?} committed",
                        txn.name
                    );
                    let lines = [last.since.line, last.commit.proof, call.sent.line, grant.answered.line];
                    findings.violation(Kind::StaleSnapshot, message, lines);
                }
            }
        }
    }
}

/// For each key, in the order of their grants, those of its holders that committed above all before them.
fn holders(history: &History, versions: &Versions) -> FxHashMap<Key, Vec<Holder>> {
    let mut holders = FxHashMap::<Key, Vec<Holder>>::default();
    for (id, txn) in history.each_txn().filter(|(_, txn)| !txn.writes.is_empty()) {
        let Some(commit) = versions.committed(id) else { continue };
        for grant in txn.grants() {
            for key in grant.kept() {
                holders.entry(key).or_default().push(Holder { txn: id, since: grant.answered, commit });
            }
        }
    }
    for holders in holders.values_mut() {
        holders.sort_by_key(|holder| holder.since);
        holders.dedup_by(|later, earlier| later.commit.earliest <= earlier.commit.earliest);
    }
    holders
}
