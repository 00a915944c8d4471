//! A consumer of the change feed.
//!
//! Invariant: a commit is handed out only when it is whole, and when every primary has promised to have no earlier one.
//!
//! It works in batches. The primaries list their commits, and the shards that those wrote then list the values. The driver
//! sends [`Feed::calls`] to the shards' leaders, and brings the replies to [`Feed::answer`], until [`Feed::take`] has a
//! batch. A call that fails is simply among the next calls again.

use crate::ops::refusal;
use crate::{Cursor, Error, MS, Micros};
use leasehold_proto::*;
use std::collections::{BTreeMap, VecDeque};

/// How long commits gather after a batch that has reached the present.
pub const FEED_PAUSE: Micros = 40 * MS;

/// A feed that [is idle](Feed::is_idle) waits for [news](crate::Output::FeedNews). After this long it asks anyway, which
/// moves its cursor on, and makes up for news that was lost.
pub const FEED_IDLE: Micros = 400 * MS;

/// What a transaction or a write takes in memory, beside its key and value.
const ITEM_BYTES: usize = 96;

/// A batch has at most one transaction for this many bytes of a page. A primary that is so far ahead is not asked.
const LISTED_BYTES: usize = 256;

/// A batch of several transactions that grows past this many pages is begun again with fewer.
const PAGES_IN_BATCH: usize = 64;

/// A committed transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committed {
    /// Several transactions may have the same.
    pub commit_ts: Timestamp,
    /// To go on after this one.
    pub cursor: Cursor,
    /// Those in the watched range, in key order. `None` is a deletion. A counter has its value at `commit_ts`.
    pub writes: Vec<(Key, Option<Value>)>,
}

impl Committed {
    /// About how much memory it takes.
    #[doc(hidden)]
    pub fn bytes(&self) -> usize {
        ITEM_BYTES + self.writes.iter().map(|(key, value)| write_bytes(key, value)).sum::<usize>()
    }
}

fn write_bytes(key: &Key, value: &Option<Value>) -> usize {
    ITEM_BYTES + key.len() + value.as_ref().map_or(0, Value::len)
}

type Listed = (Timestamp, TxnId, Vec<GroupId>);

struct Primary {
    commits: VecDeque<Listed>,
    through: Timestamp,
    /// It is to be asked before the next batch.
    due: bool,
    more: bool,
}

impl Primary {
    fn new(through: Timestamp) -> Primary {
        Primary { commits: VecDeque::new(), through, due: true, more: false }
    }
}

struct Batch {
    writes: BTreeMap<(Timestamp, TxnId), BTreeMap<Key, Option<Value>>>,
    /// The shards that have not listed all their writes.
    asks: BTreeMap<GroupId, ListWrites>,
    bytes: usize,
    end: Cursor,
}

pub struct Feed {
    ranges: Ranges,
    part: (u32, u32),
    /// The one that it asks under, and the highest that a shard has named.
    layout: Layout,
    heard_layout: Layout,
    cursor: Cursor,
    primaries: BTreeMap<GroupId, Primary>,
    batch: Option<Batch>,
    page: usize,
    most_in_batch: usize,
    is_idle: bool,
}

impl Feed {
    /// Each part has the transactions of every so many primaries.
    pub fn new(map: &ClusterMap, ranges: Ranges, part: (u32, u32), cursor: Cursor) -> Result<Feed, Error> {
        cursor.place_in(map.cluster)?;
        Feed::check_part(map, part)?;
        let mut feed = Feed {
            ranges,
            part,
            layout: 0,
            heard_layout: 0,
            cursor,
            primaries: BTreeMap::new(),
            batch: None,
            page: limits::CHUNK_BYTES,
            most_in_batch: MAX_LISTED,
            is_idle: false,
        };
        feed.follow(map);
        Ok(feed)
    }

    /// Its calls must name this.
    pub fn layout(&self) -> Layout {
        self.layout
    }

