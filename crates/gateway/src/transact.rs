//! The life of one stream and its transaction.
//!
//! Invariant: the application hears that a commit failed only if it can never happen.
//!
//! The transaction lives no longer than its stream: returning drops it, which rolls it back. If the
//! application falls silent during the commit, nobody here knows which came first, so the answer is
//! `unknown` and not `ended`.
//!
//! Invariant: a write or a commit that was sent before its sender could read an earlier call's error ends the
//! transaction. The order of arrival cannot tell, since the two may cross on the way. So each error goes right behind
//! a ping, and only a request behind that ping's echo was sent knowingly.

use crate::api::response::Kind;
use crate::api::{self, Empty, Request, Response, request::Call};
use crate::backlog::{Backlog, Received};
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
    let ended = |error: api::Error| Some(Kind::Ended(metrics.failure(error)).into());
    let mut asked = first.options.take().unwrap_or_default();
    if asked.lease_ms == 0 {
        asked.lease_ms = DEFAULT_LEASE_MS;
    }
    let options = TxnOptions::default().name(&asked.name).lease(Duration::from_millis(asked.lease_ms.into()));
    let mut txn = match db.begin_with(if asked.pinned { options.pinned() } else { options }).await {
        Ok(txn) => txn,
        Err(error) => return ended(error.into()),
    };
    longest.raise_to(asked.lease_ms);

    let gone = |why: Gone| match why {
        Gone::Closed => None,
        Gone::Flooded => {
            let message = "the gateway has no room for more requests that are sent ahead of their turn".into();
            ended(api::Error { message, ..Error::Overloaded.into() })
        }
        Gone::Silent => {
            metrics.expired(&asked.name, asked.lease_ms);
            ended(Error::RolledBack(AbortReason::Expired).into())
        }
    };

    let mut link = Link::new(inbox, outbox.clone(), Backlog::new(write_room.clone()), &asked, txn.on_behalf());
    if let Err(why) = link.receive(first) {
        return gone(why);
    }
    let mut room = write_room.clone().try_acquire_many_owned(0).expect("it is never closed");
    // The latest error, and the ping in front of it.
    let mut failed: Option<(api::Error, u64)> = None;
    loop {
        let shared = &txn;
        let Received { request, echoed } = match link.next(|| shared.lease_lost()).await {
            Ok(received) => received,
            Err(why) => return gone(why),
        };
        if let Some((error, _)) = failed.take_if(|&mut (_, ping)| echoed < ping && changes_rows(&request)) {
            let message = format!(
                "rolled back, since a write or a commit was sent before the ping in front of this error was echoed: {}",
                error.message
            );
            return ended(api::Error { message, ..error });
        }
        let call = match apply_writes(&mut txn, request, &mut room) {
            Ok(Some(call)) => call,
            Ok(None) => continue,
            Err(error) => return ended(error.into()),
        };
        let answer = |result: leasehold::Result<Response>| {
            result.unwrap_or_else(|error| Kind::Error(metrics.failure(error.into())).into())
        };
        let started = Instant::now();
        match call {
            Call::Rollback(_) => return Some(answer(txn.rollback().await.map(|()| Kind::Done(Empty {}).into()))),
            Call::Commit(_) => {
                let Ok(result) = link.during(calls::execute(&mut txn, call, outbox)).await else {
                    let message = "the stream failed during the commit; ask for its outcome".into();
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
                let result = match link.during(calls::execute(&mut txn, call, outbox)).await {
                    Ok(result) => result,
                    Err(why) => return gone(why),
                };
                if is_lock {
                    metrics.locks.observe(started.elapsed().as_secs_f64());
                }
                let sent = match result.as_ref().err().filter(|_| !asked.commit_despite_errors).cloned() {
                    None => link.during(outbox.send(Ok(answer(result)))).await.map(drop),
                    Some(error) => (link.send_behind_ping(answer(result), txn.lease_lost()).await)
                        .map(|ping| failed = Some((error.into(), ping))),
                };
                if let Err(why) = sent {
                    return gone(why);
                }
            }
        }
    }
}

fn changes_rows(request: &Request) -> bool {
    !request.writes.is_empty() || matches!(request.call, Some(Call::Commit(_)))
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
