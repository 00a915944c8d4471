//! Finds cycles of waiting lock requests by edge chasing, and fails one request of each.
//!
//! Invariant: only a waiting request that holds locks from an earlier call is failed, and nobody loses a lock.
//!
//! Ann holds a seat and starts to wait for an account, which Bob holds. The account's shard tells Ann's primary
//! where she waits, and a probe sets out from her. It goes to Bob's primary, which knows where he waits, from
//! there to whoever is in his way, and so on. If it gets back to Ann's request there is a cycle. Her primary
//! knows of her wait before the probe sets out, so of two waits that close a cycle together the later finds it.
//!
//! A call gives back what it holds on higher shards than the one at which it waits, so no search follows those locks.
//! It knows them from earlier calls' by their sequence numbers. It tells the call that they are wanted, in case their own shard's word of that was lost.
//! Calls that hold nothing older can then form a cycle only on one shard, through a key that is kept for a waiter.
//! That waiter goes to the back of the line, and nobody fails.
//!
//! A handoff starts no probe, since the new holder does not wait. So a wait costs a few messages when it begins
//! and none for standing in line. Lost messages are made up for by repeats, at a rate that no queue raises.

use super::graph::Graph;
use super::queues::Waiter;
use crate::outbox::Outbox;
use leasehold_machine::contract::{GroupMessage, Output, Route};
use leasehold_machine::probe::{Probe, Search, WaitId};
use leasehold_proto::*;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::hash::BuildHasher;

const PERIOD_MS: u64 = 100;
/// Keys looked at in a period. Past it probes are dropped, like lost ones. It also keeps a message within a frame.
const MAX_WORK: usize = 200_000;
/// Searches from waiters that hold nothing stop at this, which leaves room for the others. Every cycle has a waiter that
/// holds something, and its search is repeated.
const MAX_WORK_FOR_EMPTY_HANDED: usize = MAX_WORK / 8;
const PROBES_IN_MESSAGE: usize = 2_000;
/// Of a counter's sharers, a search that passes by follows so many. The searches of those who wait for them follow all.
const SHARERS: usize = 256;
/// Ends a search that circles in a cycle which its origin is not part of.
const MAX_HOPS: u32 = 100_000;

/// Every search may go on to other shards for this many hops. Half of them go twice as far, a quarter four times, and so on.
const LEAST_RANGE: u32 = 32;

/// In place of a request's sequence number. The victim is then that transaction's prelocks, which lose nothing.
const PRELOCKS: u32 = u32::MAX;

/// What a search wants done with a waiter on this shard.
pub enum Remedy {
    Fail(TxnId),
    SendToBack(TxnId),
    EndPrelocks(TxnId),
}

#[derive(Default)]
pub struct Detector {
    shard: GroupId,
    /// As a primary: the latest wait of each transaction on another shard. It may have ended.
    waits: FxHashMap<TxnId, WaitId>,
    searches: u64,
    /// Who each search has passed in this period, so that branches which meet go on as one.
    passed: FxHashSet<(GroupId, u64, TxnId)>,
    work: usize,
    next_period: LeaseTime,
    outgoing: BTreeMap<GroupId, Vec<Probe>>,
    notices: Vec<Output>,
}

#[derive(Clone, Copy, PartialEq)]
enum Reach {
    ThisShard,
    Everywhere,
}

/// Each waiter of a cycle starts searches, so a few dozen go all round it, however long it is. If all did, a cycle of a
/// thousand would cost a million messages.
fn is_out_of_range(search: &Search) -> bool {
    let draw = FxBuildHasher.hash_one((search.origin.txn, search.number));
    (search.hops / LEAST_RANGE).checked_shr(draw.trailing_zeros()).is_some_and(|beyond| beyond > 0)
}

/// The victim is the one that had the fewest ahead of it, and then the youngest. So a request that works its way up
/// a long queue is not sent to the back by each newcomer. Every search of a cycle picks the same.
fn consider(search: &mut Search, wait: WaitId, loss: u32) {
    let rank = |&(loss, wait): &(u32, WaitId)| (std::cmp::Reverse(loss), wait.txn.number, wait.txn.coordinator);
    search.victim = search.victim.into_iter().chain([(loss, wait)]).max_by_key(rank);
}

impl Detector {
    pub fn new(shard: GroupId) -> Detector {
        Detector { shard, ..Detector::default() }
    }

    /// Probes from a request that has begun to wait, or to be in the way of others that wait.
    pub fn probe(&mut self, graph: Graph, txn: TxnId) -> Option<Remedy> {
        let waiter = graph.queues.waiter(txn).filter(|waiter| may_be_in_cycle(graph, waiter))?;
        let (wait, primary) = (self.wait_id(waiter), waiter.request.txn.primary);
        if primary == self.shard {
            return self.start_search(graph, wait, Reach::Everywhere);
        }
        self.send(primary, Probe::Waits(wait));
        self.start_search(graph, wait, Reach::ThisShard)
    }

