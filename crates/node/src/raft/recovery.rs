//! How a replica rejoins when it cannot prove that its disk is current.
//!
//! Invariant: a replica never helps to elect a leader that lacks an entry it once acknowledged, and
//! never votes twice in a term, even if its disk has forgotten both.
//!
//! It takes no part until every other voter has reported its term and its log. Whatever it
//! acknowledged is in one of those logs, and whoever it voted for has one of those terms. So it rejoins
//! in the highest, with its vote spent, and later votes only for a log as new as the best. Its record says "unproven"
//! until its own log is that new, so a restart in between makes it ask again. One report is enough if it has a
//! [receipt](super::receipt) that matches the disk, or one under a [bond](super::bond) that the meta group lets it use.
//!
//! A report misses the entries that reach its sender afterwards, so none of those may commit by an acknowledgement from
//! before the restart. Whoever has reported tells of the restart in every later message, its acknowledgements too. The leader
//! then forgets all that the replica has said, and ignores what is still on its way. So the leader can stay.
//!
//! If one disk is known to be bad and a second lacks proof, a commit may have been on those alone. Both replicas wait,
//! unless the first had rejoined already, and some log is as new as the best that it heard of then.
//!
//! A start that rejoins by a receipt is known to one peer only, whose disk may go back. So the meta group logs it too, and two
//! replicas that both lack proof ask there whether either has run from another folder. Nobody waits long for that answer.
//!
//! An old copy must not count its way past the start that has replaced it. So a replica that restarts before it has caught up
//! first asks under the incarnation that it had. It begins a new one, and asks again, only once no voter has refused that.
//!
//! An operator can end a wait, which begins an *unsafe recovery*: the group goes on from the best log that answers, a
//! learner's too. It leaps past every term that the missing disks can have used. So if one comes back, its log loses
//! every election, and none of its entries passes for one of the new history. The group's machine then makes up for
//! what may be lost, unless a majority of the disks are there, none of those is known to be bad, and the operator vouches for them.

use super::bond::Bonds;
use super::copied::{self, Folder};
use super::incarnation::News;
use super::listed::Listed;
use super::members::Membership;
use super::receipt::Receipt;
use super::{Consensus, Outgoing};
use crate::Event;
use crate::io::Io;
use crate::record::{Members, RecoveryState};
use crate::transport::message::{Body, Report};
use leasehold_machine::contract::{LEAP, is_leap};
use leasehold_machine::incarnation::Known;
use leasehold_machine::position::LogEnd;
use leasehold_machine::position::MAX_NUMBER;
use leasehold_machine::receipts::BondId;
use leasehold_machine::receipts::Wish;
use leasehold_machine::timing::{HEARTBEAT, MS};
use leasehold_proto::format::Since;
use leasehold_proto::{META, NodeId, Risk};
use rand::Rng;
use rand::rngs::SmallRng;
use std::collections::{BTreeMap, BTreeSet};

/// In an unsafe recovery, those who can answer get this long to do so.
const LAST_CALL: u64 = 500 * MS;

/// An operator's word gives up no replica that has answered within so many questions, which take 10 s. It may only have stalled.
const MISSING_AFTER: u64 = 10_000 * MS / HEARTBEAT;

/// The first term of an unsafe recovery that an operator has asked for at that time.
pub(super) fn leap(term: u64, unix_micros: u64, rng: &mut SmallRng) -> u64 {
    (term + rng.random_range(LEAP..2 * LEAP)).max(leasehold_proto::calendar_term(unix_micros))
}

pub(super) struct Recovery {
    state: RecoveryState,
    /// It still has the incarnation of its last start, under which it only asks and reports.
    pub is_checking_last_start: bool,
    /// See [copied].
    pub is_copy: bool,
    risked: u64,
    /// Once it has rejoined, it votes only for a log at least this new. When it has caught up, its own log sees to that.
    floor: Option<LogEnd>,
    /// Reports must echo it, so they were made after the replica started.
    nonce: u64,
    reports: BTreeMap<NodeId, Report>,
    /// The peers that are about to hear that their disks are old.
    disputed: BTreeSet<NodeId>,
    /// Whether the meta group lets this start use the receipts of that bond.
    witnessed: Option<(BondId, bool)>,
    /// The starts that the meta group knows of, once it has said.
    logged_starts: Option<Known>,
    awaits_starts_until: Option<u64>,
    ask_at: u64,
    asked: u64,
    /// How often it has asked since each replica last answered.
    unanswered: BTreeMap<NodeId, u64>,
    /// What an operator has accepted, should it need that.
    consent: Option<Risk>,
    /// When it goes on with the reports that it has.
    give_up_at: Option<u64>,
    /// It has done so, and begun an unsafe recovery.
    gave_up: bool,
    /// The group is the child of a split that has not ended.
    is_splitting: bool,
    /// The WAL write that says it has caught up.
    recorded_in: u64,
}

