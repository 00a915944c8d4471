//! Published rows follow their holds, and `find_hold` is exact.
//!
//! These checks judge each row's versions. Others show that every snapshot and every feed has exactly those, and so
//! does any map that is built from the two.

use super::freed::promised;
use super::leases::CLOCK_ERROR;
use super::versions::{Version, Versions};
use super::{Findings, HANDOFF, Promise, name};
use crate::history::{Detach, History, TxnRecord};
use crate::published::Search;
use crate::time::{At, MS, Micros, NEVER};
use crate::trouble::Timeline;
use leasehold_coordinator::FoundHold;
use leasehold_proto::{Key, META, Timestamp, TxnId, Verdict};
use std::collections::BTreeMap;

struct Judge<'a> {
    history: &'a History,
    versions: &'a Versions<'a>,
    timeline: &'a Timeline,
    /// Those that have asked to detach with published rows, or have inherited some, in order for each hold.
    owners: Vec<&'a TxnRecord>,
}

/// Whether a shard's own commit at `at` publishes the row, deletes a published one, or deletes one that it never got to write.
pub fn is_for_a_hold(history: &History, versions: &Versions, key: &Key, at: Timestamp) -> bool {
    let mut earlier = versions.of(key).iter().rev().skip_while(|it| it.at > at);
    let (Some(version), before) = (earlier.next(), earlier.next()) else { return false };
    let was_asked =
        || history.txns.iter().any(|txn| txn.basket(key).is_some() && detach(txn).asked <= version.writer.began);
    version.value.is_some() || version.publisher.is_some() || before.is_none_or(|it| it.value.is_none()) && was_asked()
}

fn detach(owner: &TxnRecord) -> &Detach {
    owner.detach.as_ref().expect("it has asked to detach")
}

fn own_id(txn: &TxnRecord) -> TxnId {
    txn.identities.last().expect("it has a record").0
}

pub fn check(history: &History, versions: &Versions, timeline: &Timeline, findings: &mut Findings) {
    let has_rows =
        |txn: &TxnRecord| !(detach(txn).publish.is_empty() && txn.published.is_empty() && txn.withdrawn.is_empty());
    let owners = history.txns.iter().filter(|txn| txn.detach.is_some() && !txn.identities.is_empty() && has_rows(txn));
    let mut owners = Vec::from_iter(owners);
    owners.sort_by_key(|owner| owner.resumed);
    let judge = Judge { history, versions, timeline, owners };
    let mut commits = BTreeMap::new();
    for (key, all) in &versions.0 {
        for (index, version) in all.iter().enumerate().filter(|(_, it)| it.writer.is_shards) {
            let cause = match version.publisher {
                _ if version.is_published() => judge.is_shown_rightly(key, version, &all[..index], findings),
                Some(publisher) => judge.is_deleted_rightly(key, version, publisher, findings),
                None => None,
            };
            let (commit, shard) = version.writer.identities[0];
            if let Some(cause) = cause.filter(|&cause| *commits.entry((cause, shard)).or_insert(commit) != commit) {
                findings.broken(Promise::Published, format!("shard {shard} followed {cause:?} in several commits"));
            }
        }
        for (index, version) in all.iter().enumerate().filter(|(_, it)| it.is_published()) {
            judge.goes_rightly(key, version, all.get(index + 1), findings);
        }
    }
    judge.owners.iter().for_each(|owner| judge.has_its_rows(owner, findings));
    history.txns.iter().for_each(|txn| judge.replaces_its_rows(txn, findings));
    history.searches.iter().for_each(|search| match &search.found {
        Some(found) => judge.is_found_rightly(search, found, findings),
        None => judge.is_missed_rightly(search, findings),
    });
}

/// What a shard's rows follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Detach(TxnId),
    End(TxnId),
}

impl<'a> Judge<'a> {
    fn durable(&self, version: &Version) -> Micros {
        self.history.undecided_until(version.writer)
    }

    fn applied(&self, txn: TxnId) -> Micros {
        self.history.verdicts.get(&txn).map_or(NEVER, |&(_, when)| when)
    }

