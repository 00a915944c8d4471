//! The retry loop.
//!
//! Invariant: work runs again only if its last attempt is known not to have committed.

use crate::{Client, Error, Key, Transaction, TxnOptions};
use std::collections::BTreeSet;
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
    pub async fn run<T, E, F>(&self, work: impl FnMut(Attempt) -> F) -> Result<T, E>
    where
        E: From<Error>,
        F: Future<Output = Result<T, E>>,
    {
        self.run_with(TxnOptions::default(), work).await
    }

    pub async fn run_with<T, E, F>(&self, options: TxnOptions, mut work: impl FnMut(Attempt) -> F) -> Result<T, E>
    where
        E: From<Error>,
        F: Future<Output = Result<T, E>>,
    {
        let mut contested = BTreeSet::new();
        let mut attempts = 0;
        loop {
            let (error, cause) = match self.attempt(&options, &contested, &mut work).await {
                Ok(value) => return Ok(value),
                Err(failure) => failure,
            };
            attempts += 1;
            match cause.filter(|cause| cause.is_transient() && attempts < ATTEMPTS) {
                Some(Error::Conflict { keys }) => contested.extend(keys),
                Some(_) => tokio::time::sleep(Duration::from_micros(rand::random_range(0..2_000 << attempts))).await,
                None => return Err(error),
            }
        }
    }

    /// Fails with the error to report, and the store's error behind it if there is one.
    async fn attempt<T, E, F>(
        &self,
        options: &TxnOptions,
        contested: &BTreeSet<Key>,
        work: &mut impl FnMut(Attempt) -> F,
    ) -> Result<T, (E, Option<Error>)>
    where
        E: From<Error>,
        F: Future<Output = Result<T, E>>,
    {
        let failed = |error: Error| (E::from(error.clone()), Some(error));
        let mut txn = self.begin_with(options.clone()).await.map_err(failed)?;
        txn.lock(contested).await.map_err(failed)?;
        let (handle, (lender, mut returned)) = (txn.session.handle, oneshot::channel());
        let result = work(Attempt(Some((txn, lender)))).await;
        // The closure may have committed by itself, and then no other error may hide that.
        let commit_error = || self.driver(handle).update(|state, _| state.coordinator.commit_error(handle));
        let Ok(mut txn) = returned.try_recv() else {
            self.driver(handle).update(|state, now| state.coordinator.revoke(now, handle));
            let kept = Error::Invalid("the closure given to `run` kept its transaction".into());
            return Err(failed(commit_error().unwrap_or(kept)));
        };
        let value = result.map_err(|error| commit_error().map_or((error, txn.failure.take()), failed))?;
        match txn.commit().await {
            Ok(_) | Err(Error::Detached) => Ok(value),
            Err(error) => Err(failed(error)),
        }
    }
}
