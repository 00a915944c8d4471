//! The baskets that only [`super::Shape::Publishing`] draws: they publish rows, are found by them, change and are sold.
//!
//! They use the same few keys as every other kind of work, so waiters, blind writers, takers and loads meet their rows.

use super::Run;
use super::mix::pick;
use super::plan::{Action, Planner};
use crate::time::{MS, Micros, SECOND};
use crate::world::TxnIndex;
use leasehold_coordinator::{HoldHandle, Op, Options};
use leasehold_proto::{Expect, Key, Order};
use rand::Rng;
use rand::seq::IndexedRandom;

/// Steps whose keys depend on what the transaction has by then.
#[derive(Clone, Debug)]
pub enum Step {
    /// Detaches with some of its absent rows, and with these keys.
    Publish {
        more: Vec<Key>,
        ttl: Micros,
        wait: Micros,
        fate: Fate,
    },
    /// Unlocks some of its keys, and may lock one of them again.
    Withdraw {
        relocks: bool,
    },
    /// Looks for the hold of a key that somebody has asked to publish lately.
    Find,
    Delete(Key),
    /// Resumes a hold by the next handle of a detach that never happened.
    ResumeUnused,
}

/// What becomes of a call.
#[derive(Clone, Copy, Debug)]
pub enum Fate {
    Answered,
    Cancelled(Micros),
    Crashed(Micros),
    AnswerLost,
}

impl Planner<'_> {
    pub(super) fn shopper(&mut self, options: &mut Options) -> Vec<Action> {
        use Action::*;
        let role = self.rng.random_range(0..10);
        options.serializable &= role >= 6;
        match role {
            0 => self.overtaken_basket(),
            1..4 => {
                let mut steps = self.filled_basket();
                for _ in 0..pick(self.rng, &[0, 0, 1, 1, 2]) {
                    steps.extend([self.pause(), Resume]);
                    steps.extend(self.change());
                }
                if self.rng.random() {
                    steps.extend([self.pause(), Resume]);
                    steps.extend(self.sale_of_basket());
                }
                steps
            }
            4 | 5 => {
                let then = if self.rng.random_ratio(1, 3) { self.change() } else { self.sale_of_basket() };
                [vec![Basket(Step::Find), Resume], then].concat()
            }
            6 => vec![Basket(Step::Find), self.pause(), Basket(Step::Find), Basket(Step::ResumeUnused)],
            7 if self.rng.random() => self.slow_buyer(),
            7 => vec![Run(Op::Scan { start: Key::new(), end: None, limit: 100, order: Order::Ascending })],
            // A refund frees seats for later baskets.
            _ => {
                let keys = self.keys.choose_multiple(self.rng, 3).map(|key| Basket(Step::Delete(key.clone())));
                keys.chain([Run(Op::Commit { wait: SECOND })]).collect()
            }
        }
    }

    /// Reads a row. Then that or another changes, and the webhook writes it unseen.
    fn overtaken_basket(&mut self) -> Vec<Action> {
        use Action::*;
        let [read, other] = [(); 2].map(|()| pick(self.rng, self.keys));
        let changed = if self.rng.random() { read.clone() } else { other };
        let change = [Begin, Write(changed.clone()), Run(Op::Commit { wait: SECOND })];
        let search = if self.rng.random() { vec![Begin, Basket(Step::Find)] } else { Vec::new() };
        let webhook = vec![Resume, Write(changed), self.finish()];
        [vec![Run(Op::Get(vec![read]))], self.filled_basket(), change.into(), search, webhook].concat()
    }

    /// Looks at a seat, and wants it once a basket may have come and gone.
    fn slow_buyer(&mut self) -> Vec<Action> {
        let (seat, expect) = (pick(self.rng, self.keys), pick(self.rng, &[Expect::Absent, Expect::Any]));
        let (look, lock) = (Op::Get(vec![seat.clone()]), Op::Lock { keys: vec![(seat, expect)], wait: SECOND });
        vec![Action::Run(look), Action::Sleep(self.rng.random_range(0..3 * SECOND)), Action::Run(lock)]
    }

    fn filled_basket(&mut self) -> Vec<Action> {
        let offers = self.keys.choose_multiple(self.rng, 6).map(|key| (key.clone(), Expect::Absent));
        let (keys, wait) = (Vec::from_iter(offers), pick(self.rng, &[0, SECOND, 3 * SECOND]));
        let seats = match self.rng.random_range(0..3) {
            0 => Op::Lock { keys: keys[..1].to_vec(), wait },
            _ => Op::SkipLocked { keys, limit: self.rng.random_range(1..=3) },
        };
        let mut steps = Vec::from_iter(self.rng.random::<bool>().then(|| self.read()));
        steps.push(Action::Run(seats));
        steps.extend(self.rng.random::<bool>().then_some(Action::WriteHeld));
        steps.extend(self.rng.random_ratio(1, 4).then(|| self.anything()));
        steps.push(self.publish());
        steps
    }

    fn publish(&mut self) -> Action {
        let count = pick(self.rng, &[0, 0, 0, 1]);
        let more = self.keys.choose_multiple(self.rng, count).cloned().collect();
        let (ttl, wait) = (pick(self.rng, &[50 * MS, SECOND, SECOND, 4 * SECOND]), pick(self.rng, &[0, SECOND]));
        let round = 2 * (self.mix.setup.latency.1 + self.mix.setup.sync.1);
        let after = self.rng.random_range(0..4 * round);
        let fates = [Fate::Cancelled(after), Fate::Crashed(after), Fate::AnswerLost];
        let fate = if self.rng.random_ratio(1, 4) { pick(self.rng, &fates) } else { Fate::Answered };
        Action::Basket(Step::Publish { more, ttl, wait, fate })
    }

    /// Most are short, so that shards have yet to hear of the last step.
    fn pause(&mut self) -> Action {
        Action::Sleep(self.rng.random_range(0..400 * MS) >> self.rng.random_range(0..16))
    }

    fn withdraw(&mut self) -> Action {
        Action::Basket(Step::Withdraw { relocks: self.rng.random_ratio(1, 3) })
    }

    fn change(&mut self) -> Vec<Action> {
        let mut steps = Vec::from_iter(self.rng.random::<bool>().then(|| self.withdraw()));
        steps.extend(self.rng.random_ratio(1, 3).then(|| self.anything()));
        if self.rng.random() {
            let keys = self.keys.choose_multiple(self.rng, 4).map(|key| (key.clone(), Expect::Absent)).collect();
            steps.push(Action::Run(Op::SkipLocked { keys, limit: 1 }));
        }
        steps.push(if self.rng.random_ratio(1, 8) { Action::Run(Op::GiveBack) } else { self.publish() });
        steps
    }

    fn sale_of_basket(&mut self) -> Vec<Action> {
        let mut steps = Vec::from_iter(self.rng.random_ratio(1, 4).then(|| self.withdraw()));
        steps.extend(self.rng.random_ratio(1, 3).then(|| self.anything()));
        steps.extend(self.rng.random_ratio(1, 3).then_some(Action::WriteHeld));
        steps.extend(self.rng.random::<bool>().then(|| Action::Write(pick(self.rng, self.keys))));
        if self.rng.random_ratio(1, 6) {
            // Its prewrites are left for the next resumer to find.
            let commit = Action::Impatiently(Op::Commit { wait: 0 }, self.rng.random_range(0..2 * MS));
            return [steps, vec![commit]].concat();
        }
        [steps, vec![self.finish()]].concat()
    }
}

