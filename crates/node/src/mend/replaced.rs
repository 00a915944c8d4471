//! Keeps an old store beside the snapshot that replaces it, for as long as it may have the last copy of a row.
//!
//! Invariant: it applies only entries that lead to this replica's own log, so what it gives is what a current peer would.
//!
//! A shard with no majority cannot wait for a [lender](super::old_log) that is away. So the old store is forked, with the
//! end of its log, before the snapshot is installed. Once the lender answers, the fork catches up, and the replica mends from
//! it as from a peer that has its own node's number. No record names it, and a restart knows it by its checkpoint.
//!
//! If no log reaches it, it answers as any old store does. Once it has given all that can be used, it is [retired](super::retired).

use super::message::{Message, Prospect, Report};
use super::peers::{AWAY, is_given_up};
use super::source::Source;
use crate::exec::{OVERLOAD_BYTES, State};
use crate::io::Io;
use crate::raft::Consensus;
use crate::record;
use leasehold_machine::disk::{Entry, Opened, StoreId};
use leasehold_machine::position::LogEnd;
use leasehold_machine::rows::StoreError;
use leasehold_proto::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, VecDeque};

/// Its checkpoint ends with a [`Trailer`], the offset of that, and this.
const MARK: &[u8] = b"a replaced store";

/// It applies about this much in a round.
const APPLY_BYTES: usize = 64 << 10;

/// Of the log that it takes along.
const LOG_BYTES: usize = 256 << 20;

#[derive(Serialize, Deserialize)]
struct Trailer {
    /// The group's. A later unsafe recovery may give up entries that it has applied.
    risked: u64,
    entries: VecDeque<Entry>,
}

pub struct Replaced {
    pub id: StoreId,
    /// The store that it is a fork of, until it has taken that one's place.
    origin: Option<StoreId>,
    state: State,
    /// The last entry that it has applied, and those that follow.
    at: LogEnd,
    entries: VecDeque<Entry>,
    /// They are known to be committed up to this one.
    committed: u64,
    risked: u64,
    pub refused: BTreeSet<NodeId>,
    /// Who has lent last, until it is asked for more.
    lender: Option<NodeId>,
    progress_at: u64,
    source: Source,
}

fn end_of(entry: &Entry) -> LogEnd {
    LogEnd { term: entry.term, index: entry.index }
}

impl Replaced {
    pub fn fork(io: &mut Io, raft: &Consensus, old: &mut State) -> Result<Replaced, StoreError> {
        let ((at, checkpoint), log) = (old.checkpoint(io, raft), raft.log());
        let mut entries = VecDeque::new();
        if at.index + 1 < log.first_cached() {
            // The lender may have what cannot be read.
            entries
                .extend(io.disk.entries(raft.group, at.index + 1, log.first_cached(), LOG_BYTES).unwrap_or_default());
        }
        entries.extend((at.index + 1 + entries.len() as u64..).map_while(|index| log.cached(index).cloned()));
        let (checkpoint, trailer) =
            (checkpoint.into_bytes(), record::encode(&Trailer { risked: raft.risked(), entries }));
        let blob = [&checkpoint[..], &trailer, &(checkpoint.len() as u64).to_le_bytes(), MARK].concat();
        let id = StoreId { group: raft.group, generation: io.new_generation() };
        let mut store = old.store.fork(id)?;
        store.set_logged(at);
        store.checkpoint(at.index, blob.clone().into());
        let opened = Opened { store, checkpoint: Some(blob.into()), logged: None };
        Replaced::open(io, id, raft.store_id(), opened).inspect_err(|_| io.disk.destroy(id))
    }

    /// Fails for any other kind of store.
    pub fn open(io: &mut Io, id: StoreId, origin: Option<StoreId>, opened: Opened) -> Result<Replaced, StoreError> {
        let parts = opened.checkpoint.as_deref().and_then(|blob| {
            let (rest, offset) = blob.strip_suffix(MARK)?.split_last_chunk()?;
            rest.split_at_checked(u64::from_le_bytes(*offset) as usize)
        });
        let (checkpoint, trailer) = parts.ok_or_else(|| StoreError::Damaged("it is no replaced store".into()))?;
        let (Trailer { risked, entries }, _) = record::decode(trailer)?;
        let (mut state, at) = State::restore(io, id.group, opened.store, Some(checkpoint))?;
        state.flushed = at.index.max(opened.logged.unwrap_or_default().index);
        let (committed, progress_at, (refused, lender, source)) = (at.index, io.now, Default::default());
        Ok(Replaced { id, origin, state, at, entries, committed, risked, refused, lender, progress_at, source })
    }

    pub fn discard(self, io: &Io) {
        let id = self.id;
        drop(self);
        io.disk.destroy(id);
    }

    pub fn retire(mut self, io: &Io) {
        let id = self.id;
        io.stores.note(id, self.state.layout());
        drop(self);
        io.stores.retire(io, id);
    }

    /// Whether some replica has yet to refuse it a log, if only one that has been given up.
    pub fn may_borrow_later(&self, io: &Io, raft: &Consensus) -> bool {
        let is_behind = self.risked == raft.risked() && !self.has_caught_up(raft);
        is_behind && raft.others(io).iter().any(|id| !self.refused.contains(id))
    }

