//! Notices that the application's runtime has hung.
//!
//! Invariant: it counts as hung only while no task that was woken for this has run for the whole `hang_timeout`.
//!
//! Such a task is a *beacon*. It needs neither timers nor I/O, so any runtime can have one. The first runtime has the only
//! one. Once that has shut down, each runtime that calls gets one, since any of them may be idle for good.

use crate::runtime::Threads;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::runtime::{Handle, Id};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

/// The longest pause between two questions to the beacons.
const PACE: Duration = Duration::from_secs(1);

pub(crate) struct Watchdog {
    beacons: Arc<Beacons>,
    questions: watch::Sender<()>,
    has_had_one: AtomicBool,
    /// The client's own runtime, which makes calls too, and never hangs.
    own: Id,
    _asking: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Beacons {
    first_is_lit: AtomicBool,
    runtimes: Mutex<Vec<Id>>,
    answers: watch::Sender<()>,
}

/// Goes with its beacon, also when that one's runtime shuts down.
struct Lit(Arc<Beacons>, Id);

impl Drop for Lit {
    fn drop(&mut self) {
        self.0.runtimes.lock().retain(|&id| id != self.1);
        self.0.first_is_lit.store(false, Relaxed);
        self.0.answers.send_replace(());
    }
}

impl Watchdog {
    /// `report` is told whether the application hangs, whenever that changes.
    pub fn new(hang_timeout: Duration, threads: &Threads, report: impl Fn(bool) + Send + 'static) -> Watchdog {
        let (beacons, questions) = (Arc::<Beacons>::default(), watch::Sender::new(()));
        let (ask, mut answers) = (questions.clone(), beacons.answers.subscribe());
        let asking = threads.pulse.spawn(async move {
            loop {
                answers.mark_unchanged();
                if ask.send(()).is_ok() && timeout(hang_timeout, answers.changed()).await.is_err() {
                    tracing::warn!("the application's runtime has hung for {hang_timeout:?}, so its leases run out");
                    report(true);
                    _ = answers.changed().await;
                    report(false);
                }
                sleep(PACE.min(hang_timeout / 10)).await;
            }
        });
        let (own, _asking) = (threads.work.id(), AbortOnDropHandle::new(asking));
        Watchdog { beacons, questions, has_had_one: false.into(), own, _asking }
    }

    /// Watches the caller's runtime, unless the first has not shut down.
    pub fn watch(&self) {
        if !self.beacons.first_is_lit.load(Relaxed)
            && let Ok(application) = Handle::try_current()
            && let Some(lit) = self.light(application.id())
        {
            let mut questions = self.questions.subscribe();
            questions.mark_changed();
            application.spawn(async move {
                while questions.changed().await.is_ok() {
                    lit.0.answers.send_replace(());
                }
            });
        }
    }

    fn light(&self, runtime: Id) -> Option<Lit> {
        let mut runtimes = self.beacons.runtimes.lock();
        if runtime == self.own || runtimes.contains(&runtime) || self.beacons.first_is_lit.load(Relaxed) {
            return None;
        }
        runtimes.push(runtime);
        self.beacons.first_is_lit.store(!self.has_had_one.swap(true, Relaxed), Relaxed);
        Some(Lit(self.beacons.clone(), runtime))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc;
    use tokio::runtime::{Builder, Runtime};

    const HANG: Duration = Duration::from_millis(100);
    const NEVER: Duration = Duration::from_secs(60);

    fn caller(watchdog: &Watchdog) -> Runtime {
        let runtime = Builder::new_current_thread().build().unwrap();
        runtime.block_on(async { watchdog.watch() });
        runtime
    }

    /// Its first runtime has shut down.
    fn orphan() -> (Watchdog, Threads, mpsc::Receiver<bool>) {
        let threads = Builder::new_current_thread().build().unwrap().block_on(Threads::start()).unwrap();
        let (report, reports) = mpsc::channel();
        let watchdog = Watchdog::new(HANG, &threads, move |hangs| _ = report.send(hangs));
        drop(caller(&watchdog));
        (watchdog, threads, reports)
    }

    #[test]
    fn a_runtime_that_has_called_once_and_is_idle_does_not_speak_for_a_healthy_one() {
        let (watchdog, _threads, reports) = orphan();
        let _idle = caller(&watchdog);
        assert_eq!(reports.recv_timeout(NEVER), Ok(true));
        let healthy = Builder::new_multi_thread().worker_threads(1).build().unwrap();
        healthy.block_on(async { watchdog.watch() });
        assert_eq!(reports.recv_timeout(NEVER), Ok(false));
    }

    #[test]
    fn a_call_from_the_clients_own_thread_hides_no_hang() {
        let (watchdog, threads, reports) = orphan();
        threads.work.block_on(async { watchdog.watch() });
        let _hung = caller(&watchdog);
        assert_eq!(reports.recv_timeout(NEVER), Ok(true));
    }
}
