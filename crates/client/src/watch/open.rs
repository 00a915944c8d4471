//! How a watch begins.
//!
//! Invariant: only the application's own process repeats a call that was stale, because its name had been opened since.
//!
//! A gateway cannot tell whether its caller still waits, or has gone on elsewhere and made that later opening itself.

use super::reader::Reader;
use super::{Consumer, Watch, WatchMemory};
use crate::driver::micros;
use crate::{Client, ClusterTimestamp, Cursor, Error, Range, Result, Timestamp};
use leasehold_coordinator::Subscription;
use leasehold_proto::format;
use leasehold_proto::{ClusterMap, DEFAULT_KEEP_MS, Ranges, Response, Subscriber, limits};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// Where a [`Watch`] begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Since {
    /// With every commit that is asked for once [`Client::watch`] has returned.
    Now,
    /// With the commits that a snapshot at this timestamp does not show. A restored cluster takes it only while this client has
    /// such a snapshot open.
    After(Timestamp),
    /// The same, on any cluster.
    ClusterTimestamp(ClusterTimestamp),
    Cursor(Cursor),
}

impl From<Timestamp> for Since {
    fn from(at: Timestamp) -> Since {
        Since::After(at)
    }
}

impl From<ClusterTimestamp> for Since {
    fn from(at: ClusterTimestamp) -> Since {
        Since::ClusterTimestamp(at)
    }
}

impl From<Cursor> for Since {
    fn from(cursor: Cursor) -> Since {
        Since::Cursor(cursor)
    }
}

/// The settings of a [`Watch`].
#[derive(Clone, Debug)]
pub struct WatchOptions {
    name: Option<String>,
    since: Option<Since>,
    part: (usize, usize),
    keep: Duration,
    manual_ack: bool,
    acknowledged: Option<Cursor>,
    quiet_since: Option<Cursor>,
    page: usize,
    memory: Option<WatchMemory>,
    owner: Option<Arc<str>>,
}

impl Default for WatchOptions {
    fn default() -> WatchOptions {
        let keep = Duration::from_millis(DEFAULT_KEEP_MS);
        WatchOptions {
            name: None,
            since: None,
            part: (0, 1),
            keep,
            manual_ack: false,
            acknowledged: None,
            quiet_since: None,
            page: limits::CHUNK_BYTES,
            memory: None,
            owner: None,
        }
    }
}

impl WatchOptions {
    /// The cluster remembers how far this consumer has come, and keeps its history while it is away. A name belongs to
    /// one range, and to one certificate and its renewals. All parts of a feed can share it.
    pub fn name(self, name: impl Into<String>) -> Self {
        WatchOptions { name: Some(name.into()), ..self }
    }

    /// By default a watch goes on where its name left off, or else begins now.
    pub fn since(self, since: impl Into<Since>) -> Self {
        WatchOptions { since: Some(since.into()), ..self }
    }

    /// As in [`Client::watch_part`].
    pub fn part(self, index: usize, parts: usize) -> Self {
        WatchOptions { part: (index, parts), ..self }
    }

    /// How far it may fall behind before its history is given up: a day by default, and at most 30.
    pub fn keep(self, keep: Duration) -> Self {
        WatchOptions { keep, ..self }
    }

    /// Only [`Consumer::acknowledge`] moves the name past a commit. By default, asking for more acknowledges all that came before.
    pub fn manual_ack(self) -> Self {
        WatchOptions { manual_ack: true, ..self }
    }

    /// The commits between this and `since` are still to be acknowledged, so the name must not begin anew past them.
    #[doc(hidden)]
    pub fn acknowledged(self, cursor: Cursor) -> Self {
        WatchOptions { acknowledged: Some(cursor), ..self }
    }

    /// It goes on for a watch that began here, and has had no commit up to `since`.
    #[doc(hidden)]
    pub fn quiet_since(self, cursor: Cursor) -> Self {
        WatchOptions { quiet_since: Some(cursor), ..self }
    }

