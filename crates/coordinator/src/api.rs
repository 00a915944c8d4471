//! What goes into a [`crate::Coordinator`], and what comes out.

use crate::{Error, HoldHandle, LastCommit, Memory, Token};
use leasehold_proto::wire::Lane;
use leasehold_proto::*;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

/// Microseconds on the coordinator's own clock. Safety never rests on it.
pub type Micros = u64;

/// The size at which an [`Op::Page`] is full.
pub const PAGE_BYTES: usize = 4 << 20;

pub(crate) const MS: Micros = 1_000;

#[derive(Clone, Debug)]
pub struct Config {
    /// Drawn at random each time a coordinator starts.
    pub id: u64,
    /// How long an operation may go without an answer, apart from waiting in line for a lock.
    pub timeout: Micros,
    /// How long a call shows that its transaction does not [hang](crate::hangs) with another's runtime.
    pub hang_timeout: Micros,
    /// Acts on a heartbeat's word that a lease is lost. Without it the commit is sent, for the shard to refuse.
    pub check_lease: bool,
    /// Shared by coordinators of one cluster whose commits are to be in order.
    pub last_commit: Arc<LastCommit>,
    /// Shared by coordinators that began under one name of a cluster. Once one has heard of the next, none is served.
    pub new_name: Arc<OnceLock<ClusterName>>,
    /// Shared by the coordinators of one client.
    pub memory: Arc<Memory>,
}

impl Config {
    pub fn new(id: u64) -> Config {
        let (last_commit, new_name, memory) = Default::default();
        Config { id, timeout: 10_000 * MS, hang_timeout: 0, check_lease: true, last_commit, new_name, memory }
    }
}

/// Names a transaction within its coordinator, through all its identities. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Handle(pub u64);

#[derive(Clone, Debug)]
pub struct Options {
    pub lease_ms: u32,
    /// Shown to operators.
    pub name: String,
    /// The start timestamp never moves once it is taken.
    pub pinned: bool,
    /// The commit fails unless all that was read is still so.
    pub serializable: bool,
    /// A start timestamp that the oracle has issued, or `NONE` to take one when it is first needed.
    pub start_ts: Timestamp,
    /// Its primary rolls it back this long after its first lock request.
    pub max_hold_ms: Option<u64>,
    /// Of the application, if it is not this process. Shown to operators.
    pub address: Option<std::net::SocketAddr>,
    /// For a resume, or an attempt at some work, that may be repeated through any coordinator.
    pub nonce: Option<Nonce>,
    /// Those of the certificate that it runs for, if they are limited.
    pub permissions: Option<Arc<Permissions>>,
    pub room: Option<Arc<dyn crate::Room>>,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            lease_ms: limits::DEFAULT_LEASE_MS,
            name: String::new(),
            pinned: false,
            serializable: false,
            start_ts: Timestamp::NONE,
            max_hold_ms: None,
            address: None,
            nonce: None,
            permissions: None,
            room: None,
        }
    }
}

impl Options {
    pub(crate) fn permissions(&self) -> &Permissions {
        static ALL: Permissions = Permissions::ALL;
        self.permissions.as_deref().unwrap_or(&ALL)
    }

    pub(crate) fn check_room(&self, bytes: usize) -> Result<(), Error> {
        let fits = self.room.as_ref().is_none_or(|room| room.fits(bytes));
        fits.then_some(()).ok_or(leasehold_proto::Overload::ClientMemory.into())
    }

    pub fn check(&self) -> Result<(), Error> {
        let (shortest, longest) = (limits::MIN_LEASE_MS, limits::MAX_LEASE_MS);
        if !(shortest..=longest).contains(&self.lease_ms) {
            return Err(Error::Invalid(format!("a lease must be from {} to {} s", shortest / 1000, longest / 1000)));
        }
        if self.max_hold_ms == Some(0) {
            return Err(Error::Invalid("max_hold must be at least 1 ms".into()));
        }
        within("a name", self.name.len(), limits::MAX_NAME_BYTES)
    }
}

pub(crate) fn check_key(key: &Key) -> Result<(), Error> {
    if key.is_empty() {
        return Err(Error::Invalid("a key must not be empty".into()));
    }
    within("a key", key.len(), limits::MAX_KEY_BYTES)
}

pub(crate) fn ttl_ms(ttl: Micros) -> Result<u32, Error> {
    let ms = u32::try_from(ttl.div_ceil(MS)).ok().filter(|ms| (1..=limits::MAX_TTL_MS).contains(ms));
    ms.ok_or_else(|| Error::Invalid("a ttl must be from 1 ms to a day".into()))
}

pub(crate) fn within(what: &str, bytes: usize, limit: usize) -> Result<(), Error> {
    if bytes > limit {
        return Err(Error::Invalid(format!("{what} of {bytes} bytes is over the limit of {limit}")));
    }
    Ok(())
}

