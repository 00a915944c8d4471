//! The flags that say which cluster a command talks to.

use crate::output;
use anyhow::{Context, Result};
use leasehold::{Client, ClientBuilder, Error};
use leasehold_flags::{self as flags, List};
use leasehold_net::{Routes, Session, TLS_VARIABLE, Tls};
use leasehold_proto::{CLUSTER_VARIABLE, ClusterName};
use std::io;
use std::path::PathBuf;
use std::time::Duration;
use tokio::runtime::Runtime;

#[derive(Clone, Debug, clap::Args)]
pub struct Target {
    /// Addresses of any of the cluster's nodes, separated by commas
    #[arg(long, env = "LEASEHOLD_ENDPOINTS", default_value = "127.0.0.1:7400")]
    #[arg(value_name = "HOST:PORT", value_parser = flags::list(flags::address))]
    endpoints: Vec<List<String>>,
    /// The cluster's name, as `leasehold status` shows it. It is needed once an unsafe recovery has renamed the cluster
    #[arg(long, env = CLUSTER_VARIABLE, value_name = "NAME")]
    cluster: Option<String>,
    /// Folder with a certificate from `leasehold certs`, or '' for a cluster without TLS
    #[arg(long, env = TLS_VARIABLE, value_name = "DIR", value_parser = flags::optional_path())]
    tls: Option<PathBuf>,
}

impl Target {
    /// Runs `work` with a client, and lets its last rollbacks and verdicts out before the process ends.
    pub fn with_client<T>(&self, builder: ClientBuilder, work: impl AsyncFnOnce(&Client) -> Result<T>) -> Result<T> {
        self.with_threads(2, builder, work)
    }

    pub fn with_threads<T>(
        &self,
        threads: usize,
        builder: ClientBuilder,
        work: impl AsyncFnOnce(&Client) -> Result<T>,
    ) -> Result<T> {
        runtime(threads)?.block_on(async {
            let db = match self.connect(builder).await {
                unreachable @ Err(Error::Unavailable(_)) => unreachable.context(
                    "cannot reach a cluster (start one with `leasehold up --dir DIR`, or check --endpoints)",
                )?,
                other => other?,
            };
            let result = work(&db).await;
            db.close().await;
            result
        })
    }

    /// For a service: waits for as long as the nodes are down.
    pub async fn connect_when_up(&self, builder: ClientBuilder) -> leasehold::Result<Client> {
        patiently(async || self.connect(builder.clone()).await).await
    }

    async fn connect(&self, builder: ClientBuilder) -> leasehold::Result<Client> {
        let builder = self.cluster.iter().fold(builder, ClientBuilder::cluster);
        self.tls.iter().fold(builder, ClientBuilder::tls).connect(self.endpoints.concat()).await
    }

    pub fn dialler(&self) -> Result<Dialler> {
        let tls = self.tls.as_ref().filter(|dir| !dir.as_os_str().is_empty()).map(Tls::load).transpose()?;
        let cluster =
            self.cluster.as_deref().filter(|name| !name.is_empty()).map(str::parse).transpose().context("--cluster")?;
        Ok(Dialler { endpoints: self.endpoints.concat(), cluster, tls, routes: Routes::from_env()? })
    }
}

pub fn runtime(threads: usize) -> io::Result<Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()
}

/// Repeats a call until it succeeds or fails for good, and says once what it waits for.
pub async fn patiently<T>(mut call: impl AsyncFnMut() -> leasehold::Result<T>) -> leasehold::Result<T> {
    let mut has_said = false;
    loop {
        match call().await {
            Err(error) if error.is_transient() => {
                if !std::mem::replace(&mut has_said, true) {
                    output::note(format_args!("Waiting for the cluster: {}", output::message(&error.into())));
                }
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
            outcome => return outcome,
        }
    }
}

/// Opens plain connections to single nodes, which work even when no shard does.
#[derive(Clone)]
pub struct Dialler {
    pub endpoints: Vec<String>,
    pub cluster: Option<ClusterName>,
    pub tls: Option<Tls>,
    routes: Routes,
}

impl Dialler {
    pub fn plain(endpoints: Vec<String>) -> Dialler {
        Dialler { endpoints, cluster: None, tls: None, routes: Routes::default() }
    }

    pub fn open(&self, address: &str, timeout: Duration) -> io::Result<Session> {
        Session::open(self.routes.resolve(address), self.tls.as_ref(), timeout)
    }
}
