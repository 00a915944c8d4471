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
//!
//! Invariant: the locks last for as long as the application has been told, unless it gives them up or hears otherwise.
//!
//! A stream that breaks says neither. A NAT that has forgotten the connection resets only the end that speaks next, which is
//! this one, and a proxy passes that on as a cancellation. So only a message counts as the application's word.

use crate::api::response::Kind;
use crate::api::{Request, Response, request::Call};
use crate::backlog::{Backlog, Full, Received};
use crate::observers::Observers;
use crate::outbox::Speaker;
use crate::turns::Turns;
use std::pin::pin;
use std::sync::Arc;
use tokio::time::sleep;
use tokio_stream::{Stream, StreamExt};
use tonic::{Code, Status};

#[derive(Debug, PartialEq)]
pub enum Gone {
    /// It has not answered a ping for a lease.
    Silent,
    /// It has given its transaction up.
    Cancelled,
    /// It has left, or the stream is broken.
    Closed,
    /// It has sent more ahead than the gateway can keep.
    Flooded,
    /// Its fragments do not make a request.
    Malformed(String),
}

pub struct Link<S> {
    /// `None` once the application has sent its last request.
    inbox: Option<S>,
    speaker: Arc<Speaker>,
    backlog: Backlog,
    observers: Observers,
    turns: Turns,
    /// It has been sent a token, as with every lock, and has not cancelled since.
    relies_on_lease: bool,
}

impl<S: Stream<Item = Result<Request, Status>> + Unpin> Link<S> {
    pub fn new(inbox: S, speaker: Arc<Speaker>, backlog: Backlog, observers: Observers, turns: Turns) -> Self {
        Link { inbox: Some(inbox), speaker, backlog, observers, turns, relies_on_lease: false }
    }

    /// The next request that has a call or writes.
    pub async fn next(&mut self) -> Result<Received, Gone> {
        loop {
            self.check()?;
            if let Some(received) = self.backlog.pop() {
                self.observers.begin(&received.request);
                return Ok(received);
            }
            if self.inbox.is_none() {
                return Err(Gone::Closed);
            }
            self.step().await?;
        }
    }

    /// Runs `work` in its [turns](crate::turns), for as long as the application is alive.
    pub async fn during<T>(&mut self, work: impl Future<Output = T>) -> Result<T, Gone> {
        let turns = self.turns.clone();
        self.while_alive(turns.take(pin!(work))).await
    }

    async fn while_alive<T>(&mut self, work: impl Future<Output = T>) -> Result<T, Gone> {
        let mut work = pin!(work);
        loop {
            tokio::select! {
                biased;
                done = &mut work => return Ok(done),
                step = self.step() => step.and_then(|()| self.check())?,
            }
        }
    }

    /// Sends an answer after which the stream goes on.
    pub async fn send(&mut self, answer: Response) -> Result<(), Gone> {
        self.observers.answer(&answer);
        let outbox = self.speaker.outbox.sender.clone();
        let room = self.while_alive(outbox.reserve()).await?.map_err(|_| Gone::Closed)?;
        room.send(Ok(self.with_lease(answer)));
        Ok(())
    }

    /// Sends `answer` right behind a ping, and gives the ping's number. A request that has not echoed that number was
    /// sent before its sender could read the answer.
    pub async fn send_behind_ping(&mut self, answer: Response) -> Result<u64, Gone> {
        self.observers.answer(&answer);
        let outbox = self.speaker.outbox.sender.clone();
        let room = self.while_alive(outbox.reserve_many(2)).await?.map_err(|_| Gone::Closed)?;
        let (number, ping) = self.speaker.ping();
        room.zip([ping, self.with_lease(answer)]).for_each(|(room, response)| room.send(Ok(response)));
        Ok(number)
    }

    /// Takes in what the application has sent.
    pub fn receive(&mut self, request: Request) -> Result<(), Gone> {
        self.check()?;
        if request.cancel {
            self.relies_on_lease = false;
            return Err(Gone::Cancelled);
        }
        let echoed = self.speaker.receive(request.pong);
        if request.call.is_none() && request.writes.is_empty() {
            return Ok(());
        }
        self.backlog.push(Received { request, echoed }).map_err(|Full| Gone::Flooded)
    }

    /// Tells the application that its lease is lost. Returns whether the locks may go now. If not, the stream cannot say
    /// any more, and they must stay until the application would count as silent.
    pub async fn withdraw_lease(mut self) -> bool {
        self.speaker.lease.withdraw();
        let (outbox, mut told_in, mut echoed) = (self.speaker.outbox.sender.clone(), None, 0);
        while self.relies_on_lease && told_in.is_none_or(|ping| echoed < ping) {
            let until_silent = self.speaker.lease.until_silent();
            let Some(inbox) = self.inbox.as_mut().filter(|_| !until_silent.is_zero()) else {
                return until_silent.is_zero();
            };
            tokio::select! {
                biased;
                () = sleep(until_silent) => break,
                Ok(room) = outbox.reserve(), if told_in.is_none() => {
                    let (number, ping) = self.speaker.ping();
                    room.send(Ok(ping));
                    told_in = Some(number);
                }
                // What it sent just before it broke the stream is still to be read.
                received = inbox.next() => match received {
                    Some(Ok(Request { cancel: true, .. } | Request { call: Some(Call::Rollback(_) | Call::GiveBack(_)), .. })) => break,
                    Some(Ok(request)) => echoed = self.speaker.receive(request.pong),
                    Some(Err(_)) => {}
                    None => self.inbox = None,
                },
            }
        }
        true
    }

    fn with_lease(&mut self, response: Response) -> Response {
        self.relies_on_lease |= !response.token.is_empty();
        self.speaker.with_lease(response)
    }

