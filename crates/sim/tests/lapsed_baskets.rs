//! A basket whose time is up counts in no answer.

/// Commands are separated by semicolons.
fn tell(commands: &str) -> String {
    leasehold_sim::story::tell(&format!("{}\n---\n", commands.replace("; ", "\n")), false).script
}

/// journal/bugs/available-behind-a-cut.md.
#[test]
fn available_counts_no_lapsed_basket_behind_a_cut_however_many_others_there_are() {
    let is_right = |others: u32| {
        tell(&format!(
            "dee: put seat/standing {}; dee: commit; {others} fans: take 1 from seat/standing lease:30s; \
            ann: lock order/7; ann: take 4 from seat/standing; ann: detach 2s; kill fans; kill ann; kill dee; \
            hold messages of order; advance 3s; bob: available seat/standing; advance 1s",
            others + 10
        ))
        .contains("bob: could take 10")
    };
    assert!(is_right(10));
    assert!(is_right(1_024), "her reservation counts");
}

/// journal/bugs/one-try-hides-lapsed-seats.md.
#[test]
fn a_fruitless_try_hides_no_seat_once_all_baskets_have_lapsed() {
    let locks = |first_try| {
        tell(&format!(
            "ann: scan seat; bob: lock seat/A1; bob: detach 5s seat/A1=held; cat: lock seat/A2; cat: detach 1s seat/A2=held; \
            advance 3s; {first_try}advance 5s; ann: lock seat/A1=free"
        ))
        .contains("ann: holds seat/A1")
    };
    assert!(locks(""));
    assert!(locks("ann: take 1 of seat/A1=free seat/A2=free; "), "she conflicts");
}

/// journal/bugs/late-answer-gives-dead-handle.md.
#[test]
fn a_detach_gives_no_handle_of_a_hold_that_max_hold_has_ended_meanwhile() {
    for (who, resume) in [("ann", ""), ("bob", "ann: detach 600s; bob: resume ann; ")] {
        let story = |late| {
            tell(&format!(
                "ann: begin hold:2s; ann: lock seat/A1; {resume}advance 1500ms; hold {who}'s detach to seat &; \
                {who}: detach 600s &; advance 50ms; deliver &; hold replies to {who} &; advance {late}; deliver; advance 100ms"
            ))
        };
        let (soon, late) = (story("100ms"), story("800ms"));
        assert!(soon.contains(&format!("{who}: detached")), "{soon}");
        assert!(
            late.contains(&format!("{who}: rolled back (held too long)"))
                && !late.contains(&format!("{who}: detached")),
            "the handle is dead: {late}"
        );
    }
}

/// journal/bugs/one-try-hides-lapsed-seats.md.
#[test]
fn a_seat_whose_basket_lapsed_before_another_did_is_free() {
    let story = |then: &str| {
        tell(&format!(
            "ann: scan seat; bob: lock seat/A1; bob: detach 5s seat/A1=held; cat: lock seat/A2; cat: detach 1s seat/A2=held; {then}"
        ))
    };
    assert!(story("advance 8s; ann: lock seat/A1=free").contains("ann: holds seat/A1"));
    for call in ["lock seat/A2=free", "take 1 of seat/A2=free", "first of seat/A2=free or seat/A3=taken"] {
        let told = story(&format!("advance 8s; ann: {call}; locks"));
        assert!(told.contains("seat/A2: held by ann"), "{told}");
    }
    let outdated = story("advance 3s; ann: lock seat/A2=free");
    assert!(outdated.contains("conflict"), "{outdated}");
    let without_oracle = story("ann: lock seat/B1; advance 8s; pause meta; ann: lock seat/A2=free; advance 500ms");
    assert!(without_oracle.contains("conflict"), "{without_oracle}");
}

/// An open bug: journal/bugs/one-try-hides-lapsed-seats.md.
#[test]
#[should_panic(expected = "she does not get it")]
fn it_is_free_while_the_oracle_is_silent_too() {
    let gets_it = |fault: &str| {
        tell(&format!(
            "ann: scan seat; bob: lock seat/A1; bob: detach 5s seat/A1=held; cat: lock seat/A2; cat: detach 1s seat/A2=held; \
            ann: lock seat/B1; advance 8s; {fault}ann: take 1 of seat/A2=free; advance 500ms; locks"
        ))
        .contains("seat/A2: held by ann")
    };
    assert!(gets_it(""));
    assert!(gets_it("pause meta; "), "she does not get it");
}
