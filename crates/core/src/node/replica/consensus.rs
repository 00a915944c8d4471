//! Passes messages between peers and the Raft library.
//!
//! Invariant: the library sees only messages that a correct peer could have sent to this log. It
//! panics on some others, such as entries with a gap or a commit index past the log's end.

use super::Replica;
use crate::node::disk::Entry;
use crate::node::io::Io;
use crate::node::log;
use crate::node::message::{Beat, BeatAck, Body, MAX_NUMBER};
use crate::node::record::LogEnd;
use leasehold_proto::NodeId;
use raft::eraftpb::{Message, MessageType};

/// A follower whose disk or store has stopped takes no more entries than this into memory.
const MAX_CACHED_BYTES: usize = 256 << 20;

impl Replica {
    pub fn receive(&mut self, io: &mut Io, from: NodeId, term: u64, body: Body) {
        match body {
            _ if term >= MAX_NUMBER => {}
            Body::AskProof { nonce } => self.report(io, from, nonce),
            Body::Proof { nonce, report } => self.hear_report(io, from, nonce, *report),
            Body::Note { from, beat, arrived, passed } => self.hear_note(io, from, beat, arrived, passed),
            _ if !self.takes_part() || term == 0 => {}
            Body::AskVote { pre, log } => self.asked_for_vote(io, from, term, pre, log),
            Body::AskLeader => self.name_leader(io, from),
            Body::Led { leader } if self.leader().is_none() => self.learn_detour(io, Some(from), leader, term),
            Body::Led { .. } => {}
            Body::Vote { pre, granted } => {
                let kind =
                    if pre { MessageType::MsgRequestPreVoteResponse } else { MessageType::MsgRequestVoteResponse };
                self.step(io, kind, Message { from, term, reject: !granted, ..Default::default() });
            }
            Body::Append { .. } | Body::Beat(_) | Body::Confirm { .. } | Body::Chunk { .. } => {
                if term < self.raft.term {
                    self.send(io, from, Body::Stale);
                } else if self.follow(io, from, term) {
                    self.hear_leader(io, from, body);
                }
            }
            _ if term > self.raft.term => self.outdated(io, term),
            _ if term < self.raft.term => {}
            Body::TakeOver | Body::Resigned if self.leader() != Some(from) => {}
            Body::TakeOver => self.take_over(io),
            Body::Resigned => self.leader_resigned(io),
            body => self.hear_follower(io, from, body),
        }
    }

    fn hear_leader(&mut self, io: &mut Io, from: NodeId, body: Body) {
        match body {
            Body::Append { prev_index, prev_term, commit, entries } => {
                self.append(io, from, LogEnd { term: prev_term, index: prev_index }, commit, entries);
            }
            Body::Beat(Beat { commit, matched, everyone, has_store, base, via, round }) => {
                if has_store {
                    self.postpone_reopening(io);
                }
                if commit.term != 0 {
                    self.raft.raft_log.maybe_commit(commit.index, commit.term);
                }
                (self.everyone, self.leaders_base) = (everyone, base);
                self.learn_detour(io, via, from, self.raft.term);
                let ack = BeatAck {
                    round,
                    lost: self.log_end().index < matched,
                    fit: self.is_fit(io),
                    applied: self.applied().unwrap_or(0),
                    needs_snapshot: !self.has_store(),
                    members: self.members.index,
                };
                self.send(io, from, Body::BeatAck(ack));
            }
            // It says only that this replica has voted in no later term, so it need not wait for the disk.
            Body::Confirm { round } => self.send(io, from, Body::Confirmed { round }),
            Body::Chunk { transfer, number, chunk } => self.receive_chunk(io, from, transfer, number, chunk),
            _ => {}
        }
    }

    fn append(&mut self, io: &mut Io, from: NodeId, prev: LogEnd, commit: u64, entries: Vec<Entry>) {
        let term = self.raft.term;
        let ends =
            || [prev].into_iter().chain(entries.iter().map(|entry| LogEnd { term: entry.term, index: entry.index }));
        let well_formed = prev.term != 0
            && ends().all(|end| end.in_range() && end.term <= term)
            && ends().zip(ends().skip(1)).all(|(a, b)| b.index == a.index + 1 && b.term >= a.term)
            && entries.iter().all(|entry| !entry.members || super::members::of_entry(entry).is_some());
        if !well_formed || self.log().cached_bytes() > MAX_CACHED_BYTES {
            return;
        }
        // A disk that an operator gave up on may come back, with rows from commits that the group has lost.
        let own_term = |index| self.raft.raft_log.term(index).ok().filter(|&term| term != 0);
        let replaced = ends().find_map(|end| Some((end.index, own_term(end.index).filter(|&own| own != end.term)?)));
        if let Some((index, _)) = replaced.filter(|&(index, own)| index <= self.committed() || own < self.risked) {
            self.discard_store(io);
            if index <= self.committed() {
                return;
            }
        }
        let entries = entries.into_iter().map(log::to_raft).collect();
        let message =
            Message { from, term, index: prev.index, log_term: prev.term, commit, entries, ..Default::default() };
        self.step(io, MessageType::MsgAppend, message);
    }

    pub(super) fn step(&mut self, io: &mut Io, msg_type: MessageType, message: Message) {
        self.raft.step(Message { msg_type, to: io.id, ..message }).expect("Raft refuses only proposals");
        self.notice_changes(io);
    }

    /// Called after [`Replica::persist`], so the last write holds all that the messages rest on.
    pub(super) fn send_raft_messages(&mut self, io: &mut Io) {
        let mut messages = std::mem::take(&mut self.raft.msgs);
        for message in messages.drain(..) {
            let Message { to, term, index, log_term, commit, reject, .. } = message;
            let log = LogEnd { term: log_term, index };
            let (write, body) = match message.msg_type {
                MessageType::MsgAppend => {
                    let entries = message.entries.into_iter().map(log::from_raft).collect();
                    (self.vote_write, Body::Append { prev_index: index, prev_term: log_term, commit, entries })
                }
                MessageType::MsgAppendResponse if reject => {
                    (self.vote_write, Body::Rejected { index, hint: LogEnd { index: message.reject_hint, ..log } })
                }
                MessageType::MsgAppendResponse => (self.last_write, Body::Appended { index }),
                MessageType::MsgRequestPreVote => (0, Body::AskVote { pre: true, log }),
                MessageType::MsgRequestPreVoteResponse => (0, Body::Vote { pre: true, granted: !reject }),
                MessageType::MsgRequestVote => (self.last_write, Body::AskVote { pre: false, log }),
                MessageType::MsgRequestVoteResponse => (self.last_write, Body::Vote { pre: false, granted: !reject }),
                other => unreachable!("nothing makes Raft send {other:?}"),
            };
            self.send_after(io, write, to, term, body);
        }
        self.raft.msgs = messages;
    }
}
