//! What transactions have asked of each key, and what calls have been denied.

use crate::history::TxnRecord;
use crate::time::Micros;
use crate::world::TxnIndex;
use leasehold_coordinator::{Answer, Error, Op};
use leasehold_proto::*;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Claims {
    /// From the requests that have reached a node, so also of the identities that no application has seen.
    by_key: BTreeMap<Key, BTreeMap<TxnId, Claim>>,
    pub denials: Vec<Denial>,
}

#[derive(Clone, Copy)]
pub struct Claim {
    /// When its first and its last request arrived.
    pub first: Micros,
    pub last: Micros,
    /// The most that any would reserve or subtract.
    pub debit: i128,
}

impl Claims {
    pub fn note(&mut self, now: Micros, request: &Request) {
        let (txn, keys, writes) = match request {
            Request::Lock(Lock { txn, keys, .. }) => (txn, &keys[..], &[][..]),
            Request::Prewrite(Prewrite { txn, writes, .. })
            | Request::Commit(Commit { txn, writes, .. })
            | Request::Prepare(Prepare { txn, rows: writes, .. }) => (txn, &[][..], &writes[..]),
            _ => return,
        };
        let reserved = keys.iter().map(|(key, expect)| match *expect {
            Expect::Share(amount) => (key, i128::from(amount)),
            Expect::Adding(amount) => (key, -i128::from(amount)),
            _ => (key, 0),
        });
        for (key, debit) in reserved.chain(writes.iter().map(|it| (&it.key, -i128::from(it.delta.unwrap_or(0))))) {
            let of_key = self.by_key.entry(key.clone()).or_default();
            let claim = of_key.entry(txn.id).or_insert(Claim { first: now, last: now, debit: 0 });
            (claim.last, claim.debit) = (now, claim.debit.max(debit));
        }
    }

    pub fn on(&self, key: &Key) -> impl Iterator<Item = (TxnId, Claim)> {
        self.by_key.get(key).into_iter().flatten().map(|(&txn, &claim)| (txn, claim))
    }
}

#[derive(Clone, Debug)]
pub struct Denial {
    pub txn: TxnIndex,
    /// A first call that fails takes its identity with it.
    pub identity: Option<TxnId>,
    pub asked: Micros,
    pub answered: Micros,
    pub what: Denied,
}

#[derive(Clone, Debug)]
pub enum Denied {
    /// So much of a counter, beyond what the transaction itself adds to it.
    Take(Key, i128),
    /// More than so much of a counter, by `available`.
    Beyond(Key, u64),
    /// A negative add, for others' reservations.
    Add(Key),
    /// Keys that a call which does not wait wanted together.
    Keys(Vec<(Key, Expect)>),
    /// A lock, because the start timestamp could not move. With its keys, if the call would have taken them all.
    Move(Vec<Key>),
}

impl Denied {
    /// Leaves out what the transaction may have denied itself, by its own locks and changes.
    pub fn by(op: &Op, result: &Result<Answer, Error>, txn: &TxnRecord) -> Vec<Denied> {
        let knows = |key: &Key| txn.writes.contains_key(key) || txn.locks.iter().any(|(held, _)| held == key);
        let keys = |keys: Vec<(Key, Expect)>| {
            let is_new = keys.iter().all(|(key, _)| !knows(key) && !txn.deltas.contains_key(key));
            is_new.then_some(Denied::Keys(keys))
        };
        match (op, result) {
            (Op::Take { key, amount, .. }, Err(Error::Insufficient { .. })) if !knows(key) => {
                vec![Denied::Take(key.clone(), i128::from(*amount) - i128::from(*txn.deltas.get(key).unwrap_or(&0)))]
            }
            (Op::Available(key), Ok(Answer::Available(left))) => vec![Denied::Beyond(key.clone(), *left)],
            (Op::Commit { .. } | Op::Detach { .. }, Err(Error::Insufficient { key })) => vec![Denied::Add(key.clone())],
            (Op::Lock { keys, .. }, Err(Error::Conflict { .. })) => {
                vec![Denied::Move(keys.iter().map(|(key, _)| key.clone()).collect())]
            }
            (Op::SkipLocked { .. } | Op::LockFirst(_), Err(Error::Conflict { .. })) => vec![Denied::Move(Vec::new())],
            (Op::Lock { keys: wanted, wait: 0 }, Err(Error::Locked { .. })) => Vec::from_iter(keys(wanted.clone())),
            (Op::SkipLocked { keys: offers, limit }, Ok(Answer::Taken(rows))) => {
                let last = rows.last().filter(|_| rows.len() == *limit).map(|(key, _)| key);
                let tried = offers.iter().take_while(|(key, _)| *limit > 0 && Some(key) != last);
                let passed = tried.filter(|(key, _)| rows.iter().all(|(taken, _)| taken != key));
                passed.filter_map(|offer| keys(vec![offer.clone()])).collect()
            }
            (Op::LockFirst(offers), Ok(Answer::Group(taken))) => {
                let groups =
                    (0..taken.as_ref().map_or(usize::MAX, |(index, _)| *index)).map(|index| offers.group(index));
                let groups = groups.map(|group| Vec::from_iter(group.cloned()));
                groups.take_while(|group| !group.is_empty()).filter_map(keys).collect()
            }
            _ => Vec::new(),
        }
    }
}
