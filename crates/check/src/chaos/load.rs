//! One coordinator process: it runs the workload, or the audit, and records it.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use leasehold::Client;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::handles::Handles;
use super::recorded::Session;
use super::tail::Tail;
use super::workload::Workload;
use super::{Args, audit};
use crate::history::{Event, Fault, FaultKind, Micros, Recorder, now};

/// Tasks that run long transactions, in each coordinator.
const HOLDERS: u32 = 5;
/// And those whose holds publish rows.
const SHOPPERS: u32 = 4;
/// The mean pause of the one task that runs the rare cases.
const RARE_PAUSE: Duration = Duration::from_secs(1);
/// A process that did not run for this long was not a live coordinator meanwhile.
const STALL: Micros = 300_000;
/// How long a commit waits for rows that it has not locked. Much longer, and one dead holder would idle the load.
const COMMIT_WAIT: Duration = Duration::from_millis(300);
/// How long the last transactions get to end.
const WIND_DOWN: Duration = Duration::from_secs(20);
/// How long to keep trying to connect.
const CONNECT_PATIENCE: Duration = Duration::from_secs(60);

/// The generator for one part of a run.
pub fn rng(seed: u64, part: impl Hash) -> SmallRng {
    let mut hasher = DefaultHasher::new();
    (seed, part).hash(&mut hasher);
    SmallRng::seed_from_u64(hasher.finish())
}

/// Where a process writes its part of the history.
pub fn file_of(history: &Path, name: &str) -> PathBuf {
    history.join(format!("{name}.jsonl"))
}

pub fn run(args: &Args, name: &str, dir: &Path, seed: u64) -> Result<()> {
    std::fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
    let tails = if args.remote.audit { Tail::all_in(dir)? } else { Vec::new() };
    // One thread, so that whatever stalls the client also stalls the task that watches for it.
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut interrupts = leasehold_local::Interrupts::catch()?;
        let mut told_to_stop = async || _ = interrupts.next().await;
        // Only now, so that the file shows that a signal will be handled.
        let recorder = Arc::new(Recorder::create(&file_of(dir, name), args.remote.clock_error.as_micros() as Micros)?);
        let endpoints = args.remote.endpoints.concat();
        let session = tokio::select! {
            session = connect(&endpoints, name, &recorder, seed) => Arc::new(session?),
            () = told_to_stop() => return Ok(()),
        };
        let work = async {
            if args.remote.audit {
                return tokio::select! {
                    done = audit::finish(&session, &recorder, tails, seed) => done,
                    () = told_to_stop() => Err(anyhow::anyhow!("interrupted")),
                };
            }
            load(
                args,
                &session,
                Handles::new(dir, name),
                name,
                seed,
                timeout(Duration::from_secs(args.secs), told_to_stop()),
            )
            .await
        };
        tokio::select! {
            done = work => done?,
            failed = record_stalls(&recorder, name) => failed?,
        }
        session.db().flush().await;
        let gone = Fault::new(FaultKind::Kill, name, now(), None, "the process ended");
        recorder.record(&Event::Fault(gone))
    })
}

/// Half of all clients leave it to the shards to refuse a commit whose lease is over.
pub async fn connect(endpoints: &[String], name: &str, recorder: &Arc<Recorder>, seed: u64) -> Result<Session> {
    let trusting = rand::Rng::random_bool(&mut rng(seed, name), 0.5);
    let start = Instant::now();
    loop {
        let builder = Client::builder().name(name).lock_wait(COMMIT_WAIT);
        match if trusting { builder.without_lease_check() } else { builder }.connect(endpoints).await {
            Ok(db) => return Ok(Session::new(db, name, recorder.clone())),
            Err(error) if error.is_transient() && start.elapsed() < CONNECT_PATIENCE => {
                sleep(Duration::from_millis(200)).await;
            }
            Err(error) => return Err(error).context("cannot connect"),
        }
    }
}

async fn load(
    args: &Args,
    session: &Arc<Session>,
    handles: Handles,
    name: &str,
    seed: u64,
    end: impl Future,
) -> Result<()> {
    let (stop, stopped) = watch::channel(false);
    let (mut tasks, handles) = (JoinSet::new(), Arc::new(handles));
    let last = HOLDERS + args.tasks;
    for task in 0..=last + SHOPPERS + 1 {
        let (session, stopped, think, rng) = (session.clone(), stopped.clone(), args.think, rng(seed, (name, task)));
        let handles = handles.clone();
        tasks.spawn(async move {
            let mut workload = Workload::new(&session, &handles, seed, rng, stopped);
            while workload.think(think).await {
                match task {
                    ..HOLDERS => workload.long().await?,
                    _ if task < last => workload.short().await?,
                    _ if task > last + SHOPPERS => workload.stock().await?,
                    _ if task > last => workload.publish().await?,
                    _ => {
                        workload.rare().await?;
                        workload.think(RARE_PAUSE).await;
                    }
                }
            }
            anyhow::Ok(())
        });
    }
    tokio::select! {
        _ = end => stop.send(true)?,
        Some(failed) = tasks.join_next() => failed??,
    }
    let all_done = async {
        while let Some(done) = tasks.join_next().await {
            done??;
        }
        Ok(())
    };
    timeout(WIND_DOWN, all_done).await.unwrap_or(Ok(()))
}

/// Runs until the history cannot be written.
pub async fn record_stalls(recorder: &Recorder, name: &str) -> Result<()> {
    let mut from = now();
    loop {
        sleep(Duration::from_millis(20)).await;
        let until = now();
        if until > from + STALL {
            recorder.record(&Event::Fault(Fault::new(FaultKind::Slow, name, from, Some(until), "it did not run")))?;
        }
        from = until;
    }
}
