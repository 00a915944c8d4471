//! The metrics of a node's disk work and memory.

use leasehold_shard::LockBudget;
use leasehold_store::{DataFolder, Meter};
use prometheus::{Histogram, HistogramOpts, exponential_buckets};
use std::time::UNIX_EPOCH;

pub struct Resources {
    pub syncs: Histogram,
    disk: Meter,
    locks: LockBudget,
}

impl Resources {
    pub fn new(disk: &DataFolder, locks: LockBudget) -> Resources {
        let buckets = exponential_buckets(625e-7, 2.0, 18).expect("the buckets grow");
        let options = HistogramOpts::new("log_sync_seconds", "One write to the node's log, until it is durable");
        let syncs = Histogram::with_opts(options.buckets(buckets)).expect("the name is valid");
        Resources { syncs: syncs.clone(), disk: disk.meter(move |took| syncs.observe(took.as_secs_f64())), locks }
    }

    /// Each with its name and its help.
    pub fn gauges(&self) -> Vec<(&'static str, &'static str, u64)> {
        let disk = self.disk.read();
        let purged_at = disk.purged_at.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let mut gauges = vec![
            ("compaction_backlog_bytes", "Tables that are being merged, or are due to be", disk.backlog_bytes),
            ("compaction_runs", "The most sorted runs in a store. Past 96, writes are held back", disk.runs),
            (
                "purge_timestamp_seconds",
                "Rows whose history had ended by this Unix time have left the files",
                purged_at,
            ),
            ("memtable_bytes", "Writes in memory that wait for a flush", disk.memtable_bytes),
            ("block_cache_bytes", "Blocks, filters and indexes of tables in memory", disk.cache_bytes),
            ("lock_bytes", "Memory for locks and open transactions", self.locks.used() as u64),
            ("lock_free_bytes", "What is left of the memory for those", self.locks.free() as u64),
        ];
        gauges.extend(resident_bytes().map(|bytes| ("resident_bytes", "The process's resident memory", bytes)));
        gauges
    }
}

/// Only on Linux.
fn resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"))?;
    Some(kib.trim().parse::<u64>().ok()? << 10)
}
