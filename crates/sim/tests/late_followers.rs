//! A follower that is only late costs time and no refusal, and a link that is really full is still protected.

use leasehold_sim::crowd::{Capacity, Crowd};

const AMPLE: Capacity = Capacity { packets: 1_000_000, bytes: 1_000_000_000 };

/// No link is anywhere near full.
#[test]
fn a_shard_gets_over_one_slow_second_of_its_only_follower() {
    let [steady, spiked] = [40, 120].map(|round_trip_ms| {
        let mut crowd = Crowd::new(1, 32, AMPLE);
        crowd.power_off_follower();
        crowd.run(2_000, 1_000, 1_000);
        crowd.delay_other_follower(round_trip_ms);
        crowd.run(1_000, 1_000, 1_000);
        crowd.delay_other_follower(40);
        crowd.run(if round_trip_ms == 40 { 0 } else { 5_000 }, 1_000, 1_000);
        crowd.run(1_500, 1_000, 1_000)
    });
    assert!(steady.refused == 0 && steady.committed > 1_300, "{steady:?}");
    assert!(spiked.refused == 0 && spiked.committed > 1_300, "the shard refuses: {spiked:?}");
}

#[test]
fn no_call_goes_through_a_last_follower_because_that_is_late() {
    let mut crowd = with_one_follower(32, 0, 1_000);
    crowd.delay_other_follower(40);
    assert_eq!(crowd.run(2_000, 1_000, 100).relayed, 0);
}

/// No node could take a follower's place.
fn with_one_follower(coordinators: usize, distance_ms: u64, per_sec: u64) -> Crowd {
    let mut crowd = Crowd::on_three_nodes(1, coordinators, 1, AMPLE);
    crowd.delay_coordinators(distance_ms);
    crowd.power_off_follower();
    crowd.run(3_000, per_sec, 100);
    crowd
}

/// For 7 s, with the follower's round trip at each millisecond.
fn refuses_nobody(mut crowd: Crowd, per_sec: u64, round_trip_ms: fn(u64) -> u64) {
    let mut committed = 0;
    for ms in (0..7_000).step_by(50) {
        crowd.delay_other_follower(round_trip_ms(ms));
        let step = crowd.run(50, per_sec, 100);
        assert_eq!(step.refused + step.failed, 0, "after {ms} ms: {step:?}");
        committed += step.committed;
    }
    assert!(committed > 5 * per_sec, "only {committed} have committed");
}

#[test]
fn distant_coordinators_get_over_a_follower_that_stays_late() {
    refuses_nobody(with_one_follower(32, 150, 1_000), 1_000, |_| 70);
}

#[test]
fn distant_coordinators_get_over_a_follower_that_is_late_half_of_the_time() {
    refuses_nobody(with_one_follower(32, 150, 1_000), 1_000, |ms| if ms % 1_500 < 800 { 140 } else { 5 });
}

#[test]
fn a_sale_opens_as_the_follower_begins_to_swing() {
    refuses_nobody(with_one_follower(8, 0, 200), 1_500, |ms| if ms % 3_000 < 1_500 { 200 } else { 70 });
}

#[test]
fn a_late_follower_that_takes_over_inherits_no_window() {
    let mut crowd = with_one_follower(32, 150, 1_000);
    crowd.delay_other_follower(100);
    crowd.run(900, 1_000, 100);
    crowd.stop_leader();
    refuses_nobody(crowd, 1_000, |_| 100);
}

/// Returns the commits of the third and fourth seconds, and of the next four.
fn overloaded(mut crowd: Crowd, bytes: u64, per_sec: [u64; 2]) -> [u64; 2] {
    crowd.run(2_000, per_sec[0], 100);
    crowd.limit(Capacity { bytes, ..AMPLE });
    let [_, early, late] = [2_000, 2_000, 4_000].map(|ms| crowd.run(ms, per_sec[1], 100));
    assert_eq!(early.failed + late.failed, 0, "{early:?} {late:?}");
    [early.committed, late.committed]
}

#[test]
fn a_link_that_narrows_to_a_third_of_the_load_is_not_taken_for_a_late_follower() {
    let [early, late] = overloaded(Crowd::new(1, 40, AMPLE), 700_000, [2_000, 2_000]);
    assert!(early > 1_300 && late > 2_600, "{early}, then {late}");
}

#[test]
fn nor_is_the_queue_of_the_other_shards() {
    let [early, late] = overloaded(Crowd::on_three_nodes(3, 40, 12, AMPLE), 1_000_000, [500, 4_000]);
    assert!(early > 3_300 && late > 6_600, "{early}, then {late}");
}

#[test]
fn nor_is_the_queue_to_a_last_follower() {
    let [early, late] = overloaded(with_one_follower(8, 0, 500), 1_000_000, [500, 4_000]);
    assert!(early > 2_000 && late > 4_000, "{early}, then {late}");
}
