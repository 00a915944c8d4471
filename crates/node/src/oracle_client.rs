//! Combines a node's questions to the oracle.
//!
//! Invariant: a waiter gets a timestamp from a request that was sent after it began to wait.
//!
//! Requests are numbered, and a waiter remembers the next number. An answer serves everybody who
//! waits for that request or an earlier one, so a lost request is made up for by any later one. Only a repeat takes every
//! way, and a slow oracle gets longer to answer, so that it is not sent more than a quick one.
//!
//! A timestamp is good if no later leader had been elected when it was asked for. Rather than have the
//! leader confirm that, which takes a second round trip, the node asks a *witness* for its term at
//! the same time. The leader and the witness are a majority, so a later leader would have needed one of
//! their votes. A node with a meta follower is its own witness.
//!
//! A *combiner* asks for others too. A node's first reactor is that for its others. Where many nodes lead shards, a fixed
//! number of them are combiners for the rest, which costs those a round trip more, and keeps the oracle's load from
//! growing with the cluster. A node has two of them, in different zones, and asks only one whose link is known to work. With
//! neither it asks the meta group, which it greets anyway. So no failure makes a timestamp wait for a dial to a stranger.

use super::reactors::Place;
use leasehold_machine::contract::ReplyTo;
use leasehold_machine::timing::MS;
use leasehold_proto::{ClusterMap, GroupId, NodeId, Timestamp};
use std::collections::{BTreeSet, VecDeque};
use std::ops::{Range, RangeInclusive};

/// With up to this many nodes each may have two requests unanswered. With more, one, to spare the leader.
pub const FEW_NODES: usize = 16;
/// More would fill the oracle's machine, which delays the many that ask through them.
const COMBINERS: usize = 64;
/// A request is repeated after three of the usual round trips, within these bounds.
const PATIENCE: RangeInclusive<u64> = 40 * MS..=150 * MS;
/// Once every way has been tried, repeats come twice as far apart each time, up to this much for each shard. So all
/// leaders together send an oracle that is away no more in a large cluster than in a small one.
const BACK_OFF_PER_SHARD: u64 = 3 * MS;
const MAX_CALLS: usize = 100_000;

/// Where many nodes ask, one repeat in this many takes the costly way: round the combiners, or through helpers.
const TRIES_FOR_DETOUR: u64 = 4;

/// A node tests the links to its combiners this often, and for this long after its last request.
const PING_INTERVAL: u64 = 2_000 * MS;
const PINGS_LAST: u64 = 10_000 * MS;
/// One whose requests are further apart than this needs no spare at hand.
const BUSY: u64 = 500 * MS;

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
    /// One that this is a combiner for, with the number of its own request.
    Reactor {
        node: NodeId,
        reactor: u8,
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
            (Waiter::Reactor { node, reactor, .. }, Waiter::Reactor { node: old, reactor: its, .. }) => {
                (node, reactor) == (old, its)
            }
            (Waiter::Shard { group: new, .. }, Waiter::Shard { group: old, .. }) => new == old,
            _ => false,
        }
    }
}

pub(super) struct Request {
    pub id: u64,
    /// The node to ask in place of the meta group.
    pub combiner: Option<NodeId>,
    /// It repeats one that had no answer, and so should go to every replica.
    pub detour: bool,
    /// If it goes to every replica, other nodes should relay it too.
    pub with_helpers: bool,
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
    own: NodeId,
    next: u64,
    /// The highest request that has been answered.
    answered: u64,
    /// Of the last requests, by their number's parity.
    sent_at: [u64; 2],
    /// A moving average.
    round_trip: u64,
    retries: usize,
    /// By parity too.
    halves: [Halves; 2],
    /// The last request may have gone to a leader that is no more.
    lost: bool,
    /// The last request before the meta group's leader changed.
    before_change: u64,
    waiters: VecDeque<(u64, Waiter)>,
    calls: usize,
    /// Up to this request, another node waits.
    combines_until: u64,
    /// The combiner that the map gives this node, and a spare.
    assigned: Vec<NodeId>,
    /// Those that it can reach. Empty if it asks the meta group.
    combiners: Vec<NodeId>,
    /// For each of those assigned: from when its next ping is due, and until when any is.
    pings: [Range<u64>; 2],
    is_one_of_few: bool,
    is_crowded: bool,
    longest_back_off: u64,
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

