//! Mends the [holes](super::holes) in a replica's store from the other replicas. Raft knows nothing of it.
//!
//! Invariant: what any replica can read reaches every replica that has a hole there, before that copy is deleted.
//!
//! Ann's order is in a block that the leader cannot read. Her call waits while the leader [fetches](fetch) that range from a
//! [peer](peers), which names the part that it cannot read either. The third replica is asked for that. What is still missing
//! then is *lost*: calls fail there, until a replica comes back with it or an operator gives it up.
//!
//! A store is [retired] when its replica has moved, and when a snapshot replaces it. Both wait until the others have fetched what
//! they can use. What they cannot is kept as [older copies](older_copies), until an operator gives those rows up.

mod fetch;
mod heirs;
mod kept_log;
mod log_tail;
mod message;
mod old_log;
mod older_copies;
mod operator;
mod peers;
mod replaced;
mod retired;
mod saving;
mod source;
mod vetting;

pub(super) use heirs::{Referral, lacks_store};
pub(super) use message::Message;
pub(super) use retired::Stores;

use super::Event;
use super::exec::{Executor, State};
use super::io::Io;
use super::raft::Consensus;
use super::snapshot::Receiver;
use fetch::{End, Fetch};
use kept_log::KeptLog;
use leasehold_machine::disk::StoreId;
use leasehold_machine::range_set::RangeSet;
use leasehold_machine::rows::{Hole, Part, StoreError};
use leasehold_proto::format::Since;
use leasehold_proto::{DamagedRange, GroupId, Key, Layout, Move, NodeId};
use message::{Prospect, Report};
use old_log::{Borrower, Lender};
use older_copies::OlderCopies;
use peers::{PROBE, Peers, QUIET};
use replaced::Replaced;
use saving::Saving;
use source::Source;
use std::collections::BTreeMap;
use std::task::Poll;
use vetting::Vetting;

/// So many ranges get a line of the log each, when many change at once.
const LOGGED_AT_ONCE: usize = 8;

/// The time between two looks at the holes, for each of them, in microseconds.
const REST_PER_HOLE: u64 = 20;

#[derive(Default)]
pub(super) struct Mender {
    /// The store that all this is about.
    store: Option<StoreId>,
    layout: Option<Layout>,
    holes: RangeSet,
    /// Those that have been given up, and close once the store shows this entry.
    erased: RangeSet,
    erased_at: u64,
    /// For its reports.
    edition: u64,
    lost: RangeSet,
    /// Where a call has last met damage.
    wanted: Option<(Part, Key)>,
    peers: Peers,
    fetch: Option<Fetch>,
    fetch_at: u64,
    /// The last fetch got only a part of its range.
    has_large_hole: bool,
    source: Source,
    /// What it gives in the name of each shard that has been split off since its store's time.
    heirs: BTreeMap<GroupId, Source>,
    borrower: Option<Borrower>,
    lender: Lender,
    pub kept_log: KeptLog,
    vetting: Vetting,
    replaced: Option<Box<Replaced>>,
    older_copies: OlderCopies,
    /// Since its first tick, in which the node offers it any store that it had set aside.
    has_ticked: bool,
    /// Setting this store aside has failed.
    cannot_fork: bool,
    saving: Saving,
    /// The move for which it has begun to scrub.
    scrubs_for: Option<Move>,
    /// The move that may take its old replica's vote, and the one that may end, which deletes that replica's store.
    releases: Option<Move>,
    ends: Option<Move>,
    /// Something may have changed since it last looked.
    is_due: bool,
    look_at: u64,
    mended: u64,
}

/// The group's move, unless that has been called off.
fn move_of(io: &Io, raft: &Consensus) -> Option<Move> {
    io.map.moves.iter().copied().find(|it| it.group == raft.group && it.from != it.to)
}

impl Mender {
    pub fn tick(&mut self, now: u64) {
        self.is_due |= now >= self.look_at;
        self.has_ticked = true;
    }

    /// A call waits for this key.
    pub fn want(&mut self, io: &mut Io, group: GroupId, part: Part, key: Key) {
        (self.wanted, self.is_due) = (Some((part, key)), true);
        io.poll_soon(group);
    }

