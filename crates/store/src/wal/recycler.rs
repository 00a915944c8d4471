//! The thread that does the WAL's slow work, so that the writer only ever overwrites and syncs.
//!
//! Invariant: a segment is reused or removed only after a durable record has said that it is not
//! needed, and only after all older ones.
//!
//! A quiet group's few entries would keep old segments for ever, so they are copied forward.

use super::purge::Purge;
use super::segment::{self, Reuse, Segment};
use super::writer::{Message, Move};
use super::{Shared, index, read_chunk};
use crate::error::{At, Result};
use crate::file;
use crate::space::{self, DiskSpace};
use leasehold_machine::rows::StoreError;
use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Receiver, Sender, TryRecvError};
use std::time::Duration;

/// Segments that are ready before the writer wants them.
const SPARES: u64 = 3;

/// The WAL may be this many segments longer than three times what is needed of it.
const SLACK: u64 = 16;

/// Unneeded segments that are kept for reuse, since trimming frees them in bursts.
const KEPT: u64 = 32;

/// Copying is spread out, in pieces of this size with a pause after each.
const MOVE_BYTES: usize = 64 << 10;
const MOVE_PAUSE: Duration = Duration::from_millis(1);

pub struct Recycler {
    pub shared: Arc<Shared>,
    pub segment_bytes: usize,
    /// The numbers of the files that exist.
    pub files: std::ops::Range<u64>,
    pub spares: Sender<Segment>,
    pub writer: Sender<Message>,
    pub nudges: Receiver<()>,
    pub space: Arc<DiskSpace>,
    pub purge: Purge,
}

impl Recycler {
    /// Returns when the writer has.
    pub fn run(&mut self) -> Result<()> {
        let mut moved = None;
        while self.nudges.try_recv() != Err(TryRecvError::Disconnected) {
            index::release_trimmed(&self.shared.index);
            let movable = self.worth_moving().filter(|&number| Some(number) > moved);
            let lacks_spare = self.files.end <= self.shared.newest.load(SeqCst) + SPARES;
            let can_reuse = self.files.start < self.shared.oldest.load(SeqCst);
            if lacks_spare && (can_reuse || self.space.allows_segment(self.segment_bytes)) {
                let reuse = self.take_unneeded(0).filter(|&it| segment::path(&self.shared.folder, it).exists());
                let reuse = reuse.map(|number| Reuse { number, wipe: number < self.purge.fence });
                let spare = Segment::prepare(&self.shared.folder, self.files.end, self.segment_bytes, reuse)?;
                self.files.end += 1;
                let _ = self.spares.send(spare);
            } else if let Some(number) = self.take_unneeded(self.kept()) {
                let path = segment::path(&self.shared.folder, number);
                file::remove(&path)?;
                file::sync_parent(&path)?;
            } else if let Some(number) = movable {
                moved = movable;
                match move_entries(&self.shared, &self.writer, number) {
                    Err(StoreError::Damaged(why)) => self.shared.scrubbing.note_damage(number, &why),
                    moved => moved?,
                }
            } else if lacks_spare && self.space.is_closed() {
                // The writer may be waiting for one.
                break;
            } else {
                self.go_on_purging(lacks_spare);
                if self.kept() < KEPT {
                    self.record_oldest();
                }
                let _ = self.nudges.recv_timeout(space::RETRY);
            }
        }
        Ok(())
    }

    fn kept(&self) -> u64 {
        match self.space.is_low() {
            _ if self.files.start < self.purge.fence => 0,
            true => 1,
            false => KEPT,
        }
    }

    /// The writer leaves a segment only while it has all its spares, which a full disk may not replace.
    fn go_on_purging(&mut self, lacks_spare: bool) {
        let Shared { index, newest, records, purged_entries, .. } = &*self.shared;
        let newest = newest.load(SeqCst);
        let doomed = self.purge.step(index, &self.files, newest);
        *purged_entries.lock().unwrap() = doomed;
        if newest < self.purge.fence && !lacks_spare && records.load(SeqCst) > 0 {
            let _ = self.writer.send(Message::Leave(newest + 1));
        }
    }

    /// Only a later record frees what has been trimmed, and a node that takes no entries writes none.
    fn record_oldest(&self) {
        let newest = self.shared.newest.load(SeqCst);
        let needed = self.shared.index.lock().unwrap().oldest().map_or(newest, |(oldest, _)| oldest);
        if needed > self.shared.oldest.load(SeqCst) {
            let _ = self.writer.send(Message::Leave(newest));
        }
    }

    /// Gives up the oldest file, if more than `keep` are unneeded.
    fn take_unneeded(&mut self, keep: u64) -> Option<u64> {
        if self.files.start + keep >= self.shared.oldest.load(SeqCst) {
            return None;
        }
        // A read that began while the file was needed must end first.
        drop(self.shared.reading.lock());
        self.files.next()
    }

    /// The oldest needed segment, if very little of it is needed, or little of the whole WAL. A busy group that holds
    /// it back is about to take a checkpoint.
    fn worth_moving(&self) -> Option<u64> {
        let index = self.shared.index.lock().unwrap();
        let (oldest, live) = index.oldest()?;
        let (behind, bytes) = (self.shared.newest.load(SeqCst) - oldest, self.segment_bytes as u64);
        let wasteful = index.live_bytes() * 3 < behind.saturating_sub(SLACK) * bytes;
        let is_in_the_way =
            self.space.spared_segments(self.segment_bytes).is_some_and(|it| behind >= it.min(SPARES + 1));
        (behind > SPARES && live < bytes / 256 || is_in_the_way && live < bytes / 3 || wasteful).then_some(oldest)
    }
}

/// Has the writer copy forward the entries that are needed of a segment. It goes on past damage, and then reports that.
pub fn move_entries(shared: &Shared, writer: &Sender<Message>, segment: u64) -> Result<()> {
    let path = segment::path(&shared.folder, segment);
    let (file, index) = (File::open(&path).reading(&path)?, &shared.index);
    let (groups, mut moves, mut bytes) = (index.lock().unwrap().groups_in(segment), Vec::new(), 0);
    let mut outcome = Ok(());
    for (group, lowest) in groups {
        for (first, chunk) in index::each_chunk(index, group, lowest).filter(|(_, it)| it.segment == segment) {
            let encoded = match read_chunk(&file, &path, &chunk) {
                Err(damage @ StoreError::Damaged(_)) => {
                    outcome = Err(damage);
                    continue;
                }
                encoded => encoded?,
            };
            bytes += encoded.len();
            let end = (chunk.offset + chunk.bytes) as usize;
            moves.push(Move { group, indexes: first..chunk.last + 1, encoded, segment, end });
            if bytes >= MOVE_BYTES {
                bytes = 0;
                let _ = writer.send(Message::Move(std::mem::take(&mut moves)));
                std::thread::sleep(MOVE_PAUSE);
            }
        }
    }
    let _ = writer.send(Message::Move(moves));
    outcome
}
