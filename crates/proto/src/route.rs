//! What a leader tells coordinators about the way to it, and about how much they may have on that way.

use crate::{NodeId, Response, Writes};
use serde::{Deserialize, Serialize};

/// A call, or the rows of a reply, of this size needs a reservation with the leader.
pub const LARGE_BYTES: usize = 64 << 10;

/// What a call takes of a window beside its own bytes: its packets, its answer and its copies to the followers.
pub const CALL_BYTES: u32 = 1_024;

/// For each group, a coordinator draws one of this many buckets.
pub const ROUTING_BUCKETS: u8 = 120;

/// Which replica each coordinator should send its calls to, and how many at a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ways {
    pub leader: NodeId,
    /// Each with how many buckets it takes. The first takes the lowest and the second the highest, so a change to one of
    /// them moves nobody else.
    pub followers: [(NodeId, u8); 2],
    /// While the leader's link is full: the bytes of unanswered calls that each may have. One call always fits.
    pub window: Option<u32>,
    /// What the leader would refuse, and need not be sent.
    pub shed: crate::shed::Shed,
    /// New work waits at the leader, so a slow answer is no sign of a queue in the network.
    pub has_backlog: bool,
    /// Why it refuses what it does.
    pub cause: crate::format::Since<8, crate::Overload>,
}

impl Ways {
    pub fn straight_to(leader: NodeId) -> Ways {
        Ways { leader, ..Ways::default() }
    }

    pub fn of(&self, bucket: u8) -> NodeId {
        match self.followers {
            [(first, buckets), _] if bucket < buckets => first,
            [_, (second, buckets)] if bucket >= ROUTING_BUCKETS.saturating_sub(buckets) => second,
            _ => self.leader,
        }
    }
}

impl Response {
    /// The size of a read's answer, if it is large.
    pub fn large_read(&self) -> Option<u32> {
        let bytes = match self {
            Response::Values { values, .. } => values.iter().flatten().map(|value| value.len()).sum(),
            Response::Rows { rows, .. } => rows.iter().map(|(key, value)| key.len() + value.len()).sum(),
            Response::Writes(Writes { writes, .. }) => {
                writes.iter().map(|(_, key, value)| key.len() + value.as_ref().map_or(0, |value| value.len())).sum()
            }
            _ => 0,
        };
        (bytes >= LARGE_BYTES).then_some(bytes as u32)
    }
}
