//! Opens connections: routes, the name's addresses, TLS, then the exchange of hellos.
//!
//! Invariant: a connection is handed out only once the node that was meant has accepted it.
//!
//! The address at which a name last answered is tried first, so a slow resolver delays no reconnection. If that fails or
//! is slow the name is looked up, and its addresses are raced, each with a head start on the next. Each node's name is
//! [learnt](Dialer::learn) ahead of need, so that a failover does not depend on the resolver either.
//!
//! A dial fails after [`STALL`], so that its caller turns elsewhere. The link may only be slow, so the attempt runs on, and
//! the next dial races it too.
//!
//! TCP repeats a connection's first packet only after a second, or longer. Under [`Pressure`] the heartbeats' do not wait for that.
//! All of this is within the client's one [budget](crate::redials).

use crate::causes::dial_error;
use crate::redials::{Past, Redials};
use crate::socket::{Backoff, Handover, Socket};
use crate::trust::Trust;
use crate::{ClientBuilder, Error, Result};
use leasehold_net::{Credential, Names, Routes, TLS_VARIABLE, Tls, explain, most_telling, withdrawn};
use leasehold_proto::limits::MAX_NAME_BYTES;
use leasehold_proto::wire::{self, Hello, Lane, Purpose, Refusal, STALL};
use leasehold_proto::{Call, ClusterMap, GroupId, NodeId, Notice, Permissions, Request, Response};
use parking_lot::Mutex;
use socket2::TcpKeepalive;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio::time::{Instant, error::Elapsed, sleep, sleep_until, timeout};
use tokio_rustls::TlsConnector;
use tokio_util::task::AbortOnDropHandle;

const HEAD_START: Duration = Duration::from_millis(100);
/// How long an attempt runs on. A node waits no longer for a hello.
const SLOW_ATTEMPT: Duration = Duration::from_secs(10);
/// How often a connection is asked for anew under [`Pressure`]. Each such request has twice as long.
const KNOCK: Duration = Duration::from_millis(50);
/// How often TCP asks whether a quiet connection is still there. A machine that is reset closes none.
const PROBE: Duration = Duration::from_secs(10);
const READ_BYTES: usize = 16 << 10;
/// A frame of this size has data. Nodes that cannot serve send only smaller ones, but for a rare map.
const DATA_BYTES: usize = 1 << 10;

pub(crate) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

pub(crate) type Connection = (Frames, WriteHalf<Box<dyn Stream>>);

pub(crate) struct Dialer {
    routes: Routes,
    trust: Option<Arc<Trust>>,
    purpose: Purpose,
    name: String,
    names: Names,
    slow: Arc<Mutex<Vec<Attempt>>>,
    /// When any connection last brought data, if only a part of a frame.
    pub data_at: Mutex<Instant>,
    pub pressure: Pressure,
    pub redials: Arc<Redials>,
}

/// Lasts while a lease is running out for want of answers, and so cannot wait for TCP's back-off.
#[derive(Clone, Default)]
pub(crate) struct Pressure {
    until: Arc<Mutex<Option<Instant>>>,
}

impl Pressure {
    pub fn keep_for(&self, time: Duration) {
        if !time.is_zero() {
            let mut until = self.until.lock();
            *until = until.max(Some(Instant::now() + time));
        }
    }

    pub fn is_on(&self, lane: Lane) -> bool {
        lane == Lane::Pulse && self.until.lock().is_some_and(|until| Instant::now() < until)
    }
}

struct Attempt {
    target: SocketAddr,
    hello: Hello,
    began: Instant,
    task: AbortOnDropHandle<io::Result<Connection>>,
}

impl Dialer {
    pub fn new(settings: &ClientBuilder) -> Result<Dialer> {
        let mut routes = Routes::from_env().map_err(|error| Error::Invalid(error.to_string()))?;
        settings.routes.iter().for_each(|(advertised, actual)| routes.insert(advertised, actual));
        let dir = settings.tls.clone().or(std::env::var_os(TLS_VARIABLE).map(Into::into));
        let tls = dir
            .filter(|dir| !dir.as_os_str().is_empty())
            .map(Tls::load)
            .transpose()
            .map_err(|error| Error::Invalid(error.to_string()))?;
        let (names, slow, pressure, redials) = Default::default();
        let data_at = Mutex::new(Instant::now());
        Ok(Dialer {
            routes,
            trust: tls.or(settings.loaded_tls.clone()).map(Trust::new),
            purpose: settings.purpose,
            name: settings.name[..settings.name.floor_char_boundary(MAX_NAME_BYTES)].into(),
            names,
            slow,
            data_at,
            pressure,
            redials,
        })
    }

    pub fn role(&self) -> Option<leasehold_net::Role> {
        self.trust.as_ref().map(|trust| trust.tls.own().access.role)
    }

