//! Routes input to transactions, and keeps their timers.
//!
//! Invariant: after any input, every transaction that it concerns has been advanced, unless it is frozen.
//!
//! Every error leaves through [`Transaction::commit_error`], so none hides that a commit has been sent.

use crate::contention::Contention;
use crate::heartbeats::Heartbeats;
use crate::ops::{Progress, Running, admit};
use crate::replan::Splits;
use crate::router::{Owner, Router, Target};
use crate::txn::{Phase, Transaction};
use crate::world::World;
use crate::*;
use leasehold_proto::prefetch::{BATCH, prefetch};
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// The coordinator's own time starts here, so that zero means "long ago".
const EPOCH: Micros = 3_600_000 * MS;

/// A timer this late means that the process was stalled or its clock jumped. The answer may be waiting
/// to be read, so the operation gets this much longer, once.
const STALL: Micros = 500 * MS;

/// By then the first answer has told how old it is. Those that begin together share the message.
const PIN_CHOSEN: Micros = 50 * MS;

struct Entry {
    txn: Transaction,
    running: Option<Running>,
    /// An operation that was submitted while the transaction was frozen.
    deferred: Option<Op>,
    timer: Option<Micros>,
    /// Where its timer was last moved for a [`STALL`].
    put_off_to: Micros,
    /// Why a write was left out, which must keep the rest from committing.
    refused_write: Option<Box<Error>>,
    /// The handle has been given back, and the entry lives only to settle a commit.
    ended: bool,
}

pub struct Coordinator {
    world: World,
    entries: FxHashMap<Handle, Box<Entry>>,
    /// The commit errors of handles that were abandoned and have not been given back.
    abandoned: FxHashMap<Handle, Error>,
    last_handle: u64,
    /// The one that the transactions have been planned for.
    layout: Layout,
    timers: BTreeSet<(Micros, Handle)>,
    /// The last time given. The coordinator's own time follows it forward, and never back.
    given: Micros,
    pin_at: Option<Micros>,
    /// The meta group keeps its last pins until it is told otherwise.
    has_pins: bool,
    /// Why no node will talk to this coordinator.
    shut_out: Option<Error>,
}

