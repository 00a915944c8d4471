//! An unsafe recovery, after which the two disks that it gave up come back together.
//!
//! Invariant: a client with the cluster's new name reads every sale that was acknowledged since the recovery.
//!
//! A recovery rightly ends holds, snapshots and consumers, which a history must never show. So this comes after the audit, with
//! a buyer of its own. Each sale adds one to a row, and the buyer knows what that row may hold.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use leasehold::Client;
use leasehold_local::Cluster;
use tokio::runtime::Runtime;

use super::disks;
use super::machines::{Machine, serves};
use super::operator::Operator;
use super::stage::Stage;

const PATIENCE: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(10);
const SALES: &str = "given-up/sales";
const LOST: [usize; 2] = [1, 2];

/// For a cluster of three nodes. A broken promise is an incident.
pub fn bring_back(cluster: &mut Cluster, operator: &Operator, stage: &Stage, runtime: &Runtime) -> Result<()> {
    stage.say("two machines are replaced, and the cluster is recovered from the third");
    let mut lost = Vec::new();
    LOST.into_iter().for_each(|node| cluster.kill(node));
    for node in LOST {
        let dir = cluster.node(node).dir.clone();
        lost.push(Machine::leave(&dir, &dir.with_extension("lost"))?);
        disks::empty(&dir)?;
        cluster.restart(node)?;
    }
    let name = recover(operator)?;
    let (endpoints, sold, done) = (cluster.endpoints(), AtomicU64::new(0), AtomicBool::new(false));
    let sell_one_more = || {
        let before = sold.load(SeqCst);
        let problems = operator.wait_until(PATIENCE, |_| sold.load(SeqCst) > before)?;
        problems.map_or(Ok(()), |problems| bail!("nothing is sold after a recovery: {problems}"))
    };
    let name = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(SeqCst) {
                // Every other sale is a new client's, which knows only the name.
                if let Ok(Some(wrong)) = runtime.block_on(sell_two(&endpoints, &name, &sold)) {
                    return stage.incident(wrong);
                }
                std::thread::sleep(PAUSE);
            }
        });
        let mut faults = || {
            sell_one_more()?;
            // From here on the good disk has every sale.
            cluster.kill(LOST[0]);
            (0..3).try_for_each(|_| sell_one_more())?;
            stage.say("the good node dies, and the two lost machines come back");
            [LOST[1], 0].into_iter().for_each(|node| cluster.kill(node));
            for (node, machine) in LOST.into_iter().zip(&lost) {
                machine.come_back()?;
                cluster.restart(node)?;
            }
            ensure!(
                operator.wait_until(PATIENCE, serves)?.is_none(),
                "the lost disks elect nobody, so nothing is tested"
            );
            std::thread::sleep(Duration::from_secs(2));
            stage.say("the good node returns");
            cluster.restart(0)?;
            recover(operator)
        };
        let renamed = faults();
        done.store(true, SeqCst);
        stage.say(&format!("{} sales since the recovery", sold.load(SeqCst)));
        renamed
    })?;
    let began = Instant::now();
    let wrong = loop {
        match runtime.block_on(sell_two(&endpoints, &name, &sold)) {
            Err(_) if began.elapsed() < PATIENCE => std::thread::sleep(PAUSE),
            outcome => break outcome?,
        }
    };
    wrong.into_iter().for_each(|wrong| stage.incident(wrong));
    Ok(())
}

/// Follows the advice of `status` until the cluster is healthy. Returns its name.
fn recover(operator: &Operator) -> Result<String> {
    let advised = |status: &serde_json::Value| {
        let problems = status["problems"].to_string();
        Some(problems.split("`leasehold accept-risk ").nth(1)?.split(['`', ' ']).next()?.to_owned())
    };
    for _ in 0..5 {
        operator.wait_until(PATIENCE, |status| status["healthy"] == true || advised(status).is_some())?;
        let status = operator.status()?;
        if status["healthy"] == true {
            return Ok(status["cluster"].as_str().context("`status` names no cluster")?.to_owned());
        } else if let Some(node) = advised(&status) {
            operator.run(&["accept-risk", &node, "--yes"])?;
        }
    }
    bail!("the cluster does not heal after `accept-risk`: {}", operator.status()?["problems"])
}

/// Returns what is wrong, if the row lacks a sale that was acknowledged.
async fn sell_two(endpoints: &[String], name: &str, sold: &AtomicU64) -> leasehold::Result<Option<String>> {
    let db = Client::builder().cluster(name).timeout(Duration::from_secs(2)).connect(endpoints).await?;
    for _ in 0..2 {
        let mut txn = db.begin().await?;
        let found = txn.get(SALES).await?.map_or(0, |value| String::from_utf8_lossy(&value).parse().unwrap_or(0));
        if found < sold.load(SeqCst) {
            return Ok(Some(format!(
                "{} sales were acknowledged since a recovery, and {found} are read",
                sold.load(SeqCst)
            )));
        }
        txn.put(SALES, (found + 1).to_string());
        txn.commit().await?;
        sold.store(found + 1, SeqCst);
    }
    Ok(None)
}
