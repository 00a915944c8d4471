//! Shows [`successor`] what a leader knows, acts on its choice, and tells the node's health when a group was lost.

use super::Action;
use super::Consensus;
use super::followers::Follower;
use crate::health::{Candidate, Failure, Readiness, Reason, Sickness, View, successor};
use crate::io::Io;
use leasehold_machine::timing::{DOUBT, ELECTION_TIMEOUT, MS};
use leasehold_proto::shed::Shed;
use leasehold_proto::{NodeId, Notice};

/// A follower that has not answered for this long is no transferee.
const RECENT: u64 = ELECTION_TIMEOUT / 2;

/// The least time between two of a node's transfers that can wait.
const TRANSFER_GAP: u64 = 100 * MS;

/// A test that shuffles its few coordinators has them treated as a crowd of this many.
const SHUFFLED: usize = 40;

impl Consensus {
    /// Whether its node or zone leads more than its share, and whether its machine leads several shards.
    pub fn set_crowded(&mut self, crowded: bool, shares_machine: bool) {
        (self.transfer.crowded, self.transfer.shares_machine) = (crowded, shares_machine);
    }

    pub fn set_near_handoff(&mut self, is_near: bool) {
        self.transfer.is_near_handoff = is_near;
    }

    pub(super) fn tick_succession(&mut self, io: &mut Io) {
        self.note_unfit_voters();
        self.transfer.watch_handoffs(io.now, self.leader_since);
        self.transfer.watch_backlog(io.now, io.admission.delay());
        let choice = successor(&self.view(io), self.candidates(io));
        self.complain(io, choice.filter(|&(_, why)| why == Reason::Congested).map(|(to, _)| to));
        if self.transfer.tick(io.now, self.log_end().index, self.committed(), io.health.vitals.slack()) {
            self.resign(io, "its transferee did not take over");
        } else if let Some((to, why)) =
            choice.filter(|&(_, why)| why != Reason::Congested && !self.transfer.is_under_way())
        {
            self.begin_transfer(io, to, why);
        }
    }

    pub fn announced_successor(&self, now: u64) -> Option<NodeId> {
        self.transfer.announced(now)
    }

    fn begin_transfer(&mut self, io: &mut Io, to: NodeId, why: Reason) {
        if self.execution.applied.is_some() && !self.is_stalled(io) {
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
        self.transfer.begin(io.now, to, why);
        self.actions.push_back(Action::BeganTransfer);
    }

    /// For a leader that leaves office. Returns why, if that was a transfer.
    pub(super) fn end_transfer(&mut self, io: &Io) -> Option<&'static str> {
        let transfer = self.transfer.end();
        let stood_still = self.election.silence(io.now) >= DOUBT || io.health.vitals.is_waking(io.now);
        let was_away = stood_still || !self.has_majority(|it| io.now < it.heard_at + DOUBT);
        // A follower's disk has a leader's work, so only that shows whether it has got better.
        let hidden = Sickness { disk: 0, ..io.health.vitals.sickness() }.total();
        match transfer {
            Some((to, Reason::Slow)) if hidden.is_far_above(io.transport.delay_of(io.now, to)) => {
                io.health.penalize(io.now, Failure::Slow)
            }
            // A host that enforces a quota takes nothing from a follower.
            Some((_, Reason::Starved)) => io.health.penalize(io.now, Failure::Slow),
            Some((_, Reason::Slow | Reason::Stalled | Reason::Unanswered)) => {
                io.health.penalize(io.now, Failure::Outage)
            }
            None if was_away => io.health.penalize(io.now, Failure::Outage),
            _ => {}
        }
        transfer.map(|(_, why)| why.in_words())
    }

    fn view(&self, io: &Io) -> View {
        let mut sickness = io.health.vitals.sickness();
        // Large calls and answers keep a short queue on its link, which would follow the group.
        if io.reservations.is_in_use(io.now) {
            sickness.network = 0;
        }
        View {
            is_leaving: io.leaving,
            is_damaged: self.execution.applied.is_none(),
            is_out_of_room: self.execution.is_out_of_room,
            is_stalled: self.is_stalled(io),
            is_congested: self.is_congested(io),
            is_unanswered: !io.health.vitals.is_waking(io.now)
                && !self.has_majority(|it| io.now < it.acked_at + ELECTION_TIMEOUT + io.health.vitals.slack()),
            is_moving: self.is_due_to_change(io),
            is_crowded: self.transfer.should_even_load(io.now, self.leader_since, self.execution.coordinators)
                && self.followers.iter().all(|it| !it.is_live(io.now) || self.is_close_behind(it.id)),
            is_overloaded: io.admission.shed([]) > Shed::NONE
                || self.transfer.shares_machine && io.admission.is_saturated(io.now),
            // A new leader would have to send a snapshot from its beginning.
            is_at_leisure: io.now >= io.next_transfer_at
                && self.transfer.is_settled(io.now)
                && !self.execution.sending_snapshot,
            waits_for_handoffs: self.transfer.waits_for_handoffs(io.now),
            in_office: io.now - self.leader_since,
            sickness: if self.transfer.is_hopeless() { Default::default() } else { sickness.total() },
            lasting_steal: io.health.steal.lasting().filter(|_| !self.transfer.is_hopeless()),
        }
    }

    /// The voters that could stand, the map's favourite first.
    fn candidates<'a>(&'a self, io: &'a Io) -> impl Iterator<Item = Candidate> + Clone {
        let listed = io.map.replicas(self.group);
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
            Candidate {
                id,
                is_preferred: id == listed[0],
                readiness: follower.probation.readiness(io.now).min(at_best),
                could_win: self.could_win(follower),
                delay: io.transport.delay_of(io.now, id),
                penalty: follower.last_ack.penalty,
                steal: follower.last_ack.steal,
                is_starved: follower.is_starved(io),
            }
        })
    }
}
