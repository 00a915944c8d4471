//! A story over three distant zones. Each group's first node is in `z0`, its second in `z1` and its third in `z2`.
//! A zone's name stands for its nodes.
//!
//! | Command | Does |
//! |---|---|
//! | `regions 12ms 70ms 70ms [led:z0,z1] [clients:z1]` | Sets the cluster up, with the round trips from `z0` to `z1` and `z2`, and between those. Characters are in `z0` |
//! | `lead from ZONE..` | With none, any may lead |
//! | `zones` | Tells which zone leads each group, and which groups the nodes report as misplaced |
//! | `replicas GROUP` | Tells their zones, in the map's order |
//! | `within 50ms ann: COMMAND` | Tells how long it took, if that was longer |

use super::Story;
use super::words::{self, Words};
use crate::net::{Host, Regions};
use crate::time::{MS, Micros};
use crate::world::Setup;
use leasehold_proto::format::New;
use leasehold_proto::{Command, NodeId};

pub(super) fn set_up(setup: &mut Setup, script: &str) {
    let Some(line) = script.lines().find_map(|line| line.strip_prefix("regions ")) else { return };
    let zones = |option| {
        let names = line.split(' ').filter_map(|word| word.strip_prefix(option)).flat_map(|list| list.split(','));
        Vec::from_iter(names.map(|name| name[1..].parse::<u64>().expect("a zone")))
    };
    let round_trips = Vec::from_iter(line.split(' ').take(3).map(words::duration)).try_into().expect("three times");
    setup.regions = Regions { round_trips, apps: [zones("clients:").pop().unwrap_or(0); 3] };
    (setup.zones, setup.lead_from) = (3, zones("led:"));
}

impl Story {
    pub(super) fn zone(&self, name: &str) -> Option<Vec<Host>> {
        let nodes =
            Vec::from_iter(self.world.map.nodes.iter().filter(|it| it.zone == name).map(|it| Host::Node(it.id)));
        (!nodes.is_empty()).then_some(nodes)
    }

    fn zone_of(&self, node: NodeId) -> &str {
        &self.world.map.node(node).expect("one of the founders").zone
    }

    pub(super) fn direct_regions(&mut self, words: &Words) {
        match words.plain[..] {
            ["regions", ..] => {}
            ["lead", "from", ref zones @ ..] => {
                self.command(Command::LeadFrom(New(zones.iter().map(|zone| zone.to_string()).collect())))
            }
            ["zones"] => {
                let statuses = self.world.nodes().filter_map(|node| self.world.status(node));
                let misplaced = Vec::from_iter(statuses.flat_map(|status| status.misplaced.0));
                let leaders = ["seat", "account", "order", "meta"].map(|name| {
                    let group = self.group(name).expect("a group");
                    let zone = self.world.leader(group).map_or("none", |node| self.zone_of(node));
                    format!("{name} {zone}{}", if misplaced.contains(&group) { " (misplaced)" } else { "" })
                });
                self.output.push(leaders.join(", "));
            }
            ["replicas", name] => {
                let replicas = self.world.newest_map().replicas(self.group(name).expect("a group"));
                let zones = Vec::from_iter(replicas.iter().map(|&node| self.zone_of(node)));
                self.output.push(format!("{name}: in {}", zones.join(" ")));
            }
            _ => panic!("no such command: {:?}", words.plain),
        }
    }

    pub(super) fn time(&mut self, limit: Micros, who: &str, command: &str) {
        let began = self.world.now;
        self.act(who, command);
        while self.is_busy(who) {
            self.advance(MS / 10);
        }
        let took = self.world.now - began;
        self.output.extend((took > limit).then(|| format!("{who}: that took {} ms", took / MS)));
    }
}
