//! Renews leases.
//!
//! Invariant: an identity is listed in its primary's heartbeats from the request that opens it until
//! it has a verdict or is given up, whatever its calls are doing. So waiting and retrying never cost a
//! lease, and a forgotten transaction expires.
//!
//! Each shard gets one message per interval, however many transactions it lists. The message echoes the
//! shard's last reading, and a lease counts from no later than one interval after that.
//!
//! If a whole interval brings no renewal, not even a late one, the next goes to every replica. No sooner:
//! a shard that is slow because of its heartbeats must not be sent more of them. A lease is five
//! intervals, so there is time.

use crate::router::Router;
use crate::{Handle, MS, Micros};
use leasehold_proto::limits::heartbeat_interval_ms;
use leasehold_proto::wire::Lane;
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// Replies are matched to this many of the latest heartbeats.
const REMEMBERED: usize = 8;

pub(crate) fn interval(lease_ms: u32) -> Micros {
    heartbeat_interval_ms(lease_ms) * MS
}

struct Member {
    handle: Handle,
    interval: Micros,
    /// Its lease counts from here at the earliest.
    since: Micros,
    /// Until then it is too young to list, so short transactions send nothing.
    listed_from: Micros,
}

#[derive(Clone, Copy, Default)]
struct Beat {
    id: u64,
    sent_at: Micros,
    /// The leases that it renews count from here at the earliest.
    counts_from: Micros,
    /// Once the shard's clock is past this, the echoed reading buys too little.
    stale_after: LeaseTime,
    to_all: bool,
}

#[derive(Default)]
struct Shard {
    members: FxHashMap<u64, Member>,
    due: Option<Micros>,
    /// As of its last heartbeat.
    interval: Micros,
    unanswered: VecDeque<Beat>,
    /// No renewal has come since the last heartbeat was sent.
    silent: bool,
    renewed: Beat,
}

pub(crate) struct Heartbeats {
    coordinator: u64,
    shards: Vec<Shard>,
    /// No shard is due before this.
    due: Option<Micros>,
}

impl Heartbeats {
    pub fn new(coordinator: u64, shards: usize) -> Heartbeats {
        Heartbeats { coordinator, shards: (0..shards).map(|_| Shard::default()).collect(), due: None }
    }

    /// Starts to renew a lease that counts from `since`.
    pub fn join(&mut self, now: Micros, handle: Handle, txn: Txn, since: Micros) {
        let interval = interval(txn.lease_ms);
        let shard = &mut self.shards[txn.primary as usize];
        let listed_from = now.max(since + interval / 2);
        shard.members.insert(txn.id.number, Member { handle, interval, since, listed_from });
        let due = now.max(since + interval);
        for next in [&mut shard.due, &mut self.due] {
            *next = Some(next.map_or(due, |next| next.min(due)));
        }
    }

    pub fn leave(&mut self, txn: Txn) {
        self.shards[txn.primary as usize].members.remove(&txn.id.number);
    }

    pub fn member(&self, primary: GroupId, number: u64) -> Option<Handle> {
        Some(self.shards.get(primary as usize)?.members.get(&number)?.handle)
    }

    pub fn find(&self, number: u64) -> Option<Handle> {
        (0..self.shards.len() as GroupId).find_map(|primary| self.member(primary, number))
    }

    /// The time from which the lease is known to count, if it is being renewed.
    pub fn counts_from(&self, txn: Txn) -> Option<Micros> {
        let Shard { members, renewed, .. } = &self.shards[txn.primary as usize];
        let member = members.get(&txn.id.number)?;
        Some(if renewed.sent_at >= member.listed_from { member.since.max(renewed.counts_from) } else { member.since })
    }

    pub fn next_tick(&self) -> Option<Micros> {
        self.due
    }

    pub fn tick(&mut self, router: &mut Router) {
        let now = router.now;
        if self.due.is_none_or(|due| now < due) {
            return;
        }
        // Shards that would soon be due go along. They all end up in step, and share packets.
        let any_due = self.shards.iter().any(|shard| shard.due.is_some_and(|due| due <= now));
        for group in 0..self.shards.len() {
            let shard = &self.shards[group];
            let early = if any_due && shard.unanswered.is_empty() { shard.interval / 2 } else { 0 };
            if shard.due.is_some_and(|due| due <= now + early) {
                self.beat(router, group as GroupId);
            }
        }
        self.plan();
    }

    fn plan(&mut self) {
        self.due = self.shards.iter().filter_map(|shard| shard.due).min();
    }

    fn beat(&mut self, router: &mut Router, group: GroupId) {
        let (now, shard) = (router.now, &mut self.shards[group as usize]);
        let Some(interval) = shard.members.values().map(|member| member.interval).min() else {
            shard.unanswered.clear();
            shard.silent = false;
            shard.due = None;
            return;
        };
        (shard.due, shard.interval) = (Some(now + interval), interval);
        let listed = shard.members.iter().filter(|(_, member)| member.listed_from <= now);
        let numbers: Vec<u64> = listed.map(|(&number, _)| number).collect();
        if numbers.is_empty() {
            shard.unanswered.clear();
            shard.silent = false;
            return;
        }

        let reading = router.reading(group);
        let nodes = match router.path(group) {
            Some((node, _)) if !shard.silent => vec![node],
            _ => {
                router.search(group);
                router.look_elsewhere(group);
                router.map.replicas(group).to_vec()
            }
        };
        let id = router.next_id();
        shard.silent = true;
        if shard.unanswered.len() == REMEMBERED {
            shard.unanswered.pop_front();
        }
        shard.unanswered.push_back(Beat {
            id,
            sent_at: now,
            counts_from: now.min(reading.heard_at + interval),
            stale_after: reading.clock + (interval + interval / 2) / MS,
            to_all: nodes.len() > 1,
        });
        let beat = Heartbeat { coordinator: self.coordinator, reading: reading.clock, numbers };
        for node in nodes {
            router.stats.heartbeats += 1;
            router.send(node, Lane::Pulse, Call { id, group, relay: false, request: Request::Heartbeat(beat.clone()) });
        }
    }

    /// Takes a `Noted` or a `Renewed`, after the router has seen its reading.
    pub fn reply(&mut self, router: &mut Router, reply: &Reply) {
        let Some(shard) = self.shards.get_mut(reply.group as usize) else { return };
        let Some(index) = shard.unanswered.iter().position(|beat| beat.id == reply.id) else { return };
        let beat = shard.unanswered[index];
        let latest = index + 1 == shard.unanswered.len();
        let stale = reply.clock > beat.stale_after;
        if matches!(reply.response, Response::Renewed { .. }) {
            shard.unanswered.drain(..=index);
            shard.silent = false;
            if !stale {
                shard.renewed = beat;
            }
        } else if !beat.to_all {
            router.search(reply.group);
        }
        if stale && latest {
            self.beat(router, reply.group);
            self.plan();
        }
    }
}
