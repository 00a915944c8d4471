//! Decides how many coordinators a leader sends to each of its followers.
//!
//! Invariant: a follower gets more of them only while it is well and has room, and the leader is busy or has just lost the other.
//!
//! Each coordinator's call is a packet of its own, which costs a machine more than the call does. A follower passes many
//! on in one, at the price of a hop each way. So the leader sheds coordinators quickly while calls wait for it, and takes
//! them back slowly while none do. Followers hear the shares, so a new leader starts from its predecessor's.

use super::PERIOD;
use crate::greetings::host_of;
use leasehold_machine::timing::MS;
use leasehold_proto::{ClusterMap, GroupId, NodeId, ROUTING_BUCKETS, Ways};

/// A replica is busy while calls wait this long for it, and has room under half of that.
const BUSY: u64 = 2 * MS;

/// The buckets that a follower gains or loses in a period, for each [`BUSY`] of waiting, and at most.
const STEP: u64 = 3;
const LONGEST_STEP: u64 = 15;

/// The leader takes back one bucket of each follower after this many periods with room.
const CALM_PERIODS: u32 = 5;

/// A sick machine looks well once it is idle, so it gets nobody for this long.
const REST: u64 = 20_000 * MS;

/// What a way through a starved follower adds to a call. Its host takes much of its time, and more than the leader's does.
pub const STARVED_HOP: u64 = 10 * MS;

/// Fewer coordinators than this send their calls in batches anyway, and relaying would only add work.
pub const CROWD: usize = 32;

#[derive(Clone, Copy, PartialEq)]
pub enum Condition {
    Well,
    /// It is starved or far away, which adds so much to a call. It is worth that only while calls wait longer for the leader.
    Costly(u64),
    Away,
    Sick,
}

impl Condition {
    /// Of a follower that is well.
    pub fn at(distance: u64) -> Condition {
        if distance > BUSY { Condition::Costly(distance) } else { Condition::Well }
    }
}

#[derive(Clone, Copy, Default)]
struct Follower {
    /// How long calls wait there, the round trip of that report, and when it came.
    report: Option<(u64, u64, u64)>,
    rests_until: u64,
}

#[derive(Default)]
pub struct Spread {
    pub ways: Ways,
    /// While long round trips are not due to this node's link: the most that a follower's takes, unless it is late.
    pub usual_round_trip: Option<u64>,
    followers: [Follower; 2],
    calm_periods: u32,
    /// Buckets that have lately fallen to the leader because their follower has gone.
    orphaned: u8,
}

/// Whether the node's machine is meant to lead another shard. It then has a leader's packets already, however idle this
/// node is, and relaying would only add to them.
pub fn machine_leads_another(map: &ClusterMap, node: NodeId, shard: GroupId) -> bool {
    let own = host_of(map, node);
    (0..).zip(&map.shards).any(|(other, replicas)| other != shard && host_of(map, replicas[0]) == own)
}

fn step(delay: u64) -> u8 {
    (STEP * delay / BUSY).min(LONGEST_STEP) as u8
}

impl Spread {
    pub fn is_in_use(&self) -> bool {
        self.ways.followers.iter().any(|&(_, buckets)| buckets > 0)
    }

    /// Whether a good part of the calls go through this follower.
    pub fn relays(&self, follower: NodeId) -> bool {
        self.ways.followers.iter().any(|&(node, buckets)| node == follower && buckets > ROUTING_BUCKETS / 4)
    }

    pub fn hear(&mut self, now: u64, from: NodeId, delay: u64, round_trip: u64) {
        let place = self.ways.followers.iter().position(|&(node, _)| node == from);
        place.into_iter().for_each(|place| self.followers[place].report = Some((delay, round_trip, now)));
    }

