//! The change feed: what a consumer asks of the shards, and how it has the meta group keep its history.

use crate::{Bytes, ClusterMap, GroupId, Key, Timestamp, TxnId, Value};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

/// The most transactions in one [`ListWrites`].
pub const MAX_LISTED: usize = 4_096;

/// The most ranges in one request.
pub const MAX_RANGES: usize = 512;

/// Ranges of keys. They are in order and apart, or else some keys are missed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ranges(pub Vec<(Key, Option<Key>)>);

impl Ranges {
    pub fn union(ranges: impl IntoIterator<Item = (Key, Option<Key>)>) -> Ranges {
        let is_empty = |(start, end): &(Key, Option<Key>)| end.as_ref().is_some_and(|end| end <= start);
        let mut ranges: Vec<_> = ranges.into_iter().filter(|range| !is_empty(range)).collect();
        ranges.sort();
        ranges.dedup_by(|(start, end), (_, last_end)| {
            let touches = last_end.as_ref().is_none_or(|last_end| *start <= *last_end);
            if touches {
                *last_end = last_end.take().zip(end.take()).map(|(one, other)| one.max(other));
            }
            touches
        });
        Ranges(ranges)
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        // With AVX-512, `memcmp` takes 100 ns for a slice that is empty and so points nowhere.
        let begun = &self.0[..self.0.partition_point(|(start, _)| start.is_empty() || start <= key)];
        begun.last().is_some_and(|(_, end)| end.as_ref().is_none_or(|end| end > key))
    }

    /// In order. `None` if the keys may be on any.
    pub fn shards(&self, map: &ClusterMap) -> Option<Vec<GroupId>> {
        self.owners(map, map.layout)
    }

    /// The same under any layout.
    pub fn owners(&self, map: &ClusterMap, layout: crate::Layout) -> Option<Vec<GroupId>> {
        let owner = |(start, end): &(Key, Option<Key>)| {
            map.shard_of_range(start, end.as_deref()).map(|_| map.owner(start, layout))
        };
        let shards = self.0.iter().map(owner);
        shards.collect::<Option<BTreeSet<_>>>().map(Vec::from_iter)
    }
}

impl crate::Request {
    pub fn is_for_feed(&self) -> bool {
        matches!(self, Self::ListCommits(_) | Self::ListWrites(_))
    }
}

/// To a primary: the transactions that it has committed above `after`, and that may have written in `ranges`. A caller that
/// is given none is sent a [`crate::Notice::Committed`] once there may be one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListCommits {
    pub after: Timestamp,
    pub ranges: Ranges,
    /// About how many bytes one reply may take. A shard sends no more than a chunk.
    pub page: u32,
    #[serde(skip)]
    pub prefetched: Option<Arc<Prefetched>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Commits {
    /// In order, each with the shards that may have its writes.
    pub commits: Vec<(Timestamp, TxnId, Vec<GroupId>)>,
    /// The shard has no others up to this, and never will.
    pub through: Timestamp,
    /// `through` is in the past because the reply was full.
    pub more: bool,
}

/// What these committed transactions wrote to `ranges` on one shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListWrites {
    pub txns: Vec<(Timestamp, TxnId)>,
    pub ranges: Ranges,
    pub page: u32,
    /// From the last reply, to go on.
    pub resume: Option<LogPlace>,
    #[serde(skip)]
    pub prefetched: Option<Arc<Prefetched>>,
}

impl ListWrites {
    /// All its commits are above this.
    pub fn after(&self) -> Option<Timestamp> {
        self.txns.iter().map(|&(at, _)| Timestamp(at.0.saturating_sub(1))).min()
    }
}

/// What a node has read from its own disk for a call, before the shard takes that up. It is never sent.
#[derive(Debug, Default, PartialEq)]
pub struct Prefetched {
    /// Consecutive records of the change log as they are stored, and the number of the first.
    pub first_record: u64,
    pub records: Vec<Bytes>,
    /// The stored versions that the keys at these places stand for, in order.
    pub rows: Vec<(LogPlace, Bytes)>,
}

