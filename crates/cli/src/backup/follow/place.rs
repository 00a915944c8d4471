//! Finds where a continuous backup goes on, or begins one.
//!
//! Invariant: nothing is deleted or replaced unless it is this backup's own, and no base of it is whole.

use super::checks::{self, BROKEN};
use super::{Settings, upgrade};
use crate::backup::patience::Outage;
use crate::backup::save::open_bucket;
use crate::target::patiently;
use anyhow::{Context, Result, bail, ensure};
use leasehold::{Client, Cursor};
use leasehold_backup::*;
use std::fs::{self, File};
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};
use tokio::task::JoinSet;
use xxhash_rust::xxh3::xxh3_64;

const CONSUMER: &str = "consumer";
/// After a restart, nothing is added until the backup has been checked, unless that takes longer than this.
const FIRST_CHECK: Duration = Duration::from_secs(2);

pub struct Place {
    store: Store,
    location: String,
    secret: Option<Secret>,
    /// Locked. A bucket's journals keep a second writer out by themselves.
    folder: Option<File>,
}

pub struct Opened {
    pub archive: Archive,
    pub journal: Journal,
    pub bases: Vec<Kept>,
    pub followed: Followed,
    /// Of what was found, if that has a base.
    pub check: JoinSet<Result<checks::Doubted>>,
}

impl Place {
    pub async fn take(Settings { location, secret, .. }: &Settings) -> Result<Place> {
        let (store, location, folder) = match location {
            Location::Standard => bail!("--follow needs a folder or a URL"),
            Location::Url(url) => (open_bucket(url).await?, url.clone(), None),
            Location::Path(path) => {
                ensure!(!path.is_file(), "it is a file, and --follow needs a folder");
                fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
                let folder = File::open(path)?;
                folder.try_lock().context("another backup is writing to it")?;
                (Store::Folder(path.clone()), path.canonicalize()?.display().to_string(), Some(folder))
            }
        };
        Ok(Place { store, location, secret: secret.clone(), folder })
    }

    pub async fn open(&self, db: &Client) -> Result<Opened> {
        if let Store::Folder(folder) = &self.store
            && self.store.is_released()
            && !upgrade::rewrite(folder, db.map().cluster, self.secret.as_ref()).await?
        {
            return self.begin(db).await;
        }
        // Looked for first, since a run that begins meanwhile writes its manifest before anything else.
        let stray = self.store.stray(|name| name == "manifest.next").await?;
        if !self.store.names().await?.iter().any(|name| name == MANIFEST) {
            if let Some(name) = stray {
                bail!("it holds {name:?}, but no manifest: give an empty folder");
            }
            return self
                .begin_with(db, async |manifest, archive| Outage::Fail.repeat(|| manifest.create(archive)).await)
                .await;
        }
        let archive = Archive::find(self.store.clone(), self.secret.as_ref()).await?.context(BROKEN)?;
        let Manifest { bases, followed } = Manifest::read(&archive).await.map_err(checks::explain)?.context(BROKEN)?;
        let followed = followed.context("it holds a backup that was made without --follow")?;
        if followed.cursor.cluster != db.map().cluster {
            // In a bucket its writer may still run.
            ensure!(bases.is_empty() && !self.store.is_shared(), "it is the backup of another cluster");
            return self.begin(db).await;
        }

        let mut check = JoinSet::from_iter((!bases.is_empty()).then(|| checks::adopt(archive.clone())));
        if let Ok(Some(checked)) = tokio::time::timeout(FIRST_CHECK, check.join_next()).await {
            check.spawn(std::future::ready(Ok(checked??)));
        }
        // Listed first, since a writer that still runs begins a generation only after it has ended the one before.
        let begun = archive.generations_after(followed.generation).await?;
        let followed = match catch_up(&archive, followed).await {
            Err(error) if bases.is_empty() && is_damage(&error) => return self.begin(db).await,
            caught_up => caught_up?,
        };
        let strays = Vec::from_iter(begun.range(followed.generation.next()..).flat_map(|it| [it.base(), it.changes()]));
        ensure!(
            strays.is_empty(),
            "{} ends before the next base begins, as in a copy that was made meanwhile: copy it again, or move away {}",
            followed.generation.changes(),
            strays.join(", ")
        );
        let journal = Journal::open(&archive, &followed.generation.changes(), followed.end)?;
        // A writer that still runs may have dropped some meanwhile.
        let bases = Manifest::read(&archive).await?.context(BROKEN)?.bases;
        Ok(Opened { archive, journal, bases, followed, check })
    }

