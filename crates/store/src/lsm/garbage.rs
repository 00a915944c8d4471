//! Decides when to compact a whole part for the space that it frees, and which value files to empty.
//!
//! Garbage is *hidden* while a table still has its entry, and flushes estimate how much of that there is. A compaction
//! drops the entry. The value is then known to be garbage: its file is longer than what the tables point to. So each
//! compaction empties the files that earlier ones have shown to be worth it.

use super::fitting::Wish;
use super::run::Run;
use super::values::ValueFiles;
use leasehold_proto::Timestamp;
use std::collections::BTreeMap;

/// A compaction must free this fraction of the tables, which it rewrites, and this one of the tables and values together.
const TABLE_SHARE: u64 = 3;
const TOTAL_SHARE: u64 = 6;

/// A file is worth emptying once this fraction of it is garbage.
const FILE_SHARE: u64 = 4;

/// A victim's values are on the disk twice until the compaction ends, so it moves at most about this fraction of all.
pub const MOVED_SHARE: u64 = 8;

/// On a disk that is low, this many times less garbage is worth the work.
const LOW_DISK_EAGERNESS: u64 = 8;

/// Of one value file.
#[derive(Clone, Copy)]
pub struct Usage {
    pub number: u64,
    pub bytes: u64,
    pub live: u64,
}

/// The files that the runs point to, emptiest first.
pub fn usage(runs: &[Run], files: &ValueFiles) -> Vec<Usage> {
    let mut live = BTreeMap::<u64, u64>::new();
    for (file, bytes) in runs.iter().flat_map(Run::tables).flat_map(|table| &table.summary.values) {
        *live.entry(*file).or_default() += bytes;
    }
    let files = live.into_iter().map(|(number, live)| Usage { number, live, bytes: files[&number].bytes.max(live) });
    let mut files = Vec::from_iter(files);
    files.sort_by_key(|file| file.live * 1_000 / file.bytes);
    files
}

/// A file with more than `most_live` bytes to move does not count.
pub fn worth_collecting(
    runs: &[Run],
    mut files: Vec<Usage>,
    (safe_point, expiry): (Timestamp, Timestamp),
    is_low: bool,
    most_live: u64,
) -> Option<Wish> {
    let eagerness = if is_low { LOW_DISK_EAGERNESS } else { 1 };
    let [table_share, total_share, file_share] = [TABLE_SHARE, TOTAL_SHARE, FILE_SHARE].map(|share| share * eagerness);
    let (mut entries, mut table_bytes, mut freed_entries, mut freed_bytes) = (0, 0, 0, 0);
    for table in runs.iter().flat_map(|run| &run.newest).map(|table| &table.summary) {
        (entries, table_bytes) = (entries + table.entries, table_bytes + table.bytes);
        if table.last_expiry < safe_point {
            freed_entries += table.replacing + if table.last_expiry < expiry { table.expiring } else { 0 };
            freed_bytes += table.replaced_bytes;
        }
    }
    let total_bytes = table_bytes + files.iter().map(|file| file.bytes).sum::<u64>();
    files.retain(|file| (file.bytes - file.live) * file_share >= file.bytes && file.live <= most_live);
    freed_bytes += files.iter().map(|file| file.bytes - file.live).sum::<u64>();
    let frees_bytes = freed_bytes * table_share > table_bytes && freed_bytes * total_share > total_bytes;
    (frees_bytes || freed_entries * table_share > entries)
        .then_some(Wish { files, moved_bytes: total_bytes / MOVED_SHARE })
}
