//! The part of a shard that lives in memory, and how effects change it.
//!
//! Invariant: the state and the rows written are a function of the log alone.
//!
//! Nothing here reads a clock or the store. Locks that come and go between two checkpoints never
//! reach the state store.

use super::Result;
use super::deadlines::Deadlines;
use super::effect::{Effect, Intent, Record};
use super::versions;
use crate::format;
use crate::machine::Caller;
use crate::rows::Put;
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct State {
    pub clock: LeaseTime,
    /// Nothing may be read below this.
    pub safe_point: Timestamp,
    /// At least the confirmed start timestamp of every transaction whose primary this is.
    pub high: Timestamp,
    /// Boxed, so that the table stays in the processor's cache beside many long transactions.
    pub txns: FxHashMap<TxnId, Box<TxnState>>,
    pub locks: FxHashMap<Key, RowLock>,
    pub intent_bytes: usize,
    /// They follow the rest in a checkpoint. One from release 0.1.0 ends before them.
    #[serde(skip)]
    pub deadlines: Deadlines,
    /// No leader reads above this without a majority's confirmation. It follows the deadlines.
    #[serde(skip)]
    pub read_ceiling: Timestamp,
}

/// All that one undecided transaction has on this shard.
#[derive(Clone, Serialize, Deserialize)]
pub struct TxnState {
    pub txn: Txn,
    /// `Some` exactly when this shard is the primary.
    pub record: Option<Record>,
    /// When its first request arrived.
    pub since: LeaseTime,
    /// The safe point may not pass this. At the primary it is no higher than the start timestamp; elsewhere
    /// it is below any timestamp that the transaction can commit at.
    pub oldest: Timestamp,
    /// The highest sequence number granted or released.
    pub seq: u32,
    pub keys: Vec<Key>,
    pub intent: Vec<Intent>,
    pub intent_bytes: usize,
    /// From its first prewritten values: a floor that the coordinator is sure to have heard of.
    pub min_commit: Timestamp,
    /// In a leader's copy: the primary has promised to commit above this.
    #[serde(skip)]
    pub commits_above: Timestamp,
    /// In a leader's copy: who wants to hear that somebody waits for these locks.
    #[serde(skip)]
    pub yields_to: Option<Caller>,
    #[serde(skip)]
    pub flush_hint: super::flush_hint::FlushHint,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct RowLock {
    pub holder: TxnId,
    pub seq: u32,
    /// The row's commit timestamp, or `NONE` if nothing is stored.
    pub version: Timestamp,
}

impl RowLock {
    /// Above the sequence number of any release.
    const STAGED: u32 = u32::MAX;

    pub fn has_intent(&self) -> bool {
        self.seq == Self::STAGED
    }
}

impl State {
    pub fn encode(&self) -> Vec<u8> {
        format::encode(&(self, &self.deadlines, self.read_ceiling))
    }

    pub fn decode(checkpoint: &[u8]) -> Result<State> {
        let (mut state, mut rest) =
            postcard::take_from_bytes::<State>(format::body(checkpoint)?).map_err(format::malformed)?;
        if !rest.is_empty() {
            (state.deadlines, rest) = postcard::take_from_bytes(rest).map_err(format::malformed)?;
        }
        if !rest.is_empty() {
            state.read_ceiling = postcard::from_bytes(rest).map_err(format::malformed)?;
        }
        Ok(state)
    }

    /// Returns the holder that the effect cleared away, if any.
    pub fn apply(&mut self, effect: Effect, puts: &mut Vec<Put>) -> Option<Box<TxnState>> {
        match effect {
            Effect::Enter { txn, since, oldest, record } => {
                self.high = self.high.max(oldest);
                self.txns.insert(txn.id, Box::new(TxnState::new(txn, since, oldest, record)));
            }
            Effect::Renew { coordinator, numbers, from } => {
                self.deadlines
                    .visit(&mut self.txns, coordinator, &numbers, |_, lease| _ = lease.map(|it| it.renew(from)));
            }
            Effect::Grant { txn, seq, start_ts, keys } => {
                let holder = self.txns.get_mut(&txn)?;
                self.high = self.high.max(start_ts);
                if let Some(record) =
                    holder.record.as_mut().filter(|record| record.start_ts == Timestamp::NONE && seq == 0)
                {
                    record.start_ts = start_ts;
                }
                holder.seq = holder.seq.max(seq);
                for (key, version) in keys {
                    holder.take(&mut self.locks, key, seq, version);
                }
            }
            Effect::Release { txn, seq, keys } => {
                let holder = self.txns.get_mut(&txn)?;
                holder.seq = holder.seq.max(seq);
                if !keys.is_empty() {
                    keys.iter().for_each(|key| _ = self.locks.remove(key));
                    holder.keys.retain(|key| self.locks.contains_key(key));
                }
            }
            Effect::Prewrite { txn, min_commit, writes } => {
                let holder = self.txns.get_mut(&txn)?;
                if holder.intent.is_empty() {
                    holder.min_commit = min_commit;
                }
                for write in writes {
                    holder.take(&mut self.locks, write.key.clone(), RowLock::STAGED, Timestamp::NONE);
                    holder.intent_bytes += write.bytes();
                    self.intent_bytes += write.bytes();
                    holder.intent.push(write);
                }
            }
            Effect::Finish { txn, verdict, primary } => return self.finish(txn, verdict, primary, puts),
            Effect::SafePoint { safe_point, max_read_ts } => {
                self.safe_point = self.safe_point.max(safe_point);
                self.high = self.high.max(max_read_ts);
            }
            Effect::ReadCeiling(ceiling) => self.read_ceiling = self.read_ceiling.max(ceiling),
        }
        None
    }

    fn finish(&mut self, txn: TxnId, verdict: Verdict, primary: bool, puts: &mut Vec<Put>) -> Option<Box<TxnState>> {
        self.high = self.high.max(verdict.timestamp());
        if primary {
            puts.push(versions::verdict_put(txn, verdict));
        }
        let holder = self.txns.remove(&txn)?;
        self.deadlines.forget(&holder);
        self.intent_bytes -= holder.intent_bytes;
        holder.keys.iter().for_each(|key| _ = self.locks.remove(key));
        if let Verdict::Committed(at) = verdict {
            puts.extend(holder.intent.iter().map(|write| versions::commit_put(write, at)));
        }
        Some(holder)
    }
}

impl TxnState {
    fn new(txn: Txn, since: LeaseTime, oldest: Timestamp, record: Option<Record>) -> TxnState {
        TxnState {
            txn,
            record,
            since,
            oldest,
            seq: 0,
            keys: Vec::new(),
            intent: Vec::new(),
            intent_bytes: 0,
            min_commit: Timestamp::NONE,
            commits_above: Timestamp::NONE,
            yields_to: None,
            flush_hint: Default::default(),
        }
    }

    pub fn may_commit_by(&self, at: Timestamp) -> bool {
        self.min_commit <= at && self.commits_above < at
    }

    /// The key is free, or this holder's already.
    fn take(&mut self, locks: &mut FxHashMap<Key, RowLock>, key: Key, seq: u32, version: Timestamp) {
        let lock = locks.entry(key).or_insert_with_key(|key| {
            self.keys.push(key.clone());
            RowLock { holder: self.txn.id, seq, version }
        });
        lock.seq = lock.seq.max(seq);
    }
}
