//! What the gateway knows of one transaction's lease, and the pings that renew it.
//!
//! Invariant: an application is never told that its lease lasts longer than it is proven to.
//!
//! The two have no clock in common, and a message may be read long after it was made. So a report counts from a message
//! of the application's own, which it sent no later than the gateway received it.

use crate::api::{self, Options};
use crate::locked;
use leasehold::Transaction;
use leasehold::limits::heartbeat_interval_ms;
#[cfg(not(test))]
use leasehold_net::BootInstant as Instant;
use std::sync::Mutex;
use std::time::Duration;
#[cfg(test)]
use tokio::time::Instant;

/// The shortest time between pings that an application may ask for.
const LEAST_PING_MS: u32 = 50;

/// A member gets a ping of its own this often, however many its group gets. Proxies end a stream that carries nothing for
/// 50 or 60 s.
const LONGEST_QUIET: Duration = Duration::from_secs(15);

/// The pings and echoes of one stream.
pub struct Pings {
    start: Instant,
    /// The numbers of the latest ping and the latest echo.
    pinged: u64,
    pub echoed: u64,
    received: u64,
    received_at: Instant,
}

impl Pings {
    pub fn new() -> Pings {
        Pings { start: Instant::now(), pinged: 0, echoed: 0, received: 0, received_at: Instant::now() }
    }

    /// A ping's number is the time at which it was made.
    pub fn next_number(&mut self) -> u64 {
        self.pinged = (self.start.elapsed().as_micros() as u64).max(self.pinged + 1);
        self.pinged
    }

    /// Counts a message. If that is an echo, gives the age of its ping.
    pub fn receive(&mut self, pong: u64) -> Option<Duration> {
        (self.received, self.received_at) = (self.received + 1, Instant::now());
        (1..=self.pinged).contains(&pong).then(|| {
            self.echoed = self.echoed.max(pong);
            self.start.elapsed().saturating_sub(Duration::from_micros(pong))
        })
    }
}

/// Shared by a transaction's stream and its group's.
pub struct Lease {
    start: Instant,
    asked_ping: Duration,
    state: Mutex<State>,
}

/// Its times count from the start.
struct State {
    length_ms: u32,
    /// The application's last sign of life.
    alive: Duration,
    next_ping: Duration,
    last_own_ping: Duration,
    reports: u64,
    /// Its resume has been slow, and the application's signs of life have counted meanwhile.
    has_waited: bool,
    /// Nothing renews it any more, and every report says that it is lost.
    is_withdrawn: bool,
    txn: Option<Attached>,
}

struct Attached {
    /// Takes the age of each sign of life.
    vouch: Box<dyn Fn(Duration) + Send>,
    left: Box<dyn Fn() -> Option<Duration> + Send>,
}

impl State {
    fn interval(&self) -> Duration {
        Duration::from_millis(heartbeat_interval_ms(self.length_ms))
    }

    fn deadline(&self) -> Duration {
        self.alive + Duration::from_millis(self.length_ms.into())
    }

    /// A resumed lease counts from about when it became known, and may be shorter than the one that was asked for.
    fn adopt(&mut self, length: Duration, now: Duration) {
        let length_ms = length.as_millis() as u32;
        if !self.has_waited || length_ms != self.length_ms {
            (self.length_ms, self.alive) = (length_ms, now);
            self.next_ping = self.next_ping.min(now + self.interval() * 5 / 4);
        }
    }
}

impl Lease {
    pub fn new(options: &Options) -> Lease {
        let asked_ping =
            options.ping_ms.map_or(Duration::MAX, |ms| Duration::from_millis(ms.max(LEAST_PING_MS).into()));
        let zero = Duration::ZERO;
        let state = State {
            length_ms: options.lease_ms,
            alive: zero,
            next_ping: zero,
            last_own_ping: zero,
            reports: 0,
            has_waited: false,
            is_withdrawn: false,
            txn: None,
        };
        let lease = Lease { start: Instant::now(), asked_ping, state: Mutex::new(state) };
        lease.note_ping(options.member.is_some());
        lease
    }

    /// From now on the store renews the transaction only up to the application's last sign of life.
    pub fn attach(&self, txn: &Transaction) {
        let mut state = locked(&self.state);
        state.adopt(txn.lease_length(), self.start.elapsed());
        state.txn = Some(Attached { vouch: Box::new(txn.on_behalf()), left: Box::new(txn.lease_probe()) });
    }

    /// For a resume that is still under way, with this lease. Gives the age of the application's last sign of life.
    pub fn wait_under(&self, length: Duration) -> Duration {
        let (mut state, now) = (locked(&self.state), self.start.elapsed());
        state.adopt(length, now);
        state.has_waited = true;
        now.saturating_sub(state.alive)
    }

    pub fn between_pings(&self) -> Duration {
        locked(&self.state).interval().min(self.asked_ping)
    }

    /// Puts off the stream's own next ping, and by a little more if its group's should come first.
    pub fn note_ping(&self, of_group: bool) {
        let pause = self.between_pings() * if of_group { 5 } else { 4 } / 4;
        let (mut state, now) = (locked(&self.state), self.start.elapsed());
        if !of_group {
            state.last_own_ping = now;
        }
        state.next_ping = (now + pause).min(state.last_own_ping + LONGEST_QUIET);
    }

    pub fn until_ping(&self) -> Duration {
        locked(&self.state).next_ping.saturating_sub(self.start.elapsed())
    }

    /// Zero once the application has been silent for a lease, and from then on.
    pub fn until_silent(&self) -> Duration {
        locked(&self.state).deadline().saturating_sub(self.start.elapsed())
    }

    /// Takes the echo of a ping of this age. One that is read after the deadline revives nothing.
    pub fn echo(&self, age: Duration) {
        let (mut state, now) = (locked(&self.state), self.start.elapsed());
        if now < state.deadline() && !state.is_withdrawn {
            let age = age.saturating_sub(state.interval());
            state.alive = state.alive.max(now.saturating_sub(age));
            state.txn.iter().for_each(|txn| (txn.vouch)(age));
        }
    }

    /// No report that has been made reaches past [`Lease::until_silent`], which from now on only runs down.
    pub fn withdraw(&self) {
        locked(&self.state).is_withdrawn = true;
    }

    /// For the stream that `pings` belongs to.
    pub fn report(&self, pings: &Pings) -> api::Lease {
        let (since_received, until_silent) = (pings.received_at.elapsed(), self.until_silent());
        let mut state = locked(&self.state);
        let left = state.txn.as_ref().and_then(|txn| (txn.left)()).map_or(until_silent, |it| it.min(until_silent));
        let good = if left.is_zero() || state.is_withdrawn { Duration::ZERO } else { since_received + left };
        state.reports += 1;
        let good_ms = good.as_millis().try_into().unwrap_or(u32::MAX);
        api::Lease { received: pings.received, good_ms, serial: state.reports }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_member_gets_a_ping_of_its_own_before_a_proxy_takes_its_stream_for_idle() {
        let lease = Lease::new(&Options { lease_ms: 5_000, member: Some(Default::default()), ..Options::default() });
        let mut own = Vec::new();
        for second in 1..=50 {
            tokio::time::advance(Duration::from_secs(1)).await;
            lease.note_ping(true);
            if lease.until_ping().is_zero() {
                lease.note_ping(false);
                own.push(second);
            }
        }
        assert_eq!(own, [15, 30, 45]);
    }
}
