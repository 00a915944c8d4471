//! Nodes in lockstep, a millisecond at a time, with a test's hands on every message between them.

use leasehold_node::{Config, Event, Expected, Node, Outputs, PeerMessage, Tuning};
use leasehold_proto::*;
use leasehold_sim::disk::MemoryDisk;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::{BTreeMap, VecDeque};

pub const SHARD: GroupId = 0;

pub struct Host {
    pub node: Option<Node>,
    pub disk: MemoryDisk,
    pub log_stalled: bool,
    /// When its monotonic clock was at zero, in microseconds.
    pub booted_at: u64,
}

pub struct Cluster {
    pub rng: SmallRng,
    pub now_ms: u64,
    hosts: Vec<Host>,
    /// For the nodes that start from now on.
    pub tuning: Tuning,
    /// For those too. Once it is founded, every machine remembers this cluster.
    pub expected: Expected,
    /// To be delivered in the next step.
    pub in_flight: Vec<PeerMessage>,
    /// The links that lose everything, as sender and receiver.
    pub cuts: Vec<(NodeId, NodeId)>,
    /// What is sent to this node on the Work lane takes this many milliseconds longer.
    pub congested: Option<(NodeId, u64)>,
    delayed: VecDeque<(u64, PeerMessage)>,
    pub events: Vec<(NodeId, Event)>,
    pub replies: BTreeMap<u64, Response>,
    /// The lease clock in the last reply.
    pub reading: LeaseTime,
    /// From the last reply too. Calls carry it.
    pub issued: Issued,
    /// What calls say of recoveries. Without it they agree with whichever node they go to.
    pub recoveries: Option<Digest>,
    /// Calls are planned under it.
    pub layout: Layout,
    calls: u64,
}

/// The budget that gives a node's followers this much room.
pub fn budget_for_followers(bytes: usize) -> usize {
    bytes * 8 / 3
}

impl Cluster {
    /// Three nodes with one shard, serving.
    pub fn new(seed: u64) -> Cluster {
        Cluster::with_shards(seed, 1)
    }

    pub fn with_shards(seed: u64, shards: u32) -> Cluster {
        Cluster::with_nodes(seed, 3, shards)
    }

    pub fn with_nodes(seed: u64, count: NodeId, shards: u32) -> Cluster {
        Cluster::with_history(seed, count, shards, 600_000)
    }

    pub fn with_history(seed: u64, count: NodeId, shards: u32, history_ms: u64) -> Cluster {
        Cluster::unborn(seed, count, |_| {}).founded(seed, shards, history_ms)
    }

    /// Its nodes keep no more log for a larger store, so a replica is soon too far behind to catch up.
    pub fn with_short_logs(seed: u64, history_ms: u64) -> Cluster {
        Cluster::unborn(seed, 3, |tuning| tuning.log_for_store = 0).founded(seed, 1, history_ms)
    }

    pub fn founded(self, seed: u64, shards: u32, history_ms: u64) -> Cluster {
        self.founded_in(|_| String::new(), seed, shards, history_ms)
    }

    pub fn founded_in(self, zone: fn(NodeId) -> String, seed: u64, shards: u32, history_ms: u64) -> Cluster {
        let (count, mut cluster) = (self.hosts.len() as NodeId, self);
        let nodes = (1..=count).map(|id| (format!("n{id}:1"), zone(id))).collect();
        let starts = (1..=count).map(|id| cluster.node(id).status().start).collect();
        let mut map = ClusterMap::new(seed + 1, nodes, shards, 3, history_ms).unwrap();
        map.format = map.format.min(cluster.tuning.newest_format);
        cluster.expected = Expected::Remembered(map.name());
        let founding = Founding { map, starts };
        for id in 1..=count {
            assert_eq!(cluster.command(id, Command::Init(founding.clone())), Some(Response::Done));
        }
        cluster.wait_for(1_000, |cluster| cluster.leader(SHARD).and(cluster.leader(META)).is_some());
        cluster
    }

