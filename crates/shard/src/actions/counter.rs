//! Counters: rows that any number of open transactions add to or take from.
//!
//! Invariant: whatever a verdict says, its deltas can be applied, and no reservation is left without cover.
//!
//! A row has 5. Ann takes 3 and Bob 2, which gives each a *share*: a lock that only an ordinary lock conflicts with.
//! Cat is refused. Ann and Bob prewrite their deltas, and each is told a floor. Bob's verdict comes first and says 25,
//! but Ann may still commit at 20, so his delta waits. With hers the row gets two plain versions, 2 at 20 and 0 at 25.
//!
//! Readers therefore find only plain rows. They wait for each floor at or below their timestamp, as for any prewrite.
//! A floor is above every verdict that the shard has seen, so a debit commits above the credits that covered it.

use super::lock::await_word_of;
use super::read::await_writers;
use super::{Act, Effects, OVERLOADED, Snapshot, invalid, validate};
use crate::table::counters::{Counter, Share};
use crate::table::effect::{Change, Delta, Number};
use crate::waits::{Call, Until};
use leasehold_proto::format::{New, Since};
use leasehold_proto::limits::MAX_COUNTERS;
use leasehold_proto::shed::Priority;
use leasehold_proto::*;
use std::borrow::Cow;

/// With this many deltas waiting to be folded, the primaries of the lowest floors are asked to commit later.
const PUSH_UNFOLDED: usize = 16_000;
/// Past this many on the shard, a counter that cannot fold takes no more deltas.
const MAX_UNFOLDED: usize = 100_000;
/// In a cut, `available` waits for word of so many reservations at a time.
const AWAITED_AT_ONCE: usize = 1_024;

/// What a request wants of one row.
#[derive(Clone, Copy)]
pub enum Claim {
    /// A share, whatever the counter has.
    Join,
    /// A share, if the counter has this much for it. That is negative where the transaction's own credit makes up for it.
    Reserve(i128),
    Add(i64),
}

impl Claim {
    pub fn of(expect: &Expect) -> Option<Claim> {
        match *expect {
            Expect::Share(0) => Some(Claim::Join),
            Expect::Share(amount) => Some(Claim::Reserve(amount.into())),
            Expect::Overdraft(credit) => Some(Claim::Reserve(-i128::from(credit))),
            Expect::Adding(amount) => Some(Claim::Add(amount)),
            _ => None,
        }
    }
}

fn claims(request: &Request) -> impl Iterator<Item = (&Key, Claim)> {
    let (keys, writes) = validate::rows_of(request);
    reservations(keys).chain(writes.iter().filter_map(|write| Some((&write.key, Claim::Add(write.delta?)))))
}

fn reservations(keys: &[(Key, Expect)]) -> impl Iterator<Item = (&Key, Claim)> {
    keys.iter().filter_map(|(key, expect)| Some((key, Claim::of(expect)?)))
}

/// The transaction's share, and that of the hold which it resumes. Each is empty if there is none.
fn shares_with_hold(s: &Snapshot, counter: &Counter, txn: TxnId) -> [Share; 2] {
    [Some(txn), s.state.holds.hold_of(txn)].map(|txn| txn.and_then(|it| counter.share(it)).copied().unwrap_or_default())
}

/// How much more the counter would need to have. An add that only goes below zero needs nothing.
fn shortfall(s: &Snapshot, claim: Claim, counter: &Counter, txn: TxnId) -> i128 {
    let [own, kept] = shares_with_hold(s, counter, txn);
    let (covered, reserved) = (own.debit().max(kept.debit()), i128::from(own.reserved) + i128::from(kept.reserved));
    let debit = match claim {
        Claim::Reserve(amount) => amount,
        Claim::Add(amount) if -i128::from(amount) > covered && counter.reserved() > reserved => -i128::from(amount),
        Claim::Join | Claim::Add(_) => return 0,
    };
    match debit - covered - counter.available() {
        enough @ ..=0 => enough,
        shortfall => shortfall - counted_twice(s, counter),
    }
}

