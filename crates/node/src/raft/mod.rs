//! One replica's part in Raft. Nothing outside this module uses the `raft` crate.
//!
//! Invariant: no vote and no acknowledgement of entries leaves before all that it rests on is durable.
//!
//! Input only changes memory. At the end of a round [`Consensus::persist`] adds the changes to the node's WAL write, and
//! the messages that depend on that write are held back until it is synced. A leader's entries do not wait for its own
//! disk, so any two of the three syncs commit them.
//!
//! The library matches logs, counts votes and advances the commit index. It is never ticked: [`election`],
//! [`transfer`], [`read_index`] and [`recovery`] each keep their own state and timers, and say what to do.
//! [`Consensus`] does it, and tells the rest of the replica by an [`Action`].

mod birth;
mod bond;
mod catch_up;
mod congestion;
mod copied;
mod election;
mod followers;
mod incarnation;
mod lag;
mod last_follower;
mod listed;
mod log;
mod logged_boot;
mod members;
mod outdated;
mod read_index;
mod receipt;
mod receive;
mod recovery;
mod refound;
mod roles;
mod stable;
mod stop;
mod succession;
mod transfer;

pub(super) use bond::Bond;
pub(super) use catch_up::{MESSAGE_BYTES, Reader};
pub(super) use log::{Log, size};
pub(super) use logged_boot::LoggedBoot;
pub(super) use receipt::Receipt;

use super::budget::Holding;
use super::io::Io;
use super::record::{Members, RecoveryState, ReplicaRecord};
use super::transport::message::Body;
use bond::Bonds;
use congestion::Complaints;
use election::Election;
pub use followers::Follower;
use incarnation::Incarnations;
use lag::Lag;
use leasehold_machine::disk::{Change, Entry, StoreId};
use leasehold_machine::position::LogEnd;
use leasehold_proto::format::Since;
use leasehold_proto::{GroupId, NodeId, Role};
use listed::Listed;
use members::Membership;
use raft::eraftpb::{ConfState, HardState, Message, MessageType};
use raft::{Raft, RaftState, StateRole};
use read_index::ReadIndex;
use receipt::Receipts;
use recovery::Recovery;
use stable::Stable;
use std::collections::VecDeque;
use transfer::Transfer;

/// The entries in one message, unless a single one is larger.
const APPEND_BYTES: u64 = 512 << 10;

/// The messages that a follower may have unacknowledged.
const APPENDS_IN_FLIGHT: usize = 256;

/// What the rest of the replica must act on, before it calls [`Consensus`] again.
pub(super) enum Action {
    /// It leads, and its term's first entry has this index.
    TookOffice(u64),
    /// It still leads, but must take no more work.
    BeganTransfer,
    LeftOffice,
    /// A leader has taken office, here or elsewhere.
    NewLeader,
    /// The store may hold commits that the group has given up. The record no longer names it.
    DiscardStore(Option<StoreId>),
}

/// What Raft needs to know of the rest of the replica.
#[derive(Clone, Copy, Default)]
pub(super) struct Execution {
    /// `None` without a usable store.
    pub applied: Option<u64>,
    /// The store has no row of an entry that this replica does not know to be committed.
    pub has_only_committed_rows: bool,
    /// When the store last made progress, or had nothing to do.
    pub progress_at: u64,
    /// It would refuse work if it led, because its store is behind.
    pub is_backlogged: bool,
    /// It leads, and has yet to serve.
    pub starting: bool,
    pub sending_snapshot: bool,
    /// Its disk is exhausted, and the group can do without it.
    pub is_out_of_room: bool,
    /// How many have lately called.
    pub coordinators: usize,
    /// A move must not replace the old replica yet.
    pub keeps_leaver: bool,
    /// Nor may it end, which deletes that one's store.
    pub keeps_leavers_store: bool,
}

/// A message for another replica of the group.
pub(super) struct Outgoing {
    pub to: NodeId,
    pub term: u64,
    pub body: Body,
}

pub(super) struct Consensus {
    pub group: GroupId,
    pub execution: Execution,
    pub holding: Holding,
    pub actions: VecDeque<Action>,
    pub outbox: Vec<Outgoing>,
    raft: Raft<Log>,
    stable: Stable,
    members: Membership,
    election: Election,
    transfer: Transfer,
    succession: succession::Succession,
    complaints: Complaints,
    read_index: ReadIndex,
    recovery: Recovery,
    receipts: Receipts,
    bonds: Bonds,
    stop: Option<stop::Stop>,
    logged_boot: Option<LoggedBoot>,
    incarnations: Incarnations,
    /// The other members, while it leads.
    followers: Vec<Follower>,
    /// When the last leader took office, here or elsewhere.
    leader_since: u64,
    /// How much log every member is known to have.
    everyone: u64,
    /// Its leader's log begins after this entry.
    leaders_base: u64,
    lag: Lag,
    need: last_follower::Need,
    /// The term and the leader that last resigned. Its work may still be on its way, and must put off no election.
    resigned: (u64, NodeId),
    /// Until then it does not stand without a store.
    aside_until: u64,
    /// Of an unsafe recovery that has made it [outdated].
    later_term: u64,
    listed: Listed,
}

