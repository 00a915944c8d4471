//! Hands a restore's [tasks](super::task) to the nodes, and notes how far they have come.
//!
//! Invariant: a lane's next task begins only when its last has finished, or the oracle has passed that one's deadline.

use super::live::Live;
use super::source::Source;
use super::stages::{self, Lane, Step};
use super::task::{self, Form, Task};
use crate::backup::Progress;
use crate::backup::jobs::{self, Job};
use crate::backup::pace::Pace;
use crate::backup::patience::{Outage, may_pass};
use crate::output;
use anyhow::{Result, bail};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use leasehold::{Client, Error, Timestamp};
use leasehold_backup::restore::empty::Claim;
use leasehold_backup::{Archive, Part};
use leasehold_proto::format::Since;
use leasehold_proto::{NodeId, Reply, Request, Response, restore};
use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::time::{Duration, Instant};
use tokio::sync::{Mutex, Semaphore};
use tokio::task::JoinSet;

/// A task has its parts in memory. One that the command runs itself is smaller, since it runs many.
const NODE_TASK_BYTES: u64 = 36 << 20;
const OWN_TASK_BYTES: u64 = 12 << 20;
const TASK_PARTS: usize = 128;
/// What a task is given beyond twice the time that its rate takes. It doubles whenever that was too little.
const TASK_TIME: Duration = Duration::from_secs(3);
/// How much further the record's deadline is set, and so about how often the record is written.
const BETWEEN_SAVES: Duration = Duration::from_millis(500);
const CHECKS_IN_THE_COMMAND: usize = 4;
/// After a node has failed a check.
const AVOIDED_FOR: Duration = Duration::from_secs(60);

struct Restore<'a> {
    db: &'a Client,
    archive: &'a Archive,
    rate: Option<u64>,
    pace: Pace,
    claim: Option<Claim>,
    reached: RefCell<restore::Progress>,
    /// The deadline that the record has.
    saved: Mutex<Timestamp>,
    /// Bytes.
    done: Cell<u64>,
    total: u64,
    progress: RefCell<Progress>,
}

/// With a claim it goes on from the progress in the cluster's record, and keeps its own there.
pub async fn restore(
    db: &Client,
    source: &Source,
    claimed: Option<(Claim, restore::Progress)>,
    rate: Option<u64>,
) -> Result<()> {
    let (archive, plan) = &source.plan().expect("it has parts");
    let (claim, reached) = claimed.unzip();
    let mut reached: restore::Progress = reached.unwrap_or_default();
    if reached.base_lanes == 0 {
        reached.base_lanes = db.map().shards.len().max(2 * db.map().nodes.len());
    }
    let (stages, first, deadline) = (stages::of(plan, reached.base_lanes), reached.stage, reached.deadline);
    let bytes = |steps: &[Step]| steps.iter().map(|step| step.share).sum::<u64>();
    let total = |count| stages.iter().take(count).flat_map(|it| &it.lanes).map(|it| bytes(&it.steps)).sum::<u64>();
    let begun = stages.get(first).into_iter().flat_map(|it| it.lanes.iter().zip(&reached.done));
    let done = total(first) + begun.map(|(lane, &done)| bytes(lane.steps.get(..done).unwrap_or_default())).sum::<u64>();
    if deadline != Timestamp::NONE {
        output::note(format_args!("Going on with the unfinished restore, after {} MB.", done / 1_000_000));
        wait_past(db, deadline).await?;
    }
    let restore = Restore {
        db,
        archive,
        rate,
        pace: Pace::new(rate, archive.store.is_shared()),
        claim,
        reached: reached.into(),
        saved: Mutex::new(deadline),
        done: done.into(),
        total: total(stages.len()),
        progress: Progress::start().into(),
    };
    for (number, stage) in stages.iter().enumerate().skip(first) {
        {
            let reached = &mut *restore.reached.borrow_mut();
            reached.done.truncate(if std::mem::replace(&mut reached.stage, number) == number { usize::MAX } else { 0 });
            reached.done.resize(stage.lanes.len(), 0);
        }
        // No task is running, so the next deadline may be lower. It brings the new stage to the record.
        *restore.saved.lock().await = Timestamp::NONE;
        try_join_all(stage.lanes.iter().enumerate().map(|(index, lane)| restore.lane(stage.form, index, lane))).await?;
    }
    Ok(())
}

