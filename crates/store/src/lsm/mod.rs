//! The replicas' state stores: log-structured merge trees with no WAL of their own.

mod bad_sectors;
mod by_group;
mod compactor;
mod cursor;
mod deletions;
mod disk_waits;
mod early_lookups;
mod examiner;
mod export;
mod feed_ahead;
mod feed_share;
mod fitting;
mod flush_plan;
mod flusher;
mod fork;
mod frozen;
mod gaps;
mod garbage;
mod hash_index;
mod ingest;
mod lookups;
mod manifest;
mod memtable;
mod mend;
mod meter;
mod migrate;
mod pacer;
mod part;
mod policy;
mod purge;
mod quarantine;
mod ranges;
mod read_ahead;
mod read_around;
mod reshaping;
mod run;
mod salvage;
mod scheduler;
mod scrubber;
mod shared;
mod sort;
mod store;
mod table;
mod tree;
mod value_writer;
mod values;
mod verify;
mod version;
mod warming;
mod workers;
mod writer;

use crate::error::{At, Result, unless_missing};
use crate::folder::FormatFile;
use crate::report::Reporter;
use crate::space::DiskSpace;
use crate::{Options, file};
use flush_plan::Gauges;
use leasehold_machine::disk::{Opened, StoreId};
use scheduler::{Queues, Scheduler, Task};
use scrubber::Scrubber;
use shared::Shared;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};
use store::TableStore;
use table::Caches;

pub use early_lookups::EarlyLookups;
pub(crate) use meter::StoresMeter;
pub(crate) use pacer::Pacer;
pub use read_ahead::ReadAhead;
pub(crate) use workers::{Priority, Workers};

/// Deleting a store lets compactions go in between, this often.
const REMOVAL_TURN: Duration = Duration::from_millis(500);

/// Of the stores that have been opened and not destroyed.
pub type Schedulers = Arc<Mutex<BTreeMap<StoreId, Weak<Scheduler>>>>;

/// Whether the replica of any open store is behind.
pub fn any_is_behind(schedulers: &Schedulers) -> bool {
    let open = Vec::from_iter(schedulers.lock().unwrap().values().filter_map(Weak::upgrade));
    open.iter().any(|it| it.is_behind.load(std::sync::atomic::Ordering::SeqCst))
}

/// All the stores of a node, each in a folder of its own.
pub struct Stores {
    shared: Arc<Shared>,
    _threads: ([Workers; 5], Scrubber),
}

impl Stores {
    /// `segment` follows the number of the WAL's segment that is being written.
    pub fn open(
        folder: PathBuf,
        options: &Options,
        format: Arc<FormatFile>,
        (schedulers, segment): (Schedulers, Arc<AtomicU64>),
        pacer: Arc<Pacer>,
        space: Arc<DiskSpace>,
        reporter: Arc<Reporter>,
    ) -> Result<Stores> {
        file::create_folder(&folder)?;
        let start = |name| Workers::start(name, options.background_threads.max(1), Priority::Low).writing(&folder);
        let workers = [
            start("flush")?,
            start("compact")?,
            Workers::start("mend", 1, Priority::Low).writing(&folder)?,
            Workers::start("read-long", read_ahead::THREADS, Priority::Normal).writing(&folder)?,
            Workers::start("free", 1, Priority::Low).writing(&folder)?,
        ];
        let scrubber = Scrubber::start(schedulers.clone(), options.scrub_period)?;
        let [flushes, compactions, mends, long_reads, frees] = workers.each_ref().map(|workers| workers.queue.clone());
        let shared = Shared {
            folder,
            format,
            options: options.clone(),
            caches: Arc::new(Caches::new(options.memory_bytes / 2)),
            gauges: Arc::new(Gauges { memtable_bytes: 0.into(), segment }),
            schedulers,
            reporter,
            pacer,
            space,
            queues: Queues { flushes, compactions, mends, long_reads, frees, scrubber: scrubber.thread() },
        };
        for path in file::list(&shared.folder)?.iter().filter(|path| path.extension() == Some("old".as_ref())) {
            std::fs::remove_dir_all(path).writing(path)?;
        }
        Ok(Stores { shared: Arc::new(shared), _threads: (workers, scrubber) })
    }

