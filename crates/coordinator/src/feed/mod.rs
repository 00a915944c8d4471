//! A consumer of the change feed.
//!
//! Invariant: a commit is handed out only when it is whole, and when every primary has promised to have no earlier one.
//!
//! The primaries list their commits. Those are cut into batches, and the shards that a batch wrote then list the values. A
//! feed that is behind lists ahead and fetches several batches at once, so its rate does not depend on the round trip.
//! Among many shards one is nearly always slow, and holds up all later batches. So both reach a [`HORIZON`] ahead, and the
//! others are not kept waiting for it: a busy feed [lists ahead](Feed::list_ahead), and each shard gives values at its own pace.
//!
//! The driver sends the [requests](Feed::request) of [`Feed::calls`] to the shards' leaders, and brings the replies to
//! [`Feed::answer`], until [`Feed::take`] has a batch. A call is made again for as long as it has a request.

mod batches;
mod listing;
#[cfg(test)]
mod peak;
#[cfg(test)]
mod tests;

use crate::ops::refusal;
use crate::{Cursor, Error, MS, Micros};
use batches::{Batch, Batches};
use leasehold_proto::*;
use listing::Listing;
use std::collections::BTreeSet;

/// How long commits gather after a batch that has reached the present, unless there are many shards.
pub const FEED_PAUSE: Micros = 40 * MS;

/// With many, it is this long for each, up to [`FEED_IDLE`].
const PAUSE_FOR_EACH_SHARD: Micros = 200;

/// A feed that [is idle](Feed::is_idle) waits for [news](crate::Output::FeedNews). After this long it asks anyway, which
/// moves its cursor on, and makes up for news that was lost.
pub const FEED_IDLE: Micros = 400 * MS;

/// What a transaction or a write takes in memory, beside its key and value.
const ITEM_BYTES: usize = 96;

/// A batch has at most one transaction for this many bytes of a page.
const LISTED_BYTES: usize = 256;

/// It may have as many again for each so many shards, or each call would be about only a few.
const SHARDS_FOR_BATCH: usize = 64;
const MOST_GROWTH: usize = 8;

/// Unless they are expected to need more, the replies to one round of calls share this many pages. None has more than one.
const PAGES_IN_ROUND: usize = 16;

/// The batches may take this many pages. Past their room all but the first are dropped. If it has this many alone, and several
/// transactions, it is begun again with fewer.
const PAGES_IN_BATCHES: usize = 64;

/// A feed keeps up if what it has asked for at once took longer to commit than the slowest shard takes to answer. So the
/// lists and the batches may take up to so many times their usual room, to span this time.
const HORIZON: Micros = 5_000 * MS;
const MOST_STRETCH: usize = 8;

/// With more ranges, it costs the primaries more to be sent them than to list all their commits.
const MOST_LISTED_RANGES: usize = 16;

/// The most batches that are fetched at once, in the usual room.
const MOST_DEPTH: usize = 12;

/// A committed transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committed {
    /// Several transactions may have the same.
    pub commit_ts: Timestamp,
    /// To go on after this one.
    pub cursor: Cursor,
    /// Those in the watched range, in key order. `None` is a deletion. A counter has its value at `commit_ts`.
    pub writes: Vec<(Key, Option<Value>)>,
    /// The writes that have a ttl, in key order, with its seconds.
    pub ttls: Vec<(Key, Ttl)>,
}

impl Committed {
    pub fn ttl(&self, key: &[u8]) -> Option<Ttl> {
        Some(self.ttls[self.ttls.binary_search_by(|(it, _)| it[..].cmp(key)).ok()?].1)
    }

    /// About how much memory it takes.
    #[doc(hidden)]
    pub fn bytes(&self) -> usize {
        ITEM_BYTES
            + size_of_val(&self.ttls[..])
            + self.writes.iter().map(|(key, value)| write_bytes(key, value)).sum::<usize>()
    }
}

fn write_bytes(key: &Key, value: &Option<Value>) -> usize {
    ITEM_BYTES + key.len() + value.as_ref().map_or(0, Value::len)
}

/// The page of a call that has the share `own / all` of its round.
fn share_of_round(page: usize, own: usize, all: usize) -> u32 {
    (PAGES_IN_ROUND * page / all).saturating_mul(own).clamp(page.div_ceil(64), page) as u32
}

/// A primary's part in a round of lists, or one ask for values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeedCall {
    pub shard: GroupId,
    /// Those rounds and asks are numbered together, from one, as they begin.
    pub round: u64,
}

pub struct Feed {
    ranges: Ranges,
    /// The only shards that have keys of those, in order, if that is known.
    owners: Option<Vec<GroupId>>,
    /// What the primaries are asked about in their place.
    all_keys: Option<Ranges>,
    part: (u32, u32),
    /// The one that it asks under, and the highest that a shard has named.
    layout: Layout,
    heard_layout: Layout,
    cursor: Cursor,
    listing: Listing,
    /// In order. They have the first of the listing's commits.
    batches: Batches,
    /// Whether the batches, with those that have been taken, cover all that has been listed.
    is_all_batched: bool,
    rounds: u64,
    page: usize,
    most_in_batch: usize,
    /// How many full batches it fetches at once. That grows only while the application has to wait for them.
    depth: usize,
    /// The bytes that they may take.
    room: usize,
    was_awaited: bool,
    is_current: bool,
    is_idle: bool,
}

