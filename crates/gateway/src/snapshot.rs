//! A stream that reads the committed state at one timestamp.

use crate::api::response::Kind;
use crate::api::{self, Empty, Request, Response, request::Call};
use crate::link::{Gone, Link};
use crate::metrics::Metrics;
use crate::outbox::Speaker;
use crate::reads::Source;
use crate::scans::{Scans, mark_of};
use leasehold::{At, Client, ClusterTimestamp, Error, Snapshot, Timestamp};
use std::time::{Duration, UNIX_EPOCH};
use tokio_stream::Stream;
use tonic::Status;

/// Gives the error that ends the stream, unless the application goes first.
pub async fn serve(
    db: &Client,
    metrics: &Metrics,
    call: api::Snapshot,
    mut link: Link<impl Stream<Item = Result<Request, Status>> + Unpin>,
    speaker: &Speaker,
    scans: &mut Scans,
) -> Result<Error, Gone> {
    let snapshot = match link.during(take(db, call)).await? {
        Ok(snapshot) => snapshot,
        Err(error) => return Ok(error),
    };
    let at = db.with_cluster(snapshot.timestamp());
    link.send(Response { cluster: at.cluster(), ..Kind::StartTs(at.timestamp().0).into() }).await?;
    loop {
        let Request { call, mut writes, .. } = link.next().await?.request;
        if let Err(error) = writes.iter_mut().try_for_each(|write| scans.mark(mark_of(write)?.ok_or_else(only_reads)?))
        {
            return Ok(error);
        }
        let Some(call) = call else { continue };
        let answer = link.during(execute(&snapshot, call, speaker, scans)).await?;
        link.send(answer.unwrap_or_else(|error| Kind::Error(metrics.failure(error.into())).into())).await?;
    }
}

async fn take(db: &Client, call: api::Snapshot) -> leasehold::Result<Snapshot> {
    let at = match call.at {
        None => return db.snapshot().await,
        Some(api::snapshot::At::Timestamp(at)) if call.cluster.is_empty() => Timestamp(at).into(),
        Some(api::snapshot::At::Timestamp(at)) => ClusterTimestamp::new(Timestamp(at), &call.cluster)?.into(),
        Some(api::snapshot::At::UnixMs(ms)) => At::Time(UNIX_EPOCH + Duration::from_millis(ms)),
        Some(api::snapshot::At::Name(name)) => At::Name(name),
    };
    db.snapshot_at(at).await
}

async fn execute(snapshot: &Snapshot, call: Call, speaker: &Speaker, scans: &mut Scans) -> leasehold::Result<Response> {
    match call {
        Call::Get(call) => scans.reader(Source::Snapshot(snapshot)).get(call, speaker).await,
        Call::Scan(call) => scans.reader(Source::Snapshot(snapshot)).scan(call, speaker).await,
        Call::NextPage(id) => scans.next_page(id, Source::Snapshot(snapshot), speaker).await,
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