/// Work for one handle, which runs one operation at a time. Each names the [`Answer`] that it gives.
#[derive(Clone, Debug)]
pub enum Op {
    /// Takes the start timestamp, if there is none: [`Answer::Timestamp`].
    StartTs,
    /// The same, with a timestamp of the past.
    StartAt(Past),
    /// [`Answer::Values`].
    Get(Vec<Key>),
    /// The first `limit` rows of `start..end`, in that order: [`Answer::Rows`].
    Scan { start: Key, end: Option<Key>, limit: usize, order: Order },
    /// Like [`Op::Scan`], but it also stops once it has [`PAGE_BYTES`] of keys and values: [`Answer::Page`].
    Page { start: Key, end: Option<Key>, limit: usize, order: Order },
    /// All the keys or none: [`Answer::Values`]. A `wait` of zero never queues.
    Lock { keys: Vec<(Key, Expect)>, wait: Micros },
    /// Locks these keys unseen, before any other operation but [`Op::Settle`]: [`Answer::Done`]. See [`crate::Retry`].
    Prelock { keys: Vec<Key>, strength: Strength, wait: Micros },
    /// The first `limit` keys that are free and as expected: [`Answer::Taken`].
    SkipLocked { keys: Vec<(Key, Expect)>, limit: usize },
    /// All the keys of the first group whose keys are all free and as expected: [`Answer::Group`].
    LockFirst(Box<crate::Offers>),
    /// Drops these keys' locks and writes: [`Answer::Done`]. If it fails or is cancelled, it has dropped all or none.
    Unlock(Vec<Key>),
    /// Reserves `amount` of a counter, which the commit subtracts: [`Answer::Done`]. `wait` is for a row that is locked.
    Take { key: Key, amount: u64, wait: Micros },
    /// Opens the record, if there is none: [`Answer::Token`].
    Token,
    /// [`Answer::Timestamp`] if it committed, or [`Error::Unknown`]. After any other error it never
    /// commits. `wait` is for written keys that others hold.
    Commit { wait: Micros },
    /// [`Answer::Done`] once the verdict is durable. After an error that is safe to retry it never commits either.
    /// A resumer's ends its hold too, and after an error may only have given that back.
    Rollback,
    /// Like [`Op::Rollback`], but a resumer leaves its hold as it was detached.
    GiveBack,
    /// Leaves a transaction that has a record to its primary for `ttl`: [`Answer::Detached`]. `secret` must be random.
    /// `wait` is for written and published keys that others hold. A resumer's hold keeps the rows that it has not unlocked.
    ///
    /// Others can find a first detach that publishes. Once that may have been accepted, nothing rolls it back unasked, and
    /// it fails as [`Error::Unknown`] unless it has a verdict.
    Detach { ttl: Micros, secret: u128, wait: Micros, publish: BTreeMap<Key, Value> },
    /// The open hold that publishes this key: [`Answer::Found`].
    FindHold(Key),
    /// As its first operation, makes this the hold's resumer: [`Answer::Done`].
    Resume(HoldHandle),
    /// Keeps any hold for at least `ttl` from now, or until its `max_hold`: [`Answer::Extended`].
    Extend { handle: HoldHandle, ttl: Micros },
    /// Starts the ttl of any hold's last detach again, for a caller that has only now heard of it: [`Answer::Extended`].
    Restart(HoldHandle),
    /// What another transaction could take from a counter now: [`Answer::Available`].
    Available(Key),
    /// Asks about any transaction: [`Answer::Outcome`].
    Outcome(Token),
    /// Rolls any transaction back unless it has a verdict: [`Answer::Outcome`], never undecided.
    Settle(Token),
    /// Any request, to the group's leader: [`Answer::Reply`]. `layout` is the one under which the caller chose the group.
    /// After [`Response::Moved`] the coordinator's map has the layout which that names.
    Raw { group: GroupId, layout: Layout, request: Request },
}

/// Whom an [`Op::Prelock`] keeps from its rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strength {
    /// Those who wait to lock or write them, and for a moment the commits of deltas. It is released before the transaction waits for anything else.
    Weak,
    /// Everybody, as any lock does.
    Firm,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Answer {
    Done,
    Timestamp(Timestamp),
    /// One for each key, in the order asked.
    Values(Vec<Option<Value>>),
    Rows(Vec<(Key, Value)>),
    /// With the ttls that committed rows have.
    Page((Vec<(Key, Value)>, BTreeMap<Key, Ttl>)),
    /// In the order offered.
    Taken(Vec<(Key, Option<Value>)>),
    /// Its place among those offered, and its values.
    Group(Option<(usize, Vec<Option<Value>>)>),
    Token(Token),
    /// With how long the hold lasts, counted from the call's beginning or later: its ttl, unless `max_hold` ends sooner.
    Detached((HoldHandle, Micros)),
    Found(Option<Box<FoundHold>>),
    /// The time that the hold has left.
    Extended(Micros),
    Available(u64),
    Outcome(Outcome),
    Reply(Box<Reply>),
}

