//! The life of one stream and its transaction.
//!
//! Invariant: the application hears that a commit failed only if it can never happen.
//!
//! No call runs once the stream has failed. The transaction is then dropped, which rolls it back or gives its hold back, as
//! soon as [its application no longer relies on it](crate::link). If the application falls silent during the commit, nobody here
//! knows which came first, so the answer is `unknown` and not `ended`.
//!
//! Invariant: a write or a commit that was sent before its sender could read an earlier call's error ends the
//! transaction. The order of arrival cannot tell, since the two may cross on the way. So each error goes right behind
//! a ping, and only a request behind that ping's echo was sent knowingly.

use crate::api::response::Kind;
use crate::api::{self, Empty, Request, Response, request::Call};
use crate::backlog::{Backlog, Received};
use crate::calls;
use crate::connection::Caller;
use crate::kept::Kept;
use crate::lease::Lease;
use crate::link::{Gone, Link};
use crate::long_lock::LongLock;
use crate::metrics::Metrics;
use crate::observers::Observers;
use crate::outbox::{Outbox, Speaker};
use crate::scans::Scans;
use crate::service::Service;
use crate::snapshot;
use crate::stream_audit::StreamAudit;
use crate::traces::Trace;
use leasehold::limits::{DEFAULT_LEASE_MS, MIN_LEASE_MS};
use leasehold::{AbortReason, Client, Error, Retry, Transaction, TxnOptions};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};
use tokio::time::{sleep, sleep_until, timeout, timeout_at};
use tokio_stream::{Stream, StreamExt};
use tonic::{Code, Status, Streaming};

/// For a stream's first message to arrive, and for room to send its last.
pub const PATIENCE: Duration = Duration::from_secs(30);
/// Commits that are this far apart are in order, whoever sends them.
const ORDERED_APART: Duration = Duration::from_millis(50);

pub async fn transact(
    service: &Service,
    caller: &Caller,
    mut inbox: impl Stream<Item = Result<Request, Status>> + Unpin,
    outbox: Outbox,
) {
    let ended = |error| Some(Kind::Ended(service.metrics.failure(error)).into());
    let last = match timeout(PATIENCE, inbox.next()).await {
        Ok(Some(Ok(first))) => {
            let trace = Trace::of(&first, service.tracer.as_ref()).unwrap_or_default();
            let observers = Observers { trace, audit: StreamAudit::of(caller.who.as_ref()) };
            let last = run(service, caller, first, inbox, &outbox, &observers).await;
            observers.end(last.as_ref());
            last
        }
        other => {
            drop(inbox);
            match other {
                Ok(Some(Err(status))) if status.code() == Code::ResourceExhausted => ended(flooded()),
                Ok(Some(Err(status))) if outbox.stream == 0 => outbox.sender.try_send(Err(status)).ok().and(None),
                Ok(Some(Err(status))) if status.code() == Code::InvalidArgument => {
                    ended(Error::Invalid(status.message().into()).into())
                }
                _ => None,
            }
        }
    };
    if let Some(last) = last {
        _ = timeout(PATIENCE, outbox.send(last)).await;
    }
}

/// Takes the echoes that cross a stream's last answer. The `h2` crate counts each small frame that is never read against
/// its connection, and in the end closes that with all its transactions.
pub async fn read_to_end<T>(mut inbox: Streaming<T>) {
    _ = timeout(PATIENCE, async { while let Ok(Some(_)) = inbox.message().await {} }).await;
}

fn flooded() -> api::Error {
    api::Error {
        message: "the gateway has no room for more writes or keys".into(),
        ..Error::from(leasehold::Overload::ClientMemory).into()
    }
}

