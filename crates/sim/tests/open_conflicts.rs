//! The README's known issues about conflicts, counters and retries. Each first shows that all is well without its trigger.

/// Commands are separated by semicolons.
fn tell(commands: &str) -> String {
    leasehold_sim::story::tell(&format!("{}\n---\n", commands.replace("; ", "\n")), false).script
}

/// This and the next: journal/bugs/conflict-without-a-change.md.
#[test]
#[should_panic(expected = "she conflicts")]
fn a_serializable_commit_passes_a_rival_that_never_commits() {
    let commits = |step| {
        tell(&format!(
            "ann: begin serializable; ann: get seat/A1; ann: put account/ann 1; bob: begin serializable lease:5s; \
            bob: get account/bob; bob: put seat/A1 bob; bob: stop at {step}; bob: commit; pause bob; ann: commit; advance 8s"
        ))
        .contains("ann: committed")
    };
    assert!(commits("BeforePrewrite"));
    assert!(commits("BeforeCommit"), "she conflicts");
}

#[test]
#[should_panic(expected = "she conflicts")]
fn a_key_whose_release_was_lost_is_no_guard_key() {
    let locks = |fault| {
        tell(&format!(
            "ann: begin pinned; ann: get seat/A1; bob: lock account/bob; cat: lock order/7; bob: lock seat/A1 order/7; \
            {fault}bob: cancel; bob: put account/bob 1; bob: commit; ann: lock seat/A1; advance 8s"
        ))
        .contains("ann: holds seat/A1")
    };
    assert!(locks(""));
    assert!(locks("cut bob from seat; "), "she conflicts");
}

/// This and the next two: journal/bugs/readers-starve-beside-calls-that-do-not-wait.md.
#[test]
#[should_panic(expected = "her last attempt conflicts")]
fn slow_work_that_reads_a_busy_counter_gets_through() {
    let commits = |work| {
        tell(&format!(
            "shop: put seat/left 10; shop: commit; ann: begin attempt:9 serializable; ann: prelock seat/left; \
            ann: get seat/left; bob: take 1 from seat/left; bob: commit; advance {work}; ann: put order/7 paid; ann: commit"
        ))
        .contains("ann: committed")
    };
    assert!(commits("300ms"));
    assert!(commits("1300ms"), "her last attempt conflicts");
}

#[test]
#[should_panic(expected = "her last attempt conflicts")]
fn quick_work_that_reads_a_counter_and_waits_for_a_buyer_gets_through() {
    let commits = |seat| {
        tell(&format!(
            "shop: put seat/left 10; shop: commit; bob: lock seat/A1; bob: take 1 from seat/left; \
            ann: begin attempt:9 serializable; ann: prelock seat/left; ann: get seat/left; ann: lock {seat}; \
            bob: commit; ann: put {seat} ann; ann: commit; advance 3s"
        ))
        .contains("ann: committed")
    };
    assert!(commits("seat/A2"));
    assert!(commits("seat/A1"), "her last attempt conflicts");
}

#[test]
fn a_resumer_gets_a_row_that_a_waiting_retry_has_only_read() {
    let story = |attempt| {
        tell(&format!(
            "ann: begin attempt:{attempt} serializable; ann: prelock seat/A1; ann: get seat/A1; bob: lock seat/A2; \
            bob: detach 6s; ann: lock seat/A2; cat: resume bob; cat: lock seat/A1; advance 1s"
        ))
    };
    assert!(story(1).contains("cat: holds seat/A1"));
    assert!(story(2).contains("cat: holds seat/A1"), "the resumer is the victim");
}

/// journal/outlined-scans.md.
#[test]
#[should_panic(expected = "the resumer conflicts")]
fn a_hold_that_publishes_guards_no_row_beyond_its_scan() {
    let story = |published| {
        tell(&format!(
            "shop: put seat/B1 free; shop: put seat/B8 free; shop: commit; ann: lock order/7; ann: scan seat limit:1; \
            ann: detach 30s{published}; bob: put seat/B8 bob; bob: commit; cat: resume ann; cat: put seat/B8 cat; cat: commit"
        ))
    };
    assert!(story("").contains("cat: committed"));
    assert!(!story(" order/7=held").contains("cat: may not write seat/B8 unseen"), "the resumer conflicts");
}

/// journal/bugs/leads-of-recorded-histories.md.
#[test]
fn a_blind_commit_does_not_wait_for_its_own_first_try() {
    let story = |fault| {
        tell(&format!(
            "bob: lock account/ann; ann: put account/ann 1; ann: put seat/A1 ann; ann: put order/7 paid; \
            {fault}ann: commit wait:20ms &; advance 5ms; bob: rollback; advance 1s"
        ))
    };
    assert!(story("").contains("ann: committed"));
    assert!(story("hold ann's resolve to order; ").contains("ann: committed"), "she times out");
}

/// journal/bugs/cancelled-call-hides-its-own-seats.md.
#[test]
#[should_panic(expected = "the seat is passed over")]
fn a_cancelled_call_hides_no_seat_from_the_next() {
    let told = tell(
        "bob: lock order/7; ann: lock seat/A1=free order/7; hold ann's rollback to seat &; ann: cancel &; \
        ann: take 1 of seat/A1 &; advance 20ms; deliver; locks",
    );
    assert!(told.contains("order/7: held by bob"), "{told}");
    assert!(told.contains("seat/A1: held by ann"), "the seat is passed over");
}
