//! `leasehold restore`.
//!
//! Invariant: nothing is written until every byte that it needs has been checked, and no key is written that the restored
//! moment lacks. So a cluster's other rows stay, and a restore that was interrupted leaves nothing that its repeat would not.
//! A folder's end moves on, so a repeat that names no moment is refused if it would leave such a row.
//!
//! The oracle first skips past the backup's timestamp, which applications may have kept.

use super::contents::Contents;
use super::folder::Record;
use super::format::{Reader, Summary};
use super::until::Until;
use super::wanted::Wanted;
use super::{Progress, report};
use crate::data::Common;
use crate::file::FileArg;
use crate::output;
use anyhow::{Context, Result, bail, ensure};
use leasehold::Client;
use leasehold_local::Interrupts;
use leasehold_proto::{GroupId, Key, META, Request, Response, Timestamp, Value};
use serde_json::json;
use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{BufReader, Seek};
use std::path::Path;
use std::process::ExitCode;
use xxhash_rust::xxh3::xxh3_128;

/// Sorting and encoding the batches is most of the work.
const THREADS: usize = 8;
/// Changes are gathered up to this size, so that a row which changes often is written once.
const GATHERED_BYTES: usize = 256 << 20;
/// The hashes of this many deleted keys take 1 GiB. With more, the keys are restored in several passes.
const DELETES_PER_PASS: u64 = 50_000_000;
/// Rows that are read from the cluster at once.
const ROWS_PER_READ: usize = 256;

/// Load a backup into an empty cluster of any shard count
#[derive(clap::Args)]
pub struct Args {
    /// A backup's file, the folder of `backup --follow`, or - for standard input
    #[arg(value_name = "FILE|DIR")]
    file: FileArg,
    /// For a folder: stop at this timestamp, or at a time such as 2027-01-06T14:03:00Z. One with no offset is local [default: its end]
    #[arg(long, value_name = "TIME")]
    until: Option<Until>,
    /// For a folder: stop just before the commit with this timestamp
    #[arg(long, value_name = "TIMESTAMP", conflicts_with = "until", value_parser = before)]
    before: Option<Until>,
    /// Only check the backup. This needs no cluster
    #[arg(long)]
    check: bool,
    /// Load it although the cluster has rows. Those with the same keys are replaced, and the rest stay
    #[arg(long, conflicts_with = "check")]
    overwrite: bool,
    /// Load only the rows of this shard that the cluster lacks, as after `abandon-shard`. With --overwrite, all its rows
    #[arg(long, conflicts_with = "check")]
    shard: Option<GroupId>,
    #[command(flatten)]
    common: Common,
}

fn before(text: &str) -> Result<Until> {
    let Ok(Until::Timestamp(at)) = text.parse() else { bail!("expected a commit's timestamp") };
    Ok(Until::Timestamp(Timestamp(at.0.saturating_sub(1))))
}

/// A backup that has been checked.
struct Source {
    base: File,
    summary: Summary,
    /// Of a folder, with the last timestamp to restore.
    changes: Option<(Contents, Timestamp)>,
}

