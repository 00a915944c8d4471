//! Verdicts that coordinators bring: late, twice, malformed or made up.

use super::*;
use leasehold_proto::limits::*;

fn write(key: impl Into<Key>, bytes: usize) -> Mutation {
    Mutation { key: key.into(), value: Some(vec![0; bytes].into()), delta: None, held: true, ttl: None }
}

type Way = fn(TxnId, Verdict, Vec<Mutation>) -> Request;

/// The two requests that bring a verdict.
const WAYS: [Way; 2] = [
    |txn, verdict, values| {
        Request::Answer(Box::new(CarriedAnswer { shard: 0, txn, fate: Fate::Decided(verdict, values) }))
    },
    |txn, verdict, values| Request::Resolve { txn, verdict, carried: Some(values) },
];

impl Rig {
    fn with_holder(holder: Txn) -> Rig {
        let mut rig = Rig::new();
        rig.lock(holder, Expect::Any);
        rig.advance(10);
        rig
    }

    fn rollback(&self) -> Verdict {
        Verdict::RolledBack { reason: AbortReason::Expired, floor: self.timestamp() }
    }

    fn locks(&self) -> usize {
        self.shard.applied.table.totals().locks
    }

    fn refuses(&mut self, request: Request) -> bool {
        let (before, _) = (self.entries, self.send(1, request));
        matches!(only_reply(self), Response::Invalid(_)) && self.entries == before
    }
}

#[test]
fn values_that_no_commit_could_have_carried_are_refused() {
    for way in WAYS {
        let (ann, too_many) = (txn(1, 1), (0..=MAX_VOTES).map(|number| write(format!("seat{number}"), 1)));
        let mut rig = Rig::with_holder(ann);
        rig.map.slots[slot(b"elsewhere")] = 1;
        let commit = Verdict::Committed(rig.timestamp());
        for values in [
            vec![write("", 1)],
            vec![write("elsewhere", 1)],
            vec![write(vec![1; MAX_KEY_BYTES + 1], 1)],
            vec![write(SEAT, MAX_CARRIED_BYTES)],
            vec![write(SEAT, 1), write(SEAT, 2)],
            vec![Mutation { delta: Some(1), ..write(SEAT, 1) }],
            too_many.collect(),
        ] {
            assert!(rig.refuses(way(ann.id, commit, values)));
        }
        assert!(rig.refuses(way(ann.id, rig.rollback(), vec![write(SEAT, 1)])));
        rig.send(1, way(ann.id, Verdict::Committed(Timestamp(u64::MAX)), vec![]));
        assert!(matches!(only_reply(&mut rig), Response::Invalid(_)));
        assert_eq!(rig.locks(), 1);
    }
}

#[test]
fn a_question_or_an_answer_at_the_wrong_shard_is_refused() {
    let (ann, unknown) = (txn(1, 1), txn(2, 0));
    let mut rig = Rig::with_holder(ann);
    let answer = CarriedAnswer { shard: 1, txn: ann.id, fate: Fate::Decided(rig.rollback(), vec![]) };
    assert!(rig.refuses(Request::Answer(Box::new(answer))));
    assert!(rig.refuses(Request::Question { txn: ann.id, shard: 1 }));
    assert!([0, 2, META].into_iter().all(|shard| rig.refuses(Request::Question { txn: unknown.id, shard })));
}

#[test]
fn a_rollback_leaves_its_primary_only_with_the_entry_that_has_it() {
    // The first has a lease that has just run out, and the second no record.
    for number in [1, 2] {
        let mut rig = Rig::with_holder(txn(1, 0));
        rig.advance(4_900);
        rig.now += 120;
        rig.send(9, Request::Question { txn: txn(number, 0).id, shard: 1 });
        assert_eq!(replies(&rig.with(|shard, cx| shard.flush_immediate(cx)).unwrap().immediate), []);
        let batch = rig.flush();
        let [(9, Response::Answer(answer))] = replies(&batch.after_commit)[..] else { panic!("no answer") };
        assert!(batch.entry.is_some() && matches!(answer.fate, Fate::Decided(Verdict::RolledBack { .. }, _)));
        rig.restart();
        rig.send(9, Request::Question { txn: answer.txn, shard: 1 });
        assert_eq!(only_reply(&mut rig), Response::Answer(answer.clone()));
    }
}

