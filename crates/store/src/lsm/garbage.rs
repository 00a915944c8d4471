//! Decides when to compact a whole part for the space that it frees, and which value files to empty.
//!
//! Garbage is *hidden* while a table still has its entry, and flushes estimate how much of that there is. A compaction
//! drops the entry. The value is then known to be garbage: its file is longer than what the tables point to. So each
//! compaction empties the files that earlier ones have shown to be worth it.

use super::run::Run;
use super::values::ValueFiles;
use crate::space::DiskSpace;
use leasehold_proto::Timestamp;
use std::collections::{BTreeMap, BTreeSet};

/// The numbers of the value files that a compaction empties.
pub type Victims = BTreeSet<u64>;

/// A compaction must free this fraction of the tables, which it rewrites, and this one of the tables and values together.
const TABLE_SHARE: u64 = 3;
const TOTAL_SHARE: u64 = 6;

/// A file is worth emptying once this fraction of it is garbage.
const FILE_SHARE: u64 = 4;

/// A victim's values are on the disk twice until the compaction ends, so it moves at most about this fraction of all, or
/// of the free disk.
const MOVED_SHARE: u64 = 8;

/// On a disk that is low, this many times less garbage is worth the work.
const LOW_DISK_EAGERNESS: u64 = 8;

pub fn worth_collecting(
    runs: &[Run],
    files: &ValueFiles,
    safe_point: Timestamp,
    expiry: Timestamp,
    space: &DiskSpace,
) -> Option<Victims> {
    let eagerness = if space.is_low() { LOW_DISK_EAGERNESS } else { 1 };
    let [table_share, total_share, file_share] = [TABLE_SHARE, TOTAL_SHARE, FILE_SHARE].map(|share| share * eagerness);
    let (mut entries, mut table_bytes, mut freed_entries, mut freed_bytes) = (0, 0, 0, 0);
    for table in runs.iter().flat_map(|run| &run.newest).map(|table| &table.summary) {
        (entries, table_bytes) = (entries + table.entries, table_bytes + table.bytes);
        if table.last_expiry < safe_point {
            freed_entries += table.replacing + if table.last_expiry < expiry { table.expiring } else { 0 };
            freed_bytes += table.replaced_bytes;
        }
    }
    let mut live = BTreeMap::<u64, u64>::new();
    for (file, bytes) in runs.iter().flat_map(Run::tables).flat_map(|table| &table.summary.values) {
        *live.entry(*file).or_default() += bytes;
    }
    let files = live.into_iter().map(|(number, live)| Usage { number, live, bytes: files[&number].bytes.max(live) });
    let mut files: Vec<_> = files.collect();
    let total_bytes = table_bytes + files.iter().map(|file| file.bytes).sum::<u64>();
    files.retain(|file| (file.bytes - file.live) * file_share >= file.bytes);
    freed_bytes += files.iter().map(|file| file.bytes - file.live).sum::<u64>();
    let frees_bytes = freed_bytes * table_share > table_bytes && freed_bytes * total_share > total_bytes;
    let victims = || emptiest(files, total_bytes.min(space.free_bytes()) / MOVED_SHARE);
    (frees_bytes || freed_entries * table_share > entries).then(victims)
}

struct Usage {
    number: u64,
    bytes: u64,
    live: u64,
}

/// At least one.
fn emptiest(mut files: Vec<Usage>, mut room: u64) -> Victims {
    files.sort_by_key(|file| file.live * 1_000 / file.bytes);
    let take = |file: Usage| {
        let had_room = room > 0;
        room = room.saturating_sub(file.live);
        had_room.then_some(file.number)
    };
    files.into_iter().map_while(take).collect()
}
