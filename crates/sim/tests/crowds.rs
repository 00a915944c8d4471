//! Two hundred coordinators at one shard, on machines that carry only so many packets and bytes.

use leasehold_sim::crowd::{Capacity, Crowd, Figures};

const AMPLE: Capacity = Capacity { packets: 1_000_000, bytes: 1_000_000_000 };

fn warm() -> Crowd {
    let mut crowd = Crowd::new(1, 200, AMPLE);
    let usual = crowd.run(2_000, 1_000, 100);
    assert_eq!((usual.refused, usual.relayed), (0, 0), "{usual:?}");
    crowd
}

#[test]
fn a_leader_short_of_packets_sends_coordinators_to_its_followers_and_refuses_nobody() {
    let mut crowd = warm();
    crowd.limit(Capacity { packets: 6_000, ..AMPLE });
    let (first, then) = (crowd.run(2_000, 1_000, 100), crowd.run(2_000, 1_000, 100));
    assert_eq!(
        [first, then].map(|it| it.refused + it.failed + it.repeats + it.elections),
        [0; 2],
        "{first:?} {then:?}"
    );
    assert!(then.relayed > 1_000 && then.slowest_ms < 100, "{then:?}");
    assert_eq!(crowd.violations(), []);
}

#[test]
fn a_new_leader_with_little_to_spare_works_its_backlog_off_and_refuses_nobody() {
    let mut crowd = Crowd::new(1, 400, AMPLE);
    crowd.run(500, 1_000, 100);
    crowd.limit(Capacity { packets: 9_000, ..AMPLE });
    let before = crowd.run(1_500, 2_000, 100);
    let during = crowd.run_paused(3_000, 2_000, 100);
    assert!(during.elections > 0 && during.committed > 4_000, "{during:?}");
    assert_eq!([before, during].map(|it| it.refused + it.failed), [0; 2], "{before:?} {during:?}");
}

#[test]
fn a_link_at_several_times_what_it_carries_stays_useful_and_recovers_in_two_seconds() {
    let mut crowd = warm();
    // About 1,400 transactions a second.
    crowd.limit(Capacity { bytes: 1_000_000, ..AMPLE });
    let full = crowd.run(6_000, 4_000, 100);
    assert!(full.committed > 6 * 1_000 && full.failed == 0, "{full:?}");
    crowd.run(2_000, 500, 100);
    let after = crowd.run(1_000, 500, 100);
    assert!(after.refused == 0 && after.slowest_ms < 100, "{after:?}");
    assert_eq!(crowd.violations(), []);
}

#[test]
fn a_bulk_load_by_everybody_at_once_fills_the_link_and_deposes_nobody() {
    let mut crowd = warm();
    crowd.limit(Capacity { bytes: 100_000_000, ..AMPLE });
    // Each takes the leader's link for 3 ms, three times.
    let (begun, rest) = (crowd.run(50, 4_000, 300_000), crowd.run(2_400, 0, 0));
    assert!(begun.committed + rest.committed > 180 && rest.slowest_ms < 2_300, "{begun:?} {rest:?}");
    assert_eq!(rest.refused + rest.failed + rest.repeats + rest.elections, 0, "{rest:?}");
}

#[test]
fn a_leader_that_stands_still_for_a_moment_keeps_its_coordinators_and_gets_no_repeats() {
    let mut crowd = warm();
    let (during, after) = (crowd.run_paused(250, 1_000, 100), crowd.run(1_000, 1_000, 100));
    assert_eq!(
        [during, after].map(|it| it.repeats + it.relayed + it.refused + it.elections),
        [0; 2],
        "{during:?} {after:?}"
    );
    assert!(after.slowest_ms < 300, "{after:?}");
}

