//! A transaction, as the application sees it.

#[cfg(doc)]
use crate::Error;
use crate::driver::{State, micros};
use crate::failures::Failures;
use crate::session::{Session, ask, owned, owned_keys};
use crate::trace::{Trace, Waited};
use crate::{Client, ClientBuilder, Expect, HoldHandle, Key, Lease, Page, Range, Result, Timestamp, Token, Value};
use leasehold_coordinator::{Op, Options};
use leasehold_proto::{Nonce, Order, Txn};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::OnceLock;
use std::time::Duration;
use tokio::sync::watch;

/// A larger write is held to the limits at once, or those past them could pile up in the inbox.
const MAX_POSTED_BYTES: usize = 4 << 10;

/// What one transaction does differently from its client's settings.
#[derive(Clone, Debug, Default)]
pub struct TxnOptions {
    name: Option<String>,
    lease: Option<Duration>,
    lock_wait: Option<Duration>,
    max_hold: Option<Duration>,
    address: Option<SocketAddr>,
    nonce: Option<Nonce>,
    pinned: bool,
    serializable: bool,
    start_now: bool,
}

impl TxnOptions {
    pub fn name(self, name: impl Into<String>) -> Self {
        TxnOptions { name: Some(name.into()), ..self }
    }

    pub fn lease(self, lease: Duration) -> Self {
        TxnOptions { lease: Some(lease), ..self }
    }

    pub fn lock_wait(self, lock_wait: Duration) -> Self {
        TxnOptions { lock_wait: Some(lock_wait), ..self }
    }

    pub fn max_hold(self, max_hold: Duration) -> Self {
        TxnOptions { max_hold: Some(max_hold), ..self }
    }

    /// The address that operators see in place of this client's, for a transaction that is run for somebody else.
    pub fn address(self, address: SocketAddr) -> Self {
        TxnOptions { address: Some(address), ..self }
    }

    /// For a resume or some work that may be repeated, by any client. Draw `run_id` at random, and raise `attempt` each time.
    /// A repeat is then no rival: it ends the earlier attempts that are in its way. [`Client::run`] does this by itself.
    pub fn attempt(self, run_id: u64, attempt: u32) -> Self {
        TxnOptions { nonce: Some(Nonce { random: run_id, attempt }), ..self }
    }

    /// The start timestamp never moves, so locking a row that changed after it is a conflict.
    pub fn pinned(self) -> Self {
        TxnOptions { pinned: true, ..self }
    }

    /// The commit fails with [`Error::Conflict`] if anything that was read or scanned has changed, so write skew cannot occur.
    /// Such a transaction cannot be detached.
    pub fn serializable(self) -> Self {
        TxnOptions { serializable: true, ..self }
    }

    /// Takes the start timestamp in `begin_with`, at the cost of a round trip.
    pub fn start_now(self) -> Self {
        TxnOptions { start_now: true, ..self }
    }

    pub(crate) fn resolve(&self, settings: &ClientBuilder) -> Options {
        Options {
            lease_ms: self.lease.unwrap_or(settings.lease).as_millis().try_into().unwrap_or(u32::MAX),
            name: self.name.as_ref().unwrap_or(&settings.name).clone(),
            max_hold_ms: self.max_hold.or(settings.max_hold).map(|max_hold| micros(max_hold) / 1_000),
            address: self.address,
            nonce: self.nonce,
            pinned: self.pinned,
            serializable: self.serializable,
            ..Options::default()
        }
    }
}

/// Reads see the committed state at [`Transaction::start_ts`], and the transaction's own writes.
/// Dropping it rolls it back, or gives back the hold that it has resumed.
pub struct Transaction {
    /// For [`Transaction::until_lease_lost`]. It is dropped before the session, which frees the locks.
    open: OnceLock<watch::Sender<()>>,
    pub(crate) session: Session,
    pub(crate) lock_wait: Duration,
    pub(crate) failures: Failures,
    /// The handle that it has resumed, and the secret of the next.
    resumed: Option<(HoldHandle, u128)>,
}

