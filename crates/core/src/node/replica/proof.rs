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

pub(super) enum Proof {
    Asking {
        /// Reports must echo it, so they were made after the replica started.
        nonce: u64,
        reports: BTreeMap<NodeId, Report>,
        ask_at: u64,
        /// When it goes on with the reports that it has.
        give_up_at: Option<u64>,
    },
    /// It votes only for a log at least this new.
    Rejoined(LogEnd),
}

/// What stands between a replica and rejoining.
enum Lack {
    Answers(Vec<NodeId>),
    GoodDisks(Vec<NodeId>),
}

impl Proof {
    pub fn new(io: &mut Io, trust: Trust) -> Proof {
        match trust {
            Trust::Proven => Proof::Rejoined(LogEnd::default()),
            _ => Proof::Asking { nonce: io.rng.random(), reports: BTreeMap::new(), ask_at: io.now, give_up_at: None },
        }
    }

    pub fn floor(&self) -> LogEnd {
        match self {
            Proof::Asking { .. } => LogEnd { term: u64::MAX, index: u64::MAX },
            Proof::Rejoined(floor) => *floor,
        }
    }
}

impl Replica {
    /// Whether it votes, and answers leaders.
    pub fn takes_part(&self) -> bool {
        matches!(self.proof, Proof::Rejoined(_))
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
        if let Proof::Asking { nonce, reports, .. } = &mut self.proof
            && echoed == *nonce
            && report.term < MAX_NUMBER
            && report.log.term <= report.term
            && (report.members == Members::default() || report.members.is_valid())
            && report.proposed.iter().all(Members::is_valid)
        {
            reports.insert(from, report);
            self.try_to_rejoin(io);
        }
    }

    pub(super) fn tick_proof(&mut self, io: &mut Io) {
        self.try_to_rejoin(io);
        let Proof::Asking { nonce, reports, ask_at, .. } = &mut self.proof else { return };
        if io.now >= *ask_at {
            *ask_at = io.now + ASK_INTERVAL;
            let nonce = *nonce;
            let mut asked: BTreeSet<NodeId> = reports.values().flat_map(|report| report.members.all()).collect();
            asked.extend(self.others(io));
            for to in asked.into_iter().filter(|&to| to != self.raft.id) {
                self.send(io, to, Body::AskProof { nonce });
            }
        }
    }

    /// Whether it has been a voter in the members that count, or else what is missing to know that.
    fn weigh(&self, io: &Io, reports: &BTreeMap<NodeId, Report>) -> Result<bool, Lack> {
        let known = reports.values().map(|report| &report.members).chain([&self.members]);
        let newest = known.max_by_key(|members| members.index).expect("it has its own");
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
        let Proof::Asking { reports, give_up_at, .. } = &self.proof else { return };
        let weighed = self.weigh(io, reports);
        if weighed.is_err() && give_up_at.is_none_or(|at| io.now < at) {
            return;
        }
        let voter = !matches!(weighed, Ok(false));
        let term = reports.values().map(|report| report.term).fold(self.raft.term, u64::max) + u64::from(voter);
        if give_up_at.is_some() {
            (self.risked, self.unsaved) = (term, true);
        }
        let floor = reports.values().map(|report| report.log).max().filter(|_| voter).unwrap_or_default();
        self.proof = Proof::Rejoined(floor);
        self.raft.become_follower(term, 0);
        self.notice_changes(io);
        self.start_election_timer(io);
    }

    /// The record that says so is in the same write as the entries that make it true.
    pub(super) fn check_caught_up(&mut self, io: &mut Io) {
        if self.trust != Trust::Proven && self.log_end() >= self.proof.floor() {
            (self.trust, self.unsaved) = (Trust::Proven, true);
            io.tell(self.group, "the replica's log is now known to be current");
        }
    }

    /// Returns the log write to wait for, if the replica lacked proof.
    pub fn accept_risk(&mut self, io: &mut Io) -> Option<u64> {
        if self.trust == Trust::Proven {
            return None;
        }
        io.tell(self.group, "an operator has accepted that commits may be lost");
        let give_up_at = Some(io.now + LAST_CALL);
        self.proof = Proof::Asking { nonce: io.rng.random(), reports: BTreeMap::new(), ask_at: io.now, give_up_at };
        (self.trust, self.unsaved) = (Trust::Unproven, true);
        self.persist(io);
        Some(self.last_write)
    }

    /// For the operator.
    pub(super) fn awaited_proof(&self, io: &Io) -> Option<String> {
        let disk = match self.trust {
            Trust::Proven => return None,
            Trust::Unproven => "it cannot prove that its disk is current",
            Trust::Bad => "its disk is empty or old",
        };
        let names = |nodes: Vec<NodeId>| nodes.iter().map(|id| format!("node {id}")).collect::<Vec<_>>().join(" and ");
        Some(match &self.proof {
            Proof::Rejoined(floor) => format!("{disk}; it is catching up to entry {}", floor.index),
            Proof::Asking { reports, .. } => match self.weigh(io, reports) {
                Ok(_) => format!("{disk}; it is rejoining"),
                Err(Lack::Answers(nodes)) => format!("{disk}; it waits to hear from {}", names(nodes)),
                Err(Lack::GoodDisks(nodes)) => {
                    format!("commits may have been lost with the data of {}; it waits for an operator", names(nodes))
                }
            },
        })
    }
}
