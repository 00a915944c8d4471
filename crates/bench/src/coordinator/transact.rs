//! Runs one planned transaction, and notes what its client was told.

use super::Coordinator;
use crate::clock::{self, MILLISECOND, Micros, SECOND};
use crate::journal::Entry;
use crate::leader::LEASE;
use crate::messages::{Counting, End, Kind, Sample};
use crate::plan::{Plan, Writes};
use crate::rows::{self, ReceiptId, Ticket};
use anyhow::{Context, Result};
use leasehold::{AbortReason, Error, Expect, Key, Lease, Transaction, Value};
use leasehold_proto::Txn;
use std::sync::atomic::Ordering::Relaxed;

/// A timer may fire this late. Any more counts as store time.
const TIMER_SLACK: Micros = 2 * MILLISECOND;
/// A transaction granted before a cut must fail to commit this long into it.
const ZOMBIE_AGE: Micros = 10 * SECOND;

#[derive(Clone, Copy)]
pub struct Attempt {
    pub end: End,
    pub met_holder: bool,
    pub began: Micros,
    /// When the lock call returned.
    pub answered: Micros,
    /// When it asked to commit or roll back.
    pub released: Option<Micros>,
    pub held: Micros,
    /// It was refused, and is known not to have committed.
    pub may_retry: bool,
    pub txn: Option<Txn>,
    /// When it saw, during its hold, that its lease was lost.
    pub lost: Option<Micros>,
}

impl Attempt {
    pub fn sample(&self, kind: Kind, plan: &Plan, began: Micros, ended: Micros) -> Sample {
        let seats = plan.writes.seats.map_or(0, |seats| seats.count);
        let (late, locking) = (self.began - began, self.answered - self.began);
        Sample { kind, end: self.end, apart: false, seats, began, late, locking, ended, held: self.held }
    }
}

impl Coordinator {
    pub(super) async fn attempt(&self, plan: &Plan, wait: Micros) -> Attempt {
        let began = self.clock.now();
        let mut attempt = Attempt {
            end: End::Refused,
            met_holder: false,
            began,
            answered: began,
            released: None,
            held: 0,
            may_retry: false,
            txn: None,
            lost: None,
        };
        let id = ReceiptId { life: self.life, serial: self.last_serial.fetch_add(1, Relaxed) };
        match self.transact(plan, id, wait, &mut attempt).await {
            Ok(end) => attempt.end = end,
            Err(error) => {
                attempt.may_retry = error.downcast_ref().is_some_and(Error::is_transient);
                if error.downcast_ref() == Some(&Error::RolledBack(AbortReason::Expired)) {
                    self.note_lost_lease(&attempt);
                }
                let Writes { seats, moves, receipt } = &plan.writes;
                let receipt = receipt.filter(|_| attempt.released.is_some() || self.variant.lock_receipt);
                let keys = (seats.iter().flat_map(|&seats| self.run.seat_keys(seats)))
                    .chain(moves.iter().map(|change| change.table.key(change.row)))
                    .chain(receipt.map(|kind| self.run.receipt(kind, id)));
                self.note_failure(began, error, keys);
            }
        }
        attempt
    }

