//! A disk in memory that does the least that [`Disk`] allows.
//!
//! Log writes wait for a sync that the simulator schedules, and a crash keeps only some first few of
//! those that still wait.

mod holes;
mod store;
mod tables;

pub use holes::Rot;
pub use store::Files;

use crate::time::{Micros, NEVER};
use leasehold_machine::disk::*;
use leasehold_machine::holes::LogScrub;
use leasehold_machine::rows::{Hole, Put, Space, StoreError};
use leasehold_proto::{Bytes, Format, FreeSpace, GroupId, NodeId, format};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard};
use store::MemoryStore;

/// The node holds one handle on the medium, and the simulator another.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<Medium>>);

pub struct Medium {
    pub folder: Folder,
    unsynced: VecDeque<LogWrite>,
    pub tmpfs: Tmpfs,
    /// The entries that have been written, until the simulator takes them.
    pub written: Vec<(GroupId, Entry)>,
    /// Those that have become durable, and the verdicts and deletions that have been applied, likewise.
    pub synced: Vec<(GroupId, Entry)>,
    pub applied: Vec<Put>,
    /// The stores that have been deleted, likewise.
    pub destroyed: Vec<(GroupId, Files)>,
    pub work: Work,
    /// The most that a store's writes take to become visible.
    pub store_lag: Micros,
    pub stores_stalled: bool,
    /// The scrubs that are asked for never end.
    pub scrubs_stalled: bool,
    /// A store that is forked fails before it is durable.
    pub spoils_forks: bool,
    /// The checkpoints that this group's stores are given never become durable.
    pub stalled_checkpoints: Option<GroupId>,
    /// Each group's last entry in a part of the WAL that is damaged, and in one that is being purged.
    pub doomed_through: BTreeMap<GroupId, u64>,
    pub purged_through: BTreeMap<GroupId, u64>,
    /// What each store has yet to flush, besides the writes that it does not show yet.
    pub unflushed_bytes: usize,
    /// This group's stores have so much that it applies nothing.
    pub backlogged: Option<GroupId>,
    pub is_nearly_full: bool,
    /// How many faults have left it no room even for deletions.
    pub spent: usize,
    pub free_bytes: u64,
    /// One for each fault that has filled it.
    pub filled: Vec<FreeSpace>,
    /// What [`Disk::stop`] was given, until the process has gone.
    pub stopped: Option<String>,
    /// Entries that have been read for [`Disk::entries_later`], and when they are handed over.
    reads: Vec<(Micros, SyncSender<Vec<Entry>>, Vec<Entry>)>,
    now: Micros,
    rng: SmallRng,
}

/// What the node has had its disk do, since the simulator last took the counts.
#[derive(Default)]
pub struct Work {
    /// Lookups and scans.
    pub reads: u64,
    pub log_bytes: u64,
    /// Written to stores.
    pub rows: u64,
}

/// What outlives a node's process, but not its machine's boot.
#[derive(Clone, Default)]
pub struct Tmpfs {
    marker: Option<(u64, NodeId, Position)>,
    clocks: BTreeMap<(u64, NodeId, GroupId), ClockSetting>,
}

/// A node's data folder. A clone of it is a snapshot of the disk.
#[derive(Clone, Default)]
pub struct Folder {
    /// A copy of its files has another.
    pub inode: u64,
    /// A copy has been put back over its files.
    pub is_overwritten: bool,
    /// Zero until it is raised.
    pub format: Format,
    pub log: Log,
    pub stores: BTreeMap<StoreId, Files>,
}

/// What has been synced.
#[derive(Clone, Default)]
pub struct Log {
    position: Option<Position>,
    node: Option<Bytes>,
    records: BTreeMap<GroupId, Bytes>,
    entries: BTreeMap<GroupId, VecDeque<Entry>>,
    /// An entry that fails its checksum.
    pub damaged: Option<(GroupId, u64)>,
}

