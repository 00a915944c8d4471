//! `leasehold node`.

use crate::callers::{Calls, Clients};
use crate::cluster_file::ClusterFiles;
use crate::io_threads::{self, SocketSet};
use crate::jobs::{Home, Jobs, Worker};
use crate::metrics::Endpoints;
use crate::reactor::Reactor;
use crate::resources::Resources;
use crate::shared::{Settings, Shared};
use crate::{cores, start, upgrade};
use anyhow::{Context, Result, ensure};
use leasehold_flags as flags;
use leasehold_net::{Role, Routes, Tls};
use leasehold_node::{Config, Expected, Node, NodeInfo, Tuning};
use leasehold_proto::ClusterName;
use leasehold_service::{audit, container, http, logging, security};
use leasehold_shard::{LockBudget, TableTuning};
use leasehold_store::{ClaimedFolder, DataFolder, ReadAhead};
use signal_hook::consts::{SIGINT, SIGTERM, SIGUSR1};
use socket2::{Domain, Socket, Type};
use std::io::Write;
use std::net::{SocketAddr, TcpListener};
use std::num::NonZeroUsize;
use std::panic::AssertUnwindSafe;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::Scope;
use std::time::Duration;

const MAX_CONNECTIONS: u64 = 70_000;

/// Run one storage node until SIGTERM, or SIGUSR1 if its machine is shutting down
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The node's data folder. It is created if need be
    #[arg(long)]
    pub dir: PathBuf,
    /// IP address and port to listen on
    #[arg(long, default_value = "127.0.0.1:7400", value_name = "ADDRESS", value_parser = flags::listen_address)]
    pub listen: SocketAddr,
    /// Host and port under which clients and other nodes reach this one [default: as --listen]
    #[arg(long, value_name = "ADDRESS", value_parser = flags::address)]
    pub advertise: Option<String>,
    /// The cluster that it joins if its folder is empty, as `leasehold status` shows it [default: the one in --cluster-file]
    #[arg(long, value_name = "NAME")]
    pub cluster: Option<ClusterName>,
    /// A file outside --dir, in which it remembers its cluster [default: DIR.cluster]
    #[arg(long, env = "LEASEHOLD_CLUSTER_FILE", value_name = "FILE")]
    pub cluster_file: Option<PathBuf>,
    /// Its rack or availability zone. A shard's replicas are kept in different zones
    #[arg(long)]
    pub zone: Option<String>,
    /// Memory for cached rows and recent writes. Connections' buffers may take a quarter as much again
    /// [default: a quarter of its container's limit, or else 1024]
    #[arg(long, default_value_t = container::memory_mib(), hide_default_value = true, value_name = "MIB")]
    #[arg(value_parser = flags::size(flags::MIB, 16..=1 << 24))]
    pub memory_mib: u64,
    /// Cores that it may count on. They decide how many threads serve its shards [default: its container's or machine's]
    #[arg(long, overrides_with = "cores")]
    pub cores: Option<NonZeroUsize>,
    /// Whether /dev/shm outlasts this process. If not, SIGTERM does as SIGUSR1 does
    /// [default: true, unless it is a container's first process]
    #[arg(long, env = "LEASEHOLD_KEEPS_SHM", value_name = "BOOL", action = clap::ArgAction::Set)]
    #[arg(default_value_t = !container::ends_with_this_process(), hide_default_value = true)]
    pub keeps_shm: bool,
    /// How long another node may be silent before its replicas are rebuilt elsewhere
    #[arg(long, default_value_t = flags::Time(Duration::from_millis(Tuning::default().dead_after_ms)))]
    #[arg(value_name = "TIME")]
    pub dead_after: flags::Time,
    /// How fast this node lets replicas on others catch up, in MiB a second
    #[arg(long, default_value_t = Tuning::default().snapshot_bytes_per_sec >> 20, value_name = "MIB")]
    #[arg(value_parser = flags::size(flags::MIB, 1..=1 << 20))]
    pub copy_rate_mib: u64,
    /// How much log each replica writes between checkpoints. It keeps 2 to 64 times as much for peers that were away
    #[arg(long, default_value_t = Tuning::default().checkpoint_bytes >> 10, value_name = "KIB")]
    #[arg(value_parser = flags::size(flags::KIB, 1..=1 << 30))]
    pub checkpoint_kib: u64,
    /// How soon a deleted or overwritten row leaves this node's files, once its history has ended
    #[arg(long, default_value_t = flags::Time(leasehold_store::Options::default().purge_period), value_name = "TIME")]
    pub purge_within: flags::Time,
    /// For tests: leaders send coordinators to their followers at random
    #[arg(long, hide = true)]
    pub shuffle_coordinators: bool,
    /// For tests: clients' sockets move between threads at random
    #[arg(long, hide = true)]
    pub shuffle_sockets: bool,
    /// Serve /metrics, /health and /ready over HTTP on this IP address and port
    #[arg(long, value_name = "ADDRESS", value_parser = flags::listen_address)]
    pub metrics: Option<SocketAddr>,
    #[command(flatten)]
    pub security: security::Args,
    #[command(flatten)]
    pub audit: audit::Args,
}