    /// Gives each of these followers a place. One that had a place keeps it, with its buckets. Those of one that has gone, as
    /// a new leader's own, are the first follower's that is fit to gain any.
    pub fn seat(&mut self, leader: NodeId, followers: &[NodeId]) {
        self.ways.leader = leader;
        for place in 0..self.followers.len() {
            if !followers.contains(&self.ways.followers[place].0) {
                let is_new = |node: &&NodeId| self.ways.followers.iter().all(|(other, _)| other != *node);
                self.orphaned = self.orphaned.saturating_add(self.ways.followers[place].1);
                self.ways.followers[place] = (followers.iter().find(is_new).copied().unwrap_or(0), 0);
                self.followers[place] = Follower::default();
            }
        }
    }

    /// Ends a period, in which calls waited for `delay` here.
    pub fn adjust(&mut self, now: u64, delay: u64, coordinators: usize, condition: impl Fn(NodeId) -> Condition) {
        let is_crowded = coordinators >= CROWD;
        let reports = self.followers.map(|follower| follower.report.filter(|&(.., at)| now < at + 3 * PERIOD));
        let quickest = reports
            .iter()
            .flatten()
            .map(|&(_, round_trip, _)| round_trip)
            .chain(self.usual_round_trip)
            .min()
            .unwrap_or(0);
        self.calm_periods = if delay < BUSY / 2 || !is_crowded { self.calm_periods + 1 } else { 0 };
        for (follower, (node, buckets)) in self.followers.iter_mut().zip(&mut self.ways.followers) {
            if condition(*node) == Condition::Sick {
                follower.rests_until = now + REST;
            }
            if matches!(condition(*node), Condition::Away | Condition::Sick) {
                self.orphaned = self.orphaned.saturating_add(std::mem::take(buckets));
            }
        }
        for (place, follower) in self.followers.iter_mut().enumerate() {
            let ((node, buckets), (_, others)) = (self.ways.followers[place], self.ways.followers[1 - place]);
            // A queue on its link shows as a longer round trip than the other's. One round trip may be a little late by chance.
            let theirs = reports[place].map(|(delay, round_trip, _)| delay.max((round_trip - quickest) / 4));
            let hop = if let Condition::Costly(hop) = condition(node) { hop } else { 0 };
            self.ways.followers[place].1 = match theirs {
                _ if condition(node) == Condition::Away || now < follower.rests_until => 0,
                _ if delay < hop => buckets.saturating_sub(1),
                Some(theirs) if theirs > BUSY.max(2 * delay) => buckets.saturating_sub(step(theirs - delay)),
                // More than an even share would swamp it, and commits may be waiting for it too.
                Some(theirs) if is_crowded && hop > 0 && delay > 2 * theirs => buckets
                    .saturating_add(step(delay))
                    .min(ROUTING_BUCKETS / 3)
                    .min(ROUTING_BUCKETS.saturating_sub(others)),
                Some(theirs) if is_crowded && hop == 0 && (self.orphaned > 0 || delay > BUSY.max(2 * theirs)) => {
                    buckets
                        .saturating_add(step(delay).max(std::mem::take(&mut self.orphaned)))
                        .min(ROUTING_BUCKETS.saturating_sub(others))
                }
                _ if self.calm_periods > 0 && self.calm_periods.is_multiple_of(CALM_PERIODS) => {
                    buckets.saturating_sub(1)
                }
                _ => buckets,
            };
        }
        self.orphaned = self.orphaned.saturating_sub(STEP as u8);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A leader with followers 2 and 3. Gives their buckets after so many periods.
    fn after(spread: &mut Spread, now: &mut u64, periods: u32, delays: [u64; 3], sick: NodeId) -> [u8; 2] {
        spread.seat(1, &[2, 3]);
        for _ in 0..periods {
            *now += PERIOD;
            [2, 3].into_iter().for_each(|node| spread.hear(*now, node, delays[node as usize - 1], MS));
            spread.adjust(*now, delays[0], 400, |node| if node == sick { Condition::Sick } else { Condition::Well });
        }
        spread.ways.followers.map(|(_, buckets)| buckets)
    }

    #[test]
    fn a_busy_leader_sheds_coordinators_to_idle_followers_and_takes_them_back() {
        let (spread, now) = (&mut Spread::default(), &mut 0);
        assert_eq!(after(spread, now, 100, [BUSY, 0, 0], 0), [0, 0]);
        assert_eq!(after(spread, now, 100, [9 * BUSY; 3], 0), [0, 0], "they are as busy");
        assert_eq!(after(spread, now, 4, [9 * BUSY, 0, 0], 0), [ROUTING_BUCKETS / 2; 2]);
        assert_eq!(after(spread, now, 1_000, [0; 3], 0), [0, 0]);
    }

    #[test]
    fn a_sick_follower_gets_nobody_although_it_looks_well_when_idle() {
        let (spread, now, busy) = (&mut Spread::default(), &mut 0, [9 * BUSY, 0, 0]);
        after(spread, now, 4, busy, 0);
        assert_eq!(after(spread, now, 1, [0; 3], 2), [0, ROUTING_BUCKETS], "the leader does not wait until it is busy");
        assert_eq!(after(spread, now, 100, busy, 0), [0, ROUTING_BUCKETS]);
    }

    #[test]
    fn a_starved_follower_relays_only_for_a_leader_that_is_far_behind() {
        let mut spread = Spread::default();
        spread.seat(1, &[2, 3]);
        let buckets = [2 * BUSY, 2 * STARVED_HOP, 2 * BUSY].map(|delay| {
            for _ in 0..ROUTING_BUCKETS {
                spread.hear(0, 2, 0, MS);
                spread.adjust(0, delay, 400, |_| Condition::Costly(STARVED_HOP));
            }
            spread.ways.followers[0].1
        });
        assert_eq!(buckets, [0, ROUTING_BUCKETS / 3, 0]);
    }

    #[test]
    fn a_distant_follower_relays_only_while_calls_wait_for_longer_than_its_distance() {
        let mut spread = Spread::default();
        spread.seat(1, &[2, 3]);
        let buckets = [10, 30, 10].map(|delay| {
            for _ in 0..ROUTING_BUCKETS {
                [2, 3].into_iter().for_each(|node| spread.hear(0, node, 0, MS));
                spread.adjust(0, delay * MS, 400, |node| Condition::at(if node == 2 { 12 * MS } else { 70 * MS }));
            }
            spread.ways.followers.map(|(_, buckets)| buckets)
        });
        assert_eq!(buckets, [[0, 0], [ROUTING_BUCKETS / 3, 0], [0, 0]]);
    }

    #[test]
    fn only_a_follower_whose_machine_leads_nothing_can_relay() {
        for (nodes_each, shards, expected) in [(1, 4, false), (3, 12, true)] {
            let nodes = (0..12 * nodes_each).map(|at| (format!("m{}:{}", at % 12, at / 12), format!("m{}", at % 12)));
            let nodes = nodes.chain((12..15).map(|at| (format!("m{at}:0"), format!("m{at}"))));
            let map = ClusterMap::new(1, nodes.collect(), shards, 3, 60_000).unwrap();
            for (shard, replicas) in (0..).zip(&map.shards) {
                assert!(
                    replicas[1..].iter().all(|&node| machine_leads_another(&map, node, shard) == expected),
                    "{:?}",
                    map.shards
                );
            }
        }
    }

    #[test]
    fn a_few_coordinators_stay_with_the_leader() {
        let mut spread = Spread::default();
        spread.seat(1, &[2, 3]);
        spread.hear(0, 2, 0, MS);
        spread.adjust(0, 9 * BUSY, 20, |_| Condition::Well);
        assert!(!spread.is_in_use());
    }

    #[test]
    fn a_new_leader_leaves_the_other_followers_coordinators_where_they_are() {
        let mut spread =
            Spread { ways: Ways { leader: 1, followers: [(2, 40), (3, 50)], ..Ways::default() }, ..Spread::default() };
        spread.seat(2, &[1, 3]);
        assert_eq!(spread.ways, Ways { leader: 2, followers: [(1, 0), (3, 50)], ..Ways::default() });
        spread.hear(0, 3, 0, MS);
        spread.adjust(0, 9 * BUSY, 400, |node| if node == 1 { Condition::Away } else { Condition::Well });
        assert_eq!(spread.ways.followers, [(1, 0), (3, 90)], "and adds its own at once, if it is busy");
    }
}
