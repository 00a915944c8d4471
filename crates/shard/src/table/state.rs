//! The part of a shard that lives in memory, and how effects change it.
//!
//! Invariant: the state and the rows written are a function of the log alone.
//!
//! Nothing here reads a clock or the store. Locks that come and go between two checkpoints never
//! reach the state store.

use super::budget::Shares;
use super::carried::Carried;
use super::codec::{self, Field, Reader};
use super::counters::{CounterTable, Share};
use super::division::Division;
use super::effect::{self, Change, Effect, Prepared, Record, Target, Values, Write};
use super::holds::Detached;
use super::holds::Holds;
use super::lineage::{Child, Lineage};
use super::missing::Missing;
use super::published::Debts;
use super::unwritten::Unwritten;
use super::{Blob, Kind, LockTable, RowLock, TxnState};
use crate::Result;
use crate::migrate;
use crate::mvcc::change_log::ChangeLog;
use crate::mvcc::expiry_queue::ExpiryQueue;
use crate::mvcc::upkeep::Upkeep;
use crate::mvcc::versions::Puts;
use crate::undated::Stretches;
use leasehold_machine::format;
use leasehold_machine::prefetch::{BATCH, MOST_BYTES, prefetch};
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::Part;
use leasehold_proto::format::New;
use leasehold_proto::*;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What belongs to no transaction. Copying it must cost next to nothing.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Header {
    #[cfg(feature = "next-format")]
    pub mark: leasehold_proto::format::Since<{ leasehold_proto::format::NEXT }, u64>,
    pub clock: LeaseTime,
    pub retention: Retention,
    /// At least the confirmed start timestamp of every transaction whose primary this is.
    pub high: Timestamp,
    /// No leader reads above this without a majority's confirmation.
    pub read_ceiling: Timestamp,
    /// A speculative state adds nothing to it, and is given the applied one's.
    pub change_log: ChangeLog,
    pub undated: leasehold_proto::format::Since<8, Stretches>,
}

/// What has been done about unsafe recoveries. Each goes by its first term.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(rename = "Repairs")]
pub struct UnsafeRecoveries {
    /// This shard's last that has ended.
    pub ended: u64,
    /// For each shard, the last that has been fenced here.
    pub fences: BTreeMap<GroupId, u64>,
    /// When the last fence was. A transaction that was born before it cannot open its record.
    pub fenced_at: LeaseTime,
    /// Earlier snapshots may have shown commits that are lost.
    pub since: Timestamp,
}

impl UnsafeRecoveries {
    /// Whether a transaction that reads there may no longer begin to lock or write.
    pub fn outdate(&self, start_ts: Timestamp) -> bool {
        start_ts != Timestamp::NONE && start_ts < self.since
    }

    /// Whether it may be the rollback of a transaction whose last entries this shard has lost: by the fence, or before it.
    pub fn may_have_ended(&self, verdict: Verdict) -> bool {
        let Verdict::RolledBack { reason, floor } = verdict else { return false };
        self.ended != 0 && (reason == AbortReason::Aborted || floor < self.since)
    }
}

pub struct State {
    pub header: Header,
    pub unsafe_recoveries: UnsafeRecoveries,
    /// An operator has given up some verdicts below this.
    pub verdicts_erased: Timestamp,
    /// The floors of stand-in verdicts that are not in the store, where they could hide a lost commit's.
    pub barred: imbl::OrdMap<TxnId, Timestamp>,
    pub missing: Missing,
    pub table: LockTable,
    pub carried: Carried,
    pub counters: CounterTable,
    pub holds: Holds,
    pub debts: Debts,
    pub unwritten: Unwritten,
    pub lineage: Lineage,
    pub(super) division: Option<Division>,
    /// A speculative state is given the applied one's.
    pub expiry_queue: ExpiryQueue,
    pub upkeep: Option<Upkeep>,
    /// From a split until the node takes it.
    pub child: Option<Box<Child>>,
    /// The one that changes are to.
    selected: Option<TxnId>,
    /// It adds commits to the change log. A speculative state does not.
    pub logs_changes: bool,
}

