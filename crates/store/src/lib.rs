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

mod error;
mod file;
mod folder;
mod lsm;
mod marker;
mod os;
mod report;
mod wal;

pub use folder::{FORMAT, OpenError};
pub use lsm::{Held, ReadAhead, Ready};
pub use report::Event;

use leasehold_core::node::disk::{Disk, Entry, LogWrite, Opened, Position, Recovered, StoreId};
use leasehold_core::rows::StoreError;
use leasehold_proto::{GroupId, NodeId};
use report::Reporter;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::Receiver;

#[derive(Clone, Debug)]
pub struct Options {
    /// For all the stores together: half for cached blocks, half for writes not yet flushed.
    pub memory_bytes: usize,
    /// The threads that flush and compact.
    pub background_threads: usize,
    /// Where markers are kept. It must be the same at every start of a node on this machine.
    pub markers: PathBuf,
    /// A store flushes at this size, or at its share of the memory if that is less.
    pub memtable_bytes: usize,
    /// The size of the tables that compactions write.
    pub table_bytes: usize,
    /// The size of the WAL's files.
    pub segment_bytes: usize,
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
    /// Last, so that the lock outlasts the threads.
    _folder: folder::Folder,
}

impl DataFolder {
    /// Creates or reopens the folder. `notify` is called from other threads, and must not block.
    pub fn open(
        path: &Path,
        options: Options,
        notify: impl Fn(Event) + Send + Sync + 'static,
    ) -> Result<DataFolder, OpenError> {
        let folder = folder::Folder::claim(path)?;
        let reporter = Arc::new(Reporter::new(notify));
        let markers = marker::Markers::open(&options.markers, &folder.path)?;
        let (wal, mut recovered) = wal::Wal::open(&folder.path.join("log"), &options, reporter.clone())?;
        folder.upgrade()?;
        let stores = lsm::Stores::open(folder.path.join("stores"), &options, wal.newest_segment(), reporter.clone())?;
        recovered.stores = stores.list()?;
        Ok(DataFolder { wal, stores, markers, recovered, reporter, _folder: folder })
    }

    /// For one reactor. `wake` is called from others when a call is ready, and must not block.
    pub fn read_ahead(&self, wake: impl Fn() + Send + Sync + 'static) -> std::io::Result<ReadAhead> {
        self.stores.read_ahead(wake)
    }
}

impl Disk for DataFolder {
    fn recover(&mut self) -> Result<Recovered, StoreError> {
        Ok(std::mem::take(&mut self.recovered))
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

    fn open(&mut self, id: StoreId) -> Result<Opened, StoreError> {
        self.reporter.check(self.stores.open_store(id))
    }

    fn destroy(&mut self, id: StoreId) {
        self.stores.destroy(id);
    }

    fn stop(&mut self, why: &str) {
        self.reporter.fail(&StoreError::Fatal(why.into()));
    }
}
