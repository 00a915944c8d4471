//! What a shard's log says: changes that the leader has already decided on.
//!
//! An entry is the format version, the lease clock as a little-endian `u64`, and effects to its end.
//! The state after any prefix of the effects is a valid one. Effects borrow their keys and values from
//! the request or the entry, so reading and writing them allocates nothing.

use super::Result;
use super::table::Blob;
use crate::format;
use leasehold_proto::*;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub type List<T> = SmallVec<[T; 4]>;

#[derive(Serialize, Deserialize)]
pub enum Effect<'a> {
    /// The changes that follow in this entry are to this transaction.
    Txn(TxnId),
    Change(#[serde(borrow)] Change<'a>),
    /// Counts these leases from `from`.
    Renew {
        coordinator: u64,
        numbers: Vec<u64>,
        from: LeaseTime,
    },
    SafePoint {
        safe_point: Timestamp,
        max_read_ts: Timestamp,
    },
    ReadCeiling(Timestamp),
}

/// An effect on one transaction.
#[derive(Serialize, Deserialize)]
pub enum Change<'a> {
    /// Makes room for the transaction. All other changes but [`Change::Finish`] need this to have come first.
    Enter {
        primary: GroupId,
        lease_ms: u32,
        since: LeaseTime,
        oldest: Timestamp,
        /// With the end of its lease.
        record: Option<(Record, LeaseTime)>,
    },
    /// Gives its start timestamp to a record that was opened without one.
    Start(Timestamp),
    Grant {
        seq: u32,
        start_ts: Timestamp,
        #[serde(borrow)]
        rows: List<Target<'a>>,
    },
    Release {
        seq: u32,
        numbers: Vec<u32>,
    },
    /// Locks the rows if need be, and gives them their intents.
    Prewrite {
        min_commit: Timestamp,
        #[serde(borrow)]
        writes: List<Write<'a>>,
    },
    /// Carries out the verdict on the locks from number `keep` on. It is repeated until it keeps none.
    Finish {
        verdict: Verdict,
        /// The primary stores the verdict, the first time.
        store_verdict: bool,
        /// Values that a commit writes without their having been prewritten.
        #[serde(borrow)]
        writes: List<Write<'a>>,
        keep: u32,
    },
}

/// What only the primary knows of a transaction.
#[derive(Clone, Serialize, Deserialize)]
pub struct Record {
    pub name: Blob,
    /// The first start timestamp, or `NONE` if the record was opened ahead of it.
    pub start_ts: Timestamp,
}

impl Record {
    pub fn name(&self) -> String {
        String::from_utf8_lossy(&self.name).into()
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Target<'a> {
    /// The transaction's lock of this number.
    Held(u32),
    /// A key that nobody holds, and its row's commit timestamp or `NONE`.
    Free(#[serde(with = "serde_bytes")] &'a [u8], Timestamp),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Write<'a> {
    #[serde(borrow)]
    pub row: Target<'a>,
    /// `None` deletes.
    #[serde(with = "serde_bytes")]
    pub value: Option<&'a [u8]>,
}

const CLOCK: std::ops::Range<usize> = 1..9;

/// A log entry that is being written.
pub struct Entry {
    bytes: Vec<u8>,
    txn: Option<TxnId>,
}

impl Entry {
    pub fn new() -> Entry {
        let mut bytes = Vec::with_capacity(1024);
        bytes.push(format::VERSION);
        bytes.resize(CLOCK.end, 0);
        Entry { bytes, txn: None }
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    pub fn add(&mut self, effect: &Effect) {
        format::append(effect, &mut self.bytes);
    }

    pub fn select(&mut self, txn: TxnId) {
        if self.txn.replace(txn) != Some(txn) {
            self.add(&Effect::Txn(txn));
        }
    }

    pub fn finish(mut self, clock: LeaseTime) -> Vec<u8> {
        self.bytes[CLOCK].copy_from_slice(&clock.to_le_bytes());
        self.bytes
    }
}

/// The clock and the effects, of an entry without its version.
pub fn decode<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<(LeaseTime, impl Iterator<Item = Result<T>>)> {
    let (clock, effects) = body.split_first_chunk().ok_or_else(|| format::malformed("no clock"))?;
    Ok((LeaseTime::from_le_bytes(*clock), format::sequence(effects)))
}
