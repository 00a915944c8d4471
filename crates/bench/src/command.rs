//! The `bench` subcommand.
//!
//! Invariant: however it ends short of SIGKILL, its processes are gone and its folder is removed.
//!
//! The runtime owns the coordinators and is dropped first, then the cluster, then the folder.

use crate::leader::Leader;
use crate::messages::{Mix, Variant};
use crate::workloads::{comparison, handoff, heartbeats, sale_night, storm, zombie};
use crate::{coordinator, worker};
use anyhow::{Context, Result, anyhow, ensure};
use leasehold_flags::{self as flags, List};
use leasehold_local::{Cluster, Options};
use parking_lot::Mutex;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};

/// Threads of a leader or a worker, which are busy only while they load and audit.
const MAX_THREADS: usize = 8;
const INTERRUPTED: u8 = 130;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Checkouts, payments and seat maps at a fixed rate, with a hot sale and coordinators being cut off
    SaleNight(With<sale_night::Args>),
    /// Move money between two of a million accounts
    Payment(With<comparison::PaymentArgs>),
    /// Buy up to four adjacent seats, with no wait for the payment
    Checkout(With<comparison::Args>),
    /// Every client increments the same row
    HotRow(With<comparison::HotRowArgs>),
    /// 3,000 buyers want 300 seats at once
    OnSale(With<comparison::Args>),
    /// Keep 150,000 transactions open beside a payment load
    Heartbeats(With<heartbeats::Args>),
    /// Cut off a coordinator with 20,000 locks and 5,000 waiters, beside a payment load
    Storm(With<storm::Args>),
    /// Pause coordinators past their lease at every step, and let them try to commit
    Zombie(With<zombie::Args>),
    /// Time how locks change hands while coordinators and leaders fail
    Handoff(With<handoff::Args>),
    /// Run this machine's coordinators for one run that is given --workers, then exit
    Worker {
        /// Where the leader of the run connects
        #[arg(long, default_value = "127.0.0.1:7500", value_parser = flags::listen_address)]
        listen: SocketAddr,
        /// Listen beyond loopback, although whoever connects first can load any cluster that this machine reaches
        #[arg(long)]
        insecure: bool,
    },
    #[command(hide = true)]
    Coordinator,
}

#[derive(Debug, clap::Args)]
struct With<W: clap::Args> {
    #[command(flatten)]
    workload: W,
    #[command(flatten)]
    common: Common,
}

#[derive(Debug, clap::Args)]
struct Common {
    /// Run on this cluster, writing only keys under `bench/`. Without it, a local cluster is started and removed
    #[arg(long, group = "running", value_parser = flags::list(flags::address), value_name = "HOST:PORT")]
    endpoints: Vec<List<String>>,
    /// Nodes of the local cluster [default: 6 for handoff, otherwise 3]
    #[arg(long, conflicts_with = "endpoints", value_parser = clap::value_parser!(u16).range(3..=200))]
    nodes: Option<u16>,
    /// Shards of the local cluster [default: 60 for heartbeats and storm, otherwise 12]
    #[arg(long, conflicts_with = "endpoints", value_parser = clap::value_parser!(u32).range(2..=1_024))]
    shards: Option<u32>,
    /// As for `leasehold node`, for each node of the local cluster
    #[arg(long, conflicts_with = "endpoints", value_name = "MIB", value_parser = flags::size(flags::MIB, 16..=1 << 24))]
    memory_mib: Option<u64>,
    /// The folder in which the local cluster's own folder is made. It should be on a real disk
    #[arg(long, default_value = "/var/tmp", conflicts_with = "endpoints")]
    dir: PathBuf,
    /// Keep the local cluster's folder, with its data and logs
    #[arg(long, conflicts_with = "endpoints")]
    keep: bool,
    /// Run the coordinators on these `leasehold bench worker`s instead of here
    #[arg(long, value_parser = flags::list(flags::address), value_name = "HOST:PORT")]
    workers: Vec<List<String>>,
    /// Machines will be cut off or lose power from outside, so a lost lease or a late handoff is no violation
    #[arg(long, requires = "running")]
    outside_faults: bool,
    #[command(flatten)]
    variant: Variant,
    /// Decides the transactions and the data [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// End on one line of JSON
    #[arg(long)]
    json: bool,
}

