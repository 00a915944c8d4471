//! One of the coordinator's handles, owned by the application.
//!
//! Invariant: dropping a call cancels it, and dropping the session ends its transaction, so neither
//! leaves a lock behind.

use crate::driver::News;
use crate::trace::{self, Trace};
use crate::{Client, Key, Page, Range, Result, Value};
use leasehold_coordinator::{Answer, Handle, Op, Options, PAGE_BYTES, Status};
use leasehold_proto::{Order, Ttl};
use std::collections::BTreeMap;
use tokio::sync::oneshot;

pub(crate) struct Session {
    pub client: Client,
    pub handle: Handle,
    pub trace: Trace,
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
        let (handle, options) =
            (client.pool().new_handle(), Options { permissions: client.permissions.clone(), ..options });
        client.driver(handle).post(move |state, _| state.coordinator.begin_as(handle, options));
        Ok(Session { client: client.clone(), handle, trace: Trace::default() })
    }

    /// `None` once a test has abandoned the transaction.
    pub fn status(&self) -> Option<Status> {
        self.client.driver(self.handle).status(self.handle)
    }

    pub async fn run(&mut self, op: Op) -> Result<Answer> {
        let span = self.trace.begin_call(&op);
        let runtime = self.client.pool().before_call()?;
        let (handle, (caller, result)) = (self.handle, oneshot::channel());
        self.client.driver(handle).post(move |state, now| {
            state.callers.insert(handle, caller);
            runtime.into_iter().for_each(|runtime| state.coordinator.calls_from(now, handle, runtime));
            state.coordinator.submit(now, handle, op);
        });
        let running = Running(self);
        let (result, waited) = match result.await.expect("an operation ends unless it is cancelled") {
            News::Done(result) => (result, None),
            News::InLine(line, rest) => {
                let (result, waited) = Box::pin(trace::wait(&self.client, *line, rest)).await;
                (result, Some(waited.into()))
            }
        };
        std::mem::forget(running);
        self.trace.waited = waited;
        self.trace.end_call(span, result.as_ref().err());
        result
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
        self.session.client.driver(handle).post(move |state, _| state.coordinator.continue_read(handle));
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
        self.0.client.driver(handle).post(move |state, now| {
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
        self.client.driver(handle).post(move |state, now| state.coordinator.end(now, handle));
    }
}

pub(crate) fn owned(bytes: impl AsRef<[u8]>) -> Key {
    Key::copy_from_slice(bytes.as_ref())
}

pub(crate) fn owned_keys(keys: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<Key> {
    keys.into_iter().map(owned).collect()
}
