//! Chooses which runs to compact.
//!
//! Runs are compacted in tiers: the newest ones, once together they are some times the size of the next. So a byte is
//! rewritten, and a read visits a run, a logarithmic number of times.
//!
//! A point read skips most runs by their filters, so tiers are wide. A scan seeks in every run, so scans earn compactions in
//! narrower tiers, as large as the work that they have lost.

use super::run::Run;
use leasehold_proto::Timestamp;
use std::ops::RangeInclusive;

/// Past this many runs in one part, compaction goes before flushing, which holds writes back.
pub const MAX_RUNS: usize = 96;

/// A seek in one run takes about as long as compacting this much.
pub const SEEK_BYTES: u64 = 1 << 10;

const WIDTH: u64 = 8;
const SCANNED_WIDTH: u64 = 4;

/// For runs of about a full memtable, which hold nearly all new bytes, and whose filters are in memory. Each store draws
/// its own, or evenly loaded ones would all compact at the same moment.
pub const FLUSHED_WIDTHS: RangeInclusive<u64> = 16..=48;

/// How many of the newest runs to compact, given their sizes, newest first.
pub fn by_size(sizes: &[u64], table_bytes: u64, flushed_width: u64) -> Option<usize> {
    let width = |size| if (table_bytes / 16..table_bytes).contains(&size) { flushed_width } else { WIDTH };
    full_tiers(sizes, width).last().or((sizes.len() > MAX_RUNS).then_some(MAX_RUNS / 2))
}

/// The same, if scans have `earned` as many bytes as those runs have.
pub fn for_scans(sizes: &[u64], earned: u64) -> Option<usize> {
    full_tiers(sizes, |_| SCANNED_WIDTH).take_while(|&count| sizes[..count].iter().sum::<u64>() <= earned).last()
}

/// Each count of the newest runs that together are about `width` times the size of the last.
fn full_tiers(sizes: &[u64], width: impl Fn(u64) -> u64) -> impl Iterator<Item = usize> {
    let mut total = 0;
    (1..).zip(sizes).filter_map(move |(count, &size)| {
        total += size;
        (count as u64 >= width(size) && total + size / 4 >= size * width(size)).then_some(count)
    })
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

    /// The most runs, and how often a byte has been rewritten, after 2,500 flushes. At 13 MB each they make a full shard.
    fn grow(flush_bytes: u64, choose: impl Fn(&[u64]) -> Option<usize>) -> (usize, f64) {
        let (mut sizes, mut most, mut rewritten) = (Vec::new(), 0, 0);
        for flush in 0..2_500 {
            sizes.insert(0, flush_bytes / 100 * (95 + flush * 7 % 11));
            while let Some(count) = choose(&sizes) {
                let merged = sizes.drain(..count).sum();
                sizes.insert(0, merged);
                rewritten += merged;
            }
            most = most.max(sizes.len());
        }
        (most, rewritten as f64 / sizes.iter().sum::<u64>() as f64)
    }

    #[test]
    fn runs_and_rewrites_stay_logarithmic() {
        for flush_bytes in [10_000, 1 << 20, 3 << 20, 13 << 20] {
            for width in [*FLUSHED_WIDTHS.start(), 32, *FLUSHED_WIDTHS.end()] {
                let (most, rewrites) = grow(flush_bytes, |sizes| by_size(sizes, 32 << 20, width));
                assert!(most < MAX_RUNS * 3 / 4 && rewrites < 4.0, "{flush_bytes}: {most} runs, {rewrites} rewrites");
            }
        }
    }

    #[test]
    fn scans_get_few_runs_once_they_have_earned_it() {
        assert!(grow(13 << 20, |sizes| for_scans(sizes, u64::MAX)).0 < 20);
        assert_eq!([39, 40, 50].map(|earned| for_scans(&[10; 6], earned)), [None, Some(4), Some(5)]);
    }
}
