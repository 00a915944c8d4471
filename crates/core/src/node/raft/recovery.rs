//! How a replica rejoins when it cannot prove that its disk is current.
//!
//! Invariant: a replica never helps to elect a leader that lacks an entry it once acknowledged, and
//! never votes twice in a term, even if its disk has forgotten both.
//!
//! It takes no part until every other voter has reported its term and its log. Whatever it
//! acknowledged is in one of those logs, and whoever it voted for has one of those terms. So it rejoins
//! in a term above them all, and votes only for a log as new as the best. Its record says "unproven"
//! until its own log is that new, so a restart in between makes it ask again.
//!
//! If two disks are known to be bad, a commit may have been on those alone, and the replica waits.

use super::members::Membership;
use super::{Consensus, Outgoing};
use crate::node::io::Io;
use crate::node::record::{LogEnd, Members, RecoveryState};
use crate::node::transport::message::{Body, MAX_NUMBER, Report};
use crate::timing::{HEARTBEAT, MS};
use leasehold_proto::NodeId;
use rand::Rng;
use rand::rngs::SmallRng;
use std::collections::{BTreeMap, BTreeSet};

/// After an operator has accepted the risk, those who can answer get this long to do so.
const LAST_CALL: u64 = 500 * MS;

pub(super) struct Recovery {
    state: RecoveryState,
    risked: u64,
    /// Once it has rejoined, it votes only for a log at least this new.
    floor: Option<LogEnd>,
    /// Reports must echo it, so they were made after the replica started.
    nonce: u64,
    reports: BTreeMap<NodeId, Report>,
    ask_at: u64,
    /// When it goes on with the reports that it has.
    give_up_at: Option<u64>,
    /// The WAL write that says it has caught up.
    recorded_in: u64,
}

/// What the recovering replica itself knows.
struct Own<'a> {
    id: NodeId,
    term: u64,
    members: &'a Membership,
    /// The group's replicas in the map.
    listed: &'a [NodeId],
}

/// What stands between a replica and rejoining.
enum Lack {
    Answers(Vec<NodeId>),
    GoodDisks(Vec<NodeId>),
}

impl Recovery {
    pub fn new(state: RecoveryState, risked: u64, rng: &mut SmallRng) -> Recovery {
        let (floor, nonce) = ((state == RecoveryState::Proven).then(LogEnd::default), rng.random());
        Recovery { state, risked, floor, nonce, reports: BTreeMap::new(), ask_at: 0, give_up_at: None, recorded_in: 0 }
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
            (self.state, self.recorded_in) = (RecoveryState::Proven, write);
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
        counts
    }

    /// If it is time to ask again: the members that the reports have named.
    fn ask(&mut self, now: u64) -> Option<BTreeSet<NodeId>> {
        (now >= self.ask_at).then(|| {
            self.ask_at = now + HEARTBEAT;
            self.reports.values().flat_map(|report| report.members.all()).collect()
        })
    }

    fn highest_term(&self, own: u64) -> u64 {
        self.reports.values().map(|report| report.term).fold(own, u64::max)
    }

    fn newest_members<'a>(&'a self, own: &Own<'a>) -> &'a Members {
        let reported = self.reports.values().map(|report| &report.members);
        reported.chain([&own.members.current]).max_by_key(|members| members.index).expect("it has its own")
    }

    /// Whether it has been a voter in the members that count, or else what is missing to know that.
    fn weigh(&self, own: &Own) -> Result<bool, Lack> {
        let (reports, newest) = (&self.reports, self.newest_members(own));
        let proposed = reports.values().flat_map(|report| &report.proposed).chain(&own.members.proposed);
        let possible = proposed.filter(|members| members.index > newest.index).chain([newest]);
        let mut voters: BTreeSet<NodeId> = possible.flat_map(|members| &members.voters).copied().collect();
        if voters.is_empty() {
            voters.extend(own.listed);
        }
        // Any change that made it a voter would be in the log of one of a majority.
        let sound = |id: &&NodeId| reports.get(id).is_some_and(|report| !report.bad);
        if !voters.contains(&own.id) && newest.voters.iter().filter(sound).count() >= newest.majority() {
            return Ok(false);
        }
        let is_bad = self.state == RecoveryState::Bad;
        let bad = |id: &NodeId| reports.get(id).map_or(*id == own.id && is_bad, |report| report.bad);
        let bad: Vec<NodeId> = voters.iter().copied().filter(bad).collect();
        let silent: Vec<NodeId> =
            voters.iter().copied().filter(|id| *id != own.id && !reports.contains_key(id)).collect();
        if is_bad && bad.len() >= voters.len().min(2) {
            Err(Lack::GoodDisks(bad))
        } else if !silent.is_empty() {
            Err(Lack::Answers(silent))
        } else {
            Ok(true)
        }
    }

