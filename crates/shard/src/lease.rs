//! Renews and expires the leases of the transactions whose primary this shard is.
//!
//! Invariant: a lease ends only if no replica received a heartbeat for it in time.
//!
//! The coordinator of a lease that looks overdue may not have been silent: its heartbeats may lie with followers, or
//! in the sockets of a leader that was stalled. So a new or stalled leader allows a short grace, during which overdue
//! transactions are neither expired nor served. A heartbeat counts only if some replica received it before the deadline.
//!
//! After an outage the grace is longer, since a follower with notes may first have to reconnect. It spares no lease whose
//! notes have all been [collected](Context::collected). And at any time a lease waits for notes that are
//! [known to be coming](Context::first_unread).
//!
//! No heartbeat saves a hold, so it gets no grace. A shard may have a million, and one that ends in every tick. So a sweep
//! takes out the [fixed](Lease::is_fixed) ends of the next seconds, and those need no sweep of their own. If they are many,
//! they [lapse](super::leader) together, in the turn of the renewals. No other lease waits for them.

use super::early_renewals::EarlyRenewals;
use super::first_copies::FirstCopies;
use super::outbox::Outbox;
use super::status::Questions;
use super::table::effect::Effect;
use super::table::state::State;
use super::table::sweep::Sweep;
use super::table::{Lease, LockTable, Slot};
use leasehold_machine::contract::{Context, ReplyTo};
use leasehold_machine::prefetch::BATCH;
use leasehold_machine::timing::{FAILOVER, FREED_WITHIN, GRACE, MS, OUTAGE, OUTAGE_GRACE};
use leasehold_proto::limits::{heartbeat_interval_ms, longest_round_trip_ms};
use leasehold_proto::*;
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};

pub use leasehold_proto::limits::counts_from;

const GRACE_MS: u64 = GRACE / MS;
/// A leader that finds a lease so far overdue follows an outage, even if its replica has not seen that.
const LONG_OVERDUE_MS: u64 = FREED_WITHIN / MS;
/// So does one that has stood still for this long.
const OUTAGE_MS: u64 = OUTAGE / MS;
const OUTAGE_GRACE_MS: u64 = OUTAGE_GRACE / MS;
/// A leader that has not ticked for this long was stalled.
const STALL_MS: u64 = 150;
/// One that was stalled for this long has been replaced, unless its shard lacked a majority or is starved.
const REPLACED_MS: u64 = FAILOVER / MS;
/// Renewals are logged once in each period of this length.
const RENEWAL_ENTRY_MS: u64 = 100;
/// Further renewals go in another entry. A replica applies an entry at once, and a renewal is much work for its few bytes.
const RENEWALS_IN_ENTRY: usize = 8_192;
/// A handoff is near from so long before a lease may end, and for so long after its expiry.
const NEAR_MS: (u64, u64) = (1_000, 500);
/// An end is normally logged within this time.
const BEHIND_MS: u64 = 2 * RENEWAL_ENTRY_MS;
/// Deadlines are swept no more often than this.
const SWEEP_MS: u64 = 20;
/// A fixed end is taken out at least this long beforehand, which is more than any grace, and at most twice as long.
const AHEAD_MS: u64 = 5_000;
const _: () = assert!(AHEAD_MS > OUTAGE_GRACE_MS + GRACE_MS);
/// So many fixed ends are about one for each turn.
const MANY_ENDS: usize = (2 * AHEAD_MS / RENEWAL_ENTRY_MS) as usize;
/// A reading that is so far ahead of the clock is of another era, and says nothing about this one.
const OTHER_ERA_MS: u64 = 1 << 31;

#[derive(Default)]
pub struct Leases {
    pub early: EarlyRenewals,
    pub copies: FirstCopies,
    last_tick: LeaseTime,
    /// A leader that waits for its last follower gets no ticks, but it runs, and reads its sockets.
    ran_at: LeaseTime,
    has_stood_still: bool,
    grace_until: LeaseTime,
    /// Until then the grace lasts for the leases that ran until `collected`.
    outage_grace_until: LeaseTime,
    collected: LeaseTime,
    /// See [`Context::first_unread`].
    first_unread: Option<LeaseTime>,
    settled_at: LeaseTime,
    /// No lease ends before this, but for those in `fixed_ends`.
    next_sweep: LeaseTime,
    last_sweep: LeaseTime,
    sweep: Sweep,
    /// What the sweep has found, and has yet to be expired.
    overdue: Vec<TxnId>,
    last_expiry: LeaseTime,
    /// Some are of transactions that have ended, or have been extended.
    fixed_ends: BTreeSet<(LeaseTime, TxnId)>,
    /// Each coordinator's transactions, with where their leases now count from.
    renewals: Vec<((u64, LeaseTime), Vec<u64>)>,
    answers: Vec<(ReplyTo, Response)>,
    last_turn: Option<u64>,
    /// The present turn, whether or not it has renewals, and when it began.
    turn: (u64, LeaseTime),
}

