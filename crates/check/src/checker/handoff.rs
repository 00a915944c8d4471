//! P4: the locks of a silent client are free within the lease plus two seconds, and so are those of
//! a transaction that has ended.
//!
//! Every transaction that asked for a row may hold it, or stand in its queue, until some deadline.
//! A healthy client that is refused the row, or still waits for it, after all those deadlines proves
//! that one was missed.

use rustc_hash::FxHashMap;

use super::conditions::{Conditions, HANDOFF};
use super::model::{Call, Detach, History, Key, Line, NEVER, Reply, Request, Txn, TxnId};
use super::report::{Findings, Kind};
use crate::history::{Failure, Micros, SECOND};

/// How many seconds ahead to look for a span in which a promise's conditions hold.
const LOOK_AHEAD: u64 = 120;

/// A transaction may have a row from `from` until `free_by`.
#[derive(Clone, Copy)]
struct Claim {
    txn: TxnId,
    from: Micros,
    free_by: Micros,
    asked: Line,
    /// The fault that silenced its client, or its end.
    reason: Line,
    /// Whether only the end of its lease could free the row.
    silenced: bool,
}

/// From this time on, these are the two longest claims of different transactions.
type Longest = (Micros, Claim, Option<Claim>);

pub fn check(history: &History, conditions: &Conditions, findings: &mut Findings) {
    if history.nodes.is_none() {
        return;
    }
    let mut claims = FxHashMap::<Key, Vec<Claim>>::default();
    for (id, txn) in history.each_txn() {
        for (index, call) in txn.calls.iter().enumerate() {
            if let keys @ [_, ..] = call.claims() {
                let (sent, asked) = (call.sent.t, call.sent.line);
                let from = if index < txn.inherited { txn.owned_from().t } else { sent };
                let mut made = claims_from(id, txn, from, asked, conditions);
                made[0].from = sent;
                made.extend(claims_of_hold(history, id, asked, conditions));
                keys.iter().for_each(|&key| claims.entry(key).or_default().extend(&made));
            }
        }
        // Both lock what is written, and a resumer's writes may have been locked since an earlier detach.
        if let Some(end) = txn.commit.or(txn.detach.map(|detach| detach.asked)).or(txn.resumed()) {
            let mut made = claims_from(id, txn, txn.resumed().unwrap_or(end).t, end.line, conditions);
            if txn.resume.is_some() {
                made[0].from = txn.began.t;
            }
            made.extend(claims_of_hold(history, id, end.line, conditions));
            txn.writes.iter().chain(&txn.dropped).for_each(|write| claims.entry(write.key).or_default().extend(&made));
        }
    }
    claims.retain(|_, claims| claims.iter().any(|claim| claim.txn != claims[0].txn));
    let longest: FxHashMap<Key, Vec<Longest>> = claims.into_iter().map(|(key, list)| (key, longest(list))).collect();
    for (id, txn) in history.each_txn() {
        for call in txn.own_calls() {
            let (Request::Lock { keys, take: None, .. }, Some((answered, _))) = (&call.request, &call.reply) else {
                continue;
            };
            let rival = |key: &Key| {
                let list = longest.get(key)?;
                let (_, first, second) = list[..list.partition_point(|c| !history.before(answered.t, c.0))].last()?;
                if first.txn == id { *second } else { Some(*first) }
            };
            let rival = keys.iter().filter_map(rival).max_by_key(|claim| claim.free_by);
            judge(history, conditions, findings, txn, call, rival);
        }
    }
}

/// The further claims on what a transaction has detached, or has tried to.
fn claims_of_hold(history: &History, id: TxnId, asked: Line, conditions: &Conditions) -> Vec<Claim> {
    let txn = history.txn(id);
    // A detach that fails may leave its rows to the hold that it had resumed.
    let failed = txn.detach.is_some_and(|detach| detach.answered.is_none());
    let hold = txn.resumes.filter(|_| failed).map(|hold| history.txn(hold));
    // One that may have resumed it unawares has had a lease too.
    let attempts = hold.into_iter().chain([txn]).flat_map(|it| &it.attempts).map(|&attempt| history.txn(attempt));
    let attempts = attempts.filter(|attempt| attempt.resume.as_ref().is_some_and(|resume| !resume.has_lost()));
    hold.into_iter().chain(attempts).flat_map(|it| claims_from(id, it, it.owned_from().t, asked, conditions)).collect()
}

