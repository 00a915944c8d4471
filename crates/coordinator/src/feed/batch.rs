//! Gathers the writes of consecutive commits from their shards.

use super::listing::Listed;
use super::{Committed, FeedCall, share_of_round, write_bytes};
use crate::Cursor;
use leasehold_proto::*;
use std::collections::BTreeMap;

/// What one shard has yet to list.
#[derive(Default)]
struct Ask {
    /// Positions among the batch's commits.
    commits: Vec<u32>,
    resume: Option<LogPlace>,
    page: u32,
}

pub struct Batch {
    pub round: u64,
    pub end: Cursor,
    /// What all batches together might take when this one began.
    pub room: usize,
    commits: Vec<Committed>,
    asks: BTreeMap<GroupId, Ask>,
    bytes: usize,
    /// The sum of the asks' pages.
    pages: usize,
}

impl Batch {
    /// Of the first of `listed`, which are all the commits up to `frontier`.
    pub fn new<'a>(
        round: u64,
        mut listed: impl ExactSizeIterator<Item = &'a Listed>,
        most: usize,
        frontier: Cursor,
        page: usize,
        room: usize,
    ) -> Batch {
        let (mut commits, mut asks) = (Vec::with_capacity(most.min(listed.len())), BTreeMap::<_, Ask>::new());
        let (mut asked, mut longest) = (0, 0);
        while commits.len() < most
            && longest < MAX_LISTED
            && let Some(&(at, txn, ref shards)) = listed.next()
        {
            for &shard in shards {
                let ask = asks.entry(shard).or_default();
                ask.commits.push(commits.len() as u32);
                (asked, longest) = (asked + 1, longest.max(ask.commits.len()));
            }
            let cursor = Cursor { place: FeedPlace::of(at, txn), ..frontier };
            commits.push(Committed { commit_ts: at, cursor, writes: Vec::new(), ttls: Vec::new() });
        }
        asks.values_mut().for_each(|ask| ask.page = share_of_round(page, ask.commits.len(), asked));
        let end = commits.last().filter(|_| listed.len() > 0).map_or(frontier, |last| last.cursor);
        Batch { round, end, room, commits, bytes: 0, pages: asks.values().map(|ask| ask.page as usize).sum(), asks }
    }

    pub fn len(&self) -> usize {
        self.commits.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn pages(&self) -> usize {
        self.pages
    }

    pub fn is_whole(&self) -> bool {
        self.asks.is_empty()
    }

    pub fn calls(&self) -> impl Iterator<Item = FeedCall> {
        self.asks.keys().map(|&shard| FeedCall { shard, round: self.round })
    }

    pub fn request(&self, shard: GroupId, ranges: &Ranges) -> Option<ListWrites> {
        let &Ask { ref commits, resume, page } = self.asks.get(&shard)?;
        let places = commits.iter().map(|&position| self.commits[position as usize].cursor.place);
        let txns = places.map(|place| (place.at, place.txn.expect("it is a commit's"))).collect();
        Some(ListWrites { txns, ranges: ranges.clone(), page, resume, prefetched: None })
    }

    pub fn add(&mut self, shard: GroupId, Writes { writes, ttls, whole, resume }: Writes) {
        let Some(ask) = self.asks.get_mut(&shard) else { return };
        let mut ttls = ttls.into_iter().peekable();
        for (write, (index, key, value)) in (0..).zip(writes) {
            let ttl = ttls.next_if(|&(of, _)| of == write);
            if let Some(&position) = ask.commits.get(index as usize) {
                self.bytes += write_bytes(&key, &value);
                let committed = &mut self.commits[position as usize];
                committed.ttls.extend(ttl.map(|(_, ttl)| (key.clone(), ttl)));
                committed.writes.push((key, value));
            }
        }
        let unfinished = (0..).zip(&ask.commits).filter(|(index, _)| whole.binary_search(index).is_err());
        (ask.commits, ask.resume) = (unfinished.map(|(_, &position)| position).collect(), resume);
        if resume.is_none() || ask.commits.is_empty() {
            self.pages -= ask.page as usize;
            self.asks.remove(&shard);
        }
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
