//! Follows a coordinator's history file, to learn what it would leave behind if it fell silent now.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result};

use crate::history::{Event, Outcome, files_in};

/// A transaction whose end is not on record.
#[derive(Clone, Debug, Default)]
pub struct Open {
    pub lease_ms: u32,
    /// Every row that it asked to lock or wrote.
    pub keys: BTreeSet<String>,
    /// Present once it has asked to commit.
    pub token: Option<String>,
}

pub struct Tail {
    reader: BufReader<File>,
    /// A line that is still being written.
    partial: Vec<u8>,
    pub open: BTreeMap<String, Open>,
    /// Every row that any transaction asked to lock or wrote.
    pub touched: BTreeSet<String>,
}

impl Tail {
    pub fn new(path: &Path) -> Result<Self> {
        let reader = BufReader::new(File::open(path).with_context(|| format!("cannot read {}", path.display()))?);
        Ok(Self { reader, partial: Vec::new(), open: BTreeMap::new(), touched: BTreeSet::new() })
    }

    /// Every file in the folder, read to its end.
    pub fn all_in(dir: &Path) -> Result<Vec<Self>> {
        let read = |path: &Path| {
            let mut tail = Self::new(path)?;
            tail.catch_up().with_context(|| format!("cannot read {}", path.display())).map(|()| tail)
        };
        files_in(dir)?.iter().map(|path| read(path)).collect()
    }

    pub fn catch_up(&mut self) -> Result<()> {
        while self.reader.read_until(b'\n', &mut self.partial)? > 0 && self.partial.ends_with(b"\n") {
            match serde_json::from_slice(&std::mem::take(&mut self.partial))? {
                Event::Begin { txn, lease_ms: Some(lease_ms), .. } => {
                    self.open.insert(txn, Open { lease_ms, ..Open::default() });
                }
                Event::Lock { txn, keys, .. } => self.touch(&txn, keys),
                Event::Write { txn, key, .. } | Event::Add { txn, key, .. } | Event::Take { txn, key, .. } => {
                    self.touch(&txn, vec![key])
                }
                Event::Commit { txn, token, .. } => self.open.entry(txn).or_default().token = token,
                Event::Outcome { outcome: Outcome::Unknown, .. } => {}
                Event::Outcome { txn, .. } | Event::Rollback { txn, .. } | Event::Detached { txn, .. } => {
                    drop(self.open.remove(&txn))
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn touch(&mut self, txn: &str, keys: Vec<String>) {
        if let Some(open) = self.open.get_mut(txn) {
            open.keys.extend(keys.iter().cloned());
        }
        self.touched.extend(keys);
    }
}
