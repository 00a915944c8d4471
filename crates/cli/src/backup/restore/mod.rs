//! `leasehold restore`.
//!
//! Invariant: nothing is written until the source has been [vetted](vet). A dry run has only a [`ReadOnly`] cluster, and a
//! check has none. A restore succeeds only if its shards have lost nothing since its [start].
//!
//! | Into | How | When it is repeated |
//! |---|---|---|
//! | An empty cluster | [In parallel](parallel): the base, and then every commit | It goes on from its [marker] |
//! | A cluster with rows, or one shard | It [adds](merge) the moment's rows, and writes no other key | It writes them again, or for a shard those that are still [missing] |
//! | A range | It writes [what differs](range) | It writes what still differs |
//!
//! The oracle first skips past the backup's timestamp, which applications may have kept.

pub mod marker;
mod merge;
mod missing;
pub mod parallel;
mod range;
mod read_only;
pub mod repeat;
pub mod replay;
mod source;
mod stages;
pub mod start;
pub mod task;
pub mod until;
mod vet;
mod wanted;

use super::patience::Outage;
use super::report;
use crate::damage::reopen::Losses;
use crate::data::Common;
use crate::output;
use crate::spelling::{self, spell};
use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::builder::{OsStringValueParser, TypedValueParser};
use leasehold::{Client, Error, Key, Portion};
use leasehold_backup::{Location, Secret};
use leasehold_flags as flags;
use leasehold_local::Interrupts;
use leasehold_proto::{GroupId, META, Request, Response, Timestamp};
use marker::{Copies, Marker};
use read_only::ReadOnly;
use repeat::ShardRestore;
use serde_json::json;
use source::Source;
use start::Start;
use std::path::PathBuf;
use std::process::ExitCode;
use until::Until;
use vet::Needed;
use wanted::Wanted;

const THREADS: usize = 8;
const CLIENT: &str = "leasehold restore";
const HAS_ROWS: &str = "the cluster has rows already: restore into a new one, or give --prefix or --overwrite";
const NOT_FINALIZED: &str = "the cluster's upgrade is not finalized, so rows would read as absent until they are restored, \
    and a sold seat would look free. Run `leasehold finalize` first, or restore into a new cluster of this release";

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
    #[arg(long, requires = "prefix", conflicts_with_all = ["overwrite", "shard", "check", "incomplete"])]
    dry_run: bool,
    /// Take a backup that is known to lack rows, such as one made with --skip
    #[arg(long, conflicts_with = "prefix")]
    incomplete: bool,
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

