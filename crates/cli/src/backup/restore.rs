//! `leasehold restore`.
//!
//! Invariant: nothing is written until every byte of the file has been checked.
//!
//! Rows go in through ordinary transactions, so the shard count does not matter, and writing a block
//! twice is harmless. The oracle first skips past the backup's timestamp, which applications may have kept.

use super::format::{Reader, Summary};
use super::{Progress, report};
use crate::data::Common;
use crate::file::FileArg;
use crate::interrupt::Interrupts;
use crate::output;
use anyhow::{Context, Result, bail, ensure};
use futures_util::{TryStreamExt, stream};
use leasehold::{Client, Error, Key, Value};
use leasehold_proto::{META, Request, Response, Timestamp};
use std::fs::File;
use std::io::{BufReader, Seek};
use std::process::ExitCode;
use std::time::{Duration, Instant};

const BLOCKS_AT_ONCE: usize = 8;
/// How long the cluster may refuse a block before the restore gives up.
const PATIENCE: Duration = Duration::from_secs(60);

/// Load a backup into an empty cluster of any shard count
#[derive(clap::Args)]
pub struct Args {
    /// The backup, or - for standard input
    file: FileArg,
    /// Only check the file. This needs no cluster
    #[arg(long)]
    check: bool,
    /// Load it although the cluster has rows. Those with the same keys are replaced, and the rest stay
    #[arg(long, conflicts_with = "check")]
    overwrite: bool,
    #[command(flatten)]
    common: Common,
}

pub fn run(Args { file: path, check, overwrite, common }: Args) -> Result<ExitCode> {
    let mut file = path.open()?;
    // It is read twice, which a pipe cannot be.
    if !check && !matches!(file.stream_position(), Ok(0)) {
        let mut copy = tempfile::tempfile()?;
        std::io::copy(&mut file, &mut copy).with_context(|| format!("cannot copy {path} to the folder in TMPDIR"))?;
        copy.rewind()?;
        file = copy;
    }
    let mut progress = Progress::start();
    let summary = Reader::new(BufReader::new(&file))
        .and_then(|reader| reader.verify(|bytes| progress.note(|| format!("{} MB checked", bytes / 1_000_000))))
        .with_context(|| format!("{path} is refused, and nothing was written"))?;
    if !check {
        file.rewind()?;
        common.target.with_client(Client::builder().name("leasehold restore"), async |db| {
            let empty = overwrite || db.snapshot().await?.scan(.., 1).await?.is_empty();
            ensure!(empty, "the cluster has rows already: restore into a new one, or give --overwrite");
            let skip = Request::SkipPast(Timestamp(summary.timestamp));
            let skipped = db.call_leader(META, skip).await?.response;
            ensure!(skipped == Response::Done, "the cluster cannot go on from the backup's timestamp: {skipped:?}");
            load(db, file, summary).await.context("the restore is incomplete: run it again with --overwrite")
        })?;
    }
    output::line(report(if check { "The backup is whole:" } else { "Restored" }, summary, common.json))?;
    Ok(ExitCode::SUCCESS)
}

async fn load(db: &Client, file: File, summary: Summary) -> Result<()> {
    let (mut reader, mut interrupts) = (Reader::new(BufReader::new(file))?, Interrupts::catch()?);
    let blocks = stream::iter(std::iter::from_fn(|| reader.next_rows().transpose()));
    let mut written = blocks.map_ok(|rows| write(db, rows)).try_buffer_unordered(BLOCKS_AT_ONCE);
    let (mut done, mut progress) = (0, Progress::start());
    loop {
        tokio::select! {
            rows = written.try_next() => match rows? {
                Some(rows) => done += rows as u64,
                None => break,
            },
            _ = interrupts.next() => bail!("interrupted"),
        }
        progress.note(|| format!("{done} of {} rows", summary.rows));
    }
    ensure!(done == summary.rows, "the file changed while it was being read");
    Ok(())
}

async fn write(db: &Client, rows: Vec<(Key, Value)>) -> Result<usize> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let mut txn = db.begin().await?;
        rows.iter().for_each(|(key, value)| txn.put(key, value));
        let Err(error) = txn.commit().await else { return Ok(rows.len()) };
        if let Error::Unknown { token } = error {
            // Left undecided, it could land after the restore has ended.
            db.settle(token).await?;
        }
        ensure!((error.is_transient() || !error.is_retry_safe()) && Instant::now() < deadline, error);
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}
