//! One of the coordinator's handles, owned by the application.
//!
//! Invariant: dropping a call cancels it, and dropping the session ends its transaction, so neither
//! leaves a lock behind.

use crate::driver::{News, State};
use crate::trace::{self, Trace};
use crate::{Client, Key, Page, Range, Result, Value};
use leasehold_coordinator::{Answer, Handle, Micros, Op, Options, PAGE_BYTES, Status};
use leasehold_net::BootInstant;
use leasehold_proto::{Order, Ttl};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::oneshot;

pub(crate) struct Session {
    pub client: Client,
    pub handle: Handle,
    pub trace: Trace,
    /// Some of its input may still be in the inbox.
    has_posted: AtomicBool,
    answered_at: Option<BootInstant>,
}

/// Runs an operation, and unpacks the answer that the coordinator promises for it.
macro_rules! ask {
    ($session:expr, $op:expr, $answer:ident) => {
        $session.run($op).await.map(|answer| match answer {
            leasehold_coordinator::Answer::$answer(value) => value,
            _ => unreachable!("each operation has one kind of answer"),
        })
    };
}
pub(crate) use ask;

impl Session {
    pub fn begin(client: &Client, options: Options) -> Result<Session> {
        options.check()?;
        let options = Options { permissions: client.permissions.clone(), room: client.room.clone(), ..options };
        let handle = client.pool().new_handle();
        client.driver(handle).post_urgent(move |state, _| state.coordinator.begin_as(handle, options));
        Ok(Session {
            client: client.clone(),
            handle,
            trace: Trace::default(),
            has_posted: false.into(),
            answered_at: None,
        })
    }

    pub fn post(&self, input: impl FnOnce(&mut State, Micros) + Send + 'static) {
        self.has_posted.store(true, Relaxed);
        self.client.driver(self.handle).post(input);
    }

    /// It blocks the caller's thread, so it works off other transactions' input only if some of its own is behind that.
    pub fn update<T>(&self, input: impl FnOnce(&mut State, Micros) -> T) -> T {
        let driver = self.client.driver(self.handle);
        let value = if self.has_posted.load(Relaxed) { driver.update(input) } else { driver.update_urgently(input) };
        self.has_posted.store(false, Relaxed);
        value
    }

    /// `None` once a test has abandoned the transaction.
    pub fn status(&self) -> Option<Status> {
        self.update(|state, now| state.coordinator.status(now, self.handle))
    }

    pub async fn run(&mut self, op: Op) -> Result<Answer> {
        let span = self.trace.begin_call(&op);
        let runtime = self.client.pool().before_call()?;
        let (handle, (caller, result)) = (self.handle, oneshot::channel());
        self.post(move |state, now| {
            state.callers.insert(handle, caller);
            state.coordinator.calls_from(now, handle, runtime);
            state.coordinator.submit(now, handle, op);
        });
        let running = Running(self);
        let (result, answered_at, waited) = match result.await.expect("an operation ends unless it is cancelled") {
            News::Done(result, at) => (result, at, None),
            News::InLine(line, rest) => {
                let (result, at, waited) = Box::pin(trace::wait(&self.client, *line, rest)).await;
                (result, at, Some(waited.into()))
            }
        };
        std::mem::forget(running);
        self.has_posted = false.into();
        (self.answered_at, self.trace.waited) = (Some(answered_at), waited);
        self.trace.end_call(span, result.as_ref().err());
        if let Some(report) = self.client.report_if_refused(&result) {
            _ = report.await;
        }
        self.client.name_holder(result).await
    }

    /// What remains of the time that the last answer gave. A busy runtime may have left that unread for long.
    pub fn left_of(&self, said: Duration) -> Duration {
        said.saturating_sub(self.answered_at.map_or(Duration::ZERO, |at| at.elapsed()))
    }

    /// The last operation counts as cancelled unless `check` passes.
    pub async fn confirm<T>(&self, check: impl Future<Output = Result<T>>) -> Result<T> {
        let running = Running(self);
        check.await.inspect(|_| std::mem::forget(running))
    }

    pub async fn get(&mut self, keys: Vec<Key>) -> Result<Vec<Option<Value>>> {
        ask!(self, Op::Get(keys), Values)
    }

