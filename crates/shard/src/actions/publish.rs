//! Takes the rows that a detach [publishes](crate::table::published), and finds a hold by one of them.
//!
//! Invariant: only a key without a committed row is published, and no copy of a request publishes it a second time.
//!
//! Each request counts as a read at its snapshot, so its rows get later versions than that, and than its client's earlier commits. A copy that comes after the hold
//! has ended needs a new lock, which has the version of the deletion, and is refused.
//!
//! A key's shard knows only who may be publishing it, and the row may lag behind a change. So a search goes on to that one's
//! primary, whose record has the values and the secret of one detach.

use super::verdict::{self, TxnStatus};
use super::{Act, Effects, NO_MEMORY, OVERLOADED, Snapshot, absence, commit, detach, invalid, lock, validate};
use crate::table::effect::Change;
use crate::table::published;
use crate::waits::{Call, Until};
use leasehold_proto::format::New;
use leasehold_proto::*;

/// Those that a request would lock, prepare or write.
pub fn keys_of(request: &Request) -> impl Iterator<Item = &[u8]> {
    let (locks, writes) = validate::rows_of(request);
    let (published, packed) = match request {
        Request::Prepare(prepare) => (prepare.published(), None),
        Request::Commit(commit) => (&[][..], commit.packed.as_ref()),
        _ => (&[][..], None),
    };
    let keys = locks.iter().map(|(key, _)| key).chain(writes.iter().map(|write| &write.key));
    let keys = keys.chain(published.iter().map(|(key, _)| key)).map(|key| &key[..]);
    keys.chain(packed.into_iter().flat_map(|packed| packed.rows.keys()))
}

/// Holds back a request for a key that has a debt. A rival of its holder is blocked as usual.
///
/// Among many keys there may always be one. So a request that chooses waits only for the debts that arose until a moment after it
/// came. The keys of later ones were held at that moment, and it passes over them.
pub(super) fn await_debts(s: &Snapshot, call @ Call { request, .. }: &Call) -> Act<()> {
    let Some(txn) = validate::txn_of(request).filter(|_| !s.state.debts.is_empty()) else { return Ok(()) };
    let chooses = matches!(request, Request::Lock(Lock { wait: Wait::Skip { .. } | Wait::First(_) | Wait::Peek, .. }));
    let passes_over = chooses && s.owes_since > call.patient_until();
    let is_own = |holder: TxnId| holder == txn.id || s.state.holds.kin(txn.id) == Some(holder);
    let waits =
        |key| s.state.debts.has(key) && s.state.table.find(key).map_or(!passes_over, |held| is_own(held.holder.txn.id));
    if keys_of(request).any(waits) { Err(Until::Paid { has_prepared: false }.into()) } else { Ok(()) }
}

/// Whether a first detach has nothing new for this shard. Once the hold has had a resumer, it may have withdrawn the rows.
pub(super) fn is_repeat(s: &Snapshot, prepare: &Prepare) -> bool {
    let hold = prepare.txn.id;
    let is_listed = |(key, _): &(Key, Value)| s.state.table.get(hold).is_some_and(|it| it.published.has(key));
    prepare.terms.resumes.is_none() && (s.state.holds.turn(hold) > 0 || prepare.published().iter().all(is_listed))
}

