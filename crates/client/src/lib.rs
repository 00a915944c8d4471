//! The client of Leasehold, a transactional key-value store whose row locks are leases.
//!
//! ```no_run
//! # async fn checkout() -> Result<(), leasehold::Error> {
//! use leasehold::Expect::Absent;
//!
//! let db = leasehold::Client::connect(["127.0.0.1:7400"]).await?;
//! let mut txn = db.begin().await?; // heartbeats run by themselves
//! txn.lock_if([("seat/{show42}/A-17", Absent)]).await?; // only while nobody has bought it
//! txn.put("seat/{show42}/A-17", "ann");
//! txn.commit().await?; // dropping txn would roll back
//! # Ok(()) }
//! ```
//!
//! A client renews its leases for as long as its process runs, however busy the application is. It stops only for a
//! transaction whose tokio runtime has hung for longer than [`ClientBuilder::hang_timeout`].

mod builder;
mod causes;
mod client;
mod dial;
mod driver;
mod engine;
mod failures;
mod holds;
mod link;
mod load;
mod own;
mod past;
mod pool;
mod portions;
mod redials;
mod refusals;
mod run;
mod runtime;
mod session;
mod snapshot;
mod socket;
#[cfg(feature = "testing")]
pub mod testing;
mod trace;
mod transaction;
mod trust;
mod watch;
mod watchdog;

pub use builder::ClientBuilder;
pub use client::Client;
pub use holds::FoundHold;
pub use leasehold_coordinator::{Committed, Cursor, Error, HoldHandle, Lease, Outcome, Stats, Token};
#[doc(hidden)]
pub use leasehold_coordinator::{Doubt, Retry, Room};
pub use leasehold_proto as proto;
pub use leasehold_proto::{AbortReason, Bytes, Expect, Holder, Key, NamedSnapshot, Overload, Timestamp, Value, limits};
pub use load::Loader;
pub use own::ClusterTimestamp;
pub use past::At;
#[doc(hidden)]
pub use portions::{Called, Portion};
pub use run::Attempt;
pub use snapshot::{Page, Pages, Range, Snapshot};
pub use trace::Waited;
pub use transaction::{Locking, Transaction, TxnOptions};
pub use watch::{Consumer, Since, Stall, Watch, WatchMemory, WatchOptions};

pub type Result<T, E = Error> = std::result::Result<T, E>;
