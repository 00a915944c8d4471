//! One application's stream of commits.
//!
//! Invariant: the next batch is fetched only once the last is on its way, so a slow reader holds one batch.

use crate::api::{Commit, Commits, Row, WatchRequest, watch_request};
use leasehold::limits::CHUNK_BYTES;
use leasehold::{Client, Committed, Cursor, Error, Range, Since, Timestamp, Watch};
use prost::Message;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};
use tonic::Status;

/// The longest silence, by which an application tells a dead gateway.
const BETWEEN_MESSAGES: Duration = Duration::from_millis(500);

type Outbox = mpsc::Sender<Result<Commits, Status>>;

pub async fn watch(db: &Client, request: WatchRequest, outbox: Outbox) {
    let work = async { pass_on(open(db, request).await?, &outbox).await };
    tokio::select! {
        Err(error) = work => {
            _ = outbox.send(Ok(Commits { ended: Some(error.into()), ..Commits::default() })).await;
        }
        () = outbox.closed() => {}
    }
}

async fn open(db: &Client, WatchRequest { start, end, from, part, parts }: WatchRequest) -> Result<Watch, Error> {
    let since = match from {
        None => Since::Now,
        Some(watch_request::From::After(at)) => Timestamp(at).into(),
        Some(watch_request::From::Cursor(text)) => {
            text.parse::<Cursor>().map_err(|_| Error::Invalid("that is not a cursor".into()))?.into()
        }
    };
    db.watch_part(Range { start, end }, since, part as usize, parts.max(1) as usize).await
}

async fn pass_on(mut watch: Watch, outbox: &Outbox) -> Result<(), Error> {
    let mut message = Filling { outbox, commits: Vec::new(), bytes: 0, cursor: watch.cursor(), due: Instant::now() };
    message.send().await;
    loop {
        for committed in message.during(watch.next_batch()).await? {
            message.add(committed).await;
        }
        message.cursor = watch.cursor();
        if !message.commits.is_empty() || Instant::now() >= message.due {
            message.send().await;
        }
    }
}

/// Splits commits into messages that any gRPC library accepts by default.
struct Filling<'a> {
    outbox: &'a Outbox,
    commits: Vec<Commit>,
    bytes: usize,
    /// After the last commit that is whole.
    cursor: Cursor,
    due: Instant,
}

impl Filling<'_> {
    /// Keeps sending while `work` runs.
    async fn during<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        loop {
            match timeout_at(self.due, &mut work).await {
                Ok(done) => return done,
                Err(_) => self.send().await,
            }
        }
    }

    async fn add(&mut self, Committed { commit_ts, cursor, writes }: Committed) {
        let mut commit = Commit { commit_ts: commit_ts.0, cursor: cursor.to_string(), ..Commit::default() };
        self.bytes += commit.encoded_len();
        for (key, value) in writes {
            if self.bytes >= CHUNK_BYTES {
                let writes = std::mem::take(&mut commit.writes);
                self.commits.push(Commit { commit_ts: commit_ts.0, cursor: String::new(), writes, more: true });
                self.send().await;
            }
            let row = Row { key, value };
            self.bytes += prost::encoding::message::encoded_len(1, &row);
            commit.writes.push(row);
        }
        self.commits.push(commit);
        self.cursor = cursor;
    }

    async fn send(&mut self) {
        self.bytes = 0;
        let message =
            Commits { commits: std::mem::take(&mut self.commits), cursor: self.cursor.to_string(), ended: None };
        _ = self.outbox.send(Ok(message)).await;
        self.due = Instant::now() + BETWEEN_MESSAGES;
    }
}
