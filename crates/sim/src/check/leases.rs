//! P4, P5 and P6, each judged only where the timeline shows that its conditions held.

use super::{Findings, Promise, name};
use crate::history::{History, Inspection, TxnRecord};
use crate::time::{At, MS, Micros, NEVER, SECOND};
use crate::trouble::{Spell, Timeline, Trouble};
use leasehold_coordinator::Error;
use leasehold_proto::limits::heartbeat_interval_ms;
use leasehold_proto::{AbortReason, GroupId, TxnId, Verdict};

/// P4 frees a silent coordinator's locks this long after its lease.
pub const HANDOFF: Micros = 2 * SECOND;

/// P6 refuses a coordinator that was silent this long past its lease, as long as nodes' clocks run.
const ZOMBIE: Micros = 8 * SECOND;

/// How far replicas' lease clocks may be from true time, on a timely network.
const CLOCK_ERROR: Micros = 50 * MS;

struct Run<'a> {
    history: &'a History,
    timeline: &'a Timeline,
}

pub fn check(history: &History, timeline: &Timeline, findings: &mut Findings) {
    let run = Run { history, timeline };
    for txn in &history.txns {
        run.kept(txn, findings);
        for silence in timeline.spells(Trouble::Silent(txn.app)).iter().filter(|silence| txn.began <= silence.from) {
            run.no_zombie(txn, silence, findings);
            run.freed(txn, silence, findings);
        }
    }
    history.inspections.iter().for_each(|inspection| run.led(inspection, findings));
}

fn lease(txn: &TxnRecord) -> Micros {
    Micros::from(txn.lease_ms) * MS
}

