//! What a replica needs from its store to find damage and to mend it.
//!
//! Invariant: a read in a hole is right, or fails. No older or deleted version shows through.
//!
//! A hole is a range in which some versions may be lost. The store stays open, takes writes there too, and answers the
//! reads that it can be sure of. It closes a hole by itself if the range reads again, or if what was lost is no longer needed.

use crate::range_set::RangeSet;
use crate::rows::{Hole, Put, StoreError};
use serde::{Deserialize, Serialize};
use std::task::Poll;

/// A piece of a store's rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    /// All versions by space and key, newest first, here and from batch to batch. A key in a hole has the versions that
    /// still read: its newest, and those below it down to the first that is lost.
    pub puts: Vec<Put>,
    /// They may overlap. Each comes no later than the first put of its part whose key is above its start.
    pub holes: Vec<Hole>,
}

/// Rows that are being read out. The node polls for them while the store is open, and drops this to stop early.
pub trait Batches: Send {
    /// `None` after the last batch, when it must not be asked again. No batch is empty. Damage is never an error.
    fn next_batch(&mut self) -> Poll<Result<Option<Batch>, StoreError>>;
}

/// Replaces what the store has in a hole with a peer's rows. Dropping it before the commit changes nothing.
pub trait Mend: Send {
    /// Takes the next batch of [`Holes::read_out`] for this range, from a replica that had applied every entry written here
    /// when the mend began. Holes may be added to it. It counts in the store's backlog.
    fn add(&mut self, batch: Batch);

    /// Call it once this store has been given every entry that the peer had applied, and its log has them durably. Outside
    /// the batches' holes their rows replace ours, and our hole closes. Inside them the rows are added, and our hole stays.
    /// So it does wherever more damage has been found since the mend began.
    fn commit(&mut self);

    /// Ready once the commit is durable, reads see it and [`Holes::holes`] shows it. An error leaves the store as it was.
    fn poll(&mut self) -> Poll<Result<(), StoreError>>;

    /// After that: where it has taken the rows but kept the hole, so as not to divide it into thousands. Such a hole closes once
    /// later mends have covered the rest.
    fn kept_open(&self) -> Vec<Hole> {
        Vec::new()
    }
}

/// How far the reading and checking of a store's files has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scrub {
    /// From [`Holes::scrub_now`] until a pass that began after that call has ended, and its holes are listed.
    pub is_hurried: bool,
    /// Of the pass that is under way.
    pub done_bytes: u64,
    pub total_bytes: u64,
    /// When the last pass ended, in seconds since 1970. Zero if none has.
    pub ended_at: u64,
    /// How often damage has been found since the store was opened, by any read. Some of it needs no peer, and makes no hole.
    pub found: u64,
}

/// The same for the node's log, as one group sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogScrub {
    /// From [`super::disk::Disk::scrub_log`] until a pass that began after that call has ended, and no damaged part is needed.
    pub is_hurried: bool,
    pub found: u64,
    /// A restart would meet damage until the group has trimmed this entry.
    pub doomed_through: Option<u64>,
    /// A purge waits until it has trimmed this one.
    pub purged_through: Option<u64>,
}

/// The part of a [`super::disk::Store`] that deals with damage. It scrubs its files about once a day unasked.
pub trait Holes {
    /// By part and then in order, and none overlaps another. Cheap while there are none.
    fn holes(&self) -> Vec<Hole>;

    /// From a read's [`StoreError::Hole`] until [`Holes::holes`] has what that read met. If its key is then in none, the
    /// read may be tried again.
    fn is_examining(&self) -> bool;

    /// Shows `visit` the newest version of each key of `range` that still reads, until it returns `false`.
    fn scan_readable(&self, range: &Hole, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), StoreError>;

    /// Begins to read out some ranges of one part, or the whole store, in batches of about `batch_bytes`. They hold every write
    /// queued so far, and no later one.
    fn read_out(&mut self, ranges: Option<RangeSet>, batch_bytes: usize) -> Box<dyn Batches>;

    /// Queues a batch of a snapshot, for a new store, which takes on its holes. Reads may miss it until a checkpoint has
    /// followed, which must come before any write. Rows that are out of order make the store fail.
    fn fill(&mut self, batch: Batch);

    /// Begins to mend whatever of `range` is in holes now.
    fn begin_mend(&mut self, range: Hole) -> Box<dyn Mend>;

    /// A write of entry `index`, like any other: it removes every version and every hole that `range` has had so far.
    /// `puts` follow, and become visible and durable together with that.
    fn erase(&mut self, index: u64, range: Hole, puts: Vec<Put>);

    /// Begins a pass at once, as fast as the disk allows beside the WAL.
    fn scrub_now(&mut self);

    fn scrub(&self) -> Scrub;
}
