//! The faults of a run on a timeline, which tells the checks when a timed promise applied.

mod bonds;

use crate::time::{MS, Micros, NEVER};
use leasehold_proto::limits::heartbeat_interval_ms;
use leasehold_proto::{ClusterMap, GroupId, NodeId};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Trouble {
    /// The node is down, paused, stalled, sick, cut off from some of its peers, or still catching up.
    Node(NodeId),
    /// Its processor, disk or network is slow by some tens of milliseconds. This and the next two end with their fault.
    Slow(NodeId),
    /// Its link has a queue, in which a heartbeat's answer waits for less than a fifth of any lease.
    Congested(NodeId),
    /// Its log or its stores make no progress. It still notes heartbeats.
    Stalled(NodeId),
    /// The node begins to lead the group.
    Elected(GroupId, NodeId),
    /// A peer is cut off from the node, which may itself be well.
    Shunned(NodeId),
    /// The node is down or paused. Unlike [`Trouble::Node`], this and the next two end with their fault.
    Stopped(NodeId),
    /// The same, and it keeps its disk and its clock.
    Interrupted(NodeId),
    /// No message of the first node reaches the second.
    Severed(NodeId, NodeId),
    /// A link of the node that loses large packets first loses work of the reactor that has this group.
    LostWork(NodeId, GroupId),
    /// The queue of a congested node has first grown too long for a leader. That is no second failure.
    Filled(NodeId),
    /// Messages between this coordinator and this node are lost, one way or both.
    Link(usize, NodeId),
    /// The coordinator is dead, paused, or has no round trip with any node.
    Silent(usize),
    /// The coordinator's clock jumps, which ends its waits early and has no say in any promise.
    Jump(usize),
    /// The node's clock stands still.
    Frozen(NodeId),
    /// The node has lost its lease clocks with its machine, now or earlier.
    Boot(NodeId),
    /// A node's clock has jumped ahead. From then on only the promises that need no clock are judged.
    Leap,
    /// A node refuses new work.
    Overload,
    /// The node's disk is full, or was a moment ago.
    FullDisk(NodeId),
    /// The network is slow, or loses, delays or repeats messages. Only the two below excuse P4 and P5.
    Noise,
    /// It has lost or delayed a heartbeat of this coordinator for this shard, a replica's copy of one, or an answer.
    Missed(usize, GroupId),
    /// Likewise for any other message that a node sent another for this group.
    Mishap(GroupId),
    /// Every disk is so slow that two elections can take longer than P4 allows for all.
    SlowDisks,
    /// A leader of the group steps down, for whatever reason.
    SteppedDown(GroupId),
}

#[derive(Clone, Copy, Debug)]
pub struct Spell {
    pub from: Micros,
    pub until: Micros,
}

/// How long a node is given to find its peers and catch up after a fault has ended.
pub const RECOVERY: Micros = 1_000 * MS;

/// For how long all of a shard's replicas may stop, so that it reads heartbeats again within the lease less one interval.
pub fn longest_standstill(lease_ms: u32) -> Micros {
    Micros::from(lease_ms).saturating_sub(heartbeat_interval_ms(lease_ms) + 100) * MS
}

#[derive(Clone, Default)]
pub struct Timeline {
    spells: FxHashMap<Trouble, Vec<Spell>>,
    /// The beginning of each spell, until a driver takes them.
    pub onsets: Vec<(Trouble, Micros)>,
    /// Every node that has ever had a replica of the group.
    hosts: BTreeMap<GroupId, BTreeSet<NodeId>>,
    /// When each first had it.
    placed_at: FxHashMap<(GroupId, NodeId), Micros>,
    bonds: Vec<bonds::Bond>,
    /// The round trip between the farthest zones.
    distance: Micros,
}

impl Timeline {
    pub fn new(distance: Micros) -> Timeline {
        Timeline { distance, ..Timeline::default() }
    }

    /// The same faults, with a node that has only this sickness counted as well.
    pub fn overlooking(&self, sickness: fn(NodeId) -> Trouble) -> Timeline {
        let mut strict = self.clone();
        for &node in BTreeSet::from_iter(self.hosts.values().flatten()) {
            // Spells that overlap end in the order in which they began, whatever their faults.
            let spells = self.spells(Trouble::Node(node)).iter();
            let (mut starts, mut ends): (Vec<_>, Vec<_>) = spells.map(|it| (it.from, it.until)).unzip();
            ends.sort_unstable();
            for sick in self.spells(sickness(node)) {
                starts.extract_if(.., |from| *from == sick.from).next();
                ends.extract_if(.., |until| *until >= sick.until.saturating_add(RECOVERY)).next();
            }
            let rest = starts.into_iter().zip(ends).map(|(from, until)| Spell { from, until });
            strict.spells.insert(Trouble::Node(node), rest.collect());
        }
        strict
    }

