//! One replica of a Raft group.
//!
//! Invariant: no vote and no acknowledgement of entries leaves before all that it rests on is durable.
//!
//! Input only changes memory. At the end of a round [`Replica::settle`] turns the changes into a log
//! write, and holds back the messages that depend on it. A leader's entries do not wait for its own
//! disk, so any two of the three syncs commit them.
//!
//! The Raft library matches logs, counts votes and advances the commit index. Timers, beats, the
//! confirmation of leaders and snapshots are kept here, where the node's groups can share them.

mod apply;
mod consensus;
mod detour;
mod election;
mod followers;
mod handover;
mod members;
mod notes;
mod old_entries;
mod pace;
mod proof;
mod serve;
mod snapshot_in;
mod snapshot_out;
mod state;
mod window;

pub(super) use detour::Detour;

use super::clock::LeaseClock;
use super::disk::{Change, StoreId};
use super::io::Io;
use super::log::{self, Log};
use super::message::{Body, Gossip, Part};
use super::record::{self, LogEnd, Members, ReplicaRecord, Trust};
use leasehold_proto::*;
use raft::eraftpb::{ConfState, HardState};
use raft::{Raft, RaftState, StateRole};
use rand::Rng;
use state::State;
use std::collections::VecDeque;

/// The entries in one message, unless a single one is larger.
const APPEND_BYTES: usize = 512 << 10;

/// The messages that a follower may have unacknowledged.
const APPENDS_IN_FLIGHT: usize = 256;

/// The messages that may wait for the disk. Raft sends again what is dropped.
const MAX_HELD: usize = 1024;

/// A message that waits for a log write.
struct Held {
    write: u64,
    to: NodeId,
    term: u64,
    body: Body,
}

pub(super) struct Replica {
    group: GroupId,
    raft: Raft<Log>,
    clock: LeaseClock,
    trust: Trust,
    risked: u64,
    members: Members,
    proposed: Vec<Members>,
    generation: Option<u64>,
    /// The machine and its rows, or why there are none, in words for the operator.
    state: Result<Box<State>, String>,
    /// When it tries its own store again, if that has failed.
    reopen_at: u64,
    replay: old_entries::Reader,

    /// The term and vote in the last record.
    saved: (u64, NodeId),
    /// Something else in the record has changed.
    unsaved: bool,
    /// The last log write with anything of this replica's, and the last that changed its term or vote.
    last_write: u64,
    vote_write: u64,
    /// Where the log will end once each write is synced.
    unsynced: VecDeque<(u64, LogEnd)>,
    held: VecDeque<Held>,
    /// Stores that are no longer used, and the log writes after which they may go, once the replica has another.
    retired: Vec<(u64, StoreId)>,

    election: election::Election,
    handover: handover::Handover,
    proof: proof::Proof,
    notes: notes::Notes,
    /// Present exactly while Raft leads.
    leading: Option<serve::Leading>,
    receiving: Option<snapshot_in::Receiving>,
    /// The transfer of the last snapshot that it installed.
    installed: Option<u64>,
    /// How much log every member is known to have.
    everyone: u64,
    /// Its leader's log begins after this entry.
    leaders_base: u64,
    detour: Option<Detour>,
}

impl Replica {
    pub fn open(io: &mut Io, group: GroupId, record: ReplicaRecord, last_index: Option<u64>) -> Replica {
        let ReplicaRecord { term, vote, trust, risked, generation, terms, members, proposed } = record;
        let base = terms[0].index;
        let log = Log::new(terms, last_index.map_or(base, |last| last.max(base)));
        let mut replica = Replica {
            group,
            raft: start_raft(io.id, log, (term, vote), &members),
            clock: LeaseClock::default(),
            trust,
            risked,
            members,
            proposed,
            generation,
            state: Err("it has no copy of the data yet".into()),
            reopen_at: 0,
            replay: old_entries::Reader::default(),
            saved: (term, vote),
            unsaved: true,
            last_write: 0,
            vote_write: 0,
            unsynced: VecDeque::new(),
            held: VecDeque::new(),
            retired: Vec::new(),
            election: election::Election::default(),
            handover: handover::Handover::default(),
            proof: proof::Proof::new(io, trust),
            notes: notes::Notes::default(),
            leading: None,
            receiving: None,
            installed: None,
            everyone: 0,
            leaders_base: 0,
            detour: None,
        };
        replica.open_store(io);
        replica.start_election_timer(io);
        // The mark of an unproven disk goes in the node's first write.
        replica.persist(io);
        replica
    }

