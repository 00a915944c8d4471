//! Cases about long queues and cycles, in which nothing fails.

use crate::clock::{self, MILLISECOND, Micros, in_ms};
use crate::leader::Leader;
use crate::messages::Mix;
use crate::rows::STAGED;
use crate::workloads::bystanders::Bystanders;
use anyhow::{Result, bail};
use leasehold::{Client, Error, Expect, Key, Transaction};
use serde_json::json;
use tokio::task::JoinSet;

const WAITERS: u32 = 3_000;
const QUEUE_LENGTHS: [u32; 4] = [20, 200, 1_000, 3_000];

pub async fn seat(leader: &Leader) -> Result<()> {
    let Line { scene, seat, mut holder, mut waiters } = line_up(leader).await?;
    holder.put(&seat, STAGED);
    let began = leader.clock.now();
    holder.commit().await?;
    let mut last_told = 0;
    while let Some(answer) = waiters.join_next().await {
        let (_, bought, told) = answer??;
        last_told = last_told.max(told - began);
        if bought {
            leader.violation("a waiter was granted a seat that had been sold");
        }
    }
    leader.expect_staged(scene, 1).await?;
    leader.say(format!(
        "the last of {WAITERS} heard of the sale {:.1} ms after its commit was asked for",
        in_ms(last_told)
    ));
    leader.aim("sold_all_told_ms", in_ms(last_told), ..=50.0);

    let Line { holder, waiters, .. } = line_up(leader).await?;
    holder.rollback().await?;
    let answers = waiters.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    let buyers: Vec<u32> = answers.iter().filter(|(_, bought, _)| *bought).map(|(place, ..)| *place).collect();
    leader.set("released_to_first_in_line", buyers == [0]);
    if buyers != [0] {
        leader.violation(format!("a released seat went to the waiters in places {buyers:?}, not to the first"));
    }
    Ok(())
}

struct Line {
    scene: u32,
    seat: Key,
    holder: Transaction,
    /// Each gives its place in line, whether it bought the seat, and when it had its answer.
    waiters: JoinSet<Result<(u32, bool, Micros)>>,
}

async fn line_up(leader: &Leader) -> Result<Line> {
    let scene = leader.new_scene();
    let (seat, mut holder, mut waiters) = (leader.run.prop(scene, 0), leader.db.begin().await?, JoinSet::new());
    holder.lock([&seat]).await?;
    for place in 0..WAITERS {
        let (db, seat, clock) = (leader.db.clone(), seat.clone(), leader.clock);
        waiters.spawn(async move { Ok((place, buy(&db, &seat).await?, clock.now())) });
        if place == 0 {
            leader.until_waiting(scene, 1).await?;
        }
    }
    leader.until_waiting(scene, WAITERS).await?;
    clock::sleep(500 * MILLISECOND).await;
    Ok(Line { scene, seat, holder, waiters })
}

async fn buy(db: &Client, seat: &Key) -> Result<bool> {
    let mut txn = db.begin().await?;
    match txn.lock_if([(seat, Expect::Absent)]).await {
        Err(Error::Unexpected { .. }) => return Ok(false),
        grant => grant?,
    };
    txn.put(seat, STAGED);
    txn.commit().await?;
    Ok(true)
}

/// The shortest queue is measured again at the end, so that a drift of the machine is not taken for a trend.
pub async fn hot_row(leader: &Leader, bystanders: &Bystanders<'_>, secs: u32) -> Result<()> {
    let (mut runs, mut rates, mut unfairness) = (Vec::new(), Vec::new(), 0.0f64);
    for waiters in QUEUE_LENGTHS.into_iter().chain([QUEUE_LENGTHS[0]]) {
        let phase = bystanders.alone((Mix::HotRow, waiters), secs).await?;
        let (median, longest) = (phase.latencies.ms(0.5), phase.latencies.ms(1.0));
        runs.push(
            json!({ "waiters": waiters, "committed_per_sec": phase.rate(), "p50_ms": median, "max_ms": longest }),
        );
        rates.push(phase.rate());
        if phase.refused > 0 {
            leader.violation(format!("{} of {waiters} waiters for one row were never served", phase.refused));
        }
        if waiters == WAITERS {
            unfairness = longest.zip(median).map_or(f64::NAN, |(longest, median)| longest / median);
        }
    }
    let [first, middle @ .., last] = &rates[..] else { bail!("there are too few queue lengths") };
    leader.set("hot_row_runs", runs);
    leader.aim("hot_row_rate_ratio", middle.iter().copied().fold(f64::MAX, f64::min) * 2.0 / (first + last), 0.9..);
    leader.aim("hot_row_longest_over_median_wait", unfairness, ..2.0);
    Ok(())
}