    /// Empty nodes.
    pub fn unborn(seed: u64, count: NodeId, tune: impl FnOnce(&mut Tuning)) -> Cluster {
        let rng = SmallRng::seed_from_u64(seed);
        let (hosts, in_flight, cuts, congested, delayed, events, replies) = Default::default();
        let mut tuning = Tuning {
            checkpoint_bytes: 4_000,
            retained_bytes: 4_000,
            cached_bytes: 1_000,
            snapshot_chunk_bytes: 300,
            dead_after_ms: 5_000,
            ..Tuning::default()
        };
        tune(&mut tuning);
        let mut cluster = Cluster {
            rng,
            now_ms: 0,
            hosts,
            tuning,
            expected: Expected::None,
            in_flight,
            cuts,
            congested,
            delayed,
            events,
            replies,
            reading: 0,
            issued: Issued::default(),
            recoveries: None,
            layout: 0,
            calls: 0,
        };
        (0..count).for_each(|_| _ = cluster.add_host());
        cluster
    }

    /// Starts an empty node, and adds it to the cluster.
    pub fn add_node(&mut self) {
        let address = self.add_host();
        assert_eq!(self.command(3, Command::AddNode { address, zone: String::new() }), Some(Response::Done));
    }

    /// Starts an empty node, and returns its address.
    pub fn add_host(&mut self) -> String {
        self.hosts.push(Host {
            node: None,
            disk: MemoryDisk::new(self.rng.random(), 0),
            log_stalled: false,
            booted_at: 0,
        });
        self.start(self.hosts.len() as NodeId);
        format!("n{}:1", self.hosts.len())
    }

    pub fn start(&mut self, id: NodeId) {
        let tuning = self.tuning.clone();
        let config = Config {
            address: format!("n{id}:1"),
            zone: String::new(),
            cluster: self.expected,
            seed: self.rng.random(),
            reactors: 1,
            tuning,
        };
        let (micros, host) = (self.now_ms * 1_000, self.host(id));
        host.node = Node::start(config, Box::new(host.disk.clone()), micros - host.booted_at).unwrap().pop();
    }

    pub fn kill(&mut self, id: NodeId) {
        self.host(id).node = None;
        self.host(id).disk.medium().crash();
    }

    pub fn wipe(&mut self, id: NodeId) {
        self.kill(id);
        self.host(id).disk.medium().folder = Default::default();
        self.start(id);
    }

    pub fn host(&mut self, id: NodeId) -> &mut Host {
        &mut self.hosts[id as usize - 1]
    }

    pub fn node(&mut self, id: NodeId) -> &mut Node {
        self.host(id).node.as_mut().expect("the node is down")
    }

