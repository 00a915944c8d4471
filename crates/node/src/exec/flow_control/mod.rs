//! A leader's dealings with its coordinators, apart from what their calls ask of its machine.
//!
//! | Part | Says |
//! |---|---|
//! | [`spread`] | Which replica each coordinator should send its calls to |
//! | [`window`] | How much each may have on the way, while the link is full |
//! | [`dip`] | Whether the link is full, or a follower only late |
//! | [`open_calls`] | Which calls were lost, and need repeating |

mod dip;
mod open_calls;
mod spread;
mod window;

use crate::io::Io;
use crate::raft::Consensus;
use crate::reservations::Link;
use crate::transport::message::Body;
use leasehold_machine::contract::{Caller, ReplyTo};
use leasehold_machine::timing::{HEARTBEAT, MS};
use leasehold_proto::shed::Shed;
use leasehold_proto::*;
use open_calls::OpenCalls;
use rand::Rng;
use rustc_hash::FxHashSet;
use spread::{CROWD, Condition, STARVED_HOP, Spread, machine_leads_another};
use window::Window;

/// How often a leader looks at its load.
const PERIOD: u64 = 100 * MS;

/// Coordinators are counted over this long.
const CENSUS: u64 = 1_000 * MS;

/// The share that coordinators are told rises by this much in a millisecond, and falls twice as fast. They hear of it late,
/// so a share that followed each swing would leave the leader idle now and then.
const SLEW: f64 = 0.002;

#[derive(Default)]
pub struct FlowControl {
    spread: Spread,
    window: Window,
    open: OpenCalls,
    /// What coordinators are told to refuse, and the millisecond in which that was set.
    shed: (Shed, u64),
    /// Why, and until when that holds.
    cause: (Overload, u64),
    backlog_until: u64,
    next_period: u64,
    /// The bytes of all groups' entries that had passed between this node and its followers when the last period ended.
    logged: Option<u64>,
    /// Those that have called since the last census, and how many that found.
    callers: FxHashSet<Caller>,
    counted: usize,
    next_census: u64,
}

impl FlowControl {
    /// It owes nothing from an earlier term, but has that term's load.
    pub fn take_office(&mut self, now: u64) {
        let FlowControl { spread, window, counted, .. } = std::mem::take(self);
        *self = FlowControl {
            spread,
            window: Window::inherit(window.legacy()),
            counted,
            next_census: now + CENSUS,
            ..FlowControl::default()
        };
    }

    pub fn has_window(&self) -> bool {
        self.window.of_each(1).is_some()
    }

    pub fn coordinators(&self) -> usize {
        self.counted.max(self.callers.len())
    }

    /// Notes a call that has reached the leader, and gives it back if it is for the machine.
    pub fn take(&mut self, io: &mut Io, from: ReplyTo, request: Request, header: Header) -> Option<Request> {
        self.callers.insert(from.caller);
        match request {
            Request::Check { calls } => {
                let (calls, in_line) = self.open.check(from.caller, calls);
                self.reply(io, from, header, Response::Missing { calls, in_line, epoch: io.map.epoch });
            }
            Request::Reserve { bytes } => {
                self.open.open(from);
                io.reservations.reserve(header.0, from, bytes);
            }
            Request::Unreserve { call } => io.reservations.give_back(ReplyTo { id: call, ..from }),
            request => {
                if from.id != 0 {
                    self.open.open(from);
                    self.window.called();
                }
                return Some(request);
            }
        }
        None
    }

    /// Sends a leader's answer.
    pub fn reply(&mut self, io: &mut Io, to: ReplyTo, (group, term_and_clock): Header, mut response: Response) {
        if matches!(response, Response::Queued { .. }) {
            self.open.queued(to)
        } else {
            self.open.close(to)
        }
        if let Some(bytes) = response.large_read().filter(|&bytes| !io.reservations.lets_out(io.now, to, bytes)) {
            if matches!(response, Response::Writes(_)) && io.reservations.keep(group, to, bytes, response) {
                return self.open.open(to);
            }
            response = Response::NoRoom { bytes };
        }
        let ways = if self.spread.ways.leader == io.id { self.spread.ways } else { Ways::straight_to(io.id) };
        let window = self.window.of_each(self.coordinators());
        let is_refusing = io.now < self.cause.1 || self.shed.0 != Shed::NONE;
        let cause = format::Since(if is_refusing { self.cause.0 } else { Overload::Limit });
        io.reply_with(
            to,
            group,
            term_and_clock,
            Some(Ways { window, shed: self.shed.0, has_backlog: io.now < self.backlog_until, cause, ..ways }),
            response,
        );
    }

    /// The leader now refuses this much. `is_idle`: nothing stands in its lines.
    pub fn refuses(&mut self, now: u64, shed: Shed, is_idle: bool) {
        let (told, step) = (self.shed.0, (now / MS - self.shed.1) as f64 * SLEW);
        let least = if is_idle && step > SLEW { Shed::NONE } else { told.minus(2.0 * step) };
        self.shed = (shed.min(told.plus(step)).max(least), now / MS);
    }

    /// It refuses for this cause.
    pub fn blame(&mut self, now: u64, cause: Overload) {
        self.cause = (cause, now + PERIOD);
    }

    /// The first in its lines has waited this long. Its answer takes a moment more.
    pub fn line_waited(&mut self, now: u64, wait: u64) {
        if wait > PERIOD {
            self.backlog_until = now + 2 * PERIOD;
        }
    }

