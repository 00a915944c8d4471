//! Six nodes at 30,000 a second, beside a slow node and a lost zone. The `night` example prints the same scenes.

use leasehold_sim::night::{Figures, Mishap, Night, Sickness};
use leasehold_sim::swarm::{Shape, run};

fn play(night: Night) -> Figures {
    let figures = night.play(0, false);
    assert_eq!(figures.report.findings.violations, []);
    assert_eq!(figures.failed, 0, "{figures}");
    figures
}

#[test]
fn a_calm_night_changes_no_leader() {
    let night = play(Night { secs: 10, ..Night::calm() });
    assert!(night.refusals.is_empty() && night.changes.is_empty() && night.slowest_ms() < 50, "{night}");
    assert!(night.busy_percent[5].iter().all(|busy| (35..60).contains(busy)), "{night}");
}

#[test]
fn three_nodes_at_three_times_the_rate_refuse_buyers() {
    let night = play(Night { nodes: 3, shards: 3, secs: 6, rate: 90_000, scale: 90, ..Night::calm() });
    assert!(night.refusals.len() > 100, "{night}");
    assert!(2 * night.causes[&leasehold_proto::Overload::LastingQueue] > night.refusals.len() as u64, "{night}");
}

#[test]
fn a_slow_processor_takes_longer_and_a_slow_disk_does_not() {
    let [processor, disk] = [Sickness::Speed(50), Sickness::SlowSync(10_000)].map(|sickness| {
        let mishaps = vec![(0..1_000, Mishap::Sick(1, sickness))];
        play(Night { secs: 1, mishaps, ..Night::calm() }).busy_percent[0][0]
    });
    assert!(2 * processor > 3 * disk, "{processor}% and {disk}%");
}

#[test]
fn a_shard_that_is_merely_hot_does_not_wander() {
    let night = play(Night { secs: 12, hot_percent: 40, ..Night::calm() });
    assert!(night.refusals.is_empty() && night.changes.iter().all(|it| night.changes_of(it.group) == 1), "{night}");
}

#[test]
fn a_slow_node_refuses_nobody_and_is_soon_not_felt() {
    let night = play(Night::calm().with_slow_node());
    let is_felt = !night.refusals.is_empty() || night.slowest_ms() > 1_000 || night.percentile(99, 6..) > 50;
    assert!(!is_felt, "the slow node is felt: {night}");
}

#[test]
fn a_lost_zone_refuses_nobody_and_its_shards_divide_evenly() {
    let night = play(Night::calm().with_lost_zone());
    assert!(night.refusals.is_empty() && night.slowest_ms() < 1_000, "{night}");
    assert_eq!(night.led[12], [3, 3, 0, 3, 3, 0], "the survivors lead unevenly: {night}");
}

#[test]
fn a_lost_zone_beside_a_slow_node_refuses_nobody() {
    let night = play(Night::calm().with_slow_node().with_lost_zone());
    assert!(night.refusals.is_empty(), "buyers are refused: {night}");
    assert!(night.percentile(99, 8..13) <= 100, "{night}");
}

#[test]
fn near_capacity_a_node_leads_again_once_its_host_lets_it() {
    let night = play(Night { rate: 90_000, secs: 30, ..Night::small_fleet() }.with_busy_hosts(4, 18));
    let is_idle = |second: usize, node: usize| {
        night.led[second][node] == 0 && night.stolen_percent[second - 2..=second].iter().all(|it| it[node] < 40)
    };
    let idle: usize = (3..29).map(|second| (0..12).filter(|&node| is_idle(second, node)).count()).sum();
    assert!(idle <= 8, "nodes that were well led nothing for {idle} s: {night}");
}

#[test]
fn a_slower_processor_delays_nobody_for_long_and_nor_does_a_full_host_beside_a_lost_zone() {
    for seed in [3, 15] {
        assert_eq!(run(seed, Shape::Straggling, false).findings.violations, [], "seed {seed}");
    }
}

/// An open bug: journal/leaders-follow-capacity.md.
#[test]
#[should_panic(expected = "checkouts late")]
fn drawn_nights_refuse_and_delay_nobody_and_change_no_leader_needlessly() {
    for seed in [6, 21, 23] {
        assert_eq!(run(seed, Shape::Straggling, false).findings.violations, [], "seed {seed}");
    }
}

#[test]
fn a_large_fleet_comes_back_from_a_restart_at_its_peak() {
    let night = play(Night { secs: 16, ..Night::large_fleet() }.with_restart());
    assert!(night.succeeded(14..16) > 1_400, "800 come in a second: {night}");
}
