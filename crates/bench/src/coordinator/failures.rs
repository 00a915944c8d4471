//! Notes what went wrong with a transaction, with enough to trace it.

use super::Coordinator;
use super::transact::Attempt;
use crate::clock::Micros;
use crate::messages::LostLease;
use leasehold::{Error, Key};
use std::collections::BTreeSet;

impl Coordinator {
    /// An error from the store is a refusal. Any other is a wrong answer. `keys` are those that the call was about.
    pub(super) fn note_failure(&self, began: Micros, error: anyhow::Error, keys: impl IntoIterator<Item = Key>) {
        let refusal = match error.downcast_ref::<Error>() {
            None | Some(Error::Invalid(_) | Error::Unexpected { .. }) => return self.violation(format!("{error:#}")),
            Some(_) if self.was_cut_since(began) => return,
            Some(refusal) => refusal,
        };
        let mut tick = self.tick.lock();
        tick.refusals.note(refusal.kind());
        tick.refused_at = self.clock.now();
        let suspects = match refusal {
            &Error::Overloaded { cause, shard } => return *tick.overloads.entry((cause, shard)).or_default() += 1,
            Error::Unknown { token } => BTreeSet::from([token.primary]),
            Error::LockTimeout { key, .. } => BTreeSet::from([self.db.map().shard_of(key)]),
            _ => {
                let map = self.db.map();
                keys.into_iter().map(|key| map.shard_of(&key)).collect()
            }
        };
        for shard in suspects.into_iter().map(Some).chain([None]) {
            *tick.failures.entry((refusal.kind().into(), shard)).or_default() += 1;
        }
    }

    pub(super) fn note_lost_lease(&self, &Attempt { began, txn, lost, .. }: &Attempt) {
        if self.was_cut_since(began) {
            return;
        }
        let noticed = lost.unwrap_or_else(|| self.clock.now());
        // After a pause this may run before the next look.
        self.look();
        let contact = self.contact.lock();
        let silence = txn.map(|txn| contact.longest_silence(txn.primary, began..=noticed));
        let own_pause = contact.longest_pause(began..=noticed);
        self.tick.lock().lost_leases.push(LostLease { life: self.life, txn, began, noticed, silence, own_pause });
    }
}
