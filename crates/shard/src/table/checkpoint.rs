//! A shard's state as bytes: the format, the header, the counters, each transaction followed by its locks,
//! carried values, the holds that have been resumed, unsafe recoveries, the keys that commits held and did not write, and debts.
//!
//! Invariant: a checkpoint is of the moment at which it was begun, however much later its pieces are asked for.

use super::effect::Prepared;
use super::holds::Hold;
use super::lineage::Lineage;
use super::missing::Missing;
use super::published::{Debt, Published};
use super::state::{State, UnsafeRecoveries};
use super::unwritten::Unwritten;
use super::{Blob, Lease, RowLock, START, TxnState};
use crate::Result;
use crate::mvcc::expiry_queue::ExpiryQueue;
use crate::mvcc::upkeep::Upkeep;
use leasehold_machine::format;
use leasehold_proto::format::New;
use leasehold_proto::{GroupId, LeaseTime, Nonce, Timestamp, Ttl, TxnId};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
enum Item<'a, T, L> {
    Txn(T, Option<Lease>),
    Lock(L),
    Carried(GroupId, TxnId, #[serde(with = "serde_bytes")] &'a [u8]),
    Prepared(Prepared),
    Hold(TxnId, Hold),
    #[serde(rename = "Repairs")]
    UnsafeRecoveries(UnsafeRecoveries),
    /// Only in the checkpoints of release 0.3.0, and without effect.
    RepeatsV2(TxnId, u32),
    Unwritten(Unwritten),
    Attempt(Nonce),
    VerdictsErased(Timestamp),
    Lineage(Box<Lineage>),
    ExtendedUntil(LeaseTime),
    /// Of the next lock.
    Ttl(Ttl),
    ExpiryQueue(ExpiryQueue),
    Missing(New<7, Missing>),
    KeysElsewhere(New<7, u32>),
    Upkeep(New<7, Box<Upkeep>>),
    Barred(New<7, (TxnId, Timestamp)>),
    Published(New<8, Published>),
    Debt(New<8, (TxnId, Blob, Debt)>),
}

/// A state that is being divided is copied, and whoever asks for the first piece divides the rest of that copy.
pub fn write(state: &State) -> Box<dyn Iterator<Item = Vec<u8>> + Send> {
    if !state.is_dividing() {
        return Box::new(pieces(state));
    }
    let mut copy = state.with_table(state.table.without_index());
    let divided = move || {
        copy.finish_division();
        pieces(&copy)
    };
    Box::new(std::iter::once_with(divided).flatten())
}

/// Each piece is one step's work.
fn pieces(state: &State) -> impl Iterator<Item = Vec<u8>> + Send + use<> {
    let mut header = vec![format::OLDEST];
    format::append(&state.header, &mut header);
    let (txns, mut next) = (state.table.txns().clone(), Some(START));
    let pieces = std::iter::from_fn(move || {
        let mut piece = Vec::new();
        let mut add = |item: Item<&TxnState, &RowLock>| _ = format::append(&item, &mut piece);
        next = txns.walk(next?, |_, slot, numbers| {
            if numbers.start == 0 {
                add(Item::Txn(&slot.state, slot.lease));
                slot.state.prepared.into_iter().for_each(|prepared| add(Item::Prepared(prepared)));
                slot.state.attempt.into_iter().for_each(|nonce| add(Item::Attempt(nonce)));
                let extended = slot.state.detached().map(|it| it.extended_until).filter(|&until| until > 0);
                extended.into_iter().for_each(|until| add(Item::ExtendedUntil(until)));
                if !slot.state.published.is_empty() {
                    add(Item::Published(New(slot.state.published.clone())));
                }
                if slot.state.keys_elsewhere > 0 {
                    add(Item::KeysElsewhere(New(slot.state.keys_elsewhere)));
                }
            }
            for lock in slot.state.locks.range(numbers) {
                lock.ttl.into_iter().for_each(|ttl| add(Item::Ttl(ttl)));
                add(Item::Lock(lock));
            }
        });
        Some(piece)
    });
    let carried = state.carried.chunks().into_iter().map(|(shard, chunk)| {
        let mut piece = Vec::with_capacity(chunk.values().map(|(_, writes)| writes.len() + 32).sum());
        let items = chunk.values().map(|(txn, writes)| Item::<(), ()>::Carried(shard, txn, writes));
        items.for_each(|item| _ = format::append(&item, &mut piece));
        piece
    });
    let holds = state.holds.clone().into_items().map(|(txn, hold)| Item::<(), ()>::Hold(txn, hold));
    let last = [
        Item::UnsafeRecoveries(state.unsafe_recoveries.clone()),
        Item::Unwritten(state.unwritten.clone()),
        Item::VerdictsErased(state.verdicts_erased),
        Item::Lineage(state.lineage.clone().into()),
        Item::ExpiryQueue(state.expiry_queue),
    ];
    let missing = (state.missing != Missing::default()).then(|| Item::Missing(New(state.missing.clone())));
    let upkeep = state.upkeep.clone().map(|upkeep| Item::Upkeep(New(upkeep.into())));
    let barred = state.barred.clone().into_iter().map(|barred| Item::Barred(New(barred)));
    let debts = state.debts.clone().into_items().map(|debt| Item::Debt(New(debt)));
    let (mut items, step_bytes) =
        (holds.chain(last).chain(missing).chain(upkeep).chain(barred).chain(debts), state.table.txns().step_bytes);
    let rest = std::iter::from_fn(move || {
        let mut piece = Vec::new();
        while piece.len() < step_bytes
            && let Some(item) = items.next()
        {
            format::append(&item, &mut piece);
        }
        (!piece.is_empty()).then_some(piece)
    });
    let counters = state.counters.clone();
    let counters = std::iter::once_with(move || {
        let mut piece = Vec::new();
        format::append(&counters, &mut piece);
        piece
    });
    std::iter::once(header).chain(counters).chain(pieces).chain(carried).chain(rest)
}

