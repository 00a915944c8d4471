//! Mutual TLS, from a folder whose files may be replaced while the process runs.
//!
//! Invariant: files that cannot be used never replace those that can, and a certificate that the new files refuse loses
//! its open connections too.
//!
//! New files must accept their own certificate. And since the other processes may still have the old ones, old and new must
//! accept each other's: an authority changes in rounds.
//!
//! A certificate that merely expires keeps its connections, so that a missed renewal does not stop everything at one instant.
//! Neither that nor a fault in the other files keeps a new revocation list from taking effect.

mod files;
pub mod pem;
mod revoked;
mod shown;
mod signing;
mod verifier;

use crate::provider::provider;
use crate::{Credential, Role};
use files::Files;
use leasehold_proto::Issued;
use leasehold_proto::wire::Refusal;
use parking_lot::Mutex;
use revoked::{Issuer, Revoked};
use rustls::Error::{AlertReceived, InvalidCertificate, InvalidMessage};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::CryptoProvider;
use rustls::crypto::tls13::HkdfExpander;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{AlertDescription, CertificateError, ClientConfig, CommonState, RootCertStore, ServerConfig};
pub use shown::Shown;
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use std::{fmt, io};
use verifier::{InTurn, Noting};
use x509_cert::Certificate;
use x509_cert::der::Decode;

/// Names a folder for [`Tls::load`].
pub const TLS_VARIABLE: &str = "LEASEHOLD_TLS";

/// A certificate counts as in use for so long after a handshake, since a job may hang up between two looks.
const IN_USE: Duration = Duration::from_secs(3600);

type Chain = Vec<CertificateDer<'static>>;
/// Of new files, against the old.
type Check = fn(&Loaded, &Loaded) -> Result<(), String>;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("cannot use {} for TLS: {reason}", path.display())]
pub struct TlsError {
    path: PathBuf,
    reason: String,
}

/// One process's certificate and key, and the authority that it trusts. Clones share them.
#[derive(Clone)]
pub struct Tls {
    dir: Arc<Path>,
    state: Arc<Mutex<State>>,
    /// Held while the folder is read again, so that older files cannot overtake newer ones.
    reloading: Arc<Mutex<()>>,
}

struct State {
    loaded: Arc<Loaded>,
    /// The certificates that others have shown, by their chains' bytes. Their connections share one credential.
    seen: HashMap<Vec<u8>, Seen>,
}

struct Seen {
    chain: Chain,
    credential: Arc<Credential>,
    /// The log has said that it expires soon.
    reported: bool,
    shown_at: Instant,
}

impl Seen {
    fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.credential) > 1 || self.shown_at.elapsed() < IN_USE
    }
}

