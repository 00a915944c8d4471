//! Nobody is told "sold out" beside a free seat: a take is refused, a key passed over or a lock in conflict only for a cause.
//! Nor does `available` show less than is surely left, or more than can be.
//!
//! What was rolled back, or never granted, may stay on a shard for a while, and is always taken for a cause. So these checks
//! bite on keys that are new, as those of [`crate::swarm::Shape::Selling`] are.

use super::versions::{Version, Versions};
use super::{Findings, Promise, name};
use crate::claims::{Claim, Denial, Denied};
use crate::history::{History, TxnRecord, number};
use crate::time::{At, MS, Micros};
use crate::world::World;
use leasehold_proto::{Expect, Key, TxnId};
use rustc_hash::FxHashMap;

/// A little less than a shard waits for word of a holder, before it takes that one for open.
const PATIENCE: Micros = 240 * MS;
/// Reads of larger values than this may be more than a transaction remembers.
const SMALL_VALUE: usize = 1 << 10;

struct Judge<'a> {
    history: &'a History,
    versions: &'a Versions<'a>,
    /// By their last identities.
    txns: FxHashMap<TxnId, &'a TxnRecord>,
    /// By their families.
    committers: FxHashMap<TxnId, &'a TxnRecord>,
    /// The same for all who have asked to detach.
    detachers: FxHashMap<TxnId, Vec<&'a TxnRecord>>,
}

pub fn check(history: &History, versions: &Versions, findings: &mut Findings) {
    let txns = history.txns.iter().filter_map(|txn| Some((txn.identities.last()?.0, txn))).collect();
    let committers = history.txns.iter().filter(|txn| history.committed_at(txn).is_some());
    let committers = committers.filter_map(|txn| Some((txn.family()?, txn))).collect();
    let mut detachers = FxHashMap::<_, Vec<_>>::default();
    for txn in history.txns.iter().filter(|txn| txn.detach.is_some()) {
        txn.family().into_iter().for_each(|hold| detachers.entry(hold).or_default().push(txn));
    }
    let judge = Judge { history, versions, txns, committers, detachers };
    for denial in
        history.claims.denials.iter().filter(|it| history.unsafe_recoveries.iter().all(|&(from, _)| it.answered < from))
    {
        let txn = &history.txns[denial.txn];
        let (kind, has_cause) = match &denial.what {
            Denied::Take(key, amount) => ("judged: refused takes", judge.least_left(txn, denial, key) < Some(*amount)),
            &Denied::Beyond(ref key, left) => {
                let (least, most) = (judge.least_left(txn, denial, key), judge.most_left(denial, key));
                if most.is_some_and(|most| i128::from(left) > most.max(0)) {
                    let evidence = format!("{left} of {key:?} was called available at {}", At(denial.answered));
                    findings.broken(Promise::Exclusion, format!("{evidence}, where at most {most:?} was"));
                }
                let is_exact = least == most && left > 0 && judge.surely_kept(denial, key) > 0;
                (
                    if is_exact { "judged: available, exactly, beside a hold" } else { "judged: available" },
                    least <= Some(left.into()),
                )
            }
            Denied::Add(key) => ("judged: refused adds", judge.debits(txn, denial, key) > 0),
            Denied::Keys(keys) => (
                "judged: keys passed over",
                denial.answered >= denial.asked + PATIENCE
                    || keys.iter().any(|offer| judge.may_be_taken(txn, denial, offer))
                    || judge.may_be_pinned(txn, denial, &[]),
            ),
            Denied::Move(keys) => ("judged: conflicts of locks", judge.may_be_pinned(txn, denial, keys)),
        };
        findings.tally.count(kind);
        if !has_cause {
            let evidence =
                format!("{} was denied {:?} at {} without a cause", name(txn), denial.what, At(denial.answered));
            findings.broken(Promise::Service, evidence);
        }
    }
}

impl<'a> Judge<'a> {
    fn rivals(&self, txn: &TxnRecord, denial: &Denial, key: &Key) -> impl Iterator<Item = (TxnId, Claim)> {
        let may_be_own = |(id, claim): &(TxnId, Claim)| {
            let is_of_the_call =
                World::app_of(*id) == txn.app && (denial.asked..=denial.answered).contains(&claim.first);
            is_of_the_call && !self.txns.contains_key(id)
        };
        let least =
            || self.history.claims.on(key).filter(may_be_own).min_by_key(|(_, claim)| claim.debit).map(|(id, _)| id);
        let own = denial.identity.or_else(least).filter(|_| !matches!(denial.what, Denied::Beyond(..)));
        self.history.claims.on(key).filter(move |&(id, claim)| Some(id) != own && claim.first <= denial.answered)
    }

