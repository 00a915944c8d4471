//! Gathers a leader's effects into log entries, each with the outputs that depend on it.
//!
//! Invariant: an output is never in an earlier batch than an effect that came before it, unless it names the
//! entry that it depends on.
//!
//! An entry costs a sync on every replica, and delays whatever comes just after it. So effects that nobody is in a
//! hurry for, such as another primary's verdict, wait for the next entry that is wanted, or for the next tick.

use super::table::effect::Entry;
use leasehold_machine::contract::{Output, ReplyTo};
use leasehold_proto::{Granted, Mutation, Request, Response, limits::CHUNK_BYTES};
use std::collections::{BTreeMap, VecDeque};

/// A small request can ask for a large answer. Past this many bytes of values in one round, reads and
/// new transactions are refused.
const MAX_VALUE_BYTES_A_ROUND: usize = 32 << 20;

#[derive(Default)]
pub struct Draft {
    pub entry: Option<Entry>,
    pub after_commit: Vec<Output>,
}

#[derive(Default)]
pub struct Outbox {
    full: VecDeque<Draft>,
    open: Draft,
    /// The open draft is to go with the next flush.
    hurried: bool,
    immediate: Vec<Output>,
    value_bytes: usize,
    /// The next entry is likely to be as large as the last, and to have as many answers.
    entry_bytes: usize,
    /// How many entries have been begun, and how many applied.
    entries: u64,
    applied: u64,
    /// By the number of the entry that each waits for.
    after_entry: BTreeMap<u64, Vec<Output>>,
}

impl Outbox {
    /// The entry to add the next effect to.
    pub fn entry(&mut self) -> &mut Entry {
        if self.open.entry.as_ref().is_some_and(|entry| entry.size() >= CHUNK_BYTES) {
            self.full.push_back(std::mem::take(&mut self.open));
        }
        self.entries += u64::from(self.open.entry.is_none());
        self.open.entry.get_or_insert_with(|| Entry::new((self.entry_bytes * 5 / 4).clamp(1 << 10, 64 << 10)))
    }

    /// Later effects go in another.
    pub fn end_entry(&mut self) {
        self.full.push_back(std::mem::take(&mut self.open));
    }

    /// Whole entries wait to be taken.
    pub fn is_behind(&self) -> bool {
        !self.full.is_empty()
    }

    /// The number of the last entry that has been applied.
    pub fn applied(&self) -> u64 {
        self.applied
    }

    /// The first of this leader's unapplied entries has committed.
    pub fn entry_applied(&mut self) {
        self.applied = self.entries.min(self.applied + 1);
        match self.after_entry.remove(&self.applied) {
            Some(answers) if self.immediate.is_empty() => self.immediate = answers,
            Some(mut answers) => self.immediate.append(&mut answers),
            None => {}
        }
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
        self.hurried = self.open.entry.is_some() || !self.open.after_commit.is_empty();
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

    /// For what would be harmless from a deposed leader.
    pub fn send_now(&mut self, outputs: impl IntoIterator<Item = Output>) {
        self.immediate.extend(outputs);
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
        if entry <= self.applied {
            self.reply_now(to, response);
        } else if to.id != 0 {
            self.after_entry.entry(entry).or_insert_with(|| Vec::with_capacity(16)).push(Output::Reply(to, response));
            if entry == self.entries {
                self.hurry();
            }
        }
    }

    pub fn reply_now(&mut self, to: ReplyTo, response: Response) {
        self.send_now((to.id != 0).then_some(Output::Reply(to, response)));
    }

    pub fn take_immediate(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.immediate)
    }

    pub fn take(&mut self) -> Draft {
        self.value_bytes = 0;
        match self.full.pop_front() {
            Some(draft) => draft,
            None if std::mem::take(&mut self.hurried) => {
                self.entry_bytes = self.open.entry.as_ref().map_or(self.entry_bytes, Entry::size);
                let after_commit = Vec::with_capacity(self.open.after_commit.len().min(256));
                std::mem::replace(&mut self.open, Draft { entry: None, after_commit })
            }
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
        Response::Errand(errand) if let Request::Answer(answer) = &*errand.request => {
            answer.values().map(Mutation::bytes).sum()
        }
        Response::Resumed(resumed) => {
            resumed.saved.len() + resumed.published.0.iter().map(|(_, value)| value.len()).sum::<usize>()
        }
        Response::Found(found) => found.0.as_ref().map_or(0, |basket| basket.value.len()),
        _ => 0,
    }
}