pub fn run(Args { file: path, until, before, check, overwrite, shard, common }: Args) -> Result<ExitCode> {
    let (until, mut progress) = (until.or(before), Progress::start());
    let progress = |bytes| progress.note(|| format!("{} MB checked", bytes / 1_000_000));
    let source = match &path {
        FileArg::Path(folder) if folder.is_dir() => Source::of_folder(folder, until, progress),
        _ if until.is_some() => bail!("--until and --before need the folder of `backup --follow`, and {path} is none"),
        _ => Source::of_file(if check { path.open()? } else { rereadable(&path)? }, progress),
    };
    let source = source.with_context(|| format!("{path} is refused, and nothing was written"))?;
    if !check {
        common.target.with_threads(THREADS, Client::builder().name("leasehold restore"), async |db| {
            let wanted = Wanted::find(db, shard, overwrite).await?;
            let empty = overwrite || shard.is_some() || db.snapshot().await?.scan(.., 1).await?.is_empty();
            ensure!(empty, "the cluster has rows already: restore into a new one, or give --overwrite");
            let open_end = source.changes.as_ref().filter(|_| until.is_none());
            if let Some((contents, end)) = open_end.filter(|_| overwrite && shard.is_none()) {
                source.expect_no_leftovers(db, contents, *end).await?;
            }
            let last = source.changes.as_ref().map_or(source.summary.timestamp, |(contents, _)| contents.followed_to);
            // Only an operator may do this.
            if db.timestamp().await? <= last {
                match db.call_leader(META, Request::SkipPast(last)).await?.response {
                    Response::Done => {}
                    refusal => bail!(
                        "cannot move the cluster's timestamps past the backup's: {}",
                        leasehold::Error::from(refusal)
                    ),
                }
            }
            let mut interrupts = Interrupts::catch()?;
            let again = again(shard, overwrite, open_end.map(|&(_, end)| end));
            if open_end.is_some() {
                output::note(format_args!("If this restore is interrupted, {again}"));
            }
            let loaded = tokio::select! {
                loaded = source.load(db, |key| wanted.has(key)) => loaded,
                _ = interrupts.next() => Err(anyhow::anyhow!("interrupted")),
            };
            loaded.with_context(|| format!("the restore is incomplete: {again}"))
        })?;
    }
    let restored = shard.map_or("Restored".into(), |shard| format!("Restored shard {shard}, from a backup of"));
    let verb = if check { "The backup is whole:" } else { &restored };
    let Some((contents, until)) = source.changes else {
        return Ok(output::line(report(verb, source.summary, common.json)).map(|()| ExitCode::SUCCESS)?);
    };
    let time = contents.readings.time_of(until).map(|time| time.to_string());
    if common.json {
        output::json(&json!({ "timestamp": until, "time": time, "base": source.summary }))?
    } else {
        let time = time.map(|time| format!(", about {time}")).unwrap_or_default();
        output::line(format!(
            "{} Then the commits up to timestamp {until}{time}.",
            report(verb, source.summary, false)
        ))?
    }
    if let Some(damage) = contents.damage {
        output::note(format_args!(
            "The folder is damaged after timestamp {}: {}",
            contents.through,
            output::message(&damage)
        ));
    }
    Ok(ExitCode::SUCCESS)
}

/// How to finish a restore that has stopped. With `--shard`, `--overwrite` would replace rows that are newer than the backup.
fn again(shard: Option<GroupId>, overwrite: bool, end: Option<Timestamp>) -> String {
    let flags = [(shard.is_none() || overwrite).then(|| "--overwrite".into()), end.map(|end| format!("--until {end}"))];
    let flags = Vec::from_iter(flags.into_iter().flatten()).join(" ");
    if flags.is_empty() { "run it again".into() } else { format!("run it again with {flags}") }
}

/// A backup is read twice, which a pipe cannot be.
fn rereadable(path: &FileArg) -> Result<File> {
    let mut file = path.open()?;
    if matches!(file.stream_position(), Ok(0)) {
        return Ok(file);
    }
    let mut copy = tempfile::tempfile()?;
    std::io::copy(&mut file, &mut copy).with_context(|| format!("cannot copy {path} to the folder in TMPDIR"))?;
    copy.rewind()?;
    Ok(copy)
}

impl Source {
    fn of_file(base: File, progress: impl FnMut(u64)) -> Result<Source> {
        let summary = Reader::new(BufReader::new(&base))?.verify(progress)?;
        Ok(Source { base, summary, changes: None })
    }

    fn of_folder(folder: &Path, until: Option<Until>, progress: impl FnMut(u64)) -> Result<Source> {
        let contents = Contents::read(folder, progress)?;
        let (first, last) = (contents.summary.timestamp, contents.through);
        let covered = |until: Until| {
            let at = until.timestamp(&contents.readings, last)?;
            ensure!((first..=last).contains(&at), "it covers the timestamps from {first} to {last}, and not {at}");
            Ok(at)
        };
        let until = match (until.map(covered), contents.expect_whole()) {
            (None, whole) => whole.map(|()| last)?,
            (Some(Err(refusal)), Err(damage)) => return Err(damage.context(refusal)),
            (Some(until), _) => until?,
        };
        Ok(Source { base: contents.base.try_clone()?, summary: contents.summary, changes: Some((contents, until)) })
    }

    async fn load(&self, db: &Client, is_chosen: impl Fn(&[u8]) -> bool) -> Result<()> {
        let Some((contents, until)) = &self.changes else { return self.load_base(db, is_chosen).await };
        for pass in Pass::all(contents) {
            let deleted = pass.deleted(contents, *until).await?;
            let is_wanted = |key: &[u8]| {
                let hash = xxh3_128(key);
                pass.has(hash) && !deleted.contains(&hash) && is_chosen(key)
            };
            self.load_base(db, is_wanted).await?;
            load_changes(db, contents, *until, is_wanted).await?;
        }
        Ok(())
    }

