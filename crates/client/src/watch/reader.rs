//! Makes a [`Feed`]'s calls.
//!
//! Invariant: a call that is cancelled loses nothing. The next goes on with the calls that are under way.

use super::calls::{Calls, Ended, Line};
use super::memory::Share;
use super::{Stall, WatchMemory};
use crate::{Client, Committed, Cursor, Error, Result};
use leasehold_coordinator::{FEED_IDLE, FEED_PAUSE, Feed, FeedCall};
use leasehold_proto::{Ranges, Request};
use std::time::Duration;
use tokio::sync::watch;
use tokio::task::{JoinError, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

const PAUSE: Duration = Duration::from_micros(FEED_PAUSE);
const IDLE: Duration = Duration::from_micros(FEED_IDLE);
const IDLE_FOR_EACH_SHARD: Duration = Duration::from_millis(2);

/// A feed is busy if its [interval](Feed::interval) is shorter.
const BUSY: Duration = Duration::from_secs(1);

/// Longer than an election takes.
const STALL: Duration = Duration::from_secs(1);

pub(super) struct Reader {
    pub client: Client,
    pub ranges: Ranges,
    pub part: (u32, u32),
    pub page: usize,
    /// Covers the batches that are being fetched, and the last one until the next is asked for.
    pub share: Share,
    pub line: Line,
    /// A hub does not. It would seldom be current then, and would take that for having fallen behind.
    pub lists_ahead: bool,
    feed: Feed,
    calls: Calls,
    /// The last round whose calls have been sent.
    sent: u64,
    /// Calls that have ended, and are made again after this pause if they still have a request.
    repeats: Vec<(FeedCall, Duration)>,
    /// How many batches it has needed to reach the present again, or has given so far on the way there.
    stretch: usize,
    /// Its place in line for memory.
    wanted_share: JoinSet<Share>,
    news: watch::Receiver<()>,
    next_call_at: Instant,
    /// Until then only news ends the pause.
    idle_until: Instant,
    /// When it last began to ask the primaries.
    listed_at: Instant,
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
        let feed = Feed::new(&client.map(), ranges.clone(), part, cursor)?.with_page(page);
        Ok(Reader {
            feed: if client.permissions.is_none() { feed.unlimited() } else { feed },
            news: client.pool().feed_news.subscribe(),
            line: client.hubs().line.clone(),
            lists_ahead: true,
            client,
            ranges,
            part,
            page,
            share: Share::new(memory),
            calls: Calls::default(),
            sent: 0,
            repeats: Vec::new(),
            stretch: 0,
            wanted_share: JoinSet::new(),
            next_call_at: Instant::now(),
            idle_until: Instant::now(),
            listed_at: Instant::now(),
            asked_at: None,
        })
    }

    pub fn cursor(&self) -> Cursor {
        self.feed.cursor()
    }

    pub fn is_current(&self) -> bool {
        self.feed.is_current()
    }

    /// Whether every primary has answered, so that it waits only for values.
    pub fn has_listed(&self) -> bool {
        self.feed.has_listed()
    }

    pub fn is_allowed(&self) -> bool {
        let Some(permissions) = &self.client.permissions else { return true };
        self.ranges.0.iter().all(|(start, end)| permissions.read_range(start, end.as_deref()).is_ok())
    }

    /// Whether one batch has brought it to the present. A hub would let go of a member that gets several at a time.
    pub fn is_light(&self) -> bool {
        self.is_current() && self.stretch == 1
    }

    /// Lets go of all that it holds or has asked for.
    pub fn seek(&mut self, cursor: Cursor) {
        self.feed.seek(cursor);
        self.share.shrink_to(0);
        (self.calls, self.wanted_share) = Default::default();
        (self.asked_at, self.idle_until, self.stretch) = (None, Instant::now(), 0);
    }

    pub fn stall(&self) -> Option<Stall> {
        let waited = self.asked_at?.elapsed();
        let shards = || if self.wanted_share.is_empty() { self.feed.awaited_shards() } else { Vec::new() };
        let silent = waited.min(self.client.pool().drivers[0].dialer.data_at.lock().elapsed());
        (waited >= STALL).then(|| Stall { waited, silent, shards: shards() })
    }

    /// It may be empty.
    pub async fn next_batch(&mut self) -> Result<Vec<Committed>> {
        loop {
            while let Some(joined) = self.calls.try_next() {
                unless_transient(self.receive(joined))?;
            }
            let was_current = self.feed.is_current();
            if let Some(batch) = self.feed.take() {
                let pause = |lasting, applies| Instant::now() + if applies { lasting } else { Duration::ZERO };
                self.next_call_at = pause(Duration::from_micros(self.feed.pause()), self.feed.is_current());
                let idle = idle(self.feed.layout(), self.listed_at.elapsed());
                (self.idle_until, self.asked_at) = (pause(idle, self.feed.is_idle()), None);
                self.stretch = if was_current { 1 } else { self.stretch + 1 };
                self.fetch_ahead(batch.iter().map(Committed::bytes).sum());
                return Ok(batch);
            }
            self.pause().await;
            unless_transient(self.await_reply().await)?;
        }
    }

    /// Has the shards work while the application handles a batch of this size, if there is memory for that.
    fn fetch_ahead(&mut self, given: usize) {
        let needed = given + self.needed();
        if !self.feed.is_current() && self.share.try_grow_to(needed) {
            self.send_new_calls();
        }
        self.share.shrink_to(if self.calls.is_empty() { given + self.feed.bytes() } else { needed });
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

    /// Returns once every shard has served a call of a new feed, also those that it has yet to hear of.
    pub async fn call_shards(&mut self) -> Result<()> {
        while !self.feed.has_listed() {
            self.await_reply().await?;
        }
        Ok(())
    }

    async fn await_reply(&mut self) -> Result<()> {
        self.asked_at.get_or_insert_with(Instant::now);
        if self.interval().is_some_and(|interval| self.listed_at.elapsed() >= interval) {
            self.listed_at = Instant::now();
            self.feed.list_ahead();
        }
        self.make_room().await?;
        self.send_new_calls();
        let joined = match self.interval() {
            Some(interval) => timeout_at(self.listed_at + interval, self.calls.next()).await,
            None => Ok(self.calls.next().await),
        };
        joined.map_or(Ok(()), |joined| self.receive(joined.expect("a feed without a batch has calls")))
    }

    fn interval(&self) -> Option<Duration> {
        self.feed.interval().filter(|_| self.lists_ahead).map(Duration::from_micros)
    }

    fn send_new_calls(&mut self) {
        let new = self.feed.calls(std::mem::replace(&mut self.sent, self.feed.rounds())).map(|call| (call, None));
        let mut calls = Vec::new();
        for (call, repeated_after) in self.repeats.drain(..).map(|(call, pause)| (call, Some(pause))).chain(new) {
            let Some(request) = self.feed.request(call) else { continue };
            if let (Request::ListCommits(_), None) = (&request, repeated_after) {
                self.news.mark_unchanged();
                self.listed_at = Instant::now();
            }
            let (client, layout) = (self.client.clone(), self.feed.layout());
            calls.push(async move {
                if let Some(pause) = repeated_after.filter(|pause| !pause.is_zero()) {
                    sleep(pause).await;
                }
                (call, client.call_planned(call.shard, layout, request).await)
            });
        }
        // A busy feed's calls are each about many commits. In the line its rounds could not overlap.
        let is_busy = self.interval().is_some_and(|interval| interval < BUSY);
        let line = if is_busy { &Line::default() } else { &self.line };
        self.calls.start(line, &self.client.pool().drivers[0].threads.work, calls);
    }

    /// A failure is reported only once the commits before it have been given.
    fn receive(&mut self, joined: Ended) -> Result<()> {
        let (call, reply) = joined.inspect_err(|_| self.seek(self.cursor())).map_err(shut_down)?;
        let is_awaited = self.feed.waits_for(call);
        let answered = reply.and_then(|reply| self.feed.answer(call, reply.response));
        if self.feed.is_stale() || answered.is_err() {
            self.feed.follow(&self.client.map());
        }
        let has_advanced = answered.is_ok() && !self.feed.is_stale();
        self.repeats.push((call, if has_advanced { Duration::ZERO } else { PAUSE }));
        self.asked_at = self.asked_at.map(|at| if has_advanced { Instant::now() } else { at });
        if is_awaited { answered } else { Ok(()) }
    }

    fn needed(&self) -> usize {
        self.feed.bytes().saturating_add(self.feed.most_in_replies())
    }

    /// For the replies to all calls, or else to those of the next batch. If there is none, that begins again once it has
    /// twice as much.
    async fn make_room(&mut self) -> Result<()> {
        if self.wanted_share.is_empty() && !self.share.try_grow_to(self.needed()) {
            self.feed.narrow();
            let needed = self.needed();
            if !self.share.try_grow_to(needed) {
                self.feed.seek(self.feed.cursor());
                self.calls = Calls::default();
                self.wanted_share.spawn(self.share.exchange(2 * needed));
            }
        }
        if let Some(share) = self.wanted_share.join_next().await {
            (self.share, self.asked_at) = (share.map_err(shut_down)?, Some(Instant::now()));
        }
        Ok(())
    }
}

/// Shards that are slow to say that nothing has committed are asked that less often, the more there are.
fn idle(shards: u32, round: Duration) -> Duration {
    (4 * round).min(IDLE_FOR_EACH_SHARD * shards).max(IDLE)
}

fn unless_transient(result: Result<()>) -> Result<()> {
    result.or_else(|error| if error.is_transient() { Ok(()) } else { Err(error) })
}

fn shut_down(_: JoinError) -> Error {
    Error::Unavailable("the client's runtime has shut down".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_slow_shards_are_asked_less_often() {
        let idle_ms = |(shards, round_ms)| idle(shards, Duration::from_millis(round_ms)).as_millis();
        assert_eq!([(24, 9_000), (1_024, 50), (1_024, 300), (1_024, 9_000)].map(idle_ms), [400, 400, 1_200, 2_048]);
    }
}
