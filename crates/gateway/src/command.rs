//! `leasehold gateway`.

use crate::metrics::Metrics;
use crate::read_room::ReadMemory;
use crate::server::gateway_server::SERVICE_NAME;
use crate::service::Methods;
use crate::traces::{self, Exporter};
use crate::worker::{Shared, Worker};
use anyhow::{Context, Result, ensure};
use leasehold::{Client, ClientBuilder, WatchMemory};
use leasehold_flags::{self as flags, List};
use leasehold_net::TLS_VARIABLE;
use leasehold_proto::wire::Purpose;
use leasehold_service::{audit, container, http, logging, security};
use std::io::Write;
use std::net::SocketAddr;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tonic::service::Routes;
use tonic_health::ServingStatus;
use tonic_health::server::{HealthReporter, health_reporter};

/// Serve transactions over gRPC, for applications in any language, until SIGTERM
#[derive(Debug, clap::Args)]
pub struct Args {
    /// IP address and port to listen on
    #[arg(long, default_value = "127.0.0.1:7500", value_name = "ADDRESS", value_parser = flags::listen_address)]
    pub listen: SocketAddr,
    /// Addresses of any of the cluster's nodes, separated by commas
    #[arg(long, env = "LEASEHOLD_ENDPOINTS", default_value = "127.0.0.1:7400", value_parser = flags::list(flags::address))]
    pub endpoints: Vec<List<String>>,
    /// The cluster's name, as `leasehold status` shows it. It is needed once an unsafe recovery has renamed the cluster
    #[arg(long, env = "LEASEHOLD_CLUSTER", value_name = "NAME")]
    pub cluster: Option<String>,
    /// Threads, each with its share of the connections [default: the cores, up to 4]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=256))]
    pub threads: Option<u16>,
    /// Memory for open transactions' writes and keys, past which those are refused. Resumed holds, locked rows, reads
    /// and watches have shares that follow from it [default: a quarter of its container's limit, or else 1024]
    #[arg(long, default_value_t = container::memory_mib(), hide_default_value = true, value_name = "MIB")]
    #[arg(value_parser = flags::size(flags::MIB, 1..=1 << 24))]
    pub memory_mib: u64,
    /// How long open transactions may go on after SIGTERM
    #[arg(long, default_value = "20s", value_name = "TIME")]
    pub grace: flags::Time,
    /// Serve /metrics, /health and /ready over HTTP on this IP address and port
    #[arg(long, value_name = "ADDRESS", value_parser = flags::listen_address)]
    pub metrics: Option<SocketAddr>,
    /// Log each transaction that lasts this long, with its name and whom it waited for
    #[arg(long, value_name = "TIME")]
    pub log_slow: Option<flags::Time>,
    /// Export the spans of transactions that bring a sampled traceparent to this OTLP/HTTP collector, such as
    /// http://collector:4318
    #[arg(long, value_name = "URL", value_parser = traces::collector)]
    pub traces: Option<reqwest::Url>,
    #[command(flatten)]
    pub security: security::Args,
    #[command(flatten)]
    pub audit: audit::Args,
}

pub fn run(mut args: Args) -> Result<ExitCode> {
    // Its client obeys the variable, and a certificate that opens the cluster must guard the gateway too.
    let from_variable = std::env::var_os(TLS_VARIABLE).filter(|dir| !dir.is_empty());
    args.security.tls = args.security.tls.or(from_variable.map(Into::into));
    let _log = logging::start();
    let _trail = audit::start(&args.audit, args.security.tls.is_some())?;
    let exporter = args.traces.as_ref().map(Exporter::start).transpose().context("cannot export traces")?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(serve(args, exporter.as_ref()))?;
    Ok(ExitCode::SUCCESS)
}