    /// Fails if the cluster has a row as the folder once had it, which is deleted by `end`.
    async fn expect_no_leftovers(&self, db: &Client, contents: &Contents, end: Timestamp) -> Result<()> {
        for pass in Pass::all(contents).filter(|_| contents.deletes > 0) {
            let deleted = pass.deleted(contents, end).await?;
            let expect_absent = async |mut rows: Vec<(&[u8], &[u8])>| {
                rows.retain(|(key, _)| deleted.contains(&xxh3_128(key)));
                for rows in rows.chunks(ROWS_PER_READ) {
                    let found = db.snapshot().await?.batch_get(rows.iter().map(|(key, _)| key)).await?;
                    for ((key, value), found) in rows.iter().zip(found) {
                        ensure!(
                            found.as_deref() != Some(value),
                            "nothing was written: the cluster has {:?} as the folder had it before it was deleted, as an \
                             earlier restore would leave it. To finish that restore, add the --until that it printed. \
                             To let such rows stay, add --until {end}",
                            String::from_utf8_lossy(key)
                        );
                    }
                }
                Ok(())
            };
            let mut base = self.read_base()?;
            while let Some(rows) = base.next_rows()? {
                expect_absent(rows).await?;
            }
            for records in contents.changes(end)? {
                let records = records?;
                let rows = records.iter().filter_map(|record| match record {
                    Record::Write(key, Some(value)) => Some((&key[..], &value[..])),
                    _ => None,
                });
                expect_absent(rows.collect()).await?;
            }
        }
        Ok(())
    }

    fn read_base(&self) -> Result<Reader<BufReader<&File>>> {
        (&self.base).rewind()?;
        Reader::new(BufReader::new(&self.base))
    }

    async fn load_base(&self, db: &Client, is_wanted: impl Fn(&[u8]) -> bool) -> Result<()> {
        let mut reader = self.read_base()?;
        let (mut loader, mut done, mut progress) = (db.loader(), 0, Progress::start());
        while let Some(rows) = reader.next_rows()? {
            done += rows.len() as u64;
            for (key, value) in rows.into_iter().filter(|(key, _)| is_wanted(key)) {
                loader.put(key, value).await?;
            }
            progress.note(|| format!("{done} of {} rows", self.summary.rows));
        }
        loader.flush().await?;
        ensure!(done == self.summary.rows, "the file changed while it was being read");
        Ok(())
    }
}

/// A share of the keys, by their hashes.
struct Pass {
    index: u64,
    of: u64,
}

impl Pass {
    fn all(contents: &Contents) -> impl Iterator<Item = Pass> {
        let of = contents.deletes / DELETES_PER_PASS + 1;
        (0..of).map(move |index| Pass { index, of })
    }

    fn has(&self, hash: u128) -> bool {
        hash as u64 % self.of == self.index
    }

    /// The hashes of its keys whose last write is a delete.
    async fn deleted(&self, contents: &Contents, until: Timestamp) -> Result<HashSet<u128>> {
        let mut deleted = HashSet::new();
        for records in contents.changes(until)?.take_while(|_| contents.deletes > 0) {
            for record in records? {
                match record {
                    Record::Write(key, Some(_)) => _ = deleted.remove(&xxh3_128(&key)),
                    Record::Write(key, None) => deleted.extend(Some(xxh3_128(&key)).filter(|&it| self.has(it))),
                    _ => {}
                }
            }
            tokio::task::yield_now().await;
        }
        Ok(deleted)
    }
}

async fn load_changes(
    db: &Client,
    contents: &Contents,
    until: Timestamp,
    is_wanted: impl Fn(&[u8]) -> bool,
) -> Result<()> {
    let write = async |rows: HashMap<Key, Value>| {
        let mut loader = db.loader();
        for (key, value) in rows {
            loader.put(key, value).await?;
        }
        anyhow::Ok(loader.flush().await?)
    };
    let (mut rows, mut bytes, mut progress) = (HashMap::new(), 0, Progress::start());
    for records in contents.changes(until)? {
        for record in records? {
            bytes += record.bytes();
            match record {
                Record::Commit(at) => progress.note(|| format!("at timestamp {at} of {until}")),
                Record::Write(key, Some(value)) if is_wanted(&key) => drop(rows.insert(key, value)),
                _ => {}
            }
        }
        if bytes >= GATHERED_BYTES {
            bytes = 0;
            write(std::mem::take(&mut rows)).await?;
        }
    }
    write(rows).await
}
