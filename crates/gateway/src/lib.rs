//! The gateway: the Rust client behind a gRPC API. It keeps nothing but its open transactions.
//!
//! The API is documented in `proto/leasehold/v1/gateway.proto`.

mod answer;
mod arriving;
mod audit;
mod backlog;
mod backoff;
mod calls;
pub mod command;
mod connection;
mod encoded;
mod finish;
mod group;
mod kept;
mod lease;
mod link;
mod long_lock;
mod metrics;
mod multiplex;
mod observers;
mod outbox;
mod pieces;
mod read_room;
mod reads;
mod scans;
mod service;
mod silence;
mod snapshot;
mod stream_audit;
mod succession;
mod traces;
mod transact;
mod turns;
mod watch;
mod window;
mod worker;

/// The API's messages and client.
#[allow(clippy::doc_lazy_continuation)]
pub mod api {
    tonic::include_proto!("leasehold.v1");

    pub(crate) const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");
}

#[allow(clippy::doc_lazy_continuation)]
mod server {
    include!(concat!(env!("OUT_DIR"), "/server/leasehold.v1.rs"));
}

fn locked<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
