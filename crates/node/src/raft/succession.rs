//! Shows the ranking what a leader knows, acts on its choice, and tells the node's health when a group was lost.

use super::Action;
use super::Consensus;
use super::followers::Follower;
use crate::health::{
    Candidate, Delay, Failure, LONG_QUEUE, Load, Penalty, Readiness, Reason, Rest, Strain, Term, View, heir, successor,
};
use crate::io::Io;
use leasehold_machine::timing::{DOUBT, ELECTION_TIMEOUT, MS};
use leasehold_proto::shed::Shed;
use leasehold_proto::{META, NodeId, Notice};

/// A follower that has not answered for this long is no transferee.
const RECENT: u64 = ELECTION_TIMEOUT / 2;

/// The least time between two of a node's transfers that can wait.
const TRANSFER_GAP: u64 = 100 * MS;

/// A test that shuffles its few coordinators has them treated as a crowd of this many.
const SHUFFLED: usize = 40;

/// A new leader meets a backlog, cold caches and all the group's callers at once. That is not held against it for this long.
const SETTLING: u64 = 5_000 * MS;

/// The measure takes this long to show what is left of the queue once a group has gone, and what once one has come.
const MEASURING: (u64, u64) = (600 * MS, 1_500 * MS);

/// A group goes elsewhere than its place in the map, just to even the counts, only once nothing has changed for this long.
const STEADY: u64 = 3_000 * MS;

#[derive(Default)]
pub(super) struct Succession {
    /// Who stands first if the leader is lost: as this replica names it, or as its leader last did. Zero is nobody.
    pub heir: NodeId,
    /// It has one follower left, which should not lead instead.
    pub is_better_of_two: bool,
    /// It has resigned in that state, and nobody has led since.
    pub stands_again: bool,
    pub rest: Rest,
    /// When a leader that awaits its last follower may next refer its coordinators to the third replica.
    pub refers_at: u64,
    /// Its node was starved before it took office.
    was_starved: bool,
    /// The group has brought its queue here from another replica, and so is merely hot.
    is_hot: bool,
}

impl Consensus {
    pub fn set_near_handoff(&mut self, is_near: bool) {
        self.transfer.is_near_handoff = is_near;
    }

    pub(super) fn tick_succession(&mut self, io: &mut Io) {
        self.note_unfit_voters();
        self.transfer.watch_handoffs(io.now, self.leader_since);
        self.watch_load(io);
        let view = self.view(io);
        self.succession.heir = heir(self.candidates(io)).unwrap_or(0);
        self.succession.is_better_of_two = view.last_follower.is_some() && view.relief(self.candidates(io)).is_none();
        let choice = successor(&view, self.candidates(io));
        self.complain(io, choice.filter(|&(_, why)| why == Reason::Congested).map(|(to, _)| to));
        if self.transfer.tick(io.now, self.log_end().index, self.committed(), io.health.vitals.slack()) {
            self.give_up(io, "its transferee did not take over");
        } else if let Some((to, why)) =
            choice.filter(|&(_, why)| why != Reason::Congested && !self.transfer.is_under_way())
        {
            self.begin_transfer(io, to, why);
        }
    }

    pub(super) fn begin_succession(&mut self, io: &mut Io) {
        self.succession.was_starved = io.health.vitals.is_starved();
        (self.succession.heir, io.health.census.measured_at) = (0, io.now + MEASURING.1);
    }

    fn watch_load(&mut self, io: &mut Io) {
        let has_been_tried = self
            .voting_followers()
            .map(|it| it.last_ack)
            .any(|it| it.penalty.is_suspect() && !it.strain.0.is_explained);
        self.succession.is_hot = has_been_tried || self.succession.is_hot && io.health.vitals.queue() >= LONG_QUEUE;
        let is_well = |it: &Candidate| !it.delay.is_far_above(io.health.vitals.delay());
        if self.candidates(io).filter(is_well).any(|it| it.readiness < Readiness::Proven) {
            io.health.census.changed_at = io.now;
        }
    }

    /// What a follower tells its `leader` of itself. For one in a zone of a worse rank it forgets its failures sooner.
    pub(super) fn record_for(&self, io: &Io, leader: NodeId) -> (Delay, Penalty) {
        let (rest, since) = (&self.succession.rest, io.lead_zones.ordered_at);
        let is_resting = !rest.is_over(io.now) && rest.has_begun_since(since);
        if io.map.rank(io.id) < io.map.rank(leader) && !is_resting && !io.health.is_exiled(io.now, since) {
            return (io.health.vitals.sickness(true), Penalty::default());
        }
        (io.health.vitals.expected_sickness().max(rest.delay(io.now)), rest.added_to(io.now, io.health.penalty(io.now)))
    }

