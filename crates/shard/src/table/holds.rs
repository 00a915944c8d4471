//! Which transactions are holds, and who resumes each.
//!
//! Invariant: a hold has at most one resumer on a shard, and that is the latest that the shard has heard of.
//!
//! The two are *kin*: neither is in the other's way, and both may have a lock on one key or a share in one counter.
//! Only the resumer ever writes. So its rollback, which is like any other, leaves the hold as it was detached.

use super::{Blob, published};
use imbl::OrdMap;
use leasehold_proto::format::Since;
use leasehold_proto::{LeaseTime, Nonce, Timestamp, TxnId, Verdict};
use serde::{Deserialize, Serialize};

const SPENT_SECRETS: usize = 16;

/// A transaction's latest detach.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Detached {
    pub saved: Vec<Blob>,
    /// `None` until the last part has come.
    pub secret: Option<u128>,
    /// See [`crate::migrate::resume`].
    pub taken_by: Option<TxnId>,
    pub start_ts: Timestamp,
    /// On all shards.
    pub published: Since<8, published::Rows>,
    /// The latest end that an extension has been promised, which no later detach takes back. A checkpoint has this as an
    /// item of its own.
    #[serde(skip)]
    pub extended_until: LeaseTime,
}

impl Detached {
    pub fn bytes(&self) -> usize {
        self.saved.iter().map(|part| part.len()).sum::<usize>() + published::memory(&self.published.0)
    }

    pub fn has_no_owner(&self) -> bool {
        self.secret.is_some() && self.taken_by.is_none()
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Hold {
    /// The highest so far.
    pub turn: u32,
    pub resumer: Option<TxnId>,
    /// At the primary: the resumer's.
    pub nonce: Option<Nonce>,
    /// The last secrets that detaches have replaced. Only release 0.5.0 reads them, which may be sent this state.
    spent: Vec<u128>,
}

/// The holds that have been resumed.
#[derive(Clone, Default)]
pub struct Holds {
    holds: OrdMap<TxnId, Hold>,
    /// Each with its hold.
    resumers: OrdMap<TxnId, TxnId>,
}

impl Holds {
    pub fn get(&self, hold: TxnId) -> Option<&Hold> {
        self.holds.get(&hold)
    }

    pub fn turn(&self, hold: TxnId) -> u32 {
        self.get(hold).map_or(0, |hold| hold.turn)
    }

    pub fn resumer_of(&self, hold: TxnId) -> Option<TxnId> {
        self.get(hold)?.resumer
    }

    pub fn hold_of(&self, resumer: TxnId) -> Option<TxnId> {
        self.resumers.get(&resumer).copied()
    }

    pub fn kin(&self, txn: TxnId) -> Option<TxnId> {
        self.hold_of(txn).or_else(|| self.resumer_of(txn))
    }

    /// The kin that a verdict on this transaction decides too. A resumer's own failure only gives the hold back.
    pub fn decided_with(&self, txn: TxnId, verdict: Verdict) -> Option<TxnId> {
        let ends_hold = self.hold_of(txn).filter(|_| verdict.ends_hold());
        ends_hold.or_else(|| self.resumer_of(txn).filter(|_| !matches!(verdict, Verdict::Committed(_))))
    }

    pub fn resumers(&self) -> impl ExactSizeIterator<Item = &TxnId> {
        self.resumers.keys()
    }

    pub fn into_items(self) -> impl Iterator<Item = (TxnId, Hold)> {
        self.holds.into_iter()
    }

    pub fn insert(&mut self, id: TxnId, hold: Hold) {
        self.resumers.extend(hold.resumer.map(|resumer| (resumer, id)));
        self.holds.insert(id, hold);
    }

    pub fn resume(&mut self, id: TxnId, resumer: TxnId, turn: u32, nonce: Option<Nonce>) {
        let hold = self.holds.remove(&id).unwrap_or_default();
        self.insert(id, Hold { turn, resumer: Some(resumer), nonce, ..hold });
    }

    /// The hold has been detached again, which also ends its resumer's turn.
    pub fn spend(&mut self, id: TxnId, secret: Option<u128>) {
        let Some(hold) = self.holds.get_mut(&id) else { return };
        hold.turn += 1;
        hold.spent.extend(secret);
        hold.spent.drain(..hold.spent.len().saturating_sub(SPENT_SECRETS));
    }

    /// The transaction has its verdict.
    pub fn remove(&mut self, txn: TxnId) {
        if self.holds.is_empty() {
            return;
        }
        if let Some(resumer) = self.holds.remove(&txn).and_then(|hold| hold.resumer) {
            self.resumers.remove(&resumer);
        }
        if let Some(hold) = self.resumers.remove(&txn).and_then(|hold| self.holds.get_mut(&hold)) {
            hold.resumer = None;
        }
    }
}
