//! Who is let into a long line, and in which order.

use super::*;

/// Whether it is told to wait.
fn joins(rig: &mut Rig, number: u64, within_ms: u32) -> bool {
    let wait = Wait::InLine { holding: Holding::Nothing, within_ms, place: None };
    rig.send(number, Request::Lock(rig.lock_request(txn(number, 0), vec![(SEAT, Expect::Any)], wait)));
    match replies(&rig.advance(10))[..] {
        [(_, Response::Queued { .. })] => true,
        [(_, Response::Blocked { key, .. })] if *key == SEAT => false,
        ref other => panic!("{other:?}"),
    }
}

/// A thousand wait, and so many are served, a hundred a second.
fn line(expect: Expect, served: u64) -> Rig {
    let mut rig = Rig::new();
    (1..=1_000).for_each(|buyer| rig.lock(txn(buyer, 0), expect.clone()));
    rig.advance(10);
    for holder in 1..=served {
        rig.send(0, Request::Rollback { txn: txn(holder, 0).id, start_ts: Timestamp::NONE });
        rig.advance(10);
    }
    rig
}

#[test]
fn a_newcomer_who_cannot_reach_the_head_in_time_is_refused_at_once() {
    let mut rig = line(Expect::Any, 200);
    assert_eq!([joins(&mut rig, 2_001, 7_000), joins(&mut rig, 2_002, 9_000)], [false, true]);
    rig.advance(2_000);
    assert!(joins(&mut rig, 2_003, 9_000), "a stall is no reason");
}

/// No rollback follows the refusal.
#[test]
fn a_late_copy_of_a_refused_request_does_not_join_the_line() {
    let mut rig = line(Expect::Any, 200);
    assert!(!joins(&mut rig, 2_001, 7_000));
    let wait = Wait::InLine { holding: Holding::Nothing, within_ms: 9_000, place: None };
    rig.send(2_001, Request::Lock(rig.lock_request(txn(2_001, 0), vec![(SEAT, Expect::Any)], wait)));
    assert!(matches!(replies(&rig.advance(10))[..], [(_, Response::LockLost)]));
}

#[test]
fn a_line_takes_everybody_if_it_has_no_pace_or_one_sale_may_end_it() {
    assert!(joins(&mut line(Expect::Any, 0), 2_001, 1));
    assert!(joins(&mut line(Expect::Absent, 200), 2_001, 1));
}

#[test]
fn a_line_that_barely_moves_refuses_newcomers() {
    let mut rig = line(Expect::Any, 0);
    for holder in 1..=8 {
        rig.send(0, Request::Rollback { txn: txn(holder, 0).id, start_ts: Timestamp::NONE });
        rig.advance(400);
    }
    assert!(!joins(&mut rig, 2_001, 30_000), "it has no pace");
}

#[test]
fn a_fast_line_refuses_newcomers_only_while_it_crawls() {
    let mut rig = line(Expect::Any, 100);
    let mut holders = 101..;
    let joined = [(6, 500, 2_001), (20, 10, 2_002)].map(|(handoffs, ms, newcomer)| {
        for holder in holders.by_ref().take(handoffs) {
            rig.send(0, Request::Rollback { txn: txn(holder, 0).id, start_ts: Timestamp::NONE });
            rig.advance(ms);
        }
        joins(&mut rig, newcomer, 30_000)
    });
    assert_eq!(joined, [false, true]);
}

/// The requests come in this order, 10 ms apart, to a new leader at which the row is free.
#[test]
fn a_line_forms_again_before_its_row_is_handed_on() {
    let mut rig = Rig::new();
    let mut granted = Vec::new();
    for (number, place) in [(1, Some(8)), (2, None), (3, Some(7)), (4, Some(7))] {
        let place = place.map(|number| Place { term: 0, number });
        let wait = Wait::InLine { holding: Holding::Nothing, within_ms: 30_000, place };
        rig.send(number, Request::Lock(rig.lock_request(txn(number, 1), vec![(SEAT, Expect::Any)], wait)));
        assert!(matches!(replies(&rig.advance(10))[..], [(_, Response::Queued { .. })]));
    }
    while granted.len() < 4 {
        let [(number, Response::Granted(_))] = replies(&rig.advance(20))[..] else { panic!("after {granted:?}") };
        granted.push(number);
        rig.resolve(
            txn(number, 1),
            Verdict::RolledBack { reason: AbortReason::Requested, floor: Timestamp::NONE },
            None,
        );
    }
    assert_eq!(granted, [3, 4, 1, 2]);
}

