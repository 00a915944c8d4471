//! Where a client's tasks run, and how they know that its application does.
//!
//! Invariant: a renewal waits behind none of the application's tasks, and a lease counts from no later than a moment
//! after the application's runtime last ran one.
//!
//! All the clients of a process share two runtimes of their own. Each leaves one task on the application's, its *beacon*.
//! That may wait in a run queue for longer than a lease. So a [`Lookout`] reads those of the runtime's figures that only a
//! worker between two tasks can change.

use crate::driver::{Driver, State, micros};
use crate::{Error, Result};
use leasehold_coordinator::{Micros, SIGN_OF_LIFE};
use parking_lot::Mutex;
use std::cell::RefCell;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Weak};
use std::task::{Context, Wake};
use std::time::{Duration, Instant};
use tokio::runtime::{Builder, Handle, Id, Runtime};
use tokio::task;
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

/// The calls that one task has made on this thread, with no other's between them.
struct Streak {
    task: Option<task::Id>,
    since: Instant,
    calls: u32,
    /// While it lasts, there has been no break since before `since`.
    begun: Option<Arc<Yield>>,
    last_call: Instant,
    /// When lookouts were last told that the task had changed.
    told_at: Instant,
}

impl Streak {
    /// A [`Yield`] begins no sooner, since it costs the worker a poll for I/O.
    const UNWATCHED: Duration = Duration::from_millis(10);

    /// Counts a call, and returns whether the task hangs in a loop of them.
    fn count(&mut self, task: Option<task::Id>, now: Instant) -> bool {
        self.begun.take_if(|it| it.is_over.load(Relaxed));
        let last_call = std::mem::replace(&mut self.last_call, now);
        if std::mem::replace(&mut self.task, task) != task {
            (self.since, self.calls) = (now, 0);
            if now > self.told_at + Self::UNWATCHED {
                self.told_at = now;
                Lookout::tell_of_turn(last_call);
            }
        } else if self.begun.is_none() && now > self.since + Self::UNWATCHED {
            (self.since, self.calls, self.begun) = (now, 0, Some(Yield::begin()));
        }
        self.calls = self.calls.saturating_add(1);
        // On a starved machine even a few calls take long.
        self.begun.is_some() && (self.calls > 2_000 || self.calls > 16 && now > self.since + 5 * Self::UNWATCHED)
    }
}

/// Counts a call, and returns whether this worker has been making them without a break for so long that it hangs.
pub(crate) fn is_spinning() -> bool {
    thread_local! {
        static STREAK: RefCell<Streak> = {
            let now = Instant::now();
            RefCell::new(Streak { task: task::try_id(), since: now, calls: 0, begun: None, last_call: now, told_at: now })
        };
    }
    // A thread that is ending may still drop a transaction.
    STREAK.try_with(|streak| streak.borrow_mut().count(task::try_id(), Instant::now())).unwrap_or(false)
}

#[derive(Clone, Copy)]
struct Figures {
    /// Workers publish it only every few dozen tasks.
    busy: Duration,
    tasks: usize,
    /// In the queue that the workers share.
    queued: usize,
}

impl Figures {
    fn of(runtime: &Handle) -> Figures {
        let metrics = runtime.metrics();
        let busy = (0..metrics.num_workers()).map(|it| metrics.worker_total_busy_duration(it)).sum();
        Figures { busy, tasks: metrics.num_alive_tasks(), queued: metrics.global_queue_depth() }
    }
}

/// Sees from outside that a runtime goes from one task to another: it is busy for longer, or a task has ended, or has left
/// the shared queue. Workers turn to that queue however long their own are, so it keeps an empty task there.
/// It is also told when one task calls a client after another.
struct Lookout {
    runtime: Handle,
    seen: Figures,
    /// The busy time stands still.
    is_in_doubt: bool,
    /// Whether the empty task has run.
    bait: Option<Arc<AtomicBool>>,
    turned: Arc<Turned>,
}

/// A worker has begun a task since then.
type Turned = Mutex<Option<Instant>>;

static LOOKOUTS: Mutex<Vec<(Id, Weak<Turned>)>> = Mutex::new(Vec::new());

