//! The workloads, as their leader runs them.

mod baskets;
mod bystanders;
pub mod comparison;
mod cuts;
pub mod handoff;
pub mod heartbeats;
mod hot_sale;
pub mod sale_night;
pub mod storm;
pub mod zombie;

use crate::clock::{Micros, from_secs};
use crate::leader::Leader;
use crate::messages::Window;
use anyhow::Result;

/// The flags of every workload that keeps up a load.
#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    /// Seconds to measure [default: 60 for sale-night, otherwise 10]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=86_400))]
    pub secs: Option<u32>,
    /// Seconds of load before measuring begins
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(..=3_600))]
    pub warm_up: u32,
    /// How many accounts, in place of the workload's own number
    #[arg(long, value_parser = clap::value_parser!(u64).range(2..=u64::from(u32::MAX)))]
    pub accounts: Option<u64>,
    /// Use the accounts that an earlier run of this workload loaded
    #[arg(long, requires = "running")]
    pub loaded: bool,
    /// Kill the first node of the local cluster this many seconds into the measurement
    #[arg(long, value_name = "SECS", group = "kill", conflicts_with = "endpoints")]
    pub kill_node_at: Option<u32>,
    /// Start that node again after this many seconds
    #[arg(long, value_name = "SECS", default_value_t = 5, requires = "kill")]
    pub node_down: u32,
}

impl Load {
    fn open_window(&self, leader: &Leader, default_secs: u32) -> Window {
        let secs = self.secs.unwrap_or(default_secs);
        leader.set("secs", secs);
        leader.open_window(seconds(self.warm_up), seconds(secs))
    }

    async fn node_fault(&self, leader: &Leader, window: Window) -> Result<()> {
        let Some(at) = self.kill_node_at else { return Ok(()) };
        leader.kill_and_restart(0, window.from + seconds(at), seconds(self.node_down)).await
    }
}

fn seconds(count: u32) -> Micros {
    from_secs(count.into())
}
