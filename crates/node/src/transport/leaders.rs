//! Who leads the groups that this node has no replica of, as far as it has heard.

use super::message::Leadership;
use crate::GREETING;
use leasehold_proto::{ClusterMap, GroupId, META, NodeId};
use std::collections::BTreeMap;

/// A hint that has not been repeated for this long gives way to any other.
const HINT_LIFE: u64 = 3 * GREETING;

#[derive(Default)]
pub struct Leaders {
    /// What leaders have said of themselves, and when.
    hints: BTreeMap<GroupId, (Leadership, u64)>,
    /// By the meta leader's word, every other shard is led by its first replica.
    exceptions: BTreeMap<GroupId, Leadership>,
    exceptions_until: u64,
    /// Of each group, however long ago.
    highest_terms: BTreeMap<GroupId, u64>,
}

impl Leaders {
    pub fn of(&self, now: u64, map: &ClusterMap, group: GroupId) -> Option<NodeId> {
        let hint = self.hints.get(&group).filter(|(_, at)| now < at + HINT_LIFE).map(|(hint, _)| hint);
        let informed = now < self.exceptions_until && group != META;
        match self.exceptions.get(&group).filter(|_| informed).into_iter().chain(hint).max_by_key(|it| it.term) {
            Some(known) => Some(known.leader).filter(|&leader| leader != 0),
            None => map.replicas(group).first().copied().filter(|_| informed),
        }
    }

    /// Returns the highest that the group is known to have had.
    pub fn note_term(&mut self, group: GroupId, term: u64) -> u64 {
        *self.highest_terms.entry(group).and_modify(|highest| *highest = term.max(*highest)).or_insert(term)
    }

    /// The map has listed a recovery of the group. Any higher term that was heard is of one that it has not.
    pub fn forget(&mut self, group: GroupId) {
        self.highest_terms.remove(&group);
        self.hints.remove(&group);
    }

    /// Returns whether that is news.
    pub fn hear(&mut self, now: u64, new: Leadership) -> bool {
        if self.hints.get(&new.group).is_some_and(|(old, at)| new.term < old.term && now < at + HINT_LIFE) {
            return false;
        }
        self.hints.insert(new.group, (new, now)).is_none_or(|(old, _)| old.term != new.term)
    }

    /// Returns the shards that it has news of.
    pub fn hear_exceptions(&mut self, now: u64, exceptions: Vec<Leadership>) -> Vec<GroupId> {
        let mut old =
            std::mem::replace(&mut self.exceptions, exceptions.into_iter().map(|it| (it.group, it)).collect());
        self.exceptions_until = now + HINT_LIFE;
        let changed = self.exceptions.values().filter(|&new| old.remove(&new.group) != Some(*new) && new.leader != 0);
        let mut news: Vec<_> = changed.map(|new| new.group).collect();
        news.extend(old.into_keys());
        news
    }

    /// Those that are worth passing on.
    pub fn recent(&self, now: u64) -> impl Iterator<Item = Leadership> {
        self.hints.values().filter(move |(_, at)| now < at + 2 * GREETING).map(|(hint, _)| *hint)
    }

    /// The shards that their first replica is not known to lead. A leader of zero is unknown.
    pub fn exceptions(&self, now: u64, map: &ClusterMap) -> Vec<Leadership> {
        let recent: BTreeMap<_, _> = self.recent(now).map(|hint| (hint.group, hint)).collect();
        let known = |group| recent.get(&group).copied().unwrap_or(Leadership { group, term: 0, leader: 0 });
        (0..)
            .zip(&map.shards)
            .filter_map(|(group, it)| Some(known(group)).filter(|known| known.leader != it[0]))
            .collect()
    }
}
