//! Judges each store that a node deletes: it must not have had the last copy of a version that its shard has lost.

use super::World;
use crate::check::Promise;
use crate::disk::Files;
use leasehold_machine::rows::Put;
use leasehold_proto::NodeId;

impl World {
    pub(super) fn witness_deletions(&mut self, node: NodeId) {
        let destroyed = std::mem::take(&mut self.medium(node).destroyed);
        for (group, files) in destroyed {
            let was_sound = |put: &Put| files.has(put) && !files.is_rotting(put);
            let lost =
                self.in_every_store(|it| Vec::from_iter(it.lost_versions().filter(|put| was_sound(put)).cloned()));
            if let Some(Put { key, .. }) = lost.into_iter().flatten().find(|put| self.is_lost_everywhere(put)) {
                let what = format!("n{node} has deleted a store of group {group} with the last copy of {key:?}");
                self.findings.broken(Promise::Durable, what);
            }
        }
    }

    fn in_every_store<T>(&self, look: impl Fn(&Files) -> T) -> Vec<T> {
        self.nodes().flat_map(|node| Vec::from_iter(self.medium(node).folder.stores.values().map(&look))).collect()
    }

    /// A replica that has no hole there has dropped it with its history, or at an operator's word.
    fn is_lost_everywhere(&self, put: &Put) -> bool {
        let shard = self.newest_map().shard_of(&put.key);
        let has_hole = |&node: &NodeId| {
            let medium = self.medium(node);
            let mut own = medium.folder.stores.iter().filter(|(id, _)| id.group == shard).peekable();
            own.peek().is_none() || own.any(|(_, files)| files.lacks(put))
        };
        self.newest_map().replicas(shard).iter().all(has_hole) && !self.in_every_store(|it| it.has(put)).contains(&true)
    }
}