    pub fn new_generation(io: &mut Io) -> u64 {
        io.rng.random::<u64>() >> 16
    }

    /// Returns the stores that it leaves behind.
    pub fn close(mut self, io: &mut Io) -> Vec<StoreId> {
        self.step_down(io, "the replica has moved");
        self.abandon_snapshot(io);
        self.retired.iter().map(|(_, store)| *store).chain(self.store_id()).collect()
    }

    pub fn is_leader(&self) -> bool {
        self.leading.is_some()
    }

    pub fn leader(&self) -> Option<NodeId> {
        Some(self.raft.leader_id).filter(|&leader| leader != 0)
    }

    pub fn has_store(&self) -> bool {
        self.state.is_ok()
    }

    /// `None` if it has no usable store.
    fn applied(&self) -> Option<u64> {
        Some(self.state.as_ref().ok()?.applied)
    }

    /// The term and the lease clock, for a reply.
    pub fn standing(&self, io: &Io) -> (u64, LeaseTime) {
        (self.raft.term, self.clock.now(io.now))
    }

    /// A first reading must be `fresh`. The clock would otherwise lose all the time that it lay in a socket.
    pub fn hear_gossip(&mut self, io: &mut Io, Gossip { clock, risked, members }: Gossip, fresh: bool) {
        let may_replace = fresh && self.leadership().is_none();
        self.clock.hear(io.now, clock, may_replace);
        if members.index > self.committed() && members.term != 0 && !self.is_leader() {
            self.raft.raft_log.maybe_commit(members.index, members.term);
            // It goes by them at once: this may be a pre-vote for a replica that has been removed.
            self.persist(io);
        }
        self.unsaved |= risked > self.risked;
        self.risked = self.risked.max(risked);
    }

    pub fn tick(&mut self, io: &mut Io, beat: bool) {
        self.tick_proof(io);
        self.tick_store(io);
        self.notes.expire(io.now);
        self.tick_election(io);
        self.tick_followers(io, beat);
        if let Some(leading) = &mut self.leading {
            leading.tick_due = true;
        }
        if beat {
            self.ask_for_leader(io);
        }
        let replaced = self.has_store();
        let gone: Vec<_> = self.retired.extract_if(.., |(write, _)| replaced && io.journal.is_synced(*write)).collect();
        for (_, store) in gone {
            io.disk.destroy(store);
        }
    }

    /// Does all that follows from this round's input.
    pub fn settle(&mut self, io: &mut Io) {
        while let Some((_, end)) = self.unsynced.pop_front_if(|(write, _)| io.journal.is_synced(*write)) {
            self.raft.on_persist_entries(end.index, end.term);
        }
        self.persist(io);
        self.apply(io);
        self.finish_snapshot(io);
        self.campaign_if_due(io);
        self.pass_notes(io);
        if self.is_leader() {
            self.serve(io);
            self.send_old_entries(io);
            self.send_snapshots(io);
        }
        self.persist(io);
        self.send_raft_messages(io);
        while let Some(Held { to, term, body, .. }) = self.held.pop_front_if(|held| io.journal.is_synced(held.write)) {
            self.send_in_term(io, to, term, body);
        }
    }

    pub fn status(&self, io: &Io) -> ReplicaStatus {
        let waiting = self.awaited_proof(io).or_else(|| {
            let step = if self.receiving.is_some() { "it is receiving a snapshot" } else { "it waits for a snapshot" };
            let why = match &self.state {
                Err(why) => why,
                _ if self.is_behind() => "it is behind its leader's log",
                Ok(state) => return state.machine.waiting(),
            };
            Some(format!("{why}; {step}"))
        });
        let role = match self.raft.state {
            _ if self.members.learners.contains(&io.id) => Role::Learner,
            _ if waiting.is_some() => Role::Recovering,
            _ if self.leadership().is_some() => Role::Leader,
            StateRole::Follower => Role::Follower,
            _ => Role::Candidate,
        };
        let (checkpointed, activity) = match &self.state {
            Ok(state) => (state.checkpointed, state.machine.activity(self.clock.now(io.now))),
            Err(_) => (0, Activity::default()),
        };
        ReplicaStatus {
            group: self.group,
            role,
            term: self.raft.term,
            leader: self.leader(),
            voters: self.members.voters.clone(),
            first_index: self.log().base().index + 1,
            last_index: self.log_end().index,
            committed: self.committed(),
            applied: self.applied().unwrap_or(0),
            checkpointed,
            waiting,
            elections: self.election.seen,
            activity,
        }
    }

