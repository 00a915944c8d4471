//! Receipts that a shard's replicas give while they run, so that one of them can lose power while the third voter is dead.
//!
//! Invariant: from a replica's first receipt under a bond until the meta group or the holder has confirmed its cancellation,
//! the replica acknowledges nothing to the third voter, gives it no vote, and counts nothing that it says.
//!
//! So all that the replica may have forgotten is either in the [receipt](super::receipt), or was done with the holder. The
//! receipt and the holder's report then tell as much as both reports would. An old disk cannot know whether its bond has been
//! cancelled, so it asks the meta group, which is the [witness](leasehold_meta::receipts).
//!
//! The leader enters a bond once a voter has been silent for a second, and the follower answers each of its receipts with one
//! of its own. Either cancels when the third voter speaks, or when it has stopped giving receipts. It asks both the meta group and
//! the holder, since a receipt's use needs both. So it can go on with the third while either is there. If a cut
//! hides both, a client that is looking for the leader carries the cancellation to the meta group, and the answer back.

use super::{Consensus, LoggedBoot, Outgoing};
use crate::Event;
use crate::io::{Helpers, Io};
use crate::transport::message::{Body, Work};
use leasehold_machine::incarnation::{Incarnation, Known};
use leasehold_machine::receipts::BondId;
use leasehold_machine::receipts::{Answer, Outcome, Question, Wish};
use leasehold_machine::timing::{HEARTBEAT, MS, TICK};
use leasehold_proto::format::New;
use leasehold_proto::{Errand, META, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const SILENCE: u64 = 1_000 * MS;

/// A bond is cancelled this long after its last receipt.
const LAPSE: u64 = 4 * HEARTBEAT;

/// A question to the witness is due with every heartbeat. While it has no answer, ever more of those are left out, until all
/// shards together ask no more than so many would. After a power cut most replicas have one, and the meta group is just starting.
const ASKING_SHARDS: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bond {
    id: BondId,
    ignored: Option<NodeId>,
    /// As the first receipt names it. The others are for the same boot.
    holder: Option<(NodeId, Incarnation)>,
}

#[derive(Default)]
pub(super) struct Bonds {
    /// As in the replica's record.
    pub current: Option<Bond>,
    count: u64,
    /// When it next asks the meta group to cancel it.
    cancel_at: u64,
    /// When it may next give that to a client.
    errand_at: u64,
    /// It has not asked yet, so it may give more receipts.
    is_open: bool,
    heard_at: BTreeMap<NodeId, u64>,
    /// No silence counts from before this: its start, or when its leader had last heard all voters.
    all_heard_at: u64,
    /// How often a use, and a cancellation, have been due since the witness last answered.
    unanswered: [usize; 2],
}

impl Bonds {
    /// A bond from an earlier start is cancelled at once, since that start may have asked already.
    pub fn new(now: u64, recorded: Option<Bond>) -> Bonds {
        Bonds { current: recorded, all_heard_at: now, ..Bonds::default() }
    }

    /// Followers do not talk to each other, so each takes its leader's [`Consensus::longest_silence`].
    pub fn hear_silence(&mut self, now: u64, ticks: u8) {
        self.all_heard_at = now.saturating_sub(u64::from(ticks) * TICK);
    }

    pub fn ignores(&self, peer: NodeId) -> bool {
        self.current.is_some_and(|bond| bond.ignored == Some(peer))
    }

    pub fn silence(&self, now: u64, peer: NodeId) -> u64 {
        now.saturating_sub(self.heard_at.get(&peer).map_or(self.all_heard_at, |&at| at.max(self.all_heard_at)))
    }
}

impl Consensus {
    /// Notes that the peer has spoken.
    pub(super) fn is_bound_to_ignore(&mut self, io: &mut Io, peer: NodeId) -> bool {
        self.bonds.heard_at.insert(peer, io.now);
        let is_ignored = self.bonds.ignores(peer);
        if is_ignored {
            self.close_bond(io);
        }
        is_ignored
    }

    fn close_bond(&mut self, io: &mut Io) {
        if self.bonds.is_open {
            self.bonds.cancel_at = io.now;
            self.tick_bond(io);
        }
    }

    pub(super) fn tick_bond(&mut self, io: &mut Io) {
        if let Some(bond) = self.bonds.current.filter(|_| io.now >= self.bonds.cancel_at) {
            if self.bonds.is_open {
                self.bonds.errand_at = io.now + LAPSE;
            }
            (self.bonds.is_open, self.bonds.cancel_at) = (false, io.now + HEARTBEAT);
            self.ask_witness(io, bond.id, io.map.epoch, Wish::Cancel);
            if let Some((holder, _)) = bond.holder {
                self.send(holder, Body::CancelBond(bond.id));
            }
        }
    }

    /// For a client to carry, if its cancellation has had no answer and it knows no leader.
    pub fn bond_errand(&mut self, io: &Io) -> Option<Errand> {
        let is_due = !self.bonds.is_open && io.now >= self.bonds.errand_at && self.leader().is_none();
        let bond = self.bonds.current.filter(|_| is_due && io.map.has(9))?;
        self.bonds.errand_at = io.now + LAPSE;
        Some(
            Question { group: self.group, giver: io.id, bond: bond.id, epoch: io.map.epoch, wish: Wish::Cancel }
                .errand(),
        )
    }

    /// None once it has started without proof, since the receipts may then be in a process that runs on elsewhere.
    fn holder_of(&self, bond: Bond) -> Option<NodeId> {
        bond.holder.filter(|&(id, then)| self.incarnations.of(id).is_same_boot(then)).map(|(id, _)| id)
    }

    /// A holder that has shown a receipt has recorded the giver's next start, so it has fenced off whoever asks this.
    pub(super) fn hear_cancel_bond(&mut self, io: &mut Io, giver: NodeId, bond: BondId) {
        if self.recovery.is_proven() {
            self.receipts.cancel(giver, bond);
            self.send(giver, Body::BondCancelled(bond));
        }
        if let Some(boot) = self.logged_boot.clone() {
            self.send(giver, Body::Booted(New(Box::new(boot))));
        }
        if self.leader() == Some(giver) {
            self.close_bond(io);
        }
    }

    pub(super) fn hear_bond_cancelled(&mut self, io: &mut Io, from: NodeId, bond: BondId) {
        if self.bonds.current.is_some_and(|it| self.holder_of(it) == Some(from)) {
            self.end_bond(io, bond);
        }
    }

    pub(super) fn hear_logged_boot(&mut self, io: &mut Io, boot: LoggedBoot) {
        self.learn_logged_starts(io, boot.starts.clone());
        let is_void = |bond: &Bond| bond.holder.is_some_and(|holder| boot.voids(holder, io.map.epoch));
        if let Some(bond) = self.bonds.current.filter(|bond| !self.bonds.is_open && is_void(bond)) {
            self.end_bond(io, bond.id);
        }
    }

    fn end_bond(&mut self, io: &mut Io, bond: BondId) {
        let Some(ended) = self.bonds.current.take_if(|it| it.id == bond) else { return };
        self.stable.changed = true;
        io.outputs.events.extend(ended.ignored.map(|ignored| Event::Unbound { group: self.group, ignored }));
        // It may have ignored the third's vote.
        if let Some(to) = ended.ignored.filter(|_| self.is_candidate()) {
            let (recorded, term) = (self.persist(io), self.term());
            let body = Body::AskVote { pre: false, log: self.log_end() };
            self.outbox.extend(self.stable.hold(&io.wal, recorded, Outgoing { to, term, body }));
        }
    }

    /// Of any other voter, in ticks, up to the second that matters.
    pub(super) fn longest_silence(&self, now: u64) -> u8 {
        let others = self.members().voters.iter().filter(|&&id| id != self.raft.id);
        (others.map(|&id| self.bonds.silence(now, id)).max().unwrap_or(0).min(SILENCE) / TICK) as u8
    }

    /// For a leader, with each heartbeat. A new one first gives each follower time to answer.
    pub(super) fn give_receipt_if_one_is_silent(&mut self, io: &mut Io) {
        let holder = self.voting_followers().find(|it| it.is_live(io.now)).map(|it| it.id);
        let is_due = self.bonds.is_open || self.voting_followers().any(|it| !it.is_live(io.now));
        if let Some(holder) = holder.filter(|_| is_due) {
            self.give_running_receipt(io, holder);
        }
    }

    pub(super) fn give_running_receipt(&mut self, io: &mut Io, holder: NodeId) {
        if self.group == META || !self.takes_part() || !self.is_settled_with(holder) {
            return;
        }
        let third = self.members().voters.iter().copied().find(|&id| id != io.id && id != holder);
        let is_silent = third.is_some_and(|id| self.bonds.silence(io.now, id) >= SILENCE);
        let bond = match self.bonds.current {
            Some(bond) if self.bonds.is_open && bond.ignored == third && self.holder_of(bond) == Some(holder) => {
                bond.id
            }
            None if is_silent => {
                io.outputs.events.extend(third.map(|ignored| Event::Bound { group: self.group, holder, ignored }));
                self.enter_bond(third, Some(holder))
            }
            _ => return,
        };
        self.bonds.cancel_at = io.now + LAPSE;
        let body = Body::Receipt(Box::new(self.receipt(io, holder, Some(bond))));
        let (recorded, term) = (self.persist(io), self.term());
        self.outbox.extend(self.stable.hold(&io.wal, recorded, Outgoing { to: holder, term, body }));
    }

    fn enter_bond(&mut self, ignored: Option<NodeId>, holder: Option<NodeId>) -> BondId {
        let holder = holder.map(|id| (id, self.incarnations.of(id)));
        self.bonds.count += 1;
        let id = BondId { giver: self.incarnations.of(self.raft.id), count: self.bonds.count };
        (self.bonds.current, self.bonds.is_open) = (Some(Bond { id, ignored, holder }), ignored.is_some());
        (self.bonds.cancel_at, self.stable.changed) = (0, true);
        id
    }

    /// An operator has let it rejoin unheard by some voter, which may still hold a receipt from an earlier start.
    pub(super) fn cancel_earlier_bonds(&mut self) {
        if self.group != META {
            self.enter_bond(None, None);
        }
    }

    pub(super) fn ask_witness(&mut self, io: &mut Io, bond: BondId, epoch: u64, wish: Wish) {
        let tries = &mut self.bonds.unanswered[usize::from(wish == Wish::Cancel)];
        *tries += 1;
        // One that has rejoined only wants its boot logged. Nobody waits for that, so it backs off further.
        let can_wait = wish != Wish::Cancel && self.recovery.is_proven();
        let period = io.map.shards.len().div_ceil(ASKING_SHARDS);
        let period = if can_wait && period > 1 { 4 * period } else { period };
        if tries.is_multiple_of(period) || *tries < period && tries.is_power_of_two() {
            // Helpers treble the messages.
            let with_helpers = period == 1 || *tries % (4 * period) == period;
            let helpers = if with_helpers { Helpers::Replicas(self.group) } else { Helpers::Nodes(&[]) };
            let question = Question { group: self.group, giver: io.id, bond, epoch, wish };
            io.send_to_replicas(helpers, META, Work::Receipt(Box::new(question)), false);
        }
    }

    /// Returns those that matter.
    fn learn_logged_starts(&mut self, io: &mut Io, mut starts: Known) -> Known {
        starts.retain(|&(id, _)| id == io.id || self.members.names(id));
        self.learn_incarnations(io, 0, &starts);
        starts
    }

    pub fn hear_witness(&mut self, io: &mut Io, Answer { bond, outcome, incarnations, .. }: Answer) {
        self.bonds.unanswered = [0; 2];
        if bond == BondId::of_start(self.incarnations.of(io.id)) {
            self.note_logged_boot(io, &incarnations);
        }
        let incarnations = self.learn_logged_starts(io, incarnations);
        match outcome {
            Outcome::Cancelled => self.end_bond(io, bond),
            Outcome::Use { nonce, .. } if bond.is_start() => self.recovery.hear_logged_starts(nonce, incarnations),
            Outcome::Use { nonce, granted } => self.recovery.hear_witness(nonce, bond, granted),
        }
    }
}
