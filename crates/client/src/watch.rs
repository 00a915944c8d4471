//! The change feed.

use crate::{Client, Committed, Cursor, Error, Range, Result, Timestamp};
use leasehold_coordinator::{FEED_PAUSE, Feed};
use std::collections::VecDeque;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

/// Where a [`Watch`] begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Since {
    /// With every commit that is asked for once [`Client::watch`] has returned.
    Now,
    /// With the commits that a snapshot at this timestamp does not show.
    After(Timestamp),
    Cursor(Cursor),
}

impl From<Timestamp> for Since {
    fn from(at: Timestamp) -> Since {
        Since::After(at)
    }
}

impl From<Cursor> for Since {
    fn from(cursor: Cursor) -> Since {
        Since::Cursor(cursor)
    }
}

/// The committed transactions that wrote to a range, each whole, in the order of their timestamps.
///
/// It waits out elections and outages by itself, and its calls may be cancelled without losing a commit. It fails with
/// [`Error::TooOld`] once it is further behind than the cluster's history window.
pub struct Watch {
    client: Client,
    feed: Feed,
    /// What is left of the last batch, and the cursor before it.
    unread: VecDeque<Committed>,
    read: Cursor,
    next_call_at: Instant,
}

impl Client {
    pub async fn watch(&self, range: impl Into<Range>, since: impl Into<Since>) -> Result<Watch> {
        self.watch_part(range, since, 0, 1).await
    }

    /// Part `index`, from 0, of a feed that is split among `parts` consumers: at most one for each shard. Every transaction
    /// is whole in one part. Changes of one row can be in different parts, so compare their `commit_ts`.
    pub async fn watch_part(
        &self,
        range: impl Into<Range>,
        since: impl Into<Since>,
        index: usize,
        parts: usize,
    ) -> Result<Watch> {
        let (Range { start, end }, map) = (range.into(), self.map());
        let since = since.into();
        let cursor = match since {
            Since::Now => Cursor::after(map.cluster, self.timestamp().await?),
            Since::After(at) => Cursor::after(map.cluster, at),
            Since::Cursor(cursor) => cursor,
        };
        let feed = Feed::new(&map, (start, end), cursor, (index, parts))?;
        let mut watch =
            Watch { client: self.clone(), feed, unread: VecDeque::new(), read: cursor, next_call_at: Instant::now() };
        if since == Since::Now {
            // A primary that has not been read at the new timestamp could still commit below it.
            watch.call_shards().await?;
        }
        Ok(watch)
    }
}

impl Watch {
    /// Waits for the next transaction.
    pub async fn next(&mut self) -> Result<Committed> {
        loop {
            if let Some(committed) = self.unread.pop_front() {
                self.read = committed.cursor;
                return Ok(committed);
            }
            self.unread = self.next_batch().await?.into();
        }
    }

    /// The next transactions. While nothing commits it returns none, about 20 times a second, and the cursor moves on.
    pub async fn next_batch(&mut self) -> Result<Vec<Committed>> {
        if !self.unread.is_empty() {
            return Ok(self.unread.drain(..).collect());
        }
        let pause = Duration::from_micros(FEED_PAUSE);
        loop {
            self.read = self.feed.cursor();
            if let Some(batch) = self.feed.take() {
                if self.feed.is_current() {
                    self.next_call_at = Instant::now() + pause;
                }
                return Ok(batch);
            }
            if self.next_call_at > Instant::now() {
                sleep_until(self.next_call_at).await;
            }
            match self.call_shards().await {
                Err(error) if error.is_transient() => self.next_call_at = Instant::now() + pause,
                other => other?,
            }
        }
    }

    /// Where to go on after all that has been returned.
    pub fn cursor(&self) -> Cursor {
        if self.unread.is_empty() { self.feed.cursor() } else { self.read }
    }

    async fn call_shards(&mut self) -> Result<()> {
        let mut calls = JoinSet::new();
        for (shard, request) in self.feed.calls() {
            let client = self.client.clone();
            calls.spawn(async move { (shard, client.call_leader(shard, request).await) });
        }
        let mut outcome = Ok(());
        while let Some(joined) = calls.join_next().await {
            let (shard, reply) = joined.map_err(|_| Error::Unavailable("the client's runtime has shut down".into()))?;
            match reply.and_then(|reply| self.feed.answer(shard, reply.response)) {
                Err(error) if error.is_transient() => outcome = Err(error),
                other => other?,
            }
        }
        outcome
    }
}
