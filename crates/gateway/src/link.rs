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
use crate::api::{Options, Ping, Request, Response};
use crate::backlog::{Backlog, Full, Received};
use leasehold::limits::heartbeat_interval_ms;
#[cfg(not(test))]
use leasehold_net::BootInstant as Instant;
use std::time::Duration;
use tokio::sync::mpsc;
#[cfg(test)]
use tokio::time::Instant;
use tokio::time::sleep;
use tokio_stream::{Stream, StreamExt};
use tonic::Status;

/// The shortest time between pings that an application may ask for.
const LEAST_PING_MS: u32 = 50;

pub type Outbox = mpsc::Sender<Result<Response, Status>>;

#[derive(Debug, PartialEq)]
pub enum Gone {
    /// It has not answered a ping for a lease.
    Silent,
    /// It has left, or the stream is broken.
    Closed,
    /// It has sent more ahead than the gateway can keep.
    Flooded,
}

pub struct Link<S, V> {
    /// `None` once the application has sent its last request.
    inbox: Option<S>,
    outbox: Outbox,
    backlog: Backlog,
    start: Instant,
    lease: Duration,
    interval: Duration,
    between_pings: Duration,
    /// The numbers of the latest ping and the latest echo.
    pinged: u64,
    echoed: u64,
    /// These two count from `start`.
    next_ping: Duration,
    deadline: Duration,
    /// Takes the age of each sign of life.
    vouch: V,
}

impl<S: Stream<Item = Result<Request, Status>> + Unpin, V: Fn(Duration)> Link<S, V> {
    pub fn new(inbox: S, outbox: Outbox, backlog: Backlog, options: &Options, vouch: V) -> Self {
        let lease = Duration::from_millis(options.lease_ms.into());
        let interval = Duration::from_millis(heartbeat_interval_ms(options.lease_ms));
        let asked = options.ping_ms.map(|ms| Duration::from_millis(ms.max(LEAST_PING_MS).into()));
        let between_pings = asked.unwrap_or(interval).min(interval);
        Link {
            inbox: Some(inbox),
            outbox,
            backlog,
            start: Instant::now(),
            lease,
            interval,
            between_pings,
            pinged: 0,
            echoed: 0,
            next_ping: between_pings,
            deadline: lease,
            vouch,
        }
    }

    /// The next request that has a call or writes. Pings sent meanwhile carry `lease_in_doubt()`.
    pub async fn next(&mut self, lease_in_doubt: impl Fn() -> bool) -> Result<Received, Gone> {
        loop {
            self.check()?;
            if let Some(received) = self.backlog.pop() {
                return Ok(received);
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

    /// Sends `answer` right behind a ping, and gives the ping's number. A request that has not echoed that number was
    /// sent before its sender could read the answer.
    pub async fn send_behind_ping(&mut self, answer: Response, lease_in_doubt: bool) -> Result<u64, Gone> {
        let outbox = self.outbox.clone();
        let room = self.during(outbox.reserve_many(2)).await?.map_err(|_| Gone::Closed)?;
        room.zip([self.ping(lease_in_doubt), answer]).for_each(|(room, response)| room.send(Ok(response)));
        Ok(self.pinged)
    }

    /// Takes in what the application has sent.
    pub fn receive(&mut self, request: Request) -> Result<(), Gone> {
        // An echo that is read after the deadline revives nothing.
        self.check()?;
        if request.pong != 0 && request.pong <= self.pinged {
            let now = self.start.elapsed();
            let alive = now.min(Duration::from_micros(request.pong) + self.interval);
            self.deadline = self.deadline.max(alive + self.lease);
            self.echoed = self.echoed.max(request.pong);
            (self.vouch)(now - alive);
        }
        if request.call.is_none() && request.writes.is_empty() {
            return Ok(());
        }
        self.backlog.push(Received { request, echoed: self.echoed }).map_err(|Full| Gone::Flooded)
    }

    fn ping(&mut self, lease_in_doubt: bool) -> Response {
        let now = self.start.elapsed();
        self.pinged = (now.as_micros() as u64).max(self.pinged + 1);
        self.next_ping = now + self.between_pings;
        Kind::Ping(Ping { number: self.pinged, lease_in_doubt }).into()
    }

    fn check(&self) -> Result<(), Gone> {
        if self.start.elapsed() < self.deadline { Ok(()) } else { Err(Gone::Silent) }
    }

    /// Waits for one thing to happen. Cancelling it loses nothing.
    async fn step(&mut self, lease_in_doubt: impl Fn() -> bool) -> Result<(), Gone> {
        let now = self.start.elapsed();
        let ping_due = now >= self.next_ping;
        let wake_at = if ping_due { self.deadline } else { self.deadline.min(self.next_ping) };
        let (inbox, outbox) = (self.inbox.as_mut(), self.outbox.clone());
        tokio::select! {
            biased;
            room = outbox.reserve(), if ping_due => room.map_err(|_| Gone::Closed)?.send(Ok(self.ping(lease_in_doubt()))),
            Some(received) = async { Some(inbox?.next().await) } => match received {
                None => self.inbox = None,
                Some(Err(status)) => {
                    _ = self.outbox.try_send(Err(status));
                    return Err(Gone::Closed);
                }
                Some(Ok(request)) => self.receive(request)?,
            },
            () = outbox.closed() => return Err(Gone::Closed),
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
        let backlog = Backlog::new(tokio::sync::Semaphore::new(0).into());
        let options = Options { lease_ms: 5_000, ..Options::default() };
        let mut link = Link::new(ReceiverStream::new(inbox), outbox, backlog, &options, drop);
        tokio::spawn(async move {
            while let Some(Ok(Response { kind: Some(Kind::Ping(ping)), .. })) = responses.recv().await {
                sleep(delay).await;
                if ping.number <= answered * 1_000_000 {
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
    async fn a_delayed_echo_buys_no_time() {
        // The ping of second 1 is echoed at 4.5 s, and counts from 2 s.
        assert_eq!(survives(1, Duration::from_millis(3_500)).await.as_secs(), 7);
    }
}
