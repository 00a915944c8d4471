//! `leasehold status`.

use super::health::{Ended, Health, HotTag, Moving, Snapshot};
use super::survey::Survey;
use crate::damage::group_name;
use crate::output::{self, count, size};
use crate::spelling::spell;
use crate::target::Target;
use anyhow::Result;
use std::process::ExitCode;
use std::time::{Duration, Instant};

/// A planned transfer leaves a group without a leader for less than this.
const TRANSFER: Duration = Duration::from_millis(300);

/// Show the cluster's health, leaders and load. Exits with 1 if a shard does not serve
#[derive(clap::Args)]
pub struct Args {
    /// Print one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let dialler = args.target.dialler()?;
    let health = past_transfers(|| Ok(Health::of(&mut Survey::take(&dialler)?)), |health| health.serving)?;
    if args.json {
        output::json(&health)?;
    } else {
        print(&health)?;
    }
    Ok(if health.serving { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Looks again at a cluster that seems not to serve, unless looking is slow.
fn past_transfers<T>(mut look: impl FnMut() -> Result<T>, serves: impl Fn(&T) -> bool) -> Result<T> {
    let (start, first) = (Instant::now(), look()?);
    if serves(&first) || start.elapsed() >= super::survey::TIMEOUT {
        return Ok(first);
    }
    std::thread::sleep(TRANSFER);
    look()
}

fn seconds(ms: u64) -> String {
    humantime::format_duration(Duration::from_secs(ms / 1000)).to_string()
}

fn print_format(health: &Health) -> Result<()> {
    let known = || health.nodes.iter().filter_map(|node| Some(node.build.as_ref()?.format));
    output::line(format!("\nThe cluster has format {}, and its name is {}.", health.format, health.cluster))?;
    if let Some(newest) = known().max().filter(|&newest| newest > health.format) {
        let (ready, nodes) = (known().filter(|&format| format == newest).count(), count(health.nodes.len(), "node"));
        output::line(format!(
            "Format {newest} is known to {ready} of {nodes}. `leasehold finalize` ends the upgrade."
        ))?;
    }
    for client in &health.old_clients {
        output::line(format!("{client}."))?;
    }
    Ok(())
}

fn print(health: &Health) -> Result<()> {
    let nodes = health.nodes.iter().map(|node| {
        let state = match (node.up, node.draining) {
            (false, _) => "down",
            _ if node.refusal.is_some() => "refuses",
            _ if node.disk_hung_secs > 0 => "hung",
            (true, true) => "draining",
            (true, false) => "up",
        };
        let uptime = node.uptime_ms.map(seconds).unwrap_or_default();
        let (calls, free) = (node.calls_per_sec.to_string(), node.free_bytes.map(size).unwrap_or_default());
        let (replicas, leads) = (node.replicas.to_string(), node.leads.to_string());
        let build = node.build.as_ref().map(|build| spell(&build.version)).unwrap_or_default();
        [node.address.clone(), state.into(), replicas, leads, calls, free, uptime, build, node.zone.clone()]
    });
    output::table(["NODE", "STATE", "REPLICAS", "LEADS", "CALLS/S", "FREE", "UPTIME", "BUILD", "ZONE"], nodes)?;
    super::zones::print(&health.zones, &health.lead_from)?;
    output::line("")?;

    let groups = health.shards.iter().chain([&health.meta]).map(|group| {
        let share = |it: &HotTag| format!("{{{}}} {}%", it.tag, 100 * it.calls_per_sec / group.calls_per_sec.max(1));
        [
            group.id.map_or("meta".into(), |id| id.to_string()),
            group.leader.clone().unwrap_or("none".into()),
            format!("{}/{}", group.ready(), group.replicas.len()),
            group.open.to_string(),
            group.locks.to_string(),
            group.waiters.to_string(),
            size(group.bytes),
            group.calls_per_sec.to_string(),
            Vec::from_iter(group.hot_tags.iter().map(share)).join(", "),
        ]
    });
    output::table(["SHARD", "LEADER", "READY", "OPEN", "LOCKS", "WAITERS", "SIZE", "CALLS/S", "HOTTEST TAGS"], groups)?;

    super::consumers::print(&health.consumers)?;
    if !health.snapshots.is_empty() {
        output::line("")?;
        crate::snapshots::print(&health.snapshots)?;
    }

    if let Some(Snapshot { age_ms, name, coordinator }) = &health.oldest_snapshot {
        let age = seconds(*age_ms);
        output::line(format!(
            "\nThe oldest snapshot has been open for {age}: \"{name}\", of coordinator {coordinator}."
        ))?;
    }

    let split = health.split.iter().map(|it| format!("Shard {} is being split off shard {}.", it.child, it.shard));
    let moves = health.moves.iter().map(|Moving { shard, from, to }| {
        format!("A replica of {} is moving from {from} to {to}.", group_name(*shard))
    });
    let last = [("split, which made", &health.last_split), ("move, of a replica of", &health.last_move)];
    let ended = last.into_iter().filter_map(|(what, ended)| {
        let &Ended { shard, ago_ms } = ended.as_ref()?;
        Some(format!("The last {what} {}, ended {} ago.", group_name(shard), seconds(ago_ms)))
    });
    let changes = Vec::from_iter(split.chain(moves).chain(ended));
    if !changes.is_empty() {
        output::line(format!("\n{}", changes.join("\n")))?;
    }

    for hint in &health.hints {
        output::line(format!("\n{} {}", hint.what, hint.advice))?;
    }

    print_format(health)?;

    let verdict = match (health.healthy, health.serving) {
        (true, _) => "is healthy",
        (false, true) => "serves, but needs attention",
        (false, false) => "is NOT fully serving",
    };
    let (shards, nodes) = (count(health.shards.len(), "shard"), count(health.nodes.len(), "node"));
    output::line(format!("\nThe cluster of {shards} on {nodes} {verdict}."))?;
    for problem in &health.problems {
        output::line(format!("- {}\n  {}", problem.what, problem.advice))?;
    }
    Ok(())
}

#[test]
fn a_transfer_is_not_reported_as_an_outage_and_an_outage_is() {
    for (looks, verdict) in [([true, false], true), ([false, true], true), ([false, false], false)] {
        let mut looks = looks.into_iter();
        assert_eq!(past_transfers(|| Ok(looks.next().unwrap()), |&serves| serves).unwrap(), verdict);
    }
}
