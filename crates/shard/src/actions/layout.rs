//! Judges a request by the layout that it was planned under.
//!
//! Invariant: a request about rows or the feed is served only if its layout gives this shard the very slots that it has.
//!
//! One that was planned for more would be served in part, and its sender would never know. One that was planned for fewer
//! has reached a leader that is deposed, and would be taken for the whole.

use super::verdict::{self, TxnStatus};
use super::{Act, Effects, Outcome, Snapshot, commit, validate};
use crate::waits::{Call, Until};
use leasehold_machine::contract::Context;
use leasehold_proto::*;

/// It comes before each run of an action, so a split also ends the requests that were waiting.
pub fn check(s: &Snapshot, call: &Call) -> Act<()> {
    let (own, map) = (s.state.lineage.layout, s.cx.map);
    let is_ahead =
        || call.layout as usize > map.shards.len() || map.children(s.shard, own..call.layout).next().is_some();
    match call.request {
        _ if s.state.is_dividing() && may_meet_moved_keys(s, &call.request) => Err(Until::Indexed.into()),
        _ if !call.request.depends_on_layout() => Ok(()),
        _ if is_ahead() => Err(Outcome::Advice(behind(s.cx))),
        Request::Commit(_) => Ok(()),
        _ if call.layout < own => Err(Outcome::AnswerAfter(s.split_entry, Response::Moved { layout: own })),
        _ => Ok(()),
    }
}

/// While the table is being [divided](crate::table::division). Other requests find holders only by this shard's keys.
fn may_meet_moved_keys(s: &Snapshot, request: &Request) -> bool {
    let hold = validate::terms_of(request).and_then(|(_, terms)| terms.resumes).map(|turn| turn.hold);
    let mut txns = validate::txn_of(request).map(|txn| txn.id).into_iter().chain(hold);
    matches!(request, Request::Scan(_) | Request::Verify(_) | Request::Held { .. } | Request::Locks { .. })
        || txns.any(|txn| s.state.is_undivided(txn))
}

/// Answers a commit from before this shard's last split. An earlier copy of it may have its verdict.
pub fn stale_commit(s: &Snapshot, commit: &Commit, fx: &mut Effects) -> Act {
    let (txn, start_ts) = (commit.txn.id, commit.start_ts);
    match verdict::status_since(s, txn, s.state.table.slot(txn), || start_ts)? {
        TxnStatus::Open { .. } | TxnStatus::Overdue => Ok(Response::Moved { layout: s.state.lineage.layout }.into()),
        // It has no record, so it could not go on across two shards.
        TxnStatus::Unknown if commit::is_told_by_verdict(s, commit) => {
            Ok(Response::Decided(verdict::roll_back(s, txn, AbortReason::Blocked, start_ts, fx)).into())
        }
        TxnStatus::Unknown | TxnStatus::Decided(_) => verdict::rollback(s, txn, start_ts, fx),
    }
}

/// The caller knows of a split that this leader, or its node, does not.
pub fn behind(cx: &Context) -> Response {
    Response::NotLeader { leader: None, epoch: cx.map.epoch }
}

/// The shards that have the keys now, under `layout`, which a commit wrote on `listed` under the layout `planned`.
pub fn shards_under(s: &Snapshot, mut listed: Vec<GroupId>, planned: Layout, layout: Layout) -> Act<Vec<GroupId>> {
    let map = s.cx.map;
    if planned as usize > map.shards.len() {
        return Err(Outcome::Advice(behind(s.cx)));
    } else if planned > layout {
        listed.iter_mut().for_each(|shard| *shard = map.ancestor(*shard, layout));
        listed.sort_unstable();
        listed.dedup();
    }
    let heirs = Vec::from_iter(listed.iter().flat_map(|&shard| map.heirs(shard, planned..layout)));
    listed.extend(heirs);
    Ok(listed)
}
