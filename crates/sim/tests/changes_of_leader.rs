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
