//! [Reports](leasehold_meta::usage) the node's disk and load to the planner.

use super::health::Delay;
use super::io::Io;
use super::transport::message::Part;
use super::{GREETING, Node};
use leasehold_machine::timing::MS;
use leasehold_meta::usage::{Report, Space, Weight};
use leasehold_meta::{Health, LastFollower};
use leasehold_proto::format::Since;
use leasehold_proto::{META, Move, NodeId};

impl Node {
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
            let is_slow = replica.exec.has_slow_commits(now) && self.io.map.has(8);
            let held_up_by = Since(replica.raft.last_follower(now).filter(|_| is_slow));
            let state = replica.exec.state()?;
            let calls_per_sec = state.machine.shard()?.load()?.calls_per_sec as u32;
            Some((shard, Weight { bytes: state.store.scrub().total_bytes, calls_per_sec, held_up_by }))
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
        let last = self.last_followers();
        let Some(meta) = self.replicas.get_mut(&META).and_then(|replica| replica.exec.serving_meta()) else { return };
        for Move { group, from, to, .. } in meta.review_last_followers(self.io.now, &self.greetings.usage, &last) {
            self.io.tell(group, format!("its last follower is slow, so that replica moves from node {from} to {to}"));
        }
        meta.plan(self.io.now, health, &self.greetings.usage);
        self.woken.push(META);
    }

    /// Those that hold up the oracle, or a shard's commits.
    fn last_followers(&self) -> Vec<LastFollower> {
        let Io { id: own, now, transport, map, health, .. } = &self.io;
        let Some(meta) = self.replicas.get(&META).filter(|replica| replica.raft.is_leader()) else { return Vec::new() };
        let delay = |id| if id == *own { health.vitals.delay() } else { transport.delay_of(*now, id) };
        let is_there = |&id: &NodeId| id == *own || transport.has_worked(*now, id, now.saturating_sub(2 * GREETING));
        let mut nodes = Vec::from_iter(map.nodes.iter().map(|node| node.id).filter(is_there));
        nodes.retain(|&id| !map.is_reserved(id));
        nodes.sort_by_cached_key(|&id| delay(id));
        // One that is only less slow would be the next to be replaced.
        let usual = nodes.get(nodes.len() / 2).map_or(Delay::MAX, |&id| delay(id));
        let is_quicker = |id, slow| delay(id) <= usual.max(Delay::of(5 * MS)) && delay(slow).is_far_above(delay(id));
        let quicker = |slow| nodes.iter().copied().filter(|&id| is_quicker(id, slow)).collect();
        let last =
            meta.raft.last_follower(*now).map(|id| (META, id)).into_iter().chain(self.greetings.usage.held_up(*now));
        last.map(|(group, id)| LastFollower { group, id, quicker: quicker(id) }).collect()
    }
}