#[test]
fn a_bulk_load_on_narrow_links_deposes_nobody() {
    for (count, bytes) in [(107, 128_000), (14, 1_000_000)] {
        let mut crowd = warm();
        crowd.limit(Capacity { bytes: 5_000_000, ..AMPLE });
        crowd.burst(count, bytes);
        let (begun, rest) = (crowd.run(10, 0, 0), crowd.run(12_000, 0, 0));
        assert_eq!([begun, rest].map(|it| it.elections + it.failed + it.repeats), [0; 2], "{rest:?}");
        assert!(rest.committed >= count as u64, "{rest:?}");
        // Each call crosses the leader's link three times, which it keeps four fifths busy.
        let carried = 3 * (count * bytes) as u64;
        assert!(carried > 30_000_000 && carried > 4_000 * rest.slowest_ms, "{rest:?}");
    }
}

#[test]
fn splits_under_load_fail_nobody_and_pause_nobody_for_long() {
    for shares_a_row in [false, true] {
        let (mut crowd, per_sec) = (warm(), if shares_a_row { 100 } else { 2_000 });
        crowd.shares_a_row = shares_a_row;
        for born in 1..=3 {
            assert_eq!(crowd.split(), born);
            let during = crowd.run(1_500, per_sec, 100);
            assert!(during.refused + during.failed == 0 && during.slowest_ms < 100, "{during:?}");
        }
        assert_eq!(crowd.split(), 4);
        assert_eq!(crowd.violations(), []);
    }
}

/// Returns what the row did in 2 s before the burst too.
fn after_a_burst_and_a_change_of_leader(seed: u64, bytes: u64) -> (Crowd, Figures) {
    let mut crowd = Crowd::new(seed, 4, Capacity { bytes, ..AMPLE });
    crowd.shares_a_row = true;
    let usual = crowd.run(2_000, 50, 1);
    assert!(usual.committed > 80, "{usual:?}");
    crowd.run(3_000, 4_000, 1);
    crowd.run_paused(1_000, 50, 1);
    (crowd, usual)
}

#[test]
fn a_hot_row_goes_on_after_a_burst_and_a_change_of_leader() {
    let (mut crowd, usual) = after_a_burst_and_a_change_of_leader(1, 300_000);
    let after = crowd.run(4_000, 50, 1);
    assert!(after.committed > usual.committed, "the row has collapsed: {after:?}");
}

#[test]
fn a_hot_row_on_narrower_links_goes_on_eight_seconds_after_a_change_of_leader() {
    goes_on_eight_seconds_after_a_change_of_leader(250_000);
}

/// An open bug, which one seed in eight shows: journal/bugs/notes-fill-a-narrow-link.md.
#[test]
#[should_panic(expected = "the row has collapsed")]
fn so_does_one_on_links_of_150_kb_a_second() {
    goes_on_eight_seconds_after_a_change_of_leader(150_000);
}

fn goes_on_eight_seconds_after_a_change_of_leader(bytes: u64) {
    for seed in 0..30 {
        let (mut crowd, usual) = after_a_burst_and_a_change_of_leader(seed, bytes);
        let [_, after] = [8_000, 4_000].map(|ms| crowd.run(ms, 50, 1));
        assert!(after.committed > usual.committed, "the row has collapsed: {after:?}");
    }
}

#[test]
fn a_full_wait_queue_refuses_a_payment_with_one_message_and_no_log_entry() {
    let mut crowd = Crowd::new(1, 4, AMPLE);
    (crowd.shares_a_row, crowd.has_accounts) = (true, true);
    for _ in 0..3 {
        crowd.split();
        crowd.run(1_500, 20, 1);
    }
    crowd.run(1_000, 4_000, 1);
    let alone = crowd.run(1_000, 0, 1);
    crowd.wait_ms = 100;
    let beside = crowd.run(1_000, 4_000, 1);
    assert!(alone.committed > 100 && beside.committed * 10 > alone.committed * 9, "{alone:?} {beside:?}");
    assert!(beside.failed > 3_500 && beside.messages < alone.messages + beside.failed * 11 / 10, "{beside:?}");
    assert!(beside.entries < alone.entries * 11 / 10, "{alone:?} {beside:?}");
    crowd.run(100, 0, 1);
    crowd.wait_ms = 30_000;
    let (patient, rest) = (crowd.run(500, 200, 1), crowd.run(20_000, 0, 1));
    assert_eq!([patient, rest].map(|it| it.failed + it.refused), [0; 2], "{patient:?} {rest:?}");
    assert!(crowd.is_idle());
    assert_eq!(crowd.violations(), []);
}

