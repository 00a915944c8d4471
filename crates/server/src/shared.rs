//! What a node's reactors, and the threads that talk to them, have in common.

use crate::callers::{ConnectionLimits, OldClients};
use crate::clock::Clock;
use crate::gauge::Gauge;
use crate::mailbox::{Letter, Mailbox};
use crate::outbox::{Outbox, ToClients};
use crate::polling::Work;
use crate::stopwatch::Histograms;
use anyhow::{Result, bail};
use leasehold_net::{Routes, Tls};
use leasehold_node::NodeInfo;
use leasehold_proto::wire::REACTORS_WITH_META_APART;
use leasehold_store::Event;
use mio::Poll;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

/// Of clients, for work.
const FEW_CONNECTIONS: usize = 64;

pub struct Settings {
    pub reactors: usize,
    pub io_threads: usize,
    /// For tests: clients' sockets move between threads at random.
    pub shuffles_sockets: bool,
    /// What the node advertises.
    pub address: String,
    pub cluster_files: crate::cluster_file::ClusterFiles,
    pub tls: Option<Tls>,
    pub routes: Routes,
    pub connections: usize,
    /// For all clients' buffers together.
    pub buffer_bytes: usize,
}

#[cfg(test)]
impl Settings {
    pub fn for_tests() -> Settings {
        let (cluster_files, tls, routes, shuffles_sockets) = Default::default();
        let (address, buffer_bytes) = ("own:1".into(), 128 << 20);
        Settings {
            reactors: 1,
            io_threads: 1,
            shuffles_sockets,
            address,
            cluster_files,
            tls,
            routes,
            connections: 256,
            buffer_bytes,
        }
    }
}

/// Those that the threads wait on.
pub struct Polls {
    pub reactors: Vec<Poll>,
    pub io_threads: Vec<Poll>,
}

pub struct Shared {
    pub settings: Settings,
    pub clock: Clock,
    pub mailboxes: Vec<Mailbox>,
    /// For each set of clients' sockets. There is one for each I/O thread, and at least one.
    pub outboxes: Vec<Outbox>,
    /// As of the first reactor's last round.
    node: Mutex<NodeInfo>,
    pub node_changes: Gauge,
    room: Mutex<ConnectionLimits>,
    pub old_clients: OldClients,
    pub histograms: Histograms,
    /// The operator has asked the node to stop.
    pub stop: Arc<AtomicBool>,
    /// Each reactor that still leads a group that another node could take, or relays calls.
    pub leading: Vec<AtomicBool>,
    /// Its machine is shutting down too, or its container ends with it.
    pub loses_marker: Arc<AtomicBool>,
    /// Each reactor whose receipts have yet to reach their holders then.
    pub owes_receipts: Vec<AtomicBool>,
    pub work: Work,
    /// So many I/O threads have clients' sockets now, and they have moved so often.
    io_threads_in_use: AtomicUsize,
    socket_moves: AtomicU64,
    /// All the time that those threads have worked.
    pub io_micros: AtomicU64,
    /// All reactors have returned.
    pub has_ended: AtomicBool,
    synced: AtomicU64,
    failure: OnceLock<String>,
}

impl Shared {
    pub fn new(settings: Settings) -> io::Result<(Arc<Shared>, Polls)> {
        let new_polls = |count| (0..count).map(|_| Poll::new()).collect::<io::Result<Vec<_>>>();
        let (polls, mut io_threads) = (new_polls(settings.reactors)?, new_polls(settings.io_threads.max(1))?);
        let shared = Shared {
            clock: Clock,
            mailboxes: polls.iter().map(Mailbox::new).collect::<io::Result<_>>()?,
            outboxes: io_threads.iter().map(Outbox::new).collect::<io::Result<_>>()?,
            node: Mutex::default(),
            node_changes: Gauge::default(),
            room: Mutex::new(ConnectionLimits::new(settings.connections, settings.reactors)),
            old_clients: OldClients::default(),
            histograms: Histograms::default(),
            stop: Arc::default(),
            leading: polls.iter().map(|_| true.into()).collect(),
            loses_marker: Arc::default(),
            owes_receipts: polls.iter().map(|_| true.into()).collect(),
            work: polls.iter().map(|_| 0.into()).collect(),
            io_threads_in_use: 0.into(),
            socket_moves: 0.into(),
            io_micros: 0.into(),
            has_ended: false.into(),
            synced: 0.into(),
            failure: OnceLock::new(),
            settings,
        };
        io_threads.truncate(shared.settings.io_threads);
        Ok((Arc::new(shared), Polls { reactors: polls, io_threads }))
    }