impl Transaction {
    pub(crate) async fn begin(client: &Client, options: TxnOptions) -> Result<Transaction> {
        let mut session = Session::begin(client, options.resolve(client.settings()))?;
        let name = options.name.as_ref().unwrap_or(&client.settings().name);
        session.trace = Trace::of_transaction(name, client.settings().log_slow);
        if options.start_now {
            session.run(Op::StartTs).await?;
        }
        let lock_wait = options.lock_wait.unwrap_or(client.settings().lock_wait);
        Ok(Transaction { open: OnceLock::new(), session, lock_wait, failures: Failures::default(), resumed: None })
    }

    pub(crate) async fn resume(
        client: &Client,
        handle: HoldHandle,
        options: TxnOptions,
        silence: Option<&(dyn Fn(Duration) -> Duration + Sync)>,
    ) -> Result<Transaction> {
        let mut txn = Transaction::begin(client, TxnOptions { start_now: false, ..options }).await?;
        let own = txn.session.handle;
        let follow_application = async {
            let Some(silence) = silence else { return };
            loop {
                tokio::time::sleep(Duration::from_millis(100)).await;
                let Some(status) = client.driver(own).present_status(own) else { return };
                let ago = silence(Duration::from_millis(status.lease_ms.into()));
                if status.turn.is_some() {
                    client.driver(own).vouch(own, ago);
                }
            }
        };
        tokio::select! {
            biased;
            result = txn.session.run(Op::Resume(handle)) => result?,
            never = async { follow_application.await; std::future::pending().await } => never,
        };
        txn.resumed = Some((handle, crate::runtime::random()));
        Ok(txn)
    }

    /// The start timestamp, which is taken now if there is none yet.
    pub async fn take_start_ts(&mut self) -> Result<Timestamp> {
        let result = ask!(self.session, Op::StartTs, Timestamp);
        self.note(result)
    }

    /// Reads without a lock. From now on the start timestamp can move only while this row is unchanged.
    pub async fn get(&mut self, key: impl AsRef<[u8]>) -> Result<Option<Value>> {
        Ok(self.batch_get([key]).await?.swap_remove(0))
    }

    /// One value for each key, in the order asked.
    pub async fn batch_get(&mut self, keys: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Result<Vec<Option<Value>>> {
        let result = self.session.get(owned_keys(keys)).await;
        self.note(result)
    }

    /// The first `limit` rows of the range, in key order.
    pub async fn scan(&mut self, range: impl Into<Range>, limit: usize) -> Result<Vec<(Key, Value)>> {
        let result = self.session.scan(range.into(), limit, Order::Ascending).await;
        self.note(result)
    }

    /// Like [`Transaction::scan`], but it also stops at about 4 MiB, and says where to go on.
    pub async fn scan_page(&mut self, range: impl Into<Range>, limit: usize) -> Result<Page> {
        let result = self.session.scan_page(range.into(), limit, Order::Ascending).await;
        self.note(result)
    }

    /// The last `limit` rows of the range, highest key first.
    pub async fn scan_reverse(&mut self, range: impl Into<Range>, limit: usize) -> Result<Vec<(Key, Value)>> {
        let result = self.session.scan(range.into(), limit, Order::Descending).await;
        self.note(result)
    }

    /// Like [`Transaction::scan_page`], highest key first.
    pub async fn scan_page_reverse(&mut self, range: impl Into<Range>, limit: usize) -> Result<Page> {
        let result = self.session.scan_page(range.into(), limit, Order::Descending).await;
        self.note(result)
    }

    /// For the shell: every row, or `None` if they are over `max_bytes`. Pages count as read only if all are returned.
    #[doc(hidden)]
    pub async fn scan_whole(
        &mut self,
        range: Range,
        order: Order,
        max_bytes: usize,
    ) -> Result<Option<Vec<(Key, Value)>>> {
        const PAGE_ROWS: usize = 1_000;
        let first = self.session.scan_page(range, PAGE_ROWS, order).await;
        let (mut page, mut rows, mut bytes) = (self.note(first)?, Vec::new(), 0);
        let unseen = loop {
            bytes += page.rows.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>();
            if bytes > max_bytes {
                break Ok(None);
            }
            rows.extend(page.rows);
            let Some(rest) = page.rest else { return Ok(Some(rows)) };
            self.continue_read();
            match self.session.scan_page(rest, PAGE_ROWS, order).await {
                Ok(next) => page = next,
                Err(error) => break Err(error),
            }
        };
        self.cancel_read();
        self.note(unseen)
    }

    /// Locks all the keys or none, and gives their values in the order asked. Absent keys lock too.
    pub fn lock(&mut self, keys: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Locking<'_> {
        self.lock_if(keys.into_iter().map(|key| (key, Expect::Any)))
    }

    /// Like [`Transaction::lock`], but fails with [`Error::Unexpected`] as soon as a row is not as expected.
    pub fn lock_if(&mut self, keys: impl IntoIterator<Item = (impl AsRef<[u8]>, Expect)>) -> Locking<'_> {
        Locking { wait: self.lock_wait, keys: expectations(keys), txn: self }
    }