/// A limit on its packets stands for the client's processor time.
#[test]
fn a_hot_row_goes_on_through_a_burst_that_saturates_its_client() {
    let [well, saturated] = [AMPLE.packets, 4_000].map(|packets| {
        let mut crowd = Crowd::new(1, 1, AMPLE);
        (crowd.shares_a_row, crowd.has_accounts) = (true, true);
        crowd.limit_coordinators(Capacity { packets, ..AMPLE });
        let [usual, _, burst] = [200, 4_000, 4_000].map(|per_sec| crowd.run(1_000, per_sec, 1));
        assert!(usual.committed > 150, "{usual:?}");
        burst
    });
    assert!(well.committed > 150, "{well:?}");
    assert!(saturated.committed > 50, "the row has collapsed: {saturated:?}");
}

#[test]
fn a_busy_shard_refuses_nobody_until_its_leader_has_left_a_full_host() {
    for seed in 1..=8 {
        let mut crowd = Crowd::new(seed, 20, Capacity { bytes: 20_000_000, ..AMPLE });
        let usual = crowd.run(2_000, 600, 5_000);
        crowd.steal([80, 0, 0]);
        let [starved, after] = [10_000, 2_000].map(|ms| crowd.run(ms, 600, 5_000));
        assert_eq!((usual.refused, starved.elections, after.refused), (0, 1, 0));
        assert_eq!(starved.refused, 0, "the shard refuses: {starved:?}");
    }
}

fn refuses_nobody_although_the_host_of_its_only_follower_takes(percent: u64) {
    let mut crowd = Crowd::new(1, 20, Capacity { bytes: 20_000_000, ..AMPLE });
    crowd.power_off_follower();
    let usual = crowd.run(2_000, 1_000, 5_000);
    assert!(usual.committed > 1_500 && usual.refused == 0, "{usual:?}");
    crowd.steal([0, percent, 0]);
    let starved = crowd.run(10_000, 1_000, 5_000);
    assert_eq!(crowd.violations(), []);
    assert_eq!(starved.refused, 0, "the shard refuses: {starved:?}");
}

#[test]
fn a_busy_shard_refuses_nobody_although_its_only_follower_is_on_a_full_host() {
    refuses_nobody_although_the_host_of_its_only_follower_takes(80);
}

/// This and the next are an open bug: journal/a-starved-last-follower.md.
/// What is left of the follower cannot carry the log, and is not replaced soon enough.
#[test]
#[should_panic(expected = "the shard refuses")]
fn a_busy_shard_refuses_nobody_although_its_only_follower_carries_a_third_of_its_log() {
    refuses_nobody_although_the_host_of_its_only_follower_takes(90);
}

#[test]
#[should_panic(expected = "the shard stalls")]
fn a_shard_goes_on_although_the_meta_groups_only_follower_is_on_a_full_host() {
    let [usual, starved] = [0, 95].map(|percent| {
        let mut crowd = Crowd::new(1, 20, AMPLE);
        crowd.starve_only_meta_follower(Capacity { packets: 1_000, ..AMPLE }, percent);
        crowd.run(4_000, 500, 10)
    });
    assert!(usual.committed > 1_500, "{usual:?}");
    assert!(starved.committed > 1_000, "the shard stalls: {starved:?}");
}

#[test]
fn a_starved_last_follower_of_the_meta_group_is_replaced_and_then_slows_nobody() {
    let mut crowd = Crowd::new(1, 20, AMPLE);
    let usual = crowd.run(2_000, 500, 10);
    crowd.starve_only_meta_follower(Capacity { packets: 1_000, ..AMPLE }, 80);
    let (during, after) = (crowd.run(6_000, 500, 10), crowd.run(2_000, 500, 10));
    assert!(during.slowest_ms > 100 && during.refused + during.failed == 0, "{during:?}");
    assert!(after.slowest_ms < 2 * usual.slowest_ms, "{after:?}");
    assert_eq!(crowd.violations(), []);
}

