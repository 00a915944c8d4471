//! Renews leases.
//!
//! Invariant: an identity is listed in its primary's heartbeats from the request that opens it until
//! it has a verdict or is given up, whatever its calls are doing. So waiting and retrying never cost a
//! lease, and a forgotten transaction expires.
//!
//! Each shard gets one message per interval, however many transactions it lists. The message echoes the
//! shard's last reading, and a lease counts from no later than one interval after that.
//!
//! While calls flow, to the leader or through a follower, the heartbeat is piggybacked on one, which saves its packet and two bare
//! acknowledgements. If that is not answered in half an interval, it is repeated on the heartbeats' own lane, and stays
//! there for a while. So work that is stuck costs a lease nothing.
//!
//! If a whole interval brings no renewal, not even a late one, the next goes to every replica. No sooner:
//! a shard that is slow because of its heartbeats must not be sent more of them. A lease is five
//! intervals, so there is time. For the same reason nothing else is sent beside it, and a follower's word
//! that its reading was stale gives the leader a moment to answer too, so that the fresh one need go only there.
//! Nor does it go to every replica while all of the coordinator's round trips take more than an interval.
//!
//! A replica that cannot log a heartbeat *notes* it. It keeps only the latest notes, and loses them if it restarts. So the
//! heartbeats of a lease that is running out say what the earlier answers have proven.
//!
//! A transaction that is run for somebody else is renewed only up to that one's last sign of life. So its
//! lease ends at the same time whether or not this coordinator outlives it. The same goes for a transaction that
//! [hangs](crate::hangs). A sign that comes soon after a heartbeat shows
//! that this could have renewed in full, and that is proven in the same way as what was noted.
//!
//! A transaction that has been open for most of a lease is *named* in the same way at its other shards, up to its last
//! renewal. They then need not ask its primary whether it lives.

use crate::hangs::{Hangs, RuntimeId, RuntimeState};
use crate::router::{Reading, Router, Target};
use crate::{Handle, MS, Micros, Shards};
use leasehold_proto::limits::{counts_from, heartbeat_interval_ms};
use leasehold_proto::wire::Lane;
use leasehold_proto::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// Replies are matched to this many of the latest heartbeats.
const REMEMBERED: usize = 8;

/// How long heartbeats keep to their own lane, once one could not wait.
const OWN_LANE: Micros = 10_000 * MS;

/// Signs of life are rounded up to this, so that many transactions share one.
const SIGN_MS: u64 = 50;

pub(crate) fn interval(lease_ms: u32) -> Micros {
    heartbeat_interval_ms(lease_ms) * MS
}

/// Whether a shard's clock has moved by much more than the time that has `passed`, between the reading that opened a lease
/// and the answer. Its leader had then missed a pause, which the lease has lost. That is not made up for, since the clock
/// that is wrong may be the coordinator's. The lease is given up for another, before anybody has heard of it.
pub(crate) fn clock_has_jumped(lease_ms: u32, readings: Range<LeaseTime>, passed: Micros) -> bool {
    readings.end.saturating_sub(readings.start) > passed / MS + limits::longest_round_trip_ms(lease_ms)
}

struct Member {
    handle: Handle,
    lease_ms: u32,
    interval: Micros,
    /// Its lease counts from here at the earliest.
    since: Micros,
    /// Or from here, by the answers to heartbeats that listed it.
    renewed_from: Micros,
    /// What replicas have noted since then, and when the last of those heartbeats was sent.
    noted: Option<(Noted, Micros)>,
    /// Until then it is too young to list, so short transactions send nothing.
    listed_from: Micros,
    owner: Option<Owner>,
    /// The other shards at which it is not being named yet.
    unnamed_at: Shards,
    named_from: Micros,
}

impl Member {
    /// A replica has noted a heartbeat at `arrived`, which renews the lease up to `alive_at`.
    fn note(&mut self, beat: Beat, alive_at: Option<Micros>, arrived: LeaseTime) {
        let in_full = counts_from(self.lease_ms, beat.reading.clock, arrived);
        let from = alive_at.map_or(in_full, |at| in_full.min(cap(beat.reading, at)));
        let earlier = self.noted_by_now(beat.reading);
        let earlier = earlier.filter(|(noted, _)| arrived <= noted.from.saturating_add(self.lease_ms.into()));
        let (noted, sent_at) = earlier.unwrap_or((Noted { since: arrived, from }, beat.sent_at));
        self.noted = Some((Noted { from: from.max(noted.from), ..noted }, sent_at.max(beat.sent_at)));
        if let Some(owner) = self.steady_owner(alive_at) {
            owner.noted_in_full = owner.noted_in_full.max(in_full);
        }
    }