    /// Returns the term to rejoin in, once.
    fn try_to_rejoin(&mut self, now: u64, own: &Own) -> Option<u64> {
        let weighed = self.weigh(own);
        if weighed.is_err() && self.give_up_at.is_none_or(|at| now < at) {
            return None;
        }
        let term = self.highest_term(own.term) + u64::from(!matches!(weighed, Ok(false)));
        // Even a learner needs a floor: a replica that is far behind may still take it for a voter.
        // Only a voter's log can set it, since only that can win an election.
        let logs = self.newest_members(own).voters.iter().filter_map(|id| Some(self.reports.get(id)?.log));
        let best = logs.max().unwrap_or_default();
        if let Some(floor) = &mut self.floor {
            *floor = best.min(*floor);
            return None;
        }
        self.floor = Some(best);
        if self.give_up_at.is_some() {
            self.raise_risked(term);
        }
        Some(term)
    }

    /// `risked` rises at once, since its next report may let the others elect a leader, which must know.
    fn accept_risk(&mut self, now: u64, term: u64, rng: &mut SmallRng) {
        let afresh = Recovery::new(RecoveryState::Unproven, self.risked.max(self.highest_term(term) + 1), rng);
        *self = Recovery { give_up_at: Some(now + LAST_CALL), ..afresh };
    }

    fn describe(&self, own: &Own) -> String {
        let disk = match self.state {
            RecoveryState::Proven => return "it has caught up, and waits for its disk".into(),
            RecoveryState::Unproven => "it cannot prove that its disk is current",
            RecoveryState::Bad => "its disk is empty or old",
        };
        let names = |nodes: Vec<NodeId>| nodes.iter().map(|id| format!("node {id}")).collect::<Vec<_>>().join(" and ");
        match (self.floor, self.weigh(own)) {
            (Some(floor), _) => format!("{disk}; it is catching up to entry {}", floor.index),
            (_, Ok(_)) => format!("{disk}; it is rejoining"),
            (_, Err(Lack::Answers(nodes))) => format!("{disk}; it waits to hear from {}", names(nodes)),
            (_, Err(Lack::GoodDisks(nodes))) => {
                format!("commits may have been lost with the data of {}; it waits for an operator", names(nodes))
            }
        }
    }
}

impl Consensus {
    /// Whether it votes, and answers leaders.
    pub fn takes_part(&self) -> bool {
        self.recovery.floor.is_some()
    }

    /// Its term, if it cannot have forgotten a vote in a later one.
    pub fn proven_term(&self) -> Option<u64> {
        self.recovery.is_proven().then_some(self.term())
    }

    /// An operator has accepted that commits from before this term may be lost. Usually zero.
    pub fn risked(&self) -> u64 {
        self.recovery.risked
    }

    /// Reports only what is durable, since the asker will wait for a log that new.
    pub(super) fn report(&mut self, io: &mut Io, to: NodeId, nonce: u64) {
        let (write, term) = (self.persist(io), self.term());
        let Membership { current: members, proposed, .. } = self.members.clone();
        let report =
            Report { term, log: self.log_end(), bad: self.recovery.state == RecoveryState::Bad, members, proposed };
        let body = Body::Report { nonce, report: Box::new(report) };
        self.outbox.extend(self.stable.hold(&io.wal, write, Outgoing { to, term, body }));
    }

    pub(super) fn hear_report(&mut self, io: &mut Io, from: NodeId, nonce: u64, report: Report) {
        if self.recovery.hear(from, nonce, report) {
            self.try_to_rejoin(io);
        }
    }

    /// It goes on asking until there is a leader, since the best log that it heard of may be lost meanwhile.
    pub(super) fn tick_recovery(&mut self, io: &mut Io) {
        if self.recovery.is_proven() || self.leader().is_some() {
            return;
        }
        self.try_to_rejoin(io);
        let Some(mut asked) = self.recovery.ask(io.now) else { return };
        asked.extend(self.others(io));
        for to in asked.into_iter().filter(|&to| to != io.id) {
            self.send(to, Body::AskReport { nonce: self.recovery.nonce });
        }
    }

    fn try_to_rejoin(&mut self, io: &mut Io) {
        let own = Own { id: io.id, term: self.raft.term, members: &self.members, listed: io.map.replicas(self.group) };
        if let Some(term) = self.recovery.try_to_rejoin(io.now, &own) {
            self.stable.changed = true;
            self.become_follower(io, term, 0);
            self.start_election_timer(io);
        }
    }

    /// Returns the WAL write to wait for, if the replica lacked proof.
    pub fn accept_risk(&mut self, io: &mut Io) -> Option<u64> {
        if self.recovery.is_proven() {
            return None;
        }
        io.tell(self.group, "an operator has accepted that commits may be lost");
        self.recovery.accept_risk(io.now, self.raft.term, &mut io.rng);
        self.become_follower(io, self.term(), 0);
        self.stable.changed = true;
        Some(self.persist(io))
    }

    /// For the operator: what its recovery waits for, unless that is over.
    pub fn recovery_awaits(&self, io: &Io) -> Option<String> {
        let own = Own { id: io.id, term: self.raft.term, members: &self.members, listed: io.map.replicas(self.group) };
        let over = self.recovery.is_proven() && io.wal.is_synced(self.recovery.recorded_in);
        (!over).then(|| self.recovery.describe(&own))
    }
}
