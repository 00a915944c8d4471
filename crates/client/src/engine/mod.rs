//! Runs a coordinator's inbox, timer and ordinary connections: on the application's runtime while that is prompt, and on the
//! client's own thread when it is not.
//!
//! Invariant: none of them waits for the application for longer than twice [`PATIENCE`].
//!
//! They are tasks of a small executor with an epoll of its own, so any thread can give them a *turn*. One task on each runtime
//! does that. The application's is always ready to. The other one, the *deputy*, listens only while the first has taken no
//! turn lately, so a call to a prompt application's client wakes no other thread.
//!
//! One step of a large transaction can make a turn long. The application then gets a break before the next, whoever takes
//! that, since it may be waiting for the thread or for the coordinator.
//!
//! While it is *batching*, the sockets wake nobody, and are read at each tick of the runtime's timer.

mod stream;

pub(crate) use stream::Stream;

use crate::runtime::{Process, Threads};
use mio::Events;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};
use stream::Sockets;
use tokio::io::{Interest, unix::AsyncFd};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

/// How often the deputy looks whether the application still takes turns.
const PATIENCE: Duration = Duration::from_millis(20);
/// No task begins later in a turn, so that the sockets and the application's own tasks get theirs.
const LONGEST_TURN: Duration = Duration::from_millis(2);
/// The length of that break on the application's runtime: more than the tasks between a timer and a socket.
const FREE_ROUNDS: usize = 8;
/// A turn that has no sign of an event looks for some all the same, unless another has within this time.
const RECHECK: Duration = Duration::from_micros(500);
/// Tokio rounds this up to its next millisecond.
const NEXT_TICK: Duration = Duration::from_micros(1);
/// Batching ends by itself after this many ticks without word that it is to go on.
const IDLE_BATCHES: u8 = 16;
const EVENTS_PER_TURN: usize = 256;

pub(crate) struct Engine {
    /// With when they were last looked for. Held for a whole turn.
    events: Mutex<(Events, Instant)>,
    /// For how many more ticks it batches.
    batches: AtomicU8,
    sockets: Mutex<Sockets>,
    queue: Mutex<Queue>,
    /// What the tasks spawn or time with tokio is on this runtime, which never hangs.
    own: Handle,
    process: Process,
}

#[derive(Default)]
struct Queue {
    ready: VecDeque<Arc<Task>>,
    /// The application's task and the deputy, while they wait for work.
    application: Option<Waker>,
    deputy: Option<Waker>,
    alarm: Option<(Instant, Waker)>,
    applications_turns: u64,
    is_turning: bool,
    is_closed: bool,
}

/// Who takes turns.
#[derive(Clone, Copy, PartialEq)]
enum Taker {
    Application,
    /// Until the application has taken more than this many.
    Deputy(u64),
}

impl Taker {
    async fn take_break(self) {
        if self != Taker::Application {
            return tokio::time::sleep(PATIENCE).await;
        }
        for _ in 0..FREE_ROUNDS {
            tokio::task::yield_now().await;
        }
    }
}

struct Turn {
    /// It has left nothing to do.
    is_done: bool,
    was_long: bool,
}

impl Queue {
    fn has_use_for(&self, taker: Taker) -> bool {
        !self.is_closed && [Taker::Application, Taker::Deputy(self.applications_turns)].contains(&taker)
    }

    fn takers(&mut self) -> impl Iterator<Item = Waker> + use<> {
        self.application.take().into_iter().chain(self.deputy.take())
    }
}

struct Task {
    future: Mutex<Option<Pin<Box<dyn Future<Output = ()> + Send>>>>,
    is_queued: AtomicBool,
    engine: Weak<Engine>,
}

impl Task {
    /// A panic ends the task, and not the turn.
    fn poll(self: Arc<Self>) {
        self.is_queued.store(false, SeqCst);
        let waker = Waker::from(self.clone());
        self.future.lock().take_if(|future| {
            let poll = AssertUnwindSafe(|| future.as_mut().poll(&mut Context::from_waker(&waker)));
            !matches!(catch_unwind(poll), Ok(Poll::Pending))
        });
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        let Some(engine) = self.engine.upgrade().filter(|_| !self.is_queued.swap(true, SeqCst)) else { return };
        let mut queue = engine.queue.lock();
        queue.ready.push_back(self);
        if !queue.is_turning {
            let takers = queue.takers();
            drop(queue);
            takers.for_each(Waker::wake);
        }
    }
}