impl Run<'_> {
    /// A live transaction is rolled back against its will only if its coordinator lost touch with the
    /// primary during the lease before. That covers one that is still waiting for its first lock.
    fn kept(&self, txn: &TxnRecord, findings: &mut Findings) {
        let Some(&(_, primary)) = txn.identities.last() else { return };
        let Some((verdict, decided)) = self.history.verdict(txn) else { return };
        let from = decided.saturating_sub(lease(txn) + SECOND).max(txn.began.saturating_sub(SECOND));
        // A commit that fails for another reason stops renewing, and may hear no verdict for a while.
        let failed_otherwise = txn.let_go.is_some_and(|called| {
            let mut errors = txn.errors.iter().filter(|(_, when)| called < decided && called < *when);
            errors.any(|(error, _)| *error != Error::RolledBack(AbortReason::Expired))
        });
        let abandoned = failed_otherwise || txn.ended.is_some_and(|when| when < decided);
        if abandoned || !self.timeline.reached(txn.app, primary, from, decided) {
            return;
        }
        let taken = match verdict {
            Verdict::RolledBack { reason: AbortReason::Expired, .. } => true,
            Verdict::RolledBack { reason: AbortReason::NeverOpened, .. } => !txn.locks.is_empty(),
            _ => false,
        };
        if taken {
            let evidence =
                format!("{} kept reaching shard {primary}, yet got {verdict:?} at {}", name(txn), At(decided));
            findings.broken(Promise::Kept, evidence);
        } else if txn.locks.first().is_some_and(|(_, granted)| granted + lease(txn) < decided) {
            findings.tally.count("judged: locks kept past a lease");
        }
    }

    /// A holder that falls silent before it asks to commit, and stays so for too long, never commits.
    fn no_zombie(&self, txn: &TxnRecord, silence: &Spell, findings: &mut Findings) {
        let (Some(&(_, primary)), Some((_, granted))) = (txn.identities.last(), txn.locks.first()) else { return };
        let due = silence.from + lease(txn);
        let sound = self.timeline.majority(primary, silence.from.saturating_sub(SECOND), due + HANDOFF);
        // A clock that stood still may be behind until it next hears a peer.
        let limit = match (sound, self.timeline.clocks_ran(primary, 0, silence.until)) {
            (true, true) => due + heartbeat_interval_ms(txn.lease_ms) * MS + CLOCK_ERROR,
            (true, false) => due + HANDOFF,
            (false, true) => due + ZOMBIE,
            (false, false) => return,
        };
        let woke = self.history.commit_arrived(txn).or(txn.let_go).is_some_and(|when| when >= limit);
        if *granted > silence.from || silence.until < limit || !woke {
            return;
        }
        findings.tally.count("judged: zombies");
        if self.history.committed_at(txn).is_some() {
            let (from, until) = (At(silence.from), At(silence.until));
            findings
                .broken(Promise::NoZombies, format!("{} was silent from {from} to {until}, and committed", name(txn)));
        }
    }

    /// Whether P4 applies to a lease that ran from `from`: both shards kept a majority, and each lost at
    /// most one leader as the lease ran out.
    fn handoff_promised(&self, shards: [GroupId; 2], from: Micros, lease: Micros) -> bool {
        let due = from + lease + HANDOFF;
        shards.into_iter().all(|shard| {
            self.timeline.majority(shard, from.saturating_sub(SECOND), due)
                && self.timeline.failures(shard, from + lease - SECOND, due).count() <= 1
        })
    }

    fn freed(&self, txn: &TxnRecord, silence: &Spell, findings: &mut Findings) {
        let due = silence.from + lease(txn) + HANDOFF;
        if let (Some(&(id, primary)), Some((_, decided))) = (txn.identities.last(), self.history.verdict(txn))
            && txn.locks.first().is_some_and(|(_, granted)| *granted <= silence.from)
            && decided.min(silence.until) > due
            && self.handoff_promised([primary; 2], silence.from, lease(txn))
        {
            let (from, decided) = (At(silence.from), At(decided));
            findings.broken(Promise::Freed, format!("{id}, silent since {from}, had no verdict until {decided}"));
        }
        for inspection in self.history.inspections.iter().filter(|it| due <= it.at && it.answered <= silence.until) {
            let Some(locks) = &inspection.locks else { continue };
            for &(id, primary) in &txn.identities {
                let Some(from) = self.lease_ran_from(id, primary, inspection.shard, silence) else { continue };
                let shards = [primary, inspection.shard];
                if inspection.at < from + lease(txn) + HANDOFF || !self.handoff_promised(shards, from, lease(txn)) {
                    continue;
                }
                if self.history.verdicts.get(&id).is_none_or(|&(_, decided)| decided > silence.from) {
                    findings.tally.count("judged: locks freed on time");
                }
                if let Some(lock) = locks.iter().find(|lock| lock.holder == id) {
                    let (from, at) = (At(silence.from), At(inspection.at));
                    findings.broken(Promise::Freed, format!("{id}, silent since {from}, held {:?} at {at}", lock.key));
                }
            }
        }
    }

    /// A coordinator that cannot hear may still ask another shard for a lock, which is then a new one.
    fn lease_ran_from(&self, id: TxnId, primary: GroupId, shard: GroupId, silence: &Spell) -> Option<Micros> {
        let asked = self.history.asked.get(&(id, shard))?;
        // A relayed request that meets a cut within a hop's time arrives when that heals.
        let held = asked.relayed.iter().flat_map(|&(node, at)| {
            let cuts = self.timeline.spells(Trouble::Holding(node)).iter();
            cuts.filter(move |cut| cut.from <= at + 20 * MS).map(|cut| cut.until)
        });
        let asked = held.fold(asked.last, Micros::max);
        Some(if shard == primary { silence.from } else { asked.max(silence.from) }).filter(|&from| from != NEVER)
    }

    /// A shard with a majority has a leader a second after its last failure.
    fn led(&self, inspection: &Inspection, findings: &mut Findings) {
        let shard = inspection.shard;
        let (from, until) = (inspection.at.saturating_sub(SECOND), inspection.at + 500 * MS);
        let settled =
            self.timeline.majority(shard, from, until) && self.timeline.failures(shard, from, until).count() == 0;
        if settled && inspection.locks.is_none() {
            let evidence = format!("shard {} had a majority but no leader at {}", inspection.shard, At(inspection.at));
            findings.broken(Promise::Freed, evidence);
        }
    }
}
