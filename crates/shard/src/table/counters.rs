//! The replicated state of the rows that open transactions add to or take from.
//!
//! Invariant: every committed delta below the lowest floor has been folded into a version, and no other has.
//!
//! A row is here only while a transaction has a share in it. Otherwise it is a plain row in the store.

use super::Blob;
use super::effect::{Delta, Number};
use crate::mvcc::versions::Puts;
use imbl::{OrdMap, OrdSet};
use leasehold_proto::format::Since;
use leasehold_proto::*;
use serde::{Deserialize, Serialize};
use std::ops::{Bound, Deref};

/// What a share takes in memory beside its key.
pub const SHARE_BYTES: usize = 256;

/// A map has the same bytes as a list of pairs. Read as a map, it would reserve whatever length the bytes claim.
fn pairs<'de, D, K, V>(deserializer: D) -> Result<OrdMap<K, V>, D::Error>
where
    D: serde::Deserializer<'de>,
    K: Deserialize<'de> + Ord + Clone,
    V: Deserialize<'de> + Clone,
{
    Vec::<(K, V)>::deserialize(deserializer).map(OrdMap::from_iter)
}

/// One transaction's part in a counter: a shared lock on the row.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Share {
    /// Of the last lock request that was granted it.
    pub seq: u32,
    pub reserved: u64,
    /// What its commit will add, once that is prewritten.
    pub delta: Option<i64>,
    /// It commits at or above this. `NONE` without a delta, and at its primary, where the timestamp is yet to be chosen.
    pub floor: Timestamp,
    /// A resumer's: once it is known to have detached, its hold needs only this.
    pub replaces_holds: Since<8, bool>,
}

impl Share {
    /// The floor of a hold's share, which is above any commit.
    pub const KEPT: Timestamp = Timestamp(u64::MAX);
    /// No other share's floor is above this.
    pub const HIGHEST_FLOOR: Timestamp = Timestamp(u64::MAX - 1);

    /// The most that it can still subtract.
    pub fn debit(&self) -> i128 {
        let subtracted = self.delta.map(|delta| -i128::from(delta.min(0)));
        // A hold's delta is not final: its resumer may yet use all that it has reserved.
        let reserved = if subtracted.is_none() || self.floor == Share::KEPT { self.reserved.into() } else { 0 };
        subtracted.unwrap_or(0).max(reserved)
    }

    pub fn credit(&self) -> i128 {
        self.delta.map_or(0, |delta| delta.max(0).into())
    }

    /// A hold's share that covers this reservation and this delta, and all that it covered before. Others count it as
    /// prewritten. But its floor is above any commit, so it is never applied, and nobody waits for it.
    pub fn keeping(self, reserved: u64, amount: i64) -> Share {
        let (reserved, earlier) = (self.reserved.max(reserved), self.delta.unwrap_or(0));
        let (lowest, highest) = (amount.min(earlier), amount.max(earlier));
        // A share has one delta. Beside a credit, a debit is kept as a reservation.
        let (reserved, delta) = match lowest.min(0).unsigned_abs() {
            debit if debit > reserved && highest <= 0 => (reserved, Some(lowest)),
            debit => (reserved.max(debit), Some(highest)),
        };
        Share { seq: u32::MAX, reserved, delta, replaces_holds: Since(false), floor: Share::KEPT }
    }

    /// A hold's share that covers just this delta. Of what was `reserved`, it keeps no more than that subtracts.
    pub fn net(reserved: u64, amount: i64) -> Share {
        let reserved = reserved.min(amount.min(0).unsigned_abs());
        Share { delta: Some(amount), ..Share::default().keeping(reserved, 0) }
    }
}

/// The counters that one transaction has a share in.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CounterKeys {
    keys: Vec<Blob>,
    bytes: usize,
}

impl CounterKeys {
    pub fn insert(&mut self, key: &[u8]) {
        self.keys.push(key.into());
        self.bytes += key.len();
    }

    pub fn remove(&mut self, key: &[u8]) {
        if let Some(index) = self.keys.iter().rposition(|other| **other == *key) {
            self.bytes -= self.keys.swap_remove(index).len();
        }
    }

    pub fn retain(&mut self, keep: impl Fn(&[u8]) -> bool) {
        self.keys.retain(|key| keep(key));
        self.bytes = self.keys.iter().map(|key| key.len()).sum();
    }

    pub fn memory(&self) -> usize {
        self.keys.len() * SHARE_BYTES + self.bytes
    }
}

