//! A replica's machine and rows, with how far they have come.

use super::OVERLOAD_BYTES;
use crate::io::Io;
use crate::raft::{self, Consensus};
use crate::record::{self, CheckpointHeader};
use leasehold_machine::contract::{Checkpoint, Machine};
use leasehold_machine::disk::{Entry, Store};
use leasehold_machine::position::LogEnd;
use leasehold_machine::rows::{Hole, Put, ROWS_PER_STEP, StoreError};
use leasehold_machine::timing::MS;
use leasehold_machine::write_batch::WriteBatch;
use leasehold_meta::Meta;
use leasehold_proto::*;
use leasehold_shard::Shard;
use rand::Rng;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A replica stops applying while its store has this much to write or to compact, however much memory the node has.
const MAX_BACKLOG: usize = 128 << 20;

/// A store has stalled once a backlog for which work is refused has not shrunk for this long. A flush takes less.
const FLUSH_TIMEOUT: u64 = 2_000 * MS;

/// A checkpoint that is larger than this, as one with 20,000 holds is, waits for more log in proportion. So by default
/// checkpoints write a quarter as much as the log. The stretch has a limit, since a restart replays that log.
const USUAL_CHECKPOINT_BYTES: u64 = 16 << 20;
const MOST_STRETCH: u64 = 4;

/// A machine, which may be the meta group's.
pub trait Replicated: Machine {
    fn cluster_map(&self) -> Option<&ClusterMap> {
        None
    }

    fn meta(&mut self) -> Option<&mut Meta> {
        None
    }

    fn shard(&mut self) -> Option<&mut Shard> {
        None
    }
}

impl Replicated for Shard {
    fn shard(&mut self) -> Option<&mut Shard> {
        Some(self)
    }
}

impl Replicated for Meta {
    fn cluster_map(&self) -> Option<&ClusterMap> {
        Some(self.map())
    }

    fn meta(&mut self) -> Option<&mut Meta> {
        Some(self)
    }
}

pub struct State {
    pub machine: Box<dyn Replicated>,
    pub store: Box<dyn Store>,
    /// Empty between calls.
    puts: WriteBatch,
    applied: u64,
    /// The store was opened with rows of the entries up to this one.
    pub flushed: u64,
    /// It did not say how far, so it may have later ones too.
    pub(super) may_be_ahead: bool,
    /// The last entry that wrote to the store.
    pub(super) written: u64,
    /// The last that it has been told is durable here.
    logged: u64,
    /// The ranges that entries have erased, until the mender has heard of them.
    pub erased: Vec<Hole>,
    /// The store's, at the last tick.
    backlog: usize,
    /// When that last shrank, or was small.
    relieved_at: u64,
    /// What the store showed when it last made progress or had nothing to do, and when that was.
    progress: (u64, u64),
    /// The log applied since the store was opened.
    pub(super) bytes: u64,
    pub(super) checkpointed: u64,
    /// The index of each checkpoint whose log is still kept, and `bytes` then. The last may be under way.
    checkpoints: VecDeque<(u64, u64)>,
    /// A checkpoint that waits for its entry to be durable here.
    unwritten: Option<(u64, Checkpoint)>,
    /// The size of the last checkpoint, which the thread that writes it counts.
    checkpoint_bytes: Arc<AtomicU64>,
    /// `bytes` at the last checkpoint.
    checkpoint_at: u64,
    /// After how much log a usual checkpoint is due, and at what time any is.
    due: (u64, u64),
    pub(super) ties: super::split::Ties,
}

/// How much log comes before the next checkpoint, if the last had this size.
fn stretched(log_bytes: u64, size: u64) -> u64 {
    (log_bytes.saturating_mul(size.min(MOST_STRETCH * USUAL_CHECKPOINT_BYTES)) / USUAL_CHECKPOINT_BYTES).max(log_bytes)
}