    /// What has been noted, with what its owner's later signs of life add to that.
    fn noted_by_now(&self, reading: Reading) -> Option<(Noted, Micros)> {
        let in_full = self.owner.map_or(0, |owner| owner.noted_in_full.min(cap(reading, owner.alive_at)));
        self.noted.map(|(noted, sent_at)| (Noted { from: noted.from.max(in_full), ..noted }, sent_at))
    }

    /// Its owner, if that one's signs have had no gap since `alive_at`, which the heartbeat had.
    fn steady_owner(&mut self, alive_at: Option<Micros>) -> Option<&mut Owner> {
        self.owner.as_mut().filter(|owner| alive_at >= Some(owner.steady_since))
    }

    /// Whether a lease that counts from `from` is about to end, or may just have.
    fn is_running_out(&self, from: Micros, now: Micros, interval: Micros) -> bool {
        (now.saturating_sub(interval)..now + 3 * interval).contains(&(from + Micros::from(self.lease_ms) * MS))
    }

    /// What has been noted, and what its owner's later signs of life add to the last renewal, once the lease may need that.
    fn proof(&self, now: Micros, reading: Reading) -> Option<Noted> {
        let end = self.since.max(self.renewed_from) + Micros::from(self.lease_ms) * MS;
        let noted = self.noted_by_now(reading).map(|(noted, _)| noted);
        let in_full = self.owner.and_then(|owner| Some(owner.in_full?.min(cap(reading, owner.alive_at))));
        let leads_on = |from: &LeaseTime| noted.is_none_or(|it| it.since <= from.saturating_add(self.lease_ms.into()));
        let joined = |from: LeaseTime| Noted { since: from, from: noted.map_or(from, |it| it.from.max(from)) };
        in_full.filter(leads_on).map(joined).or(noted).filter(|_| now + self.interval * 5 / 2 >= end)
    }
}

/// Somebody else, for whom a transaction is run.
#[derive(Clone, Copy)]
struct Owner {
    alive_at: Micros,
    /// The last sign of life that the shard has been sent.
    told: Micros,
    /// Its signs of life have come without a gap since this one.
    steady_since: Micros,
    /// From where a heartbeat that has been answered since then would have renewed the lease, but for the age of its sign.
    in_full: Option<LeaseTime>,
    /// Likewise for one that was only noted, or zero.
    noted_in_full: LeaseTime,
}

impl Owner {
    fn new(alive_at: Micros, told: Micros) -> Owner {
        Owner { alive_at, told, steady_since: alive_at, in_full: None, noted_in_full: 0 }
    }
}

#[derive(Clone, Copy, Default)]
struct Beat {
    sent_at: Micros,
    reading: Reading,
    /// The leases that it renews count from here at the earliest.
    counts_from: Micros,
    /// Once the shard's clock is past this, the echoed reading buys too little.
    stale_after: LeaseTime,
    /// The shard's clock had got at least this far when it was sent.
    clock: LeaseTime,
    to_all: bool,
}

struct Unanswered {
    beat: Beat,
    /// Those that it was sent to, and whose connections have not broken since.
    nodes: Vec<NodeId>,
    /// Of its messages that have brought no renewal.
    ids: Vec<u64>,
    /// The members that it lists, each with the sign of life that it is renewed up to.
    members: Vec<(TxnId, Option<Micros>)>,
}

#[derive(Default)]
struct Shard {
    members: FxHashMap<TxnId, Member>,
    /// Other shards' members that are named here. Some may have left.
    guests: Vec<Txn>,
    due: Option<Micros>,
    /// As of its last heartbeat.
    interval: Micros,
    unanswered: VecDeque<Unanswered>,
    /// No renewal has come since the last heartbeat was sent.
    silent: bool,
    renewed: Beat,
    /// If that one went to several replicas: through which the renewal came first.
    quickest: Option<NodeId>,
    /// When to repeat a piggybacked heartbeat that has brought no renewal.
    repeat_at: Option<Micros>,
    /// The messages of the last heartbeat, and when to send them again to each replica whose connection has broken.
    last_calls: Vec<Call>,
    resends: Vec<(Micros, NodeId)>,
    /// When its members were last listed, and when the first of those that were too young then is an interval old.
    listed_at: Micros,
    young_due: Option<Micros>,
    own_lane_until: Micros,
    listed_a_hung_one: bool,
}