/// Whether a request may not start a lease from `reading`. A coordinator may have had the reading for an interval, and it
/// has made a round trip. One that is well ahead shows that this clock has missed time, which the lease would lose as soon
/// as a peer is heard.
pub fn is_stale(lease_ms: u32, reading: LeaseTime, arrived: LeaseTime) -> bool {
    let round_trip = longest_round_trip_ms(lease_ms);
    arrived.saturating_sub(reading) > heartbeat_interval_ms(lease_ms) + round_trip
        || (round_trip + 1..OTHER_ERA_MS).contains(&reading.saturating_sub(arrived))
}

impl Leases {
    pub fn new(State { table, .. }: &State, cx: &Context) -> Leases {
        let slots = (0..table.txns().end()).filter_map(|slot| table.txns().get(slot));
        Leases::inherit(slots.filter_map(|slot| slot.lease), cx.now, cx.follows_outage)
    }

    fn inherit(leases: impl Iterator<Item = Lease>, now: LeaseTime, follows_outage: bool) -> Leases {
        // No heartbeat saves a revoked one, and an unsafe recovery waits for its rollback. A resumed hold may be long
        // past its time.
        let first_end = leases
            .filter(|lease| !lease.is_revoked() && !lease.is_fixed())
            .map(|lease| lease.deadline)
            .min()
            .unwrap_or(now);
        let follows_outage = follows_outage || now.saturating_sub(first_end) > LONG_OVERDUE_MS;
        let outage_grace_until = now + if follows_outage { OUTAGE_GRACE_MS } else { 0 };
        Leases { last_tick: now, grace_until: now + GRACE_MS, outage_grace_until, ..Leases::default() }
    }

    pub fn expect(&mut self, deadline: LeaseTime) {
        self.next_sweep = self.next_sweep.min(deadline);
    }

    pub fn expect_end(&mut self, now: LeaseTime, lease: Lease, txn: TxnId) {
        match lease.deadline {
            end if !lease.is_fixed() => self.expect(end),
            end if end > now + 2 * AHEAD_MS => self.expect(end - AHEAD_MS),
            end => _ = self.fixed_ends.insert((end, txn)),
        }
    }

    pub fn has_lapse(&self, now: LeaseTime) -> bool {
        self.fixed_ends.first().is_some_and(|&(end, _)| end < self.lapse_before(now))
    }

    /// The next whose fixed end has passed, unless it has been extended.
    pub fn next_lapse(&mut self, now: LeaseTime) -> Option<TxnId> {
        self.has_lapse(now).then(|| self.last_expiry = now)?;
        self.fixed_ends.pop_first().map(|(_, txn)| txn)
    }

    /// Whether leases that have ended may have to wait for their turns.
    pub fn is_behind(&self, now: LeaseTime) -> bool {
        self.fixed_ends.first().is_some_and(|&(end, _)| end + BEHIND_MS < now)
            || self.is_sweeping(now) && self.last_sweep + BEHIND_MS < now
    }

    /// A live lease never gets that close to its end. So while all are alive, each sweep makes this false for a while.
    pub fn is_near_handoff(&self, now: LeaseTime) -> bool {
        let next_end = self.fixed_ends.first().map_or(self.next_sweep, |&(end, _)| end.min(self.next_sweep));
        next_end < now + NEAR_MS.0 || now < self.last_expiry + NEAR_MS.1 || self.is_sweeping(now)
    }

    fn lapse_before(&self, now: LeaseTime) -> LeaseTime {
        let is_in_turn = now < self.turn.1 + RENEWAL_ENTRY_MS;
        if self.fixed_ends.len() > MANY_ENDS && is_in_turn { self.turn.1 } else { now }
    }

    pub fn is_sweeping(&self, now: LeaseTime) -> bool {
        (self.sweep.is_running() || !self.overdue.is_empty()) && self.horizon(now) > 0
    }

    pub fn renew_grace(&mut self, now: LeaseTime) {
        self.grace_until = self.grace_until.max(now + GRACE_MS);
    }

    pub fn await_notes(&mut self, first_unread: Option<LeaseTime>) {
        self.first_unread = first_unread;
    }

    /// Whether calls of overdue transactions should be tried again. A follower whose notes keep coming never lets the
    /// horizon reach the present.
    pub fn may_have_settled_some(&mut self, now: LeaseTime) -> bool {
        let is_due = !self.in_grace(now) || now >= self.settled_at + GRACE_MS;
        if is_due {
            self.settled_at = now;
        }
        is_due
    }