impl Log {
    fn apply(&mut self, write: LogWrite) {
        self.position = Some(write.position);
        for change in write.changes {
            match change {
                Change::Node(record) => self.node = Some(record),
                Change::Replica(group, record) => drop(self.records.insert(group, record)),
                Change::Append(group, new) => {
                    let entries = self.entries.entry(group).or_default();
                    entries.truncate(entries.partition_point(|entry| entry.index < new[0].index));
                    assert!(entries.back().is_none_or(|last| last.index + 1 == new[0].index), "a gap in the log");
                    entries.extend(new);
                }
                Change::Trim(group, below) => {
                    let entries = self.entries.entry(group).or_default();
                    entries.drain(..entries.partition_point(|entry| entry.index < below));
                }
                Change::Remove(group) => {
                    self.records.remove(&group);
                    self.entries.remove(&group);
                }
            }
        }
    }
}

fn entries_of(write: &LogWrite) -> impl Iterator<Item = (GroupId, Entry)> {
    let appends = write.changes.iter().filter_map(|change| match change {
        Change::Append(group, entries) => Some(entries.iter().map(|entry| (*group, entry.clone()))),
        _ => None,
    });
    appends.flatten()
}

impl Medium {
    /// The sequence of the last write, if it has not been synced.
    pub fn unsynced(&self) -> Option<u64> {
        self.unsynced.back().map(|write| write.position.sequence)
    }

    pub fn sync(&mut self, sequence: u64) {
        while let Some(write) = self.unsynced.pop_front_if(|write| write.position.sequence <= sequence) {
            self.synced.extend(entries_of(&write));
            self.folder.log.apply(write);
            self.folder.is_overwritten = false;
        }
    }

    /// Lets the stores do the work that is due.
    pub fn advance(&mut self, now: Micros) {
        self.now = now;
        self.reads.extract_if(.., |read| read.0 <= now).for_each(|(_, to, entries)| drop(to.send(entries)));
        if !self.stores_stalled {
            self.folder.stores.values_mut().for_each(|files| files.advance(now));
        }
    }

    /// For a crash that keeps none of them.
    pub fn lose_unsynced(&mut self) {
        self.unsynced.clear();
    }

    /// The process has gone. Stores lose their part when they are next opened.
    pub fn crash(&mut self) {
        let kept = if self.rng.random() { 0 } else { self.rng.random_range(0..=self.unsynced.len()) };
        self.unsynced.truncate(kept);
        self.sync(u64::MAX);
        self.stopped = None;
    }

    /// From now on one of the stores fails every read, and cannot be opened.
    pub fn damage_a_store(&mut self) {
        let chosen = self.rng.random_range(0..self.folder.stores.len().max(1));
        self.folder.stores.values_mut().skip(chosen).take(1).for_each(|files| files.damaged = true);
    }

    /// The same for those of a group.
    pub fn damage_store(&mut self, group: GroupId) {
        self.stores_of(group).for_each(|files| files.damaged = true);
    }

    pub fn damage_range(&mut self, group: GroupId, rot: Rot) {
        self.stores_of(group).for_each(|files| files.damage.rot.push(rot.clone()));
    }

    /// The group's stores lose this key when it is next read. No scrub gets there unasked.
    pub fn damage_key(&mut self, group: GroupId, space: Space, key: &[u8]) {
        self.damage_range(group, Rot { range: Hole::of_key(space, key), spared: 0, found_at: NEVER });
    }

    pub fn damage_row(&mut self, group: GroupId, key: &(impl AsRef<[u8]> + ?Sized)) {
        self.damage_key(group, Space::Rows, key.as_ref());
    }

    /// The group's stores read again whatever they have lost and not replaced, as after a loose cable.
    pub fn heal(&mut self, group: GroupId) {
        self.stores_of(group).for_each(Files::heal);
    }

    /// The ranges that are damaged in each store, noticed or not.
    pub fn damaged_ranges(&self) -> impl Iterator<Item = (GroupId, &Hole)> {
        self.folder.stores.iter().flat_map(|(id, Files { damage, .. })| {
            damage.holes.iter().chain(damage.rot.iter().map(|rot| &rot.range)).map(|range| (id.group, range))
        })
    }

