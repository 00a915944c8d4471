//! `Watch` and `Acknowledge`, for the packages of 0.4. Those keep in fields of their own what a [`super::Resume`] has.

use super::stalls::has_lost_cluster;
use super::{Outbox, cursor, stream, within};
use crate::api::{self, AcknowledgeRequest, Acknowledged, Commits, Subscription, WatchRequest};
use crate::api::{subscription::Since, watch_request::From};
use crate::service::Service;
use leasehold::{Error, Range, Result, Timestamp, Watch, WatchOptions};
use std::sync::atomic::Ordering::Relaxed;

pub async fn watch(service: &Service, request: WatchRequest, outbox: Outbox) {
    let WatchRequest { message_bytes, patient, heard, .. } = request;
    let complete = |watch: &Watch, message| match watch.stall() {
        Some(stall) if !patient && has_lost_cluster(&stall, service.metrics.ready.load(Relaxed)) => {
            let error = Error::Unavailable(format!("the gateway cannot reach the cluster: {stall}"));
            Commits { ended: Some(error.into()), ..Commits::default() }
        }
        stall => {
            let stall = stall.map(|it| api::Stall {
                waited_ms: it.waited.as_millis() as u64,
                silent_ms: it.silent.as_millis() as u64,
                why: it.to_string(),
            });
            Commits { stall, heard: watch.consumer().heard().0, ..message }
        }
    };
    let work = async {
        let (range, options) = settings(service, request)?;
        let opened = match heard {
            Some(heard) => service.db.watch_unless_stale(range, within(service, options), Timestamp(heard)).await?,
            None => Ok(service.db.watch_with(range, within(service, options)).await?),
        };
        match opened {
            Ok(watch) => stream::pass_on(service, watch, message_bytes, &outbox, complete).await?,
            Err(now) => _ = outbox.send(Ok(Commits { heard: now.0, stale: true, ..Commits::default() })).await,
        }
        Ok(())
    };
    stream::serve(&outbox, work).await
}

pub async fn acknowledge(
    service: &Service,
    AcknowledgeRequest { watch, last_commit, id }: AcknowledgeRequest,
) -> Result<Acknowledged> {
    let watch = watch.filter(|watch| watch.name.is_empty() == id.is_some());
    let Some(ref watch @ WatchRequest { from: Some(From::Cursor(ref handled)), .. }) = watch else {
        return Err(Error::Invalid("to acknowledge takes a cursor, and either a name or an id".into()));
    };
    let (range, options) = settings(service, watch.clone())?;
    let last_commit = cursor(if last_commit.is_empty() { handled } else { &last_commit })?;
    let done =
        service.db.acknowledge(range, options, id, last_commit, cursor(handled)?, watch.heard.map(Timestamp)).await?;
    Ok(Acknowledged { error: None, again_ms: done.again.as_millis() as u32, heard: done.heard.0, stale: done.is_stale })
}

fn settings(service: &Service, request: WatchRequest) -> Result<(Range, WatchOptions)> {
    let WatchRequest { start, end, from, part, parts, name, keep_ms, acknowledged, quiet_since, .. } = request;
    let since = from.map(|from| match from {
        From::Cursor(text) => Since::Cursor(text),
        From::After(at) => Since::After(at),
    });
    let (range, options) = super::settings(
        service,
        &Subscription { start, end, since, part, parts, name, keep_ms, ..Subscription::default() },
    )?;
    let options = if acknowledged.is_empty() { options } else { options.acknowledged(cursor(&acknowledged)?) };
    Ok((range, if quiet_since.is_empty() { options } else { options.quiet_since(cursor(&quiet_since)?) }))
}
