//! The recoveries that a cluster has been through.
//!
//! Invariant: two processes work together only while their maps list the same recoveries.
//!
//! The disks that a recovery gave up can be a majority, and cannot tell it from a cut. But a recovered group serves only once the
//! map lists it, and every call, reply and message between nodes carries the list's [`Digest`]. So whoever has missed a recovery
//! gets nothing but the map from those who have not, and gives them nothing else.
//!
//! The meta group orders the shards' recoveries. Its own are ordered by descent, and by no clock: a map follows another only if
//! it lists all of that one's. If neither does, they belong to two clusters.

use super::ClusterMap;
use crate::format::Since;
use crate::{GroupId, META, Request};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Of a map's [`Recoveries`]. It is zero until the first.
pub type Digest = Since<8, u64>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovered {
    pub group: GroupId,
    /// Of the leader that had it listed. The group has committed an entry of this term.
    pub term: u64,
    pub kind: RecoveryKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryKind {
    /// Nothing was given up. Only the meta group's are listed.
    Intact,
    /// A shard's, or one of the meta group after which 0.5.0 kept the cluster's name.
    Unsafe,
    /// An unsafe one of the meta group. It gives the cluster a new name.
    Renaming,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recoveries {
    /// The oldest first.
    list: Vec<Recovered>,
    digest: u64,
}

impl Recoveries {
    pub fn push(&mut self, recovery: Recovered) {
        let Recovered { group, term, kind } = recovery;
        let words = [group.into(), term, kind as u64].map(u64::to_le_bytes);
        self.digest = xxh3_64_with_seed(words.as_flattened(), self.digest);
        self.list.push(recovery);
    }

    pub(super) fn is_valid(&self) -> bool {
        self.list.iter().all(|it| it.term < 1 << 62)
    }

    /// The oldest first.
    pub fn of(&self, group: GroupId) -> impl DoubleEndedIterator<Item = &Recovered> {
        self.list.iter().filter(move |it| it.group == group)
    }

    /// Zero if the group has had none.
    pub fn last_term(&self, group: GroupId) -> u64 {
        self.of(group).next_back().map_or(0, |it| it.term)
    }

    /// Those that `earlier` lacks.
    pub fn since<'a>(&'a self, earlier: &Recoveries) -> &'a [Recovered] {
        &self.list[self.list.iter().zip(&earlier.list).take_while(|(own, other)| own == other).count()..]
    }
}

impl ClusterMap {
    pub fn digest(&self) -> Digest {
        Since(self.recoveries.0.digest)
    }

    /// Whether it is of that map's cluster, and has every recovery of the meta group that that one has.
    pub fn descends_from(&self, other: &ClusterMap) -> bool {
        let mut own = self.recoveries.0.of(META);
        self.cluster == other.cluster && other.recoveries.0.of(META).all(|it| own.next() == Some(it))
    }

    /// Whether the holder of that map may take this one.
    pub fn succeeds(&self, other: &ClusterMap) -> bool {
        self.epoch > other.epoch && self.descends_from(other)
    }
}

impl Request {
    /// Whether a node answers it although the caller's map lists other recoveries.
    pub fn is_for_strangers(&self) -> bool {
        matches!(self, Request::Map | Request::Status | Request::Echo(_) | Request::Command(_))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn map(epoch: u64, recoveries: &[(GroupId, u64)]) -> ClusterMap {
        let mut map = ClusterMap { epoch, ..ClusterMap::new(1, vec![("a:1".into(), String::new())], 2, 1, 0).unwrap() };
        for &(group, term) in recoveries {
            map.recoveries.0.push(Recovered { group, term, kind: RecoveryKind::Unsafe });
        }
        map
    }

    #[test]
    fn only_the_meta_groups_recoveries_decide_which_map_follows_which() {
        let (first, second, rival) = (map(2, &[(META, 9)]), map(3, &[(META, 9), (META, 20)]), map(9, &[(META, 30)]));
        assert!(second.succeeds(&first) && !first.succeeds(&second));
        assert!(!rival.succeeds(&first) && !first.succeeds(&rival) && !map(9, &[]).succeeds(&first));
        assert!(first.succeeds(&map(1, &[(0, 40)])), "a shard's entry may be among those that were given up");
    }

    #[test]
    fn lists_that_differ_have_different_digests() {
        let lists = [&[][..], &[(0, 9)], &[(1, 9)], &[(0, 8)], &[(0, 9), (1, 9)], &[(1, 9), (0, 9)]];
        let digests = std::collections::BTreeSet::from_iter(lists.map(|list| map(1, list).digest().0));
        assert_eq!((digests.len(), digests.first()), (lists.len(), Some(&0)));
    }
}
