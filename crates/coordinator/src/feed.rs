//! A consumer of the change feed.
//!
//! Invariant: a commit is handed out only when it is whole, and when every primary has promised to have no earlier one.
//!
//! It works in batches. The primaries list their commits, and the shards that those wrote then list the values. The driver
//! sends [`Feed::calls`] to the shards' leaders, and brings the replies to [`Feed::answer`], until [`Feed::take`] has a
//! batch. A call that fails is simply among the next calls again. The cluster keeps nothing for a consumer.

use crate::ops::refusal;
use crate::{Cursor, Error, MS, Micros};
use leasehold_proto::*;
use std::collections::{BTreeMap, VecDeque};

/// How long to wait after a batch that has reached the present.
pub const FEED_PAUSE: Micros = 40 * MS;

/// A primary is not asked while this many of its commits wait for slower ones.
const MAX_AHEAD: usize = 4_096;

/// A batch of several transactions that grows past this is begun again with fewer.
const MAX_BATCH_BYTES: usize = 64 << 20;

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

type Listed = (Timestamp, TxnId, Vec<GroupId>);

struct Primary {
    commits: VecDeque<Listed>,
    through: Timestamp,
    /// It is to be asked before the next batch.
    due: bool,
    more: bool,
}

struct Batch {
    writes: BTreeMap<(Timestamp, TxnId), BTreeMap<Key, Option<Value>>>,
    /// The shards that have not listed all their writes.
    asks: BTreeMap<GroupId, ListWrites>,
    bytes: usize,
    end: Cursor,
}

pub struct Feed {
    start: Key,
    end: Option<Key>,
    cursor: Cursor,
    primaries: BTreeMap<GroupId, Primary>,
    batch: Option<Batch>,
    most_in_batch: usize,
}

impl Feed {
    /// Part `index` of `parts` has the transactions of every `parts`th primary.
    pub fn new(
        map: &ClusterMap,
        (start, end): (Key, Option<Key>),
        cursor: Cursor,
        (index, parts): (usize, usize),
    ) -> Result<Feed, Error> {
        let shards = map.shards.len();
        if cursor.cluster != map.cluster {
            return Err(Error::Invalid(format!("the cursor {cursor} is from another cluster")));
        } else if index >= parts || parts > shards {
            let why =
                format!("there is no part {index} of {parts}: parts count from 0, and there are at most {shards}");
            return Err(Error::Invalid(why));
        }
        let through = cursor.complete_through();
        let primary = |shard| (shard as GroupId, Primary { commits: VecDeque::new(), through, due: true, more: false });
        let primaries = (index..shards).step_by(parts).map(primary).collect();
        Ok(Feed { start, end, cursor, primaries, batch: None, most_in_batch: MAX_LISTED })
    }

    /// Where to go on after the batches that have been taken.
    pub fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// Whether the last batch reached the present.
    pub fn is_current(&self) -> bool {
        self.cursor == Cursor::after(self.cursor.cluster, self.frontier()) && self.primaries.values().all(|it| !it.more)
    }

    /// At most one for each shard.
    pub fn calls(&self) -> Vec<(GroupId, Request)> {
        if let Some(batch) = &self.batch {
            return batch.asks.iter().map(|(&shard, ask)| (shard, Request::ListWrites(ask.clone()))).collect();
        }
        let list =
            |after| Request::ListCommits(ListCommits { after, start: self.start.clone(), end: self.end.clone() });
        self.primaries.iter().filter(|(_, it)| it.due).map(|(&shard, it)| (shard, list(it.through))).collect()
    }

    /// Takes the reply to one of the last [`Feed::calls`].
    pub fn answer(&mut self, shard: GroupId, response: Response) -> Result<(), Error> {
        match (response, &mut self.batch, self.primaries.get_mut(&shard)) {
            (Response::Commits(Commits { commits, through, more }), None, Some(primary)) => {
                primary.commits.extend(commits.into_iter().filter(|&(at, txn, _)| !self.cursor.is_past(at, txn)));
                (primary.through, primary.more, primary.due) = (through.max(primary.through), more, false);
            }
            (Response::Writes(listed), Some(batch), _) => batch.add(shard, listed),
            (response, ..) => return Err(refusal(response)),
        }
        Ok(())
    }

    /// Called once the last calls have been answered or have failed. A batch may be empty.
    pub fn take(&mut self) -> Option<Vec<Committed>> {
        if let Some(batch) = self.batch.take_if(|batch| batch.bytes > MAX_BATCH_BYTES && batch.writes.len() > 1) {
            self.most_in_batch = batch.writes.len().div_ceil(8);
        }
        if self.batch.is_none() && self.primaries.values().all(|primary| !primary.due) {
            self.batch = Some(self.next_batch());
        }
        let Batch { writes, end, bytes, .. } = self.batch.take_if(|batch| batch.asks.is_empty())?;
        if bytes < MAX_BATCH_BYTES / 4 {
            self.most_in_batch = MAX_LISTED.min(2 * self.most_in_batch);
        }
        self.cursor = end;
        for primary in self.primaries.values_mut() {
            while primary.commits.pop_front_if(|&mut (at, txn, _)| end.is_past(at, txn)).is_some() {}
            primary.due = end.txn.is_none() && primary.commits.len() < MAX_AHEAD;
        }
        let committed =
            writes.into_iter().filter(|(_, writes)| !writes.is_empty()).map(|((at, txn), writes)| Committed {
                commit_ts: at,
                cursor: Cursor { at, txn: Some(txn), ..end },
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
            Some(&&(at, txn, _)) => Cursor { at, txn: Some(txn), ..self.cursor },
            None => Cursor::after(self.cursor.cluster, frontier),
        };
        let mut batch = Batch { writes: BTreeMap::new(), asks: BTreeMap::new(), bytes: 0, end };
        for &(at, txn, ref shards) in commits.into_iter().take(self.most_in_batch) {
            batch.writes.insert((at, txn), BTreeMap::new());
            for &shard in shards {
                let ask =
                    || ListWrites { txns: Vec::new(), start: self.start.clone(), end: self.end.clone(), resume: None };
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
            self.bytes += key.len() + value.as_ref().map_or(0, Value::len);
            ask.txns
                .get(index as usize)
                .and_then(|txn| self.writes.get_mut(txn))
                .map(|writes| writes.insert(key, value));
        }
        let unfinished = (0..).zip(&ask.txns).filter(|(index, _)| whole.binary_search(index).is_err());
        (ask.txns, ask.resume) = (unfinished.map(|(_, &txn)| txn).collect(), resume);
        if resume.is_none() {
            self.asks.remove(&shard);
        }
    }
}
