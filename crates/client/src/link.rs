//! One connection to one node, served by one task. Another deals with its end.
//!
//! Invariant: calls leave in the order in which the coordinator sent them, or the coordinator hears
//! that the connection broke. All that was queued since the last write goes out in the next one.
//!
//! After lost packets TCP may not try again before a lease has ended. So a heartbeat that is [pressed](crate::dial::Pressure)
//! does not queue behind them, but takes a new connection.

use crate::causes::{Causes, dial_error};
use crate::dial::{Connection, Frames, stalled};
use crate::driver::{Driver, State};
use leasehold_coordinator::Micros;
use leasehold_proto::wire::{self, Hello, Lane, Refusal, STALL};
use leasehold_proto::{Call, NodeId};
use parking_lot::Mutex;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::task::AbortHandle;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

/// Calls beyond this backlog are dropped, which the coordinator treats like any lost message.
const MAX_BACKLOG_BYTES: usize = 64 << 20;

/// A write buffer that has grown past this is not kept.
const KEPT_BYTES: usize = 256 << 10;

/// How long a link that a full node refused shares another's connection, before it tries again.
const SHARING: Duration = Duration::from_secs(5);

/// How often a client that has no connection dials although it has nothing to send.
const RETURN: Duration = Duration::from_secs(1);

/// With the number of the node's reactor. Heartbeats all go to the first.
pub(crate) type LinkId = (NodeId, Lane, usize);

pub(crate) struct Link {
    outbox: Arc<Mutex<Outbox>>,
    task: AbortHandle,
}

#[derive(Default)]
struct Outbox {
    queued: Vec<u8>,
    /// Present while the writer has nothing to write.
    idle: Option<Waker>,
    connected: bool,
    is_shared: bool,
}

impl Link {
    pub fn open(driver: &Arc<Driver>, id: LinkId, address: String, cluster: u64) -> Link {
        let outbox = Arc::new(Mutex::default());
        let runtime = if id.1 == Lane::Pulse { &driver.threads.pulse } else { &driver.threads.work };
        let serving =
            AbortOnDropHandle::new(runtime.spawn(serve(driver.clone(), id, address.clone(), cluster, outbox.clone())));
        let task = driver.threads.work.spawn({
            let (driver, outbox) = (driver.clone(), outbox.clone());
            async move {
                let Ok(served) = serving.await else { return };
                let full = served.as_ref().is_err_and(|error| Refusal::of(error) == Some(&Refusal::Full));
                if full && driver.update(|state, _| share_another(state, id)) {
                    tokio::time::sleep(SHARING).await;
                    return driver.update(|state, _| drop(state.links.remove(&id)));
                }
                let pause = if served.is_ok() { Duration::ZERO } else { RETURN };
                let end = driver.update_in_turns(|state, now| {
                    if served.is_err() && !full {
                        driver.seek_map(state, &address);
                    }
                    note(state, now, |causes| match served {
                        Ok(()) => causes.disconnected(),
                        Err(error) => causes.dial_failed(id.0, dial_error(&address, &error)),
                    });
                    state.links.retain(|_, link| !Arc::ptr_eq(&link.outbox, &outbox));
                    state.coordinator.disconnected(now, id.0, id.1);
                    if state.links.is_empty() && state.causes.shut_out(state.coordinator.map().nodes.len()).is_none() {
                        driver.come_back(state, pause);
                    }
                });
                end.await;
            }
        });
        Link { outbox, task: task.abort_handle() }
    }

    /// Returns the writer's waker, if it needs waking.
    pub fn push(&mut self, call: &Call) -> Option<Waker> {
        let mut outbox = self.outbox.lock();
        if outbox.queued.len() < MAX_BACKLOG_BYTES {
            wire::encode(call, &mut outbox.queued);
        }
        outbox.idle.take()
    }

    pub fn is_connected(&self) -> bool {
        self.outbox.lock().connected
    }

