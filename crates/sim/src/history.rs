//! The record of a run, which the checks judge once it is over.

use crate::claims::Claims;
use crate::inherited::Inherited;
use crate::published::{Rows, Search};
use crate::time::{MS, Micros, NEVER, SECOND};
use leasehold_coordinator::{Committed, Error, HoldHandle, Strength};
use leasehold_proto::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::{BTreeMap, BTreeSet};

/// A transaction's writes. `None` deletes.
pub type Writes = BTreeMap<Key, Option<Value>>;

/// A counter's value, unless the row holds something else.
pub fn number(value: Option<&Value>) -> Option<i64> {
    value.map_or(Some(0), |value| String::from_utf8_lossy(value).parse().ok())
}

/// A row that holds no number stays as it is.
pub fn plus(value: Option<Value>, delta: i64) -> Option<Value> {
    number(value.as_ref()).and_then(|number| number.checked_add(delta)).map(|sum| sum.to_string().into()).or(value)
}

#[derive(Default)]
pub struct History {
    /// The longest round trip between two zones.
    pub distance: Micros,
    pub txns: Vec<TxnRecord>,
    /// The newest that any node has had, also while all that have it are down. It tells who had which key under any layout.
    pub map: ClusterMap,
    /// Each verdict, and when a replica first applied it. It settles commits whose outcome nobody heard.
    pub verdicts: FxHashMap<TxnId, (Verdict, Micros)>,
    /// Each verdict on it that was logged, and when that was first on two disks.
    pub durable: FxHashMap<TxnId, Vec<(Verdict, Micros)>>,
    /// When requests for each of a shard's rows reached a node, from the coordinator or relayed.
    pub asked: FxHashMap<(TxnId, GroupId), BTreeMap<Key, Vec<Micros>>>,
    /// When its coordinator first sent a rollback, as it does for a commit that fails.
    pub given_up: FxHashMap<TxnId, Micros>,
    /// The same to any of its shards. The others are told even while its primary has no leader.
    pub freed: FxHashMap<TxnId, Micros>,
    /// When a commit request first reached a node.
    pub commit_arrived: FxHashMap<TxnId, Micros>,
    /// When each request to resume a hold, or to detach, reached a node, in order. The first has its resumer.
    pub resumes_arrived: FxHashMap<TxnId, Vec<(TxnId, Micros)>>,
    pub detaches_arrived: FxHashMap<TxnId, Vec<Micros>>,
    /// When each application was told to have a transaction rolled back, as its own earlier attempt.
    pub superseded: Vec<(usize, TxnId, Micros)>,
    /// Each with its ttl.
    pub extensions_arrived: FxHashMap<TxnId, Vec<(Micros, Micros)>>,
    /// The latest end that each hold has been promised by an extension.
    pub extended_until: FxHashMap<TxnId, Micros>,
    pub aborts_arrived: FxHashSet<TxnId>,
    /// From an operator's command that may have given commits up, until all nodes were whole again.
    pub unsafe_recoveries: Vec<(Micros, Micros)>,
    /// A replica whose store was beyond every log while the leader had holes, and a range that another had damaged then.
    pub stranded: Vec<(leasehold_proto::GroupId, leasehold_proto::NodeId, leasehold_machine::rows::Hole)>,
    /// Each range that was damaged, and whether all the shard's replicas were up and level then.
    pub damage: Vec<(leasehold_proto::GroupId, leasehold_machine::rows::Hole, bool)>,
    /// When a replica of the group found damage that only this node could mend.
    pub sole_sources: Vec<(GroupId, leasehold_proto::NodeId, Micros)>,
    /// When a shard called a key damaged, while the replicas that may have had a sound copy were away.
    pub last_copies: Vec<(leasehold_proto::GroupId, Option<Key>, Micros)>,
    /// The holds that an application has asked to roll back or to settle.
    pub ends_asked: FxHashSet<TxnId>,
    /// When the first entry of each of a group's terms was written.
    pub terms: BTreeMap<(GroupId, u64), Micros>,
    /// When a call of each coordinator was lost on a connection that had ended without its knowing.
    pub misdirected: Vec<(usize, Micros)>,
    pub claims: Claims,
    pub inspections: Vec<Inspection>,
    pub listings: Vec<Listing>,
    pub feeds: Vec<FeedRecord>,
    pub waits: Vec<LockWait>,
    /// The shards' own commits that are on two disks, for expired and published rows: by which shard, and when they were logged.
    pub expiries: BTreeMap<TxnId, (GroupId, Micros, Writes)>,
    /// Each deletion that a replica has stored, and the earlier write that it names if it withdraws a published row.
    pub deletions: BTreeMap<(Key, Timestamp), Option<Timestamp>>,
    pub searches: Vec<Search>,
    /// The start timestamp in each transaction's request to detach.
    pub detached_at: FxHashMap<TxnId, Timestamp>,
    /// When it was judged.
    pub until: Micros,
    /// When a node first told a caller of each highest timestamp of the oracle.
    pub issued: Vec<(Micros, Timestamp)>,
    /// Each primary's stretches of commits without the oracle, with the lowest end that was logged.
    pub undated: BTreeMap<(GroupId, Timestamp), Timestamp>,
    /// The cluster has had format 9 from its start.
    pub began_finalized: bool,
    /// Each named snapshot, and from when until when it is promised.
    pub named: BTreeMap<String, (Timestamp, Micros, Micros)>,
}

