//! Makes a second store with the same rows, for a shard that splits, and has each drop the other's rows afterwards.
//!
//! Invariant: bytes that two stores share never change. Tables never do, and a value file with two links is never reused.
//!
//! The fork begins in memory, with the parent's tables and sealed memtables, so it can be read and written at once. When the
//! parent has flushed those, the fork's own flusher links the parent's files into a draft folder, writes a manifest there
//! and renames it. Until then the fork's other tasks wait. A crash leaves a draft, or a store with no checkpoint.

use super::part::Part;
use super::quarantine::{Holes, Quarantine};
use super::run::Run;
use super::scheduler::{Scheduler, Task};
use super::table::Table;
use super::tree::Tree;
use super::values::{Extent, ValueFile};
use super::version::Version;
use super::writer::Site;
use crate::error::{At, Result, unless_missing};
use leasehold_machine::rows::{Space, StoreError};
use leasehold_proto::Slots;
use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

/// Goes through the parent's flusher, and then to the fork's.
pub struct Birth {
    /// Until the parent has handed it on.
    fork: Option<Arc<Scheduler>>,
    /// How many sealed memtables the fork shares.
    flushes: u64,
    parent: Arc<Scheduler>,
    version: Option<Arc<Version>>,
}

impl Birth {
    pub fn new(parent: Arc<Scheduler>, fork: Arc<Scheduler>, flushes: u64) -> Birth {
        parent.is_tied.store(true, SeqCst);
        parent.hold_files();
        fork.await_first_task();
        Birth { fork: Some(fork), flushes, parent, version: None }
    }

    /// In the parent's flusher, right after the last flush that the fork shares.
    pub fn hand_on(mut self) {
        self.version = Some(self.parent.tree.version());
        self.fork.take().expect("it is handed on once").begin_with(Task::BeBorn(self));
    }

    /// In the fork's flusher.
    pub fn finish(self, fork: &Arc<Scheduler>) -> Result<()> {
        let (site, shared) = (&fork.tree.site, self.version.as_ref().expect("it has been handed on"));
        let draft = site.folder.with_extension("fork.old");
        site.last_number.store(self.parent.tree.site.last_number.load(SeqCst), SeqCst);
        fork.touching_folder(|| {
            fs::create_dir(&draft).writing(&draft)?;
            let tables = BTreeMap::from_iter(shared.tables().map(|table| (table.summary.number, table.path())));
            for path in tables.into_values().chain(shared.values.values().map(|extent| &*extent.file.path)) {
                // What is missing there is missing here, and makes the same hole.
                let link = draft.join(path.file_name().expect("a store's files have names"));
                unless_missing(fs::hard_link(path, &link)).writing(&link)?;
            }
            if self.parent.closed.load(SeqCst) {
                // Its files may have gone meanwhile.
                fs::remove_dir_all(&draft).writing(&draft)?;
                return Err(orphaned());
            }
            fork.tree.create_from(&draft, relocated(shared, site))
        })?;
        fork.flushed.fetch_add(self.flushes, SeqCst);
        fork.examine();
        Ok(())
    }
}

impl Drop for Birth {
    fn drop(&mut self) {
        if let Some(fork) = self.fork.take() {
            fork.fail(orphaned());
            // Its tasks are dropped in turn, so its own forks fail too.
            fork.begin_with(Task::Create);
        }
        self.version = None;
        self.parent.release_files();
    }
}

fn orphaned() -> StoreError {
    StoreError::Damaged("the store that it was split from has stopped".into())
}

/// The same tables and values, under their names in another folder.
fn relocated(shared: &Version, site: &Site) -> Version {
    let mut tables = BTreeMap::<u64, Arc<Table>>::new();
    let mut runs = |runs: &[Run]| {
        let mut runs = Vec::from_iter(runs.iter().filter(|run| run.bytes() > 0).cloned());
        for table in runs.iter_mut().flat_map(|run| run.newest.iter_mut().chain(&mut run.older)) {
            *table = tables.entry(table.summary.number).or_insert_with(|| Arc::new(table.linked_in(site))).clone();
        }
        runs
    };
    let mut version = shared.clone();
    version.runs = shared.runs.each_ref().map(|part| runs(part));
    let mut hole = |hole: &Arc<Quarantine>| Arc::new(Quarantine { remains: runs(&hole.remains), ..(**hole).clone() });
    version.holes = shared.holes.each_ref().map(|holes| Holes(holes.0.iter().map(&mut hole).collect()));
    let extent = |number, bytes| (number, Extent { file: Arc::new(ValueFile::new(site, number)), bytes });
    version.values = Arc::new(shared.values.iter().map(|(&number, it)| extent(number, it.bytes)).collect());
    // The parent's log may have gone on, and the fork's is another from the split on.
    version.logged = None;
    version
}

pub fn is_foreign(owned: &Option<Arc<Slots>>, space: Space, key: &[u8]) -> bool {
    space == Space::Rows && owned.as_ref().is_some_and(|slots| !slots.has_key(key))
}

/// From now on compactions drop the rows of other slots. Every table that may have some is rewritten, and so are its values.
pub fn set_slots(tree: &Tree, slots: Slots) -> Result<()> {
    let owned = Some(Arc::new(slots.clone()));
    if tree.version().slots.as_ref().is_some_and(|present| present.iter().all(|slot| slots.contains(slot))) {
        // From now on no flush looks for new slots, and any of these may get rows.
        tree.amend(|version| (version.slots, version.owned) = (owned.clone(), owned));
        return Ok(());
    }
    tree.commit(None, |version| {
        let runs = [Part::Plain, Part::Tagged].into_iter().flat_map(|part| &version.runs[part as usize]);
        runs.flat_map(Run::tables).for_each(|table| table.has_foreign_rows.store(true, SeqCst));
        (version.slots, version.owned) = (owned.clone(), owned);
    })
}
