//! What a shard's work costs, counted in messages and log entries. The simulator checks the promises.

mod attempts;
mod backlogs;
mod cold_rows;
mod counters;
mod couriers;
mod deadlocks;
mod edges;
mod feed;
mod frozen;
mod grace;
mod implicit_prepares;
mod lapses;
mod large;
mod lines;
mod many_holds;
mod published;
mod questions;
mod splits;
mod upkeep;
mod version_1;

use super::*;
use leasehold_machine::inquiry::Need;
use leasehold_machine::inquiry::{Question, Status};
use leasehold_machine::probe::Probe;
use leasehold_machine::rows::{Put, Rows, Space};
use leasehold_proto::shed::Shed;
use std::collections::BTreeMap;

#[derive(Default)]
struct Memory {
    /// Each key's versions, oldest first.
    entries: BTreeMap<(Space, Bytes), Vec<Bytes>>,
    index: u64,
    lookups: std::cell::Cell<usize>,
    /// How long each waits for the disk.
    lookup_micros: u64,
    /// The keys that other threads were to read, and what those hold until they have.
    read_ahead: std::cell::RefCell<Vec<Key>>,
    reading: std::sync::Weak<()>,
}

impl Memory {
    /// How many rows have a version. Verdicts and the change feed's records do not count.
    fn keys(&self) -> usize {
        self.entries.keys().filter(|(space, _)| *space == Space::Rows).count()
    }
}

impl Rows for Memory {
    fn get(&self, space: Space, key: &[u8], at: Timestamp) -> Result<Option<Bytes>> {
        self.lookups.update(|count| count + 1);
        let mut versions = self.entries.get(&(space, Bytes::copy_from_slice(key))).into_iter().flatten();
        Ok(versions.rfind(|value| space.version(value) <= at).cloned())
    }

    fn scan(
        &self,
        space: Space,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result {
        let inside = |(of, key): &(Space, Bytes)| *of == space && key >= start && end.is_none_or(|end| key < end);
        self.entries.iter().filter(|(key, _)| inside(key)).all(|((_, key), all)| visit(key, &all[all.len() - 1]));
        Ok(())
    }

    fn waited(&self) -> u64 {
        self.lookups.get() as u64 * self.lookup_micros
    }

    fn read_ahead(&self, keys: Vec<Key>) -> std::sync::Weak<()> {
        self.read_ahead.borrow_mut().extend(keys);
        self.reading.clone()
    }

    fn visible(&self) -> u64 {
        self.index
    }
}

/// Shard 0, which has every key, as the only replica of its group. Shard 1 is somebody's primary.
struct Rig {
    shard: Shard,
    rows: Memory,
    map: ClusterMap,
    now: LeaseTime,
    entries: usize,
    /// In one entry.
    most_puts: usize,
    page_bytes: usize,
    has_unread_notes: bool,
    first_unread: Option<LeaseTime>,
    lagging: Vec<GroupId>,
}

const SEAT: Key = Key::from_static(b"seat");

fn txn(number: u64, primary: GroupId) -> Txn {
    Txn { id: TxnId { coordinator: 1, number }, primary, lease_ms: 5_000 }
}

fn in_line(holding: Holding) -> Wait {
    Wait::InLine { holding, within_ms: 30_000, place: None }
}

fn reply_to(id: u64) -> ReplyTo {
    ReplyTo { caller: Caller { node: 1, connection: 1 }, id }
}

fn replies(outputs: &[Output]) -> Vec<(u64, &Response)> {
    outputs
        .iter()
        .filter_map(|output| if let Output::Reply(to, r) = output { Some((to.id, r)) } else { None })
        .collect()
}

fn only_reply(rig: &mut Rig) -> Response {
    let outputs = rig.settle();
    let [(_, response)] = replies(&outputs)[..] else { panic!("{outputs:?}") };
    response.clone()
}

/// What shard 1 is asked.
fn asked(outputs: &[Output]) -> Vec<(Route, TxnId, Need)> {
    let questions = outputs.iter().filter_map(|output| match output {
        Output::Group(1, _, GroupMessage::Question(question)) => Some(question),
        _ => None,
    });
    questions.flat_map(|it| it.txns.iter().map(|&(txn, need)| (it.route, txn, need))).collect()
}

impl Rig {
    /// From shard 1.
    fn answer(&mut self, txns: Vec<(TxnId, Status)>) {
        self.with(|shard, cx| shard.message(cx, GroupMessage::Answer { from: 1, txns })).unwrap();
    }