    /// That of its certificate.
    pub fn owner(&self) -> Option<Arc<str>> {
        self.trust.as_ref().map(|trust| trust.tls.own().access.owner.clone())
    }

    /// Those of its certificate, if they are limited.
    pub fn permissions(&self) -> Option<Arc<Permissions>> {
        self.trust
            .as_ref()
            .map(|trust| trust.tls.own().access.permissions.clone())
            .filter(|permissions| permissions.is_limited())
    }

    pub fn learn(&self, map: &ClusterMap) {
        self.names.learn(map.nodes.iter().map(|node| self.routes.resolve(&node.address)));
    }

    pub async fn dial(&self, address: &str, hello: Hello) -> io::Result<Connection> {
        self.trust.iter().for_each(|trust| trust.look());
        let name = self.routes.resolve(address);
        let race = || {
            self.race(
                name,
                lookup_host(name),
                Hello { purpose: self.purpose, name: self.name.clone(), ..hello.clone() },
            )
        };
        let outcome = match (race().await, &self.trust) {
            (Err(error), Some(trust))
                if matches!(Refusal::of(&error), Some(Refusal::Certificate(_))) && trust.look_after_refusal() =>
            {
                race().await
            }
            (outcome, _) => outcome,
        };
        if let Some(link) = link_of(&hello) {
            let has_timed_out = outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut);
            self.redials.note(link, if has_timed_out { Past::TimedOut } else { Past::Worked });
        }
        outcome
    }

    /// Returns once the certificate of a connection's node is no longer accepted.
    pub async fn until_withdrawn(&self, credential: Option<Arc<Credential>>) -> io::Error {
        match self.trust.as_ref().zip(credential) {
            Some((trust, credential)) => trust.until_withdrawn(&credential).await,
            None => std::future::pending().await,
        }
        withdrawn()
    }

    async fn race(
        &self,
        name: &str,
        lookup: impl Future<Output = io::Result<impl Iterator<Item = SocketAddr>>>,
        hello: Hello,
    ) -> io::Result<Connection> {
        let known = self.names.known(name);
        let (mut untried, mut looked_up) = (Vec::from_iter(known.iter().rev().copied()), false);
        let (mut attempts, mut failure) = (JoinSet::new(), io::Error::from(io::ErrorKind::AddrNotAvailable));
        let (mut lookup, mut due) = (std::pin::pin!(lookup), true);
        loop {
            if due && let Some(target) = untried.pop() {
                let tls = self.trust.as_ref().map(|trust| trust.tls.clone());
                let attempt =
                    attempt(self.slow.clone(), target, tls, hello.clone(), self.pressure.clone(), self.redials.clone());
                attempts.spawn(async move { Ok((target, attempt.await?)) });
                due = false;
            }
            if attempts.is_empty() && looked_up {
                return Err(failure);
            }
            tokio::select! {
                Some(attempt) = attempts.join_next() => match attempt? {
                    Ok((target, connection)) => {
                        self.names.confirm(name, target);
                        return Ok(connection);
                    }
                    Err(error) => (failure, due) = (most_telling(failure, explain(error)), true),
                },
                found = &mut lookup, if due && !looked_up => {
                    looked_up = true;
                    match found {
                        Ok(found) => untried.extend(found.filter(|target| !known.contains(target))),
                        Err(error) => failure = most_telling(failure, error),
                    }
                    untried.reverse();
                }
                () = sleep(HEAD_START), if !due => due = true,
            }
        }
    }

    /// One call on a connection of its own.
    pub async fn call(&self, address: &str, group: GroupId, request: Request) -> Result<Response> {
        let exchange = async {
            let (mut frames, mut writer) = self.dial(address, Hello::new(0, None, Lane::Work)).await?;
            send(&mut writer, &Call::new(1, group, request)).await?;
            loop {
                for notice in frames.notices(self).await?.0 {
                    if let Notice::Reply(reply) = notice {
                        return io::Result::Ok(reply.response);
                    }
                }
            }
        };
        exchange.await.map_err(|error| dial_error(address, &error))
    }
}

pub(crate) fn stalled(_: Elapsed) -> io::Error {
    io::ErrorKind::TimedOut.into()
}

/// A single call has none.
fn link_of(hello: &Hello) -> Option<(NodeId, Lane)> {
    hello.callee.as_ref().map(|(node, _)| (*node, hello.lane))
}

