//! Spreads a node's large compactions over time.
//!
//! Evenly loaded shards grow alike, so their large compactions fall due together. At the disk's full speed those would hold
//! up every sync of the WAL for seconds. The rate grows with what is flushed, so it follows the load.

use std::sync::Mutex;
use std::time::Instant;

/// Earned with no flush at all.
const BYTES_PER_SEC: f64 = (32 << 20) as f64;

/// No more than this is saved up.
const MOST_BYTES: f64 = (16 << 20) as f64;

/// What may be compacted now, or is overdrawn, and when that was worked out.
pub struct RateLimiter(Mutex<(f64, Instant)>);

impl Default for RateLimiter {
    fn default() -> RateLimiter {
        RateLimiter(Mutex::new((MOST_BYTES, Instant::now())))
    }
}

impl RateLimiter {
    pub fn flushed(&self, bytes: u64) {
        self.add(bytes as f64);
    }

    pub fn is_left(&self) -> bool {
        self.add(0.0) > 0.0
    }

    pub fn merged(&self, bytes: u64) {
        self.add(-(bytes as f64));
    }

    fn add(&self, bytes: f64) -> f64 {
        let (left, since) = &mut *self.0.lock().unwrap();
        let earned = std::mem::replace(since, Instant::now()).elapsed().as_secs_f64() * BYTES_PER_SEC;
        // An urgent merge goes ahead anyway, and must not hold the later ones up for long.
        *left = ((*left + earned).min(MOST_BYTES) + bytes).clamp(-4.0 * MOST_BYTES, MOST_BYTES);
        *left
    }
}
