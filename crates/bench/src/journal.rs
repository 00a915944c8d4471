//! What one life of a coordinator asked to commit, and what it was told.
//!
//! Invariant: once its coordinator has ended, the journal has every commit that was sent.
//!
//! Entries are buffered, so that a commit costs no system call. A coordinator is warned before it is
//! killed, and from then on writes each entry before it goes on.

use crate::plan::Writes;
use anyhow::{Result, ensure};
use leasehold::Token;
use leasehold_proto::{GroupId, Timestamp, TxnId, wire};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{Read, Seek, Write};

const BUFFER_BYTES: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
pub enum Entry {
    Committing {
        serial: u32,
        #[serde(with = "TokenFields")]
        token: Token,
        writes: Writes,
    },
    Told {
        serial: u32,
        committed: bool,
    },
    /// A commit that took no token first. Its coordinator is never killed.
    Committed {
        serial: u32,
        writes: Writes,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Token")]
struct TokenFields {
    cluster: Option<u64>,
    txn: TxnId,
    primary: GroupId,
    start_ts: Timestamp,
    opened: bool,
    #[serde(skip)]
    hold: Option<TxnId>,
    #[serde(skip)]
    doubt: leasehold::Doubt,
}

pub struct Journal {
    file: File,
    buffer: Vec<u8>,
    pub write_through: bool,
}

impl Journal {
    pub fn new(file: File) -> Journal {
        Journal { file, buffer: Vec::new(), write_through: false }
    }

    pub fn append(&mut self, entry: &Entry) -> Result<()> {
        wire::encode(entry, &mut self.buffer);
        if self.write_through || self.buffer.len() >= BUFFER_BYTES { self.flush() } else { Ok(()) }
    }

    pub fn flush(&mut self) -> Result<()> {
        self.file.write_all(&self.buffer)?;
        self.buffer.clear();
        Ok(())
    }
}

#[derive(Default)]
pub struct Commits {
    pub acknowledged: Vec<(u32, Writes)>,
    pub unknown: FxHashMap<u32, (Token, Writes)>,
}

/// A torn last entry was being written when its coordinator was killed, so nothing followed from it.
pub fn read(mut file: &File) -> Result<Commits> {
    let (mut bytes, mut commits) = (Vec::new(), Commits::default());
    file.rewind()?;
    file.read_to_end(&mut bytes)?;
    let mut rest = &bytes[..];
    while let Some((entry, length)) = wire::decode(rest)? {
        rest = &rest[length..];
        match entry {
            Entry::Committing { serial, token, writes } => {
                ensure!(commits.unknown.insert(serial, (token, writes)).is_none(), "a journal repeats a commit");
            }
            Entry::Committed { serial, writes } => commits.acknowledged.push((serial, writes)),
            Entry::Told { serial, committed } => {
                let writes = commits.unknown.remove(&serial).filter(|_| committed);
                commits.acknowledged.extend(writes.map(|(_, writes)| (serial, writes)));
            }
        }
    }
    Ok(commits)
}
