//! Hands a transaction to its record, and takes one over from there.
//!
//! Invariant: a coordinator acts for a transaction only while it is the only one that can.
//!
//! The handle has a secret, and leaves this coordinator in the same step in which it forgets the identity. So an
//! old owner has nothing left to send, and a detach that fails may roll back: nobody has its handle. A resumer has no
//! identity until the primary has said that it won, so one that loses, or never hears, neither renews nor rolls back.

use super::{Advance, Progress, ended, pending, refusal};
use crate::heartbeats;
use crate::router::{Reading, Target};
use crate::txn::{Phase, Transaction};
use crate::world::World;
use crate::*;
use leasehold_proto::limits::*;
use leasehold_proto::*;

pub(crate) struct Detaching {
    ttl_ms: u32,
    secret: u128,
    saved: Bytes,
    /// The other shards that must still hear that the lease may end sooner than they think.
    unwarned: Vec<GroupId>,
    /// The parts that are durable.
    parts: usize,
    /// That of the next part, once it has been sent.
    seq: Option<u32>,
    failure: Option<Error>,
    give_up_at: Micros,
}

impl Detaching {
    pub fn new(txn: &mut Transaction, world: &World, ttl: Micros, secret: u128) -> Result<Detaching, Error> {
        let ttl_ms = u32::try_from(ttl.div_ceil(MS)).ok().filter(|ms| (1..=MAX_LEASE_MS).contains(ms));
        let too_long = || Error::Invalid(format!("a detach must last from 1 ms to {} s", MAX_LEASE_MS / 1000));
        let ttl_ms = ttl_ms.ok_or_else(too_long)?;
        if txn.phase != Phase::Established {
            return Err(Error::Invalid("only a transaction that has a lock or a token can be detached".into()));
        }
        let saved = txn.save();
        within("a detached transaction", saved.len(), MAX_DETACHED_BYTES)?;
        let identity = txn.identity();
        let unwarned = if ttl_ms < identity.txn.lease_ms { identity.secondaries.clone() } else { Vec::new() };
        let give_up_at = world.give_up_at();
        Ok(Detaching { ttl_ms, secret, saved, unwarned, parts: 0, seq: None, failure: None, give_up_at })
    }

    pub fn reply(&mut self, txn: &mut Transaction, world: &World, reply: Reply) {
        match reply.response {
            Response::Done if reply.group == txn.identity().txn.primary => {
                (self.parts, self.seq) = (self.parts + 1, None)
            }
            Response::Done => self.unwarned.retain(|&shard| shard != reply.group),
            // The reply has brought a fresh reading.
            Response::Stale => return,
            response => self.failure = Some(refusal(response)),
        }
        self.give_up_at = world.give_up_at();
    }

    fn all_parts(&self) -> usize {
        self.saved.len().div_ceil(CHUNK_BYTES)
    }

