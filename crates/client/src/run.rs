//! The retry loop.
//!
//! [`Retry`] decides, and this only carries that out.

use crate::driver::micros;
use crate::{Client, Error, Retry, Token, Transaction, TxnOptions};
use std::fmt::Debug;
use std::ops::{Deref, DerefMut};
use std::time::Duration;
use tokio::sync::oneshot;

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
    /// After a conflict the next attempt first waits in line for the contested rows. Each attempt repeats the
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
        let (run_id, mut retry, mut last) = (crate::runtime::random(), Retry::default(), None);
        loop {
            let options = options.clone().attempt(run_id, retry.failures());
            let Failure { error, cause } = match self.attempt(options, &retry, &mut last, &mut work).await {
                Ok(value) => return Ok(value),
                Err(failure) => failure,
            };
            let pause = cause.and_then(|cause| self.pause_after(&cause, &mut retry));
            let Some(pause) = pause.filter(|_| retry.failures() < Retry::ATTEMPTS) else { return Err(error) };
            drop(error);
            if pause > 0 {
                tokio::time::sleep(Duration::from_micros(pause)).await;
            }
        }
    }

    /// After a failure, `last` is the token that the next attempt must settle.
    async fn attempt<T, E, F>(
        &self,
        options: TxnOptions,
        retry: &Retry,
        last: &mut Option<Token>,
        work: &mut impl FnMut(Attempt) -> F,
    ) -> Result<T, Failure<E>>
    where
        E: From<Error> + Debug,
        F: Future<Output = Result<T, E>>,
    {
        let failed = |error: Error| Failure { error: E::from(error.clone()), cause: Some(error) };
        let mut txn = self.begin_with(options).await.map_err(failed)?;
        txn.follow(retry, *last).await.map_err(failed)?;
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
                // A detach that publishes leaves the transaction also when nobody knows whether it has happened.
                let ended =
                    commit_error().map(|it| txn.failures.unknown().filter(|_| it == Error::Detached).unwrap_or(it));
                ended.map_or(Failure { error, cause }, failed)
            }
        };
        *last = txn.session.status().and_then(|status| status.token);
        Err(failure)
    }
}

impl Transaction {
    /// As its first call: makes sure that the work may run again, and prelocks what was contested. Gives its token, if
    /// it has one by then.
    #[doc(hidden)]
    pub async fn follow(&mut self, retry: &Retry, last: Option<Token>) -> Result<Option<Token>, Error> {
        let mut token = None;
        for op in retry.opening(last, micros(self.lock_wait)) {
            Retry::judge(self.session.run(op).await)?;
            token = self.session.status().and_then(|status| status.token);
        }
        Ok(token)
    }
}

struct Failure<E> {
    /// What to report.
    error: E,
    /// The store's error behind it.
    cause: Option<Error>,
}
