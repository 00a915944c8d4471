//! The messages that coordinators and nodes exchange, and the limits that both enforce.
//!
//! Messages are encoded by position, so any change to them needs a gate from [`mod@format`].

mod admin;
mod call;
pub mod counter;
mod damage;
mod feed;
pub mod format;
pub mod frames;
mod free_space;
mod hold;
mod ids;
mod inspect;
pub mod limits;
mod map;
mod order;
mod overload;
mod packed;
mod permissions;
mod pins;
pub mod prefetch;
pub mod restore;
mod route;
mod saved;
pub mod shed;
mod snapshot;
pub mod tolerance;
mod txn;
pub mod wire;

pub use admin::*;
pub use bytes::Bytes;
pub use call::*;
pub use damage::*;
pub use feed::*;
pub use format::{Build, Format};
pub use free_space::*;
pub use hold::*;
pub use ids::*;
pub use inspect::*;
pub use map::*;
pub use order::*;
pub use overload::Overload;
pub use packed::*;
pub use permissions::*;
pub use pins::*;
pub use route::*;
pub use snapshot::*;
pub use txn::*;
