//! Cases in which a coordinator is lost.
//!
//! A holder takes its locks just before it is lost, so the whole lease has yet to run.

use super::nodes::{self, Fault};
use crate::clock::{self, MILLISECOND, Micros, SECOND, in_ms};
use crate::leader::{Actor, LONGEST_HANDOFF, Leader};
use crate::messages::{Cut, Flow, Until};
use crate::rows::STAGED;
use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use leasehold::testing::Step;
use leasehold_proto::{GroupId, META};
use serde_json::json;

/// How long before the leaders fail each holder dies, in milliseconds.
const DEATHS: [Micros; 12] = [5_200, 5_050, 5_000, 4_950, 4_850, 4_700, 4_400, 4_000, 3_000, 2_000, 1_000, 200];
/// The second of two leaders fails when the first has about been replaced.
const STAGGER: Micros = 500 * MILLISECOND;

/// Gives the time from the cut until a waiter has the row, which is on the second of the `shards`.
async fn lose(leader: &Leader, holder: &Actor, shards: [GroupId; 2], cut: Cut, what: &str) -> Result<Micros> {
    let scene = leader.new_scene();
    let rows = shards.map(|shard| leader.row_on(scene, shard));
    holder.stage(scene, vec![rows.map(|row| vec![row]).to_vec()], Until::Holding).await?;
    let began = holder.cut(cut).await?;
    let granted = leader.when_granted(&[leader.run.prop(scene, rows[1])], began + LONGEST_HANDOFF).await?;
    holder.cut(Cut::Kill).await?;
    Ok(leader.judge_quietly(what, began, granted))
}