#[test]
fn a_late_copy_of_a_verdict_changes_nothing() {
    for way in WAYS {
        let (ann, bob) = (txn(1, 1), txn(2, 0));
        let mut rig = Rig::with_holder(ann);
        let copy = way(ann.id, Verdict::Committed(rig.timestamp()), vec![write(SEAT, 1)]);
        rig.send(0, copy.clone());
        rig.advance(10);
        rig.commit(bob, Some("bob"), true);
        rig.advance(10);
        // Once by itself, and once after a late copy of her lock.
        rig.send(0, copy.clone());
        rig.lock(ann, Expect::Any);
        rig.send(0, copy);
        rig.advance(10);
        let at = rig.timestamp();
        rig.send(1, Request::Get(Get { at, keys: vec![SEAT] }));
        assert_eq!(only_reply(&mut rig), Response::Values { at, values: vec![Some("bob".into())] });
        assert_eq!(rig.locks(), 0);
    }
}

#[test]
fn a_commit_from_before_its_primarys_repair_is_taken_only_from_the_primary() {
    for way in WAYS {
        let ann = txn(1, 1);
        let mut rig = Rig::with_holder(ann);
        let lost = Verdict::Committed(rig.timestamp());
        rig.advance(10);
        let fence = GroupMessage::Fence { from: 1, repair: 7, at: rig.timestamp() };
        rig.with(|shard, cx| shard.message(cx, fence)).unwrap();
        rig.send(0, way(ann.id, lost, vec![write(SEAT, 1)]));
        assert_eq!(asked(&rig.advance(100)), [(Route::Leader, ann.id, Need::Verdict)]);
        rig.answer(vec![(ann.id, Status::Decided(rig.rollback(), vec![]))]);
        rig.advance(10);
        assert_eq!((rig.locks(), rig.rows.keys()), (0, 0));
    }
}

#[test]
fn a_limited_certificate_cannot_drop_what_another_has_prewritten_for_its_hold() {
    for way in WAYS {
        let limited = Permissions::new(false, vec![SEAT]);
        let (hold, resumer) = (txn(limited.number(1), 1), txn(2, 1));
        let mut rig = Rig::with_holder(hold);
        let turn = Turn { hold: hold.id, number: 1, floor: Timestamp::NONE };
        let (terms, start_ts) = (Terms { resumes: Some(turn), ..Terms::default() }, rig.timestamp());
        let writes = vec![Mutation { held: false, ..write("account", 1) }];
        rig.send(1, Request::Prewrite(Prewrite { txn: resumer, terms, start_ts, writes }));
        let Response::Prewritten { min_commit } = only_reply(&mut rig) else { panic!("it is refused") };
        let made_up = way(hold.id, rig.rollback(), vec![]);
        assert_eq!(limited.check(&made_up), Ok(()));
        rig.send(0, made_up);
        rig.send(0, way(resumer.id, Verdict::Committed(min_commit), vec![]));
        rig.advance(10);
        assert_eq!((rig.locks(), rig.rows.keys()), (0, 1));
    }
}

fn couriers(outputs: &[Output]) -> usize {
    outputs.iter().filter(|output| matches!(output, Output::Notice(_, Notice::Unanswered { .. }))).count()
}

#[test]
fn answers_that_come_too_late_to_say_anything_do_not_keep_couriers_away() {
    for is_late in [false, true] {
        let (mut rig, mut told) = (Rig::with_holder(txn(1, 1)), 0);
        rig.lock(txn(2, 0), Expect::Any);
        for _ in 0..10 {
            told += couriers(&rig.advance(300));
            let end = if is_late { rig.now - 1_000 } else { rig.now + 1_000 };
            rig.answer(vec![(txn(1, 1).id, Status::OpenUntil(end))]);
        }
        assert_eq!(told > 0, is_late);
    }
}