struct Loaded {
    files: Files,
    /// By these files, and by all that the process has had.
    revoked: Revoked,
    own: Arc<Credential>,
    verifier: Arc<dyn ClientCertVerifier>,
    /// The same without the revocation list.
    authorities: Arc<dyn ClientCertVerifier>,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    /// It also accepts a caller with no certificate.
    open_verifier: Arc<dyn ClientCertVerifier>,
    /// Keyed by the private key, which a cluster's nodes share.
    seals: Box<dyn HkdfExpander>,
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
        let files = Files::read(dir)?;
        let loaded = Arc::new(attempt(dir.to_owned(), |_| Loaded::new(files, &Revoked::default()))?);
        attempt(dir.to_owned(), |_| loaded.check_unexpired())?;
        // The nodes tell a client what is wrong with its certificate, but nobody would tell them.
        if loaded.own.access.role == Role::Node {
            attempt(dir.to_owned(), |_| loaded.check_own())?;
        }
        let state = Arc::new(Mutex::new(State { loaded, seen: HashMap::new() }));
        // The process may change its directory.
        let dir = attempt(dir.to_owned(), |dir| std::path::absolute(dir))?.into();
        Ok(Tls { dir, state, reloading: Arc::default() })
    }

    /// Starts from the files that are in use, whatever the folder now holds, and follows the folder by itself.
    pub fn independent(&self) -> Tls {
        let state = Arc::new(Mutex::new(State { loaded: self.loaded(), seen: HashMap::new() }));
        Tls { dir: self.dir.clone(), state, reloading: Arc::default() }
    }

    /// Reads the folder again, and says whether it has changed. After an error all is as before, but for a usable new list.
    pub fn reload(&self) -> Result<bool, TlsError> {
        self.replace(Loaded::check_same_authority)
    }

    /// For a client that a node has refused. It may have missed some rounds.
    pub fn reload_after_refusal(&self) -> Result<bool, TlsError> {
        self.replace(|_, _| Ok(()))
    }

    fn replace(&self, check: Check) -> Result<bool, TlsError> {
        let _turn = self.reloading.lock();
        let old = self.loaded();
        Files::read(&self.dir).and_then(|files| self.take_up(files, &old, check)).inspect_err(|_| {
            _ = old.files.with_lists_of(&self.dir).and_then(|files| self.take_up(files, &old, check));
        })
    }

    fn take_up(&self, files: Files, old: &Loaded, check: Check) -> Result<bool, TlsError> {
        if files == old.files {
            return Ok(false);
        }
        let loaded = Arc::new(attempt(self.dir.to_path_buf(), |_| Loaded::new(files, &old.revoked))?);
        attempt(self.dir.to_path_buf(), |_| {
            if loaded.files.chain != old.files.chain {
                loaded.check_unexpired()?;
            }
            loaded.check_own()?;
            loaded.own.check_replaces(&old.own)?;
            check(&loaded, old)
        })?;
        if loaded.files.revoked.lacks(&old.files.revoked, &loaded.files.authorities) {
            tracing::warn!(
                "{} lacks certificates that it had. They stay refused, but a restart would let revoked certificates in again, \
                 unless they have expired",
                self.dir.join(Tls::REVOKED_FILE).display()
            );
        }
        let seen: Vec<_> = {
            let mut state = self.state.lock();
            state.loaded = loaded.clone();
            state.seen.retain(|_, seen| seen.is_in_use());
            state.seen.values().map(|seen| (seen.chain.clone(), seen.credential.clone())).collect()
        };
        seen.iter().for_each(|(chain, credential)| loaded.review(chain, credential));
        Ok(true)
    }

    /// For dialling a node, under [`Tls::server_name`].
    pub fn client_config(&self) -> Arc<ClientConfig> {
        self.loaded().client.clone()
    }

    /// Accepts only callers with a certificate from the authority.
    pub fn server_config(&self) -> Arc<ServerConfig> {
        self.loaded().server.clone()
    }

    /// The same for one connection, with the certificate that will be shown on it.
    pub fn accept_one(&self) -> (ServerConfig, Shown) {
        let loaded = self.loaded();
        loaded.noting(&loaded.verifier)
    }

    /// Also accepts a caller with no certificate, who then has no [`Tls::credential`].
    pub fn accept_anyone(&self) -> (ServerConfig, Shown) {
        let loaded = self.loaded();
        loaded.noting(&loaded.open_verifier)
    }

    /// The name that every node answers to, whatever its address.
    pub fn server_name() -> ServerName<'static> {
        ServerName::try_from(Role::Node.dns_name()).expect("it is a DNS name")
    }

    /// That of the other side of a connection whose handshake is complete, if it has one that is still accepted.
    pub fn credential(&self, connection: &CommonState) -> Option<Arc<Credential>> {
        let (chain, state) = (connection.peer_certificates()?, &mut *self.state.lock());
        let bytes = Vec::from_iter(chain.iter().map(|it| &it[..])).concat();
        if !state.seen.contains_key(&bytes) {
            let credential = Arc::new(Credential::of_chain(chain).ok()?);
            // The handshake may have begun under older files.
            state.loaded.review(chain, &credential);
            state.seen.retain(|_, seen| {
                Arc::strong_count(&seen.credential) > 1 || seen.credential.expires > SystemTime::now()
            });
            let seen = Seen { chain: chain.to_vec(), credential, reported: false, shown_at: Instant::now() };
            state.seen.insert(bytes.clone(), seen);
        }
        let Seen { credential, reported, shown_at, .. } = state.seen.get_mut(&bytes)?;
        *shown_at = Instant::now();
        if !*reported && let Some(warning) = credential.expiry_warning() {
            *reported = true;
            tracing::warn!("the other side's {warning}");
        }
        Some(credential.clone()).filter(|credential| !credential.is_withdrawn())
    }

    /// The certificates that applications, gateways and monitors use here, the first to end first. A person's may be short on purpose.
    pub fn callers(&self) -> Vec<Arc<Credential>> {
        let state = self.state.lock();
        let mut callers =
            Vec::from_iter(state.seen.values().filter(|it| it.is_in_use()).map(|it| it.credential.clone()));
        drop(state);
        callers.retain(|it| it.access.role <= Role::Client && !it.is_withdrawn());
        callers.sort_by_key(|it| it.ends());
        callers
    }

    /// Adds a code that only the holders of this certificate's key can make.
    pub fn seal(&self, issued: Issued) -> Issued {
        let (mut seal, message) = ([0; 8], [&issued.tick.to_le_bytes()[..], &issued.checksum]);
        self.loaded().seals.expand_slice(&message, &mut seal).expect("it is shorter than a hash");
        Issued { seal: Some(seal), ..issued }
    }

    /// A key for envelopes, which only the holders of this certificate's key have. No seal has the same input.
    pub fn envelope_key(&self) -> [u8; 32] {
        let mut key = [0; 32];
        self.loaded().seals.expand_slice(&[b"key for envelopes"], &mut key).expect("it is as short as a hash");
        key
    }

    /// This process's own. It is another `Arc` after each change of the files.
    pub fn own(&self) -> Arc<Credential> {
        self.loaded().own.clone()
    }

    pub fn role(&self) -> Role {
        self.own().access.role
    }

    fn loaded(&self) -> Arc<Loaded> {
        self.state.lock().loaded.clone()
    }
}

