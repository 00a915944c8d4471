//! Fetches one range from one peer, and puts it into the store.
//!
//! Invariant: the rows are of an entry that this replica's own log has, durable and applied, and they lack no write that its
//! store had when the fetch began.
//!
//! So the store's later writes, which stay on top, complete them. Nothing here stops the replica from applying or serving.
//!
//! A store that is too old to catch up lacks some writes. Our change log names their keys, if it goes back far enough, and
//! those stay holes.

use super::message::{Ask, Message, Piece};
use crate::node::exec::{OVERLOAD_BYTES, State};
use crate::node::holes::{Batch, Mend};
use crate::node::io::Io;
use crate::node::raft::Consensus;
use crate::node::record::LogEnd;
use crate::range_set::RangeSet;
use crate::rows::{Hole, Part, StoreError};
use crate::shard::WriteMark;
use crate::timing::MS;
use leasehold_proto::{Key, NodeId};
use std::task::{Poll, ready};

/// A request is repeated after this long, and then after twice as long each time.
const RESEND: u64 = 100 * MS;

/// A fetch ends after about so many pieces, so that a hole which a call has met can go next.
const MAX_PIECES: u64 = 64;

pub enum End {
    /// The store has all of `range` that the peer could give. `is_cut` if that is less than was asked for.
    Mended {
        range: Hole,
        lacks: RangeSet,
        is_cut: bool,
    },
    /// The peer's store is old, and nothing shows that its rows are still current.
    Unproven {
        has_rows: bool,
    },
    Failed,
}

enum Stage {
    /// For the piece of this number.
    Waiting(u64),
    /// With the first piece of an old store, until the change log has been read.
    Proving(Piece, WriteMark),
    Fetched,
    Committing,
}

pub struct Fetch {
    pub from: NodeId,
    pub ask: Ask,
    mend: Box<dyn Mend>,
    /// The last entry that had written to our store when it began, and where the change log ended.
    written: u64,
    records: u64,
    stage: Stage,
    arrived: Option<Piece>,
    /// Those of the first piece.
    origin: Option<(u64, LogEnd)>,
    /// Whether our log is known to have that entry.
    is_verified: bool,
    /// The holes that the peer has named, and the rows that have changed since an old store's time.
    lacks: Vec<Hole>,
    changed: RangeSet,
    cut: Option<Key>,
    ask_at: u64,
    progress_at: u64,
    patience: u64,
}

impl Fetch {
    /// It fails if the peer sends nothing for `patience`.
    pub fn begin(now: u64, state: &mut State, from: NodeId, range: Hole, is_old: bool, patience: u64) -> Fetch {
        Fetch {
            from,
            mend: state.store.begin_mend(range.clone()),
            ask: Ask { id: now, range, since: (!is_old).then_some(state.applied()) },
            written: state.written(),
            records: state.machine.shard().map_or(0, |shard| shard.change_records()),
            stage: Stage::Waiting(0),
            arrived: None,
            origin: None,
            is_verified: is_old,
            lacks: Vec::new(),
            changed: RangeSet::default(),
            cut: None,
            ask_at: now,
            progress_at: now,
            patience,
        }
    }

    pub fn hear_piece(&mut self, piece: Piece) {
        if matches!(self.stage, Stage::Waiting(number) if (self.ask.id, number) == (piece.id, piece.number)) {
            self.arrived = Some(piece);
        }
    }

    pub fn hear_refusal(&mut self, id: u64) {
        if id == self.ask.id && matches!(self.stage, Stage::Waiting(_)) {
            self.patience = 0;
        }
    }

