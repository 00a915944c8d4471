//! The life of a transaction's identities.
//!
//! Invariant: every shard that an identity has sent anything to is told its verdict, and a coordinator
//! makes up a verdict (a rollback) only for an identity that has never sent a commit.
//!
//! An identity is opened with one reading and never again with a newer one. Until the application has
//! seen a grant or a token it can be rolled back and replaced, unseen.

use super::implicit_prepares::ImplicitPrepares;
use super::{Phase, Transaction};
use crate::heartbeats;
use crate::router::{Owner, Target};
use crate::world::World;
use crate::*;
use leasehold_proto::*;

pub(crate) struct Identity {
    pub txn: Txn,
    pub(super) cluster: u64,
    pub(super) reading: LeaseTime,
    /// The primary's record is durable.
    pub opened: bool,
    /// When that became known.
    opened_at: Micros,
    /// Its `max_hold` ends no sooner.
    pub hold_until: Micros,
    /// The primary refused the only request that would have opened it, so there is nothing to roll back.
    pub(super) refused: bool,
    /// That request may wait.
    pub opens_in_line: bool,
    pub(super) seq: u32,
    /// The other shards that may hold something of it.
    pub secondaries: Shards,
    /// Those that have not said that somebody waits.
    pub patient: Shards,
    pub implicit_prepares: ImplicitPrepares,
    /// What the last commit request carried for them.
    pub carried: Vec<(GroupId, Vec<Mutation>)>,
    /// Unacknowledged releases. Nothing else is sent to their shards meanwhile.
    pub releases: Vec<(u64, GroupId)>,
    /// Or a detach that others can find, and commit.
    pub commit_sent: bool,
    pub verdict: Option<Verdict>,
    /// Its lease counts from here, for as long as it is not being renewed.
    pub since: Micros,
    pub resumes: Option<Box<Resumes>>,
}

/// The hold that an identity has resumed.
pub(crate) struct Resumes {
    pub turn: Turn,
    /// The other shards that may have something of the hold.
    pub secondaries: Vec<GroupId>,
    pub has_ended: bool,
    /// The hold may have keys that the resumer has forgotten.
    pub has_unlocked: bool,
    /// As its handle's secret does.
    pub seals: bool,
}

/// For a request that is sent at `now`. The shard's clock may run a little faster than this one.
pub(crate) fn hold_until(now: Micros, max_hold_ms: Option<u64>) -> Micros {
    max_hold_ms.map_or(Micros::MAX, |ms| now.saturating_add(ms.saturating_mul(MS - 1)))
}

impl Identity {
    /// Whether this answer has opened its record, on a [clock that was behind](heartbeats::clock_has_jumped).
    pub fn is_cut_short_by(&self, reply: &Reply, now: Micros) -> bool {
        // Its reading may have been an interval old.
        let passed = now - self.since + heartbeats::interval(self.txn.lease_ms);
        let has_opened = self.opened && self.opened_at == now && reply.group == self.txn.primary;
        has_opened && heartbeats::clock_has_jumped(self.txn.lease_ms, self.reading..reply.clock, passed)
    }

    /// With those of its hold.
    pub fn all_secondaries(&self) -> Vec<GroupId> {
        let kept = self.resumes.iter().flat_map(|hold| &hold.secondaries);
        kept.filter(|shard| !self.secondaries.contains(shard)).chain(&self.secondaries).copied().collect()
    }

    /// Its record's, if a round takes as long as the one that opened that.
    pub fn age_after_a_round(&self, now: Micros) -> Micros {
        now.saturating_sub(self.since) + self.opened_at.saturating_sub(self.since)
    }

    pub fn next_seq(&mut self) -> u32 {
        self.seq += 1;
        self.seq
    }

    /// A primary says "never opened" of a record that it had only after it has collected the real
    /// verdict, which may have been a commit.
    pub fn believes(&self, verdict: Verdict) -> bool {
        let never_opened = matches!(verdict, Verdict::RolledBack { reason: AbortReason::NeverOpened, .. });
        !(never_opened && self.opened && self.commit_sent)
    }

    /// A heartbeat that was sent at `asked_at` can find no record because it has overtaken the opening request.
    pub fn may_yet_open(&self, verdict: Verdict, asked_at: Option<Micros>) -> bool {
        let never_opened = matches!(verdict, Verdict::RolledBack { reason: AbortReason::NeverOpened, .. });
        never_opened && !(self.opened && asked_at.is_some_and(|at| at > self.opened_at))
    }
}

impl Transaction {
    pub fn verdict(&self) -> Option<Verdict> {
        self.identity.as_ref()?.verdict
    }

