//! A node's data folder: the log that its replicas share, and a state store for each.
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
mod log;
mod mark;
mod os;
mod report;
mod state;

pub use folder::{FORMAT, OpenError};
pub use report::Event;
pub use state::{Held, ReadAhead, Ready};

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
    /// The threads that flush and merge.
    pub background_threads: usize,
    /// Where marks are kept. It must be the same at every start of a node on this machine.
    pub marks: PathBuf,
    /// A store flushes at this size, or at its share of the memory if that is less.
    pub memtable_bytes: usize,
    /// The size of the tables that merges write.
    pub table_bytes: usize,
    /// The size of the log's files.
    pub segment_bytes: usize,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            memory_bytes: 1 << 30,
            background_threads: 2,
            marks: if cfg!(target_os = "linux") { "/dev/shm" } else { "/tmp" }.into(),
            memtable_bytes: 16 << 20,
            table_bytes: 32 << 20,
            segment_bytes: 8 << 20,
        }
    }
}

/// The real [`Disk`]. Dropping it finishes the queued log writes and releases the folder.
pub struct DataFolder {
    log: log::Log,
    stores: state::Stores,
    marks: mark::Marks,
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
        let marks = mark::Marks::open(&options.marks, &folder.path)?;
        let (log, mut recovered) = log::Log::open(&folder.path.join("log"), &options, reporter.clone())?;
        folder.upgrade()?;
        let stores = state::Stores::open(folder.path.join("stores"), &options, reporter.clone())?;
        recovered.stores = stores.list()?;
        Ok(DataFolder { log, stores, marks, recovered, reporter, _folder: folder })
    }

    /// To be called on the event loop's thread. `wake` is called from others when a call is ready, and must not block.
    pub fn read_ahead(&self, wake: impl Fn() + Send + Sync + 'static) -> std::io::Result<ReadAhead> {
        self.stores.read_ahead(wake)
    }
}

impl Disk for DataFolder {
    fn recover(&mut self) -> Result<Recovered, StoreError> {
        Ok(std::mem::take(&mut self.recovered))
    }

    fn write(&mut self, write: LogWrite) {
        self.log.write(write);
    }

    fn entries(&self, group: GroupId, low: u64, high: u64, max_bytes: usize) -> Result<Vec<Entry>, StoreError> {
        self.reporter.check(self.log.entries(group, low, high, max_bytes))
    }

    fn entries_later(&self, group: GroupId, low: u64, high: u64, max_bytes: usize) -> Receiver<Vec<Entry>> {
        self.log.entries_later(group, low, high, max_bytes)
    }

    fn mark(&mut self, cluster: u64, node: NodeId) -> Option<Position> {
        self.reporter.check(self.marks.get(cluster, node)).ok().flatten()
    }

    fn set_mark(&mut self, cluster: u64, node: NodeId, position: Position) {
        if let Err(fault) = self.marks.set(cluster, node, position) {
            // The caller goes on to acknowledge, which an older mark must not outlive.
            self.reporter.fail(&fault);
            self.marks.forget(cluster, node);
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
