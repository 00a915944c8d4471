//! Whole zones are lost and return, while the operator changes which of them should lead.

use super::finale::Step;
use super::mix::pick;
use super::{Cue, Run};
use crate::net::{Cut, Host};
use crate::time::{MS, SECOND};
use crate::trouble::Trouble;
use crate::world::{Fault, Way, zone_name};
use leasehold_proto::format::New;
use leasehold_proto::{Command, META, NodeId, Request};
use rand::{Rng, rngs::SmallRng};

/// It is empty one time in `rarely`.
pub(super) fn list(rng: &mut SmallRng, rarely: u32) -> Vec<u64> {
    let zones = pick(rng, &[&[0, 1][..], &[0, 1], &[0, 1], &[1, 0], &[0], &[2, 0, 1], &[2]]);
    if rng.random_ratio(1, rarely) { Vec::new() } else { zones.to_vec() }
}

impl Run {
    pub(super) fn lose_zone(&mut self) {
        let (regions, now, rng) = (self.mix.setup.regions, self.world.now, &mut self.world.rng);
        let (zone, longest) = (pick(rng, &[0, 0, 1, 2]), pick(rng, &[600 * MS, 3 * SECOND, 9 * SECOND]));
        let (kind, way) = (rng.random_range(0..6), pick(rng, &[Way::Both, Way::Both, Way::Both, Way::In, Way::Out]));
        let (cut, takes_apps) = (pick(rng, &[Cut::Drop, Cut::Hold]), rng.random());
        let (lasting, gap) = (self.within(longest), self.within(8 * SECOND));
        self.cues.push(now + lasting + gap, Cue::LoseZone);
        let (inside, outside): (Vec<_>, Vec<_>) =
            self.world.nodes().partition(|&node| regions.zone_of(Host::Node(node)) == zone);
        if !self.mix.overlapping && outside.iter().any(|&node| self.world.timeline.has(Trouble::Node(node), now)) {
            return;
        }
        self.world.findings.tally.count("fault: zone lost");
        let hosts = |nodes: &[NodeId]| Vec::from_iter(nodes.iter().copied().map(Host::Node));
        let (apps_inside, apps_outside): (Vec<_>, Vec<_>) =
            self.world.apps().map(Host::App).partition(|&app| takes_apps && regions.zone_of(app) == zone);
        for node in Vec::from_iter(inside.into_iter().filter(|&node| self.world.status(node).is_some())) {
            let host = Host::Node(node);
            let fault = match kind {
                0 | 1 => Fault::Crash { node, power: kind == 1, damage: None },
                // The third zone still reaches both.
                2 => {
                    let far = |&it: &Host| regions.zone_of(it) == (zone + 1) % 3;
                    Fault::Cut { host, others: hosts(&outside).into_iter().filter(far).collect(), way, cut }
                }
                _ => Fault::Cut { host, others: [hosts(&outside), apps_outside.clone()].concat(), way, cut },
            };
            self.strike(fault, lasting);
        }
        for host in apps_inside.into_iter().filter(|_| kind > 2) {
            self.strike(Fault::Cut { host, others: hosts(&outside), way, cut }, lasting);
        }
    }

    pub(super) fn change_lead_zones(&mut self) {
        let (gap, zones) = (self.within(20 * SECOND), list(&mut self.world.rng, 12));
        self.cues.push(self.world.now + gap, Cue::LeadFrom);
        self.world.findings.tally.count("lists of zones given");
        self.lead_from(zones.into_iter().map(zone_name).collect());
    }

    fn lead_from(&mut self, zones: Vec<String>) {
        if let Some(leader) = self.world.leader(META) {
            self.world.ask(leader, 0, META, Request::Command(Command::LeadFrom(New(zones)).into()));
        }
    }

    /// Once the last late message has come, the operator repeats the list, since the first zone may have failed several times.
    pub(super) fn await_lead_zone(&mut self) -> Step {
        let given = self.world.newest_map().lead_from.0.clone();
        if given.zones.is_empty() || !self.lost_ranges().is_empty() {
            return Ok(());
        }
        self.world.findings.tally.count("judged: zones that lead");
        let is_led = |run: &mut Run| {
            let map = run.world.newest_map();
            let best = |group| map.replicas(group).iter().map(|&id| map.rank(id)).min();
            map.groups().all(|group| run.world.leader(group).map(|id| map.rank(id)) == best(group))
        };
        let what = "each group is led from the best zone that it has";
        self.await_that(what, 6 * SECOND, is_led).or_else(|_| {
            self.await_that("the list is given again", 5 * SECOND, |run| {
                run.lead_from(given.zones.clone());
                run.world.newest_map().lead_from.0.orders > given.orders
            })?;
            self.await_that(what, 24 * SECOND, is_led)
        })
    }
}
