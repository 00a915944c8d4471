//! Deletes the rows whose ttl is up.
//!
//! Invariant: it deletes only the version that was given the ttl, and only while nobody holds that row.
//!
//! The leader sweeps the [queue](crate::mvcc::expiry_queue) a few times a second. Each step is an ordinary commit on this
//! shard alone, so snapshots, conflicts and the feed need know nothing of ttls. A row that is in use joins the queue again.

mod chores;

use super::Leader;
use crate::Result;
use crate::actions::Snapshot;
use crate::mvcc::expiry_queue::{BEAT_MS, ExpiryQueue, Position, rows_in};
use crate::mvcc::overlay::LOOKUP_ROWS;
use crate::mvcc::upkeep::Chore;
use crate::table::Blob;
use crate::table::effect::{Change, Effect, Target, Values, Write};
use leasehold_machine::contract::Context;
use leasehold_machine::rows::{Space, StoreError};
use leasehold_proto::*;
use std::sync::Weak;

const SWEEP_MS: u64 = 250;
/// Between sweeps that have to go round a lost part of the queue.
const DAMAGED_SWEEP_MS: u64 = 10_000;
const RETRY: Ttl = Ttl::new(5).unwrap();

/// A step looks up so many rows, and as many more for each second that it is behind.
const STEP_ROWS: usize = 32;
const MAX_STEP_ROWS: usize = 1_024;
/// The sweep waits about a tick for each such batch.
const READ_AHEAD_ROWS: usize = 4 * MAX_STEP_ROWS;

#[derive(Default)]
pub struct Expiry {
    sweep: Option<Sweep>,
    not_before: LeaseTime,
    last_beat: LeaseTime,
    /// As of the last sweep: how many records there had been, and when the first that it left is due.
    known: (u64, u64),
    /// The number of the leader's last entry that is known to write to the queue.
    written_in: u64,
    /// The next step need wait for nothing.
    pub has_more: bool,
    chores: chores::Chores,
}

struct Sweep {
    /// When it began, on the queue's clock and on the node's.
    due_by: u64,
    began: u64,
    /// Once the store shows this entry of the leader's, it has every record that is due, and the first `records`.
    entry: u64,
    records: u64,
    next: Key,
    /// It has passed records that no replica can read now.
    has_skipped: bool,
    /// The rows of the records before this one are in memory, once no thread holds `reading`.
    unread: Option<Position>,
    reading: Weak<()>,
}

impl Sweep {
    /// Whether the next step's rows are in memory. They are as old as their ttl, so other threads read them first.
    fn has_rows_at_hand(&mut self, s: &Snapshot) -> bool {
        if self.unread.is_none() {
            let (mut keys, mut records, mut unread) = (Vec::new(), 0, Position::END);
            // The step meets any fault again, and deals with it.
            let _ = s.cx.rows.scan(Space::Verdicts, &self.next, Some(&Position::END.key()), &mut |key, stored| {
                let Some(position) = Position::of(key) else { return true };
                if position.due > self.due_by {
                    return false;
                } else if keys.len().max(records) >= READ_AHEAD_ROWS {
                    unread = position;
                    return false;
                }
                let rows = rows_in(stored).into_iter().flatten();
                keys.extend(rows.map(|(_, key)| Key::copy_from_slice(&key)));
                records += 1;
                true
            });
            self.unread = Some(unread);
            if !keys.is_empty() {
                self.reading = s.cx.rows.read_ahead(keys);
            }
        }
        self.reading.strong_count() == 0
    }
}

/// What one step has found.
#[derive(Default)]
struct Step {
    records: Vec<Position>,
    last: Position,
    expired: Vec<(Timestamp, Blob)>,
    /// Those of them that a later record may have too.
    suspects: Vec<Blob>,
    in_use: Vec<(Ttl, Timestamp, Blob)>,
    unreadable_row: Option<StoreError>,
    /// The record that it has stopped at, if its rows have yet to be read ahead.
    unread: Option<Position>,
    /// If the sweep is over.
    next_due: Option<u64>,
}