    pub async fn scan(&mut self, range: Range, limit: usize, order: Order) -> Result<Vec<(Key, Value)>> {
        ask!(self, Op::Scan { start: range.start, end: range.end, limit, order }, Rows)
    }

    pub async fn scan_page(&mut self, range: Range, limit: usize, order: Order) -> Result<Page> {
        Ok(self.page_with_ttls(range, limit, order).await?.0)
    }

    pub async fn page_with_ttls(
        &mut self,
        range: Range,
        limit: usize,
        order: Order,
    ) -> Result<(Page, BTreeMap<Key, Ttl>)> {
        let (rows, ttls) =
            ask!(self, Op::Page { start: range.start.clone(), end: range.end.clone(), limit, order }, Page)?;
        let bytes: usize = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
        let full = rows.len() >= limit || bytes >= PAGE_BYTES;
        let past = if order == Order::Ascending { Range::after } else { Range::before };
        let rest = full.then(|| rows.last().map_or(range.clone(), |(last, _)| past(&range, last)));
        Ok((Page { rows, rest }, ttls))
    }
}

impl crate::Transaction {
    /// For a gateway, which makes several reads of one call. If a later part fails, the earlier ones count as unread too.
    #[doc(hidden)]
    pub fn continue_read(&mut self) {
        let handle = self.session.handle;
        self.session.post(move |state, _| state.coordinator.continue_read(handle));
    }

    /// After such a failure.
    #[doc(hidden)]
    pub fn cancel_read(&mut self) {
        drop(Running(&self.session));
    }
}

/// Cancels the operation unless its result was taken.
struct Running<'a>(&'a Session);

impl Drop for Running<'_> {
    fn drop(&mut self) {
        let handle = self.0.handle;
        self.0.post(move |state, now| {
            state.coordinator.cancel(now, handle);
            state.callers.remove(&handle);
            state.stopped.remove(&handle);
        });
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.trace.end(|| self.status().and_then(|status| status.hold.or(status.identity.map(|txn| txn.id))));
        let handle = self.handle;
        self.post(move |state, now| state.coordinator.end(now, handle));
    }
}

pub(crate) fn owned(bytes: impl AsRef<[u8]>) -> Key {
    Key::copy_from_slice(bytes.as_ref())
}

pub(crate) fn owned_keys(keys: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<Key> {
    keys.into_iter().map(owned).collect()
}

#[cfg(test)]
mod tests {
    use crate::dial::Dialer;
    use crate::pool::Pool;
    use crate::runtime::Threads;
    use crate::{Client, Error};
    use leasehold_coordinator::Config;
    use leasehold_proto::ClusterMap;
    use std::task::{Context, Poll, Waker};
    use std::time::Duration;

    /// They are those that a gateway makes on the thread of its pings. No task serves this client's inbox.
    #[test]
    fn a_blocking_call_waits_only_for_its_own_transactions_input() {
        let idle = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let map = ClusterMap::new(1, vec![("n:1".into(), String::new())], 1, 1, 600_000).unwrap();
        let (dialer, threads) = (Dialer::new(&Client::builder()).unwrap(), Threads::of(idle.handle(), idle.handle()));
        let pool = Pool::start(Config::new(1), map, dialer.into(), Vec::new(), threads, Duration::MAX).unwrap();
        let (db, (served, backlog)) = (Client::new(pool, Client::builder()), std::sync::mpsc::channel());
        db.pool().drivers[0].post(move |_, _| served.send(()).unwrap());

        let begun = std::pin::pin!(db.begin()).poll(&mut Context::from_waker(Waker::noop()));
        let Poll::Ready(Ok(mut txn)) = begun else { panic!("it has not begun") };
        assert_eq!(txn.lease_length(), Duration::from_secs(5));
        txn.on_behalf()(Duration::ZERO);
        txn.try_put("seat", "ann").unwrap();
        db.pause_after(&Error::from(leasehold_proto::Overload::Limit), &mut Default::default());
        assert!(backlog.try_recv().is_err(), "it has worked off the backlog");

        txn.put("count", "no number");
        assert!(txn.try_add("count", 1).is_err(), "it has passed its own write");
    }
}
