//! A node's data folder: the WAL that its replicas share, and a state store for each.
//!
//! ```no_run
//! use leasehold_store::{DataFolder, Options};
//!
//! let (events, inbox) = std::sync::mpsc::channel();
//! let disk = DataFolder::open("data".as_ref(), Options::default(), move |event| drop(events.send(event)))?;
//! // Give `disk` to the node. Pass it each `Event::Synced` from `inbox`, and stop at `Event::Failed`.
//! # Ok::<(), leasehold_store::OpenError>(())
//! ```

mod direct;
mod error;
mod file;
mod folder;
mod lsm;
mod marker;
mod meter;
mod os;
mod purge;
mod report;
mod space;
mod wal;

pub use folder::OpenError;
pub use lsm::{EarlyLookups, ReadAhead};
pub use meter::{Meter, Readings};
pub use os::write_back;
pub use report::Event;

use bytes::Bytes;
use leasehold_machine::disk::{ClockSetting, Disk, Entry, LogWrite, Opened, Position, Recovered, StoreId};
use leasehold_machine::holes::LogScrub;
use leasehold_machine::rows::StoreError;
use leasehold_proto::{Format, FreeSpace, GroupId, NodeId};
use report::Reporter;
use space::DiskSpace;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Options {
    /// For all the stores together: half for cached blocks and the hash index, half for writes not yet flushed.
    /// The filters and indexes of small runs may take a quarter more.
    pub memory_bytes: usize,
    /// How many threads flush, and how many others compact.
    pub background_threads: usize,
    /// Where markers are kept. It must be the same at every start of a node on this machine.
    pub markers: PathBuf,
    /// A store flushes at this size, or at its share of the memory if that is less.
    pub memtable_bytes: usize,
    /// The size of the tables that compactions write. A small disk has smaller ones.
    pub table_bytes: usize,
    /// The size of the WAL's files.
    pub segment_bytes: usize,
    /// How often each store's files, and the WAL, are read and checked.
    pub scrub_period: Duration,
    /// What no read needs has left the files this much later.
    pub purge_period: Duration,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            memory_bytes: 1 << 30,
            background_threads: 2,
            markers: if cfg!(target_os = "linux") { "/dev/shm" } else { "/tmp" }.into(),
            memtable_bytes: 16 << 20,
            table_bytes: 32 << 20,
            segment_bytes: 8 << 20,
            scrub_period: Duration::from_secs(24 * 3_600),
            purge_period: Duration::from_secs(7 * 24 * 3_600),
        }
    }
}

/// The real [`Disk`]. Dropping it finishes the queued WAL writes and releases the folder.
pub struct DataFolder {
    wal: wal::Wal,
    stores: lsm::Stores,
    markers: marker::Markers,
    recovered: Recovered,
    reporter: Arc<Reporter>,
    space: Arc<DiskSpace>,
    level: space::Level,
    /// Last, so that the lock outlasts the threads.
    folder: folder::Folder,
}

/// A folder whose WAL has yet to be read. What it tells takes no longer for a long WAL.
pub struct ClaimedFolder {
    options: Options,
    markers: marker::Markers,
    folder: folder::Folder,
}

impl ClaimedFolder {
    /// Creates the folder if need be.
    pub fn claim(path: &Path, options: Options) -> Result<ClaimedFolder, OpenError> {
        let folder = folder::Folder::claim(path)?;
        Ok(ClaimedFolder { markers: marker::Markers::open(&options.markers, &folder.path)?, options, folder })
    }

    pub fn format(&self) -> Format {
        self.folder.format.get()
    }

    /// The one that [`Disk::recover`] will give, unless the WAL is damaged.
    pub fn newest_node_record(&self) -> Result<Option<Bytes>, StoreError> {
        wal::newest_node_record(&self.folder.path.join("log"))
    }

    /// As [`Disk::lease_clock`].
    pub fn lease_clock(
        &mut self,
        cluster: u64,
        node: NodeId,
        group: GroupId,
    ) -> Result<Option<ClockSetting>, StoreError> {
        self.markers.lease_clock(cluster, node, group)
    }

    /// `notify` is called from other threads, and must not block.
    pub fn open(self, notify: impl Fn(Event) + Send + Sync + 'static) -> Result<DataFolder, OpenError> {
        let folder = self.folder;
        let (markers, options, reporter) = (self.markers, self.options, Arc::new(Reporter::new(notify)));
        let (pacer, space) = (Arc::new(lsm::Pacer::default()), Arc::new(DiskSpace::new(folder.path.clone())));
        let (schedulers, schedule) = (lsm::Schedulers::default(), purge::Schedule { period: options.purge_period });
        let watched = schedulers.clone();
        let purge = wal::Purge::new(schedule, folder.format.clone(), Box::new(move || lsm::any_is_behind(&watched)));
        let (wal, mut recovered) = wal::Wal::open(
            &folder.path.join("log"),
            &options,
            folder.format.clone(),
            purge,
            pacer.clone(),
            space.clone(),
            reporter.clone(),
        )?;
        folder.format.settle()?;
        let stores = lsm::Stores::open(
            folder.path.join("stores"),
            &options,
            folder.format.clone(),
            (schedulers, wal.newest_segment()),
            pacer,
            space.clone(),
            reporter.clone(),
        )?;
        (recovered.stores, recovered.folder) = (stores.list()?, folder.id);
        if recovered.node.is_none() && recovered.stores.is_empty() {
            folder.format.reset()?;
        }
        Ok(DataFolder { wal, stores, markers, recovered, reporter, space, level: Default::default(), folder })
    }
}

