//! The client's side of the protocol, as a state machine with no sockets, clocks or randomness.
//!
//! After each call into a [`Coordinator`], drain [`Coordinator::poll`], and call
//! [`Coordinator::tick`] by [`Coordinator::next_tick`].

mod api;
mod chunk;
mod contention;
mod coordinator;
mod cursor;
mod error;
mod feed;
mod hangs;
mod heartbeats;
mod hold_handle;
mod last_commit;
mod memory;
mod offers;
mod ops;
mod permit;
mod replan;
mod retry;
mod router;
mod secret;
mod subscription;
mod token;
mod txn;
mod world;

pub use api::*;
pub use coordinator::Coordinator;
pub use cursor::Cursor;
pub use error::Error;
pub use feed::{Committed, FEED_IDLE, FEED_PAUSE, Feed, FeedCall};
pub use hangs::{RuntimeId, RuntimeState};
pub use hold_handle::HoldHandle;
pub use last_commit::LastCommit;
pub use memory::{Memory, Room};
pub use offers::Offers;
pub use retry::{Retry, RetryBudget};
pub use subscription::Subscription;
pub use token::{Doubt, Token};

/// Most transactions have so few that they need no allocation.
type Shards = smallvec::SmallVec<[leasehold_proto::GroupId; 4]>;