impl Restore<'_> {
    async fn lane(&self, form: Form, index: usize, lane: &Lane<'_>) -> Result<()> {
        let time = Cell::new(TASK_TIME);
        loop {
            let done = self.reached.borrow().done[index];
            let Some(steps @ [_, ..]) = lane.steps.get(done..) else { return Ok(()) };
            let mut attempts = 0;
            let attempt = || {
                attempts += 1;
                self.task(form, lane, steps, &time, attempts % 2 == 1)
            };
            let count = Outage::Fail.repeat(attempt).await?;
            time.set(TASK_TIME.max(time.get() * 7 / 8));
            self.reached.borrow_mut().done[index] += count;
            self.done.update(|done| done + steps[..count].iter().map(|step| step.share).sum::<u64>());
            let [done, total] = [self.done.get(), self.total].map(|bytes| bytes / 1_000_000);
            self.progress.borrow_mut().note(|| format!("{done} of {total} MB restored"));
        }
    }

    /// Loads the first of `steps`, and says how many.
    async fn task(
        &self,
        form: Form,
        lane: &Lane<'_>,
        steps: &[Step<'_>],
        time: &Cell<Duration>,
        is_for_leader: bool,
    ) -> Result<usize> {
        let is_shared = self.archive.store.is_shared();
        let node = if is_shared { self.choose(steps[0].slot, is_for_leader).await } else { 0 };
        let turn = self.pace.turn(node).await;
        let bytes_per_sec = self.rate.map(|_| turn.bytes_per_sec().max(1));
        let most = bytes_per_sec.unwrap_or(u64::MAX).min(if is_shared { NODE_TASK_BYTES } else { OWN_TASK_BYTES });
        let steps = first_within(steps, most, |step| step.bytes);
        let steps = first_within(steps, bytes_per_sec.unwrap_or(u64::MAX), Step::paced_bytes);
        let bytes = steps.iter().map(Step::paced_bytes).sum::<u64>();
        let paced = bytes_per_sec.map_or(0.0, |rate| bytes as f64 / rate as f64);
        let grant = if is_shared { Some(self.archive.grant().await?) } else { None };
        let deadline = self.deadline_in(time.get() + Duration::from_secs_f64(2.0 * paced)).await?;
        let parts = steps.iter().map(|step| step.part.clone()).collect();
        let closed_by = Since(self.claim.map(|claim| claim.owner));
        let task = Task { form, parts, slots: lane.slots.clone(), deadline, bytes_per_sec, closed_by };
        let loaded = match grant {
            Some(grant) => jobs::run_on(self.db, node, &Job::Load { grant, task }).await,
            None => {
                let (db, archive) = (self.db.clone(), self.archive.clone());
                on_any_thread(async move { task.run(&db, &archive).await }).await
            }
        };
        match loaded {
            Ok(()) => turn.end(bytes),
            Err(error) if error.downcast_ref() == Some(&Error::TooOld) => {
                time.update(|time| 2 * time);
                wait_past(self.db, deadline).await?;
                bail!(Error::Unavailable("it takes the rows too slowly".into()))
            }
            Err(error) => {
                drop(turn);
                if may_pass(&error) {
                    wait_past(self.db, deadline).await?;
                }
                return Err(error);
            }
        }
        Ok(steps.len())
    }

    async fn deadline_in(&self, time: Duration) -> Result<Timestamp> {
        let after = |at: Timestamp, time: Duration| Timestamp::from_tick(at.tick() + time.as_micros() as u64);
        let deadline = after(now(self.db).await?, time);
        let mut saved = self.saved.lock().await;
        if let Some(claim) = self.claim.filter(|_| *saved < deadline) {
            let reached =
                restore::Progress { deadline: after(deadline, BETWEEN_SAVES), ..self.reached.borrow().clone() };
            claim.save(&Live::new(self.db), &reached).await?;
            *saved = reached.deadline;
        }
        Ok(deadline)
    }

    /// The leader of the slot's shard, where the rows need not cross the network once more, or else any of its replicas.
    async fn choose(&self, slot: usize, is_for_leader: bool) -> NodeId {
        let map = self.db.map();
        let shard = map.ancestor(map.slots[slot], map.layout);
        if is_for_leader
            && let Ok(Reply { response: Response::Leader { leader: Some(leader), .. }, .. }) =
                self.db.call_leader(shard, Request::Probe).await
        {
            return leader;
        }
        map.replicas(shard)[rand::random_range(0..map.replicas(shard).len())]
    }
}

