//! One application's stream, and the proof that the application is alive.
//!
//! Invariant: no request is handed on once a lease has passed since the application's last sign of life.
//!
//! The gateway's own heartbeats say nothing about the application, so it sends pings, and only an
//! echo counts. A ping's number is the time at which it was made, and an echo counts from no later
//! than one interval after that. So a delayed echo buys no time, and an application that can send
//! but not hear loses its locks too. HTTP/2's own pings would not do: a proxy answers those.
//!
//! The shard's lease counts from the same echo, so the locks last no longer if the gateway dies too.

use crate::api::response::Kind;
use crate::api::{Ping, Request, Response};
use leasehold::limits::heartbeat_interval_ms;
#[cfg(not(test))]
use leasehold_net::BootInstant as Instant;
use prost::Message;
use std::collections::VecDeque;
use std::time::Duration;
use tokio::sync::mpsc;
#[cfg(test)]
use tokio::time::Instant;
use tokio::time::sleep;
use tokio_stream::{Stream, StreamExt};
use tonic::Status;

/// Requests that are sent ahead are read up to these limits, for the echoes behind them.
const HELD_REQUESTS: usize = 64;
const HELD_BYTES: usize = 1 << 20;

pub type Outbox = mpsc::Sender<Result<Response, Status>>;

#[derive(Debug, PartialEq)]
pub enum Gone {
    /// It has not answered a ping for a lease.
    Silent,
    /// It has left, or the stream is broken.
    Closed,
}

pub struct Link<S, V> {
    /// `None` once the application has sent its last request.
    inbox: Option<S>,
    outbox: Outbox,
    /// Read, and not yet handed on.
    held: VecDeque<Request>,
    start: Instant,
    lease: Duration,
    interval: Duration,
    /// These two count from `start`.
    next_ping: Duration,
    deadline: Duration,
    /// Takes the age of each sign of life.
    vouch: V,
}

impl<S: Stream<Item = Result<Request, Status>> + Unpin, V: Fn(Duration)> Link<S, V> {
    pub fn new(first: Request, inbox: S, outbox: Outbox, lease_ms: u32, vouch: V) -> Self {
        let (start, lease) = (Instant::now(), Duration::from_millis(lease_ms.into()));
        let interval = Duration::from_millis(heartbeat_interval_ms(lease_ms));
        let (next_ping, deadline) = (interval, lease);
        Link { inbox: Some(inbox), outbox, held: [first].into(), start, lease, interval, next_ping, deadline, vouch }
    }

    /// The next request that has a call or writes. Pings sent meanwhile carry `lease_in_doubt()`.
    pub async fn next(&mut self, lease_in_doubt: impl Fn() -> bool) -> Result<Request, Gone> {
        loop {
            self.check()?;
            if let Some(request) = self.held.pop_front() {
                return Ok(request);
            }
            if self.inbox.is_none() {
                return Err(Gone::Closed);
            }
            self.step(&lease_in_doubt).await?;
        }
    }

    /// Runs `work` for as long as the application is alive.
    pub async fn during<T>(&mut self, work: impl Future<Output = T>) -> Result<T, Gone> {
        let mut work = std::pin::pin!(work);
        loop {
            tokio::select! {
                biased;
                done = &mut work => return Ok(done),
                step = self.step(|| false) => step.and_then(|()| self.check())?,
            }
        }
    }

    fn check(&self) -> Result<(), Gone> {
        if self.start.elapsed() < self.deadline { Ok(()) } else { Err(Gone::Silent) }
    }