pub fn run(args: Args, worker: Worker) -> Result<ExitCode> {
    let tls = args.security.for_listeners([args.listen].into_iter().chain(args.metrics))?;
    ensure!(tls.as_ref().is_none_or(|tls| tls.role() == Role::Node), "--tls must name a node's certificate");
    ensure!(
        args.advertise.is_some() || !args.listen.ip().is_unspecified(),
        "nobody can dial {}: give --advertise",
        args.listen
    );
    ensure!(*args.dead_after >= Duration::from_secs(1), "--dead-after must be at least a second");
    ensure!(*args.purge_within >= Duration::from_secs(1), "--purge-within must be at least a second");

    let cluster_files = ClusterFiles::new(&args.dir, args.cluster_file.as_deref())?;
    let knows_no_peer = upgrade::check_peers(&args.dir, tls.as_ref())?;
    let listener = listen(args.listen).with_context(|| format!("cannot listen on {}", args.listen))?;
    if knows_no_peer {
        upgrade::await_peers(&args.dir, &listener, tls.as_ref())?;
    }
    let bound = listener.local_addr()?;
    let address = args.advertise.clone().unwrap_or_else(|| bound.to_string());
    let memory_bytes = (args.memory_mib << 20) as usize;
    // The other half of the descriptors is for the store's files.
    let connections = (rlimit::increase_nofile_limit(u64::MAX)? / 2).min(MAX_CONNECTIONS) as usize;
    grow_descriptor_table(&listener, 2 * connections);
    let _log = logging::start();
    let _trail = audit::start(&args.audit, tls.is_some())?;
    security::watch(tls.clone())?;
    let cores = args.cores.map_or_else(std::thread::available_parallelism, Ok)?.get();
    let (reactors, io_threads) = (cores::reactors(cores), cores::io_threads(cores).max(args.shuffle_sockets.into()));
    let (routes, buffer_bytes) = (Routes::from_env()?, (memory_bytes / 4).max(128 << 20));
    let (shared, polls) = Shared::new(Settings {
        reactors,
        io_threads,
        shuffles_sockets: args.shuffle_sockets,
        address: address.clone(),
        cluster_files,
        tls: tls.clone(),
        routes,
        connections,
        buffer_bytes,
    })?;
    shared.loses_marker.store(!args.keeps_shm, SeqCst);
    signal_hook::flag::register(SIGUSR1, shared.loses_marker.clone())?;
    for signal in [SIGTERM, SIGINT, SIGUSR1] {
        signal_hook::flag::register(signal, shared.stop.clone())?;
    }

    let options = leasehold_store::Options { memory_bytes, purge_period: *args.purge_within, ..Default::default() };
    let mut folder = ClaimedFolder::claim(&args.dir, options)?;
    let mut listener = Some(mio::net::TcpListener::from_std(listener));
    let home = Arc::new(Home { advertised: address.clone(), bound, shared: shared.clone() });
    let sets = (0..shared.outboxes.len()).map(|number| {
        let calls = Calls::new(shared.clone(), Jobs::new(home.clone(), worker));
        Ok(SocketSet::new(number, Clients::new(number, shared.clone(), listener.take(), calls)?))
    });
    let sets: Arc<[SocketSet]> = sets.collect::<Result<_>>()?;
    let remembered = shared.settings.cluster_files.read().map_or(Expected::None, Expected::Remembered);
    let expected = args.cluster.map_or(remembered, Expected::Required);
    let config = config(&args, &address, expected, reactors);
    let (nodes, read_aheads, lookups, resources) = start::serving(&shared, &sets, folder.format(), || {
        start::note_heartbeats(&shared, &sets, &mut folder, |node| check_identity(node, &address, &args).is_ok());
        let listening = shared.clone();
        let disk = folder.open(move |event| listening.report(event))?;
        let (read_aheads, lookups) = (read_aheads(&shared, &disk)?, disk.early_lookups());
        let resources = args.metrics.map(|_| Resources::new(&disk, config.tuning.lock_table.budget.clone()));
        let started = Node::start(config, Box::new(disk), shared.clock.now());
        shared.check()?;
        let nodes = started.with_context(|| format!("cannot start from {}", args.dir.display()))?;
        Ok((nodes, read_aheads, lookups, resources))
    })?;
    check_identity(&nodes[0].info(), &address, &args)?;
    match (nodes[0].map(), expected) {
        (Some(map), _) => shared.settings.cluster_files.keep(map.name()),
        (None, Expected::None) => {
            tracing::info!("this node is empty and has no --cluster, so it waits for `leasehold init` or `add-node`")
        }
        (None, Expected::Remembered(cluster) | Expected::Required(cluster)) => {
            tracing::info!("this node is empty, and waits for cluster {cluster} to dial it")
        }
    }
    let listed = nodes[0].map().zip(nodes[0].identity()).and_then(|(map, (_, id))| map.node(id));
    if let Some(listed) = listed.filter(|it| it.has_left_for(args.zone.as_deref().unwrap_or_default())) {
        let zone = &listed.zone;
        tracing::warn!(
            "the cluster has this node in zone {zone:?}: if it has moved, run `leasehold add-node {address}`"
        );
    }
    crate::steal::watch(shared.clone())?;
    if let Some((address, resources)) = args.metrics.zip(resources) {
        observe(shared.clone(), address, tls, args.dir.clone(), resources)?;
    }

    let (dir, memory_mib, version) = (&args.dir, args.memory_mib, crate::version());
    tracing::info!(%bound, ?dir, cores, memory_mib, connections, reactors, io_threads, version, "started");
    // Whoever started the node may wait for this line, or may be gone.
    let _ = writeln!(std::io::stdout(), "Listening on {bound}.");
    shared.set_node(nodes[0].info());
    sets.iter().for_each(|set| set.open(lookups.clone()));
    let parts = polls.reactors.into_iter().zip(nodes).zip(read_aheads);
    let reactors = parts.map(|((poll, mut node), ahead)| {
        node.read_ahead(Box::new(ahead));
        Reactor::new(shared.clone(), poll, sets.clone(), node)
    });
    run_all(&shared, reactors.collect::<Result<_>>()?, &sets, polls.io_threads);
    shared.check()?;
    tracing::info!("stopped");
    Ok(ExitCode::SUCCESS)
}

