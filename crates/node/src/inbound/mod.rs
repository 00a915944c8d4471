//! The one queue of a reactor: all work for its leaders that cannot be served as it comes.
//!
//! Invariant: new work delays no commit, no renewal and no handoff by more than a round, and every rank moves in every round.
//!
//! | Rank | Is | Waits |
//! |---|---|---|
//! | Urgent | Heartbeats, handoffs, and messages between groups | Only for a leader that does not serve yet |
//! | Ordinary | Calls of transactions that have begun | Once the round is full |
//! | Newcomer | A transaction's first lock on each shard | Also for ordinary calls, and while the reactor is behind |
//! | Reader | A first read | Also for newcomers. While the reactor is pressed, a few go for each of those |
//!
//! Within a rank connections take [turns](line). A call whose rows are on the disk is [parked] when its turn comes, so nothing
//! is read for what is refused. The queue measures the one wait that [admission](crate::admission) reads, from the moment
//! when a call reached its socket.

mod line;
mod pace;
mod parked;
mod rounds;

use crate::admission::{Admission, Waits, excess};
use crate::transport::encoded_size;
use crate::transport::message::Work;
use leasehold_machine::contract::{Caller, Machine};
use leasehold_machine::read_ahead::Kind;
use leasehold_machine::rows::LookedUp;
use leasehold_machine::timing::MS;
use leasehold_proto::shed::{Priority, Shed};
use leasehold_proto::{GroupId, Lock, Release, Request, TxnId};
use line::Line;
use pace::Pace;
use parked::Parked;
pub(crate) use parked::Parking;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

/// For so long in each round, calls are served in the order in which they come.
const IN_ORDER: u64 = 2 * MS;

/// Each line's limit, and each leader's that does not serve. New work is refused from half of it on.
const MAX_BYTES: usize = 32 << 20;

/// A client with this much that cannot be refused is not read from. Small calls then wait for less than is always tolerated.
const BACKED_UP_BYTES: usize = 1 << 20;

/// While reads are rationed, a round takes one, and another for every so many transactions that have begun.
const TRANSACTIONS_FOR_A_READ: usize = 3;
const MOST_SAVED_READS: usize = 11;

/// Reads are rationed for no longer than this after a transaction has begun.
const RATIONED_FOR: u64 = 100 * MS;

pub(crate) struct Queued {
    pub arrived: u64,
    pub group: GroupId,
    pub work: Work,
    pub rows: LookedUp,
    /// In memory. If the driver has not said, it is zero until the work has to wait.
    pub bytes: usize,
    /// It has got a place among the newcomers.
    pub is_admitted: bool,
}

impl Queued {
    pub fn new(arrived: u64, group: GroupId, work: Work) -> Queued {
        Queued { arrived, group, work, bytes: 0, is_admitted: false, rows: LookedUp::default() }
    }

    /// All work from other groups counts as one connection's.
    fn caller(&self) -> Caller {
        if let Work::Call(from, ..) = self.work { from.caller } else { Caller { node: 0, connection: 0 } }
    }

    fn measure(&mut self) -> usize {
        if self.bytes == 0 {
            self.bytes = size_of::<Queued>() + encoded_size(&self.work);
        }
        self.bytes
    }

    pub fn is_heartbeat(&self) -> bool {
        matches!(self.work, Work::Call(_, Request::Heartbeat(_), _))
    }

    /// Of a transaction's first lock or first read.
    fn priority(&self) -> Option<Priority> {
        let Work::Call(from, request, _) = &self.work else { return None };
        Priority::of_call(from.id, request)
    }

    /// The transaction that it locks for on another shard than its primary, or whose locks it gives back.
    fn secondary(&self) -> Option<TxnId> {
        match &self.work {
            Work::Call(_, Request::Lock(Lock { txn, open: None, .. }) | Request::Release(Release { txn, .. }), _) => {
                Some(txn.id)
            }
            Work::Call(_, Request::Resolve { txn, .. } | Request::Rollback { txn, .. }, _) => Some(*txn),
            _ => None,
        }
    }

    pub fn is_refused(&self, shed: Shed) -> bool {
        shed != Shed::NONE && self.priority().is_some_and(|priority| shed.refuses(priority))
    }

    /// Without asking whether it is part of a handoff, which costs a lookup.
    pub fn usual_rank(&self) -> Rank {
        match self.priority() {
            Some(priority) if priority.is_read() => Rank::Reader,
            Some(_) => Rank::Newcomer,
            None if matches!(self.work, Work::Call(..)) && !self.is_heartbeat() => Rank::Ordinary,
            None => Rank::Urgent,
        }
    }

