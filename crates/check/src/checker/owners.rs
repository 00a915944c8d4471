//! Transactions that pass from one owner to the next, and those that are ended on purpose.
//!
//! Each owner has a name of its own in the history. [`join`] gives each resumer all that was detached, so that its locks
//! and its commit are judged as those of one transaction. Snapshots and leases are judged owner by owner.

use super::conditions::{Conditions, HANDOFF, OVERRUN};
use super::model::{Call, History, Txn, TxnId};
use super::report::{Findings, Kind};
use crate::history::{Failure, Outcome};

pub fn join(history: &mut History) {
    for txn in &mut history.txns {
        let first = txn.grants().map(|grant| grant.answered).chain(txn.takes().map(|(.., taken)| taken)).min();
        (txn.first_held, txn.has_own_writes) = (first, !txn.writes.is_empty());
    }
    (0..).zip(&mut history.txns).for_each(|(id, txn)| txn.family = id);
    let mut owners: Vec<TxnId> = history.each_txn().filter(|(_, txn)| txn.resume.is_none()).map(|(id, _)| id).collect();
    while let Some(old) = owners.pop() {
        super::baskets::apply_unlocks(&mut history.txns[old as usize]);
        for attempt in history.txn(old).attempts.clone() {
            history.txns[attempt as usize].lease = history.txn(old).lease;
        }
        let mut winners: Vec<_> = history.winners(old).collect();
        // The last is the only one that can have committed it.
        winners.sort_by_key(|&id| {
            (history.txn(id).has_used_hold(), history.txn(id).is_unsettled(), history.txn(id).resumed())
        });
        for &new in &winners {
            let [from, to] =
                history.txns.get_disjoint_mut([old as usize, new as usize]).expect("nobody resumes itself");
            hand_on(from, to, winners.last() == Some(&new));
        }
        owners.extend(winners);
    }
}

fn hand_on(old: &mut Txn, new: &mut Txn, is_heir: bool) {
    new.calls.iter_mut().for_each(|call| call.writes_before += old.writes.len());
    for unlock in &mut new.unlocks {
        unlock.calls_before += old.calls.len();
        unlock.writes_before += old.writes.len();
    }
    new.dropped.clone_from(&old.dropped);
    new.inherited = old.calls.len();
    new.start_now = old.start_now;
    if let (Some(old), Some(new)) = (old.detach, &mut new.detach) {
        new.extend_to(old.extended);
    }
    new.calls.splice(..0, old.calls.iter().cloned());
    new.writes.splice(..0, old.writes.iter().cloned());
    new.first_held = if old.first_held.is_some() { new.resumed() } else { new.first_held };
    new.aborted = new.aborted.into_iter().chain(old.aborted).min();
    (new.began, new.pinned, new.max_hold, new.family) = (old.began, old.pinned, old.max_hold, old.family);
    if !is_heir {
        (new.superseded, new.borrowed_writes) = (true, old.writes.len());
        return;
    }
    old.borrowed_writes = old.writes.len();
    new.told.append(&mut old.told);
    new.told.sort_by_key(|told| told.at);
    if new.has_used_hold() {
        (old.calls, old.writes, old.inherited, old.borrowed_writes) = Default::default();
    }
}

pub fn check(history: &History, conditions: &Conditions, findings: &mut Findings) {
    for (id, txn) in history.each_txn() {
        detached(history, id, conditions, findings);
        ended_on_purpose(history, txn, conditions, findings);
    }
}

