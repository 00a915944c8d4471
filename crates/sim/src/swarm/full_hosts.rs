//! Has hosts take time from one, two or all of a group's replicas, beside whatever else strikes them.

use super::mix::pick;
use super::{Cue, Run};
use crate::time::SECOND;
use crate::world::{Fault, Sickness};
use rand::Rng;

impl Run {
    pub(super) fn fill_hosts(&mut self) {
        for node in self.group().1 {
            // The finale waits 20 s for faults to end.
            let (percent, lasting) = (20 + self.within(50), 5 * SECOND + self.within(14 * SECOND));
            let kinds = [Sickness::FullHost(percent), Sickness::FullHost(percent), Sickness::Capped(percent)];
            let sickness = pick(&mut self.world.rng, &kinds);
            if self.world.rng.random() {
                self.strike(Fault::Sick(node, sickness), lasting);
            }
        }
        let gap = self.within(12 * SECOND);
        self.cues.push(self.world.now + gap, Cue::FillHosts);
    }
}