/// An open hold, as its latest detach has left it.
#[derive(Clone, Debug, PartialEq)]
pub struct FoundHold {
    /// What it publishes under the key.
    pub value: Value,
    /// Zero if only a resumer keeps it.
    pub left: Micros,
    /// It works for as long as that detach's own handle does, but is spelled differently.
    pub handle: HoldHandle,
}

/// What became of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Committed(Timestamp),
    /// It can never commit.
    RolledBack(AbortReason),
    /// It is still open. If its coordinator is gone, it is rolled back when the lease ends.
    Undecided,
}

#[derive(Clone, Debug, PartialEq)]
#[allow(clippy::large_enum_variant, reason = "nearly every output is a call, which a box would allocate for")]
pub enum Output {
    /// May be lost. If there is no connection, make one or report [`crate::Coordinator::disconnected`].
    Send { node: NodeId, lane: Lane, call: Call },
    /// The handle's operation has ended.
    Done { handle: Handle, result: Result<Answer, Error> },
    /// It goes on.
    InLine(Handle, Box<InLine>),
    /// The transaction reached the step given to [`crate::Coordinator::stop_at`], and is frozen.
    Stopped { handle: Handle, step: Step },
    /// A [`crate::Feed`] that found nothing should ask again.
    FeedNews,
}

/// An operation has joined the line for a row.
#[derive(Clone, Debug, PartialEq)]
pub struct InLine {
    pub key: Key,
    pub holder: leasehold_proto::Holder,
    /// Since it began to lock.
    pub elapsed: Micros,
}

/// What a coordinator knows of one transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    /// The current identity and its primary, once chosen. They are final after a lock call or
    /// [`Op::Token`] has succeeded.
    pub identity: Option<Txn>,
    /// Once its record is known to be durable.
    pub token: Option<Token>,
    /// The hold that it has resumed.
    pub hold: Option<TxnId>,
    /// How many times that has been resumed, with this.
    pub turn: Option<u32>,
    /// All that the transaction has read is the state at this timestamp.
    pub start_ts: Timestamp,
    pub lease: Lease,
    /// For a lease that is held: how much longer it is proven to last.
    pub lease_left: Micros,
    pub lease_ms: u32,
    /// A lock call or the commit has waited for, been blocked by or skipped another holder.
    pub met_holder: bool,
    /// A write or an add was refused, and its caller was not told.
    pub refused_write: bool,
}

/// The coordinator's view of a lease. It is advice: only the primary's shard measures leases.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lease {
    /// The transaction has no open record.
    None,
    /// It is proven not to have run out.
    Held,
    /// Renewals have gone unanswered for so long that it may have run out, or its `max_hold` may have.
    InDoubt,
    /// The primary has rolled the transaction back.
    Lost,
}

/// The points of the protocol at which a test can stop a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A shard has granted keys, and the lock call has not returned.
    Granted,
    /// The commit has been asked for, and nothing sent.
    BeforePrewrite,
    /// The first prewrites have been sent. A commit on one shard has none, and stops before it is sent.
    PrewriteSent,
    /// Every prewrite is durable, and the commit request has not been sent.
    BeforeCommit,
    CommitSent,
    /// The verdict has arrived, and the other shards have not been told.
    BeforeResolve,
}

impl Step {
    pub const ALL: [Step; 6] = [
        Step::Granted,
        Step::BeforePrewrite,
        Step::PrewriteSent,
        Step::BeforeCommit,
        Step::CommitSent,
        Step::BeforeResolve,
    ];
}

/// Totals since the coordinator started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Every message, including those counted below.
    pub messages: u64,
    pub heartbeats: u64,
    pub probes: u64,
    pub resends: u64,
    pub relayed: u64,
    /// Times a transaction went on under a new identity.
    pub restarts: u64,
    /// Times a start timestamp moved after plain reads, since all that they had read was unchanged.
    pub refreshes: u64,
    /// Times a lock call gave back keys that it held out of order.
    pub yields: u64,
}

impl std::iter::Sum for Stats {
    fn sum<I: Iterator<Item = Stats>>(all: I) -> Stats {
        all.fold(Stats::default(), |total, one| Stats {
            messages: total.messages + one.messages,
            heartbeats: total.heartbeats + one.heartbeats,
            probes: total.probes + one.probes,
            resends: total.resends + one.resends,
            relayed: total.relayed + one.relayed,
            restarts: total.restarts + one.restarts,
            refreshes: total.refreshes + one.refreshes,
            yields: total.yields + one.yields,
        })
    }
}
