//! `heartbeats`: what it costs to keep very many transactions open.

use super::bystanders::{self, Bystanders, UNIFORM_PAYMENTS};
use crate::clock::{self, Micros, SECOND, in_secs};
use crate::leader::Leader;
use crate::messages::Until;
use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use leasehold_proto::Counters;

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
    #[command(flatten)]
    beside: bystanders::Args,
}

pub async fn run(leader: &Leader, args: Args) -> Result<()> {
    let (scene, load) = (leader.new_scene(), (UNIFORM_PAYMENTS, args.beside.clients));
    let bystanders = Bystanders::gather(leader, args.beside.accounts).await?;
    let others = leader.workers().max(2) - 1;
    let spawning = stream::iter(0..args.coordinators as usize).map(|place| leader.spawn(1 + place % others, false));
    let holders: Vec<_> = spawning.buffered(AT_ONCE).try_collect().await?;
    bystanders.alone(load, args.warm_up).await?;
    let before = bystanders.alone(load, args.secs).await?;
    let at_rest = leader.cpu_between(leader.clock.now(), leader.clock.now() + IDLE).await?;

    leader.say(format!("opening {} transactions in {} coordinators", args.open, holders.len()));
    let memory = leader.server_memory().await;
    let opening = stream::iter(holders.iter().zip(0..)).map(|(holder, first)| {
        let txns = (first..args.open).step_by(holders.len()).map(|row| vec![vec![row]]).collect();
        holder.stage(scene, txns, Until::Holding)
    });
    opening.buffer_unordered(AT_ONCE).try_collect::<()>().await?;
    let grown = leader.server_memory().await.zip(memory).map(|(now, before)| now.saturating_sub(before));
    leader.set("open", args.open);
    leader.set("coordinators", holders.len());
    leader.set("server_bytes_per_open_txn", grown.map(|bytes| bytes / u64::from(args.open)));

    clock::sleep(2 * SECOND).await;
    let (began, counted) = (leader.clock.now(), leader.counters().await?);
    let idle = leader.cpu_between(began, began + IDLE).await?;
    let (counted, secs) = (leader.counters().await?.since(counted), in_secs(leader.clock.now() - began));
    let one_each = (holders.len() as u64 * u64::from(leader.shards())) as f64;
    let per_sec = |count: u64| count as f64 / secs;
    // A window of whole intervals may catch one more beat of some, and one more entry.
    leader.aim("heartbeats_per_sec", per_sec(counted.sum(|shard| shard.heartbeats)), ..=one_each * 1.02);
    let entries = |shard: &Counters| shard.entries;
    leader.aim("entries_per_sec_per_shard", per_sec(counted.max(entries)), ..=MAX_ENTRIES_PER_SEC + 1.0 / secs);
    leader.set("heartbeat_server_cores", idle.since(at_rest).servers.map(|cpu| cpu as f64 / IDLE as f64));

    let (during, ()) = bystanders.phase(load, args.secs, async |_| Ok(())).await?;
    leader.say("committing them");
    let committing = stream::iter(&holders).map(|holder| holder.commit(scene)).buffer_unordered(AT_ONCE);
    let lost: u64 = committing.try_collect::<Vec<_>>().await?.iter().map(|outcomes| outcomes.rolled_back).sum();
    leader.tally.lock().leases_lost += lost;
    leader.expect_staged(scene, u64::from(args.open) - lost).await?;

    let after = bystanders.alone(load, args.secs).await?;
    leader.set("committed_per_sec_before", before.rate());
    leader.set("committed_per_sec_after", after.rate());
    let (rate, p99) = during.report(leader, &[before, after]).await;
    leader.aim("rate_ratio", rate, 0.95..);
    leader.aim("p99_ratio", p99, ..1.2);
    bystanders.audit().await
}
