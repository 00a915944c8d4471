//! Which shard had a key, before and after each split.
//!
//! Invariant: a shard only ever loses slots, and loses them to a shard with the next number.
//!
//! So the newest map tells every earlier layout too. A slot's owner then is the first of its owner now, that one's parent and
//! so on, that had been born.

use super::{ClusterMap, SLOTS, slot};
use crate::GroupId;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// How many shards have been born. Any number up to the founders', such as zero, means the layout before the first split.
pub type Layout = u32;

/// The keys that a shard has under one layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Portion {
    pub shard: GroupId,
    pub layout: Layout,
}

/// A set of slots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slots(Vec<u64>);

impl Slots {
    pub fn contains(&self, slot: usize) -> bool {
        self.0.get(slot / 64).is_some_and(|word| word >> (slot % 64) & 1 == 1)
    }

    pub fn has_key(&self, key: &[u8]) -> bool {
        self.contains(slot(key))
    }

    pub fn iter(&self) -> impl Iterator<Item = usize> {
        (0..SLOTS).filter(|&slot| self.contains(slot))
    }
}

impl FromIterator<usize> for Slots {
    fn from_iter<I: IntoIterator<Item = usize>>(slots: I) -> Slots {
        let mut words = vec![0; SLOTS / 64];
        slots.into_iter().for_each(|slot| words[slot / 64] |= 1 << (slot % 64));
        Slots(words)
    }
}

impl ClusterMap {
    /// How many shards the cluster was created with.
    pub fn founders(&self) -> Layout {
        self.shards.len().saturating_sub(self.parents.len()) as Layout
    }

    /// All keys.
    pub fn portions(&self) -> Vec<Portion> {
        self.born().map(|shard| Portion { shard, layout: self.layout }).collect()
    }

    /// The shards that are known to serve.
    pub fn born(&self) -> Range<GroupId> {
        0..self.layout
    }

    /// The child of the split that is under way. It may have been born already.
    pub fn planned(&self) -> Option<GroupId> {
        ((self.layout as usize) < self.shards.len()).then_some(self.layout)
    }

    /// The shard that `shard` was split off.
    pub fn parent(&self, shard: GroupId) -> Option<GroupId> {
        self.parents.get(shard.checked_sub(self.founders())? as usize).copied()
    }

    /// The shard itself, then its parent, and so on.
    pub fn lineage(&self, shard: GroupId) -> impl Iterator<Item = GroupId> {
        std::iter::successors(Some(shard), |&shard| self.parent(shard))
    }

    /// The shard that had the slots of `shard` under `layout`.
    pub fn ancestor(&self, mut shard: GroupId, layout: Layout) -> GroupId {
        while shard >= layout
            && let Some(parent) = self.parent(shard)
        {
            shard = parent;
        }
        shard
    }

    /// The shards that were split off `shard` itself, between these layouts.
    pub fn children(&self, shard: GroupId, layouts: Range<Layout>) -> impl Iterator<Item = GroupId> {
        self.born_between(layouts).filter(move |&child| self.parent(child) == Some(shard))
    }

    fn born_between(&self, layouts: Range<Layout>) -> Range<GroupId> {
        layouts.start.max(self.founders())..layouts.end.min(self.shards.len() as Layout)
    }

    /// The shards that have got slots which `shard` had under the layout `layouts.start`, until `layouts.end`.
    pub fn heirs(&self, shard: GroupId, layouts: Range<Layout>) -> impl Iterator<Item = GroupId> {
        self.born_between(layouts.clone()).filter(move |&heir| self.ancestor(heir, layouts.start) == shard)
    }

    /// The shard of `key` under `layout`, which is at most the number of shards that this map lists.
    pub fn owner(&self, key: &[u8], layout: Layout) -> GroupId {
        self.ancestor(self.slots[slot(key)], layout)
    }

    pub fn slots_of(&self, shard: GroupId, layout: Layout) -> Slots {
        (0..SLOTS).filter(|&slot| self.ancestor(self.slots[slot], layout) == shard).collect()
    }

    /// How many slots each shard has, once a planned split is done.
    pub fn widths(&self) -> Vec<usize> {
        let mut widths = vec![0; self.shards.len()];
        self.slots.iter().for_each(|&shard| widths[shard as usize] += 1);
        widths
    }

    /// Lists a child that is to get these slots of `parent`, on the same nodes.
    pub fn plan_split(&mut self, parent: GroupId, slots: impl IntoIterator<Item = usize>) {
        let child = self.shards.len() as GroupId;
        slots.into_iter().for_each(|slot| self.slots[slot] = child);
        self.shards.push(self.shards[parent as usize].clone());
        self.parents.push(parent);
    }

    /// The last layout, born or planned, that means the same in both maps. They must have the same founders.
    pub fn common_layout(&self, other: &ClusterMap) -> Layout {
        let alike = self.parents.iter().zip(&other.parents).take_while(|(own, other)| own == other).count();
        let mut layout = self.founders() + alike as Layout;
        for (&own, &others) in self.slots.iter().zip(&other.slots) {
            while layout > self.founders() && self.ancestor(own, layout) != other.ancestor(others, layout) {
                layout -= 1;
            }
        }
        layout
    }

    /// Gives the slots of all later shards back to those that had them under `layout`.
    pub fn forget_splits_after(&mut self, layout: Layout) {
        (0..SLOTS).for_each(|slot| self.slots[slot] = self.ancestor(self.slots[slot], layout));
        self.parents.truncate((layout - self.founders()) as usize);
        self.shards.truncate(layout as usize);
        self.layout = self.layout.min(layout);
    }

    pub(super) fn has_valid_layout(&self) -> bool {
        let shards = self.shards.len() as Layout;
        self.parents.len() < self.shards.len()
            && (self.founders().max(shards - 1)..=shards).contains(&self.layout)
            && (self.founders()..).zip(&self.parents).all(|(child, &parent)| parent < child)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_map_tells_every_earlier_layout() {
        let mut map = ClusterMap::new(1, vec![("a:1".into(), String::new())], 2, 1, 0).unwrap();
        let keys = Vec::from_iter((0..500).map(|number| format!("key/{number}").into_bytes()));
        let owners = |map: &ClusterMap, layout| Vec::from_iter(keys.iter().map(|key| map.owner(key, layout)));
        let mut then = vec![owners(&map, 2)];
        for parent in [1, 2, 0, 1] {
            let half = Vec::from_iter(map.slots_of(parent, map.layout).iter().step_by(2));
            map.plan_split(parent, half);
            assert!(map.is_valid() && map.planned() == Some(map.layout));
            assert!(keys.iter().map(|key| map.shard_of(key)).eq(then[then.len() - 1].clone()), "a plan moves no key");
            map.layout += 1;
            then.push(Vec::from_iter(keys.iter().map(|key| map.slots[slot(key)])));
        }
        assert_eq!(Vec::from_iter((2..=6).map(|layout| owners(&map, layout))), then);
        assert_eq!(owners(&map, 0), then[0]);
        assert_eq!(Vec::from_iter(map.lineage(3)), [3, 2, 1]);
        assert_eq!(Vec::from_iter(map.heirs(1, 0..6)), [2, 3, 5]);
        assert_eq!(Vec::from_iter(map.heirs(1, 3..6)), [5]);
        assert_eq!(Vec::from_iter(map.heirs(2, 3..4)), [3]);

        for broken in [ClusterMap { layout: 4, ..map.clone() }, ClusterMap { parents: vec![1, 3, 0, 1], ..map }] {
            assert!(!broken.is_valid());
        }
    }
}
