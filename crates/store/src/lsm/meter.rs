//! Adds up the figures of a node's stores.

use super::part::Part;
use super::run::Run;
use super::table::Caches;
use super::{Schedulers, policy};
use crate::Readings;
use leasehold_proto::META;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::SystemTime;

pub struct StoresMeter {
    pub(super) schedulers: Schedulers,
    pub(super) caches: Arc<Caches>,
}

impl StoresMeter {
    /// `purged_at` is the WAL's.
    pub fn read(&self, purged_at: SystemTime) -> Readings {
        let stores = Vec::from_iter(
            self.schedulers.lock().unwrap().iter().filter_map(|(id, it)| Some((id.group, it.upgrade()?))),
        );
        let cache_bytes = self.caches.bytes();
        let mut sum = Readings { runs: 0, backlog_bytes: 0, memtable_bytes: 0, cache_bytes, purged_at };
        for (group, store) in stores.iter().filter(|(_, store)| store.tree.has_manifest()) {
            let version = store.tree.version();
            sum.memtable_bytes += (store.fresh_bytes.load(SeqCst) + store.waiting_bytes.load(SeqCst)) as u64;
            // The meta group has no rows, and so makes no pass.
            if *group != META {
                sum.purged_at = sum.purged_at.min(version.passes.purge.purged_at);
            }
            for (part, runs) in Part::ALL.into_iter().zip(&version.runs) {
                let sizes = Vec::from_iter(runs.iter().map(Run::bytes));
                let due = policy::due(part, &sizes, store.tree.site.table_bytes, *policy::FLUSHED_WIDTHS.end());
                let waits = |&place: &usize| Some(place) < due || !runs[place].from.is_empty();
                sum.backlog_bytes += (0..runs.len()).filter(waits).map(|place| sizes[place]).sum::<u64>();
                sum.runs = sum.runs.max(runs.len() as u64);
            }
        }
        sum
    }
}