    /// Whether a shard has said that it has split. The feed then gets no further until it can [follow](Feed::follow).
    pub fn is_stale(&self) -> bool {
        self.heard_layout > self.layout
    }

    /// Goes on from its cursor under the map's layout, if that is newer. No answer to an earlier call may be given afterwards.
    ///
    /// A child lists only the commits after its birth, and its parent promised nothing past that while it had the old layout.
    /// A shard that is born after the parts were drawn belongs to its parent's, so a part need hear only of its own splits.
    pub fn follow(&mut self, map: &ClusterMap) {
        let ((index, parts), through) = (self.part, self.cursor.complete_through());
        if map.layout > self.layout {
            let shards = map.born().filter(|&shard| map.ancestor(shard, parts) % parts == index);
            (self.primaries, self.layout) = (shards.map(|shard| (shard, Primary::new(through))).collect(), map.layout);
            // What has been listed names shards under the old layout.
            self.seek(self.cursor);
        }
    }

    /// Forgets all that it has been told, and goes on from another of this cluster's cursors.
    pub fn seek(&mut self, cursor: Cursor) {
        self.primaries.values_mut().for_each(|primary| *primary = Primary::new(cursor.complete_through()));
        (self.cursor, self.batch, self.is_idle) = (cursor, None, false);
    }

    pub(crate) fn check_part(map: &ClusterMap, (index, parts): (u32, u32)) -> Result<(), Error> {
        let shards = map.layout;
        if index >= parts || parts > shards {
            let why =
                format!("there is no part {index} of {parts}: parts count from 0, and there are at most {shards}");
            return Err(Error::Invalid(why));
        }
        Ok(())
    }

    /// Asks for replies of about this many bytes, and makes batches smaller to match.
    pub fn with_page(mut self, bytes: usize) -> Feed {
        self.page = bytes.clamp(1, limits::CHUNK_BYTES);
        Feed { most_in_batch: self.most_listed(), ..self }
    }

    fn most_listed(&self) -> usize {
        self.page.div_ceil(LISTED_BYTES).min(MAX_LISTED)
    }

    /// Where to go on after the batches that have been taken.
    pub fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// Whether the last batch reached the present.
    pub fn is_current(&self) -> bool {
        self.cursor == Cursor::after(self.cursor.cluster, self.frontier()) && self.primaries.values().all(|it| !it.more)
    }

    /// Whether the last batch reached the present, and no primary had a commit. They then all tell of their next.
    pub fn is_idle(&self) -> bool {
        self.is_idle
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let listed: usize = self.primaries.values().map(|primary| primary.commits.len()).sum();
        listed * ITEM_BYTES + self.batch.as_ref().map_or(0, |batch| batch.bytes)
    }

    /// About how much more it will take once the next calls have been answered. A row can take a reply past its page.
    pub fn most_in_replies(&self) -> usize {
        let due = || self.primaries.values().filter(|primary| primary.due).count();
        self.batch.as_ref().map_or_else(|| due() * self.page, |batch| batch.asks.len() * 2 * self.page)
    }

    /// At most one for each shard.
    pub fn calls(&self) -> Vec<(GroupId, Request)> {
        if let Some(batch) = &self.batch {
            return batch.asks.iter().map(|(&shard, ask)| (shard, Request::ListWrites(ask.clone()))).collect();
        }
        let list =
            |after| Request::ListCommits(ListCommits { after, ranges: self.ranges.clone(), page: self.page as u32 });
        self.primaries.iter().filter(|(_, it)| it.due).map(|(&shard, it)| (shard, list(it.through))).collect()
    }

    /// Takes the reply to one of the last [`Feed::calls`].
    pub fn answer(&mut self, shard: GroupId, response: Response) -> Result<(), Error> {
        match (response, &mut self.batch, self.primaries.get_mut(&shard)) {
            (Response::Commits(Commits { commits, through, more }), None, Some(primary)) => {
                primary
                    .commits
                    .extend(commits.into_iter().filter(|&(at, txn, _)| FeedPlace::of(at, txn) > self.cursor.place));
                (primary.through, primary.more, primary.due) = (through.max(primary.through), more, false);
            }
            (Response::Writes(listed), Some(batch), _) => batch.add(shard, listed),
            (Response::Moved { layout }, ..) => self.heard_layout = self.heard_layout.max(layout),
            (response, ..) => return Err(refusal(response)),
        }
        Ok(())
    }

