//! What the client refuses from its own certificate never reaches a node, so it tells one, for the audit trail.

use crate::{Client, Error, Result};
use leasehold_proto::format::New;
use leasehold_proto::{META, Request};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Semaphore;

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
        self.report(&why);
        self.reports().flush().await;
        Err(Error::Forbidden(why))
    }

    /// Not for a gateway's application. The gateway has a trail of its own, and no limits.
    #[inline]
    pub(crate) fn report_if_refused<T>(&self, result: &Result<T>) {
        if let (Err(Error::Forbidden(why)), Some(_)) = (result, &self.permissions)
            && self.pool().drivers[0].dialer.permissions().is_some()
        {
            self.report(why);
        }
    }

    fn report(&self, why: &str) {
        let Some(permit) = self.reports().0.clone().try_acquire_owned().ok().filter(|_| self.map().has(8)) else {
            return;
        };
        // Without limits it neither refuses this call, nor reports its refusal.
        let (client, request) = (self.limited_to(&Arc::default()), Request::Refused(New(why.into())));
        self.pool().drivers[0].threads.work.spawn(async move {
            _ = tokio::time::timeout(PATIENCE, client.call_leader(META, request)).await;
            drop(permit);
        });
    }
}
