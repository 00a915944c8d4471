//! Draws the steps of one transaction. Between them the kinds use every operation of a coordinator.

use super::mix::{Mix, pick};
use crate::time::{MS, Micros, SECOND};
use leasehold_coordinator::{HoldHandle, Op, Options, Token};
use leasehold_proto::{Expect, Key, Nonce, Order, Request, Timestamp, Value};
use rand::seq::IndexedRandom;
use rand::{Rng, rngs::SmallRng};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Locks rows if they are as expected, holds them, and writes them.
    Checkout,
    /// Locks and writes, with no hold.
    Payment,
    /// Two lock calls, which can deadlock.
    TwoCalls,
    /// Locks keys that it does not write, and then reads and writes others. It may have read beforehand.
    Guarded,
    /// Locks the first free group, unlocks some keys, and locks more.
    Basket,
    /// Gives up on some rows, and asks for them again.
    Insistent,
    BestAvailable,
    /// Reads and writes without locks.
    Optimistic,
    Blind,
    Reader,
    /// Reads at a timestamp from a while ago.
    Historian,
    /// Asks about another transaction.
    Inquirer,
    /// Detaches a checkout, or resumes one that another has detached.
    Webhook,
    /// Lists a shard's held keys, or aborts another transaction.
    Operator,
    /// Any steps in any order.
    Erratic,
    /// Locks, reads other rows, and after a while locks and writes more. Only some shapes draw it.
    Browsing,
    /// Takes from counters and adds to them, beside a lock or not. Only one shape draws it.
    Counting,
    /// Names snapshots, and reads them. Only one shape draws it.
    Archivist,
    /// Reads a few rows and writes one of them or none, at the same moment as others. Only one shape draws it.
    OnCall,
    /// One of the [sales](super::shows) of a show. Only one shape draws it.
    Sale,
    /// Has to do with a [basket that publishes](super::baskets). Only one shape draws it.
    Shopper,
    /// A sale of standing tickets whose number changes, or its rival. Only one shape draws it.
    Resizing,
}

impl Kind {
    pub const ALL: [Kind; 15] = {
        use Kind::*;
        [
            Checkout,
            Payment,
            TwoCalls,
            Guarded,
            Basket,
            Insistent,
            BestAvailable,
            Optimistic,
            Blind,
            Reader,
            Historian,
            Inquirer,
            Webhook,
            Operator,
            Erratic,
        ]
    };
}

#[derive(Clone, Debug)]
pub enum Action {
    Run(Op),
    /// Cancels the operation if it takes longer than this.
    Impatiently(Op, Micros),
    Write(Key),
    Add(Key, i64),
    /// Writes most of the keys that the transaction holds.
    WriteHeld,
    Sleep(Micros),
    /// Sleeps until the next multiple of this time.
    Meet(Micros),
    /// The coordinator forgets the transaction, and tells nobody.
    Lose,
    /// Drops the transaction, and goes on at once in a new one.
    Begin,
    /// The same, in one that resumes what this worker has last detached.
    Resume,
    Basket(super::baskets::Step),
    /// Like `Lose`, in place of cancelling the operation before it.
    Crash,
}

/// What workers have learned, for later transactions to use.
#[derive(Default)]
pub struct Gossip {
    pub values: FxHashMap<Key, Value>,
    pub tokens: Vec<Token>,
    pub handles: Vec<HoldHandle>,
    pub timestamps: Vec<Timestamp>,
    pub named: Vec<String>,
    pub published: Vec<Key>,
}

pub struct Planner<'a> {
    pub rng: &'a mut SmallRng,
    pub mix: &'a Mix,
    pub keys: &'a [Key],
    pub gossip: &'a Gossip,
}