/// A call that may wait in line.
pub struct LockWait {
    /// Its place in [`History::txns`].
    pub txn: usize,
    pub identity: Option<TxnId>,
    pub from: Micros,
    pub until: Micros,
}

/// What one consumer of the change feed was given.
pub struct FeedRecord {
    pub range: (Key, Option<Key>),
    pub part: (usize, usize),
    pub after: Timestamp,
    /// Its cursor says that it has all commits up to this.
    pub through: Timestamp,
    pub commits: Vec<Committed>,
}

/// One transaction, or one snapshot, as its application saw it.
#[derive(Clone, Debug, Default)]
pub struct TxnRecord {
    pub app: usize,
    pub lease_ms: u32,
    pub began: Micros,
    /// It was given an old start timestamp.
    pub historic: bool,
    /// It has asked for the snapshot of this name.
    pub opened: Option<String>,
    pub pinned: bool,
    pub serializable: bool,
    pub max_hold: Option<Micros>,
    pub attempt: Option<Nonce>,
    /// If it began with a resume: when that succeeded, or `NEVER`.
    pub resumed: Option<Micros>,
    /// The hold that it has tried to resume.
    pub hold: Option<TxnId>,
    /// The last detach that had been answered before it tried that had given another handle.
    pub has_replaced_handle: bool,
    pub refused_resume: Option<(Error, Micros)>,
    pub inherited: Inherited,
    pub detach: Option<Detach>,
    /// What its hold publishes, less the keys that it has unlocked.
    pub published: Rows,
    pub withdrawn: BTreeSet<Key>,
    /// It stands for a shard's own commit.
    pub is_shards: bool,
    /// Its identities, each with its primary. Only the last can have held what the application saw.
    pub identities: Vec<(TxnId, GroupId)>,
    pub reads: Vec<Read>,
    /// The keys that it was told it holds, and since when.
    pub locks: Vec<(Key, Micros)>,
    pub grants: Vec<Grant>,
    /// When it first made a call that could move its start timestamp.
    pub first_lock_call: Option<Micros>,
    /// When it was first told that each identity has a lease. A call that takes no key may begin one.
    pub leased: Vec<(TxnId, Micros)>,
    /// Those that it has asked to unlock since.
    pub unlocked: Vec<Unlocked>,
    /// The keys that it was not given, and has not asked for again.
    pub asked: Vec<Asked>,
    pub prelocks: Vec<Prelock>,
    /// The counters that it could not take from because of these transactions, and when it heard so.
    pub blocked_takes: Vec<(Key, TxnId, Micros)>,
    pub refusals: Vec<Refusal>,
    pub errors: Vec<(Error, Micros)>,
    pub calls: Vec<Called>,
    pub writes: Writes,
    /// Some of those are packed rows.
    pub loads: bool,
    pub ttls: BTreeMap<Key, Micros>,
    /// What it adds to the rows that it has not written, less what it takes.
    pub deltas: BTreeMap<Key, i64>,
    pub added_to: Vec<(Key, i64)>,
    /// The counters that it has tried to take from. A take that it never heard of may have its reservation.
    pub tried_takes: Vec<Key>,
    /// The counters that it was told it has taken from, and since when.
    pub reservations: Vec<(Key, Micros)>,
    /// When the application asked to commit or roll back, or dropped it.
    pub let_go: Option<Micros>,
    pub commit_began: Option<Micros>,
    /// When its own commit call returned the timestamp.
    pub commit_returned: Option<Micros>,
    /// When its coordinator stopped caring for it.
    pub ended: Option<Micros>,
    /// Everything that anybody was told of its outcome.
    pub told: Vec<(Told, Micros)>,
}

