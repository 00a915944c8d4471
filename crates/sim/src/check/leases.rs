//! P5 and P6, each judged only where the timeline shows that its conditions held.

use super::{Findings, HANDOFF, Promise, lease, name};
use crate::history::{History, TxnRecord};
use crate::time::{At, MS, Micros, SECOND};
use crate::trouble::{Spell, Timeline, Trouble, longest_standstill};
use leasehold_proto::limits::heartbeat_interval_ms;
use leasehold_proto::{AbortReason, GroupId, Verdict};

/// How late a replica's first reading of the lease clock may be.
const FIRST_READING: Micros = 400 * MS;

/// How far replicas' lease clocks may be from true time, on a timely network.
pub const CLOCK_ERROR: Micros = 50 * MS;

struct Run<'a> {
    history: &'a History,
    timeline: &'a Timeline,
}

pub fn check(history: &History, timeline: &Timeline, findings: &mut Findings) {
    let run = Run { history, timeline };
    for txn in &history.txns {
        run.kept(txn, findings);
        let owned = txn.resumed.unwrap_or(txn.began);
        for silence in timeline.spells(Trouble::Silent(txn.app)).iter().filter(|silence| owned <= silence.from) {
            run.no_zombie(txn, silence, findings);
        }
    }
}

impl Run<'_> {
    /// A live transaction is rolled back against its will only if its coordinator lost touch with the
    /// primary during the lease before. That covers one that is still waiting for its first lock.
    fn kept(&self, txn: &TxnRecord, findings: &mut Findings) {
        let Some(&(id, primary)) = txn.identities.last() else { return };
        let Some((verdict, decided)) = self.history.verdict(txn) else { return };
        let judged_from = self.timeline.held_up_since(primary, decided);
        let from = judged_from.saturating_sub(lease(txn) + SECOND).max(txn.began.saturating_sub(SECOND));
        let ends = [self.history.given_up.get(&id).copied(), txn.ended, txn.detach.as_ref().map(|it| it.asked)];
        let abandoned = ends.into_iter().flatten().any(|when| when < decided);
        let expired = matches!(verdict, Verdict::RolledBack { reason: AbortReason::Expired, .. });
        // Whatever restarts, a lease lasts its length. The lock that began it counts from up to an interval before it was sent.
        let earliest = txn.began + lease(txn) - heartbeat_interval_ms(txn.lease_ms) * MS - CLOCK_ERROR;
        let kept_time = self.timeline.clocks_ran(primary, 0, decided) && self.timeline.kept_clocks(primary, decided);
        if expired && !abandoned && decided < earliest && kept_time {
            findings.broken(Promise::Kept, format!("the lease of {} ended early, at {}", name(txn), At(decided)));
        }
        let began = txn.began.saturating_sub(SECOND);
        // Noise can put a verdict off for long, so the lease may have ended at any time.
        let is_noisy = !self.timeline.never(Trouble::Noise, from, decided);
        let from = if is_noisy { began } else { from };
        let has_way = self.timeline.had_way(txn.app, primary, from, decided)
            || self.timeline.reached_one(txn.app, primary, began, decided)
            || self.timeline.reached_one_but_for(longest_standstill(txn.lease_ms), txn.app, primary, began, decided);
        let reached = has_way && !self.missed_two_fifths(txn, primary, from, decided);
        // P6 demands this expiry, however long leaders that follow an outage have put it off.
        let leased = txn.leased.iter().find(|(of, _)| *of == id).map(|&(_, since)| since);
        let owned = txn.resumed.unwrap_or(txn.began).max(txn.first_grant().or(leased).unwrap_or(decided));
        let mut silences = self.timeline.spells(Trouble::Silent(txn.app)).iter();
        // A resumer that never had its answer has owned it from `NEVER`.
        let lapsed = silences.any(|it| it.from.max(owned).saturating_add(lease(txn)) < it.until.min(decided));
        // An unsafe recovery that may lose commits ends every transaction. Its shard takes no heartbeats, so one may
        // expire before its fence.
        let is_doomed = self.history.is_before_unsafe_recovery(txn.began, decided);
        if abandoned || !reached || (expired && (lapsed || is_doomed)) {
            return;
        }
        let taken = match verdict {
            Verdict::RolledBack { reason: AbortReason::Expired, .. } => true,
            Verdict::RolledBack { reason: AbortReason::NeverOpened, .. } => txn.first_grant().is_some(),
            _ => false,
        };
        if taken {
            let evidence =
                format!("{} kept reaching shard {primary}, yet got {verdict:?} at {}", name(txn), At(decided));
            findings.broken(Promise::Kept, evidence);
        } else if txn.first_grant().is_some_and(|granted| granted + lease(txn) < decided) {
            findings.tally.count("judged: locks kept past a lease");
            if is_noisy {
                findings.tally.count("judged: locks kept past a lease, through noise");
            }
        }
    }

    /// Whether noise spoilt round trips of heartbeats in two different fifths of one lease. P5 does not cover even one.
    fn missed_two_fifths(&self, txn: &TxnRecord, primary: GroupId, from: Micros, until: Micros) -> bool {
        let missed = |from, until| self.timeline.began(Trouble::Missed(txn.app, primary), from, until);
        missed(from, until).any(|at| missed(at + lease(txn) / 5, until.min(at + lease(txn))).next().is_some())
    }

    /// A holder that falls silent before it asks to commit or detach, and stays so for too long, can do neither.
    fn no_zombie(&self, txn: &TxnRecord, silence: &Spell, findings: &mut Findings) {
        let (Some(&(_, primary)), Some(granted)) = (txn.identities.last(), txn.first_grant()) else { return };
        let due = silence.from + lease(txn);
        let sound = self.timeline.majority(primary, silence.from.saturating_sub(SECOND), due + HANDOFF);
        // A clock that stood still may be behind until it next hears a peer.
        let exact = due + heartbeat_interval_ms(txn.lease_ms) * MS + CLOCK_ERROR;
        let limit = match (sound, self.timeline.clocks_ran(primary, 0, silence.until)) {
            (true, true) => exact,
            (true, false) => due + HANDOFF,
            (false, true) => exact + FIRST_READING,
            (false, false) => return,
        };
        let detach = txn.detach.as_ref();
        let asked = detach.map(|detach| detach.asked).or(self.history.commit_arrived(txn)).or(txn.let_go);
        let woke = asked.is_some_and(|when| when >= limit);
        if granted > silence.from || silence.until < limit || !woke {
            return;
        }
        findings.tally.count("judged: zombies");
        if self.history.committed_at(txn).is_some() || detach.is_some_and(|detach| detach.answered.is_some()) {
            let (from, until) = (At(silence.from), At(silence.until));
            findings
                .broken(Promise::NoZombies, format!("{} was silent from {from} to {until}, and went on", name(txn)));
        }
    }
}
