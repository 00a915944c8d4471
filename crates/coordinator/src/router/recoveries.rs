//! Keeps a coordinator to the nodes whose maps list the same [recoveries](Recoveries) as its own.
//!
//! Invariant: of any other node's replies only a map counts, and a coordinator keeps the name that its first map had.
//!
//! A node refuses such a coordinator's calls. But it may also have learnt of a recovery between a call and its reply, whose
//! timestamp the disks that were given up would then serve.

use super::route::State;
use super::{Router, Target};
use leasehold_proto::*;

impl Router {
    /// It comes before anything else is made of the reply. A refusal in its place has the call sent again.
    pub fn screen(&mut self, from: NodeId, reply: &mut Reply) {
        if reply.recoveries != self.digest() && !matches!(reply.response, Response::Map(_)) {
            self.hear_epoch(from, u64::MAX);
            let response = Response::NotLeader { leader: None, epoch: 0 };
            *reply = Reply { term: 0, clock: 0, issued: Issued::default(), ways: None, response, ..*reply };
        }
    }

    /// Once it has heard of a new name, the nodes that have not must refuse it too.
    pub(super) fn digest(&self) -> Digest {
        if self.new_name.is_some() { format::Since(!self.map.digest().0) } else { self.map.digest() }
    }

    /// Whether the map is of this coordinator's cluster, under the same name.
    pub(super) fn recognises(&self, map: &ClusterMap) -> bool {
        map.descends_from(&self.map) && map.name() == self.map.name()
    }

    /// Whether the map shows that the cluster has a new name.
    pub fn is_renamed_in(&self, map: &ClusterMap) -> bool {
        map.descends_from(&self.map) && map.name() != self.map.name()
    }

    /// With a new list. The nodes have refused its last search too.
    pub(super) fn search_again(&mut self, target: Target) {
        if self.route_to(target).state == State::Lost && self.calls.values().any(|call| call.target == target) {
            self.route_to(target).asked_at = 0;
            self.search(target);
        }
    }

    /// Before it takes `map`. A leader that it knows may be of a recovery that was never listed, and would seem the later.
    pub(super) fn forget_unlisted_leaders(&mut self, map: &ClusterMap) {
        for recovery in map.recoveries.0.since(&self.map.recoveries.0) {
            if self.has_group(recovery.group) && is_leap(recovery.term, self.route(recovery.group).term) {
                self.route(recovery.group).term = 0;
            }
        }
    }
}