impl Shard {
    fn plan_for_the_young(&mut self) {
        let young = self.members.values().filter(|member| member.listed_from > self.listed_at);
        self.young_due = young.map(|member| member.listed_from.max(member.since + member.interval)).min();
    }

    /// The members that are old enough, each with the sign of life that it may be renewed up to.
    fn list(&mut self, now: Micros, hangs: &Hangs) -> Vec<(TxnId, Option<Micros>)> {
        self.listed_a_hung_one = false;
        let members = self.members.iter_mut().filter(|(_, member)| member.listed_from <= now).map(|(&txn, member)| {
            let hung_since = hangs.since(now, member.handle);
            self.listed_a_hung_one |= hung_since.is_some();
            let alive_at = member.owner.as_mut().map(|owner| {
                // A hang is a gap in its signs of life.
                if hung_since.is_some() {
                    *owner = Owner::new(owner.alive_at, owner.told);
                }
                owner.told = owner.told.max(owner.alive_at);
                owner.alive_at
            });
            (txn, alive_at.into_iter().chain(hung_since).min())
        });
        members.collect()
    }

    fn resend(&mut self, router: &mut Router) {
        let now = router.now;
        for (_, node) in self.resends.extract_if(.., |(at, _)| *at <= now) {
            let Some(latest) = self.unanswered.back_mut() else { continue };
            latest.nodes.push(node);
            router.stats.heartbeats += self.last_calls.len() as u64;
            self.last_calls.iter().for_each(|call| router.send(node, Lane::Pulse, call.clone()));
        }
    }

    /// `clock` is the shard's, as it answered.
    fn note_renewal(&mut self, beat: Beat, members: Vec<(TxnId, Option<Micros>)>, clock: LeaseTime) {
        // A reading that was delayed has made each sign of life look older. Half an interval of that is allowed for anyway.
        let delay = (clock.saturating_sub(beat.clock) * MS).saturating_sub(self.interval / 2);
        // A stale one has bought that much less, and may not have got as far as the notes.
        let late = clock.saturating_sub(beat.stale_after) * MS;
        let latest = beat.counts_from.saturating_sub(late);
        for (txn, alive_at) in members {
            let from = alive_at.map_or(latest, |at| at.saturating_sub(delay).min(latest));
            if let Some(member) = self.members.get_mut(&txn) {
                member.renewed_from = member.renewed_from.max(from);
                let in_full = counts_from(member.lease_ms, beat.reading.clock, beat.clock.min(clock));
                if let Some(owner) = member.steady_owner(alive_at) {
                    owner.in_full = Some(in_full);
                }
                member.noted.take_if(|(_, sent_at)| late == 0 && *sent_at <= beat.sent_at);
            }
        }
        self.renewed = beat;
    }
}

/// A sign of life on the shard's clock.
fn cap(reading: Reading, alive_at: Micros) -> LeaseTime {
    let clock = reading.clock.saturating_add(alive_at / MS).saturating_sub(reading.heard_at / MS);
    clock.saturating_add(SIGN_MS - 1) / SIGN_MS * SIGN_MS
}

/// The messages of one heartbeat, whose members count as renewed once all of them have been answered. `guests` has the
/// time from which each one's lease counts.
fn messages(
    coordinator: u64,
    reading: Reading,
    members: &[(TxnId, Option<Micros>)],
    guests: Vec<(TxnId, Micros)>,
    proof: impl Fn(TxnId) -> Option<Noted>,
) -> Vec<Heartbeat> {
    let mut listed = members.iter().copied().chain(guests.into_iter().map(|(txn, from)| (txn, Some(from)))).peekable();
    let mut beats = Vec::new();
    while listed.peek().is_some() {
        let (mut numbers, mut capped) = (Vec::new(), BTreeMap::<LeaseTime, Vec<u64>>::new());
        let mut noted = BTreeMap::<Noted, Vec<u64>>::new();
        for (txn, alive_at) in listed.by_ref().take(limits::MAX_ITEMS) {
            proof(txn).into_iter().for_each(|proof| noted.entry(proof).or_default().push(txn.number));
            match alive_at.map(|at| cap(reading, at)) {
                Some(cap) => capped.entry(cap).or_default().push(txn.number),
                None => numbers.push(txn.number),
            }
        }
        let (capped, noted) = (Vec::from_iter(capped), Vec::from_iter(noted));
        beats.push(Heartbeat { coordinator, reading: reading.clock, numbers, capped, noted });
    }
    beats
}

