//! A whole run on a local cluster: start it, load it, harm it, audit it, and judge the history.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use leasehold::proto::{META, Request, Timestamp};
use leasehold_local::{Cluster, Options, Proxy, Regions};
use rand::Rng;
use serde::Serialize;
use tempfile::TempDir;
use tokio::runtime::Runtime;

use super::client_faults::Fleet;
use super::feed::Followers;
use super::node_faults::{Nemesis, NodeFault};
use super::operator::Operator;
use super::stage::{Stage, node_name};
use super::tail::Tail;
use super::upgrade::Upgrade;
use super::{Args, audit, given_up, load};
use crate::checker::{self, Report};
use crate::command::exit_code;
use crate::history::{Event, Fault, FaultKind, Micros, Recorder, now};

pub(super) const DEAD_AFTER_SECS: u64 = 4;

const AUDITOR: &str = "auditor";
/// A disk that takes this long to sync has stalled, and with it every node.
const DISK_STALL: Micros = 400_000;
/// How long the replicas get to catch up at the end.
const HEALING: Duration = Duration::from_secs(30);

#[derive(Serialize)]
struct Summary {
    seed: u64,
    secs: u64,
    /// Processes that ended unasked, and replicas that did not catch up. Each also counts as a violation.
    incidents: Vec<String>,
    #[serde(flatten)]
    report: Report,
}

pub fn run(args: &Args, seed: u64) -> Result<ExitCode> {
    let least = if args.local.faults.iter().flatten().any(NodeFault::needs_a_spare_node) { 4 } else { 3 };
    let by_seed = [3, 3, 3, 4, 4, 5][load::rng(seed, "size").random_range(0..6)].max(least);
    let nodes = args.local.nodes.or(args.local.give_up_disks.then_some(3)).unwrap_or(by_seed) as usize;
    ensure!(nodes >= least as usize, "these faults need at least {least} nodes");
    let needs_regions = args.local.faults.iter().flatten().any(NodeFault::needs_regions);
    ensure!(args.local.regions || !needs_regions, "these faults need --regions");
    let mut temporary = None;
    let dir = match &args.dir {
        Some(dir) => dir.clone(),
        None => temporary.insert(tempfile::Builder::new().prefix("leasehold-chaos-").tempdir()?).path().to_owned(),
    };
    fs::create_dir_all(&dir).with_context(|| format!("cannot create {}", dir.display()))?;
    ensure!(dir.read_dir()?.next().is_none(), "{} is not empty; name a new folder", dir.display());
    let result = record(args, seed, nodes, &dir).and_then(|incidents| {
        let mut report = checker::check(&[dir.join("history")])?;
        report.violations += incidents.len() as u64;
        Ok(Summary { seed, secs: args.secs, incidents, report })
    });
    if result.as_ref().is_ok_and(|summary| summary.report.violations == 0) {
        fs::remove_dir_all(dir.join("cluster"))?;
    } else if dir.join("history").exists() {
        eprintln!("The history, the logs and the data of seed {seed} are in {}", dir.display());
        temporary.map(TempDir::keep);
    }
    let summary = result?;
    if args.json {
        println!("{}", leasehold_flags::json::to_string(&summary)?);
    } else {
        summary.incidents.iter().for_each(|incident| println!("Incident: {incident}"));
        println!("{}", summary.report);
    }
    Ok(exit_code(&summary.report))
}

