//! The retry loop.
//!
//! Invariant: work runs again only if its last attempt is known not to have committed.

use crate::leftovers::Leftovers;
use crate::{Client, Error, Key, Timestamp, Transaction, TxnOptions};
use leasehold_proto::{Request, Response, Txn, Verdict};
use std::collections::BTreeSet;
use std::fmt::Debug;
use std::ops::{Deref, DerefMut};
use std::time::Duration;
use tokio::sync::oneshot;

const ATTEMPTS: u32 = 10;

/// The transaction that [`Client::run`] lends to its closure, and gets back when this is dropped.
//
// A plain `&mut Transaction` needs `AsyncFnMut`, whose futures the compiler cannot prove `Send` if
// the closure borrows anything.
pub struct Attempt(Option<(Transaction, oneshot::Sender<Transaction>)>);

impl Deref for Attempt {
    type Target = Transaction;

    fn deref(&self) -> &Transaction {
        &self.0.as_ref().expect("it is lent until dropped").0
    }
}

impl DerefMut for Attempt {
    fn deref_mut(&mut self) -> &mut Transaction {
        &mut self.0.as_mut().expect("it is lent until dropped").0
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        if let Some((txn, lender)) = self.0.take() {
            _ = lender.send(txn);
        }
    }
}

impl Client {
    /// Runs `work` in a transaction and commits it, trying up to ten times after transient errors.
    ///
    /// After a conflict the next attempt locks the contested keys first. Each attempt repeats the
    /// closure's side effects. An unknown commit is returned, never repeated. A transaction that the closure
    /// has detached is left as it is.
    ///
    /// The closure's error is retried only if it is that of one of the transaction's calls, passed on by `?` or wrapped in a
    /// type that derives `Debug`.
    pub async fn run<T, E, F>(&self, work: impl FnMut(Attempt) -> F) -> Result<T, E>
    where
        E: From<Error> + Debug,
        F: Future<Output = Result<T, E>>,
    {
        self.run_with(TxnOptions::default(), work).await
    }

    pub async fn run_with<T, E, F>(&self, options: TxnOptions, mut work: impl FnMut(Attempt) -> F) -> Result<T, E>
    where
        E: From<Error> + Debug,
        F: Future<Output = Result<T, E>>,
    {
        let (mut contested, mut leftovers) = (BTreeSet::new(), Leftovers::default());
        let mut attempts = 0;
        loop {
            let Failure { error, cause, txn } =
                match self.attempt(&options, &contested, &mut leftovers, &mut work).await {
                    Ok(value) => return Ok(value),
                    Err(failure) => failure,
                };
            attempts += 1;
            let Some(cause) = cause.filter(|cause| cause.is_transient() && attempts < ATTEMPTS) else {
                return Err(error);
            };
            // An attempt can fail for another reason before it hears of an abort, or of the end of its `max_hold`.
            loop {
                match self.ended_on_purpose(txn).await {
                    Ok(None) => break,
                    Ok(Some(ended)) => return Err(ended.into()),
                    Err(unanswered) if unanswered.is_transient() && attempts + 1 < ATTEMPTS => attempts += 1,
                    Err(_) => return Err(error),
                }
            }
            drop(error);
            match cause {
                Error::Conflict { keys } => contested.extend(keys),
                _ => tokio::time::sleep(Duration::from_micros(rand::random_range(0..2_000 << attempts))).await,
            }
        }
    }

    /// It asks for the verdict, since an attempt that is still open could be aborted beside the next.
    async fn ended_on_purpose(&self, txn: Option<(Txn, Timestamp)>) -> Result<Option<Error>, Error> {
        let Some((Txn { id, primary, .. }, start_ts)) = txn else { return Ok(None) };
        Ok(match self.call_leader(primary, Request::Rollback { txn: id, start_ts }).await?.response {
            Response::Decided(Verdict::RolledBack { reason, .. }) => {
                Some(Error::RolledBack(reason)).filter(|error| !error.is_transient())
            }
            _ => None,
        })
    }

    async fn attempt<T, E, F>(
        &self,
        options: &TxnOptions,
        contested: &BTreeSet<Key>,
        leftovers: &mut Leftovers,
        work: &mut impl FnMut(Attempt) -> F,
    ) -> Result<T, Failure<E>>
    where
        E: From<Error> + Debug,
        F: Future<Output = Result<T, E>>,
    {
        let failed = |error: Error| Failure { error: E::from(error.clone()), cause: Some(error), txn: None };
        let mut txn = self.begin_with(options.clone()).await.map_err(failed)?;
        let named = |txn: &Transaction| Some((txn.identity()?, txn.start_ts().unwrap_or(Timestamp::NONE)));
        if let Err(error) = txn.lock(contested).await {
            return Err(Failure { txn: named(&txn), ..failed(error) });
        }
        txn.leftovers = Some(std::mem::take(leftovers));
        let (handle, (lender, mut returned)) = (txn.session.handle, oneshot::channel());
        let result = work(Attempt(Some((txn, lender)))).await;
        // The closure may have committed by itself, and then no other error may hide that.
        let commit_error = || self.driver(handle).update(|state, _| state.coordinator.commit_error(handle));
        let Ok(mut txn) = returned.try_recv() else {
            self.driver(handle).update(|state, now| state.coordinator.revoke(now, handle));
            let kept = Error::Invalid("the closure given to `run` kept its transaction".into());
            return Err(failed(commit_error().unwrap_or(kept)));
        };
        let failure = match result {
            Ok(value) => match txn.commit_in_place().await {
                Ok(_) => return Ok(value),
                Err(Error::Detached) if txn.session.status().is_some_and(|it| !it.refused_write) => return Ok(value),
                Err(error) => failed(error),
            },
            Err(error) => {
                let cause = txn.failures.cause_of(&error);
                commit_error().map_or(Failure { error, cause, txn: None }, failed)
            }
        };
        let lease = Duration::from_millis(options.resolve(self.settings()).lease_ms.into());
        *leftovers = txn.leftovers.take().unwrap_or_default().after(failure.cause.as_ref(), lease);
        Err(Failure { txn: named(&txn), ..failure })
    }
}

struct Failure<E> {
    /// What to report.
    error: E,
    /// The store's error behind it.
    cause: Option<Error>,
    txn: Option<(Txn, Timestamp)>,
}