    /// Whether to keep the log up to `spare` after all, so that a peer which can mend a hole does not become too old.
    pub fn keeps_log(&mut self, io: &Io, raft: &Consensus, state: &mut State, spare: u64) -> bool {
        // After a start it has yet to look at the store.
        let is_wanted = self.store.is_none() || self.awaits_store(io) || self.kept_log.is_kept(raft);
        self.vetting.hold_ancestors(io, raft, state, is_wanted);
        is_wanted || !self.vetting.allows(io, raft, state, spare)
    }

    /// Whether the others should keep theirs.
    pub fn wants_log(&self, io: &Io, raft: &Consensus) -> bool {
        self.awaits_store(io) || self.kept_log.passes_on(io.now, raft)
    }

    fn awaits_store(&self, io: &Io) -> bool {
        self.replaced.is_some() && !self.peers.is_stranded(io.id) || self.peers.may_cover(&self.holes)
    }

    /// For a leader: whether the group's move must wait.
    pub fn keeps_leaver(&self, io: &Io, raft: &Consensus) -> bool {
        raft.is_leader() && move_of(io, raft).is_some_and(|under_way| self.releases != Some(under_way))
    }

    /// For a leader: whether the group's move must not end. A node that is given up may yet come back with a last copy.
    pub fn keeps_leavers_store(&self, io: &Io, raft: &Consensus) -> bool {
        let Some(under_way) = raft.current_move(io).filter(|it| raft.is_leader() && it.from != it.to) else {
            return false;
        };
        match move_of(io, raft) {
            Some(_) => self.ends != Some(under_way),
            // It was called off too late, so the followers no longer report on it.
            None => self.may_have_last_copy(under_way.from),
        }
    }

    /// Whether this node may have older copies of lost rows that no fetch shows: in another store, or in entries that it
    /// does not know to be committed.
    fn keeps_older_copies(&self, io: &Io, raft: &Consensus) -> bool {
        let is_left_behind = raft.is_behind() || raft.leader().is_none();
        self.older_copies.keeps_any()
            || !self.holes.is_empty() && io.stores.has_other(io, raft.group, raft.store_id())
            || is_left_behind && raft.execution.applied.is_some() && raft.committed() < raft.log_end().index
    }

    pub fn receive(&mut self, io: &mut Io, raft: &mut Consensus, exec: &Executor, from: NodeId, message: Message) {
        let fetch = self.fetch.as_mut().filter(|fetch| fetch.from == from);
        match message {
            Message::Probe { .. } if !self.has_ticked => {}
            Message::Probe { .. } | Message::Fetch(..) if from == io.id => {
                _ = self.replaced.as_mut().map(|it| it.answer(io, raft, message))
            }
            Message::Probe { .. } | Message::Fetch(..)
                if exec.opened().is_none() && io.map.parent(raft.group).is_some() =>
            {
                Referral { heir: raft.group, peer: from, message }.pass_up(io, raft.group)
            }
            Message::Probe { fetching, goal } => {
                if raft.leader() == Some(from) {
                    Borrower::hear_leader(&mut self.borrower, io, raft, goal.filter(|_| exec.opened().is_some()));
                }
                // It cannot catch up beside a replica that has no store.
                let matters = |it: &&Replaced| exec.opened().is_some() || it.prospect(io, raft) == Prospect::Stranded;
                let replaced = self.replaced.as_deref().filter(|it| !it.is_fork_of(raft)).filter(matters);
                let older = self.keeps_older_copies(io, raft).then_some(Prospect::Stranded);
                let aside = replaced.map(|it| it.prospect(io, raft)).or(older);
                let (replays, later) = (aside.is_some(), aside.unwrap_or(Prospect::Open));
                let prospect = self.borrower.as_ref().map_or(later, |it| it.prospect(io, raft));
                self.source.hear_probe(io.now, from, fetching);
                let (applied, edition) = (exec.execution().applied, self.edition);
                let cleared = exec.opened().and_then(|state| self.cleared(io, raft, state));
                let is_behind = raft.is_behind() || self.borrower.as_ref().is_some_and(|it| it.is_behind(raft));
                let sets_aside = Since(true);
                let report = Report { applied, is_behind, replays, prospect, edition, cleared, sets_aside };
                Message::Report(report).send(raft, from);
            }
            Message::Report(report) => {
                self.peers.hear(io.now, raft, from, report);
                self.is_due = true;
            }
            Message::Fetch(ask, _) if exec.opened().is_none() => Message::Refused(ask.id).send(raft, from),
            Message::Fetch(ask, number) => {
                self.source.hear_fetch(io.now, from, ask, number).into_iter().for_each(|it| it.send(raft, from))
            }
            Message::Piece(piece) => _ = fetch.map(|fetch| fetch.hear_piece(piece)),
            Message::Refused(id) => _ = fetch.map(|fetch| fetch.hear_refusal(id)),
            Message::Borrow { goal, has } => self.lender.hear_borrow(from, goal, has),
            Message::Loan { goal, loan } => {
                if let Some(replaced) = self.replaced.as_mut().filter(|it| !it.is_fork_of(raft)) {
                    replaced.hear_loan(io.now, from, loan.clone());
                }
                _ = self.borrower.as_mut().map(|it| it.hear_loan(io, raft, from, goal, loan))
            }
        }
    }

