//! `leasehold restore`.
//!
//! Invariant: nothing is written until every byte that it needs has been checked.
//!
//! | Into | How | When it is repeated |
//! |---|---|---|
//! | An empty cluster | [In parallel](parallel): the base, and then every commit | It goes on from its [marker] |
//! | A cluster with rows, or one shard | It [adds](merge) the moment's rows, and writes no other key | It writes them again |
//! | A range | It writes [what differs](range) | It writes what still differs |
//!
//! The oracle first skips past the backup's timestamp, which applications may have kept.

pub mod marker;
mod merge;
mod parallel;
mod range;
mod source;
mod stages;
pub mod task;
pub mod until;
mod wanted;

use super::patience::Outage;
use super::report;
use crate::data::Common;
use crate::output;
use crate::spelling::{self, spell};
use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::builder::{OsStringValueParser, TypedValueParser};
use leasehold::{Client, Error, Key};
use leasehold_backup::{Location, Secret};
use leasehold_flags as flags;
use leasehold_local::Interrupts;
use leasehold_proto::{GroupId, META, Request, Response, Timestamp};
use marker::Marker;
use serde_json::json;
use source::Source;
use std::path::PathBuf;
use std::process::ExitCode;
use until::Until;
use wanted::Wanted;

const THREADS: usize = 8;

/// Load a backup into an empty cluster of any shard count, or bring back one range of keys
#[derive(clap::Args)]
pub struct Args {
    /// A backup's file, the folder of `backup --follow`, - for standard input, s3://BUCKET/PATH or file:///PATH
    #[arg(value_name = "FILE|DIR|URL", value_parser = OsStringValueParser::new().try_map(Location::parse))]
    location: Location,
    /// The key that the backup was encrypted with
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// For a continuous backup: stop at this timestamp, or at a time such as 2027-01-06T14:03:00Z. One with no offset is local [default: its end]
    #[arg(long, value_name = "TIME")]
    until: Option<Until>,
    /// For a continuous backup: stop just before the commit with this timestamp
    #[arg(long, value_name = "TIMESTAMP", conflicts_with = "until", value_parser = before)]
    before: Option<Until>,
    /// Only check the backup. This needs no cluster
    #[arg(long, conflicts_with_all = ["overwrite", "shard", "prefix", "rate_mib"])]
    check: bool,
    /// Load it although the cluster has rows. Those with the same keys are replaced, and the rest stay
    #[arg(long)]
    overwrite: bool,
    /// Load only the rows of this shard that the cluster lacks, as after `abandon-shard`. With --overwrite, all its rows
    #[arg(long)]
    shard: Option<GroupId>,
    /// Make the rows whose keys start with this equal to the backup's. Those that it lacks are deleted
    #[arg(long, value_parser = spelling::parse, conflicts_with_all = ["overwrite", "shard"])]
    prefix: Option<Key>,
    /// With --prefix: list the keys that would change, and write nothing
    #[arg(long, requires = "prefix")]
    dry_run: bool,
    /// How fast rows are written, in MiB a second [default: no limit into an empty cluster, otherwise 4 for each node]
    #[arg(long, value_name = "MIB", value_parser = flags::size(flags::MIB, 1..=1 << 20))]
    rate_mib: Option<u64>,
    #[command(flatten)]
    common: Common,
}

fn before(text: &str) -> Result<Until> {
    let Ok(Until::Timestamp(at)) = text.parse() else { bail!("expected a commit's timestamp") };
    Ok(Until::Timestamp(Timestamp(at.0.saturating_sub(1))))
}

pub fn run(args: Args) -> Result<ExitCode> {
    ensure!(args.prefix.as_ref().is_none_or(|it| !it.is_empty()), "--prefix cannot be empty");
    let (secret, runtime) = (args.key_file.as_deref().map(Secret::read).transpose()?, crate::target::runtime(THREADS)?);
    let open = Source::open(&args.location, secret.as_ref(), args.until.or(args.before));
    let mut source = runtime.block_on(open).with_context(|| args.refused())?;
    let changed = if args.check {
        runtime.block_on(source.check_all()).with_context(|| args.refused()).map(|()| None)?
    } else {
        let builder = Client::builder().name("leasehold restore");
        args.common.target.with_threads(THREADS, builder, async |db| args.restore(db, &mut source).await)?
    };
    args.tell(&source, changed).map(|()| ExitCode::SUCCESS)
}

impl Args {
    fn refused(&self) -> String {
        format!("{} is refused, and nothing was written", self.location)
    }

