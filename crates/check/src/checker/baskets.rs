//! Calls that unlock keys, and those that lock the first free group.
//!
//! An unlock is taken out of the history before anything is judged: the writes that it drops go, and the grants that it ends
//! are marked. The rows that those grants showed are still judged as reads.

use rustc_hash::{FxHashMap, FxHashSet};

use super::model::{History, Key, Reply, Request, Txn, TxnId};
use super::report::{Findings, Kind};
use crate::history::Failure;

/// For an owner that has been given all that it inherits.
pub fn apply_unlocks(txn: &mut Txn) {
    if txn.unlocks.is_empty() {
        return;
    }
    let mut is_kept = vec![true; txn.writes.len()];
    for unlock in std::mem::take(&mut txn.unlocks) {
        let calls = &mut txn.calls[..unlock.calls_before];
        for call in calls.iter_mut() {
            let ended = Vec::from_iter(unlock.keys.iter().filter(|key| call.claims().contains(key)));
            call.unlocked.extend(ended.into_iter().map(|&key| (key, unlock.at)));
        }
        for (index, write) in txn.writes[..unlock.writes_before].iter().enumerate() {
            if unlock.keys.contains(&write.key) && std::mem::take(&mut is_kept[index]) {
                let later = calls.iter_mut().filter(|call| call.writes_before > index);
                later.for_each(|call| call.own_rows.push(write.key));
                txn.dropped.push(write.clone());
            }
        }
    }
    let kept_of = |count: usize| is_kept[..count].iter().filter(|&&kept| kept).count();
    txn.calls.iter_mut().for_each(|call| call.writes_before = kept_of(call.writes_before));
    txn.borrowed_writes = kept_of(txn.borrowed_writes);
    let mut is_kept = is_kept.into_iter();
    txn.writes.retain(|_| is_kept.next() == Some(true));
}

/// No group is passed over whose rows are expected to be absent, and were never asked for or written anywhere else.
pub fn check(history: &History, findings: &mut Findings) {
    let mut uses = FxHashMap::<Key, FxHashSet<(TxnId, u32)>>::default();
    for txn in &history.txns {
        let asked = txn.calls.iter().flat_map(|call| call.claims().iter().map(|&key| (key, call.sent.line)));
        let written = txn.writes.iter().chain(&txn.dropped).map(|write| (write.key, write.line));
        for (key, line) in asked.chain(written) {
            let uses = uses.entry(key).or_default();
            uses.extend((uses.len() < 2).then_some((txn.family, line.number)));
        }
    }
    for (txn, call) in history.txns.iter().flat_map(|txn| txn.own_calls().iter().map(move |call| (txn, call))) {
        let Request::Lock { groups, expect, .. } = &call.request else { continue };
        let (answered, rows) = match &call.reply {
            Some((at, Reply::Rows { rows, .. })) => (at, &rows[..]),
            Some((at, Reply::Failed(Failure::Busy))) => (at, &[][..]),
            _ => continue,
        };
        findings.judged.groups += u64::from(!groups.is_empty());
        let is_free = |key: &Key| uses[key].len() == 1 && expect.iter().all(|(it, value)| it != key || value.is_none());
        let taken = groups.iter().position(|group| group.iter().eq(rows.iter().map(|row| &row.0)));
        let wrong = match groups[..taken.unwrap_or(groups.len())].iter().position(|group| group.iter().all(is_free)) {
            Some(free) => format!("passed over group {free}, which was free"),
            None if taken.is_none() && !rows.is_empty() && !groups.is_empty() => "got rows that are no group".into(),
            None => continue,
        };
        findings.violation(Kind::WrongAnswer, format!("{:?} {wrong}", txn.name), [call.sent.line, answered.line]);
    }
}
