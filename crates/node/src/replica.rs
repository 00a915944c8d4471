//! One replica of a group: Raft, the execution of what it commits, snapshots and mending. Each owns its state, and this
//! connects them.

use super::abandon::Abandonment;
use super::exec::Executor;
use super::io::Io;
use super::mend::Mender;
use super::raft::{Action, Consensus, Execution, Outgoing};
use super::record::ReplicaRecord;
use super::snapshot;
use super::transport::message::{Body, ChunkAck, Gossip, Part};
use leasehold_machine::disk::StoreId;
use leasehold_machine::position::LogEnd;
use leasehold_machine::position::MAX_NUMBER;
use leasehold_machine::rows::StoreError;
use leasehold_machine::timing::MS;
use leasehold_proto::*;

/// The least log that it keeps for a peer that may fill its holes.
const LOG_FOR_HOLES: u64 = 64 << 20;

/// Whoever calls a part directly has the replica settled at the end of the round.
pub(super) struct Replica {
    pub raft: Consensus,
    pub exec: Executor,
    pub sender: snapshot::Sender,
    receiver: snapshot::Receiver,
    pub mender: Mender,
    pub abandonment: Option<Abandonment>,
    /// No change of the map will come to remove it.
    pub was_reserve: bool,
}

impl Replica {
    pub fn open(io: &mut Io, group: GroupId, record: ReplicaRecord, last_index: Option<u64>) -> Replica {
        let mut raft = Consensus::new(io, group, record, last_index);
        let exec = Executor::open(io, &mut raft);
        let (sender, receiver, mender, abandonment) = Default::default();
        let mut replica = Replica { was_reserve: raft.is_reserve(), raft, exec, sender, receiver, mender, abandonment };
        replica.react(io);
        replica.raft.start_election_timer(io);
        replica.raft.persist(io);
        replica
    }

    /// Returns the stores that it leaves behind.
    pub fn close(mut self, io: &mut Io) -> Vec<StoreId> {
        self.raft.resign(io, "the replica has moved");
        self.react(io);
        self.send_messages(io);
        self.receiver.abandon(io);
        self.abandonment.iter_mut().for_each(|it| it.discard_store(io));
        self.exec.retired().chain(self.raft.store_id()).chain(self.mender.close(io, self.raft.group)).collect()
    }

    /// `age`: the longest that the message can have been on its way, if that is known.
    pub fn receive(&mut self, io: &mut Io, from: NodeId, term: u64, gossip: Gossip, age: Option<u64>, body: Body) {
        if self.raft.is_foreign() {
            return;
        } else if from == io.id
            && let Body::Mend(message) = body
        {
            return self.mender.receive(io, &mut self.raft, &self.exec, from, *message);
        } else if !self.raft.hear_incarnations(io, from, &gossip.incarnations, &body) {
            return self.react(io);
        }
        self.exec.hear_clock(io.now, gossip.clock, age);
        self.exec.hear_replica(io, &self.raft, (from, term), &body);
        self.exec.room.hear(io.now, from, usize::from(gossip.free_mib) << 20);
        self.raft.hear_gossip(io, gossip.members, gossip.risked);
        let rest = match body {
            _ if term >= MAX_NUMBER => None,
            _ if self.exec.lacks_room_for(io, &self.raft, term, &body) => None,
            Body::LeaseHeartbeat(_) | Body::Notes(_) | Body::NotesKept(_) => Some(body),
            Body::Ways { .. } | Body::Load { .. } => Some(body),
            Body::Mend(_) | Body::Abandon(_) | Body::FullDisk(_) => Some(body),
            _ => self.raft.receive(io, from, term, gossip.in_doubt, body),
        };
        self.mender.kept_log.hear(io.now, &self.raft, from, gossip.wants_log, age);
        if let Some(congestion) = gossip.congestion.filter(|_| term == self.raft.term()) {
            self.raft.hear_congestion(io, from, congestion);
        }
        self.react(io);
        match rest {
            Some(body @ (Body::LeaseHeartbeat(_) | Body::Notes(_) | Body::NotesKept(_))) => {
                self.exec.hear_forwarded(io, &mut self.raft, (from, term), body)
            }
            Some(body @ (Body::Ways { .. } | Body::Load { .. })) => {
                self.exec.flow_control.hear(io, &mut self.raft, from, body)
            }
            Some(Body::Mend(message)) => self.mender.receive(io, &mut self.raft, &self.exec, from, *message),
            // A link that heals delivers what it has held back, which may no longer be so.
            Some(Body::FullDisk(message)) if age.is_some_and(|age| age < 1_000 * MS) => {
                self.exec.hear_of_disk(io, &mut self.raft, (from, term), *message);
                self.react(io);
            }
            Some(Body::Abandon(message)) => {
                Abandonment::receive(self.abandonment.as_mut(), io, &mut self.raft, from, message)
            }
            Some(Body::Chunk { transfer, number, chunk }) if self.waits_for_heir(io, &chunk) => {
                self.raft.send(from, Body::ChunkAck { transfer, number, ack: ChunkAck::Refused })
            }
            Some(Body::Chunk { transfer, number, chunk }) => {
                self.receiver.receive(io, &mut self.raft, from, transfer, number, chunk);
            }
            Some(Body::ChunkAck { transfer, number, ack }) => {
                self.sender.hear_ack(io, &mut self.raft, from, transfer, number, ack);
            }
            _ => {}
        }
    }

