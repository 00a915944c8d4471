//! Notices that a runtime of the application's has hung.
//!
//! Invariant: it counts as hung only while no task that was woken for this has run for the whole `hang_timeout`.
//!
//! Such a task is a *beacon*. It needs neither timers nor I/O, so any runtime can have one. The runtime that connects gets
//! one, and so does each that calls.

use crate::runtime::Threads;
use leasehold_coordinator::{RuntimeId, RuntimeState};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::{Handle, Id};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

/// The longest pause between two questions to a beacon.
const PACE: Duration = Duration::from_secs(1);

pub(crate) struct Watchdog {
    hang_timeout: Duration,
    threads: Threads,
    report: Arc<dyn Fn(RuntimeId, RuntimeState) + Send + Sync>,
    /// Most calls come from this one, and take no lock.
    connecting: Option<(Id, Beacon)>,
    others: Mutex<Others>,
}

#[derive(Default)]
struct Others {
    beacons: FxHashMap<Id, Beacon>,
    last_number: u64,
}

struct Beacon {
    runtime: RuntimeId,
    /// Closed once the runtime has shut down, after which tokio may give another its id.
    questions: mpsc::UnboundedSender<oneshot::Sender<()>>,
    asking: AbortOnDropHandle<()>,
}

impl Watchdog {
    /// `report` is told of each runtime's state, at first and whenever that changes.
    pub fn new(
        hang_timeout: Duration,
        threads: Threads,
        report: impl Fn(RuntimeId, RuntimeState) + Send + Sync + 'static,
    ) -> Watchdog {
        let (report, others) = (Arc::new(report), Mutex::default());
        let mut watchdog = Watchdog { hang_timeout, threads, report, connecting: None, others };
        watchdog.connecting =
            Handle::try_current().ok().map(|it| (it.id(), watchdog.light(&it, RuntimeId::CONNECTING)));
        watchdog
    }

    /// Watches the caller's runtime, if it has one. The client's own makes calls too, and says nothing of the application.
    pub fn watch(&self) -> Option<RuntimeId> {
        let application = Handle::try_current().ok().filter(|it| it.id() != self.threads.work.id())?;
        let lit = |beacon: &Beacon| (!beacon.questions.is_closed()).then_some(beacon.runtime);
        let connecting = self.connecting.as_ref().filter(|(id, _)| *id == application.id());
        connecting.and_then(|(_, beacon)| lit(beacon)).or_else(|| {
            let Others { beacons, last_number } = &mut *self.others.lock();
            beacons.get(&application.id()).and_then(lit).or_else(|| {
                *last_number += 1;
                beacons.retain(|_, beacon| !beacon.asking.is_finished());
                beacons.insert(application.id(), self.light(&application, RuntimeId(*last_number)));
                Some(RuntimeId(*last_number))
            })
        })
    }

    fn light(&self, application: &Handle, runtime: RuntimeId) -> Beacon {
        let (questions, mut asked) = mpsc::unbounded_channel::<oneshot::Sender<()>>();
        application.spawn(async move {
            while let Some(question) = asked.recv().await {
                _ = question.send(());
            }
        });
        let (ask, report, hang_timeout) = (questions.clone(), self.report.clone(), self.hang_timeout);
        report(runtime, RuntimeState::Runs);
        let asking = self.threads.pulse.spawn(async move {
            while timeout(PACE.min(hang_timeout / 10), ask.closed()).await.is_err() {
                let (question, mut answer) = oneshot::channel();
                _ = ask.send(question);
                if timeout(hang_timeout, &mut answer).await.is_err() {
                    tracing::warn!(
                        "a runtime has run no task for {hang_timeout:?}, so its transactions' leases run out"
                    );
                    report(runtime, RuntimeState::Hangs);
                    if answer.await.is_ok() {
                        report(runtime, RuntimeState::Runs);
                    }
                }
            }
            report(runtime, RuntimeState::ShutDown);
        });
        Beacon { runtime, questions, asking: AbortOnDropHandle::new(asking) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use RuntimeState::*;
    use std::sync::mpsc;
    use tokio::runtime::Builder;

    const NEVER: Duration = Duration::from_secs(60);

    /// It was connected on no runtime.
    fn watchdog() -> (Watchdog, mpsc::Receiver<(RuntimeId, RuntimeState)>) {
        let threads = Builder::new_current_thread().build().unwrap().block_on(Threads::start()).unwrap();
        let (report, reports) = mpsc::channel();
        (Watchdog::new(Duration::from_millis(100), threads, move |id, state| _ = report.send((id, state))), reports)
    }

    #[test]
    fn each_runtime_is_reported_by_itself_until_it_shuts_down() {
        let (watchdog, reports) = watchdog();
        for number in [1, 2].map(RuntimeId) {
            let idle = Builder::new_current_thread().build().unwrap();
            assert_eq!(idle.block_on(async { [watchdog.watch(), watchdog.watch()] }), [Some(number); 2]);
            let next = || reports.recv_timeout(NEVER).unwrap();
            assert_eq!([next(), next()], [(number, Runs), (number, Hangs)]);
            drop(idle);
            assert_eq!(next(), (number, ShutDown));
        }
    }

    #[test]
    fn a_call_from_the_clients_own_thread_hides_no_hang() {
        let (watchdog, _reports) = watchdog();
        assert_eq!(watchdog.threads.work.block_on(async { watchdog.watch() }), None);
    }
}
