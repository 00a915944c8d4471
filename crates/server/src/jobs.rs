//! Bulk work that an operator's command hands to the node, such as saving a shard's rows.
//!
//! Invariant: a job never runs on a reactor, and ends when its connection does.
//!
//! What a job means is the program's business. It reaches the shards as any client does, but may read their tables by itself.

use crate::mailbox::Letter;
use crate::outbox::ToClients;
use crate::shared::Shared;
use leasehold_net::Tls;
use leasehold_proto::wire::reactor_of;
use leasehold_proto::{Bytes, Job, META, Notice, Reply, Response};
use leasehold_service::audit::Entry;
use rustc_hash::FxHashMap;
use rustix::process::{getpriority_process, setpriority_process};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinHandle;

pub use leasehold_shard::frozen::{Frozen, Settled};

/// More wait for their turn.
const JOBS_AT_ONCE: usize = 8;
const NICER_BY: i32 = 5;
const FLUSH_PATIENCE: Duration = Duration::from_secs(2);

/// How a job reaches its own node.
pub struct Home {
    pub advertised: String,
    pub bound: SocketAddr,
    pub(crate) shared: Arc<Shared>,
}

impl Home {
    /// `None` while the node is in no cluster.
    pub async fn cluster(&self) -> Option<leasehold_proto::ClusterName> {
        let (answer, answered) = oneshot::channel();
        let visit = Letter::Visit(Box::new(move |node| _ = answer.send(node.map().map(|map| map.name()))));
        self.shared.mailboxes[0].post(&mut vec![visit]);
        answered.await.ok()?
    }

    /// Not the node's own, since a client that is refused takes up files that a node would not.
    pub fn tls(&self) -> Option<Tls> {
        self.shared.settings.tls.as_ref().map(Tls::independent)
    }

    /// `None` unless this node leads the shard, and soon has the snapshot in sound tables.
    pub async fn freeze(&self, settled: Settled) -> Option<Frozen> {
        let (mailboxes, began) = (&self.shared.mailboxes, Instant::now());
        while began.elapsed() < FLUSH_PATIENCE {
            let (answer, answered) = oneshot::channel();
            let visit = Letter::Visit(Box::new(move |node| _ = answer.send(node.freeze(settled))));
            mailboxes[reactor_of(settled.shard, mailboxes.len())].post(&mut vec![visit]);
            if let Poll::Ready(frozen) = answered.await.ok()? {
                return frozen;
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        None
    }
}

/// Does a job, completes its line of the audit trail, and returns the answer.
pub type Worker = fn(Arc<Home>, Job, Option<Entry>) -> Pin<Box<dyn Future<Output = Bytes> + Send>>;

/// Those of one set of connections.
pub(crate) struct Jobs {
    home: Arc<Home>,
    worker: Worker,
    running: FxHashMap<u64, JoinHandle<()>>,
}

impl Jobs {
    pub fn new(home: Arc<Home>, worker: Worker) -> Jobs {
        Jobs { home, worker, running: FxHashMap::default() }
    }

    /// It takes the place of the connection's last.
    pub fn start(&mut self, connection: u64, id: u64, job: Job, entry: Option<Entry>) {
        static TURNS: Semaphore = Semaphore::const_new(JOBS_AT_ONCE);
        self.cancel(connection);
        let (shared, work) = (self.home.shared.clone(), (self.worker)(self.home.clone(), job, entry));
        let answer = move |response| {
            let reply = Reply {
                id,
                group: META,
                term: 0,
                clock: 0,
                issued: Default::default(),
                recoveries: Default::default(),
                ways: None,
                response,
            };
            shared.send(shared.set_of(connection), &mut vec![ToClients::Notice(connection, Notice::Reply(reply))]);
        };
        let Ok(threads) = threads() else { return answer(Response::Overloaded) };
        let task = threads.spawn(async move {
            let _turn = TURNS.acquire().await;
            answer(Response::JobDone(work.await));
        });
        self.running.insert(connection, task);
    }

    pub fn cancel(&mut self, connection: u64) {
        self.running.remove(&connection).inspect(|task| task.abort());
    }
}

/// They start with the first job.
fn threads() -> std::io::Result<&'static Runtime> {
    static THREADS: OnceLock<Runtime> = OnceLock::new();
    if let Some(threads) = THREADS.get() {
        return Ok(threads);
    }
    // On Linux both calls are about one thread.
    let niceness = getpriority_process(None)? + NICER_BY;
    let threads = Builder::new_multi_thread()
        .worker_threads(std::thread::available_parallelism()?.get().clamp(2, 4))
        .thread_name("job")
        .on_thread_start(move || _ = setpriority_process(None, niceness))
        .enable_all()
        .build()?;
    Ok(THREADS.get_or_init(|| threads))
}