/// The resumers that have a share, with that and their holds'.
fn resumers<'s>(s: &'s Snapshot, counter: &'s Counter) -> impl Iterator<Item = (TxnId, [Share; 2])> + 's {
    let holds = &s.state.holds;
    let are_few = holds.resumers().len() < counter.shares().len();
    let sharers = (!are_few).then(|| counter.shares().map(|(txn, _)| txn)).into_iter().flatten();
    let either = are_few.then(|| holds.resumers()).into_iter().flatten().chain(sharers);
    let both = either.filter(|&&txn| holds.hold_of(txn).is_some() && counter.share(txn).is_some());
    both.map(|&txn| (txn, shares_with_hold(s, counter, txn)))
}

/// What both a hold and its resumer have reserved is subtracted once at most.
fn counted_twice(s: &Snapshot, counter: &Counter) -> i128 {
    resumers(s, counter).map(|(_, [own, kept])| own.debit().min(kept.debit())).sum()
}

/// The resumers whose detach frees some of the counter. It may have been acknowledged already.
fn shrinkers<'s>(s: &'s Snapshot, counter: &'s Counter) -> impl Iterator<Item = TxnId> + 's {
    let frees = |[own, kept]: &[Share; 2]| own.debit() < kept.debit() || own.reserved < kept.reserved;
    resumers(s, counter).filter(move |(_, shares)| shares[0].replaces_holds.0 && frees(shares)).map(|(txn, _)| txn)
}

/// What a commit would free. A resumer's ends its hold's share too, which may keep more than it subtracts.
fn gain([own, kept]: [Share; 2]) -> i128 {
    own.credit() + (kept.debit() - own.debit()).max(0)
}

/// The share of the hold that `txn` resumes.
fn kept_share(s: &Snapshot, txn: TxnId, key: &[u8]) -> Option<Share> {
    s.graph().share(s.state.holds.hold_of(txn)?, key)
}

/// With the row's number, if it is not a counter yet.
fn find<'s>(s: &Snapshot<'s>, key: &Key) -> Act<(Cow<'s, Counter>, Option<Number>)> {
    super::replay::admit_keys(s, [key].into_iter(), leasehold_machine::rows::NEWEST)?;
    Ok(match s.state.counters.get(key) {
        Some(counter) => (Cow::Borrowed(counter), None),
        None => {
            super::publish::admit_counter(s, key)?;
            let row = s.rows.newest(key)?;
            if row.as_ref().is_none_or(|row| row.bytes().is_none()) {
                super::absence::of_keys(s, [key].into_iter(), leasehold_machine::rows::NEWEST)?;
            }
            let value = counter::parse(key, row.as_ref().and_then(|row| row.value()).as_deref()).map_err(invalid)?;
            let stored = Number { value, version: row.map_or(Timestamp::NONE, |row| row.version) };
            (Cow::Owned(Counter::new(stored)), Some(stored))
        }
    })
}

/// What a new transaction could take. Like a take, it first waits for the verdicts that may have been acknowledged, and that
/// would make it more. A locked row counts as it was last committed.
pub fn available<'a>(s: &Snapshot, call: &Call, key: &'a Key, fx: &mut Effects<'a>) -> Act {
    let is_turned_away = || s.cx.shed.refuses(Priority::of_read(call.from.id)) || s.parked.is_crowded(true);
    if s.out.is_full() || call.fresh.is_none() && is_turned_away() {
        return Err(OVERLOADED);
    }
    let (at, open) = (call.fresh.unwrap_or(Share::HIGHEST_FLOOR), s.state.counters.get(key));
    let writer = s.state.table.find(key).filter(|held| held.is_in_doubt()).map(|held| held.holder.txn.id);
    let creditors = open.map(|it| it.in_doubt(at).filter(|&txn| gain(shares_with_hold(s, it, txn)) > 0));
    let awaited = await_writers(s, writer.into_iter(), creditors.into_iter().flatten(), at);
    awaited.map_err(|wait| if call.fresh.is_some() { wait } else { Until::Timestamp.into() })?;
    let (counter, _) = find(s, key)?;
    await_word_of(s, call, shrinkers(s, &counter))?;
    await_cut_off(s, call, cut_off_debtors(s, &counter).take(AWAITED_AT_ONCE))?;
    let left = (counter.available() + counted_twice(s, &counter)).clamp(0, i64::MAX.into()) as u64;
    // Whoever is told so will not try a take, which would have the shard ask about the reservations.
    fx.short_of = (left == 0).then_some(key);
    Ok(Response::Available(New(left)).into())
}

