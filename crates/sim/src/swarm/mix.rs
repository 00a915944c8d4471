//! Draws one seed's cluster, load and faults.
//!
//! Each seed leaves out about half of the kinds of work and of fault. A run that does a few things
//! often reaches states that one with a little of everything never stays in.

use super::nemesis::{AppFault, NodeFault};
use super::plan::Kind;
use super::shows::{self, KEYS_OF_A_SHOW, ON_SALE};
use crate::net;
use crate::time::{MS, Micros, SECOND};
use crate::world::{Setup, Upgrade};
use leasehold_node::Tuning;
use leasehold_proto::{DEFAULT_HISTORY_MS, Key};
use rand::seq::IndexedRandom;
use rand::{Rng, rngs::SmallRng};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Shape {
    /// A few nodes, shards and coordinators, on a few keys.
    Small,
    /// The same, with faults that always overlap and come three times as often, and long holds.
    Stormy,
    /// A small cluster on a slow network, slow disks or both. Calls may be slow or fail there.
    Slow,
    /// Leaders change all the time, while copies of half of all messages arrive up to 3 s late.
    Echoing,
    /// Half of the faults of nodes are a slow processor, disk or network, a congested link, or the loss of large packets.
    Sick,
    /// A small, stormy or echoing run in which most rows hold numbers and most transactions add to them or take from them.
    Counting,
    /// Shards split during a small, stormy, echoing or counting run, and faults strike as their children are born.
    Splitting,
    /// Disks fill during a small, stormy, counting or splitting run.
    Filling,
    /// Hosts take much of their machines' time during a longer small, sick, counting or splitting run.
    Stealing,
    /// Machines lose power or stop while a peer is away. In half of the runs, no other fault strikes the nodes.
    Rebooting,
    /// Two disks are given up by an unsafe recovery, and come back together. No other fault strikes the nodes.
    Returning,
    /// A small, stormy, echoing, counting or splitting run that also has reverse scans, named snapshots,
    /// rows with a ttl, packed rows and serializable transactions.
    Listing,
    /// A small, stormy, echoing, counting, splitting or filling run in which many commits have packed rows.
    Loading,
    /// A listing run with counters and changing baskets, on keys that are new every half second. Shards miss many verdicts.
    Selling,
    /// Baskets publish rows during a small, stormy, echoing, counting, splitting, listing or upgrading run. Shards may miss
    /// many verdicts, and disks may fill.
    Publishing,
    /// A selling run in which holds shrink and grow their reservations, while rivals take and ask what is available.
    Resizing,
    /// A small or stormy run whose nodes spare messages as hundreds would.
    Sparing,
    /// Nodes change between two builds during a small, stormy, echoing or splitting run, and then the cluster is finalized.
    Upgrading,
    /// A sale night on nodes whose work takes time: some are slow, a zone is lost, or a show is hot. It judges refusals and
    /// changes of leader too.
    Straggling,
    /// A small, stormy, sick, counting, splitting or sparing run over three distant zones. Whole zones are cut off, crash and return,
    /// and the operator changes which should lead.
    Regions,
    /// 400 coordinators, and 60 shards of three replicas, each replica on its own node.
    Customer,
}

#[derive(Clone, Debug)]
pub struct Mix {
    pub setup: Setup,
    /// How long the load and the faults last.
    pub length: Micros,
    pub apps: usize,
    pub workers_per_app: usize,
    pub keys: Vec<Key>,
    pub kinds: Vec<Kind>,
    pub counting: bool,
    /// Every other transaction commits its last writes as packed rows.
    pub loads: bool,
    pub listing: bool,
    pub selling: bool,
    pub publishing: bool,
    pub lease_ms: u32,
    /// The longest pause between a worker's transactions.
    pub think: Micros,
    /// The chance that a hold outlasts the lease.
    pub long_hold: f64,
    /// The chance that a value is large enough to split messages.
    pub large_value: f64,
    /// Coordinators' clocks run at the wrong speed.
    pub skew: bool,
    pub node_faults: Vec<NodeFault>,
    /// Faults strike nodes whatever state the others are in. If not, shards keep their majority.
    pub overlapping: bool,
    /// The longest time between two faults of nodes, and of coordinators.
    pub node_gap: Micros,
    pub app_gap: Micros,
    pub app_faults: Vec<AppFault>,
    pub noisy: bool,
    /// Its noise is always late copies.
    pub echoing: bool,
    /// Nodes are added, drained and removed, and dead ones are replaced.
    pub operated: bool,
    pub spares: usize,
    /// The longest time between two attempts to split a shard, if there are any.
    pub split_gap: Option<Micros>,
}