/// By shard. It grows as they are used, so it need not follow the map.
#[derive(Default)]
struct Table(Vec<Shard>);

impl Table {
    fn get(&self, group: GroupId) -> Option<&Shard> {
        self.0.get(group as usize)
    }

    fn entry(&mut self, shard: GroupId) -> &mut Shard {
        if self.get(shard).is_none() {
            assert!(shard < MAX_SHARDS, "only a shard has leases");
            self.0.resize_with(shard as usize + 1, Shard::default);
        }
        &mut self.0[shard as usize]
    }

    fn groups(&self) -> Range<GroupId> {
        0..self.0.len() as GroupId
    }
}

pub(crate) struct Heartbeats {
    coordinator: u64,
    shards: Table,
    /// Of the last map that it has looked at.
    epoch: u64,
    /// No shard is due before this.
    due: Option<Micros>,
    pub hangs: Hangs,
    /// Those that a test has frozen. What they have proven stays true.
    frozen: FxHashMap<TxnId, Member>,
    /// See [`crate::Coordinator::pressed_for`].
    pub pressed_until: Micros,
}

impl Heartbeats {
    pub fn new(coordinator: u64) -> Heartbeats {
        Heartbeats {
            coordinator,
            shards: Table::default(),
            epoch: 0,
            due: None,
            hangs: Hangs::default(),
            frozen: FxHashMap::default(),
            pressed_until: 0,
        }
    }

    pub fn forget_shards(&mut self) {
        *self = Heartbeats { hangs: std::mem::take(&mut self.hangs), ..Heartbeats::new(self.coordinator) };
    }

    /// Starts to renew a lease that counts from `since`. `alive_at` is as for [`Heartbeats::vouch`].
    pub fn join(&mut self, now: Micros, handle: Handle, txn: Txn, since: Micros, alive_at: Option<Micros>) {
        let interval = interval(txn.lease_ms);
        let shard = self.shards.entry(txn.primary);
        let listed_from = now.max(since + interval / 2);
        let owner = alive_at.map(|alive_at| Owner::new(alive_at, since));
        // Its shards ask a second before the lease ends, and naming begins with the next heartbeat but one.
        let named_from = since + (Micros::from(txn.lease_ms) * MS).saturating_sub(1_000 * MS + interval * 5 / 2);
        let unnamed_at = Shards::new();
        shard.members.insert(
            txn.id,
            Member {
                handle,
                lease_ms: txn.lease_ms,
                interval,
                since,
                renewed_from: 0,
                noted: self.frozen.remove(&txn.id).and_then(|member| member.noted),
                listed_from,
                owner,
                named_from,
                unnamed_at,
            },
        );
        self.beat_by(txn.primary, now.max(since + interval));
    }

    /// The transaction may have something on that shard too.
    pub fn visit(&mut self, txn: Txn, shard: GroupId) {
        if let Some(member) = self.shards.entry(txn.primary).members.get_mut(&txn.id) {
            member.unnamed_at.push(shard);
        }
    }

    /// Has the shard's old members named at their other shards.
    fn start_naming(&mut self, primary: GroupId, now: Micros) {
        let members = self.shards.entry(primary).members.iter_mut().filter(|(_, member)| member.named_from <= now);
        let guests = members.flat_map(|(&id, Member { unnamed_at, lease_ms, .. })| {
            let txn = Txn { id, primary, lease_ms: *lease_ms };
            std::mem::take(unnamed_at).into_iter().map(move |shard| (shard, txn))
        });
        for (shard, txn) in Vec::from_iter(guests) {
            self.shards.entry(shard).guests.push(txn);
            if self.shards.entry(shard).due.is_none() {
                self.beat_by(shard, now + interval(txn.lease_ms));
            }
        }
    }