    /// Asks the shards for replies of about this many bytes.
    #[doc(hidden)]
    pub fn page(self, bytes: usize) -> Self {
        WatchOptions { page: bytes, ..self }
    }

    /// Shares this memory with other watches, and waits while they have it all.
    #[doc(hidden)]
    pub fn memory(self, memory: WatchMemory) -> Self {
        WatchOptions { memory: Some(memory), ..self }
    }

    /// The name is this owner's, and not that of the client's certificate. With an empty one it stays open to all.
    #[doc(hidden)]
    pub fn owner(self, owner: impl Into<Arc<str>>) -> Self {
        WatchOptions { owner: Some(owner.into()), ..self }
    }

    fn subscriber(&self, client: &Client, Range { start, end }: Range) -> Subscriber {
        let unnamed = || {
            let client = &client.settings().name;
            let (id, client) = (crate::runtime::random::<u64>(), &client[..client.floor_char_boundary(64)]);
            if client.is_empty() { format!("watch-{id:016x}") } else { format!("watch-{client}-{id:016x}") }
        };
        let narrow = |number: usize| number.try_into().unwrap_or(u32::MAX);
        let (name, named) = (self.name.clone().unwrap_or_else(unnamed), self.name.is_some());
        let (part, keep_ms) = ((narrow(self.part.0), narrow(self.part.1)), micros(self.keep) / 1000);
        let owner = client.permissions.as_ref().map_or(0, |permissions| permissions.owner());
        let program = self.owner.clone().or_else(|| client.pool().drivers[0].dialer.owner()).filter(|_| named);
        let program = format::Since(program.as_deref().unwrap_or_default().into());
        Subscriber { name, named, part, start, end, keep_ms, owner, program }
    }
}

/// What became of an acknowledgement for a watch that runs elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Acknowledged {
    /// How soon to acknowledge again.
    pub again: Duration,
    pub heard: Timestamp,
    /// It had no effect.
    pub is_stale: bool,
}

impl Client {
    pub async fn watch(&self, range: impl Into<Range>, since: impl Into<Since>) -> Result<Watch> {
        self.watch_with(range, WatchOptions::default().since(since)).await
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
        self.watch_with(range, WatchOptions::default().since(since).part(index, parts)).await
    }

    pub async fn watch_with(&self, range: impl Into<Range>, options: WatchOptions) -> Result<Watch> {
        let (range, began, mut heard) = (range.into(), Instant::now(), Timestamp::NONE);
        if let Some(name) = &options.name {
            self.consumers().flush(Some(name)).await;
        }
        loop {
            match self.watch_unless_stale(range.clone(), options.clone(), heard).await? {
                Ok(watch) => return Ok(watch),
                Err(now) if heard == Timestamp::NONE || began.elapsed() < self.settings().timeout => heard = now,
                Err(_) => return Err(Error::Unavailable("other watches keep opening under this name".into())),
            }
        }
    }

