//! A node as a state machine with no sockets, threads, clocks or randomness of its own. The server
//! and the simulator drive the same code.

mod format;
pub mod frozen;
pub mod machine;
pub mod meta;
mod migrate;
pub mod node;
pub mod prefetch;
pub mod range_set;
pub mod retention;
mod roll_call;
pub mod rows;
pub mod shard;
mod timing;
pub mod write_batch;
