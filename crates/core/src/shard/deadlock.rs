//! Finds cycles of waiting lock requests by edge chasing, and fails one request of each.
//!
//! Invariant: only a waiting request that holds locks from an earlier call is failed, and nobody loses a lock.
//!
//! Ann holds a seat and starts to wait for an account, which Bob holds. The account's shard tells Ann's primary
//! where she waits, and a probe sets out from her. It goes to Bob's primary, which knows where he waits, from
//! there to whoever is in his way, and so on. If it gets back to Ann's request there is a cycle. Her primary
//! knows of her wait before the probe sets out, so of two waits that close a cycle together the later finds it.
//!
//! A handoff starts no probe, since the new holder does not wait. So a wait costs a few messages when it begins
//! and none for standing in line. Lost messages are made up for by repeats, at a rate that no queue raises.

use super::leader::Leader;
use super::wait_queue::Waiter;
use crate::machine::{GroupMessage, Output, Route};
use leasehold_proto::*;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const PERIOD_MS: u64 = 100;
/// Most waits that last are behind a payment, and each repeat is several messages between leaders.
const REPEAT_MS: u64 = 500;
/// Waits that are probed again each time: one for each holder that is in the way, and no more than this.
const REPEATS: usize = 256;
/// Keys looked at in a period. Past it probes are dropped, like lost ones. It also keeps a message within a frame.
const MAX_WORK: usize = 200_000;
const PROBES_IN_MESSAGE: usize = 2_000;
/// Of a counter's sharers, so many are followed. A cycle through another is found once they have gone.
const SHARERS: usize = 256;
/// A longer cycle ends in a lock timeout.
const MAX_HOPS: u16 = 1_000;

