//! What a replica knows of the other stores of its group.
//!
//! Invariant: a peer counts as lacking a range only once this store has all that the peer can read there.
//!
//! It knows anything only while it probes them: while it has holes, or leads a move.

use super::message::{Goal, Message, Prospect, Report};
use crate::io::Io;
use crate::raft::Consensus;
use leasehold_machine::range_set::RangeSet;
use leasehold_machine::rows::{Hole, Part};
use leasehold_machine::timing::MS;
use leasehold_proto::{Move, NodeId};
use std::collections::BTreeMap;

pub const PROBE: u64 = 200 * MS;

/// A peer that has not reported for this long is away, and no call waits for it.
pub const AWAY: u64 = 3_000 * MS;

/// One that has been silent for this long is asked only if no other can help.
pub const QUIET: u64 = 2 * PROBE;

/// Of the keys that one request names.
const ASK_BYTES: usize = 32 << 10;

/// How long a fetch waits for a piece. It doubles with each failure, so that a slow peer gets its chance.
const PATIENCE: u64 = 1_000 * MS;

/// A read may have failed only once, so a peer is asked again after this long, and then ever less often.
const RECHECK: u64 = 10_000 * MS;

#[derive(Default)]
pub struct Peer {
    report: Option<Report>,
    /// Or when it was first probed.
    heard_at: u64,
    /// When it began to report, at first or after being away.
    back_at: Option<u64>,
    /// It has just answered this replica as its leader, so it will answer the next probe too.
    is_following: bool,
    /// The leader's log cannot bring it up to date.
    is_old: bool,
    /// This replica leads, and has no majority until that store has given what it can, and been replaced.
    is_awaited: bool,
    pub lacks: RangeSet,
    /// The part of that in which its old store has rows.
    pub unproven: RangeSet,
    /// It may have mended something since. It is asked again once nothing else is left to fetch, or at once if it is awaited.
    has_gained: bool,
    pub checked_at: u64,
    rechecks: u32,
    /// In a row.
    pub failures: u32,
}

impl Peer {
    fn is_away(&self, now: u64) -> bool {
        now >= self.heard_at + AWAY && !self.is_following
    }

    /// The lower, the sooner it should give what it has.
    fn standing(&self, now: u64) -> (bool, bool, bool, u32) {
        (!self.is_awaited, self.is_old, now >= self.heard_at + QUIET, self.failures)
    }

    /// `None` unless it has a store that its leader's log cannot bring up to date.
    fn prospect(&self) -> Option<Prospect> {
        self.report
            .filter(|report| report.replays || self.is_old && report.applied.is_some())
            .map(|report| report.prospect)
    }

    /// Whether it may yet catch up from another log, and then have more than it has given.
    fn may_return(&self) -> bool {
        self.prospect().is_some_and(|it| it != Prospect::Stranded)
    }

    fn forget(&mut self) {
        (self.lacks, self.unproven, self.has_gained) = Default::default();
    }

    /// Those of `holes` in which it may have more than we do.
    fn may_cover(&self, holes: &RangeSet) -> RangeSet {
        if self.report.is_some_and(|report| report.applied.is_none()) {
            return RangeSet::default();
        }
        holes.without(&self.lacks)
    }
}

pub struct Choice {
    pub from: NodeId,
    /// Of one part.
    pub ranges: RangeSet,
    pub is_old: bool,
    /// The fetch fails if the peer sends nothing for this long.
    pub patience: u64,
}

#[derive(Default)]
pub struct Peers {
    peers: BTreeMap<NodeId, Peer>,
    probe_at: u64,
}

/// A node that is dead, also to those who relay for this one, and that an operator has drained. Either alone may just be restarting.
pub fn is_given_up(io: &Io, id: NodeId) -> bool {
    io.map.node(id).is_none_or(|node| node.draining && io.dead.lock().unwrap().contains(&id))
}

fn needs_snapshot(raft: &Consensus, id: NodeId) -> bool {
    raft.followers().iter().any(|it| it.id == id && raft.needs_snapshot(it))
}

/// For a leader.
pub fn has_majority_without(now: u64, raft: &Consensus, id: NodeId) -> bool {
    raft.has_majority(|it| it.id != id && it.is_live(now) && !raft.needs_snapshot(it))
}

impl Peers {
    /// Returns whether it was time.
    pub fn probe(
        &mut self,
        io: &Io,
        raft: &mut Consensus,
        fetching: Option<u64>,
        has_holes: bool,
        has_replaced: bool,
    ) -> bool {
        if io.now < self.probe_at {
            return false;
        }
        self.probe_at = io.now + PROBE;
        let others = raft.others(io);
        let probed = Vec::from_iter(others.iter().copied().chain(has_replaced.then_some(io.id)));
        self.peers.retain(|id, _| probed.contains(id));
        for id in probed {
            let peer = self.peers.entry(id).or_insert_with(|| Peer { heard_at: io.now, ..Peer::default() });
            if io.health.vitals.is_waking(io.now) {
                peer.heard_at = io.now;
            }
            let lenders = others.iter().copied().filter(|&other| other != id);
            let goal = (has_holes && needs_snapshot(raft, id))
                .then(|| Goal { base: raft.log().base(), lenders: lenders.collect() });
            Message::Probe { fetching, goal }.send(raft, id);
        }
        true
    }