impl Args {
    pub fn starts_its_own_cluster(&self) -> bool {
        let common = match &self.command {
            Command::SaleNight(with) => &with.common,
            Command::Payment(with) => &with.common,
            Command::Checkout(with) | Command::OnSale(with) => &with.common,
            Command::HotRow(with) => &with.common,
            Command::Heartbeats(with) => &with.common,
            Command::Storm(with) => &with.common,
            Command::Zombie(with) => &with.common,
            Command::Handoff(with) => &with.common,
            Command::Worker { .. } | Command::Coordinator => return false,
        };
        common.endpoints.is_empty()
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    let compare = |name, mix, With { workload, common }| {
        lead(name, common, Shape::USUAL, async |leader| comparison::run(leader, mix, workload, 0).await)
    };
    match args.command {
        Command::SaleNight(With { workload, common }) => {
            lead("sale-night", common, Shape::USUAL, async |leader| sale_night::run(leader, workload).await)
        }
        Command::Payment(With { workload, common }) => {
            lead("payment", common, Shape::USUAL, async |leader| comparison::payment(leader, workload).await)
        }
        Command::Checkout(with) => compare("checkout", Mix::Checkout, with),
        Command::HotRow(With { workload: comparison::HotRowArgs { private_key, args }, common }) => {
            let mix = if private_key { Mix::HotAndPrivateRow } else { Mix::HotRow };
            compare("hot-row", mix, With { workload: args, common })
        }
        Command::OnSale(with) => compare("on-sale", Mix::OnSale, with),
        Command::Heartbeats(With { workload, common }) => {
            lead("heartbeats", common, Shape::WIDE, async |leader| heartbeats::run(leader, workload).await)
        }
        Command::Storm(With { workload, common }) => {
            lead("storm", common, Shape::WIDE, async |leader| storm::run(leader, workload).await)
        }
        Command::Zombie(With { workload, common }) => {
            lead("zombie", common, Shape::USUAL, async |leader| zombie::run(leader, workload).await)
        }
        Command::Handoff(With { workload, common }) => {
            lead("handoff", common, Shape::CUTTABLE, async |leader| handoff::run(leader, workload).await)
        }
        Command::Worker { listen, insecure } => {
            ensure!(
                listen.ip().is_loopback() || insecure,
                "{listen} is not a loopback address, so it needs --insecure"
            );
            runtime()?.block_on(work(listen)).map(|()| ExitCode::SUCCESS)
        }
        Command::Coordinator => {
            Builder::new_current_thread().enable_all().build()?.block_on(coordinator::run()).map(|()| ExitCode::SUCCESS)
        }
    }
}

fn runtime() -> Result<Runtime> {
    let threads = std::thread::available_parallelism()?.get().min(MAX_THREADS);
    Ok(Builder::new_multi_thread().worker_threads(threads).enable_all().build()?)
}

async fn work(listen: SocketAddr) -> Result<()> {
    let listener = TcpListener::bind(listen).await.with_context(|| format!("cannot listen on {listen}"))?;
    println!("waiting for a run on {}", listener.local_addr()?);
    let (leader, _) = listener.accept().await?;
    drop(listener);
    leader.set_nodelay(true)?;
    worker::serve(leader).await
}

/// The local cluster that a workload needs.
struct Shape {
    nodes: u16,
    shards: u32,
    proxied: bool,
}

impl Shape {
    const USUAL: Shape = Shape { nodes: 3, shards: 12, proxied: false };
    const WIDE: Shape = Shape { shards: 60, ..Shape::USUAL };
    /// Two leaders can fail without any majority that matters being lost.
    const CUTTABLE: Shape = Shape { nodes: 6, proxied: true, ..Shape::USUAL };
}

struct Local {
    cluster: Arc<Mutex<Cluster>>,
    _folder: TempDir,
}

impl Local {
    fn start(common: &Common, shape: Shape) -> Result<Local> {
        let folder = std::fs::create_dir_all(&common.dir)
            .and_then(|()| {
                tempfile::Builder::new().prefix("leasehold-bench-").disable_cleanup(common.keep).tempdir_in(&common.dir)
            })
            .with_context(|| format!("cannot make a folder in {}", common.dir.display()))?;
        let (nodes, shards) = (common.nodes.unwrap_or(shape.nodes).into(), common.shards.unwrap_or(shape.shards));
        eprintln!("starting {nodes} nodes with {shards} shards in {}", folder.path().display());
        let node_args = common.memory_mib.map(|mib| format!("--memory-mib={mib}")).into_iter().collect();
        let options = Options { nodes, shards, node_args, proxied: shape.proxied, ..Options::new(folder.path()) };
        let cluster = Cluster::start(options)?;
        Ok(Local { cluster: Arc::new(Mutex::new(cluster)), _folder: folder })
    }

    /// Names a node that ended without being asked to.
    fn check_alive(&self) -> Result<()> {
        let mut cluster = self.cluster.lock();
        for node in 0..cluster.node_count() {
            if let Some(status) = cluster.reap(node) {
                let log = std::fs::read_to_string(&cluster.node(node).log).unwrap_or_default();
                let lines: Vec<&str> = log.lines().collect();
                return Err(anyhow!(
                    "node {} ended with {status}:\n{}",
                    node + 1,
                    lines[lines.len().saturating_sub(5)..].join("\n")
                ));
            }
        }
        Ok(())
    }
}

fn lead(
    name: &str,
    common: Common,
    shape: Shape,
    workload: impl AsyncFnOnce(&Leader) -> Result<()>,
) -> Result<ExitCode> {
    let local;
    let runtime = runtime()?;
    let mut interrupts = runtime.block_on(async { leasehold_local::Interrupts::catch() })?;
    local = common.endpoints.is_empty().then(|| Local::start(&common, shape)).transpose()?;
    let cluster = local.as_ref().map(|local| local.cluster.clone());
    let endpoints = cluster.as_ref().map_or_else(|| common.endpoints.concat(), |cluster| cluster.lock().endpoints());
    let seed = common.seed.unwrap_or_else(|| rand::random::<u32>().into());

    let measure = async {
        let workers = common.workers.concat();
        let leader = Leader::start(endpoints, cluster, &workers, seed, common.variant, common.outside_faults).await?;
        leader.set("workload", name);
        let ending = workload(&leader).await;
        let (report, violations) = leader.conclude();
        ending.map(|()| (report, violations))
    };
    let ending = runtime.block_on(async {
        tokio::select! {
            biased;
            _ = interrupts.next() => None,
            ending = measure => Some(ending),
        }
    });
    let Some(ending) = ending else {
        eprintln!("interrupted");
        return Ok(ExitCode::from(INTERRUPTED));
    };
    local.iter().try_for_each(Local::check_alive)?;
    let (report, violations) = ending?;
    if common.json {
        println!("{}", leasehold_flags::json::to_string(&report)?);
    } else {
        print!("{}", report.to_text());
    }
    Ok(if violations == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
