//! The calls that coordinators make on a sale night, each at the time at which it would come. Nobody waits for a row.

use leasehold_proto::*;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::{BTreeMap, BTreeSet};

const COORDINATORS: u64 = 20;
const LEASE_MS: u32 = 5_000;
/// From a call to the next of the same transaction.
const STEP_MS: u64 = 5;

pub const ACCOUNT_BYTES: usize = 500;

#[derive(Clone, Copy)]
enum Step {
    Prewrite,
    Commit,
    Decline,
    Resolve,
    Detach,
}

struct Plan {
    txn: Txn,
    /// By shard.
    locked: BTreeMap<GroupId, Vec<Mutation>>,
    receipt: Mutation,
}

pub struct Night {
    map: ClusterMap,
    rng: SmallRng,
    count: u64,
    due: BTreeMap<LeaseTime, Vec<(Step, Plan)>>,
    /// What the heartbeats list, by coordinator and shard, each from when on.
    open: BTreeMap<(u64, GroupId), BTreeMap<u64, LeaseTime>>,
    verdicts: BTreeMap<u64, Verdict>,
    /// For each shard, encoded. A call's id is its transaction's number.
    pub calls: Vec<Vec<(u64, Vec<u8>)>>,
}

pub fn timestamp(now: LeaseTime) -> Timestamp {
    Timestamp::from_tick(now * 1_000 / 16 * 16)
}

fn put(key: String, bytes: usize, held: bool) -> Mutation {
    Mutation {
        key: key.into(),
        value: Some(Value::from_static(&[7; ACCOUNT_BYTES][..bytes])),
        delta: None,
        held,
        ttl: None,
    }
}

impl Night {
    pub fn new(map: ClusterMap) -> Night {
        let (rng, calls) = (SmallRng::seed_from_u64(1), vec![Vec::new(); map.shards.len()]);
        Night { map, rng, count: 0, due: BTreeMap::new(), open: BTreeMap::new(), verdicts: BTreeMap::new(), calls }
    }

    fn call(&mut self, shard: GroupId, id: u64, request: Request) {
        self.calls[shard as usize].push((id, postcard::to_stdvec(&request).expect("it is written to memory")));
    }

    fn seats(&mut self, count: u64) -> Vec<String> {
        // About as uneven as Zipf's law with a skew of 0.7.
        let show = ((self.rng.random::<f64>().powf(3.3) * 10_000.0) as u32).wrapping_mul(0x9e37_79b1);
        let first = self.count * 15_485_863 % (1 << 22) * 4;
        (first..first + count).map(|seat| format!("bench/seat/0000001/{{{show:08x}}}/{seat:06x}")).collect()
    }

    pub fn arrive(&mut self, now: LeaseTime) {
        self.count += 1;
        let (number, party) = (self.count, self.rng.random_range(1..=4));
        let row = |table| put(format!("bench/{table}/{:08x}", number * 15_485_863 % (1 << 32)), ACCOUNT_BYTES, true);
        let receipt = |bytes| put(format!("bench/order/00000001/0001/{number:08x}"), bytes, false);
        match self.rng.random_range(0..100) {
            0..60 => {
                let seats = self.seats(party).into_iter().map(|seat| put(seat, 16, true));
                let holds = if self.rng.random_bool(0.03) { 6_000..15_000 } else { 400..2_300 };
                let next = if self.rng.random_bool(0.1) { Step::Decline } else { Step::Prewrite };
                let plan = self.lock(now, seats.chain([row("account")]).collect(), receipt(300));
                self.due.entry(now + self.rng.random_range(holds)).or_default().push((next, plan));
            }
            60..85 => {
                let plan = self.lock(now, vec![row("account"), row("merchant")], receipt(200));
                self.due.entry(now + STEP_MS).or_default().push((Step::Prewrite, plan));
            }
            _ => {
                let seat = self.seats(1).remove(0);
                let block = &seat[..seat.len() - 2];
                let (start, end) = (Key::from(block.to_owned()), Some(format!("{block}~").into()));
                let shard = self.map.shard_of(&start);
                self.call(
                    shard,
                    number,
                    Request::Scan(Scan { at: Timestamp::NONE, start, end, limit: 1_000, order: Order::Ascending }),
                );
            }
        }
    }

    /// Two seats and an order, for up to an hour.
    pub fn hold(&mut self, now: LeaseTime) {
        self.count += 1;
        let order = put(format!("bench-holds/order/{:016x}", self.count), 300, true);
        let rows = self.seats(2).into_iter().map(|seat| put(seat, 16, true)).chain([order.clone()]).collect();
        let plan = self.lock(now, rows, order);
        self.due.entry(now + STEP_MS).or_default().push((Step::Detach, plan));
    }

    fn lock(&mut self, now: LeaseTime, rows: Vec<Mutation>, receipt: Mutation) -> Plan {
        let coordinator = u64::MAX - self.rng.random_range(0..COORDINATORS);
        let (id, primary) = (TxnId { coordinator, number: self.count }, self.map.shard_of(&rows[0].key));
        let mut plan = Plan { txn: Txn { id, primary, lease_ms: LEASE_MS }, locked: BTreeMap::new(), receipt };
        rows.into_iter().for_each(|row| plan.locked.entry(self.map.shard_of(&row.key)).or_default().push(row));
        for (&shard, rows) in &plan.locked {
            let address = Some(([127, 0, 0, 1], 40_000).into());
            let open = Open { reading: now, name: "bench-12".into(), address, max_hold_ms: None };
            let wanted = |it: &Mutation| (it.key.clone(), if has_tag(&it.key) { Expect::Absent } else { Expect::Any });
            let lock = Lock {
                txn: plan.txn,
                seq: 1,
                open: (shard == primary).then_some(open),
                start_ts: Timestamp::NONE,
                pinned: Pinned::No,
                keys: rows.iter().map(wanted).collect(),
                wait: Wait::No,
                yielding: plan.locked.len() > 1,
                terms: Terms::default(),
            };
            self.call(shard, id.number, Request::Lock(lock));
            let listed_from = now + if shard == primary { 0 } else { 3_000 };
            self.open.entry((coordinator, shard)).or_default().insert(id.number, listed_from);
        }
        plan
    }