    pub fn hear(&mut self, now: u64, raft: &Consensus, from: NodeId, mut report: Report) {
        let Some(peer) = self.peers.get_mut(&from) else { return };
        if raft.members().all().all(|id| id != from) {
            // Nobody sends it entries any more, though it keeps its store until its move has ended.
            (report.is_behind, report.prospect) = (true, Prospect::Stranded);
        }
        let is_old = report.is_behind || needs_snapshot(raft, from);
        if is_old != peer.is_old {
            peer.forget();
        }
        peer.has_gained |= peer.report.is_some_and(|last| (last.edition, peer.is_old) != (report.edition, is_old));
        if peer.lacks.is_empty() {
            peer.checked_at = now;
        } else if now >= peer.checked_at + (RECHECK << peer.rechecks) {
            (peer.has_gained, peer.checked_at, peer.rechecks) = (true, now, (peer.rechecks + 1).min(8));
        }
        if peer.report.is_none() || now >= peer.heard_at + AWAY {
            peer.back_at = Some(now);
        }
        (peer.report, peer.heard_at, peer.is_old) = (Some(report), now, is_old);
    }

    pub fn note_followers(&mut self, now: u64, raft: &Consensus) {
        for (&id, peer) in &mut self.peers {
            peer.is_following = raft.followers().iter().any(|it| it.id == id && it.is_answering(now));
            peer.is_awaited = peer.is_old
                && raft.voting_followers().any(|it| it.id == id && it.is_live(now))
                && !has_majority_without(now, raft, id);
        }
    }

    /// Whether a fetch from that peer keeps an awaited store from its turn.
    pub fn is_in_the_way(&self, id: NodeId, holes: &RangeSet) -> bool {
        self.peers.get(&id).is_some_and(|peer| !peer.is_awaited)
            && self.peers.values().any(|peer| peer.is_awaited && (peer.has_gained || !peer.may_cover(holes).is_empty()))
    }

    pub fn get_mut(&mut self, id: NodeId) -> Option<&mut Peer> {
        self.peers.get_mut(&id)
    }

    /// What they lack elsewhere may have changed by the time that it matters again.
    pub fn keep_within(&mut self, holes: &RangeSet) {
        for Peer { lacks, unproven, .. } in self.peers.values_mut() {
            [lacks, unproven].into_iter().for_each(|ranges| *ranges = ranges.within(holes));
        }
    }

