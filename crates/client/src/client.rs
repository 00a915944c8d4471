//! A connection to a cluster.

use crate::driver::{Driver, LINGER};
use crate::own::OpenSnapshots;
use crate::pool::Pool;
use crate::refusals::Reports;
use crate::session::{Session, ask};
use crate::watch::{Consumers, Hubs};
use crate::{
    ClientBuilder, Error, HoldHandle, Outcome, Result, Snapshot, Stats, Timestamp, Token, Transaction, TxnOptions,
};
use leasehold_coordinator::{Handle, Op, Options, Retry, RetryBudget};
use leasehold_proto::{ClusterMap, GroupId, Layout, META, Permissions, Reply, Request, Response};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::Instant;

/// Runs transactions. Clones share its connections and heartbeats.
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
    /// `None` unless they are limited.
    pub(crate) permissions: Option<Arc<Permissions>>,
    /// It serves one of a gateway's applications.
    is_lent: bool,
    pub(crate) room: Option<Arc<dyn crate::Room>>,
}

struct Shared {
    pool: Pool,
    hubs: Hubs,
    consumers: Consumers,
    snapshots: OpenSnapshots,
    retries: RetryBudget,
    reports: Reports,
    settings: ClientBuilder,
}

impl Drop for Shared {
    fn drop(&mut self) {
        for driver in &self.pool.drivers {
            driver.threads.work.spawn(driver.clone().shut_down());
        }
    }
}

impl Client {
    pub fn builder() -> ClientBuilder {
        ClientBuilder::default()
    }

