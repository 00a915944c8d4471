//! The requests that hand a transaction from one coordinator to another. Each is harmless when it arrives late or twice.
//!
//! A detached transaction is a *hold*. It never acts again. Each *resumer* is a transaction of its own at the same primary,
//! which may use the hold's locks, and whose commit is the hold's too.

use crate::format::Since;
use crate::{Bytes, Key, LeaseTime, Mutation, Timestamp, Txn, TxnId, Value};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// What a shard other than the primary must know of a transaction that is not an ordinary one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    pub resumes: Option<Turn>,
    /// Its primary may end it while its lease is being renewed.
    pub has_max_hold: bool,
    /// Which attempt at its work it is. It ends earlier ones that are in its way.
    pub attempt: Option<Nonce>,
}

impl Terms {
    /// Whether it lasts for as long as its coordinator renews it.
    pub fn is_ordinary(&self) -> bool {
        self.resumes.is_none() && !self.has_max_hold
    }
}

/// One resumer's turn at a hold. It proves that all earlier resumers have been rolled back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turn {
    pub hold: TxnId,
    pub number: u32,
    /// For the earlier resumers' rollbacks.
    pub floor: Timestamp,
}

/// Before a detach, to every shard that the transaction has used: keeps for the hold all that its commit will need.
/// A resumer's hold gets that only with the verdict [`crate::AbortReason::Detached`].
/// After this the transaction must be detached or rolled back. [`crate::Response::Done`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prepare {
    pub txn: Txn,
    pub terms: Terms,
    /// The deltas that the commit will add, and from a resumer the keys that it holds. None has a value.
    pub rows: Vec<Mutation>,
    /// How many rows the commit will write on the shard, and their size.
    pub writes: u32,
    pub write_bytes: u32,
    pub ttl_ms: u32,
    pub publish: Since<8, Option<Box<Publish>>>,
    /// What is saved counts on no reservation beyond each delta's debit, so the hold keeps no more than that.
    pub nets: Since<8, bool>,
}

/// Rows that a shard is to show for as long as the hold has their keys. A first detach is answered once they are written.
/// A resumer's are written after its verdict. [`crate::Response::Unexpected`] if a key has a committed row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Publish {
    /// The request counts as a read of the keys at this timestamp.
    pub start_ts: Timestamp,
    /// Empty if a resumer only withdraws rows here.
    pub rows: Vec<(Key, Value)>,
    /// With this, a first detach is answered by [`crate::Response::Published`].
    pub order: Since<9, Option<PublishOrder>>,
}

/// Puts the commit of published rows after those that were acknowledged before, as in a [`crate::Commit`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PublishOrder {
    pub above: Timestamp,
    pub patience_ms: u32,
}

impl Publish {
    /// The rows are committed above this.
    pub fn floor(&self) -> Timestamp {
        self.order.0.map_or(self.start_ts, |order| order.above.max(self.start_ts))
    }
}

impl Prepare {
    pub fn order(&self) -> Option<PublishOrder> {
        self.publish.0.as_ref()?.order.0
    }

    pub fn published(&self) -> &[(Key, Value)] {
        self.publish.0.as_ref().map_or(&[], |publish| &publish.rows)
    }
}

/// To the primary: keeps a part of the coordinator's state in the record, and with the last part stops taking
/// heartbeats. [`crate::Response::Done`], but a resumer's last part ends it as [`crate::AbortReason::Detached`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Detach {
    pub txn: Txn,
    /// As in [`crate::Lock::seq`]. Each part has its own.
    pub seq: u32,
    /// The last reading heard from the shard. The time to live counts as a lease does.
    pub reading: LeaseTime,
    pub ttl_ms: u32,
    /// What the owner has read is true up to here, so a resumer's rollback is no lower.
    pub start_ts: Timestamp,
    /// Counted from zero.
    pub part: u32,
    /// The shard looks only for [its keys](crate::Permissions::covers_saved), and only for a limited resumer.
    pub saved: Bytes,
    /// With the last part: what a resumer must show. From format 8 on it is a hash of its handle's secret.
    pub secret: Option<u128>,
    /// With the last part: all the rows that the hold publishes.
    pub published: Since<8, Vec<(Key, Value)>>,
}

/// To the primary of a key's [publisher](crate::Request::Publisher): [`crate::Response::Found`], once a first detach has
/// ended, or [`crate::Response::BeyondPrefixes`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FindHold {
    pub hold: TxnId,
    pub key: Key,
    /// As in [`ExtendHold::prefixes`].
    pub prefixes: Vec<Key>,
}

/// All of one detach, which is the hold's latest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Basket {
    pub value: Value,
    pub left_ms: u64,
    /// As in [`Detach::secret`].
    pub secret: u128,
}

/// To the primary: keeps the hold for at least so long, whether or not it is resumed. [`crate::Response::Extended`], or as
/// a [`Resume`] is refused.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExtendHold {
    pub hold: TxnId,
    pub secret: u128,
    /// As in [`Detach::reading`].
    pub reading: LeaseTime,
    pub ttl_ms: u32,
    /// The application's. A node puts those of its caller's certificate in their place, if that has any.
    pub prefixes: Vec<Key>,
    /// It starts the last detach's ttl again, in place of `ttl_ms`. So a later detach may still bring the end nearer.
    pub restarts: Since<8, bool>,
}

/// Tells the repeat of a resume or of some work, through any coordinator, from a rival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nonce {
    /// Drawn by the caller, for one resume or run.
    pub random: u64,
    /// A repeat takes the place of the attempts before it, and a resume also of one with the same number.
    pub attempt: u32,
}

/// To the primary: opens a resumer, and fetches a part of the hold's state. [`crate::Response::Resumed`],
/// [`crate::Response::NotDetached`], [`crate::Response::Replaced`], [`crate::Response::BeyondPrefixes`], the hold's
/// verdict, or [`crate::Response::LockLost`] if this resumer has ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resume {
    pub hold: TxnId,
    pub secret: u128,
    pub txn: TxnId,
    pub nonce: Option<Nonce>,
    pub reading: LeaseTime,
    pub part: u32,
    /// As in [`crate::Open::address`].
    pub address: Option<SocketAddr>,
    /// Those of the caller's certificate, which the server fills in.
    pub prefixes: Vec<Key>,
}

/// Sent once the resumer's record is durable.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resumed {
    pub lease_ms: u32,
    /// What is left of it.
    pub max_hold_ms: Option<u64>,
    pub turn: Turn,
    /// The resumer's, which the oracle issued after the request had arrived. `NONE` if the oracle is away.
    pub start_ts: Timestamp,
    pub saved: Bytes,
    pub is_last: bool,
    /// As in [`Detach::published`].
    pub published: Since<8, Vec<(Key, Value)>>,
}
