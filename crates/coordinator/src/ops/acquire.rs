//! A lock call, from choosing the primary to handing over the values.
//!
//! Invariant: the application sees a grant only with a start timestamp at which all that it has read is the
//! committed state. Either the primary has confirmed that timestamp, which it does only for an undecided
//! transaction, whose rows were still its own then. Or, in a first call, each shard has covered it by itself.
//!
//! If that timestamp is later than the one of earlier plain reads, those are refreshed. If one differs there, it may
//! have changed back since, so the call tries the present too. If that fails, the call starts again as a pinned one, so that the
//! shards refuse or skip exactly the keys with newer commits. The next call tries anew.
//!
//! A call is all or nothing. A failed first call takes its identity with it, and a later one gives
//! back each key that it asked for. Values are counted as they arrive, so a call for too many bytes fails
//! before they are all in memory.

use super::first::First;
use super::in_order::InOrder;
use super::read::{Read, Reading};
use super::recall::Recall;
use super::refresh::Refresh;
use super::skip::Skip;
use super::{Advance, Progress, admit, ended, pending};
use crate::replan::Splits;
use crate::router::Target;
use crate::txn::{Closed, Phase, Transaction};
use crate::world::World;
use crate::*;
use leasehold_proto::limits::*;
use leasehold_proto::*;
use std::collections::BTreeSet;

/// A call that holds keys which it will probably give back waits no longer for the oracle.
const ORACLE_PATIENCE: Micros = 250 * MS;

/// Of a call's keys, so many are compared with what was read. That is slow after a long scan.
const MOST_COMPARED: usize = 8;

/// Where one call leaves the start timestamp.
#[derive(Clone, Copy)]
pub(super) struct StartTs {
    /// The start timestamp, raised to the last commit that held a key granted so far.
    raised: Timestamp,
    /// The highest that the primary has confirmed.
    confirmed: Option<Timestamp>,
    /// For a transaction that has no start timestamp yet: the lowest that a granting shard took from the oracle.
    fresh: Option<Timestamp>,
    /// For the same: every granted row is known not to change up to this. `None` for any other.
    covered: Option<Timestamp>,
    pub pinned: bool,
    /// The call takes prelocks.
    prelock: Option<Strength>,
    /// It has been raised to the present, after a refresh that failed.
    is_present: bool,
}

impl StartTs {
    fn of(txn: &Transaction, pinned: bool) -> StartTs {
        let opened = txn.identity.as_ref().is_some_and(|identity| identity.opened);
        let covered = (txn.start_ts == Timestamp::NONE).then_some(Timestamp(u64::MAX));
        StartTs {
            raised: txn.start_ts,
            confirmed: opened.then_some(txn.start_ts),
            fresh: None,
            covered,
            pinned,
            prelock: None,
            is_present: false,
        }
    }

    fn granted(&mut self, granted: &Granted, from_primary: bool) {
        self.raised = self.raised.max(granted.start_ts);
        if from_primary {
            self.confirmed = self.confirmed.max(Some(granted.start_ts));
        }
        let Some(covered) = &mut self.covered else { return };
        let through = granted.start_ts.max(granted.fresh);
        *covered = through.min(*covered);
        if from_primary || granted.fresh != Timestamp::NONE {
            self.fresh = Some(self.fresh.map_or(through, |fresh| fresh.min(through)));
        }
    }

    fn start_ts(&self) -> Timestamp {
        self.raised.max(self.fresh.unwrap_or_default())
    }

    /// Whether the rows are the committed state at the start timestamp, even if their locks have been lost since.
    fn is_settled(&self) -> bool {
        self.confirmed.is_some() && self.confirmed.max(self.covered) >= Some(self.start_ts())
    }

    /// The next lock request to `shard`. Until the primary has taken a timestamp, it is asked for one.
    pub fn request(&self, txn: &mut Transaction, shard: GroupId) -> Lock {
        let is_unknown = self.confirmed.is_none() && txn.start_ts == Timestamp::NONE;
        txn.lock_request(shard, if is_unknown { Timestamp::NONE } else { self.start_ts() }, self.pinned)
    }
}

