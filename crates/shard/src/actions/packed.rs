//! Commits [packed rows](PackedRows), without reading the store.
//!
//! Invariant: to everybody else it is an ordinary commit, which began just before it ended.
//!
//! It lands above `max_read_ts`, and so above every version and every read here. It has a verdict, so a late copy writes
//! nothing. It takes no key that somebody holds, and the feed lists it. What it leaves out is the lookup of each row:
//! it has read nothing, so no version can conflict with it. A shard that a restore has closed takes only that restore's.

use super::validate::{Checked, MAX_LOGGED_BYTES, at_most, require};
use super::{Act, Effects, Snapshot, invalid, replay, verdict};
use crate::table::effect::Change;
use leasehold_machine::rows::NEWEST;
use leasehold_proto::limits::MAX_VALUE_BYTES;
use leasehold_proto::*;

pub(super) fn validate(commit: &Commit, rows: &PackedRows, key: impl Fn(&[u8]) -> Checked) -> Checked {
    let is_alone = commit.one_shot && commit.writes.is_empty() && commit.others.is_empty();
    require(is_alone, "packed rows must be all that their transaction writes")?;
    at_most("bytes written in one request", rows.0.len(), MAX_LOGGED_BYTES)?;
    let (mut rest, mut last, mut count) = (&rows.0[..], None, 0);
    while let Some(row) = PackedRow::take(&mut rest) {
        key(row.key)?;
        at_most("bytes in a value", row.value.map_or(0, <[u8]>::len), MAX_VALUE_BYTES)?;
        require(last.replace(row.key) < Some(row.key), "packed rows must be in order, each key once")?;
        count += 1;
    }
    require(rest.is_empty(), "a packed row is cut short")?;
    at_most("packed rows", count, MAX_PACKED_ROWS)
}

/// For a transaction that has no verdict. If it is blocked, its coordinator waits for the locks as any would.
pub(super) fn commit<'a>(
    s: &Snapshot,
    commit: &Commit,
    PackedWrites { rows, deadline, closed_by }: &'a PackedWrites,
    at: Timestamp,
    fx: &mut Effects<'a>,
) -> Act {
    let (txn, table) = (commit.txn.id, &s.state.table);
    if table.get(txn).is_some() {
        return Err(invalid("a transaction that has a record cannot commit packed rows"));
    }
    if closed_by.0.is_some_and(|owner| !s.state.missing.superseded.is_closed_by(owner)) {
        let why = "it has been reopened or has lost rows, or another restore has taken over";
        return Err(Response::Invalid(format!("shard {} is no longer closed for this restore: {why}", s.shard)).into());
    }
    let admitted = match closed_by.0 {
        _ if deadline.is_some_and(|deadline| at > deadline) => Err(Response::TooOld.into()),
        None => replay::admit_keys(s, rows.keys(), NEWEST),
        Some(_) => Ok(()),
    };
    // So that no copy of this request commits once the shard has opened.
    admitted.inspect_err(|_| _ = verdict::roll_back(s, txn, AbortReason::Requested, commit.start_ts, fx))?;
    let is_quiet = table.totals().memory.total() == 0 && s.queues.waiting() == 0;
    let mut keys = rows.keys().take_while(|_| !is_quiet);
    if let Some(blocker) = keys.find_map(|key| s.graph().blockers(txn, key, false, table.find(key)).next()) {
        fx.in_the_way.push(blocker);
        return Ok(Response::Decided(verdict::roll_back(s, txn, AbortReason::Blocked, commit.start_ts, fx)).into());
    }
    fx.change(txn, Change::Load { at, rows: &rows.0 });
    Ok(Response::Decided(Verdict::Committed(at)).into())
}
