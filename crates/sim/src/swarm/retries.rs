//! Workers that repeat their work, as `run` does.

use super::baskets::Step;
use super::plan::Action;
use crate::time::{Micros, SECOND};
use leasehold_coordinator::{Answer, Error, Op, Options, Retry, Token};
use leasehold_proto::{Key, Nonce};
use rand::seq::IndexedRandom;
use rand::{Rng, rngs::SmallRng};
use std::collections::VecDeque;

const ATTEMPTS: u32 = 3;

pub(super) struct Repeated {
    id: u64,
    options: Options,
    steps: VecDeque<Action>,
    retry: Retry,
    last: Option<Token>,
    /// How many of the attempt's opening operations are still to be answered.
    opening: usize,
    /// Before the next attempt, once this one has failed.
    pause: Option<Micros>,
}

impl Repeated {
    pub fn draw(rng: &mut SmallRng, options: &Options, steps: &VecDeque<Action>) -> Option<Repeated> {
        let resumes = matches!(steps.front(), Some(Action::Run(Op::Resume(_)) | Action::Impatiently(Op::Resume(_), _)));
        (!resumes && rng.random_ratio(1, 4)).then(|| {
            let (options, steps, retry) = (options.clone(), steps.clone(), Retry::default());
            Repeated { id: rng.random(), options, steps, retry, last: None, opening: 0, pause: None }
        })
    }

    /// Some are lost in the middle of the work, with all that they hold.
    pub fn attempt(&mut self, rng: &mut SmallRng) -> (Options, VecDeque<Action>) {
        let mut steps = self.steps.clone();
        let ends = |step: &Action| {
            matches!(step, Action::Basket(Step::Publish { .. }))
                || matches!(step, Action::Run(op) | Action::Impatiently(op, _) if matches!(op, Op::Commit { .. } | Op::Rollback | Op::Detach { .. }))
        };
        if self.retry.failures() + 1 < ATTEMPTS && rng.random_ratio(1, 3) {
            steps.truncate(rng.random_range(0..=steps.iter().position(ends).unwrap_or(steps.len())));
            steps.push_back(Action::Lose);
        }
        let opening = Vec::from_iter(self.retry.opening(self.last, 3 * SECOND).map(Action::Run));
        (self.opening, self.pause) = (opening.len(), None);
        let nonce = Some(Nonce { random: self.id, attempt: self.retry.failures() });
        (Options { nonce, ..self.options.clone() }, opening.into_iter().chain(steps).collect())
    }

    /// Says whether the attempt is over.
    pub fn hear(&mut self, rng: &mut SmallRng, result: &Result<Answer, Error>, token: Option<Token>) -> bool {
        let failure = if self.opening > 0 {
            self.opening -= 1;
            Retry::judge(result.clone()).err()
        } else {
            self.last = token;
            result.clone().err().filter(Error::is_transient)
        };
        let Some(error) = failure else { return false };
        self.pause = self.retry.after(&error, rng.random()).filter(|_| self.retry.failures() < ATTEMPTS);
        true
    }

    /// Its gateway has died, in half of all cases with the token. Or it has gone another way than the next will, and has
    /// lost some of these `keys` there.
    pub fn lose(&mut self, rng: &mut SmallRng, keys: &[Key]) {
        // A snapshot of the past has no conflicts.
        let is_snapshot = self.steps.iter().any(|step| matches!(step, Action::Run(Op::StartAt(_))));
        let count = if is_snapshot { 0 } else { rng.random_range(0..3) };
        let keys = keys.choose_multiple(rng, count).cloned().collect();
        let error = if count == 0 { Error::Unavailable(String::new()) } else { Error::Conflict { keys } };
        self.pause = self.retry.after(&error, rng.random());
        self.last.take_if(|_| rng.random());
    }

    pub fn pause(&self) -> Option<Micros> {
        self.pause
    }
}
