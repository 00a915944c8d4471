//! Streams a leader's state to a replica that its log cannot help.
//!
//! Invariant: the rows sent hold every write up to the checkpoint sent with them.
//!
//! The checkpoint is taken first. The store then reads its rows out while writes go on, so
//! they may hold later writes too, which the receiver's replay of the log makes right. A [`Window`] of
//! chunks is in flight, and all of a node's snapshots share one throttle. A snapshot that its leader
//! needs for a majority waits neither for that nor for its turn, since the shard is down meanwhile.
//!
//! The log from the checkpoint on is kept until the follower has caught up, unless it outgrows the
//! snapshot. So a transfer of any length ends as long as it is faster than the shard's writes.

use super::Replica;
use super::followers::Follower;
use super::window::{self, Window};
use crate::machine::Checkpoint;
use crate::node::disk::Export;
use crate::node::io::{Io, MS};
use crate::node::message::{Body, Chunk, ChunkAck};
use crate::node::record::LogEnd;
use crate::rows::StoreError;
use leasehold_proto::*;
use rand::Rng;
use std::task::{Poll, ready};

/// A snapshot is given up when its receiver has been silent for this long.
const SILENCE: u64 = 5_000 * MS;

/// Between two snapshots to one replica. Its beats from before the first may still be on their way.
const PAUSE: u64 = 500 * MS;

pub(super) struct Sending {
    transfer: u64,
    pub at: LogEnd,
    /// Until all of them have been read.
    rows: Option<Box<dyn Export>>,
    /// What is left of it and of its current piece, until the last chunk has been made.
    checkpoint: Option<(Checkpoint, Bytes)>,
    window: Window,
    /// Its next turn under the throttle.
    send_at: u64,
}

impl Sending {
    /// Puts the next chunk into the window, if there is one.
    fn fill(&mut self, limit: usize) -> Poll<Result<(), StoreError>> {
        if let Some(rows) = &mut self.rows {
            match ready!(rows.next_batch())? {
                Some(puts) => {
                    self.window.push(Chunk::Rows(puts));
                    return Poll::Ready(Ok(()));
                }
                None => self.rows = None,
            }
        }
        let Some((pieces, piece)) = &mut self.checkpoint else { return Poll::Ready(Ok(())) };
        if piece.is_empty() {
            *piece = pieces.0.find(|piece| !piece.is_empty()).unwrap_or_default().into();
        }
        if piece.is_empty() {
            self.checkpoint = None;
            self.window.push(Chunk::End);
        } else {
            self.window.push(Chunk::Checkpoint(piece.split_to(limit.min(piece.len()))));
        }
        Poll::Ready(Ok(()))
    }
}

impl Replica {
    pub fn snapshots_sending(&self) -> usize {
        self.followers().iter().filter(|follower| follower.sending.is_some()).count()
    }

    /// How much more log than usual is kept for the followers that are being rebuilt, and from where they need it.
    pub(super) fn log_for_snapshots(&self, io: &Io) -> (u64, Option<u64>) {
        let rebuilt = || self.followers().iter().filter(|it| it.copied > 0 && io.now < it.heard_at + SILENCE);
        let needs = |it: &Follower| it.sending.as_ref().map_or_else(|| self.matched(it.id), |sending| sending.at.index);
        (rebuilt().map(|follower| follower.copied).max().unwrap_or(0), rebuilt().map(needs).min())
    }

    /// Whether the entries that it needs next have been trimmed.
    fn is_past_the_log(&self, id: NodeId) -> bool {
        self.raft.prs().get(id).is_some_and(|progress| progress.next_idx <= self.log().base().index)
    }

    pub(super) fn send_snapshots(&mut self, io: &mut Io) {
        let mut at = 0;
        while let Some(follower) = self.followers().get(at) {
            let id = follower.id;
            if follower.sending.is_some() {
                if let Err(error) = self.send_chunks(io, id) {
                    self.fail(io, error);
                }
            } else if follower.last_ack.needs_snapshot || self.is_past_the_log(id) {
                let turn = io.snapshot_slots > 0 || self.is_needed_for_majority(io, id);
                if turn && follower.is_live(io.now) && io.now >= follower.no_snapshot_before {
                    self.begin_snapshot(io, id);
                }
            } else if follower.copied > 0 && self.matched(id) >= self.committed() {
                self.follower(id).expect("it was just seen").copied = 0;
            }
            at += 1;
        }
    }

    /// A leader need not be serving: it may have no majority until the snapshot has arrived.
    fn begin_snapshot(&mut self, io: &mut Io, to: NodeId) {
        let Ok(state) = &self.state else { return };
        if self.members.index > state.applied {
            return;
        }
        io.snapshot_slots = io.snapshot_slots.saturating_sub(1);
        let header = self.checkpoint_header(io, state);
        let (at, checkpoint) = (header.at, state.checkpoint(&header));
        let Ok(state) = &mut self.state else { return };
        let sending = Sending {
            transfer: io.rng.random(),
            at,
            rows: Some(state.store.export(io.tuning.snapshot_chunk_bytes)),
            checkpoint: Some((checkpoint, Bytes::new())),
            window: Window::new(Chunk::Begin { at, members: self.members.clone() }, io.now),
            send_at: io.now,
        };
        let follower = self.follower(to).expect("it was just seen");
        (follower.sending, follower.copied) = (Some(sending), follower.copied.max(window::MAX_BYTES as u64));
        io.tell(self.group, format!("sending node {to} a snapshot at entry {}", at.index));
        io.wake_at(io.now, self.group);
    }

    fn send_chunks(&mut self, io: &mut Io, to: NodeId) -> Result<(), StoreError> {
        let throttled = !self.is_needed_for_majority(io, to);
        while let Some(body) = self.due_chunk(io, to, throttled)? {
            self.send(io, to, body);
        }
        Ok(())
    }

    fn due_chunk(&mut self, io: &mut Io, to: NodeId, throttled: bool) -> Result<Option<Body>, StoreError> {
        let (group, base) = (self.group, self.log().base().index);
        let Some(follower) = self.follower(to) else { return Ok(None) };
        follower.sending.take_if(|sending| {
            sending.at.index < base || io.now >= follower.heard_at + SILENCE || sending.window.is_forgotten(io.now)
        });
        let Some(sending) = &mut follower.sending else { return Ok(None) };
        if throttled && io.now < sending.send_at {
            io.wake_at(sending.send_at, group);
            return Ok(None);
        }
        if sending.window.wants_more() && sending.fill(io.tuning.snapshot_chunk_bytes)?.is_pending() {
            io.wake_at((io.now / MS + 1) * MS, group);
        }
        let Some((number, chunk, bytes)) = sending.window.next(io.now) else { return Ok(None) };
        follower.copied = follower.copied.max(sending.window.total_bytes);
        if throttled {
            sending.send_at = io.throttle(bytes as u64);
        }
        Ok(Some(Body::Chunk { transfer: sending.transfer, number, chunk }))
    }

    pub(super) fn hear_chunk_ack(&mut self, io: &mut Io, from: NodeId, transfer: u64, number: u64, ack: ChunkAck) {
        let Some(follower) = self.follower(from) else { return };
        let Some(sending) = follower.sending.as_mut().filter(|sending| sending.transfer == transfer) else { return };
        if ack == ChunkAck::Next {
            return sending.window.acknowledge(number, io.now);
        }
        if !sending.window.holds(number) {
            return;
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
