//! Which thread serves each set of clients' sockets: the reactor that [hosts](Shared::host_of) it, or one of as many I/O threads
//! as they need.
//!
//! Invariant: no reactor runs on for long while a set is not served.
//!
//! A hop between threads costs about as much as decoding the call, so the reactors keep their sets until [`Load`] says that threads
//! pay. A set stays where it is in memory, behind a lock. Only its poll moves, from one thread's poll into another's.
//!
//! A node that led and could not hear heartbeats would end live leases. So a reactor serves an overdue set itself, and
//! stands still if the set's thread has stalled in the middle of a round. Its groups then elect other leaders, as for any
//! stalled node.

#[cfg(test)]
mod tests;

use crate::callers::{Clients, FIRST_TOKEN};
use crate::clock::Clock;
use crate::load::Load;
use crate::outbox::ToClients;
use crate::shared::Shared;
use anyhow::Result;
use leasehold_machine::timing::SOCKETS_OVERDUE;
use leasehold_proto::Notice;
use leasehold_store::EarlyLookups;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};
use std::io;
use std::ops::Range;
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// In the poll of the thread that serves them.
pub const SET_TOKENS: Range<usize> = 1..FIRST_TOKEN;

/// A set is served at least this often, and reactors look this often for one that is overdue.
const ROUND_MICROS: u64 = 10_000;
/// While the I/O threads are in use, a busy thread begins a round this long after its last, and nobody has to wake it.
const PACE_MICROS: u64 = 250;
const STALL_STEP: Duration = Duration::from_millis(1);
const PARKED: Duration = Duration::from_secs(60);

/// No two share a cache line.
#[repr(align(64))]
pub struct SocketSet {
    number: usize,
    clients: Mutex<Clients>,
    descriptor: RawFd,
    /// When its own thread last ended a round.
    served_at: AtomicU64,
}

impl SocketSet {
    pub fn new(number: usize, clients: Clients) -> SocketSet {
        SocketSet { number, descriptor: clients.descriptor(), clients: clients.into(), served_at: Clock.now().into() }
    }

    /// One round, while the node [starts](crate::start). Returns whether there was anything to do.
    pub fn serve(&self) -> io::Result<bool> {
        round(&mut self.lock())
    }

    /// See [`Clients::greet_again`].
    pub fn greet_again(&self) {
        self.lock().greet_again();
    }

    /// See [`Clients::open`].
    pub fn open(&self, lookups: EarlyLookups) {
        self.lock().open(lookups);
        self.served_at.store(Clock.now(), Relaxed);
    }

    fn watch(&self, registry: &Registry, is_on: bool) -> io::Result<()> {
        let (source, token) = (&mut SourceFd(&self.descriptor), Token(SET_TOKENS.start + self.number));
        if is_on { registry.register(source, token, Interest::READABLE) } else { registry.deregister(source) }
    }

    fn bit(&self) -> u64 {
        1 << self.number
    }

    fn lock(&self) -> MutexGuard<'_, Clients> {
        self.clients.lock().expect("a panic ends the node")
    }

    /// Returns once the set has lately been served, by this thread if need be.
    fn keep_up(&self, shared: &Shared) -> Result<()> {
        while Clock.now() > self.served_at.load(Relaxed) + SOCKETS_OVERDUE {
            if let Ok(mut clients) = self.clients.try_lock() {
                return Ok(round(&mut clients).map(drop)?);
            }
            shared.check()?;
            std::thread::sleep(STALL_STEP);
        }
        Ok(())
    }
}

/// The I/O thread with this number. It returns once the reactors have.
pub fn run(number: usize, sets: &[SocketSet], shared: &Shared, mut poll: Poll) -> Result<()> {
    let (doorbell, mut events) = (&shared.outboxes[number].doorbell, Events::with_capacity(sets.len() + 1));
    let mut own = vec![false; sets.len()];
    loop {
        doorbell.answer();
        shared.check()?;
        if shared.has_ended.load(SeqCst) {
            return Ok(());
        }
        let (began, mut was_busy, mut has_work) = (Clock.now(), false, false);
        for (set, is_own) in sets.iter().zip(&mut own) {
            if (shared.thread_of(set.number) == Some(number)) != *is_own {
                *is_own = !*is_own;
                set.watch(poll.registry(), *is_own)?;
            }
            if *is_own {
                let mut clients = set.lock();
                was_busy |= round(&mut clients)?;
                has_work |= clients.has_work();
                set.served_at.store(Clock.now(), Relaxed);
            }
        }
        if !own.contains(&true) {
            doorbell.wait(&mut poll, &mut events, PARKED)?;
            continue;
        }
        let now = Clock.now();
        shared.io_micros.fetch_add(now - began, Relaxed);
        match (has_work, was_busy) {
            (true, _) => {}
            (false, true) => std::thread::sleep(Duration::from_micros(pause(began, now))),
            _ => _ = doorbell.wait(&mut poll, &mut events, Duration::from_micros(ROUND_MICROS))?,
        }
    }
}

