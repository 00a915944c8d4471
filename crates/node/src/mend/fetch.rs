//! Fetches some ranges from one peer, and puts them into the store.
//!
//! Invariant: the rows are of an entry that this replica's own log has, durable and applied, and they lack no write that its
//! store had when the fetch began.
//!
//! So the store's later writes, which stay on top, complete them. Nothing here stops the replica from applying or serving.
//!
//! A store that is too old to catch up lacks some writes. Our change log names their keys, if it goes back far enough, and
//! those stay holes. If it does not, the rows are only looked at, to learn what that store has.

use super::message::{Ask, Message, Piece};
use super::peers::{Choice, QUIET};
use crate::exec::{OVERLOAD_BYTES, State};
use crate::io::Io;
use crate::raft::Consensus;
use leasehold_machine::holes::{Batch, Mend};
use leasehold_machine::position::LogEnd;
use leasehold_machine::range_set::RangeSet;
use leasehold_machine::rows::{Hole, Part, Put, StoreError};
use leasehold_machine::timing::MS;
use leasehold_proto::{Key, NodeId};
use leasehold_shard::WriteMark;
use std::task::{Poll, ready};

/// A request is repeated after this long, and then after twice as long each time.
const RESEND: u64 = 100 * MS;

/// A fetch ends after about so many pieces, or after this long if a call waits for that.
const MAX_PIECES: u64 = 64;
const HURRIED: u64 = 200 * MS;

pub enum End {
    /// The store has all of `ranges` that the peer could give. `is_cut` if they are less than was asked for. An old store
    /// has versions of the rows in `outdated`, which have been written since.
    Mended {
        ranges: RangeSet,
        lacks: RangeSet,
        outdated: RangeSet,
        is_cut: bool,
    },
    /// The peer's store is old, and nothing shows that its `rows` are still current.
    Unproven {
        ranges: RangeSet,
        rows: RangeSet,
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
    /// When it began.
    pub id: u64,
    since: Option<u64>,
    pub ranges: RangeSet,
    span: Hole,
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
    /// Those of them that the old store has.
    outdated: Vec<Hole>,
    survey: Option<Survey>,
    cut: Option<Key>,
    ask_at: u64,
    progress_at: u64,
    patience: u64,
}

/// What an old store has, if none of it can be used.
#[derive(Default)]
struct Survey {
    has_rows: bool,
    /// They cover every row that still reads inside one of its holes.
    rows_in_holes: Vec<Hole>,
}

impl Fetch {
    pub fn begin(now: u64, state: &mut State, choice: Choice) -> Fetch {
        let Choice { from, ranges, is_old, patience } = choice;
        let span = ranges.span().expect("there is something to fetch");
        let mut mend = state.store.begin_mend(span.clone());
        mend.add(Batch { puts: Vec::new(), holes: RangeSet::of(span.clone()).without(&ranges).to_vec() });
        Fetch {
            from,
            id: now,
            since: (!is_old).then_some(state.applied()),
            ranges,
            span,
            mend,
            written: state.written(),
            records: state.machine.shard().map_or(0, |shard| shard.change_records()),
            stage: Stage::Waiting(0),
            arrived: None,
            origin: None,
            is_verified: is_old,
            lacks: Vec::new(),
            changed: RangeSet::default(),
            outdated: Vec::new(),
            survey: None,
            cut: None,
            ask_at: now,
            progress_at: now,
            patience,
        }
    }

    pub fn is_from_old_store(&self) -> bool {
        self.since.is_none()
    }

    pub fn is_committing(&self) -> bool {
        matches!(self.stage, Stage::Committing)
    }

    /// For how long the peer has owed it a piece.
    pub fn silence(&self, now: u64) -> u64 {
        if matches!(self.stage, Stage::Waiting(_)) { now - self.progress_at } else { 0 }
    }

    pub fn hear_piece(&mut self, piece: Piece) {
        if matches!(self.stage, Stage::Waiting(number) if (self.id, number) == (piece.id, piece.number)) {
            self.arrived = Some(piece);
        }
    }

    pub fn hear_refusal(&mut self, id: u64) {
        if id == self.id && matches!(self.stage, Stage::Waiting(_)) {
            self.patience = 0;
        }
    }

