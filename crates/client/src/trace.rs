//! Tells why a transaction was slow: its spans, its waits for locks, and a line in the log.
//!
//! With no subscriber and no limit for the log, a transaction that stands in no line reads no clock and allocates nothing here.

use crate::driver::News;
use crate::{Client, Error, Holder, Key, Result};
use leasehold_coordinator::{Answer, InLine, Op};
use leasehold_net::BootInstant;
use leasehold_proto::TxnId;
use std::time::{Duration, Instant};
use tokio::sync::oneshot;
use tracing::field::{Empty, display};
use tracing::{Span, debug_span};

/// A shorter wait is not worth a call for its holder's name.
const NAME_AFTER: Duration = Duration::from_millis(100);

/// A call has stood in line for a row. If it stood in several, this tells of the longest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Waited {
    /// From its first lock request to its answer.
    pub time: Duration,
    pub key: Key,
    /// Who was in the way when it joined the line.
    pub holder: Holder,
}

/// Awaits the end of an operation that has joined a line.
pub(crate) async fn wait(
    client: &Client,
    mut line: InLine,
    mut rest: oneshot::Receiver<News>,
) -> (Result<Answer>, BootInstant, Waited) {
    let (first, before, mut longest) = (Instant::now(), Duration::from_micros(line.elapsed), None::<Waited>);
    loop {
        let (InLine { key, mut holder, .. }, joined) = (line, Instant::now());
        let news = tokio::select! {
            // A name that must be hidden goes at the first poll.
            biased;
            () = client.name(&mut holder, NAME_AFTER) => rest.await,
            news = &mut rest => news,
        };
        let time = joined.elapsed();
        let waited = longest.filter(|it| it.time > time).unwrap_or(Waited { time, key, holder });
        match news.expect("an operation ends unless it is cancelled") {
            News::Done(result, at) => return (result, at, Waited { time: before + first.elapsed(), ..waited }),
            News::InLine(next, later) => (line, rest, longest) = (*next, later, Some(waited)),
        }
    }
}

#[derive(Default)]
pub(crate) struct Trace {
    span: Option<Box<Span>>,
    log: Option<Box<SlowLog>>,
    /// Of the last call.
    pub waited: Option<Box<Waited>>,
}

struct SlowLog {
    name: String,
    began: Instant,
    limit: Duration,
    in_line: Duration,
    longest: Option<Waited>,
    last_call: &'static str,
    error: Option<&'static str>,
}

/// Gives a call's name, and its span if it has a parent.
macro_rules! describe {
    ($op:expr, $parent:expr, { $($pattern:pat => $name:literal,)* }) => {
        match $op {
            $($pattern => ($name, $parent.map(|parent| Box::new(
                debug_span!(parent: parent, $name, error = Empty, waited_ms = Empty, key = Empty, holder = Empty)
            ))),)*
        }
    };
}

impl Trace {
    pub fn of_transaction(name: &str, slow: Option<Duration>) -> Trace {
        let span = debug_span!("transaction", name, id = Empty);
        let log = slow.map(|limit| {
            let (name, began) = (name.into(), Instant::now());
            Box::new(SlowLog {
                name,
                began,
                limit,
                in_line: Duration::ZERO,
                longest: None,
                last_call: "begin",
                error: None,
            })
        });
        Trace { span: (!span.is_disabled()).then(|| span.into()), log, waited: None }
    }

    pub fn begin_call(&mut self, op: &Op) -> Option<Box<Span>> {
        let (name, span) = describe!(op, self.span.as_deref(), {
            Op::StartTs | Op::StartAt(_) => "start_ts",
            Op::Get(_) => "get",
            Op::Scan { .. } | Op::Page { .. } => "scan",
            Op::Lock { .. } | Op::Prelock { .. } => "lock",
            Op::SkipLocked { .. } => "skip_locked",
            Op::LockFirst(_) => "lock_first",
            Op::Unlock(_) => "unlock",
            Op::Take { .. } => "take",
            Op::Token => "token",
            Op::Commit { .. } => "commit",
            Op::Rollback => "rollback",
            Op::GiveBack => "give_back",
            Op::Detach { .. } => "detach",
            Op::FindHold(_) => "find_hold",
            Op::Resume(_) => "resume",
            Op::Settle(_) => "settle",
            Op::Available(_) | Op::Extend { .. } | Op::Restart(_) | Op::Outcome(_) | Op::Raw { .. } => "call",
        });
        self.waited = None;
        if let Some(log) = &mut self.log {
            (log.last_call, log.error) = (name, Some("cancelled"));
        }
        span
    }

    pub fn end_call(&mut self, span: Option<Box<Span>>, error: Option<&Error>) {
        let (error, waited) = (error.map(Error::kind), self.waited.as_deref());
        if let Some(span) = span {
            span.record("error", error)
                .record("waited_ms", waited.map(|it| millis(it.time)))
                .record("key", waited.map(|it| display(it.key.escape_ascii())))
                .record("holder", waited.map(|it| display(&it.holder)));
        }
        let Some(log) = &mut self.log else { return };
        log.error = error;
        if let Some(waited) = waited {
            log.in_line += waited.time;
            log.longest = log.longest.take().filter(|it| it.time > waited.time).or_else(|| Some(waited.clone()));
        }
    }

    pub fn end(&self, id: impl Fn() -> Option<TxnId>) {
        if let Some(span) = &self.span {
            span.record("id", id().map(display));
        }
        if let Some(log) = self.log.as_ref().filter(|log| log.began.elapsed() >= log.limit) {
            tracing::warn!(
                name = log.name,
                id = id().map(display),
                took_ms = millis(log.began.elapsed()),
                waited_ms = millis(log.in_line),
                key = log.longest.as_ref().map(|it| display(it.key.escape_ascii())),
                holder = log.longest.as_ref().map(|it| display(&it.holder)),
                last_call = log.last_call,
                error = log.error,
                "slow transaction"
            );
        }
    }
}

fn millis(time: Duration) -> u64 {
    time.as_millis() as u64
}
