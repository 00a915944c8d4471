//! Many coordinators at one shard, whose machines carry only so much. It shows what a queue makes of their traffic.

pub use crate::world::Capacity;

use crate::check::Violation;
use crate::net::Host;
use crate::time::{MS, Micros, SECOND};
use crate::trouble::Trouble;
use crate::world::{Damage, Fault, Filter, Happening, Message, Packet, Setup, Sickness, TxnIndex, World};
use leasehold_coordinator::{Answer, Error, Op, Options};
use leasehold_node::Event;
use leasehold_proto::{Command, Cut, Expect, Key, META, NodeId, Overload, Request, Role, Value};
use rand::Rng;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};

/// What happened in some time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Figures {
    pub committed: u64,
    pub refused: u64,
    pub failed: u64,
    pub slowest_ms: u64,
    pub elections: u64,
    /// In all shards' logs.
    pub entries: u64,
    /// Of all coordinators.
    pub messages: u64,
    pub probes: u64,
    pub repeats: u64,
    pub relayed: u64,
    /// At the machine that led at first.
    pub packets: u64,
}

pub struct Crowd {
    world: World,
    leader: NodeId,
    first: Vec<NodeId>,
    /// With when each began.
    open: FxHashMap<TxnIndex, (Key, Value, Micros)>,
    figures: Figures,
    /// Transactions all wait in line for one row, and do not each lock a new one.
    pub shares_a_row: bool,
    /// They lock a new one beside it.
    pub has_accounts: bool,
    /// They write that too, so their commits carry a value if it is on another shard.
    pub writes_accounts: bool,
    pub wait_ms: u64,
    /// Those that get their locks keep them, and do nothing more.
    pub stays_open: bool,
    /// Or they commit so much later, as a checkout does.
    pub hold_ms: u64,
    /// Those, with when each is due.
    holding: VecDeque<(Micros, TxnIndex)>,
    /// Of all refusals so far.
    pub causes: BTreeMap<Overload, u64>,
}

impl Crowd {
    pub fn new(seed: u64, coordinators: usize, capacity: Capacity) -> Crowd {
        Crowd::at(Setup { nodes: 6, shards: 1, ..Setup::default() }, seed, coordinators, capacity)
    }

    /// Three nodes have every shard, and the meta group too.
    pub fn on_three_nodes(seed: u64, coordinators: usize, shards: u32, capacity: Capacity) -> Crowd {
        Crowd::at(Setup { nodes: 3, shards, ..Setup::default() }, seed, coordinators, capacity)
    }

    fn at(setup: Setup, seed: u64, coordinators: usize, capacity: Capacity) -> Crowd {
        let setup = Setup { round: 100, ..setup };
        let mut world = World::new(seed, setup.clone(), setup.map(), false);
        while world.next(2 * SECOND).is_some() {}
        // Queues make the network untimely.
        world.timeline.begin(Trouble::Noise, 0);
        (0..coordinators).for_each(|_| _ = world.add_app(SECOND, true));
        let leader = world.leader(0).expect("it has had time");
        let mut crowd = Crowd {
            first: world.map.replicas(0).to_vec(),
            world,
            leader,
            open: FxHashMap::default(),
            figures: Figures::default(),
            shares_a_row: false,
            has_accounts: false,
            writes_accounts: false,
            wait_ms: 30_000,
            stays_open: false,
            hold_ms: 0,
            holding: VecDeque::new(),
            causes: BTreeMap::new(),
        };
        crowd.limit(capacity);
        crowd
    }

    /// For each of the shard's machines.
    pub fn limit(&mut self, capacity: Capacity) {
        self.world.map.clone().replicas(0).iter().for_each(|&node| self.world.limit(Host::Node(node), capacity));
    }

    pub fn limit_coordinators(&mut self, capacity: Capacity) {
        self.world.apps().for_each(|app| self.world.limit(Host::App(app), capacity));
    }

    /// Transactions arrive at this rate for so long. Each locks a new row, and writes so many bytes to it.
    pub fn run(&mut self, ms: u64, per_sec: u64, bytes: usize) -> Figures {
        let (end, value) = (self.world.now + ms * MS, Value::from(vec![b'.'; bytes]));
        let before = self.totals();
        while self.world.now < end {
            let gap = (2 * SECOND).checked_div(per_sec).map_or(end, |most| self.world.rng.random_range(0..most));
            let next = end.min(self.world.now + gap);
            while let Some(happening) = self.world.next(next) {
                self.hear(happening);
            }
            while let Some((_, txn)) = self.holding.pop_front_if(|(due, _)| *due <= self.world.now) {
                self.commit(txn);
            }
            if next < end {
                self.begin(value.clone());
            }
        }
        let after = self.totals();
        let [entries, messages, probes, repeats, relayed, packets] =
            std::array::from_fn(|at| after[at].saturating_sub(before[at]));
        Figures { entries, messages, probes, repeats, relayed, packets, ..std::mem::take(&mut self.figures) }
    }

