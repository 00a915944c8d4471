//! Runs one coordinator process, and now and then kills it, pauses it or cuts its links.

use std::fs::File;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use leasehold_local::{Links, Process};
use rand::Rng;
use rand::rngs::SmallRng;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::recorded::Session;
use super::stage::{Stage, node_names, random_cut};
use super::tail::Tail;
use super::upgrade::Upgrade;
use super::workload::OWN;
use super::{Args, audit, load};
use crate::history::{Fault, FaultKind, Micros, now};

/// How long a signal or a proxy may take to act after the call has returned.
const LAG: Micros = 10_000;

/// How long a coordinator may take to start, and to end.
const PATIENCE: Duration = Duration::from_secs(60);

/// What all the coordinators of a run have in common.
pub struct Fleet<'a> {
    pub args: &'a Args,
    pub seed: u64,
    pub stage: &'a Stage,
    pub history: &'a Path,
    pub logs: &'a Path,
    pub endpoints: Vec<String>,
    /// Where each node is really dialled.
    pub doors: Vec<String>,
    pub auditor: Arc<Session>,
    pub runtime: Handle,
    pub upgrade: Option<&'a Upgrade>,
}

struct Coordinator {
    name: String,
    process: Process,
    links: Links,
    tail: Option<Tail>,
    /// If it runs the one from before the upgrade.
    old_build: Option<Arc<Path>>,
}

