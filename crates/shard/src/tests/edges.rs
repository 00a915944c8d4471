//! Sizes and inputs that the simulator's coordinators never produce.

use super::*;
use leasehold_proto::limits::*;

/// A peer takes a frame apart in 4 million steps at most, and a number costs one for each byte.
const MOST_MESSAGE_BYTES: usize = 4_000_000;

fn open(rig: &mut Rig, txn: Txn, start_ts: Timestamp, keys: Vec<(Key, Expect)>) {
    rig.send(1, Request::Lock(Lock { start_ts, pinned: Pinned::Wholly, ..rig.lock_request(txn, keys, Wait::No) }));
}

#[test]
fn a_token_from_another_cluster_does_not_hide_later_commits() {
    let mut rig = Rig::new();
    let ahead = Timestamp::from_tick((rig.now + 30_000) * 1000);
    rig.send(1, Request::Rollback { txn: txn(7, 0).id, start_ts: ahead });
    let answer = only_reply(&mut rig);
    rig.commit(txn(1, 0), Some("ann"), true);
    rig.advance(10);
    let at = rig.timestamp();
    rig.advance(10);
    rig.send(1, Request::Get(Get { at, keys: vec![SEAT] }));
    assert_eq!(only_reply(&mut rig), Response::Values { at, values: vec![Some("ann".into())] });
    assert!(matches!(answer, Response::Invalid(_)), "{answer:?}");
}

#[test]
fn a_collected_deletion_does_not_hide_a_conflict() {
    let mut rig = Rig::new();
    rig.commit(txn(1, 0), Some("ann"), true);
    rig.advance(10);
    let (late, start_ts) = (txn(2, 0), rig.timestamp());
    rig.advance(10);
    rig.commit(txn(3, 0), None, true);
    rig.advance(10);
    // The record opens while a safe point that knows nothing of it is on its way.
    open(&mut rig, late, start_ts, Vec::new());
    let safe_point = rig.timestamp();
    rig.with(|shard, cx| {
        shard.message(cx, GroupMessage::Retain(leasehold_machine::retention::Retention::at(safe_point), Vec::new()))
    })
    .unwrap();
    rig.advance(10);
    rig.rows.entries.retain(|_, all| !leasehold_machine::rows::expired(&all[all.len() - 1], safe_point));

    let writes = vec![Mutation { key: SEAT, value: Some("lost update".into()), delta: None, held: false, ttl: None }];
    rig.send(1, Request::Commit(Commit { start_ts, ..rig.commit_request(late, writes, false) }));
    assert_eq!(only_reply(&mut rig), Response::TooOld);
}

#[test]
fn an_overloaded_shard_refuses_a_commit_that_would_begin_a_transaction() {
    let mut rig = Rig::new();
    rig.lock(txn(1, 0), Expect::Any);
    rig.settle();
    let commit = |rig: &mut Rig, txn: Txn, one_shot: bool| {
        let writes = vec![Mutation { key: SEAT, value: Some("ann".into()), delta: None, ttl: None, held: !one_shot }];
        let commit = rig.commit_request(txn, writes, one_shot);
        rig.with(|shard, cx| {
            shard.request(&Context { shed: Shed::ALL, ..*cx }, reply_to(1), Request::Commit(commit), 0)
        })
        .unwrap();
        let response = only_reply(rig);
        rig.advance(10);
        response
    };
    assert!(matches!(commit(&mut rig, txn(1, 0), false), Response::Decided(Verdict::Committed(_))));
    assert_eq!(commit(&mut rig, txn(2, 0), true), Response::Overloaded);
}

#[test]
fn a_lock_request_that_fills_a_frame_makes_no_entry_too_large_to_replicate() {
    let mut rig = Rig::new();
    let key = |number: usize| Key::from(format!("{number:0>MAX_KEY_BYTES$}"));
    let start_ts = rig.timestamp();
    open(&mut rig, txn(1, 0), start_ts, (0..200).map(|number| (key(number), Expect::Any)).collect());
    let most = MAX_FRAME_BYTES / (MAX_KEY_BYTES + 8);
    open(&mut rig, txn(2, 0), start_ts, (200..200 + most).map(|number| (key(number), Expect::Any)).collect());
    let batch = rig.with(|shard, cx| shard.flush(cx)).unwrap();
    let bytes = batch.entry.unwrap().len();
    assert!(bytes < MAX_FRAME_BYTES, "{bytes} bytes");
    assert!(matches!(replies(&batch.immediate)[..], [(_, Response::Invalid(_))]));
}