enum Plan {
    InOrder(InOrder),
    Skip(Skip),
    First(Box<First>),
}

enum Stage {
    Taking,
    Confirming,
    Refreshing(Box<Refresh>),
    /// Asking for the present timestamp, until then.
    Dating(Micros),
    /// Reading absent rows as they were when the hold may have read them.
    Recalling(Box<Recall>),
    /// Reading the values that did not fit in the grants.
    Fetching(Read),
}

pub(crate) struct Acquire {
    plan: Plan,
    stage: Stage,
    start: StartTs,
    reading: Reading,
    /// The identity may be replaced.
    first: bool,
    /// It has been, after a rollback.
    has_started_over: bool,
    /// It takes its next identity only once it has passed its primary's gate again.
    awaits_turn: bool,
    /// The primary to choose if there are no keys. Without one, such a call does nothing.
    opens: Option<GroupId>,
    wants_values: bool,
    /// The size of the values that the transaction held before.
    held_bytes: usize,
    began: Micros,
}

impl Acquire {
    fn new(txn: &Transaction, world: &World, plan: Plan, pinned: bool) -> Acquire {
        Acquire {
            plan,
            stage: Stage::Taking,
            start: StartTs::of(txn, pinned),
            reading: Reading::new(world, Timestamp::NONE),
            first: txn.identity.is_none(),
            has_started_over: false,
            awaits_turn: false,
            opens: None,
            wants_values: true,
            held_bytes: txn.locked_bytes,
            began: world.now(),
        }
    }