    pub fn replica(&self, id: NodeId, group: GroupId) -> Option<ReplicaStatus> {
        let node = self.hosts[id as usize - 1].node.as_ref()?;
        node.status().replicas.into_iter().find(|replica| replica.group == group)
    }

    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        let led = |id| self.replica(id, group).filter(|it| it.role == Role::Leader).map(|it| (it.term, id));
        (1..=self.hosts.len() as NodeId).filter_map(led).max().map(|(_, id)| id)
    }

    pub fn step(&mut self) {
        self.now_ms += 1;
        let micros = self.now_ms * 1_000;
        for message in std::mem::take(&mut self.in_flight) {
            let host = self.hosts.get_mut((message.to as usize).wrapping_sub(1));
            if let Some(Host { node: Some(node), booted_at, .. }) = host
                && !self.cuts.contains(&(message.from, message.to))
            {
                node.peer(micros - *booted_at, message);
            }
        }
        let mut outputs = Outputs::default();
        for (id, Host { node, disk, log_stalled, booted_at }) in (1..).zip(&mut self.hosts) {
            let Some(node) = node else { continue };
            disk.medium().advance(micros);
            let micros = micros - *booted_at;
            let unsynced = disk.medium().unsynced().filter(|_| !*log_stalled);
            if let Some(sequence) = unsynced {
                disk.medium().sync(sequence);
                node.synced(micros, sequence);
            }
            node.poll(micros, &mut outputs);
            self.events.extend(outputs.events.drain(..).map(|event| (id, event)));
        }
        self.in_flight
            .extend(std::iter::from_fn(|| Some(self.delayed.pop_front_if(|(due, _)| *due <= self.now_ms)?.1)));
        for (lane, message) in outputs.peers {
            match self.congested.filter(|&(to, _)| (to, wire::Lane::Work) == (message.to, lane)) {
                Some((_, delay)) => self.delayed.push_back((self.now_ms + delay, message)),
                None => self.in_flight.push(message),
            }
        }
        for (_, notice) in outputs.notices {
            if let Notice::Reply(reply) = notice {
                (self.reading, self.issued) = (reply.clock, reply.issued);
                self.replies.insert(reply.id, reply.response);
            }
        }
    }

    /// Returns how long it took.
    #[track_caller]
    pub fn wait_for(&mut self, limit_ms: u64, mut done: impl FnMut(&mut Cluster) -> bool) -> u64 {
        let began = self.now_ms;
        while !done(self) {
            assert!(self.now_ms - began < limit_ms, "nothing came of {limit_ms} ms: {:#?}", self.events);
            self.step();
        }
        self.now_ms - began
    }

    /// The times that a node has logged a line which starts with `what`.
    pub fn said(&self, what: &str) -> usize {
        self.events.iter().filter(|(_, event)| event.to_string().starts_with(what)).count()
    }

    pub fn pass(&mut self, ms: u64) {
        (0..ms).for_each(|_| self.step());
    }

    /// A node that does not lead relays it.
    pub fn send(&mut self, id: NodeId, group: GroupId, request: Request) -> u64 {
        self.calls += 1;
        let recoveries = self.recoveries.or(self.node(id).map().map(ClusterMap::digest)).unwrap_or_default();
        let (micros, call) = (
            self.now_ms * 1_000 - self.host(id).booted_at,
            Call {
                relay: true,
                issued: self.issued,
                layout: self.layout,
                recoveries,
                ..Call::new(self.calls, group, request)
            },
        );
        self.node(id).call(micros, 1, call);
        self.calls
    }

    /// `None` if no reply comes within 100 ms.
    pub fn call(&mut self, id: NodeId, group: GroupId, request: Request) -> Option<Response> {
        let call = self.send(id, group, request);
        (0..100).find_map(|_| {
            self.step();
            self.replies.remove(&call)
        })
    }

    pub fn command(&mut self, id: NodeId, command: Command) -> Option<Response> {
        self.call(id, META, Request::Command(Box::new(command)))
    }

    /// A transaction that writes the new row `key`.
    pub fn writing(&mut self, key: &str) -> Request {
        let txn = Txn { id: TxnId { coordinator: 1, number: self.calls }, primary: SHARD, lease_ms: 2_000 };
        let key = Bytes::from(key.to_owned());
        let writes = vec![Mutation { value: Some(key.clone()), key, delta: None, held: false, ttl: None }];
        let start_ts = Timestamp::from_tick(1);
        Request::Commit(Commit {
            txn,
            start_ts,
            min_commit: Timestamp::NONE,
            writes,
            carried: vec![],
            patience_ms: 0,
            others: Vec::new(),
            one_shot: true,
            packed: None,
        })
    }

    /// Whether the commit was acknowledged.
    pub fn put(&mut self, id: NodeId, key: &str) -> bool {
        let request = self.writing(key);
        matches!(self.call(id, SHARD, request), Some(Response::Decided(Verdict::Committed(_))))
    }

    /// Whether the row exists, once the node can say.
    pub fn has(&mut self, id: NodeId, key: &str) -> bool {
        let get = Get { at: Timestamp::NONE, keys: vec![Bytes::from(key.to_owned())] };
        let answer = (0..2_000).find_map(|_| match self.call(id, SHARD, Request::Get(get.clone())) {
            Some(Response::Values { values, .. }) => Some(values[0].is_some()),
            _ => None,
        });
        answer.expect("the shard does not serve")
    }
}
