//! Grants row locks.
//!
//! Invariant: a key has one holder, who hears of it only once the grant is in the log.
//!
//! A repeat of a granted request gets the same answer again, and a repeat of a waiting one keeps its
//! place. A request that a later lock or release has overtaken does nothing. After the verdict the
//! primary answers with the verdict; another shard may grant a stray lock, which carries no value and
//! is cleared by a watch.
//!
//! A grant moves the start timestamp up to the commit of each key's last holder, which is the row's version unless that
//! holder left it [unwritten](crate::table::unwritten).
//!
//! A first grant is logged while its start timestamp is still being fetched. No log knows that timestamp, so each shard
//! that grants asks the oracle itself, and treats the answer as a read of its rows: it raises `max_read_ts`, and is handed
//! out only under the read ceiling. The coordinator starts at the lowest answer, which all the shards have covered.

use super::counter::{self, Claim};
use super::detach::detaching_resumer;
use super::verdict::{self, TxnStatus};
use super::{
    Act, Effects, Given, NO_MEMORY, OVERLOADED, Outcome, Snapshot, holder, implicit_prepare, invalid, prelock, read,
    validate,
};
use crate::Result;
use crate::mvcc::versions::Row;
use crate::table::counters::Share;
use crate::table::effect::{Change, List, Number, Record, Target};
use crate::table::{Held, LOCK_BYTES, Slot, TXN_BYTES, TxnState};
use crate::waits::queues::{self, Waiter, objection};
use crate::waits::{Call, PATIENCE, Until};
use leasehold_proto::limits::{CHUNK_BYTES, MAX_KEYS_BYTES, MAX_LOCKS};
use leasehold_proto::*;

/// What a request is about to get. Each comes with its key's position in the request.
#[derive(Default)]
struct Taking<'a> {
    rows: List<(usize, Option<Row>)>,
    targets: List<Target<'a>>,
    /// Each with its stored number if nobody has a share in it yet.
    counters: Vec<(usize, Option<Number>)>,
}

/// A request, with what its transaction has here and the start timestamp that the primary knows.
#[derive(Clone, Copy)]
struct Ask<'a, 's> {
    lock: &'a Lock,
    holder: Option<&'s TxnState>,
    start_ts: Timestamp,
}

