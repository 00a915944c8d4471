//! What a certificate that is read-only, or limited to key prefixes, may do.
//!
//! Invariant: a request passes only if every key that it names is permitted, and every transaction that it names is
//! in the certificate's scope.
//!
//! Keys alone are not enough. A rollback, a resolve or a commit without writes names no key, yet decides the fate of
//! all that its transaction has touched. So the top bits of a transaction's number are a hash of the prefixes under
//! which it runs: its scope. A limited holder can only create transactions in its own scope, and so all of those
//! touch only its keys. No node has to remember who began a transaction. The hash is short, so the authority sees to it that
//! different prefixes never share a scope.
//!
//! The one exception is what a node has sealed in an [envelope](Request::Sealed).
//!
//! The matches here list every variant and field, so that a new one does not compile until it has been judged.

use crate::*;
use xxhash_rust::xxh3::xxh3_64;

/// The bits of a transaction's number below its scope. They wrap long after the oldest verdict is gone.
const COUNTER_BITS: u32 = 40;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the certificate {0}")]
pub struct Forbidden(String);

type Check = Result<(), Forbidden>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Permissions {
    read_only: bool,
    /// Sorted. Empty permits every key.
    prefixes: Vec<Key>,
    /// Zero without prefixes.
    scope: u64,
}

impl Permissions {
    pub const ALL: Permissions = Permissions { read_only: false, prefixes: Vec::new(), scope: 0 };
    pub const SCOPES: std::ops::Range<u64> = 1..1 << (u64::BITS - COUNTER_BITS);

    pub fn new(read_only: bool, mut prefixes: Vec<Key>) -> Permissions {
        prefixes.sort();
        prefixes.dedup();
        let hash = xxh3_64(&postcard::to_stdvec(&prefixes).expect("writing to memory cannot fail"));
        let scope = if prefixes.is_empty() { 0 } else { (hash >> COUNTER_BITS).max(1) };
        Permissions { read_only, prefixes, scope }
    }

    /// For prefixes whose hash is taken. `None` without prefixes, or if there is no such scope.
    pub fn with_scope(&self, scope: u64) -> Option<Permissions> {
        (self.scope != 0 && Permissions::SCOPES.contains(&scope)).then(|| Permissions { scope, ..self.clone() })
    }

    pub fn scope(&self) -> u64 {
        self.scope
    }

    pub fn prefixes(&self) -> &[Key] {
        &self.prefixes
    }

    pub fn is_read_only(&self) -> bool {
        self.read_only
    }

    pub fn is_limited(&self) -> bool {
        self.read_only || !self.prefixes.is_empty()
    }

    /// The number of a coordinator's `count`th transaction, if it runs under these permissions.
    pub fn number(&self, count: u64) -> u64 {
        self.scope << COUNTER_BITS | count & ((1 << COUNTER_BITS) - 1)
    }

    pub fn read(&self, key: &[u8]) -> Check {
        self.require(self.permits(key), || format!("does not cover \"{}\"", key.escape_ascii()))
    }

    /// The range must lie within one prefix, or within several that touch.
    pub fn read_range(&self, start: &[u8], end: Option<&[u8]>) -> Check {
        let pass = |key: Key, prefix: &Key| if key.starts_with(prefix) { prefix_end(prefix) } else { Some(key) };
        let first_forbidden = || self.prefixes.iter().try_fold(Key::copy_from_slice(start), pass);
        let permitted =
            self.prefixes.is_empty() || first_forbidden().is_none_or(|limit| end.is_some_and(|end| end <= &limit[..]));
        self.require(permitted, || format!("does not cover the whole range from \"{}\"", start.escape_ascii()))
    }