impl Step {
    fn read(&mut self, s: &Snapshot, sweep: &Sweep) -> Result {
        let (mut most_work, mut result, mut next_due) = (None, Ok(()), Some(u64::MAX));
        s.cx.rows.scan(Space::Verdicts, &sweep.next, Some(&Position::END.key()), &mut |key, stored| {
            let Some(position) = Position::of(key) else { return true };
            let late_secs = s.state.expiry_queue.time(s.cx.now).saturating_sub(position.due) as usize / 1_000;
            let most_work = *most_work.get_or_insert(MAX_STEP_ROWS.min(STEP_ROWS * (1 + late_secs)) * LOOKUP_ROWS);
            let is_unread = Some(position) >= sweep.unread;
            if position.due > sweep.due_by || is_unread || s.rows.work() >= most_work {
                next_due = Some(position.due).filter(|&due| due > sweep.due_by);
                self.unread = is_unread.then_some(position);
                return false;
            }
            s.rows.add_work(1 + stored.len() / 256);
            self.last = position;
            result = rows_in(stored).and_then(|rows| {
                self.records.extend((!rows.is_empty()).then_some(position));
                rows.into_iter().try_for_each(|(version, key)| self.judge(s, version, key))
            });
            result.is_ok()
        })?;
        self.next_due = next_due;
        result
    }

