//! What a crowd of holds costs others when it ends together, or has all of a counter.

use super::*;
use leasehold_proto::format::New;

const HOLDS: u64 = 20_000;

fn seat(number: u64) -> Key {
    format!("seat{number}").into()
}

impl Rig {
    /// Its own holds, which all end in about so long. Each publishes its seat.
    fn before_closing_time(ms: u64) -> Rig {
        let mut rig = Rig::new();
        let closing = rig.now + 2_000;
        for number in 1..=HOLDS {
            let (txn, ttl_ms) = (txn(number, 0), (closing - rig.now) as u32);
            rig.prepare_to_publish(txn, seat(number), ttl_ms);
            let (reading, start_ts, secret) = (rig.now, rig.timestamp(), Some(1));
            let (saved, published) = Default::default();
            let detach = Detach { txn, seq: 2, reading, ttl_ms, start_ts, part: 0, saved, secret, published };
            rig.send(1, Request::Detach(detach));
            if number % 1_000 == 0 {
                rig.settle();
            }
        }
        while rig.now + ms < closing {
            rig.advance(TICK_MS);
        }
        rig
    }

    /// A slow shard, which gets through one entry in a tick. Returns what it has sent.
    fn slow_tick(&mut self) -> Vec<Output> {
        self.now += TICK_MS;
        self.with(|shard, cx| shard.tick(cx)).unwrap();
        let batch = self.flush();
        if let Some(ticket) = batch.oracle_ticket {
            self.with(|shard, cx| shard.oracle_answered(cx, ticket, Timestamp::from_tick(cx.micros))).unwrap();
        }
        batch.immediate.into_iter().chain(batch.after_commit).collect()
    }

    /// Whether call 2 gets a row within so many of those. `also` sees what each has sent.
    fn grants_within(&mut self, ticks: usize, mut also: impl FnMut(&mut Rig, &[Output])) -> bool {
        (0..ticks).any(|_| {
            let outputs = self.slow_tick();
            also(self, &outputs);
            replies(&outputs).iter().any(|reply| matches!(reply, (2, Response::Granted(it)) if !it.rows.is_empty()))
        })
    }

    fn ask_for(&mut self, key: Key, wait: Wait) {
        self.send(2, Request::Lock(self.lock_request(txn(2 * HOLDS, 0), vec![(key, Expect::Any)], wait)));
    }

    /// Checks that most of the crowd is still there, and that it goes.
    fn outlasts_the_crowd(&mut self) {
        assert!(self.shard.applied.table.totals().locks as u64 > HOLDS / 2);
        self.advance(100);
        assert_eq!(self.shard.applied.table.totals().locks, 1);
        assert!(!(1..=HOLDS).any(|number| self.shows(&seat(number))));
    }
}

/// This and the next seven: journal/bugs/holds-that-end-together.md.
#[test]
fn a_hold_that_somebody_waits_for_ends_before_the_crowd_that_ends_with_it() {
    let mut rig = Rig::before_closing_time(50);
    rig.ask_for(seat(HOLDS), in_line(Holding::Nothing));
    assert!(rig.grants_within(50, |_, _| {}), "the waiter is last");
    rig.outlasts_the_crowd();
}

#[test]
fn a_call_that_does_not_wait_gets_the_seat_of_a_hold_whose_turn_to_end_has_not_come() {
    for wait in [Wait::Never, Wait::Skip { limit: 1 }] {
        let mut rig = Rig::before_closing_time(50);
        (0..400 / TICK_MS).for_each(|_| _ = rig.slow_tick());
        rig.ask_for(seat(HOLDS), wait);
        assert!(rig.grants_within(5, |_, _| {}), "the seat counts as held");
        rig.outlasts_the_crowd();
    }
}

#[test]
fn a_dead_holder_is_not_expired_behind_a_crowd_of_holds() {
    let mut rig = Rig::before_closing_time(1_900);
    let dead = Txn { lease_ms: 2_000, ..txn(HOLDS + 1, 0) };
    rig.lock(dead, Expect::Any);
    let is_expired = |output: &Output| matches!(output, Output::Ended { txn, .. } if *txn == dead.id);
    assert!((0..2_300 / TICK_MS).any(|_| rig.slow_tick().iter().any(is_expired)), "its lock stays");
}

#[test]
fn lapses_that_nobody_wants_wait_for_the_log() {
    let mut rig = Rig::before_closing_time(50);
    rig.now += 200;
    let batches = Vec::from_iter((0..200).map(|_| rig.with(|shard, cx| shard.flush(cx)).unwrap()));
    let ended = batches.iter().flat_map(|it| &it.after_commit).filter(|it| matches!(it, Output::Ended { .. })).count();
    assert!((1..HOLDS as usize / 4).contains(&ended), "{ended} are logged before any is applied");
    assert!(!batches[199].more_now, "it spins");

    let [wanted, unwanted] = [HOLDS, HOLDS - 1].map(|number| txn(number, 0).id);
    let txns = vec![(wanted, Need::VerdictSince(New(rig.timestamp()))), (unwanted, Need::Verdict)];
    let question = Question { from: 1, route: Route::Leader, asked_at: rig.now, txns };
    rig.with(|shard, cx| shard.message(cx, GroupMessage::Question(question))).unwrap();
    let open = |txn| rig.shard.leader.as_ref().unwrap().state().table.get(txn).is_some();
    assert_eq!([wanted, unwanted].map(open), [false, true]);
}

