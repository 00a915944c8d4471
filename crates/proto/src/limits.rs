//! What the store accepts. Coordinators refuse early; nodes check again.

use crate::LeaseTime;

pub const MAX_KEY_BYTES: usize = 4 << 10;
/// Of a range. The key that follows the longest key is one byte longer.
pub const MAX_BOUND_BYTES: usize = MAX_KEY_BYTES + 1;
pub const MAX_VALUE_BYTES: usize = 1 << 20;
pub const MAX_LOCKS: usize = 100_000;
/// The keys that a transaction adds to or takes from.
pub const MAX_COUNTERS: usize = 4_096;
/// The keys that a transaction has locked or written.
pub const MAX_KEYS_BYTES: usize = 64 << 20;
pub const MAX_WRITE_BYTES: usize = 64 << 20;
/// A coordinator keeps the values of locked rows: this much for one transaction, and for all of them.
pub const MAX_LOCKED_BYTES: usize = 256 << 20;
pub const MAX_CLIENT_LOCKED_BYTES: usize = 1 << 30;
/// A coordinator keeps what was read without a lock, to refresh it: this much for one transaction, and for all of them.
pub const MAX_READ_SET_BYTES: usize = 4 << 20;
pub const MAX_CLIENT_READ_SET_BYTES: usize = 256 << 20;
/// A detached transaction's writes, with the rows that it has locked and read.
pub const MAX_DETACHED_BYTES: usize = 128 << 20;
/// The rows that one hold publishes, and the size of their keys and values.
pub const MAX_PUBLISHED_ROWS: usize = 1_024;
pub const MAX_PUBLISHED_BYTES: usize = 256 << 10;
/// Only so many of a transaction's locks on a shard are implicit prepares, and a commit carries only so many bytes for them.
pub const MAX_IMPLICIT_PREPARES: usize = 256;
pub const MAX_CARRIED_BYTES: usize = 256 << 10;
/// The transactions in a question that a client relays between shards, and in its answer.
pub const MAX_ASKED: usize = 1_024;
/// One of the groups of which a call locks the first: its keys, and those with the values that it expects.
pub const MAX_GROUP_KEYS: usize = 1_024;
pub const MAX_GROUP_BYTES: usize = 2 << 20;
/// Each costs a read of the store, and other requests wait meanwhile.
pub const MAX_REQUEST_KEYS: usize = 4_096;
pub const MAX_NAME_BYTES: usize = 128;

pub const MIN_LEASE_MS: u32 = 2_000;
pub const DEFAULT_LEASE_MS: u32 = 5_000;
pub const MAX_LEASE_MS: u32 = 600_000;
/// Of a detach or an extension.
pub const MAX_TTL_MS: u32 = 86_400_000;
pub const MAX_ROW_TTL_DAYS: u32 = 3_650;

/// Keys and values are split into messages of about this size. One row may take a message past it.
pub const CHUNK_BYTES: usize = 1 << 20;
/// What each row costs a shard beyond its bytes. It bounds the rows, and so the work, of one message.
pub const ROW_BYTES: usize = 1_024;

/// A longer list, of transactions or anything else, is split over several messages.
pub const MAX_ITEMS: usize = 16_384;

/// The largest frame between a client and a node.
pub const MAX_FRAME_BYTES: usize = 16 << 20;

/// How often a lease of this length is renewed.
pub fn heartbeat_interval_ms(lease_ms: u32) -> u64 {
    u64::from(lease_ms / 5).min(1_000)
}

/// The longest round trip with which a lease of this length is promised to be kept.
pub fn longest_round_trip_ms(lease_ms: u32) -> u64 {
    u64::from(lease_ms / 5)
}

/// When a lease starts for a message that echoed `reading`. Being delayed buys it no time.
pub fn counts_from(lease_ms: u32, reading: LeaseTime, arrived: LeaseTime) -> LeaseTime {
    arrived.min(reading.saturating_add(heartbeat_interval_ms(lease_ms)))
}

/// For this long after a record is opened or a commit comes, a shard keeps a recent timestamp at hand.
pub const KEEP_RECENT_MS: u64 = 250;

/// A published version has this ttl, and is in no expiry queue. So it expires only once it has been restored from a backup.
pub const PUBLISHED_TTL: crate::Ttl = crate::Ttl::new(1).unwrap();