    pub fn node(&self) -> NodeInfo {
        self.node.lock().expect("nothing panics under this lock").clone()
    }

    pub fn set_node(&self, node: NodeInfo) {
        *self.node.lock().expect("nothing panics under this lock") = node;
        self.node_changes.set(self.node_changes.get() + 1);
    }

    pub fn tell_all(&self, letter: impl Fn() -> Letter) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.post(&mut vec![letter()]));
    }

    /// The set of sockets that has a client's connection.
    pub fn set_of(&self, connection: u64) -> usize {
        connection as usize % self.outboxes.len()
    }

    /// Moves these to the set's outbox, and wakes the thread that serves it if there were any.
    pub fn send(&self, set: usize, outgoing: &mut Vec<ToClients>) {
        if !outgoing.is_empty() {
            self.outboxes[set].put(outgoing);
            match self.thread_of(set) {
                Some(thread) => self.outboxes[thread].doorbell.ring(),
                None => self.mailboxes[self.host_of(set)].wake(),
            }
        }
    }

    /// So many reactors have clients' sockets while no I/O thread has. One that has no shard is enough for all the others.
    pub fn hosts(&self) -> usize {
        let reactors = self.settings.reactors;
        if reactors < REACTORS_WITH_META_APART { reactors.min(self.outboxes.len()) } else { 1 }
    }

    pub fn host_of(&self, set: usize) -> usize {
        set % self.hosts()
    }

    pub fn has_few_clients(&self) -> bool {
        self.outboxes.iter().map(|set| set.working.load(SeqCst)).sum::<usize>() <= FEW_CONNECTIONS
    }

    /// A new client is to spread its calls over so many connections, so that each comes straight to its reactor. Many clients'
    /// calls share few packets as it is, and go through I/O threads.
    pub fn connections_for_a_client(&self) -> usize {
        if self.has_few_clients() { self.hosts() } else { 1 }
    }

    /// For a client's connection that has asked for this reactor.
    pub fn emptiest_set(&self, reactor: usize) -> usize {
        let spread = self.connections_for_a_client();
        let sets = (0..self.outboxes.len()).filter(|set| set % spread == reactor % spread);
        sets.min_by_key(|&set| self.outboxes[set].working.load(SeqCst)).expect("each host has a set")
    }

    pub fn socket_moves(&self) -> u64 {
        self.socket_moves.load(SeqCst)
    }

    pub fn io_threads_in_use(&self) -> usize {
        self.io_threads_in_use.load(SeqCst)
    }

    pub fn uses_io_threads(&self) -> bool {
        self.io_threads_in_use() > 0
    }

    /// The I/O thread that serves the set, unless its host does.
    pub fn thread_of(&self, set: usize) -> Option<usize> {
        set.checked_rem(self.io_threads_in_use())
    }

    /// For the first reactor. All threads look at their sets afresh, since a sender may just have woken the wrong one.
    pub fn use_io_threads(&self, count: usize) {
        self.socket_moves.fetch_add((self.io_threads_in_use.swap(count, SeqCst) != count).into(), SeqCst);
        self.wake_io_threads();
        self.mailboxes[1..self.hosts()].iter().for_each(Mailbox::wake);
    }

    pub fn wake_io_threads(&self) {
        self.outboxes.iter().for_each(|outbox| outbox.doorbell.ring());
    }

    pub fn room(&self) -> MutexGuard<'_, ConnectionLimits> {
        self.room.lock().expect("nothing panics under this lock")
    }

    /// Takes what the disk's threads have to say.
    pub fn report(&self, event: Event) {
        match event {
            Event::Synced(sequence) => {
                self.synced.store(sequence, SeqCst);
                let waiting = self.mailboxes.iter().filter(|mailbox| mailbox.awaited_sync.load(SeqCst) <= sequence);
                waiting.for_each(Mailbox::wake);
            }
            Event::Failed(error) => self.fail(error),
        }
    }

    /// The last WAL write that is durable.
    pub fn synced(&self) -> u64 {
        self.synced.load(SeqCst)
    }

    /// Stops every reactor.
    pub fn fail(&self, error: String) {
        let _ = self.failure.set(error);
        self.mailboxes.iter().for_each(Mailbox::wake);
    }

    /// Fails once the disk or a reactor has.
    pub fn check(&self) -> Result<()> {
        self.failure.get().map_or(Ok(()), |error| bail!("the node stops: {error}"))
    }
}
