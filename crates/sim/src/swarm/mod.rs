//! One seed's run: a drawn load under drawn faults, then calm, then the checks.

mod finale;
mod load;
mod mix;
mod nemesis;
mod operator;
mod plan;

pub use mix::Shape;

use crate::check::{Findings, HANDOFF, Promise};
use crate::time::{MS, Micros, Queue, SECOND};
use crate::trouble::Trouble;
use crate::world::{Fault, Happening, TxnIndex, World};
use leasehold_coordinator::{Answer, Error};
use leasehold_proto::NodeId;
use mix::Mix;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustc_hash::FxHashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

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
    NodeFault,
    AppFault,
    Noise,
    Operate,
    /// Ends a node that has been handing over.
    Terminate(NodeId, Micros),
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
    gossip: plan::Gossip,
    /// Those in force.
    faults: Vec<Option<Fault>>,
    /// Strikes the next transaction that reaches a drawn step of the protocol.
    ambush: Option<nemesis::AppFault>,
    /// No new fault or transaction begins.
    calm: bool,
    audit_answer: Option<Result<Answer, Error>>,
}

pub fn run(seed: u64, shape: Shape, trace: bool) -> Report {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mix = Mix::draw(&mut rng, shape);
    let mut run = Run {
        world: World::new(rng.random(), mix.setup.clone(), mix.setup.map(), trace),
        mix,
        cues: Queue::default(),
        parked: Vec::new(),
        workers: Vec::new(),
        owners: FxHashMap::default(),
        gossip: plan::Gossip::default(),
        faults: Vec::new(),
        ambush: None,
        calm: false,
        audit_answer: None,
    };
    if let Err(panic) = catch_unwind(AssertUnwindSafe(|| run.play())) {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        run.world.findings.broken(Promise::NoPanic, message.unwrap_or_default().to_owned());
    }
    let World { findings, events, now, trace, .. } = run.world;
    Report { findings, events, simulated: std::time::Duration::from_micros(now), trace: trace.unwrap_or_default() }
}

impl Run {
    fn play(&mut self) {
        self.world.note(format_args!("{:?}", self.mix));
        if let Err(evidence) = self.await_whole() {
            return self.world.findings.broken(Promise::Recovery, evidence);
        }
        (0..self.mix.spares).for_each(|_| _ = self.world.add_machine());
        (0..self.mix.apps).for_each(|_| self.add_app());
        let Mix { node_faults, app_faults, noisy, operated, .. } = &self.mix;
        let tracks = [
            (!node_faults.is_empty(), Cue::NodeFault),
            (!app_faults.is_empty(), Cue::AppFault),
            (*noisy, Cue::Noise),
            (*operated, Cue::Operate),
        ];
        for (_, cue) in tracks.into_iter().filter(|track| track.0) {
            self.cues.push(self.world.now + self.world.rng.random_range(0..2 * SECOND), cue);
        }
        self.run_until(self.world.now + self.mix.length);
        self.finale();
        self.world.judge();
    }

    fn run_until(&mut self, limit: Micros) {
        loop {
            self.plan_inspections();
            match self.world.next(limit.min(self.cues.next_at())) {
                Some(Happening::Done(txn, result)) => self.answered(txn, result),
                Some(Happening::Stopped(txn)) => self.stopped(txn),
                Some(Happening::Decided(..)) => {}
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
            Cue::Relieve(fault) => self.relieve(fault),
            Cue::Inspect => self.world.inspect(),
            Cue::Terminate(node, lasting) => self.terminate(node, lasting),
            _ if self.calm => {}
            Cue::NodeFault => self.node_fault(),
            Cue::AppFault => self.app_fault(),
            Cue::Noise => self.noise(),
            Cue::Operate => self.operate(),
        }
    }

    /// Looks at the locks at the very moment that P4 names, and again in case a leader was missing.
    fn plan_inspections(&mut self) {
        for (trouble, from) in self.world.timeline.onsets.drain(..) {
            let (due, again) = match trouble {
                Trouble::Silent(_) => (from + Micros::from(self.mix.lease_ms) * MS + HANDOFF, true),
                Trouble::Node(_) => (from + SECOND + 1, false),
                _ => continue,
            };
            self.cues.push(due.max(self.world.now), Cue::Inspect);
            if again {
                self.cues.push(due.max(self.world.now) + SECOND, Cue::Inspect);
            }
        }
    }
}
