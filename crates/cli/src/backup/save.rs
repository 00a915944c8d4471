//! `leasehold backup`.
//!
//! Invariant: the file appears under its name only once it is whole and on disk.
//!
//! Every shard is read at one timestamp, whose history a snapshot keeps for as long as it takes.

use super::format::{Summary, Writer};
use super::write_behind::WriteBehind;
use super::{Progress, follow, report};
use crate::data::Common;
use crate::file::FileArg;
use crate::output;
use crate::spelling::{self, spell};
use anyhow::{Context, Result, bail, ensure};
use futures_util::{TryStreamExt, stream::FuturesUnordered};
use leasehold::{Called, Client, Error, Key, Portion, Snapshot, Value};
use leasehold_local::Interrupts;
use leasehold_proto::{GroupId, Request, Response, Scan, Timestamp};
use std::fs::File;
use std::io::{BufWriter, IsTerminal, Write, stdout};
use std::ops::RangeInclusive;
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;
use tokio::time::Instant;

/// Each has a page on its way.
const SHARDS_AT_ONCE: usize = 256;
/// Few, since a shard serves nothing else while it reads a page. It also ends one at about a megabyte.
const PAGE_ROWS: u32 = 250;
/// How long a shard may refuse before the backup gives up, or a follower says that it waits.
const PATIENCE: Duration = Duration::from_secs(60);

/// Write one consistent snapshot of a serving cluster to a file, or keep a folder current
#[derive(clap::Args)]
pub struct Args {
    /// A file that does not exist yet, or - for standard output
    #[arg(value_name = "FILE|DIR")]
    file: FileArg,
    /// Copy the rows to a folder, and then add every commit until stopped. Run it again to go on
    #[arg(long)]
    follow: bool,
    /// How long the cluster keeps history for a follower that is away, up to 30 days [default: 24h]
    #[arg(long, requires = "follow", value_name = "TIME", value_parser = leasehold_flags::duration)]
    keep: Option<Duration>,
    /// Leave out one shard's rows from FIRST to LAST, such as damaged ones that no replica can read. May be repeated
    #[arg(long, num_args = 3, value_names = ["SHARD", "FIRST", "LAST"], value_parser = spelling::parse, conflicts_with = "follow")]
    #[arg(allow_hyphen_values = true)]
    skip: Vec<Key>,
    #[command(flatten)]
    common: Common,
}

/// What a copy does about a shard that stays down.
#[derive(Clone, Copy, PartialEq)]
pub enum Outage {
    Fail,
    Wait,
}

/// Rows of one shard to leave out.
pub struct Skipped {
    shard: GroupId,
    keys: RangeInclusive<Key>,
}

impl Skipped {
    fn parse([shard, first, last]: &[Key; 3]) -> Result<Skipped> {
        let shard = spell(shard).parse().ok().context("--skip takes a shard's number before the keys")?;
        ensure!(first <= last, "--skip takes the lower key first");
        Ok(Skipped { shard, keys: first.clone()..=last.clone() })
    }
}

pub fn run(Args { file, follow, keep, skip, common }: Args) -> Result<ExitCode> {
    let skipped = &skip.as_chunks().0.iter().map(Skipped::parse).collect::<Result<Vec<_>>>()?;
    match &file {
        FileArg::Standard if follow => bail!("--follow needs a folder"),
        FileArg::Path(path) if follow => {
            follow::run(common, path, keep).with_context(|| format!("cannot back up to {file}"))?;
            return Ok(ExitCode::SUCCESS);
        }
        FileArg::Path(path) => ensure!(!path.exists(), "{file} exists already, and a backup replaces nothing"),
        FileArg::Standard => ensure!(!stdout().is_terminal(), "a backup is not text: send it to a pipe or a file"),
    }
    common.target.with_client(Client::builder(), async |db| {
        let shards = db.map().layout;
        ensure!(skipped.iter().all(|it| it.shard < shards), "--skip: the cluster's shards are 0 to {}", shards - 1);
        let mut interrupts = Interrupts::catch()?;
        let saving = async {
            match &file {
                FileArg::Path(path) => {
                    let summary = save(db, skipped, path).await.with_context(|| format!("cannot back up to {file}"))?;
                    output::line(report("Saved", summary, common.json))?
                }
                FileArg::Standard => {
                    let summary = write(db, db.snapshot().await?, skipped, Outage::Fail, stdout())
                        .await
                        .context("cannot back up to standard output")?;
                    output::note(report("Saved", summary, common.json))
                }
            }
            Ok(ExitCode::SUCCESS)
        };
        tokio::select! {
            result = saving => result,
            interrupt = interrupts.next() => Ok(interrupt.exit_code()),
        }
    })
}

async fn save(db: &Client, skipped: &[Skipped], path: &Path) -> Result<Summary> {
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let partial = tempfile::Builder::new().prefix("leasehold-partial-").tempfile_in(folder)?;
    let summary = write(db, db.snapshot().await?, skipped, Outage::Fail, WriteBehind::new(partial.as_file())).await?;
    partial.as_file().sync_all()?;
    partial.persist_noclobber(path)?;
    File::open(folder)?.sync_all()?;
    Ok(summary)
}

