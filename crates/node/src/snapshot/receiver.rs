//! Receives a snapshot into a new store, beside the one that it will replace.
//!
//! Invariant: a snapshot is installed, and its last chunk answered, only once the new store's checkpoint is durable.

use crate::exec::{OVERLOAD_BYTES, State};
use crate::io::Io;
use crate::raft::Consensus;
use crate::record::Members;
use crate::transport::message::{Body, Chunk, ChunkAck};
use leasehold_machine::disk::{Store, StoreId};
use leasehold_machine::position::LogEnd;
use leasehold_machine::rows::StoreError;
use leasehold_machine::timing::MS;
use leasehold_proto::NodeId;

/// A snapshot is given up when its sender has been silent for this long.
const SILENCE: u64 = 10_000 * MS;

/// The largest checkpoint that a replica takes into memory.
const MAX_CHECKPOINT_BYTES: usize = 4 << 30;

/// Whole, and durable.
pub struct Snapshot {
    pub state: State,
    pub store: StoreId,
    pub at: LogEnd,
    pub members: Members,
}

struct Receiving {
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

#[derive(Default)]
pub struct Receiver {
    receiving: Option<Receiving>,
    /// The transfer of the last snapshot that was installed.
    installed: Option<u64>,
}

impl Receiver {
    pub fn is_receiving(&self) -> bool {
        self.receiving.is_some()
    }

    /// The transfer, and how many of its chunks have been taken.
    pub fn progress(&self) -> Option<(u64, u64)> {
        self.receiving.as_ref().map(|it| (it.transfer, it.number))
    }

    /// The bytes of rows that wait for the disk.
    pub fn overflow(&self) -> usize {
        if let Some(Receiving { stage: Stage::Copying { store, .. }, .. }) = &self.receiving {
            store.overflow()
        } else {
            0
        }
    }

    /// Whether all of a snapshot has arrived, and some rows cannot be read in it.
    pub fn has_holes(&self) -> bool {
        matches!(&self.receiving, Some(Receiving { stage: Stage::Syncing(state), .. }) if !state.store.holes().is_empty())
    }

    pub fn receive(
        &mut self,
        io: &mut Io,
        raft: &mut Consensus,
        from: NodeId,
        transfer: u64,
        number: u64,
        chunk: Chunk,
    ) {
        let is_known = self.receiving.as_ref().is_some_and(|receiving| receiving.transfer == transfer);
        let ack = match chunk {
            _ if is_known => self.take_chunk(io, raft, number, chunk),
            Chunk::Begin { at, members, .. } if number == 0 => {
                self.begin(io, raft, (from, transfer), at, members).map(Some)
            }
            _ if raft.execution.applied.is_some() && self.installed == Some(transfer) => Ok(Some(ChunkAck::Done)),
            _ => Ok(Some(ChunkAck::Refused)),
        };
        let ack = ack.unwrap_or_else(|error| {
            io.tell(raft.group, format!("a snapshot could not be received: {error}"));
            self.abandon(io);
            Some(ChunkAck::Refused)
        });
        if let Some(ack) = ack {
            let taken = self.receiving.as_ref().filter(|_| ack == ChunkAck::Next);
            raft.send(from, Body::ChunkAck { transfer, number: taken.map_or(number, |it| it.number), ack });
        }
    }

    fn begin(
        &mut self,
        io: &mut Io,
        raft: &Consensus,
        (from, transfer): (NodeId, u64),
        at: LogEnd,
        members: Members,
    ) -> Result<ChunkAck, StoreError> {
        if raft.reaches(at) {
            return Ok(ChunkAck::Done);
        }
        if !raft.is_plausible_start(at, &members) {
            return Ok(ChunkAck::Refused);
        }
        self.abandon(io);
        let id = StoreId { group: raft.group, generation: io.new_generation() };
        let opened = io.disk.open(id).inspect_err(|_| io.disk.destroy(id))?;
        let stage = Stage::Copying { store: opened.store, checkpoint: Vec::new() };
        self.receiving = Some(Receiving { from, transfer, number: 0, heard_at: io.now, at, members, id, stage });
        Ok(ChunkAck::Next)
    }

    /// Takes only the next chunk, and only while the store keeps up. The sender repeats the others.
    fn take_chunk(
        &mut self,
        io: &mut Io,
        raft: &Consensus,
        number: u64,
        chunk: Chunk,
    ) -> Result<Option<ChunkAck>, StoreError> {
        let receiving = self.receiving.as_mut().expect("the transfer is known");
        receiving.heard_at = io.now;
        let Stage::Copying { store, checkpoint } = &mut receiving.stage else { return Ok(None) };
        store.checkpointed()?;
        if number != receiving.number + 1
            || store.backlog() > OVERLOAD_BYTES
            || raft.holding.stops_store(store.overflow())
        {
            return Ok(Some(ChunkAck::Next));
        }
        receiving.number = number;
        match chunk {
            Chunk::Rows(batch) => store.fill(batch),
            Chunk::Checkpoint(piece) if checkpoint.len() < MAX_CHECKPOINT_BYTES => checkpoint.extend_from_slice(&piece),
            Chunk::End => return self.sync(io).map(|()| None),
            _ => return Err(StoreError::Damaged("its chunks make no sense".into())),
        }
        Ok(Some(ChunkAck::Next))
    }

    fn sync(&mut self, io: &mut Io) -> Result<(), StoreError> {
        let Some(mut receiving) = self.receiving.take() else { return Ok(()) };
        if let Stage::Copying { store, checkpoint } = receiving.stage {
            let restored = State::restore(io, receiving.id.group, store, Some(&checkpoint)).and_then(|(state, at)| {
                let wrong = || StoreError::Damaged("its checkpoint is of another entry".into());
                (at == receiving.at).then_some(state).ok_or_else(wrong)
            });
            let mut state = restored.inspect_err(|_| io.disk.destroy(receiving.id))?;
            state.store.checkpoint(receiving.at.index, checkpoint.into());
            receiving.stage = Stage::Syncing(Box::new(state));
        }
        self.receiving = Some(receiving);
        Ok(())
    }

    /// The snapshot to install now, if any. Raft must have persisted all its entries.
    pub fn finish(&mut self, io: &mut Io, raft: &mut Consensus) -> Option<Snapshot> {
        let Some(Receiving { stage: Stage::Syncing(state), from, transfer, number, at, .. }) = &self.receiving else {
            return None;
        };
        let (ack, install) = match state.store.checkpointed() {
            Ok(index) if index < at.index => return None,
            Ok(_) if raft.reaches(*at) => (ChunkAck::Done, false),
            Ok(_) if raft.may_start_at(*at) => (ChunkAck::Done, true),
            _ => (ChunkAck::Refused, false),
        };
        raft.send(*from, Body::ChunkAck { transfer: *transfer, number: *number, ack });
        if let Some(Receiving { stage: Stage::Syncing(state), transfer, at, members, id, .. }) =
            self.receiving.take_if(|_| install)
        {
            self.installed = Some(transfer);
            return Some(Snapshot { state: *state, store: id, at, members });
        }
        self.abandon(io);
        None
    }

    pub fn abandon(&mut self, io: &mut Io) {
        if let Some(Receiving { id, stage, .. }) = self.receiving.take() {
            drop(stage);
            io.disk.destroy(id);
        }
    }

    pub fn tick(&mut self, io: &mut Io, raft: &Consensus) {
        if let Some(Receiving { stage: Stage::Copying { .. }, heard_at, at, .. }) = self.receiving
            && (io.now >= heard_at + SILENCE || raft.reaches(at))
        {
            self.abandon(io);
        }
    }
}
