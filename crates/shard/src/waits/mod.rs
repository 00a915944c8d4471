//! Everything that a request may wait for at a shard's leader.
//!
//! Invariant: a request that waits is served again when what it waits for happens, and costs nothing until then.
//!
//! | When | For what | Where it lies |
//! |---|---|---|
//! | Before the shard has it | Room on the leader's link, if it is large | With its coordinator |
//! | | A new leader's first entry; or its turn, if it is new work and the reactor is behind | In the node's queue |
//! | Instead of being served | Its rows: [`Until::FirstInLine`] | In the [queues], where the [deadlock] detector looks for cycles |
//! | | Any other [`Until`] | It is [parked] |
//! | Once it is served | The entries that its answer depends on, or else a ReadIndex round | In the [outbox](super::outbox), then with the node |
//! | | For a heartbeat, the verdicts of those that it lists and that have left | Among the [inquiries](super::inquiries) |
//! | | For a heartbeat, the next entry of renewals | With the [leases](super::lease) |
//!
//! All but the first are in the leader's memory alone, and end with its term. A consumer of the feed that finds nothing
//! does not wait: it is answered, and is then one of the [listeners] for the next commit. Nor does a lock call
//! that waits at another shard, and has [expectations] here.

pub mod deadlock;
pub mod expectations;
pub mod graph;
pub mod listeners;
mod pace;
pub mod parked;
pub mod prelocks;
pub mod queues;

use super::actions::Unfinished;
use super::mvcc::change_log::ChangeLog;
use super::table::Keys;
use leasehold_machine::contract::ReplyTo;
use leasehold_machine::timing::MS;
use leasehold_proto::frames::Size;
use leasehold_proto::{Granted, Layout, ListCommits, ListWrites, Lock, Request, Timestamp, Txn, TxnId, Wait};

/// What a key or a write takes in memory, beside its bytes.
const ITEM_BYTES: usize = 128;

/// How long a request waits for [`Until::WordOf`]. It is enough for a question and its repeat.
pub const PATIENCE: u64 = 250 * MS;

/// A resume gives up on the oracle sooner, since its first read can take the timestamp as well.
const RESUME_PATIENCE: u64 = 30 * MS;

/// What a request waits for.
pub enum Until {
    /// A lock request's keys come free, and it is the first in their lines. It has this start timestamp. One that
    /// [cannot get there in time](pace) is refused instead.
    FirstInLine { start_ts: Timestamp },
    /// The oracle issues a timestamp: to start or read at, to check the request's own against, or because this leader is
    /// new or has used up the steps after its last one.
    Timestamp,
    /// The same, for a first grant that has been logged already, in the entry of this number.
    StartTimestamp { granted: Granted, entry: u64, oldest: Timestamp },
    /// The shard has a timestamp that is recent enough to [date a commit](super::oracle), or gives up at this tick.
    RecentTimestamp { last_tick: u64 },
    /// None of these can commit at or below `at` unseen: each has its verdict here, or its primary has promised to commit
    /// later. Reads and the feed wait for that, and so does a `take` that needs their credits.
    Resolved { at: Timestamp, writers: Vec<Txn> },
    /// The primaries of these holders have said whether they are still open, or [time is up](Call::patient_until). A lock
    /// request that may not stand in line waits for that, and first for a timestamp to ask with. A resume names
    /// no holder, and waits only for the timestamp.
    WordOf(Vec<Txn>),
    /// A courier has asked about this holder, whose primary does not answer, or it is this time on the node's clock. A
    /// listing of its rows waits for that. Its caller is told to ask, the first time.
    Courier { holder: TxnId, until: u64, is_first: bool },
    /// This resumer has its verdict here. It was about to detach, so a later one cannot tell what the hold has.
    Verdict(TxnId),
    /// This transaction, whose rows show already, is detached or has its verdict.
    Detached(TxnId),
    /// The shard has paid some [debts](super::table::published). A first detach may wait for those that it has just made.
    Paid { has_prepared: bool },
    /// This earlier attempt of the request's own run has its verdict here, or it is this time on the node's clock. The caller is
    /// told to have it rolled back.
    EarlierAttempt { txn: Txn, until: u64 },
    /// This transaction has its verdict here or loses a [prelock](super::actions::prelock), or it is this time on the node's
    /// clock. Without one, the requests that have been woken are served.
    Turn { after: Option<TxnId>, until: u64 },
    /// A new or stalled leader has [collected heartbeats](super::lease), and knows whether an overdue lease has ended.
    GraceEnds,
    /// A new leader has indexed the locks.
    Indexed,
    /// These locks are indexed in order too, for a range.
    Ordered(Keys),
    /// A large commit that still holds one of the rows has been applied.
    Cleared,
    /// The leader's entry of this number has been applied. The feed waits for what was decided before it asked.
    Applied(u64),
    /// The state store shows all of this change log.
    Shown(ChangeLog),
    /// A hole in the store that it has met is mended, or turns out to be lost.
    Mended,
    /// Its turn among the woken. It has met holders whose time was up, and those have just been ended.
    Again,
    /// Its first slice of the leader's time, for a read that may be long. Any read that is woken takes its turn there too.
    FirstSlice,
    /// Another, for a read that has turned out to be long. These come after the first slices of others.
    NextSlice(Box<Unfinished>),
}