    pub fn follow_map(&mut self, own: NodeId, place: Place, map: &ClusterMap, most_askers: usize) {
        (self.own, self.assigned) = (own, Vec::new());
        self.longest_back_off = map.shards.len() as u64 * BACK_OFF_PER_SHARD;
        if !place.is_first() {
            self.combiners = vec![own];
            return;
        }
        let leaders = map.shards.iter().map(|replicas| replicas[0]).filter(|id| !map.meta.contains(id));
        let mut askers = Vec::from_iter(BTreeSet::from_iter(leaders));
        self.is_crowded = askers.len() > most_askers;
        askers.truncate(most_askers.min(COMBINERS));
        self.is_one_of_few = map.nodes.len() <= FEW_NODES;
        if self.is_crowded && !askers.contains(&own) && !map.meta.contains(&own) {
            let first = own as usize % askers.len();
            askers.rotate_left(first);
            let spare = askers[1..].iter().min_by_key(|&&id| map.zone_clashes(id, &askers[..1]));
            self.assigned = askers[..1].iter().chain(spare).copied().collect();
        }
        self.combiners.retain(|id| self.assigned.contains(id));
    }

    /// Called every tick. `has_worked` says whether a link is up, and has had a round trip since that time. Returns whom to ping.
    pub fn review_combiners(&mut self, now: u64, has_worked: impl Fn(NodeId, u64) -> bool) -> Vec<NodeId> {
        if self.assigned.is_empty() {
            return Vec::new();
        }
        self.combiners.clear();
        self.combiners.extend(self.assigned.iter().filter(|&&id| has_worked(id, now.saturating_sub(PINGS_LAST))));
        let mut due = Vec::new();
        for (&id, ping) in self.assigned.iter().zip(&mut self.pings) {
            if ping.contains(&now) && !has_worked(id, now.saturating_sub(PING_INTERVAL)) {
                ping.start = now + PING_INTERVAL;
                due.push(id);
            }
        }
        due
    }