pub(super) fn lock<'a>(s: &Snapshot, call: &Call, lock: &'a Lock, slot: Option<&Slot>, fx: &mut Effects<'a>) -> Act {
    let (txn, holder) = (lock.txn, holder(slot));
    let (start_ts, record) = begin(s, call, lock, slot, fx)?;
    let ask = Ask { lock, holder, start_ts };
    check_age(s, ask)?;
    if awaits_holders(s, lock.pinned, start_ts) {
        return Err(Until::Cleared.into());
    }
    if lock.wait == Wait::Peek {
        let free = take_first(s, call, ask, usize::MAX, fx)?.rows;
        return Ok(Response::Free(free.into_iter().map(|(index, _)| index as u32).collect()).into());
    }
    if lock.wait == Wait::Listen {
        let held: List<_> = lock.keys.iter().map(|(key, _)| s.state.table.find(key)).collect();
        fx.in_the_way.extend(held.iter().flatten().map(|held| held.holder.txn.id).filter(|&holder| holder != txn.id));
        check_expectations(s, call, lock, &held)?;
        fx.listens = Some(lock);
        return Ok(Outcome::Advice(Response::Done));
    }
    let (last_seq, waiting) = (holder.map_or(0, |it| it.seq), s.queues.waiter(txn.id).map(|it| &it.request));
    if lock.seq < last_seq.max(waiting.map_or(0, |waiting| waiting.seq)) {
        return Ok(Outcome::Ignore);
    } else if lock.seq == last_seq {
        prelock::await_deltas(s, lock, call.patient_until(), fx)?;
        return grant_again(s, ask);
    }
    let in_line = matches!(lock.wait, Wait::InLine { .. });
    if let Some(waiting) = waiting {
        fx.leaves = (!in_line || waiting.keys != lock.keys || waiting.pinned != lock.pinned).then_some(txn.id);
        return Ok(if fx.leaves.is_some() { Outcome::Again } else { Until::FirstInLine { start_ts }.into() });
    }
    if let Some(key) = s.graph().bars(lock) {
        return Err(Response::Unexpected { key: key.clone() }.into());
    }
    let early = start_ts == Timestamp::NONE && may_grant_early(s);
    // A refused first call leaves nothing behind, so the losers of a sale cost no log write.
    let taking = match lock.wait {
        Wait::Skip { limit } => take_first(s, call, ask, limit as usize, fx)?,
        Wait::First(ref groups) => take_group(s, call, ask, groups, fx)?,
        _ => {
            let held: List<_> = lock.keys.iter().map(|(key, _)| s.state.table.find(key)).collect();
            let blocker = |wanted, held| s.graph().blockers_with(txn.id, wanted, held).next();
            let mut obstacles = lock.keys.iter().zip(&held).filter_map(|(it, &held)| Some((&it.0, blocker(it, held)?)));
            let first = obstacles.next();
            if first.is_some() || (in_line && s.queues.lets_line_form(lock, s.cx.now)) {
                if lock.wait == Wait::Never {
                    await_word_of(s, call, s.graph().obstacles(lock).map(|(_, blocker)| blocker))?;
                }
                check_expectations(s, call, lock, &held)?;
                check_lines(s, lock)?;
                let is_new = |key: &&Key| holder.is_none() || s.state.table.held_by(txn.id, key).is_none();
                let keys = lock.keys.iter().map(|(key, _)| key).filter(is_new).map(|key| &key[..]);
                check_room(s, ask, keys, queues::memory(lock), record.is_some())?;
                match record {
                    // A waiter's timestamp is logged, so that it can be granted while the oracle is away.
                    Some(_) if early => return Err(Until::Timestamp.into()),
                    Some((record, deadline)) => _ = verdict::open(s, txn, record, deadline, fx),
                    None => {}
                }
                fx.in_the_way.extend(first.into_iter().chain(obstacles).map(|(_, blocker)| blocker));
                return Ok(match first.filter(|_| !in_line) {
                    None => Until::FirstInLine { start_ts }.into(),
                    Some((key, first)) if lock.yielding && txn.primary != s.shard => {
                        Outcome::Advice(s.blocked(key, first))
                    }
                    Some((key, first)) => s.blocked(key, first).into(),
                });
            }
            take_all(s, ask, held.into_iter(), fx)?
        }
    };
    let keys = taking.targets.iter().filter_map(|it| if let Target::Free(key, _) = *it { Some(key) } else { None });
    check_room(s, ask, keys, 0, record.is_some())?;
    let opened = record.map(|(record, deadline)| verdict::open(s, txn, record, deadline, fx));
    let (granted, oldest) = grant(s, ask, opened, taking, None, fx);
    prelock::await_deltas(s, lock, call.patient_until(), fx)?;
    Ok(if early {
        Until::StartTimestamp { granted, entry: 0, oldest }.into()
    } else {
        Response::Granted(granted).into()
    })
}

/// For a request that has just left its lines, with nobody in its way. After a wait it is served afresh.
pub fn hand_over<'a>(s: &Snapshot, waiter: &'a Waiter, fx: &mut Effects<'a>) -> Act {
    let lock = &waiter.request;
    let ask = Ask { lock, holder: s.state.table.get(lock.txn.id), start_ts: lock.start_ts };
    // The safe point may have passed it while it stood in line, or its rows may now await a restore.
    check_age(s, ask)?;
    super::replay::admit_lock(s, lock, waiter.restores)?;
    super::absence::of_lock(s, lock, waiter.restores)?;
    if counter::awaits_credits(s, lock) {
        return Err(Until::Timestamp.into());
    }
    let taking = take_all(s, ask, lock.keys.iter().map(|(key, _)| s.state.table.find(key)), fx)?;
    let (granted, _) = grant(s, ask, None, taking, Some(waiter.since), fx);
    super::attempts::name(s, lock.txn.id, lock.terms, fx);
    if lock.is_weak() {
        // The deltas that have waited for its predecessor go first.
        return Err(Until::Turn { after: None, until: s.cx.micros + PATIENCE }.into());
    }
    Ok(Response::Granted(granted).into())
}

