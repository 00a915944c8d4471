//! Ranks a group's replicas, and says whether the best should lead now. Nothing else chooses a leader.
//!
//! Invariant: the ranking only orders. It stops no replica from standing or voting, and a leader that cannot go on gets a successor.
//!
//! A leader that works gives way only to a follower that is far ahead of it in some [`Term`], since that delays every caller.

use super::strain::Fullness;
use super::{Delay, LONG_QUEUE, Load, Penalty, Strain};
use leasehold_proto::{NodeId, Rank};
use std::cmp::Reverse;

/// What a follower outranks its leader in, the weightiest first.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Term {
    /// The operator's order of zones.
    Zone,
    /// The delay of the leader's processor, disk and network.
    Delay,
    /// Calls wait at the leader, and the follower would be less full with the group than the leader is.
    Room,
    /// A long queue that this does not explain, if the group may leave it behind.
    Queue,
    /// The groups that each leads, and then the map's order.
    Share,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reason {
    Shutdown,
    Damaged,
    OutOfRoom,
    Stalled,
    Congested,
    Unanswered,
    Outranked(Term),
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
            Reason::Outranked(Term::Zone) => "another zone should lead",
            Reason::Outranked(Term::Delay) => "its node is slow",
            Reason::Outranked(Term::Room) => "a follower has more room",
            Reason::Outranked(Term::Queue) => "calls wait far longer here than at a follower",
            Reason::Outranked(Term::Share) => "its node or zone leads more than its share",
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
    /// With what it remembers of its time as a leader, and without.
    pub delay: Delay,
    pub present: Delay,
    /// The first without the round trip, which may be the leader's fault.
    pub own_delay: Delay,
    pub penalty: Penalty,
    pub strain: Strain,
    /// As many as the average node has.
    pub replicas: usize,
    /// For the meta group.
    pub is_reserved: bool,
    pub leads: usize,
    /// The other groups that it would get if the leader's zone were lost.
    pub inherits: usize,
    /// The census gives it this one too.
    pub is_heir: bool,
    pub rank: Rank,
    /// What it would add to a call from the leader's zone: its distance, and as much as that makes its commits longer.
    pub detour: u64,
}

impl Candidate {
    /// Beside a replica of this `rank`. Callers are taken to be where the leaders should be, so a worse zone adds its detour.
    fn delay_beside(&self, rank: Rank) -> Delay {
        Delay::of(self.delay.micros() + if self.rank > rank { self.detour } else { 0 })
    }

    /// The same, once it has the group.
    fn outlook(&self, rank: Rank) -> Delay {
        self.delay_beside(rank).max(self.strain.forecast())
    }

    fn fullness(&self) -> Fullness {
        self.strain.fullness(self.leads + 1, self.replicas)
    }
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
    pub last_follower: Option<NodeId>,
    /// This is a good moment for a transfer that can wait.
    pub is_at_leisure: bool,
    /// A transfer now could make one late.
    pub waits_for_handoffs: bool,
    /// The delay that its node has had for over a second, and how long calls have waited besides.
    pub delay: Delay,
    pub queue: u64,
    /// The part of that delay which is for lost processor time.
    pub starvation: Delay,
    pub load: Load,
    pub strain: Strain,
    /// The delay that it tells others.
    pub present: Delay,
    pub leads: usize,
    /// Its node or zone leads more than its share.
    pub is_crowded: bool,
    /// The groups have been where they are for a while, so none is about to return to its place in the map.
    pub is_steady: bool,
    pub rank: Rank,
}

impl View {
    /// Its last follower, if that should lead instead. A starved leader hears everything late, so to it even a healthy follower
    /// looks slow and never ready.
    pub fn relief(&self, mut candidates: impl Iterator<Item = Candidate>) -> Option<Candidate> {
        let last = candidates.find(|it| self.last_follower == Some(it.id))?;
        let own = View { delay: self.starvation, ..*self };
        own.is_outranked(&Candidate { delay: last.own_delay, ..last }, Term::Delay).then_some(last)
    }

    fn is_outranked(&self, by: &Candidate, term: Term) -> bool {
        let fullness = self.strain.fullness(self.leads, by.replicas);
        let has_more_room = fullness.exceeds(by.fullness());
        let may_be_filled = !by.is_reserved && (!by.strain.is_filling() || self.queue >= 3 * LONG_QUEUE);
        match term {
            Term::Delay => {
                let can_bear_it = has_more_room || may_be_filled && self.delay.is_far_above(by.strain.forecast());
                self.delay.is_far_above(by.delay_beside(self.rank)) && can_bear_it
            }
            _ if self.waits_for_handoffs => false,
            Term::Zone => by.rank < self.rank && !by.penalty.is_suspect(),
            Term::Room | Term::Share if by.rank > self.rank => false,
            Term::Room => self.load == Load::Part && has_more_room && self.strain.is_pressed_beside(by.strain),
            Term::Queue => {
                // A follower may look quick only because it lacks this group's load, and only a change of leader can tell.
                let least = match self.load {
                    Load::Trifle => return false,
                    Load::Part if by.rank <= self.rank => LONG_QUEUE / 2,
                    Load::Whole if by.present.is_far_above(Delay::default()) => return false,
                    Load::Part | Load::Whole => LONG_QUEUE,
                };
                self.queue >= least && Delay::of(self.queue / 4) > by.outlook(self.rank) && may_be_filled
            }
            Term::Share => {
                let gains =
                    if by.is_preferred { by.leads < self.leads } else { self.is_steady && by.leads + 1 < self.leads };
                let is_well = !by.penalty.is_suspect() && !by.delay.is_far_above(self.present);
                gains && self.is_crowded && is_well && !by.fullness().exceeds(fullness)
            }
        }
    }
}

