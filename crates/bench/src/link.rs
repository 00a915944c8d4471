//! Calls from one process of a run to another, in the store's own frames.
//!
//! Calls are answered in any order. [`Tick`]s travel beside the answers, and a tick sent before an
//! answer has been passed on by the time its caller sees that answer.

use crate::messages::{Answer, Tick};
use anyhow::{Context, Result, anyhow};
use bytes::{Buf, BytesMut};
use leasehold_proto::wire;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

/// Senders wait once this many messages are unsent.
const BACKLOG: usize = 4_096;
/// A callee reads no further call while it has this many open.
const MAX_OPEN_CALLS: usize = 4_096;
const GONE: &str = "a process of the run has gone";

pub trait Stream: AsyncRead + AsyncWrite + Send + 'static {}
impl<S: AsyncRead + AsyncWrite + Send + 'static> Stream for S {}

#[derive(Serialize, Deserialize)]
enum Up {
    Answer(u64, Result<Answer, String>),
    Tick(Tick),
}

/// Where a callee sends its ticks.
#[derive(Clone)]
pub struct Ticks(mpsc::Sender<Up>);

impl Ticks {
    /// Does nothing if the caller has gone, which ends the callee anyway.
    pub async fn send(&self, tick: Tick) {
        let _ = self.0.send(Up::Tick(tick)).await;
    }
}

/// `None` once the link has closed.
type Open = Arc<Mutex<Option<FxHashMap<u64, oneshot::Sender<Result<Answer, String>>>>>>;

/// Dropping it closes the link.
pub struct Caller<Q> {
    calls: mpsc::Sender<(u64, Q)>,
    last_id: AtomicU64,
    open: Open,
}

impl<Q: Serialize + Send + 'static> Caller<Q> {
    pub fn new<F: Future<Output = ()> + Send>(
        stream: impl Stream,
        on_tick: impl Fn(Tick) -> F + Send + 'static,
    ) -> Caller<Q> {
        let (calls, mut inbox) = split(stream);
        let open: Open = Arc::new(Mutex::new(Some(FxHashMap::default())));
        let caller = Caller { calls, last_id: AtomicU64::new(0), open: open.clone() };
        tokio::spawn(async move {
            while let Ok(Some(message)) = inbox.next().await {
                match message {
                    Up::Tick(tick) => on_tick(tick).await,
                    Up::Answer(id, answer) => {
                        let waiter = open.lock().as_mut().and_then(|open| open.remove(&id));
                        let _ = waiter.map(|waiter| waiter.send(answer));
                    }
                }
            }
            *open.lock() = None;
        });
        caller
    }

    pub async fn call(&self, question: Q) -> Result<Answer> {
        let (id, (waiter, answer)) = (self.last_id.fetch_add(1, Relaxed), oneshot::channel());
        self.open.lock().as_mut().context(GONE)?.insert(id, waiter);
        self.calls.send((id, question)).await.ok().context(GONE)?;
        answer.await.context(GONE)?.map_err(|complaint| anyhow!(complaint))
    }
}

pub struct Callee<S> {
    answers: mpsc::Sender<Up>,
    inbox: Inbox<S>,
}

impl<S: Stream> Callee<S> {
    pub fn new(stream: S) -> Callee<S> {
        let (answers, inbox) = split(stream);
        Callee { answers, inbox }
    }

    pub fn ticks(&self) -> Ticks {
        Ticks(self.answers.clone())
    }

    /// Answers each call in a task of its own, until the caller has gone.
    pub async fn serve<Q: DeserializeOwned, F>(mut self, answer: impl Fn(Q) -> F) -> Result<()>
    where
        F: Future<Output = Result<Answer>> + Send + 'static,
    {
        let mut tasks = JoinSet::new();
        loop {
            tokio::select! {
                call = self.inbox.next(), if tasks.len() < MAX_OPEN_CALLS => {
                    let Some((id, question)) = call? else { return Ok(()) };
                    let (answer, answers) = (answer(question), self.answers.clone());
                    tasks.spawn(async move {
                        let answer = answer.await.map_err(|error| format!("{error:#}"));
                        let _ = answers.send(Up::Answer(id, answer)).await;
                    });
                }
                Some(ended) = tasks.join_next() => ended?,
            }
        }
    }
}

struct Inbox<S> {
    reader: ReadHalf<S>,
    buffer: BytesMut,
}

impl<S: Stream> Inbox<S> {
    /// `None` once the other end has gone. Cancelling this loses nothing.
    async fn next<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        loop {
            if let Some((message, bytes)) = wire::decode(&self.buffer)? {
                self.buffer.advance(bytes);
                return Ok(Some(message));
            }
            self.buffer.reserve(16 << 10);
            if self.reader.read_buf(&mut self.buffer).await.unwrap_or(0) == 0 {
                return Ok(None);
            }
        }
    }
}

fn split<S: Stream, Out: Serialize + Send + 'static>(stream: S) -> (mpsc::Sender<Out>, Inbox<S>) {
    let (reader, mut writer) = tokio::io::split(stream);
    let (sender, mut queue) = mpsc::channel(BACKLOG);
    tokio::spawn(async move {
        let (mut messages, mut buffer) = (Vec::new(), Vec::new());
        while queue.recv_many(&mut messages, BACKLOG).await > 0 {
            buffer.clear();
            messages.drain(..).for_each(|message| wire::encode(&message, &mut buffer));
            writer.write_all(&buffer).await?;
        }
        writer.shutdown().await
    });
    (sender, Inbox { reader, buffer: BytesMut::new() })
}
