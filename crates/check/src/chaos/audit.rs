//! What a healthy client asks so that the promises can be judged: for the rows of a client that has
//! fallen silent, and for everything once the faults are over.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::recorded::{Mode, Session, Start};
use super::tail::{Open, Tail};
use super::workload::{LEASE, prefix};
use crate::history::{Event, Outcome, Recorder, now};

/// Far longer than any lock may outlive its client.
const LONG_WAIT: Duration = Duration::from_secs(15);
/// How long each step of the final audit is tried again.
const PATIENCE: Duration = Duration::from_secs(40);
/// Rows in one scan, or one lock call.
const PAGE: usize = 500;

/// Asks for one row of a silent client: in line at once, or without waiting when it has to be free.
pub async fn probe(session: Arc<Session>, key: String, no_wait_at: Option<Instant>) -> Result<()> {
    if let Some(at) = no_wait_at {
        sleep_until(at).await;
    }
    lock_and_release(&session, &[key], if no_wait_at.is_some() { Duration::ZERO } else { LONG_WAIT }).await.map(drop)
}

/// Learns the outcome of a commit that another client left open, if there is one.
pub async fn settle(session: Arc<Session>, txn: String, open: Open, force: bool) -> Result<()> {
    let Some(token) = open.token else { return Ok(()) };
    session.settle(&txn, token.parse().map_err(|_| anyhow::anyhow!("{txn:?} has a bad token"))?, force).await
}

/// States that the faults are over, and shows what is left: every outcome, every lock and every row.
pub async fn finish(session: &Arc<Session>, recorder: &Recorder, tails: Vec<Tail>, seed: u64) -> Result<()> {
    recorder.record(&Event::Calm { t: now() })?;
    let prefix = prefix(seed);
    if !persist(async || write_everywhere(session, &prefix).await).await? {
        return Ok(());
    }
    let (mut touched, mut settling) = (BTreeSet::new(), JoinSet::new());
    for tail in tails {
        touched.extend(tail.touched);
        for (txn, open) in tail.open {
            settling.spawn(settle(session.clone(), txn, open, true));
        }
    }
    // The rows are read before anybody has asked for a lock, and again after.
    persist(async || read_everything(session, &prefix).await).await?;
    settling.join_all().await.into_iter().collect::<Result<()>>()?;
    for keys in Vec::from_iter(touched).chunks(PAGE) {
        if !lock_and_release(session, keys, LONG_WAIT).await? {
            break;
        }
    }
    let read = persist(async || read_everything(session, &prefix).await).await?;
    anyhow::ensure!(read, "the final read failed for {} s", PATIENCE.as_secs());
    Ok(())
}

async fn persist(mut step: impl AsyncFnMut() -> Result<bool>) -> Result<bool> {
    let start = Instant::now();
    while start.elapsed() < PATIENCE {
        if step().await? {
            return Ok(true);
        }
        sleep(Duration::from_millis(200)).await;
    }
    Ok(false)
}

pub async fn lock_and_release(session: &Session, keys: &[String], wait: Duration) -> Result<bool> {
    let Some(mut txn) = session.begin(LEASE, Start::Usual).await? else { return Ok(false) };
    let granted = txn.lock(keys, Mode::Wait(wait)).await?.is_some();
    txn.rollback(true).await.map(|()| granted)
}

/// Commits so many new rows that every shard is all but certain to have one.
async fn write_everywhere(session: &Session, prefix: &str) -> Result<bool> {
    let Some(mut txn) = session.begin(LEASE, Start::Usual).await? else { return Ok(false) };
    let name = txn.name().to_owned();
    for row in 0..PAGE {
        txn.write(&format!("{prefix}calm/{name}/{row}"), Some(name.clone()))?;
    }
    Ok(txn.commit(true, None).await?.0 == Outcome::Committed)
}

async fn read_everything(session: &Session, prefix: &str) -> Result<bool> {
    let Some(mut snapshot) = session.snapshot().await? else { return Ok(false) };
    let (mut from, to) = (prefix.to_owned(), format!("{prefix}~"));
    loop {
        let Some(rows) = snapshot.scan(&from, &to, PAGE as u32).await? else { return Ok(false) };
        match rows.last() {
            Some((last, _)) if *last >= from => from = format!("{last}\0"),
            _ => return Ok(true),
        }
    }
}
