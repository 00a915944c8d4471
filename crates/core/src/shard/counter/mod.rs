//! Counters: rows that any number of open transactions add to or take from.
//!
//! Invariant: whatever a verdict says, its deltas can be applied, and no reservation is left without cover.
//!
//! A row has 5. Ann takes 3 and Bob 2, which gives each a *share*: a lock that only an ordinary lock conflicts with.
//! Cat is refused. Ann and Bob prewrite their deltas, and each is told a floor. Bob's verdict comes first and says 25,
//! but Ann may still commit at 20, so his delta waits. With hers the row gets two plain versions, 2 at 20 and 0 at 25.
//!
//! Readers therefore find only plain rows. They wait for each floor at or below their timestamp, as for any prewrite.
//! A floor is above every verdict that the shard has seen, so a debit commits above the credits that covered it.

mod state;

pub use state::{CounterKeys, CounterTable, Share};

use super::Result;
use super::effect::{Change, Delta, Number};
use super::leader::Leader;
use crate::machine::{Context, ReplyTo, Route};
use leasehold_proto::limits::MAX_COUNTERS;
use leasehold_proto::*;
use state::Counter;
use std::borrow::Cow;

/// What a share takes in memory beside its key.
pub const SHARE_BYTES: usize = 256;
/// With this many deltas waiting to be folded, the primaries of the lowest floors are asked to commit later.
const PUSH_UNFOLDED: usize = 16_000;
const PUSHED_AT_ONCE: usize = 1_024;
const PUSH_EVERY_MS: u64 = 20;
/// Past this many on the shard, a counter that cannot fold takes no more deltas.
const MAX_UNFOLDED: usize = 100_000;

/// The outcome of a check, or its refusal.
type Judged<T> = Result<std::result::Result<T, Response>>;

/// What a request wants of one row.
#[derive(Clone, Copy)]
enum Claim {
    Reserve(u64),
    Add(i64),
}

impl Claim {
    /// How much more the counter would need to have. An add that only goes below zero needs nothing.
    fn shortfall(self, counter: &Counter, txn: TxnId) -> i128 {
        let own = counter.share(txn).copied().unwrap_or_default();
        let debit = match self {
            Claim::Reserve(amount) => i128::from(amount),
            Claim::Add(amount) if -i128::from(amount) > own.debit() && counter.reserved > own.reserved.into() => {
                -i128::from(amount)
            }
            Claim::Add(_) => return 0,
        };
        debit - own.debit() - counter.available()
    }
}

fn claims(request: &Request) -> impl Iterator<Item = (&Key, Claim)> {
    let (keys, writes): (&[_], &[_]) = match request {
        Request::Lock(lock) => (&lock.keys, &[]),
        Request::Prewrite(Prewrite { writes, .. }) | Request::Commit(Commit { writes, .. }) => (&[], writes),
        _ => (&[], &[]),
    };
    let reservations = keys.iter().filter_map(|(key, expect)| Some((key, Claim::Reserve(expect.share()?))));
    reservations.chain(writes.iter().filter_map(|write| Some((&write.key, Claim::Add(write.delta?)))))
}

impl Leader {
    pub fn share(&self, txn: TxnId, key: &[u8]) -> Option<Share> {
        self.state.counters.get(key)?.share(txn).copied()
    }

    /// Those who have a share in the row, but for `txn`.
    pub fn sharers(&self, key: &[u8], txn: TxnId) -> impl Iterator<Item = TxnId> {
        let shares = self.state.counters.get(key).into_iter().flat_map(Counter::shares);
        shares.map(|(&other, _)| other).filter(move |&other| other != txn)
    }

    /// Gives the row's number if it is not a counter yet.
    fn judge(&self, cx: &Context, txn: TxnId, key: &Key, claim: Claim) -> Judged<Option<Number>> {
        let (counter, stored) = match self.state.counters.get(key) {
            Some(counter) => (Cow::Borrowed(counter), None),
            None => {
                let row = self.view(cx).newest(key)?;
                let value = match counter::parse(key, row.as_ref().and_then(|row| row.value()).as_deref()) {
                    Ok(value) => value,
                    Err(problem) => return Ok(Err(Response::Invalid(problem))),
                };
                let stored = Number { value, version: row.map_or(Timestamp::NONE, |row| row.version) };
                (Cow::Owned(Counter::new(stored)), Some(stored))
            }
        };
        let is_new = counter.share(txn).is_none();
        if is_new && self.state.table.get(txn).is_some_and(|holder| holder.counters.len() >= MAX_COUNTERS) {
            return Ok(Err(Response::Invalid(counter::too_many())));
        }
        if claim.shortfall(&counter, txn) > 0 && !matches!(claim, Claim::Reserve(0)) {
            return Ok(Err(Response::Insufficient { key: key.clone() }));
        }
        let Claim::Add(amount) = claim else { return Ok(Ok(stored)) };
        let (lowest, highest) = counter.bounds();
        let reach = if amount < 0 { lowest } else { highest } + i128::from(amount);
        Ok(match i64::try_from(reach) {
            Err(_) => Err(Response::Invalid(counter::overflow(key))),
            Ok(_) if counter.unfolded() > 0 && self.state.counters.unfolded() >= MAX_UNFOLDED => {
                Err(Response::Overloaded)
            }
            Ok(_) => Ok(stored),
        })
    }

    /// For a key of a lock request that nobody is in the way of.
    pub fn judge_reservation(&self, cx: &Context, txn: TxnId, key: &Key, amount: u64) -> Judged<Option<Number>> {
        self.judge(cx, txn, key, Claim::Reserve(amount))
    }

