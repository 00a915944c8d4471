//! Watches, which go on at any gateway.
//!
//! Invariant: a call that was stale, because its name had been opened since, is repeated only at the application's word.
//!
//! A gateway cannot tell whether its caller still waits, or has gone on elsewhere and made that later opening itself. So it
//! answers with a new [`Resume`], and only an application that still waits sends that back.

pub mod legacy;
mod resume;
mod stalls;
mod stream;

use crate::api::{AdvanceRequest, Advanced, Commits, Subscription, subscription::Since};
use crate::service::Service;
use leasehold::{ClusterTimestamp, Cursor, Error, Range, Result, Timestamp, Watch, WatchOptions};
use resume::Resume;
use stalls::Stalls;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
pub use stream::Outbox;

const PAGE_BYTES: usize = 256 << 10;

/// A name says this often that it is still there, or more often.
const BETWEEN_ADVANCES: Duration = Duration::from_secs(2);

pub async fn subscribe(service: &Service, request: Subscription, outbox: Outbox) {
    let work = async {
        let mut resume = Resume::read(&request.resume)?;
        let (range, mut options) = settings(service, &request)?;
        if resume.has_begun() {
            options = options.since(cursor(&resume.cursor)?);
            options = resume.quiet_since()?.into_iter().fold(options, WatchOptions::quiet_since);
            options = match resume.done(&request, &request.handled)? {
                Some(done) if done.owes => options.acknowledged(done.through),
                Some(_) => options,
                None => options.acknowledged(cursor(&resume.began)?),
            };
        }
        let heard = Timestamp(resume.heard);
        let watch = match service.db.watch_unless_stale(range, within(service, options), heard).await? {
            Ok(watch) => watch,
            Err(now) => {
                _ = outbox
                    .send(Ok(Commits { resume: resume.ask_again(now)?, again: true, ..Commits::default() }))
                    .await;
                return Ok(());
            }
        };
        let mut stalls = Stalls::new(&request, resume.stalls.unwrap_or_default());
        let complete = |watch: &Watch, mut message: Commits| {
            let has_moved = resume.follow(&message, watch.consumer().heard());
            let stall = watch.stall().filter(|_| !has_moved);
            let is_ready = service.metrics.ready.load(Relaxed);
            let stalls::Verdict { moves, reports } = stalls.judge(has_moved, stall.as_ref(), is_ready);
            let error = || stall.as_ref().map(|stall| Error::Unavailable(stall.to_string()).into());
            if moves {
                message = Commits { ended: error(), ..Commits::default() };
            }
            resume.stalls = Some(stalls.carried());
            Commits { resume: resume.write(), stalled: reports.then(error).flatten(), ..message }
        };
        stream::pass_on(service, watch, request.message_bytes, &outbox, complete).await
    };
    stream::serve(&outbox, work).await
}

pub async fn advance(service: &Service, AdvanceRequest { subscription, cursor }: AdvanceRequest) -> Result<Advanced> {
    let request = subscription.unwrap_or_default();
    let (mut resume, is_named) = (Resume::read(&request.resume)?, !request.name.is_empty());
    if !resume.has_begun() {
        return Err(Error::Invalid("to advance takes the `resume` of a watch that has begun".into()));
    } else if !is_named && !cursor.is_empty() {
        return Err(Error::Invalid("only a watch with a name can acknowledge".into()));
    }
    let done = resume.done(&request, if cursor.is_empty() { &request.handled } else { &cursor })?;
    // To repeat an old acknowledgement could only undo an operator's drop, or another run's replay.
    let Some(done) = done.filter(|done| !(done.owes && is_named && request.manual_ack && cursor.is_empty())) else {
        return Ok(Advanced { again_ms: BETWEEN_ADVANCES.as_millis() as u32, ..Advanced::default() });
    };
    let ((range, options), id) = (settings(service, &request)?, (!is_named).then_some(resume.id));
    let answer = service
        .db
        .acknowledge(range, options, id, done.quiet_since, done.through, Some(Timestamp(resume.heard)))
        .await?;
    let again = if is_named { answer.again.min(BETWEEN_ADVANCES) } else { answer.again };
    let resume = if answer.is_stale { resume.ask_again(answer.heard)? } else { Default::default() };
    Ok(Advanced { error: None, again_ms: again.as_millis() as u32, resume })
}

fn cursor(text: &str) -> Result<Cursor> {
    text.parse().map_err(|_| Error::Invalid("that is not a cursor".into()))
}

fn settings(service: &Service, request: &Subscription) -> Result<(Range, WatchOptions)> {
    let Subscription { start, end, since, cluster, part, parts, name, keep_ms, .. } = request;
    // What has been sent may never be read, so only the application can acknowledge.
    let options = WatchOptions::default().part(*part as usize, *parts.max(&1) as usize).manual_ack();
    let options = if name.is_empty() { options } else { options.name(name).owner(service.owner.clone()) };
    let options = if *keep_ms == 0 { options } else { options.keep(Duration::from_millis(*keep_ms)) };
    let options = match since {
        None => options,
        Some(Since::After(at)) if cluster.is_empty() => options.since(Timestamp(*at)),
        Some(Since::After(at)) => options.since(ClusterTimestamp::new(Timestamp(*at), cluster)?),
        Some(Since::Cursor(text)) => options.since(cursor(text)?),
    };
    Ok((Range { start: start.clone(), end: end.clone() }, options))
}

/// Holds a watch to the gateway's memory.
fn within(service: &Service, options: WatchOptions) -> WatchOptions {
    options.page(PAGE_BYTES).memory(service.watch_memory.clone())
}
