//! Plans everything again when shards have split.
//!
//! Invariant: between two inputs, every transaction's plans are for the layout of the coordinator's map, and so is each call
//! that it has open to a shard that has split. Only a commit request and a raw call keep an older one, and hear for themselves
//! that it is stale.
//!
//! Ann's lock request for two seats is on its way to their shard, which splits between them. Its answer may be a grant from
//! before the split, or a refusal, which does not show that no earlier copy was granted. So nobody waits for it. The call is
//! closed, both shards count as having been asked, and each is asked again for its own seat.
//!
//! A call to any other shard means the same under both layouts, and stays as it is.

use crate::world::World;
use leasehold_proto::*;

/// The shards that have been born since an earlier layout.
pub(crate) struct Splits {
    /// Each with the shard that had its keys then.
    heirs: Vec<(GroupId, GroupId)>,
}

impl Splits {
    pub fn since(world: &World, layout: Layout) -> Splits {
        let map = &world.router.map;
        Splits { heirs: (layout..map.layout).map(|heir| (heir, map.ancestor(heir, layout))).collect() }
    }

    pub fn parents(&self) -> impl Iterator<Item = GroupId> {
        self.heirs.iter().map(|&(_, parent)| parent)
    }

    pub fn divide(&self, shard: GroupId) -> bool {
        self.parents().any(|parent| parent == shard)
    }

    /// The heirs of the shards that are `chosen`.
    pub fn heirs_of(&self, chosen: impl Fn(GroupId) -> bool) -> Vec<GroupId> {
        self.heirs.iter().filter(|&&(_, parent)| chosen(parent)).map(|&(heir, _)| heir).collect()
    }
}