    pub fn last_seq(&self) -> u32 {
        self.identity.as_ref().map_or(0, |identity| identity.seq)
    }

    pub fn commit_sent(&self) -> bool {
        self.identity.as_ref().is_some_and(|identity| identity.commit_sent)
    }

    pub fn identity(&mut self) -> &mut Identity {
        self.identity.as_mut().expect("an identity is chosen before it is used")
    }

    pub fn token(&self) -> Token {
        let Identity { txn, cluster, opened, .. } = *self.identity.as_ref().expect("a token names an identity");
        let hold = self.turn().map(|turn| turn.hold);
        Token {
            cluster: Some(cluster),
            txn: txn.id,
            primary: txn.primary,
            start_ts: self.start_ts,
            opened,
            hold,
            doubt: Default::default(),
        }
    }

    pub fn turn(&self) -> Option<Turn> {
        Some(self.identity.as_ref()?.resumes.as_ref()?.turn)
    }

    pub fn terms(&self) -> Terms {
        let (resumes, has_max_hold) = (self.turn(), self.options.max_hold_ms.is_some());
        // A resumer's nonce is for its resume.
        Terms { resumes, has_max_hold, attempt: self.options.nonce.filter(|_| resumes.is_none()) }
    }

    /// A resumer's rollback is not its hold's, and an application that took it for that would refund a card.
    pub fn of_hold(&self, error: Error) -> Error {
        match (self.identity.as_ref().and_then(|identity| identity.resumes.as_ref()), &error) {
            (Some(hold), &Error::RolledBack(reason)) if hold.has_ended => Error::hold_ended(reason),
            (Some(_), Error::RolledBack(_)) if error.is_transient() => Error::given_back(),
            _ => error,
        }
    }

    /// Tells the other shards of the hold that it has resumed, once.
    pub fn resolve_hold(&mut self, world: &mut World, verdict: Verdict) {
        let Some(hold) = &mut self.identity().resumes else { return };
        hold.has_ended = true;
        for shard in hold.secondaries.drain(..) {
            world.router.tell(shard, Request::Resolve { txn: hold.turn.hold, verdict, carried: Some(Vec::new()) });
        }
    }

    /// What every failure is reported as while the transaction has committed, or may have.
    pub fn commit_error(&mut self) -> Option<Error> {
        match self.committed_at() {
            Some(at) => Some(Error::Committed { at }),
            None if self.phase == Phase::Detached => Some(Error::Detached),
            None if self.commit_sent() && self.verdict().is_none() => Some(Error::Unknown { token: self.token() }),
            None => None,
        }
    }

    pub fn committed_at(&self) -> Option<Timestamp> {
        match self.verdict() {
            Some(Verdict::Committed(at)) => Some(at),
            _ => (self.phase == Phase::CommittedEmpty).then_some(self.start_ts),
        }
    }

    /// Makes a call that may leave something of the identity on `shard`.
    pub fn call_shard(&mut self, world: &mut World, shard: GroupId, request: Request) -> u64 {
        self.visit(world, shard);
        self.call(world, Target::Leader(shard), request)
    }

    /// From now on the shard must be told the identity's verdict.
    pub(super) fn visit(&mut self, world: &mut World, shard: GroupId) {
        let (is_ordinary, identity) = (self.terms().is_ordinary(), self.identity());
        if shard != identity.txn.primary && !identity.secondaries.contains(&shard) {
            identity.secondaries.push(shard);
            // Others wait for a resumer's hold, so nobody would say that this one is awaited.
            identity.patient.extend(identity.resumes.is_none().then_some(shard));
            if is_ordinary {
                world.heartbeats.visit(identity.txn, shard);
            }
        }
    }

    /// Notes what a reply says about the identity. Returns whether it is for the running operation.
    pub fn observe(&mut self, now: Micros, reply: &Reply, repeated: bool) -> bool {
        let position = self.calls.iter().position(|&id| id == reply.id);
        if let (Some(position), false) = (position, matches!(reply.response, Response::Queued { .. })) {
            self.calls.swap_remove(position);
        }
        if let Some(identity) = &mut self.identity {
            identity.releases.retain(|&(id, _)| id != reply.id);
            match &reply.response {
                // A resumer writes its hold's rows too, which are not its own implicit prepares.
                Response::Granted(granted) if reply.group != identity.txn.primary && identity.resumes.is_none() => {
                    identity.implicit_prepares.granted(reply.group, granted);
                }
                _ if reply.group != identity.txn.primary || identity.opened => {}
                Response::Granted(_) | Response::Queued { .. } => (identity.opened, identity.opened_at) = (true, now),
                response if response.refuses_opening(identity.opens_in_line) => identity.refused = !repeated,
                _ => {}
            }
        }
        position.is_some()
    }

