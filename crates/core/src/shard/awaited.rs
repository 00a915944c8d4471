//! Commits that are sent together with their prewrites, which other shards answer straight to the primary.
//!
//! Invariant: a commit goes ahead only once each shard that it names has said that its prewrite is durable.
//!
//! That saves the hop through the coordinator. Nothing here is logged. If anything goes wrong, or takes long, the
//! coordinator is told to prewrite again and to collect the answers itself.

use super::Result;
use super::effect::List;
use super::leader::Leader;
use super::table::TXN_BYTES;
use crate::machine::{Context, GroupMessage, Output, ReplyTo, Route};
use leasehold_proto::*;
use rustc_hash::FxHashMap;

/// Many times a round between machines, and less than an election.
const PATIENCE_MS: u64 = 150;
const MAX_BYTES: usize = 32 << 20;

#[derive(Default)]
pub struct Awaited {
    txns: FxHashMap<TxnId, Meeting>,
    bytes: usize,
}

/// The commit or an answer may come first.
#[derive(Default)]
struct Meeting {
    until: LeaseTime,
    bytes: usize,
    commit: Option<(ReplyTo, Commit)>,
    answers: List<(GroupId, Option<Timestamp>)>,
}

impl Awaited {
    /// `None` if there is no room for these bytes.
    fn meeting(&mut self, now: LeaseTime, txn: TxnId, bytes: usize) -> Option<&mut Meeting> {
        self.bytes = Some(self.bytes + bytes).filter(|&total| total <= MAX_BYTES)?;
        let meeting =
            self.txns.entry(txn).or_insert_with(|| Meeting { until: now + PATIENCE_MS, ..Meeting::default() });
        meeting.bytes += bytes;
        Some(meeting)
    }
}

impl Leader {
    pub fn answer_prewrite(&mut self, from: ReplyTo, txn: Txn, response: Response) -> Result {
        if from.id != 0 {
            return self.answer(from, response);
        }
        let min_commit = if let Response::Prewritten { min_commit } = response { Some(min_commit) } else { None };
        let answer = GroupMessage::Prewritten { from: self.id, txn: txn.id, min_commit };
        self.out.send(Output::Group(txn.primary, Route::Leader, answer));
        Ok(())
    }

    pub fn await_prewrites(&mut self, cx: &Context, from: ReplyTo, commit: Commit) -> Result {
        let writes = commit.writes.iter().chain(commit.carried.iter().flat_map(|(_, writes)| writes));
        let (txn, bytes) =
            (commit.txn.id, writes.fold(TXN_BYTES, |sum, write| sum + write.bytes() + size_of_val(write)));
        let Some(meeting) = self.awaited.meeting(cx.now, txn, bytes) else {
            return self.answer(from, Response::NotPrewritten);
        };
        meeting.commit = Some((from, commit));
        self.commit_if_prewritten(cx, txn)
    }

    pub fn heard_prewritten(&mut self, cx: &Context, shard: GroupId, txn: TxnId, floor: Option<Timestamp>) -> Result {
        let Some(meeting) = self.awaited.meeting(cx.now, txn, TXN_BYTES) else { return Ok(()) };
        meeting.answers.push((shard, floor));
        self.commit_if_prewritten(cx, txn)
    }

    fn commit_if_prewritten(&mut self, cx: &Context, txn: TxnId) -> Result {
        let Some(Meeting { commit: Some((_, commit)), answers, .. }) = self.awaited.txns.get(&txn) else {
            return Ok(());
        };
        let answer = |shard: &GroupId| answers.iter().find(|(from, _)| from == shard).map(|&(_, floor)| floor);
        let Some(floors) = commit.awaits.iter().map(answer).collect::<Option<List<_>>>() else { return Ok(()) };
        let Some(Meeting { commit: Some((from, commit)), bytes, .. }) = self.awaited.txns.remove(&txn) else {
            return Ok(());
        };
        self.awaited.bytes -= bytes;
        match floors.into_iter().try_fold(commit.min_commit, |highest, floor| Some(highest.max(floor?))) {
            Some(min_commit) => {
                self.serve(cx, from, Request::Commit(Commit { min_commit, awaits: Vec::new(), ..commit }), None)
            }
            None => self.answer(from, Response::NotPrewritten),
        }
    }

    pub fn give_up_awaiting(&mut self, now: LeaseTime) {
        for (_, Meeting { commit, bytes, .. }) in self.awaited.txns.extract_if(|_, meeting| now > meeting.until) {
            self.awaited.bytes -= bytes;
            commit.into_iter().for_each(|(from, _)| self.out.reply_now(from, Response::NotPrewritten));
        }
    }
}
