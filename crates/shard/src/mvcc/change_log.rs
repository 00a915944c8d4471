//! Which keys each commit wrote on this shard, in the order in which the shard applied them.
//!
//! Invariant: the records are a function of the Raft log alone, and expire with the verdicts.
//!
//! The values are not repeated: they are the rows' versions at the commit timestamp. One record takes all the commits
//! of a log entry, so a busy shard adds little to its store. Records are numbered, and each carries the highest commit
//! timestamp so far, so a binary search finds where a timestamp begins.

use super::overlay::View;
use super::versions::Puts;
use crate::Result;
use crate::table::lineage::Lineage;
use leasehold_machine::format;
use leasehold_machine::rows::{self, HEADER_BYTES, NEWEST, Space, StoreError};
use leasehold_proto::*;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

/// A record is ended early at about this size.
const RECORD_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ChangeLog {
    pub records: u64,
    /// The highest commit timestamp in them.
    pub high: Timestamp,
    /// Commits up to this are from before an unsafe recovery, or were applied by a release that kept no change log.
    pub since: Timestamp,
}

#[derive(Serialize, Deserialize)]
pub enum Item<'a> {
    /// The items that follow in this record are of this commit.
    Commit(Timestamp, TxnId),
    /// This shard decided it, and it also wrote to these.
    Primary(Cow<'a, [GroupId]>),
    Key(#[serde(with = "serde_bytes")] &'a [u8]),
    /// More of its keys follow in a later record.
    Continued,
    /// Before [`Item::Primary`], if the commit was planned after a split: that layout.
    Planned(Layout),
}

pub struct Record {
    /// The highest commit timestamp in this record and those before it.
    pub high: Timestamp,
    stored: Bytes,
}

impl Record {
    pub fn parse(stored: Bytes) -> Result<Record> {
        let (_, high) = rows::header(&stored).ok_or_else(|| format::malformed("a change record is too short"))?;
        Ok(Record { high, stored })
    }

    /// One of its keys, without a copy.
    pub fn share(&self, key: &[u8]) -> Key {
        self.stored.slice_ref(key)
    }

    pub fn items(&self) -> impl Iterator<Item = Result<Item<'_>>> {
        format::sequence(&self.stored[HEADER_BYTES..])
    }
}

/// Longer than any verdict's key, and after them all.
pub fn record_key(number: u64) -> [u8; 24] {
    let mut key = [u8::MAX; 24];
    key[16..].copy_from_slice(&number.to_be_bytes());
    key
}

pub fn record_number(key: &[u8]) -> Option<u64> {
    Some(u64::from_be_bytes(key.strip_prefix(&[u8::MAX; 16])?.try_into().ok()?))
}

impl ChangeLog {
    /// Notes one step of a commit. `others` is given by the primary, once. A large commit takes several steps.
    pub fn add<'a>(
        &mut self,
        (at, txn): (Timestamp, TxnId),
        others: Option<&[GroupId]>,
        keys: impl Iterator<Item = &'a [u8]>,
        (is_first, is_last): (bool, bool),
        lineage: &Lineage,
        puts: &mut Puts,
    ) {
        // After a split a consumer looks for a commit on both sides, and would search to the end of the log.
        let is_unasked = others.map_or(lineage.layout == 0, <[_]>::is_empty);
        let (start, high, mut has_keys) = (puts.changes.len(), self.high, false);
        self.high = high.max(at);
        format::append(&Item::Commit(at, txn), &mut puts.changes);
        if others.is_some() && lineage.commit_layout != 0 {
            format::append(&Item::Planned(lineage.commit_layout), &mut puts.changes);
        }
        others.into_iter().for_each(|others| _ = format::append(&Item::Primary(others.into()), &mut puts.changes));
        keys.for_each(|key| {
            has_keys = true;
            if puts.changes.len() >= RECORD_BYTES {
                format::append(&Item::Continued, &mut puts.changes);
                self.end_record(puts);
                format::append(&Item::Commit(at, txn), &mut puts.changes);
            }
            format::append(&Item::Key(key), &mut puts.changes);
        });
        if !has_keys && is_first && is_last && is_unasked {
            puts.changes.truncate(start);
            self.high = high;
        } else if !is_last {
            format::append(&Item::Continued, &mut puts.changes);
        }
    }

    /// Called after each log entry.
    pub fn end_record(&mut self, puts: &mut Puts) {
        if !puts.changes.is_empty() {
            puts.change_record(&record_key(self.records), self.high);
            self.records += 1;
        }
    }

    /// Whether the store shows all the records that have a commit above `after`, which is not below the safe point.
    pub fn is_visible(&self, view: &View, after: Timestamp) -> Result<bool> {
        Ok(self.high <= after || view.change_record(self.records - 1)?.is_some())
    }

    /// The number of the first record that has a commit above `after`. One that has expired has none.
    pub fn seek(&self, view: &View, after: Timestamp) -> Result<u64> {
        // One in a hole is judged by a later one, so that a lost record stops only the readers that need it.
        let is_above = |number: u64| {
            for later in (0..32).map(|power| number + (1 << power) - 1).take_while(|&later| later < self.records) {
                match view.change_record(later) {
                    Err(StoreError::Hole { .. }) => {}
                    record => return Ok(record?.is_some_and(|record| record.high > after)),
                }
            }
            Result::Ok(true)
        };
        // Most readers are near the end.
        let (mut first, mut step) = (self.records, 1);
        while step <= first && is_above(first - step)? {
            (first, step) = (first - step, step * 2);
        }
        while step > 1 {
            step /= 2;
            if step <= first && is_above(first - step)? {
                first -= step;
            }
        }
        Ok(first)
    }
}

impl View<'_> {
    /// One that has a commit above the safe point, and is visible.
    pub fn kept_change_record(&self, number: u64) -> Result<Record> {
        self.change_record(number)?.ok_or_else(|| StoreError::Damaged(format!("change record {number} is missing")))
    }

    pub fn change_record(&self, number: u64) -> Result<Option<Record>> {
        self.get(Space::Verdicts, &record_key(number), NEWEST)?.map(Record::parse).transpose()
    }
}

#[test]
fn the_format_samples_hold() {
    leasehold_samples::check("change-log", |samples| samples.add::<Item>());
}
