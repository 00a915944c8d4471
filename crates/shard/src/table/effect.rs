//! What a shard's log says: changes that the leader has already decided on.
//!
//! An entry is the newest format that it needs, the lease clock as a `u64`, the [effects](codec), the transactions that those
//! are to, and the length of that list as a `u32`, both little-endian. So a replica can [prefetch](leasehold_machine::prefetch) the
//! transactions. An entry of version 2 ends with its effects.
//!
//! The state after any prefix of the effects is a valid one. Effects borrow their keys and values from
//! the request or the entry, so reading and writing them allocates nothing.

use super::codec::{self, Field};
use super::counters::Share;
use super::holds::Detached;
use super::{Blob, Lease, published};
use crate::Result;
use crate::mvcc::expiry_queue::Position;
use crate::mvcc::upkeep::Chore;
use leasehold_machine::format;
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::Hole;
use leasehold_proto::format::New;
use leasehold_proto::*;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::borrow::Cow;
use std::net::SocketAddr;

pub type List<T> = SmallVec<[T; 4]>;

#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a box would cost each change an allocation")]
pub enum Effect<'a> {
    /// Only in version 2: the changes that follow in this entry are to this transaction.
    Txn(TxnId),
    Change(#[serde(borrow)] Change<'a>),
    /// Counts these leases from `from`.
    Renew {
        coordinator: u64,
        numbers: Vec<u64>,
        from: LeaseTime,
    },
    Retain {
        retention: Retention,
        max_read_ts: Timestamp,
    },
    ReadCeiling(Timestamp),
    /// That shard no longer needs the values that these commits carried.
    Delivered {
        shard: GroupId,
        txns: Vec<TxnId>,
    },
    /// For that shard's unsafe recovery: revokes every lease, and refuses the cursors and start timestamps before `since`.
    Fence {
        shard: GroupId,
        #[serde(rename = "repair")]
        unsafe_recovery: u64,
        clock: LeaseTime,
        since: Timestamp,
    },
    /// This shard's unsafe recovery of that term has ended.
    #[serde(rename = "Repaired")]
    UnsafelyRecovered(u64),
    /// An operator has given up what is lost of this range. It now has only these keys and stored values. At most one in an entry.
    Erase {
        range: Hole,
        kept: Vec<(Key, Bytes)>,
    },
    Split(Box<super::lineage::Split>),
    /// The commits that follow were planned under this.
    CommitLayout(Layout),
    /// Keeps values that were carried for that shard's ancestor.
    Carry {
        shard: GroupId,
        txn: TxnId,
        values: Blob,
    },
    /// Strikes these records out of the expiry queue. Their rows that were `in_use` join it again.
    Dequeue {
        records: Vec<Position>,
        head: Position,
        in_use: Vec<(Ttl, Timestamp, Blob)>,
    },
    /// Rows of this range may be [missing](super::missing).
    Missing(New<7, Hole>),
    /// None are, for the snapshots from this timestamp on.
    Reopen(New<7, Timestamp>),
    /// The first makes the state note from then on what the expiry queue is owed.
    Chore(New<7, Chore>),
    Replay(New<7, leasehold_proto::Replay>),
    /// A transaction that has no record is [barred](super::state::State::barred), with this floor.
    Bar(New<7, (TxnId, Timestamp)>),
    /// A commit below this, whose verdict is lost, may have held some key here.
    UnknownHolder(New<7, Timestamp>),
    /// Opens or closes a stretch of [commits without the oracle](crate::undated).
    Undated(New<8, Undated>),
    /// A restore of this loss has begun.
    Restoring(New<8, leasehold_proto::Loss>),
    /// Lowers the read ceiling to this. No leader reads under the old one any more.
    LowerCeiling(New<8, Timestamp>),
    /// No ttl runs until the restore that has closed the shard opens it.
    StopTtls(New<9>),
    /// From now on, the end of a row that was published before format 9 is a withdrawal too.
    WithdrawAll(New<9>),
    #[cfg(feature = "next-format")]
    Mark(leasehold_proto::format::New<{ leasehold_proto::format::NEXT }, u64>),
}