    /// The claim's transaction, unless a request of it may have come after its verdict.
    fn without_late_copy(&self, id: TxnId, claim: Claim) -> Option<&'a TxnRecord> {
        self.txns.get(&id).copied().filter(|_| claim.last < self.history.durable_from(id))
    }

    /// The commit of the transaction, or of the hold that it has left its rows to, if that was acknowledged before the call.
    fn commit_of(&self, txn: &'a TxnRecord, denial: &Denial) -> Option<&'a TxnRecord> {
        let committer = *self.committers.get(&txn.family()?)?;
        let is_its_own = std::ptr::eq(committer, txn) || txn.is_handed_on();
        (is_its_own && committer.acknowledged()? <= denial.asked).then_some(committer)
    }

    /// From the last put that was acknowledged before the call, all that had been decided by its end. Says if there was such a put.
    fn candidates(&self, denial: &Denial, key: &Key) -> (bool, Vec<&'a Version<'a>>) {
        let versions = self.versions.of(key);
        let last_put = versions.iter().rposition(|it| it.delta.is_none() && is_acknowledged(it, denial));
        let is_decided = |it: &&Version| self.history.undecided_until(it.writer) <= denial.answered;
        (last_put.is_some(), versions[last_put.unwrap_or(0)..].iter().filter(is_decided).collect())
    }

    /// The most that others can have had reserved, or were subtracting.
    fn debits(&self, txn: &TxnRecord, denial: &Denial, key: &Key) -> i128 {
        let has_ended = |&(id, claim): &(TxnId, Claim)| {
            let commit = self.without_late_copy(id, claim).and_then(|rival| self.commit_of(rival, denial));
            commit.is_some_and(|commit| commit.deltas.contains_key(key))
        };
        let left = self.rivals(txn, denial, key).filter(|rival| !has_ended(rival));
        left.map(|(id, claim)| self.net_of(id, claim, denial, key).unwrap_or(claim.debit)).sum()
    }

    /// The last of a hold's owners whose detach was acknowledged before the call.
    fn last_detacher(&self, hold: Option<TxnId>, denial: &Denial) -> Option<&'a TxnRecord> {
        let has_detached = |it: &&TxnRecord| detach_answered(it).is_some_and(|answered| answered <= denial.asked);
        self.detachers.get(&hold?)?.iter().copied().filter(has_detached).max_by_key(|it| detach_asked(it))
    }

    /// What is left of a claim once its owner has detached: the net debit if that is the last detach, and otherwise nothing.
    fn net_of(&self, id: TxnId, claim: Claim, denial: &Denial, key: &Key) -> Option<i128> {
        let owner = self.without_late_copy(id, claim).filter(|it| it.is_handed_on())?;
        let last =
            self.last_detacher(owner.family(), denial).filter(|last| detach_asked(owner) <= detach_asked(last))?;
        let is_heard = owner.hold.is_none() && std::ptr::eq(owner, last) || denial.answered < denial.asked + PATIENCE;
        let is_netted = is_heard && last.deltas.contains_key(key);
        is_netted.then(|| if std::ptr::eq(owner, last) { debit(last, key) } else { 0 })
    }

    /// What the holds that were open throughout the call must have kept, whichever of their later detaches took effect.
    fn surely_kept(&self, denial: &Denial, key: &Key) -> i128 {
        let open = self.detachers.iter().filter(|&(&hold, _)| self.history.durable_from(hold) > denial.answered);
        let kept = |(&hold, all): (&TxnId, &Vec<&TxnRecord>)| {
            let since = detach_asked(self.last_detacher(Some(hold), denial)?);
            let has_followed =
                |it| self.history.detached_again(it) && self.history.undecided_until(it) <= denial.answered;
            let owners =
                all.iter().filter(|it| detach_asked(it) == since || detach_asked(it) > since && has_followed(it));
            owners.map(|it| debit(it, key)).min()
        };
        open.filter_map(kept).sum()
    }

    /// The most that anybody can have taken from the counter, unless it may have held no number.
    fn most_left(&self, denial: &Denial, key: &Key) -> Option<i128> {
        Some(self.sums(denial, key, |delta| delta > 0)?.into_iter().max()? - self.surely_kept(denial, key))
    }

    /// The least that the counter can have had for the transaction, unless it may have held no number.
    fn least_left(&self, txn: &TxnRecord, denial: &Denial, key: &Key) -> Option<i128> {
        Some(self.sums(denial, key, |delta| delta < 0)?.into_iter().min()? - self.debits(txn, denial, key))
    }

    /// From each put that may have been the last. Of the deltas that were not acknowledged, it has those that `count`.
    fn sums(&self, denial: &Denial, key: &Key, count: fn(i64) -> bool) -> Option<Vec<i128>> {
        let (has_put, versions) = self.candidates(denial, key);
        let mut sums = Vec::from_iter((!has_put).then_some(0));
        for version in versions {
            match version.delta {
                None => sums.push(number(version.value.as_ref())?.into()),
                Some(delta) if count(delta) || is_acknowledged(version, denial) => {
                    *sums.last_mut()? += i128::from(delta)
                }
                Some(_) => {}
            }
        }
        Some(sums)
    }

    /// Whether the key may have been held, kept for a waiter, or not as expected.
    fn may_be_taken(&self, txn: &TxnRecord, denial: &Denial, (key, expect): &(Key, Expect)) -> bool {
        let (has_put, versions) = self.candidates(denial, key);
        let mut values =
            versions.iter().map(|it| it.as_locked().map(|value| &value[..])).chain((!has_put).then_some(None));
        let has_let_go =
            |(id, claim)| self.without_late_copy(id, claim).is_some_and(|it| self.has_let_go(it, claim, denial, key));
        values.any(|value| !expect.allows(value)) || !self.rivals(txn, denial, key).all(has_let_go)
    }

    /// Whether the rival was granted the key, and a commit or a detach that was acknowledged before the call has freed it.
    fn has_let_go(&self, rival: &'a TxnRecord, claim: Claim, denial: &Denial, key: &Key) -> bool {
        let Some(&(_, since)) = rival.locks.iter().find(|(held, _)| held == key) else {
            return self.commit_of(rival, denial).is_some_and(|_| rival.writes.contains_key(key));
        };
        let has_freed_it = |heir: &&TxnRecord| {
            let detached = heir.detach.as_ref().and_then(|detach| detach.answered);
            heir.hold == rival.family()
                && detached.is_some_and(|answered| answered <= denial.asked)
                && heir.unlocked.iter().any(|it| it.key == *key && it.since == since && claim.last < it.until)
                && heir.reservations.iter().all(|(counter, _)| counter != key)
        };
        self.commit_of(rival, denial).is_some() || rival.is_handed_on() && self.txns.values().any(has_freed_it)
    }

    /// Whether something that the transaction has read may have changed by the end of the call, or been too large.
    /// A first lock call moves past the last versions of the keys that it `wants`, so those may have changed and changed back.
    fn may_be_pinned(&self, txn: &TxnRecord, denial: &Denial, wants: &[Key]) -> bool {
        let Some(first) = txn.reads.first() else { return txn.pinned || !txn.unlocked.is_empty() };
        let has_read = |key: &Key| {
            txn.reads.iter().any(|read| read.seen.shows(key).is_some()) || txn.unlocked.iter().any(|it| it.key == *key)
        };
        let is_in_the_way = |it: &Version| {
            it.at > first.at && self.history.undecided_until(it.writer) <= denial.answered
                || it.value.as_ref().is_some_and(|value| value.len() > SMALL_VALUE)
        };
        let has_large_writes =
            txn.reads.iter().flat_map(|read| read.own.values().flatten()).any(|it| it.len() > SMALL_VALUE);
        let is_first = txn.hold.is_none() && txn.first_lock_call == Some(denial.asked);
        let has_changed_back = |key: &Key, last: &Version| {
            let is_as_read = last.value.is_none() && self.versions.value(key, first.at).is_none();
            let is_shown = self.history.undecided_until(last.writer) <= denial.asked;
            is_first && wants.contains(key) && is_as_read && is_shown
        };
        let has_changed = |(key, versions): (&&Key, &Vec<Version>)| {
            has_read(key) && versions.iter().rfind(|it| is_in_the_way(it)).is_some_and(|it| !has_changed_back(key, it))
        };
        txn.pinned || has_large_writes || self.versions.0.iter().any(has_changed)
    }
}

fn is_acknowledged(version: &Version, denial: &Denial) -> bool {
    version.writer.acknowledged().is_some_and(|when| when <= denial.asked)
}

fn detach_asked(txn: &TxnRecord) -> Micros {
    txn.detach.as_ref().map_or(0, |detach| detach.asked)
}

fn detach_answered(txn: &TxnRecord) -> Option<Micros> {
    txn.detach.as_ref()?.answered
}

fn debit(txn: &TxnRecord, key: &Key) -> i128 {
    -i128::from(txn.deltas.get(key).map_or(0, |&delta| delta.min(0)))
}