    /// Any of them may read now what it could not.
    pub fn ask_again(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.has_gained |= !peer.lacks.is_empty());
    }

    /// Whether a fetch that this peer has not answered for a while should go on waiting for it.
    pub fn is_worth_waiting_for(&self, now: u64, id: NodeId, was_old: bool, ranges: &RangeSet) -> bool {
        let Some(peer) = self.peers.get(&id) else { return false };
        let can_help = |it: &Peer| !it.is_away(now) && it.report.is_some() && it.may_cover(ranges) == *ranges;
        let is_better = |other: &Peer| other.standing(now) < peer.standing(now) && can_help(other);
        peer.is_old == was_old && !peer.is_away(now) && !self.peers.values().any(is_better)
    }

    /// What to fetch next. The hole of `wanted` goes first, and an old store last unless it is awaited.
    pub fn choose(&mut self, now: u64, holes: &RangeSet, wanted: Option<(Part, &[u8])>) -> Option<Choice> {
        self.peers.values_mut().filter(|peer| peer.has_gained && peer.is_awaited).for_each(Peer::forget);
        self.best(now, holes, wanted).or_else(|| {
            self.peers.values_mut().filter(|peer| peer.has_gained).for_each(Peer::forget);
            self.best(now, holes, wanted)
        })
    }

    fn best(&self, now: u64, holes: &RangeSet, wanted: Option<(Part, &[u8])>) -> Option<Choice> {
        let ranked = self.peers.iter().filter(|(_, peer)| !peer.is_away(now)).filter_map(|(&from, peer)| {
            let (applied, useful) = (peer.report?.applied?, peer.may_cover(holes));
            let urgent = wanted.filter(|&(part, key)| useful.find(part, key).is_some());
            let (can_wait, is_old, is_quiet, failures) = peer.standing(now);
            let rank = (can_wait, is_old, is_quiet, urgent.is_none(), failures, u64::MAX - applied);
            let next = urgent.map_or(&useful[..], |(part, key)| useful.after(part, key));
            let (first, mut bytes) = (next.first()?, 0);
            let fits = |range: &&Hole| {
                bytes += range.start.len() + range.end.len();
                range.part == first.part && bytes <= ASK_BYTES
            };
            // The change log vouches for an old store hole by hole.
            let ranges = next.iter().take_while(fits).filter(|_| !is_old).chain([first]).cloned().collect();
            Some((rank, Choice { from, ranges, is_old, patience: PATIENCE << failures.min(6) }))
        });
        ranked.min_by_key(|(rank, _)| *rank).map(|(_, choice)| choice)
    }

    /// Those of `holes` that no peer which answers can mend.
    pub fn lost(&self, io: &Io, holes: &RangeSet) -> RangeSet {
        let answering = self.peers.values().filter(|peer| !peer.is_away(io.now));
        if answering.clone().any(|peer| self.is_catching_up(io, peer)) {
            return RangeSet::default();
        }
        answering.fold(holes.clone(), |lost, peer| lost.without(&peer.may_cover(holes)))
    }

    /// Whether that peer's old store is getting the log that it lacks. Its word that the lender is silent is out of date
    /// while the lender has only just come back.
    fn is_catching_up(&self, io: &Io, peer: &Peer) -> bool {
        let is_just_back = |it: &Peer| it.back_at.is_some_and(|at| io.now < at + AWAY);
        match peer.prospect() {
            Some(Prospect::Open) => true,
            Some(Prospect::Awaits(lender)) if lender == io.id => is_just_back(peer),
            Some(Prospect::Awaits(lender)) => self.peers.get(&lender).is_some_and(is_just_back),
            Some(Prospect::Stranded) | None => false,
        }
    }

    /// A peer that is away, and may have some of `holes`.
    pub fn awaited(&self, io: &Io, holes: &RangeSet) -> Option<NodeId> {
        let mut away = self.peers.iter().filter(|&(&id, peer)| peer.is_away(io.now) && !is_given_up(io, id));
        away.find(|(_, peer)| !peer.may_cover(holes).is_empty()).map(|(&id, _)| id)
    }

    /// A peer that may have more once it has caught up, and the silent one whose log it needs for that.
    pub fn awaiting_log(&self) -> Option<(NodeId, NodeId)> {
        self.peers.iter().find_map(|(&id, peer)| match peer.prospect()? {
            Prospect::Awaits(lender) => Some((id, lender)),
            _ => None,
        })
    }

    /// Whether what some peer lacks may be out of date.
    pub fn have_gained(&self) -> bool {
        self.peers.values().any(|peer| peer.has_gained)
    }

    /// Whether some peer may have more in `holes` than we do.
    pub fn may_cover(&self, holes: &RangeSet) -> bool {
        self.peers.values().any(|peer| peer.may_return() || !peer.may_cover(holes).is_empty())
    }

    /// A peer whose old store has rows in `holes`, or that keeps older copies for its own.
    pub fn with_older_rows(&self, holes: &RangeSet) -> Option<NodeId> {
        let keeps =
            |&(&id, _): &(&NodeId, &Peer)| !holes.is_empty() && self.has_replaced_store(id) && self.is_stranded(id);
        let has_rows = self.peers.iter().find(|(_, peer)| !holes.within(&peer.unproven).is_empty());
        has_rows.or(self.peers.iter().find(keeps)).map(|(&id, _)| id)
    }

    /// Whether that peer's store may have something in `holes` that ours has not. With `spares_older`, its older rows do not count.
    pub fn needs(&self, id: NodeId, holes: &RangeSet, spares_older: bool) -> bool {
        let has_older_rows = |peer: &Peer| !spares_older && !holes.within(&peer.unproven).is_empty();
        let has_more = |peer: &Peer| peer.has_gained || !peer.may_cover(holes).is_empty() || has_older_rows(peer);
        !holes.is_empty() && self.peers.get(&id).is_none_or(has_more)
    }

    /// Whether that peer's log may be the only one to reach another store, which has yet to give what it has in `holes`.
    pub fn may_need_log_of(&self, io: &Io, id: NodeId, holes: &RangeSet) -> bool {
        let mut others = self.peers.iter().filter(|&(&other, _)| other != id && !is_given_up(io, other));
        !holes.is_empty() && others.any(|(_, peer)| peer.may_return() || !peer.may_cover(holes).is_empty())
    }

    pub fn may_return(&self, id: NodeId) -> bool {
        self.peers.get(&id).is_some_and(Peer::may_return)
    }

    pub fn is_stranded(&self, id: NodeId) -> bool {
        self.peers.get(&id).and_then(Peer::prospect) == Some(Prospect::Stranded)
    }

    pub fn has_replaced_store(&self, id: NodeId) -> bool {
        self.peers.get(&id).and_then(|peer| peer.report).is_some_and(|report| report.replays)
    }

    /// Only a fresh report counts: release 0.4.1 may take that word back.
    pub fn sets_aside(&self, now: u64, id: NodeId) -> bool {
        let recent = self.peers.get(&id).filter(|peer| now < peer.heard_at + QUIET);
        recent.and_then(|peer| peer.report).is_some_and(|report| report.sets_aside.0)
    }

    pub fn has_cleared(&self, now: u64, id: NodeId, under_way: Move) -> bool {
        let recent = self.peers.get(&id).filter(|peer| !peer.is_away(now) && !peer.is_old);
        recent.and_then(|peer| peer.report?.cleared) == Some(under_way)
    }
}