    /// Waits for one thing to happen. Cancelling it loses nothing.
    async fn step(&mut self, lease_in_doubt: impl Fn() -> bool) -> Result<(), Gone> {
        let now = self.start.elapsed();
        let ping_due = now >= self.next_ping;
        let wake_at = if ping_due { self.deadline } else { self.deadline.min(self.next_ping) };
        let has_room =
            self.held.len() < HELD_REQUESTS && self.held.iter().map(Message::encoded_len).sum::<usize>() < HELD_BYTES;
        let inbox = self.inbox.as_mut().filter(|_| has_room);
        tokio::select! {
            biased;
            room = self.outbox.reserve(), if ping_due => {
                let now = self.start.elapsed();
                let ping = Ping { number: now.as_millis() as u64, lease_in_doubt: lease_in_doubt() };
                room.map_err(|_| Gone::Closed)?.send(Ok(Kind::Ping(ping).into()));
                self.next_ping = now + self.interval;
            }
            Some(received) = async { Some(inbox?.next().await) } => match received {
                None => self.inbox = None,
                Some(Err(status)) => {
                    _ = self.outbox.try_send(Err(status));
                    return Err(Gone::Closed);
                }
                Some(Ok(request)) => {
                    // An echo that is read after the deadline revives nothing.
                    self.check()?;
                    if request.pong != 0 {
                        let now = self.start.elapsed();
                        let alive = now.min(Duration::from_millis(request.pong) + self.interval);
                        self.deadline = self.deadline.max(alive + self.lease);
                        (self.vouch)(now - alive);
                    }
                    if request.call.is_some() || !request.writes.is_empty() {
                        self.held.push_back(request);
                    }
                }
            },
            () = self.outbox.closed() => return Err(Gone::Closed),
            () = sleep(wake_at.saturating_sub(now)) => {}
        }
        Ok(())
    }
}

impl From<Kind> for Response {
    fn from(kind: Kind) -> Response {
        Response { kind: Some(kind), token: String::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio_stream::wrappers::ReceiverStream;

    /// How long a 5 s lease lasts, up to a minute, when the pings of the first `answered` seconds are
    /// echoed one by one, each taking `delay`.
    async fn survives(answered: u64, delay: Duration) -> Duration {
        let ((requests, inbox), (outbox, mut responses)) = (mpsc::channel(1), mpsc::channel(1));
        let mut link = Link::new(Request::default(), ReceiverStream::new(inbox), outbox, 5_000, drop);
        link.next(|| false).await.unwrap();
        tokio::spawn(async move {
            while let Some(Ok(Response { kind: Some(Kind::Ping(ping)), .. })) = responses.recv().await {
                sleep(delay).await;
                if ping.number <= answered * 1_000 {
                    _ = requests.send(Ok(Request { pong: ping.number, ..Request::default() })).await;
                }
            }
        });
        let start = Instant::now();
        let result = link.during(sleep(Duration::from_secs(60))).await;
        assert!(matches!(result, Ok(()) | Err(Gone::Silent)));
        start.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn an_application_that_answers_keeps_its_lease() {
        assert_eq!(survives(60, Duration::from_millis(900)).await.as_secs(), 60);
    }

    #[tokio::test(start_paused = true)]
    async fn the_lease_runs_from_the_last_echo() {
        assert_eq!(survives(0, Duration::ZERO).await.as_secs(), 5);
        assert_eq!(survives(10, Duration::ZERO).await.as_secs(), 15);
    }

    #[tokio::test(start_paused = true)]
    async fn reading_ahead_is_bounded() {
        for (bytes, held) in [(1, HELD_REQUESTS), (HELD_BYTES / 2, 2)] {
            let write = crate::api::Write { key: vec![0; bytes].into(), value: None };
            let request = Request { writes: vec![write], ..Request::default() };
            let (inbox, (outbox, _responses)) = (tokio_stream::iter(vec![Ok(request.clone()); 100]), mpsc::channel(1));
            let mut link = Link::new(request, inbox, outbox, 5_000, drop);
            link.during(sleep(Duration::from_secs(1))).await.unwrap();
            assert_eq!(link.held.len(), held);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_delayed_echo_buys_no_time() {
        // The ping of second 1 is echoed at 4.5 s, and counts from 2 s.
        assert_eq!(survives(1, Duration::from_millis(3_500)).await.as_secs(), 7);
    }
}