/// Writes the history, and returns the incidents.
fn record(args: &Args, seed: u64, nodes: usize, dir: &Path) -> Result<Vec<String>> {
    let (history, logs, data) = (dir.join("history"), dir.join("logs"), dir.join("cluster"));
    eprintln!("Seed {seed}: {nodes} nodes and {} coordinators for {} s", args.local.coordinators, args.secs);
    let regions = args.local.regions.then(|| Regions([12, 70, 70].map(Duration::from_millis)));
    let mut cluster = Cluster::start(Options {
        regions,
        binary: args.local.upgrade_from.clone(),
        nodes,
        shards: args.local.shards,
        history: Some(args.local.history),
        proxied: true,
        node_args: node_args(args, seed),
        ..Options::new(&data)
    })?;
    [&history, &logs].into_iter().try_for_each(fs::create_dir)?;
    let endpoints = cluster.endpoints();
    // The coordinators are in the first zone.
    let door =
        |(at, node): (_, &String)| Proxy::distant(node, regions.map_or(Duration::ZERO, |it| it.round_trip(0, at)));
    let doors = endpoints.iter().enumerate().map(door).collect::<Result<Vec<_>, _>>()?;
    let recorder = Arc::new(Recorder::create(&load::file_of(&history, AUDITOR), 0)?);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let auditor = Arc::new(runtime.block_on(load::connect(&endpoints, AUDITOR, &recorder, seed))?);
    if load::rng(seed, "age").random() {
        // As after a month, when timestamps no longer fit a floating-point number.
        runtime.block_on(auditor.db().call_leader(META, Request::SkipPast(Timestamp(1 << 53))))?;
    }
    let stage = Arc::new(Stage::new(recorder.clone(), Duration::from_secs(args.secs)));
    let watcher = runtime.spawn(watch(stage.clone()));
    let starting_from = |old| Upgrade::starting_from(old, auditor.db().map().format);
    let upgrade = args.local.upgrade_from.as_deref().map(starting_from).transpose()?;
    stage.hold(upgrade.is_some());
    let fleet = Fleet {
        upgrade: upgrade.as_ref(),
        args,
        seed,
        stage: &stage,
        history: &history,
        logs: &logs,
        endpoints,
        doors: doors.iter().map(|door| door.address().to_owned()).collect(),
        auditor,
        runtime: runtime.handle().clone(),
    };
    let operator = Operator { binary: std::env::current_exe()?, endpoints: cluster.endpoints() };
    ensure!(!args.local.regions || operator.run(&["lead-from", "a,b"])?, "`lead-from` was refused");
    let (spare, done) = (data.join("spare"), AtomicBool::new(false));
    let followers = Followers {
        stage: &stage,
        operator: &operator,
        db: fleet.auditor.db(),
        recorder: Recorder::create(&load::file_of(&history, "feed"), 0)?,
        seed,
        history: args.local.history,
        dir: data.clone(),
        end: OnceLock::new(),
    };
    let commits = std::thread::scope(|scope| {
        let consumer = scope.spawn(|| runtime.block_on(followers.consume()).inspect_err(|_| stage.abort()));
        let backup = scope.spawn(|| followers.back_up(&runtime).inspect_err(|_| stage.abort()));
        let disk = scope.spawn(|| record_disk_stalls(&stage, &data, nodes, &done));
        let rng = load::rng(seed, "nodes");
        let nemesis = Nemesis {
            cluster: &mut cluster,
            doors: &doors,
            stage: &stage,
            rng,
            spare: &spare,
            operator: &operator,
            change: None,
            has_regions: args.local.regions,
        };
        let result = harm(&fleet, nemesis).and_then(|()| finish(&fleet, &runtime, watcher));
        let end = result.and_then(|()| Ok(runtime.block_on(fleet.auditor.db().timestamp())?));
        let result = end.map(|end| _ = followers.end.set((end, Instant::now()))).inspect_err(|_| stage.abort());
        done.store(true, Ordering::Relaxed);
        let [disk, backup] = [disk, backup].map(|thread| thread.join().expect("no thread panics"));
        result.and(disk).and(backup).and(consumer.join().expect("no thread panics"))
    })?;
    runtime.block_on(followers.restore(commits))?;
    if let Some(report) = operator.scrub(HEALING)? {
        stage.incident(format!("`scrub` fails after the audit: {report}"));
    }
    if let Some(problems) = operator.wait_until_healthy(HEALING)? {
        stage.incident(format!("the cluster is not healthy {} s after the audit: {problems}", HEALING.as_secs()));
    }
    for node in 0..nodes {
        if let Some(status) = cluster.reap(node) {
            stage.incident(format!("{} ended unasked ({status})", node_name(node)));
        }
    }
    if args.local.give_up_disks {
        given_up::bring_back(&mut cluster, &operator, &stage, &runtime)?;
    }
    recorder.record(&Event::Cluster { nodes: (0..nodes).map(node_name).collect() })?;
    Ok(stage.incidents())
}

