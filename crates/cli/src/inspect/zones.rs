//! Which zones lead, which should, and how far apart they are.

use super::health::{Node, Problem, names};
use super::survey::Survey;
use crate::output;
use crate::spelling::spell;
use leasehold_proto::META;
use serde::Serialize;
use std::collections::BTreeMap;

/// Zones that are no further apart are in one place, and are shown only if some should lead.
const NEAR_MICROS: u64 = 5_000;

#[derive(Default, Serialize)]
pub struct Zone {
    pub name: String,
    pub nodes: usize,
    pub leads: usize,
    /// The quickest lately, with each other zone that one of its nodes talks to.
    pub round_trips_us: BTreeMap<String, u64>,
}

pub fn list(survey: &Survey, nodes: &[Node]) -> Vec<Zone> {
    let mut zones = BTreeMap::<_, Zone>::new();
    for node in nodes.iter().filter(|node| !node.zone.is_empty()) {
        let zone = zones.entry((survey.map.rank(node.id), &node.zone)).or_default();
        (zone.name, zone.nodes, zone.leads) = (node.zone.clone(), zone.nodes + 1, zone.leads + node.leads);
        let distances = survey.nodes[&node.id].iter().flat_map(|status| &status.distances.0);
        for (other, took) in distances.map(|(other, took)| (spell(other), *took)).filter(|it| it.0 != node.zone) {
            zone.round_trips_us.entry(other).and_modify(|least| *least = took.min(*least)).or_insert(took);
        }
    }
    zones.into_values().collect()
}

pub fn problem(survey: &Survey) -> Option<Problem> {
    let (first, groups) =
        (survey.map.lead_zones().first()?, survey.nodes.values().flatten().flat_map(|it| &it.misplaced.0));
    let groups = Vec::from_iter(groups.map(|&group| (group != META).then_some(group)));
    (!groups.is_empty()).then(|| Problem {
        what: format!("{}: led outside zone {} for over a minute.", names(groups), spell(first)),
        advice: "Start that zone's nodes, or see in their logs why they stopped leading. Once they are well, repeat \
                 `leasehold lead-from`."
            .into(),
    })
}

pub fn moved_nodes(survey: &Survey) -> impl Iterator<Item = Problem> {
    survey.map.nodes.iter().filter_map(|listed| {
        let zone = &survey.nodes[&listed.id].as_ref().ok().filter(|status| listed.has_left_for(&status.zone))?.zone;
        let old = if listed.zone.is_empty() { "no zone".into() } else { format!("zone {}", spell(&listed.zone)) };
        let address = spell(&listed.address);
        Some(Problem {
            what: format!(
                "Node {address} runs with --zone {}, but replicas are placed as if it were in {old}.",
                spell(zone)
            ),
            advice: format!("If it has moved, run `leasehold add-node {address}`. Otherwise correct its flag."),
        })
    })
}

/// What to do about a node of a [deserted](leasehold_proto::ClusterMap::deserted_zone) zone.
pub fn deserted(zone: &str, address: &str) -> String {
    format!(
        "Add a node in zone {} or in a new one, since no zone may get two of a shard's replicas. To go on with two zones, where \
         the loss of one can lose commits, run `leasehold remove-node {address}`.",
        spell(zone)
    )
}

pub fn print(zones: &[Zone], lead_from: &[String]) -> std::io::Result<()> {
    if lead_from.is_empty() && zones.iter().flat_map(|it| it.round_trips_us.values()).all(|&took| took <= NEAR_MICROS) {
        return Ok(());
    }
    let rows = zones.iter().map(|zone| {
        let ways = zone.round_trips_us.iter().map(|(other, took)| format!("{other} {:.1} ms", *took as f64 / 1e3));
        [zone.name.clone(), zone.nodes.to_string(), zone.leads.to_string(), Vec::from_iter(ways).join(", ")]
    });
    output::line("")?;
    output::table(["ZONE", "NODES", "LEADS", "ROUND TRIPS"], rows)?;
    output::line(in_words(lead_from))
}

pub fn in_words(lead_from: &[String]) -> String {
    match lead_from {
        [] => "Any zone may lead.".into(),
        zones => format!("Leaders belong in {}.", zones.join(", or else in ")),
    }
}
