//! The connections that a node reads. Clients' and strangers' are in sets that any thread can serve, and peers' stay with
//! a reactor.

mod acts;
mod audit;
mod calls;
mod clients;
mod connection;
mod connection_limits;
mod connections;
mod greeting;
mod old_clients;
mod pairs;
mod peer_links;
mod sealed_messages;

pub use calls::Calls;
pub use clients::Clients;
pub use connection::Connection;
pub use connection_limits::ConnectionLimits;
pub use connections::FIRST_TOKEN;
pub use old_clients::OldClients;
pub use peer_links::PeerLinks;
