//! One backup's place and key: all that it takes to read and write its parts.
//!
//! Invariant: a part that is read without an error is the one that its journal lists.

use crate::bucket::{Access, Bucket};
use crate::frame::{Frame, Header, Kind, Seal, Secret};
use crate::manifest::{Generation, MANIFEST};
use crate::{Store, blocking, journal};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::fmt;

pub const MISSING: &str = "it is missing";

/// Where a part is stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    /// A file or an object.
    pub name: String,
    pub offset: u64,
    pub length: u64,
    /// Drawn at random.
    pub id: u128,
}

impl Part {
    /// Those of frames that are stored one after another.
    pub(crate) fn of(frames: &[Frame], name: &str, mut end: u64) -> Vec<Part> {
        let part = |frame: &Frame| {
            let length = frame.bytes.len() as u64;
            end += length;
            Part { name: name.into(), offset: end - length, length, id: frame.id }
        };
        frames.iter().map(part).collect()
    }

    pub(crate) fn end(&self) -> u64 {
        self.offset + self.length
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.offset == 0 { self.name.fmt(f) } else { write!(f, "{}, at byte {}", self.name, self.offset) }
    }
}

#[derive(Clone)]
pub struct Archive {
    pub store: Store,
    pub seal: Seal,
}

/// Lets a node open an archive. It holds credentials and the backup's key, and so cannot be printed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Grant(Access, Seal);

impl Grant {
    pub fn url(&self) -> &str {
        &self.0.url
    }

    pub async fn open(self) -> Result<Archive> {
        Ok(Archive { store: Store::Bucket(Bucket::granted(self.0).await?), seal: self.1 })
    }
}

impl Archive {
    /// For a new backup.
    pub fn new(store: Store, secret: Option<&Secret>) -> Archive {
        Archive { store, seal: Seal::new(rand::random(), secret) }
    }

    /// The backup that has been begun there, if any. Fails unless `secret` is its own.
    pub async fn find(store: Store, secret: Option<&Secret>) -> Result<Option<Archive>> {
        store.expect_own_layout().await?;
        let manifest = if let Store::File(_) = store { None } else { store.get(MANIFEST, None).await? };
        let mut found = manifest.map(|frame| (MANIFEST.to_owned(), frame));
        let is_sound =
            |found: &Option<(String, Bytes)>| found.as_ref().is_some_and(|it| Header::verified(&it.1).is_ok());
        if !is_sound(&found) {
            // A file lists no name.
            let mut bases = Generation::with_bases(&store).await?.into_iter().chain([Generation::FIRST]);
            while !is_sound(&found)
                && let Some(base) = bases.next().map(Generation::base)
            {
                found = journal::first_frame(&store, &base).await?.map(|frame| (base, frame)).or(found);
            }
        }
        let Some((name, frame)) = found else { return Ok(None) };
        let header = Header::verified(&frame);
        let header = if let Store::File(_) = store { header } else { header.context(name) }?;
        let seal = Seal::new(header.backup, secret);
        seal.open(header.kind, &frame)?;
        Ok(Some(Archive { store, seal }))
    }

    /// Drawn at random when the backup was begun.
    pub fn id(&self) -> u128 {
        self.seal.backup
    }

    /// Only if the store [is shared](Store::is_shared). Take one for each job, since credentials expire.
    pub async fn grant(&self) -> Result<Grant> {
        let Store::Bucket(bucket) = &self.store else { bail!("nodes cannot reach this machine's files") };
        Ok(Grant(bucket.access().await?, self.seal))
    }

    /// The bytes for [`rows`](crate::rows) or [`writes`](crate::writes). An error names the part.
    pub async fn read(&self, part: &Part) -> Result<Bytes> {
        let read = async {
            let frame = self.store.get(&part.name, Some(part.offset..part.end())).await?.context(MISSING)?;
            let seal = self.seal;
            let (id, body) = blocking(move || {
                // Another part seldom has this one's length, and would seem to be cut or damaged.
                let found = Header::parse(&frame)?;
                ensure!(found.length == frame.len() || found.backup == seal.backup, "it belongs to another backup");
                seal.open(Kind::Part, &frame)
            })
            .await?;
            ensure!(id == part.id, "it belongs elsewhere in this backup");
            Ok(body.into())
        };
        read.await.with_context(|| part.to_string())
    }
}
