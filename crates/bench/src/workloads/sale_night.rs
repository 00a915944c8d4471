//! `sale-night`: checkouts, payments and seat maps in an open loop, with a hot sale and cuts on top.

use super::baskets::Baskets;
use super::cuts::{self, Fleet};
use super::storm::{Size, Storm};
use super::{Load, hot_sale, seconds};
use crate::clock::{self, MILLISECOND, Micros, SECOND, in_secs};
use crate::leader::{Leader, Stock};
use crate::messages::{Kind, Steering, Window};
use crate::plan::{HOT_BLOCK_SEATS, MERCHANTS, SEAT_MAP_SHARE, hot_block};
use crate::rows::ORDER_BYTES;
use anyhow::{Result, ensure};

const ACCOUNTS_PER_RATE: u64 = 200;
/// The hot sale alone has the accounts of a night at this rate.
const NOMINAL_RATE: u32 = 2_000;
const ACCOUNT_BYTES: u32 = 500;
const BLOCK_POLL: Micros = 100 * MILLISECOND;
const P99_LIMIT_MS: f64 = 50.0;
const APART_LIMIT: f64 = 0.10;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Transactions that arrive each second. With 0 the hot sale runs alone
    #[arg(long, default_value_t = NOMINAL_RATE, value_parser = clap::value_parser!(u32).range(..=10_000_000))]
    pub rate: u32,
    /// Processes that share the arrivals
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(4..=4_000))]
    pub coordinators: u32,
    /// Gigabytes of past orders to load first. With TLS this needs an operator's certificate
    #[arg(long, default_value_t = 0.0)]
    pub cold_gb: f64,
    /// Holds to detach first, for up to an hour each. They lock keys under `bench-holds/`, and are left to lapse
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=100_000_000))]
    pub holds: u32,
    /// Buyers at the hot sale
    #[arg(long, default_value_t = 3_000, value_parser = clap::value_parser!(u32).range(..=1_000_000))]
    pub hot_buyers: u32,
    /// Cut off a coordinator with 20,000 locks and 5,000 waiters, this many seconds into the measurement
    #[arg(long, value_name = "SECS")]
    pub storm_at: Option<u32>,
    /// Transactions that hold that storm's locks
    #[arg(long, requires = "storm_at", default_value_t = 5_000, value_parser = clap::value_parser!(u32).range(1..=20_000))]
    pub storm_txns: u32,
    /// Let arrivals come at --burst-rate, this many seconds into the measurement
    #[arg(long, value_name = "SECS", group = "burst")]
    pub burst_at: Option<u32>,
    /// How long that burst lasts
    #[arg(long, value_name = "SECS", default_value_t = 10, requires = "burst")]
    pub burst_secs: u32,
    /// Arrivals each second during that burst [default: four times --rate]
    #[arg(long, requires = "burst", value_parser = clap::value_parser!(u32).range(..=10_000_000))]
    pub burst_rate: Option<u32>,
    /// Let that burst multiply only the seat maps, by this much
    #[arg(long, value_name = "TIMES", requires = "burst", conflicts_with = "burst_rate")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1_000))]
    pub burst_seat_maps: Option<u32>,
    /// Open the sale this many seconds into the measurement. Until then a tenth of the arrivals come
    #[arg(long, value_name = "SECS")]
    pub open_at: Option<u32>,
    #[command(flatten)]
    pub cuts: cuts::Args,
    #[command(flatten)]
    pub load: Load,
}

impl Args {
    /// At the night's beginning.
    pub fn steering(&self) -> Steering {
        Steering { rate: self.rate.into(), absent: self.open_at.map_or(0.0, |_| 0.9), ..Steering::default() }
    }
}

pub async fn run(leader: &Leader, args: Args) -> Result<()> {
    ensure!((0.0..=1e5).contains(&args.cold_gb), "--cold-gb must be from 0 to 100000");
    let sized_for = if args.rate == 0 { NOMINAL_RATE } else { args.rate };
    let stock = Stock {
        accounts: args.load.accounts.unwrap_or(ACCOUNTS_PER_RATE * u64::from(sized_for)),
        merchants: MERCHANTS,
        bytes: ACCOUNT_BYTES,
        past_orders: (args.cold_gb * 1e9) as u64 / ORDER_BYTES as u64,
    };
    leader.set("rate", args.rate);
    leader.set("coordinators", args.coordinators);
    leader.set("cold_gb", args.cold_gb);
    let opening = leader.stock_up(stock, args.load.loaded).await?;
    let baskets = Baskets::detach(leader, args.holds).await?;
    let actors =
        leader.spawn_many(args.coordinators as usize, |place| args.cuts.is_cut_off(place, args.coordinators)).await?;

    let window = args.load.open_window(leader, 60);
    leader.say(format!("measuring from Unix time {:.2}", in_secs(leader.clock.unix_origin() + window.from)));
    let fleet = Fleet::start(leader, actors, &args, stock.accounts, window).await?;
    let (cpu, ..) = tokio::try_join!(
        leader.watch(window),
        fleet.cut_in_turn(),
        args.load.node_fault(leader, window),
        replace_hot_blocks(leader, &fleet, window),
        storm(leader, &args, window),
        burst(leader, &fleet, &args, window),
        open_sale(leader, &fleet, &args, window),
    )?;
    leader.say("waiting for the last payments");
    leader.finish_all(&fleet.running()).await?;

    let answered = report(leader, window);
    leader.set_cpu(cpu, answered).await;
    baskets.audit(leader).await;
    leader.audit(&fleet.every_life(), stock, opening).await
}