#[test]
fn nor_does_a_prewrite() {
    let mut rig = Rig::new();
    let value = Some(Value::from(vec![0; MAX_VALUE_BYTES - 100]));
    let write = |number: usize| Mutation {
        key: number.to_string().into(),
        value: value.clone(),
        delta: None,
        held: false,
        ttl: None,
    };
    for (number, rows) in [(1, 0..1), (2, 1..1 + MAX_FRAME_BYTES / MAX_VALUE_BYTES)] {
        rig.prewrite(txn(number, 1), rows.map(write).collect());
    }
    let batch = rig.with(|shard, cx| shard.flush(cx)).unwrap();
    let bytes = batch.entry.unwrap().len();
    assert!(bytes < MAX_FRAME_BYTES, "{bytes} bytes");
    assert!(matches!(replies(&batch.immediate)[..], [(2, Response::Invalid(_))]));
}

#[test]
fn watches_and_verdicts_of_a_storm_come_in_messages_that_a_peer_accepts() {
    const STORM: u64 = 200_000;
    let mut rig = Rig::new();
    let guest = |number| Txn { id: TxnId { coordinator: u64::MAX, number }, primary: 1, lease_ms: MIN_LEASE_MS };
    (0..STORM).for_each(|number| {
        rig.send(
            0,
            Request::Release(Release { txn: guest(number), seq: 1, keys: vec![], shares: Vec::new(), unlock: None }),
        )
    });
    let txns = (STORM..2 * STORM).map(|number| (guest(number).id, Need::Verdict)).collect();
    let question = Question { from: 1, route: Route::Leader, asked_at: 0, txns };
    rig.with(|shard, cx| shard.message(cx, GroupMessage::Question(question))).unwrap();
    rig.now += u64::from(MIN_LEASE_MS);

    let (mut watched, mut told) = (0, 0);
    for output in rig.advance(10) {
        let Output::Group(1, _, message) = output else { continue };
        let bytes = leasehold_machine::format::encode(&message).len();
        assert!(bytes < MOST_MESSAGE_BYTES, "{bytes} bytes");
        match message {
            GroupMessage::Question(Question { txns, .. }) => watched += txns.len() as u64,
            GroupMessage::Answer { txns, .. } => told += txns.len() as u64,
            _ => {}
        }
    }
    assert_eq!((watched, told), (STORM, STORM));
}

#[test]
fn so_do_the_probes_of_many_waits_for_many_holders() {
    let mut rig = Rig::new();
    let stranger = |number| Txn { id: TxnId { coordinator: u64::MAX, number }, ..txn(0, 1) };
    let keys: Vec<_> = (0..4_000).map(|number| (Key::from(format!("seat{number}")), Expect::Any)).collect();
    let asked = keys.chunks(1).chain(std::iter::repeat_n(&keys[..], 100));
    for (number, keys) in (0..).zip(asked) {
        wait_holding(&mut rig, stranger(number), keys);
    }
    rig.advance(110);
    let txns = (4_000..4_100).map(|number| stranger(number).id);
    let starts = txns.map(|txn| Probe::Start(leasehold_machine::probe::WaitId { txn, seq: 1, shard: 0 })).collect();
    rig.with(|shard, cx| shard.message(cx, GroupMessage::Probes(starts))).unwrap();
    let sizes: Vec<_> =
        probes(rig.advance(250)).map(|probes| leasehold_machine::format::encode(&probes).len()).collect();
    assert!(sizes.len() > 50 && sizes.iter().all(|&bytes| bytes < MOST_MESSAGE_BYTES), "{sizes:?}");
}

