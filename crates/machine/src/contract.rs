//! The contract between replication and what it replicates: a shard, or the meta group.
//!
//! Invariant: nothing that a leader concludes leaves the node before it is certain.
//!
//! A leader evaluates each request at once, against the state that its own log will produce, and
//! logs the *effects*. Followers apply effects without deciding anything. The answers wait in the
//! [`Batch`] until its entry commits. If leadership is lost first they are dropped, with the
//! leader's state, and callers ask again.

use crate::receipts;
use crate::retention::Retention;
use crate::rows::{Rows, StoreError};
use crate::timing::{MS, TICK};
use crate::write_batch::WriteBatch;
use leasehold_proto::format::New;
use leasehold_proto::shed::Shed;
use leasehold_proto::*;
use serde::{Deserialize, Serialize};

/// How often a leader's [`Machine::tick`] is called.
pub const TICK_MS: u64 = TICK / MS;

pub use leasehold_proto::{LEAP, is_leap};

/// A client's connection, on this node or on the one that relays for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Caller {
    pub node: NodeId,
    pub connection: u64,
}

/// Where the replies to a call go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplyTo {
    pub caller: Caller,
    pub id: u64,
}

/// What a leader may look at.
pub struct Context<'a> {
    /// The group's lease clock. Never zero, and never goes back.
    pub now: LeaseTime,
    /// Since this time on that clock the replica has been in touch with leaders, or a majority, for as long as noted
    /// heartbeats may take to come after an outage. Zero if it has not yet.
    pub collected: LeaseTime,
    /// The replica has seen an outage end since then.
    pub follows_outage: bool,
    /// Some heartbeats that were noted around its election have yet to be given to the machine.
    pub has_unread_notes: bool,
    /// When the earliest noted heartbeat arrived that the machine has yet to be given, whenever it was noted.
    pub first_unread: Option<LeaseTime>,
    /// The node's monotonic clock.
    pub micros: u64,
    /// The log index that the next batch's entry will have.
    pub next_index: u64,
    pub rows: &'a dyn Rows,
    pub map: &'a ClusterMap,
    /// The new transactions and reads to refuse: all of them, if the node is past one of its bounds.
    pub shed: Shed,
    /// The size at which a read ends its answer.
    pub page_bytes: usize,
    /// The least memory for locks that a follower's node has left.
    pub followers_free: usize,
    pub fullness: Fullness,
    /// The oracle is known to have issued this.
    pub issued: Timestamp,
    pub term: u64,
    /// An operator has accepted that entries from before this term may be lost. Usually zero.
    pub risked: u64,
    /// In order, the shards whose leaders' links work, but where messages wait for long because one of the two nodes is behind.
    pub lagging: &'a [GroupId],
    pub old_restore: OldRestore,
}

/// Whether 0.4.0, which closed no shard, has left a restore unfinished. What a node knows moves only down this list.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum OldRestore {
    #[default]
    Unknown,
    Unfinished,
    None,
}

/// How full a disk is, or those of a group.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fullness {
    pub room: FreeSpace,
    /// It is exhausted, and has no room to store even deletions.
    pub is_spent: bool,
}

