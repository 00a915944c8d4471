//! Keeps a transaction while no coordinator has it, and gives it to the first that knows its secret.
//!
//! Invariant: a transaction has at most one owner, and its lease runs on without one only for the time that was asked.
//!
//! Ann's web server detaches her checkout for 30 s. The record keeps what that coordinator knew, and the lease
//! ends in 30 s whatever heartbeats come. A webhook on another server resumes it: the record names that resumer, and the
//! lease is the short one again. A copy of the webhook finds the name, and is refused. A late copy of the detach has a
//! sequence number that the resume has passed, and does nothing.

use super::Result;
use super::check_txn_status::TxnStatus;
use super::effect::Change;
use super::leader::Leader;
use super::lease::{counts_from, is_stale};
use super::rollback::is_stand_in;
use super::table::Blob;
use super::validate;
use crate::machine::{Context, ReplyTo};
use leasehold_proto::limits::MAX_DETACHED_BYTES;
use leasehold_proto::*;
use serde::{Deserialize, Serialize};

/// A transaction's latest detach.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Detached {
    /// Kept after the resume too, whose answer may be lost.
    pub saved: Vec<Blob>,
    /// `None` until the last part has come.
    pub secret: Option<u128>,
    pub resumer: Option<TxnId>,
    pub start_ts: Timestamp,
}

impl Detached {
    pub fn bytes(&self) -> usize {
        self.saved.iter().map(|part| part.len()).sum()
    }

    pub fn has_no_owner(&self) -> bool {
        self.secret.is_some() && self.resumer.is_none()
    }
}

impl Leader {
    pub fn detach(&mut self, cx: &Context, from: ReplyTo, detach: Detach) -> Result {
        let Detach { txn, seq, reading, ttl_ms, start_ts, part, ref saved, secret } = detach;
        if txn.primary != self.id {
            self.watch_within(cx.now, txn, ttl_ms);
            return self.answer(from, Response::Done);
        }
        if !self.is_open_for(cx, from, txn.id, || Request::Detach(detach.clone()))? {
            return Ok(());
        }
        let holder = self.state.table.get(txn.id).expect("it is open");
        if seq <= holder.seq {
            return if seq == holder.seq { self.answer(from, Response::Done) } else { Ok(()) };
        }
        let earlier = holder.detached().filter(|_| part > 0).map_or(0, Detached::bytes);
        let in_turn = part == 0 || holder.detached().is_some_and(|it| it.saved.len() == part as usize);
        if holder.has_no_owner() || holder.min_commit != Timestamp::NONE || !in_turn {
            return self.answer(from, Response::Invalid("the transaction is detached or committing".into()));
        }
        if let Err(problem) = validate::at_most("bytes detached", earlier + saved.len(), MAX_DETACHED_BYTES) {
            return self.answer(from, Response::Invalid(problem));
        }
        if is_stale(txn.lease_ms, reading, cx.now) {
            return self.answer(from, Response::Stale);
        }
        if !self.has_room(txn.id, holder.memory(), saved.len(), false) {
            return self.refuse(from, Response::LockMemoryFull);
        }
        self.change(txn.id, Change::Save { seq, part, saved });
        if let Some(secret) = secret {
            let deadline = counts_from(txn.lease_ms, reading, cx.now) + u64::from(ttl_ms);
            self.set_lease(txn.id, Change::Detach { secret, start_ts, deadline }, deadline);
        }
        self.answer(from, Response::Done)
    }

    pub fn resume(&mut self, cx: &Context, from: ReplyTo, resume: Resume) -> Result {
        let Resume { txn, secret, nonce, reading, part, address } = resume;
        if !self.is_open_for(cx, from, txn, || Request::Resume(resume))? {
            return Ok(());
        }
        let holder = self.state.table.get(txn).expect("it is open");
        let is_ours = |it: &&Detached| it.secret == Some(secret) && it.resumer.is_none_or(|winner| winner == nonce);
        let Some(detached) = holder.detached().filter(is_ours) else { return self.answer(from, Response::NotDetached) };
        let Some(saved) = detached.saved.get(part as usize).map(|part| Bytes::copy_from_slice(part)) else {
            return self.answer(from, Response::Invalid("there is no such part".into()));
        };
        let (lease_ms, mut seq, is_last) = (holder.txn.lease_ms, holder.seq, part as usize + 1 == detached.saved.len());
        if detached.resumer.is_none() {
            if is_stale(lease_ms, reading, cx.now) {
                return self.answer(from, Response::Stale);
            }
            seq += 1;
            let deadline = counts_from(lease_ms, reading, cx.now) + u64::from(lease_ms);
            self.set_lease(txn, Change::Resume { seq, resumer: nonce, address, deadline }, deadline);
        }
        self.answer(from, Response::Resumed(Resumed { lease_ms, seq, saved, is_last }))
    }

    /// If it is not, this deals with the request.
    fn is_open_for(
        &mut self,
        cx: &Context,
        from: ReplyTo,
        txn: TxnId,
        request: impl FnOnce() -> Request,
    ) -> Result<bool> {
        match self.check_txn_status(cx, txn)? {
            TxnStatus::Open { .. } => return Ok(true),
            TxnStatus::Overdue => self.defer(from, request())?,
            TxnStatus::Decided(verdict) if !is_stand_in(verdict) => self.answer(from, Response::Decided(verdict))?,
            TxnStatus::Decided(_) | TxnStatus::Unknown => self.answer(from, Response::TooOld)?,
        }
        Ok(false)
    }

    /// Renewals that came before the change must not follow it in the log.
    fn set_lease(&mut self, txn: TxnId, change: Change, deadline: LeaseTime) {
        self.log_renewals_now();
        self.leases.expect(deadline);
        self.change(txn, change);
    }

    /// Another primary's transaction is watched once it has been here for a lease. This brings that time forward.
    fn watch_within(&mut self, now: LeaseTime, txn: Txn, ttl_ms: u32) {
        let since = (now + u64::from(ttl_ms)).saturating_sub(txn.lease_ms.into());
        if self.state.table.get(txn.id).is_some_and(|holder| since < holder.since) {
            self.watches.expect(txn, since);
            self.change(txn.id, Change::Backdate(since));
        }
    }
}
