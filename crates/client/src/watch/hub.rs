//! One reader of the feed for all of a client's watches that are current.
//!
//! Invariant: a member's inbox has every commit of its range between the cursor that it joined with and the inbox's own.
//!
//! So the shards do the same work for one such watch as for hundreds. A member that does not empty its inbox is let go,
//! and reads by itself until it has caught up. So are the busy ones if the hub falls behind, or they would hold up the quiet
//! ones. Nobody is let go because the primaries are slow to list: each would then ask them all again.
//!
//! Watches that open together share a hub too. It is another, since their cursors may be old.

use super::calls::Line;
use super::memory::Share;
use super::reader::Reader;
use super::{Stall, WatchMemory};
use crate::{Client, Committed, Cursor};
use leasehold_proto::{MAX_RANGES, Ranges};
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, timeout};

/// How long a hub may be behind, or wait for values, before it lets members go.
const PATIENCE: Duration = Duration::from_secs(1);
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

pub(crate) struct Hubs {
    doors: Mutex<Vec<Door>>,
    /// For the watches that read by themselves.
    pub(super) line: Line,
    /// One new watch at a time begins by itself, which is the quickest way.
    alone: Arc<Semaphore>,
}

impl Default for Hubs {
    fn default() -> Hubs {
        Hubs { doors: Mutex::default(), line: Line::default(), alone: Arc::new(Semaphore::new(1)) }
    }
}

impl Hubs {
    pub(super) fn begin_alone(&self) -> Option<OwnedSemaphorePermit> {
        self.alone.clone().try_acquire_owned().ok()
    }
}

/// Whom a hub reads for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    /// Watches that have just been current.
    Current,
    /// Watches that have yet to be.
    New,
}

struct Door {
    part: (u32, u32),
    kind: Kind,
    joining: mpsc::UnboundedSender<Weak<Member>>,
    /// Each member has a clone.
    count: Arc<()>,
}

pub(super) struct Member {
    pub kind: Kind,
    joined_at: Instant,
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
    /// It has been given commits since the hub was last current.
    is_busy: bool,
    /// The hub's.
    stall: Option<Stall>,
}

pub(super) struct Delivery {
    pub commits: Vec<Committed>,
    pub share: Share,
    pub cursor: Cursor,
    pub is_current: bool,
}

impl Member {
    /// Goes on from where the reader is, which must be allowed its range.
    pub fn join(reader: &Reader, kind: Kind) -> Arc<Member> {
        let (share, cursor, part) = (reader.share.sibling(), reader.cursor(), reader.part);
        let inbox = Mutex::new(Inbox {
            commits: Vec::new(),
            bytes: 0,
            share,
            cursor,
            is_new: None,
            is_let_go: false,
            is_busy: false,
            stall: None,
        });
        let mut doors = reader.client.hubs().doors.lock();
        doors.retain(|door| !door.joining.is_closed());
        let open = doors
            .iter()
            .position(|door| (door.part, door.kind) == (part, kind) && Arc::strong_count(&door.count) <= MAX_RANGES);
        let new = open.is_none().then(|| {
            let (door, joining) = mpsc::unbounded_channel();
            doors.push(Door { part, kind, joining: door, count: Arc::new(()) });
            // What new watches have to read can be of any size.
            let memory = reader.share.memory().filter(|_| kind == Kind::New);
            Hub { client: reader.client.unconfined(), part, memory, joining, members: Vec::new(), waiting: Vec::new() }
        });
        let (door, ranges, page) = (&doors[open.unwrap_or(doors.len() - 1)], reader.ranges.clone(), reader.page);
        let member = Arc::new(Member {
            kind,
            joined_at: Instant::now(),
            ranges,
            page,
            inbox,
            has_news: Notify::new(),
            _counted: door.count.clone(),
        });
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
        self.wait().await;
        self.inbox.lock().take()
    }

    /// Returns whether it has been given anything, and not only let go.
    pub async fn wait(&self) -> bool {
        loop {
            {
                let inbox = self.inbox.lock();
                if inbox.is_new.is_some() || inbox.is_let_go {
                    return inbox.is_new.is_some();
                }
            }
            self.has_news.notified().await;
        }
    }

    pub fn stall(&self) -> Option<Stall> {
        let (stall, most) = (self.inbox.lock().stall.clone()?, self.joined_at.elapsed());
        Some(Stall { waited: stall.waited.min(most), silent: stall.silent.min(most), ..stall })
    }

