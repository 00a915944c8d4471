//! The workloads that other stores can run too: `payment`, `checkout`, `hot-row` and `on-sale`.

use super::Load;
use crate::clock::in_secs;
use crate::leader::{Actor, Leader, Stock};
use crate::messages::{Clients, Job, Kind, Mix, Order, Window};
use anyhow::Result;
use futures_util::future::try_join_all;

pub const ACCOUNTS: u64 = 1_000_000;
const PAYMENT_SKEW: f64 = 0.8;
const ON_SALE_BUYERS: u32 = 3_000;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Transactions in flight [default: 3000 buyers for on-sale, otherwise 256]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub clients: Option<u32>,
    /// Processes that share the clients
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=4_000))]
    pub coordinators: u32,
    #[command(flatten)]
    pub load: Load,
}

#[derive(Clone, Debug, clap::Args)]
pub struct PaymentArgs {
    /// More clients, which only read one account at a time, picked as the payments pick theirs
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=1_000_000))]
    readers: u32,
    #[command(flatten)]
    args: Args,
}

#[derive(Clone, Debug, clap::Args)]
pub struct HotRowArgs {
    /// Each client also locks and increments a row of its own
    #[arg(long, conflicts_with = "accounts")]
    pub private_key: bool,
    #[command(flatten)]
    pub args: Args,
}

/// An account is only its balance.
pub fn stock(accounts: u64) -> Stock {
    Stock { accounts, bytes: size_of::<i64>() as u32, ..Stock::default() }
}

pub async fn start(actors: &[Actor], mix: Mix, accounts: u64, total: u32, window: Window) -> Result<()> {
    let job = |first| Job::Clients(Clients { mix, accounts, first, step: actors.len() as u32, total });
    try_join_all(actors.iter().zip(0..).map(|(actor, first)| actor.tell(Order::Start(job(first), window)))).await?;
    Ok(())
}

pub async fn payment(leader: &Leader, PaymentArgs { readers, args }: PaymentArgs) -> Result<()> {
    run(leader, Mix::Payment { skew: PAYMENT_SKEW }, args, readers).await
}

pub async fn run(leader: &Leader, mix: Mix, args: Args, readers: u32) -> Result<()> {
    let clients = args.clients.unwrap_or(if mix == Mix::OnSale { ON_SALE_BUYERS } else { 256 });
    let stock = stock(args.load.accounts.unwrap_or(match mix {
        Mix::HotRow => 1,
        Mix::HotAndPrivateRow => 1 + u64::from(clients),
        _ => ACCOUNTS,
    }));
    let opening = leader.stock_up(stock, args.load.loaded).await?;
    let actors = leader.spawn_many(args.coordinators.min(clients) as usize, |_| false).await?;
    leader.set("coordinators", actors.len());
    leader.set("clients", clients);

    let window = if mix == Mix::OnSale { leader.open_window(0, 1) } else { args.load.open_window(leader, 10) };
    start(&actors, mix, stock.accounts, clients, window).await?;
    start(&actors, Mix::Reads { skew: PAYMENT_SKEW }, stock.accounts, readers, window).await?;
    let finish = || Actor::tell_all(&actors, Order::Finish);
    let cpu = if mix == Mix::OnSale {
        let before = leader.cpu().await?;
        finish().await?;
        leader.cpu().await?.since(before)
    } else {
        let (cpu, ()) = tokio::try_join!(leader.watch(window), args.load.node_fault(leader, window))?;
        finish().await?;
        cpu
    };

    let (in_window, totals) = leader.tally.lock().closed_loop();
    let committed = if mix == Mix::OnSale { totals.committed } else { in_window };
    if mix == Mix::OnSale {
        let last_answer_ms = totals.store_time.ms(1.0);
        leader.set("last_answer_ms", last_answer_ms);
        leader.set("seats_sold", totals.seats_sold);
        leader.set("committed_per_sec", last_answer_ms.map(|ms| committed as f64 * 1e3 / ms));
    } else {
        leader.set("committed_per_sec", committed as f64 / in_secs(window.to - window.from));
        leader.set("series", leader.tally.lock().series());
    }
    if readers > 0 {
        let reads = leader.tally.lock().totals(Kind::Read);
        leader.set("reads_per_sec", reads.committed as f64 / in_secs(window.to - window.from));
        leader.report.lock().set_latencies("read_", &reads.store_time);
    }
    leader.report.lock().set_latencies("", &totals.store_time);
    leader.set("refused", totals.refused);
    leader.set("sold_out", totals.sold_out);
    leader.set_cpu(cpu, committed).await;
    leader.audit(&actors, stock, opening).await
}
