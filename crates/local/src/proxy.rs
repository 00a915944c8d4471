//! A TCP proxy on loopback that delays, holds or drops traffic, one way or both.
//!
//! Invariant: what comes out of a connection is a prefix of what went in.
//!
//! A cut looks like silence: neither bytes nor the closing of a connection get through it. A connection that has
//! lost bytes cannot go on, so it is closed when the cut ends.

use leasehold_net::ROUTES_VARIABLE;
use std::io;
use std::sync::LazyLock;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::Instant;

/// Proxies have their own threads, so that a busy or blocked caller cuts nothing by accident.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread().worker_threads(2).thread_name("proxy").enable_all().build().expect("threads can start")
});

/// What happens to the bytes that travel one way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Flow {
    #[default]
    Pass,
    /// They arrive late, when the cut ends.
    Hold,
    /// They never arrive.
    Drop,
}

/// Listens on a free port until dropped.
#[derive(Debug)]
pub struct Proxy {
    address: String,
    target: String,
    outbound: watch::Sender<Flow>,
    inbound: watch::Sender<Flow>,
    task: JoinHandle<()>,
}

impl Proxy {
    pub fn start(target: &str) -> io::Result<Proxy> {
        Proxy::distant(target, Duration::ZERO)
    }

    /// It adds so much to each round trip.
    pub fn distant(target: &str, round_trip: Duration) -> io::Result<Proxy> {
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?.to_string();
        let _runtime = RUNTIME.enter();
        let (outbound, inbound) = (watch::Sender::default(), watch::Sender::default());
        let flows = (outbound.subscribe(), inbound.subscribe());
        let task = RUNTIME.spawn(accept(TcpListener::from_std(listener)?, target.to_owned(), flows, round_trip / 2));
        Ok(Proxy { address, target: target.to_owned(), outbound, inbound, task })
    }

    /// Where to connect.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// `outbound` is from whoever connects to the target, and `inbound` is back.
    pub fn set(&self, outbound: Flow, inbound: Flow) {
        self.set_outbound(outbound);
        self.set_inbound(inbound);
    }

    pub fn set_outbound(&self, flow: Flow) {
        self.outbound.send_replace(flow);
    }

    pub fn set_inbound(&self, flow: Flow) {
        self.inbound.send_replace(flow);
    }

    pub fn heal(&self) {
        self.set(Flow::Pass, Flow::Pass);
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.task.abort();
    }
}

type Flows = (watch::Receiver<Flow>, watch::Receiver<Flow>);

async fn accept(listener: TcpListener, target: String, flows: Flows, delay: Duration) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Ok((near, _)) = listener.accept() => drop(connections.spawn(relay(near, target.clone(), flows.clone(), delay))),
            Some(_) = connections.join_next() => {}
            else => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    }
}

async fn relay(mut near: TcpStream, target: String, (outbound, mut inbound): Flows, delay: Duration) -> io::Result<()> {
    let Ok(mut far) = TcpStream::connect(target).await else {
        let _ = inbound.wait_for(|flow| *flow == Flow::Pass).await;
        return Ok(());
    };
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
    tokio::select! {
        _ = carry(from_near, to_far, outbound, delay) => Ok(()),
        _ = carry(from_far, to_near, inbound, delay) => Ok(()),
    }
}

/// Pumps the bytes, and the end of them, each after `delay`.
async fn carry(mut from: ReadHalf<'_>, to: WriteHalf<'_>, flow: watch::Receiver<Flow>, delay: Duration) -> Option<()> {
    if delay.is_zero() {
        return pump(from, to, flow).await;
    }
    let ((mut arriving, arrived), (sending, mut sent)) = (tokio::io::duplex(32 << 10), mpsc::channel(1_024));
    let send = async move {
        let mut buffer = vec![0; 32 << 10];
        loop {
            let count = from.read(&mut buffer).await.unwrap_or(0);
            if sending.send((Instant::now() + delay, buffer[..count].to_vec())).await.is_err() || count == 0 {
                break;
            }
        }
    };
    let arrive = async move {
        while let Some((at, bytes)) = sent.recv().await {
            tokio::time::sleep_until(at).await;
            _ = arriving.write_all(&bytes).await;
        }
    };
    tokio::select! {
        ended = pump(arrived, to, flow) => ended,
        _ = async { tokio::join!(send, arrive, std::future::pending::<()>()) } => None,
    }
}