    fn new() -> Rig {
        let mut map = ClusterMap::new(1, vec![("a:1".to_string(), String::new())], 2, 1, 600_000).unwrap();
        map.slots.fill(0);
        let mut rig = Rig {
            shard: Shard::new(0, TableTuning::default()),
            rows: Memory::default(),
            map,
            now: 1_000_000,
            entries: 0,
            most_puts: 0,
            page_bytes: limits::CHUNK_BYTES,
            has_unread_notes: false,
            first_unread: None,
            lagging: Vec::new(),
        };
        rig.with(|shard, cx| shard.lead(cx));
        rig.settle();
        rig
    }

    fn with<T>(&mut self, step: impl FnOnce(&mut Shard, &Context) -> T) -> T {
        let (now, next_index) = (self.now, self.rows.index + 1);
        let cx = Context {
            now,
            micros: now * 1000,
            next_index,
            rows: &self.rows,
            map: &self.map,
            shed: Shed::NONE,
            page_bytes: self.page_bytes,
            followers_free: usize::MAX,
            fullness: Default::default(),
            collected: 0,
            follows_outage: false,
            has_unread_notes: self.has_unread_notes,
            first_unread: self.first_unread,
            issued: self.timestamp(),
            term: 1,
            risked: 0,
            lagging: &self.lagging,
            old_restore: OldRestore::None,
        };
        step(&mut self.shard, &cx)
    }

    /// One flush, whose entry is committed at once.
    fn flush(&mut self) -> Batch {
        let batch = self.with(|shard, cx| shard.flush(cx)).unwrap();
        batch.entry.iter().for_each(|entry| self.apply(entry));
        batch
    }

    fn apply(&mut self, entry: &[u8]) {
        let mut puts = WriteBatch::default();
        self.shard.apply(entry, &mut puts).unwrap();
        self.most_puts = self.most_puts.max(puts.len());
        puts.iter()
            .map(Put::from)
            .for_each(|put| self.rows.entries.entry((put.space, put.key)).or_default().push(put.value));
        self.rows.index += 1;
        self.entries += 1;
    }

    /// A new leader, which has only a checkpoint of the old one.
    fn restart(&mut self) {
        let checkpoint = self.shard.checkpoint().into_bytes();
        self.shard.restore(&checkpoint).unwrap();
        self.with(|shard, cx| shard.lead(cx));
    }

    /// Commits, and answers for the oracle, until the shard is idle, and returns what it sent.
    fn settle(&mut self) -> Vec<Output> {
        let mut outputs = Vec::new();
        loop {
            let batch = self.flush();
            outputs.extend(batch.immediate.into_iter().chain(batch.after_commit));
            if let Some(ticket) = batch.oracle_ticket {
                self.now += 1;
                self.with(|shard, cx| shard.oracle_answered(cx, ticket, Timestamp::from_tick(cx.micros))).unwrap();
            } else if !batch.more && batch.entry.is_none() {
                return outputs;
            }
        }
    }

    fn send(&mut self, id: u64, request: Request) {
        self.with(|shard, cx| shard.request(cx, reply_to(id), request, 0)).unwrap();
    }

    /// A transaction's first request, which opens its record if this is its primary.
    fn lock_request(&self, txn: Txn, keys: Vec<(Key, Expect)>, wait: Wait) -> Lock {
        let open = (txn.primary == 0).then(|| Open { reading: self.now, ..Open::default() });
        let (start_ts, terms) = (self.timestamp(), Terms::default());
        Lock { txn, seq: 1, open, start_ts, pinned: Pinned::No, keys, wait, yielding: false, terms }
    }

