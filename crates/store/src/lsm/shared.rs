//! What a node's stores have in common, and all that it takes to add one.

use super::Schedulers;
use super::flush_plan::Gauges;
use super::pacer::Pacer;
use super::scheduler::{Queues, Scheduler};
use super::table::Caches;
use super::tree::Tree;
use super::writer::Site;
use crate::Options;
use crate::folder::FormatFile;
use crate::report::Reporter;
use crate::space::DiskSpace;
use leasehold_machine::disk::StoreId;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

/// However many stores share the memory.
const MIN_MEMTABLE_BYTES: usize = 256 << 10;

pub struct Shared {
    pub folder: PathBuf,
    pub format: Arc<FormatFile>,
    pub options: Options,
    pub caches: Arc<Caches>,
    pub gauges: Arc<Gauges>,
    pub schedulers: Schedulers,
    pub reporter: Arc<Reporter>,
    pub pacer: Arc<Pacer>,
    pub space: Arc<DiskSpace>,
    pub queues: Queues,
}

impl Shared {
    pub fn path(&self, id: StoreId) -> PathBuf {
        self.folder.join(format!("{}-{}", id.group, id.generation))
    }

    pub fn empty_tree(&self, id: StoreId) -> Tree {
        Tree::new(Site {
            folder: self.path(id),
            format: self.format.clone(),
            caches: self.caches.clone(),
            table_bytes: self.space.piece_bytes().min(self.options.table_bytes as u64),
            pacer: Some(self.pacer.clone()),
            space: self.space.clone(),
            closed: Arc::default(),
            last_number: Arc::default(),
            spares: Arc::default(),
        })
    }

    pub fn add(&self, id: StoreId, tree: Tree) -> Arc<Scheduler> {
        let purges = crate::purge::Schedule { period: self.options.purge_period };
        let scheduler = Arc::new(Scheduler::new(tree, purges, self.queues.clone(), self.reporter.clone()));
        self.schedulers.lock().unwrap().insert(id, Arc::downgrade(&scheduler));
        self.share_memory();
        scheduler
    }

    /// A quarter of the memory is for one memtable in each store. What overflows that is in the node's budget.
    pub fn share_memory(&self) {
        let share = self.options.memory_bytes / 4 / self.schedulers.lock().unwrap().len().max(1);
        self.gauges.memtable_bytes.store(share.max(MIN_MEMTABLE_BYTES).min(self.options.memtable_bytes), Relaxed);
    }
}
