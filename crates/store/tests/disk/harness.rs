//! A data folder with tiny files, so that a short test passes through many of them.

use bytes::Bytes;
use leasehold_core::node::disk::{Change, Disk, Entry, LogWrite, Position, Recovered, Store, StoreId};
use leasehold_core::rows::{EXPIRES, Space, StoreError};
use leasehold_proto::GroupId;
use leasehold_store::{DataFolder, Event, OpenError, Options};
use rand::prelude::*;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

pub const STORE: StoreId = StoreId { group: 3, generation: 1 };
pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct Node {
    pub disk: DataFolder,
    pub events: mpsc::Receiver<Event>,
    pub recovered: Recovered,
    pub sequence: u64,
}

impl Node {
    /// The data folder is `root/data`, and the marks are beside it.
    pub fn try_open(root: &Path) -> Result<Node, OpenError> {
        let options = Options {
            marks: root.into(),
            memtable_bytes: 24 << 10,
            table_bytes: 16 << 10,
            segment_bytes: 64 << 10,
            ..Options::default()
        };
        let (sender, events) = mpsc::channel();
        let mut disk = DataFolder::open(&root.join("data"), options, move |event| drop(sender.send(event)))?;
        let recovered = disk.recover().unwrap();
        Ok(Node { disk, events, sequence: recovered.position.map_or(0, |at| at.sequence), recovered })
    }

    pub fn open(root: &Path) -> Node {
        Node::try_open(root).unwrap()
    }

    pub fn write(&mut self, changes: Vec<Change>) {
        self.sequence += 1;
        self.disk.write(LogWrite { position: Position { lineage: 7, sequence: self.sequence }, changes });
    }

    /// Waits for the last write, which must not have been waited for yet.
    pub fn sync(&self) -> Result<(), String> {
        loop {
            match self.events.recv_timeout(PATIENCE).unwrap() {
                Event::Synced(sequence) if sequence == self.sequence => return Ok(()),
                Event::Synced(_) => {}
                Event::Failed(why) => return Err(why),
            }
        }
    }
}

pub fn eventually(what: &str, mut done: impl FnMut() -> bool) {
    let start = Instant::now();
    while !done() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(1));
    }
}

pub fn checkpoint(store: &mut dyn Store, index: u64) {
    store.checkpoint(index, index.to_le_bytes().into());
    eventually("the checkpoint is durable", || store.checkpointed().unwrap() == index);
}

pub fn noise(rng: &mut SmallRng, bytes: usize) -> Bytes {
    let mut noise = vec![0; bytes];
    rng.fill_bytes(&mut noise);
    noise.into()
}

pub fn value(expires: bool, at: u64, rest: &[u8]) -> Bytes {
    [&[if expires { EXPIRES } else { 0 }][..], &at.to_be_bytes(), rest].concat().into()
}

pub fn scan(
    store: &dyn Store,
    space: Space,
    start: &[u8],
    end: Option<&[u8]>,
) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
    let mut found = Vec::new();
    store.scan(space, start, end, &mut |key, value| {
        found.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
        true
    })?;
    Ok(found)
}

/// Every file under `folder` with its length, sorted. Files may come and go meanwhile.
pub fn files(folder: &Path) -> Vec<(PathBuf, u64)> {
    let mut found = Vec::new();
    for entry in std::fs::read_dir(folder).into_iter().flatten().flatten() {
        match entry.metadata() {
            Ok(about) if about.is_dir() => found.extend(files(&entry.path())),
            Ok(about) => found.push((entry.path(), about.len())),
            Err(_) => {}
        }
    }
    found.sort();
    found
}

pub fn bytes_in(folder: &Path) -> u64 {
    files(folder).iter().map(|(_, bytes)| bytes).sum()
}

/// What a log should hold after the changes that [`LogModel::draw`] has made up.
#[derive(Clone, Default)]
pub struct LogModel {
    node: Option<Bytes>,
    groups: BTreeMap<GroupId, (Bytes, Vec<Entry>)>,
}

impl LogModel {
    /// Group 0 is seldom written, so its entries grow old while the others are trimmed.
    pub fn draw(&mut self, rng: &mut SmallRng) -> Vec<Change> {
        let mut changes = Vec::new();
        for _ in 0..rng.random_range(0..4) {
            let group = if rng.random_ratio(1, 200) { 0 } else { *[1, 2, GroupId::MAX].choose(rng).unwrap() };
            let known = self.groups.contains_key(&group);
            let (record, log) = self.groups.entry(group).or_default();
            match if known { rng.random_range(0..200) } else { 0 } {
                0..10 => {
                    *record = noise(rng, 20);
                    changes.push(Change::Replica(group, record.clone()));
                }
                10 => {
                    self.node = Some(noise(rng, 100));
                    changes.push(Change::Node(self.node.clone().unwrap()));
                }
                11 => {
                    self.groups.remove(&group);
                    changes.push(Change::Remove(group));
                }
                12..24 if !log.is_empty() => {
                    let below = log[0].index + rng.random_range(0..=log.len() as u64);
                    log.retain(|entry| entry.index >= below);
                    changes.push(Change::Trim(group, below));
                }
                _ => {
                    let replaced = if rng.random_ratio(1, 10) { rng.random_range(0..=log.len().min(5)) } else { 0 };
                    let next = log.last().map_or(rng.random_range(1..1000), |last| last.index + 1 - replaced as u64);
                    log.truncate(log.len() - replaced);
                    let entries = (next..next + rng.random_range(1..4)).map(|index| {
                        let bytes = if rng.random_ratio(1, 500) { 150_000 } else { rng.random_range(0..600) };
                        Entry { index, term: rng.random_range(1..9), members: rng.random(), data: noise(rng, bytes) }
                    });
                    let entries: Vec<_> = entries.collect();
                    log.extend(entries.clone());
                    changes.push(Change::Append(group, entries));
                }
            }
        }
        changes
    }

    /// Panics at a wrong answer, and passes on a refusal.
    pub fn check_entries(&self, disk: &DataFolder) -> Result<(), StoreError> {
        for (&group, (_, log)) in &self.groups {
            if let (Some(first), Some(last)) = (log.first(), log.last()) {
                assert!(disk.entries(group, first.index, last.index + 1, 1 << 30)? == *log, "group {group} differs");
                assert!(disk.entries(group, first.index, last.index + 1, 0)?[0] == *first);
                assert!(disk.entries(group, last.index, last.index + 1, 0)? == [last.clone()]);
            }
        }
        Ok(())
    }

    pub fn check_recovered(&self, node: &Node) -> Result<(), StoreError> {
        assert_eq!(node.recovered.node, self.node);
        let found =
            node.recovered.replicas.iter().map(|replica| (replica.group, (&replica.record, replica.last_index)));
        let wanted =
            self.groups.iter().map(|(&group, (record, log))| (group, (record, log.last().map(|last| last.index))));
        assert_eq!(found.collect::<BTreeMap<_, _>>(), wanted.collect());
        self.check_entries(&node.disk)
    }
}
