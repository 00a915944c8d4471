//! A sale night, scaled down, on nodes whose work takes time. It shows who is refused, and where the leaders go.
//!
//! Buyers come at a fixed rate whatever the cluster does, and no two want the same row. So only a node that falls behind
//! can refuse or delay one. Only a night in a [crowd](Night::crowd) has rivals, since their waits are part of what a large cluster does.

mod figures;
mod seeds;

pub use crate::world::{BusyHost, Sickness};
pub use figures::{Change, Figures};
pub use seeds::draw;

use crate::net::{Cut, Host};
use crate::time::{MS, Micros, Queue, SECOND};
use crate::trouble::Trouble;
use crate::world::{Fault, Happening, Setup, TxnIndex, Way, World};
use leasehold_coordinator::{Answer, Error, Op, Options};
use leasehold_node::Event;
use leasehold_proto::{Expect, Key, NodeId, Order, Value};
use rand::Rng;
use rustc_hash::FxHashMap;
use std::ops::Range;

/// Before the first buyer, for the first leaders.
const FOUNDING: Micros = 2 * SECOND;

/// After the last buyer has come, for all of them to end.
const CLOSING: Micros = 40 * SECOND;

#[derive(Clone, Debug)]
pub struct Night {
    /// Node `n` is in the zone `(n - 1) % zones`. The meta group's first leader is the last node.
    pub nodes: u64,
    pub zones: u64,
    pub shards: u32,
    pub coordinators: usize,
    /// Transactions a second, of the real night that it stands for.
    pub rate: u64,
    /// One transaction stands for so many.
    pub scale: u64,
    /// If it is not zero, the night stands for one with so many times the shards and coordinators.
    pub crowd: u64,
    pub secs: u64,
    /// So many percent of the buyers want seats of one show, and so of one shard.
    pub hot_percent: u32,
    /// Each with its milliseconds of the night.
    pub mishaps: Vec<(Range<u64>, Mishap)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mishap {
    Sick(NodeId, Sickness),
    /// Its nodes stand still.
    SilentZone(u64),
    /// Its nodes run on, and reach only each other.
    CutZone(u64),
    PowerOff(NodeId),
    Killed(NodeId),
    /// It is told that it will be stopped, and is not. So it transfers its groups, and leads none from then on.
    Retires(NodeId),
}

impl Night {
    /// Six nodes in three zones, at 30,000 a second and with no fault.
    pub fn calm() -> Night {
        let (hot_percent, mishaps) = Default::default();
        Night {
            nodes: 6,
            zones: 3,
            shards: 12,
            coordinators: 8,
            rate: 30_000,
            scale: 60,
            crowd: 0,
            secs: 18,
            hot_percent,
            mishaps,
        }
    }

    /// A short one with so many buyers that every step of a change of leader meets some.
    pub fn dense() -> Night {
        Night { rate: 20_000, scale: 4, secs: 3, ..Night::calm() }
    }

    /// Its groups leave it in second 2.
    pub fn with_retirement(mut self, node: NodeId) -> Night {
        self.mishaps.push((2_200..2_200, Mishap::Retires(node)));
        self
    }

    /// Twelve nodes with two shards each, whose threads would be 55% busy if their hosts took nothing.
    pub fn small_fleet() -> Night {
        Night { nodes: 12, shards: 24, rate: 72_000, scale: 120, secs: 40, ..Night::calm() }
    }

    /// One that stands for 360 shards on 180 nodes, with as many transactions for each pair of shards as at 300,000 a second.
    pub fn large_fleet() -> Night {
        Night { nodes: 9, shards: 18, coordinators: 20, rate: 72_000, scale: 90, crowd: 20, secs: 20, ..Night::calm() }
    }

    /// Eighteen nodes with two shards each, on hosts that take a tenth of their time. A zone is cut off from second 6 to 14.
    pub fn cut_fleet(seed: u64) -> Night {
        let mishaps = vec![(6_000..14_000, Mishap::CutZone(seed % 3))];
        Night { nodes: 18, shards: 36, rate: 81_000, scale: 180, secs: 24, mishaps, ..Night::calm() }
            .with_busy_hosts(seed, 10)
    }

    /// Every node is killed in second 4, and started 2 s later.
    pub fn with_restart(mut self) -> Night {
        self.mishaps.extend((1..=self.nodes).map(|node| (4_000..6_000, Mishap::Killed(node))));
        self
    }

    /// Its host takes most of its time, and starves its network too.
    pub fn with_swamped_node(mut self, node: NodeId) -> Night {
        let sicknesses = [Sickness::FullHost(70), Sickness::Lagging];
        self.mishaps.extend(sicknesses.map(|it| (0..self.secs * 1_000, Mishap::Sick(node, it))));
        self
    }

    /// Every node is on a [`BusyHost`].
    pub fn with_busy_hosts(mut self, seed: u64, usual: u64) -> Night {
        let sick = |node| Mishap::Sick(node, Sickness::Wandering(BusyHost { seed: 1_000 * seed + node, usual }));
        self.mishaps.extend((1..=self.nodes).map(|node| (0..self.secs * 1_000, sick(node))));
        self
    }