    /// Its part of a round, once the round's entries have been applied.
    pub fn settle(&mut self, io: &mut Io, raft: &mut Consensus, exec: &mut Executor) {
        let store = raft.store_id().filter(|_| exec.opened().is_some());
        if store != self.store {
            self.vetting.release_ancestors(io, raft.group);
            self.saving.finish().into_iter().for_each(|tail| io.stores.retire(io, tail));
            if let Some((id, state)) = store.zip(exec.opened()) {
                io.stores.note_holes(id, !state.store.holes().is_empty());
            }
            let mut stored = io.stored.lock().unwrap();
            _ = if store.is_some() { stored.insert(raft.group) } else { stored.remove(&raft.group) };
            drop(stored);
            let (edition, mended, replaced) = (io.start ^ io.now, self.mended, self.replaced.take());
            let (kept_log, has_ticked) = (std::mem::take(&mut self.kept_log), self.has_ticked);
            self.older_copies.stop(io);
            let (older_copies, is_due, fresh) = (std::mem::take(&mut self.older_copies), true, Mender::default());
            *self = Mender { store, edition, mended, replaced, older_copies, kept_log, has_ticked, is_due, ..fresh };
        }
        self.lender.poll(io, raft, self.borrower.as_ref());
        if let Some((id, state)) = store.zip(exec.state()) {
            if self.layout.replace(state.layout()) != self.layout {
                io.stores.note(id, state.layout().max(id.group.saturating_add(1)));
            }
            self.poll_replaced(io, raft, state);
        }
        if self.is_due || self.older_copies.is_copying() {
            self.older_copies.poll(io, raft.group, exec, &self.lost);
        }
        let Some(state) = exec.state() else { return };
        if !state.erased.is_empty() {
            self.erased.add(&state.erased.drain(..).collect());
            (self.fetch, self.erased_at, self.is_due) = (None, state.written(), true);
        }
        if !self.is_due && self.fetch.is_none() && self.source.is_idle() && self.heirs.is_empty() {
            return;
        }
        match self.advance(io, raft, state) {
            Ok(false) => {}
            Ok(true) => {
                self.wanted = None;
                exec.with_shard(io, raft, |shard, cx| shard.retry_damaged(cx, &self.lost));
            }
            Err(error) => exec.fail(io, raft, error),
        }
    }

    /// Whether a snapshot must wait to be installed, while the store that it replaces is set aside or saved.
    pub fn sets_store_aside(
        &mut self,
        io: &mut Io,
        raft: &Consensus,
        exec: &mut Executor,
        receiver: &Receiver,
    ) -> bool {
        if !receiver.is_receiving() {
            self.replaced.take_if(|it| it.is_fork_of(raft)).into_iter().for_each(|it| it.discard(io));
            self.saving.cancel(io);
            return false;
        }
        let may_catch_up = self.borrower.as_ref().is_some_and(|it| it.prospect(io, raft) != Prospect::Stranded);
        let may_be_needed = receiver.has_holes() || may_catch_up;
        let is_syncing = match (&self.replaced, exec.state()) {
            (Some(fork), _) if fork.is_fork_of(raft) => fork.is_syncing(),
            (_, Some(old)) if may_be_needed && !old.has_replayed() => Ok(true),
            (None, Some(old)) if may_be_needed && !self.cannot_fork => Replaced::fork(io, raft, old).map(|mut fork| {
                fork.refused.extend(self.borrower.iter().flat_map(|it| &it.refused));
                self.replaced = Some(Box::new(fork));
                true
            }),
            _ => Ok(false),
        };
        let is_syncing = is_syncing.unwrap_or_else(|error| {
            io.tell(raft.group, format!("its old store could not be set aside: {error}"));
            self.replaced.take().into_iter().for_each(|it| it.discard(io));
            self.cannot_fork = true;
            true
        });
        let is_saving = exec.state().is_some_and(|old| self.saving.holds_up(io, raft, old, receiver.has_holes()));
        is_syncing || is_saving
    }

