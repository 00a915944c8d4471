//! Changes the nodes' builds both ways between the other faults, and then finalizes while nodes are killed.
//!
//! Half of the coordinators run the old build until just before that, so holds pass between the two.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use leasehold::proto::format::{Format, NEWEST};
use rand::Rng;
use rand::seq::index::sample;

use super::node_faults::Nemesis;
use super::operator::Operator;
use super::stage::{Stage, node_name};
use crate::history::FaultKind;

/// The part of the run over which the steps are spread.
const SHARE: f64 = 0.6;
/// How long a step may have to wait. A coordinator may be paused for 14 s.
const PATIENCE: Duration = Duration::from_secs(90);

/// The new build carries out the run, since this process's own clients could not outlive the old format.
pub fn hand_over(new: &Path) -> Result<ExitCode> {
    let mut command = Command::new(new);
    command.args(std::env::args_os().skip(1)).arg("--upgrade-from").arg(std::env::current_exe()?);
    Err(command.exec()).with_context(|| format!("cannot run {}", new.display()))
}

pub struct Upgrade {
    old: PathBuf,
    new: PathBuf,
    /// Otherwise there is nothing to finalize.
    has_new_format: bool,
    /// Each coordinator of the old build has a clone. It is taken away when they are due to be upgraded.
    for_clients: Mutex<Option<Arc<Path>>>,
}

impl Upgrade {
    pub fn starting_from(old: &Path, format: Format) -> Result<Upgrade> {
        Ok(Upgrade {
            old: old.into(),
            new: std::env::current_exe()?,
            has_new_format: format < NEWEST,
            for_clients: Mutex::new(Some(old.into())),
        })
    }

    pub fn old_build_for_clients(&self) -> Option<Arc<Path>> {
        self.for_clients.lock().expect("no holder panics").clone()
    }
}

#[derive(Clone, Copy)]
enum Step {
    Forward(usize),
    Back(usize),
    Finalize,
    TryOldBuild,
}

pub struct Plan<'a> {
    upgrade: &'a Upgrade,
    steps: Vec<Step>,
    done: usize,
}

impl<'a> Plan<'a> {
    pub fn new(upgrade: &'a Upgrade, nodes: usize, rng: &mut impl Rng) -> Plan<'a> {
        let rounds: [fn(usize) -> Step; 3] = [Step::Forward, Step::Back, Step::Forward];
        let changes = rounds.into_iter().flat_map(|step| sample(rng, nodes, nodes).into_iter().map(step));
        let last = [Step::Finalize, Step::TryOldBuild].into_iter().filter(|_| upgrade.has_new_format);
        Plan { upgrade, steps: changes.chain(last).collect(), done: 0 }
    }
}

impl Nemesis<'_> {
    /// Takes the steps that are due. The run goes on for at least one fault and one pause after the last.
    pub(super) fn advance_upgrade(&mut self, plan: &mut Plan) -> Result<()> {
        let Plan { upgrade, steps, done } = plan;
        self.stage.hold(*done < steps.len());
        while let Some(&step) = steps.get(*done)
            && self.stage.progress() >= SHARE * *done as f64 / steps.len() as f64
            && !self.stage.is_aborted()
        {
            match step {
                Step::Forward(node) => {
                    if upgrade.has_new_format && self.change.is_none() {
                        self.expect_obstacle(&format!("Node {} ", self.cluster.node(node).address))?;
                    }
                    self.change_build(node, &upgrade.new, "new")?;
                }
                Step::Back(node) => self.change_build(node, &upgrade.old, "old")?,
                Step::Finalize => self.finalize(upgrade)?,
                Step::TryOldBuild => self.try_old_build(upgrade)?,
            }
            *done += 1;
        }
        Ok(())
    }

    fn expect_obstacle(&self, name: &str) -> Result<()> {
        let refusal = self.operator.refusal(&["finalize"])?;
        let refusal = refusal.context("`finalize` does not refuse an old node")?;
        if !refusal.contains(name) {
            self.stage.incident(format!("`finalize` does not name {name:?}: {refusal}"));
        }
        Ok(())
    }

    fn change_build(&mut self, node: usize, binary: &Path, which: &str) -> Result<()> {
        let is_killed = self.rng.random_ratio(1, 3);
        let detail = format!("{}, for the {which} build", if is_killed { "kill" } else { "terminate" });
        let from = self.announce(&detail, &[node]);
        if !is_killed {
            self.cluster.terminate(node)?;
        }
        self.cluster.set_binary(node, binary)?;
        self.cluster.restart(node)?;
        self.record(FaultKind::Kill, node, from, &detail)?;
        self.sleep(300..1_000);
        Ok(())
    }

    fn finalize(&mut self, upgrade: &Upgrade) -> Result<()> {
        let (stage, operator, nodes) = (self.stage, self.operator, self.cluster.node_count());
        // Behind a proxy, a coordinator that is cut off looks to the nodes like one that has ended.
        let in_use = upgrade.for_clients.lock().expect("no holder panics").take().expect("it finalizes once");
        wait_for(stage, "the old coordinators have ended", || Arc::strong_count(&in_use) == 1)?;
        self.finish_change()?;
        insist(stage, operator, &["finalize", "--ignore-silent-clients", "--dry-run"])?;
        stage.say("finalize");
        let count = self.rng.random_range(1..=nodes);
        let victims = sample(&mut self.rng, nodes, count).into_vec();
        std::thread::scope(|scope| {
            let command = scope.spawn(|| insist(stage, operator, &["finalize", "--ignore-silent-clients"]));
            self.sleep(0..60);
            self.kill(&victims).and(command.join().expect("no thread panics"))
        })
    }

    fn try_old_build(&mut self, upgrade: &Upgrade) -> Result<()> {
        self.finish_change()?;
        let node = self.rng.random_range(0..self.cluster.node_count());
        let raised = self.cluster.node(node).dir.join(format!("leasehold-format-{NEWEST}"));
        wait_for(self.stage, &format!("{} has the new format", node_name(node)), || raised.exists())?;
        let from = self.announce("kill, and try the old build", &[node]);
        self.cluster.set_binary(node, &upgrade.old)?;
        match self.cluster.restart(node) {
            Err(error) if format!("{error:#}").contains("reads only formats") => {}
            other => self.stage.incident(format!("the old build does not refuse a finalized folder: {other:?}")),
        }
        self.cluster.set_binary(node, &upgrade.new)?;
        self.cluster.restart(node)?;
        self.record(FaultKind::Kill, node, from, "")
    }
}

fn wait_for(stage: &Stage, what: &str, holds: impl Fn() -> bool) -> Result<()> {
    let start = Instant::now();
    while !holds() {
        ensure!(start.elapsed() < PATIENCE && !stage.is_aborted(), "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}

fn insist(stage: &Stage, operator: &Operator, args: &[&str]) -> Result<()> {
    let start = Instant::now();
    while let Some(refusal) = operator.refusal(args)? {
        ensure!(start.elapsed() < PATIENCE && !stage.is_aborted(), "`finalize` still refuses: {refusal}");
        std::thread::sleep(Duration::from_millis(200));
    }
    Ok(())
}