/// A lock request that stands in line.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WaitId {
    pub txn: TxnId,
    pub seq: u32,
    pub shard: GroupId,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Search {
    /// With the origin's shard, it names the search.
    number: u64,
    origin: WaitId,
    hops: u16,
    /// The best to fail of those passed, and what it would lose.
    victim: Option<(u32, WaitId)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Probe {
    /// To the transaction's primary, which remembers it and answers with [`Probe::Start`].
    Waits(WaitId),
    Start(WaitId),
    /// To the primary of a transaction that is in the way.
    Find(Search, TxnId),
    /// To the shard at which it waits.
    Visit(Search, TxnId),
    Fail(WaitId),
}

#[derive(Default)]
pub struct Detector {
    /// As a primary: the latest wait of each transaction on another shard. It may have ended.
    waits: FxHashMap<TxnId, WaitId>,
    searches: u64,
    /// Who each search has passed in this period, so that branches which meet go on as one.
    passed: FxHashSet<(GroupId, u64, TxnId)>,
    work: usize,
    next_period: LeaseTime,
    next_repeat: LeaseTime,
    outgoing: BTreeMap<GroupId, Vec<Probe>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Reach {
    ThisShard,
    Everywhere,
}

impl Detector {
    fn send(&mut self, to: GroupId, probe: Probe) {
        self.outgoing.entry(to).or_default().push(probe);
    }
}

impl Search {
    /// The victim is the one that had the fewest ahead of it, and then the youngest. So a request that works its way up
    /// a long queue is not sent to the back by each newcomer. Every search of a cycle picks the same.
    fn consider(&mut self, wait: WaitId, ahead: u32) {
        let rank = |&(loss, wait): &(u32, WaitId)| (std::cmp::Reverse(loss), wait.txn.number, wait.txn.coordinator);
        self.victim = self.victim.into_iter().chain([(ahead / 2, wait)]).max_by_key(rank);
    }
}

impl Leader {
    /// Probes from each request that has begun to wait, or to be in the way of others that wait.
    pub fn probe_new_waits(&mut self, now: LeaseTime) {
        while let Some(txn) = self.queues.next_changed(now) {
            let Some(waiter) = self.queues.waiter(txn).filter(|waiter| self.may_be_in_cycle(waiter)) else { continue };
            let (wait, primary) = (self.wait_id(waiter), waiter.request.txn.primary);
            if primary == self.id {
                self.start_search(wait, Reach::Everywhere);
            } else {
                self.deadlocks.send(primary, Probe::Waits(wait));
                self.start_search(wait, Reach::ThisShard);
            }
        }
    }

    /// A new leader of that group knows of no waits.
    pub fn probe_again(&mut self, primary: GroupId) {
        let txns = self.queues.waiters().map(|waiter| waiter.request.txn).filter(|txn| txn.primary == primary);
        txns.collect::<Vec<_>>().into_iter().for_each(|txn| self.queues.note_change(txn.id));
    }

    pub fn repeat_probes(&mut self, now: LeaseTime) {
        if now < self.deadlocks.next_period {
            return;
        }
        (self.deadlocks.next_period, self.deadlocks.work) = (now + PERIOD_MS, 0);
        self.deadlocks.passed.clear();
        self.deadlocks.waits.retain(|txn, _| self.state.table.get(*txn).is_some());
        if now < self.deadlocks.next_repeat {
            return;
        }
        self.deadlocks.next_repeat = now + REPEAT_MS;
        let mut stalest = FxHashMap::default();
        for waiter in self.queues.waiters().filter(|it| now >= it.changed + PERIOD_MS && self.may_be_in_cycle(it)) {
            let this = (waiter.changed, waiter.request.txn.id);
            stalest.entry(self.blockers(waiter).next()).and_modify(|best| *best = this.min(*best)).or_insert(this);
        }
        let mut repeats: Vec<_> = stalest.into_values().collect();
        repeats.sort_unstable();
        repeats.into_iter().take(REPEATS).for_each(|(_, txn)| self.queues.note_change(txn));
    }

    pub fn probed(&mut self, probe: Probe) {
        match probe {
            Probe::Waits(wait) if self.state.table.get(wait.txn).is_some() => {
                let latest = self.deadlocks.waits.entry(wait.txn).or_insert(wait);
                *latest = std::cmp::max_by_key(*latest, wait, |wait| wait.seq);
                self.deadlocks.send(wait.shard, Probe::Start(wait));
            }
            Probe::Waits(_) => {}
            Probe::Start(wait) => self.start_search(wait, Reach::Everywhere),
            Probe::Find(search, txn) if self.queues.waiter(txn).is_none() => self.forward(search, txn),
            Probe::Find(search, txn) | Probe::Visit(search, txn) => self.chase(search, txn, Reach::Everywhere),
            Probe::Fail(wait) => self.fail(wait),
        }
    }

    pub fn send_probes(&mut self) {
        while let Some((shard, probes)) = self.deadlocks.outgoing.pop_first() {
            for probes in probes.chunks(PROBES_IN_MESSAGE).map(Vec::from) {
                self.out.immediate.push(Output::Group(shard, Route::Leader, GroupMessage::Probes(probes)));
            }
        }
    }

    /// One that holds keys out of order gives them up by itself, and one that holds nothing is in nobody's way
    /// unless a key is kept for it.
    fn may_be_in_cycle(&self, waiter: &Waiter) -> bool {
        let Lock { txn, keys, wait, .. } = &waiter.request;
        match wait {
            Wait::InLine(Holding::InOrder | Holding::Earlier) => true,
            Wait::InLine(Holding::Nothing) => keys.iter().any(|(key, _)| self.queues.kept_for(key) == Some(txn.id)),
            _ => false,
        }
    }

    fn wait_id(&self, waiter: &Waiter) -> WaitId {
        WaitId { txn: waiter.request.txn.id, seq: waiter.request.seq, shard: self.id }
    }

    fn blockers(&self, waiter: &Waiter) -> impl Iterator<Item = TxnId> {
        let Lock { txn, keys, .. } = &waiter.request;
        keys.iter().flat_map(|(key, expect)| self.blockers_at(key, expect, txn.id).take(SHARERS))
    }

    fn start_search(&mut self, origin: WaitId, reach: Reach) {
        self.deadlocks.searches += 1;
        self.chase(Search { number: self.deadlocks.searches, origin, hops: 0, victim: None }, origin.txn, reach);
    }

    /// As its primary, passes a search on to where the transaction waits.
    fn forward(&mut self, search: Search, txn: TxnId) {
        if let Some(wait) = self.deadlocks.waits.get(&txn) {
            self.deadlocks.send(wait.shard, Probe::Visit(search, txn));
        }
    }

    /// Follows the waits on this shard from `txn`.
    fn chase(&mut self, search: Search, txn: TxnId, reach: Reach) {
        let mut stack = vec![(search, txn)];
        while let Some((mut search, txn)) = stack.pop() {
            let Some(waiter) = self.queues.waiter(txn).filter(|waiter| self.may_be_in_cycle(waiter)) else { continue };
            let wait = self.wait_id(waiter);
            if wait == search.origin && search.hops > 0 {
                return search.victim.into_iter().for_each(|(_, victim)| self.fail(victim));
            }
            if self.deadlocks.work >= MAX_WORK
                || search.hops == MAX_HOPS
                || !self.deadlocks.passed.insert((search.origin.shard, search.number, txn))
            {
                continue;
            }
            self.deadlocks.work += waiter.request.keys.len();
            search.hops += 1;
            if waiter.request.wait == Wait::InLine(Holding::Earlier) {
                search.consider(wait, waiter.ahead);
            }
            let mut blockers: Vec<_> = self.blockers(waiter).collect();
            blockers.sort_unstable();
            blockers.dedup();
            self.deadlocks.work += blockers.len().saturating_sub(waiter.request.keys.len());
            for blocker in blockers {
                match self.state.table.get(blocker).map(|holder| holder.txn.primary) {
                    _ if self.queues.waiter(blocker).is_some() => stack.push((search, blocker)),
                    Some(primary) if reach == Reach::Everywhere && primary == self.id => self.forward(search, blocker),
                    Some(primary) if reach == Reach::Everywhere => {
                        self.deadlocks.send(primary, Probe::Find(search, blocker))
                    }
                    _ => {}
                }
            }
        }
    }

    fn fail(&mut self, wait: WaitId) {
        if wait.shard != self.id {
            self.deadlocks.send(wait.shard, Probe::Fail(wait));
        } else if self.queues.waiter(wait.txn).is_some_and(|waiter| waiter.request.seq == wait.seq)
            && let Some(waiter) = self.queues.leave(wait.txn)
        {
            self.counters.deadlocks += 1;
            self.out.reply_now(waiter.reply, Response::Deadlock);
        }
    }
}
