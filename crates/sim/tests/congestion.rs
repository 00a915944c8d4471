//! Calls that meet a congested leader.

/// Whether Ann's commit of 600 kB takes over 2 s. She reaches only `seat3`, and her commit itself fills the leader's link.
fn commit_is_late(queue_ms: u64, pause_ms: u64) -> bool {
    let puts = String::from_iter((0..300).map(|row| format!("ann: put seat/{row} a page &\n")));
    let script = format!(
        "own machines\ncongest seat1 to 256000 behind {queue_ms}ms\nadvance 1s\nann: lock seat/A1\n{puts}\
        advance {pause_ms}ms\nmute ann from seat1 seat2\nann: commit &\nadvance 2s\n---\n\nadvance 5s\n---\n"
    );
    let told = leasehold_sim::story::tell(&script, false).script;
    told.find("ann: committed").expect("she never commits") > told.find("advance 5s").unwrap()
}

#[test]
fn a_commit_through_a_follower_is_on_time_beside_a_congested_leader() {
    for queue_ms in [100, 95, 105] {
        for pause_ms in (220..=280).step_by(10) {
            assert!(!commit_is_late(queue_ms, pause_ms), "her commit is late");
        }
    }
}

#[test]
fn a_congested_leader_is_replaced_although_its_followers_were_congested_earlier() {
    let turn = "congest seat.leader to 16000 behind 300ms\nadvance 1s\nheal seat.leader\nadvance 1500ms\n";
    let changes = |turns| {
        let script = format!("own machines\n{}leaders seat\n---\n", turn.repeat(turns));
        leasehold_sim::story::tell(&script, false).script.matches("then").count()
    };
    assert_eq!(changes(3), 3);
    assert_eq!(changes(8), 8, "the congested leader stays");
}

#[test]
fn a_congested_leader_is_replaced_on_time_whenever_its_queue_begins() {
    for (bytes, begins_at) in [4_000, 64_000].into_iter().flat_map(|bytes| [1, 11, 31].map(|ms| (bytes, ms))) {
        let script = format!(
            "own machines\nadvance {begins_at}ms\ncongest seat1 to {bytes} behind 300ms &\nadvance 695ms\nleaders seat\n---\n"
        );
        let told = leasehold_sim::story::tell(&script, false).script;
        assert!(told.contains("then seat"), "{told}");
    }
}

/// She reaches only `seat3`, which has to go through `seat2` for the leader.
#[test]
fn a_lease_is_kept_through_a_congested_follower_that_is_cut_from_its_leader() {
    for helper in ["", "congest seat2 to 256000 behind 170ms"] {
        for (verb, queue_ms) in [("cut", 200), ("cut", 300), ("mute", 200), ("mute", 300)] {
            for cut_at in [2_000, 2_100, 2_200, 2_300] {
                let script = format!(
                    "own machines\ncongest seat3 to 64000 behind {queue_ms}ms\n{helper}\nann: begin lease:2s\nann: lock seat/A1\n\
                    advance {cut_at}ms\n{verb} seat1 from seat3 &\ncut ann from seat1 seat2\nadvance 4s\n---\n"
                );
                let told = leasehold_sim::story::tell(&script, false).script;
                assert!(told.contains("ann: holds") && !told.contains("lease expired"), "{told}");
            }
        }
    }
}

/// The split's entry reaches `seat3` as late as all that follows it.
#[test]
fn a_childs_congested_leader_is_replaced_on_time_although_a_follower_is_born_late() {
    for born_after in [300, 400, 600] {
        let script = format!(
            "own machines\nplan box\nhold entries to seat3\nawait seat1 born &\nadvance 3ms\n\
            congest seat1 to 2000 behind 275ms &\nadvance {born_after}ms\ndeliver &\nadvance {}ms\nleaders box\n---\n\n\
            advance 1s\nleaders box\n---\n",
            700 - born_after
        );
        let told = leasehold_sim::story::tell(&script, false).script;
        let replaced = told.find("then seat").expect("the leader stays");
        assert!(replaced < told.find("advance 1s").unwrap(), "the election is late");
    }
}

/// An open bug: journal/bugs/congested-rebuild.md.
#[test]
#[should_panic(expected = "the congested leader stays")]
fn a_congested_leader_is_replaced_while_it_rebuilds_a_follower() {
    let puts = String::from_iter((0..20).map(|row| format!("ann: put seat/{row} a page &\n")));
    let script = format!(
        "short logs\nslow link of seat1 &\n{puts}ann: commit\nwipe seat3\nrestart seat3\nadvance 2s\nleaders seat\n---\n"
    );
    let told = leasehold_sim::story::tell(&script, false).script;
    assert!(told.contains("led by seat1"), "{told}");
    assert!(told.contains("then seat2"), "the congested leader stays");
}

#[test]
fn an_election_is_on_time_after_a_transfer_to_a_newly_congested_node() {
    use leasehold_sim::swarm::{Shape, run};
    assert_eq!(run(56000289, Shape::Sick, false).findings.violations, [], "the election is late");
}

/// `seat1` would get its shard back 1.56 s after its restart.
#[test]
fn a_node_whose_link_has_just_filled_is_not_given_its_shard_back() {
    let is_given = |filled_at, queue_ms| {
        let script = format!(
            "kill seat1\nadvance 6s\nrestart seat1 &\nadvance {filled_at}ms\ncongest seat1 to 640000 behind {queue_ms}ms &\n\
            advance 1s\nleaders seat\n---\n"
        );
        leasehold_sim::story::tell(&script, false).script.contains("then seat1")
    };
    for filled_at in [1_200, 1_250, 1_300] {
        assert!(is_given(filled_at, 1));
        assert!(!is_given(filled_at, 100), "its link filled at {filled_at} ms");
    }
}

