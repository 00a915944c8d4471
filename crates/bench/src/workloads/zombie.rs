//! `zombie`: coordinators are paused past their lease at each step of a transaction, and then go on.
//!
//! Each case has a process of its own. Their client libraries do not check the lease, so every refusal
//! is a shard's.

use super::bystanders::{self, Bystanders, UNIFORM_PAYMENTS};
use crate::clock::{self, MILLISECOND, SECOND};
use crate::leader::{Actor, CUT_LENGTH, LONGEST_HANDOFF, Leader};
use crate::messages::{Cut, Drift, Flow, Order, Until};
use crate::rows::STAGED;
use anyhow::Result;
use futures_util::future::try_join_all;
use leasehold::testing::Step;

const RIVAL: &[u8] = b"rival";

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Seconds for which the payments are measured, with the zombies and without
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u32).range(1..=86_400))]
    secs: u32,
    #[command(flatten)]
    beside: bystanders::Args,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Moment {
    /// It has its first row, and stands in line for its second.
    InLine,
    /// It has both, and is waiting for the payment.
    Holding,
    At(Step),
    /// Its commit request has been sent, and is held up in the network.
    CommitDelayed,
}

#[derive(Clone, Copy, Debug)]
enum Timepiece {
    True,
    Frozen,
    Jumping { millis: i64 },
}

#[derive(Clone, Copy, Debug)]
struct Case {
    moment: Moment,
    clock: Timepiece,
    rival: bool,
    shards: u32,
}

fn cases() -> Vec<Case> {
    let moments = [Moment::InLine, Moment::Holding, Moment::CommitDelayed].into_iter().chain(Step::ALL.map(Moment::At));
    let jumps = [-60_000, 3_600_000].map(|millis| Timepiece::Jumping { millis });
    let mut cases = Vec::new();
    for moment in moments {
        for clock in [Timepiece::True, Timepiece::Frozen].into_iter().chain(jumps) {
            for (rival, shards) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
                cases.push(Case { moment, clock, rival, shards });
            }
        }
    }
    cases
}

pub async fn run(leader: &Leader, args: Args) -> Result<()> {
    let (load, cases) = ((UNIFORM_PAYMENTS, args.beside.clients), cases());
    let bystanders = Bystanders::gather(leader, args.beside.accounts).await?;
    let actors = leader.spawn_many(cases.len(), |place| cases[place].moment == Moment::CommitDelayed).await?;
    let usual = bystanders.alone(load, args.secs).await?;
    leader.say(format!("pausing {} coordinators for 13 s", cases.len()));
    let play_all =
        async |_| try_join_all(cases.iter().zip(&actors).map(|(&case, actor)| play(leader, case, actor))).await;
    let (phase, committed) = bystanders.phase(load, args.secs, play_all).await?;
    leader.set("cases", cases.len());
    leader.set("committed_before_the_pause", committed.iter().filter(|&&committed| committed).count());
    phase.report(leader, &[usual]).await;
    bystanders.audit().await
}

/// Says whether the transaction had rightly committed before its coordinator was paused.
async fn play(leader: &Leader, case: Case, zombie: &Actor) -> Result<bool> {
    let scene = leader.new_scene();
    let first = leader.row_on(scene, scene % leader.shards());
    let second = leader.rows_on(scene, (scene + case.shards - 1) % leader.shards()).find(|&row| row != first);
    let rows = [first, second.expect("there is no end to the rows")];
    let keys = rows.map(|row| leader.run.prop(scene, row));

    let mut ahead = leader.db.begin().await?;
    if case.moment == Moment::InLine {
        ahead.lock([&keys[1]]).await?;
    }
    let until = match case.moment {
        Moment::InLine => Until::Begun,
        Moment::Holding => Until::Holding,
        Moment::At(step) => Until::step(step),
        Moment::CommitDelayed => Until::step(Step::BeforeCommit),
    };
    zombie.stage(scene, vec![rows.map(|row| vec![row]).to_vec()], until).await?;
    if case.moment == Moment::InLine {
        leader.until_waiting(scene, 1).await?;
    }

    let go_on = async || anyhow::Ok(zombie.commit(scene).await?.committed == 1);
    let pause = async || {
        let began = put_to_sleep(case.clock, zombie).await?;
        drop(ahead);
        let rival = async {
            let mut rival = leader.db.begin().await?;
            if !case.rival {
                return anyhow::Ok((rival, None));
            }
            let seen = rival.lock(&keys).wait(clock::duration(LONGEST_HANDOFF)).await?;
            leader.judge_quietly(&format!("{case:?}"), began, Some(leader.clock.now()));
            Ok((rival, Some(seen)))
        };
        Ok::<_, anyhow::Error>(tokio::try_join!(rival, wake(leader, case.clock, zombie, began + CUT_LENGTH))?.0)
    };
    let (committed, (mut rival, seen)) = if case.moment == Moment::CommitDelayed {
        zombie.cut(Cut::Links { node: None, sends: Flow::Hold, hears: Flow::Hold }).await?;
        let pause_soon = async {
            clock::sleep(200 * MILLISECOND).await;
            pause().await
        };
        tokio::try_join!(go_on(), pause_soon)?
    } else {
        let rival = pause().await?;
        (go_on().await?, rival)
    };

    let in_time = matches!(case.moment, Moment::At(Step::CommitSent | Step::BeforeResolve));
    if committed && !in_time {
        leader.say(format!("a zombie committed: {case:?}"));
        leader.tally.lock().zombie_commits += 1;
    }
    let mut expected = committed.then_some(STAGED);
    if let Some(seen) = seen {
        if seen.iter().any(|value| value.as_deref() != expected) {
            leader.violation(format!("{case:?}: the rival did not see the outcome that the zombie was told"));
        }
        keys.iter().for_each(|key| rival.put(key, RIVAL));
        if rival.commit().await.is_err() {
            leader.violation(format!("{case:?}: the zombie cost its rival the rows"));
        }
        expected = Some(RIVAL);
    }
    clock::sleep(SECOND / 10).await;
    if leader.db.snapshot().await?.batch_get(&keys).await?.iter().any(|value| value.as_deref() != expected) {
        leader.violation(format!("{case:?}: the rows do not show the last commit"));
    }
    Ok(committed && in_time)
}

async fn put_to_sleep(clock: Timepiece, zombie: &Actor) -> Result<clock::Micros> {
    if !matches!(clock, Timepiece::True) {
        zombie.tell(Order::Clock(Drift::Freeze)).await?;
    }
    zombie.cut(Cut::Pause).await
}

async fn wake(leader: &Leader, clock: Timepiece, zombie: &Actor, moment: clock::Micros) -> Result<()> {
    leader.clock.sleep_until(moment).await;
    zombie.mend().await?;
    if let Timepiece::Jumping { millis } = clock {
        zombie.tell(Order::Clock(Drift::Jump { millis })).await?;
    }
    if !matches!(clock, Timepiece::True) {
        zombie.tell(Order::Clock(Drift::Resume)).await?;
    }
    Ok(())
}