/// The first of the best.
fn best(candidates: impl Iterator<Item = Candidate> + Clone) -> Option<Candidate> {
    let rank = candidates.clone().map(|it| it.rank).min()?;
    let quickest = candidates.clone().map(|it| it.outlook(rank)).min()?;
    // Where room is scarce, a node's past matters less.
    let is_loaded = candidates.clone().any(|it| it.strain.is_loaded());
    candidates.min_by_key(|it| {
        let health = (it.outlook(rank).is_far_above(quickest), it.penalty.is_suspect() && !is_loaded);
        let fullness = Candidate { strain: it.strain.without_noise(), ..*it }.fullness();
        (health, it.rank, Reverse(it.readiness), fullness, it.penalty.doubt(), !it.is_heir)
    })
}

/// Who should stand first if the leader is lost. A moment's lag does not count, since the election itself weighs logs.
pub fn heir(candidates: impl Iterator<Item = Candidate> + Clone) -> Option<NodeId> {
    best(candidates.map(|it| Candidate { readiness: Readiness::Able, leads: it.leads + it.inherits, ..it }))
        .map(|it| it.id)
}

/// Who should lead now instead, and why.
pub fn successor(view: &View, candidates: impl Iterator<Item = Candidate> + Clone) -> Option<(NodeId, Reason)> {
    let ready = |least| candidates.clone().filter(move |it| it.readiness >= least);
    let first = best(ready(Readiness::Fit));
    // What a congested leader hears is late, so it goes only by what changes slowly.
    let challenger = candidates.clone().filter(|it| it.could_win).min_by_key(|it| (it.penalty.doubt(), it.rank));
    let is_only_choice = ready(Readiness::Fit).count() == 1;
    let ahead_in = |term| {
        let ahead = ready(Readiness::Proven).filter(move |it| view.is_at_leisure && view.is_outranked(it, term));
        // An outage may have been a link that filled at a stroke, and would again.
        let is_trusted = move |it: &Candidate| !it.penalty.is_in_doubt() || it.strain.is_explained || is_only_choice;
        let ahead = ahead.filter(move |it| term != Term::Delay || is_trusted(it));
        let home = ahead.clone().find(|it| term == Term::Share && it.is_preferred);
        (Reason::Outranked(term), home.or(best(ahead)))
    };
    let choices = [
        (Reason::Shutdown, first.filter(|_| view.is_leaving)),
        (Reason::Damaged, first.filter(|_| view.is_damaged)),
        (Reason::OutOfRoom, first.filter(|_| view.is_out_of_room)),
        (Reason::Stalled, first.filter(|it| view.is_stalled && it.readiness >= Readiness::Steady)),
        (Reason::Congested, challenger.filter(|_| view.is_congested)),
        // Any link that is full may lose that many.
        (Reason::Unanswered, first.filter(|it| view.is_unanswered && !it.penalty.is_in_doubt())),
        ahead_in(Term::Zone),
        ahead_in(Term::Delay),
        (Reason::Outranked(Term::Delay), view.relief(candidates.clone()).filter(|_| view.is_at_leisure)),
        ahead_in(Term::Room),
        ahead_in(Term::Queue),
        ahead_in(Term::Share),
        (Reason::Moving, first.filter(|_| view.is_moving && view.is_at_leisure && !view.waits_for_handoffs)),
    ];
    choices.into_iter().find_map(|(why, to)| Some((to?.id, why)))
}

#[cfg(test)]
mod tests {
    use super::super::Failure;
    use super::*;
    use leasehold_machine::timing::MS;

