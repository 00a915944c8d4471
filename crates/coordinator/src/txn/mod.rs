//! What a coordinator keeps for one transaction: its rows, its open calls and its lease.

mod counters;
mod footprint;
mod identity;
mod implicit_prepares;
mod packed;
mod prelocks;
pub(crate) mod published;
mod read_set;
mod replan;
mod saved;
mod ttls;
mod unheard;
mod unlocked;

use crate::router::{Owner, Target};
use crate::world::World;
use crate::*;
use counters::Counter;
use footprint::Footprint;
pub(crate) use identity::{Identity, hold_until};
use leasehold_proto::limits::*;
use leasehold_proto::*;
use prelocks::Prelocks;
use read_set::ReadSet;
pub(crate) use replan::Closed;
use rustc_hash::FxHashMap;
pub(crate) use saved::{Bounds, beyond_prefixes};
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};
use unheard::Unheard;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    /// The application has seen nothing of an identity.
    Fresh,
    /// The identity is final.
    Established,
    /// A commit or a rollback has been asked for.
    Ending,
    /// It has committed without a verdict, since it had no lock and no write.
    CommittedEmpty,
    /// It has been handed to its record.
    Detached,
}

pub(crate) struct Transaction {
    pub handle: Handle,
    pub options: Options,
    pub phase: Phase,
    pub start_ts: Timestamp,
    pub started_at: Micros,
    /// The start timestamp cannot move.
    pub pinned: bool,
    /// It has a start timestamp only because a token, a prelock or a reservation needs one.
    pub is_snapshot_unused: bool,
    /// Its start timestamp is good for a commit, but may be from before its resume, or from before its work began.
    pub lacks_snapshot: bool,
    pub reads: ReadSet,
    pub footprint: Footprint,
    pub identity: Option<Identity>,
    /// The identity that a slow resume may have won, while that is being renewed.
    unanswered_resume: Option<Box<Txn>>,
    /// The number under which it passed the gate, for its first identity.
    pub admitted_as: Option<TxnId>,
    /// The shard that has refused the running operation, and why.
    pub refusal: Option<(GroupId, Overload)>,
    /// The committed value of each locked row.
    pub held: FxHashMap<Key, Option<Value>>,
    /// Some of those may have been locked without their values.
    pub has_bare_locks: bool,
    /// The size of those values, and of those that a running lock call has got.
    pub locked_bytes: usize,
    /// For what its hold has brought along.
    pub share: Option<crate::memory::Share>,
    pub prelocks: Prelocks,
    pub writes: BTreeMap<Key, Option<Value>>,
    /// In place of those, and just before its commit.
    pub packed: Option<Box<PackedRows>>,
    /// That of its packed rows, even once they are unpacked.
    pub deadline: Option<Timestamp>,
    pub closed_by: Option<Timestamp>,
    pub ttls: BTreeMap<Key, Ttl>,
    write_bytes: usize,
    /// Keys that are written and not held.
    unheld_writes: usize,
    pub counters: BTreeMap<Key, Counter>,
    pub published: published::Rows,
    /// The published keys that it has unlocked.
    pub withdrawn: BTreeSet<Key>,
    pub unheard: Unheard,
    pub met_holder: bool,
    /// In its commit's locks, so that a shard which lacks rows grants them.
    pub says_it_is_blind: bool,
    /// If it is run for somebody else: that one's last sign of life.
    alive_at: Option<Micros>,
    /// The rollback that a heartbeat's reply has told of.
    pub lost: Option<Verdict>,
    /// The identity that it had before it started again. A shard may not have heard of that rollback yet.
    pub discarded: Option<TxnId>,
    /// Its commit has been reported as unknown.
    pub unknown: bool,
    /// The running operation's open calls.
    calls: SmallVec<[u64; 4]>,
    pub frozen: bool,
    pub stop_at: Option<Step>,
}

fn size(key: &Key, value: &Option<Value>) -> usize {
    key.len() + value.as_ref().map_or(0, Value::len)
}

