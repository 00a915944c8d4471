//! The folder of a continuous backup.
//!
//! Invariant: the manifest names only bytes that are on disk, and they hold exactly the commits before its cursor.
//!
//! `base` is an ordinary backup, and `changes` has the commits after it. `manifest` says where the whole part of `changes`
//! ends, and is replaced after each sync. So a follower that is killed may leave half a block past that end, and a file that
//! has lost bytes before it is known to be damaged.

use super::blocks::{Blocks, Position};
use super::clock::Reading;
use super::format::Summary;
use anyhow::{Context, Result, ensure};
use leasehold::Cursor;
use leasehold_proto::limits::CHUNK_BYTES;
use leasehold_proto::{Key, Timestamp, Value};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{BufReader, ErrorKind, Seek, SeekFrom, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

pub const BASE: &str = "base";
pub const CHANGES: &str = "changes";
pub const MANIFEST: &str = "manifest";
const CONSUMER: &str = "consumer";
const NEXT_MANIFEST: &str = "manifest.next";
const MANIFEST_MAGIC: &[u8; 16] = b"leasehold-follow";
const CHANGES_MAGIC: &[u8; 16] = b"leasehold-change";

#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    /// `None` until the base is whole.
    pub base: Option<Summary>,
    /// Every commit before it is there.
    pub cursor: Cursor,
    pub end: Position,
}

#[derive(Serialize, Deserialize)]
pub enum Record {
    /// The writes that follow were committed at this timestamp.
    Commit(Timestamp),
    /// `None` deletes.
    Write(Key, Option<Value>),
    /// A [`Reading`] of 0.2.0, which says nothing of the time before it.
    BareClock(i64, Timestamp),
    /// Every commit before the cursor is before this record, which ends its block.
    Synced(Cursor),
    Clock(Reading),
}

impl Record {
    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        size_of::<Record>()
            + if let Record::Write(key, value) = self { key.len() + value.as_ref().map_or(0, Value::len) } else { 0 }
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

    /// Takes in the syncs that came after it, as in a copy whose manifest was made first.
    pub fn catch_up(&mut self, folder: &Path) -> Result<()> {
        let mut changes = Changes::open(folder)?;
        let Blocks { file, position } = &mut changes.0;
        ensure!(file.get_ref().metadata()?.len() >= self.end.offset, "{CHANGES}: it is damaged: it ends early");
        file.seek(SeekFrom::Start(self.end.offset))?;
        *position = self.end;
        while let Ok(records) = changes.next_block() {
            if let Some(&Record::Synced(cursor)) = records.last() {
                (self.cursor, self.end) = (cursor, changes.position());
            }
        }
        Ok(())
    }
}

/// Reads the records in order.
pub struct Changes(Blocks<BufReader<File>>);

impl Changes {
    pub fn open(folder: &Path) -> Result<Changes> {
        let file = File::open(folder.join(CHANGES)).context(CHANGES)?;
        Blocks::open(BufReader::new(file), CHANGES_MAGIC).map(Changes).context(CHANGES)
    }

    pub fn position(&self) -> Position {
        self.0.position
    }

    pub fn next_block(&mut self) -> Result<Vec<Record>> {
        self.0.read(&mut Vec::new()).context(CHANGES)
    }
}

/// A folder that this process alone writes to.
pub struct Folder {
    pub path: PathBuf,
    /// Locked.
    handle: File,
    /// Locked too, since a copy of the folder may have a hard link to it.
    _changes: Option<File>,
}

fn lock_changes(folder: &Path) -> Result<Option<File>> {
    let file = match File::options().write(true).open(folder.join(CHANGES)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file.context(CHANGES)?,
    };
    file.try_lock().context("another backup is writing to its changes, through a hard link")?;
    Ok(Some(file))
}

impl Folder {
    pub fn lock(path: &Path) -> Result<Folder> {
        ensure!(!path.is_file(), "it is a file, and --follow needs a folder");
        fs::create_dir_all(path)?;
        let handle = File::open(path)?;
        handle.try_lock().context("another backup is writing to it")?;
        Ok(Folder { path: path.to_owned(), handle, _changes: lock_changes(path)? })
    }

