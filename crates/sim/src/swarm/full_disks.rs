//! Fills the disks of one, two or all of a group's replicas, beside whatever else strikes them.

use super::mix::pick;
use super::{Cue, Run};
use crate::time::SECOND;
use crate::world::Fault;
use leasehold_proto::FreeSpace;
use rand::Rng;

impl Run {
    pub(super) fn fill_disks(&mut self) {
        for node in self.group().1 {
            let room = pick(
                &mut self.world.rng,
                &[Some(FreeSpace::Full), Some(FreeSpace::Full), Some(FreeSpace::Exhausted), None],
            );
            let lasting = self.within(6 * SECOND);
            if self.world.rng.random_ratio(2, 3) {
                self.strike(room.map_or(Fault::SpentDisk(node), |room| Fault::FullDisk(node, room)), lasting);
            }
        }
        let gap = self.within(12 * SECOND);
        self.cues.push(self.world.now + gap, Cue::FillDisks);
    }
}
