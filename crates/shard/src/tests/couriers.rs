//! Verdicts that coordinators bring: late, twice, malformed or made up.

use super::*;
use leasehold_proto::limits::*;

fn write(key: impl Into<Key>, bytes: usize) -> Mutation {
    Mutation { key: key.into(), value: Some(vec![0; bytes].into()), delta: None, held: true, ttl: None }
}

pub fn question(txn: TxnId, shard: GroupId) -> Request {
    Request::Question { shard, number: 0, since: Default::default(), txns: vec![txn] }
}

/// From shard 1, to the question of that number.
fn answer(number: u64, fates: Vec<(TxnId, Fate)>) -> Request {
    Request::Answer(Box::new(CarriedAnswer { shard: 0, primary: 1, number, fates }))
}

pub fn answer_in(response: &Response) -> CarriedAnswer {
    match response {
        Response::Errand(errand) if let Request::Answer(answer) = &*errand.request => (**answer).clone(),
        _ => panic!("no answer: {response:?}"),
    }
}

type Way = fn(TxnId, Verdict, Vec<Mutation>) -> Request;

/// The two requests that bring a verdict.
const WAYS: [Way; 2] = [
    |txn, verdict, values| answer(0, vec![(txn, Fate::Decided(verdict, values))]),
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
        let (ann, too_many) = (txn(1, 1), (0..=MAX_IMPLICIT_PREPARES).map(|number| write(format!("seat{number}"), 1)));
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
    let answer =
        CarriedAnswer { shard: 1, primary: 0, number: 0, fates: vec![(ann.id, Fate::Decided(rig.rollback(), vec![]))] };
    assert!(rig.refuses(Request::Answer(Box::new(answer))));
    assert!(rig.refuses(question(ann.id, 1)));
    assert!([0, 2, META].into_iter().all(|shard| rig.refuses(question(unknown.id, shard))));
}