impl State {
    pub fn new(step_bytes: usize) -> State {
        State {
            header: Header::default(),
            unsafe_recoveries: UnsafeRecoveries::default(),
            verdicts_erased: Timestamp::NONE,
            barred: Default::default(),
            missing: Missing::default(),
            table: LockTable::new(step_bytes),
            carried: Carried::default(),
            counters: CounterTable::default(),
            holds: Holds::default(),
            debts: Debts::default(),
            unwritten: Unwritten::default(),
            lineage: Lineage::default(),
            division: None,
            expiry_queue: ExpiryQueue::default(),
            upkeep: None,
            child: None,
            selected: None,
            logs_changes: true,
        }
    }

    /// A copy for a new leader to run ahead of its log.
    pub fn fork(&mut self) -> State {
        let table = self.table.fork();
        State { logs_changes: false, ..self.with_table(table) }
    }

    /// A copy of all the rest.
    pub(super) fn with_table(&self, table: LockTable) -> State {
        State {
            header: self.header.clone(),
            unsafe_recoveries: self.unsafe_recoveries.clone(),
            verdicts_erased: self.verdicts_erased,
            barred: self.barred.clone(),
            missing: self.missing.clone(),
            table,
            carried: self.carried.clone(),
            counters: self.counters.clone(),
            holds: self.holds.clone(),
            debts: self.debts.clone(),
            unwritten: self.unwritten.clone(),
            lineage: self.lineage.clone(),
            division: self.division.clone(),
            expiry_queue: self.expiry_queue,
            upkeep: self.upkeep.clone(),
            child: None,
            selected: None,
            logs_changes: self.logs_changes,
        }
    }

    /// The store has every verdict from this timestamp on.
    pub fn verdicts_since(&self) -> Timestamp {
        self.header.retention.verdicts.max(self.verdicts_erased)
    }

    pub fn memory(&self) -> [&Shares; 2] {
        [&self.table.totals().memory, self.carried.memory()]
    }

    /// Frees a small part for each item.
    pub fn into_garbage(self) -> impl Iterator<Item = ()> {
        self.table.into_garbage().chain(self.carried.chunks().into_iter().map(drop))
    }

    /// Returns its lease clock.
    pub fn apply_entry(&mut self, entry: &[u8], puts: &mut Puts) -> Result<LeaseTime> {
        let (body, txns) = effect::split_txns(entry)?;
        let (clock, effects) = body.split_first_chunk().ok_or_else(|| format::malformed("no clock"))?;
        let (clock, [mut reader, mut txns]) = (LeaseTime::from_le_bytes(*clock), [effects, txns].map(Reader::new));
        let (mut batch, mut left) = ([TxnId { coordinator: 0, number: 0 }; BATCH], 0..0);
        let mut unfetched = effects;
        if self.missing.stops_ttls.0 {
            self.expiry_queue.pass_over(clock)
        } else {
            self.expiry_queue.advance(clock)
        }
        self.table.postpone_indexing();
        while let [first, rest @ ..] = reader.rest {
            // The entry was received a round or more ago.
            while !unfetched.is_empty() && unfetched.len() + 2 * MOST_BYTES > rest.len() {
                prefetch(unfetched);
                unfetched = unfetched.get(MOST_BYTES..).unwrap_or_default();
            }
            if *first == codec::NEXT_TXN {
                if left.is_empty() {
                    left = 0..0;
                    while left.end < BATCH && !txns.rest.is_empty() {
                        (batch[left.end], left.end) = (TxnId::take(&mut txns), left.end + 1);
                    }
                    txns.check()?;
                    self.table.prefetch(batch[..left.end].iter().copied());
                }
                let next = left.next().ok_or_else(|| format::malformed("too few transactions"))?;
                (self.selected, reader.rest) = (Some(batch[next]), rest);
            } else if let Some(change) = &codec::take(&mut reader) {
                reader.check()?;
                self.selected.into_iter().for_each(|txn| self.change(txn, change, puts));
            } else {
                self.apply(&format::take(&mut reader.rest)?, puts);
            }
        }
        self.table.catch_up_index();
        Ok(clock)
    }

