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

use super::Replica;
use crate::node::io::{Io, MS};
use crate::node::message::{Body, MAX_NUMBER, Report};
use crate::node::record::{LogEnd, Members, Trust};
use leasehold_proto::NodeId;
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};

const ASK_INTERVAL: u64 = 50 * MS;

/// After an operator has accepted the risk, those who can answer get this long to do so.
const LAST_CALL: u64 = 500 * MS;

pub(super) struct Proof {
    /// Once it has rejoined, it votes only for a log at least this new.
    floor: Option<LogEnd>,
    /// Reports must echo it, so they were made after the replica started.
    nonce: u64,
    reports: BTreeMap<NodeId, Report>,
    ask_at: u64,
    /// When it goes on with the reports that it has.
    give_up_at: Option<u64>,
    /// The log write that says it has caught up.
    recorded_in: u64,
}

/// What stands between a replica and rejoining.
enum Lack {
    Answers(Vec<NodeId>),
    GoodDisks(Vec<NodeId>),
}

impl Proof {
    pub fn new(io: &mut Io, trust: Trust) -> Proof {
        let floor = (trust == Trust::Proven).then(LogEnd::default);
        Proof {
            floor,
            nonce: io.rng.random(),
            reports: BTreeMap::new(),
            ask_at: io.now,
            give_up_at: None,
            recorded_in: 0,
        }
    }

    pub fn allows(&self, log: LogEnd) -> bool {
        self.floor.is_some_and(|floor| log >= floor)
    }
}

impl Replica {
    /// Whether it votes, and answers leaders.
    pub fn takes_part(&self) -> bool {
        self.proof.floor.is_some()
    }

    /// Reports only what is durable, since the asker will wait for a log that new.
    pub(super) fn report(&mut self, io: &mut Io, to: NodeId, nonce: u64) {
        self.persist(io);
        let report = Report {
            term: self.raft.term,
            log: self.log_end(),
            bad: self.trust == Trust::Bad,
            members: self.members.clone(),
            proposed: self.proposed.clone(),
        };
        self.send_after(io, self.last_write, to, self.raft.term, Body::Proof { nonce, report: Box::new(report) });
    }

    pub(super) fn hear_report(&mut self, io: &mut Io, from: NodeId, echoed: u64, report: Report) {
        if self.trust != Trust::Proven
            && echoed == self.proof.nonce
            && report.term < MAX_NUMBER
            && report.log.term <= report.term
            && (report.members == Members::default() || report.members.is_valid())
            && report.proposed.iter().all(Members::is_valid)
        {
            self.proof.reports.insert(from, report);
            self.try_to_rejoin(io);
        }
    }

    /// It goes on asking until there is a leader, since the best log that it heard of may be lost meanwhile.
    pub(super) fn tick_proof(&mut self, io: &mut Io) {
        if self.trust == Trust::Proven || self.leader().is_some() {
            return;
        }
        self.try_to_rejoin(io);
        if io.now >= self.proof.ask_at {
            self.proof.ask_at = io.now + ASK_INTERVAL;
            let mut asked: BTreeSet<_> = self.proof.reports.values().flat_map(|report| report.members.all()).collect();
            asked.extend(self.others(io));
            for to in asked.into_iter().filter(|&to| to != self.raft.id) {
                self.send(io, to, Body::AskProof { nonce: self.proof.nonce });
            }
        }
    }

    fn newest_members(&self) -> &Members {
        let reported = self.proof.reports.values().map(|report| &report.members);
        reported.chain([&self.members]).max_by_key(|members| members.index).expect("it has its own")
    }

