//! The sale night's coordinators, and the cuts made on them.
//!
//! Just before its cut a coordinator locks two marked rows on different shards, which starts a fresh
//! lease. The leader queues behind them to time the handoff. If the coordinator comes back, it tries to
//! commit them.

use super::{sale_night, seconds};
use crate::clock::{Micros, SECOND, in_ms, in_secs};
use crate::leader::{Actor, CUT_LENGTH, Handoff, Leader};
use crate::messages::{Cut, Job, Order, Steering, Until, Window};
use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join_all};
use parking_lot::Mutex;
use serde_json::json;

const EVERY: Micros = 10 * SECOND;
const TURNS: [Cut; 3] = [Cut::Kill, Cut::OFF, Cut::Pause];

#[derive(Clone, Debug, clap::Args)]
#[group(id = "cuts")]
pub struct Args {
    /// Leave out the cut that is made every 10 s
    #[arg(long)]
    no_cuts: bool,
    /// Cut a tenth of the coordinators off for 13 s, this many seconds into the measurement
    #[arg(long, value_name = "SECS")]
    cut_tenth_at: Option<u32>,
    /// Pause another tenth for 13 s, this many seconds into the measurement
    #[arg(long, value_name = "SECS")]
    pause_tenth_at: Option<u32>,
}

impl Args {
    /// Each kind of cut has its own places, so only those that will be cut off pay for a proxy.
    fn schedule(&self, coordinators: usize, length: Micros) -> Vec<(Micros, usize, Cut)> {
        let moments = (0..).map(|turn| EVERY / 2 + turn * EVERY).take_while(|&at| at < length && !self.no_cuts);
        let mut schedule: Vec<_> =
            moments.zip((0..TURNS.len()).cycle()).map(|(at, turn)| (at, turn, TURNS[turn])).collect();
        let mut others = TURNS.len()..coordinators;
        for (at, cut) in [(self.cut_tenth_at, Cut::OFF), (self.pause_tenth_at, Cut::Pause)] {
            let Some(at) = at else { continue };
            schedule.extend(others.by_ref().take(coordinators.div_ceil(10)).map(|place| (seconds(at), place, cut)));
        }
        schedule
    }

    pub fn is_cut_off(&self, place: usize, coordinators: u32) -> bool {
        let one_round = self.schedule(coordinators as usize, EVERY * TURNS.len() as Micros);
        one_round.into_iter().any(|(_, other, cut)| other == place && cut == Cut::OFF)
    }
}

struct Place {
    actor: Actor,
    cut: bool,
}

pub struct Fleet<'a> {
    leader: &'a Leader,
    args: &'a sale_night::Args,
    accounts: u64,
    window: Window,
    places: Mutex<Vec<Place>>,
    /// Held for a place during its cut, which an outage can prolong until its next is due.
    turns: Vec<tokio::sync::Mutex<()>>,
    killed: Mutex<Vec<Actor>>,
    /// Its rate is that of all coordinators together.
    steering: Mutex<Steering>,
}