    pub fn wait(&mut self, waiter: Waiter) {
        if matches!(waiter, Waiter::Reactor { node, .. } if node != self.own) {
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
        let patience = (3 * self.round_trip).clamp(*PATIENCE.start() << u8::from(is_combined), *PATIENCE.end());
        let tries = self.next - 1 - self.answered.max(self.before_change);
        let back_off = (patience << tries.saturating_sub(TRIES_FOR_DETOUR).min(8)).min(self.longest_back_off);
        let retry = in_flight > 0 && now >= self.sent_at[(self.next - 1) as usize % 2] + patience.max(back_off);
        let has_room = in_flight < if self.is_one_of_few || is_combined { 2 } else { 1 };
        if !(retry || self.lost || *newest == self.next && has_room) {
            return None;
        }
        let is_busy = self.sent_at.iter().all(|&at| at > 0 && now < at + BUSY);
        let needed = if is_busy || self.combiners.is_empty() && self.pings[0].start > 0 { 2 } else { 1 };
        self.pings[..needed].iter_mut().for_each(|ping| ping.end = now + PINGS_LAST);
        self.halves[self.next as usize % 2] = Halves::default();
        self.sent_at[self.next as usize % 2] = now;
        (self.next, self.lost) = (self.next + 1, false);
        self.retries += usize::from(retry);
        let combiner = is_combined.then(|| self.combiners[self.retries % self.combiners.len()]);
        // Not within the time that an election of the meta group usually takes.
        let goes_round = tries > TRIES_FOR_DETOUR && tries % TRIES_FOR_DETOUR == 1;
        let combiner = combiner.filter(|&it| it == self.own || !goes_round);
        let is_cheap = self.is_one_of_few && !self.is_crowded;
        let with_helpers = is_cheap || tries % TRIES_FOR_DETOUR == if is_combined { 1 } else { TRIES_FOR_DETOUR - 1 };
        Some(Request { id: self.next - 1, combiner, detour: retry, with_helpers, turn: self.retries })
    }

    /// Moves on to the next combiner.
    pub fn pass_over(&mut self) {
        self.retries += 1;
    }

    pub fn leader_changed(&mut self) {
        (self.lost, self.before_change) = (true, self.next - 1);
    }

    pub fn issued(&mut self, now: u64, id: u64, term: u64, at: Timestamp) {
        self.complete(now, id, |halves| halves.issued = Some((term, at)));
    }

    pub fn witnessed(&mut self, now: u64, id: u64, term: u64) {
        self.complete(now, id, |halves| halves.witness_term = Some(term));
    }

    fn complete(&mut self, now: u64, id: u64, add: impl FnOnce(&mut Halves)) {
        if !(self.next.saturating_sub(2)..self.next).contains(&id) {
            return;
        }
        let halves = &mut self.halves[id as usize % 2];
        add(halves);
        if let Halves { issued: Some((term, at)), witness_term: Some(witness_term) } = *halves
            && witness_term <= term
        {
            self.confirmed(now, id, at);
        }
    }

    pub fn confirmed(&mut self, now: u64, id: u64, at: Timestamp) {
        if id <= self.answered || id >= self.next {
            return;
        }
        self.answered = id;
        let took = if id + 2 < self.next { u64::MAX } else { now - self.sent_at[id as usize % 2] };
        self.round_trip = (7 * self.round_trip + took.min(*PATIENCE.end())) / 8;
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The requests, and those that took every way, of a node that always has a waiter. Request `n` takes `took(n)` ms.
    fn requests_in_ten_seconds(took: impl Fn(u64) -> u64) -> (u64, u64) {
        let (mut client, mut answers, mut counts) = (OracleClient::new(0), BTreeSet::new(), (0, 0));
        for now in (0..10_000).map(|ms| ms * MS) {
            client.wait(Waiter::Shard { group: 0, term: 1, ticket: now });
            for (_, id) in answers.extract_if(..=(now, u64::MAX), |_| true) {
                client.confirmed(now, id, Timestamp::from_tick(now));
            }
            if let Some(Request { id, detour, .. }) = client.request(now) {
                answers.insert((now + took(id) * MS, id));
                counts = (counts.0 + 1, counts.1 + u64::from(detour));
            }
        }
        counts
    }

    #[test]
    fn an_oracle_that_is_away_is_asked_no_more_in_a_large_cluster_and_its_successor_at_once() {
        for shards in [12, 60, 200, 1_000] {
            let nodes = (0..shards + 3).map(|at| (format!("n{at}:1"), String::new())).collect();
            let (map, mut client) = (ClusterMap::new(1, nodes, shards, 3, 60_000).unwrap(), OracleClient::new(0));
            client.follow_map(1, Place { number: 0, reactors: 1 }, &map, usize::MAX);
            client.wait(Waiter::Shard { group: 0, term: 1, ticket: 1 });
            let asked = (0..70_000).filter(|ms| client.request(ms * MS).is_some() && *ms >= 10_000).count();
            assert!((250..=350).contains(&(asked * shards as usize / 60)), "{asked} a minute with {shards} shards");
            client.leader_changed();
            assert!(client.request(70_000 * MS).is_some() && client.request(70_040 * MS).is_some());
        }
    }

    #[test]
    fn one_late_answer_costs_one_request_by_every_way() {
        let (requests, detours) = requests_in_ten_seconds(|id| if id % 100 == 0 { 60 } else { 5 });
        assert_eq!(detours, requests / 100);
    }

    #[test]
    fn a_slow_oracle_is_soon_asked_only_by_the_usual_way() {
        for took in [45, 80, 140] {
            let (requests, detours) = requests_in_ten_seconds(|_| took);
            assert!(detours <= 5 && requests <= 10_000 / took + 6, "at {took} ms: {detours} of {requests}");
        }
    }
}
