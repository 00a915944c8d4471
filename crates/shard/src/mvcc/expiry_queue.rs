//! The versions that have a ttl, in the order in which they fall due.
//!
//! Invariant: the records are a function of the Raft log alone, and each such version is in one until it has been replaced.
//!
//! They are in the store beside the verdicts, so they take no memory, and are copied, split and mended with those. A record is
//! only a reminder: the row may have been written again since, or have gone to the other side of a split. Its
//! [upkeep](super::upkeep) takes out the keys that the shard no longer has.
//!
//! The queue's time follows the lease clock from entry to entry, but only over short gaps. A long one is an outage, or a leap: that
//! clock leaps when every machine has booted, or when one replica's clock does. The two look alike, and late is safer than early.

use super::versions::Puts;
use crate::Result;
use crate::table::Blob;
use leasehold_machine::format;
use leasehold_machine::rows::{self, EXPIRES, HEADER_BYTES, REPLACES, Space};
use leasehold_proto::*;
use serde::{Deserialize, Serialize};

/// While the queue has records, the leader logs an entry at least this often.
pub const BEAT_MS: u64 = 500;

/// A longer one counts as one beat. So this is also the most that a leap can gain.
const LONGEST_GAP_MS: u64 = 2 * BEAT_MS;

/// Added to each ttl.
const MARGIN_MS: u64 = 3 * LONGEST_GAP_MS;

const RECORD_ROWS: usize = 32;

/// Longer than any verdict's key, and before the change log's.
const PREFIX: [u8; 16] = (u128::MAX - 1).to_be_bytes();

/// A record's place in the queue.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub due: u64,
    pub number: u64,
}

impl Position {
    pub const END: Position = Position { due: u64::MAX, number: u64::MAX };

    pub fn key(self) -> [u8; 32] {
        let mut key = [0; 32];
        key[..16].copy_from_slice(&PREFIX);
        key[16..].copy_from_slice(&(u128::from(self.due) << 64 | u128::from(self.number)).to_be_bytes());
        key
    }

    pub fn of(key: &[u8]) -> Option<Position> {
        let both = u128::from_be_bytes(key.strip_prefix(&PREFIX)?.try_into().ok()?);
        Some(Position { due: (both >> 64) as u64, number: both as u64 })
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ExpiryQueue {
    /// A reading of the lease clock, and the queue's time then.
    clock: (LeaseTime, u64),
    /// How many there have ever been.
    pub records: u64,
    /// Those before this have been struck out.
    pub head: Position,
}

impl ExpiryQueue {
    pub fn time(&self, now: LeaseTime) -> u64 {
        self.clock.1 + Some(now.saturating_sub(self.clock.0)).filter(|&ms| ms <= LONGEST_GAP_MS).unwrap_or(BEAT_MS)
    }

    pub fn last_entry_at(&self) -> LeaseTime {
        self.clock.0
    }

    /// Called before each log entry.
    pub fn advance(&mut self, now: LeaseTime) {
        self.clock = (now.max(self.clock.0), self.time(now));
    }

    /// Or this, while a restore has closed the shard.
    pub fn pass_over(&mut self, now: LeaseTime) {
        self.clock.0 = now.max(self.clock.0);
    }

    /// Called after it.
    pub fn add_records(&mut self, puts: &mut Puts) {
        if puts.expiring.is_empty() {
            return;
        }
        let (mut expiring, mut record) = (std::mem::take(&mut puts.expiring), Vec::new());
        expiring.sort_by_key(|&(ttl, ..)| ttl);
        for rows in expiring.chunk_by(|one, other| one.0 == other.0).flat_map(|rows| rows.chunks(RECORD_ROWS)) {
            record.clear();
            rows.iter().for_each(|(_, version, key)| _ = format::append(&(version, key), &mut record));
            let due = self.clock.1 + u64::from(rows[0].0.get()) * 1_000 + MARGIN_MS;
            self.add_record(due, &record, puts);
        }
    }

    /// The rest goes under a new number, since a purge looks only for what has been struck out.
    pub fn rewrite(&mut self, old: Position, rows: &[(Timestamp, Blob)], at: Timestamp, puts: &mut Puts) {
        self.strike_out(&[old], self.head, at, puts);
        let mut record = Vec::new();
        rows.iter().for_each(|row| _ = format::append(row, &mut record));
        if !record.is_empty() {
            self.add_record(old.due, &record, puts);
        }
    }

    fn add_record(&mut self, due: u64, record: &[u8], puts: &mut Puts) {
        puts.add(Space::Verdicts, &Position { due, number: self.records }.key(), 0, Timestamp::NONE, record);
        self.records += 1;
    }

    /// The store drops them as it does a verdict of this timestamp.
    pub fn strike_out(&mut self, records: &[Position], head: Position, at: Timestamp, puts: &mut Puts) {
        records.iter().for_each(|record| puts.add(Space::Verdicts, &record.key(), EXPIRES | REPLACES, at, &[]));
        self.head = self.head.max(head);
    }
}

/// The versions and keys in a record. One that has been struck out has none.
pub fn rows_in(stored: &[u8]) -> Result<Vec<(Timestamp, Blob)>> {
    rows::header(stored).ok_or_else(|| format::malformed("an expiry record is too short"))?;
    format::sequence(&stored[HEADER_BYTES..]).collect()
}