    /// Connects with the default settings. Any one node's `host:port` is enough.
    pub async fn connect(endpoints: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Client> {
        Client::builder().connect(endpoints).await
    }

    /// Notes an attempt's failure. Gives the microseconds to pause before the next, or `None` if there must be none.
    #[doc(hidden)]
    pub fn pause_after(&self, error: &Error, retry: &mut Retry) -> Option<u64> {
        self.shared.retries.after(
            self.pool().drivers[0].update_urgently(|_, now| now),
            retry,
            error,
            crate::runtime::random(),
        )
    }

    pub(crate) fn new(pool: Pool, settings: ClientBuilder) -> Client {
        Client {
            permissions: pool.drivers[0].dialer.permissions(),
            is_lent: false,
            room: None,
            shared: Arc::new(Shared {
                pool,
                hubs: Hubs::default(),
                consumers: Consumers::default(),
                snapshots: OpenSnapshots::default(),
                retries: RetryBudget::default(),
                reports: Reports::default(),
                settings,
            }),
        }
    }

    /// A clone that may do only this, for a gateway's application. This client's own certificate must have no limits.
    #[doc(hidden)]
    pub fn limited_to(&self, permissions: &Arc<Permissions>) -> Client {
        Client {
            shared: self.shared.clone(),
            permissions: permissions.is_limited().then(|| permissions.clone()),
            is_lent: true,
            room: None,
        }
    }

    /// A clone whose gets, scans and lists of held keys stay within `room`, for a gateway.
    #[doc(hidden)]
    pub fn reading_within(&self, room: Arc<dyn crate::Room>) -> Client {
        Client { room: Some(room), ..self.clone() }
    }

    pub(crate) fn pool(&self) -> &Pool {
        &self.shared.pool
    }

    pub(crate) fn hubs(&self) -> &Hubs {
        &self.shared.hubs
    }

    pub(crate) fn consumers(&self) -> &Consumers {
        &self.shared.consumers
    }

    /// A gateway has none, since one application's snapshot says nothing of another's number.
    pub(crate) fn open_snapshots(&self) -> Option<&OpenSnapshots> {
        (!self.is_lent).then_some(&self.shared.snapshots)
    }

    pub(crate) fn reports(&self) -> &Reports {
        &self.shared.reports
    }

    /// With the permissions of the client's own certificate.
    pub(crate) fn unconfined(&self) -> Client {
        Client {
            shared: self.shared.clone(),
            permissions: self.pool().drivers[0].dialer.permissions(),
            is_lent: self.is_lent,
            room: None,
        }
    }

    pub(crate) fn driver(&self, handle: Handle) -> &Arc<Driver> {
        self.pool().driver(handle)
    }

    pub(crate) fn settings(&self) -> &ClientBuilder {
        &self.shared.settings
    }

    /// Sends nothing: the transaction takes its start timestamp with its first read or lock.
    pub async fn begin(&self) -> Result<Transaction> {
        self.begin_with(TxnOptions::default()).await
    }

    pub async fn begin_with(&self, options: TxnOptions) -> Result<Transaction> {
        Transaction::begin(self, options).await
    }

    /// Takes over a transaction that was detached, in any process. Unless the result commits, rolls back or detaches, the
    /// hold is given back, and the handle works again. Meanwhile others get the transient
    /// [`Error::AlreadyResumed`](crate::Error::AlreadyResumed), and once there is a verdict they get that as an error.
    pub async fn resume(&self, handle: HoldHandle) -> Result<Transaction> {
        self.resume_with(handle, TxnOptions::default()).await
    }

    /// The transaction keeps its name, its lease and its `max_hold`, whatever the options say.
    pub async fn resume_with(&self, handle: HoldHandle, options: TxnOptions) -> Result<Transaction> {
        self.before_refusing(Some(handle.cluster)).await?;
        Transaction::resume(self, handle, options, None).await
    }

    /// For a gateway, whose resume may take long. Meanwhile `silence` is told the lease, which is the hold's once that is
    /// known. It gives the age of the application's last sign of life, as for [`Transaction::on_behalf`].
    #[doc(hidden)]
    pub async fn resume_on_behalf(
        &self,
        handle: HoldHandle,
        options: TxnOptions,
        silence: impl Fn(Duration) -> Duration + Sync,
    ) -> Result<Transaction> {
        self.before_refusing(Some(handle.cluster)).await?;
        Transaction::resume(self, handle, options, Some(&silence)).await
    }

    /// A read-only view that shows every commit acknowledged before this call.
    pub async fn snapshot(&self) -> Result<Snapshot> {
        Snapshot::take(self, Op::StartTs).await
    }

    /// A new timestamp from the oracle.
    pub async fn timestamp(&self) -> Result<Timestamp> {
        ask!(self.session()?, Op::StartTs, Timestamp)
    }

    /// What became of a transaction, whichever client of this cluster ran it. Without an answer this fails with
    /// [`Error::Unknown`](crate::Error::Unknown).
    pub async fn outcome(&self, token: Token) -> Result<Outcome> {
        self.ask_about(token, Op::Outcome(token)).await
    }

    /// Like [`Client::outcome`], but rolls an undecided transaction back, so the answer is final.
    pub async fn settle(&self, token: Token) -> Result<Outcome> {
        self.ask_about(token, Op::Settle(token)).await
    }

    async fn ask_about(&self, token: Token, op: Op) -> Result<Outcome> {
        let unanswered = |error: Error| if error.is_transient() { Error::Unknown { token } } else { error };
        self.before_refusing(token.cluster).await.map_err(unanswered)?;
        ask!(self.session()?, op, Outcome)
    }

    /// A handle, token or cursor of another cluster is at fault only if this client's own is still there.
    pub(crate) async fn before_refusing(&self, cluster: Option<u64>) -> Result<()> {
        if cluster.is_some_and(|cluster| cluster != self.map().cluster) {
            self.timestamp().await?;
        }
        Ok(())
    }

    /// Connects to every shard's leader, so that the first transactions need not, and then to its followers, so that a change of
    /// leader need not. Shards that do not answer are left for later.
    pub async fn warm_up(&self) {
        /// Once this many are unanswered, the next waits for one of them, or for the pause.
        const AT_ONCE: usize = 32;
        const PAUSE: Duration = Duration::from_millis(50);
        let (mut probes, mut groups) = (JoinSet::new(), Vec::from_iter(self.map().born().chain([META])));
        // Clients that start together begin at different shards.
        let first = crate::runtime::random::<u64>() as usize % groups.len();
        groups.rotate_left(first);
        for group in groups {
            if probes.len() >= AT_ONCE {
                _ = tokio::time::timeout(PAUSE, probes.join_next()).await;
            }
            let client = self.clone();
            probes.spawn(async move {
                _ = client.call_leader(group, Request::Probe).await;
                client.pool().drivers[0].connect_to_replicas(group);
            });
        }
        probes.join_all().await;
    }

    /// Waits up to 2 s for the last rollbacks, verdicts and acknowledgements to be delivered. Call it before the process
    /// ends, or other transactions may have to wait for those locks, and a named watch may get its last commits again.
    pub async fn flush(&self) {
        let deadline = Instant::now() + LINGER;
        self.consumers().flush(None).await;
        self.reports().flush().await;
        for driver in &self.pool().drivers {
            driver.flush(deadline).await;
        }
    }

    /// Flushes, and drops this clone. The connections end with the last clone and its transactions.
    pub async fn close(self) {
        self.flush().await;
    }

    /// The newest cluster map that this client has seen.
    pub fn map(&self) -> Arc<ClusterMap> {
        self.pool().map()
    }

    pub fn stats(&self) -> Stats {
        self.pool().drivers.iter().map(|driver| driver.update(|state, _| state.coordinator.stats())).sum()
    }

    /// Sends a raw request to a group's leader, wherever that is. It may arrive more than once. One about a shard's rows is
    /// refused once that has split: use [`Client::call_planned`].
    pub async fn call_leader(&self, group: GroupId, request: Request) -> Result<Reply> {
        self.call_planned(group, 0, request).await
    }

    /// The same, for a caller that has chosen the shard under this layout. If the answer is [`Response::Moved`], then
    /// [`Client::map`] has the layout which that names.
    pub async fn call_planned(&self, group: GroupId, layout: Layout, request: Request) -> Result<Reply> {
        let mut session = self.session()?;
        let reply = *ask!(session, Op::Raw { group, layout, request }, Reply)?;
        if let Response::Moved { .. } = reply.response {
            self.pool().gather_maps();
        }
        Ok(reply)
    }

    pub(crate) fn session(&self) -> Result<Session> {
        Session::begin(self, Options::default())
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Client").field(self.settings()).finish()
    }
}
