//! Who is at the other end of a connection.

use super::act::shortened;
use leasehold_net::{CertificateName, Credential, Role, Shown};
use std::net::SocketAddr;
use std::sync::Arc;

/// What `leasehold backup` calls itself. A client's certificate is enough for a backup to a file.
pub const BACKUP_PROGRAM: &str = "leasehold backup";

#[derive(Debug)]
pub struct Who {
    pub(super) certificate: Option<Arc<CertificateName>>,
    /// `None` if the certificate was not accepted, so that its name is only a claim.
    pub(super) role: Option<Role>,
    pub(super) address: SocketAddr,
    /// What the caller calls itself.
    pub(super) program: String,
}

impl Who {
    pub fn certified(credential: &Credential, address: SocketAddr, program: &str) -> Arc<Who> {
        let certificate = CertificateName { name: credential.name.clone(), serial: credential.serial.clone() };
        let (certificate, role) = (Some(Arc::new(certificate)), Some(credential.access.role));
        Arc::new(Who { certificate, role, address, program: shortened(program) })
    }

    /// One who has not been let in, with any certificate that it has shown.
    pub fn stranger(shown: &Shown, address: SocketAddr) -> Arc<Who> {
        let claim = |CertificateName { name, serial }| CertificateName { name: shortened(&name), serial };
        Arc::new(Who {
            certificate: shown.name().map(claim).map(Arc::new),
            role: None,
            address,
            program: String::new(),
        })
    }

    /// Whether all its acts are in the trail, and not only those that are refused.
    pub fn is_audited(&self) -> bool {
        self.role >= Some(Role::Operator) || self.program == BACKUP_PROGRAM
    }
}
