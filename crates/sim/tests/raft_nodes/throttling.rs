//! Coordinators refuse what a leader's window has no room for, so only the window tells an operator of it.

use leasehold_sim::crowd::{Capacity, Crowd};

#[test]
fn a_node_says_that_it_throttles_while_coordinators_refuse_for_its_link() {
    let ample = Capacity { packets: 1_000_000, bytes: 1_000_000_000 };
    let mut crowd = Crowd::new(1, 40, ample);
    assert!(crowd.run(2_000, 1_000, 1_000).refused == 0 && !crowd.is_throttled());
    crowd.limit(Capacity { bytes: 700_000, ..ample });
    assert!(crowd.run(5_000, 1_000, 1_000).refused > 0 && crowd.is_throttled());
}
