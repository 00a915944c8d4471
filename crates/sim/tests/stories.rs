//! Tells every story, and compares what happens with what its file says.
//!
//! `STORY=name` picks the files whose path contains `name`, and `TRACE=1` prints traces. `REWRITE=1` writes
//! what happened into the files: read the difference before you accept it.

use std::path::Path;
use std::{env, fs};

fn tell_all(folder: &str) {
    let only = env::var("STORY").ok();
    let files = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("stories").join(folder)).unwrap();
    let mut failed = Vec::new();
    for path in files.map(|file| file.unwrap().path()) {
        if only.as_ref().is_some_and(|only| !path.to_string_lossy().contains(only)) {
            continue;
        }
        let script = fs::read_to_string(&path).unwrap();
        let name = path.file_stem().unwrap().to_string_lossy().into_owned();
        let Ok(told) = std::panic::catch_unwind(|| leasehold_sim::story::tell(&script, env::var_os("TRACE").is_some()))
        else {
            failed.push(name);
            continue;
        };
        print!("{}", told.trace);
        if env::var_os("REWRITE").is_some() {
            fs::write(&path, &told.script).unwrap();
        }
        if told.script != fs::read_to_string(&path).unwrap() || !told.violations.is_empty() {
            println!("{name} went like this:\n\n{}", told.script);
            told.violations.iter().for_each(|violation| println!("{name} broke {violation}"));
            failed.push(name);
        }
    }
    assert!(failed.is_empty(), "these stories went differently: {failed:?}");
}

#[test]
fn anomalies() {
    tell_all("anomalies");
}

#[test]
fn attempts() {
    tell_all("attempts");
}

#[test]
fn baskets() {
    tell_all("baskets");
}

#[test]
fn stops() {
    tell_all("stops");
}

#[test]
fn costs() {
    tell_all("costs");
}

#[test]
fn regions() {
    tell_all("regions");
}

#[test]
fn lists() {
    tell_all("lists");
}

#[test]
fn loads() {
    tell_all("loads");
}

#[test]
fn published() {
    tell_all("published");
}

#[test]
fn power_cuts() {
    tell_all("power_cuts");
}

#[test]
fn disks() {
    tell_all("disks");
}

#[test]
fn counters() {
    tell_all("counters");
}

#[test]
fn holds() {
    tell_all("holds");
}

#[test]
fn promises() {
    tell_all("promises");
}

#[test]
fn unsafe_recoveries() {
    tell_all("unsafe_recoveries");
}

#[test]
fn splits() {
    tell_all("splits");
}

#[test]
fn upgrades() {
    tell_all("upgrades");
}

#[test]
fn implicit_prepares() {
    tell_all("implicit_prepares");
}

#[test]
fn waiting() {
    tell_all("waiting");
}

#[test]
fn feed() {
    tell_all("feed");
}

#[test]
fn a_large_cluster_hands_a_row_on_in_time_whenever_both_leaders_fail() {
    for (first, second) in [3_900, 4_400, 4_700, 4_950].into_iter().flat_map(|at| [(at, 5_100), (at, 5_600)]) {
        let script = format!(
            "large cluster\nann: lock order/7\nann: lock seat/A1\npower off ann &\nbob: lock seat/A1 &\nadvance {first}ms\n\
            power off order.leader &\nadvance {}ms\npower off seat.leader &\nadvance {}ms\n---\n",
            second - first,
            6_900 - second,
        );
        let told = leasehold_sim::story::tell(&script, false);
        assert!(told.script.contains("bob: holds") && told.violations.is_empty(), "{}", told.script);
    }
}

#[test]
fn a_resumer_that_dies_as_it_detaches_leaves_the_hold_as_it_was() {
    let script = "ann: lock seat/A1\nann: detach 5m\nbob: resume ann\nbob: lock seat/A2\n\
        hold bob's detach to seat\nbob: detach 5m\nkill bob\nlose\nadvance 8s\nlocks\n---\n";
    let told = leasehold_sim::story::tell(script, false).script;
    assert!(!told.contains("seat/A2: held"), "the hold keeps a dead resumer's row");
}

