//! What a transaction adds to and takes from counters.
//!
//! Invariant: a key has a write or a delta, never both.
//!
//! Where the transaction knows the row, because it holds or has written it, a delta is a plain write of the sum.

use super::Transaction;
use crate::*;
use leasehold_proto::limits::MAX_COUNTERS;
use leasehold_proto::*;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Counter {
    /// What the commit will add. `None` once a write has replaced it.
    pub delta: Option<i64>,
    /// What the row's shard has reserved, if it has granted a share.
    pub reserved: Option<u64>,
}

/// What a change to a counter comes to.
enum Sum {
    Value(i64),
    Delta(i64),
}

impl Transaction {
    pub fn add(&mut self, key: Key, amount: i64) -> Result<(), Error> {
        match self.sum(&key, amount)? {
            Sum::Value(value) => self.write(key, Some(counter::spell(value))),
            Sum::Delta(delta) => {
                self.counters.entry(key).or_default().delta = Some(delta);
                Ok(())
            }
        }
    }

    /// The share that the row's shard must grant before `amount` is taken, unless it need not be asked.
    pub fn to_reserve(&self, key: &Key, amount: i64) -> Result<Option<Expect>, Error> {
        match self.sum(key, -amount)? {
            Sum::Value(value) if value < 0 && amount > 0 => Err(Error::Insufficient { key: key.clone() }),
            Sum::Value(_) => Ok(None),
            // Its own credit covers the take, unless the row is below zero. With a reservation it is not.
            Sum::Delta(left @ 0..) if amount > 0 => {
                Ok((self.reserved(key) <= Some(0)).then_some(Expect::Overdraft(left.unsigned_abs())))
            }
            Sum::Delta(delta) => {
                let needed = if amount > 0 { delta.unsigned_abs() } else { 0 };
                Ok((self.reserved(key) < Some(needed)).then_some(Expect::Share(needed)))
            }
        }
    }

    /// Once the shard has reserved what [`Transaction::to_reserve`] asked for.
    pub fn take(&mut self, key: Key, amount: i64) -> Result<(), Error> {
        self.note_before(&key);
        if let Some(share) = self.to_reserve(&key, amount)? {
            self.counters.entry(key.clone()).or_default().reserved = share.share();
        }
        self.add(key, -amount)
    }

    /// A hold keeps of each reservation only what its commit would subtract.
    pub fn net_reservations(&mut self) {
        for counter in self.counters.values_mut() {
            if let Counter { delta: Some(delta), reserved: Some(reserved) } = counter {
                *reserved = (*delta).min(0).unsigned_abs().min(*reserved);
            }
        }
    }

    fn sum(&self, key: &Key, amount: i64) -> Result<Sum, Error> {
        self.options.permissions().write([key])?;
        self.check_usable()?;
        check_key(key)?;
        if let Some(value) = self.writes.get(key).or_else(|| self.held.get(key)) {
            // A locked row still has a delta only if that could not be added to it.
            let number = counter::parse(key, value.as_deref()).map_err(Error::Invalid)?;
            let total = i128::from(number) + i128::from(self.delta(key).unwrap_or(0)) + i128::from(amount);
            return total.try_into().map(Sum::Value).map_err(|_| Error::Invalid(counter::overflow(key)));
        }
        if self.counters.len() >= MAX_COUNTERS && !self.counters.contains_key(key) {
            return Err(Error::Invalid(counter::too_many()));
        }
        let delta = self.delta(key).unwrap_or(0).checked_add(amount);
        delta.map(Sum::Delta).ok_or_else(|| Error::Invalid(counter::overflow(key)))
    }

    pub fn delta(&self, key: &Key) -> Option<i64> {
        self.counters.get(key)?.delta
    }

    pub fn reserved(&self, key: &Key) -> Option<u64> {
        self.counters.get(key)?.reserved
    }

    pub fn deltas(&self) -> impl Iterator<Item = (&Key, i64)> {
        self.counters.iter().filter_map(|(key, counter)| Some((key, counter.delta?)))
    }

    /// Somebody could be waiting for it.
    pub fn holds_any(&self) -> bool {
        let resumes = self.identity.as_ref().and_then(|identity| identity.resumes.as_ref());
        resumes.is_some_and(|hold| hold.has_unlocked)
            || !self.held.is_empty()
            || self.waits_with_prelocks()
            || self.counters.values().any(|counter| counter.reserved.is_some())
    }

    /// What the transaction sees in a row with this committed value. A delta that the commit will refuse is left out.
    pub fn with_delta(&self, key: &Key, value: Option<Value>) -> Option<Value> {
        self.sum_with(key, &value).or(value)
    }

    fn sum_with(&self, key: &Key, value: &Option<Value>) -> Option<Value> {
        self.delta(key).and_then(|delta| counter::plus(value.as_deref(), delta))
    }

    /// What to ask of a row's committed value, for the transaction to see what it expects. `None` if it cannot.
    pub fn expect_committed(&self, key: &Key, expect: Expect) -> Option<Expect> {
        match (self.known(key), self.delta(key), expect) {
            (Some(value), _, expect) => expect.allows(value.as_deref()).then(|| self.guard(key)),
            (None, Some(_), Expect::Absent) => None,
            (None, Some(delta), Expect::Equals(value)) => Some(Expect::Sum(delta, value.into())),
            (None, _, expect) => Some(expect),
        }
    }

    /// The row has just been locked. If the delta cannot become a write, the commit says why.
    pub(super) fn settle_delta(&mut self, key: &Key) {
        if let Some(sum) = self.held.get(key).and_then(|value| self.sum_with(key, value)) {
            _ = self.write(key.clone(), Some(sum));
        }
    }
}
