//! What all of a client's transactions keep in memory, however many coordinators run them.

use leasehold_proto::limits::{MAX_CLIENT_LOCKED_BYTES, MAX_CLIENT_READ_SET_BYTES, MAX_VALUE_BYTES};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

#[derive(Debug, Default)]
pub struct Memory {
    pub(crate) locked_values: Bytes,
    pub(crate) read_sets: Bytes,
    pub(crate) resumed: Option<ResumeMemory>,
    limits: Limits,
}

#[derive(Debug)]
struct Limits {
    locked_values: usize,
    /// On `read_sets`, for the values that were read, and for the keys, without which a commit may fail.
    read_values: usize,
    read_keys: usize,
    /// A transaction may have this much of each, whatever the others have.
    assured: usize,
}

impl Default for Limits {
    fn default() -> Limits {
        let (locked_values, read) = (MAX_CLIENT_LOCKED_BYTES, MAX_CLIENT_READ_SET_BYTES);
        Limits { locked_values, read_values: read, read_keys: read, assured: 0 }
    }
}

impl Memory {
    /// For all the clients of a gateway that has these `bytes` for its requests.
    pub fn of_gateway(bytes: usize) -> Memory {
        let locked_values = (bytes / 2).max(4 * MAX_VALUE_BYTES);
        let limits = Limits { locked_values, read_values: bytes / 8, read_keys: bytes / 4, assured: 64 << 10 };
        Memory { resumed: Some(ResumeMemory::new(bytes)), limits, ..Memory::default() }
    }

    /// Each of these three takes what a transaction has, which has been counted but for `more`.
    pub(crate) fn fits_locked_values(&self, own: usize) -> bool {
        own <= self.limits.assured || self.locked_values.get() <= self.limits.locked_values
    }

    pub(crate) fn fits_read_values(&self, own: usize, more: usize) -> bool {
        own + more <= self.limits.assured || self.read_sets.get() + more <= self.limits.read_values
    }

    pub(crate) fn fits_read_keys(&self, own: usize) -> bool {
        own <= self.limits.assured || self.read_sets.get() <= self.limits.read_keys
    }
}

/// Bounds what a get or a scan holds of the shards' replies. Past that it fails as overloaded, and has read nothing.
pub trait Room: Send + Sync {
    fn fits(&self, bytes: usize) -> bool;
}

impl std::fmt::Debug for dyn Room {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Room")
    }
}

/// Bounds what large holds bring along to their resumers, in all the clients that share it. A hold is let in while any
/// of it is free, so none is too large.
#[derive(Clone, Debug)]
pub(crate) struct ResumeMemory {
    limit: usize,
    used: Arc<Bytes>,
}

impl ResumeMemory {
    fn new(limit: usize) -> ResumeMemory {
        ResumeMemory { limit, used: Arc::default() }
    }

    pub(crate) fn take(&self, bytes: usize) -> Option<Share> {
        self.used.0.fetch_update(Relaxed, Relaxed, |used| (used < self.limit).then_some(used + bytes)).ok()?;
        Some(Share { bytes, of: self.used.clone() })
    }
}

/// Goes back when it is dropped.
pub(crate) struct Share {
    bytes: usize,
    of: Arc<Bytes>,
}

impl Share {
    pub fn resize(&mut self, bytes: usize) {
        self.of.add(bytes);
        self.of.remove(std::mem::replace(&mut self.bytes, bytes));
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.of.remove(self.bytes);
    }
}

#[derive(Debug, Default)]
pub(crate) struct Bytes(AtomicUsize);

impl Bytes {
    pub fn get(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub fn add(&self, bytes: usize) {
        self.0.fetch_add(bytes, Relaxed);
    }

    pub fn remove(&self, bytes: usize) {
        self.0.fetch_sub(bytes, Relaxed);
    }
}
