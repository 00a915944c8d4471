//! A transaction's calls on counters, in random order, against a map in which each takes effect at once, or not at
//! all if it is cancelled.

use crate::time::{MS, SECOND};
use crate::world::{Happening, Setup, TxnIndex, World};
use leasehold_coordinator::{Answer, Error, Op, Options};
use leasehold_proto::{Expect, Key, Value};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::{BTreeMap, BTreeSet};

const KEYS: [&str; 3] = ["a", "b", "{c}"];
const WAIT: u64 = SECOND;

#[derive(Clone, Default)]
struct Model {
    rows: BTreeMap<Key, Value>,
    held: BTreeSet<Key>,
    /// The rows whose shards may have a share for it.
    taken_from: BTreeSet<Key>,
}

impl Model {
    fn number(&self, key: &Key) -> i64 {
        self.rows.get(key).map_or(0, |value| String::from_utf8_lossy(value).parse().unwrap())
    }

    fn add(&mut self, key: Key, amount: i64) {
        let sum = self.number(&key) + amount;
        self.rows.insert(key, sum.to_string().into());
    }

    fn allows(&self, (key, expect): &(Key, Expect)) -> bool {
        match expect {
            Expect::Absent => !self.rows.contains_key(key),
            Expect::Equals(value) => self.rows.get(key) == Some(value),
            _ => true,
        }
    }

    fn answer(&mut self, op: Op) -> Result<Answer, Error> {
        Ok(match op {
            Op::Get(keys) => Answer::Values(keys.iter().map(|key| self.rows.get(key).cloned()).collect()),
            Op::Scan { limit, .. } => Answer::Rows(self.rows.clone().into_iter().take(limit).collect()),
            Op::Lock { keys, .. } => {
                if let Some((key, _)) = keys.iter().find(|wanted| !self.allows(wanted)) {
                    return Err(Error::Unexpected { key: key.clone() });
                }
                self.held.extend(keys.iter().map(|(key, _)| key.clone()));
                Answer::Values(keys.iter().map(|(key, _)| self.rows.get(key).cloned()).collect())
            }
            Op::SkipLocked { keys, limit } => {
                let free = keys.iter().filter(|offer| !self.held.contains(&offer.0) && self.allows(offer)).take(limit);
                let taken: Vec<_> = free.map(|(key, _)| (key.clone(), self.rows.get(key).cloned())).collect();
                self.held.extend(taken.iter().map(|(key, _)| key.clone()));
                Answer::Taken(taken)
            }
            Op::Take { key, amount, .. } if amount > 0 && self.number(&key) < amount as i64 => {
                return Err(Error::Insufficient { key });
            }
            Op::Take { key, amount, .. } => {
                self.taken_from.insert(key.clone());
                self.add(key, -(amount as i64));
                Answer::Done
            }
            _ => unreachable!("it is not drawn"),
        })
    }

    /// Often what the transaction sees, and often what is `committed`.
    fn expectation(&self, committed: &Model, key: &str, rng: &mut SmallRng) -> (Key, Expect) {
        let key = Key::copy_from_slice(key.as_bytes());
        let values = [self.rows.get(&key), self.rows.get(&key), committed.rows.get(&key), None];
        let expect = values.choose(rng).unwrap().map_or(Expect::Absent, |value| Expect::Equals(value.clone()));
        (key, if rng.random_ratio(1, 5) { Expect::Any } else { expect })
    }
}

fn run(world: &mut World, txn: TxnIndex, op: Op) -> Result<Answer, Error> {
    world.submit(txn, op);
    loop {
        if let Happening::Done(_, result) = world.next(world.now + 10 * SECOND).expect("an answer") {
            return result;
        }
    }
}

fn idle(world: &mut World, time: u64) {
    let end = world.now + time;
    while world.next(end).is_some() {}
}

/// At once, on its way, or when its answer is.
fn cancel(world: &mut World, txn: TxnIndex, op: Op, rng: &mut SmallRng) {
    world.cancel_at_answer(txn);
    world.submit(txn, op);
    idle(world, [0, rng.random_range(0..3 * MS), SECOND / 8].choose(rng).copied().unwrap());
    world.cancel(txn);
}

/// The keys that shards have locked, and those of which they have reserved something.
fn granted(world: &mut World) -> (BTreeSet<Key>, BTreeSet<Key>) {
    idle(world, SECOND / 8);
    let first = world.history.inspections.len();
    world.inspect();
    idle(world, 20 * MS);
    let locks = world.history.inspections[first..].iter().flat_map(|look| look.locks.as_ref().unwrap());
    let keys = |shares| locks.clone().filter(move |it| it.reserved.is_some() == shares).map(|it| it.key.clone());
    (keys(false).collect(), keys(true).collect())
}

#[test]
fn every_call_sees_the_transactions_own_deltas_alike() {
    let setup = Setup::default();
    let mut world = World::new(0, setup.clone(), setup.map(), false);
    let (app, mut committed) = (world.add_app(SECOND, true), Model::default());
    for seed in 0..1_500 {
        // The last one's verdict reaches its other shards.
        idle(&mut world, if seed == 0 { 2 * SECOND } else { SECOND / 8 });
        let (rng, mut steps) = (&mut SmallRng::seed_from_u64(seed), Vec::new());
        let (txn, mut model) = (world.begin(app, Options::default()), committed.clone());
        for _ in 0..rng.random_range(1..10) {
            let name = *KEYS.choose(rng).unwrap();
            let key = Key::from(name);
            let op = match rng.random_range(0..16) {
                0..4 => {
                    let amount = rng.random_range(-8..10);
                    steps.push(format!("add {amount} to {name}"));
                    model.add(key.clone(), amount);
                    world.add(txn, key, amount);
                    continue;
                }
                4 => {
                    let value = [None, Some("0"), Some("5"), Some("05"), Some("+3"), Some("-6")].choose(rng).unwrap();
                    steps.push(format!("put {value:?} in {name}"));
                    model.rows.remove(&key);
                    model.rows.extend(value.map(|value| (key.clone(), value.into())));
                    world.write(txn, key, value.map(Value::from));
                    continue;
                }
                5..9 => Op::Take { key, amount: rng.random_range(0..7), wait: WAIT },
                9 | 10 => Op::Get(KEYS.map(Key::from).into()),
                11 => Op::Scan {
                    start: Key::new(),
                    end: None,
                    limit: rng.random_range(1..4),
                    order: leasehold_proto::Order::Ascending,
                },
                12..15 => Op::Lock { keys: vec![model.expectation(&committed, name, rng)], wait: WAIT },
                _ => Op::SkipLocked { keys: KEYS.map(|key| model.expectation(&committed, key, rng)).into(), limit: 2 },
            };
            if rng.random_ratio(1, 4) {
                steps.push(format!("cancel {op:?}"));
                cancel(&mut world, txn, op, rng);
                let (held, shared) = granted(&mut world);
                assert!(held == model.held && shared.is_subset(&model.taken_from), "seed {seed}: {steps:#?}");
                continue;
            }
            steps.push(format!("{op:?}"));
            let expected = model.answer(op.clone());
            assert_eq!(run(&mut world, txn, op), expected, "seed {seed}, from {:?}: {steps:#?}", committed.rows);
        }
        run(&mut world, txn, Op::Commit { wait: WAIT }).unwrap();
        world.end(txn);
        committed.rows = model.rows;
    }
    world.judge();
    assert_eq!(world.findings.violations, []);
}
