//! Where a client's tasks run, and how they know that its application does.
//!
//! Invariant: a renewal waits behind none of the application's tasks, and a lease counts from no later than a moment
//! after the application's runtime last ran one.
//!
//! All the clients of a process share two runtimes of their own. Each leaves one task on the application's, its *beacon*.
//! That may wait in a run queue for longer than a lease. So a *lookout* reads the time that the runtime's workers have been
//! busy, which they publish every few dozen tasks, and not while they hang in one.

use crate::driver::{Driver, State};
use crate::{Error, Result};
use leasehold_coordinator::{Micros, SIGN_OF_LIFE};
use std::cell::RefCell;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Weak};
use std::task::{Context, Wake};
use std::time::Duration;
use tokio::runtime::{Builder, Handle, Id, Runtime};
use tokio_util::task::AbortOnDropHandle;

#[derive(Clone)]
pub(crate) struct Runtimes {
    pub work: Handle,
    /// For the heartbeats' connections and the lookouts. None of its tasks may step a coordinator, or wait for one.
    pub pulse: Handle,
}

pub(crate) fn shared() -> Result<Runtimes> {
    static RUNTIMES: LazyLock<std::io::Result<[Runtime; 2]>> = LazyLock::new(|| {
        let work = Builder::new_multi_thread().thread_name("leasehold").enable_all().build()?;
        Ok([work, Builder::new_multi_thread().worker_threads(1).thread_name("leasehold-pulse").enable_all().build()?])
    });
    let both = RUNTIMES.as_ref().map_err(|error| Error::Unavailable(format!("cannot start its threads: {error}")))?;
    let [work, pulse] = both.each_ref().map(|runtime| runtime.handle().clone());
    Ok(Runtimes { work, pulse })
}

#[derive(Default)]
pub(crate) struct Beacon {
    is_lit: Arc<AtomicBool>,
}

/// Goes with the beacon's task, also when its runtime shuts down.
struct Lit(Arc<AtomicBool>);

impl Drop for Lit {
    fn drop(&mut self) {
        self.0.store(false, Relaxed);
    }
}

impl Beacon {
    /// Starts it on the caller's runtime, unless it runs on one.
    pub fn light(&self, drivers: &[Arc<Driver>]) {
        if !self.is_lit.load(Relaxed)
            && let Ok(application) = Handle::try_current()
            && !self.is_lit.swap(true, Relaxed)
        {
            let id = Some(application.id());
            drivers.iter().for_each(|driver| driver.post_urgent(move |state, _| state.application = id));
            let (own, drivers) = (&drivers[0].pulse, Vec::from_iter(drivers.iter().map(Arc::downgrade)));
            let signal = move |ago| {
                let sign = move |state: &mut State, now| state.coordinator.application_runs(now, ago);
                drivers.iter().filter_map(Weak::upgrade).inspect(|driver| driver.post_urgent(sign)).count() > 0
            };
            shine(Lit(self.is_lit.clone()), &application, own, signal);
        }
    }
}

/// The wake-up of a task that has yielded. A worker puts that off until it is next between tasks and looks for I/O, and any
/// other thread does not.
struct Yield {
    is_over: AtomicBool,
}

impl Wake for Yield {
    fn wake(self: Arc<Self>) {
        self.is_over.store(true, Relaxed);
    }
}

impl Yield {
    fn begin() -> Arc<Yield> {
        let begun = Arc::new(Yield { is_over: false.into() });
        _ = pin!(tokio::task::yield_now()).poll(&mut Context::from_waker(&begun.clone().into()));
        begun
    }
}

/// The runtime whose worker the caller is. A blocking task has none: it goes on while all the others hang.
///
/// `worker_index` would not do: it names one within `block_in_place` too, once that calls `block_on`.
pub(crate) fn worked_for() -> Option<Id> {
    let runtime = Handle::try_current().ok()?;
    (!Yield::begin().is_over.load(Relaxed)).then(|| runtime.id())
}

