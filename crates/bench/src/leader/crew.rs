//! The leader's hold on its workers and their coordinators.

use super::{Leader, Tally};
use crate::clock::{Clock, Micros};
use crate::link::Caller;
use crate::messages::{Answer, Calls, Cut, Order, Outcomes, Setup, Task, Until, VERSION};
use crate::worker;
use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use leasehold_proto::Txn;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::time::timeout;

const CLOCK_SAMPLES: usize = 16;
const JOIN_WITHIN: Duration = Duration::from_secs(30);
/// Tasks that each worker is given at once.
const LANES: usize = 8;
/// And all of them together, unless they are more than this. A task moves about 8 MB, so more would only fill queues.
const ALL_LANES: usize = 128;

/// With no address there is one worker, in this process. Also gives the most by which a worker's clock may be off.
pub async fn join(
    addresses: &[String],
    setup: &Setup,
    tally: &Arc<Mutex<Tally>>,
) -> Result<(Vec<Arc<Caller<Task>>>, Micros)> {
    let on_tick = |worker| {
        let tally = tally.clone();
        move |tick| {
            tally.lock().add(worker, tick);
            std::future::ready(())
        }
    };
    if addresses.is_empty() {
        let (ours, theirs) = tokio::io::duplex(1 << 20);
        tokio::spawn(worker::serve(theirs));
        let worker = Caller::new(ours, on_tick(0));
        worker.call(Task::Join(setup.clone())).await?;
        return Ok((vec![Arc::new(worker)], 0));
    }
    let join = async |number, address: &String| {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let worker = Caller::new(stream, on_tick(number));
        let (error, clock) = synchronise(&worker, setup.clock).await?;
        worker.call(Task::Join(Setup { clock, ..setup.clone() })).await?;
        anyhow::Ok((Arc::new(worker), error))
    };
    let joining = addresses.iter().enumerate().map(async |(number, address)| {
        let joined = timeout(JOIN_WITHIN, join(number, address)).await.context("no answer").flatten();
        joined.with_context(|| format!("the worker at {address} did not join"))
    });
    let (workers, errors): (Vec<_>, Vec<_>) = try_join_all(joining).await?.into_iter().unzip();
    Ok((workers, errors.into_iter().max().unwrap_or(0)))
}

/// Takes the worker's reading to be from the middle of the quickest round trip.
async fn synchronise(worker: &Caller<Task>, clock: Clock) -> Result<(Micros, Clock)> {
    let mut best = (Micros::MAX, clock);
    for _ in 0..CLOCK_SAMPLES {
        let asked = clock.now();
        let theirs = worker.call(Task::Time { version: VERSION }).await?.moment()?;
        let half = (clock.now() - asked) / 2;
        if half < best.0 {
            best = (half, Clock { origin: theirs - asked - half });
        }
    }
    Ok(best)
}

/// One life of a coordinator process.
#[derive(Clone)]
pub struct Actor {
    worker: Arc<Caller<Task>>,
    /// The worker's place in `--workers`.
    pub(super) machine: usize,
    life: u32,
}

impl Actor {
    pub async fn tell(&self, order: Order) -> Result<Answer> {
        let answer = self.worker.call(Task::Tell { life: self.life, order }).await;
        answer.with_context(|| format!("coordinator {} failed", self.life))
    }

    pub async fn tell_all(actors: &[Actor], order: Order) -> Result<()> {
        try_join_all(actors.iter().map(|actor| actor.tell(order.clone()))).await.map(drop)
    }

    pub async fn stage(&self, scene: u32, txns: Vec<Calls>, until: Until) -> Result<Vec<Txn>> {
        let Answer::Holders(holders) = self.tell(Order::Stage { scene, txns, until }).await? else {
            bail!("a coordinator answered out of turn")
        };
        Ok(holders)
    }

    pub async fn commit(&self, scene: u32) -> Result<Outcomes> {
        self.tell(Order::Commit { scene }).await?.outcomes()
    }