    pub fn poll(&mut self, io: &mut Io, raft: &mut Consensus, state: &mut State) -> Poll<Result<End, StoreError>> {
        if let Some(mut piece) = self.arrived.take() {
            let origin = (piece.reading, piece.at);
            if *self.origin.get_or_insert(origin) != origin || Some(piece.at.index) < self.ask.since {
                return Poll::Ready(Ok(End::Failed));
            }
            match piece.mark.take() {
                _ if self.ask.since.is_some() || piece.number > 0 => self.take(io.now, piece),
                // After a repair the entries of an earlier term may have been given up.
                Some(mark) if piece.at.term >= raft.risked() => self.stage = Stage::Proving(piece, mark),
                _ => return Poll::Ready(Ok(End::Unproven { has_rows: piece.batch.is_some() })),
            }
        }
        if let Stage::Proving(piece, mark) = &mut self.stage {
            io.poll_soon(raft.group);
            let Some(shard) = state.machine.shard().filter(|_| state.store.visible() >= self.written) else {
                return Poll::Pending;
            };
            let Some(changed) = ready!(shard.written_since(&*state.store, mark, self.records, &self.ask.range)?) else {
                return Poll::Ready(Ok(End::Unproven { has_rows: piece.batch.is_some() }));
            };
            self.changed = changed;
            if !self.changed.is_empty() {
                self.add(Batch { puts: Vec::new(), holes: self.changed.to_vec() });
            }
            if let Stage::Proving(piece, _) = std::mem::replace(&mut self.stage, Stage::Fetched) {
                self.take(io.now, piece);
            }
        }
        let at = self.origin.map_or(LogEnd::default(), |(_, at)| at);
        let base = raft.log().base();
        self.is_verified |= raft.log().at(at.index) == Some(at) || at.term == base.term && at.index < base.index;
        match self.stage {
            Stage::Waiting(_) if state.store.backlog() > OVERLOAD_BYTES => self.progress_at = io.now,
            Stage::Waiting(_) if io.now >= self.progress_at + self.patience => return Poll::Ready(Ok(End::Failed)),
            Stage::Waiting(number) if io.now >= self.ask_at => {
                self.ask_at = io.now + RESEND.max(io.now - self.progress_at);
                Message::Fetch(self.ask.clone(), number).send(raft, self.from);
            }
            Stage::Fetched if state.applied() < at.index || state.logged() < at.index => {}
            Stage::Fetched if !self.is_verified => return Poll::Ready(Ok(End::Failed)),
            Stage::Fetched => {
                self.mend.commit();
                self.stage = Stage::Committing;
                io.poll_soon(raft.group);
            }
            Stage::Committing => {
                io.poll_soon(raft.group);
                return self.mend.poll().map_ok(|()| self.mended());
            }
            Stage::Waiting(_) | Stage::Proving(..) => {}
        }
        Poll::Pending
    }

    fn take(&mut self, now: u64, Piece { number, batch, .. }: Piece) {
        (self.stage, self.ask_at, self.progress_at) = (Stage::Fetched, now, now);
        let Some(mut batch) = batch else { return };
        let part = self.ask.range.part;
        // A verdict or a change record is written once.
        batch.puts.retain(|put| part == Part::Verdicts || self.changed.find(part, &put.key).is_none());
        // Only at a key that no earlier piece has had.
        self.cut = match &batch.puts[..] {
            [first, .., last] if number >= MAX_PIECES && first.key != last.key => Some(last.key.clone()),
            _ => None,
        };
        match &self.cut {
            Some(cut) => {
                batch.puts.retain(|put| put.key != cut);
                batch.holes.push(Hole { start: cut.clone(), ..self.ask.range.clone() });
            }
            None => self.stage = Stage::Waiting(number + 1),
        }
        self.add(batch);
    }

    fn add(&mut self, batch: Batch) {
        self.lacks.extend_from_slice(&batch.holes);
        self.mend.add(batch);
    }

    fn mended(&mut self) -> End {
        let range = Hole { end: self.cut.clone().unwrap_or(self.ask.range.end.clone()), ..self.ask.range.clone() };
        let lacks = RangeSet::from_iter(self.lacks.drain(..)).within(&RangeSet::of(range.clone()));
        End::Mended { range, lacks, is_cut: self.cut.is_some() }
    }
}
