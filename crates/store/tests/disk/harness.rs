//! A data folder with tiny files, so that a short test passes through many of them.

use bytes::Bytes;
use leasehold_machine::disk::{Change, Disk, LogWrite, Position, Recovered, Store, StoreId};
use leasehold_machine::holes::{Batch, Batches, Mend};
use leasehold_machine::rows::{EXPIRES, Hole, REPLACES, Space, StoreError};
use leasehold_store::{DataFolder, Event, OpenError, Options};
use rand::prelude::*;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::task::Poll;
use std::time::{Duration, Instant};

pub const STORE: StoreId = StoreId { group: 3, generation: 1 };
pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct Node {
    pub disk: DataFolder,
    pub events: mpsc::Receiver<Event>,
    pub recovered: Recovered,
    pub sequence: u64,
}

pub fn options(root: &Path) -> Options {
    Options {
        markers: root.into(),
        // The hash index has to forget keys.
        memory_bytes: 128 << 10,
        memtable_bytes: 24 << 10,
        table_bytes: 16 << 10,
        segment_bytes: 64 << 10,
        ..Options::default()
    }
}

impl Node {
    /// The data folder is `root/data`, and the markers are beside it.
    pub fn try_open(root: &Path) -> Result<Node, OpenError> {
        Node::try_open_named(root, "data")
    }

    pub fn try_open_named(root: &Path, name: &str) -> Result<Node, OpenError> {
        Node::try_open_with(root, name, options(root))
    }

    pub fn try_open_with(root: &Path, name: &str, options: Options) -> Result<Node, OpenError> {
        let (sender, events) = mpsc::channel();
        let mut disk = DataFolder::open(&root.join(name), options, move |event| drop(sender.send(event)))?;
        let recovered = disk.recover().unwrap();
        Ok(Node { disk, events, sequence: recovered.position.map_or(0, |at| at.sequence), recovered })
    }

    pub fn open(root: &Path) -> Node {
        Node::try_open(root).unwrap()
    }

    pub fn open_store(&mut self) -> Result<(Box<dyn Store>, u64), StoreError> {
        let opened = self.disk.open(STORE)?;
        Ok((opened.store, opened.checkpoint.map_or(0, |blob| u64::from_le_bytes(blob[..].try_into().unwrap()))))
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

fn when_ready<T>(what: &str, mut poll: impl FnMut() -> Poll<T>) -> T {
    let mut outcome = Poll::Pending;
    eventually(what, || {
        outcome = poll();
        outcome.is_ready()
    });
    let Poll::Ready(outcome) = outcome else { unreachable!() };
    outcome
}

pub fn next_batch(batches: &mut dyn Batches) -> Option<Batch> {
    when_ready("a batch is ready", || batches.next_batch()).unwrap()
}

pub fn read_out(store: &mut dyn Store, range: Option<Hole>) -> Vec<Batch> {
    let mut batches = store.read_out(range.map(|range| [range].into_iter().collect()), 4 << 10);
    std::iter::from_fn(|| next_batch(&mut *batches)).collect()
}

pub fn finish(mend: &mut dyn Mend) -> Result<(), StoreError> {
    mend.commit();
    when_ready("the mend has ended", || mend.poll())
}

pub fn mend_from(store: &mut dyn Store, peer: &mut dyn Store) {
    for hole in store.holes() {
        let mut mend = store.begin_mend(hole.clone());
        read_out(peer, Some(hole)).into_iter().for_each(|batch| mend.add(batch));
        finish(&mut *mend).unwrap();
    }
}

pub fn scrub(store: &mut dyn Store) {
    store.scrub_now();
    eventually("the pass has ended", || !store.scrub().is_hurried && !store.is_examining());
}

pub fn noise(rng: &mut SmallRng, bytes: usize) -> Bytes {
    let mut noise = vec![0; bytes];
    rng.fill_bytes(&mut noise);
    noise.into()
}

pub fn value(expires: bool, at: u64, rest: &[u8]) -> Bytes {
    [&[if expires { EXPIRES | REPLACES } else { REPLACES }][..], &at.to_be_bytes(), rest].concat().into()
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

/// The rows that a descending scan has come to, in ascending order.
pub fn scan_back(store: &dyn Store, start: &[u8], end: Option<&[u8]>) -> (Vec<(Bytes, Bytes)>, Result<(), StoreError>) {
    let mut found = Vec::new();
    let scanned = store.scan_back(start, end, leasehold_proto::Timestamp::NONE, &mut |key, value| {
        found.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
        true
    });
    found.reverse();
    (found, scanned)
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
