//! Turns the damage that reads have met into holes, and closes the holes that need no peer.
//!
//! Invariant: once it has run, every table of a run that had failed a read is gone from that run.
//!
//! A damaged table is copied, as far as it reads, and the copy takes its place. Damage to its index, filter or footer thus
//! costs no row, and neither does a bad sector whose page is still cached.

use super::compactor;
use super::export::{Rows, hole_in};
use super::mend::Fetched;
use super::part::Part;
use super::quarantine::Quarantine;
use super::ranges::{Ranges, spanning};
use super::reshaping::Shape;
use super::run::{self, Run};
use super::salvage::{Found, Salvage};
use super::scheduler::Scheduler;
use super::table::{Residence, Table, TableWriter};
use super::values::{Pointer, ValueFile};
use super::version::Version;
use crate::error::{Result, unless_damaged};
use leasehold_machine::rows::Space;
use leasehold_proto::Timestamp;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

/// One find opens no more holes than this.
const MAX_HOLES: usize = 1_024;

/// Fetching this much takes as long as one more mend. So from this many holes on, those that are closer become one.
const MEND_BYTES: u64 = 2 << 20;
const MANY_HOLES: usize = 8;

const BATCH_BYTES: usize = 64 << 10;

pub fn examine(scheduler: &Arc<Scheduler>) -> Result<()> {
    for part in Part::ALL {
        while let Some((table, is_newest)) = find_suspect(scheduler, part).filter(|_| scheduler.is_open()) {
            replace(scheduler, part, &table, is_newest)?;
        }
    }
    let (version, mut keys) = (scheduler.tree.version(), Vec::new());
    for file in version.values.values().map(|extent| &extent.file) {
        let mut news = Vec::new();
        for (key, at) in file.take_failed_keys() {
            news.extend(still_points_to(file, &version, &key, at)?.then_some(key));
        }
        if file.count_damage(news.len()) {
            scheduler.scrubbing.hurry();
        }
        keys.extend(news.into_iter().map(|key| (key, file.path.clone())));
    }
    drop(version);
    for (key, path) in &keys {
        // Only here, since `status` shows errors to certificates with other prefixes.
        tracing::error!("the value of \"{}\" in {} is damaged", key.escape_ascii(), path.display());
    }
    for part in [Part::Plain, Part::Tagged] {
        let keys = keys.iter().map(|(key, _)| key).filter(|key| Part::of(Space::Rows, key) == part);
        open_holes(scheduler, part, &keys.map(|key| spanning(key, key)).collect())?;
    }
    Ok(())
}

