//! The `chaos` subcommand: real processes under load and faults, and then the checker's verdict.
//!
//! Invariant: the history is complete. Every fault is recorded at its widest, and so is every stall
//! of the machine that this process or a coordinator noticed, because the timed promises assume
//! processes that run and disks that answer.
//!
//! A seed fixes the choice of faults and transactions, but not their interleaving.

mod audit;
mod bases;
mod client_faults;
pub mod disks;
mod feed;
mod given_up;
mod handles;
mod load;
mod local;
pub mod machines;
mod membership;
mod node_faults;
pub mod operator;
mod recorded;
mod regions;
mod restore;
mod rot;
mod splits;
mod stage;
mod tail;
mod upgrade;
mod workload;

use leasehold_flags::{self as flags, List};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

pub use node_faults::NodeFault;

/// Run a contended load under faults, record it, and check the record against the promises
#[derive(Debug, clap::Args)]
pub struct Args {
    /// How long the load and the faults go on
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    pub secs: u64,
    /// Chooses the faults and the transactions [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// End on one line of JSON
    #[arg(long)]
    pub json: bool,
    /// Folder to keep the history in [default: a temporary one, kept only after a failure]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Short transactions that each coordinator runs at once
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    pub tasks: u32,
    /// Mean pause between two transactions of a task
    #[arg(long, default_value = "10ms", value_parser = flags::duration)]
    pub think: Duration,
    #[command(flatten)]
    pub local: LocalArgs,
    #[command(flatten)]
    pub remote: RemoteArgs,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "On a local cluster of its own")]
#[group(conflicts_with = "endpoints")]
pub struct LocalArgs {
    /// With more than 3, replicas also move and nodes are replaced [default: 3 to 5, by the seed]
    #[arg(long, value_parser = clap::value_parser!(u32).range(3..=9))]
    pub nodes: Option<u32>,
    /// Shards, of three replicas each
    #[arg(long, default_value_t = 6)]
    pub shards: u32,
    /// Coordinator processes
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=64))]
    pub coordinators: u32,
    /// How long the cluster keeps old versions and verdicts
    #[arg(long, default_value = "10s", value_parser = flags::duration)]
    pub history: Duration,
    /// What to do to the nodes [default: all of them]
    #[arg(long, value_parser = flags::list(clap::builder::EnumValueParser::<NodeFault>::new()))]
    pub faults: Vec<List<NodeFault>>,
    /// Spread the nodes over three zones that are 12 and 70 ms apart. Whole zones are then lost too, and `lead-from` changes
    #[arg(long, conflicts_with_all = ["give_up_disks", "upgrade_to", "upgrade_from"])]
    pub regions: bool,
    /// Leave the coordinators alone
    #[arg(long)]
    pub spare_coordinators: bool,
    /// After the audit, recover from one of three disks, and bring the other two back together
    #[arg(long, conflicts_with = "nodes")]
    pub give_up_disks: bool,
    /// Meanwhile, upgrade the cluster to this program, go back, upgrade again and finalize. The run lasts until that is done
    #[arg(long, value_name = "BINARY")]
    pub upgrade_to: Option<PathBuf>,
    /// The program that has handed the run to this one
    #[arg(long, hide = true, requires = "upgrade_to")]
    pub upgrade_from: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "On a running cluster: record only, and cause no fault")]
pub struct RemoteArgs {
    /// Addresses of nodes
    #[arg(long, group = "running", value_parser = flags::list(flags::address), requires_all = ["dir", "client", "seed"])]
    pub endpoints: Vec<List<String>>,
    /// This process's name in the history; it writes DIR/NAME.jsonl. All processes of a run take the
    /// same --seed, which must be new to the cluster
    #[arg(long, value_name = "NAME", requires = "running", value_parser = parse_name)]
    pub client: Option<String>,
    /// Instead of the load, do what follows the last fault: settle the commits left open in DIR, lock
    /// the rows used there, and read everything
    #[arg(long, requires = "running")]
    pub audit: bool,
    /// The most by which the clocks of any two machines differ
    #[arg(long, default_value = "0s", requires = "running", value_parser = flags::duration)]
    pub clock_error: Duration,
}

/// A name becomes part of keys and of a file name.
fn parse_name(name: &str) -> Result<String, &'static str> {
    let plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c));
    (plain && (1..=64).contains(&name.len())).then(|| name.to_owned()).ok_or("use 1 to 64 of A-Z a-z 0-9 - _ .")
}

impl Args {
    pub fn starts_its_own_cluster(&self) -> bool {
        self.remote.client.is_none()
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    if let LocalArgs { upgrade_to: Some(new), upgrade_from: None, .. } = &args.local {
        return upgrade::hand_over(new);
    }
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    match (&args.remote.client, &args.dir) {
        (Some(name), Some(dir)) => load::run(&args, name, dir, seed).map(|()| ExitCode::SUCCESS),
        _ => local::run(&args, seed),
    }
}
