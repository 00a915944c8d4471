//! P4 to P6 for holds that are detached, limited or aborted, and what listings say of them.

use super::freed::promised;
use super::leases::CLOCK_ERROR;
use super::{Findings, HANDOFF, Promise, lease, name};
use crate::history::{Detach, History, TxnRecord};
use crate::time::{At, MS, Micros, SECOND};
use crate::trouble::{Timeline, Trouble};
use leasehold_proto::limits::heartbeat_interval_ms;
use leasehold_proto::{AbortReason, GroupId, Key, TxnId, Verdict};
use std::collections::BTreeSet;

#[derive(Clone, Copy)]
struct Hold<'a> {
    history: &'a History,
    timeline: &'a Timeline,
    txn: &'a TxnRecord,
    /// The hold's, also for a resumer.
    id: TxnId,
    primary: GroupId,
}

pub fn check(history: &History, timeline: &Timeline, findings: &mut Findings) {
    for txn in &history.txns {
        let (Some(&(own, primary)), Some(id)) = (txn.identities.last(), txn.family()) else { continue };
        let hold = Hold { history, timeline, txn, id, primary };
        if let Some(detach) = txn.detach.as_ref().filter(|_| txn.is_handed_on() || history.detached_again(txn)) {
            hold.has_one_resumer(detach, findings);
            hold.can_commit(detach, findings);
            if !hold.resumers(detach).any(|resumer| history.detached_again(resumer)) {
                hold.is_kept(detach, findings);
                hold.is_freed(detach, findings);
            }
        } else if let Some(detach) = &txn.detach {
            Hold { id: own, ..hold }.is_freed_unanswered(detach, findings);
        }
        if txn.hold.is_none() {
            hold.commits_with_one_resumer(findings);
        }
        hold.ends_as_asked(findings);
        hold.is_listed(findings);
    }
}

/// Of two leases, each a start and a length, the one that ends later, unless it began when the other had to be over.
fn extended(last: (Micros, Micros), (from, time): (Micros, Micros)) -> (Micros, Micros) {
    if from <= last.0 + last.1 + HANDOFF && from + time > last.0 + last.1 { (from, time) } else { last }
}

