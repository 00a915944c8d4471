//! Damages ranges of the stores, on any number of a shard's replicas at once.
//!
//! Two of them may lose the same rows, which then stay sound on a third. No node counts as being in trouble for it:
//! leases and handoffs must keep their times.

use super::mix::pick;
use super::{Cue, Run};
use crate::check::Promise;
use crate::disk::Rot;
use crate::time::{MS, SECOND};
use crate::trouble::Trouble;
use leasehold_coordinator::Error;
use leasehold_machine::range_set::RangeSet;
use leasehold_machine::rows::{Hole, Part, Space};
use leasehold_proto::{Contents, DamagedRange, GroupId, Key, NodeId};
use rand::Rng;
use std::collections::BTreeSet;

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
                self.damage(node, shard, range.clone());
                // Unnoticed, so that only a scrub or a read finds it.
                let twin = replicas[(self.world.now / MS) as usize % replicas.len()];
                if self.world.now.is_multiple_of(3) && twin != node && self.leaves_a_sound_copy(twin, shard, &range) {
                    self.lose(twin, shard, Rot { range, spared: 0, found_at: self.world.now + 10 * SECOND });
                }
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
        if self.world.nodes().any(|other| other != node && self.has_lost(other, shard, &range)) {
            return;
        }
        let (spared, unnoticed) =
            (pick(&mut self.world.rng, &[0, 0, 1, 2]), pick(&mut self.world.rng, &[MS, 2 * SECOND]));
        let found_at = self.world.now + self.within(unnoticed);
        self.lose(node, shard, Rot { range, spared, found_at });
    }

    fn lose(&mut self, node: NodeId, shard: GroupId, rot: Rot) {
        let Rot { range, spared, .. } = &rot;
        self.world.note(format_args!("! n{node} loses {range:?} of shard {shard}, but for {spared} versions"));
        self.world.findings.tally.count("fault: damaged range");
        if self.world.nodes().any(|other| other != node && self.has_lost(other, shard, range)) {
            self.world.findings.tally.count("fault: range damaged on two replicas");
        }
        self.world.history.damage.push((shard, range.clone(), self.is_level(shard)));
        self.world.medium(node).damage_range(shard, rot);
    }

    /// A store that has yet to apply a split has the child's rows.
    fn has_lost(&self, node: NodeId, shard: GroupId, range: &Hole) -> bool {
        let (medium, map) = (self.world.medium(node), self.world.newest_map());
        let own = map.lineage(shard).find(|&it| medium.folder.stores.keys().any(|store| store.group == it));
        medium.damaged_ranges().any(|(of, it)| Some(of) == own && it.overlaps(range))
    }

    /// Whether another replica will keep that range. It may be down, or behind.
    fn leaves_a_sound_copy(&self, node: NodeId, shard: GroupId, range: &Hole) -> bool {
        let (world, map) = (&self.world, self.world.newest_map());
        let has_store = |&id: &NodeId| {
            let medium = world.medium(id);
            medium.folder.stores.keys().any(|store| store.group == shard) && !medium.has_damaged_store()
        };
        map.replicas(shard).iter().all(|id| has_store(id) && !world.is_bad(*id))
            && map.moves.iter().all(|it| it.group != shard)
            && map.replicas(shard).iter().any(|&other| other != node && !self.has_lost(other, shard, range))
    }

    /// Whether no replica has been away of late, and each has every entry that another could be about to trim.
    fn is_level(&self, shard: GroupId) -> bool {
        let world = &self.world;
        let replica = |&node: &NodeId| {
            let is_well = world.timeline.never(Trouble::Node(node), world.now.saturating_sub(SECOND), world.now);
            let mut replicas = world.status(node).filter(|_| is_well && !world.is_bad(node))?.replicas.into_iter();
            replicas.find(|it| it.group == shard && it.is_current && it.waiting.is_none())
        };
        let replicas: Option<Vec<_>> = world.newest_map().replicas(shard).iter().map(replica).collect();
        replicas.is_some_and(|all| all.iter().all(|one| all.iter().all(|other| one.last_index >= other.checkpointed)))
    }

    /// The only sound copy of a range can be on a replica that no log reaches, if the others are damaged after they have
    /// scrubbed for its absence. These are the ranges that the leaders call lost, where that may have been so. Damage that is
    /// older than the absence excuses nothing.
    pub(super) fn lost_ranges(&self) -> Vec<(GroupId, DamagedRange)> {
        let stranded = &self.world.history.stranded;
        let of = |shard| {
            let replicas = self.world.status(self.world.leader(shard)?)?.replicas;
            let ranges = replicas.into_iter().find(|it| it.group == shard)?.integrity.lost_ranges;
            let [early, late] = [true, false].map(|was_level| {
                let is_inherited = |of| self.world.newest_map().lineage(shard).any(|it| it == of);
                let damage = self.world.history.damage.iter().filter(|it| is_inherited(it.0) && it.2 == was_level);
                RangeSet::from_iter(damage.map(|it| it.1.clone()))
            });
            let holes = RangeSet::from_iter(stranded.iter().filter(|it| it.0 == shard).map(|it| it.2.clone()));
            let excused = holes.without(&early.without(&late));
            let is_explained = move |range: &DamagedRange| {
                let mut holes = excused.iter().map(DamagedRange::from);
                let begins_before = |one: &DamagedRange, other: &DamagedRange| Some(&one.start) < other.end.as_ref();
                holes.any(|it| it.contents == range.contents && begins_before(&it, range) && begins_before(range, &it))
            };
            Some(ranges.into_iter().filter(is_explained).map(move |range| (shard, range)))
        };
        BTreeSet::from_iter(stranded.iter().map(|it| it.0)).into_iter().filter_map(of).flatten().collect()
    }

    /// All the keys between the lost rows and those in doubt.
    pub(super) fn sound_ranges(&self, in_doubt: &[Key]) -> Vec<(Key, Option<Key>)> {
        let rows = self.lost_ranges().into_iter().filter(|(_, range)| range.contents == Contents::Rows);
        let lost = rows.filter_map(|(_, it)| Some(Hole { part: Part::Plain, start: it.start, end: it.end? }));
        let lost = RangeSet::from_iter(
            lost.chain(in_doubt.iter().map(|key| Hole { part: Part::Plain, ..Hole::of_key(Space::Rows, key) })),
        );
        let starts = [Key::new()].into_iter().chain(lost.iter().map(|hole| hole.end.clone()));
        let ranges = starts.zip(lost.iter().map(|hole| Some(hole.start.clone())).chain([None]));
        ranges.filter(|(start, end)| end.as_ref() != Some(start)).collect()
    }

    /// Whether a row is in one of the lost ranges. With no key, whether a verdict or a record of the feed is.
    pub(super) fn is_lost(&self, shard: GroupId, key: Option<&Key>) -> bool {
        self.lost_ranges().iter().filter(|(of, _)| *of == shard).any(|(_, range)| match key {
            Some(key) => {
                range.contents == Contents::Rows && range.start <= *key && range.end.as_ref().is_none_or(|it| key < it)
            }
            None => range.contents == Contents::Records,
        })
    }

    /// To be told that something is damaged is right if it is lost.
    pub(super) fn excuse_errors_in_lost_ranges(&mut self) {
        let errors = self.world.history.txns.iter().flat_map(|txn| &txn.errors).map(|(error, _)| error);
        let is_true =
            |error: &&Error| matches!(error, Error::Damaged { shard, key } if self.is_lost(*shard, key.as_ref()));
        let excused = Vec::from_iter(errors.filter(is_true).map(|error| format!(": {error}")));
        let violations = &mut self.world.findings.violations;
        violations.retain(|it| it.promise != Promise::Service || !excused.iter().any(|end| it.evidence.ends_with(end)));
    }

    /// The shards with damage in a store that the map has.
    pub(super) fn rotten_shards(&self) -> Vec<GroupId> {
        let (map, mut shards) = (self.world.newest_map(), Vec::new());
        for node in self.world.nodes() {
            let medium = self.world.medium(node);
            shards.extend(medium.damaged_ranges().map(|(it, _)| it).filter(|&it| map.replicas(it).contains(&node)));
        }
        shards
    }
}
