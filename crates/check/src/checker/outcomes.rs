//! P2: everybody is told the same outcome. Also, the store serves again once faults stop.

use super::model::{Call, History, Request, Txn};
use super::report::{Findings, Kind};
use crate::history::{Micros, Outcome, SECOND};

/// How soon after the last fault the store must have committed a write and answered a scan.
const RECOVERY: Micros = 30 * SECOND;

pub fn check(history: &History, findings: &mut Findings) {
    history.txns.iter().for_each(|txn| one_outcome(txn, findings));
    recovery(history, findings);
}

fn one_outcome(txn: &Txn, findings: &mut Findings) {
    // Without a write there is nothing for two outcomes to disagree about.
    if txn.writes.is_empty() {
        return;
    }
    if txn.told.iter().any(|told| told.outcome != Outcome::Unknown) {
        findings.judged.p2_outcomes += 1;
        findings.judged.p2_outcomes_asked_later += u64::from(txn.told.len() > 1);
    }
    let Some(first) = txn.acknowledged() else { return };
    let moved = txn.told.iter().find(|told| told.outcome == Outcome::Committed && told.commit_ts != first.commit_ts);
    let (what, line) = if txn.commit.is_none() {
        ("never asked to", txn.rollback.unwrap_or(txn.began).line)
    } else if let Some(other) = txn.rolled_back().map(|told| told.at).or(txn.expired()) {
        ("was also reported rolled back", other.line)
    } else if let Some(other) = moved {
        ("at two timestamps", other.at.line)
    } else {
        return;
    };
    findings.violation(Kind::TwoOutcomes, format!("{:?} committed, but {what}", txn.name), [first.at.line, line]);
}

fn recovery(history: &History, findings: &mut Findings) {
    let Some(calm) = history.calm else { return };
    findings.judged.recoveries = 1;
    let deadline = calm.t + RECOVERY + history.clock_error;
    let later = || history.txns.iter().filter(|txn| txn.began.t + history.clock_error >= calm.t);
    let wrote = later().any(|txn| !txn.writes.is_empty() && txn.acknowledged().is_some_and(|ack| ack.at.t <= deadline));
    let scanned = later()
        .flat_map(|txn| txn.calls.iter().filter_map(Call::read))
        .any(|read| matches!(read.call.request, Request::Scan { .. }) && read.answered.t <= deadline);
    if !(wrote && scanned) {
        let what = if wrote { "scan was answered" } else { "write was committed" };
        let message = format!("no {what} within {} s of the last fault", RECOVERY / SECOND);
        findings.violation(Kind::NoRecovery, message, [calm.line]);
    }
}
