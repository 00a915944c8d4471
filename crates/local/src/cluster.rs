//! A cluster of `leasehold node` processes on loopback. Nodes are numbered from zero.

use crate::layout::{Layout, write_json};
use crate::service::Service;
use crate::{Flow, Links, NodeEntry, Process, Usage};
use anyhow::{Context, Result, bail, ensure};
use leasehold_net::{Session, TLS_VARIABLE, Tls};
use leasehold_proto::GroupId;
use std::fs::{self, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::time::Duration;

const MANIFEST: &str = "cluster.json";
const PATIENCE: Duration = Duration::from_secs(60);

/// A folder that already holds a cluster keeps its own nodes, shards, replicas, ports and history.
#[derive(Clone, Debug)]
pub struct Options {
    pub dir: PathBuf,
    /// The `leasehold` binary. By default, the running program.
    pub binary: Option<PathBuf>,
    pub nodes: usize,
    pub shards: u32,
    /// Of each shard. At most `nodes` are used.
    pub replicas: usize,
    /// The first node's port. By default, any free ones.
    pub port: Option<u16>,
    /// How long old versions and verdicts are kept. By default, as `leasehold init` has it.
    pub history: Option<Duration>,
    /// Further arguments for every `leasehold node`.
    pub node_args: Vec<String>,
    /// Puts a proxy on each link between nodes, which [`Cluster::cut`] needs.
    pub proxied: bool,
    /// Spreads the nodes over three zones. Their distances need `proxied`.
    pub regions: Option<Regions>,
    /// A folder that `leasehold certs` wrote. Every link then uses TLS.
    pub certs: Option<PathBuf>,
    /// Also runs a gateway, on this port.
    pub gateway_port: Option<u16>,
}

/// The zones a, b and c, with the round trips from a to b, from a to c, and from b to c.
#[derive(Clone, Copy, Debug)]
pub struct Regions(pub [Duration; 3]);

impl Regions {
    pub fn zone(node: usize) -> &'static str {
        ["a", "b", "c"][node % 3]
    }

    pub fn round_trip(self, from: usize, to: usize) -> Duration {
        if from % 3 == to % 3 { Duration::ZERO } else { self.0[from % 3 + to % 3 - 1] }
    }
}

impl Options {
    /// Three nodes and twelve shards, on free ports.
    pub fn new(dir: impl Into<PathBuf>) -> Options {
        Options {
            dir: dir.into(),
            binary: None,
            nodes: 3,
            shards: 12,
            replicas: 3,
            port: None,
            history: None,
            node_args: Vec::new(),
            proxied: false,
            regions: None,
            certs: None,
            gateway_port: None,
        }
    }
}

/// Dropping it kills every node, and leaves the folder.
#[derive(Debug)]
pub struct Cluster {
    dir: PathBuf,
    binary: PathBuf,
    nodes: Vec<Service>,
    gateway: Option<Service>,
    /// The operator's certificate.
    tls: Option<Tls>,
    /// Locked while the cluster runs.
    lock: File,
}

