//! Streams a leader's state to a replica that its log cannot help.
//!
//! Invariant: the rows sent hold every write up to the checkpoint sent with them.
//!
//! The checkpoint is taken first. The rows are then scanned a chunk at a time while writes go on, so
//! they may hold later writes too, which the receiver's replay of the log makes right. One chunk is
//! in flight at a time, and all of a node's snapshots share one throttle.

use super::Replica;
use super::state::State;
use crate::node::io::{Io, MS};
use crate::node::message::{Body, Chunk, ChunkAck};
use crate::node::record::LogEnd;
use crate::rows::{Put, Space, StoreError};
use leasehold_proto::*;
use rand::Rng;

const RESEND: u64 = 200 * MS;

/// A snapshot is given up when its receiver has been silent for this long.
const SILENCE: u64 = 5_000 * MS;

/// Between two snapshots to one replica. Its beats from before the first may still be on their way.
const PAUSE: u64 = 500 * MS;

pub(super) struct Sending {
    transfer: u64,
    pub at: LogEnd,
    /// The store must show this entry's writes before the scan begins.
    written: u64,
    /// The spaces that are left, and where the scan of the first goes on.
    spaces: &'static [Space],
    resume: Vec<u8>,
    /// What is left of it.
    checkpoint: Bytes,
    number: u64,
    /// Until it is acknowledged.
    chunk: Option<Chunk>,
    send_at: u64,
}

impl Sending {
    fn next_chunk(&mut self, state: &State, limit: usize) -> Result<Chunk, StoreError> {
        while let Some((&space, later)) = self.spaces.split_first() {
            let (mut puts, mut bytes) = (Vec::new(), 0);
            state.store.scan(space, &self.resume, None, &mut |key, value| {
                puts.push(Put { space, key: Bytes::copy_from_slice(key), value: Bytes::copy_from_slice(value) });
                bytes += key.len() + value.len();
                bytes < limit
            })?;
            match puts.last().filter(|_| bytes >= limit) {
                Some(last) => self.resume = [&last.key[..], &[0]].concat(),
                None => (self.spaces, self.resume) = (later, Vec::new()),
            }
            if !puts.is_empty() {
                return Ok(Chunk::Rows(puts));
            }
        }
        let piece = self.checkpoint.split_to(limit.min(self.checkpoint.len()));
        Ok(if piece.is_empty() { Chunk::End } else { Chunk::Checkpoint(piece) })
    }
}

impl Replica {
    pub fn snapshots_sending(&self) -> usize {
        self.followers().iter().filter(|follower| follower.sending.is_some()).count()
    }

    pub(super) fn send_snapshots(&mut self, io: &mut Io) {
        let mut at = 0;
        while let Some(follower) = self.followers().get(at) {
            let (id, base) = (follower.id, self.log().base().index);
            let behind = || self.raft.prs().get(id).is_some_and(|progress| progress.next_idx <= base);
            if follower.sending.is_some() {
                if let Err(error) = self.send_chunk(io, id) {
                    self.fail(io, error);
                }
            } else if (follower.last_ack.needs_snapshot || behind())
                && follower.is_live(io.now)
                && io.now >= follower.no_snapshot_before
            {
                self.begin_snapshot(io, id);
            }
            at += 1;
        }
    }

    /// A leader need not be serving: it may have no majority until the snapshot has arrived.
    fn begin_snapshot(&mut self, io: &mut Io, to: NodeId) {
        let Ok(state) = &self.state else { return };
        if io.snapshot_slots == 0 || self.members.index > state.applied {
            return;
        }
        io.snapshot_slots -= 1;
        let (at, checkpoint) = self.checkpoint(io, state);
        let sending = Sending {
            transfer: io.rng.random(),
            at,
            written: state.written,
            spaces: &Space::ALL,
            resume: Vec::new(),
            checkpoint: checkpoint.into(),
            number: 0,
            chunk: Some(Chunk::Begin { at, members: self.members.clone() }),
            send_at: io.now,
        };
        self.follower(to).expect("it was just seen").sending = Some(sending);
        io.tell(self.group, format!("sending node {to} a snapshot at entry {}", at.index));
        io.wake_at(io.now, self.group);
    }

    fn send_chunk(&mut self, io: &mut Io, to: NodeId) -> Result<(), StoreError> {
        let base = self.raft.store().base().index;
        let (Some(leading), Ok(state)) = (&mut self.leading, &self.state) else { return Ok(()) };
        let Some(follower) = leading.followers.iter_mut().find(|follower| follower.id == to) else { return Ok(()) };
        follower.sending.take_if(|sending| sending.at.index < base || io.now >= follower.heard_at + SILENCE);
        let due = |sending: &&mut Sending| io.now >= sending.send_at && state.store.visible() >= sending.written;
        let Some(sending) = follower.sending.as_mut().filter(due) else { return Ok(()) };
        let chunk = match sending.chunk.take() {
            Some(chunk) => chunk,
            None => sending.next_chunk(state, io.tuning.snapshot_chunk_bytes)?,
        };
        (sending.chunk, sending.send_at) = (Some(chunk.clone()), io.now + RESEND);
        let body = Body::Chunk { transfer: sending.transfer, number: sending.number, chunk };
        self.send(io, to, body);
        Ok(())
    }

    pub(super) fn hear_chunk_ack(&mut self, io: &mut Io, from: NodeId, transfer: u64, number: u64, ack: ChunkAck) {
        let group = self.group;
        let Some(follower) = self.follower(from) else { return };
        let awaited = |sending: &&mut Sending| (sending.transfer, sending.number) == (transfer, number);
        let Some(sending) = follower.sending.as_mut().filter(awaited) else { return };
        if ack == ChunkAck::Next {
            let bytes = sending.chunk.take().map_or(0, |chunk| crate::node::io::encoded_size(&chunk)) as u64;
            let cost = bytes * 1_000_000 / io.tuning.snapshot_bytes_per_sec;
            io.next_chunk_at = (io.next_chunk_at + cost).max(io.now);
            (sending.number, sending.send_at) = (number + 1, io.next_chunk_at);
            return io.wake_at(io.next_chunk_at, group);
        }
        let index = sending.at.index;
        (follower.sending, follower.no_snapshot_before) = (None, io.now + PAUSE);
        follower.last_ack.needs_snapshot = false;
        if ack == ChunkAck::Done
            && let Some(progress) = self.raft.mut_prs().get_mut(from)
        {
            io.traffic.snapshots_sent += 1;
            progress.become_probe();
            progress.next_idx = progress.next_idx.max(index + 1);
            self.raft.send_append(from);
        }
    }
}