#[test]
fn a_silent_primary_costs_a_caller_a_bounded_number_of_errands_and_each_has_its_turn() {
    let mut rig = Rig::new();
    for number in 1..=1_000 {
        let lock = rig.lock_request(txn(number, 1), vec![(number.to_string().into(), Expect::Any)], Wait::No);
        rig.send(number, Request::Lock(lock));
    }
    rig.advance(6_000);
    let outputs = rig.advance(8_000);
    assert!(couriers(&outputs) <= 17 * 64);
    let txns = outputs.iter().filter_map(|output| match output {
        Output::Notice(_, Notice::Unanswered { txn, .. }) => Some(txn),
        _ => None,
    });
    assert_eq!(std::collections::BTreeSet::from_iter(txns).len(), 1_000);
}

/// Sends the request on a connection of its own.
fn call(rig: &mut Rig, connection: u64, request: Request) {
    let from = ReplyTo { caller: Caller { node: 1, connection }, id: connection };
    rig.with(|shard, cx| shard.request(cx, from, request, 0)).unwrap();
}

fn read(rig: &mut Rig, connection: u64, keys: Vec<Key>) {
    call(rig, connection, Request::Get(Get { at: rig.timestamp(), keys }));
}

/// Each holds the row of its number, and its primary has been silent since.
fn with_silent_holders(count: u64) -> Rig {
    let mut rig = Rig::new();
    for number in 1..=count {
        let lock = rig.lock_request(txn(number, 1), vec![(number.to_string().into(), Expect::Any)], Wait::No);
        rig.send(number, Request::Lock(lock));
    }
    rig.advance(8_000);
    rig
}

fn errands_of(connection: u64, outputs: &[Output]) -> Vec<u64> {
    let errands = outputs.iter().filter_map(|output| match output {
        Output::Notice(to, Notice::Unanswered { txn, .. }) if to.connection == connection => Some(txn.number),
        _ => None,
    });
    errands.collect()
}

/// See journal/envelopes-during-renewal.md.
#[test]
#[should_panic(expected = "errands in a second")]
fn a_rival_that_brings_no_answers_gets_a_bounded_number_of_errands() {
    let (mut rig, bob) = (with_silent_holders(3_000), 9_999);
    for number in 1..=3_000 {
        let keys = vec![(number.to_string().into(), Expect::Any)];
        let lock = rig.lock_request(txn(10_000 + number, 0), keys, in_line(Holding::Nothing));
        call(&mut rig, bob, Request::Lock(lock));
    }
    rig.advance(1_000);
    let count = errands_of(bob, &rig.advance(1_000)).len();
    assert!(count > 0, "the rival was told nothing");
    assert!(count <= 1_000, "{count} errands in a second");
}

#[test]
fn a_reader_is_made_a_courier_however_many_others_keep_calling() {
    // The others read another row, or wait for the same one.
    for key in ["other", "1"] {
        let (mut rig, bob, mut outputs) = (with_silent_holders(1), 99, Vec::new());
        for step in 0..200 {
            if step == 10 {
                read(&mut rig, bob, vec!["1".into()]);
            }
            (10..22).for_each(|other| read(&mut rig, other, vec![key.into()]));
            outputs.extend(rig.advance(10));
        }
        assert!((1..=4).contains(&errands_of(bob, &outputs).len()));
    }
}

