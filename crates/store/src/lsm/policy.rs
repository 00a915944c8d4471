//! Chooses which runs to compact.
//!
//! Runs are compacted in tiers: the newest ones, once together they are some times the size of the next. So a byte is
//! rewritten, and a read visits a run, a logarithmic number of times.
//!
//! A point read skips most runs by their filters, so tiers are wide. A scan seeks in every run, so scans earn compactions in
//! narrower tiers, as large as the work that they have lost.

use super::part::Part;
use std::ops::RangeInclusive;

/// Past this many runs in one part, compaction has fallen behind, and the store holds writes back.
pub const MAX_RUNS: usize = 96;

/// A seek in one run takes about as long as compacting this much.
pub const SEEK_BYTES: u64 = 1 << 10;

const WIDTH: u64 = 8;
const SCANNED_WIDTH: u64 = 4;
const WINDOW_SHARE: u64 = 4;

/// For runs of about a full memtable, which hold nearly all new bytes, and whose filters are in memory. Each store draws
/// its own, or evenly loaded ones would all compact at the same moment.
pub const FLUSHED_WIDTHS: RangeInclusive<u64> = 16..=48;

/// How many of the newest runs to compact, given their sizes, newest first.
pub fn due(part: Part, sizes: &[u64], table_bytes: u64, flushed_width: u64) -> Option<usize> {
    match part {
        Part::Verdicts => by_age(sizes, table_bytes),
        _ => by_size(sizes, table_bytes, flushed_width),
    }
}

fn by_size(sizes: &[u64], table_bytes: u64, flushed_width: u64) -> Option<usize> {
    let width = |size| if (table_bytes / 64..table_bytes / 4).contains(&size) { flushed_width } else { WIDTH };
    full_tiers(sizes, width).last().or((sizes.len() > MAX_RUNS).then_some(MAX_RUNS / 2))
}

/// For where every entry expires, oldest first. No run gets more than a share of the window, so each soon goes whole.
fn by_age(sizes: &[u64], table_bytes: u64) -> Option<usize> {
    let most = (sizes.iter().sum::<u64>() / WINDOW_SHARE).max(table_bytes / 16);
    let fits = |&count: &usize| sizes[..count].iter().sum::<u64>() <= most;
    full_tiers(sizes, |_| WIDTH).take_while(fits).last().or((sizes.len() > MAX_RUNS).then_some(MAX_RUNS / 2))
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
        for flush_bytes in [10_000, 600_000, 1 << 20, 3 << 20, 7 << 20] {
            for width in [*FLUSHED_WIDTHS.start(), 32, *FLUSHED_WIDTHS.end()] {
                let (most, rewrites) = grow(flush_bytes, |sizes| by_size(sizes, 32 << 20, width));
                assert!(most < MAX_RUNS * 3 / 4 && rewrites < 4.0, "{flush_bytes}: {most} runs, {rewrites} rewrites");
            }
        }
    }

    #[test]
    fn what_expires_is_seldom_rewritten_and_not_kept_for_long() {
        for (window, most_rewrites) in [(20, 0.0), (200, 1.5), (5_000, 3.5)] {
            // Each run has its size and its last flush.
            let (mut runs, mut rewritten, flushes) = (Vec::<(u64, u64)>::new(), 0, 4 * window);
            for flush in 0..flushes {
                runs.insert(0, (10_000 * (95 + flush * 7 % 11), flush));
                runs.retain(|&(_, last)| last + window > flush);
                while let Some(count) = by_age(&Vec::from_iter(runs.iter().map(|run| run.0)), 32 << 20) {
                    let merged = runs.drain(..count).map(|run| run.0).sum();
                    runs.insert(0, (merged, flush));
                    rewritten += merged;
                }
                let kept = runs.iter().map(|run| run.0).sum::<u64>() / 1_000_000;
                assert!(runs.len() <= MAX_RUNS && kept <= window * 4 / 3, "{window}: {kept} in {} runs", runs.len());
            }
            let rewrites = rewritten as f64 / 1e6 / flushes as f64;
            assert!(rewrites <= most_rewrites, "{window}: {rewrites} rewrites");
        }
    }

    #[test]
    fn scans_get_few_runs_once_they_have_earned_it() {
        assert!(grow(13 << 20, |sizes| for_scans(sizes, u64::MAX)).0 < 20);
        assert_eq!([39, 40, 50].map(|earned| for_scans(&[10; 6], earned)), [None, Some(4), Some(5)]);
    }
}
