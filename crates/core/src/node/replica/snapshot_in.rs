//! Receives a snapshot into a new store, and puts that in the old one's place.
//!
//! Invariant: after a crash the replica has its old store and log, or the new ones.
//!
//! The new store's checkpoint becomes durable first. One log write then names the new store and
//! moves the log's start, and only after that is the old store destroyed. Entries after the snapshot
//! are kept if they follow from it, because the replica may have acknowledged them.

use super::serve::OVERLOAD_BYTES;
use super::state::State;
use super::{Replica, start_raft};
use crate::node::disk::{Change, Store, StoreId};
use crate::node::io::{Io, MS};
use crate::node::log::Log;
use crate::node::message::{Body, Chunk, ChunkAck};
use crate::node::record::{LogEnd, Members};
use crate::rows::StoreError;
use leasehold_proto::NodeId;

/// A snapshot is given up when its sender has been silent for this long.
const SILENCE: u64 = 10_000 * MS;

/// The largest checkpoint that a replica takes into memory.
const MAX_CHECKPOINT_BYTES: usize = 4 << 30;

pub(super) struct Receiving {
    from: NodeId,
    transfer: u64,
    /// Of the last chunk that was taken.
    number: u64,
    heard_at: u64,
    at: LogEnd,
    members: Members,
    id: StoreId,
    stage: Stage,
}

enum Stage {
    Copying {
        store: Box<dyn Store>,
        checkpoint: Vec<u8>,
    },
    /// Until the checkpoint is durable.
    Syncing(Box<State>),
}

impl Replica {
    pub(super) fn receive_chunk(&mut self, io: &mut Io, from: NodeId, transfer: u64, number: u64, chunk: Chunk) {
        let ack = self.take_chunk(io, from, transfer, number, chunk).unwrap_or_else(|error| {
            io.tell(self.group, format!("a snapshot could not be received: {error}"));
            self.abandon_snapshot(io);
            Some(ChunkAck::Refused)
        });
        if let Some(ack) = ack {
            let taken = self.receiving.as_ref().filter(|_| ack == ChunkAck::Next);
            let number = taken.map_or(number, |receiving| receiving.number);
            self.send(io, from, Body::ChunkAck { transfer, number, ack });
        }
    }

    /// Takes only the next chunk, and only while the store keeps up. The sender repeats the others. The last is
    /// answered once the snapshot is durable.
    fn take_chunk(
        &mut self,
        io: &mut Io,
        from: NodeId,
        transfer: u64,
        number: u64,
        chunk: Chunk,
    ) -> Result<Option<ChunkAck>, StoreError> {
        let Some(receiving) = self.receiving.as_mut().filter(|receiving| receiving.transfer == transfer) else {
            return match chunk {
                Chunk::Begin { at, members } if number == 0 => {
                    self.begin_receiving(io, from, transfer, at, members).map(Some)
                }
                _ if self.has_store() && self.installed == Some(transfer) => Ok(Some(ChunkAck::Done)),
                _ => Ok(Some(ChunkAck::Refused)),
            };
        };
        receiving.heard_at = io.now;
        let Stage::Copying { store, checkpoint } = &mut receiving.stage else { return Ok(None) };
        store.checkpointed()?;
        if number != receiving.number + 1 || store.backlog() > OVERLOAD_BYTES {
            return Ok(Some(ChunkAck::Next));
        }
        receiving.number = number;
        match chunk {
            Chunk::Rows(puts) => store.ingest(puts),
            Chunk::Checkpoint(piece) if checkpoint.len() < MAX_CHECKPOINT_BYTES => checkpoint.extend_from_slice(&piece),
            Chunk::End => return self.sync_snapshot(io).map(|()| None),
            _ => return Err(StoreError::Damaged("its chunks make no sense".into())),
        }
        Ok(Some(ChunkAck::Next))
    }

    /// Whether its own store and log already take it to `at`.
    fn reaches(&self, at: LogEnd) -> bool {
        self.has_store() && (at.index <= self.committed() || self.log().at(at.index) == Some(at))
    }