    pub fn apply(&mut self, effect: &Effect, puts: &mut Puts) {
        let header = &mut self.header;
        match *effect {
            #[cfg(feature = "next-format")]
            Effect::Mark(leasehold_proto::format::New(mark)) => header.mark.0 = header.mark.0.max(mark),
            Effect::Txn(txn) => self.selected = Some(txn),
            Effect::Change(ref change) => self.selected.into_iter().for_each(|txn| self.change(txn, change, puts)),
            Effect::Renew { coordinator, ref numbers, from } => {
                for batch in numbers.chunks(BATCH) {
                    let txns = batch.iter().map(|&number| TxnId { coordinator, number });
                    self.table.prefetch_slots(txns.clone(), |_| {});
                    txns.for_each(|txn| _ = self.table.lease_mut(txn).map(|lease| lease.renew(from)));
                }
            }
            Effect::Retain { ref retention, max_read_ts } => {
                header.retention.clone_from(retention);
                header.undated.0.retain(retention);
                self.unwritten.drop_before(retention.oldest);
                self.barred =
                    self.barred.clone().into_iter().filter(|&(_, floor)| floor >= retention.verdicts).collect();
                self.missing.forget_before(retention.snapshots.iter().copied().fold(retention.safe_point, Ord::min));
                header.high = header.high.max(max_read_ts);
            }
            Effect::Delivered { shard, ref txns } => self.carried.remove(shard, txns),
            Effect::ReadCeiling(ceiling) => header.read_ceiling = header.read_ceiling.max(ceiling),
            Effect::LowerCeiling(New(ceiling)) => header.read_ceiling = ceiling,
            Effect::Fence { shard, unsafe_recovery, clock, since } => {
                header.change_log.since = header.change_log.since.max(since);
                self.unsafe_recoveries.fences.insert(shard, unsafe_recovery);
                (self.unsafe_recoveries.fenced_at, self.unsafe_recoveries.since) =
                    (clock, self.unsafe_recoveries.since.max(since));
                self.table.revoke_leases();
            }
            Effect::UnsafelyRecovered(unsafe_recovery) => {
                self.unsafe_recoveries.ended = unsafe_recovery;
                // A shard that was abandoned has every verdict from now on.
                self.verdicts_erased =
                    self.verdicts_erased.min(header.change_log.since.max(header.retention.safe_point));
            }
            Effect::Erase { ref range, ref kept } => {
                header.change_log.since = Timestamp(header.change_log.since.max(header.retention.safe_point).0 + 1);
                if range.part == Part::Verdicts {
                    self.verdicts_erased = header.change_log.since;
                }
                self.upkeep.iter_mut().for_each(|upkeep| upkeep.note_erased(range, header.high));
                puts.erase(range, kept);
            }
            Effect::Missing(ref range) => self.missing.add(&range.0),
            Effect::Restoring(New(loss)) => self.missing.restoring.0 = Some(loss),
            Effect::Replay(replay) => {
                self.missing.superseded.apply(replay.0);
                self.missing.stops_ttls.0 &= self.missing.superseded.is_replaying();
            }
            Effect::WithdrawAll(_) => self.missing.withdraws_all.0 = true,
            Effect::StopTtls(_) => self.missing.stops_ttls.0 = true,
            Effect::Bar(New((txn, floor))) => {
                self.barred.insert(txn, floor);
                header.high = header.high.max(floor);
            }
            Effect::UnknownHolder(below) => self.unwritten.note_unknown(below.0),
            Effect::Undated(stretch) => header.undated.0.apply(stretch.0),
            Effect::Reopen(at) => self.missing.reopen(at.0),
            Effect::Split(ref split) => self.split(split, puts),
            Effect::CommitLayout(layout) => self.lineage.commit_layout = layout,
            Effect::Dequeue { ref records, head, ref in_use } if self.logs_changes => {
                self.expiry_queue.strike_out(records, head, header.high, puts);
                puts.expiring.extend_from_slice(in_use);
            }
            Effect::Dequeue { .. } => {}
            Effect::Chore(ref chore) => self.do_chore(&chore.0, puts),
            Effect::Carry { shard, txn, ref values } => {
                if self.carried.has(shard, txn) {
                    self.carried.remove(shard, &[txn]);
                }
                self.carried.insert(shard, txn, values);
            }
        }
    }

