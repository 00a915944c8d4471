//! Combines a node's questions to the oracle.
//!
//! Invariant: a waiter gets a timestamp from a request that was sent after it began to wait.
//!
//! Requests are numbered, and a waiter remembers the next number. An answer serves everybody who
//! waits for that request or an earlier one, so a lost request is made up for by any later one.
//!
//! A timestamp is good if no later leader had been elected when it was asked for. Rather than have the
//! leader confirm that, which takes a second round trip, the node asks a *witness* for its term at
//! the same time. The leader and the witness are a majority, so a later leader would have needed one of
//! their votes. A node with a meta follower is its own witness.
//!
//! Where many nodes lead shards, a fixed number of them are *combiners*. The others ask one of those as a client would,
//! which costs them a round trip more, and keeps the oracle's load from growing with the cluster.

use crate::machine::ReplyTo;
use crate::timing::MS;
use leasehold_proto::{ClusterMap, GroupId, NodeId, Timestamp};
use std::collections::{BTreeSet, VecDeque};

/// With up to this many nodes each may have two requests unanswered. With more, one, to spare the leader.
const FEW_NODES: usize = 16;
const RETRY: u64 = 40 * MS;
const MAX_CALLS: usize = 100_000;

/// While no combiner answers, one request in this many goes to the meta group itself.
const TRIES_FOR_DETOUR: u64 = 4;

/// After a retry, requests take every way to the leader for this long, since a link may be cut.
const DETOUR: u64 = 1_000 * MS;

/// Stands for a node's own request where a client's connection would.
#[derive(Clone, Copy)]
pub(super) struct Asker {
    /// The answer is not confirmed, and counts only with the witness's.
    pub witnessed: bool,
}

impl Asker {
    /// Below `1 << 32`, where no client's is.
    pub fn connection(self) -> u64 {
        u64::from(self.witnessed)
    }

    pub fn of(connection: u64) -> Option<Asker> {
        (connection <= 1).then_some(Asker { witnessed: connection == 1 })
    }
}

pub(super) enum Waiter {
    Call(ReplyTo),
    /// Another reactor of this node, with the number of its own request.
    Reactor {
        reactor: usize,
        id: u64,
    },
    /// A node that this one is a combiner for, likewise.
    Node {
        node: NodeId,
        id: u64,
    },
    Shard {
        group: GroupId,
        term: u64,
        ticket: u64,
    },
}

impl Waiter {
    /// Whether an answer to this one serves the `older` too.
    fn replaces(&self, older: &Waiter) -> bool {
        match (self, older) {
            (Waiter::Reactor { reactor: new, .. }, Waiter::Reactor { reactor: old, .. }) => new == old,
            (Waiter::Node { node: new, .. }, Waiter::Node { node: old, .. }) => new == old,
            (Waiter::Shard { group: new, .. }, Waiter::Shard { group: old, .. }) => new == old,
            _ => false,
        }
    }
}

pub(super) struct Request {
    pub id: u64,
    /// The node to ask in place of the meta group.
    pub combiner: Option<NodeId>,
    /// It should go to every replica.
    pub detour: bool,
    /// Grows with each retry, so that another witness is tried.
    pub turn: usize,
}

/// What has come of a request that has a witness.
#[derive(Default)]
struct Halves {
    /// With the leader's term.
    issued: Option<(u64, Timestamp)>,
    witness_term: Option<u64>,
}

#[derive(Default)]
pub(super) struct OracleClient {
    next: u64,
    /// The highest request that has been answered.
    answered: u64,
    sent_at: u64,
    detour_until: u64,
    retries: usize,
    /// For the last requests, by their number's parity.
    halves: [Halves; 2],
    /// The last request may have gone to a leader that is no more.
    lost: bool,
    waiters: VecDeque<(u64, Waiter)>,
    calls: usize,
    /// Up to this request, another node waits.
    combines_until: u64,
    /// Those that this node may ask, its first choice first. Empty if it asks the meta group.
    combiners: Vec<NodeId>,
    is_one_of_few: bool,
    served: Vec<(Waiter, Timestamp)>,
}