    /// One that is in no cycle may still wait for a call that has not heard that its keys are wanted.
    pub fn repeat(&mut self, graph: Graph, txn: TxnId) -> Option<Remedy> {
        match graph.queues.waiter(txn)? {
            waiter if may_be_in_cycle(graph, waiter) => self.probe(graph, txn),
            waiter => self.start_search(graph, self.wait_id(waiter), Reach::Everywhere),
        }
    }

    pub fn tick(&mut self, graph: Graph, now: LeaseTime) {
        if now >= self.next_period {
            (self.next_period, self.work) = (now + PERIOD_MS, 0);
            self.passed.clear();
            self.waits.retain(|txn, _| graph.state.table.get(*txn).is_some());
        }
    }

    pub fn probed(&mut self, graph: Graph, probe: Probe) -> Option<Remedy> {
        match probe {
            Probe::Waits(wait) => {
                graph.state.table.get(wait.txn)?;
                let latest = self.waits.entry(wait.txn).or_insert(wait);
                *latest = std::cmp::max_by_key(*latest, wait, |wait| wait.seq);
                self.send(wait.shard, Probe::Start(wait));
                None
            }
            Probe::Start(wait) => self.start_search(graph, wait, Reach::Everywhere),
            Probe::Find(search, _) | Probe::Visit(search, _) if is_out_of_range(&search) => None,
            Probe::Find(search, hold) if let Some(resumer) = graph.state.holds.resumer_of(hold) => {
                self.probed(graph, Probe::Find(Search { met_seq: 0, ..search }, resumer))
            }
            Probe::Find(search, txn) if graph.queues.waiter(txn).is_none() => {
                self.forward(search, txn);
                None
            }
            Probe::Find(search, txn) | Probe::Visit(search, txn) => self.chase(graph, search, txn, Reach::Everywhere),
            Probe::Fail(wait) => self.fail(graph, wait),
        }
    }

    pub fn flush(&mut self, out: &mut Outbox) {
        out.send_now(self.notices.drain(..));
        while let Some((shard, probes)) = self.outgoing.pop_first() {
            let messages = probes.chunks(PROBES_IN_MESSAGE).map(|probes| GroupMessage::Probes(probes.into()));
            out.send_now(messages.map(|message| Output::Group(shard, Route::Leader, message)));
        }
    }

    fn send(&mut self, to: GroupId, probe: Probe) {
        self.outgoing.entry(to).or_default().push(probe);
    }

    fn wait_id(&self, waiter: &Waiter) -> WaitId {
        WaitId { txn: waiter.request.txn.id, seq: waiter.request.seq, shard: self.shard }
    }

    fn start_search(&mut self, graph: Graph, origin: WaitId, reach: Reach) -> Option<Remedy> {
        let keys = &graph.queues.waiter(origin.txn).filter(|waiter| self.work < most_work(waiter))?.request.keys;
        let follows_all_sharers = keys.iter().any(|key| graph.blockers_at(origin.txn, key).nth(SHARERS).is_some());
        self.searches += 1;
        let (number, met_at) = (self.searches, self.shard);
        let search =
            Search { number, origin, hops: 0, met_at, met_seq: 0, follows_all_sharers, victim: None, kept_for: None };
        self.chase(graph, search, origin.txn, reach)
    }

    /// As its primary, passes a search on to where the transaction waits.
    fn forward(&mut self, search: Search, txn: TxnId) {
        if let Some(wait) = self.waits.get(&txn) {
            self.send(wait.shard, Probe::Visit(search, txn));
        }
    }