/// Returns the stream's last message, if anyone is there to read it.
async fn run(
    service: &Service,
    caller: &Caller,
    mut first: Request,
    inbox: impl Stream<Item = Result<Request, Status>> + Unpin,
    outbox: &Outbox,
    observers: &Observers,
) -> Option<Response> {
    let Service { db, metrics, write_room, read_memory, turns, .. } = service;
    let read_room = read_memory.for_transaction();
    let db = &db.reading_within(read_room.clone());
    let ended = |error: api::Error| Some(Kind::Ended(metrics.failure(error)).into());
    let unknown = |message: &str| {
        let error = api::Error { kind: "unknown".into(), message: message.into(), ..api::Error::default() };
        Some(Kind::Error(metrics.failure(error)).into())
    };
    let mut asked = first.options.take().unwrap_or_default();
    if asked.lease_ms == 0 {
        asked.lease_ms = DEFAULT_LEASE_MS;
    }
    let handle = match first.call.take_if(|call| matches!(call, Call::Resume(_))) {
        Some(Call::Resume(_)) if !first.writes.is_empty() => {
            return ended(Error::Invalid("writes must follow a resume, in another message".into()).into());
        }
        Some(Call::Resume(handle)) => Some(handle),
        _ => None,
    };
    handle.iter().for_each(|handle| observers.audit.resume(handle));
    let resumes = handle.is_some();
    let gone = |why: Gone, lease_ms| match why {
        Gone::Cancelled | Gone::Closed => None,
        Gone::Flooded => ended(flooded()),
        Gone::Malformed(why) => ended(Error::Invalid(why).into()),
        Gone::Silent => {
            metrics.expired(&asked.name, lease_ms);
            ended(if resumes { Error::given_back() } else { Error::RolledBack(AbortReason::Expired) }.into())
        }
    };

    // A lease that is too short is for `open` to refuse.
    let lease = Arc::new(Lease::new(&api::Options { lease_ms: asked.lease_ms.max(MIN_LEASE_MS), ..asked.clone() }));
    let _membership = match asked.member.map(|member| caller.groups.join(member, lease.clone())).transpose() {
        Ok(membership) => membership,
        Err(error) => return ended(error.into()),
    };
    let backlog = Backlog::new(write_room.clone());
    let speaker = Arc::new(Speaker::new(outbox.clone(), lease.clone(), asked.takes_split_values));
    let mut link = Link::new(inbox, speaker.clone(), backlog, observers.clone(), turns.clone());
    let opened = async {
        link.receive(first)?;
        link.during(open(db, caller, &asked, handle, &lease)).await
    };
    let (mut txn, resumed) = match opened.await {
        Ok(Ok(opened)) => opened,
        Ok(Err(error)) => return ended(error.into()),
        Err(why) => return gone(why, asked.lease_ms),
    };
    let lease_ms = txn.lease_length().as_millis() as u32;
    let gone = |why| gone(why, lease_ms);
    caller.longest.raise_to(lease_ms);
    lease.attach(&txn);
    if let Some(resumed) = resumed
        && let Err(why) = link.send(resumed).await
    {
        return gone(why);
    }
    let mut kept = Kept::new(write_room.clone());
    let mut scans = Scans::new(write_room.clone(), read_room.clone());
    let mut long_lock = LongLock::new(write_room.clone());
    // The latest error, and the ping in front of it.
    let mut failed: Option<(api::Error, u64)> = None;
    let (mut retry, mut is_fresh, mut has_written) = (Retry::default(), !resumes, resumes);
    // It returns where the application has ended the transaction.
    let last = loop {
        let Received { request, echoed } = match link.next().await {
            Ok(received) => received,
            Err(why) => break gone(why),
        };
        if let Some((error, _)) = failed.take_if(|&mut (_, ping)| echoed < ping && changes_rows(&request)) {
            let message = format!(
                "rolled back, since a write or a commit was sent before the ping in front of this error was echoed: {}",
                error.message
            );
            break ended(api::Error { message, ..error });
        }
        let (after, is_first) = (request.after, std::mem::take(&mut is_fresh) && request.writes.is_empty());
        has_written |= writes_rows(&request);
        let applied = async { long_lock.join(apply_writes(&mut txn, request, &mut kept, &mut scans).await?) };
        let call = match link.during(applied).await {
            Ok(Ok(Some(call))) => call,
            Ok(Ok(None)) => continue,
            Ok(Err(error)) => break ended(error.into()),
            Err(why) => break gone(why),
        };
        let answer = |result: leasehold::Result<Response>| {
            result.unwrap_or_else(|error| {
                Kind::Error(metrics.failure(calls::advised(db, error, asked.run_id, &retry))).into()
            })
        };
        let started = Instant::now();
        match call {
            Call::Rollback(_) | Call::GiveBack(_) => {
                // An inbox that is not read would hold up the streams that share its connection.
                drop(link);
                let result =
                    if matches!(call, Call::Rollback(_)) { txn.rollback().await } else { txn.give_back().await };
                return Some(answer(result.map(|()| Kind::Done(Empty {}).into())));
            }
            Call::Snapshot(call) if is_first => {
                // Boxed, or every transaction's task would have room for it.
                let end = Box::pin(snapshot::serve(db, metrics, call, link, &speaker, &mut scans)).await;
                return end.map_or_else(gone, |error| ended(error.into()));
            }
            Call::Rerun(call) if is_first => {
                let sent = match link.during(calls::rerun(&mut txn, call, asked.run_id, &mut retry, &mut kept)).await {
                    Ok(Ok(done)) => link.send(done).await,
                    Ok(Err(error)) => break ended(calls::advised(db, error, asked.run_id, &retry)),
                    Err(why) => Err(why),
                };
                if let Err(why) = sent {
                    break gone(why);
                }
            }
            Call::Commit(_) => {
                // Otherwise it only checks its reads, which leaves nothing in doubt.
                let has_outcome = has_written || txn.identity().is_some();
                let result = match link.during(commit(service, &mut txn, after)).await {
                    Ok(result) => result,
                    Err(_) if has_outcome => {
                        return unknown("the stream failed during the commit; ask for its outcome");
                    }
                    Err(why) => return gone(why),
                };
                if result.is_ok() {
                    metrics.commits.observe(started.elapsed().as_secs_f64());
                }
                return Some(Response { waited: calls::waited(&txn), ..answer(result) });
            }
            _ => {
                let is_lock = matches!(call, Call::Lock(_));
                let may_wait = is_lock || matches!(call, Call::Take(_) | Call::Detach(_));
                // No later message may say that it can never commit.
                let may_be_found = !resumes && matches!(&call, Call::Detach(detach) if !detach.publish.is_empty());
                let executed = async {
                    follow(service, after).await;
                    let mut response = calls::execute(db, &mut txn, call, &speaker, &mut kept, &mut scans).await?;
                    if may_be_found {
                        response.published_by = db.last_commit().0;
                        service.last_commit.fetch_max(response.published_by, SeqCst);
                    }
                    Ok(response)
                };
                let result = match link.during(executed).await {
                    Ok(result) => result,
                    Err(_) if may_be_found => break unknown("the stream failed during the detach; look for the hold"),
                    Err(why) => break gone(why),
                };
                let waited = if may_wait { calls::waited(&txn) } else { None };
                let answer =
                    |result| if waited.is_some() { Response { waited, ..answer(result) } } else { answer(result) };
                if matches!(result, Ok(Response { kind: Some(Kind::Handle(_)), .. }))
                    || may_be_found && matches!(result, Err(Error::Unknown { .. } | Error::Committed { .. }))
                {
                    return Some(answer(result));
                }
                if is_lock {
                    metrics.locks.observe(started.elapsed().as_secs_f64());
                }
                let sent = match result.as_ref().err().filter(|_| !asked.commit_despite_errors).cloned() {
                    None => link.send(answer(result)).await,
                    Some(error) => {
                        (link.send_behind_ping(answer(result)).await).map(|ping| failed = Some((error.into(), ping)))
                    }
                };
                if let Err(why) = sent {
                    break gone(why);
                }
            }
        }
    };
    if !link.withdraw_lease().await {
        metrics.open.inc();
        tokio::spawn(keep_locks(txn, kept, lease, metrics.clone()));
    }
    last
}

