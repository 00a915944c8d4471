//! Works the queue off: a little of each rank in every round, and more, best rank first, for as long as the driver has time.
//!
//! Invariant: a connection's close is acted on after its last commit or rollback, and none of its calls is served later.

use super::{BACKED_UP_BYTES, MAX_BYTES, Queued, RANKS, Rank};
use crate::Node;
use crate::exec::Stage;
use crate::transport::message::Work;
use leasehold_machine::contract::Caller;
use leasehold_machine::read_ahead::ReadAhead;
use leasehold_machine::timing::MS;
use leasehold_proto::Response;

/// What every round takes of each rank. All at once could delay a leader's heartbeats, and depose it.
const LEAST_IN_ROUND: usize = 32;

/// While ordinary calls are left over, a round takes one newcomer for so many of them. A transaction makes fewer.
const ORDINARY_FOR_A_NEWCOMER: u64 = 4;

/// A call counts as one more for every so many of its bytes.
const CALL_BYTES: usize = 16 << 10;

/// What the driver gets served between two looks at its clock.
const TURN: usize = 4;

/// If a round's input has waited this long, more is still unread, and the rest of its time is not to spare for new work.
const STILL_UNREAD: u64 = 100 * MS;

/// So many refusals cost as much as a call that is served.
const REFUSALS_FOR_ONE: usize = 16;

impl Node {
    /// From now on calls do not make this reactor wait for the disk.
    pub fn read_ahead(&mut self, store: Box<dyn ReadAhead>) {
        self.io.inbound.parked.store = Some(store);
    }

    /// Another node's message has waited for the driver for so many microseconds.
    pub fn waited(&mut self, micros: u64, wait: u64) {
        self.advance(micros);
        self.io.inbound.round.peers.add(wait);
    }

    /// How long transactions' calls have lately waited here, from their sockets to their leaders.
    pub fn delay(&self) -> u64 {
        self.io.admission.delay()
    }

    /// Of the calls that wait, and cannot be refused.
    pub fn backlog_bytes(&self) -> usize {
        self.io.inbound.lines[Rank::Ordinary as usize].bytes()
    }

    /// The connections that the driver should not read from for now.
    pub fn backed_up(&self) -> impl Iterator<Item = u64> {
        let most = if self.backlog_bytes() < MAX_BYTES { BACKED_UP_BYTES } else { 0 };
        let own = self.io.inbound.lines[Rank::Ordinary as usize].holders_of(most).filter(|it| it.node == self.io.id);
        own.map(|caller| caller.connection & u64::from(u32::MAX))
    }

    /// Serves a few of the calls that wait, and says whether there were any. The driver repeats it after the round's input,
    /// while it has time.
    pub fn serve(&mut self, micros: u64) -> bool {
        self.advance(micros);
        self.serve_parked(TURN)
            || self.serve_rank(Rank::Urgent, TURN)
            || self.serve_rank(Rank::Ordinary, TURN)
            || self.io.inbound.round.common_wait() < STILL_UNREAD
                && self.serve_rank(Rank::Newcomer, TURN) | self.serve_reads(TURN)
    }

    /// The queue's part of every round, however full that is.
    pub(crate) fn end_inbound_round(&mut self) {
        let least = self.io.tuning.calls_in_order.clamp(1, LEAST_IN_ROUND);
        self.serve_parked(least);
        self.serve_rank(Rank::Urgent, least);
        self.serve_rank(Rank::Ordinary, least);
        let earned = self.io.inbound.round.waits[Rank::Ordinary as usize].count / ORDINARY_FOR_A_NEWCOMER;
        let least = if self.io.inbound.has_next(Rank::Ordinary) { (earned as usize).max(1) } else { least };
        self.serve_rank(Rank::Newcomer, least);
        self.serve_rank(Rank::Reader, 1);
        self.serve_reads(least - 1);
        let waits = self.io.inbound.waits(self.io.now);
        self.io.admission.observe(self.io.now, waits);
    }

    /// Whether another round would serve something.
    pub(crate) fn has_backlog(&self) -> bool {
        self.io.inbound.parked.has_due() || RANKS.into_iter().any(|rank| self.io.inbound.has_next(rank))
    }

    pub(crate) fn tick_inbound(&mut self) {
        self.io.inbound.lines.iter_mut().for_each(super::Line::tick);
    }

    pub(crate) fn close_inbound(&mut self, caller: Caller) {
        for queued in self.io.inbound.close(caller) {
            self.give(queued, Stage::Read);
        }
        // A leader that does not serve has just put some back.
        self.io.inbound.close(caller);
    }

    fn serve_parked(&mut self, most: usize) -> bool {
        let mut served = 0;
        while served < most
            && let Some(queued) = self.io.inbound.parked.next_due()
        {
            self.give(queued, Stage::Read);
            served += 1;
        }
        // Nothing else would wake the reactor for those that are left.
        self.io.inbound.parked.collect();
        served > 0
    }

    fn serve_reads(&mut self, most: usize) -> bool {
        let mut served = 0;
        while served < most
            && self.io.inbound.has_next(Rank::Reader)
            && self.io.inbound.earns_read(self.io.now, &self.io.admission)
        {
            self.serve_rank(Rank::Reader, 1);
            served += 1;
        }
        served > 0
    }

    /// So many calls, or their worth of refusals.
    fn serve_rank(&mut self, rank: Rank, most: usize) -> bool {
        let mut cost = 0;
        while cost < most * REFUSALS_FOR_ONE && self.io.inbound.has_next(rank) {
            let Some(queued) = self.io.inbound.pop(rank) else {
                cost += 1;
                continue;
            };
            let weight = 1 + queued.bytes / CALL_BYTES;
            cost += if self.give(queued, Stage::Unread) { weight * REFUSALS_FOR_ONE } else { 1 };
        }
        cost > 0
    }

    /// Returns false if it was refused.
    fn give(&mut self, queued: Queued, stage: Stage) -> bool {
        if let Some((replica, io)) = self.wake(queued.group) {
            return replica.exec.take_turn(io, &mut replica.raft, queued, stage);
        } else if let Work::Call(from, ..) = queued.work {
            self.io.reply(from, queued.group, (0, 0), Response::NotLeader { leader: None, epoch: self.io.map.epoch });
        }
        false
    }
}