pub fn pick<T: Clone>(rng: &mut SmallRng, choices: &[T]) -> T {
    choices.choose(rng).expect("something to choose from").clone()
}

/// About half of `all`, and at least one.
fn some<T: Clone>(rng: &mut SmallRng, all: &[T]) -> Vec<T> {
    let first = pick(rng, all);
    all.iter().filter(|_| rng.random()).cloned().chain([first]).collect()
}

fn keys(count: usize, tags: usize) -> Vec<Key> {
    let name = |n: usize| if n.is_multiple_of(2) { format!("k{n}") } else { format!("s/{{{}}}/{n}", n / 2 % tags) };
    (0..count).map(|n| name(n).into()).collect()
}

impl Mix {
    pub fn draw(rng: &mut SmallRng, shape: Shape) -> Mix {
        let small = Mix::small(rng);
        match shape {
            Shape::Small => small,
            Shape::Straggling => unreachable!("it is a night, and has no mix"),
            Shape::Stormy => Mix {
                node_faults: some(rng, &NodeFault::ALL),
                app_faults: some(rng, &AppFault::ALL),
                overlapping: true,
                node_gap: small.node_gap / 3,
                app_gap: small.app_gap / 3,
                kinds: [&small.kinds[..], &[Kind::Browsing]].concat(),
                long_hold: 0.15,
                ..small
            },
            Shape::Slow => {
                let (far, sluggish) = (pick(rng, &[(10 * MS, 15 * MS), (30 * MS, 50 * MS)]), (20 * MS, 200 * MS));
                let Setup { latency, sync, .. } = small.setup;
                let (latency, sync) = pick(rng, &[(far, sync), (latency, sluggish), (far, sluggish)]);
                Mix { setup: Setup { latency, sync, ..small.setup }, ..small }
            }
            Shape::Echoing => Mix {
                node_faults: vec![NodeFault::Terminate, NodeFault::Depose, NodeFault::Pause, NodeFault::Terminate],
                overlapping: true,
                node_gap: pick(rng, &[SECOND, 3 * SECOND]),
                long_hold: 0.15,
                large_value: 0.0,
                noisy: true,
                echoing: true,
                kinds: [&small.kinds[..], &[Kind::Browsing, Kind::Browsing, Kind::Erratic, Kind::Blind]].concat(),
                ..small
            },
            Shape::Sick => {
                let sick = vec![NodeFault::Sick; small.node_faults.len().max(1)];
                Mix { node_faults: [sick, small.node_faults.clone()].concat(), ..small }
            }
            Shape::Sparing => {
                let shape = pick(rng, &[Shape::Small, Shape::Stormy]);
                let base = std::iter::repeat_with(|| Mix::draw(rng, shape))
                    .find(|it| it.setup.nodes > 3 && it.setup.shards > 1);
                let mut mix = base.expect("there is no end of draws");
                (mix.setup.tuning.mesh_nodes, mix.setup.tuning.oracle_askers) = (0, 2);
                mix
            }
            Shape::Filling => {
                let base = pick(rng, &[Shape::Small, Shape::Small, Shape::Stormy, Shape::Counting, Shape::Splitting]);
                Mix::draw(rng, base)
            }
            Shape::Stealing => {
                let base = pick(rng, &[Shape::Small, Shape::Sick, Shape::Counting, Shape::Splitting]);
                let base = Mix::draw(rng, base);
                Mix { length: base.length + 12 * SECOND, ..base }
            }
            Shape::Rebooting => {
                let base = pick(rng, &[Shape::Small, Shape::Small, Shape::Stormy, Shape::Splitting]);
                let base = Mix { overlapping: true, ..Mix::draw(rng, base) };
                if rng.random() { base } else { Mix { node_faults: Vec::new(), noisy: false, ..base } }
            }
            Shape::Returning => {
                let base = pick(rng, &[Shape::Small, Shape::Small, Shape::Counting]);
                let mut base = Mix::draw(rng, base);
                base.setup.tuning.dead_after_ms = 300_000;
                // A coordinator that sleeps through a recovery cannot know of it.
                let app_faults = vec![AppFault::Kill, AppFault::Reset];
                Mix { node_faults: Vec::new(), app_faults, noisy: false, operated: false, spares: 0, ..base }
            }
            Shape::Upgrading => {
                let base = pick(rng, &[Shape::Small, Shape::Stormy, Shape::Echoing, Shape::Splitting]);
                let base = Mix::draw(rng, base);
                Mix { setup: Setup { upgrade: Upgrade::Trying, ..base.setup }, ..base }
            }
            Shape::Counting => {
                let base = pick(rng, &[Shape::Small, Shape::Stormy, Shape::Echoing, Shape::Echoing]);
                let base = Mix::draw(rng, base);
                let counting = vec![Kind::Counting; base.kinds.len() * pick(rng, &[1, 2, 6])];
                let kinds = [&base.kinds[..], &counting, &[Kind::Reader, Kind::Erratic]].concat();
                Mix { kinds, counting: true, think: base.think / pick(rng, &[1, 4]), ..base }
            }
            Shape::Splitting => {
                let base = pick(rng, &[Shape::Small, Shape::Small, Shape::Stormy, Shape::Echoing, Shape::Counting]);
                let base = Mix::draw(rng, base);
                let setup = Setup { shards: pick(rng, &[1, 1, 2, 3]), ..base.setup };
                Mix { setup, split_gap: Some(pick(rng, &[500 * MS, 2 * SECOND])), ..base }
            }
            Shape::Listing => {
                let base = pick(rng, &[Shape::Small, Shape::Stormy, Shape::Echoing, Shape::Counting, Shape::Splitting]);
                let base = Mix::draw(rng, base);
                let kinds = [
                    &base.kinds[..],
                    &[Kind::Reader, Kind::Erratic, Kind::Optimistic, Kind::Archivist, Kind::OnCall, Kind::OnCall],
                ]
                .concat();
                // On a few keys a row is nearly always written again before it expires.
                Mix { kinds, keys: keys(pick(rng, &[4, 10, 40, 100]), 2), listing: true, loads: true, ..base }
            }
            Shape::Loading => {
                use Shape::*;
                let base = pick(rng, &[Small, Stormy, Echoing, Counting, Splitting, Filling]);
                let base = Mix::draw(rng, base);
                Mix { kinds: [&base.kinds[..], &[Kind::Blind; 4], &[Kind::Reader]].concat(), loads: true, ..base }
            }
            Shape::Selling => {
                let base = Mix::draw(rng, Shape::Listing);
                let sales = vec![Kind::Sale; base.kinds.len() * pick(rng, &[1, 3, 9])];
                let kinds = [&base.kinds[..], &sales, &[Kind::Counting, Kind::Webhook]].concat();
                let setup = Setup { shards: base.setup.shards.max(2), ..base.setup };
                Mix { setup, kinds, keys: shows::keys(base.length), counting: true, selling: true, ..base }
            }
            Shape::Publishing => {
                use Shape::*;
                let base =
                    pick(rng, &[Small, Small, Stormy, Echoing, Echoing, Counting, Splitting, Listing, Upgrading]);
                let base = Mix::draw(rng, base);
                let shoppers = vec![Kind::Shopper; base.kinds.len() * pick(rng, &[1, 4, 12])];
                let kinds = [&base.kinds[..], &shoppers, &[Kind::Webhook, Kind::Operator, Kind::Inquirer]].concat();
                Mix { kinds, keys: keys(pick(rng, &[6, 12, 40]), 2), publishing: true, ..base }
            }
            Shape::Resizing => {
                let base = Mix::draw(rng, Shape::Selling);
                let resizing = vec![Kind::Resizing; base.kinds.len() * pick(rng, &[1, 9])];
                Mix { kinds: [&base.kinds[..], &resizing].concat(), ..base }
            }
            Shape::Regions => {
                use Shape::*;
                let base = pick(rng, &[Small, Small, Small, Stormy, Sick, Counting, Splitting, Sparing]);
                let mut mix = Mix::draw(rng, base);
                let round_trips = pick(rng, &[[2, 70, 70], [12, 70, 70], [12, 70, 70], [12, 30, 20], [20; 3], [70; 3]]);
                let apps = pick(rng, &[[0; 3], [0, 0, 1], [0, 1, 2]]);
                mix.setup.regions = net::Regions { round_trips: round_trips.map(|ms| ms * MS), apps };
                (mix.setup.zones, mix.setup.lead_from) = (3, super::regions::list(rng, 12));
                mix.setup.nodes = mix.setup.nodes.max(pick(rng, &[3, 6, 6]));
                mix.node_faults.retain(|_| rng.random());
                Mix { node_gap: 2 * mix.node_gap, length: mix.length + 6 * SECOND, ..mix }
            }
            Shape::Customer => Mix {
                setup: Setup { nodes: 183, shards: 60, latency: (400, MS), sync: (300, 2 * MS), ..small.setup },
                length: 20 * SECOND,
                apps: 400,
                workers_per_app: 4,
                keys: keys(8_000, 200),
                lease_ms: 5_000,
                think: SECOND,
                large_value: 0.0,
                node_gap: 500 * MS,
                app_gap: 200 * MS,
                ..small
            },
        }
    }

