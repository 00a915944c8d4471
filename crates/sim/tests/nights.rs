//! Six nodes at 30,000 a second, beside a slow node and a lost zone. The `night` example prints the same scenes.

use leasehold_proto::Overload;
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

/// No link has a limit.
#[test]
fn three_nodes_at_three_times_the_rate_refuse_buyers_for_their_queues() {
    let night = play(Night { nodes: 3, shards: 3, secs: 6, rate: 90_000, scale: 90, ..Night::calm() });
    assert!(night.refusals.len() > 100, "{night}");
    assert!(10 * night.causes[&Overload::LastingQueue] > 9 * night.refusals.len() as u64, "{night}");
    assert!(night.causes.keys().all(|cause| cause.name().ends_with("queue")), "a link is blamed: {night}");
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

/// Each of the next two bugs shows in one seed of three or four, and any change of timing draws those anew.
fn restarts_at_the_peak() -> impl Iterator<Item = Figures> {
    (1..30).map(|seed| Night { secs: 16, ..Night::large_fleet() }.with_restart().play(seed, false))
}

/// An open bug: journal/bugs/restart-at-the-peak.md.
#[test]
#[should_panic(expected = "it stays down")]
fn it_also_comes_back_if_its_leaders_pile_up() {
    restarts_at_the_peak().for_each(|night| assert!(night.succeeded(14..16) > 1_400, "it stays down: {night}"));
}

/// An open bug: journal/bugs/restart-at-the-peak.md.
#[test]
#[should_panic(expected = "NothingTwice")]
fn no_entry_is_sent_twice_after_a_restart_at_the_peak() {
    restarts_at_the_peak().for_each(|night| assert_eq!(night.report.findings.violations, []));
}

/// An open bug: journal/bugs/slow-node-stays-swamped.md. 640 come in a second.
#[test]
#[should_panic(expected = "it stays swamped")]
fn a_node_that_was_slow_beside_a_lost_zone_recovers_in_three_seconds() {
    let [usual, slowed] = [100, 10].map(|speed| {
        let mut night = Night { rate: 58_000, secs: 11, ..Night::large_fleet() }.with_zone_lost(1_000..11_000);
        night.mishaps.push((1_000..5_000, Mishap::Sick(4, Sickness::Speed(speed))));
        night.play(0, false).succeeded(8..11)
    });
    assert!(usual > 1_700, "{usual}");
    assert!(slowed > 1_700, "it stays swamped: {slowed}");
}

/// An open bug: journal/bugs/seeds-that-fail.md. Node 8 syncs slowly, and no other has room for a second shard.
#[test]
#[should_panic(expected = "needless changes")]
fn a_shard_does_not_wander_between_a_slow_disk_and_full_nodes() {
    for seed in 0..8 {
        let mishaps = vec![(2_688..20_000, Mishap::Sick(8, Sickness::SlowSync(37_000)))];
        let night =
            Night { nodes: 8, zones: 4, shards: 8, rate: 59_476, scale: 107, secs: 20, mishaps, ..Night::calm() };
        let night = night.play(seed, false);
        assert!(night.changes.iter().all(|it| night.changes_of(it.group) <= 2), "needless changes: {night}");
    }
}