/// An open bug: journal/bugs/congested-in-turn.md.
#[test]
#[should_panic(expected = "the election is late")]
fn a_leader_is_replaced_on_time_although_its_link_fills_twice_in_a_row() {
    let is_on_time = |lull: &str| {
        let fill = "congest seat1 to 64000 behind 300ms &";
        let script = format!(
            "own machines\nadvance 1ms\n{fill}\nadvance 200ms\n{}\nadvance 400ms\nleaders seat\n---\n\n\
            advance 1s\nleaders seat\n---\n",
            lull.replace("fill", fill)
        );
        let told = leasehold_sim::story::tell(&script, false).script;
        told.find("then seat").expect("the leader stays") < told.find("advance 1s").unwrap()
    };
    assert!(is_on_time("advance 100ms"));
    assert!(is_on_time("heal seat1 &\nadvance 100ms\nfill"), "the election is late");
}

/// An open bug: journal/bugs/padding-fills-a-narrow-link.md.
#[test]
#[should_panic(expected = "the shard stands still")]
fn a_congested_leader_serves_or_is_replaced_on_time_once_a_follower_loses_large_packets() {
    let commits = |bytes, queue_ms, fault| {
        let puts = String::from_iter((0..3).map(|row| format!("ann: put seat/{row} a page &\n")));
        let script = format!(
            "own machines\ncongest seat1 to {bytes} behind {queue_ms}ms\nadvance 1s\nann: lock seat/A1\nadvance 500ms\n\
            {puts}{fault}\nann: commit &\n{}---\n",
            String::from_iter((0..18).map(|it| format!("advance 40ms\nbuyer{it}: lock seat/B{it} &\n")))
        );
        leasehold_sim::story::tell(&script, false).script.contains("ann: committed")
    };
    for (bytes, queue_ms) in [(64_000, 0), (64_000, 20), (64_000, 40), (32_000, 70)] {
        assert!(commits(bytes, queue_ms, ""));
        assert!(commits(bytes, queue_ms, "lose large packets of seat2 &"), "the shard stands still");
    }
}

/// Her heartbeats are too large for the leader's links, and the buyers' commits are not. All three nodes have just failed as
/// leaders, so the group is not transferred.
#[test]
fn a_lease_is_kept_through_a_follower_although_only_its_heartbeats_are_too_large_for_the_leaders_links() {
    let outages = String::from_iter((1..=3).map(|node| format!("pause seat{node}\nadvance 1s\nresume seat{node}\n")));
    let buyers = String::from_iter((0..30).map(|n| format!("buyer{n}: put seat/B{n} sold\nbuyer{n}: commit\n")));
    let script = format!(
        "own machines\n{outages}400 ann: lock seat/A# &\nann: begin lease:2s\nann: lock seat/C1\nadvance 1s\n\
        cut ann from seat1\nadvance 1s\nlose large packets of seat1 over 400\n{buyers}advance 1s\n---\n"
    );
    let told = leasehold_sim::story::tell(&script, false).script;
    assert!(told.contains("ann: holds seat/C1") && told.contains("buyer29: committed"), "{told}");
    assert!(!told.contains("lease expired"), "she loses her locks");
}

/// An open bug: journal/bugs/seeds-that-fail.md. An election may take 0.7 s and three round trips.
#[test]
#[should_panic(expected = "the failover is late")]
fn a_congested_leader_is_replaced_on_time_between_distant_zones() {
    let is_on_time = |fault| {
        let script =
            format!("regions 70ms 70ms 70ms led:z0,z1\nadvance 3s\n{fault} &\nadvance 910ms\nleaders seat\n---\n");
        leasehold_sim::story::tell(&script, false).script.contains("then seat")
    };
    assert!(is_on_time("cut seat1"));
    assert!(is_on_time("congest seat1 to 4000 behind 0ms"), "the failover is late");
}

/// `seat1` gives her timestamps, and her reads need nothing else of it. Its queue grows to 2.5 s, so it is never silent for long.
#[test]
fn a_coordinator_leaves_a_node_whose_timestamps_keep_coming_late() {
    for gap_ms in [20, 30, 40, 50] {
        let script = format!(
            "own machines\nann: get account/A1 order/A1\nann: rollback\ncongest seat1 to 1000000 behind 2500ms\n\
            150 times: 1 ann: get account/A1 order/A1 &; advance {gap_ms}ms\nadvance 3s\n---\n"
        );
        let told = leasehold_sim::story::tell(&script, false);
        assert!(told.script.contains("[150 times]"), "{}", told.script);
        assert!(told.violations.is_empty(), "{:?}", told.violations.first());
    }
}

/// journal/bugs/overlapping-groups-take-a-round-each.md. She reaches only the third zone.
#[test]
fn a_lock_first_between_distant_zones_is_prompt_although_its_groups_overlap() {
    let is_prompt = |pairs| {
        let pair = |n| format!("seat/{n} order/{n} account/{n}=gold or order/{n} seat/{n}=gold account/{n}");
        let script = format!(
            "regions 70ms 70ms 70ms led:z0,z1 clients:z1\nadvance 3s\ncut ann from z0 z1\nann: get seat/A1 order/A1 account/A1\n\
            advance 3s\nann: rollback\nwithin 2s ann: first of {}\n---\n",
            Vec::from_iter((0..pairs).map(pair)).join(" or ")
        );
        let told = leasehold_sim::story::tell(&script, false).script;
        assert!(told.contains("ann: finds no group free"), "{told}");
        !told.contains("that took")
    };
    assert!(is_prompt(2));
    assert!(is_prompt(12), "the call is slow");
}