impl Consensus {
    pub fn new(io: &mut Io, group: GroupId, record: ReplicaRecord, last_index: Option<u64>) -> Consensus {
        let ReplicaRecord {
            term,
            vote,
            recovery,
            risked,
            generation,
            terms,
            members,
            proposed,
            logged_boot,
            checked,
            is_copy,
            bond,
            incarnations,
            was_rejoining,
        } = record;
        let base = terms[0].index;
        let log = Log::new(terms, last_index.map_or(base, |last| last.max(base)));
        let mut consensus = Consensus {
            group,
            execution: Execution::default(),
            holding: Holding::new(io.budget.clone()),
            actions: VecDeque::new(),
            outbox: Vec::new(),
            raft: start_raft(io, log, (term, vote), &members),
            stable: Stable::new((term, vote), generation),
            members: Membership { current: members, proposed, recorded_in: 0 },
            election: Election::default(),
            transfer: Transfer::default(),
            succession: Default::default(),
            complaints: Complaints::default(),
            read_index: ReadIndex::default(),
            recovery: Recovery::new(recovery, risked, &mut io.rng),
            receipts: Receipts::default(),
            bonds: Bonds::new(io.now, bond.filter(|_| recovery == RecoveryState::Proven)),
            stop: None,
            logged_boot: logged_boot.0,
            incarnations: Incarnations::new(io.id, incarnations),
            followers: Vec::new(),
            leader_since: 0,
            everyone: 0,
            leaders_base: 0,
            lag: Lag::default(),
            need: Default::default(),
            resigned: (0, 0),
            aside_until: 0,
            later_term: 0,
            listed: Listed { checked: checked.0, unsafe_term: 0 },
        };
        // In the write that records the folder as its own.
        consensus.recovery.is_copy = is_copy.0;
        consensus.stable.changed |= is_copy.0;
        consensus.follow_recoveries(io);
        if was_rejoining && recovery == RecoveryState::Unproven {
            consensus.recovery.is_checking_last_start = true;
        } else {
            consensus.begin_incarnation(io);
        }
        consensus
    }

    pub fn term(&self) -> u64 {
        self.raft.term
    }

    pub fn leader(&self) -> Option<NodeId> {
        Some(self.raft.leader_id).filter(|&leader| leader != 0)
    }

    pub fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    fn is_candidate(&self) -> bool {
        self.raft.state == StateRole::Candidate
    }

    /// For a replica that does not serve.
    pub fn role(&self) -> Role {
        match self.raft.state {
            _ if self.members().learners.contains(&self.raft.id) => Role::Learner,
            StateRole::Follower => Role::Follower,
            _ => Role::Candidate,
        }
    }

    /// The leaders that it has seen take office.
    pub fn elections(&self) -> u64 {
        self.election.seen()
    }

    pub fn log(&self) -> &Log {
        self.raft.store()
    }

    pub fn log_end(&self) -> LogEnd {
        LogEnd { term: self.raft.raft_log.last_term(), index: self.raft.raft_log.last_index() }
    }

    pub fn committed(&self) -> u64 {
        self.raft.raft_log.committed
    }

    /// The log is durable here up to this entry.
    pub fn persisted(&self) -> u64 {
        self.raft.raft_log.persisted
    }

    /// How much log every member is known to have.
    pub fn everyone(&self) -> u64 {
        self.everyone
    }

    /// Whether only a snapshot can bring it up to date.
    pub fn is_behind(&self) -> bool {
        self.log_end().index < self.leaders_base
    }

    /// Whether it leads, or has what a leader had committed a moment ago.
    pub fn is_current(&self, now: u64) -> bool {
        self.is_leader() || self.execution.applied.is_some_and(|applied| self.lag.is_small(now, applied))
    }

    /// The store that its record names.
    pub fn store_id(&self) -> Option<StoreId> {
        self.stable.generation.map(|generation| StoreId { group: self.group, generation })
    }

    /// The other members, and the nodes that the map lists for the group.
    pub fn others(&self, io: &Io) -> Vec<NodeId> {
        let listed = io.map.replicas(self.group).iter().copied();
        let mut others: Vec<NodeId> = self.members().all().chain(listed).filter(|&id| id != io.id).collect();
        others.sort_unstable();
        others.dedup();
        others
    }

