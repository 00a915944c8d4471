//! What a node shares with the state machines that it replicates: their [contract], the messages between groups, the timers
//! that a promise rests on, and the traits of storage. Nothing here has a socket, a thread or a clock.

pub mod birth;
pub mod contract;
pub mod disk;
pub mod format;
pub mod holes;
pub mod incarnation;
pub mod inquiry;
pub mod old_map;
pub mod position;
pub use leasehold_proto::prefetch;
pub mod probe;
pub mod range_set;
pub mod read_ahead;
pub mod receipts;
pub mod retention;
pub mod roll_call;
pub mod rows;
pub mod timing;
pub mod write_batch;
