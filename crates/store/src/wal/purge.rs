//! The WAL's part in a [purge](crate::purge).
//!
//! Invariant: when a pass ends, every segment has been zeroed since the entries from before the pass were trimmed.
//!
//! Trimming comes first, since entries that are still needed may be copied forward. The time at which the last whole pass
//! began is the modification time of an empty file, so noting it needs no room.

use super::index::{self, Index};
use crate::folder::FormatFile;
use crate::purge::Schedule;
use leasehold_proto::GroupId;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

/// After a start, the replicas have opened their stores by then, and said whether they are behind.
const SETTLING: Duration = Duration::from_secs(60);

/// The last entry of each group that is to be trimmed.
pub type Doomed = BTreeMap<GroupId, u64>;

enum Stage {
    Idle,
    Trimming(Doomed),
    /// The segments below the fence.
    Retiring,
}

pub struct Purge {
    schedule: Schedule,
    stamp: Arc<FormatFile>,
    /// Whether any replica may yet be sent old entries.
    is_behind: Box<dyn Fn() -> bool + Send>,
    began: SystemTime,
    stage: Stage,
    /// No entry that the stage dooms is younger than this. While it is idle: no replica has been seen behind since.
    since: Instant,
    /// Segments below this one are to be left, and then zeroed or removed.
    pub fence: u64,
}

pub fn purged_at(stamp: &FormatFile) -> SystemTime {
    stamp.file.metadata().and_then(|about| about.modified()).unwrap_or(SystemTime::UNIX_EPOCH)
}

impl Purge {
    pub fn new(schedule: Schedule, stamp: Arc<FormatFile>, is_behind: Box<dyn Fn() -> bool + Send>) -> Purge {
        Purge {
            schedule,
            began: purged_at(&stamp),
            stamp,
            is_behind,
            stage: Stage::Idle,
            since: Instant::now(),
            fence: 0,
        }
    }

    /// `files` are the segments that exist, and `newest` is being written.
    pub fn step(&mut self, index: &Mutex<Index>, files: &Range<u64>, newest: u64) -> Doomed {
        match &mut self.stage {
            Stage::Idle if !self.schedule.is_due(self.began) => {}
            Stage::Idle if (self.is_behind)() => self.since = Instant::now(),
            Stage::Idle if self.since.elapsed() >= SETTLING.min(self.schedule.grace()) => {
                (self.began, self.since) = (SystemTime::now(), Instant::now());
                self.stage = Stage::Trimming(index.lock().unwrap().last_indexes());
            }
            Stage::Idle => {}
            Stage::Retiring if newest < self.fence => self.since = Instant::now(),
            Stage::Retiring if files.start >= self.fence => {
                if let Err(error) = self.stamp.file.set_modified(self.began) {
                    tracing::warn!("cannot set the time of the data folder's format file: {error}");
                }
                self.stage = Stage::Idle;
            }
            _ if self.since.elapsed() < self.schedule.grace() => {}
            Stage::Retiring => return index::last_entries_before(index, self.fence),
            Stage::Trimming(doomed) => {
                let index = index.lock().unwrap();
                doomed.retain(|&group, last| index.chunks(group, 0, *last + 1).next().is_some());
                if !doomed.is_empty() {
                    return doomed.clone();
                }
                (self.stage, self.fence, self.since) = (Stage::Retiring, files.end, Instant::now());
            }
        }
        Doomed::new()
    }
}
