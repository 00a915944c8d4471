//! Learns of splits.
//!
//! Invariant: the map's layout counts only shards that are known to have been born, and falls only if a recovery has lost them.
//!
//! A node's map lists a child long before its birth, and calls it born only some time after. So any word from the child, or
//! a node's about it, raises the layout in this copy of the map, as soon as that lists the child. To raise it early could lose
//! a write: a commit would carry values for the child, and the parent would not be given them.

use super::{OWN_ID, Route, Router, TICK, Target};
use leasehold_proto::wire::Lane;
use leasehold_proto::*;
use std::sync::Arc;

/// The layout that a notice proves to have been reached.
fn proven_layout(notice: &Notice) -> Layout {
    let group = match *notice {
        Notice::Reply(Reply { response: Response::Moved { layout }, .. }) => return layout,
        // A node with no replica of the group names no term.
        Notice::Reply(Reply { term: 0, .. }) | Notice::Leader { term: 0, .. } => META,
        Notice::Reply(Reply { group, .. })
        | Notice::Leader { group, .. }
        | Notice::Successor { group, .. }
        | Notice::Wanted { group, .. }
        | Notice::Written { group, .. }
        | Notice::Awaited { group, .. }
        | Notice::Errand(Errand { from: group, .. }) => group,
        // Another client has chosen the primary that the first names, and may have chosen a child that is only planned.
        Notice::Superseded(_) | Notice::Committed | Notice::SplitPlanned { .. } => META,
    };
    layout_with(group)
}

/// The first layout that has the group.
pub(super) fn layout_with(group: GroupId) -> Layout {
    if group == META { 0 } else { group + 1 }
}

impl Router {
    /// It comes before anything else is made of the notice.
    pub fn hear_of_splits(&mut self, from: NodeId, notice: &Notice) {
        if let Notice::Reply(Reply { response: Response::Map(Some(map)), .. }) = notice {
            return self.adopt_map(map);
        }
        let layout = proven_layout(notice);
        if layout <= self.map.layout {
            return;
        }
        let is_news = layout > self.heard_layout;
        self.raise_layout(layout);
        if layout > self.map.layout && (is_news || self.now - self.map_asked_at >= TICK) {
            self.map_asked_at = self.now;
            self.send(from, Lane::Work, Call::new(OWN_ID, META, Request::Map));
        }
    }

    /// As far as the map lists the shards. The rest follows with a newer map.
    pub(super) fn raise_layout(&mut self, layout: Layout) {
        self.heard_layout = self.heard_layout.max(layout);
        for child in self.map.layout..self.heard_layout.min(self.map.shards.len() as Layout) {
            Arc::make_mut(&mut self.map).layout = child + 1;
            let parent = self.map.parent(child).expect("only a split adds a shard");
            // A child's first leader is its parent's.
            let (Route { leader, via, .. }, replicas) = (&self.routes[parent as usize], self.map.replicas(child));
            if self.routes[child as usize].term == 0 && replicas.contains(leader) && replicas.contains(via) {
                (self.routes[child as usize].leader, self.routes[child as usize].via) = (*leader, *via);
            }
        }
    }

    /// For the shards that a new map adds.
    pub(super) fn add_routes(&mut self) {
        let known = self.routes.len() - 2;
        self.routes.splice(known..known, self.map.shards[known..].iter().map(|replicas| Route::new(replicas[0])));
        self.throttle.resize(self.map.shards.len());
    }

    /// What is left of its splits, if `map` is newer and lacks some. Only a recovery of the meta group makes such a map.
    pub fn surviving_layout(&self, map: &ClusterMap) -> Option<Layout> {
        let is_ours = self.recognises(map) && map.founders() == self.map.founders();
        let layout = (is_ours && map.epoch > self.map.epoch && map.is_valid()).then(|| self.map.common_layout(map))?;
        ((layout as usize) < self.map.shards.len()).then_some(layout)
    }

    /// Their numbers may be used again, for other shards.
    pub fn forget_splits_after(&mut self, layout: Layout) {
        self.wake_paths(|_, _| true);
        let lost = layout..self.map.shards.len() as GroupId;
        let calls = self.calls.iter().filter(|(_, call)| call.layout > layout || lost.contains(&call.target.group()));
        Vec::from_iter(calls.map(|(&id, _)| id)).into_iter().for_each(|id| self.close(id));
        self.routes.drain(lost.start as usize..lost.end as usize);
        self.throttle.resize(layout as usize);
        Arc::make_mut(&mut self.map).forget_splits_after(layout);
        self.heard_layout = self.map.layout;
    }

    /// An open call's shard and request.
    pub fn peek(&self, id: u64) -> Option<(GroupId, &Request)> {
        let call = self.calls.get(&id).map(Box::as_ref).or_else(|| self.waiters.get(id))?;
        Some((call.target.group(), &call.request))
    }

    /// Repeats the calls that were refused as moved before the map could say where.
    pub fn repeat_moved(&mut self, parent: GroupId) {
        self.send_waiting(Target::Leader(parent));
    }
}