impl Prefetched {
    pub fn record(&self, number: u64) -> Option<&Bytes> {
        self.records.get(number.checked_sub(self.first_record)? as usize)
    }

    pub fn row(&self, place: LogPlace) -> Option<&Bytes> {
        Some(&self.rows[self.rows.binary_search_by_key(&place, |&(place, _)| place).ok()?].1)
    }

    pub fn bytes(&self) -> usize {
        let all = self.records.iter().chain(self.rows.iter().map(|(_, row)| row));
        all.map(|stored| size_of::<(LogPlace, Bytes)>() + stored.len()).sum()
    }
}

/// A place in a shard's change log, which is the same on every replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPlace {
    pub record: u64,
    pub item: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Writes {
    /// Each with its transaction's position in the request. `None` is a deletion.
    pub writes: Vec<(u32, Key, Option<Value>)>,
    /// Each with its write's position.
    pub ttls: Vec<(u32, crate::Ttl)>,
    /// The positions of the transactions that have no further writes, in order.
    pub whole: Vec<u32>,
    /// `None` once all have been listed.
    pub resume: Option<LogPlace>,
}

/// How far a consumer may fall behind before its history is given up, unless it says otherwise.
pub const DEFAULT_KEEP_MS: u64 = 24 * 3_600_000;
pub const MAX_KEEP_MS: u64 = 30 * DEFAULT_KEEP_MS;

/// A place in the order of all commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FeedPlace {
    pub at: Timestamp,
    /// Commits with one timestamp come in the order of their ids. `None` is past them all.
    pub txn: Option<TxnId>,
}

impl FeedPlace {
    /// Past every commit that a snapshot at `at` shows.
    pub fn after(at: Timestamp) -> FeedPlace {
        FeedPlace { at, txn: None }
    }

    /// Just past this commit.
    pub fn of(at: Timestamp, txn: TxnId) -> FeedPlace {
        FeedPlace { at, txn: Some(txn) }
    }

    /// Every commit up to this timestamp is behind it.
    pub fn complete_through(self) -> Timestamp {
        Timestamp(self.at.0.saturating_sub(self.txn.is_some().into()))
    }
}

impl Ord for FeedPlace {
    fn cmp(&self, other: &FeedPlace) -> std::cmp::Ordering {
        (self.at, self.txn.is_none(), self.txn).cmp(&(other.at, other.txn.is_none(), other.txn))
    }
}

impl PartialOrd for FeedPlace {
    fn partial_cmp(&self, other: &FeedPlace) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

/// How far a consumer has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    pub place: FeedPlace,
    /// The consumer has no commit between this and `place`.
    pub quiet_since: FeedPlace,
}

impl Bookmark {
    pub fn at(place: FeedPlace) -> Bookmark {
        Bookmark { place, quiet_since: place }
    }

    /// Whether that is in its quiet stretch.
    pub fn covers(&self, place: FeedPlace) -> bool {
        (self.quiet_since..=self.place).contains(&place)
    }

    /// The two as one, if their quiet stretches meet.
    pub fn joined_to(self, other: Bookmark) -> Option<Bookmark> {
        let (quiet_since, place) = (self.quiet_since.min(other.quiet_since), self.place.max(other.place));
        (self.covers(other.place) || other.covers(self.place)).then_some(Bookmark { quiet_since, place })
    }
}