/// Answers a first grant, now that its timestamp has come. Had the transaction lost its rows and taken them again, with a
/// commit in between, it would hold less history back.
pub(super) fn stamp<'a>(
    s: &Snapshot,
    call: &Call,
    request: &'a Lock,
    slot: Option<&Slot>,
    (granted, entry, oldest): (Granted, u64, Timestamp),
    fx: &mut Effects<'a>,
) -> Act {
    let is_held = holder(slot).is_some_and(|holder| holder.oldest == oldest);
    match call.fresh.and_then(|fresh| Some((fresh, s.timestamps.entry_covering(fresh)?))) {
        _ if !is_held && request.txn.primary != s.shard => Ok(Response::LockLost.into()),
        Some((fresh, ceiling)) if is_held => {
            Ok(Outcome::AnswerAfter(entry.max(ceiling), Response::Granted(Granted { fresh, ..granted })))
        }
        _ => lock(s, call, request, slot, fx),
    }
}

/// The start timestamp to go on with, and at the primary the record to open, with the end of its lease.
fn begin(
    s: &Snapshot,
    call: &Call,
    lock: &Lock,
    slot: Option<&Slot>,
    fx: &mut Effects,
) -> Act<(Timestamp, Option<(Record, LeaseTime)>)> {
    let (txn, lacks_start_ts) = (lock.txn, lock.start_ts == Timestamp::NONE);
    if txn.primary != s.shard {
        let is_first = lacks_start_ts && matches!(lock.wait, Wait::No | Wait::Never);
        return if is_first && call.fresh.is_none() && sheds(s, lock) {
            Err(OVERLOADED)
        } else {
            Ok((lock.start_ts, None))
        };
    }
    // Before the store is asked for a verdict, so that a refusal costs next to nothing.
    if lock.open.is_some() && slot.is_none() && (s.out.is_full() || call.fresh.is_none() && sheds(s, lock)) {
        return Err(OVERLOADED);
    }
    let since = || lock.open.as_ref().map_or(Timestamp::NONE, |open| s.timestamps.lowest_verdict_since(open.reading));
    let start_ts = match verdict::status_since(s, txn.id, slot, since)? {
        TxnStatus::Open { start_ts: Timestamp::NONE } if lacks_start_ts => {
            *call.fresh.as_ref().inspect(|&&fresh| fx.change(txn.id, Change::Start(fresh))).ok_or(Until::Timestamp)?
        }
        // A late copy of the first request may have given the record a later timestamp than the transaction's.
        TxnStatus::Open { .. } if lock.is_pinned() && !lacks_start_ts => lock.start_ts,
        TxnStatus::Open { start_ts } => lock.start_ts.max(start_ts),
        TxnStatus::Overdue => return Err(Until::GraceEnds.into()),
        TxnStatus::Decided(verdict) => return Err(Response::Decided(verdict).into()),
        TxnStatus::Unknown => {
            let open = lock.open.as_ref().ok_or(Response::TooOld)?;
            let counts_from = s.early_renewals.start_of(txn, open.reading, s.cx.now).ok_or(Response::Stale)?;
            if verdict::may_have_collected_since(s, open.reading)
                || open.reading < s.state.unsafe_recoveries.fenced_at
                || s.withdrawn.may_have_refused(txn.id, open.reading, s.cx.now)
            {
                return Err(Response::Stale.into());
            }
            let start_ts = match call.fresh {
                Some(fresh) if lacks_start_ts => fresh,
                None if lacks_start_ts && !may_grant_early(s) => return Err(Until::Timestamp.into()),
                _ => lock.start_ts,
            };
            let deadline = counts_from + u64::from(txn.lease_ms);
            let hold_until = open.max_hold_ms.map(|ms| s.cx.now.saturating_add(ms));
            let record = Record { address: open.address, hold_until, ..Record::new(open.name.as_bytes(), start_ts) };
            return Ok((start_ts, Some((record, deadline))));
        }
    };
    Ok((start_ts, None))
}

/// Whether overload refuses a first request. It spares the first to want a held row, or the handoff would wait for
/// that one to be admitted. That adds at most one request for each holder.
fn sheds(s: &Snapshot, lock: &Lock) -> bool {
    s.turns_away(lock.txn.id) && !s.graph().would_be_next(s.shard, lock)
}

