//! `heartbeats`: what it costs to keep very many transactions open.

use super::bystanders::{self, Bystanders, Phase, UNIFORM_PAYMENTS};
use crate::clock::{self, MILLISECOND, Micros, SECOND, in_secs};
use crate::leader::{Cpu, Leader};
use crate::messages::Until;
use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use leasehold_proto::Counters;
use leasehold_proto::limits::DEFAULT_LEASE_MS;

const IDLE: Micros = 5 * SECOND;
/// Coordinators that open or commit their transactions at once.
const AT_ONCE: usize = 32;
const MAX_ENTRIES_PER_SEC: f64 = 10.0;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Transactions that stay open
    #[arg(long, default_value_t = 150_000, value_parser = clap::value_parser!(u32).range(1..=10_000_000))]
    open: u32,
    /// Processes that hold them. Given several --workers, they stay off the first, which runs the payments
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u32).range(1..=4_000))]
    coordinators: u32,
    /// Seconds for which the payments are measured, before, during and after
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..=86_400))]
    secs: u32,
    /// Seconds of payments before anything is measured. A new store is faster until it has flushed
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..=86_400))]
    warm_up: u32,
    /// How often the transactions are opened and committed, with payments measured before and after each time
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1_000))]
    rounds: u32,
    /// Stop every node of the local cluster for this many milliseconds while the transactions are open
    #[arg(long, value_name = "MS", conflicts_with = "endpoints")]
    stop_nodes: Option<u32>,
    #[command(flatten)]
    beside: bystanders::Args,
}

pub async fn run(leader: &Leader, args: Args) -> Result<()> {
    let load = (UNIFORM_PAYMENTS, args.beside.clients);
    let bystanders = Bystanders::gather(leader, args.beside.accounts).await?;
    let others = leader.workers().max(2) - 1;
    let spawning = stream::iter(0..args.coordinators as usize).map(|place| leader.spawn(1 + place % others, false));
    let holders: Vec<_> = spawning.buffered(AT_ONCE).try_collect().await?;
    leader.set("open", args.open);
    leader.set("coordinators", holders.len());
    bystanders.alone(load, args.warm_up).await?;
    let (mut without, mut with) = (vec![bystanders.alone(load, args.secs).await?], Vec::new());
    let at_rest = leader.cpu_between(leader.clock.now(), leader.clock.now() + IDLE).await?;

    for round in 0..args.rounds {
        leader.say(format!("opening {} transactions in {} coordinators", args.open, holders.len()));
        let (scene, memory) = (leader.new_scene(), leader.server_memory().await);
        let opening = stream::iter(holders.iter().zip(0..)).map(|(holder, first)| {
            let txns = (first..args.open).step_by(holders.len()).map(|row| vec![vec![row]]).collect();
            holder.stage(scene, txns, Until::Holding)
        });
        opening.buffer_unordered(AT_ONCE).try_collect::<Vec<_>>().await?;
        if round == 0 {
            let grown = leader.server_memory().await.zip(memory).map(|(now, before)| now.saturating_sub(before));
            leader.set("server_bytes_per_open_txn", grown.map(|bytes| bytes / u64::from(args.open)));
            count_heartbeats(leader, holders.len(), at_rest).await?;
        }
        if let Some(ms) = args.stop_nodes {
            stop_nodes(leader, ms).await?;
        }
        with.push(bystanders.alone(load, args.secs).await?);

        leader.say("committing them");
        let committing = stream::iter(&holders).map(|holder| holder.commit(scene)).buffer_unordered(AT_ONCE);
        let lost: u64 = committing.try_collect::<Vec<_>>().await?.iter().map(|outcomes| outcomes.rolled_back).sum();
        leader.tally.lock().leases_lost += lost;
        leader.expect_staged(scene, u64::from(args.open) - lost).await?;
        without.push(bystanders.alone(load, args.secs).await?);
    }

    let rates = |phases: &[Phase]| phases.iter().map(|phase| phase.rate().round()).collect::<Vec<_>>();
    leader.set("rates_without", rates(&without));
    leader.set("rates_with", rates(&with));
    let mut ratios = Vec::new();
    for (during, around) in with.iter().zip(without.windows(2)) {
        ratios.push(during.report(leader, around).await);
    }
    let (rates, p99s): (Vec<_>, Vec<_>) = ratios.into_iter().unzip();
    leader.aim("rate_ratio", mean(&rates), 0.95..);
    leader.aim("p99_ratio", mean(&p99s), ..1.2);
    for (name, ratios) in [("rate_ratio", rates), ("p99_ratio", p99s)] {
        leader.set(&format!("{name}_error"), standard_error(&ratios));
        leader.set(&format!("{name}s"), ratios.iter().map(|ratio| (ratio * 1e3).round() / 1e3).collect::<Vec<_>>());
    }
    bystanders.audit().await
}

fn mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}

/// Of the rounds' mean, if there are several. Neighbours share a phase, which gives them a sixth of their variance in
/// common, and so the mean a third more than that of independent rounds.
fn standard_error(ratios: &[f64]) -> Option<f64> {
    let (count, mean) = (ratios.len() as f64, mean(ratios));
    let variance = ratios.iter().map(|ratio| (ratio - mean).powi(2)).sum::<f64>() / (count - 1.0);
    (ratios.len() > 1).then(|| (variance * 4.0 / 3.0 / count).sqrt())
}

/// Measures the heartbeats with nothing else running.
async fn count_heartbeats(leader: &Leader, coordinators: usize, at_rest: Cpu) -> Result<()> {
    clock::sleep(2 * SECOND).await;
    let (began, counted) = (leader.clock.now(), leader.counters().await?);
    let idle = leader.cpu_between(began, began + IDLE).await?;
    let (counted, secs) = (leader.counters().await?.since(counted), in_secs(leader.clock.now() - began));
    let one_each = (coordinators as u64 * u64::from(leader.shards())) as f64;
    let per_sec = |count: u64| count as f64 / secs;
    // A window of whole intervals may catch one more beat of some, and one more entry.
    leader.aim("heartbeats_per_sec", per_sec(counted.sum(|shard| shard.heartbeats)), ..=one_each * 1.02);
    let entries = |shard: &Counters| shard.entries;
    leader.aim("entries_per_sec_per_shard", per_sec(counted.max(entries)), ..=MAX_ENTRIES_PER_SEC + 1.0 / secs);
    leader.set("heartbeat_server_cores", idle.since(at_rest).servers.map(|cpu| cpu as f64 / IDLE as f64));
    Ok(())
}

/// Returns once any lease that this has cost has run out.
async fn stop_nodes(leader: &Leader, ms: u32) -> Result<()> {
    leader.say(format!("stopping every node for {ms} ms"));
    leader.on_cluster(|cluster| (0..cluster.node_count()).for_each(|node| cluster.pause(node))).await?;
    clock::sleep(Micros::from(ms) * MILLISECOND).await;
    leader.on_cluster(|cluster| (0..cluster.node_count()).for_each(|node| cluster.resume(node))).await?;
    clock::sleep(Micros::from(DEFAULT_LEASE_MS) * MILLISECOND).await;
    Ok(())
}
