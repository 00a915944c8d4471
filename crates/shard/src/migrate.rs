//! Reads a shard's log entries and checkpoints of earlier releases. No other part knows their layout.
//!
//! Version 1 is what folders of disk formats 1 and 2 hold, and version 2 those of formats 3 and 4. Their types are frozen
//! here. Those that are not here have not changed since, and [`format::body`] reads them from any version.

use crate::mvcc::versions::Puts;
use crate::table::effect::{self, Change, Effect, Record, Target, Write};
use crate::table::state::State;
use leasehold_machine::format;
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::StoreError;
use leasehold_proto::*;
use serde::Deserialize;
use std::collections::BTreeMap;

#[derive(Deserialize)]
#[serde(bound(deserialize = "'de: 'a"))]
enum EffectV1<'a> {
    Enter { txn: Txn, since: LeaseTime, oldest: Timestamp, record: Option<RecordV1<'a>> },
    Renew { coordinator: u64, numbers: Vec<u64>, from: LeaseTime },
    Grant { txn: TxnId, seq: u32, start_ts: Timestamp, keys: Vec<(&'a [u8], Timestamp)> },
    Release { txn: TxnId, seq: u32, keys: Vec<&'a [u8]> },
    Prewrite { txn: TxnId, min_commit: Timestamp, writes: Vec<IntentV1<'a>> },
    Finish { txn: TxnId, verdict: Verdict, primary: bool },
    SafePoint { safe_point: Timestamp, max_read_ts: Timestamp },
}

#[derive(Deserialize)]
struct RecordV1<'a> {
    /// In a checkpoint, zero once the lease has been renewed.
    deadline: LeaseTime,
    name: &'a [u8],
    start_ts: Timestamp,
    /// The highest start timestamp that a record opened without one can have been given.
    ceiling: Timestamp,
}

#[derive(Deserialize)]
struct IntentV1<'a> {
    key: &'a [u8],
    value: Option<&'a [u8]>,
    /// `Some` if the key has a row.
    replaces: Option<&'a [u8]>,
}

#[derive(Deserialize)]
struct CheckpointV1<'a> {
    clock: LeaseTime,
    safe_point: Timestamp,
    high: Timestamp,
    #[serde(borrow)]
    txns: BTreeMap<TxnId, HolderV1<'a>>,
    /// Each key's holder, sequence number and version.
    locks: BTreeMap<&'a [u8], (TxnId, u32, Timestamp)>,
    _intent_bytes: usize,
}

#[derive(Deserialize)]
struct HolderV1<'a> {
    txn: Txn,
    #[serde(borrow)]
    record: Option<RecordV1<'a>>,
    since: LeaseTime,
    oldest: Timestamp,
    seq: u32,
    keys: Vec<&'a [u8]>,
    intents: Vec<IntentV1<'a>>,
    _intent_bytes: usize,
    min_commit: Timestamp,
}

/// The end and the length of each renewed lease, by coordinator and number.
type DeadlinesV1 = BTreeMap<u64, BTreeMap<u64, (LeaseTime, u32)>>;

/// Applies a shard's entry of version 1, and returns its lease clock.
pub fn shard_entry(state: &mut State, body: &[u8], puts: &mut Puts) -> Result<LeaseTime, StoreError> {
    let (clock, mut effects) = effect::decode(body)?;
    // Replicas replay different numbers of old entries, and must still agree on the change log.
    state.logs_changes = false;
    effects.try_for_each(|effect| effect.map(|effect| apply(state, effect, puts)))?;
    (state.logs_changes, state.header.change_log.since) = (true, state.header.high);
    Ok(clock)
}

