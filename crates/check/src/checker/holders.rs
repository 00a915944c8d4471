//! One holder per lock, P5 (a live holder keeps its locks) and P6 (a zombie does not commit).
//!
//! Expiry is final, so a transaction that committed held each lock from its grant until it asked to
//! commit. One that did not commit held them for as long as P5 says that it had to.

use rustc_hash::FxHashMap;

use super::conditions::{Conditions, OVERRUN, heartbeat_interval};
use super::model::{Call, History, Key, Line, Moment, Txn, TxnId};
use super::report::{Findings, Kind};
use super::versions::Versions;
use crate::history::{Failure, Outcome};

/// A transaction certainly had a lock at some instant of `from..=until`, or, as a hold, at all of them.
struct Span {
    txn: TxnId,
    from: Moment,
    until: Moment,
    /// Proof of its commit, if the span rests on that.
    committed: Option<Line>,
}

pub fn check(history: &History, versions: &Versions, conditions: &Conditions, findings: &mut Findings) {
    let mut holds = FxHashMap::<Key, Vec<Span>>::default();
    for (id, txn) in history.each_txn() {
        let committed = versions.committed(id).filter(|_| !txn.writes.is_empty()).map(|commit| commit.proof);
        kept(txn, conditions, findings);
        snapshot_kept(txn, conditions, findings);
        zombie(txn, committed, conditions, findings);
        let Some(until) = committed.and(txn.commit).or_else(|| held_until(history, id, conditions)) else { continue };
        for grant in txn.grants().filter(|grant| grant.answered.t <= until.t) {
            for &(key, _) in grant.rows {
                let until = grant.call.unlocked_at(key).map_or(until, |unlocked| unlocked.min(until));
                holds.entry(key).or_default().push(Span { txn: id, from: grant.answered, until, committed });
            }
        }
    }
    for (key, holds) in &mut holds {
        findings.judged.holds += holds.len() as u64;
        holds.sort_by_key(|hold| hold.from);
        // Keeps the holds that outlast all earlier ones, so that one lookup finds the longest.
        holds.dedup_by(|later, earlier| {
            if history.txn(later.txn).family != history.txn(earlier.txn).family
                && history.before(later.from.t, earlier.until.t.min(later.until.t))
            {
                two_holders(history, *key, earlier, later, findings);
            }
            later.until.t <= earlier.until.t
        });
    }
    for (id, txn) in history.each_txn() {
        let mut took = |key: Key, from: Moment, until: Moment| {
            let holds = holds.get(&key).map_or(&[][..], Vec::as_slice);
            if let Some(hold) = holds[..holds.partition_point(|hold| history.before(hold.from.t, from.t))].last()
                && history.txn(hold.txn).family != txn.family
                && history.before(until.t, hold.until.t)
            {
                two_holders(history, key, hold, &Span { txn: id, from, until, committed: None }, findings);
            }
        };
        for grant in txn.grants() {
            // A client may answer a repeated lock from memory, after the lease has gone.
            let repeated = |key: Key| {
                let mut earlier = txn.grants().take_while(|earlier| earlier.answered < grant.answered);
                earlier.any(|earlier| earlier.rows.iter().any(|row| row.0 == key))
            };
            let keys = grant.rows.iter().map(|row| row.0).filter(|&key| !repeated(key));
            keys.for_each(|key| took(key, grant.call.sent, grant.answered));
        }
        // A client may answer a later take from memory too.
        txn.takes().take(1).for_each(|(key, sent, answered)| took(key, sent, answered));
        if let (Some(commit), Some(ack)) = (txn.commit, txn.acknowledged()) {
            txn.writes.iter().for_each(|write| took(write.key, commit, ack.at));
        }
    }
}

fn two_holders(history: &History, key: Key, holder: &Span, rival: &Span, findings: &mut Findings) {
    let (first, second) = (&history.txn(holder.txn).name, &history.txn(rival.txn).name);
    let lines = [holder, rival].map(|span| [span.from.line, span.until.line].into_iter().chain(span.committed));
    let (kind, state) = match holder.committed {
        Some(_) => (Kind::TwoHolders, "held it and went on to commit"),
        None => (Kind::LostLiveLock, "held it and was in touch with the shards"),
    };
    let message = format!("{second:?} took {:?} while {first:?} {state}", history.key(key));
    findings.violation(kind, message, lines.into_iter().flatten());
}

