//! The rows that holds publish, and the writes that the shard owes to them.
//!
//! Invariant: a published version is a row's newest only while its key is on its holder's list, or has a debt.
//!
//! Ann detaches with a seat, which is then on her hold's list, and *owed* its value. The [leader](crate::leader) pays that
//! with a commit of its own. Whatever frees the lock takes the key off the list and owes a deletion, unless a commit of the
//! hold writes the row. Nobody gets a key that has a debt. So the row is gone before the next holder comes, and a sale
//! replaces it directly.
//!
//! A resumer's new values wait on its own list until the verdict that it has detached. A hold's commit can be heard of before
//! its resumer's, whose intent may also be left from an earlier turn. So such a key moves to the resumer's list, and that
//! one's verdict decides.
//!
//! A lock keeps the version that its row had before it was published, so the shard's commits conflict with no resumer.
//!
//! A deletion that takes a published row away is a *withdrawal*. It says when an application last [wrote](Written) the key.

use super::effect::{Change, Write};
use super::state::{State, committed};
use super::{Blob, TxnState};
use imbl::OrdMap;
use leasehold_proto::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Says that a row may have versions, and is below every start timestamp.
pub const SOME_VERSION: Timestamp = Timestamp(1);

/// What a published row takes in memory beside its key and value.
pub const ROW_BYTES: usize = 2 * size_of::<Blob>();

pub type Rows = Vec<(Blob, Blob)>;

/// The [`written`](crate::mvcc::versions::Row::written) of the row that a key had before it was published. With `NONE`, as
/// before format 9, its end is a plain deletion until a restore has asked what the shard has lost.
pub type Written = format::Since<9, Timestamp>;

/// The rows of one detach, whose keys it has read at this timestamp. Each has its [`Written`], or none has.
pub type Publication = (Timestamp, Rows, format::Since<9, Vec<Timestamp>>);

type Listed = (Blob, Option<Blob>, Written);

fn listed((_, rows, written): &Publication) -> impl Iterator<Item = Listed> {
    let written = written.0.iter().map(|&at| format::Since(at)).chain(std::iter::repeat(Written::default()));
    rows.iter().zip(written).map(|((key, value), written)| (key.clone(), Some(value.clone()), written))
}

pub fn rows(rows: &[(Key, Value)]) -> Rows {
    rows.iter().map(|(key, value)| (key[..].into(), value[..].into())).collect()
}

pub fn memory(rows: &[(Blob, Blob)]) -> usize {
    rows.iter().map(|(key, value)| ROW_BYTES + key.len() + value.len()).sum()
}

/// One transaction's list on a shard, in order of keys. A value is a resumer's, and has yet to be shown.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Published(Box<[Listed]>);

impl Published {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn memory(&self) -> usize {
        self.0.iter().map(|(key, value, _)| ROW_BYTES + key.len() + value.as_deref().map_or(0, <[u8]>::len)).sum()
    }

    pub fn keys(&self) -> impl Iterator<Item = &Blob> {
        self.0.iter().map(|(key, ..)| key)
    }

    fn get(&self, key: &[u8]) -> Option<&Listed> {
        self.0.binary_search_by(|(other, ..)| (**other).cmp(key)).ok().map(|at| &self.0[at])
    }

    pub fn has(&self, key: &[u8]) -> bool {
        self.get(key).is_some()
    }

    pub fn shows(&self, key: &[u8]) -> bool {
        matches!(self.get(key), Some((_, None, _)))
    }

    /// They replace what it has for their keys.
    fn add(&mut self, rows: impl Iterator<Item = Listed>) {
        let mut all = Vec::from_iter(rows.chain(std::mem::take(&mut self.0)));
        all.sort_by(|one, other| one.0.cmp(&other.0));
        all.dedup_by(|later, first| later.0 == first.0);
        self.0 = all.into();
    }

