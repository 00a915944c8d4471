//! Checks that what a serializable transaction has read is still so.
//!
//! Invariant: of two transactions that each write what the other has read, at most one passes.
//!
//! Each prewrites all its rows before it asks. So the later one finds the other's intent, or else its commit, and both fail the
//! check. It is also a [read](super::read) at a new timestamp, so it misses no commit that another shard has decided, and
//! whoever only holds a lock commits above it.
//!
//! A restore asks the same of single keys, which it has locked. For it, published rows that came and went are no change.

use super::read::await_writers;
use super::{Act, Effects, Outcome, Snapshot};
use crate::mvcc::overlay::bounds;
use crate::mvcc::versions::Row;
use crate::table::Keys;
use crate::table::counters::Share;
use crate::waits::{Call, Until};
use leasehold_machine::rows::{ROWS_PER_STEP, Space};
use leasehold_proto::*;

pub fn verify(s: &Snapshot, call: &Call, verify: &Verify, fx: &mut Effects) -> Act {
    let at = Some(verify.at).filter(|&at| at != Timestamp::NONE).or(call.fresh).ok_or(Until::Timestamp)?;
    // A deletion since then may have been collected.
    if verify.start_ts < s.state.header.retention.oldest || s.state.unsafe_recoveries.outdate(verify.start_ts) {
        return Err(Response::TooOld.into());
    }
    fx.read_at = at;
    let mut resume = None;
    for (start, end) in verify.ranges.0.iter().filter(|(start, end)| end.as_ref().is_none_or(|end| start < end)) {
        resume =
            if is_spent(s) { Some(start.clone()) } else { check(s, call, verify, (start, end.as_deref()), at, fx)? };
        if resume.is_some() {
            break;
        }
    }
    Ok(Outcome::Read(at, Response::Verified { at, resume }))
}

fn is_spent(s: &Snapshot) -> bool {
    s.rows.work() >= ROWS_PER_STEP.min(s.state.table.step_bytes() / 16)
}

/// Returns where to go on, unless it has come to the end of the range.
fn check(
    s: &Snapshot,
    call: &Call,
    verify: &Verify,
    (start, end): (&Key, Option<&[u8]>),
    at: Timestamp,
    fx: &mut Effects,
) -> Act<Option<Key>> {
    let (table, mut resume) = (&s.state.table, None);
    let conflict = |key: &[u8]| Err(Outcome::Advice(Response::Conflict { key: Key::copy_from_slice(key) }));
    let locks = if end.is_some_and(|end| end.split_last() == Some((&0, start))) {
        let changed_at = |row: Row| if call.restores { row.written() } else { row.version };
        if s.state.lineage.owns(start) && s.rows.newest(start)?.map(changed_at) > Some(verify.start_ts) {
            return conflict(start);
        }
        Vec::from_iter(table.find(start).filter(|held| held.is_in_doubt()).map(|held| (&start[..], held.holder.txn.id)))
    } else {
        let in_doubt = if s.cx.map.shard_of_range(start, end).is_some() { Keys::TaggedIntents } else { Keys::InDoubt };
        if !table.is_in_order(in_doubt) {
            return Err(Until::Ordered(in_doubt).into());
        }
        let mut changed = None;
        s.rows.scan(Order::Ascending, (start, end), verify.start_ts, &mut |key, stored| {
            changed =
                (Space::Rows.version(stored) > verify.start_ts && s.state.lineage.owns(key)).then(|| key.to_vec());
            resume = is_spent(s).then(|| Order::Ascending.edge_after(key));
            changed.is_none() && resume.is_none()
        })?;
        if let Some(key) = changed {
            return conflict(&key);
        }
        table.locks(in_doubt, bounds(start, resume.as_deref().or(end))).collect()
    };
    let counters = || s.state.counters.range(bounds(start, resume.as_deref().or(end)));
    // The transaction's own prewritten delta keeps later commits from being folded.
    if let Some((key, _)) = counters().find(|(_, counter)| counter.last_commit() > verify.start_ts) {
        return conflict(key);
    }
    let is_other = |txn: &TxnId| Some(*txn) != verify.txn;
    let others = locks.iter().copied().filter(|(_, txn)| is_other(txn));
    let intents = others.clone().filter(|&(key, txn)| table.held_by(txn, key).is_some_and(|it| it.lock.has_intent()));
    let shares = counters().flat_map(|(_, counter)| counter.shares());
    let adders = shares.filter(|(_, share)| share.delta.is_some() && share.floor != Share::KEPT).map(|(&txn, _)| txn);
    if let Some(rival) = intents.map(|(_, txn)| txn).chain(adders).find(is_other) {
        fx.in_the_way.push(rival);
        return Err(Outcome::Advice(s.blocked(start, rival)));
    }
    await_writers(s, others.map(|(_, txn)| txn), std::iter::empty(), at)?;
    Ok(resume.filter(|resume| Some(&**resume) != end))
}