/// For an application that may still rely on them. Its transaction counts as open, and keeps its share of the memory.
async fn keep_locks(txn: Transaction, _kept: Kept, lease: Arc<Lease>, metrics: Arc<Metrics>) {
    use leasehold::Lease::{Held, InDoubt};
    while matches!(txn.lease(), Held | InDoubt) && !lease.until_silent().is_zero() {
        sleep(lease.until_silent().min(lease.between_pings())).await;
    }
    drop(txn);
    metrics.open.dec();
}

/// Begins the stream's transaction, or resumes `handle` and gives the answer to that.
async fn open(
    db: &Client,
    caller: &Caller,
    asked: &api::Options,
    handle: Option<String>,
    lease: &Lease,
) -> leasehold::Result<(Transaction, Option<Response>)> {
    #[expect(deprecated, reason = "it is refused")]
    if asked.resume_turn.is_some() {
        return Err(Error::Invalid("`resume_turn` is gone: end the hold with `Finish`, or upgrade the client".into()));
    }
    let options = TxnOptions::default().name(&asked.name).lease(Duration::from_millis(asked.lease_ms.into()));
    let options = asked
        .max_hold_ms
        .map(Duration::from_millis)
        .into_iter()
        .fold(options.address(caller.address), TxnOptions::max_hold);
    let lock_wait = asked.lock_wait_ms.map(|ms| Duration::from_millis(ms.into()));
    let options = lock_wait.into_iter().fold(options, TxnOptions::lock_wait);
    let options = asked.run_id.into_iter().fold(options, |it, run_id| it.attempt(run_id, asked.attempt));
    let options = if asked.serializable { options.serializable() } else { options };
    let Some(handle) = handle else {
        return Ok((db.begin_with(if asked.pinned { options.pinned() } else { options }).await?, None));
    };
    let wait_under = |length: Duration| {
        caller.longest.raise_to(length.as_millis() as u32);
        lease.wait_under(length)
    };
    let mut txn = db.resume_on_behalf(handle.parse()?, options, wait_under).await?;
    let (next_handle, turn) = txn.next_handle().zip(txn.turn()).expect("it has resumed a hold");
    let lease_ms = txn.lease_length().as_millis() as u32;
    let resumed = Kind::Resumed(api::Resumed { lease_ms, next_handle: next_handle.to_string(), turn });
    let token = txn.token().await?.to_string();
    Ok((txn, Some(Response { token, ..resumed.into() })))
}

