//! What other primaries' holds cost a shard while nobody wants their rows.

use super::*;

fn seat(number: u64) -> Key {
    format!("seat{number}").into()
}

impl Rig {
    /// Shard 1 has detached them for an hour.
    fn with_holds(count: u64) -> Rig {
        let mut rig = Rig::new();
        for number in 0..count {
            let txn = txn(number, 1);
            rig.send(1, Request::Lock(rig.lock_request(txn, vec![(seat(number), Expect::Any)], Wait::No)));
            let (terms, rows) = (Terms::default(), Vec::new());
            rig.send(
                1,
                Request::Prepare(Prepare {
                    txn,
                    terms,
                    rows,
                    writes: 0,
                    write_bytes: 0,
                    ttl_ms: 3_600_000,
                    publish: Default::default(),
                    nets: Default::default(),
                }),
            );
            if number % 1_000 == 0 {
                rig.settle();
            }
        }
        rig.questions_in(1_000);
        rig
    }

    /// Each is told that its hold lasts.
    fn questions_in(&mut self, ms: u64) -> usize {
        let answer = |_| {
            let (asked, lasts) = (asked(&self.advance(100)), Status::OpenUntil(self.now + 3_000_000));
            self.answer(asked.iter().map(|&(_, txn, _)| (txn, lasts.clone())).collect());
            asked.len()
        };
        (0..ms / 100).map(answer).sum()
    }
}

#[test]
fn a_crowd_of_holds_is_asked_about_in_turns_and_one_that_is_wanted_at_once() {
    let mut rig = Rig::with_holds(20_000);
    assert_eq!(rig.questions_in(30_000), 0);
    rig.with(|shard, _| shard.leader_changed(1));
    assert_eq!(rig.questions_in(1_000), 0);
    rig.send(1, Request::Lock(rig.lock_request(txn(u64::MAX, 0), vec![(seat(7), Expect::Any)], Wait::No)));
    assert_eq!(rig.questions_in(100), 1);
    assert!(rig.questions_in(10_000) >= 20_000, "a lost verdict would never be made up for");
}

#[test]
fn a_new_leader_spreads_its_questions_about_holds_and_keeps_knowing_the_oldest() {
    let mut rig = Rig::with_holds(20_000);
    rig.restart();
    let [first, rest] = [100, 300].map(|ms| rig.questions_in(ms));
    assert!(first < 15_000 && first + rest == 20_000, "{first} and {rest}");
    rig.questions_in(10_000);
    rig.send(1, Request::Activity);
    let Response::Activity(activity) = only_reply(&mut rig) else { panic!("no activity") };
    assert_eq!(activity.oldest.first().map(|lock| lock.holder), Some(txn(0, 1).id));
}

#[test]
fn a_hold_is_asked_about_often_only_while_somebody_wants_it() {
    for (wait, questions) in [(Wait::No, 3..=4), (in_line(Holding::Nothing), 15..=30)] {
        let (mut rig, rival) = (Rig::with_holds(1), Txn { lease_ms: 600_000, ..txn(9, 0) });
        rig.send(1, Request::Lock(rig.lock_request(rival, vec![(seat(0), Expect::Any)], wait)));
        assert!(rig.questions_in(10_000) >= 4);
        let later = rig.questions_in(30_000);
        assert!(questions.contains(&later), "{later} is not in {questions:?}");
    }
}

#[test]
fn a_crowd_of_holds_lapses_in_ten_entries_a_second_and_none_early_or_late() {
    let (mut rig, mut ends) = (Rig::new(), Vec::new());
    for number in 0..1_000 {
        let (txn, ttl_ms, saved) = (txn(number, 0), 1_000 + 10 * number as u32, Bytes::new());
        rig.send(1, Request::Lock(rig.lock_request(txn, vec![(seat(number), Expect::Any)], Wait::No)));
        let (reading, start_ts, secret) = (rig.now, rig.timestamp(), Some(1));
        rig.send(
            1,
            Request::Detach(Detach {
                txn,
                seq: 2,
                reading,
                ttl_ms,
                start_ts,
                part: 0,
                saved,
                secret,
                published: Default::default(),
            }),
        );
        ends.push(rig.now + u64::from(ttl_ms));
    }
    rig.advance(1_000);
    let (before, mut lapsed) = (rig.entries, 0);
    while lapsed < 300 {
        for output in rig.advance(TICK_MS) {
            let Output::Ended { txn, .. } = output else { continue };
            assert!((rig.now - 110..rig.now).contains(&ends[txn.number as usize]), "{txn} at {}", rig.now);
            lapsed += 1;
        }
    }
    assert!(rig.entries - before <= 32, "{} entries in 3 s", rig.entries - before);
}

#[test]
fn a_follower_of_a_crowd_keeps_its_index_ready_and_right() {
    let (mut rig, mut follower) =
        (Rig::new(), Shard::new(0, TableTuning { step_bytes: 2 << 10, ..Default::default() }));
    for number in 0..300 {
        rig.send(1, Request::Lock(rig.lock_request(txn(number, 0), vec![(seat(number), Expect::Any)], Wait::No)));
        if number % 3 == 2 {
            rig.send(1, Request::Rollback { txn: txn(number - 1, 0).id, start_ts: Timestamp::NONE });
            follower.apply(&rig.flush().entry.unwrap(), &mut WriteBatch::default()).unwrap();
        }
    }
    let holders = (0..300).map(|number| Some(follower.applied.table.find(&seat(number))?.holder.txn.id.number));
    assert_eq!(Vec::from_iter(holders), Vec::from_iter((0..300).map(|number| (number % 3 != 1).then_some(number))));
}
