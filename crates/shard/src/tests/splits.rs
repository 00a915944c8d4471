//! The seat moves to shard 2, or one of shard 1's keys does.

use super::*;
use leasehold_machine::position::LogEnd;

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
        let (_, newborn) = self.shard.take_child(LogEnd::default()).expect("a child");
        let rows = Memory { entries: self.rows.entries.clone(), index: self.rows.index, ..Memory::default() };
        let shard = Shard::new(CHILD, TableTuning::default());
        let mut child = Rig { shard, rows, map: self.map.clone(), now: self.now, ..Rig::new() };
        child.shard.restore(&newborn.checkpoint().into_bytes()).unwrap();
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
fn an_unsafe_recovery_that_has_lost_a_split_logs_it_again_with_a_birth_that_loses_to_the_first() {
    let mut rig = Rig::new();
    rig.lock(txn(1, 1), Expect::Any);
    rig.settle();
    rig.map.plan_split(0, [slot(&SEAT)]);
    rig.map.layout = AFTER;
    rig.with(|shard, cx| shard.lead(&Context { risked: 1, ..*cx }));
    rig.settle();
    let at = LogEnd { index: 9, term: 4 };
    assert!(rig.shard.take_child(at).is_some());
    let mut logged = leasehold_machine::format::body(&rig.shard.last_birth().unwrap().founders).unwrap();
    let founders: leasehold_machine::birth::Founders = logged.take().unwrap();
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
        self.send(
            1,
            Request::Prepare(Prepare {
                txn,
                terms,
                rows: Vec::new(),
                writes,
                write_bytes,
                ttl_ms: 60_000,
                publish: Default::default(),
                nets: Default::default(),
            }),
        );
    }

    /// The parent, which has restarted since, and the child.
    pub(super) fn halves(mut self) -> [Rig; 2] {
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

#[test]
fn a_child_gets_only_the_holds_that_have_its_keys() {
    let (mut rig, ann) = (Rig::new(), txn(1, 1));
    rig.prepare_hold(ann, &[STAYS]);
    let [_, child] = rig.halves();
    assert!(child.shard.applied.table.get(ann.id).is_none(), "the child has a hold without keys");
}

#[test]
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

#[test]
fn only_a_huge_table_puts_a_split_off_and_only_for_ten_seconds() {
    for (txns, is_put_off) in [(4, false), (40, true)] {
        let mut rig = Rig::new();
        for number in 0..txns {
            let key = |row| Key::from([&moved(number * 1_000 + row)[..], &[b'x'; 4_000]].concat());
            let keys = (0..1_000).map(|row| (key(row), Expect::Any)).collect();
            rig.send(1, Request::Lock(rig.lock_request(txn(number, 1), keys, Wait::No)));
            rig.settle();
        }
        let has_split = |rig: &Rig| rig.shard.leader.as_ref().unwrap().state().lineage.layout == AFTER;
        rig.begin_split();
        assert_eq!(has_split(&rig), !is_put_off, "{txns} transactions");
        rig.now += 10_000;
        rig.with(|shard, cx| shard.split(cx, CHILD, Bytes::new())).unwrap();
        assert!(has_split(&rig));
    }
}

#[test]
fn the_leader_its_applied_state_and_the_child_each_take_small_steps() {
    const LOCKS: usize = 80_000;
    let mut rig = Rig::new();
    for number in 0..80 {
        let keys = (0..1_000).map(|row| (moved(number * 1_000 + row), Expect::Any)).collect();
        rig.send(1, Request::Lock(rig.lock_request(txn(number, 1), keys, Wait::No)));
        rig.settle();
    }
    rig.begin_split();
    rig.settle();
    let (_, mut child) = rig.shard.take_child(LogEnd::default()).unwrap();
    let locks = |rig: &Rig, child: &Shard| {
        let states = [rig.shard.leader.as_ref().unwrap().state(), &rig.shard.applied, &child.applied];
        states.map(|state| state.table.totals().locks)
    };
    let mut before = [LOCKS, LOCKS, 0];
    while before != [0, 0, LOCKS] {
        let after = locks(&rig, &child);
        assert!(
            after != before && (0..3).all(|it| before[it].abs_diff(after[it]) < LOCKS / 2),
            "{before:?} to {after:?}"
        );
        before = after;
        _ = (rig.shard.divide_step(), child.divide_step());
    }
}

fn moved(number: u64) -> Key {
    format!("{{seat}}{number}").into()
}

impl Rig {
    /// Its table is divided at one transaction in a step.
    fn slow() -> Rig {
        let mut rig = Rig { shard: Shard::new(0, TableTuning { step_bytes: 512, ..Default::default() }), ..Rig::new() };
        rig.restart();
        rig.settle();
        (100..110).for_each(|number| rig.prepare_hold(txn(number, 1), &[moved(number)]));
        rig
    }

    fn keys_of(&self, txn: Txn) -> Option<Vec<Key>> {
        let locks = self.shard.applied.table.get(txn.id)?.locks.from(0);
        Some(locks.map(|(_, lock)| Key::copy_from_slice(&lock.key)).collect())
    }
}

#[test]
fn a_verdict_that_overtakes_the_division_writes_no_moved_row() {
    let (mut rig, [ann, bob]) = (Rig::slow(), [txn(1, 1), txn(2, 1)]);
    rig.send(1, Request::Lock(rig.lock_request(ann, vec![(SEAT, Expect::Any), (STAYS, Expect::Any)], Wait::No)));
    let blind = |key, delta| Mutation { held: false, ..write(key, delta) };
    rig.prewrite(bob, vec![blind("bob".into(), None), blind(moved(1), None), blind(moved(2), Some(5))]);
    rig.settle();
    rig.begin_split();
    rig.advance(10);
    assert!(rig.shard.applied.is_undivided(ann.id) && rig.shard.applied.is_undivided(bob.id));
    let decided = |values| Status::Decided(Verdict::Committed(rig.timestamp()), values);
    rig.answer(vec![(ann.id, decided(vec![write(SEAT, None), write(STAYS, None)])), (bob.id, decided(Vec::new()))]);
    rig.advance(10);
    let rows = rig.rows.entries.keys().filter(|(space, _)| *space == Space::Rows).map(|(_, key)| key.clone());
    assert_eq!(Vec::from_iter(rows), ["bob".into(), STAYS]);
}

#[test]
fn during_the_division_only_requests_that_may_meet_moved_keys_wait() {
    let mut rig = Rig::slow();
    rig.settle();
    rig.begin_split();
    rig.send_under(AFTER, 1, Request::Locks { prefix: Key::new(), limit: 100 });
    rig.send_under(AFTER, 2, Request::Lock(rig.lock_request(txn(1, 0), vec![(STAYS, Expect::Any)], Wait::No)));
    assert!(matches!(replies(&rig.advance(10))[..], [(2, Response::Granted(_))]));
    while rig.shard.divide_step() {}
    assert!(matches!(only_reply(&mut rig), Response::Locks(locks) if locks.len() == 1));
}

#[test]
fn a_checkpoint_during_the_division_has_all_of_it() {
    let (mut rig, ann) = (Rig::slow(), txn(1, 0));
    rig.prepare_hold(ann, &[SEAT, STAYS]);
    rig.prewrite(txn(2, 1), vec![write("sum".into(), Some(1)), write(moved(2), Some(1))]);
    rig.settle();
    rig.begin_split();
    rig.settle();
    let child = rig.child();
    assert!(rig.shard.applied.is_undivided(ann.id));
    rig.restart();
    assert_eq!([&rig, &child].map(|half| half.keys_of(ann)), [Some(vec![STAYS]), Some(vec![SEAT])]);
    assert_eq!([&rig, &child].map(|half| half.keys_of(txn(109, 1))), [None, Some(vec![moved(109)])]);
    let counters = |half: &Rig| ["sum".into(), moved(2)].map(|key| half.shard.applied.counters.get(&key).is_some());
    assert_eq!([&rig, &child].map(counters), [[true, false], [false, true]]);
}

/// What 1,000 holds of so many baskets are charged on one shard, and on the 16 that it becomes.
fn memory_across_four_doublings(baskets: u64) -> [usize; 2] {
    let mut first = Rig::new();
    for number in 0..1_000 {
        let keys = Vec::from_iter((0..baskets).map(|basket| Key::from(format!("{number}/{basket}"))));
        first.prepare_hold(Txn { lease_ms: 600_000, ..txn(number, 0) }, &keys);
    }
    first.settle();
    let (mut map, mut rigs) = (first.map.clone(), vec![first]);
    let memory = |rigs: &[Rig]| rigs.iter().map(|rig| rig.shard.applied.table.totals().memory.total()).sum();
    let before = memory(&rigs);
    for parent in [1, 2, 4, 8].into_iter().flat_map(|shards| 0..shards) {
        let (rig, id) = (&mut rigs[parent], map.layout);
        map.plan_split(rig.shard.id, Vec::from_iter(map.slots_of(rig.shard.id, id).iter().step_by(2)));
        rig.map = map.clone();
        while rig.shard.layout() <= id {
            rig.with(|shard, cx| shard.split(cx, id, Bytes::new())).unwrap();
            rig.now += 10_000;
            rig.settle();
        }
        map.layout += 1;
        let (_, shard) = rig.shard.take_child(LogEnd::default()).unwrap();
        let mut child = Rig { shard, map: map.clone(), now: rig.now, ..Rig::new() };
        for half in [rig, &mut child] {
            half.restart();
            half.advance(50);
        }
        rigs.push(child);
    }
    assert_eq!(rigs.iter().map(|rig| rig.shard.applied.table.totals().locks as u64).sum::<u64>(), 1_000 * baskets);
    [before, memory(&rigs)]
}

#[test]
fn after_four_doublings_a_hold_is_charged_only_where_it_has_keys_and_for_those() {
    for baskets in [1, 4] {
        let [before, after] = memory_across_four_doublings(baskets);
        // Each shard with a key has an entry for the hold, and keeps room for its resumer's.
        let entries = 1_000 * baskets as usize * 2 * table::TXN_BYTES;
        assert!((before..=before + entries).contains(&after), "{before} became {after}");
    }
}

#[test]
fn a_late_lock_takes_nothing_for_a_hold_that_has_given_its_key_back() {
    let ([mut rig, _], ann) = (Rig::new().halves(), txn(1, 1));
    let lock = Lock { seq: 1, ..rig.lock_request(ann, vec![(STAYS, Expect::Any)], Wait::No) };
    let (terms, rows) = Default::default();
    let prepare = Prepare {
        txn: ann,
        terms,
        rows,
        writes: 0,
        write_bytes: 0,
        ttl_ms: 60_000,
        publish: Default::default(),
        nets: Default::default(),
    };
    let release = Release { txn: ann, seq: 2, keys: vec![STAYS], shares: Vec::new(), unlock: None };
    for request in [Request::Lock(lock.clone()), Request::Release(release), Request::Prepare(prepare)] {
        rig.send_under(AFTER, 1, request);
        rig.advance(20);
    }
    assert_eq!(rig.keys_of(ann), Some(Vec::new()));
    rig.restart();
    rig.advance(6_000);
    rig.send_under(AFTER, 1, Request::Lock(lock));
    rig.advance(20);
    assert_ne!(rig.keys_of(ann), Some(vec![STAYS]));
}

#[test]
fn a_child_keeps_only_its_own_part_of_the_expiry_queue() {
    use crate::mvcc::expiry_queue::{Position, rows_in};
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

/// An open bug: journal/bugs/split-never-ends.md.
#[test]
#[should_panic(expected = "the child frees no lock yet")]
fn a_child_frees_locks_before_all_of_its_table_is_divided() {
    let mut rig = Rig::slow();
    rig.settle();
    rig.begin_split();
    rig.settle();
    let (_, child) = rig.shard.take_child(LogEnd::default()).unwrap();
    assert!(!child.is_inheriting(), "the child frees no lock yet");
}

/// A resumer unlocks some of its hold's keys, and commits after the split. Returns those that the parent counts as guards.
fn guards_after_a_split(held: &[Key], keys: Vec<Key>, overtakes: bool) -> Vec<Key> {
    let (mut rig, [hold, resumer]) = (Rig::slow(), [txn(1, 1), txn(2, 1)]);
    rig.prepare_hold(hold, held);
    let resumes = Some(Turn { hold: hold.id, number: 1, floor: Timestamp::NONE });
    let unlock = Some(Unlock { start_ts: rig.timestamp(), terms: Terms { resumes, ..Terms::default() } });
    rig.send(1, Request::Release(Release { txn: resumer, seq: 1, keys, shares: Vec::new(), unlock }));
    rig.settle();

    rig.begin_split();
    rig.advance(10);
    while !overtakes && rig.shard.divide_step() {}
    assert_eq!(rig.shard.leader.as_ref().unwrap().state().is_undivided(hold.id), overtakes);
    let at = rig.timestamp();
    rig.answer(vec![(resumer.id, Status::Decided(Verdict::Committed(at), Vec::new()))]);
    rig.advance(10);
    rig.settle();

    assert_eq!(rig.keys_of(hold), None);
    held.iter().filter(|key| rig.shard.applied.unwritten.last_commit(key) == at).cloned().collect()
}

#[test]
fn a_hold_keeps_its_guard_key_if_its_verdict_overtakes_a_division() {
    for overtakes in [false, true] {
        assert_eq!(guards_after_a_split(&[SEAT, STAYS], vec![SEAT], overtakes), [STAYS]);
    }
}

#[test]
fn a_key_that_the_last_resumer_unlocks_is_no_guard_key() {
    // Every other key moves. The larger hold takes several steps to clear.
    for count in [4, 40] {
        let key = |n: usize| Key::from(format!("{n:02}{{{}}}", ["seat", "stays"][n % 2]));
        let held = Vec::from_iter((0..count).map(key));
        for (choice, overtakes) in (1..16).flat_map(|choice| [(choice, false), (choice, true)]) {
            let is_unlocked = |n: &usize| choice >> (n * 4 / count) & 1 == 1;
            let unlocked = (0..count).filter(is_unlocked).map(key).collect();
            let kept = Vec::from_iter((0..count).filter(|n| n % 2 == 1 && !is_unlocked(n)).map(key));
            assert_eq!(guards_after_a_split(&held, unlocked, overtakes), kept, "{overtakes}");
        }
    }
}

#[test]
fn the_child_deletes_a_published_row_that_its_parent_owed() {
    let mut rig = Rig::owing_a_deletion();
    rig.begin_split();
    rig.flush();
    let mut child = rig.child();
    assert!(child.shows(&SEAT) && rig.shard.applied.debts.is_empty());
    child.advance(1_000);
    assert!(!child.shows(&SEAT));
}
