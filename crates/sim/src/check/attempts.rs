//! An attempt is never refused because of an earlier one of its run, and ends no other transaction.

use super::{Findings, Promise, name};
use crate::history::{History, TxnRecord};
use crate::time::At;
use leasehold_coordinator::Error;
use leasehold_proto::TxnId;

fn is_later(one: &TxnRecord, other: &TxnRecord) -> bool {
    one.attempt.zip(other.attempt).is_some_and(|(one, other)| one.random == other.random && one.attempt > other.attempt)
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