    /// The hold of a resumer that has prepared to detach, with what that has prepared.
    pub fn heir_of(&self, resumer: TxnId) -> Option<(TxnId, Prepared)> {
        Some((self.holds.hold_of(resumer)?, self.table.get(resumer)?.prepared?))
    }

    /// Gives the hold its resumer's locks, kept shares and reserved memory. However many those are, it takes one step.
    /// Unless it `has_detached` for certain, the hold also keeps all that it had.
    fn bequeath(&mut self, resumer: TxnId, hold: TxnId, prepared: Prepared, has_detached: bool) {
        let (Some(from), Some(to)) = (self.table.get(resumer), self.table.get(hold)) else { return };
        let own = || from.locks.from(0).map(|(_, lock)| lock).filter(|lock| !lock.is_released());
        let mut new: FxHashSet<&[u8]> = own().map(|lock| &*lock.key).collect();
        to.locks.from(0).take(if new.is_empty() { 0 } else { usize::MAX }).for_each(|(_, it)| _ = new.remove(&*it.key));
        // No late release has a higher number.
        let inherit = |lock: &RowLock| RowLock {
            seq: u32::MAX,
            floor: Timestamp::NONE,
            kind: Kind::Locked,
            ttl: None,
            ..lock.clone()
        };
        let locks = Vec::from_iter(own().filter(|lock| new.contains(&*lock.key)).map(inherit));
        let (keys, counters) = (from.counters.clone(), &mut self.counters);
        self.table.edit(hold, |edit| {
            locks.into_iter().for_each(|lock| edit.push(lock));
            for key in keys.iter() {
                let share = |txn| counters.get(key).and_then(|counter| counter.share(txn)).copied().unwrap_or_default();
                let Share { reserved, delta: Some(amount), floor: Share::KEPT, replaces_holds, .. } = share(resumer)
                else {
                    continue;
                };
                let kept = match has_detached && replaces_holds.0 {
                    true => Share::net(reserved, amount),
                    false => share(hold).keeping(reserved, amount),
                };
                if counters.share(hold, key, None, kept) {
                    edit.txn.counters.insert(key);
                }
            }
            edit.txn.prepared = Some(Prepared { bytes: edit.txn.reserved() + prepared.bytes, ..prepared });
            if prepared.bytes > 0 {
                // The resumer needs all of it here.
                edit.txn.keys_elsewhere = 0;
            }
        });
    }

    /// Takes from the hold the keys that its resumer has unlocked. It inherits those that were locked again.
    fn disinherit(&mut self, resumer: TxnId, hold: TxnId) {
        let (Some(from), Some(to)) = (self.table.get(resumer), self.table.get(hold)) else { return };
        let gone: FxHashSet<&[u8]> = from.locks.unlocked().collect();
        if gone.is_empty() {
            return;
        }
        let locks = to.locks.from(0).filter(|(_, lock)| gone.contains(&*lock.key));
        let numbers = Vec::from_iter(locks.map(|(number, _)| number as u32));
        self.table.edit(hold, |edit| edit.release(&numbers));
    }

