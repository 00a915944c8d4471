//! What an operator sees of damage, and can do about it.
//!
//! Invariant: a range is given up only where every replica has said that it cannot read it, or has been given up itself.

use super::Mender;
use crate::Node;
use crate::exec::{Executor, State};
use crate::io::Io;
use crate::raft::Consensus;
use crate::replica::Replica;
use leasehold_machine::contract::ReplyTo;
use leasehold_machine::holes::LogScrub;
use leasehold_machine::range_set::RangeSet;
use leasehold_machine::rows::{Hole, Put, ROWS_PER_STEP};
use leasehold_proto::limits::CHUNK_BYTES;
use leasehold_proto::*;

impl Node {
    /// [`Command::Scrub`] or [`Command::GiveUp`].
    pub(crate) fn damage_command(&mut self, group: GroupId, from: ReplyTo, command: Command) {
        let not_leader = Response::NotLeader { leader: self.leader_of(group), epoch: self.io.map.epoch };
        let response = match (command, self.wake(group)) {
            (Command::GiveUp(range), Some((Replica { mender, raft, exec, .. }, io))) if exec.is_serving() => {
                let Some(response) = mender.give_up(io, raft, exec, from, range) else { return };
                response
            }
            (Command::GiveUp(_), _) => not_leader,
            (_, Some((Replica { mender, exec, .. }, io))) if exec.opened().is_some() => {
                io.disk.scrub_log();
                exec.state().into_iter().for_each(|state| state.store.scrub_now());
                mender.peers.ask_again();
                Response::Done
            }
            _ => Response::Invalid("this node has no store of that shard".into()),
        };
        self.io.reply(from, group, (0, 0), response);
    }
}

fn named(asked: &DamagedRange, holes: &RangeSet) -> RangeSet {
    let clip = |hole: &Hole| Hole {
        part: hole.part,
        start: (&hole.start).max(&asked.start).clone(),
        end: asked.end.as_ref().map_or(&hole.end, |end| end.min(&hole.end)).clone(),
    };
    holes.iter().filter(|hole| DamagedRange::from(*hole).contents == asked.contents).map(clip).collect()
}

impl Mender {
    /// Erases the first lost range in `asked`, or as much of it as one log entry can put back what still reads of. The shard
    /// answers once that has committed.
    fn give_up(
        &self,
        io: &mut Io,
        raft: &mut Consensus,
        exec: &mut Executor,
        from: ReplyTo,
        asked: DamagedRange,
    ) -> Option<Response> {
        let Some(mut range) =
            named(&asked, &self.lost.without(&self.erased)).first().filter(|_| !self.peers.have_gained()).cloned()
        else {
            let is_whole = named(&asked, &self.holes.without(&self.erased)).is_empty();
            return Some(if is_whole { Response::Done } else { Response::Invalid("it is being mended".into()) });
        };
        if let Some(why) = self.wait_for_peer(io, &RangeSet::of(range.clone())) {
            return Some(Response::Invalid(why));
        }
        let (mut kept, mut bytes, mut rest) = (Vec::new(), 0, None);
        let scanned = exec.opened()?.store.scan_readable(&range, &mut |key, value| {
            let key = Key::copy_from_slice(key);
            if kept.len() >= ROWS_PER_STEP || bytes >= CHUNK_BYTES {
                rest = Some(key);
            } else {
                bytes += key.len() + value.len();
                kept.push(Put { space: range.part.space(), key, value: Value::copy_from_slice(value) });
            }
            rest.is_none()
        });
        if let Err(error) = scanned {
            return Some(Response::Invalid(error.to_string()));
        }
        range.end = rest.unwrap_or(range.end);
        io.tell(raft.group, format!("an operator has given up what is lost of {}", DamagedRange::from(&range)));
        exec.with_shard(io, raft, |shard, cx| shard.give_up(cx, from, range, kept));
        None
    }

    pub fn integrity(&self, own: NodeId, log: LogScrub, state: Option<&State>) -> Integrity {
        let Some(State { store, .. }) = state else { return Integrity { mended: self.mended, ..Integrity::default() } };
        // In this order, so that a pass which has ended is shown with its holes.
        let (scrub, holes) = (store.scrub(), RangeSet::from_iter(store.holes()));
        let lost = self.lost.within(&holes);
        Integrity {
            holes: (holes.without(&lost).len() + lost.len()) as u32,
            lost: lost.len() as u32,
            lost_ranges: lost.iter().take(MAX_LISTED_RANGES).map(DamagedRange::from).collect(),
            mended: self.mended,
            is_scrubbing: scrub.is_hurried || log.is_hurried,
            found: scrub.found + log.found,
            older_copy: self.older_copy(own, &lost),
            scrubbed_at: scrub.ended_at,
            scrubbed_bytes: scrub.done_bytes,
            total_bytes: scrub.total_bytes,
        }
    }

    /// A node that keeps older copies of some of `lost`.
    fn older_copy(&self, own: NodeId, lost: &RangeSet) -> Option<NodeId> {
        self.peers.with_older_rows(lost).or(lost.first().filter(|_| self.older_copies.keeps_any()).map(|_| own))
    }

    /// It names no key, since anybody may ask.
    pub fn in_words(&self, io: &Io, raft: &Consensus) -> Option<String> {
        if self.lost.is_empty() {
            return (!self.holes.is_empty())
                .then(|| "it is mending a part of its store from the other replicas".into());
        }
        let older =
            |id| format!("node {id} has older copies of those rows, so it cannot leave until they are given up");
        let leaver = super::move_of(io, raft).map(|it| it.from).filter(|&id| super::peers::is_given_up(io, id));
        let drained = leaver.filter(|&id| self.may_have_last_copy(id)).map(|id| {
            format!("node {id} may have a copy, so its drain does not end until it is back or those rows are given up")
        });
        let more = self.wait_for_peer(io, &self.lost).or(drained).or(self.older_copy(io.id, &self.lost).map(older));
        let lost = "a part of its store cannot be read on any replica that answers";
        Some(more.map_or(lost.into(), |more| format!("{lost}; {more}")))
    }

    /// Names a silent node with which some of `lost` may come back.
    fn wait_for_peer(&self, io: &Io, lost: &RangeSet) -> Option<String> {
        let log = |(id, lender)| (lender, format!("the log that node {id} needs before it can supply its copy"));
        let copy = self.peers.awaited(io, lost).map(|id| (id, "a sound copy".into()));
        let (id, what) = copy.or(self.peers.awaiting_log().map(log))?;
        Some(format!("node {id} does not answer, and may have {what}: start it, or drain it if it is gone for good"))
    }
}
