//! Spreads a node's flushes and compactions over time, so that a WAL sync seldom queues behind them.
//!
//! They write a small piece at a time, at a rate that rises with the memtables that wait for them. So they go little faster
//! than the load needs, and at the disk's full speed once they fall behind.
//! While WAL syncs are slower than usual they stand back, unless memtables are queueing.

use super::policy::MAX_RUNS;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// The rate while no memtable waits.
const BYTES_PER_SEC: u64 = 32 << 20;

/// A memtable is to be flushed this many times faster than it filled, and in no longer than the longest.
const SPEED_UP: u32 = 8;
const LONGEST_FLUSH: Duration = Duration::from_millis(500);

/// What a flush adds until it begins, to get other work out of its way.
const QUEUED_BYTES_PER_SEC: u64 = 256 << 20;

/// What a checkpoint adds while it is written.
const CHECKPOINT_BYTES_PER_SEC: u64 = 64 << 20;

/// What a compaction adds for each run of its store beyond half the most.
const RUN_BYTES_PER_SEC: u64 = 4 << 20;

/// A sync is slow if it takes this long, and this many times as long as the last thousand or so did.
const SLOW_SYNC: Duration = Duration::from_millis(3);
const SLOW_FACTOR: u64 = 3;
const USUAL_SYNCS: u64 = 1_024;

/// A piece stands back for at most this long, and not at all at a rate that shows several memtables to be queueing.
const LONGEST_YIELD: Duration = Duration::from_millis(32);
const URGENT_BYTES_PER_SEC: u64 = 8 * QUEUED_BYTES_PER_SEC;

/// The node counts as busy for this long after its WAL has filled a segment.
const BUSY: Duration = Duration::from_secs(10);

pub struct Pacer {
    bytes_per_sec: AtomicU64,
    /// When the last piece had its turn.
    turn: Mutex<Instant>,
    /// The WAL's thread takes no lock here, so these are nanoseconds. The last two count from `started`.
    usual_sync: AtomicU64,
    slow_until: AtomicU64,
    busy_until: AtomicU64,
    started: Instant,
}

/// Raises the rate while it lives.
pub struct Pressure(Arc<Pacer>, u64);

/// Of one flush.
pub struct Pressures {
    pub until_begun: Pressure,
    _until_done: Pressure,
}

impl Default for Pacer {
    fn default() -> Pacer {
        let (started, (usual_sync, slow_until, busy_until)) = (Instant::now(), Default::default());
        Pacer {
            bytes_per_sec: BYTES_PER_SEC.into(),
            turn: Mutex::new(started),
            usual_sync,
            slow_until,
            busy_until,
            started,
        }
    }
}

impl Pacer {
    pub fn flushing(self: &Arc<Self>, bytes: usize, filled_in: Duration) -> Pressures {
        let within = (filled_in / SPEED_UP).clamp(Duration::from_millis(1), LONGEST_FLUSH);
        let rate = (bytes as f64 / within.as_secs_f64()) as u64;
        Pressures { until_begun: self.press(QUEUED_BYTES_PER_SEC), _until_done: self.press(rate) }
    }

    pub fn checkpointing(self: &Arc<Self>) -> Pressure {
        self.press(CHECKPOINT_BYTES_PER_SEC)
    }

    pub fn compacting(self: &Arc<Self>, runs: usize) -> Pressure {
        self.press(runs.saturating_sub(MAX_RUNS / 2) as u64 * RUN_BYTES_PER_SEC)
    }

    /// A WAL sync has just ended. A slow one is followed by as long a pause, twice over.
    pub fn synced(&self, took: Duration) {
        let (nanos, usual) = (took.as_nanos() as u64, self.usual_sync.load(Relaxed));
        self.usual_sync.store(usual - usual / USUAL_SYNCS + nanos / USUAL_SYNCS, Relaxed);
        if took >= SLOW_SYNC && nanos >= usual * SLOW_FACTOR {
            self.slow_until.fetch_max((self.started.elapsed() + 2 * took).as_nanos() as u64, Relaxed);
        }
    }

    pub fn segment_filled(&self) {
        self.busy_until.store((self.started.elapsed() + BUSY).as_nanos() as u64, Relaxed);
    }

    pub fn is_busy(&self) -> bool {
        self.started.elapsed() < Duration::from_nanos(self.busy_until.load(Relaxed))
    }

    /// For how long background work should stand back.
    pub fn pause(&self) -> Duration {
        if self.bytes_per_sec.load(Relaxed) >= URGENT_BYTES_PER_SEC {
            return Duration::ZERO;
        }
        Duration::from_nanos(self.slow_until.load(Relaxed)).saturating_sub(self.started.elapsed()).min(LONGEST_YIELD)
    }

    fn press(self: &Arc<Self>, bytes_per_sec: u64) -> Pressure {
        self.bytes_per_sec.fetch_add(bytes_per_sec, Relaxed);
        Pressure(self.clone(), bytes_per_sec)
    }

    /// Waits until a piece of this size may go to the disk.
    pub fn wait(&self, bytes: u64) {
        let time = Duration::from_secs_f64(bytes as f64 / self.bytes_per_sec.load(Relaxed) as f64);
        let (now, mut turn) = (Instant::now(), self.turn.lock().unwrap());
        *turn = now.max(*turn + time);
        let wait = *turn - now;
        drop(turn);
        std::thread::sleep(wait.max(self.pause()));
    }
}

impl Drop for Pressure {
    fn drop(&mut self) {
        self.0.bytes_per_sec.fetch_sub(self.1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_stand_back_after_an_unusually_slow_sync_unless_memtables_are_queueing() {
        let (fast_disk, slow_disk, slow) = (Arc::new(Pacer::default()), Pacer::default(), Duration::from_secs(60));
        (0..5_000).for_each(|_| fast_disk.synced(SLOW_SYNC / 2));
        assert_eq!(fast_disk.pause(), Duration::ZERO);
        fast_disk.synced(slow);
        assert_eq!(fast_disk.pause(), LONGEST_YIELD);
        let _queued = [(); 8].map(|()| fast_disk.flushing(0, slow));
        assert_eq!(fast_disk.pause(), Duration::ZERO);

        slow_disk.usual_sync.store(slow.as_nanos() as u64, Relaxed);
        slow_disk.synced(2 * slow);
        assert_eq!(slow_disk.pause(), Duration::ZERO);
    }
}
