//! `leasehold finalize`.
//!
//! The checks of builds spare the operator an outage, and safety does not rest on them. A node that goes back after them is shut
//! out with its folder unharmed, until it runs the new build again.
//!
//! It succeeds only once every replica would know a copy of a peer's folder from before the new format for an old one.

use crate::admin::{POLL, tell_meta};
use crate::damage::group_name;
use crate::inspect::formats::{self, describe};
use crate::inspect::locks::{self, Lock};
use crate::inspect::restore;
use crate::inspect::survey::{Absence, Survey};
use crate::output;
use crate::spelling::spell;
use crate::target::{Dialler, Target};
use anyhow::{Result, ensure};
use leasehold_proto::format::NEWEST;
use leasehold_proto::limits::MAX_LEASE_MS;
use leasehold_proto::{Command, Format, META, OldClient};
use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::{Duration, Instant};

/// How long the replicas get to hear of it, and of each other.
const PATIENCE: Duration = Duration::from_secs(10);

const UNENDED: &str = "the upgrade has not ended: until it has, two folders that are put back from copies can lose commits. \
                       See `leasehold status`, and run `leasehold finalize` again";

/// End an upgrade: let the cluster use the new build's format. No node can go back afterwards
#[derive(clap::Args)]
pub struct Args {
    /// Only say whether it would go ahead
    #[arg(long)]
    dry_run: bool,
    /// Do not wait for old clients that have fallen silent. If they are only cut off, they lose their locks
    #[arg(long)]
    ignore_silent_clients: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    output::line(finalize(&args)?)?;
    Ok(ExitCode::SUCCESS)
}

fn finalize(args: &Args) -> Result<String> {
    let dialler = args.target.dialler()?;
    let mut survey = Survey::take(&dialler)?;
    if let Some(time) = time_to_dial(&survey).filter(|_| !args.ignore_silent_clients) {
        std::thread::sleep(time + POLL);
        survey = Survey::take(&dialler)?;
    }
    let format = Some(formats::newest(&survey)).filter(|&newest| newest > survey.map.format).unwrap_or(NEWEST);
    if survey.map.format >= format {
        // Nothing records that a cluster was created in its format, or that its upgrade has ended.
        ensure!(
            replicas_confirm(&dialler, survey, format),
            "the cluster has format {format} already, but not every replica confirms that. If it was created in that format, or \
             `leasehold finalize` has succeeded since, there is nothing to finalize. Otherwise {UNENDED}"
        );
        return Ok(format!("The cluster has format {format} already."));
    }
    let mut obstacles = obstacles(&survey, format, args);
    if obstacles.is_empty() && !args.ignore_silent_clients {
        obstacles = unseen_holders(&dialler, &survey)?;
    }
    obstacles.extend(restore::of_an_earlier_release(&dialler, &mut survey)?);
    obstacles.iter().for_each(|obstacle| output::note(format_args!("{obstacle}")));
    ensure!(obstacles.is_empty(), "the cluster cannot move to format {format} yet");
    if args.dry_run {
        return Ok(format!(
            "Every node and connected client knows format {format}, so `leasehold finalize` would go ahead."
        ));
    }
    tell_meta(&dialler, Command::Finalize(format))?;
    ensure!(replicas_confirm(&dialler, survey, format), "the cluster has format {format}, but {UNENDED}");
    Ok(format!("The cluster has format {format}."))
}

/// Waits for them, and names the nodes of those that do not.
fn replicas_confirm(dialler: &Dialler, mut survey: Survey, format: Format) -> bool {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let awaited = awaited(&survey, format);
        if awaited.is_empty() {
            return true;
        } else if Instant::now() >= deadline {
            awaited.iter().for_each(|what| output::note(format_args!("{what}")));
            return false;
        }
        std::thread::sleep(POLL);
        survey = Survey::take(dialler).unwrap_or(survey);
    }
}

