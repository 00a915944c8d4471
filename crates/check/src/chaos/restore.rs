//! A restore that is killed once it has begun, and then repeated. An import comes in between.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use leasehold::proto::RESTORE_MARKER;
use leasehold::{Client, Error};
use leasehold_local::Process;
use tokio::time::sleep;

use super::operator::Operator;

const IMPORTED: &[u8] = b"imported";

/// `row` is one of the backup's. The import of its key must be refused, or else stay. The row is then put back.
pub async fn twice(operator: &Operator, db: &Client, args: &[&str], row: Option<(&[u8], &[u8])>) -> Result<()> {
    let mut command = operator.command(args);
    command.stdout(Stdio::null());
    let mut first = Process::spawn(command)?;
    let has_begun = async || matches!(async { db.snapshot().await?.get(RESTORE_MARKER).await }.await, Ok(Some(_)));
    while first.exit_status().is_none() && !has_begun().await {
        sleep(Duration::from_millis(2)).await;
    }
    ensure!(first.exit_status().is_none_or(|status| status.success()), "the restore has failed by itself");
    first.kill();
    let imported = match row {
        Some((key, _)) => import(db, key, IMPORTED).await?,
        None => false,
    };
    if let Some(refusal) = operator.refusal(args)? {
        bail!("the restore failed: {refusal}");
    }
    if let Some((key, value)) = row.filter(|_| imported) {
        ensure!(db.snapshot().await?.get(key).await?.as_deref() == Some(IMPORTED), "the restore has undone an import");
        import(db, key, value).await?;
    }
    Ok(())
}

/// False if the shard is closed.
async fn import(db: &Client, key: &[u8], value: &[u8]) -> Result<bool> {
    let mut loader = db.loader();
    loader.put(key, value).await?;
    match loader.flush().await {
        Err(Error::Damaged { .. }) => Ok(false),
        imported => Ok(imported.map(|()| true)?),
    }
}