    pub fn list(&self) -> Result<Vec<StoreId>> {
        let parse = |path: &PathBuf| {
            let (group, generation) = path.file_name()?.to_str()?.split_once('-')?;
            Some(StoreId { group: group.parse().ok()?, generation: generation.parse().ok()? })
        };
        let mut ids: Vec<_> = file::list(&self.shared.folder)?.iter().filter_map(parse).collect();
        ids.sort();
        Ok(ids)
    }

    pub fn open_store(&mut self, id: StoreId) -> Result<Opened> {
        let earlier = self.shared.schedulers.lock().unwrap().get(&id).and_then(Weak::upgrade);
        if let Some(earlier) = earlier {
            earlier.wait_until_still();
        }
        let tree = self.shared.empty_tree(id);
        let exists = tree.exists()?;
        let checkpoint = if exists { tree.load()? } else { None };
        let logged = tree.version().logged.or(tree.version().tables().next().is_none().then(Default::default));
        let scheduler = self.shared.add(id, tree);
        if exists {
            scheduler.compact()
        } else {
            scheduler.submit(Task::Create)
        }
        // A value file has been lost, and only a pass can tell whose values it had.
        if scheduler.tree.version().values.values().any(|extent| extent.bytes == 0) {
            scheduler.scrubbing.hurry();
        }
        self.shared.queues.scrubber.unpark();
        Ok(Opened { store: Box::new(TableStore::new(scheduler, self.shared.clone())), checkpoint, logged })
    }

    pub fn meter(&self) -> StoresMeter {
        StoresMeter { schedulers: self.shared.schedulers.clone(), caches: self.shared.caches.clone() }
    }

    /// The bytes in their files, and in the memtables that have yet to begin their flush.
    pub fn usage(&self) -> (u64, u64) {
        let stores = Vec::from_iter(self.shared.schedulers.lock().unwrap().values().filter_map(Weak::upgrade));
        let stored = stores.iter().map(|store| scrubber::progress(store).total_bytes).sum();
        let unflushed = stores.iter().flat_map(|store| [&store.fresh_bytes, &store.waiting_bytes]);
        (stored, unflushed.map(|bytes| bytes.load(Ordering::SeqCst) as u64).sum())
    }

    pub fn read_ahead(&self, wake: impl Fn() + Send + Sync + 'static) -> std::io::Result<ReadAhead> {
        ReadAhead::start(self.shared.schedulers.clone(), wake)
    }

    pub fn early_lookups(&self) -> EarlyLookups {
        EarlyLookups::new(self.shared.schedulers.clone())
    }

    pub fn destroy(&mut self, id: StoreId) {
        let scheduler = self.shared.schedulers.lock().unwrap().remove(&id);
        let (path, reporter) = (self.shared.path(id), self.shared.reporter.clone());
        self.shared.share_memory();
        let (old, mut files) = (path.with_extension("old"), None::<Vec<PathBuf>>);
        let mut remove_next = move || {
            let Some(files) = &mut files else {
                // Renamed first, so that a crash leaves no half of a store under its name.
                let renamed = unless_missing(std::fs::rename(&path, &old)).writing(&path)?;
                files = renamed.map(|()| file::list(&old)).transpose()?;
                return Ok(files.is_some());
            };
            match std::iter::from_fn(|| files.pop()).find(|path| path.is_file()) {
                Some(path) => file::remove(&path).map(|()| true),
                None => std::fs::remove_dir_all(&old).writing(&old).map(|()| false),
            }
        };
        self.shared.queues.compactions.push(Box::new(move || {
            if let Some(scheduler) = scheduler.as_ref().and_then(Weak::upgrade) {
                scheduler.wait_until_still();
            }
            let began = Instant::now();
            // A node that is stopping changes no file.
            while !reporter.has_failed() && reporter.check(remove_next()) == Ok(true) {
                if began.elapsed() >= REMOVAL_TURN {
                    return true;
                }
            }
            false
        }));
    }
}

impl Drop for Stores {
    /// Cuts the running compactions short.
    fn drop(&mut self) {
        let schedulers = self.shared.schedulers.lock().unwrap();
        schedulers.values().filter_map(Weak::upgrade).for_each(|store| store.closed.store(true, Ordering::SeqCst));
    }
}
