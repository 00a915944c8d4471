//! One of a node's threads. It owns some groups and the connections that were opened for them.
//!
//! In each round it reads its mailbox and the sockets that are ready, runs each request to its end, and writes each
//! socket once. So the busier it is, the less each request costs.

use crate::callers::Callers;
use crate::hold_ups::HoldUps;
use crate::intake::Intake;
use crate::mailbox::{Letter, Mailbox};
use crate::mailed_calls::{MailedCall, MailedCalls};
use crate::metrics::Report;
use crate::peers::{self, Peers};
use crate::polling::Polling;
use crate::shared::{MAILBOX, Shared};
use anyhow::Result;
use leasehold_node::{Event, Outputs};
use mio::net::TcpListener;
use mio::{Events, Interest, Poll, Token};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

const LISTENER: Token = Token(0);
const SWEEP_MICROS: u64 = 200_000;
const SLOW_ROUND_MICROS: u64 = 150_000;
/// How long calls from other reactors may be served in one round: in the order in which they came, and then by turns.
const IN_ORDER_MICROS: u64 = 500;
const BACKLOG_MICROS: u64 = 2_000;
const TRANSFER_MICROS: u64 = 2_000_000;
/// After the leaders have been transferred, clients still have to hear of the new ones.
const LINGER_MICROS: u64 = 100_000;
/// How long a node whose machine is shutting down waits for its peers to take its receipts.
const RECEIPT_MICROS: u64 = 1_000_000;

pub struct Reactor {
    number: usize,
    shared: Arc<Shared>,
    poll: Poll,
    /// The first reactor accepts every connection, and hands it on after its hello.
    listener: Option<TcpListener>,
    callers: Callers,
    peers: Peers,
    intake: Intake,
    inbox: Vec<Letter>,
    mailed: MailedCalls,
    outputs: Outputs,
    /// This round's letters, for each reactor.
    letters: Vec<Vec<Letter>>,
    busy_micros: u64,
    exit_at: Option<u64>,
}

