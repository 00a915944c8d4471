//! Who may connect.
//!
//! Invariant: a port beyond loopback is never opened without TLS, unless the operator has said `--insecure`.

use anyhow::{Result, ensure};
use leasehold_net::Tls;
use std::net::SocketAddr;
use std::path::PathBuf;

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
    /// The TLS to use on `address`. To be asked before binding it.
    pub fn for_listener(&self, address: SocketAddr) -> Result<Option<Tls>> {
        ensure!(
            self.tls.is_some() || self.insecure || address.ip().to_canonical().is_loopback(),
            "refusing to listen on {address} without TLS: give --tls (see `leasehold certs`), or --insecure"
        );
        Ok(self.tls.as_ref().map(Tls::load).transpose()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_needs_no_tls() {
        let allowed =
            |address: &str, insecure| Args { tls: None, insecure }.for_listener(address.parse().unwrap()).is_ok();
        assert!(allowed("127.0.0.1:7400", false) && allowed("[::1]:7400", false));
        assert!(!allowed("0.0.0.0:7400", false) && !allowed("[::]:7400", false) && !allowed("192.0.2.1:7400", false));
        assert!(allowed("0.0.0.0:7400", true));
    }
}
