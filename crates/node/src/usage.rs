//! [Reports](leasehold_meta::usage) the node's disk and load to the planner.

use super::health::Delay;
use super::io::Io;
use super::replica::Replica;
use super::transport::message::Part;
use super::{GREETING, Node};
use leasehold_machine::timing::MS;
use leasehold_meta::usage::{BUSY, Report, Space, Weight};
use leasehold_meta::{Delays, Health, LastFollower};
use leasehold_proto::format::Since;
use leasehold_proto::{GroupId, META, Move, NodeId};
use std::cmp::Reverse;

/// The delay of a node whose host takes 60%. A large cluster's meta nodes have been sized for that work, and the others may be
/// far smaller, or busy with shards. So the meta group leaves one only then.
const STARVED: u64 = 60 * MS;

/// A cluster is strained while most of its nodes have this delay.
const STRAINED: u64 = STARVED / 2;

impl Replica {
    /// See [`Weight::filling`]. A newcomer that waits for its turn at this node's snapshots is not being filled yet.
    fn filling(&self, io: &Io) -> Option<(NodeId, u64)> {
        let to = self.raft.current_move(io).filter(|it| it.from != it.to)?.to;
        let follower = self.raft.followers().iter().find(|it| it.id == to)?;
        let taken = match self.raft.needs_snapshot(follower) {
            true => self.sender.read_for(to).or_else(|| self.exec.full_followers().contains(&to).then_some(0)),
            false => Some(self.raft.matched(to)).filter(|&matched| matched < self.raft.committed()),
        };
        Some((to, taken?))
    }
}

impl Node {
    /// Whether a leader here limits what its coordinators may send. They then refuse what does not fit, and no node hears of it.
    pub fn throttles(&self) -> bool {
        self.replicas.values().any(|replica| replica.exec.is_serving() && replica.exec.throttles())
    }

    /// Called at every tick.
    pub(super) fn look_at_disk(&mut self) {
        let room = self.io.disk.room();
        if std::mem::replace(&mut self.io.room, room) != room && self.io.place.is_first() {
            self.io.outputs.events.push(super::Event::Disk(room));
        }
    }

    /// Called every second. The first reactor collects what all say.
    pub(super) fn measure_usage(&mut self) {
        let now = self.io.now;
        let serving = self.replicas.iter_mut().filter(|(_, replica)| replica.exec.is_serving());
        let shards = Vec::from_iter(serving.filter_map(|(&shard, replica)| {
            let is_slow = replica.exec.has_slow_commits(now);
            let filling = Since(replica.filling(&self.io).filter(|_| self.io.map.has(9)));
            let state = replica.exec.state()?;
            let calls_per_sec = state.machine.shard()?.load()?.calls_per_sec as u32;
            let last = replica.raft.last_follower(now).filter(|_| is_slow);
            let starved = replica.raft.one_of_two_starved(now).filter(|_| calls_per_sec >= BUSY);
            let held_up_by = Since(last.or(starved));
            Some((shard, Weight { bytes: state.store.scrub().total_bytes, calls_per_sec, held_up_by, filling }))
        }));
        let io = &mut self.io;
        if io.place.is_first() {
            let space = Some(Space { free: io.disk.free_bytes(), spare: io.disk.spare_bytes() });
            self.greetings.usage.hear(io.now, io.id, Report { space, shards });
        } else if !shards.is_empty() {
            io.send(io.id, Part::Usage(Box::new(Report { space: None, shards })));
        }
    }

    /// Called every second. Does nothing unless the node leads the meta group.
    pub(super) fn run_planner(&mut self, health: &Health) {
        let (last, delays) = self.slow_nodes();
        let Some(meta) = self.replicas.get_mut(&META).and_then(|replica| replica.exec.serving_meta()) else { return };
        for Move { group, from, to, .. } in meta.plan(self.io.now, health, &self.greetings.usage, &last, &delays) {
            self.io
                .tell(group, format!("it waits for a slow follower, so that replica moves from node {from} to {to}"));
        }
        self.woken.push(META);
    }

    /// Those that hold up the oracle, or a shard's commits, and those that are slow for any group.
    fn slow_nodes(&self) -> (Vec<LastFollower>, Delays) {
        let Io { id: own, now, transport, map, health, .. } = &self.io;
        let Some(meta) = self.replicas.get(&META).filter(|replica| replica.raft.is_leader()) else {
            return Default::default();
        };
        let delay = |id| if id == *own { health.vitals.delay() } else { transport.delay_of(*now, id) };
        let is_there = |&id: &NodeId| id == *own || transport.has_worked(*now, id, now.saturating_sub(2 * GREETING));
        let nodes = Vec::from_iter(map.nodes.iter().map(|node| node.id).filter(is_there));
        let last =
            meta.raft.last_follower(*now).map(|id| (META, id)).into_iter().chain(self.greetings.usage.held_up(*now));
        let delays = delays(&Vec::from_iter(nodes.iter().copied().filter(|&id| !map.is_reserved(id))), delay);
        (with_replacements(last, nodes, delay, |id| map.is_reserved(id)), delays)
    }
}

