//! One replica's log as Raft sees it: the term of every entry, and the newest entries themselves.
//!
//! Invariant: Raft never waits for the disk, and never sees it fail.
//!
//! An entry that has left the cache is "temporarily unavailable". The replica reads it from the disk
//! itself, where it can handle an error, and lends it for one call.

use leasehold_machine::disk::Entry;
use leasehold_machine::position::LogEnd;
use raft::eraftpb::{self, EntryType};
use raft::{GetEntriesContext, RaftState, StorageError};
use std::collections::VecDeque;

/// What an entry costs besides its data.
const ENTRY_OVERHEAD: usize = 64;

pub fn size(entry: &Entry) -> usize {
    entry.data.len() + ENTRY_OVERHEAD
}

pub(super) fn to_raft(entry: Entry) -> eraftpb::Entry {
    // Raft parses a change of members only when it is proposed or ticked, and the replica does neither.
    let entry_type = if entry.members { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
    eraftpb::Entry { entry_type, term: entry.term, index: entry.index, data: entry.data, ..Default::default() }
}

pub(super) fn from_raft(entry: eraftpb::Entry) -> Entry {
    Entry {
        index: entry.index,
        term: entry.term,
        members: entry.entry_type != EntryType::EntryNormal,
        data: entry.data,
    }
}

#[derive(Clone)]
pub struct Log {
    /// The entry before the first, then the first entry of each later term.
    terms: Vec<LogEnd>,
    last: u64,
    /// Ends at `last`.
    cache: VecDeque<Entry>,
    cached_bytes: usize,
    pub(super) message_bytes: usize,
    pub(super) lent: Vec<Entry>,
    /// What Raft starts from.
    pub(super) initial: RaftState,
}

impl Log {
    pub fn new(terms: Vec<LogEnd>, last: u64) -> Log {
        Log {
            terms,
            last,
            cache: VecDeque::new(),
            cached_bytes: 0,
            message_bytes: 0,
            lent: Vec::new(),
            initial: RaftState::default(),
        }
    }

    pub fn terms(&self) -> &[LogEnd] {
        &self.terms
    }

    /// The entry before the first.
    pub fn base(&self) -> LogEnd {
        self.terms[0]
    }

    pub fn at(&self, index: u64) -> Option<LogEnd> {
        let run = self.terms.iter().rev().find(|run| run.index <= index).filter(|_| index <= self.last)?;
        Some(LogEnd { term: run.term, index })
    }

    /// The last entry of each term.
    pub fn run_ends(&self) -> Vec<LogEnd> {
        let ends = self.terms[1..].iter().map(|next| next.index - 1).chain([self.last]);
        self.terms.iter().zip(ends).map(|(run, index)| LogEnd { term: run.term, index }).collect()
    }

    /// The last entry, up to `limit`, that it shares with a log of these [`Log::run_ends`].
    pub fn last_shared(&self, theirs: &[LogEnd], limit: u64) -> Option<LogEnd> {
        self.run_ends().into_iter().rev().find_map(|own| {
            let their = theirs.iter().find(|it| it.term == own.term)?;
            self.at(own.index.min(their.index).min(limit)).filter(|shared| shared.term == own.term)
        })
    }

    pub fn first_cached(&self) -> u64 {
        self.last + 1 - self.cache.len() as u64
    }

    pub fn cached(&self, index: u64) -> Option<&Entry> {
        self.cache.get(index.checked_sub(self.first_cached())? as usize)
    }

    /// The cached entries from `low` on that fit in one message. There is one at least, if `low` is cached.
    pub fn message_from(&self, low: u64) -> impl Iterator<Item = &Entry> {
        let mut bytes = 0;
        (low..).map_while(|index| self.cached(index)).take_while(move |entry| {
            bytes += size(entry);
            entry.index == low || bytes <= self.message_bytes
        })
    }

    /// Whether one message takes a follower from `low` to the end. Raft would send any number in one round, so only
    /// [`super::catch_up`] sends more.
    pub fn is_near_end(&self, low: u64) -> bool {
        low + self.message_from(low).count() as u64 > self.last
    }

    pub fn cached_bytes(&self) -> usize {
        self.cached_bytes
    }

    /// Replaces every entry from the first one's index on. Returns whether [`Log::terms`] changed.
    pub fn append(&mut self, entries: &[Entry]) -> bool {
        let (first, runs) = (entries[0].index, self.terms.len());
        while let Some(dropped) = self.cache.pop_back_if(|entry| entry.index >= first) {
            self.cached_bytes -= size(&dropped);
        }
        self.terms.retain(|run| run.index < first);
        let mut changed = self.terms.len() != runs;
        for entry in entries {
            if self.terms.last().is_none_or(|run| run.term != entry.term) {
                self.terms.push(LogEnd { term: entry.term, index: entry.index });
                changed = true;
            }
            self.cached_bytes += size(entry);
            self.last = entry.index;
        }
        self.cache.extend(entries.iter().cloned());
        changed
    }

    /// Shrinks the cache towards `bytes`, keeping every entry after `through`.
    pub fn evict(&mut self, through: u64, bytes: usize) {
        while self.cached_bytes > bytes
            && let Some(dropped) = self.cache.pop_front_if(|entry| entry.index <= through)
        {
            self.cached_bytes -= size(&dropped);
        }
    }

    /// Forgets the entries up to `base`, which is one of them.
    pub fn trim(&mut self, base: LogEnd) {
        self.evict(base.index, 0);
        self.terms.retain(|run| run.index > base.index);
        self.terms.insert(0, base);
    }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        _: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if self.lent.first().is_some_and(|entry| entry.index == low) {
            return Ok(self.lent.iter().take((high - low) as usize).cloned().map(to_raft).collect());
        }
        if !self.is_near_end(low) {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        Ok(self.message_from(low).take((high - low) as usize).cloned().map(to_raft).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self.at(index).ok_or(StorageError::Compacted)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last)
    }

    /// The replica streams snapshots itself.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use raft::Storage;

    #[test]
    fn two_logs_share_the_entries_before_they_diverge() {
        let log = |terms: &[(u64, u64)], last| {
            Log::new(terms.iter().map(|&(term, index)| LogEnd { term, index }).collect(), last)
        };
        let own = log(&[(2, 10), (4, 20)], 30);
        let shared = |other: Log, limit| own.last_shared(&other.run_ends(), limit).map(|it| it.index);
        assert_eq!(shared(log(&[(2, 5)], 15), 30), Some(15));
        assert_eq!(shared(log(&[(2, 5)], 25), 30), Some(19));
        assert_eq!(shared(log(&[(2, 5), (3, 12)], 25), 30), Some(11));
        assert_eq!(shared(log(&[(2, 5), (4, 20)], 25), 22), Some(22));
        assert_eq!(shared(log(&[(2, 5), (3, 10)], 25), 30), None);
    }

    #[test]
    fn raft_sends_by_itself_only_what_one_message_takes_to_the_end() {
        let mut log = Log::new(vec![LogEnd::FOUNDING], LogEnd::FOUNDING.index);
        log.message_bytes = 3 * ENTRY_OVERHEAD;
        let entry = |index| Entry { index, term: 2, members: false, data: Default::default() };
        log.append(&Vec::from_iter((LogEnd::FOUNDING.index + 1..=10).map(entry)));
        let sent = |low| log.entries(low, 11, None, GetEntriesContext::empty(true)).map_or(0, |sent| sent.len());
        assert_eq!([5, 7, 8, 10].map(sent), [0, 0, 3, 1]);
        assert_eq!(Vec::from_iter(log.message_from(5).map(|entry| entry.index)), [5, 6, 7]);
    }
}
