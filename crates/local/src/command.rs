//! `leasehold up`.

use crate::layout::Layout;
use crate::{Cluster, Options};
use anyhow::{Result, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

const DEFAULT_PORT: u16 = 7400;

/// Run a local cluster, each node its own process, until interrupted
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Folder for the cluster's data. One that already holds a cluster is reopened
    #[arg(long)]
    pub dir: PathBuf,
    /// Number of nodes [default: 3]
    #[arg(long)]
    pub nodes: Option<usize>,
    /// Number of shards [default: 12]
    #[arg(long)]
    pub shards: Option<u32>,
    /// The first node's port; the others follow it. 0 picks free ones [default: 7400]
    #[arg(long)]
    pub port: Option<u16>,
    /// How long a new cluster keeps old versions and verdicts [default: 10m]
    #[arg(long, value_parser = humantime::parse_duration)]
    pub history: Option<Duration>,
    /// Use TLS on every link, with the certificates that `leasehold certs` wrote to this folder
    #[arg(long)]
    pub certs: Option<PathBuf>,
    /// Further arguments for every `leasehold node`
    #[arg(last = true)]
    pub node_args: Vec<String>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    if let Some(layout) = Layout::read(&args.dir)? {
        check_reopening(&args, &layout)?;
    }
    let defaults = Options::new(&args.dir);
    let mut cluster = Cluster::start(Options {
        nodes: args.nodes.unwrap_or(defaults.nodes),
        shards: args.shards.unwrap_or(defaults.shards),
        port: Some(args.port.unwrap_or(DEFAULT_PORT)).filter(|&port| port != 0),
        history: args.history,
        certs: args.certs,
        node_args: args.node_args,
        ..defaults
    })?;
    let mut signals = signal_hook::iterator::Signals::new([SIGINT, SIGTERM, SIGHUP])?;
    println!("Serving {} shards on {} nodes. Press Ctrl-C to stop.", cluster.shards(), cluster.node_count());
    println!("export LEASEHOLD_ENDPOINTS={}", cluster.endpoints().join(","));

    loop {
        std::thread::sleep(Duration::from_millis(50));
        if signals.pending().next().is_some() {
            cluster.stop();
            return Ok(ExitCode::SUCCESS);
        }
        for node in 0..cluster.node_count() {
            if let Some(status) = cluster.reap(node) {
                let entry = cluster.node(node);
                eprintln!(
                    "Node {} ended ({status}) and stays down. Its log is {}.",
                    entry.address,
                    entry.log.display()
                );
                eprintln!("Its `argv` in {} starts it again.", args.dir.join("cluster.json").display());
            }
        }
    }
}

/// A cluster keeps the shape and the addresses that it was created with.
fn check_reopening(args: &Args, layout: &Layout) -> Result<()> {
    let (nodes, shards, first) = (layout.addresses.len(), layout.shards, layout.addresses.first());
    ensure!(
        args.nodes.is_none_or(|wanted| wanted == nodes)
            && args.shards.is_none_or(|wanted| wanted == shards)
            && args.port.is_none_or(|port| port == 0 || first == Some(&format!("127.0.0.1:{port}"))),
        "{} holds a cluster of {shards} shards on {}; leave out --nodes, --shards and --port, or use another folder",
        args.dir.display(),
        layout.addresses.join(","),
    );
    Ok(())
}