async fn storm(leader: &Leader, args: &Args, window: Window) -> Result<()> {
    let Some(at) = args.storm_at else { return Ok(()) };
    leader.clock.sleep_until(window.from + seconds(at) - SECOND).await;
    let storm = Storm::gather(leader, Size { locks: 20_000, txns: args.storm_txns, waiters: 5_000 }).await?;
    leader.set("storm", storm.break_out(leader).await?);
    Ok(())
}

async fn burst(leader: &Leader, fleet: &Fleet<'_>, args: &Args, window: Window) -> Result<()> {
    let Some(at) = args.burst_at else { return Ok(()) };
    leader.clock.sleep_until(window.from + seconds(at)).await;
    fleet.change(|steering| match args.burst_seat_maps {
        Some(times) => steering.extra_maps = f64::from(times - 1) * SEAT_MAP_SHARE,
        None => steering.rate = args.burst_rate.unwrap_or(4 * args.rate).into(),
    });
    clock::sleep(seconds(args.burst_secs)).await;
    fleet.change(|steering| (steering.rate, steering.extra_maps) = (args.rate.into(), 0.0));
    Ok(())
}

async fn open_sale(leader: &Leader, fleet: &Fleet<'_>, args: &Args, window: Window) -> Result<()> {
    let Some(at) = args.open_at else { return Ok(()) };
    leader.clock.sleep_until(window.to.min(window.from + seconds(at))).await;
    fleet.change(|steering| steering.absent = 0.0);
    Ok(())
}

async fn replace_hot_blocks(leader: &Leader, fleet: &Fleet<'_>, window: Window) -> Result<()> {
    let mut block = 0;
    while leader.clock.now() < window.to {
        clock::sleep(BLOCK_POLL).await;
        let seats = leader.run.seat_range(hot_block(block));
        let sold = leader.db.begin().await?.scan(seats, HOT_BLOCK_SEATS as usize).await;
        if sold.is_ok_and(|sold| sold.len() * 10 >= HOT_BLOCK_SEATS as usize * 9) {
            block += 1;
            fleet.change(|steering| steering.hot_block = block);
        }
    }
    leader.set("hot_blocks_sold", block);
    Ok(())
}

/// Gives the number of arrivals that were answered.
fn report(leader: &Leader, window: Window) -> u64 {
    let (tally, mut report) = (leader.tally.lock(), leader.report.lock());
    let secs = in_secs(window.to - window.from);
    let [checkouts, payments, seat_maps, hot] =
        [Kind::Main, Kind::Payment, Kind::SeatMap, Kind::Hot].map(|kind| tally.totals(kind));
    let mix = [&checkouts, &payments, &seat_maps];
    let committed: u64 = mix.iter().map(|totals| totals.committed).sum();
    let refused: u64 = mix.iter().map(|totals| totals.refused).sum();
    let measured: u64 = mix.iter().map(|totals| totals.store_time.count()).sum();
    // Those that died with their coordinator were never reported, and count as apart.
    let apart_share = tally.arrivals.saturating_sub(measured) as f64 / tally.arrivals.max(1) as f64;

    report.set("arrivals_per_sec", tally.arrivals as f64 / secs);
    report.set("committed_per_sec", committed as f64 / secs);
    report.set_latencies("", &checkouts.store_time);
    let machines = tally.machine_p99s_ms();
    let median_machine = machines.get(machines.len() / 2);
    report.set("median_machine_p99_ms", median_machine);
    report.set("worst_machine_p99_ms", machines.last());
    report.set("machines", tally.machines());
    report.set("typical_steps_ms", tally.steps.means_ms(0.45..0.55));
    report.set("slowest_steps_ms", tally.steps.means_ms(0.99..1.0));
    report.set("window_unix", [window.from, window.to].map(|moment| in_secs(leader.clock.unix_origin() + moment)));
    let [p50, p99] = [0.5, 0.99].map(|quantile| checkouts.store_time.ms(quantile).unwrap_or(0.0));
    leader.say(format!(
        "checkouts: p50 {p50:.1} ms, p99 {p99:.1} ms, the median machine's p99 {:.1} ms; {refused} refused",
        median_machine.unwrap_or(&0.0)
    ));
    report.set_latencies("payment_", &payments.store_time);
    report.set_latencies("seat_map_", &seat_maps.store_time);
    report.set("refused", refused);
    report.set("checkouts_refused", checkouts.refused);
    report.set("payments_refused", payments.refused);
    report.set("seat_maps_refused", seat_maps.refused);
    report.set("apart_share", apart_share);
    report.set("apart_p50_ms", checkouts.apart.ms(0.5));
    let quick = mix.iter().all(|totals| totals.store_time.ms(0.99).is_none_or(|p99| p99 <= P99_LIMIT_MS));
    report.set("within_limits", quick && apart_share < APART_LIMIT);

    let handoffs = hot_sale::handoffs(&tally.hot, window);
    report.set("hot_seats_per_sec", hot.seats_sold as f64 / secs);
    report.set("hot_attempts_per_sec", hot.ended as f64 / secs);
    report.set("hot_orders_by_party", hot_sale::orders_by_party(&tally.hot, window));
    report.set("hot_refused", hot.refused);
    report.set("hot_release_to_grant_p50_ms", handoffs.release_to_grant.ms(0.5));
    report.set("hot_release_to_grant_p99_ms", handoffs.release_to_grant.ms(0.99));
    report.set("hot_sale_to_no_p50_ms", handoffs.sale_to_refusal.ms(0.5));
    report.set("hot_sale_to_no_p99_ms", handoffs.sale_to_refusal.ms(0.99));
    report.set("series", tally.series());
    let apart_and_answered: u64 = mix.iter().map(|totals| totals.ended - totals.store_time.count()).sum();
    measured - refused + apart_and_answered
}
