//! [Reports](leasehold_meta::usage) the node's disk and load to the planner.

use super::Node;
use super::transport::message::Part;
use leasehold_meta::Health;
use leasehold_meta::usage::{Report, Space, Weight};
use leasehold_proto::{META, Move};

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
        let serving = self.replicas.iter_mut().filter(|(_, replica)| replica.exec.is_serving());
        let shards = Vec::from_iter(serving.filter_map(|(&shard, replica)| {
            let state = replica.exec.state()?;
            let calls_per_sec = state.machine.shard()?.load()?.calls_per_sec as u32;
            Some((shard, Weight { bytes: state.store.scrub().total_bytes, calls_per_sec }))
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
        let last = self.replicas.get(&META).and_then(|replica| replica.raft.last_follower(&self.io));
        let Some(meta) = self.replicas.get_mut(&META).and_then(|replica| replica.exec.serving_meta()) else { return };
        if let Some(Move { from, to, .. }) = meta.review_last_follower(self.io.now, &self.greetings.usage, last) {
            self.io.tell(META, format!("its last follower is slow, so that replica moves from node {from} to {to}"));
        }
        meta.plan(self.io.now, health, &self.greetings.usage);
        self.woken.push(META);
    }
}
