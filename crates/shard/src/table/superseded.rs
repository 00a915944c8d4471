//! Which snapshots show a state that a restore had yet to replace.
//!
//! Invariant: they cover the time from the start of each [`Replay`] to its end.
//!
//! A sold seat is absent at first. The backup's base then has it free, and a later commit sells it. Nobody may see the first two.

use leasehold_proto::{Replay, Timestamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Superseded {
    last: Option<Replay>,
    /// Those whose snapshots may still be read, in order. Each has the first of its owners.
    spans: Vec<Replay>,
}

impl Superseded {
    pub fn apply(&mut self, replay: Replay) {
        if Some(replay) <= self.last {
            return;
        }
        self.last = Some(replay);
        if let Some(open) = self.spans.last_mut().filter(|span| span.ended_at.is_none()) {
            open.ended_at = replay.ended_at;
            open.writes_once &= replay.writes_once;
        } else if replay.ended_at.is_none() {
            self.spans.push(replay);
        }
    }

    /// Once no snapshot before `oldest` can be read.
    pub fn forget_before(&mut self, oldest: Timestamp) {
        self.spans.retain(|span| ends_after(span, oldest));
    }

    pub fn is_replaying(&self) -> bool {
        self.last.is_some_and(|last| last.ended_at.is_none())
    }

    pub fn is_closed_by(&self, owner: Timestamp) -> bool {
        self.last.is_some_and(|last| (last.owner, last.ended_at) == (owner, None))
    }

    /// Whether rows may be missing.
    pub fn affects(&self, at: Timestamp) -> bool {
        self.around(at).next().is_some()
    }

    /// Whether those that are there may be old, too.
    pub fn has_old_versions(&self, at: Timestamp) -> bool {
        self.around(at).any(|span| !span.writes_once)
    }

    fn around(&self, at: Timestamp) -> impl Iterator<Item = &Replay> {
        self.spans.iter().filter(move |span| span.owner < at && ends_after(span, at))
    }
}

fn ends_after(span: &Replay, at: Timestamp) -> bool {
    span.ended_at.is_none_or(|end| at < end)
}