/// Those with a reservation whose primaries do not answer. Pages poll a sold-out counter, so this does not walk a crowd of shares to
/// find a few. Such a primary's question is among the errands within a second of the lease's end.
fn cut_off_debtors<'s>(s: &'s Snapshot, counter: &'s Counter) -> impl Iterator<Item = TxnId> + 's {
    let errands = &s.questions.errands;
    let is_crowded = counter.shares().len() > AWAITED_AT_ONCE.max(errands.count_due());
    let sharers = (!is_crowded).then(|| counter.shares().map(|(&txn, _)| txn)).into_iter().flatten();
    let either = is_crowded.then(|| errands.txns()).into_iter().flatten().chain(sharers);
    let cut_off = either.filter(|&txn| s.questions.needs_courier(s.cx.now, txn));
    cut_off.filter(|&txn| counter.share(txn).is_some_and(|share| share.debit() > 0))
}

/// For a key that nobody is in the way of. Gives the row's number if it is not a counter yet.
pub fn judge<'a>(s: &Snapshot, txn: TxnId, key: &'a Key, claim: Claim, fx: &mut Effects<'a>) -> Act<Option<Number>> {
    let (counter, stored) = find(s, key)?;
    let is_new = counter.share(txn).is_none();
    if is_new && s.state.table.get(txn).is_some_and(|holder| holder.counters.len() >= MAX_COUNTERS) {
        return Err(invalid(counter::too_many()));
    }
    if shortfall(s, claim, &counter, txn) > 0 {
        fx.short_of = Some(key);
        return Err(Response::Insufficient { key: key.clone() }.into());
    }
    let Claim::Add(amount) = claim else { return Ok(stored) };
    let ((lowest, highest), kept) = (counter.bounds(), kept_share(s, txn, key).unwrap_or_default());
    let reach = if amount < 0 { lowest + kept.debit() } else { highest - kept.credit() } + i128::from(amount);
    if counter.unfolded() >= PUSH_UNFOLDED {
        fx.unfolded = Some(key);
    }
    match i64::try_from(reach) {
        Err(_) => Err(invalid(counter::overflow(key))),
        Ok(_) if counter.unfolded() > 0 && s.state.counters.unfolded() >= MAX_UNFOLDED => {
            Err(Response::Overloaded.into())
        }
        Ok(_) => Ok(stored),
    }
}

/// The deltas among these writes that are not prewritten yet.
pub fn check_deltas<'a>(s: &Snapshot, txn: TxnId, writes: &'a [Mutation], fx: &mut Effects<'a>) -> Act<Vec<Delta<'a>>> {
    let mut deltas = Vec::new();
    for (Mutation { key, held, .. }, amount) in writes.iter().filter_map(|write| Some((write, write.delta?))) {
        match s.graph().share(txn, key) {
            Some(Share { delta: Some(_), .. }) => continue,
            None if *held && kept_share(s, txn, key).is_none() => return Err(Response::LockLost.into()),
            _ => {}
        }
        if let Some(blocker) = s.graph().blockers(txn, key, true, s.state.table.find(key)).next() {
            fx.in_the_way.push(blocker);
            return Err(s.blocked(key, blocker).into());
        }
        deltas.push(Delta { key, amount, stored: judge(s, txn, key, Claim::Add(amount), fx)? });
    }
    Ok(deltas)
}

/// The coordinator is told to commit at or above `min_commit`.
pub fn prewrite<'a>(s: &Snapshot, txn: Txn, deltas: &[Delta<'a>], min_commit: Timestamp, fx: &mut Effects<'a>) {
    let floor = if txn.primary == s.shard { Timestamp::NONE } else { min_commit };
    for &Delta { key, amount, stored } in deltas {
        let share = Share { delta: Some(amount), floor, ..s.graph().share(txn.id, key).unwrap_or_default() };
        fx.change(txn.id, Change::Share { key, stored, share });
    }
}

/// Gives a transaction that is being detached shares that cover these deltas, and with `nets` nothing more.
pub fn keep<'a>(s: &Snapshot, txn: TxnId, deltas: &[Delta<'a>], nets: bool, fx: &mut Effects<'a>) {
    for &Delta { key, amount, stored } in deltas {
        let (own, kept) = (s.graph().share(txn, key).unwrap_or_default(), kept_share(s, txn, key));
        let reserved = own.reserved.max(kept.unwrap_or_default().reserved);
        let net = Share { replaces_holds: Since(kept.is_some()), ..Share::net(reserved, amount) };
        fx.change(txn, Change::Share { key, stored, share: if nets { net } else { own.keeping(0, amount) } });
    }
}

