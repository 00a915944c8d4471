//! What the client refuses from its own certificate never reaches a node, so it tells one, for the audit trail.

use crate::{Client, Error, Result};
use leasehold_proto::format::New;
use leasehold_proto::{META, Request};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

/// Further refusals go unreported.
const AT_ONCE: u32 = 1_024;
const PATIENCE: Duration = Duration::from_secs(1);

/// Has a permit for each that may be on its way.
pub(crate) struct Reports(Arc<Semaphore>);

impl Default for Reports {
    fn default() -> Reports {
        Reports(Semaphore::new(AT_ONCE as usize).into())
    }
}

impl Reports {
    pub async fn flush(&self) {
        _ = self.0.acquire_many(AT_ONCE).await;
    }
}

impl Client {
    /// For a command that the nodes would refuse only after it has done much else.
    #[doc(hidden)]
    pub async fn require_operator(&self, command: &str) -> Result<()> {
        if self.is_operator() {
            return Ok(());
        }
        let why = format!("{command} needs an operator's certificate");
        if let Some(report) = self.report(&why) {
            _ = report.await;
        }
        Err(Error::Forbidden(why))
    }

    /// Await the result if you can, since the refusal may end the process.
    /// Not for a gateway's application: the gateway has a trail of its own, and no limits.
    #[inline]
    pub(crate) fn report_if_refused<T>(&self, result: &Result<T>) -> Option<JoinHandle<()>> {
        let (Err(Error::Forbidden(why)), Some(_)) = (result, &self.permissions) else { return None };
        self.pool().drivers[0].dialer.permissions().and_then(|_| self.report(why))
    }

    fn report(&self, why: &str) -> Option<JoinHandle<()>> {
        let permit = self.reports().0.clone().try_acquire_owned().ok()?;
        // Without limits it neither refuses this call, nor reports its refusal.
        let (client, request) = (self.limited_to(&Arc::default()), Request::Refused(New(why.into())));
        Some(self.pool().drivers[0].threads.work.spawn(async move {
            _ = tokio::time::timeout(PATIENCE, client.call_leader(META, request)).await;
            drop(permit);
        }))
    }
}
