//! Fixed seeds. The `seeds` example runs new ones.

use leasehold_sim::swarm::{Shape, run};
use leasehold_sim::tally::Tally;

fn run_all(shape: Shape, seeds: impl IntoIterator<Item = u64>) -> Tally {
    let mut tally = Tally::default();
    for seed in seeds {
        let findings = run(seed, shape, false).findings;
        assert_eq!(findings.violations, [], "seed {seed}");
        tally.add(&findings.tally);
    }
    tally
}

#[test]
fn the_first_seeds_keep_every_promise_and_put_each_to_the_test() {
    let tally = run_all(Shape::Small, 0..120);
    for what in [
        "judged: outcomes",
        "judged: reads",
        "judged: refreshed scans",
        "judged: refusals",
        "judged: grants after a holder that did not write",
        "judged: handoffs",
        "judged: locks freed on time",
        "judged: locks freed on time, through noise",
        "judged: locks kept past a lease",
        "judged: locks kept past a lease, through noise",
        "judged: zombies",
        "judged: resumes",
        "judged: detached holds kept",
        "judged: detached holds freed",
        "judged: aborts",
        "judged: holds past their limit",
        "judged: listings",
        "judged: leaders",
        "fault: bad disk",
        "fault: range damaged on two replicas",
        "fault: power loss",
        "fault: I/O thread stalled",
        "fault: relapse",
        "fault: machine shut down",
        "fault: application paused behind a gateway",
        "replicas moved",
        "commits sent through a follower",
        "snapshots installed",
        "deadlock",
        "too_old",
    ] {
        assert!(tally.get(what) > 0, "no seed has any of: {what}");
    }
}

/// In those that are listed, a leader's watches found no way to the primary, and a move left a shard two voters.
#[test]
fn stormy_and_echoing_seeds_keep_every_promise() {
    run_all(Shape::Stormy, (0..20).chain([98961229]));
    run_all(Shape::Echoing, (0..20).chain([91016882]));
}

#[test]
fn distant_zones_keep_every_promise_and_the_first_leads_again() {
    let tally = run_all(Shape::Regions, 0..16);
    for what in ["fault: zone lost", "lists of zones given", "judged: zones that lead", "judged: locks freed on time"] {
        assert!(tally.get(what) > 0, "no seed has any of: {what}");
    }
}

/// In the one that is listed, an entry that came after its leader's resignation delayed the election.
#[test]
fn counters_keep_every_promise() {
    let tally = run_all(Shape::Counting, (0..40).chain([93056725]));
    for what in ["judged: deltas", "judged: reservations", "insufficient"] {
        assert!(tally.get(what) > 0, "no seed has any of: {what}");
    }
}

#[test]
fn the_calls_for_lists_keep_every_promise() {
    let tally = run_all(Shape::Listing, 0..30);
    for what in [
        "judged: reverse scans",
        "judged: serializable commits",
        "judged: expired rows",
        "judged: named snapshots",
        "splits",
    ] {
        assert!(tally.get(what) > 0, "no seed has any of: {what}");
    }
}

#[test]
fn sales_in_which_features_meet_are_refused_only_for_a_cause() {
    let tally = run_all(Shape::Selling, 0..30);
    for what in [
        "judged: refused takes",
        "judged: keys passed over",
        "judged: conflicts of locks",
        "judged: serializable commits",
        "judged: grants after a holder that did not write",
    ] {
        assert!(tally.get(what) > 0, "no seed has any of: {what}");
    }
}

#[test]
fn published_rows_follow_their_holds() {
    let tally = run_all(Shape::Publishing, 0..24);
    for what in [
        "judged: first rows",
        "judged: changed rows",
        "judged: withdrawn rows",
        "judged: withdrawals",
        "judged: rows of ended holds",
        "judged: published rows gone on time",
        "judged: sales of published rows",
        "judged: holds found",
        "judged: holds not found",
        "judged: replaced handles",
        "judged: order of published rows",
        "judged: stale blind writes",
        "judged: conflicts of locks",
        "judged: commits in a feed",
        "splits",
        "fault: disk full",
    ] {
        assert!(tally.get(what) > 0, "no seed has any of: {what}");
    }
}

