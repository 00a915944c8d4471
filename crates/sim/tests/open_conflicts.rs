//! The README's known issues about conflicts and retries. Each first shows that all is well without its trigger.

/// Commands are separated by semicolons.
fn tell(commands: &str) -> String {
    leasehold_sim::story::tell(&format!("{}\n---\n", commands.replace("; ", "\n")), false).script
}

/// journal/bugs/serializable-buyers-starve.md.
#[test]
#[should_panic(expected = "the take waits")]
fn no_take_waits_for_a_prelock_before_finalize() {
    let takes = |start: &str| {
        let sale = "shop: put seat/left 10; shop: commit; ann: begin attempt:1 serializable; ann: prelock seat/left; \
            bob: take 1 from seat/left; advance 2s";
        tell(&format!("{start}{sale}")).contains("bob: has 1 from seat/left")
    };
    assert!(takes(""));
    assert!(takes("old builds; upgrade seat account order meta; "), "the take waits");
}