impl OracleClient {
    /// `first` is random, so that an answer to an earlier start of the node matches nothing.
    pub fn new(first: u64) -> OracleClient {
        OracleClient { next: first + 1, answered: first, ..OracleClient::default() }
    }

    pub fn is_full(&self) -> bool {
        self.calls >= MAX_CALLS || self.waiters.len() >= 2 * MAX_CALLS
    }

    pub fn follow_map(&mut self, own: NodeId, map: &ClusterMap, most_askers: usize) {
        let leaders = map.shards.iter().map(|replicas| replicas[0]).filter(|id| !map.meta.contains(id));
        let mut askers = Vec::from_iter(BTreeSet::from_iter(leaders));
        let is_crowded = askers.len() > most_askers;
        askers.truncate(most_askers);
        self.is_one_of_few = map.nodes.len() <= FEW_NODES;
        self.combiners.clear();
        if is_crowded && !askers.contains(&own) && !map.meta.contains(&own) {
            askers.rotate_left(own as usize % most_askers);
            self.combiners = askers;
        }
    }

    pub fn wait(&mut self, waiter: Waiter) {
        if let Waiter::Node { .. } = waiter {
            self.combines_until = self.next;
        }
        if let Waiter::Call(_) = waiter {
            self.calls += 1;
        } else if self.is_full() {
            self.waiters.retain(|(_, older)| !waiter.replaces(older));
        }
        self.waiters.push_back((self.next, waiter));
    }

    /// The request to send now, if any.
    pub fn request(&mut self, now: u64) -> Option<Request> {
        let (newest, _) = self.waiters.back()?;
        let in_flight = self.next - 1 - self.answered;
        // Nodes with different maps must not ask each other in a circle.
        let is_combined = !self.combiners.is_empty() && self.combines_until <= self.answered;
        let retry = in_flight > 0 && now >= self.sent_at + if is_combined { 2 * RETRY } else { RETRY };
        let has_room = in_flight < if self.is_one_of_few || is_combined { 2 } else { 1 };
        if !(retry || self.lost || *newest == self.next && has_room) {
            return None;
        }
        self.halves[self.next as usize % 2] = Halves::default();
        (self.next, self.sent_at, self.lost) = (self.next + 1, now, false);
        if retry {
            (self.detour_until, self.retries) = (now + DETOUR, self.retries + 1);
        }
        let combiner = (is_combined && in_flight % TRIES_FOR_DETOUR != TRIES_FOR_DETOUR - 1)
            .then(|| self.combiners[self.retries % self.combiners.len()]);
        Some(Request { id: self.next - 1, combiner, detour: now < self.detour_until, turn: self.retries })
    }

    /// Moves on to the next combiner or witness.
    pub fn pass_over(&mut self) {
        self.retries += 1;
    }

    pub fn leader_changed(&mut self) {
        self.lost = true;
    }

    pub fn issued(&mut self, id: u64, term: u64, at: Timestamp) {
        self.complete(id, |halves| halves.issued = Some((term, at)));
    }

    pub fn witnessed(&mut self, id: u64, term: u64) {
        self.complete(id, |halves| halves.witness_term = Some(term));
    }

    fn complete(&mut self, id: u64, add: impl FnOnce(&mut Halves)) {
        if !(self.next.saturating_sub(2)..self.next).contains(&id) {
            return;
        }
        let halves = &mut self.halves[id as usize % 2];
        add(halves);
        if let Halves { issued: Some((term, at)), witness_term: Some(witness_term) } = *halves
            && witness_term <= term
        {
            self.confirmed(id, at);
        }
    }

    pub fn confirmed(&mut self, id: u64, at: Timestamp) {
        if id <= self.answered || id >= self.next {
            return;
        }
        self.answered = id;
        while let Some((_, waiter)) = self.waiters.pop_front_if(|(request, _)| *request <= id) {
            self.calls -= usize::from(matches!(waiter, Waiter::Call(_)));
            self.served.push((waiter, at));
        }
    }

    pub fn take_served(&mut self) -> Vec<(Waiter, Timestamp)> {
        std::mem::take(&mut self.served)
    }

    pub fn has_served(&self) -> bool {
        !self.served.is_empty()
    }
}
