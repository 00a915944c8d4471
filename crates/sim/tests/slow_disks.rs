//! P4 on disks that take 0.2 s to sync, where the simulator's checks do not judge it across an election.

/// The story ends at Ann's lease plus 2 s.
#[test]
fn a_handoff_is_on_time_although_the_primarys_leader_fails_on_slow_disks() {
    for fails_at in (4_400..=5_200).step_by(100) {
        let script = format!(
            "sluggish disks\nann: lock order/7\nadvance 2s\nann: lock seat/A1\nadvance 2s\nbob: lock seat/A1\n\
            advance 2s\npower off ann &\nadvance {fails_at}ms\npower off order.leader &\nadvance {}ms\n---\n",
            7_000 - fails_at
        );
        let told = leasehold_sim::story::tell(&script, false).script;
        assert!(told.contains("ann: holds seat/A1") && told.contains("bob: holds"), "{told}");
    }
}

/// The story ends at Ann's lease plus 2 s.
#[test]
fn a_handoff_is_on_time_although_both_leaders_fail_on_slow_disks() {
    let script = "sluggish disks\nann: lock order/7\nadvance 2s\nann: lock seat/A1\nadvance 2s\nbob: lock seat/A1\n\
        advance 2s\npower off ann &\nadvance 4800ms\npower off order.leader &\nadvance 1s\npower off seat.leader &\n\
        advance 1200ms\n---\n\nadvance 5s\n---\n";
    let told = leasehold_sim::story::tell(script, false).script;
    let (on_time, _) = told.split_once("advance 5s").unwrap();
    assert!(on_time.contains("ann: holds seat/A1") && told.contains("bob: holds"), "{told}");
    assert!(on_time.contains("bob: holds"), "the handoff is late");
}

/// An open bug: journal/bugs/handoff-on-slow-disks.md. Each write waits for a sync of others' renewals, and then for its own.
#[test]
#[should_panic(expected = "the handoff is late")]
fn a_handoff_is_on_time_although_both_leaders_fail_on_slow_and_busy_disks() {
    let others = [("cat", "order"), ("dan", "seat"), ("eve", "order"), ("fay", "seat")]
        .map(|(who, shard)| format!("{who}: begin lease:2s &\n{who}: lock {shard}/{who} &\nadvance 100ms\n"));
    let script = format!(
        "sluggish disks\n{}advance 2s\nann: lock order/7\nadvance 2s\nann: lock seat/A1\nadvance 2s\nbob: lock seat/A1\n\
        advance 2s\npower off ann &\nadvance 4800ms\npower off order.leader &\nadvance 1400ms\npower off seat.leader &\n\
        advance 800ms\n---\n\nadvance 5s\n---\n",
        others.concat()
    );
    let told = leasehold_sim::story::tell(&script, false).script;
    let (on_time, _) = told.split_once("advance 5s").unwrap();
    assert!(on_time.contains("ann: holds seat/A1") && told.contains("bob: holds"), "{told}");
    assert!(on_time.contains("bob: holds"), "the handoff is late");
}

/// `order2` would have been the transferee. The story ends at Ann's lease plus 1 s, since the row's shard may need the rest.
#[test]
fn a_drained_leader_stays_for_a_handoff_on_slow_disks() {
    for drained_at in [1_800, 2_400] {
        let script = format!(
            "sluggish disks\nown machines\nadd spare\nann: lock order/7\nadvance 2s\nann: lock seat/A1\nadvance 2s\n\
            bob: lock seat/A1\nadvance 2s\npower off ann &\nadvance {drained_at}ms\ndrain order1 &\nadvance {}ms\n\
            power off order2 &\nadvance 1s\n---\n\nawait order1 moved to another node\n",
            5_000 - drained_at
        );
        let told = leasehold_sim::story::tell(&script, false).script;
        assert!(told.contains("ann: holds seat/A1") && told.contains("bob: holds"), "{told}");
    }
}
