//! How a reactor has a call's rows read by other threads, so that it never waits for the disk itself.
//!
//! Invariant: each read that is begun comes back once, in any order, and the driver then wakes the reactor.

use crate::contract::Caller;
use leasehold_proto::{GroupId, Request};

pub struct Read {
    /// These two tell the reactor which call it was.
    pub caller: Caller,
    pub ticket: u64,
    pub group: GroupId,
    /// A call of the change feed comes back with what was read. For the others that is only cached.
    pub request: Request,
}

impl Read {
    pub fn is_of_feed(&self) -> bool {
        self.request.is_for_feed()
    }
}

/// Belongs to one reactor.
pub trait ReadAhead: Send {
    /// Whether serving this may have to wait for the disk. It is asked once about each call that a leader serves.
    fn wants(&mut self, micros: u64, group: GroupId, request: &Request) -> bool;

    /// `page_bytes`: the size at which reads now end their answers.
    fn begin(&mut self, read: Read, page_bytes: usize);

    fn next_done(&mut self) -> Option<Read>;
}