impl fmt::Debug for Tls {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Tls").field(&self.dir).finish()
    }
}

impl Loaded {
    fn new(files: Files, earlier: &Revoked) -> Result<Loaded, Box<dyn std::error::Error>> {
        let revoked = earlier.and(&files.revoked);
        let (mut own, mut root_expires) = (Credential::of_chain(&files.chain)?, None);
        let mut roots = RootCertStore::empty();
        files.authorities.iter().try_for_each(|authority| roots.add(authority.clone()))?;
        let (roots, provider) = (Arc::new(roots), provider()?);

        let servers = |roots| WebPkiServerVerifier::builder_with_provider(roots, provider.clone());
        let clients = |roots| WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let mut of_servers: InTurn<dyn ServerCertVerifier> =
            InTurn { all: servers(roots.clone()).build()?, each: Vec::new() };
        let mut each = Vec::new();
        for authority in &files.authorities {
            let mut root = RootCertStore::empty();
            root.add(authority.clone())?;
            let (root, revoked) = (Arc::new(root), Arc::new(revoked.under(&Issuer::read(authority)?)));
            let of_clients = clients(root.clone()).build()?;
            if verify(&*of_clients, &files.chain, &own).is_ok() {
                let ends = Certificate::from_der(authority)?.tbs_certificate().validity().not_after;
                root_expires = root_expires.max(Some(ends.to_system_time()));
            }
            of_servers.each.push((servers(root).build()?, revoked.clone()));
            each.push((of_clients, revoked));
        }
        own.authority_expires = own.authority_expires.into_iter().chain(root_expires).min();
        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(of_servers))
            .with_client_auth_cert(files.chain.clone(), files.key.clone_key())?;
        let authorities = clients(roots.clone()).build()?;
        let verifier: Arc<dyn ClientCertVerifier> = Arc::new(InTurn { all: authorities.clone(), each: each.clone() });
        let open_verifier = Arc::new(InTurn { all: clients(roots).allow_unauthenticated().build()?, each });
        let key =
            SingleCertAndKey::from(CertifiedKey::from_der(files.chain.clone(), files.key.clone_key(), &provider)?);
        let server = Arc::new(server_config(provider.clone(), verifier.clone(), Arc::new(key))?);
        let suite = provider.cipher_suites.iter().find_map(|suite| suite.tls13()).ok_or("TLS 1.3 has no cipher")?;
        let seals = suite.hkdf_provider.extract_from_secret(Some(b"leasehold issued"), files.key.secret_der());
        Ok(Loaded {
            files,
            revoked,
            own: Arc::new(own),
            verifier,
            authorities,
            client: Arc::new(client),
            server,
            open_verifier,
            seals,
        })
    }

    fn noting(&self, verifier: &Arc<dyn ClientCertVerifier>) -> (ServerConfig, Shown) {
        let (provider, shown) = (self.server.crypto_provider().clone(), Shown::default());
        let verifier = Arc::new(Noting { all: verifier.clone(), shown: shown.clone() });
        (server_config(provider, verifier, self.server.cert_resolver.clone()).expect("the provider has served"), shown)
    }

    fn check_unexpired(&self) -> Result<(), String> {
        let Credential { expires, name, .. } = &*self.own;
        (*expires >= SystemTime::now()).then_some(()).ok_or_else(|| format!("certificate {name:?} has expired"))
    }

    fn check_own(&self) -> Result<(), String> {
        let (chain, name) = (&self.files.chain, &self.own.name);
        verify(&*self.authorities, chain, &self.own).map_err(|error| match error {
            InvalidCertificate(CertificateError::UnknownIssuer | CertificateError::BadSignature) => {
                "cert.pem is not from the authority in ca.pem".to_owned()
            }
            error => format!("cert.pem would be refused: {error}"),
        })?;
        verify(&*self.verifier, chain, &self.own).map_err(|_| format!("revoked.pem revokes {name:?}, in cert.pem"))
    }

    fn check_same_authority(&self, old: &Loaded) -> Result<(), String> {
        let accepts = |one: &Loaded, other: &Loaded| verify(&*one.authorities, &other.files.chain, &other.own).is_ok();
        (accepts(self, old) && accepts(old, self)).then_some(()).ok_or_else(|| {
            "the new files are of another authority: change to it in three rounds, beginning with both in ca.pem".into()
        })
    }

    /// Withdraws or restores a credential.
    fn review(&self, chain: &[CertificateDer], credential: &Credential) {
        credential.set_withdrawn(verify(&*self.verifier, chain, credential).is_err());
    }
}