    /// The shard's guests whose leases are being renewed, each with the time from which that counts, and their interval.
    fn live_guests(&mut self, group: GroupId, now: Micros) -> (Vec<(TxnId, Micros)>, Option<Micros>) {
        let (mut guests, mut live) = (std::mem::take(&mut self.shards.entry(group).guests), Vec::new());
        guests.retain(|&txn| {
            let Some(from) = self.counts_from(txn) else { return false };
            // A clock that is slow must not make much of a renewal that is long ago.
            live.extend((now < from + interval(txn.lease_ms) * 5 / 2).then_some((txn.id, from)));
            true
        });
        let interval = guests.iter().map(|txn| interval(txn.lease_ms)).min();
        self.shards.entry(group).guests = guests;
        (live, interval)
    }

    fn beat_by(&mut self, group: GroupId, due: Micros) {
        for next in [&mut self.shards.entry(group).due, &mut self.due] {
            *next = Some(next.map_or(due, |next| next.min(due)));
        }
    }

    /// Renews the lease from no later than `alive_at`. After a long silence that cannot wait for its turn.
    pub fn vouch(&mut self, now: Micros, txn: Txn, alive_at: Micros) {
        let shard = self.shards.entry(txn.primary);
        let Some(Member { interval, since, owner, .. }) = shard.members.get_mut(&txn.id) else { return };
        let told = owner.map_or(*since, |owner| owner.told);
        let steady = owner.filter(|owner| alive_at <= owner.alive_at + 2 * *interval);
        *owner = Some(Owner { alive_at, ..steady.unwrap_or(Owner::new(alive_at, told)) });
        if alive_at > told && now + *interval * 5 / 2 > told + Micros::from(txn.lease_ms) * MS {
            let rested = shard.unanswered.back().map_or(shard.renewed, |latest| latest.beat).sent_at + *interval / 4;
            shard.own_lane_until = now + OWN_LANE;
            self.beat_by(txn.primary, now.max(rested));
        }
    }

    pub fn set_runtime(&mut self, now: Micros, runtime: RuntimeId, state: RuntimeState) {
        self.hangs.set(now, runtime, state).into_iter().for_each(|since| self.end_hang(now, since));
    }

    pub fn calls_from(&mut self, now: Micros, handle: Handle, runtime: Option<RuntimeId>, alive_until: Micros) {
        self.hangs.begin_call(now, handle, runtime, alive_until).into_iter().for_each(|it| self.end_hang(now, it));
    }

    /// After a long hang, the leases that were not renewed in full cannot wait for their turn. After a short one they
    /// must: on a starved machine, a round of heartbeats takes long enough to be the next.
    fn end_hang(&mut self, now: Micros, since: Micros) {
        for group in self.shards.groups() {
            let shard = self.shards.entry(group);
            if shard.due.is_some() && shard.listed_a_hung_one && now > since + shard.interval * 3 / 2 {
                self.beat_by(group, now);
            }
        }
    }

    /// A heartbeat waits in no socket for a replica that is down. For a lease that is running out it is soon sent there again,
    /// so that it comes as soon as that is back. The others may be silent for longer, or only slow, and get no more.
    pub fn disconnected(&mut self, now: Micros, node: NodeId) {
        for group in self.shards.groups() {
            let Shard { unanswered, members, interval, resends, .. } = self.shards.entry(group);
            let Some(Unanswered { beat, nodes, .. }) = unanswered.back_mut() else { continue };
            let is_lost = nodes.extract_if(.., |it| *it == node).count() > 0;
            let is_running_out = |member: &Member| member.is_running_out(beat.reading.heard_at, now, *interval);
            if is_lost && members.values().any(is_running_out) {
                let soon = now + *interval / 20;
                if beat.to_all {
                    resends.push((soon, node));
                    self.due = Some(self.due.map_or(soon, |due| due.min(soon)));
                } else {
                    self.beat_by(group, soon);
                }
            }
        }
    }

    pub fn freeze(&mut self, txn: Txn) {
        self.frozen.extend(self.shards.entry(txn.primary).members.remove_entry(&txn.id));
    }

    pub fn leave(&mut self, txn: Txn) {
        self.frozen.remove(&txn.id);
        self.shards.entry(txn.primary).members.remove(&txn.id);
    }

    pub fn member(&self, primary: GroupId, txn: TxnId) -> Option<Handle> {
        Some(self.shards.get(primary)?.members.get(&txn)?.handle)
    }