#[test]
fn a_long_queue_costs_no_more_probes_than_a_short_one() {
    let [short, long] = [3, 3_000].map(|waiters| {
        let mut rig = Rig::new();
        (0..=waiters).for_each(|number| wait_holding(&mut rig, txn(number, 1), &[(SEAT, Expect::Any)]));
        assert_eq!(probes(rig.settle()).flatten().count() as u64, waiters);
        probes(rig.advance(2_000)).flatten().count()
    });
    assert!(long == short && (1..=20).contains(&long), "{short} and {long}");
}

fn wait_holding(rig: &mut Rig, txn: Txn, keys: &[(Key, Expect)]) {
    rig.send(0, Request::Lock(rig.lock_request(txn, keys.into(), in_line(Holding::Earlier(0)))));
}

fn probes(outputs: Vec<Output>) -> impl Iterator<Item = Vec<Probe>> {
    outputs.into_iter().filter_map(|output| match output {
        Output::Group(_, _, GroupMessage::Probes(probes)) => Some(probes),
        _ => None,
    })
}

#[test]
fn a_lock_that_was_parked_is_not_granted_once_its_caller_has_gone() {
    let mut rig = Rig::new();
    open(&mut rig, txn(1, 0), Timestamp(1), Vec::new());
    rig.settle();
    // Its lease is overdue when the leader wakes from a stall, and a follower's copy of a heartbeat then saves it.
    let arrived = rig.now + 4_000;
    rig.now += 5_100;
    let lock = rig.lock_request(txn(1, 0), vec![(SEAT, Expect::Any)], in_line(Holding::Nothing));
    rig.send(1, Request::Lock(Lock { seq: 2, open: None, start_ts: Timestamp(1), pinned: Pinned::Wholly, ..lock }));
    rig.with(|shard, cx| shard.disconnected(cx, reply_to(1).caller)).unwrap();
    let beat = Heartbeat { coordinator: 1, reading: arrived, numbers: vec![1], ..Heartbeat::default() };
    rig.with(|shard, cx| shard.heartbeat(cx, reply_to(0), beat, arrived)).unwrap();
    rig.advance(400);
    let Activity { open, locks, .. } = rig.shard.activity(rig.now);
    assert_eq!((open, locks), (1, 0));
}

#[test]
fn a_heartbeat_that_lists_a_lease_in_doubt_still_brings_a_reading() {
    let mut rig = Rig::new();
    open(&mut rig, txn(1, 0), Timestamp(1), Vec::new());
    rig.settle();
    rig.now += 9_000;
    let beat = Heartbeat { coordinator: 1, reading: rig.now, numbers: vec![1], ..Heartbeat::default() };
    rig.send(2, Request::Heartbeat(beat));
    assert_eq!(only_reply(&mut rig), Response::Noted);
}

#[test]
fn a_refused_first_lock_stays_refused_in_the_replicas_next_term() {
    let mut rig = Rig::new();
    let copy = Request::Lock(rig.lock_request(txn(1, 0), vec![(SEAT, Expect::Equals("ann".into()))], Wait::Never));
    rig.send(1, copy.clone());
    assert_eq!(only_reply(&mut rig), Response::Unexpected { key: SEAT });
    rig.commit(txn(2, 0), Some("ann"), true);
    rig.advance(10);
    rig.restart();
    rig.send(1, copy);
    assert_eq!((only_reply(&mut rig), rig.shard.applied.table.totals().locks), (Response::LockLost, 0));
}