    /// After a restart: whether this store, which no record names, is one that it had set aside and may still mend from.
    pub fn adopts(&mut self, io: &mut Io, state: &State, id: StoreId) -> bool {
        if state.store.holes().is_empty() || self.replaced.is_some() {
            return false;
        }
        match io.disk.open(id).and_then(|opened| Replaced::open(io, id, None, opened)) {
            Ok(replaced) => self.replaced = Some(Box::new(replaced)),
            Err(StoreError::Fatal(why)) => io.disk.stop(&why),
            Err(_) => return false,
        }
        true
    }

    /// Returns the stores that it leaves behind.
    pub fn close(mut self, io: &Io, group: GroupId) -> Vec<StoreId> {
        self.vetting.release_ancestors(io, group);
        self.older_copies.stop(io);
        io.stored.lock().unwrap().remove(&group);
        self.saving.finish().into_iter().chain(self.replaced.map(|it| it.id)).collect()
    }

    /// A store that is set aside is retired once it can mend nothing more.
    fn poll_replaced(&mut self, io: &mut Io, raft: &mut Consensus, state: &State) {
        let Some(mut replaced) = self.replaced.take_if(|it| !it.is_fork_of(raft)) else { return };
        let may_give_more = || {
            let is_final = !self.may_vouch_later() && !replaced.may_borrow_later(io, raft);
            self.may_fill_later(io.id) || self.needs_store_of(io.id, state, is_final)
        };
        let is_spent = self.is_due && !may_give_more();
        match replaced.poll(io, raft) {
            Ok(()) if !is_spent => return self.replaced = Some(replaced),
            Ok(()) => {}
            Err(StoreError::Fatal(why)) => return io.disk.stop(&why),
            Err(error) => io.tell(raft.group, format!("cannot mend from its old store: {error}")),
        }
        replaced.retire(io);
    }

