//! What the nodes of a group's other replicas have left for locks. They must hold whatever its leader grants.

use leasehold_machine::timing::MS;
use leasehold_proto::NodeId;

/// A replica that has been silent for this long holds nobody back.
const CURRENT: u64 = 2_000 * MS;

/// Each with its bytes, and the time until which they count.
#[derive(Default)]
pub(crate) struct PeersLockMemory(Vec<(NodeId, usize, u64)>);

impl PeersLockMemory {
    pub fn hear(&mut self, now: u64, from: NodeId, bytes: usize) {
        self.0.retain(|&(node, _, until)| node != from && now < until);
        self.0.push((from, bytes, now + CURRENT));
    }

    pub fn least(&self, now: u64) -> usize {
        self.0.iter().filter(|&&(_, _, until)| now < until).map(|&(_, bytes, _)| bytes).min().unwrap_or(usize::MAX)
    }
}