/// Counts a call, and returns whether this worker has made so many without a break that it hangs in a loop of them.
pub(crate) fn is_spinning() -> bool {
    const CALLS: u32 = 1_000;
    thread_local! {
        /// The calls since the last [`Yield`] was over. The next begins after [`CALLS`], since it costs the worker a poll for I/O.
        static STREAK: RefCell<(u32, Option<Arc<Yield>>)> = const { RefCell::new((0, None)) };
    }
    let count = |streak: &RefCell<(u32, Option<Arc<Yield>>)>| {
        let (calls, begun) = &mut *streak.borrow_mut();
        let is_over = begun.take_if(|it| it.is_over.load(Relaxed)).is_some();
        *calls = if is_over { 0 } else { calls.saturating_add(1) };
        if *calls == CALLS {
            *begun = Some(Yield::begin());
        }
        *calls > 2 * CALLS
    };
    // A thread that is ending may still drop a transaction.
    STREAK.try_with(count).unwrap_or(false)
}

/// Calls `signal` with the age of each sign that the application runs, until that returns false.
fn shine(lit: Lit, application: &Handle, own: &Handle, signal: impl Fn(Micros) -> bool + Clone + Send + 'static) {
    let pause = || tokio::time::sleep(Duration::from_micros(SIGN_OF_LIFE));
    let (metrics, on_progress) = (application.metrics(), signal.clone());
    let busy = move || (0..metrics.num_workers()).map(|it| metrics.worker_total_busy_duration(it)).sum::<Duration>();
    let lookout = AbortOnDropHandle::new(own.spawn(async move {
        let mut seen = busy();
        loop {
            pause().await;
            if std::mem::replace(&mut seen, busy()) != seen {
                on_progress(SIGN_OF_LIFE);
            }
        }
    }));
    signal(0);
    application.spawn(async move {
        let _ends_with_it = (lit, lookout);
        while signal(0) {
            pause().await;
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::AtomicUsize;

    #[tokio::test]
    async fn a_blocking_task_is_no_sign_of_life() {
        assert_eq!(tokio::spawn(async { worked_for() }).await.unwrap(), Some(Handle::current().id()));
        assert_eq!(tokio::task::spawn_blocking(worked_for).await.unwrap(), None);
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn a_worker_that_has_turned_to_blocking_is_no_sign_of_life() {
        let blocking = || [worked_for(), Handle::current().block_on(async { worked_for() })];
        let task = tokio::spawn(async move { (worked_for(), tokio::task::block_in_place(blocking)) });
        assert_eq!(task.await.unwrap(), (Some(Handle::current().id()), [None; 2]));
    }

    /// An open bug: journal/busy-runtime.md.
    #[test]
    #[should_panic(expected = "it counts as hung")]
    fn a_runtime_that_works_through_a_few_long_tasks_gives_signs_of_life() {
        let (application, signs) =
            (Builder::new_current_thread().enable_all().build().unwrap(), Arc::new(AtomicUsize::new(0)));
        (0..20).for_each(|_| drop(application.spawn(async { std::thread::sleep(Duration::from_millis(30)) })));
        let counted = signs.clone();
        let last = application.spawn(async move { signs.load(Relaxed) });
        let signal = move |_| counted.fetch_add(1, Relaxed) < usize::MAX;
        shine(Lit(Arc::default()), application.handle(), &shared().unwrap().pulse, signal);
        assert!(application.block_on(last).unwrap() > 1, "it counts as hung");
    }

    /// The beacon gets no turn before the last of the tasks, which take up to 40 s.
    #[test]
    fn a_runtime_that_works_through_a_long_queue_gives_signs_of_life() {
        let one_worker = Builder::new_multi_thread().worker_threads(1).enable_all().build();
        for application in [Builder::new_current_thread().enable_all().build(), one_worker].map(|built| built.unwrap())
        {
            let signs = Arc::new(AtomicUsize::new(0));
            let counted = signs.clone();
            let signal = move |_| counted.fetch_add(1, Relaxed) < usize::MAX;
            let tasks = (0..4_000).map(|_| {
                let signs = signs.clone();
                async move {
                    let has_signs = signs.load(Relaxed) > 4;
                    std::thread::sleep(Duration::from_millis(if has_signs { 0 } else { 10 }));
                    has_signs
                }
            });
            let tasks: Vec<_> = tasks.map(|task| application.spawn(task)).collect();
            shine(Lit(Arc::default()), application.handle(), &shared().unwrap().pulse, signal);
            assert!(application.block_on(tasks.into_iter().nth(3_500).unwrap()).unwrap());
        }
    }
}