/// One for each reactor.
fn read_aheads(shared: &Arc<Shared>, disk: &DataFolder) -> Result<Vec<ReadAhead>> {
    let waker = |reactor: usize| {
        let shared = shared.clone();
        move || shared.mailboxes[reactor].wake()
    };
    let mut all = vec![disk.read_ahead(waker(0))?];
    (1..shared.mailboxes.len()).for_each(|reactor| all.push(all[0].sibling(waker(reactor))));
    Ok(all)
}

/// The first reactor stays on the main thread.
fn run_all(shared: &Shared, mut reactors: Vec<Reactor>, sets: &[SocketSet], io_polls: Vec<mio::Poll>) {
    std::thread::scope(|scope| {
        for (number, poll) in io_polls.into_iter().enumerate() {
            spawn(scope, shared, "io", move || io_threads::run(number, sets, shared, poll));
        }
        std::thread::scope(|scope| {
            reactors.drain(1..).for_each(|reactor| spawn(scope, shared, "reactor", || reactor.run()));
            reactors.into_iter().for_each(|first| run_thread(shared, || first.run()));
        });
        shared.has_ended.store(true, SeqCst);
        shared.wake_io_threads();
    });
}

fn spawn<'a>(scope: &'a Scope<'a, '_>, shared: &'a Shared, name: &str, work: impl FnOnce() -> Result<()> + Send + 'a) {
    let thread = std::thread::Builder::new().name(name.to_owned());
    if let Err(error) = thread.spawn_scoped(scope, move || run_thread(shared, work)) {
        shared.fail(format!("cannot start a thread: {error}"));
    }
}

