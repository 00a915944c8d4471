//! One of a node's threads. It owns some groups, and their connections to other nodes.
//!
//! In each round it reads its mailbox and the sockets that are ready, runs each request to its end, and writes each
//! socket once. So the busier it is, the less each request costs.

use crate::callers::PeerLinks;
use crate::doorbell::DOORBELL;
use crate::hold_ups::HoldUps;
use crate::io_threads::{self, SET_TOKENS, SocketSet, Sockets};
use crate::mailbox::{Letter, Mailbox};
use crate::metrics::Report;
use crate::peers::{self, Peers};
use crate::polling::Polling;
use crate::shared::Shared;
use anyhow::Result;
use leasehold_node::{Event, Node, NodeInfo, Outputs};
use mio::{Events, Poll, Token};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

const SWEEP_MICROS: u64 = 200_000;
/// How long a round works on the calls that wait in the node's queue.
const BACKLOG_MICROS: u64 = 2_000;
const SLOW_ROUND_MICROS: u64 = 150_000;
const TRANSFER_MICROS: u64 = 2_000_000;
/// After the leaders have been transferred, clients still have to hear of the new ones.
const LINGER_MICROS: u64 = 100_000;
/// How long a node that stops waits for its peers to take its receipts.
const RECEIPT_MICROS: u64 = 1_000_000;

pub struct Reactor {
    number: usize,
    shared: Arc<Shared>,
    poll: Poll,
    sockets: Sockets,
    links: PeerLinks,
    peers: Peers,
    node: Node,
    inbox: Vec<Letter>,
    /// As of the last round.
    info: NodeInfo,
    outputs: Outputs,
    /// This round's letters, for each reactor.
    letters: Vec<Vec<Letter>>,
    busy_micros: u64,
    has_early_notes: bool,
    exit_at: Option<u64>,
}

impl Reactor {
    pub fn new(shared: Arc<Shared>, poll: Poll, sets: Arc<[SocketSet]>, node: Node) -> Result<Reactor> {
        let (number, settings) = (node.reactor(), &shared.settings);
        Ok(Reactor {
            number,
            sockets: Sockets::new(shared.clone(), sets, number, poll.registry().try_clone()?)?,
            links: PeerLinks::new(shared.clone(), poll.registry().try_clone()?),
            info: node.info(),
            peers: Peers::new(settings.routes.clone(), settings.tls.clone(), poll.registry().try_clone()?),
            node,
            inbox: Vec::new(),
            outputs: Outputs::default(),
            letters: shared.mailboxes.iter().map(|_| Vec::new()).collect(),
            busy_micros: 0,
            has_early_notes: true,
            exit_at: None,
            poll,
            shared,
        })
    }

    /// Returns once the node has been asked to stop and other nodes have taken over.
    pub fn run(mut self) -> Result<()> {
        let (shared, mut events) = (self.shared.clone(), Events::with_capacity(1024));
        let (clock, mailbox) = (shared.clock, &shared.mailboxes[self.number]);
        let mut polling = Polling::new(shared.work.clone(), self.number, std::thread::available_parallelism()?.get());
        let (mut due, mut next_sweep, mut began) = (0u64, 0, 0);
        let mut hold_ups = HoldUps::new(clock.now());
        loop {
            let rested_from = clock.now();
            let busy = self.sockets.has_work() || self.links.has_work();
            let idle = if busy { 0 } else { due.min(next_sweep).saturating_sub(rested_from) };
            if shared.uses_io_threads() {
                std::thread::sleep(Duration::from_micros(io_threads::pause(began, rested_from).min(idle)));
            }
            let (poll_until, mut found) = (rested_from + polling.micros().min(idle), false);
            while !found && poll_until > rested_from && clock.now() < poll_until {
                std::thread::yield_now();
                found = mailbox.doorbell.wait(&mut self.poll, &mut events, Duration::ZERO)?;
            }
            if !found {
                let timeout = Duration::from_micros(idle - (poll_until - rested_from));
                mailbox.doorbell.wait(&mut self.poll, &mut events, timeout)?;
            }

            let now = clock.now();
            began = now;
            polling.after_wait(now, now - rested_from, self.busy_micros);
            if let Some((micros, worked)) = hold_ups.after_wait(rested_from, idle, now) {
                self.node.held_up(micros, worked);
            }
            for event in &events {
                match event.token() {
                    DOORBELL => {}
                    Token(token) if SET_TOKENS.contains(&token) => self.sockets.note(Token(token)),
                    Token(peers::FIRST_TOKEN..) => self.peers.note(event, &self.info, &mut self.links, now),
                    _ => self.links.note(event, now),
                }
            }
            self.sockets.read(now)?;
            mailbox.doorbell.answer();
            self.links.read(|now, arrived, message| {
                self.node.waited(now, now.saturating_sub(arrived));
                self.node.peer(now, message);
            });
            self.read_letters(mailbox);
            let (node, until) = (&mut self.node, clock.now() + BACKLOG_MICROS);
            while node.serve(clock.now()) && clock.now() < until {}
            node.synced(clock.now(), shared.synced());
            due = node.poll(clock.now(), &mut self.outputs);
            mailbox.set_backed_up(node.backed_up());
            // The node cannot tell a failing disk from a damaged replica, so nothing that it concluded may leave.
            shared.check()?;
            self.publish();
            if now >= next_sweep {
                next_sweep = now + SWEEP_MICROS;
                self.links.sweep(now, self.info.format);
                self.peers.sweep(&self.info, &mut self.links, now);
            }
            self.send()?;
            let awaited = self.node.awaited_sync().unwrap_or(u64::MAX);
            mailbox.awaited_sync.store(awaited, SeqCst);
            if awaited <= shared.synced() {
                due = now;
            }
            self.account(now, &hold_ups)?;
            if shared.stop.load(SeqCst) {
                if self.may_exit(now) {
                    return Ok(());
                }
                due = due.min(now + 1_000);
            }
        }
    }