struct CancelOnDrop(Arc<Task>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        let future = self.0.future.lock().take();
        drop(future);
    }
}

impl AsRawFd for Engine {
    fn as_raw_fd(&self) -> RawFd {
        self.sockets.lock().as_raw_fd()
    }
}

impl Engine {
    pub fn new(threads: &Threads) -> io::Result<Arc<Engine>> {
        Ok(Arc::new(Engine {
            events: Mutex::new((Events::with_capacity(EVENTS_PER_TURN), Instant::now())),
            batches: 0.into(),
            sockets: Mutex::new(Sockets::new()?),
            queue: Mutex::default(),
            own: threads.work.clone(),
            process: threads.process,
        }))
    }

    pub fn set_batching(&self, is_batching: bool) {
        self.batches.store(if is_batching { IDLE_BATCHES } else { 0 }, Relaxed);
    }

    /// No task gets another turn.
    pub fn close(&self) {
        let mut queue = self.queue.lock();
        queue.is_closed = true;
        let takers = queue.takers();
        drop(queue);
        takers.for_each(Waker::wake);
    }

    /// Runs `future` as one of its tasks. The caller must not be one.
    pub async fn run<T: Send + 'static>(self: &Arc<Self>, future: impl Future<Output = T> + Send + 'static) -> T {
        let (done, result) = oneshot::channel();
        // Tokio would put off the wake-up of a task that is out of budget, on a runtime that may then hang.
        let future = Box::pin(tokio::task::unconstrained(async move { _ = done.send(future.await) }));
        let task = Task { future: Mutex::new(Some(future)), is_queued: false.into(), engine: Arc::downgrade(self) };
        let task = CancelOnDrop(Arc::new(task));
        task.0.clone().wake();
        result.await.expect("an engine's task has panicked")
    }

    /// For the application's runtime. If that lacks I/O or timers, tokio ends this with a panic that says so, and the deputy
    /// takes every turn.
    pub async fn attend(self: Arc<Self>) {
        _ = self.take_turns(Taker::Application).await;
    }

    /// For the client's own runtime. Returns once the engine is closed.
    pub async fn deputize(self: &Arc<Self>) {
        loop {
            let Some(seen) = Some(self.queue.lock()).filter(|it| !it.is_closed).map(|it| it.applications_turns) else {
                return;
            };
            if seen > 0 {
                tokio::time::sleep(PATIENCE).await;
            }
            if let Err(error) = self.take_turns(Taker::Deputy(seen)).await {
                tracing::warn!(%error, "cannot wait for the client's sockets");
                tokio::time::sleep(PATIENCE).await;
            }
        }
    }

    async fn take_turns(self: &Arc<Self>, taker: Taker) -> io::Result<()> {
        if !self.queue.lock().has_use_for(taker) {
            return Ok(());
        }
        // It is sound, since an engine keeps its epoll open and never replaces it.
        #[allow(deprecated, reason = "its successor would make applications update tokio")]
        let listen = || AsyncFd::with_interest(self.clone(), Interest::READABLE);
        let (mut epoll, mut has_events) = (Some(listen()?), true);
        let (mut alarm, mut set_for) = (pin!(tokio::time::sleep(Duration::ZERO)), None);
        // A forked child must not touch its parent's connections.
        while !self.process.is_ancestor()
            && let Some(Turn { is_done, was_long }) = self.turn(taker, has_events)
        {
            if was_long {
                taker.take_break().await;
            }
            if !is_done {
                tokio::task::yield_now().await;
                has_events = true;
                continue;
            }
            // If it cannot listen again, it goes on by the timer.
            epoll = if self.batches.load(Relaxed) > 0 { None } else { epoll.or_else(|| listen().ok()) };
            let has_work = |cx: &mut Context| {
                let mut queue = self.queue.lock();
                if !queue.ready.is_empty() || !queue.has_use_for(taker) {
                    return true;
                }
                *(if taker == Taker::Application { &mut queue.application } else { &mut queue.deputy }) =
                    Some(cx.waker().clone());
                let due = queue.alarm.as_ref().map(|(at, _)| *at);
                drop(queue);
                let Some(epoll) = &epoll else {
                    if set_for.take().is_some() || alarm.is_elapsed() {
                        alarm.as_mut().reset(tokio::time::Instant::now() + NEXT_TICK);
                        _ = self.batches.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1));
                    }
                    return alarm.as_mut().poll(cx).is_ready();
                };
                if let Some(due) = due.filter(|&due| set_for.replace(due) != Some(due) || alarm.is_elapsed()) {
                    // The runtime's clock need not be the system's.
                    alarm.as_mut().reset(tokio::time::Instant::now() + due.saturating_duration_since(Instant::now()));
                }
                epoll.poll_read_ready(cx).is_ready() || due.is_some() && alarm.as_mut().poll(cx).is_ready()
            };
            suspend(has_work).await;
            // The next turn takes all that has happened until now.
            has_events = epoll.as_ref().map_or_else(|| alarm.is_elapsed(), take_readiness);
        }
        Ok(())
    }

    /// Returns `None` if `taker` is to take no more.
    fn turn(&self, taker: Taker, has_events: bool) -> Option<Turn> {
        // A wait for the other taker's turn counts as part of this one.
        let (began, mut events, _own) = (Instant::now(), self.events.lock(), self.own.enter());
        let mut queue = Some(self.queue.lock()).filter(|queue| queue.has_use_for(taker))?;
        queue.is_turning = true;
        queue.applications_turns += u64::from(taker == Taker::Application);
        // The deputy would go on waiting for events that this turn takes, and miss what it leaves.
        let deputy = queue.deputy.take().filter(|_| taker == Taker::Application);
        let alarm = queue.alarm.take_if(|(at, _)| *at <= began).map(|(_, task)| task);
        drop(queue);
        let ((events, looked_at), mut has_all_events) = (&mut *events, true);
        let looks = has_events || alarm.is_some() || began >= *looked_at + RECHECK;
        deputy.into_iter().chain(alarm).for_each(Waker::wake);
        if looks {
            (has_all_events, *looked_at) = (self.sockets.lock().wake_ready(events), began);
        }
        loop {
            let (mut queue, took) = (self.queue.lock(), began.elapsed());
            let Some(task) = queue.ready.pop_front_if(|_| took < LONGEST_TURN) else {
                let was_long = took > PATIENCE;
                // Or the deputy would take it for the application's absence, and fill the break.
                queue.applications_turns += u64::from(was_long && taker == Taker::Application);
                queue.is_turning = false;
                return Some(Turn { is_done: queue.ready.is_empty() && has_all_events, was_long });
            };
            drop(queue);
            task.poll();
        }
    }

    /// For one of its tasks only. A timer of tokio's would wake the client's own thread.
    pub async fn sleep(&self, time: Duration) {
        let at = Instant::now() + time;
        poll_fn(|cx| {
            if Instant::now() >= at {
                return Poll::Ready(());
            }
            self.queue.lock().alarm = Some((at, cx.waker().clone()));
            Poll::Pending
        })
        .await;
    }
}

