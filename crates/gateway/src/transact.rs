//! The life of one stream and its transaction.
//!
//! Invariant: the application hears that a commit failed only if it can never happen.
//!
//! The transaction lives no longer than its stream: returning drops it, which rolls it back. If the
//! application falls silent during the commit, nobody here knows which came first, so the answer is
//! `unknown` and not `ended`.

use crate::api::response::Kind;
use crate::api::{self, Empty, Request, Response, request::Call};
use crate::calls;
use crate::connection::LongestLease;
use crate::link::{Gone, Link, Outbox};
use crate::service::Service;
use leasehold::limits::{DEFAULT_LEASE_MS, MAX_WRITE_BYTES};
use leasehold::{AbortReason, Error, Transaction, TxnOptions};
use prost::Message;
use std::time::{Duration, Instant};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;
use tonic::Streaming;

/// For a stream's first message to arrive, and for room to send its last.
const PATIENCE: Duration = Duration::from_secs(30);

pub async fn transact(service: &Service, longest: &LongestLease, mut inbox: Streaming<Request>, outbox: Outbox) {
    let last = match timeout(PATIENCE, inbox.message()).await {
        Ok(Ok(Some(first))) => Ok(run(service, longest, first, inbox, &outbox).await),
        Ok(Err(status)) => Err(status),
        Ok(Ok(None)) | Err(_) => Ok(None),
    };
    if let Some(last) = last.transpose() {
        _ = timeout(PATIENCE, outbox.send(last)).await;
    }
}

/// Returns the stream's last message, if anyone is there to read it.
async fn run(
    service: &Service,
    longest: &LongestLease,
    mut first: Request,
    inbox: Streaming<Request>,
    outbox: &Outbox,
) -> Option<Response> {
    let Service { db, metrics, write_room } = service;
    let ended = |error: Error| Some(Kind::Ended(metrics.failure(error.into())).into());
    let api::Options { name, lease_ms, pinned } = first.options.take().unwrap_or_default();
    let lease_ms = if lease_ms == 0 { DEFAULT_LEASE_MS } else { lease_ms };
    let options = TxnOptions::default().name(&name).lease(Duration::from_millis(lease_ms.into()));
    let mut txn = match db.begin_with(if pinned { options.pinned() } else { options }).await {
        Ok(txn) => txn,
        Err(error) => return ended(error),
    };
    longest.raise_to(lease_ms);

    let gone = |why: Gone| {
        if why == Gone::Closed {
            return None;
        }
        metrics.expired(&name, lease_ms);
        ended(Error::RolledBack(AbortReason::Expired))
    };

    let mut link = Link::new(first, inbox, outbox.clone(), lease_ms, txn.on_behalf());
    let mut room = write_room.clone().try_acquire_many_owned(0).expect("it is never closed");
    loop {
        let shared = &txn;
        let request = match link.next(|| shared.lease_lost()).await {
            Ok(request) => request,
            Err(why) => return gone(why),
        };
        let call = match apply_writes(&mut txn, request, &mut room) {
            Ok(Some(call)) => call,
            Ok(None) => continue,
            Err(error) => return ended(error),
        };
        let answer = |result: leasehold::Result<Response>| {
            result.unwrap_or_else(|error| Kind::Error(metrics.failure(error.into())).into())
        };
        let started = Instant::now();
        match call {
            Call::Rollback(_) => return Some(answer(txn.rollback().await.map(|()| Kind::Done(Empty {}).into()))),
            Call::Commit(_) => {
                let Ok(result) = link.during(calls::execute(&mut txn, call, outbox)).await else {
                    let message = "the application fell silent during the commit; ask for its outcome".into();
                    let error = api::Error { kind: "unknown".into(), message, ..api::Error::default() };
                    return Some(Kind::Error(metrics.failure(error)).into());
                };
                if result.is_ok() {
                    metrics.commits.observe(started.elapsed().as_secs_f64());
                }
                return Some(answer(result));
            }
            _ => {
                let is_lock = matches!(call, Call::Lock(_));
                let work = async {
                    let result = calls::execute(&mut txn, call, outbox).await;
                    if is_lock {
                        metrics.locks.observe(started.elapsed().as_secs_f64());
                    }
                    _ = outbox.send(Ok(answer(result))).await;
                };
                if let Err(why) = link.during(work).await {
                    return gone(why);
                }
            }
        }
    }
}

/// Returns the request's call. `room` is the transaction's share of the gateway's memory for writes.
fn apply_writes(
    txn: &mut Transaction,
    request: Request,
    room: &mut OwnedSemaphorePermit,
) -> leasehold::Result<Option<Call>> {
    if request.options.is_some() {
        return Err(Error::Invalid("options belong in a stream's first message".into()));
    }
    // Later writes may replace earlier ones, so no transaction needs more than its limit.
    let bytes =
        request.writes.iter().map(Message::encoded_len).sum::<usize>().min(MAX_WRITE_BYTES - room.num_permits());
    room.merge(room.semaphore().clone().try_acquire_many_owned(bytes as u32).map_err(|_| Error::Overloaded)?);
    for api::Write { key, value } in request.writes {
        match value {
            Some(value) => txn.try_put(key, value)?,
            None => txn.try_delete(key)?,
        }
    }
    Ok(request.call)
}