/// What the recovering replica itself knows.
struct Own<'a> {
    id: NodeId,
    term: u64,
    log: LogEnd,
    members: &'a Membership,
    /// The group's replicas in the map.
    listed: &'a [NodeId],
    /// Its last recoveries there.
    recovered: Listed,
}

/// What stands between a replica and rejoining.
enum Lack {
    Answers(Vec<NodeId>),
    GoodDisks(Vec<NodeId>),
    Originals(Vec<NodeId>),
}

impl Recovery {
    pub fn new(state: RecoveryState, risked: u64, rng: &mut SmallRng) -> Recovery {
        let (floor, nonce) = ((state == RecoveryState::Proven).then(LogEnd::default), rng.random());
        let (reports, ask_at, asked, unanswered, consent, give_up_at, gave_up, recorded_in) = Default::default();
        Recovery {
            state,
            is_checking_last_start: false,
            is_copy: false,
            risked,
            floor,
            nonce,
            reports,
            disputed: BTreeSet::new(),
            witnessed: None,
            logged_starts: None,
            awaits_starts_until: None,
            ask_at,
            asked,
            unanswered,
            consent,
            give_up_at,
            gave_up,
            is_splitting: false,
            recorded_in,
        }
    }

    pub fn state(&self) -> RecoveryState {
        self.state
    }

    pub fn is_proven(&self) -> bool {
        self.state == RecoveryState::Proven
    }

    pub fn risked(&self) -> u64 {
        self.risked
    }

    /// Returns whether that changed it.
    pub fn raise_risked(&mut self, term: u64) -> bool {
        let raised = term > self.risked;
        self.risked = self.risked.max(term);
        raised
    }

    /// Whether it may vote for this log.
    pub fn allows(&self, log: LogEnd) -> bool {
        self.floor.is_some_and(|floor| log >= floor)
    }

    /// Returns whether it has just become proven. The record that says so must be in `write`, with the entries.
    pub fn check_caught_up(&mut self, log: LogEnd, write: u64) -> bool {
        let caught_up = !self.is_proven() && self.allows(log);
        if caught_up {
            (self.state, self.floor, self.recorded_in) = (RecoveryState::Proven, Some(LogEnd::default()), write);
        }
        caught_up
    }

    /// Returns whether the report counts.
    fn hear(&mut self, from: NodeId, nonce: u64, report: Report) -> bool {
        let counts = !self.is_proven()
            && nonce == self.nonce
            && report.term < MAX_NUMBER
            && report.log.term <= report.term
            && (report.members == Members::default() || report.members.is_valid())
            && report.proposed.iter().all(Members::is_valid);
        self.reports.extend(counts.then_some((from, report)));
        self.unanswered.extend(counts.then_some((from, 0)));
        counts
    }

    /// If it is time to ask again: the members that the reports have named.
    fn ask(&mut self, now: u64) -> Option<BTreeSet<NodeId>> {
        (now >= self.ask_at).then(|| {
            (self.ask_at, self.asked) = (now + HEARTBEAT, self.asked + 1);
            self.unanswered.values_mut().for_each(|count| *count += 1);
            self.reports.values().flat_map(|report| report.members.all()).collect()
        })
    }

    fn highest_term(&self, own: u64) -> u64 {
        self.reports.values().map(|report| report.term).fold(own, u64::max)
    }

    /// What each replica knows of the members, itself too, but for those whose history an earlier unsafe recovery gave up.
    fn memberships<'a>(&'a self, own: &Own<'a>) -> impl Iterator<Item = (&'a Members, &'a Vec<Members>)> + use<'a> {
        let best = self.reports.values().map(|report| report.log.term).fold(own.log.term, u64::max);
        let reported = self.reports.values().map(|report| (report.log, &report.members, &report.proposed));
        let all = reported.chain([(own.log, &own.members.current, &own.members.proposed)]);
        all.filter(move |(log, ..)| !is_leap(log.term, best)).map(|(_, members, proposed)| (members, proposed))
    }

    fn newest_members<'a>(&'a self, own: &Own<'a>) -> &'a Members {
        let members = self.memberships(own).map(|(members, _)| members);
        members.max_by_key(|members| members.index).expect("some log is the best")
    }

    /// Only once the third voter has had time to answer, since that one too should record this start.
    fn receipt(&self, own: &Own) -> Option<Receipt> {
        let fits = |receipt: &Receipt, report: &Report| match receipt.bond {
            None => receipt.log == own.log && receipt.term <= own.term,
            // It stands for the third voter's report. If that sets a floor which neither log reaches, only the third can help.
            Some(_) => {
                let is_reached = receipt.log <= own.log.max(report.log) && receipt.term <= own.term.max(report.term);
                let mut known = self.memberships(own).flat_map(|(members, proposed)| proposed.iter().chain([members]));
                let is_given_up = receipt.log.term < self.risked || is_leap(receipt.term, self.highest_term(own.term));
                is_reached && !is_given_up && known.all(|members| members.index <= receipt.members)
            }
        };
        let receipt = self.reports.values().find_map(|report| report.receipt.filter(|it| fits(it, report)));
        // The last start may have used it, from another copy of this folder.
        let receipt = receipt.filter(|_| !self.is_checking_last_start && !self.is_copy);
        receipt.filter(|_| self.state == RecoveryState::Unproven && self.asked > LAST_CALL / HEARTBEAT)
    }

