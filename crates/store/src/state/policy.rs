//! Chooses which runs to merge.
//!
//! Runs are merged in tiers: the newest ones, once together they are a few times the size of the
//! next. So a byte is rewritten, and a read visits a run, a logarithmic number of times.

use super::run::Run;
use super::table::Summary;
use leasehold_core::rows::Space;
use leasehold_proto::Timestamp;

/// Past this many runs in one space, merging goes before flushing, which holds writes back.
pub const MAX_RUNS: usize = 40;

/// How many of the newest runs to merge, given their sizes, newest first. `whole` says that these
/// are all the runs of the space.
pub fn by_size(space: Space, sizes: &[u64], whole: bool) -> Option<usize> {
    // History is seldom read, and soon expires anyway.
    let width: u64 = if space == Space::History { 8 } else { 4 };
    let mut newer = 0;
    let mut choice = None;
    for (index, &size) in sizes.iter().enumerate() {
        // The newer rows may all replace old ones, so this bounds the space wasted at a half.
        let wasteful = space == Space::Rows && whole && index + 1 == sizes.len() && newer * 2 >= size;
        if index as u64 + 1 >= width && (wasteful || newer + size / 4 >= size * (width - 1)) {
            choice = Some(index + 1);
        }
        newer += size;
    }
    choice.or((sizes.len() > MAX_RUNS).then_some(MAX_RUNS / 2))
}

pub fn all_expired(table: &Summary, horizon: Timestamp) -> bool {
    table.expiring == table.entries && table.last_expiry < horizon
}

/// Whether so much has expired that merging every run pays.
pub fn much_expired(runs: &[Run], horizon: Timestamp) -> bool {
    let tables = || runs.iter().flat_map(|run| &run.tables).map(|table| &table.summary);
    let expired: u64 = tables().filter(|table| table.last_expiry < horizon).map(|table| table.expiring).sum();
    expired * 4 > tables().map(|table| table.entries).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_and_rewrites_stay_logarithmic() {
        for space in Space::ALL {
            let (mut sizes, mut rewritten) = (Vec::new(), 0);
            for flush in 0..10_000 {
                sizes.insert(0, 950 + flush * 37 % 100);
                while let Some(count) = by_size(space, &sizes, true) {
                    let merged = sizes.drain(..count).sum();
                    sizes.insert(0, merged);
                    rewritten += merged;
                }
                assert!(sizes.len() < MAX_RUNS, "{space:?} has {} runs", sizes.len());
            }
            assert!(rewritten < 9 * sizes.iter().sum::<u64>(), "{space:?} rewrote {rewritten}");
        }
    }
}
