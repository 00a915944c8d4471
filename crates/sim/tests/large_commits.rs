//! Stories with too many rows to write out.

/// Bob keeps his place at the first seat while he waits for the last, and Ann's rows take several requests.
#[test]
fn a_large_commit_that_holds_nothing_does_not_deadlock_with_a_single_call() {
    let puts = String::from_iter((0..3_000).map(|row| format!("ann: put seat/{row:04} ann &\n")));
    for end in ["commit", "detach 1s"] {
        let script = format!(
            "cat: lock seat/2999\nbob: lock seat/0000 seat/2999\nadvance 700ms\nann: token\n{puts}ann: {end}\nadvance 700ms\n\
            cat: rollback\nadvance 4s\n---\n"
        );
        let told = leasehold_sim::story::tell(&script, false);
        let heard = told.script.split_once("---").unwrap().1;
        assert!(heard.contains("bob: holds") && !heard.contains("fails") && told.violations.is_empty(), "{heard}");
        assert!(heard.contains("ann: committed") || heard.contains("ann: detached"), "{heard}");
    }
}