    pub fn send(&mut self, to: NodeId, body: Body) {
        self.outbox.push(Outgoing { to, term: self.raft.term, body });
    }

    /// Appends an entry to a leader's log, and sends it to the followers.
    pub fn propose(&mut self, data: Vec<u8>) {
        self.append_own(false, data);
    }

    fn append_own(&mut self, members: bool, data: Vec<u8>) {
        let entry = log::to_raft(Entry { index: 0, term: 0, members, data: data.into() });
        assert!(self.raft.append_entry(&mut [entry]), "Raft has no limit on uncommitted entries");
        self.raft.bcast_append();
    }

    /// Asks the voters whether it still leads. Returns the round to pass to [`Consensus::is_confirmed`].
    pub fn request_read_index(&mut self) -> u64 {
        let (round, term) = (self.read_index.begin(), self.raft.term);
        let voters = self.members.current.voters.iter().filter(|&&id| id != self.raft.id);
        self.outbox.extend(voters.map(|&to| Outgoing { to, term, body: Body::ReadIndex { round } }));
        round
    }

    pub fn is_confirmed(&self, round: u64) -> bool {
        self.has_majority(|follower| self.read_index.has_confirmed(follower.id, round))
    }

    pub fn tick(&mut self, io: &mut Io, heartbeat: bool) {
        if self.is_foreign() {
            return;
        }
        self.tick_recovery(io);
        self.tick_stop(io);
        self.tick_bond(io);
        if heartbeat {
            self.log_boot(io);
        }
        self.tick_election(io);
        if self.is_leader() {
            self.tick_leader(io, heartbeat);
        } else {
            self.tick_complaint(io);
        }
    }

    /// Takes in the WAL writes that have become durable.
    pub fn note_syncs(&mut self, io: &Io) {
        while let Some(end) = self.stable.next_synced(&io.wal) {
            self.raft.on_persist_entries(end.index, end.term);
        }
    }

    /// Adds new entries and a changed record to the round's WAL write. Returns the last write with anything of this
    /// replica's.
    pub fn persist(&mut self, io: &mut Io) -> u64 {
        let entries: Vec<_> = self.raft.raft_log.unstable_entries().iter().cloned().map(log::from_raft).collect();
        if let Some(last) = entries.last() {
            let end = LogEnd { term: last.term, index: last.index };
            self.stable.changed |= self.raft.mut_store().append(&entries);
            self.raft.raft_log.stable_entries(end.index, end.term);
            self.stable.changed |= self.members.note_appended(&entries);
            self.stable.appended(io.wal.add(Change::Append(self.group, entries)), end);
        }
        self.adopt_committed_members(io);
        if self.recovery.check_caught_up(self.log_end(), io.wal.next_write()) {
            self.stable.changed = true;
            io.tell(self.group, "the replica's log is now known to be current");
        }
        self.check_copy_is_current();
        let (term, vote) = (self.raft.term, self.raft.vote);
        if self.stable.is_outdated((term, vote)) {
            let record = ReplicaRecord {
                term,
                vote,
                recovery: self.recovery.state(),
                risked: self.recovery.risked(),
                generation: self.stable.generation,
                terms: self.log().terms().to_vec(),
                members: self.members.current.clone(),
                proposed: self.members.proposed.clone(),
                logged_boot: Since(self.logged_boot.clone()),
                checked: Since(self.listed.checked),
                is_copy: Since(self.recovery.is_copy),
                bond: self.bonds.current,
                incarnations: self.incarnations.record(),
                was_rejoining: false,
            };
            self.stable.recorded(io.wal.add(Change::Replica(self.group, record.encode())), (term, vote));
        }
        self.stable.last_write()
    }

    /// Ends a round: persists, and moves to the outbox the messages that wait for no sync.
    pub fn finish_round(&mut self, io: &mut Io) {
        let (last_write, vote_write) = (self.persist(io), self.stable.vote_write());
        self.note_appends();
        for message in self.raft.msgs.drain(..) {
            let Message { to, term, index, log_term, commit, reject, .. } = message;
            let log = LogEnd { term: log_term, index };
            let (write, body) = match message.msg_type {
                MessageType::MsgAppend => {
                    let entries = message.entries.into_iter().map(log::from_raft).collect();
                    (vote_write, Body::Append { prev: log, commit, entries })
                }
                MessageType::MsgAppendResponse if reject => {
                    (vote_write, Body::Rejected { index, hint: LogEnd { index: message.reject_hint, ..log } })
                }
                MessageType::MsgAppendResponse => (last_write, Body::Appended { index }),
                MessageType::MsgRequestPreVote => (0, Body::AskVote { pre: true, log }),
                MessageType::MsgRequestPreVoteResponse => (0, Body::Vote { pre: true, granted: !reject }),
                // The log that it names was durable before the replica stood.
                MessageType::MsgRequestVote => (0, Body::AskVote { pre: false, log }),
                MessageType::MsgRequestVoteResponse => (last_write, Body::Vote { pre: false, granted: !reject }),
                other => unreachable!("nothing makes Raft send {other:?}"),
            };
            self.outbox.extend(self.stable.hold(&io.wal, write, Outgoing { to, term, body }));
        }
        self.outbox.extend(std::iter::from_fn(|| self.stable.release(&io.wal)));
    }

