//! A whole node, without I/O.
//!
//! A driver works in rounds: it gives the node all the input that has arrived, calls [`Node::poll`]
//! once, and sends the outputs. Larger rounds cost less for each request.
#![allow(unused_variables, dead_code)]

mod config;
pub mod disk;
mod message;
mod output;

pub use config::{Config, Tuning};
pub use disk::Disk;
pub use message::PeerMessage;
pub use output::{Event, Outputs};

use crate::rows::StoreError;
use leasehold_proto::*;

/// Every `micros` is a reading of the node's monotonic clock, taken after the input arrived.
pub struct Node {
    disk: Box<dyn Disk>,
}

impl Node {
    /// Fails if the log cannot be read. A damaged store is rebuilt from peers instead.
    pub fn start(config: Config, disk: Box<dyn Disk>, micros: u64) -> Result<Node, StoreError> {
        Ok(Node { disk })
    }

    /// The cluster and this node's number in it, once it is in one.
    pub fn identity(&self) -> Option<(u64, NodeId)> {
        None
    }

    pub fn map(&self) -> Option<&ClusterMap> {
        None
    }

    /// A client's call. `connection` is below `1 << 32`, and not used again while the node runs.
    pub fn call(&mut self, micros: u64, connection: u64, call: Call) {}

    pub fn closed(&mut self, micros: u64, connection: u64) {}

    /// A message from another node, on any lane. One that is for another cluster or node is ignored.
    pub fn peer(&mut self, micros: u64, message: PeerMessage) {}

    /// The log writes up to this [`disk::Position::sequence`] are durable.
    pub fn synced(&mut self, micros: u64, sequence: u64) {}

    /// Ends a round. Returns when to call it again if no input arrives, which may be at once.
    pub fn poll(&mut self, micros: u64, outputs: &mut Outputs) -> u64 {
        micros + 10_000
    }

    pub fn status(&self) -> NodeStatus {
        unimplemented!()
    }

    /// Before a shutdown: hands over every group that it leads, and stands for no election.
    pub fn hand_over(&mut self) {}

    /// Whether it leads no group that has another voter.
    pub fn handed_over(&self) -> bool {
        true
    }
}