/// An effect on one transaction.
#[derive(Serialize, Deserialize)]
pub enum Change<'a> {
    /// Makes room for the transaction. All other changes but a finish or a load need this to have come first.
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
        /// `NONE` unless the locks are implicit prepares.
        floor: Timestamp,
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
    /// Carries out the verdict on the locks from number `keep` on. It is repeated until it keeps none. The first ends all its shares.
    Finish {
        verdict: Verdict,
        /// The primary stores the verdict, the first time.
        store_verdict: bool,
        #[serde(borrow)]
        values: Values<'a>,
        keep: u32,
    },
    /// No commit may use the transaction's implicit prepares.
    Demote,
    /// Adds a part of the coordinator's state to the record. Part zero replaces an earlier detach.
    Save {
        seq: u32,
        part: u32,
        #[serde(with = "serde_bytes")]
        saved: &'a [u8],
    },
    /// The lease ends at this time, and no heartbeat moves it. A resumer's saved state goes to its hold.
    Detach {
        secret: u128,
        start_ts: Timestamp,
        deadline: LeaseTime,
    },
    /// See [`crate::migrate::resume`].
    ResumeV2 {
        seq: u32,
        resumer: TxnId,
        address: Option<SocketAddr>,
        deadline: LeaseTime,
    },
    /// Only in the logs of release 0.2.0, and without effect.
    BackdateV2(LeaseTime),
    /// Gives it a share in a counter, or replaces the one that it has.
    Share {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        /// As in [`Delta`].
        stored: Option<Number>,
        share: Share,
    },
    Unshare {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
    },
    /// Its deltas commit above this.
    RaiseFloors(Timestamp),
    Prepare(Prepared),
    /// Makes it that hold's resumer.
    Resumes {
        hold: TxnId,
        turn: u32,
        nonce: Option<Nonce>,
    },
    /// The hold ends no sooner than this.
    Extend(LeaseTime),
    /// Says which attempt at its work it is.
    Attempt(Nonce),
    /// Follows the release of keys that it has read at this timestamp. Its hold has some of them.
    Unlock {
        start_ts: Timestamp,
        of_hold: Vec<Blob>,
    },
    /// Commits [packed rows](PackedRows), and stores the verdict. The transaction has nothing else here.
    Load {
        at: Timestamp,
        #[serde(with = "serde_bytes")]
        rows: &'a [u8],
    },
    /// The hold ends at this time, unless it is extended or detached again.
    Restart(New<8, LeaseTime>),
    /// A first detach [publishes](published) these rows.
    Publish(New<8, published::Publication>),
    /// A resumer's hold will, with the verdict that it has detached.
    PublishLater(New<8, published::Publication>),
    /// After the last [`Change::Save`]: all that the hold publishes.
    SaveRows(New<8, published::Rows>),
}

/// What a shard keeps for a transaction that is being detached.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Prepared {
    /// The memory for its commit.
    pub bytes: usize,
    pub ttl_ms: u32,
}

/// What only the primary knows of a transaction.
#[derive(Clone, Serialize, Deserialize)]
pub struct Record {
    pub name: Blob,
    /// The first start timestamp, or `NONE` if the record was opened ahead of it.
    pub start_ts: Timestamp,
    pub address: Option<SocketAddr>,
    /// The lease is never renewed past this.
    pub hold_until: Option<LeaseTime>,
    pub detached: Option<Box<Detached>>,
}

impl Record {
    pub fn new(name: &[u8], start_ts: Timestamp) -> Record {
        Record { name: name.into(), start_ts, address: None, hold_until: None, detached: None }
    }

    /// A lease that ends at `deadline` unless it is renewed.
    pub fn lease(&self, ms: u32, deadline: LeaseTime) -> Lease {
        let unowned = self.detached.as_ref().is_some_and(|detached| detached.has_no_owner());
        let limit = self.hold_until.into_iter().chain(unowned.then_some(deadline)).min().unwrap_or(LeaseTime::MAX);
        Lease { deadline: deadline.min(limit), limit, ms }
    }

