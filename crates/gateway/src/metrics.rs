//! The gateway's `/metrics`, `/health` and `/ready`.

use crate::api;
use leasehold::Client;
use leasehold_net::Tls;
use leasehold_service::http::{Page, StatusCode};
use leasehold_service::logging::RateLimit;
use prometheus::core::Collector;
use prometheus::{Histogram, HistogramOpts, IntCounter, IntCounterVec, IntGauge, Opts, Registry, exponential_buckets};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

pub struct Metrics {
    registry: Registry,
    pub open: IntGauge,
    pub watches: IntGauge,
    pub commits: Histogram,
    pub locks: Histogram,
    silent: IntCounter,
    failures: IntCounterVec,
    heartbeats: IntCounter,
    /// It reaches the cluster, and is not stopping.
    pub ready: AtomicBool,
    /// Open `Multiplex` streams, on which further transactions may begin.
    pub multiplexes: AtomicUsize,
}

impl Metrics {
    pub fn new(tls: Option<&Tls>) -> prometheus::Result<Metrics> {
        fn add<T: Collector + Clone + 'static>(registry: &Registry, metric: T) -> prometheus::Result<T> {
            registry.register(Box::new(metric.clone())).map(|()| metric)
        }
        let registry = Registry::new_custom(Some("leasehold_gateway".into()), None)?;
        leasehold_service::security::register_expiry(&registry, tls)?;
        leasehold_service::audit::register_delay(&registry)?;
        let counter = |name: &str, help: &str| add(&registry, IntCounter::new(name, help)?);
        let histogram = |name: &str, help: &str| {
            let options = HistogramOpts::new(name, help).buckets(exponential_buckets(25e-5, 2.0, 18)?);
            add(&registry, Histogram::with_opts(options)?)
        };
        let failures = IntCounterVec::new(Opts::new("errors_total", "Errors sent to applications"), &["kind"])?;
        Ok(Metrics {
            open: add(&registry, IntGauge::new("open_transactions", "Open streams")?)?,
            watches: add(&registry, IntGauge::new("watches", "Open streams of commits")?)?,
            commits: histogram("commit_seconds", "From a commit call to its acknowledgement")?,
            locks: histogram("lock_seconds", "From a lock call to its answer, waiting included")?,
            silent: counter("expiries_total", "Transactions rolled back because their application fell silent")?,
            failures: add(&registry, failures)?,
            heartbeats: counter("heartbeats_total", "Heartbeat messages to nodes")?,
            ready: AtomicBool::new(false),
            multiplexes: AtomicUsize::new(0),
            registry,
        })
    }

    /// Counts an error on its way to an application.
    pub fn failure(&self, error: api::Error) -> api::Error {
        self.failures.with_label_values(&[&error.kind]).inc();
        error
    }

    /// Counts and logs an application that fell silent. To the nodes it looks like any other rollback.
    pub fn expired(&self, name: &str, lease_ms: u32) {
        static LIMIT: RateLimit = RateLimit::new();
        self.silent.inc();
        if let Some(left_out) = LIMIT.admit(std::time::Instant::now()) {
            tracing::info!(left_out, ?name, lease_ms, "lease expired");
        }
    }

    pub fn page<'a>(&self, path: &str, clients: impl Iterator<Item = &'a Client>) -> Page {
        match path {
            "/metrics" => {
                let heartbeats: u64 = clients.map(|db| db.stats().heartbeats).sum();
                self.heartbeats.inc_by(heartbeats.saturating_sub(self.heartbeats.get()));
                Page::metrics(&self.registry)
            }
            "/ready" if !self.ready.load(Ordering::Relaxed) => {
                Page::text(StatusCode::SERVICE_UNAVAILABLE, "the gateway is stopping, or cannot reach the cluster")
            }
            "/health" | "/ready" => Page::text(StatusCode::OK, "ok"),
            _ => Page::text(StatusCode::NOT_FOUND, "try /metrics, /health or /ready"),
        }
    }
}