impl State {
    /// The state in `checkpoint`, or at the group's founding if there is none.
    pub fn restore(
        io: &mut Io,
        group: GroupId,
        store: Box<dyn Store>,
        checkpoint: Option<&[u8]>,
    ) -> Result<(State, LogEnd), StoreError> {
        let mut machine: Box<dyn Replicated> = match group {
            META => Box::new(Meta::new(
                io.founding.as_ref().map_or(&*io.map, |founding| &founding.map).clone(),
                io.tuning.wall_clock,
            )),
            _ => Box::new(Shard::new(group, io.tuning.lock_table.clone())),
        };
        let mut at = LogEnd::FOUNDING;
        if let Some(checkpoint) = checkpoint {
            let (header, rest): (CheckpointHeader, _) = record::decode(checkpoint)?;
            if (header.cluster, header.group) != (io.map.cluster, group) {
                return Err(StoreError::Damaged("its checkpoint belongs to another group or cluster".into()));
            }
            machine.restore(rest)?;
            at = header.at;
        }
        Ok((State::new(io, machine, store, at, checkpoint.map_or(0, <[u8]>::len)), at))
    }

    /// `machine` has applied the entry `at`, and its checkpoint there has so many bytes, or zero if that is not known.
    pub(super) fn new(
        io: &mut Io,
        machine: Box<dyn Replicated>,
        mut store: Box<dyn Store>,
        at: LogEnd,
        checkpoint_bytes: usize,
    ) -> State {
        store.set_logged(at);
        let mut state = State {
            machine,
            store,
            puts: WriteBatch::default(),
            applied: at.index,
            flushed: at.index,
            may_be_ahead: false,
            written: 0,
            logged: at.index,
            erased: Vec::new(),
            backlog: 0,
            relieved_at: io.now,
            progress: (0, io.now),
            bytes: 0,
            checkpointed: at.index,
            checkpoints: VecDeque::from([(at.index, 0)]),
            unwritten: None,
            checkpoint_bytes: Arc::new(AtomicU64::new(checkpoint_bytes as u64)),
            checkpoint_at: 0,
            due: (0, 0),
            ties: Default::default(),
        };
        state.plan_checkpoint(io);
        state
    }

    /// At random, so that the replicas of a group, and those of a node, do not all pause together.
    fn plan_checkpoint(&mut self, io: &mut Io) {
        let percent = io.rng.random_range(75..=125);
        let (bytes, delay) = (io.tuning.checkpoint_bytes / 100, io.tuning.checkpoint_ms.saturating_mul(MS) / 100);
        self.checkpoint_at = self.bytes;
        self.due = (bytes * percent, io.now.saturating_add(delay.saturating_mul(percent)));
    }

    pub fn hasten_checkpoint(&mut self) {
        self.due.1 = 0;
    }

    /// Of all that has been applied.
    pub fn checkpoint(&self, io: &Io, raft: &Consensus) -> (LogEnd, Checkpoint) {
        let at = self.applied_entry(raft);
        let header = record::encode(&CheckpointHeader { cluster: io.map.cluster, group: raft.group, at });
        (at, Checkpoint(Box::new(std::iter::once(header).chain(self.machine.checkpoint().0))))
    }

    /// Looks at the store's progress, and takes a checkpoint if one is due. The store gets that only once its entry is
    /// durable here.
    pub fn tick(&mut self, io: &mut Io, raft: &Consensus) -> Result<(), StoreError> {
        self.tick_ties(io);
        let barrier = self.ties.barrier();
        if let Some(end) = raft.log().at(raft.persisted().min(raft.committed()).min(barrier.unwrap_or(u64::MAX))) {
            self.store.set_logged(end);
            self.logged = end.index;
        }
        self.checkpointed = self.checkpointed.max(self.store.checkpointed()?);
        let visible = self.store.visible();
        let before = std::mem::replace(&mut self.backlog, self.store.backlog());
        if self.backlog < before || self.backlog <= OVERLOAD_BYTES {
            self.relieved_at = io.now;
        }
        let is_flushing = io.now < self.relieved_at + FLUSH_TIMEOUT;
        if !self.is_full(raft) && is_flushing && (visible >= self.written || visible > self.progress.0) {
            self.progress = (visible, io.now);
        }
        self.store.set_behind(!raft.is_current(io.now));
        if let Some(retention) = self.machine.retention().filter(|_| barrier.is_none()) {
            self.store.set_retention(retention);
        }
        let idle = self.checkpoints.back().is_none_or(|(index, _)| *index <= self.checkpointed);
        let log_bytes = stretched(self.due.0, self.checkpoint_bytes.load(Relaxed));
        let due =
            || self.bytes - self.checkpoint_at >= log_bytes || io.now >= self.due.1 || self.store.wants_checkpoint();
        if idle && barrier.is_none() && self.applied > self.checkpointed && due() {
            self.checkpoint_bytes = Arc::default();
            let size = self.checkpoint_bytes.clone();
            let pieces =
                self.checkpoint(io, raft).1.0.inspect(move |piece| _ = size.fetch_add(piece.len() as u64, Relaxed));
            self.unwritten = Some((self.applied, Checkpoint(Box::new(pieces))));
            self.checkpoints.push_back((self.applied, self.bytes));
            self.plan_checkpoint(io);
        }
        if let Some((index, checkpoint)) = self.unwritten.take_if(|(index, _)| *index <= raft.persisted()) {
            self.store.checkpoint(index, checkpoint);
        }
        Ok(())
    }