/// What the flags ask for.
enum Mode<'a> {
    Check,
    DryRun(&'a Key),
    Write(Scope<'a>),
}

#[derive(Clone, Copy)]
enum Scope<'a> {
    Cluster,
    Shard(GroupId),
    Prefix(&'a Key),
}

/// The cluster, as a restore finds it.
enum Target {
    Empty,
    Unfinished(Marker),
    /// It may have rows, and applications.
    Serving,
}

impl Target {
    /// Which one is unfinished.
    fn restore(&self) -> Option<(u128, Timestamp)> {
        if let Target::Unfinished(marker) = self { Some((marker.backup, marker.until)) } else { None }
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mode = args.mode()?;
    let (secret, runtime) = (args.key_file.as_deref().map(Secret::read).transpose()?, crate::target::runtime(THREADS)?);
    let open = Source::open(&args.location, secret.as_ref(), args.until.or(args.before));
    let mut source = runtime.block_on(open).with_context(|| args.refused())?;
    let (target, builder) = (&args.common.target, Client::builder().name(CLIENT));
    let changed = match mode {
        Mode::Check => runtime.block_on(args.vet(&mut source, Needed::Everything)).map(|()| None),
        Mode::DryRun(prefix) => target.with_threads(THREADS, builder, async |db| {
            Losses::find(db, &Scope::Prefix(prefix).portions(db)).await?;
            args.dry_run(ReadOnly::new(db), &mut source, prefix).await.map(Some)
        }),
        Mode::Write(scope) => {
            target.with_threads(THREADS, builder, async |db| args.restore(db, &mut source, scope).await)
        }
    };
    args.tell(&source, changed?).map(|()| ExitCode::SUCCESS)
}

impl Scope<'_> {
    /// Those that have its keys.
    fn portions(self, db: &Client) -> Vec<Portion> {
        let only = match self {
            Scope::Cluster => None,
            Scope::Shard(shard) => Some(shard),
            Scope::Prefix(prefix) => db.map().shard_of_range(prefix, leasehold_proto::prefix_end(prefix).as_deref()),
        };
        db.portions().into_iter().filter(|it| only.is_none_or(|shard| it.shard == shard)).collect()
    }
}

impl Args {
    fn mode(&self) -> Result<Mode<'_>> {
        ensure!(self.prefix.as_ref().is_none_or(|it| !it.is_empty()), "--prefix cannot be empty");
        Ok(match (self.check, self.dry_run, self.shard, &self.prefix) {
            (true, false, None, None) => Mode::Check,
            (false, true, None, Some(prefix)) => Mode::DryRun(prefix),
            (false, false, None, None) => Mode::Write(Scope::Cluster),
            (false, false, Some(shard), None) => Mode::Write(Scope::Shard(shard)),
            (false, false, None, Some(prefix)) => Mode::Write(Scope::Prefix(prefix)),
            _ => bail!("give only one of --check, --shard and --prefix, and --dry-run only with --prefix"),
        })
    }

    fn refused(&self) -> String {
        format!("{} is refused, and nothing was written", self.location)
    }

    async fn vet(&self, source: &mut Source, needed: Needed<'_>) -> Result<()> {
        vet::source(source, needed, self.incomplete).await.with_context(|| self.refused())
    }

    async fn dry_run(&self, cluster: ReadOnly<'_>, source: &mut Source, prefix: &Key) -> Result<range::Changed> {
        self.find_target(cluster, Scope::Prefix(prefix)).await?;
        self.vet(source, Needed::Moment(cluster, Some(prefix))).await?;
        range::list(cluster, source, prefix, cluster.rate(self.rate_mib), self.common.json).await
    }

    /// Fails unless the cluster can take this restore.
    async fn find_target(&self, cluster: ReadOnly<'_>, scope: Scope<'_>) -> Result<Target> {
        Ok(match (cluster.marker().await?, scope) {
            (Some(marker), Scope::Cluster) => Target::Unfinished(marker),
            (Some(marker), _) => bail!("{marker}. Finish that first"),
            (None, Scope::Cluster) if cluster.is_empty().await? => Target::Empty,
            (None, Scope::Cluster) if !self.overwrite => bail!(HAS_ROWS),
            (None, _) => Target::Serving,
        })
    }

    async fn restore(&self, db: &Client, source: &mut Source, scope: Scope<'_>) -> Result<Option<range::Changed>> {
        // The nodes would refuse too, but only once the marker has been written.
        ensure!(db.is_operator(), leasehold::Error::Forbidden("a restore needs an operator's certificate".into()));
        let (cluster, shards) = (ReadOnly::new(db), db.map().layout);
        if let Scope::Shard(shard) = scope {
            ensure!(shard < shards, "--shard: the cluster's shards are 0 to {}", shards - 1);
        }
        let portions = scope.portions(db);
        let shard = self.shard.map(|_| portions[0]);
        let of_missing_rows = shard.filter(|_| !self.overwrite).map(|portion| ShardRestore::new(portion, source.until));
        // It waits for the end of a recovery, which would count as a loss.
        let losses = Losses::find(db, &portions).await?;
        let start = &Start::now(db, portions.clone()).await?;
        let repeats = |it: &Marker| self.overwrite && matches!(scope, Scope::Cluster) && source.is_that_of(it);
        Marker::recover(db, start.of_this_run, repeats).await?;
        let before = self.find_target(cluster, scope).await?;
        if let (Target::Serving, Some(Portion { shard, .. })) = (&before, losses.replaying.first()) {
            bail!(
                "shard {shard} has rows of a restore whose marker has gone. Restore into a new cluster, or first run \
                 `leasehold reopen --shard {shard}`"
            );
        } else if let Target::Empty = before {
            ensure!(db.map().format >= 7, Error::Invalid(NOT_FINALIZED.into()));
        } else if let Target::Unfinished(marker) = &before {
            self.go_on_with(db, source, marker, start).await?;
        } else if let Some(restore) = of_missing_rows {
            restore.go_on(db, start, !losses.is_empty()).await?;
        }
        let wanted = Wanted::find(db, shard, self.overwrite).await?;
        self.vet(source, Needed::Moment(cluster, self.prefix.as_ref())).await?;
        if source.open_end().is_some() && self.overwrite && matches!(before, Target::Serving) {
            source.with_oldest_base(async |source| merge::expect_no_leftovers(db, source, &wanted).await).await?;
        }
        // That may have taken hours.
        start.expect_no_loss().await.context("nothing was written: run it again")?;
        let target = self.find_target(cluster, scope).await?;
        ensure!(target.restore() == before.restore(), "another restore into this cluster has begun or ended meanwhile");
        let skip = Outage::Fail.repeat(|| skip_past(db, source.followed_to())).await;
        skip.context("cannot move the cluster's timestamps past the backup's")?;
        let is_own = source.plan().is_some_and(|(_, plan)| plan.base.cluster == db.map().cluster);
        // One that the build before left unfinished must end before `finalize` can.
        let is_of_old_build = matches!(target, Target::Unfinished(_)) && !db.map().has(8);
        if matches!(scope, Scope::Cluster) && !is_own && !is_of_old_build {
            Outage::Fail.repeat(|| lose_consumers(db)).await.context("cannot mark the backup's consumers as lost")?;
        }

        let (source, is_empty) = (&*source, !matches!(target, Target::Serving));
        let rate = crate::bulk::rate(db, self.rate_mib, is_empty);
        let (mut interrupts, again) = (Interrupts::catch()?, self.again(source.open_end()));
        if source.open_end().is_some() {
            output::note(format_args!("If this restore is interrupted, {again}"));
        }
        let load = async {
            let (mut changed, mut claimed) = (None, None);
            match (scope, target, source.plan()) {
                (Scope::Prefix(prefix), ..) => {
                    changed = Some(start.moving_during(range::restore(db, source, prefix, rate)).await?)
                }
                _ if let Some(restore) = of_missing_rows => {
                    restore.begin(start).await?;
                    missing::restore(db, source, &wanted, start, rate).await?
                }
                (_, Target::Unfinished(marker), _) => {
                    claimed = Some(fill(db, source, marker, start, &wanted, rate).await?)
                }
                (_, Target::Empty, _) => {
                    claimed = Some(fill(db, source, Marker::new(db, source), start, &wanted, rate).await?)
                }
                // With commits to replay, applications would see the versions that those replace.
                (Scope::Cluster, _, Some((_, plan))) if plan.changes.is_empty() => {
                    start.moving_during(parallel::restore(db, source, None, rate)).await?
                }
                _ => start.moving_during(merge::restore(db, source, &wanted, rate)).await?,
            }
            self.finish(db, scope, start, claimed).await?;
            match of_missing_rows {
                Some(restore) if self.incomplete && !losses.is_empty() => restore.end_incomplete(db, start).await?,
                None if self.incomplete || matches!(scope, Scope::Prefix(_)) => {}
                _ => ShardRestore::end_all(db, &portions).await?,
            }
            Ok(changed)
        };
        let loaded = tokio::select! {
            loaded = load => loaded,
            _ = interrupts.next() => Err(anyhow!("interrupted")),
        };
        loaded.map_err(|error| crate::bulk::incomplete(error, "restore", &again))
    }

    /// Fails unless this is the restore that is unfinished, and it can go on or safely begin again.
    async fn go_on_with(&self, db: &Client, source: &mut Source, marker: &Marker, start: &Start<'_>) -> Result<()> {
        source.go_on_with(marker).with_context(|| format!("{marker}. Finish that, or use a new cluster"))?;
        start.go_back_to(start::NAME).await?;
        if !marker.is_covered_by(start) {
            // 0.4.0 named the backup in another way, and made no copies.
            let has_copies = marker.backup == source.identity();
            ensure!(
                self.overwrite || !(marker.is_loaded() || has_copies && Copies::find(db).await?.may_have_ended),
                "{marker}, but a shard may have gone back since, and the restore may have ended. If no application has written, \
                 add --overwrite to begin again. If it had ended, run `leasehold delete --prefix '{}'`, `reopen` that \
                 shard, and restore it with --shard and --overwrite",
                spell(marker::KEY)
            );
            output::note("The restore begins again, since a shard may have lost rows.");
        }
        Ok(())
    }

    /// After the last row.
    async fn finish(&self, db: &Client, scope: Scope<'_>, start: &Start<'_>, claimed: Option<Marker>) -> Result<()> {
        loop {
            let portions = start.portions();
            let losses = Losses::find(db, &portions).await?;
            start.expect_no_loss().await?;
            if self.incomplete || matches!(scope, Scope::Prefix(_)) {
                break losses.remind();
            }
            losses.reopen(db).await?;
            // This also hears of any shard that was split off before its parent reopened.
            start.expect_no_loss().await?;
            if start.portions() == portions {
                break;
            }
        }
        let Some(marker) = claimed else {
            if let Scope::Cluster = scope {
                Copies::remove_stale(db).await?;
            }
            return start.expect_no_loss().await;
        };
        marker.save_as_loaded(db).await?;
        replay::end(db, &Losses::find(db, &start.portions()).await?.replaying, marker.owner).await?;
        marker.remove(db).await?;
        // That may have waited for a shard's recovery.
        if let Err(loss) = start.expect_no_loss().await {
            Losses::find(db, &start.portions()).await?;
            return marker.write_everywhere(db, true).await.and(Err(loss));
        }
        Outage::Fail.repeat(|| async { Ok(db.drop_snapshot(start::NAME).await.map(drop)?) }).await
    }

    /// How to finish a restore that has stopped. With `--shard`, `--overwrite` would replace rows that are newer than the backup.
    fn again(&self, end: Option<Timestamp>) -> String {
        let flags = [self.overwrite.then(|| "--overwrite".into()), end.map(|end| format!("--until {end}"))];
        let flags = Vec::from_iter(flags.into_iter().flatten()).join(" ");
        if flags.is_empty() { "run it again".into() } else { format!("run it again with {flags}") }
    }

    fn tell(&self, source: &Source, changed: Option<range::Changed>) -> Result<()> {
        let (until, time, json) = (source.until, source.time(), self.common.json);
        let about = time.as_ref().map(|time| format!(", about {time}")).unwrap_or_default();
        let restored = self.shard.map_or("Restored".into(), |it| format!("Restored shard {it}, from a backup of"));
        let checked = if self.incomplete { "The backup is undamaged:" } else { "The backup is whole:" };
        let base = report(if self.check { checked } else { &restored }, source.summary(), json);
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

/// Into a cluster that has no other rows. Gives the marker that it has claimed, which is still there.
async fn fill(
    db: &Client,
    source: &Source,
    marker: Marker,
    start: &Start<'_>,
    wanted: &Wanted,
    rate: Option<u64>,
) -> Result<Marker> {
    // Without a plan, `merge` writes only last versions.
    let marker = marker.claim(db, start, source.plan().is_none_or(|(_, plan)| plan.changes.is_empty())).await?;
    if marker.is_loaded() {
        return Ok(marker);
    } else if source.plan().is_some() {
        parallel::restore(db, source, Some(marker.clone()), rate).await?;
    } else {
        merge::restore(db, source, wanted, rate).await?;
    }
    Ok(marker)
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

/// A backup has no consumer's place, so none of its cluster's may pass for a new one here.
async fn lose_consumers(db: &Client) -> Result<()> {
    let command = leasehold_proto::Command::Restored(leasehold_proto::format::New(()));
    match db.call_leader(META, Request::Command(command.into())).await?.response {
        Response::Done => Ok(()),
        refusal => bail!(Error::from(refusal)),
    }
}
