//! The audit trail: one line of JSON for each act of an operator, and for each refusal of access.
//!
//! Invariant: no thread that serves waits for the trail's output, and whatever is recorded reaches that output, as a line of
//! its own or counted in a [summary](backlog), for as long as the process lives.
//!
//! An [`Act`] has no field for a value, a handle or a token.

mod act;
mod backlog;
mod line;
mod output;
mod who;

pub use act::{Act, Entry, Rows};
pub use who::{BACKUP_PROGRAM, Who};

use anyhow::{Context, Result, ensure};
use backlog::Backlog;
use leasehold_net::Shown;
use line::Line;
use output::Output;
use prometheus::{PullingGauge, Registry};
use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, RecvTimeoutError::Timeout, channel};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

const CONNECT: &str = "connect";
const BETWEEN_SUMMARIES: Duration = Duration::from_secs(1);
/// How long a process that stops waits for its last lines to be taken.
const LAST_PATIENCE: Duration = Duration::from_secs(2);
/// A line that waits for so long is reported, and again at this interval.
const BLOCKED: Duration = Duration::from_secs(5);

static TRAIL: OnceLock<Trail> = OnceLock::new();

#[derive(Debug, clap::Args)]
#[group(id = "audit")]
pub struct Args {
    /// Append the audit trail to this file. It needs --tls [default: standard error]
    #[arg(long, value_name = "FILE")]
    pub audit_log: Option<PathBuf>,
}

#[derive(Default)]
struct Trail {
    state: Mutex<State>,
    has_news: Condvar,
}

#[derive(Default)]
struct State {
    backlog: Backlog,
    /// Out of the backlog, and numbered. The first is being written.
    taken: VecDeque<(u64, Arc<Line>)>,
    last_number: u64,
    /// When the output was given that line.
    writing_since: Option<Instant>,
    is_stopping: bool,
}

impl State {
    fn take(&mut self, with_summaries: bool) {
        let mut lines = self.backlog.take_lines();
        if with_summaries {
            lines.extend(self.backlog.take_summaries(Instant::now()));
        }
        let first = self.last_number + 1;
        self.last_number += lines.len() as u64;
        self.taken.extend((first..).zip(lines.into_iter().map(Arc::new)));
    }
}

/// Dropping it writes the last lines, to standard error if their file does not take them.
pub struct Guard {
    ended: Receiver<()>,
    has_file: bool,
}

/// Without TLS nobody can be told apart, so there is no trail.
pub fn start(args: &Args, has_tls: bool) -> Result<Option<Guard>> {
    if !has_tls {
        ensure!(args.audit_log.is_none(), "--audit-log needs --tls, since the trail names certificates");
        return Ok(None);
    }
    let output = match &args.audit_log {
        Some(path) => {
            Output::file(path).with_context(|| format!("cannot write the audit trail to {}", path.display()))?
        }
        None => Output::StandardError,
    };
    let trail = TRAIL.get_or_init(Trail::default);
    let ended = spawn(move || trail.write_until_stopped(output))?;
    spawn(|| trail.watch())?;
    Ok(Some(Guard { ended, has_file: args.audit_log.is_some() }))
}

/// The channel closes when the thread has ended.
fn spawn(work: impl FnOnce() + Send + 'static) -> io::Result<Receiver<()>> {
    let (running, ended) = channel();
    std::thread::Builder::new().name("audit".to_owned()).spawn(move || {
        work();
        drop(running);
    })?;
    Ok(ended)
}

impl Drop for Guard {
    fn drop(&mut self) {
        let trail = TRAIL.get().expect("it has been started");
        trail.lock().is_stopping = true;
        trail.has_news.notify_one();
        if self.ended.recv_timeout(LAST_PATIENCE) == Err(Timeout) && self.has_file {
            let rest = {
                let mut state = trail.lock();
                state.take(true);
                std::mem::take(&mut state.taken)
            };
            tracing::error!(lines = rest.len(), "cannot write the audit trail, so its last lines go to standard error");
            let write = |(number, line): (u64, Arc<Line>)| Output::StandardError.write(&line.to_json(number));
            _ = spawn(move || rest.into_iter().for_each(write)).map(|ended| ended.recv_timeout(LAST_PATIENCE));
        }
    }
}

/// The log cannot say so if it shares a blocked standard error with the trail.
pub fn register_delay(registry: &Registry) -> prometheus::Result<()> {
    let delay = || TRAIL.get().map_or(0.0, |trail| trail.delay().as_secs_f64());
    let help = "For how long the audit trail's output has not taken the line that it was given";
    registry.register(Box::new(PullingGauge::new("audit_delay_seconds", help, Box::new(delay))?))
}

/// For a connection that has ended before it was let in. One that its caller has merely dropped gets no line.
pub fn turned_away(shown: &Shown, from: SocketAddr, error: &io::Error) {
    if error.kind() == io::ErrorKind::InvalidData {
        Act::new(CONNECT).begin(&Who::stranger(shown, from)).refuse(error);
    }
}

/// For a connection that is closed because its certificate is no longer accepted.
pub fn shut_out(who: &Arc<Who>) {
    Act::new(CONNECT).begin(who).refuse("its certificate has been withdrawn");
}

/// A consumer or a snapshot of another certificate is refused as `invalid`, so only the message shows a refusal of access.
pub fn is_anothers_name(message: &str) -> bool {
    ["\" belongs to the certificate \"", "\" belongs to a certificate with"].iter().any(|words| message.contains(words))
}

fn record(line: Line) {
    if let Some(trail) = TRAIL.get()
        && trail.lock().backlog.add(line, Instant::now())
    {
        trail.has_news.notify_one();
    }
}

impl Trail {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }

    fn delay(&self) -> Duration {
        self.lock().writing_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// The writer cannot report a call that never returns.
    fn watch(&self) {
        loop {
            let delay = self.delay();
            if delay >= BLOCKED {
                tracing::error!("cannot write the audit trail, which has taken no line for {} s", delay.as_secs());
            }
            std::thread::sleep(BLOCKED.checked_sub(delay).unwrap_or(BLOCKED));
        }
    }

    fn write_until_stopped(&self, mut output: Output) {
        let mut summarized_at = Instant::now();
        loop {
            let is_idle = |state: &mut State| !state.backlog.has_lines() && !state.is_stopping;
            let patience = BETWEEN_SUMMARIES.saturating_sub(summarized_at.elapsed());
            let (mut state, _) = self.has_news.wait_timeout_while(self.lock(), patience, is_idle).expect("no panics");
            let is_last = state.is_stopping;
            let with_summaries = is_last || summarized_at.elapsed() >= BETWEEN_SUMMARIES;
            if with_summaries {
                summarized_at = Instant::now();
            }
            state.take(with_summaries);
            while let Some((number, line)) = state.taken.front().cloned() {
                state.writing_since = Some(Instant::now());
                drop(state);
                output.write(&line.to_json(number));
                state = self.lock();
                state.taken.pop_front();
            }
            state.writing_since = None;
            if is_last {
                return;
            }
        }
    }
}
