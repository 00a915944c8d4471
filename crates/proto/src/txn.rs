//! The requests of a transaction. Each is harmless when it arrives late, twice or after the verdict.

use crate::format::New;
use crate::{GroupId, Key, LeaseTime, Terms, Timestamp, Ttl, TxnId, Value};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// What every shard needs to know of a transaction that holds something there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Txn {
    pub id: TxnId,
    /// The shard whose record holds the lease, and then the verdict.
    pub primary: GroupId,
    pub lease_ms: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Committed(Timestamp),
    /// `floor` is at least the start timestamp. Later commits to the rows it held land above that,
    /// so what the transaction read stays true.
    RolledBack {
        reason: AbortReason,
        floor: Timestamp,
    },
}

impl Verdict {
    pub fn timestamp(self) -> Timestamp {
        match self {
            Verdict::Committed(at) | Verdict::RolledBack { floor: at, .. } => at,
        }
    }

    /// Whether a resumer's verdict is its hold's too.
    pub fn ends_hold(self) -> bool {
        use AbortReason::{Aborted, MaxHold};
        matches!(self, Verdict::Committed(_) | Verdict::RolledBack { reason: Aborted | MaxHold, .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AbortReason {
    Requested,
    Expired,
    /// The primary was asked before it had a record.
    NeverOpened,
    /// A key that the commit writes on the primary's shard changed after the start timestamp.
    Conflict,
    /// A one-shot commit met another transaction's lock. Lock the keys under a new identity.
    Blocked,
    /// An operator ended it.
    Aborted,
    /// It was open for longer than [`Open::max_hold_ms`].
    MaxHold,
    /// A resumer has detached its hold again, and that goes on. Applications are never told this.
    #[doc(hidden)]
    Detached,
    /// The hold that was to be resumed has run out of time. No verdict says this or the next: a coordinator does, in place
    /// of a reason that invites another try.
    HoldExpired,
    /// The hold that was to be resumed has been rolled back or settled.
    HoldRolledBack,
    /// It was a hold, and every replica of its primary lost its clock, so nobody could tell how much of the ttl was left.
    Rebooted(crate::format::New<8>),
}

/// Creates the primary's record, and starts the lease.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Open {
    /// The last reading heard from the primary when this identity was chosen. It is the identity's
    /// birth, so every request that opens it carries the same one. Refused as stale after two
    /// heartbeat intervals, unless heartbeats that list it have come meanwhile.
    pub reading: LeaseTime,
    /// Shown to operators.
    pub name: String,
    /// Of the application, for operators. Only a gateway gives it: otherwise the node puts in its caller's.
    pub address: Option<SocketAddr>,
    /// The transaction is rolled back this long after it was opened, however it is renewed.
    pub max_hold_ms: Option<u64>,
}

/// Takes keys of one shard: all of them at one instant, or none.
///
/// With no keys it only opens the record, or confirms that the transaction is undecided and moves
/// its start timestamp up to `start_ts`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lock {
    pub txn: Txn,
    /// Grows with each lock and release of the transaction, from 1. A repeat keeps its number and its
    /// place in line. A higher one replaces the transaction's waiting request on that shard, and keeps
    /// the place if the keys are the same. A lower one gets no reply.
    pub seq: u32,
    /// To the primary, until its record is known to be durable.
    pub open: Option<Open>,
    /// If this is `NONE`, the shard takes a timestamp from the oracle: see [`Granted::fresh`].
    pub start_ts: Timestamp,
    pub pinned: Pinned,
    /// Distinct keys.
    pub keys: Vec<(Key, Expect)>,
    pub wait: Wait,
    /// The call spans shards, and its coordinator wants [`crate::Notice::Wanted`].
    pub yielding: bool,
    pub terms: Terms,
}

/// What a lock request does about the commits of its keys' earlier holders, if they are above its start timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pinned {
    /// The start timestamp moves up to them.
    No,
    /// It has read these rows, so one that was written is a conflict. It moves for a holder that did not write.
    /// Only coordinators up to release 0.5.0 say so.
    ToRows,
    /// Any of them is a conflict.
    Wholly,
    /// A row that was written is a conflict. The transaction reads nothing more, so other holders do not matter.
    ForCommit,
    /// As [`Pinned::No`], for the commit of a transaction that has read nothing.
    Blind(crate::format::New<7>),
}

impl Lock {
    /// Whether a row that is newer than the start timestamp is a conflict.
    pub fn is_pinned(&self) -> bool {
        !matches!(self.pinned, Pinned::No | Pinned::Blind(_))
    }

