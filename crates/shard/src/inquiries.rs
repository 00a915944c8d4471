//! Heartbeats whose answers wait for the store.
//!
//! Invariant: however many heartbeats a coordinator sends, only its latest waits beside those that have been begun.
//!
//! A listed transaction without a record has ended, or its first call has yet to be served. Only the store knows which.
//! After an outage there are thousands in each heartbeat, and a new leader gets many heartbeats from each coordinator.
//! So they are looked up a few at a time, and the coordinators take turns. Renewals never wait for this.

use leasehold_machine::contract::ReplyTo;
use leasehold_proto::{TxnId, Verdict};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// Of one heartbeat. Further ones get no answer.
const MAX_COPIES: usize = 8;
const MAX_PARTS: usize = 64;

pub struct Inquiry {
    /// The heartbeat's copies, which have one id.
    pub to: Vec<ReplyTo>,
    pub absent: Vec<TxnId>,
    pub ended: Vec<(TxnId, Verdict)>,
}

#[derive(Default)]
struct Line {
    begun: Option<Inquiry>,
    /// The parts of one heartbeat, which have falling ids.
    latest: VecDeque<Inquiry>,
}

#[derive(Default)]
pub struct Inquiries {
    /// By coordinator.
    lines: FxHashMap<u64, Line>,
    turns: VecDeque<u64>,
}

impl Inquiries {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn add(&mut self, coordinator: u64, from: ReplyTo, absent: Vec<TxnId>, ended: Vec<(TxnId, Verdict)>) {
        let Line { begun, latest } = self.lines.entry(coordinator).or_insert_with(|| {
            self.turns.push_back(coordinator);
            Line::default()
        });
        if let Some(first) = begun.iter_mut().chain(&mut *latest).find(|it| it.to[0].id == from.id) {
            return first.to.extend((first.to.len() < MAX_COPIES && !first.to.contains(&from)).then_some(from));
        }
        latest.retain(|earlier| earlier.to[0].id > from.id);
        if latest.len() < MAX_PARTS {
            latest.push_back(Inquiry { to: vec![from], absent, ended });
        }
    }

    /// The one whose turn it is. [`Inquiries::end_turn`] must follow.
    pub fn next(&mut self) -> Option<Inquiry> {
        let line = self.lines.get_mut(self.turns.front()?)?;
        line.begun.take().or_else(|| line.latest.pop_front())
    }

    pub fn end_turn(&mut self, unfinished: Option<Inquiry>) {
        let coordinator = self.turns.pop_front().expect("it had the turn");
        match self.lines.remove(&coordinator) {
            Some(Line { latest, .. }) if unfinished.is_some() || !latest.is_empty() => {
                self.lines.insert(coordinator, Line { begun: unfinished, latest });
                self.turns.push_back(coordinator);
            }
            _ => {}
        }
    }
}
