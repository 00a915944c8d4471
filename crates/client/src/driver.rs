//! Runs one coordinator on an [engine](crate::engine).
//!
//! Invariant: ordinary inputs reach the coordinator in the order they were given, and its outputs are carried out in order.
//!
//! Tasks leave their input in an inbox, and one task steps the coordinator through all that has gathered. So busy threads
//! never queue for the coordinator, and its state stays in one core's cache. One timer serves all calls.
//!
//! On a machine that is starved of processor time that can take seconds. So it goes in slices, with heartbeats between them,
//! and what those need passes the rest. Their connections are on a thread that never steps the coordinator.

use crate::Result;
use crate::causes::Causes;
use crate::dial::Dialer;
use crate::engine::{self, Engine};
use crate::link::{Link, LinkId};
use crate::runtime::Threads;
use leasehold_coordinator::{Answer, Config, Coordinator, Handle, InLine, Micros, Output, Status, Step};
use leasehold_net::BootInstant;
use leasehold_proto::wire::{Lane, STALL};
use leasehold_proto::{ClusterMap, GroupId, META, NodeId, Notice, Request, Response};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;
use tokio::sync::{Notify, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// How long a closing client goes on delivering rollbacks and verdicts. Leases make up for the rest.
pub(crate) const LINGER: Duration = Duration::from_secs(2);

/// A task that fills the inbox this far empties it itself, since it may never yield to the one that would.
const MAX_INBOX: usize = 4_096;

/// How long the coordinator works through its input before leases get a turn.
const SLICE: Micros = 5_000;

/// The timer is set for no less and no more.
const SHORTEST_SLEEP: Micros = 1_000;
const LONGEST_SLEEP: Micros = 3_600_000_000;

/// The least time between two searches for the map.
const MAP_PACE: Duration = Duration::from_secs(1);

type Input = Box<dyn FnOnce(&mut State, Micros) + Send>;
type Caller = oneshot::Sender<News>;

/// What the caller of an operation hears.
pub(crate) enum News {
    /// With the moment at which the coordinator gave it.
    Done(Result<Answer>, BootInstant),
    InLine(Box<InLine>, oneshot::Receiver<News>),
}

pub(crate) fn micros(duration: Duration) -> Micros {
    duration.as_micros().try_into().unwrap_or(Micros::MAX)
}

/// For a loop that waits only for a [`Notify`]. While that is always ready, no socket would be read or written.
async fn yield_now_and_then(last: &mut Instant) {
    if micros(last.elapsed()) > SLICE {
        engine::yield_now().await;
        *last = Instant::now();
    }
}

pub(crate) struct Driver {
    state: Mutex<State>,
    inbox: Mutex<Inbox>,
    /// The inbox is no longer empty.
    mail: Notify,
    pub dialer: Arc<Dialer>,
    /// Those that the application gave.
    endpoints: Vec<String>,
    pub threads: Threads,
    pub engine: Arc<Engine>,
    /// [`State::stopped`] has grown.
    pub stops: Notify,
    rearm: Notify,
    feed_news: watch::Sender<()>,
}

#[derive(Default)]
struct Inbox {
    ordinary: VecDeque<Input>,
    urgent: Vec<Input>,
}

pub(crate) struct State {
    pub coordinator: Coordinator,
    pub links: FxHashMap<LinkId, Link>,
    pub causes: Causes,
    /// Who waits for each running operation.
    pub callers: FxHashMap<Handle, Caller>,
    /// The transactions that have reached the step at which a test stops them.
    pub stopped: FxHashMap<Handle, Step>,
    pub clock: Clock,
    /// See [`crate::Client::see_missing_rows_as_absent`].
    pub restores: bool,
    /// What has left the inbox and has yet to be served, and how many have been.
    taken: VecDeque<Input>,
    served: u64,
    closed: bool,
    is_seeking_map: bool,
    is_coming_back: bool,
    /// Of the last map whose names the dialer has learnt.
    epoch: Option<u64>,
    /// When the timer will next fire.
    armed: Option<Micros>,
}

impl State {
    /// Each notice may set off a large step, so those that do not fit into the slice are the next input.
    pub fn receive(&mut self, now: Micros, from: NodeId, mut notices: std::vec::IntoIter<Notice>) {
        self.coordinator.prefetch(notices.as_slice());
        while let Some(notice) = notices.next() {
            self.coordinator.receive(now, from, notice);
            if notices.len() > 0 && self.clock.now() > now + SLICE {
                self.served -= 1;
                return self.taken.push_front(Box::new(move |state, now| state.receive(now, from, notices)));
            }
        }
    }
}

/// Those to wake once the state has been released.
#[derive(Default)]
struct Wakeups {
    writers: Vec<Waker>,
    callers: Vec<(Caller, News)>,
}

/// The time since `origin`, suspended time included, which a test can stop or shift.
pub(crate) struct Clock {
    pub origin: BootInstant,
    pub shift: i64,
    pub frozen: Option<Micros>,
}

impl Clock {
    /// Leaves room to jump back.
    const START: Micros = 1 << 40;

    pub fn now(&self) -> Micros {
        self.frozen.unwrap_or_else(|| (Self::START + micros(self.origin.elapsed())).saturating_add_signed(self.shift))
    }
}

impl Driver {
    pub fn new(
        config: Config,
        map: Arc<ClusterMap>,
        dialer: Arc<Dialer>,
        endpoints: Vec<String>,
        threads: Threads,
        feed_news: watch::Sender<()>,
    ) -> std::io::Result<Arc<Driver>> {
        let clock = Clock { origin: BootInstant::now(), shift: 0, frozen: None };
        let state = State {
            coordinator: Coordinator::new(config, map, clock.now()),
            links: FxHashMap::default(),
            causes: Causes::default(),
            callers: FxHashMap::default(),
            stopped: FxHashMap::default(),
            clock,
            restores: false,
            taken: VecDeque::new(),
            served: 0,
            closed: false,
            is_seeking_map: false,
            is_coming_back: false,
            epoch: None,
            armed: None,
        };
        Ok(Arc::new(Driver {
            state: Mutex::new(state),
            inbox: Mutex::default(),
            mail: Notify::new(),
            dialer,
            endpoints,
            engine: Engine::new(&threads)?,
            threads,
            stops: Notify::new(),
            rearm: Notify::new(),
            feed_news,
        }))
    }

    /// It runs until [`Driver::shut_down`].
    pub fn start(self: &Arc<Self>) {
        let driver = self.clone();
        self.threads.work.spawn(async move {
            tokio::select! {
                () = driver.engine.run(driver.clone().serve_inbox()) => {}
                () = driver.engine.run(driver.clone().keep_time()) => {}
                () = driver.engine.deputize() => {}
            }
        });
    }

    /// As it is now, whatever waits in the inbox.
    pub fn present_status(self: &Arc<Self>, handle: Handle) -> Option<Status> {
        self.update_urgently(|state, now| state.coordinator.status(now, handle))
    }

    /// For a transaction that the coordinator has begun. The sign of life ages while another thread ends its slice.
    pub fn vouch(self: &Arc<Self>, handle: Handle, ago: Duration) {
        let called = BootInstant::now();
        self.update_urgently(|state, _| {
            state.coordinator.vouch(state.clock.now(), handle, micros(ago.saturating_add(called.elapsed())))
        })
    }

    /// Gives the coordinator input without waiting for it. Any later call on any thread comes after this one.
    pub fn post(self: &Arc<Self>, input: impl FnOnce(&mut State, Micros) + Send + 'static) {
        if self.enqueue(Box::new(input)) {
            self.update(|_, _| {});
        }
    }

    /// Likewise, for one of the engine's tasks.
    pub async fn post_in_turn(self: &Arc<Self>, input: impl FnOnce(&mut State, Micros) + Send + 'static) {
        if self.enqueue(Box::new(input)) {
            self.update_in_turns(|_, _| {}).await;
        }
    }

    /// Returns whether the inbox is full.
    fn enqueue(&self, input: Input) -> bool {
        let waiting = {
            let mut inbox = self.inbox.lock();
            inbox.ordinary.push_back(input);
            inbox.ordinary.len()
        };
        if waiting == 1 {
            self.mail.notify_one();
        }
        waiting >= MAX_INBOX
    }

    /// Like [`Driver::post`], for what a lease waits for. It passes the other input.
    pub fn post_urgent(&self, input: impl FnOnce(&mut State, Micros) + Send + 'static) {
        self.inbox.lock().urgent.push(Box::new(input));
        self.mail.notify_one();
    }

    async fn serve_inbox(self: Arc<Self>) {
        let mut yielded = Instant::now();
        loop {
            self.update_in_turns(|_, _| {}).await;
            self.mail.notified().await;
            yield_now_and_then(&mut yielded).await;
        }
    }

    /// Steps the coordinator here and now, after the inbox. For what is rare, or needs an answer at once.
    pub fn update<T>(self: &Arc<Self>, input: impl FnOnce(&mut State, Micros) -> T) -> T {
        let (mut place, mut input) = (None, Some(input));
        loop {
            if let Some(value) = self.slice(&mut place, &mut input) {
                return value;
            }
        }
    }

    /// Likewise, for a task on the thread that may have to send a heartbeat meanwhile, or read its answer.
    pub async fn update_in_turns<T>(self: &Arc<Self>, input: impl FnOnce(&mut State, Micros) -> T) -> T {
        let (mut place, mut input) = (None, Some(input));
        loop {
            if let Some(value) = self.slice(&mut place, &mut input) {
                return value;
            }
            engine::yield_now().await;
        }
    }

    /// Like [`Driver::update`], for what a lease waits for. It passes the inbox.
    pub fn update_urgently<T>(self: &Arc<Self>, input: impl FnOnce(&mut State, Micros) -> T) -> T {
        self.slice(&mut Some(0), &mut Some(input)).expect("nothing has a place before it")
    }

    /// Works for one [`SLICE`] at most. The first gives `input` its `place` behind the inbox, and the last runs it.
    fn slice<T>(
        self: &Arc<Self>,
        place: &mut Option<u64>,
        input: &mut Option<impl FnOnce(&mut State, Micros) -> T>,
    ) -> Option<T> {
        let mut guard = self.state.lock();
        let (state, mut wakeups) = (&mut *guard, Wakeups::default());
        let mut inbox = self.inbox.lock();
        let urgent = std::mem::take(&mut inbox.urgent);
        let place = *place.get_or_insert_with(|| {
            state.taken.append(&mut inbox.ordinary);
            state.served + state.taken.len() as u64
        });
        drop(inbox);
        let now = state.clock.now();
        urgent.into_iter().for_each(|input| input(state, now));
        self.carry_out(state, &mut wakeups);
        while state.served < place
            && let Some(earlier) = state.taken.pop_front()
        {
            state.served += 1;
            earlier(state, now);
            // Or a result could go to whoever runs the handle's next operation.
            self.carry_out(state, &mut wakeups);
            if state.served < place && state.clock.now() > now + SLICE {
                break;
            }
        }
        let value = input.take_if(|_| state.served >= place).map(|input| {
            let now = state.clock.now();
            input(state, now)
        });
        // The timer's task may wait long for its turn.
        let now = state.clock.now();
        state.coordinator.renew(now);
        self.carry_out(state, &mut wakeups);
        let map = state.coordinator.map();
        if state.epoch.replace(map.epoch) != Some(map.epoch) {
            self.dialer.learn(map);
        }
        self.engine.set_batching(state.coordinator.batches_answers());
        let due = state.coordinator.next_tick();
        let sooner = due.is_some_and(|due| state.armed.is_none_or(|armed| due < armed));
        if sooner {
            state.armed = due;
        }
        drop(guard);
        wakeups.writers.into_iter().for_each(Waker::wake);
        wakeups.callers.into_iter().for_each(|(caller, news)| _ = caller.send(news));
        if sooner {
            self.rearm.notify_one();
        }
        value
    }

    fn carry_out(self: &Arc<Self>, state: &mut State, wakeups: &mut Wakeups) {
        while let Some(output) = state.coordinator.poll() {
            match output {
                Output::Send { .. } if state.closed => {}
                Output::Send { node, lane, mut call } => {
                    if state.restores {
                        call.request = call.request.for_a_restore();
                    }
                    if lane == Lane::Pulse {
                        self.dialer.pressure.keep_for(Duration::from_micros(state.coordinator.pressed_for()));
                    }
                    let reactor = if lane == Lane::Work { state.coordinator.reactor(node, call.group) } else { 0 };
                    let link = self.link(state, (node, lane, reactor));
                    wakeups.writers.extend(link.push(&call));
                    // Its lane is first dialled when things are slow, and a handshake takes several round trips.
                    if lane == Lane::Pulse && matches!(call.request, Request::Heartbeat(_)) && !link.is_connected() {
                        let open = state.links.iter_mut().find(|(id, link)| id.0 == node && link.is_connected());
                        wakeups.writers.extend(open.and_then(|(_, link)| link.push(&call)));
                    }
                }
                Output::Done { handle, result } => {
                    let news = News::Done(result.map_err(|error| state.causes.explain(error)), BootInstant::now());
                    wakeups.callers.extend(state.callers.remove(&handle).map(|caller| (caller, news)));
                }
                Output::InLine(handle, line) => {
                    let (next, rest) = oneshot::channel();
                    let caller = state.callers.get_mut(&handle).map(|caller| std::mem::replace(caller, next));
                    wakeups.callers.extend(caller.map(|caller| (caller, News::InLine(line, rest))));
                }
                Output::FeedNews => self.feed_news.send_replace(()),
                Output::Stopped { handle, step } => {
                    state.stopped.insert(handle, step);
                    self.stops.notify_waiters();
                }
            }
        }
    }

    fn link<'a>(self: &Arc<Self>, state: &'a mut State, id: LinkId) -> &'a mut Link {
        state.links.entry(id).or_insert_with(|| {
            let map = state.coordinator.map();
            let address = map.node(id.0).map(|node| node.address.clone()).unwrap_or_default();
            Link::open(self, id, address, map.cluster)
        })
    }

    pub fn connect_to_replicas(self: &Arc<Self>, group: GroupId) {
        self.update(|state, _| {
            for node in state.coordinator.map().replicas(group).to_vec() {
                if !state.closed && !state.links.keys().any(|id| id.0 == node) {
                    self.link(state, (node, Lane::Work, 0));
                }
            }
        });
    }

    /// `leasehold finalize` knows of a client only by its connections, so an idle one that has lost all makes new ones.
    pub fn come_back(self: &Arc<Self>, state: &mut State, pause: Duration) {
        if !std::mem::replace(&mut state.is_coming_back, true) {
            let driver = self.clone();
            self.threads.work.spawn(async move {
                sleep(pause).await;
                driver.update(|state, _| state.is_coming_back = false);
                driver.connect_to_replicas(META);
            });
        }
    }

    /// A dial to `address` has failed. If no node of the map is connected either, all may have been replaced, and only the
    /// addresses can still lead to the cluster.
    pub fn seek_map(self: &Arc<Self>, state: &mut State, address: &str) {
        let map = state.coordinator.map();
        let is_connected = state.links.iter().any(|(id, link)| link.is_connected() && map.node(id.0).is_some());
        if is_connected || std::mem::replace(&mut state.is_seeking_map, true) {
            return;
        }
        let mut addresses = BTreeSet::from_iter(self.endpoints.iter().cloned());
        addresses.insert(address.into());
        let driver = self.clone();
        self.threads.work.spawn(async move {
            let mut asking = JoinSet::new();
            for (address, driver) in addresses.into_iter().zip(std::iter::repeat(driver.clone())) {
                asking.spawn(async move {
                    if let Ok(Response::Map(Some(map))) = driver.dialer.call(&address, META, Request::Map).await {
                        driver.post(move |state, now| state.coordinator.offer_map(now, &map));
                    }
                });
            }
            _ = tokio::join!(timeout(2 * STALL, asking.join_all()), sleep(MAP_PACE));
            driver.update(|state, _| state.is_seeking_map = false);
        });
    }

    async fn keep_time(self: Arc<Self>) {
        let mut yielded = Instant::now();
        loop {
            yield_now_and_then(&mut yielded).await;
            let wait = self.update_in_turns(|state, now| {
                state.coordinator.tick(now);
                state.armed = state.coordinator.next_tick();
                state.armed.map_or(Micros::MAX, |due| due.saturating_sub(now))
            });
            let wait = Duration::from_micros(wait.await.clamp(SHORTEST_SLEEP, LONGEST_SLEEP));
            tokio::select! {
                biased;
                () = self.rearm.notified() => {}
                () = self.engine.sleep(wait) => {}
            }
        }
    }

    /// Waits, up to the deadline, until ended transactions are settled and all calls are written.
    pub async fn flush(self: &Arc<Self>, deadline: Instant) {
        let flushed =
            || self.update(|state, _| state.coordinator.is_settled() && state.links.values().all(Link::is_flushed));
        let wait = async {
            while !flushed() {
                sleep(Duration::from_millis(1)).await;
            }
        };
        _ = timeout_at(deadline, wait).await;
    }

    /// Flushes, then ends every task. For when the application holds no handle any more.
    pub async fn shut_down(self: Arc<Self>) {
        self.flush(Instant::now() + LINGER).await;
        let links = self.update(|state, _| {
            state.closed = true;
            std::mem::take(&mut state.links)
        });
        drop(links);
        self.engine.close();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold_coordinator::{Op, Options};
    use leasehold_proto::wire::{self, Hello};
    use leasehold_proto::{Call, Expect, Issued, LeaseTime, Reply, Ways};
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::sync::mpsc;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::runtime::Builder;

    /// Only the answer to a heartbeat has this reading.
    const RENEWED_AT: LeaseTime = 1 << 40;

    #[derive(Default)]
    struct Seen {
        lock: Notify,
        backlog: AtomicBool,
        round_trip: AtomicBool,
        /// It never ends the handshake of a connection for heartbeats.
        is_slow_to_greet: bool,
    }

    /// A leader that keeps a lock call waiting.
    async fn serve(mut socket: TcpStream, seen: Arc<Seen>) -> std::io::Result<()> {
        let (mut input, mut output) = (Vec::new(), Vec::new());
        while Hello::decode(&input)?.is_none() {
            socket.read_buf(&mut input).await?;
        }
        let (hello, length) = Hello::decode(&input)?.unwrap();
        input.drain(..length);
        if hello.lane == Lane::Pulse && seen.is_slow_to_greet {
            std::future::pending::<()>().await;
        }
        output.extend(Hello::new(1, Some(1), Lane::Work).frame());
        loop {
            while let Some((Call { id, group, request, .. }, length)) = wire::decode(&input).unwrap() {
                input.drain(..length);
                let (clock, ways, response) = match request {
                    Request::Probe => (1, None, Response::Leader { leader: Some(1), epoch: 1 }),
                    Request::Heartbeat(beat) if seen.backlog.load(Relaxed) => {
                        seen.round_trip.fetch_or(beat.reading == RENEWED_AT && beat.capped.is_empty(), Relaxed);
                        (RENEWED_AT, Some(Ways::straight_to(1)), Response::Renewed { ended: Vec::new() })
                    }
                    Request::Lock(_) => {
                        seen.lock.notify_one();
                        continue;
                    }
                    _ => continue,
                };
                let reply = Reply {
                    id,
                    group,
                    term: 1,
                    clock,
                    issued: Issued::default(),
                    recoveries: Default::default(),
                    ways,
                    response,
                };
                wire::encode(&Notice::Reply(reply), &mut output);
            }
            socket.write_all(&std::mem::take(&mut output)).await?;
            if socket.read_buf(&mut input).await? == 0 {
                return Ok(());
            }
        }
    }

    type Done = oneshot::Sender<bool>;

    /// Takes 15 ms, until a heartbeat that renews in full has echoed the answer to another.
    fn work(seen: &Seen) {
        seen.backlog.store(true, Relaxed);
        if !seen.round_trip.load(Relaxed) {
            std::thread::sleep(Duration::from_millis(15));
        }
    }

    #[tokio::test]
    async fn heartbeats_and_their_answers_pass_a_backlog() {
        heartbeats_pass(|driver, seen, done| {
            driver.update(|_, _| {
                std::iter::repeat_n(seen.clone(), 4_000).for_each(|seen| driver.post(move |_, _| work(&seen)));
                driver.post(move |_, _| _ = done.send(seen.round_trip.load(Relaxed)));
            })
        })
        .await;
    }

    #[tokio::test]
    async fn heartbeats_and_their_answers_pass_input_that_keeps_coming() {
        fn chain(driver: &Arc<Driver>, seen: Arc<Seen>, done: Done, left: u32) {
            let same = driver.clone();
            driver.post(move |_, _| {
                work(&seen);
                if left == 0 {
                    _ = done.send(seen.round_trip.load(Relaxed))
                } else {
                    chain(&same, seen, done, left - 1)
                }
            });
        }
        heartbeats_pass(|driver, seen, done| chain(driver, seen, done, 4_000)).await;
    }

    /// The client's own worker is stuck, as when it waits for the coordinator, and the application's serves the backlog.
    #[tokio::test]
    async fn heartbeats_go_on_in_full_while_a_worker_of_the_application_is_held_up_by_a_backlog() {
        heartbeats_pass(|driver, seen, done| {
            let ((stuck, is_stuck), (_release, released)) = (mpsc::channel(), mpsc::channel::<()>());
            let (driver, application) = (driver.clone(), Builder::new_current_thread().build().unwrap());
            driver.threads.work.spawn(async move { (stuck.send(()), released.recv()) });
            is_stuck.recv().unwrap();
            std::thread::spawn(move || {
                let _release = _release;
                std::iter::repeat_n(seen.clone(), 4_000).for_each(|seen| driver.post(move |_, _| work(&seen)));
                application.block_on(async { driver.update(|_, _| {}) });
                _ = done.send(seen.round_trip.load(Relaxed));
            });
        })
        .await;
    }

    #[tokio::test]
    async fn calls_go_straight_to_the_reactors_that_a_node_offers() {
        let (listener, (seen, mut calls)) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), tokio::sync::mpsc::unbounded_channel());
        let nodes = vec![(listener.local_addr().unwrap().to_string(), String::new())];
        tokio::spawn(async move {
            while let Ok((mut socket, _)) = listener.accept().await {
                let (seen, mut input, mut hello) = (seen.clone(), Vec::new(), None);
                _ = socket.write_all(&Hello { reactor: 2, ..Hello::new(1, Some(1), Lane::Work) }.frame()).await;
                tokio::spawn(async move {
                    while let Ok(1..) = socket.read_buf(&mut input).await {
                        if hello.is_none() {
                            hello = Hello::decode(&input).unwrap().map(|(hello, used)| (input.drain(..used), hello).1);
                        }
                        while let Some(Hello { lane: Lane::Work, reactor, .. }) = hello
                            && let Some((Call { group, .. }, length)) = wire::decode(&input).unwrap()
                        {
                            input.drain(..length);
                            _ = seen.send((group, reactor));
                        }
                    }
                });
            }
        });
        let (map, dialer) = (ClusterMap::new(1, nodes, 4, 1, 600_000).unwrap(), Dialer::new(&crate::Client::builder()));
        let (dialer, own) = (dialer.unwrap().into(), Threads::start().await.unwrap());
        let driver = Driver::new(Config::new(1), map.into(), dialer, Vec::new(), own, Default::default()).unwrap();
        driver.start();
        driver.connect_to_replicas(META);
        while driver.update(|state, _| state.coordinator.reactor(1, 1) == 0) {
            sleep(Duration::from_millis(1)).await;
        }
        for seat in 0..100 {
            driver.post(move |state, now| {
                let handle = state.coordinator.begin(Options::default()).unwrap();
                let keys = vec![(format!("seat/{seat}").into(), Expect::Any)];
                state.coordinator.submit(now, handle, Op::Lock { keys, wait: 0 });
            });
        }
        let mut ways = std::collections::BTreeSet::new();
        while ways.len() < 4 {
            ways.extend(Some(calls.recv().await.unwrap()).filter(|&(group, _)| group != META));
        }
        assert_eq!(Vec::from_iter(ways), [(0, 0), (1, 1), (2, 0), (3, 1)]);
    }

    /// Its inbox is served only by those who call it.
    fn unserved(idle: &tokio::runtime::Runtime) -> Arc<Driver> {
        let map = ClusterMap::new(1, vec![("n:1".into(), String::new())], 1, 1, 600_000).unwrap().into();
        let dialer = Dialer::new(&crate::Client::builder()).unwrap().into();
        let threads = Threads::of(idle.handle(), idle.handle());
        Driver::new(Config::new(1), map, dialer, Vec::new(), threads, Default::default()).unwrap()
    }

    #[test]
    fn a_sign_of_life_is_no_newer_for_having_waited_behind_a_backlog() {
        let idle = Builder::new_current_thread().build().unwrap();
        let (driver, options) = (unserved(&idle), Options { lease_ms: 2_000, ..Options::default() });
        let handle = driver.update(|state, _| state.coordinator.begin(options).unwrap());
        driver.post(|_, _| std::thread::sleep(Duration::from_millis(700)));
        driver.vouch(handle, Duration::ZERO);
        let messages = driver.update(|state, now| {
            state.coordinator.submit(now, handle, Op::Lock { keys: vec![("seat".into(), Expect::Any)], wait: 0 });
            state.coordinator.stats().messages
        });
        assert_eq!(messages, 0, "it begins a lease for an owner that has been silent");
    }

    #[test]
    fn a_sign_of_life_and_a_look_at_the_lease_pass_a_backlog() {
        let idle = Builder::new_current_thread().build().unwrap();
        let (driver, (served, backlog)) = (unserved(&idle), mpsc::channel());
        let handle = driver.update(|state, _| state.coordinator.begin(Options::default()).unwrap());
        driver.post(move |_, _| served.send(()).unwrap());
        driver.vouch(handle, Duration::ZERO);
        assert!(driver.present_status(handle).is_some());
        assert!(backlog.try_recv().is_err(), "they have waited for it");
    }

    #[test]
    fn a_batch_of_notices_ends_with_its_slice_and_keeps_its_place() {
        let idle = Builder::new_current_thread().build().unwrap();
        let driver = unserved(&idle);
        let (mut news, (served, later)) = (driver.feed_news.subscribe(), mpsc::channel());
        // To the batch, it looks as if the first had taken two slices.
        driver.post(|state, now| state.receive(now - 2 * SLICE, 1, vec![Notice::Committed; 2].into_iter()));
        driver.post(move |_, _| served.send(()).unwrap());
        driver.post_urgent(|state, _| state.clock.shift += 2 * SLICE as i64);
        assert_eq!(driver.slice(&mut None, &mut Some(|_: &mut State, _| {})), None);
        assert!(news.borrow_and_update().has_changed() && later.try_recv().is_err());
        driver.update(|_, _| assert!(news.has_changed().unwrap() && later.try_recv().is_ok(), "it took one step"));
    }

    /// The client has one thread, and `load` gives it a minute of [`work`].
    /// Its transaction waits for a lock.
    async fn with_a_lease(seen: &Arc<Seen>) -> Arc<Driver> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let nodes = vec![(listener.local_addr().unwrap().to_string(), String::new())];
        let node = seen.clone();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(serve(socket, node.clone()));
            }
        });
        let (map, dialer) = (ClusterMap::new(1, nodes, 1, 1, 600_000).unwrap(), Dialer::new(&crate::Client::builder()));
        let config = Config { timeout: 600_000_000, ..Config::new(1) };
        let (dialer, own) = (dialer.unwrap().into(), Threads::start().await.unwrap());
        let driver = Driver::new(config, map.into(), dialer, Vec::new(), own, Default::default()).unwrap();
        driver.start();
        driver.post(|state, now| {
            let handle = state.coordinator.begin(Options::default()).unwrap();
            state.coordinator.submit(
                now,
                handle,
                Op::Lock { keys: vec![("seat".into(), Expect::Any)], wait: 600_000_000 },
            );
        });
        seen.lock.notified().await;
        driver
    }

    #[tokio::test]
    async fn heartbeats_do_not_wait_for_the_handshake_of_their_own_connection() {
        let seen = Arc::new(Seen { is_slow_to_greet: true, backlog: true.into(), ..Seen::default() });
        let _driver = with_a_lease(&seen).await;
        let deadline = Instant::now() + Duration::from_secs(20);
        while !seen.round_trip.load(Relaxed) {
            assert!(Instant::now() < deadline, "no heartbeat has echoed the answer to another");
            sleep(Duration::from_millis(10)).await;
        }
    }

    async fn heartbeats_pass(load: impl FnOnce(&Arc<Driver>, Arc<Seen>, Done)) {
        let seen = Arc::new(Seen::default());
        let driver = with_a_lease(&seen).await;
        let (done, passed) = oneshot::channel();
        load(&driver, seen, done);
        let passed = passed.await.unwrap();
        assert!(passed, "no heartbeat has echoed the answer to another");
    }
}