impl Feed {
    /// Each part has the transactions of every so many primaries.
    pub fn new(map: &ClusterMap, ranges: Ranges, part: (u32, u32), cursor: Cursor) -> Result<Feed, Error> {
        cursor.place_in(map.cluster)?;
        Feed::check_part(map, part)?;
        let mut feed = Feed {
            ranges,
            owners: None,
            all_keys: None,
            part,
            layout: 0,
            heard_layout: 0,
            cursor,
            listing: Listing::default(),
            batches: Batches::default(),
            is_all_batched: true,
            rounds: 0,
            page: limits::CHUNK_BYTES,
            most_in_batch: MAX_LISTED,
            depth: 1,
            room: PAGES_IN_BATCHES * limits::CHUNK_BYTES,
            was_awaited: false,
            is_current: false,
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

    /// Goes on from its cursor under the map's layout. That is lower only if a recovery has lost a split.
    ///
    /// A child lists only the commits after its birth, and its parent promised nothing past that while it had the old layout.
    /// A shard that is born after the parts were drawn belongs to its parent's, so a part need hear only of its own splits.
    pub fn follow(&mut self, map: &ClusterMap) {
        let (index, parts) = self.part;
        if map.layout < self.layout && index < map.layout {
            (self.listing, self.layout, self.heard_layout) = Default::default();
        }
        if map.layout > self.layout {
            let shards = map.born().filter(|&shard| map.ancestor(shard, parts) % parts == index);
            self.listing.set_shards(shards, self.cursor);
            (self.layout, self.owners) = (map.layout, self.ranges.shards(map));
            // What has been listed names shards under the old layout.
            self.seek(self.cursor);
        }
    }

    /// Forgets all that it has been told, and goes on from another of this cluster's cursors.
    pub fn seek(&mut self, cursor: Cursor) {
        self.listing.seek(cursor);
        self.batches.truncate(0);
        (self.cursor, self.is_all_batched, self.depth) = (cursor, true, 1);
        (self.is_current, self.is_idle) = (false, false);
        self.plan();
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
        Feed { most_in_batch: self.most_listed(), room: PAGES_IN_BATCHES * self.page, ..self }
    }

    /// For a client that may read every key. If it has many ranges, it then sorts out the primaries' lists by itself.
    pub fn unlimited(self) -> Feed {
        let all_keys = (self.ranges.0.len() > MOST_LISTED_RANGES).then(|| Ranges(vec![(Key::new(), None)]));
        Feed { all_keys, ..self }
    }

    fn most_listed(&self) -> usize {
        self.page.div_ceil(LISTED_BYTES) * (self.layout as usize).div_ceil(SHARDS_FOR_BATCH).min(MOST_GROWTH)
    }

    /// Where to go on after the batches that have been taken.
    pub fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// Whether the last batch reached the present.
    pub fn is_current(&self) -> bool {
        self.is_current
    }

    /// How long to wait before the next calls, if it [is current](Feed::is_current).
    pub fn pause(&self) -> Micros {
        (self.listing.shards() as Micros * PAUSE_FOR_EACH_SHARD).clamp(FEED_PAUSE, FEED_IDLE)
    }

    /// How long after a round of lists the next is worth its calls, although the first has not ended or its batches are not whole.
    /// That is the time in which half a batch commits, so a quiet feed makes one round at a time.
    pub fn interval(&self) -> Option<Micros> {
        let interval = self.listing.time_for(self.most_listed().div_ceil(2))?;
        (interval <= HORIZON).then(|| interval.max(self.pause()))
    }

    /// For the driver to call at each [interval](Feed::interval), while it waits for a batch.
    pub fn list_ahead(&mut self) {
        if self.runs_low() {
            self.list();
        }
    }

    /// Whether the last batch reached the present, and no primary had a commit. They then all tell of their next.
    pub fn is_idle(&self) -> bool {
        self.is_idle
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.listing.len() * ITEM_BYTES + self.batches.bytes()
    }

    /// About how much more it will take once its calls have been answered. A row can take a reply past its page.
    pub fn most_in_replies(&self) -> usize {
        self.listing.most_in_replies(self.page) + 2 * self.batches.pages()
    }

    /// Whether every primary has answered, and a batch is being fetched.
    pub fn has_listed(&self) -> bool {
        self.batches.front().is_some()
    }

    /// The number of the last round that has begun.
    pub fn rounds(&self) -> u64 {
        self.rounds
    }

    /// Those of the rounds after `round` that still have a request.
    pub fn calls(&self, round: u64) -> impl Iterator<Item = FeedCall> {
        self.batches.calls(round).chain(self.listing.calls(round))
    }

    /// `None` once the call has its whole answer, or is no longer wanted.
    pub fn request(&self, call: FeedCall) -> Option<Request> {
        let list = || self.listing.request(call, self.all_keys.as_ref().unwrap_or(&self.ranges), self.page);
        self.batches.request(call, &self.ranges).map(Request::ListWrites).or_else(|| list().map(Request::ListCommits))
    }

    /// Whether the next batch needs this call. The failure of any other need not be reported yet.
    pub fn waits_for(&self, call: FeedCall) -> bool {
        if self.has_listed() { self.batches.waits_for(call) } else { self.listing.waits_for(call) }
    }

    /// Those of the calls that it [waits for](Feed::waits_for), each once.
    pub fn awaited_shards(&self) -> Vec<GroupId> {
        let awaited = self.calls(0).filter(|&call| self.waits_for(call));
        Vec::from_iter(BTreeSet::from_iter(awaited.map(|call| call.shard)))
    }

    /// Takes the reply to the call's last request.
    pub fn answer(&mut self, call: FeedCall, response: Response) -> Result<(), Error> {
        match response {
            Response::Commits(mut listed) => {
                if let (Some(_), Some(owners)) = (&self.all_keys, &self.owners) {
                    listed.commits.retain_mut(|(.., shards)| {
                        shards.retain(|shard| owners.binary_search(shard).is_ok());
                        !shards.is_empty()
                    });
                }
                let step = self.interval().map_or(Micros::MAX, |interval| interval / 2);
                self.is_all_batched &= !self.listing.add(call, listed, self.cursor, self.page, step);
            }
            Response::Writes(listed) => self.batches.add(call, listed),
            Response::Moved { layout } => self.heard_layout = self.heard_layout.max(layout),
            response => return Err(refusal(response)),
        }
        let is_too_large = |batch: &&Batch| batch.bytes() > PAGES_IN_BATCHES * self.page && batch.len() > 1;
        if let Some(batch) = self.batches.front().filter(is_too_large) {
            (self.most_in_batch, self.is_all_batched, self.depth) = (batch.len().div_ceil(8), false, 1);
            self.batches.truncate(0);
        } else if self.batches.bytes() > self.batches.room() {
            self.narrow();
        }
        self.plan();
        Ok(())
    }

    /// Drops all batches but the next, to save memory.
    pub fn narrow(&mut self) {
        self.is_all_batched &= self.batches.len() <= 1;
        self.batches.truncate(1);
        self.depth = 1;
    }

    /// A batch may be empty.
    pub fn take(&mut self) -> Option<Vec<Committed>> {
        let batch = self.batches.pop();
        let was_awaited = std::mem::replace(&mut self.was_awaited, batch.is_none());
        let batch = batch?;
        if batch.len() > 0 {
            self.expect_more_like(&batch, was_awaited);
        }
        self.cursor = batch.end;
        self.listing.forget(batch.len());
        self.is_current = self.is_drained() && !self.listing.is_behind();
        self.is_idle = self.is_current && self.listing.found() == 0;
        self.plan();
        Some(batch.finish())
    }

    fn expect_more_like(&mut self, batch: &Batch, was_awaited: bool) {
        let (bytes, most_bytes) = (batch.bytes(), PAGES_IN_BATCHES * self.page);
        if bytes < most_bytes / 4 {
            self.most_in_batch = self.most_in_batch.max(2 * batch.len()).min(self.most_listed());
        }
        let full_bytes = bytes.div_ceil(batch.len()) * self.most_in_batch;
        let span = batch.end.complete_through().tick().saturating_sub(self.cursor.complete_through().tick());
        let to_horizon = (bytes as u64).saturating_mul(HORIZON) / span.max(1);
        self.room = (to_horizon as usize).clamp(most_bytes, MOST_STRETCH * most_bytes);
        let fitting = (self.room * 7 / 8 / full_bytes.max(1)).clamp(1, MOST_DEPTH * self.room / most_bytes);
        self.depth = fitting.min(if was_awaited { 4 * self.depth } else { self.depth });
    }

    /// Whether all that it has asked for has been taken.
    fn is_drained(&self) -> bool {
        self.is_all_batched && !self.has_listed() && !self.listing.is_under_way()
    }

    fn runs_low(&self) -> bool {
        self.listing.commits(0).len() < 2 * self.depth * self.most_in_batch
    }

    fn list(&mut self) {
        self.rounds += 1;
        self.listing.begin(self.rounds, self.page);
    }

    /// Begins the rounds that are due.
    fn plan(&mut self) {
        while !self.is_all_batched
            && let batched = self.batches.commits()
            && (!self.has_listed() || self.depth > 1 && batched <= (self.depth - 1) * self.most_in_batch)
        {
            let frontier = Cursor::after(self.cursor.cluster, self.listing.frontier());
            self.is_all_batched =
                self.batches.push(self.listing.commits(batched), self.most_in_batch, frontier, self.room);
        }
        self.batches.ask(&mut self.rounds, self.page, self.part.1);
        // After a round that has found more than a batch, as many more have probably committed already.
        let has_more = self.listing.is_behind() || self.listing.found() > self.most_listed();
        if self.is_drained() || !self.listing.is_under_way() && self.depth > 1 && has_more && self.runs_low() {
            self.list();
        }
    }
}
