//! The one disk that a node's reactors share.
//!
//! Invariant: the WAL has their writes in the order in which they were made, and the synced-position marker only advances, until it is voided for good.

use leasehold_machine::disk::{Change, ClockSetting, Disk, Entry, LogWrite, Opened, Position, StoreId};
use leasehold_machine::holes::LogScrub;
use leasehold_machine::rows::StoreError;
use leasehold_proto::{Format, FreeSpace, GroupId, NodeId};
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::sync::mpsc::Receiver;
use std::sync::{Arc, Mutex, MutexGuard};

/// A marker that counts as none. Every write has a higher sequence.
pub(super) const VOID: Position = Position { lineage: 0, sequence: 0 };

struct Inner {
    disk: Box<dyn Disk>,
    last: Position,
    marked: u64,
}

#[derive(Clone)]
pub(super) struct SharedDisk {
    inner: Arc<Mutex<Inner>>,
    format: Arc<AtomicU8>,
}

impl SharedDisk {
    pub fn new(disk: Box<dyn Disk>, last: Position) -> SharedDisk {
        let format = Arc::new(disk.format().into());
        SharedDisk { inner: Arc::new(Mutex::new(Inner { disk, last, marked: last.sequence })), format }
    }

    /// The cluster's, as far as any reactor has heard.
    pub fn format(&self) -> Format {
        self.format.load(SeqCst)
    }

    pub fn raise_format(&self, format: Format) {
        if format > self.format() {
            self.lock().disk.raise_format(format);
            self.format.fetch_max(format, SeqCst);
        }
    }

    /// Returns the write's [`Position::sequence`].
    pub fn write(&self, changes: Vec<Change>) -> u64 {
        let Inner { disk, last, .. } = &mut *self.lock();
        last.sequence += 1;
        disk.write(LogWrite { position: *last, changes });
        last.sequence
    }

    pub fn mark_synced(&self, (cluster, node): (u64, NodeId), sequence: u64) {
        let Inner { disk, last, marked } = &mut *self.lock();
        assert!(sequence <= last.sequence, "a write was synced before it was made");
        if sequence > *marked {
            *marked = sequence;
            disk.set_marker(cluster, node, Position { sequence, ..*last });
        }
    }

    /// The last write that is synced, while any reactor waits for a later one.
    pub fn syncing_after(&self) -> Option<u64> {
        let Inner { last, marked, .. } = &*self.lock();
        (*marked < last.sequence).then_some(*marked)
    }

    /// The next start has no proof, even if the machine does not boot.
    pub fn void_marker(&self, (cluster, node): (u64, NodeId)) {
        let Inner { disk, marked, .. } = &mut *self.lock();
        if std::mem::replace(marked, u64::MAX) != u64::MAX {
            disk.set_marker(cluster, node, VOID);
        }
    }

    pub fn lease_clock(&self, (cluster, node): (u64, NodeId), group: GroupId) -> Option<ClockSetting> {
        self.lock().disk.lease_clock(cluster, node, group)
    }

    pub fn set_lease_clock(&self, (cluster, node): (u64, NodeId), group: GroupId, setting: ClockSetting) {
        self.lock().disk.set_lease_clock(cluster, node, group, setting);
    }

    pub fn entries(&self, group: GroupId, low: u64, high: u64, max_bytes: usize) -> Result<Vec<Entry>, StoreError> {
        self.lock().disk.entries(group, low, high, max_bytes)
    }

    pub fn entries_later(&self, group: GroupId, low: u64, high: u64, max_bytes: usize) -> Receiver<Vec<Entry>> {
        self.lock().disk.entries_later(group, low, high, max_bytes)
    }

    pub fn scrub_log(&self) {
        self.lock().disk.scrub_log();
    }

    pub fn log_scrub(&self, group: GroupId) -> LogScrub {
        self.lock().disk.log_scrub(group)
    }

    pub fn open(&self, id: StoreId) -> Result<Opened, StoreError> {
        self.lock().disk.open(id)
    }

    pub fn destroy(&self, id: StoreId) {
        self.lock().disk.destroy(id);
    }

    pub fn free_bytes(&self) -> u64 {
        self.lock().disk.free_bytes()
    }

    pub fn spare_bytes(&self) -> u64 {
        self.lock().disk.spare_bytes()
    }

    pub fn is_nearly_full(&self) -> bool {
        self.spare_bytes() == 0
    }

    pub fn room(&self) -> FreeSpace {
        self.lock().disk.room()
    }

    pub fn can_store_deletions(&self) -> bool {
        self.lock().disk.can_store_deletions()
    }

    pub fn stop(&self, why: &str) {
        self.lock().disk.stop(why);
    }

    fn lock(&self) -> MutexGuard<'_, Inner> {
        self.inner.lock().expect("a node that panics stops")
    }
}
