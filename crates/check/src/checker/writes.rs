//! No lost updates: nobody else commits to a row between a transaction's start and its commit, if
//! it locked that row, or wrote it after a plain read.
//!
//! A blind write before any plain read is exempt, because the start timestamp may still move up
//! unrecorded. So is a resumer's, unless an earlier owner has read that row: then nobody commits to it from that owner's
//! start on. Commits on unrelated rows may share a timestamp; commits on one row may not.

use super::model::{Call, History, Key, Line, Read, Txn, TxnId};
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
    let mut guarded = guarded(history, txn);
    guarded.sort_by_key(|guard| (guard.key, guard.may_come_and_go, guard.start.ts));
    guarded.dedup_by_key(|guard| (guard.key, guard.may_come_and_go));
    for Guard { key, line, start: last, may_come_and_go } in guarded {
        findings.judged.updates += 1;
        let between = |v: &&Version| v.txn != id && last.ts < v.earliest && v.latest < commit.earliest;
        let later = || versions.split(key, last.ts).1.iter();
        let sooner = later().take_while(|v| v.latest < commit.latest);
        if may_come_and_go && sooner.chain(versions.unsettled(key)).any(|v| v.txn != id && v.value.is_none()) {
            continue;
        }
        if let Some(rival) = later().take(1).chain(versions.unsettled(key)).find(between) {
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

/// A row that nobody else may commit to after `start`, which is the last read of one of the transaction's owners.
struct Guard<'a> {
    key: Key,
    line: Line,
    start: Read<'a>,
    /// An earlier owner saw no row. If there is none again, that need not be noticed.
    may_come_and_go: bool,
}

fn guarded<'a>(history: &History, txn: &'a Txn) -> Vec<Guard<'a>> {
    let mut guarded = Vec::new();
    let puts = || txn.writes.iter().enumerate().filter(|(_, write)| write.delta.is_none());
    let start_of = |owner| txn.reads().rfind(|read| read.call.resumed == owner);
    for grant in txn.grants() {
        let (line, start) = (grant.answered.line, start_of(grant.call.resumed).unwrap_or(grant));
        guarded.extend(grant.kept().map(|key| Guard { key, line, start, may_come_and_go: false }));
    }
    let own = || txn.own_calls().iter().filter_map(Call::read);
    if let Some(start) = own().next_back().filter(|_| own().any(|read| txn.is_plain(&read))) {
        guarded.extend(puts().map(|(_, it)| Guard { key: it.key, line: it.line, start, may_come_and_go: false }));
    }
    for (index, write) in puts().filter(|_| txn.inherited > 0) {
        let mut before = txn.reads().rev().filter(|read| read.call.writes_before <= index);
        if let Some((read, seen)) = before.find_map(|read| Some((read, read.shows(history, write.key)?))) {
            let start = start_of(read.call.resumed).unwrap_or(read);
            guarded.push(Guard { key: write.key, line: write.line, start, may_come_and_go: seen.is_none() });
        }
    }
    guarded
}
