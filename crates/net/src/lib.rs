//! How one process reaches another.

mod routes;
mod session;

pub use routes::{BadRoute, ROUTES_VARIABLE, Routes};
pub use session::{Session, wait_until_serving};