    async fn restore(&self, db: &Client, source: &mut Source) -> Result<Option<range::Changed>> {
        let is_whole = self.shard.is_none() && self.prefix.is_none();
        let unfinished = Marker::read(db).await?;
        if let Some(marker) = &unfinished {
            ensure!(is_whole, "{marker}. Finish that first");
            source.go_on_with(marker).with_context(|| format!("{marker}. Finish that, or use a new cluster"))?;
        }
        let is_empty = is_whole && (unfinished.is_some() || crate::bulk::is_empty(db).await?);
        ensure!(
            is_empty || !is_whole || self.overwrite,
            "the cluster has rows already: restore into a new one, or give --prefix or --overwrite"
        );
        let shards = db.map().layout;
        ensure!(self.shard.is_none_or(|it| it < shards), "--shard: the cluster's shards are 0 to {}", shards - 1);
        if unfinished.is_none() {
            source.check_needed(db, self.prefix.as_ref()).await.with_context(|| self.refused())?;
        }
        if !self.dry_run {
            let skip = Outage::Fail.repeat(|| skip_past(db, source.followed_to())).await;
            skip.context("cannot move the cluster's timestamps past the backup's")?;
        }

        let (source, rate) = (&*source, crate::bulk::rate(db, self.rate_mib, is_empty));
        let is_marked = is_empty && source.plan().is_some();
        let (mut interrupts, again) = (Interrupts::catch()?, self.again(is_marked, source.open_end()));
        if source.open_end().is_some() && !self.dry_run {
            output::note(format_args!("If this restore is interrupted, {again}"));
        }
        let load = async {
            match (&self.prefix, source.plan()) {
                (Some(prefix), _) => {
                    let listing = if self.common.json { range::Action::ListAsJson } else { range::Action::List };
                    let action = if self.dry_run { listing } else { range::Action::Write };
                    return range::restore(db, source, prefix, action, rate).await.map(Some);
                }
                (None, Some((archive, plan))) if is_marked || is_whole && source.deletes() == 0 => {
                    let marker = is_marked.then(|| unfinished.unwrap_or_else(|| Marker::new(db, archive, &plan)));
                    parallel::restore(db, archive, &plan, marker, rate).await?
                }
                (None, _) => {
                    merge::restore(db, source, &Wanted::find(db, self.shard, self.overwrite).await?, rate).await?
                }
            }
            Ok(None)
        };
        if source.open_end().is_some() && is_whole && !is_empty {
            merge::expect_no_leftovers(db, source).await?;
        }
        let loaded = tokio::select! {
            loaded = load => loaded,
            _ = interrupts.next() => Err(anyhow!("interrupted")),
        };
        let changed = loaded
            .map_err(|error| if self.dry_run { error } else { crate::bulk::incomplete(error, "restore", &again) })?;
        if is_empty {
            marker::expect_whole_source(db).await?;
        }
        Ok(changed)
    }

    /// How to finish a restore that has stopped. With `--shard`, `--overwrite` would replace rows that are newer than the backup.
    fn again(&self, is_marked: bool, end: Option<Timestamp>) -> String {
        let overwrite = self.overwrite || !is_marked && self.shard.is_none() && self.prefix.is_none();
        let flags = [overwrite.then(|| "--overwrite".into()), end.map(|end| format!("--until {end}"))];
        let flags = Vec::from_iter(flags.into_iter().flatten()).join(" ");
        if flags.is_empty() { "run it again".into() } else { format!("run it again with {flags}") }
    }

    fn tell(&self, source: &Source, changed: Option<range::Changed>) -> Result<()> {
        let (until, time, json) = (source.until, source.time(), self.common.json);
        let about = time.as_ref().map(|time| format!(", about {time}")).unwrap_or_default();
        let restored = self.shard.map_or("Restored".into(), |it| format!("Restored shard {it}, from a backup of"));
        let base = report(if self.check { "The backup is whole:" } else { &restored }, source.summary(), json);
        match changed.zip(self.prefix.as_ref()) {
            // Its lines are for `import`.
            Some(_) if json && self.dry_run => {}
            Some((range::Changed { written, deleted, same }, _)) if json => output::json(
                &json!({ "timestamp": until, "time": time, "written": written, "deleted": deleted, "unchanged": same }),
            )?,
            Some((range::Changed { written, deleted, same }, prefix)) => output::line(format!(
                "{} \"{}\" to timestamp {until}{about}: {} written, {deleted} deleted, {same} unchanged.",
                if self.dry_run { "Would restore" } else { "Restored" },
                spell(prefix),
                output::count(written as usize, "row"),
            ))?,
            None if !source.is_continuous() => output::line(base)?,
            None if json => output::json(&json!({ "timestamp": until, "time": time, "base": source.summary() }))?,
            None => output::line(format!("{base} Then the commits up to timestamp {until}{about}."))?,
        }
        source.damage().into_iter().for_each(output::note);
        Ok(())
    }
}

async fn skip_past(db: &Client, last: Timestamp) -> Result<()> {
    if db.timestamp().await? > last {
        return Ok(());
    }
    match db.call_leader(META, Request::SkipPast(last)).await?.response {
        Response::Done => Ok(()),
        refusal => bail!(Error::from(refusal)),
    }
}