impl DataFolder {
    /// [Claims](ClaimedFolder::claim) the folder and [opens](ClaimedFolder::open) it.
    pub fn open(
        path: &Path,
        options: Options,
        notify: impl Fn(Event) + Send + Sync + 'static,
    ) -> Result<DataFolder, OpenError> {
        ClaimedFolder::claim(path, options)?.open(notify)
    }

    /// Whether [`DataFolder::open`] would upgrade the folder.
    pub fn is_old(path: &Path) -> bool {
        folder::is_old(path)
    }

    /// The node's record, if [`DataFolder::open`] would upgrade the folder. No file changes.
    pub fn record_before_upgrade(path: &Path) -> Result<Option<Bytes>, OpenError> {
        if !folder::is_old(path) {
            return Ok(None);
        }
        let folder = folder::Folder::claim(path)?;
        Ok(wal::node_record(&folder.path.join("log"))?)
    }

    /// `on_sync` is called by the WAL's thread, with how long each write took to become durable. It must not block.
    pub fn meter(&self, on_sync: impl Fn(Duration) + Send + Sync + 'static) -> Meter {
        self.wal.time_syncs(on_sync);
        Meter { stores: self.stores.meter(), stamp: self.folder.format.clone() }
    }

    pub fn early_lookups(&self) -> EarlyLookups {
        self.stores.early_lookups()
    }

    /// For one reactor. `wake` is called from others when a call is ready, and must not block.
    pub fn read_ahead(&self, wake: impl Fn() + Send + Sync + 'static) -> std::io::Result<ReadAhead> {
        self.stores.read_ahead(wake)
    }
}

impl Drop for DataFolder {
    fn drop(&mut self) {
        self.space.close();
    }
}

impl Disk for DataFolder {
    fn recover(&mut self) -> Result<Recovered, StoreError> {
        Ok(std::mem::take(&mut self.recovered))
    }

    fn format(&self) -> Format {
        self.folder.format.get()
    }

    fn raise_format(&mut self, format: Format) {
        tracing::info!("the cluster has format {format}, so builds that do not know it can no longer use this folder");
        self.folder.format.raise(format);
    }

    fn write(&mut self, write: LogWrite) {
        self.wal.write(write);
    }

    fn entries(&self, group: GroupId, low: u64, high: u64, max_bytes: usize) -> Result<Vec<Entry>, StoreError> {
        self.reporter.check(self.wal.entries(group, low, high, max_bytes))
    }

    fn entries_later(&self, group: GroupId, low: u64, high: u64, max_bytes: usize) -> Receiver<Vec<Entry>> {
        self.wal.entries_later(group, low, high, max_bytes)
    }

    fn scrub_log(&mut self) {
        self.wal.scrub_now();
    }

    fn log_scrub(&self, group: GroupId) -> LogScrub {
        self.wal.scrub(group)
    }

    fn marker(&mut self, cluster: u64, node: NodeId) -> Option<Position> {
        self.reporter.check(self.markers.get(cluster, node)).ok().flatten()
    }

    fn set_marker(&mut self, cluster: u64, node: NodeId, position: Position) {
        if let Err(fault) = self.markers.set(cluster, node, position) {
            // The caller goes on to acknowledge, which an older marker must not outlive.
            self.reporter.fail(&fault);
            self.markers.forget(cluster, node);
        }
    }

    fn lease_clock(&mut self, cluster: u64, node: NodeId, group: GroupId) -> Option<ClockSetting> {
        self.reporter.check(self.markers.lease_clock(cluster, node, group)).ok().flatten()
    }

    fn set_lease_clock(&mut self, cluster: u64, node: NodeId, group: GroupId, setting: ClockSetting) {
        let _ = self.reporter.check(self.markers.set_lease_clock(cluster, node, group, setting));
    }

    fn open(&mut self, id: StoreId) -> Result<Opened, StoreError> {
        self.reporter.check(self.stores.open_store(id))
    }

    fn destroy(&mut self, id: StoreId) {
        self.stores.destroy(id);
    }

    fn free_bytes(&self) -> u64 {
        rustix::fs::statvfs(&self.folder.path).map_or(0, |disk| disk.f_bavail * disk.f_frsize)
    }

    fn spare_bytes(&self) -> u64 {
        self.space.spare_bytes()
    }

    fn room(&mut self) -> FreeSpace {
        self.space.room(&mut self.level, || self.stores.usage())
    }

    fn can_store_deletions(&self) -> bool {
        self.space.can_store_deletions()
    }

    fn stop(&mut self, why: &str) {
        self.reporter.fail(&StoreError::Fatal(why.into()));
    }
}
