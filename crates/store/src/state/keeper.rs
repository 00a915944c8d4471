//! Where a store's event loop and its background work meet.
//!
//! Invariant: the event loop never waits for the disk here. The locks that it takes are held only
//! to move a pointer, and the tree has a lock of its own.

use super::allowance::Allowance;
use super::export::Reader;
use super::ingest;
use super::manifest::Runs;
use super::memtable::{Memtable, Writes};
use super::part::Part;
use super::run::{self, Merge, Run};
use super::tree::Tree;
use super::workers::Queue;
use crate::error::Result;
use crate::report::Reporter;
use leasehold_core::machine::Checkpoint;
use leasehold_core::retention::Retention;
use leasehold_core::rows::{Put, Space, StoreError};
use leasehold_proto::Timestamp;
use lsm_tree::Slice;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::Receiver;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

pub enum Order {
    Create,
    /// With the checkpoint's log index and contents, if there is one.
    Flush([Arc<Writes>; 3], Option<(u64, Checkpoint)>),
    Ingest(Receiver<Vec<Put>>),
    Sweep(Part),
    /// Follows a flush, so the tables hold every write that came before it.
    Export(Reader),
    /// Freeing a large index takes a while.
    Free(#[expect(dead_code, reason = "it is here to be dropped")] Vec<Memtable>),
    /// Look for something to merge or drop.
    Tidy,
}

pub struct Keeper {
    tree: Mutex<Tree>,
    /// The orders, and whether a task is queued or running for them.
    orders: Mutex<(VecDeque<Order>, bool)>,
    runs: Mutex<Arc<Runs>>,
    queue: Arc<Queue>,
    pub reporter: Arc<Reporter>,
    /// How many flushes [`Keeper::runs`] includes.
    pub flushed: AtomicU64,
    pub checkpointed: AtomicU64,
    pub retention: Mutex<Retention>,
    /// The bytes that wait to be ingested.
    pub ingesting: AtomicUsize,
    /// How many exports are holding on to tables.
    pub exports: AtomicU64,
    /// A merge is waiting for the allowance.
    postponed: AtomicBool,
    allowance: Arc<Allowance>,
    pub closed: AtomicBool,
    pub fault: OnceLock<StoreError>,
}

impl Keeper {
    pub fn new(tree: Tree, queue: Arc<Queue>, reporter: Arc<Reporter>) -> Keeper {
        Keeper {
            runs: Mutex::new(Arc::new(tree.runs().clone())),
            allowance: tree.allowance.clone(),
            postponed: AtomicBool::new(false),
            tree: Mutex::new(tree),
            orders: Mutex::default(),
            queue,
            reporter,
            flushed: AtomicU64::new(0),
            checkpointed: AtomicU64::new(0),
            retention: Mutex::default(),
            ingesting: AtomicUsize::new(0),
            exports: AtomicU64::new(0),
            closed: AtomicBool::new(false),
            fault: OnceLock::new(),
        }
    }

    pub fn runs(&self) -> Arc<Runs> {
        self.runs.lock().unwrap().clone()
    }

    /// Reads the tables alone.
    pub fn get(&self, part: Part, key: &[u8], at: Timestamp) -> Result<Option<Slice>> {
        run::get(&self.runs()[part as usize], key, at)
    }

    /// Reads the tables alone, and may run past `end`.
    pub fn seek(&self, space: Space, start: &[u8], end: Option<&[u8]>) -> Result<Merge> {
        let runs = self.runs();
        let runs = Part::of_range(space, start, end).iter().flat_map(|&part| &runs[part as usize]);
        Merge::new(runs.map(|run| run.seek(start, end)))
    }

    /// All that the tables have.
    pub fn stream(&self, space: Space) -> Result<Merge> {
        let runs = self.runs();
        let runs = Part::of_range(space, &[], None).iter().flat_map(|&part| &runs[part as usize]);
        Merge::new(runs.flat_map(Run::stream))
    }

    pub fn order(self: &Arc<Self>, order: Order) {
        let mut orders = self.orders.lock().unwrap();
        orders.0.push_back(order);
        let running = std::mem::replace(&mut orders.1, true);
        drop(orders);
        if !running {
            let keeper = self.clone();
            self.queue.push(Box::new(move || keeper.take_turn()));
        }
    }

    pub fn resume_merging(self: &Arc<Self>) {
        if self.postponed.load(SeqCst) && self.allowance.is_left() {
            self.postponed.store(false, SeqCst);
            self.order(Order::Tidy);
        }
    }

    /// Returns once a closed store has stopped touching its folder.
    pub fn wait_until_still(&self) {
        // A fault has been reported already.
        let _ = self.tree.lock().unwrap().end_ingest();
    }

    pub fn fail(&self, fault: StoreError) {
        let _ = self.reporter.check::<()>(Err(self.fault.get_or_init(|| fault).clone()));
    }

    fn take_turn(self: &Arc<Self>) -> bool {
        let mut tree = self.tree.lock().unwrap();
        let stopped = self.closed.load(SeqCst) || self.fault.get().is_some() || self.reporter.has_failed();
        let more = !stopped
            && self.work(&mut tree).unwrap_or_else(|fault| {
                self.fail(fault);
                false
            });
        let mut orders = self.orders.lock().unwrap();
        if stopped {
            orders.0.clear();
        }
        orders.1 = more || !orders.0.is_empty();
        orders.1
    }

    fn work(self: &Arc<Self>, tree: &mut Tree) -> Result<bool> {
        let order = if tree.crowded() { None } else { self.orders.lock().unwrap().0.pop_front() };
        match order {
            Some(Order::Create) => tree.create()?,
            Some(Order::Flush(writes, checkpoint)) => {
                let (index, contents) = checkpoint.unzip();
                tree.flush(&writes, contents.map(Checkpoint::into_bytes))?;
                self.publish(tree);
                self.flushed.fetch_add(1, SeqCst);
                self.checkpointed.fetch_max(index.unwrap_or(0), SeqCst);
            }
            Some(Order::Ingest(batches)) => tree.begin_ingest(|site| ingest::start(site, self.clone(), batches))?,
            Some(Order::Sweep(part)) => tree.sweep(part)?,
            Some(Order::Export(reader)) => reader.start(self.clone())?,
            Some(Order::Free(_) | Order::Tidy) => {}
            None => return self.tidy(tree),
        }
        Ok(true)
    }

    fn tidy(&self, tree: &mut Tree) -> Result<bool> {
        let retention = self.retention.lock().unwrap().clone();
        let changed = tree.tidy(&retention)?;
        if changed {
            self.publish(tree);
        }
        self.postponed.store(!changed && tree.is_merging(), SeqCst);
        let in_use = tree.remove_retired() && self.exports.load(SeqCst) == 0;
        if in_use && !changed {
            // Only a read in progress can be using them.
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(changed || in_use)
    }

    fn publish(&self, tree: &Tree) {
        let runs = Arc::new(tree.runs().clone());
        let _freed_after_unlocking = std::mem::replace(&mut *self.runs.lock().unwrap(), runs);
    }
}
