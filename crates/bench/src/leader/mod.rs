//! What every workload's leader needs: the cluster, the workers, and the tally of what they report.

mod audit;
mod crew;
mod handoff;
mod inspect;
mod phases;
mod report;
mod stock;
mod tally;

pub use crew::Actor;
pub use handoff::Handoff;
pub use report::Report;
pub use stock::Stock;
pub use tally::Tally;

use crate::clock::{self, Clock, Micros, SECOND, in_ms, in_secs};
use crate::link::Caller;
use crate::messages::{Complaints, Setup, Task, Variant, Window};
use crate::rows::Run;
use anyhow::{Context, Result};
use leasehold::Client;
use leasehold_local::Cluster;
use parking_lot::Mutex;
use phases::Phase;
use std::fmt::Debug;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;

/// The lease of every transaction here.
pub const LEASE: Micros = 5 * SECOND;
/// How soon a lost coordinator's locks must be free.
pub const FREED_WITHIN: Micros = LEASE + 2 * SECOND;
/// How long a coordinator is paused or cut off.
pub const CUT_LENGTH: Micros = 13 * SECOND;
/// A handoff that has not happened by then is reported as taking this long.
pub const LONGEST_HANDOFF: Micros = 20 * SECOND;

const PROGRESS_EVERY: i64 = 5;

pub struct Leader {
    pub db: Client,
    pub clock: Clock,
    pub run: Run,
    pub variant: Variant,
    pub tally: Arc<Mutex<Tally>>,
    pub report: Mutex<Report>,
    cluster: Option<Arc<Mutex<Cluster>>>,
    workers: Vec<Arc<Caller<Task>>>,
    phases: Mutex<Vec<Phase>>,
    /// Then a lost lease or a late handoff is no violation.
    outside_faults: bool,
    lives: AtomicU32,
    scenes: AtomicU32,
}

/// Processor time used so far, or between two moments.
#[derive(Clone, Copy)]
pub struct Cpu {
    /// Of a local cluster's nodes.
    pub servers: Option<Micros>,
    pub coordinators: Micros,
}

impl Cpu {
    pub fn since(self, before: Cpu) -> Cpu {
        let servers = self.servers.zip(before.servers).map(|(now, before)| now - before);
        Cpu { servers, coordinators: self.coordinators - before.coordinators }
    }
}

impl Leader {
    pub async fn start(
        endpoints: Vec<String>,
        cluster: Option<Arc<Mutex<Cluster>>>,
        workers: &[String],
        seed: u64,
        variant: Variant,
        outside_faults: bool,
    ) -> Result<Leader> {
        let db = Client::builder().name("bench-leader").connect(&endpoints).await?;
        db.warm_up().await;
        let setup = Setup { endpoints, clock: Clock::starting_now(), run: Run(rand::random()), seed, variant };
        let tally = Arc::<Mutex<Tally>>::default();
        let (workers, clock_error) = crew::join(workers, &setup, &tally).await?;
        let mut report = Report::default();
        report.set("seed", seed);
        report.set("lock_receipt", variant.lock_receipt);
        report.set("counter", variant.counter);
        report.set("nodes", db.map().nodes.len());
        report.set("shards", db.map().shards.len());
        report.set("workers", workers.len());
        report.set("clock_error_ms", in_ms(clock_error));
        let (clock, run, report) = (setup.clock, setup.run, Mutex::new(report));
        let (phases, lives, scenes) = Default::default();
        Ok(Leader { db, variant, clock, run, tally, report, cluster, workers, phases, outside_faults, lives, scenes })
    }

    pub fn say(&self, what: impl AsRef<str>) {
        eprintln!("[{:6.1} s] {}", in_secs(self.clock.now()), what.as_ref());
    }

    /// Begins a phase, and gives the function that notes that a worker has finished some of it.
    fn begin_phase(&self, name: &str) -> impl Fn(usize) {
        let mut phases = self.phases.lock();
        let number = phases.len();
        phases.push(Phase::new(name, self.clock.now()));
        move |worker| self.phases.lock()[number].note(worker, self.clock.now())
    }

    pub fn set(&self, name: &str, value: impl serde::Serialize) {
        self.report.lock().set(name, value);
    }

    pub fn violation(&self, what: impl ToString) {
        self.tally.lock().add_violations(Complaints::one(what));
    }

    /// Holds the time from a cut until its locks were `free` against the promise, and gives it.
    pub fn judge_quietly(&self, what: &str, cut: Micros, free: Option<Micros>) -> Micros {
        let took = free.map_or(LONGEST_HANDOFF, |free| free - cut);
        if took > FREED_WITHIN {
            self.tally.lock().late_handoffs += 1;
            if !self.outside_faults {
                self.violation(format!("{what}: its locks were held for {:.0} ms", in_ms(took)));
            }
        }
        took
    }

    /// Like [`Leader::judge_quietly`], and shows the time.
    pub fn judge_handoff(&self, what: &str, cut: Micros, free: Option<Micros>) -> Micros {
        let took = self.judge_quietly(what, cut, free);
        self.say(format!(
            "{what}: its locks were {} after {:.0} ms",
            free.map_or("still held", |_| "free"),
            in_ms(took)
        ));
        took
    }

    /// Reports a figure that should lie in `target`. A miss is listed, but is no violation.
    pub fn aim(&self, name: &str, value: f64, target: impl RangeBounds<f64> + Debug) {
        self.set(name, value);
        if !target.contains(&value) {
            self.say(format!("missed a target: {name} is {value:.2}, outside {target:?}"));
            self.tally.lock().missed_targets.push(name.to_owned());
        }
    }

