//! Gathers the writes of consecutive commits from their shards.
//!
//! Invariant: each part of a commit, which is what it wrote on one shard, waits in that shard's line, or is in one ask, or has come.
//!
//! Each shard is read at its own pace. An ask takes all that waits for its shard, of whichever batches, so a slow shard
//! gets fewer and larger ones. It has about a page, so those of a busy shard go side by side. Only a few begin at once, since
//! the size of the commits is a guess.

use super::listing::Listed;
use super::{Committed, FeedCall, LISTED_BYTES, PAGES_IN_ROUND, share_of_round, write_bytes};
use crate::{Cursor, MS, Micros};
use leasehold_proto::*;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A shard that has yet to answer is asked again once the commits in its line span this time.
const LONGEST_LINE: Micros = 500 * MS;

/// A page has room for values that are so many times the usual size.
const PAGE_MARGIN: usize = 3;

/// A shard also takes the records that it reads past from the page. Those of up to so many parts of the feed are allowed for.
const MOST_PARTS_PASSED: usize = 16;

pub struct Batch {
    pub end: Cursor,
    /// What all batches together might take when this one began.
    room: usize,
    /// Commits are numbered through all batches.
    first: u64,
    commits: Vec<Committed>,
    bytes: usize,
    /// Of its commits, and how many of those have yet to come.
    parts: usize,
    missing: usize,
}

impl Batch {
    pub fn len(&self) -> usize {
        self.commits.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The number of the commit after its last.
    fn next(&self) -> u64 {
        self.first + self.len() as u64
    }

    pub fn finish(mut self) -> Vec<Committed> {
        self.commits.retain_mut(|Committed { writes, ttls, .. }| {
            ttls.sort_unstable();
            ttls.dedup();
            writes.sort_unstable_by(|(one, _), (other, _)| one.cmp(other));
            writes.dedup_by(|(one, _), (other, _)| one == other);
            !writes.is_empty()
        });
        self.commits
    }
}

/// What one shard has been asked for, and has yet to list.
struct Ask {
    shard: GroupId,
    commits: Vec<u64>,
    resume: Option<LogPlace>,
    page: u32,
}

#[derive(Default)]
struct Line {
    waiting: Vec<u64>,
    asks: usize,
}

#[derive(Default)]
pub struct Batches {
    batches: VecDeque<Batch>,
    lines: BTreeMap<GroupId, Line>,
    /// The shards that may be due an ask.
    changed: BTreeSet<GroupId>,
    /// By their rounds.
    asks: BTreeMap<u64, Ask>,
    /// The sum of their pages.
    pages: usize,
    /// The mean size of a part, in the last batch that had any.
    part_bytes: usize,
}

impl Batches {
    pub fn front(&self) -> Option<&Batch> {
        self.batches.front()
    }

    pub fn len(&self) -> usize {
        self.batches.len()
    }

    pub fn commits(&self) -> usize {
        self.batches.iter().map(Batch::len).sum()
    }

    pub fn bytes(&self) -> usize {
        self.batches.iter().map(Batch::bytes).sum()
    }

    pub fn room(&self) -> usize {
        self.batches.iter().map(|batch| batch.room).max().unwrap_or(0)
    }

    pub fn pages(&self) -> usize {
        self.pages
    }

    /// Adds the first of `listed`, which are all the commits up to `frontier`. Returns whether that was all.
    pub fn push<'a>(
        &mut self,
        mut listed: impl ExactSizeIterator<Item = &'a Listed>,
        most: usize,
        frontier: Cursor,
        room: usize,
    ) -> bool {
        let (first, mut parts) = (self.batches.back().map_or(0, Batch::next), 0);
        let mut commits = Vec::with_capacity(most.min(listed.len()));
        for (number, &(at, txn, ref shards)) in (first..).zip(listed.by_ref().take(most)) {
            for &shard in shards {
                let Line { waiting, .. } = self.lines.entry(shard).or_default();
                self.changed.extend(waiting.last().is_none_or(|&last| last < first).then_some(shard));
                waiting.push(number);
            }
            parts += shards.len();
            let cursor = Cursor { place: FeedPlace::of(at, txn), ..frontier };
            commits.push(Committed { commit_ts: at, cursor, writes: Vec::new(), ttls: Vec::new() });
        }
        let end = commits.last().filter(|_| listed.len() > 0).map_or(frontier, |last| last.cursor);
        self.batches.push_back(Batch { end, room, first, commits, bytes: 0, parts, missing: parts });
        listed.len() == 0
    }

    /// The first, if it is whole.
    pub fn pop(&mut self) -> Option<Batch> {
        let batch = self.batches.pop_front_if(|batch| batch.missing == 0)?;
        self.part_bytes = batch.bytes.checked_div(batch.parts).unwrap_or(self.part_bytes);
        Some(batch)
    }