#[test]
fn a_reader_is_told_of_its_own_rows_ahead_of_thousands_of_errands() {
    let (mut rig, bob, seats) = (with_silent_holders(3_000), 99, (1..30).map(|number| number * 100));
    read(&mut rig, bob, seats.clone().map(|number: u64| number.to_string().into()).collect());
    let errands = errands_of(bob, &rig.advance(1_000));
    assert!(seats.clone().all(|number| errands.contains(&number)));
    for number in seats {
        let answer = CarriedAnswer { shard: 0, txn: txn(number, 1).id, fate: Fate::Decided(rig.rollback(), vec![]) };
        rig.send(0, Request::Answer(Box::new(answer)));
    }
    assert!(replies(&rig.advance(10)).iter().any(|it| matches!(*it, (id, Response::Values { .. }) if id == bob)));
}

#[test]
fn a_primary_keeps_the_promise_that_it_gives_a_courier() {
    let ann = txn(1, 0);
    let mut rig = Rig::with_holder(ann);
    let commit = rig.commit_request(ann, vec![write(SEAT, 1)], false);
    rig.now += 10;
    let at = rig.timestamp();
    rig.send(9, Request::Question { txn: ann.id, shard: 1 });
    rig.send(1, Request::Commit(commit));
    let outputs = rig.flush().after_commit;
    let [(9, Response::Answer(answer)), (1, Response::Decided(Verdict::Committed(committed)))] = replies(&outputs)[..]
    else {
        panic!("{outputs:?}")
    };
    assert!(answer.fate == Fate::CommitsAbove(at) && *committed > at);
}

/// The caller on this connection reaches the primary, with round trips of 20 ms. Returns its reply, and how long that took.
fn carry_until_answered(rig: &mut Rig, connection: u64, fate: impl Fn(&Rig, u64) -> Fate) -> (Response, u64) {
    let began = rig.now;
    loop {
        let outputs = rig.advance(20);
        if let Some((_, response)) = replies(&outputs).into_iter().find(|&(id, _)| id == connection) {
            return (response.clone(), rig.now - began);
        }
        let errands = errands_of(connection, &outputs);
        assert!(errands.len() <= 512 && rig.now < began + 60_000, "{} errands at once", errands.len());
        for number in errands {
            let answer = CarriedAnswer { shard: 0, txn: txn(number, 1).id, fate: fate(rig, number) };
            let from = ReplyTo { caller: Caller { node: 1, connection }, id: 0 };
            rig.with(|shard, cx| shard.request(cx, from, Request::Answer(Box::new(answer)), 0)).unwrap();
        }
    }
}

#[test]
fn a_scan_gets_past_thousands_of_dead_holders_whose_primary_is_cut_off() {
    let (mut rig, bob) = (with_silent_holders(9_000), 99);
    let scan = Scan { at: rig.timestamp(), start: Key::new(), end: None, limit: 100, order: Order::Ascending };
    call(&mut rig, bob, Request::Scan(scan));
    let (response, took) = carry_until_answered(&mut rig, bob, |rig, _| Fate::Decided(rig.rollback(), vec![]));
    assert!(matches!(response, Response::Rows { resume: None, .. }) && took < 2_000, "after {took} ms: {response:?}");
    assert_eq!(rig.locks(), 0);
}

const LISTING: Request = Request::Held { start: Key::new(), end: None, limit: 2_000 };

fn listed(response: Response) -> usize {
    let Response::Held { keys, .. } = response else { panic!("{response:?}") };
    keys.len()
}

#[test]
fn a_listing_shows_the_live_holders_of_a_cut_off_primary_and_no_dead_one() {
    let (mut rig, bob) = (with_silent_holders(2_000), 99);
    // These take the round's places, and reach nothing else.
    (10..22).for_each(|other| read(&mut rig, other, vec!["other".into()]));
    call(&mut rig, bob, LISTING);
    let fate = |rig: &Rig, number| match number % 10 {
        0 => Fate::CommitsAbove(rig.timestamp()),
        _ => Fate::Decided(rig.rollback(), vec![]),
    };
    assert_eq!(listed(carry_until_answered(&mut rig, bob, fate).0), 200);
}

