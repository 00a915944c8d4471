//! The replicas' state stores: log-structured merge trees with no WAL of their own.

mod compactor;
mod deletions;
mod disk_waits;
mod examiner;
mod export;
mod flush_plan;
mod flusher;
mod gaps;
mod garbage;
mod hash_index;
mod ingest;
mod manifest;
mod memtable;
mod mend;
mod migrate;
mod miss_detector;
mod pacer;
mod part;
mod policy;
mod quarantine;
mod ranges;
mod read_ahead;
mod reorder;
mod run;
mod salvage;
mod scheduler;
mod scrubber;
mod store;
mod table;
mod tree;
mod value_writer;
mod values;
mod verify;
mod version;
mod workers;
mod writer;

use crate::error::{At, Result};
use crate::report::Reporter;
use crate::{Options, file};
use flush_plan::{FlushPlan, Gauges};
use leasehold_core::node::disk::{Opened, StoreId};
use scheduler::{Queues, Scheduler, Task};
use scrubber::Scrubber;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, Weak};
use store::TableStore;
use table::Caches;
use tree::Tree;
use writer::Site;

pub(crate) use pacer::Pacer;
pub use read_ahead::{Held, ReadAhead, Ready};
pub(crate) use workers::{Priority, Workers};

/// Of the stores that have been opened and not destroyed.
type Schedulers = Arc<Mutex<BTreeMap<StoreId, Weak<Scheduler>>>>;

/// However many stores share the memory.
const MIN_MEMTABLE_BYTES: usize = 256 << 10;

/// All the stores of a node, each in a folder of its own.
pub struct Stores {
    folder: PathBuf,
    options: Options,
    caches: Arc<Caches>,
    gauges: Arc<Gauges>,
    schedulers: Schedulers,
    reporter: Arc<Reporter>,
    pacer: Arc<Pacer>,
    flushers: Workers,
    compactors: Workers,
    mender: Workers,
    scrubber: Scrubber,
}

impl Stores {
    /// `segment` follows the number of the WAL's segment that is being written.
    pub fn open(
        folder: PathBuf,
        options: &Options,
        segment: Arc<AtomicU64>,
        pacer: Arc<Pacer>,
        reporter: Arc<Reporter>,
    ) -> Result<Stores> {
        file::create_folder(&folder)?;
        let start = |name| Workers::start(name, options.background_threads.max(1), Priority::Low).writing(&folder);
        let (flushers, compactors) = (start("flush")?, start("compact")?);
        let (mender, schedulers) = (Workers::start("mend", 1, Priority::Low).writing(&folder)?, Schedulers::default());
        let stores = Stores {
            folder,
            options: options.clone(),
            caches: Arc::new(Caches::new(options.memory_bytes / 2)),
            gauges: Arc::new(Gauges { memtable_bytes: 0.into(), segment }),
            scrubber: Scrubber::start(schedulers.clone(), options.scrub_period)?,
            schedulers,
            reporter,
            pacer,
            flushers,
            compactors,
            mender,
        };
        for path in file::list(&stores.folder)?.iter().filter(|path| path.extension() == Some("old".as_ref())) {
            std::fs::remove_dir_all(path).writing(path)?;
        }
        Ok(stores)
    }

    pub fn list(&self) -> Result<Vec<StoreId>> {
        let parse = |path: &PathBuf| {
            let (group, generation) = path.file_name()?.to_str()?.split_once('-')?;
            Some(StoreId { group: group.parse().ok()?, generation: generation.parse().ok()? })
        };
        let mut ids: Vec<_> = file::list(&self.folder)?.iter().filter_map(parse).collect();
        ids.sort();
        Ok(ids)
    }

    pub fn open_store(&mut self, id: StoreId) -> Result<Opened> {
        let earlier = self.schedulers.lock().unwrap().get(&id).and_then(Weak::upgrade);
        if let Some(earlier) = earlier {
            earlier.wait_until_still();
        }
        let site = Site {
            folder: self.path(id),
            caches: self.caches.clone(),
            table_bytes: self.options.table_bytes as u64,
            pacer: Some(self.pacer.clone()),
            last_number: Arc::default(),
            spares: Arc::default(),
        };
        let tree = Tree::new(site);
        let exists = tree.exists()?;
        let checkpoint = if exists { tree.load()? } else { None };
        let logged = tree.version().logged;
        let [flushes, compactions, mends] = [&self.flushers, &self.compactors, &self.mender].map(|it| it.queue.clone());
        let queues = Queues { flushes, compactions, mends, scrubber: self.scrubber.thread() };
        let scheduler = Arc::new(Scheduler::new(tree, queues, self.reporter.clone()));
        if exists {
            scheduler.compact()
        } else {
            scheduler.submit(Task::Create)
        }
        // A value file has been lost, and only a pass can tell whose values it had.
        if scheduler.tree.version().values.values().any(|extent| extent.bytes == 0) {
            scheduler.scrubbing.hurry();
        }
        self.schedulers.lock().unwrap().insert(id, Arc::downgrade(&scheduler));
        self.scrubber.thread().unpark();
        self.share_memory();
        Ok(Opened {
            store: Box::new(TableStore::new(scheduler, FlushPlan::new(self.gauges.clone()), self.pacer.clone())),
            checkpoint,
            logged,
        })
    }

    pub fn read_ahead(&self, wake: impl Fn() + Send + Sync + 'static) -> std::io::Result<ReadAhead> {
        ReadAhead::start(self.schedulers.clone(), wake)
    }

    pub fn destroy(&mut self, id: StoreId) {
        let (scheduler, path, reporter) =
            (self.schedulers.lock().unwrap().remove(&id), self.path(id), self.reporter.clone());
        self.share_memory();
        self.compactors.queue.push(Box::new(move || {
            if let Some(scheduler) = scheduler.as_ref().and_then(Weak::upgrade) {
                scheduler.wait_until_still();
            }
            // A node that is stopping changes no file.
            if !reporter.has_failed() && path.exists() {
                // Renamed first, so that a crash leaves no half of a store under its name.
                let old = path.with_extension("old");
                let removed = std::fs::rename(&path, &old).and_then(|()| std::fs::remove_dir_all(&old));
                let _ = reporter.check(removed.writing(&path));
            }
            false
        }));
    }

    /// A quarter of the memory is for the memtables that take writes, and as much for those being flushed.
    fn share_memory(&self) {
        let share =
            (self.options.memory_bytes / 4 / self.schedulers.lock().unwrap().len().max(1)).max(MIN_MEMTABLE_BYTES);
        self.gauges.memtable_bytes.store(share.min(self.options.memtable_bytes), Ordering::Relaxed);
    }

    fn path(&self, id: StoreId) -> PathBuf {
        self.folder.join(format!("{}-{}", id.group, id.generation))
    }
}

impl Drop for Stores {
    /// Cuts the running compactions short.
    fn drop(&mut self) {
        let schedulers = self.schedulers.lock().unwrap();
        schedulers.values().filter_map(Weak::upgrade).for_each(|store| store.closed.store(true, Ordering::SeqCst));
    }
}