impl Coordinator {
    /// The map must be valid.
    pub fn new(config: Config, map: Arc<ClusterMap>, now: Micros) -> Coordinator {
        let world = World {
            heartbeats: Heartbeats::new(config.id),
            router: Router::new(map, config.id, EPOCH),
            contention: Contention::default(),
            last_number: 0,
            committing_at: 0,
            config,
        };
        Coordinator {
            layout: world.router.map.layout,
            world,
            entries: FxHashMap::default(),
            abandoned: FxHashMap::default(),
            last_handle: 0,
            timers: BTreeSet::new(),
            given: now,
            pin_at: None,
            has_pins: false,
            shut_out: None,
        }
    }

    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.world.router.map
    }

    /// Takes a map that was learnt elsewhere, if it is newer.
    pub fn offer_map(&mut self, now: Micros, map: &ClusterMap) {
        self.set_time(now);
        self.check_name(now, map);
        self.forget_lost_splits(now, map);
        self.world.router.adopt_map(map);
        self.replan();
    }

    fn check_name(&mut self, now: Micros, map: &ClusterMap) {
        if self.world.router.is_renamed_in(map) {
            _ = self.world.config.new_name.set(map.name());
        }
        self.heed_new_name(now);
    }

    /// Another coordinator may have heard of it, while this one was idle.
    fn heed_new_name(&mut self, now: Micros) {
        if let (Some(&name), None) = (self.world.config.new_name.get(), self.world.router.new_name) {
            self.world.router.new_name = Some(name);
            self.set_shut_out(now, None);
        }
    }

    /// Before it takes `map`. If a child that was born is lost, its parent has been recovered too, which has ended every
    /// transaction. Those that began later were planned for shards that do not exist.
    fn forget_lost_splits(&mut self, now: Micros, map: &ClusterMap) {
        let Some(layout) = self.world.router.surviving_layout(map) else { return };
        if layout < self.layout {
            for handle in BTreeSet::from_iter(self.entries.keys().copied()) {
                let why = "a recovery of the cluster has undone a split, which ends every open transaction";
                let is_given_back = self.entries[&handle].ended;
                self.abandoned.insert(handle, Error::Unavailable(why.into()));
                self.revoke(now, handle);
                if is_given_back {
                    self.abandoned.remove(&handle);
                }
            }
            self.layout = layout;
            self.world.heartbeats.forget_shards();
        }
        self.world.router.forget_splits_after(layout);
    }

    /// See [`crate::replan`].
    fn replan(&mut self) {
        let world = &mut self.world;
        let splits = Splits::since(world, std::mem::replace(&mut self.layout, world.router.map.layout));
        if splits.parents().next().is_none() {
            return;
        }
        let mut handles = Vec::from_iter(self.entries.keys().copied());
        handles.sort_unstable();
        for handle in &handles {
            let Entry { txn, running, .. } = &mut **self.entries.get_mut(handle).expect("it was just listed");
            txn.replan(world, &splits);
            running.iter_mut().for_each(|running| running.replan(txn, world, &splits));
        }
        splits.parents().for_each(|parent| world.router.repeat_moved(parent));
        handles.into_iter().for_each(|handle| self.advance(handle));
    }

    /// A node has this many reactors, each with connections of its own.
    pub fn set_reactors(&mut self, node: NodeId, reactors: usize) {
        self.world.router.set_reactors(node, reactors);
    }

    /// The reactor to which the group's calls to this node should go.
    pub fn reactor(&self, node: NodeId, group: GroupId) -> usize {
        self.world.router.reactor(node, group)
    }

    pub fn stats(&self) -> Stats {
        self.world.router.stats
    }

    /// For each shard: how long ago any of its replicas last answered.
    pub fn silences(&self, now: Micros) -> Vec<Micros> {
        self.world.router.answered_at().map(|at| self.own_time(now).saturating_sub(at)).collect()
    }

    fn own_time(&self, now: Micros) -> Micros {
        self.world.now() + now.saturating_sub(self.given)
    }

    fn set_time(&mut self, now: Micros) {
        (self.world.router.now, self.given) = (self.own_time(now), now);
    }

    /// Sends nothing. Every handle must be given back with [`Coordinator::end`].
    pub fn begin(&mut self, options: Options) -> Result<Handle, Error> {
        options.check()?;
        self.last_handle += 1;
        let handle = Handle(self.last_handle);
        self.begin_as(handle, options);
        Ok(handle)
    }

    /// Like [`Coordinator::begin`], for a caller that numbers all handles itself and has checked the options.
    pub fn begin_as(&mut self, handle: Handle, options: Options) {
        let txn = Transaction::new(handle, options, self.world.now());
        self.entries.insert(
            handle,
            Box::new(Entry {
                txn,
                running: None,
                deferred: None,
                timer: None,
                put_off_to: 0,
                refused_write: None,
                ended: false,
            }),
        );
    }

    /// Buffers a write. `None` deletes.
    pub fn write(&mut self, handle: Handle, key: Key, value: Option<Value>) -> Result<(), Error> {
        self.write_for(handle, key, value, None)
    }

    /// The same for a value that is to be deleted after `ttl`.
    pub fn write_for(
        &mut self,
        handle: Handle,
        key: Key,
        value: Option<Value>,
        ttl: Option<Duration>,
    ) -> Result<(), Error> {
        self.buffer(handle, |txn| txn.put(key, value, ttl))
    }

    /// Buffers a change to a counter until the commit.
    pub fn add(&mut self, handle: Handle, key: Key, amount: i64) -> Result<(), Error> {
        self.buffer(handle, |txn| txn.add(key, amount))
    }

    fn buffer(
        &mut self,
        handle: Handle,
        change: impl FnOnce(&mut Transaction) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let Some(entry) = self.entries.get_mut(&handle) else { return Err(self.forgotten(handle)) };
        change(&mut entry.txn).map_err(|error| entry.txn.commit_error().unwrap_or(error))
    }

    /// Like [`Coordinator::write_for`], but if it is refused then so is the commit.
    pub fn write_or_fail_commit(&mut self, handle: Handle, key: Key, value: Option<Value>, ttl: Option<Duration>) {
        self.buffer_or_fail_commit(handle, |txn| txn.put(key, value, ttl));
    }

    /// Buffers many writes at once. The transaction's next operation must be its commit.
    pub fn pack(&mut self, handle: Handle, rows: PackedWrites) -> Result<(), Error> {
        self.buffer(handle, |txn| txn.pack(rows))
    }

    pub fn pack_or_fail_commit(&mut self, handle: Handle, rows: PackedWrites) {
        self.buffer_or_fail_commit(handle, |txn| txn.pack(rows));
    }

    pub fn add_or_fail_commit(&mut self, handle: Handle, key: Key, amount: i64) {
        self.buffer_or_fail_commit(handle, |txn| txn.add(key, amount));
    }

    fn buffer_or_fail_commit(&mut self, handle: Handle, change: impl FnOnce(&mut Transaction) -> Result<(), Error>) {
        let Some(entry) = self.entries.get_mut(&handle) else { return };
        // The application has usually worked for a while since its last call.
        prefetch(&**entry);
        if entry.txn.writes.is_empty() {
            entry.txn.held.keys().take(BATCH).for_each(|key| prefetch(&key[..]));
        }
        if let Err(error) = change(&mut entry.txn) {
            entry.refused_write.get_or_insert(Box::new(error));
        }
    }

    /// What a transaction's failure must be reported as, if it has committed or may have.
    pub fn commit_error(&mut self, handle: Handle) -> Option<Error> {
        match self.entries.get_mut(&handle) {
            Some(entry) => entry.txn.commit_error(),
            None => self.abandoned.get(&handle).cloned(),
        }
    }

    fn forgotten(&mut self, handle: Handle) -> Error {
        self.commit_error(handle).unwrap_or_else(|| Error::Invalid("the transaction has been abandoned".into()))
    }

    /// Says that the transaction is run for somebody else, who was alive this long ago. From now on its
    /// lease is renewed only up to the latest such moment.
    pub fn vouch(&mut self, now: Micros, handle: Handle, ago: Micros) {
        self.set_time(now);
        if let Some(entry) = self.entries.get_mut(&handle) {
            let alive_at = self.world.now().saturating_sub(ago);
            entry.txn.vouch(&mut self.world, alive_at);
            self.advance(handle);
        }
    }

    /// While all of a transaction's runtimes hang, its lease is renewed only up to when that was said of the last.
    pub fn set_runtime(&mut self, now: Micros, runtime: RuntimeId, state: RuntimeState) {
        self.set_time(now);
        self.world.heartbeats.set_runtime(self.world.now(), runtime, state);
    }

    /// Notes a call, and makes `runtime` one of the transaction's.
    pub fn calls_from(&mut self, now: Micros, handle: Handle, runtime: Option<RuntimeId>) {
        self.set_time(now);
        if self.entries.contains_key(&handle) {
            let now = self.world.now();
            self.world.heartbeats.calls_from(now, handle, runtime, now.saturating_add(self.world.config.hang_timeout));
        }
    }

    /// Starts an operation, which ends with one [`Output::Done`] unless it is cancelled. One that is
    /// still running is cancelled.
    pub fn submit(&mut self, now: Micros, handle: Handle, op: Op) {
        self.stop_running(now, handle);
        self.heed_new_name(now);
        let Some(entry) = self.entries.get_mut(&handle) else {
            let result = Err(self.forgotten(handle));
            return self.world.router.outputs.push_back(Output::Done { handle, result });
        };
        // A commit that was sent all the same could only be reported as unknown. Its probe finds out when the cause has gone.
        let needs_a_node = entry.txn.identity.is_some() || entry.txn.written().next().is_some();
        let shut_out = self.shut_out.as_ref().filter(|_| matches!(op, Op::Commit { .. }) && needs_a_node);
        if shut_out.is_some() {
            self.world.router.open(Owner::Until(self.world.now() + STALL), Target::AnyNode, Request::Timestamp);
        }
        if let (Some(error), Op::Commit { .. } | Op::Detach { .. }) = (entry.refused_write.as_deref().or(shut_out), &op)
            && entry.txn.check_usable().is_ok()
        {
            if let Op::Commit { .. } = op {
                entry.txn.start_ending();
                entry.txn.abort(&mut self.world);
                entry.txn.shrink_if_ended(&mut self.world);
            }
            return self.world.router.outputs.push_back(Output::Done { handle, result: Err(Error::clone(error)) });
        }
        // A timestamp of the application's choosing may be about to leave the window.
        let is_chosen =
            std::mem::take(&mut entry.txn.options.start_ts) != Timestamp::NONE || matches!(op, Op::StartAt(_));
        entry.deferred = Some(op);
        let due = self.world.now() + if is_chosen { PIN_CHOSEN } else { self.pin_period() };
        self.pin_at = Some(self.pin_at.map_or(due, |at| at.min(due)));
        self.advance(handle);
    }

    /// Gives up the running operation. A lock call gives back what it got, and a commit that has not
    /// been sent is rolled back. A lock call, a take, a first detach or a resumer's read is undone even if it has just ended.
    pub fn cancel(&mut self, now: Micros, handle: Handle) {
        self.set_time(now);
        if let Some(entry) = self.entries.get_mut(&handle) {
            entry.txn.undo_unheard(&mut self.world);
        }
        self.stop_running(now, handle);
    }

    /// Makes the next read a part of the last, so that a [cancel](Coordinator::cancel) undoes both.
    pub fn continue_read(&mut self, handle: Handle) {
        self.entries.get_mut(&handle).into_iter().for_each(|entry| entry.txn.footprint.read_goes_on = true);
    }

    fn stop_running(&mut self, now: Micros, handle: Handle) {
        self.set_time(now);
        let Some(entry) = self.entries.get_mut(&handle) else { return };
        (entry.deferred, entry.txn.unheard) = Default::default();
        entry.txn.footprint.keep_last_read();
        if let Some(running) = entry.running.take() {
            running.give_up(&mut entry.txn, &mut self.world);
            self.advance(handle);
        }
    }

    /// Forgets the handle. A transaction without a verdict is rolled back, unless its commit ended as unknown.
    pub fn end(&mut self, now: Micros, handle: Handle) {
        self.stop_running(now, handle);
        let Some(entry) = self.entries.get_mut(&handle) else { return drop(self.abandoned.remove(&handle)) };
        if entry.txn.commit_sent() && entry.txn.verdict().is_none() && !entry.txn.unknown {
            (entry.ended, entry.deferred) = (true, Some(Op::GiveBack));
            return self.thaw(now, handle);
        }
        entry.txn.abort(&mut self.world);
        self.forget(handle);
    }

    fn forget(&mut self, handle: Handle) -> Option<Box<Entry>> {
        self.set_timer(handle, None);
        self.world.router.frozen.remove(&handle);
        self.world.heartbeats.hangs.forget(handle);
        let entry = self.entries.remove(&handle)?;
        self.world.config.memory.locked_values.remove(entry.txn.locked_bytes);
        self.world.config.memory.read_sets.remove(entry.txn.reads.bytes + entry.txn.footprint.bytes);
        // The process may be about to end.
        if self.has_pins && self.entries.is_empty() {
            self.pin_history();
        }
        Some(entry)
    }

    pub fn status(&self, now: Micros, handle: Handle) -> Option<Status> {
        let Entry { txn, refused_write, .. } = &**self.entries.get(&handle)?;
        let now = self.own_time(now);
        Some(Status {
            identity: txn.identity.as_ref().map(|identity| identity.txn),
            token: txn.identity.as_ref().filter(|identity| identity.opened).map(|_| txn.token()),
            hold: txn.turn().map(|turn| turn.hold),
            turn: txn.turn().map(|turn| turn.number),
            start_ts: if txn.lacks_snapshot { Timestamp::NONE } else { txn.start_ts },
            lease: txn.lease(&self.world, now),
            lease_left: txn.lease_end(&self.world).saturating_sub(now),
            lease_ms: txn.options.lease_ms,
            met_holder: txn.met_holder,
            refused_write: refused_write.is_some(),
        })
    }

    /// For notices that are about to be received.
    pub fn prefetch(&self, notices: &[Notice]) {
        let ids =
            notices.iter().take(BATCH).filter_map(|it| if let Notice::Reply(it) = it { Some(it.id) } else { None });
        let owners = self.world.router.prefetch(ids).into_iter();
        owners.filter_map(|handle| self.entries.get(&handle)).for_each(|entry| prefetch(&**entry));
    }

    pub fn receive(&mut self, now: Micros, from: NodeId, mut notice: Notice) {
        self.set_time(now);
        self.heed_new_name(now);
        self.world.router.heard(from);
        if let Notice::Reply(reply) = &mut notice {
            self.world.router.screen(from, reply);
        }
        if let Notice::Reply(Reply { response: Response::Map(Some(map)), .. }) = &notice {
            self.check_name(now, map);
            self.forget_lost_splits(now, map);
        }
        self.world.router.hear_of_splits(from, &notice);
        if self.layout != self.world.router.map.layout {
            self.replan();
        }
        let world = &mut self.world;
        let errand = notice.errand();
        match notice {
            Notice::Reply(reply) => self.reply(from, reply),
            Notice::Leader { group, term, leader } if world.router.has_group(group) => {
                world.router.hint(from, group, term, leader);
            }
            Notice::SplitPlanned { epoch } => world.router.hear_epoch(from, epoch),
            Notice::Successor { group, node, in_ms } => world.router.expect_successor(group, node, in_ms),
            Notice::Committed => world.router.outputs.push_back(Output::FeedNews),
            Notice::Wanted { group, txn } | Notice::Written { group, txn } => {
                let Some(handle) = world.heartbeats.find(txn) else { return };
                if let Some(acquire) = self.entries.get_mut(&handle).and_then(|entry| entry.running.as_mut()?.acquire())
                {
                    match notice {
                        Notice::Wanted { .. } => acquire.wanted(world, group),
                        _ => acquire.written(group),
                    }
                    self.advance(handle);
                }
            }
            Notice::Awaited { group, txn } if world.router.has_group(group) => {
                match world.heartbeats.find(txn).and_then(|handle| self.entries.get_mut(&handle)?.txn.identity.as_mut())
                {
                    Some(identity) => identity.patient.retain(|shard| *shard != group),
                    None => world.router.hurry(group),
                }
            }
            Notice::Errand(_) | Notice::Superseded(_) => {}
            Notice::Leader { .. } | Notice::Awaited { .. } => {}
        }
        // After the reply that has it, whose word of what is issued goes along.
        errand.into_iter().for_each(|(to, request)| self.world.router.carry(from, to, request));
        self.let_in();
    }

    fn let_in(&mut self) {
        while let Some(handle) = self.world.router.next_turn() {
            self.advance(handle);
        }
    }

    fn reply(&mut self, from: NodeId, reply: Reply) {
        let world = &mut self.world;
        let committed = |verdict: &Verdict| if let Verdict::Committed(at) = *verdict { Some(at) } else { None };
        let latest = match &reply.response {
            Response::Decided(verdict) => committed(verdict),
            Response::Published(at) => Some(at.0),
            Response::Renewed { ended } => ended.iter().filter_map(|(_, verdict)| committed(verdict)).max(),
            _ => None,
        };
        latest.into_iter().for_each(|at| world.config.last_commit.raise(at, reply.issued));
        if let Some((handle, repeated)) = world.router.reply(from, &reply) {
            let Some(entry) = self.entries.get_mut(&handle) else { return };
            if let (true, Some(running)) = (entry.txn.observe(world.now(), &reply, repeated), &mut entry.running) {
                running.reply(&mut entry.txn, world, reply);
            }
            self.advance(handle);
        } else if let Response::Noted | Response::Renewed { .. } = reply.response {
            let sent_at = world.heartbeats.sent_at(&reply);
            world.heartbeats.reply(&mut world.router, from, &reply);
            if let Response::Renewed { ended } = reply.response {
                ended.into_iter().for_each(|(txn, verdict)| self.lease_ended(reply.group, txn, verdict, sent_at));
            }
        }
    }

    fn lease_ended(&mut self, primary: GroupId, txn: TxnId, verdict: Verdict, asked_at: Option<Micros>) {
        let Some(handle) = self.world.heartbeats.member(primary, txn) else { return };
        let Some(Entry { txn, .. }) = self.entries.get_mut(&handle).map(Box::as_mut) else { return };
        // A resume that has no identity yet goes by its own answer.
        if txn.identity.as_ref().is_none_or(|it| !it.believes(verdict) || it.may_yet_open(verdict, asked_at)) {
            return;
        }
        let verdict = match verdict {
            // It had a record and sent no commit, so the verdict that has been collected was a rollback.
            Verdict::RolledBack { reason: AbortReason::NeverOpened, floor } => {
                Verdict::RolledBack { reason: AbortReason::Expired, floor }
            }
            verdict => verdict,
        };
        txn.lost = matches!(verdict, Verdict::RolledBack { .. }).then_some(verdict);
        self.world.heartbeats.leave(txn.identity().txn);
        if self.world.config.check_lease {
            txn.identity().verdict = Some(verdict);
            self.advance(handle);
        }
    }

    /// For how much longer heartbeats cannot wait for a transport that backs off, since their shard is silent and a lease is
    /// running out. It grows only when one is sent.
    pub fn pressed_for(&self) -> Micros {
        self.world.heartbeats.pressed_until.saturating_sub(self.world.now())
    }

    /// Whether answers should be read each millisecond, and not as they come.
    pub fn batches_answers(&self) -> bool {
        self.world.router.tempo.batches(self.world.now())
    }

    /// The connection broke, or could not be made.
    pub fn disconnected(&mut self, now: Micros, node: NodeId, lane: wire::Lane) {
        self.set_time(now);
        self.world.router.disconnected(node, lane);
        if lane == wire::Lane::Pulse {
            self.world.heartbeats.disconnected(self.world.now(), node);
        }
    }

    /// While there is a cause, operations fail with it instead of waiting. Their first calls still leave, and so find out
    /// when it has gone.
    pub fn set_shut_out(&mut self, now: Micros, cause: Option<Error>) {
        self.set_time(now);
        let renamed = self.world.router.new_name.map(|name| Error::Incompatible(WrongName::Renamed(name).to_string()));
        let cause = renamed.or(cause);
        let news = cause.is_some() && self.shut_out.is_none();
        self.shut_out = cause;
        if news {
            Vec::from_iter(self.entries.keys().copied()).into_iter().for_each(|handle| self.advance(handle));
        }
    }

    fn advance(&mut self, handle: Handle) {
        let world = &mut self.world;
        let Some(entry) = self.entries.get_mut(&handle) else { return };
        let txn = &mut entry.txn;
        let (mut timer, mut result, was_detached) = (None, None, txn.phase == Phase::Detached);
        if !txn.frozen {
            if let Some(op) = entry.deferred.take_if(|op| !admit::holds_back(op, txn, world)) {
                match Running::start(op, txn, world) {
                    Ok(running) => entry.running = Some(running),
                    Err(error) => result = Some(Err(error)),
                }
            }
            let mut progress = entry.running.as_mut().map(|running| running.advance(txn, world));
            if let (Some(Ok(Progress::Until(_))), Some(cause)) = (&progress, &self.shut_out) {
                progress = Some(Err(cause.clone()));
            }
            match progress {
                None => {}
                Some(Ok(Progress::Until(at))) => timer = Some(at).filter(|&at| at != Micros::MAX),
                Some(Ok(Progress::Done(answer))) => {
                    txn.close_calls(world);
                    (entry.running, result) = (None, Some(Ok(answer)));
                }
                Some(Err(error)) => {
                    let running = entry.running.take().expect("it has just run");
                    let refusal = txn.refusal.take().filter(|_| error == Overload::Limit.into());
                    let error = refusal.map_or(error, Error::overloaded);
                    let error = running.of_resumer(txn, txn.of_guard(error));
                    // Giving up a detach may forget that its outcome is unknown.
                    let error = txn.commit_error().filter(|_| txn.commit_sent()).unwrap_or(error);
                    txn.unknown |= matches!(txn.commit_error(), Some(Error::Unknown { .. }));
                    running.give_up(txn, world);
                    result = Some(Err(error));
                }
            }
            if let (Some(verdict), None) = (txn.verdict(), &entry.running) {
                txn.resolve(world, verdict);
                txn.shrink_if_ended(world);
            }
        }
        match result {
            Some(_) if entry.ended => drop(self.forget(handle)),
            Some(mut result) => {
                // A write that came after the commit is not saved, so a repeat of the commit must not succeed.
                if let (Some(error), Some(_)) = (&entry.refused_write, entry.txn.committed_at()) {
                    result = Err(Error::clone(error));
                }
                // A resumer's detach can take effect and then fail, when its hold has run out.
                if was_detached || entry.txn.phase != Phase::Detached {
                    result = result.map_err(|error| entry.txn.commit_error().unwrap_or(entry.txn.of_hold(error)));
                }
                if let (Err(Error::Unknown { token }), Some(cause)) = (&mut result, &self.shut_out) {
                    token.doubt = Doubt::of(cause);
                }
                world.heartbeats.hangs.end_call(handle, world.now().saturating_add(world.config.hang_timeout));
                world.router.outputs.push_back(Output::Done { handle, result });
            }
            None => {}
        }
        self.set_timer(handle, timer);
    }

    fn set_timer(&mut self, handle: Handle, timer: Option<Micros>) {
        let Some(entry) = self.entries.get_mut(&handle).filter(|entry| entry.timer != timer) else { return };
        if let Some(at) = std::mem::replace(&mut entry.timer, timer) {
            self.timers.remove(&(at, handle));
        }
        self.timers.extend(timer.map(|at| (at, handle)));
    }

    /// The part of a tick that cannot wait while input does. The rest would take a reply that is yet to be given for lost.
    pub fn renew(&mut self, now: Micros) {
        self.set_time(now);
        self.world.heartbeats.tick(&mut self.world.router);
    }

    pub fn tick(&mut self, now: Micros) {
        self.heed_new_name(now);
        self.renew(now);
        let now = self.world.now();
        self.world.router.tick();
        self.let_in();
        let due = Vec::from_iter(self.timers.range(..=(now, Handle(u64::MAX))).copied());
        for (at, handle) in due {
            match self.entries.get_mut(&handle).filter(|entry| now - at > STALL && entry.put_off_to != at) {
                Some(entry) => {
                    entry.put_off_to = now + STALL;
                    self.set_timer(handle, Some(now + STALL));
                }
                None => self.advance(handle),
            }
        }
        if self.pin_at.is_some_and(|at| at <= now) {
            self.pin_history();
        }
    }

    pub fn next_tick(&self) -> Option<Micros> {
        let timer = self.timers.first().map(|&(at, _)| at);
        let due = [timer, self.pin_at, self.world.router.next_tick(), self.world.heartbeats.next_tick()];
        due.into_iter().flatten().min().map(|at| self.given.saturating_add(at.saturating_sub(self.world.now())))
    }

    fn pin_period(&self) -> Micros {
        (self.map().history_ms / 4).clamp(50, PIN_MS / 6) * MS
    }

    /// Keeps the old snapshots readable.
    fn pin_history(&mut self) {
        let (now, period) = (self.world.now(), self.pin_period());
        self.pin_at = (!self.entries.is_empty()).then_some(now + period);
        let may_read = |entry: &&mut Box<Entry>| !entry.txn.frozen && entry.txn.phase != Phase::Detached;
        let (world, live) = (&self.world, self.entries.values_mut().filter(may_read));
        let old = live.flat_map(|entry| {
            let (txn, next) = (&entry.txn, entry.running.as_mut().and_then(|it| it.acquire()?.next_start_ts()));
            let next = next.filter(|&at| world.router.age_of(at) >= world.pin_age());
            txn.is_old(world, now).then_some(txn.start_ts).into_iter().chain(next).map(|at| (at, &txn.options.name))
        });
        let pins = Pins::of(old.map(|(at, name)| (at, self.world.config.id, &**name)));
        let had_pins = std::mem::replace(&mut self.has_pins, !pins.snapshots.is_empty());
        if had_pins || self.has_pins {
            let until = if self.has_pins { now + period } else { self.world.give_up_at() };
            let pins = Pins { sequence: now, coordinator: self.world.config.id, ..pins };
            self.world.router.pin(until, pins);
        }
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.world.router.outputs.pop_front()
    }

    /// No ended transaction is still being rolled back.
    pub fn is_settled(&self) -> bool {
        !self.world.router.has_unowned_calls() && self.entries.values().all(|entry| !entry.ended)
    }

    /// Stops the transaction's messages and renewals, as if its coordinator were paused.
    pub fn freeze(&mut self, handle: Handle) {
        if let Some(entry) = self.entries.get_mut(&handle) {
            entry.txn.freeze(&mut self.world);
        }
    }

    pub fn thaw(&mut self, now: Micros, handle: Handle) {
        self.set_time(now);
        if let Some(entry) = self.entries.get_mut(&handle) {
            entry.txn.thaw(&mut self.world);
            self.advance(handle);
        }
    }

    /// Freezes the transaction when it next reaches `step`.
    pub fn stop_at(&mut self, handle: Handle, step: Step) {
        if let Some(entry) = self.entries.get_mut(&handle) {
            entry.txn.stop_at = Some(step);
        }
    }

    /// Forgets the handle and sends nothing, as if its coordinator had died. A running operation fails.
    pub fn abandon(&mut self, handle: Handle) {
        let Some(mut entry) = self.forget(handle) else { return };
        entry.txn.close_calls(&mut self.world);
        entry.txn.let_go(&mut self.world);
        self.abandoned.extend(entry.txn.commit_error().map(|error| (handle, error)));
        if entry.running.is_some() || entry.deferred.is_some() {
            let result = Err(self.forgotten(handle));
            self.world.router.outputs.push_back(Output::Done { handle, result });
        }
    }

    /// Takes the transaction from whoever has the handle. Unless its commit has been sent, it is rolled back.
    pub fn revoke(&mut self, now: Micros, handle: Handle) {
        self.set_time(now);
        if let Some(entry) = self.entries.get_mut(&handle) {
            entry.txn.abort(&mut self.world);
            self.abandon(handle);
        }
    }
}