/// Whether a run has this version, with its value in this file. It may be in a hole by now, or have been mended.
fn still_points_to(file: &ValueFile, version: &Version, key: &[u8], at: Timestamp) -> Result<bool> {
    for run in &version.runs[Part::of(Space::Rows, key) as usize] {
        let entry = unless_damaged(run::get([run].into_iter(), key, at))?.flatten().filter(|it| it.version == at);
        if entry.as_ref().map(Pointer::of).transpose()?.flatten().is_some_and(|pointer| pointer.file == file.number) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// For keys whose values are damaged.
pub fn open_holes(scheduler: &Arc<Scheduler>, part: Part, keys: &Ranges) -> Result<()> {
    if keys.is_empty() {
        return Ok(());
    }
    scheduler.scrubbing.found.fetch_add(1, SeqCst);
    let caches = &scheduler.tree.site.caches;
    scheduler.reshape(part, |shape| {
        let damaged = joined_if_dense(shape, keys);
        shape.holes.open(&mut shape.runs, &damaged, caches)
    })
}

/// A lost value file had keys from all over the part.
fn joined_if_dense(shape: &Shape, keys: &Ranges) -> Ranges {
    let span = keys.coarsened(1).iter().next().expect("there are some");
    let count = keys.iter().count() + shape.holes.overlapping(&span).count();
    let bytes = |run: &Run| run.slice(&span).tables().map(|table| table.summary.bytes_with_values()).sum::<u64>();
    if count >= MANY_HOLES && shape.runs.iter().map(bytes).sum::<u64>() <= count as u64 * MEND_BYTES {
        // What is in holes already may be being mended.
        Ranges::from(span).without(&shape.holes.ranges()).with(keys)
    } else {
        keys.coarsened(MAX_HOLES)
    }
}

/// With whether it has the newest versions of its run.
fn find_suspect(scheduler: &Scheduler, part: Part) -> Option<(Arc<Table>, bool)> {
    scheduler.tree.version().runs[part as usize].iter().find_map(|run| {
        let (place, table) = run.tables().enumerate().find(|(_, table)| table.is_suspect())?;
        Some((table.clone(), place < run.newest.len()))
    })
}

fn replace(scheduler: &Arc<Scheduler>, part: Part, table: &Arc<Table>, is_newest: bool) -> Result<()> {
    let site = &scheduler.tree.site.unpaced();
    let (mut salvage, mut copy, mut lost) = (Salvage::new(table.clone(), is_newest, None)?, None, Vec::new());
    while let Some(found) = salvage.next()? {
        match (found, &mut copy) {
            (Found::Lost(range), _) => lost.push(range),
            (Found::Entry(entry), Some(copy)) => TableWriter::add(copy, entry, None, None)?,
            (Found::Entry(entry), none) => {
                none.insert(TableWriter::create(site, part, Residence::Cached)?).add(entry, None, None)?
            }
        }
    }
    let copy = copy.map(|copy| copy.finish_as_copy_of(table).map(Arc::new)).transpose()?;
    let most = (table.summary.bytes_with_values() / MEND_BYTES) as usize;
    let lost = Ranges::from_iter(lost).coarsened(most.clamp(MANY_HOLES, MAX_HOLES));
    let cost = if lost.is_empty() { "and has been written anew" } else { "and some of its rows cannot be read" };
    tracing::error!("{} is damaged, {cost}", table.path().display());
    scheduler.scrubbing.found.fetch_add(1, SeqCst);
    scheduler.reshape(part, |shape| {
        copy.iter().for_each(|copy| copy.set_marks(table.marks()));
        shape.written.extend(copy.clone());
        // A compaction may have read it through since, or its loss may have been cut out already.
        let Some(run) = shape.runs.iter().find(|run| run.has(table)) else { return Ok(()) };
        let still_counts = run.counted(&lost);
        shape.holes.open(&mut shape.runs, &still_counts, &site.caches)?;
        shape.holes.replace(table, copy.as_ref(), &lost);
        shape.runs.iter_mut().for_each(|run| run.replace(table, copy.as_ref()));
        Ok(())
    })
}

/// Closes each `chosen` hole whose remains can be read after all, or have lost only what no read needs any more.
pub fn heal(scheduler: &Arc<Scheduler>, chosen: impl Fn(Part, &Quarantine) -> bool) -> Result<()> {
    let retention = scheduler.retention.lock().unwrap().clone();
    for part in Part::ALL {
        let mut holes = scheduler.tree.version().holes[part as usize].clone();
        let mut has_expired = false;
        for hole in holes.0.iter_mut().filter(|hole| chosen(part, hole)).map(Arc::make_mut) {
            has_expired |= compactor::drop_expired(&mut hole.remains, part, &retention, |_| true);
        }
        if has_expired {
            scheduler.reshape(part, |shape| {
                shape.holes = holes;
                Ok(())
            })?;
        }
        let mut fetched = Fetched::new(scheduler, part, scheduler.tree.site.caches.new_id());
        let version = scheduler.tree.version();
        let rows = |range| Rows::new(&version, Some(&hole_in(part, range)), retention.clone());
        let mut sound = Vec::new();
        for hole in version.holes[part as usize].0.iter().filter(|hole| !hole.is_bottomless && chosen(part, hole)) {
            let mut trial = rows(hole.range.clone())?;
            let mut batches = std::iter::from_fn(|| trial.batch(BATCH_BYTES).transpose());
            let failure =
                batches.find(|batch| !batch.as_ref().is_ok_and(|it| it.holes.is_empty() && scheduler.is_open()));
            sound.extend(failure.transpose()?.is_none().then(|| hole.range.clone()));
        }
        for range in &sound {
            let mut rows = rows(range.clone())?;
            while let Some(batch) = rows.batch(BATCH_BYTES)? {
                fetched.add(batch)?;
            }
        }
        if !sound.is_empty() {
            fetched.install(scheduler, &sound.into_iter().collect())?;
        }
    }
    Ok(())
}