impl Lookout {
    /// The caller's task has begun its turn after `since`.
    fn tell_of_turn(since: Instant) {
        let Some(runtime) = worked_for() else { return };
        for turned in LOOKOUTS.lock().iter().filter(|(id, _)| *id == runtime).filter_map(|(_, it)| it.upgrade()) {
            let mut turned = turned.lock();
            *turned = turned.max(Some(since));
        }
    }

    fn new(runtime: &Handle) -> Lookout {
        let (turned, mut all) = (Arc::default(), LOOKOUTS.lock());
        all.retain(|(_, turned)| turned.strong_count() > 0);
        all.push((runtime.id(), Arc::downgrade(&turned)));
        Lookout { runtime: runtime.clone(), seen: Figures::of(runtime), is_in_doubt: false, bait: None, turned }
    }

    /// Until the next look. It is short while the counts matter, or new tasks would hide those that go.
    fn pause(&self) -> Micros {
        if self.is_in_doubt { SIGN_OF_LIFE / 10 } else { SIGN_OF_LIFE }
    }

    /// The age of a new sign of life. One in the figures is as old as the last look.
    fn look(&mut self) -> Option<Micros> {
        let (age, last, now) = (self.pause(), self.seen, Figures::of(&self.runtime));
        (self.seen, self.is_in_doubt) = (now, now.busy == last.busy);
        let is_taken = self.bait.as_ref().is_some_and(|has_run| has_run.load(Relaxed));
        let has_moved = !self.is_in_doubt || now.tasks < last.tasks || now.queued < last.queued || is_taken;
        self.bait.take_if(|_| has_moved);
        if self.is_in_doubt && now.queued == 0 && self.bait.is_none() {
            let has_run = self.bait.insert(Arc::default());
            let same = has_run.clone();
            self.runtime.spawn(async move { same.store(true, Relaxed) });
            // A runtime that is shutting down has dropped it, or has not queued it.
            self.seen.tasks += Arc::strong_count(has_run) - 1;
            self.seen.queued = self.runtime.metrics().global_queue_depth();
        }
        let turned = self.turned.lock().take().map(|since| micros(since.elapsed()));
        has_moved.then_some(age).or(turned)
    }
}

