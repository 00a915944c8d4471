//! One thread with its own runtime, client and share of the connections, so that a call crosses no thread.

use crate::api::DESCRIPTORS;
use crate::arriving;
use crate::connection::Connection;
use crate::group::Members;
use crate::locked;
use crate::metrics::Metrics;
use crate::multiplex::Batches;
use crate::pieces;
use crate::read_room::ReadMemory;
use crate::service::{Methods, Service};
use crate::silence::{BETWEEN_PROBES, Silence};
use crate::succession::Successors;
use crate::turns::Turns;
use anyhow::Result;
use leasehold::{ClientBuilder, WatchMemory};
use leasehold_net::{Credential, Tls};
use leasehold_proto::wire::Refusal;
use leasehold_service::audit;
use opentelemetry_sdk::trace::SdkTracer;
use std::convert::Infallible;
use std::os::fd::AsRawFd;
use std::pin::pin;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio_rustls::TlsAcceptor;
use tokio_stream::StreamExt;
use tokio_stream::wrappers::ReceiverStream;
use tonic::service::Routes;
use tonic::transport::server::Server;
use tower::util::{MapRequestLayer, MapResponseLayer};

const HANDSHAKE: Duration = Duration::from_secs(10);
const BETWEEN_LOOKS_FOR_RENEWAL: Duration = Duration::from_secs(1);
const BETWEEN_DIALS: Duration = Duration::from_millis(500);
/// What waits in the kernel is ahead of every ping. Until then the streams take turns.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 64 << 10;
const STREAMS_PER_CONNECTION: u32 = 20_000;

pub struct Worker {
    pub methods: Methods,
    members: Arc<Members>,
    metrics: Arc<Metrics>,
    runtime: Handle,
    door: Door,
    turns: Turns,
}

#[derive(Clone)]
enum Door {
    Plain(mpsc::Sender<Connection<TcpStream>>),
    Tls(Arc<TlsDoor>),
}

type TlsServer = mpsc::Sender<Connection<tokio_rustls::server::TlsStream<TcpStream>>>;

/// Applications close a connection whose certificate is revoked. So each of the gateway's certificates has a server of its
/// own, and after a renewal only the calls that are open go on under the old one.
struct TlsDoor {
    tls: Tls,
    site: Site,
    current: Mutex<(Arc<Credential>, TlsServer)>,
}

impl TlsDoor {
    fn open(tls: Tls, site: Site) -> Arc<TlsDoor> {
        let door = Arc::new(TlsDoor { current: Mutex::new((tls.own(), site.serve())), tls, site });
        let watched = door.clone();
        door.site.runtime.spawn(async move {
            loop {
                tokio::time::sleep(BETWEEN_LOOKS_FOR_RENEWAL).await;
                watched.server_for(&watched.tls.own());
            }
        });
        door
    }

    /// A certificate that has been replaced during its handshake gets one that ends at once.
    fn server_for(&self, shown: &Credential) -> TlsServer {
        let (own, mut current) = (self.tls.own(), locked(&self.current));
        let is_own = |other: &Credential| (&other.serial, other.expires) == (&own.serial, own.expires);
        if !is_own(&current.0) {
            *current = (own.clone(), self.site.serve());
        }
        if is_own(shown) { current.1.clone() } else { self.site.serve() }
    }
}

/// What the workers have in common.
pub struct Shared {
    pub client: ClientBuilder,
    pub endpoints: Vec<String>,
    pub tls: Option<Tls>,
    pub metrics: Arc<Metrics>,
    pub write_room: Arc<Semaphore>,
    pub read_memory: ReadMemory,
    pub watch_memory: WatchMemory,
    pub last_commit: Arc<AtomicU64>,
    pub tracer: Option<Arc<SdkTracer>>,
    pub members: Arc<Members>,
    pub successors: Arc<Successors<Batches>>,
    /// The health service, to which each worker adds the rest.
    pub routes: Routes,
    /// Changes once, to tell applications to start their next transactions elsewhere.
    pub stopping: watch::Receiver<()>,
}

impl Worker {
    /// It refuses calls until it has connected. Its thread runs until the process ends.
    pub fn start(shared: &Shared) -> Result<Worker> {
        let own = Builder::new_current_thread().enable_all().build()?;
        let runtime = own.handle().clone();
        std::thread::Builder::new().name("gateway".into()).spawn(move || own.block_on(std::future::pending::<()>()))?;

        let reflection = || {
            tonic_reflection::server::Builder::configure()
                .register_encoded_file_descriptor_set(DESCRIPTORS)
                .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
        };
        let methods = Methods::default();
        let routes = (shared.routes.clone())
            .add_service(methods.clone().into_server())
            .add_service(reflection().build_v1()?)
            .add_service(reflection().build_v1alpha()?);
        let (room, stopping) = (shared.write_room.clone(), shared.stopping.clone());
        let site = Site { runtime: runtime.clone(), routes, room, stopping };
        let door = match &shared.tls {
            None => Door::Plain(site.serve()),
            Some(tls) => Door::Tls(TlsDoor::open(tls.clone(), site)),
        };
        Ok(Worker {
            methods,
            members: shared.members.clone(),
            metrics: shared.metrics.clone(),
            runtime,
            door,
            turns: Turns::default(),
        })
    }