    /// Whether the replica still has the store that this was forked from.
    pub fn is_fork_of(&self, raft: &Consensus) -> bool {
        self.origin.is_some() && self.origin == raft.store_id()
    }

    /// For a new fork: whether a crash would still lose it.
    pub fn is_syncing(&self) -> Result<bool, StoreError> {
        self.state.store.checkpointed().map(|index| index == 0)
    }

    /// Whether the replica's own log takes it the rest of the way.
    pub fn has_caught_up(&self, raft: &Consensus) -> bool {
        raft.log().at(self.at.index) == Some(self.at)
    }

    pub fn prospect(&self, io: &Io, raft: &Consensus) -> Prospect {
        match raft.others(io).into_iter().find(|id| !self.refused.contains(id) && !is_given_up(io, *id)) {
            _ if self.risked != raft.risked() => Prospect::Stranded,
            _ if self.has_caught_up(raft) => Prospect::Open,
            None => Prospect::Stranded,
            Some(id) if io.now >= self.progress_at + AWAY => Prospect::Awaits(id),
            Some(_) => Prospect::Open,
        }
    }

    /// Whether it has come as far as it will.
    fn gives(&self, io: &Io, raft: &Consensus) -> bool {
        if self.prospect(io, raft) == Prospect::Stranded { self.state.has_replayed() } else { self.has_caught_up(raft) }
    }

    fn ask(&self, io: &Io, raft: &mut Consensus, lenders: Vec<NodeId>) {
        let (goal, lenders) = match raft.log().at(raft.committed()).filter(|_| self.has_caught_up(raft)) {
            Some(committed) => (committed, vec![io.id]),
            None => (raft.log().base(), lenders),
        };
        if self.committed == self.at.index && goal != self.at && self.risked == raft.risked() {
            let mut has = Vec::from_iter(self.entries.iter().rev().map(end_of).chain([self.at]));
            has.dedup_by_key(|end| end.term);
            lenders.into_iter().for_each(|id| Message::Borrow { goal, has: has.clone() }.send(raft, id));
        }
    }

    pub fn hear_loan(&mut self, now: u64, from: NodeId, loan: Option<(LogEnd, Vec<Entry>)>) {
        let Some((prev, entries)) = loan else {
            self.refused.insert(from);
            return;
        };
        self.refused.remove(&from);
        let mut ends = [self.at].into_iter().chain(self.entries.iter().map(end_of));
        let committed = prev.index + entries.len() as u64;
        if let Some(shared) = ends.position(|end| end == prev).filter(|_| committed > self.committed) {
            // A log that began too late may reach it now.
            self.refused.clear();
            self.entries.truncate(shared);
            self.entries.extend(entries);
            (self.committed, self.lender, self.progress_at) = (committed, Some(from), now);
        }
    }

    /// A probe or a fetch of its own replica's.
    pub fn answer(&mut self, io: &Io, raft: &mut Consensus, message: Message) {
        let answer = match message {
            Message::Probe { fetching, .. } => {
                self.source.hear_probe(io.now, io.id, fetching);
                let (applied, prospect) = (self.gives(io, raft).then_some(self.at.index), self.prospect(io, raft));
                let (is_behind, replays) = (prospect == Prospect::Stranded, applied.is_none());
                let (edition, cleared, sets_aside) = Default::default();
                Some(Message::Report(Report { applied, is_behind, replays, prospect, edition, cleared, sets_aside }))
            }
            Message::Fetch(ask, _) if ask.since.is_some() && self.prospect(io, raft) == Prospect::Stranded => {
                Some(Message::Refused(ask.id))
            }
            Message::Fetch(ask, number) => self.source.hear_fetch(io.now, io.id, ask, number),
            _ => None,
        };
        answer.into_iter().for_each(|answer| answer.send(raft, io.id));
        self.ask(io, raft, raft.others(io));
    }

    pub fn poll(&mut self, io: &mut Io, raft: &mut Consensus) -> Result<(), StoreError> {
        if !self.is_syncing()?
            && let Some(origin) = self.origin.take()
        {
            io.stores.release(io, origin, raft.group);
        }
        if self.at.index < self.committed && self.state.store.backlog() <= OVERLOAD_BYTES {
            let has_split =
                self.state.apply(self.entries.iter().take_while(|entry| entry.index <= self.committed), APPLY_BYTES)?;
            let applied = self.entries.drain(..(self.state.applied() - self.at.index) as usize).next_back();
            self.at = end_of(&applied.expect("it has the entries that are committed"));
            self.state.store.set_logged(self.at);
            if let Some(shard) = self.state.machine.shard().filter(|_| has_split) {
                shard.take_child(self.at);
            }
            io.wake_at(io.now, raft.group);
        } else if let Some(lender) = self.lender.take() {
            self.ask(io, raft, vec![lender]);
        }
        if self.gives(io, raft) {
            self.source
                .poll(io, raft, self.at, &mut self.state)?
                .into_iter()
                .for_each(|(to, piece)| piece.send(raft, to));
        }
        Ok(())
    }
}

#[test]
fn the_format_samples_hold() {
    leasehold_samples::check("replaced-store", |samples| samples.add::<Trailer>());
}