    pub fn find(&self, txn: TxnId) -> Option<Handle> {
        self.shards.groups().find_map(|primary| self.member(primary, txn))
    }

    /// The time from which the lease is known to count, if it is being renewed.
    pub fn counts_from(&self, txn: Txn) -> Option<Micros> {
        self.shards.get(txn.primary)?.members.get(&txn.id).map(|member| member.since.max(member.renewed_from))
    }

    /// When the heartbeat was sent that this answers, unless another answer has come first.
    pub fn sent_at(&self, reply: &Reply) -> Option<Micros> {
        let unanswered = &self.shards.get(reply.group)?.unanswered;
        unanswered.iter().find(|it| it.ids.contains(&reply.id)).map(|it| it.beat.sent_at)
    }

    pub fn next_tick(&self) -> Option<Micros> {
        self.due
    }

    /// A heartbeat that no replica has renewed does not wait for its turn to reach one that is new.
    fn follow_map(&mut self, now: Micros, map: &ClusterMap) {
        for group in self.shards.groups() {
            let lacks_one = |it: &Unanswered| map.replicas(group).iter().any(|node| !it.nodes.contains(node));
            if self.shards.entry(group).unanswered.back().is_some_and(|it| it.beat.to_all && lacks_one(it)) {
                self.beat_by(group, now);
            }
        }
    }

    pub fn tick(&mut self, router: &mut Router) {
        let now = router.now;
        if std::mem::replace(&mut self.epoch, router.map.epoch) != router.map.epoch {
            self.follow_map(now, &router.map);
        }
        if self.due.is_none_or(|due| now < due) {
            return;
        }
        // Shards that would soon be due go along. They all end up in step, and share packets.
        let any_due = self.shards.0.iter().any(|shard| shard.due.is_some_and(|due| due <= now));
        for group in self.shards.groups() {
            let shard = self.shards.entry(group);
            shard.resend(router);
            // Most have ended by now.
            if shard.young_due.is_some_and(|due| due <= now) {
                shard.plan_for_the_young();
            }
            let early = if any_due && shard.unanswered.is_empty() { shard.interval / 2 } else { 0 };
            if shard.due.is_some_and(|due| due <= now + early) || shard.young_due.is_some_and(|due| due <= now) {
                self.beat(router, group, None);
            } else if shard.repeat_at.is_some_and(|at| at <= now) {
                let (due, shard) = (shard.due, self.shards.entry(group));
                (shard.silent, shard.own_lane_until) = (false, now + OWN_LANE);
                self.beat(router, group, None);
                // The other replicas get their turn as if this had not been sent.
                self.shards.entry(group).due = self.shards.entry(group).due.min(due);
            }
        }
        self.plan();
    }

    fn plan(&mut self) {
        let times = |shard: &Shard| [shard.due, shard.repeat_at, shard.young_due, shard.resends.first().map(|it| it.0)];
        self.due = self.shards.0.iter().flat_map(times).flatten().min();
    }