    /// Logs a reservation that has been judged.
    pub fn reserve(&mut self, lock: &Lock, key: &[u8], reserved: u64, stored: Option<Number>) {
        let share = Share { seq: lock.seq, reserved, ..self.share(lock.txn.id, key).unwrap_or_default() };
        self.log_share(lock.txn.id, key, stored, share);
    }

    /// The deltas among these writes that are not prewritten yet.
    pub fn check_deltas<'a>(&mut self, cx: &Context, txn: TxnId, writes: &'a [Mutation]) -> Judged<Vec<Delta<'a>>> {
        let mut deltas = Vec::new();
        for (Mutation { key, held, .. }, amount) in writes.iter().filter_map(|write| Some((write, write.delta?))) {
            match self.share(txn, key) {
                Some(Share { delta: Some(_), .. }) => continue,
                None if *held => return Ok(Err(Response::LockLost)),
                _ => {}
            }
            let blocker = self.blockers_at(key, &Expect::Share(0), txn).next();
            if let Some(blocker) = blocker {
                self.suspect(blocker, cx.now);
                return Ok(Err(self.blocked(key.clone(), blocker)));
            }
            self.push_lowest_floors(cx.now, key);
            match self.judge(cx, txn, key, Claim::Add(amount))? {
                Ok(stored) => deltas.push(Delta { key, amount, stored }),
                Err(refusal) => return Ok(Err(refusal)),
            }
        }
        Ok(Ok(deltas))
    }

    /// The coordinator is told to commit at or above `min_commit`.
    pub fn prewrite_deltas(&mut self, txn: Txn, deltas: &[Delta], min_commit: Timestamp) {
        let floor = if txn.primary == self.id { Timestamp::NONE } else { min_commit };
        for &Delta { key, amount, stored } in deltas {
            let share = Share { delta: Some(amount), floor, ..self.share(txn.id, key).unwrap_or_default() };
            self.log_share(txn.id, key, stored, share);
        }
    }

    fn log_share(&mut self, txn: TxnId, key: &[u8], stored: Option<Number>, share: Share) {
        self.change(txn, Change::Share { key, stored, share });
        self.keep_for_waiters(key);
    }

    /// Undoes reservations that the application never heard of.
    pub fn release_shares(&mut self, txn: TxnId, seq: u32, shares: &[(Key, Option<u64>)]) {
        for (key, keep) in shares {
            let Some(share) = self.share(txn, key).filter(|share| share.seq < seq && share.delta.is_none()) else {
                continue;
            };
            match *keep {
                Some(keep) => self.log_share(txn, key, None, Share { reserved: share.reserved.min(keep), ..share }),
                None => {
                    self.change(txn, Change::Unshare { key });
                    self.queues.released(key);
                }
            }
        }
    }

    /// New shares must not overtake whoever waits to lock a counter, or it could wait for ever.
    pub fn keep_for_waiters(&mut self, key: &[u8]) {
        if self.state.counters.get(key).is_some() && self.queues.kept_for(key).is_none() {
            self.queues.released(key);
        }
    }

    /// Before a verdict ends the transaction's shares. The one other that may be left can be the waiter's own.
    pub fn offer_counters(&mut self, txn: TxnId) {
        for key in self.state.table.get(txn).into_iter().flat_map(|holder| holder.counters.iter()) {
            if self.state.counters.get(key).is_some_and(|counter| counter.shares().len() <= 2) {
                self.queues.released(key);
            }
        }
    }

    /// The transaction's primary has promised to commit above `at`.
    pub fn raise_floors(&mut self, txn: TxnId, at: Timestamp) {
        if self.state.table.get(txn).is_some_and(|holder| !holder.counters.is_empty()) {
            self.change(txn, Change::RaiseFloors(at));
        }
    }

    /// A coordinator that stops after its prewrite would otherwise hold the fold up for its whole lease.
    fn push_lowest_floors(&mut self, now: LeaseTime, key: &[u8]) {
        let crowded = self.state.counters.get(key).filter(|counter| counter.unfolded() >= PUSH_UNFOLDED);
        let Some(counter) = crowded.filter(|_| now >= self.next_floor_push) else { return };
        self.next_floor_push = now + PUSH_EVERY_MS;
        let (table, at) = (&self.state.table, self.max_read_ts);
        for writer in counter.in_doubt(at).take(PUSHED_AT_ONCE).filter_map(|txn| table.get(txn)) {
            self.pushes.add(table, writer.txn, at, Route::EveryWay, now);
        }
    }

    /// Holds a request back if it would be refused for want of credits that may have been acknowledged already.
    /// Otherwise gives it back. It waits for them as a read at a new timestamp would.
    pub fn await_credits(
        &mut self,
        cx: &Context,
        from: ReplyTo,
        request: Request,
        fresh: Option<Timestamp>,
    ) -> Result<Option<Request>> {
        let Some(txn) = super::validate::txn_of(&request) else { return Ok(Some(request)) };
        let wanting = claims(&request).filter_map(|(key, claim)| {
            let counter = self.state.counters.get(key)?;
            (1..=counter.credits).contains(&claim.shortfall(counter, txn.id)).then_some(counter)
        });
        let at = fresh.unwrap_or(Timestamp(u64::MAX));
        let creditors = wanting.flat_map(|counter| {
            counter.in_doubt(at).filter(|&other| counter.share(other).is_some_and(|share| share.credit() > 0))
        });
        let writers: Vec<_> = creditors.filter_map(|txn| Some(self.state.table.get(txn)?.txn)).collect();
        match fresh {
            _ if writers.is_empty() => return Ok(Some(request)),
            Some(at) => self.wait_for_writers(cx, from, request, at, writers),
            None => self.wait_for_oracle(from, request)?,
        }
        Ok(None)
    }
}