    fn check(&self) -> Result<(), Gone> {
        if self.speaker.lease.until_silent().is_zero() { Err(Gone::Silent) } else { Ok(()) }
    }

    /// Waits for one thing to happen. Cancelling it loses nothing.
    async fn step(&mut self) -> Result<(), Gone> {
        let (until_ping, until_silent) = (self.speaker.lease.until_ping(), self.speaker.lease.until_silent());
        let ping_due = until_ping.is_zero();
        let (inbox, outbox) = (self.inbox.as_mut(), self.speaker.outbox.sender.clone());
        tokio::select! {
            biased;
            room = outbox.reserve(), if ping_due => room.map_err(|_| Gone::Closed)?.send(Ok(self.speaker.ping().1)),
            Some(received) = async { Some(inbox?.next().await) } => match received {
                None => {
                    self.inbox = None;
                    self.speaker.stop_listening();
                }
                Some(Err(status)) if status.code() == Code::ResourceExhausted => return Err(Gone::Flooded),
                Some(Err(status)) if status.code() == Code::InvalidArgument => {
                    return Err(Gone::Malformed(status.message().into()));
                }
                Some(Err(status)) => {
                    if self.speaker.outbox.stream == 0 {
                        _ = outbox.try_send(Err(status));
                    }
                    return Err(Gone::Closed);
                }
                Some(Ok(request)) => self.receive(request)?,
            },
            () = outbox.closed() => return Err(Gone::Closed),
            () = sleep(if ping_due { until_silent } else { until_silent.min(until_ping) }) => {}
        }
        Ok(())
    }
}

impl<S> Drop for Link<S> {
    fn drop(&mut self) {
        self.speaker.stop_listening();
    }
}

impl From<Kind> for Response {
    fn from(kind: Kind) -> Response {
        Response { kind: Some(kind), ..Response::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::Options;
    use crate::lease::Lease;
    use crate::outbox::Outbox;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::time::Duration;
    use tokio::sync::mpsc;
    use tokio::time::Instant;
    use tokio_stream::wrappers::ReceiverStream;

    type Ends = (mpsc::Sender<Result<Request, Status>>, mpsc::Receiver<Result<Response, Status>>);

    fn link(lease_ms: u32, turns: Turns) -> (Link<ReceiverStream<Result<Request, Status>>>, Ends) {
        let ((requests, inbox), (sender, responses)) = (mpsc::channel(1), mpsc::channel(1));
        let backlog = Backlog::new(tokio::sync::Semaphore::new(0).into());
        let speaker =
            Speaker::new(Outbox::new(sender), Lease::new(&Options { lease_ms, ..Options::default() }).into(), false);
        (Link::new(inbox.into(), speaker.into(), backlog, Observers::default(), turns), (requests, responses))
    }

    /// Its application has been told of a lock.
    async fn holding() -> (Link<ReceiverStream<Result<Request, Status>>>, Ends) {
        let (mut link, mut ends) = link(5_000, Turns::default());
        link.send(Response { token: "token".into(), ..Response::default() }).await.unwrap();
        assert!(ends.1.recv().await.unwrap().unwrap().lease.unwrap().good_ms > 0);
        (link, ends)
    }

    #[tokio::test(start_paused = true)]
    async fn a_broken_stream_frees_no_lock_unless_its_last_message_gave_that_up() {
        for cancel in [false, true] {
            let (link, (requests, responses)) = holding().await;
            requests.send(Ok(Request { cancel, ..Request::default() })).await.unwrap();
            drop((requests, responses));
            assert_eq!(link.withdraw_lease().await, cancel);
        }
        assert!(link(5_000, Turns::default()).0.withdraw_lease().await, "it has been told of no lock");
    }

    #[tokio::test(start_paused = true)]
    async fn a_lease_is_withdrawn_once_the_application_has_heard_that_or_it_has_run_out() {
        for (echo_after, takes) in [(2, 2), (9, 5)] {
            let ((link, (requests, mut responses)), start) = (holding().await, Instant::now());
            tokio::spawn(async move {
                let Response { kind, lease, .. } = responses.recv().await.unwrap().unwrap();
                let (Some(Kind::Ping(ping)), 0) = (kind, lease.unwrap().good_ms) else { panic!("it was not told") };
                sleep(Duration::from_secs(echo_after)).await;
                _ = requests.send(Ok(Request { pong: ping.number, ..Request::default() })).await;
            });
            assert!(link.withdraw_lease().await);
            assert_eq!(start.elapsed().as_secs(), takes);
        }
    }

    /// A message passes five tasks, as a ping does on its way to the socket.
    #[tokio::test]
    async fn a_ping_does_not_wait_for_all_the_calls_that_are_ready() {
        let (turns, steps) = (Turns::default(), Arc::new(AtomicUsize::new(0)));
        for _ in 0..40 {
            let ((mut link, ends), steps) = (link(600_000, turns.clone()), steps.clone());
            let scan = async move {
                loop {
                    steps.fetch_add(1, Relaxed);
                    std::thread::sleep(Duration::from_millis(10));
                    tokio::task::yield_now().await;
                }
            };
            tokio::spawn(async move { (link.during::<()>(scan).await, ends) });
        }
        for _ in 0..5 {
            tokio::spawn(async {}).await.unwrap();
        }
        assert!((1..5).contains(&steps.load(Relaxed)), "it has waited for {steps:?} steps");
    }

    /// How long a 5 s lease lasts, up to a minute, when the pings of the first `answered` seconds are
    /// echoed one by one, each taking `delay`.
    async fn survives(answered: u64, delay: Duration) -> Duration {
        let (mut link, (requests, mut responses)) = link(5_000, Turns::default());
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