    fn has_receipt(&self, own: &Own) -> bool {
        self.receipt(own).is_some_and(|it| it.bond.is_none_or(|bond| self.witnessed == Some((bond, true))))
    }

    /// The bond and the epoch of a receipt that it needs, and that the meta group has yet to rule on.
    fn awaits_witness(&self, own: &Own) -> Option<(BondId, u64)> {
        let Receipt { bond, epoch, .. } = self.receipt(own).filter(|_| self.weigh(own).is_err())?;
        Some((bond.filter(|&bond| self.witnessed.is_none_or(|(ruled, _)| ruled != bond))?, epoch))
    }

    pub fn hear_witness(&mut self, nonce: u64, bond: BondId, granted: bool) {
        if nonce == self.nonce {
            self.witnessed = Some((bond, granted));
        }
    }

    pub fn hear_logged_starts(&mut self, nonce: u64, starts: Known) {
        if nonce == self.nonce {
            self.logged_starts = Some(starts);
        }
    }

    /// Whether a peer lacks proof too, so that the two may have forgotten a start between them.
    fn shares_doubt(&self) -> bool {
        self.state == RecoveryState::Unproven && self.reports.values().any(|it| it.disk == RecoveryState::Unproven)
    }

    /// A new replica looks like a lost disk, but is not kept waiting. A disk that no peer has heard may be a mistake.
    pub fn may_have_held_receipts(&self, log: LogEnd) -> bool {
        let is_kept_waiting = self.floor.is_none() && !self.reports.is_empty() && self.asked > LAST_CALL / HEARTBEAT;
        self.state == RecoveryState::Unproven && log != LogEnd::default() || is_kept_waiting
    }

    pub fn wants_start_logged(&self) -> bool {
        self.floor.is_none() && self.logged_starts.is_none() && self.shares_doubt()
    }

    /// Whether the reports cover all that it can have acknowledged as a voter.
    fn weigh(&self, own: &Own) -> Result<(), Lack> {
        let (reports, newest) = (&self.reports, self.newest_members(own));
        let proposed = self.memberships(own).flat_map(|(_, proposed)| proposed);
        let possible = proposed.filter(|members| members.index > newest.index).chain([newest]);
        let mut voters: BTreeSet<NodeId> = possible.flat_map(|members| &members.voters).copied().collect();
        if voters.is_empty() {
            voters.extend(own.listed);
        }
        let logs = newest.voters.iter().filter_map(|id| Some(reports.get(id)?.log));
        let best = logs.fold(own.log, LogEnd::max);
        let lacks_nothing = |it: &Report| it.gave_up || it.floor.is_some_and(|floor| best >= floor);
        let reported = |id| {
            reports.get(&id).map(|it| match it {
                _ if self.disputed.contains(&id) => RecoveryState::Bad,
                _ if lacks_nothing(it) => RecoveryState::Proven,
                _ => it.disk,
            })
        };
        // Any change that made it a voter would be in the log of one of a majority.
        let sound = |id: &&NodeId| reported(**id).is_some_and(|disk| disk != RecoveryState::Bad);
        if !voters.contains(&own.id) && newest.voters.iter().filter(sound).count() >= newest.majority() {
            return Ok(());
        }
        let disk = |id: NodeId| if id == own.id { Some(self.state) } else { reported(id) };
        let doubted: Vec<NodeId> =
            voters.iter().copied().filter(|&id| disk(id) > Some(RecoveryState::Proven)).collect();
        let one_is_bad = doubted.iter().any(|&id| disk(id) == Some(RecoveryState::Bad));
        let silent: Vec<NodeId> =
            voters.iter().copied().filter(|id| *id != own.id && !reports.contains_key(id)).collect();
        let folder = |&of: &NodeId| {
            let is_copy = if of == own.id { self.is_copy } else { reports.get(&of)?.is_copy.0 };
            Some(Folder { of, is_copy, lacks_proof: doubted.contains(&of) })
        };
        let copies = copied::in_doubt(&Vec::from_iter(voters.iter().filter_map(folder)));
        if self.has_receipt(own) {
            Ok(())
        } else if one_is_bad && doubted.len() >= voters.len().min(2) {
            Err(Lack::GoodDisks(doubted))
        } else if let Some(copies) = copies {
            Err(Lack::Originals(copies))
        } else if !silent.is_empty() {
            Err(Lack::Answers(silent))
        } else {
            Ok(())
        }
    }

