//! Decides when a store flushes, and when it asks for a checkpoint.
//!
//! A restart reads the WAL from the oldest checkpoint. So a store asks for one with each full memtable, which it would flush
//! anyway, and when the WAL has grown by a few seconds' worth. A disk can read that back in less time than it took to write.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// A checkpoint is stale once the WAL has gone this many segments past it, and this much time unless the disk is low.
const STALE_SEGMENTS: u64 = 3;
const STALE: Duration = Duration::from_secs(8);

/// A store asks for no checkpoint that is larger than this, plus this fraction of the writes since the last. On a low disk
/// it may be as large as all of them.
const SMALL_CHECKPOINT_BYTES: usize = 256 << 10;
const CHECKPOINT_SHARE: usize = 8;

/// What a node's stores share.
pub struct Gauges {
    /// How large a memtable may grow. It shrinks as the node takes on more stores.
    pub memtable_bytes: AtomicUsize,
    /// The number of the WAL's segment that is being written.
    pub segment: Arc<AtomicU64>,
}

pub struct FlushPlan {
    gauges: Arc<Gauges>,
    /// The share of the limit at which this memtable is full. The first has a random one, so that stores which are evenly
    /// loaded do not all flush together.
    percent: usize,
    pub memtable_bytes: usize,
    flushed_at: Instant,
    /// Since the last checkpoint, and the time and the WAL's segment then.
    written_bytes: usize,
    checkpointed: (Instant, u64),
    /// Until then its writes may have been replayed, from segments of any age.
    has_checkpointed: bool,
}

impl FlushPlan {
    pub fn new(gauges: Arc<Gauges>) -> FlushPlan {
        let checkpointed = (Instant::now(), gauges.segment.load(Relaxed));
        FlushPlan {
            gauges,
            percent: rand::random_range(10..=100),
            memtable_bytes: 0,
            flushed_at: Instant::now(),
            written_bytes: 0,
            checkpointed,
            has_checkpointed: false,
        }
    }

    /// Returns whether the memtable is full.
    pub fn written(&mut self, bytes: usize) -> bool {
        self.memtable_bytes += bytes;
        self.written_bytes += bytes;
        self.memtable_bytes >= self.limit()
    }

    /// Returns the size of the memtable, and how long it took to fill.
    pub fn flushed(&mut self, with_checkpoint: bool) -> (usize, Duration) {
        if with_checkpoint {
            self.has_checkpointed = true;
            (self.written_bytes, self.checkpointed) = (0, (Instant::now(), self.gauges.segment.load(Relaxed)));
        }
        if self.memtable_bytes >= self.limit() / 2 {
            self.percent = 100;
        }
        (std::mem::take(&mut self.memtable_bytes), std::mem::replace(&mut self.flushed_at, Instant::now()).elapsed())
    }

    /// It asks a little early, since the checkpoint comes some ticks later. A low disk says how many segments it can spare.
    pub fn wants_checkpoint(&self, last_bytes: usize, spared_segments: Option<u64>) -> bool {
        let (then, segment) = self.checkpointed;
        let behind = self.gauges.segment.load(Relaxed) - segment;
        let has_replayed = !self.has_checkpointed && self.written_bytes > 0;
        let (is_stale, share) = match spared_segments {
            Some(spared) => (behind >= STALE_SEGMENTS.min(spared) || has_replayed, 1),
            None => (behind >= STALE_SEGMENTS && then.elapsed() >= STALE, CHECKPOINT_SHARE),
        };
        let is_cheap = last_bytes <= SMALL_CHECKPOINT_BYTES + self.written_bytes / share;
        is_cheap && (is_stale || self.memtable_bytes >= self.limit() / 16 * 15)
    }

    /// With so much in sealed memtables. Without any it is zero, even if the stores' share has just shrunk.
    pub fn overflow(&self, sealed: usize) -> usize {
        (sealed + self.memtable_bytes).saturating_sub(self.gauges.memtable_bytes.load(Relaxed)).min(sealed)
    }

    fn limit(&self) -> usize {
        self.gauges.memtable_bytes.load(Relaxed) * self.percent / 100
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_restart_on_a_low_disk_any_checkpoint_that_frees_more_than_it_takes_is_wanted() {
        let gauges = Gauges { memtable_bytes: (1 << 30).into(), segment: Arc::new(40.into()) };
        let mut plan = FlushPlan::new(Arc::new(gauges));
        plan.written(10 << 20);
        let wants = |(mib, spared): (usize, _)| plan.wants_checkpoint(mib << 20, spared);
        assert_eq!([(3, None), (3, Some(1)), (11, Some(1))].map(wants), [false, true, false]);
    }
}