impl<'a> Fleet<'a> {
    pub async fn start(
        leader: &'a Leader,
        actors: Vec<Actor>,
        args: &'a sale_night::Args,
        accounts: u64,
        window: Window,
    ) -> Result<Fleet<'a>> {
        let places = Mutex::new(actors.iter().map(|actor| Place { actor: actor.clone(), cut: false }).collect());
        let turns = actors.iter().map(|_| Default::default()).collect();
        let fleet = Fleet {
            leader,
            args,
            accounts,
            window,
            places,
            turns,
            killed: Mutex::default(),
            steering: Mutex::default(),
        };
        fleet.change(|steering| *steering = args.steering());
        try_join_all(actors.iter().enumerate().map(|(place, actor)| actor.tell(fleet.opening_order(place)))).await?;
        Ok(fleet)
    }

    fn opening_order(&self, place: usize) -> Order {
        let hot_buyers = (place as u32..self.args.hot_buyers).step_by(self.args.coordinators as usize).count() as u32;
        Order::Start(Job::SaleNight { rate: self.args.rate.into(), accounts: self.accounts, hot_buyers }, self.window)
    }

    pub fn running(&self) -> Vec<Actor> {
        self.places.lock().iter().filter(|place| !place.cut).map(|place| place.actor.clone()).collect()
    }

    pub fn every_life(&self) -> Vec<Actor> {
        [self.running(), self.killed.lock().clone()].concat()
    }

    pub fn change(&self, change: impl FnOnce(&mut Steering)) {
        change(&mut self.steering.lock());
        self.steer();
    }

    /// Shares the arrivals among those that are not cut.
    fn steer(&self) {
        let running = self.running();
        let rate = self.steering.lock().rate;
        let order = self.next_steering(rate / running.len() as f64);
        // One may be cut meanwhile, so nobody waits. One that died unasked is noticed when it is told to finish.
        tokio::spawn(async move { join_all(running.iter().map(|actor| actor.tell(order.clone()))).await });
    }

    fn next_steering(&self, rate: f64) -> Order {
        let mut steering = self.steering.lock();
        steering.version += 1;
        Order::Steer(Steering { rate, ..*steering })
    }

    pub async fn cut_in_turn(&self) -> Result<()> {
        let schedule = self.args.cuts.schedule(self.args.coordinators as usize, self.window.to - self.window.from);
        let freed = try_join_all(schedule.iter().map(|&(at, place, cut)| self.cut(at, place, cut))).await?;
        let cuts = schedule.iter().zip(&freed).map(|(&(at, ..), (cut, Handoff { began, took, late }))| {
            json!({
                "second": in_secs(at),
                "made_at_second": in_secs(began - self.window.from),
                "cut": cut.name(),
                "freed_after_ms": in_ms(*took),
                "late": late,
            })
        });
        self.leader.set("cuts", cuts.collect::<Vec<_>>());
        self.leader.set("cut_to_grant_max_ms", freed.into_iter().map(|(_, handoff)| handoff.took).max().map(in_ms));
        Ok(())
    }

    /// Gives the cut that was made, and how its rows changed hands.
    async fn cut(&self, at: Micros, place: usize, cut: Cut) -> Result<(Cut, Handoff)> {
        let leader = self.leader;
        leader.clock.sleep_until(self.window.from + at).await;
        let _turn = self.turns[place].lock().await;
        let (scene, actor) = (leader.new_scene(), self.places.lock()[place].actor.clone());
        let rows = [scene, scene + 1].map(|shard| leader.row_on(scene, shard % leader.shards()));
        let holders = actor.stage(scene, vec![rows.map(|row| vec![row]).to_vec()], Until::Holding).await?;
        let holder = *holders.first().context("a transaction with locks has no identity")?;
        self.places.lock()[place].cut = true;
        self.steer();
        actor.tell(self.next_steering(0.0)).await?;
        actor.tell(Order::Brace).await?;
        let (began, cut) = actor.cut_or_kill(cut).await?;

        let keys = rows.map(|row| leader.run.prop(scene, row));
        let what = format!("coordinator {place} was {}", cut.name());
        leader.say(&what);
        let handoff = leader.trace_handoff(&what, holder, &keys, began);
        let (handoff, ()) = tokio::try_join!(handoff, self.bring_back(place, &actor, cut, scene, began))?;
        Ok((cut, handoff))
    }

    async fn bring_back(&self, place: usize, actor: &Actor, cut: Cut, scene: u32, began: Micros) -> Result<()> {
        if cut == Cut::Kill {
            self.killed.lock().push(actor.clone());
            let successor = self.leader.spawn(place, self.args.cuts.is_cut_off(place, self.args.coordinators)).await?;
            successor.tell(self.next_steering(0.0)).await?;
            successor.tell(self.opening_order(place)).await?;
            self.places.lock()[place].actor = successor;
        } else {
            self.leader.clock.sleep_until(began + CUT_LENGTH).await;
            actor.mend().await?;
            let zombies = actor.commit(scene).await?.committed;
            self.leader.tally.lock().zombie_commits += zombies;
            actor.tell(self.next_steering(0.0)).await?;
            actor.tell(Order::Recover).await?;
        }
        self.places.lock()[place].cut = false;
        self.steer();
        Ok(())
    }
}