impl Planner<'_> {
    pub fn plan(&mut self) -> (Options, VecDeque<Action>) {
        use Action::*;
        let lease_ms = if self.rng.random_ratio(1, 20) { 2_500 } else { self.mix.lease_ms };
        let mut options = Options { lease_ms, pinned: self.rng.random_ratio(1, 10), ..Options::default() };
        options.max_hold_ms = self.rng.random_ratio(1, 15).then(|| pick(self.rng, &[30, 300, 3_000]));
        options.serializable = self.mix.listing && self.rng.random();
        let mut steps = match pick(self.rng, &self.mix.kinds) {
            Kind::Checkout => vec![self.lock(0.5), self.hold(), WriteHeld, self.write(), self.finish()],
            Kind::Payment => vec![self.lock(0.0), WriteHeld, self.finish()],
            Kind::TwoCalls => vec![self.lock(0.1), self.hold(), self.lock(0.1), WriteHeld, self.finish()],
            Kind::Guarded => {
                let before = if self.rng.random_ratio(1, 3) { vec![self.read(), self.nap()] } else { Vec::new() };
                let guard = if self.rng.random_ratio(1, 5) { self.skip_locked() } else { self.lock(0.0) };
                [before, vec![guard, self.read(), self.nap(), self.write(), self.finish()]].concat()
            }
            Kind::Basket => {
                let first = vec![self.lock_first(), if self.rng.random() { WriteHeld } else { self.nap() }];
                let more = if self.rng.random() { self.lock_first() } else { self.lock(0.1) };
                [first, self.unlock(), vec![self.hold(), more, self.read(), WriteHeld, self.finish()]].concat()
            }
            Kind::Browsing => {
                vec![self.lock(0.0), self.read(), self.hold(), self.lock(0.0), WriteHeld, self.write(), self.finish()]
            }
            Kind::Counting => {
                let first = if self.rng.random() { self.lock(0.0) } else { self.count() };
                let hold = if self.rng.random() { self.hold() } else { self.count() };
                vec![first, self.count(), hold, WriteHeld, self.finish()]
            }
            Kind::Insistent => {
                let op = Op::Lock { keys: self.expectations(0.0), wait: self.wait() };
                let impatient = Impatiently(op.clone(), self.rng.random_range(0..5 * MS));
                vec![Run(Op::Token), impatient, Run(op), self.hold(), WriteHeld, self.finish()]
            }
            Kind::BestAvailable => vec![self.skip_locked(), self.hold(), WriteHeld, self.finish()],
            Kind::Optimistic => vec![self.read(), self.nap(), self.write(), self.write(), self.finish()],
            Kind::Blind => vec![self.write(), self.write(), self.finish()],
            Kind::Reader => vec![self.read(), self.hold(), self.read(), self.read()],
            Kind::Historian => {
                options.start_ts = self.gossip.timestamps.choose(self.rng).copied().unwrap_or_default();
                vec![self.read(), self.read()]
            }
            Kind::Archivist => return (options, self.archivist().into()),
            Kind::Resizing => self.resizing(&mut options),
            Kind::Sale => self.sale(&mut options),
            Kind::Shopper => self.shopper(&mut options),
            Kind::OnCall => {
                options.serializable = true;
                self.on_call()
            }
            Kind::Inquirer => self.inquiry().into_iter().collect(),
            Kind::Webhook => {
                // Some are taken for repeats of each other.
                let attempt = self.rng.random_range(0..12);
                let steps = self.webhook();
                let resumes = matches!(steps[0], Run(Op::Resume(_)) | Impatiently(Op::Resume(_), _));
                options.nonce = (resumes && attempt < 3).then_some(Nonce { random: 7, attempt });
                options.serializable &=
                    !steps.iter().any(|it| matches!(it, Run(Op::Detach { .. }) | Impatiently(Op::Detach { .. }, _)));
                return (options, steps.into());
            }
            Kind::Operator => vec![self.operation()],
            Kind::Erratic => {
                let count = self.rng.random_range(1..8);
                let mut steps: Vec<_> = (0..count).map(|_| self.anything()).collect();
                steps.push(self.finish());
                steps
            }
        };
        if steps.len() > 2 && self.rng.random_ratio(1, 8) {
            steps.insert(self.rng.random_range(0..steps.len()), Run(Op::Token));
        }
        (options, steps.into())
    }

    /// Handles are tried again and again, so resumers race. The old owner tries to go on too.
    fn webhook(&mut self) -> Vec<Action> {
        let handles = &self.gossip.handles;
        let recent = &handles[handles.len().saturating_sub(pick(self.rng, &[1, 1, 4]))..];
        let handle = recent.choose(self.rng).filter(|_| self.rng.random_ratio(2, 3)).copied();
        let (is_first, ttl) = (handle.is_none(), pick(self.rng, &[50 * MS, SECOND, 4 * SECOND]));
        // What the first owner has read guards the blind writes of the others.
        let mut steps = match (handle, self.rng.random_range(0..6)) {
            (Some(handle), 0) => return vec![self.run(Op::Extend { handle, ttl })],
            (Some(handle), 1..3) => vec![self.run(Op::Resume(handle)), self.write()],
            (Some(handle), _) => vec![self.run(Op::Resume(handle))],
            (None, 0..3) => vec![self.lock(0.2), Action::WriteHeld],
            (None, _) => vec![self.lock(0.2), self.read(), Action::WriteHeld],
        };
        steps.extend((0..self.rng.random_range(0..3)).map(|_| self.anything()).collect::<Vec<_>>());
        let unlocks = self.rng.random_ratio(1, 3);
        if unlocks {
            steps.extend(self.unlock());
            steps.extend(self.rng.random_ratio(1, 3).then(|| self.anything()));
        }
        if is_first || self.rng.random_ratio(if unlocks { 3 } else { 1 }, 4) {
            let detach = Op::Detach { ttl, secret: self.rng.random(), wait: self.wait(), publish: Default::default() };
            steps.extend([self.hold(), self.run(detach)]);
        }
        // A resumer that fails leaves the hold to the next.
        match self.rng.random_range(0..8) {
            0 => return steps.into_iter().chain([Action::WriteHeld, self.run(Op::GiveBack)]).collect(),
            1 => return steps.into_iter().chain([self.finish()]).collect(),
            2 => {
                let commit = Action::Impatiently(Op::Commit { wait: 0 }, self.rng.random_range(0..2 * MS));
                return steps.into_iter().chain([Action::WriteHeld, self.write(), commit]).collect();
            }
            _ => {}
        }
        steps.extend([self.hold(), Action::WriteHeld, self.finish()]);
        steps
    }

    fn operation(&mut self) -> Action {
        let group = self.rng.random_range(0..self.mix.setup.shards);
        let targets = [
            self.gossip.tokens.last().map(|it| (it.txn, it.primary)),
            self.gossip.handles.last().map(|it| (it.txn, it.primary)),
            None,
        ];
        Action::Run(match pick(self.rng, &targets) {
            Some((txn, primary)) => {
                Op::Raw { group: pick(self.rng, &[primary, group]), layout: 0, request: Request::Abort { txn } }
            }
            None => {
                Op::Raw { group, layout: 0, request: Request::Held { start: Key::new(), end: None, limit: u32::MAX } }
            }
        })
    }

    pub(super) fn anything(&mut self) -> Action {
        if self.mix.counting && self.rng.random() {
            return self.count();
        }
        match self.rng.random_range(0..10) {
            0..3 => self.lock(0.2),
            3 if self.rng.random() => self.lock_first(),
            3 => self.skip_locked(),
            4 | 5 => self.read(),
            6 => self.write(),
            7 => Action::WriteHeld,
            8 => self.hold(),
            _ => Action::Run(Op::StartTs),
        }
    }

    fn run(&mut self, op: Op) -> Action {
        if self.rng.random_ratio(1, 25) {
            return Action::Impatiently(op, self.rng.random_range(0..SECOND) >> self.rng.random_range(0..10));
        }
        Action::Run(op)
    }

    fn keys(&mut self) -> Vec<Key> {
        let count = pick(self.rng, &[1, 1, 2, 2, 3, 5]);
        self.keys.choose_multiple(self.rng, count).cloned().collect()
    }

    /// `choosy` is the chance that a key must have a certain value.
    fn expectations(&mut self, choosy: f64) -> Vec<(Key, Expect)> {
        let keys = self.keys();
        let expect = |key: Key| {
            let expected = match self.gossip.values.get(&key) {
                _ if !self.rng.random_bool(choosy) => Expect::Any,
                Some(value) if self.rng.random_ratio(4, 5) => Expect::Equals(value.clone()),
                _ => Expect::Absent,
            };
            (key, expected)
        };
        keys.into_iter().map(expect).collect()
    }

    fn wait(&mut self) -> Micros {
        pick(self.rng, &[0, 20 * MS, 500 * MS, 3 * SECOND, 3 * SECOND, 8 * SECOND])
    }

    fn lock(&mut self, choosy: f64) -> Action {
        let op = Op::Lock { keys: self.expectations(choosy), wait: self.wait() };
        self.run(op)
    }

    fn skip_locked(&mut self) -> Action {
        let op = Op::SkipLocked { keys: self.expectations(0.3), limit: self.rng.random_range(1..=3) };
        self.run(op)
    }

    fn lock_first(&mut self) -> Action {
        let count = pick(self.rng, &[1, 2, 3, 6]);
        let op = Op::LockFirst(Box::new((0..count).map(|_| self.expectations(0.3)).collect()));
        self.run(op)
    }

    /// One that is given up is repeated, since it may have dropped nothing.
    fn unlock(&mut self) -> Vec<Action> {
        let op = Op::Unlock([self.keys(), self.keys()].concat());
        let impatient = Action::Impatiently(op.clone(), self.rng.random_range(0..2 * MS));
        self.rng.random_ratio(1, 8).then_some(impatient).into_iter().chain([Action::Run(op)]).collect()
    }

    pub(super) fn read(&mut self) -> Action {
        let (key, limit) = (pick(self.rng, self.keys), pick(self.rng, &[1, 3, 100]));
        let order = Order::reversed_if(self.mix.listing && self.rng.random_ratio(2, 3));
        let op = match (self.rng.random_range(0..4), key.iter().position(|&byte| byte == b'}')) {
            (0, Some(tag)) => {
                Op::Scan { start: key.slice(..=tag), end: Some([&key[..tag], b"~"].concat().into()), limit, order }
            }
            // A scan of every shard is too dear to be common on sixty of them.
            (1, _) if self.rng.random_ratio(1, self.mix.setup.shards.div_ceil(4)) => {
                Op::Page { start: if self.rng.random() { key } else { Key::new() }, end: None, limit, order }
            }
            _ => Op::Get(self.keys()),
        };
        self.run(op)
    }

    fn write(&mut self) -> Action {
        Action::Write(pick(self.rng, self.keys))
    }

    /// Most go to the first two keys, so that shares meet.
    fn count(&mut self) -> Action {
        let keys = if self.rng.random_ratio(3, 4) { &self.keys[..2] } else { self.keys };
        let key = pick(self.rng, keys);
        if self.rng.random() {
            return Action::Add(key, self.rng.random_range(-3..8));
        }
        let op = Op::Take { key, amount: self.rng.random_range(0..7), wait: self.wait() };
        self.run(op)
    }

    pub(super) fn nap(&mut self) -> Action {
        Action::Sleep(self.rng.random_range(0..400 * MS) >> self.rng.random_range(0..8))
    }

    fn hold(&mut self) -> Action {
        let lease = Micros::from(self.mix.lease_ms) * MS;
        if self.rng.random_bool(self.mix.long_hold) {
            return Action::Sleep(self.rng.random_range(lease / 2..3 * lease));
        }
        self.nap()
    }

    fn inquiry(&mut self) -> Option<Action> {
        let tokens = &self.gossip.tokens;
        let recent = &tokens[tokens.len().saturating_sub(pick(self.rng, &[2, 1_000]))..];
        let token = *recent.choose(self.rng)?;
        Some(Action::Run(if self.rng.random_ratio(1, 3) { Op::Settle(token) } else { Op::Outcome(token) }))
    }

    /// A transaction that ends in a nap is dropped without a word.
    pub(super) fn finish(&mut self) -> Action {
        let op = match self.rng.random_range(0..12) {
            0 => return self.nap(),
            1 => Op::Rollback,
            _ => Op::Commit { wait: self.wait() },
        };
        self.run(op)
    }
}
