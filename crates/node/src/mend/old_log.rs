//! Brings a replica up to date from a peer's log, where the leader's is too short.
//!
//! Invariant: borrowed entries are those that the leader once had. The lender's log has the entry before the leader's first,
//! so it matches the leader's up to there.
//!
//! A leader that has been rebuilt has no older log. It would replace the store of a replica that lacks a single entry, and that
//! store may be the only one that can fill its holes. So a leader with holes tells such a replica where its log begins. The
//! replica asks the others for what lies between, and is *stranded* only once each has refused. A refusal lets a store be
//! deleted, so a lender that has the first of those entries, and may yet get the rest, stays silent.

use super::message::{Goal, Message, Prospect};
use super::peers::{AWAY, is_given_up};
use crate::io::Io;
use crate::raft::{Consensus, MESSAGE_BYTES, Reader, size};
use leasehold_machine::disk::Entry;
use leasehold_machine::position::LogEnd;
use leasehold_proto::NodeId;
use std::collections::{BTreeMap, BTreeSet};

pub struct Borrower {
    /// The leader's term, and the entry before its first.
    term: u64,
    goal: LogEnd,
    others: Vec<NodeId>,
    pub refused: BTreeSet<NodeId>,
    progress_at: u64,
}

impl Borrower {
    /// At each probe of its leader, which names `goal` while its log is too short.
    pub fn hear_leader(this: &mut Option<Borrower>, io: &Io, raft: &mut Consensus, goal: Option<Goal>) {
        let Some(Goal { base: goal, lenders }) = goal else { return *this = None };
        let (term, (others, refused)) = (raft.term(), Default::default());
        this.take_if(|it| it.term != term);
        let it = this.get_or_insert(Borrower { term, goal, others, refused, progress_at: io.now });
        // A refusal stands when the leader trims its log, or a lost range would stop being lost each time.
        (it.goal, it.others) = (goal, lenders);
        it.others.iter().for_each(|&id| it.ask(raft, id));
    }

    fn lenders(&self, io: &Io) -> Vec<NodeId> {
        self.others.iter().copied().filter(|id| !self.refused.contains(id) && !is_given_up(io, *id)).collect()
    }

    fn ask(&self, raft: &mut Consensus, id: NodeId) {
        Message::Borrow { goal: self.goal, has: raft.log().run_ends() }.send(raft, id);
    }

    pub fn hear_loan(
        &mut self,
        io: &mut Io,
        raft: &mut Consensus,
        from: NodeId,
        goal: LogEnd,
        loan: Option<(LogEnd, Vec<Entry>)>,
    ) {
        if (self.term, self.goal) != (raft.term(), goal) {
            return;
        }
        let Some((prev, entries)) = loan else {
            if self.lenders(io) == [from] {
                io.tell(raft.group, format!("no replica has the log that it lacks before entry {}", goal.index + 1));
            }
            self.refused.insert(from);
            return;
        };
        self.refused.remove(&from);
        let before = raft.log_end();
        raft.append_borrowed(io, prev, entries, goal);
        self.progress_at = io.now;
        if raft.log_end() != before && raft.log_end().index < goal.index {
            // A log that began too late may reach it now.
            self.refused.clear();
            self.ask(raft, from);
        }
    }

    pub fn is_behind(&self, raft: &Consensus) -> bool {
        self.term == raft.term() && !raft.reaches(self.goal)
    }

    pub fn prospect(&self, io: &Io, raft: &Consensus) -> Prospect {
        match self.lenders(io).first() {
            _ if !self.is_behind(raft) => Prospect::Open,
            None => Prospect::Stranded,
            Some(&id) if io.now >= self.progress_at + AWAY => Prospect::Awaits(id),
            Some(_) => Prospect::Open,
        }
    }
}

#[derive(Default)]
struct Loan {
    /// The borrower's goal, and where each term ends in its log.
    asked: Option<(LogEnd, Vec<LogEnd>)>,
    reader: Reader,
    /// Its next turn under the snapshots' throttle.
    send_at: u64,
}

#[derive(Default)]
pub struct Lender(BTreeMap<NodeId, Loan>);

impl Lender {
    pub fn hear_borrow(&mut self, from: NodeId, goal: LogEnd, has: Vec<LogEnd>) {
        self.0.entry(from).or_default().asked = Some((goal, has));
    }

    /// `own` is its replica's, which may be behind too.
    pub fn poll(&mut self, io: &mut Io, raft: &mut Consensus, own: Option<&Borrower>) {
        self.0.retain(|&to, loan| {
            let is_member = raft.members().all().any(|id| id == io.id);
            loan.poll(io, raft, to, is_member && own.is_none_or(|it| it.prospect(io, raft) != Prospect::Stranded));
            loan.asked.is_some() || io.now < loan.send_at + AWAY
        });
    }
}

impl Loan {
    fn poll(&mut self, io: &mut Io, raft: &mut Consensus, to: NodeId, may_catch_up: bool) {
        let Some((goal, has)) = &self.asked else { return };
        if io.now < self.send_at {
            return io.wake_at(self.send_at, raft.group);
        }
        let (goal, log) = (*goal, raft.log());
        let mut loan = None;
        let (shared, has_goal) = (log.last_shared(has, goal.index), log.at(goal.index) == Some(goal));
        // Raft's order of logs, so that no two wait for each other.
        let order = |end: &LogEnd| (end.term, end.index);
        let end = order(&raft.log_end());
        if shared.is_some() && may_catch_up && end < order(&goal) && has.iter().all(|it| order(it) < end) {
            return self.asked = None;
        }
        if let Some(prev) = shared.filter(|_| has_goal) {
            let entries = match prev.index + 1 {
                next if next >= log.first_cached() => Ok(Some(log.message_from(next).cloned().collect())),
                next => self.reader.poll(io, raft.group, log, next, MESSAGE_BYTES),
            };
            let Some(entries) = entries.transpose() else { return };
            // A log that cannot be read is as good as none.
            loan = entries.ok().map(|mut entries: Vec<Entry>| {
                entries.retain(|entry| entry.index <= goal.index);
                (prev, entries)
            });
        }
        let bytes = loan.iter().flat_map(|(_, entries)| entries).map(size).sum::<usize>();
        (self.asked, self.send_at) = (None, io.throttle.charge(io.now, bytes as u64));
        Message::Loan { goal, loan }.send(raft, to);
    }
}