    fn may_be_intact(&self, disk: RecoveryState, log: LogEnd) -> bool {
        // Its split has ended without its node, so it has never had a log. Only an unsafe recovery leaves a replica in
        // the same state.
        let is_unborn = disk == RecoveryState::Unproven && self.risked == 0;
        disk != RecoveryState::Bad && (log != LogEnd::default() || is_unborn)
    }

    /// Whether a majority of the voters have a log that an operator could vouch for.
    fn has_most_disks(&self, own: &Own) -> bool {
        let log_of = |id: &NodeId| {
            let reported = self.reports.get(id).map(|report| (report.disk, report.log));
            let (disk, log) = reported.or((*id == own.id).then_some((self.state, own.log)))?;
            self.may_be_intact(disk, log).then_some(log)
        };
        let members = self.newest_members(own);
        let logs = Vec::from_iter(members.voters.iter().filter_map(log_of));
        logs.len() >= members.majority()
            && logs.iter().any(|&log| log != LogEnd::default() && log.term >= own.recovered.unsafe_term)
    }

    /// Whether it has a log, and neither that nor any that it has heard of has the last unsafe recovery.
    fn has_only_old_logs(&self, own: &Own) -> bool {
        let best = self.reports.values().map(|report| report.log).fold(own.log, LogEnd::max);
        own.log != LogEnd::default() && best.term < own.recovered.unsafe_term && self.floor.is_none()
    }

    /// The replicas that have not answered, if the disks that an operator has vouched for are too few without them.
    fn needed_for_a_majority(&self, own: &Own) -> Option<Vec<NodeId>> {
        let is_short = self.consent?.intact && !self.has_most_disks(own);
        let unheard = own.listed.iter().copied().filter(|id| *id != own.id && !self.reports.contains_key(id));
        Some(Vec::from_iter(unheard)).filter(|unheard| is_short && !unheard.is_empty())
    }

    /// Such replicas that may have yet to be born. The operator's word waits for them.
    fn unborn(&self, own: &Own) -> Option<Vec<NodeId>> {
        self.needed_for_a_majority(own).filter(|_| self.is_splitting)
    }

    /// Who says "intact" means to lose nothing, so that word begins no unsafe recovery. Once every replica has
    /// answered, it may join one that has begun.
    fn lacks_consent_to_lose(&self, own: &Own, has_begun: bool) -> bool {
        let is_short = self.consent.is_some_and(|risk| risk.intact) && !self.has_most_disks(own);
        is_short && !has_begun || self.needed_for_a_majority(own).is_some()
    }

    /// Returns the term to rejoin in, once.
    fn try_to_rejoin(&mut self, now: u64, own: &Own, rng: &mut SmallRng) -> Option<u64> {
        let (weighed, members) = (self.weigh(own), self.newest_members(own));
        // Even a learner needs a floor: a replica that is far behind may still take it for a voter.
        // Only a log that can win an election may set it.
        let best_of = |ids: &[NodeId]| ids.iter().filter_map(|id| Some(self.reports.get(id)?.log)).max();
        let mut best = best_of(&members.voters).unwrap_or_default();
        let is_intact = self.consent.is_some_and(|risk| risk.intact) && self.has_most_disks(own);
        let has_begun = best.max(own.log).term < self.risked;
        let is_unsafe_recovery = weighed.is_err() && !is_intact || has_begun;
        if is_unsafe_recovery {
            best = best.max(best_of(&members.learners).unwrap_or_default());
        }
        // With several disks lost, the members that it has heard of may be old. Any listed replica may have the best log.
        let all_heard = own.listed.iter().all(|id| *id == own.id || self.reports.contains_key(id));
        let is_sure = weighed.is_ok() && (all_heard || !is_unsafe_recovery && self.consent.is_none());
        if let Some(floor) = &mut self.floor {
            *floor = if is_sure { best.min(*floor) } else { *floor };
            return None;
        }
        let may_give_up = weighed.is_ok() || self.consent.is_some() && self.unborn(own).is_none();
        if !is_sure && (!may_give_up || now < *self.give_up_at.get_or_insert(now + LAST_CALL)) {
            return None;
        }
        if weighed.is_err() && self.lacks_consent_to_lose(own, has_begun) {
            (self.consent, self.give_up_at) = (None, None);
            return None;
        }
        let mut term = self.highest_term(own.term);
        if let Some(Risk { unix_micros, .. }) = self.consent.take().filter(|_| weighed.is_err()) {
            // All at once, since its next report may let the others elect a leader, which must know.
            term = leap(term.max(self.risked).max(own.recovered.checked.term), unix_micros, rng);
            self.gave_up = true;
            // Otherwise nothing is given up, so a bad disk still lacks what it lacked.
            if !is_intact {
                (self.state, self.risked) = (RecoveryState::Unproven, term);
            }
        }
        self.floor = Some(best);
        Some(term)
    }

    fn hears(&self, id: &NodeId) -> bool {
        self.reports.contains_key(id) && self.unanswered[id] < MISSING_AFTER
    }

