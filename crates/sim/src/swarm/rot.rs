//! Damages ranges of the stores, on any number of a shard's replicas at once.
//!
//! No two of the ranges overlap, so every row stays sound on some replica. No node counts as being in trouble for it:
//! leases and handoffs must keep their times.

use super::mix::pick;
use super::{Cue, Run};
use crate::check::Promise;
use crate::disk::Rot;
use crate::time::{MS, SECOND};
use leasehold_core::rows::{Hole, Part, Space};
use leasehold_proto::{GroupId, Key, NodeId};
use rand::Rng;

impl Run {
    pub(super) fn rot(&mut self) {
        let gap = self.within(4 * SECOND);
        self.cues.push(self.world.now + gap, Cue::Rot);
        let key = pick(&mut self.world.rng, &self.mix.keys);
        let shard = self.world.newest_map().shard_of(&key);
        let replicas = self.world.newest_map().replicas(shard).to_vec();
        let good_disks = replicas.iter().filter(|&&node| !self.world.is_bad(node)).count();
        if good_disks >= 2 && self.mislaid.is_none() {
            for _ in 0..=self.within(5) {
                let (node, range) = (pick(&mut self.world.rng, &replicas), self.range_near(&key));
                self.damage(node, shard, range);
            }
        }
    }

    fn range_near(&mut self, key: &Key) -> Hole {
        let rng = &mut self.world.rng;
        let record = |number: u64| Key::from([&[u8::MAX; 16][..], &number.to_be_bytes()].concat());
        let (part, mut ends) = match rng.random_range(0..5) {
            0 => return Hole::of_key(Space::Rows, key),
            1 | 2 => (Part::of(Space::Rows, key), [(); 2].map(|()| pick(rng, &self.mix.keys))),
            3 => (Part::Verdicts, [(); 2].map(|()| Key::from(vec![rng.random::<u8>() >> rng.random_range(0..8)]))),
            _ => (Part::Verdicts, [(); 2].map(|()| record(rng.random_range(0..400) >> rng.random_range(0..4)))),
        };
        ends.sort();
        let [start, last] = ends;
        Hole { part, start, end: [&last[..], &[u8::MAX]].concat().into() }
    }

    fn damage(&mut self, node: NodeId, shard: GroupId, range: Hole) {
        let overlaps =
            |other| self.world.medium(other).damaged_ranges().any(|(of, it)| of == shard && it.overlaps(&range));
        if self.world.nodes().filter(|&other| other != node).any(overlaps) {
            return;
        }
        let (spared, unnoticed) =
            (pick(&mut self.world.rng, &[0, 0, 1, 2]), pick(&mut self.world.rng, &[MS, 2 * SECOND]));
        let found_at = self.world.now + self.within(unnoticed);
        self.world.note(format_args!("! n{node} loses {range:?} of shard {shard}, but for {spared} versions"));
        self.world.findings.tally.count("fault: damaged range");
        self.world.medium(node).damage_range(shard, Rot { range, spared, found_at });
    }

    /// The only sound copy of a range can be on a replica that no log reaches, if the others find the damage after they have
    /// trimmed theirs. That shard then needs an operator, but must still give no wrong answer.
    pub(super) fn excuse_lost_ranges(&mut self) {
        let rotten = self.rotten_shards();
        if !rotten.is_empty() && rotten.iter().all(|shard| self.world.history.stranded.contains(shard)) {
            let findings = &mut self.world.findings;
            findings.tally.count("runs that lost a range to an old store");
            findings.violations.retain(|it| !matches!(it.promise, Promise::Recovery | Promise::Service));
        }
    }

    pub(super) fn has_rot(&self) -> bool {
        !self.rotten_shards().is_empty()
    }

    /// Those with damage in a store that the map has.
    fn rotten_shards(&self) -> Vec<GroupId> {
        let (map, mut shards) = (self.world.newest_map(), Vec::new());
        for node in self.world.nodes() {
            let medium = self.world.medium(node);
            shards.extend(medium.damaged_ranges().map(|(it, _)| it).filter(|&it| map.replicas(it).contains(&node)));
        }
        shards
    }
}
