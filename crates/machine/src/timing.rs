//! The timers that a promise rests on, in microseconds.
//!
//! A silent coordinator's lock comes free within its lease plus [`FREED_WITHIN`], even if the leader of its primary's
//! shard and the leader of the row's shard both fail just as the lease ends:
//!
//! ```text
//! lease ends   new leader at the primary   rollback   new leader at the row   next waiter has the lock
//!     |------------ FAILOVER ------------|-- GRACE --|------ FAILOVER ------|------- MESSAGES -------|
//!                     700 ms                200 ms            700 ms                   400 ms
//! ```
//!
//! Timers that only cost speed stay beside the code that uses them.

pub const MS: u64 = 1_000;

/// How often a node looks at its timers.
pub const TICK: u64 = 10 * MS;

/// Between two Raft heartbeats.
pub const HEARTBEAT: u64 = 5 * TICK;

/// A follower that hears no leader for this long stands for election. A leader that hears no majority resigns.
pub const ELECTION_TIMEOUT: u64 = 6 * HEARTBEAT;

/// Each follower stands this much later than the one before it in the map, so that votes are rarely split.
pub const STAGGER: u64 = 4 * TICK;

/// A WAL or a store that makes no progress for this long has stalled, and its leaders transfer their groups.
pub const STALL: u64 = ELECTION_TIMEOUT;

/// A reactor does not run on once some of its clients' sockets have not been served for this long.
pub const SOCKETS_OVERDUE: u64 = 2 * HEARTBEAT;

/// A link that brings no answer for this long is down. There is still time to go round it before anybody stands.
pub const LINK_TIMEOUT: u64 = ELECTION_TIMEOUT / 2;

/// A leader that hears no majority for this long says so in its messages, which then put off no election.
pub const DOUBT: u64 = 4 * HEARTBEAT;

/// The longest that a group with a majority goes without a leader. At worst the leader's links lose its followers' large
/// packets, which takes a while to make it deaf. It then doubts, and they miss its resignation and wait out their timeout.
pub const FAILOVER: u64 = LINK_TIMEOUT + DOUBT + ELECTION_TIMEOUT + STAGGER + TICK;

/// A leader that is new, or has stood still, collects forwarded lease heartbeats for this long before it expires anything.
pub const GRACE: u64 = 4 * HEARTBEAT;

/// A group that has had no leader for this long has lacked a majority. No handoff is promised then.
pub const OUTAGE: u64 = 1_000 * MS;

/// The grace after an outage. Shorter than any lease, so it delays the end of none that has been renewed since.
pub const OUTAGE_GRACE: u64 = 1_500 * MS;

/// What is left for the round trips and syncs of the rollback, the watch and the grant.
const MESSAGES: u64 = 400 * MS;

pub const FREED_WITHIN: u64 = FAILOVER + GRACE + FAILOVER + MESSAGES;

const _: () = assert!(OUTAGE > FAILOVER);
const _: () = assert!(FREED_WITHIN == 2_000 * MS);