/// Ends once `from` has closed or lost bytes, and the other side may know it.
async fn pump(mut from: impl AsyncRead + Unpin, mut to: WriteHalf<'_>, mut flow: watch::Receiver<Flow>) -> Option<()> {
    let mut buffer = vec![0; 32 << 10];
    let mut writable = true;
    loop {
        let count = from.read(&mut buffer).await.unwrap_or(0);
        let now = *flow.wait_for(|flow| *flow != Flow::Hold).await.ok()?;
        if count == 0 || now == Flow::Drop {
            break;
        }
        // A failed write means that `to` has closed, which is for the opposite direction to pass on.
        writable = writable && to.write_all(&buffer[..count]).await.is_ok();
    }
    loop {
        tokio::select! {
            Ok(1..) = from.read(&mut buffer) => {}
            _ = flow.wait_for(|flow| *flow == Flow::Pass) => return Some(()),
        }
    }
}

/// One process's links: a proxy in front of each node that it dials.
#[derive(Debug)]
pub struct Links(Vec<Proxy>);

impl Links {
    pub fn new(nodes: &[String]) -> io::Result<Links> {
        Links::distant(nodes, |_| Duration::ZERO)
    }

    /// With the round trip to each node, by its place in the list.
    pub fn distant(nodes: &[String], round_trip: impl Fn(usize) -> Duration) -> io::Result<Links> {
        let proxies = nodes.iter().enumerate().map(|(at, node)| Proxy::distant(node, round_trip(at)));
        proxies.collect::<io::Result<_>>().map(Links)
    }

    /// `advertised=actual,...`, which sends a process's connections through these proxies.
    pub fn routes(&self) -> String {
        self.0.iter().map(|proxy| format!("{}={}", proxy.target, proxy.address)).collect::<Vec<_>>().join(",")
    }

    /// Puts the process that `command` starts behind these proxies.
    pub fn attach(&self, command: &mut std::process::Command) {
        command.env(ROUTES_VARIABLE, self.routes());
    }

    /// The link to one node, by its place in the list given to [`Links::new`].
    pub fn to(&self, node: usize) -> &Proxy {
        &self.0[node]
    }

    /// Sets every link. `outbound` is what the process sends, and `inbound` is what it hears.
    pub fn set(&self, outbound: Flow, inbound: Flow) {
        self.0.iter().for_each(|proxy| proxy.set(outbound, inbound));
    }

    pub fn heal(&self) {
        self.set(Flow::Pass, Flow::Pass);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    fn link() -> (TcpStream, Proxy, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy = Proxy::start(&listener.local_addr().unwrap().to_string()).unwrap();
        (TcpStream::connect(proxy.address()).unwrap(), proxy, listener.accept().unwrap().0)
    }

    /// `None` for silence, and nothing for a closed connection.
    fn hear(stream: &mut TcpStream, millis: u64) -> Option<Vec<u8>> {
        stream.set_read_timeout(Some(Duration::from_millis(millis))).unwrap();
        let mut buffer = [0; 16];
        stream.read(&mut buffer).ok().map(|count| buffer[..count].to_vec())
    }

    #[test]
    fn held_bytes_arrive_late_while_the_other_way_flows() {
        let (mut near, proxy, mut far) = link();
        proxy.set(Flow::Hold, Flow::Pass);
        near.write_all(b"ask").unwrap();
        far.write_all(b"tell").unwrap();
        assert_eq!(hear(&mut near, 5_000).unwrap(), b"tell");
        assert_eq!(hear(&mut far, 200), None);
        proxy.heal();
        assert_eq!(hear(&mut far, 5_000).unwrap(), b"ask");
    }

    #[test]
    fn a_distant_proxy_delays_each_byte_and_then_the_close() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy = Proxy::distant(&listener.local_addr().unwrap().to_string(), Duration::from_millis(200)).unwrap();
        let (mut near, began) = (TcpStream::connect(proxy.address()).unwrap(), Instant::now());
        near.write_all(b"ask").unwrap();
        drop(near);
        let mut far = listener.accept().unwrap().0;
        assert_eq!(hear(&mut far, 5_000).unwrap(), b"ask");
        assert!(began.elapsed() >= Duration::from_millis(100));
        assert_eq!(hear(&mut far, 5_000).unwrap(), b"");
    }

    #[test]
    fn a_cut_hides_a_close_and_dropped_bytes_never_arrive() {
        let (mut near, proxy, mut far) = link();
        proxy.set(Flow::Drop, Flow::Drop);
        near.write_all(b"lost").unwrap();
        drop(near);
        assert_eq!(hear(&mut far, 500), None);
        proxy.heal();
        assert_eq!(hear(&mut far, 5_000).unwrap(), b"");
    }
}
