//! Gives ranges of this replica's rows to a peer that has holes there.
//!
//! Invariant: the pieces hold every write up to one applied entry, and no later one.
//!
//! The peer asks for each piece once it has the last, and asks again if that is lost. Pieces after the first wait for the
//! snapshots' throttle.

use super::message::{Ask, Message, Piece};
use crate::exec::State;
use crate::io::Io;
use crate::raft::Consensus;
use crate::transport::encoded_size;
use leasehold_machine::holes::Batches;
use leasehold_machine::position::LogEnd;
use leasehold_machine::range_set::RangeSet;
use leasehold_machine::rows::StoreError;
use leasehold_machine::timing::MS;
use leasehold_proto::NodeId;
use rand::Rng;
use std::collections::BTreeMap;
use std::task::Poll;

/// An open reading keeps the store's files, so it ends when the peer has been silent for this long.
const SILENCE: u64 = 5_000 * MS;

struct Giving {
    ask: Ask,
    heard_at: u64,
    /// The piece that the peer waits for.
    asked: Option<u64>,
    reading: Option<Reading>,
    send_at: u64,
}

struct Reading {
    batches: Box<dyn Batches>,
    /// How many pieces there have been, and the last of them.
    count: u64,
    piece: Piece,
}

#[derive(Default)]
pub struct Source(BTreeMap<NodeId, Giving>);

impl Source {
    pub fn is_idle(&self) -> bool {
        self.0.is_empty()
    }

    pub fn hear_probe(&mut self, now: u64, from: NodeId, fetching: Option<u64>) {
        if let Some(giving) = self.0.get_mut(&from).filter(|giving| Some(giving.ask.id) == fetching) {
            giving.heard_at = now;
        }
    }

    /// Returns a refusal, if it does not take the request.
    pub fn hear_fetch(&mut self, now: u64, from: NodeId, ask: Ask, number: u64) -> Option<Message> {
        let is_valid = ask.ranges.iter().all(|range| range.start < range.end && range.part == ask.ranges[0].part);
        match self.0.get_mut(&from).filter(|giving| giving.ask.start == ask.start) {
            Some(giving) if giving.ask.id == ask.id => {
                (giving.heard_at, giving.asked) = (now, giving.asked.max(Some(number)));
            }
            Some(giving) if giving.ask.id > ask.id => {}
            _ if number == 0 && is_valid && !ask.ranges.is_empty() => {
                self.0.insert(from, Giving { ask, heard_at: now, asked: Some(0), reading: None, send_at: now });
            }
            _ => return Some(Message::Refused(ask.id)),
        }
        None
    }

    /// Returns what to send to whom. `state` has applied the entry `at`.
    pub fn poll(
        &mut self,
        io: &mut Io,
        raft: &Consensus,
        at: LogEnd,
        state: &mut State,
    ) -> Result<Vec<(NodeId, Message)>, StoreError> {
        self.0.retain(|_, giving| io.now < giving.heard_at + SILENCE);
        let mut answers = Vec::new();
        for (&to, giving) in &mut self.0 {
            answers.extend(giving.poll(io, raft, at, state)?.map(|message| (to, message)));
        }
        Ok(answers)
    }
}

impl Giving {
    fn poll(
        &mut self,
        io: &mut Io,
        raft: &Consensus,
        at: LogEnd,
        state: &mut State,
    ) -> Result<Option<Message>, StoreError> {
        let (Ask { id, ranges, since, .. }, Some(number)) = (&self.ask, self.asked) else { return Ok(None) };
        let reading = match &mut self.reading {
            Some(reading) => reading,
            None if !state.has_replayed() || Some(state.applied()) < *since => return Ok(None),
            None => {
                let ranges = RangeSet::from_iter(ranges.iter().cloned());
                let shard = state.machine.shard().filter(|_| since.is_none());
                let mark = shard.zip(ranges.span()).map(|(shard, span)| shard.write_mark(&span));
                let piece = Piece { id: *id, reading: io.rng.random(), number: 0, at, mark, batch: None };
                let batches = state.store.read_out(Some(ranges), io.tuning.snapshot_chunk_bytes);
                self.reading.insert(Reading { batches, count: 0, piece })
            }
        };
        if io.now < self.send_at {
            io.wake_at(self.send_at, raft.group);
            return Ok(None);
        }
        if number == reading.count && (number == 0 || reading.piece.batch.is_some()) {
            let Poll::Ready(batch) = reading.batches.next_batch()? else {
                io.poll_soon(raft.group);
                return Ok(None);
            };
            reading.piece.mark.take_if(|_| number > 0);
            (reading.count, reading.piece.number, reading.piece.batch) = (number + 1, number, batch);
        }
        self.asked = None;
        if number > reading.piece.number || reading.count == 0 {
            return Ok(Some(Message::Refused(*id)));
        } else if number == reading.piece.number {
            if number > 0 {
                self.send_at = io.throttle.charge(io.now, encoded_size(&reading.piece) as u64);
            }
            return Ok(Some(Message::Piece(reading.piece.clone())));
        }
        Ok(None)
    }
}
