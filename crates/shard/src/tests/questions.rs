//! What a shard asks when its primaries' answers are late.

use super::*;

fn questions(outputs: &[Output]) -> usize {
    outputs.iter().filter(|it| matches!(it, Output::Group(_, _, GroupMessage::Question(_)))).count()
}

fn errands(outputs: &[Output]) -> usize {
    outputs.iter().filter(|it| matches!(it, Output::Notice(_, Notice::Errand(_)))).count()
}

/// Its primary has just been asked about a holder that is in somebody's way.
fn with_question_in_line() -> Rig {
    let mut rig = Rig::new();
    rig.lock(txn(1, 1), Expect::Any);
    rig.lock(txn(2, 0), Expect::Any);
    rig.lagging = vec![1];
    assert_eq!(asked(&rig.advance(100)).len(), 1, "a first question waits for no line");
    rig
}

#[test]
fn a_question_that_is_still_in_line_is_not_repeated_or_relayed_but_for_seconds() {
    let mut rig = with_question_in_line();
    let outputs = rig.advance(3_500);
    assert_eq!((questions(&outputs), errands(&outputs)), (0, 0));
    assert_eq!(questions(&rig.advance(1_000)), 1);
}

#[test]
fn it_is_repeated_and_relayed_once_the_line_has_gone() {
    let mut rig = with_question_in_line();
    rig.advance(1_000);
    rig.lagging.clear();
    let outputs = rig.advance(500);
    assert!(questions(&outputs) == 1 && errands(&outputs) > 0, "{outputs:?}");
}

#[test]
fn a_new_leader_is_asked_at_once_however_far_behind_it_is() {
    let mut rig = with_question_in_line();
    rig.shard.leader_changed(1);
    assert_eq!(questions(&rig.advance(10)), 1);
}

#[test]
fn a_promise_is_not_asked_for_again_while_the_question_is_in_line() {
    let mut rig = Rig::new();
    let write = Mutation { ttl: None, key: SEAT, value: Some("ann".into()), delta: None, held: false };
    rig.prewrite(txn(1, 1), vec![write]);
    rig.advance(10);
    rig.send(2, Request::Get(Get { at: rig.timestamp(), keys: vec![SEAT] }));
    rig.lagging = vec![1];
    let promises = |outputs: &[Output]| asked(outputs).iter().filter(|it| matches!(it.2, Need::Promise { .. })).count();
    let outputs = rig.advance(1_500);
    assert_eq!((promises(&outputs), errands(&outputs)), (1, 0));
    rig.shard.leader_changed(1);
    assert_eq!(promises(&rig.advance(300)), 1, "a new leader has not been asked");
    rig.lagging.clear();
    assert_eq!(promises(&rig.advance(300)), 3);
}

#[test]
fn a_round_of_repeats_is_about_one_message_for_each_primary() {
    let (mut rig, primaries) = (Rig::new(), 300);
    rig.map = ClusterMap::new(1, vec![("a:1".to_string(), String::new())], primaries + 1, 1, 600_000).unwrap();
    rig.map.slots.fill(0);
    // Each holder is found in somebody's way at its own moment.
    for number in 0..10 * u64::from(primaries) {
        let keys = vec![(Key::from(format!("seat{number}")), Expect::Any)];
        for txn in [txn(2 * number + 1, 1 + number as GroupId % primaries), txn(2 * number + 2, 0)] {
            rig.send(txn.id.number, Request::Lock(rig.lock_request(txn, keys.clone(), in_line(Holding::Nothing))));
        }
        rig.advance(if number % 70 == 0 { 10 } else { 0 });
    }
    rig.advance(1_500);
    let outputs = rig.advance(500);
    assert_eq!(asked(&outputs).len(), 10);
    assert!(questions(&outputs) < 330, "{}", questions(&outputs));
}
