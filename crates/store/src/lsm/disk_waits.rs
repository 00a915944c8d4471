//! Whether one store's rows are coming from the disk.
//!
//! Invariant: a store is cold until calls that were read ahead have paid off its waits for the disk.
//!
//! Each such call pays what its detour costs. So a stray miss costs at most twice its own wait, and a store stays cold for
//! as long as reading ahead saves more than it costs. Time without reads proves nothing: calls pile up unread while a
//! leader starts or the oracle is away, and are then served all at once.
//!
//! Only the threads that serve calls count. Their time alone would take a preempted thread for a slow disk, and bytes alone
//! would miss the slowest disks, which give the fewest.

use crate::os;
use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

/// About the processor time that it takes to hand a call to another thread and back.
const DETOUR_MICROS: u64 = 30;

/// A store that has just been opened owes this, so its first calls find out where the rows are.
const FIRST_DEBT_MICROS: u64 = 64 * DETOUR_MICROS;
const MOST_DEBT_MICROS: u64 = 10_000 * DETOUR_MICROS;

thread_local! {
    static BYTES: Cell<u64> = const { Cell::new(0) };
    static WAITED: Cell<u64> = const { Cell::new(0) };
}

/// In microseconds, for any store.
pub fn waited_by_thread() -> u64 {
    WAITED.get()
}

pub struct DiskWaits {
    debt_micros: AtomicU64,
}

impl Default for DiskWaits {
    fn default() -> DiskWaits {
        DiskWaits { debt_micros: FIRST_DEBT_MICROS.into() }
    }
}

impl DiskWaits {
    pub fn may_be_cold(&self) -> bool {
        self.debt_micros.load(Relaxed) > 0
    }

    /// It has really waited.
    pub fn is_cold(&self) -> bool {
        self.debt_micros.load(Relaxed) > FIRST_DEBT_MICROS
    }

    /// Counts the time of `lookup` if this thread has read from a disk.
    pub fn timed<T>(&self, lookup: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let found = lookup();
        let micros = began.elapsed().as_micros() as u64;
        if micros > DETOUR_MICROS && BYTES.replace(os::bytes_read_by_thread()) != BYTES.get() {
            self.note_wait(micros);
            WAITED.set(WAITED.get() + micros);
        }
        found
    }

    pub fn note_wait(&self, micros: u64) {
        self.debt_micros.update(Relaxed, Relaxed, |debt| (debt + micros).min(MOST_DEBT_MICROS));
    }

    pub fn note_detour(&self) {
        self.debt_micros.update(Relaxed, Relaxed, |debt| debt.saturating_sub(DETOUR_MICROS));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of 100,000 calls of which every `nth` waits so long: how many are read ahead, and how many make their reactor wait.
    fn detours_and_stalls(nth: u64, micros: u64) -> (u64, u64) {
        let (waits, mut detours, mut stalls) = (DiskWaits::default(), 0, 0);
        for call in 1..=100_000 {
            let (is_read_ahead, misses) = (waits.may_be_cold(), call % nth == 0);
            waits.note_wait(if misses { micros } else { 0 });
            if is_read_ahead {
                waits.note_detour();
            }
            (detours, stalls) = (detours + u64::from(is_read_ahead), stalls + u64::from(misses && !is_read_ahead));
        }
        (detours, stalls)
    }

    #[test]
    fn calls_are_read_ahead_in_proportion_to_the_waits_that_this_may_save() {
        assert_eq!(detours_and_stalls(u64::MAX, 0), (64, 0), "all rows are in memory");
        assert_eq!(detours_and_stalls(10_000, 3_000), (64 + 9 * 100, 10), "a miss now and then");
        assert_eq!(detours_and_stalls(60_000, 5_000_000), (64 + 10_000, 1), "a thread that was paused in a read");
        assert_eq!(detours_and_stalls(3, 100), (100_000, 0), "a quick disk");
        assert_eq!(detours_and_stalls(1_000, 40_000), (64 + 99_000, 1), "a slow one, for few rows");
    }
}
