//! A list that only grows, with the parts that its entries name.
//!
//! Invariant: an entry is stored only after its parts are durable, and is read only after the entry that it was written after.
//!
//! In a file, parts and entries follow each other, and a writer that is killed leaves a tail that the next cuts off. In a
//! bucket each entry is an object with the next number, which only one writer can create. So a second writer ends the first.

use crate::archive::MISSING;
use crate::bucket::Bucket;
use crate::frame::{ENDS_EARLY, Frame, HEADER_BYTES, Header, Kind, Seal};
use crate::store::read_range;
use crate::{Archive, Generation, Part, Store, blocking, create_private};
use anyhow::{Context, Error, Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use leasehold_proto::format::{self, FormatError};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{Seek, SeekFrom, Write};
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;
use xxhash_rust::xxh3::xxh3_128;

const READS_AT_ONCE: usize = 128;
/// A file goes to the disk in pieces of this size. Left to itself, the system would gather gigabytes and write them all at the
/// next sync, and a node on the same disk would wait behind them.
const PIECE_BYTES: usize = 1 << 20;

/// Another writer has added the entry that was next in a bucket's journal.
#[derive(Debug)]
pub struct Rival;

impl std::fmt::Display for Rival {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("another backup is writing to it")
    }
}

impl std::error::Error for Rival {}

/// The place after an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Position {
    /// Bytes in a file, and entries in a bucket.
    pub(crate) offset: u64,
    /// The entry's id.
    last: Option<u128>,
}

impl Position {
    /// What the next entry must name.
    pub(crate) fn link(&self, journal: &str) -> u128 {
        self.last.unwrap_or_else(|| xxh3_128(journal.as_bytes()))
    }
}

fn entry_name(journal: &str, number: u64) -> String {
    format!("{journal}/journal/{number:010}")
}

pub(crate) async fn first_frame(store: &Store, journal: &str) -> Result<Option<Bytes>> {
    if store.is_shared() {
        return store.get(&entry_name(journal, 1), None).await;
    }
    let start = store.get(journal, Some(0..HEADER_BYTES as u64)).await?.filter(|start| !start.is_empty());
    match start.as_deref().map(Header::parse) {
        Some(Ok(header)) => store.get(journal, Some(0..header.length as u64)).await,
        _ => Ok(start),
    }
}

/// A journal, as far as it can be read.
pub struct Entries<T> {
    pub read: Vec<(T, Position)>,
    pub end: Position,
    /// What is wrong with that which follows, if anything does.
    pub rest: Option<Error>,
}

impl<T: DeserializeOwned + Send + 'static> Entries<T> {
    /// Fails only if the storage does, or at an entry of a later format, which must not pass for a torn end.
    pub async fn after(archive: &Archive, journal: &str, end: Position) -> Result<Entries<T>> {
        let mut entries = Entries::readable(archive, journal, end).await?;
        let later = entries.rest.take_if(|rest| matches!(rest.downcast_ref(), Some(FormatError::Unknown(_))));
        later.map_or(Ok(entries), Err)
    }

    /// Drops all that follows `end`, if it has an entry that ends there.
    pub fn stop_at(&mut self, end: Position) {
        if let Some(last) = self.read.iter().position(|(_, it)| *it == end) {
            self.read.truncate(last + 1);
            (self.end, self.rest) = (end, None);
        }
    }

    async fn readable(archive: &Archive, journal: &str, end: Position) -> Result<Entries<T>> {
        let (mut entries, Archive { store, seal }) = (Entries { read: Vec::new(), end, rest: None }, archive.clone());
        if let Store::Bucket(bucket) = &store {
            entries.read_objects(bucket, &seal, journal).await?;
            return Ok(entries);
        }
        let (file, journal) = (store.open(journal).with_context(|| journal.to_owned())?, journal.to_owned());
        blocking(move || {
            let file = file.context(MISSING).with_context(|| journal.clone());
            entries.rest = file.and_then(|file| entries.read_file(&file, &seal, &journal)).err();
            Ok(entries)
        })
        .await
    }

    async fn read_objects(&mut self, bucket: &Bucket, seal: &Seal, journal: &str) -> Result<()> {
        let listed = bucket.list(&format!("{journal}/journal"), Some(&entry_name(journal, self.end.offset))).await?;
        let last = listed.keys().filter_map(|name| name.rsplit('/').next()?.parse().ok()).max().unwrap_or(0);
        let get = |number| async move { (number, bucket.get(&entry_name(journal, number), None).await) };
        let mut frames = stream::iter(self.end.offset + 1..=last).map(get).buffered(READS_AT_ONCE);
        while self.rest.is_none()
            && let Some((number, frame)) = frames.next().await
        {
            let taken = frame?.context(MISSING).and_then(|frame| self.take(seal, journal, &frame, number));
            self.rest = taken.with_context(|| entry_name(journal, number)).err();
        }
        Ok(())
    }

    fn read_file(&mut self, file: &File, seal: &Seal, journal: &str) -> Result<()> {
        let (mut offset, length) = (self.end.offset, file.metadata()?.len());
        ensure!(offset <= length, "{journal}: {ENDS_EARLY}");
        let mut step = |start: u64| {
            let header = Header::parse(&read_range(file, start..start + HEADER_BYTES as u64)?)?;
            let end = start + header.length as u64;
            ensure!(end <= length, ENDS_EARLY);
            if header.kind != Kind::Part {
                self.take(seal, journal, &read_range(file, start..end)?, end)?;
            }
            Ok(end)
        };
        while offset < length {
            offset = step(offset).with_context(|| format!("{journal}, at byte {offset}"))?;
        }
        ensure!(self.end.offset == length, "{journal}: {ENDS_EARLY}");
        Ok(())
    }

    fn take(&mut self, seal: &Seal, journal: &str, frame: &[u8], offset: u64) -> Result<()> {
        let (id, body) = seal.open(Kind::Entry, frame)?;
        let mut body = &body[..];
        let link: u128 = format::take_tagged(&mut body)?;
        ensure!(link == self.end.link(journal), "it is out of place, or what comes before it is damaged");
        let entry = format::take_tagged(&mut body)?;
        self.end = Position { offset, last: Some(id) };
        self.read.push((entry, self.end));
        Ok(())
    }
}