    fn read_letters(&mut self, mailbox: &Mailbox) {
        mailbox.take(&mut self.inbox);
        let mut inbox = std::mem::take(&mut self.inbox);
        self.take_early_notes(mailbox);
        for letter in inbox.drain(..) {
            let now = self.shared.clock.now();
            match letter {
                Letter::Call(arrival) => self.node.arrive(now, arrival),
                Letter::Mail(mail) => {
                    self.node.mail(now, mail);
                    self.take_early_notes(mailbox);
                }
                Letter::Connection(connection) => _ = self.links.adopt(*connection),
                Letter::ClientClosed(id) => self.node.closed(now, id),
                // After the sockets, and so after what the peer sent before it died.
                Letter::PeerClosed(peer) => self.node.peer_closed(now, peer),
                Letter::PeerAppeared(peer) => self.peers.appeared(peer),
                Letter::Visit(visit) => visit(&mut self.node),
                Letter::Probe(probe) => _ = probe.send(self.report()),
            }
        }
        self.inbox = inbox;
    }

    /// As soon as it has its replicas, which all but the first reactor get by mail. So they hear no peer before.
    fn take_early_notes(&mut self, mailbox: &Mailbox) {
        if self.has_early_notes && (self.node.map().is_some() || self.shared.node().map().is_none()) {
            self.has_early_notes = false;
            let early = mailbox.early_notes().take();
            early.into_iter().for_each(|early| self.node.take_up(self.shared.clock.now(), early));
        }
    }

    /// Before anything leaves that could make somebody count on it.
    fn publish(&mut self) {
        if !self.node.matches(&self.info) {
            self.info = self.node.info();
            if self.number == 0 {
                self.shared.set_node(self.info.clone());
            }
        }
    }

    fn send(&mut self) -> Result<()> {
        let (now, outputs) = (self.shared.clock.now(), &mut self.outputs);
        for event in &outputs.events {
            let files = &self.shared.settings.cluster_files;
            match (event, self.node.map()) {
                (Event::Joined { .. } | Event::Map { .. }, Some(map)) => files.keep(map.name()),
                (&Event::Admitted { cluster }, _) => files.keep(cluster),
                _ => {}
            }
        }
        for (lane, message) in outputs.peers.drain(..) {
            self.peers.send(&self.info, &mut self.links, now, lane, &message);
        }
        self.peers.flush(&mut self.links, now);
        outputs.mail.drain(..).for_each(|(to, mail)| self.letters[to].push(Letter::Mail(mail)));
        self.shared.mailboxes.iter().zip(&mut self.letters).for_each(|(to, letters)| to.post(letters));
        outputs.notices.drain(..).for_each(|(connection, notice)| self.sockets.notify(connection, notice));
        outputs.broadcasts.drain(..).for_each(|notice| self.sockets.broadcast(&notice));
        self.sockets.write(now)?;
        self.links.flush();
        outputs.events.drain(..).for_each(|event| crate::events::log(&event));
        Ok(())
    }

    fn account(&mut self, began: u64, hold_ups: &HoldUps) -> Result<()> {
        let now = self.shared.clock.now();
        self.busy_micros += now - began;
        if now - began > SLOW_ROUND_MICROS {
            let (ms, working) = ((now - began) / 1_000, hold_ups.worked() / 1_000);
            leasehold_service::limited!(warn, ms, working, "the node was held up");
        }
        Ok(self.sockets.after_round(began, now)?)
    }

    /// Transfers its groups' leaders, leaves receipts if the marker will be lost, and waits for the other reactors to do the same.
    fn may_exit(&mut self, now: u64) -> bool {
        let node = &mut self.node;
        let exit_at = self.exit_at.get_or_insert_with(|| {
            if self.number == 0 {
                tracing::info!("transferring leaders before stopping");
            }
            node.transfer_leaders();
            now + TRANSFER_MICROS
        });
        self.shared.leading[self.number].store(!node.leaders_transferred() || node.relays_calls(), SeqCst);
        if !self.shared.leading.iter().any(|leading| leading.load(SeqCst)) {
            *exit_at = (now + LINGER_MICROS).min(*exit_at);
        }
        if now < *exit_at || !self.shared.loses_marker.load(SeqCst) {
            return now >= *exit_at;
        }
        node.give_receipts();
        self.shared.owes_receipts[self.number].store(!node.receipts_kept(), SeqCst);
        now >= *exit_at + RECEIPT_MICROS || !self.shared.owes_receipts.iter().any(|owes| owes.load(SeqCst))
    }

    fn report(&self) -> Report {
        Report::new(&self.node, &self.peers.reached(), &self.links, self.busy_micros)
    }
}
