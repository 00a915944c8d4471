//! One application's stream of commits.
//!
//! Invariant: the batches that a watch holds count against the gateway's memory for watches.
//!
//! Those of a reader that has stopped are dropped, and fetched again when it goes on. So it keeps no other waiting.

use crate::api::{AcknowledgeRequest, Acknowledged, Commit, Commits, Row, Stall, WatchRequest, watch_request};
use crate::service::Service;
use leasehold::{Client, Committed, Cursor, Error, Range, Timestamp, Watch, WatchOptions};
use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};
use tonic::Status;

/// The longest silence, by which an application tells a dead gateway.
const BETWEEN_MESSAGES: Duration = Duration::from_millis(500);
/// From then on a new cursor is worth a message. All idle watches get theirs at once, and so share a packet.
const BETWEEN_CURSORS: Duration = Duration::from_millis(300);

/// One row can take a message past this. An unread watch has about three on their way.
const MESSAGE_BYTES: usize = 128 << 10;
const LEAST_MESSAGE_BYTES: usize = 1 << 10;
const PAGE_BYTES: usize = 256 << 10;

/// How long a reader may keep its batch waiting while memory is scarce, and otherwise.
const PATIENCE: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(5)];

type Outbox = mpsc::Sender<Result<Commits, Status>>;

/// A gateway that is not ready ends a stream for which the nodes have been silent this long. Readiness alone would not
/// do: the timestamp that proves it waits behind a large answer.
const GIVE_UP: Duration = Duration::from_secs(5);

pub async fn watch(service: &Service, request: WatchRequest, outbox: Outbox) {
    let work = async {
        let cut_at = request.message_bytes.map(|bytes| (bytes as usize).clamp(LEAST_MESSAGE_BYTES, MESSAGE_BYTES));
        let give_up = if request.patient { Duration::MAX } else { GIVE_UP };
        let heard = request.heard.map(Timestamp);
        let (range, options) = settings(request)?;
        let options = options.page(PAGE_BYTES).memory(service.watch_memory.clone());
        let opened = match heard {
            Some(heard) => service.db.watch_unless_stale(range, options, heard).await?,
            None => Ok(service.db.watch_with(range, options).await?),
        };
        match opened {
            Ok(watch) => pass_on(service, watch, cut_at, give_up, &outbox).await?,
            Err(now) => _ = outbox.send(Ok(Commits { heard: now.0, stale: true, ..Commits::default() })).await,
        }
        Ok::<_, Error>(())
    };
    tokio::select! {
        result = work => {
            if let Err(error) = result {
                _ = outbox.send(Ok(Commits { ended: Some(error.into()), ..Commits::default() })).await;
            }
        }
        () = outbox.closed() => {}
    }
}

pub async fn acknowledge(
    db: &Client,
    AcknowledgeRequest { watch, last_commit, id }: AcknowledgeRequest,
) -> Result<Acknowledged, Error> {
    let watch = watch.filter(|watch| watch.name.is_empty() == id.is_some());
    let Some(ref watch @ WatchRequest { from: Some(watch_request::From::Cursor(ref handled)), .. }) = watch else {
        return Err(Error::Invalid("to acknowledge takes a cursor, and either a name or an id".into()));
    };
    let (range, options) = settings(watch.clone())?;
    let last_commit = cursor(if last_commit.is_empty() { handled } else { &last_commit })?;
    let done = db.acknowledge(range, options, id, last_commit, cursor(handled)?, watch.heard.map(Timestamp)).await?;
    Ok(Acknowledged { error: None, again_ms: done.again.as_millis() as u32, heard: done.heard.0, stale: done.is_stale })
}

fn cursor(text: &str) -> Result<Cursor, Error> {
    text.parse().map_err(|_| Error::Invalid("that is not a cursor".into()))
}

fn settings(request: WatchRequest) -> Result<(Range, WatchOptions), Error> {
    let WatchRequest { start, end, from, part, parts, name, keep_ms, acknowledged, quiet_since, .. } = request;
    // What has been sent may never be read, so only the application can acknowledge.
    let options = WatchOptions::default().part(part as usize, parts.max(1) as usize).manual_ack();
    let options = if name.is_empty() { options } else { options.name(name) };
    let options = if acknowledged.is_empty() { options } else { options.acknowledged(cursor(&acknowledged)?) };
    let options = if quiet_since.is_empty() { options } else { options.quiet_since(cursor(&quiet_since)?) };
    let options = if keep_ms == 0 { options } else { options.keep(Duration::from_millis(keep_ms)) };
    let options = match from {
        None => options,
        Some(watch_request::From::After(at)) => options.since(Timestamp(at)),
        Some(watch_request::From::Cursor(text)) => options.since(cursor(&text)?),
    };
    Ok((Range { start, end }, options))
}

