//! Mutual TLS, and the roles that certificates carry.
//!
//! Invariant: a process has only the role that the cluster's authority wrote into its certificate.
//!
//! A role is a reserved DNS name in the certificate. Whoever dials a node demands the node's name, so a client's
//! certificate cannot answer as one, and a node reads its caller's role from the verified certificate.

use crate::{Access, Credential};
use rustls::client::WebPkiServerVerifier;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, CommonState, RootCertStore, ServerConfig};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Names a folder for [`Tls::load`].
pub const TLS_VARIABLE: &str = "LEASEHOLD_TLS";

/// Each role may do all that the ones before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// Reads metrics and health over HTTP.
    Monitor,
    /// Runs transactions.
    Client,
    /// Creates and changes clusters.
    Operator,
    /// Takes part in replication.
    Node,
}

impl Role {
    /// Every role's name ends in this, and no real host's does.
    pub const DOMAIN: &str = "leasehold.invalid";

    pub fn dns_name(self) -> &'static str {
        match self {
            Role::Monitor => "monitor.leasehold.invalid",
            Role::Client => "client.leasehold.invalid",
            Role::Operator => "operator.leasehold.invalid",
            Role::Node => "node.leasehold.invalid",
        }
    }

    fn of(certificate: &CertificateDer) -> Option<Role> {
        let certificate = ParsedCertificate::try_from(certificate).ok()?;
        let has = |role: &Role| rustls::client::verify_server_name(&certificate, &role.name()).is_ok();
        [Role::Node, Role::Operator, Role::Client, Role::Monitor].into_iter().find(has)
    }

    fn name(self) -> ServerName<'static> {
        ServerName::try_from(self.dns_name()).expect("it is a DNS name")
    }
}

#[derive(Debug, thiserror::Error)]
#[error("cannot use {} for TLS: {reason}", path.display())]
pub struct TlsError {
    path: PathBuf,
    reason: String,
}

/// One process's certificate and key, and the authority that it trusts.
#[derive(Clone, Debug)]
pub struct Tls {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    role: Role,
}

impl Tls {
    pub const AUTHORITY_FILE: &str = "ca.pem";
    pub const CERTIFICATE_FILE: &str = "cert.pem";
    pub const KEY_FILE: &str = "key.pem";
    /// The certificates that are no longer accepted. A folder need not have it.
    pub const REVOKED_FILE: &str = "revoked.pem";

    /// Reads a folder that `leasehold certs` wrote.
    pub fn load(dir: impl AsRef<Path>) -> Result<Tls, TlsError> {
        let dir = dir.as_ref();
        let certificates = |path: &Path| CertificateDer::pem_file_iter(path)?.collect::<Result<Vec<_>, _>>();
        let authorities = read(dir.join(Tls::AUTHORITY_FILE), certificates)?;
        let chain = read(dir.join(Tls::CERTIFICATE_FILE), certificates)?;
        let key = read(dir.join(Tls::KEY_FILE), |path| PrivateKeyDer::from_pem_file(path))?;
        let revoked = read(dir.join(Tls::REVOKED_FILE), |path| {
            path.try_exists()
                .map_err(pem::Error::Io)?
                .then(|| CertificateRevocationListDer::from_pem_file(path))
                .transpose()
        })?;
        read(dir.to_owned(), |_| Tls::new(authorities, revoked, chain, key))
    }

    fn new(
        authorities: Vec<CertificateDer<'static>>,
        revoked: Option<CertificateRevocationListDer<'static>>,
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Tls, Box<dyn std::error::Error>> {
        let role = chain.first().and_then(Role::of).ok_or("its certificate names no Leasehold role")?;
        let mut roots = RootCertStore::empty();
        authorities.into_iter().try_for_each(|authority| roots.add(authority))?;
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but is small and quick to build")]
        let (roots, provider) = (Arc::new(roots), Arc::new(rustls::crypto::ring::default_provider()));

        let servers =
            WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone()).with_crls(revoked.clone());
        let clients = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).with_crls(revoked);
        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_webpki_verifier(servers.build()?)
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(clients.build()?)
            .with_single_cert(chain, key)?;
        // A resumed session would not check again that the certificate is still valid.
        server.send_tls13_tickets = 0;
        Ok(Tls { client: Arc::new(client), server: Arc::new(server), role })
    }

    /// For dialling a node, under [`Tls::server_name`].
    pub fn client_config(&self) -> Arc<ClientConfig> {
        self.client.clone()
    }

    /// Accepts only callers with a certificate from the authority.
    pub fn server_config(&self) -> Arc<ServerConfig> {
        self.server.clone()
    }

    /// The name that every node answers to, whatever its address.
    pub fn server_name() -> ServerName<'static> {
        Role::Node.name()
    }

    /// That of the other side of a connection whose handshake is complete, if its certificate names a role.
    pub fn credential(&self, connection: &CommonState) -> Option<Arc<Credential>> {
        let role = Role::of(connection.peer_certificates()?.first()?)?;
        Some(Arc::new(Credential::new(Access { role })))
    }

    pub fn role(&self) -> Role {
        self.role
    }
}

fn read<T, E: ToString>(path: PathBuf, parse: impl FnOnce(&Path) -> Result<T, E>) -> Result<T, TlsError> {
    parse(&path).map_err(|error| TlsError { reason: error.to_string(), path })
}
