//! P4 beside what spares an overload its shards' questions: journal/late-is-not-lost.md.

/// In tenths of a second after Ann's death. Her lease ends at 50.
type Moment = i32;

/// Whether Bob has Ann's seat 2 s after her lease. Another holder gets a rival in each tenth of a second, so the two shards keep talking.
fn hands_on(condition: &str, faults: &[(Moment, &str)]) -> bool {
    let mut script =
        String::from_iter((25..70).map(|fan| {
            format!("fan{fan}: lock order/{fan} &\nadvance 8ms\nfan{fan}: lock seat/{fan} &\nadvance 8ms\n")
        }));
    script += &format!("advance 320ms\nann: lock order/7\nann: lock seat/A1\nbob: lock seat/A1\n{condition}\n");
    for now in -9..70 {
        let due = [(0, "power off ann")].into_iter().chain(faults.iter().copied()).filter(|&(at, _)| at == now);
        script.extend(due.map(|(_, fault)| format!("{fault} &\n")));
        script.extend((now >= 25).then(|| format!("rival{now}: lock seat/{now} &\n")));
        script += "advance 100ms\n";
    }
    let told = leasehold_sim::story::tell(&format!("{script}---\n"), false);
    assert!(told.script.contains("ann: holds seat/A1"), "{}", told.script);
    let has_seat = told.script.contains("bob: holds");
    assert!(!has_seat || told.violations.is_empty(), "{:?}", told.violations);
    has_seat
}

/// After the first, a third shard's nodes can still carry the verdict. After the second, only callers can.
fn hands_on_through_cuts(condition: &str, moments: &[Moment]) {
    for cut in ["cut seat from order", "cut seat from order account"] {
        for &at in moments {
            assert!(hands_on(condition, &[(at, cut)]), "the handoff is late after `{cut}` at {at}");
        }
    }
}

#[test]
fn a_verdict_goes_round_a_cut_in_time_although_the_budget_for_broadcasts_is_spent() {
    hands_on_through_cuts("few broadcasts", &[41, 45, 47, 49]);
    let no_couriers =
        String::from_iter((25..70).map(|it| format!("cut fan{it} from seat &\ncut rival{it} from order &\n")));
    for at in [30, 41, 45, 47, 49] {
        let condition = format!("few broadcasts\n{no_couriers}cut bob from order &");
        assert!(
            hands_on(&condition, &[(at, "cut seat from order")]),
            "with no courier, the handoff is late after a cut at {at}"
        );
    }
    for at in [44, 47, 50] {
        let faults =
            [(at - 10, "cut seat from order"), (at, "power off order.leader"), (at + 5, "power off seat.leader")];
        assert!(hands_on("few broadcasts", &faults), "the handoff is late after failovers from {at}");
    }
}

#[test]
fn a_verdict_goes_round_an_earlier_cut_in_time_although_either_shard_is_behind() {
    hands_on_through_cuts("backlog of 300ms at seat", &[30, 39]);
    hands_on_through_cuts("backlog of 300ms at order", &[30, 39]);
}

#[test]
fn a_verdict_goes_round_a_cut_in_time_although_the_rows_shard_is_behind() {
    hands_on_through_cuts("backlog of 300ms at seat", &[41, 45, 47, 49]);
}

#[test]
fn a_verdict_goes_round_a_cut_in_time_although_the_primary_is_behind() {
    hands_on_through_cuts("backlog of 300ms at order", &[45, 49, 53, 55]);
}

/// An open bug: journal/bugs/handoff-on-nodes-that-are-behind.md.
#[test]
#[should_panic(expected = "the handoff is late")]
fn a_handoff_is_on_time_although_a_primary_that_is_behind_loses_its_leader() {
    let (behind, failover) = ("backlog of 300ms at order", [(55, "power off order.leader")]);
    assert!(hands_on(behind, &[]) && hands_on("", &failover));
    assert!(hands_on(behind, &failover), "the handoff is late");
}