/// The hold comes in two parts. The first gives Bob a lease, and his call never ends.
#[test]
fn a_resumer_that_falls_silent_before_its_answer_is_judged() {
    let pages = String::from_iter((0..600).map(|row| format!("ann: put seat/{row} a page &\n")));
    let script = format!(
        "ann: lock seat/A1\n{pages}ann: detach 3s\nbob: get seat/A2\nadvance 500ms\nhold replies to bob\nbob: resume ann\n\
        deliver &\nhold replies to bob\npause bob\nadvance 8s\n---\n"
    );
    let told = leasehold_sim::story::tell(&script, false);
    assert!(told.violations.is_empty(), "{:?}", told.violations);
}

#[test]
fn a_row_that_nobody_wanted_is_free_although_its_shard_is_cut_off_from_the_primary() {
    let script = "ann: lock order/7\nann: lock seat/A1\ncut seat from order\nkill ann\nadvance 8s\nlocks\n---\n";
    let told = leasehold_sim::story::tell(script, false).script;
    assert!(!told.contains("seat/A1: held"), "the row is still locked");
}

#[test]
fn a_late_copy_of_a_refused_first_lock_takes_nothing() {
    let script = "overload seat\nadvance 100ms\ncopy ann's lock to seat\nann: lock seat/A1\nlet through\n\
        resume seat\nadvance 300ms\ndeliver\nadvance 100ms\nlocks\n---\n";
    let told = leasehold_sim::story::tell(script, false).script;
    assert!(told.contains("ann: fails (overloaded)"), "{told}");
    assert!(!told.contains("seat/A1: held"), "a refused call keeps its row");
}

/// An open bug: journal/bugs/starved-nodes.md.
#[test]
#[should_panic(expected = "the handoff is late")]
fn starved_nodes_hand_a_row_on_within_two_seconds_of_the_lease() {
    let script = "ann: lock seat/A1\nbob: lock seat/A1\nstarve seat\nadvance 10s\npause ann\nadvance 7s\n---\n";
    let told = leasehold_sim::story::tell(script, false).script;
    assert!(told.contains("bob: holds"), "the handoff is late");
}

#[test]
fn a_detach_whose_ttl_is_under_a_second_gives_no_handle_that_has_run_out() {
    let is_detached = |late| {
        let script = format!(
            "ann: lock seat/A1\nhold ann's detach to seat &\nann: detach 300ms\ndeliver &\nhold replies to ann\n\
            advance {late}\ndeliver first\n---\n"
        );
        leasehold_sim::story::tell(&script, false).script.contains("ann: detached")
    };
    assert!(is_detached("100ms") && !is_detached("3s"));
    assert!(!is_detached("800ms"), "the handle is dead");
}

#[test]
fn a_long_lease_allows_slow_round_trips() {
    let holds = |round_trip| {
        let script = format!(
            "ann: begin lease:30s\nhold replies to ann\nann: lock seat/A1 &\n\
            4 times: advance {round_trip}; deliver &; hold replies to ann &\n---\n"
        );
        leasehold_sim::story::tell(&script, false).script.contains("ann: holds")
    };
    assert!(holds("1800ms"));
    assert!(holds("2400ms"), "she gets no lock");
}

/// Her primary gets each opening request too late.
#[test]
fn a_first_lock_call_that_keeps_starting_over_times_out() {
    let ends = |keys| {
        let script = format!(
            "hold ann's requests to seat\nann: lock {keys} wait:5s\n\
            4 times: advance 2400ms; deliver first &; hold ann's requests to seat &\nadvance 6s\n---\n"
        );
        leasehold_sim::story::tell(&script, false).script.contains("ann: fails")
    };
    assert!(ends("seat/A1"));
    assert!(ends("seat/A1 order/7"), "the call has not ended");
}