    pub fn turned_away(&mut self, call: ReplyTo) {
        self.open.close(call);
    }

    pub fn disconnected(&mut self, caller: Caller) {
        self.open.forget(caller);
    }

    /// A leader's part of a round.
    pub fn serve(&mut self, io: &mut Io, raft: &mut Consensus) {
        if io.now >= self.next_period && !io.health.vitals.is_waking(io.now) {
            self.next_period = io.now + PERIOD;
            self.open.tick(io.now);
            self.end_period(io, raft);
        }
        if io.reservations.is_in_use(io.now) {
            // An echo may wait for the next heartbeat.
            io.reservations.observe(match raft.lag(io).saturating_sub(self.window.usual_round_trip()) {
                ..HEARTBEAT => Link::Free,
                HEARTBEAT..PERIOD => Link::Busy,
                _ => Link::Full,
            });
        }
    }

    fn end_period(&mut self, io: &mut Io, raft: &mut Consensus) {
        if io.now >= self.next_census {
            (self.counted, self.next_census) = (std::mem::take(&mut self.callers).len(), io.now + CENSUS);
        }
        let is_bulky = io.reservations.is_in_use(io.now);
        let is_watchful = self.window.is_watchful() || is_bulky;
        self.window.has_starved_followers = raft.has_only_starved_followers(io.now);
        let logged = raft.voting_followers().map(|it| io.transport.log_bytes(it.id)).sum::<u64>();
        let before = self.logged.replace(logged).unwrap_or(logged);
        self.window.adjust(io.now, self.coordinators(), logged.saturating_sub(before), raft.lag(io));
        // A last follower may itself be late. A queue on this node's link delays its other peers too.
        let (on_link, only) = (self.window.queue_delay(), raft.last_follower(io.now));
        let is_shared = |only| io.transport.quickest_besides(io.now, only).is_some_and(|took| took >= on_link / 2);
        // Followers spare a link packets, but no bytes.
        let delay = io.admission.delay().max(if !is_bulky && only.is_none_or(is_shared) { on_link } else { 0 });
        let followers: Vec<_> = raft.voting_followers().map(|follower| follower.id).collect();
        self.spread.seat(io.id, &followers);
        if io.tuning.shuffles_coordinators && io.rng.random_ratio(1, 10) {
            self.spread.ways.followers[io.rng.random_range(0..2)].1 = io.rng.random_range(0..=ROUTING_BUCKETS / 2);
        }
        let is_crowded = self.coordinators() >= CROWD && !io.tuning.shuffles_coordinators;
        let may_gain = |node| !is_crowded || !machine_leads_another(&io.map, node, raft.group);
        let condition = |node| {
            let (delay, distance) = (io.transport.delay_of(io.now, node), io.transport.distances.of(node));
            match raft.voting_followers().find(|follower| follower.id == node && follower.is_live(io.now)) {
                Some(_) if !delay.is_finite() => Condition::Away,
                // Its coordinators move before they would all fall to one leader at once, but not to a starved one.
                Some(it) if it.is_leaving() => Condition::Away,
                Some(it) if raft.announced_successor(io.now) == Some(node) && !it.has_starved_leader(io) => {
                    Condition::Away
                }
                Some(_) if !may_gain(node) => Condition::Away,
                // Every commit waits for it.
                Some(it) if it.is_starved(io) && raft.last_follower(io.now) == Some(node) => Condition::Away,
                Some(follower) if follower.is_starved(io) => Condition::Costly(STARVED_HOP + distance),
                Some(follower) if follower.sickness().min(delay).is_far_above(io.health.vitals.delay()) => {
                    Condition::Sick
                }
                Some(_) => Condition::at(distance),
                None => Condition::Away,
            }
        };
        let was_in_use = self.spread.is_in_use();
        self.spread.adjust(io.now, delay, self.coordinators(), condition);
        for to in followers.into_iter().filter(|_| is_watchful || was_in_use) {
            // A last follower would lead across the same link, and has seen no load to compare a dip with.
            let window =
                self.window.legacy().filter(|_| self.window.is_proven() || raft.last_follower(io.now).is_none());
            let (ways, coordinators) = (self.spread.ways, self.coordinators() as u32);
            raft.send(to, Body::Ways { ways, window, coordinators, sent_at: io.now });
        }
    }

    /// From another replica.
    pub fn hear(&mut self, io: &Io, raft: &mut Consensus, from: NodeId, body: Body) {
        match body {
            Body::Ways { ways, window, coordinators, sent_at } if raft.leader() == Some(from) => {
                (self.spread.ways, self.window, self.counted) = (ways, Window::inherit(window), coordinators as usize);
                raft.send(
                    from,
                    Body::Load { queue_delay: io.admission.delay().try_into().unwrap_or(u32::MAX), sent_at },
                );
            }
            Body::Load { queue_delay, sent_at } if raft.is_leader() && sent_at <= io.now => {
                let waited = u64::from(queue_delay) + io.admission.delay();
                let took = (io.now - sent_at).saturating_sub(io.transport.distances.of(from));
                self.window.round_trip(took, waited, self.spread.relays(from));
                self.spread.hear(io.now, from, queue_delay.into(), took);
            }
            _ => {}
        }
    }
}

/// A reply's group, term and lease clock.
pub type Header = (GroupId, (u64, LeaseTime));
