//! Loses whole zones, and changes which of them should lead.

use anyhow::Result;
use leasehold_local::{Flow, Regions};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::node_faults::Nemesis;
use crate::history::FaultKind;

impl Nemesis<'_> {
    pub(super) fn lose_zone(&mut self, of: usize) -> Result<()> {
        let (inside, outside): (Vec<_>, Vec<_>) =
            (0..self.cluster.node_count()).partition(|&node| Regions::zone(node) == Regions::zone(of));
        if self.rng.random_ratio(1, 3) {
            return self.kill(&inside);
        }
        let flow = if self.rng.random() { Flow::Drop } else { Flow::Hold };
        let from = self.announce(&format!("cut the zone off: {flow:?}"), &inside);
        for &node in &inside {
            self.doors[node].set(flow, flow);
            for &other in &outside {
                self.cluster.cut(node, other, flow);
                self.cluster.cut(other, node, flow);
            }
        }
        self.sleep(300..9_000);
        self.cluster.heal();
        inside.iter().for_each(|&node| self.doors[node].heal());
        inside.iter().try_for_each(|&node| self.record(FaultKind::Cut, node, from, "with its zone"))
    }

    /// It excuses nothing, so it is not recorded.
    pub(super) fn lead_from(&mut self) -> Result<()> {
        let zones = ["a,b", "a,b", "b,a", "b", "c,a,b", "--anywhere"].choose(&mut self.rng).expect("there are lists");
        if self.operator.run(&["lead-from", zones])? {
            self.stage.say(&format!("lead from {zones}"));
        }
        Ok(())
    }
}
