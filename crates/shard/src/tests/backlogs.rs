//! What piles up in an outage is worked off in short steps.

use super::*;

const PILE: u64 = 5_000;
/// Lookups, answers or expiries.
const STEP: usize = 300;

impl Rig {
    fn beat(&mut self, connection: u64, id: u64, coordinator: u64, numbers: Vec<u64>) {
        let from = ReplyTo { caller: Caller { node: 1, connection }, id };
        let beat = Heartbeat { coordinator, reading: self.now, numbers, ..Heartbeat::default() };
        self.with(|shard, cx| shard.heartbeat(cx, from, beat, cx.now)).unwrap();
    }

    fn first_lock(&mut self, number: u64, start_ts: Timestamp) {
        let open = Some(Open { reading: self.now, ..Open::default() });
        let keys = vec![(Key::from(number.to_string()), Expect::Any)];
        let (txn, terms) = (txn(number, 0), Terms::default());
        let lock =
            Lock { txn, seq: 1, open, start_ts, pinned: Pinned::No, keys, wait: Wait::No, yielding: false, terms };
        self.send(number, Request::Lock(lock));
    }

    /// What each flush sends until the shard is idle. None of them, nor what came before, looks up much.
    fn steps(&mut self) -> Vec<Vec<Output>> {
        let mut steps = Vec::new();
        loop {
            let batch = self.flush();
            assert!(self.rows.lookups.take() <= 2 * STEP, "in step {}", steps.len());
            steps.push(Vec::from_iter(batch.immediate.into_iter().chain(batch.after_commit)));
            if !batch.more {
                return steps;
            }
        }
    }
}

#[test]
fn heartbeats_that_list_many_unknown_transactions_are_looked_up_once_and_hold_nobody_up() {
    let mut rig = Rig::new();
    rig.lock(txn(7, 0), Expect::Any);
    rig.settle();
    rig.commit(txn(7, 0), Some("ann"), false);
    let Response::Decided(commit @ Verdict::Committed(_)) = only_reply(&mut rig) else { panic!("it is refused") };
    for (id, connection) in (10..16).flat_map(|id| [1, 2, 3].map(|connection| (id, connection))) {
        rig.beat(connection, id, 1, Vec::from_iter(1..=PILE));
    }
    rig.beat(4, 99, 2, vec![1]);
    let steps = rig.steps();
    assert!(matches!(replies(&steps[1])[..], [(99, Response::Renewed { .. })]), "another coordinator goes between");
    assert!(steps.len() < 50, "only the latest is looked up");
    let last = replies(steps.last().unwrap());
    assert_eq!(last.len(), 3, "each copy is answered");
    for reply in last {
        let (15, Response::Renewed { ended }) = reply else { panic!("{reply:?}") };
        let mut numbers = Vec::from_iter(ended.iter().map(|(txn, _)| txn.number));
        numbers.sort();
        assert_eq!(numbers, Vec::from_iter(1..=PILE));
        let real = ended.iter().filter(|(_, verdict)| !actions::verdict::is_stand_in(*verdict));
        assert_eq!(Vec::from_iter(real), [&(txn(7, 0).id, commit)]);
    }
}

#[test]
fn a_heartbeat_is_told_that_a_transaction_has_no_record() {
    let mut rig = Rig::new();
    rig.lock(txn(1, 0), Expect::Any);
    rig.settle();
    rig.beat(1, 10, txn(1, 0).id.coordinator, vec![1, 2]);
    let outputs = Vec::from_iter(rig.steps().into_iter().flatten());
    let [(10, Response::Renewed { ended })] = &replies(&outputs)[..] else { panic!("{outputs:?}") };
    assert!(
        matches!(ended[..], [(id, Verdict::RolledBack { reason: AbortReason::NeverOpened, .. })] if id.number == 2)
    );
}

