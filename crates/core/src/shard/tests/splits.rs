//! The seat moves to shard 2, or one of shard 1's keys does.

use super::*;
use crate::node::disk::LogEnd;

const CHILD: GroupId = 2;
const AFTER: Layout = 3;
const STAYS: Key = Key::from_static(b"stays");

impl Rig {
    fn send_under(&mut self, layout: Layout, id: u64, request: Request) {
        self.with(|shard, cx| shard.request(cx, reply_to(id), request, layout)).unwrap();
    }

    fn begin_split(&mut self) {
        self.map.plan_split(0, [slot(&SEAT)]);
        self.with(|shard, cx| shard.split(cx, CHILD, Bytes::new())).unwrap();
    }

    /// Once the split is applied. It leads, and has not heard from the oracle.
    fn child(&mut self) -> Rig {
        let (_, state) = self.shard.take_child(LogEnd::default()).expect("a child");
        let rows = Memory { entries: self.rows.entries.clone(), index: self.rows.index, ..Memory::default() };
        let shard = Shard::new(CHILD, TableTuning::default());
        let mut child = Rig { shard, rows, map: self.map.clone(), now: self.now, ..Rig::new() };
        child.shard.restore(&state.into_bytes()).unwrap();
        child.with(|shard, cx| shard.lead(cx));
        child
    }
}

fn write(key: Key, delta: Option<i64>) -> Mutation {
    Mutation { ttl: None, value: delta.is_none().then(|| key.clone()), key, delta, held: delta.is_none() }
}

#[test]
fn those_who_wait_for_a_moved_key_are_told_once_the_split_has_committed() {
    let mut rig = Rig::new();
    let lock = |rig: &mut Rig, number, keys: &[Key]| {
        let keys = keys.iter().map(|key| (key.clone(), Expect::Any)).collect();
        rig.send(number, Request::Lock(rig.lock_request(txn(number, 1), keys, in_line(Holding::Nothing))));
    };
    lock(&mut rig, 1, &[SEAT, STAYS]);
    lock(&mut rig, 2, &[SEAT]);
    lock(&mut rig, 3, &[STAYS]);
    rig.advance(10);
    rig.send(4, Request::Get(Get { at: rig.timestamp(), keys: vec![SEAT] }));
    rig.settle();
    rig.begin_split();
    let batch = rig.with(|shard, cx| shard.flush(cx)).unwrap();
    assert_eq!(replies(&batch.immediate), []);
    rig.apply(&batch.entry.unwrap());
    let moved = Response::Moved { layout: AFTER };
    assert_eq!(replies(&rig.settle()), [(2, &moved), (4, &moved)]);
    assert_eq!([&rig.child(), &rig].map(|it| it.shard.applied.table.totals().locks), [1, 1]);
}

#[test]
fn a_leader_that_has_not_split_takes_no_request_from_after_the_split() {
    let (mut rig, ann) = (Rig::new(), txn(1, 1));
    rig.lock(ann, Expect::Any);
    rig.advance(10);
    rig.map.plan_split(0, [slot(&SEAT)]);
    let verdict = Verdict::Committed(rig.timestamp());
    rig.send_under(AFTER, 1, Request::Resolve { txn: ann.id, verdict, carried: Some(Vec::new()) });
    assert!(matches!(only_reply(&mut rig), Response::NotLeader { .. }));
    assert_eq!(rig.shard.applied.table.totals().locks, 1);
}

#[test]
fn a_child_commits_only_above_its_parents_ceiling() {
    let mut rig = Rig::new();
    rig.send(1, Request::Get(Get { at: rig.timestamp(), keys: vec![SEAT] }));
    rig.settle();
    let ceiling = rig.shard.applied.header.read_ceiling;
    rig.begin_split();
    rig.settle();
    let mut child = rig.child();
    let writes = vec![Mutation { held: false, ..write(SEAT, None) }];
    child.send_under(AFTER, 1, Request::Commit(child.commit_request(txn(1, CHILD), writes, true)));
    assert!(matches!(only_reply(&mut child), Response::Decided(Verdict::Committed(at)) if at > ceiling));
}

#[test]
fn a_delta_that_was_prewritten_at_its_primary_stops_the_childs_readers() {
    let (mut rig, ann) = (Rig::new(), txn(1, 0));
    rig.send(1, Request::Lock(rig.lock_request(ann, Vec::new(), Wait::No)));
    rig.prewrite(ann, vec![write(SEAT, Some(5))]);
    rig.settle();
    rig.begin_split();
    rig.settle();
    let mut child = rig.child();
    child.advance(1_000);
    let at = child.timestamp();
    child.send_under(AFTER, 2, Request::Get(Get { at, keys: vec![SEAT] }));
    assert_eq!(replies(&child.advance(20)), []);
    child.send_under(AFTER, 0, Request::Resolve { txn: ann.id, verdict: Verdict::Committed(at), carried: None });
    assert_eq!(replies(&child.advance(20)), [(2, &Response::Values { at, values: vec![Some("5".into())] })]);
}

