//! A leader's dealings with its coordinators, apart from what their calls ask of its machine.
//!
//! | Part | Says |
//! |---|---|
//! | [`spread`] | Which replica each coordinator should send its calls to |
//! | [`window`] | How much each may have on the way, while the link is full |
//! | [`callers`] | How many there are, and whether this node's link delays them too |
//! | [`dip`] | If they cannot tell: whether the link is full, or only late |
//! | [`headroom`] | Whether followers that answer in bursts only stall, or cannot carry the log |
//! | [`log_limit`] | How much each may have on the way, while the followers cannot carry the log |
//! | [`open_calls`] | Which calls were lost, and need repeating |

mod callers;
mod dip;
mod headroom;
mod log_limit;
mod open_calls;
mod spread;
mod window;

use crate::io::Io;
use crate::raft::Consensus;
use crate::reservations::Link;
use crate::transport::message::Body;
use callers::{Callers, Followers, OwnLink};
use headroom::Headroom;
use leasehold_machine::contract::{Caller, ReplyTo};
use leasehold_machine::timing::{HEARTBEAT, MS};
use leasehold_proto::shed::Shed;
use leasehold_proto::*;
use log_limit::LogLimit;
use open_calls::OpenCalls;
use rand::Rng;
use spread::{CROWD, Condition, STARVED_HOP, Spread, machine_leads_another};
use window::{FULL, LONGEST, MOST_WAITED, Window, least_bytes};

/// How often a leader looks at its load.
const PERIOD: u64 = 100 * MS;

/// The share that coordinators are told rises by this much in a millisecond, and falls twice as fast. They hear of it late,
/// so a share that followed each swing would leave the leader idle now and then.
const SLEW: f64 = 0.002;

#[derive(Default)]
pub struct FlowControl {
    spread: Spread,
    window: Window,
    headroom: Headroom,
    log_limit: LogLimit,
    open: OpenCalls,
    /// What coordinators are told to refuse, and the millisecond in which that was set.
    shed: (Shed, u64),
    /// Why, and until when that holds.
    cause: (Overload, u64),
    backlog_until: u64,
    next_period: u64,
    /// The bytes of all groups' entries that had passed between this node and its followers when the last period ended.
    logged: Option<u64>,
    callers: Callers,
}

impl FlowControl {
    /// It owes nothing from an earlier term, but has that term's load.
    pub fn take_office(&mut self, now: u64) {
        let FlowControl { spread, window, callers, .. } = std::mem::take(self);
        *self = FlowControl {
            spread,
            window: Window::inherit(window.legacy()),
            callers: Callers::inherit(now, callers.counted),
            ..FlowControl::default()
        };
    }

    pub fn has_window(&self) -> bool {
        self.window_of_each().is_some()
    }

    fn window_of_each(&self) -> Option<u32> {
        let coordinators = self.coordinators();
        self.window.of_each(coordinators).into_iter().chain(self.log_limit.of_each(coordinators)).min()
    }

    pub fn coordinators(&self) -> usize {
        self.callers.count()
    }

    fn is_link_clear(&self) -> bool {
        self.callers.own_link() == Some(OwnLink::Clear)
    }

    /// Notes a call that has reached the leader, and gives it back if it is for the machine.
    pub fn take(&mut self, io: &mut Io, from: ReplyTo, request: Request, header: Header) -> Option<Request> {
        let reading = match &request {
            Request::Lock(Lock { open: Some(open), .. }) if from.caller.node == io.id => Some(open.reading),
            _ => None,
        };
        self.callers.called(from.caller, reading, header.1.1, io.admission.delay().min(MOST_WAITED));
        match request {
            Request::Check { calls } => {
                let (calls, in_line) = self.open.check(from.caller, calls);
                self.open.open(from, io.now);
                self.reply(io, from, header, Response::Missing { calls, in_line, epoch: io.map.epoch });
            }
            Request::Reserve { bytes } => {
                self.open.open(from, io.now);
                io.reservations.reserve(header.0, from, bytes);
            }
            Request::Unreserve { call } => io.reservations.give_back(ReplyTo { id: call, ..from }),
            request => {
                if from.id != 0 {
                    self.open.open(from, io.now);
                    self.window.called();
                }
                return Some(request);
            }
        }
        None
    }

