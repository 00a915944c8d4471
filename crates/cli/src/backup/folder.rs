//! The folder of a continuous backup.
//!
//! Invariant: the manifest names only bytes that are on disk, and they hold exactly the commits before its cursor.
//!
//! `base` is an ordinary backup, and `changes` has the commits after it. `manifest` says where the whole part of `changes`
//! ends, and is replaced after each sync. So a follower that is killed leaves bytes past that end, which nobody reads, and a
//! file that has lost bytes before it is known to be damaged.

use super::blocks::{Blocks, Position};
use super::clock::Reading;
use super::format::Summary;
use anyhow::{Context, Result, ensure};
use leasehold::Cursor;
use leasehold_proto::limits::CHUNK_BYTES;
use leasehold_proto::{Key, Timestamp, Value};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{BufReader, ErrorKind, Seek};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

pub const BASE: &str = "base";
const CHANGES: &str = "changes";
const MANIFEST: &str = "manifest";
const NEXT_MANIFEST: &str = "manifest.next";
const MANIFEST_MAGIC: &[u8; 16] = b"leasehold-follow";
const CHANGES_MAGIC: &[u8; 16] = b"leasehold-change";

#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    /// `None` until the base is whole.
    pub base: Option<Summary>,
    /// Every commit before it is there.
    pub cursor: Cursor,
    end: Position,
}

#[derive(Serialize, Deserialize)]
pub enum Record {
    /// The writes that follow were committed at this timestamp.
    Commit(Timestamp),
    /// `None` deletes.
    Write(Key, Option<Value>),
    Clock(Reading),
}

impl Record {
    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        size_of::<Record>()
            + if let Record::Write(key, value) = self { key.len() + value.as_ref().map_or(0, Value::len) } else { 0 }
    }

    pub fn reading(&self) -> Option<Reading> {
        if let Record::Clock(reading) = self { Some(*reading) } else { None }
    }
}

impl Manifest {
    /// `None` if the folder has none.
    pub fn read(folder: &Path) -> Result<Option<Manifest>> {
        let read = || {
            let file = match File::open(folder.join(MANIFEST)) {
                Err(error) if error.kind() == ErrorKind::NotFound => return anyhow::Ok(None),
                file => file?,
            };
            let mut blocks = Blocks::open(BufReader::new(file), MANIFEST_MAGIC)?;
            let manifest = blocks.read(&mut Vec::new())?;
            blocks.expect_end().map(|()| Some(manifest))
        };
        read().context(MANIFEST)
    }

    /// The records in order, a block at a time. Each has been checked before it is given.
    pub fn changes(&self, folder: &Path) -> Result<impl Iterator<Item = Result<Vec<Record>>> + use<>> {
        let open = || Blocks::open(BufReader::new(File::open(folder.join(CHANGES))?), CHANGES_MAGIC);
        let (mut blocks, end) = (open().context(CHANGES)?, self.end);
        let mut next = move || {
            if blocks.position == end {
                return Ok(None);
            }
            ensure!(blocks.position.offset < end.offset, "it is not the file that the manifest describes");
            blocks.read(&mut Vec::new()).map(Some)
        };
        Ok(std::iter::from_fn(move || next().context(CHANGES).transpose()))
    }
}

/// A folder that this process alone writes to.
pub struct Folder {
    path: PathBuf,
    /// Locked.
    handle: File,
}

impl Folder {
    pub fn lock(path: &Path) -> Result<Folder> {
        ensure!(!path.is_file(), "it is a file, and --follow needs a folder");
        fs::create_dir_all(path)?;
        let handle = File::open(path)?;
        handle.try_lock().context("another backup is writing to it")?;
        Ok(Folder { path: path.to_owned(), handle })
    }

    /// Starts anew, in a folder that is empty or whose base was never whole.
    pub fn start(self, cursor: Cursor) -> Result<Appender> {
        let is_ours = self.path.join(MANIFEST).exists();
        for entry in self.path.read_dir()? {
            let name = entry?.file_name();
            ensure!(
                is_ours || name == NEXT_MANIFEST || name == "lost+found",
                "it holds {name:?}, but no backup: give an empty folder"
            );
        }
        let manifest = Manifest { base: None, cursor, end: Position::default() };
        self.publish(&manifest)?;
        let changes = Blocks::create(self.create(CHANGES)?, CHANGES_MAGIC)?;
        Ok(Appender { folder: self, manifest, changes, block: Vec::new(), block_bytes: 0 })
    }

    /// Goes on from where the manifest says.
    pub fn resume(self, manifest: Manifest) -> Result<Appender> {
        let mut file = File::options().write(true).open(self.path.join(CHANGES)).context(CHANGES)?;
        ensure!(file.metadata()?.len() >= manifest.end.offset, "{CHANGES}: it is damaged: it ends early");
        file.set_len(manifest.end.offset)?;
        file.seek(std::io::SeekFrom::End(0))?;
        let changes = Blocks { file, position: manifest.end };
        Ok(Appender { folder: self, manifest, changes, block: Vec::new(), block_bytes: 0 })
    }

    /// Readable only by its owner.
    pub fn create(&self, name: &str) -> Result<File> {
        let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(self.path.join(name));
        file.with_context(|| name.to_owned())
    }

    fn publish(&self, manifest: &Manifest) -> Result<()> {
        let mut blocks = Blocks::create(self.create(NEXT_MANIFEST)?, MANIFEST_MAGIC)?;
        blocks.write(manifest)?;
        blocks.file.sync_data()?;
        fs::rename(self.path.join(NEXT_MANIFEST), self.path.join(MANIFEST))?;
        Ok(self.handle.sync_all()?)
    }
}

pub struct Appender {
    pub folder: Folder,
    /// As the next sync will leave it.
    pub manifest: Manifest,
    changes: Blocks<File>,
    block: Vec<Record>,
    block_bytes: usize,
}

impl Appender {
    pub fn push(&mut self, record: Record) -> Result<()> {
        self.block_bytes += record.bytes();
        self.block.push(record);
        if self.block_bytes >= CHUNK_BYTES { self.end_block() } else { Ok(()) }
    }

    /// The manifest's cursor must be the one after the last commit that was pushed.
    pub fn sync(&mut self) -> Result<()> {
        self.end_block()?;
        self.changes.file.sync_data()?;
        self.manifest.end = self.changes.position;
        self.folder.publish(&self.manifest)
    }

    fn end_block(&mut self) -> Result<()> {
        self.block_bytes = 0;
        let block = std::mem::take(&mut self.block);
        if block.is_empty() { Ok(()) } else { self.changes.write(&block) }
    }
}
