//! A small HTTP listener for metrics and health checks, on a thread of its own.
//!
//! Invariant: it always accepts, so connections that say nothing keep no probe waiting.

use crate::audit::{Act, Who};
use anyhow::{Context, Result};
use http_body_util::Full;
pub use hyper::StatusCode;
use hyper::body::{Bytes, Incoming};
use hyper::header::{CONTENT_TYPE, HOST};
use hyper::http::uri::Authority;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use leasehold_net::{Shown, Tls};
use leasehold_proto::Permissions;
use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

const MAX_CONNECTIONS: usize = 128;
/// From one host, as when its probes and a scrape meet.
const FEW: usize = 8;
/// For a connection, which carries one request.
const PATIENCE: Duration = Duration::from_secs(10);

pub struct Page {
    pub status: StatusCode,
    pub content_type: &'static str,
    pub body: String,
}

impl Page {
    pub fn text(status: StatusCode, line: &str) -> Page {
        Page { status, content_type: "text/plain; charset=utf-8", body: format!("{line}\n") }
    }

    pub fn metrics(registry: &prometheus::Registry) -> Page {
        let body = prometheus::TextEncoder::new().encode_to_string(&registry.gather()).expect("metrics are text");
        Page { status: StatusCode::OK, content_type: prometheus::TEXT_FORMAT, body }
    }
}

/// Answers each request with `page(path)` until the process ends. Returns the address that it listens on.
pub fn serve<F>(
    address: SocketAddr,
    tls: Option<Tls>,
    page: impl Fn(String, Visitor) -> F + Send + Sync + 'static,
) -> Result<SocketAddr>
where
    F: Future<Output = Page> + Send + 'static,
{
    let listener = std::net::TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    listener.set_nonblocking(true)?;
    let bound = listener.local_addr()?;
    let (page, mut open) = (Arc::new(page), Vec::<Connection>::new());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = {
        let _inside = runtime.enter();
        TcpListener::from_std(listener)?
    };
    let accept = async move {
        loop {
            let Ok((socket, from)) = listener.accept().await else {
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            };
            make_room(&mut open);
            let (has_asked, page) = (Arc::new(AtomicBool::new(false)), page.clone());
            let asked = has_asked.clone();
            let noting = move |path, visitor| {
                asked.store(true, Relaxed);
                page(path, visitor)
            };
            let exchange = tokio::time::timeout(PATIENCE, secure(socket, tls.clone(), noting));
            open.push(Connection { from: from.ip(), has_asked, task: tokio::spawn(async { drop(exchange.await) }) });
            // A request that has arrived is read before the next connection can take its place.
            tokio::task::yield_now().await;
        }
    };
    std::thread::Builder::new().name("http".to_owned()).spawn(move || runtime.block_on(accept))?;
    Ok(bound)
}

struct Connection {
    from: IpAddr,
    has_asked: Arc<AtomicBool>,
    task: JoinHandle<()>,
}

/// Closes the oldest connection that has asked for nothing, and first those of a host that has more than any prober.
fn make_room(open: &mut Vec<Connection>) {
    open.retain(|it| !it.task.is_finished());
    if open.len() >= MAX_CONNECTIONS {
        let mut counts = HashMap::<_, usize>::new();
        open.iter().for_each(|it| *counts.entry(it.from).or_default() += 1);
        let claim = |&at: &usize| (Reverse(counts[&open[at].from].max(FEW)), open[at].has_asked.load(Relaxed));
        open.remove((0..open.len()).min_by_key(claim).expect("it is full")).task.abort();
    }
}

/// What a caller may see.
#[derive(Clone)]
pub enum Visitor {
    /// On a port that was opened with `--insecure`.
    Trusted,
    Certified(Arc<Permissions>),
    /// On a loopback port without TLS, where it may be a browser.
    Local,
    /// Has no certificate, as is usual for an orchestrator's probes.
    Anonymous,
}

impl Visitor {
    fn refusal(&self, request: &Request<Incoming>) -> Option<&'static str> {
        match self {
            Visitor::Trusted | Visitor::Certified(_) => None,
            Visitor::Local => (request.headers().get(HOST))
                .is_some_and(|host| !is_local(host.as_bytes()))
                .then_some("ask for localhost or an IP address"),
            Visitor::Anonymous => (!["/health", "/ready"].contains(&request.uri().path()))
                .then_some("all but /health and /ready need HTTPS and a certificate"),
        }
    }
}