/// Reads a checkpoint into an empty state.
pub fn read(mut state: State, mut body: &[u8]) -> Result<State> {
    let (mut txn, mut ttl) = (None, None);
    state.header = format::take(&mut body)?;
    state.counters = format::take(&mut body)?;
    for item in format::sequence::<Item<TxnState, RowLock>>(body) {
        match item? {
            Item::Txn(holder, lease) => {
                txn = Some(holder.txn.id);
                state.table.insert(holder, lease);
            }
            Item::Carried(shard, txn, writes) => state.carried.insert(shard, txn, writes),
            Item::Prepared(prepared) => {
                txn.into_iter().for_each(|txn| state.table.edit(txn, |edit| edit.txn.prepared = Some(prepared)));
            }
            Item::Attempt(nonce) => {
                txn.into_iter().for_each(|txn| state.table.edit(txn, |edit| edit.txn.attempt = Some(nonce)));
            }
            Item::KeysElsewhere(New(keys)) => {
                txn.into_iter().for_each(|txn| state.table.edit(txn, |edit| edit.txn.keys_elsewhere = keys));
            }
            Item::Published(New(list)) => {
                let txn = txn.ok_or_else(|| format::malformed("published rows have no holder"))?;
                state.table.edit(txn, |edit| edit.txn.published = list);
            }
            Item::Debt(New((hold, key, debt))) => state.debts.insert(hold, key, debt),
            Item::ExtendedUntil(until) => {
                let record = txn.and_then(|txn| state.table.get_mut(txn)?.record.as_mut());
                record.into_iter().for_each(|record| record.extend(until));
            }
            Item::Hold(txn, hold) => state.holds.insert(txn, hold),
            Item::RepeatsV2(..) => {}
            Item::UnsafeRecoveries(unsafe_recoveries) => state.unsafe_recoveries = unsafe_recoveries,
            Item::Unwritten(unwritten) => state.unwritten = unwritten,
            Item::VerdictsErased(at) => state.verdicts_erased = at,
            Item::Lineage(lineage) => state.lineage = *lineage,
            Item::ExpiryQueue(queue) => state.expiry_queue = queue,
            Item::Missing(missing) => state.missing = missing.0,
            Item::Upkeep(upkeep) => state.upkeep = Some(*upkeep.0),
            Item::Barred(New((txn, floor))) => _ = state.barred.insert(txn, floor),
            Item::Ttl(of_next) => ttl = Some(of_next),
            Item::Lock(lock) => {
                let txn = txn.ok_or_else(|| format::malformed("a lock has no holder"))?;
                state.table.edit(txn, |edit| edit.push(RowLock { ttl: ttl.take(), ..lock }));
            }
        }
    }
    Ok(state)
}

#[test]
fn the_format_samples_hold() {
    leasehold_samples::check("shard-checkpoint", |samples| {
        samples.add::<super::state::Header>().add::<super::counters::CounterTable>().add::<Item<TxnState, RowLock>>()
    });
}