fn awaited(survey: &Survey, format: Format) -> Vec<String> {
    let unfinalized = survey.map.unfinalized(|node, group| survey.replica(node, group));
    let nodes = survey.nodes.iter().filter_map(|(&node, status)| {
        let groups = Vec::from_iter(unfinalized.iter().filter(|(of, _)| *of == node).map(|&(_, group)| group));
        let what = match (status, &groups[..]) {
            (Ok(status), _) if status.format < format => "has not heard of the new format".into(),
            (_, []) => return None,
            (Ok(_), [first, ..]) => format!(
                "has {} that must first catch up and hear from all peers, such as that of {}",
                output::count(groups.len(), "replica"),
                group_name(Some(*first).filter(|&it| it != META))
            ),
            (Err(Absence::Down(why)), _) => format!("does not answer ({why}). Start it, or drain and remove it"),
            (Err(Absence::Refused(why)), _) => format!("refuses this command: {why}"),
        };
        Some(format!("Node {} {what}.", spell(survey.address(node))))
    });
    nodes.collect()
}

/// How long an old client that is running may yet take to show that. It needs to once it has hung up, or its nodes have restarted.
fn time_to_dial(survey: &Survey) -> Option<Duration> {
    let has_hung_up = formats::old_clients(survey).iter().any(|client| client.is_silent_command());
    let upgraded = survey.nodes.values().flatten().filter(|status| status.build.format > survey.map.format);
    let passed_ms = if has_hung_up { 0 } else { upgraded.map(|status| status.uptime_ms).min()? };
    OldClient::COMMAND_KEPT_MS.checked_sub(passed_ms).map(Duration::from_millis)
}

fn obstacles(survey: &Survey, format: Format, args: &Args) -> Vec<String> {
    let nodes = survey.nodes.iter().filter_map(|(&node, status)| {
        let what = match status {
            Ok(status) if status.build.format >= format => return None,
            Ok(status) => format!("runs {}. Restart it with the new build", describe(&status.build)),
            Err(Absence::Down(why)) => {
                format!("does not answer ({why}). Start it with the new build, or drain and remove it")
            }
            Err(Absence::Refused(why)) => format!("refuses this command: {why}"),
        };
        Some(format!("Node {} {what}.", spell(survey.address(node))))
    });
    let clients = formats::old_clients(survey).into_iter().filter_map(|client| match client.silent {
        true if args.ignore_silent_clients => None,
        true => Some(format!("{client}. If it is gone for good, add --ignore-silent-clients.")),
        false => Some(format!("{client}. Upgrade or stop it.")),
    });
    nodes.chain(clients).collect()
}

/// A node forgets its clients when it restarts. So nobody may know the build of one that has been silent since before that.
fn unseen_holders(dialler: &Dialler, survey: &Survey) -> Result<Vec<String>> {
    let uptimes = survey.nodes.values().flatten().map(|status| status.uptime_ms);
    let Some(uptime_ms) = uptimes.min().filter(|&ms| ms < MAX_LEASE_MS.into()) else { return Ok(Vec::new()) };
    let report = locks::list(dialler, Default::default(), locks::MAX_LISTED)?;
    let unseen = |lock: &Lock| {
        let silent_ms = u64::from(lock.lease_ms?).saturating_sub(lock.lease_left_ms?);
        let name = lock.name.iter().filter(|name| !name.is_empty()).map(|name| format!(" \"{name}\""));
        let who = String::from_iter(name.chain(lock.address.map(|address| format!(" on {}", address.ip()))));
        (!lock.detached && silent_ms > uptime_ms).then(|| {
            format!("The client{who} holds locks, and has not been heard since a node restarted, so it may be old.")
        })
    };
    let mut obstacles = BTreeSet::from_iter(report.locks.iter().filter_map(unseen));
    if report.truncated || !report.unavailable_shards.is_empty() {
        obstacles
            .insert("A node has just restarted, and not all locks can be listed to look for silent holders.".into());
    }
    Ok(obstacles.into_iter().map(|what| format!("{what} Wait, or add --ignore-silent-clients.")).collect())
}
