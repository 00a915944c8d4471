//! What a leader does when a read meets a hole in its store.
//!
//! Invariant: what cannot be read is never taken for absent. Once an operator has given it up, it is
//! [missing](crate::table::missing) until the shard is reopened.
//!
//! An action that meets a hole has changed nothing. Its call waits for the mend, or fails if no replica has the range.
//! Giving a range up changes what snapshots have seen, and what the feed would say. So the shard's history goes with it.

use super::Leader;
use crate::Result;
use crate::table::effect::Effect;
use crate::waits::parked::Event;
use crate::waits::{Call, Until};
use leasehold_machine::contract::{Context, Output, ReplyTo};
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::{Hole, Part, Put, StoreError, verdict_key};
use leasehold_proto::format::New;
use leasehold_proto::*;
use std::collections::BTreeMap;

/// A transaction that may have a lost verdict begins again this often.
const REOPEN_MS: u64 = 200;

#[derive(Default)]
pub struct Damage {
    /// The ranges that no replica can read, in order.
    lost: Vec<Hole>,
    pub wanted: Option<(Part, Key)>,
    /// The calls that have met damage are to try again.
    is_retry_due: bool,
    /// The number of the last entry that erases a range.
    erased_in: u64,
}

impl Damage {
    pub(super) fn lost_range(&self, error: &StoreError) -> Option<&Hole> {
        let StoreError::Hole { part, key, .. } = error else { return None };
        let next = self.lost.get(self.lost.partition_point(|range| (range.part, &range.end) <= (*part, key)));
        next.filter(|range| range.contains(*part, key))
    }

    /// Whether the read has met a hole that may yet be mended. That is then asked for.
    pub(super) fn awaits(&mut self, error: &StoreError) -> bool {
        let StoreError::Hole { part, key, .. } = error else { return false };
        let is_lost = self.lost_range(error).is_some();
        if !is_lost {
            self.wanted = Some((*part, key.clone()));
        }
        !is_lost
    }
}

/// The reading of a request that would open a record, if it has failed at a verdict.
pub(super) fn opening(request: &Request, error: &StoreError) -> Option<LeaseTime> {
    let (txn, reading) = match request {
        Request::Lock(Lock { txn, open: Some(open), .. }) => (txn.id, open.reading),
        Request::Resume(resume) if resume.part == 0 => (resume.txn, resume.reading),
        _ => return None,
    };
    matches!(error, StoreError::Hole { part: Part::Verdicts, key, .. } if **key == verdict_key(txn)).then_some(reading)
}

impl Leader {
    /// `None` if the read has met a hole. Whoever needs it goes unanswered, and asks again.
    pub(super) fn unless_damaged<T>(&mut self, read: Result<T>) -> Result<Option<T>> {
        if let Err(error @ StoreError::Hole { .. }) = &read {
            self.damage.awaits(error);
            return Ok(None);
        }
        read.map(Some)
    }

    /// For a call that is not parked. One whose hole may be mended is sent again.
    pub(super) fn fail(&mut self, to: ReplyTo, error: StoreError) -> Result {
        match error {
            _ if self.damage.awaits(&error) => self.out.send_now([Output::Dropped(to)]),
            StoreError::Hole { part, key, .. } => {
                let key = (part != Part::Verdicts).then_some(key);
                self.out.reply_now(to, Response::Damaged { shard: self.id, key });
            }
            error => return Err(error),
        }
        Ok(())
    }

    /// For a call that would open a record with this `reading`, and whose verdict may be lost. A new leader cannot rule that
    /// out for about a second. The coordinator then tries with a later reading.
    pub(super) fn open_later(&mut self, cx: &Context, call: &mut Call, reading: LeaseTime) {
        if cx.now.abs_diff(reading) >= REOPEN_MS {
            return self.out.reply_now(call.from, Response::Stale);
        }
        self.damage.is_retry_due = true;
        self.wait(cx, call, Until::Mended);
    }

    pub(super) fn retry_damaged_if_due(&mut self) {
        if std::mem::take(&mut self.damage.is_retry_due) {
            self.parked.wake(Event::Mended);
        }
    }

    pub fn retry_damaged(&mut self, lost: &[Hole]) {
        lost.clone_into(&mut self.damage.lost);
        self.damage.is_retry_due = true;
        self.retry_damaged_if_due();
    }

    pub fn give_up(&mut self, from: ReplyTo, mut range: Hole, kept: Vec<Put>) {
        // The store erases one range with each entry.
        if self.damage.erased_in > self.out.applied() {
            return self.out.reply_now(from, Response::Overloaded);
        }
        let newest = kept.into_iter().chain(self.overlay.writes_in(&range)).map(|put| (put.key, put.value));
        let (mut kept, mut bytes) = (Vec::from_iter(BTreeMap::from_iter(newest)), 0);
        // Its own writes may have made them too many for an entry.
        let is_over = |(key, value): &(Key, Bytes)| {
            bytes += key.len() + value.len();
            bytes > 3 * limits::CHUNK_BYTES
        };
        if let Some(first) = kept.iter().position(is_over) {
            range.end = kept.split_off(first).swap_remove(0).0;
        }
        let (max_read_ts, retained) = (self.timestamps.max_read_ts(), &self.state.header.retention);
        // Other shards may have yet to hear its verdicts.
        let retention =
            Retention { verdicts: retained.verdicts, ..Retention::at(max_read_ts.max(retained.safe_point)) };
        self.emit(Effect::Retain { retention, max_read_ts });
        if range.part != Part::Verdicts {
            self.emit(Effect::Missing(New(range.clone())));
        }
        self.emit(Effect::Erase { range, kept });
        self.damage.erased_in = self.out.entries();
        self.overlay.take(&mut self.puts.batch, self.out.entries());
        self.out.reply(from, Response::Done);
    }

    pub(super) fn reopen(&mut self, cx: &Context, call: &Call, Reopen { loss, at }: Reopen) -> Result {
        let own = self.state.missing.loss(self.state.unsafe_recoveries.ended);
        if own == Some(loss) {
            self.emit(Effect::Reopen(New(at)));
        }
        let response = if own.is_none_or(|own| own == loss) { Response::Done } else { Response::Stale };
        self.answer(cx, call.from, response.into(), 0)
    }
}
