//! Merges the primaries' lists of their commits.
//!
//! Invariant: the merged list has every commit between the feed's cursor and the frontier, in order, and no other.

use super::{FeedCall, HORIZON, LISTED_BYTES, MOST_STRETCH, share_of_round};
use crate::{Cursor, Micros};
use leasehold_proto::*;
use std::collections::{BTreeMap, VecDeque, vec_deque};

/// A commit, and the shards that may have its writes.
pub type Listed = (Timestamp, TxnId, Vec<GroupId>);

struct Primary {
    /// Those above the frontier.
    commits: VecDeque<Listed>,
    through: Timestamp,
    /// It has yet to answer in this round.
    due: bool,
    more: bool,
}

impl Primary {
    fn new(cursor: Cursor) -> Primary {
        Primary { commits: VecDeque::new(), through: cursor.complete_through(), due: false, more: false }
    }

    fn falls_short(&self, horizon: Micros, in_page: usize) -> bool {
        self.more && self.through.tick() < horizon && self.commits.len() < MOST_STRETCH * in_page
    }
}

#[derive(Default)]
pub struct Listing {
    primaries: BTreeMap<GroupId, Primary>,
    round: u64,
    unanswered: usize,
    /// The tick that this round is to reach.
    horizon: Micros,
    merged: VecDeque<Listed>,
    /// Of the commits that the primaries have.
    unmerged: usize,
    /// These are as of the last round that has ended.
    frontier: Timestamp,
    is_behind: bool,
    found: usize,
}

impl Listing {
    pub fn set_shards(&mut self, shards: impl Iterator<Item = GroupId>, cursor: Cursor) {
        shards.for_each(|shard| _ = self.primaries.entry(shard).or_insert(Primary::new(cursor)));
    }

    pub fn seek(&mut self, cursor: Cursor) {
        let mut primaries = std::mem::take(&mut self.primaries);
        primaries.values_mut().for_each(|primary| *primary = Primary::new(cursor));
        *self = Listing { primaries, ..Listing::default() };
    }

    pub fn shards(&self) -> usize {
        self.primaries.len()
    }

    /// How many commits it holds.
    pub fn len(&self) -> usize {
        self.merged.len() + self.unmerged
    }

    /// The merged ones, but for the first so many.
    pub fn commits(&self, skipped: usize) -> vec_deque::Iter<'_, Listed> {
        self.merged.range(skipped..)
    }

    pub fn forget(&mut self, commits: usize) {
        self.merged.drain(..commits);
    }

    pub fn frontier(&self) -> Timestamp {
        self.frontier
    }

    /// Whether some primary's list has ended before the present.
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    pub fn found(&self) -> usize {
        self.found
    }

    pub fn round(&self) -> u64 {
        self.round
    }

    pub fn is_under_way(&self) -> bool {
        self.unanswered > 0
    }

    fn page(&self, page: usize) -> u32 {
        share_of_round(page, 1, self.shards())
    }

    pub fn most_in_replies(&self, page: usize) -> usize {
        self.unanswered * self.page(page) as usize
    }

    /// About how many commits a page has.
    fn in_page(&self, page: usize) -> usize {
        (self.page(page) as usize).div_ceil(LISTED_BYTES)
    }

    /// A primary that is about a page ahead of the others is not asked, unless that falls short of the horizon.
    pub fn begin(&mut self, round: u64, page: usize) {
        let (in_page, least) = (self.in_page(page), self.primaries.values().map(|primary| primary.through).min());
        self.horizon = least.unwrap_or_default().tick() + HORIZON;
        for primary in self.primaries.values_mut() {
            primary.due = primary.commits.len() < in_page || primary.falls_short(self.horizon, in_page);
        }
        self.round = round;
        self.unanswered = self.calls().count();
    }

    pub fn calls(&self) -> impl Iterator<Item = FeedCall> {
        self.primaries
            .iter()
            .filter(|(_, primary)| primary.due)
            .map(|(&shard, _)| FeedCall { shard, round: self.round })
    }

    pub fn request(&self, call: FeedCall, ranges: &Ranges, page: usize) -> Option<ListCommits> {
        let primary = self.primaries.get(&call.shard).filter(|primary| primary.due && call.round == self.round)?;
        Some(ListCommits { after: primary.through, ranges: ranges.clone(), page: self.page(page), prefetched: None })
    }

    /// Returns whether that has ended the round. Each primary is asked on towards the horizon, without waiting for the others.
    pub fn add(&mut self, call: FeedCall, listed: Commits, cursor: Cursor, page: usize) -> bool {
        let (Commits { mut commits, through, more }, in_page) = (listed, self.in_page(page));
        let primary = self.primaries.get_mut(&call.shard).filter(|primary| primary.due && call.round == self.round);
        let Some(primary) = primary else { return false };
        commits.retain(|&(at, txn, _)| FeedPlace::of(at, txn) > cursor.place);
        self.unmerged += commits.len();
        primary.commits.extend(commits);
        (primary.through, primary.more) = (through.max(primary.through), more);
        primary.due = primary.falls_short(self.horizon, in_page);
        self.unanswered -= usize::from(!primary.due);
        if self.unanswered == 0 {
            self.merge();
        }
        self.unanswered == 0
    }

    fn merge(&mut self) {
        let frontier = self.primaries.values().map(|primary| primary.through).min().expect("a part has a shard");
        let mut known = Vec::with_capacity(self.unmerged);
        for Primary { commits, .. } in self.primaries.values_mut() {
            known.extend(commits.drain(..commits.partition_point(|&(at, ..)| at <= frontier)));
        }
        // This sort merges the stretches that are in order already.
        known.sort_by_key(|&(at, txn, _)| (at, txn));
        (self.frontier, self.found) = (frontier, self.unmerged);
        self.is_behind = self.primaries.values().any(|primary| primary.more);
        self.unmerged -= known.len();
        self.merged.extend(known);
    }
}
