//! The retry loop.
//!
//! Invariant: work runs again only if its last attempt is known not to have committed.

use crate::{Client, Error, Key, Transaction, TxnOptions};
use std::collections::BTreeSet;
use std::time::Duration;

const ATTEMPTS: u32 = 10;

impl Client {
    /// Runs `work` in a transaction and commits it, trying up to ten times after transient errors.
    ///
    /// After a conflict the next attempt locks the contested keys first. Each attempt repeats the
    /// closure's side effects. An unknown commit is returned, never repeated.
    pub async fn run<T, E: From<Error>>(
        &self,
        work: impl AsyncFnMut(&mut Transaction) -> Result<T, E>,
    ) -> Result<T, E> {
        self.run_with(TxnOptions::default(), work).await
    }

    pub async fn run_with<T, E: From<Error>>(
        &self,
        options: TxnOptions,
        mut work: impl AsyncFnMut(&mut Transaction) -> Result<T, E>,
    ) -> Result<T, E> {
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
    async fn attempt<T, E: From<Error>>(
        &self,
        options: &TxnOptions,
        contested: &BTreeSet<Key>,
        work: &mut impl AsyncFnMut(&mut Transaction) -> Result<T, E>,
    ) -> Result<T, (E, Option<Error>)> {
        let failed = |error: Error| (E::from(error.clone()), Some(error));
        let mut txn = self.begin_with(options.clone()).await.map_err(failed)?;
        if !contested.is_empty() {
            txn.lock(contested).await.map_err(failed)?;
        }
        let value = work(&mut txn).await.map_err(|error| (error, txn.failure.take()))?;
        txn.commit().await.map_err(failed)?;
        Ok(value)
    }
}
