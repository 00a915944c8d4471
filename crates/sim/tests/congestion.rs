//! Calls that meet a congested leader.

/// Whether Ann's commit of 600 kB takes over 2 s. She reaches only `seat3`, and her commit itself fills the leader's link.
fn commit_is_late(queue_ms: u64, pause_ms: u64) -> bool {
    let puts = String::from_iter((0..300).map(|row| format!("ann: put seat/{row} a page &\n")));
    let script = format!(
        "own machines\ncongest seat1 to 256000 behind {queue_ms}ms\nadvance 1s\nann: lock seat/A1\n{puts}\
        advance {pause_ms}ms\nmute ann from seat1 seat2\nann: commit &\nadvance 2s\n---\n\nadvance 5s\n---\n"
    );
    let told = leasehold_sim::story::tell(&script, false).script;
    told.find("ann: committed").expect("she never commits") > told.find("advance 5s").unwrap()
}

#[test]
fn a_commit_through_a_follower_is_on_time_beside_a_congested_leader() {
    for queue_ms in [100, 95, 105] {
        for pause_ms in (220..=280).step_by(10) {
            assert!(!commit_is_late(queue_ms, pause_ms), "her commit is late");
        }
    }
}
