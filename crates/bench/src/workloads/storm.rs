//! `storm`: a coordinator with locks on every shard is cut off, with thousands waiting behind them.

use super::bystanders::{self, Bystanders, UNIFORM_PAYMENTS};
use crate::clock::{Micros, SECOND, in_ms};
use crate::leader::{Actor, LEASE, LONGEST_HANDOFF, Leader};
use crate::messages::{Cut, Until};
use anyhow::Result;
use futures_util::{TryStreamExt, stream::FuturesUnordered};
use leasehold_flags::{self as flags, List};
use serde::Serialize;

const FREED_WITH_STABLE_LEADERS: Micros = LEASE + SECOND / 2;
/// How long the waiters have to line up.
const LINING_UP: Micros = SECOND;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Locks that the coordinator holds
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    locks: u32,
    /// Transactions that hold them: one storm for each number
    #[arg(long, default_value = "1,5000", value_parser = flags::list(clap::value_parser!(u32).range(1..=100_000)))]
    txns: Vec<List<u32>>,
    /// Transactions that wait behind them: one storm for each number
    #[arg(long, default_value = "5000", value_parser = flags::list(clap::value_parser!(u32).range(..=100_000)))]
    waiters: Vec<List<u32>>,
    /// Seconds for which the payments are measured, for each storm and without one
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..=86_400))]
    secs: u32,
    #[command(flatten)]
    beside: bystanders::Args,
}

#[derive(Clone, Copy, Serialize)]
pub struct Size {
    pub locks: u32,
    pub txns: u32,
    pub waiters: u32,
}

#[derive(Serialize)]
pub struct Figures {
    #[serde(flatten)]
    size: Size,
    freed_after_ms: f64,
    /// These three are of the whole cluster, from the waiters' arrival until all was free.
    verdicts: u64,
    primary_messages: u64,
    log_entries: u64,
}

pub struct Storm {
    size: Size,
    scene: u32,
    holder: Actor,
}

impl Storm {
    pub async fn gather(leader: &Leader, size: Size) -> Result<Storm> {
        let size = Size { txns: size.txns.min(size.locks), ..size };
        let (scene, holder) = (leader.new_scene(), leader.spawn(0, true).await?);
        let txns = (0..size.txns).map(|first| vec![(first..size.locks).step_by(size.txns as usize).collect()]);
        holder.stage(scene, txns.collect(), Until::Holding).await?;
        Ok(Storm { size, scene, holder })
    }

    pub async fn break_out(self, leader: &Leader) -> Result<Figures> {
        let Storm { size, scene, holder } = self;
        let (counted, cut_at) = (leader.counters().await?, leader.clock.now() + LINING_UP);
        let deadline = cut_at + LONGEST_HANDOFF;
        let wait = async |waiter: u32| {
            // They arrive over half of the time, and a prime stride spreads them over locks and transactions.
            leader
                .clock
                .sleep_until(cut_at - LINING_UP + LINING_UP / 2 * i64::from(waiter) / i64::from(size.waiters))
                .await;
            let row = u64::from(waiter) * 100_003 % u64::from(size.locks);
            leader.when_granted(&[leader.run.prop(scene, row as u32)], deadline).await
        };
        let grants = (0..size.waiters).map(wait).collect::<FuturesUnordered<_>>().try_collect::<Vec<_>>();
        let cut = async {
            leader.clock.sleep_until(cut_at).await;
            leader.until_renewed(scene).await?;
            holder.cut(Cut::OFF).await
        };
        let (grants, cut) = tokio::try_join!(grants, cut)?;
        if grants.iter().flatten().any(|&granted| granted < cut) {
            leader.violation("a waiter was granted a row that a live coordinator held");
        }
        let unlocked = leader.when_unlocked(leader.run.scene(scene), deadline).await?;
        let free = unlocked.filter(|_| grants.iter().all(Option::is_some));
        let what = format!("{} locks of {} transactions, with {} waiters", size.locks, size.txns, size.waiters);
        let freed_after_ms = in_ms(leader.judge_handoff(&what, cut, free));
        let counted = leader.counters().await?.since(counted);

        holder.mend().await?;
        let zombies = holder.commit(scene).await?.committed;
        leader.tally.lock().zombie_commits += zombies;
        holder.cut(Cut::Kill).await?;
        Ok(Figures {
            size,
            freed_after_ms,
            verdicts: counted.sum(|shard| shard.expiries),
            primary_messages: counted.sum(|shard| shard.watch_messages),
            log_entries: counted.sum(|shard| shard.entries),
        })
    }
}

pub async fn run(leader: &Leader, args: Args) -> Result<()> {
    let load = (UNIFORM_PAYMENTS, args.beside.clients);
    let bystanders = Bystanders::gather(leader, args.beside.accounts).await?;
    let mut usual = vec![bystanders.alone(load, args.secs).await?];
    let (mut phases, mut storms) = (Vec::new(), Vec::new());
    for txns in args.txns.concat() {
        for waiters in args.waiters.concat() {
            let storm = Storm::gather(leader, Size { locks: args.locks, txns, waiters }).await?;
            let (phase, figures) = bystanders.phase(load, args.secs, async |_| storm.break_out(leader).await).await?;
            leader.say(leasehold_flags::json::to_string(&figures)?);
            phases.push(phase);
            storms.push(figures);
        }
    }
    usual.push(bystanders.alone(load, args.secs).await?);

    let worst = storms.iter().map(|storm| storm.freed_after_ms).fold(0.0, f64::max);
    leader.aim("freed_after_ms", worst, ..=in_ms(FREED_WITH_STABLE_LEADERS));
    let verdicts = storms.iter().map(|storm| storm.verdicts as f64 / f64::from(storm.size.txns));
    leader.aim("verdicts_per_txn", verdicts.fold(0.0, f64::max), 1.0..=1.0);
    leader.set("primary_messages", storms.iter().map(|storm| storm.primary_messages).max());
    leader.set("log_entries", storms.iter().map(|storm| storm.log_entries).max());
    leader.set("storms", storms);
    if let Some(worst) = phases.iter().max_by_key(|phase| phase.latencies.ms(0.99).map(f64::to_bits)) {
        leader.aim("p99_ratio", worst.report(leader, &usual).await.1, ..2.0);
    }
    bystanders.audit().await
}
