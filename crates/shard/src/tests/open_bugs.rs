//! Known issues of a shard with many holds. Each first shows that all is well without its trigger.

use super::*;
use leasehold_proto::format::New;

/// journal/bugs/holds-that-end-together.md. Each entry takes a real shard some milliseconds.
#[test]
#[should_panic(expected = "the waiter is last")]
fn a_hold_that_somebody_waits_for_ends_before_the_crowd_that_ends_with_it() {
    const HOLDS: u64 = 20_000;
    let seat = |number| Key::from(format!("seat{number}"));
    let entries_until_granted = |others_ttl_ms| {
        let mut rig = Rig::new();
        for number in 1..=HOLDS {
            let (txn, ttl_ms) = (txn(number, 0), if number == HOLDS { 1_000 } else { others_ttl_ms });
            rig.send(1, Request::Lock(rig.lock_request(txn, vec![(seat(number), Expect::Any)], Wait::No)));
            let (reading, start_ts, secret) = (1_000_000, rig.timestamp(), Some(1));
            let (saved, published) = Default::default();
            rig.send(
                1,
                Request::Detach(Detach { txn, seq: 2, reading, ttl_ms, start_ts, part: 0, saved, secret, published }),
            );
            if number % 1_000 == 0 {
                rig.settle();
            }
        }
        let wanted = vec![(seat(HOLDS), Expect::Any)];
        rig.send(2, Request::Lock(rig.lock_request(txn(HOLDS + 1, 0), wanted, in_line(Holding::Nothing))));
        rig.settle();
        let before = rig.entries;
        for _ in 0..3_000 / TICK_MS {
            rig.now += TICK_MS;
            rig.with(|shard, cx| shard.tick(cx)).unwrap();
            while let batch @ Batch { entry: Some(_), .. } = rig.flush() {
                if replies(&batch.after_commit)
                    .iter()
                    .any(|(id, reply)| *id == 2 && !matches!(reply, Response::Queued { .. }))
                {
                    return rig.entries - before;
                }
            }
        }
        panic!("the seat stays held");
    };
    let [alone, in_a_crowd] = [60_000, 1_000].map(entries_until_granted);
    assert!(alone < 20, "{alone}");
    assert!(in_a_crowd < 20, "the waiter is last, after {in_a_crowd} entries");
}

/// journal/bugs/polling-a-sold-out-counter.md. Shard 1 has detached the baskets for an hour.
#[test]
#[should_panic(expected = "polls have every basket asked about")]
fn polls_of_a_sold_out_counter_cost_no_more_than_those_of_another() {
    const BASKETS: u64 = 1_000;
    let [one_left, sold_out] = [BASKETS + 1, BASKETS].map(|tickets| {
        let mut rig = Rig::new();
        let stock =
            Mutation { key: SEAT, value: Some(tickets.to_string().into()), delta: None, held: false, ttl: None };
        rig.send(1, Request::Commit(rig.commit_request(txn(0, 0), vec![stock], true)));
        rig.advance(100);
        for txn in (1..=BASKETS).map(|number| txn(number, 1)) {
            rig.send(1, Request::Lock(rig.lock_request(txn, vec![(SEAT, Expect::Share(1))], Wait::No)));
            let (terms, rows, publish, nets) = Default::default();
            let ttl_ms = 3_600_000;
            rig.send(
                1,
                Request::Prepare(Prepare { txn, terms, rows, writes: 0, write_bytes: 0, ttl_ms, publish, nets }),
            );
            rig.settle();
        }
        let poll = |_| {
            rig.send(2, Request::Available(New(SEAT)));
            let (outputs, lasts) = (rig.advance(100), Status::OpenUntil(rig.now + 3_000_000));
            assert_eq!(replies(&outputs), [(2, &Response::Available(New(tickets - BASKETS)))]);
            let asked = asked(&outputs);
            rig.answer(asked.iter().map(|&(_, txn, _)| (txn, lasts.clone())).collect());
            asked.len() as u64
        };
        (0..200).map(poll).enumerate().filter(|(at, _)| *at >= 100).map(|(_, asked)| asked).sum::<u64>()
    });
    assert!(one_left <= BASKETS, "{one_left}");
    assert!(sold_out <= BASKETS, "polls have every basket asked about: {sold_out} questions in 10 s");
}

/// journal/bugs/baskets-count-as-commits.md
#[test]
#[should_panic(expected = "it counts as a sale")]
fn a_basket_that_lapses_counts_as_no_commit() {
    let mut rig = Rig::owing_a_deletion();
    rig.advance(1_000);
    assert!(!rig.shows(&SEAT));
    rig.send(1, Request::Activity);
    let Response::Activity(activity) = only_reply(&mut rig) else { panic!("no activity") };
    assert_eq!(activity.counters.commits, 0, "it counts as a sale");
}
