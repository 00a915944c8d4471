//! Finds where timestamps stood, after an operator has accepted that the end of the meta group's log is lost.
//!
//! Invariant: the oracle issues nothing between such a repair and an answer from every shard's leader.
//!
//! The lost entries may have raised the oracle's bound by any amount, so only the shards know.

use crate::machine::{GroupMessage, Output, Route};
use leasehold_proto::{GroupId, Timestamp};
use std::collections::BTreeSet;

const ASK_AGAIN_MICROS: u64 = 200_000;

/// A client may hold a timestamp that no shard has seen. Shards ask the oracle every few seconds, so it is not this
/// much later.
const MARGIN_MICROS: u64 = 60_000_000;

pub struct Repair {
    /// The first term after the loss. Answers echo it, so none is from before.
    pub term: u64,
    awaited: BTreeSet<GroupId>,
    highest: Timestamp,
    ask_at: u64,
}

impl Repair {
    pub fn new(term: u64, shards: usize) -> Repair {
        Repair { term, awaited: (0..shards as GroupId).collect(), highest: Timestamp::NONE, ask_at: 0 }
    }

    pub fn ask(&mut self, micros: u64, outputs: &mut Vec<Output>) {
        if micros >= self.ask_at {
            self.ask_at = micros + ASK_AGAIN_MICROS;
            let ask = |&shard| Output::Group(shard, Route::Leader, GroupMessage::AskHighest { repair: self.term });
            outputs.extend(self.awaited.iter().map(ask));
        }
    }

    /// After the last answer, returns the timestamp to go on above.
    pub fn answered(&mut self, shard: GroupId, highest: Timestamp) -> Option<Timestamp> {
        self.awaited.remove(&shard);
        self.highest = self.highest.max(highest);
        self.awaited.is_empty().then(|| Timestamp::from_tick(self.highest.tick() + MARGIN_MICROS))
    }

    /// For the operator.
    pub fn waiting(&self) -> String {
        let (first, more) = (self.awaited.first().copied().unwrap_or(0), self.awaited.len().saturating_sub(1));
        let more = if more > 0 { format!(" and {more} more") } else { String::new() };
        format!(
            "after accept-risk it issues no timestamp until every shard has a leader; it waits for shard {first}{more}"
        )
    }
}
