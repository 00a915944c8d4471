//! A store's part in a [purge](crate::purge): it collects garbage however little there is.
//!
//! Invariant: a value file from before a pass takes no more values and is not reused. So when no table has expired entries,
//! and each such file that is left is all live, nothing is left of what had expired.
//!
//! A store without garbage is not rewritten. The remains of holes stay until they are mended.

use super::fitting::Wish;
use super::garbage::{self, MOVED_SHARE};
use super::part::Part;
use super::run::Run;
use super::tree::Tree;
use super::version::Version;
use crate::error::Result;
use crate::purge::{Schedule, age};
use leasehold_proto::Timestamp;
use serde::{Deserialize, Serialize};
use std::time::SystemTime;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Purge {
    /// When the last pass began, and the last that has ended.
    pub began: SystemTime,
    pub purged_at: SystemTime,
    pub safe_point: Timestamp,
    /// The number of the last file from before it.
    pub fence: u64,
    /// For each part.
    pub is_pending: [bool; 3],
}

impl Default for Purge {
    fn default() -> Purge {
        Purge::as_of(SystemTime::UNIX_EPOCH)
    }
}

impl Purge {
    pub fn as_of(time: SystemTime) -> Purge {
        // An earlier time cannot be stored.
        let time = time.max(SystemTime::UNIX_EPOCH);
        Purge { began: time, purged_at: time, safe_point: Timestamp::NONE, fence: 0, is_pending: [false; 3] }
    }

    /// A pass that lacks the room for one file does not hold the next up for ever.
    pub fn is_due(&self, schedule: Schedule) -> bool {
        if self.is_pending.contains(&true) { age(self.began) >= schedule.period } else { schedule.is_due(self.began) }
    }

    /// Unless another pass has begun since `pass`.
    pub fn end(&mut self, part: Part, pass: &Purge) {
        self.is_pending[part as usize] &= self.began != pass.began;
        if !self.is_pending.contains(&true) {
            self.purged_at = self.began;
        }
    }
}

/// If it is due. For the flusher, which thus is writing no file.
pub fn begin(tree: &Tree, schedule: Schedule, safe_point: Timestamp) -> Result<()> {
    if !tree.version().passes.purge.is_due(schedule) {
        return Ok(());
    }
    let (began, fence) = (Purge::as_of(SystemTime::now()).began, tree.site.spares.fence_off(&tree.site.last_number)?);
    tree.commit(None, |version| {
        version.passes.purge = Purge { began, safe_point, fence, is_pending: [true; 3], ..version.passes.purge }
    })
}

/// What is left to do in a part. `is_swept` if all of it has been compacted during the pass.
pub fn wish(version: &Version, part: Part, safe_point: Timestamp, is_swept: bool) -> Option<Wish> {
    let runs = &version.runs[part as usize];
    let has_expired = |run: &Run| !run.cuts.is_empty() || run.tables().any(|it| it.summary.first_expiry < safe_point);
    if runs.iter().any(|run| !run.from.is_empty() || !is_swept && has_expired(run)) {
        return Some(Wish { files: Vec::new(), moved_bytes: 0 });
    }
    let mut files = garbage::usage(runs, &version.values);
    let moved_bytes = files.iter().map(|file| file.live).sum::<u64>() / MOVED_SHARE;
    // One that was reused may be longer than what has been written to it since.
    let length = |number| version.values[&number].file.path.metadata().map_or(0, |about| about.len());
    files.retain(|file| file.number <= version.passes.purge.fence && length(file.number) > file.live);
    files.sort_by_key(|file| file.live);
    (!files.is_empty()).then_some(Wish { files, moved_bytes })
}