/// Leaves in `slow` the oldest attempt that is still running.
async fn attempt(
    slow: Arc<Mutex<Vec<Attempt>>>,
    target: SocketAddr,
    tls: Option<Tls>,
    hello: Hello,
    pressure: Pressure,
    redials: Arc<Redials>,
) -> io::Result<Connection> {
    let began = Instant::now();
    slow.lock().retain(|it| began < it.began + SLOW_ATTEMPT);
    let mut earlier = slow.lock().extract_if(.., |it| it.target == target && it.hello == hello).next();
    let (lane, own_hello) = (hello.lane, hello.clone());
    let task = AbortOnDropHandle::new(tokio::spawn(async move {
        redials.pay(link_of(&own_hello).map_or(Past::Untried, |link| redials.past(link))).await;
        let paid_at = Instant::now();
        let outcome = connect(target, tls, own_hello, || pressure.is_on(lane) && redials.may_knock()).await;
        redials.ended(paid_at.elapsed(), outcome.is_ok());
        outcome
    }));
    let mut own = Attempt { target, hello, began, task };
    loop {
        tokio::select! {
            outcome = &mut own.task => return outcome?,
            Some(outcome) = async { Some((&mut earlier.as_mut()?.task).await) } => match outcome {
                Ok(Ok(connection)) if !connection.0.credential.as_ref().is_some_and(|it| it.is_withdrawn()) => {
                    return Ok(connection);
                }
                _ => earlier = None,
            },
            () = sleep_until(own.began + STALL) => break,
        }
    }
    slow.lock().push(earlier.unwrap_or(own));
    Err(io::ErrorKind::TimedOut.into())
}

/// Opens a connection. While it `is_pressed`, fresh requests race the first, which alone may be slow or fail.
async fn knock<S: Send + 'static, F: Future<Output = io::Result<S>> + Send + 'static>(
    open: impl Fn() -> F,
    is_pressed: impl Fn() -> bool,
) -> io::Result<S> {
    let (mut first, mut others) = (std::pin::pin!(open()), JoinSet::new());
    let (began, mut due) = (Instant::now(), Instant::now() + KNOCK);
    loop {
        tokio::select! {
            outcome = &mut first => return outcome,
            Some(outcome) = others.join_next() => if let Ok(Ok(Ok(socket))) = outcome {
                return Ok(socket);
            },
            // After that it is the next dial's turn.
            () = sleep_until(due), if due < began + STALL => {
                due = Instant::now() + KNOCK;
                if is_pressed() {
                    others.spawn(timeout(2 * KNOCK, open()));
                }
            }
        }
    }
}

async fn connect(
    target: SocketAddr,
    tls: Option<Tls>,
    hello: Hello,
    is_pressed: impl Fn() -> bool,
) -> io::Result<Connection> {
    let socket = knock(|| TcpStream::connect(target), is_pressed).await?;
    let backoff = Backoff::of(&socket);
    socket.set_nodelay(true)?;
    socket2::SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE).with_interval(PROBE))?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(STALL))?;
    let handover = Handover::default();
    let socket = Socket::new(socket, handover.clone());
    let (stream, credential): (Box<dyn Stream>, _) = match tls {
        Some(tls) => {
            let stream = TlsConnector::from(tls.client_config()).connect(Tls::server_name(), socket).await?;
            let credential = tls.credential(stream.get_ref().1).ok_or_else(withdrawn)?;
            (Box::new(stream), Some(credential))
        }
        None => (Box::new(socket), None),
    };
    let (reader, mut writer) = tokio::io::split(stream);
    writer.write_all(&hello.frame()).await?;
    writer.flush().await?;
    let mut frames = Frames { reader, buffer: Vec::new(), reactors: 1, backoff, credential, handover };
    let theirs = frames.hello().await?;
    theirs.check(&hello)?;
    if theirs.cluster == 0 && hello.cluster != 0 {
        return Err(io::Error::other("it is in no cluster yet"));
    }
    frames.reactors = usize::from(theirs.reactor).max(1);
    Ok((frames, writer))
}

async fn send(stream: &mut (impl AsyncWrite + Unpin), message: &impl serde::Serialize) -> io::Result<()> {
    let mut frame = Vec::new();
    wire::encode(message, &mut frame);
    stream.write_all(&frame).await?;
    stream.flush().await
}

/// What a node sends on one connection.
pub(crate) struct Frames {
    reader: ReadHalf<Box<dyn Stream>>,
    buffer: Vec<u8>,
    /// How many of its reactors the node wants calls spread over.
    pub reactors: usize,
    /// Of what is sent to it.
    pub backoff: Backoff,
    /// The node's.
    pub credential: Option<Arc<Credential>>,
    pub handover: Handover,
}

impl Frames {
    async fn hello(&mut self) -> io::Result<Hello> {
        loop {
            if let Some((hello, length)) = Hello::decode(&self.buffer)? {
                self.buffer.drain(..length);
                return Ok(hello);
            }
            self.fill().await?;
        }
    }

