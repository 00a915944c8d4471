//! `leasehold restore`.
//!
//! Invariant: nothing is written until the source has been [vetted](vet). A dry run has only a [`ReadOnly`] cluster, and a
//! check has none. A restore succeeds only if its shards have lost nothing since its [start].
//!
//! | Into | How | When it is repeated |
//! |---|---|---|
//! | An empty cluster | [In parallel](parallel): the base, and then every commit | It goes on from the cluster's record |
//! | A cluster with rows, or one shard | It [adds](merge) the moment's rows, and writes no other key | It writes them again, or for a shard those that are still [missing] |
//! | A range | It writes [what differs](range) | It writes what still differs |
//!
//! The steps around the rows are in [`leasehold_backup::restore`]. The oracle first skips past the backup's timestamp, which applications may have kept.

pub mod live;
pub mod marker;
mod merge;
mod missing;
pub mod parallel;
mod range;
mod read_only;
mod source;
mod stages;
mod start;
pub mod task;
pub mod until;
mod vet;
mod wanted;

use super::patience::Outage;
use super::report;
use crate::data::Common;
use crate::output;
use crate::snapshots::When;
use crate::spelling::{self, spell};
use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::builder::{OsStringValueParser, TypedValueParser};
use leasehold::{Client, Error, Key, Portion};
use leasehold_backup::restore::empty::{self, Fill, Target};
use leasehold_backup::restore::shard::{self, Refill};
use leasehold_backup::restore::{Losses, expect_finalized, reopen_all};
use leasehold_backup::{Location, Secret};
use leasehold_flags as flags;
use leasehold_local::Interrupts;
use leasehold_proto::format::New;
use leasehold_proto::restore::ForeignBackup;
use leasehold_proto::{GroupId, META, Request, Response, Timestamp};
use live::Live;
use read_only::ReadOnly;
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
    until: Option<When>,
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

/// What a restore that succeeds has done.
enum Outcome {
    Whole,
    Range(range::Changed),
    /// Nothing, since an earlier run had ended.
    Repeat,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mode = args.mode()?;
    let (secret, runtime) = (args.key_file.as_deref().map(Secret::read).transpose()?, crate::target::runtime(THREADS)?);
    let open = Source::open(&args.location, secret.as_ref(), args.until.or(args.before.map(When::Other)));
    let mut source = runtime.block_on(open).with_context(|| args.refused())?;
    let (target, builder) = (&args.common.target, Client::builder().name(CLIENT));
    let outcome = match mode {
        Mode::Check => runtime.block_on(args.vet(&mut source, Needed::Everything)).map(|()| Outcome::Whole),
        Mode::DryRun(prefix) => target.with_threads(THREADS, builder, async |db| {
            Losses::find(&Live::new(db), &Scope::Prefix(prefix).portions(db)).await?;
            args.dry_run(ReadOnly::new(db), &mut source, prefix).await.map(Outcome::Range)
        }),
        Mode::Write(scope) => {
            target.with_threads(THREADS, builder, async |db| args.restore(db, &mut source, scope).await)
        }
    };
    args.tell(&source, outcome?).map(|()| ExitCode::SUCCESS)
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

    /// Fails if only the restore that is unfinished can be run.
    async fn find_target(&self, cluster: ReadOnly<'_>, scope: Scope<'_>) -> Result<Target> {
        match (cluster.target(matches!(scope, Scope::Cluster)).await?, scope) {
            (Target::Unfinished(moment), Scope::Shard(_) | Scope::Prefix(_)) => {
                bail!("{}. Finish that first", empty::unfinished(moment))
            }
            (target, _) => Ok(target),
        }
    }