    /// For the entry of a checkpoint, which the log has.
    pub fn commit_to(&mut self, index: u64) {
        self.raft.raft_log.commit_to(index);
    }

    /// Shrinks the cache of entries. It keeps those that are not durable, and as many as it may of those not yet applied.
    pub fn evict(&mut self, io: &Io, applied: u64) {
        let (persisted, cache_bytes) = (self.persisted(), self.cache_bytes(io));
        self.raft.mut_store().evict(applied.min(persisted), cache_bytes);
        self.count_log(io);
        // Only a further entry can commit these or replace them, so they must leave room for one.
        if applied >= self.committed() && self.holding.has_too_much_log() {
            self.raft.mut_store().evict(persisted, cache_bytes);
            self.count_log(io);
        }
    }

    fn cache_bytes(&self, io: &Io) -> usize {
        io.tuning.cached_bytes.min(self.holding.cache_bytes())
    }

    /// Tells the node's budget what waits here, with the entries that have come in this round.
    fn count_log(&mut self, io: &Io) {
        let fresh: usize = self.raft.raft_log.unstable_entries().iter().map(|entry| entry.data.len()).sum();
        let bytes = (self.log().cached_bytes() + fresh).saturating_sub(self.cache_bytes(io));
        self.holding.set_log(self.is_leader(), bytes);
    }

    /// Drops the entries up to `base`.
    pub fn trim(&mut self, io: &mut Io, base: LogEnd) {
        self.raft.mut_store().trim(base);
        io.wal.add(Change::Trim(self.group, base.index + 1));
        self.stable.changed = true;
    }

    /// Whether its own store and log already take it to `at`. A commit of that index may be one that an unsafe recovery
    /// has given up.
    pub fn reaches(&self, at: LogEnd) -> bool {
        let base = self.log().base();
        let has_trimmed = at.index < base.index && at.term <= base.term;
        self.execution.applied.is_some()
            && (has_trimmed || self.raft.raft_log.match_term(at.index, at.term) && at.term != 0)
    }

    /// Whether its leader can have committed `at`, with these members.
    pub fn is_plausible_start(&self, at: LogEnd, members: &Members) -> bool {
        let is_entry = at.in_range() && (1..=self.term()).contains(&at.term) && at.index > 0;
        is_entry && members.is_valid() && members.index <= at.index
    }

    /// Whether its log can begin after `at`, and lose nothing that it has acknowledged.
    pub fn may_start_at(&self, at: LogEnd) -> bool {
        at.index >= self.log().base().index || at.term > self.log_end().term
    }

    /// Goes on from a snapshot at `at`, which is in `store`. Returns the WAL write that says so.
    ///
    /// Later entries are kept if they follow from `at`, because the replica may have acknowledged them.
    pub fn install(&mut self, io: &mut Io, store: StoreId, at: LogEnd, members: Members) -> u64 {
        self.stable.generation = Some(store.generation);
        if self.log().at(at.index) == Some(at) {
            self.commit_to(at.index);
            self.trim(io, at);
        } else {
            io.wal.add(Change::Remove(self.group));
            let new = start_raft(io, Log::new(vec![at], at.index), (self.raft.term, self.raft.vote), &members);
            let old = std::mem::replace(&mut self.raft, new);
            self.raft.become_follower(old.term, old.leader_id);
            self.raft.msgs = old.msgs;
            self.members = Membership { current: members, proposed: Vec::new(), recorded_in: io.wal.next_write() };
            self.stable.forget_entries();
        }
        self.persist(io)
    }
}

fn start_raft(io: &Io, mut log: Log, (term, vote): (u64, NodeId), members: &Members) -> Raft<Log> {
    let hard_state = HardState { term, vote, commit: log.base().index.max(members.index), ..Default::default() };
    log.initial = RaftState::new(hard_state, ConfState::from((members.voters.clone(), members.learners.clone())));
    log.message_bytes = catch_up::MESSAGE_BYTES.min(io.tuning.cached_bytes / 4);
    let config = raft::Config {
        max_size_per_msg: APPEND_BYTES,
        max_inflight_msgs: APPENDS_IN_FLIGHT,
        pre_vote: true,
        skip_bcast_commit: true,
        ..raft::Config::new(io.id)
    };
    Raft::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!())).expect("the members were checked")
}
