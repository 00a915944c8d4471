//! Chooses who should lead a group next, and whether now.
//!
//! Invariant: when a leader cannot go on, no penalty keeps a follower from succeeding it. Penalties only rank.
//!
//! A change that can wait must also be a gain, since it delays every caller of the group.

use super::{Delay, Penalty, Steal};
use leasehold_machine::timing::MS;
use leasehold_proto::NodeId;
use std::cmp::Reverse;

/// A new leader meets a backlog, cold caches and all the group's callers at once. It is not judged slow for this long.
const SETTLING: u64 = 5_000 * MS;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reason {
    Shutdown,
    Damaged,
    OutOfRoom,
    Stalled,
    Congested,
    Unanswered,
    Slow,
    Starved,
    Uneven,
    Moving,
}

impl Reason {
    pub fn in_words(self) -> &'static str {
        match self {
            Reason::Shutdown => "the node is shutting down",
            Reason::Damaged => "its store is damaged",
            Reason::OutOfRoom => "its disk is full",
            Reason::Stalled => "its disk has stalled",
            Reason::Congested => "its link is congested",
            Reason::Unanswered => "its heartbeats go unanswered",
            Reason::Slow => "its node is slow",
            Reason::Starved => "its host takes much of its processor time",
            Reason::Uneven => "its node or zone leads more than its share",
            Reason::Moving => "the replica is moving",
        }
    }
}

/// Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Readiness {
    /// It could serve at once, when it last answered.
    Able,
    /// It has just answered, and has nearly all of the log.
    Fit,
    /// It has been so for as long as it takes to notice a stall, and so has not shared one with the leader.
    Steady,
    /// It has kept up with the load for a while.
    Proven,
}

#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub id: NodeId,
    /// The map gives it this group to lead.
    pub is_preferred: bool,
    pub readiness: Readiness,
    /// The other followers would elect it without the leader's help.
    pub could_win: bool,
    pub delay: Delay,
    pub penalty: Penalty,
    pub steal: Option<Steal>,
    /// Its host takes so much that it would only pass the group on again.
    pub is_starved: bool,
}

/// What a leader knows of itself.
#[derive(Clone, Copy, Default)]
pub struct View {
    pub is_leaving: bool,
    pub is_damaged: bool,
    pub is_out_of_room: bool,
    pub is_stalled: bool,
    pub is_congested: bool,
    /// No majority answers its heartbeats. Small entries may still cross a link that loses large packets.
    pub is_unanswered: bool,
    pub is_moving: bool,
    /// Its node or zone leads more than its share.
    pub is_crowded: bool,
    /// It refuses work, or has a standing queue that leading fewer shards would end.
    pub is_overloaded: bool,
    /// This is a good moment for a transfer that can wait.
    pub is_at_leisure: bool,
    /// A transfer now could make one late.
    pub waits_for_handoffs: bool,
    pub in_office: u64,
    /// The part of its node's delay that no load explains.
    pub sickness: Delay,
    pub lasting_steal: Option<Steal>,
}

/// Of equal candidates, the first wins.
pub fn successor(view: &View, candidates: impl Iterator<Item = Candidate> + Clone) -> Option<(NodeId, Reason)> {
    let fit = candidates.clone().filter(|it| it.readiness >= Readiness::Fit);
    let quickest = fit.clone().map(|it| it.delay).min().unwrap_or(Delay::MAX);
    let is_slow = |it: &Candidate| it.delay.is_far_above(quickest);
    let relieves = |it: &Candidate| view.lasting_steal.zip(it.steal).is_some_and(|(own, its)| own.is_relieved_by(its));
    let steal =
        |it: &Candidate| fit.clone().filter_map(|other| Some(it.steal?.steps_above(other.steal?))).max().unwrap_or(0);
    let rank = |it: &Candidate| (is_slow(it), it.penalty.doubt(), Reverse(it.readiness), !relieves(it), steal(it));
    let best = fit.clone().min_by_key(rank);
    // What a congested leader hears is late, so it goes only by what changes slowly.
    let challenger = candidates.filter(|it| it.could_win).min_by_key(|it| it.penalty.doubt());

    // Not if it has failed too, or machines that are all slow under this load would pass it round for ever.
    let fresh = best.filter(|it| view.in_office >= SETTLING && !it.penalty.is_in_doubt());
    let is_quicker = |it: &Candidate| view.sickness.is_far_above(it.delay);
    // A suspect machine is better than an overloaded one.
    let is_owed = |it: &Candidate| {
        it.is_preferred && !is_slow(it) && !it.is_starved && (!it.penalty.is_suspect() || view.is_overloaded)
    };
    let is_timely = |it: &Candidate| view.is_at_leisure && it.readiness == Readiness::Proven;
    let choices = [
        (Reason::Shutdown, best.filter(|_| view.is_leaving)),
        (Reason::Damaged, best.filter(|_| view.is_damaged)),
        (Reason::OutOfRoom, best.filter(|_| view.is_out_of_room)),
        (Reason::Stalled, best.filter(|it| view.is_stalled && it.readiness >= Readiness::Steady)),
        (Reason::Congested, challenger.filter(|_| view.is_congested)),
        // Any link that is full may lose that many.
        (Reason::Unanswered, best.filter(|it| view.is_unanswered && !it.penalty.is_in_doubt())),
        (Reason::Slow, fresh.filter(is_quicker).filter(is_timely)),
        (Reason::Starved, fresh.filter(relieves).filter(is_timely)),
        (Reason::Uneven, fit.filter(is_owed).find(is_timely).filter(|_| view.is_crowded && !view.waits_for_handoffs)),
        (Reason::Moving, best.filter(|_| view.is_moving && view.is_at_leisure && !view.waits_for_handoffs)),
    ];
    choices.into_iter().find_map(|(why, to)| Some((to?.id, why)))
}

#[cfg(test)]
mod tests {
    use super::super::Failure;
    use super::*;

    fn follower(id: NodeId, readiness: Readiness, failure: Option<Failure>) -> Candidate {
        let penalty = failure.into_iter().fold(Penalty::default(), Penalty::after);
        Candidate {
            id,
            is_preferred: id == 1,
            readiness,
            could_win: true,
            delay: Delay::of(MS),
            penalty,
            steal: None,
            is_starved: false,
        }
    }

    fn chosen(view: View, candidates: [Candidate; 2]) -> Option<NodeId> {
        successor(&view, candidates.into_iter()).map(|(id, _)| id)
    }

    #[test]
    fn a_leader_that_cannot_go_on_gets_the_least_bad_successor() {
        let both =
            [(1, Failure::Congested), (2, Failure::Slow)].map(|(id, it)| follower(id, Readiness::Steady, Some(it)));
        let well = View { is_at_leisure: true, is_crowded: true, ..View::default() };
        assert_eq!(chosen(well, both), None);
        for view in [
            View { is_leaving: true, ..well },
            View { is_damaged: true, ..well },
            View { is_stalled: true, ..well },
            View { is_congested: true, ..well },
        ] {
            assert_eq!(chosen(view, both), Some(2));
        }
    }

    #[test]
    fn a_follower_that_has_kept_up_comes_before_one_that_has_just_restarted() {
        let followers = [follower(1, Readiness::Steady, None), follower(2, Readiness::Proven, None)];
        assert_eq!(chosen(View { is_leaving: true, ..View::default() }, followers), Some(2));
    }

    #[test]
    fn a_stall_that_the_followers_have_shared_moves_nothing() {
        let followers = [1, 2].map(|id| follower(id, Readiness::Fit, None));
        assert_eq!(chosen(View { is_stalled: true, ..View::default() }, followers), None);
    }
}