    /// So many of them arrive at once.
    pub fn burst(&mut self, count: usize, bytes: usize) {
        let value = Value::from(vec![b'.'; bytes]);
        (0..count).for_each(|_| self.begin(value.clone()));
    }

    /// One arrives at each coordinator.
    pub fn call_from_each(&mut self, bytes: usize) {
        let value = Value::from(vec![b'.'; bytes]);
        self.world.apps().for_each(|app| self.begin_at(app, value.clone()));
    }

    /// As [`Crowd::run`], while the first leader stands still.
    pub fn run_paused(&mut self, ms: u64, per_sec: u64, bytes: usize) -> Figures {
        self.run_without(0, ms, per_sec, bytes)
    }

    /// Tells the first leader's node that it is about to be stopped.
    pub fn stop_leader(&mut self) {
        self.world.transfer_leaders(self.leader);
    }

    /// The shard's last replica, which does not lead at first.
    fn follower(&self) -> NodeId {
        self.world.map.replicas(0)[2]
    }

    pub fn limit_follower(&mut self, capacity: Capacity) {
        self.world.limit(Host::Node(self.follower()), capacity);
    }

    /// The one that [`Crowd::power_off_follower`] leaves.
    pub fn limit_other_follower(&mut self, capacity: Capacity) {
        self.world.limit(Host::Node(self.first[1]), capacity);
    }

    /// Their hosts take so many percent of the shard's machines, the first leader's first.
    pub fn steal(&mut self, percents: [u64; 3]) {
        for (&node, percent) in self.world.map.clone().replicas(0).iter().zip(percents) {
            self.world.inflict(&Fault::Sick(node, Sickness::FullHost(percent)));
        }
    }

    /// One of the meta group's followers loses power, and the other's host takes so many percent.
    pub fn starve_only_meta_follower(&mut self, capacity: Capacity, percent: u64) {
        let &[_, starved, dead] = self.world.map.replicas(META) else { unreachable!("it has three replicas") };
        self.world.limit(Host::Node(starved), capacity);
        self.world.inflict(&Fault::Sick(starved, Sickness::FullHost(percent)));
        self.world.inflict(&Fault::Crash { node: dead, power: true, damage: None });
    }

    /// The host of the follower that [`Crowd::power_off_follower`] leaves takes most of its time, and starves its network too.
    pub fn swamp_other_follower(&mut self) {
        self.swamp(1);
    }

    /// The same for the replica at this place in the map. The first leads at first.
    pub fn swamp(&mut self, place: usize) {
        for sickness in [Sickness::FullHost(70), Sickness::Lagging] {
            self.world.inflict(&Fault::Sick(self.first[place], sickness));
        }
    }

    /// The place of the replica that leads.
    pub fn leader(&self) -> Option<usize> {
        self.first.iter().position(|&node| self.world.leader(0) == Some(node))
    }

    /// As [`Crowd::run`], while the replica at this place stands still.
    pub fn run_without(&mut self, place: usize, ms: u64, per_sec: u64, bytes: usize) -> Figures {
        let pause = Fault::Pause { host: Host::Node(self.first[place]), suspend: false };
        self.world.inflict(&pause);
        let figures = self.run(ms, per_sec, bytes);
        self.world.relieve(&pause);
        figures
    }

    pub fn power_off_follower(&mut self) {
        self.world.inflict(&Fault::Crash { node: self.follower(), power: true, damage: None });
    }

    /// Each message to it takes longer by a time between the two.
    pub fn delay_follower(&mut self, least_ms: u64, most_ms: u64) {
        self.world.delay_messages_to(Host::Node(self.follower()), least_ms * MS, most_ms * MS);
    }

    /// It comes back with an empty disk, and so needs snapshots.
    pub fn empty_follower(&mut self) {
        let crash = Fault::Crash { node: self.follower(), power: true, damage: Some(Damage::Empty) };
        self.world.inflict(&crash);
        self.world.relieve(&crash);
    }

    /// Work between nodes takes so long, while heartbeats pass it.
    pub fn delay_work(&mut self, ms: u64) {
        self.world.nodes().for_each(|node| self.world.delay_work(node, ms * MS));
    }

    /// No coordinator brings a verdict to another shard any more, so shards must ask the primaries.
    pub fn lose_verdicts(&mut self) {
        let is_one = |it: &Packet| matches!(&it.message, Message::Call(_, call) if matches!(call.request, Request::Resolve { .. }));
        self.world.catch(Filter { picks: Box::new(is_one), copies: false });
    }

    pub fn restart_follower(&mut self) {
        self.world.relieve(&Fault::Crash { node: self.follower(), power: true, damage: None });
    }

    /// How many entries of the shards' logs that follower lacks.
    pub fn follower_lacks(&self) -> u64 {
        let logged = |node| {
            let replicas = self.world.status(node).into_iter().flat_map(|it| it.replicas);
            replicas.filter(|it| it.group != META).map(|it| it.last_index).sum::<u64>()
        };
        logged(self.leader).saturating_sub(logged(self.follower()))
    }