/// A key that a call has newly locked, with the start timestamp after that call.
#[derive(Clone, Debug)]
pub struct Grant {
    pub key: Key,
    pub heard: Micros,
    pub start_ts: Timestamp,
}

#[derive(Clone, Debug)]
pub struct Unlocked {
    pub key: Key,
    pub since: Micros,
    pub until: Micros,
}

#[derive(Clone, Debug)]
pub struct Asked {
    pub key: Key,
    pub identity: TxnId,
    pub began: Micros,
    /// When the call ended without it, or `NEVER` while that runs.
    pub given_up: Micros,
}

#[derive(Clone, Debug)]
pub struct Called {
    pub started: Micros,
    pub ended: Micros,
    /// For a lock.
    pub may_wait: bool,
    /// The rows that it needs. With `None` it may need any shard.
    pub keys: Option<Vec<Key>>,
}

/// A key that an attempt has tried to lock before its work began.
#[derive(Clone, Debug)]
pub struct Prelock {
    pub key: Key,
    pub strength: Strength,
    pub asked: Micros,
    pub granted: Option<Micros>,
    /// It was granted, and the work has made no call since that could have released it.
    pub is_intact: bool,
    /// When the work first asked for the key itself, or to commit or detach.
    pub wanted: Micros,
    /// When the work first made a call that could have released it.
    pub kept_until: Micros,
    /// When a call that would have taken any free key passed over it, while it was intact.
    pub passed_over: Option<Micros>,
}

#[derive(Clone, Debug, Default)]
pub struct Detach {
    pub asked: Micros,
    pub ttl: Micros,
    pub secret: u128,
    /// The new and changed rows.
    pub publish: Rows,
    /// When it failed with an error that says that it has not been accepted.
    pub refused: Option<Micros>,
    /// Both are `Some` once it has succeeded, or somebody has found it.
    pub answered: Option<Micros>,
    pub handle: Option<HoldHandle>,
    /// The places in [`History::txns`] of those that resumed it.
    pub resumers: Vec<usize>,
}

/// All the held keys of one shard, as an application was told them.
pub struct Listing {
    pub shard: GroupId,
    /// It was served under this layout, or an earlier one.
    pub layout: Layout,
    pub asked: Micros,
    pub answered: Micros,
    pub keys: Vec<Key>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Told {
    Committed(Timestamp),
    RolledBack,
}

#[derive(Clone, Debug)]
pub struct Read {
    /// The transaction's start timestamp when the answer came.
    pub at: Timestamp,
    pub seen: Seen,
    /// What the transaction itself had written by then.
    pub own: Writes,
    pub own_deltas: BTreeMap<Key, i64>,
}

#[derive(Clone, Debug)]
pub enum Seen {
    Nothing,
    /// It has unlocked this key, which counts as reading it.
    Unlocked(Key),
    Value(Key, Option<Value>),
    Range {
        start: Key,
        end: Option<Key>,
        limit: usize,
        order: Order,
        rows: Vec<(Key, Value)>,
    },
}

impl Seen {
    /// What it shows of this row, if it covers it. A scan that is full has seen nothing past its last row.
    pub fn shows(&self, key: &Key) -> Option<Option<&Value>> {
        match self {
            Seen::Value(read, value) if read == key => Some(value.as_ref()),
            Seen::Range { start, end, limit, order, rows }
                if start <= key && end.as_ref().is_none_or(|end| key < end) =>
            {
                let reaches = |(last, _): &(Key, _)| if *order == Order::Ascending { key <= last } else { key >= last };
                let row = rows.iter().find(|(read, _)| read == key).map(|(_, value)| value);
                (rows.len() < *limit || rows.last().is_some_and(reaches)).then_some(row)
            }
            _ => None,
        }
    }
}

/// A lock that was refused because the row was not as expected.
#[derive(Clone, Debug)]
pub struct Refusal {
    pub key: Key,
    pub expected: Expect,
    pub answered: Micros,
}

/// The locks of one shard, asked of all its replicas over links that no fault touches.
#[derive(Clone, Debug)]
pub struct Inspection {
    pub at: Micros,
    pub shard: GroupId,
    pub layout: Layout,
    pub answered: Micros,
    /// `None` if no leader answered.
    pub locks: Option<Vec<LockInfo>>,
}

impl History {
    /// Those commits, as the transactions that they are.
    pub fn expiry_records(&self) -> impl Iterator<Item = TxnRecord> {
        self.expiries.iter().map(|(&id, &(shard, began, ref writes))| {
            let published = writes.iter().filter(|(_, value)| value.is_some());
            let (ttls, writes) = (published.map(|(key, _)| (key.clone(), SECOND)).collect(), writes.clone());
            TxnRecord { began, identities: vec![(id, shard)], writes, ttls, is_shards: true, ..TxnRecord::default() }
        })
    }

