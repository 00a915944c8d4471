//! Workers, each running one drawn transaction after another.

use super::mix::pick;
use super::plan::{Action, Planner};
use super::retries::Repeated;
use super::{Cue, Run};
use crate::check::{GIVEN_BACK, HANDOFF};
use crate::time::{MS, SECOND};
use crate::world::TxnIndex;
use leasehold_coordinator::{Answer, Error, HoldHandle, Op, Options, Step};
use leasehold_proto::{Key, Request, Value};
use rand::Rng;
use std::collections::VecDeque;

pub(super) struct Worker {
    app: usize,
    txn: Option<TxnIndex>,
    steps: VecDeque<Action>,
    /// The operation under way.
    running: Option<Op>,
    repeated: Option<Repeated>,
    /// Of its last detach.
    handle: Option<HoldHandle>,
    /// Only the cue with this number counts.
    turn: u64,
}

impl Run {
    pub(super) fn add_app(&mut self) {
        let rng = &mut self.world.rng;
        // A gateway times its application's silence, so its clock must be right.
        let gateway = rng.random_ratio(1, 4);
        let speed = if self.mix.skew && !gateway { rng.random_range(700 * MS..1_500 * MS) } else { SECOND };
        let check_lease = rng.random_ratio(1, 3);
        let app = self.world.add_app(speed, check_lease);
        self.gateways.extend(gateway.then_some(app));
        for _ in 0..self.mix.workers_per_app {
            self.workers.push(Worker {
                app,
                txn: None,
                steps: VecDeque::new(),
                running: None,
                repeated: None,
                handle: None,
                turn: 0,
            });
            let think = self.world.rng.random_range(0..=self.mix.think);
            self.cue_worker(self.workers.len() - 1, think);
        }
    }

    fn cue_worker(&mut self, worker: usize, after: u64) {
        self.workers[worker].turn += 1;
        self.cues.push(self.world.now + after, Cue::Work { worker, turn: self.workers[worker].turn });
    }

