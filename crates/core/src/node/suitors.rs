//! Which cluster an empty node joins, when the machines of an earlier one still dial its address.
//!
//! A cluster that serves gets the node, unless another serves too. One without leaders may need it for a repair, and gets it only
//! if no other cluster wants it.

use super::GREETING;
use super::transport::message::Part;
use leasehold_proto::{ClusterMap, NodeId};
use std::collections::BTreeMap;

/// A cluster that has not been heard for this long has gone.
const MEMORY: u64 = 3 * GREETING;

#[derive(Default)]
pub(super) struct Suitors(BTreeMap<u64, Suitor>);

#[derive(Default)]
struct Suitor {
    heard_at: u64,
    serving_until: u64,
}

impl Suitors {
    pub fn hear(&mut self, now: u64, cluster: u64, parts: &[Part]) {
        self.0.retain(|_, suitor| now < suitor.heard_at + MEMORY);
        let suitor = self.0.entry(cluster).or_default();
        suitor.heard_at = now;
        if parts.iter().any(|part| matches!(part, Part::Leaders(led) if !led.is_empty())) {
            suitor.serving_until = now + MEMORY;
        }
    }

    /// Of a cluster that has just been heard. Every other has greeted a node that has been up for longer than a greeting takes.
    ///
    /// A node that has just been added does not wait for that, or the moves that were meant for it would go elsewhere.
    pub fn accepts(&self, now: u64, started_at: u64, id: NodeId, map: &ClusterMap) -> bool {
        let is_new = id == map.last_node && !map.groups().any(|group| map.replicas(group).contains(&id));
        let serving = self.0.iter().filter(|(_, suitor)| now < suitor.serving_until).map(|(&id, _)| id);
        let has_heard_all = now > started_at + GREETING;
        has_heard_all && self.0.len() == 1 || (has_heard_all || is_new) && serving.eq([map.cluster])
    }
}