/// Adds to a journal. Clones may store parts at the same time.
#[derive(Clone)]
pub struct Journal {
    pub archive: Archive,
    pub name: String,
    sink: Sink,
}

#[derive(Clone)]
enum Sink {
    File(Arc<Mutex<Tail>>),
    Bucket(Arc<Bucket>),
}

struct Tail {
    file: Arc<File>,
    length: u64,
    /// A pipe cannot be synced.
    is_on_disk: bool,
}

impl Tail {
    fn write(&mut self, frame: &Frame) -> Result<()> {
        for piece in frame.bytes.chunks(PIECE_BYTES) {
            self.file.write_all(piece)?;
            self.length += piece.len() as u64;
            if self.is_on_disk && self.length % (PIECE_BYTES as u64) < piece.len() as u64 {
                leasehold_store::write_back(&self.file)?;
            }
        }
        Ok(())
    }

    fn sync(&self) -> Result<()> {
        Ok(if self.is_on_disk { self.file.sync_data() } else { Ok(()) }?)
    }
}

impl Journal {
    /// To go on after `end`. In a file, what follows that is cut off.
    pub fn open(archive: &Archive, name: &str, end: Position) -> Result<Journal> {
        let journal = |sink| Journal { archive: archive.clone(), name: name.into(), sink };
        let file = match &archive.store {
            Store::Bucket(bucket) => return Ok(journal(Sink::Bucket(bucket.clone()))),
            // It may be a pipe.
            Store::File(file) if end.offset == 0 => file.clone(),
            Store::File(file) => Journal::cut(file, end).map(|()| file.clone())?,
            Store::Folder(folder) => {
                let path = folder.join(name);
                let file = if end.offset == 0 { create_private(&path) } else { File::options().write(true).open(path) };
                let file = file.with_context(|| name.to_owned())?;
                file.try_lock()
                    .with_context(|| format!("another backup is writing to its {name}, through a hard link"))?;
                Journal::cut(&file, end).with_context(|| name.to_owned())?;
                file.into()
            }
        };
        let is_on_disk = file.metadata()?.is_file();
        Ok(journal(Sink::File(Arc::new(Mutex::new(Tail { file, length: end.offset, is_on_disk })))))
    }

    /// When one that has entries up to `end` was last written to, by the storage's clock.
    pub async fn modified(store: &Store, name: &str, end: Position) -> Result<SystemTime> {
        match store {
            Store::Bucket(bucket) => bucket.modified(&entry_name(name, end.offset)).await,
            _ => Ok(store.open(name)?.context(MISSING)?.metadata()?.modified()?),
        }
    }

