//! Spreads a node's flushes and compactions over time, so that a WAL sync seldom queues behind them.
//!
//! They write a small piece at a time, at a rate that rises with the memtables that wait for them. So they go little faster
//! than the load needs, and at the disk's full speed once they fall behind.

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

pub struct Pacer {
    bytes_per_sec: AtomicU64,
    /// When the last piece had its turn.
    turn: Mutex<Instant>,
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
        Pacer { bytes_per_sec: BYTES_PER_SEC.into(), turn: Mutex::new(Instant::now()) }
    }
}

impl Pacer {
    pub fn flushing(self: &Arc<Self>, bytes: usize, filled_in: Duration) -> Pressures {
        let within = (filled_in / SPEED_UP).clamp(Duration::from_millis(1), LONGEST_FLUSH);
        let rate = (bytes as f64 / within.as_secs_f64()) as u64;
        Pressures { until_begun: self.press(QUEUED_BYTES_PER_SEC), _until_done: self.press(rate) }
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
        std::thread::sleep(wait);
    }
}

impl Drop for Pressure {
    fn drop(&mut self) {
        self.0.bytes_per_sec.fetch_sub(self.1, Relaxed);
    }
}