/// Small buffers, so that a short run flushes, trims its logs and catches up by snapshot, and
/// little patience, so that a spare node takes over replicas during many a fault.
fn node_args(run: &Args, seed: u64) -> Vec<String> {
    let mut rng = load::rng(seed, "options");
    let (checkpoint, memory) = (32 << rng.random_range(0..8), 16 << rng.random_range(0..4));
    // Or a short run may have no file to damage.
    let rots = run.local.faults.iter().flatten().any(|fault| matches!(fault, NodeFault::Rot | NodeFault::RotTwo));
    let checkpoint = if rots { 32 } else { checkpoint };
    let mut args = vec![
        format!("--checkpoint-kib={checkpoint}"),
        format!("--memory-mib={memory}"),
        format!("--dead-after={DEAD_AFTER_SECS}s"),
    ];
    args.extend(rng.random_ratio(2, 3).then(|| "--shuffle-coordinators".into()));
    // An earlier release does not know this one.
    args.extend((rng.random_ratio(2, 3) && run.local.upgrade_from.is_none()).then(|| "--shuffle-sockets".into()));
    args
}

/// Runs the coordinators and the faults until the time is up, or one of them fails.
fn harm(fleet: &Fleet, nemesis: Nemesis) -> Result<()> {
    let or_abort = |result: Result<()>| result.inspect_err(|_| fleet.stage.abort());
    std::thread::scope(|scope| {
        let slots = 0..fleet.args.local.coordinators;
        let threads: Vec<_> = slots.map(|slot| scope.spawn(move || or_abort(fleet.run(slot)))).collect();
        let result = or_abort(nemesis.run(&fleet.args.local.faults.concat(), fleet.upgrade));
        threads.into_iter().map(|thread| thread.join().expect("no thread panics")).fold(result, Result::and)
    })
}

fn finish(fleet: &Fleet, runtime: &Runtime, watcher: tokio::task::JoinHandle<Result<()>>) -> Result<()> {
    fleet.stage.say("no more faults; reading everything");
    let tails = Tail::all_in(fleet.history)?;
    runtime.block_on(async {
        tokio::select! {
            biased;
            stopped = watcher => stopped?,
            done = audit::finish(&fleet.auditor, &fleet.stage.recorder, tails, fleet.seed) => done,
        }
    })
}

/// Records this process's stalls, and ends the run with an error at a signal.
async fn watch(stage: Arc<Stage>) -> Result<()> {
    let mut interrupts = leasehold_local::Interrupts::catch()?;
    let result = tokio::select! {
        failed = load::record_stalls(&stage.recorder, AUDITOR) => failed,
        _ = interrupts.next() => Err(anyhow::anyhow!("interrupted")),
    };
    stage.abort();
    result
}

/// The nodes share one disk, and their links run through this process, so a stall here is theirs too.
fn record_disk_stalls(stage: &Stage, data: &Path, nodes: usize, done: &AtomicBool) -> Result<()> {
    let (file, mut from) = (File::create(data.join("disk-probe"))?, now());
    while !done.load(Ordering::Relaxed) {
        std::thread::sleep(Duration::from_millis(50));
        file.write_all_at(&from.to_le_bytes(), 0)?;
        file.sync_data()?;
        let until = now();
        if until > from + DISK_STALL {
            stage.say(&format!("the machine or its disk stalled for {} ms", (until - from) / 1000));
            let stall = |node| Fault::new(FaultKind::Slow, &node_name(node), from, Some(until), "the disk stalled");
            (0..nodes).map(stall).try_for_each(|fault| stage.record(fault))?;
        }
        from = until;
    }
    Ok(())
}
