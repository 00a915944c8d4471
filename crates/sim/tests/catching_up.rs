//! A node that returns gets what its links have to spare, and nothing twice.

use leasehold_sim::crowd::{Capacity, Crowd};

const AMPLE: Capacity = Capacity { packets: 1_000_000, bytes: 1_000_000_000 };

/// It has missed 60 MB, and the load leaves it 9 MB a second.
#[test]
fn a_node_that_returns_catches_up_as_fast_as_its_link_allows() {
    let lacks = |bytes, after_ms| {
        let mut crowd = Crowd::on_three_nodes(1, 8, 6, AMPLE);
        crowd.power_off_follower();
        crowd.run(5_000, 750, 16_000);
        crowd.limit_follower(Capacity { bytes, ..AMPLE });
        crowd.restart_follower();
        crowd.run(after_ms, 187, 16_000);
        crowd.follower_lacks()
    };
    assert!(lacks(AMPLE.bytes, 3_000) < 100);
    assert!(lacks(12_000_000, 12_000) < 100, "it stays behind");
}

/// The load needs two thirds of the leader's link.
#[test]
fn a_node_that_returns_delays_nobody_on_links_that_the_load_fits() {
    let mut crowd = Crowd::new(1, 8, Capacity { bytes: 7_500_000, ..AMPLE });
    let usual = crowd.run(2_000, 150, 10_000);
    crowd.power_off_follower();
    let without = crowd.run(15_000, 150, 10_000);
    assert!([usual, without].iter().all(|it| it.refused == 0 && it.slowest_ms < 1_000), "{usual:?} {without:?}");
    crowd.restart_follower();
    let with = crowd.run(8_000, 150, 10_000);
    assert!(with.refused == 0 && with.slowest_ms < 1_000, "its return stalls the shard: {with:?}");
}

/// The seconds until the follower has all but the latest entries. Nobody may be refused, and nothing sent twice.
fn seconds_to_catch_up(mut crowd: Crowd, per_sec: u64, bytes: usize) -> u64 {
    let (mut slowest_ms, mut refused) = (0, 0);
    let seconds = (1..40).find(|_| {
        let figures = crowd.run(1_000, per_sec, bytes);
        (slowest_ms, refused) = (slowest_ms.max(figures.slowest_ms), refused + figures.refused);
        crowd.follower_lacks() < 100
    });
    assert!(refused == 0 && slowest_ms < 1_500, "{refused} were refused, and one took {slowest_ms} ms");
    assert_eq!(crowd.violations(), []);
    seconds.expect("it stays behind")
}

/// It has missed 100 MB, which is a second of the leaders' throttles.
#[test]
fn jitter_does_not_hold_a_node_back() {
    let seconds = [(0, 0), (60, 100), (0, 60), (0, 100)].map(|(least, most)| {
        let mut crowd = Crowd::on_three_nodes(1, 8, 6, AMPLE);
        crowd.power_off_follower();
        crowd.run(2_000, 1_000, 50_000);
        crowd.delay_follower(least, most);
        crowd.restart_follower();
        seconds_to_catch_up(crowd, 50, 50_000)
    });
    assert!(seconds.iter().sum::<u64>() <= 18, "{seconds:?}");
}

#[test]
fn a_snapshot_for_a_late_follower_has_no_chunk_twice() {
    let mut crowd = Crowd::new(1, 8, AMPLE);
    crowd.run(1_000, 100, 20_000);
    crowd.delay_follower(250, 250);
    crowd.empty_follower();
    assert!(seconds_to_catch_up(crowd, 2, 100) <= 12);
}

/// Each transaction locks rows on two shards. Until the node leads again, the others' links have no room for all that
/// they log.
#[test]
fn a_node_that_returns_to_lead_shards_costs_no_refusal() {
    let mut crowd = Crowd::on_three_nodes(1, 8, 6, Capacity { bytes: 7_500_000, ..AMPLE });
    crowd.has_accounts = true;
    crowd.power_off_follower();
    crowd.run(1_000, 0, 0);
    crowd.run(8_000, 200, 10_000);
    crowd.restart_follower();
    assert!(seconds_to_catch_up(crowd, 200, 10_000) <= 6);
}

/// Answers are late, so shards ask their primaries again and again.
#[test]
fn carried_values_are_not_sent_again_while_they_are_on_their_way() {
    let mut crowd = Crowd::on_three_nodes(1, 8, 6, AMPLE);
    (crowd.has_accounts, crowd.writes_accounts) = (true, true);
    crowd.lose_verdicts();
    let committed = crowd.run(1_000, 50, 5_000).committed;
    crowd.delay_work(700);
    crowd.run(10_000, 0, 0);
    let sent = crowd.values_sent();
    assert!((10..3 * committed).contains(&sent), "{sent} for {committed} commits");
    assert_eq!(crowd.violations(), []);
}
