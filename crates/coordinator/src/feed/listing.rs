//! Merges the primaries' lists of their commits.
//!
//! Invariant: the merged list has every commit between the feed's cursor and the frontier, in order, and no other.
//!
//! Rounds may overlap. A primary has one call at a time, so a slow one sits rounds out, and its answer finds the others ahead.

use super::{FEED_PAUSE, FeedCall, HORIZON, LISTED_BYTES, MOST_STRETCH, share_of_round};
use crate::{Cursor, Micros};
use leasehold_proto::*;
use std::collections::{BTreeMap, BTreeSet, VecDeque, vec_deque};

/// A commit, and the shards that may have its writes.
pub type Listed = (Timestamp, TxnId, Vec<GroupId>);

struct Primary {
    /// Those above the frontier.
    commits: VecDeque<Listed>,
    through: Timestamp,
    more: bool,
    /// The round in which it has yet to answer.
    due: Option<u64>,
    /// How many commits it has listed in its last round.
    found: usize,
    /// It has nearly filled a usual page, and so gets a larger one.
    is_busy: bool,
}

impl Primary {
    fn new(cursor: Cursor) -> Primary {
        let (commits, more, due, found, is_busy) = Default::default();
        Primary { commits, through: cursor.complete_through(), more, due, found, is_busy }
    }

    fn falls_short(&self, horizon: Micros, in_page: usize) -> bool {
        self.through.tick() < horizon && self.commits.len().max(self.found) < MOST_STRETCH * in_page
    }
}

#[derive(Default)]
pub struct Listing {
    primaries: BTreeMap<GroupId, Primary>,
    /// The same, by how far they have listed.
    progress: BTreeSet<(Timestamp, GroupId)>,
    /// The last that has begun.
    round: u64,
    /// How many primaries are due, without and with a larger page.
    unanswered: [usize; 2],
    /// The tick that the last round is to reach.
    horizon: Micros,
    merged: VecDeque<Listed>,
    /// Of the commits that the primaries have.
    unmerged: usize,
    /// These are as of the last merge.
    frontier: Timestamp,
    is_behind: bool,
    found: usize,
    /// How many commits it added, and how far it moved the frontier, unless that was too little to tell.
    pace: Option<(usize, Micros)>,
}

impl Listing {
    /// [`Listing::seek`] must follow.
    pub fn set_shards(&mut self, shards: impl Iterator<Item = GroupId>, cursor: Cursor) {
        shards.for_each(|shard| _ = self.primaries.entry(shard).or_insert(Primary::new(cursor)));
    }

