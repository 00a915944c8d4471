//! Who may connect, and keeping the certificates current.
//!
//! Invariant: a port beyond loopback is never opened without TLS, unless the operator has said `--insecure`.

use anyhow::{Result, ensure};
use leasehold_net::{Credential, Tls, TlsError, expiry_warning};
use prometheus::{PullingGauge, Registry};
use std::io::Read;
use std::net::SocketAddr;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

const RELOAD_EVERY: Duration = Duration::from_secs(5);
const WARN_EVERY: Duration = Duration::from_secs(3600);
const NAMED_CALLERS: usize = 10;

#[derive(Debug, clap::Args)]
#[group(id = "security")]
pub struct Args {
    /// Folder with this process's certificate, from `leasehold certs`. Every connection then uses mutual TLS
    #[arg(long, value_name = "DIR")]
    pub tls: Option<PathBuf>,
    /// Allow listening beyond loopback without TLS. Anyone who can connect can then read and change everything
    #[arg(long, conflicts_with = "tls")]
    pub insecure: bool,
}

impl Args {
    /// The TLS to use on these addresses. To be asked before binding them.
    pub fn for_listeners(&self, addresses: impl IntoIterator<Item = SocketAddr>) -> Result<Option<Tls>> {
        for address in addresses {
            ensure!(
                self.tls.is_some() || self.insecure || address.ip().to_canonical().is_loopback(),
                "refusing to listen on {address} without TLS: give --tls (see `leasehold certs`), or --insecure"
            );
        }
        Ok(self.tls.as_ref().map(Tls::load).transpose()?)
    }
}

/// For a program, and not a library, to call first. ring runs on every processor.
pub fn choose_cryptography() {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but is small and quick to build")]
    let mut provider = rustls::crypto::ring::default_provider();
    // A server takes the client's first choice, and rustls's is P-384, which costs far more. TLS 1.3 demands P-256 of everybody.
    provider.kx_groups.retain(|group| group.name() != rustls::NamedGroup::secp384r1);
    let _ = provider.install_default();
}

/// From now on SIGHUP does not end the process. The TLS folder is read again at each, and every few seconds.
pub fn watch(tls: Option<Tls>) -> Result<()> {
    let (mut hangups, sender) = UnixStream::pair()?;
    signal_hook::low_level::pipe::register(signal_hook::consts::SIGHUP, sender)?;
    hangups.set_read_timeout(tls.as_ref().map(|_| RELOAD_EVERY))?;
    let mut watcher = tls.map(|tls| Watcher { tls, failure: None, warned_at: None });
    let watch = move || {
        loop {
            watcher.iter_mut().for_each(Watcher::look);
            if hangups.read(&mut [0; 64]).is_ok() {
                tracing::info!("got SIGHUP");
                watcher.iter_mut().for_each(|watcher| watcher.failure = None);
            }
        }
    };
    std::thread::Builder::new().name("certificates".to_owned()).spawn(watch)?;
    Ok(())
}

/// Registers when the process's own certificate ends, and the first of its callers'. Both are read anew at each scrape.
pub fn register_expiry(registry: &Registry, tls: Option<&Tls>) -> prometheus::Result<()> {
    let register = |name, help, which: fn(&Tls) -> Option<Arc<Credential>>| {
        let Some(tls) = tls.cloned() else { return Ok(()) };
        let ends = move || which(&tls).map_or(f64::INFINITY, |it| unix_secs(it.ends()) as f64);
        registry.register(Box::new(PullingGauge::new(name, help, Box::new(ends))?))
    };
    register(
        "certificate_expiry_timestamp_seconds",
        "When this process's certificate or its authority expires, in Unix time",
        |tls| Some(tls.own()),
    )?;
    register(
        "caller_certificate_expiry_timestamp_seconds",
        "When the first certificate expires that an application, gateway or monitor uses here, in Unix time",
        |tls| tls.callers().into_iter().next(),
    )
}

/// The first few of its callers' certificates that are due for renewal: each one's name, and its end in Unix time.
pub fn expiring_callers(tls: &Tls) -> Vec<(String, u64)> {
    let due = tls.callers().into_iter().take(NAMED_CALLERS).filter(|it| expiry_warning(&it.name, it.ends()).is_some());
    due.map(|it| (it.name.clone(), unix_secs(it.ends()))).collect()
}

fn unix_secs(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

struct Watcher {
    tls: Tls,
    /// The last that was logged.
    failure: Option<TlsError>,
    warned_at: Option<Instant>,
}

impl Watcher {
    fn look(&mut self) {
        let reloaded = self.tls.reload();
        match &reloaded {
            Ok(true) => tracing::info!(certificate = ?self.tls.own().name, "took up new TLS files"),
            Err(error) if self.failure.as_ref() != Some(error) => tracing::error!(%error, "keeping the old TLS files"),
            _ => {}
        }
        self.failure = reloaded.err();
        if self.warned_at.is_none_or(|at| at.elapsed() >= WARN_EVERY) {
            let own = self.tls.own();
            for warning in own.expiry_warning().into_iter().chain(own.authority_warning()) {
                tracing::warn!("this process's {warning}: renew it");
                self.warned_at = Some(Instant::now());
            }
            let callers = self.tls.callers().into_iter().take(NAMED_CALLERS);
            for warning in callers.filter_map(|it| expiry_warning(&it.name, it.ends())) {
                tracing::warn!("a caller's {warning}: renew it, and then revoke the old one");
                self.warned_at = Some(Instant::now());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_needs_no_tls() {
        let allowed = |address: &str, insecure| Args { tls: None, insecure }.for_listeners(address.parse()).is_ok();
        assert!(allowed("127.0.0.1:7400", false) && allowed("[::1]:7400", false));
        assert!(!allowed("0.0.0.0:7400", false) && !allowed("[::]:7400", false) && !allowed("192.0.2.1:7400", false));
        assert!(allowed("0.0.0.0:7400", true));
    }
}
