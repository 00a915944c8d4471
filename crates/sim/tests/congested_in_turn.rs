//! An open bug: journal/bugs/congested-in-turn.md. Both followers have lost the lead twice for congestion.

/// Whether the third replica is replaced within 2 s of its own link's filling, if theirs carry so many bytes a second.
fn is_replaced(bytes: u64) -> bool {
    let leaders = |script: &str| {
        let told = leasehold_sim::story::tell(&format!("own machines\n{script}leaders seat\n---\n"), false).script;
        Vec::from_iter(told.split("then ").skip(1).map(|rest| rest[..5].to_owned()))
    };
    let congest = "congest seat.leader to 16000 behind 300ms\n";
    let turns = format!("{congest}advance 1s\nheal seat.leader\nadvance 1500ms\n").repeat(6);
    let before = leaders(&turns);
    assert_eq!(before.len(), 6);
    let followers = ["seat1", "seat2", "seat3"].into_iter().filter(|&node| node != before[5]);
    let links = String::from_iter(followers.map(|node| format!("congest {node} to {bytes} behind 0ms\n")));
    leaders(&format!("{turns}{links}{congest}advance 2s\n")).len() > 6
}

#[test]
#[should_panic(expected = "the congested leader stays")]
fn a_congested_leader_is_replaced_by_a_follower_on_a_modest_link_that_was_congested_earlier() {
    assert!(is_replaced(125_000_000));
    assert!(is_replaced(12_000_000), "the congested leader stays");
}