#[test]
fn a_detach_that_is_refused_as_invalid_changes_nothing() {
    let keeps_the_seat = |counter: &str| {
        let script = format!(
            "boss: put seat/left {counter}\nboss: commit\nann: lock seat/A1\nann: add 100 to seat/left\n\
            ann: detach 30s\nlocks\n---\n"
        );
        let told = leasehold_sim::story::tell(&script, false).script;
        assert!(told.contains("ann: fails (invalid)"), "{told}");
        told.contains("seat/A1: held by ann")
    };
    assert!(keeps_the_seat("word"));
    assert!(keeps_the_seat("9223372036854775800"), "the seat has gone");
}

#[test]
fn a_waiter_hears_at_once_that_a_row_on_another_shard_is_sold() {
    let hears_within = |time: &str| {
        // Each row is on the shard at which she waits once.
        ["order/1", "seat/A1"].iter().all(|sold| {
            let other = if *sold == "order/1" { "seat/A1" } else { "order/1" };
            let script = format!(
                "ann: lock {other}\nbob: lock {sold}\ncat: lock account/cat\ncat: lock seat/A1=free order/1=free\n\
                bob: put {sold} bob\nbob: commit\nadvance {time}\n---\n"
            );
            leasehold_sim::story::tell(&script, false).script.contains("is not as expected")
        })
    };
    assert!(hears_within("1100ms"));
    assert!(hears_within("100ms"), "she still waits");
}

/// The leader's clock has missed 3 s, and Ann's only reading is the leader's own. See journal/bugs/lease-on-a-clock-that-is-behind.md.
#[test]
fn a_lease_survives_a_hidden_pause_that_neither_leader_nor_holder_knows_of() {
    let script = "cut seat2 from seat3\ndeafen seat1 from seat2 seat3\nsuspend seat1\nadvance 3s\nresume seat1\n\
        ann: begin lease:3s\nann: lock seat/A1\nheal seat1\nheal seat2\nadvance 5s\nann: put seat/A1 ann\nann: commit\n---\n";
    let told = leasehold_sim::story::tell(script, false).script;
    assert!(!told.contains("lease expired"), "a live holder's lease ended");
}

#[test]
fn a_detachs_ttl_survives_a_hidden_pause_of_its_leader() {
    let commits = |fault: &str| {
        let script = format!(
            "ann: begin lease:8s\nann: lock seat/A1\nann: put seat/A1 ann\nhold ann's detach to seat &\nann: detach 20s\n\
            cut seat2 from seat3 &\ndeafen seat1 from seat2 seat3 &\npause ann &\n{fault} seat1\nadvance 3s\nresume seat1 &\n\
            resume ann &\ndeliver &\nadvance 5ms\nheal seat1\nheal seat2\nadvance 18s\nbob: resume ann\nbob: commit\n---\n"
        );
        leasehold_sim::story::tell(&script, false).script
    };
    let told = ["pause", "suspend"].map(commits);
    assert!(told[0].contains("bob: committed"), "{}", told[0]);
    assert!(told[1].contains("bob: committed"), "the hold has ended early: {}", told[1]);
}

#[test]
fn a_holds_ttl_survives_a_hidden_pause_that_neither_leader_nor_caller_knows_of() {
    let commits = |fault: &str| {
        let script = format!(
            "ann: begin lease:3s\nann: lock seat/A1\nann: put seat/A1 ann\nann: detach 8s\n\
            cut seat2 from seat3\ndeafen seat1 from seat2 seat3\n{fault} seat1\nadvance 3s\nresume seat1\n\
            eve: lock seat/B1 &\nadvance 5ms\neve: begin\neve: extend ann 20s &\nadvance 5ms\nheal seat1\nheal seat2\nadvance 19s\nbob: resume ann\nbob: commit\n---\n"
        );
        leasehold_sim::story::tell(&script, false).script
    };
    let told = ["pause", "suspend"].map(commits);
    assert!(told[0].contains("bob: committed"), "{}", told[0]);
    assert!(told[1].contains("bob: committed"), "the hold has ended early: {}", told[1]);
}