    /// Returns whether the calls that have met damage should try again.
    fn advance(&mut self, io: &mut Io, raft: &mut Consensus, state: &mut State) -> Result<bool, StoreError> {
        self.source
            .poll(io, raft, state.applied_entry(raft), state)?
            .into_iter()
            .for_each(|(to, message)| message.send(raft, to));
        self.give_to_heirs(io, raft, state)?;
        if let Some(fetch) = &mut self.fetch
            && let Poll::Ready(end) = fetch.poll(io, raft, state, self.wanted.as_ref())
        {
            self.fetch_ended(io, raft, state, end)?;
        }
        if !std::mem::take(&mut self.is_due) {
            return Ok(false);
        }
        let is_examining = self.wanted.is_some() && state.store.is_examining();
        let has_erased = !self.erased.is_empty() && state.store.visible() >= self.erased_at;
        self.vetting.note_progress(raft, state);
        let holes = RangeSet::from_iter(state.store.holes());
        let is_changed = holes != self.holes;
        if is_changed {
            if !self.holes.without(&holes).without(&self.erased).is_empty() {
                self.edition = self.edition.wrapping_add(1);
            }
            let found = holes.without(&self.holes);
            log(io, raft, &found, "cannot be read here, so the other replicas are asked");
            self.ends.take_if(|_| !found.is_empty());
            self.peers.keep_within(&holes);
            if !verdicts(&self.holes.without(&holes)).is_empty() {
                // The change log may now vouch for an old store's rows.
                self.peers.ask_again();
            }
            self.store.into_iter().for_each(|id| io.stores.note_holes(id, !holes.is_empty()));
            self.holes = holes;
        }
        self.look_at = io.now + PROBE.min(REST_PER_HOLE * self.holes.len() as u64);
        self.fetch.take_if(|it| {
            it.silence(io.now) >= QUIET
                && !self.peers.is_worth_waiting_for(io.now, it.from, it.is_from_old_store(), &it.ranges)
        });
        self.peers.note_followers(io.now, raft);
        self.fetch.take_if(|it| !it.is_committing() && self.peers.is_in_the_way(it.from, &self.holes));
        if has_erased {
            self.peers.keep_within(&self.holes.without(&std::mem::take(&mut self.erased)));
        }
        let under_way = move_of(io, raft);
        let has_probed = if self.holes.is_empty() && under_way.filter(|_| raft.is_leader()).is_none() {
            self.peers = Peers::default();
            false
        } else {
            let has_replaced = self.replaced.as_ref().is_some_and(|it| !it.is_fork_of(raft));
            self.peers.probe(io, raft, self.fetch.as_ref().map(|fetch| fetch.id), !self.holes.is_empty(), has_replaced)
        };
        self.watch_move(io, raft, state, under_way);
        self.begin_fetch(io, raft, state);

        let lost = self.peers.lost(io, &self.holes);
        log(io, raft, &lost.without(&self.lost), "cannot be read on any replica that answers");
        let is_changed = is_changed || lost != self.lost;
        self.lost = lost;
        if is_examining {
            self.is_due = true;
            io.poll_soon(raft.group);
        }
        let is_settled = |(part, key): &(Part, Key)| {
            !is_examining && self.holes.find(*part, key).is_none() || self.lost.find(*part, key).is_some()
        };
        // Other calls may wait for other keys, which the store has healed without ever listing them.
        Ok(is_changed || self.wanted.as_ref().is_some_and(|wanted| has_probed || is_settled(wanted)))
    }

    fn begin_fetch(&mut self, io: &mut Io, raft: &Consensus, state: &mut State) {
        if self.holes.is_empty() || self.fetch.is_some() || io.now < self.fetch_at || !state.has_replayed() {
            return;
        }
        let wanted = self.wanted.as_ref().map(|(part, key)| (*part, &key[..]));
        let Some(mut choice) = self.peers.choose(io.now, &self.holes, wanted) else { return };
        if let Some((part, key)) =
            wanted.filter(|&(part, key)| self.has_large_hole && choice.ranges.find(part, key).is_some())
        {
            let before = Hole { part, start: Key::new(), end: Key::copy_from_slice(key) };
            choice.ranges = choice.ranges.without(&RangeSet::of(before));
        }
        (self.fetch, self.fetch_at) = (Some(Fetch::begin(io.now, state, choice)), io.now + 1);
        io.wake_at(io.now, raft.group);
    }

    fn fetch_ended(
        &mut self,
        io: &mut Io,
        raft: &Consensus,
        state: &State,
        end: Result<End, StoreError>,
    ) -> Result<(), StoreError> {
        self.is_due = true;
        let Some(Fetch { from, .. }) = self.fetch.take() else { return Ok(()) };
        let Some(peer) = self.peers.get_mut(from) else { return Ok(()) };
        peer.checked_at = io.now;
        let is_done = match end {
            Ok(End::Mended { ranges, lacks, outdated, is_cut }) => {
                let given = ranges.within(&self.holes).without(&lacks);
                peer.lacks.add(&lacks);
                peer.unproven.add(&outdated);
                self.has_large_hole = is_cut;
                let mended = given.without(&RangeSet::from_iter(state.store.holes()));
                self.mended += mended.len() as u64;
                for range in mended.iter().take(LOGGED_AT_ONCE) {
                    io.tell(raft.group, format!("mended {} from node {from}", DamagedRange::from(range)));
                }
                given.is_empty() || !mended.is_empty()
            }
            Ok(End::Unproven { ranges, rows }) => {
                peer.lacks.add(&ranges);
                peer.unproven.add(&rows);
                true
            }
            Ok(End::Failed) => false,
            Err(error @ StoreError::Fatal(_)) => return Err(error),
            Err(error) => {
                io.tell(raft.group, format!("rows from node {from} could not be stored: {error}"));
                false
            }
        };
        if is_done {
            peer.failures = 0;
        } else {
            (peer.failures, self.fetch_at) = (peer.failures.saturating_add(1), io.now + PROBE);
        }
        Ok(())
    }

