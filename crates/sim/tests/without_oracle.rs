//! What goes on while the meta group is down.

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

/// The price of receipts: journal/receipts-while-running.md.
#[test]
#[should_panic(expected = "the shard has no leader")]
fn a_replica_that_returns_stands_in_for_one_that_failed_with_the_meta_group() {
    let script = "cut seat3\nadvance 2s\npause meta\nkill seat1\nheal seat3\nadvance 1s\n\
        watch seat for 1s gaps under 200ms\n---\n";
    let told = leasehold_sim::story::tell(script, false).script;
    assert!(told.contains("leaderless for under 200ms"), "the shard has no leader");
}

#[test]
fn a_replica_that_returns_makes_a_majority_at_once() {
    let script = "cut seat3\nadvance 2s\npause meta\nheal seat3\nadvance 2s\nkill seat1\nadvance 1s\n\
        watch seat for 1s gaps under 200ms\n---\n";
    let told = leasehold_sim::story::tell(script, false).script;
    assert!(told.contains("leaderless for under 200ms"), "the shard has no leader");
}
