//! `leasehold restore`.
//!
//! Invariant: nothing is written until every byte of the backup has been checked.
//!
//! The oracle first skips past the backup's timestamp, which applications may have kept.

use super::clock::{Readings, Until};
use super::folder::{BASE, Manifest, Record};
use super::format::{Reader, Summary};
use super::load::Loader;
use super::{Progress, report};
use crate::data::Common;
use crate::file::FileArg;
use crate::interrupt::Interrupts;
use crate::output;
use anyhow::{Context, Result, bail, ensure};
use leasehold::Client;
use leasehold_proto::{Key, META, Request, Response, Timestamp, Value};
use serde_json::json;
use std::collections::HashMap;
use std::fs::File;
use std::io::{BufReader, Seek};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

/// Sorting and encoding the batches is most of the work.
const THREADS: usize = 8;
/// Changes are gathered up to this size, so that a row which changes often is written once.
const GATHERED_BYTES: usize = 256 << 20;

/// Load a backup into an empty cluster of any shard count
#[derive(clap::Args)]
pub struct Args {
    /// A backup's file, the folder of `backup --follow`, or - for standard input
    #[arg(value_name = "FILE|DIR")]
    file: FileArg,
    /// For a folder: stop at this timestamp, or at a time such as 2027-01-06T14:03:00Z. One with no offset is local [default: its end]
    #[arg(long, value_name = "TIME")]
    until: Option<Until>,
    /// Only check the backup. This needs no cluster
    #[arg(long)]
    check: bool,
    /// Load it although the cluster has rows. Those with the same keys are replaced, and the rest stay
    #[arg(long, conflicts_with = "check")]
    overwrite: bool,
    #[command(flatten)]
    common: Common,
}

/// A backup that has been checked.
struct Source {
    base: File,
    summary: Summary,
    changes: Option<Changes>,
}

/// The commits of a folder that are to be restored.
struct Changes {
    folder: PathBuf,
    manifest: Manifest,
    until: Timestamp,
    time: Option<jiff::Timestamp>,
}

pub fn run(Args { file: path, until, check, overwrite, common }: Args) -> Result<ExitCode> {
    let source = match &path {
        FileArg::Path(folder) if folder.is_dir() => Source::of_folder(folder, until),
        _ if until.is_some() => bail!("--until needs the folder of `backup --follow`, and {path} is none"),
        _ => {
            let file = if check { path.open()? } else { rereadable(&path)? };
            verify(&file).map(|summary| Source { base: file, summary, changes: None })
        }
    };
    let source = source.with_context(|| format!("{path} is refused, and nothing was written"))?;
    if !check {
        common.target.with_threads(THREADS, Client::builder().name("leasehold restore"), async |db| {
            let empty = overwrite || db.snapshot().await?.scan(.., 1).await?.is_empty();
            ensure!(empty, "the cluster has rows already: restore into a new one, or give --overwrite");
            let last = source
                .changes
                .as_ref()
                .map_or(Timestamp(source.summary.timestamp), |it| it.manifest.cursor.complete_through());
            let skipped = db.call_leader(META, Request::SkipPast(last)).await?.response;
            ensure!(skipped == Response::Done, "the cluster cannot go on from the backup's timestamp: {skipped:?}");
            let mut interrupts = Interrupts::catch()?;
            let loaded = tokio::select! {
                loaded = source.load(db) => loaded,
                _ = interrupts.next() => Err(anyhow::anyhow!("interrupted")),
            };
            loaded.context("the restore is incomplete: run it again with --overwrite")
        })?;
    }
    let verb = if check { "The backup is whole:" } else { "Restored" };
    match source.changes {
        None => output::line(report(verb, source.summary, common.json))?,
        Some(Changes { until, time, .. }) if common.json => {
            let time = time.map(|time| time.to_string());
            output::json(&json!({ "timestamp": until, "time": time, "base": source.summary }))?
        }
        Some(Changes { until, time, .. }) => {
            let base = report(verb, source.summary, false);
            let time = time.map(|time| format!(", about {time:.0}")).unwrap_or_default();
            output::line(format!("{base} Then the commits up to timestamp {until}{time}."))?
        }
    }
    Ok(ExitCode::SUCCESS)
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

fn verify(file: &File) -> Result<Summary> {
    let mut progress = Progress::start();
    Reader::new(BufReader::new(file))?.verify(|bytes| progress.note(|| format!("{} MB checked", bytes / 1_000_000)))
}

impl Source {
    fn of_folder(folder: &Path, until: Option<Until>) -> Result<Source> {
        let manifest = Manifest::read(folder)?.context("it has no manifest, so it is not from `backup --follow`")?;
        let summary = manifest.base.context("its first copy of the rows is not whole yet")?;
        let base = File::open(folder.join(BASE)).context(BASE)?;
        ensure!(verify(&base).context(BASE)? == summary, "{BASE}: it is not the file that the manifest describes");
        let (mut readings, mut progress) = (Readings::default(), Progress::start());
        for records in manifest.changes(folder)? {
            readings.0.extend(records?.iter().filter_map(Record::reading));
            progress.note(|| "checking the changes".into());
        }
        let (first, last) = (Timestamp(summary.timestamp), manifest.cursor.complete_through());
        let until = until.map_or(Ok(last), |until| readings.timestamp(until))?;
        ensure!((first..=last).contains(&until), "it covers the timestamps from {first} to {last}, and not {until}");
        let changes = Changes { folder: folder.to_owned(), manifest, until, time: readings.time_of(until) };
        Ok(Source { base, summary, changes: Some(changes) })
    }

    async fn load(&self, db: &Client) -> Result<()> {
        (&self.base).rewind()?;
        let mut reader = Reader::new(BufReader::new(&self.base))?;
        let (mut loader, mut done, mut progress) = (Loader::new(db), 0, Progress::start());
        while let Some(rows) = reader.next_rows()? {
            done += rows.len() as u64;
            loader.write(rows.into_iter().map(|(key, value)| (key, Some(value)))).await?;
            progress.note(|| format!("{done} of {} rows", self.summary.rows));
        }
        loader.finish().await?;
        ensure!(done == self.summary.rows, "the file changed while it was being read");
        match &self.changes {
            Some(changes) => changes.load(db).await,
            None => Ok(()),
        }
    }
}

impl Changes {
    async fn load(&self, db: &Client) -> Result<()> {
        let write = async |rows: HashMap<Key, Option<Value>>| {
            let mut loader = Loader::new(db);
            loader.write(rows.iter().map(|(key, value)| (&key[..], value.as_deref()))).await?;
            loader.finish().await
        };
        let (mut rows, mut bytes, mut progress) = (HashMap::new(), 0, Progress::start());
        'changes: for records in self.manifest.changes(&self.folder)? {
            for record in records? {
                bytes += record.bytes();
                match record {
                    Record::Commit(at) if at > self.until => break 'changes,
                    Record::Commit(at) => progress.note(|| format!("at timestamp {at} of {}", self.until)),
                    Record::Write(key, value) => drop(rows.insert(key, value)),
                    Record::Clock(_) => {}
                }
            }
            if bytes >= GATHERED_BYTES {
                bytes = 0;
                write(std::mem::take(&mut rows)).await?;
            }
        }
        write(rows).await
    }
}
