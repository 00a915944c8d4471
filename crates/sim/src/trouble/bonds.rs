//! When a replica that has come back does not count towards a majority yet: journal/cancelling-at-the-holder.md.
//!
//! Invariant: what the nodes log can only shorten that time. Its cause and its latest end follow from the faults alone.

use super::{RECOVERY, Timeline, Trouble};
use crate::check::ELECTION;
use crate::time::{MS, Micros, NEVER};
use leasehold_proto::{GroupId, META, NodeId};

/// The second of silence, less the heartbeat interval before the fault, and a tick.
const SILENCE: Micros = 900 * MS;

/// A giver notices within this time that it no longer works with its holder.
const LAPSE: Micros = 600 * MS;

/// For a cancellation to be repeated and answered.
const ROUND_TRIP: Micros = 100 * MS;

/// The giver leaves receipts with the holder, and ignores the third replica.
#[derive(Clone)]
pub(super) struct Bond {
    group: GroupId,
    giver: NodeId,
    holder: NodeId,
    ignored: NodeId,
    from: Micros,
    until: Micros,
}

fn moments(from: Micros, until: Micros) -> impl Iterator<Item = Micros> {
    (from..until).step_by(20 * MS as usize)
}

impl Timeline {
    /// A bond without cause excuses nothing.
    pub fn bind(&mut self, group: GroupId, [giver, holder, ignored]: [NodeId; 3], now: Micros) {
        let causes = [Trouble::Node(ignored), Trouble::Shunned(ignored), Trouble::Noise];
        let is_silent = |at| causes.iter().any(|&cause| self.has(cause, at));
        if group != META && moments(now.saturating_sub(SILENCE), now).all(is_silent) {
            self.bonds.push(Bond { group, giver, holder, ignored, from: now, until: NEVER });
        }
    }

    pub fn unbind(&mut self, group: GroupId, giver: NodeId, now: Micros) {
        let own = self.bonds.iter_mut().filter(|bond| (bond.group, bond.giver) == (group, giver));
        own.for_each(|bond| bond.until = bond.until.min(now));
    }

    /// Whether the node's only peer that is well is bound to ignore it, and has had no chance to end that.
    pub(super) fn must_be_ignored(&self, group: GroupId, node: NodeId, at: Micros) -> bool {
        self.bonds.iter().filter(|bond| (bond.group, bond.ignored) == (group, node)).any(|bond| {
            let since_closed = moments(bond.from, at.saturating_sub(self.to_cancel()));
            (bond.from..bond.until).contains(&at)
                && self.has(Trouble::Node(bond.holder), at)
                && !self.has(Trouble::Node(bond.giver), at)
                && self.began(Trouble::Boot(bond.giver), bond.from, at).next().is_none()
                && !since_closed.skip_while(|&at| !self.closes(bond, at)).any(|at| self.can_cancel(bond, at))
        })
    }

    /// Between distant zones the news of a return travels too, and the meta group's leader has to reach a follower.
    fn to_cancel(&self) -> Micros {
        ROUND_TRIP + 2 * self.distance
    }

    /// Whether the third is back, or the giver and the holder have been apart for a while.
    fn closes(&self, &Bond { giver, holder, ignored, .. }: &Bond, at: Micros) -> bool {
        use Trouble::*;
        let partings = [Stopped(giver), Stopped(holder), Severed(giver, holder), Severed(holder, giver)];
        let mut partings = partings.into_iter().flat_map(|trouble| self.spells(trouble));
        !self.has(Node(ignored), at + RECOVERY) && !self.has(Shunned(ignored), at)
            || partings.any(|spell| (spell.from + LAPSE..spell.until).contains(&at))
    }

