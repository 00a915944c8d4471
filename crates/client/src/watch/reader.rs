//! Makes a [`Feed`]'s calls.
//!
//! Invariant: a call that is cancelled loses nothing. The next goes on with the round that is under way.

use super::memory::Share;
use super::{Stall, WatchMemory};
use crate::{Client, Committed, Cursor, Error, Result};
use leasehold_coordinator::{FEED_IDLE, FEED_PAUSE, Feed};
use leasehold_proto::{GroupId, Ranges, Reply};
use std::time::Duration;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

const PAUSE: Duration = Duration::from_micros(FEED_PAUSE);
const IDLE: Duration = Duration::from_micros(FEED_IDLE);

/// Longer than an election takes.
const STALL: Duration = Duration::from_secs(1);

pub(super) struct Reader {
    pub client: Client,
    pub ranges: Ranges,
    pub part: (u32, u32),
    pub page: usize,
    /// Covers the batch that is being fetched, or else the last one.
    pub share: Share,
    feed: Feed,
    calls: JoinSet<(GroupId, Result<Reply>)>,
    /// Of one of this round's calls.
    failure: Option<Error>,
    /// Its place in line for memory.
    wanted_share: JoinSet<Share>,
    news: watch::Receiver<()>,
    next_call_at: Instant,
    /// Until then only news ends the pause.
    idle_until: Instant,
    /// When it first asked for what it still lacks, or last had a part of that. On a slow link a round takes long.
    asked_at: Option<Instant>,
}

impl Reader {
    pub fn new(
        client: Client,
        ranges: Ranges,
        part: (u32, u32),
        cursor: Cursor,
        page: usize,
        memory: Option<WatchMemory>,
    ) -> Result<Reader> {
        Ok(Reader {
            feed: Feed::new(&client.map(), ranges.clone(), part, cursor)?.with_page(page),
            news: client.pool().feed_news.subscribe(),
            client,
            ranges,
            part,
            page,
            share: Share::new(memory),
            calls: JoinSet::new(),
            failure: None,
            wanted_share: JoinSet::new(),
            next_call_at: Instant::now(),
            idle_until: Instant::now(),
            asked_at: None,
        })
    }

    pub fn cursor(&self) -> Cursor {
        self.feed.cursor()
    }

    pub fn is_current(&self) -> bool {
        self.feed.is_current()
    }

    /// Lets go of all that it holds or has asked for.
    pub fn seek(&mut self, cursor: Cursor) {
        self.feed.seek(cursor);
        self.share.shrink_to(0);
        (self.calls, self.wanted_share) = Default::default();
        (self.failure, self.asked_at, self.idle_until) = (None, None, Instant::now());
    }

    pub fn stall(&self) -> Option<Stall> {
        let waited = self.asked_at?.elapsed();
        let shards = || self.feed.calls().into_iter().filter(|_| self.wanted_share.is_empty()).map(|call| call.0);
        let silent = waited.min(self.client.pool().drivers[0].dialer.data_at.lock().elapsed());
        (waited >= STALL).then(|| Stall { waited, silent, shards: shards().collect() })
    }

    /// It may be empty.
    pub async fn next_batch(&mut self) -> Result<Vec<Committed>> {
        loop {
            if self.calls.is_empty() {
                if let Some(batch) = self.feed.take() {
                    let pause = |lasting, applies| Instant::now() + if applies { lasting } else { Duration::ZERO };
                    (self.next_call_at, self.idle_until) =
                        (pause(PAUSE, self.feed.is_current()), pause(IDLE, self.feed.is_idle()));
                    self.share.shrink_to(self.feed.bytes() + batch.iter().map(Committed::bytes).sum::<usize>());
                    return Ok(batch);
                }
                self.pause().await;
            }
            match self.call_shards().await {
                Err(error) if error.is_transient() => self.next_call_at = Instant::now() + PAUSE,
                other => other?,
            }
        }
    }

    async fn pause(&mut self) {
        if self.next_call_at > Instant::now() {
            self.share.shrink_to(self.feed.bytes());
            sleep_until(self.next_call_at).await;
        }
        if self.idle_until > Instant::now() {
            _ = timeout_at(self.idle_until, self.news.changed()).await;
            self.idle_until = Instant::now();
        }
    }

    /// Makes one round of calls, or goes on with the one that is under way. One that meets a split is made again, so every
    /// shard has served its call.
    pub async fn call_shards(&mut self) -> Result<()> {
        self.call_once().await?;
        while self.feed.is_stale() {
            self.call_once().await?;
        }
        Ok(())
    }

    async fn call_once(&mut self) -> Result<()> {
        if self.calls.is_empty() {
            if self.feed.is_stale() {
                self.feed.follow(&self.client.map());
            }
            self.asked_at.get_or_insert_with(Instant::now);
            self.make_room().await?;
            self.news.mark_unchanged();
            for (shard, request) in self.feed.calls() {
                let (client, layout) = (self.client.clone(), self.feed.layout());
                self.calls.spawn(async move { (shard, client.call_planned(shard, layout, request).await) });
            }
        }
        while let Some(joined) = self.calls.join_next().await {
            let (shard, reply) = joined.map_err(shut_down)?;
            match reply.and_then(|reply| self.feed.answer(shard, reply.response)) {
                Err(error) if error.is_transient() => self.failure = Some(error),
                Err(error) => return Err(error),
                Ok(()) => self.asked_at = Some(Instant::now()),
            }
        }
        self.failure.take().map_or(Ok(()), Err)?;
        self.asked_at = None;
        Ok(())
    }

    /// For the next round's replies. If there is none, the batch begins again once it has twice as much.
    async fn make_room(&mut self) -> Result<()> {
        let needed = self.feed.bytes().saturating_add(self.feed.most_in_replies());
        if self.wanted_share.is_empty() && !self.share.try_grow_to(needed) {
            self.feed.seek(self.feed.cursor());
            self.wanted_share.spawn(self.share.exchange(2 * needed));
        }
        if let Some(share) = self.wanted_share.join_next().await {
            (self.share, self.asked_at) = (share.map_err(shut_down)?, Some(Instant::now()));
        }
        Ok(())
    }
}

fn shut_down(_: tokio::task::JoinError) -> Error {
    Error::Unavailable("the client's runtime has shut down".into())
}