/// From one group's leader to another's. May be lost, repeated or late.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GroupMessage {
    Question(crate::inquiry::Question),
    Answer {
        from: GroupId,
        txns: Vec<(TxnId, crate::inquiry::Status)>,
    },
    /// To the meta group: the history that shard `from` needs, and the old transactions of other primaries that have locks there.
    Pins {
        from: GroupId,
        pins: Pins,
        unresolved: Vec<Txn>,
        /// The longest that one of its leases has run without a renewal.
        unrenewed_ms: u32,
        safe_point: Timestamp,
        /// No timestamp from here to the pins' sequence is [undated](leasehold_proto::Undated) there, or ever will be.
        undated_until: leasehold_proto::format::Since<8, Timestamp>,
    },
    /// To the meta group: issue only timestamps above this from now on.
    AdvanceOracle(Timestamp),
    /// From the meta group, which may have lost entries from before the term `unsafe_recovery`.
    AskHighest {
        #[serde(rename = "repair")]
        unsafe_recovery: u64,
    },
    /// The answer: shard `from` knows of no timestamp above `at`, and of no map after `epoch`.
    Highest {
        from: GroupId,
        #[serde(rename = "repair")]
        unsafe_recovery: u64,
        at: Timestamp,
        epoch: u64,
        /// Here and in the next answer: that of its last split, whose child must be asked too.
        layout: Layout,
    },
    /// To every primary: shard `from` may have lost entries from before the term `unsafe_recovery` and the timestamp `at`.
    Fence {
        from: GroupId,
        #[serde(rename = "repair")]
        unsafe_recovery: u64,
        at: Timestamp,
    },
    /// The answer: no transaction of the primary `from` that may rest on those can commit.
    Fenced {
        from: GroupId,
        #[serde(rename = "repair")]
        unsafe_recovery: u64,
        layout: Layout,
    },
    /// From the meta group: keep this, and the verdicts of these transactions.
    Retain(Retention, Vec<TxnId>),
    /// Steps of searches for deadlocks.
    Probes(Vec<crate::probe::Probe>),
    /// The answer to `Retain`: these snapshots can never be read here again, as after an unsafe recovery.
    Unkept(New<7, Vec<Timestamp>>),
    /// To the meta group: lists this in the map, if the shard's last recovery there still has that term.
    Recovered(New<8, (leasehold_proto::Recovered, u64)>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Route {
    /// To the node believed to lead the group.
    Leader,
    /// To every replica, each of which passes it to the group's leader.
    AllReplicas,
    /// The same, and through the sender's other replicas without waiting for a link to be found down.
    EveryWay,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// The node adds the term and the lease clock.
    Reply(ReplyTo, Response),
    /// This call will get no answer. A coordinator that still wants one finds that out, and repeats it.
    Dropped(ReplyTo),
    Notice(Caller, Notice),
    Group(GroupId, Route, GroupMessage),
    /// For that node's replica.
    Witnessed(NodeId, Box<receipts::Answer>),
    /// For the operator's log: the primary has rolled back a transaction that did not ask for it.
    Ended {
        reason: AbortReason,
        txn: TxnId,
        name: String,
        /// `None` for a hold.
        lease_ms: Option<u32>,
    },
}

/// What a leader has concluded since the last [`Machine::flush`].
#[derive(Debug, Default)]
pub struct Batch {
    /// To be proposed in this term, at [`Context::next_index`]. If it cannot be, the node calls
    /// [`Machine::follow`].
    pub entry: Option<Vec<u8>>,
    /// Sent once `entry` commits. Without an entry: once all earlier entries have committed, and a
    /// majority has confirmed this leader since the flush.
    pub after_commit: Vec<Output>,
    /// Sent at once.
    pub immediate: Vec<Output>,
    /// Asks for [`Machine::oracle_answered`] with this ticket and a timestamp that the oracle issues from now on.
    /// The node keeps trying. Serving a ticket serves all lower ones.
    pub oracle_ticket: Option<u64>,
    /// There is more to do, so flush again without waiting for input.
    pub more: bool,
    /// Some of that, such as reading and expiry, need not wait while the next entry fills.
    pub more_now: bool,
}

/// A machine's state at one moment. Its bytes are made a piece at a time, when asked for, and on any thread.
pub struct Checkpoint(pub Box<dyn Iterator<Item = Vec<u8>> + Send>);

impl Checkpoint {
    pub fn into_bytes(self) -> Bytes {
        self.0
            .reduce(|mut bytes, mut piece| {
                bytes.append(&mut piece);
                bytes
            })
            .unwrap_or_default()
            .into()
    }
}

impl<T: Into<Vec<u8>>> From<T> for Checkpoint {
    fn from(bytes: T) -> Checkpoint {
        Checkpoint(Box::new(std::iter::once(bytes.into())))
    }
}

/// A group's state. Every method from [`Machine::lead`] on is for the leader only.
///
/// After a [`StoreError`] the machine is dropped.
pub trait Machine: Send {
    /// Applies a committed, non-empty entry, and adds its writes to `puts`. Reads no clock and no store.
    fn apply(&mut self, entry: &[u8], puts: &mut WriteBatch) -> Result<(), StoreError>;

    /// All applied state that is not in the store. Takes no longer for a larger state.
    fn checkpoint(&self) -> Checkpoint;

    fn restore(&mut self, checkpoint: &[u8]) -> Result<(), StoreError>;

    /// The lease clock in the last applied entry.
    fn logged_clock(&self) -> LeaseTime;

    /// What the store must keep, as of the last applied entry. `None` if the group has no rows.
    fn retention(&self) -> Option<&Retention>;

    fn activity(&self, now: LeaseTime) -> Activity;

    /// For the operator: why a leader does not do all its work yet.
    fn waiting(&self) -> Option<String> {
        None
    }

    /// Called once an entry of this leader's term has been applied and the store shows all applied writes.
    fn lead(&mut self, cx: &Context);

    fn follow(&mut self);

    /// Any request but `Map`, `Timestamp`, `Probe` and those for the node itself.
    fn request(&mut self, cx: &Context, from: ReplyTo, request: Request, layout: Layout) -> Result<(), StoreError>;

    /// Whether it is a waiter's repeat, or the first to want a held row. No backlog may keep those out of line.
    fn is_part_of_handoff(&self, _request: &Request) -> bool {
        false
    }

    /// A heartbeat that some replica received at `arrived` on its lease clock.
    fn heartbeat(&mut self, cx: &Context, from: ReplyTo, beat: Heartbeat, arrived: LeaseTime)
    -> Result<(), StoreError>;

    fn message(&mut self, cx: &Context, message: GroupMessage) -> Result<(), StoreError>;

    /// Only the meta group answers.
    fn witness(&mut self, _: &Context, _: receipts::Question) -> Result<(), StoreError> {
        Ok(())
    }

    fn oracle_answered(&mut self, cx: &Context, ticket: u64, at: Timestamp) -> Result<(), StoreError>;

    fn tick(&mut self, cx: &Context) -> Result<(), StoreError>;

    /// Another group has a new leader, which knows nothing of what its predecessor was asked.
    fn leader_changed(&mut self, group: GroupId);

    fn disconnected(&mut self, cx: &Context, caller: Caller) -> Result<(), StoreError>;

    /// Called after each round of input. Cheap when there is nothing to do.
    fn flush(&mut self, cx: &Context) -> Result<Batch, StoreError>;

    /// In place of [`Machine::flush`] while the node lets the next entry fill: only the advice and the
    /// ticket, with `more` set if anything is kept back.
    fn flush_immediate(&mut self, cx: &Context) -> Result<Batch, StoreError> {
        self.flush(cx)
    }
}
