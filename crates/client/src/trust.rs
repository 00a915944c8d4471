//! Keeps a client's TLS files current.
//!
//! Invariant: a connection to a node ends within [`LOOK_EVERY`] of a list that revokes that node's certificate.

use leasehold_net::{Credential, Tls, TlsError};
use parking_lot::Mutex;
use std::sync::{Arc, Once};
use std::time::Duration;
use tokio::sync::watch;

const LOOK_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct Trust {
    pub tls: Tls,
    looked: watch::Sender<()>,
    /// The last that was logged.
    failure: Mutex<Option<TlsError>>,
    watching: Once,
}

impl Trust {
    pub fn new(tls: Tls) -> Arc<Trust> {
        Arc::new(Trust { tls, looked: Default::default(), failure: Mutex::default(), watching: Once::new() })
    }

    /// Reads the folder again.
    pub fn look(&self) {
        let (before, failure) = (self.tls.own(), self.tls.reload().err());
        let earlier = std::mem::replace(&mut *self.failure.lock(), failure.clone());
        if let Some(error) = failure.filter(|error| earlier.as_ref() != Some(error)) {
            tracing::warn!(%error, "keeping the old TLS files");
        }
        self.announce(&before);
    }

    /// Says whether there are new files.
    pub fn look_after_refusal(&self) -> bool {
        let before = self.tls.own();
        _ = self.tls.reload_after_refusal();
        self.announce(&before)
    }

    fn announce(&self, before: &Arc<Credential>) -> bool {
        self.looked.send_if_modified(|()| !Arc::ptr_eq(before, &self.tls.own()))
    }

    /// The first call starts the task that reads the folder from then on, so it belongs on the client's own threads.
    pub async fn until_withdrawn(self: &Arc<Self>, credential: &Credential) {
        self.watching.call_once(|| {
            let trust = Arc::downgrade(self);
            tokio::spawn(async move {
                while let Some(trust) = trust.upgrade() {
                    // A slow disk must not hold up heartbeats.
                    _ = tokio::task::spawn_blocking(move || trust.look()).await;
                    tokio::time::sleep(LOOK_EVERY).await;
                }
            });
        });
        _ = self.looked.subscribe().wait_for(|()| credential.is_withdrawn()).await;
    }
}