impl Transaction {
    pub fn new(handle: Handle, mut options: Options, now: Micros) -> Transaction {
        // Other shards start to watch the primary after a lease, so that must not be long after the hold has ended.
        let max_hold_ms = options.max_hold_ms.and_then(|ms| ms.try_into().ok()).unwrap_or(u32::MAX);
        options.lease_ms = options.lease_ms.min(max_hold_ms.max(MIN_LEASE_MS));
        let is_snapshot = options.pinned && options.start_ts != Timestamp::NONE;
        Transaction {
            handle,
            phase: Phase::Fresh,
            start_ts: options.start_ts,
            started_at: now,
            pinned: options.pinned,
            is_snapshot_unused: false,
            lacks_snapshot: false,
            reads: ReadSet::default(),
            footprint: if is_snapshot { Footprint::unkept() } else { Footprint::default() },
            options,
            identity: None,
            unanswered_resume: None,
            admitted_as: None,
            refusal: None,
            held: FxHashMap::default(),
            has_bare_locks: false,
            locked_bytes: 0,
            share: None,
            prelocks: Prelocks::default(),
            writes: BTreeMap::new(),
            packed: None,
            deadline: None,
            closed_by: None,
            ttls: BTreeMap::new(),
            write_bytes: 0,
            unheld_writes: 0,
            counters: BTreeMap::new(),
            published: BTreeMap::new(),
            withdrawn: BTreeSet::new(),
            unheard: Unheard::default(),
            met_holder: false,
            says_it_is_blind: false,
            alive_at: None,
            lost: None,
            discarded: None,
            unknown: false,
            calls: SmallVec::new(),
            frozen: false,
            stop_at: None,
        }
    }

    pub fn write(&mut self, key: Key, value: Option<Value>) -> Result<(), Error> {
        self.options.permissions().write([&key])?;
        self.check_usable()?;
        self.add_write(key, value)
    }

    fn add_write(&mut self, key: Key, value: Option<Value>) -> Result<(), Error> {
        check_key(&key)?;
        within("a value", value.as_ref().map_or(0, Value::len), MAX_VALUE_BYTES)?;
        let replaced = self.writes.get(&key).map(|old| size(&key, old));
        within("a transaction", self.write_bytes - replaced.unwrap_or(0) + size(&key, &value), MAX_WRITE_BYTES)?;
        if replaced.is_none() && !self.held.contains_key(&key) {
            self.has_room_for(1)?;
        }
        self.counters.get_mut(&key).into_iter().for_each(|counter| counter.delta = None);
        self.set_write(key, Some(value));
        Ok(())
    }

    /// `None` leaves the row unwritten.
    fn set_write(&mut self, key: Key, write: Option<Option<Value>>) {
        let is_unheld = usize::from(!self.held.contains_key(&key));
        let replaced = match write {
            Some(value) => {
                self.write_bytes += size(&key, &value);
                self.unheld_writes += is_unheld;
                self.writes.insert(key.clone(), value)
            }
            None => self.writes.remove(&key),
        };
        if let Some(value) = replaced {
            self.write_bytes -= size(&key, &value);
            self.unheld_writes -= is_unheld;
        }
    }

    /// The keys that the commit will change.
    pub fn written(&self) -> impl Iterator<Item = &Key> {
        self.writes.keys().chain(self.deltas().map(|(key, _)| key))
    }

    pub fn check_usable(&self) -> Result<(), Error> {
        if matches!(self.phase, Phase::Ending | Phase::CommittedEmpty | Phase::Detached) {
            return Err(Error::Invalid("the transaction has ended".into()));
        }
        Ok(())
    }

    /// Takes no more reads, locks or writes. Returns whether it did until now.
    pub fn start_ending(&mut self) -> bool {
        let usable = self.check_usable().is_ok();
        if usable {
            self.phase = Phase::Ending;
        }
        usable
    }

    /// Checks that it may lock or write this many more keys.
    pub fn has_room_for(&self, keys: usize) -> Result<(), Error> {
        if self.held.len() + self.unheld_writes + keys > MAX_LOCKS {
            return Err(Error::Invalid(format!("a transaction may lock or write at most {MAX_LOCKS} keys")));
        }
        Ok(())
    }

    pub fn set_locked_bytes(&mut self, world: &mut World, bytes: usize) {
        world.config.memory.locked_values.remove(std::mem::replace(&mut self.locked_bytes, bytes));
        world.config.memory.locked_values.add(bytes);
    }

    /// Between operations. The application may keep an ended transaction for long, and it reads nothing more.
    pub fn shrink_if_ended(&mut self, world: &mut World) {
        if self.check_usable().is_err() || self.verdict().is_some() {
            self.held.values_mut().for_each(|value| *value = None);
            self.set_locked_bytes(world, 0);
            self.edit_footprint(world, |footprint| *footprint = Footprint::unkept());
            self.pin(world);
        }
    }