pub async fn cut_holder(leader: &Leader) -> Result<()> {
    let links = |sends, hears| Cut::Links { node: None, sends, hears };
    let one_way = [links(Flow::Pass, Flow::Drop), links(Flow::Drop, Flow::Pass)];
    let case = async |cut: Cut| {
        let took = lose(leader, &leader.spawn(0, true).await?, [0, 1], cut, cut.name()).await?;
        leader.say(format!("a holder was {}: the row was free after {:.0} ms", cut.name(), in_ms(took)));
        anyhow::Ok(took)
    };
    let took = try_join_all([Cut::Kill, Cut::Pause, Cut::OFF].into_iter().chain(one_way).map(case)).await?;
    leader.set("cut_holder_freed_ms", took.into_iter().max().map(in_ms));
    Ok(())
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Victim {
    Primary,
    Row,
    Both,
    OneThenTheOther,
}

pub async fn dead_holder(leader: &Leader, faults: &[Fault]) -> Result<()> {
    let (mut trials, mut worst) = (Vec::new(), 0);
    for &fault in faults {
        for victim in [Victim::Primary, Victim::Row, Victim::Both, Victim::OneThenTheOther] {
            let what = format!("{fault:?} the leader of {victim:?}");
            let took = trial(leader, fault, victim, &what).await?;
            let slowest = took.iter().copied().max().unwrap_or(0);
            leader.say(format!("{what}: the rows were free within {:.0} ms", in_ms(slowest)));
            trials.push(json!({ "trial": what, "freed_after_ms": took.into_iter().map(in_ms).collect::<Vec<_>>() }));
            worst = worst.max(slowest);
        }
    }
    leader.set("dead_holder_trials", trials);
    leader.set("dead_holder_freed_ms", in_ms(worst));
    Ok(())
}

async fn trial(leader: &Leader, fault: Fault, victim: Victim, what: &str) -> Result<Vec<Micros>> {
    let holders = leader.spawn_many(DEATHS.len(), |_| false).await?;
    let (shards, led_by) = settled_pair(leader).await?;
    let failing = match victim {
        Victim::Primary => &led_by[..1],
        Victim::Row => &led_by[1..],
        Victim::Both | Victim::OneThenTheOther => &led_by[..],
    };
    let fails_at = leader.clock.now() + DEATHS[0] * MILLISECOND;
    let die = async |(holder, before): (&Actor, Micros)| {
        leader.clock.sleep_until(fails_at - before * MILLISECOND).await;
        lose(leader, holder, shards, Cut::Kill, &format!("{what} {before} ms after the holder's death")).await
    };
    let fail = async {
        leader.clock.sleep_until(fails_at).await;
        for &node in failing {
            nodes::inflict(leader, node, fault).await?;
            clock::sleep(if victim == Victim::OneThenTheOther { STAGGER } else { 0 }).await;
        }
        anyhow::Ok(())
    };
    let (took, ()) = tokio::try_join!(try_join_all(holders.iter().zip(DEATHS).map(die)), fail)?;
    nodes::recover(leader, failing, fault).await?;
    Ok(took)
}

/// Two shards and their different leaders, such that both shards and the meta group outlive the two. Leaders move
/// for a few seconds after a node has come back, so they must have stood for longer.
async fn settled_pair(leader: &Leader) -> Result<([GroupId; 2], [usize; 2])> {
    let (deadline, mut last) = (leader.clock.now() + 60 * SECOND, Vec::new());
    loop {
        let leaders = try_join_all((0..leader.shards()).map(|shard| nodes::leader_of(leader, shard))).await?;
        if std::mem::replace(&mut last, leaders) == last {
            break;
        }
        anyhow::ensure!(leader.clock.now() < deadline, "the leaders keep changing");
        clock::sleep(6 * SECOND).await;
    }
    let pairs = (0..leader.shards()).flat_map(|primary| (0..leader.shards()).map(move |row| [primary, row]));
    let mut pairs = pairs.map(|shards| (shards, shards.map(|shard| last[shard as usize])));
    let fits = |(shards, led_by): &([GroupId; 2], [usize; 2])| {
        led_by[0] != led_by[1] && shards.iter().chain(&[META]).all(|&group| nodes::survives(leader, group, led_by))
    };
    pairs.find(fits).context("no two shards can both lose their leaders; try --nodes 6")
}

/// One row is released just after the cut, and a live waiter stands behind the dead. Another stays held.
pub async fn dead_waiters(leader: &Leader) -> Result<()> {
    const WAITERS: u32 = 1_000;
    let (scene, lost) = (leader.new_scene(), leader.spawn(0, true).await?);
    let (mut releasing, mut keeping) = (leader.db.begin().await?, leader.db.begin().await?);
    let [released, kept] = [0, 1].map(|row| leader.run.prop(scene, row));
    releasing.lock([&released]).await?;
    keeping.lock([&kept]).await?;
    // Half of them hold a row of their own, and so mostly have their primary on another shard.
    let waiter = |number: u32| {
        let own = (number % 4 < 2).then(|| vec![2 + number]);
        own.into_iter().chain([vec![number % 2]]).collect()
    };
    lost.stage(scene, (0..2 * WAITERS).map(waiter).collect(), Until::Begun).await?;
    leader.until_waiting(scene, 2 * WAITERS).await?;

    let began = lost.cut(Cut::OFF).await?;
    let deadline = began + LONGEST_HANDOFF;
    releasing.rollback().await?;
    let mut gone = leader.when_granted(&[released], deadline).await?;
    while gone.is_some() {
        let locks = leader.locks(leader.run.scene(scene), 2).await?;
        gone = Some(leader.clock.now()).filter(|&now| now < deadline);
        if locks.iter().all(|lock| lock.key == kept && lock.waiting == 0) {
            break;
        }
        clock::sleep(25 * MILLISECOND).await;
    }
    leader.set("dead_waiters_gone_ms", in_ms(leader.judge_handoff("a coordinator with 2,000 waiters", began, gone)));
    lost.cut(Cut::Kill).await?;
    Ok(keeping.rollback().await?)
}

pub async fn unasked(leader: &Leader) -> Result<()> {
    let (scene, lost) = (leader.new_scene(), leader.spawn(0, false).await?);
    lost.stage(scene, (0..1_000).map(|txn| vec![(4 * txn..4 * txn + 4).collect()]).collect(), Until::Holding).await?;
    let began = lost.cut(Cut::Pause).await?;
    let free = leader.when_unlocked(leader.run.scene(scene), began + LONGEST_HANDOFF).await?;
    leader.set("unasked_freed_ms", in_ms(leader.judge_handoff("a coordinator that nobody waits for", began, free)));
    lost.cut(Cut::Kill).await.map(drop)
}

/// The coordinator dies once before its commit request, and once after its verdict.
pub async fn reader(leader: &Leader) -> Result<()> {
    let mut slowest = 0;
    for (step, expected) in [(Step::BeforeCommit, None), (Step::BeforeResolve, Some(STAGED))] {
        let (scene, writer) = (leader.new_scene(), leader.spawn(0, false).await?);
        let pair =
            |shard| [leader.rows_on(scene, shard).next(), leader.rows_on(scene, (shard + 1) % leader.shards()).nth(1)];
        let pairs: Vec<Vec<u32>> =
            (0..leader.shards()).map(|shard| pair(shard).into_iter().flatten().collect()).collect();
        let calls = pairs.iter().map(|rows| rows.iter().map(|&row| vec![row]).collect());
        writer.stage(scene, calls.collect(), Until::step(step)).await?;
        writer.cut(Cut::Kill).await?;
        for rows in pairs {
            let began = leader.clock.now();
            let values =
                leader.db.snapshot().await?.batch_get(rows.iter().map(|&row| leader.run.prop(scene, row))).await?;
            slowest = slowest.max(leader.clock.now() - began);
            if values.iter().any(|value| value.as_deref() != expected) {
                leader.violation(format!("a snapshot behind a coordinator that died at {step:?} shows the wrong rows"));
            }
        }
    }
    leader.say(format!("the slowest read took {:.1} ms", in_ms(slowest)));
    leader.aim("reader_max_ms", in_ms(slowest), ..=200.0);
    Ok(())
}