    /// Takes a new identity without a lease, for a commit that needs no record.
    pub fn identify(&mut self, world: &mut World, primary: GroupId) {
        let id = self.admitted_as.take().unwrap_or_else(|| world.next_txn(&self.options));
        self.set_identity(world, Txn { id, primary, lease_ms: self.options.lease_ms });
    }

    /// Renews the identity that a resume may have won. Heartbeats have their own lane, so they can pass its answer.
    pub fn renew_unanswered(&mut self, world: &mut World, txn: Txn) {
        if self.unanswered_resume.is_none() && !self.frozen {
            self.unanswered_resume = Some(txn.into());
            let since = world.now().saturating_sub(heartbeats::interval(txn.lease_ms));
            world.heartbeats.join(world.router.now, self.handle, txn, since, self.alive_at);
        }
    }

    pub fn let_go_unanswered(&mut self, world: &mut World) {
        if let Some(txn) = self.unanswered_resume.take() {
            world.heartbeats.leave(*txn);
        }
    }

    /// Takes the identity that a resume has won, and starts to renew its lease.
    pub fn take_over(&mut self, world: &mut World, txn: Txn, turn: Turn, since: Micros) {
        self.let_go_unanswered(world);
        self.set_identity(world, txn);
        let identity = self.identity();
        (identity.opened, identity.since) = (true, since);
        identity.resumes =
            Some(Resumes { turn, secondaries: Vec::new(), has_ended: false, has_unlocked: false, seals: false }.into());
        self.options.lease_ms = txn.lease_ms;
        world.heartbeats.join(world.router.now, self.handle, txn, since, self.alive_at);
    }

    fn set_identity(&mut self, world: &mut World, txn: Txn) {
        self.identity = Some(Identity {
            txn,
            cluster: world.router.map.cluster,
            reading: world.router.reading(txn.primary).clock,
            opened: false,
            opened_at: world.now(),
            hold_until: hold_until(world.now(), self.options.max_hold_ms),
            refused: false,
            opens_in_line: false,
            seq: 0,
            secondaries: Shards::new(),
            patient: Shards::new(),
            implicit_prepares: ImplicitPrepares::default(),
            carried: Vec::new(),
            releases: Vec::new(),
            commit_sent: false,
            verdict: None,
            since: world.now(),
            resumes: None,
        });
    }

    /// Takes a new identity and starts to renew its lease, or waits for the reading and the sign of life that this needs.
    /// The operation must have no other call open.
    pub fn identify_with_lease(&mut self, world: &mut World, primary: GroupId) -> bool {
        let (now, reading) = (world.now(), world.router.reading(primary));
        let interval = heartbeats::interval(self.options.lease_ms);
        // The new lease would count from now, and not from its owner's last sign of life.
        if self.alive_at.is_some_and(|alive_at| now > alive_at + interval * 3 / 2) {
            return false;
        }
        if reading.clock == 0 || now - reading.heard_at > interval {
            if self.calls.is_empty() {
                self.call(world, Target::Leader(primary), Request::Probe);
            }
            return false;
        }
        self.close_calls(world);
        self.identify(world, primary);
        world.heartbeats.join(now, self.handle, self.identity().txn, now, self.alive_at);
        true
    }

    /// The next lock request to `shard`. It takes no keys and does not wait until told to.
    pub fn lock_request(&mut self, shard: GroupId, start_ts: Timestamp, pinned: bool) -> Lock {
        let identity = self.identity.as_mut().expect("an identity is chosen before it locks");
        identity.seq += 1;
        let opens = shard == identity.txn.primary && !identity.opened;
        let Options { ref name, address, max_hold_ms, .. } = self.options;
        let open = opens.then(|| Open { reading: identity.reading, name: name.clone(), address, max_hold_ms });
        let (txn, seq) = (identity.txn, identity.seq);
        let pinned = match pinned {
            false if self.says_it_is_blind => Pinned::Blind(format::New(())),
            false => Pinned::No,
            true if self.phase == Phase::Ending => Pinned::ForCommit,
            true => Pinned::Wholly,
        };
        Lock {
            txn,
            seq,
            open,
            start_ts,
            pinned,
            keys: Vec::new(),
            wait: Wait::No,
            yielding: false,
            terms: self.terms(),
        }
    }

