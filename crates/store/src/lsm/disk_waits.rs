//! How long the threads that serve calls have waited for the disk. Compactions and copies do not count.
//!
//! Time alone would take a preempted thread for a slow disk. Bytes alone would miss the slowest disks, which give the fewest.

use crate::os;
use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

/// A lookup that is this quick is not worth asking the kernel about.
const QUICK_MICROS: u64 = 30;

static MICROS: AtomicU64 = AtomicU64::new(0);

pub fn total_micros() -> u64 {
    MICROS.load(Relaxed)
}

/// Counts the time of `lookup` if this thread has read from a disk.
pub fn timed<T>(lookup: impl FnOnce() -> T) -> T {
    thread_local!(static BYTES: Cell<u64> = const { Cell::new(0) });
    let began = Instant::now();
    let found = lookup();
    let micros = began.elapsed().as_micros() as u64;
    if micros > QUICK_MICROS && BYTES.replace(os::bytes_read_by_thread()) != BYTES.get() {
        MICROS.fetch_add(micros, Relaxed);
    }
    found
}