    fn in_grace(&self, now: LeaseTime) -> bool {
        self.horizon(now) < now
    }

    /// No heartbeat is still to come for a lease that ended before this.
    fn horizon(&self, now: LeaseTime) -> LeaseTime {
        if now < self.grace_until || now > self.last_tick + STALL_MS {
            return 0;
        }
        let collected = if now < self.outage_grace_until { self.collected } else { now };
        // Past the deadline of a revoked lease.
        collected.min(self.first_unread.unwrap_or(now)).max(1)
    }

    /// Whose expiry must be logged before anything is said of `txn`: its own, or that of its resumer.
    pub fn expired(&self, state: &State, txn: TxnId, cx: &Context) -> Option<(TxnId, AbortReason)> {
        let now = cx.now;
        let Slot { lease: Some(lease), state: holder, .. } = state.table.slot(txn)? else { return None };
        let horizon = if lease.is_fixed() { now } else { self.horizon(now) };
        if horizon <= lease.deadline {
            return None;
        }
        // A hold outlives its time only while it is resumed.
        if let Some(resumer) = state.holds.resumer_of(txn) {
            return self.expired(state, resumer, cx);
        }
        if lease.is_revoked() {
            return Some((txn, AbortReason::Aborted));
        } else if holder.has_no_owner() && now - lease.deadline > OTHER_ERA_MS {
            return Some((txn, AbortReason::Rebooted(format::New(()))));
        }
        let at_limit = holder.record.as_ref()?.hold_until == Some(lease.deadline);
        Some((txn, if at_limit { AbortReason::MaxHold } else { AbortReason::Expired }))
    }

    /// Returns the listed transactions that it could not renew.
    pub fn renew(
        &mut self,
        table: &mut LockTable,
        guests: &mut Questions,
        beat: &Heartbeat,
        arrived: LeaseTime,
    ) -> Vec<TxnId> {
        let (mut renewed, mut others) = (BTreeMap::<(u64, LeaseTime), Vec<u64>>::new(), Vec::new());
        let mut proven = Vec::new();
        for (Noted { since, from }, txn) in beat.noted() {
            let from = from.min(arrived);
            if let Some(lease) = table.lease_mut(txn)
                && since <= lease.deadline
                && lease.renew(from)
            {
                proven.push((txn, from, lease.deadline));
            }
        }
        let mut ahead = beat.listed().map(|(_, txn)| txn);
        for (index, (cap, txn)) in beat.listed().enumerate() {
            if index % BATCH == 0 {
                table.prefetch_slots(
                    SmallVec::<[_; BATCH]>::from_iter(ahead.by_ref().take(BATCH)).iter().copied(),
                    |_| {},
                );
            }
            let from = |lease_ms| counts_from(lease_ms, beat.reading, arrived).min(cap);
            let slot = table.slot(txn);
            if slot.is_none_or(|slot| slot.lease.is_none()) {
                slot.into_iter().for_each(|slot| guests.watch(arrived, &slot.state));
                if guests.named(txn, from) {
                    continue;
                } else if slot.is_none() {
                    self.early.note(txn, beat.reading, arrived.min(cap));
                }
            }
            let Some(lease) = table.lease_mut(txn).filter(|lease| arrived <= lease.deadline) else {
                others.push(txn);
                continue;
            };
            let from = from(lease.ms);
            // Followers pass on copies. A copy's answer follows the entry of the first.
            if lease.renew(from) {
                renewed.entry((txn.coordinator, from)).or_default().push(txn.number);
            }
        }
        // Most have just been renewed further.
        for (txn, from, deadline) in proven {
            if table.lease_mut(txn).is_some_and(|lease| lease.deadline == deadline) {
                renewed.entry((txn.coordinator, from)).or_default().push(txn.number);
            }
        }
        self.renewals.extend(renewed);
        others
    }

    /// Once the renewals so far are durable.
    pub fn answer(&mut self, to: ReplyTo, ended: Vec<(TxnId, Verdict)>) {
        self.answers.push((to, Response::Renewed { ended }));
    }

    /// Renewals wait for their turn, which comes for all of a node's shards at once. So the answers to
    /// one coordinator share a packet. Returns whether they have begun an entry.
    pub fn log_in_turn(&mut self, cx: &Context, out: &mut Outbox) -> bool {
        self.note_running(cx.now);
        let (turn, entries) = (cx.micros / (RENEWAL_ENTRY_MS * 1_000), out.entries());
        if self.turn.0 != turn {
            self.turn = (turn, cx.now);
        }
        if self.renewals.is_empty() || self.last_turn.replace(turn) != Some(turn) {
            self.log_now(out);
            self.answers.drain(..).for_each(|(to, answer)| out.reply(to, answer));
        }
        out.entries() > entries
    }

