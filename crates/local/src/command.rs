//! `leasehold up`.

use crate::layout::Layout;
use crate::{Cluster, Interrupts, Options, free_ports};
use anyhow::{Result, bail, ensure};
use leasehold_flags as flags;
use std::net::TcpListener;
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
    /// Number of shards [default: two for each node, and at least 12]
    #[arg(long)]
    pub shards: Option<u32>,
    /// The first node's port; the others follow it. 0 picks free ones [default: 7400]
    #[arg(long)]
    pub port: Option<u16>,
    /// The gateway's port [default: 100 above --port, or any free one]
    #[arg(long)]
    pub gateway_port: Option<u16>,
    /// How long a new cluster keeps old versions and verdicts [default: 10m]
    #[arg(long, value_parser = flags::duration)]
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
    // From before the start, which must not be left half done.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut interrupts = runtime.block_on(async { Interrupts::catch() })?;
    let defaults = Options::new(&args.dir);
    let nodes = args.nodes.unwrap_or(defaults.nodes);
    let mut cluster = Cluster::start(Options {
        nodes,
        shards: args.shards.unwrap_or(leasehold_proto::default_shards(nodes)),
        port: Some(args.port.unwrap_or(DEFAULT_PORT)).filter(|&port| port != 0),
        gateway_port: Some(gateway_port(&args)?),
        history: args.history,
        certs: args.certs,
        node_args: args.node_args,
        ..defaults
    })?;
    let shards = cluster.shards()?;
    if let Some(wanted) = args.shards.filter(|&wanted| wanted > shards) {
        cluster.stop();
        bail!(
            "{} holds a cluster of {shards} shards; leave out --shards and then run `leasehold split --to {wanted}`, or use another folder",
            args.dir.display()
        );
    }
    println!("Serving {shards} shards on {} nodes. Press Ctrl-C to stop.", cluster.node_count());
    println!("export LEASEHOLD_ENDPOINTS={}", cluster.endpoints().join(","));
    cluster.gateway().iter().for_each(|gateway| println!("export LEASEHOLD_GATEWAY={}", gateway.address));

    loop {
        if runtime.block_on(async { tokio::time::timeout(Duration::from_millis(50), interrupts.next()).await }).is_ok()
        {
            cluster.stop();
            return Ok(ExitCode::SUCCESS);
        }
        while let Some((entry, status)) = cluster.reap_any() {
            let (kind, log) = (&entry.argv[1], entry.log.display());
            eprintln!("The {kind} at {} ended ({status}) and stays down. Its log is {log}.", entry.address);
            eprintln!("Its `argv` in {} starts it again.", args.dir.join("cluster.json").display());
        }
    }
}

fn gateway_port(args: &Args) -> Result<u16> {
    let usual = args.port.unwrap_or(DEFAULT_PORT).checked_add(100).filter(|_| args.port != Some(0));
    // Nobody asked for the usual port, so it being busy is no reason to fail.
    let usual = usual.filter(|&port| args.nodes.unwrap_or(0) <= 100 && TcpListener::bind(("127.0.0.1", port)).is_ok());
    args.gateway_port.or(usual).filter(|&port| port != 0).map_or_else(|| Ok(free_ports(1)?[0]), Ok)
}

/// A cluster keeps the nodes and the addresses that it was created with. Only its nodes know how far its shards have split.
fn check_reopening(args: &Args, layout: &Layout) -> Result<()> {
    let (nodes, shards, first) = (layout.addresses.len(), layout.shards, layout.addresses.first());
    ensure!(
        args.nodes.is_none_or(|wanted| wanted == nodes)
            && args.shards.is_none_or(|wanted| wanted >= shards)
            && args.port.is_none_or(|port| port == 0 || first == Some(&format!("127.0.0.1:{port}"))),
        "{} holds a cluster that was created with {shards} shards on {}; leave out --nodes, --shards and --port, or use another folder",
        args.dir.display(),
        layout.addresses.join(","),
    );
    Ok(())
}