    /// A call waits for `wanted`.
    pub fn poll(
        &mut self,
        io: &mut Io,
        raft: &mut Consensus,
        state: &mut State,
        wanted: Option<&(Part, Key)>,
    ) -> Poll<Result<End, StoreError>> {
        if let Some(mut piece) = self.arrived.take() {
            let origin = (piece.reading, piece.at);
            if *self.origin.get_or_insert(origin) != origin || Some(piece.at.index) < self.since {
                return Poll::Ready(Ok(End::Failed));
            }
            match piece.mark.take() {
                _ if self.since.is_some() || piece.number > 0 => self.take(io.now, piece, wanted),
                // After an unsafe recovery the entries of an earlier term may have been given up. And this store may be
                // older still.
                Some(mark) if piece.at.term >= raft.risked() && piece.at.index <= state.applied() => {
                    self.stage = Stage::Proving(piece, mark)
                }
                _ => {
                    self.survey = Some(Survey::default());
                    self.take(io.now, piece, wanted);
                }
            }
        }
        if let Stage::Proving(_, mark) = &mut self.stage {
            io.poll_soon(raft.group);
            let Some(shard) = state.machine.shard().filter(|_| state.store.visible() >= self.written) else {
                return Poll::Pending;
            };
            match ready!(shard.written_since(&*state.store, mark, self.records, &mut self.span)?) {
                Some(changed) => {
                    self.add(Batch { puts: Vec::new(), holes: changed.to_vec() });
                    self.changed = changed;
                }
                None => self.survey = Some(Survey::default()),
            }
            let rest = self.ranges.without(&RangeSet::of(self.span.clone()));
            self.ranges = self.ranges.without(&rest);
            self.add(Batch { puts: Vec::new(), holes: rest.to_vec() });
            if let Stage::Proving(piece, _) = std::mem::replace(&mut self.stage, Stage::Fetched) {
                self.take(io.now, piece, wanted);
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
                let ranges = if number == 0 { self.ranges.to_vec() } else { Vec::new() };
                let ask = Ask { id: self.id, start: io.start, ranges, since: self.since };
                Message::Fetch(ask, number).send(raft, self.from);
                if wanted.is_some() && self.silence(io.now) >= QUIET {
                    raft.others(io).into_iter().for_each(|id| io.test_link(id));
                }
            }
            Stage::Fetched if self.survey.is_some() => return Poll::Ready(Ok(self.end())),
            Stage::Fetched if state.applied() < at.index || state.logged() < at.index => {}
            Stage::Fetched if !self.is_verified => return Poll::Ready(Ok(End::Failed)),
            Stage::Fetched => {
                self.mend.commit();
                self.stage = Stage::Committing;
                io.poll_soon(raft.group);
            }
            Stage::Committing => {
                io.poll_soon(raft.group);
                return self.mend.poll().map_ok(|()| self.end());
            }
            Stage::Waiting(_) | Stage::Proving(..) => {}
        }
        Poll::Pending
    }

    fn take(&mut self, now: u64, Piece { number, batch, .. }: Piece, wanted: Option<&(Part, Key)>) {
        (self.stage, self.ask_at, self.progress_at) = (Stage::Fetched, now, now);
        let part = self.span.part;
        // No store is kept for its verdicts.
        let Some(mut batch) = batch.filter(|_| self.survey.is_none() || part != Part::Verdicts) else { return };
        let is_past_span = batch.puts.last().is_some_and(|put| put.key >= self.span.end);
        batch.puts.retain(|put| put.key < self.span.end);
        // A verdict or a change record is written once.
        let is_outdated = |put: &mut Put| part != Part::Verdicts && self.changed.find(part, &put.key).is_some();
        self.outdated.extend(batch.puts.extract_if(.., is_outdated).map(|put| Hole::of_key(put.space, &put.key)));
        self.outdated.dedup();
        let holds_up_a_call = |next: &Key| {
            let is_ahead = |(part, key): &(Part, Key)| key >= next && self.ranges.find(*part, key).is_some();
            now >= self.id + HURRIED && !wanted.is_none_or(is_ahead)
        };
        // Only at a key that no earlier piece has had.
        self.cut = match &batch.puts[..] {
            _ if is_past_span => Some(self.span.end.clone()),
            [first, .., last] if first.key != last.key && (number >= MAX_PIECES || holds_up_a_call(&last.key)) => {
                Some(last.key.clone())
            }
            _ => None,
        };
        match &self.cut {
            Some(cut) => {
                batch.puts.retain(|put| put.key != cut);
                let rest = Hole { start: cut.clone(), ..self.span.clone() };
                self.ranges = self.ranges.without(&RangeSet::of(rest.clone()));
                batch.holes.push(rest);
            }
            None => self.stage = Stage::Waiting(number + 1),
        }
        self.add(batch);
    }

    fn add(&mut self, batch: Batch) {
        self.lacks.extend_from_slice(&batch.holes);
        let Some(survey) = &mut self.survey else { return self.mend.add(batch) };
        survey.has_rows |= !batch.puts.is_empty();
        let lacks = RangeSet::from_iter(self.lacks.iter().cloned());
        let of_row = |put: &Put| Hole::of_key(put.space, &put.key);
        let inside = batch.puts.iter().filter(|put| lacks.find(self.span.part, &put.key).is_some());
        survey.rows_in_holes.extend(RangeSet::from_iter(inside.map(of_row)).span());
        // A hole that begins at the last key may come with the next piece.
        survey.rows_in_holes.extend(batch.puts.last().map(of_row));
    }

    fn end(&mut self) -> End {
        let ranges = std::mem::take(&mut self.ranges);
        let lacks = RangeSet::from_iter(self.lacks.drain(..).chain(self.mend.kept_open())).within(&ranges);
        let Some(Survey { has_rows, rows_in_holes }) = self.survey.take() else {
            let outdated = RangeSet::from_iter(self.outdated.drain(..)).within(&ranges);
            return End::Mended { ranges, lacks, outdated, is_cut: self.cut.is_some() };
        };
        let readable = ranges.without(&lacks);
        let rows = readable.iter().filter(|_| has_rows).cloned().chain(rows_in_holes).collect();
        End::Unproven { ranges, rows }
    }
}