fn server_config(
    provider: Arc<CryptoProvider>,
    verifier: Arc<dyn ClientCertVerifier>,
    key: Arc<dyn ResolvesServerCert>,
) -> Result<ServerConfig, rustls::Error> {
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(key);
    // A resumed session would not check again that the certificate is still valid.
    (server.send_tls13_tickets, server.session_storage) = (0, Arc::new(rustls::server::NoServerSessionStorage {}));
    Ok(server)
}

/// Whether or not it has expired. A node's certificate is a client's too, since nodes dial each other.
fn verify(verifier: &dyn ClientCertVerifier, chain: &[CertificateDer], of: &Credential) -> Result<(), rustls::Error> {
    let at = SystemTime::now().min(of.expires).duration_since(UNIX_EPOCH).unwrap_or_default();
    verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::since_unix_epoch(at)).map(drop)
}

/// The error of a dialled connection whose node is no longer accepted.
pub fn withdrawn() -> io::Error {
    Refusal::Certificate("its certificate has been revoked".into()).into()
}

/// Turns a dialled connection's TLS error into the [`Refusal`] behind it. Leaves any other error as it is.
pub fn explain(error: io::Error) -> io::Error {
    use rustls::InvalidMessage::{InvalidContentType, UnknownProtocolVersion};
    let cause = match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        // The first byte of a plain hello may pass for a record's type.
        Some(InvalidMessage(InvalidContentType | UnknownProtocolVersion)) => return Refusal::NoTls.into(),
        Some(InvalidCertificate(CertificateError::ExpiredContext { .. })) => "its certificate has expired".into(),
        Some(InvalidCertificate(CertificateError::Revoked)) => "its certificate has been revoked".into(),
        Some(InvalidCertificate(CertificateError::UnknownIssuer | CertificateError::BadSignature)) => {
            "its certificate is not from the authority in ca.pem".into()
        }
        Some(InvalidCertificate(why)) => format!("its certificate is not accepted: {why}"),
        Some(AlertReceived(AlertDescription::CertificateExpired)) => {
            "it refuses this side's certificate as expired or not yet valid".into()
        }
        Some(AlertReceived(AlertDescription::CertificateRevoked)) => {
            "it refuses this side's certificate as revoked".into()
        }
        Some(AlertReceived(AlertDescription::UnknownCA | AlertDescription::DecryptError)) => {
            "it does not trust the authority of this side's certificate".into()
        }
        _ => return error,
    };
    Refusal::Certificate(cause).into()
}

fn attempt<T, E: ToString>(path: PathBuf, work: impl FnOnce(&Path) -> Result<T, E>) -> Result<T, TlsError> {
    work(&path).map_err(|error| TlsError { reason: error.to_string(), path })
}