impl Cluster {
    /// Creates a cluster in `options.dir` or reopens the one there, waits until it serves, and writes `cluster.json`.
    pub fn start(options: Options) -> Result<Cluster> {
        let folder = fs::DirBuilder::new().recursive(true).mode(0o700).create(&options.dir);
        folder.with_context(|| format!("cannot create {}", options.dir.display()))?;
        let dir = options.dir.canonicalize()?;
        let lock = File::create(dir.join("cluster.lock"))?;
        ensure!(lock.try_lock().is_ok(), "{} is in use by a cluster that is running", dir.display());
        let _ = fs::remove_file(dir.join(MANIFEST));

        let mut layout = Layout::read(&dir)?.map_or_else(|| Layout::new(&options), Ok)?;
        let binary = options.binary.clone().map_or_else(std::env::current_exe, Ok)?;
        let tls = options.certs.as_ref().map(|certs| Tls::load(certs.join("operator"))).transpose()?;
        // The nodes share the machine. A later `--cores` overrides this one.
        let cores = std::thread::available_parallelism()?.get().div_ceil(layout.addresses.len());
        let mut shares = vec![format!("--cores={cores}")];
        // Each would otherwise size its memory by the whole container.
        if !options.node_args.iter().any(|arg| arg.starts_with("--memory-mib")) {
            shares.push("--memory-mib=1024".into());
        }
        let node_args = [shares, options.node_args.clone(), tls_args(options.certs.as_deref(), "node")?].concat();
        let mut cluster = Cluster { dir, binary, nodes: Vec::new(), gateway: None, tls, lock };
        for (node, address) in layout.addresses.iter().enumerate() {
            let round_trip = |to| options.regions.map_or(Duration::ZERO, |it| it.round_trip(node, to));
            let links = options.proxied.then(|| Links::distant(&layout.addresses, round_trip)).transpose()?;
            let zone = options.regions.map(|_| format!("--zone={}", Regions::zone(node)));
            cluster.spawn_new(address, &[&node_args, zone.as_slice()].concat(), links)?;
        }
        (0..cluster.nodes.len()).try_for_each(|node| cluster.nodes[node].await_listening())?;
        if !layout.created {
            cluster.init(&options)?;
            layout.created = true;
            layout.write(&cluster.dir)?;
        }
        cluster.admit_empty_nodes()?;
        cluster.wait_until_serving(PATIENCE)?;
        if let Some(port) = options.gateway_port {
            cluster.start_gateway(port, options.certs.as_deref())?;
        }
        cluster.write_manifest()?;
        Ok(cluster)
    }