    /// Starts anew, in a folder that is empty or whose base was never whole.
    pub fn start(mut self, cursor: Cursor) -> Result<Appender> {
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
        let mut changes = Blocks::create(self.create(CHANGES)?, CHANGES_MAGIC)?;
        self._changes = lock_changes(&self.path)?;
        changes.write(&vec![Record::Synced(cursor)])?;
        Ok(Appender { folder: self, manifest, changes, block: Vec::new(), block_bytes: 0, base_bytes: None })
    }

    /// Goes on from where the manifest says.
    pub fn resume(self, manifest: Manifest) -> Result<Appender> {
        let mut file = File::options().write(true).open(self.path.join(CHANGES)).context(CHANGES)?;
        file.set_len(manifest.end.offset)?;
        file.seek(SeekFrom::End(0))?;
        let changes = Blocks { file, position: manifest.end };
        Ok(Appender { folder: self, manifest, changes, block: Vec::new(), block_bytes: 0, base_bytes: None })
    }

    /// The name under which the cluster keeps its history. It ends with the folder's identity, so it stays with one that is
    /// renamed, and a copy gets its own. Of two followers under one name the faster would give up the other's history.
    pub fn consumer_name(&self) -> Result<String> {
        let metadata = self.handle.metadata()?;
        let created = metadata.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
        let identity = format!("-{:x}", metadata.ino() ^ created.as_nanos() as u64);
        match fs::read_to_string(self.path.join(CONSUMER)).map(|text| text.trim().to_owned()) {
            Ok(name) if name.ends_with(&identity) => return Ok(name),
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error).context(CONSUMER),
            _ => {}
        }
        let path = self.path.canonicalize()?;
        let folder = path.file_name().unwrap_or_default().to_string_lossy();
        let plain: String =
            folder.chars().filter(|it| it.is_ascii_alphanumeric() || "-_.".contains(*it)).take(64).collect();
        let (name, mut file) =
            (format!("backup-{plain}-{:08x}{identity}", rand::random::<u32>()), self.create(CONSUMER)?);
        writeln!(file, "{name}")?;
        file.sync_data()?;
        self.handle.sync_all()?;
        Ok(name)
    }

    /// Readable only by its owner. It is a new file, since a copy of the folder may have a hard link to the old one.
    pub fn create(&self, name: &str) -> Result<File> {
        let path = self.path.join(name);
        let file = match fs::remove_file(&path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => File::options().write(true).create_new(true).mode(0o600).open(path),
        };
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
    base_bytes: Option<u64>,
}

impl Appender {
    pub fn push(&mut self, record: Record) -> Result<()> {
        self.block_bytes += record.bytes();
        self.block.push(record);
        if self.block_bytes >= CHUNK_BYTES { self.end_block() } else { Ok(()) }
    }

    /// The manifest's cursor must be the one after the last commit that was pushed.
    pub fn sync(&mut self) -> Result<()> {
        self.expect_files_in_place()?;
        self.block.push(Record::Synced(self.manifest.cursor));
        self.end_block()?;
        self.changes.file.sync_data()?;
        self.manifest.end = self.changes.position;
        self.folder.publish(&self.manifest)
    }

    /// Writes to a file that has been deleted or replaced would go on succeeding.
    fn expect_files_in_place(&mut self) -> Result<()> {
        let named = fs::metadata(self.folder.path.join(CHANGES)).context(CHANGES)?;
        let open = self.changes.file.metadata()?;
        ensure!(
            (named.dev(), named.ino(), named.len()) == (open.dev(), open.ino(), self.changes.position.offset),
            "{CHANGES}: another program has replaced or changed it"
        );
        if self.manifest.base.is_some() {
            let bytes = fs::metadata(self.folder.path.join(BASE)).context(BASE)?.len();
            ensure!(*self.base_bytes.get_or_insert(bytes) == bytes, "{BASE}: another program has changed it");
        }
        Ok(())
    }

    fn end_block(&mut self) -> Result<()> {
        self.block_bytes = 0;
        let block = std::mem::take(&mut self.block);
        if block.is_empty() { Ok(()) } else { self.changes.write(&block) }
    }
}