/// The claims that follow from asking for a row at `from`. A silence ends one claim, and its end
/// starts another, because requests that were held up may still arrive.
fn claims_from(id: TxnId, txn: &Txn, mut from: Micros, asked: Line, conditions: &Conditions) -> Vec<Claim> {
    if let Some(Detach { ttl, answered: Some(at), .. }) = txn.detach
        && conditions.undisturbed(txn, txn.owned_from().t, at.t)
        && conditions.majority(at.t, at.t + ttl + HANDOFF)
    {
        return vec![Claim { txn: id, from, free_by: at.t + ttl + HANDOFF, asked, reason: at.line, silenced: true }];
    }
    let allowed = txn.lease.unwrap_or(0).max(txn.detach.map_or(0, |detach| detach.ttl)) + HANDOFF;
    let spans = |start: Micros| (0..LOOK_AHEAD).map(move |n| (start + n * SECOND, start + n * SECOND + allowed));
    let refused = txn.resume.as_ref().and_then(|resume| resume.answer).filter(|(_, failure)| failure.is_some());
    let let_go = txn.rollback.or(txn.detach.and_then(|detach| detach.answered)).or(refused.map(|(at, _)| at));
    let end = match txn.commit {
        Some(commit) => txn.told.iter().map(|told| told.at).find(|&at| at >= commit),
        None => let_go,
    };
    let free_after_end = |from: Micros| {
        let span = end.and_then(|end| spans(end.t.max(from)).find(|span| conditions.undisturbed(txn, span.0, span.1)));
        span.map_or(NEVER, |span| span.1)
    };
    let (mut claims, mut free_by) = (Vec::new(), free_after_end(from));
    for silence in conditions.silences(txn) {
        let start = silence.start(allowed - HANDOFF).max(from);
        let mut within = spans(start).take_while(|span| span.1 <= silence.until.min(free_by));
        let Some((_, by)) = within.find(|span| conditions.majority(span.0, span.1)) else { continue };
        let silenced = from < silence.from && end.is_none_or(|end| end.t > silence.from);
        claims.push(Claim { txn: id, from, free_by: by, asked, reason: silence.line, silenced });
        if silence.until == NEVER {
            return claims;
        }
        (from, free_by) = (silence.until, free_after_end(silence.until));
    }
    claims.push(Claim { txn: id, from, free_by, asked, reason: end.unwrap_or(txn.began).line, silenced: false });
    claims
}

fn longest(mut claims: Vec<Claim>) -> Vec<Longest> {
    claims.sort_by_key(|claim| claim.from);
    let mut list: Vec<Longest> = Vec::new();
    for claim in claims {
        let mut best = [Some(claim), list.last().map(|last| last.1), list.last().and_then(|last| last.2)];
        best.sort_by_key(|claim| std::cmp::Reverse(claim.map(|claim| claim.free_by)));
        let first = best[0].unwrap_or(claim);
        list.push((claim.from, first, best.into_iter().flatten().find(|other| other.txn != first.txn)));
    }
    list
}

fn judge(history: &History, rules: &Conditions, findings: &mut Findings, txn: &Txn, call: &Call, rival: Option<Claim>) {
    let (Request::Lock { wait, .. }, Some((answered, reply))) = (&call.request, &call.reply) else { return };
    let sent = call.sent.t;
    if !rules.undisturbed(txn, sent, answered.t) {
        return;
    }
    let free_by = rival.map_or(0, |rival| rival.free_by);
    let silenced = rival.is_some_and(|rival| rival.silenced && sent < free_by + HANDOFF);
    // A waiting call also gets time of its own, to find a leader.
    let due = free_by.max(sent + HANDOFF);
    let late = match reply {
        Reply::Rows { .. } if silenced => {
            if sent + HANDOFF < free_by {
                findings.worst_handoff = findings.worst_handoff.max((answered.t + HANDOFF).saturating_sub(free_by));
            }
            history.before(due, answered.t)
        }
        Reply::Failed(Failure::Busy) if *wait == 0 && history.before(free_by, sent) => true,
        Reply::Failed(Failure::Busy) if history.before(due, answered.t.min(sent + wait)) => true,
        _ => return,
    };
    findings.judged.p4_handoffs += u64::from(silenced);
    if late {
        let message = match rival {
            Some(rival) => format!(
                "{:?} was kept from a row {} ms after {:?}, the last to ask for it, had to be gone",
                txn.name,
                (answered.t - free_by) / 1000,
                history.txn(rival.txn).name,
            ),
            None => format!("{:?} was refused rows that nobody else had asked for", txn.name),
        };
        let lines = rival.into_iter().flat_map(|rival| [history.txn(rival.txn).began.line, rival.asked, rival.reason]);
        let faults = rules.faults_during(txn, sent.saturating_sub(HANDOFF), answered.t);
        findings.violation(Kind::LateHandoff, message, lines.chain([call.sent.line, answered.line]).chain(faults));
    }
}
