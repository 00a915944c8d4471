//! Passes a watch's commits on, in messages.
//!
//! Invariant: the batches that a watch holds count against the gateway's memory for watches.
//!
//! Those of a reader that has stopped are dropped, and fetched again when it goes on. So it keeps no other waiting.

use crate::api::{Commit, Commits, Row};
use crate::service::Service;
use leasehold::{Committed, Cursor, Result, Watch};
use std::collections::VecDeque;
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

/// How long a reader may keep its batch waiting while memory is scarce, and otherwise.
const PATIENCE: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(5)];

pub type Outbox = mpsc::Sender<Result<Commits, Status>>;

/// Does the work for as long as the application reads, and makes its error the last message.
pub async fn serve(outbox: &Outbox, work: impl Future<Output = Result<()>>) {
    tokio::select! {
        result = work => {
            if let Err(error) = result {
                _ = outbox.send(Ok(Commits { ended: Some(error.into()), ..Commits::default() })).await;
            }
        }
        () = outbox.closed() => {}
    }
}

/// `complete` gets each message, and may make it the last.
pub async fn pass_on(
    service: &Service,
    mut watch: Watch,
    message_bytes: Option<u32>,
    outbox: &Outbox,
    mut complete: impl FnMut(&Watch, Commits) -> Commits,
) -> Result<()> {
    let cut_at = message_bytes.map(|bytes| (bytes as usize).clamp(LEAST_MESSAGE_BYTES, MESSAGE_BYTES));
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
        let commits = unsent.next_message(watch.cursor());
        let message = complete(&watch, Commits { commits, cursor: unsent.cursor.to_string(), ..Commits::default() });
        let is_last = message.ended.is_some();
        slot.send(Ok(message));
        if is_last {
            return Ok(());
        }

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