    pub fn change(&mut self, id: TxnId, change: &Change, puts: &mut Puts) {
        if self.is_dividing() {
            let new_kin = if let Change::Resumes { hold, .. } = *change { Some(hold) } else { None };
            [Some(id), self.holds.kin(id), new_kin].into_iter().flatten().for_each(|txn| self.divide(txn));
        }
        if let Change::Finish { verdict, .. } = *change
            && bequeaths(verdict)
            && let Some((hold, prepared)) = self.heir_of(id)
        {
            let has_detached = matches!(verdict, Verdict::RolledBack { reason: AbortReason::Detached, .. });
            if has_detached {
                self.disinherit(id, hold);
            }
            self.bequeath(id, hold, prepared, has_detached);
        }
        let mut withdrawals = BTreeMap::new();
        if self.has_published_rows() || matches!(change, Change::Publish(_) | Change::PublishLater(_)) {
            withdrawals = self.withdrawals(id, change);
            self.follow_publishers(id, change);
        }
        let (high, table, counters) = (&mut self.header.high, &mut self.table, &mut self.counters);
        match *change {
            Change::Enter { primary, lease_ms, since, oldest, ref record } => {
                *high = oldest.max(*high);
                let lease = record.as_ref().map(|(record, deadline)| record.lease(lease_ms, *deadline));
                let record = record.as_ref().map(|(record, _)| record.clone());
                table.insert(TxnState::new(Txn { id, primary, lease_ms }, since, oldest, record), lease);
            }
            Change::Start(start_ts) => {
                *high = start_ts.max(*high);
                if let Some(record) = table.get_mut(id).and_then(|holder| holder.record.as_mut()) {
                    record.start_ts = start_ts;
                }
            }
            Change::Grant { seq, start_ts, floor, ref rows } => table.edit(id, |edit| {
                *high = start_ts.max(*high);
                edit.txn.seq = edit.txn.seq.max(seq);
                if edit.txn.lowest_implicit_prepare == Timestamp::NONE {
                    edit.txn.lowest_implicit_prepare = floor;
                }
                edit.txn.locks.reserve(rows.len());
                for &row in rows {
                    match row {
                        Target::Held(number) => edit.update(number, |lock| {
                            lock.seq = lock.seq.max(seq);
                            lock.floor = if lock.is_implicit_prepare() { lock.floor } else { floor };
                        }),
                        Target::Free(key, version) => {
                            edit.push(RowLock { seq, floor, ..RowLock::new(key, version, Kind::Locked) });
                        }
                    }
                }
            }),
            Change::Release { seq, ref numbers } => table.edit(id, |edit| {
                edit.txn.seq = edit.txn.seq.max(seq);
                edit.release(numbers);
            }),
            Change::Unlock { start_ts, ref of_hold } => table.edit(id, |edit| {
                *high = start_ts.max(*high);
                of_hold.iter().for_each(|key| edit.push(RowLock::new(key, Timestamp::NONE, Kind::Unlocked)));
            }),
            Change::Prewrite { min_commit, ref writes } => table.edit(id, |edit| {
                if edit.txn.min_commit == Timestamp::NONE {
                    edit.txn.min_commit = min_commit;
                }
                for &Write { row, value, ttl } in writes {
                    let kind = Kind::Intent(value.map(Blob::from));
                    match row {
                        Target::Held(number) => edit.update(number, |lock| (lock.kind, lock.ttl) = (kind, ttl)),
                        Target::Free(key, version) => edit.push(RowLock { ttl, ..RowLock::new(key, version, kind) }),
                    }
                }
            }),
            Change::Demote => table.get_mut(id).into_iter().for_each(|holder| holder.demoted = true),
            Change::Finish {
                verdict,
                store_verdict,
                values: Values { ref writes, ref deltas, ref carried, ref others },
                keep,
            } => {
                carried.iter().for_each(|(shard, writes)| self.carried.insert(*shard, id, writes));
                *high = verdict.timestamp().max(*high);
                self.holds.remove(id);
                if store_verdict {
                    puts.verdict(id, verdict, table.get(id).and_then(|holder| holder.detached()?.secret));
                }
                let commit_ts = if let Verdict::Committed(at) = verdict { Some(at) } else { None };
                let step_bytes = table.step_bytes();
                table.clear(id, verdict, keep as usize, |holder| {
                    let shares = holder.map_or(&[][..], |holder| &holder.counters);
                    if let Some((holder, at)) = holder.zip(commit_ts) {
                        self.unwritten.note(holder, writes, keep as usize, at, step_bytes);
                    }
                    if let Some(at) = commit_ts.filter(|_| self.logs_changes) {
                        let added = shares.iter().filter(|key| counters.adds_to(id, key, at)).map(|key| &key[..]);
                        let keys = committed(holder, writes, keep).map(|(key, ..)| key);
                        let keys = keys.chain(deltas.iter().map(|delta| delta.key)).chain(added);
                        let step = (holder.is_none_or(|holder| holder.verdict.is_none()), keep == 0);
                        let others = store_verdict.then_some(&others[..]);
                        self.header.change_log.add((at, id), others, keys, step, &self.lineage, puts);
                    }
                    if let Some(at) = commit_ts {
                        let queued = puts.expiring.len();
                        committed(holder, writes, keep).for_each(|(key, old, value, ttl)| match withdrawals.get(key) {
                            Some(&written) => puts.withdrawal(key, written, at),
                            None => puts.row(key, old, value, ttl, at),
                        });
                        if id.is_of_expiry(at) {
                            // A published row goes with its lock.
                            puts.expiring.truncate(queued);
                        }
                        deltas.iter().for_each(|delta| counters.commit(id, delta, at, puts));
                        // An expiry strikes out its own record.
                        if let Some(upkeep) = &mut self.upkeep
                            && !id.is_of_expiry(at)
                        {
                            let deleted = committed(holder, writes, keep).filter(|(_, _, value, _)| value.is_none());
                            deleted.for_each(|(key, ..)| upkeep.owed.add(key));
                        }
                    }
                    for key in shares {
                        counters.leave(id, key, commit_ts, puts);
                    }
                });
                if keep > 0 && !writes.is_empty() {
                    // A later step would take the rows that this one has written for unwritten ones.
                    let held =
                        writes.iter().filter_map(|it| if let Target::Held(it) = it.row { Some(it) } else { None });
                    let left = held.filter(|&number| number < keep);
                    table.edit(id, |edit| {
                        left.for_each(|number| edit.update(number, |lock| lock.kind = Kind::Released))
                    });
                }
            }
            Change::Load { at, rows } => {
                *high = at.max(*high);
                puts.verdict(id, Verdict::Committed(at), None);
                if self.logs_changes {
                    let keys = PackedRow::all_in(rows).map(|row| row.key);
                    self.header.change_log.add((at, id), Some(&[]), keys, (true, true), &self.lineage, puts);
                }
                PackedRow::all_in(rows).for_each(|row| puts.loaded_row(row, at));
                if let Some(upkeep) = &mut self.upkeep {
                    PackedRow::all_in(rows).filter(|row| row.value.is_none()).for_each(|row| upkeep.owed.add(row.key));
                }
            }
            Change::Save { seq, part, saved } => self.edit_record(id, seq, None, |record| {
                let earlier = record.detached.take().filter(|_| part > 0);
                record.detached.insert(earlier.unwrap_or_default()).saved.push(saved.into());
            }),
            Change::SaveRows(New(ref rows)) => self.edit_record(id, 0, None, |record| {
                record.detached.iter_mut().for_each(|detached| detached.published.0.clone_from(rows));
            }),
            Change::Publish(New((start_ts, ..))) | Change::PublishLater(New((start_ts, ..))) => {
                *high = start_ts.max(*high)
            }
            Change::Detach { secret, start_ts, deadline } => {
                let (hold, mut saved, mut spent) = (self.holds.hold_of(id).unwrap_or(id), None, None);
                self.edit_record(id, 0, None, |record| saved = record.detached.take());
                let extended_until =
                    self.table.get(hold).and_then(TxnState::detached).map_or(0, |it| it.extended_until);
                self.edit_record(hold, 0, Some(deadline.max(extended_until)), |record| {
                    let detached =
                        Detached { secret: Some(secret), start_ts, extended_until, ..*saved.unwrap_or_default() };
                    spent = record.detached.replace(detached.into()).and_then(|earlier| earlier.secret);
                });
                self.holds.spend(hold, spent);
            }
            Change::ResumeV2 { seq, resumer, address, deadline } => {
                self.edit_record(id, seq, Some(deadline), |record| migrate::resume(record, resumer, address));
            }
            Change::Extend(until) => {
                let deadline = table.slot(id).and_then(|slot| slot.lease).map(|lease| lease.deadline.max(until));
                self.edit_record(id, 0, deadline, |record| record.extend(until));
            }
            Change::Restart(until) => self.edit_record(id, 0, Some(until.0), |_| {}),
            Change::Prepare(prepared) => table.edit(id, |edit| edit.txn.prepared = Some(prepared)),
            Change::Resumes { hold, turn, nonce } => self.holds.resume(hold, id, turn, nonce),
            Change::Attempt(nonce) => table.get_mut(id).into_iter().for_each(|holder| holder.attempt = Some(nonce)),
            Change::BackdateV2(_) => {}
            Change::Share { key, stored, share } => table.edit(id, |edit| {
                if counters.share(id, key, stored, share) {
                    edit.txn.counters.insert(key);
                }
            }),
            Change::Unshare { key } => table.edit(id, |edit| {
                counters.leave(id, key, None, puts);
                edit.txn.counters.remove(key);
            }),
            Change::RaiseFloors(at) => {
                for key in table.get(id).into_iter().flat_map(|holder| holder.counters.iter()) {
                    counters.raise_floor(id, key, at, puts);
                }
            }
        }
    }

