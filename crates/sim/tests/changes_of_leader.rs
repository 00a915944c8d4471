//! Two hundred coordinators follow their shard to a new leader.

use leasehold_sim::crowd::{Capacity, Crowd};

const AMPLE: Capacity = Capacity { packets: 1_000_000, bytes: 1_000_000_000 };

#[test]
fn coordinators_connect_to_a_successor_before_the_transfer() {
    let mut crowd = Crowd::new(1, 200, AMPLE);
    crowd.run(3_000, 1_000, 100);
    crowd.stop_leader();
    let (before, warning) = (crowd.dials(), crowd.run(290, 1_000, 100));
    assert_eq!((warning.elections, crowd.dials() - before), (0, 400), "{warning:?}");
    let transfer = crowd.run(1_000, 1_000, 100);
    assert_eq!((transfer.elections, crowd.dials() - before), (1, 400), "{transfer:?}");
    assert!(transfer.refused + transfer.failed == 0 && transfer.slowest_ms < 50, "{transfer:?}");
    assert_eq!(crowd.violations(), []);
}

/// The machines are so short of packets that most calls go through the followers.
#[test]
fn a_shard_is_quick_again_three_seconds_after_a_machine_fails() {
    let starve_follower = |crowd: &mut Crowd| crowd.limit_follower(Capacity { packets: 700, ..AMPLE });
    let faults = [Crowd::power_off_leader, Crowd::power_off_follower, starve_follower];
    for (fault, elections) in faults.into_iter().zip([1, 0, 0]) {
        let mut crowd = Crowd::new(1, 200, AMPLE);
        crowd.run(2_000, 1_000, 100);
        crowd.limit(Capacity { packets: 7_000, ..AMPLE });
        let usual = crowd.run(3_000, 1_000, 100);
        fault(&mut crowd);
        let (during, after) = (crowd.run(3_000, 1_000, 100), crowd.run(1_000, 1_000, 100));
        assert_eq!((during.refused, during.failed, during.elections), (0, 0, elections));
        assert!(during.slowest_ms < 1_500 && after.slowest_ms <= 2 * usual.slowest_ms, "{during:?} {after:?}");
        assert_eq!(crowd.violations(), []);
    }
}

#[test]
fn a_crowd_leaves_a_full_host_only_for_a_better_one_and_nobody_is_refused() {
    let [moved, _, well] = [([60, 60, 0], 1), ([60, 60, 60], 0), ([0, 60, 60], 0)].map(|(percents, elections)| {
        let mut crowd = Crowd::new(1, 200, AMPLE);
        crowd.run(3_000, 500, 100);
        crowd.steal(percents);
        let [before, during, after] = [1_000, 1_500, 12_500].map(|ms| crowd.run(ms, 500, 100));
        assert_eq!([before, during, after].map(|it| it.elections), [0, elections, 0]);
        assert_eq!([before, during, after].map(|it| it.refused + it.failed), [0; 3]);
        assert!(during.slowest_ms < 100, "{during:?}");
        assert_eq!(crowd.violations(), []);
        after.slowest_ms
    });
    // Each is rounded down.
    assert!(moved <= well + 1, "{moved} ms, and {well} ms where the leader was well from the start");
}

fn short_of_packets() -> Crowd {
    let mut crowd = Crowd::new(1, 200, AMPLE);
    crowd.run(2_000, 1_000, 100);
    crowd.limit(Capacity { packets: 6_000, ..AMPLE });
    crowd.run(4_000, 1_000, 100);
    crowd
}

/// It would pay for the transfer, and be no better off.
#[test]
fn a_shard_that_is_short_of_packets_stays_on_a_host_that_is_only_a_little_worse() {
    let mut crowd = short_of_packets();
    crowd.steal([40, 15, 15]);
    let during = crowd.run(11_000, 1_000, 100);
    assert_eq!((during.refused, during.elections), (0, 0));
    assert!(during.slowest_ms < 300, "{during:?}");
}