async fn serve(args: Args, exporter: Option<&Exporter>) -> Result<()> {
    // The other half of the descriptors is for the links to nodes.
    let room = Arc::new(Semaphore::new((rlimit::increase_nofile_limit(u64::MAX)? / 2).min(u32::MAX.into()) as usize));
    let tls = args.security.for_listeners([args.listen].into_iter().chain(args.metrics))?;
    let limited = tls.as_ref().is_some_and(|tls| tls.own().access.permissions.is_limited());
    ensure!(!limited, "--tls must name a gateway's certificate: limit those of its applications instead");
    security::watch(tls.clone())?;
    let listener = TcpListener::bind(args.listen).await.with_context(|| format!("cannot listen on {}", args.listen))?;

    let (metrics, (health, health_service)) = (Arc::new(Metrics::new(tls.as_ref())?), health_reporter());
    let (stop, stopping) = tokio::sync::watch::channel(());
    let client = Client::builder().purpose(Purpose::Gateway).gateway_memory((args.memory_mib as usize) << 20);
    let client = args.cluster.into_iter().fold(client, ClientBuilder::cluster);
    let client = args.security.tls.into_iter().fold(client, ClientBuilder::tls);
    let shared = Shared {
        client: args.log_slow.into_iter().fold(client, |client, time| client.log_slow(*time)),
        endpoints: args.endpoints.concat(),
        tls: tls.clone(),
        metrics: metrics.clone(),
        write_room: Arc::new(Semaphore::new((args.memory_mib as usize) << 20)),
        read_memory: ReadMemory::new((args.memory_mib as usize) << 18),
        watch_memory: WatchMemory::new((args.memory_mib as usize) << 18),
        last_commit: Arc::default(),
        tracer: exporter.map(Exporter::tracer),
        members: Arc::default(),
        successors: Arc::default(),
        routes: Routes::new(health_service),
        stopping,
    };
    set_ready(&metrics, &health, false).await;
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let threads = args.threads.map_or(std::thread::available_parallelism()?.get().min(4), usize::from);
    let workers: Vec<_> = (0..threads).map(|_| Worker::start(&shared)).collect::<Result<_>>()?;
    if let Some(address) = args.metrics {
        let (metrics, methods) = (metrics.clone(), Vec::from_iter(workers.iter().map(|worker| worker.methods.clone())));
        // It builds a runtime, which may not be dropped inside this one.
        let serve = move || {
            http::serve(address, tls, move |path, _| {
                std::future::ready(metrics.page(&path, methods.iter().filter_map(Methods::db)))
            })
        };
        let bound = tokio::task::spawn_blocking(serve).await??;
        tracing::info!(%bound, "serving metrics");
    }

    let mut signalled = async || tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} };
    let address = listener.local_addr()?;
    let reach_cluster = async {
        for worker in &workers {
            worker.connect(&shared).await.context("cannot use the cluster")?;
        }
        set_ready(&metrics, &health, true).await;
        // Whoever started the gateway may wait for this line, or may be gone.
        _ = writeln!(std::io::stdout(), "Listening on {address}.");
        watch_cluster(workers[0].methods.db().expect("it has connected"), &metrics, &health).await;
        anyhow::Ok(())
    };
    tokio::select! {
        () = accept(listener, &workers, room) => {}
        result = reach_cluster => result?,
        () = signalled() => {}
    }

    set_ready(&metrics, &health, false).await;
    stop.send_replace(());
    tracing::info!(open = metrics.open.get(), "stopping");
    tokio::select! {
        _ = timeout(*args.grace, drain(&workers, &metrics)) => {}
        () = signalled() => {}
    }
    Ok(())
}

/// `room` has a permit for each connection that applications may have open.
async fn accept(listener: TcpListener, workers: &[Worker], room: Arc<Semaphore>) {
    static LIMIT: logging::RateLimit = logging::RateLimit::new();
    for worker in workers.iter().cycle() {
        match listener.accept().await.and_then(|(socket, _)| socket.into_std()) {
            Ok(socket) => match room.clone().try_acquire_owned() {
                Ok(place) => worker.admit(socket, place),
                Err(_) if let Some(left_out) = LIMIT.admit(std::time::Instant::now()) => {
                    tracing::warn!(left_out, "refused a connection: the gateway has no free one");
                }
                Err(_) => {}
            },
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// The gateway is ready while the cluster gives it timestamps.
async fn watch_cluster(db: &Client, metrics: &Metrics, health: &HealthReporter) {
    let mut logged = None;
    loop {
        sleep(Duration::from_secs(1)).await;
        let failure = match timeout(Duration::from_secs(3), db.timestamp()).await {
            Ok(answer) => answer.err().map(|error| error.to_string()),
            Err(elapsed) => Some(elapsed.to_string()),
        };
        let ready = failure.is_none();
        if ready != metrics.ready.load(Ordering::Relaxed) {
            tracing::warn!(ready, failure, "the gateway's readiness has changed");
            set_ready(metrics, health, ready).await;
        } else if failure != logged {
            tracing::warn!(failure, "the gateway is still not ready");
        }
        logged = failure;
    }
}

async fn set_ready(metrics: &Metrics, health: &HealthReporter, ready: bool) {
    metrics.ready.store(ready, Ordering::Relaxed);
    for service in ["", SERVICE_NAME] {
        health
            .set_service_status(service, if ready { ServingStatus::Serving } else { ServingStatus::NotServing })
            .await;
    }
}

async fn drain(workers: &[Worker], metrics: &Metrics) {
    /// Lets streams that were on their way arrive, and the last answers leave.
    const SETTLE: Duration = Duration::from_millis(100);
    sleep(SETTLE).await;
    while metrics.open.get() > 0 || metrics.multiplexes.load(Ordering::Relaxed) > 0 {
        sleep(SETTLE).await;
    }
    for db in workers.iter().filter_map(|worker| worker.methods.db()) {
        db.flush().await;
    }
    sleep(SETTLE).await;
}
