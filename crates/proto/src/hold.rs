//! The requests that hand a transaction from one coordinator to another. Each is harmless when it arrives late or twice.

use crate::{Bytes, LeaseTime, Timestamp, Txn, TxnId};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// To the primary: keeps a part of the coordinator's state in the record, and with the last part stops taking
/// heartbeats. To another shard: says only that the lease may end this soon. [`crate::Response::Done`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Detach {
    pub txn: Txn,
    /// As in [`crate::Lock::seq`]. Each part has its own.
    pub seq: u32,
    /// The last reading heard from the shard. The time to live counts as a lease does.
    pub reading: LeaseTime,
    pub ttl_ms: u32,
    /// The shard keeps this snapshot, since no coordinator will.
    pub start_ts: Timestamp,
    /// Counted from zero.
    pub part: u32,
    /// The shard does not look inside.
    pub saved: Bytes,
    /// With the last part: what a resumer must know.
    pub secret: Option<u128>,
}

/// To the primary: takes a detached transaction over, and fetches a part of its state. [`crate::Response::Resumed`],
/// or [`crate::Response::NotDetached`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resume {
    pub txn: TxnId,
    pub secret: u128,
    /// A name of the resumer's own that it uses for nothing else. It tells a repeat from a rival.
    pub nonce: TxnId,
    pub reading: LeaseTime,
    pub part: u32,
    /// As in [`crate::Open::address`].
    pub address: Option<SocketAddr>,
}

/// Sent once the new owner is durable.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resumed {
    pub lease_ms: u32,
    /// No lower than any sequence number that the transaction has used.
    pub seq: u32,
    pub saved: Bytes,
    pub is_last: bool,
}
