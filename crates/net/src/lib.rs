//! How one process reaches another.

mod access;
mod address;
mod clock;
mod credential;
mod names;
mod provider;
mod routes;
mod session;
mod timed_socket;
mod tls;

pub use access::{Access, Role};
pub use address::{BadAddress, parse_address};
pub use clock::BootInstant;
pub use credential::{CertificateName, Credential, expiry_warning};
pub use names::Names;
pub use routes::{BadRoute, ROUTES_VARIABLE, Routes};
pub use rustls;
pub use session::{Session, in_parallel, most_telling, wait_until_serving};
pub use tls::{Shown, TLS_VARIABLE, Tls, TlsError, explain, pem, withdrawn};
