//! What goes on while the meta group is down.

/// An open bug: journal/unwritten-primary-needs-oracle.md.
#[test]
#[should_panic(expected = "the commit is refused")]
fn a_commit_needs_no_oracle_after_an_election_at_a_primary_that_it_does_not_write() {
    let script = "own machines\nann: lock order/7\nann: lock seat/A1\nann: put seat/A1 ann\npause meta\n\
        kill order.leader\nadvance 1s\nann: commit\nadvance 12s\n---\n";
    let told = leasehold_sim::story::tell(script, false).script;
    assert!(!told.contains("ann: fails (unavailable)"), "the commit is refused");
    assert!(told.contains("ann: committed"), "{told}");
}
