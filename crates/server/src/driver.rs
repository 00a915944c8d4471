//! The loop that runs a node.

use crate::admission::Admission;
use crate::callers::{Bounds, Callers};
use crate::couriers::Couriers;
use crate::doorbell::{Clock, Doorbell, Spin};
use crate::logging;
use crate::metrics::{Endpoints, Probe, Report};
use crate::peers::{self, Peers};
use crate::threads::Threads;
use anyhow::{Result, bail};
use leasehold_core::node::{Node, Outputs};
use leasehold_net::{Routes, Tls};
use leasehold_store::{Event, ReadAhead};
use mio::net::TcpListener;
use mio::{Events, Interest, Poll, Token};
use signal_hook::consts::{SIGINT, SIGTERM};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, sync_channel};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

const LISTENER: Token = Token(0);
const DOORBELL: Token = Token(1);
const SWEEP_MICROS: u64 = 200_000;
const SLOW_ROUND_MICROS: u64 = 150_000;
const HAND_OVER_MICROS: u64 = 2_000_000;
/// After the handover, clients still have to hear of the new leaders.
const LINGER_MICROS: u64 = 100_000;

/// What the log's thread tells the loop.
pub struct Syncs {
    doorbell: Arc<Doorbell>,
    sequence: AtomicU64,
    failure: OnceLock<String>,
}

impl Syncs {
    pub fn report(&self, event: Event) {
        match event {
            Event::Synced(sequence) => self.sequence.store(sequence, SeqCst),
            Event::Failed(error) => drop(self.failure.set(error)),
        }
        self.doorbell.ring();
    }

    /// Fails once the disk has.
    pub fn check(&self) -> Result<()> {
        self.failure.get().map_or(Ok(()), |error| bail!("the node stops: {error}"))
    }
}

pub struct Driver {
    poll: Poll,
    callers: Callers,
    peers: Peers,
    spin: Spin,
    busy_micros: u64,
    probes: Option<Receiver<Probe>>,
    stop: Arc<AtomicBool>,
    pub doorbell: Arc<Doorbell>,
    pub syncs: Arc<Syncs>,
    pub clock: Clock,
}

impl Driver {
    pub fn new(
        mut listener: TcpListener,
        address: String,
        tls: Option<Tls>,
        routes: Routes,
        bounds: Bounds,
        threads: Threads,
    ) -> Result<Driver> {
        let (poll, clock) = (Poll::new()?, Clock::start());
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        let doorbell = Arc::new(Doorbell::new(&poll, DOORBELL)?);
        let stop = Arc::new(AtomicBool::new(false));
        signal_hook::flag::register(SIGTERM, stop.clone())?;
        signal_hook::flag::register(SIGINT, stop.clone())?;
        let couriers = Couriers::start(threads.couriers, threads.spin / 2)?;
        Ok(Driver {
            callers: Callers::new(
                listener,
                address,
                poll.registry().try_clone()?,
                tls.clone(),
                bounds,
                clock,
                couriers,
            ),
            spin: Spin::new(threads.spin),
            busy_micros: 0,
            peers: Peers::new(routes, tls, poll.registry().try_clone()?),
            syncs: Arc::new(Syncs { doorbell: doorbell.clone(), sequence: 0.into(), failure: OnceLock::new() }),
            probes: None,
            poll,
            stop,
            doorbell,
            clock,
        })
    }

    /// What the metrics listener needs to ask the loop.
    pub fn endpoints(&mut self, dir: PathBuf, tls: Option<Tls>) -> Endpoints {
        let (probes, asked) = sync_channel(64);
        self.probes = Some(asked);
        Endpoints {
            probes,
            doorbell: self.doorbell.clone(),
            histograms: self.callers.stopwatch.histograms.clone(),
            dir,
            tls,
        }
    }

    /// Returns after SIGTERM or SIGINT, once other nodes have taken over.
    pub fn run(mut self, node: &mut Node, mut ahead: ReadAhead) -> Result<()> {
        let mut events = Events::with_capacity(1024);
        let mut outputs = Outputs::default();
        let (mut due, mut next_sweep, mut synced, mut accepting) = (0u64, 0, 0, true);
        let (mut exit_at, mut admission) = (None, Admission::default());
        loop {
            let busy = accepting || self.callers.has_work();
            let idle = if busy { 0 } else { due.min(next_sweep).saturating_sub(self.clock.now()) };
            self.doorbell.wait(&mut self.poll, &mut events, Duration::from_micros(idle), &mut self.spin)?;

            let now = self.clock.now();
            for event in &events {
                match event.token() {
                    LISTENER => accepting = true,
                    DOORBELL => {}
                    Token(peers::FIRST_TOKEN..) => self.peers.note(event, node, now),
                    _ => self.callers.note(event, now),
                }
            }
            accepting = accepting && self.callers.accept()?;
            self.callers.serve(node, &mut ahead);
            synced = self.pass_syncs(node, synced);
            due = node.poll(self.clock.now(), &mut outputs);
            // The node cannot tell a failing disk from a damaged replica, so nothing that it concluded may leave.
            self.syncs.check()?;
            if now >= next_sweep {
                next_sweep = now + SWEEP_MICROS;
                self.callers.sweep(now);
                self.peers.sweep(node, now);
                // After a failure to accept, the listener reports nothing new for those that already wait.
                accepting = true;
            }
            self.send(node, &mut outputs);
            let end = self.clock.now();
            self.account(end - now);
            node.set_shed(admission.after_round(end, end - now, self.callers.take_wait()));
            self.answer_probes(node, exit_at.is_some());

            if self.stop.load(SeqCst) {
                let exit_at = exit_at.get_or_insert_with(|| {
                    tracing::info!("handing over before stopping");
                    node.hand_over();
                    now + HAND_OVER_MICROS
                });
                if node.handed_over() {
                    *exit_at = (now + LINGER_MICROS).min(*exit_at);
                }
                if now >= *exit_at {
                    return Ok(());
                }
                due = due.min(now + 1_000);
            }
        }
    }

    fn account(&mut self, round_micros: u64) {
        self.busy_micros += round_micros;
        if round_micros > SLOW_ROUND_MICROS {
            logging::limited!(warn, ms = round_micros / 1_000, "the node was held up");
        }
    }

    fn pass_syncs(&self, node: &mut Node, passed: u64) -> u64 {
        let sequence = self.syncs.sequence.load(SeqCst);
        if sequence != passed {
            node.synced(self.clock.now(), sequence);
        }
        sequence
    }

    fn send(&mut self, node: &Node, outputs: &mut Outputs) {
        let now = self.clock.now();
        self.callers.appeared.drain(..).for_each(|id| self.peers.appeared(id));
        outputs.peers.drain(..).for_each(|(lane, message)| self.peers.send(node, now, lane, &message));
        self.peers.flush(now);
        outputs.notices.drain(..).for_each(|(id, notice)| self.callers.notify(id, now, notice));
        outputs.broadcasts.drain(..).for_each(|notice| self.callers.broadcast(&notice));
        self.callers.flush();
        outputs.events.drain(..).for_each(|event| logging::event(&event));
    }

    fn answer_probes(&self, node: &Node, stopping: bool) {
        for probe in self.probes.iter().flat_map(Receiver::try_iter) {
            let (connections, buffered) = (self.callers.count(), self.callers.buffered());
            let _ = probe.send(Report {
                status: node.status(),
                reached: self.peers.reached(),
                connections,
                buffered,
                busy_micros: self.busy_micros,
                stopping,
            });
        }
    }
}
