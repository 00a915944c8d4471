//! How one process reaches another.

mod address;
mod clock;
mod routes;
mod session;
mod tls;

pub use address::{BadAddress, parse_address};
pub use clock::BootInstant;
pub use routes::{BadRoute, ROUTES_VARIABLE, Routes};
pub use rustls;
pub use session::{Session, wait_until_serving};
pub use tls::{Role, TLS_VARIABLE, Tls, TlsError};