    /// The replicas that stay scrub their stores while the newcomer gets its copy, since the one that leaves may have the last
    /// sound copy of a row that nobody has read. One of them is enough. The newcomer is not, since it may yet lose its disk.
    fn watch_move(&mut self, io: &Io, raft: &Consensus, state: &mut State, under_way: Option<Move>) {
        let Some(under_way @ Move { from, to, .. }) = under_way else { return };
        let mut stay = Vec::from_iter(raft.members().voters.iter().copied().filter(|id| ![from, to].contains(id)));
        if stay.is_empty() {
            stay.push(to);
        }
        if stay.contains(&io.id) && self.scrubs_for.replace(under_way) != Some(under_way) {
            state.store.scrub_now();
        }
        let has_cleared = |&id: &NodeId| match id == io.id {
            true => self.cleared(io, raft, state) == Some(under_way),
            false => self.peers.has_cleared(io.now, id, under_way),
        };
        let is_spent = stay.iter().any(has_cleared) && !self.keeps_older_copies_for_us(from);
        let lets_go = raft.is_leader() && self.vetting.lets_go(io, raft, state, from);
        self.releases = (is_spent && lets_go || peers::is_given_up(io, from)).then_some(under_way);
        // Once it has left the group its store is an old one, which can only seem to have more.
        self.ends = is_spent.then_some(under_way).or(self.ends);
    }

    fn cleared(&self, io: &Io, raft: &Consensus, state: &State) -> Option<Move> {
        let is_scrubbed = |_: &Move| !state.store.scrub().is_hurried && !raft.is_behind();
        let is_needed = |id| self.needs_store_of(id, state, false) || self.may_have_last_copy(id);
        let may_lend = |id| self.peers.may_need_log_of(io, id, &RangeSet::from_iter(state.store.holes()));
        self.scrubs_for.filter(is_scrubbed).filter(|under_way| !is_needed(under_way.from) && !may_lend(under_way.from))
    }

    /// For a leader: whether no snapshot may replace that follower's store yet. Only a shard that has a majority without it waits
    /// for what an absent replica may bring: the log that reaches that store, or the change log that vouches for it.
    pub fn keeps_store_of(&self, io: &Io, raft: &Consensus, id: NodeId, state: &State) -> bool {
        let can_wait = peers::has_majority_without(io.now, raft, id);
        let spares_older = self.peers.sets_aside(io.now, id) && !(can_wait && self.may_vouch_later());
        self.needs_store_of(id, state, spares_older) || can_wait && self.may_fill_later(id)
    }

    fn may_fill_later(&self, id: NodeId) -> bool {
        !self.holes.is_empty() && self.peers.may_return(id)
    }

    /// Whether a peer may yet mend a part of the change log.
    fn may_vouch_later(&self) -> bool {
        let records = verdicts(&self.holes);
        !records.is_empty() && self.peers.may_cover(&records)
    }

    fn keeps_older_copies_for_us(&self, id: NodeId) -> bool {
        !self.holes.is_empty() && self.peers.has_replaced_store(id)
    }

    fn may_have_last_copy(&self, id: NodeId) -> bool {
        self.peers.needs(id, &self.holes, false) || self.may_fill_later(id) || self.keeps_older_copies_for_us(id)
    }

    /// Whether that replica may have something that this one cannot read. With `spares_older`, only what can be used counts.
    fn needs_store_of(&self, id: NodeId, state: &State, spares_older: bool) -> bool {
        state.store.is_examining() || self.peers.needs(id, &RangeSet::from_iter(state.store.holes()), spares_older)
    }
}

fn verdicts(ranges: &RangeSet) -> RangeSet {
    ranges.iter().filter(|range| range.part == Part::Verdicts).cloned().collect()
}

fn log(io: &mut Io, raft: &Consensus, ranges: &[Hole], what: &str) {
    let line = |range| Event::Damaged { group: raft.group, error: format!("{} {what}", DamagedRange::from(range)) };
    io.outputs.events.extend(ranges.iter().take(LOGGED_AT_ONCE).map(line));
}