#[test]
fn reservations_shrink_and_grow_beside_rivals_who_see_what_is_available() {
    let tally = run_all(Shape::Resizing, 0..20);
    for what in ["judged: available, exactly, beside a hold", "judged: refused takes"] {
        assert!(tally.get(what) > 0, "no seed has any of: {what}");
    }
}

#[test]
fn loads_break_no_promise() {
    let tally = run_all(Shape::Loading, 0..12);
    for what in ["judged: loads", "judged: loads that failed"] {
        assert!(tally.get(what) > 0, "no seed has any of: {what}");
    }
}

#[test]
fn power_cuts_beside_a_dead_replica_break_no_promise() {
    let judges_one = |seeds| run_all(Shape::Rebooting, seeds).get("judged: power cuts beside a dead replica") > 0;
    // Few seeds have a cut with no other fault, and any change of the code draws them anew.
    assert!([0..40, 40..80, 80..120, 120..160].into_iter().any(judges_one));
}

#[test]
fn orderly_stops_beside_a_dead_replica_break_no_promise() {
    let judges_one = |seeds| run_all(Shape::Rebooting, seeds).get("judged: orderly stops beside a dead replica") > 0;
    assert!([160..180, 180..220, 220..260, 260..320].into_iter().any(judges_one));
}

#[test]
fn two_given_up_disks_that_return_together_break_no_promise() {
    let tally = run_all(Shape::Returning, 0..8);
    for what in ["fault: two given-up disks return", "coordinators restarted with a new name"] {
        assert!(tally.get(what) > 0, "no seed has any of: {what}");
    }
}

#[test]
fn sparing_messages_breaks_no_promise() {
    assert!(run_all(Shape::Sparing, 0..12).get("judged: handoffs") > 0);
}

#[test]
fn full_disks_break_no_promise() {
    let tally = run_all(Shape::Filling, 0..24);
    for what in ["fault: disk full", "disk_full", "judged: handoffs", "judged: resumes"] {
        assert!(tally.get(what) > 0, "no seed has any of: {what}");
    }
}

/// In the one that is listed, a child that was born after its parent's election waited for the old leader.
#[test]
fn splits_break_no_promise() {
    assert!(run_all(Shape::Splitting, (0..40).chain([6143])).get("splits") > 0);
}

/// In the first two that are listed, a move ended while the leader still needed the old replica as its helper. In the
/// others, a congested leader was replaced late.
#[test]
fn sick_nodes_break_no_promise() {
    assert!(run_all(Shape::Sick, (0..30).chain([91004806, 91020055, 91002330, 93002153])).get("fault: node sick") > 0);
}

#[test]
fn leaders_that_leave_full_hosts_break_no_promise() {
    assert!(run_all(Shape::Stealing, 0..12).get("transfers for steal") > 0);
}

/// The listed seeds were chosen for leaders that might take the lead back from successors that are only slow.
#[test]
fn slow_clusters_give_right_answers_and_recover() {
    run_all(
        Shape::Slow,
        (0..15).chain([
            81400177, 81401446, 81401807, 81403616, 81403918, 81456070, 82305184, 82317188, 82331140, 87347159,
        ]),
    );
}

/// A seed replays its failure only on the code that had it, but keeps its mix of faults.
#[test]
fn seeds_that_once_failed_pass() {
    let list = include_str!("regression-seeds.txt").lines().filter(|line| !line.starts_with('#'));
    run_all(Shape::Small, list.flat_map(str::split_whitespace).map(|seed| seed.parse().unwrap()));
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..4 {
        let (first, second) = (run(seed, Shape::Small, true), run(seed, Shape::Small, true));
        assert!(first.trace.lines().count() > 1_000);
        assert_eq!(first.trace.lines().zip(second.trace.lines()).find(|(one, other)| one != other), None);
        assert_eq!((first.events, first.findings.tally), (second.events, second.findings.tally));
        assert_eq!(run(seed, Shape::Small, false).events, first.events, "tracing changes the run");
    }
}

/// CI also runs it unoptimised, so these are few.
#[test]
fn the_promises_hold_through_an_upgrade() {
    assert!(run_all(Shape::Upgrading, 0..4).get("upgrades finalized") > 0);
}
