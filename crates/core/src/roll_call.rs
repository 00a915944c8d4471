//! How a repaired group asks every shard's leader, until each has answered.

use crate::machine::{GroupMessage, Output, Route};
use leasehold_proto::GroupId;
use std::collections::BTreeSet;

const ASK_AGAIN_MICROS: u64 = 200_000;

pub struct RollCall {
    /// The first term after the loss. Answers echo it, so none is from before.
    pub term: u64,
    awaited: BTreeSet<GroupId>,
    ask_at: u64,
}

impl RollCall {
    pub fn new(term: u64, shards: usize) -> RollCall {
        RollCall { term, awaited: (0..shards as GroupId).collect(), ask_at: 0 }
    }

    /// The questions that are due.
    pub fn ask(&mut self, micros: u64, question: GroupMessage) -> Vec<Output> {
        if micros < self.ask_at {
            return Vec::new();
        }
        self.ask_at = micros + ASK_AGAIN_MICROS;
        self.awaited.iter().map(|&shard| Output::Group(shard, Route::Leader, question.clone())).collect()
    }

    /// Returns whether all have answered now.
    pub fn answered(&mut self, shard: GroupId, term: u64) -> bool {
        term == self.term && self.awaited.remove(&shard) && self.awaited.is_empty()
    }

    /// For the operator.
    pub fn awaited(&self) -> String {
        let (first, more) = (self.awaited.first().copied().unwrap_or(0), self.awaited.len().saturating_sub(1));
        if more > 0 { format!("shard {first} and {more} more") } else { format!("shard {first}") }
    }
}
