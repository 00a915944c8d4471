//! Which snapshots may show versions that a restore had yet to replace.
//!
//! Invariant: they cover the time from the start of a [`Replay`] to its end.
//!
//! The backup's base has a seat free, and a later commit sells it. The restore writes both in turn, and nobody may see the first.

use leasehold_proto::{Replay, Timestamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Superseded {
    last: Option<Replay>,
    /// When the first began whose snapshots may still be read.
    since: Option<Timestamp>,
}

impl Superseded {
    pub fn apply(&mut self, replay: Replay) {
        self.last = self.last.max(Some(replay));
        if self.is_replaying() {
            self.since.get_or_insert(replay.owner);
        }
    }

    /// Once no snapshot before `oldest` can be read.
    pub fn forget_before(&mut self, oldest: Timestamp) {
        self.since = self.since.filter(|_| self.ends_after(oldest));
    }

    pub fn is_replaying(&self) -> bool {
        self.last.is_some_and(|last| last.ended_at.is_none())
    }

    pub fn affects(&self, at: Timestamp) -> bool {
        self.since.is_some_and(|since| since <= at) && self.ends_after(at)
    }

    fn ends_after(&self, at: Timestamp) -> bool {
        self.last.is_some_and(|last| last.ended_at.is_none_or(|end| at < end))
    }
}
