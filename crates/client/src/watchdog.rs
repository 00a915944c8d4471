//! Notices that a runtime of the application's has hung.
//!
//! Invariant: it counts as hung only while, for the whole `hang_timeout`, a task that was woken for this has not run, and
//! tokio's figures have shown no other task's turn.
//!
//! Such a task is a *beacon*. It needs neither timers nor I/O, so any runtime can have one. The runtime that connects gets
//! one, and so does each that calls. Neither sign is enough alone: a beacon waits behind every task in the runtime's queue,
//! and a few long tasks that only yield change no figure.

use crate::runtime::Threads;
use leasehold_coordinator::{RuntimeId, RuntimeState};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::{Handle, Id};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout};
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
        let (ask, report, hang_timeout) = (questions.clone(), self.report.clone(), self.hang_timeout);
        let (application, pace) = (application.clone(), PACE.min(hang_timeout / 10));
        report(runtime, RuntimeState::Runs);
        let asking = self.threads.pulse.spawn(async move {
            // A task that a worker spawns can stay in a slot of that worker's, where no other takes it.
            application.spawn(async move {
                while let Some(question) = asked.recv().await {
                    _ = question.send(());
                }
            });
            let mut hangs = false;
            let mut note_silence = |silence: Duration| {
                if hangs != (silence >= hang_timeout) {
                    hangs = !hangs;
                    if hangs {
                        tracing::warn!(
                            "a runtime has run no task for {hang_timeout:?}, so its transactions' leases run out"
                        );
                    }
                    report(runtime, if hangs { RuntimeState::Hangs } else { RuntimeState::Runs });
                }
            };
            while timeout(pace, ask.closed()).await.is_err() {
                let (question, mut answer) = oneshot::channel();
                _ = ask.send(question);
                let mut progress = Progress::of(&application);
                loop {
                    match timeout(pace, &mut answer).await {
                        Ok(answer) => break answer.into_iter().for_each(|()| note_silence(Duration::ZERO)),
                        Err(_) => note_silence(progress.silence(&application)),
                    }
                }
            }
            report(runtime, RuntimeState::ShutDown);
        });
        Beacon { runtime, questions, asking: AbortOnDropHandle::new(asking) }
    }
}

/// Those of tokio's figures that only a worker between two tasks can lower, or raise.
struct Progress {
    queued: usize,
    alive: usize,
    busy: Duration,
    made_at: Instant,
}

impl Progress {
    fn of(runtime: &Handle) -> Progress {
        let metrics = runtime.metrics();
        #[cfg(target_has_atomic = "64")]
        let busy = (0..metrics.num_workers()).map(|worker| metrics.worker_total_busy_duration(worker)).sum();
        #[cfg(not(target_has_atomic = "64"))]
        let busy = Duration::ZERO;
        Progress {
            queued: metrics.global_queue_depth(),
            alive: metrics.num_alive_tasks(),
            busy,
            made_at: Instant::now(),
        }
    }

    /// Looks again, and says for how long they have shown none.
    fn silence(&mut self, runtime: &Handle) -> Duration {
        let now = Progress::of(runtime);
        let has_run = now.queued < self.queued || now.alive < self.alive || now.busy > self.busy;
        *self = Progress { made_at: if has_run { now.made_at } else { self.made_at }, ..now };
        self.made_at.elapsed()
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
    fn watchdog(hang_timeout: Duration) -> (Watchdog, mpsc::Receiver<(RuntimeId, RuntimeState)>) {
        let threads = Builder::new_current_thread().build().unwrap().block_on(Threads::start()).unwrap();
        let (report, reports) = mpsc::channel();
        (Watchdog::new(hang_timeout, threads, move |id, state| _ = report.send((id, state))), reports)
    }

    #[test]
    fn each_runtime_is_reported_by_itself_until_it_shuts_down() {
        let (watchdog, reports) = watchdog(Duration::from_millis(100));
        for number in [1, 2].map(RuntimeId) {
            let idle = Builder::new_current_thread().build().unwrap();
            assert_eq!(idle.block_on(async { [watchdog.watch(), watchdog.watch()] }), [Some(number); 2]);
            let next = || reports.recv_timeout(NEVER).unwrap();
            assert_eq!([next(), next()], [(number, Runs), (number, Hangs)]);
            drop(idle);
            assert_eq!(next(), (number, ShutDown));
        }
    }

    /// Once a runtime that never runs a task has been reported three times over, `runtime` must not have been.
    fn assert_no_hang_of(runtime: RuntimeId, watchdog: &Watchdog, reports: &mpsc::Receiver<(RuntimeId, RuntimeState)>) {
        for _ in 0..3 {
            let idle = Builder::new_current_thread().build().unwrap();
            let hang = (idle.block_on(async { watchdog.watch() }).unwrap(), Hangs);
            let mut earlier =
                std::iter::repeat_with(|| reports.recv_timeout(NEVER).unwrap()).take_while(|it| *it != hang);
            assert!(earlier.all(|it| it != (runtime, Hangs)), "it counts as hung");
        }
    }

    #[test]
    fn a_runtime_that_works_off_a_long_queue_does_not_hang() {
        let (watchdog, reports) = watchdog(Duration::from_secs(2));
        let busy = Builder::new_multi_thread().worker_threads(1).build().unwrap();
        (0..20_000).for_each(|_| drop(busy.spawn(async { std::thread::sleep(Duration::from_millis(10)) })));
        assert_no_hang_of(busy.block_on(async { watchdog.watch() }).unwrap(), &watchdog, &reports);
    }

    /// journal/bugs/busy-runtime-counts-as-hung.md. The fixed interval keeps the queue's length still while the test runs.
    #[test]
    #[should_panic(expected = "it counts as hung")]
    fn a_runtime_whose_long_queue_of_slow_tasks_never_shrinks_does_not_hang() {
        let (watchdog, reports) = watchdog(Duration::from_secs(1));
        let busy = Builder::new_multi_thread().worker_threads(1).global_queue_interval(61).build().unwrap();
        let test = Arc::new(());
        for test in std::iter::repeat_n(Arc::downgrade(&test), 1_000) {
            busy.spawn(async move {
                while test.strong_count() > 0 {
                    std::thread::sleep(Duration::from_millis(500));
                    tokio::task::yield_now().await;
                }
            });
        }
        assert_no_hang_of(busy.block_on(async { watchdog.watch() }).unwrap(), &watchdog, &reports);
    }

    #[test]
    fn a_task_that_calls_first_and_then_blocks_is_no_hang() {
        let (watchdog, reports) = watchdog(Duration::from_secs(2));
        let healthy = Builder::new_multi_thread().worker_threads(2).build().unwrap();
        let stuck = healthy.spawn(async move {
            let runtime = watchdog.watch().unwrap();
            std::thread::spawn(move || assert_no_hang_of(runtime, &watchdog, &reports)).join()
        });
        healthy.block_on(stuck).unwrap().unwrap();
    }

    #[test]
    fn a_call_from_the_clients_own_thread_hides_no_hang() {
        let (watchdog, _reports) = watchdog(Duration::from_millis(100));
        assert_eq!(watchdog.threads.work.block_on(async { watchdog.watch() }), None);
    }
}