    /// Locks the first `limit` keys that nobody holds and that are as expected, without waiting.
    pub async fn skip_locked(
        &mut self,
        keys: impl IntoIterator<Item = (impl AsRef<[u8]>, Expect)>,
        limit: usize,
    ) -> Result<Vec<(Key, Option<Value>)>> {
        let op = Op::SkipLocked { keys: expectations(keys), limit };
        let result = ask!(self.session, op, Taken);
        self.note(result)
    }

    /// Locks the first group whose keys are all free and as expected, and gives its index. It never waits. Groups that are on one
    /// shard take one round trip, however many are passed over.
    pub async fn lock_first(
        &mut self,
        groups: impl IntoIterator<Item = impl IntoIterator<Item = (impl AsRef<[u8]>, Expect)>>,
    ) -> Result<Option<usize>> {
        let op = Op::LockFirst(Box::new(groups.into_iter().collect()));
        let result = ask!(self.session, op, Group);
        Ok(self.note(result)?.map(|(index, _)| index))
    }

    /// Drops these keys' locks and their writes. The rows then count as read. A key that is not locked only loses its write, so
    /// the call can be repeated after an error.
    ///
    /// A hold that this has resumed keeps its own keys until this detaches or commits.
    pub async fn unlock(&mut self, keys: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Result<()> {
        let result = self.session.run(Op::Unlock(owned_keys(keys))).await.map(drop);
        self.note(result)
    }

    /// Buffers a write until the commit. If it breaks a limit the commit fails, and nothing is sent.
    pub fn put(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        self.write(owned(key), Some(owned(value)), None);
    }

    /// Like [`Transaction::put`], and the cluster deletes the row once `ttl` has passed since the commit: never sooner, and
    /// normally within a minute. Any later write of the row replaces the ttl, and a lock on it puts the deletion off.
    pub fn put_with_ttl(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>, ttl: Duration) {
        self.write(owned(key), Some(owned(value)), Some(ttl));
    }

    pub fn delete(&mut self, key: impl AsRef<[u8]>) {
        self.write(owned(key), None, None);
    }

    /// Like [`Transaction::put`], but a write that breaks a limit is refused now, and changes nothing.
    pub fn try_put(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<()> {
        self.try_write(owned(key), Some(owned(value)), None)
    }

    pub fn try_put_with_ttl(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>, ttl: Duration) -> Result<()> {
        self.try_write(owned(key), Some(owned(value)), Some(ttl))
    }

    pub fn try_delete(&mut self, key: impl AsRef<[u8]>) -> Result<()> {
        self.try_write(owned(key), None, None)
    }

    /// Adds to a row that holds a decimal 64-bit integer, at the commit and without reading it. An absent row is zero.
    /// Any number of transactions may add to a row at once. The commit fails if the row holds something else or could overflow.
    pub fn add(&mut self, key: impl AsRef<[u8]>, amount: i64) {
        self.failures.carry_on();
        let (handle, key) = (self.session.handle, owned(key));
        self.session.post(move |state, _| state.coordinator.add_or_fail_commit(handle, key, amount));
    }

    /// Like [`Transaction::add`], but what can be refused without asking a shard is refused now.
    pub fn try_add(&mut self, key: impl AsRef<[u8]>, amount: i64) -> Result<()> {
        let (handle, key) = (self.session.handle, owned(key));
        let result = self.session.update(|state, _| state.coordinator.add(handle, key, amount));
        self.session.client.report_if_refused(&result);
        self.note(result)
    }

    /// Reserves `amount` of a counter under the lease, or fails with [`Error::Insufficient`] if the row could fall below
    /// zero. The commit subtracts it, and a rollback or an expiry gives it back. It waits only while the row is locked.
    pub async fn take(&mut self, key: impl AsRef<[u8]>, amount: u64) -> Result<()> {
        self.take_within(key, amount, self.lock_wait).await
    }

    /// Like [`Transaction::take`], with its own limit on the wait for a locked row.
    pub async fn take_within(&mut self, key: impl AsRef<[u8]>, amount: u64, wait: Duration) -> Result<()> {
        let result = self.session.run(Op::Take { key: owned(key), amount, wait: micros(wait) }).await.map(drop);
        self.note(result)
    }

    fn write(&mut self, key: Key, value: Option<Value>, ttl: Option<Duration>) {
        self.failures.carry_on();
        let handle = self.session.handle;
        let small = key.len() + value.as_ref().map_or(0, Value::len) <= MAX_POSTED_BYTES;
        let write = move |state: &mut State, _| state.coordinator.write_or_fail_commit(handle, key, value, ttl);
        if small { self.session.post(write) } else { self.session.update(write) }
    }

    fn try_write(&mut self, key: Key, value: Option<Value>, ttl: Option<Duration>) -> Result<()> {
        let handle = self.session.handle;
        let result = self.session.update(|state, _| state.coordinator.write_for(handle, key, value, ttl));
        self.session.client.report_if_refused(&result);
        self.note(result)
    }

    /// Gives the commit timestamp. After [`Error::Unknown`] the transaction may have committed, as it
    /// may if this future is dropped. After any other error it never will.
    pub async fn commit(mut self) -> Result<Timestamp> {
        self.commit_in_place().await
    }

    /// Like [`Transaction::commit`], but leaves [`Transaction::start_ts`] and the like to be read afterwards.
    /// A second call only settles the outcome of the first.
    pub async fn commit_in_place(&mut self) -> Result<Timestamp> {
        let op = Op::Commit { wait: micros(self.lock_wait) };
        let result = ask!(self.session, op, Timestamp);
        self.note(result)
    }

    /// Keeps the locks and the buffered writes for `ttl`, at most a day, with no process to renew them. The handle is
    /// for [`Client::resume`]. From then on every call here fails with [`Error::Detached`], and dropping this does nothing.
    ///
    /// It first locks the rows that are written and not yet held, and fails as a commit would. What it accepts can commit.
    /// After [`Error::Invalid`] or a wait for a lock the transaction is as it was. After any other error it may have been rolled back.
    pub async fn detach(&mut self, ttl: Duration) -> Result<HoldHandle> {
        self.detach_publishing(ttl, None::<(Key, Value)>).await
    }

    /// Like [`Transaction::detach`], and everybody sees these rows for as long as the hold has their keys. It locks those,
    /// and they must have no committed row. The hold's commit overwrites or deletes them, and any other end deletes them.
    /// A resumer gives only new and changed rows, and withdraws one by [`Transaction::unlock`].
    ///
    /// Others can [find](Client::find_hold) such a hold. So a first detach that gets no answer is not rolled back: it fails as
    /// [`Error::Unknown`], and may also have happened if this future is dropped.
    pub async fn detach_publishing(
        &mut self,
        ttl: Duration,
        rows: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
    ) -> Result<HoldHandle> {
        Ok(self.detach_with_time_left(ttl, rows).await?.0)
    }

    /// For a gateway, whose own answer may be late. The time counts from this call's beginning, or later.
    #[doc(hidden)]
    pub async fn detach_with_time_left(
        &mut self,
        ttl: Duration,
        rows: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
    ) -> Result<(HoldHandle, Duration)> {
        let publish =
            std::collections::BTreeMap::from_iter(rows.into_iter().map(|(key, value)| (owned(key), owned(value))));
        let findable = Some(self.token().await?).filter(|_| self.resumed.is_none() && !publish.is_empty());
        let secret = self.resumed.map_or_else(crate::runtime::random, |(_, secret)| secret);
        let op = Op::Detach { ttl: micros(ttl), secret, wait: micros(self.lock_wait), publish };
        let mut result = ask!(self.session, op, Detached).map(|(handle, left)| (handle, Duration::from_micros(left)));
        if let Ok((handle, said)) = result
            && self.session.left_of(said) < said / 2
        {
            let restart = self.session.client.restart_detached(handle, findable);
            result = Box::pin(self.session.confirm(restart)).await.map(|left| (handle, left));
        }
        self.note(result)
    }

    /// For a resumed transaction: the handle that [`Transaction::detach`] will give. If the answer to that is lost, either
    /// this handle works or the old one does.
    pub fn next_handle(&self) -> Option<HoldHandle> {
        self.resumed.map(|(handle, secret)| handle.with_secret(secret))
    }

    /// Waits for the verdict. If [`Transaction::commit_in_place`] has sent its request, this may fail with
    /// [`Error::Committed`] or [`Error::Unknown`]. After any other error the transaction never commits.
    ///
    /// This also ends a hold that it has resumed. After an error that hold may only have been given back.
    pub async fn rollback(mut self) -> Result<()> {
        self.open.take();
        self.session.run(Op::Rollback).await.map(drop)
    }

    /// Does what dropping it does, and waits. A hold that it has resumed is then as it was detached, and its handle works
    /// again. Any other transaction is rolled back.
    pub async fn give_back(mut self) -> Result<()> {
        self.open.take();
        self.session.run(Op::GiveBack).await.map(drop)
    }

    /// A name under which any client can ask for the outcome. Costs a round trip unless a key is locked.
    pub async fn token(&mut self) -> Result<Token> {
        let result = ask!(self.session, Op::Token, Token);
        self.note(result)
    }

    /// The timestamp of all that has been read, once there is one. A lock call may move it up.
    pub fn start_ts(&self) -> Option<Timestamp> {
        self.session.status().map(|status| status.start_ts).filter(|&at| at != Timestamp::NONE)
    }

    /// The identity that operators see, and its primary shard. Final once a lock call has succeeded.
    pub fn identity(&self) -> Option<Txn> {
        let status = self.session.status()?;
        status.identity.map(|txn| Txn { id: status.hold.unwrap_or(txn.id), ..txn })
    }

    /// A lock call or the commit has waited for, been blocked by or skipped another holder.
    pub fn met_holder(&self) -> bool {
        self.session.status().is_some_and(|status| status.met_holder)
    }

    /// How long the last awaited call stood in line, and for whom, whether or not it got the lock. `None` if it did not.
    pub fn waited(&self) -> Option<&Waited> {
        self.session.trace.waited.as_deref()
    }

    pub fn lease(&self) -> Lease {
        self.session.status().map_or(Lease::Lost, |status| status.lease)
    }

    /// As it was asked for, unless `max_hold` is shorter. A resumed transaction has the one that it began with.
    pub fn lease_length(&self) -> Duration {
        Duration::from_millis(self.session.status().map_or(0, |status| status.lease_ms.into()))
    }

    /// The lease is lost or in doubt, so do not charge the card. This is advice: the commit is what counts.
    pub fn lease_lost(&self) -> bool {
        matches!(self.lease(), Lease::InDoubt | Lease::Lost)
    }

    /// Completes before anybody else can get the locks, short of an operator's abort or this transaction's own commit or detach.
    /// So it does if the transaction is dropped or rolled back. It borrows nothing, and can be awaited beside other calls.
    pub fn until_lease_lost(&self) -> impl Future<Output = ()> + Send + use<> {
        /// How late a timer may be.
        const LEAD: Duration = Duration::from_millis(50);
        /// No timer counts the time for which the machine is suspended.
        const LOOK: Duration = Duration::from_millis(100);
        let (probe, mut open) = (self.lease_probe(), self.open.get_or_init(Default::default).subscribe());
        async move {
            while let left = probe().map_or(LOOK, |left| left.saturating_sub(LEAD))
                && !left.is_zero()
                && tokio::time::timeout(left.min(LOOK), open.changed()).await.is_err()
            {}
        }
    }

    /// Gives how much longer the lease is proven to last, once there is one. It borrows nothing.
    #[doc(hidden)]
    pub fn lease_probe(&self) -> impl Fn() -> Option<Duration> + Send + Sync + use<> {
        let (client, handle) = (self.session.client.clone(), self.session.handle);
        move || match client.driver(handle).present_status(handle).map(|status| (status.lease, status.lease_left)) {
            Some((Lease::None, _)) => None,
            Some((Lease::Held, left)) => Some(Duration::from_micros(left)),
            Some((Lease::InDoubt | Lease::Lost, _)) | None => Some(Duration::ZERO),
        }
    }

    /// For a resumed transaction: how many times its hold has been resumed, with this.
    #[doc(hidden)]
    pub fn turn(&self) -> Option<u32> {
        self.session.status()?.turn
    }

    /// For a transaction that is run for somebody else, such as a remote application. From now on the lease is
    /// renewed only up to that one's last sign of life, even if this process dies later. Call the result with
    /// the age of each such sign, at least five times a lease. This call is the first.
    pub fn on_behalf(&self) -> impl Fn(Duration) + Send + Sync + use<> {
        let (client, handle) = (self.session.client.clone(), self.session.handle);
        let vouch = move |ago| client.driver(handle).vouch(handle, ago);
        vouch(Duration::ZERO);
        vouch
    }

    fn note<T>(&mut self, result: Result<T>) -> Result<T> {
        match &result {
            Ok(_) => self.failures.carry_on(),
            Err(error) => self.failures.add(error),
        }
        result
    }
}

fn expectations(keys: impl IntoIterator<Item = (impl AsRef<[u8]>, Expect)>) -> Vec<(Key, Expect)> {
    keys.into_iter().map(|(key, expect)| (owned(key), expect)).collect()
}

/// A lock call. Await it, with or without a limit of its own.
#[must_use = "nothing is locked until this is awaited"]
pub struct Locking<'a> {
    txn: &'a mut Transaction,
    keys: Vec<(Key, Expect)>,
    wait: Duration,
}

impl Locking<'_> {
    /// Fails with [`Error::LockTimeout`] after this long in line.
    pub fn wait(self, wait: Duration) -> Self {
        Locking { wait, ..self }
    }

    /// Fails with [`Error::Locked`] instead of waiting.
    pub fn no_wait(self) -> Self {
        self.wait(Duration::ZERO)
    }
}

impl<'a> IntoFuture for Locking<'a> {
    type Output = Result<Vec<Option<Value>>>;
    type IntoFuture = Pin<Box<dyn Future<Output = Self::Output> + Send + 'a>>;

    fn into_future(self) -> Self::IntoFuture {
        let Locking { txn, keys, wait } = self;
        Box::pin(async move {
            let result = ask!(txn.session, Op::Lock { keys, wait: micros(wait) }, Values);
            txn.note(result)
        })
    }
}
