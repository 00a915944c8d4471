//! The history that a shard needs, and what it then keeps.
//!
//! Invariant: an open transaction can read at its start timestamp, and a verdict outlasts its transaction's locks.
//!
//! A young transaction simply holds the safe point back. An old one is reported by itself, so that it keeps only its
//! snapshot and its verdict. Only its coordinator knows exactly where it reads, and pins that. So
//! while a coordinator is silent and its lease runs, the history window stands still.
//!
//! A hold keeps nothing. It never reads or writes again, and each resumer is a transaction of its own. If its verdict is
//! collected before another shard has heard it, the rollback that stands in for that frees the same locks.

use super::Result;
use super::mvcc::overlay::View;
use super::oldest::OldestHolders;
use super::table::state::State;
use super::table::sweep::Sweep;
use super::table::{Slot, TxnState};
use super::timestamps::Timestamps;
use leasehold_machine::contract::{Context, GroupMessage};
use leasehold_proto::*;

/// A reading that is no older than this is newer than every verdict that has been collected.
pub const RECENT_MS: u64 = 2_000;

const REPORT_MS: u64 = RECENT_MS + 500;

/// In a table with more slots than this, only one sweep in so many looks for the oldest among the holds.
const CROWD: u32 = 16_384;
const FULL_SWEEP_EVERY: u64 = 24;

#[derive(Default)]
pub struct Reports {
    next: LeaseTime,
    count: u64,
    /// `max_read_ts` one period ago. Holding the safe point under it keeps each new verdict for over [`RECENT_MS`].
    earlier_read_ts: Timestamp,
    sweep: Sweep,
    holders: OldestHolders,
    /// Of the transactions that the sweep has seen so far: the old ones, and where the others begin.
    old: Vec<TxnId>,
    young_from: Timestamp,
    unrenewed_ms: u32,
}

impl Reports {
    pub fn oldest_holders(&self) -> &OldestHolders {
        &self.holders
    }

    pub fn is_sweeping(&self) -> bool {
        self.sweep.is_running()
    }

    /// Returns whether a report has been begun.
    pub fn tick(&mut self, now: LeaseTime, max_read_ts: Timestamp) -> bool {
        let is_due = now >= self.next && !self.sweep.is_running();
        if is_due {
            (self.next, self.count) = (now + REPORT_MS, self.count + 1);
            self.young_from = std::mem::replace(&mut self.earlier_read_ts, max_read_ts);
            self.unrenewed_ms = 0;
            self.sweep.begin();
        }
        is_due
    }

    /// The last step gives the report.
    pub fn step(
        &mut self,
        cx: &Context,
        from: GroupId,
        state: &State,
        timestamps: &Timestamps,
    ) -> Option<GroupMessage> {
        let (aging, max_read_ts) = (timestamps.aging(cx), timestamps.max_read_ts());
        let Reports { count, sweep, holders, old, young_from, unrenewed_ms, .. } = self;
        if !sweep.is_running() {
            return None;
        }
        let skips_holds = state.table.txns().end() > CROWD && *count % FULL_SWEEP_EVERY != 1;
        let mut visit = |slot: &Slot| {
            if let Some(lease) = slot.lease {
                let left = lease.deadline.saturating_sub(cx.now).try_into().unwrap_or(u32::MAX);
                *unrenewed_ms = lease.ms.saturating_sub(left).max(*unrenewed_ms);
            }
            match slot.state.oldest.min(start_ts(&slot.state)) {
                oldest if oldest < aging && old.len() < MAX_PINS => old.push(slot.state.txn.id),
                oldest => *young_from = oldest.min(*young_from),
            }
        };
        sweep.step(state.table.txns(), |slot| {
            if !(slot.is_handed_on && skips_holds) {
                holders.visit(&slot.state);
            }
            if !slot.is_handed_on {
                visit(slot);
            }
        });
        if sweep.is_running() {
            return None;
        }
        // The verdict of one that is detaching says whose its locks are.
        let resumers = state.holds.resumers().filter_map(|&txn| state.table.slot(txn));
        resumers.filter(|slot| slot.is_handed_on).for_each(visit);
        holders.end_sweep(&state.table);
        let (mut snapshots, mut unresolved) = (Vec::new(), Vec::new());
        for holder in old.drain(..).filter_map(|txn| state.table.get(txn)) {
            let Some(record) = &holder.record else {
                unresolved.push(holder.txn);
                continue;
            };
            let name = std::str::from_utf8(&record.name).unwrap_or_default();
            snapshots.extend([holder.oldest, start_ts(holder)].map(|at| (at, holder.txn.id.coordinator, name)));
        }
        let mut pins = Pins::of(snapshots.into_iter());
        pins.keep_from(*young_from);
        pins.sequence = max_read_ts.0;
        let (safe_point, unrenewed_ms) = (state.header.retention.safe_point, *unrenewed_ms);
        (*young_from != Timestamp::NONE).then_some(GroupMessage::Pins {
            from,
            pins,
            unresolved,
            unrenewed_ms,
            safe_point,
            undated_until: format::Since(state.header.undated.0.end()),
        })
    }
}

/// As far as this shard knows it.
fn start_ts(holder: &TxnState) -> Timestamp {
    holder.record.as_ref().map_or(Timestamp::NONE, |record| record.start_ts).max(holder.oldest)
}

/// From where verdicts are kept, if the meta group has `wanted` that. Another shard still has locks of the `unresolved`
/// transactions.
pub fn oldest_verdict(rows: &View, mut wanted: Timestamp, unresolved: &[TxnId]) -> Result<Timestamp> {
    for &txn in unresolved {
        wanted = rows.verdict(txn)?.map_or(wanted, |it| it.timestamp().min(wanted));
    }
    Ok(wanted)
}
