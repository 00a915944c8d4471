//! The store may refuse, but not without cause.

use super::{Findings, Promise, name};
use crate::history::History;
use crate::time::{At, SECOND};
use crate::trouble::{Timeline, Trouble};
use leasehold_coordinator::Error;

pub fn check(history: &History, timeline: &Timeline, findings: &mut Findings) {
    for txn in &history.txns {
        for (error, when) in &txn.errors {
            let from = txn.began.saturating_sub(SECOND);
            let undisturbed = || {
                timeline.groups().all(|group| timeline.reached(txn.app, group, from, *when))
                    && timeline.began(Trouble::Jump(txn.app), from, *when).count() == 0
            };
            let groundless = match error {
                Error::Unavailable(_) | Error::Unknown { .. } => undisturbed(),
                Error::Overloaded => timeline.never(Trouble::Overload, from, *when) && undisturbed(),
                // A transaction that lives and reaches the cluster holds its history.
                Error::TooOld => !txn.historic && history.verdict(txn).is_none_or(|it| it.1 > *when) && undisturbed(),
                // Calls alone never deadlock: it takes a lock from an earlier one, or a commit's staged writes.
                Error::Deadlock => txn.locks.iter().map(|it| it.1).chain(txn.let_go).all(|held| held >= *when),
                _ => false,
            };
            if groundless {
                findings.broken(Promise::Service, format!("{} was told at {}: {error}", name(txn), At(*when)));
            }
        }
    }
}
