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
//! If one disk is known to be bad and a second lacks proof, a commit may have been on those alone. Both replicas wait.

use super::incarnation::{Known, News};
use super::members::Membership;
use super::{Consensus, Outgoing};
use crate::node::Event;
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
        let sound = |id: &&NodeId| reports.get(id).is_some_and(|report| report.disk != RecoveryState::Bad);
        if !voters.contains(&own.id) && newest.voters.iter().filter(sound).count() >= newest.majority() {
            return Ok(false);
        }
        let disk = |id: NodeId| if id == own.id { Some(self.state) } else { Some(reports.get(&id)?.disk) };
        let doubted: Vec<NodeId> =
            voters.iter().copied().filter(|&id| disk(id) > Some(RecoveryState::Proven)).collect();
        let one_is_bad = doubted.iter().any(|&id| disk(id) == Some(RecoveryState::Bad));
        let silent: Vec<NodeId> =
            voters.iter().copied().filter(|id| *id != own.id && !reports.contains_key(id)).collect();
        if one_is_bad && doubted.len() >= voters.len().min(2) {
            Err(Lack::GoodDisks(doubted))
        } else if !silent.is_empty() {
            Err(Lack::Answers(silent))
        } else {
            Ok(true)
        }
    }

    /// Returns the term to rejoin in, once.
    fn try_to_rejoin(&mut self, now: u64, own: &Own) -> Option<u64> {
        let weighed = self.weigh(own);
        // With several disks lost, the members that it has heard of may be old. Any listed replica may have the best log.
        let all_heard = own.listed.iter().all(|id| *id == own.id || self.reports.contains_key(id));
        if self.give_up_at.map_or(weighed.is_err(), |at| now < at && (weighed.is_err() || !all_heard)) {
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
            (_, Err(Lack::Answers(nodes))) if nodes.iter().any(|id| !own.listed.contains(id)) => {
                format!("{disk}; it needs {}, whose replica has moved away, so it waits for an operator", names(nodes))
            }
            (_, Err(Lack::Answers(nodes))) => format!("{disk}; it waits to hear from {}", names(nodes)),
            (_, Err(Lack::GoodDisks(nodes))) => {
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
        self.recovery.floor.is_some()
    }

    /// Its term, if it cannot have forgotten a vote in a later one. Who asks for that is no peer, and cannot fence it.
    pub fn proven_term(&self) -> Option<u64> {
        (self.recovery.is_proven() && self.incarnations.is_accepted()).then_some(self.term())
    }

    pub(super) fn begin_incarnation(&mut self, io: &mut Io) {
        self.incarnations.begin(self.recovery.state, io.map.epoch, &io.wal, &mut io.rng);
        self.stable.changed = true;
        self.persist(io);
    }

    pub fn incarnations_for(&self, io: &Io, to: NodeId) -> Known {
        self.incarnations.gossip(&io.wal, |id| id == to || self.members.names(id))
    }

    /// Returns whether to act on the message.
    pub fn hear_incarnations(&mut self, io: &mut Io, from: NodeId, gossip: &Known, body: &Body) -> bool {
        let News { restarted, superseded, fenced } = self.incarnations.hear(&io.wal, from, gossip);
        // What they said before may have come from a disk that was superseded even then.
        for id in restarted {
            self.stable.changed = true;
            self.recovery.reports.remove(&id);
            if self.leader().is_none() && self.raft.prs().votes().contains_key(&id) {
                self.become_follower(io, self.term(), 0);
            }
        }
        if superseded {
            self.start_over(io);
        }
        if fenced && *body != Body::Superseded {
            self.send(from, Body::Superseded);
        }
        !fenced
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
        self.begin_incarnation(io);
    }

    /// An operator has accepted that commits from before this term may be lost. Usually zero.
    pub fn risked(&self) -> u64 {
        self.recovery.risked
    }

    /// Reports only what is durable, since the asker will wait for a log that new.
    pub(super) fn report(&mut self, io: &mut Io, to: NodeId, nonce: u64) {
        let (write, term) = (self.persist(io), self.term());
        let (Membership { current: mut members, proposed, .. }, mut disk) = (self.members.clone(), self.recovery.state);
        if self.recovery.give_up_at.is_some() && self.takes_part() {
            // One operator's word is enough for the whole group. The asker must still hear all whom this replica knows of.
            let own = Own { id: io.id, term, members: &self.members, listed: &[] };
            (members, disk) = (self.recovery.newest_members(&own).clone(), RecoveryState::Proven);
        }
        let report = Report { term, log: self.log_end(), disk, members, proposed };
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
        // A report must show that its sender has recorded this incarnation.
        if self.recovery.is_proven() || self.leader().is_some() || !self.incarnations.is_durable(&io.wal) {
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
            members,
            proposed: Vec::new(),
        };
        let none = Membership { current: Members::default(), proposed: Vec::new(), recorded_in: 0 };
        let own = Own { id: 1, term: 0, members: &none, listed: &[1, 2, 4, 3] };
        let rng = &mut SmallRng::seed_from_u64(1);
        let mut recovery = Recovery::new(RecoveryState::Bad, 0, rng);
        recovery.accept_risk(0, 0, rng);

        // These two have missed that node 4 became a voter.
        for from in [2, 3] {
            recovery.hear(from, recovery.nonce, report(10, members(1, &[1, 2, 3])));
        }
        assert_eq!(recovery.try_to_rejoin(MS, &own), None);
        recovery.hear(4, recovery.nonce, report(30, members(20, &[1, 2, 4])));
        assert_eq!(recovery.try_to_rejoin(2 * MS, &own), Some(2));
        assert!(!recovery.allows(LogEnd { term: 1, index: 10 }));
    }
}