    /// Round trips between the first leader and the follower that [`Crowd::power_off_follower`] leaves take so much longer.
    pub fn delay_other_follower(&mut self, ms: u64) {
        self.world.delay_link(Host::Node(self.leader), Host::Node(self.first[1]), ms * MS);
    }

    /// So do the coordinators' with every node.
    pub fn delay_coordinators(&mut self, ms: u64) {
        for (app, node) in
            self.world.apps().flat_map(|app| self.world.nodes().map(move |node| (app, node))).collect::<Vec<_>>()
        {
            self.world.delay_link(Host::App(app), Host::Node(node), ms * MS);
        }
    }

    /// The processes of the shard's nodes are killed, and started so much later.
    pub fn restart_shard(&mut self, after_ms: u64) {
        let kills = Vec::from_iter(self.first.iter().map(|&node| Fault::Crash { node, power: false, damage: None }));
        kills.iter().for_each(|kill| self.world.inflict(kill));
        self.run(after_ms, 0, 0);
        kills.iter().for_each(|kill| self.world.relieve(kill));
    }

    pub fn power_off_leader(&mut self) {
        self.world.inflict(&Fault::Crash { node: self.leader, power: true, damage: None });
    }

    /// How many connections the coordinators have made so far.
    pub fn dials(&self) -> usize {
        self.world.dials()
    }

    /// How often primaries have sent another node a commit's carried values, so far.
    pub fn values_sent(&self) -> u64 {
        self.world.values_sent()
    }

    /// Orders the next split, and returns how many shards have been born before it.
    pub fn split(&mut self) -> u32 {
        let (born, leader) = (self.world.newest_map().layout, self.world.leader(META).expect("nothing has failed"));
        self.world.ask(leader, 0, META, Request::Command(Command::Split(Cut::To(born + 1)).into()));
        born
    }

    /// How many of the shard's replicas are on other nodes than at first.
    pub fn moved(&self) -> usize {
        self.world.newest_map().replicas(0).iter().filter(|id| !self.first.contains(id)).count()
    }

    /// Whether any node's metrics say that it limits what coordinators send.
    pub fn is_throttled(&self) -> bool {
        self.world.throttles()
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    pub fn violations(mut self) -> Vec<Violation> {
        self.world.judge();
        self.world.findings.violations
    }

    fn totals(&self) -> [u64; 6] {
        let stats = self.world.stats();
        let replicas = self.world.nodes().filter_map(|node| self.world.status(node)).flat_map(|it| it.replicas);
        let entries = replicas.filter(|it| it.group != META && it.role == Role::Leader).map(|it| it.last_index).sum();
        [entries, stats.messages, stats.probes, stats.resends, stats.relayed, self.world.packets_of(self.leader)]
    }

    fn begin(&mut self, value: Value) {
        let app = self.world.rng.random_range(self.world.apps());
        self.begin_at(app, value);
    }

    fn begin_at(&mut self, app: usize, value: Value) {
        let txn = self.world.begin(app, Options::default());
        let (key, wait) = if self.shares_a_row { ("hot".into(), self.wait_ms * MS) } else { (format!("k{txn}"), 0) };
        let key = Key::from(key);
        self.open.insert(txn, (key.clone(), value, self.world.now));
        let account = self.has_accounts.then(|| Key::from(format!("account{txn}")));
        let keys = account.into_iter().chain([key]).map(|key| (key, Expect::Any)).collect();
        self.world.submit(txn, Op::Lock { keys, wait });
    }

    fn commit(&mut self, txn: TxnIndex) {
        let (key, value, _) = self.open[&txn].clone();
        if self.writes_accounts {
            self.world.write(txn, format!("account{txn}").into(), Some(value.clone()));
        }
        self.world.write(txn, key, Some(value));
        self.world.submit(txn, Op::Commit { wait: 0 });
    }

    fn hear(&mut self, happening: Happening) {
        match happening {
            Happening::Done(_, Ok(Answer::Values(_))) if self.stays_open => {}
            Happening::Done(txn, Ok(Answer::Values(_))) if self.hold_ms == 0 => self.commit(txn),
            Happening::Done(txn, Ok(Answer::Values(_))) => {
                self.holding.push_back((self.world.now + self.hold_ms * MS, txn))
            }
            Happening::Done(txn, result) => {
                let (.., began) = self.open.remove(&txn).expect("it ends once");
                self.figures.slowest_ms = self.figures.slowest_ms.max((self.world.now - began) / MS);
                match result {
                    Ok(_) => self.figures.committed += 1,
                    Err(Error::Overloaded { cause, .. }) => {
                        self.figures.refused += 1;
                        *self.causes.entry(cause).or_default() += 1;
                    }
                    Err(_) => self.figures.failed += 1,
                }
                self.world.end(txn);
            }
            Happening::Logged(_, Event::Leading { group: 0, .. }) => self.figures.elections += 1,
            _ => {}
        }
    }
}