    /// Locking counts as writing, since it keeps others from it.
    pub fn write<'a>(&self, keys: impl IntoIterator<Item = &'a Key>) -> Check {
        if self.read_only {
            return Err(Forbidden("is read-only".to_owned()));
        }
        keys.into_iter().try_for_each(|key| self.read(key))
    }

    /// Asking what became of a transaction.
    pub fn observe(&self, txn: TxnId) -> Check {
        self.require(self.in_scope(txn), || format!("does not cover transaction {txn}, which ran under other prefixes"))
    }

    /// Acting for a transaction, on these keys.
    pub fn act<'a>(&self, txn: TxnId, keys: impl IntoIterator<Item = &'a Key>) -> Check {
        self.write(keys).and_then(|()| self.observe(txn))
    }

    fn act_on<'a>(&self, txn: &Txn, terms: &Terms, keys: impl IntoIterator<Item = &'a Key>) -> Check {
        let Terms { resumes, has_max_hold: _, attempt: _ } = terms;
        self.act(txn.id, keys).and_then(|()| resumes.iter().try_for_each(|turn| self.observe(turn.hold)))
    }

    pub fn check(&self, request: &Request) -> Check {
        if !self.is_limited() {
            return Ok(());
        }
        match request {
            Request::Map | Request::Timestamp | Request::OracleClock | Request::Probe | Request::Echo(_) => Ok(()),
            Request::Check { .. } | Request::Reserve { .. } | Request::Unreserve { .. } | Request::Refused(_) => Ok(()),
            // `confine` deals with the first, and `redact` with the replies to the others.
            #[cfg(feature = "next-format")]
            Request::Mark(_) => Ok(()),
            Request::Pin(_) | Request::Leases { .. } | Request::Activity | Request::Status => Ok(()),
            Request::Get(Get { at: _, keys }) => keys.iter().try_for_each(|key| self.read(key)),
            Request::Scan(Scan { at: _, start, end, limit: _, order: _ }) => self.read_range(start, end.as_deref()),
            Request::ListCommits(ListCommits { ranges, after: _, page: _, prefetched: _ })
            | Request::ListWrites(ListWrites { ranges, txns: _, page: _, resume: _, prefetched: _ }) => {
                ranges.0.iter().try_for_each(|(start, end)| self.read_range(start, end.as_deref()))
            }
            Request::Verify(verify) => {
                let Verify { txn, ranges, start_ts: _, at: _ } = &**verify;
                txn.iter().try_for_each(|&txn| self.observe(txn))?;
                ranges.0.iter().try_for_each(|(start, end)| self.read_range(start, end.as_deref()))
            }
            // A name belongs to one range and one owner, so nobody moves a bookmark that is not theirs.
            Request::Subscribe(subscriber, _) => self.read_range(&subscriber.start, subscriber.end.as_deref()),
            // A name belongs to one owner, and gives others only a timestamp.
            Request::Snapshot(..) | Request::Undated(_) => Ok(()),
            Request::Available(key) => self.read(&key.0),
            Request::Held { start, end, limit: _ } => self.read_range(start, end.as_deref()),
            Request::Locks { prefix, limit: _ } => self.read_range(prefix, prefix_end(prefix).as_deref()),
            Request::Lock(Lock { txn, keys, seq: _, open: _, start_ts: _, pinned: _, wait: _, yielding: _, terms }) => {
                self.act_on(txn, terms, keys.iter().map(|(key, _)| key))
            }
            Request::Release(Release { txn, keys, shares, seq: _, unlock }) => {
                let terms = unlock.map(|Unlock { terms, start_ts: _ }| terms).unwrap_or_default();
                self.act_on(txn, &terms, keys.iter().chain(shares.iter().map(|(key, _)| key)))
            }
            Request::Prewrite(Prewrite { txn, terms, writes, start_ts: _ }) => {
                self.act_on(txn, terms, writes.iter().map(|write| &write.key))
            }
            Request::Prepare(prepare) => {
                let Prepare { txn, terms, rows, publish: _, writes: _, write_bytes: _, ttl_ms: _, nets: _ } = prepare;
                let published = prepare.published().iter().map(|(key, _)| key);
                self.act_on(txn, terms, rows.iter().map(|row| &row.key).chain(published))
            }
            Request::Commit(Commit { packed: Some(_), .. }) => Err(Forbidden("may not load rows in bulk".to_owned())),
            Request::Commit(Commit {
                txn,
                writes,
                carried,
                start_ts: _,
                min_commit: _,
                patience_ms: _,
                others: _,
                one_shot: _,
                packed: None,
            }) => {
                let carried = carried.iter().flat_map(|(_, writes)| writes);
                self.act(txn.id, writes.iter().chain(carried).map(|write| &write.key))
            }
            Request::Resolve { txn, carried, verdict: _ } => {
                self.act(*txn, carried.iter().flatten().map(|write| &write.key))
            }
            Request::Rollback { txn, start_ts: _ } => self.act(*txn, []),
            Request::Heartbeat(beat) => {
                let mut txns = beat.listed().map(|(_, txn)| txn).chain(beat.noted().map(|(_, txn)| txn));
                self.write([]).and_then(|()| txns.try_for_each(|txn| self.observe(txn)))
            }
            Request::Detach(Detach {
                txn,
                seq: _,
                reading: _,
                ttl_ms: _,
                start_ts: _,
                part: _,
                saved: _,
                secret: _,
                published,
            }) => self.act(txn.id, published.0.iter().map(|(key, _)| key)),
            // Whoever finds a hold can commit it.
            Request::Publisher(key) => self.write([&key.0]),
            Request::FindHold(find) => self.act(find.0.hold, [&find.0.key]),
            Request::Resume(Resume {
                hold,
                txn,
                secret: _,
                nonce: _,
                reading: _,
                part: _,
                address: _,
                prefixes: _,
            }) => self.act(*hold, []).and_then(|()| self.observe(*txn)),
            Request::ExtendHold(extend) => self.act(extend.hold, []),
            Request::EndHold(Turn { hold, number: _, floor: _ }) => self.act(*hold, []),
            Request::Sealed(_) => Err(Forbidden("has brought an envelope that this node cannot open".to_owned())),
            // A shard gives its questions to whoever brings answers.
            Request::Question { .. } | Request::Answer(_) | Request::CancelBond(_) | Request::BondCancelled(_) => {
                Err(Forbidden("may carry a shard's questions and answers only in an envelope".to_owned()))
            }
            // An old timestamp would do for a new one, and others' reads would miss commits.
            Request::Stamp(_) | Request::Stamped(..) => {
                Err(Forbidden("may carry a shard's timestamp only in an envelope".to_owned()))
            }
            Request::Outcome { txn, unopened: _ } => self.observe(*txn),
            Request::Restoring(_)
            | Request::Reopen(_)
            | Request::Replay(_)
            | Request::Restores(_)
            | Request::Lost(_) => Err(Forbidden("may not restore a shard".to_owned())),
            Request::Command(_) | Request::Abort { .. } | Request::SkipPast(_) => {
                Err(Forbidden("may not change the whole cluster".to_owned()))
            }
        }
    }

    /// The same for all certificates with these limits, and so after a renewal. Zero without limits.
    pub fn owner(&self) -> u64 {
        self.scope << 1 | u64::from(self.read_only)
    }

    /// Whether an owner has no prefixes, or the same as the other.
    pub fn may_see(owner: u64, other: u64) -> bool {
        [0, other >> 1].contains(&(owner >> 1))
    }

    /// A pin replaces its coordinator's last one, and a consumer moves its name's bookmark. So both say whose they are.
    /// A resumer says what it may see, since one without limits may have added any key to its hold.
    pub fn confine(&self, request: &mut Request) {
        match request {
            Request::Pin(Pins { owner, .. }) => *owner = self.owner(),
            Request::Snapshot(owner, _) if self.is_limited() => *owner = self.owner(),
            Request::Resume(resume) => resume.prefixes.clone_from(&self.prefixes),
            Request::ExtendHold(extend) if !self.prefixes.is_empty() => extend.prefixes.clone_from(&self.prefixes),
            Request::FindHold(find) if !self.prefixes.is_empty() => find.0.prefixes.clone_from(&self.prefixes),
            Request::Subscribe(subscriber, _) if self.is_limited() => subscriber.owner = self.owner(),
            _ => {}
        }
    }

    /// Takes other keys, and other scopes' leases, out of a reply.
    pub fn redact(&self, response: &mut Response) {
        if self.prefixes.is_empty() {
            return;
        }
        match response {
            Response::Leases(leases) => leases.retain(|lease| self.in_scope(lease.txn)),
            Response::Blocked { holder, key: _ } | Response::Queued { holder: Some(holder), .. } => {
                holder.name = holder.name.take().filter(|_| self.in_scope(holder.txn))
            }
            Response::Activity(activity) => self.redact_activity(activity),
            Response::Status(status) => self.redact_status(status),
            // These hold no key or value but those that the request asked for.
            Response::Done
            | Response::NotLeader { .. }
            | Response::Leader { .. }
            | Response::Invalid(_)
            | Response::Forbidden(_)
            | Response::OtherOwner(_)
            | Response::Overloaded
            | Response::TooOld
            | Response::Damaged { .. }
            | Response::Map(_)
            | Response::Timestamp(_)
            | Response::OracleClock { .. }
            | Response::MayBeUndated(_)
            | Response::Undated(_)
            | Response::Echo(_)
            | Response::JobDone(_)
            | Response::Missing { .. }
            | Response::Reserved
            | Response::NoRoom { .. }
            | Response::Granted(_)
            | Response::Free(_)
            | Response::Queued { holder: None, .. }
            | Response::Resumed(_)
            | Response::Publisher(_)
            | Response::Found(_)
            | Response::NotDetached
            | Response::Replaced
            | Response::Extended { .. }
            | Response::BeyondPrefixes
            | Response::Held { .. }
            | Response::Available(_)
            | Response::Published(_)
            | Response::Unexpected { .. }
            | Response::Insufficient { .. }
            | Response::Conflict { .. }
            | Response::Deadlock
            | Response::Stale
            | Response::Prewritten { .. }
            | Response::Demoted
            | Response::LockLost
            | Response::LockMemoryFull
            | Response::DiskFull { .. }
            | Response::Decided(_)
            | Response::Undecided
            | Response::Errand(_)
            | Response::Moved { .. }
            | Response::Noted
            | Response::Renewed { .. }
            | Response::Values { .. }
            | Response::Rows { .. }
            | Response::Verified { .. }
            | Response::Commits(_)
            | Response::Writes(_)
            | Response::Bookmark(..)
            | Response::Readable(_)
            | Response::Snapshots(_)
            | Response::Restores(_)
            | Response::Lost(_)
            | Response::Locks(_) => {}
        }
    }

    pub fn redact_status(&self, status: &mut NodeStatus) {
        if self.prefixes.is_empty() {
            return;
        }
        status.old_clients.clear();
        status.expiring.0.clear();
        for replica in &mut status.replicas {
            self.redact_activity(&mut replica.activity);
            replica.integrity.lost_ranges.clear();
        }
    }

    fn redact_activity(
        &self,
        Activity {
            #[cfg(feature = "next-format")]
                mark: _,
            hottest,
            oldest,
            oldest_hold_ms: _,
            handoffs,
            oldest_snapshot,
            consumers,
            snapshots,
            counters: _,
            load,
            open: _,
            locks: _,
            waiters: _,
            loss: _,
            lacks_lock_memory: _,
            splitting_ms: _,
            is_replaying: _,
        }: &mut Activity,
    ) {
        oldest_snapshot.take_if(|_| self.scope != 0);
        consumers.retain(|_| self.scope == 0);
        snapshots.retain(|_| self.scope == 0);
        load.tags.retain(|_| self.prefixes.is_empty());
        hottest.retain(|lock| self.permits(&lock.key));
        oldest.retain(|lock| self.permits(&lock.key));
        handoffs.retain(|handoff| self.permits(&handoff.key));
    }

    fn permits(&self, key: &[u8]) -> bool {
        self.prefixes.is_empty() || self.prefixes.iter().any(|prefix| key.starts_with(prefix))
    }

    fn in_scope(&self, txn: TxnId) -> bool {
        self.scope == 0 || txn.number >> COUNTER_BITS == self.scope
    }

    fn require(&self, permitted: bool, otherwise: impl FnOnce() -> String) -> Check {
        if permitted {
            return Ok(());
        }
        let prefixes: Vec<_> = self.prefixes.iter().map(|prefix| format!("\"{}\"", prefix.escape_ascii())).collect();
        Err(Forbidden(format!("is limited to keys under {}, and {}", prefixes.join(", "), otherwise())))
    }
}