    /// `heartbeat`: leaders send their Raft heartbeats at this tick.
    pub fn tick(&mut self, io: &mut Io, heartbeat: bool) {
        self.react(io);
        self.receiver.tick(io, &self.raft);
        self.exec.tick(io, &mut self.raft);
        self.mender.tick(io.now);
        self.trim_log(io);
        if heartbeat {
            self.trim_for_wal(io);
            self.exec.watch_disks(io, &mut self.raft);
        }
        self.abandonment.take_if(|it| heartbeat && it.tick(io, &mut self.raft, &mut self.exec));
        self.react(io);
        self.exec.note_vote(&self.raft);
        self.raft.set_near_handoff(self.exec.is_near_handoff(io.now));
        self.raft.tick(io, heartbeat);
        self.react(io);
        if heartbeat && self.exec.is_serving() && self.raft.differs_from_map(io) {
            // The machine has been told the index of its next entry.
            let flushed = self.exec.flush(io, &mut self.raft);
            self.raft.persist(io);
            if flushed && self.raft.is_leader() {
                self.raft.change_members(io);
            }
        }
    }

    fn trim_log(&mut self, io: &mut Io) {
        let needs = self.sender.needs(io.now, &self.raft);
        let mut spare = self.exec.spare_log(io, &self.raft, &needs);
        if self.exec.state().is_some_and(|state| self.mender.keeps_log(io, &self.raft, state, spare)) {
            let needs = snapshot::Needs { from: 0, bytes: needs.bytes.max(LOG_FOR_HOLES) };
            spare = self.exec.spare_log(io, &self.raft, &needs);
        }
        self.exec.trim_log(io, &mut self.raft, spare);
    }

    /// A purge waits for log that may mend a hole. Damage cannot, since a restart would cost the node all its logs.
    fn trim_for_wal(&mut self, io: &mut Io) {
        let wal = io.disk.log_scrub(self.raft.group);
        let purged = wal.purged_through.filter(|&index| {
            self.exec.state().is_some_and(|state| !self.mender.keeps_log(io, &self.raft, state, index))
        });
        self.exec.trim_damaged_log(io, &mut self.raft, wal.doomed_through.max(purged));
    }

    /// Does all that follows from this round's input.
    pub fn settle(&mut self, io: &mut Io) {
        self.raft.note_syncs(io);
        self.raft.persist(io);
        self.react(io);
        self.exec.apply(io, &mut self.raft);
        let overflow = self.exec.opened().map_or(0, |state| state.store.overflow());
        self.raft.holding.set_store(overflow + self.receiver.overflow());
        if !self.mender.sets_store_aside(io, &self.raft, &mut self.exec, &self.receiver)
            && let Some(snapshot) = self.receiver.finish(io, &mut self.raft)
        {
            self.exec.install(io, &mut self.raft, snapshot);
        }
        self.mender.settle(io, &mut self.raft, &mut self.exec);
        self.react(io);
        self.raft.campaign_if_due(io);
        self.react(io);
        self.exec.forward_heartbeats(io, &mut self.raft);
        if self.raft.is_leader() {
            self.exec.serve(io, &mut self.raft);
            if let Some((part, key)) = self.exec.state().and_then(|state| state.machine.shard()?.take_wanted()) {
                self.mender.want(io, self.raft.group, part, key);
            }
            self.raft.continue_transfer(io, self.exec.is_drained());
            if let Err(error) = self.raft.send_old_entries(io) {
                self.exec.give_up_old_entries(io, &mut self.raft, error);
            }
            let full = self.exec.full_followers();
            if let Err(error) = self.sender.send(io, &mut self.raft, self.exec.state(), &self.mender, &full) {
                self.exec.fail(io, &mut self.raft, error);
            }
        }
        self.react(io);
        self.raft.finish_round(io);
        self.react(io);
        self.exec.save_clock(io, self.raft.group);
        self.send_messages(io);
    }