#[test]
fn first_locks_that_waited_for_the_oracle_are_served_in_steps_and_a_commit_passes_them() {
    let mut rig = Rig::new();
    rig.lock(txn(1, 0), Expect::Any);
    rig.settle();
    let start_ts = rig.timestamp();
    rig.send(2, Request::Get(Get { at: Timestamp::NONE, keys: vec![SEAT] }));
    rig.flush();
    rig.now += 150;
    (10..10 + PILE).for_each(|number| rig.first_lock(number, Timestamp::NONE));
    let (txn, min_commit) = (txn(1, 0), Timestamp::NONE);
    let (writes, carried, others) = Default::default();
    let commit =
        Commit { txn, start_ts, min_commit, writes, carried, patience_ms: 200, others, one_shot: false, packed: None };
    rig.send(1, Request::Commit(commit));
    let ticket = rig.flush().oracle_ticket.unwrap();
    rig.rows.lookups.take();
    rig.with(|shard, cx| shard.oracle_answered(cx, ticket, Timestamp::from_tick(cx.micros))).unwrap();
    let steps = rig.steps();
    assert!(replies(&steps[0]).iter().any(|it| matches!(it, (1, Response::Decided(Verdict::Committed(_))))));
    let granted = steps.iter().flat_map(|step| replies(step)).filter(|(_, it)| matches!(it, Response::Granted(_)));
    assert_eq!(granted.count() as u64, PILE);
}

#[test]
fn leases_that_end_together_expire_in_steps() {
    let mut rig = Rig::new();
    (1..=PILE).for_each(|number| rig.first_lock(number, rig.timestamp()));
    rig.advance(4_900);
    rig.rows.lookups.take();
    rig.now += 110;
    rig.with(|shard, cx| shard.tick(cx)).unwrap();
    let ended = |step: &Vec<Output>| step.iter().filter(|it| matches!(it, Output::Ended { .. })).count();
    let ended = Vec::from_iter(rig.steps().iter().map(ended));
    assert!(ended.iter().all(|&count| count <= STEP), "{ended:?}");
    assert_eq!(ended.iter().sum::<usize>() as u64, PILE);
}

#[test]
fn large_requests_that_wait_are_bounded_in_bytes_and_leave_room_for_small_ones() {
    let mut rig = Rig::new();
    let get = |keys| Request::Get(Get { at: Timestamp::NONE, keys });
    for _ in 0..2 {
        // A megabyte each, and the oracle has not answered yet.
        (1..=200).for_each(|id| rig.send(id, get(vec![Key::from(vec![1; 4_000]); 256])));
        rig.send(999, get(vec![SEAT]));
        let answered = Vec::from_iter(replies(&rig.settle()).into_iter().map(|(id, _)| id));
        assert!((60..=66).contains(&answered.len()) && answered.contains(&999), "{answered:?}");
    }
}

#[test]
fn so_are_small_reads_that_wait_for_many_writers() {
    let (mut rig, writers) = (Rig::new(), (1..=2_000).map(|number| txn(number, 1)));
    let add = Mutation { key: SEAT, value: None, delta: Some(1), held: false, ttl: None };
    writers.clone().for_each(|writer| rig.prewrite(writer, vec![add.clone()]));
    rig.advance(10);
    (1..=2_000).for_each(|id| rig.send(id, Request::Get(Get { at: rig.timestamp(), keys: vec![SEAT] })));
    let verdict = Verdict::RolledBack { reason: AbortReason::Requested, floor: rig.timestamp() };
    writers.for_each(|writer| rig.resolve(writer, verdict, None));
    let answered = replies(&rig.settle()).iter().filter(|(_, it)| matches!(it, Response::Values { .. })).count();
    assert!((500..1_500).contains(&answered), "{answered}");
}

#[test]
fn the_feeds_pages_are_cut_to_a_slow_link_and_take_turns_on_it() {
    let (mut rig, value) = (Rig::new(), &*"x".repeat(10_000).leak());
    let mut txns = Vec::new();
    for writer in (1..=100).map(|number| txn(number, 0)) {
        rig.commit(writer, Some(value), true);
        let Response::Decided(Verdict::Committed(at)) = only_reply(&mut rig) else { panic!("it is refused") };
        txns.push((at, writer.id));
        rig.advance(10);
    }
    rig.page_bytes = LARGE_BYTES;
    let (ranges, page) = (Ranges(vec![(Key::new(), None)]), limits::CHUNK_BYTES as u32);
    rig.send(1, Request::ListWrites(ListWrites { txns, ranges, page, resume: None, prefetched: None }));
    assert_eq!(only_reply(&mut rig).large_read(), Some(7 * 10_004));
}
