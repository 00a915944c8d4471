//! Some of the README's known issues. Each first shows that all is well without its trigger.

use leasehold_sim::crowd::{Capacity, Crowd};

/// Commands are separated by semicolons.
fn tell(commands: &str) -> String {
    leasehold_sim::story::tell(&format!("{}\n---\n", commands.replace("; ", "\n")), false).script
}

/// Whether Bob can buy a seat soon after `faults`, with no operator.
fn sells_after(faults: &str) -> bool {
    let told = tell(&format!("{faults}; advance 10s; bob: put seat/A2 bob; bob: commit; advance 3s; status seat"));
    let has_sold = told.contains("bob: committed");
    assert!(has_sold || told.contains("seat2 is not yet a member"), "{told}");
    has_sold
}

/// This and the next four: journal/receipts-while-running.md.
#[test]
#[should_panic(expected = "the shard waits")]
fn a_power_cut_just_after_a_peers_death_needs_no_operator() {
    let sells = |gap| sells_after(&format!("power off seat3; advance {gap}; power off seat2; restart seat2"));
    assert!(sells("2s"));
    assert!(sells("500ms"), "the shard waits");
}

#[test]
fn a_power_cut_while_a_dead_peer_is_being_replaced_needs_no_operator() {
    assert!(sells_after_a_cut_in_a_move("advance 2s"));
    assert!(sells_after_a_cut_in_a_move("await seat1 learners [13]"), "the shard waits");
}

#[test]
#[should_panic(expected = "the shard waits")]
fn a_power_cut_as_a_dead_peers_replacement_becomes_a_voter_needs_no_operator() {
    assert!(sells_after_a_cut_in_a_move("await seat1 13] and the learners; advance 1s"));
    assert!(sells_after_a_cut_in_a_move("await seat1 13] and the learners &"), "the shard waits");
}

/// journal/bugs/hung-disk-leaves-no-receipts.md
#[test]
#[should_panic(expected = "the shard waits")]
fn a_power_cut_beside_a_hung_disk_needs_no_operator() {
    let sells = |fault| sells_after(&format!("{fault} seat3; advance 10s; power off seat2; restart seat2"));
    assert!(sells("power off"));
    assert!(sells("stall"), "the shard waits");
}

fn sells_after_a_cut_in_a_move(until: &str) -> bool {
    sells_after(&format!("dead after 3s; add spare; power off seat3; {until}; power off seat2; restart seat2"))
}

#[test]
#[should_panic(expected = "the shard waits")]
fn a_power_cut_beside_a_dead_peer_needs_no_operator_although_the_third_restarts() {
    let sells = |then| sells_after(&format!("power off seat3; advance 2s; power off seat2; {then}; restart seat2"));
    assert!(sells("advance 1s"));
    assert!(sells("kill seat1; restart seat1; advance 1s"), "the shard waits");
}

#[test]
#[should_panic(expected = "the shard waits")]
fn two_power_cuts_in_a_row_beside_a_dead_peer_need_no_operator() {
    let cut = "power off seat2; restart seat2";
    let sells = |gap| sells_after(&format!("power off seat3; advance 2s; {cut}; advance {gap}; {cut}"));
    assert!(sells("4s"));
    assert!(sells("50ms"), "the shard waits");
}

/// This and the next: journal/bugs/receipts-behind-a-cut-link.md.
#[test]
fn a_power_cut_beside_a_dead_peer_needs_no_operator_although_the_meta_group_was_down() {
    let sells = |gap| {
        sells_after(&format!(
            "power off seat3; advance 2s; pause meta; advance {gap}; power off seat2; restart seat2; resume meta"
        ))
    };
    assert!(sells("500ms"));
    assert!(sells("3s"), "the shard waits");
}