#[test]
fn a_primary_keeps_each_carried_value_until_the_owner_of_its_key_has_had_it() {
    let (mut rig, ann, moves) = (Rig::new(), txn(1, 0), Key::from("moves"));
    [&STAYS, &moves].iter().for_each(|key| rig.map.slots[slot(key)] = 1);
    rig.lock(ann, Expect::Any);
    rig.settle();
    let carried = vec![(1, vec![write(STAYS, None), write(moves.clone(), None)])];
    rig.send(1, Request::Commit(Commit { carried, ..rig.commit_request(ann, vec![], false) }));
    rig.settle();
    rig.map.plan_split(1, [slot(&moves)]);
    let values_for = |rig: &mut Rig, shard| {
        rig.send_under(AFTER, 1, couriers::question(ann.id, shard));
        let answer = couriers::answer_in(&only_reply(rig));
        Vec::from_iter(answer.values().map(|value| value.key.clone()))
    };
    assert_eq!(values_for(&mut rig, CHILD), [&moves]);
    rig.answer(vec![(ann.id, Status::Delivered(AFTER))]);
    rig.advance(10);
    rig.restart();
    assert_eq!([values_for(&mut rig, 1), values_for(&mut rig, CHILD)], [vec![], vec![moves]]);

    let asks_child = |output: &Output| matches!(output, Output::Group(CHILD, _, GroupMessage::Question(_)));
    assert!(rig.advance(5_000).iter().any(asks_child));
    let txns = vec![(ann.id, Status::Delivered(AFTER))];
    rig.with(|shard, cx| shard.message(cx, GroupMessage::Answer { from: CHILD, txns })).unwrap();
    rig.advance(10);
    assert_eq!(rig.shard.applied.carried.memory().total(), 0);
}

#[test]
fn a_repair_that_has_lost_a_split_logs_it_again_with_a_birth_that_loses_to_the_first() {
    let mut rig = Rig::new();
    rig.lock(txn(1, 1), Expect::Any);
    rig.settle();
    rig.map.plan_split(0, [slot(&SEAT)]);
    rig.map.layout = AFTER;
    rig.with(|shard, cx| shard.lead(&Context { risked: 1, ..*cx }));
    rig.settle();
    let at = LogEnd { index: 9, term: 4 };
    assert!(rig.shard.take_child(at).is_some());
    let mut logged = crate::format::body(&rig.shard.last_birth().unwrap().founders).unwrap();
    let founders: crate::node::Founders = logged.take().unwrap();
    assert_eq!(founders.start(at).term, LogEnd::FOUNDING.term);
    assert_eq!((rig.shard.applied.lineage.layout, rig.shard.applied.table.totals().locks), (AFTER, 0));
}

const BASKET: usize = 8_000;

impl Rig {
    /// With room for a basket in each row.
    fn prepare_hold(&mut self, txn: Txn, keys: &[Key]) {
        let locks = keys.iter().map(|key| (key.clone(), Expect::Any)).collect();
        self.send(1, Request::Lock(self.lock_request(txn, locks, Wait::No)));
        let (terms, writes, write_bytes) = (Terms::default(), keys.len() as _, (keys.len() * BASKET) as _);
        self.send(1, Request::Prepare(Prepare { txn, terms, rows: Vec::new(), writes, write_bytes, ttl_ms: 60_000 }));
    }

    /// The parent, which has restarted since, and the child.
    fn halves(mut self) -> [Rig; 2] {
        self.settle();
        self.begin_split();
        self.settle();
        let child = self.child();
        let charged = self.shard.applied.table.totals().memory.total();
        self.restart();
        assert_eq!(self.shard.applied.table.totals().memory.total(), charged);
        [self, child]
    }
}

#[test]
fn the_memory_for_a_holds_commit_is_charged_only_to_the_halves_that_have_its_keys() {
    for primary in [0, 1] {
        for (keys, expected) in [(&[SEAT][..], [false, true]), (&[STAYS], [true, false]), (&[SEAT, STAYS], [true; 2])] {
            let mut rig = Rig::new();
            rig.prepare_hold(txn(1, primary), keys);
            let is_charged = |half: Rig| half.shard.applied.table.totals().memory.total() > BASKET;
            assert_eq!(rig.halves().map(is_charged), expected, "{keys:?} of shard {primary}'s hold");
        }
    }
}

/// A known issue.
#[test]
#[should_panic(expected = "the child has a hold without keys")]
fn a_child_gets_only_the_holds_that_have_its_keys() {
    let (mut rig, ann) = (Rig::new(), txn(1, 1));
    rig.prepare_hold(ann, &[STAYS]);
    let [_, child] = rig.halves();
    assert!(child.shard.applied.table.get(ann.id).is_none(), "the child has a hold without keys");
}

/// A known issue.
#[test]
#[should_panic(expected = "the table is divided in one step")]
fn no_step_of_a_split_goes_through_the_whole_table() {
    const LOCKS: usize = 20_000;
    let mut rig = Rig::new();
    for number in 0..20 {
        let key = |row| Key::from([b"{", &SEAT[..], format!("}}{number}/{row}").as_bytes()].concat());
        let keys = (0..LOCKS / 20).map(|row| (key(row), Expect::Any)).collect();
        rig.send(1, Request::Lock(rig.lock_request(txn(number, 1), keys, Wait::No)));
        rig.settle();
    }
    assert_eq!(rig.shard.activity(rig.now).locks as usize, LOCKS);
    rig.begin_split();
    assert!(rig.shard.activity(rig.now).locks > 0, "the table is divided in one step");
}

/// A known issue.
#[test]
#[should_panic(expected = "the child's queue has its parent's key")]
fn a_child_keeps_only_its_own_part_of_the_expiry_queue() {
    use crate::shard::mvcc::expiry_queue::{Position, rows_in};
    let mut rig = Rig::new();
    let writes = vec![Mutation { held: false, ttl: Ttl::new(86_400), ..write(STAYS, None) }];
    rig.send(1, Request::Commit(rig.commit_request(txn(1, 0), writes, true)));
    let [parents, childs] = rig.halves().map(|mut half| {
        half.advance(30_000);
        let records = half.rows.entries.iter().filter(|((_, key), _)| Position::of(key).is_some());
        records.flat_map(|(_, versions)| rows_in(versions.last().unwrap()).unwrap()).count()
    });
    assert_eq!(parents, 1);
    assert!(childs == 0, "the child's queue has its parent's key");
}