    /// Waits for as long as the nodes are down.
    pub async fn connect(&self, shared: &Shared) -> Result<()> {
        let mut has_said = false;
        let db = loop {
            match self.runtime.spawn(shared.client.clone().connect(shared.endpoints.clone())).await? {
                Err(error) if error.is_transient() => {
                    if !std::mem::replace(&mut has_said, true) {
                        tracing::warn!(%error, "waiting for the cluster");
                    }
                    tokio::time::sleep(BETWEEN_DIALS).await;
                }
                outcome => break outcome?,
            }
        };
        self.methods.0.get_or_init(|| Service {
            db,
            metrics: shared.metrics.clone(),
            write_room: shared.write_room.clone(),
            read_memory: shared.read_memory.clone(),
            watch_memory: shared.watch_memory.clone(),
            last_commit: shared.last_commit.clone(),
            tracer: shared.tracer.clone(),
            turns: self.turns.clone(),
            owner: Arc::default(),
            successors: shared.successors.clone(),
        });
        Ok(())
    }

    pub fn admit(&self, socket: std::net::TcpStream, place: OwnedSemaphorePermit) {
        let (door, members, turns) = (self.door.clone(), self.members.clone(), self.turns.clone());
        let watches = self.metrics.watches.clone();
        self.runtime.spawn(async move {
            let silence = Silence::new(watches);
            socket.set_nodelay(true)?;
            #[cfg(target_os = "linux")]
            socket2::SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES)?;
            let (address, socket) = (socket.peer_addr()?, TcpStream::from_std(socket)?);
            match door {
                Door::Plain(server) => {
                    _ = server.send(Connection::new(socket, address, None, members, silence, place)).await
                }
                Door::Tls(door) => {
                    // In this order, an old certificate never passes for a later one.
                    let (tls, own) = (&door.tls, door.tls.own());
                    let (mut config, shown) = tls.accept_one();
                    config.alpn_protocols = vec![b"h2".to_vec()];
                    let handshake = pin!(TlsAcceptor::from(Arc::new(config)).accept(socket));
                    let admitted = tokio::time::timeout(HANDSHAKE, turns.take(handshake))
                        .await?
                        .and_then(|stream| Ok((tls.credential(stream.get_ref().1).ok_or(Refusal::Role)?, stream)));
                    let (credential, stream) =
                        admitted.inspect_err(|error| audit::turned_away(&shown, address, error))?;
                    let connection = Connection::new(stream, address, Some(credential), members, silence, place);
                    _ = door.server_for(&own).send(connection).await;
                }
            }
            std::io::Result::Ok(())
        });
    }
}

#[derive(Clone)]
struct Site {
    runtime: Handle,
    routes: Routes,
    room: Arc<Semaphore>,
    stopping: watch::Receiver<()>,
}

impl Site {
    /// Serves the connections that are sent to the result. Once that is dropped, it tells them to go, as when stopping.
    fn serve<T>(&self) -> mpsc::Sender<Connection<T>>
    where
        T: AsyncRead + AsyncWrite + AsRawFd + Unpin + Send + 'static,
    {
        let (door, connections) = mpsc::channel(64);
        let Site { runtime, routes, room, mut stopping } = self.clone();
        let server = Server::builder()
            .layer(MapRequestLayer::new(move |request| arriving::count(request, &room)))
            .layer(MapResponseLayer::new(pieces::cut))
            .max_concurrent_streams(STREAMS_PER_CONNECTION)
            // An application that drops all its transactions at once is not an attacker.
            .http2_max_pending_accept_reset_streams(Some(STREAMS_PER_CONNECTION as usize))
            // Every transaction's stream is always read, so these only bound what is on its way. An echo waits behind that.
            .initial_stream_window_size(256 << 10)
            .initial_connection_window_size(8 << 20)
            .http2_keepalive_interval(Some(BETWEEN_PROBES))
            // Only to free the sockets of applications that have gone. It outlasts the longest lease.
            .http2_keepalive_timeout(Some(Duration::from_millis(leasehold::limits::MAX_LEASE_MS.into())))
            .add_routes(routes);
        let connections = ReceiverStream::new(connections).map(Ok::<_, Infallible>);
        runtime.spawn(server.serve_with_incoming_shutdown(connections, async move { _ = stopping.changed().await }));
        door
    }
}
