//! Transactions that pass from one owner to the next, and those that are ended on purpose.
//!
//! Each owner has a name of its own in the history. [`join`] moves all that earlier owners did to the last, so that
//! its reads and its commit are judged as those of one transaction. Leases are judged owner by owner.

use super::conditions::{Conditions, HANDOFF};
use super::model::{Call, History, Txn, TxnId};
use super::report::{Findings, Kind};
use crate::history::{Failure, Outcome};

pub fn join(history: &mut History) {
    for txn in &mut history.txns {
        let first = txn.grants().map(|grant| grant.answered).chain(txn.takes().map(|(.., taken)| taken)).min();
        txn.first_held = first;
    }
    let roots: Vec<TxnId> = history.each_txn().filter(|(_, txn)| txn.resume.is_none()).map(|(id, _)| id).collect();
    for mut old in roots {
        loop {
            for attempt in history.txn(old).attempts.clone() {
                history.txns[attempt as usize].lease = history.txn(old).lease;
            }
            let Some(new) = history.winners(old).next() else { break };
            let [from, to] =
                history.txns.get_disjoint_mut([old as usize, new as usize]).expect("nobody resumes itself");
            hand_on(from, to);
            old = new;
        }
    }
}

fn hand_on(old: &mut Txn, new: &mut Txn) {
    new.calls.iter_mut().for_each(|call| call.writes_before += old.writes.len());
    new.inherited = old.calls.len();
    // A detach takes the start timestamp, if no call has.
    new.start_now = old.start_now || old.calls.is_empty();
    new.calls.splice(..0, old.calls.drain(..));
    new.writes.splice(..0, old.writes.drain(..));
    new.told.append(&mut old.told);
    new.told.sort_by_key(|told| told.at);
    old.inherited = 0;
    new.first_held = if old.first_held.is_some() { new.resumed() } else { new.first_held };
    new.aborted = new.aborted.into_iter().chain(old.aborted).min();
    (new.began, new.pinned, new.max_hold) = (old.began, old.pinned, old.max_hold);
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
    let answers = winners.iter().filter_map(|resume| Some(resume.answer?.0.line));
    if winners.len() > 1 {
        findings.violation(
            Kind::TwoHolders,
            format!("{:?} was resumed twice", txn.name),
            answers.chain([answered.line]),
        );
    }
    findings.judged.resumes += winners.len() as u64;
    let end = answered.t + detach.ttl + HANDOFF;
    if let Some(late) =
        winners.iter().find(|resume| history.before(end, resume.asked.t) && conditions.majority(detach.asked.t, end))
    {
        let message = format!("{:?} was resumed after its time had run out", txn.name);
        findings.violation(Kind::ZombieCommit, message, [detach.asked.line, answered.line, late.asked.line]);
    }
    // Any other attempt may have won without hearing so, and then the short lease ran.
    let attempts = || txn.attempts.iter().filter_map(|&attempt| history.txn(attempt).resume.as_ref());
    let expired = attempts().filter_map(|resume| resume.answer.filter(|(_, why)| *why == Some(Failure::Lapsed)));
    if let Some((at, _)) = expired.min()
        && attempts().all(|resume| resume.has_lost())
        && history.before(at.t, detach.kept_until().min(txn.may_be_ended_from()))
        && conditions.majority(detach.asked.t, at.t)
    {
        let message = format!("{:?} expired before the time for which it was detached", txn.name);
        findings.violation(Kind::LostLiveLock, message, [detach.asked.line, answered.line, at.line]);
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