    /// Gives the moment at which the cut began.
    pub async fn cut(&self, cut: Cut) -> Result<Micros> {
        let (began, made) = self.cut_or_kill(cut).await?;
        ensure!(made == cut, "a node has joined since coordinator {} started, so it cannot be cut off", self.life);
        Ok(began)
    }

    /// Also gives the cut that was made. One that knows a way round its proxies is killed.
    pub async fn cut_or_kill(&self, cut: Cut) -> Result<(Micros, Cut)> {
        match self.worker.call(Task::Cut { life: self.life, cut }).await? {
            Answer::KilledInstead(began) => Ok((began, Cut::Kill)),
            answer => Ok((answer.moment()?, cut)),
        }
    }

    pub async fn mend(&self) -> Result<()> {
        self.worker.call(Task::Mend { life: self.life }).await.map(drop)
    }

    pub(super) async fn audit(&self) -> Result<Answer> {
        self.worker.call(Task::AuditJournal { life: self.life }).await
    }
}

impl Leader {
    /// Starts a coordinator process. Consecutive places are on different workers.
    pub async fn spawn(&self, place: usize, proxied: bool) -> Result<Actor> {
        let machine = place % self.workers.len();
        let actor = Actor { worker: self.workers[machine].clone(), machine, life: self.lives.fetch_add(1, Relaxed) };
        actor.worker.call(Task::Spawn { life: actor.life, proxied }).await.context("cannot start a coordinator")?;
        Ok(actor)
    }

    pub async fn spawn_many(&self, count: usize, proxied: impl Fn(usize) -> bool) -> Result<Vec<Actor>> {
        let finished = self.begin_phase("starting coordinators");
        let spawn = async |place| self.spawn(place, proxied(place)).await.inspect(|actor| finished(actor.machine));
        stream::iter(0..count).map(spawn).buffered(self.lanes()).try_collect().await
    }

    /// Waits for the transactions that are still open.
    pub async fn finish_all(&self, actors: &[Actor]) -> Result<()> {
        let finished = self.begin_phase("last payments");
        let finish = async |actor: &Actor| actor.tell(Order::Finish).await.map(|_| finished(actor.machine));
        try_join_all(actors.iter().map(finish)).await.map(drop)
    }

    pub fn workers(&self) -> usize {
        self.workers.len()
    }

    pub fn lanes(&self) -> usize {
        (LANES * self.workers()).min(ALL_LANES).max(self.workers())
    }

    /// Gives each task to whichever worker is free, and shows how far it has come.
    pub async fn share_out(&self, what: &str, tasks: Vec<Task>, take: impl FnMut(Answer) -> Result<()>) -> Result<()> {
        self.share_among(self.lanes(), what, tasks, take).await
    }

    /// Runs at most `lanes` of them at once.
    pub(super) async fn share_among(
        &self,
        lanes: usize,
        what: &str,
        tasks: Vec<Task>,
        take: impl FnMut(Answer) -> Result<()>,
    ) -> Result<()> {
        let (total, tasks, take) = (tasks.len(), Mutex::new(tasks.into_iter()), Mutex::new(take));
        let finished = self.begin_phase(what);
        let lane = async |(machine, worker): (usize, &Arc<Caller<Task>>)| {
            while let Some(task) = { tasks.lock().next() } {
                let answer = worker.call(task).await?;
                finished(machine);
                take.lock()(answer)?;
            }
            anyhow::Ok(())
        };
        let mut lanes = std::pin::pin!(try_join_all(
            self.workers.iter().enumerate().cycle().take(lanes.min(self.lanes())).map(lane)
        ));
        loop {
            match timeout(Duration::from_secs(5), &mut lanes).await {
                Ok(done) => return done.map(drop).with_context(|| format!("{what} failed")),
                Err(_) => self.say(format!("{what}: {}% begun", 100 - 100 * tasks.lock().len() / total)),
            }
        }
    }
}