/// Few clients' calls share packets, so their sockets cost little. Only a node's sole reactor is glad to be rid even of those.
fn threads_can_gain(shared: &Shared) -> bool {
    shared.settings.reactors == 1 || !shared.has_few_clients()
}

/// How long to sleep after a round that `began` then.
pub fn pause(began: u64, now: u64) -> u64 {
    (began + PACE_MICROS).saturating_sub(now)
}

/// Returns whether there was anything to do.
fn round(clients: &mut Clients) -> io::Result<bool> {
    let has_written = clients.write(Clock.now())?;
    let has_read = clients.read(true)?;
    if has_read {
        clients.write(Clock.now())?;
    }
    Ok(has_read || has_written)
}

/// A reactor's dealings with the sets.
pub struct Sockets {
    shared: Arc<Shared>,
    sets: Arc<[SocketSet]>,
    registry: Registry,
    /// On the first reactor of a node that has I/O threads.
    load: Option<Load>,
    reactor: usize,
    /// One bit for each set that it serves, and one for each whose poll has news.
    hosted: u64,
    news: u64,
    has_work: bool,
    next_look: u64,
    /// This round's, for each set.
    outgoing: Vec<Vec<ToClients>>,
}

impl Sockets {
    pub fn new(shared: Arc<Shared>, sets: Arc<[SocketSet]>, reactor: usize, registry: Registry) -> io::Result<Sockets> {
        let load = (reactor == 0 && shared.settings.io_threads > 0).then(|| Load::new(shared.settings.io_threads));
        let outgoing = sets.iter().map(|_| Vec::new()).collect();
        let mut sockets = Sockets {
            shared,
            sets,
            registry,
            load,
            reactor,
            hosted: 0,
            news: 0,
            has_work: false,
            next_look: 0,
            outgoing,
        };
        sockets.follow_moves()?;
        Ok(sockets)
    }

    pub fn has_work(&self) -> bool {
        self.has_work
    }

    pub fn note(&mut self, Token(token): Token) {
        self.news |= 1 << (token - SET_TOKENS.start);
    }

    /// At the start of a round, before the reactor looks in its mailbox.
    pub fn read(&mut self, now: u64) -> Result<()> {
        self.follow_moves()?;
        let (news, looks) = (std::mem::take(&mut self.news), now >= self.next_look);
        if looks {
            self.next_look = now + ROUND_MICROS;
        }
        for set in self.sets.iter() {
            if self.hosted & set.bit() != 0 {
                set.lock().read(news & set.bit() != 0)?;
            } else if looks {
                set.keep_up(&self.shared)?;
            }
        }
        Ok(())
    }

    pub fn notify(&mut self, connection: u64, notice: Notice) {
        self.outgoing[self.shared.set_of(connection)].push(ToClients::Notice(connection, notice));
    }

    pub fn broadcast(&mut self, notice: &Notice) {
        self.outgoing.iter_mut().for_each(|outgoing| outgoing.push(ToClients::Broadcast(notice.clone())));
    }

    /// Sends the round's notices.
    pub fn write(&mut self, now: u64) -> io::Result<()> {
        self.has_work = false;
        for (set, outgoing) in self.sets.iter().zip(&mut self.outgoing) {
            if self.hosted & set.bit() == 0 {
                self.shared.send(set.number, outgoing);
                continue;
            }
            self.shared.outboxes[set.number].put(outgoing);
            let mut clients = set.lock();
            clients.write(now)?;
            self.has_work |= clients.has_work();
            set.served_at.store(now, Relaxed);
        }
        Ok(())
    }

    /// Moves the sets if the load has changed.
    pub fn after_round(&mut self, began: u64, now: u64) -> io::Result<()> {
        let shared = &self.shared;
        let Some(load) = &mut self.load else { return Ok(()) };
        let threads = match load.after_round(began, now, || shared.io_micros.load(Relaxed)) {
            None => return Ok(()),
            Some(_) if shared.settings.shuffles_sockets && rand::random_ratio(3, 5) => return Ok(()),
            Some(_) if shared.settings.shuffles_sockets => rand::random_range(0..=shared.settings.io_threads),
            Some(needed) if threads_can_gain(shared) => needed,
            Some(_) => 0,
        };
        if threads == shared.io_threads_in_use() { Ok(()) } else { self.move_sets(threads) }
    }

    fn move_sets(&mut self, threads: usize) -> io::Result<()> {
        self.shared.use_io_threads(threads);
        self.follow_moves()
    }

    /// Takes the sets that are now its own, and lets the others go.
    fn follow_moves(&mut self) -> io::Result<()> {
        for set in self.sets.iter() {
            let is_host = !self.shared.uses_io_threads() && self.shared.host_of(set.number) == self.reactor;
            if is_host != (self.hosted & set.bit() != 0) {
                // Whoever had it may have left work, and whoever wrote to its outbox may have woken the wrong thread.
                (self.hosted, self.news, self.has_work) = (self.hosted ^ set.bit(), self.news | set.bit(), true);
                set.watch(&self.registry, is_host)?;
            }
        }
        Ok(())
    }
}
