//! Saves what a [retired](super::retired) store has of a replica's lost rows, so that the rest of that store can go.
//!
//! Invariant: a replica releases a retired store only once every version that this has in its holes is durable in another store.
//!
//! Ann's order is lost on two replicas. The third has it as it was before an absence, and nothing shows that it is unchanged. When
//! a snapshot replaces that store, the order is copied into a *remnant*: a store with an empty checkpoint, which no call reads.
//! The rows that were deleted meanwhile are not, unless they lie in a hole too.
//!
//! A remnant is itself retired. So it is looked at again when holes have closed and after a restart, and goes once its rows have
//! been mended or given up. A store that cannot be copied stays whole for as long.

use super::retired::Unsaved;
use crate::exec::{Executor, OVERLOAD_BYTES, State};
use crate::io::Io;
use leasehold_machine::disk::{Store, StoreId};
use leasehold_machine::holes::{Batch, Batches};
use leasehold_machine::range_set::RangeSet;
use leasehold_machine::rows::{Part, Put, StoreError};
use leasehold_proto::{FreeSpace, GroupId};
use std::task::{Poll, ready};

#[derive(Default)]
pub struct OlderCopies {
    /// The retired stores that it has not released, each with the holes that it is kept for.
    kept: Vec<(StoreId, RangeSet)>,
    copying: Option<Copying>,
}

impl OlderCopies {
    pub fn is_copying(&self) -> bool {
        self.copying.is_some()
    }

    pub fn keeps_any(&self) -> bool {
        !self.kept.is_empty()
    }

    /// `lost`: those of its holes that no peer is filling.
    pub fn poll(&mut self, io: &mut Io, group: GroupId, exec: &mut Executor, lost: &RangeSet) {
        let awaiting = io.stores.awaiting(io, group);
        self.kept.retain(|(id, _)| awaiting.contains(id));
        if self.copying.as_ref().is_some_and(|it| !awaiting.contains(&it.from)) {
            self.stop(io);
        }
        if awaiting.is_empty() || !exec.releases_old_store() {
            return;
        }
        let Some(state) = exec.state() else {
            return awaiting.into_iter().for_each(|id| io.stores.release(io, id, group));
        };
        if !state.is_durable() || !state.has_replayed() || state.store.is_examining() {
            return;
        }
        let holes = RangeSet::from_iter(state.store.holes());
        if holes.is_empty() {
            self.stop(io);
            self.kept.clear();
            return awaiting.into_iter().for_each(|id| io.stores.release(io, id, group));
        }
        self.kept.retain(|(_, then)| holes != *lost || then.without(&holes).is_empty());
        if io.room >= FreeSpace::Full {
            return;
        }
        for id in awaiting.into_iter().filter(|id| self.kept.iter().all(|(kept, _)| kept != id)) {
            if self.copying.is_none() {
                self.copying = io.stores.borrow(id).map(|unsaved| Copying::new(id, unsaved, holes.clone()));
            }
        }
        let Some(copying) = &mut self.copying else { return };
        let Poll::Ready(end) = copying.poll(io, group, state) else { return io.poll_soon(group) };
        let (from, has_more_holes) = (copying.from, !holes.without(&copying.holes).is_empty());
        match end {
            Ok(()) if has_more_holes => self.stop(io),
            Ok(()) => {
                for (id, store) in std::mem::take(&mut copying.remnants) {
                    drop(store);
                    io.tell(group, format!("keeps older copies of damaged rows, in store {group}-{}", id.generation));
                    self.kept.push((id, copying.holes.clone()));
                    io.stores.note(id, state.layout());
                    io.stores.retire(io, id);
                }
                self.stop(io);
                io.stores.release(io, from, group);
            }
            Err(error) => {
                match error {
                    StoreError::Fatal(why) => io.disk.stop(&why),
                    _ => io.tell(group, format!("keeps an old store that it cannot read, for its lost rows: {error}")),
                }
                self.kept.push((from, holes));
                self.stop(io);
            }
        }
    }

