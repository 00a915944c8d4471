//! Records how a transaction passes from one owner to the next. Each owner has a record of its own.

use super::{TxnIndex, World};
use crate::history::{Detach, Read, Seen, TxnRecord};
use crate::published::{Rows, Search};
use crate::time::{Micros, NEVER};
use leasehold_coordinator::{Answer, Error, FoundHold, HoldHandle, Lease};
use leasehold_proto::Key;

impl World {
    /// From here until it is known to have worked, the owner counts as letting go.
    pub(super) fn detach_asked(&mut self, txn: TxnIndex, ttl: Micros, secret: u128, publish: Rows) {
        let record = &mut self.history.txns[txn];
        if record.let_go.is_none() && record.detach.is_none() {
            record.let_go = Some(self.now);
            record.detach = Some(Detach { asked: self.now, ttl, secret, publish, ..Detach::default() });
        }
    }

    pub(super) fn detach_answered(&mut self, txn: TxnIndex, lease: Lease, result: &Result<Answer, Error>) {
        let record = &mut self.history.txns[txn];
        let Some(detach) = record.detach.as_mut() else { return };
        match *result {
            // Somebody may have found it first.
            Ok(Answer::Detached((handle, _))) => self.handed_on(txn, handle),
            Err(_) if lease != Lease::Lost && detach.answered.is_none() => {
                (record.detach, record.let_go) = (None, None)
            }
            Err(ref error) if error.is_retry_safe() => _ = detach.refused.get_or_insert(self.now),
            _ => {}
        }
    }

    /// The hold has each row that it writes or publishes, and a share in each counter.
    fn handed_on(&mut self, txn: TxnIndex, handle: HoldHandle) {
        let record = &mut self.history.txns[txn];
        let detach = record.detach.as_mut().expect("it has asked to detach");
        detach.handle = Some(handle);
        if detach.answered.replace(self.now).is_some() {
            return;
        }
        record.let_go = None;
        detach.publish.keys().for_each(|key| _ = record.writes.entry(key.clone()).or_default());
        let unlocked = record.writes.keys().filter(|key| record.locks.iter().all(|(held, _)| held != *key));
        record.locks.extend(Vec::from_iter(unlocked.map(|key| (key.clone(), self.now))));
        let shares = record.deltas.keys().filter(|key| record.locks.iter().all(|(held, _)| held != *key));
        record.reservations.extend(shares.map(|key| (key.clone(), self.now)));
    }

    /// A detach that is found has taken effect, whatever its owner has heard.
    pub(super) fn searched(&mut self, key: Key, asked: Micros, found: Option<FoundHold>) {
        if let Some(FoundHold { handle, .. }) = found {
            let detaching =
                Vec::from_iter((0..self.sessions.len()).filter(|&it| self.history.txns[it].detach.is_some()));
            detaching.into_iter().for_each(|txn| self.note_identity(txn));
            let unheard = self.history.txns.iter().position(|txn| txn.gives(handle) && !txn.is_handed_on());
            if let Some(txn) = unheard {
                // Its locks may have moved the start timestamp.
                let record = &mut self.history.txns[txn];
                let at = record.identities.last().and_then(|(id, _)| self.history.detached_at.get(id));
                let read =
                    |&at| Read { at, seen: Seen::Nothing, own: Default::default(), own_deltas: Default::default() };
                record.reads.extend(at.filter(|&&at| record.start_ts().is_some_and(|start| start != at)).map(read));
                self.handed_on(txn, handle);
            }
        }
        self.history.searches.push(Search { key, asked, answered: self.now, found });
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
        (record.hold, record.has_replaced_handle) =
            (Some(handle.txn), latest.is_some_and(|it| it.proof() != handle.proof()));
    }

    /// The resumer starts with all that the old owner had, but for its snapshot.
    pub(super) fn resumed(&mut self, txn: TxnIndex, handle: HoldHandle) {
        let began_finalized = self.history.began_finalized;
        let gave_it = |old: &&mut TxnRecord| old.is_handed_on() && old.gives(handle);
        let old = self.history.txns.iter_mut().rfind(gave_it).expect("a handle of no transaction");
        old.detach.iter_mut().for_each(|detach| detach.resumers.push(txn));
        let (writes, mut inherited, locks) = (old.writes.clone(), old.bequest(), old.locks.clone());
        let detach = old.detach.as_ref().expect("it has detached");
        if handle.with_secret(detach.secret) != handle && !began_finalized {
            inherited.seal_reads();
        }
        let published: Rows = old.published.clone().into_iter().chain(detach.publish.clone()).collect();
        if !published.is_empty() {
            inherited.round_scans();
        }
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
            published,
            locks,
            deltas,
            added_to,
            reservations,
            ..std::mem::take(new)
        };
    }
}