impl Fleet<'_> {
    /// Keeps one coordinator going until the time is up. The first is never silenced, so that somebody
    /// always wants the rows of the others.
    pub fn run(&self, slot: u32) -> Result<()> {
        let (mut rng, mut probes) = (load::rng(self.seed, ("coordinator", slot)), JoinSet::new());
        let mut lives = (0..).map(|life| {
            self.start(format!("c{slot}.{life}"), self.old_build().filter(|_| (slot + life).is_multiple_of(2)))
        });
        let mut start = || lives.next().expect("lives never run out");
        let mut coordinator = start()?;
        while self.stage.sleep(&mut rng, 1_500..8_000) && coordinator.process.exit_status().is_none() {
            match rng.random_range(0..10) {
                _ if coordinator.old_build.is_some() && self.old_build().is_none() => {
                    self.stage.say(&format!("{}: terminate, for the new build", coordinator.name));
                    self.terminate(&mut coordinator);
                    coordinator = start()?;
                }
                _ if self.args.local.spare_coordinators => {}
                choice if slot == 0 || choice == 0 => self.cut_some_links(&coordinator, &mut rng)?,
                1..4 => {
                    self.kill(&mut coordinator, &mut rng, &mut probes)?;
                    coordinator = start()?;
                }
                choice => self.silence(&mut coordinator, choice < 7, &mut rng, &mut probes)?,
            }
        }
        self.terminate(&mut coordinator);
        if !self.stage.is_aborted() {
            self.runtime.block_on(probes.join_all()).into_iter().collect::<Result<()>>()?;
        }
        Ok(())
    }

    fn old_build(&self) -> Option<Arc<Path>> {
        self.upgrade?.old_build_for_clients()
    }

    fn terminate(&self, coordinator: &mut Coordinator) {
        coordinator.process.terminate();
        if !self.stage.is_aborted() {
            match coordinator.process.wait(PATIENCE) {
                Some(status) if status.success() => {}
                Some(status) => self.stage.incident(format!("{} did not end cleanly ({status})", coordinator.name)),
                None => self.stage.incident(format!("{} ignored SIGTERM", coordinator.name)),
            }
        }
    }

    /// Returns once it has ended or has created its file. Until then SIGTERM would kill it.
    fn start(&self, name: String, old_build: Option<Arc<Path>>) -> Result<Coordinator> {
        let links = Links::new(&self.doors)?;
        let route = |(node, advertised)| format!("{advertised}={}", links.to(node).address());
        let mut command = Command::new(old_build.as_deref().unwrap_or(&std::env::current_exe()?));
        command
            .args(["chaos", "--secs", "86400", "--client", &name, "--endpoints", &self.endpoints.join(",")])
            .args(["--seed", &self.seed.to_string(), "--tasks", &self.args.tasks.to_string()])
            .args(["--think", &humantime::format_duration(self.args.think).to_string(), "--dir"])
            .arg(self.history)
            .env("LEASEHOLD_ROUTES", self.endpoints.iter().enumerate().map(route).collect::<Vec<_>>().join(","))
            .stdin(Stdio::null())
            .stderr(File::create(self.logs.join(format!("{name}.log")))?);
        let mut process = Process::spawn(command).context("cannot start a coordinator")?;
        let (file, since) = (load::file_of(self.history, &name), Instant::now());
        while !file.exists() && process.wait(Duration::from_millis(5)).is_none() {
            ensure!(since.elapsed() < PATIENCE, "{name} did not start");
        }
        Ok(Coordinator { name, process, links, tail: None, old_build })
    }

    fn kill(&self, victim: &mut Coordinator, rng: &mut SmallRng, probes: &mut JoinSet<Result<()>>) -> Result<()> {
        self.stage.say(&format!("{}: kill", victim.name));
        let mut fault = Fault::new(FaultKind::Kill, &victim.name, now(), None, "");
        victim.process.kill();
        fault.blur_us = now() - fault.from + LAG;
        self.probe(victim, fault.kind, rng, probes)?;
        self.stage.record(fault)
    }

    fn silence(
        &self,
        victim: &mut Coordinator,
        pause: bool,
        rng: &mut SmallRng,
        probes: &mut JoinSet<Result<()>>,
    ) -> Result<()> {
        let (cut, sends, hears) = random_cut(rng);
        let kind = if pause { FaultKind::Pause } else { cut };
        let length = [300..5_500, 7_200..8_500, 13_100..13_500][rng.random_range(0..3)].clone();
        let detail = if pause { String::new() } else { format!("sends {sends:?}, hears {hears:?}") };
        self.stage.say(&format!("{}: {kind:?} for {length:?} ms {detail}", victim.name));
        let mut fault = Fault::new(kind, &victim.name, now(), None, &detail);
        if pause {
            victim.process.pause();
            victim.process.wait_until_paused()
        } else {
            victim.links.set(sends, hears)
        }
        let start_blur = now() - fault.from;
        self.probe(victim, kind, rng, probes)?;
        self.stage.sleep(rng, length);
        let undoing = now();
        if pause {
            victim.process.resume()
        } else {
            victim.links.heal()
        }
        let until = now();
        (fault.until, fault.blur_us) = (Some(until), start_blur.max(until - undoing) + LAG);
        self.stage.record(fault)
    }

    /// Leaves the coordinator at least one node.
    fn cut_some_links(&self, victim: &Coordinator, rng: &mut SmallRng) -> Result<()> {
        let (kind, sends, hears) = random_cut(rng);
        let count = rng.random_range(1..self.endpoints.len());
        let nodes = rand::seq::index::sample(rng, self.endpoints.len(), count).into_vec();
        self.stage.say(&format!("{}: {kind:?} from {}", victim.name, node_names(&nodes).join(", ")));
        let from = now();
        nodes.iter().for_each(|&node| victim.links.to(node).set(sends, hears));
        self.stage.sleep(rng, 500..8_000);
        victim.links.heal();
        let fault = Fault::new(kind, &victim.name, from, Some(now()), &format!("sends {sends:?}, hears {hears:?}"));
        self.stage.record(Fault { peers: node_names(&nodes), ..fault })
    }

    /// Has the auditor ask for the rows of most transactions that a silent coordinator has open. The
    /// others show what happens when nobody wants their rows.
    fn probe(
        &self,
        victim: &mut Coordinator,
        kind: FaultKind,
        rng: &mut SmallRng,
        probes: &mut JoinSet<Result<()>>,
    ) -> Result<()> {
        // The number of open transactions varies, and must not change the choice of later faults.
        let (silent_since, mut rng) = (Instant::now(), load::rng(rng.random(), ()));
        let tail = match &mut victim.tail {
            Some(tail) => tail,
            none => none.insert(Tail::new(&load::file_of(self.history, &victim.name))?),
        };
        tail.catch_up()?;
        for (txn, open) in &tail.open {
            let first_heartbeat = if kind == FaultKind::CutReplies { open.lease_ms / 5 } else { 0 };
            let due = silent_since + Duration::from_millis((first_heartbeat + open.lease_ms + 2_050).into());
            let (wanted, no_wait_at) = (rng.random_bool(0.75), rng.random_bool(0.3).then_some(due));
            for key in open.keys.iter().filter(|key| wanted && key.contains(OWN)) {
                probes.spawn_on(audit::probe(self.auditor.clone(), key.clone(), no_wait_at), &self.runtime);
            }
            if kind == FaultKind::Kill {
                let settle = audit::settle(self.auditor.clone(), txn.clone(), open.clone(), rng.random_bool(0.5));
                probes.spawn_on(settle, &self.runtime);
            }
        }
        Ok(())
    }
}