    fn log(&self) -> &Log {
        self.raft.store()
    }

    fn log_end(&self) -> LogEnd {
        LogEnd { term: self.raft.raft_log.last_term(), index: self.raft.raft_log.last_index() }
    }

    /// Whether only a snapshot can bring it up to date.
    fn is_behind(&self) -> bool {
        self.log_end().index < self.leaders_base
    }

    fn committed(&self) -> u64 {
        self.raft.raft_log.committed
    }

    fn store_id(&self) -> Option<StoreId> {
        self.generation.map(|generation| StoreId { group: self.group, generation })
    }

    /// Adds new entries and a changed record to the round's log write.
    fn persist(&mut self, io: &mut Io) {
        let entries: Vec<_> = self.raft.raft_log.unstable_entries().iter().cloned().map(log::from_raft).collect();
        if let Some(last) = entries.last() {
            let end = LogEnd { term: last.term, index: last.index };
            self.unsaved |= self.raft.mut_store().append(&entries);
            self.raft.raft_log.stable_entries(end.index, end.term);
            self.note_proposed_members(&entries);
            self.last_write = io.journal.add(Change::Append(self.group, entries));
            self.unsynced.push_back((self.last_write, end));
        }
        self.adopt_committed_members(io);
        self.check_caught_up(io);
        let voted = self.saved != (self.raft.term, self.raft.vote);
        if voted || self.unsaved {
            (self.saved, self.unsaved) = ((self.raft.term, self.raft.vote), false);
            let record = ReplicaRecord {
                term: self.raft.term,
                vote: self.raft.vote,
                trust: self.trust,
                risked: self.risked,
                generation: self.generation,
                terms: self.log().terms().to_vec(),
                members: self.members.clone(),
                proposed: self.proposed.clone(),
            };
            self.last_write = io.journal.add(Change::Replica(self.group, record::encode(&record).into()));
        }
        if voted {
            self.vote_write = self.last_write;
        }
    }

    fn send(&self, io: &mut Io, to: NodeId, body: Body) {
        self.send_in_term(io, to, self.raft.term, body);
    }

    fn send_in_term(&self, io: &mut Io, to: NodeId, term: u64, body: Body) {
        let members = LogEnd { term: self.members.term, index: self.members.index };
        let gossip = Gossip { clock: self.clock.reading(io.now), risked: self.risked, members };
        io.send(to, Part::Replica { group: self.group, term, gossip, body });
    }

    /// Sends once the log write is durable.
    fn send_after(&mut self, io: &mut Io, write: u64, to: NodeId, term: u64, body: Body) {
        if io.journal.is_synced(write) {
            return self.send_in_term(io, to, term, body);
        }
        if let Some(last) = self.held.back_mut().filter(|last| (last.write, last.to, last.term) == (write, to, term))
            && let (Body::Appended { index: earlier }, Body::Appended { index }) = (&mut last.body, &body)
        {
            *earlier = (*earlier).max(*index);
        } else if self.held.len() < MAX_HELD {
            self.held.push_back(Held { write, to, term, body });
        }
    }

    /// The other members, and the nodes that the map lists for the group.
    fn others(&self, io: &Io) -> Vec<NodeId> {
        let listed = io.map.replicas(self.group).iter().copied();
        let mut others: Vec<NodeId> = self.members.all().chain(listed).filter(|&id| id != io.id).collect();
        others.sort_unstable();
        others.dedup();
        others
    }
}

fn start_raft(id: NodeId, mut log: Log, (term, vote): (u64, NodeId), members: &Members) -> Raft<Log> {
    let hard_state = HardState { term, vote, commit: log.base().index.max(members.index), ..Default::default() };
    log.initial = RaftState::new(hard_state, ConfState::from((members.voters.clone(), members.learners.clone())));
    let config = raft::Config {
        max_size_per_msg: APPEND_BYTES as u64,
        max_inflight_msgs: APPENDS_IN_FLIGHT,
        pre_vote: true,
        skip_bcast_commit: true,
        ..raft::Config::new(id)
    };
    Raft::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!())).expect("the members were checked")
}