/// The last moment at which P5 had to keep the locks of a transaction that did not commit.
fn held_until(history: &History, id: TxnId, conditions: &Conditions) -> Option<Moment> {
    let txn = history.txn(id);
    let first = txn.first_held?;
    // A failed call leaves the transaction and its earlier locks alone, unless it says otherwise.
    let harmless = |why| !matches!(why, Failure::Expired | Failure::Aborted | Failure::Other);
    let later = txn.calls.iter().filter(|call| call.sent > first);
    let mut ends = later.filter(|call| call.failure().is_some_and(|(_, why)| !harmless(why))).map(|call| call.sent);
    let until = ends.next().or(txn.ending())?;
    let mut kept = until;
    if let Some(detach) = txn.detach.filter(|detach| detach.answered.is_some()) {
        kept.t = until.t.max(history.kept_until(id, detach));
    }
    kept.t = kept.t.min(txn.may_be_ended_from());
    let in_touch =
        conditions.in_touch(txn, txn.owned_from().t, txn.detach.and_then(|it| it.answered).unwrap_or(until).t);
    (in_touch && conditions.majority(until.t, kept.t.max(until.t))).then_some(kept)
}

fn kept(txn: &Txn, conditions: &Conditions, findings: &mut Findings) {
    let (Some(first), Some(lease)) = (txn.first_held, txn.lease) else { return };
    // A verdict that comes after the client let go of the transaction shows nothing about its lease.
    let expired = txn.expired().filter(|at| txn.rollback.is_none_or(|rollback| at.t <= rollback.t));
    let expired = expired.filter(|at| at.t >= first.t);
    let expired = expired.filter(|at| txn.detach.is_none_or(|detach| at.t <= detach.asked.t));
    let gave_up = txn.told.iter().find(|told| told.outcome == Outcome::Unknown);
    let expired = expired.filter(|at| gave_up.is_none_or(|told| at.t < told.at.t));
    let Some(end) = expired.or(txn.acknowledged().map(|ack| ack.at)) else { return };
    let from = txn.owned_from().t;
    if !conditions.in_touch(txn, from, end.t)
        && !conditions.reached_one(txn, from, end.t)
        && !conditions.only_stalled(txn, lease, from, end.t)
    {
        return;
    }
    findings.judged.p5_live_holders += 1;
    findings.judged.p5_beyond_lease += u64::from(end.t > first.t + lease);
    findings.judged.p5_through_faults += u64::from(conditions.any_fault(txn, first.t, end.t));
    if expired.is_some() {
        let message = format!("the lease of {:?} ran out although its client was in touch with the shards", txn.name);
        let lines = [txn.began.line, first.line, end.line];
        findings.violation(
            Kind::LostLiveLock,
            message,
            conditions.faults_during(txn, txn.owned_from().t, end.t).chain(lines),
        );
    }
}

/// A live transaction holds garbage collection back.
fn snapshot_kept(txn: &Txn, conditions: &Conditions, findings: &mut Findings) {
    let refused = txn.own_calls().iter().filter_map(Call::failure).find(|(_, why)| *why == Failure::TooOld);
    if let Some((at, _)) = refused.filter(|(at, _)| conditions.undisturbed(txn, txn.owned_from().t, at.t)) {
        let message = format!("{:?} was told that it is too old, although its client was healthy", txn.name);
        findings.violation(Kind::LostSnapshot, message, [txn.began.line, at.line]);
    }
}

/// P6 needs no majority.
fn zombie(txn: &Txn, committed: Option<Line>, conditions: &Conditions, findings: &mut Findings) {
    let asked = txn.commit.or(txn.detach.map(|detach| detach.asked));
    let (Some(first), Some(lease), Some(commit)) = (txn.first_held, txn.lease, asked) else { return };
    let longest = lease + heartbeat_interval(lease) + OVERRUN;
    let mut silences = conditions.silences(txn).iter();
    let fatal = silences.find(|it| it.start(lease).max(first.t) + longest <= it.until.min(commit.t));
    let Some(silence) = fatal.filter(|_| !txn.writes.is_empty() || txn.detach.is_some()) else { return };
    findings.judged.p6_zombies += 1;
    if let Some(proof) = committed.or(txn.detach.and_then(|detach| Some(detach.answered?.line))) {
        let message =
            format!("{:?} committed or detached after its client had been silent for longer than its lease", txn.name);
        let lines = [txn.began.line, first.line, silence.line, commit.line, proof];
        findings.violation(Kind::ZombieCommit, message, lines);
    }
}