    /// Sends a leader's answer.
    pub fn reply(&mut self, io: &mut Io, to: ReplyTo, (group, term_and_clock): Header, mut response: Response) {
        let came_at =
            if matches!(response, Response::Queued { .. }) { self.open.queued(to) } else { self.open.close(to) };
        self.callers.replied(to.caller, term_and_clock.1);
        if let Some(bytes) = response.large_read().filter(|&bytes| !io.reservations.lets_out(io.now, to, bytes)) {
            if matches!(response, Response::Writes(_)) && io.reservations.keep(group, to, bytes, response) {
                return self.open.open(to, io.now);
            }
            response = Response::NoRoom { bytes };
        }
        let ways = if self.spread.ways.leader == io.id { self.spread.ways } else { Ways::straight_to(io.id) };
        let window = self.window_of_each();
        let is_refusing = io.now < self.cause.1 || self.shed.0 != Shed::NONE;
        let cause = format::Since(match window {
            _ if is_refusing => self.cause.0,
            Some(_) if self.is_link_clear() || !self.window.is_set() => Overload::Majority,
            Some(_) if io.admission.is_behind() => Overload::LastingQueue,
            _ => Overload::Limit,
        });
        // A call that has waited here, as for a follower or the oracle, says nothing about its coordinator's link.
        let was_slow_here = self.is_link_clear() && came_at.is_none_or(|at| io.now > at + PERIOD);
        let has_backlog = io.now < self.backlog_until || was_slow_here;
        io.reply_with(
            to,
            group,
            term_and_clock,
            Some(Ways { window, shed: self.shed.0, has_backlog, cause, ..ways }),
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

    /// A leader's part of a round. Its first answer has `waited` for a majority.
    pub fn serve(&mut self, io: &mut Io, raft: &mut Consensus, waited: u64) {
        self.headroom.observe(io.now, waited);
        if io.now >= self.next_period && !io.health.vitals.is_waking(io.now) {
            self.next_period = io.now + PERIOD;
            self.open.tick(io.now);
            self.end_period(io, raft, waited);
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

    fn end_period(&mut self, io: &mut Io, raft: &mut Consensus, waited: u64) {
        let followers = match waited.saturating_sub(self.window.quickest_of_late()) {
            FULL.. => Followers::Late,
            _ if self.window.is_calm() => Followers::OnTime,
            _ => Followers::Unsure,
        };
        self.callers.end_period(io.now, followers, self.has_window());
        let is_bulky = io.reservations.is_in_use(io.now);
        let is_watchful = self.window.is_watchful() || is_bulky;
        let logged = raft.voting_followers().map(|it| io.transport.log_bytes(it.id)).sum::<u64>();
        let before = self.logged.replace(logged).unwrap_or(logged);
        let logged = logged.saturating_sub(before);
        self.headroom.end_period(io.now, logged);
        // A full link has a window of its own.
        let waited = if self.window.is_set() && !self.is_link_clear() { 0 } else { waited };
        let live = raft.voting_followers().filter(|it| it.is_live(io.now));
        let round_trip =
            live.map(|it| io.transport.last_round_trip(it.id) + io.transport.distances.of(it.id)).min().unwrap_or(0);
        let waited = waited.saturating_sub(round_trip);
        self.log_limit.adjust(self.window.offered(), waited, round_trip, least_bytes(self.coordinators()));
        self.window.is_link_clear = self.is_link_clear();
        let has_headroom = self.is_link_clear() && self.headroom.is_shown(io.now);
        self.window.may_grow = has_headroom && waited < LONGEST && self.log_limit.of_each(1).is_none();
        self.window.has_late_followers = has_headroom || raft.has_only_starved_followers(io.now);
        self.window.adjust(io.now, self.coordinators(), logged, raft.lag(io));
        // A last follower is likelier to be late itself than two at once. And readings are too coarse to rule out a short queue.
        let (on_link, has_both) = (self.window.queue_delay(), raft.last_follower(io.now).is_none());
        let is_own = has_both && on_link <= FULL || self.callers.share_a_queue(on_link).unwrap_or(has_both);
        // Followers spare a link packets, but no bytes.
        let delay = io.admission.delay().max(if is_own && !is_bulky { on_link } else { 0 });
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
        self.spread.usual_round_trip = (!is_own).then(|| self.window.quickest_of_late() + FULL / 2);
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
                (self.spread.ways, self.window, self.callers.counted) =
                    (ways, Window::inherit(window), coordinators as usize);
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
