//! How a recovered group asks every shard's leader, until each has answered.

use crate::contract::{GroupMessage, Output, Route};
use leasehold_proto::{GroupId, Layout};
use std::collections::BTreeSet;

const ASK_AGAIN_MICROS: u64 = 200_000;

pub struct RollCall {
    /// The first term after the loss. Answers echo it, so none is from before.
    pub term: u64,
    awaited: BTreeSet<GroupId>,
    /// The shards that are known to have been born.
    layout: Layout,
    ask_at: u64,
}

impl RollCall {
    pub fn new(term: u64, layout: Layout) -> RollCall {
        RollCall { term, awaited: (0..layout).collect(), layout, ask_at: 0 }
    }

    /// The questions that are due.
    pub fn ask(&mut self, micros: u64, question: GroupMessage) -> Vec<Output> {
        if micros < self.ask_at {
            return Vec::new();
        }
        self.ask_at = micros + ASK_AGAIN_MICROS;
        self.awaited.iter().map(|&shard| Output::Group(shard, Route::Leader, question.clone())).collect()
    }

    /// Returns whether all have answered now. The answer may tell of a child that is not in the roll yet.
    pub fn answered(&mut self, shard: GroupId, term: u64, layout: Layout) -> bool {
        self.awaited.extend(self.layout..layout);
        self.layout = self.layout.max(layout);
        term == self.term && self.awaited.remove(&shard) && self.awaited.is_empty()
    }

    /// For the operator.
    pub fn awaited(&self) -> String {
        let (first, more) = (self.awaited.first().copied().unwrap_or(0), self.awaited.len().saturating_sub(1));
        if more > 0 { format!("shard {first} and {more} more") } else { format!("shard {first}") }
    }
}
