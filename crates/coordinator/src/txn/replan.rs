//! What [a split](crate::replan) does to a transaction, apart from its running operation.
//!
//! Invariant: a shard that has got keys from one that the identity has used counts as used too. The split has made the
//! identity its guest, whatever it held.

use super::Transaction;
use super::identity::Identity;
use crate::ops::by_shard;
use crate::replan::Splits;
use crate::router::{Owner, Target};
use crate::world::World;
use leasehold_proto::*;
use std::collections::BTreeMap;

/// What has become of the running operation's calls to the shards that have split.
#[derive(Clone, Copy, Default)]
pub(crate) struct Closed {
    pub any: bool,
    /// Of the one that stood in line, with its shard.
    pub place: Option<(GroupId, Place)>,
}

impl Identity {
    /// Returns the new secondaries.
    fn inherit(&mut self, world: &World, splits: &Splits) -> Vec<GroupId> {
        let primary = self.txn.primary;
        if let Some(hold) = &mut self.resumes {
            let heirs = splits.heirs_of(|parent| parent == primary || hold.secondaries.contains(&parent));
            hold.secondaries.extend(heirs);
        }
        let heirs = splits.heirs_of(|parent| parent == primary || self.secondaries.contains(&parent));
        self.secondaries.extend_from_slice(&heirs);
        heirs.iter().for_each(|&heir| self.implicit_prepares.has_plain_locks(heir));
        let carried = std::mem::take(&mut self.carried).into_iter().flat_map(|(_, writes)| writes);
        self.carried = by_shard(world, carried, |write| &write.key);
        heirs
    }
}

impl Transaction {
    pub fn replan(&mut self, world: &mut World, splits: &Splits) {
        if let Some(detached) = &mut self.unheard.detached {
            detached.inherit(world, splits);
        }
        let (is_ordinary, owner) = (self.terms().is_ordinary(), Owner::Txn(self.handle));
        let Some(identity) = &mut self.identity else { return };
        for heir in identity.inherit(world, splits).into_iter().filter(|_| is_ordinary) {
            world.heartbeats.visit(identity.txn, heir);
        }
        for (id, _) in Vec::from_iter(identity.releases.extract_if(.., |&mut (_, shard)| splits.divide(shard))) {
            let Some((_, Request::Release(release))) = world.router.peek(id) else { continue };
            let divided = divide(world, release);
            world.router.close(id);
            for (shard, release) in divided {
                let id = world.router.open(owner, Target::Leader(shard), Request::Release(release));
                identity.releases.push((id, shard));
            }
        }
    }

    /// Closes the running operation's calls that a split has made stale. Only the primary can say what became of a commit.
    pub fn close_stale_calls(&mut self, world: &mut World, splits: &Splits) -> Closed {
        let mut closed = Closed::default();
        self.calls.retain(|&mut id| {
            let Some((shard, request)) = world.router.peek(id) else { return true };
            if !splits.divide(shard) || !request.depends_on_layout() || matches!(request, Request::Commit(_)) {
                return true;
            }
            let place = if let Request::Lock(lock) = request { lock.place() } else { None };
            closed = Closed { any: true, place: place.map(|place| (shard, place)).or(closed.place) };
            world.router.close(id);
            false
        });
        closed
    }

    /// The other shards of a hold that it has just resumed. They were `saved` under a layout that may be older or newer.
    pub(super) fn shards_of_hold(&mut self, world: &World, mut saved: Vec<GroupId>) -> Vec<GroupId> {
        let primary = self.identity().txn.primary;
        saved.extend(self.held.keys().chain(self.counters.keys()).map(|key| world.shard_of(key)));
        saved.retain(|&shard| shard != primary && world.router.map.born().contains(&shard));
        saved.sort_unstable();
        saved.dedup();
        saved
    }
}

fn divide(world: &World, release: &Release) -> BTreeMap<GroupId, Release> {
    let &Release { txn, seq, ref keys, ref shares, unlock } = release;
    let empty = || Release { txn, seq, keys: Vec::new(), shares: Vec::new(), unlock };
    let mut divided = BTreeMap::new();
    for key in keys {
        divided.entry(world.shard_of(key)).or_insert_with(empty).keys.push(key.clone());
    }
    for share in shares {
        divided.entry(world.shard_of(&share.0)).or_insert_with(empty).shares.push(share.clone());
    }
    divided
}
