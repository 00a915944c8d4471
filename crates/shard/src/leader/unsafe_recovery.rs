//! Goes on after an operator has accepted that the end of a shard's log is lost.
//!
//! Invariant: once the shard serves again, nothing that rests on the lost entries can commit, be read or be followed.
//!
//! Ann's lock on a seat was in those entries, and her primary is another shard. Nobody can tell which transactions are like
//! hers. So the shard serves nothing until every primary, itself too, has logged a *fence*. That rolls back all its open
//! transactions, and refuses every cursor and start timestamp from before, since they may have seen commits that are gone.
//!
//! If Ann committed meanwhile, her primary still has the value that she carried for the seat. It hands such values over
//! before it answers. At last the shard gives up its history, and with it the snapshots that saw the lost entries.
//!
//! Before all that the map must [list](Recoveries) the recovery, so that nobody who serves it works with the disks that it gave up.
//!
//! If a split is planned, it may have been among those entries, and all its child's log with it. So the shard splits before it
//! asks anybody, and the child is born in the same unsafe recovery.

use super::Leader;
use crate::Result;
use crate::actions::resolve;
use crate::actions::verdict::TxnStatus;
use crate::table::effect::Effect;
use leasehold_machine::contract::{Context, GroupMessage, Output, Route};
use leasehold_machine::inquiry::Status;
use leasehold_machine::retention::Retention;
use leasehold_machine::roll_call::RollCall;
use leasehold_proto::format::New;
use leasehold_proto::*;

/// The commits whose values a primary hands over each time that it is asked.
const HANDED_OVER: usize = 1_024;

pub struct UnsafeRecovery {
    primaries: RollCall,
    /// For a timestamp above all that the lost entries had, and then that timestamp.
    ticket: u64,
    at: Option<Timestamp>,
}

impl UnsafeRecovery {
    pub fn oracle_answered(&mut self, ticket: u64, at: Timestamp) {
        self.at = self.at.or((ticket >= self.ticket).then_some(at));
    }
}

impl Leader {
    pub(super) fn is_in_unsafe_recovery(&self, cx: &Context) -> bool {
        cx.risked > self.state.unsafe_recoveries.ended
    }

    /// For the operator.
    pub fn waiting(&self) -> Option<String> {
        let UnsafeRecovery { primaries, at, .. } = self.unsafe_recovery.as_ref()?;
        let awaited = at.map_or("the meta group".into(), |_| primaries.awaited());
        Some(format!("after accept-risk it serves nothing until every shard has a leader; it waits for {awaited}"))
    }

    pub(super) fn tick_unsafe_recovery(&mut self, cx: &Context) {
        if self.is_in_unsafe_recovery(cx) {
            self.repeat_lost_splits(cx);
        }
        if self.is_in_unsafe_recovery(cx)
            && self.unsafe_recovery.as_ref().is_none_or(|it| it.primaries.term != cx.risked)
        {
            let primaries = RollCall::new(cx.risked, cx.map.layout);
            self.unsafe_recovery = Some(UnsafeRecovery { primaries, ticket: self.oracle.ask(), at: None });
        }
        if self.unsafe_recovery.is_some()
            && self.due_child(cx).is_none()
            && let Some(UnsafeRecovery { primaries, at: Some(at), .. }) = &mut self.unsafe_recovery
        {
            let last = cx.map.recoveries.0.last_term(self.id);
            if last < primaries.term {
                let recovered = Recovered { group: self.id, term: cx.term, kind: RecoveryKind::Unsafe };
                let request = Output::Group(META, Route::Leader, GroupMessage::Recovered(New((recovered, last))));
                return self.out.send_now(vec![request]);
            }
            let fence = GroupMessage::Fence { from: self.id, unsafe_recovery: primaries.term, at: *at };
            self.out.send_now(primaries.ask(cx.micros, fence));
        }
    }

    /// At a primary. It logs one fence for each unsafe recovery, however often it is asked, and answers once the
    /// verdicts are logged too.
    pub(super) fn fence(&mut self, cx: &Context, shard: GroupId, unsafe_recovery: u64, at: Timestamp) -> Result {
        if self.state.unsafe_recoveries.fences.get(&shard) != Some(&unsafe_recovery) {
            let since = at.max(Timestamp(self.timestamps.max_read_ts().0.saturating_add(1)));
            self.emit(Effect::Fence { shard, unsafe_recovery, clock: cx.now, since });
            self.leases.expect(0);
        }
        // Its ancestors pass on what is kept for them, when they are next asked.
        let carried = &self.state.carried;
        let inherited = cx.map.lineage(shard).skip(1).flat_map(|ancestor| carried.txns(ancestor));
        let mut undelivered = cx.map.replicas(shard).is_empty();
        for txn in inherited {
            undelivered = undelivered || !carried.needed_by(cx.map, shard, txn)?.is_empty();
        }
        for txn in Vec::from_iter(self.state.carried.txns(shard).take(HANDED_OVER)) {
            let status = self.check_txn_status(cx, txn);
            let status = match self.unless_damaged(status)? {
                Some(TxnStatus::Decided(verdict)) => Some(Status::Decided(verdict, Vec::new())),
                Some(_) => continue,
                None => self.carried_verdict(cx, shard, txn),
            };
            status.into_iter().for_each(|status| self.answers.tell(shard, Route::Leader, txn, status));
            undelivered = true;
        }
        if !undelivered && !self.state.table.has_revoked_lease() {
            self.out.send(Output::Group(
                shard,
                Route::Leader,
                GroupMessage::Fenced { from: self.id, unsafe_recovery, layout: self.state.lineage.layout },
            ));
        }
        Ok(())
    }

    /// Writes the values that a commit has carried, although its implicit prepares here may be lost. Its primary then drops them.
    ///
    /// It waits for the mend of a row that cannot be read. One that is lost stays so, since it may be newer.
    pub(super) fn salvage(
        &mut self,
        cx: &Context,
        from: GroupId,
        txn: TxnId,
        at: Timestamp,
        values: &[Mutation],
    ) -> Result {
        let mut readable = Vec::new();
        for value in values.iter().filter(|value| self.state.lineage.owns(&value.key)).collect::<Vec<_>>() {
            let row = self.overlay.over(cx.rows).newest(&value.key).map(|_| value.clone());
            if row.as_ref().is_err_and(|error| self.damage.awaits(error)) {
                return Ok(());
            }
            readable.extend(self.unless_damaged(row)?);
        }
        if self.act(cx, |s, effects| resolve::without_implicit_prepares(s, from, txn, at, &readable, effects))? {
            self.answers.tell(from, Route::Leader, txn, Status::Delivered(self.state.lineage.layout));
        }
        Ok(())
    }

    pub(super) fn fenced(&mut self, primary: GroupId, unsafe_recovery: u64, layout: Layout) {
        if self.unsafe_recovery.take_if(|it| it.primaries.answered(primary, unsafe_recovery, layout)).is_some() {
            let (max_read_ts, kept) = (self.timestamps.max_read_ts(), &self.state.header.retention);
            // Other shards may have yet to hear its verdicts.
            let retention = Retention { verdicts: kept.verdicts, ..Retention::at(max_read_ts.max(kept.safe_point)) };
            self.emit(Effect::Retain { retention, max_read_ts });
            self.emit(Effect::UnsafelyRecovered(unsafe_recovery));
            self.out.hurry();
        }
    }
}
