//! The cluster map as releases up to 0.3.0 stored it. Its layout is frozen.

use crate::format;
use leasehold_proto::*;
use serde::Deserialize;

/// The cluster map of versions 1 and 2, before shards could split.
#[derive(Deserialize)]
pub struct MapV2 {
    cluster: u64,
    epoch: u64,
    nodes: Vec<NodeInfo>,
    meta: Vec<NodeId>,
    shards: Vec<Vec<NodeId>>,
    slots: Vec<GroupId>,
    history_ms: u64,
    moves: Vec<Move>,
    last_node: NodeId,
}

impl From<MapV2> for ClusterMap {
    fn from(MapV2 { cluster, epoch, nodes, meta, shards, slots, history_ms, moves, last_node }: MapV2) -> ClusterMap {
        let (layout, parents, format) = (shards.len() as Layout, Vec::new(), format::FIRST);
        let (recoveries, lead_from) = Default::default();
        ClusterMap {
            cluster,
            epoch,
            nodes,
            meta,
            shards,
            slots,
            history_ms,
            moves,
            last_node,
            layout,
            parents,
            format,
            recoveries,
            lead_from,
            restored: Default::default(),
        }
    }
}
