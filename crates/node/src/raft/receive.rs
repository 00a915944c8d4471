//! Takes in the other replicas' messages.
//!
//! Invariant: the library sees only messages that a correct peer could have sent to this log. It
//! panics on some others, such as entries with a gap or a commit index past the log's end.

use super::election::Ballot;
use super::{Action, Consensus, log, members};
use crate::io::Io;
use crate::transport::message::{Body, HeartbeatAck, RaftHeartbeat};
use leasehold_machine::disk::Entry;
use leasehold_machine::position::LogEnd;
use leasehold_machine::position::MAX_NUMBER;
use leasehold_proto::NodeId;
use leasehold_proto::format::Since;
use raft::eraftpb::{Message, MessageType};

impl Consensus {
    /// Returns a snapshot's message, if it comes from this term's leader or from one of this leader's followers.
    pub fn receive(&mut self, io: &mut Io, from: NodeId, term: u64, in_doubt: bool, body: Body) -> Option<Body> {
        let is_ignored = self.is_bound_to_ignore(io, from);
        match body {
            Body::AskReport { nonce } => self.report(io, from, nonce),
            Body::CancelBond(bond) => self.hear_cancel_bond(io, from, bond),
            Body::HeartbeatAck(ack) if is_ignored && term == self.term() => self.note_voter(io.now, from, ack),
            _ if is_ignored => {}
            Body::Report { nonce, report } => self.hear_report(io, from, nonce, *report),
            Body::Receipt(receipt) => self.hear_receipt(io, from, *receipt),
            Body::BondCancelled(bond) => self.hear_bond_cancelled(io, from, bond),
            Body::Booted(boot) => self.hear_logged_boot(io, *boot.0),
            Body::ReceiptKept => self.hear_receipt_kept(),
            Body::Superseded => {}
            _ if !self.takes_part() || term == 0 => {}
            Body::AskVote { pre, log } => self.asked_for_vote(io, Ballot { from, term, pre, log }),
            Body::Vote { pre: false, granted: true } if term == self.term() => {
                self.election.hear_vote(from);
                self.count_votes(io);
            }
            // The library would count one that was given for the term in which it has stood since.
            Body::Vote { pre: true, granted: true } if term != self.term() + 1 => {}
            Body::Vote { pre, granted } => {
                if !pre && granted && self.leader().is_none() {
                    self.election.vote_came_late();
                }
                let kind =
                    if pre { MessageType::MsgRequestPreVoteResponse } else { MessageType::MsgRequestVoteResponse };
                self.step(io, kind, Message { from, term, reject: !granted, ..Default::default() });
            }
            Body::Append { .. } | Body::Heartbeat(_) | Body::ReadIndex { .. } | Body::Chunk { .. } => {
                // These are so small that they cross a link which loses the leader's entries and padded heartbeats.
                let in_doubt = in_doubt || matches!(body, Body::ReadIndex { .. });
                if term < self.term() {
                    self.send(from, Body::Stale);
                } else if self.resigned != (term, from) && self.follow(io, from, term, in_doubt) {
                    return self.hear_leader(io, from, body);
                }
            }
            _ if term > self.term() => self.outdated(io, term),
            _ if term < self.term() => {}
            Body::TimeoutNow | Body::Resigned if self.leader() != Some(from) => {}
            Body::TimeoutNow => self.election.invite(io.now, self.may_lead(io)),
            Body::Resigned => {
                self.resigned = (term, from);
                self.leader_gone(io);
            }
            body => return self.hear_follower(io, from, body),
        }
        None
    }

    /// What every message spreads: the entry of the sender's members, which is committed, and its [`Consensus::risked`].
    pub fn hear_gossip(&mut self, io: &mut Io, members: LogEnd, risked: u64) {
        if members.index > self.committed() && members.term != 0 && !self.is_leader() {
            self.raft.raft_log.maybe_commit(members.index, members.term);
            // It goes by them at once: this may be a pre-vote for a replica that has been removed.
            self.persist(io);
        }
        self.stable.changed |= risked < MAX_NUMBER && self.recovery.raise_risked(risked);
        self.enter_risked_term(io);
    }