/// Reads the parts, and gives the first that is missing or damaged. `progress` hears how many stored bytes are sound.
pub async fn check(
    db: &Client,
    archive: &Archive,
    mut parts: &[Part],
    mut progress: impl FnMut(u64),
) -> Result<Option<(Part, String)>> {
    let tasks = std::iter::from_fn(|| {
        let count = first_within(parts, NODE_TASK_BYTES, |part| part.length).len();
        parts.split_off(..count).filter(|parts| !parts.is_empty())
    });
    let (nodes, is_shared) = (&db.map().nodes, archive.store.is_shared());
    let (failed, is_recent) = (&RefCell::new(HashMap::new()), |at: &Instant| at.elapsed() < AVOIDED_FOR);
    let in_the_command = &Semaphore::new(CHECKS_IN_THE_COMMAND);
    let check = async |(mut turn, parts): (usize, &[Part])| {
        let first_turn = turn;
        let attempt = || {
            turn += 1;
            // A node cannot tell a bad sector from a failure of its own mount, so it calls neither damage.
            let is_for_a_node = is_shared && (turn - first_turn) % 3 != 0;
            // One that hangs would hold up every round.
            let in_turn = nodes.iter().map(|node| node.id).cycle().skip(turn % nodes.len()).take(nodes.len());
            let node = in_turn
                .min_by_key(|node| failed.borrow().get(node).copied().filter(is_recent))
                .expect("a map has nodes");
            let (parts, archive) = (parts.to_vec(), archive.clone());
            async move {
                if is_for_a_node {
                    let checked = jobs::run_on(db, node, &Job::Check { grant: archive.grant().await?, parts }).await;
                    return checked.inspect_err(|_| _ = failed.borrow_mut().insert(node, Instant::now()));
                }
                let _turn = in_the_command.acquire().await;
                on_any_thread(async move { task::check(&archive, parts).await }).await
            }
        };
        anyhow::Ok((Outage::Fail.repeat(attempt).await?, parts.iter().map(|part| part.length).sum::<u64>()))
    };
    let at_once = if is_shared { 2 * nodes.len() } else { CHECKS_IN_THE_COMMAND };
    let (mut outcomes, mut done) = (stream::iter(tasks.enumerate()).map(check).buffered(at_once), 0);
    while let Some((damage, bytes)) = outcomes.try_next().await? {
        if damage.is_some() {
            return Ok(damage);
        }
        done += bytes;
        progress(done);
    }
    Ok(None)
}

/// At least one, if there is one.
fn first_within<T>(items: &[T], most: u64, bytes: impl Fn(&T) -> u64) -> &[T] {
    let totals = items.iter().take(TASK_PARTS).scan(0, |total, item| {
        *total += bytes(item);
        Some(*total)
    });
    &items[..totals.take_while(|&total| total <= most).count().max(1).min(items.len())]
}

/// It is cancelled with its caller.
async fn on_any_thread<T: Send + 'static>(work: impl Future<Output = Result<T>> + Send + 'static) -> Result<T> {
    JoinSet::from_iter([work]).join_next().await.expect("it has a task")?
}

async fn now(db: &Client) -> Result<Timestamp> {
    Outage::Fail.repeat(|| async { Ok(db.timestamp().await?) }).await
}

async fn wait_past(db: &Client, deadline: Timestamp) -> Result<()> {
    while let Some(micros) = deadline.tick().checked_sub(now(db).await?.tick()) {
        tokio::time::sleep(Duration::from_micros(micros).min(Duration::from_secs(1))).await;
    }
    Ok(())
}