    /// All that has arrived, which is at least one, and its size.
    pub async fn notices(&mut self, dialer: &Dialer) -> io::Result<(Vec<Notice>, usize)> {
        let (mut notices, mut used, mut longest) = (Vec::new(), 0, 0);
        loop {
            while let Some((notice, length)) = wire::decode(&self.buffer[used..]).map_err(io::Error::other)? {
                notices.push(notice);
                (used, longest) = (used + length, longest.max(length));
            }
            if longest.max(self.buffer.len() - used) >= DATA_BYTES {
                *dialer.data_at.lock() = Instant::now();
            }
            if used > 0 {
                self.buffer.drain(..used);
                return Ok((notices, used));
            }
            self.fill().await?;
        }
    }

    async fn fill(&mut self) -> io::Result<()> {
        self.buffer.reserve(READ_BYTES);
        match self.reader.read_buf(&mut self.buffer).await? {
            0 => Err(io::Error::other("it closed the connection")),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::net::TcpListener;

    /// Answers every connection with a hello that carries `refusal`.
    async fn node(refusal: Option<Refusal>) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, mut sockets) = (listener.local_addr().unwrap(), Vec::new());
        let hello = Hello { refusal, ..Hello::new(0, None, Lane::Work) };
        tokio::spawn(async move {
            while let Ok((mut socket, _)) = listener.accept().await {
                socket.write_all(&hello.frame()).await.unwrap();
                sockets.push(socket);
            }
        });
        address
    }

    async fn race(dialer: &Dialer, lookup_takes: Duration, found: Vec<SocketAddr>) -> io::Result<SocketAddr> {
        let lookup = async {
            sleep(lookup_takes).await;
            Ok(found.into_iter())
        };
        dialer.race("store:1", lookup, Hello::new(0, None, Lane::Work)).await?;
        Ok(dialer.names.known("store:1")[0])
    }

    /// Linux lists each socket's peer, its state (1 is established) and its timer (2 is the keep-alive).
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_connection_that_only_waits_is_probed() {
        let node = node(None).await;
        let _waiting = connect(node, None, Hello::new(0, None, Lane::Work), || false).await.unwrap();
        let is_probed = |line: &str| {
            let fields = Vec::from_iter(line.split_whitespace());
            fields[2].ends_with(&format!(":{:04X}", node.port())) && fields[3] == "01" && fields[5].starts_with("02:")
        };
        // The list can skip a socket while others open and close.
        let listed = async {
            while !std::fs::read_to_string("/proc/net/tcp").unwrap().lines().any(is_probed) {
                sleep(KNOCK).await;
            }
        };
        timeout(3 * PROBE, listed).await.expect("it would wait for ever for a machine that was reset");
    }

    #[tokio::test]
    async fn every_address_gets_its_turn() {
        let dialer = Dialer::new(&ClientBuilder::default()).unwrap();
        let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (wrong, right) = (node(Some(Refusal::OtherNode("db2:1".into()))).await, node(None).await);
        let error = race(&dialer, Duration::ZERO, vec![wrong]).await.unwrap_err();
        assert_eq!(Refusal::of(&error), Some(&Refusal::OtherNode("db2:1".into())));
        assert_eq!(
            race(&dialer, Duration::ZERO, vec![silent.local_addr().unwrap(), wrong, right]).await.unwrap(),
            right
        );
    }

    #[tokio::test]
    async fn a_node_that_answers_after_a_dial_has_failed_is_reached_by_the_next() {
        let dialer = Dialer::new(&ClientBuilder::default()).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let far = listener.local_addr().unwrap();
        assert_eq!(race(&dialer, Duration::ZERO, vec![far]).await.unwrap_err().kind(), io::ErrorKind::TimedOut);
        let (mut first, _) = listener.accept().await.unwrap();
        first.write_all(&Hello::new(0, None, Lane::Work).frame()).await.unwrap();
        assert_eq!(race(&dialer, Duration::ZERO, vec![far]).await.unwrap(), far);
    }

    #[tokio::test]
    async fn a_slow_lookup_fails_no_connection_and_delays_only_the_first() {
        let (dialer, right) = (Dialer::new(&ClientBuilder::default()).unwrap(), node(None).await);
        assert_eq!(race(&dialer, STALL + HEAD_START, vec![right]).await.unwrap(), right);
        assert_eq!(race(&dialer, Duration::from_secs(3_600), Vec::new()).await.unwrap(), right);
    }

    #[tokio::test]
    async fn a_pressed_dial_does_not_wait_for_tcp_to_repeat_a_lost_first_packet() {
        let opened = std::cell::Cell::new(0);
        let open = || {
            let is_lost = opened.replace(opened.get() + 1) == 0;
            async move { if is_lost { std::future::pending().await } else { Ok(()) } }
        };
        assert!(timeout(4 * KNOCK, knock(open, || false)).await.is_err());
        assert_eq!(opened.take(), 1);
        timeout(Duration::from_secs(60), knock(open, || true)).await.expect("it waits for TCP").unwrap();
    }
}