    /// It forgets the replicas that have gone missing, and begins an unsafe recovery only if the others' answers are not enough.
    fn accept_risk(&mut self, risk: Risk) {
        self.reports.retain(|id, _| self.unanswered[id] < MISSING_AFTER);
        (self.consent, self.floor, self.give_up_at, self.gave_up) = (Some(risk), None, None, false);
    }

    fn describe(&self, own: &Own, leader: Option<NodeId>) -> String {
        let disk = match self.state {
            RecoveryState::Proven => return "it has caught up, and waits for its disk".into(),
            disk if self.may_be_intact(disk, own.log) => "it cannot prove that its disk is current",
            _ => "its disk is empty or old",
        };
        let names = |nodes: Vec<NodeId>| nodes.iter().map(|id| format!("node {id}")).collect::<Vec<_>>().join(" and ");
        let lack = self.weigh(own).err().filter(|_| self.consent.is_none()).or(self.unborn(own).map(Lack::Answers));
        // An operator's word would give these up too, so `accept-risk` looks for them.
        let is_named = |id: &NodeId| matches!(&lack, Some(Lack::Answers(nodes)) if nodes.contains(id));
        let unheard =
            Vec::from_iter(own.listed.iter().copied().filter(|id| *id != own.id && !self.hears(id) && !is_named(id)));
        let disk = match self.floor.is_none() && lack.is_some() && !unheard.is_empty() {
            true => format!("{disk}; it does not hear {}", names(unheard)),
            false => disk.into(),
        };
        match (self.floor, lack) {
            (Some(floor), _) if leader.is_some() => format!("{disk}; it is catching up to entry {}", floor.index),
            (Some(floor), _) => format!("{disk}; it needs a leader to catch up to entry {}", floor.index),
            (_, None) => format!("{disk}; it is rejoining"),
            (_, Some(Lack::Answers(nodes))) if self.awaits_witness(own).is_some() => {
                format!("{disk}; it waits to hear from {}, or from the meta group", names(nodes))
            }
            (_, Some(Lack::Answers(nodes))) if nodes.iter().any(|id| !own.listed.contains(id)) => {
                format!("{disk}; it needs {}, whose replica has moved away, so it waits for an operator", names(nodes))
            }
            (_, Some(Lack::Answers(nodes))) => format!("{disk}; it waits to hear from {}", names(nodes)),
            (_, Some(Lack::Originals(nodes))) => {
                format!(
                    "{disk}; the folders of {} are copies, which may be old, so it waits for an operator",
                    names(nodes)
                )
            }
            (_, Some(Lack::GoodDisks(nodes))) => {
                format!(
                    "{disk}; commits may have been lost with the data of {}, so it waits for an operator",
                    names(nodes)
                )
            }
        }
    }
}

impl Consensus {
    /// Whether it votes, and answers leaders.
    pub fn takes_part(&self) -> bool {
        self.recovery.floor.is_some() && !self.is_stopping() && !self.is_foreign()
    }

    /// Its term, if it cannot have forgotten a vote in a later one. Who asks for that is no peer, and cannot fence it.
    pub fn proven_term(&self) -> Option<u64> {
        (self.recovery.is_proven() && self.incarnations.is_accepted() && !self.is_foreign()).then_some(self.term())
    }

    pub(super) fn begin_incarnation(&mut self, io: &mut Io) {
        self.incarnations.begin(self.recovery.state, io.map.epoch, &io.wal, &mut io.rng);
        self.recovery.is_checking_last_start = false;
        self.note_boot(io);
        self.stable.changed = true;
        self.persist(io);
    }

    pub fn incarnations_for(&self, io: &Io, to: NodeId) -> Known {
        self.incarnations.gossip(&io.wal, |id| id == to || self.members.names(id))
    }

    /// Returns whether to act on the message.
    pub fn hear_incarnations(&mut self, io: &mut Io, from: NodeId, gossip: &Known, body: &Body) -> bool {
        let fenced = self.learn_incarnations(io, from, gossip);
        if fenced && *body != Body::Superseded {
            self.send(from, Body::Superseded);
        }
        !fenced
    }

    /// Returns whether they come from a disk that is superseded. `from` is zero for the meta group, which is no replica.
    pub(super) fn learn_incarnations(&mut self, io: &mut Io, from: NodeId, gossip: &Known) -> bool {
        let News { restarted, disputed, superseded, fenced } = self.incarnations.hear(&io.wal, from, gossip);
        restarted.into_iter().for_each(|id| self.forget_peer(io, id));
        self.recovery.disputed.extend(disputed);
        if superseded {
            self.start_over(io);
        }
        fenced
    }

    /// The peer has started again, perhaps on an older disk. Or what it said came from a disk that was superseded even then.
    fn forget_peer(&mut self, io: &mut Io, id: NodeId) {
        self.stable.changed = true;
        self.recovery.reports.remove(&id);
        self.recovery.disputed.remove(&id);
        self.receipts.restarted(id);
        self.forget_follower(id);
        self.forget_vote(io, id);
    }

