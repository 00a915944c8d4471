//! Reads out a store's rows, or those of some ranges, for a snapshot or a mend.
//!
//! Invariant: outside the holes that it names, the batches have every version that a read may need, and no later write. Inside
//! one, a key has its newest versions with none left out between them, or it has none.
//!
//! It starts after a flush, so it needs the tables alone, and it runs on a thread of its own, a few batches ahead of the
//! event loop. A whole store is read past the block cache, which stays with the rows that transactions use. Tables that are
//! compacted meanwhile stay on the disk until it has passed them, and value files until it ends.

use super::cursor::{Loss, Merge};
use super::fork::is_foreign;
use super::part::Part;
use super::ranges::{self, Range};
use super::scheduler::Scheduler;
use super::table::Probe;
use super::values::ValueReader;
use super::version::Version;
use crate::error::{Result, unless_damaged};
use crate::os;
use bytes::BytesMut;
use leasehold_machine::holes::{self, Batch};
use leasehold_machine::range_set::RangeSet;
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::{Hole, NEWEST, Put, Space, StoreError};
use leasehold_proto::Slots;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, TryRecvError, sync_channel};
use std::task::Poll;

const BATCHES_AHEAD: usize = 8;

pub struct Reader {
    /// `None` follows the last.
    batches: SyncSender<Result<Option<Batch>>>,
    batch_bytes: usize,
    ranges: Option<RangeSet>,
}

/// Dropping it ends the thread.
pub struct Batches(Receiver<Result<Option<Batch>>>);

pub fn pair(ranges: Option<RangeSet>, batch_bytes: usize) -> (Reader, Batches) {
    let (batches, receiver) = sync_channel(BATCHES_AHEAD);
    (Reader { batches, batch_bytes, ranges }, Batches(receiver))
}

impl Reader {
    /// In the flusher's turn, so before the next flush.
    pub fn start(self, scheduler: Arc<Scheduler>) -> Result<()> {
        let version = scheduler.tree.version();
        let run = move || {
            let end = scheduler.reporter.check(scheduler.holding_files(|| self.read(&scheduler, version)));
            let _ = self.batches.send(end.map(|()| None));
        };
        os::spawn_in_background("export", run).map(drop)
    }

    fn read(&self, scheduler: &Arc<Scheduler>, version: Arc<Version>) -> Result<()> {
        let retention = scheduler.retention.lock().unwrap().clone();
        let ranges = self.ranges.as_ref().map_or(vec![None], |ranges| ranges.iter().map(Some).collect());
        // The last range lets go of the version, so that a table can go once it has been passed.
        let versions = std::iter::repeat_n(version, ranges.len());
        let (mut batch, mut bytes) = (Batch::default(), 0);
        let send = |batch: Batch| {
            if !batch.holes.is_empty() {
                scheduler.examine();
            }
            batch == Batch::default() || self.batches.send(Ok(Some(batch))).is_ok()
        };
        let mut buffer = BytesMut::new();
        for (range, version) in ranges.into_iter().zip(versions) {
            let mut rows = Rows::new(&version, range, retention.clone())?;
            drop(version);
            loop {
                bytes += rows.add_to(&mut batch, &mut buffer, self.batch_bytes - bytes)?;
                if bytes < self.batch_bytes {
                    break;
                } else if !send(std::mem::take(&mut batch)) {
                    return Ok(());
                }
                bytes = 0;
            }
        }
        send(batch);
        Ok(())
    }
}

impl holes::Batches for Batches {
    fn next_batch(&mut self) -> Poll<Result<Option<Batch>>> {
        match self.0.try_recv() {
            Ok(batch) => Poll::Ready(batch),
            Err(TryRecvError::Empty) => Poll::Pending,
            Err(TryRecvError::Disconnected) => {
                Poll::Ready(Err(StoreError::Damaged("it stopped before it was read out".into())))
            }
        }
    }
}

/// All the versions that can be read, in the runs and in the remains of holes.
pub struct Rows {
    spaces: VecDeque<(Space, Merge)>,
    values: ValueReader,
    retention: Retention,
    owned: Option<Arc<Slots>>,
    /// Those of the merge that it has not passed.
    losses: Vec<Loss>,
    /// Not yet in a batch.
    holes: Vec<Hole>,
    /// A version of the merge's last key is lost, so no older one may follow.
    is_key_cut_short: bool,
}

