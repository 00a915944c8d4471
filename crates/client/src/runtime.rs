//! Where a client's tasks run, and how they know that its application does.
//!
//! Invariant: a renewal waits behind none of the application's tasks, and a lease counts from no later than a moment
//! after the application's runtime last ran one.
//!
//! All the clients of a process share a runtime of their own. Each leaves one task on the application's, its *beacon*.
//! That may wait in a run queue for longer than a lease. So a *lookout* reads the time that the runtime's workers have been
//! busy, which they publish every few dozen tasks, and not while they hang in one.

use crate::driver::Driver;
use crate::{Error, Result};
use leasehold_coordinator::SIGN_OF_LIFE;
use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;
use tokio::runtime::{Builder, Handle, Id, Runtime};
use tokio_util::task::AbortOnDropHandle;

pub(crate) fn shared() -> Result<Handle> {
    static RUNTIME: LazyLock<std::io::Result<Runtime>> =
        LazyLock::new(|| Builder::new_multi_thread().thread_name("leasehold").enable_all().build());
    let runtime = RUNTIME.as_ref().map_err(|error| Error::Unavailable(format!("cannot start its threads: {error}")))?;
    Ok(runtime.handle().clone())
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
            let (own, drivers) = (&drivers[0].runtime, Vec::from_iter(drivers.iter().map(Arc::downgrade)));
            let signal = move || drivers.iter().filter_map(Weak::upgrade).inspect(signal).count() > 0;
            shine(Lit(self.is_lit.clone()), &application, own, signal);
        }
    }
}

thread_local! {
    /// The runtime whose beacon has run on this thread.
    static WORKS_FOR: Cell<Option<Id>> = const { Cell::new(None) };
}

/// Whether the caller is known to be one of its tasks. A blocking one does not count: it goes on while all others hang.
pub(crate) fn is_on_worker_of(runtime: Id) -> bool {
    WORKS_FOR.get() == Some(runtime) && Handle::try_current().is_ok_and(|current| current.id() == runtime)
}

fn signal(driver: &Arc<Driver>) {
    driver.post_urgent(|state, now| state.coordinator.application_runs(now));
}

/// Calls `signal` while the application runs, until that returns false.
fn shine(lit: Lit, application: &Handle, own: &Handle, signal: impl Fn() -> bool + Clone + Send + 'static) {
    let pause = || tokio::time::sleep(Duration::from_micros(SIGN_OF_LIFE));
    let (metrics, on_progress) = (application.metrics(), signal.clone());
    let busy = move || (0..metrics.num_workers()).map(|it| metrics.worker_total_busy_duration(it)).sum::<Duration>();
    let lookout = AbortOnDropHandle::new(own.spawn(async move {
        let mut seen = busy();
        loop {
            pause().await;
            if std::mem::replace(&mut seen, busy()) != seen {
                on_progress();
            }
        }
    }));
    signal();
    application.spawn(async move {
        let _ends_with_it = (lit, lookout);
        while signal() {
            WORKS_FOR.set(Some(Handle::current().id()));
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
        let application = Handle::current();
        shine(Lit(Arc::default()), &application, &shared().unwrap(), || true);
        let id = application.id();
        assert!(tokio::spawn(async move { is_on_worker_of(id) }).await.unwrap());
        assert!(!tokio::task::spawn_blocking(move || is_on_worker_of(id)).await.unwrap());
    }

    /// An open bug: journal/starved-coordinators.md.
    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    #[should_panic(expected = "it still counts as a worker")]
    async fn a_worker_that_has_turned_to_blocking_is_no_sign_of_life() {
        let application = Handle::current();
        shine(Lit(Arc::default()), &application, &shared().unwrap(), || true);
        let id = application.id();
        let counts = tokio::spawn(async move {
            while !is_on_worker_of(id) {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            tokio::task::block_in_place(|| is_on_worker_of(id))
        });
        assert!(!counts.await.unwrap(), "it still counts as a worker");
    }

    /// The beacon gets no turn before the last of the tasks, which take up to 40 s.
    #[test]
    fn a_runtime_that_works_through_a_long_queue_gives_signs_of_life() {
        let one_worker = Builder::new_multi_thread().worker_threads(1).enable_all().build();
        for application in [Builder::new_current_thread().enable_all().build(), one_worker].map(|built| built.unwrap())
        {
            let signs = Arc::new(AtomicUsize::new(0));
            let counted = signs.clone();
            let signal = move || counted.fetch_add(1, Relaxed) < usize::MAX;
            let tasks = (0..4_000).map(|_| {
                let signs = signs.clone();
                async move {
                    let has_signs = signs.load(Relaxed) > 4;
                    std::thread::sleep(Duration::from_millis(if has_signs { 0 } else { 10 }));
                    has_signs
                }
            });
            let tasks: Vec<_> = tasks.map(|task| application.spawn(task)).collect();
            shine(Lit(Arc::default()), application.handle(), &shared().unwrap(), signal);
            assert!(application.block_on(tasks.into_iter().nth(3_500).unwrap()).unwrap());
        }
    }
}