/// The first stretch of the shard's keys from `start` on that has none of the `skipped`.
fn next_stretch(shard: GroupId, mut start: Key, skipped: &[Skipped]) -> (Key, Option<Key>) {
    let ranges = || skipped.iter().filter(|it| it.shard == shard).map(|it| &it.keys);
    while let Some(keys) = ranges().find(|keys| keys.contains(&start)) {
        start = [&keys.end()[..], &[0]].concat().into();
    }
    let end = ranges().map(RangeInclusive::start).filter(|&first| *first > start).min().cloned();
    (start, end)
}

pub async fn write(
    db: &Client,
    snapshot: Snapshot,
    skipped: &[Skipped],
    outage: Outage,
    out: impl Write,
) -> Result<Summary> {
    let at = snapshot.timestamp();
    let (mut writer, mut progress) = (Writer::new(BufWriter::new(out), at)?, Progress::start());
    each_page(db, db.portions(), at, skipped, outage, |rows| {
        rows.into_iter().try_for_each(|(key, value)| writer.push(key, value))?;
        progress.note(|| format!("{} rows ({} MB) so far", writer.summary.rows, writer.summary.bytes / 1_000_000));
        Ok(())
    })
    .await?;
    writer.finish()
}

/// Where the reading of a portion goes on.
struct Cursor {
    portion: Portion,
    /// The shard that it began on, which is the one that `--skip` names.
    origin: GroupId,
    start: Key,
}

/// Reads every row of the portions once, whatever shards split meanwhile.
pub async fn each_page(
    db: &Client,
    portions: Vec<Portion>,
    at: Timestamp,
    skipped: &[Skipped],
    outage: Outage,
    mut take: impl FnMut(Vec<(Key, Value)>) -> Result<()>,
) -> Result<()> {
    let begin = |portion: Portion| Cursor { portion, origin: portion.shard, start: Key::new() };
    let (mut waiting, mut reading) = (Vec::from_iter(portions.into_iter().rev().map(begin)), FuturesUnordered::new());
    loop {
        while reading.len() < SHARDS_AT_ONCE
            && let Some(Cursor { portion, origin, start }) = waiting.pop()
        {
            let (start, end) = next_stretch(origin, start, skipped);
            reading.push(async move {
                let scan = Scan { at, start, end, limit: PAGE_ROWS, order: leasehold::proto::Order::Ascending };
                let place = || format!("shard {}, from the key \"{}\" on", portion.shard, spell(&scan.start));
                repeat(outage, place, || page(db, portion, origin, &scan)).await
            });
        }
        let Some((rows, next)) = reading.try_next().await? else { return Ok(()) };
        take(rows)?;
        waiting.extend(next);
    }
}

/// Rows, and where to go on.
async fn page(db: &Client, portion: Portion, origin: GroupId, scan: &Scan) -> Result<(Vec<(Key, Value)>, Vec<Cursor>)> {
    let cursor = |portion, start| Cursor { portion, origin, start };
    let response = match db.call_portion(portion, Request::Scan(scan.clone())).await? {
        Called::Divided(heirs) => {
            return Ok((Vec::new(), heirs.into_iter().map(|it| cursor(it, scan.start.clone())).collect()));
        }
        Called::Answered(response) => *response,
    };
    match response {
        Response::Rows { rows, resume, .. } => {
            Ok((rows, Vec::from_iter(resume.or(scan.end.clone()).map(|it| cursor(portion, it)))))
        }
        Response::TooOld => bail!(Error::TooOld),
        Response::Overloaded => bail!(Error::Overloaded),
        Response::Damaged { shard, key } => bail!(Error::Damaged { shard, key }),
        Response::Invalid(reason) => bail!(Error::Invalid(reason)),
        _ => bail!("it did not answer with rows"),
    }
}

async fn repeat<T, F>(outage: Outage, place: impl Fn() -> String, read: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let mut deadline = Some(Instant::now() + PATIENCE);
    loop {
        let error = match read().await.with_context(&place) {
            Err(error) if error.downcast_ref().is_some_and(Error::is_transient) => error,
            outcome => return outcome,
        };
        if deadline.take_if(|deadline| Instant::now() >= *deadline).is_some() {
            ensure!(outage == Outage::Wait, error);
            output::note(format_args!("Waiting for {}", output::message(&error)));
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_followers_copy_outlasts_a_long_outage() {
        let outlasts = async |outage, down: Duration, error: Error| {
            let back = Instant::now() + down;
            let read = || std::future::ready(if Instant::now() < back { Err(error.clone().into()) } else { Ok(()) });
            repeat(outage, String::new, read).await.is_ok()
        };
        assert!(outlasts(Outage::Fail, PATIENCE / 2, Error::Overloaded).await);
        assert!(!outlasts(Outage::Fail, PATIENCE * 3, Error::Overloaded).await);
        assert!(outlasts(Outage::Wait, PATIENCE * 3, Error::Overloaded).await);
        assert!(!outlasts(Outage::Wait, PATIENCE / 2, Error::TooOld).await);
    }
}