/// Nobody has held the second row, so it is not kept for one who waits elsewhere, whichever of the two is back first.
#[test]
fn a_line_that_forms_again_keeps_no_free_row_for_a_blocked_waiter() {
    let free = Key::from_static(b"free");
    for order in [[2, 3], [3, 2]] {
        let mut rig = Rig::new();
        rig.lock(txn(1, 1), Expect::Any);
        rig.advance(10);
        for number in order {
            let keys = if number == 2 { vec![free.clone(), SEAT] } else { vec![free.clone()] };
            let place = Some(Place { term: 0, number });
            let wait = Wait::InLine { holding: Holding::Nothing, within_ms: 30_000, place };
            let keys = keys.into_iter().map(|key| (key, Expect::Any)).collect();
            rig.send(number, Request::Lock(rig.lock_request(txn(number, 1), keys, wait)));
            let outputs = rig.advance(10);
            assert!(matches!(replies(&outputs)[..], [(_, Response::Queued { .. })]), "{:?}", replies(&outputs));
        }
        assert!(matches!(replies(&rig.advance(50))[..], [(3, Response::Granted(_))]), "{order:?}");
    }
}

/// Each try and each search looks at all of a request's keys.
#[test]
fn a_wide_request_is_tried_and_searched_from_once_however_many_of_its_rows_come_free_together() {
    let keys = Vec::from_iter((0..900).map(|seat| Key::from(format!("seat/{seat:03}"))));
    let (buyer, wanted) = (txn(1, 0), keys.iter().map(|key| (key.clone(), Expect::Any)).collect());
    let mut queues = waits::queues::WaitQueues::default();
    queues.join(Rig::new().lock_request(buyer, wanted, in_line(Holding::Nothing)), reply_to(1), false, 1);
    for freed in [&keys[..899], &keys[899..]] {
        freed.iter().for_each(|key| queues.released(key));
        assert_eq!(std::iter::from_fn(|| queues.next_candidate(1)).count(), 1);
        assert_eq!(std::iter::from_fn(|| queues.next_changed(1)).count(), 1);
    }
}

#[test]
fn only_a_restore_is_granted_a_row_that_was_closed_while_it_waited() {
    for (restores, is_replayed) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut rig = Rig::new();
        rig.lock(txn(1, 0), Expect::Any);
        rig.advance(10);
        let lock = rig.lock_request(txn(2, 1), vec![(SEAT, Expect::Any)], in_line(Holding::Nothing));
        let restoring = Request::Restoring(leasehold_proto::format::New(Lookup::Lock(lock.clone()).into()));
        rig.send(2, if restores { restoring } else { Request::Lock(lock) });
        assert!(matches!(replies(&rig.settle())[..], [(_, Response::Queued { .. })]));

        let lost = leasehold_machine::rows::Hole::of_key(Space::Rows, &SEAT);
        if is_replayed {
            let replay = Replay { owner: rig.timestamp(), ended_at: None, writes_once: false };
            rig.send(3, Request::Replay(leasehold_proto::format::New(replay)));
        } else {
            rig.with(|shard, cx| shard.give_up(cx, reply_to(3), lost, Vec::new())).unwrap();
        }
        rig.settle();
        rig.send(0, Request::Rollback { txn: txn(1, 0).id, start_ts: Timestamp::NONE });
        match replies(&rig.advance(10))[..] {
            [(2, Response::Granted(_))] if restores => {}
            [(2, Response::Damaged { .. })] if !restores => {}
            ref other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_line_forms_again_in_order_although_all_its_waiters_are_late() {
    let mut queues = waits::queues::WaitQueues::new(2, 0);
    for (number, now) in [(2, 300), (1, 340)] {
        let wait = Wait::InLine { holding: Holding::Nothing, within_ms: 0, place: Some(Place { term: 1, number }) };
        let lock = Rig::new().lock_request(txn(number, 0), vec![(SEAT, Expect::Any)], wait);
        assert!(queues.lets_line_form(&lock, now));
        queues.join(lock, reply_to(number), false, now);
        queues.try_in_turn(txn(number, 0).id);
        assert_eq!(queues.next_candidate(now), None);
    }
    assert_eq!(queues.next_candidate(350), Some(txn(1, 0).id));
}