    fn lock(&mut self, txn: Txn, expect: Expect) {
        let lock = self.lock_request(txn, vec![(SEAT, expect)], in_line(Holding::Nothing));
        self.send(txn.id.number, Request::Lock(lock));
    }

    fn prewrite(&mut self, txn: Txn, writes: Vec<Mutation>) {
        let prewrite = Prewrite { terms: Terms::default(), txn, start_ts: self.timestamp(), writes };
        self.send(txn.id.number, Request::Prewrite(prewrite));
    }

    fn resolve(&mut self, txn: Txn, verdict: Verdict, carried: Option<Vec<Mutation>>) {
        self.send(0, Request::Resolve { txn: txn.id, verdict, carried });
    }

    fn commit_request(&self, txn: Txn, writes: Vec<Mutation>, one_shot: bool) -> Commit {
        let (start_ts, min_commit) = (self.timestamp(), Timestamp::NONE);
        Commit {
            txn,
            start_ts,
            min_commit,
            writes,
            carried: vec![],
            patience_ms: 0,
            others: vec![],
            one_shot,
            packed: None,
        }
    }

    fn commit(&mut self, txn: Txn, value: Option<&'static str>, one_shot: bool) {
        let writes =
            vec![Mutation { ttl: None, key: SEAT, value: value.map(Value::from), delta: None, held: !one_shot }];
        self.send(txn.id.number, Request::Commit(self.commit_request(txn, writes, one_shot)));
    }

    fn timestamp(&self) -> Timestamp {
        Timestamp::from_tick(self.now * 1000)
    }

