//! How many groups each node leads, and which it would inherit if this node's zone were lost.
//!
//! Invariant: nodes of one zone that have heard the same take the same census.
//!
//! So their heirs are spread evenly without a word between them. It needs only the greetings, and each peer's delay.

use super::Delay;
use leasehold_machine::timing::ELECTION_TIMEOUT;
use leasehold_proto::{ClusterMap, GroupId, META, NodeId};
use rustc_hash::FxHashMap;

/// A shard with less than one in so many of the busiest one's calls makes no difference to its reactor.
const TRIFLE: u64 = 20;

/// The search for room goes this far, so that a census of a large cluster stays cheap.
const MOST_REACHED: usize = 16;

/// A [reserved](ClusterMap::is_reserved) node counts as leading so many times the even share.
const RESERVATION: usize = 4;

/// How much of its reactor's work a group is.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Load {
    /// Or by far the busiest of several, which stays as the others leave. Or the meta group, beside any shard.
    #[default]
    Trifle,
    Part,
    Whole,
}

#[derive(Default)]
pub struct Census {
    leads: FxHashMap<NodeId, usize>,
    meta_leader: NodeId,
    /// When those last changed, or a follower was last catching up, after which they may.
    pub changed_at: u64,
    /// From when the queue shows the effect of the last group that this reactor gained or lost.
    pub measured_at: u64,
    /// So many more shards must leave whatever the queue shows, until then.
    surplus: (u64, u64),
    /// This node or its zone leads more than the map gives it.
    pub is_crowded: bool,
    /// The groups that this reactor is about to transfer: from whom, to whom, and by when.
    promised: FxHashMap<GroupId, (NodeId, NodeId, u64)>,
    /// Each group that is led in this zone, with the followers that could inherit it. The first does.
    orphans: Vec<(GroupId, Vec<NodeId>)>,
    heirs: FxHashMap<GroupId, NodeId>,
    /// The places in `orphans` of what each node inherits.
    inherited: FxHashMap<NodeId, Vec<usize>>,
    /// Of the shards that this reactor leads.
    calls: FxHashMap<GroupId, u64>,
    busiest: Option<(GroupId, Load)>,
}

impl Census {
    pub fn take(
        &mut self,
        now: u64,
        map: &ClusterMap,
        own: NodeId,
        leader: impl Fn(GroupId) -> Option<NodeId>,
        delay: impl Fn(NodeId) -> Delay,
    ) {
        let mut leaders = Vec::from_iter(map.groups().map(|it| (leader(it).unwrap_or(map.replicas(it)[0]), it)));
        self.meta_leader = leader(META).unwrap_or(map.meta[0]);
        self.promised.retain(|&group, &mut (.., until)| now < until && leader(group).is_none_or(|id| id == own));
        let mut leads = FxHashMap::default();
        leaders.iter().for_each(|&(id, _)| *leads.entry(id).or_default() += 1);
        if leads != self.leads {
            (self.leads, self.changed_at) = (leads, now);
        }
        self.is_crowded = map.is_crowded(own, leader) || map.is_reserved(own);
        let is_here = |id| map.site(id) == map.site(own);
        leaders.retain(|&(id, _)| is_here(id));
        // Node by node, so that the groups of one node are spread too.
        leaders.sort_unstable();
        (self.orphans, self.inherited) = Default::default();
        for (leader, group) in leaders {
            let mut followers = map.replicas(group).to_vec();
            followers.retain(|&id| id != leader);
            let quickest = followers.iter().map(|&id| delay(id)).min().unwrap_or_default();
            followers.retain(|&id| !delay(id).is_far_above(quickest));
            if followers.iter().any(|&id| !is_here(id)) {
                followers.retain(|&id| !is_here(id));
            }
            let rank = followers.iter().map(|&id| map.rank(id)).min();
            followers.retain(|&id| Some(map.rank(id)) == rank);
            self.place(map, group, followers);
        }
        self.heirs = self.orphans.iter().map(|(group, followers)| (*group, followers[0])).collect();
    }

    /// Adds one to the least loaded node that it can: a follower, or a node to which that can pass on an earlier inheritance.
    fn place(&mut self, map: &ClusterMap, group: GroupId, followers: Vec<NodeId>) {
        // Each node, the orphan that it would get, and the place here of the node that has that one now.
        let mut reached = Vec::from_iter(followers.iter().map(|&id| (id, self.orphans.len(), None)));
        let mut next = 0;
        while let Some(&(node, ..)) = reached.get(next).filter(|_| reached.len() < MOST_REACHED) {
            for &orphan in self.inherited.get(&node).into_iter().flatten().rev().take(MOST_REACHED) {
                for &other in &self.orphans[orphan].1 {
                    if reached.iter().all(|it| it.0 != other) {
                        reached.push((other, orphan, Some(next)));
                    }
                }
            }
            next += 1;
        }
        let load = |&at: &usize| self.leads(map, reached[at].0, group) + self.inherits(reached[at].0);
        let mut step = (0..reached.len()).min_by_key(load);
        self.orphans.extend(step.map(|_| (group, followers)));
        while let Some((node, orphan, from)) = step.map(|at| reached[at]) {
            if let Some(from) = from {
                self.inherited.entry(reached[from].0).or_default().retain(|&it| it != orphan);
            }
            self.inherited.entry(node).or_default().push(orphan);
            self.orphans[orphan].1.sort_by_key(|&id| id != node);
            step = from;
        }
    }

