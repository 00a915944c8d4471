//! Cycles that take larger calls or crowds than the simulator has.

use super::*;

fn ask(rig: &mut Rig, number: u64, seq: u32, keys: &[(&'static str, Expect)], holding: Holding) {
    let keys = keys.iter().map(|(key, it)| (Key::from(*key), it.clone())).collect();
    rig.send(number, Request::Lock(Lock { seq, ..rig.lock_request(txn(number, 0), keys, in_line(holding)) }));
}

fn deadlocks(outputs: &[Output]) -> usize {
    replies(outputs).iter().filter(|(_, reply)| **reply == Response::Deadlock).count()
}

#[test]
fn a_call_of_two_requests_overtakes_a_waiter_that_it_blocks() {
    let mut rig = Rig::new();
    ask(&mut rig, 1, 1, &[("z", Expect::Any)], Holding::Nothing);
    ask(&mut rig, 2, 1, &[("a", Expect::Any), ("z", Expect::Any)], Holding::Nothing);
    ask(&mut rig, 3, 1, &[("a", Expect::Any)], Holding::Nothing);
    ask(&mut rig, 3, 2, &[("z", Expect::Any)], Holding::SameCall);
    rig.settle();
    for (ends, next) in [(1, 3), (3, 2)] {
        rig.send(0, Request::Rollback { txn: txn(ends, 0).id, start_ts: Timestamp::NONE });
        assert!(matches!(replies(&rig.settle())[..], [(id, Response::Granted(_))] if id == next));
    }
}

#[test]
fn a_cycle_through_any_of_a_thousand_sharers_is_broken_as_it_forms() {
    for locker_first in [true, false] {
        let mut rig = Rig::new();
        (1..=1_000).for_each(|buyer| ask(&mut rig, buyer, 1, &[("left", Expect::Share(0))], Holding::Nothing));
        ask(&mut rig, 2_000, 1, &[("seat", Expect::Any)], Holding::Nothing);
        let mut waits = [(2_000, "left"), (1_000, "seat")];
        waits.rotate_left(usize::from(!locker_first));
        waits.into_iter().for_each(|(who, key)| ask(&mut rig, who, 2, &[(key, Expect::Any)], Holding::Earlier(1)));
        assert_eq!(deadlocks(&rig.settle()), 1);
    }
}

#[test]
fn so_is_a_cycle_of_many_transactions_within_a_repeat() {
    const LENGTH: u64 = 1_100;
    let mut rig = Rig::new();
    let key = |number: u64| &*(number % LENGTH).to_string().leak();
    (1..=LENGTH).for_each(|n| ask(&mut rig, n, 1, &[(key(n), Expect::Any)], Holding::Nothing));
    (1..=LENGTH).for_each(|n| ask(&mut rig, n, 2, &[(key(n + 1), Expect::Any)], Holding::Earlier(1)));
    assert_eq!(deadlocks(&rig.advance(600)), 1);
}

#[test]
fn a_cycle_is_broken_as_it_forms_beside_a_crowd_of_wide_calls_that_overlap() {
    let mut rig = Rig::new();
    let seat = |number: u64| (&*format!("seat/{number}").leak(), Expect::Any);
    let seats = Vec::from_iter((0..1_000).map(seat));
    ask(&mut rig, 1, 1, &seats, Holding::Nothing);
    ask(&mut rig, 2, 1, &[("stage", Expect::Any)], Holding::Nothing);
    // Each is the head of one line, and behind all earlier buyers in the others.
    for buyer in 0..100 {
        ask(
            &mut rig,
            100 + buyer,
            1,
            &[&seats[..900 + buyer as usize], &[("stage", Expect::Any)]].concat(),
            Holding::Nothing,
        );
    }
    ask(&mut rig, 3, 1, &[("a", Expect::Any)], Holding::Nothing);
    ask(&mut rig, 4, 1, &[("b", Expect::Any)], Holding::Nothing);
    rig.settle();
    rig.send(0, Request::Rollback { txn: txn(1, 0).id, start_ts: Timestamp::NONE });
    ask(&mut rig, 3, 2, &[("b", Expect::Any)], Holding::Earlier(1));
    ask(&mut rig, 4, 2, &[("a", Expect::Any)], Holding::Earlier(1));
    assert_eq!(deadlocks(&rig.settle()), 1);
}