    async fn restore(&self, db: &Client, source: &mut Source, scope: Scope<'_>) -> Result<Outcome> {
        // The nodes would refuse too, but only once the backup has been checked.
        db.require_operator("a restore").await?;
        let (live, cluster, shards) = (&Live::new(db), ReadOnly::new(db), db.map().layout);
        if let Scope::Shard(shard) = scope {
            ensure!(shard < shards, "--shard: the cluster's shards are 0 to {}", shards - 1);
        }
        let portions = scope.portions(db);
        let shard = self.shard.map(|_| portions[0]);
        // It waits for the end of a recovery, which would count as a loss.
        let losses = Losses::find(live, &portions).await?;
        if let Some(portion) = shard.filter(|_| !self.overwrite) {
            shard::announce(live, portion).await?;
        }
        let start = &Start::now(db, portions).await?;
        let before = self.find_target(cluster, scope).await?;
        let refill = |source: &Source| {
            let (until, began, lacks_rows) = (source.until, start.at(), self.incomplete);
            shard.filter(|_| !self.overwrite).map(|portion| Refill { portion, until, began, lacks_rows })
        };
        if self.has_ended(live, source, before, &losses, refill(source)).await? {
            vet::expect_all_rows(source, None, self.incomplete).await.with_context(|| self.refused())?;
            return Ok(Outcome::Repeat);
        }
        self.vet(source, Needed::Moment(cluster, self.prefix.as_ref())).await?;
        let (all, is_empty) = (&Wanted::find(db, shard, None).await?, !matches!(before, Target::Serving(_)));
        if source.open_end().is_some() && self.overwrite && !is_empty {
            source.with_oldest_base(async |source| merge::expect_no_leftovers(db, source, all).await).await?;
        }
        // That may have taken hours.
        start.expect_no_loss(Outage::Fail).await.context("nothing was written: run it again")?;
        let target = self.find_target(cluster, scope).await?;
        match (before, target) {
            (Target::Serving(_), Target::Empty | Target::Serving(_)) => {}
            (Target::Empty, Target::Serving(_)) => bail!(empty::HAS_ROWS),
            _ => ensure!(target == before, empty::HAS_CHANGED),
        }
        let is_own = source.plan().is_some_and(|(_, plan)| plan.base.cluster == db.map().cluster);
        // A node of 0.5.0 would load published rows, or let the restored rows pass for a consumer's commits of this cluster.
        if !is_own || matches!(scope, Scope::Cluster) {
            expect_finalized(live)?;
        }
        let skip = Outage::Fail.repeat(|| skip_past(db, source.followed_to(), is_own, scope)).await;
        skip.context("cannot move the cluster's timestamps past the backup's")?;
        if !is_own {
            output::note(crate::timestamps::AFTER_A_RESTORE);
        }

        let (source, rate) = (&*source, crate::bulk::rate(db, self.rate_mib, is_empty));
        let (mut interrupts, again) = (Interrupts::catch()?, self.again(source.open_end(), is_empty));
        if source.open_end().is_some() {
            output::note(format_args!("If this restore is interrupted, {again}"));
        }
        let load = async {
            if let Some(refill) = refill(source) {
                let load = async |missing: shard::Missing| {
                    let since = missing.since;
                    start.go_back_to(since).await?;
                    missing::restore(db, source, &Wanted::find(db, shard, Some(missing)).await?, since, rate).await
                };
                refill.run(live, load).await.map(|()| Outcome::Whole)
            } else if is_empty {
                self.fill(live, source, start, all, rate).await.map(|()| Outcome::Whole)
            } else {
                self.write_over(live, source, scope, start, all, rate).await
            }
        };
        let loaded = tokio::select! {
            loaded = load => loaded,
            _ = interrupts.next() => Err(anyhow!("interrupted")),
        };
        loaded.map_err(|error| crate::bulk::incomplete(error, "restore", &again))
    }

    /// Whether this repeats a restore that has ended, and has brought all that this would. Fails unless the cluster can take it.
    async fn has_ended(
        &self,
        live: &Live<'_>,
        source: &mut Source,
        target: Target,
        losses: &Losses,
        refill: Option<Refill>,
    ) -> Result<bool> {
        match (target, losses.closed.first(), refill) {
            (Target::Empty, ..) => expect_finalized(live)?,
            (Target::Unfinished(moment), ..) => {
                expect_finalized(live)?;
                let advice = || format!("{}. Finish that, or use a new cluster", empty::unfinished(moment));
                source.go_on_with(moment).with_context(advice)?;
            }
            (_, Some(&Portion { shard, .. }), _) => {
                bail!("shard {shard} has only some rows of a restore. {}", crate::inspect::restore::left_closed(shard))
            }
            (.., Some(refill)) => return refill.has_ended(live).await,
            _ if self.overwrite || self.prefix.is_some() => {}
            (Target::Serving(None), ..) => bail!(empty::HAS_ROWS),
            (Target::Serving(Some(moment)), ..) => {
                let refuse =
                    |why| anyhow!("{}. It was restored up to timestamp {}, but {why}", empty::HAS_ROWS, moment.until);
                source.go_on_with(moment).map_err(refuse)?;
                return empty::expect_nothing_lost(live).await.map(|()| true);
            }
        }
        Ok(false)
    }