    /// It has run from another disk. Nothing that it has yet to send may pass for the new incarnation's.
    fn start_over(&mut self, io: &mut Io) {
        if self.recovery.state != RecoveryState::Bad {
            io.outputs.events.push(Event::Superseded { group: self.group });
        }
        self.recovery = Recovery::new(RecoveryState::Bad, self.recovery.risked, &mut io.rng);
        self.become_follower(io, self.term(), 0);
        self.raft.msgs.clear();
        self.outbox.clear();
        self.stable.drop_held();
        self.bonds = Bonds::new(io.now, None);
        self.begin_incarnation(io);
    }

    /// An operator has accepted that commits from before this term may be lost. Usually zero.
    pub fn risked(&self) -> u64 {
        self.recovery.risked
    }

    /// Whether an unsafe recovery has begun, and this log has nothing from after it.
    pub(super) fn is_before_unsafe_recovery(&self) -> bool {
        self.log_end().term < self.risked()
    }

    /// Whether an entry of that term, which the leader lacks, may have been committed all the same.
    pub(super) fn may_be_given_up(&self, term: u64) -> bool {
        term < self.risked() || is_leap(term, self.term())
    }

    /// Reports only what is durable, since the asker will wait for a log that new.
    pub(super) fn report(&mut self, io: &mut Io, to: NodeId, nonce: u64) {
        self.followers.iter_mut().filter(|it| it.id == to).for_each(|it| it.asked_at = io.now);
        if self.is_stopping() {
            // It is about to stop, so it must not be chosen to hold a receipt.
            return;
        }
        let (write, term) = (self.persist(io), self.term());
        let Membership { current: mut members, proposed, .. } = self.members.clone();
        let Recovery { state: disk, gave_up, floor, .. } = self.recovery;
        if gave_up {
            // The asker must still hear all whom this replica knows of.
            let own = Own {
                id: io.id,
                term,
                log: self.log_end(),
                members: &self.members,
                listed: &[],
                recovered: self.listed,
            };
            members = self.recovery.newest_members(&own).clone();
        }
        let receipt = self.receipt_for(to);
        let is_copy = Since(self.recovery.is_copy);
        let report = Report { term, log: self.log_end(), disk, gave_up, floor, receipt, members, proposed, is_copy };
        let body = Body::Report { nonce, report: Box::new(report) };
        self.outbox.extend(self.stable.hold(&io.wal, write, Outgoing { to, term, body }));
    }

    pub(super) fn hear_report(&mut self, io: &mut Io, from: NodeId, nonce: u64, report: Report) {
        if report.disk == RecoveryState::Proven {
            self.choose_holder(io, from);
        }
        if self.recovery.hear(from, nonce, report) {
            self.try_to_rejoin(io);
        }
    }

    /// It goes on asking until there is a leader, since the best log that it heard of may be lost meanwhile.
    pub(super) fn tick_recovery(&mut self, io: &mut Io) {
        if self.is_before_unsafe_recovery() && self.election.silence(io.now) >= LAST_CALL {
            self.replace_departed_voters(io);
        }
        // A report must show that its sender has recorded this incarnation.
        if self.recovery.is_proven() || self.leader().is_some() || !self.incarnations.is_durable(&io.wal) {
            return;
        }
        self.try_to_rejoin(io);
        let Some(mut asked) = self.recovery.ask(io.now) else { return };
        if let Some((bond, epoch)) = self.recovery.awaits_witness(&self.own(io)) {
            let incarnations = self.incarnations_for(io, io.id);
            self.ask_witness(io, bond, epoch, Wish::Use { nonce: self.recovery.nonce, incarnations });
        }
        self.log_start(io);
        asked.extend(self.others(io));
        for to in asked.into_iter().filter(|&to| to != io.id) {
            self.send(to, Body::AskReport { nonce: self.recovery.nonce });
        }
    }

    fn own<'a>(&'a self, io: &'a Io) -> Own<'a> {
        let listed = io.map.replicas(self.group);
        Own {
            id: io.id,
            term: self.raft.term,
            log: self.log_end(),
            members: &self.members,
            listed,
            recovered: self.listed,
        }
    }

    fn log_start(&mut self, io: &mut Io) {
        if self.group != META && self.recovery.wants_start_logged() {
            let wish = Wish::Use { nonce: self.recovery.nonce, incarnations: self.incarnations_for(io, io.id) };
            self.ask_witness(io, BondId::of_start(self.incarnations.of(io.id)), io.map.epoch, wish);
        }
    }

    /// Whether the meta group may yet show, or has shown, that a peer's report comes from a folder which that has left.
    fn doubts_a_start(&mut self, io: &mut Io) -> bool {
        let recovery = &mut self.recovery;
        if self.group == META || recovery.floor.is_some() || recovery.consent.is_some() || !recovery.shares_doubt() {
            return false;
        }
        let Some(until) = recovery.awaits_starts_until else {
            recovery.awaits_starts_until = Some(io.now + LAST_CALL);
            self.log_start(io);
            return true;
        };
        let differs = |starts: &Known| starts.iter().any(|&(id, start)| start.supersedes(self.incarnations.of(id)));
        io.now < until && recovery.logged_starts.as_ref().is_none_or(differs)
    }