    /// Gives back keys that were asked for, and any place in line, but no firm prelock. It goes on after the operation ends.
    pub fn release(&mut self, world: &mut World, shard: GroupId, asked: &[(Key, Expect)]) {
        let owner = Owner::Txn(self.handle);
        self.identity().seq += 1;
        for asked in chunk::all(asked) {
            let of_kind = |shares| asked.iter().filter(move |(_, expect)| expect.share().is_some() == shares);
            let rows = of_kind(false).map(|(key, _)| key);
            let keys = Vec::from_iter(rows.filter(|&key| !self.prelocks.firm.contains(key)).cloned());
            keys.iter().for_each(|key| self.prelocks.remove(key));
            let shares = of_kind(true).map(|(key, _)| (key.clone(), self.reserved(key))).collect();
            let identity = self.identity();
            let release = Release { txn: identity.txn, seq: identity.seq, keys, shares, unlock: None };
            identity.releases.push((world.router.open(owner, Target::Leader(shard), Request::Release(release)), shard));
        }
    }

    pub fn is_releasing(&self, shard: GroupId) -> bool {
        self.identity.as_ref().is_some_and(|identity| identity.releases.iter().any(|&(_, at)| at == shard))
    }

    /// The lease is proven to last until then, short of an operator's abort.
    pub fn lease_end(&self, world: &World) -> Micros {
        let Some(&Identity { txn, since, hold_until, .. }) = self.identity.as_ref() else { return 0 };
        let (from, interval) = (world.heartbeats.counts_from(txn).unwrap_or(since), heartbeats::interval(txn.lease_ms));
        // The shard counts from the reading that it was sent, and takes an older one for an opening than a renewal does.
        let slack = if from == since { limits::longest_round_trip_ms(txn.lease_ms) * MS } else { interval / 2 };
        (from + Micros::from(txn.lease_ms) * MS - slack).min(hold_until)
    }

    /// Stops renewing and releasing. Sends nothing.
    pub fn let_go(&mut self, world: &mut World) {
        self.let_go_unanswered(world);
        if let Some(identity) = &mut self.identity {
            identity.releases.drain(..).for_each(|(id, _)| world.router.close(id));
            world.heartbeats.leave(identity.txn);
        }
    }

    /// Tells the other shards a verdict, once.
    pub fn resolve(&mut self, world: &mut World, verdict: Verdict) {
        self.let_go(world);
        let (identity, committed) = (self.identity(), matches!(verdict, Verdict::Committed(_)));
        for shard in identity.secondaries.drain(..) {
            let carried = identity.carried.iter_mut().find(|(to, _)| *to == shard && committed);
            let carried =
                identity.commit_sent.then(|| carried.map(|(_, writes)| std::mem::take(writes)).unwrap_or_default());
            let request = Request::Resolve { txn: identity.txn.id, verdict, carried };
            if committed && identity.patient.contains(&shard) {
                world.router.tell_soon(shard, request);
            } else {
                world.router.tell(shard, request);
            }
        }
        if verdict.ends_hold() {
            self.resolve_hold(world, verdict);
        }
    }

    /// The request that rolls the identity back. Unless a commit has been sent its answer is certain, so
    /// the other shards are told at once.
    pub fn start_rollback(&mut self, world: &mut World) -> Request {
        self.let_go(world);
        if !self.commit_sent() {
            self.resolve(world, Verdict::RolledBack { reason: AbortReason::Requested, floor: self.start_ts });
        }
        Request::Rollback { txn: self.identity().txn.id, start_ts: self.start_ts }
    }

    /// Ends the identity without waiting. If it has sent a commit and has no verdict, nothing is touched.
    pub fn abort(&mut self, world: &mut World) {
        self.close_calls(world);
        let Some(&Identity { txn, verdict, commit_sent, refused, .. }) = self.identity.as_ref() else { return };
        if let Some(verdict) = verdict {
            self.resolve(world, verdict);
        } else if commit_sent {
            self.let_go(world);
        } else {
            let rollback = self.start_rollback(world);
            if !refused {
                world.router.open(Owner::Until(world.give_up_at()), Target::Leader(txn.primary), rollback);
            }
            self.identity().verdict =
                Some(Verdict::RolledBack { reason: AbortReason::Requested, floor: self.start_ts });
        }
    }

    /// Ends an identity that the application has not seen, so that the next call takes a new one.
    pub fn discard_identity(&mut self, world: &mut World) {
        self.abort(world);
        if let Some(identity) = self.identity.take() {
            world.router.stats.restarts += 1;
            self.discarded = Some(identity.txn.id);
        }
        self.lost = None;
    }
}
