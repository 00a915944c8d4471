//! Keeps a client's commits in order, whichever of its coordinators runs them.
//!
//! Invariant: a commit that starts after another's acknowledgement lands above it.

use leasehold_proto::{Issued, Timestamp};
use std::sync::{Mutex, PoisonError};

/// The highest commit that any of the coordinators which share this has heard of. It comes with a node's word that
/// the oracle has got that far, so that no shard has to ask.
#[derive(Debug, Default)]
pub struct LastCommit(Mutex<(Timestamp, Issued)>);

impl LastCommit {
    pub fn timestamp(&self) -> Timestamp {
        self.get().0
    }

    pub(crate) fn get(&self) -> (Timestamp, Issued) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn raise(&self, at: Timestamp, issued: Issued) {
        let mut last = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        *last = (at.max(last.0), issued.max(last.1));
    }
}