    /// Those that a transaction which begins now may use.
    pub fn keys_at(&self, now: Micros) -> &[Key] {
        let mut shows = self.keys.chunks(if self.selling { KEYS_OF_A_SHOW } else { usize::MAX });
        shows.nth((now / ON_SALE) as usize % shows.len()).expect("it is one of them")
    }

    /// To one run in four of any shape. This is drawn last, so that it changes nothing else about a seed.
    pub fn add_splits(&mut self, rng: &mut SmallRng) {
        self.split_gap = self.split_gap.or(rng.random_ratio(1, 4).then_some(self.length / 2));
    }

    fn small(rng: &mut SmallRng) -> Mix {
        let operated = rng.random_ratio(1, 4);
        let large_value = if rng.random_ratio(1, 60) { pick(rng, &[0.1, 0.4]) } else { 0.0 };
        let mut tuning = Tuning {
            dead_after_ms: if operated && rng.random() { 2_000 } else { 300_000 },
            shuffles_coordinators: rng.random(),
            oracle_askers: pick(rng, &[1, 2, 64]),
            checkpoint_bytes: pick(rng, &[200, 2_000, 20_000, 64 << 20]),
            checkpoint_ms: pick(rng, &[1_000, 300_000]),
            retained_bytes: pick(rng, &[0, 500, 5_000, 128 << 20]),
            cached_bytes: pick(rng, &[0, 500, 1 << 20]),
            snapshot_chunk_bytes: pick(rng, &[256, 2_000, 128 << 10]),
            ..Tuning::default()
        };
        // The smallest makes every lock a step of its own, so that each transaction is a large one.
        tuning.lock_table.step_bytes = tuning.snapshot_chunk_bytes;
        // These go together only so that no seed needs another draw.
        tuning.calls_in_order = [0, 2, usize::MAX][tuning.cached_bytes.min(1_000) / 500];
        if (tuning.cached_bytes, tuning.retained_bytes) == (0, 500) {
            // A real node's has room for at least 128 of the largest values.
            tuning.budget_bytes = if large_value > 0.0 { 128 * (600 << 10) } else { 256 << 10 };
        }
        // History is collected only after some seconds of peace, so some runs are long and sparse.
        let stretch = pick(rng, &[1, 1, 1, 1, 1, 1, 1, 3]);
        let setup = Setup {
            copies_files: true,
            zones: 0,
            regions: net::Regions::default(),
            lead_from: Vec::new(),
            scale: None,
            crowd: 0,
            nodes: pick(rng, &[3, 3, 3, 3, 4, 4, 5, 9]),
            shards: pick(rng, &[1, 2, 2, 3, 3, 4]),
            history_ms: pick(rng, &[1_000, 3_000, 6_000, DEFAULT_HISTORY_MS]),
            tuning,
            latency: pick(rng, &[(50, 200), (200, 2 * MS), (100, 5 * MS)]),
            sync: pick(rng, &[(100, 400), (300, 3 * MS), (MS, 12 * MS)]),
            store_lag: pick(rng, &[0, 0, MS, 20 * MS]),
            row_read: pick(rng, &[0, 0, 5 * MS]),
            reactors: 5,
            round: pick(rng, &[0, 100, 2 * MS]),
            drift: pick(rng, &[0, 100, 1_000]),
            upgrade: Upgrade::None,
        };
        let (apps, workers_per_app) = (rng.random_range(2..=4), rng.random_range(1..=3));
        Mix {
            setup,
            length: rng.random_range(6..=18) * stretch * SECOND,
            apps,
            workers_per_app,
            keys: keys(pick(rng, &[2, 4, 6, 10, 24]), pick(rng, &[1, 2])),
            kinds: some(rng, &Kind::ALL),
            counting: false,
            loads: false,
            listing: false,
            selling: false,
            publishing: false,
            lease_ms: pick(rng, &[2_000, 2_000, 2_000, 3_000, 5_000]),
            think: pick(rng, &[15, 60, 150]) * stretch * MS * (apps * workers_per_app) as u64,
            long_hold: pick(rng, &[0.0, 0.02, 0.15]),
            large_value,
            skew: rng.random(),
            node_faults: if rng.random_ratio(1, 12) { Vec::new() } else { some(rng, &NodeFault::ALL) },
            overlapping: rng.random(),
            node_gap: pick(rng, &[600 * MS, 2 * SECOND, 5 * SECOND]) * stretch,
            app_gap: pick(rng, &[SECOND, 4 * SECOND, 10 * SECOND]),
            app_faults: if rng.random_ratio(1, 6) { Vec::new() } else { some(rng, &AppFault::ALL) },
            noisy: rng.random_ratio(2, 5),
            echoing: false,
            operated,
            split_gap: None,
            spares: if operated { rng.random_range(1..=2) } else { 0 },
        }
    }
}
