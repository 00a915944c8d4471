//! P4, judged only where the timeline shows that its conditions held.
//!
//! A silent coordinator's lock must be *seen* gone by its deadline: an inspection that is answered
//! later proves nothing. And it must not be seen after the deadline.

use super::{Findings, Promise, lease};
use crate::history::{History, Inspection, TxnRecord};
use crate::time::{At, MS, Micros, SECOND};
use crate::trouble::{Spell, Timeline, Trouble};
use leasehold_proto::{GroupId, Key, TxnId};

/// P4 frees a silent coordinator's locks this long after its lease.
pub const HANDOFF: Micros = 2 * SECOND;

/// A failed leader is replaced within this time.
pub const ELECTION: Micros = 700 * MS;

/// An inspection is repeated for this long, since a sound leader may be transferring its group.
pub const TRANSFER: Micros = 300 * MS;

/// A serving leader answers an inspection within this time, so the last before a deadline is made then.
pub fn last_look(history: &History) -> Micros {
    50 * MS + history.distance
}

/// What the round trips of a pre-vote, a vote and a first entry add to an election between distant zones.
pub fn travel(history: &History) -> Micros {
    3 * history.distance
}

/// As long as an election timeout.
const NOW_AND_THEN: Micros = 300 * MS;

struct Run<'a> {
    history: &'a History,
    timeline: &'a Timeline,
}

/// One identity of a transaction whose coordinator has fallen silent.
#[derive(Clone, Copy)]
struct Silenced<'a> {
    txn: &'a TxnRecord,
    id: TxnId,
    primary: GroupId,
    silence: Spell,
}

pub fn check(history: &History, timeline: &Timeline, findings: &mut Findings) {
    let run = Run { history, timeline };
    for txn in &history.txns {
        for &silence in
            timeline.spells(Trouble::Silent(txn.app)).iter().filter(|silence| txn.is_owned_from(silence.from))
        {
            run.decided(txn, silence, findings);
            for &(id, primary) in &txn.identities {
                let silenced = Silenced { txn, id, primary, silence };
                run.seen_gone(&silenced, findings);
                run.not_seen_later(&silenced, findings);
            }
        }
    }
}

pub fn check_elections(history: &History, timeline: &Timeline, findings: &mut Findings) {
    history.inspections.iter().for_each(|inspection| Run { history, timeline }.led(inspection, findings));
}

/// Whether P4 applies to a lease that ran from `from`: both shards kept a majority, and each lost at
/// most one leader as the lease ran out. Messages that go missing now and then count as that one loss. In a row, they cost
/// a shard its majority.
///
/// On slow disks there is time for only one change of leader in all: journal/bugs/handoff-on-slow-disks.md.
pub fn promised(timeline: &Timeline, shards: [GroupId; 2], from: Micros, lease: Micros) -> bool {
    let (ending, due) = ((from + lease).saturating_sub(SECOND), from + lease + HANDOFF);
    let mut changes = 0;
    let each_holds = shards[..if shards[0] == shards[1] { 1 } else { 2 }].iter().all(|&shard| {
        let mut mishaps = Vec::from_iter(timeline.began(Trouble::Mishap(shard), ending.saturating_sub(SECOND), due));
        mishaps.dedup();
        let losses = timeline.lost_leaders(shard, ending, due) + usize::from(!mishaps.is_empty());
        let since = from.saturating_sub(SECOND);
        let elects = timeline.lost_leaders(shard, since, due) + usize::from(!mishaps.is_empty());
        changes += elects + timeline.began(Trouble::SteppedDown(shard), since, due).count();
        timeline.majority_ran(shard, since, due)
            && mishaps.array_windows().all(|[one, next]| one + NOW_AND_THEN <= *next)
            && losses <= 1
    });
    each_holds && (changes <= 1 || timeline.never(Trouble::SlowDisks, from, due))
}