/// Reads a shard's checkpoint of version 1 into an empty state, as the effects that would have led to it.
pub fn shard_checkpoint(mut state: State, mut body: &[u8]) -> Result<State, StoreError> {
    let CheckpointV1 { clock, safe_point, high, txns, locks, .. } = format::take(&mut body)?;
    // A checkpoint of release 0.1.0 ends before them.
    let deadlines: DeadlinesV1 = if body.is_empty() { BTreeMap::new() } else { format::take(&mut body)? };
    let mut puts = Puts::default();
    state.header.clock = clock;
    let mut apply = |effect| apply(&mut state, effect, &mut puts);
    apply(EffectV1::SafePoint { safe_point, max_read_ts: high });
    for (id, HolderV1 { txn, mut record, since, oldest, seq, keys, intents, min_commit, .. }) in txns {
        let renewed = deadlines.get(&id.coordinator).and_then(|leases| leases.get(&id.number));
        if let (Some(record), Some(&(deadline, _))) = (&mut record, renewed) {
            record.deadline = deadline;
        }
        apply(EffectV1::Enter { txn, since, oldest, record });
        // A prewritten key has no sequence number or version there.
        for (key, &(_, seq, version)) in keys.into_iter().filter_map(|key| Some((key, locks.get(key)?))) {
            if seq != u32::MAX {
                apply(EffectV1::Grant { txn: id, seq, start_ts: Timestamp::NONE, keys: vec![(key, version)] });
            }
        }
        apply(EffectV1::Release { txn: id, seq, keys: Vec::new() });
        apply(EffectV1::Prewrite { txn: id, min_commit, writes: intents });
    }
    state.header.change_log.since = state.header.high;
    Ok(state)
}

/// In release 0.2.0 a resumer took the hold itself over. No client of this release can renew that, so it expires.
pub fn resume(record: &mut Record, resumer: TxnId, address: Option<std::net::SocketAddr>) {
    record.detached.get_or_insert_default().taken_by = Some(resumer);
    record.address = address;
}

fn apply(state: &mut State, effect: EffectV1, puts: &mut Puts) {
    // Version 1 names locks by their keys.
    while !state.table.is_indexed() {
        state.table.index_step();
    }
    let number = |txn, key| state.table.find(key).filter(|held| held.holder.txn.id == txn).map(|held| held.number);
    let target = |txn, key, version| number(txn, key).map_or(Target::Free(key, version), Target::Held);
    let (txn, change) = match effect {
        EffectV1::Renew { coordinator, numbers, from } => {
            return state.apply(&Effect::Renew { coordinator, numbers, from }, puts);
        }
        EffectV1::SafePoint { safe_point, max_read_ts } => {
            return state.apply(&Effect::Retain { retention: Retention::at(safe_point), max_read_ts }, puts);
        }
        EffectV1::Enter { txn: Txn { id, primary, lease_ms }, since, oldest, record } => {
            state.apply(&Effect::ReadCeiling(record.as_ref().map_or(Timestamp::NONE, |it| it.ceiling)), puts);
            let record = record.map(|it| (Record::new(it.name, it.start_ts), it.deadline));
            (id, Change::Enter { primary, lease_ms, since, oldest, record })
        }
        EffectV1::Grant { txn, seq: 0, start_ts, .. } => (txn, Change::Start(start_ts)),
        EffectV1::Grant { txn, seq, start_ts, keys } => {
            let rows = keys.into_iter().map(|(key, version)| target(txn, key, version)).collect();
            (txn, Change::Grant { seq, start_ts, floor: Timestamp::NONE, rows })
        }
        EffectV1::Release { txn, seq, keys } => {
            (txn, Change::Release { seq, numbers: keys.into_iter().filter_map(|key| number(txn, key)).collect() })
        }
        EffectV1::Prewrite { txn, min_commit, writes } => {
            // Of an intent's version it matters only whether there is one.
            let version = |write: &IntentV1| Timestamp(write.replaces.is_some().into());
            let writes =
                writes.iter().map(|it| Write { row: target(txn, it.key, version(it)), value: it.value, ttl: None });
            (txn, Change::Prewrite { min_commit, writes: writes.collect() })
        }
        EffectV1::Finish { txn, verdict, primary } => {
            (txn, Change::Finish { verdict, store_verdict: primary, values: Default::default(), keep: 0 })
        }
    };
    state.change(txn, &change, puts);
}
