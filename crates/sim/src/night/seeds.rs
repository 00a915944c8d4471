//! Draws a night, and judges it.
//!
//! Invariant: if its leaders were in the right places, the cluster could carry the rate that is drawn with a third to
//! spare, through the worst of its mishaps. So a refusal is a failure.

use super::{Mishap, Night, Sickness};
use crate::check::Promise;
use crate::swarm::Report;
use crate::time::MS;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeSet;

/// The microseconds that a transaction takes on all nodes together, and on one follower.
const WHOLE_COST: u64 = 85;
const FOLLOWERS_COST: u64 = 12;

/// What the busiest node may spend of each second, in microseconds.
const BUDGET: u64 = 660_000;

/// For a checkout, which may meet two elections.
const SLOWEST_MS: u64 = 1_500;

/// Transactions that are simulated for each second and node.
const DENSITY: u64 = 70;

fn pick<T: Copy>(rng: &mut SmallRng, choices: &[T]) -> T {
    *choices.choose(rng).expect("something to choose from")
}

/// With the percent of a processor that it leaves.
fn sickness(rng: &mut SmallRng) -> (Sickness, u64) {
    let (percent, period) = (rng.random_range(20..=60), pick(rng, &[5, 20, 20, 50, 100]) * MS);
    match rng.random_range(0..6) {
        0 | 1 => (Sickness::Rhythm { runs: period * percent / 100, period }, percent),
        2 | 3 => (Sickness::Speed(percent), percent),
        4 => (Sickness::FullHost(100 - percent), percent),
        _ => (Sickness::SlowSync(rng.random_range(5..=40) * MS), 100),
    }
}

pub fn draw(seed: u64) -> Night {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let (nodes, zones) = pick(rng, &[(3, 3), (6, 3), (6, 3), (6, 6), (8, 4), (9, 3), (12, 3)]);
    let shards = nodes as u32 * pick(rng, &[1, 2, 2, 3]);
    let hot_percent = pick(rng, &[0, 0, 0, 15, 40]);
    let (secs, mut mishaps, mut speeds) = (rng.random_range(14..=22), Vec::new(), vec![100; nodes as usize]);
    // They are in one zone, so that every shard has a replica that could lead.
    let (slow_zone, lost_zone) = (rng.random_range(0..zones), rng.random_range(0..zones));
    let in_zone = |zone| (1..=nodes).filter(move |node| (node - 1) % zones == zone);
    for node in in_zone(slow_zone).skip(rng.random_range(0..2)).take(pick(rng, &[0, 1, 1, 1, 2])) {
        let (sickness, speed) = sickness(rng);
        let from = rng.random_range(1_000..6_000);
        let until = if rng.random() { secs * 1_000 } else { from + rng.random_range(2_000..8_000) };
        mishaps.push((from..until, Mishap::Sick(node, sickness)));
        speeds[node as usize - 1] = speed;
    }
    let from = rng.random_range(2_000..7_000);
    let (span, mut lost) = (from..from + rng.random_range(3_000..7_000), Vec::from_iter(in_zone(lost_zone)));
    match rng.random_range(0..4) {
        0 => lost.clear(),
        1 => {
            lost = vec![pick(rng, &lost)];
            mishaps.push((span, Mishap::PowerOff(lost[0])));
        }
        _ => mishaps.push((span, Mishap::SilentZone(lost_zone))),
    }

    // The nodes that are well do all but follow on the others, and a shard's work cannot be divided among them.
    let well = (1..=nodes).filter(|node| speeds[*node as usize - 1] == 100 && !lost.contains(node)).count() as u64;
    let (shards_led, hot) = (u64::from(shards).div_ceil(well), u64::from(hot_percent) / 2);
    let leaders_cost = WHOLE_COST - 3 * FOLLOWERS_COST;
    let busiest = leaders_cost * (hot + (100 - hot) * shards_led / u64::from(shards));
    let following = FOLLOWERS_COST * (hot + (100 - hot) * 3 / nodes);
    let slowest = speeds.into_iter().min().expect("there are nodes");
    let most = (BUDGET * 100 / (busiest + following)).min(BUDGET * slowest / following);
    let rate = most * rng.random_range(85..=100) / 100;
    let (coordinators, scale) = (pick(rng, &[4, 8, 20]), rate.div_ceil(DENSITY * nodes));
    Night { nodes, zones, shards, coordinators, rate, scale, crowd: 0, secs, hot_percent, mishaps }
}

impl Night {
    /// A group may change its leader twice for each mishap, to leave and to come back, and as often for a hot show.
    pub fn judge(&self, seed: u64, trace: bool) -> Report {
        let figures = self.play(seed, trace);
        let allowed = 2 * (self.mishaps.len() + usize::from(self.hot_percent > 0));
        let groups = BTreeSet::from_iter(figures.changes.iter().map(|it| it.group));
        let needless: usize = groups.into_iter().map(|group| figures.changes_of(group).saturating_sub(allowed)).sum();
        let (table, refused, failed) = (figures.to_string(), figures.refusals.len(), figures.failed as usize);
        let late = figures.checkouts.iter().filter(|it| it.1 > SLOWEST_MS).count();
        let mut report = figures.report;
        for (what, count) in [("checkouts", figures.checkouts.len()), ("changes of leader", figures.changes.len())] {
            report.findings.tally.0.insert(what, count as u64);
        }
        for (what, count) in [
            ("buyers refused", refused),
            ("buyers failed", failed),
            ("checkouts late", late),
            ("needless changes of leader", needless),
        ] {
            if count > 0 {
                report.findings.tally.0.insert(what, count as u64);
                report.findings.broken(Promise::Service, format!("{count} {what} in {self:?}"));
            }
        }
        if trace {
            report.trace += &table;
        }
        report
    }
}
