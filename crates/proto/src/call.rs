//! What a client and a node say to each other after their hellos.

use crate::*;
use serde::{Deserialize, Serialize};

/// From a client. Any call may be sent again, to any replica, with the same `id`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    /// Echoed in replies. Zero asks for none.
    pub id: u64,
    pub group: GroupId,
    /// Asks a follower to pass the call to its leader, and the replies back, instead of answering
    /// [`Response::NotLeader`]. For a client that the leader has sent there, or that cannot reach it.
    pub relay: bool,
    /// The highest that the client has had in a reply.
    pub issued: Issued,
    /// Under which its keys were sorted by shard. A repeat names the same.
    pub layout: Layout,
    /// Of the client's map. A node whose own differs refuses the call.
    pub recoveries: Digest,
    pub request: Request,
}

impl Call {
    /// Not to be relayed, and planned before any split. A timestamp in it that is new to the shard is checked with the oracle.
    pub fn new(id: u64, group: GroupId, request: Request) -> Call {
        Call { id, group, relay: false, issued: Issued::default(), layout: 0, recoveries: Digest::default(), request }
    }
}

/// A node's word that the oracle has issued timestamps up to this tick. Clients only pass it on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Issued {
    pub tick: u64,
    pub checksum: [u8; 4],
    /// For a client with a limited certificate, whose word counts only with this. Only nodes can make it.
    pub seal: Option<[u8; 8]>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// To any node, whatever the group: [`Response::Map`].
    Map,
    /// To any node, whatever the group: [`Response::Timestamp`], issued after the call arrived.
    Timestamp,
    /// To any replica: [`Response::Leader`] at once, and so a reading of the lease clock.
    Probe,
    /// To any node, whatever the group: [`Response::Echo`] with the same bytes, to show that large packets get through.
    Echo(Bytes),
    /// To the leader, behind these calls and by their way: [`Response::Missing`]. The ids are in order.
    Check {
        calls: Vec<u64>,
    },
    /// To the leader, with the id of a call of [`LARGE_BYTES`] or more: [`Response::Reserved`] once that may be sent.
    Reserve {
        bytes: u32,
    },
    /// Gives back the room of a large call or answer.
    Unreserve {
        call: u64,
    },
    /// To [`META`]: keeps these snapshots readable, in place of the coordinator's last, for longer than any lease. [`Response::Done`].
    Pin(Pins),
    Lock(Lock),
    Release(Release),
    Prewrite(Prewrite),
    Commit(Commit),
    /// To the primary: rolls back unless there is a verdict already. [`Response::Decided`] or
    /// [`Response::TooOld`].
    Rollback {
        txn: TxnId,
        start_ts: Timestamp,
    },
    /// To a secondary: applies the primary's verdict to all the transaction has there. A coordinator
    /// that has never sent a commit may send a rollback without asking the primary. Usually sent with
    /// `id` zero, since a lost one is made up for by a watch; otherwise [`Response::Done`].
    Resolve {
        txn: TxnId,
        verdict: Verdict,
        /// All that the commit carried for this shard. Without it, a shard that has implicit prepares asks the primary.
        carried: Option<Vec<Mutation>>,
    },
    Heartbeat(Heartbeat),
    /// A shard's [`Errand`] to a primary, whose reply is the errand back. A transaction that has no record is rolled back.
    Question {
        shard: GroupId,
        /// The shard's, for this errand.
        number: u64,
        txns: Vec<TxnId>,
        /// For each of them or for none: no commit below this can write what the shard has of it.
        since: format::Since<9, Vec<Option<Timestamp>>>,
    },
    /// To that shard: [`Response::Done`].
    Answer(Box<CarriedAnswer>),
    /// To a transaction's primary. Changes nothing.
    /// [`Response::Decided`], [`Response::Undecided`] or [`Response::TooOld`].
    Outcome {
        txn: TxnId,
        /// Unless its record was once durable: its start timestamp, which shows whether a verdict may have been collected.
        unopened: Option<Timestamp>,
    },
    /// To any shard. The primary rolls the transaction back as [`AbortReason::Aborted`] unless it has a verdict, and
    /// answers [`Response::Decided`]. A shard that has no record of it answers [`Response::TooOld`].
    Abort {
        txn: TxnId,
    },
    Prepare(Prepare),
    Detach(Detach),
    Resume(Resume),
    /// To the primary: rolls the hold back, unless it has had a later turn. [`Response::Decided`] or [`Response::Undecided`].
    EndHold(Turn),
    ExtendHold(Box<ExtendHold>),
    Get(Get),
    Scan(Scan),
    Verify(Box<Verify>),
    /// [`Response::Commits`].
    ListCommits(ListCommits),
    /// [`Response::Writes`].
    ListWrites(ListWrites),
    /// To [`META`]: keeps the history after a consumer's bookmark. [`Response::Bookmark`] or [`Response::TooOld`].
    Subscribe(Box<Subscriber>, Subscribe),
    /// [`Response::Locks`]: the shard's first `limit` locks under `prefix`.
    Locks {
        prefix: Key,
        limit: u32,
    },
    /// [`Response::Held`]: the first `limit` keys of `start..end` that are locked on the shard.
    Held {
        start: Key,
        end: Option<Key>,
        limit: u32,
    },
    /// To a primary: [`Response::Leases`] for those of these transactions that are open.
    Leases {
        txns: Vec<TxnId>,
    },
    /// [`Response::Activity`].
    Activity,
    /// To any node, whatever the group: [`Response::Status`].
    Status,
    Command(Box<Command>),
    /// To [`META`], before a restore: all later timestamps are above this. [`Response::Done`].
    SkipPast(Timestamp),
    /// To [`META`], for a backup that notes the time of day. [`Response::OracleClock`].
    OracleClock,
    /// To [`META`], with the [`Permissions::owner`] that it is for. A node takes only an unlimited caller's word on that.
    Snapshot(u64, Box<SnapshotCall>),
    /// An envelope: an [`Errand`]'s request, which a limited certificate can neither read nor change. The server opens it.
    Sealed(Bytes),
    /// A shard's [`Errand`] to [`META`], whose reply is the errand back.
    Stamp(Ticket),
    /// To that shard, with a timestamp that was issued after the ticket had arrived: [`Response::Done`].
    Stamped(Ticket, Timestamp),
    /// From a restore. Anybody else is told [`Response::Damaged`] of a row that was given up, and has not come back.
    Restoring(format::New<7, Box<Lookup>>),
    /// To a shard with an [`Activity::loss`]: [`Response::Done`], or [`Response::Stale`] if that has changed.
    Reopen(format::New<7, Reopen>),
    /// To a shard: [`Response::Done`].
    Replay(format::New<7, Replay>),
    /// To a shard: [`Response::Undated`], with all that begin by this timestamp. No later commit there lands at or below it.
    Undated(format::New<8, Timestamp>),
    /// To [`META`]: [`Response::Restores`]. Or, given their next state with the present version, [`Response::Done`].
    Restores(format::New<8, Option<Box<crate::restore::Restores>>>),
    /// To a shard: [`Response::Lost`]. Given its present loss, it notes for good that a restore of that has begun.
    Lost(format::New<8, Option<crate::Loss>>),
    /// To the key's shard: [`Response::Publisher`].
    Publisher(format::New<8, Key>),
    FindHold(format::New<8, Box<FindHold>>),
    /// To a counter's shard: [`Response::Available`], with what a new transaction could take from it.
    Available(format::New<8, Key>),
    /// To any node, for its audit trail: the client has refused a call by itself, for this reason. The server answers
    /// [`Response::Forbidden`], and the core never sees it.
    Refused(format::New<8, String>),
    /// A replica's [`Errand`] to [`META`], whose reply is the errand back. Only nodes look inside.
    CancelBond(format::New<9, Bytes>),
    /// To any replica of that shard, which needs no leader: [`Response::Done`].
    BondCancelled(format::New<9, Bytes>),
    /// To a shard: raises its [`Activity::mark`]. [`Response::Done`].
    #[cfg(feature = "next-format")]
    Mark(format::New<{ format::NEXT }, u64>),
}