    fn try_to_rejoin(&mut self, io: &mut Io) {
        if self.doubts_a_start(io) {
            return;
        }
        if self.recovery.is_checking_last_start {
            if self.recovery.weigh(&self.own(io)).is_ok() {
                let Recovery { state, risked, is_copy, .. } = self.recovery;
                self.recovery = Recovery { is_copy, ..Recovery::new(state, risked, &mut io.rng) };
                self.begin_incarnation(io);
            }
            return;
        }
        self.recovery.is_splitting = io.map.planned() == Some(self.group);
        let listed = io.map.replicas(self.group);
        let own = Own {
            id: io.id,
            term: self.raft.term,
            log: self.log_end(),
            members: &self.members,
            listed,
            recovered: self.listed,
        };
        if let Some(term) = self.recovery.try_to_rejoin(io.now, &own, &mut io.rng) {
            if self.recovery.gave_up {
                io.tell(self.group, "it goes on without the missing disks, so commits may be lost");
            }
            self.incarnations.pass(self.risked(), &io.wal, &mut io.rng);
            if self.recovery.gave_up {
                self.cancel_earlier_bonds();
            }
            self.stable.changed = true;
            self.become_follower(io, term, 0);
            // It may have voted in this term.
            self.raft.vote = if self.raft.vote == 0 { io.id } else { self.raft.vote };
            self.start_election_timer(io);
        }
    }

    /// Returns whether the replica lacked proof. One that follows a leader needs no help.
    pub fn accept_risk(&mut self, io: &mut Io, risk: Risk) -> bool {
        if self.is_reserve() && !io.map.replicas(self.group).contains(&io.id) {
            // The voters may only be away. It follows once one of them has begun an unsafe recovery.
            return false;
        } else if self.is_foreign() && risk.intact {
            return false;
        }
        let overrules = (self.is_outdated() || self.is_foreign()) && !risk.intact;
        if overrules {
            self.overrule_later_unsafe_recovery(io, risk.unix_micros);
        }
        if !self.recovery.is_proven() && self.leader().is_none() {
            io.tell(self.group, "an operator has accepted that commits may be lost");
            self.recovery.accept_risk(risk);
            if self.recovery.is_checking_last_start {
                // The reports stay, so that no replica is given up that has only stalled. Later ones must know the new start.
                self.recovery.nonce = io.rng.random();
                self.recovery.reports.values_mut().for_each(|report| report.receipt = None);
                self.begin_incarnation(io);
            }
        }
        overrules || !self.recovery.is_proven()
    }

