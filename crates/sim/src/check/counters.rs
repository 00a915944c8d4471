//! Nothing is sold twice, and nobody locks a row that another has a reservation in.
//!
//! That each committed delta counts once, at its timestamp, is left to the snapshot check.

use super::versions::Versions;
use super::{Findings, Promise, name};
use crate::history::{History, number};
use crate::time::At;

pub fn check(history: &History, versions: &Versions, findings: &mut Findings) {
    for txn in &history.txns {
        for (key, from) in txn.reservations.iter().filter(|(_, from)| *from < history.held_until(txn)) {
            findings.tally.count("judged: reservations");
            let others = history.txns.iter().filter(|other| other.family() != txn.family());
            for other in others {
                let until = history.held_until(txn).min(history.held_until(other));
                if let Some(lock @ (_, since)) =
                    other.locks.iter().find(|(held, since)| held == key && *since.max(from) < until)
                    && *since.max(from) < history.key_held_until(other, lock)
                {
                    let (holder, at) = (name(other), At(*since.max(from)));
                    findings.broken(Promise::Exclusion, format!("{holder} held {key:?} at {at}, beside {}", name(txn)));
                }
            }
        }
        let Some(at) = history.committed_at(txn) else { continue };
        for key in txn.deltas.keys() {
            findings.tally.count("judged: deltas");
            let may_overdraw = txn.added_to.iter().any(|(added, amount)| added == key && *amount < 0);
            match number(versions.value(key, at)) {
                Some(left) if left >= 0 || may_overdraw || txn.deltas[key] >= 0 => {}
                left => findings.broken(Promise::Exclusion, format!("{} left {key:?} at {left:?}", name(txn))),
            }
        }
    }
}
