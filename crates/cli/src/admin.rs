//! The commands that change a cluster's nodes and consumers. Each is harmless when repeated.

mod accept_risk;
mod copies;

use crate::inspect::formats::{describe, of_cluster};
use crate::inspect::health::names;
use crate::inspect::survey::{Survey, node_status};
use crate::inspect::zones;
use crate::output::{self, count};
use crate::spelling::spell;
use crate::target::{Dialler, Target};
use anyhow::{Context, Result, bail, ensure};
use leasehold_flags as flags;
use leasehold_proto::{Command, GroupId, META, NodeId, Request, Response, format};
use std::process::ExitCode;
use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(10);
const STANDSTILL: Duration = Duration::from_secs(30);
const STARTING: Duration = Duration::from_secs(2);
pub const POLL: Duration = Duration::from_millis(250);

#[derive(clap::Subcommand)]
pub enum Admin {
    /// Add a running node, empty or removed earlier, which gets a share of the replicas. At a lost node's address it replaces that
    AddNode(NodeArgs),
    /// Move all of a node's replicas to other nodes, and wait until they have gone
    DrainNode {
        #[command(flatten)]
        args: NodeArgs,
        /// Return at once. The replicas move all the same
        #[arg(long)]
        no_wait: bool,
    },
    /// Make the cluster forget a drained node. If all of a zone is being drained, this gives that zone up
    RemoveNode(NodeArgs),
    /// Say which zones should lead, where zones are far apart. Repeated, it forgives their nodes' past failures
    LeadFrom {
        /// The zones, best first and separated by commas. Those that are left out come last
        #[arg(value_parser = flags::list(clap::builder::StringValueParser::new()), required_unless_present = "anywhere")]
        zones: Option<flags::List<String>>,
        /// Let any zone lead, as in a new cluster
        #[arg(long, conflicts_with = "zones")]
        anywhere: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Forget a consumer of the change feed, and let the history go that is kept for it
    DropConsumer {
        /// As `leasehold status` shows it
        name: String,
        #[command(flatten)]
        target: Target,
    },
    /// Let a node serve from a disk that it cannot prove current. Acknowledged commits may be lost
    AcceptRisk {
        #[command(flatten)]
        args: NodeArgs,
        /// Only this shard, or `meta` [default: every replica that waits]
        #[arg(long, value_parser = group)]
        shard: Option<GroupId>,
        /// The disks that are left are as their nodes left them. Where they are a majority, holds and consumers then go on
        #[arg(long)]
        intact: bool,
        /// Go ahead. Without this it only says what it would do
        #[arg(long)]
        yes: bool,
    },
}

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The node's address, as `leasehold status` shows it
    #[arg(value_name = "HOST:PORT", value_parser = flags::address)]
    node: String,
    #[command(flatten)]
    target: Target,
}

pub fn run(command: Admin) -> Result<ExitCode> {
    let done = match command {
        Admin::AddNode(args) => add(&args.target.dialler()?, &args.node),
        Admin::DrainNode { args, no_wait } => drain(&args.target.dialler()?, &args.node, no_wait),
        Admin::RemoveNode(args) => remove(&args.target.dialler()?, &args.node),
        Admin::LeadFrom { zones, target, .. } => lead_from(&target.dialler()?, zones.unwrap_or_default()),
        Admin::DropConsumer { name, target } => drop_consumer(&target.dialler()?, name),
        Admin::AcceptRisk { args, shard, intact, yes } => {
            accept_risk::run(&args.target.dialler()?, &args.node, shard, intact, yes)
        }
    };
    output::line(done?)?;
    Ok(ExitCode::SUCCESS)
}