    /// Carries out what Raft has asked for, and tells it how execution stands.
    pub fn react(&mut self, io: &mut Io) {
        while let Some(action) = self.raft.actions.pop_front() {
            match action {
                Action::TookOffice(first_entry) => {
                    self.receiver.abandon(io);
                    self.exec.take_office(io.now, first_entry);
                }
                Action::BeganTransfer => self.exec.stop_serving(io, &mut self.raft),
                Action::LeftOffice => {
                    self.sender = snapshot::Sender::default();
                    self.exec.leave_office(io, &self.raft);
                }
                Action::NewLeader => self.exec.forward_again(io, &self.raft),
                Action::DiscardStore(store) => {
                    let error = StoreError::Damaged("it may hold commits that the group has given up".into());
                    self.exec.fail(io, &mut self.raft, error);
                    self.exec.retire(self.raft.persist(io), store);
                }
            }
        }
        self.raft.execution = Execution {
            sending_snapshot: self.sender.slots(io.now).next().is_some(),
            coordinators: self.exec.flow_control.coordinators(),
            keeps_leaver: self.mender.keeps_leaver(io, &self.raft),
            keeps_leavers_store: self.mender.keeps_leavers_store(io, &self.raft),
            ..self.exec.execution()
        };
    }

    fn send_messages(&mut self, io: &mut Io) {
        if self.raft.is_foreign() {
            return self.raft.outbox.clear();
        }
        let (group, members) = (self.raft.group, self.raft.members());
        let members = LogEnd { term: members.term, index: members.index };
        let (in_doubt, congestion, risked) = (self.raft.is_in_doubt(io), self.raft.congestion(), self.raft.risked());
        let wants_log = self.mender.wants_log(io, &self.raft);
        let (clock, mut outbox) = (self.exec.reading(io.now), std::mem::take(&mut self.raft.outbox));
        for Outgoing { to, term, mut body } in outbox.drain(..) {
            if let Body::HeartbeatAck(ack) = &mut body
                && term == self.raft.term()
            {
                ack.notes.0 = self.exec.notes_sent(io, &self.raft);
            }
            let free_mib = (io.tuning.lock_table.budget.free() >> 20).try_into().unwrap_or(u16::MAX);
            let incarnations = self.raft.incarnations_for(io, to);
            let gossip = Gossip {
                clock,
                in_doubt,
                congestion,
                free_mib,
                wants_log,
                risked,
                is_accounted_for: Default::default(),
                members,
                incarnations,
            };
            io.send_for(group, to, Part::Replica { group, term, gossip, body });
        }
        self.raft.outbox = outbox;
    }

    pub fn status(&self, io: &Io) -> ReplicaStatus {
        let raft = &self.raft;
        let waiting = raft.recovery_awaits(io).or_else(|| {
            let why = self.exec.lack_of_store().or(raft.is_behind().then_some("it is behind its leader's log"));
            let Some(why) = why else { return self.exec.waiting() };
            let step =
                if self.receiver.is_receiving() { "it is receiving a snapshot" } else { "it waits for a snapshot" };
            Some(format!("{why}; {step}"))
        });
        let role = match raft.role() {
            Role::Learner => Role::Learner,
            _ if waiting.is_some() => Role::Recovering,
            _ if self.exec.is_serving() => Role::Leader,
            role => role,
        };
        let (checkpointed, activity) = self.exec.activity(io.now);
        ReplicaStatus {
            group: raft.group,
            role,
            term: raft.term(),
            leader: raft.leader(),
            voters: raft.members().voters.clone(),
            first_index: raft.log().base().index + 1,
            last_index: raft.log_end().index,
            committed: raft.committed(),
            applied: self.exec.execution().applied.unwrap_or(0),
            is_current: raft.is_current(io.now),
            checkpointed,
            room: self.exec.disk_room(),
            waiting,
            damage: self.mender.in_words(io, raft),
            integrity: self.mender.integrity(io.id, io.disk.log_scrub(raft.group), self.exec.opened()),
            elections: raft.elections(),
            activity,
            snapshot: format::Since(self.receiver.progress()),
            starts: format::Since(raft.recorded_starts(io)),
        }
    }
}