    pub fn extend(&mut self, until: LeaseTime) {
        self.detached.iter_mut().for_each(|detached| detached.extended_until = until);
    }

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
    /// Only the [`codec`] has it. Version 2, which used postcard, had none.
    #[serde(skip)]
    pub ttl: Option<Ttl>,
}

/// What a commit writes without its having been prewritten.
#[derive(Default, Serialize, Deserialize)]
pub struct Values<'a> {
    #[serde(borrow)]
    pub writes: List<Write<'a>>,
    #[serde(borrow)]
    pub deltas: Vec<Delta<'a>>,
    /// At the primary: each other shard's [`Mutation`]s, encoded.
    pub carried: SmallVec<[(GroupId, Cow<'a, [u8]>); 1]>,
    /// At the primary: all the other shards that it writes.
    pub others: List<GroupId>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Delta<'a> {
    #[serde(with = "serde_bytes")]
    pub key: &'a [u8],
    pub amount: i64,
    /// The row as it is stored, if nobody has a share in it.
    pub stored: Option<Number>,
}

/// A version of a counter. An absent row is zero.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Number {
    pub value: i64,
    pub version: Timestamp,
}

const CLOCK: std::ops::Range<usize> = 1..9;

/// A log entry that is being written.
pub struct Entry {
    bytes: Vec<u8>,
    txns: Vec<u8>,
    last_txn: Option<TxnId>,
}

impl Entry {
    pub fn new(capacity: usize) -> Entry {
        let mut bytes = Vec::with_capacity(capacity);
        bytes.push(format::OLDEST);
        bytes.resize(CLOCK.end, 0);
        Entry { bytes, txns: Vec::with_capacity(capacity / 16), last_txn: None }
    }

    pub fn size(&self) -> usize {
        self.bytes.len() + self.txns.len()
    }

    pub fn add(&mut self, effect: &Effect) {
        self.append(effect);
    }

    fn append(&mut self, effect: &impl Serialize) {
        let format = format::append(effect, &mut self.bytes);
        self.bytes[0] = self.bytes[0].max(format);
    }

    /// As [`Effect::Change`], which would take the change by value.
    pub fn add_change(&mut self, txn: TxnId, change: &Change) {
        const VARIANT: u8 = 1;
        if self.last_txn.replace(txn) != Some(txn) {
            txn.put(&mut self.txns);
            self.bytes.push(codec::NEXT_TXN);
        }
        if let Change::Finish { verdict: Verdict::RolledBack { reason, .. }, .. } = change {
            self.bytes[0] = self.bytes[0].max(leasehold_proto::format::needed_by(reason));
        }
        if !codec::put(change, &mut self.bytes) {
            self.append(&(VARIANT, change));
        }
    }

    pub fn finish(mut self, clock: LeaseTime) -> Vec<u8> {
        self.bytes[CLOCK].copy_from_slice(&clock.to_le_bytes());
        self.bytes.extend_from_slice(&self.txns);
        self.bytes.extend((self.txns.len() as u32).to_le_bytes());
        self.bytes
    }
}

/// All that comes before an entry's transactions, and those.
pub fn split_txns(body: &[u8]) -> Result<(&[u8], &[u8])> {
    let split = body
        .split_last_chunk()
        .and_then(|(body, &count)| body.split_at_checked(body.len().checked_sub(u32::from_le_bytes(count) as usize)?));
    split.ok_or_else(|| format::malformed("no transactions"))
}

/// The clock and the effects, of an entry without its version.
pub fn decode<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<(LeaseTime, impl Iterator<Item = Result<T>>)> {
    let (clock, effects) = body.split_first_chunk().ok_or_else(|| format::malformed("no clock"))?;
    Ok((LeaseTime::from_le_bytes(*clock), format::sequence(effects)))
}

#[test]
fn the_format_samples_hold() {
    let entry = |effect: &Effect| {
        let mut entry = Entry::new(0);
        match effect {
            Effect::Change(change) => entry.add_change(TxnId { coordinator: 1, number: 2 }, change),
            effect => entry.add(effect),
        }
        entry.finish(3).split_off(CLOCK.start)
    };
    leasehold_samples::check("shard-entry", |samples| samples.add_with(entry));
}