    /// Makes a file end, and stand, at `end`.
    pub fn cut(mut file: &File, end: Position) -> Result<()> {
        ensure!(file.metadata()?.len() >= end.offset, ENDS_EARLY);
        file.set_len(end.offset)?;
        Ok(file.seek(SeekFrom::End(0)).map(drop)?)
    }

    /// Stores parts side by side. They count once an entry names them.
    pub async fn put(&self, frames: Vec<Frame>) -> Result<Vec<Part>> {
        let Some(first) = frames.first() else { return Ok(Vec::new()) };
        match self.sink.clone() {
            Sink::Bucket(bucket) => {
                let name = format!("{}/parts/{:032x}", self.name, first.id);
                let parts = Part::of(&frames, &name, 0);
                bucket.put(&name, frames.into_iter().map(|frame| frame.bytes).collect()).await.map(|()| parts)
            }
            Sink::File(tail) => {
                let name = self.name.clone();
                let write = move || {
                    let mut tail = tail.lock().expect("nothing panics under this lock");
                    let parts = Part::of(&frames, &name, tail.length);
                    frames.iter().try_for_each(|frame| tail.write(frame)).map(|()| parts)
                };
                blocking(write).await
            }
        }
    }

    /// For [`Journal::append`].
    pub fn entry(&self, end: Position, entry: &impl Serialize) -> Result<Frame> {
        self.archive.seal.close(Kind::Entry, &[format::tagged(&end.link(&self.name)), format::tagged(entry)].concat())
    }

    /// Returns the new end, once it is durable. After [`Unreachable`](crate::Unreachable), repeat it with the same frame.
    pub async fn append(&self, end: Position, entry: Frame) -> Result<Position> {
        let last = Some(entry.id);
        let tail = match self.sink.clone() {
            Sink::File(tail) => tail,
            Sink::Bucket(bucket) => {
                let is_ours = bucket.create(&entry_name(&self.name, end.offset + 1), entry.bytes).await?;
                ensure!(is_ours, Rival);
                return Ok(Position { offset: end.offset + 1, last });
            }
        };
        let (store, name) = (self.archive.store.clone(), self.name.clone());
        blocking(move || {
            let mut tail = tail.lock().expect("nothing panics under this lock");
            // Writes to a file that has been deleted or replaced would go on succeeding.
            if let Store::Folder(folder) = store {
                let (named, open) =
                    (folder.join(&name).metadata().with_context(|| name.clone())?, tail.file.metadata()?);
                ensure!(
                    (named.dev(), named.ino(), named.len()) == (open.dev(), open.ino(), tail.length),
                    "{name}: another program has replaced or changed it"
                );
            }
            if tail.length > end.offset {
                tail.sync()?;
            }
            tail.write(&entry)?;
            tail.sync().map(|()| Position { offset: tail.length, last })
        })
        .await
    }
}

impl Archive {
    /// The later generations that have an entry. Parts alone say nothing, since they are stored ahead of time.
    pub async fn generations_after(&self, last: Generation) -> Result<BTreeSet<Generation>> {
        let mut begun = BTreeSet::new();
        for name in self.store.names().await? {
            if let Some(generation) = Generation::of(&name).filter(|it| *it > last)
                && !Entries::<()>::after(self, &name, Position::default()).await?.read.is_empty()
            {
                begun.insert(generation);
            }
        }
        Ok(begun)
    }

    /// Fails unless a bucket lists all these parts of a journal. Returns the objects that hold none of them.
    pub async fn take_stock(&self, journal: &str, parts: Vec<&Part>) -> Result<Vec<String>> {
        let Store::Bucket(bucket) = &self.store else { return Ok(Vec::new()) };
        let mut listed = bucket.list(&format!("{journal}/parts"), None).await?;
        for part in &parts {
            let size = listed.get(&part.name).with_context(|| format!("{}: {MISSING}", part.name))?;
            ensure!(part.end() <= *size, "{}: {ENDS_EARLY}", part.name);
        }
        parts.iter().for_each(|part| _ = listed.remove(&part.name));
        Ok(listed.into_keys().collect())
    }

    /// Deletes what [`Archive::take_stock`] has returned.
    pub async fn sweep(&self, unlisted: Vec<String>) -> Result<()> {
        if let Store::Bucket(bucket) = &self.store { bucket.delete(unlisted).await } else { Ok(()) }
    }
}
