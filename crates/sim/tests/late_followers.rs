//! A follower that is only late costs time and no refusal, and a link that is really full is still protected.

use leasehold_proto::Overload;
use leasehold_sim::crowd::{Capacity, Crowd};
use rand::{Rng, SeedableRng, rngs::SmallRng};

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

/// The round trip grows by an eighth of a second in each second.
#[test]
fn a_shard_refuses_nobody_while_its_only_follower_becomes_very_late() {
    let mut crowd = with_one_follower(4, 0, 1_000);
    for ms in (0..10_000).step_by(50) {
        crowd.delay_other_follower(450.min(ms / 8));
        crowd.run(50, 1_000, 100);
    }
    assert_eq!(crowd.causes, [].into(), "the shard refuses");
}

#[test]
fn nor_if_it_is_that_late_at_once_and_the_coordinators_are_distant() {
    let mut crowd = with_one_follower(40, 150, 1_000);
    crowd.delay_other_follower(400);
    let late = crowd.run(10_000, 1_000, 100);
    assert!(late.refused + late.failed == 0 && late.committed > 6_000, "{late:?}");
}

#[test]
fn a_shard_refuses_nobody_although_its_only_follower_stays_over_a_second_late() {
    let [late, very_late] = [700, 1_200].map(|round_trip_ms| {
        let mut crowd = Crowd::on_three_nodes(1, 4, 1, AMPLE);
        crowd.power_off_follower();
        crowd.run(3_000, 500, 100);
        crowd.delay_other_follower(round_trip_ms);
        crowd.run(10_000, 500, 100).refused
    });
    assert_eq!(late, 0);
    assert_eq!(very_late, 0, "the shard refuses");
}

/// The burst after the first stall makes appends that are large enough to be cut in pieces.
#[test]
fn nor_if_its_log_is_a_megabyte_a_second() {
    let mut crowd = Crowd::on_three_nodes(1, 8, 1, AMPLE);
    crowd.power_off_follower();
    crowd.run(3_000, 500, 2_000);
    crowd.delay_other_follower(400);
    let late = crowd.run(10_000, 500, 2_000);
    assert!(late.refused + late.failed == 0 && late.committed > 3_000, "{late:?}");
}

/// Checkouts beside a follower with round trips of 20 to 200 ms, which stands still for two thirds of the time. Then it is well again.
fn gets_over_stalls(seed: u64, longest_ms: u64, steal: u64) {
    let (mut crowd, rng) = (Crowd::on_three_nodes(seed, 40, 1, AMPLE), &mut SmallRng::seed_from_u64(seed));
    crowd.power_off_follower();
    crowd.hold_ms = 1_000;
    crowd.run(3_000, 1_000, 100);
    crowd.steal([0, steal, 0]);
    let (mut ms, mut failed) = (0, 0);
    while ms < 10_000 {
        crowd.delay_other_follower(rng.random_range(20..200));
        if rng.random_ratio(1, 5) {
            let stall = rng.random_range(100..=longest_ms);
            (ms, failed) = (ms + stall, failed + crowd.run_without(1, stall, 1_000, 100).failed);
        }
        (ms, failed) = (ms + 50, failed + crowd.run(50, 1_000, 100).failed);
    }
    crowd.delay_other_follower(0);
    let [first, then] = [3_000, 500].map(|ms| crowd.run(ms, 1_000, 100));
    assert_eq!((failed + first.failed, &crowd.causes), (0, &[].into()), "the shard refuses");
    assert!(then.slowest_ms < crowd.hold_ms + 100, "it has not healed: {then:?}");
    assert_eq!(crowd.violations(), []);
}

#[test]
fn a_starved_last_follower_that_keeps_stalling_costs_no_refusal() {
    gets_over_stalls(2, 1_500, 60);
}

#[test]
fn nor_does_one_whose_machine_shows_no_steal() {
    gets_over_stalls(3, 1_000, 0);
}

/// Its entries wait at the leader, so its round trips stay short.
#[test]
fn a_follower_that_cannot_carry_large_rows_is_named_in_the_refusals() {
    let mut crowd = with_one_follower(8, 0, 300);
    crowd.limit_other_follower(Capacity { bytes: 3_000_000, ..AMPLE });
    let full = crowd.run(12_000, 1_500, 5_000);
    assert!(full.committed > 12 * 450 && full.failed == 0, "{full:?}");
    assert!(full.refused > 1_000 && 10 * crowd.causes[&Overload::Majority] > 9 * full.refused, "{:?}", crowd.causes);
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