async fn commit(service: &Service, txn: &mut Transaction, after: u64) -> leasehold::Result<Response> {
    follow(service, after).await;
    let timestamp = txn.commit_in_place().await?.0;
    service.last_commit.fetch_max(timestamp, SeqCst);
    Ok(Kind::Committed(api::Committed { timestamp }).into())
}

/// `after` is the application's last commit, through any gateway.
async fn follow(service: &Service, after: u64) {
    if after > service.last_commit.load(SeqCst) {
        catch_up(service.db.timestamp()).await;
    }
}

/// Puts the next commit above all that have been acknowledged. It lands above every timestamp that its coordinator has heard,
/// and a worker has one coordinator. If none comes, the two are far enough apart for the primary to order them.
async fn catch_up<T>(timestamp: impl Future<Output = leasehold::Result<T>>) {
    let until = tokio::time::Instant::now() + ORDERED_APART;
    if !matches!(timeout_at(until, timestamp).await, Ok(Ok(_))) {
        sleep_until(until).await;
    }
}

fn writes_rows(request: &Request) -> bool {
    request.writes.iter().any(|write| write.scan.is_none())
}

fn changes_rows(request: &Request) -> bool {
    writes_rows(request) || matches!(request.call, Some(Call::Commit(_) | Call::Detach(_)))
}

/// Returns the request's call.
async fn apply_writes(
    txn: &mut Transaction,
    request: Request,
    kept: &mut Kept,
    scans: &mut Scans,
) -> leasehold::Result<Option<Call>> {
    if request.options.is_some() {
        return Err(Error::Invalid("options belong in a stream's first message".into()));
    }
    kept.receive(&request)?;
    if scans.concern(&request.writes) {
        // Boxed, or every transaction's task would have room for it.
        Box::pin(scans.write(txn, request.writes, request.call.as_ref(), apply)).await?;
    } else {
        request.writes.into_iter().try_for_each(|write| apply(txn, write))?;
    }
    Ok(request.call)
}

fn apply(txn: &mut Transaction, api::Write { key, value, add, ttl_ms, .. }: api::Write) -> leasehold::Result<()> {
    match (value, add, ttl_ms) {
        (Some(value), None, None) => txn.try_put(key, value),
        (Some(value), None, Some(ttl)) => txn.try_put_with_ttl(key, value, Duration::from_millis(ttl)),
        (None, None, None) => txn.try_delete(key),
        (None, Some(amount), None) => match txn.try_add(&key, amount) {
            // That depends on the row, which no client can check. It is the commit's error, and not that of the next call.
            Err(Error::Invalid(_)) => {
                txn.add(key, amount);
                Ok(())
            }
            added => added,
        },
        (None, _, Some(_)) => Err(Error::Invalid("only a write with a value can have a ttl".into())),
        (Some(_), Some(_), _) => Err(Error::Invalid("a write has a value or an add, not both".into())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn wait_for(timestamp: impl Future<Output = leasehold::Result<()>>) -> Duration {
        let start = tokio::time::Instant::now();
        catch_up(timestamp).await;
        start.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_commit_after_another_gateways_goes_ahead_without_the_oracle_once_the_two_are_apart() {
        assert_eq!(wait_for(async { Ok(()) }).await, Duration::ZERO);
        assert_eq!(wait_for(async { Err(Error::from(leasehold::Overload::ClientMemory)) }).await, ORDERED_APART);
        assert_eq!(wait_for(std::future::pending()).await, ORDERED_APART);
    }
}
