//! Streams a leader's state to its followers.
//!
//! Invariant: the rows sent hold every write up to the checkpoint sent with them.
//!
//! The store reads its rows out as they were at the checkpoint, while writes go on. An unsafe recovery could give up
//! the entries of later ones before the receiver had them. A [`Window`] of
//! chunks is in flight, and all of a node's snapshots share one throttle, and get only what the link has to spare. A snapshot that
//! its leader needs for a majority waits neither for those nor for its turn, since the shard is down meanwhile.
//!
//! Holes travel as holes, and the receiver mends them like any others. Its old store may have what they lack, so the last
//! chunk waits until the leader has fetched that.
//!
//! The log from the checkpoint on is kept until the follower has caught up, unless it outgrows the
//! snapshot. So a transfer of any length ends as long as it is faster than the shard's writes.

use super::Slot;
use super::window::{self, Window};
use crate::exec::State;
use crate::io::Io;
use crate::mend::Mender;
use crate::raft::Consensus;
use crate::transport::message::{Body, Chunk, ChunkAck};
use leasehold_machine::contract::Checkpoint;
use leasehold_machine::holes::Batches;
use leasehold_machine::rows::StoreError;
use leasehold_machine::timing::MS;
use leasehold_proto::wire::Lane;
use leasehold_proto::*;
use rand::Rng;
use std::collections::BTreeMap;
use std::task::{Poll, ready};

/// A snapshot is given up when its receiver has been silent for this long.
const SILENCE: u64 = 5_000 * MS;

/// Between two snapshots to one replica. Its answers from before the first may still be on their way.
const PAUSE: u64 = 500 * MS;

struct Stream {
    transfer: u64,
    index: u64,
    /// Until all of them have been read.
    rows: Option<Box<dyn Batches>>,
    /// What is left of it and of its current piece, until the last chunk has been made.
    checkpoint: Option<(Checkpoint, Bytes)>,
    window: Window,
    /// Its next turn under the throttle.
    send_at: u64,
}

impl Stream {
    /// A leader need not be serving: it may have no majority until the snapshot has arrived.
    fn begin(io: &mut Io, raft: &Consensus, state: &mut State) -> Stream {
        let (at, checkpoint) = state.checkpoint(io, raft);
        let (layout, birth) =
            (state.layout(), state.machine.shard().and_then(|it| it.last_birth().cloned().map(Box::new)));
        Stream {
            transfer: io.rng.random(),
            index: at.index,
            rows: Some(state.store.read_out(None, io.tuning.snapshot_chunk_bytes)),
            checkpoint: Some((checkpoint, Bytes::new())),
            window: Window::new(Chunk::Begin { at, members: raft.members().clone(), layout, birth }, io.now),
            send_at: io.now,
        }
    }

    /// A question is an empty chunk of this transfer, which the receiver does not know. Its refusal names the chunk's number.
    fn questions(&self) -> u64 {
        !self.transfer
    }

    /// `may_end`: the receiver's old store is of no more use.
    fn send(&mut self, io: &mut Io, raft: &mut Consensus, to: NodeId, may_end: bool) -> Result<(), StoreError> {
        let throttled = !raft.is_needed_for_majority(io, to);
        if let Some(number) = self.window.question(io.now) {
            raft.send(to, Body::Chunk { transfer: self.questions(), number, chunk: Chunk::End });
        }
        while !throttled || io.now >= self.send_at {
            if throttled && io.transport.room_for_backfill(io.now, to, raft.group, u64::MAX).is_none() {
                io.poll_soon(raft.group);
                return Ok(());
            }
            let has_more = self.rows.is_some() || may_end;
            if has_more && self.window.wants_more() && self.fill(io.tuning.snapshot_chunk_bytes)?.is_pending() {
                io.poll_soon(raft.group);
            }
            let Some((number, chunk, bytes)) = self.window.next(io.now) else { return Ok(()) };
            if throttled {
                self.send_at = io.throttle.charge(io.now, bytes as u64);
                io.transport.backfill(io.now, to, Lane::Bulk, bytes);
            }
            raft.send(to, Body::Chunk { transfer: self.transfer, number, chunk });
        }
        io.wake_at(self.send_at, raft.group);
        Ok(())
    }