/// Rows are not tied up for a timestamp while the oracle may be away.
fn may_grant_early(s: &Snapshot) -> bool {
    s.oracle.is_prompt(s.cx.micros) && s.timestamps.oracle_estimate(s.cx).is_some()
}

fn check_age(s: &Snapshot, Ask { start_ts, .. }: Ask) -> Act<()> {
    let is_too_old = start_ts != Timestamp::NONE && start_ts < s.state.header.retention.oldest;
    if is_too_old { Err(Response::TooOld.into()) } else { Ok(()) }
}

/// Whether the transaction can have these new keys too, and `more` bytes.
fn check_room<'k>(
    s: &Snapshot,
    ask: Ask,
    keys: impl Iterator<Item = &'k [u8]>,
    mut more: usize,
    begins: bool,
) -> Act<()> {
    let (mut size, held) = ask.holder.map(|it| (it.locks.size(), it.memory())).unwrap_or_default();
    more += if ask.holder.is_some() { 0 } else { TXN_BYTES };
    for key in keys {
        (size.held, size.key_bytes, more) = (size.held + 1, size.key_bytes + key.len(), more + LOCK_BYTES + key.len());
    }
    validate::at_most("locks", size.held, MAX_LOCKS).map_err(invalid)?;
    validate::at_most("bytes of locked keys", size.key_bytes, MAX_KEYS_BYTES).map_err(invalid)?;
    if more > 0 && !s.has_room(ask.lock.txn.id, held, more, begins) { Err(NO_MEMORY) } else { Ok(()) }
}

/// The newest committed row. A published one counts as absent, since it goes with its lock.
pub(super) fn newest(s: &Snapshot, key: &[u8], held: Option<Held>) -> Result<Option<Row>> {
    match held {
        Some(held) if held.lock.version == Timestamp::NONE => Ok(None),
        Some(held) if s.state.hides(held.holder, key) => Ok(Some(Row::absent(held.lock.version))),
        _ => s.rows.newest(key),
    }
}

/// The row of the request's key number `index`, if it is as the request wants it.
fn judge(s: &Snapshot, lock: &Lock, index: usize, held: Option<Held>) -> Act<Option<Row>> {
    let row = newest(s, &lock.keys[index].0, held)?;
    let held_until = match lock.pinned {
        Pinned::Wholly => s.state.unwritten.last_commit(&lock.keys[index].0),
        Pinned::No | Pinned::ToRows | Pinned::ForCommit | Pinned::Blind(_) => Timestamp::NONE,
    };
    let conflict = || (held_until > lock.start_ts).then(|| Response::Conflict { key: lock.keys[index].0.clone() });
    let refusal = objection(lock, index, row.as_ref().and_then(Row::bytes), version(&row)).or_else(conflict);
    refusal.map_or(Ok(row), |refusal| Err(refusal.into()))
}

/// The last commit that may have held any key of this shard without writing it.
fn last_unknown_holder(s: &Snapshot) -> Timestamp {
    let is_clearing = s.state.table.decided().is_some_and(|it| matches!(it.verdict, Some(Verdict::Committed(_))));
    s.state.unwritten.of_any_key(is_clearing)
}

/// A large commit notes its keys as it is cleared. A transaction that cannot move past it waits for that.
pub fn awaits_holders(s: &Snapshot, pinned: Pinned, start_ts: Timestamp) -> bool {
    let will_be_known = || (s.state.unwritten.of_any_key(false)..last_unknown_holder(s)).contains(&start_ts);
    pinned == Pinned::Wholly && will_be_known()
}

/// Refuses a transaction that cannot move, and is older than what this shard knows of its keys' holders. Even a call that
/// skips keys fails, since to skip them all would say that none is free.
fn check_holders_are_known(s: &Snapshot, Ask { lock, start_ts, .. }: Ask) -> Act<()> {
    if lock.pinned != Pinned::Wholly || start_ts >= last_unknown_holder(s) {
        return Ok(());
    }
    let row = lock.keys.iter().find(|(_, expect)| expect.share().is_none());
    row.map_or(Ok(()), |(key, _)| Err(Response::Conflict { key: key.clone() }.into()))
}