    fn advance(&mut self, ms: u64) -> Vec<Output> {
        let mut outputs = Vec::new();
        for _ in 0..ms / TICK_MS {
            self.now += TICK_MS;
            self.with(|shard, cx| shard.tick(cx)).unwrap();
            outputs.extend(self.settle());
        }
        outputs
    }
}

#[test]
fn a_sale_turns_a_thousand_buyers_away_in_one_entry() {
    let mut rig = Rig::new();
    (1..=1001).for_each(|buyer| rig.lock(txn(buyer, 0), Expect::Absent));
    rig.settle();
    let before = rig.entries;
    rig.commit(txn(1, 0), Some("ann"), false);
    let outputs = rig.settle();
    let refused = replies(&outputs).iter().filter(|(_, reply)| matches!(reply, Response::Unexpected { .. })).count();
    assert_eq!((refused, rig.entries - before), (1000, 1));
}

#[test]
fn a_thousand_waiters_cost_one_watch_and_the_first_gets_the_row() {
    let mut rig = Rig::new();
    let holder = txn(1, 1);
    rig.lock(holder, Expect::Any);
    (2..=1001).for_each(|buyer| rig.lock(txn(buyer, 0), Expect::Any));
    assert_eq!(asked(&rig.advance(200)), [(Route::Leader, holder.id, Need::Verdict)]);

    let before = rig.entries;
    let verdict = Verdict::RolledBack { reason: AbortReason::Expired, floor: rig.timestamp() };
    rig.answer(vec![(holder.id, Status::Decided(verdict, vec![]))]);
    assert!(matches!(replies(&rig.settle())[..], [(2, Response::Granted(_))]));
    assert_eq!(rig.entries - before, 1);
}

#[test]
fn a_coordinator_hears_once_that_its_prewrite_is_awaited_whoever_came_first() {
    for waiter_first in [true, false] {
        let (mut rig, holder) = (Rig::new(), txn(1, 1));
        let awaited = |rig: &mut Rig| {
            rig.settle().iter().filter(|output| matches!(output, Output::Notice(_, Notice::Awaited { .. }))).count()
        };
        rig.lock(holder, Expect::Any);
        if waiter_first {
            rig.lock(txn(2, 0), Expect::Any);
        }
        rig.prewrite(holder, vec![Mutation { key: SEAT, value: None, delta: None, held: true, ttl: None }]);
        assert_eq!(awaited(&mut rig), usize::from(waiter_first));
        (3..9).for_each(|id| rig.send(id, Request::Get(Get { at: Timestamp::NONE, keys: vec![SEAT] })));
        assert_eq!(awaited(&mut rig), usize::from(!waiter_first));
    }
}

#[test]
fn renewals_take_ten_entries_a_second_however_many_heartbeats_come() {
    let mut rig = Rig::new();
    rig.lock(txn(1, 0), Expect::Any);
    rig.settle();
    let before = rig.entries;
    for _ in 0..1000 {
        rig.send(
            9,
            Request::Heartbeat(Heartbeat {
                coordinator: 1,
                reading: rig.now,
                numbers: vec![1],
                ..Heartbeat::default()
            }),
        );
        rig.advance(10);
    }
    assert!((90..=101).contains(&(rig.entries - before)), "{} entries in 10 s", rig.entries - before);
    rig.commit(txn(1, 0), Some("ann"), false);
    assert!(replies(&rig.settle()).iter().any(|reply| matches!(reply, (1, Response::Decided(Verdict::Committed(_))))));
}

#[test]
fn every_snapshot_sees_its_own_version_after_a_restore() {
    let mut rig = Rig::new();
    let mut expected = vec![(rig.timestamp(), None)];
    for (number, value) in (1..).zip([Some("a"), Some("b"), None, None, Some("c"), None]) {
        rig.commit(txn(number, 0), value, true);
        rig.advance(10);
        expected.push((rig.timestamp(), value.map(Value::from)));
    }
    rig.restart();
    for (at, value) in expected {
        rig.send(1, Request::Get(Get { at, keys: vec![SEAT] }));
        rig.send(2, Request::Scan(Scan { at, start: Key::new(), end: None, limit: 1, order: Order::Ascending }));
        let rows = Response::Rows {
            at,
            rows: value.iter().map(|value| (SEAT, value.clone())).collect(),
            ttls: Vec::new(),
            resume: None,
        };
        assert_eq!(replies(&rig.settle()), [(1, &Response::Values { at, values: vec![value] }), (2, &rows)]);
    }
}

#[test]
fn a_lease_ends_where_its_last_renewal_put_it_even_after_a_restore() {
    let expired_after = |beat: fn(LeaseTime) -> Heartbeat| {
        let mut rig = Rig::new();
        let opened = rig.now;
        rig.lock(txn(1, 0), Expect::Any);
        rig.advance(3_000);
        rig.send(9, Request::Heartbeat(beat(rig.now)));
        rig.advance(200);
        rig.restart();
        while !rig.advance(100).iter().any(|output| matches!(output, Output::Ended { .. })) {}
        assert_eq!(rig.shard.applied.table.totals().memory.total(), 0, "nothing is left behind");
        (rig.now - opened) / 1_000
    };
    const NONE: Heartbeat = Heartbeat { coordinator: 1, reading: 0, numbers: vec![], capped: vec![], noted: vec![] };
    assert_eq!(expired_after(|reading| Heartbeat { reading, numbers: vec![2], ..NONE }), 5);
    assert_eq!(expired_after(|reading| Heartbeat { reading, numbers: vec![1], ..NONE }), 8);
    assert_eq!(expired_after(|reading| Heartbeat { reading, capped: vec![(reading - 2_000, vec![1])], ..NONE }), 6);
}

#[test]
fn a_hot_row_costs_one_entry_for_each_commit_however_its_waiters_arrive() {
    let mut rig = Rig::new();
    (1..=2).for_each(|number| rig.lock(txn(number, 0), Expect::Any));
    rig.advance(10);
    let before = rig.entries;
    for holder in 1..=20 {
        rig.lock(txn(holder + 2, 0), Expect::Any);
        rig.settle();
        rig.commit(txn(holder, 0), Some("ann"), false);
        assert_eq!(replies(&rig.settle()).len(), 3, "queued, decided and granted");
        rig.now += 1;
    }
    assert_eq!(rig.entries - before, 20);
}