    /// The rows whose last commit so far has given them a ttl.
    pub fn yet_to_expire(&self) -> Vec<Key> {
        self.last_written_with_a_ttl(|writer| !writer.is_shards)
    }

    pub fn still_published(&self) -> Vec<Key> {
        self.last_written_with_a_ttl(|writer| writer.is_shards)
    }

    fn last_written_with_a_ttl(&self, counts: impl Fn(&TxnRecord) -> bool) -> Vec<Key> {
        let (expiries, mut last) = (Vec::from_iter(self.expiry_records()), BTreeMap::new());
        for (at, txn) in self.txns.iter().chain(&expiries).filter_map(|txn| Some((self.committed_at(txn)?, txn))) {
            for key in txn.writes.keys().chain(txn.deltas.keys()) {
                let last: &mut (Timestamp, bool) = last.entry(key).or_default();
                *last = (at, txn.ttls.contains_key(key) && counts(txn)).max(*last);
            }
        }
        last.into_iter().filter(|(_, (_, has_ttl))| *has_ttl).map(|(key, _)| key.clone()).collect()
    }

    /// Whether an unsafe recovery may have ended what began then.
    pub fn is_before_unsafe_recovery(&self, began: Micros, now: Micros) -> bool {
        self.unsafe_recoveries.iter().any(|&(from, until)| from <= now && began < until)
    }

    pub fn note_request(&mut self, now: Micros, group: GroupId, request: &Request) {
        self.claims.note(now, request);
        let (txn, keys): (_, Vec<_>) = match request {
            Request::Lock(Lock { txn, keys, .. }) => (txn, keys.iter().map(|(key, _)| key).collect()),
            Request::Prewrite(Prewrite { txn, writes, .. }) => (txn, writes.iter().map(|it| &it.key).collect()),
            // A resumer that detaches asks for its rows on the hold's behalf.
            Request::Prepare(Prepare { txn, terms: Terms { resumes: Some(turn), .. }, rows, .. }) => {
                (&Txn { id: turn.hold, ..*txn }, rows.iter().map(|it| &it.key).collect())
            }
            Request::Commit(commit) => {
                self.commit_arrived.entry(commit.txn.id).or_insert(now);
                return;
            }
            Request::Resume(resume) => {
                return self.resumes_arrived.entry(resume.hold).or_default().push((resume.txn, now));
            }
            Request::Detach(detach) => {
                self.detached_at.insert(detach.txn.id, detach.start_ts);
                return self.detaches_arrived.entry(detach.txn.id).or_default().push(now);
            }
            Request::ExtendHold(restart) if restart.restarts.0 => {
                return self.detaches_arrived.entry(restart.hold).or_default().push(now);
            }
            Request::ExtendHold(extend) => {
                let ttl = Micros::from(extend.ttl_ms) * MS;
                return self.extensions_arrived.entry(extend.hold).or_default().push((now, ttl));
            }
            Request::Abort { txn } => return self.aborts_arrived.extend([*txn]),
            _ => return,
        };
        let asked = self.asked.entry((txn.id, group)).or_default();
        keys.into_iter().for_each(|key| asked.entry(key.clone()).or_default().push(now));
    }

    /// The rows that the transaction asked of the shard or its ancestors, each with that shard and the times.
    pub fn asked_of(&self, txn: TxnId, shard: GroupId) -> impl Iterator<Item = (GroupId, &Key, &[Micros])> {
        let rows = self.map.lineage(shard).filter_map(move |group| Some((group, self.asked.get(&(txn, group))?)));
        rows.flat_map(|(group, rows)| rows.iter().map(move |(key, times)| (group, key, &times[..])))
    }

    pub fn commit_arrived(&self, txn: &TxnRecord) -> Option<Micros> {
        self.commit_arrived.get(&txn.identities.last()?.0).copied()
    }

    /// The verdict on the transaction's last identity.
    pub fn verdict(&self, txn: &TxnRecord) -> Option<(Verdict, Micros)> {
        self.verdicts.get(&txn.identities.last()?.0).copied()
    }

    /// The earliest that anybody may act on its verdict.
    pub fn undecided_until(&self, txn: &TxnRecord) -> Micros {
        txn.identities.last().map_or(NEVER, |&(id, _)| self.durable_from(id))
    }

