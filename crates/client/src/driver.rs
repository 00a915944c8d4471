//! Runs the coordinator on tokio.
//!
//! Invariant: the coordinator's outputs are carried out before its mutex is released.
//!
//! There is no actor to hop to. Whichever task has input, the application's or a connection's, takes
//! the mutex, steps the coordinator, and wakes those who have something to do. One timer serves all calls.

use crate::Result;
use crate::causes::Causes;
use crate::dial::Dialer;
use crate::link::{Link, LinkId};
use leasehold_coordinator::{Answer, Config, Coordinator, Handle, Micros, Output, Status, Step};
use leasehold_net::BootInstant;
use leasehold_proto::ClusterMap;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

/// How long a closing client goes on delivering rollbacks and verdicts. Leases make up for the rest.
const LINGER: Duration = Duration::from_secs(2);

pub(crate) fn micros(duration: Duration) -> Micros {
    duration.as_micros().try_into().unwrap_or(Micros::MAX)
}

pub(crate) struct Driver {
    pub state: Mutex<State>,
    pub dialer: Arc<Dialer>,
    pub runtime: tokio::runtime::Handle,
    /// A transaction has reached the step at which a test stops it.
    pub stops: Notify,
    rearm: Notify,
}

pub(crate) struct State {
    pub coordinator: Coordinator,
    pub links: FxHashMap<LinkId, Link>,
    pub causes: Causes,
    pub slots: FxHashMap<Handle, Slot>,
    pub clock: Clock,
    closed: bool,
    /// When the timer will next fire.
    armed: Option<Micros>,
}

/// Where an operation's result waits for the application.
#[derive(Default)]
pub(crate) struct Slot {
    pub result: Option<Result<Answer>>,
    pub waker: Option<Waker>,
    pub stopped: Option<Step>,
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
    pub fn start(config: Config, map: ClusterMap, dialer: Arc<Dialer>) -> Arc<Driver> {
        let clock = Clock { origin: BootInstant::now(), shift: 0, frozen: None };
        let state = State {
            coordinator: Coordinator::new(config, Arc::new(map), clock.now()),
            links: FxHashMap::default(),
            causes: Causes::default(),
            slots: FxHashMap::default(),
            clock,
            closed: false,
            armed: None,
        };
        let runtime = tokio::runtime::Handle::current();
        let driver =
            Arc::new(Driver { state: Mutex::new(state), dialer, runtime, stops: Notify::new(), rearm: Notify::new() });
        driver.runtime.spawn(driver.clone().keep_time());
        driver
    }

    pub fn status(&self, handle: Handle) -> Option<Status> {
        let state = self.state.lock();
        state.coordinator.status(state.clock.now(), handle)
    }

    /// Gives the coordinator input, and carries out what follows.
    pub fn update<T>(self: &Arc<Self>, input: impl FnOnce(&mut State, Micros) -> T) -> T {
        let mut guard = self.state.lock();
        let state = &mut *guard;
        let now = state.clock.now();
        let value = input(state, now);
        let mut wakers = Vec::new();
        while let Some(output) = state.coordinator.poll() {
            wakers.extend(self.carry_out(state, output));
        }
        let due = state.coordinator.next_tick();
        let sooner = due.is_some_and(|due| state.armed.is_none_or(|armed| due < armed));
        if sooner {
            state.armed = due;
        }
        drop(guard);
        wakers.into_iter().for_each(Waker::wake);
        if sooner {
            self.rearm.notify_one();
        }
        value
    }

    fn carry_out(self: &Arc<Self>, state: &mut State, output: Output) -> Option<Waker> {
        match output {
            Output::Send { .. } if state.closed => None,
            Output::Send { node, lane, call } => self.link(state, (node, lane)).push(&call),
            Output::Done { handle, result } => {
                let slot = state.slots.get_mut(&handle)?;
                slot.result = Some(result.map_err(|error| state.causes.explain(error)));
                slot.waker.take()
            }
            Output::Stopped { handle, step } => {
                state.slots.get_mut(&handle)?.stopped = Some(step);
                self.stops.notify_waiters();
                None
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

    async fn keep_time(self: Arc<Self>) {
        loop {
            let wait = self.update(|state, now| {
                state.coordinator.tick(now);
                state.armed = state.coordinator.next_tick();
                (!state.closed).then(|| state.armed.map_or(Micros::MAX, |due| due.saturating_sub(now)))
            });
            let Some(wait) = wait else { return };
            _ = timeout(Duration::from_micros(wait), self.rearm.notified()).await;
        }
    }

    /// Waits, for a bounded time, until ended transactions are settled and all calls are written.
    pub async fn flush(&self) {
        let flushed = || {
            let state = self.state.lock();
            state.coordinator.is_settled() && state.links.values().all(Link::is_flushed)
        };
        let wait = async {
            while !flushed() {
                sleep(Duration::from_millis(1)).await;
            }
        };
        _ = timeout(LINGER, wait).await;
    }

    /// Flushes, then ends every task. For when the application holds no handle any more.
    pub async fn shut_down(self: Arc<Self>) {
        self.flush().await;
        let mut state = self.state.lock();
        state.closed = true;
        let links = std::mem::take(&mut state.links);
        drop(state);
        drop(links);
        self.rearm.notify_one();
    }
}