impl Rows {
    pub fn new(version: &Version, range: Option<&Hole>, retention: Retention) -> Result<Rows> {
        let bounds = range.map(|hole| hole.start.clone()..hole.end.clone());
        let (mut spaces, mut holes) = (VecDeque::new(), Vec::new());
        for space in Space::ALL {
            let mut cursors = Vec::new();
            let is_wanted = |part: &Part| part.space() == space && range.is_none_or(|hole| hole.part == *part);
            for part in Part::ALL.into_iter().filter(is_wanted) {
                cursors.extend(version.runs[part as usize].iter().flat_map(|run| run.salvage(part, bounds.as_ref())));
                let all = &version.holes[part as usize];
                for hole in all.from(bounds.as_ref().map_or(&[][..], |it| &it.start)) {
                    let within = bounds.as_ref().map_or(hole.range.clone(), |it| ranges::overlap(it, &hole.range));
                    if within.is_empty() {
                        break;
                    }
                    cursors.extend(hole.remains.iter().flat_map(|run| run.salvage(part, Some(&within))));
                    holes.extend(hole.is_bottomless.then(|| hole_in(part, within)));
                }
            }
            spaces.push_back((space, Merge::new(cursors.into_iter())?));
        }
        let (values, owned) = (ValueReader::new(version.values.clone()), version.owned.clone());
        Ok(Rows { spaces, values, retention, owned, losses: Vec::new(), holes, is_key_cut_short: false })
    }

    pub fn batch(&mut self, batch_bytes: usize) -> Result<Option<Batch>> {
        let mut batch = Batch::default();
        self.add_to(&mut batch, &mut BytesMut::new(), batch_bytes)?;
        Ok(Some(batch).filter(|batch| *batch != Batch::default()))
    }

    /// Returns how many bytes it has added, which is less than `batch_bytes` only at the end. The rows share one buffer, so
    /// the loop has little to free.
    fn add_to(
        &mut self,
        Batch { puts, holes }: &mut Batch,
        buffer: &mut BytesMut,
        batch_bytes: usize,
    ) -> Result<usize> {
        let mut bytes = 0;
        buffer.reserve(batch_bytes);
        let mut copy = |part: &[u8]| {
            buffer.extend_from_slice(part);
            buffer.split().freeze()
        };
        while bytes < batch_bytes
            && let Some((space, merge)) = self.spaces.front_mut()
        {
            let (space, age) = (*space, merge.age());
            let entry = merge.advance()?;
            for loss in merge.losses.drain(..) {
                bytes += loss.range.start.len() + loss.range.end.len();
                self.holes.push(hole_in(loss.part, loss.range.clone()));
                self.losses.push(loss);
            }
            let Some(entry) = entry else {
                self.spaces.pop_front();
                self.losses.clear();
                continue;
            };
            self.is_key_cut_short &= entry.replaced.is_some();
            self.losses.retain(|loss| *loss.range.end > *entry.key());
            // A run that has older versions of a key also has its newest, so only the loss of that hides a key altogether.
            let may_hide = |loss: &&Loss| loss.age <= age && (loss.has_newest || entry.replaced.is_some());
            for loss in self.losses.iter().filter(may_hide) {
                self.is_key_cut_short = self.is_key_cut_short || may_have_had(loss, space, entry.key())?;
            }
            if self.is_key_cut_short || is_foreign(&self.owned, space, entry.key()) {
                continue;
            }
            match unless_damaged(self.values.value(&entry))? {
                Some(value) => puts.push(Put { space, key: copy(entry.key()), value: copy(value) }),
                None if entry.replaced.is_some_and(|at| !self.retention.needs(entry.version, at)) => continue,
                None => {
                    self.holes.push(Hole::of_key(space, entry.key()));
                    self.is_key_cut_short = true;
                }
            }
            bytes += entry.key().len() + puts.last().filter(|_| !self.is_key_cut_short).map_or(1, |it| it.value.len());
        }
        holes.append(&mut self.holes);
        Ok(bytes)
    }
}

/// The damaged table's filter shows that it had none of most keys.
fn may_have_had(loss: &Loss, space: Space, key: &[u8]) -> Result<bool> {
    let is_inside = loss.part == Part::of(space, key) && ranges::contains(&loss.range, key);
    Ok(is_inside && !matches!(unless_damaged(loss.table.get(&Probe::new(key, NEWEST)))?, Some(None)))
}

pub fn hole_in(part: Part, Range { start, end }: Range) -> Hole {
    Hole { part, start, end }
}