    fn follower(id: NodeId, readiness: Readiness, failure: Option<Failure>) -> Candidate {
        let penalty = failure.into_iter().fold(Penalty::default(), Penalty::after);
        Candidate {
            id,
            is_preferred: id == 1,
            readiness,
            could_win: true,
            delay: Delay::of(MS),
            present: Delay::of(MS),
            own_delay: Delay::default(),
            penalty,
            strain: Strain::default(),
            replicas: 6,
            is_reserved: false,
            leads: 0,
            inherits: 0,
            is_heir: false,
            rank: 0,
            detour: 0,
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

    fn strained(id: NodeId, leads: usize, loss: u8, wait_ms: u64) -> Candidate {
        let strain = Strain { loss, wait: Delay::of(wait_ms * MS), ..Strain::default() };
        Candidate { leads, strain, is_preferred: false, ..follower(id, Readiness::Proven, None) }
    }

    fn leader_like(it: Candidate) -> View {
        let (Candidate { leads, strain, .. }, loss) = (it, u64::from(it.strain.loss));
        let delay = Delay::of(40 * MS * loss / (100 - loss));
        View { is_at_leisure: true, load: Load::Part, leads, strain, delay, present: delay, ..View::default() }
    }

    #[test]
    fn a_follower_gets_no_more_groups_than_it_has_time_for() {
        let moves = |(own, its, wait_ms)| {
            chosen(leader_like(strained(9, own, 50, 0)), [1, 2].map(|id| strained(id, its, 0, wait_ms))).is_some()
        };
        assert_eq!([(1, 0, 3), (4, 4, 3), (3, 5, 3), (2, 5, 3)].map(moves), [true, true, true, false]);
        assert!(moves((2, 5, 0)), "its calls do not wait, so it has room");
    }

    #[test]
    fn a_last_follower_that_seems_late_relieves_only_a_leader_that_loses_far_more_time() {
        let relieves = |(own, its, last_follower)| {
            let (leader, follower) = (strained(9, 1, own, 0), strained(1, 1, its, 0));
            let view = View { starvation: leader.strain.starvation(), last_follower, ..leader_like(leader) };
            let own_delay = follower.strain.starvation();
            let late = Candidate { readiness: Readiness::Able, delay: Delay::MAX, own_delay, ..follower };
            successor(&view, [late].into_iter()).is_some()
        };
        let cases = [(70, 10, Some(1)), (45, 10, Some(1)), (60, 40, Some(1)), (10, 70, Some(1)), (70, 10, None)];
        assert_eq!(cases.map(relieves), [true, true, false, false, false]);
    }

    #[test]
    fn a_node_that_is_reserved_for_the_meta_group_relieves_only_a_starved_leader() {
        let reserved = [1, 2].map(|id| Candidate { is_reserved: true, ..strained(id, 8, 0, 0) });
        assert_eq!([50, 80].map(|loss| chosen(leader_like(strained(9, 2, loss, 0)), reserved)), [None, Some(1)]);
    }

    #[test]
    fn an_heir_is_not_the_follower_that_inherits_the_rest_of_the_zone() {
        let followers = [Candidate { inherits: 2, ..strained(1, 1, 0, 0) }, strained(2, 2, 0, 0)];
        assert_eq!(heir(followers.into_iter()), Some(2));
    }

    #[test]
    fn under_load_an_idle_node_inherits_although_it_was_slow() {
        let heir_at = |wait_ms| {
            heir([follower(1, Readiness::Proven, Some(Failure::Slow)), strained(2, 3, 0, wait_ms)].into_iter())
        };
        assert_eq!([0, 1].map(heir_at), [Some(2), Some(1)]);
    }

    /// Calls wait as in a simple queue, and nobody rests, so only the ranking can end the moves.
    #[test]
    fn any_steady_load_comes_to_rest_with_no_node_full_beside_room() {
        use rand::{Rng, SeedableRng, rngs::SmallRng, seq::index::sample};
        for seed in 0..200 {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let (nodes, shards) = (rng.random_range(3..10), rng.random_range(1..40));
            let losses = Vec::from_iter((0..nodes).map(|_| rng.random_range(0..25)));
            let mut groups = Vec::from_iter((0..shards).map(|_| sample(rng, nodes, 3).into_vec()));
            let replicas = (3 * shards as usize).div_ceil(nodes);
            let each = rng.random_range(0.2..0.7) / (4.0 * shards as f64 / nodes as f64 + replicas as f64);
            let busy =
                |leads: usize, id: usize| each * (4 * leads + replicas) as f64 / (1.0 - losses[id] as f64 / 100.0);
            let node = |groups: &[Vec<usize>], id: usize| {
                let leads = groups.iter().filter(|it| it[0] == id).count();
                let wait_ms = 1.0 / (1.0 - busy(leads, id)).max(0.001);
                Candidate { replicas, ..strained(id as NodeId, leads, losses[id], wait_ms as u64) }
            };
            let moves = (0..).take_while(|&moves| {
                assert!(moves <= 2 * shards, "seed {seed} does not come to rest");
                let next = (0..groups.len()).find_map(|at| {
                    let [leader, followers @ ..] = [0, 1, 2].map(|place| node(&groups, groups[at][place]));
                    Some((at, chosen(leader_like(leader), followers)?))
                });
                next.map(|(at, to)| groups[at].sort_by_key(|&id| id != to as usize)).is_some()
            });
            moves.count();
            for group in &groups {
                let [leader, one, other] =
                    [0, 1, 2].map(|at| busy(node(&groups, group[at]).leads + at.min(1), group[at]));
                assert!(leader < 0.9 || one.min(other) > 0.8, "seed {seed}: {leader} beside {one} and {other}");
            }
        }
    }

    #[test]
    fn a_stall_that_the_followers_have_shared_moves_nothing() {
        let followers = [1, 2].map(|id| follower(id, Readiness::Fit, None));
        assert_eq!(chosen(View { is_stalled: true, ..View::default() }, followers), None);
    }
}