    /// From second 2, a node of the first zone runs for 6 ms in every 20.
    pub fn with_slow_node(mut self) -> Night {
        let sickness = Sickness::Rhythm { runs: 6 * MS, period: 20 * MS };
        self.mishaps.push((2_000..self.secs * 1_000, Mishap::Sick(4, sickness)));
        self
    }

    /// The zone that leads the meta group is silent from second 5 to 15.
    pub fn with_lost_zone(self) -> Night {
        self.with_zone_lost(5_000..15_000)
    }

    pub fn with_zone_lost(mut self, ms: Range<u64>) -> Night {
        self.mishaps.push((ms, Mishap::SilentZone((self.nodes - 1) % self.zones)));
        self
    }

    pub fn play(&self, seed: u64, trace: bool) -> Figures {
        let Night { nodes, zones, shards, crowd, .. } = *self;
        let (latency, sync) = ((50, 250), (200, 600));
        let mut setup =
            Setup { nodes, zones, shards, latency, sync, scale: Some(self.scale), crowd, ..Setup::default() };
        setup.tuning.broadcasts_per_sec /= crowd.max(1);
        let mut world = World::new(seed, setup.clone(), setup.map(), trace);
        while world.next(FOUNDING).is_some() {}
        world.note(format_args!("{self:?}"));
        // Queues make the network untimely.
        world.timeline.begin(Trouble::Noise, 0);
        (0..self.coordinators).for_each(|_| _ = world.add_app(SECOND, true));
        let (cues, open, figures) = Default::default();
        let mut play = Play { night: self, world, cues, open, figures };
        play.cues.push(FOUNDING, Cue::Arrive);
        for (span, mishap) in &self.mishaps {
            if let Mishap::Retires(node) = *mishap {
                play.cues.push(FOUNDING + span.start * MS, Cue::Retire(node));
            }
            for fault in self.faults(*mishap) {
                play.cues.push(FOUNDING + span.start * MS, Cue::Inflict(fault.clone()));
                play.cues.push(FOUNDING + span.end * MS, Cue::Relieve(fault));
            }
        }
        play.finish()
    }

    fn faults(&self, mishap: Mishap) -> Vec<Fault> {
        match mishap {
            Mishap::Sick(node, sickness) => vec![Fault::Sick(node, sickness)],
            Mishap::Retires(_) => Vec::new(),
            Mishap::PowerOff(node) => vec![Fault::Crash { node, power: true, damage: None }],
            Mishap::Killed(node) => vec![Fault::Crash { node, power: false, damage: None }],
            Mishap::CutZone(zone) => {
                let (inside, outside): (Vec<_>, Vec<_>) =
                    (1..=self.nodes).partition(|it| (it - 1) % self.zones == zone);
                let others = outside.into_iter().map(Host::Node).chain((0..self.coordinators).map(Host::App));
                let cut = |node| Fault::Cut {
                    host: Host::Node(node),
                    others: others.clone().collect(),
                    way: Way::Both,
                    cut: Cut::Hold,
                };
                inside.into_iter().map(cut).collect()
            }
            Mishap::SilentZone(zone) => (1..=self.nodes)
                .filter(|node| (node - 1) % self.zones == zone)
                .map(|node| Fault::Pause { host: Host::Node(node), suspend: false })
                .collect(),
        }
    }
}

enum Cue {
    Arrive,
    /// A buyer's card has been charged, or declined.
    Paid(TxnIndex),
    Inflict(Fault),
    Relieve(Fault),
    Retire(NodeId),
}

struct Buyer {
    began: Micros,
    /// Only a checkout has one.
    hold: Option<Micros>,
    writes: Vec<Key>,
}

struct Play<'a> {
    night: &'a Night,
    world: World,
    cues: Queue<Cue>,
    open: FxHashMap<TxnIndex, Buyer>,
    figures: Figures,
}

