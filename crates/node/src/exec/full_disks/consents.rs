//! A store that has missed a split has the rows of several shards, so it takes each one's leader to let it go.
//!
//! Invariant: a leader's consent counts for one deletion, and no longer than its scrub would.

use crate::io::Io;
use crate::mend::lacks_store;
use leasehold_proto::{GroupId, Layout};
use std::collections::BTreeMap;

/// The shards that got rows of `group` between these layouts, and have no store here yet. `None` if the map is too old to say.
pub(super) fn needed(io: &Io, group: GroupId, old: Layout, new: Layout) -> Option<Vec<GroupId>> {
    let (map, shards) = (&io.map, io.map.shards.len() as Layout);
    let is_heir = |&it: &GroupId| map.ancestor(it, old) == group && map.ancestor(it, new) != group;
    (new <= shards).then(|| (0..shards).filter(is_heir).filter(|&heir| lacks_store(io, heir)).collect())
}

/// By heir. A node's reactors share it.
#[derive(Default)]
pub struct Consents(BTreeMap<GroupId, Consent>);

struct Consent {
    /// Of the old store.
    bytes: u64,
    is_given: bool,
    until: u64,
}

impl Consents {
    /// Returns whether all these have consented. If not, the others are asked until then.
    pub fn take(&mut self, now: u64, heirs: &[GroupId], bytes: u64, until: u64) -> bool {
        self.0.retain(|_, it| now < it.until);
        heirs.iter().for_each(|&heir| _ = self.0.entry(heir).or_insert(Consent { bytes, is_given: false, until }));
        let is_complete = heirs.iter().all(|heir| self.0[heir].is_given);
        self.0.retain(|heir, _| !(is_complete && heirs.contains(heir)));
        is_complete
    }

    /// The bytes that wait for its consent.
    pub fn awaited(&self, now: u64, heir: GroupId) -> u64 {
        self.0.get(&heir).filter(|it| !it.is_given && now < it.until).map_or(0, |it| it.bytes)
    }

    pub fn give(&mut self, heir: GroupId) {
        self.0.entry(heir).and_modify(|it| it.is_given = true);
    }
}
