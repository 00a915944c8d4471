//! What all of a client's transactions keep in memory, however many coordinators run them.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

#[derive(Debug, Default)]
pub struct Memory {
    pub(crate) locked_values: Bytes,
    pub(crate) read_sets: Bytes,
    pub(crate) resumed: Option<ResumeMemory>,
}

impl Memory {
    pub fn new(resumed: Option<ResumeMemory>) -> Memory {
        Memory { resumed, ..Memory::default() }
    }
}

/// Bounds what large holds bring along to their resumers, in all the clients that share it. A hold is let in while any
/// of it is free, so none is too large.
#[derive(Clone, Debug)]
pub struct ResumeMemory {
    limit: usize,
    used: Arc<Bytes>,
}

impl ResumeMemory {
    pub fn new(limit: usize) -> ResumeMemory {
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
