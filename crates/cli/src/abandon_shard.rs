//! `leasehold abandon-shard`.
//!
//! Invariant: nothing is given up without `--yes`, or while a replica has a store or does not answer. The nodes check that too.

use crate::damage::check_request;
use crate::damage::reopen::until_restored;
use crate::inspect::survey::Survey;
use crate::output::{self, count};
use crate::spelling::spell;
use crate::target::{Dialler, Target};
use anyhow::{Context, Result, bail, ensure};
use leasehold_proto::limits::MAX_ITEMS;
use leasehold_proto::{Call, Command, GroupId, Key, LockInfo, Request, Response, Risk};
use std::process::ExitCode;
use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(100);

/// Start a shard empty, if no replica has a store of it. All its rows are lost for good
#[derive(clap::Args)]
pub struct Args {
    /// As `leasehold status` names it
    #[arg(long)]
    shard: GroupId,
    /// Go ahead. Without this it only says what would be lost
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { shard, yes, target }: Args) -> Result<ExitCode> {
    let dialler = target.dialler()?;
    let mut survey = Survey::take(&dialler)?;
    check_request(&mut survey, "abandon-shard", None)?;
    check(&survey, shard)?;
    list_locks_in_doubt(&dialler, &survey, shard)?;
    let meanwhile = until_restored(shard);
    ensure!(
        yes,
        "every row of shard {shard} would be lost for good. {meanwhile} Its files would be deleted, and its verdicts with them, \
         so a commit that it had just decided may show in part. Every open transaction and hold of the cluster would be rolled \
         back, and consumers and backups that follow would have to start afresh. If no disk with that shard can come back, \
         repeat this with --yes"
    );
    abandon(&dialler, &survey, shard)?;
    let deadline = Instant::now() + PATIENCE;
    let serves = || Survey::take(&dialler).is_ok_and(|survey| survey.leader(shard).is_some());
    while !serves() && Instant::now() < deadline {
        std::thread::sleep(POLL);
    }
    let state = if serves() { "and serves" } else { "but does not serve yet: see `leasehold status`" };
    output::line(format!("Shard {shard} is empty now, {state}. All its rows are given up."))?;
    output::line(meanwhile)?;
    Ok(ExitCode::SUCCESS)
}

fn check(survey: &Survey, shard: GroupId) -> Result<()> {
    ensure!(survey.map.born().contains(&shard), "--shard: the cluster's shards are 0 to {}", survey.map.layout - 1);
    let replicas =
        || survey.map.replicas(shard).iter().map(|&node| (survey.address(node), survey.replica(node, shard)));
    if let Some((address, _)) = replicas().find(|(_, replica)| replica.is_some_and(|it| it.applied > 0)) {
        bail!("{address} has a store of shard {shard}, so there is nothing to abandon: see `leasehold status`");
    }
    if let Some((address, _)) = replicas().find(|(_, replica)| replica.is_none()) {
        bail!(
            "{address} does not answer for shard {shard}, and may have a store. Start it, or an empty node at that address if \
             its disk is lost"
        );
    }
    if let Some(node) = survey.reserve(shard) {
        bail!("{} has rows of shard {shard} from before its split: see `leasehold status`", survey.address(node));
    }
    Ok(())
}

/// The rows of other shards that wait for this one's verdicts. They will be rolled back, whatever the verdict was.
fn list_locks_in_doubt(dialler: &Dialler, survey: &Survey, shard: GroupId) -> Result<()> {
    let (mut in_doubt, mut unlisted) = (Vec::new(), Vec::new());
    for other in survey.map.born().filter(|&other| other != shard) {
        let locks = locks_of(dialler, survey, other);
        unlisted.extend(locks.as_ref().is_none_or(|locks| locks.len() >= MAX_ITEMS).then_some(other));
        in_doubt.extend(locks.into_iter().flatten().filter(|lock| lock.primary == shard));
    }
    in_doubt.sort_by_key(|lock| lock.holder);
    if !in_doubt.is_empty() {
        output::line(format!(
            "Shard {shard} had the verdicts for {} on other shards. Those keep their old values, even if the buyer was told \
             that the transaction had committed:",
            count(in_doubt.len(), "locked row")
        ))?;
    }
    in_doubt.iter().try_for_each(|lock| output::line(format!("- \"{}\" of {}", spell(&lock.key), lock.holder)))?;
    if !unlisted.is_empty() {
        output::line(format!("Shards {unlisted:?} have not listed all their locks, and may have more rows in doubt."))?;
    }
    Ok(())
}

/// Also of a leader that does not serve, since it waits for this very shard.
fn locks_of(dialler: &Dialler, survey: &Survey, shard: GroupId) -> Option<Vec<LockInfo>> {
    let leads = |&&node: &&_| survey.replica(node, shard).is_some_and(|it| it.leader == Some(node) && it.applied > 0);
    let leader = *survey.map.replicas(shard).iter().find(leads)?;
    let request = Request::Locks { prefix: Key::new(), limit: MAX_ITEMS as u32 };
    let call = Call { layout: survey.map.layout, ..Call::new(0, shard, request) };
    match dialler.open(survey.address(leader), PATIENCE).ok()?.exchange(call).ok()? {
        Response::Locks(locks) => Some(locks),
        _ => None,
    }
}

fn abandon(dialler: &Dialler, survey: &Survey, shard: GroupId) -> Result<()> {
    let unix_micros = jiff::Timestamp::now().as_microsecond().max(0) as u64;
    let tell = |node, command: Command| {
        let address = survey.address(node);
        let answer =
            dialler.open(address, PATIENCE).and_then(|mut it| it.call(shard, Request::Command(command.into())));
        answer.with_context(|| format!("{address} does not answer: see `leasehold status`"))
    };
    let replicas = survey.map.replicas(shard);
    // One that waits for no proof refuses this, which does no harm.
    for &node in replicas {
        tell(node, Command::AcceptRisk(Risk { group: Some(shard), intact: false, unix_micros }))?;
    }
    match tell(replicas[0], Command::AbandonShard { unix_micros })? {
        Response::Done => Ok(()),
        Response::Forbidden(why) => bail!(leasehold::Error::Forbidden(why.0)),
        Response::Invalid(reason) => bail!("{reason}: see `leasehold status`"),
        other => bail!("{} answered {other:?}", survey.address(replicas[0])),
    }
}