    fn can_cancel(&self, &Bond { giver, holder, from, .. }: &Bond, at: Micros) -> bool {
        let is_well = |node, at| {
            [Trouble::Node(node), Trouble::Noise].iter().all(|&it| self.never(it, at, at + self.to_cancel()))
        };
        let has_meta = |at: Micros| {
            self.majority(META, at, at + self.to_cancel())
                && self.failures(META, at.saturating_sub(ELECTION), at + self.to_cancel()).next().is_none()
        };
        // The proof covers only a boot of which the meta group cannot have heard.
        let is_known = |boot| moments(boot, at).any(|at| is_well(holder, at) && has_meta(at));
        is_well(giver, at)
            && (has_meta(at) || is_well(holder, at) && self.began(Trouble::Boot(holder), from, at).all(is_known))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trouble::Spell;
    use crate::world::Setup;

    /// Node 3 falls silent at 1 s and is back at 4 s. Node 2 enters a bond with node 1, and a bug keeps it there.
    /// Returns whether the two count as a majority at 20 s, when node 1 and the meta group have been down for 10 s.
    fn is_judged(bound_at_ms: u64, stops: &[(NodeId, u64, u64)], boots: &[(NodeId, u64)]) -> bool {
        let mut timeline = Timeline::default();
        timeline.place(&Setup { nodes: 6, shards: 1, ..Setup::default() }.map(), 0);
        let always = [(3, 1_000, 4_000), (1, 10_000, 30_000), (4, 0, 30_000), (META_NODE, 10_000, 30_000)];
        for &(node, from, until) in always.iter().chain(stops) {
            timeline.add(Trouble::Stopped(node), Spell { from: from * MS, until: until * MS });
            timeline.add(Trouble::Node(node), Spell { from: from * MS, until: until * MS + RECOVERY });
        }
        boots.iter().for_each(|&(node, at)| timeline.begin(Trouble::Boot(node), at * MS));
        timeline.bind(0, [2, 1, 3], bound_at_ms * MS);
        timeline.majority(0, 20_000 * MS, 21_000 * MS)
    }

    /// The meta group has no majority without it.
    const META_NODE: NodeId = 5;
    const NO_HOLDER: (NodeId, u64, u64) = (1, 2_500, 10_000);
    const NO_META: (NodeId, u64, u64) = (META_NODE, 2_500, 10_000);

    #[test]
    fn a_bond_is_an_excuse_only_after_a_second_of_silence() {
        assert_eq!([1_800, 2_000].map(|at| is_judged(at, &[NO_HOLDER, NO_META], &[])), [true, false]);
    }

    #[test]
    fn only_a_shards_bond_beside_a_silent_peer_is_an_excuse() {
        let excuses = |group, troubles: &[Trouble]| {
            let mut timeline = Timeline::default();
            troubles.iter().for_each(|&trouble| timeline.begin(trouble, 0));
            timeline.bind(group, [2, 1, 3], 2_000 * MS);
            !timeline.bonds.is_empty()
        };
        let cases: [&[Trouble]; 2] = [&[], &[Trouble::Node(3)]];
        assert_eq!(cases.map(|it| excuses(0, it)), [false, true]);
        assert_eq!(cases.map(|it| excuses(META, it)), [false, false]);
    }

    #[test]
    fn any_chance_to_end_a_bond_ends_the_excuse() {
        for (node, other) in [(1, NO_META), (META_NODE, NO_HOLDER)] {
            assert!(is_judged(2_000, &[other, (node, 4_200, 10_000)], &[]), "n{node} outlasts the third's return");
            assert!(is_judged(2_000, &[other, (node, 2_500, 8_500)], &[]), "n{node} is back for a while");
        }
        assert!(is_judged(2_000, &[NO_HOLDER, (META_NODE, 3_300, 10_000)], &[]), "it lapses in time");
        assert!(is_judged(2_000, &[NO_HOLDER, NO_META], &[(2, 5_000)]), "the giver boots");
    }

    #[test]
    fn a_holders_boot_is_an_excuse_only_if_the_meta_group_has_missed_it() {
        let (giver_away, boot) = ((2, 2_100, 6_000), (1, 2_600, 2_700));
        let judged = [NO_META, (META_NODE, 5_000, 10_000)]
            .map(|meta| is_judged(2_000, &[giver_away, boot, meta], &[(1, 2_600)]));
        assert_eq!(judged, [false, true]);
    }
}