    /// The later owners of its hold whose detaches have taken effect.
    fn heirs(&self, owner: &'a TxnRecord) -> impl Iterator<Item = &'a TxnRecord> {
        let later = move |it: &&TxnRecord| it.hold == owner.family() && it.resumed > owner.resumed;
        self.owners.iter().copied().filter(later).filter(|it| self.history.detached_again(it))
    }

    /// The earliest that anybody may act on the end of its hold. An owner may give up a detach that nobody can find.
    fn may_end(&self, owner: &TxnRecord) -> Micros {
        let hold = owner.family().expect("it has a record");
        let given_up = self.history.freed.get(&hold).filter(|_| !self.history.detaches_arrived.contains_key(&hold));
        self.history.durable_from(hold).min(given_up.copied().unwrap_or(NEVER))
    }

    /// The first later detach that takes the key out of the basket.
    fn withdrawal(&self, owner: &'a TxnRecord, key: &Key) -> Option<&'a TxnRecord> {
        self.heirs(owner).find(|heir| heir.basket(key).is_none())
    }

    /// When its value of the key stopped being the hold's.
    fn outdated(&self, owner: &'a TxnRecord, key: &Key) -> Micros {
        let changes = |heir: &&TxnRecord| heir.basket(key).is_none() || detach(heir).publish.contains_key(key);
        let changed = self.heirs(owner).find(changes).map_or(NEVER, |heir| self.applied(own_id(heir)));
        changed.min(self.applied(owner.family().expect("it has a record"))).min(self.lapse(owner))
    }

    /// The end of a ttl that nothing has prolonged.
    fn lapse(&self, owner: &TxnRecord) -> Micros {
        let (hold, History { resumes_arrived, extensions_arrived, detaches_arrived, .. }) =
            (own_id(owner), self.history);
        let is_plain = !resumes_arrived.contains_key(&hold) && !extensions_arrived.contains_key(&hold);
        let Some(answered) = detach(owner).answered.filter(|_| is_plain && owner.hold.is_none()) else { return NEVER };
        let from = detaches_arrived.get(&hold).into_iter().flatten().copied().fold(answered, Ord::max);
        let is_timed =
            promised(self.timeline, [owner.identities.last().expect("it has a record").1; 2], from, detach(owner).ttl);
        if is_timed { from + detach(owner).ttl } else { NEVER }
    }

    /// When the rows must have followed what happened then, if P4's conditions held and the meta group had a majority.
    fn due(&self, owner: &TxnRecord, key: &Key, from: Micros) -> Option<Micros> {
        let due = from.checked_add(HANDOFF).filter(|&due| due < self.history.until)?;
        let (map, (_, primary)) = (&self.history.map, *owner.identities.last()?);
        let mut groups = map.lineage(map.shard_of(key)).chain([META]);
        let is_promised = groups.all(|group| promised(self.timeline, [primary, group], from, 0));
        (is_promised && !self.history.is_before_unsafe_recovery(owner.began, due)).then_some(due)
    }

    fn is_shown_rightly(
        &self,
        key: &Key,
        version: &Version,
        earlier: &[Version],
        findings: &mut Findings,
    ) -> Option<Cause> {
        findings.tally.count("judged: published rows");
        let mut broken = |what: String| {
            let evidence = format!("{key:?} was published as {:?} at {}, {what}", version.value, version.at);
            findings.broken(Promise::Published, evidence);
        };
        let Some(owner) = version.publisher else {
            broken("which nobody had asked for".into());
            return None;
        };
        let has_detached =
            self.history.detached_again(owner) && self.history.undecided_until(owner) <= self.durable(version);
        if owner.hold.is_some() && !has_detached {
            broken(format!("although {} had not detached", name(owner)));
        }
        if earlier.last().is_some_and(|it| it.value.is_some() && !it.is_of_hold(owner.family())) {
            broken("over another's row".into());
        }
        let is_as_late =
            |it: &Version| it.is_of_hold(owner.family()) && it.publisher.is_some_and(|it| it.resumed >= owner.resumed);
        if earlier.iter().any(is_as_late) {
            broken("after it had been replaced or deleted".into());
        }
        Some(Cause::Detach(own_id(owner)))
    }

    fn is_deleted_rightly(
        &self,
        key: &Key,
        version: &Version,
        owner: &'a TxnRecord,
        findings: &mut Findings,
    ) -> Option<Cause> {
        let (hold, deleted) = (owner.family()?, self.durable(version));
        if let Some(heir) = self.withdrawal(owner, key).filter(|heir| self.history.undecided_until(heir) <= deleted) {
            findings.tally.count("judged: withdrawn rows");
            // The shard may have heard of the hold's end first.
            return (deleted < self.may_end(owner)).then(|| Cause::Detach(own_id(heir)));
        } else if deleted < self.may_end(owner) {
            let evidence = format!("{key:?} was deleted at {}, while {hold} was publishing it", At(deleted));
            findings.broken(Promise::Published, evidence);
        }
        findings.tally.count("judged: rows of ended holds");
        // A late request can publish a failed detach's row. A commit's rows may follow its resumer's verdict or its own.
        let has_lapsed = matches!(self.history.verdicts.get(&hold), Some((Verdict::RolledBack { .. }, _)));
        (has_lapsed && owner.is_handed_on()).then_some(Cause::End(hold))
    }

    /// Only its own hold replaces it, and in time.
    fn goes_rightly(&self, key: &Key, version: &Version, next: Option<&Version>, findings: &mut Findings) {
        let Some(owner) = version.publisher.and_then(|it| self.owners.iter().find(|owner| std::ptr::eq(**owner, it)))
        else {
            return;
        };
        if let Some(next) = next.filter(|it| !it.is_of_hold(owner.family()) && it.writer.family() != owner.family()) {
            let evidence = format!("{} wrote {key:?} while it showed the row of {}", name(next.writer), name(owner));
            findings.broken(Promise::Published, evidence);
        }
        let outdated = self.outdated(owner, key).max(self.durable(version));
        let Some(due) = self.due(owner, key, outdated) else { return };
        findings.tally.count("judged: published rows gone on time");
        if next.is_none_or(|next| self.durable(next) > due) {
            let (outdated, due) = (At(outdated), At(due));
            let evidence = format!("{key:?} of {} was outdated at {outdated}, and still shown at {due}", name(owner));
            findings.broken(Promise::Freed, evidence);
        }
    }

    fn shown(&self, owner: &TxnRecord, key: &Key) -> Option<&'a Version<'a>> {
        self.versions
            .of(key)
            .iter()
            .find(|it| it.is_published() && it.publisher.is_some_and(|it| std::ptr::eq(it, owner)))
    }

    /// A first detach's are there when it returns, and a change's follow in time.
    fn has_its_rows(&self, owner: &'a TxnRecord, findings: &mut Findings) {
        let Detach { ref publish, answered, refused, .. } = *detach(owner);
        if let (None, Some(refused), Some((Verdict::Committed(_), _))) =
            (owner.hold, refused, self.history.verdict(owner))
        {
            let evidence =
                format!("{} was told at {} that its detach had failed, and committed", name(owner), At(refused));
            findings.broken(Promise::OneOutcome, evidence);
        }
        for key in publish.keys() {
            let shown = self.shown(owner, key);
            let due = match answered {
                Some(answered) if owner.hold.is_none() => answered,
                _ if self.history.detached_again(owner) => {
                    let due = self.due(owner, key, self.applied(own_id(owner)));
                    let Some(due) = due.filter(|&due| due < self.outdated(owner, key)) else { continue };
                    due
                }
                _ => continue,
            };
            findings.tally.count(if owner.hold.is_none() { "judged: first rows" } else { "judged: changed rows" });
            let Some(shown) = shown.filter(|it| self.durable(it) <= due) else {
                findings.broken(Promise::Published, format!("{key:?} of {} was not there at {}", name(owner), At(due)));
                continue;
            };
            let later = self.history.txns.iter().filter(|txn| txn.began > due && !txn.historic && owner.hold.is_none());
            if let Some(reader) = later.into_iter().find(|txn| txn.reads.first().is_some_and(|read| read.at < shown.at))
            {
                let evidence =
                    format!("{} began after {} had published {key:?}, and missed it", name(reader), name(owner));
                findings.broken(Promise::Snapshots, evidence);
            }
        }
    }

    /// A seat goes straight from held to sold.
    fn replaces_its_rows(&self, txn: &TxnRecord, findings: &mut Findings) {
        let Some(at) = self.history.committed_at(txn) else { return };
        for (key, value) in &txn.published {
            findings.tally.count("judged: sales of published rows");
            let replaced = self.versions.of(key).iter().rfind(|it| it.at < at).filter(|it| it.is_published());
            if replaced.is_none_or(|it| it.value.as_ref() != Some(value)) {
                let evidence =
                    format!("{} committed at {at}, and {key:?} had not shown {value:?} until then", name(txn));
                findings.broken(Promise::Published, evidence);
            }
        }
    }

    fn is_found_rightly(&self, search: &Search, found: &FoundHold, findings: &mut Findings) {
        findings.tally.count("judged: holds found");
        let &Search { ref key, asked, answered, .. } = search;
        let mut broken = |what: &str| {
            findings.broken(Promise::Published, format!("{key:?} gave {found:?} at {}, {what}", At(answered)));
        };
        let Some(&owner) = self.owners.iter().find(|owner| owner.gives(found.handle)) else {
            return broken("which is no detach's handle");
        };
        let (hold, ttl) = (found.handle.txn, detach(owner).ttl);
        let replaced = self.heirs(owner).next().map_or(NEVER, |heir| self.applied(own_id(heir)));
        let extensions = self.history.extensions_arrived.get(&hold).into_iter().flatten().map(|&(_, ttl)| ttl);
        let is_detached = self.history.detached_again(owner) && self.history.undecided_until(owner) <= answered;
        let primary = found.handle.primary;
        if owner.basket(key) != Some(&found.value) {
            broken("but that detach has another value");
        } else if self.applied(hold).min(replaced) < asked {
            broken("after the hold had ended or changed");
        } else if owner.hold.is_some() && !is_detached
            || detach(owner).refused.is_some_and(|at| at < asked) && owner.hold.is_none()
        {
            broken("although that detach had not taken effect");
        } else if found.left > extensions.fold(ttl, Ord::max) + CLOCK_ERROR
            && self.timeline.kept_clocks(primary, answered)
        {
            broken("with more time than it was given");
        } else if owner.max_hold.is_none() && self.timeline.kept_clocks(primary, answered) {
            let early = leasehold_proto::limits::heartbeat_interval_ms(owner.lease_ms) * MS + CLOCK_ERROR + ttl / 500;
            if answered + found.left + early < detach(owner).asked + ttl {
                broken("with less time than it was given");
            }
        }
    }

    /// `None` for a row that has shown, or a detach that has taken effect, means that the hold has ended or withdrawn it.
    fn is_missed_rightly(&self, &Search { ref key, asked, answered, .. }: &Search, findings: &mut Findings) {
        for &owner in self.owners.iter().filter(|owner| owner.basket(key).is_some()) {
            let known = match owner.hold {
                None => self.shown(owner, key).map_or(NEVER, |it| self.applied(own_id(it.writer))),
                Some(_) if self.history.detached_again(owner) => self.applied(own_id(owner)),
                Some(_) => NEVER,
            };
            let withdrawn = self.withdrawal(owner, key).map_or(NEVER, |heir| self.history.undecided_until(heir));
            if known < asked {
                findings.tally.count("judged: holds not found");
                if answered < self.may_end(owner).min(withdrawn) {
                    let evidence =
                        format!("{key:?} gave nothing at {}, while {} published it", At(answered), name(owner));
                    findings.broken(Promise::Published, evidence);
                }
            }
        }
    }
}
