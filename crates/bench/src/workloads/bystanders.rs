//! A closed-loop load that runs in phases, to show what something else costs it.

use super::{comparison, seconds};
use crate::books::Books;
use crate::clock::{self, SECOND};
use crate::latency::Latencies;
use crate::leader::{Actor, Cpu, Leader, Stock};
use crate::messages::{Mix, Order, Window};
use anyhow::Result;
use futures_util::future::try_join_all;

const PROCESSES: usize = 4;
pub const UNIFORM_PAYMENTS: Mix = Mix::Payment { skew: 0.0 };

/// The flags of the workloads that run beside payments.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "bystanders")]
pub struct Args {
    /// Clients of the payment load that runs beside it
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u32).range(..=1_000_000))]
    pub clients: u32,
    /// Accounts of that load
    #[arg(long, default_value_t = comparison::ACCOUNTS, value_parser = clap::value_parser!(u64).range(2..=1 << 32))]
    pub accounts: u64,
}

pub struct Bystanders<'a> {
    leader: &'a Leader,
    actors: Vec<Actor>,
    stock: Stock,
    opening: Books,
}

pub struct Phase {
    pub secs: u32,
    pub committed: u64,
    pub refused: u64,
    pub latencies: Latencies,
    pub cpu: Cpu,
}

impl Phase {
    pub fn rate(&self) -> f64 {
        self.committed as f64 / f64::from(self.secs)
    }

    fn p99(&self) -> f64 {
        self.latencies.ms(0.99).unwrap_or(f64::NAN)
    }

    /// Sets the headline figures from this phase, beside the mean of the `usual` ones. Gives the two ratios of
    /// this to the usual: the rate's and the p99's.
    pub async fn report(&self, leader: &Leader, usual: &[Phase]) -> (f64, f64) {
        let mean = |figure: fn(&Phase) -> f64| usual.iter().map(figure).sum::<f64>() / usual.len() as f64;
        leader.set("committed_per_sec", self.rate());
        leader.report.lock().set_latencies("", &self.latencies);
        leader.set("refused", self.refused);
        leader.set_cpu(self.cpu, self.committed).await;
        leader.set("usual_committed_per_sec", mean(Phase::rate));
        leader.set("usual_p99_ms", mean(Phase::p99));
        (self.rate() / mean(Phase::rate), self.p99() / mean(Phase::p99))
    }
}

impl<'a> Bystanders<'a> {
    /// They all run on the first worker.
    pub async fn gather(leader: &'a Leader, accounts: u64) -> Result<Bystanders<'a>> {
        let stock = comparison::stock(accounts);
        let opening = leader.stock_up(stock, false).await?;
        let actors = try_join_all((0..PROCESSES).map(|_| leader.spawn(0, false))).await?;
        Ok(Bystanders { leader, actors, stock, opening })
    }

    /// Measures `secs` of load after a warm-up, and runs `meanwhile` from the start of that time.
    pub async fn phase<T>(
        &self,
        (mix, clients): (Mix, u32),
        secs: u32,
        meanwhile: impl AsyncFnOnce(Window) -> Result<T>,
    ) -> Result<(Phase, T)> {
        let leader = self.leader;
        let window = leader.open_window(2 * SECOND, seconds(secs));
        comparison::start(&self.actors, mix, self.stock.accounts, clients, window).await?;
        let meanwhile = async {
            leader.clock.sleep_until(window.from).await;
            meanwhile(window).await
        };
        let (cpu, result) = tokio::try_join!(leader.cpu_between(window.from, window.to), meanwhile)?;
        Actor::tell_all(&self.actors, Order::Finish).await?;
        clock::sleep(SECOND / 10).await;
        let (committed, totals) = leader.tally.lock().closed_loop();
        let phase = Phase { secs, committed, refused: totals.refused, latencies: totals.store_time, cpu };
        leader.say(format!("{clients} clients: {:.0} commits/s, p99 {:.1} ms", phase.rate(), phase.p99()));
        Ok((phase, result))
    }

    pub async fn alone(&self, load: (Mix, u32), secs: u32) -> Result<Phase> {
        Ok(self.phase(load, secs, async |_| Ok(())).await?.0)
    }

    pub async fn audit(self) -> Result<()> {
        self.leader.audit(&self.actors, self.stock, self.opening).await
    }
}