    /// Runs a blocking action on the local cluster.
    pub async fn on_cluster<T: Send + 'static>(
        &self,
        act: impl FnOnce(&mut Cluster) -> T + Send + 'static,
    ) -> Result<T> {
        let cluster = self.cluster.clone().context("this needs a local cluster, so leave out --endpoints")?;
        Ok(tokio::task::spawn_blocking(move || act(&mut cluster.lock())).await?)
    }

    /// Sets what the tally measures. Work opens once the coordinators have had time to hear of it.
    pub fn open_window(&self, warm_up: Micros, length: Micros) -> Window {
        let opens = self.clock.now() + SECOND / 2;
        let window = Window { opens, from: opens + warm_up, to: opens + warm_up + length };
        self.tally.lock().open(window);
        window
    }

    pub async fn cpu(&self) -> Result<Cpu> {
        let servers = self.on_cluster(|cluster| cluster.total_usage().cpu.as_micros() as Micros);
        let workers = futures_util::future::try_join_all(self.workers.iter().map(|worker| worker.call(Task::Cpu)));
        let (servers, workers) = tokio::join!(servers, workers);
        let coordinators = workers?.into_iter().map(|answer| answer.moment()).sum::<Result<_>>()?;
        Ok(Cpu { servers: servers.ok(), coordinators })
    }

    pub async fn cpu_between(&self, from: Micros, to: Micros) -> Result<Cpu> {
        self.clock.sleep_until(from).await;
        let before = self.cpu().await?;
        self.clock.sleep_until(to).await;
        Ok(self.cpu().await?.since(before))
    }

    /// Shows progress until the window closes, and gives the processor time used within it.
    pub async fn watch(&self, window: Window) -> Result<Cpu> {
        let progress = async {
            for second in (0..).step_by(PROGRESS_EVERY as usize) {
                self.clock.sleep_until(window.from + (second + PROGRESS_EVERY) * SECOND + SECOND / 2).await;
                let span = self.tally.lock().span(second..second + PROGRESS_EVERY);
                let (rate, p99) = (span.committed / PROGRESS_EVERY as u64, span.store_time.ms(0.99).unwrap_or(0.0));
                let done = format!("{} of {:.0} s", second + PROGRESS_EVERY, in_secs(window.to - window.from));
                self.say(format!("{done}: {rate} commits/s, p99 {p99:.1} ms, {} refused", span.refused));
            }
        };
        tokio::select! {
            cpu = self.cpu_between(window.from, window.to) => cpu,
            () = progress => unreachable!("progress has no end"),
        }
    }

    pub async fn set_cpu(&self, cpu: Cpu, transactions: u64) {
        let each = |cpu: Micros| cpu as f64 / transactions as f64;
        self.set("server_cpu_us_per_txn", cpu.servers.map(each));
        self.set("driver_cpu_us_per_txn", each(cpu.coordinators));
        self.set("server_memory_mib", self.server_memory().await.map(|bytes| bytes >> 20));
    }

    /// Of a local cluster's nodes, in bytes.
    pub async fn server_memory(&self) -> Option<u64> {
        self.on_cluster(|cluster| cluster.total_usage().memory_bytes).await.ok()
    }

    /// Kills a local node at `moment`, and starts it again `down` later.
    pub async fn kill_and_restart(&self, node: usize, moment: Micros, down: Micros) -> Result<()> {
        self.clock.sleep_until(moment).await;
        self.on_cluster(move |cluster| cluster.kill(node)).await?;
        self.say(format!("killed node {}", node + 1));
        clock::sleep(down).await;
        self.on_cluster(move |cluster| cluster.restart(node)).await??;
        self.say(format!("restarted node {}", node + 1));
        Ok(())
    }

    /// Gives the report, and the number of violations. Their texts come last, where a cut-off log keeps them.
    pub fn conclude(&self) -> (Report, u64) {
        let (mut tally, mut report) = (self.tally.lock(), std::mem::take(&mut *self.report.lock()));
        for name in ["committed_per_sec", "p50_ms", "p99_ms", "p999_ms", "refused", "server_cpu_us_per_txn"] {
            report.set_if_missing(name);
        }
        let Tally { leases_lost, zombie_commits, .. } = *tally;
        let phases = self.phases.lock();
        report.set("phases", Vec::from_iter(phases.iter().filter_map(|phase| phase.summary(self.clock.unix_origin()))));
        report.set("missed_targets", &tally.missed_targets);
        report.set("overloaded", Some(tally.overloads_by_cause()).filter(|causes| !causes.is_empty()));
        report.set("failed", Some(tally.failures_by_kind()).filter(|kinds| !kinds.is_empty()));
        report.set("leases_lost", leases_lost);
        report.set("leases_lost_in_contact", tally.lost_in_contact);
        report.set("lost_leases", tally.lost_leases());
        report.set("late_handoffs", tally.late_handoffs);
        report.set("zombie_commits", zombie_commits);
        if zombie_commits > 0 {
            tally.add_violations(Complaints::one(format!("{zombie_commits} commits were accepted after their lease")));
        }
        if leases_lost > 0 && !self.outside_faults {
            let what = format!("{leases_lost} transactions of live coordinators lost their locks");
            tally.add_violations(Complaints::one(what));
        }
        if tally.refusals.count > 0 {
            eprintln!("{} attempts were refused: {}", tally.refusals.count, tally.refusals.first.join(", "));
            eprintln!("overloaded, by cause: {:?}", tally.overloads_by_cause());
        }
        let Complaints { count, first } = tally.violations();
        report.set("violations", count);
        report.set("first_violations", (*count > 0).then(|| first.join("; ")));
        (report, *count)
    }
}
