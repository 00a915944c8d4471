//! A leader's questions to the oracle, each with a ticket. They also keep commits in order.
//!
//! Invariant: a commit is above a timestamp that was asked for at most [`RECENT_MICROS`] before the commit arrived, unless
//! it has waited for one itself, and the oracle has been silent for longer than any election takes.
//!
//! Ann locks a seat at noon, and pays at five past. Her shard has done nothing meanwhile, so one step above its
//! `max_read_ts` would put her before all that other shards have committed since. Her commit waits for the oracle.
//! A shard that has work keeps a recent timestamp at hand, and its commits do not wait.
//!
//! The shard may be cut off from the meta group. So if a ticket stays unanswered, those who wait for it
//! [relay it](super::errands).

use super::errands::Errands;
use super::status::REPEAT_MS;
use super::waits::parked::Parked;
use super::waits::queues::WaitQueues;
use leasehold_machine::contract::Context;
use leasehold_machine::timing::{FAILOVER, MS, TICK};
use leasehold_proto::{GroupId, Ticket, limits::KEEP_RECENT_MS};
use std::collections::VecDeque;

/// The promise is 50 ms. The rest is for the time between reading the clock and reading the request.
const RECENT_MICROS: u64 = 40_000;
/// After a transaction has begun or committed here, the shard asks this often for this long.
const RENEW_MICROS: u64 = 10_000;
const KEEP_RECENT_MICROS: u64 = KEEP_RECENT_MS * MS;
/// After so long without an answer the oracle is taken to be away. Counted in ticks, since the leader may be what stood still.
const OUTAGE_TICKS: u64 = 2_000 * MS / TICK;
const _: () = assert!(OUTAGE_TICKS * TICK > 2 * FAILOVER);
/// Even then each commit waits this long, since the oracle may just have come back, and other shards have heard it first.
const LAST_CHANCE_TICKS: u64 = 200 * MS / TICK + 1;
/// If an answer has been awaited for this long, no more rows are tied up for one.
const PROMPT_MICROS: u64 = 100_000;
/// Couriers are sent after this long, so that an election of the meta group needs none.
const UNANSWERED_MICROS: u64 = 1_000_000;
const _: () = assert!(UNANSWERED_MICROS > FAILOVER);

#[derive(Default)]
pub struct Oracle {
    /// As in [`Ticket::leader`].
    leader: (u64, u64),
    last_ticket: u64,
    wanted: bool,
    /// The unanswered tickets, and when each was asked for.
    asked: VecDeque<(u64, u64)>,
    /// When the last answered one was.
    answered: Option<u64>,
    ticks: u64,
    silent_ticks: u64,
    keep_recent_until: u64,
    /// The last answer came by courier.
    is_cut_off: bool,
    next_round: u64,
}

impl Oracle {
    pub fn new(cx: &Context) -> Oracle {
        Oracle { leader: (cx.term, cx.micros), ..Oracle::default() }
    }

    /// Returns the ticket that the timestamp will come with.
    pub fn ask(&mut self) -> u64 {
        self.wanted = true;
        self.last_ticket + 1
    }

    pub fn take_ticket(&mut self, micros: u64) -> Option<u64> {
        std::mem::take(&mut self.wanted).then(|| {
            self.last_ticket += 1;
            // In an outage the latest stands for all that came after the first.
            self.asked.truncate(if self.is_away() { 1 } else { usize::MAX });
            self.asked.push_back((self.last_ticket, micros));
            self.last_ticket
        })
    }

    /// Returns the highest ticket that this answer serves.
    pub fn answer(&mut self, ticket: u64, by_courier: bool) -> u64 {
        (self.is_cut_off, self.next_round) = (by_courier, 0);
        while let Some((_, micros)) = self.asked.pop_front_if(|(asked, _)| *asked <= ticket) {
            (self.answered, self.silent_ticks) = (Some(micros), 0);
        }
        ticket.min(self.last_ticket)
    }

    /// Whether this leader has handed the ticket out, and has no answer to it yet.
    pub fn awaits(&self, Ticket { leader, number, .. }: Ticket) -> bool {
        leader == self.leader
            && self.asked.front().is_some_and(|&(first, _)| (first..=self.last_ticket).contains(&number))
    }

    /// Once a round, while a ticket is overdue and somebody waits for it.
    pub fn ask_through_callers(&mut self, cx: &Context, parked: &Parked, queues: &WaitQueues, errands: &mut Errands) {
        let is_overdue = |&(_, asked): &(u64, u64)| self.is_cut_off || cx.micros >= asked + UNANSWERED_MICROS;
        let (is_due, waiting) =
            (cx.micros >= self.next_round, || parked.in_need_of_timestamp().chain(queues.deferred()));
        if is_due && self.asked.front().is_some_and(is_overdue) && waiting().next().is_some() {
            self.next_round = cx.micros + REPEAT_MS * MS;
            errands.ask_oracle(cx.now, waiting());
        }
    }

    pub fn latest_ticket(&self, shard: GroupId) -> Ticket {
        Ticket { shard, leader: self.leader, number: self.last_ticket }
    }

    pub fn tick(&mut self, micros: u64) {
        self.ticks += 1;
        self.silent_ticks += u64::from(!self.asked.is_empty());
        if micros < self.keep_recent_until {
            self.ask_unless_since(micros.saturating_sub(RENEW_MICROS));
        }
    }

    /// A commit has come, or a record has been opened for one.
    pub fn expect_commits(&mut self, micros: u64) {
        self.keep_recent_until = micros + KEEP_RECENT_MICROS;
        self.ask_unless_since(micros.saturating_sub(RECENT_MICROS / 2));
    }

    fn ask_unless_since(&mut self, micros: u64) {
        self.wanted |= self.asked.back().map(|&(_, asked)| asked).or(self.answered) < Some(micros);
    }

    pub fn is_away(&self) -> bool {
        self.silent_ticks >= OUTAGE_TICKS
    }

    pub fn is_prompt(&self, micros: u64) -> bool {
        self.asked.front().is_none_or(|&(_, asked)| micros - asked < PROMPT_MICROS)
    }

    /// Whether its last timestamp is recent enough for a commit that arrived then.
    pub fn is_recent(&self, arrived: u64) -> bool {
        self.answered.is_some_and(|asked| arrived <= asked + RECENT_MICROS)
    }

    pub fn ticks(&self) -> u64 {
        self.ticks
    }

    /// The tick at which a commit goes ahead, if no answer comes before. Its caller can wait for so many microseconds.
    pub fn last_tick_for(&self, patience: u64) -> u64 {
        self.ticks + OUTAGE_TICKS.saturating_sub(self.silent_ticks).min(patience / TICK).max(LAST_CHANCE_TICKS)
    }
}