    pub fn answered(&mut self, id: u64, response: &Response) {
        use Response::*;
        match *response {
            Decided(verdict @ (Verdict::Committed(_) | Verdict::RolledBack { reason: AbortReason::Requested, .. })) => {
                self.verdicts.insert(id, verdict);
            }
            Granted(_) | Prewritten { .. } | Rows { .. } | Done => {}
            Renewed { ref ended } if ended.is_empty() => {}
            _ => panic!("call {id} was answered with {response:?}"),
        }
    }

    /// Makes the calls that are due in this millisecond.
    pub fn go_on(&mut self, now: LeaseTime) {
        for (step, plan) in self.due.remove(&now).unwrap_or_default() {
            if let Some(next) = self.take(now, step, &plan) {
                self.due.entry(now + STEP_MS).or_default().push((next, plan));
            }
        }
        if now.is_multiple_of(1_000 / COORDINATORS) {
            let coordinator = u64::MAX - now % 1_000 / (1_000 / COORDINATORS);
            for shard in 0..self.map.shards.len() as GroupId {
                let open = self.open.entry((coordinator, shard)).or_default().iter();
                let numbers = open.filter(|(_, from)| **from <= now).map(|(&number, _)| number).collect();
                let beat = Heartbeat { coordinator, reading: now, numbers, ..Heartbeat::default() };
                self.call(shard, u64::MAX, Request::Heartbeat(beat));
            }
        }
    }

    fn take(&mut self, now: LeaseTime, step: Step, &Plan { txn, ref locked, ref receipt }: &Plan) -> Option<Step> {
        let (id, start_ts, terms) = (txn.id.number, timestamp(now - 1), Terms::default());
        let receipts = self.map.shard_of(&receipt.key);
        let others = BTreeSet::from_iter(locked.keys().copied().chain([receipts]).filter(|&it| it != txn.primary));
        if !matches!(step, Step::Prewrite) {
            locked.keys().for_each(|&it| _ = self.open.entry((txn.id.coordinator, it)).or_default().remove(&id));
        }
        match step {
            Step::Prewrite if receipts != txn.primary => {
                self.call(
                    receipts,
                    id,
                    Request::Prewrite(Prewrite { txn, terms, start_ts, writes: vec![receipt.clone()] }),
                );
                return Some(Step::Commit);
            }
            Step::Prewrite | Step::Commit => {
                self.open.entry((txn.id.coordinator, txn.primary)).or_default().remove(&id);
                let mut carried = locked.clone();
                let mut writes = carried.remove(&txn.primary).unwrap_or_default();
                writes.extend((receipts == txn.primary).then(|| receipt.clone()));
                let (carried, others) = (carried.into_iter().collect(), others.into_iter().collect());
                let (min_commit, patience_ms) = (timestamp(now), 1_000);
                let commit = Commit {
                    txn,
                    start_ts,
                    min_commit,
                    writes,
                    carried,
                    patience_ms,
                    others,
                    one_shot: false,
                    packed: None,
                };
                self.call(txn.primary, id, Request::Commit(commit));
            }
            Step::Decline => self.call(txn.primary, id, Request::Rollback { txn: txn.id, start_ts }),
            Step::Resolve => {
                let verdict = self.verdicts.remove(&id).expect("its primary has answered");
                for shard in others {
                    self.open.entry((txn.id.coordinator, shard)).or_default().remove(&id);
                    let carried = match (verdict, locked.get(&shard)) {
                        (Verdict::Committed(_), implicit_prepares) => implicit_prepares.cloned().unwrap_or_default(),
                        (_, Some(_)) => Vec::new(),
                        (_, None) => continue,
                    };
                    self.call(shard, 0, Request::Resolve { txn: txn.id, verdict, carried: Some(carried) });
                }
                return None;
            }
            Step::Detach => {
                let (ttl_ms, saved) = (self.rng.random_range(1_000..3_600_000), Bytes::from_static(&[7; 560]));
                for (&shard, rows) in locked {
                    let (writes, write_bytes) = (rows.len() as u32, rows.iter().map(|it| it.bytes() as u32).sum());
                    let prepare = Prepare {
                        txn,
                        terms,
                        rows: Vec::new(),
                        writes,
                        write_bytes,
                        ttl_ms,
                        publish: Default::default(),
                        nets: Default::default(),
                    };
                    self.call(shard, id, Request::Prepare(prepare));
                }
                let detach = Detach {
                    txn,
                    seq: 2,
                    reading: now,
                    ttl_ms,
                    start_ts,
                    part: 0,
                    saved,
                    secret: Some(1),
                    published: Default::default(),
                };
                self.call(txn.primary, id, Request::Detach(detach));
                return None;
            }
        }
        Some(Step::Resolve)
    }
}