#[test]
fn a_power_cut_beside_a_dead_peer_needs_no_operator_although_a_link_to_the_meta_leader_is_cut() {
    let sells = |meta| {
        ["seat1", "seat2"].map(|seat| {
            sells_after(&format!(
                "cut {seat} from {meta}; power off seat3; advance 7s; power off seat2; heal {seat}; restart seat2"
            ))
        })
    };
    assert_eq!(sells("meta2"), [true; 2]);
    assert_eq!(sells("meta1"), [true; 2], "the shard waits");
}

/// journal/bugs/lock-in-a-lost-range-of-verdicts.md. Ann begins after the damage, and dies before her primary has heard of her.
#[test]
fn a_lost_range_of_verdicts_keeps_no_later_lock_on_a_sound_shard() {
    let is_freed = |damaged| {
        let told = tell(&format!(
            "zed: put seat/B1 zed; zed: commit; damage records of seat on {damaged}; advance 5s; ann: get seat/A1; \
            hold ann's lock to seat; ann: lock seat/A1 order/7; locks; pause ann; lose; advance 30s; \
            bob: lock order/7 wait:5s; advance 6s"
        ));
        assert!(told.contains("order/7: held by ann"), "{told}");
        told.contains("bob: holds order/7")
    };
    assert!(is_freed("seat1"));
    assert!(is_freed("seat"), "the lock stays");
}

/// journal/bugs/lock-in-a-lost-range-of-verdicts.md. Only Bob reaches both shards.
#[test]
fn a_lost_range_of_verdicts_keeps_no_lock_on_a_shard_that_is_cut_off() {
    let is_freed = |damaged, cut| {
        let told = tell(&format!(
            "zed: put seat/B1 zed; zed: commit; damage records of seat on {damaged}; advance 5s; ann: get seat/A1; \
            hold ann's lock to seat; ann: lock seat/A1 order/7; locks; pause ann; lose; {cut}advance 7s; \
            bob: lock order/7 wait:20s; advance 21s"
        ));
        assert!(told.contains("order/7: held by ann"), "{told}");
        told.contains("bob: holds order/7")
    };
    let cut = "cut order from seat account meta; ";
    assert!(is_freed("seat", ""));
    assert!(is_freed("seat1", cut));
    assert!(is_freed("seat", cut), "the lock stays");
}

/// journal/bugs/seeds-that-fail.md. The whole shard stands still for less than her lease less one interval.
#[test]
#[should_panic(expected = "the lease ends")]
fn a_lease_outlasts_a_standstill_that_begins_just_after_its_leader_has_failed() {
    let is_kept = |gap| {
        [0, 100, 200, 300].iter().all(|phase| {
            let told = tell(&format!(
                "own machines; ann: begin lease:2s; ann: lock seat/A1; advance 1s; advance {phase}ms; pause seat1 &; \
                pause seat2 &; advance {gap}; pause seat3 &; advance 1500ms; resume seat1 &; resume seat2 &; resume seat3 &; advance 3s"
            ));
            assert!(told.contains("ann: holds seat/A1"), "{told}");
            !told.contains("lease expired")
        })
    };
    assert!(is_kept("0ms"));
    assert!(is_kept("350ms"), "the lease ends");
}

/// journal/bugs/refusals-after-a-burst.md. A limit on their packets stands for the clients' processor time.
#[test]
fn nobody_is_refused_once_a_burst_has_been_worked_off() {
    const AMPLE: Capacity = Capacity { packets: 1_000_000, bytes: 1_000_000_000 };
    let mut crowd = Crowd::new(1, 4, AMPLE);
    crowd.limit_coordinators(Capacity { packets: 1_000, ..AMPLE });
    let usual = crowd.run(1_000, 200, 1);
    assert!(usual.committed > 150 && usual.refused == 0, "{usual:?}");
    assert!(crowd.run(4_000, 8_000, 1).refused > 0);
    assert!((0..100).any(|_| {
        crowd.run(100, 0, 1);
        crowd.is_idle()
    }));
    let after = crowd.run(1_000, 200, 1);
    assert_eq!(after.refused, 0, "the refusals outlast the burst: {after:?}");
}