/// Holds a request back if it would be refused only for want of verdicts, whose commits may have been acknowledged already.
/// It waits for them as a read at a new timestamp would.
pub fn await_credits(s: &Snapshot, call: &Call, txn: TxnId) -> Act<()> {
    let writers = creditors(s, claims(&call.request), txn, call.fresh.unwrap_or(Share::HIGHEST_FLOOR));
    match call.fresh {
        _ if writers.is_empty() => Ok(()),
        Some(at) => Err(Until::Resolved { at, writers }.into()),
        None => Err(Until::Timestamp.into()),
    }
}

/// The same for the verdicts of detaches that shrink a reservation, but only for a moment.
pub fn await_shrinkers(s: &Snapshot, call: &Call, txn: TxnId) -> Act<()> {
    if s.state.holds.resumers().len() == 0 {
        return Ok(());
    }
    await_word_of(
        s,
        call,
        short_of(s, claims(&call.request), txn).flat_map(|it| shrinkers(s, it)).filter(|&it| it != txn),
    )
}

/// Whether either would hold back a request that has stood in line. Those ahead of it have taken more since.
pub fn awaits_credits(s: &Snapshot, lock: &Lock) -> bool {
    !creditors(s, reservations(&lock.keys), lock.txn.id, Share::HIGHEST_FLOOR).is_empty()
        || short_of(s, reservations(&lock.keys), lock.txn.id).any(|it| shrinkers(s, it).next().is_some())
}

/// The counters that have too little for their claims.
fn short_of<'s, 'k>(
    s: &'s Snapshot,
    claims: impl Iterator<Item = (&'k Key, Claim)>,
    txn: TxnId,
) -> impl Iterator<Item = &'s Counter> {
    claims.filter_map(move |(key, claim)| s.state.counters.get(key).filter(|it| shortfall(s, claim, it, txn) > 0))
}

/// Those who may have committed by `at`, and so have made room for a claim that is short.
fn creditors<'k>(s: &Snapshot, claims: impl Iterator<Item = (&'k Key, Claim)>, txn: TxnId, at: Timestamp) -> Vec<Txn> {
    let mut creditors = Vec::new();
    for (counter, claim) in claims.filter_map(|(key, claim)| Some((s.state.counters.get(key)?, claim))) {
        let shares = |other| shares_with_hold(s, counter, other);
        let (shortfall, is_add) = (shortfall(s, claim, counter, txn), matches!(claim, Claim::Add(_)));
        if shortfall > 0 && (is_add || shortfall <= counter.in_doubt(at).map(shares).map(gain).sum()) {
            let matters = |shares: [Share; 2]| gain(shares) > 0 || is_add && shares.iter().any(|it| it.reserved > 0);
            let others = counter.in_doubt(at).filter(|&other| matters(shares(other)));
            creditors.extend(others.filter_map(|other| Some(s.state.table.get(other)?.txn)));
        }
    }
    creditors
}

/// Holds a request back for a moment if it would be refused because of reservations whose primaries do not answer. Its own
/// coordinator may be the first that can ask them.
pub fn await_couriers(s: &Snapshot, call: &Call, txn: TxnId) -> Act<()> {
    let counters = short_of(s, claims(&call.request), txn);
    await_cut_off(s, call, counters.flat_map(|counter| cut_off_debtors(s, counter)).take(AWAITED_AT_ONCE))
}

fn await_cut_off(s: &Snapshot, call: &Call, debtors: impl Iterator<Item = TxnId>) -> Act<()> {
    if s.questions.errands.is_empty() {
        return Ok(());
    }
    await_word_of(s, call, debtors.filter(|&it| s.questions.needs_courier(s.cx.now, it)))
}

/// The attempts of a run that are subtracting from a counter that has too little for the request.
pub fn debtors(s: &Snapshot, request: &Request, txn: TxnId, run: u64) -> impl Iterator<Item = TxnId> {
    short_of(s, claims(request), txn).flat_map(move |counter| {
        s.sharers.of(run).filter(|&attempt| counter.share(attempt).is_some_and(|share| share.debit() > 0))
    })
}
