//! What the simulator does not draw: a counter that cannot fold, and a resumer whose verdict has been collected.

use super::*;

fn adding(amount: i64) -> Vec<Mutation> {
    vec![Mutation { key: SEAT, value: None, delta: Some(amount), held: false, ttl: None }]
}

/// Adds one in each of these transactions.
fn add(rig: &mut Rig, numbers: std::ops::Range<u64>) -> Vec<Output> {
    let mut outputs = Vec::new();
    for number in numbers {
        rig.send(number, Request::Commit(rig.commit_request(txn(number, 0), adding(1), true)));
        if number % 1_000 == 0 {
            outputs.extend(rig.advance(TICK_MS));
        }
    }
    outputs.extend(rig.settle());
    outputs
}

#[test]
fn a_prewrite_that_stands_still_is_pushed_and_what_waits_for_it_is_bounded() {
    let (mut rig, stopped) = (Rig::new(), txn(1, 1));
    rig.prewrite(stopped, adding(-7));
    let pushed_to = |outputs: &[Output]| {
        asked(outputs).into_iter().rev().find_map(|(.., need)| match need {
            Need::Promise { above, .. } => Some(above),
            _ => None,
        })
    };
    assert_eq!(pushed_to(&add(&mut rig, 2..10_000)), None);

    let outputs = add(&mut rig, 10_000..100_012);
    let refused = replies(&outputs).iter().filter(|(_, reply)| **reply == Response::Overloaded).count();
    assert_eq!(refused, 10);

    let at = pushed_to(&outputs).expect("it is pushed");
    rig.answer(vec![(stopped.id, Status::CommitsAbove { at, demoted: false, has_record: true })]);
    rig.settle();
    assert!(matches!(replies(&add(&mut rig, 200_001..200_002))[..], [(_, Response::Decided(Verdict::Committed(_)))]));

    rig.now += 1;
    let verdict = Verdict::Committed(rig.timestamp());
    rig.send(0, Request::Resolve { txn: stopped.id, verdict, carried: None });
    rig.send(1, Request::Get(Get { at: rig.timestamp(), keys: vec![SEAT] }));
    assert!(matches!(only_reply(&mut rig), Response::Values { values, .. } if values == [Some("99994".into())]));
}

#[test]
fn a_hold_takes_its_resumers_smaller_reservation_only_if_that_has_surely_detached() {
    use crate::table::counters::Share;
    use crate::table::effect::{Change, Prepared};
    for (reason, reserved) in [(AbortReason::Detached, 2), (AbortReason::NeverOpened, 8)] {
        let (mut state, puts) = (crate::table::state::State::new(1 << 20), &mut Default::default());
        let ([hold, resumer], oldest) = ([1, 2].map(|number| txn(number, 1).id), Timestamp::NONE);
        for (id, amount) in [(hold, -8), (resumer, -2)] {
            let share =
                Share { replaces_holds: leasehold_proto::format::Since(id == resumer), ..Share::net(8, amount) };
            state.change(id, &Change::Enter { primary: 1, lease_ms: 5_000, since: 0, oldest, record: None }, puts);
            state.change(id, &Change::Share { key: b"left", stored: None, share }, puts);
            state.change(id, &Change::Prepare(Prepared { bytes: 0, ttl_ms: 1 }), puts);
        }
        state.change(resumer, &Change::Resumes { hold, turn: 1, nonce: None }, puts);
        let verdict = Verdict::RolledBack { reason, floor: oldest };
        state.change(
            resumer,
            &Change::Finish { verdict, store_verdict: false, values: Default::default(), keep: 0 },
            puts,
        );
        let counter = state.counters.get(b"left").unwrap();
        assert_eq!((counter.reserved(), counter.available()), (reserved, -reserved), "{reason:?}");
    }
}