#[test]
fn a_shards_last_follower_is_replaced_if_it_cannot_carry_the_log() {
    let mut crowd = Crowd::new(1, 20, Capacity { bytes: 20_000_000, ..AMPLE });
    crowd.power_off_follower();
    let usual = crowd.run(2_000, 1_000, 5_000);
    crowd.steal([0, 80, 0]);
    let (during, after) = (crowd.run(10_000, 1_000, 5_000), crowd.run(1_000, 1_000, 5_000));
    assert!(during.slowest_ms > 1_000 && during.failed == 0, "{during:?}");
    assert!(after.refused == 0 && after.slowest_ms <= 2 * usual.slowest_ms, "{usual:?} {after:?}");
    assert_eq!(crowd.violations(), []);
}

#[test]
fn a_last_follower_whose_answers_come_in_bursts_costs_no_election_and_no_refusal() {
    let mut crowd = Crowd::new(1, 100, AMPLE);
    crowd.power_off_follower();
    crowd.run(2_000, 1_000, 1_000);
    crowd.swamp_other_follower();
    let during = crowd.run(4_000, 1_000, 1_000);
    assert!(during.committed > 3_000, "calls are held back: {during:?}");
    assert_eq!((during.elections, during.refused, during.failed), (0, 0, 0), "{during:?}");
    assert_eq!(crowd.violations(), []);
}

#[test]
fn a_busy_shard_replaces_one_of_two_starved_followers_and_none_of_one() {
    let [(usual, _), (beside_one, moves_for_one), (beside_two, moves_for_two)] = [[0, 0, 0], [0, 90, 0], [0, 90, 90]]
        .map(|steal| {
            let mut crowd = Crowd::new(1, 10, AMPLE);
            crowd.steal(steal);
            crowd.run(8_000, 200, 100);
            let (after, moved) = (crowd.run(1_000, 200, 100), crowd.moved());
            assert_eq!(crowd.violations(), []);
            (after.slowest_ms, moved)
        });
    assert_eq!((moves_for_one, moves_for_two), (0, 1));
    assert!(beside_one.max(beside_two) < 2 * usual, "{usual}, {beside_one} and {beside_two} ms");
}

#[test]
fn a_follower_that_stays_starved_in_calm_times_is_gone_when_the_other_is_lost() {
    let mut crowd = Crowd::new(1, 4, AMPLE);
    crowd.steal([0, 90, 0]);
    crowd.run(25_000, 120, 10);
    assert_eq!(crowd.moved(), 0, "most spells end sooner");
    let during = crowd.run(45_000, 120, 10);
    assert_eq!((crowd.moved(), during.refused + during.failed), (1, 0), "{during:?}");
    crowd.power_off_follower();
    let after = crowd.run(1_000, 120, 10);
    assert!(after.slowest_ms < 20, "{after:?}");
    assert_eq!(crowd.violations(), []);
}

#[test]
fn a_starved_last_follower_relays_nothing() {
    let mut crowd = Crowd::new(1, 200, AMPLE);
    crowd.power_off_follower();
    crowd.run(2_000, 1_000, 100);
    crowd.limit(Capacity { packets: 7_000, ..AMPLE });
    assert!(crowd.run(2_000, 1_000, 100).relayed > 100);
    crowd.steal([0, 50, 0]);
    let first = crowd.run(1_400, 1_000, 100);
    // A coordinator hears of its new way only in an answer, so each must have called.
    crowd.call_from_each(100);
    let (then, after) = (crowd.run(600, 1_000, 100), crowd.run(2_000, 1_000, 100));
    assert_eq!((first.refused + then.refused, after.refused, after.relayed), (0, 0, 0), "{first:?} {then:?} {after:?}");
}