    fn judge(&mut self, s: &Snapshot, version: Timestamp, key: Blob) -> Result {
        if !s.state.lineage.owns(&key) {
            return Ok(());
        }
        let is_held = s.state.table.find(&key).is_some() || s.state.counters.get(&key).is_some();
        match s.rows.newest(&key) {
            Ok(row) if row.as_ref().is_none_or(|row| row.version != version) => {}
            Ok(_) if is_held || s.queues.kept_for(&key).is_some() => self.in_use.push((RETRY, version, key)),
            Ok(row) => {
                let replaces = row.is_some_and(|row| row.may_replace());
                if s.state.upkeep.as_ref().is_some_and(|upkeep| replaces || upkeep.has_repeats) {
                    self.suspects.push(key.clone());
                }
                self.expired.push((version, key));
            }
            Err(hole @ StoreError::Hole { .. }) => {
                self.unreadable_row = Some(hole);
                self.in_use.push((RETRY, version, key));
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }
}

impl Leader {
    /// The entry that has just been applied has left it so.
    pub(super) fn follow_expiry_queue(&mut self, queue: ExpiryQueue) {
        if std::mem::replace(&mut self.state.expiry_queue, queue).records != queue.records {
            self.expiry.written_in = self.expiry.written_in.max(self.out.applied());
        }
    }

    /// Whether the store shows what the leader's entries up to this one have done to it.
    fn shows_queue_after(&self, entry: u64) -> bool {
        entry <= self.out.applied() && entry.min(self.expiry.written_in) <= self.overlay.shown()
    }

    pub(super) fn expiry_step(&mut self, cx: &Context) -> Result {
        if self.state.expiry_queue.records == 0 {
            return Ok(());
        }
        self.expiry.has_more = false;
        self.keep_time(cx);
        self.chore_step(cx)?;
        self.begin_sweep_if_due(cx);
        let Some(sweep) = self.expiry.sweep.as_ref().filter(|sweep| self.shows_queue_after(sweep.entry)) else {
            return Ok(());
        };
        // No snapshot from before a row was due may miss it.
        let at = self.timestamps.lowest_commit(Timestamp::NONE).filter(|_| self.oracle.is_recent(sweep.began));
        let is_ready = self.state.table.is_indexed() && !self.out.is_behind() && !cx.fullness.is_spent;
        let Some(at) = at.filter(|_| is_ready && !self.is_in_unsafe_recovery(cx)) else { return Ok(()) };
        let (mut step, mut sweep) = (Step::default(), self.expiry.sweep.take().expect("there is one"));
        if !sweep.has_rows_at_hand(&self.snapshot(cx)) {
            self.expiry.sweep = Some(sweep);
            return Ok(());
        }
        let read = step.read(&self.snapshot(cx), &sweep);
        sweep.unread.take_if(|_| step.unread.is_some());
        let after_last = Position { number: step.last.number + 1, ..step.last };
        let head = if sweep.has_skipped { Position::default() } else { after_last };
        sweep.next = sweep.next.max(Key::copy_from_slice(&after_last.key()));
        if let Some(lost) = read.as_ref().err().and_then(|error| self.damage.lost_range(error)) {
            (sweep.next, sweep.has_skipped) = (lost.end.clone().min(Key::copy_from_slice(&Position::END.key())), true);
            step.next_due = (*sweep.next == Position::END.key()).then_some(0);
        } else if self.unless_damaged(read)?.is_none() {
            // The next sweep may find it mended.
            step.next_due = Some(0);
        }
        self.expiry.has_more = step.next_due.is_none();
        step.unreadable_row.iter().for_each(|hole| _ = self.damage.awaits(hole));
        match step.next_due {
            Some(_) if sweep.has_skipped => self.expiry.not_before = cx.now + DAMAGED_SWEEP_MS,
            Some(due) => self.expiry.known = (sweep.records, due),
            None => self.expiry.sweep = Some(sweep),
        }
        if !step.suspects.is_empty() {
            self.log_chore(Chore::Suspect(step.suspects));
        }
        if !step.expired.is_empty() {
            // A mend may bring back a record whose rows are in another by now.
            step.expired.sort_unstable();
            step.expired.dedup();
            self.delete(cx, &step.expired, at);
        }
        if !step.records.is_empty() {
            self.emit(Effect::Dequeue { records: step.records, head, in_use: step.in_use });
            self.expiry.written_in = self.out.entries();
        }
        Ok(())
    }

    fn keep_time(&mut self, cx: &Context) {
        let queue = self.state.expiry_queue;
        let is_wanted = self.expiry.known != (queue.records, u64::MAX) && !cx.fullness.is_spent;
        if is_wanted && cx.now >= queue.last_entry_at().max(self.expiry.last_beat) + BEAT_MS {
            self.expiry.last_beat = cx.now;
            self.emit(Effect::Dequeue { records: Vec::new(), head: queue.head, in_use: Vec::new() });
        }
    }

    fn begin_sweep_if_due(&mut self, cx: &Context) {
        let (queue, Expiry { sweep, not_before, known: (records, next_due), .. }) =
            (&self.state.expiry_queue, &mut self.expiry);
        if sweep.is_some() || cx.now < *not_before {
            return;
        }
        let (due_by, entry) = (queue.time(cx.now), self.out.entries());
        if queue.records > *records || due_by >= *next_due {
            let next = Key::copy_from_slice(&queue.head.key());
            let (began, records, reading) = (cx.micros, queue.records, Weak::new());
            *sweep = Some(Sweep { due_by, began, entry, records, next, has_skipped: false, unread: None, reading });
            *not_before = cx.now + SWEEP_MS;
            if !self.oracle.is_recent(cx.micros) {
                self.oracle.ask();
            }
        }
    }

    fn delete(&mut self, cx: &Context, rows: &[(Timestamp, Blob)], at: Timestamp) {
        let txn = TxnId::of_expiry(self.id, at);
        let writes =
            rows.iter().map(|(version, key)| Write { row: Target::Free(key, *version), value: None, ttl: None });
        let values = Values { writes: writes.collect(), ..Values::default() };
        self.note_commit_layout(cx, cx.map.layout.max(self.state.lineage.layout));
        self.change(cx, txn, &Change::Finish { verdict: Verdict::Committed(at), store_verdict: true, values, keep: 0 });
    }
}
