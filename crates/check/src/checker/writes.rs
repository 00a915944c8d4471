//! No lost updates: nobody else commits to a row between a transaction's start and its commit, if
//! it locked that row, or wrote it after a plain read.
//!
//! A blind write before any plain read is exempt, because the start timestamp may still move up
//! unrecorded. Commits on unrelated rows may share a timestamp; commits on one row may not.

use super::model::{History, Key, Line, TxnId};
use super::report::{Findings, Kind};
use super::versions::{Version, Versions};

pub fn check(history: &History, versions: &Versions, findings: &mut Findings) {
    for key in 0..history.keys.len() as Key {
        for pair in versions.acknowledged(key).windows(2).filter(|pair| pair[0].latest == pair[1].latest) {
            let message = format!("two commits wrote {:?} at {}", history.key(key), pair[0].latest);
            findings.violation(Kind::LostUpdate, message, pair.iter().flat_map(|version| versions.proof(version)));
        }
    }
    for (id, _) in history.each_txn().filter(|(_, txn)| !txn.writes.is_empty()) {
        check_txn(history, versions, findings, id);
    }
}

fn check_txn(history: &History, versions: &Versions, findings: &mut Findings, id: TxnId) {
    let txn = history.txn(id);
    let (Some(commit), Some(last)) = (versions.committed(id), txn.reads().next_back()) else { return };
    if commit.latest <= last.ts {
        let message = format!("{:?} committed by {}, not above its start at {}", txn.name, commit.latest, last.ts);
        findings.violation(Kind::TornSnapshot, message, [last.answered.line, commit.proof]);
    }
    let mut guarded: Vec<(Key, Line)> =
        txn.grants().flat_map(|grant| grant.rows.iter().map(move |row| (row.0, grant.answered.line))).collect();
    if txn.reads().any(|read| txn.is_plain(&read)) {
        guarded.extend(txn.writes.iter().filter(|write| write.delta.is_none()).map(|write| (write.key, write.line)));
    }
    guarded.sort_unstable();
    guarded.dedup_by_key(|(key, _)| *key);
    for (key, line) in guarded {
        findings.judged.updates += 1;
        let between = |v: &&Version| v.txn != id && last.ts < v.earliest && v.latest < commit.earliest;
        let next = versions.split(key, last.ts).1.first();
        if let Some(rival) = next.into_iter().chain(versions.unsettled(key)).find(between) {
            let message = format!(
                "{:?} started at {} and committed at {}, but {:?} wrote {:?} in between",
                txn.name,
                last.ts,
                commit.earliest,
                history.txn(rival.txn).name,
                history.key(key),
            );
            let lines = versions.proof(rival).chain([line, last.answered.line, commit.proof]);
            findings.violation(Kind::LostUpdate, message, lines);
        }
    }
}
