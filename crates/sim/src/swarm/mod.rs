//! One seed's run: a drawn load under drawn faults, then calm, then the checks.

mod absences;
mod baskets;
mod finale;
mod full_disks;
mod full_hosts;
mod gateway;
mod lists;
mod load;
mod mix;
mod nemesis;
mod operator;
mod plan;
mod regions;
mod relapse;
mod retries;
mod returns;
mod rot;
mod shows;
mod splits;
mod upgrades;

pub use mix::Shape;

use crate::check::{ELECTION, Findings, HANDOFF, Promise, TRANSFER, last_look};
use crate::time::{MS, Micros, Queue, SECOND};
use crate::trouble::Trouble;
use crate::world::{Fault, Habits, Happening, TxnIndex, Upgrade, World};
use leasehold_coordinator::{Answer, Error, FEED_PAUSE, Op, Options};
use leasehold_node::Event;
use leasehold_proto::{Command, GroupId, Key, META, NodeId, Request, Timestamp, format, prefix_end, restore};
use mix::Mix;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};

#[derive(Default)]
pub struct Report {
    pub findings: Findings,
    pub events: u64,
    pub simulated: std::time::Duration,
    /// Empty unless it was asked for.
    pub trace: String,
}

enum Cue {
    Work {
        worker: usize,
        turn: u64,
    },
    Thaw(TxnIndex),
    /// A gateway asks for a sign of life.
    Ping(TxnIndex),
    /// Strikes a gateway whose application is silent already.
    GatewayFault(usize),
    NodeFault,
    Rot,
    FillDisks,
    FillHosts,
    LoseZone,
    LeadFrom,
    Absence(Option<GroupId>),
    Rejoined(absences::PowerCut),
    AppFault,
    Noise,
    Operate,
    Split,
    Upgrade,
    /// A child has been born, and one of its nodes may fail.
    AfterBirth(GroupId),
    /// A fault that was drawn earlier, and for how long.
    Strike(Fault, Micros),
    /// A node's machine shuts down, and is off for so long.
    ShutDown(NodeId, Micros),
    /// The same, with time for all its receipts. It loses its marker or not.
    Stop(NodeId, bool, Micros),
    Relieve(usize),
    Inspect,
}

struct Run {
    world: World,
    mix: Mix,
    cues: Queue<Cue>,
    /// Cues for paused applications.
    parked: Vec<Cue>,
    workers: Vec<load::Worker>,
    owners: FxHashMap<TxnIndex, usize>,
    /// The coordinators that run their transactions on behalf of a remote application.
    gateways: BTreeSet<usize>,
    gossip: plan::Gossip,
    /// Those in force.
    faults: Vec<Option<Fault>>,
    /// How many have been drawn, and have yet to strike.
    pending: usize,
    /// The second of two nodes whose disks are bad.
    mislaid: Option<NodeId>,
    /// Strikes the next transaction that reaches a drawn step of the protocol.
    ambush: Option<nemesis::AppFault>,
    /// No new fault or transaction begins.
    calm: bool,
    audit_answer: Option<Result<Answer, Error>>,
}

pub fn run(seed: u64, shape: Shape, trace: bool) -> Report {
    if shape == Shape::Straggling {
        let played = catch_unwind(|| crate::night::draw(seed).judge(seed, trace));
        return played.unwrap_or_else(|panic| {
            let mut report = Report::default();
            note_panic(&mut report.findings, panic);
            report
        });
    }
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut mix = Mix::draw(&mut rng, shape);
    let world = World::new(rng.random(), mix.setup.clone(), mix.setup.map(), trace);
    if shape != Shape::Returning {
        mix.add_splits(&mut rng);
    }
    let mut run = Run {
        world,
        mix,
        cues: Queue::default(),
        parked: Vec::new(),
        workers: Vec::new(),
        owners: FxHashMap::default(),
        gateways: BTreeSet::new(),
        gossip: plan::Gossip::default(),
        faults: Vec::new(),
        pending: 0,
        mislaid: None,
        ambush: None,
        calm: false,
        audit_answer: None,
    };
    if shape == Shape::Slow {
        run.world.timeline.begin(Trouble::Noise, 0);
    }
    if run.mix.setup.sync.1 > 100 * MS {
        run.world.timeline.begin(Trouble::SlowDisks, 0);
    }
    if let Err(panic) = catch_unwind(AssertUnwindSafe(|| run.play(shape))) {
        note_panic(&mut run.world.findings, panic);
    }
    let World { findings, events, now, trace, .. } = run.world;
    Report { findings, events, simulated: std::time::Duration::from_micros(now), trace: trace.unwrap_or_default() }
}