async fn secure<F: Future<Output = Page>>(
    socket: TcpStream,
    tls: Option<Tls>,
    page: impl Fn(String, Visitor) -> F,
) -> Result<()> {
    const TLS_HANDSHAKE: u8 = 22;
    let mut first = [0];
    socket.peek(&mut first).await?;
    let from = socket.peer_addr()?;
    let visitor = match tls {
        Some(tls) if first == [TLS_HANDSHAKE] => {
            let (config, shown) = tls.accept_anyone();
            let handshake = tokio_rustls::TlsAcceptor::from(Arc::new(config)).accept(socket).await;
            let stream = handshake.inspect_err(|error| crate::audit::turned_away(&shown, from, error))?;
            let credential = tls.credential(stream.get_ref().1);
            let visitor = credential.map_or(Visitor::Anonymous, |it| Visitor::Certified(it.access.permissions.clone()));
            return answer(stream, Who::stranger(&shown, from), visitor, page).await;
        }
        Some(_) => Visitor::Anonymous,
        None if socket.local_addr()?.ip().to_canonical().is_loopback() => Visitor::Local,
        None => Visitor::Trusted,
    };
    answer(socket, Who::stranger(&Shown::default(), from), visitor, page).await
}

async fn answer<F: Future<Output = Page>>(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    stranger: Arc<Who>,
    visitor: Visitor,
    page: impl Fn(String, Visitor) -> F,
) -> Result<()> {
    let service = hyper::service::service_fn(|request: Request<Incoming>| {
        let page =
            visitor.refusal(&request).map_or_else(|| Ok(page(request.uri().path().to_owned(), visitor.clone())), Err);
        if let Err(why) = page {
            Act::new("http").begin(&stranger).refuse(why);
        }
        async move {
            let Page { status, content_type, body } = match page {
                Ok(page) => page.await,
                Err(why) => Page::text(StatusCode::FORBIDDEN, why),
            };
            Response::builder().status(status).header(CONTENT_TYPE, content_type).body(Full::new(Bytes::from(body)))
        }
    });
    let mut http = hyper::server::conn::http1::Builder::new();
    Ok(http.keep_alive(false).serve_connection(TokioIo::new(stream), service).await?)
}

/// A web site can point its own name at loopback, and have a browser on this machine read our pages for it.
fn is_local(host: &[u8]) -> bool {
    Authority::try_from(host)
        .is_ok_and(|host| host.host() == "localhost" || host.host().trim_matches(['[', ']']).parse::<IpAddr>().is_ok())
}

#[test]
fn only_localhost_and_addresses_are_local() {
    assert!(["localhost:80", "127.0.0.1", "[::1]:80"].iter().all(|host| is_local(host.as_bytes())));
    assert!(!["shop.example", "localhost.example:80", ""].iter().any(|host| is_local(host.as_bytes())));
}

/// No connection times out while the test runs, so the probe is answered only if one makes way.
#[test]
fn connections_that_say_nothing_make_way_for_a_probe() {
    use std::io::{Read, Write};
    let address = serve(([127, 0, 0, 1], 0).into(), None, async |_, _| Page::text(StatusCode::OK, "ok")).unwrap();
    let connect = || std::net::TcpStream::connect_timeout(&address, PATIENCE / 2).unwrap();
    let _silent = Vec::from_iter((0..MAX_CONNECTIONS + 20).map(|_| connect()));
    let (mut probe, mut answer) = (connect(), String::new());
    probe.set_read_timeout(Some(PATIENCE / 2)).unwrap();
    probe.write_all(b"GET /ready HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
    probe.read_to_string(&mut answer).unwrap();
    assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
}

#[tokio::test]
async fn strangers_with_an_address_each_do_not_make_the_prober_the_greediest() {
    let connection = |from: u8| {
        let task = tokio::spawn(std::future::pending());
        Connection { from: [127, 0, 0, from].into(), has_asked: Arc::default(), task }
    };
    let mut open = Vec::from_iter((2..MAX_CONNECTIONS as u8).chain([1, 1]).map(connection));
    make_room(&mut open);
    assert!(
        open.len() < MAX_CONNECTIONS && open.iter().filter(|it| it.from == IpAddr::from([127, 0, 0, 1])).count() == 2
    );
}
