//! Notices that the application's runtime has hung.
//!
//! Invariant: it counts as hung only while a task that was woken on it has not run for the whole `hang_timeout`.
//!
//! That task is the *beacon*. It needs neither timers nor I/O, so any runtime can have one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

/// The longest pause between two questions to the beacon.
const PACE: Duration = Duration::from_secs(1);

pub(crate) struct Watchdog {
    hang_timeout: Duration,
    own: Handle,
    /// Is told whether the application hangs, whenever that changes.
    report: Arc<dyn Fn(bool) + Send + Sync>,
    is_lit: Arc<AtomicBool>,
}

/// Goes with the beacon, also when its runtime shuts down.
struct Lit(Arc<AtomicBool>);

impl Drop for Lit {
    fn drop(&mut self) {
        self.0.store(false, Relaxed);
    }
}

impl Watchdog {
    pub fn new(hang_timeout: Duration, own: &Handle, report: impl Fn(bool) + Send + Sync + 'static) -> Watchdog {
        Watchdog { hang_timeout, own: own.clone(), report: Arc::new(report), is_lit: Arc::default() }
    }

    /// Watches the caller's runtime, unless it watches one that has not shut down.
    pub fn watch(&self) {
        if !self.is_lit.load(Relaxed)
            && let Ok(application) = Handle::try_current()
            && !self.is_lit.swap(true, Relaxed)
        {
            let (lit, (ask, mut questions)) = (Lit(self.is_lit.clone()), mpsc::unbounded_channel());
            application.spawn(async move {
                let _lit = lit;
                // Dropping a question answers it.
                while questions.recv().await.is_some() {}
            });
            let (limit, report) = (self.hang_timeout, self.report.clone());
            self.own.spawn(async move {
                loop {
                    let (question, mut answer) = oneshot::channel::<()>();
                    let Ok(()) = ask.send(question) else { return };
                    if timeout(limit, &mut answer).await.is_err() {
                        tracing::warn!("the application's runtime has hung for {limit:?}, so its leases run out");
                        report(true);
                        _ = answer.await;
                        report(false);
                    }
                    sleep(PACE.min(limit / 10)).await;
                }
            });
        }
    }
}
