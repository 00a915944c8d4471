//! One machine's part in a run: its coordinator processes, their cuts, and a share of loading and auditing.
//!
//! Invariant: no coordinator outlives its worker, and no worker outlives its leader's connection.

mod audit;
mod holds;
mod load;
mod member;

use crate::clock::{self, Micros};
use crate::link::{Callee, Stream, Ticks};
use crate::messages::{Answer, Cut, Order, Setup, Task, VERSION, addresses};
use crate::retry::patiently;
use anyhow::{Context, Result, bail, ensure};
use leasehold::Client;
use leasehold_proto::{META, Request, Response};
use member::Member;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::sync::{Arc, OnceLock};

/// Coordinator processes that one worker starts in a run, restarts included.
const MAX_LIVES: usize = 4_096;

struct Worker {
    joined: OnceLock<(Setup, Client)>,
    members: Mutex<FxHashMap<u32, Arc<Member>>>,
    ticks: Ticks,
}

/// Serves one leader until it has gone.
pub async fn serve(leader: impl Stream) -> Result<()> {
    let callee = Callee::new(leader);
    let worker = Arc::new(Worker { joined: OnceLock::new(), members: Mutex::default(), ticks: callee.ticks() });
    callee.serve(|task| worker.clone().perform(task)).await
}

/// A worker's client is idle during a run, so its own map may be old.
async fn current_nodes(db: &Client) -> Result<Vec<String>> {
    match patiently(|| db.call_leader(META, Request::Map)).await?.response {
        Response::Map(Some(map)) => Ok(addresses(&map)),
        response => bail!("the meta group did not give the cluster map: {response:?}"),
    }
}

impl Worker {
    async fn perform(self: Arc<Self>, task: Task) -> Result<Answer> {
        match task {
            Task::Time { version } => {
                ensure!(version == VERSION, "the worker and the leader are different versions of leasehold");
                return Ok(Answer::Moment(clock::monotonic()));
            }
            Task::Join(setup) => {
                let db = Client::builder().name("bench-worker").connect(&setup.endpoints).await?;
                self.joined.get_or_init(|| (setup, db));
            }
            Task::Load { table, rows, bytes } => {
                let (setup, db) = self.joined()?;
                load::load(db, table, rows, bytes as usize, setup.seed).await?;
            }
            Task::Detach(task) => {
                let (setup, db) = self.joined()?;
                return Ok(Answer::Holds(holds::detach(db, setup, task).await?));
            }
            Task::Spawn { life, proxied } => {
                let (setup, db) = self.joined()?;
                ensure!(self.members.lock().len() < MAX_LIVES, "a worker starts at most {MAX_LIVES} coordinators");
                let nodes = if proxied { Some(current_nodes(db).await?) } else { None };
                let member = Arc::new(Member::spawn(nodes, self.ticks.clone())?);
                self.members.lock().insert(life, member.clone());
                member.orders.call(Order::Connect { setup: setup.clone(), life }).await?;
            }
            Task::Tell { life, order } => return self.member(life)?.orders.call(order).await,
            Task::Cut { life, cut } => {
                let (member, began) = (self.member(life)?, self.joined()?.0.clock.now());
                member.cut(cut)?;
                if matches!(cut, Cut::Links { node: None, .. }) && !member.is_behind_proxies().await? {
                    member.cut(Cut::Kill)?;
                    return Ok(Answer::KilledInstead(began));
                }
                return Ok(Answer::Moment(began));
            }
            Task::Mend { life } => self.member(life)?.mend(),
            Task::Cpu => {
                let members: Vec<_> = self.members.lock().values().cloned().collect();
                return Ok(Answer::Moment(members.iter().map(|member| member.cpu().as_micros() as Micros).sum()));
            }
            Task::AuditJournal { life } => {
                let ((setup, db), member) = (self.joined()?, self.member(life)?);
                return Ok(Answer::Findings(audit::journal(db, setup.run, life, &member.journal).await?));
            }
            Task::AuditBalances { table, rows, side } => {
                return Ok(Answer::Findings(audit::balances(&self.joined()?.1, table, rows, side).await?));
            }
            Task::AuditSeats { slice } => {
                let (setup, db) = self.joined()?;
                return Ok(Answer::Findings(audit::seats(db, setup.run, slice).await?));
            }
        }
        Ok(Answer::Done)
    }

    fn joined(&self) -> Result<&(Setup, Client)> {
        self.joined.get().context("the worker has not joined a run")
    }

    fn member(&self, life: u32) -> Result<Arc<Member>> {
        self.members.lock().get(&life).cloned().context("no such coordinator")
    }
}
