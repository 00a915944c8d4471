//! Two disks that an unsafe recovery has given up come back together, while the disk that it went on from is away.
//!
//! The first of the two always stops well before the second, so the third has every commit. Nothing is excused as lost, then.

use super::Run;
use super::finale::Step;
use crate::time::{MS, SECOND};
use crate::world::{Damage, Fault};
use leasehold_proto::NodeId;
use rand::Rng;
use rand::seq::SliceRandom;
use std::collections::BTreeSet;

impl Run {
    pub(super) fn give_up_two_disks_and_bring_them_back(&mut self) -> Step {
        let (_, mut replicas) = self.group();
        replicas.shuffle(&mut self.world.rng);
        let (lost, rng) = ([replicas[0], replicas[1]], &mut self.world.rng);
        // A node that is emptied on its own machine overwrites the marker.
        let (away, back): (Vec<_>, Vec<_>) = lost
            .map(|_| {
                if rng.random_ratio(1, 4) {
                    (Damage::Empty, Damage::Undone)
                } else {
                    (Damage::Replaced, Damage::MovedBack)
                }
            })
            .into_iter()
            .unzip();
        self.stop_in_turn(lost, &away).iter().for_each(|crash| self.world.relieve(crash));
        self.recover_unsafely()?;

        let mut absent = BTreeSet::new();
        let (map, everybody) = (self.world.newest_map(), self.world.nodes());
        for replicas in
            map.groups().map(|group| map.replicas(group)).filter(|it| lost.iter().all(|node| it.contains(node)))
        {
            absent.extend(replicas.iter().filter(|node| !lost.contains(node)));
        }
        let others = Vec::from_iter(everybody.filter(|node| !absent.contains(node) && !lost.contains(node)));
        let returning = self.stop_in_turn(lost, &back);
        let crash = |node| Fault::Crash { node, power: false, damage: None };
        // The other nodes may start late, and then remember only what they have stored.
        for node in if self.world.rng.random() { others } else { Vec::new() } {
            let lasting = self.within(2 * SECOND);
            self.strike(crash(node), lasting);
        }
        let lasting = 3 * SECOND + self.within(2 * SECOND);
        absent.into_iter().for_each(|node| self.strike(crash(node), lasting));
        // So that no message of the replacements reaches them.
        self.run_until(self.world.now + 50 * MS);
        lost.into_iter().for_each(|node| self.world.mark_given_up(node));
        returning.iter().for_each(|crash| self.world.relieve(crash));
        self.world.findings.tally.count("fault: two given-up disks return");
        self.run_until(self.world.now + lasting);
        self.recover_unsafely()
    }

    fn stop_in_turn(&mut self, nodes: [NodeId; 2], damages: &[Damage]) -> Vec<Fault> {
        let stop = |(node, &damage)| {
            let pause = 2 * SECOND + self.within(SECOND);
            self.run_until(self.world.now + pause);
            let crash = Fault::Crash { node, power: false, damage: Some(damage) };
            self.world.inflict(&crash);
            crash
        };
        nodes.into_iter().zip(damages).map(stop).collect()
    }

    /// As the runbook says: one node at a time, for as long as one asks.
    fn recover_unsafely(&mut self) -> Step {
        for _ in 0..2 * self.mix.setup.nodes {
            self.run_until(self.world.now + 3 * SECOND);
            let Some((node, groups)) = self.waiting_for_operator() else { break };
            for group in groups {
                self.world.findings.tally.count("risks accepted");
                self.world.accept_risk(node, Some(group), false);
            }
        }
        self.await_whole()
    }

    /// The operator restarts every application that lacks the cluster's latest name.
    pub(super) fn pass_on_new_name(&mut self) {
        let name = self.world.newest_map().name();
        for app in self.world.apps() {
            if self.world.cluster_name_at(app).is_some_and(|its| its != name) {
                self.world.findings.tally.count("coordinators restarted with a new name");
                self.world.kill_app(app, true);
                self.add_app();
            }
        }
    }
}