    pub fn seek(&mut self, cursor: Cursor) {
        let (mut primaries, frontier) = (std::mem::take(&mut self.primaries), cursor.complete_through());
        primaries.values_mut().for_each(|primary| *primary = Primary::new(cursor));
        let progress = primaries.keys().map(|&shard| (frontier, shard)).collect();
        *self = Listing { primaries, progress, frontier, ..Listing::default() };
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

    /// How long so many commits have lately taken.
    pub fn time_for(&self, commits: usize) -> Option<Micros> {
        let (merged, span) = self.pace?;
        span.saturating_mul(commits as u64).checked_div(merged as u64)
    }

    pub fn is_under_way(&self) -> bool {
        self.unanswered != [0; 2]
    }

    /// Whether the frontier cannot get far without this call.
    pub fn waits_for(&self, call: FeedCall) -> bool {
        let is_due = self.primaries.get(&call.shard).is_some_and(|primary| primary.due == Some(call.round));
        is_due && self.calls(0).all(|other| other.round >= call.round)
    }

    /// The usual one, and the larger.
    fn pages(&self, page: usize) -> [u32; 2] {
        [1, MOST_STRETCH].map(|own| share_of_round(page, own, self.shards()))
    }

    pub fn most_in_replies(&self, page: usize) -> usize {
        self.unanswered.iter().zip(self.pages(page)).map(|(calls, page)| calls * page as usize).sum()
    }

    /// About how many commits a usual page has.
    fn in_page(&self, page: usize) -> usize {
        (self.pages(page)[0] as usize).div_ceil(LISTED_BYTES)
    }

    fn least(&self) -> Timestamp {
        self.progress.first().expect("a part has a shard").0
    }

    /// Asks those that have answered, unless they are far ahead of the others.
    pub fn begin(&mut self, round: u64, page: usize) {
        let (in_page, overlaps) = (self.in_page(page), self.is_under_way());
        (self.round, self.horizon) = (round, self.least().tick() + HORIZON);
        for primary in self.primaries.values_mut().filter(|primary| primary.due.is_none()) {
            primary.found = 0;
            if primary.falls_short(self.horizon, in_page) || primary.commits.len() < in_page && !overlaps {
                primary.due = Some(round);
                self.unanswered[usize::from(primary.is_busy)] += 1;
            }
        }
    }

    /// Those of the rounds after `round`.
    pub fn calls(&self, round: u64) -> impl Iterator<Item = FeedCall> {
        let all = self.primaries.iter().take_while(move |_| self.round > round);
        all.filter_map(move |(&shard, primary)| Some(FeedCall { shard, round: primary.due.filter(|&it| it > round)? }))
    }

    pub fn request(&self, call: FeedCall, ranges: &Ranges, page: usize) -> Option<ListCommits> {
        let primary = self.primaries.get(&call.shard).filter(|primary| primary.due == Some(call.round))?;
        let page = self.pages(page)[usize::from(primary.is_busy)];
        Some(ListCommits { after: primary.through, ranges: ranges.clone(), page, prefetched: None })
    }

    /// Each primary is asked on towards the horizon, without waiting for the others. Returns whether it has merged the lists,
    /// which it does once all have answered, or that would move the frontier by a `step`.
    pub fn add(&mut self, call: FeedCall, listed: Commits, cursor: Cursor, page: usize, step: Micros) -> bool {
        let (Commits { mut commits, through, more }, in_page) = (listed, self.in_page(page));
        let primary = self.primaries.get_mut(&call.shard).filter(|primary| primary.due == Some(call.round));
        let Some(primary) = primary else { return false };
        self.unanswered[usize::from(primary.is_busy)] -= 1;
        self.progress.remove(&(primary.through, call.shard));

        commits.retain(|&(at, txn, _)| FeedPlace::of(at, txn) > cursor.place);
        (self.unmerged, primary.found) = (self.unmerged + commits.len(), primary.found + commits.len());
        primary.is_busy = more || commits.len() > in_page / 4;
        primary.commits.extend(commits);
        (primary.through, primary.more) = (through.max(primary.through), more);
        primary.due = Some(call.round).filter(|_| more && primary.falls_short(self.horizon, in_page));

        self.unanswered[usize::from(primary.is_busy)] += usize::from(primary.due.is_some());
        self.progress.insert((primary.through, call.shard));
        let is_due = !self.is_under_way() || self.least().tick() - self.frontier.tick() >= step;
        if is_due {
            self.merge();
        }
        is_due
    }

    fn merge(&mut self) {
        let (frontier, mut known) = (self.least(), Vec::with_capacity(self.unmerged));
        for Primary { commits, .. } in self.primaries.values_mut() {
            known.extend(commits.drain(..commits.partition_point(|&(at, ..)| at <= frontier)));
        }
        // This sort merges the stretches that are in order already.
        known.sort_by_key(|&(at, txn, _)| (at, txn));
        let span = frontier.tick() - self.frontier.tick();
        self.pace = if span >= FEED_PAUSE { Some((known.len(), span)) } else { self.pace };
        self.found = self.unmerged.max(self.primaries.values().map(|primary| primary.found).sum());
        self.is_behind = self.primaries.values().any(|primary| primary.more);
        (self.frontier, self.unmerged) = (frontier, self.unmerged - known.len());
        self.merged.extend(known);
    }
}
