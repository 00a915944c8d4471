//! Divides the end of the disk between those who need it.
//!
//! Invariant: what the node writes by itself never fills the disk. Work that lacks room waits for it.
//!
//! | Free, once the memtables are flushed | [`FreeSpace`] | What stops |
//! |---|---|---|
//! | Under a tenth | `Low` | Nothing, but the WAL gives back what it can |
//! | Under the reserve | `Full` | New writes, and snapshots |
//! | Under half the reserve | `Exhausted` | Writes of all new transactions, and entries that a group can do without |
//! | Under a third of the reserve | `Exhausted` | Deletions and locks |
//!
//! Flushes and the WAL leave the last quarter of the reserve to compaction, which needs room to make more. Files are
//! [small enough](DiskSpace::piece_bytes) for that quarter, and a compaction begins only with a [`Claim`] on all that it needs.

use crate::error::Result;
use leasehold_machine::rows::StoreError;
use leasehold_proto::FreeSpace;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// On a large disk, what a busy node writes while compactions make room.
const MOST_LOW_BYTES: u64 = 10 << 30;

/// The reserve is this fraction of the stores, within these bounds.
const RESERVED_SHARE: u64 = 16;
const RESERVED_BYTES: (u64, u64) = (1 << 30, MOST_LOW_BYTES / 2);

/// A small disk has a twentieth instead, but no less than this.
const LEAST_RESERVED_BYTES: u64 = 48 << 20;

/// For a manifest, and for what other threads are about to write.
const MARGIN_BYTES: u64 = 2 << 20;

/// How often work that waits looks again.
pub const RETRY: Duration = Duration::from_millis(100);

/// A disk that stays just clear of a level leaves it after this long.
const SETTLED: Duration = Duration::from_secs(3);

/// Compaction's quarter has this many pieces. The least that frees anything needs three tables of a piece each, and the
/// live part of a value file, which takes one more piece unless it has [`VALUE_FILE_PIECES`]. Two are for overruns.
const PIECES: u64 = 10;
pub const VALUE_FILE_PIECES: u64 = 4;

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

    /// It takes more to leave a level at once than to reach it, or each flush and compaction would bring it back.
    fn room(self, before: FreeSpace) -> FreeSpace {
        let (reserve, low) = (self.reserve(), self.low());
        let levels = [
            (FreeSpace::Exhausted, reserve / 2, reserve / 2 + reserve / 16),
            (FreeSpace::Full, reserve, low + low / 8),
            (FreeSpace::Low, low, low + low / 8),
        ];
        let is_at =
            |&(room, reached, left): &(FreeSpace, u64, u64)| self.free < if before >= room { left } else { reached };
        levels.into_iter().find(is_at).map_or(FreeSpace::Ample, |(room, ..)| room)
    }
}

#[derive(Default)]
pub struct Level {
    room: FreeSpace,
    /// Since when it has been at that level only because it was before.
    clear_since: Option<Instant>,
}

impl Level {
    fn follow(&mut self, figures: Figures, now: Instant) -> FreeSpace {
        let (held, afresh) = (figures.room(self.room), figures.room(FreeSpace::Ample));
        self.clear_since = (afresh < held).then(|| self.clear_since.filter(|_| held == self.room).unwrap_or(now));
        self.room = if self.clear_since.take_if(|since| now >= *since + SETTLED).is_some() { afresh } else { held };
        self.room
    }
}

/// Room that is set aside for one flush or compaction while this lives.
pub struct Claim(Arc<AtomicU64>, u64);