    /// Whether its caller learns nothing of such a key's row: it only replaces it, in a commit.
    pub fn is_blind_to(&self, expect: &Expect) -> bool {
        matches!(self.pinned, Pinned::ForCommit | Pinned::Blind(_)) && *expect == Expect::Any
    }

    pub fn is_weak(&self) -> bool {
        !self.keys.is_empty() && self.keys.iter().all(|(_, expect)| matches!(expect, Expect::Weak(_)))
    }

    pub fn weak_keys(&self) -> impl Iterator<Item = &Key> {
        self.keys.iter().filter(|(_, expect)| matches!(expect, Expect::Weak(_))).map(|(key, _)| key)
    }

    /// The place in line that it has had before.
    pub fn place(&self) -> Option<Place> {
        if let Wait::InLine { place, .. } = self.wait { place } else { None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expect {
    Any,
    Absent,
    Equals(Value),
    /// Asks for a shared lock on a counter instead, with this much reserved in all.
    #[doc(hidden)]
    Share(u64),
    /// The same with nothing reserved, if the counter is no more than this below zero. The transaction adds that much.
    #[doc(hidden)]
    Overdraft(u64),
    /// The same with no more reserved than before, if this much could be added to the counter now.
    #[doc(hidden)]
    Adding(i64),
    /// The row has this value once the transaction's own delta is added to it.
    #[doc(hidden)]
    Sum(i64, Box<Value>),
    /// The row has had no commit since it was read then, whatever its value. A deletion may have been collected.
    #[doc(hidden)]
    Unchanged {
        since: Timestamp,
        was_present: bool,
    },
    /// Asks for no lock, but that the row be kept for the transaction. The shard may forget that unasked. It refuses a hold's row.
    #[doc(hidden)]
    Weak(New<7>),
    /// Any row, but the transaction has read one with this [digest](Expect::as_read). If it has changed to another, that is a
    /// conflict, which the shard can tell without a grant.
    #[doc(hidden)]
    AsRead(New<9, Option<u64>>),
}

impl Expect {
    /// A collision only leaves the conflict to the coordinator, which compares the bytes.
    #[doc(hidden)]
    pub fn as_read(value: Option<&[u8]>) -> Expect {
        Expect::AsRead(New(value.map(xxhash_rust::xxh3::xxh3_64)))
    }

    /// Whether the transaction is known to have read something else.
    #[doc(hidden)]
    pub fn outdates(&self, value: Option<&[u8]>) -> bool {
        matches!(self, Expect::AsRead(_)) && *self != Expect::as_read(value)
    }

    pub fn allows(&self, value: Option<&[u8]>) -> bool {
        match self {
            Expect::Any | Expect::Weak(_) | Expect::AsRead(_) => true,
            Expect::Share(_) | Expect::Overdraft(_) | Expect::Adding(_) => true,
            Expect::Unchanged { was_present, .. } => value.is_some() || !was_present,
            Expect::Absent => value.is_none(),
            Expect::Equals(expected) => value == Some(expected),
            Expect::Sum(delta, expected) => crate::counter::plus(value, *delta).as_deref().or(value) == Some(expected),
        }
    }

    /// Whether it asks for a row's lock, whatever the row holds.
    #[doc(hidden)]
    pub fn is_any(&self) -> bool {
        matches!(self, Expect::Any | Expect::Weak(_))
    }

    /// Whether it allows a row whose last commit was then.
    #[doc(hidden)]
    pub fn allows_version(&self, version: Timestamp) -> bool {
        !matches!(*self, Expect::Unchanged { since, .. } if version > since)
    }

    /// The size of the value that it names.
    #[doc(hidden)]
    pub fn bytes(&self) -> usize {
        match self {
            Expect::Equals(value) => value.len(),
            Expect::Sum(_, value) => value.len(),
            Expect::Any | Expect::Weak(_) | Expect::Absent | Expect::Unchanged { .. } | Expect::AsRead(_) => 0,
            Expect::Share(_) | Expect::Overdraft(_) | Expect::Adding(_) => 0,
        }
    }

    #[doc(hidden)]
    pub fn share(&self) -> Option<u64> {
        match *self {
            Expect::Share(reserved) => Some(reserved),
            Expect::Overdraft(_) | Expect::Adding(_) => Some(0),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wait {
    /// A try, by a call that goes on if it is refused.
    No,
    /// Until it is granted, refused or released: the coordinator keeps the deadline. Not to be sent to
    /// a secondary before the primary's record is durable.
    InLine {
        holding: Holding,
        /// If the line is too long for that, the answer is [`crate::Response::Blocked`] at once.
        within_ms: u32,
        /// What this request was first told, if it is a repeat.
        place: Option<Place>,
    },
    /// Takes the first `limit` keys, in the order given, that are free and as expected.
    Skip { limit: u32 },
    /// Takes nothing, and only says which keys are: [`crate::Response::Free`].
    Peek,
    /// A refusal ends the call.
    Never,
    /// Takes the first of these groups whose keys are all free and as expected, or none.
    First(Box<Groups>),
    /// Takes nothing, for a call that waits at another shard. It is refused if a row is not as expected. Otherwise the answer is
    /// [`crate::Response::Done`], and a write to one of the rows within a second or two brings a [`crate::Notice::Written`].
    Listen,
}

/// Groups of a request's keys, which may overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Groups {
    /// The keys' positions in the request, one group after another.
    pub members: Vec<u32>,
    /// Where each group ends in those.
    pub ends: Vec<u32>,
}

impl Groups {
    /// Makes a group of the members that are in none yet, if there are any.
    pub fn end_group(&mut self) {
        let end = self.members.len() as u32;
        self.ends.extend(Some(end).filter(|&end| end > self.ends.last().copied().unwrap_or(0)));
    }

    /// One whose bounds make no sense is empty.
    pub fn iter(&self) -> impl Iterator<Item = &[u32]> {
        let bounds = std::iter::once(&0).chain(&self.ends).zip(&self.ends);
        bounds.map(|(&start, &end)| self.members.get(start as usize..end as usize).unwrap_or_default())
    }
}

/// Where a request stands among all of a shard's waiters. Lines are in their leader's memory, and form again by this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub term: u64,
    pub number: u64,
}

/// What a waiter holds meanwhile, which decides its part in deadlock detection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holding {
    Nothing,
    /// Perhaps other keys of the same call. It gives back those on higher-numbered shards when it is told that they are
    /// wanted. It can be in a cycle through the rest, but is never the victim.
    SameCall,
    /// Keys from earlier calls, whose sequence numbers went up to this. What the same call has on higher shards is being
    /// given back.
    Earlier(u32),
}

/// Sent once the locks are durable.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Granted {
    /// The request's start timestamp, raised to the last commit that wrote or held one of these keys. From the primary it
    /// is confirmed. One that a secondary raised must be confirmed at the primary before any value is used.
    pub start_ts: Timestamp,
    /// For a request with no start timestamp: `NONE`, or one that the oracle issued while the rows were held. They do
    /// not change up to it, whatever becomes of the transaction. A primary gives it here or in `start_ts`.
    pub fresh: Timestamp,
    /// Unless this is `NONE` the locks are implicit prepares: a commit at or above it may carry their values, with no prewrite.
    pub floor: Timestamp,
    /// One for each key taken, but for shares and weak ones, in the order of the request.
    pub rows: Vec<GrantedRow>,
    /// It waited for another holder.
    pub waited: bool,
    /// Others already wait for one of the keys.
    pub wanted: bool,
}

impl Granted {
    pub fn value_bytes(&self) -> usize {
        self.rows.iter().map(|row| if let Found::Value(value) = &row.value { value.len() } else { 0 }).sum()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GrantedRow {
    /// The key's position in the request.
    pub index: u32,
    pub value: Found,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Found {
    Absent,
    Value(Value),
    /// The reply was full. Get the value at the start timestamp.
    Omitted,
}

/// Gives up keys, and the waiting request, if they came from
/// lower sequence numbers. [`crate::Response::Done`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Release {
    pub txn: Txn,
    pub seq: u32,
    pub keys: Vec<Key>,
    /// Counters, each with what stays reserved if an earlier share is to be kept.
    pub shares: Vec<(Key, Option<u64>)>,
    /// `None` if the application never saw the rows.
    pub unlock: Option<Unlock>,
}

/// For keys that the application gives up. Those of a resumer's hold go once that resumer has detached.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unlock {
    /// Later commits to the rows land above this, so what the transaction has read stays true.
    pub start_ts: Timestamp,
    pub terms: Terms,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Mutation {
    pub key: Key,
    /// `None` deletes.
    pub value: Option<Value>,
    /// Adds this to a counter instead, under a shared lock.
    pub delta: Option<i64>,
    /// The coordinator has been granted this key. Other keys are locked now, without waiting.
    pub held: bool,
    /// Of the value.
    pub ttl: Option<Ttl>,
}

/// The ttl shares a number with `held`. So a write without one has the bytes that earlier releases have stored.
impl Serialize for Mutation {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let last = u64::from(self.ttl.map_or(0, Ttl::get)) << 1 | u64::from(self.held);
        (&self.key, &self.value, self.delta, last).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Mutation {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Mutation, D::Error> {
        let (key, value, delta, last): (_, _, _, u64) = Deserialize::deserialize(deserializer)?;
        Ok(Mutation { key, value, delta, held: last & 1 == 1, ttl: Ttl::new((last >> 1) as u32) })
    }
}

impl Mutation {
    pub fn bytes(&self) -> usize {
        self.key.len() + self.value.as_ref().map_or(0, Value::len)
    }
}

/// Logs intents under their locks, all or none. The primary takes these too, once its record is
/// durable, for writes that do not fit in the commit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prewrite {
    pub txn: Txn,
    pub terms: Terms,
    pub start_ts: Timestamp,
    pub writes: Vec<Mutation>,
}

/// Writes the primary shard's rows and the verdict in one log entry. Sent after every prewrite has
/// been acknowledged. After [`crate::Response::Blocked`] the transaction is still open, and a copy of the request may
/// yet commit it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    pub txn: Txn,
    pub start_ts: Timestamp,
    /// The highest that the prewrites returned and the highest floor of the implicit prepares that it uses, and above the
    /// client's earlier commits.
    pub min_commit: Timestamp,
    pub writes: Vec<Mutation>,
    /// The writes to other shards whose locks are implicit prepares, in the order of the shards.
    pub carried: Vec<(GroupId, Vec<Mutation>)>,
    /// How long the primary may wait for a recent timestamp, which keeps commits in order. Zero if it needs none: the
    /// start timestamp was taken for the commit, or it writes nothing.
    pub patience_ms: u32,
    /// All the other shards that it writes, for the change feed.
    pub others: Vec<GroupId>,
    /// The transaction has no record and nothing on any other shard.
    pub one_shot: bool,
    /// In place of `writes`, for a one-shot commit that has read nothing. They conflict with no version.
    pub packed: Option<Box<crate::PackedWrites>>,
}

/// Renews the listed transactions of one coordinator at their primary. To any other shard it only says that they live.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub coordinator: u64,
    /// The last reading heard from this shard. A lease counts from the earlier of the heartbeat's
    /// arrival and this plus one interval.
    pub reading: LeaseTime,
    pub numbers: Vec<u64>,
    /// More numbers, of transactions that are run for somebody else. Their leases count from no later than
    /// the reading at which that one was last known to be alive.
    pub capped: Vec<(LeaseTime, Vec<u64>)>,
    /// For those of them whose earlier heartbeats no leader is known to have logged.
    pub noted: Vec<(Noted, Vec<u64>)>,
}

/// What a run of [`crate::Response::Noted`] proves of a lease, on its shard's clock: each of those heartbeats arrived within
/// a lease of the one before it. So it stands in for them all, whatever has become of the notes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Noted {
    /// When the first arrived. They count only if the lease still ran then.
    pub since: LeaseTime,
    /// By the last, the lease counts from here.
    pub from: LeaseTime,
}

impl Heartbeat {
    /// Each transaction, with the latest that its lease may count from.
    pub fn listed(&self) -> impl Iterator<Item = (LeaseTime, TxnId)> {
        let capped = self.capped.iter().map(|(cap, numbers)| (*cap, numbers));
        std::iter::once((LeaseTime::MAX, &self.numbers)).chain(capped).flat_map(move |(cap, numbers)| {
            numbers.iter().map(move |&number| (cap, TxnId { coordinator: self.coordinator, number }))
        })
    }

    pub fn noted(&self) -> impl Iterator<Item = (Noted, TxnId)> {
        self.noted.iter().flat_map(|(noted, numbers)| {
            numbers.iter().map(|&number| (*noted, TxnId { coordinator: self.coordinator, number }))
        })
    }
}

/// Reads at `at`, or at a new timestamp from the oracle if that is `NONE`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Get {
    pub at: Timestamp,
    pub keys: Vec<Key>,
}

/// Reads `start..end` of one shard, with `at` as in [`Get`]. With a `limit` of zero it only waits for the whole range's writers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scan {
    pub at: Timestamp,
    pub start: Key,
    pub end: Option<Key>,
    pub limit: u32,
    pub order: crate::Order,
}

/// Checks what a serializable transaction has read on one shard, once all its writes are prewritten.
///
/// [`crate::Response::Conflict`] if a row has had a commit since, and [`crate::Response::Blocked`] if another is committing one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Verify {
    /// `None` if it has locked and written nothing.
    pub txn: Option<TxnId>,
    pub start_ts: Timestamp,
    /// As in [`Get`]. It must have been issued after the prewrites.
    pub at: Timestamp,
    pub ranges: crate::Ranges,
}