/// Bob's lock call gets him the leader's reading.
#[test]
fn a_resumers_lease_survives_a_hidden_pause_that_neither_leader_nor_resumer_knows_of() {
    let script = "ann: begin lease:3s\nann: lock seat/A1\nann: put seat/A1 ann\nann: detach 5m\n\
        cut seat2 from seat3\ndeafen seat1 from seat2 seat3\nsuspend seat1\nadvance 3s\nresume seat1\n\
        bob: lock seat/B1 &\nadvance 5ms\nbob: resume ann\nheal seat1\nheal seat2\nadvance 5s\nbob: commit\n---\n";
    let told = leasehold_sim::story::tell(script, false).script;
    assert!(told.contains("bob: committed"), "{told}");
}

#[test]
fn a_cycle_that_is_longer_than_most_searches_go_is_broken() {
    let row = |buyer: usize| format!("{}/{}", ["seat", "account", "order"][buyer % 3], buyer % 150);
    let calls =
        |next: usize| String::from_iter((0..150).map(|buyer| format!("buyer{buyer}: lock {} &\n", row(buyer + next))));
    let script = format!("{}advance 300ms\n{}advance 1500ms\n---\n", calls(0), calls(1));
    let told = leasehold_sim::story::tell(&script, false);
    assert_eq!(told.script.matches("deadlock").count(), 1, "{}", told.script);
    assert!(told.violations.is_empty(), "{:?}", told.violations);
}

/// Whether Ann can commit after those faults.
fn commits_after(faults: &str) -> bool {
    let script = format!("{faults}advance 3s\nann: put seat/A1 ann\nann: commit\nadvance 5s\n---\n");
    let told = leasehold_sim::story::tell(&script, false);
    assert!(told.violations.is_empty(), "{:?}", told.violations);
    told.script.contains("ann: committed")
}

#[test]
fn any_two_nodes_serve_after_all_three_have_stopped_in_turn() {
    let stop = |node: u32| format!("stop meta{node}\nadvance 1s\nkill meta{node}\n");
    for order in [[3, 1, 2], [3, 2, 1], [1, 2, 3]] {
        for [first, second] in [[1, 2], [1, 3], [2, 3]] {
            let faults = format!("{}restart meta{first}\nrestart meta{second}\n", order.map(stop).concat());
            assert!(commits_after(&faults), "two good disks do not serve after {faults}");
        }
    }
}

#[test]
fn both_survivors_of_a_dead_node_can_restart_together_before_and_after_finalize() {
    for builds in ["old builds\nupgrade seat account order meta\n", ""] {
        let faults = format!(
            "{builds}power off meta3\nadvance 2s\nstop meta2\nadvance 1s\nkill meta2\nkill meta1\n\
            restart meta1\nrestart meta2\n"
        );
        assert!(commits_after(&faults), "the survivors do not serve after {faults}");
    }
}

/// This and the next are an open bug: journal/orderly-stops.md#what-still-waits.
#[test]
#[should_panic(expected = "two good disks do not serve")]
fn any_two_nodes_serve_after_all_three_have_left_receipts_in_turn() {
    let stops = [3, 2, 1].map(|node| format!("shut down meta{node}\nadvance 1s\nkill meta{node}\n")).concat();
    let serves = |then: &str| commits_after(&format!("{stops}restart meta2\nrestart meta3\n{then}"));
    assert!(serves("restart meta1\n"));
    assert!(serves(""), "two good disks do not serve");
}

#[test]
#[should_panic(expected = "the survivors do not serve")]
fn both_survivors_of_a_dead_node_can_leave_receipts_and_restart_together() {
    let serves = |then: &str| {
        commits_after(&format!(
            "power off meta3\nadvance 2s\nshut down meta2\nadvance 1s\nkill meta2\nshut down meta1\nadvance 1s\nkill meta1\n\
            restart meta1\nrestart meta2\n{then}"
        ))
    };
    assert!(serves("restart meta3\n"));
    assert!(serves(""), "the survivors do not serve");
}