impl Claim {
    /// `fits` is told what others have claimed.
    fn on(claimed: &Arc<AtomicU64>, bytes: u64, fits: impl Fn(u64) -> bool) -> Option<Claim> {
        claimed.fetch_update(Relaxed, Relaxed, |others| fits(others).then_some(others + bytes)).ok()?;
        Some(Claim(claimed.clone(), bytes))
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

/// A compaction begins while all together claim no more than this fraction of what is free. So collections, which take
/// long, leave room for the merges that writes wait for.
#[derive(Clone, Copy)]
pub enum Share {
    Collection = 4,
    Merge = 3,
}

#[derive(Default)]
pub struct DiskSpace {
    folder: PathBuf,
    piece_bytes: u64,
    /// As of the last [`DiskSpace::room`].
    stored: AtomicU64,
    unflushed: AtomicU64,
    is_low: AtomicBool,
    is_spent: AtomicBool,
    is_closed: AtomicBool,
    /// What has been claimed.
    compacting: Arc<AtomicU64>,
    flushing: Arc<AtomicU64>,
    purging: Arc<AtomicU64>,
}

impl DiskSpace {
    pub fn new(folder: PathBuf) -> DiskSpace {
        let space = DiskSpace { folder, ..DiskSpace::default() };
        let total = space.figures().total;
        let reserve = Figures { total, free: 0, stored: total }.reserve();
        DiskSpace { piece_bytes: (reserve / 4 - 2 * MARGIN_BYTES) / PIECES, ..space }
    }

    /// The most for a table, and for one addition to a value file. It follows the disk's size at the node's start.
    pub fn piece_bytes(&self) -> u64 {
        self.piece_bytes
    }

    /// While the disk is low: how many of the WAL's segments it can spare for entries that wait for a checkpoint.
    pub fn spared_segments(&self, segment_bytes: usize) -> Option<u64> {
        self.is_low().then(|| (PIECES * self.piece_bytes / segment_bytes as u64).max(1))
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
    pub fn room(&self, level: &mut Level, usage: impl FnOnce() -> (u64, u64)) -> FreeSpace {
        let mut figures = self.figures();
        if figures.free < 4 * MOST_LOW_BYTES {
            let (stored, unflushed) = usage();
            (figures.stored, figures.free) = (stored, figures.free.saturating_sub(unflushed));
            self.stored.store(stored, Relaxed);
            self.unflushed.store(unflushed, Relaxed);
        }
        let room = level.follow(figures, Instant::now());
        self.is_low.store(room >= FreeSpace::Low, Relaxed);
        room
    }

    pub fn can_store_deletions(&self) -> bool {
        let figures = self.figures();
        figures.free.saturating_sub(self.unflushed.load(Relaxed)) >= figures.reserve() / 3
    }

    pub fn is_low(&self) -> bool {
        self.is_low.load(Relaxed)
    }

    /// What a compaction should make do with, and the most that one can have by itself.
    pub fn budgets(&self, share: Share) -> [u64; 2] {
        let figures = self.figures();
        let most = figures.free.saturating_sub(2 * MARGIN_BYTES);
        [(figures.free.max(figures.reserve()) / share as u64).min(most), most]
    }

    pub fn claim(&self, share: Share, bytes: u64) -> Option<Claim> {
        let [shared, alone] = self.budgets(share);
        Claim::on(&self.compacting, bytes, |others| others + bytes <= if others == 0 { alone } else { shared })
    }

    /// One compaction at a time purges, so that the others keep their room and their threads.
    pub fn turn_to_purge(&self) -> Option<Claim> {
        Claim::on(&self.purging, 1, |others| others == 0)
    }

    /// What flushes and the WAL may take.
    fn room_to_grow(&self) -> u64 {
        let figures = self.figures();
        figures.free.saturating_sub(self.compacting.load(Relaxed).max(figures.reserve() / 4))
    }

    /// The WAL shrinks only by flushes, so it leaves them their room.
    pub fn allows_segment(&self, bytes: usize) -> bool {
        bytes as u64 + self.unflushed.load(Relaxed) + self.flushing.load(Relaxed) < self.room_to_grow()
    }

    pub fn wait_to_flush(&self, bytes: u64, store_closed: &AtomicBool) -> Result<Claim> {
        self.wait_for(store_closed, || Claim::on(&self.flushing, bytes, |others| others + bytes < self.room_to_grow()))
    }

    /// Before each write of work that has begun. Another program may have taken its room.
    pub fn wait_to_write(&self, bytes: u64, store_closed: &AtomicBool) -> Result<()> {
        self.wait_for(store_closed, || (self.figures().free > bytes + MARGIN_BYTES).then_some(()))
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

    /// A store that has been closed stops waiting, since it may be its own deletion that makes the room.
    fn wait_for<T>(&self, store_closed: &AtomicBool, room: impl Fn() -> Option<T>) -> Result<T> {
        loop {
            if let Some(room) = room() {
                return Ok(room);
            } else if self.is_closed() {
                return Err(StoreError::Fatal(format!("the disk of {} is full", self.folder.display())));
            } else if store_closed.load(Relaxed) {
                return Err(StoreError::Damaged("it has been closed".into()));
            }
            std::thread::sleep(RETRY);
        }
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
    fn a_store_that_is_closed_stops_waiting_for_room_without_stopping_the_node() {
        let (space, closed) = (DiskSpace::new(std::env::temp_dir()), AtomicBool::new(true));
        assert!(matches!(space.wait_to_flush(1 << 62, &closed), Err(StoreError::Damaged(_))));
        assert!(matches!(space.wait_to_write(1 << 62, &closed), Err(StoreError::Damaged(_))));
    }

    /// On a disk with a reserve of 100 MiB.
    fn rooms<const N: usize>(step: Duration, free_mib: [u64; N]) -> [FreeSpace; N] {
        let (mut level, mut now) = (Level::default(), Instant::now());
        free_mib.map(|free| {
            now += step;
            level.follow(Figures { total: 2_000 << 20, free: free << 20, stored: 0 }, now)
        })
    }

    #[test]
    fn a_level_is_left_at_once_only_with_room_to_spare() {
        use FreeSpace::*;
        let rooms = rooms(Duration::ZERO, [900, 199, 220, 99, 149, 49, 55, 57, 220, 226]);
        assert_eq!(rooms, [Ample, Low, Low, Full, Full, Exhausted, Exhausted, Full, Full, Ample]);
    }

    #[test]
    fn a_disk_that_stays_clear_of_a_level_leaves_it() {
        use FreeSpace::*;
        assert_eq!(rooms(SETTLED / 2, [99, 101, 101, 99, 101, 101, 101]), [Full, Full, Full, Full, Full, Full, Low]);
        assert_eq!(rooms(SETTLED, [49, 51, 51]), [Exhausted, Exhausted, Full]);
    }
}