/// Who follows the feed, and which share of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Subscriber {
    pub name: String,
    /// The application chose the name, and the cluster remembers it while the consumer is away.
    pub named: bool,
    /// Its index from zero, and the number of parts.
    pub part: (u32, u32),
    pub start: Key,
    pub end: Option<Key>,
    pub keep_ms: u64,
    /// The [`crate::Permissions::owner`] of its certificate. A node takes only an unlimited caller's word, such as a gateway's.
    pub owner: u64,
    /// The program that a name belongs to, as its certificate says. A node takes the word of the same callers. Empty if it
    /// claims none: without TLS, without a name, or for a continuous backup, whose name nobody else can choose by mistake.
    pub program: crate::format::Since<8, String>,
}

impl Subscriber {
    /// Differs with the range, the number of parts or the owner. All parts of a name have the same.
    pub fn share(&self) -> u64 {
        let share = postcard::to_stdvec(&(self.part.1, &self.start, &self.end));
        xxhash_rust::xxh3::xxh3_64_with_seed(&share.expect("writing to memory cannot fail"), self.owner)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Subscribe {
    /// Begins at this place, and moves the bookmark back to it if need be. Without one it goes on from the bookmark, or else begins
    /// where the name's first part did, which for that part is now.
    Open(Option<FeedPlace>),
    /// For one that goes on past commits which it has yet to handle, and has handled all up to this place. It leaves the
    /// bookmark alone, unless that is lost or in doubt.
    Reopen(FeedPlace),
    /// Never moves the bookmark back. It has the timestamp of the sender's last answer, and is ignored if the name has been
    /// opened since: a late copy must not undo a step back.
    Advance(Bookmark, Timestamp),
    /// Opens, unless the name has been opened since this timestamp of the sender's last answer: a late copy must not undo
    /// a later run's progress. The answer is then a new timestamp, with which a sender that still wants to can try again.
    OpenUnlessStale(crate::format::New<7, (Opening, Timestamp)>),
    /// [`Subscribe::Advance`] by one that began past commits which are not acknowledged. It adds the quiet stretch from where
    /// it began, which keeps that cursor good and acknowledges nothing.
    AdvanceAhead(crate::format::New<7, (Bookmark, Timestamp, Bookmark)>),
    /// By a client of 0.5.0 whose cursor is another cluster's. It changes nothing. The answer is `TooOld` if this cluster has been restored
    /// from another, and otherwise `Done`.
    FromElsewhere(crate::format::New<8>),
}

/// [`Subscribe::Open`] or [`Subscribe::Reopen`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Opening {
    From(Option<FeedPlace>),
    Handled(FeedPlace),
    /// As [`Opening::From`], by one that goes on from a watch's cursor, and so has taken no new snapshot.
    Cursor(crate::format::New<8, FeedPlace>),
}

impl From<Opening> for Subscribe {
    fn from(opening: Opening) -> Subscribe {
        match opening {
            Opening::From(from) => Subscribe::Open(from),
            Opening::Cursor(from) => Subscribe::Open(Some(from.0)),
            Opening::Handled(place) => Subscribe::Reopen(place),
        }
    }
}

/// A consumer for which history is kept, as operators see it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ConsumerInfo {
    pub name: String,
    pub part: (u32, u32),
    /// The age of its bookmark.
    pub lag_ms: u64,
    pub keep_ms: u64,
    /// Since the meta group's present leader last heard from it, or took office.
    pub silent_ms: u64,
    /// Its history has been given up.
    pub lost: bool,
    /// It has been refused, since an unsafe recovery or a restore may have lost its bookmark and it has not said where it begins.
    pub needs_place: bool,
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]
        #[test]
        fn a_union_has_the_keys_of_its_ranges(ranges in prop::collection::vec((0..12u8, prop::option::of(0..12u8)), 0..5)) {
            let key = |byte: u8| Key::from(vec![byte]);
            let union = Ranges::union(ranges.iter().map(|&(start, end)| (key(start), end.map(key))));
            for byte in 0..13 {
                let is_inside = ranges.iter().any(|&(start, end)| start <= byte && end.is_none_or(|end| byte < end));
                prop_assert_eq!(union.contains(&[byte]), is_inside);
            }
        }
    }
}
