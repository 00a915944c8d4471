//! Who leads the groups that this node has no replica of, as far as it has heard.

use super::message::Leadership;
use crate::node::GREETING;
use leasehold_proto::{GroupId, NodeId};
use std::collections::BTreeMap;

/// A hint that has not been repeated for this long gives way to any other.
const HINT_LIFE: u64 = 3 * GREETING;

/// Each hint, and when it was heard.
#[derive(Default)]
pub struct Leaders(BTreeMap<GroupId, (Leadership, u64)>);

impl Leaders {
    pub fn of(&self, now: u64, group: GroupId) -> Option<NodeId> {
        self.0.get(&group).filter(|(_, at)| now < at + HINT_LIFE).map(|(hint, _)| hint.leader)
    }

    /// Returns whether that is news.
    pub fn hear(&mut self, now: u64, new: Leadership) -> bool {
        if self.0.get(&new.group).is_some_and(|(old, at)| new.term < old.term && now < at + HINT_LIFE) {
            return false;
        }
        self.0.insert(new.group, (new, now)).is_none_or(|(old, _)| old.term != new.term)
    }

    /// Those that are worth passing on.
    pub fn recent(&self, now: u64) -> impl Iterator<Item = Leadership> {
        self.0.values().filter(move |(_, at)| now < at + 2 * GREETING).map(|(hint, _)| *hint)
    }
}
