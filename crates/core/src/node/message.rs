//! What nodes say to each other. Any message may be lost, repeated, late or out of order.

use leasehold_proto::NodeId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerMessage {
    pub cluster: u64,
    pub from: NodeId,
    pub to: NodeId,
}