/// An open bug: journal/steal-time.md.
#[test]
#[should_panic(expected = "the transfer is slow")]
fn a_shard_that_is_short_of_packets_leaves_a_full_host_quickly() {
    let mut crowd = short_of_packets();
    crowd.steal([50, 15, 15]);
    let during = crowd.run(11_000, 1_000, 100);
    assert_eq!((during.refused, during.elections), (0, 1));
    assert!(during.slowest_ms < 300, "the transfer is slow: {during:?}");
}

/// The successor has been relaying most calls, and is left with two starved followers to relay for it.
#[test]
fn a_shard_that_is_short_of_packets_refuses_nobody_as_it_leaves_a_full_host() {
    let mut crowd = short_of_packets();
    crowd.steal([60, 60, 0]);
    let (during, after) = (crowd.run(16_000, 1_000, 100), crowd.run(1_000, 1_000, 100));
    assert_eq!((during.refused, during.failed, during.elections), (0, 0, 1));
    assert!(during.slowest_ms < 1_500 && after.slowest_ms < 150 && after.relayed > 0, "{during:?} {after:?}");
    assert_eq!(crowd.violations(), []);
}

/// No node could take a replica's place. The seed also shifts the rhythm of a starved node.
fn on_three_nodes(seed: u64) -> Crowd {
    let mut crowd = Crowd::on_three_nodes(seed, 20, 1, AMPLE);
    crowd.run(500 + 170 * seed, 50, 100);
    crowd
}

#[test]
fn the_healthier_survivor_succeeds_a_lost_leader() {
    for (seed, starved) in (0..3).flat_map(|seed| [(seed, 1), (seed, 2)]) {
        let mut crowd = on_three_nodes(seed);
        crowd.swamp(starved);
        crowd.run(2_000, 20, 100);
        crowd.power_off_leader();
        let after = crowd.run(3_000, 20, 100);
        assert_eq!((crowd.leader(), after.elections, after.refused), (Some(3 - starved), 1, 0), "seed {seed}");
    }
}

#[test]
fn a_leader_that_has_given_up_on_a_starved_last_follower_is_elected_again() {
    for seed in 0..3 {
        let mut crowd = on_three_nodes(seed);
        crowd.power_off_follower();
        crowd.run(1_000, 50, 100);
        crowd.swamp(1);
        for stall_ms in [2_400, 2_600, 3_500] {
            crowd.run(2_000, 50, 100);
            crowd.run_without(1, stall_ms, 0, 0);
            let after = crowd.run(2_500, 50, 100);
            assert_eq!((crowd.leader(), after.elections), (Some(0), 1), "seed {seed}, after {stall_ms} ms");
        }
        assert_eq!(crowd.violations(), []);
    }
}

#[test]
fn a_starved_leader_hands_over_to_its_last_follower_once() {
    for seed in 0..2 {
        let mut crowd = on_three_nodes(seed);
        crowd.power_off_follower();
        crowd.run(4_000, 50, 100);
        crowd.swamp(0);
        let (during, after) = (crowd.run(3_000, 200, 100), crowd.run(12_000, 50, 100));
        assert_eq!((crowd.leader(), during.elections, after.elections), (Some(1), 1, 0), "seed {seed}");
        assert_eq!(during.refused + during.failed + after.refused + after.failed, 0);
        assert_eq!(crowd.violations(), []);
    }
}

/// The leader hears neither follower, and resigns. If it blamed its own link, it would look starved for five minutes.
#[test]
fn a_follower_that_is_swamped_just_as_the_other_is_lost_does_not_keep_the_lead() {
    for seed in 0..4 {
        let mut crowd = on_three_nodes(seed);
        crowd.power_off_follower();
        crowd.swamp(1);
        let (during, after) = (crowd.run(9_000, 50, 100), crowd.run(3_000, 50, 100));
        assert!(during.elections <= 2, "seed {seed}: {during:?}");
        assert_eq!((crowd.leader(), after.elections), (Some(0), 0), "seed {seed}");
    }
}
