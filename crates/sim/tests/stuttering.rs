//! P4 on nodes that stand still for 0.2 s in each 0.3 s.

/// Each leader fails so many milliseconds after Ann has fallen silent. Returns whether Bob has her seat 2 s after her lease.
fn is_on_time(failures: &[(u64, &str)]) -> bool {
    let mut script = String::from(
        "own machines\nann: lock order/7\nann: lock seat/A1\nbob: lock seat/A1\nstutter seat\nstutter order\n\
        advance 5s\npause ann &\n",
    );
    let mut now = 0;
    for &(at, shard) in failures {
        script += &format!("advance {}ms\npower off {shard}.leader &\n", at - std::mem::replace(&mut now, at));
    }
    script += &format!("advance {}ms\n---\n\nadvance 3s\n---\n", 7_000 - now);
    let told = leasehold_sim::story::tell(&script, false).script;
    told.find("bob: holds").expect("he never gets the seat") < told.find("advance 3s").unwrap()
}

#[test]
fn stuttering_nodes_hand_a_row_on_in_time_across_one_failover() {
    assert!(is_on_time(&[]));
    for at in [4_600, 4_900, 5_100] {
        assert!(is_on_time(&[(at, "order")]), "at {at} ms");
    }
}

/// An open bug: journal/bugs/stuttering-nodes.md.
#[test]
#[should_panic(expected = "the handoff is late")]
fn stuttering_nodes_hand_a_row_on_in_time_across_two_failovers() {
    assert!(is_on_time(&[(4_900, "order"), (6_300, "seat")]), "the handoff is late");
}
