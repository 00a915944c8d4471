//! The life of one stream and its transaction.
//!
//! Invariant: the application hears that a commit failed only if it can never happen.
//!
//! The transaction lives no longer than its stream: returning drops it, which rolls it back or gives its hold back. If the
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
use crate::connection::Caller;
use crate::link::{Gone, Link, Outbox};
use crate::long_lock::LongLock;
use crate::service::Service;
use leasehold::limits::{DEFAULT_LEASE_MS, MAX_WRITE_BYTES};
use leasehold::{AbortReason, Client, Error, Transaction, TxnOptions};
use prost::Message;
use std::time::{Duration, Instant};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;
use tonic::Streaming;

/// For a stream's first message to arrive, and for room to send its last.
const PATIENCE: Duration = Duration::from_secs(30);

pub async fn transact(service: &Service, caller: &Caller, inbox: &mut Streaming<Request>, outbox: Outbox) {
    let last = match timeout(PATIENCE, inbox.message()).await {
        Ok(Ok(Some(first))) => Ok(run(service, caller, first, inbox, &outbox).await),
        Ok(Err(status)) => Err(status),
        Ok(Ok(None)) | Err(_) => Ok(None),
    };
    if let Some(last) = last.transpose() {
        _ = timeout(PATIENCE, outbox.send(last)).await;
    }
}

/// Takes the echoes that cross a stream's last answer. The `h2` crate counts each small frame that is never read against
/// its connection, and in the end closes that with all its transactions.
pub async fn read_to_end<T>(mut inbox: Streaming<T>) {
    _ = timeout(PATIENCE, async { while let Ok(Some(_)) = inbox.message().await {} }).await;
}

/// Returns the stream's last message, if anyone is there to read it.
async fn run(
    service: &Service,
    caller: &Caller,
    mut first: Request,
    inbox: &mut Streaming<Request>,
    outbox: &Outbox,
) -> Option<Response> {
    let Service { db, metrics, write_room, .. } = service;
    let ended = |error: api::Error| Some(Kind::Ended(metrics.failure(error)).into());
    let mut asked = first.options.take().unwrap_or_default();
    let resumes = matches!(first.call, Some(Call::Resume(_)));
    let mut txn = match open(db, caller, &mut asked, &mut first, outbox).await {
        Ok(txn) => txn,
        Err(error) => return ended(error.into()),
    };
    caller.longest.raise_to(asked.lease_ms);

    let gone = |why: Gone| match why {
        Gone::Closed => None,
        Gone::Flooded => {
            let message = "the gateway has no room for more requests that are sent ahead of their turn".into();
            ended(api::Error { message, ..Error::Overloaded.into() })
        }
        Gone::Silent => {
            metrics.expired(&asked.name, asked.lease_ms);
            ended(if resumes { Error::given_back() } else { Error::RolledBack(AbortReason::Expired) }.into())
        }
    };

    let mut link = Link::new(inbox, outbox.clone(), Backlog::new(write_room.clone()), &asked, txn.on_behalf());
    if let Err(why) = link.receive(first) {
        return gone(why);
    }
    let mut room = write_room.clone().try_acquire_many_owned(0).expect("it is never closed");
    let mut long_lock = LongLock::new(write_room.clone());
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
        let call = match apply_writes(&mut txn, request, &mut room).and_then(|call| long_lock.join(call)) {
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
            Call::GiveBack(_) => return Some(answer(txn.give_back().await.map(|()| Kind::Done(Empty {}).into()))),
            Call::Commit(_) => {
                let Ok(result) = link.during(calls::execute(db, &mut txn, call, outbox)).await else {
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
                let result = match link.during(calls::execute(db, &mut txn, call, outbox)).await {
                    Ok(result) => result,
                    Err(why) => return gone(why),
                };
                if let Ok(Response { kind: Some(Kind::Handle(_)), .. }) = result {
                    return Some(answer(result));
                }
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

/// Begins the stream's transaction, or carries out and answers the resume in its first message. Fills in the lease.
async fn open(
    db: &Client,
    caller: &Caller,
    asked: &mut api::Options,
    first: &mut Request,
    outbox: &Outbox,
) -> leasehold::Result<Transaction> {
    if asked.lease_ms == 0 {
        asked.lease_ms = DEFAULT_LEASE_MS;
    }
    let options = TxnOptions::default().name(&asked.name).lease(Duration::from_millis(asked.lease_ms.into()));
    let options = asked
        .max_hold_ms
        .map(Duration::from_millis)
        .into_iter()
        .fold(options.address(caller.address), TxnOptions::max_hold);
    let lock_wait = asked.lock_wait_ms.map(|ms| Duration::from_millis(ms.into()));
    let options = lock_wait.into_iter().fold(options, TxnOptions::lock_wait);
    let Some(Call::Resume(handle)) = first.call.take_if(|call| matches!(call, Call::Resume(_))) else {
        let txn = db.begin_with(if asked.pinned { options.pinned() } else { options }).await?;
        asked.lease_ms = txn.lease_length().as_millis() as u32;
        return Ok(txn);
    };
    if !first.writes.is_empty() {
        return Err(Error::Invalid("writes must follow a resume, in another message".into()));
    }
    let options =
        asked.resume_nonce.into_iter().fold(options, |it, nonce| it.resume_nonce(nonce, asked.resume_attempt));
    let mut txn = db.resume_with(handle.parse()?, options).await?;
    asked.lease_ms = txn.lease_length().as_millis() as u32;
    let next_handle = txn.next_handle().map(|handle| handle.to_string()).unwrap_or_default();
    let resumed = Kind::Resumed(api::Resumed { lease_ms: asked.lease_ms, next_handle });
    _ = outbox.send(Ok(Response { token: txn.token().await?.to_string(), ..resumed.into() })).await;
    Ok(txn)
}

fn changes_rows(request: &Request) -> bool {
    !request.writes.is_empty() || matches!(request.call, Some(Call::Commit(_) | Call::Detach(_)))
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
    for api::Write { key, value, add } in request.writes {
        match (value, add) {
            (Some(value), None) => txn.try_put(key, value)?,
            (None, None) => txn.try_delete(key)?,
            (None, Some(amount)) => txn.try_add(key, amount)?,
            (Some(_), Some(_)) => return Err(Error::Invalid("a write has a value or an add, not both".into())),
        }
    }
    Ok(request.call)
}
