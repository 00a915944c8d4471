//! Passes the handles of detached transactions between the coordinators that share a folder.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use leasehold::HoldHandle;

/// One file with the latest handle. Reading leaves it there, so resumers race.
pub struct Handles {
    latest: PathBuf,
    draft: PathBuf,
}

impl Handles {
    pub fn new(dir: &Path, client: &str) -> Self {
        Self { latest: dir.join("latest.handle"), draft: dir.join(format!("{client}.handle")) }
    }

    pub fn publish(&self, txn: &str, handle: HoldHandle) -> Result<()> {
        std::fs::write(&self.draft, format!("{txn} {handle}"))?;
        Ok(std::fs::rename(&self.draft, &self.latest)?)
    }

    /// The transaction's name in the history, and its handle.
    pub fn latest(&self) -> Result<Option<(String, HoldHandle)>> {
        let text = match std::fs::read_to_string(&self.latest) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            text => text?,
        };
        let (txn, handle) = text.split_once(' ').context("a handle's file is damaged")?;
        Ok(Some((txn.to_owned(), handle.parse()?)))
    }
}