    /// Into a cluster that has no other rows.
    async fn fill(
        &self,
        live: &Live<'_>,
        source: &Source,
        start: &Start<'_>,
        all: &Wanted,
        rate: Option<u64>,
    ) -> Result<()> {
        let fill = Fill {
            moment: source.moment(),
            began: start.at(),
            overwrite: self.overwrite,
            lacks_rows: self.incomplete,
            // Without a plan, `merge` writes only last versions.
            writes_once: source.plan().is_none_or(|(_, plan)| plan.changes.is_empty()),
        };
        let load = async |claim: empty::Claim, progress| {
            start.go_back_to(claim.began).await?;
            match source.plan() {
                Some(_) => parallel::restore(live.db, source, Some((claim, progress)), rate).await,
                None => merge::restore(live.db, source, all, Some(claim.owner), rate).await,
            }
        };
        fill.run(live, load).await
    }

    /// These replace rows by the operator's word, so a repeat needs no record.
    async fn write_over(
        &self,
        live: &Live<'_>,
        source: &Source,
        scope: Scope<'_>,
        start: &Start<'_>,
        all: &Wanted,
        rate: Option<u64>,
    ) -> Result<Outcome> {
        let load = async {
            match (scope, source.plan()) {
                (Scope::Prefix(prefix), _) => {
                    return range::restore(live.db, source, prefix, rate).await.map(Outcome::Range);
                }
                // With commits to replay, applications would see the versions that those replace.
                (Scope::Cluster, Some((_, plan))) if plan.changes.is_empty() => {
                    parallel::restore(live.db, source, None, rate).await?
                }
                _ => merge::restore(live.db, source, all, None, rate).await?,
            }
            Ok(Outcome::Whole)
        };
        let outcome = start.moving_during(load).await?;
        let lacks_rows = self.incomplete || self.prefix.is_some();
        reopen_all(live, &start.portions, start.at(), lacks_rows).await?;
        if !lacks_rows {
            shard::forget_unfinished(live, &start.portions).await?;
        }
        Ok(outcome)
    }

    /// How to finish a restore that has stopped. If one into an empty cluster has ended, `--overwrite` would undo later writes.
    fn again(&self, end: Option<Timestamp>, is_empty: bool) -> String {
        let flags =
            [(self.overwrite && !is_empty).then(|| "--overwrite".into()), end.map(|end| format!("--until {end}"))];
        let flags = Vec::from_iter(flags.into_iter().flatten()).join(" ");
        let again = if self.overwrite && is_empty { "leave out --overwrite, and run it again" } else { "run it again" };
        if flags.is_empty() { again.into() } else { format!("{again} with {flags}") }
    }

    fn tell(&self, source: &Source, outcome: Outcome) -> Result<()> {
        if let Outcome::Repeat = outcome {
            output::note(
                "This restore had ended already, so nothing was written. What applications have changed since stays.",
            );
        }
        let changed = if let Outcome::Range(changed) = outcome { Some(changed) } else { None };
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

/// Neither a timestamp nor a consumer's name from another cluster may pass for one of this cluster's.
async fn skip_past(db: &Client, last: Timestamp, is_own: bool, scope: Scope<'_>) -> Result<()> {
    let request = if !is_own {
        let is_whole = matches!(scope, Scope::Cluster);
        Request::Command(leasehold_proto::Command::Restored(New(ForeignBackup { last, is_whole })).into())
    } else if db.timestamp().await? <= last {
        Request::SkipPast(last)
    } else {
        return Ok(());
    };
    match db.call_leader(META, request).await?.response {
        Response::Done => Ok(()),
        refusal => bail!(Error::from(refusal)),
    }
}
