//! Known issues in which the store turns a delay into an outage. Each first shows that all is well without its trigger.

use leasehold_sim::crowd::{Capacity, Crowd};

const AMPLE: Capacity = Capacity { packets: 1_000_000, bytes: 1_000_000_000 };

/// Commands are separated by semicolons.
fn tell(commands: &str) -> String {
    leasehold_sim::story::tell(&format!("{}\n---\n", commands.replace("; ", "\n")), false).script
}

/// journal/bugs/heartbeats-keep-a-cluster-down.md
#[test]
fn a_shard_comes_back_from_a_restart_on_links_that_its_heartbeats_fit() {
    let [wide, narrow] = [2_000_000, 600_000].map(|bytes| {
        let mut crowd = Crowd::new(1, 20, AMPLE);
        crowd.stays_open = true;
        crowd.run(2_000, 10_000, 1);
        crowd.run(100, 0, 1);
        crowd.stays_open = false;
        crowd.limit(Capacity { bytes, ..AMPLE });
        let usual = crowd.run(3_000, 10, 1);
        assert!(usual.committed > 20 && usual.slowest_ms < 500, "{usual:?}");
        crowd.restart_shard(2_000);
        crowd.run(10_000, 10, 1);
        crowd.run(3_000, 10, 1)
    });
    assert!(wide.committed > 20, "{wide:?}");
    assert!(narrow.committed > 20, "the shard stays down: {narrow:?}");
}

/// journal/bugs/stalling-last-follower.md. Bob's call would wait for one stall, and so would the verdict.
#[test]
fn a_dead_holders_lock_is_freed_beside_an_only_follower_that_keeps_stalling() {
    let is_freed = |stall_ms: u64| {
        let stalls = format!("pause seat2 &; advance {stall_ms}ms; resume seat2 &; advance 150ms; ");
        let told = tell(&format!(
            "own machines; power off seat3; advance 2s; ann: lock seat/A1; bob: lock seat/A1; pause ann; {}advance 0ms",
            stalls.repeat((7_000 / (stall_ms + 150) + 2) as usize)
        ));
        assert!(told.contains("ann: holds seat/A1"), "{told}");
        told.contains("bob: holds seat/A1")
    };
    assert!(is_freed(500));
    assert!(is_freed(1_100), "the lock stays");
}

/// Bob reaches every node.
#[test]
fn two_replicas_serve_in_a_partition_although_one_has_just_been_away() {
    let is_freed = |pause, resume| {
        let cut = |node| format!("cut {node} from seat3 account order meta &");
        let (first, second) = (cut("seat1"), cut("seat2"));
        tell(&format!(
            "own machines; ann: lock seat/A1; bob: get account/bob; {pause}advance 2s; {first}; {second}; {resume}\
            pause ann; bob: lock seat/A1; advance 7s"
        ))
        .contains("bob: holds seat/A1")
    };
    assert!(is_freed("", ""));
    assert!(is_freed("pause seat1; ", "resume seat1; "), "the shard is down");
}

/// journal/bugs/lock-first-waits-for-lapsing-baskets.md
#[test]
fn a_lock_first_does_not_wait_for_baskets_that_lapse_while_the_meta_group_is_down() {
    let is_prompt = |publishes: bool| {
        let basket = |n| {
            let row = if publishes { format!(" seat/B{n}=held") } else { String::new() };
            format!("fan{n}: lock seat/B{n}; fan{n}: detach 8s{row}; ")
        };
        let offers = String::from_iter((0..40).map(|n| format!(" or seat/B{n}=free")));
        let told = tell(&format!(
            "own machines; {}ann: lock seat/A1; pause meta; advance 4400ms; ann: first of seat/A2=free{offers}; advance 1s",
            String::from_iter((0..40).map(basket))
        ));
        assert!(told.contains("fan39: detached"), "{told}");
        told.rsplit("---").next().unwrap().contains("seat/A2")
    };
    assert!(is_prompt(false));
    assert!(is_prompt(true), "the call waits");
}

/// journal/bugs/snapshot-opens-then-too-old.md. His pause stands for a drop at just the wrong moment.
#[test]
fn a_snapshot_stays_readable_although_its_name_is_dropped_as_it_opens() {
    let is_readable = |gap| {
        tell(&format!(
            "history 2s; zed: put seat/A1 old; zed: commit; ann: get seat/A1; ann: keep books; ann: rollback; \
            zed: put seat/A1 new; zed: commit; advance 12s; bob: open books &; advance {gap}; bob: drop books &; advance 5ms; pause bob; \
            advance 2500ms; resume bob; advance 1s; bob: get seat/A1"
        ))
        .contains("bob: reads seat/A1=old")
    };
    assert!(is_readable("100ms"));
    assert!(is_readable("20ms"), "it is too old");
}

/// journal/checks-made-strict-again.md. Replacing a leader on a bad link may take about a second.
#[test]
#[should_panic(expected = "the failover is late")]
fn a_congested_leader_is_replaced_on_time_between_distant_zones_that_may_all_lead() {
    let is_on_time = |zones| {
        let fault = "congest seat.leader to 16000 behind 300ms &";
        let told = tell(&format!(
            "regions 12ms 70ms 70ms{zones}; advance 8s; leaders seat; {fault}; advance 1150ms; leaders seat"
        ));
        assert!(told.contains("seat: led by"), "{told}");
        !told.contains("[2 times]")
    };
    assert!(is_on_time(" led:z0,z1"));
    assert!(is_on_time(""), "the failover is late");
}