/// Refuses a blocked request that could not be granted anyway.
///
/// A row's writers may have committed and been acknowledged already, and then its stored value proves nothing. A request that
/// would stand in line waits for them first, as a read at a new timestamp would.
fn check_expectations(s: &Snapshot, call: &Call, lock: &Lock, held: &[Option<Held>]) -> Act<()> {
    let at = call.fresh.unwrap_or(Share::HIGHEST_FLOOR);
    for (index, ((key, expect), &held)) in lock.keys.iter().zip(held).enumerate() {
        if expect.is_any() && !lock.is_pinned() || expect.share().is_some() {
            continue;
        }
        let Err(refusal) = judge(s, lock, index, held) else { continue };
        let in_doubt = held.is_some_and(|held| held.is_in_doubt());
        let writer = held.filter(|_| in_doubt).map(|held| held.holder.txn.id);
        let adders = s.state.counters.get(key).into_iter().flat_map(|counter| counter.in_doubt(at));
        match read::await_writers(s, writer.into_iter(), adders, at) {
            Ok(()) => return Err(refusal),
            Err(_) if !matches!(lock.wait, Wait::InLine { .. } | Wait::Listen) => {}
            Err(wait) if call.fresh.is_some() => return Err(wait),
            Err(_) if s.oracle.is_prompt(s.cx.micros) => return Err(Until::Timestamp.into()),
            Err(_) => {}
        }
    }
    Ok(())
}

/// Before these holders cost a request its keys. Another shard's transaction may have ended, and been acknowledged, unheard.
/// So may a detach that takes keys from a hold. The primary is asked as for a read at a new timestamp, but only for a moment,
/// since the call is not to wait.
pub(super) fn await_word_of(s: &Snapshot, call: &Call, holders: impl Iterator<Item = TxnId>) -> Act<()> {
    let holders = holders.flat_map(|txn| [txn].into_iter().chain(detaching_resumer(s, txn)));
    let holders = holders.filter_map(|txn| s.state.table.get(txn)).filter(|holder| holder.awaits_verdict());
    let unsure = holders.filter(|holder| call.fresh.is_none_or(|fresh| holder.commits_above < fresh));
    let mut holders = Vec::from_iter(unsure.map(|holder| holder.txn));
    holders.sort_unstable_by_key(|txn| txn.id);
    holders.dedup();
    let is_done = holders.is_empty() || s.cx.micros >= call.patient_until();
    if is_done { Ok(()) } else { Err(Until::WordOf(holders).into()) }
}

/// Refuses a newcomer that would not reach the head of a line within its wait.
fn check_lines(s: &Snapshot, lock: &Lock) -> Act<()> {
    let Wait::InLine { within_ms, place: None, .. } = lock.wait else { return Ok(()) };
    let is_hopeless = |key: &Key| s.queues.queue(key).is_some_and(|queue| !queue.may_clear(within_ms));
    let hopeless = s.graph().obstacles(lock).find(|(key, _)| is_hopeless(key));
    hopeless.map_or(Ok(()), |(key, blocker)| Err(Outcome::Advice(s.blocked(key, blocker))))
}

impl<'a> Taking<'a> {
    fn add(&mut self, s: &Snapshot, lock: &'a Lock, index: usize, held: Option<Held>) -> Act<()> {
        let (key, row) = (&lock.keys[index].0, judge(s, lock, index, held)?);
        let own = held.and_then(|_| s.state.table.held_by(lock.txn.id, key));
        self.targets.push(own.map_or(Target::Free(key, version(&row)), |own| Target::Held(own.number)));
        self.rows.push((index, row));
        Ok(())
    }
}

fn take_all<'a, 's>(
    s: &Snapshot,
    ask @ Ask { lock, .. }: Ask<'a, '_>,
    held: impl Iterator<Item = Option<Held<'s>>>,
    fx: &mut Effects<'a>,
) -> Act<Taking<'a>> {
    check_holders_are_known(s, ask)?;
    let mut taking = Taking::default();
    for (index, ((key, expect), held)) in lock.keys.iter().zip(held).enumerate() {
        match Claim::of(expect) {
            Some(claim) => taking.counters.push((index, counter::judge(s, lock.txn.id, key, claim, fx)?)),
            None if matches!(expect, Expect::Weak(_)) => fx.prelocks = Some(lock),
            None => taking.add(s, lock, index, held)?,
        }
    }
    Ok(taking)
}

