//! What a shard's log says: changes that the leader has already decided on.
//!
//! An entry is the format version, the lease clock as a little-endian `u64`, and effects to its end.
//! The state after any prefix of the effects is a valid one.

use super::Result;
use crate::format;
use leasehold_proto::*;
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub enum Effect {
    /// Makes room for a transaction. The effects below need it to have come first.
    Enter {
        txn: Txn,
        since: LeaseTime,
        oldest: Timestamp,
        record: Option<Record>,
    },
    /// Counts these leases from `from`.
    Renew {
        coordinator: u64,
        numbers: Vec<u64>,
        from: LeaseTime,
    },
    /// Each key comes with the version of its row. Number zero gives a record its start timestamp.
    Grant {
        txn: TxnId,
        seq: u32,
        start_ts: Timestamp,
        keys: Vec<(Key, Timestamp)>,
    },
    Release {
        txn: TxnId,
        seq: u32,
        keys: Vec<Key>,
    },
    /// Locks the keys if need be, and gives them their new values.
    Prewrite {
        txn: TxnId,
        min_commit: Timestamp,
        writes: Vec<Intent>,
    },
    /// Writes the prewritten values if the verdict is a commit, and clears the transaction away.
    Finish {
        txn: TxnId,
        verdict: Verdict,
        /// This shard is the primary, and stores the verdict.
        primary: bool,
    },
    SafePoint {
        safe_point: Timestamp,
        max_read_ts: Timestamp,
    },
    ReadCeiling(Timestamp),
}

/// What only the primary knows of an open transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// Until the lease is first renewed. Read it through [`super::deadlines::Deadlines::of`].
    pub deadline: LeaseTime,
    pub name: String,
    /// The first start timestamp, or `NONE` if the record was opened ahead of it.
    pub start_ts: Timestamp,
    /// Not used. Disk formats 1 and 2 have it.
    pub ceiling: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intent {
    pub key: Key,
    pub value: Option<Value>,
    /// `Some` if the key has a row. The bytes are empty, except in a log or checkpoint from a folder of format 1.
    pub replaces: Option<Bytes>,
}

impl Intent {
    pub fn bytes(&self) -> usize {
        self.key.len() + self.value.as_ref().map_or(0, Bytes::len)
    }
}

const CLOCK: std::ops::Range<usize> = 1..9;

pub fn new_entry() -> Vec<u8> {
    let mut entry = Vec::with_capacity(1024);
    entry.push(format::VERSION);
    entry.resize(CLOCK.end, 0);
    entry
}

pub fn set_clock(entry: &mut [u8], clock: LeaseTime) {
    entry[CLOCK].copy_from_slice(&clock.to_le_bytes());
}

pub fn decode(entry: &[u8]) -> Result<(LeaseTime, impl Iterator<Item = Result<Effect>>)> {
    let (clock, mut rest) = format::body(entry)?.split_first_chunk().ok_or_else(|| format::malformed("no clock"))?;
    let effects = std::iter::from_fn(move || {
        (!rest.is_empty()).then(|| {
            let (effect, after) = postcard::take_from_bytes(std::mem::take(&mut rest)).map_err(format::malformed)?;
            rest = after;
            Ok(effect)
        })
    });
    Ok((LeaseTime::from_le_bytes(*clock), effects))
}
