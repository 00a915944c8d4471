//! Changes the nodes' builds both ways while the load and the faults go on, and then finalizes.

use super::{Cue, Run};
use crate::time::{MS, Micros, SECOND};
use crate::world::{Fault, Upgrade};
use leasehold_proto::format::{NEWEST, OLDEST};
use leasehold_proto::{Command, META, NodeId, Request};
use rand::Rng;

impl Run {
    pub(super) fn upgrade(&mut self) {
        if self.world.newest_map().format > OLDEST {
            if self.world.nodes().any(|node| self.world.is_shut_out(node)) {
                self.world.findings.tally.count("nodes shut out");
            }
            return self.world.findings.tally.count("upgrades finalized");
        }
        let gap = self.within(self.mix.length / 10);
        self.cues.push(self.world.now + gap, Cue::Upgrade);
        let is_new = |node| self.world.status(node).is_some_and(|status| status.build.format == NEWEST);
        let not_new = self.world.nodes().find(|&node| !is_new(node));
        let nodes = self.world.nodes();
        let any = self.world.rng.random_range(nodes);
        match (*self.world.upgrade(), not_new) {
            (Upgrade::Trying, _) if self.world.rng.random_ratio(1, 3) => *self.world.upgrade() = Upgrade::Rolling,
            (Upgrade::Trying, _) => self.restart(any, 0),
            (Upgrade::Finalizing, _) => self.finalize(),
            (_, Some(node)) => self.restart(node, 0),
            (_, None) => self.pass_checks(any),
        }
    }

    /// The node restarts around the request, and may go back to the old build for a while.
    fn pass_checks(&mut self, node: NodeId) {
        *self.world.upgrade() = Upgrade::Finalizing;
        if self.world.rng.random_ratio(2, 3) {
            self.finalize();
        }
        // The news takes a few milliseconds to spread.
        let delay = self.within(20 * MS);
        self.restart(node, delay);
        if self.world.rng.random() {
            let lasting = 2 * SECOND + self.within(self.mix.length / 5);
            self.world.go_back(node, self.world.now + lasting);
            self.restart(node, lasting);
        }
    }

    fn finalize(&mut self) {
        if let Some(leader) = self.world.leader(META) {
            self.world.ask(leader, 0, META, Request::Command(Command::Finalize(NEWEST).into()));
        }
    }

    fn restart(&mut self, node: NodeId, delay: Micros) {
        let (crash, lasting) = (Fault::Crash { node, power: false, damage: None }, self.within(SECOND));
        self.cues.push(self.world.now + delay, Cue::Strike(crash, lasting));
        self.pending += 1;
    }
}
