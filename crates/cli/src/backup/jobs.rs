//! Hands work to a node, and does it there.
//!
//! Invariant: a job keeps nothing in the node. So one that fails can be given to any other.
//!
//! Each has a connection of its own, whose closing cancels it. In the node it gets a client with the node's certificate.

use super::export;
use super::patience::may_pass;
use super::restore;
use crate::output;
use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use leasehold::{Bytes, Client, Error};
use leasehold_backup::{Grant, Journal, Part, Position, Refused, Unreachable};
use leasehold_proto::format::New;
use leasehold_proto::wire::Purpose;
use leasehold_proto::{Command, NodeId, Request, Response, format};
use leasehold_server::jobs::Home;
use leasehold_service::audit::{Act, Entry};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

/// A node that has a job is asked this often whether it is still there, and may take as long to say so.
const BETWEEN_PINGS: Duration = Duration::from_secs(3);
/// How long a node keeps its client for the next job.
const LINGER: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub enum Job {
    /// Stores its parts in that journal of a bucket, or else returns one. Answered with [`export::Done`].
    Save { to: Option<(Grant, String)>, task: export::Task },
    /// Answered with nothing.
    Load { grant: Grant, task: restore::task::Task },
    /// Answered as by [`restore::task::check`].
    Check { grant: Grant, parts: Vec<Part> },
}

impl Job {
    fn act(&self) -> Act {
        match self {
            Job::Save { to, task } => {
                let act = Act::new("backup").shard(task.unread.shard).range(&task.unread.start, task.end.as_deref());
                to.iter().fold(act, |act, (grant, _)| act.target(grant.url()))
            }
            Job::Load { grant, .. } => Act::new("restore").target(grant.url()),
            Job::Check { grant, .. } => Act::new("check_backup").target(grant.url()),
        }
    }

    async fn run(self, db: &Client, home: &Home) -> Result<Vec<u8>> {
        Ok(match self {
            Job::Load { grant, task } => format::encode(&task.run(db, &grant.open().await?).await?),
            Job::Check { grant, parts } => format::encode(&restore::task::check(&grant.open().await?, parts).await?),
            Job::Save { to, task } => {
                let journal = match to {
                    Some((grant, name)) => Some(Journal::open(&grant.open().await?, &name, Position::default())?),
                    None => None,
                };
                format::encode(&task.run(db, Some(home), journal.as_ref()).await?)
            }
        })
    }
}

#[derive(Serialize, Deserialize)]
enum Outcome {
    Done(Bytes),
    TooOld,
    Failed { why: String, may_pass: bool },
    Refused(New<8, String>),
}

/// An error [may pass](may_pass) if the job's own does, or if the node is down or hangs.
pub async fn run_on<T: DeserializeOwned>(db: &Client, node: NodeId, job: &Job) -> Result<T> {
    let job = Command::Job(leasehold_proto::Job(format::encode(&(db.map().cluster, job)).into()));
    let ask = async {
        let response = tokio::select! {
            response = db.call_node(node, Request::Command(job.into())) => response?,
            error = until_silent(db, node) => bail!(error),
        };
        let Response::JobDone(outcome) = response else { bail!(Error::from(response)) };
        match format::decode(&outcome)? {
            Outcome::Done(answer) => Ok(format::decode(&answer)?),
            Outcome::TooOld => bail!(Error::TooOld),
            Outcome::Failed { why, may_pass: true } => bail!(Unreachable(why)),
            Outcome::Failed { why, .. } => Err(anyhow!(why)),
            Outcome::Refused(New(why)) => bail!(Refused(why)),
        }
    };
    ask.await.with_context(|| format!("node {node}"))
}

async fn until_silent(db: &Client, node: NodeId) -> Error {
    let mut misses = 0;
    while misses < 2 {
        sleep(if misses == 0 { BETWEEN_PINGS } else { Duration::ZERO }).await;
        let answer = timeout(BETWEEN_PINGS, db.call_node(node, Request::Echo(Bytes::new()))).await;
        misses = if matches!(answer, Ok(Ok(_))) { 0 } else { misses + 1 };
    }
    Error::Unavailable("it has stopped answering".into())
}

/// The node's side.
pub fn work(home: Arc<Home>, job: leasehold_proto::Job, mut entry: Option<Entry>) -> BoxFuture<'static, Bytes> {
    let job = format::decode::<(u64, Job)>(&job.0);
    if let (Some(entry), Ok((_, job))) = (&mut entry, &job) {
        *entry.act() = job.act();
    }
    let run = async move {
        let (cluster, job) = job?;
        let db = client(&home, matches!(job, Job::Load { .. })).await?;
        ensure!(cluster == db.map().cluster, Error::Unavailable("its address leads to another cluster".into()));
        match job.run(&db, &home).await {
            Err(error) if error.is::<Refused>() => Ok(Outcome::Refused(New(output::message(&error)))),
            answer => Ok(Outcome::Done(answer?.into())),
        }
    };
    let outcome = run.map(|outcome| match outcome {
        Ok(outcome) => outcome,
        Err(error) if error.downcast_ref() == Some(&Error::TooOld) => Outcome::TooOld,
        Err(error) => Outcome::Failed { why: output::message(&error), may_pass: may_pass(&error) },
    });
    let answer = |outcome| {
        let result = match outcome {
            Outcome::Done(_) => "ok",
            Outcome::TooOld => "too_old",
            Outcome::Failed { .. } | Outcome::Refused(_) => "failed",
        };
        entry.into_iter().for_each(|entry| entry.end(result));
        format::encode(&outcome).into()
    };
    outcome.map(answer).boxed()
}

/// A restore has its own, since it may lock the rows that a backup must be refused.
async fn client(home: &Home, restores: bool) -> Result<Arc<Client>> {
    static SHARED: [Mutex<Weak<Client>>; 2] = [const { Mutex::const_new(Weak::new()) }; 2];
    let mut shared = SHARED[usize::from(restores)].lock().await;
    let name = home.cluster().await.ok_or_else(|| Error::Unavailable("the node is in no cluster".into()))?;
    let db = match shared.upgrade().filter(|db| db.map().name() == name) {
        Some(db) => db,
        None => {
            let builder = Client::builder().name("a node's job").cluster(name.to_string()).purpose(Purpose::Operator);
            // Linux takes the unspecified address for the machine's own.
            let builder = builder.route(&home.advertised, home.bound.to_string());
            Arc::new(builder.loaded_tls(home.tls()).connect([&home.advertised]).await?)
        }
    };
    if restores {
        db.see_missing_rows_as_absent();
    }
    *shared = Arc::downgrade(&db);
    let kept = db.clone();
    tokio::spawn(sleep(LINGER).map(|()| drop(kept)));
    Ok(db)
}

#[test]
fn the_format_samples_hold() {
    leasehold_samples::check("jobs", |samples| samples.add::<(u64, Job)>().add::<Outcome>().add::<export::Done>());
}