    pub fn rank(&self, machine: &dyn Machine) -> Rank {
        match &self.work {
            Work::Call(_, request, _) if machine.is_part_of_handoff(request) => Rank::Urgent,
            _ => self.usual_rank(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rank {
    Urgent,
    Ordinary,
    Newcomer,
    Reader,
}

const RANKS: [Rank; 4] = [Rank::Urgent, Rank::Ordinary, Rank::Newcomer, Rank::Reader];

#[derive(Clone, Copy, Default)]
struct Mean {
    total: u64,
    count: u64,
}

impl Mean {
    fn add(&mut self, sample: u64) {
        (self.total, self.count) = (self.total + sample, self.count + 1);
    }

    fn get(self) -> u64 {
        self.total / self.count.max(1)
    }
}

#[derive(Default)]
struct Round {
    /// When its first call came, and how many have been served as they came.
    began: Option<u64>,
    in_order: usize,
    /// The waits of what has been served, by rank, and those of other nodes' messages.
    waits: [Mean; 4],
    peers: Mean,
}

impl Round {
    /// Of the work that cannot be refused.
    fn common_wait(&self) -> u64 {
        self.waits[Rank::Ordinary as usize].get().max(self.peers.get())
    }
}

#[derive(Default)]
pub(crate) struct Inbound {
    lines: [Line; 4],
    /// What has come for leaders that do not serve now, with its size.
    held: BTreeMap<GroupId, (Vec<Queued>, usize)>,
    /// The transactions whose first lock on another shard than their primary is among the newcomers.
    /// Each with how many copies of it are, and whether its verdict has come since.
    secondaries: FxHashMap<TxnId, (u32, bool)>,
    parked: Parked,
    round: Round,
    pace: Pace,
    /// The transactions that have begun and have yet to let a read in, and until when the last of them rations reads.
    begun: usize,
    rations_until: u64,
    /// Of new work, as of the last round.
    wait: u64,
}

impl Inbound {
    fn line(&mut self, rank: Rank) -> &mut Line {
        &mut self.lines[rank as usize]
    }

    pub fn is_empty(&self) -> bool {
        self.lines.iter().all(Line::is_empty)
    }

    /// For how long new work stands in line.
    pub fn wait(&self) -> u64 {
        self.wait
    }

    /// What is refused so that no line fills.
    pub fn shed(&self) -> Shed {
        let share = |rank: Rank| excess(self.lines[rank as usize].bytes(), MAX_BYTES / 2);
        if self.is_empty() {
            Shed::NONE
        } else {
            Shed::of(share(Rank::Newcomer)).max(Shed::of_reads(share(Rank::Reader)))
        }
    }

    /// Whether a call of this rank that has just come need not wait. A round takes at `most` so many like that.
    pub fn lets_pass(&mut self, now: u64, rank: Rank, admission: &Admission, most: usize) -> bool {
        let has_time = now < *self.round.began.get_or_insert(now) + IN_ORDER && self.round.in_order < most;
        let is_next = has_time && self.lines[..=rank as usize].iter().all(Line::is_empty) && self.may_move(rank);
        let passes = match rank {
            Rank::Urgent => true,
            Rank::Ordinary => is_next,
            Rank::Newcomer => is_next && !admission.is_behind(),
            Rank::Reader => is_next && !admission.is_behind() && !self.rations_reads(now, admission),
        };
        self.round.in_order += usize::from(passes);
        passes
    }

    /// Gives back what there is no room for. Only calls that other nodes relay can come to that.
    pub fn push(&mut self, rank: Rank, queued: Queued) -> Option<Queued> {
        if rank == Rank::Ordinary && self.line(rank).bytes() >= 4 * MAX_BYTES {
            return Some(queued);
        }
        self.join(rank, queued);
        None
    }

    /// Whether it must stay behind its transaction's first lock. A release that passed would leave that lock stray.
    /// A verdict does pass, and the lock is dropped. Its rows would otherwise be held for as long as the line is.
    pub fn follows_newcomer(&mut self, queued: &Queued) -> bool {
        let txn = queued.secondary().filter(|_| !self.secondaries.is_empty());
        let Some((_, has_ended)) = txn.and_then(|txn| self.secondaries.get_mut(&txn)) else { return false };
        let is_verdict = matches!(queued.work, Work::Call(_, Request::Resolve { .. } | Request::Rollback { .. }, _));
        *has_ended |= is_verdict;
        !is_verdict
    }

    fn join(&mut self, rank: Rank, mut queued: Queued) {
        queued.is_admitted = rank == Rank::Newcomer;
        if queued.is_admitted {
            queued.secondary().into_iter().for_each(|txn| self.secondaries.entry(txn).or_default().0 += 1);
        }
        self.line(rank).push(queued);
    }

    /// The first in line, unless nobody wants that any more.
    fn pop(&mut self, rank: Rank) -> Option<Queued> {
        self.line(rank).pop().filter(|queued| !self.left(queued))
    }

    /// Returns whether it is a first lock whose verdict has passed it.
    fn left(&mut self, queued: &Queued) -> bool {
        let Some(txn) = queued.secondary().filter(|_| queued.is_admitted) else { return false };
        let Entry::Occupied(mut entry) = self.secondaries.entry(txn) else { return false };
        entry.get_mut().0 -= 1;
        if entry.get().0 == 0 { entry.remove().1 } else { entry.get().1 }
    }

    /// Keeps work for a leader that does not serve now, or gives it back if that has too much.
    pub fn hold(&mut self, mut queued: Queued) -> Option<Queued> {
        let (held, bytes) = self.held.entry(queued.group).or_default();
        if *bytes >= MAX_BYTES {
            return Some(queued);
        }
        *bytes += queued.measure();
        held.push(queued);
        None
    }

    /// The leader serves now, so what was kept for it joins the lines. Returns its heartbeats.
    pub fn release(&mut self, group: GroupId, machine: &dyn Machine) -> Vec<Work> {
        let mut heartbeats = Vec::new();
        for queued in self.held.remove(&group).unwrap_or_default().0 {
            if queued.is_heartbeat() {
                heartbeats.push(queued.work);
            } else {
                let rank = if self.follows_newcomer(&queued) { Rank::Newcomer } else { queued.rank(machine) };
                self.join(rank, queued);
            }
        }
        heartbeats
    }

    /// Takes out a group's work, but for what is parked.
    pub fn withdraw(&mut self, group: GroupId) -> Vec<Queued> {
        let mut all = Vec::from_iter(self.lines.iter_mut().flat_map(|line| line.extract(|it| it.group == group)));
        all.iter().for_each(|queued| _ = self.left(queued));
        all.extend(self.held.remove(&group).unwrap_or_default().0);
        all
    }

    pub fn park(&mut self, now: u64, queued: Queued, page_bytes: usize) -> Parking {
        self.parked.park(now, queued, page_bytes)
    }

    /// Its leader has got to this work.
    pub fn note_served(&mut self, now: u64, queued: &Queued, is_refused: bool) {
        let rank = queued.usual_rank();
        if rank == Rank::Newcomer && !is_refused {
            self.pace.served(now);
        }
        self.round.waits[rank as usize].add(now - queued.arrived);
        if rank == Rank::Newcomer && queued.secondary().is_none() {
            self.begun = (self.begun + 1).min(MOST_SAVED_READS * TRANSACTIONS_FOR_A_READ);
            self.rations_until = now + RATIONED_FOR;
        }
    }

    fn rations_reads(&self, now: u64, admission: &Admission) -> bool {
        admission.is_pressed() && now < self.rations_until
    }

    /// New work does not leave its line while the disk has enough to do.
    fn may_move(&self, rank: Rank) -> bool {
        matches!(rank, Rank::Urgent | Rank::Ordinary) || self.parked.has_room()
    }

    fn has_next(&self, rank: Rank) -> bool {
        !self.lines[rank as usize].is_empty() && self.may_move(rank)
    }

    /// Whether a read may go, which uses up its ration.
    fn earns_read(&mut self, now: u64, admission: &Admission) -> bool {
        let is_earned = self.begun >= TRANSACTIONS_FOR_A_READ;
        self.begun -= if is_earned { TRANSACTIONS_FOR_A_READ } else { 0 };
        is_earned || !self.rations_reads(now, admission)
    }

    /// Drops the new work of a connection that has closed, and its calls for many rows. Returns its other calls, which come before the close.
    fn close(&mut self, caller: Caller) -> Vec<Queued> {
        self.parked.forget(caller);
        for (held, bytes) in self.held.values_mut() {
            *bytes -= held.extract_if(.., |queued| queued.caller() == caller).map(|it| it.bytes).sum::<usize>();
        }
        let mut last = Vec::from_iter(self.lines.iter_mut().flat_map(|line| line.remove(caller)));
        last.iter().for_each(|queued| _ = self.left(queued));
        let is_long = |work: &Work| matches!(work, Work::Call(_, request, _) if Kind::of(request) == Kind::Long);
        last.retain(|queued| queued.usual_rank() == Rank::Ordinary && !is_long(&queued.work));
        last
    }

    /// Ends a round.
    fn waits(&mut self, now: u64) -> Waits {
        let round = std::mem::take(&mut self.round);
        let [_, _, newcomers, readers] = round.waits.map(Mean::get);
        let (newcomers_line, readers_line) = (self.line(Rank::Newcomer).wait(now), self.line(Rank::Reader).wait(now));
        self.wait = newcomers_line.max(readers_line);
        Waits {
            common: round.common_wait(),
            newcomers: newcomers.max(newcomers_line),
            readers: readers.max(readers_line),
            pile: self.pace.pile(now, self.lines[Rank::Newcomer as usize].len(), newcomers_line),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold_machine::contract::ReplyTo;

    pub fn call_of(arrived: u64, connection: u64, id: u64, request: Request) -> Queued {
        Queued::new(arrived, 0, Work::Call(ReplyTo { caller: Caller { node: 1, connection }, id }, request, 0))
    }

    pub fn call(arrived: u64, connection: u64, id: u64) -> Queued {
        call_of(arrived, connection, id, Request::Activity)
    }

    pub fn id(queued: &Queued) -> u64 {
        let Work::Call(from, Request::Activity | Request::Echo(_), _) = queued.work else { panic!("not its request") };
        from.id
    }
}