    /// Returns those of the chosen keys that it was showing.
    pub fn remove(&mut self, is_chosen: impl Fn(&[u8]) -> bool) -> Vec<Listed> {
        let mut all = Vec::from(std::mem::take(&mut self.0));
        let shown = all.extract_if(.., |(key, ..)| is_chosen(key)).filter(|(_, value, _)| value.is_none()).collect();
        self.0 = all.into();
        shown
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Debt {
    /// `None` deletes.
    pub value: Option<Blob>,
    /// `NONE` only if the row has no version.
    pub replaces: Timestamp,
    pub written: Written,
}

/// A key has one debt at most, which ends with any commit that writes it.
#[derive(Clone, Default)]
pub struct Debts {
    by_hold: OrdMap<(TxnId, Blob), Debt>,
    holds: OrdMap<Blob, TxnId>,
    /// In a leader's copy: the holds that have new ones.
    pub news: Vec<TxnId>,
}

impl Debts {
    pub fn is_empty(&self) -> bool {
        self.holds.is_empty()
    }

    pub fn has(&self, key: &[u8]) -> bool {
        self.holds.contains_key(key)
    }

    pub fn hold_of(&self, key: &[u8]) -> Option<TxnId> {
        self.holds.get(key).copied()
    }

    fn get(&self, key: &[u8]) -> Option<&Debt> {
        self.holds.get_key_value(key).and_then(|(key, &hold)| self.by_hold.get(&(hold, key.clone())))
    }

    pub fn of(&self, hold: TxnId) -> impl Iterator<Item = (&Blob, &Debt)> {
        let debts = self.by_hold.range((hold, Blob::from(&[][..]))..);
        debts.take_while(move |((other, _), _)| *other == hold).map(|((_, key), debt)| (key, debt))
    }

    /// Each comes once for each debt, and in order.
    pub fn holds(&self) -> impl Iterator<Item = TxnId> {
        self.by_hold.keys().map(|&(hold, _)| hold)
    }

    pub fn into_items(self) -> impl Iterator<Item = (TxnId, Blob, Debt)> {
        self.by_hold.into_iter().map(|((hold, key), debt)| (hold, key, debt))
    }

    pub fn insert(&mut self, hold: TxnId, key: Blob, debt: Debt) {
        self.cancel(&key);
        self.holds.insert(key.clone(), hold);
        self.by_hold.insert((hold, key), debt);
    }

    fn cancel(&mut self, key: &[u8]) {
        if let Some((key, hold)) = self.holds.remove_with_key(key) {
            self.by_hold.remove(&(hold, key));
        }
    }

    /// At a split.
    pub fn keep_only(&mut self, slots: &Slots) {
        let moved = Vec::from_iter(self.holds.keys().filter(|key| !slots.has_key(key)).cloned());
        moved.iter().for_each(|key| self.cancel(key));
    }
}

impl State {
    /// Whether any row is listed or has a debt.
    pub(super) fn has_published_rows(&self) -> bool {
        self.table.totals().publishers > 0 || !self.debts.is_empty()
    }

    /// The lists of a transaction and of its kin.
    pub fn published_with<'s>(&'s self, holder: &'s TxnState) -> impl Iterator<Item = &'s Published> {
        let kin = self.holds.kin(holder.txn.id).and_then(|kin| self.table.get(kin));
        [holder].into_iter().chain(kin).map(|it| &it.published).filter(|list| !list.is_empty())
    }

    /// Whether the store may show a published version of a key that this transaction holds.
    pub fn hides(&self, holder: &TxnState, key: &[u8]) -> bool {
        self.published_with(holder).any(|list| list.shows(key)) || self.debts.has(key)
    }

    /// `None` unless a hold publishes the key, or is owed its withdrawal.
    pub fn written_before_publishing(&self, holder: Option<&TxnState>, key: &[u8]) -> Option<Timestamp> {
        let listed = holder.and_then(|holder| self.published_with(holder).find_map(|list| list.get(key)));
        let written = listed.map(|&(.., written)| written).or_else(|| Some(self.debts.get(key)?.written))?;
        Some(written.0).filter(|&at| at != Timestamp::NONE).or(self.missing.withdraws_all.0.then_some(SOME_VERSION))
    }

    /// Those of a commit's deletions that are withdrawals, before it is applied.
    pub(super) fn withdrawals(&self, id: TxnId, change: &Change) -> BTreeMap<Blob, Timestamp> {
        let Change::Finish { verdict: Verdict::Committed(at), ref values, keep, .. } = *change else {
            return BTreeMap::new();
        };
        let holder = self.table.get(id);
        if !id.is_of_expiry(at) && holder.is_none_or(|holder| self.published_with(holder).next().is_none()) {
            return BTreeMap::new();
        }
        let deleted = committed(holder, &values.writes, keep).filter(|(_, _, value, _)| value.is_none());
        deleted.filter_map(|(key, ..)| self.written_before_publishing(holder, key).map(|at| (key.into(), at))).collect()
    }

    /// Before a change is applied, but for what a resumer leaves to its hold.
    pub(super) fn follow_publishers(&mut self, id: TxnId, change: &Change) {
        match *change {
            Change::Publish(ref rows) => self.show(id, &Vec::from_iter(listed(&rows.0))),
            Change::PublishLater(ref rows) => self.table.edit(id, |edit| edit.txn.published.add(listed(&rows.0))),
            Change::Release { ref numbers, .. } => {
                let Some(holder) = self.table.get(id).filter(|holder| !holder.published.is_empty()) else { return };
                let locks = numbers.iter().filter_map(|&number| holder.locks.get(number as usize));
                let released = BTreeSet::from_iter(locks.map(|lock| lock.key.clone()));
                self.withdraw(id, |key| released.contains(key));
            }
            Change::Finish { verdict, ref values, keep, .. } => {
                if !self.debts.is_empty() && matches!(verdict, Verdict::Committed(_)) {
                    committed(self.table.get(id), &values.writes, keep).for_each(|(key, ..)| self.debts.cancel(key));
                }
                let holder = self.table.get(id).filter(|holder| holder.verdict.is_none());
                if holder.is_some_and(|holder| self.published_with(holder).next().is_some()) {
                    self.end_publisher(id, verdict, &values.writes);
                }
            }
            _ => {}
        }
    }

    fn end_publisher(&mut self, id: TxnId, verdict: Verdict, writes: &[Write]) {
        let mut written = BTreeSet::new();
        match (verdict, self.holds.hold_of(id)) {
            (Verdict::RolledBack { reason: AbortReason::Detached, .. }, Some(hold)) => self.change_basket(id, hold),
            (Verdict::Committed(_), hold) => {
                written = self.written_by(id, writes);
                hold.into_iter().for_each(|hold| self.pass_on(hold, id, &written));
                if let Some(resumer) = self.holds.resumer_of(id) {
                    self.pass_on(id, resumer, &self.written_by(resumer, &[]));
                }
            }
            (Verdict::RolledBack { .. }, _) => {}
        }
        // The rest stay listed while a large commit is being applied.
        self.withdraw(id, |key| !written.contains(key));
    }

    /// The published keys among those that its commit would write.
    fn written_by(&self, id: TxnId, writes: &[Write]) -> BTreeSet<Blob> {
        let Some(holder) = self.table.get(id) else { return BTreeSet::new() };
        let lists = Vec::from_iter(self.published_with(holder));
        let keys = committed(Some(holder), writes, 0).map(|(key, ..)| key);
        keys.filter(|key| lists.iter().any(|list| list.shows(key))).map(Blob::from).collect()
    }

    fn pass_on(&mut self, hold: TxnId, resumer: TxnId, keys: &BTreeSet<Blob>) {
        let shown = self.unlist(hold, |key| keys.contains(key));
        self.table.edit(resumer, |edit| edit.txn.published.add(shown.into_iter()));
    }

    /// The hold has lost and inherited its locks already.
    fn change_basket(&mut self, resumer: TxnId, hold: TxnId) {
        let Some(from) = self.table.get(resumer) else { return };
        let unlocked = BTreeSet::from_iter(from.locks.unlocked().map(Blob::from));
        let rows = Vec::from_iter(from.published.0.iter().filter(|(_, value, _)| value.is_some()).cloned());
        self.withdraw(hold, |key| unlocked.contains(key));
        self.show(hold, &rows);
    }

    /// The rows are in order of keys, and have values.
    fn show(&mut self, hold: TxnId, rows: &[Listed]) {
        let Some(holder) = self.table.get(hold).filter(|_| !rows.is_empty()) else { return };
        let row = |key: &Blob| rows.binary_search_by(|(other, ..)| other.cmp(key)).ok().map(|at| &rows[at]);
        let locks = holder.locks.from(0).filter(|(_, lock)| holder.holds(lock));
        let held = Vec::from_iter(locks.filter_map(|(number, lock)| Some((number, lock.version, row(&lock.key)?))));
        self.table.edit(hold, |edit| {
            edit.txn.published.add(held.iter().map(|(.., (key, _, written))| (key.clone(), None, *written)));
            for &(number, version, _) in &held {
                edit.update(number as u32, |lock| lock.version = version.max(SOME_VERSION));
            }
        });
        for (_, replaces, (key, value, written)) in held {
            self.owe(hold, key.clone(), Debt { value: value.clone(), replaces, written: *written });
        }
    }

    /// Even a value that was never written is deleted, so that a late copy of its request finds the row changed.
    fn withdraw(&mut self, hold: TxnId, is_chosen: impl Fn(&[u8]) -> bool) {
        for (key, _, written) in self.unlist(hold, is_chosen) {
            self.owe(hold, key, Debt { value: None, replaces: SOME_VERSION, written });
        }
    }

    fn unlist(&mut self, id: TxnId, is_chosen: impl Fn(&[u8]) -> bool) -> Vec<Listed> {
        let mut shown = Vec::new();
        self.table.edit(id, |edit| shown = edit.txn.published.remove(is_chosen));
        shown
    }

    fn owe(&mut self, hold: TxnId, key: Blob, debt: Debt) {
        self.debts.insert(hold, key, debt);
        if !self.logs_changes && self.debts.news.last() != Some(&hold) {
            self.debts.news.push(hold);
        }
    }
}