    /// Ends the naps in the middle of transactions, so that some commit as the oracle fails, and others late in its election.
    pub(super) fn hurry_workers(&mut self) {
        for index in 0..self.workers.len() {
            if let Worker { txn: Some(_), running: None, .. } = self.workers[index] {
                let after = pick(&mut self.world.rng, &[0, 260 * MS]) + self.world.rng.random_range(0..20 * MS);
                self.cue_worker(index, after);
            }
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.workers.iter().all(|worker| worker.txn.is_none() || !self.world.is_alive(worker.app))
    }

    pub(super) fn work(&mut self, index: usize, turn: u64) {
        let worker = &mut self.workers[index];
        if worker.turn != turn || !self.world.is_alive(worker.app) {
            return;
        }
        if self.world.is_paused(worker.app) {
            return self.parked.push(Cue::Work { worker: index, turn });
        }
        let Some(txn) = worker.txn else { return self.begin(index) };
        if let Some(op) = worker.running.take() {
            if let Some(Action::Crash) = worker.steps.front() {
                self.world.abandon_midway(txn);
            }
            self.world.cancel(txn);
            self.cues.push(self.world.now + GIVEN_BACK, Cue::Inspect);
            if matches!(op, Op::Commit { .. } | Op::Rollback | Op::GiveBack | Op::Resume(_)) {
                worker.steps.clear();
            }
        }
        loop {
            let (op, patience) = match self.workers[index].steps.pop_front() {
                Some(Action::Run(op)) => (op, None),
                Some(Action::Impatiently(op, patience)) => (op, Some(patience)),
                Some(Action::Sleep(time)) => return self.cue_worker(index, time),
                Some(Action::Meet(time)) => return self.cue_worker(index, time - self.world.now % time),
                Some(Action::Write(key)) => {
                    let next = self.workers[index].steps.iter().find(|step| !matches!(step, Action::Write(_)));
                    match next {
                        Some(Action::Run(Op::Commit { .. })) if self.mix.loads && txn % 2 == 0 => {
                            self.load(index, txn, key)
                        }
                        _ => self.write(txn, key),
                    }
                    continue;
                }
                Some(Action::Add(key, amount)) => {
                    self.world.add(txn, key, amount);
                    continue;
                }
                Some(Action::WriteHeld) => {
                    for (key, _) in self.world.history.txns[txn].locks.clone() {
                        if self.world.rng.random_ratio(5, 6) {
                            self.write(txn, key);
                        }
                    }
                    continue;
                }
                Some(Action::Lose) => {
                    self.world.abandon(txn);
                    self.workers[index].repeated.iter_mut().for_each(|it| it.lose(&mut self.world.rng, &self.mix.keys));
                    break;
                }
                Some(Action::Resume) => {
                    let worker = &mut self.workers[index];
                    let Some(handle) = worker.handle.take() else { break };
                    worker.steps.push_front(Action::Run(Op::Resume(handle)));
                    worker.steps.push_front(Action::Begin);
                    continue;
                }
                Some(Action::Begin) if !self.calm => {
                    self.world.end(txn);
                    self.workers[index].repeated = None;
                    return self.open(index, Options { lease_ms: self.mix.lease_ms, ..Options::default() });
                }
                Some(Action::Basket(step)) => {
                    let steps = self.spell_out(txn, step);
                    steps.into_iter().rev().for_each(|step| self.workers[index].steps.push_front(step));
                    continue;
                }
                Some(Action::Begin | Action::Crash) | None => break,
            };
            self.workers[index].running = Some(op.clone());
            patience.into_iter().for_each(|patience| self.cue_worker(index, patience));
            return self.world.submit(txn, op);
        }
        self.world.end(txn);
        let worker = &mut self.workers[index];
        (worker.txn, worker.repeated) = (None, worker.repeated.take().filter(|it| it.pause().is_some()));
        let pause = worker.repeated.as_ref().and_then(Repeated::pause);
        let think = pause.unwrap_or_else(|| self.world.rng.random_range(0..=self.mix.think));
        self.cue_worker(index, think);
    }

    pub(super) fn is_current(&self, txn: TxnIndex) -> bool {
        let worker = &self.workers[self.owners[&txn]];
        worker.txn == Some(txn) && self.world.is_alive(worker.app)
    }

    fn begin(&mut self, index: usize) {
        if self.calm {
            return;
        }
        let (mix, keys) = (&self.mix, self.mix.keys_at(self.world.now));
        let (options, steps) = Planner { rng: &mut self.world.rng, mix, keys, gossip: &self.gossip }.plan();
        let (worker, rng) = (&mut self.workers[index], &mut self.world.rng);
        worker.repeated = worker.repeated.take().or_else(|| Repeated::draw(rng, &options, &steps));
        let (options, steps) = worker.repeated.as_mut().map_or((options, steps), |it| it.attempt(rng));
        worker.steps = steps;
        self.open(index, options);
    }

    fn open(&mut self, index: usize, options: Options) {
        let worker = &mut self.workers[index];
        let txn = *worker.txn.insert(self.world.begin(worker.app, options));
        self.owners.insert(txn, index);
        if self.gateways.contains(&worker.app) {
            self.ping(txn);
        }
        if self.ambush.is_some() {
            let step = pick(&mut self.world.rng, &Step::ALL);
            self.world.stop_at(txn, step);
        }
        self.cue_worker(index, 0);
    }

    /// Every value but a counter's is unique, so that a wrong read names its writer.
    fn write(&mut self, txn: TxnIndex, key: Key) {
        let (value, rng) = (self.value(txn), &mut self.world.rng);
        let has_ttl = self.mix.listing && value.is_some() && rng.random_ratio(2, 3);
        let ttl = has_ttl.then(|| pick(rng, &[1, SECOND, 4 * SECOND]));
        self.world.write_for(txn, key, value, ttl);
    }

    /// Packs this write with those that follow it.
    fn load(&mut self, index: usize, txn: TxnIndex, first: Key) {
        let mut rows = std::collections::BTreeMap::from([(first, self.value(txn))]);
        while let Some(Action::Write(key)) = self.workers[index].steps.pop_front_if(|it| matches!(it, Action::Write(_)))
        {
            rows.insert(key, self.value(txn));
        }
        self.world.load(txn, rows, None);
    }

    fn value(&mut self, txn: TxnIndex) -> Option<Value> {
        let rng = &mut self.world.rng;
        let mut value = format!("t{txn}.{}", self.world.history.txns[txn].writes.len()).into_bytes();
        if rng.random_bool(self.mix.large_value) {
            value.resize(600 << 10, b'.');
        }
        if self.mix.counting && rng.random_ratio(19, 20) {
            value = rng.random_range(0..20).to_string().into_bytes();
        }
        rng.random_ratio(4, 5).then(|| Value::from(value))
    }

    pub(super) fn answered(&mut self, txn: TxnIndex, result: Result<Answer, Error>) {
        let Some(&index) = self.owners.get(&txn) else { return self.audit_answer = Some(result) };
        if matches!(result, Err(Error::Locked { .. } | Error::Unexpected { .. })) && self.world.rng.random_ratio(1, 8) {
            self.cues.push(self.world.now + GIVEN_BACK, Cue::Inspect);
        }
        let (worker, token) = (&mut self.workers[index], self.world.txn_status(txn).and_then(|status| status.token));
        if worker.repeated.as_mut().is_some_and(|it| it.hear(&mut self.world.rng, &result, token)) {
            worker.steps.clear();
        }
        match (worker.running.take().expect("an operation under way"), result) {
            (Op::Commit { .. }, Ok(_)) => {
                for (key, value) in &self.world.history.txns[txn].writes {
                    match value {
                        Some(value) => self.gossip.values.insert(key.clone(), value.clone()),
                        None => self.gossip.values.remove(key),
                    };
                }
            }
            (_, Ok(Answer::Token(token)) | Err(Error::Unknown { token })) => self.gossip.tokens.push(token),
            (Op::Detach { ttl, .. }, Ok(Answer::Detached((handle, _)))) => {
                self.gossip.handles.push(*worker.handle.insert(handle));
                if !self.world.history.txns[txn].prelocks.is_empty() {
                    self.cues.push(self.world.now + GIVEN_BACK, Cue::Inspect);
                }
                self.cues.push(self.world.now + ttl + HANDOFF, Cue::Inspect);
            }
            (_, Ok(Answer::Found(found))) => {
                worker.handle = found.map(|found| found.handle);
                self.gossip.handles.extend(worker.handle);
            }
            (Op::Extend { ttl, .. }, Ok(_)) => self.cues.push(self.world.now + ttl + HANDOFF, Cue::Inspect),
            (Op::Get(_), Ok(_)) => self.gossip.timestamps.extend(self.world.history.txns[txn].start_ts()),
            (Op::Raw { request: Request::Snapshot(..), .. }, _) => {
                self.gossip.named = self.world.history.named.keys().cloned().collect();
            }
            (Op::StartAt(_), Err(_)) => worker.steps.clear(),
            (Op::Unlock(_), Ok(_)) => self.cues.push(self.world.now + GIVEN_BACK, Cue::Inspect),
            // It may have dropped nothing.
            (Op::Unlock(_), Err(_)) => worker.steps.clear(),
            // Most applications give up at an error, but the transaction must be usable if they do not.
            (_, Err(_)) if self.world.rng.random() => worker.steps.clear(),
            _ => {}
        }
        self.cue_worker(index, 0);
    }
}
