//! Faults for an application's own tests: a coordinator that is paused or dies, or whose clock is wrong.

use crate::driver::State;
use crate::{Client, ClientBuilder, Transaction};
pub use leasehold_coordinator::Step;
use leasehold_coordinator::{Handle, Micros};

/// Acts on one transaction from outside, also while one of its calls is running.
#[derive(Clone)]
pub struct Control {
    client: Client,
    handle: Handle,
}

impl Control {
    /// Stops the transaction's messages and renewals, as if its coordinator were paused. Its calls wait.
    pub fn freeze(&self) {
        self.client.driver(self.handle).update(|state, _| state.coordinator.freeze(self.handle));
    }

    pub fn thaw(&self) {
        self.client.driver(self.handle).update(|state, now| {
            state.stopped.remove(&self.handle);
            state.coordinator.thaw(now, self.handle);
        });
    }

    /// Forgets the transaction without a word to the store, as if its coordinator had died.
    pub fn abandon(&self) {
        self.client.driver(self.handle).update(|state, _| state.coordinator.abandon(self.handle));
    }

    /// Freezes the transaction when it next reaches `step`.
    pub fn stop_at(&self, step: Step) {
        self.client.driver(self.handle).update(|state, _| state.coordinator.stop_at(self.handle, step));
    }

    /// Completes once the transaction is frozen at the step given to [`Control::stop_at`].
    pub async fn stopped(&self) -> Step {
        let driver = self.client.driver(self.handle);
        loop {
            let stop = driver.stops.notified();
            if let Some(step) = driver.update(|state, _| state.stopped.get(&self.handle).copied()) {
                return step;
            }
            stop.await;
        }
    }
}

impl Transaction {
    pub fn control(&self) -> Control {
        Control { client: self.session.client.clone(), handle: self.session.handle }
    }

    /// See [`Control::freeze`].
    pub fn freeze(&self) {
        self.control().freeze();
    }

    pub fn thaw(&self) {
        self.control().thaw();
    }

    /// See [`Control::abandon`].
    pub fn abandon(self) {
        self.control().abandon();
    }
}

impl ClientBuilder {
    /// Sends a commit even when the lease must have run out, so that the shard has to refuse it.
    pub fn without_lease_check(self) -> Self {
        ClientBuilder { check_lease: false, ..self }
    }
}

impl Client {
    fn update_all(&self, input: impl Fn(&mut State, Micros)) {
        self.pool().drivers.iter().for_each(|driver| driver.update(&input));
    }

    /// For each shard: the microseconds since any of its replicas last answered this client's first coordinator.
    #[doc(hidden)]
    pub fn silences(&self) -> Vec<Micros> {
        self.pool().drivers[0].update(|state, now| state.coordinator.silences(now))
    }

    /// Stops the coordinator's clock, and with it heartbeats and timeouts.
    pub fn freeze_clock(&self) {
        self.update_all(|state, now| state.clock.frozen = Some(now));
    }

    /// Lets the clock run on from where it stopped.
    pub fn resume_clock(&self) {
        self.update_all(|state, now| {
            state.clock.frozen = None;
            state.clock.shift += now as i64 - state.clock.now() as i64;
        });
    }

    /// Moves the coordinator's clock forward, or back if `millis` is negative.
    pub fn jump_clock(&self, millis: i64) {
        let micros = millis.saturating_mul(1_000);
        self.update_all(|state, _| {
            state.clock.shift = state.clock.shift.saturating_add(micros);
            state.clock.frozen = state.clock.frozen.map(|at| at.saturating_add_signed(micros));
            state.coordinator.tick(state.clock.now());
        });
    }
}