    /// For the operator: what its recovery waits for, unless that is over.
    pub fn recovery_awaits(&self, io: &Io) -> Option<String> {
        if self.is_foreign() {
            return Some(
                "its disk is from a recovery that never ended, and another has ended since; it waits for an operator"
                    .into(),
            );
        } else if self.is_outdated() || self.recovery.has_only_old_logs(&self.own(io)) {
            let why = "a recovery has gone on from another disk, so this one counts as empty or old; it waits to hear from that one";
            return Some(why.into());
        }
        let over = self.recovery.is_proven() && io.wal.is_synced(self.recovery.recorded_in);
        (!over).then(|| self.recovery.describe(&self.own(io), self.leader()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;

    #[test]
    fn an_accepted_risk_gives_up_no_replica_that_answers_in_time() {
        let members =
            |index, voters: &[NodeId]| Members { index, term: 1, voters: voters.into(), ..Members::default() };
        let report = |index, members| Report {
            term: 1,
            log: LogEnd { term: 1, index },
            disk: RecoveryState::Proven,
            gave_up: false,
            floor: None,
            receipt: None,
            is_copy: Since(false),
            members,
            proposed: Vec::new(),
        };
        let none = Membership { current: Members::default(), proposed: Vec::new(), recorded_in: 0 };
        let own = Own {
            id: 1,
            term: 0,
            log: LogEnd::default(),
            members: &none,
            listed: &[1, 2, 4, 3],
            recovered: Listed::default(),
        };
        let rng = &mut SmallRng::seed_from_u64(1);
        let mut recovery = Recovery::new(RecoveryState::Bad, 0, rng);
        recovery.accept_risk(Risk::default());

        // These two have missed that node 4 became a voter.
        for from in [2, 3] {
            recovery.hear(from, recovery.nonce, report(10, members(1, &[1, 2, 3])));
        }
        assert_eq!(recovery.try_to_rejoin(MS, &own, rng), None);
        recovery.hear(4, recovery.nonce, report(30, members(20, &[1, 2, 4])));
        assert_eq!(recovery.try_to_rejoin(2 * MS, &own, rng), Some(1));
        assert!(!recovery.allows(LogEnd { term: 1, index: 10 }));
    }

    #[test]
    fn an_operator_cannot_vouch_for_a_disk_that_is_known_to_be_old() {
        let members = Members { index: 1, term: 1, voters: vec![1, 2, 3], ..Members::default() };
        let known = Membership { current: members.clone(), proposed: Vec::new(), recorded_in: 0 };
        let log = LogEnd { term: 1, index: 10 };
        let own = Own { id: 1, term: 1, log, members: &known, listed: &[1, 2, 3], recovered: Listed::default() };
        for (disk, may_have_lost) in [(RecoveryState::Unproven, false), (RecoveryState::Bad, true)] {
            let rng = &mut SmallRng::seed_from_u64(1);
            let mut recovery = Recovery::new(disk, 0, rng);
            let report = Report {
                term: 1,
                log,
                disk: RecoveryState::Proven,
                gave_up: false,
                floor: None,
                receipt: None,
                is_copy: Since(false),
                members: members.clone(),
                proposed: vec![],
            };
            recovery.hear(2, recovery.nonce, report);
            recovery.accept_risk(Risk { intact: true, ..Risk::default() });
            if may_have_lost {
                assert!([0, LAST_CALL].into_iter().all(|now| recovery.try_to_rejoin(now, &own, rng).is_none()));
                recovery.accept_risk(Risk::default());
            }
            assert!([0, LAST_CALL].into_iter().any(|now| recovery.try_to_rejoin(now, &own, rng).is_some()));
            assert_eq!(recovery.risked() > 0, may_have_lost, "{disk:?}");
        }
    }

    /// For a rebooted replica whose third peer is empty. If `risked`, the second has begun that unsafe recovery.
    fn goes_on_as_intact(second: (RecoveryState, LogEnd), risked: u64) -> bool {
        let members = Members { index: 1, term: 1, voters: vec![1, 2, 3], ..Members::default() };
        let known = Membership { current: members.clone(), proposed: Vec::new(), recorded_in: 0 };
        let own = Own {
            id: 1,
            term: 1,
            log: LogEnd { term: 1, index: 10 },
            members: &known,
            listed: &[1, 2, 3],
            recovered: Listed::default(),
        };
        let rng = &mut SmallRng::seed_from_u64(1);
        let mut recovery = Recovery::new(RecoveryState::Unproven, risked, rng);
        for (from, term, (disk, log)) in [(2, risked.max(1), second), (3, 0, (RecoveryState::Bad, LogEnd::default()))] {
            let (gave_up, members) = (term > 1, members.clone());
            let floor = gave_up.then_some(own.log);
            let report = Report {
                term,
                log,
                disk,
                gave_up,
                floor,
                receipt: None,
                is_copy: Since(false),
                members,
                proposed: vec![],
            };
            recovery.hear(from, recovery.nonce, report);
        }
        recovery.accept_risk(Risk { intact: true, ..Risk::default() });
        [0, LAST_CALL].into_iter().any(|now| recovery.try_to_rejoin(now, &own, rng).is_some())
    }

    /// `status` cannot tell that the peer's empty disk is no intact one, and advises that word.
    #[test]
    fn a_word_for_intact_disks_joins_an_unsafe_recovery_that_has_begun() {
        assert!(!goes_on_as_intact((RecoveryState::Bad, LogEnd::default()), 0));
        assert!(goes_on_as_intact((RecoveryState::Unproven, LogEnd::default()), LEAP));
    }

    #[test]
    fn a_word_for_intact_disks_begins_no_unsafe_recovery_beside_a_disk_that_is_known_to_be_old() {
        assert!(!goes_on_as_intact((RecoveryState::Bad, LogEnd { term: 1, index: 5 }), 0), "a repair has begun");
    }

    #[test]
    fn the_members_of_a_disk_that_was_given_up_count_for_nothing() {
        let members = |index, voters: &[NodeId]| Members { index, voters: voters.into(), ..Members::default() };
        let recovered = Membership { current: members(1, &[1, 2, 3]), proposed: Vec::new(), recorded_in: 0 };
        let log = LogEnd { term: LEAP, index: 10 };
        let own = Own { id: 1, term: LEAP, log, members: &recovered, listed: &[1, 2, 3], recovered: Listed::default() };
        let mut recovery = Recovery::new(RecoveryState::Unproven, LEAP, &mut SmallRng::seed_from_u64(1));
        let (log, members) = (LogEnd { term: 5, index: 90 }, members(80, &[3]));
        recovery.hear(
            3,
            recovery.nonce,
            Report {
                term: 5,
                log,
                disk: RecoveryState::Proven,
                gave_up: false,
                floor: None,
                receipt: None,
                is_copy: Since(false),
                members,
                proposed: vec![],
            },
        );
        assert!(matches!(recovery.weigh(&own), Err(Lack::Answers(nodes)) if nodes == [2]));
    }
}
