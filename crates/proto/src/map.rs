//! Where keys and replicas live.

use crate::{GroupId, META, NodeId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Keys hash to this many slots, which the map assigns to shards.
pub const SLOTS: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    /// `host:port`, as other nodes and clients dial it.
    pub address: String,
    /// Empty if the node was given none.
    pub zone: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Drawn at random when the cluster is created.
    pub cluster: u64,
    /// Grows with every change.
    pub epoch: u64,
    pub nodes: Vec<NodeInfo>,
    /// The meta group's replicas.
    pub meta: Vec<NodeId>,
    /// Each shard's replicas. The first is the one that should lead.
    pub shards: Vec<Vec<NodeId>>,
    /// The shard of each of the [`SLOTS`].
    pub slots: Vec<GroupId>,
    /// How long old versions and verdicts are kept.
    pub history_ms: u64,
}

impl ClusterMap {
    pub fn shard_of(&self, key: &[u8]) -> GroupId {
        self.slots[(xxh3_64(tag(key).unwrap_or(key)) % SLOTS as u64) as usize]
    }

    /// The one shard that holds every key of `start..end`, if they all share a tag.
    pub fn shard_of_range(&self, start: &[u8], end: Option<&[u8]>) -> Option<GroupId> {
        let (tagged, end) = (&start[..tag_span(start)?.end + 1], end?);
        // Keys that begin with `…{tag}` are followed directly by `…{tag~`.
        let just_past = end.split_last() == Some((&b'~', &tagged[..tagged.len() - 1]));
        (end.starts_with(tagged) || just_past).then(|| self.shard_of(start))
    }

    /// Empty for a group that does not exist.
    pub fn replicas(&self, group: GroupId) -> &[NodeId] {
        if group == META { &self.meta } else { self.shards.get(group as usize).map_or(&[], Vec::as_slice) }
    }

    pub fn node(&self, id: NodeId) -> Option<&NodeInfo> {
        self.nodes.iter().find(|node| node.id == id)
    }
}

/// What stands between a key's first `{` and the next `}`, unless that is empty.
fn tag(key: &[u8]) -> Option<&[u8]> {
    tag_span(key).map(|span| &key[span])
}

fn tag_span(key: &[u8]) -> Option<std::ops::Range<usize>> {
    let start = key.iter().position(|&byte| byte == b'{')? + 1;
    let length = key[start..].iter().position(|&byte| byte == b'}')?;
    (length > 0).then_some(start..start + length)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn map() -> ClusterMap {
        let slots = (0..SLOTS as GroupId).map(|slot| slot % 60).collect();
        ClusterMap { cluster: 1, epoch: 1, nodes: vec![], meta: vec![], shards: vec![], slots, history_ms: 0 }
    }

    #[test]
    fn a_tag_decides_the_shard() {
        let map = map();
        assert_eq!(map.shard_of(b"seat/{show42}/A-17"), map.shard_of(b"show42"));
        assert_eq!(tag(b"a{}b{c}"), None);
        assert_eq!(tag(b"a{b"), None);
    }

    #[test]
    fn only_a_range_inside_one_tag_has_one_shard() {
        let map = map();
        let shard = Some(map.shard_of(b"x"));
        assert_eq!(map.shard_of_range(b"s/{x}/1", Some(b"s/{x}/9")), shard);
        assert_eq!(map.shard_of_range(b"s/{x}", Some(b"s/{x~")), shard);
        assert_eq!(map.shard_of_range(b"s/{x}/1", Some(b"s/{y}/9")), None);
        assert_eq!(map.shard_of_range(b"s/{x}/1", None), None);
    }
}
