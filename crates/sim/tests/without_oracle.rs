//! What goes on while the meta group is down.

use leasehold_sim::check::Promise;

/// An open bug: journal/bugs/unwritten-primary-needs-oracle.md.
#[test]
#[should_panic(expected = "the commit is refused")]
fn a_commit_needs_no_oracle_after_an_election_at_a_primary_that_it_does_not_write() {
    let script = "own machines\nann: lock order/7\nann: lock seat/A1\nann: put seat/A1 ann\npause meta\n\
        kill order.leader\nadvance 1s\nann: commit\nadvance 12s\n---\n";
    let told = leasehold_sim::story::tell(script, false).script;
    assert!(!told.contains("ann: fails (unavailable)"), "the commit is refused");
    assert!(told.contains("ann: committed"), "{told}");
}

#[test]
fn a_paused_holder_keeps_her_snapshot_however_long_her_shard_has_been_cut_off() {
    let reads_after = |cut| {
        let script = format!(
            "own machines\nhistory 3s\ncat: put account/price 10\ncat: commit\ncut seat from meta order account\n\
            advance {cut}\ndan: get seat/A2\nadvance 2s\ndan: rollback\nann: begin lease:120s\nann: lock seat/A1\n\
            pause ann\ncat: put account/price 20\ncat: commit\nadvance 90s\nresume ann\nann: get account/price\n\
            advance 2s\n---\n"
        );
        leasehold_sim::story::tell(&script, false).script.contains("ann: reads account/price=10")
    };
    assert!(reads_after("5s"));
    assert!(reads_after("720s"), "her snapshot is gone");
}

/// The basket's snapshot is older than the window by the time of the detach, and nothing keeps it afterwards.
#[test]
fn a_resumer_reads_and_commits_however_long_its_shard_has_been_cut_off() {
    let script = "own machines\nhistory 3s\ncat: put account/price 10\ncat: commit\ncut seat from meta order account\n\
        ann: get order/7\nann: lock seat/A1\nadvance 2s\ncat: put account/price 20\ncat: commit\nadvance 720s\n\
        ann: detach 5m\nadvance 2s\nann: begin\nadvance 30s\nkill meta.leader\nadvance 60s\n\
        bob: resume ann\nadvance 2s\nbob: get account/price\nadvance 2s\nbob: put order/7 paid\nbob: commit\n\
        advance 3s\n---\n";
    let told = leasehold_sim::story::tell(script, false).script;
    assert!(told.contains("bob: reads account/price=20\nbob: committed"), "{told}");
}

#[test]
fn a_replica_that_returns_makes_a_majority_at_once() {
    let script = "cut seat3\nadvance 2s\npause meta\nheal seat3\nadvance 2s\nkill seat1\nadvance 1s\n\
        watch seat for 1s gaps under 200ms\n---\n";
    let told = leasehold_sim::story::tell(script, false).script;
    assert!(told.contains("leaderless for under 200ms"), "the shard has no leader");
}

/// Seat3 has been silent. After `faults` Ann falls silent, and no majority can free her lock without seat3.
/// Returns whether it comes free, and whether the checks find P4 broken.
fn handoff_after_a_return(faults: &str) -> (bool, bool) {
    let script = format!(
        "own machines\nann: lock seat/A1\nmute seat3\nadvance 2s\n{}\nadvance 3s\n\
        pause ann\nadvance 8s\nlocks\nadvance 1s\n---\n",
        faults.replace("; ", "\n")
    );
    let told = leasehold_sim::story::tell(&script, false);
    (told.script.contains("no locks"), told.violations.iter().any(|it| it.promise == Promise::Freed))
}

const FREED: (bool, bool) = (true, false);
const EXCUSED: (bool, bool) = (false, false);
const CAUGHT: (bool, bool) = (false, true);

/// The proofs are in journal/cancelling-at-the-holder.md.
#[test]
fn p4_does_not_count_a_replica_that_no_design_could_let_return() {
    assert_eq!(handoff_after_a_return("pause meta; pause seat1; heal seat3"), EXCUSED);
    let unheard_boot = "pause meta; power off seat1; restart seat1; heal seat3; advance 3s; pause seat1";
    assert_eq!(handoff_after_a_return(unheard_boot), EXCUSED);
}

#[test]
fn p4_counts_a_replica_once_its_peer_could_have_cancelled_its_receipts() {
    let chances = [
        "pause seat1; heal seat3",
        "pause meta; heal seat3; advance 500ms; pause seat1",
        "pause meta; pause seat1; heal seat3; advance 1s; resume seat1; advance 2s; pause seat1",
        "pause meta; pause seat1; heal seat3; advance 1s; resume meta; advance 2s; pause meta",
        "pause seat1; advance 1s; pause meta; heal seat3",
        "cut seat1; advance 1s; pause meta; heal seat3",
    ];
    assert_eq!(chances.map(handoff_after_a_return), [FREED; 6]);
}

#[test]
fn the_replica_that_returns_relays_a_cancellation() {
    assert_eq!(handoff_after_a_return("pause meta; cut seat1 from seat2; advance 1s; heal seat3"), FREED);
}

#[test]
fn a_bond_ends_although_its_holder_has_booted_if_the_meta_group_knows_that() {
    let faults = "cut seat2; heal seat3; advance 3s; power off seat1; restart seat1; advance 4s; \
        pause meta; heal seat2; advance 1s; pause seat3; advance 800ms; resume seat3; advance 3s; pause seat1";
    let outcome = handoff_after_a_return(faults);
    assert_ne!(outcome, CAUGHT, "the lock stays");
    assert_eq!(outcome, FREED);
}

#[test]
fn a_holder_keeps_the_meta_groups_word_of_its_boot() {
    for (fault, later) in [("power off", "kill seat1; restart seat1"), ("wipe", "advance 100ms")] {
        let faults = format!(
            "cut seat2; heal seat3; advance 3s; {fault} seat1; restart seat1; advance 4s; pause meta; {later}; \
            heal seat2; advance 4s; pause seat1"
        );
        assert_eq!(handoff_after_a_return(&faults), FREED, "{fault}");
    }
}

/// An open bug: journal/bugs/bonds-outlast-the-meta-group.md.
#[test]
#[should_panic(expected = "the lock stays")]
fn a_replica_that_returns_frees_locks_if_the_meta_group_failed_well_before_a_second_replica() {
    for outage in ["pause meta", "kill meta2; kill meta3", "cut meta"] {
        let outcome = handoff_after_a_return(&format!("{outage}; advance 2600ms; pause seat1; heal seat3"));
        assert_eq!(outcome, FREED, "the lock stays");
    }
}

/// An open bug: journal/cancelling-at-the-holder.md, which shows what a fix would have to give up.
#[test]
#[should_panic(expected = "the lock stays")]
fn a_replica_that_returns_frees_locks_although_the_meta_group_and_a_second_replica_have_failed() {
    assert_eq!(handoff_after_a_return("pause seat1; heal seat3"), FREED);
    let (is_freed, _) = handoff_after_a_return("pause meta; pause seat1; heal seat3");
    assert!(is_freed, "the lock stays");
}