    /// Called once the last calls have been answered or have failed. A batch may be empty.
    pub fn take(&mut self) -> Option<Vec<Committed>> {
        let (most_listed, most_bytes) = (self.most_listed(), PAGES_IN_BATCH * self.page);
        if let Some(batch) = self.batch.take_if(|batch| batch.bytes > most_bytes && batch.writes.len() > 1) {
            self.most_in_batch = batch.writes.len().div_ceil(8);
        }
        if self.batch.is_none() && self.primaries.values().all(|primary| !primary.due) {
            self.batch = Some(self.next_batch());
        }
        let Batch { writes, end, bytes, .. } = self.batch.take_if(|batch| batch.asks.is_empty())?;
        if bytes < most_bytes / 4 {
            self.most_in_batch = most_listed.min(2 * self.most_in_batch);
        }
        self.cursor = end;
        self.is_idle = self.is_current() && self.primaries.values().all(|primary| primary.commits.is_empty());
        for primary in self.primaries.values_mut() {
            while primary.commits.pop_front_if(|&mut (at, txn, _)| FeedPlace::of(at, txn) <= end.place).is_some() {}
            primary.due = end.place.txn.is_none() && primary.commits.len() < most_listed;
        }
        let committed =
            writes.into_iter().filter(|(_, writes)| !writes.is_empty()).map(|((at, txn), writes)| Committed {
                commit_ts: at,
                cursor: Cursor { place: FeedPlace::of(at, txn), ..end },
                writes: writes.into_iter().collect(),
            });
        Some(committed.collect())
    }

    /// All commits up to this have been listed.
    fn frontier(&self) -> Timestamp {
        self.primaries.values().map(|primary| primary.through).min().expect("a part has a shard")
    }

    fn next_batch(&self) -> Batch {
        let frontier = self.frontier();
        let known = self.primaries.values().flat_map(|it| it.commits.iter().take_while(|(at, ..)| *at <= frontier));
        let mut commits: Vec<&Listed> = known.collect();
        commits.sort_unstable();
        let end = match commits.get(self.most_in_batch - 1).filter(|_| commits.len() > self.most_in_batch) {
            Some(&&(at, txn, _)) => Cursor { place: FeedPlace::of(at, txn), ..self.cursor },
            None => Cursor::after(self.cursor.cluster, frontier),
        };
        let mut batch = Batch { writes: BTreeMap::new(), asks: BTreeMap::new(), bytes: 0, end };
        for &(at, txn, ref shards) in commits.into_iter().take(self.most_in_batch) {
            batch.writes.insert((at, txn), BTreeMap::new());
            for &shard in shards {
                let ask = || ListWrites {
                    txns: Vec::new(),
                    ranges: self.ranges.clone(),
                    page: self.page as u32,
                    resume: None,
                };
                batch.asks.entry(shard).or_insert_with(ask).txns.push((at, txn));
            }
        }
        batch
    }
}

impl Batch {
    fn add(&mut self, shard: GroupId, Writes { writes, whole, resume }: Writes) {
        let Some(ask) = self.asks.get_mut(&shard) else { return };
        for (index, key, value) in writes {
            self.bytes += write_bytes(&key, &value);
            ask.txns
                .get(index as usize)
                .and_then(|txn| self.writes.get_mut(txn))
                .map(|writes| writes.insert(key, value));
        }
        let unfinished = (0..).zip(&ask.txns).filter(|(index, _)| whole.binary_search(index).is_err());
        (ask.txns, ask.resume) = (unfinished.map(|(_, &txn)| txn).collect(), resume);
        if resume.is_none() || ask.txns.is_empty() {
            self.asks.remove(&shard);
        }
    }
}