    pub fn is_flushed(&self) -> bool {
        self.outbox.lock().idle.is_some()
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Has the link send on one that the node has already accepted, if there is any. A client would otherwise lose a node that
/// it is connected to, as soon as it needs another lane or reactor there.
fn share_another(state: &mut State, id: LinkId) -> bool {
    let usable = |(other, link): &(&LinkId, &Link)| other.0 == id.0 && link.is_connected();
    let Some(shared) = state.links.iter().find(usable).map(|(_, link)| link.outbox.clone()) else { return false };
    let Some(link) = state.links.get_mut(&id) else { return false };
    let own = std::mem::replace(&mut link.outbox, shared);
    let mut shared = link.outbox.lock();
    shared.is_shared = true;
    shared.queued.append(&mut own.lock().queued);
    shared.idle.take().into_iter().for_each(Waker::wake);
    true
}

/// Fails if no connection is made. Otherwise returns when that breaks.
async fn serve(
    driver: Arc<Driver>,
    id: LinkId,
    address: String,
    cluster: u64,
    outbox: Arc<Mutex<Outbox>>,
) -> io::Result<()> {
    let hello = Hello { callee: Some((id.0, address.clone())), reactor: id.2 as u8, ..Hello::new(cluster, None, id.1) };
    let (dial, is_pressed) = (|| driver.dialer.dial(&address, hello.clone()), || driver.dialer.pressure.is_on(id.1));
    loop {
        let (frames, writer) = match dial().await {
            // The heartbeat that waits here may be the last in time.
            Err(error) if error.kind() == io::ErrorKind::TimedOut && is_pressed() => dial().await?,
            dialled => dialled?,
        };
        outbox.lock().connected = true;
        let (reactors, credential) = (frames.reactors, frames.credential.clone());
        driver.post_urgent(move |state, now| {
            if (id.1, id.2) == (Lane::Work, 0) {
                state.coordinator.set_reactors(id.0, reactors);
            }
            note(state, now, |causes| causes.connected(id.0));
        });
        let handover = frames.handover.clone();
        let exchange = exchange(driver.clone(), id, outbox.clone(), (frames, writer));
        let ended = tokio::select! {
            biased;
            error = driver.dialer.until_withdrawn(credential) => Err(error),
            ended = async {
                if id.1 == Lane::Pulse {
                    return exchange.await;
                }
                handover.get_or_init(|| driver.engine.clone()).run(exchange).await
            } => ended,
        };
        if let Err(error) = ended {
            tracing::debug!(address, %error, "lost a connection to a node");
            return Ok(());
        }
        outbox.lock().connected = false;
        driver.post_urgent(move |state, now| state.coordinator.disconnected(now, id.0, id.1));
    }
}

/// Ends as [`read`] or [`write()`] does.
async fn exchange(
    driver: Arc<Driver>,
    id: LinkId,
    outbox: Arc<Mutex<Outbox>>,
    connection: Connection,
) -> io::Result<()> {
    let (backoff, (frames, writer)) = (connection.0.backoff, connection);
    // Another lane that shares the connection must hear of its end.
    let is_stuck = || driver.dialer.pressure.is_on(id.1) && backoff.has_begun() && !outbox.lock().is_shared;
    let is_stuck = || is_stuck() && driver.dialer.redials.may_hang_up();
    tokio::select! {
        biased;
        ended = read(&driver, id, frames) => ended,
        ended = write(&outbox, writer, is_stuck) => ended,
    }
}

fn note(state: &mut State, now: Micros, change: impl FnOnce(&mut Causes)) {
    change(&mut state.causes);
    let cause = state.causes.shut_out(state.coordinator.map().nodes.len());
    state.coordinator.set_shut_out(now, cause);
}

async fn read(driver: &Arc<Driver>, id: LinkId, mut frames: Frames) -> io::Result<()> {
    let mut posted_bytes = 0;
    loop {
        let (notices, bytes) = frames.notices(&driver.dialer).await?;
        let notices = notices.into_iter();
        if id.1 == Lane::Pulse {
            driver.post_urgent(move |state, now| notices.for_each(|it| state.coordinator.receive(now, id.0, it)));
        } else {
            driver.post_in_turn(move |state, now| state.receive(now, id.0, notices)).await;
            // The inbox counts only its inputs, and each of these may have megabytes.
            posted_bytes += bytes;
            if posted_bytes >= leasehold_proto::limits::CHUNK_BYTES {
                posted_bytes = 0;
                driver.update_in_turns(|_, _| {}).await;
            }
        }
    }
}

/// Returns without an error, and leaves what is queued, if that would go to a connection which `is_stuck`.
async fn write(
    outbox: &Mutex<Outbox>,
    mut writer: impl AsyncWrite + Unpin,
    is_stuck: impl Fn() -> bool,
) -> io::Result<()> {
    let mut batch = Vec::new();
    loop {
        poll_fn(|cx| {
            let mut outbox = outbox.lock();
            if outbox.queued.is_empty() {
                outbox.idle = Some(cx.waker().clone());
                return Poll::Pending;
            }
            Poll::Ready(())
        })
        .await;
        if is_stuck() {
            return Ok(());
        }
        std::mem::swap(&mut batch, &mut outbox.lock().queued);
        for part in batch.chunks(KEPT_BYTES) {
            timeout(STALL, writer.write_all(part)).await.map_err(stalled)??;
        }
        timeout(STALL, writer.flush()).await.map_err(stalled)??;
        batch.clear();
        batch.shrink_to(KEPT_BYTES);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use crate::dial::Dialer;
    use crate::runtime::Threads;
    use leasehold_coordinator::Config;
    use leasehold_proto::{ClusterMap, Request};
    use socket2::{SockFilter, SockRef};
    use tokio::io::AsyncReadExt;
    use tokio::net::{TcpListener, TcpStream};

    /// The next connection that brings a call.
    async fn accept(listener: &TcpListener) -> TcpStream {
        let hello = Hello::new(1, Some(1), Lane::Pulse).frame();
        loop {
            let ((mut socket, _), mut input) = (listener.accept().await.unwrap(), Vec::new());
            _ = socket.write_all(&hello).await;
            while let Ok(1..) = socket.read_buf(&mut input).await {
                let Some((theirs, length)) = Hello::decode(&input).unwrap() else { continue };
                if theirs.lane == Lane::Pulse && input.len() > length {
                    return socket;
                }
            }
        }
    }

    /// Whether a link's calls come on a new connection once the first loses all packets, before TCP gives that up.
    async fn goes_round_lost_packets(pressure: Duration) -> bool {
        const DEAF: SockFilter = SockFilter::new(0x06, 0, 0, 0);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let map = ClusterMap::new(1, vec![(address.clone(), String::new())], 1, 1, 600_000).unwrap().into();
        let (dialer, own) = (Dialer::new(&crate::Client::builder()).unwrap(), Threads::start().await.unwrap());
        dialer.pressure.keep_for(pressure);
        let driver = Driver::new(Config::new(1), map, dialer.into(), Vec::new(), own, Default::default()).unwrap();
        driver.start();
        let mut link = Link::open(&driver, (1, Lane::Pulse, 0), address, 1);
        let calls = async {
            while !link.task.is_finished() {
                link.push(&Call::new(1, 0, Request::Probe)).into_iter().for_each(Waker::wake);
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        let node = async {
            let first = accept(&listener).await;
            SockRef::from(&first).attach_filter(&[DEAF]).unwrap();
            accept(&listener).await
        };
        tokio::select! {
            () = calls => false,
            _ = node => true,
        }
    }

    /// A round shows nothing if this process stands still until TCP has given up.
    #[tokio::test]
    async fn a_pressed_heartbeat_takes_a_new_connection_after_lost_packets() {
        assert!(!goes_round_lost_packets(Duration::ZERO).await);
        for _ in 0..10 {
            if goes_round_lost_packets(Duration::from_secs(3_600)).await {
                return;
            }
        }
        panic!("it waits in TCP's back-off");
    }
}