    /// `way`: the node through which the leader has just answered.
    fn beat(&mut self, router: &mut Router, group: GroupId, way: Option<NodeId>) {
        self.start_naming(group, router.now);
        let (guests, interval) = self.live_guests(group, router.now);
        let (now, shard) = (router.now, self.shards.entry(group));
        (shard.repeat_at, shard.listed_at) = (None, now);
        shard.plan_for_the_young();
        let Some(interval) = shard.members.values().map(|member| member.interval).chain(interval).min() else {
            shard.unanswered.clear();
            shard.silent = false;
            shard.due = None;
            return;
        };
        (shard.due, shard.interval) = (Some(now + interval), interval);
        let reading = router.reading(group);
        let members = shard.list(now, &self.hangs);
        let beats =
            messages(self.coordinator, reading, &members, guests, |txn| shard.members.get(&txn)?.proof(now, reading));
        if beats.is_empty() {
            shard.unanswered.clear();
            shard.silent = false;
            return;
        }

        // While replicas only note its heartbeats, a lease counts from their last answer.
        let is_running_out = |member: &Member| {
            let starts = [member.since.max(member.renewed_from), reading.heard_at];
            starts.into_iter().any(|from| member.is_running_out(from, now, interval))
        };
        // No replica could have answered in time.
        shard.silent &= router.own_delay() <= interval;
        if shard.silent && shard.members.values().any(is_running_out) {
            self.pressed_until = self.pressed_until.max(now + interval * 3 / 2);
        }
        let nodes = match way.or_else(|| router.heartbeat_way(group)) {
            // The router tries its ways on the lane for work, and so may take seconds to find that this one is cut.
            Some(node) if !shard.silent => [node].into_iter().chain(shard.quickest.filter(|&it| it != node)).collect(),
            _ => {
                router.look_elsewhere(group);
                router.map.replicas(group).to_vec()
            }
        };
        let mut ids: Vec<_> = beats.iter().map(|_| router.next_id()).collect();
        // A follower would take a message with a higher id for a repeat, and drop the one before it.
        ids.reverse();
        let piggybacked = nodes.len() == 1 && beats.len() == 1 && now >= shard.own_lane_until && router.flows(group);
        shard.repeat_at = piggybacked.then_some(now + interval / 2);
        shard.last_calls =
            ids.iter().zip(beats).map(|(&id, it)| Call::new(id, group, Request::Heartbeat(it))).collect();
        shard.resends.clear();
        for &node in &nodes {
            for call in shard.last_calls.iter().cloned() {
                router.stats.heartbeats += 1;
                if piggybacked { router.hold(call) } else { router.send(node, Lane::Pulse, call) }
            }
        }
        shard.silent = true;
        if shard.unanswered.len() == REMEMBERED {
            shard.unanswered.pop_front();
        }
        let beat = Beat {
            sent_at: now,
            reading,
            counts_from: now.min(reading.heard_at + interval),
            stale_after: reading.clock + (interval + interval / 2) / MS,
            clock: reading.clock + (now - reading.heard_at) / MS,
            to_all: nodes.len() > 1,
        };
        shard.unanswered.push_back(Unanswered { beat, nodes, ids, members });
    }