impl Deref for CounterKeys {
    type Target = [Blob];

    fn deref(&self) -> &[Blob] {
        &self.keys
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Counter {
    /// The row's newest version.
    folded: Number,
    /// Committed deltas that a prewritten one may yet come before.
    #[serde(deserialize_with = "pairs")]
    unfolded: OrdMap<(Timestamp, TxnId), i64>,
    /// The sums of the positive ones and of the negative ones.
    gained: i128,
    lost: i128,
    #[serde(deserialize_with = "pairs")]
    shares: OrdMap<TxnId, Share>,
    floors: OrdSet<(Timestamp, TxnId)>,
    /// Sums over the shares.
    debits: i128,
    credits: i128,
    reserved: i128,
}

impl Counter {
    pub fn new(folded: Number) -> Counter {
        Counter { folded, ..Counter::default() }
    }

    pub fn share(&self, txn: TxnId) -> Option<&Share> {
        self.shares.get(&txn)
    }

    pub fn shares(&self) -> impl ExactSizeIterator<Item = (&TxnId, &Share)> {
        self.shares.iter()
    }

    pub fn shares_after(&self, txn: Option<TxnId>) -> impl Iterator<Item = (&TxnId, &Share)> {
        self.shares.range((txn.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
    }

    pub fn newest(&self) -> Number {
        self.folded
    }

    /// The latest commit that has changed it, which need not have its version yet.
    pub fn last_commit(&self) -> Timestamp {
        self.unfolded.get_max().map_or(self.folded.version, |&((at, _), _)| at)
    }

    pub fn unfolded(&self) -> usize {
        self.unfolded.len()
    }

    pub fn reserved(&self) -> i128 {
        self.reserved
    }

    /// What is left if every pending debit commits and no pending credit does.
    pub fn available(&self) -> i128 {
        i128::from(self.folded.value) + self.gained + self.lost - self.debits
    }

    /// Every version that is still to be written lies between these, in whichever order the deltas land.
    pub fn bounds(&self) -> (i128, i128) {
        let value = i128::from(self.folded.value);
        (value + self.lost - self.debits, value + self.gained + self.credits)
    }

    /// Those whose deltas may commit at or below `at`, lowest floor first.
    pub fn in_doubt(&self, at: Timestamp) -> impl Iterator<Item = TxnId> {
        self.floors.iter().take_while(move |(floor, _)| *floor <= at).map(|&(_, txn)| txn)
    }

    /// Returns the share that it had.
    fn set(&mut self, txn: TxnId, share: Option<Share>) -> Option<Share> {
        let old = match share {
            Some(share) => self.shares.insert(txn, share),
            None => self.shares.remove(&txn),
        };
        let (from, to) = (old.unwrap_or_default(), share.unwrap_or_default());
        self.debits += to.debit() - from.debit();
        self.credits += to.credit() - from.credit();
        self.reserved += i128::from(to.reserved) - i128::from(from.reserved);
        if from.floor != Timestamp::NONE {
            self.floors.remove(&(from.floor, txn));
        }
        if to.floor != Timestamp::NONE {
            self.floors.insert((to.floor, txn));
        }
        old
    }

    fn count(&mut self, delta: i64, sign: i128) {
        *(if delta > 0 { &mut self.gained } else { &mut self.lost }) += sign * i128::from(delta);
    }

    fn commit(&mut self, key: &[u8], txn: TxnId, delta: i64, at: Timestamp, puts: &mut Puts) {
        if self.floors.is_empty() && self.unfolded.is_empty() {
            self.folded.add(key, delta, at, puts);
        } else {
            self.count(delta, 1);
            self.unfolded.insert((at, txn), delta);
        }
    }

    /// Writes a version for each timestamp that is complete. Different primaries may choose the same one.
    fn fold(&mut self, key: &[u8], puts: &mut Puts) {
        let lowest_floor = self.floors.get_min().map_or(Timestamp(u64::MAX), |&(floor, _)| floor);
        let mut sum = 0i64;
        while let Some(&((at, txn), delta)) = self.unfolded.get_min().filter(|((at, _), _)| *at < lowest_floor) {
            self.unfolded.remove(&(at, txn));
            self.count(delta, -1);
            sum = sum.wrapping_add(delta);
            if self.unfolded.get_min().is_none_or(|((next, _), _)| *next > at) {
                self.folded.add(key, std::mem::take(&mut sum), at, puts);
            }
        }
    }
}

impl Number {
    /// The leader has checked that the result fits, though a sum of deltas by itself need not.
    fn add(&mut self, key: &[u8], delta: i64, at: Timestamp, puts: &mut Puts) {
        self.value = self.value.wrapping_add(delta);
        puts.row(key, std::mem::replace(&mut self.version, at), Some(&counter::spell(self.value)), None, at);
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CounterTable {
    #[serde(deserialize_with = "pairs")]
    rows: OrdMap<Blob, Counter>,
    unfolded: usize,
}

impl CounterTable {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn get(&self, key: &[u8]) -> Option<&Counter> {
        self.rows.get(key)
    }

    pub fn range<'a>(
        &'a self,
        range: (Bound<&'a [u8]>, Bound<&'a [u8]>),
    ) -> impl Iterator<Item = (&'a [u8], &'a Counter)> {
        self.rows.range::<_, [u8]>(range).map(|(key, counter)| (&**key, counter))
    }

    /// Of all the counters.
    pub fn unfolded(&self) -> usize {
        self.unfolded
    }

    /// Looks at so many from `start` on, and returns where to go on.
    pub fn retain_from(&mut self, start: &[u8], most: usize, keep: impl Fn(&[u8]) -> bool) -> Option<Blob> {
        let mut keys = self.rows.range::<_, [u8]>((Bound::Included(start), Bound::Unbounded)).map(|(key, _)| key);
        let lost = Vec::from_iter(keys.by_ref().take(most).filter(|key| !keep(key)).cloned());
        let next = keys.next().cloned();
        self.unfolded -= lost.iter().filter_map(|key| self.rows.remove(key)).map(|it| it.unfolded()).sum::<usize>();
        next
    }

    /// Gives a transaction a share, or replaces the one that it has. Returns whether it is new.
    pub fn share(&mut self, txn: TxnId, key: &[u8], stored: Option<Number>, share: Share) -> bool {
        match self.rows.get_mut(key) {
            Some(counter) => counter.set(txn, Some(share)).is_none(),
            None => {
                let mut counter = Counter::new(stored.unwrap_or_default());
                counter.set(txn, Some(share));
                self.rows.insert(key.into(), counter);
                true
            }
        }
    }

    /// The transaction's primary has promised to commit above `at`.
    pub fn raise_floor(&mut self, txn: TxnId, key: &[u8], at: Timestamp, puts: &mut Puts) {
        self.edit(key, puts, |counter, _| {
            if let Some(&share) = counter.share(txn).filter(|share| share.floor != Timestamp::NONE) {
                counter.set(txn, Some(Share { floor: share.floor.max(Timestamp(at.0.saturating_add(1))), ..share }));
            }
        });
    }

    /// Whether a commit at `at` applies a delta that the transaction has prewritten.
    pub fn adds_to(&self, txn: TxnId, key: &[u8], at: Timestamp) -> bool {
        self.get(key)
            .and_then(|counter| counter.share(txn))
            .is_some_and(|share| share.delta.is_some() && share.floor <= at)
    }

    /// Ends a share. Its delta takes effect if the transaction has `committed`, unless it is a late copy: that was
    /// prewritten after the verdict had been here, and so has a floor above it.
    pub fn leave(&mut self, txn: TxnId, key: &[u8], committed: Option<Timestamp>, puts: &mut Puts) {
        self.edit(key, puts, |counter, puts| {
            if let (Some(Share { delta: Some(delta), floor, .. }), Some(at)) = (counter.set(txn, None), committed)
                && floor <= at
            {
                counter.commit(key, txn, delta, at, puts);
            }
        });
    }

    /// For a delta that came with its commit.
    pub fn commit(&mut self, txn: TxnId, &Delta { key, amount, stored }: &Delta, at: Timestamp, puts: &mut Puts) {
        match stored {
            Some(mut stored) => stored.add(key, amount, at, puts),
            None => self.edit(key, puts, |counter, puts| counter.commit(key, txn, amount, at, puts)),
        }
    }

    fn edit(&mut self, key: &[u8], puts: &mut Puts, edit: impl FnOnce(&mut Counter, &mut Puts)) {
        let Some(counter) = self.rows.get_mut(key) else { return };
        self.unfolded -= counter.unfolded();
        edit(counter, puts);
        counter.fold(key, puts);
        self.unfolded += counter.unfolded();
        if counter.shares.is_empty() {
            self.rows.remove(key);
        }
    }
}