fn take_readiness(epoll: &AsyncFd<Arc<Engine>>) -> bool {
    let mut was_ready = false;
    _ = epoll.try_io(Interest::READABLE, |_| {
        was_ready = true;
        Err::<(), _>(io::ErrorKind::WouldBlock.into())
    });
    was_ready
}

/// Lets other tasks run, until this one is woken. That is at once if it `has_work`.
async fn suspend(has_work: impl FnOnce(&mut Context) -> bool) {
    let mut has_work = Some(has_work);
    poll_fn(|cx| {
        let Some(has_work) = has_work.take() else { return Poll::Ready(()) };
        if has_work(cx) {
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    })
    .await;
}

/// Tokio's would leave an engine's task to be woken by a runtime that may hang first.
pub(crate) async fn yield_now() {
    suspend(|_| true).await;
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::thread::current;
    use tokio::io::ReadBuf;
    use tokio::runtime::{Builder, Runtime};
    use tokio::time::{sleep, timeout};

    /// With the application's runtime and its own, which run only while a test blocks on them.
    fn engine() -> (Arc<Engine>, Runtime, Runtime) {
        let [application, own] = [(); 2].map(|()| Builder::new_current_thread().enable_all().build().unwrap());
        let engine = Engine::new(&Threads::of(own.handle(), own.handle())).unwrap();
        application.spawn(engine.clone().attend());
        let same = engine.clone();
        own.spawn(async move { same.deputize().await });
        (engine, application, own)
    }

    fn finish<T>(runtime: &Runtime, work: impl Future<Output = T>) -> T {
        runtime.block_on(async { timeout(Duration::from_secs(30), work).await }).expect("nobody takes a turn")
    }

    #[test]
    fn the_deputy_finishes_what_the_application_began_with_an_event_that_only_it_saw() {
        let ((engine, application, own), listener) = (engine(), TcpListener::bind("127.0.0.1:0").unwrap());
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.set_nonblocking(true).unwrap();
        let (mut stream, (read, has_read)) = (Stream::new(&engine, socket).unwrap(), oneshot::channel());
        let same = engine.clone();
        let task = async move {
            poll_fn(|cx| stream.poll_read(cx, &mut ReadBuf::new(&mut [0]))).await.unwrap();
            read.send(()).unwrap();
            same.sleep(5 * PATIENCE).await;
        };
        let task = own.spawn(async move { engine.run(task).await });
        own.block_on(async { sleep(PATIENCE).await });
        listener.accept().unwrap().0.write_all(b"x").unwrap();
        finish(&application, has_read).unwrap();
        finish(&own, task).unwrap();
    }

    #[test]
    fn a_batching_engine_reads_by_its_timer_and_falls_quiet_once_nothing_comes() {
        let ((engine, application, _own), listener) = (engine(), TcpListener::bind("127.0.0.1:0").unwrap());
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.set_nonblocking(true).unwrap();
        let (mut stream, mut node) = (Stream::new(&engine, socket).unwrap(), listener.accept().unwrap().0);
        let turns = || engine.queue.lock().applications_turns;
        engine.set_batching(true);
        let reads = engine.run(async move {
            for _ in 0..2 {
                poll_fn(|cx| stream.poll_read(cx, &mut ReadBuf::new(&mut [0]))).await.unwrap();
            }
        });
        let writes = async {
            sleep(NEXT_TICK).await;
            node.write_all(b"x").unwrap();
            while engine.batches.load(Relaxed) > 0 {
                sleep(NEXT_TICK).await;
            }
            let while_batching = turns();
            sleep(5 * PATIENCE).await;
            assert!(while_batching >= IDLE_BATCHES.into() && turns() <= while_batching + 3, "{while_batching}");
            node.write_all(b"y").unwrap();
        };
        finish(&application, async { tokio::join!(reads, writes) });
    }

    /// A message passes five tasks, as a gateway's ping does on its way to the socket.
    #[test]
    fn the_application_does_not_wait_for_a_long_step_in_each_round() {
        let ((engine, application, _own), steps) = (engine(), Arc::new(AtomicU8::new(0)));
        let counted = steps.clone();
        let busy = engine.run(async move {
            loop {
                counted.fetch_add(1, Relaxed);
                std::thread::sleep(2 * PATIENCE);
                yield_now().await;
            }
        });
        let ping = async {
            while steps.load(Relaxed) == 0 {
                tokio::task::yield_now().await;
            }
            for _ in 0..5 {
                tokio::task::yield_now().await;
            }
        };
        finish(&application, async { tokio::select!(() = busy => unreachable!(), () = ping => {}) });
        assert_eq!(steps.load(Relaxed), 1);
    }

    #[test]
    fn a_task_that_always_has_work_starves_neither_the_others_nor_the_application() {
        let (engine, application, _own) = engine();
        let busy = engine.run(async {
            loop {
                yield_now().await;
            }
        });
        let other = async {
            sleep(PATIENCE).await;
            engine.run(async { current().id() }).await
        };
        let thread = finish(&application, async { tokio::select!(() = busy => unreachable!(), it = other => it) });
        assert_eq!(thread, current().id());
    }

    #[test]
    fn a_panic_ends_only_its_own_task() {
        let (engine, application, _own) = engine();
        let same = engine.clone();
        let panics = application.spawn(async move { same.run::<()>(async { panic!("on purpose") }).await });
        assert!(finish(&application, panics).unwrap_err().is_panic());
        assert_eq!(finish(&application, engine.run(async { 7 })), 7);
    }
}
