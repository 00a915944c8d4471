//! Chooses which runs to compact.
//!
//! Runs are compacted in tiers: the newest ones, once together they are a few times the size of the
//! next. So a byte is rewritten, and a read visits a run, a logarithmic number of times.

use super::part::Part;
use super::run::Run;
use leasehold_proto::Timestamp;

/// Past this many runs in one part, compaction goes before flushing, which holds writes back.
pub const MAX_RUNS: usize = 64;

/// How many of the newest runs to compact, given their sizes, newest first.
pub fn by_size(part: Part, sizes: &[u64]) -> Option<usize> {
    let width: u64 = if part == Part::Plain { 8 } else { 4 };
    let mut newer = 0;
    let mut choice = None;
    for (index, &size) in sizes.iter().enumerate() {
        if index as u64 + 1 >= width && newer + size / 4 >= size * (width - 1) {
            choice = Some(index + 1);
        }
        newer += size;
    }
    choice.or((sizes.len() > MAX_RUNS).then_some(MAX_RUNS / 2))
}

/// Whether compacting every run would free a third of the entries, or of the bytes.
pub fn much_garbage(runs: &[Run], safe_point: Timestamp, expiry: Timestamp) -> bool {
    let (mut entries, mut bytes, mut freed_entries, mut freed_bytes) = (0, 0, 0, 0);
    for table in runs.iter().flat_map(|run| &run.newest).map(|table| &table.summary) {
        (entries, bytes) = (entries + table.entries, bytes + table.bytes);
        if table.last_expiry < safe_point {
            freed_entries += table.replacing + if table.last_expiry < expiry { table.expiring } else { 0 };
            freed_bytes += table.replaced_bytes;
        }
    }
    freed_entries * 3 > entries || freed_bytes * 3 > bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_and_rewrites_stay_logarithmic() {
        for part in Part::ALL {
            let (mut sizes, mut rewritten) = (Vec::new(), 0);
            for flush in 0..10_000 {
                sizes.insert(0, 950 + flush * 37 % 100);
                while let Some(count) = by_size(part, &sizes) {
                    let merged = sizes.drain(..count).sum();
                    sizes.insert(0, merged);
                    rewritten += merged;
                }
                assert!(sizes.len() < MAX_RUNS, "{part:?} has {} runs", sizes.len());
            }
            assert!(rewritten < 9 * sizes.iter().sum::<u64>(), "{part:?} rewrote {rewritten}");
        }
    }
}
