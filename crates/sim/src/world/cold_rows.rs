//! Stands in for the store's read-ahead: each call that looks up rows waits for the disk for a time of its own.

use crate::disk::MemoryDisk;
use crate::time::{Micros, NEVER};
use leasehold_machine::read_ahead::{Read, ReadAhead};
use leasehold_proto::{GroupId, Request};
use leasehold_shard::feed_start;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

/// Of one reactor.
#[derive(Clone)]
pub(super) struct ColdRows(Arc<Mutex<Reads>>);

struct Reads {
    disk: MemoryDisk,
    rng: SmallRng,
    now: Micros,
    /// The most that one takes. With zero all rows are in memory.
    longest: Micros,
    /// By when they end, and their tickets.
    running: BTreeMap<(Micros, u64), Read>,
}

impl ColdRows {
    pub fn new(disk: MemoryDisk, seed: u64) -> ColdRows {
        let rng = SmallRng::seed_from_u64(seed);
        ColdRows(Arc::new(Mutex::new(Reads { disk, rng, now: 0, longest: 0, running: BTreeMap::new() })))
    }

    fn reads(&self) -> MutexGuard<'_, Reads> {
        self.0.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    pub fn advance(&self, now: Micros, longest: Micros) {
        let mut reads = self.reads();
        (reads.now, reads.longest) = (now, longest);
    }

    pub fn next_due(&self) -> Micros {
        self.reads().running.first_key_value().map_or(NEVER, |(&(until, _), _)| until)
    }
}

impl ReadAhead for ColdRows {
    /// Half of the feed's calls are left to their shard, as when too many wait.
    fn wants(&mut self, _: u64, _: GroupId, request: &Request) -> bool {
        let mut reads = self.reads();
        match request {
            Request::Lock(_) | Request::Get(_) | Request::Scan(_) | Request::Prewrite(_) => reads.longest > 0,
            Request::Commit(commit) => reads.longest > 0 && commit.writes.iter().any(|write| !write.held),
            _ => feed_start(request).is_some() && reads.rng.random(),
        }
    }

    fn begin(&mut self, mut read: Read, _: usize) {
        let reads = &mut *self.reads();
        if read.is_of_feed() {
            reads.disk.medium().prefetch(read.group, &mut read.request);
        }
        let until = reads.now + reads.rng.random_range(0..=reads.longest);
        reads.running.insert((until, read.ticket), read);
    }

    fn next_done(&mut self) -> Option<Read> {
        let reads = &mut *self.reads();
        Some(reads.running.first_entry().filter(|first| first.key().0 <= reads.now)?.remove())
    }
}
