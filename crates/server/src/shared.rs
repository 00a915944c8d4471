//! What a node's reactors, and the threads that talk to them, have in common.

use crate::callers::{ConnectionLimits, OldClients};
use crate::clock::Clock;
use crate::mailbox::Mailbox;
use crate::polling::Work;
use crate::stopwatch::Histograms;
use anyhow::{Result, bail};
use leasehold_net::{Routes, Tls};
use leasehold_store::Event;
use mio::{Poll, Token};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

pub const MAILBOX: Token = Token(1);

pub struct Settings {
    pub reactors: usize,
    /// What the node advertises.
    pub address: String,
    pub cluster_files: crate::cluster_file::ClusterFiles,
    pub tls: Option<Tls>,
    pub routes: Routes,
    pub connections: usize,
    /// For all clients' buffers together.
    pub buffer_bytes: usize,
}

pub struct Shared {
    pub settings: Settings,
    pub clock: Clock,
    pub mailboxes: Vec<Mailbox>,
    room: Mutex<ConnectionLimits>,
    pub old_clients: OldClients,
    pub histograms: Histograms,
    /// The operator has asked the node to stop.
    pub stop: Arc<AtomicBool>,
    /// Each reactor that still leads a group that another node could take, or relays calls.
    pub leading: Vec<AtomicBool>,
    /// Its machine is shutting down too.
    pub machine_stops: Arc<AtomicBool>,
    /// Each reactor whose receipts have yet to reach their holders then.
    pub owes_receipts: Vec<AtomicBool>,
    pub work: Work,
    /// How long calls wait for the first reactor, which is where mailed ones come from.
    pub front_wait: AtomicU64,
    synced: AtomicU64,
    failure: OnceLock<String>,
}

impl Shared {
    /// Also returns each reactor's poll.
    pub fn new(settings: Settings) -> io::Result<(Arc<Shared>, Vec<Poll>)> {
        let polls: Vec<_> = (0..settings.reactors).map(|_| Poll::new()).collect::<io::Result<_>>()?;
        let shared = Shared {
            clock: Clock,
            mailboxes: polls.iter().map(|poll| Mailbox::new(poll, MAILBOX)).collect::<io::Result<_>>()?,
            room: Mutex::new(ConnectionLimits::new(settings.connections, settings.reactors)),
            old_clients: OldClients::default(),
            histograms: Histograms::default(),
            stop: Arc::default(),
            leading: polls.iter().map(|_| true.into()).collect(),
            machine_stops: Arc::default(),
            owes_receipts: polls.iter().map(|_| true.into()).collect(),
            work: polls.iter().map(|_| 0.into()).collect(),
            front_wait: 0.into(),
            synced: 0.into(),
            failure: OnceLock::new(),
            settings,
        };
        Ok((Arc::new(shared), polls))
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
