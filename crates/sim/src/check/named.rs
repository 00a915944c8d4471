//! A named snapshot is found, and can be read, for as long as it was to be kept.

use super::{Findings, Promise, name};
use crate::history::History;
use leasehold_coordinator::Error;

pub fn check(history: &History, findings: &mut Findings) {
    for txn in &history.txns {
        let Some(&(at, from, until)) = txn.opened.as_ref().and_then(|it| history.named.get(it)) else { continue };
        findings.tally.count("judged: named snapshots");
        let is_promised = |when| from <= txn.began && when < until && !history.is_before_unsafe_recovery(0, when);
        let refusal =
            txn.errors.iter().find(|(it, when)| matches!(it, Error::TooOld | Error::Invalid(_)) && is_promised(*when));
        if refusal.is_some() || txn.start_ts().is_some_and(|read_at| read_at != at) {
            let evidence =
                format!("{} opened the snapshot at {at}, and got {:?}, {refusal:?}", name(txn), txn.start_ts());
            findings.broken(Promise::Snapshots, evidence);
        }
    }
}
