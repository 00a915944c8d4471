//! A resumer's blind write fails exactly if its row has changed since an earlier owner read it. And a resume that can
//! never succeed is not told to try again.

use super::versions::{Version, Versions};
use super::{Findings, Promise, name};
use crate::history::{History, TxnRecord};
use crate::inherited::Sighting;
use crate::time::{MS, Micros};
use leasehold_coordinator::Error;
use leasehold_proto::Timestamp;

pub fn check(history: &History, versions: &Versions, findings: &mut Findings) {
    for txn in history.txns.iter().filter(|txn| txn.resumed.is_some()) {
        if let Some(committed) = history.committed_at(txn) {
            lost_no_update(versions, txn, committed, findings);
        }
        for (error, when) in txn.errors.iter().chain(&txn.refused_resume) {
            if let Error::StaleWrite { key } = error {
                findings.tally.count("judged: stale blind writes");
                let read = txn.inherited.own_blind_writes.get(key);
                let is_unchanged = |read: &Sighting| versions.of(key).iter().all(|version| version.at <= read.at);
                let cannot_tell = |read: &Sighting| read.is_forgotten && may_be_too_old(history, read.at, *when);
                if read.is_none_or(|read| is_unchanged(read) && !cannot_tell(read)) {
                    findings.broken(Promise::Kept, format!("{} was told for no reason: {error}", name(txn)));
                }
            }
        }
        if let Some((error, when)) = txn.refused_resume.as_ref().filter(|_| txn.has_replaced_handle) {
            findings.tally.count("judged: replaced handles");
            // An unsafe recovery may have taken the last detach back, and then ends the hold.
            let has_ended = matches!(error, Error::RolledBack(_)) && !history.is_before_unsafe_recovery(0, *when);
            if has_ended || matches!(error, Error::Committed { .. } | Error::Invalid(_)) {
                findings
                    .broken(Promise::OneOutcome, format!("{} had a replaced handle, and heard: {error}", name(txn)));
            }
        }
        if let Some((error, _)) = txn.refused_resume.as_ref().filter(|(error, _)| error.is_transient()) {
            let is_hopeless = match error {
                Error::AlreadyResumed => txn.has_replaced_handle,
                error => matches!(error, Error::RolledBack(_)),
            };
            if is_hopeless {
                findings.broken(Promise::Service, format!("{} was told to try again in vain: {error}", name(txn)));
            }
        }
    }
}

fn may_be_too_old(history: &History, at: Timestamp, now: Micros) -> bool {
    let issued = history.issued.iter().rfind(|&&(when, _)| when <= now).map_or(0, |(_, issued)| issued.tick());
    issued >= at.tick() + history.map.history_ms * MS || history.is_before_unsafe_recovery(0, now)
}

fn lost_no_update(versions: &Versions, txn: &TxnRecord, committed: Timestamp, findings: &mut Findings) {
    let replaced =
        |key| versions.of(key).iter().rfind(|version| version.at < committed && !version.is_of_hold(txn.hold));
    let blind = txn.inherited.blind_writes.iter().filter(|(key, _)| txn.writes.contains_key(*key));
    let blind = blind.inspect(|_| findings.tally.count("judged: blind writes of resumers"));
    // A row that has come and gone again may have left no trace.
    let is_missed = |read: &Sighting, it: &Version| it.at > read.at && (read.was_present || it.value.is_some());
    let missed = blind.filter_map(|(key, read)| Some((key, replaced(key).filter(|it| is_missed(read, it))?)));
    let held = txn.inherited.locks.iter().filter(|(key, _)| txn.locks.iter().any(|(held, _)| held == *key));
    let robbed = held.filter_map(|(key, &since)| Some((key, replaced(key).filter(|it| it.at > since)?)));
    for (key, rival) in Vec::from_iter(missed.chain(robbed)) {
        let (loser, rival, at) = (name(txn), name(rival.writer), rival.at);
        findings
            .broken(Promise::Exclusion, format!("{loser} committed past {rival}'s unseen write of {key:?} at {at}"));
    }
}