#[test]
fn more_lapses_are_on_their_way_if_the_replicas_are_far_apart() {
    let [near, far] = [0, 60].map(|round_trip_ms| {
        let mut rig = Rig::before_closing_time(50);
        let flush = |rig: &mut Rig| rig.with(|shard, cx| shard.flush(cx)).unwrap();
        // Its clock stands still for the holds.
        let mut micros = rig.now * 1_000;
        for number in 1..=70 {
            let lock = rig.lock_request(txn(HOLDS + number, 0), vec![(seat(HOLDS + number), Expect::Any)], Wait::No);
            rig.send(1, Request::Lock(lock));
            let entry = rig.with(|shard, cx| shard.flush(&Context { micros, ..*cx })).unwrap().entry.unwrap();
            rig.apply(&entry);
            micros += round_trip_ms * 1_000;
        }
        rig.with(|shard, cx| shard.flush(&Context { micros, ..*cx })).unwrap();
        rig.now += 200;
        let outputs = (0..200).flat_map(|_| flush(&mut rig).after_commit);
        outputs.filter(|it| matches!(it, Output::Ended { .. })).count() as u64
    });
    assert!(near < HOLDS / 4 && far == HOLDS, "{near} and {far}");
}

/// An open bug. The shard gets through an entry in two ticks.
#[test]
#[should_panic(expected = "the rows stay")]
fn the_published_rows_of_a_crowd_go_within_two_seconds() {
    let mut rig = Rig::before_closing_time(50);
    for _ in 0..1_000 / TICK_MS {
        rig.now += TICK_MS;
        rig.slow_tick();
    }
    assert!(!rig.shows(&seat(1)));
    assert!(!rig.shows(&seat(HOLDS)), "the rows stay");
}

#[test]
fn a_deletion_that_somebody_waits_for_goes_before_a_crowd_of_others() {
    let mut rig = guests_before_closing_time();
    (1..=HOLDS).for_each(|number| rig.resolve(txn(number, 1), published::LAPSED, None));
    rig.ask_for(seat(HOLDS), in_line(Holding::Nothing));
    assert!(rig.grants_within(8, |_, _| {}), "the waiter is last");
    assert!(rig.shows(&seat(HOLDS - 1)));
}

/// Shard 1 has detached them, and says that they end in a second.
fn guests_before_closing_time() -> Rig {
    let mut rig = Rig::new();
    for number in 1..=HOLDS {
        rig.prepare_to_publish(txn(number, 1), seat(number), 60_000);
        if number % 1_000 == 0 {
            rig.settle();
        }
    }
    let (asked, closing) = (asked(&rig.advance(600)), rig.now + 1_000);
    rig.answer(asked.iter().map(|&(_, txn, _)| (txn, Status::OpenUntil(closing))).collect());
    rig
}

#[test]
fn a_waiter_passes_a_crowd_of_verdicts_from_another_primary() {
    for waits_already in [true, false] {
        let mut rig = guests_before_closing_time();
        let lapsed = |txn| (txn, Status::Decided(published::LAPSED, Vec::new()));
        if waits_already {
            rig.ask_for(seat(HOLDS), in_line(Holding::Nothing));
        }
        rig.answer((1..=HOLDS).map(|number| lapsed(txn(number, 1).id)).collect());
        if !waits_already {
            rig.ask_for(seat(HOLDS), in_line(Holding::Nothing));
        }
        let answer = |rig: &mut Rig, sent: &[Output]| rig.answer(asked(sent).iter().map(|it| lapsed(it.1)).collect());
        assert!(rig.grants_within(10, answer), "the waiter is last");
        rig.outlasts_the_crowd();
    }
}

#[test]
fn a_question_about_a_wanted_hold_passes_those_about_a_crowd_and_says_so() {
    let mut rig = guests_before_closing_time();
    rig.now += 500;
    rig.ask_for(seat(HOLDS), in_line(Holding::Nothing));
    let asked = Vec::from_iter((0..10).flat_map(|_| asked(&rig.slow_tick())));
    let urgent = asked.iter().filter(|(.., need)| matches!(need, Need::VerdictSince(_))).map(|it| it.1);
    assert!(asked.len() > 1_000);
    assert_eq!(Vec::from_iter(urgent), [txn(HOLDS, 1).id]);
}

/// journal/bugs/polling-a-sold-out-counter.md. Shard 1 has detached the baskets for an hour.
#[test]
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
fn a_basket_that_lapses_counts_as_no_commit() {
    let mut rig = Rig::owing_a_deletion();
    rig.advance(1_000);
    assert!(!rig.shows(&SEAT));
    rig.send(1, Request::Activity);
    let Response::Activity(activity) = only_reply(&mut rig) else { panic!("no activity") };
    assert_eq!(activity.counters.commits, 0, "it counts as a sale");
}