#[test]
fn a_refusal_is_remembered_however_many_follow_it() {
    for coordinators in [1, 60_000] {
        let mut rig = Rig::new();
        let first_lock = |rig: &Rig, coordinator, number| {
            let txn = Txn { id: TxnId { coordinator, number }, ..txn(0, 0) };
            Request::Lock(rig.lock_request(txn, vec![(SEAT, Expect::Equals("ann".into()))], Wait::Never))
        };
        let slow = first_lock(&rig, 2, 1);
        let copy = first_lock(&rig, 1, 1);
        rig.send(1, copy.clone());
        assert_eq!(only_reply(&mut rig), Response::Unexpected { key: SEAT });
        for round in 0..60 {
            for number in round * 1_000..(round + 1) * 1_000 {
                let other = first_lock(&rig, 10 + number % coordinators, number);
                rig.send(1, other);
            }
            rig.settle();
            rig.advance(10);
        }
        rig.commit(txn(2, 0), Some("ann"), true);
        rig.advance(10);
        rig.send(1, copy);
        assert_eq!((only_reply(&mut rig), rig.shard.applied.table.totals().locks), (Response::Stale, 0));

        // Another coordinator's request may be as old, unless there are too many to tell apart.
        let next = if coordinators == 1 { slow } else { first_lock(&rig, 1, 3) };
        rig.send(1, next);
        assert!(matches!(only_reply(&mut rig), Response::Granted(_)));
    }
}

#[test]
fn a_slow_request_opens_a_record_only_if_no_verdict_of_its_own_can_have_been_collected() {
    let opens = |takes_ms, collected_until_ms: u64| {
        let mut rig = Rig::new();
        rig.advance(20_000);
        let (ann, sent_at) = (Txn { lease_ms: 60_000, ..txn(1, 0) }, rig.now);
        let lock = Lock { start_ts: Timestamp::NONE, ..rig.lock_request(ann, vec![(SEAT, Expect::Any)], Wait::No) };
        rig.advance(takes_ms);
        let safe_point = Timestamp::from_tick((sent_at - 10_000 + collected_until_ms) * 1_000);
        let retain = GroupMessage::Retain(leasehold_machine::retention::Retention::at(safe_point), Vec::new());
        rig.with(|shard, cx| shard.message(cx, retain)).unwrap();
        rig.settle();
        rig.send(1, Request::Lock(lock));
        only_reply(&mut rig) != Response::Stale
    };
    assert_eq!([opens(12_000, 0), opens(14_000, 0), opens(12_000, 11_000)], [true, false, false]);
}

#[test]
fn a_reading_well_ahead_of_the_clock_opens_no_record_and_turns_nobody_else_away() {
    for (ahead, opens) in [(600, true), (601, false), (86_400_000, false), (1 << 32, true)] {
        let mut rig = Rig::new();
        let mut lock = |number, ahead: u64| {
            let txn = Txn { lease_ms: 3_000, ..txn(number, 0) };
            let open = Some(Open { reading: rig.now + ahead, ..Open::default() });
            let lock = Lock { open, ..rig.lock_request(txn, vec![(SEAT, Expect::Any)], Wait::No) };
            rig.send(1, Request::Lock(lock));
            only_reply(&mut rig)
        };
        assert_eq!(lock(1, ahead) != Response::Stale, opens, "{ahead} ms ahead");
        assert!(opens || matches!(lock(2, 0), Response::Granted(_)));
    }
}

#[test]
fn no_lasting_record_has_the_key_of_a_row_that_was_deleted_before_its_ttl_ended() {
    let stays = |ttl| {
        let mut rig = Rig::new();
        for (number, value, ttl) in [(1, Some("ann".into()), ttl), (2, None, None)] {
            let writes = vec![Mutation { key: SEAT, value, ttl, delta: None, held: false }];
            rig.send(number, Request::Commit(rig.commit_request(txn(number, 0), writes, true)));
            assert!(matches!(only_reply(&mut rig), Response::Decided(Verdict::Committed(_))));
            rig.advance(100);
        }
        rig.advance(2 * rig.map.history_ms);
        // A purge takes only what has been replaced, or is marked to expire.
        let records = rig.rows.entries.iter().filter(|((space, _), _)| *space == Space::Verdicts);
        records.filter_map(|(_, versions)| versions.last()).any(|record| {
            leasehold_machine::rows::header(record).unwrap().0 & leasehold_machine::rows::EXPIRES == 0
                && record.windows(SEAT.len()).any(|bytes| bytes == SEAT)
        })
    };
    assert!(!stays(None) && !stays(Ttl::new(60)));
    assert!(!stays(Ttl::new(86_400)), "the deleted key stays");
}
