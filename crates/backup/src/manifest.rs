//! What a folder or a bucket is known to hold.
//!
//! Invariant: the manifest names only what is durable. So a journal that ends sooner than it says is damaged.

use crate::frame::Kind;
use crate::{Archive, Position, Store, Summary};
use anyhow::{Context, Result};
use leasehold_coordinator::Cursor;
use leasehold_proto::format;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

pub const MANIFEST: &str = "manifest";
/// In S3 it may be this many entries behind, which a writer that starts must read first. That is about 14 hours.
const MOST_ENTRIES_BEHIND: u64 = 50_000;

/// A base, and the commits from just before it until just before the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(pub u32);

impl Generation {
    pub const FIRST: Generation = Generation(1);

    pub fn next(self) -> Generation {
        Generation(self.0 + 1)
    }

    pub fn base(self) -> String {
        self.name("base")
    }

    pub fn changes(self) -> String {
        self.name("changes")
    }

    fn name(self, stem: &str) -> String {
        if self == Generation::FIRST { stem.into() } else { format!("{stem}.{}", self.0) }
    }

    /// The one that a journal of this name belongs to.
    pub fn of(name: &str) -> Option<Generation> {
        let found = Generation(name.split_once('.').map_or(Some(1), |(_, number)| number.parse().ok())?);
        (name == found.base() || name == found.changes()).then_some(found)
    }

    /// For want of a manifest. The oldest may be half deleted.
    pub(crate) async fn with_bases(store: &Store) -> Result<BTreeSet<Generation>> {
        let of_base = |name: String| Generation::of(&name).filter(|it| it.base() == name);
        Ok(store.names().await?.into_iter().filter_map(of_base).collect())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// Those that are whole, oldest first.
    pub bases: Vec<Kept>,
    /// Of a continuous backup.
    pub followed: Option<Followed>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Kept {
    pub generation: Generation,
    pub summary: Summary,
    pub end: Position,
    /// When it was whole, since the Unix epoch.
    pub micros: i64,
}

/// How far the commits go.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Followed {
    pub generation: Generation,
    pub end: Position,
    pub cursor: Cursor,
}

impl Followed {
    /// At the start of the next generation.
    pub fn next(self) -> Followed {
        Followed { generation: self.generation.next(), end: Position::default(), ..self }
    }
}

impl Manifest {
    /// `None` if there is none.
    pub async fn read(archive: &Archive) -> Result<Option<Manifest>> {
        let Some(frame) = archive.store.get(MANIFEST, None).await.context(MANIFEST)? else { return Ok(None) };
        let (_, body) = archive.seal.open(Kind::Manifest, &frame).context(MANIFEST)?;
        format::take_tagged(&mut &body[..]).map(Some).context(MANIFEST)
    }

    /// The first. In a bucket, which has no lock, it fails if another writer's is there.
    pub async fn create(&self, archive: &Archive) -> Result<()> {
        let Store::Bucket(bucket) = &archive.store else { return self.publish(archive).await };
        if !bucket.create(MANIFEST, self.frame(archive)?).await? {
            // Two runs of one backup share its id, so only one that says the same is as good as this one.
            let found = Manifest::read(archive).await.context("another backup is writing to it")?.context(MANIFEST)?;
            let ends = |it: &Manifest| (Vec::from_iter(it.bases.iter().map(|base| base.end)), it.followed);
            anyhow::ensure!(ends(&found) == ends(self), "another run has finished it first, with its own snapshot");
        }
        Ok(())
    }

    /// A later one. It fails if a successor has gone further, who may have deleted the journal that would have stopped this writer.
    pub async fn advance(&self, archive: &Archive) -> Result<()> {
        self.advance_if(archive, |_| true).await
    }

    /// The same, for a writer that has advanced it once. S3 gets it only if it has news that no [mark](Archive::mark) gives.
    pub async fn refresh(&self, archive: &Archive) -> Result<()> {
        let is_marked = matches!(&archive.store, Store::Bucket(bucket) if bucket.is_s3());
        self.advance_if(archive, |stored| !is_marked || self.has_news_for(stored)).await
    }

    async fn advance_if(&self, archive: &Archive, is_due: impl FnOnce(&Manifest) -> bool) -> Result<()> {
        let Store::Bucket(bucket) = &archive.store else { return self.publish(archive).await };
        let reach = |manifest: &Manifest| manifest.followed.map(|it| (it.generation, it.end.offset));
        let is_older = |frame: &[u8]| {
            let found = format::take_tagged(&mut &archive.seal.open(Kind::Manifest, frame)?.1[..])?;
            anyhow::ensure!(reach(&found) <= reach(self), "another backup is writing to it");
            Ok(is_due(&found))
        };
        bucket.swap(MANIFEST, is_older, self.frame(archive)?).await.context(MANIFEST)
    }

    fn has_news_for(&self, stored: &Manifest) -> bool {
        let is_near = |(now, then): (Followed, Followed)| {
            now.generation == then.generation && now.end.offset < then.end.offset + MOST_ENTRIES_BEHIND
        };
        self.bases != stored.bases || !self.followed.zip(stored.followed).is_some_and(is_near)
    }

    fn frame(&self, archive: &Archive) -> Result<bytes::Bytes> {
        Ok(archive.seal.close(Kind::Manifest, &format::tagged(self))?.bytes)
    }

    pub async fn publish(&self, archive: &Archive) -> Result<()> {
        archive.store.replace(MANIFEST, self.frame(archive)?).await
    }
}

#[test]
fn the_format_samples_hold() {
    leasehold_samples::check("backup", |samples| {
        samples
            .with_string("00000000000000c1.2.00000000000000c3.4.k")
            .add::<Manifest>()
            .add::<crate::base::BaseEntry>()
            .add::<crate::changes::Synced>()
            .add::<crate::Row>()
            .add::<crate::Write>()
    });
}