    pub fn lock(txn: &Transaction, world: &World, keys: Vec<(Key, Expect)>, wait: Micros) -> Result<Acquire, Error> {
        check(&keys)?;
        let mut wanted: Vec<(Key, Expect)> = Vec::with_capacity(keys.len());
        for (key, expect) in keys {
            match txn.expect_committed(&key, expect) {
                None => return Err(Error::Unexpected { key }),
                Some(_) if txn.held.contains_key(&key) => {}
                Some(expect) => wanted.push((key, expect)),
            }
        }
        wanted.sort_by(|a, b| (&a.0, a.1 == Expect::Any).cmp(&(&b.0, b.1 == Expect::Any)));
        wanted.dedup_by(|next, kept| next.0 == kept.0 && (next.1 == kept.1 || next.1 == Expect::Any));
        if let Some(pair) = wanted.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return Err(Error::Invalid(format!("\"{}\" is expected to have two values", pair[0].0.escape_ascii())));
        }
        txn.has_room_for(wanted.iter().filter(|(key, _)| !txn.writes.contains_key(key)).count())?;
        expect_as_read(txn, world, &mut wanted);
        let plan = InOrder::new(world, wanted, wait, txn.holds_any());
        Ok(Acquire::new(txn, world, Plan::InOrder(plan), txn.pinned))
    }

    pub fn prelock(
        txn: &mut Transaction,
        world: &World,
        keys: Vec<Key>,
        strength: Strength,
        wait: Micros,
    ) -> Result<Acquire, Error> {
        keys.iter().try_for_each(check_key)?;
        txn.lacks_snapshot |= txn.start_ts == Timestamp::NONE;
        // A snapshot that has been chosen would conflict anyway. And the work is not to lose a part of its `max_hold`.
        let is_useful = txn.lacks_snapshot && (strength == Strength::Firm || txn.options.max_hold_ms.is_none());
        let keys = BTreeSet::from_iter(keys.into_iter().filter(|_| is_useful));
        txn.prelocks.asked.extend(keys.iter().cloned());
        let expect = match strength {
            Strength::Weak => Expect::Weak(format::New(())),
            Strength::Firm => Expect::Any,
        };
        let keys = keys.into_iter().map(|key| (key, expect.clone())).collect();
        let plan = InOrder::new(world, keys, wait, txn.holds_any());
        let start = StartTs { prelock: Some(strength), ..StartTs::of(txn, false) };
        Ok(Acquire { start, wants_values: false, ..Acquire::new(txn, world, Plan::InOrder(plan), false) })
    }

    /// Reserves what taking `amount` needs.
    pub fn reserve(txn: &Transaction, world: &World, key: &Key, amount: i64, wait: Micros) -> Result<Acquire, Error> {
        let share = txn.to_reserve(key, amount)?.map(|share| (key.clone(), share));
        let plan = InOrder::new(world, share.into_iter().collect(), wait, txn.holds_any());
        Ok(Acquire::new(txn, world, Plan::InOrder(plan), txn.pinned))
    }

    /// Locks written keys, in key order, for a detach or for a commit that met a holder.
    pub fn for_commit(txn: &Transaction, world: &World, keys: Vec<Key>, wait: Micros, pinned: bool) -> Acquire {
        Acquire::for_writes(txn, world, keys, wait, pinned, |_| false)
    }

    /// The same, with some keys that are to have no row. The guard of a blind write comes first.
    pub fn for_writes(
        txn: &Transaction,
        world: &World,
        mut keys: Vec<Key>,
        wait: Micros,
        pinned: bool,
        is_absent: impl Fn(&Key) -> bool,
    ) -> Acquire {
        keys.sort();
        // A commit may have prewritten the delta already.
        let share = |delta| if txn.phase == Phase::Ending { Expect::Share(0) } else { Expect::Adding(delta) };
        let expect = |key: &Key| match txn.delta(key).map_or_else(|| txn.guard(key), share) {
            Expect::Any if is_absent(key) => Expect::Absent,
            expect => expect,
        };
        let keys = keys.iter().map(|key| (key.clone(), expect(key))).collect();
        // A commit that has prewritten anything holds rows too, or it would have locked all its keys first.
        let plan = InOrder::new(world, keys, wait, txn.holds_any());
        Acquire { wants_values: false, ..Acquire::new(txn, world, Plan::InOrder(plan), pinned) }
    }

    pub fn skip(txn: &Transaction, world: &World, keys: Vec<(Key, Expect)>, limit: usize) -> Result<Acquire, Error> {
        check(&keys)?;
        txn.has_room_for(limit.min(keys.len()))?;
        Ok(Acquire::new(txn, world, Plan::Skip(Skip::new(txn, world, keys, limit)), txn.pinned))
    }

    pub fn first(txn: &Transaction, world: &World, offers: Offers) -> Result<Acquire, Error> {
        check(&offers.wanted)?;
        Ok(Acquire::new(txn, world, Plan::First(First::new(txn, world, offers)?.into()), txn.pinned))
    }

    /// Which of its groups has been taken.
    pub fn group(&self) -> Option<usize> {
        if let Plan::First(plan) = &self.plan { plan.index() } else { None }
    }

    /// Only opens the record.
    pub fn open(txn: &Transaction, world: &World) -> Acquire {
        let shards = u64::from(world.router.map.layout);
        let spread = (world.config.id.wrapping_add(txn.handle.0) % shards) as GroupId;
        let opens = Some(txn.written().next().map_or(spread, |key| world.shard_of(key)));
        let plan = InOrder::new(world, Vec::new(), 0, false);
        Acquire { opens, ..Acquire::new(txn, world, Plan::InOrder(plan), txn.pinned) }
    }

    /// Where the grants so far would move the start timestamp. The call may still wait long.
    pub fn next_start_ts(&self) -> Option<Timestamp> {
        Some(self.start.start_ts()).filter(|&at| at != Timestamp::NONE)
    }

    pub fn is_first(&self) -> bool {
        self.first
    }

    /// Somebody waits for what it was granted on `shard`.
    pub fn wanted(&mut self, world: &mut World, shard: GroupId) {
        if let Plan::InOrder(plan) = &mut self.plan {
            plan.wanted(world, shard);
        }
    }

    /// A row on `shard` of which it expects something may have changed.
    pub fn written(&mut self, shard: GroupId) {
        if let Plan::InOrder(plan) = &mut self.plan {
            plan.written(shard);
        }
    }

    pub fn reply(&mut self, txn: &mut Transaction, world: &mut World, reply: Reply) {
        if let Stage::Fetching(read) = &mut self.stage {
            read.reply(txn, world, reply);
            return self.count_values(txn, world);
        }
        if let Stage::Refreshing(refresh) = &mut self.stage {
            return refresh.reply(txn, world, reply);
        }
        if let Stage::Recalling(recall) = &mut self.stage {
            return recall.reply(txn, world, reply);
        }
        if let Stage::Dating(_) = self.stage {
            self.stage = match reply.response {
                Response::Timestamp(at) => {
                    (self.start.raised, self.start.is_present) = (self.start.raised.max(at), true);
                    Stage::Taking
                }
                _ => Stage::Dating(0),
            };
            return;
        }
        if let Plan::InOrder(plan) = &mut self.plan
            && let Some(result) = plan.listened(&reply)
        {
            self.reading.failure = self.reading.failure.take().or(result.err());
            return;
        }
        if self.first && txn.identity.as_ref().is_some_and(|identity| identity.is_cut_short_by(&reply, world.now())) {
            self.reading.failure.get_or_insert(Error::RolledBack(AbortReason::Expired));
        }
        let from_primary = txn.identity.as_ref().is_some_and(|identity| identity.txn.primary == reply.group);
        // Other shards repeat their answers at each start over, which is no progress until the primary has a record.
        let is_opened = from_primary || txn.identity.as_ref().is_some_and(|identity| identity.opened);
        let give_up_at = if is_opened || !self.has_started_over { world.give_up_at() } else { self.reading.give_up_at };
        match (reply.response, &mut self.plan) {
            (Response::Leader { .. }, _) => {}
            (Response::Granted(mut granted), plan) => {
                if !self.wants_values {
                    let present = granted.rows.iter_mut().filter(|row| row.value != Found::Absent);
                    present.for_each(|row| row.value = Found::Omitted);
                }
                self.reading.give_up_at = give_up_at;
                self.start.granted(&granted, from_primary);
                txn.met_holder |= granted.waited;
                match (&self.stage, plan) {
                    (Stage::Taking, Plan::InOrder(plan)) => plan.granted(world, reply.group, granted),
                    (Stage::Taking, Plan::Skip(plan)) => txn.met_holder |= plan.granted(reply.group, granted),
                    (Stage::Taking, Plan::First(plan)) => txn.met_holder |= plan.granted(reply.group, granted),
                    _ => self.stage = Stage::Taking,
                }
                self.count_values(txn, world);
                txn.stops_at(world, Step::Granted);
            }
            (Response::Free(free), Plan::Skip(plan)) => {
                self.reading.give_up_at = give_up_at;
                plan.peeked(reply.group, &free);
            }
            (Response::Free(free), Plan::First(plan)) => {
                self.reading.give_up_at = give_up_at;
                plan.peeked(reply.group, &free);
            }
            (Response::Queued { behind, holder, .. }, Plan::InOrder(plan)) => {
                txn.met_holder = true;
                if let Some((key, holder)) = plan.queued(world, reply.group, behind as usize).zip(holder) {
                    let line = InLine { key, holder: *holder, elapsed: world.now().saturating_sub(self.began) };
                    world.router.outputs.push_back(Output::InLine(txn.handle, line.into()));
                }
            }
            (Response::Blocked { key, holder }, Plan::InOrder(plan)) => {
                txn.met_holder = true;
                self.reading.give_up_at = give_up_at;
                self.reading.failure =
                    self.reading.failure.take().or(plan.missed(txn, world, reply.group, key, holder).err());
            }
            (Response::Deadlock, Plan::InOrder(plan)) => match plan.start_again_without_prelocks(txn, world) {
                true => self.reading.give_up_at = give_up_at,
                false => self.reading.other(txn, world, Response::Deadlock),
            },
            (response, _) => self.reading.other(txn, world, response),
        }
    }

    fn count_values(&mut self, txn: &mut Transaction, world: &mut World) {
        let granted = match &self.plan {
            Plan::InOrder(plan) => plan.bytes(),
            Plan::Skip(plan) => plan.bytes,
            Plan::First(plan) => plan.bytes,
        };
        let bytes = granted + if let Stage::Fetching(read) = &self.stage { read.bytes } else { 0 };
        txn.set_locked_bytes(world, self.held_bytes + bytes);
        let too_large = within("a set of locked rows", txn.locked_bytes, MAX_LOCKED_BYTES).err();
        let fits = bytes == 0 || world.config.memory.fits_locked_values(txn.locked_bytes);
        let crowded = (!fits).then_some(Overload::ClientMemory.into());
        self.reading.failure = self.reading.failure.take().or(too_large).or(crowded);
    }

    pub fn advance(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<()> {
        match txn.verdict().map(ended).or(self.reading.failure.take()) {
            // It has waited for too long to begin a lease, and would do so again.
            Some(Error::RolledBack(AbortReason::NeverOpened)) if self.first && admit::is_crowded_out(txn, world) => {
                self.awaits_turn = true;
                self.start_over(txn, world);
            }
            Some(error @ Error::RolledBack(_)) if self.first && !error.is_deliberate() => self.start_over(txn, world),
            Some(error) => {
                if let (&Error::RolledBack(reason), false) = (&error, txn.commit_sent()) {
                    txn.abort(world);
                    txn.identity().verdict = Some(Verdict::RolledBack { reason, floor: txn.start_ts });
                }
                return Err(error);
            }
            None => {}
        }
        if txn.identity.is_none() {
            let primary = match &self.plan {
                Plan::InOrder(plan) => plan.primary(world),
                Plan::Skip(plan) => plan.primary(),
                Plan::First(plan) => plan.primary(world),
            };
            let Some(primary) = primary.or(self.opens) else { return Ok(Progress::Done(())) };
            self.awaits_turn = self.awaits_turn && admit::holds_back_again(txn, world, primary)?;
            if self.awaits_turn {
                return pending(world, self.reading.give_up_at);
            }
            // The new lease would count from now, though the application has been hung since before the last one ended.
            if self.has_started_over && world.heartbeats.hangs.since(world.now(), txn.handle).is_some() {
                pending::<()>(world, self.reading.give_up_at)?;
                return Ok(Progress::Until(world.now() + crate::hangs::LOOK_AGAIN));
            }
            // A timestamp that cannot move must be known to every shard. And a request may have gone stale while its shard
            // was fetching one, which the next would too.
            let brings_start_ts = self.start.pinned || self.has_started_over;
            let has_start_ts = !brings_start_ts || self.reading.at(txn, world, usize::MAX).is_some();
            if !has_start_ts || !txn.identify_with_lease(world, primary) {
                return pending(world, self.reading.give_up_at);
            }
            self.start = StartTs { prelock: self.start.prelock, ..StartTs::of(txn, self.start.pinned) };
        }
        if let Stage::Taking = self.stage {
            let give_up_at = self.reading.give_up_at;
            let taking = match &mut self.plan {
                Plan::InOrder(plan) => plan.advance(txn, world, &self.start, give_up_at)?,
                Plan::Skip(plan) => plan.advance(txn, world, &self.start, give_up_at)?,
                Plan::First(plan) => plan.advance(txn, world, &self.start, give_up_at)?,
            };
            if let Progress::Until(at) = taking {
                return Ok(Progress::Until(at));
            }
            if let Plan::First(_) = self.plan {
                // It may have given a part of a group back since its last grant.
                self.count_values(txn, world);
            }
            self.settle_start_ts(txn, world);
        }
        if let Stage::Refreshing(refresh) = &mut self.stage {
            match refresh.advance(txn, world)? {
                Progress::Until(at) => return Ok(Progress::Until(at)),
                Progress::Done(true) => {
                    world.router.stats.refreshes += 1;
                    self.recall(txn, world);
                }
                Progress::Done(false) if self.may_pass_at_present(txn) => {
                    txn.close_calls(world);
                    txn.call(world, Target::AnyNode, Request::Timestamp);
                    self.stage = Stage::Dating(world.now() + ORACLE_PATIENCE);
                }
                Progress::Done(false) => return self.start_again_pinned(txn, world),
            }
        }
        if let Stage::Dating(until) = self.stage {
            return if world.now() < until { Ok(Progress::Until(until)) } else { self.start_again_pinned(txn, world) };
        }
        if let Stage::Recalling(recall) = &mut self.stage {
            match recall.advance(txn, world)? {
                Progress::Until(at) => return Ok(Progress::Until(at)),
                Progress::Done(()) => self.fetch(world),
            }
        }
        let Stage::Fetching(read) = &mut self.stage else { return pending(world, self.reading.give_up_at) };
        Ok(read.advance(txn, world)?.map(|fetched| self.hand_over(txn, world, fetched)))
    }

    pub fn replan(&mut self, txn: &mut Transaction, world: &mut World, splits: &Splits, closed: Closed) {
        match &mut self.plan {
            Plan::InOrder(plan) => plan.replan(world, splits, closed.place),
            Plan::Skip(plan) => plan.replan(world),
            Plan::First(plan) => plan.replan(world),
        }
        match &mut self.stage {
            Stage::Refreshing(refresh) => return refresh.replan(world, splits),
            Stage::Recalling(recall) => return recall.replan(world, splits),
            Stage::Fetching(read) => return read.replan(world, splits),
            Stage::Taking if closed.any && txn.verdict().is_none() => self.reading.give_up_at = world.give_up_at(),
            Stage::Taking | Stage::Confirming | Stage::Dating(_) => return,
        }
        // A shard that chooses among keys may have granted any of them.
        let chooses = !matches!(self.plan, Plan::InOrder(_));
        let identity = txn.identity();
        if self.first && !identity.opened && (chooses || splits.divide(identity.txn.primary)) {
            // Only one request may open a record.
            txn.discard_identity(world);
        } else if chooses {
            txn.close_calls(world);
            self.give_back(txn, world);
        } else {
            return;
        }
        self.forget_grants(world);
        self.count_values(txn, world);
    }

    fn start_over(&mut self, txn: &mut Transaction, world: &mut World) {
        self.has_started_over = true;
        txn.discard_identity(world);
        self.forget_grants(world);
    }

    /// After a refresh that has failed. Only a call that gets rows moves so far, and those cannot change back while it has them.
    fn may_pass_at_present(&self, txn: &Transaction) -> bool {
        let differs = |(key, found): (&Key, &Found)| match (txn.reads.value_of(key), found) {
            (Some(read), Found::Value(value)) => read != Some(value),
            (Some(read), found) => read.is_some() != (*found == Found::Omitted),
            (None, _) => false,
        };
        !self.start.is_present && self.granted().next().is_some() && !self.granted().take(MOST_COMPARED).any(differs)
    }

    fn start_again_pinned(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<()> {
        txn.close_calls(world);
        self.give_back(txn, world);
        self.forget_grants(world);
        (self.start, self.reading.give_up_at) = (StartTs::of(txn, true), world.give_up_at());
        self.advance(txn, world)
    }

    fn forget_grants(&mut self, world: &World) {
        (self.stage, self.reading.failure) = (Stage::Taking, None);
        match &mut self.plan {
            Plan::InOrder(plan) => {
                if plan.reset() {
                    self.reading.give_up_at = world.give_up_at();
                }
            }
            Plan::Skip(plan) => plan.reset(),
            Plan::First(plan) => plan.reset(),
        }
    }

    /// Once all keys are granted: confirms the start timestamp, and then refreshes the reads that it leaves behind.
    fn settle_start_ts(&mut self, txn: &mut Transaction, world: &mut World) {
        let (primary, start_ts) = (txn.identity().txn.primary, self.start.start_ts());
        if !self.start.is_settled() {
            if !txn.is_releasing(primary) {
                let request = self.start.request(txn, primary);
                txn.call_shard(world, primary, Request::Lock(request));
                self.stage = Stage::Confirming;
            }
        } else if start_ts > txn.start_ts && !txn.reads.is_empty() {
            self.stage = Stage::Refreshing(Box::new(Refresh::new(txn, world, start_ts)));
        } else {
            self.recall(txn, world);
        }
    }

    fn recall(&mut self, txn: &Transaction, world: &World) {
        let absent = self.granted().filter(|(_, found)| **found == Found::Absent).map(|(key, _)| key);
        match Recall::new(txn, world, absent) {
            Some(recall) => self.stage = Stage::Recalling(recall.into()),
            None => self.fetch(world),
        }
    }

    fn fetch(&mut self, world: &World) {
        let omitted = self.granted().filter(|(_, found)| self.wants_values && **found == Found::Omitted);
        let omitted = omitted.map(|(key, _)| key.clone()).collect();
        self.stage = Stage::Fetching(Read::committed(world, omitted, self.start.start_ts()));
    }

    /// The keys taken, with their committed values. Those of a `skip_locked` are in the order offered.
    pub fn granted(&self) -> impl Iterator<Item = (&Key, &Found)> {
        let (in_order, chosen): (_, Option<Box<dyn Iterator<Item = _>>>) = match &self.plan {
            Plan::InOrder(plan) => (Some(plan.rows()), None),
            Plan::Skip(plan) => (None, Some(Box::new(plan.rows()))),
            Plan::First(plan) => (None, Some(Box::new(plan.rows()))),
        };
        in_order.into_iter().flatten().chain(chosen.into_iter().flatten())
    }

    fn hand_over(&self, txn: &mut Transaction, world: &World, fetched: Vec<Option<Value>>) {
        let mut fetched = fetched.into_iter();
        for (key, found) in self.granted() {
            if let Some(strength) = self.start.prelock {
                txn.prelocks.insert(key.clone(), strength);
                continue;
            }
            let value = match found {
                Found::Absent => None,
                Found::Value(value) => Some(value.clone()),
                Found::Omitted => fetched.next().flatten(),
            };
            if self.wants_values {
                txn.note_before(key);
            }
            txn.has_bare_locks |= !self.wants_values;
            txn.hold(key.clone(), value);
        }
        txn.set_start_ts(world, self.start.start_ts());
        if txn.phase == Phase::Fresh {
            txn.phase = Phase::Established;
        }
    }

    pub fn undo(mut self, txn: &mut Transaction, world: &mut World) {
        txn.set_locked_bytes(world, self.held_bytes);
        if self.first && !txn.verdict().is_some_and(|verdict| ended(verdict).is_deliberate()) {
            txn.discard_identity(world);
        } else if txn.verdict().is_none() {
            self.give_back(txn, world);
        }
    }

    fn give_back(&mut self, txn: &mut Transaction, world: &mut World) {
        match &mut self.plan {
            Plan::InOrder(plan) => plan.undo(txn, world),
            Plan::Skip(plan) => plan.undo(txn, world),
            Plan::First(plan) => plan.undo(txn, world),
        }
    }
}

/// A row that differs from what was read would fail the refresh. Its shard can say that sooner, so those who have lost a hot row
/// leave its line together. A few keys do for that.
fn expect_as_read(txn: &Transaction, world: &World, keys: &mut [(Key, Expect)]) {
    if !txn.reads.is_empty() && world.router.map.has(9) {
        for (key, expect) in keys.iter_mut().filter(|(_, expect)| *expect == Expect::Any).take(MOST_COMPARED) {
            *expect = txn.reads.value_of(key).map_or(Expect::Any, Expect::as_read);
        }
    }
}

fn check(keys: &[(Key, Expect)]) -> Result<(), Error> {
    keys.iter().try_for_each(|(key, _)| check_key(key))?;
    keys.iter().try_for_each(|(_, expect)| match expect {
        Expect::Equals(value) => within("a value", value.len(), MAX_VALUE_BYTES),
        Expect::Any | Expect::Absent => Ok(()),
        _ => Err(Error::Invalid("a row can be expected to be absent, or to have a value".into())),
    })
}