    /// Changes a record, and with a `deadline` replaces its lease.
    fn edit_record(&mut self, id: TxnId, seq: u32, deadline: Option<LeaseTime>, change: impl FnOnce(&mut Record)) {
        let mut lease = None;
        self.table.edit(id, |edit| {
            edit.txn.seq = edit.txn.seq.max(seq);
            let Some(record) = &mut edit.txn.record else { return };
            change(record);
            lease = deadline.map(|deadline| record.lease(edit.txn.txn.lease_ms, deadline));
        });
        if let (Some(old), Some(new)) = (self.table.lease_mut(id), lease) {
            *old = new;
        }
    }
}

/// Whether a resumer that has prepared leaves its rows to its hold. It has had a record, so a primary that knows of none has
/// collected the verdict. The hold may then have been promised those rows.
pub fn bequeaths(verdict: Verdict) -> bool {
    matches!(verdict, Verdict::RolledBack { reason: AbortReason::Detached | AbortReason::NeverOpened, .. })
}

/// The rows that one [`Change::Finish`] of a commit writes: each key, the version that it had, its new value
/// and the ttl of that.
pub fn committed<'a>(
    holder: Option<&'a TxnState>,
    writes: &'a [Write<'a>],
    keep: u32,
) -> impl Iterator<Item = (&'a [u8], Timestamp, Option<&'a [u8]>, Option<Ttl>)> {
    let with_intents = holder.filter(|holder| holder.locks.size().intents > 0);
    let (mut numbers, mut writes) = (keep as usize..with_intents.map_or(0, |it| it.locks.end()), writes.iter());
    std::iter::from_fn(move || {
        for number in numbers.by_ref() {
            if let Some(RowLock { key, version, kind: Kind::Intent(value), ttl, .. }) = holder?.locks.get(number) {
                return Some((&**key, *version, value.as_deref(), *ttl));
            }
        }
        writes.find_map(|write| match write.row {
            Target::Free(key, version) => Some((key, version, write.value, write.ttl)),
            Target::Held(number) => {
                holder?.locks.get(number as usize).map(|it| (&*it.key, it.version, write.value, write.ttl))
            }
        })
    })
}