    fn stores_of(&mut self, group: GroupId) -> impl Iterator<Item = &mut Files> {
        self.folder.stores.iter_mut().filter(move |(id, _)| id.group == group).map(|(_, files)| files)
    }

    /// The entries of a group's stores that never expire.
    pub fn rows(&self, group: GroupId) -> Vec<(Bytes, Bytes)> {
        self.folder.stores.iter().filter(|(id, _)| id.group == group).flat_map(|(_, files)| files.lasting()).collect()
    }

    /// With the change records.
    pub fn verdicts(&self, group: GroupId) -> usize {
        self.folder.stores.iter().filter(|(id, _)| id.group == group).map(|(_, files)| files.verdicts()).sum()
    }

    pub fn has_damaged_store(&self) -> bool {
        self.folder.stores.values().any(|files| files.damaged)
    }
}

impl MemoryDisk {
    pub fn new(seed: u64, store_lag: Micros) -> MemoryDisk {
        MemoryDisk(Arc::new(Mutex::new(Medium {
            folder: Folder::default(),
            unsynced: VecDeque::new(),
            tmpfs: Tmpfs::default(),
            written: Vec::new(),
            synced: Vec::new(),
            applied: Vec::new(),
            destroyed: Vec::new(),
            work: Work::default(),
            store_lag,
            stores_stalled: false,
            scrubs_stalled: false,
            spoils_forks: false,
            stalled_checkpoints: None,
            doomed_through: BTreeMap::new(),
            purged_through: BTreeMap::new(),
            unflushed_bytes: 0,
            backlogged: None,
            is_nearly_full: false,
            spent: 0,
            free_bytes: u64::MAX,
            filled: Vec::new(),
            stopped: None,
            reads: Vec::new(),
            now: 0,
            rng: SmallRng::seed_from_u64(seed),
        })))
    }

    pub fn medium(&self) -> MutexGuard<'_, Medium> {
        self.0.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }
}

impl MemoryDisk {
    fn check_format(&self, stored: &[u8]) {
        let allowed = self.format();
        assert!(stored.first() <= Some(&allowed), "a folder of format {allowed} was given format {}", stored[0]);
    }
}

impl Disk for MemoryDisk {
    fn recover(&mut self) -> Result<Recovered, StoreError> {
        let Folder { log, stores, inode, is_overwritten, .. } = &self.medium().folder;
        let replicas = log.records.iter().map(|(&group, record)| RecoveredReplica {
            group,
            record: record.clone(),
            last_index: log.entries.get(&group).and_then(VecDeque::back).map(|entry| entry.index),
        });
        let (replicas, stores) = (replicas.collect(), stores.keys().copied().collect());
        Ok(Recovered {
            position: log.position,
            node: log.node.clone(),
            replicas,
            stores,
            folder: FolderId { inode: *inode, born: None },
            is_overwritten: *is_overwritten,
        })
    }

    fn format(&self) -> Format {
        self.medium().folder.format.max(format::OLDEST)
    }

    fn raise_format(&mut self, format: Format) {
        self.medium().folder.format = format;
    }

    fn write(&mut self, write: LogWrite) {
        for change in &write.changes {
            match change {
                Change::Node(record) | Change::Replica(_, record) => self.check_format(record),
                Change::Append(_, entries) => entries.iter().for_each(|entry| self.check_format(&entry.data)),
                Change::Trim(..) | Change::Remove(_) => {}
            }
        }
        let mut medium = self.medium();
        if medium.stopped.is_none() {
            medium.work.log_bytes += entries_of(&write).map(|(_, entry)| entry.data.len() as u64).sum::<u64>();
            medium.written.extend(entries_of(&write));
            medium.unsynced.push_back(write);
        }
    }