    /// Returns how many of the map's replicas are new.
    pub fn place(&mut self, map: &ClusterMap, now: Micros) -> usize {
        let replicas = map.groups().flat_map(|group| map.replicas(group).iter().map(move |&node| (group, node)));
        let new = replicas.filter(|&(group, node)| self.hosts.entry(group).or_default().insert(node));
        new.inspect(|&replica| _ = self.placed_at.insert(replica, now)).count()
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.hosts.keys().copied()
    }

    /// The nodes that have ever had a replica of the group.
    pub fn hosts(&self, group: GroupId) -> impl Iterator<Item = NodeId> {
        self.hosts[&group].iter().copied()
    }

    /// Those that have had one by then.
    fn hosts_by(&self, group: GroupId, until: Micros) -> impl Iterator<Item = NodeId> {
        self.hosts(group).filter(move |&node| self.placed_at.get(&(group, node)).is_none_or(|&at| at <= until))
    }

    /// Since when congestion or stalls may have kept a verdict of the group from its majority, if that was applied `at` this time.
    pub fn held_up_since(&self, group: GroupId, at: Micros) -> Micros {
        let (mut since, hosts) = (at, || self.hosts_by(group, at));
        loop {
            let before = since.saturating_sub(RECOVERY);
            let onset =
                |trouble| self.spells(trouble).iter().find(|it| it.from < since && before < it.until).map(|it| it.from);
            let slowed = |node| onset(Trouble::Congested(node)).max(onset(Trouble::Stalled(node)));
            let is_out = |&node: &NodeId| slowed(node).or(onset(Trouble::Node(node))).is_some();
            match hosts().filter_map(slowed).max() {
                Some(from) if hosts().filter(is_out).count() > 1 => since = from,
                _ => return since,
            }
        }
    }

    pub fn begin(&mut self, trouble: Trouble, now: Micros) {
        self.add(trouble, Spell { from: now, until: NEVER });
    }

    pub fn add(&mut self, trouble: Trouble, spell: Spell) {
        self.spells.entry(trouble).or_default().push(spell);
        self.onsets.push((trouble, spell.from));
    }

    /// Ends the oldest spell of this trouble that still lasts.
    pub fn end(&mut self, trouble: Trouble, until: Micros) {
        if let Some(spell) = self.spells.entry(trouble).or_default().iter_mut().find(|spell| spell.until == NEVER) {
            spell.until = until;
        }
    }

    pub fn spells(&self, trouble: Trouble) -> &[Spell] {
        self.spells.get(&trouble).map_or(&[], Vec::as_slice)
    }

    pub fn has(&self, trouble: Trouble, at: Micros) -> bool {
        self.spells(trouble).iter().any(|spell| (spell.from..spell.until).contains(&at))
    }

    /// When spells of this trouble began in `from..=until`.
    pub fn began(&self, trouble: Trouble, from: Micros, until: Micros) -> impl Iterator<Item = Micros> {
        self.spells(trouble).iter().map(|spell| spell.from).filter(move |at| (from..=until).contains(at))
    }

    /// When faults struck the group in `from..=until`.
    pub fn failures(&self, group: GroupId, from: Micros, until: Micros) -> impl Iterator<Item = Micros> {
        let troubles =
            self.hosts[&group].iter().flat_map(move |&node| [Trouble::Node(node), Trouble::LostWork(node, group)]);
        troubles.flat_map(move |trouble| self.began(trouble, from, until))
    }

    /// How many of those struck its leader, or a node that was elected in spite of them.
    pub fn lost_leaders(&self, group: GroupId, from: Micros, until: Micros) -> usize {
        let elections = |node, from, until| self.began(Trouble::Elected(group, node), from, until);
        let leader = |at| self.hosts(group).max_by_key(|&node| elections(node, 0, at).max());
        let losses = |node| {
            let spells = [Trouble::Node(node), Trouble::LostWork(node, group)].map(|trouble| self.spells(trouble));
            let led = |it: &&Spell| {
                leader(it.from) == Some(node) || elections(node, it.from, it.until.min(until)).next().is_some()
            };
            spells.into_iter().flatten().filter(|it| (from..=until).contains(&it.from)).filter(led).count()
        };
        self.hosts(group).map(losses).sum()
    }

    /// Whether every clock of the group ran all the while.
    pub fn clocks_ran(&self, group: GroupId, from: Micros, until: Micros) -> bool {
        self.hosts[&group].iter().all(|&node| self.never(Trouble::Frozen(node), from, until))
    }

    /// Whether every replica of the group has had its lease clock up to then.
    pub fn kept_clocks(&self, group: GroupId, until: Micros) -> bool {
        let boots = self.hosts[&group].iter().map(|&node| Trouble::Boot(node));
        // A replica that has moved in may have heard no reading yet.
        self.hosts_by(group, until).count() <= 3
            && boots.chain([Trouble::Leap]).all(|trouble| self.never(trouble, 0, until))
    }

    pub fn never(&self, trouble: Trouble, from: Micros, until: Micros) -> bool {
        self.spells(trouble).iter().all(|spell| spell.until <= from || until < spell.from)
    }