impl Run<'_> {
    fn decided(&self, txn: &TxnRecord, silence: Spell, findings: &mut Findings) {
        if let (Some(&(id, primary)), Some((_, decided))) = (txn.identities.last(), self.history.verdict(txn))
            && txn.first_grant().is_some_and(|granted| granted <= silence.from)
            && decided.min(silence.until) > silence.from + lease(txn) + HANDOFF
            && promised(self.timeline, [primary; 2], silence.from, lease(txn))
        {
            let (from, decided) = (At(silence.from), At(decided));
            findings.broken(Promise::Freed, format!("{id}, silent since {from}, had no verdict until {decided}"));
        }
    }

    /// When the lease on one row began to run, as things stood at `at`.
    ///
    /// A request that reaches another shard than the primary after the silence has begun takes a new
    /// lock. It does not if the row was held already, and no verdict can have freed it.
    fn ran_from(&self, it: &Silenced, shard: GroupId, key: &Key, at: Micros) -> Micros {
        let from = it.silence.from;
        let held = it.txn.identities.last().is_some_and(|(id, _)| *id == it.id)
            && it.txn.locks.iter().any(|(held, since)| held == key && *since <= from)
            && it.txn.let_go.is_none_or(|when| when > from);
        let new_from = if held { self.history.undecided_until(it.txn) } else { from };
        let asked =
            self.history.asked_of(it.id, shard).filter(|&(group, asked, _)| group != it.primary && asked == key);
        asked
            .flat_map(|(.., times)| times)
            .copied()
            .filter(|when| (new_from..=at).contains(when))
            .fold(from, Micros::max)
    }

    fn seen_gone(&self, it: &Silenced, findings: &mut Findings) {
        let (Silenced { id, primary, silence, .. }, lease) = (*it, lease(it.txn));
        let due = silence.from + lease + HANDOFF;
        // Inspections are in order of time.
        let first = self.history.inspections.partition_point(|inspection| inspection.at <= silence.from);
        let timely = || self.history.inspections[first..].iter().take_while(|inspection| inspection.at < due);
        for shard in self.timeline.groups().filter(|_| due <= silence.until) {
            let mut keys = self.history.asked_of(id, shard).map(|(_, key, _)| key).peekable();
            if keys.peek().is_none() || !promised(self.timeline, [primary, shard], silence.from, lease) {
                continue;
            }
            for key in keys.filter(|key| self.ran_from(it, shard, key, due) == silence.from) {
                let looks = || timely().filter(|look| self.history.map.owner(key, look.layout) == look.shard);
                // A run plans inspections for this deadline only if a transaction with this lease was open.
                if looks().all(|look| (look.at, look.shard) != (due - last_look(self.history), shard)) {
                    continue;
                }
                if self.history.verdicts.get(&id).is_none_or(|&(_, decided)| decided > silence.from) {
                    findings.tally.count("judged: locks freed on time");
                    if !self.timeline.never(Trouble::Noise, silence.from, due) {
                        findings.tally.count("judged: locks freed on time, through noise");
                    }
                }
                let mut answers = looks().filter(|look| look.answered <= due).filter_map(|look| look.locks.as_ref());
                if answers.all(|locks| locks.iter().any(|lock| lock.holder == id && lock.key == *key)) {
                    let (from, due) = (At(silence.from), At(due));
                    findings
                        .broken(Promise::Freed, format!("{id}, silent since {from}, had not let {key:?} go by {due}"));
                }
            }
        }
    }

    fn not_seen_later(&self, it: &Silenced, findings: &mut Findings) {
        let (Silenced { id, primary, silence, .. }, lease) = (*it, lease(it.txn));
        let late = |look: &&Inspection| silence.from + lease + HANDOFF <= look.at && look.answered <= silence.until;
        for look in self.history.inspections.iter().filter(late) {
            for lock in look.locks.iter().flatten().filter(|lock| lock.holder == id) {
                let from = self.ran_from(it, look.shard, &lock.key, look.answered);
                if look.at >= from + lease + HANDOFF && promised(self.timeline, [primary, look.shard], from, lease) {
                    let (from, at) = (At(silence.from), At(look.at));
                    findings.broken(Promise::Freed, format!("{id}, silent since {from}, held {:?} at {at}", lock.key));
                }
            }
        }
    }

    /// A shard with a majority is without a leader only for a transfer, or for an election after a failure.
    fn led(&self, &Inspection { at, shard, answered, .. }: &Inspection, findings: &mut Findings) {
        let (from, due) = (at.saturating_sub(SECOND), at + TRANSFER);
        let latest = due + travel(self.history) + last_look(self.history);
        let mut failures = self.timeline.failures(shard, from, latest);
        let settled = failures.next().is_none_or(|failure| failure + ELECTION <= due) && failures.next().is_none();
        let filled = |node| self.timeline.began(Trouble::Filled(node), due.saturating_sub(ELECTION), due).count() > 0;
        if settled && !self.timeline.hosts(shard).any(filled) && self.timeline.majority(shard, from, latest) {
            findings.tally.count("judged: leaders");
            if answered > latest {
                let evidence = format!("shard {shard} had a majority but no leader from {} to {}", At(at), At(due));
                findings.broken(Promise::Freed, evidence);
            }
        }
    }
}
