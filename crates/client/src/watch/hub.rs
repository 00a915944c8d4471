//! One reader of the feed for all of a client's watches that are current.
//!
//! Invariant: a member's inbox has every commit of its range between the cursor that it joined with and the inbox's own.
//!
//! So the shards do the same work for one such watch as for hundreds. A member that does not empty its inbox is let go,
//! and reads by itself until it has caught up. So are they all if the hub falls behind, or a busy range would hold up the
//! quiet ones.

use super::calls::Line;
use super::memory::Share;
use super::reader::Reader;
use crate::{Client, Committed, Cursor};
use leasehold_proto::{MAX_RANGES, Ranges};
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, timeout_at};

/// A hub that has not reached the present for this long lets its members go. Each then tells of its own stall.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Hubs {
    doors: Mutex<Vec<Door>>,
    /// For the watches that read by themselves.
    pub(super) line: Line,
}

struct Door {
    part: (u32, u32),
    joining: mpsc::UnboundedSender<Weak<Member>>,
    /// Each member has a clone.
    count: Arc<()>,
}

pub(super) struct Member {
    ranges: Ranges,
    /// It is given more while its inbox has less than this.
    page: usize,
    inbox: Mutex<Inbox>,
    has_news: Notify,
    _counted: Arc<()>,
}

struct Inbox {
    commits: Vec<Committed>,
    bytes: usize,
    share: Share,
    cursor: Cursor,
    /// Set while it has something unread: whether the hub was current then.
    is_new: Option<bool>,
    is_let_go: bool,
}

pub(super) struct Delivery {
    pub commits: Vec<Committed>,
    pub share: Share,
    pub cursor: Cursor,
    pub is_current: bool,
}

impl Member {
    /// Goes on from where the reader is, which has just been current.
    pub fn join(reader: &Reader) -> Arc<Member> {
        let (share, cursor, part) = (reader.share.sibling(), reader.cursor(), reader.part);
        let inbox = Mutex::new(Inbox { commits: Vec::new(), bytes: 0, share, cursor, is_new: None, is_let_go: false });
        let mut doors = reader.client.hubs().doors.lock();
        doors.retain(|door| !door.joining.is_closed());
        let open = doors.iter().position(|door| door.part == part && Arc::strong_count(&door.count) <= MAX_RANGES);
        let new = open.is_none().then(|| {
            let (door, joining) = mpsc::unbounded_channel();
            doors.push(Door { part, joining: door, count: Arc::new(()) });
            // Each member's own calls have shown that it may read its range.
            Hub { client: reader.client.unconfined(), part, joining, members: Vec::new() }
        });
        let (door, ranges, page) = (&doors[open.unwrap_or(doors.len() - 1)], reader.ranges.clone(), reader.page);
        let member = Arc::new(Member { ranges, page, inbox, has_news: Notify::new(), _counted: door.count.clone() });
        if door.joining.send(Arc::downgrade(&member)).is_err() {
            member.let_go();
        }
        match new {
            Some(hub) => drop(reader.client.pool().drivers[0].threads.work.spawn(hub.run())),
            // An idle hub may already be past a commit of this range.
            None => reader.client.pool().feed_news.send_replace(()),
        }
        member
    }

    /// `None` once it has been let go.
    pub async fn next(&self) -> Option<Delivery> {
        loop {
            {
                let mut inbox = self.inbox.lock();
                if inbox.is_new.is_some() || inbox.is_let_go {
                    return inbox.take();
                }
            }
            self.has_news.notified().await;
        }
    }

    /// Returns whether it stays a member.
    fn deliver(&self, batch: &[Committed], cursor: Cursor, is_current: bool) -> bool {
        let mut guard = self.inbox.lock();
        let inbox = &mut *guard;
        if cursor.place() <= inbox.cursor.place() {
            return true;
        }
        let own = |committed: &Committed| {
            let writes: Vec<_> =
                committed.writes.iter().filter(|(key, _)| self.ranges.contains(key)).cloned().collect();
            let ttls = committed.ttls.iter().filter(|(key, _)| self.ranges.contains(key)).cloned().collect();
            (!writes.is_empty()).then_some(Committed { writes, ttls, ..*committed })
        };
        let unseen = &batch[batch.partition_point(|committed| committed.cursor.place() <= inbox.cursor.place())..];
        let commits: Vec<_> = unseen.iter().filter_map(own).collect();
        let bytes = inbox.bytes + commits.iter().map(Committed::bytes).sum::<usize>();
        if inbox.bytes >= self.page || !inbox.share.try_grow_to(bytes) {
            drop(guard);
            self.let_go();
            return false;
        }
        inbox.commits.extend(commits);
        (inbox.bytes, inbox.cursor, inbox.is_new) = (bytes, cursor, Some(is_current));
        self.has_news.notify_one();
        true
    }

    fn let_go(&self) {
        self.inbox.lock().is_let_go = true;
        self.has_news.notify_one();
    }
}

impl Inbox {
    fn take(&mut self) -> Option<Delivery> {
        let is_current = self.is_new.take()?;
        let (commits, empty) = (std::mem::take(&mut self.commits), self.share.sibling());
        self.bytes = 0;
        Some(Delivery { commits, share: std::mem::replace(&mut self.share, empty), cursor: self.cursor, is_current })
    }
}

struct Hub {
    client: Client,
    part: (u32, u32),
    joining: mpsc::UnboundedReceiver<Weak<Member>>,
    members: Vec<Weak<Member>>,
}

impl Hub {
    async fn run(mut self) {
        let (mut reader, mut listed, mut current_at) = (self.reader(), self.members.len(), Instant::now());
        while let Some(reading) = &mut reader {
            // A member that meets the same error by itself reports it.
            let Ok(Ok(batch)) = timeout_at(current_at + PATIENCE, reading.next_batch()).await else { break };
            let (cursor, is_current) = (reading.cursor(), reading.is_current());
            current_at = if is_current { Instant::now() } else { current_at };
            self.members.retain(|member| member.upgrade().is_some_and(|it| it.deliver(&batch, cursor, is_current)));
            if !self.joining.is_empty() || self.members.len() < listed {
                (reader, listed) = (self.reader(), self.members.len());
            }
        }
    }

    /// Takes in the newcomers, and reads from the earliest member's cursor.
    fn reader(&mut self) -> Option<Reader> {
        self.members.extend(std::iter::from_fn(|| self.joining.try_recv().ok()));
        let members: Vec<_> = self.members.iter().filter_map(Weak::upgrade).collect();
        let cursor = members.iter().map(|member| member.inbox.lock().cursor).min_by_key(|cursor| cursor.place())?;
        let page = members.iter().map(|member| member.page).max()?;
        let ranges = Ranges::union(members.iter().flat_map(|member| member.ranges.0.clone()));
        let mut reader = Reader::new(self.client.clone(), ranges, self.part, cursor, page, None).ok()?;
        // Behind the others it would fall back, and add its members to them.
        reader.line = Line::default();
        Some(reader)
    }
}

impl Drop for Hub {
    fn drop(&mut self) {
        // Whoever joins from now on starts another.
        self.joining.close();
        let newcomers = std::iter::from_fn(|| self.joining.try_recv().ok());
        self.members.drain(..).chain(newcomers).filter_map(|member| member.upgrade()).for_each(|it| it.let_go());
    }
}
