//! Does the expiry queue's [upkeep](crate::mvcc::upkeep), a small step at a time.
//!
//! Invariant: it drops from the queue only what the sweep would pass over, and makes no row due sooner.

use super::Leader;
use crate::Result;
use crate::actions::{Snapshot, slice_rows};
use crate::mvcc::expiry_queue::{Position, rows_in};
use crate::mvcc::upkeep::{Chore, Progress, Suspects};
use crate::mvcc::versions::Row;
use crate::table::Blob;
use crate::table::effect::Effect;
use leasehold_machine::contract::Context;
use leasehold_machine::rows::{Space, StoreError};
use leasehold_proto::format::New;
use leasehold_proto::*;

const STEP_MS: u64 = 20;
/// A step of a pass ends after so many lookups, or once it has read this part of the table's step. By default that is 128 KiB.
const STEP_LOOKUPS: usize = 32;
const STEP_PART: usize = 8;

/// Between two passes, and after meeting damage.
const REST_MS: u64 = 1_000;
/// A pass adds a millisecond to that for so many bytes, so a long queue is being read for a fifth of the time at most.
const BYTES_FOR_REST: usize = 1_600;

/// A record that is due so soon is left to the sweep, which may already have passed the place of its replacement.
const SOON_MS: u64 = 2_000;

#[derive(Default)]
pub struct Chores {
    not_before: LeaseTime,
    /// The number of the leader's entry that has the last step.
    entry: u64,
    /// In this pass.
    bytes_read: usize,
    rests_until: LeaseTime,
}

/// What one step of a pass has found.
#[derive(Default)]
struct Stretch {
    rewrites: Vec<Chore>,
    lookups: usize,
    bytes: usize,
    /// `None` at the end of the queue.
    next: Option<Key>,
}

impl Stretch {
    fn read(&mut self, s: &Snapshot, pass: &(Suspects, Progress)) -> Result {
        let first = Position { due: s.state.expiry_queue.time(s.cx.now) + SOON_MS, number: 0 }.key();
        let (start, mut result) = (Ord::max(&pass.1.next[..], &first), Ok(()));
        s.cx.rows.scan(Space::Verdicts, start, Some(&Position::END.key()), &mut |key, stored| {
            let is_spent = self.lookups >= STEP_LOOKUPS || self.lookups > 0 && s.rows.waited() > 0;
            if is_spent || self.bytes > s.state.table.step_bytes() / STEP_PART {
                self.next = Some(Key::copy_from_slice(key));
                return false;
            }
            self.bytes += key.len() + stored.len();
            result = Position::of(key).map_or(Ok(()), |record| self.judge(s, pass, record, stored));
            result.is_ok()
        })?;
        result
    }

    fn judge(
        &mut self,
        s: &Snapshot,
        (suspects, pass): &(Suspects, Progress),
        record: Position,
        stored: &[u8],
    ) -> Result {
        let (all, mut rows) = (rows_in(stored)?, Vec::new());
        for (version, key) in all.iter().filter(|(_, key)| s.state.lineage.owns(key)) {
            let is_suspect = *version <= pass.up_to && suspects.may_have(key);
            self.lookups += usize::from(is_suspect);
            if !is_suspect || may_be_newest(s, key, *version)? {
                rows.push((*version, key.clone()));
            }
        }
        self.rewrites.extend((rows.len() < all.len()).then_some(Chore::Rewrite { record, rows }));
        Ok(())
    }
}

fn may_be_newest(s: &Snapshot, key: &[u8], version: Timestamp) -> Result<bool> {
    match s.rows.newest(key) {
        Err(StoreError::Hole { .. }) => Ok(true),
        row => Ok(row?.is_some_and(|row| row.version == version)),
    }
}

/// Adds a step's worth of the rows with a ttl to `found`, and returns where to go on.
fn find_rows(s: &Snapshot, refill: &Progress, found: &mut Vec<(Ttl, Timestamp, Blob)>) -> Result<Option<Key>> {
    let (mut next, mut has_begun) = (Ok(None), false);
    // At the first timestamp no deletion is left out, so each counts as work.
    s.rows.scan(Order::Ascending, (&refill.next, None), Timestamp::NONE, &mut |key, stored| {
        if std::mem::replace(&mut has_begun, true) && s.rows.work() >= 4 * slice_rows(s.state) {
            next = Ok(Some(Key::copy_from_slice(key)));
            return false;
        }
        s.rows.add_work(key.len() / 64);
        next = Row::parse(Bytes::copy_from_slice(stored)).map(|row| {
            let ttl = row.ttl().filter(|_| row.version <= refill.up_to && s.state.lineage.owns(key));
            found.extend(ttl.map(|ttl| (ttl, row.version, key.into())));
            None
        });
        next.is_ok()
    })?;
    next
}

impl Leader {
    pub(super) fn chore_step(&mut self, cx: &Context) -> Result {
        let Chores { not_before, entry, .. } = self.expiry.chores;
        let may_log = cx.fullness.room < FreeSpace::Exhausted && !self.is_in_unsafe_recovery(cx);
        if !may_log || cx.now < not_before || !self.shows_queue_after(entry) || self.out.is_behind() {
            return Ok(());
        }
        self.expiry.chores.not_before = cx.now + STEP_MS;
        for step in [Leader::pass_step, Leader::refill_step] {
            let result = step(self, cx);
            if self.unless_damaged(result)?.is_none() {
                self.expiry.chores.not_before = cx.now + REST_MS;
            }
        }
        Ok(())
    }

    pub(super) fn log_chore(&mut self, chore: Chore) {
        self.emit(Effect::Chore(New(chore)));
    }

    fn end_step(&mut self, chore: Chore) {
        self.log_chore(chore);
        self.expiry.chores.entry = self.out.entries();
    }

    fn pass_step(&mut self, cx: &Context) -> Result {
        let upkeep = self.state.upkeep.as_ref();
        let Some(pass) = upkeep.and_then(|upkeep| upkeep.pass.as_ref()) else {
            let has_rested = cx.now >= self.expiry.chores.rests_until;
            if upkeep.is_none_or(|upkeep| upkeep.owed.has_split || has_rested && !upkeep.owed.is_empty()) {
                self.end_step(Chore::BeginPass);
            }
            return Ok(());
        };
        let mut stretch = Stretch::default();
        stretch.read(&self.snapshot(cx), pass)?;
        let chores = &mut self.expiry.chores;
        chores.bytes_read += stretch.bytes;
        if stretch.next.is_none() {
            chores.rests_until = cx.now + REST_MS + (std::mem::take(&mut chores.bytes_read) / BYTES_FOR_REST) as u64;
        }
        for rewrite in stretch.rewrites {
            self.log_chore(rewrite);
            self.expiry.written_in = self.out.entries();
        }
        self.end_step(Chore::PassReaches(stretch.next));
        Ok(())
    }

    fn refill_step(&mut self, cx: &Context) -> Result {
        let Some(refill) = self.state.upkeep.as_ref().and_then(|upkeep| upkeep.refill.as_ref()) else { return Ok(()) };
        let mut in_use = Vec::new();
        let next = find_rows(&self.snapshot(cx), refill, &mut in_use)?;
        self.emit(Effect::Dequeue { records: Vec::new(), head: Position::default(), in_use });
        self.end_step(Chore::RefillReaches(next));
        Ok(())
    }
}
