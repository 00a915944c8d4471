//! A stream that reads the committed state at one timestamp.

use crate::api::response::Kind;
use crate::api::{self, Empty, Request, Response, request::Call};
use crate::link::{Gone, Link, Outbox};
use crate::reads::Reader;
use crate::service::Service;
use leasehold::{At, Client, Error, Snapshot, Timestamp};
use std::time::{Duration, UNIX_EPOCH};
use tokio_stream::Stream;
use tonic::Status;

/// Gives the error that ends the stream, unless the application goes first.
pub async fn serve(
    Service { db, metrics, .. }: &Service,
    call: api::Snapshot,
    mut link: Link<impl Stream<Item = Result<Request, Status>> + Unpin>,
    outbox: &Outbox,
) -> Result<Error, Gone> {
    let snapshot = match link.during(take(db, call)).await? {
        Ok(snapshot) => snapshot,
        Err(error) => return Ok(error),
    };
    link.send(Kind::StartTs(snapshot.timestamp().0).into()).await?;
    loop {
        let Request { call, writes, .. } = link.next().await?.request;
        let Some(call) = call.filter(|_| writes.is_empty()) else { return Ok(only_reads()) };
        let answer = link.during(execute(&snapshot, call, outbox)).await?;
        link.send(answer.unwrap_or_else(|error| Kind::Error(metrics.failure(error.into())).into())).await?;
    }
}

async fn take(db: &Client, call: api::Snapshot) -> leasehold::Result<Snapshot> {
    let at = match call.at {
        None => return db.snapshot().await,
        Some(api::snapshot::At::Timestamp(at)) => At::Timestamp(Timestamp(at)),
        Some(api::snapshot::At::UnixMs(ms)) => At::Time(UNIX_EPOCH + Duration::from_millis(ms)),
        Some(api::snapshot::At::Name(name)) => At::Name(name),
    };
    db.snapshot_at(at).await
}

async fn execute(snapshot: &Snapshot, call: Call, outbox: &Outbox) -> leasehold::Result<Response> {
    match call {
        Call::Get(call) => Reader::Snapshot(snapshot).get(call, outbox).await,
        Call::Scan(call) => Reader::Snapshot(snapshot).scan(call, outbox).await,
        Call::Keep(api::Keep { name, keep_ms }) => {
            snapshot.keep(&name, keep_ms.map(Duration::from_millis)).await?;
            Ok(Kind::Done(Empty {}).into())
        }
        _ => Err(only_reads()),
    }
}

fn only_reads() -> Error {
    Error::Invalid("a snapshot takes only `get`, `scan` and `keep`".into())
}
