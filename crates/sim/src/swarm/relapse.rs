//! A stalled sync, late messages and a quick restart on an old disk, all within a few round trips of one group.
//!
//! Each of those alone is harmless, and faults that are drawn apart all but never meet so closely. Every step's time is drawn.

use super::mix::pick;
use super::{Cue, Run};
use crate::net::{Cut, Host};
use crate::time::{MS, Micros, SECOND};
use crate::world::{Damage, Fault, Way};
use leasehold_proto::NodeId;
use rand::Rng;
use rand::seq::SliceRandom;

impl Run {
    /// The log of `stalled`, which usually leads, stops. Its messages reach one peer late, and the other's disk goes back.
    /// Then it dies, and comes back while the first is cut off.
    pub(super) fn relapse(&mut self, stalled: NodeId, replicas: &[NodeId]) {
        let mut peers = Vec::from_iter(replicas.iter().copied().filter(|&node| node != stalled));
        peers.shuffle(&mut self.world.rng);
        let [old, late, ..] = peers[..] else { return };
        self.world.findings.tally.count("fault: relapse");
        self.world.back_up(old);
        self.hurry_workers();
        let cut = |node, others: &[NodeId], way, cut| {
            let others = others.iter().copied().map(Host::Node).collect();
            Fault::Cut { host: Host::Node(node), others, way, cut }
        };
        let (trip, sync) = (2 * self.mix.setup.latency.1, self.mix.setup.sync.1);
        let goes_back = trip + sync + self.within(80 * MS);
        let arrives = goes_back + trip + 2 * sync + self.within(60 * MS);
        let dies = arrives + trip + sync + self.within(20 * MS);
        let (away, down) = (self.within(2 * SECOND), [self.within(5 * MS), self.within(50 * MS)]);
        let rng = &mut self.world.rng;
        let (damage, power) = (pick(rng, &[Damage::Old, Damage::Old, Damage::OldLog, Damage::Empty]), rng.random());
        let mut steps = vec![
            (0, Fault::StallLog(stalled), dies + 1),
            (0, cut(stalled, &[late], Way::Out, Cut::Hold), arrives),
            (goes_back, Fault::Crash { node: old, power, damage: Some(damage) }, down[0]),
            (arrives, cut(late, &[old], Way::Out, Cut::Drop), dies - arrives),
            (dies, Fault::Crash { node: stalled, power: false, damage: None }, down[1]),
            (dies, cut(late, &[old, stalled], Way::Both, Cut::Drop), away),
        ];
        // What it has acknowledged, or its restart, is heard of late.
        if rng.random_ratio(1, 3) {
            let from = rng.random_range(0..=goes_back);
            steps.push((from, cut(old, &[stalled], Way::Out, Cut::Hold), rng.random_range(0..=dies - from)));
        }
        self.pending += steps.len();
        for (after, fault, lasting) in steps {
            self.cues.push(self.world.now + after, Cue::Strike(fault, lasting));
        }
    }

    /// Another fault may have come in between. No node dies twice, and no second disk goes bad.
    pub(super) fn strike_if_possible(&mut self, fault: Fault, lasting: Micros) {
        self.pending -= 1;
        match fault {
            Fault::Crash { node, .. } if self.world.status(node).is_none() => {}
            Fault::Crash { damage: Some(_), .. } if self.world.has_bad_disk() => {}
            _ => self.strike(fault, lasting),
        }
    }
}