async fn pass_on(
    service: &Service,
    mut watch: Watch,
    cut_at: Option<usize>,
    give_up: Duration,
    outbox: &Outbox,
) -> Result<(), Error> {
    let heard = watch.consumer().heard().0;
    let mut unsent = Unsent { commits: VecDeque::new(), rows_sent: 0, value_sent: 0, cursor: watch.cursor(), cut_at };
    loop {
        let blocked_at = Instant::now();
        let slot = loop {
            match timeout(PATIENCE[0], outbox.reserve()).await {
                Ok(slot) => break slot,
                Err(_) if service.watch_memory.is_scarce() || blocked_at.elapsed() >= PATIENCE[1] => {
                    unsent.commits = VecDeque::new();
                    watch.rewind(unsent.cursor);
                    break outbox.reserve().await;
                }
                Err(_) => {}
            }
        };
        let Ok(slot) = slot else { return Ok(()) };
        let stall = watch.stall();
        if let Some(stall) = stall.as_ref().filter(|it| it.silent >= give_up && !it.shards.is_empty())
            && !service.metrics.ready.load(Relaxed)
        {
            return Err(Error::Unavailable(format!("the gateway cannot reach the cluster: {stall}")));
        }
        let stall = stall.map(|it| Stall {
            waited_ms: it.waited.as_millis() as u64,
            silent_ms: it.silent.as_millis() as u64,
            why: it.to_string(),
        });
        let commits = unsent.next_message(watch.cursor());
        slot.send(Ok(Commits { commits, cursor: unsent.cursor.to_string(), ended: None, stall, heard, stale: false }));

        let sent_at = Instant::now();
        while unsent.commits.is_empty() && sent_at.elapsed() < BETWEEN_CURSORS {
            let Ok(batch) = timeout_at(sent_at + BETWEEN_MESSAGES, watch.next_batch()).await else { break };
            unsent.commits = batch?.into();
        }
    }
}

/// Splits a batch into messages that any gRPC library accepts by default.
struct Unsent {
    commits: VecDeque<Committed>,
    /// Of the next commit.
    rows_sent: usize,
    /// Bytes of the next row's value.
    value_sent: usize,
    /// After the last commit that has been sent whole.
    cursor: Cursor,
    /// The size of a message, if the application takes values in parts.
    cut_at: Option<usize>,
}

impl Unsent {
    /// `end` is the cursor after the whole batch.
    fn next_message(&mut self, end: Cursor) -> Vec<Commit> {
        let (mut message, mut bytes, most) = (Vec::new(), 0, self.cut_at.unwrap_or(MESSAGE_BYTES));
        while let Some(next) = self.commits.front().filter(|_| bytes < most) {
            let mut commit = Commit { commit_ts: next.commit_ts.0, ..Commit::default() };
            while let Some((key, value)) = next.writes.get(self.rows_sent).filter(|_| bytes < most) {
                let mut row = Row { key: key.clone(), value: value.as_ref().map(|it| it.slice(self.value_sent..)) };
                match row.value.as_mut().filter(|rest| self.cut_at.is_some() && rest.len() > most - bytes) {
                    Some(rest) => {
                        rest.truncate(most - bytes);
                        (self.value_sent, commit.more_of_value) = (self.value_sent + rest.len(), true);
                    }
                    None => (self.rows_sent, self.value_sent) = (self.rows_sent + 1, 0),
                }
                bytes += prost::encoding::message::encoded_len(1, &row);
                commit.writes.push(row);
            }
            commit.more = self.rows_sent < next.writes.len();
            if !commit.more {
                (self.rows_sent, self.cursor, commit.cursor) = (0, next.cursor, next.cursor.to_string());
                bytes += commit.cursor.len();
                self.commits.pop_front();
            }
            message.push(commit);
        }
        if self.commits.is_empty() {
            self.cursor = end;
        }
        message
    }
}