    /// The speculative state has had them since they arrived.
    pub fn log_now(&mut self, out: &mut Outbox) {
        let mut in_entry = 0;
        for ((coordinator, from), numbers) in self.renewals.drain(..) {
            if in_entry >= RENEWALS_IN_ENTRY {
                out.end_entry();
                in_entry = 0;
            }
            in_entry += numbers.len();
            out.entry().add(&Effect::Renew { coordinator, numbers, from });
        }
    }

    fn note_running(&mut self, now: LeaseTime) {
        self.has_stood_still |= now > std::mem::replace(&mut self.ran_at, now) + STALL_MS;
    }

    pub fn tick(&mut self, now: LeaseTime, collected: LeaseTime) {
        self.note_running(now);
        let has_stood_still = std::mem::take(&mut self.has_stood_still);
        if now > self.last_tick + STALL_MS {
            // A stall uses up little of a grace. It earns no other for old leases, or a leader that keeps stalling would expire nothing.
            let put_off = |until: LeaseTime| now + until.saturating_sub(self.last_tick + STALL_MS);
            if self.grace_until > self.last_tick {
                self.grace_until = put_off(self.grace_until);
            } else if has_stood_still {
                self.grace_until = now + GRACE_MS;
            }
            let earned = match now - self.last_tick {
                ..REPLACED_MS if has_stood_still => 0,
                ..OUTAGE_MS => GRACE_MS,
                _ => OUTAGE_GRACE_MS,
            };
            self.outage_grace_until = put_off(self.outage_grace_until).max(now + earned);
        }
        (self.last_tick, self.collected) = (now, collected);
        if self.horizon(now) > self.next_sweep && now > self.last_sweep + SWEEP_MS && !self.sweep.is_running() {
            (self.last_sweep, self.next_sweep) = (now, LeaseTime::MAX);
            self.sweep.begin();
        }
    }

    /// The next overdue transactions, up to `most`, but for those with fixed ends.
    pub fn sweep_step(&mut self, table: &LockTable, now: LeaseTime, most: usize) -> Vec<TxnId> {
        if !self.is_sweeping(now) {
            return Vec::new();
        }
        let horizon = self.horizon(now);
        if self.overdue.is_empty() {
            let mut sweep = std::mem::take(&mut self.sweep);
            sweep.step(table.txns(), |slot| match slot.lease {
                Some(lease) if horizon > lease.deadline && !lease.is_fixed() => self.overdue.push(slot.id),
                Some(lease) => self.expect_end(now, lease, slot.id),
                None => {}
            });
            self.sweep = sweep;
        }
        let next = Vec::from_iter(self.overdue.drain(..most.min(self.overdue.len())));
        // A noted heartbeat may have saved one meanwhile.
        let deadlines = next.iter().filter_map(|&txn| Some(table.slot(txn)?.lease?.deadline));
        deadlines.filter(|&deadline| horizon <= deadline).for_each(|deadline| self.expect(deadline));
        if !next.is_empty() {
            self.last_expiry = now;
        }
        next
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_that_keeps_stalling_still_expires_leases() {
        let mut leases = Leases::default();
        let in_grace = [1, 2, 3].map(|stalls| {
            leases.tick(stalls * 400, 0);
            leases.in_grace(stalls * 400)
        });
        assert_eq!(in_grace, [true, true, false]);
    }

    #[test]
    fn only_a_lease_that_heartbeats_could_save_lengthens_the_grace() {
        let (now, live) = (100_000, Lease { deadline: 99_000, limit: LeaseTime::MAX, ms: 5_000 });
        let leases = [live, Lease { deadline: 90_000, ..live }, Lease { deadline: 0, limit: 0, ..live }];
        let graces = leases.map(|lease| Leases::inherit([lease].into_iter(), now, false).outage_grace_until - now);
        assert_eq!(graces, [0, OUTAGE_GRACE_MS, 0]);
    }

    #[test]
    fn the_grace_after_an_outage_spares_only_leases_whose_heartbeats_may_be_on_their_way() {
        let mut leases =
            Leases::inherit([Lease { deadline: 90_000, limit: LeaseTime::MAX, ms: 5_000 }].into_iter(), 100_000, false);
        let horizons = Vec::from_iter((100_100..=101_500).step_by(100).map(|now| {
            leases.tick(now, 95_000);
            leases.horizon(now)
        }));
        assert_eq!([0, 1, 13, 14].map(|tick| horizons[tick]), [0, 95_000, 95_000, 101_500]);
    }
}