    fn begin_receiving(
        &mut self,
        io: &mut Io,
        from: NodeId,
        transfer: u64,
        at: LogEnd,
        members: Members,
    ) -> Result<ChunkAck, StoreError> {
        if self.reaches(at) {
            return Ok(ChunkAck::Done);
        }
        let sensible = at.in_range() && (1..=self.raft.term).contains(&at.term) && at.index > 0;
        if !sensible || !members.is_valid() || members.index > at.index {
            return Ok(ChunkAck::Refused);
        }
        self.abandon_snapshot(io);
        let id = StoreId { group: self.group, generation: Replica::new_generation(io) };
        let opened = io.disk.open(id).inspect_err(|_| io.disk.destroy(id))?;
        let stage = Stage::Copying { store: opened.store, checkpoint: Vec::new() };
        self.receiving = Some(Receiving { from, transfer, number: 0, heard_at: io.now, at, members, id, stage });
        Ok(ChunkAck::Next)
    }

    fn sync_snapshot(&mut self, io: &mut Io) -> Result<(), StoreError> {
        let Some(mut receiving) = self.receiving.take() else { return Ok(()) };
        if let Stage::Copying { store, checkpoint } = receiving.stage {
            let restored = State::restore(io, self.group, store, Some(&checkpoint)).and_then(|(state, at)| {
                if at == receiving.at {
                    Ok(state)
                } else {
                    Err(StoreError::Damaged("its checkpoint is of another entry".into()))
                }
            });
            let mut state = restored.inspect_err(|_| io.disk.destroy(receiving.id))?;
            state.store.checkpoint(receiving.at.index, checkpoint.into());
            receiving.stage = Stage::Syncing(Box::new(state));
        }
        self.receiving = Some(receiving);
        Ok(())
    }

    /// Called after [`Replica::persist`], so that the log holds every entry.
    pub(super) fn finish_snapshot(&mut self, io: &mut Io) {
        let Some(Receiving { stage: Stage::Syncing(state), from, transfer, number, at, .. }) = &self.receiving else {
            return;
        };
        let (from, transfer, number, at) = (*from, *transfer, *number, *at);
        let ack = match state.store.checkpointed() {
            Ok(index) if index < at.index => return,
            Ok(_) if self.reaches(at) => ChunkAck::Done,
            Ok(_) if at.index >= self.log().base().index || at.term > self.log_end().term => {
                self.install(io);
                ChunkAck::Done
            }
            _ => ChunkAck::Refused,
        };
        self.abandon_snapshot(io);
        self.send(io, from, Body::ChunkAck { transfer, number, ack });
    }

    fn install(&mut self, io: &mut Io) {
        let Some(Receiving { stage: Stage::Syncing(state), transfer, at, members, id, .. }) = self.receiving.take()
        else {
            return;
        };
        let old = self.store_id();
        (self.generation, self.state, self.installed) = (Some(id.generation), Ok(state), Some(transfer));
        if self.log().at(at.index) == Some(at) {
            self.raft.raft_log.commit_to(at.index);
            self.trim_to(io, at);
        } else {
            io.journal.add(Change::Remove(self.group));
            let leader = self.raft.leader_id;
            let held = std::mem::take(&mut self.raft.msgs);
            self.raft = start_raft(io.id, Log::new(vec![at], at.index), (self.raft.term, self.raft.vote), &members);
            self.raft.become_follower(self.raft.term, leader);
            self.raft.msgs = held;
            (self.members, self.unsaved) = (members, true);
            self.proposed.clear();
            self.unsynced.clear();
        }
        self.persist(io);
        self.retired.extend(old.map(|old| (self.last_write, old)));
        io.traffic.snapshots_installed += 1;
        io.tell(self.group, format!("installed a snapshot at entry {}", at.index));
        io.wake_at(io.now, self.group);
    }

    pub(super) fn abandon_snapshot(&mut self, io: &mut Io) {
        if let Some(Receiving { id, stage, .. }) = self.receiving.take() {
            drop(stage);
            io.disk.destroy(id);
        }
    }

    pub(super) fn tick_receiving(&mut self, io: &mut Io) {
        if let Some(Receiving { stage: Stage::Copying { .. }, heard_at, at, .. }) = self.receiving
            && (io.now >= heard_at + SILENCE || self.reaches(at))
        {
            self.abandon_snapshot(io);
        }
    }
}