    /// Drops a copy that is under way.
    pub fn stop(&mut self, io: &Io) {
        let Some(Copying { from, unsaved, opened, reading, remnants, .. }) = self.copying.take() else { return };
        drop((reading, opened));
        for (id, store) in remnants {
            drop(store);
            io.disk.destroy(id);
        }
        io.stores.give_back(from, unsaved);
    }
}

struct Copying {
    from: StoreId,
    unsaved: Option<Unsaved>,
    opened: Option<Box<dyn Store>>,
    holes: RangeSet,
    /// Those that are yet to be read. No store is kept for its verdicts.
    parts: Vec<Part>,
    reading: Option<Reading>,
    /// One for each part that has had something, since a store must be filled in the order of its keys.
    remnants: Vec<(StoreId, Box<dyn Store>)>,
}

struct Reading {
    batches: Box<dyn Batches>,
    /// The last of the remnants is this part's.
    has_remnant: bool,
}

/// Whether this version is of a row of that shard, and its store cannot show it.
fn is_lacked(io: &Io, group: GroupId, own: &mut State, Put { space, key, value }: &Put) -> bool {
    let version = space.version(value);
    io.map.owner(key, own.layout()) == group
        && !matches!(own.store.get(*space, key, version), Ok(Some(found)) if space.version(&found) == version)
}

impl Copying {
    fn new(from: StoreId, unsaved: Option<Unsaved>, holes: RangeSet) -> Copying {
        let parts = vec![Part::Tagged, Part::Plain];
        Copying { from, unsaved, opened: None, holes, parts, reading: None, remnants: Vec::new() }
    }

    /// Copies one batch. Ready once all that `own` lacks is durable in the remnants.
    fn poll(&mut self, io: &mut Io, group: GroupId, own: &mut State) -> Poll<Result<(), StoreError>> {
        let source = match (&mut self.unsaved, &mut self.opened) {
            (Some((store, _)), _) | (_, Some(store)) => store,
            (_, closed) => closed.insert(io.disk.open(self.from)?.store),
        };
        while self.reading.is_none()
            && let Some(part) = self.parts.pop()
        {
            let ranges = RangeSet::from_iter(self.holes.iter().filter(|hole| hole.part == part).cloned());
            let batches = (!ranges.is_empty()).then(|| source.read_out(Some(ranges), io.tuning.snapshot_chunk_bytes));
            self.reading = batches.map(|batches| Reading { batches, has_remnant: false });
        }
        let mut are_durable = true;
        for (_, remnant) in &self.remnants {
            are_durable &= remnant.checkpointed()? > 0;
        }
        let Some(reading) = &mut self.reading else {
            return if are_durable { Poll::Ready(Ok(())) } else { Poll::Pending };
        };
        let remnant = self.remnants.last_mut().filter(|_| reading.has_remnant).map(|(_, store)| store);
        if remnant.as_ref().is_some_and(|it| it.backlog() > OVERLOAD_BYTES) {
            return Poll::Pending;
        }
        let Some(Batch { mut puts, .. }) = ready!(reading.batches.next_batch())? else {
            remnant.into_iter().for_each(|it| it.checkpoint(1, Vec::new().into()));
            self.reading = None;
            return Poll::Pending;
        };
        puts.retain(|put| is_lacked(io, group, own, put));
        if !puts.is_empty() {
            if !std::mem::replace(&mut reading.has_remnant, true) {
                let id = StoreId { group, generation: io.new_generation() };
                self.remnants.push((id, io.disk.open(id).inspect_err(|_| io.disk.destroy(id))?.store));
            }
            let (_, remnant) = self.remnants.last_mut().expect("this part has one");
            remnant.fill(Batch { puts, holes: Vec::new() });
        }
        Poll::Pending
    }
}