fn detached(history: &History, id: TxnId, conditions: &Conditions, findings: &mut Findings) {
    let txn = history.txn(id);
    let Some((detach, answered)) = txn.detach.and_then(|detach| Some((detach, detach.answered?))) else { return };
    let winners: Vec<_> = history.winners(id).filter_map(|winner| history.txn(winner).resume.as_ref()).collect();
    for (one, other) in history.winners(id).flat_map(|one| history.winners(id).map(move |other| (one, other))) {
        if one != other && robs(history, history.txn(one), history.txn(other), conditions) {
            let lines = [one, other].map(|winner| history.txn(winner).resumed().unwrap_or(answered).line);
            let message = format!("{:?} was resumed by two at once, or after it was used", txn.name);
            findings.violation(Kind::TwoHolders, message, lines.into_iter().chain([answered.line]));
        }
    }
    for resumer in history.winners(id).map(|winner| history.txn(winner)) {
        can_commit(txn, resumer, conditions, findings);
    }
    findings.judged.resumes += winners.len() as u64;
    let end = answered.t + detach.ttl + OVERRUN;
    if let Some(late) =
        winners.iter().find(|resume| history.before(end, resume.asked.t) && conditions.majority(detach.asked.t, end))
    {
        let message = format!("{:?} was resumed after its time had run out", txn.name);
        findings.violation(Kind::ZombieCommit, message, [detach.asked.line, answered.line, late.asked.line]);
    }
    let attempts = || txn.attempts.iter().filter_map(|&attempt| history.txn(attempt).resume.as_ref());
    let expired = attempts().filter_map(|resume| resume.answer.filter(|(_, why)| *why == Some(Failure::Lapsed)));
    if let Some((at, _)) = expired.min()
        && history.before(at.t, history.kept_until(id, detach))
        && conditions.majority(detach.asked.t, at.t)
    {
        let message = format!("{:?} expired before the time for which it was detached", txn.name);
        findings.violation(Kind::LostLiveLock, message, [detach.asked.line, answered.line, at.line]);
    }
}

/// Whether `other` resumed a hold that `one` had, or had used.
fn robs(history: &History, one: &Txn, other: &Txn, conditions: &Conditions) -> bool {
    let (Some(had), Some(took)) = (one.resumed(), other.resumed()) else { return false };
    let still_had = one.ending().is_none_or(|end| history.before(took.t, end.t))
        && conditions.in_touch(one, one.owned_from().t, took.t);
    let is_later = history.before(had.t, other.owned_from().t);
    one.has_used_hold() && (is_later || other.has_used_hold()) || is_later && still_had
}

/// What a detach has accepted, a healthy resumer that adds nothing can commit.
fn can_commit(hold: &Txn, resumer: &Txn, conditions: &Conditions, findings: &mut Findings) {
    let adds_nothing = resumer.own_calls().iter().all(|call| call.claims().is_empty()) && !resumer.has_own_writes;
    let refusal = resumer.told.first().filter(|told| told.outcome == Outcome::RolledBack && adds_nothing);
    if let (Some(commit), Some(told)) = (resumer.commit, refusal)
        && conditions.undisturbed(resumer, resumer.owned_from().t, told.at.t)
    {
        let message = format!("{:?} was detached, and could not commit", hold.name);
        findings.violation(Kind::LostLiveLock, message, [commit.line, told.at.line]);
    }
}

fn ended_on_purpose(history: &History, txn: &Txn, conditions: &Conditions, findings: &mut Findings) {
    let failures = txn.calls.iter().filter_map(Call::failure).filter(|(_, why)| *why == Failure::Aborted);
    let told = txn.told.iter().filter(|told| told.outcome == Outcome::Aborted);
    if let Some(at) = failures.map(|(at, _)| at).chain(told.map(|told| told.at)).min() {
        findings.judged.aborts += 1;
        if history.before(at.t, txn.may_be_ended_from()) && conditions.majority(txn.began.t, at.t) {
            let message = format!("{:?} was aborted, although nobody had asked for that", txn.name);
            findings.violation(Kind::LostLiveLock, message, [txn.began.line, at.line]);
        }
    }
    if let (Some(limit), Some(first), Some(commit), Some(ack)) =
        (txn.max_hold, txn.grants().next(), txn.commit, txn.acknowledged())
        && let end = first.answered.t + limit + HANDOFF
        && history.before(end, commit.t)
        && conditions.majority(first.answered.t, end)
    {
        let message = format!("{:?} committed after its max_hold", txn.name);
        findings.violation(
            Kind::ZombieCommit,
            message,
            [txn.began.line, first.answered.line, commit.line, ack.at.line],
        );
    }
}
