//! Adds, drains and removes nodes while the faults go on.

use super::mix::pick;
use super::{Cue, Run};
use crate::time::SECOND;
use crate::world::address;
use leasehold_proto::{Command, META, Request};
use rand::Rng;

impl Run {
    /// A command may be lost or refused. Another follows soon.
    pub(super) fn operate(&mut self) {
        let gap = self.world.rng.random_range(0..3 * SECOND);
        self.cues.push(self.world.now + gap, Cue::Operate);
        let map = self.world.newest_map().clone();
        // By mistake: some replica always has a store, though it may be away. So no commit may be lost by it.
        if self.world.has_bad_disk() {
            self.world.findings.tally.count("shards abandoned by mistake");
            map.born().for_each(|shard| self.world.abandon_shard(shard));
        }
        self.world.mistake_names();
        let (node, spare) = (pick(&mut self.world.rng, &map.nodes), map.last_node + 1);
        let command = match self.world.rng.random_range(0..4) {
            // A node's number is its machine's, so no machine may be added under a second one.
            0 | 1 if self.world.nodes().contains(&spare) => {
                self.world.admit(spare);
                Command::AddNode { address: address(spare), zone: self.mix.setup.zone(spare) }
            }
            0 if node.id > 1 => Command::AddNode { address: node.address, zone: self.mix.setup.zone(node.id) },
            2 => Command::RemoveNode { node: 1 },
            _ => Command::Drain { node: if self.world.rng.random() { 1 } else { node.id } },
        };
        if let Some(leader) = self.world.leader(META) {
            self.world.ask(leader, 0, META, Request::Command(command.into()));
        }
    }
}