    /// As a candidate for `group`. Shards keep off the meta group's nodes where the others have room.
    pub fn leads(&self, map: &ClusterMap, node: NodeId, group: GroupId) -> usize {
        let handicap = match group {
            META => 0,
            _ if map.is_reserved(node) => RESERVATION * map.shards.len().div_ceil(map.nodes.len()),
            _ => map.handicap(node, map.shards.len()),
        };
        let promised = || self.promised.iter().filter(|it| *it.0 != group).map(|it| it.1);
        let (gives, gets) =
            (promised().filter(|it| it.0 == node).count(), promised().filter(|it| it.1 == node).count());
        (self.leads.get(&node).copied().unwrap_or(0) + gets).saturating_sub(gives) + handicap
    }

    pub fn leads_a_shard(&self, node: NodeId) -> bool {
        self.leads.get(&node).is_some_and(|&groups| groups > usize::from(node == self.meta_leader))
    }

    /// The reactor's other groups count it as done.
    pub fn promise(&mut self, now: u64, group: GroupId, from: NodeId, to: NodeId) {
        self.promised.insert(group, (from, to, now + ELECTION_TIMEOUT));
    }

    /// Whether the queue shows all that has happened, or is about to, but for a transfer of `group`.
    pub fn has_measured(&self, now: u64, group: GroupId) -> bool {
        (now >= self.measured_at || self.surplus.0 > 0 && now < self.surplus.1)
            && self.promised.keys().all(|&it| it == group)
    }

    /// A shard has left a reactor that has no time for so many percent of its work.
    pub fn shed(&mut self, now: u64, overload: u64) {
        self.surplus = match self.surplus {
            (shards, until) if now < until => (shards.saturating_sub(1), until),
            // What it follows is about as much work as two more.
            _ => (overload * (self.calls.len() as u64 + 2) / 100, now + 2 * ELECTION_TIMEOUT),
        };
    }

    pub fn heir(&self, group: GroupId) -> Option<NodeId> {
        self.heirs.get(&group).copied()
    }

    fn inherits(&self, node: NodeId) -> usize {
        self.inherited.get(&node).map_or(0, Vec::len)
    }

    /// What it would get `besides` that group.
    pub fn may_inherit(&self, node: NodeId, besides: GroupId) -> usize {
        self.inherits(node) - usize::from(self.heir(besides) == Some(node))
    }

    /// The calls a second of each shard that this reactor leads.
    pub fn weigh(&mut self, calls: impl Iterator<Item = (GroupId, u64)>) {
        self.calls = calls.collect();
        self.busiest =
            self.calls.iter().max_by_key(|&(&group, &calls)| (calls, group)).map(|(&group, &most)| {
                match self.calls.iter().filter(|it| *it.0 != group).map(|it| *it.1).max() {
                    Some(next) if 2 * next >= most => (group, Load::Part),
                    Some(next) if next * TRIFLE >= most => (group, Load::Trifle),
                    _ => (group, Load::Whole),
                }
            });
    }

    /// It has too few calls to gain much from a better leader.
    pub fn is_quiet(&self, group: GroupId) -> bool {
        self.calls.get(&group).is_some_and(|&calls| calls < 2)
    }

    pub fn load(&self, group: GroupId) -> Load {
        match self.busiest {
            None => Load::Whole,
            Some((busiest, load)) if busiest == group => load,
            Some((busiest, _)) if self.calls.get(&group).is_some_and(|it| it * TRIFLE >= self.calls[&busiest]) => {
                Load::Part
            }
            Some(_) => Load::Trifle,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold_machine::timing::MS;

    fn cluster(nodes: u64, shards: u32) -> ClusterMap {
        let nodes = (0..nodes).map(|at| (format!("n{at}:1"), format!("z{}", at % 3))).collect();
        ClusterMap::new(1, nodes, shards, 3, 0).unwrap()
    }

    /// What each node outside the zone of `own` leads, once that is lost.
    fn survivors(map: &ClusterMap, own: NodeId, slow: NodeId) -> Vec<usize> {
        let mut census = Census::default();
        census.take(0, map, own, |_| None, |id| Delay::of(if id == slow { 50 * MS } else { MS }));
        let left = map.nodes.iter().map(|node| node.id).filter(|id| id % 3 != own % 3);
        left.map(|id| census.leads(map, id, META) + census.inherits(id)).collect()
    }

    #[test]
    fn a_lost_zone_divides_evenly() {
        for (nodes, shards) in [(3, 12), (6, 12), (6, 24), (9, 18), (12, 12), (12, 24), (12, 48), (30, 60), (3, 1000)] {
            let map = cluster(nodes, shards);
            for own in 1..=3 {
                let leads = survivors(&map, own, 0);
                let even = (shards as usize + 1).div_ceil(leads.len());
                assert_eq!(leads.iter().max(), Some(&even), "{nodes} nodes lose zone {own}: {leads:?}");
            }
        }
    }

    #[test]
    fn a_slow_node_inherits_nothing() {
        let map = cluster(6, 12);
        let before = map.groups().filter(|&group| map.replicas(group)[0] == 1).count();
        assert_eq!(survivors(&map, 3, 1)[0], before);
    }

    #[test]
    fn a_shard_that_is_by_far_the_busiest_stays_unless_it_is_alone() {
        let loads = |calls: [u64; 3]| {
            let mut census = Census::default();
            census.weigh((0..).zip(calls));
            [0, 1, 2, META].map(|group| census.load(group))
        };
        assert_eq!(loads([900, 800, 10]), [Load::Part, Load::Part, Load::Trifle, Load::Trifle]);
        assert_eq!(loads([900, 400, 10]), [Load::Trifle, Load::Part, Load::Trifle, Load::Trifle]);
        assert_eq!(loads([900, 10, 10]), [Load::Whole, Load::Trifle, Load::Trifle, Load::Trifle]);
    }
}
