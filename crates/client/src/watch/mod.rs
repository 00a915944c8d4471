//! The change feed.

mod calls;
mod consumer;
mod hub;
mod memory;
mod open;
mod reader;

pub use consumer::Consumer;
pub(crate) use consumer::Consumers;
pub(crate) use hub::Hubs;
pub use memory::WatchMemory;
pub use open::{Since, WatchOptions};

use crate::{Committed, Cursor, Result};
use hub::{Delivery, Kind, Member};
use leasehold_proto::GroupId;
use reader::Reader;
use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::JoinSet;

/// The committed transactions that wrote to a range, each whole, in the order of their timestamps.
///
/// It waits out elections and outages by itself, and its calls may be cancelled without losing a commit. The cluster keeps
/// the history that it needs while it is open. It fails with [`TooOld`](crate::Error::TooOld) if that has been given up.
pub struct Watch {
    reader: Reader,
    /// While it is current, a [hub] reads for it, and `reader` only follows.
    member: Option<Arc<Member>>,
    /// It has yet to read, and may well have little to.
    is_new: bool,
    /// While it makes its first calls by itself.
    alone: Option<OwnedSemaphorePermit>,
    consumer: Consumer,
    manual_ack: bool,
    /// What is left of the last batch, and the cursor before it.
    unread: VecDeque<Committed>,
    read: Cursor,
    /// The cursor of the last commit that was returned.
    last_commit: Option<Cursor>,
    _keeper: JoinSet<()>,
}

/// Why a watch makes no progress.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stall {
    pub waited: Duration,
    /// How long no node has sent this client any data, up to `waited`. It stays short while a slow link is delivering.
    pub silent: Duration,
    /// Those that have not answered. None if it waits for memory.
    pub shards: Vec<GroupId>,
}

impl fmt::Display for Stall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shards: Vec<_> = self.shards.iter().map(GroupId::to_string).collect();
        let (seconds, plural) = (self.waited.as_secs(), if shards.len() == 1 { "" } else { "s" });
        if shards.is_empty() {
            return write!(f, "other watches have had all the memory for {seconds} s");
        }
        write!(f, "the feed has had no answer from shard{plural} {} for {seconds} s", shards.join(", "))
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.consumer.close();
        self.reader.client.pool().drivers[0].threads.work.spawn(self.consumer.clone().flush());
    }
}

impl Watch {
    fn new(reader: Reader, consumer: Consumer, manual_ack: bool) -> Watch {
        let (mut keeper, read) = (JoinSet::new(), reader.cursor());
        keeper.spawn_on(consumer.clone().keep_history(), &reader.client.pool().drivers[0].threads.work);
        Watch {
            reader,
            member: None,
            is_new: true,
            alone: None,
            consumer,
            manual_ack,
            unread: VecDeque::new(),
            read,
            last_commit: None,
            _keeper: keeper,
        }
    }

    /// Waits for the next transaction.
    pub async fn next(&mut self) -> Result<Committed> {
        loop {
            self.fill().await?;
            if let Some(committed) = self.unread.pop_front() {
                (self.read, self.last_commit) = (committed.cursor, Some(committed.cursor));
                return Ok(committed);
            }
        }
    }

    /// The next transactions. While nothing commits it returns none, normally a few times a second, and the cursor moves on.
    pub async fn next_batch(&mut self) -> Result<Vec<Committed>> {
        self.fill().await?;
        self.last_commit = self.unread.back().map(|committed| committed.cursor).or(self.last_commit);
        Ok(std::mem::take(&mut self.unread).into())
    }

    /// Where to go on after all that has been returned.
    pub fn cursor(&self) -> Cursor {
        if self.unread.is_empty() { self.reader.cursor() } else { self.read }
    }

    /// For acknowledging by hand.
    pub fn consumer(&self) -> Consumer {
        self.consumer.clone()
    }

    /// After a `next` call that was given up: what it was waiting for, if that has taken over a second.
    pub fn stall(&self) -> Option<Stall> {
        self.member.as_ref().map_or_else(|| self.reader.stall(), |member| member.stall())
    }

    /// Frees its memory, and goes back to a cursor that it has given since it was last asked for more.
    #[doc(hidden)]
    pub fn rewind(&mut self, cursor: Cursor) {
        self.is_new |= self.member.is_some();
        (self.member, self.alone, self.unread) = Default::default();
        self.reader.seek(cursor);
    }

    /// Takes the next batch, unless some of the last is unread.
    async fn fill(&mut self) -> Result<()> {
        if self.manual_ack {
            self.consumer.given(self.cursor(), self.last_commit)?;
        } else {
            self.consumer.handled(self.cursor(), self.last_commit)?;
        }
        if self.unread.is_empty() {
            self.read = self.reader.cursor();
            let (commits, is_current) = self.receive().await?;
            self.unread = commits.into();
            if self.unread.is_empty() && self.last_commit.is_none() {
                self.consumer.had_no_commit_until(self.cursor());
            }
            if is_current {
                self.consumer.reached_present();
            }
        }
        Ok(())
    }

    /// A new watch reads by itself only if no other new one does. One that may not read its range is for the shards to refuse.
    fn begin(&mut self) {
        if std::mem::take(&mut self.is_new) && self.reader.is_allowed() {
            self.alone = self.reader.client.hubs().begin_alone();
            self.member = self.alone.is_none().then(|| Member::join(&self.reader, Kind::New));
        }
    }

    /// Returns once every primary has been read at its cursor.
    async fn call_shards(&mut self) -> Result<()> {
        self.begin();
        if let Some(member) = &self.member
            && member.wait().await
        {
            return Ok(());
        }
        self.member = None;
        self.reader.call_shards().await.inspect(|()| self.alone = None)
    }

    /// With whether it reaches the present.
    async fn receive(&mut self) -> Result<(Vec<Committed>, bool)> {
        self.begin();
        if let Some(member) = &self.member {
            self.reader.share.shrink_to(0);
            if let Some(Delivery { commits, share, cursor, is_current }) = member.next().await {
                self.reader.seek(cursor);
                self.reader.share = share;
                if is_current && member.kind == Kind::New {
                    self.member = Some(Member::join(&self.reader, Kind::Current));
                }
                return Ok((commits, is_current));
            }
            self.member = None;
        }
        let commits = self.reader.next_batch().await?;
        (self.member, self.alone) = (self.reader.is_light().then(|| Member::join(&self.reader, Kind::Current)), None);
        Ok((commits, self.reader.is_current()))
    }
}