impl TxnId {
    /// Whether every certificate that may act for this transaction may act for the other too.
    pub fn speaks_for(self, other: TxnId) -> bool {
        [0, other.number >> COUNTER_BITS].contains(&(self.number >> COUNTER_BITS))
    }
}

/// The first key after all that start with `prefix`, if there is one.
pub fn prefix_end(prefix: &[u8]) -> Option<Key> {
    let last = prefix.iter().rposition(|&byte| byte < u8::MAX)?;
    Some([&prefix[..last], &[prefix[last] + 1]].concat().into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    fn key() -> impl Strategy<Value = Key> {
        prop::collection::vec(prop::sample::select(&[0u8, 1, 254, 255][..]), 0..4).prop_map(Key::from)
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]
        #[test]
        fn a_permitted_range_holds_only_permitted_keys(
            prefixes in prop::collection::vec(key(), 1..3),
            (start, end) in (key(), prop::option::of(key())),
            keys in prop::collection::vec(key(), 200),
        ) {
            let permissions = Permissions::new(false, prefixes.clone());
            if permissions.read_range(&start, end.as_deref()).is_ok() {
                let mut inside = keys.iter().filter(|&key| *key >= start && end.as_ref().is_none_or(|end| key < end));
                prop_assert!(inside.all(|key| permissions.read(key).is_ok()));
            }
            prop_assert!(permissions.read_range(&prefixes[0], prefix_end(&prefixes[0]).as_deref()).is_ok());
        }
    }

    #[test]
    fn the_scope_depends_on_the_set_of_prefixes_alone() {
        let number = |read_only, prefixes: &[&'static str]| {
            Permissions::new(read_only, prefixes.iter().copied().map(Key::from).collect()).number(7)
        };
        assert_eq!(number(true, &[]), 7);
        assert_eq!(number(false, &["a", "b"]), number(true, &["b", "a", "b"]));
        assert_ne!(number(false, &["a", "b"]), number(false, &["ab"]));
    }

    #[test]
    fn a_limited_holder_cannot_replace_an_unlimited_coordinators_pin() {
        for permissions in [Permissions::new(true, Vec::new()), Permissions::new(false, vec!["seat/".into()])] {
            let theirs = Request::Pin(Pins { coordinator: 9, ..Pins::default() });
            let mut own = theirs.clone();
            permissions.confine(&mut own);
            assert_ne!(own, theirs);
        }
    }
}