    /// Returns whether it stays a member.
    fn deliver(&self, batch: &[Committed], cursor: Cursor, is_current: bool) -> bool {
        let mut guard = self.inbox.lock();
        let inbox = &mut *guard;
        inbox.stall = None;
        if cursor.place() <= inbox.cursor.place() {
            // The shards must judge a new cursor that is past the present.
            return !(is_current && self.kind == Kind::New);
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
            return false;
        }
        inbox.is_busy = !is_current && (inbox.is_busy || !commits.is_empty());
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
    memory: Option<WatchMemory>,
    joining: mpsc::UnboundedReceiver<Weak<Member>>,
    members: Vec<Weak<Member>>,
    /// Those that have joined since its reader began.
    waiting: Vec<Weak<Member>>,
}

impl Hub {
    async fn run(mut self) {
        let (mut reader, mut listed, mut behind) = (self.reader(), self.members.len(), Duration::ZERO);
        while let Some(reading) = &mut reader {
            let (began, was_behind) = (Instant::now(), reading.has_listed());
            let batch = timeout(BETWEEN_LOOKS, reading.next_batch()).await;
            behind += began.elapsed() * u32::from(was_behind || batch.is_ok());
            self.waiting.extend(std::iter::from_fn(|| self.joining.try_recv().ok()));
            self.waiting.retain(|member| member.strong_count() > 0);
            match &batch {
                // A member that meets the same error by itself reports it.
                Ok(Err(_)) => break,
                Ok(Ok(batch)) => {
                    let (cursor, is_current) = (reading.cursor(), reading.is_current());
                    behind *= u32::from(!is_current);
                    self.retain(|member| member.deliver(batch, cursor, is_current));
                }
                Err(_) => {
                    let stall = reading.stall();
                    self.members.retain(|member| member.strong_count() > 0);
                    self.members
                        .iter()
                        .chain(&self.waiting)
                        .filter_map(Weak::upgrade)
                        .for_each(|it| it.inbox.lock().stall.clone_from(&stall));
                }
            }
            let has_fallen_behind = behind >= PATIENCE;
            if has_fallen_behind {
                let any_busy = self.members.iter().filter_map(Weak::upgrade).any(|it| it.inbox.lock().is_busy);
                self.retain(|member| any_busy && !member.inbox.lock().is_busy);
                behind = Duration::ZERO;
            }
            // A round that is under way is not begun again, or none might end while members come and go.
            let may_change = batch.is_ok() || has_fallen_behind || self.members.is_empty();
            if may_change && (!self.waiting.is_empty() || self.members.len() < listed) {
                (reader, listed) = (self.reader(), self.members.len());
            }
        }
    }

    /// Lets the others go.
    fn retain(&mut self, stays: impl Fn(&Member) -> bool) {
        let members = std::mem::take(&mut self.members).into_iter().filter_map(|member| member.upgrade());
        for member in members {
            if stays(&member) { self.members.push(Arc::downgrade(&member)) } else { member.let_go() }
        }
    }

    /// Takes in the newcomers, and reads from the earliest member's cursor.
    fn reader(&mut self) -> Option<Reader> {
        self.members.extend(self.waiting.drain(..).chain(std::iter::from_fn(|| self.joining.try_recv().ok())));
        let members: Vec<_> = self.members.iter().filter_map(Weak::upgrade).collect();
        let cursor = members.iter().map(|member| member.inbox.lock().cursor).min_by_key(|cursor| cursor.place())?;
        let page = members.iter().map(|member| member.page).max()?;
        let ranges = Ranges::union(members.iter().flat_map(|member| member.ranges.0.clone()));
        let mut reader = Reader::new(self.client.clone(), ranges, self.part, cursor, page, self.memory.clone()).ok()?;
        // Behind the others it would fall back, and add its members to them.
        reader.line = Line::default();
        reader.lists_ahead = false;
        Some(reader)
    }
}

impl Drop for Hub {
    fn drop(&mut self) {
        // Whoever joins from now on starts another.
        self.joining.close();
        let newcomers = self.waiting.drain(..).chain(std::iter::from_fn(|| self.joining.try_recv().ok()));
        self.members.drain(..).chain(newcomers).filter_map(|member| member.upgrade()).for_each(|it| it.let_go());
    }
}