impl Run {
    /// What to do in its place, in order.
    pub(super) fn spell_out(&mut self, txn: TxnIndex, step: Step) -> Vec<Action> {
        let (record, rng) = (&self.world.history.txns[txn], &mut self.world.rng);
        match step {
            Step::Publish { more, ttl, wait, fate } => {
                let is_free = |key: &&Key| !self.gossip.values.contains_key(*key) || rng.random_ratio(1, 8);
                let held = Vec::from_iter(record.locks.iter().map(|(key, _)| key).filter(is_free).cloned());
                let keys = held.into_iter().filter(|_| rng.random_ratio(4, 5)).chain(more);
                let publish = crate::published::Rows::from_iter(keys.map(|key| (key, format!("p{txn}").into())));
                self.gossip.published.extend(publish.keys().cloned());
                let op = Op::Detach { ttl, secret: rng.random(), wait, publish };
                match fate {
                    Fate::Answered => vec![Action::Run(op)],
                    Fate::Cancelled(after) => {
                        vec![Action::Impatiently(op, after), Action::Begin, Action::Basket(Step::Find)]
                    }
                    Fate::Crashed(after) => vec![Action::Impatiently(op, after), Action::Crash],
                    Fate::AnswerLost => {
                        self.world.cancel_at_answer(txn);
                        vec![Action::Impatiently(op, 3 * SECOND), Action::Begin, Action::Basket(Step::Find)]
                    }
                }
            }
            Step::Withdraw { relocks } => {
                let keys = Vec::from_iter(record.locks.iter().map(|(key, _)| key.clone()).filter(|_| rng.random()));
                let again = keys.first().filter(|_| relocks).map(|key| vec![(key.clone(), Expect::Absent)]);
                let relock = again.map(|keys| Action::Run(Op::Lock { keys, wait: SECOND }));
                [Action::Run(Op::Unlock(keys))].into_iter().chain(relock).collect()
            }
            Step::Find => {
                let keys = &self.gossip.published;
                let recent = &keys[keys.len().saturating_sub(pick(rng, &[1, 2, 8]))..];
                Vec::from_iter(recent.choose(rng).map(|key| Action::Run(Op::FindHold(key.clone()))))
            }
            Step::ResumeUnused => {
                let handle = self.gossip.handles.iter().rev().nth(rng.random_range(0..8));
                let resume =
                    |it: &HoldHandle| vec![Action::Begin, Action::Run(Op::Resume(it.with_secret(rng.random())))];
                handle.map_or(Vec::new(), resume)
            }
            Step::Delete(key) => {
                self.world.write(txn, key, None);
                Vec::new()
            }
        }
    }
}
