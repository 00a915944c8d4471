//! Divides the end of the disk between those who need it.
//!
//! Invariant: what the node writes by itself never fills the disk. Work that lacks room waits for it.
//!
//! | Free, once the memtables are flushed | [`Room`] | What stops |
//! |---|---|---|
//! | Under a tenth | `Low` | Nothing, but the WAL gives back what it can |
//! | Under the reserve | `Full` | New writes, and snapshots |
//! | Under half the reserve | `Exhausted` | All new transactions, and entries that a group can do without |
//!
//! Flushes and the WAL leave the last quarter of the reserve to compaction, which needs room to make more.

use crate::error::Result;
use leasehold_core::rows::StoreError;
use leasehold_proto::Room;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

/// On a large disk, what a busy node writes while compactions make room.
const MOST_LOW_BYTES: u64 = 10 << 30;

/// The reserve is this fraction of the stores, within these bounds. A compaction copies about a fortieth before it frees any.
const RESERVED_SHARE: u64 = 16;
const RESERVED_BYTES: (u64, u64) = (1 << 30, MOST_LOW_BYTES / 2);

/// A small disk has a twentieth instead, but no less than this.
const LEAST_RESERVED_BYTES: u64 = 48 << 20;

/// For a manifest, and for what other threads are about to write.
const MARGIN_BYTES: u64 = 2 << 20;

/// How often work that waits looks again.
pub const RETRY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct Figures {
    total: u64,
    free: u64,
    stored: u64,
}

impl Figures {
    fn reserve(self) -> u64 {
        let wanted = (self.stored / RESERVED_SHARE).clamp(RESERVED_BYTES.0, RESERVED_BYTES.1);
        wanted.min(self.total / 20).max(LEAST_RESERVED_BYTES)
    }

    fn low(self) -> u64 {
        (self.total / 10).clamp(2 * self.reserve(), MOST_LOW_BYTES)
    }

    /// It takes more to leave a level than to reach it, or each compaction would bring it back.
    fn room(self, before: Room) -> Room {
        let (reserve, low) = (self.reserve(), self.low());
        let levels = [
            (Room::Exhausted, reserve / 2, reserve / 16),
            (Room::Full, reserve, reserve / 2),
            (Room::Low, low, low / 8),
        ];
        let is_at = |&(room, bytes, more): &(Room, u64, u64)| self.free < bytes + if before >= room { more } else { 0 };
        levels.into_iter().find(is_at).map_or(Room::Ample, |(room, ..)| room)
    }
}

pub struct DiskSpace {
    folder: PathBuf,
    /// As of the last [`DiskSpace::room`].
    stored: AtomicU64,
    is_low: AtomicBool,
    is_spent: AtomicBool,
    is_closed: AtomicBool,
    compacting: Mutex<()>,
}

impl DiskSpace {
    pub fn new(folder: PathBuf) -> DiskSpace {
        let (stored, is_low, is_spent, is_closed, compacting) = Default::default();
        DiskSpace { folder, stored, is_low, is_spent, is_closed, compacting }
    }

    /// A file system that gives no size has no limit.
    fn figures(&self) -> Figures {
        let disk = rustix::fs::statvfs(&self.folder).ok().filter(|disk| disk.f_blocks > 0);
        let [total, free] =
            disk.map_or([u64::MAX; 2], |it| [it.f_blocks, it.f_bavail].map(|n| n.saturating_mul(it.f_frsize)));
        self.is_spent.store(free < 2 * MARGIN_BYTES, Relaxed);
        Figures { total, free, stored: self.stored.load(Relaxed) }
    }

    pub fn spare_bytes(&self) -> u64 {
        let figures = self.figures();
        figures.free.saturating_sub(figures.low())
    }

    /// `usage` gives the bytes in the stores' files, and in their memtables.
    pub fn room(&self, before: Room, usage: impl FnOnce() -> (u64, u64)) -> Room {
        let mut figures = self.figures();
        if figures.free < 4 * MOST_LOW_BYTES {
            let (stored, unflushed) = usage();
            (figures.stored, figures.free) = (stored, figures.free.saturating_sub(unflushed));
            self.stored.store(stored, Relaxed);
        }
        let room = figures.room(before);
        self.is_low.store(room >= Room::Low, Relaxed);
        room
    }

    pub fn is_low(&self) -> bool {
        self.is_low.load(Relaxed)
    }

    /// On a low disk compactions take turns, since each counts on all that is free.
    pub fn turn_to_compact(&self) -> Option<MutexGuard<'_, ()>> {
        self.is_low().then(|| self.compacting.lock().unwrap())
    }

    /// What a compaction may take.
    pub fn free_bytes(&self) -> u64 {
        self.figures().free.saturating_sub(MARGIN_BYTES)
    }

    /// For a flush, or a new segment of the WAL.
    pub fn allows_growth(&self, bytes: usize) -> bool {
        let figures = self.figures();
        figures.free >= bytes as u64 + figures.reserve() / 4
    }

    pub fn wait_to_grow(&self, bytes: usize) -> Result<()> {
        self.wait_until(|| self.allows_growth(bytes))
    }

    /// Before each write of work that has begun. Another program may have taken its room.
    pub fn wait_to_write(&self, bytes: u64) -> Result<()> {
        self.wait_until(|| self.free_bytes() > bytes)
    }

    /// Whether, at the last look, compactions had to stop. Tables that have expired can still be dropped.
    pub fn is_spent(&self) -> bool {
        self.is_spent.load(Relaxed)
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }

    /// Ends all waits with an error.
    pub fn close(&self) {
        self.is_closed.store(true, Relaxed);
    }

    fn wait_until(&self, has_room: impl Fn() -> bool) -> Result<()> {
        while !has_room() {
            if self.is_closed() {
                return Err(StoreError::Fatal(format!("the disk of {} is full", self.folder.display())));
            }
            std::thread::sleep(RETRY);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reserve_follows_the_stores_and_the_disk() {
        let mib =
            |total: u64, stored: u64| Figures { total: total << 20, free: 0, stored: stored << 20 }.reserve() >> 20;
        assert_eq!([mib(200, 100), mib(2_000, 1_500), mib(500_000, 10)], [48, 100, 1_024]);
        assert_eq!([mib(500_000, 32_000), mib(500_000, 400_000)], [2_000, 5_120]);
    }

    #[test]
    fn a_level_is_left_only_with_room_to_spare() {
        let mut room = Room::Ample;
        let rooms = [900, 199, 99, 149, 49, 55, 57, 151, 220, 226].map(|free: u64| {
            room = Figures { total: 2_000 << 20, free: free << 20, stored: 0 }.room(room);
            room
        });
        use Room::*;
        assert_eq!(rooms, [Ample, Low, Full, Full, Exhausted, Exhausted, Full, Low, Low, Ample]);
    }
}