    /// Takes a `Noted` or a `Renewed`, after the router has seen its reading.
    pub fn reply(&mut self, router: &mut Router, from: NodeId, reply: &Reply) {
        let Some(shard) = self.shards.0.get_mut(reply.group as usize) else { return };
        let Some(index) = shard.unanswered.iter().position(|it| it.ids.contains(&reply.id)) else { return };
        let latest = index + 1 == shard.unanswered.len();
        let Unanswered { beat, ref mut ids, ref mut members, .. } = shard.unanswered[index];
        let stale = reply.clock > beat.stale_after;
        if let Response::Renewed { ended } = &reply.response {
            let ended = FxHashSet::from_iter(ended.iter().map(|&(txn, _)| txn));
            members.retain(|(txn, _)| !ended.contains(txn));
            ids.retain(|&id| id != reply.id);
            if !ids.is_empty() {
                return;
            }
            let members = std::mem::take(members);
            shard.unanswered.drain(..=index);
            (shard.silent, shard.repeat_at) = (false, None);
            shard.quickest = beat.to_all.then_some(from);
            shard.note_renewal(beat, members, reply.clock);
            if !stale {
                router.check_map(reply.group);
            }
        } else {
            // A replica that has no reading cannot say when it came. Any part shows that the coordinator was in touch then.
            for &(txn, alive_at) in members.iter().filter(|_| reply.clock != 0) {
                shard.members.get_mut(&txn).into_iter().for_each(|member| member.note(beat, alive_at, reply.clock));
            }
            if !beat.to_all {
                router.search(Target::Leader(reply.group));
            }
        }
        if !stale || !latest {
            return;
        }
        shard.own_lane_until = router.now + OWN_LANE;
        let left = (beat.counts_from + 5 * shard.interval).saturating_sub(router.now);
        let patience = if shard.silent && beat.to_all { (left / 4).min(shard.interval / 2) } else { 0 };
        if patience > 0 {
            self.beat_by(reply.group, router.now + patience);
        } else {
            self.beat(router, reply.group, Some(from));
            self.plan();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Output;
    use std::sync::Arc;

    /// Only node 3 is within reach. It is congested, so its renewals take 0.6 s and the router's checks get no answer.
    #[test]
    fn heartbeats_keep_to_the_follower_that_has_brought_a_renewal_until_the_leader_is_quicker() {
        let nodes = (1..=3).map(|node| (format!("n:{node}"), String::new())).collect();
        let map = Arc::new(ClusterMap::new(1, nodes, 1, 3, 600_000).unwrap());
        let (mut router, mut heartbeats) = (Router::new(map, 1, 1_000 * MS), Heartbeats::new(1));
        let txn = Txn { id: TxnId { coordinator: 1, number: 1 }, primary: 0, lease_ms: 2_000 };
        heartbeats.join(router.now, Handle(1), txn, router.now, None);
        let mut beats = |answering: NodeId, after_ms: u64| {
            let mut sent = BTreeMap::<u64, (u64, Vec<NodeId>)>::new();
            for ms in 0..4_000 {
                router.now += MS;
                heartbeats.tick(&mut router);
                for output in router.outputs.drain(..) {
                    if let Output::Send { node, call: Call { id, request: Request::Heartbeat(_), .. }, .. } = output {
                        sent.entry(id).or_insert((ms, Vec::new())).1.push(node);
                    }
                }
                for (&id, _) in sent.iter().filter(|(_, (at, to))| at + after_ms == ms && to.contains(&answering)) {
                    let (issued, response) = (Issued::default(), Response::Renewed { ended: Vec::new() });
                    let reply = Reply {
                        id,
                        group: 0,
                        term: 1,
                        clock: 0,
                        issued,
                        recoveries: Default::default(),
                        ways: None,
                        response,
                    };
                    heartbeats.reply(&mut router, answering, &reply);
                }
            }
            Vec::from_iter(sent.into_values().map(|(_, to)| to))
        };
        let in_the_cut = beats(3, 600);
        assert!(in_the_cut.len() >= 9 && in_the_cut[1..].iter().all(|to| to.contains(&3)), "{in_the_cut:?}");
        assert_eq!(beats(1, 1)[2..9], [[1]; 7]);
    }

    #[test]
    fn an_unanswered_heartbeat_goes_at_once_to_a_replica_that_a_new_map_lists() {
        let map = |epoch, third| {
            let nodes = (1..=4).map(|node| (format!("n:{node}"), String::new())).collect();
            let mut map = ClusterMap::new(1, nodes, 1, 3, 600_000).unwrap();
            (map.epoch, map.shards[0]) = (epoch, [1, 2, third].into_iter().collect());
            Arc::new(map)
        };
        let (mut router, mut heartbeats) = (Router::new(map(1, 3), 1, 1_000 * MS), Heartbeats::new(1));
        let txn = Txn { id: TxnId { coordinator: 1, number: 1 }, primary: 0, lease_ms: 5_000 };
        heartbeats.join(router.now, Handle(1), txn, router.now, None);
        let mut sent_to = |after_ms: u64, map| {
            (router.now, router.map) = (router.now + after_ms * MS, map);
            heartbeats.tick(&mut router);
            let mut nodes = Vec::from_iter(router.outputs.drain(..).filter_map(|output| match output {
                Output::Send { node, call: Call { request: Request::Heartbeat(_), .. }, .. } => Some(node),
                _ => None,
            }));
            nodes.sort();
            nodes
        };
        sent_to(1_000, map(1, 3));
        assert_eq!(sent_to(1_000, map(1, 3)), [1, 2, 3]);
        assert!(sent_to(1, map(2, 3)).is_empty());
        assert_eq!(sent_to(1, map(3, 4)), [1, 2, 4]);
    }

    #[test]
    fn a_node_takes_the_heartbeats_of_any_number_of_transactions() {
        let map = ClusterMap::new(1, vec![("n:1".into(), String::new())], 1, 1, 600_000).unwrap();
        let (mut router, mut heartbeats) = (Router::new(Arc::new(map), 1, 1_000 * MS), Heartbeats::new(1));
        for number in 0..100_000 {
            let id = TxnId { coordinator: 1, number: u64::MAX - number };
            heartbeats.join(
                router.now,
                Handle(number),
                Txn { id, primary: 0, lease_ms: 5_000 },
                0,
                Some(number * SIGN_MS * MS),
            );
        }
        heartbeats.tick(&mut router);
        let listed = router.outputs.iter().map(|output| {
            let Output::Send { call, .. } = output else { panic!("{output:?}") };
            let mut frame = Vec::new();
            wire::encode(call, &mut frame);
            let (call, _) = frames::decode::<Call>(&frame, frames::Size::CALL).unwrap().unwrap();
            if let Request::Heartbeat(beat) = call.request { beat.listed().count() } else { 0 }
        });
        assert_eq!(listed.sum::<usize>(), 100_000);
    }
}
