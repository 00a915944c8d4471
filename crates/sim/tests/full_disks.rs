//! Who is refused while a shard's disks are full.

/// Commands are separated by semicolons.
fn tell(commands: &str) -> String {
    leasehold_sim::story::tell(&format!("{}\n---\n", commands.replace("; ", "\n")), false).script
}

#[test]
fn a_row_can_be_deleted_although_the_disks_have_used_up_their_reserve() {
    let delete = |fill| {
        tell(&format!("zed: put seat/A1 zed; zed: commit; {fill} seat; advance 2s; hal: delete seat/A1; hal: commit"))
    };
    assert!(delete("fill up").contains("hal: committed"));
    let told = delete("exhaust");
    assert!(!told.contains("hal: fails (disk full)"), "the deletion is refused");
    assert!(told.contains("hal: committed"), "{told}");
}

#[test]
fn a_checkout_that_has_its_seat_commits_although_its_orders_shard_is_full() {
    let pay = |full| {
        tell(&format!(
            "ann: lock seat/A1; fill up {full}; advance 2s; ann: put seat/A1 ann; ann: put order/7 paid; ann: commit"
        ))
    };
    assert!(pay("seat").contains("ann: committed"));
    let told = pay("order");
    assert!(told.contains("ann: holds seat/A1"), "{told}");
    assert!(!told.contains("ann: fails (disk full)"), "the checkout is refused at its commit");
    assert!(told.contains("ann: committed"), "{told}");
}

#[test]
fn a_checkout_that_began_before_its_orders_shard_ran_out_commits() {
    for (before, after) in [("advance 1s", "use up order"), ("fill up order; advance 2s", "exhaust order")] {
        let told = tell(&format!(
            "{before}; ann: lock seat/A1; {after}; advance 2s; ann: put order/7 paid; ann: commit; advance 1s"
        ));
        assert!(told.contains("ann: committed"), "{told}");
    }
}

#[test]
fn other_buyers_orders_do_not_take_the_reserve_from_a_paid_hold() {
    let told = tell(
        "ann: lock order/1=free; ann: detach 60s; fill up order; advance 2s; bob: lock seat/A1; bob: put order/7 paid; \
        bob: commit; hook: resume ann; hook: put order/1 paid; hook: commit",
    );
    assert!(told.contains("bob: fails (disk full)") && told.contains("hook: committed"), "{told}");
}

#[test]
fn a_checkout_commits_although_a_later_lock_has_moved_its_start_timestamp() {
    let told = tell(
        "ann: lock seat/A1=free; fill up seat; advance 2s; bob: put account/ann 5; bob: commit; ann: lock account/ann; \
        ann: put seat/A1 ann; ann: commit",
    );
    assert!(told.contains("ann: committed"), "{told}");
}

#[test]
fn a_buyer_who_has_a_record_on_the_full_shard_is_refused_before_she_pays() {
    let told = tell("fill up seat; advance 2s; ann: lock seat/guard; ann: lock seat/A1=free");
    assert!(told.contains("ann: holds seat/guard") && told.contains("ann: fails (disk full)"), "{told}");
}

#[test]
fn locked_and_expired_rows_are_deleted_until_no_deletion_could_be_stored() {
    let left_after = |fill| {
        tell(&format!(
            "zed: put seat/A1 zed; zed: put seat/A2 zed ttl:5s; zed: put seat/A3 zed; zed: commit; {fill} seat; advance 2s; \
            hal: lock seat/A1; hal: delete seat/A1; hal: commit; advance 70s; joe: scan seat"
        ))
    };
    assert!(left_after("exhaust").contains("joe: reads seat/A3=zed\n"));
    assert!(left_after("use up").contains("joe: reads seat/A1=zed seat/A2=zed seat/A3=zed\n"));
}

/// An open bug: journal/bugs/checkout-refused-after-payment.md.
#[test]
#[should_panic(expected = "the checkout is refused at its commit")]
fn a_checkout_is_not_refused_at_its_commit_by_a_shard_that_was_full_before_it_began() {
    let told = tell("fill up order; advance 2s; ann: lock seat/A1=free; ann: put order/7 paid; ann: commit");
    assert!(!told.contains("ann: holds") || told.contains("ann: committed"), "the checkout is refused at its commit");
}

/// An open bug: journal/bugs/deletion-refused-on-a-full-disk.md.
#[test]
#[should_panic(expected = "the deletion is refused")]
fn a_row_can_be_deleted_with_under_a_third_of_the_reserve() {
    let told = tell("zed: put seat/A1 zed; zed: commit; use up seat; advance 2s; hal: delete seat/A1; hal: commit");
    assert!(!told.contains("hal: fails (disk full)"), "the deletion is refused");
    assert!(told.contains("hal: committed"), "{told}");
}
