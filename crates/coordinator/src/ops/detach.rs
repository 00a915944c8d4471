//! Hands a transaction to its record, and resumes one from there.
//!
//! Invariant: what a detach has accepted can commit, and no resumer's failure ends it.
//!
//! So a detach first locks all that the transaction writes, and has each shard keep the counters' shares and the memory
//! that the commit will need. The handle has a secret, and leaves this coordinator in the same step in which it forgets the
//! identity. So an old owner has nothing left to send, and a detach that fails may roll back: nobody has its handle.
//! What is prepared cannot be taken back, so all that could be refused as invalid is judged with the locks, which can.
//!
//! The ttl counts from when the leader takes the detach, by a clock that may have missed a pause. If the answer is late, by
//! that clock or by this coordinator's, the ttl is started again before anybody pays, or else the detach fails.
//! The shard is asked in the same way if `max_hold` may have ended.
//!
//! A resumer is a transaction of its own. Rolling that back, as any failure or drop does, leaves the hold as it was.
//! If it detaches, each shard gives the hold what it has prepared there, on hearing that verdict.
//!
//! A first detach that [publishes](crate::txn::published) can be found, and paid for, without its handle. So its last part
//! counts as a commit request does: from then on only the primary's verdict ends it, and this coordinator asks for none.

use super::acquire::Acquire;
use super::extend::{Extending, MOST_LOST_MS};
use super::resume_queue::{Next, Queued};
use super::{Advance, Progress, by_shard, ended, pending, prewrite, refusal};
use crate::heartbeats;
use crate::router::{Owner, Reading, Target};
use crate::secret::Secret;
use crate::txn::{Bounds, Identity, Phase, Transaction, hold_until, published};
use crate::world::World;
use crate::*;
use leasehold_proto::limits::*;
use leasehold_proto::*;
use std::collections::BTreeMap;

/// More than a lock adds to what is saved, beside its key. It may be the first on its shard.
const SAVED_LOCK_BYTES: usize = 16;

enum Stage {
    /// The keys that are written, and neither held nor just taken from.
    Locking(Box<Acquire>),
    Locked,
    Preparing,
    /// With the parts that are durable, and the sequence number of the next once that has been sent.
    Saving(usize, Option<u32>),
    /// It is detached, and its ttl is being started again.
    Restarting(Box<Extending>),
}

pub(crate) struct Detaching {
    ttl_ms: u32,
    secret: Secret,
    bounds: Bounds,
    /// The new and changed rows.
    publish: published::Rows,
    /// As in [`Prepare::nets`].
    nets: bool,
    stage: Stage,
    /// A shard has split before it had answered. What is saved then names another shard too.
    pub must_prepare_again: bool,
    saved: Bytes,
    /// The last that was sent. The ttl counts from about then, or later.
    reading: LeaseTime,
    /// When the last part was first sent.
    sent_at: Micros,
    failure: Option<Error>,
    give_up_at: Micros,
}

impl Detaching {
    pub fn new(
        txn: &mut Transaction,
        world: &mut World,
        ttl: Micros,
        secret: u128,
        wait: Micros,
        publish: published::Rows,
    ) -> Result<Self, Error> {
        let ttl_ms = ttl_ms(ttl)?;
        if txn.options.serializable {
            return Err(Error::Invalid(
                "a serializable transaction cannot be detached, since a hold must be able to commit: make its last resumer serializable".into(),
            ));
        } else if txn.phase != Phase::Established {
            return Err(Error::Invalid("only a transaction that has a lock or a token can be detached".into()));
        }
        // A resumer's next handle has been told beforehand, and is of the same kind as its last.
        let seals = txn.identity().resumes.as_ref().is_none_or(|resumed| resumed.seals);
        let secret = Secret::new(secret, seals);
        let bounds = Bounds::of(world, secret, !(publish.is_empty() && txn.published.is_empty()));
        txn.check_published(&publish)?;
        let unwritten = publish.keys().filter(|key| !txn.writes.contains_key(*key));
        let unlocked = txn.writes.keys().chain(unwritten.clone()).filter(|key| !txn.held.contains_key(*key));
        let is_taken = |key, delta: i64| delta < 0 && txn.reserved(key) == Some(delta.unsigned_abs());
        let unreserved = txn.deltas().filter(|&(key, delta)| !is_taken(key, delta)).map(|(key, _)| key);
        let keys: Vec<Key> = unlocked.chain(unreserved).cloned().collect();
        let once_locked = txn.saved_bytes(seals, bounds)
            + keys.iter().chain(unwritten).map(|key| key.len() + SAVED_LOCK_BYTES).sum::<usize>();
        within("a detached transaction", once_locked, MAX_DETACHED_BYTES)?;
        txn.release_prelocks(world, |txn, key| !txn.writes.contains_key(key) && !publish.contains_key(key));
        let stage = Stage::Locking(
            Acquire::for_writes(txn, world, keys, wait, txn.pinned, |key| publish.contains_key(key)).into(),
        );
        let (saved, must_prepare_again) = (Bytes::new(), false);
        Ok(Detaching {
            ttl_ms,
            secret,
            bounds,
            publish,
            nets: txn.deltas().next().is_some(),
            stage,
            must_prepare_again,
            saved,
            reading: 0,
            sent_at: world.now(),
            failure: None,
            give_up_at: Micros::MAX,
        })
    }