pub fn longer_bound(start: &Key, end: &Option<Key>) -> usize {
    start.len().max(end.as_ref().map_or(0, Key::len))
}

impl Request {
    /// Whether only an operator may send it. The server checks this, since it knows who is connected.
    pub fn needs_operator(&self) -> bool {
        matches!(self, Request::Commit(Commit { packed: Some(_), .. }))
            || matches!(self, Request::Command(_) | Request::Abort { .. } | Request::SkipPast(_))
            || matches!(self, Request::Restoring(_) | Request::Reopen(_) | Request::Replay(_))
            || matches!(self, Request::Restores(format::New(Some(_))) | Request::Lost(_))
    }

    /// Whether it is about a shard's rows or its feed, so that a split changes what it means. Records never move.
    pub fn depends_on_layout(&self) -> bool {
        use Request::*;
        match self {
            Lock(lock) => !lock.keys.is_empty(),
            Release(_) | Prewrite(_) | Commit(_) | Resolve { .. } | Prepare(_) | Replay(_) | Lost(_) => true,
            Get(_) | Scan(_) | Verify(_) | ListCommits(_) | ListWrites(_) | Locks { .. } | Held { .. } => true,
            Available(_) => true,
            // Its answer must not be taken for a child's too.
            Undated(_) | Publisher(_) => true,
            _ => false,
        }
    }