    /// Puts the next chunk into the window, if there is one.
    fn fill(&mut self, limit: usize) -> Poll<Result<(), StoreError>> {
        if let Some(rows) = &mut self.rows {
            match ready!(rows.next_batch())? {
                Some(batch) => self.window.push(Chunk::Rows(batch)),
                None => {
                    self.rows = None;
                    return Poll::Pending;
                }
            }
            return Poll::Ready(Ok(()));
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

/// A follower that has been sent a snapshot in this term.
#[derive(Default)]
struct Rebuild {
    stream: Option<Stream>,
    /// The size of its snapshot so far, until it has caught up with the log.
    copied: u64,
    not_before: u64,
}

/// The log that the followers which are being rebuilt need.
pub struct Needs {
    /// The entries after this one.
    pub from: u64,
    /// How much more than usual is worth keeping for them.
    pub bytes: u64,
}

#[derive(Default)]
pub struct Sender {
    rebuilds: BTreeMap<NodeId, Rebuild>,
}

impl Sender {
    pub fn slots(&self, now: u64) -> impl Iterator<Item = Slot> {
        let streams = self.rebuilds.iter().filter_map(|(&to, rebuild)| Some((to, rebuild.stream.as_ref()?)));
        streams.map(move |(to, stream)| Slot { to, is_stuck: stream.window.is_stuck(now) })
    }

    /// The bytes so far of the snapshot that is on its way there. They are at most a window ahead of the receiver.
    pub fn read_for(&self, to: NodeId) -> Option<u64> {
        Some(self.rebuilds.get(&to)?.stream.as_ref()?.window.total_bytes)
    }

    pub fn needs(&self, now: u64, raft: &Consensus) -> Needs {
        let mut needs = Needs { from: u64::MAX, bytes: 0 };
        for follower in raft.followers().iter().filter(|follower| now < follower.heard_at + SILENCE) {
            if let Some(Rebuild { stream, copied: copied @ 1.., .. }) = self.rebuilds.get(&follower.id) {
                let from = stream.as_ref().map_or_else(|| raft.matched(follower.id), |stream| stream.index);
                needs = Needs { from: needs.from.min(from), bytes: needs.bytes.max(*copied) };
            }
        }
        needs
    }

    pub fn send(
        &mut self,
        io: &mut Io,
        raft: &mut Consensus,
        state: Option<&mut State>,
        mender: &Mender,
        full: &[NodeId],
    ) -> Result<(), StoreError> {
        let Some(state) = state.filter(|state| state.has_replayed()) else { return Ok(()) };
        self.rebuilds.retain(|id, _| raft.followers().iter().any(|follower| follower.id == *id));
        for follower in raft.followers() {
            let (id, needed) = (follower.id, raft.needs_snapshot(follower));
            if !needed && !self.rebuilds.contains_key(&id) {
                continue;
            }
            let rebuild = self.rebuilds.entry(id).or_default();
            rebuild.stream.take_if(|stream| {
                let trimmed = stream.index < raft.log().base().index;
                let is_withheld = stream.window.is_stuck(io.now) && mender.keeps_store_of(io, raft, id, state);
                trimmed || is_withheld || io.now >= follower.heard_at + SILENCE || stream.window.is_forgotten(io.now)
            });
            rebuild.stream.take_if(|_| full.contains(&id));
            if rebuild.stream.is_some() {
                continue;
            }
            if full.contains(&id) || !needed && raft.matched(id) >= raft.committed() {
                rebuild.copied = 0;
                continue;
            }
            let ready =
                follower.is_live(io.now) && io.now >= rebuild.not_before && raft.members().index <= state.applied();
            let has_turn = || io.throttle.has_slot(id) || raft.is_needed_for_majority(io, id);
            if needed && ready && has_turn() && !mender.keeps_store_of(io, raft, id, state) {
                io.throttle.take_slot(id);
                let stream = rebuild.stream.insert(Stream::begin(io, raft, state));
                io.tell(raft.group, format!("sending node {id} a snapshot at entry {}", stream.index));
            }
        }
        for (&to, Rebuild { stream, copied, .. }) in &mut self.rebuilds {
            if let Some(mut going) = stream.take() {
                let may_end = going.rows.is_none() && !mender.keeps_store_of(io, raft, to, state);
                going.send(io, raft, to, may_end)?;
                *copied = going.window.total_bytes.max(window::MAX_BYTES as u64).max(*copied);
                *stream = Some(going);
            }
        }
        Ok(())
    }

    pub fn hear_ack(
        &mut self,
        io: &mut Io,
        raft: &mut Consensus,
        from: NodeId,
        transfer: u64,
        number: u64,
        ack: ChunkAck,
    ) {
        let Some(rebuild) = self.rebuilds.get_mut(&from) else { return };
        let is_its = |stream: &&mut Stream| [stream.transfer, stream.questions()].contains(&transfer);
        let Some(stream) = rebuild.stream.as_mut().filter(is_its) else { return };
        if transfer == stream.questions() {
            stream.window.answered(number);
            io.transport.bulk_arrived(io.now, from, number);
        } else if ack == ChunkAck::Next {
            if let Some(sent_at) = stream.window.acknowledge(number, io.now) {
                io.transport.bulk_arrived(io.now, from, sent_at);
            }
        } else if stream.window.holds(number) {
            io.traffic.snapshots_sent += u64::from(ack == ChunkAck::Done);
            raft.snapshot_ended(from, (ack == ChunkAck::Done).then_some(stream.index));
            (rebuild.stream, rebuild.not_before) = (None, io.now + PAUSE);
        }
    }
}
