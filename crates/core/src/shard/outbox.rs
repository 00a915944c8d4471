//! Gathers a leader's effects into log entries, each with the outputs that depend on it.
//!
//! Invariant: an output is never in an earlier batch than an effect that came before it, unless it names the
//! entry that it depends on.
//!
//! An entry costs a sync on every replica, and delays whatever comes just after it. So effects that nobody is in a
//! hurry for, such as another primary's verdict, wait for the next entry that is wanted, or for the next tick.

use super::effect::{Effect, Entry};
use crate::machine::{Output, ReplyTo};
use leasehold_proto::{Granted, Response, TxnId, limits::CHUNK_BYTES};
use std::collections::{BTreeMap, VecDeque};

/// A small request can ask for a large answer. Past this many bytes of values in one round, reads and
/// new transactions are refused.
const MAX_VALUE_BYTES_A_ROUND: usize = 32 << 20;

#[derive(Default)]
pub struct Draft {
    pub entry: Option<Entry>,
    pub after_commit: Vec<Output>,
    /// The overlay's count of writes once the entry's effects were applied.
    pub writes: u64,
}

#[derive(Default)]
pub struct Outbox {
    full: VecDeque<Draft>,
    open: Draft,
    /// The open draft is to go with the next flush.
    hurried: bool,
    pub immediate: Vec<Output>,
    value_bytes: usize,
    entries: u64,
    /// For each entry that has been begun and not applied: the overlay's count of writes up to its end.
    unapplied: VecDeque<u64>,
    applied_writes: u64,
    /// By the number of the entry that each waits for.
    after_entry: BTreeMap<u64, Vec<Output>>,
}

impl Outbox {
    /// `txn` is the transaction that the effect changes, if it is a change.
    pub fn log(&mut self, txn: Option<TxnId>, effect: &Effect) {
        if self.open.entry.as_ref().is_some_and(|entry| entry.size() >= CHUNK_BYTES) {
            self.full.push_back(std::mem::take(&mut self.open));
        }
        if self.open.entry.is_none() {
            self.entries += 1;
            self.unapplied.push_back(self.unapplied.back().copied().unwrap_or(0));
        }
        let entry = self.open.entry.get_or_insert_with(Entry::new);
        txn.into_iter().for_each(|txn| entry.select(txn));
        entry.add(effect);
    }

    /// Whole entries wait to be taken.
    pub fn is_behind(&self) -> bool {
        !self.full.is_empty()
    }

    pub fn wrote(&mut self, writes: u64) {
        self.open.writes = writes;
        self.unapplied.back_mut().into_iter().for_each(|count| *count = writes);
    }

    /// The number of the last entry that has been applied.
    pub fn applied(&self) -> u64 {
        self.entries - self.unapplied.len() as u64
    }

    /// Once the entry of this number is applied, the overlay's write of that number is too.
    pub fn entry_of_write(&self, write: u64) -> u64 {
        let later = self.unapplied.partition_point(|&count| count < write);
        if write <= self.applied_writes { 0 } else { self.applied() + 1 + later as u64 }
    }

    /// The first of this leader's unapplied entries has committed.
    pub fn entry_applied(&mut self) {
        self.applied_writes = self.applied_writes.max(self.unapplied.pop_front().unwrap_or(0));
        self.immediate.extend(self.after_entry.remove(&self.applied()).into_iter().flatten());
    }

    pub fn has_entry(&self) -> bool {
        self.open.entry.is_some()
    }

    /// How many entries have been begun, which is the number of the one that has the last effect.
    pub fn entries(&self) -> u64 {
        self.entries
    }

    /// For a grant that is answered later.
    pub fn count_granted(&mut self, granted: &Granted) {
        self.value_bytes += granted.value_bytes();
        self.hurry();
    }

    pub fn hurry(&mut self) {
        self.hurried = self.has_entry() || !self.open.after_commit.is_empty();
    }

    pub fn wants_flush(&self) -> bool {
        self.hurried || self.is_behind()
    }

    pub fn is_full(&self) -> bool {
        self.value_bytes >= MAX_VALUE_BYTES_A_ROUND
    }

    /// Sent once everything decided so far is certain.
    pub fn send(&mut self, output: Output) {
        self.open.after_commit.push(output);
        self.hurry();
    }

    /// For an answer that may wait a tick.
    pub fn reply_soon(&mut self, to: ReplyTo, response: Response) {
        self.open.after_commit.extend((to.id != 0).then_some(Output::Reply(to, response)));
    }

    pub fn reply(&mut self, to: ReplyTo, response: Response) {
        self.value_bytes += value_bytes(&response);
        if to.id != 0 {
            self.send(Output::Reply(to, response));
        }
    }

    /// For an answer that is true once the entry of this number has committed, even if another replica leads by then.
    pub fn reply_after(&mut self, entry: u64, to: ReplyTo, response: Response) {
        self.value_bytes += value_bytes(&response);
        if entry <= self.applied() {
            self.reply_now(to, response);
        } else if to.id != 0 {
            self.after_entry.entry(entry).or_default().push(Output::Reply(to, response));
            if entry == self.entries {
                self.hurry();
            }
        }
    }

    /// For an answer that would be harmless from a deposed leader.
    pub fn reply_now(&mut self, to: ReplyTo, response: Response) {
        if to.id != 0 {
            self.immediate.push(Output::Reply(to, response));
        }
    }

    pub fn take(&mut self) -> Draft {
        self.value_bytes = 0;
        match self.full.pop_front() {
            Some(draft) => draft,
            None if std::mem::take(&mut self.hurried) => std::mem::take(&mut self.open),
            None => Draft::default(),
        }
    }
}

fn value_bytes(response: &Response) -> usize {
    match response {
        Response::Values { values, .. } => values.iter().flatten().map(|value| value.len()).sum(),
        Response::Rows { rows, .. } => rows.iter().map(|(key, value)| key.len() + value.len()).sum(),
        Response::Writes(listed) => {
            listed.writes.iter().filter_map(|(_, _, value)| value.as_ref()).map(|value| value.len()).sum()
        }
        Response::Granted(granted) => granted.value_bytes(),
        Response::Held { keys, .. } => keys.iter().map(|key| key.len()).sum(),
        Response::Resumed(resumed) => resumed.saved.len(),
        _ => 0,
    }
}
