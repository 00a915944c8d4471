//! P1 and P2: what anybody was told is the verdict. And a row has one holder at a time.
//!
//! That the rows show the verdict is left to the snapshot check, since every run ends by reading them all.

use super::{Findings, Promise, name};
use crate::history::{History, Told, TxnRecord, Unlocked};
use crate::time::{At, Micros};
use leasehold_proto::{Key, Verdict};
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;

pub fn check(history: &History, findings: &mut Findings) {
    for txn in &history.txns {
        told_the_verdict(history, txn, findings);
    }
    let known: FxHashSet<_> = history.txns.iter().filter_map(|txn| Some(txn.identities.last()?.0)).collect();
    let commits = history.verdicts.iter().filter(|(_, (verdict, _))| matches!(verdict, Verdict::Committed(_)));
    if let Some(id) = commits.map(|(id, _)| id).filter(|id| !known.contains(id)).min() {
        findings.broken(Promise::OneOutcome, format!("{id} committed, though its transaction had left that identity"));
    }
    one_holder(history, findings);
}

fn told_the_verdict(history: &History, txn: &TxnRecord, findings: &mut Findings) {
    let committed = history.verdict(txn).and_then(|(verdict, _)| match verdict {
        Verdict::Committed(at) => Some(at),
        Verdict::RolledBack { .. } => None,
    });
    if let (Some(when), Some((id, _))) = (txn.acknowledged(), txn.identities.last())
        && when < history.undecided_until(txn)
    {
        findings.broken(Promise::Durable, format!("{id} was acknowledged at {}, before two disks had it", At(when)));
    }
    if txn.loads {
        findings.tally.count(if committed.is_some() { "judged: loads" } else { "judged: loads that failed" });
    }
    // With nothing to write there is nothing to decide.
    for &(told, when) in txn.told.iter().filter(|_| txn.changes_rows()) {
        findings.tally.count("judged: outcomes");
        let promise = match (told, committed) {
            (Told::Committed(at), Some(truth)) if at == truth => continue,
            (Told::RolledBack, None) => continue,
            (Told::Committed(_), _) => Promise::Durable,
            (Told::RolledBack, _) => Promise::OneOutcome,
        };
        let verdict = history.verdict(txn);
        findings.broken(promise, format!("{} was reported {told:?} at {}, but has {verdict:?}", name(txn), At(when)));
    }
}

/// A holder has its row from when it hears so.
fn one_holder(history: &History, findings: &mut Findings) {
    let mut tenures: BTreeMap<&Key, Vec<(Micros, Micros, &TxnRecord)>> = BTreeMap::new();
    for txn in &history.txns {
        // A key that a resumer has unlocked is still its hold's, unless it goes on to detach.
        let is_the_holds = |key: &Key| {
            let was_inherited = |it: &Unlocked| it.key == *key && txn.resumed.is_some_and(|resumed| it.since < resumed);
            txn.unlocked.iter().any(was_inherited) && !history.detached_again(txn)
        };
        let kept = txn.own_locks().map(|lock| (&lock.0, lock.1, history.key_held_until(txn, lock)));
        let unlocked = txn.unlocked.iter().filter(|it| txn.resumed.is_none_or(|resumed| resumed <= it.since));
        let unlocked = unlocked.map(|it| (&it.key, it.since, it.until.min(history.held_until(txn))));
        for (key, from, until) in kept.chain(unlocked).filter(|(key, from, until)| from < until && !is_the_holds(key)) {
            tenures.entry(key).or_default().push((from, until, txn));
        }
    }
    for (key, mut tenures) in tenures {
        tenures.sort_by_key(|tenure| tenure.0);
        for &[(_, until, first), (from, _, second)] in tenures.array_windows() {
            findings.tally.count("judged: handoffs");
            if from < until && !std::ptr::eq(first, second) {
                let evidence = format!("{} got {key:?} at {}, which {} held", name(second), At(from), name(first));
                findings.broken(Promise::Exclusion, evidence);
            }
        }
    }
}