    async fn transact(&self, plan: &Plan, id: ReceiptId, wait: Micros, attempt: &mut Attempt) -> Result<End> {
        let seats = plan.writes.seats.into_iter().flat_map(|seats| self.run.seat_keys(seats));
        let balances = plan.writes.moves.iter().map(|change| (change.table.key(change.row), Expect::Any));
        let receipt = plan.writes.receipt.filter(|_| self.variant.lock_receipt).map(|kind| self.run.receipt(kind, id));
        let absent = |key| (key, Expect::Absent);
        let keys: Vec<(Key, Expect)> = seats.map(absent).chain(balances).chain(receipt.map(absent)).collect();

        let mut txn = self.db.begin().await?;
        let grant =
            txn.lock_if(keys.iter().map(|(key, expect)| (key, expect.clone()))).wait(clock::duration(wait)).await;
        (attempt.answered, attempt.met_holder, attempt.txn) = (self.clock.now(), txn.met_holder(), txn.identity());
        let values = match grant {
            Err(Error::Unexpected { .. }) if plan.writes.seats.is_some() => return Ok(End::SoldOut),
            Err(Error::LockTimeout { .. }) if attempt.met_holder => return Ok(End::GaveUp),
            grant => grant?,
        };

        match (self.variant.counter, plan.writes.counted()) {
            (None, _) | (_, 0) => {}
            (Some(Counting::Add), count) => txn.add(self.run.counter(), count.into()),
            (Some(Counting::Take), count) => txn.take(self.run.counter(), count.into()).await?,
        }

        attempt.lost = self.hold(&txn, plan.hold).await;
        let released = self.clock.now();
        attempt.released = Some(released);
        if plan.hold > 0 {
            attempt.held = (released - attempt.answered).min(plan.hold + TIMER_SLACK);
        }
        self.write(&mut txn, &plan.writes, id, &keys, &values)?;
        if plan.declined {
            txn.rollback().await?;
            return Ok(End::Declined);
        }
        match attempt.txn.or_else(|| txn.identity()) {
            Some(_) => self.commit(txn, id.serial, &plan.writes).await?,
            None => self.commit_at_once(txn, id.serial, plan.writes.clone()).await?,
        }
        let outlived =
            |cut: &std::ops::Range<Micros>| attempt.answered < cut.start && released > cut.start + ZOMBIE_AGE;
        if self.cuts.lock().iter().any(outlived) {
            self.tick.lock().zombie_commits += 1;
        }
        Ok(End::Committed)
    }

    /// Gives the moment at which it saw that the lease was lost. Only a long hold looks.
    async fn hold(&self, txn: &Transaction, length: Micros) -> Option<Micros> {
        let (began, mut lost) = (self.clock.now(), None);
        for look in (LEASE..length).step_by(SECOND as usize) {
            self.clock.sleep_until(began + look).await;
            lost = lost.or_else(|| (txn.lease() == Lease::Lost).then(|| self.clock.now()));
        }
        self.clock.sleep_until(began + length).await;
        lost
    }

    fn write(
        &self,
        txn: &mut Transaction,
        writes: &Writes,
        id: ReceiptId,
        keys: &[(Key, Expect)],
        values: &[Option<Value>],
    ) -> Result<()> {
        let mut rows = keys.iter().map(|(key, _)| key).zip(values);
        if let Some(seats) = writes.seats {
            let ticket = Ticket::new(id, seats).encode();
            for (key, value) in rows.by_ref().take(seats.count as usize) {
                anyhow::ensure!(value.is_none(), "{} was granted as free, but is sold", key.escape_ascii());
                txn.put(key, &ticket);
            }
        }
        for ((key, value), change) in rows.zip(&writes.moves) {
            let value = value.as_ref().with_context(|| format!("{} is missing", key.escape_ascii()))?;
            txn.put(key, rows::with_number(value, rows::number(value)?.wrapping_add(change.amount)));
        }
        if let Some(kind) = writes.receipt {
            txn.put(self.run.receipt(kind, id), self.run.receipt_value(kind, id, writes.amount()));
        }
        Ok(())
    }

    async fn commit(&self, mut txn: Transaction, serial: u32, writes: &Writes) -> Result<()> {
        let token = txn.token().await?;
        self.journal.lock().append(&Entry::Committing { serial, token, writes: writes.clone() })?;
        let result = txn.commit().await;
        if !matches!(result, Err(Error::Unknown { .. })) {
            self.journal.lock().append(&Entry::Told { serial, committed: result.is_ok() })?;
        }
        result?;
        Ok(())
    }

    /// A token would cost a transaction that holds nothing another durable round.
    async fn commit_at_once(&self, txn: Transaction, serial: u32, writes: Writes) -> Result<()> {
        let result = txn.commit().await;
        match result {
            Ok(_) => self.journal.lock().append(&Entry::Committed { serial, writes })?,
            Err(Error::Unknown { token }) => {
                self.journal.lock().append(&Entry::Committing { serial, token, writes })?
            }
            Err(_) => {}
        }
        Ok(result.map(drop)?)
    }
}
