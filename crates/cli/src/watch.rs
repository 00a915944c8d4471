//! `leasehold watch`.
//!
//! Invariant: the cursor on a line goes on right after that line.

use crate::data::Common;
use crate::output;
use crate::spelling;
use crate::target::{patiently, runtime};
use crate::timestamps;
use anyhow::{Context, Result, ensure};
use leasehold::{Client, Committed, Cursor, Error, Key, Range, Since, Timestamp, WatchOptions};
use leasehold_flags as flags;
use leasehold_local::Interrupts;
use serde_json::json;
use std::io::{self, Write};
use std::mem::ManuallyDrop;
use std::os::fd::AsFd;
use std::process::ExitCode;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};
use tokio::io::Interest;
use tokio::net::unix::pipe;
use tokio::time::timeout;

const BETWEEN_PROGRESS: Duration = Duration::from_secs(1);

/// After this long without an answer it says what it waits for.
const STALLED: Duration = Duration::from_secs(5);

/// How long a signal waits for lines that are being written.
const LAST_WRITE: Duration = Duration::from_millis(250);

/// How many threads spell one batch, and the fewest commits that are worth a thread.
const SPELLERS: usize = 4;
const LEAST_SHARE: usize = 512;

const LOST: &str =
    "this name is lost, or after a repair may be: pass --from, or have it begin now with `leasehold drop-consumer`";

/// Print each transaction that commits, whole and in timestamp order
#[derive(clap::Args)]
pub struct Args {
    /// Only the writes to keys that start with this
    #[arg(value_parser = spelling::parse)]
    prefix: Option<Key>,
    /// Go on after the line that had this cursor, or after a timestamp or TIMESTAMP@CLUSTER [default: where --name left off, or now]
    #[arg(long, value_name = "CURSOR", value_parser = since)]
    from: Option<Since>,
    /// Have the cluster remember how far this consumer has come, and keep its history while it is away
    #[arg(long)]
    name: Option<String>,
    /// How far a named consumer may fall behind before its history is given up
    #[arg(long, requires = "name", default_value = "1day", value_name = "TIME")]
    keep: flags::Time,
    /// Take one share of the transactions, such as 2/8. Order holds only within a share
    #[arg(long, value_name = "I/N", default_value = "1/1", value_parser = part)]
    part: (usize, usize),
    /// Also print the cursor at the start, and after each second without a commit, so that a saved one stays fresh
    #[arg(long)]
    progress: bool,
    #[command(flatten)]
    common: Common,
}

fn since(text: &str) -> Result<Since> {
    if let Some(at) = timestamps::with_cluster(text) {
        return at.map(Since::from);
    }
    let text = leasehold_flags::json::unquoted(text);
    let after = || text.parse().ok().map(|at| Timestamp(at).into());
    text.parse::<Cursor>().ok().map(Since::from).or_else(after).context("expected a line's cursor, or a timestamp")
}

/// The index from zero, and the number of parts.
fn part(text: &str) -> Result<(usize, usize)> {
    let parse =
        |(one, all): (&str, &str)| Some((one.trim().parse::<usize>().ok()?.checked_sub(1)?, all.trim().parse().ok()?));
    text.split_once('/').and_then(parse).filter(|(index, of)| index < of).context("expected I/N, with I from 1 to N")
}

/// What a signal needs in order to acknowledge all that has been printed.
#[derive(Default)]
struct Printing {
    db: OnceLock<Client>,
    /// Held from writing a batch until that counts as handled.
    turn: tokio::sync::Mutex<()>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let result = runtime(2)?.block_on(async {
        // A container's first process ignores the signals that it does not catch. A stuck reader must not delay this task.
        let mut interrupts = Interrupts::catch()?;
        let printing = Arc::new(Printing::default());
        let stopping = printing.clone();
        tokio::spawn(async move {
            let status = interrupts.next().await.status();
            let _no_more_lines = timeout(LAST_WRITE, stopping.turn.lock()).await;
            if let Some(db) = stopping.db.get() {
                db.flush().await;
            }
            std::process::exit(status.into())
        });
        tokio::select! {
            result = print(&args, &printing) => result,
            Ok(()) = reader_has_left() => Ok(ExitCode::SUCCESS),
        }
    });
    match result {
        Err(error) if args.common.json && !output::is_unread(&error) => {
            // Not among the commits, where a consumer might take it for one.
            output::note(output::failure(&error));
            Ok(ExitCode::FAILURE)
        }
        result => result,
    }
}