    /// Applies the first of `entries`, up to about `limit` bytes. They follow what is applied, and are committed. Returns
    /// whether it has stopped at a split.
    pub fn apply<'a>(&mut self, entries: impl Iterator<Item = &'a Entry>, limit: usize) -> Result<bool, StoreError> {
        let (mut rows, before, mut has_split) = (0, self.bytes, false);
        for entry in entries {
            if !entry.members && !entry.data.is_empty() {
                self.machine.apply(&entry.data, &mut self.puts)?;
                if let Some(range) = self.machine.shard().and_then(Shard::take_erased) {
                    self.store.erase(entry.index, range.clone(), self.puts.iter().map(Put::from).collect());
                    self.erased.push(range);
                    self.written = entry.index;
                } else if !self.puts.is_empty() {
                    self.store.write_batch(entry.index, &self.puts);
                    self.written = entry.index;
                }
                rows += self.puts.len();
                self.puts.clear();
                has_split = self.machine.shard().is_some_and(|shard| shard.has_just_split());
            }
            (self.applied, self.bytes) = (entry.index, self.bytes + raft::size(entry) as u64);
            // A short entry can write many prewritten rows.
            if self.bytes - before >= limit as u64 || rows >= ROWS_PER_STEP || has_split {
                break;
            }
        }
        Ok(has_split)
    }

    /// Whether the store has no rows of entries that are yet to be applied.
    pub fn has_replayed(&self) -> bool {
        self.applied >= self.flushed
    }

    /// The layout that its last split, or its birth, led to.
    pub fn layout(&mut self) -> Layout {
        self.machine.shard().map_or(0, |shard| shard.layout())
    }

    pub fn shows_all_writes(&self) -> bool {
        self.store.visible() >= self.written
    }

    pub fn applied(&self) -> u64 {
        self.applied
    }

    pub fn applied_entry(&self, raft: &Consensus) -> LogEnd {
        raft.log().at(self.applied).expect("the log is trimmed only behind what is applied")
    }

    pub fn written(&self) -> u64 {
        self.written
    }

    /// The last entry whose rows may fill a hole. A peer that has applied a split may have dropped the child's.
    pub fn logged(&self) -> u64 {
        self.ties.barrier().map_or(self.logged, |split| self.logged.min(split - 1))
    }

    pub fn checkpointed(&self) -> u64 {
        self.checkpointed
    }

    pub fn progress_at(&self) -> u64 {
        self.progress.1
    }

    pub fn backlog(&self) -> usize {
        self.backlog
    }

    /// Whether to stop applying.
    pub fn is_full(&self, raft: &Consensus) -> bool {
        self.backlog > MAX_BACKLOG || raft.holding.stops_store(self.store.overflow())
    }

    /// The log has been trimmed up to `index`.
    pub fn forget_checkpoints(&mut self, index: u64) {
        self.checkpoints.retain(|(checkpoint, _)| *checkpoint > index);
    }

    /// The newest checkpoint at or before `index`, or zero.
    pub fn checkpoint_before(&self, index: u64) -> u64 {
        self.checkpoints.iter().rev().map(|(at, _)| *at).find(|&at| at <= index).unwrap_or(0)
    }

    /// The newest checkpoint that has at least `bytes` of applied log after it.
    pub fn behind_by(&self, bytes: u64) -> u64 {
        self.checkpoints.iter().rev().find(|(_, then)| self.bytes - then >= bytes).map_or(0, |(index, _)| *index)
    }
}
