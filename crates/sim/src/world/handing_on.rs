//! Records how a transaction passes from one owner to the next. Each owner has a record of its own.

use super::{TxnIndex, World};
use crate::history::{Detach, TxnRecord};
use crate::time::{Micros, NEVER};
use leasehold_coordinator::{Answer, Error, HoldHandle, Lease};

impl World {
    /// From here until it is known to have worked, the owner counts as letting go.
    pub(super) fn detach_asked(&mut self, txn: TxnIndex, ttl: Micros) {
        let record = &mut self.history.txns[txn];
        if record.let_go.is_none() && record.detach.is_none() {
            record.let_go = Some(self.now);
            record.detach = Some(Detach { asked: self.now, ttl, ..Detach::default() });
        }
    }

    /// The hold has each row that it writes, and a share in each counter.
    pub(super) fn detach_answered(&mut self, txn: TxnIndex, lease: Lease, result: &Result<Answer, Error>) {
        let record = &mut self.history.txns[txn];
        let Some(detach) = record.detach.as_mut().filter(|detach| detach.answered.is_none()) else { return };
        match *result {
            Ok(Answer::Detached(handle)) => {
                (detach.answered, detach.handle, record.let_go) = (Some(self.now), Some(handle), None);
                let unlocked = record.writes.keys().filter(|key| record.locks.iter().all(|(held, _)| held != *key));
                record.locks.extend(Vec::from_iter(unlocked.map(|key| (key.clone(), self.now))));
                let shares = record.deltas.keys().filter(|key| record.locks.iter().all(|(held, _)| held != *key));
                record.reservations.extend(shares.map(|key| (key.clone(), self.now)));
            }
            Err(_) if lease != Lease::Lost => (record.detach, record.let_go) = (None, None),
            _ => {}
        }
    }

    pub(super) fn extended(&mut self, handle: HoldHandle, asked: Micros, ttl: Micros) {
        let until = self.history.extended_until.entry(handle.txn).or_default();
        *until = (asked + ttl).max(*until);
    }

    pub(super) fn resume_asked(&mut self, txn: TxnIndex, handle: HoldHandle) {
        let detaches = self.history.txns.iter().filter_map(|it| it.detach.as_ref());
        let detaches = detaches.filter(|it| it.handle.is_some_and(|given| given.txn == handle.txn));
        let latest = detaches.max_by_key(|it| it.asked).and_then(|it| it.handle);
        let record = &mut self.history.txns[txn];
        // Until it has the hold, that may be too old to be known.
        (record.resumed, record.historic, record.max_hold) = (Some(NEVER), true, None);
        (record.hold, record.has_replaced_handle) = (Some(handle.txn), latest.is_some_and(|it| it != handle));
    }

    /// The resumer starts with all that the old owner had, but for its snapshot.
    pub(super) fn resumed(&mut self, txn: TxnIndex, handle: HoldHandle) {
        let gave_it = |old: &&mut TxnRecord| old.detach.as_ref().is_some_and(|detach| detach.handle == Some(handle));
        let old = self.history.txns.iter_mut().rfind(gave_it).expect("a handle of no transaction");
        old.detach.iter_mut().for_each(|detach| detach.resumers.push(txn));
        let (writes, inherited, locks) = (old.writes.clone(), old.bequest(), old.locks.clone());
        let (deltas, added_to, reservations) = (old.deltas.clone(), old.added_to.clone(), old.reservations.clone());
        let (ttls, &mut TxnRecord { lease_ms, max_hold, .. }) = (old.ttls.clone(), old);
        let new = &mut self.history.txns[txn];
        let resumed = Some(self.now);
        *new = TxnRecord {
            lease_ms,
            historic: false,
            max_hold,
            resumed,
            writes,
            ttls,
            inherited,
            locks,
            deltas,
            added_to,
            reservations,
            ..std::mem::take(new)
        };
    }
}