impl Reactor {
    pub fn new(shared: Arc<Shared>, poll: Poll, mut listener: Option<TcpListener>, intake: Intake) -> Result<Reactor> {
        if let Some(listener) = &mut listener {
            poll.registry().register(listener, LISTENER, Interest::READABLE)?;
        }
        let (number, settings) = (intake.node.reactor(), &shared.settings);
        Ok(Reactor {
            number,
            listener,
            callers: Callers::new(number, shared.clone(), poll.registry().try_clone()?),
            peers: Peers::new(settings.routes.clone(), settings.tls.clone(), poll.registry().try_clone()?),
            intake,
            inbox: Vec::new(),
            mailed: MailedCalls::default(),
            outputs: Outputs::default(),
            letters: shared.mailboxes.iter().map(|_| Vec::new()).collect(),
            busy_micros: 0,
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
        let (mut due, mut next_sweep, mut accepting) = (0u64, 0, true);
        let mut hold_ups = HoldUps::new(clock.now());
        loop {
            let rested_from = clock.now();
            let busy = accepting || self.callers.has_work() || !self.mailed.is_empty();
            let idle = if busy { 0 } else { due.min(next_sweep).saturating_sub(rested_from) };
            let (poll_until, mut found) = (rested_from + polling.micros().min(idle), false);
            while !found && poll_until > rested_from && clock.now() < poll_until {
                std::thread::yield_now();
                found = mailbox.wait(&mut self.poll, &mut events, Duration::ZERO)?;
            }
            if !found {
                mailbox.wait(&mut self.poll, &mut events, Duration::from_micros(idle - (poll_until - rested_from)))?;
            }

            let now = clock.now();
            polling.after_wait(now, now - rested_from, self.busy_micros);
            if let Some((micros, worked)) = hold_ups.after_wait(rested_from, idle, now) {
                self.intake.node.held_up(micros, worked);
            }
            for event in &events {
                match event.token() {
                    LISTENER => accepting = true,
                    MAILBOX => {}
                    Token(peers::FIRST_TOKEN..) => self.peers.note(event, &self.intake.node, &mut self.callers, now),
                    _ => self.callers.note(event, now),
                }
            }
            accepting = accepting && self.listener.as_ref().is_some_and(|listener| self.callers.accept(listener));
            self.callers.serve(&mut self.intake);
            self.read_letters(mailbox);
            self.serve_backlog(mailbox);
            let node = &mut self.intake.node;
            node.synced(clock.now(), shared.synced());
            due = node.poll(clock.now(), &mut self.outputs);
            // The node cannot tell a failing disk from a damaged replica, so nothing that it concluded may leave.
            shared.check()?;
            if now >= next_sweep {
                next_sweep = now + SWEEP_MICROS;
                self.callers.sweep(now, node.format())?;
                self.peers.sweep(node, &mut self.callers, now);
                // After a failure to accept, the listener reports nothing new for those that already wait.
                accepting = self.listener.is_some();
            }
            self.send();
            let awaited = self.intake.node.awaited_sync().unwrap_or(u64::MAX);
            mailbox.awaited_sync.store(awaited, SeqCst);
            if awaited <= shared.synced() {
                due = now;
            }
            self.account(now, &hold_ups);
            if shared.stop.load(SeqCst) {
                if self.may_exit(now) {
                    return Ok(());
                }
                due = due.min(now + 1_000);
            }
        }
    }

    /// Calls are served as they come, until there is a backlog. Then their connections take turns.
    fn read_letters(&mut self, mailbox: &Mailbox) {
        let clock = self.shared.clock;
        mailbox.take(&mut self.inbox);
        let (mut inbox, mut now) = (std::mem::take(&mut self.inbox), clock.now());
        let arrived = now.saturating_sub(self.shared.front_wait.load(Relaxed));
        let deadline = now + IN_ORDER_MICROS;
        for letter in inbox.drain(..) {
            match letter {
                Letter::Call(mailed) if mailed.is_urgent() => self.intake.call(now, mailed.connection, mailed.call),
                Letter::Call(mailed) if self.mailed.is_empty() && now <= deadline => {
                    now = self.serve(now, arrived, mailed)
                }
                Letter::Call(mailed) => self.mailed.push(arrived, mailed),
                Letter::Mail(mail) => self.intake.mail(now, mail),
                Letter::Notice(id, notice) => self.callers.notify(id, now, &self.intake.node, notice),
                Letter::Broadcast(notice) => self.callers.broadcast(&notice),
                Letter::Connection(connection) => _ = self.callers.adopt(*connection),
                Letter::ClientClosed(id) => {
                    self.mailed.close(id).into_iter().for_each(|last| self.intake.call(now, id, last.call));
                    self.intake.node.closed(now, id);
                    self.intake.jobs.cancel(id);
                }
                // After the sockets, and so after what the peer sent before it died.
                Letter::PeerClosed(peer) => self.intake.node.peer_closed(now, peer),
                Letter::PeerAppeared(peer) => self.peers.appeared(peer),
                Letter::Visit(visit) => visit(&mut self.intake.node),
                Letter::Probe(probe) => _ = probe.send(self.report()),
            }
        }
        self.inbox = inbox;
    }

    /// Returns the time when it is done.
    fn serve(&mut self, now: u64, arrived: u64, mailed: MailedCall) -> u64 {
        self.callers.note_wait(now - arrived);
        self.intake.call(now, mailed.connection, mailed.call);
        self.shared.clock.now()
    }

    fn serve_backlog(&mut self, mailbox: &Mailbox) {
        let mut now = self.shared.clock.now();
        let deadline = now + BACKLOG_MICROS;
        while now <= deadline
            && let Some((arrived, mailed)) = self.mailed.pop()
        {
            now = self.serve(now, arrived, mailed);
        }
        mailbox.unserved_bytes.store(self.mailed.bytes(), SeqCst);
    }

    fn send(&mut self) {
        let (now, outputs, reactors) = (self.shared.clock.now(), &mut self.outputs, self.letters.len() as u64);
        for event in &outputs.events {
            let files = &self.shared.settings.cluster_files;
            match (event, self.intake.node.map()) {
                (Event::Joined { .. } | Event::Map { .. }, Some(map)) => files.keep(map.name()),
                (&Event::Admitted { cluster }, _) => files.keep(cluster),
                _ => {}
            }
        }
        for (lane, message) in outputs.peers.drain(..) {
            self.peers.send(&self.intake.node, &mut self.callers, now, lane, &message);
        }
        self.peers.flush(&mut self.callers, now);
        outputs.mail.drain(..).for_each(|(to, mail)| self.letters[to].push(mail.into()));
        for (id, notice) in outputs.notices.drain(..) {
            match (id % reactors) as usize {
                owner if owner == self.number => self.callers.notify(id, now, &self.intake.node, notice),
                owner => self.letters[owner].push(Letter::Notice(id, notice)),
            }
        }
        for notice in outputs.broadcasts.drain(..) {
            self.letters.iter_mut().for_each(|letters| letters.push(Letter::Broadcast(notice.clone())));
        }
        self.callers.letters.drain(..).for_each(|(to, letter)| self.letters[to].push(letter));
        self.shared.mailboxes.iter().zip(&mut self.letters).for_each(|(to, letters)| to.post(letters));
        self.callers.flush();
        outputs.disconnected.drain(..).for_each(|caller| self.intake.ahead.forget(caller));
        outputs.events.drain(..).for_each(|event| crate::events::log(&event));
    }

    fn account(&mut self, began: u64, hold_ups: &HoldUps) {
        let now = self.shared.clock.now();
        self.busy_micros += now - began;
        if now - began > SLOW_ROUND_MICROS {
            let (ms, working) = ((now - began) / 1_000, hold_ups.worked() / 1_000);
            leasehold_service::limited!(warn, ms, working, "the node was held up");
        }
        let Intake { node, ahead, .. } = &mut self.intake;
        let wait = self.callers.take_wait();
        if self.number == 0 {
            self.shared.front_wait.store(wait, Relaxed);
        }
        node.waited(now, wait.max(ahead.wait()));
        ahead.set_shed(node.shed());
        ahead.set_page_bytes(node.page_bytes());
    }

    /// Transfers its groups' leaders, leaves receipts if the machine stops too, and waits for the other reactors to do the same.
    fn may_exit(&mut self, now: u64) -> bool {
        let node = &mut self.intake.node;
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
        if now < *exit_at || !self.shared.machine_stops.load(SeqCst) {
            return now >= *exit_at;
        }
        node.give_receipts();
        self.shared.owes_receipts[self.number].store(!node.receipts_kept(), SeqCst);
        now >= *exit_at + RECEIPT_MICROS || !self.shared.owes_receipts.iter().any(|owes| owes.load(SeqCst))
    }

    fn report(&self) -> Report {
        let map = self.intake.node.map().filter(|_| self.number == 0);
        Report::new(self.intake.node.status(), map, &self.peers.reached(), &self.callers, self.busy_micros)
    }
}