    /// Every node's address.
    pub fn endpoints(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.entry.address.clone()).collect()
    }

    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }

    /// As its nodes say now, since shards split.
    pub fn shards(&self) -> Result<u32> {
        let layout =
            |address: &String| Some(Session::open(address, self.tls.as_ref(), PATIENCE).ok()?.map().ok()??.layout);
        self.endpoints().iter().filter_map(layout).max().context("no node answers")
    }

    /// A node's address, process id, folder and log.
    pub fn node(&self, node: usize) -> &NodeEntry {
        &self.nodes[node].entry
    }

    /// SIGKILL. Returns once the process is gone.
    pub fn kill(&mut self, node: usize) {
        drop(self.nodes[node].retire());
    }

    /// SIGSTOP.
    pub fn pause(&mut self, node: usize) {
        self.nodes[node].process.iter_mut().for_each(Process::pause);
    }

    /// SIGCONT.
    pub fn resume(&mut self, node: usize) {
        self.nodes[node].process.iter_mut().for_each(Process::resume);
    }

    /// SIGTERM. Returns once the node has handed over its leaderships and ended.
    pub fn terminate(&mut self, node: usize) -> Result<()> {
        self.end(node, Process::terminate)
    }

    /// The same, as when its machine shuts down or its container ends.
    pub fn shut_down(&mut self, node: usize) -> Result<()> {
        self.end(node, Process::shut_down)
    }

    fn end(&mut self, node: usize, signal: fn(&mut Process)) -> Result<()> {
        let node = &mut self.nodes[node];
        let Some(mut process) = node.retire() else { return Ok(()) };
        signal(&mut process);
        process.resume();
        match process.wait(PATIENCE) {
            Some(status) if status.success() => Ok(()),
            Some(status) => bail!("node {} ended with {status}: {}", node.entry.address, node.last_words()),
            None => bail!("node {} ignored SIGTERM", node.entry.address),
        }
    }

    /// Restarts a node that uses TLS, with a folder of its own for that.
    pub fn restart_with_tls(&mut self, node: usize, folder: &Path) -> Result<()> {
        let mut flags = self.nodes[node].entry.argv.iter_mut().skip_while(|word| *word != "--tls");
        *flags.nth(1).context("the node does not use TLS")? = text(folder)?.to_owned();
        self.restart(node)
    }

    /// Takes effect when the node next starts.
    pub fn set_binary(&mut self, node: usize, binary: &Path) -> Result<()> {
        self.nodes[node].entry.argv[0] = text(binary)?.to_owned();
        Ok(())
    }

    /// Kills the node if it runs, and starts it on whatever its folder now holds. Returns once it listens.
    pub fn restart(&mut self, node: usize) -> Result<()> {
        self.kill(node);
        self.nodes[node].spawn()?;
        self.nodes[node].await_listening()?;
        self.write_manifest()
    }

    /// How a node ended that nobody stopped through this cluster. Reported once.
    pub fn reap(&mut self, node: usize) -> Option<ExitStatus> {
        self.nodes[node].reap()
    }

    pub fn gateway(&self) -> Option<&NodeEntry> {
        self.gateway.as_ref().map(|gateway| &gateway.entry)
    }

    /// As [`Cluster::reap`], for any node or the gateway.
    pub fn reap_any(&mut self) -> Option<(&NodeEntry, ExitStatus)> {
        self.nodes
            .iter_mut()
            .chain(&mut self.gateway)
            .find_map(|service| service.reap().map(|status| (&service.entry, status)))
    }

    /// A node's processor time over all its restarts, and its memory now.
    pub fn usage(&self, node: usize) -> Usage {
        self.nodes[node].usage()
    }

    /// The sum over all nodes.
    pub fn total_usage(&self) -> Usage {
        self.nodes.iter().map(Service::usage).fold(Usage::default(), |sum, one| Usage {
            cpu: sum.cpu + one.cpu,
            memory_bytes: sum.memory_bytes + one.memory_bytes,
        })
    }

    /// New proxies to every node, for one client process.
    pub fn links(&self) -> Result<Links> {
        Ok(Links::new(&self.endpoints())?)
    }

    /// Sets what happens to all that node `from` sends to node `to`. Panics without [`Options::proxied`].
    pub fn cut(&self, from: usize, to: usize, flow: Flow) {
        let links = |node: usize| self.nodes[node].links.as_ref().expect("the cluster was started with `proxied`");
        links(from).to(to).set_outbound(flow);
        links(to).to(from).set_inbound(flow);
    }

    /// Cuts what a node sends to every other node, and what it hears from them. Clients' links stay as they are.
    pub fn isolate(&self, node: usize, sends: Flow, hears: Flow) {
        for other in (0..self.nodes.len()).filter(|&other| other != node) {
            self.cut(node, other, sends);
            self.cut(other, node, hears);
        }
    }

    /// Ends every cut between nodes.
    pub fn heal(&self) {
        self.nodes.iter().flat_map(|node| &node.links).for_each(Links::heal);
    }

    /// The first running node that says it leads `group`.
    pub fn leader(&self, group: GroupId) -> Option<usize> {
        let leads = |address: &str| {
            let mut session = Session::open(address, self.tls.as_ref(), Duration::from_millis(300)).ok()?;
            Some(session.map().ok()??.node(session.leader(group).ok()??)?.address == address)
        };
        self.nodes.iter().position(|node| node.process.is_some() && leads(&node.entry.address) == Some(true))
    }

    /// Waits until every node that has not been stopped knows a leader for each of its shards.
    pub fn wait_until_serving(&self, patience: Duration) -> Result<()> {
        let running = self.nodes.iter().filter(|node| node.process.is_some());
        let addresses: Vec<String> = running.map(|node| node.entry.address.clone()).collect();
        leasehold_net::wait_until_serving(&addresses, self.tls.as_ref(), patience)
            .with_context(|| format!("the cluster does not serve; its logs are in {}", self.dir.display()))
    }

    /// Ends every node with SIGTERM, or with SIGKILL if it takes long.
    pub fn stop(mut self) {
        let mut processes: Vec<Process> = self.nodes.iter_mut().filter_map(Service::retire).collect();
        processes.iter_mut().for_each(Process::terminate);
        processes.iter_mut().for_each(Process::resume);
        for process in &mut processes {
            process.wait(Duration::from_secs(5));
        }
    }

    fn spawn_new(&mut self, address: &str, args: &[String], links: Option<Links>) -> Result<()> {
        let dir = self.dir.join(format!("node{}", self.nodes.len() + 1));
        let argv = [text(&self.binary)?, "node", "--dir", text(&dir)?, "--listen", address];
        let argv = argv.into_iter().map(str::to_owned).chain(args.iter().cloned()).collect();
        let entry = NodeEntry { address: address.to_owned(), pid: 0, log: dir.with_extension("log"), dir, argv };
        self.nodes.push(Service::start(entry, links)?);
        Ok(())
    }

    fn start_gateway(&mut self, port: u16, certs: Option<&Path>) -> Result<()> {
        let (address, endpoints) = (format!("127.0.0.1:{port}"), self.endpoints().join(","));
        let argv = [text(&self.binary)?, "gateway", "--listen", &address, "--endpoints", &endpoints];
        let argv = argv.into_iter().map(str::to_owned).chain(tls_args(certs, "gateway")?).collect();
        let entry = NodeEntry { address, pid: 0, dir: self.dir.clone(), argv, log: self.dir.join("gateway.log") };
        self.gateway.insert(Service::start(entry, None)?).await_listening()
    }

    fn init(&self, options: &Options) -> Result<()> {
        let mut command = Command::new(&self.binary);
        command.args(["init", "--nodes", &self.endpoints().join(","), "--shards", &options.shards.to_string()]);
        command.args(["--replicas", &options.replicas.min(self.nodes.len()).to_string()]);
        if let Some(history) = options.history {
            command.args(["--history", &humantime::format_duration(history).to_string()]);
        }
        command.args(tls_args(options.certs.as_deref(), "operator")?);
        command.env_remove(TLS_VARIABLE).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped());
        let mut process = Process::spawn(command)?;
        let complaint = std::io::read_to_string(process.child.stderr.take().expect("it is piped"))?;
        ensure!(process.child.wait()?.success(), "cannot create the cluster: {}", complaint.trim());
        Ok(())
    }

    /// Their files may have gone with their folders, or be from a release that kept none.
    fn admit_empty_nodes(&self) -> Result<()> {
        let open = |node: &Service| Session::open(&node.entry.address, self.tls.as_ref(), PATIENCE);
        let statuses = self.nodes.iter().map(|node| open(node)?.status()).collect::<Result<Vec<_>, _>>()?;
        let Some(member) = statuses.iter().position(|status| status.cluster != 0) else { return Ok(()) };
        let name = open(&self.nodes[member])?.map()?.context("a node has left its cluster")?.name();
        for (node, status) in self.nodes.iter().zip(&statuses).filter(|(_, status)| status.cluster == 0) {
            open(node)?.admit(status, name)?;
        }
        Ok(())
    }

    fn write_manifest(&self) -> Result<()> {
        let nodes: Vec<&NodeEntry> = self.nodes.iter().map(|node| &node.entry).collect();
        write_json(&self.dir.join(MANIFEST), &serde_json::json!({ "nodes": nodes, "gateway": self.gateway() }))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.nodes.clear();
        // Its process ids would come to name other programs.
        let _ = fs::remove_file(self.dir.join(MANIFEST));
        // Closing it is not enough while another thread's child, between fork and exec, has a copy.
        let _ = self.lock.unlock();
    }
}

fn tls_args(certs: Option<&Path>, role: &str) -> Result<Vec<String>> {
    let Some(certs) = certs else { return Ok(Vec::new()) };
    Ok(vec!["--tls".to_owned(), text(&certs.canonicalize()?.join(role))?.to_owned()])
}

fn text(path: &Path) -> Result<&str> {
    path.to_str().with_context(|| format!("{} is not valid UTF-8", path.display()))
}