    /// Follows the waits on this shard from `txn`.
    fn chase(&mut self, graph: Graph, search: Search, txn: TxnId, reach: Reach) -> Option<Remedy> {
        let most = graph.queues.waiter(txn).filter(|_| search.hops == 0).map_or(MAX_WORK, most_work);
        let mut stack = vec![(search, txn, false)];
        while let Some((mut search, txn, is_kept)) = stack.pop() {
            // To find a kept key again would take work that nothing counts.
            let is_followed = |waiter: &&Waiter| search.hops == 0 || is_kept || may_be_in_cycle(graph, waiter);
            let Some(waiter) = graph.queues.waiter(txn).filter(is_followed) else { continue };
            let (wait, holding) = (self.wait_id(waiter), waiter.holding());
            if search.met_at > self.shard && !matches!(holding, Holding::Earlier(seq) if search.met_seq <= seq) {
                self.notices.push(Output::Notice(waiter.reply.caller, Notice::Wanted { group: search.met_at, txn }));
                continue;
            }
            if wait == search.origin && search.hops > 0 {
                let Some((_, victim)) = search.victim else { return search.kept_for.map(Remedy::SendToBack) };
                return self.fail(graph, victim);
            }
            let name = (search.origin.shard, search.number, txn);
            if self.work >= most || search.hops == MAX_HOPS || !self.passed.insert(name) {
                continue;
            }
            (search.hops, search.met_at) = (search.hops + 1, self.shard);
            if let Holding::Earlier(_) = holding {
                consider(&mut search, wait, waiter.ahead / 2 + 1);
            }
            let blockers = blockers(graph, &waiter.request, &search);
            self.work += blockers.len().max(waiter.request.keys.len());
            for Blocker { txn: blocker, is_prelock, is_kept, seq: met_seq } in blockers {
                let mut search = Search { met_seq, kept_for: search.kept_for.or(is_kept.then_some(blocker)), ..search };
                if is_prelock {
                    consider(&mut search, WaitId { txn: blocker, seq: PRELOCKS, shard: self.shard }, 0);
                }
                match graph.state.table.get(blocker).map(|holder| holder.txn.primary) {
                    _ if graph.queues.waiter(blocker).is_some() => stack.push((search, blocker, is_kept)),
                    Some(primary) if reach == Reach::Everywhere && primary == self.shard => {
                        self.forward(search, blocker)
                    }
                    Some(primary) if reach == Reach::Everywhere => self.send(primary, Probe::Find(search, blocker)),
                    _ => {}
                }
            }
        }
        None
    }

    fn fail(&mut self, graph: Graph, wait: WaitId) -> Option<Remedy> {
        if wait.shard != self.shard {
            self.send(wait.shard, Probe::Fail(wait));
            return None;
        } else if wait.seq == PRELOCKS {
            return Some(Remedy::EndPrelocks(wait.txn));
        }
        (graph.queues.waiter(wait.txn)?.request.seq == wait.seq).then_some(Remedy::Fail(wait.txn))
    }
}

fn most_work(origin: &Waiter) -> usize {
    if origin.holding() == Holding::Nothing { MAX_WORK_FOR_EMPTY_HANDED } else { MAX_WORK }
}

/// One that holds nothing is in nobody's way unless a key is kept for it.
fn may_be_in_cycle(graph: Graph, waiter: &Waiter) -> bool {
    let Lock { txn, keys, .. } = &waiter.request;
    waiter.holding() != Holding::Nothing || keys.iter().any(|(key, _)| graph.queues.kept_for(key) == Some(txn.id))
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Blocker {
    txn: TxnId,
    /// It is in the way only by a prelock.
    is_prelock: bool,
    /// It is in the way only because a key is kept for it.
    is_kept: bool,
    seq: u32,
}

/// Those whom the search follows from this request.
fn blockers(graph: Graph, lock: &Lock, search: &Search) -> Vec<Blocker> {
    let (most, origin) = (if search.follows_all_sharers { usize::MAX } else { SHARERS }, search.origin.txn);
    let mut blockers = Vec::new();
    for wanted @ (key, expect) in &lock.keys {
        for other in graph.blockers_at(lock.txn.id, wanted).take(most) {
            let held = graph.state.table.held_by(other, key).map(|held| held.lock.seq);
            let prelocked = graph.queues.prelocks().get(key).filter(|it| it.txn == other).map(|it| it.seq);
            let seq = held.or(prelocked).into_iter().chain(graph.share(other, key).map(|share| share.seq)).min();
            let (is_kept, seq) = (seq.is_none(), seq.unwrap_or(u32::MAX));
            let is_prelock = prelocked.is_some() && held.is_none() && graph.share(other, key).is_none();
            blockers.push(Blocker { txn: other, is_prelock, is_kept, seq });
            // A hold waits for whatever its resumer does. Only the primary is sure to know the latest.
            let resumer = graph.state.holds.resumer_of(other);
            blockers.extend(resumer.map(|txn| Blocker { txn, is_prelock: false, is_kept, seq: 0 }));
        }
        let is_own = origin == lock.txn.id || graph.state.holds.kin(origin) == Some(lock.txn.id);
        if !is_own
            && expect.share().is_none()
            && let Some(share) = graph.share(origin, key)
        {
            blockers.push(Blocker { txn: origin, is_prelock: false, is_kept: false, seq: share.seq });
        }
    }
    blockers.sort_unstable();
    blockers.dedup_by_key(|blocker| blocker.txn);
    blockers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_dozen_searches_go_round_a_cycle_of_any_length() {
        for hops in [20, 100, 1_100, 20_000] {
            let search = |number| {
                let origin = WaitId { txn: TxnId { coordinator: 7, number }, seq: 2, shard: 0 };
                let (met_at, met_seq, follows_all_sharers, victim, kept_for) = Default::default();
                Search { number: number / 12, origin, hops, met_at, met_seq, follows_all_sharers, victim, kept_for }
            };
            let round = (0..hops.into()).map(search).filter(|search| !is_out_of_range(search)).count();
            assert!((8..=48).contains(&round), "{round} of {hops}");
        }
    }
}