    /// Keeps only so many. The reply to an ask that is under way is still understood, since that loses only its last commits.
    pub fn truncate(&mut self, batches: usize) {
        self.batches.truncate(batches);
        let next = self.batches.back().map_or(0, Batch::next);
        let all = self.lines.values_mut().map(|line| &mut line.waiting);
        for commits in all.chain(self.asks.values_mut().map(|ask| &mut ask.commits)) {
            commits.truncate(commits.partition_point(|&number| number < next));
        }
        let emptied = Vec::from_iter(self.asks.iter().filter(|(_, ask)| ask.commits.is_empty()).map(|(&it, _)| it));
        emptied.into_iter().for_each(|round| self.end_ask(round));
    }

    /// Begins the asks that are due, as the rounds after `rounds`. The feed has so many `parts`.
    pub fn ask(&mut self, rounds: &mut u64, page: usize, parts: u32) {
        let cost = PAGE_MARGIN * self.part_bytes + LISTED_BYTES * (parts as usize).min(MOST_PARTS_PASSED);
        let (in_page, missing) = ((page / cost).clamp(1, MAX_LISTED), self.batches.iter().map(|it| it.missing).sum());
        for shard in std::mem::take(&mut self.changed) {
            let Line { waiting, asks } = self.lines.entry(shard).or_default();
            let [Some(first), Some(last)] = [waiting.first(), waiting.last()] else { continue };
            let [first, last] = [first, last].map(|&number| place(&self.batches, number).at.tick());
            if *asks > 0 && waiting.len() < in_page && last - first < LONGEST_LINE {
                continue;
            }
            let waiting = std::mem::take(waiting);
            let side_by_side = waiting.len().div_ceil(in_page).min(PAGES_IN_ROUND);
            for commits in waiting.chunks(waiting.len().div_ceil(side_by_side).min(MAX_LISTED)) {
                let page = share_of_round(page, commits.len(), missing).max(page.min(cost * commits.len()) as u32);
                (*rounds, *asks, self.pages) = (*rounds + 1, *asks + 1, self.pages + page as usize);
                self.asks.insert(*rounds, Ask { shard, commits: commits.to_vec(), resume: None, page });
            }
        }
    }

    fn end_ask(&mut self, round: u64) {
        let Ask { shard, page, .. } = self.asks.remove(&round).expect("it is under way");
        self.pages -= page as usize;
        self.lines.entry(shard).or_default().asks -= 1;
        self.changed.insert(shard);
    }

    /// Those of the rounds after `round`.
    pub fn calls(&self, round: u64) -> impl Iterator<Item = FeedCall> {
        self.asks.range(round + 1..).map(|(&round, ask)| FeedCall { shard: ask.shard, round })
    }

    /// Whether the first batch needs this call.
    pub fn waits_for(&self, call: FeedCall) -> bool {
        self.asks
            .get(&call.round)
            .zip(self.front())
            .is_some_and(|(ask, batch)| ask.commits.first() < Some(&batch.next()))
    }

    pub fn request(&self, call: FeedCall, ranges: &Ranges) -> Option<ListWrites> {
        let &Ask { ref commits, resume, page, .. } = self.asks.get(&call.round)?;
        let places = commits.iter().map(|&number| place(&self.batches, number));
        let txns = places.map(|place| (place.at, place.txn.expect("it is a commit's"))).collect();
        Some(ListWrites { txns, ranges: ranges.clone(), page, resume, prefetched: None })
    }

    pub fn add(&mut self, call: FeedCall, Writes { writes, ttls, whole, resume }: Writes) {
        let Some(ask) = self.asks.get_mut(&call.round) else { return };
        let mut ttls = ttls.into_iter().peekable();
        for (write, (index, key, value)) in (0..).zip(writes) {
            let ttl = ttls.next_if(|&(of, _)| of == write);
            if let Some(&number) = ask.commits.get(index as usize) {
                let (batch, position) = find(&self.batches, number);
                self.batches[batch].bytes += write_bytes(&key, &value);
                let committed = &mut self.batches[batch].commits[position];
                committed.ttls.extend(ttl.map(|(_, ttl)| (key.clone(), ttl)));
                committed.writes.push((key, value));
            }
        }
        for (index, number) in (0..).zip(std::mem::take(&mut ask.commits)) {
            if resume.is_none() || whole.binary_search(&index).is_ok() {
                let (batch, _) = find(&self.batches, number);
                self.batches[batch].missing -= 1;
            } else {
                ask.commits.push(number);
            }
        }
        ask.resume = resume;
        if ask.commits.is_empty() {
            self.end_ask(call.round);
        }
    }
}

/// The batch of a commit, and its position there.
fn find(batches: &VecDeque<Batch>, number: u64) -> (usize, usize) {
    let batch = batches.partition_point(|batch| batch.next() <= number);
    (batch, (number - batches[batch].first) as usize)
}

fn place(batches: &VecDeque<Batch>, number: u64) -> FeedPlace {
    let (batch, position) = find(batches, number);
    batches[batch].commits[position].cursor.place
}