impl Play<'_> {
    fn finish(mut self) -> Figures {
        let closes = FOUNDING + self.night.secs * SECOND;
        for second in (FOUNDING..closes).step_by(SECOND as usize) {
            let busy = |world: &World| Vec::from_iter(world.nodes().map(|node| world.busy_time(node)));
            let before = busy(&self.world);
            self.run_until(second + SECOND);
            let shares = busy(&self.world).into_iter().zip(before).map(|(now, then)| now.saturating_sub(then) / 10_000);
            self.figures.busy_percent.push(shares.collect());
            let stolen = self.world.nodes().filter_map(|node| self.world.busy_host(node));
            self.figures.stolen_percent.push(stolen.map(|it| (100.0 * it.share(second + SECOND / 2)) as u64).collect());
            let leaders = Vec::from_iter(self.world.map.born().filter_map(|shard| self.world.leader(shard)));
            let led = self.world.nodes().map(|node| leaders.iter().filter(|&&it| it == node).count());
            self.figures.led.push(led.collect());
        }
        while !self.open.is_empty() && self.world.now < closes + CLOSING {
            self.run_until(self.world.now + 100 * MS);
        }
        self.figures.failed += self.open.len() as u64;
        self.world.judge();
        let World { findings, events, now, trace, .. } = self.world;
        let (simulated, trace) = (std::time::Duration::from_micros(now), trace.unwrap_or_default());
        Figures { report: crate::swarm::Report { findings, events, simulated, trace }, ..self.figures }
    }

    fn run_until(&mut self, limit: Micros) {
        loop {
            match self.world.next(limit.min(self.cues.next_at())) {
                Some(happening) => self.hear(happening),
                None => match self.cues.pop(limit) {
                    Some((_, Cue::Arrive)) => self.arrive(),
                    Some((_, Cue::Paid(txn))) => self.conclude(txn),
                    Some((_, Cue::Inflict(fault))) => self.world.inflict(&fault),
                    Some((_, Cue::Relieve(fault))) => self.world.relieve(&fault),
                    Some((_, Cue::Retire(node))) => self.world.transfer_leaders(node),
                    None => return,
                },
            }
        }
    }

    /// Of twenty, twelve are checkouts, five are payments and three are seat maps.
    fn arrive(&mut self) {
        let (Night { rate, scale, crowd, secs, hot_percent, .. }, world) = (self.night, &mut self.world);
        let gap = -(1.0 - world.rng.random::<f64>()).ln() * (SECOND * scale / rate) as f64;
        if world.now + (gap as Micros) < FOUNDING + secs * SECOND {
            self.cues.push(world.now + gap as Micros, Cue::Arrive);
        }
        let app = world.rng.random_range(world.apps());
        let txn = world.begin(app, Options::default());
        let show = if world.rng.random_ratio(*hot_percent, 100) { 0 } else { world.rng.random_range(1..10_000) };
        let seat = |offset| Key::from(format!("seat/{{{show}}}/{:08}", 4 * txn + offset));
        let row = |table| Key::from(format!("{table}/{txn}"));
        // A fleet has a merchant for every three transactions of a second, and some are busier than others.
        let merchants = (rate / scale / 3) as f64;
        let merchant =
            if *crowd == 0 { txn as u64 } else { (merchants * world.rng.random::<f64>().powf(1.0 / 0.6)) as u64 };
        let (locks, inserted, hold) = match world.rng.random_range(0..20) {
            0..12 => {
                let seats = (0..world.rng.random_range(1..=4)).map(seat);
                (
                    Vec::from_iter(seats.chain([row("account")])),
                    row("order"),
                    Some(world.rng.random_range(600..1_800) * MS),
                )
            }
            12..17 => (vec![row("account"), Key::from(format!("merchant/{merchant}"))], row("ledger"), None),
            _ => {
                self.open.insert(txn, Buyer { began: world.now, hold: None, writes: Vec::new() });
                return world
                    .submit(txn, Op::Scan { start: seat(0), end: Some(seat(4)), limit: 4, order: Order::default() });
            }
        };
        self.open.insert(txn, Buyer { began: world.now, hold, writes: [&locks[..], &[inserted]].concat() });
        let wait = if *crowd == 0 { 3 * SECOND } else { 20 * SECOND };
        world.submit(txn, Op::Lock { keys: locks.into_iter().map(|key| (key, Expect::Any)).collect(), wait });
    }

    /// A tenth of the checkouts are declined.
    fn conclude(&mut self, txn: TxnIndex) {
        let buyer = &self.open[&txn];
        if buyer.hold.is_some() && self.world.rng.random_ratio(1, 10) {
            return self.world.submit(txn, Op::Rollback);
        }
        buyer.writes.iter().for_each(|key| self.world.write(txn, key.clone(), Some(Value::from_static(b"sold"))));
        self.world.submit(txn, Op::Commit { wait: 3 * SECOND });
    }

    fn hear(&mut self, happening: Happening) {
        let now = self.world.now;
        match happening {
            Happening::Done(txn, Ok(Answer::Values(_))) => {
                self.cues.push(now + self.open[&txn].hold.unwrap_or(0), Cue::Paid(txn))
            }
            Happening::Done(txn, result) => {
                let Buyer { began, hold, .. } = self.open.remove(&txn).expect("it ends once");
                let second = (began - FOUNDING) / SECOND;
                self.figures.successes.extend(result.is_ok().then_some((now - FOUNDING) / SECOND));
                match (result, hold) {
                    (Ok(_), Some(hold)) => self.figures.checkouts.push((second, (now - began - hold) / MS)),
                    (Ok(_), None) => {}
                    (Err(Error::Overloaded { cause, .. }), _) => {
                        self.figures.refusals.push(second);
                        *self.figures.causes.entry(cause).or_default() += 1;
                    }
                    (Err(_), _) => self.figures.failed += 1,
                }
                self.world.end(txn);
            }
            Happening::Logged(to, Event::Leading { group, .. }) => {
                self.figures.changes.push(Change { ms: (now - FOUNDING) / MS, group, to })
            }
            _ => {}
        }
    }
}