    pub fn locking(&mut self) -> Option<&mut Acquire> {
        if let Stage::Locking(acquire) = &mut self.stage { Some(acquire) } else { None }
    }

    pub fn reply(&mut self, world: &World, response: Response) {
        match (&mut self.stage, response) {
            (Stage::Restarting(restart), response) => return restart.reply(response),
            (Stage::Preparing, Response::Done | Response::Published(_)) => {}
            (Stage::Saving(parts, _), Response::Done) => self.stage = Stage::Saving(*parts + 1, None),
            // The reply has brought a fresh reading.
            (_, Response::Stale) => return,
            // Others have changed a counter since it was locked. The next try is refused there, or gets through.
            (_, Response::Invalid(why)) => {
                self.failure =
                    Some(Error::Unavailable(format!("the transaction was rolled back as it detached: {why}")));
            }
            (_, response) => self.failure = Some(refusal(response)),
        }
        self.give_up_at = world.give_up_at();
    }

    /// Ends with the handle, and for how long the hold lasts, counted from the call's beginning or later.
    pub fn advance(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<(HoldHandle, Micros)> {
        if let Stage::Restarting(restart) = &mut self.stage {
            let why = match restart.advance(txn, world) {
                Ok(Progress::Until(at)) => return Ok(Progress::Until(at)),
                Ok(Progress::Done(left @ 1..)) => return Ok(Progress::Done((self.let_go(txn, world), left))),
                Ok(Progress::Done(0)) => "it may have run out".into(),
                Err(ended @ Error::RolledBack(AbortReason::MaxHold)) => return Err(ended),
                Err(why) => why.to_string(),
            };
            return Err(Error::Unavailable(format!("the detach was answered too late for its ttl: {why}")));
        }
        let (id, all_parts) = (txn.identity().txn, self.saved.len().div_ceil(CHUNK_BYTES));
        let handed_back =
            |verdict: &Verdict| matches!(verdict, Verdict::RolledBack { reason: AbortReason::Detached, .. });
        if let Some(verdict) = txn.verdict().filter(handed_back) {
            if txn.stops_at(world, Step::BeforeResolve) {
                return Ok(Progress::Until(Micros::MAX));
            }
            txn.resolve(world, verdict);
            return self.finish(txn, world);
        }
        if let Stage::Locking(acquire) = &mut self.stage {
            if let Progress::Until(at) = acquire.advance(txn, world)? {
                return Ok(Progress::Until(at));
            }
            (self.stage, self.give_up_at) = (Stage::Locked, world.give_up_at());
            txn.close_calls(world);
            txn.counters.values_mut().filter(|it| it.delta.is_some()).for_each(|it| _ = it.reserved.get_or_insert(0));
        }
        if let Some(error) = txn.verdict().map(ended).or(self.failure.take()) {
            return Err(error);
        }
        let progress = pending(world, self.give_up_at)?;
        // A release that was given up would leave its keys held.
        if txn.has_calls() || !txn.identity().releases.is_empty() {
            return Ok(progress);
        }
        let (part, seq) = match self.stage {
            Stage::Saving(parts, _) if parts == all_parts => return self.finish(txn, world),
            Stage::Saving(parts, seq) => (parts, seq),
            Stage::Preparing if !self.must_prepare_again => (0, None),
            Stage::Restarting(_) => unreachable!("it has advanced above"),
            Stage::Locking(_) | Stage::Locked | Stage::Preparing => {
                txn.publish(&self.publish);
                if self.nets {
                    txn.net_reservations();
                }
                self.saved = txn.save(self.secret, self.bounds);
                self.prepare(txn, world);
                return Ok(progress);
            }
        };
        if seq.is_none() {
            self.sent_at = world.now();
        }
        let seq = seq.unwrap_or_else(|| txn.identity().next_seq());
        (self.stage, self.reading) = (Stage::Saving(part, Some(seq)), world.router.reading(id.primary).clock);
        let is_last = part + 1 == all_parts;
        let published = txn.published.iter().filter(|_| is_last).map(|(key, value)| (key.clone(), value.clone()));
        let published = Vec::from_iter(published);
        if !published.is_empty() && txn.turn().is_none() {
            txn.identity().commit_sent = true;
        }
        let detach = Detach {
            txn: id,
            seq,
            reading: self.reading,
            ttl_ms: self.ttl_ms,
            start_ts: txn.start_ts,
            part: part as u32,
            saved: self.saved.slice(part * CHUNK_BYTES..self.saved.len().min((part + 1) * CHUNK_BYTES)),
            secret: is_last.then(|| self.secret.proof()),
            published: format::Since(published),
        };
        txn.call(world, Target::Leader(id.primary), Request::Detach(detach));
        Ok(progress)
    }

    fn prepare(&mut self, txn: &mut Transaction, world: &mut World) {
        (self.stage, self.must_prepare_again) = (Stage::Preparing, false);
        let (id, terms, nets) = (txn.identity().txn, txn.terms(), format::Since(self.nets));
        let row = |key: &Key, delta| Mutation { key: key.clone(), value: None, delta, held: true, ttl: None };
        // The hold is to get a resumer's own locks, so none may have been lost.
        let held = txn.held.keys().filter(|key| terms.resumes.is_some() && txn.delta(key).is_none());
        let rows = held.map(|key| row(key, None)).chain(txn.deltas().map(|(key, delta)| row(key, Some(delta))));
        let rows = BTreeMap::from_iter(by_shard(world, rows, |row| &row.key));
        let writes = BTreeMap::from_iter(prewrite::writes(txn, world));
        let published = self.publish.iter().map(|(key, value)| (key.clone(), value.clone()));
        let mut published = BTreeMap::from_iter(by_shard(world, published, |(key, _)| key));
        let order = PublishOrder { above: world.commit_floor(), patience_ms: world.commit_patience_ms() };
        let order = format::Since(Some(order).filter(|_| world.router.map.has(9)));
        txn.withdrawn
            .iter()
            .filter(|_| order.0.is_some())
            .for_each(|key| _ = published.entry(world.shard_of(key)).or_default());
        for shard in txn.identity().all_secondaries().into_iter().chain([id.primary]) {
            let [rows, writes] = [&rows, &writes].map(|all| all.get(&shard).map_or(&[][..], Vec::as_slice));
            let (writes, write_bytes) = (writes.len() as u32, writes.iter().map(Mutation::bytes).sum::<usize>() as u32);
            for rows in chunk::all(rows).chain(rows.is_empty().then_some(rows)) {
                let publish =
                    published.remove(&shard).map(|rows| Publish { start_ts: txn.start_ts, rows, order }.into());
                let (rows, ttl_ms, publish) = (rows.into(), self.ttl_ms, format::Since(publish));
                let prepare = Prepare { txn: id, terms, rows, writes, write_bytes, ttl_ms, publish, nets };
                txn.call_shard(world, shard, Request::Prepare(prepare));
            }
        }
    }

    fn handle(&self, txn: &mut Transaction, world: &World) -> HoldHandle {
        let Txn { id, primary, .. } = txn.identity().txn;
        let hold = txn.turn().map_or(id, |turn| turn.hold);
        HoldHandle { cluster: world.router.map.cluster, txn: hold, primary, secret: self.secret }
    }

    /// Only the shard's clock shows a pause that it had missed, and only this one an answer that was held up on its way.
    /// The restart counts from a reading of the shard's, so a coordinator whose own is wrong gains no time.
    fn finish(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<(HoldHandle, Micros)> {
        let handle = self.handle(txn, world);
        let most_lost_ms = MOST_LOST_MS.min(u64::from(self.ttl_ms) / 2);
        let is_late = world.router.reading(handle.primary).clock > self.reading + most_lost_ms;
        let was_held_up = world.now() - self.sent_at > most_lost_ms * MS;
        let left = txn.identity().hold_until.saturating_sub(world.now()).min(Micros::from(self.ttl_ms) * MS);
        if left > 0 && !(is_late || was_held_up) {
            return Ok(Progress::Done((self.let_go(txn, world), left)));
        }
        txn.close_calls(world);
        self.stage = Stage::Restarting(Extending::restarting(world, handle)?.into());
        self.advance(txn, world)
    }

    fn let_go(&self, txn: &mut Transaction, world: &mut World) -> HoldHandle {
        let handle = self.handle(txn, world);
        txn.let_go(world);
        // A resumer's application has been told the handle beforehand, and a hold that publishes can be found.
        let is_only_handle = |identity: &Identity| identity.resumes.is_none() && !identity.commit_sent;
        txn.unheard.detached = txn.identity.take().filter(is_only_handle).map(Box::new);
        txn.phase = Phase::Detached;
        handle
    }

    fn leave(&self, txn: &mut Transaction, world: &mut World) {
        txn.close_calls(world);
        self.let_go(txn, world);
    }

    /// Once shards may have prepared it, the transaction cannot go on.
    pub fn undo(self, txn: &mut Transaction, world: &mut World) {
        match self.stage {
            Stage::Locking(acquire) => acquire.undo(txn, world),
            Stage::Locked => {}
            Stage::Restarting(_) if txn.turn().is_some() => self.leave(txn, world),
            _ if txn.commit_sent() && txn.verdict().is_none() => self.leave(txn, world),
            Stage::Preparing | Stage::Saving(..) | Stage::Restarting(_) => txn.abort(world),
        }
    }
}

pub(crate) struct Resuming {
    handle: HoldHandle,
    id: TxnId,
    /// If no answer has come by then, the lease that it may have won is renewed meanwhile.
    renew_from: Micros,
    /// When the request that may have won was first sent, and with which reading.
    sent: Option<(Micros, Reading)>,
    /// As in [`Resumed::start_ts`].
    start_ts: Timestamp,
    saved: Vec<u8>,
    parts: u32,
    is_whole: bool,
    queued: Option<Queued>,
    /// The turn that it has won is being given back, for another.
    starts_over: bool,
    failure: Option<Error>,
    give_up_at: Micros,
}

impl Resuming {
    pub fn new(txn: &Transaction, world: &mut World, handle: HoldHandle) -> Result<Resuming, Error> {
        handle.check(&world.router.map)?;
        if txn.identity.is_some() || txn.start_ts != Timestamp::NONE || !txn.writes.is_empty() {
            return Err(Error::Invalid("a resume must be a transaction's first call".into()));
        }
        let (id, give_up_at) = (world.next_txn(&txn.options), world.give_up_at());
        let (start_ts, saved) = (Timestamp::NONE, Vec::new());
        let renew_from = world.now() + heartbeats::interval(MIN_LEASE_MS);
        Ok(Resuming {
            handle,
            id,
            renew_from,
            sent: None,
            start_ts,
            saved,
            parts: 0,
            is_whole: false,
            queued: None,
            starts_over: false,
            failure: None,
            give_up_at,
        })
    }

    pub fn reply(&mut self, txn: &mut Transaction, world: &mut World, reply: Reply) {
        match reply.response {
            _ if std::mem::take(&mut self.starts_over) => (self.id, self.sent) = (world.next_txn(&txn.options), None),
            response if let Some(queued) = &mut self.queued => queued.reply(response),
            Response::Resumed(Resumed { lease_ms, max_hold_ms, turn, start_ts, saved, is_last, published }) => {
                if let (None, Some((sent_at, reading))) = (&txn.identity, self.sent) {
                    if heartbeats::clock_has_jumped(
                        lease_ms,
                        reading.clock..reply.clock,
                        world.now() - reading.heard_at,
                    ) {
                        return self.start_over(txn, world);
                    }
                    let since = sent_at.min(reading.heard_at + heartbeats::interval(lease_ms));
                    txn.take_over(world, Txn { id: self.id, primary: self.handle.primary, lease_ms }, turn, since);
                    txn.identity().hold_until = hold_until(sent_at, max_hold_ms);
                }
                // Only the last part tells how large it is.
                let most = if is_last { saved.len() } else { MAX_DETACHED_BYTES };
                self.queued = Queued::new(txn, world, self.handle, most);
                if self.queued.is_some() {
                    return;
                }
                (self.start_ts, txn.published) = (start_ts, published.0.into_iter().collect());
                self.saved.extend_from_slice(&saved);
                (self.parts, self.is_whole, self.give_up_at) = (self.parts + 1, is_last, world.give_up_at());
            }
            Response::Stale => {}
            Response::LockLost => self.failure = Some(Error::given_back()),
            Response::Decided(Verdict::RolledBack { reason, .. }) => {
                (self.failure, self.sent) = (Some(Error::hold_ended(reason)), None);
            }
            response => (self.failure, self.sent) = (Some(refusal(response)), None),
        }
    }

    pub fn advance(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<()> {
        if let Some(error) = self.failure.take().or(txn.verdict().map(ended)) {
            return Err(error);
        }
        if let Some(queued) = self.queued.as_mut().filter(|_| !self.starts_over) {
            match queued.advance(txn, world)? {
                Next::Wait(until) => return Ok(Progress::Until(until)),
                Next::GiveTurnBack => self.start_over(txn, world),
                Next::AskAgain => self.queued = None,
            }
            self.give_up_at = world.give_up_at();
        }
        if self.is_whole {
            txn.share.iter_mut().for_each(|share| share.resize(self.saved.len()));
            return txn.restore(world, &self.saved, self.handle.secret, self.start_ts).map(Progress::Done);
        }
        let progress = pending(world, self.give_up_at)?;
        if !txn.has_calls() {
            let (HoldHandle { txn: hold, primary, .. }, secret) = (self.handle, self.handle.proof());
            let (reading, address) = (world.router.reading(primary), txn.options.address);
            self.sent = Some((world.now(), reading));
            let (id, nonce) = (self.id, txn.options.nonce);
            let (reading, part, prefixes) = (reading.clock, self.parts, Vec::new());
            let resume = Resume { hold, secret, txn: id, nonce, reading, part, address, prefixes };
            txn.call(world, Target::Leader(primary), Request::Resume(resume));
        }
        if txn.identity.is_none() && !self.starts_over {
            if world.now() < self.renew_from {
                return Ok(Progress::Until(self.renew_from.min(self.give_up_at)));
            }
            // Only the answer says how long the lease is.
            txn.renew_unanswered(world, Txn { id: self.id, primary: self.handle.primary, lease_ms: MIN_LEASE_MS });
        }
        Ok(progress)
    }

    /// The work was another transaction's, so this handle must not go on as a new one.
    pub fn undo(self, txn: &mut Transaction, world: &mut World) {
        txn.start_ending();
        txn.let_go_unanswered(world);
        txn.abort(world);
        if txn.identity.is_none() && self.sent.is_some() {
            world.router.open(Owner::Until(world.give_up_at()), Target::Leader(self.handle.primary), self.give_back());
        }
    }

    fn start_over(&mut self, txn: &mut Transaction, world: &mut World) {
        txn.let_go(world);
        (self.starts_over, txn.identity) = (true, None);
        txn.call(world, Target::Leader(self.handle.primary), self.give_back());
    }

    fn give_back(&self) -> Request {
        Request::Rollback { txn: self.id, start_ts: Timestamp::NONE }
    }
}