    /// The bytes in the longest bound of the ranges that it names.
    pub fn longest_bound(&self) -> usize {
        match self {
            Request::Scan(Scan { start, end, .. }) | Request::Held { start, end, .. } => longer_bound(start, end),
            Request::Locks { prefix, .. } => prefix.len(),
            Request::ListCommits(ListCommits { ranges, .. }) | Request::ListWrites(ListWrites { ranges, .. }) => {
                ranges.0.iter().map(|(start, end)| longer_bound(start, end)).max().unwrap_or(0)
            }
            Request::Verify(it) => it.ranges.0.iter().map(|(start, end)| longer_bound(start, end)).max().unwrap_or(0),
            _ => 0,
        }
    }

    /// Notes where a request that starts a lease has come from, unless it says for whom it was sent.
    pub fn sent_from(&mut self, caller: std::net::SocketAddr) {
        if let Request::Lock(Lock { open: Some(Open { address, .. }), .. }) | Request::Resume(Resume { address, .. }) =
            self
        {
            address.get_or_insert(caller);
        }
    }
}

/// Within this time every live coordinator repeats its [`Request::Pin`], and every shard reports twice.
pub const PIN_MS: u64 = 6_000;

/// From a node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly all notices are replies")]
pub enum Notice {
    Reply(Reply),
    /// Sent to all of a node's clients when one of its replicas gains or loses a leader. Calls that
    /// were open in an earlier term will get no reply, and must be sent again.
    Leader {
        group: GroupId,
        term: u64,
        leader: Option<NodeId>,
    },
    /// A shard whose last [`Response::Commits`] was empty may have a commit now. Advice, sent once.
    Committed,
    /// Somebody now waits for a lock that was granted as [`Lock::yielding`]. Advice, which a search for cycles repeats.
    Wanted {
        group: GroupId,
        txn: TxnId,
    },
    /// A row of a request with [`Wait::Listen`] may have changed. Advice, sent once.
    Written {
        group: GroupId,
        txn: TxnId,
    },
    /// Somebody waits for the verdict on what the transaction holds here. Advice, sent once.
    Awaited {
        group: GroupId,
        txn: TxnId,
    },
    /// A shard gets no answer from another group. Advice, which is repeated while that lasts.
    Errand(Errand),
    /// A call waits for an earlier attempt of its own run to end. Advice to send that one's primary a [`Request::Rollback`].
    Superseded(Txn),
    /// Sent to a shard's clients when the map of this epoch plans to split it. Advice to fetch that before it is needed.
    SplitPlanned {
        epoch: u64,
    },
    /// The leader means to transfer the group to `node` in so many milliseconds. Advice to connect to that meanwhile, sent once.
    /// With zero the leader hears no majority, and `node` would know of a successor. That is repeated while it lasts.
    Successor {
        group: GroupId,
        node: NodeId,
        in_ms: u16,
    },
}

/// One of a shard's questions to the oracle.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ticket {
    pub shard: GroupId,
    /// The term of the leader that asks, and when it began to serve. Each counts its tickets from one.
    pub leader: (u64, u64),
    pub number: u64,
}

/// A request that a client is to relay between two groups that cannot reach each other. It need not look inside.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Errand {
    pub from: GroupId,
    pub to: GroupId,
    pub request: Box<Request>,
}

impl Errand {
    pub fn new(from: GroupId, to: GroupId, request: Request) -> Errand {
        Errand { from, to, request: Box::new(request) }
    }
}

/// What a primary would have told `shard`, if the two could talk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CarriedAnswer {
    pub shard: GroupId,
    pub primary: GroupId,
    /// The question's.
    pub number: u64,
    /// Of some or all of its transactions.
    pub fates: Vec<(TxnId, Fate)>,
}

