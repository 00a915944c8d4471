//! Changes the nodes' builds both ways while the load and the faults go on, and then finalizes.

use super::{Cue, Run};
use crate::time::{MS, SECOND};
use crate::world::{Fault, Upgrade};
use leasehold_proto::format::{NEWEST, OLDEST};
use leasehold_proto::{Command, META, Request};
use rand::Rng;

impl Run {
    pub(super) fn upgrade(&mut self) {
        if self.world.newest_map().format > OLDEST {
            return self.world.findings.tally.count("upgrades finalized");
        }
        let gap = self.within(self.mix.length / 10);
        self.cues.push(self.world.now + gap, Cue::Upgrade);
        let is_new = |node| self.world.status(node).is_some_and(|status| status.build.format == NEWEST);
        let not_new = self.world.nodes().find(|&node| !is_new(node));
        let nodes = self.world.nodes();
        let any = self.world.rng.random_range(nodes);
        let (node, delay) = match (*self.world.upgrade(), not_new, self.world.leader(META)) {
            (Upgrade::Trying, ..) if self.world.rng.random_ratio(1, 3) => {
                return *self.world.upgrade() = Upgrade::Rolling;
            }
            (Upgrade::Trying, ..) => (any, 0),
            (_, Some(node), _) => (node, 0),
            (_, None, None) => return,
            (_, None, Some(leader)) => {
                *self.world.upgrade() = Upgrade::Finalizing;
                self.world.ask(leader, 0, META, Request::Command(Command::Finalize(NEWEST).into()));
                // The news takes a few milliseconds to spread.
                (any, self.within(20 * MS))
            }
        };
        let (crash, lasting) = (Fault::Crash { node, power: false, damage: None }, self.within(SECOND));
        self.cues.push(self.world.now + delay, Cue::Strike(crash, lasting));
        self.pending += 1;
    }
}
