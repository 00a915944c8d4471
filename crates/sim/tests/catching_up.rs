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

#[test]
fn a_follower_is_not_asked_what_has_arrived_while_entries_flow() {
    let mut crowd = Crowd::new(1, 8, AMPLE);
    crowd.run(500, 2_000, 100);
    let before = crowd.empty_appends();
    assert!(crowd.run(2_000, 2_000, 100).committed > 3_500);
    assert_eq!(crowd.empty_appends() - before, 0);
}