    /// When the verdict that won was on two disks.
    pub fn durable_from(&self, id: TxnId) -> Micros {
        let (logged, won) = (self.durable.get(&id).into_iter().flatten(), self.verdicts.get(&id).map(|it| it.0));
        logged.filter(|(verdict, _)| Some(*verdict) == won).map(|&(_, when)| when).min().unwrap_or(NEVER)
    }

    /// A holder has its rows until it has a verdict or, if it never commits, lets go. One that detaches leaves them to the hold.
    pub fn held_until(&self, txn: &TxnRecord) -> Micros {
        match txn.family().filter(|_| txn.is_handed_on()) {
            Some(hold) => self.durable_from(hold),
            None => self
                .undecided_until(txn)
                .min(txn.let_go.filter(|_| self.commit_arrived(txn).is_none()).unwrap_or(NEVER)),
        }
    }

    /// The same for a key that it has had since then. A resumer may have unlocked it, and then detached.
    pub fn key_held_until(&self, txn: &TxnRecord, (key, since): &(Key, Micros)) -> Micros {
        let resumers = self.txns.iter().take(if txn.is_handed_on() { usize::MAX } else { 0 });
        let heirs = resumers.filter(|it| it.hold == txn.family() && self.detached_again(it));
        let unlocked = heirs.flat_map(|heir| &heir.unlocked).filter(|it| it.key == *key && it.since == *since);
        unlocked.map(|it| it.until).fold(self.held_until(txn), Micros::min)
    }

    /// What a hold commits is what its last resumer wrote.
    pub fn committed_at(&self, txn: &TxnRecord) -> Option<Timestamp> {
        match self.verdict(txn)?.0 {
            Verdict::Committed(at) => Some(at).filter(|_| !txn.is_handed_on()),
            Verdict::RolledBack { .. } => None,
        }
    }

    /// It is a resumer whose detach took effect, whether or not it heard so.
    pub fn detached_again(&self, txn: &TxnRecord) -> bool {
        matches!(self.verdict(txn), Some((Verdict::RolledBack { reason: AbortReason::Detached, .. }, _)))
    }
}

impl TxnRecord {
    pub fn count(&mut self, key: Key, amount: i64) {
        match self.writes.get_mut(&key) {
            Some(written) => *written = plus(written.take(), amount),
            None => *self.deltas.entry(key).or_default() += amount,
        }
    }

    /// From the moment at which it asks.
    pub fn unlock(&mut self, keys: &[Key], until: Micros) {
        let locks = self.locks.extract_if(.., |(key, _)| keys.contains(key));
        self.unlocked.extend(locks.map(|(key, since)| Unlocked { key, since, until }));
        for key in keys {
            self.writes.remove(key);
            self.ttls.remove(key);
            self.deltas.remove(key);
            self.inherited.locks.remove(key);
            self.inherited.blind_writes.remove(key);
            self.withdrawn.extend(self.published.remove(key).map(|_| key.clone()));
        }
    }

    pub fn changes_rows(&self) -> bool {
        !self.writes.is_empty() || !self.deltas.is_empty()
    }

    /// When it was first told that it holds or has reserved something.
    pub fn first_grant(&self) -> Option<Micros> {
        let held = self.locks.iter().chain(&self.reservations).map(|&(_, when)| when);
        held.chain(self.unlocked.iter().map(|it| it.since)).min()
    }

    /// Whether its lease rests on this owner alone, for as long as that is silent from this moment on.
    pub fn is_owned_from(&self, moment: Micros) -> bool {
        self.resumed.unwrap_or(self.began) <= moment && self.detach.as_ref().is_none_or(|it| it.asked > moment)
    }

    /// It has detached, and so commits only through a resumer.
    pub fn is_handed_on(&self) -> bool {
        self.detach.as_ref().is_some_and(|detach| detach.answered.is_some())
    }

    /// The same for a hold and all its resumers.
    pub fn family(&self) -> Option<TxnId> {
        self.hold.or(self.identities.last().map(|&(id, _)| id))
    }

    /// The locks that no earlier owner had.
    pub fn own_locks(&self) -> impl Iterator<Item = &(Key, Micros)> {
        self.locks.iter().filter(|(_, since)| self.resumed.is_none_or(|resumed| resumed <= *since))
    }

    /// The timestamp that all its reads must hold at.
    pub fn start_ts(&self) -> Option<Timestamp> {
        self.reads.last().map(|read| read.at)
    }

    /// When somebody first heard that it committed.
    pub fn acknowledged(&self) -> Option<Micros> {
        self.told.iter().find(|(told, _)| matches!(told, Told::Committed(_))).map(|&(_, when)| when)
    }
}