    pub fn advance(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<HoldHandle> {
        if let Some(error) = txn.verdict().map(ended).or(self.failure.take()) {
            return Err(error);
        }
        let id = txn.identity().txn;
        if self.parts == self.all_parts() {
            txn.let_go(world);
            (txn.identity, txn.phase) = (None, Phase::Detached);
            let cluster = world.router.map.cluster;
            return Ok(Progress::Done(HoldHandle { cluster, txn: id.id, primary: id.primary, secret: self.secret }));
        }
        let progress = pending(world, self.give_up_at)?;
        // A release that was given up would leave its keys held.
        if txn.has_calls() || !txn.identity().releases.is_empty() {
            return Ok(progress);
        }
        let (reading, ttl_ms) = (world.router.reading(id.primary).clock, self.ttl_ms);
        let warning = Detach {
            txn: id,
            seq: 1,
            reading,
            ttl_ms,
            start_ts: txn.start_ts,
            part: 0,
            saved: Bytes::new(),
            secret: None,
        };
        for &shard in &self.unwarned {
            txn.call(world, Target::Leader(shard), Request::Detach(warning.clone()));
        }
        if self.unwarned.is_empty() {
            let seq = *self.seq.get_or_insert_with(|| txn.identity().next_seq());
            let start = self.parts * CHUNK_BYTES;
            let saved = self.saved.slice(start..self.saved.len().min(start + CHUNK_BYTES));
            let secret = (self.parts + 1 == self.all_parts()).then_some(self.secret);
            let detach = Detach { seq, part: self.parts as u32, saved, secret, ..warning };
            txn.call(world, Target::Leader(id.primary), Request::Detach(detach));
        }
        Ok(progress)
    }

    /// Once the last part has been sent, heartbeats may no longer count. So the transaction cannot go on.
    pub fn undo(self, txn: &mut Transaction, world: &mut World) {
        if self.parts + usize::from(self.seq.is_some()) == self.all_parts() {
            txn.abort(world);
        }
    }
}

pub(crate) struct Resuming {
    handle: HoldHandle,
    nonce: TxnId,
    /// When the request that may have won was first sent, and with which reading.
    sent: Option<(Micros, Reading)>,
    saved: Vec<u8>,
    parts: u32,
    is_whole: bool,
    failure: Option<Error>,
    give_up_at: Micros,
}

impl Resuming {
    pub fn new(txn: &Transaction, world: &mut World, handle: HoldHandle) -> Result<Resuming, Error> {
        if handle.cluster != world.router.map.cluster || handle.primary as usize >= world.router.map.shards.len() {
            return Err(Error::Invalid("the handle is from another cluster".into()));
        }
        if txn.identity.is_some() || txn.start_ts != Timestamp::NONE || !txn.writes.is_empty() {
            return Err(Error::Invalid("a resume must be a transaction's first call".into()));
        }
        let (nonce, give_up_at) = (world.next_txn(&txn.options), world.give_up_at());
        Ok(Resuming {
            handle,
            nonce,
            sent: None,
            saved: Vec::new(),
            parts: 0,
            is_whole: false,
            failure: None,
            give_up_at,
        })
    }

    pub fn reply(&mut self, txn: &mut Transaction, world: &mut World, reply: Reply) {
        match reply.response {
            Response::Resumed(Resumed { lease_ms, seq, saved, is_last }) => {
                if let (None, Some((sent_at, reading))) = (&txn.identity, self.sent) {
                    let since = sent_at.min(reading.heard_at + heartbeats::interval(lease_ms));
                    txn.take_over(
                        world,
                        Txn { id: self.handle.txn, primary: self.handle.primary, lease_ms },
                        seq,
                        since,
                    );
                }
                self.saved.extend_from_slice(&saved);
                (self.parts, self.is_whole, self.give_up_at) = (self.parts + 1, is_last, world.give_up_at());
            }
            Response::Stale => {}
            response => self.failure = Some(refusal(response)),
        }
    }

    pub fn advance(&mut self, txn: &mut Transaction, world: &mut World) -> Advance<()> {
        if let Some(error) = txn.verdict().map(ended).or(self.failure.take()) {
            return Err(error);
        }
        if self.is_whole {
            return txn.restore(world, &self.saved).map(Progress::Done);
        }
        let progress = pending(world, self.give_up_at)?;
        if !txn.has_calls() {
            let HoldHandle { txn: id, primary, secret, .. } = self.handle;
            let (reading, address) = (world.router.reading(primary), txn.options.address);
            self.sent = Some((world.now(), reading));
            let resume =
                Resume { txn: id, secret, nonce: self.nonce, reading: reading.clock, part: self.parts, address };
            txn.call(world, Target::Leader(primary), Request::Resume(resume));
        }
        Ok(progress)
    }

    /// The work was another transaction's, so this handle must not go on as a new one.
    pub fn undo(self, txn: &mut Transaction, world: &mut World) {
        txn.start_ending();
        txn.abort(world);
    }
}
