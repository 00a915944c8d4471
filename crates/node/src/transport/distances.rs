//! How far away each zone is: the quickest round trip with any of its nodes in the last five to ten minutes.
//!
//! Invariant: a distance excuses a round trip only while the map lists the zones that should lead.
//!
//! Without a list, a zone that is far from the others counts as slow, and so leads nothing.

use leasehold_machine::timing::MS;
use leasehold_proto::{ClusterMap, NodeId};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

const SPAN: u64 = 300_000 * MS;

/// A longer round trip is a queue, even if the node has never seen a shorter one.
const FARTHEST: u64 = 100 * MS;

/// A clock that jumps or stands still makes a round trip look too quick. So one counts only if so many windows in a row have had it.
const WINDOWS: usize = 4;
const WINDOW: u64 = 250 * MS;

/// The least of each of the last periods that had any, the newest first.
#[derive(Clone, Copy)]
struct Least<const N: usize> {
    periods: [Option<u64>; N],
    ends_at: u64,
}

impl<const N: usize> Default for Least<N> {
    fn default() -> Self {
        Least { periods: [None; N], ends_at: 0 }
    }
}

impl<const N: usize> Least<N> {
    fn add(&mut self, now: u64, period: u64, took: u64) {
        if now >= self.ends_at {
            self.periods.rotate_right(1);
            (self.periods[0], self.ends_at) = (None, now + period);
        }
        self.periods[0] = Some(self.periods[0].map_or(took, |least| least.min(took)));
    }
}

#[derive(Clone, Copy, Default)]
struct Quickest {
    windows: Least<WINDOWS>,
    spans: Least<2>,
}

impl Quickest {
    fn add(&mut self, now: u64, took: u64) {
        self.windows.add(now, WINDOW, took);
        if self.windows.periods[WINDOWS - 1].is_some() {
            self.spans.add(now, SPAN, self.windows.periods.into_iter().flatten().fold(0, u64::max));
        }
    }

    fn get(&self) -> Option<u64> {
        self.spans.periods.into_iter().flatten().min().or(self.windows.periods[0])
    }
}

#[derive(Default)]
pub struct Distances {
    is_in_use: bool,
    zones: Vec<(String, Quickest)>,
    /// In `zones`, for each node that has one.
    places: FxHashMap<NodeId, usize>,
}

impl Distances {
    pub fn follow_map(&mut self, map: &ClusterMap) {
        let (known, mut places) = (BTreeMap::from_iter(self.zones.drain(..)), BTreeMap::new());
        self.is_in_use = !map.lead_zones().is_empty();
        self.places.clear();
        for node in map.nodes.iter().filter(|node| !node.zone.is_empty()) {
            let place = *places.entry(&node.zone).or_insert_with(|| {
                self.zones.push((node.zone.clone(), known.get(&node.zone).copied().unwrap_or_default()));
                self.zones.len() - 1
            });
            self.places.insert(node.id, place);
        }
    }

    /// Returns what the distance leaves of it.
    pub fn round_trip(&mut self, now: u64, with: NodeId, took: u64) -> u64 {
        if let Some(&place) = self.places.get(&with) {
            self.zones[place].1.add(now, took);
        }
        took.saturating_sub(self.of(with))
    }

    /// The part of each round trip with the peer that its zone explains.
    pub fn of(&self, peer: NodeId) -> u64 {
        let place = self.is_in_use.then(|| self.places.get(&peer)).flatten();
        place.and_then(|&place| self.zones[place].1.get()).map_or(0, |took| took.min(FARTHEST))
    }

    /// For the operator, who may be about to choose the list.
    pub fn measured(&self) -> impl Iterator<Item = (String, u64)> {
        self.zones.iter().filter_map(|(zone, quickest)| Some((zone.clone(), quickest.get()?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes 2 and 5 are in zone b.
    fn distances(lead_zones: &[&str]) -> Distances {
        let nodes = (0..6).map(|at| (format!("n{at}:1"), ["a", "b", "c"][at % 3].into())).collect();
        let map = ClusterMap::new(1, nodes, 3, 3, 0).unwrap();
        let mut distances = Distances::default();
        distances.follow_map(&map.led_from(lead_zones.iter().map(|it| it.to_string()).collect()).unwrap());
        distances
    }

    #[test]
    fn a_slow_node_is_measured_against_its_zone_and_a_longer_route_becomes_the_distance() {
        let mut distances = distances(&["a"]);
        (0..8).for_each(|second| assert_eq!(distances.round_trip(second * 1_000 * MS, 2, 12 * MS), 0));
        let left = (8..700).map(|second| distances.round_trip(second * 1_000 * MS, 5, 40 * MS) / MS);
        assert_eq!(Vec::from_iter(left.step_by(100)), [28, 28, 28, 28, 28, 28, 0]);
    }

    #[test]
    fn one_round_trip_by_a_wrong_clock_is_no_distance() {
        let mut distances = distances(&["a"]);
        for (second, took) in (0..).zip([3, 70, 70, 70, 70, 5, 70]) {
            distances.round_trip(second * 1_000 * MS, 2, took * MS);
        }
        assert_eq!(distances.of(2), 70 * MS);
    }

    #[test]
    fn a_node_that_starts_behind_a_queue_does_not_take_that_for_distance() {
        assert_eq!(distances(&["a"]).round_trip(0, 2, 600 * MS), 500 * MS);
    }

    #[test]
    fn without_a_list_it_is_measured_and_excuses_nothing() {
        let mut distances = distances(&[]);
        assert_eq!((distances.round_trip(0, 2, 12 * MS), distances.of(2)), (12 * MS, 0));
        assert_eq!(Vec::from_iter(distances.measured()), [("b".into(), 12 * MS)]);
    }
}