    /// In a place whose first base was never whole.
    pub async fn begin(&self, db: &Client) -> Result<Opened> {
        let replace = async |manifest: &Manifest, archive: &Archive| {
            manifest.publish(archive).await?;
            self.store.remove(&Generation::FIRST.base()).await?;
            self.store.remove(&Generation::FIRST.changes()).await
        };
        self.begin_with(db, replace).await
    }

    async fn begin_with(
        &self,
        db: &Client,
        claim: impl AsyncFnOnce(&Manifest, &Archive) -> Result<()>,
    ) -> Result<Opened> {
        let cursor = Cursor::after(db.map().cluster, patiently(async || db.timestamp().await).await?);
        let (archive, generation) = (Archive::new(self.store.clone(), self.secret.as_ref()), Generation::FIRST);
        let followed = Followed { generation, end: Position::default(), cursor };
        claim(&Manifest { bases: Vec::new(), followed: Some(followed) }, &archive).await?;
        let journal = Journal::open(&archive, &generation.changes(), followed.end)?;
        Ok(Opened { archive, journal, bases: Vec::new(), followed, check: JoinSet::new() })
    }

    /// The name under which the cluster keeps its history. It ends with the place's identity, so it stays with a folder that is
    /// renamed, and a copy gets its own. Of two backups under one name the faster would give up the other's history.
    pub async fn consumer_name(&self) -> Result<String> {
        let identity = match self.folder.as_ref().map(File::metadata).transpose()? {
            Some(folder) => {
                let created = folder.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
                folder.ino() ^ created.unwrap_or_default().as_nanos() as u64
            }
            None => xxh3_64(self.location.as_bytes()),
        };
        let (identity, found) = (format!("-{identity:x}"), self.stored_consumer_name().await?);
        if let Some(name) = found.clone().filter(|name| name.ends_with(&identity)) {
            return Ok(name);
        }
        let last = self.location.rsplit('/').next().unwrap_or_default();
        let plain: String =
            last.chars().filter(|it| it.is_ascii_alphanumeric() || "-_.".contains(*it)).take(64).collect();
        let name = format!("backup-{plain}-{:08x}{identity}", rand::random::<u32>());
        let text = format!("{name}\n").into();
        match found {
            Some(_) => self.store.replace(CONSUMER, text).await?,
            // Two that start together must agree, or the loser's consumer would keep history for nobody.
            None => _ = self.store.create(CONSUMER, text).await?,
        }
        self.stored_consumer_name().await?.context(CONSUMER)
    }

    async fn stored_consumer_name(&self) -> Result<Option<String>> {
        let found = self.store.get(CONSUMER, None).await.context(CONSUMER)?;
        Ok(found.map(|text| String::from_utf8_lossy(&text).trim().to_owned()))
    }
}

/// Takes in the entries that came after the manifest, as in a copy whose manifest was made first.
async fn catch_up(archive: &Archive, mut followed: Followed) -> Result<Followed> {
    loop {
        let later = Entries::<Synced>::after(archive, &followed.generation.changes(), followed.end).await?;
        // Only a file can have half an entry.
        if let Some(damage) = later.rest.filter(|_| archive.store.is_shared()) {
            return Err(damage.context(BROKEN));
        }
        let Some(&(Synced { cursor, is_last, .. }, end)) = later.read.last() else { return Ok(followed) };
        followed = Followed { cursor, end, ..followed };
        if !is_last {
            return Ok(followed);
        }
        followed = followed.next();
    }
}
