//! Splits the shard, and follows other shards' splits with the values that it keeps for them.
//!
//! Invariant: a carried value is dropped only on the word of the shard that owns its key.

use super::Leader;
use crate::Result;
use crate::table::carried;
use crate::table::effect::Effect;
use crate::table::lineage::Split;
use crate::waits::parked::Event;
use leasehold_machine::birth::Founders;
use leasehold_machine::contract::Context;
use leasehold_machine::format;
use leasehold_machine::timing::MS;
use leasehold_proto::format::Since;
use leasehold_proto::*;

/// The child serves once the table is divided, which takes up to half a second at this size: a million locks.
/// A sale's holds never leave a table small, so a lower limit would only make every split wait.
const QUICK_BYTES: usize = 128 << 20;

/// For so long a split waits for a moment at which it makes only a short pause.
const PATIENCE: u64 = 10_000 * MS;

#[derive(Default)]
pub struct Splitting {
    /// When it was first told to split, on the node's clock.
    told_at: Option<u64>,
    /// The number of this leader's entry that has the last split, or zero.
    pub entry: u64,
}

impl Leader {
    /// Does nothing if the split is in the log, or had better wait.
    pub fn split(&mut self, cx: &Context, child: GroupId, founders: Bytes) {
        if self.due_child(cx) != Some(child) || self.state.table.decided().is_some() || self.state.is_dividing() {
            return;
        }
        let is_small = self.state.table.totals().memory.total() < QUICK_BYTES;
        // The child commits nothing until the oracle has answered it.
        let is_quick = is_small && self.oracle.is_prompt(cx.micros) || self.is_in_unsafe_recovery(cx);
        if is_quick || cx.micros >= *self.splitting.told_at.get_or_insert(cx.micros) + PATIENCE {
            self.log_split(cx, child, Some(founders));
        }
    }

    /// Returns whether another step is needed.
    pub fn divide_step(&mut self) -> bool {
        if self.state.is_dividing() {
            self.state.divide_step();
            if !self.state.is_dividing() {
                self.parked.wake(Event::TableReady);
            }
        }
        self.state.is_dividing()
    }

    /// The planned child, if that is this shard's and its log does not have the split.
    pub(super) fn due_child(&self, cx: &Context) -> Option<GroupId> {
        cx.map.planned().filter(|&child| self.next_child(cx, child + 1) == Some(child))
    }

    /// Its first child before `layout` that its log does not know of.
    fn next_child(&self, cx: &Context, layout: Layout) -> Option<GroupId> {
        cx.map.children(self.id, self.state.lineage.layout..layout).next()
    }

    /// An unsafe recovery may have lost the entries of splits that have ended. Their children are reborn, in case they
    /// have no disk left. Those of a shard that was abandoned are not, nor is its planned child born, since it has no
    /// rows for them.
    pub(super) fn repeat_lost_splits(&mut self, cx: &Context) {
        let is_abandoned = self.state.verdicts_erased == Timestamp(u64::MAX);
        let layout = if is_abandoned { cx.map.shards.len() as Layout } else { cx.map.layout };
        while let Some(child) = self.next_child(cx, layout) {
            let founders = (!is_abandoned).then(|| format::encode(&Founders::of_rebirth(cx.map, child)).into());
            self.log_split(cx, child, founders);
        }
    }

    fn log_split(&mut self, cx: &Context, child: GroupId, founders: Option<Bytes>) {
        let [kept, given] = [self.id, child].map(|shard| cx.map.slots_of(shard, child + 1));
        self.emit(Effect::Split(Box::new(Split { child, kept, given, founders, trims_holds: Since(true) })));
        (self.splitting.told_at, self.splitting.entry) = (None, self.out.entries());
        self.out.end_entry();
        self.parked.wake_if(|call| call.request.depends_on_layout());
        let lineage = &self.state.lineage;
        for waiter in self.queues.leave_to_return(cx.now, |key| !lineage.owns(key)) {
            self.out.reply_after(self.splitting.entry, waiter.reply, Response::Moved { layout: child + 1 });
        }
        self.end_moved_prelocks();
    }

    /// Before a commit that was planned under `layout`, so that the feed can tell which shards have its keys later.
    pub(super) fn note_commit_layout(&mut self, cx: &Context, layout: Layout) {
        let layout = if layout > cx.map.founders() { layout } else { 0 };
        if layout != self.state.lineage.commit_layout {
            self.emit(Effect::CommitLayout(layout));
        }
    }

    /// `shard` has carried out the commit for the keys that it has under `layout`. The rest are kept for those who have them.
    pub(super) fn keep_for_heirs(&mut self, cx: &Context, shard: GroupId, layout: Layout, txn: TxnId) -> Result {
        if layout == 0 {
            return Ok(());
        }
        let owner = |value: &Mutation| cx.map.owner(&value.key, layout);
        let mut rest = self.state.carried.get(shard, txn)?;
        rest.retain(|value| owner(value) != shard);
        rest.sort_by_key(owner);
        for values in rest.chunk_by(|one, other| owner(one) == owner(other)) {
            let (heir, at) = (owner(&values[0]), self.state.carried.committed_at(shard, txn));
            self.emit(Effect::Carry { shard: heir, txn, values: carried::encode(values, at)[..].into() });
            self.questions.carries(cx.now, heir, self.state.carried.memory().total());
        }
        Ok(())
    }
}