    /// Whether the group had a majority on a timely network all the while.
    pub fn majority(&self, group: GroupId, from: Micros, until: Micros) -> bool {
        self.never(Trouble::Noise, from, until) && self.majority_ran(group, from, until)
    }

    /// Likewise, whatever the noise. Things only get worse when a spell begins, so those moments are enough to look at.
    pub fn majority_ran(&self, group: GroupId, from: Micros, until: Micros) -> bool {
        let is_out = |node, at| self.has(Trouble::Node(node), at) || self.must_be_ignored(group, node, at);
        let troubled = |at| self.hosts_by(group, until).filter(|&node| is_out(node, at)).count();
        self.never(Trouble::Leap, from, until)
            && self.failures(group, from, until).chain([from]).all(|at| troubled(at) <= 1)
    }

    /// Whether the coordinator had a way to one replica that nothing was wrong with, whatever became of the others.
    pub fn reached_one(&self, app: usize, group: GroupId, from: Micros, until: Micros) -> bool {
        let never = |troubles: &[Trouble]| troubles.iter().all(|&trouble| self.never(trouble, from, until));
        let is_open = |node| never(&[Trouble::Node(node), Trouble::Shunned(node), Trouble::Link(app, node)]);
        never(&[Trouble::Silent(app), Trouble::Leap])
            && self.hosts_by(group, until).count() <= 3
            && self.hosts_by(group, until).any(is_open)
    }

    /// Likewise, if that replica was interrupted once for no longer than `gap`, and no way of the coordinator's was cut.
    pub fn reached_one_but_for(&self, gap: Micros, app: usize, group: GroupId, from: Micros, until: Micros) -> bool {
        let during = |trouble| self.spells(trouble).iter().filter(|it| from < it.until && it.from <= until);
        let is_open = |node| {
            let is_brief = |it: &Spell| {
                let mut interruptions = self.spells(Trouble::Interrupted(node)).iter();
                interruptions.any(|same| same.from == it.from && same.until - same.from <= gap)
            };
            matches!(Vec::from_iter(during(Trouble::Node(node)))[..], [only] if is_brief(only))
                && self.never(Trouble::Shunned(node), from, until)
        };
        let cuts = self.hosts(group).map(|node| Trouble::Link(app, node));
        cuts.chain([Trouble::Silent(app), Trouble::Leap, Trouble::Noise]).all(|it| self.never(it, from, until))
            && self.hosts_by(group, until).count() <= 3
            && self.hosts_by(group, until).any(is_open)
    }

    /// Whether the coordinator had a round trip with a member of that majority all the while.
    pub fn reached(&self, app: usize, group: GroupId, from: Micros, until: Micros) -> bool {
        self.never(Trouble::Noise, from, until) && self.had_way(app, group, from, until)
    }

    /// Likewise, whatever the noise.
    pub fn had_way(&self, app: usize, group: GroupId, from: Micros, until: Micros) -> bool {
        let hosts = Vec::from_iter(self.hosts_by(group, until));
        let is_closed = |node, at| self.has(Trouble::Node(node), at) || self.has(Trouble::Link(app, node), at);
        let cuts = hosts.iter().flat_map(|&node| self.began(Trouble::Link(app, node), from, until));
        let mut moments = self.failures(group, from, until).chain(cuts).chain([from]);
        // Of a group that has moved, any three may have been the members.
        self.never(Trouble::Silent(app), from, until)
            && self.majority_ran(group, from, until)
            && moments.all(|at| hosts.iter().filter(|&&node| is_closed(node, at)).count() < 3)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::SECOND;

    /// One shard on three nodes. Times are in seconds.
    fn timeline(spells: &[(Trouble, Micros, Micros)]) -> Timeline {
        let mut timeline = Timeline { hosts: [(0, [1, 2, 3].into())].into(), ..Timeline::default() };
        spells
            .iter()
            .for_each(|&(it, from, until)| timeline.add(it, Spell { from: from * SECOND, until: until * SECOND }));
        timeline
    }

    /// Node 1 is slow from 10 s to 30 s, and down from 20 s to 21 s.
    #[test]
    fn a_slow_node_is_part_of_a_majority_except_during_its_other_faults() {
        use Trouble::*;
        let lenient = timeline(&[(Node(2), 0, 40), (Slow(1), 10, 30), (Node(1), 10, 22), (Node(1), 20, 31)]);
        let majorities = |it: &Timeline| [15, 21, 25].map(|at| it.majority(0, at * SECOND, at * SECOND));
        assert_eq!(majorities(&lenient), [false; 3]);
        assert_eq!(majorities(&lenient.overlooking(Slow)), [true, false, true]);
    }

    #[test]
    fn a_followers_failure_is_no_lost_leader() {
        use Trouble::*;
        let faults = [(Elected(0, 1), 1, 1), (Node(2), 2, 3), (Node(1), 4, 5), (Node(3), 6, 9), (Elected(0, 3), 7, 7)];
        assert_eq!([3, 5, 8].map(|until| timeline(&faults).lost_leaders(0, 0, until * SECOND)), [0, 1, 2]);
    }
}