    fn hear_leader(&mut self, io: &mut Io, from: NodeId, body: Body) -> Option<Body> {
        match body {
            Body::Append { prev, commit, entries } => self.append(io, from, prev, commit, entries),
            Body::Heartbeat(RaftHeartbeat { commit, committed, everyone, base, round, silence, heir }) => {
                self.succession.heir = heir.0;
                let term = self.term();
                self.bonds.hear_silence(io.now, silence);
                self.need.hear(term, everyone, committed, self.log_end().index);
                self.lag.hear(io.now, committed, self.execution.applied.unwrap_or(0));
                if commit.term != 0 {
                    self.raft.raft_log.maybe_commit(commit.index, commit.term);
                }
                (self.everyone, self.leaders_base) = (everyone, base);
                let (sickness, penalty) = self.record_for(io, from);
                let ack = HeartbeatAck {
                    round,
                    leaving: io.leaving,
                    fit: self.is_fit(io) && !self.execution.is_backlogged && !self.holding.is_too_large_to_lead(),
                    votes: self.is_ready_to_vote(io),
                    sickness,
                    penalty,
                    steal: Some(io.health.vitals.steal()),
                    applied: self.execution.applied.unwrap_or(0),
                    needs_snapshot: self.execution.applied.is_none(),
                    members: self.members.durable_index(&io.wal),
                    strain: Since(io.health.strain(io.now)),
                    // Added as it leaves.
                    notes: Since::default(),
                };
                self.send(from, Body::HeartbeatAck(ack));
            }
            // It says only that this replica has voted in no later term, so it need not wait for the disk.
            Body::ReadIndex { round } => self.send(from, Body::ReadIndexAck { round }),
            body => return Some(body),
        }
        None
    }

    /// Takes a peer's entries as it would its leader's, whose log begins after `base`. They must lead to that.
    pub fn append_borrowed(&mut self, io: &mut Io, prev: LogEnd, entries: Vec<Entry>, base: LogEnd) {
        if let Some(leader) = self.leader().filter(|_| self.takes_part() && !self.is_leader()) {
            self.append(io, leader, prev, base.index, entries);
        }
    }

    fn append(&mut self, io: &mut Io, from: NodeId, prev: LogEnd, commit: u64, entries: Vec<Entry>) {
        let term = self.term();
        let ends =
            || [prev].into_iter().chain(entries.iter().map(|entry| LogEnd { term: entry.term, index: entry.index }));
        let well_formed = prev.term != 0
            && ends().all(|end| end.in_range() && end.term <= term)
            && ends().zip(ends().skip(1)).all(|(a, b)| b.index == a.index + 1 && b.term >= a.term)
            && entries.iter().all(|entry| entry.data.first() <= Some(&io.disk.format()))
            && entries.iter().all(|entry| !entry.members || members::of_entry(entry).is_some());
        if !well_formed || !self.holding.takes_entries() {
            return;
        }
        // A disk that an operator gave up on may come back, with rows from commits that the group has lost. Of an entry that
        // it has trimmed it knows only that the term is no later than the base's.
        let (base, committed) = (self.log().base(), self.committed());
        let own_term = |end: LogEnd| match end.index < base.index {
            true => Some(base.term.min(end.term)),
            false => self.raft.raft_log.term(end.index).ok().filter(|&term| term != 0),
        };
        let replaced = ends().find_map(|end| Some((end.index, own_term(end).filter(|&own| own != end.term)?)));
        let may_be_stored = |own| !self.execution.has_only_committed_rows && self.may_be_given_up(own);
        if let Some((index, _)) = replaced.filter(|&(index, own)| index <= committed || may_be_stored(own)) {
            self.discard_store();
            if index <= committed {
                return;
            }
        }
        let entries = entries.into_iter().map(log::to_raft).collect();
        let message =
            Message { from, term, index: prev.index, log_term: prev.term, commit, entries, ..Default::default() };
        self.step(io, MessageType::MsgAppend, message);
        self.count_log(io);
    }

    /// The replica keeps its log and its vote, and asks for a snapshot.
    pub fn discard_store(&mut self) {
        self.actions.push_back(Action::DiscardStore(self.store_id()));
        (self.stable.generation, self.stable.changed) = (None, true);
    }

    pub(super) fn step(&mut self, io: &mut Io, msg_type: MessageType, message: Message) {
        self.raft.step(Message { msg_type, to: io.id, ..message }).expect("Raft refuses only proposals");
        self.note_role(io);
    }
}
