//! P4 to P6 for holds that are detached, limited or aborted, and what listings say of them.

use super::freed::promised;
use super::leases::CLOCK_ERROR;
use super::{Findings, HANDOFF, Promise, lease, name};
use crate::history::{Detach, History, TxnRecord};
use crate::time::{At, MS, Micros, SECOND};
use crate::trouble::{Timeline, Trouble};
use leasehold_proto::limits::heartbeat_interval_ms;
use leasehold_proto::{AbortReason, GroupId, TxnId, Verdict};

struct Hold<'a> {
    history: &'a History,
    timeline: &'a Timeline,
    txn: &'a TxnRecord,
    id: TxnId,
    primary: GroupId,
}

pub fn check(history: &History, timeline: &Timeline, findings: &mut Findings) {
    for txn in &history.txns {
        let Some(&(id, primary)) = txn.identities.last() else { continue };
        let hold = Hold { history, timeline, txn, id, primary };
        if let Some(detach @ &Detach { answered: Some(answered), .. }) = txn.detach.as_ref() {
            hold.has_one_resumer(detach, answered, findings);
            hold.is_kept(detach, findings);
            hold.is_freed(detach, answered, findings);
        } else if let Some(detach) = &txn.detach {
            hold.is_freed_unanswered(detach, findings);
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

    /// With the drift of a node's clock over this long.
    fn error(time: Micros) -> Micros {
        CLOCK_ERROR + time / 500
    }

    fn has_one_resumer(&self, detach: &Detach, answered: Micros, findings: &mut Findings) {
        if let [first, second, ..] = detach.resumers[..] {
            let evidence = format!("{} was resumed as t{first} and as t{second}", self.id);
            findings.broken(Promise::Exclusion, evidence);
        }
        for resumer in detach.resumers.iter().map(|&resumer| &self.history.txns[resumer]) {
            findings.tally.count("judged: resumes");
            let end = answered + detach.ttl;
            if resumer.began > end + Self::error(detach.ttl) && self.kept_time(detach.asked, resumer.began) {
                let evidence =
                    format!("{} was detached until {}, and resumed after {}", self.id, At(end), At(resumer.began));
                findings.broken(Promise::NoZombies, evidence);
            }
        }
    }

    /// The resumes that reached a node between these two moments.
    fn resumes(&self, from: Micros, until: Micros) -> impl Iterator<Item = Micros> {
        let arrivals = self.history.resumes_arrived.get(&self.id).into_iter().flatten().copied();
        arrivals.filter(move |arrived| (from..=until).contains(arrived))
    }

    fn is_kept(&self, detach: &Detach, findings: &mut Findings) {
        let Some((Verdict::RolledBack { reason: AbortReason::Expired, .. }, decided)) = self.history.verdict(self.txn)
        else {
            return;
        };
        if self.resumes(detach.asked, decided).count() > 0 || !self.kept_time(detach.asked, decided) {
            return;
        }
        findings.tally.count("judged: detached holds kept");
        let early = heartbeat_interval_ms(self.txn.lease_ms) * MS + Self::error(detach.ttl);
        if decided + early < detach.asked + detach.ttl {
            let evidence = format!(
                "{} was detached until {}, yet expired at {}",
                self.id,
                At(detach.asked + detach.ttl),
                At(decided)
            );
            findings.broken(Promise::Kept, evidence);
        }
    }

    /// A resumer that won and never heard so has had one lease. One that heard is judged as any owner is.
    fn is_freed(&self, detach: &Detach, answered: Micros, findings: &mut Findings) {
        let lapses = self.resumes(detach.asked, Micros::MAX).map(|arrived| (arrived, lease(self.txn)));
        let (from, time) = lapses.fold((answered, detach.ttl), extended);
        let due = from + time + HANDOFF;
        let promised = |shard| promised(self.timeline, [self.primary, shard], from, time);
        if !detach.resumers.is_empty() || !promised(self.primary) {
            return;
        }
        findings.tally.count("judged: detached holds freed");
        let held = |key: &_| self.txn.locks.iter().any(|(held, _)| held == key);
        let late = self.history.inspections.iter().filter(|look| look.at >= due && promised(look.shard));
        // A request that comes after the verdict takes a new lock.
        let strays = |shard| {
            let mut asked =
                self.history.asked.get(&(self.id, shard)).into_iter().flat_map(|rows| rows.values().flatten());
            asked.any(|&arrived| arrived >= self.history.undecided_until(self.txn))
        };
        let mut seen = late.filter(|look| !strays(look.shard)).flat_map(|look| look.locks.iter().flatten());
        if self.history.verdict(self.txn).is_none_or(|(_, decided)| decided > due)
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

    /// Only an operator aborts, and `max_hold` ends a hold neither sooner nor later than it says.
    fn ends_as_asked(&self, findings: &mut Findings) {
        let Some((verdict, decided)) = self.history.verdict(self.txn) else { return };
        let (id, began, limit) = (self.id, self.txn.began, self.txn.max_hold);
        let unasked = match verdict {
            Verdict::RolledBack { reason: AbortReason::Aborted, .. } => {
                findings.tally.count("judged: aborts");
                !self.history.aborts_arrived.contains(&id)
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
        for listing in
            self.history.listings.iter().filter(|listing| listing.answered < until && !self.txn.is_handed_on())
        {
            let asked = self.history.asked.get(&(self.id, listing.shard));
            let here = |key| asked.is_some_and(|rows| rows.contains_key(key));
            for (key, _) in self.txn.locks.iter().filter(|(key, granted)| *granted < listing.asked && here(key)) {
                findings.tally.count("judged: listings");
                if !listing.keys.contains(key) {
                    let evidence =
                        format!("{} held {key:?}, which was not listed at {}", self.id, At(listing.answered));
                    findings.broken(Promise::Service, evidence);
                }
            }
        }
    }
}