    pub fn hold(&mut self, key: Key, value: Option<Value>) {
        self.prelocks.remove(&key);
        let written = self.writes.contains_key(&key);
        let counter = self.delta(&key).map(|_| key.clone());
        let withdrawn = self.withdrawn.get(&key).cloned();
        if self.held.insert(key, value).is_none() && written {
            self.unheld_writes -= 1;
        }
        counter.iter().for_each(|key| self.settle_delta(key));
        withdrawn.into_iter().for_each(|key| self.delete_withdrawn(key));
    }

    /// What the transaction sees at `key` without asking a shard.
    pub fn known(&self, key: &Key) -> Option<Option<Value>> {
        let own = self.writes.get(key).or_else(|| self.held.get(key)).or(self.withdrawn.get(key).map(|_| &None));
        own.map(|value| self.with_delta(key, value.clone()))
    }

    /// Whether its snapshot needs a pin by `at`. A timestamp can be old already when it is given.
    pub fn is_old(&self, world: &World, at: Micros) -> bool {
        let age = (at - self.started_at).max(world.router.age_of(self.start_ts) + (at - world.now()));
        self.start_ts != Timestamp::NONE && age >= world.pin_age()
    }

    pub fn set_start_ts(&mut self, world: &World, at: Timestamp) {
        if self.start_ts == Timestamp::NONE {
            self.started_at = world.now();
        }
        self.start_ts = self.start_ts.max(at);
    }

    /// Makes a call for the running operation.
    pub fn call(&mut self, world: &mut World, target: Target, request: Request) -> u64 {
        self.call_under(world.router.map.layout, world, target, request)
    }

    pub fn call_under(&mut self, layout: Layout, world: &mut World, target: Target, request: Request) -> u64 {
        let id = world.router.open_under(layout, Owner::Txn(self.handle), target, request);
        self.calls.push(id);
        id
    }

    pub fn has_calls(&self) -> bool {
        !self.calls.is_empty()
    }

    pub fn close_call(&mut self, world: &mut World, id: u64) {
        world.router.close(id);
        self.calls.retain(|open| *open != id);
    }

    pub fn close_calls(&mut self, world: &mut World) {
        self.calls.drain(..).for_each(|id| world.router.close(id));
    }

    pub fn vouch(&mut self, world: &mut World, alive_at: Micros) {
        let alive_at = *self.alive_at.insert(self.alive_at.unwrap_or(0).max(alive_at));
        if let Some(&txn) = self.identity.as_ref().map(|it| &it.txn).or(self.unanswered_resume.as_deref()) {
            world.heartbeats.vouch(world.router.now, txn, alive_at);
        }
    }

    pub fn freeze(&mut self, world: &mut World) {
        self.frozen = true;
        world.router.frozen.insert(self.handle);
        self.let_go_unanswered(world);
        let Some(identity) = &mut self.identity else { return };
        identity.since = world.heartbeats.counts_from(identity.txn).unwrap_or(identity.since);
        world.heartbeats.freeze(identity.txn);
    }

    pub fn thaw(&mut self, world: &mut World) {
        world.router.frozen.remove(&self.handle);
        if let (true, Some(identity @ Identity { verdict: None, .. })) = (self.frozen, &self.identity) {
            world.heartbeats.join(world.router.now, self.handle, identity.txn, identity.since, self.alive_at);
        }
        self.frozen = false;
    }

    /// Freezes the transaction if a test asked for that at this step.
    pub fn stops_at(&mut self, world: &mut World, step: Step) -> bool {
        if self.stop_at.take_if(|stop| *stop == step).is_some() {
            self.freeze(world);
            world.router.outputs.push_back(Output::Stopped { handle: self.handle, step });
        }
        self.frozen
    }

    pub fn lease(&self, world: &World, now: Micros) -> Lease {
        let Some(identity) = &self.identity else {
            return if self.phase == Phase::Detached { Lease::Lost } else { Lease::None };
        };
        match identity.verdict {
            _ if self.phase == Phase::Fresh => Lease::None,
            Some(Verdict::Committed(_)) => Lease::None,
            Some(Verdict::RolledBack { .. }) => Lease::Lost,
            None if self.lost.is_some() => Lease::Lost,
            None if now < self.lease_end(world) => Lease::Held,
            None => Lease::InDoubt,
        }
    }
}