fn note_panic(findings: &mut Findings, panic: Box<dyn std::any::Any + Send>) {
    let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    findings.broken(Promise::NoPanic, message.unwrap_or_default().to_owned());
}

impl Run {
    fn play(&mut self, shape: Shape) {
        self.world.note(format_args!("{:?}", self.mix));
        if let Err(evidence) = self.await_whole() {
            return self.world.findings.broken(Promise::Recovery, evidence);
        }
        (0..self.mix.spares).for_each(|_| _ = self.world.add_machine());
        self.subscribe();
        (0..self.mix.apps).for_each(|_| self.add_app());
        let Mix { node_faults, app_faults, noisy, operated, .. } = &self.mix;
        let tracks = [
            (!node_faults.is_empty(), Cue::NodeFault),
            (!app_faults.is_empty(), Cue::AppFault),
            (*noisy, Cue::Noise),
            (*operated, Cue::Operate),
            (node_faults.contains(&nemesis::NodeFault::Rot), Cue::Rot),
            (self.mix.split_gap.is_some(), Cue::Split),
            (shape == Shape::Filling || self.mix.publishing && self.world.rng.random_ratio(1, 4), Cue::FillDisks),
            (shape == Shape::Stealing, Cue::FillHosts),
            (self.mix.setup.upgrade != Upgrade::None, Cue::Upgrade),
            (shape == Shape::Rebooting, Cue::Absence(None)),
            (shape == Shape::Regions, Cue::LoseZone),
            (shape == Shape::Regions, Cue::LeadFrom),
        ];
        for (_, cue) in tracks.into_iter().filter(|track| track.0) {
            self.cues.push(self.world.now + self.world.rng.random_range(0..2 * SECOND), cue);
        }
        if self.mix.selling || shape == Shape::Publishing && self.world.rng.random() {
            self.lose_verdicts();
        }
        if shape == Shape::Returning
            && let Err(evidence) = self.give_up_two_disks_and_bring_them_back()
        {
            return self.world.findings.broken(Promise::Recovery, evidence);
        }
        self.run_until(self.world.now + self.mix.length);
        self.world.stop_catching();
        self.finale();
    }

    /// A third of the runs, and all that publish, have consumers of the change feed, which share one range among them. Half of those clusters
    /// are old: timestamps are past 2^53, and history is being collected.
    fn subscribe(&mut self) {
        let rng = &mut self.world.rng;
        if !rng.random_ratio(1, 3) && !self.mix.publishing {
            return;
        }
        let key = self.mix.keys[rng.random_range(0..self.mix.keys.len())].clone();
        let tagged = key.slice(..key.iter().position(|&byte| byte == b'}').map_or(0, |at| at + 1));
        let range = match rng.random_range(0..4) {
            0 => (key, None),
            1 => (tagged.clone(), prefix_end(&tagged)),
            _ => (Key::new(), None),
        };
        let parts = rng.random_range(1..=self.world.map.shards.len().min(2));
        let pause = [FEED_PAUSE, 300 * MS, 2 * SECOND][rng.random_range(0..3)];
        // The smallest pages take a round trip for each item of the change log, which a distant consumer has no time for.
        let least = if self.mix.setup.latency.1 > 10 * MS || self.mix.setup.zones > 0 { 2_000 } else { 1 };
        let page = mix::pick(rng, &[1, 200, 2_000, 20_000, usize::MAX]).max(least);
        let name = rng.random::<bool>().then(|| "outbox".to_owned());
        let after = if rng.random() { self.age() } else { Timestamp::NONE };
        let restless_until = self.world.now + self.mix.length;
        for index in 0..parts {
            let (range, name) = (range.clone(), name.clone());
            self.world
                .subscribe(Habits { range, part: (index, parts), name, app: None, pause, page, restless_until }, after);
        }
    }

