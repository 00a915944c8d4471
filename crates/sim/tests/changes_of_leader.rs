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

#[test]
fn a_successor_that_is_short_of_packets_is_soon_relieved_by_the_last_follower() {
    let mut crowd = Crowd::new(1, 200, AMPLE);
    crowd.run(2_000, 1_000, 100);
    crowd.limit(Capacity { packets: 7_000, ..AMPLE });
    let usual = crowd.run(3_000, 1_000, 100);
    crowd.power_off_leader();
    let (during, after) = (crowd.run(3_000, 1_000, 100), crowd.run(1_000, 1_000, 100));
    println!("{usual:?}\n{during:?}\n{after:?}");
    assert!(during.refused + during.failed == 0 && during.elections == 1 && during.slowest_ms < 1_500, "{during:?}");
    assert!(after.slowest_ms <= 2 * usual.slowest_ms, "{usual:?} {after:?}");
    assert_eq!(crowd.violations(), []);
}
