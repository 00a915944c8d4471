//! Deletes the stores that a node no longer uses. Every store that has had a shard's rows ends here.
//!
//! Invariant: a retired store is deleted only once every replica on this node whose rows it may have has released it.
//!
//! Those are the replica of its own shard, and of each shard that has been split off since its time. They may be on different
//! reactors, so they share this list, and take turns to open the store. Each first saves any [older copies](super::older_copies)
//! of its lost rows. Nothing here is on the disk: after a restart, every store that no record names is retired anew.

use crate::io::Io;
use leasehold_machine::disk::{Store, StoreId};
use leasehold_proto::{GroupId, Layout};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

/// A split's fork that has nothing on the disk yet, and what makes its parent able to fork again.
pub type Unsaved = (Box<dyn Store>, Arc<()>);

/// The node's stores, in use or retired.
#[derive(Clone, Default)]
pub struct Stores(Arc<Mutex<BTreeMap<StoreId, Entry>>>);

#[derive(Default)]
struct Entry {
    /// It has no rows of the shards that were split off before this one. Zero if that is not known.
    layout: Layout,
    has_holes: bool,
    is_retired: bool,
    /// A replica has it open.
    is_lent: bool,
    unsaved: Option<Unsaved>,
    released_by: BTreeSet<GroupId>,
}

impl Entry {
    fn matters_to(&self, io: &Io, id: StoreId, group: GroupId) -> bool {
        io.map.ancestor(group, self.layout.max(id.group.saturating_add(1))) == id.group
            && !self.released_by.contains(&group)
    }
}

/// The groups that are to have a store on this node, or still have one.
fn local_groups(io: &Io) -> BTreeSet<GroupId> {
    let listed = io.map.groups().filter(|&group| io.map.replicas(group).contains(&io.id));
    listed.chain(io.stored.lock().unwrap().iter().copied()).collect()
}

impl Stores {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<StoreId, Entry>> {
        self.0.lock().unwrap()
    }

    pub fn note(&self, id: StoreId, layout: Layout) {
        self.lock().entry(id).or_default().layout = layout;
    }

    pub fn note_holes(&self, id: StoreId, has_holes: bool) {
        self.lock().entry(id).or_default().has_holes = has_holes;
    }

    /// For one that was never retired, and has nothing that another lacks.
    pub fn discard(&self, io: &Io, id: StoreId) {
        self.lock().remove(&id);
        io.disk.destroy(id);
    }

    /// It is closed, and no durable record names it.
    pub fn retire(&self, io: &Io, id: StoreId) {
        self.lock().entry(id).or_default().is_retired = true;
        self.sweep(io);
    }

    /// The same for a replica that has no store, and needs the room. The leaders of all such have found no damage.
    pub fn retire_for_room(&self, io: &Io, id: StoreId) {
        let stored = io.stored.lock().unwrap().clone();
        let storeless = io.map.groups().filter(|&group| group == id.group || !stored.contains(&group));
        self.lock().entry(id).or_default().released_by.extend(storeless);
        self.retire(io, id);
    }

    pub fn retire_unsaved(&self, id: StoreId, fork: Unsaved) {
        self.lock().insert(id, Entry { is_retired: true, unsaved: Some(fork), ..Entry::default() });
    }

    /// The retired stores that wait for this group's replica.
    pub fn awaiting(&self, io: &Io, group: GroupId) -> Vec<StoreId> {
        let stores = self.lock();
        let waiting = stores.iter().filter(|&(&id, it)| it.is_retired && it.matters_to(io, id, group));
        waiting.map(|(&id, _)| id).collect()
    }

    /// Whether a store other than `own` may have rows of this group.
    pub fn has_other(&self, io: &Io, group: GroupId, own: Option<StoreId>) -> bool {
        self.lock().iter().any(|(&id, it)| Some(id) != own && it.matters_to(io, id, group))
    }

    /// Whether this store has rows of another group, whose own store on this node has holes.
    pub fn has_damaged_heir(&self, io: &Io, id: StoreId) -> bool {
        let stores = self.lock();
        let mut heirs = stores.iter().filter(|(other, it)| other.group != id.group && it.has_holes && !it.is_retired);
        stores.get(&id).is_some_and(|it| heirs.any(|(heir, _)| it.matters_to(io, id, heir.group)))
    }

    /// The right to open it, until [`Self::give_back`]. `None` while another replica has that.
    pub fn borrow(&self, id: StoreId) -> Option<Option<Unsaved>> {
        let mut stores = self.lock();
        let entry = stores.get_mut(&id).filter(|it| !it.is_lent)?;
        entry.is_lent = true;
        Some(entry.unsaved.take())
    }

    pub fn give_back(&self, id: StoreId, unsaved: Option<Unsaved>) {
        self.lock().entry(id).and_modify(|it| (it.is_lent, it.unsaved) = (false, unsaved));
    }

    pub fn release(&self, io: &Io, id: StoreId, group: GroupId) {
        self.lock().entry(id).and_modify(|it| _ = it.released_by.insert(group));
        self.sweep(io);
    }

    /// Deletes those that nobody waits for any more.
    pub fn sweep(&self, io: &Io) {
        let mut stores = self.lock();
        if io.id == 0 || !stores.values().any(|it| it.is_retired) {
            return;
        }
        let mut groups = local_groups(io);
        // Until the parent's store has split, that speaks for the child's rows.
        if let Some(child) = io.map.planned().filter(|child| !io.stored.lock().unwrap().contains(child))
            && stores.iter().any(|(&id, it)| !it.is_retired && it.layout > 0 && it.matters_to(io, id, child))
        {
            groups.remove(&child);
        }
        let is_needless = |&id: &StoreId, it: &mut Entry| {
            it.is_retired && !it.is_lent && !groups.iter().any(|&group| it.matters_to(io, id, group))
        };
        for (id, entry) in stores.extract_if(.., is_needless) {
            drop(entry);
            io.disk.destroy(id);
        }
    }
}