/// The first `limit` keys that are free and as expected. Those whose rows it skips are in its way.
fn take_first<'a>(
    s: &Snapshot,
    call: &Call,
    ask @ Ask { lock, .. }: Ask<'a, '_>,
    limit: usize,
    fx: &mut Effects,
) -> Act<Taking<'a>> {
    check_holders_are_known(s, ask)?;
    let mut taking = Taking::default();
    for (index, (key, _)) in lock.keys.iter().enumerate() {
        if taking.rows.len() >= limit {
            break;
        }
        let held = s.state.table.find(key);
        if let Some(blocker) = s.graph().blockers(lock.txn.id, key, false, held).next() {
            fx.in_the_way.push(blocker);
        } else if !s.state.debts.has(key)
            && let Err(failed @ Outcome::Failed(_)) = taking.add(s, lock, index, held)
        {
            return Err(failed);
        }
    }
    await_word_of(s, call, fx.in_the_way.iter().copied())?;
    Ok(taking)
}

/// The first group whose keys are all free and as expected. The holders of those before it are in its way.
fn take_group<'a>(s: &Snapshot, call: &Call, ask: Ask<'a, '_>, groups: &Groups, fx: &mut Effects) -> Act<Taking<'a>> {
    check_holders_are_known(s, ask)?;
    let (lock, mut taking) = (ask.lock, Taking::default());
    let is_owed = |key| s.state.debts.has(key) && s.state.table.find(key).is_none();
    let mut is_ruled_out = Vec::from_iter(lock.keys.iter().map(|(key, _)| is_owed(key)));
    for group in groups.iter() {
        let members = || group.iter().map(|&index| index as usize);
        if members().any(|index| is_ruled_out[index]) {
            continue;
        }
        // From its end, since the next groups of a row of seats have that too. A lock is cheaper to look up than a row.
        let blocker = |index| Some((index, s.graph().blockers_at(lock.txn.id, &lock.keys[index]).next()?));
        if let Some((index, blocker)) = members().rev().find_map(blocker) {
            is_ruled_out[index] = true;
            fx.in_the_way.push(blocker);
            continue;
        }
        for index in members().rev() {
            match taking.add(s, lock, index, s.state.table.find(&lock.keys[index].0)) {
                Ok(()) => continue,
                Err(failed @ Outcome::Failed(_)) => return Err(failed),
                Err(_) => (is_ruled_out[index], taking) = (true, Taking::default()),
            }
            break;
        }
        if !taking.rows.is_empty() {
            break;
        }
    }
    await_word_of(s, call, fx.in_the_way.iter().copied())?;
    taking.rows.reverse();
    taking.targets.reverse();
    Ok(taking)
}

/// `opened` is what history a record that has just been opened holds back, which is also returned for any other.
/// `waiting_since` is `Some` for a request that stood in line.
fn grant<'a>(
    s: &Snapshot,
    ask @ Ask { lock, holder, .. }: Ask<'a, '_>,
    opened: Option<Timestamp>,
    Taking { rows, targets, counters }: Taking<'a>,
    waiting_since: Option<LeaseTime>,
    fx: &mut Effects<'a>,
) -> (Granted, Timestamp) {
    let (txn, seq, since) = (lock.txn, lock.seq, waiting_since.unwrap_or(s.cx.now));
    let mut granted = Granted { waited: waiting_since.is_some(), ..granted(s, ask, &rows) };
    fx.read_at = granted.start_ts;
    let oldest = opened.or(holder.map(|it| it.oldest)).unwrap_or_else(|| fx.enter(s, txn, since));
    let keys = rows.iter().map(|(index, _)| &lock.keys[*index].0);
    if txn.primary != s.shard {
        granted.floor = implicit_prepare::floor(s, holder, granted.start_ts, keys.clone());
    }
    fx.change(txn.id, Change::Grant { seq, start_ts: granted.start_ts, floor: granted.floor, rows: targets });
    let prelocked = fx.prelocks.into_iter().flat_map(Lock::weak_keys);
    let mut keys = keys.chain(counters.iter().map(|(index, _)| &lock.keys[*index].0)).chain(prelocked);
    granted.wanted = keys.any(|key| s.queues.queue(key).is_some());
    for (index, stored) in counters {
        let (key, expect) = &lock.keys[index];
        let earlier = s.graph().share(txn.id, key).unwrap_or_default();
        let reserved = if let Expect::Adding(_) = expect { earlier.reserved } else { expect.share().unwrap_or(0) };
        fx.change(txn.id, Change::Share { key, stored, share: Share { seq, reserved, ..earlier } });
    }
    fx.given = Some(Given { txn, terms: lock.terms, yields: lock.yielding && !granted.wanted });
    fx.in_the_way.extend(granted.wanted.then_some(txn.id));
    (granted, oldest)
}