fn add(dialler: &Dialler, address: &str) -> Result<String> {
    let ask = |address| dialler.open(address, PATIENCE).and_then(|mut session| node_status(&mut session));
    // It may have been started a moment ago.
    let (deadline, mut status) = (Instant::now() + STARTING, ask(address));
    while status.is_err() && Instant::now() < deadline {
        std::thread::sleep(POLL);
        status = ask(address);
    }
    let status = status.with_context(|| format!("{address} does not answer: start `leasehold node` there first"))?;
    let survey = Survey::take(dialler)?;
    let map = &survey.map;
    // The cluster knows a node by the address that it advertises.
    let listed = map.nodes.iter().find(|node| node.address == status.address);
    let is_listed_one = listed.is_none_or(|node| (map.cluster, node.id) == (status.cluster, status.node));
    ensure!(
        status.address == address || ask(&status.address).map_or(is_listed_one, |other| other.start == status.start),
        "{address} advertises {}, which is another node's address: correct its --advertise",
        spell(&status.address)
    );
    let is_member = listed.is_some_and(|node| !node.draining);
    ensure!(
        [0, map.cluster].contains(&status.cluster),
        "{address} has been in another cluster: start it on an empty folder"
    );
    ensure!(
        status.build.format >= map.format,
        "{address} runs {}, and the cluster has format {}: start a newer build there",
        describe(&status.build),
        map.format
    );
    ensure!(
        status.format <= map.format,
        "{address} needs format {}, and the cluster has format {}: start the cluster's build there, on an empty folder",
        status.format,
        map.format
    );
    let is_replacement = listed.is_some() && status.cluster == 0;
    if status.cluster == 0 {
        let admitted = dialler.open(address, PATIENCE).and_then(|mut session| session.admit(&status, map.name()));
        admitted.with_context(|| format!("{address} was not added"))?;
    }
    // The meta group may need this very node for its recovery.
    if !is_replacement || survey.leader(META).is_some() {
        tell_meta(dialler, Command::AddNode { address: status.address.clone(), zone: status.zone.clone() })?;
    }
    if is_replacement {
        return Ok(format!("{address} takes the place of the node that had its address: see `leasehold status`."));
    }
    // Only now, since the map that was read may not show a drain yet.
    if is_member && listed.is_some_and(|node| node.zone != status.zone) {
        let zone = if status.zone.is_empty() { "no zone".into() } else { format!("zone {}", spell(&status.zone)) };
        return Ok(format!("{address} is now in {zone}. Replicas may move: see `leasehold status`."));
    } else if is_member {
        return Ok(format!("{address} is in the cluster already."));
    }
    Ok(format!("Added {address}. Replicas move to it in the background: see `leasehold status`."))
}

fn drain(dialler: &Dialler, address: &str, no_wait: bool) -> Result<String> {
    let node = find(dialler, address)?;
    tell_meta(dialler, Command::Drain { node })?;
    if no_wait {
        return Ok(format!("Draining {address}: see `leasehold status`."));
    }
    await_drain(dialler, node, address)?;
    Ok(format!("{address} has no replicas left. Run `leasehold remove-node {address}`."))
}

fn await_drain(dialler: &Dialler, node: NodeId, address: &str) -> Result<()> {
    let (mut shown, mut moved_at, mut copies) = (None, Instant::now(), copies::Copies::default());
    loop {
        let survey = Survey::take(dialler)?;
        let left = Vec::from_iter(survey.map.groups().filter(|&group| survey.map.replicas(group).contains(&node)));
        if left.is_empty() {
            return Ok(());
        } else if survey.map.node(node).is_some_and(|it| !it.draining) && moved_at.elapsed() > STARTING {
            bail!("the drain has been called off by `leasehold add-node {address}`");
        } else if let Some(zone) = survey.map.deserted_zone(node).filter(|_| moved_at.elapsed() > STARTING) {
            bail!("{address} is being drained, but its replicas cannot move. {}", zones::deserted(zone, address));
        }
        if shown.replace(left.len()) != Some(left.len()) {
            output::note(format_args!("{} left on {address}", count(left.len(), "replica")));
            moved_at = Instant::now();
        } else if copies.have_advanced(survey.nodes.values().flatten()) {
            moved_at = Instant::now();
        }
        ensure!(
            moved_at.elapsed() < STANDSTILL,
            "no replica has moved for {} s. {}: still on {address}. The drain goes on by itself once it can: \
             see `leasehold status`",
            STANDSTILL.as_secs(),
            names(left.into_iter().map(|group| (group != META).then_some(group)).collect()),
        );
        std::thread::sleep(POLL);
    }
}