/// A request, from its arrival to its answer.
pub struct Call {
    pub from: ReplyTo,
    pub request: Request,
    pub layout: Layout,
    /// It came as a [`Request::Restoring`].
    pub restores: bool,
    /// On the node's monotonic clock.
    pub arrived: u64,
    /// A timestamp that the oracle issued after that, if it has waited for one.
    pub fresh: Option<Timestamp>,
    /// What it has last waited for.
    pub waited: Option<Until>,
    /// How many slices it has had in a row, and the last of the leader's entries that they depend on.
    pub slices: u32,
    pub needs: u64,
}

impl Call {
    pub fn new(from: ReplyTo, request: Request, layout: Layout, arrived: u64) -> Call {
        Call { from, request, layout, restores: false, arrived, fresh: None, waited: None, slices: 0, needs: 0 }
    }

    /// Leaves an empty one behind.
    pub fn take(&mut self) -> Call {
        std::mem::replace(self, Call::new(self.from, Request::Probe, self.layout, self.arrived))
    }

    pub fn patient_until(&self) -> u64 {
        self.arrived + if let Request::Resume(_) = self.request { RESUME_PATIENCE } else { PATIENCE }
    }

    /// About how much memory its request takes, and the list of those whom it waits for.
    pub fn memory(&self) -> usize {
        let items = match &self.request {
            Request::Lock(lock) => lock.keys.len(),
            Request::Release(release) => release.keys.len(),
            Request::Prewrite(prewrite) => prewrite.writes.len(),
            Request::Commit(commit) => commit.writes.len() + commit.carried.iter().map(|it| it.1.len()).sum::<usize>(),
            Request::Resolve { carried, .. } => carried.as_ref().map_or(0, Vec::len),
            Request::Answer(answer) => answer.fates.len() + answer.values().count(),
            Request::Prepare(prepare) => prepare.rows.len() + prepare.published().len(),
            Request::Get(get) => get.keys.len(),
            Request::ListCommits(list) => 2 * list.ranges.0.len(),
            Request::ListWrites(list) => 2 * list.ranges.0.len() + list.txns.len(),
            _ => 0,
        };
        let writers = match &self.waited {
            Some(Until::Resolved { writers, .. } | Until::WordOf(writers)) => writers.capacity(),
            _ => 0,
        };
        let bytes = match &self.request {
            // Every first lock waits for its timestamp.
            Request::Lock(Lock { keys, open, wait: Wait::No | Wait::InLine { .. }, .. }) => {
                let name = open.as_ref().map_or(0, |open| open.name.len());
                keys.iter().fold(name, |bytes, (key, expect)| bytes + key.len() + expect.bytes())
            }
            Request::ListCommits(ListCommits { prefetched: Some(found), .. })
            | Request::ListWrites(ListWrites { prefetched: Some(found), .. }) => {
                Size::of(&self.request).bytes + found.bytes()
            }
            request => Size::of(request).bytes,
        };
        bytes + items * ITEM_BYTES + writers * size_of::<Txn>()
    }

    pub fn is_read(&self) -> bool {
        self.line() != Line::Others
    }

    pub fn line(&self) -> Line {
        use Request::*;
        match self.request {
            Get(_) | Scan(_) | Verify(_) | Held { .. } | Locks { .. } | Available(_) => Line::Reads,
            ListCommits(_) | ListWrites(_) => Line::Feed,
            _ => Line::Others,
        }
    }
}

/// Where a request waits for its turn.
#[derive(Clone, Copy, PartialEq)]
pub enum Line {
    Others,
    Reads,
    Feed,
}
