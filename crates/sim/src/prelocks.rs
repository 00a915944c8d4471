//! Records what becomes of an attempt's prelocks, for the checks.

use crate::history::{Asked, Prelock, TxnRecord};
use crate::time::{Micros, NEVER};
use leasehold_coordinator::{Answer, Error, Op, Strength};
use leasehold_proto::{Expect, Key};

fn is_read(op: &Op) -> bool {
    matches!(op, Op::Get(_) | Op::Scan { .. } | Op::Page { .. } | Op::Token)
}

impl TxnRecord {
    pub(crate) fn begin_beside_prelocks(&mut self, op: &Op, now: Micros) {
        let wants = |key: &Key| match op {
            Op::Lock { keys, .. } | Op::SkipLocked { keys, .. } => keys.iter().any(|(it, _)| it == key),
            Op::LockFirst(groups) => groups.keys().any(|it| it == key),
            Op::Prelock { keys, .. } => keys.contains(key),
            Op::Take { key: counter, .. } => counter == key,
            _ => matches!(op, Op::Commit { .. } | Op::Detach { .. }),
        };
        self.prelocks.iter_mut().filter(|it| wants(&it.key)).for_each(|it| it.wanted = it.wanted.min(now));
        if let Op::Take { key, .. } = op {
            self.tried_takes.push(key.clone());
        }
        if !is_read(op) {
            self.prelocks.iter_mut().for_each(|it| it.kept_until = it.kept_until.min(now));
        }
        if let &Op::Prelock { ref keys, strength, .. } = op {
            let prelock = |key| Prelock {
                key,
                strength,
                asked: now,
                granted: None,
                is_intact: false,
                wanted: NEVER,
                kept_until: NEVER,
                passed_over: None,
            };
            self.prelocks.extend(keys.iter().cloned().map(prelock));
        }
    }

    /// An operation that was cancelled has no result.
    pub(crate) fn end_beside_prelocks(&mut self, op: &Op, result: Option<&Result<Answer, Error>>, now: Micros) {
        let is_passed_over = |key: &Key| {
            let offer = (key.clone(), Expect::Any);
            match (op, result) {
                (Op::SkipLocked { keys, limit }, Some(Ok(Answer::Taken(rows)))) => {
                    rows.len() < *limit && keys.contains(&offer) && rows.iter().all(|(taken, _)| taken != key)
                }
                (Op::LockFirst(groups), Some(Ok(Answer::Group(Some((index, _)))))) => {
                    (0..*index).any(|earlier| groups.group(earlier).eq([&offer]))
                }
                _ => false,
            }
        };
        for prelock in &mut self.prelocks {
            if prelock.is_intact && is_passed_over(&prelock.key) {
                prelock.passed_over = Some(now);
            }
            prelock.is_intact = match op {
                Op::Prelock { keys, strength, .. } if *strength == prelock.strength && keys.contains(&prelock.key) => {
                    let is_asked = prelock.strength == Strength::Firm || self.max_hold.is_none();
                    prelock.granted = (is_asked && result.is_some_and(Result::is_ok)).then_some(now);
                    prelock.granted.is_some()
                }
                _ => prelock.is_intact && is_read(op),
            };
        }
        if let (Op::Take { key, .. }, Some(Err(error))) = (op, result) {
            self.blocked_takes.extend(error.holder().map(|holder| (key.clone(), holder.txn, now)));
        } else if let (Op::Detach { .. }, Some(Ok(_))) = (op, result) {
            let identity = self.identities.last().expect("it has detached").0;
            for Prelock { key, asked, .. } in &self.prelocks {
                let is_held = self.locks.iter().chain(&self.reservations).any(|(held, _)| held == key);
                if !is_held && !self.writes.contains_key(key) && !self.deltas.contains_key(key) {
                    self.asked.push(Asked { key: key.clone(), identity, began: *asked, given_up: now });
                }
            }
        }
    }
}