fn remove(dialler: &Dialler, address: &str) -> Result<String> {
    let node = find(dialler, address)?;
    let gives_zone_up = Survey::take(dialler)?.map.deserted_zone(node).is_some();
    if let Err(refusal) = tell_meta(dialler, Command::RemoveNode { node }) {
        ensure!(gives_zone_up, refusal);
        output::note(format_args!("{refusal}"));
        await_drain(dialler, node, address)?;
        tell_meta(dialler, Command::RemoveNode { node })?;
    }
    Ok(format!("Removed {address}. Stop it, and delete its folder."))
}

fn lead_from(dialler: &Dialler, zones: Vec<String>) -> Result<String> {
    let words = zones::in_words(&Vec::from_iter(zones.iter().map(spell)));
    // A node of an earlier build could not read the command, and so could not say why it refuses.
    format::require(8, of_cluster(&Survey::take(dialler)?)).map_err(anyhow::Error::msg)?;
    tell_meta(dialler, Command::LeadFrom(format::New(zones)))?;
    Ok(format!("{words} See `leasehold status`."))
}

fn drop_consumer(dialler: &Dialler, name: String) -> Result<String> {
    let mut survey = Survey::take(dialler)?;
    let now = survey.ask_leaders([(META, Request::Timestamp)]).remove(&META);
    let (_, meta) = survey.leader(META).context("the meta group has no leader: see `leasehold status`")?;
    // `status` escapes what is not printable.
    let known = meta.activity.consumers.iter().find(|it| it.name == name || spell(&it.name) == name);
    let known = known.with_context(|| format!("the cluster has no consumer {name:?}: see `leasehold status`"))?;
    let command = match now {
        Some(Response::Timestamp(now)) => Command::DropConsumerUnlessStale(format::New((known.name.clone(), now))),
        _ => bail!("the meta group did not answer: see `leasehold status`"),
    };
    tell_meta(dialler, command)?;
    Ok(format!(
        "Dropped {}. If it still runs and is behind the history window, it fails as too old.",
        spell(&known.name)
    ))
}

fn find(dialler: &Dialler, address: &str) -> Result<NodeId> {
    let nodes = Survey::take(dialler)?.map.nodes;
    let node = nodes.iter().find(|node| node.address == address);
    Ok(node.with_context(|| format!("the cluster has no node {address}: see `leasehold status`"))?.id)
}

pub fn tell_meta(dialler: &Dialler, command: Command) -> Result<()> {
    ask_meta(dialler, &Request::Command(command.into()), |answer| (answer == Response::Done).then_some(()))?
        .context("the meta group did not answer, so the change may not have been made: see `leasehold status`")
}

/// Asks until `read` takes the answer. `None` if no leader has given such a one in time.
pub fn ask_meta<T>(dialler: &Dialler, request: &Request, read: impl Fn(Response) -> Option<T>) -> Result<Option<T>> {
    let deadline = Instant::now() + PATIENCE;
    while Instant::now() < deadline {
        match Survey::take(dialler)?.ask_leaders([(META, request.clone())]).remove(&META) {
            Some(Response::Invalid(reason)) => bail!(reason),
            Some(Response::Forbidden(why)) => bail!(leasehold::Error::Forbidden(why.0)),
            answer => match answer.and_then(&read) {
                None => std::thread::sleep(POLL),
                taken => return Ok(taken),
            },
        }
    }
    Ok(None)
}

pub fn group(text: &str) -> Result<GroupId, &'static str> {
    if text == "meta" { Ok(META) } else { text.parse().map_err(|_| "expected a shard's number, or meta") }
}
