//! A lock as a vote: a locked row on another shard than the primary needs no prewrite.
//!
//! Invariant: a transaction commits at or above the floor of each vote that it uses, and a read at or above a
//! vote's floor does not pass it without word from the primary.
//!
//! Only a verdict or its holder clears a lock, so all that a prewrite adds is the value and a floor. A grant therefore
//! logs a floor too, and the commit [carries](super::carried) the value to the primary. The price is that the holder
//! may have committed without this shard knowing, so a reader asks the primary, as it does behind an intent. If readers
//! keep coming, the primary *demotes* the transaction's votes to plain locks: it logs that it will refuse a commit that
//! uses them. Readers then pass, and the coordinator prewrites.
//!
//! Keys with a tag are there to be scanned, and never vote.

use super::effect::{Change, List, Target, Write};
use super::leader::Leader;
use super::table::TxnState;
use leasehold_proto::limits::MAX_VOTES;
use leasehold_proto::*;

/// A demotion costs the commit two more rounds, and saves each later reader one. Short transactions are spared it.
const DEMOTE_AFTER_MS: u64 = 100;

impl TxnState {
    /// On a shard other than its primary.
    pub fn has_votes(&self) -> bool {
        self.lowest_vote != Timestamp::NONE && !self.demoted
    }

    pub fn deserves_demotion(&self, now: LeaseTime) -> bool {
        let was_asked_about = self.commits_above != Timestamp::NONE;
        self.has_votes() && was_asked_about && now >= self.since + DEMOTE_AFTER_MS
    }

    /// Those of a commit's carried values that are for its votes. A late copy of a request can lock a key again after the
    /// commit was applied and overwritten. That lock's floor is above the commit.
    pub fn voted<'a>(&self, verdict: Verdict, carried: &'a [Mutation]) -> List<Write<'a>> {
        let Verdict::Committed(at) = verdict else { return List::new() };
        let write = |mutation: &'a Mutation| {
            let (number, lock) = self.locks.from(0).take(MAX_VOTES).find(|(_, lock)| *lock.key == *mutation.key)?;
            let write = Write { row: Target::Held(number as u32), value: mutation.value.as_deref() };
            (lock.is_vote() && lock.floor <= at && !lock.has_intent()).then_some(write)
        };
        carried.iter().take(MAX_VOTES).filter_map(write).collect()
    }
}

impl Leader {
    /// The floor with which a grant of these keys is a vote, or `NONE`.
    pub fn vote<'a>(
        &self,
        txn: Txn,
        start_ts: Timestamp,
        mut keys: impl ExactSizeIterator<Item = &'a Key>,
    ) -> Timestamp {
        if txn.primary == self.id {
            return Timestamp::NONE;
        }
        let earlier = self.state.table.get(txn.id).map_or(0, |holder| holder.locks.end());
        let may_vote = keys.len() > 0 && earlier + keys.len() <= MAX_VOTES && !keys.any(|key| has_tag(key));
        self.lowest_commit(start_ts).filter(|_| may_vote).unwrap_or_default()
    }

    /// Whether the verdict alone may not say what becomes of the transaction's rows here.
    pub fn may_lack_values(&self, txn: TxnId, verdict: Verdict) -> bool {
        matches!(verdict, Verdict::Committed(_)) && self.state.table.get(txn).is_some_and(TxnState::has_votes)
    }

    /// As the primary of an open transaction.
    pub fn demote(&mut self, txn: TxnId) {
        if self.state.table.get(txn).is_some_and(|holder| !holder.demoted) {
            self.counters.demotions += 1;
            self.change(txn, Change::Demote);
        }
    }
}
