//! Why connections fail, so that an error can name the cause.
//!
//! Invariant: calls fail at once only while no connection works and two nodes, or the only one, have refused for a
//! reason that waiting will not cure. One node alone may be a stranger that a stale name led to.

use crate::Error;
use leasehold_proto::NodeId;
use leasehold_proto::wire::Refusal;
use std::collections::BTreeMap;
use std::io;

/// An error names at most this many nodes.
const NAMED: usize = 3;

#[derive(Default)]
pub(crate) struct Causes {
    working: usize,
    /// For each node whose last dial failed.
    failures: BTreeMap<NodeId, Error>,
}

impl Causes {
    pub fn connected(&mut self, node: NodeId) {
        self.working += 1;
        self.failures.remove(&node);
    }

    pub fn disconnected(&mut self) {
        self.working -= 1;
    }

    pub fn dial_failed(&mut self, node: NodeId, error: Error) {
        self.failures.insert(node, error);
    }

    pub fn shut_out(&self, nodes: usize) -> Option<Error> {
        let mut lasting = self.failures.values().filter(|error| !error.is_transient());
        lasting.nth(usize::from(nodes > 1)).filter(|_| self.working == 0).cloned()
    }

    /// Adds to a timeout what is known of its cause.
    pub fn explain(&self, error: Error) -> Error {
        let Error::Unavailable(mut text) = error else { return error };
        for failure in self.failures.values().take(NAMED) {
            text += "; ";
            text += &match failure {
                Error::Unavailable(why) => why.clone(),
                lasting => lasting.to_string(),
            };
        }
        Error::Unavailable(text)
    }
}

pub(crate) fn dial_error(address: &str, error: &io::Error) -> Error {
    let why = format!("{address}: {error}");
    match Refusal::of(error) {
        Some(Refusal::Cluster { .. }) => {
            Error::Incompatible(format!("{why}. To use a new cluster, restart this client or gateway"))
        }
        Some(Refusal::Format { .. } | Refusal::Tls | Refusal::NoTls) => Error::Incompatible(why),
        Some(Refusal::Certificate(_) | Refusal::Role) => Error::Forbidden(why),
        Some(Refusal::Protocol | Refusal::OtherNode(_) | Refusal::Full) | None => Error::Unavailable(why),
    }
}