/// The change that publishes a request's rows, for a transaction that is about to prepare.
pub(super) fn judge<'a>(s: &Snapshot, prepare: &Prepare, hold: TxnId, fx: &mut Effects) -> Act<Option<Change<'a>>> {
    let Some(publish @ Publish { start_ts, rows, .. }) =
        prepare.publish.0.as_deref().filter(|_| !is_repeat(s, prepare))
    else {
        return Ok(None);
    };
    let (txn, start_ts, table) = (prepare.txn.id, *start_ts, &s.state.table);
    // A deletion since then may have been collected.
    if start_ts < s.state.header.retention.oldest {
        return Err(Response::TooOld.into());
    }
    let mut written = Vec::new();
    for (key, _) in rows {
        let held = table.held_by(txn, key).or_else(|| table.held_by(hold, key)).ok_or(Response::LockLost)?;
        let row = lock::newest(s, key, Some(held))?;
        if held.lock.version > start_ts {
            // It has lost the lock, and a late copy has taken that again.
            return Err(Response::LockLost.into());
        } else if row.as_ref().is_some_and(|row| row.bytes().is_some()) {
            return Err(Response::Unexpected { key: key.clone() }.into());
        } else if s.state.counters.get(key).is_some() {
            return Err(invalid(counter::published(key)));
        } else if s.cx.map.has(9) {
            let earlier = s.state.written_before_publishing(Some(held.holder), key);
            written.push(earlier.or(row.map(|row| row.written())).unwrap_or(published::SOME_VERSION));
        }
    }
    absence::of_keys(s, rows.iter().map(|(key, _)| key), leasehold_machine::rows::NEWEST)?;
    let rows = published::rows(rows);
    if !s.has_room(hold, 0, published::memory(&rows), true) {
        return Err(NO_MEMORY);
    }
    fx.read_at = publish.floor();
    let rows = New((publish.floor(), rows, format::Since(written)));
    Ok(Some(if hold == txn { Change::Publish(rows) } else { Change::PublishLater(rows) }))
}

/// Rows are ordered like any commit, so their request waits for the oracle as long. The shard's own commit waits less, since
/// it also frees keys.
pub(super) fn await_order(s: &Snapshot, call: &Call, prepare: &Prepare, waited: Option<&Until>) -> Act<()> {
    let Some(order) = prepare.order().filter(|_| !is_repeat(s, prepare)) else { return Ok(()) };
    commit::await_date(s, call, order.patience_ms, waited).map(drop)
}

/// The answer to a request that has nothing left to write.
pub(super) fn done(s: &Snapshot, prepare: &Prepare) -> Response {
    let has_committed = prepare.order().is_some() && prepare.terms.resumes.is_none();
    if has_committed { Response::Published(New(s.timestamps.max_read_ts())) } else { Response::Done }
}

/// A resumer may ask for a share in a key that its hold has, and the published value is no number of the counter's.
pub(super) fn admit_counter(s: &Snapshot, key: &Key) -> Act<()> {
    let is_published = s.state.table.find(key).is_some_and(|held| s.state.hides(held.holder, key));
    if is_published { Err(invalid(counter::published(key))) } else { Ok(()) }
}

pub(super) fn publisher(s: &Snapshot, key: &Key) -> Act {
    let holder = s.state.table.find(key).map(|held| held.holder);
    let holder = holder.filter(|holder| s.state.published_with(holder).any(|list| list.has(key)));
    let hold = holder.map(|it| Txn { id: s.state.holds.hold_of(it.txn.id).unwrap_or(it.txn.id), ..it.txn });
    Ok(Response::Publisher(New(hold)).into())
}

pub(super) fn find(s: &Snapshot, FindHold { hold, key, prefixes }: &FindHold) -> Act {
    let found = |basket: Option<Basket>| Ok(Response::Found(New(basket.map(Box::new))).into());
    let Some(slot) = s.state.table.slot(*hold) else { return found(None) };
    match verdict::status_of(s, *hold, Some(slot))? {
        TxnStatus::Open { .. } if s.out.is_full() => return Err(OVERLOADED),
        TxnStatus::Open { .. } => {}
        TxnStatus::Overdue => return Err(Until::GraceEnds.into()),
        TxnStatus::Decided(_) | TxnStatus::Unknown => return found(None),
    }
    // Its rows show already, and `None` would say that it has ended.
    let (detached, secret) =
        slot.state.detached().and_then(|it| Some((it, it.secret?))).ok_or(Until::Detached(*hold))?;
    let Some((_, value)) = detached.published.0.iter().find(|(other, _)| **other == **key) else { return found(None) };
    detach::check_prefixes(detached, prefixes)?;
    let left_ms = slot.lease.map_or(0, |lease| lease.deadline.saturating_sub(s.cx.now));
    found(Some(Basket { value: Value::copy_from_slice(value), left_ms, secret }))
}