/// Calls `signal` with the age of each sign that the application runs, until that returns false.
fn shine(lit: Lit, application: &Handle, own: &Handle, signal: impl Fn(Micros) -> bool + Clone + Send + 'static) {
    let pause = |micros| tokio::time::sleep(Duration::from_micros(micros));
    let (mut lookout, on_progress) = (Lookout::new(application), signal.clone());
    let lookout = AbortOnDropHandle::new(own.spawn(async move {
        loop {
            pause(lookout.pause()).await;
            lookout.look().map(&on_progress);
        }
    }));
    signal(0);
    application.spawn(async move {
        let _ends_with_it = (lit, lookout);
        while signal(0) {
            pause(SIGN_OF_LIFE).await;
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::AtomicUsize;
    use tokio::task::JoinSet;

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

    fn with_one_worker() -> [Runtime; 2] {
        [Builder::new_current_thread(), Builder::new_multi_thread()]
            .map(|mut it| it.worker_threads(1).enable_all().build().unwrap())
    }

    /// Each task but the first blocks until there has been a sign since the one before it.
    #[test]
    fn a_runtime_that_works_through_a_few_long_tasks_gives_signs_of_life() {
        for application in with_one_worker() {
            let (sign, signs) = std::sync::mpsc::channel();
            let (signs, (start, started)) = (Arc::new(Mutex::new(signs)), std::sync::mpsc::channel::<()>());
            application.spawn(async move { started.recv() });
            let tasks = std::iter::repeat_n(signs.clone(), 20).map(|signs| async move {
                signs.lock().recv_timeout(Duration::from_secs(60)).expect("it counts as hung");
            });
            let tasks = Vec::from_iter(tasks.map(|task| application.spawn(task)));
            shine(Lit(Arc::default()), application.handle(), &shared().unwrap().pulse, move |_| sign.send(()).is_ok());
            drop(start);
            tasks.into_iter().for_each(|task| application.block_on(task).unwrap());
        }
    }

    /// The most turns in a row in which a lookout sees no sign, of tasks that wait in their worker's own queue.
    fn most_turns_unseen(application: Runtime, turns: usize, skipped: usize) -> usize {
        let seen = Arc::new(Mutex::new((Lookout::new(application.handle()), Vec::new())));
        let task = move |seen: Arc<Mutex<(Lookout, Vec<bool>)>>| async move {
            for turn in 0..turns {
                std::thread::sleep(Duration::from_millis(1));
                let look = || {
                    let (lookout, signs) = &mut *seen.lock();
                    signs.push(lookout.look().is_some());
                };
                std::thread::scope(|scope| drop(scope.spawn(look)));
                if turn + 1 < turns {
                    tokio::task::yield_now().await;
                }
            }
        };
        let tasks = std::iter::repeat_n(seen.clone(), 100).map(task);
        application.block_on(application.spawn(async { JoinSet::from_iter(tasks).join_all().await })).unwrap();
        let signs = &seen.lock().1[skipped..];
        signs.split(|&sign| sign).map(<[_]>::len).max().unwrap()
    }

    #[test]
    fn each_task_that_ends_is_a_sign_of_life() {
        with_one_worker().into_iter().for_each(|application| assert!(most_turns_unseen(application, 1, 0) <= 2));
    }

    #[test]
    fn workers_that_keep_running_long_tasks_give_a_sign_of_life_every_few_turns() {
        let [_, application] = with_one_worker();
        assert!(most_turns_unseen(application, 5, 200) <= 4);
    }

    #[test]
    fn a_call_after_another_tasks_is_a_sign_of_life_as_old_as_that() {
        for application in with_one_worker() {
            let (lookout, turn) = (Arc::new(Mutex::new(Lookout::new(application.handle()))), 2 * Streak::UNWATCHED);
            let task = move |lookout: Arc<Mutex<Lookout>>| async move {
                // What the figures show of this turn.
                _ = [(); 2].map(|()| lookout.lock().look());
                let call = || {
                    std::thread::sleep(turn);
                    is_spinning();
                    lookout.lock().look()
                };
                [call(), call()]
            };
            let tasks = std::iter::repeat_n(lookout, 5).map(task);
            let signs = application.block_on(application.spawn(async { JoinSet::from_iter(tasks).join_all().await }));
            let signs = signs.unwrap();
            assert!(signs.iter().filter(|[first, _]| first.is_some_and(|age| age >= micros(turn))).count() >= 4);
            assert!(signs.iter().all(|[_, second]| second.is_none()), "a task's own calls show nothing");
        }
    }

    /// An open bug: journal/busy-runtime.md.
    #[test]
    #[should_panic(expected = "it counts as hung")]
    fn long_tasks_that_only_yield_give_signs_of_life_from_their_first_turn() {
        let most = with_one_worker().map(|application| most_turns_unseen(application, 3, 0));
        assert!(most.iter().all(|&turns| turns <= 4), "it counts as hung");
    }

    /// With the coordinator's `a_hung_applications_lease_counts_from_at_most_300_ms_after_its_last_sign_of_life`.
    #[test]
    fn no_sign_of_life_is_dated_after_a_runtime_has_hung() {
        for application in with_one_worker() {
            let (handle, mut lookout) = (application.handle().clone(), Lookout::new(application.handle()));
            let ((hang, hangs), (release, released)) = (std::sync::mpsc::channel(), std::sync::mpsc::channel::<()>());
            let sleepers = Vec::from_iter((0..10).map(|_| handle.spawn(std::future::pending::<()>())));
            let hung = handle.spawn(async move { (hang.send(()), released.recv()) });
            let thread = std::thread::spawn(move || application.block_on(hung));
            hangs.recv().unwrap();
            let since_last_look = lookout.pause();
            assert!(lookout.look().is_none_or(|age| age >= since_last_look));
            for sleeper in sleepers {
                assert_eq!(lookout.look(), None);
                sleeper.abort();
                handle.spawn(async {});
                handle.block_on(handle.spawn_blocking(|| {})).unwrap();
            }
            assert_eq!(lookout.look(), None);
            drop(release);
            _ = thread.join().unwrap();
        }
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