/// An absent row may have been deleted at any time before the oldest deletion that is kept, so the grant is true only from there.
fn granted(s: &Snapshot, ask: Ask, rows: &[(usize, Option<Row>)]) -> Granted {
    let follows_holders = matches!(ask.lock.pinned, Pinned::No | Pinned::Blind(_) | Pinned::ToRows) && !rows.is_empty();
    let holders = rows.iter().map(|(index, _)| s.state.unwritten.last_commit(&ask.lock.keys[*index].0));
    let holders = follows_holders.then(|| holders.fold(last_unknown_holder(s), Ord::max));
    let versions = rows.iter().map(|(_, row)| version(row)).chain(holders);
    let start_ts = versions.fold(ask.start_ts.max(s.state.header.retention.oldest), Ord::max);
    // A token or a take must not let the transaction's unlocked writes pass another's commit.
    let start_ts = if rows.is_empty() { start_ts } else { lasting_start(s, ask, start_ts) };
    let mut bytes = 0;
    let rows = rows.iter().map(|(index, row)| {
        let value = match row.as_ref().and_then(Row::value) {
            None => Found::Absent,
            Some(_) if bytes >= CHUNK_BYTES => Found::Omitted,
            Some(value) => {
                bytes += value.len();
                Found::Value(value)
            }
        };
        GrantedRow { index: *index as u32, value }
    });
    let (fresh, floor) = (Timestamp::NONE, Timestamp::NONE);
    Granted { start_ts, fresh, floor, rows: rows.collect(), waited: false, wanted: false }
}

/// Where the start timestamp goes if the rows have brought it to `at`. One that the safe point may pass before the
/// coordinator can pin it moves on to the present. Another transaction's pin of the same timestamp may lapse.
fn lasting_start(s: &Snapshot, Ask { lock, start_ts, .. }: Ask, at: Timestamp) -> Timestamp {
    let is_pinned = || at == start_ts && s.state.header.retention.snapshots.binary_search(&at).is_ok();
    let cannot_move = lock.is_pinned() && (lock.pinned != Pinned::ToRows || at == start_ts);
    let stays = start_ts == Timestamp::NONE || cannot_move || at >= s.timestamps.aging(s.cx) || is_pinned();
    if stays { at } else { s.timestamps.max_read_ts() }
}

fn grant_again(s: &Snapshot, ask @ Ask { lock, .. }: Ask) -> Act {
    let (mut rows, mut floors, mut wanted) = (List::new(), List::new(), false);
    for (index, (key, expect)) in lock.keys.iter().enumerate() {
        match s.state.table.held_by(lock.txn.id, key) {
            _ if matches!(expect, Expect::Weak(_)) => {}
            _ if expect.share().is_some() && s.graph().share(lock.txn.id, key).is_some() => {}
            Some(own) if own.lock.seq >= lock.seq || own.lock.has_intent() => {
                rows.push((index, newest(s, key, Some(own))?));
                floors.push(own.lock.floor);
            }
            _ if matches!(lock.wait, Wait::Skip { .. } | Wait::First(_)) => continue,
            _ => return Err(Response::LockLost.into()),
        }
        wanted |= s.queues.queue(key).is_some();
    }
    let floor = floors.iter().max().filter(|_| !floors.contains(&Timestamp::NONE)).copied().unwrap_or_default();
    Ok(Response::Granted(Granted { wanted, floor, ..granted(s, ask, &rows) }).into())
}

fn version(row: &Option<Row>) -> Timestamp {
    row.as_ref().map_or(Timestamp::NONE, |row| row.version)
}
