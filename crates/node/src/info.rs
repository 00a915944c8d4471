//! What socket code may know of its node.
//!
//! Invariant: it is a copy, so any thread can read it, and none can change the node through it.

use super::record::NodeRecord;
use super::{Node, PeerMessage};
use leasehold_machine::rows::StoreError;
use leasehold_proto::{ClusterMap, Format, NodeId};
use std::sync::Arc;

#[derive(Clone, Default)]
pub struct NodeInfo {
    /// The node's number and its map, once it is in a cluster.
    member: Option<(NodeId, Arc<ClusterMap>)>,
    /// As [`Node::format`].
    pub format: Format,
    /// Drawn anew at each start. Zero until the node has judged its disk.
    pub start: u64,
    /// The reactor that it came from.
    pub reactor: usize,
}

impl Node {
    pub fn info(&self) -> NodeInfo {
        let member = (self.io.id != 0).then(|| (self.io.id, self.io.map.clone()));
        NodeInfo { member, format: self.format(), start: self.io.start, reactor: self.reactor() }
    }

    /// Whether an earlier [`Node::info`] still holds.
    pub fn matches(&self, info: &NodeInfo) -> bool {
        let is_own = |(id, map): &(NodeId, Arc<ClusterMap>)| *id == self.io.id && Arc::ptr_eq(map, &self.io.map);
        info.format == self.format() && info.member.as_ref().map_or(self.io.id == 0, is_own)
    }
}

impl NodeInfo {
    /// Of a node that has yet to start from a folder with this record and format.
    pub fn recorded(record: &[u8], format: Format) -> Result<NodeInfo, StoreError> {
        let NodeRecord { id, map, .. } = NodeRecord::decode(record)?;
        let format = format.max(map.format);
        Ok(NodeInfo { member: (id != 0).then(|| (id, map.into())), format, ..NodeInfo::default() })
    }

    pub fn has_started(&self) -> bool {
        self.start != 0
    }

    /// The cluster and this node's number in it, once it is in one.
    pub fn identity(&self) -> Option<(u64, NodeId)> {
        self.member.as_ref().map(|(id, map)| (map.cluster, *id))
    }

    /// Zero while it is in none.
    pub fn cluster(&self) -> u64 {
        self.map().map_or(0, |map| map.cluster)
    }

    pub fn map(&self) -> Option<&ClusterMap> {
        self.member.as_ref().map(|(_, map)| &**map)
    }

    /// For a peer that has connected although it has been removed. Nobody dials it, so this must go back on its own
    /// connection.
    pub fn farewell(&self, to: NodeId) -> Option<PeerMessage> {
        let (id, map) = self.member.as_ref().filter(|(_, map)| to <= map.last_node && map.node(to).is_none())?;
        Some(PeerMessage::with_map(*id, to, map))
    }
}
