//! A continuous backup ends as soon as it finds that `restore` would refuse it.

use crate::backup::patience::Outage;
use crate::backup::restore::parallel;
use anyhow::{Context, Error, Result, anyhow};
use leasehold::Client;
use leasehold_backup::{Archive, Contents, Generation, Store, is_damage};
use std::fs::File;
use std::time::{Duration, Instant};

pub const BROKEN: &str = "it is damaged, so follow into a new folder";

const BETWEEN_CHECKS: Duration = Duration::from_secs(2);
/// A large backup is left alone for this many times as long as its check took. A bucket's requests are paid for.
const REST_PER_CHECK: u32 = 50;
const REST_PER_BUCKET_CHECK: u32 = 500;

/// A generation that a new base must [replace](Contents::doubted), if there is one.
pub type Doubted = Option<Generation>;

/// A folder may be a copy that nobody has synced.
pub async fn adopt(archive: Archive) -> Result<Doubted> {
    let doubted = check(&archive).await?;
    let Store::Folder(folder) = &archive.store else { return Ok(doubted) };
    for name in archive.store.names().await?.into_iter().filter(|name| leasehold_backup::Generation::of(name).is_some())
    {
        let file = File::open(folder.join(&name))?;
        tokio::task::spawn_blocking(move || file.sync_all()).await?.context(name)?;
    }
    Ok(doubted)
}

/// Ends only with an error.
pub async fn repeat(archive: Archive) -> Result<Doubted> {
    let (mut took, rest) =
        (Duration::ZERO, if archive.store.is_shared() { REST_PER_BUCKET_CHECK } else { REST_PER_CHECK });
    loop {
        tokio::time::sleep(BETWEEN_CHECKS.max(took * rest)).await;
        let began = Instant::now();
        check(&archive).await?;
        took = began.elapsed();
    }
}

/// Of a bucket's parts it checks only that they are there, since no one process should carry all their bytes.
async fn check(archive: &Archive) -> Result<Doubted> {
    let check = || async {
        let mut contents = Contents::of(archive.clone()).await?;
        if archive.store.is_shared() { contents.take_stock().await } else { contents.check(1, drop).await }?;
        contents.expect_whole().map(|()| contents.doubted())
    };
    Outage::Wait.repeat(check).await.map_err(explain)
}

/// Reads every byte of a base, on the nodes if they can, before the older ones are deleted for its sake.
pub async fn prove(db: Client, archive: Archive, generation: Generation) -> Result<Generation> {
    let check = || async {
        let contents = Contents::of(archive.clone()).await.map_err(explain)?;
        let base = contents.base(generation).context(generation.base()).context(BROKEN)?;
        parallel::check(&db, &archive, &Vec::from_iter(base.parts.iter().map(|it| it.part.clone())), drop).await
    };
    match Outage::Wait.repeat(check).await? {
        Some((_, damage)) => Err(anyhow!(damage).context(BROKEN)),
        None => Ok(generation),
    }
}

pub fn explain(error: Error) -> Error {
    if is_damage(&error) { error.context(BROKEN) } else { error }
}
