//! The faults of a run on a timeline, which tells the checks when a timed promise applied.

use crate::time::{MS, Micros, NEVER};
use leasehold_proto::{ClusterMap, GroupId, NodeId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// The node is down, paused, stalled, cut off from some of its peers, or still catching up.
    Node(NodeId),
    /// Messages between this coordinator and this node are lost, one way or both.
    Link(usize, NodeId),
    /// The coordinator is dead, paused, or has no round trip with any node.
    Silent(usize),
    /// The coordinator's clock jumps, which ends its waits early and has no say in any promise.
    Jump(usize),
    /// The network loses or delays messages.
    Noise,
}

#[derive(Clone, Copy, Debug)]
pub struct Spell {
    pub trouble: Trouble,
    pub from: Micros,
    pub until: Micros,
}

/// How long a node is given to find its peers and catch up after a fault has ended.
pub const RECOVERY: Micros = 1_000 * MS;

#[derive(Default)]
pub struct Timeline {
    pub spells: Vec<Spell>,
    /// Every node that has ever had a replica of the group.
    hosts: BTreeMap<GroupId, BTreeSet<NodeId>>,
}

impl Timeline {
    /// Returns how many of the map's replicas are new.
    pub fn place(&mut self, map: &ClusterMap) -> usize {
        let replicas = map.groups().flat_map(|group| map.replicas(group).iter().map(move |&node| (group, node)));
        replicas.filter(|&(group, node)| self.hosts.entry(group).or_default().insert(node)).count()
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.hosts.keys().copied()
    }

    pub fn begin(&mut self, trouble: Trouble, now: Micros) {
        self.spells.push(Spell { trouble, from: now, until: NEVER });
    }

    /// Ends the oldest spell of this trouble that still lasts.
    pub fn end(&mut self, trouble: Trouble, until: Micros) {
        if let Some(spell) = self.spells.iter_mut().find(|spell| spell.trouble == trouble && spell.until == NEVER) {
            spell.until = until;
        }
    }

    pub fn has(&self, trouble: Trouble, at: Micros) -> bool {
        self.spells.iter().any(|spell| spell.trouble == trouble && (spell.from..spell.until).contains(&at))
    }

    pub fn began(&self, trouble: Trouble, from: Micros, until: Micros) -> bool {
        self.spells.iter().any(|spell| spell.trouble == trouble && (from..=until).contains(&spell.from))
    }

    /// Whether `holds` is true at every moment of `from..=until`.
    fn always(&self, from: Micros, until: Micros, holds: impl Fn(Micros) -> bool) -> bool {
        // Things only get worse when a spell begins.
        let onsets = self.spells.iter().map(|spell| spell.from).filter(|at| (from..=until).contains(at));
        onsets.chain([from]).all(holds)
    }

    fn majority_at(&self, group: GroupId, at: Micros) -> bool {
        let troubled = self.hosts[&group].iter().filter(|&&node| self.has(Trouble::Node(node), at));
        troubled.count() <= 1 && !self.has(Trouble::Noise, at)
    }

    /// Whether the group had a majority on a timely network all the while.
    pub fn majority(&self, group: GroupId, from: Micros, until: Micros) -> bool {
        self.always(from, until, |at| self.majority_at(group, at))
    }

    /// Whether the coordinator had a round trip with a member of that majority all the while.
    pub fn reached(&self, app: usize, group: GroupId, from: Micros, until: Micros) -> bool {
        let hosts = &self.hosts[&group];
        self.always(from, until, |at| {
            let closed = |&&node: &&NodeId| self.has(Trouble::Node(node), at) || self.has(Trouble::Link(app, node), at);
            // Of a group that has moved, any three may have been the members.
            self.majority_at(group, at)
                && !self.has(Trouble::Silent(app), at)
                && hosts.iter().filter(closed).count() < 3
        })
    }

    /// How many faults struck the group in `from..=until`.
    pub fn failures(&self, group: GroupId, from: Micros, until: Micros) -> usize {
        let strikes = |spell: &&Spell| matches!(spell.trouble, Trouble::Node(it) if self.hosts[&group].contains(&it));
        self.spells.iter().filter(strikes).filter(|spell| (from..=until).contains(&spell.from)).count()
    }

    /// The spells in which this coordinator was silent.
    pub fn silences(&self, app: usize) -> impl Iterator<Item = &Spell> {
        self.spells.iter().filter(move |spell| spell.trouble == Trouble::Silent(app))
    }
}