    pub fn announced_successor(&self, now: u64) -> Option<NodeId> {
        self.transfer.announced(now)
    }

    fn begin_transfer(&mut self, io: &mut Io, to: NodeId, why: Reason) {
        io.health.census.promise(io.now, self.group, io.id, to);
        // Coordinators are connected to every node that leads a shard.
        if self.execution.applied.is_some() && !self.is_stalled(io) && !io.health.census.leads_a_shard(to) {
            let coordinators = if io.tuning.shuffles_coordinators { SHUFFLED } else { self.execution.coordinators };
            if let Some(warning) = self.transfer.warn(io.now, to, coordinators) {
                io.outputs.broadcasts.push(Notice::Successor {
                    group: self.group,
                    node: to,
                    in_ms: (warning / MS) as u16,
                });
            }
            if self.transfer.is_warning(io.now) {
                return;
            }
        }
        io.next_transfer_at = io.now + TRANSFER_GAP;
        self.transfer.begin(io.now, to, why, io.transport.distances.of(to));
        self.actions.push_back(Action::BeganTransfer);
    }

    /// For a leader that leaves office. Returns why, if that was a transfer.
    pub(super) fn end_transfer(&mut self, io: &mut Io) -> Option<&'static str> {
        let transfer = self.transfer.end();
        let stood_still = self.election.silence(io.now) >= DOUBT || io.health.vitals.is_waking(io.now);
        let was_away = stood_still || !self.hears_majority(io) && !self.succession.is_better_of_two;
        // The calls that are served until then came before this.
        let measured_at = io.now + MEASURING.0 + io.health.vitals.queue();
        (self.succession.heir, io.health.census.measured_at) = (0, io.health.census.measured_at.max(measured_at));
        match transfer {
            Some((to, Reason::Outranked(Term::Delay)))
                if io.health.vitals.gave_way(io.now, io.transport.delay_of(io.now, to)) =>
            {
                io.health.penalize(io.now, Failure::Slow)
            }
            Some((_, Reason::Outranked(Term::Room))) => self.succession.rest.begin(io.now, 0),
            Some((_, Reason::Outranked(Term::Queue))) => {
                self.succession.rest.begin(io.now, io.health.vitals.queue());
                io.health.census.shed(io.now, io.health.vitals.overload());
                // Its processor may be slower, which no other measure shows.
                if io.health.census.load(self.group) == Load::Whole {
                    io.health.penalize(io.now, Failure::Outrun)
                }
            }
            Some((_, Reason::Outranked(Term::Delay) | Reason::Stalled | Reason::Unanswered)) => {
                io.health.penalize(io.now, Failure::Outage)
            }
            None if was_away => io.health.penalize(io.now, Failure::Outage),
            _ => {}
        }
        transfer.map(|(_, why)| why.in_words())
    }

    /// For a leader that leaves office with a complaint. One that wakes from a stall has only a backlog to show for it. And
    /// a cut, or a follower's stall, looks like congestion for a moment.
    pub(super) fn was_congested(&self, io: &mut Io) {
        if io.health.vitals.has_stalled() || !self.hears_majority(io) {
            return io.health.penalize(io.now, Failure::Outage);
        }
        io.health.penalize(io.now, Failure::Congested);
        io.health.vitals.was_congested(io.now);
    }

    fn hears_majority(&self, io: &Io) -> bool {
        self.has_majority(|it| io.now < it.heard_at + DOUBT)
    }

    fn view(&self, io: &Io) -> View {
        let (census, vitals, load) = (&io.health.census, &io.health.vitals, io.health.census.load(self.group));
        // Large calls and slow commits keep queues that would follow the group.
        let is_free = !io.reservations.is_in_use(io.now) && !self.transfer.is_hopeless();
        let has_settled = io.now >= self.leader_since + SETTLING;
        let is_worth_trying =
            self.succession.rest.is_over(io.now) && (load != Load::Whole || has_settled && !self.succession.is_hot);
        let is_draining = vitals.is_draining() && io.admission.shed([]) == Shed::NONE;
        let minds_queue = is_free && is_worth_trying && !is_draining && census.has_measured(io.now, self.group);
        let last_follower = self.last_follower(io.now);
        let can_wait = vitals.may_soon_recover() && census.is_quiet(self.group) && last_follower.is_none();
        let is_judged = (has_settled || self.succession.was_starved) && !can_wait;
        View {
            is_leaving: io.leaving,
            is_damaged: self.execution.applied.is_none(),
            is_out_of_room: self.execution.is_out_of_room,
            is_stalled: self.is_stalled(io),
            is_congested: self.is_congested(io),
            is_unanswered: !io.health.vitals.is_waking(io.now)
                && !self.has_majority(|it| io.now < it.acked_at + ELECTION_TIMEOUT + self.patience(io)),
            is_moving: self.is_due_to_change(io),
            last_follower,
            // A new leader would have to send a snapshot from its beginning.
            is_at_leisure: io.now >= io.next_transfer_at
                && self.transfer.is_settled(io.now)
                && !self.execution.sending_snapshot,
            waits_for_handoffs: self.transfer.waits_for_handoffs(io.now),
            delay: if is_judged { vitals.sickness(is_free) } else { Delay::default() },
            // Until it serves, its last follower may lack much of the log.
            starvation: if is_judged && !self.execution.starting {
                vitals.lasting_strain(false).starvation()
            } else {
                Delay::default()
            },
            queue: if minds_queue { vitals.queue() } else { 0 },
            load,
            strain: self.heeded(vitals.lasting_strain(is_free && !is_draining)),
            present: vitals.delay(),
            leads: census.leads(&io.map, io.id, self.group),
            // The oracle pauses everybody as it moves, so shards make way for it instead.
            is_crowded: census.is_crowded
                && self.group != META
                && self.transfer.may_even_load(io.now, self.leader_since, self.execution.coordinators)
                && self.followers.iter().all(|it| !it.is_live(io.now) || self.is_close_behind(it.id)),
            is_steady: io.now >= census.changed_at + STEADY,
            rank: io.map.rank(io.id),
        }
    }

    fn heeded(&self, strain: Strain) -> Strain {
        if self.group == META { strain.weightless() } else { strain }
    }

    /// The voters that could stand, the map's favourite first.
    fn candidates<'a>(&'a self, io: &'a Io) -> impl Iterator<Item = Candidate> + Clone {
        let listed = io.map.replicas(self.group);
        let live = self.voting_followers().filter(|it| it.is_live(io.now));
        let nearest = live.map(|it| io.transport.distances.of(it.id)).min().unwrap_or(0);
        let staying = listed.iter().filter(|&&id| !self.members.is_being_removed(id));
        let followers = staying.filter_map(|&id| self.voting_followers().find(|it| it.id == id && it.last_ack.fit));
        followers.map(move |follower @ &Follower { id, heard_at, .. }| {
            let is_in_step = io.now < heard_at + RECENT && self.is_close_behind(id);
            // A node takes a second to notice that its link has filled, and its word of that then waits in the queue.
            let is_near = self.transfer.has_time_for(io.transport.last_round_trip(id), io.health.vitals.slack());
            let at_best = match (is_in_step, is_near) {
                (false, _) => Readiness::Able,
                (true, false) => Readiness::Steady,
                (true, true) => Readiness::Proven,
            };
            let unshared = follower.sickness().micros().saturating_sub(io.transport.last_round_trip(id));
            let told = follower.last_ack.steal.map_or(0, |it| it.leads());
            Candidate {
                id,
                is_preferred: id == listed[0],
                readiness: follower.probation.readiness(io.now).min(at_best),
                could_win: self.could_win(follower),
                delay: follower.delay(io),
                present: io.transport.delay_of(io.now, id),
                own_delay: follower.last_ack.strain.0.starvation().max(Delay::of(unshared)),
                strain: self.heeded(follower.last_ack.strain.0),
                replicas: (listed.len() * io.map.shards.len()).div_ceil(io.map.nodes.len()),
                is_reserved: self.group != META && io.map.is_reserved(id),
                penalty: follower.last_ack.penalty,
                // The census may be a second old.
                leads: io.health.census.leads(&io.map, id, self.group).max(told),
                inherits: io.health.census.may_inherit(id, self.group),
                is_heir: self.transfer.announced(io.now).or(io.health.census.heir(self.group)) == Some(id),
                rank: io.map.rank(id),
                detour: (2 * io.transport.distances.of(id)).saturating_sub(nearest),
            }
        })
    }
}