    fn entries(&self, group: GroupId, low: u64, high: u64, max_bytes: usize) -> Result<Vec<Entry>, StoreError> {
        let medium = self.medium();
        let missing = || StoreError::Damaged(format!("the log has no entries {low}..{high} of group {group}"));
        let entries = medium.folder.log.entries.get(&group).ok_or_else(missing)?;
        let first = entries.binary_search_by_key(&low, |entry| entry.index).map_err(|_| missing())?;
        entries.back().filter(|last| high <= last.index + 1).ok_or_else(missing)?;
        if medium.folder.log.damaged.is_some_and(|(of, index)| of == group && (low..high).contains(&index)) {
            return Err(StoreError::Damaged("an entry fails its checksum".into()));
        }
        let mut bytes = 0;
        let fitting = entries.range(first..).take_while(|entry| {
            bytes += entry.data.len();
            entry.index < high && (entry.index == low || bytes <= max_bytes)
        });
        Ok(fitting.cloned().collect())
    }

    fn entries_later(&self, group: GroupId, low: u64, high: u64, max_bytes: usize) -> Receiver<Vec<Entry>> {
        let (to, receiver) = sync_channel(1);
        if let Ok(entries) = self.entries(group, low, high, max_bytes) {
            let Medium { reads, rng, now, store_lag, .. } = &mut *self.medium();
            reads.push((*now + rng.random_range(0..=*store_lag), to, entries));
        }
        receiver
    }

    fn marker(&mut self, cluster: u64, node: NodeId) -> Option<Position> {
        self.medium().tmpfs.marker.filter(|marker| (marker.0, marker.1) == (cluster, node)).map(|marker| marker.2)
    }

    fn set_marker(&mut self, cluster: u64, node: NodeId, position: Position) {
        self.medium().tmpfs.marker = Some((cluster, node, position));
    }

    fn lease_clock(&mut self, cluster: u64, node: NodeId, group: GroupId) -> Option<ClockSetting> {
        self.medium().tmpfs.clocks.get(&(cluster, node, group)).copied()
    }

    fn set_lease_clock(&mut self, cluster: u64, node: NodeId, group: GroupId, setting: ClockSetting) {
        self.medium().tmpfs.clocks.insert((cluster, node, group), setting);
    }

    fn open(&mut self, id: StoreId) -> Result<Opened, StoreError> {
        let Medium { folder, rng, .. } = &mut *self.medium();
        let checkpoint = folder.stores.entry(id).or_default().reopen(rng)?;
        let files = &folder.stores[&id];
        let logged = files.logged.or(files.durable.0.iter().all(|rows| rows.is_empty()).then(Default::default));
        Ok(Opened { store: Box::new(MemoryStore { disk: self.clone(), id }), checkpoint, logged })
    }

    fn destroy(&mut self, id: StoreId) {
        let mut medium = self.medium();
        if medium.stopped.is_none() {
            let files = medium.folder.stores.remove(&id);
            medium.destroyed.extend(files.map(|files| (id.group, files)));
        }
    }

    fn log_scrub(&self, group: GroupId) -> LogScrub {
        let medium = self.medium();
        let [doomed_through, purged_through] =
            [&medium.doomed_through, &medium.purged_through].map(|it| it.get(&group).copied());
        LogScrub { doomed_through, purged_through, ..LogScrub::default() }
    }

    fn room(&mut self) -> FreeSpace {
        let medium = self.medium();
        let filled = medium.filled.iter().copied().chain((medium.spent > 0).then_some(FreeSpace::Exhausted));
        filled.max().unwrap_or(if medium.is_nearly_full { FreeSpace::Low } else { FreeSpace::Ample })
    }

    fn can_store_deletions(&self) -> bool {
        self.medium().spent == 0
    }

    fn free_bytes(&self) -> u64 {
        self.medium().free_bytes
    }

    fn spare_bytes(&self) -> u64 {
        let medium = self.medium();
        if medium.is_nearly_full { 0 } else { medium.free_bytes }
    }

    fn stop(&mut self, why: &str) {
        self.medium().stopped.get_or_insert(why.into());
    }
}