/// If one thread fails, all stop.
fn run_thread(shared: &Shared, work: impl FnOnce() -> Result<()>) {
    cores::settle_in();
    match std::panic::catch_unwind(AssertUnwindSafe(work)) {
        Ok(Ok(())) => {}
        Ok(Err(error)) => shared.fail(format!("{error:#}")),
        Err(_) => shared.fail("a thread has panicked".to_owned()),
    }
}

/// In microseconds since the Unix epoch, when the monotonic clock showed `micros`.
fn time_of_day(micros: u64) -> u64 {
    let ago = crate::clock::Clock.now().saturating_sub(micros);
    std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as u64).saturating_sub(ago)
}

fn config(args: &Args, address: &str, cluster: Expected, reactors: usize) -> Config {
    let tuning = Tuning {
        dead_after_ms: args.dead_after.as_millis().min(u32::MAX.into()) as u64,
        snapshot_bytes_per_sec: args.copy_rate_mib << 20,
        checkpoint_bytes: args.checkpoint_kib << 10,
        retained_bytes: args.checkpoint_kib << 11,
        lock_table: TableTuning { budget: LockBudget::of((args.memory_mib << 20) as usize), ..TableTuning::default() },
        budget_bytes: ((args.memory_mib << 20) as usize / 4).max(128 << 20),
        shuffles_coordinators: args.shuffle_coordinators,
        wall_clock: Some(time_of_day),
        ..Tuning::default()
    };
    Config {
        reactors,
        address: address.to_owned(),
        zone: args.zone.clone().unwrap_or_default(),
        cluster,
        seed: rand::random(),
        tuning,
    }
}

/// With a queue long enough for a whole fleet of coordinators that reconnect at once.
fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(4096)?;
    socket.set_nonblocking(true)?;
    Ok(socket.into())
}

/// Linux doubles the table when it is full, which takes about 30 ms once a process has threads. That would stop the
/// loop just as clients connect to a new leader.
fn grow_descriptor_table(any: &TcpListener, descriptors: usize) {
    let _ = rustix::io::fcntl_dupfd_cloexec(any, descriptors as i32 - 1);
}

/// A folder that another node wrote must not answer in this one's place.
fn check_identity(node: &NodeInfo, address: &str, args: &Args) -> Result<()> {
    let Some((cluster, id)) = node.identity() else { return Ok(()) };
    ensure!(
        args.cluster.is_none_or(|named| named.id == cluster),
        "{} belongs to cluster {cluster:016x}, which is not the one that --cluster names: check both flags",
        args.dir.display(),
    );
    let Some(known) = node.map().and_then(|map| map.node(id)) else { return Ok(()) };
    ensure!(
        known.address == address,
        "{} belongs to node {id} of cluster {cluster:016x}, whose address is {}, not {address}: \
         check --dir, --listen and --advertise",
        args.dir.display(),
        known.address,
    );
    Ok(())
}

fn observe(
    shared: Arc<Shared>,
    address: SocketAddr,
    tls: Option<Tls>,
    dir: PathBuf,
    resources: Resources,
) -> Result<()> {
    let endpoints = Arc::new(Endpoints { shared, dir, resources, tls: tls.clone() });
    let bound = http::serve(address, tls, move |path, visitor| {
        let endpoints = endpoints.clone();
        async move { endpoints.get(&path, visitor).await }
    })?;
    tracing::info!(%bound, "serving metrics");
    Ok(())
}
