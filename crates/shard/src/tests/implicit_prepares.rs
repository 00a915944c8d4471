//! What the simulator's coordinators never send, and what no story can see.

use super::*;
use leasehold_proto::limits::*;

fn write(key: impl Into<Key>, bytes: usize) -> Mutation {
    Mutation { key: key.into(), value: Some(vec![0; bytes].into()), delta: None, held: true, ttl: None }
}

/// Commits a transaction of this shard with these values for shard 1, which has every key but the seat.
fn carry(rig: &mut Rig, number: u64, carried: Vec<Mutation>) -> Response {
    rig.map.slots.fill(1);
    rig.map.slots[slot(&SEAT)] = 0;
    let txn = txn(number, 0);
    rig.lock(txn, Expect::Any);
    rig.settle();
    rig.send(1, Request::Commit(Commit { carried: vec![(1, carried)], ..rig.commit_request(txn, vec![], false) }));
    only_reply(rig)
}

#[test]
fn the_primary_refuses_what_the_other_shard_would_have() {
    let too_many = (0..=MAX_IMPLICIT_PREPARES).map(|number| write(format!("account{number}"), 1)).collect();
    for carried in [
        vec![write("", 1)],
        vec![write(SEAT, 1)],
        vec![write("{tag}", 1)],
        vec![write(vec![1; MAX_KEY_BYTES + 1], 1)],
        vec![write("account", MAX_CARRIED_BYTES)],
        vec![write("account", 1), write("account", 2)],
        vec![Mutation { held: false, ..write("account", 1) }],
        too_many,
    ] {
        assert!(matches!(carry(&mut Rig::new(), 1, carried), Response::Invalid(_)));
    }
}

#[test]
fn values_for_a_shard_that_does_not_exist_are_refused() {
    let mut rig = Rig::new();
    rig.lock(txn(1, 0), Expect::Any);
    rig.settle();
    rig.send(1, Request::Commit(Commit { carried: vec![(9, vec![])], ..rig.commit_request(txn(1, 0), vec![], false) }));
    assert!(matches!(only_reply(&mut rig), Response::Invalid(_)));
}

#[test]
fn one_question_and_one_entry_drop_all_the_values_that_a_shard_has_had() {
    let mut rig = Rig::new();
    for number in 1..=100 {
        assert!(matches!(carry(&mut rig, number, vec![write("account", 500)]), Response::Decided(_)));
    }
    assert!(rig.rows.entries.values().flatten().all(|value| value.len() < 500), "they never reach the store");
    let mut questions = rig.advance(5_000);
    questions.retain(|output| matches!(output, Output::Group(1, ..)));
    let (before, txns) = (rig.entries, asked(&questions));
    assert!(questions.len() == 1 && rig.shard.applied.carried.memory().total() > 100 * 500);
    rig.answer(txns.into_iter().map(|(_, txn, _)| (txn, Status::Delivered(0))).collect());
    rig.advance(10);
    assert_eq!((rig.shard.applied.memory().map(|part| part.total()), rig.entries - before), ([0, 0], 1));
}

#[test]
fn a_prewrite_keeps_the_lower_floor_of_its_implicit_prepare() {
    let (mut rig, ann) = (Rig::new(), txn(1, 1));
    rig.lock(ann, Expect::Any);
    rig.advance(10);
    let between = rig.timestamp();
    rig.advance(10);
    rig.prewrite(ann, vec![write(SEAT, 1)]);
    assert!(matches!(only_reply(&mut rig), Response::Prewritten { min_commit } if min_commit > between));
    rig.send(1, Request::Get(Get { at: between, keys: vec![SEAT] }));
    assert_eq!(replies(&rig.advance(50)), []);
}

#[test]
fn a_commits_verdict_without_its_values_clears_no_implicit_prepare() {
    let (mut rig, ann) = (Rig::new(), txn(1, 1));
    rig.lock(ann, Expect::Any);
    rig.advance(10);
    rig.send(0, Request::Resolve { txn: ann.id, verdict: Verdict::Committed(rig.timestamp()), carried: None });
    assert_eq!(asked(&rig.advance(100)), [(Route::Leader, ann.id, Need::Verdict)]);
    assert_eq!(rig.shard.applied.table.totals().locks, 1);
}

#[test]
fn a_delivered_value_is_read_at_once_and_logged_with_the_next_tick() {
    let (mut rig, ann) = (Rig::new(), txn(1, 1));
    rig.send(1, Request::Get(Get { at: rig.timestamp(), keys: vec![SEAT] }));
    rig.lock(ann, Expect::Any);
    rig.advance(10);
    let (before, at) = (rig.entries, rig.timestamp());
    rig.send(0, Request::Resolve { txn: ann.id, verdict: Verdict::Committed(at), carried: Some(vec![write(SEAT, 1)]) });
    rig.send(1, Request::Get(Get { at, keys: vec![SEAT] }));
    assert_eq!(only_reply(&mut rig), Response::Values { at, values: vec![write(SEAT, 1).value] });
    assert_eq!(rig.entries, before);
    rig.advance(10);
    assert_eq!((rig.entries, rig.rows.keys()), (before + 1, 1));
}
