//! The folder of a continuous backup, as 0.3.0 and earlier wrote it.
//!
//! Invariant: the manifest names only bytes that are on disk, and they hold exactly the commits before its cursor.
//!
//! `base` is an ordinary backup, and `changes` has the commits after it. `manifest` says where the whole part of `changes`
//! ends, and is replaced after each sync. So a follower that is killed may leave half a block past that end, and a file that
//! has lost bytes before it is known to be damaged.

use super::blocks::{Blocks, Position};
use super::clock::Reading;
use super::format::Summary;
use anyhow::{Context, Result};
use leasehold::Cursor;
use leasehold_proto::{Key, Timestamp, Value};
use serde::Deserialize;
use std::fs::File;
use std::io::{BufReader, ErrorKind};
use std::path::Path;

pub const BASE: &str = "base";
pub const CHANGES: &str = "changes";
pub const MANIFEST: &str = "manifest";
const MANIFEST_MAGIC: &[u8; 16] = b"leasehold-follow";
const CHANGES_MAGIC: &[u8; 16] = b"leasehold-change";

#[derive(Clone, Deserialize)]
pub struct Manifest {
    /// `None` until the base is whole.
    pub base: Option<Summary>,
    /// Every commit before it is there.
    pub cursor: Cursor,
    pub end: Position,
}

#[derive(Deserialize)]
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
