//! Reads the needed segments from the disk once in a period, and retires those that are damaged.
//!
//! Invariant: a pass ends only once a restart would need no segment in which it has found damage.
//!
//! A running node has in memory all that its WAL says, so damage costs nothing until the next start. The writer leaves the
//! damaged segment, and the entries that still read there or in an older one are copied forward, since an absent peer may need
//! them. Each replica with entries that are left takes a checkpoint and trims them.

use super::segment::Contents;
use super::writer::Message;
use super::{Shared, index, recycler};
use crate::error::{Result, unless_damaged};
use crate::lsm::Pacer;
use crate::space::DiskSpace;
use leasehold_machine::holes::LogScrub;
use leasehold_machine::rows::StoreError;
use leasehold_proto::GroupId;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::mpsc::{Sender, sync_channel};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

const BYTES_PER_SEC: f64 = (8 << 20) as f64;
const HURRIED_BYTES_PER_SEC: f64 = (400 << 20) as f64;

/// While it waits for the replicas to trim.
const POLL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Scrubbing {
    /// How many hurried passes have been asked for, and how many of those calls the last pass to end had seen.
    pub asked: AtomicU64,
    ended: AtomicU64,
    found: AtomicU64,
    /// The segments below this one are to be retired.
    sound_from: AtomicU64,
    /// Each group's last entry in those.
    doomed: Mutex<BTreeMap<GroupId, u64>>,
    pub stop: AtomicBool,
    pub thread: std::sync::OnceLock<thread::Thread>,
}

impl Scrubbing {
    pub fn wake(&self) {
        self.thread.get().inspect(|thread| thread.unpark());
    }

    pub fn note_damage(&self, segment: u64, why: &str) {
        if self.sound_from.fetch_max(segment + 1, SeqCst) <= segment {
            tracing::error!("{why}; the replicas take checkpoints, so that it is no longer needed");
            self.found.fetch_add(1, SeqCst);
        }
        self.wake();
    }

    fn is_hurried(&self) -> bool {
        self.ended.load(SeqCst) < self.asked.load(SeqCst)
    }

    pub fn progress(&self, group: GroupId) -> LogScrub {
        let doomed_through = self.doomed.lock().unwrap().get(&group).copied();
        LogScrub { is_hurried: self.is_hurried(), found: self.found.load(SeqCst), doomed_through, purged_through: None }
    }
}

pub struct Scrubber {
    pub shared: Arc<Shared>,
    pub writer: Sender<Message>,
    pub pacer: Arc<Pacer>,
    pub space: Arc<DiskSpace>,
    pub period: Duration,
}

impl Scrubber {
    pub fn run(&self) -> Result<()> {
        // A start has read all that is needed.
        let (scrubbing, mut checked_at, mut begun) = (&self.shared.scrubbing, Instant::now(), 0);
        let mut rescued = 0;
        scrubbing.thread.get_or_init(thread::current);
        while !scrubbing.stop.load(SeqCst) {
            let asked = scrubbing.asked.load(SeqCst);
            if begun < asked || checked_at.elapsed() >= self.period {
                self.check()?;
                (checked_at, begun) = (Instant::now(), asked);
            }
            if self.retire(&mut rescued)? {
                scrubbing.ended.store(begun, SeqCst);
                thread::park_timeout(self.period.saturating_sub(checked_at.elapsed()));
            } else {
                thread::park_timeout(POLL);
            }
        }
        Ok(())
    }

    /// Every record that is durable now must be there. Later ones may be read while they are written.
    fn check(&self) -> Result<()> {
        let Shared { folder, records, oldest, newest, scrubbing, .. } = &*self.shared;
        let (records, mut next) = (records.load(SeqCst), None);
        let segments = oldest.load(SeqCst)..=newest.load(SeqCst);
        for number in segments.clone().filter(|_| records > 0) {
            let (mut is_whole, first) = (true, next);
            let read = Contents::read_from_disk(folder, number, |bytes| self.pace(bytes)).and_then(|contents| {
                contents.records(|record, _| {
                    is_whole &= next.replace(record.head.serial + 1).is_none_or(|it| it == record.head.serial);
                    Ok(())
                })
            });
            let is_last = next >= Some(records);
            let why = match read {
                _ if scrubbing.stop.load(SeqCst) => break,
                Err(error @ StoreError::Fatal(_)) => return Err(error),
                Err(StoreError::Damaged(why)) if !is_last => why,
                _ if is_whole && is_last => break,
                _ if is_whole && next != first && number < *segments.end() => continue,
                _ => format!("{} lacks records in or just before segment {number}", folder.display()),
            };
            // It may have been recycled meanwhile.
            if number >= oldest.load(SeqCst) {
                scrubbing.note_damage(number, &why);
            }
            next = None;
        }
        Ok(())
    }

    /// Returns whether to go on.
    fn pace(&self, bytes: usize) -> bool {
        let scrubbing = &self.shared.scrubbing;
        let rate = if scrubbing.is_hurried() { HURRIED_BYTES_PER_SEC } else { BYTES_PER_SEC };
        thread::sleep(Duration::from_secs_f64(bytes as f64 / rate).max(self.pacer.pause()));
        !scrubbing.stop.load(SeqCst)
    }

    /// One step. Returns whether no damaged segment is needed. Those below `rescued` have had their entries copied.
    fn retire(&self, rescued: &mut u64) -> Result<bool> {
        let Shared { index, oldest, newest, scrubbing, .. } = &*self.shared;
        let sound_from = scrubbing.sound_from.load(SeqCst);
        let is_done = oldest.load(SeqCst) >= sound_from;
        let mut doomed = BTreeMap::new();
        // A disk that is short of room may have no new segment until these are trimmed.
        if !is_done && (newest.load(SeqCst) >= sound_from || self.space.is_low()) {
            let segments = std::mem::replace(rescued, sound_from).max(oldest.load(SeqCst))..sound_from;
            for segment in segments.take_while(|_| !self.space.is_low() && !scrubbing.stop.load(SeqCst)) {
                unless_damaged(recycler::move_entries(&self.shared, &self.writer, segment))?;
                let (fence, passed) = sync_channel(0);
                let _ = self.writer.send(Message::Fence(fence));
                let _ = passed.recv();
            }
            doomed = index::last_entries_before(index, sound_from);
        }
        if !is_done && (doomed.is_empty() || newest.load(SeqCst) < sound_from) {
            let _ = self.writer.send(Message::Leave(sound_from));
        }
        *scrubbing.doomed.lock().unwrap() = doomed;
        Ok(is_done)
    }
}