/// Or `watch | head` would last until the next commit.
async fn reader_has_left() -> io::Result<()> {
    // Unlike the checked call, this leaves standard output blocking.
    let pipe = pipe::Sender::from_owned_fd_unchecked(io::stdout().as_fd().try_clone_to_owned()?)?;
    pipe.ready(Interest::ERROR).await.map(drop)
}

async fn print(args: &Args, printing: &Printing) -> Result<ExitCode> {
    let db = args.common.target.connect_when_up(Client::builder().name("leasehold watch")).await?;
    let db = printing.db.get_or_init(|| db);
    let (range, (index, of)) = (Range::prefix(args.prefix.clone().unwrap_or_default()), args.part);
    ensure!(of <= db.map().layout as usize, "--part: there can be at most one part for each shard");
    let options = WatchOptions::default().part(index, of).keep(*args.keep);
    let options = args.from.into_iter().fold(args.name.iter().fold(options, WatchOptions::name), WatchOptions::since);
    let watch = match patiently(async || db.watch_with(range.clone(), options.clone()).await).await {
        Err(error @ Error::TooOld) if args.name.is_some() && args.from.is_none() => return Err(error).context(LOST),
        Err(Error::TooOld)
            if let Some(Since::After(at)) = args.from
                && let Some(advice) = timestamps::advice(db, at) =>
        {
            return Err(advice);
        }
        opened => opened?,
    };
    // A reader that has left may not have handled its last lines, so only a signal acknowledges those.
    let mut watch = ManuallyDrop::new(watch);
    let (mut texts, mut due, mut is_stalled) = (Default::default(), Instant::now(), false);
    loop {
        if args.progress && Instant::now() >= due {
            let cursor = watch.cursor();
            match args.common.json {
                true => output::json(&json!({ "cursor": cursor }))?,
                false => output::line(format!("cursor {cursor}"))?,
            }
            due = Instant::now() + BETWEEN_PROGRESS;
        }
        let Ok(batch) = timeout(STALLED, watch.next_batch()).await else {
            if let Some(stall) = watch.stall().filter(|_| !std::mem::replace(&mut is_stalled, true)) {
                _ = writeln!(io::stderr(), "Waiting for the cluster: {stall}");
            }
            continue;
        };
        is_stalled = false;
        let batch = batch?;
        let Some(last) = batch.last().map(|committed| committed.cursor) else { continue };
        due = Instant::now() + BETWEEN_PROGRESS;
        let _turn = printing.turn.lock().await;
        print_batch(&batch, &mut texts, args.common.json)?;
        watch.consumer().acknowledge_later(last)?;
    }
}

/// While the first share of a large batch is spelled and written, other threads spell the rest.
fn print_batch(batch: &[Committed], texts: &mut [Vec<u8>; SPELLERS], json: bool) -> io::Result<()> {
    let shares = batch.chunks(batch.len().div_ceil(SPELLERS).max(LEAST_SHARE));
    let mut jobs = shares.zip(texts).map(|(share, text)| {
        move || {
            text.clear();
            share.iter().try_for_each(|committed| describe(text, committed, json)).map(move |()| text)
        }
    });
    thread::scope(|scope| {
        let first = jobs.next();
        let others = jobs.map(|job| thread::Builder::new().spawn_scoped(scope, job)).collect::<io::Result<Vec<_>>>()?;
        let others = others.into_iter().map(|thread| thread.join().expect("spelling does not panic"));
        first.map(|job| job()).into_iter().chain(others).try_for_each(|text| io::stdout().write_all(text?))
    })
}

fn describe(out: &mut Vec<u8>, Committed { commit_ts, cursor, writes, .. }: &Committed, json: bool) -> io::Result<()> {
    if json {
        write!(out, r#"{{"commit_ts":"{commit_ts}","cursor":"{cursor}","writes":["#)?;
        for (key, value) in writes {
            output::row(out, key, value.as_deref(), json);
            out.push(b',');
        }
        out.pop_if(|last| *last == b',');
        return writeln!(out, "]}}");
    }
    writeln!(out, "commit {commit_ts}, cursor {cursor}")?;
    for (key, value) in writes {
        out.extend_from_slice(if value.is_some() { b"  put " } else { b"  delete " });
        output::row(out, key, value.as_deref(), json);
        out.push(b'\n');
    }
    Ok(())
}