#[test]
fn a_primary_that_nobody_reaches_delays_a_listing_only_for_a_moment() {
    let (mut rig, bob) = (with_silent_holders(100), 99);
    call(&mut rig, bob, LISTING);
    let outputs = rig.advance(300);
    assert_eq!(Vec::from_iter(replies(&outputs).into_iter().map(|(_, it)| listed(it.clone()))), [100]);
    assert!(errands_of(bob, &outputs).len() <= 2 * 64 + 1);
}

/// Lets time pass while the oracle answers nothing. Returns what was sent.
fn without_oracle(rig: &mut Rig, ms: u64) -> Vec<Output> {
    let steps = (0..ms / TICK_MS).flat_map(|_| {
        rig.now += TICK_MS;
        rig.with(|shard, cx| shard.tick(cx)).unwrap();
        let batch = rig.flush();
        batch.immediate.into_iter().chain(batch.after_commit)
    });
    steps.collect()
}

fn tickets(outputs: &[Output]) -> Vec<(u64, Ticket)> {
    let tickets = outputs.iter().filter_map(|output| match *output {
        Output::Notice(to, Notice::Unstamped(ticket)) => Some((to.connection, ticket)),
        _ => None,
    });
    tickets.collect()
}

fn read_now(rig: &mut Rig, connection: u64) {
    call(rig, connection, Request::Get(Get { at: Timestamp::NONE, keys: vec![SEAT] }));
}

fn reads_at(outputs: &[Output]) -> Vec<(u64, Timestamp)> {
    let at = |(id, response): (u64, &Response)| {
        if let Response::Values { at, .. } = *response { Some((id, at)) } else { None }
    };
    replies(outputs).into_iter().filter_map(at).collect()
}

#[test]
fn a_carried_timestamp_serves_only_the_calls_that_came_before_its_ticket() {
    let (mut rig, ann, bob) = (Rig::new(), 7, 8);
    read_now(&mut rig, ann);
    assert_eq!(tickets(&without_oracle(&mut rig, 900)), []);
    let [(7, ticket)] = tickets(&without_oracle(&mut rig, 200))[..] else { panic!("she is not sent") };
    let at = rig.timestamp();
    read_now(&mut rig, bob);
    without_oracle(&mut rig, 50);

    let (term, began) = ticket.leader;
    let others = [(term + 1, began), (term, began + 1)].map(|leader| Ticket { leader, ..ticket });
    for wrong in
        others.into_iter().chain([Ticket { number: ticket.number + 99, ..ticket }, Ticket { shard: 1, ..ticket }])
    {
        call(&mut rig, ann, Request::Stamped(wrong, at));
    }
    call(&mut rig, ann, Request::Stamped(ticket, Timestamp::from_tick(at.tick() + 60_000_000)));
    assert_eq!(reads_at(&without_oracle(&mut rig, 50)), []);

    call(&mut rig, ann, Request::Stamped(ticket, at));
    let outputs = without_oracle(&mut rig, 50);
    assert_eq!(reads_at(&outputs), [(ann, at)]);
    let [(7, next)] = tickets(&outputs)[..] else { panic!("she is not sent again at once") };
    call(&mut rig, ann, Request::Stamped(ticket, at));
    assert_eq!(reads_at(&without_oracle(&mut rig, 50)), []);
    let later = rig.timestamp();
    call(&mut rig, ann, Request::Stamped(next, later));
    assert_eq!(reads_at(&without_oracle(&mut rig, 50)), [(bob, later)]);
}

#[test]
fn those_who_wait_for_a_silent_oracle_take_turns_to_ask_it() {
    let mut rig = Rig::new();
    assert_eq!(tickets(&without_oracle(&mut rig, 9_000)), []);
    (0..3_000).for_each(|connection| read_now(&mut rig, connection));
    let told = tickets(&without_oracle(&mut rig, 1_500));
    assert!(told.len() <= 3 * 1_024);
    assert_eq!(std::collections::BTreeSet::from_iter(told.iter().map(|it| it.0)).len(), 3_000);
}