impl CarriedAnswer {
    pub fn values(&self) -> impl Iterator<Item = &Mutation> {
        self.fates.iter().flat_map(|(_, fate)| fate.values())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fate {
    /// With what its commit carried for that shard, unless the shard has said that it has them.
    Decided(Verdict, Vec<Mutation>),
    /// It is open, so reads up to this may pass its locks.
    CommitsAbove(Timestamp),
    /// Its verdict cannot be read. It has none at or above the question's timestamp, and never will.
    NoneSince(format::New<9, Timestamp>),
}

impl Fate {
    pub fn timestamp(&self) -> Timestamp {
        match *self {
            Fate::Decided(verdict, _) => verdict.timestamp(),
            Fate::CommitsAbove(at) | Fate::NoneSince(format::New(at)) => at,
        }
    }

    pub fn values(&self) -> &[Mutation] {
        if let Fate::Decided(_, values) = self { values } else { &[] }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    pub id: u64,
    pub group: GroupId,
    /// The answering replica's Raft term, or zero if the node has no replica of the group.
    pub term: u64,
    /// The group's lease clock as the reply left.
    pub clock: LeaseTime,
    /// Covers every timestamp in the response.
    pub issued: Issued,
    /// Of the answering node's map. A client whose own differs takes the reply for a refusal.
    pub recoveries: Digest,
    /// Present if the group's leader gave the answer.
    pub ways: Option<Ways>,
    pub response: Response,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    Done,
    /// Try `leader`, or another replica. A map older than `epoch` is out of date.
    NotLeader {
        leader: Option<NodeId>,
        epoch: u64,
    },
    Leader {
        leader: Option<NodeId>,
        epoch: u64,
    },
    /// The request breaks a limit or makes no sense. It changed nothing.
    Invalid(String),
    /// A new transaction or read was refused because a bound was reached. It changed nothing.
    Overloaded,
    /// The caller has its share of the node's memory for locks. The request changed nothing.
    LockMemoryFull,
    /// The timestamp is below the history that is kept, or the verdict has been collected.
    TooOld,
    /// No replica that answers can read this row, or with no key a verdict or change record. Or an operator has given
    /// the row up, and it has yet to be restored. The request changed nothing.
    Damaged {
        shard: GroupId,
        key: Option<Key>,
    },
    /// `None` from a node that is in no cluster yet.
    Map(Option<ClusterMap>),
    Timestamp(Timestamp),
    /// A new timestamp. All that were issued above `steady_after` have been within a second of one clock that never stopped.
    OracleClock {
        at: Timestamp,
        steady_after: Timestamp,
    },
    Echo(Bytes),
    /// The calls that the leader has not got, or has answered, and the epoch of its map.
    Missing {
        calls: Vec<u64>,
        /// Those of the others that it has told [`Response::Queued`], which may have been lost.
        in_line: Vec<u64>,
        epoch: u64,
    },
    Reserved,
    /// The read's answer is this large, and the leader has no room for it now. Reserve that much, and ask again.
    NoRoom {
        bytes: u32,
    },

    Granted(Granted),
    /// The lock request waits in line, and another reply follows. From the primary it also says that
    /// the record is durable, and gives the start timestamp.
    Queued {
        start_ts: Timestamp,
        /// The position in the request of a key at which somebody is in the way.
        behind: u32,
        holder: Option<Box<Holder>>,
        place: crate::Place,
    },
    /// The key is held by another transaction, and the request would not wait, or not for long enough. It took no key.
    Blocked {
        key: Key,
        holder: Box<Holder>,
    },
    /// The positions of these keys in the request.
    Free(Vec<u32>),
    /// The key's committed value is not the expected one. The request took no key.
    Unexpected {
        key: Key,
    },
    /// The counter could fall below zero, or below what others have reserved. The request changed nothing.
    Insufficient {
        key: Key,
    },
    /// The key changed after a start timestamp that cannot move. The request took no key.
    Conflict {
        key: Key,
    },
    /// The waiting request was part of a cycle, and has been dropped.
    Deadlock,
    /// The reading is too old, or too far ahead, to start a lease from. After an [`Open`], go on under a new identity.
    Stale,
    /// Durable. The commit must land at or above `min_commit`.
    Prewritten {
        min_commit: Timestamp,
    },
    /// The transaction is open, but can never commit with carried values. Prewrite them.
    Demoted,
    /// A secondary no longer has a lock that it granted, so there is a verdict: ask the primary.
    LockLost,
    /// The transaction's durable verdict. Any request to the primary may get this.
    Decided(Verdict),
    Undecided,
    /// The answer to an errand's request, for the shard that has asked.
    Errand(Errand),
    Resumed(Resumed),
    /// Durable. The hold has less than was asked for only if its `max_hold` ends sooner.
    Extended {
        left_ms: u64,
    },
    /// Another has resumed the hold, and has it still or has had it since.
    NotDetached,
    /// A later detach has given the hold another secret.
    Replaced,

    /// A follower has noted the heartbeat and passes it on. The leader's reply may follow.
    Noted,
    /// The renewal is durable, except for these transactions, which have these verdicts.
    /// One without a record is listed as [`AbortReason::NeverOpened`], though its first call may yet come.
    Renewed {
        ended: Vec<(TxnId, Verdict)>,
    },

    /// The values of the first keys asked for: fewer than all if they fill a chunk.
    Values {
        at: Timestamp,
        values: Vec<Option<Value>>,
    },
    /// Rows in the order asked for. `resume` is the [edge](Order) to go on from, if the range has not been covered.
    Rows {
        at: Timestamp,
        rows: Vec<(Key, Value)>,
        /// Each with its row's position, for a backup.
        ttls: Vec<(u32, Ttl)>,
        resume: Option<Key>,
    },

    /// No commit up to `at` changes the ranges, as far as `resume`.
    Verified {
        at: Timestamp,
        resume: Option<Key>,
    },
    /// Keys in order, with `resume` as in [`Response::Rows`].
    Held {
        keys: Vec<Key>,
        resume: Option<Key>,
    },
    Commits(Commits),
    Writes(Writes),
    /// With a new timestamp, and for an opening any [stretch ahead](Subscribe::AdvanceAhead) of it.
    Bookmark(Box<Bookmark>, Timestamp, format::Since<7, Option<Box<Bookmark>>>),

    /// A timestamp of the past.
    Readable(Timestamp),
    Snapshots(Vec<NamedSnapshot>),
    Locks(Vec<LockInfo>),
    Leases(Vec<LeaseInfo>),
    Activity(Box<Activity>),
    Status(Box<NodeStatus>),
    JobDone(Bytes),
    /// The hold has keys that its resumer's certificate does not cover. The request changed nothing.
    BeyondPrefixes,
    /// The shard has split since the call's layout. Plan the call again under this one, or a later one. An earlier copy of
    /// it may have been served.
    Moved {
        layout: Layout,
    },
    /// Most of the shard's disks are full. The request changed nothing.
    DiskFull {
        shard: GroupId,
    },
    /// The caller's certificate does not allow the request. A client that lacks the format gets [`Response::Invalid`].
    Forbidden(format::New<7, String>),
    /// The timestamp for a time of day, unless a shard has it in a stretch that is [`Request::Undated`].
    MayBeUndated(format::New<8, Timestamp>),
    Undated(format::New<8, Vec<Undated>>),
    /// The consumer's name belongs to another program.
    OtherOwner(format::New<8, String>),
    Restores(format::New<8, Box<crate::restore::Restores>>),
    Lost(format::New<8, crate::restore::Lost>),
    /// The only hold that may be publishing the key. It may have ended, or have yet to be detached.
    Publisher(format::New<8, Option<Txn>>),
    /// `None` if the hold has ended, or does not publish the key.
    Found(format::New<8, Option<Box<Basket>>>),
    Available(format::New<8, u64>),
    /// In place of `Done`: a first detach's rows on the shard have been committed, at this timestamp or below.
    Published(format::New<9, Timestamp>),
}

impl Notice {
    /// What its receiver is to take to which group, for a shard that cannot reach that. It may be a question or the answer.
    pub fn errand(&self) -> Option<(GroupId, Request)> {
        Some(match self {
            &Notice::Superseded(txn) => (txn.primary, Request::Rollback { txn: txn.id, start_ts: Timestamp::NONE }),
            Notice::Errand(errand) | Notice::Reply(Reply { response: Response::Errand(errand), .. }) => {
                (errand.to, (*errand.request).clone())
            }
            _ => return None,
        })
    }
}

impl Response {
    /// Whether this answer to a request with an [`Open`] says that the identity gets no rows, and so needs no rollback.
    /// One that may stand `in_line` is blocked only by a full wait queue, before it has a record.
    pub fn refuses_opening(&self, in_line: bool) -> bool {
        use Response::*;
        matches!(self, Unexpected { .. } | Insufficient { .. } | Conflict { .. } | Overloaded | DiskFull { .. } | Stale)
            || in_line && matches!(self, Blocked { .. })
    }
}
