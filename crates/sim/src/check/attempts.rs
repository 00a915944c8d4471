//! An attempt is never refused because of an earlier one of its run, and ends no other transaction. Its prelocks hide no free key
//! from its work, no call that waits passes them, and the weak ones stop nobody from taking from a counter.

use super::{Findings, Promise, name};
use crate::history::{History, Prelock, TxnRecord};
use crate::time::{At, MS, Micros, SECOND};
use leasehold_coordinator::{Error, Strength};
use leasehold_proto::TxnId;

/// After this long a prelock may give way to a hold or to a counter's sales.
const LEAST_PRELOCK: Micros = 250 * MS;

fn is_later(one: &TxnRecord, other: &TxnRecord) -> bool {
    one.attempt.zip(other.attempt).is_some_and(|(one, other)| one.random == other.random && one.attempt > other.attempt)
}

/// Whether another transaction has wanted the key since it was prelocked.
fn may_have_yielded(history: &History, txn: &TxnRecord, Prelock { key, asked, .. }: &Prelock, until: Micros) -> bool {
    let others = history.asked.iter().filter(|((id, _), _)| txn.identities.iter().all(|own| own.0 != *id));
    others.filter_map(|(_, rows)| rows.get(key)).flatten().any(|at| (*asked..=until).contains(at))
        || history.txns.iter().any(|other| other.began < until && other.added_to.iter().any(|(added, _)| added == key))
        || history.txns.iter().any(|other| {
            !std::ptr::eq(other, txn) && other.began < until && other.tried_takes.contains(key)
        })
        // Its request may have come earlier, and waited for word of the last holder.
        || history.txns.iter().any(|other| {
            !std::ptr::eq(other, txn) && other.locks.iter().any(|(held, at)| held == key && (*asked..=until).contains(at))
        })
}

/// When a rival that waits was granted the key, although the prelock was in force. Only calls that do not wait may end it.
fn passed_at(history: &History, txn: &TxnRecord, prelock: &Prelock) -> Option<Micros> {
    let verdicts = txn.identities.iter().filter_map(|(id, _)| Some(history.verdicts.get(id)?.1));
    let ends = [prelock.kept_until, prelock.asked + LEAST_PRELOCK].into_iter().chain(txn.let_go).chain(verdicts);
    let (granted, until) = (prelock.granted?, ends.min()?);
    // One that would be of no use is not asked for.
    txn.identities
        .iter()
        .find(|it| history.asked.iter().any(|((id, _), rows)| *id == it.0 && rows.contains_key(&prelock.key)))?;
    let waits = |id, at| history.waits.iter().any(|it| it.identity == Some(id) && (it.from..=it.until).contains(&at));
    let others = history.asked.iter().filter(|((id, _), _)| txn.identities.iter().all(|own| own.0 != *id));
    let mut asks =
        others.flat_map(|(&(id, _), rows)| rows.get(&prelock.key).into_iter().flatten().map(move |&at| (id, at)));
    let since = prelock.asked.saturating_sub(SECOND);
    let passing = history.waits.iter().filter(|wait| granted < wait.from && wait.until < until).find(|wait| {
        let mut grants = history.txns[wait.txn].grants.iter();
        grants.any(|grant| (&grant.key, grant.heard) == (&prelock.key, wait.until))
    })?;
    // A new leader knows of no prelock.
    let has_new_leader = history.terms.values().any(|at| (prelock.asked..=passing.until).contains(at));
    (!has_new_leader && !asks.any(|(id, at)| (since..until).contains(&at) && !waits(id, at))).then_some(passing.until)
}

pub fn check(history: &History, findings: &mut Findings) {
    let attempts = || history.txns.iter().filter(|txn| txn.attempt.is_some());
    let is = |txn: &TxnRecord, id: TxnId| txn.identities.iter().any(|it| it.0 == id);
    for txn in attempts().filter(|txn| txn.hold.is_none()) {
        for (error, when) in &txn.errors {
            let (Error::Locked { holder: Some(holder), .. } | Error::LockTimeout { holder: Some(holder), .. }) = error
            else {
                continue;
            };
            if attempts().any(|earlier| earlier.hold.is_none() && is(earlier, holder.txn) && is_later(txn, earlier)) {
                let evidence = format!("{} was told at {} of its own earlier attempt: {error}", name(txn), At(*when));
                findings.broken(Promise::Service, evidence);
            }
        }
    }
    for (txn, prelock) in history.txns.iter().flat_map(|txn| txn.prelocks.iter().map(move |it| (txn, it))) {
        findings.tally.count("judged: prelocks");
        let key = &prelock.key;
        if let Some(when) = prelock.passed_over.filter(|&when| !may_have_yielded(history, txn, prelock, when)) {
            let evidence = format!("{} passed over {key:?} at {}, which it had only prelocked", name(txn), At(when));
            findings.broken(Promise::Service, evidence);
        }
        if let Some(when) = passed_at(history, txn, prelock) {
            let evidence = format!("a call that waits got {key:?} at {}, which {} had prelocked", At(when), name(txn));
            findings.broken(Promise::Service, evidence);
        }
        for (_, _, when) in
            history.txns.iter().flat_map(|it| &it.blocked_takes).filter(|it| it.0 == key && is(txn, it.1))
        {
            if prelock.strength == Strength::Weak && *when < prelock.wanted {
                let evidence =
                    format!("a take from {key:?} failed at {} because {} had prelocked it", At(*when), name(txn));
                findings.broken(Promise::Service, evidence);
            }
        }
    }
    for &(app, id, when) in &history.superseded {
        findings.tally.count("earlier attempts ended through another shard");
        // An identity that its application has not seen may be on no record.
        let Some(earlier) = history.txns.iter().find(|txn| is(txn, id)) else { continue };
        if !attempts().any(|later| later.app == app && is_later(later, earlier)) {
            let evidence =
                format!("c{app} was told at {} to end {id}, which is no earlier attempt of its own", At(when));
            findings.broken(Promise::Kept, evidence);
        }
    }
}