fn usual(nodes: &[NodeId], delay: impl Fn(NodeId) -> Delay) -> Delay {
    let mut delays = Vec::from_iter(nodes.iter().map(|&id| delay(id)));
    delays.sort_unstable();
    delays.get(delays.len() / 2).copied().unwrap_or(Delay::MAX)
}

/// One that is only less slow would be the next to be replaced.
fn quicker_than(slow: Delay, nodes: &[NodeId], usual: Delay, delay: impl Fn(NodeId) -> Delay) -> Vec<NodeId> {
    let is_quicker = |&id: &NodeId| delay(id) <= usual.max(Delay::of(5 * MS)) && slow.is_far_above(delay(id));
    nodes.iter().copied().filter(is_quicker).collect()
}

fn delays(nodes: &[NodeId], delay: impl Fn(NodeId) -> Delay) -> Delays {
    let usual = usual(nodes, &delay);
    let is_starved = |&id: &NodeId| delay(id) >= Delay::of(STARVED) && delay(id).is_far_above(usual);
    Delays {
        starved: nodes.iter().copied().filter(is_starved).collect(),
        quick: quicker_than(Delay::of(STARVED), nodes, usual, &delay),
        is_strained: usual >= Delay::of(STRAINED),
    }
}

/// The slowest first, each with those of `nodes` that are clearly better.
fn with_replacements(
    last: impl Iterator<Item = (GroupId, NodeId)>,
    mut nodes: Vec<NodeId>,
    delay: impl Fn(NodeId) -> Delay,
    is_reserved: impl Fn(NodeId) -> bool,
) -> Vec<LastFollower> {
    nodes.retain(|&id| !is_reserved(id));
    nodes.sort_by_cached_key(|&id| delay(id));
    let usual = usual(&nodes, &delay);
    let quicker = |slow| quicker_than(delay(slow), &nodes, usual, &delay);
    let last = last.filter(|&(group, id)| group != META || !is_reserved(id) || delay(id) >= Delay::of(STARVED));
    let mut last = Vec::from_iter(last.map(|(group, id)| LastFollower { group, id, quicker: quicker(id) }));
    last.sort_by_key(|it| Reverse(delay(it.id)));
    last
}

#[cfg(test)]
mod tests {
    use super::*;

    fn delay(id: NodeId) -> Delay {
        Delay::of([0, 2, 8, 10, 20, 30, 200][id as usize] * MS)
    }

    #[test]
    fn the_meta_group_leaves_a_reserved_node_only_if_it_is_starved_and_no_replica_goes_to_one() {
        let offers = |id, reserved: &[NodeId]| {
            let last =
                with_replacements([(META, id)].into_iter(), vec![1, 2, 3, 4], delay, |it| reserved.contains(&it));
            Vec::from_iter(last.into_iter().flat_map(|it| it.quicker))
        };
        assert_eq!([offers(5, &[]), offers(5, &[5]), offers(6, &[1, 6])], [vec![1], vec![], vec![2, 3]]);
    }

    #[test]
    fn a_node_is_starved_only_beside_others_that_are_not_and_a_cluster_strained_only_if_most_are_slow() {
        let of = |nodes: &[NodeId]| {
            let Delays { starved, quick, is_strained } = delays(nodes, delay);
            (starved, quick, is_strained)
        };
        assert_eq!(of(&[1, 2, 3, 5, 6]), (vec![6], vec![1, 2, 3], false));
        assert_eq!([of(&[1, 5, 6]), of(&[1, 6, 6])], [(vec![6], vec![1], true), (vec![], vec![1], true)]);
    }

    #[test]
    fn the_slowest_follower_comes_first_and_goes_only_to_a_node_that_is_far_quicker_and_no_slower_than_most() {
        let last = with_replacements([(0, 3), (1, 5), (2, 6)].into_iter(), vec![5, 4, 3, 2, 1], delay, |_| false);
        let last = Vec::from_iter(last.into_iter().map(|it| (it.id, it.quicker)));
        assert_eq!(last, [(6, vec![1, 2, 3]), (5, vec![1]), (3, vec![])]);
    }
}