    /// If the name has been opened since `heard`, this only gives a timestamp with which to try again.
    #[doc(hidden)]
    pub async fn watch_unless_stale(
        &self,
        range: Range,
        options: WatchOptions,
        heard: Timestamp,
    ) -> Result<std::result::Result<Watch, Timestamp>> {
        let who = options.subscriber(self, range);
        let map = self.map_for(&who).await?;
        let from = match options.since {
            None if who.named => None,
            None | Some(Since::Now) => Some(Cursor::after(map.cluster, self.timestamp().await?)),
            Some(Since::After(at)) => Some(self.cursor_after(self.expect_own_bare(at).await?).await?),
            Some(Since::ClusterTimestamp(at)) => Some(self.cursor_after(self.expect_own(at).await?).await?),
            Some(Since::Cursor(cursor)) => Some(cursor),
        };
        self.expect_not_restored_since(from).await?;
        let subscription = match from.filter(|_| !who.named) {
            Some(cursor) => Subscription::new(&map, who, cursor, 0)?,
            None => {
                let request = match (options.acknowledged, options.since) {
                    (Some(handled), _) => Subscription::reopen(&map, &who, handled, heard)?,
                    (None, Some(Since::Cursor(cursor))) => Subscription::open_at(&map, &who, cursor, heard)?,
                    (None, _) => Subscription::open(&map, &who, from, heard)?,
                };
                match self.subscribe(request).await? {
                    Response::Timestamp(now) => return Ok(Err(now)),
                    response if options.acknowledged.or(options.quiet_since).is_some() => {
                        Subscription::opened(&map, who, from, response, 0)?.going_on(options.quiet_since)?
                    }
                    response => Subscription::opened(&map, who, from, response, 0)?,
                }
            }
        };
        let Subscriber { start, end, part, named, .. } = subscription.subscriber().clone();
        let (ranges, cursor) = (Ranges(vec![(start, end)]), subscription.cursor());
        let mut all_parts = (subscription.may_begin_other_parts())
            .then(|| Reader::new(self.clone(), ranges.clone(), (0, 1), cursor, 1, None))
            .transpose()?;
        let reader = Reader::new(self.clone(), ranges, part, cursor, options.page, options.memory)?;
        let mut watch = Watch::new(reader, Consumer::new(self, subscription).register(), options.manual_ack && named);
        if let None | Some(Since::Now) = options.since {
            // A primary that has not been read at the new timestamp could still commit below it.
            let limit = self.settings().timeout;
            let silent = |_| Error::Unavailable(format!("no answer within {} ms", limit.as_millis()));
            let called = async {
                match &mut all_parts {
                    Some(reader) => reader.call_shards().await,
                    None => watch.call_shards().await,
                }
            };
            timeout(limit, called).await.map_err(silent)??;
        }
        Ok(Ok(watch))
    }

    async fn cursor_after(&self, at: Timestamp) -> Result<Cursor> {
        if at > self.timestamp().await?.last_step() {
            return Err(Error::Invalid(format!("the timestamp {at} is in the future: this cluster has not issued it")));
        }
        Ok(Cursor::after(self.map().cluster, at))
    }

    async fn expect_not_restored_since(&self, cursor: Option<Cursor>) -> Result<()> {
        match cursor {
            Some(cursor) if cursor.cluster != self.map().cluster => self.expect_never_restored().await,
            _ => Ok(()),
        }
    }

    /// There may be a part for each shard, also for those that this client has yet to hear of.
    async fn map_for(&self, who: &Subscriber) -> Result<Arc<ClusterMap>> {
        self.learn_of(who.part.1.saturating_sub(1)).await?;
        Ok(self.map())
    }

    /// Acknowledges for a watch that may run elsewhere, and has a name or else an `id`. It has had no commit between
    /// `quiet_since` and `cursor`. Without `heard`, as from the clients of 0.4.0, it is never stale.
    #[doc(hidden)]
    pub async fn acknowledge(
        &self,
        range: Range,
        options: WatchOptions,
        id: Option<u64>,
        quiet_since: Cursor,
        cursor: Cursor,
        heard: Option<Timestamp>,
    ) -> Result<Acknowledged> {
        let who = options.subscriber(self, range);
        let who = Subscriber { name: id.map_or(who.name, |id| format!("watch-{id:016x}")), ..who };
        self.expect_not_restored_since(Some(cursor)).await?;
        let mut subscription = Subscription::new(&*self.map_for(&who).await?, who, quiet_since, 0)?;
        subscription.handled(cursor, None)?;
        let period = subscription.period();
        let again = Duration::from_micros(period);
        // One without a name needs no bookmark while it is current. No timestamp is older than its distance from a new one.
        if id.is_some() && self.timestamp().await?.tick().saturating_sub(cursor.complete_through().tick()) <= period {
            return Ok(Acknowledged { again, heard: Timestamp::NONE, is_stale: false });
        }
        let consumer = Consumer::new(self, subscription.having_heard(heard.unwrap_or(Timestamp::NONE)));
        consumer.report_until(|it| it.is_confirmed(cursor) || heard.is_some_and(|heard| it.heard() != heard)).await?;
        Ok(Acknowledged { again, heard: consumer.heard(), is_stale: !consumer.is_confirmed(cursor) })
    }
}