#[test]
fn a_rollback_leaves_its_primary_only_with_the_entry_that_has_it() {
    // The first has a lease that has just run out, and the second no record.
    for number in [1, 2] {
        let mut rig = Rig::with_holder(txn(1, 0));
        rig.advance(4_900);
        rig.now += 120;
        rig.send(9, question(txn(number, 0).id, 1));
        assert_eq!(replies(&rig.with(|shard, cx| shard.flush_immediate(cx)).unwrap().immediate), []);
        let batch = rig.flush();
        let [(9, response)] = replies(&batch.after_commit)[..] else { panic!("no answer") };
        let fates = answer_in(response).fates;
        assert!(batch.entry.is_some() && matches!(fates[..], [(_, Fate::Decided(Verdict::RolledBack { .. }, _))]));
        rig.restart();
        rig.send(9, question(fates[0].0, 1));
        assert_eq!(&only_reply(&mut rig), response);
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
fn a_commit_from_before_its_primarys_unsafe_recovery_is_taken_only_from_the_primary() {
    for way in WAYS {
        let ann = txn(1, 1);
        let mut rig = Rig::with_holder(ann);
        let lost = Verdict::Committed(rig.timestamp());
        rig.advance(10);
        let fence = GroupMessage::Fence { from: 1, unsafe_recovery: 7, at: rig.timestamp() };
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
        assert_eq!(limited.check(&made_up).is_ok(), matches!(made_up, Request::Resolve { .. }));
        rig.send(0, made_up);
        rig.send(0, way(resumer.id, Verdict::Committed(min_commit), vec![]));
        rig.advance(10);
        assert_eq!((rig.locks(), rig.rows.keys()), (0, 1));
    }
}

/// The connection, number and transactions of each errand to a primary.
fn questions(outputs: &[Output]) -> Vec<(u64, u64, Vec<TxnId>)> {
    let questions = outputs.iter().filter_map(|output| match output {
        Output::Notice(to, notice) if let Some((_, Request::Question { number, txns, .. })) = notice.errand() => {
            Some((to.connection, number, txns))
        }
        _ => None,
    });
    questions.collect()
}

/// Counts each transaction of each errand.
fn couriers(outputs: &[Output]) -> usize {
    questions(outputs).iter().map(|(.., txns)| txns.len()).sum()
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
    let txns = questions(&outputs).into_iter().flat_map(|(.., txns)| txns);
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

/// Each transaction of each of its errands.
fn errands_of(connection: u64, outputs: &[Output]) -> Vec<u64> {
    let own = questions(outputs).into_iter().filter(|errand| errand.0 == connection);
    own.flat_map(|(.., txns)| txns).map(|txn| txn.number).collect()
}

#[test]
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
        rig.send(0, answer(0, vec![(txn(number, 1).id, Fate::Decided(rig.rollback(), vec![]))]));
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
    rig.send(9, question(ann.id, 1));
    rig.send(1, Request::Commit(commit));
    let outputs = rig.flush().after_commit;
    let [(9, response), (1, Response::Decided(Verdict::Committed(committed)))] = replies(&outputs)[..] else {
        panic!("{outputs:?}")
    };
    assert!(answer_in(response).fates == [(ann.id, Fate::CommitsAbove(at))] && *committed > at);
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
        for (_, number, txns) in questions(&outputs).into_iter().filter(|errand| errand.0 == connection) {
            let answer = answer(number, txns.into_iter().map(|txn| (txn, fate(rig, txn.number))).collect());
            let from = ReplyTo { caller: Caller { node: 1, connection }, id: 0 };
            rig.with(|shard, cx| shard.request(cx, from, answer, 0)).unwrap();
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

/// Answers the connection's errands, each for its first so many transactions. Returns the answers.
fn bring(rig: &mut Rig, connection: u64, outputs: &[Output], most: usize, fate: &Fate) -> Vec<Request> {
    let own = questions(outputs).into_iter().filter(|errand| errand.0 == connection);
    let fates = |txns: Vec<TxnId>| txns.into_iter().take(most).map(|txn| (txn, fate.clone())).collect();
    let answers = Vec::from_iter(own.map(|(_, number, txns)| answer(number, fates(txns))));
    answers.iter().for_each(|answer| call(rig, connection, answer.clone()));
    answers
}

fn wait_for_row(rig: &mut Rig, connection: u64, row: u64) {
    let keys = vec![(row.to_string().into(), Expect::Any)];
    let rival = Txn { lease_ms: 60_000, ..txn(100_000 * connection + row, 0) };
    let lock = rig.lock_request(rival, keys, in_line(Holding::Nothing));
    call(rig, connection, Request::Lock(lock));
}

#[test]
fn a_distant_courier_frees_thousands_of_rows_in_a_few_trips() {
    let (mut rig, bob, mut errands) = (with_silent_holders(8_000), 99, 0);
    wait_for_row(&mut rig, bob, 1);
    for _ in 0..4 {
        let (outputs, fate) = (rig.advance(400), Fate::Decided(rig.rollback(), vec![]));
        errands += bring(&mut rig, bob, &outputs, usize::MAX, &fate).len();
    }
    rig.advance(10);
    assert!(rig.locks() == 1 && errands <= 13, "{} locks after {errands} errands", rig.locks());
}

#[test]
fn a_courier_is_kept_while_it_answers() {
    let (mut rig, bob, cat) = (with_silent_holders(1), 98, 99);
    [bob, cat].into_iter().for_each(|rival| wait_for_row(&mut rig, rival, 1));
    let open = Fate::CommitsAbove(rig.timestamp());
    // For a second, these answer. Returns whether Bob and Cat were given errands.
    let mut second = |answering: &[u64]| {
        let mut given = Vec::new();
        for _ in 0..50 {
            let outputs = rig.advance(20);
            answering.iter().for_each(|&rival| _ = bring(&mut rig, rival, &outputs, 1, &open));
            given.extend(outputs);
        }
        [bob, cat].map(|rival| !errands_of(rival, &given).is_empty())
    };
    second(&[bob]);
    assert_eq!(second(&[bob]), [true, false]);
    second(&[]);
    assert_eq!(second(&[]), [true, true]);
    // He is the quicker, but has been late once.
    second(&[bob, cat]);
    assert_eq!(second(&[bob, cat]), [false, true]);
}

#[test]
fn copies_of_an_answer_earn_no_errands() {
    let (mut rig, bob) = (with_silent_holders(1_000), 99);
    read(&mut rig, bob, vec!["other".into()]);
    let (outputs, open) = (rig.advance(20), Fate::CommitsAbove(rig.timestamp()));
    let copy = bring(&mut rig, bob, &outputs, usize::MAX, &open).remove(0);
    assert!(errands_of(bob, &rig.advance(100)).len() > 64);
    rig.advance(1_000);
    call(&mut rig, bob, copy);
    assert!(errands_of(bob, &rig.advance(100)).len() <= 64);
}

#[test]
fn what_an_answer_had_no_room_for_is_asked_again_at_once() {
    let (mut rig, bob) = (with_silent_holders(200), 99);
    let fate = Fate::Decided(rig.rollback(), vec![]);
    read(&mut rig, bob, vec!["other".into()]);
    for _ in 0..20 {
        let outputs = rig.advance(10);
        bring(&mut rig, bob, &outputs, 10, &fate);
    }
    assert_eq!(rig.locks(), 0);
}

#[test]
fn an_answer_ends_once_it_has_many_values() {
    let mut rig = Rig::new();
    rig.map.slots[slot(b"elsewhere")] = 1;
    let txns = [1, 2, 3].map(|number| txn(number, 0));
    for txn in txns {
        rig.lock(txn, Expect::Any);
        rig.settle();
        let carried = vec![(1, vec![write("elsewhere", MAX_CARRIED_BYTES - 1_000)])];
        rig.send(1, Request::Commit(Commit { carried, ..rig.commit_request(txn, vec![], false) }));
        rig.settle();
    }
    rig.send(
        9,
        Request::Question { shard: 1, number: 7, since: Default::default(), txns: txns.map(|txn| txn.id).into() },
    );
    let answer = answer_in(&only_reply(&mut rig));
    assert_eq!((answer.number, answer.fates.len(), answer.values().count()), (7, 2, 2));
}

#[test]
fn a_batch_is_bounded_and_may_name_a_transaction_twice() {
    let (ann, unknown) = (txn(1, 1), txn(2, 0));
    let mut rig = Rig::with_holder(ann);
    let fate = Fate::Decided(Verdict::Committed(rig.timestamp()), vec![write(SEAT, 1)]);
    assert!(rig.refuses(answer(0, vec![(ann.id, fate.clone()); MAX_ASKED + 1])));
    assert!(rig.refuses(Request::Question {
        shard: 1,
        number: 0,
        since: Default::default(),
        txns: vec![unknown.id; MAX_ASKED + 1]
    }));
    // This is not Ann's primary.
    rig.send(
        9,
        Request::Question {
            shard: 1,
            number: 0,
            since: Default::default(),
            txns: vec![unknown.id, ann.id, unknown.id],
        },
    );
    let fates = answer_in(&only_reply(&mut rig)).fates;
    assert!(fates.len() == 2 && fates[0] == fates[1], "{fates:?}");
    rig.send(0, answer(0, vec![(ann.id, fate); 2]));
    rig.advance(10);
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
    let tickets = outputs.iter().filter_map(|output| match output {
        Output::Notice(to, notice) if let Some((META, Request::Stamp(ticket))) = notice.errand() => {
            Some((to.connection, ticket))
        }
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

#[test]
fn a_slow_courier_does_not_hold_up_another_callers_read() {
    let read_ms = |trip_steps: usize| {
        let (mut rig, bob, cat) = (with_silent_holders(2), 98, 99);
        wait_for_row(&mut rig, bob, 1);
        let mut carried = std::collections::VecDeque::new();
        // Bob has become the courier by the time that Cat reads. She would run her own errand at once.
        let answered = (0..400).find(|&step| {
            if step == 200 {
                read(&mut rig, cat, vec!["2".into()]);
            }
            let (outputs, open) = (rig.advance(10), Fate::CommitsAbove(rig.timestamp()));
            let is_answered = replies(&outputs).iter().any(|it| matches!(it, (99, Response::Values { .. })));
            bring(&mut rig, cat, &outputs, usize::MAX, &open);
            carried.push_back((outputs, open));
            if carried.len() > trip_steps {
                let (outputs, open) = carried.pop_front().unwrap();
                bring(&mut rig, bob, &outputs, usize::MAX, &open);
            }
            is_answered
        });
        (answered.expect("an answer") - 200) * 10
    };
    let [quick, slow] = [0, 45].map(read_ms);
    assert!(quick < 100, "{quick} ms");
    assert!(slow < 250, "the slow courier holds her up for {slow} ms");
}