impl Hold<'_> {
    /// Whether the primary's lease clock kept true time, up to [`CLOCK_ERROR`].
    fn kept_time(&self, from: Micros, until: Micros) -> bool {
        self.timeline.majority(self.primary, from.saturating_sub(SECOND), until + HANDOFF)
            && self.timeline.clocks_ran(self.primary, 0, until)
    }

    /// Whether nothing can have put it forward. Noise and outages only leave it behind.
    fn never_ahead(&self, until: Micros) -> bool {
        self.timeline.kept_clocks(self.primary, until) && self.timeline.clocks_ran(self.primary, 0, until)
    }

    /// With the drift of a node's clock over this long.
    fn error(time: Micros) -> Micros {
        CLOCK_ERROR + time / 500
    }

    fn resumers(&self, detach: &Detach) -> impl Iterator<Item = &TxnRecord> {
        detach.resumers.iter().map(|&resumer| &self.history.txns[resumer])
    }

    /// Each with its ttl.
    fn extensions_arrived(&self) -> impl Iterator<Item = (Micros, Micros)> {
        self.history.extensions_arrived.get(&self.id).into_iter().flatten().copied()
    }

    fn verdict(&self) -> Option<(Verdict, Micros)> {
        self.history.verdicts.get(&self.id).copied()
    }

    /// One at a time, and none once the time is up.
    fn has_one_resumer(&self, detach: &Detach, findings: &mut Findings) {
        let precedes = |one: &TxnRecord, other: &TxnRecord| Some(self.history.undecided_until(one)) <= other.resumed;
        for (index, resumer) in self.resumers(detach).enumerate() {
            findings.tally.count(if index == 0 { "judged: resumes" } else { "judged: resumes after a give-back" });
            let mut earlier = self.resumers(detach).take(index);
            if let Some(rival) = earlier.find(|rival| !precedes(rival, resumer) && !precedes(resumer, rival)) {
                let evidence = format!("{} was resumed by {} and {} at once", self.id, name(rival), name(resumer));
                findings.broken(Promise::Exclusion, evidence);
            }
            let first_end = detach.answered.expect("it has given a handle") + detach.ttl;
            let end = self.extensions_arrived().map(|(at, ttl)| at + ttl).fold(first_end, Ord::max);
            if resumer.began > end + Self::error(end - detach.asked) && self.kept_time(detach.asked, resumer.began) {
                let evidence =
                    format!("{} was detached until {}, and resumed after {}", self.id, At(end), At(resumer.began));
                findings.broken(Promise::NoZombies, evidence);
            }
        }
    }

    fn commits_with_one_resumer(&self, findings: &mut Findings) {
        let Some(arrivals) = self.history.resumes_arrived.get(&self.id) else { return };
        let commit =
            |id| self.history.verdicts.get(&id).map(|it| it.0).filter(|it| matches!(it, Verdict::Committed(_)));
        let resumers = BTreeSet::from_iter(arrivals.iter().map(|&(resumer, _)| resumer));
        let commits = Vec::from_iter(resumers.into_iter().filter_map(commit));
        if commits != Vec::from_iter(commit(self.id)) {
            let evidence = format!("{} has {:?}, and its resumers {commits:?}", self.id, self.verdict());
            findings.broken(Promise::OneOutcome, evidence);
        }
    }

    /// Nobody keeps a resumer from committing the rows and the deltas that were detached.
    fn can_commit(&self, detach: &Detach, findings: &mut Findings) {
        let adds_nothing = |it: &&TxnRecord| {
            it.deltas == self.txn.deltas && it.writes.keys().all(|key| self.txn.writes.contains_key(key))
        };
        for resumer in self.resumers(detach).filter(adds_nothing).filter(|resumer| resumer.detach.is_none()) {
            findings.tally.count("judged: holds that must commit");
            let after_commit = resumer.errors.iter().filter(|(_, when)| resumer.let_go.is_some_and(|it| it < *when));
            // A serializable one has asked for this refusal.
            for (error, when) in after_commit.filter(|(error, _)| !(resumer.serializable && error.kind() == "conflict"))
            {
                // A rollback asks about the hold, which another resumer may have committed. Its verdict can be collected.
                let may_be_collected = resumer.commit_began.is_none() && self.verdict().is_some_and(|it| it.1 < *when);
                if ["conflict", "locked", "lock_timeout", "deadlock", "insufficient"].contains(&error.kind())
                    || error.kind() == "too_old" && !may_be_collected
                {
                    findings.broken(Promise::Kept, format!("{} was detached, and could not commit: {error}", self.id));
                }
            }
        }
    }

    /// Whatever becomes of its resumers.
    fn is_kept(&self, detach: &Detach, findings: &mut Findings) {
        let Some((Verdict::RolledBack { reason, .. }, decided)) = self.verdict() else { return };
        let end = self.history.extended_until.get(&self.id).copied().unwrap_or(0).max(detach.asked + detach.ttl);
        let early = heartbeat_interval_ms(self.txn.lease_ms) * MS + Self::error(end - detach.asked);
        let is_lost = match reason {
            AbortReason::Expired if self.kept_time(detach.asked, decided) || self.never_ahead(decided) => {
                findings.tally.count("judged: detached holds kept");
                if end > detach.asked + detach.ttl {
                    findings.tally.count("judged: extended holds kept");
                }
                decided + early < end
            }
            AbortReason::Rebooted(_) => self.timeline.kept_clocks(self.primary, decided),
            AbortReason::Expired | AbortReason::Aborted | AbortReason::MaxHold => false,
            _ => !self.history.ends_asked.contains(&self.id),
        };
        if is_lost {
            let (end, decided) = (At(end), At(decided));
            let evidence = format!("{} was detached until {end}, yet ended as {reason:?} at {decided}", self.id);
            findings.broken(Promise::Kept, evidence);
        }
    }

    /// It lasts as long as a resumer has it. One that never heard so has had one lease, and any other is judged as an owner.
    fn is_freed(&self, detach: &Detach, findings: &mut Findings) {
        let Some(answered) = detach.answered.or(self.history.verdict(self.txn).map(|it| it.1)) else { return };
        let (mut from, mut time) = (answered, detach.ttl);
        let arrivals = self.history.resumes_arrived.get(&self.id).into_iter().flatten();
        let mut extensions = self.extensions_arrived().peekable();
        for &(resumer, arrived) in arrivals.filter(|(_, arrived)| *arrived >= detach.asked) {
            (from, time) = std::iter::from_fn(|| extensions.next_if(|it| it.0 <= arrived)).fold((from, time), extended);
            (from, time) = match self.history.txns.iter().find(|it| it.identities.iter().any(|it| it.0 == resumer)) {
                None => extended((from, time), (arrived, lease(self.txn))),
                Some(owner) => match self.history.verdict(owner) {
                    None => return,
                    Some((_, decided)) if decided > from + time => (decided, 0),
                    Some(_) => (from, time),
                },
            };
        }
        (from, time) = extensions.fold((from, time), extended);
        let due = from + time + HANDOFF;
        let promised = |shard| promised(self.timeline, [self.primary, shard], from, time);
        if !promised(self.primary) {
            return;
        }
        findings.tally.count("judged: detached holds freed");
        let held = |key: &_| self.txn.locks.iter().any(|(held, _)| held == key);
        let late = self.history.inspections.iter().filter(|look| look.at >= due && promised(look.shard));
        // A request that comes after the verdict takes a new lock.
        let strays = |shard| {
            let mut asked = self.history.asked_of(self.id, shard).flat_map(|(.., times)| times);
            asked.any(|&arrived| arrived >= self.history.durable_from(self.id))
        };
        let mut seen = late.filter(|look| !strays(look.shard)).flat_map(|look| look.locks.iter().flatten());
        if self.verdict().is_none_or(|(_, decided)| decided > due)
            || seen.any(|lock| lock.holder == self.id && held(&lock.key))
        {
            findings.broken(Promise::Freed, format!("{} was detached, and had not gone by {}", self.id, At(due)));
        }
    }

    /// A holder that falls silent while it detaches has its lease, or the time that it asked for.
    fn is_freed_unanswered(&self, detach: &Detach, findings: &mut Findings) {
        let (Some(granted), Some((_, decided))) = (self.txn.first_grant(), self.history.verdict(self.txn)) else {
            return;
        };
        let silences = self.timeline.spells(Trouble::Silent(self.txn.app));
        for silence in silences.iter().filter(|it| (granted.max(detach.asked)..decided).contains(&it.from)) {
            let arrivals = self.history.detaches_arrived.get(&self.id).into_iter().flatten();
            let (from, time) = arrivals.map(|&at| (at, detach.ttl)).fold((silence.from, lease(self.txn)), extended);
            let due = from + time + HANDOFF;
            if due <= silence.until && promised(self.timeline, [self.primary; 2], from, time) {
                findings.tally.count("judged: unanswered detaches");
                if decided > due {
                    let evidence = format!("{} fell silent as it detached, and had no verdict by {}", self.id, At(due));
                    findings.broken(Promise::Freed, evidence);
                }
            }
        }
    }

    /// Only an operator aborts, by name or by an unsafe recovery, and `max_hold` ends a hold neither sooner nor later than it says.
    fn ends_as_asked(&self, findings: &mut Findings) {
        let Some((verdict, decided)) = self.history.verdict(self.txn) else { return };
        let (id, began, limit) = (self.id, self.txn.began, self.txn.max_hold);
        let unasked = match verdict {
            Verdict::RolledBack { reason: AbortReason::Aborted, .. } => {
                findings.tally.count("judged: aborts");
                let resumers = self.history.resumes_arrived.get(&id).into_iter().flatten().map(|it| it.0);
                !resumers.chain([id]).any(|id| self.history.aborts_arrived.contains(&id))
                    && !self.history.is_before_unsafe_recovery(began, decided)
            }
            Verdict::RolledBack { reason: AbortReason::MaxHold, .. } if self.txn.resumed.is_none() => {
                findings.tally.count("judged: holds past their limit");
                limit.is_none_or(|limit| decided + Self::error(limit) < began + limit && self.kept_time(began, decided))
            }
            _ => false,
        };
        if unasked {
            findings
                .broken(Promise::Kept, format!("{id} got {verdict:?} at {}, which nobody had asked for", At(decided)));
        }
        if let (Verdict::Committed(_), Some(limit), Some(granted)) = (verdict, limit, self.txn.first_grant())
            && self
                .history
                .commit_arrived(self.txn)
                .is_some_and(|arrived| arrived > granted + limit + Self::error(limit))
            && self.kept_time(granted, decided)
        {
            findings.broken(Promise::NoZombies, format!("{} committed after its max_hold", name(self.txn)));
        }
    }

    /// A listing of a shard's held keys has each that was held all the while.
    fn is_listed(&self, findings: &mut Findings) {
        let until = self.history.held_until(self.txn);
        let Some(&(own, _)) = self.txn.identities.last() else { return };
        for listing in self.history.listings.iter().filter(|listing| listing.answered < until) {
            let is_asked = |key: &_| self.history.asked_of(own, listing.shard).any(|(_, asked, _)| asked == key);
            let here = |key: &Key| is_asked(key) && self.history.map.owner(key, listing.layout) == listing.shard;
            for lock @ (key, _) in self.txn.locks.iter().filter(|(key, granted)| *granted < listing.asked && here(key))
            {
                findings.tally.count("judged: listings");
                if !listing.keys.contains(key) && listing.answered < self.history.key_held_until(self.txn, lock) {
                    let evidence =
                        format!("{} held {key:?}, which was not listed at {}", self.id, At(listing.answered));
                    findings.broken(Promise::Service, evidence);
                }
            }
        }
    }
}