    /// Whether it has been a voter in the members that count, or else what is missing to know that.
    fn weigh(&self, io: &Io) -> Result<bool, Lack> {
        let reports = &self.proof.reports;
        let newest = self.newest_members();
        let proposed = reports.values().flat_map(|report| &report.proposed).chain(&self.proposed);
        let possible = proposed.filter(|members| members.index > newest.index).chain([newest]);
        let mut voters: BTreeSet<NodeId> = possible.flat_map(|members| &members.voters).copied().collect();
        if voters.is_empty() {
            voters.extend(io.map.replicas(self.group));
        }
        // Any change that made it a voter would be in the log of one of a majority.
        let sound = |id: &&NodeId| reports.get(id).is_some_and(|report| !report.bad);
        if !voters.contains(&io.id) && newest.voters.iter().filter(sound).count() >= newest.majority() {
            return Ok(false);
        }
        let bad = |id: &NodeId| reports.get(id).map_or(*id == io.id && self.trust == Trust::Bad, |report| report.bad);
        let bad: Vec<NodeId> = voters.iter().copied().filter(bad).collect();
        let silent: Vec<NodeId> =
            voters.iter().copied().filter(|id| *id != io.id && !reports.contains_key(id)).collect();
        if self.trust == Trust::Bad && bad.len() >= voters.len().min(2) {
            Err(Lack::GoodDisks(bad))
        } else if !silent.is_empty() {
            Err(Lack::Answers(silent))
        } else {
            Ok(true)
        }
    }

    fn try_to_rejoin(&mut self, io: &mut Io) {
        let (Proof { reports, give_up_at, .. }, weighed) = (&self.proof, self.weigh(io));
        if weighed.is_err() && give_up_at.is_none_or(|at| io.now < at) {
            return;
        }
        let voter = !matches!(weighed, Ok(false));
        let term = reports.values().map(|report| report.term).fold(self.raft.term, u64::max) + u64::from(voter);
        // Even a learner needs a floor: a replica that is far behind may still take it for a voter.
        // Only a voter's log can set it, since only that can win an election.
        let logs = self.newest_members().voters.iter().filter_map(|id| reports.get(id)).map(|report| report.log);
        let best = logs.max().unwrap_or_default();
        if let Some(floor) = &mut self.proof.floor {
            *floor = best.min(*floor);
            return;
        }
        self.proof.floor = Some(best);
        if self.proof.give_up_at.is_some() {
            (self.risked, self.unsaved) = (self.risked.max(term), true);
        }
        self.raft.become_follower(term, 0);
        self.notice_changes(io);
        self.start_election_timer(io);
    }

    /// The record that says so is in the same write as the entries that make it true.
    pub(super) fn check_caught_up(&mut self, io: &mut Io) {
        if self.trust != Trust::Proven && self.proof.allows(self.log_end()) {
            (self.trust, self.unsaved) = (Trust::Proven, true);
            self.proof.recorded_in = io.journal.next_write();
            io.tell(self.group, "the replica's log is now known to be current");
        }
    }

    /// Returns the log write to wait for, if the replica lacked proof.
    pub fn accept_risk(&mut self, io: &mut Io) -> Option<u64> {
        if self.trust == Trust::Proven {
            return None;
        }
        io.tell(self.group, "an operator has accepted that commits may be lost");
        // At once, since its next report may let the others elect a leader, which must know.
        let known = self.proof.reports.values().map(|report| report.term).fold(self.raft.term, u64::max);
        self.risked = self.risked.max(known + 1);
        self.proof = Proof { give_up_at: Some(io.now + LAST_CALL), ..Proof::new(io, self.trust) };
        self.raft.become_follower(self.raft.term, 0);
        self.notice_changes(io);
        (self.trust, self.unsaved) = (Trust::Unproven, true);
        self.persist(io);
        Some(self.last_write)
    }

    /// For the operator.
    pub(super) fn awaited_proof(&self, io: &Io) -> Option<String> {
        let disk = match self.trust {
            Trust::Proven if io.journal.is_synced(self.proof.recorded_in) => return None,
            Trust::Proven => return Some("it has caught up, and waits for its disk".into()),
            Trust::Unproven => "it cannot prove that its disk is current",
            Trust::Bad => "its disk is empty or old",
        };
        let names = |nodes: Vec<NodeId>| nodes.iter().map(|id| format!("node {id}")).collect::<Vec<_>>().join(" and ");
        Some(match self.proof.floor {
            Some(floor) => format!("{disk}; it is catching up to entry {}", floor.index),
            None => match self.weigh(io) {
                Ok(_) => format!("{disk}; it is rejoining"),
                Err(Lack::Answers(nodes)) => format!("{disk}; it waits to hear from {}", names(nodes)),
                Err(Lack::GoodDisks(nodes)) => {
                    format!("commits may have been lost with the data of {}; it waits for an operator", names(nodes))
                }
            },
        })
    }
}
