//! Decides when, and how many times, a message arrives.
//!
//! An undisturbed link behaves like TCP: each lane delivers everything once and in order. Noise and
//! cuts take those guarantees away, since a connection that is dropped and made again has none.

use crate::time::{MS, Micros};
use leasehold_proto::{NodeId, wire::Lane};
use rand::{Rng, rngs::SmallRng};
use rustc_hash::FxHashMap;
use std::fmt;

/// A process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Host {
    Node(NodeId),
    /// An application with its coordinator.
    App(usize),
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Host::Node(id) => write!(f, "n{id}"),
            Host::App(index) => write!(f, "c{index}"),
        }
    }
}

/// What may befall any message, as chances from 0 to 1.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Noise {
    pub lose: f64,
    /// The message is overtaken, by up to `delay`.
    pub hold: f64,
    /// A second copy arrives up to `delay` later.
    pub repeat: f64,
    pub delay: Micros,
    /// Copies are often long delayed, and those of calls are relayed to whoever leads by then.
    pub echoing: bool,
}

/// A message that is overtaken by no more than this has come in time.
const SLIGHT: Micros = 10 * MS;

impl Noise {
    /// Whether calls may be slow or fail while it lasts.
    pub fn excuses(&self) -> bool {
        self.lose > 0.0 || (self.hold + self.repeat > 0.0 && self.delay > SLIGHT)
    }
}

/// What a cut does to the messages that meet it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    Drop,
    /// They arrive when it heals, as TCP would deliver them.
    Hold,
}

/// Three zones that are far apart. Node `n` is in the zone `(n - 1) % 3`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Regions {
    /// Between the zones 0 and 1, 0 and 2, and 1 and 2.
    pub round_trips: [Micros; 3],
    /// Application `n` is in the zone at the place `n % 3`.
    pub apps: [u64; 3],
}

impl Regions {
    pub fn zone_of(&self, host: Host) -> u64 {
        match host {
            Host::Node(node) => (node - 1) % 3,
            Host::App(app) => self.apps[app % 3],
        }
    }

    pub fn farthest(&self) -> Micros {
        self.round_trips.into_iter().max().unwrap_or(0)
    }

    fn one_way(&self, from: Host, to: Host) -> Micros {
        let (from, to) = (self.zone_of(from), self.zone_of(to));
        if from == to { 0 } else { self.round_trips[(from + to - 1) as usize] / 2 }
    }
}

pub struct Net {
    pub regions: Regions,
    /// What these hosts send takes so much longer.
    pub delays: FxHashMap<Host, Micros>,
    /// So does what the first of each pair sends to the second.
    pub detours: FxHashMap<(Host, Host), Micros>,
    /// What these hosts are sent takes longer by a time between the two.
    pub jitters: FxHashMap<Host, (Micros, Micros)>,
    /// The least and the greatest one-way latency.
    pub latency: (Micros, Micros),
    pub noise: Noise,
    /// Cuts may overlap. The newest on a link decides.
    cuts: FxHashMap<(Host, Host), Vec<Cut>>,
    last_arrival: FxHashMap<(Host, Host, Lane), Micros>,
}

impl Net {
    pub fn new(latency: (Micros, Micros), regions: Regions) -> Net {
        let (delays, detours, jitters, noise, cuts, last_arrival) = Default::default();
        Net { regions, delays, detours, jitters, latency, noise, cuts, last_arrival }
    }

    /// The arrival times of a message that is sent now and of its copy, and whether either comes in time.
    pub fn arrivals(
        &mut self,
        rng: &mut SmallRng,
        now: Micros,
        link: (Host, Host, Lane),
    ) -> ([Option<Micros>; 2], bool) {
        let last = self.last_arrival.entry(link).or_default();
        let now = now + self.delays.get(&link.0).unwrap_or(&0) + self.regions.one_way(link.0, link.1);
        let now = now + self.detours.get(&(link.0, link.1)).unwrap_or(&0);
        let now = now + self.jitters.get(&link.1).map_or(0, |&(least, most)| rng.random_range(least..=most));
        *last = (now + rng.random_range(self.latency.0..=self.latency.1)).max(*last);
        let (due, noise) = (*last, self.noise);
        if noise == Noise::default() {
            return ([Some(due), None], true);
        }
        // Short delays are the likeliest to land inside a race, so every scale is as likely as another.
        let late = |rng: &mut SmallRng| due + (rng.random_range(0..=noise.delay) >> rng.random_range(0..8));
        let first = if rng.random_bool(noise.hold) { late(rng) } else { due };
        let echo = |rng: &mut SmallRng| if noise.echoing { due + rng.random_range(0..=noise.delay) } else { late(rng) };
        let copy = rng.random_bool(noise.repeat).then(|| echo(rng));
        let arrivals = [(!rng.random_bool(noise.lose)).then_some(first), copy];
        (arrivals, arrivals.iter().flatten().any(|&at| at <= due + SLIGHT))
    }

    pub fn cut(&mut self, from: Host, to: Host, cut: Cut) {
        self.cuts.entry((from, to)).or_default().push(cut);
    }

    /// Undoes one cut of the link.
    pub fn heal(&mut self, from: Host, to: Host) {
        if let Some(cuts) = self.cuts.get_mut(&(from, to)) {
            cuts.pop();
        }
    }

    pub fn cut_on(&self, from: Host, to: Host) -> Option<Cut> {
        self.cuts.get(&(from, to))?.last().copied()
    }
}
