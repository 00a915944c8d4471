//! The audit trail: one line of JSON for each act of an operator, and for each refusal of access.
//!
//! Invariant: no thread that serves waits for the trail's output, and whatever is recorded reaches that output, as a line of
//! its own or counted in a [summary](backlog), for as long as the process lives.
//!
//! An [`Act`] has no field for a value, a handle or a token.

mod act;
mod backlog;
mod line;
mod who;

pub use act::{Act, Entry, Rows};
pub use who::{BACKUP_PROGRAM, Who};

use anyhow::{Context, Result, ensure};
use backlog::Backlog;
use leasehold_net::Shown;
use line::Line;
use std::fs::File;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

const CONNECT: &str = "connect";
const BETWEEN_SUMMARIES: Duration = Duration::from_secs(1);
/// How long a process that stops waits for its last lines to be taken.
const LAST_PATIENCE: Duration = Duration::from_secs(2);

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
    is_stopping: bool,
}

/// Dropping it writes the last lines.
pub struct Guard(Receiver<()>);

/// Without TLS nobody can be told apart, so there is no trail.
pub fn start(args: &Args, has_tls: bool) -> Result<Option<Guard>> {
    if !has_tls {
        ensure!(args.audit_log.is_none(), "--audit-log needs --tls, since the trail names certificates");
        return Ok(None);
    }
    let file = args.audit_log.clone();
    if let Some(path) = &file {
        open(path).with_context(|| format!("cannot write the audit trail to {}", path.display()))?;
    }
    let (trail, (running, ended)) = (TRAIL.get_or_init(Trail::default), channel());
    std::thread::Builder::new().name("audit".to_owned()).spawn(move || {
        trail.write_until_stopped(file.as_deref());
        drop(running);
    })?;
    Ok(Some(Guard(ended)))
}

impl Drop for Guard {
    fn drop(&mut self) {
        let trail = TRAIL.get().expect("it has been started");
        trail.lock().is_stopping = true;
        trail.has_news.notify_one();
        _ = self.0.recv_timeout(LAST_PATIENCE);
    }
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

    fn write_until_stopped(&self, file: Option<&Path>) {
        let (mut numbers, mut summarized_at) = (1.., Instant::now());
        loop {
            let is_idle = |state: &mut State| !state.backlog.has_lines() && !state.is_stopping;
            let patience = BETWEEN_SUMMARIES.saturating_sub(summarized_at.elapsed());
            let (mut state, _) = self.has_news.wait_timeout_while(self.lock(), patience, is_idle).expect("no panics");
            let (mut lines, is_last) = (state.backlog.take_lines(), state.is_stopping);
            if is_last || summarized_at.elapsed() >= BETWEEN_SUMMARIES {
                summarized_at = Instant::now();
                lines.extend(state.backlog.take_summaries(summarized_at));
            }
            drop(state);
            for (line, number) in lines.iter().zip(&mut numbers) {
                write_whole(line.to_json(number).as_bytes(), file);
            }
            if is_last {
                return;
            }
        }
    }
}

/// Tries for as long as it takes, while later lines gather in the backlog.
fn write_whole(mut rest: &[u8], file: Option<&Path>) {
    while !rest.is_empty() {
        let written = match file {
            // By its name each time, so that it can be rotated without a signal.
            Some(path) => open(path).and_then(|mut file| file.write(rest)),
            None => io::stderr().write(rest),
        };
        match written {
            Ok(count) => rest = &rest[count..],
            Err(error) => {
                tracing::error!(%error, "cannot write the audit trail, and will try again");
                std::thread::sleep(BETWEEN_SUMMARIES);
            }
        }
    }
}

fn open(path: &Path) -> io::Result<File> {
    File::options().append(true).create(true).mode(0o600).open(path)
}