    /// Returns a new timestamp.
    fn age(&mut self) -> Timestamp {
        let app = self.world.add_app(SECOND, true);
        let ask = |run: &mut Run, op: Op| loop {
            let txn = run.world.begin(app, Options::default());
            run.world.submit(txn, op.clone());
            while run.audit_answer.is_none() {
                run.run_until(run.world.now + 10 * MS);
            }
            run.world.end(txn);
            if let Some(Ok(answer)) = run.audit_answer.take() {
                return answer;
            }
        };
        // A restore leaps much further, and changes the map.
        let (last, is_restored) = (Timestamp(1 << 53), self.mix.keys.len() % 2 == 1);
        let restore = Command::Restored(format::New(restore::ForeignBackup { last, is_whole: false }));
        let request = if is_restored { Request::Command(restore.into()) } else { Request::SkipPast(last) };
        ask(self, Op::Raw { group: META, layout: 0, request });
        self.run_until(self.world.now + 9 * SECOND);
        let Answer::Timestamp(now) = ask(self, Op::StartTs) else { unreachable!("it asked for one") };
        self.world.kill_app(app, true);
        now
    }

    fn run_until(&mut self, limit: Micros) {
        loop {
            self.plan_inspections();
            match self.world.next(limit.min(self.cues.next_at())) {
                Some(Happening::Done(txn, result)) => self.answered(txn, result),
                Some(Happening::Stopped(txn)) => self.stopped(txn),
                Some(Happening::Logged(_, Event::Born { group })) => self.born(group),
                Some(Happening::Logged(_, Event::Map { .. })) => self.pass_on_new_name(),
                Some(Happening::Decided(..) | Happening::Logged(..) | Happening::Fed(..)) => {}
                None => match self.cues.pop(limit) {
                    Some((_, cue)) => self.follow(cue),
                    None => return,
                },
            }
        }
    }

    fn follow(&mut self, cue: Cue) {
        match cue {
            Cue::Work { worker, turn } => self.work(worker, turn),
            Cue::Thaw(txn) => self.thaw(txn),
            Cue::Ping(txn) => self.ping(txn),
            Cue::Relieve(fault) => self.relieve(fault),
            Cue::Inspect => self.world.inspect(),
            Cue::Strike(fault, lasting) => self.strike_if_possible(fault, lasting),
            Cue::ShutDown(node, lasting) => self.shut_down(node, lasting),
            Cue::Stop(node, power, lasting) => self.stop(node, power, lasting),
            Cue::Rejoined(cut) => self.check_rejoined(cut),
            _ if self.calm => {}
            Cue::Absence(last) => self.absence(last),
            Cue::NodeFault => self.node_fault(),
            Cue::Rot => self.rot(),
            Cue::FillDisks => self.fill_disks(),
            Cue::FillHosts => self.fill_hosts(),
            Cue::LoseZone => self.lose_zone(),
            Cue::LeadFrom => self.change_lead_zones(),
            Cue::AppFault => self.app_fault(),
            Cue::GatewayFault(app) => self.gateway_fault(app),
            Cue::Noise => self.noise(),
            Cue::Operate => self.operate(),
            Cue::Upgrade => self.upgrade(),
            Cue::Split => self.split(),
            Cue::AfterBirth(child) => self.fault_in(child),
        }
    }

    /// Looks at the locks up to the very moment that P4 names and after it, and for a leader after each failure.
    fn plan_inspections(&mut self) {
        for (trouble, from) in self.world.timeline.onsets.drain(..) {
            let moments = match trouble {
                Trouble::Silent(app) => {
                    let open = self.world.history.txns.iter().filter(|txn| txn.app == app && txn.ended.is_none());
                    let leases: BTreeSet<_> = open.map(|txn| txn.lease_ms).chain([self.mix.lease_ms]).collect();
                    let ends = leases.into_iter().map(|lease_ms| from + Micros::from(lease_ms) * MS);
                    let after = [
                        HANDOFF / 2,
                        HANDOFF * 3 / 4,
                        HANDOFF - last_look(&self.world.history),
                        HANDOFF,
                        HANDOFF + SECOND,
                    ];
                    ends.flat_map(|end| after.map(|after| end + after)).collect()
                }
                Trouble::Node(_) | Trouble::LostWork(..) => vec![from + ELECTION - TRANSFER, from + SECOND + 1],
                _ => continue,
            };
            moments.into_iter().for_each(|at| self.cues.push(at.max(self.world.now), Cue::Inspect));
        }
    }
}
